//! Read barriers, by Raft's read index.
//!
//! A caller joins the next *confirmation*, never one that has begun, so the read point that it gets was fixed
//! after it arrived. The leader confirms each with a majority, so nothing here depends on clocks.
//!
//! A read replica asks its feeder, where the question joins a confirmation in turn. So the leader answers only the other voters,
//! however many replicas there are.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_transport::failure_detector::QUORUM_TIMEOUT;
use futures::future::{Shared, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::{LinearizerOption, ReadPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Error;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::identity::NodeIdentity;
use crate::peer::{Peers, ReadPoint, Reply, Request, TrafficClass, unexpected_reply};
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;
use crate::tasks::until;

/// For how long a barrier is tried on a node that is out of sync. It is long enough to sit out an election.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// Confirmations start no closer together than this on a read replica, and on a voter, where each costs the leader a heartbeat.
const CONFIRMATION_GAPS: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(15));
/// The same on a node that is short of CPU. Its tablets queue for longer than this anyway.
const BUSY_GAP: Duration = Duration::from_millis(30);
/// Confirmations overlap, or a long round trip would be paid twice at each level of the tree. The gap grows with the
/// square of those under way, so that a slow peer is not asked ever more.
const MAX_CONFIRMATIONS: usize = 16;
const RETRY: Duration = Duration::from_millis(20);
/// If the feeder has not answered after this long, the leader is asked too.
const RELAY_TIME: Duration = Duration::from_millis(100);
/// How soon a confirmation notices that the node which it asked has lost the lead.
const LEADER_CHECK: Duration = Duration::from_millis(25);

type Outcome = Result<ReadPoint, Error>;

/// Why a barrier was not passed.
pub enum Obstacle {
    Unconfirmed(Error),
    /// A majority has confirmed a read point, which this node has not reached.
    Behind,
}

struct Confirmation {
    finish: oneshot::Sender<Outcome>,
    outcome: Shared<oneshot::Receiver<Outcome>>,
}

pub struct Barrier {
    identity: Arc<NodeIdentity>,
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    sync_state: Arc<SyncState>,
    peers: Arc<Peers>,
    next: Mutex<Option<Confirmation>>,
    wanted: Notify,
    is_busy: AtomicBool,
}

impl Barrier {
    pub fn new(
        identity: Arc<NodeIdentity>,
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        sync_state: Arc<SyncState>,
        peers: Arc<Peers>,
    ) -> Self {
        Self {
            identity,
            lifecycle,
            storage,
            sync_state,
            peers,
            next: Mutex::default(),
            wanted: Notify::new(),
            is_busy: false.into(),
        }
    }

    pub fn set_busy(&self, is_busy: bool) {
        self.is_busy.store(is_busy, Relaxed);
    }

    fn busy_gap(&self) -> Duration {
        if self.is_busy.load(Relaxed) { BUSY_GAP } else { Duration::ZERO }
    }

    /// Returns once this node has applied all that was committed anywhere before the call. While the node is in sync it
    /// waits, however slow that is: a tablet that is turned away only comes back, and costs more.
    pub async fn pass(&self) -> Result<(), Error> {
        self.try_pass().await.map_err(|obstacle| match obstacle {
            Obstacle::Unconfirmed(error) => error,
            Obstacle::Behind => Error::unavailable("this node is still catching up"),
        })
    }

    pub async fn try_pass(&self) -> Result<(), Obstacle> {
        let (log, applier) = (self.storage.log(), self.storage.applier());
        // With no peer port, nothing is committed anywhere but on this disk, so there is nobody to ask.
        if self.identity.is_alone() && self.sync_state.is_in_sync() && applier.end() >= log.progress().durable
        {
            return Ok(());
        }
        let mut obstacle = Obstacle::Unconfirmed(Error::unavailable("the leader has not answered"));
        let passed = async {
            loop {
                match self.read_end().await {
                    Ok(end) => {
                        obstacle = Obstacle::Behind;
                        // A cold start may replace the log with one that never gets that far.
                        let incarnation = log.incarnation();
                        let replaced = async {
                            while log.incarnation() == incarnation {
                                sleep(PATIENCE).await;
                            }
                        };
                        tokio::select! {
                            biased;
                            () = applier.reach(end) => break,
                            () = replaced => {}
                        }
                    }
                    Err(error) => obstacle = Obstacle::Unconfirmed(error),
                }
            }
        };
        let hopeless = async {
            sleep(PATIENCE).await;
            until(&mut self.sync_state.watch(), |is_in_sync| (!is_in_sync).then_some(())).await;
        };
        let has_passed = tokio::select! {
            biased;
            () = passed => true,
            () = hopeless => false,
        };
        has_passed.then(|| self.sync_state.note_caught_up()).ok_or(obstacle)
    }

    /// The end of a fresh read point, in terms of this node's log.
    pub async fn read_end(&self) -> Result<u64, Error> {
        let point = self.relay_point().await?;
        if self.storage.log().incarnation() == Some(point.incarnation) {
            Ok(point.end)
        } else {
            Err(Error::unavailable("this node has not yet joined the cluster's present incarnation"))
        }
    }

    /// A fresh read point, from wherever this node gets them.
    pub async fn relay_point(&self) -> Outcome {
        self.join_next_confirmation().await.map_err(|_| Error::Stopped)?
    }

    fn join_next_confirmation(&self) -> Shared<oneshot::Receiver<Outcome>> {
        let mut next = self.next.lock();
        let confirmation = next.get_or_insert_with(|| {
            self.wanted.notify_one();
            let (finish, outcome) = oneshot::channel();
            Confirmation { finish, outcome: outcome.shared() }
        });
        confirmation.outcome.clone()
    }

    pub async fn run_confirmations(self: Arc<Self>) {
        let (mut confirmations, mut began) = (FuturesUnordered::new(), Instant::now());
        loop {
            let under_way = confirmations.len() as u32;
            let gap =
                if self.lifecycle.voter().is_none() { CONFIRMATION_GAPS.0 } else { CONFIRMATION_GAPS.1 };
            let earliest = began + (gap * (1 + under_way * under_way)).max(self.busy_gap());
            let wanted = async {
                if earliest > Instant::now() {
                    sleep_until(earliest).await;
                }
                self.wanted.notified().await;
            };
            tokio::select! {
                biased;
                Some(()) = confirmations.next() => {}
                () = wanted, if confirmations.len() < MAX_CONFIRMATIONS => {
                    began = Instant::now();
                    confirmations.extend(self.next.lock().take().map(|confirmation| self.run_confirmation(confirmation)));
                }
            }
        }
    }

    async fn run_confirmation(&self, confirmation: Confirmation) {
        let outcome = match self.fetch_point().await {
            Err(Error::NotLeader) => Err(Error::unavailable("there is no leader")),
            outcome => outcome,
        };
        if outcome.is_err() {
            sleep(RETRY).await;
        }
        let _ = confirmation.finish.send(outcome);
    }

    async fn fetch_point(&self) -> Outcome {
        let feeder = match self.lifecycle.phase() {
            Phase::Voting(voter) if voter.is_leader() => return self.confirm_point().await,
            Phase::Following { path, .. } => path.into_iter().next(),
            _ => None,
        };
        let Some(feeder) = feeder else { return self.ask_leader().await };
        let mut relayed = std::pin::pin!(self.ask(&feeder, true));
        // The nodes above a busy one are probably busy too.
        let patience =
            RELAY_TIME + 3 * self.busy_gap() + self.peers.detector().lateness(&feeder).min(RELAY_TIME);
        tokio::select! {
            biased;
            point = &mut relayed => return if point.is_ok() { point } else { self.ask_leader().await },
            () = sleep(patience) => {}
        }
        let direct = std::pin::pin!(self.ask_leader());
        select_ok([relayed.left_future(), direct.right_future()]).await.map(|(point, _)| point)
    }

    /// Waits for as long as that node is believed to lead and its connection lasts.
    async fn ask_leader(&self) -> Outcome {
        let leader = self.lifecycle.leader_name().ok_or(Error::NotLeader)?;
        let replaced = async {
            loop {
                sleep(LEADER_CHECK).await;
                if self.lifecycle.leader_name().as_ref() != Some(&leader) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            point = self.ask(&leader, false) => point,
            () = replaced => Err(Error::NotLeader),
        }
    }

    async fn ask(&self, name: &str, may_relay: bool) -> Outcome {
        let request = Request::ReadPoint { caller: self.identity.name(), may_relay };
        match self.peers.call(name, TrafficClass::Control, request).await? {
            Reply::ReadPoint(point) => Ok(point),
            _ => Err(unexpected_reply()),
        }
    }

    /// On the leader, fixes a read point and checks with a majority that it still leads.
    pub async fn confirm_point(&self) -> Outcome {
        let voter = self.lifecycle.voter().ok_or(Error::NotLeader)?;
        // Only a heartbeat that is sent after a read began confirms it, so giving up on late voters would lose that time.
        let stretched = |name: &String| self.peers.detector().stretch(name, QUORUM_TIMEOUT);
        let patience = voter.other_voters().iter().map(stretched).max().unwrap_or(QUORUM_TIMEOUT);
        let read = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(patience);
        let read = voter.raft().ensure_linearizable(read).await.map_err(|_| Error::NotLeader)?;
        Ok(ReadPoint { incarnation: voter.admission_point().incarnation, end: read.index() + 1 })
    }
}
