//! A node's part in Raft, under one admission.
//!
//! Raft sees only messages of the voter's own incarnation. Until a log has reached the voter's admission point, it gets
//! neither the voter's vote nor, if it is the voter's own, a campaign.

mod calls;
mod connectivity;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bucketsync_recovery::{Admission, AdmissionPoint, Invitation, Lineage};
use bucketsync_transport::failure_detector::LeaderWatch;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::{RaftMetrics, ServerState};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::consensus::adapter::{self, Dialer, Floor, LogStore, Raft};
use crate::log::Log;
use crate::packed::Data;
use crate::peer::Peers;
use crate::peer::roster::Roster;
use crate::tasks::until;
use crate::types::{LogId, Types, Vote, id_of, named, plain};

const HEALTH_CHECK: Duration = Duration::from_millis(250);
const HAND_OVER_TIME: Duration = Duration::from_secs(3);

/// What a node needs to take part in Raft.
pub struct Enrolment {
    pub name: String,
    pub process: u64,
    pub roster: Roster,
    pub admission: Admission,
    /// Takes the place of whatever vote the node had cast.
    pub vote: Vote,
    /// Present on the coordinator of a cold start.
    pub invitation: Option<Invitation>,
}

pub struct Voter {
    name: String,
    process: u64,
    roster: watch::Sender<Roster>,
    admission: Admission,
    invitation: Option<Invitation>,
    raft: Raft,
    log: Arc<Log>,
    store: LogStore,
    floor: Arc<Floor>,
    /// The leader, once it has said that this node needs a copy.
    behind: watch::Sender<Option<String>>,
    peers: Arc<Peers>,
    leader_watch: LeaderWatch,
    /// It leads, but hears from no majority. Every call says so.
    is_cut_off: Arc<AtomicBool>,
}

impl Voter {
    pub async fn start(enrolment: Enrolment, log: Arc<Log>, peers: Arc<Peers>) -> io::Result<Arc<Self>> {
        let Enrolment { name, process, roster, admission, vote, invitation } = enrolment;
        assert_eq!(
            log.manifest().lineage,
            admission.lineage,
            "a log is brought into line before Raft sees it"
        );
        let (store, commits, floor) = LogStore::new(log.clone(), Some(vote));
        let (roster, incarnation) = (watch::Sender::new(roster), admission.admission_point().incarnation);
        let (leader_watch, is_cut_off) =
            (LeaderWatch::new(peers.detector().clone()), Arc::<AtomicBool>::default());
        let dialer = Dialer {
            peers: peers.clone(),
            name: name.clone(),
            process,
            incarnation,
            roster: roster.clone(),
            is_cut_off: is_cut_off.clone(),
        };
        let config = adapter::config().validate().map_err(io::Error::other)?;
        let raft = Raft::new(id_of(&name), config.into(), dialer, store.clone(), commits).await;
        let (raft, behind) = (raft.map_err(io::Error::other)?, Default::default());
        Ok(Arc::new(Self {
            name,
            process,
            roster,
            admission,
            invitation,
            raft,
            log,
            store,
            floor,
            behind,
            peers,
            leader_watch,
            is_cut_off,
        }))
    }

    /// Afterwards Raft neither answers nor touches the log. The result covers all that this voter has promised, so
    /// that it may start again after a copy.
    pub async fn stop(&self) -> Enrolment {
        let _ = self.raft.shutdown().await;
        let entry =
            self.log.last_id().map(plain).map_or(self.admission.entry, |it| it.max(self.admission.entry));
        Enrolment {
            name: self.name.clone(),
            process: self.process,
            roster: self.roster.borrow().clone(),
            admission: Admission { entry, ..self.admission.clone() },
            vote: self.store.vote().expect("a voter starts with a vote"),
            invitation: None,
        }
    }

    pub fn name(&self) -> &String {
        &self.name
    }

    pub fn raft(&self) -> &Raft {
        &self.raft
    }

    pub fn floor(&self) -> &Floor {
        &self.floor
    }

    pub fn admission_point(&self) -> AdmissionPoint {
        self.admission.admission_point()
    }

    pub fn lineage(&self) -> &Lineage {
        &self.admission.lineage
    }

    pub fn invitation(&self) -> Option<Invitation> {
        self.invitation.clone()
    }

    fn may_elect(&self, last: Option<LogId>) -> bool {
        self.admission_point().is_reached_by(last.map(plain))
    }

    pub fn has_caught_up(&self) -> bool {
        self.may_elect(self.log.last_id())
    }

    fn metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    pub fn term(&self) -> u64 {
        self.metrics(|metrics| metrics.current_term)
    }

    pub fn is_leader(&self) -> bool {
        self.metrics(|metrics| metrics.state == ServerState::Leader)
    }

    pub fn leader_name(&self) -> Option<String> {
        self.metrics(|metrics| {
            Some(metrics.membership_config.get_node(&metrics.current_leader?)?.addr.clone())
        })
    }

