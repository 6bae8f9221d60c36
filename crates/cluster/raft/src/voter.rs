//! A node's part in Raft, under one admission.
//!
//! Raft sees only messages of the voter's own incarnation. Until a log has reached the voter's admission point, it gets
//! neither the voter's vote nor, if it is the voter's own, a campaign.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketsync_recovery::{Admission, AdmissionPoint, Invitation, Lineage};
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteResponse};
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics, ServerState, Snapshot, TokioInstant};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::log::Log;
use crate::peer::{Appended, Ballot, Peers, RaftCall, RaftReply, RaftRequest, Transferred};
use crate::raft::{self, CUT_OFF, Dialer, Floor, LogId, LogStore, Position, Raft, Types, Vote, id_of, plain};
use crate::roster::Roster;
use crate::succession::Word;
use crate::tasks::until;

const HEALTH_CHECK: Duration = Duration::from_millis(250);
const HAND_OVER_TIME: Duration = Duration::from_secs(3);

fn moment(at: TokioInstant) -> Instant {
    Instant::now() - at.elapsed()
}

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
    /// Raft forgets this when its role changes, and an election should not cut off read replicas.
    heard: Mutex<Option<Instant>>,
    peers: Arc<Peers>,
    /// The latest call from a leader.
    word: Mutex<Option<Word>>,
    /// Sent with every call.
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
        let is_cut_off = Arc::<AtomicBool>::default();
        let dialer = Dialer {
            peers: peers.clone(),
            name: name.clone(),
            process,
            incarnation,
            roster: roster.subscribe(),
            is_cut_off: is_cut_off.clone(),
        };
        let config = raft::config().validate().map_err(io::Error::other)?;
        let raft = Raft::new(id_of(&name), config.into(), dialer, store.clone(), commits).await;
        let (raft, (behind, heard)) = (raft.map_err(io::Error::other)?, Default::default());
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
            heard,
            peers,
            word: Mutex::default(),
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

    /// How long ago this node heard from its leader or, as leader, from a majority.
    pub fn silence(&self) -> Duration {
        self.metrics(|metrics| {
            // A sole voter is its own majority, and Raft records no acknowledgements for it.
            if metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
            {
                return Duration::ZERO;
            }
            let latest = [metrics.last_quorum_acked, metrics.last_leader_contact].into_iter().flatten();
            let mut heard = self.heard.lock();
            *heard = latest.map(|at| moment(at.into_inner())).chain(*heard).max();
            heard.map_or(Duration::MAX, |heard| self.peers.liveness().awake_since(heard))
        })
    }

    /// Whether it has a leader or, as leader, a majority, even if they are late.
    pub fn is_connected(&self) -> bool {
        if self.silence() < CUT_OFF {
            return true;
        }
        if !self.is_leader() {
            return self.has_leader();
        }
        let answering = self.answering();
        raft::named(&self.log.membership())
            .is_quorum(|voter| *voter == self.name || answering.contains_key(voter))
    }

    /// Whether this node follows a leader that, as far as it can tell, still leads.
    pub fn has_leader(&self) -> bool {
        let (liveness, vote) = (self.peers.liveness(), self.vote());
        let word = self.word.lock();
        let word = word.as_ref().filter(|word| vote.committed && word.term == vote.leader_id.term);
        word.is_some_and(|word| word.holds(liveness.awake_since(word.at), liveness.is_alive(&word.leader)))
    }

    pub fn vote(&self) -> Vote {
        self.metrics(|metrics| metrics.vote)
    }

    pub fn other_voters(&self) -> Vec<String> {
        raft::named(&self.log.membership()).voters().into_iter().filter(|name| *name != self.name).collect()
    }

    pub fn word(&self) -> Option<Word> {
        self.word.lock().clone()
    }

    /// The sender of that word has since been found not to lead, or to be gone.
    pub fn disprove(&self, disproved: &Word) {
        if let Some(word) = self.word.lock().as_mut().filter(|word| word.at == disproved.at) {
            word.is_disproved = true;
        }
    }

    /// A majority has just voted for this node.
    pub fn note_election(&self) {
        *self.heard.lock() = Some(Instant::now());
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.store(is_cut_off, Ordering::Relaxed);
    }

    /// Raft neither stands nor votes during its leader's lease. A handover ends that, even one from the leader to itself.
    pub async fn end_lease(&self) {
        let vote = self.vote();
        let leader = vote.leader_id.voted_for;
        if vote.committed && leader != *self.raft.node_id() {
            let _ = self.raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await;
        }
    }

    /// On the leader: the members that have answered lately, each with the end of what it is known to hold.
    pub fn answering(&self) -> BTreeMap<String, u64> {
        self.metrics(|metrics| {
            let member = |(id, matched): (&u64, &Option<LogId>)| {
                let heard = metrics.heartbeat.as_ref()?.get(id).copied().flatten()?;
                let name = &metrics.membership_config.get_node(id)?.addr;
                let liveness = self.peers.liveness();
                let is_recent =
                    liveness.awake_since(moment(heard.into_inner())) < liveness.stretch(name, CUT_OFF);
                is_recent.then(|| (name.clone(), matched.next_index()))
            };
            metrics.replication.iter().flatten().filter_map(member).collect()
        })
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
        let (own, term) = (*self.raft.node_id(), self.term());
        let others: Vec<u64> = self.raft.voter_ids().filter(|&id| id != own).collect();
        if !self.is_leader() || others.is_empty() {
            return Ok(());
        }
        let answering = self.answering().into_iter().map(|(name, matched)| (matched, id_of(&name)));
        let successor = answering.filter(|(_, id)| others.contains(id)).max();
        let (_, successor) = successor.ok_or_else(|| Error::unavailable("no other voter is answering"))?;
        self.raft.trigger().transfer_leader(successor).await.map_err(Error::unavailable)?;
        let passed = self.until(|_, vote| {
            (vote.committed && vote.leader_id.term > term && vote.leader_id.voted_for != own).then_some(())
        });
        let late = |_| Error::unavailable("no other voter took the lead in time");
        timeout(HAND_OVER_TIME, passed).await.map_err(late)
    }

    pub async fn answer(&self, call: RaftCall) -> Result<RaftReply, Error> {
        let RaftCall { caller, process, incarnation, roster, request, is_cut_off } = call;
        if incarnation != self.admission_point().incarnation {
            return Err(Error::unavailable("the peer is in another incarnation"));
        }
        self.roster.send_if_modified(|own| {
            let differs = *own != roster;
            own.merge(roster);
            differs
        });
        let allows = |name, process| self.roster.borrow().allows(name, process);
        if !allows(&caller, process) || !allows(&self.name, self.process) {
            return Err(Error::unavailable("another process has been admitted in the place of one end"));
        }
        let too_short = || Error::unavailable("the candidate may lack entries that the peer once held");
        let (raft, stopped) = (&self.raft, Error::unavailable);
        Ok(match request {
            RaftRequest::Append(append) => {
                let request = append.into_raft().map_err(Error::refused)?;
                let term = request.vote.leader_id.term;
                if term >= self.term() {
                    let word =
                        Word { leader: caller, term, at: Instant::now(), is_cut_off, is_disproved: false };
                    *self.word.lock() = Some(word);
                }
                RaftReply::Append(Appended::of(raft.append_entries(request).await.map_err(stopped)?))
            }
            RaftRequest::Vote(it) if !self.may_elect(it.last.map(Into::into)) => {
                return Err(too_short());
            }
            RaftRequest::Transfer(_) if !self.has_caught_up() => return Err(too_short()),
            RaftRequest::Vote(it) => {
                if !self.has_leader() {
                    self.end_lease().await;
                }
                RaftReply::Vote(Ballot::of(raft.vote(it.into_raft()).await.map_err(stopped)?))
            }
            RaftRequest::PreVote(it) => {
                let is_led = self.has_leader() || self.is_leader() && self.is_connected();
                if is_led || !self.may_elect(it.last.map(Into::into)) {
                    // A leader that has handed over, and cannot be called, learns of the new term only from this.
                    let refusal = VoteResponse::new(self.vote(), self.log.last_id(), false);
                    return Ok(RaftReply::Vote(Ballot::of(refusal)));
                }
                self.end_lease().await;
                RaftReply::Vote(Ballot::of(raft.pre_vote(it.into_raft()).await.map_err(stopped)?))
            }
            RaftRequest::Transfer(it) => {
                let response =
                    raft.handle_transfer_leader(it.into_raft()).await.map_err(Error::unavailable)?;
                RaftReply::Transfer(Transferred::of(response))
            }
            RaftRequest::Floor { vote, position } => {
                let position = position.try_into().map_err(Error::refused)?;
                RaftReply::Floor(self.accept_floor(caller, vote.into(), position).await?.into())
            }
        })
    }

    async fn accept_floor(&self, leader: String, vote: Vote, position: Position) -> Result<Vote, Error> {
        let own = self.vote();
        if own.leader_id.term > vote.leader_id.term {
            return Ok(own);
        }
        let end = position.last_log_id.next_index();
        let is_held = end <= self.log.range().start
            || self.log.position(end).is_some_and(|own| own.last_log_id == position.last_log_id);
        if !is_held {
            self.behind.send_replace(Some(leader));
            return Err(Error::unavailable("the peer needs a copy first"));
        }
        let snapshot = Snapshot { meta: position, snapshot: () };
        Ok(self.raft.install_full_snapshot(vote, snapshot).await.map_err(Error::unavailable)?.vote)
    }
}
