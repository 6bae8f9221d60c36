//! What a voter does while Raft makes it the leader.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{Unreachable, review_callers};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ServerState;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Leader;
use crate::consensus::phase::Lifecycle;
use crate::consensus::voter::Voter;
use crate::host::Workers;
use crate::leases::Leases;
use crate::membership::change::Reconfigurer;
use crate::membership::gossip::Gossip;
use crate::membership::survey::Surveyor;
use crate::peer::Peers;
use crate::storage::Storage;
use crate::types::{LogId, named, term_of};

const RETRY: Duration = Duration::from_millis(20);
const CONTACT_CHECK: Duration = Duration::from_millis(200);
/// Each voter calls the leader several times a second. A punctual one that has not for this long cannot.
const CALLER_LEASE: Duration = Duration::from_secs(1);
/// For how many leases in a row too few voters must have called, before the leader hands over.
const UNREACHABLE_LEASES: u32 = 3;

pub struct Leadership {
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    surveyor: Arc<Surveyor>,
    reconfigurer: Arc<Reconfigurer>,
    workers: Arc<dyn Workers>,
    handle: watch::Sender<Option<Leader>>,
    /// See [`Cluster::candidacy`](crate::Cluster::candidacy).
    pub candidacy: watch::Sender<bool>,
    peers: Arc<Peers>,
    gossip: Arc<Gossip>,
    callers: Leases<()>,
}

/// The witness's record names a later incarnation.
pub struct Superseded;

/// Withdraws the handle, however the leadership ends.
struct Withdrawal<'a>(&'a watch::Sender<Option<Leader>>);

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        if let Some(leader) = self.0.send_replace(None) {
            leader.end();
            tracing::info!(term = leader.term(), "no longer leading");
        }
    }
}

/// Clears what the node says that it waits for, however the wait ends.
struct Waiting<'a>(&'a Lifecycle);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.wait_for(None);
    }
}

impl Leadership {
    pub fn new(
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        surveyor: Arc<Surveyor>,
        reconfigurer: Arc<Reconfigurer>,
        workers: Arc<dyn Workers>,
        peers: Arc<Peers>,
        gossip: Arc<Gossip>,
    ) -> Self {
        let (handle, candidacy, callers) = Default::default();
        Self {
            lifecycle,
            storage,
            surveyor,
            reconfigurer,
            workers,
            handle,
            candidacy,
            peers,
            gossip,
            callers,
        }
    }

    pub fn watch(&self) -> watch::Receiver<Option<Leader>> {
        self.handle.subscribe()
    }

    pub fn is_held(&self) -> bool {
        self.handle.borrow().is_some()
    }

    /// That peer has shown that it can call this node.
    pub fn note_caller(&self, name: &str) {
        self.callers.renew(name, (), self.peers.detector().stretch(name, CALLER_LEASE));
    }

    pub async fn lead_when_elected(&self, voter: &Voter) -> Superseded {
        loop {
            let term = voter
                .until(|state, vote| (state == ServerState::Leader).then_some(vote.leader_id.term))
                .await;
            let deposed = voter.until(|state, vote| {
                (state != ServerState::Leader || vote.leader_id.term != term).then_some(())
            });
            tokio::select! {
                biased;
                () = deposed => {}
                outcome = self.lead(voter, term) => match outcome {
                    Some(superseded) => return superseded,
                    None => sleep(RETRY).await,
                }
            }
        }
    }

