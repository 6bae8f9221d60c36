//! What the stream tells a node's other connections, and the markers that they leave for it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use bucketsync_source_api::{CommitId, Contents, Position, TableName};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};

use crate::binlog::Offset;
use crate::departures::Departures;
use crate::gtid::{Gtid, GtidSet};
use crate::unlogged::Times;
use crate::{Error, Result, server};

/// Far more transactions than can be on their way from the stream to ingest.
const REMEMBERED_RUNS: usize = 100_000;

/// The stream that is open, if one is.
pub type Current = Arc<Mutex<Weak<Progress>>>;

pub struct Progress {
    /// The one that it reads.
    pub server: server::Run,
    state: Mutex<State>,
    /// Every transaction below it has been read. `None` once the stream has ended.
    read_to: watch::Sender<Option<Offset>>,
    /// Wakes the stream, for a marker or a description.
    pub news: Notify,
}

#[derive(Default)]
pub struct State {
    /// Includes every transaction that has been delivered or left out, and the one that is being delivered.
    pub applied: GtidSet,
    /// Counts the statements that may have changed a definition or a grant.
    pub statements: u64,
    /// That count, at the last one to change each table's definition or to empty it.
    pub altered: HashMap<TableName, u64>,
    /// The digest of the catalog that was last described to ingest.
    pub described: Option<u64>,
    /// Those that the stream has yet to check.
    pub times: Option<Times>,
    /// Whether a new connection has found the server [lossy](server::Server::is_lossy).
    pub is_lossy: bool,
    pub departures: Departures,
    pub markers: VecDeque<Marker>,
    /// The tables whose rows ingest has asked the stream to complete.
    pub outrun: Option<Vec<TableName>>,
    /// How many long reads have lost their session, perhaps since they waited for ingest.
    pub reads_ended: u32,
    /// The GTIDs of delivered transactions.
    runs: VecDeque<Run>,
}

pub struct Marker {
    /// It is due when the stream has come this far, and must then have had these transactions.
    pub at: Offset,
    pub executed: GtidSet,
    /// On a replica, it also waits for these.
    pub received: GtidSet,
    pub content: Bytes,
    pub time: SystemTime,
}

/// From this position on, each has the next GTID.
struct Run {
    position: Position,
    first: Gtid,
}

impl Run {
    fn number_at(&self, position: Position) -> u64 {
        self.first.number + (position.0 - self.position.0)
    }
}

impl State {
    pub fn note_delivered(&mut self, position: Position, gtid: &Gtid) {
        let continues = |run: &Run| run.first.origin == gtid.origin && run.number_at(position) == gtid.number;
        if !self.runs.back().is_some_and(continues) {
            self.runs.push_back(Run { position, first: gtid.clone() });
            self.runs.drain(..self.runs.len().saturating_sub(REMEMBERED_RUNS));
        }
    }

    fn gtid_at(&self, position: Position) -> Option<Gtid> {
        let run = &self.runs[self.runs.partition_point(|run| run.position <= position).checked_sub(1)?];
        Some(Gtid { origin: run.first.origin.clone(), number: run.number_at(position) })
    }
}

impl Progress {
    pub fn new(server: server::Run, applied: GtidSet, departures: Departures) -> Self {
        let state = Mutex::new(State { applied, departures, ..State::default() });
        Self { server, state, read_to: watch::Sender::new(Some(Offset::default())), news: Notify::new() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn note_read_to(&self, offset: Option<Offset>) {
        self.read_to.send_replace(offset);
    }

    pub fn read_to(&self) -> Option<Offset> {
        *self.read_to.borrow()
    }

    pub fn is_open(&self) -> bool {
        self.read_to().is_some()
    }

    pub async fn reach(&self, offset: Offset) -> Result<()> {
        let mut read_to = self.read_to.subscribe();
        let has_passed =
            read_to.wait_for(|it| it.is_none_or(|it| it >= offset)).await.is_ok_and(|it| it.is_some());
        if has_passed { Ok(()) } else { Err(not_streaming()) }
    }
}

pub fn not_streaming() -> Error {
    Error::Transient("the binlog is not being read".into())
}

/// The transactions that had been executed before a snapshot was taken.
pub struct Executed {
    pub set: GtidSet,
    pub stream: Option<Arc<Progress>>,
}

impl Contents for Executed {
    fn surely_contains(&self, transaction: &CommitId) -> bool {
        let gtid = self.stream.as_ref().and_then(|stream| stream.state().gtid_at(transaction.position));
        gtid.is_some_and(|gtid| self.set.contains(&gtid))
    }
}
