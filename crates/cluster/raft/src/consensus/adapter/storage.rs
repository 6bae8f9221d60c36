//! Raft's view of the log.
//!
//! Raft decides what is committed and nothing more. Its "state machine" only moves the log's commit
//! point, and its "snapshot" is a position with no data. Applying, trimming and copying happen outside
//! it, in the same way on voters and read replicas, so a slow machine never holds up consensus.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use openraft::{LogIdOptionExt, LogState, RaftLogReader, RaftSnapshotBuilder};
use parking_lot::Mutex;

use crate::log::Log;
use crate::types::{LogEntry, LogId, Payload, Position, StoredMembership, Types, Vote};

/// How much of the start of the log Raft can do without.
#[derive(Default)]
pub struct Floor {
    /// Where the next snapshot should be. Raft sends a follower that is behind it for a copy.
    pub wanted: Mutex<Option<Position>>,
    /// The last entry that Raft has promised not to read again.
    pub released: Mutex<Option<LogId>>,
    snapshot: Mutex<Position>,
}

#[derive(Clone)]
pub struct LogStore {
    log: Arc<Log>,
    floor: Arc<Floor>,
    /// Never stored: a restarted voter could not trust it, and is given a new one when it is admitted.
    vote: Arc<Mutex<Option<Vote>>>,
}

impl LogStore {
    pub fn new(log: Arc<Log>, vote: Option<Vote>) -> (Self, Commits, Arc<Floor>) {
        let base = log.manifest().base;
        let floor = Arc::new(Floor {
            wanted: Mutex::default(),
            released: Mutex::new(base.last_log_id),
            snapshot: Mutex::new(base.clone()),
        });
        let commits = Commits { log: log.clone(), floor: floor.clone(), reached: base };
        (Self { log, floor: floor.clone(), vote: Arc::new(Mutex::new(vote)) }, commits, floor)
    }

    pub fn vote(&self) -> Option<Vote> {
        *self.vote.lock()
    }
}

impl RaftLogReader<Types> for LogStore {
    /// Raft uses this for ids and memberships only, and over any length of log, so bodies stay on disk.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<LogEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        let first = self.floor.released.lock().next_index();
        Ok(self.log.outline(start.max(first)..end))
    }

    /// Raft uses this for entries to send.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        self.log.read(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let released = *self.floor.released.lock();
        Ok(LogState { last_purged_log_id: released, last_log_id: self.log.last_id().max(released) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        *self.vote.lock() = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
    {
        self.log.append(entries, move |result| callback.io_completed(result))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.log.truncate(last.next_index()).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        *self.floor.released.lock() = Some(last);
        Ok(())
    }
}

/// Passes Raft's commits on to the log.
pub struct Commits {
    log: Arc<Log>,
    floor: Arc<Floor>,
    reached: Position,
}

impl RaftStateMachine<Types> for Commits {
    type SnapshotData = ();
    type SnapshotBuilder = Snapshot;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.reached.last_log_id, self.reached.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.reached.last_log_id = Some(entry.log_id);
            if let Payload::Membership(membership) = entry.payload {
                self.reached.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.log.commit(self.reached.last_log_id.next_index());
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Snapshot {
        let wanted = self.floor.wanted.lock().clone();
        let position = wanted.filter(|wanted| wanted.last_log_id <= self.reached.last_log_id);
        let position = position.unwrap_or_else(|| self.reached.clone());
        let mut current = self.floor.snapshot.lock();
        if position.last_log_id > current.last_log_id {
            *current = position;
        }
        Snapshot(current.clone())
    }

    /// Called only for a position that the log already holds.
    async fn install_snapshot(&mut self, position: &Position, (): ()) -> io::Result<()> {
        self.reached = position.clone();
        *self.floor.snapshot.lock() = position.clone();
        self.log.commit(position.last_log_id.next_index());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        let meta = self.floor.snapshot.lock().clone();
        Ok(meta.last_log_id.is_some().then_some(openraft::Snapshot { meta, snapshot: () }))
    }
}

pub struct Snapshot(Position);

impl RaftSnapshotBuilder<Types> for Snapshot {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(openraft::Snapshot { meta: self.0.clone(), snapshot: () })
    }
}