    async fn lead(&self, voter: &Voter, term: u64) -> Option<Superseded> {
        let may_write = self.is_upgraded(voter);
        let first = if may_write { voter.commit_gate().await } else { voter.commit_blank().await };
        let first = first.ok().filter(|first| term_of(first) == term)?;
        // Once this is applied, so is all that any earlier handle will ever land.
        self.storage.applier().reach(first.index + 1).await;
        assert!(voter.has_caught_up(), "a leader's log has reached its admission point");

        let write_or_wait = async {
            if may_write { self.lend_handle(voter, first).await } else { self.await_upgrade(voter).await }
        };
        let cut_off = async {
            while voter.is_connected() {
                sleep(CONTACT_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            () = cut_off => None,
            () = write_or_wait => None,
            () = self.reconfigurer.keep_record(voter) => Some(Superseded),
            never = self.surveyor.call_outsiders(|time| self.gossip.heard_within(time)) => match never {},
            never = self.hand_over_if_unreachable(voter) => match never {},
        }
    }

    /// Returns when the handle has ended.
    async fn lend_handle(&self, voter: &Voter, first: LogId) {
        let (leader, proposing) = Leader::begin(voter, first, self.storage.applier(), self.workers.clone());
        let _withdrawal = Withdrawal(&self.handle);
        tracing::info!(term = leader.term(), "leading");
        let earlier = self.handle.send_replace(Some(leader));
        assert!(earlier.is_none(), "one leadership ends before the next begins");
        proposing.await;
    }

    /// Whether most voters are known to run this node's release, or a later one.
    ///
    /// Beside an older voter, only those in Raft count. The gate shuts that voter out, and it takes a majority to admit another.
    fn is_upgraded(&self, voter: &Voter) -> bool {
        let revisions = &self.peers.revisions;
        let (mut upgraded, older) = (revisions.upgraded_peers(), revisions.peers_before(revisions.own()));
        if voter.other_voters().iter().any(|name| older.contains(name)) {
            let answering = voter.answering();
            upgraded.retain(|name| answering.contains_key(name));
        }
        named(&self.storage.log().membership()).is_quorum(|it| it == voter.name() || upgraded.contains(it))
    }

    /// Returns once most voters run this node's release. Meanwhile it hands over, if the older voters can elect one of
    /// themselves. If they cannot, it still confirms reads and admits voters, so that the upgrade can go on.
    async fn await_upgrade(&self, voter: &Voter) {
        let revisions = &self.peers.revisions;
        let _waiting = Waiting(&self.lifecycle);
        loop {
            let others = voter.other_voters();
            let mut answers = FuturesUnordered::from_iter(others.iter().map(|name| self.surveyor.ask(name)));
            while !self.is_upgraded(voter) && answers.next().await.is_some() {}
            if self.is_upgraded(voter) {
                return;
            }
            self.lifecycle
                .wait_for("most voters to run this node's release; upgrade the next voter".to_owned());
            let (older, answering) = (revisions.peers_before(revisions.own()), voter.answering());
            let can_elect = |name: &String| older.contains(name) && answering.contains_key(name);
            if named(&self.storage.log().membership()).is_quorum(can_elect) {
                tracing::info!("most voters run an older release, so this node hands over the lead");
                let _ = voter.hand_over_among(can_elect).await;
            }
            sleep(CONTACT_CHECK).await;
        }
    }

    async fn hand_over_if_unreachable(&self, voter: &Voter) -> Infallible {
        let (mut verdict, mut leases) = (None, 0);
        loop {
            sleep(CALLER_LEASE).await;
            let membership = named(&self.storage.log().membership());
            let answered: BTreeSet<_> = voter.answering().into_keys().collect();
            let latest = review_callers(voter.name(), &membership, &self.callers.names(), &answered);
            (verdict, leases) = (latest, if latest == verdict { leases + 1 } else { 1 });
            match verdict.filter(|_| leases == UNREACHABLE_LEASES) {
                Some(Unreachable::HandOver) => {
                    tracing::warn!("too few voters can call this node, so it hands over the lead");
                    let _ = voter.hand_over().await;
                    leases = 0;
                }
                Some(Unreachable::Stay) => {
                    tracing::warn!(
                        "too few voters can call this node, but they could elect no other, so it keeps the lead"
                    );
                }
                None => {}
            }
        }
    }
}
