//! Feeds committed entries to a read replica, without their voters' part. Any node can do it. A voter also
//! feeds another that is too far behind for Raft.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_log::format::EntryRecord;
use tokio::time::timeout;

use crate::Error;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::feeding::batching::Batching;
use crate::leases::{Leases, Pins};
use crate::log::Log;
use crate::peer::{CatchUp, Peers, Pull, Pulled, Reply};
use crate::storage::sync_state::SLOW_DISK;
use crate::tasks::until;
use crate::types::{LogEntry, Payload};

/// Read replicas that one node feeds, unless there is no room anywhere.
pub const FAN_OUT: usize = 4;

/// A pull with nothing to deliver returns after this long, with news of the leader.
const LONG_POLL: Duration = Duration::from_millis(100);
const LEASE: Duration = Duration::from_secs(3);

pub struct Feeder {
    log: Arc<Log>,
    lifecycle: Arc<Lifecycle>,
    pins: Arc<Pins>,
    peers: Arc<Peers>,
    downstream: Leases<()>,
    batching: Batching,
}

impl Feeder {
    pub fn new(log: Arc<Log>, lifecycle: Arc<Lifecycle>, pins: Arc<Pins>, peers: Arc<Peers>) -> Self {
        Self { log, lifecycle, pins, peers, downstream: Leases::default(), batching: Batching::default() }
    }

    /// The read replicas that this node feeds.
    pub fn downstream(&self) -> Vec<String> {
        self.downstream.names()
    }

    /// The nodes above this one, if it is being fed itself and keeps moving.
    pub fn path(&self) -> Option<Vec<String>> {
        match self.lifecycle.phase() {
            _ if self.lifecycle.is_stalled() => None,
            Phase::Voting(voter) if voter.is_connected() => Some(Vec::new()),
            Phase::Following { path, .. } => Some(path),
            _ => None,
        }
    }

    /// The nodes above this one, if it is fit to feed this caller.
    fn path_for(&self, pull: &Pull) -> Result<Vec<String>, Error> {
        let path = self.path().filter(|path| !path.contains(&pull.caller));
        let path = path.ok_or_else(|| Error::unavailable("the peer is not being fed itself"))?;
        if self.log.incarnation() != Some(pull.incarnation) {
            return Err(Error::unavailable("the peer is in another incarnation"));
        }
        if pull.from < self.log.first_retained() {
            return Err(Error::unavailable("the peer's log no longer reaches back far enough"));
        }
        Ok(path)
    }

    /// Sends the entries before `end` without delay, since a read barrier is waiting for them.
    pub fn hurry(&self, end: u64) {
        self.batching.release(end);
    }

    pub async fn answer_voter(&self, request: CatchUp) -> Result<Reply, Error> {
        let check = || {
            let voter =
                self.lifecycle.voter().filter(|it| it.admission_point().incarnation == request.incarnation);
            voter.map(drop).ok_or_else(|| Error::unavailable("the peer does not vote in this incarnation"))
        };
        check()?;
        let (from, committed) = (request.from.max(self.log.first_retained()), self.log.progress().committed);
        if from > request.end {
            return Err(Error::unavailable("the peer's log no longer reaches back far enough"));
        }
        self.pins.renew(&request.caller, from, SLOW_DISK);
        let entries = self.log.read_retained(from..committed).await.map_err(Error::unavailable)?;
        let entries = records(&entries)?;
        check().map(|()| Reply::Entries { entries, committed })
    }

    pub async fn answer(&self, pull: Pull) -> Result<Pulled, Error> {
        let is_voter = self.path_for(&pull)?.is_empty();
        let downstream = self.downstream();
        let is_new = !downstream.contains(&pull.caller);
        if is_new && downstream.len() >= FAN_OUT && !pull.even_if_full {
            return Err(Error::unavailable("the peer feeds enough replicas"));
        }
        let lease = self.peers.detector().stretch(&pull.caller, LEASE);
        self.downstream.renew(&pull.caller, (), lease);
        // It stays in sync for this long while its log stands still, and must not need a copy afterwards.
        self.pins.renew(&pull.caller, pull.from, lease.max(SLOW_DISK));

        if !is_new {
            let news = async {
                if is_voter {
                    self.batching.turn(pull.from).await;
                }
                until(&mut self.log.watch(), |log| (log.committed > pull.from).then_some(())).await;
            };
            let _ = timeout(LONG_POLL, news).await;
        }
        let end = self.log.progress().committed;
        if pull.from < end {
            self.batching.release(end);
        }
        let mut entries = self.log.read_retained(pull.from..end).await.map_err(Error::unavailable)?;
        for entry in &mut entries {
            if let Payload::Normal(data) = &mut entry.payload {
                data.drop_voter_part();
            }
        }
        let entries = records(&entries)?;
        // Checked again, in case the log changed hands during the wait.
        Ok(Pulled { entries, path: self.path_for(&pull)?, leader: self.lifecycle.leader_name() })
    }
}

fn records(entries: &[LogEntry]) -> Result<Vec<EntryRecord>, Error> {
    entries.iter().map(EntryRecord::of).collect::<Result<_, _>>().map_err(Error::unavailable)
}