    pub fn vote(&self) -> Vote {
        self.metrics(|metrics| metrics.vote)
    }

    pub fn other_voters(&self) -> Vec<String> {
        named(&self.log.membership()).voters().into_iter().filter(|name| *name != self.name).collect()
    }

    /// Raft neither stands nor votes during its leader's lease. A handover ends that, even one from the leader to itself.
    pub async fn end_lease(&self) {
        let vote = self.vote();
        let leader = vote.leader_id.voted_for;
        if vote.committed && leader != *self.raft.node_id() {
            let _ = self.raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
        }
    }

    /// Waits until `pick` finds something in Raft's roles and votes; for ever, if Raft has stopped.
    pub async fn until<T>(&self, pick: impl Fn(ServerState, &Vote) -> Option<T>) -> T {
        let mut metrics = self.raft.server_metrics();
        loop {
            let found = {
                let now = metrics.borrow_watched();
                pick(now.state, &now.vote)
            };
            if let Some(found) = found {
                return found;
            }
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// Resolves if Raft stops.
    pub async fn failed(&self) -> io::Error {
        loop {
            // Unlike its metrics, a request also shows that Raft has panicked.
            if let Err(fatal) = self.raft.with_raft_state(|_| ()).await {
                return io::Error::other(format!("consensus has stopped: {fatal}"));
            }
            sleep(HEALTH_CHECK).await;
        }
    }

    /// Resolves to the leader's name, if that no longer has the entries that this node lacks.
    pub async fn needs_copy(&self) -> String {
        until(&mut self.behind.subscribe(), Clone::clone).await
    }

    /// Resolves if another process has been admitted under this voter's name.
    pub async fn replaced(&self) {
        until(&mut self.roster.subscribe(), |it| (!it.allows(&self.name, self.process)).then_some(())).await;
    }

    /// Resolves once the log has reached the admission point, so that this node may stand for election.
    pub async fn caught_up(&self) {
        until(&mut self.log.watch(), |_| self.has_caught_up().then_some(())).await;
    }

    /// Whether it coordinates a cold start, and has not yet begun the first term.
    pub fn is_founding(&self) -> bool {
        self.invitation.is_some() && self.term() <= self.admission.term
    }

    /// On the leader, commits an entry that is written after this call.
    pub async fn commit_blank(&self) -> Result<LogId, Error> {
        Ok(self.raft.write_blank().await.map_err(|_| Error::NotLeader)?.log_id)
    }

    /// On the leader, commits the entry past which no voter of an older release can follow.
    pub async fn commit_gate(&self) -> Result<LogId, Error> {
        let gate = Data::Gate(self.peers.revisions.own());
        Ok(self.raft.client_write(gate).await.map_err(|_| Error::NotLeader)?.log_id)
    }

    /// On the leader, for a voter that is recovering.
    pub async fn admit(&self, name: &str, process: u64) -> Result<(Admission, Roster), Error> {
        let term = self.metrics(|it| (it.state == ServerState::Leader).then_some(it.current_term));
        let term = term.ok_or(Error::NotLeader)?;
        if !self.roster.send_if_modified(|roster| roster.admit(name, process, term)) {
            return Err(Error::NotLeader);
        }
        // In a later term, the roster's entry could be outranked by one that another leader made in between.
        let entry = Some(plain(self.commit_blank().await?)).filter(|entry| entry.term == term);
        let admission = Admission::by_leader(self.lineage().clone(), entry.ok_or(Error::NotLeader)?);
        Ok((admission, self.roster.borrow().clone()))
    }

    /// If this node leads, passes the lead to the most advanced other voter, and waits until it has lost it.
    pub async fn hand_over(&self) -> Result<(), Error> {
        self.hand_over_among(|_| true).await
    }

    /// As [`Self::hand_over`], to one of the voters that are `chosen` by name.
    pub async fn hand_over_among(&self, chosen: impl Fn(&String) -> bool) -> Result<(), Error> {
        let (own, term) = (*self.raft.node_id(), self.term());
        let others: Vec<u64> = self.raft.voter_ids().filter(|&id| id != own).collect();
        if !self.is_leader() || others.is_empty() {
            return Ok(());
        }
        let answering = self.answering().into_iter().filter(|(name, _)| chosen(name));
        let answering = answering.map(|(name, matched)| (matched, id_of(&name)));
        let successor = answering.filter(|(_, id)| others.contains(id)).max();
        let (_, successor) = successor.ok_or_else(|| Error::unavailable("no other voter is answering"))?;
        self.raft.trigger().transfer_leader(successor).await.map_err(Error::unavailable)?;
        let passed = self.until(|_, vote| {
            (vote.committed && vote.leader_id.term > term && vote.leader_id.voted_for != own).then_some(())
        });
        let late = |_| Error::unavailable("no other voter took the lead in time");
        timeout(HAND_OVER_TIME, passed).await.map_err(late)
    }
}
