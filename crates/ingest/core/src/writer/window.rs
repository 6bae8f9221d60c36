//! The entries that have been closed and not yet applied. There is room for only so many, which is what slows ingest
//! to the log's pace.

use std::collections::VecDeque;

use bucketsync_model::OpId;
use bucketsync_source_api::Position;
use tokio::time::Instant;

use crate::api::sources::Sources;
use crate::index::progress::Progress;
use crate::{Counters, Problem};

const MOST_ENTRIES: usize = 16;

pub type Waiter = Box<dyn FnOnce(OpId) + Send>;

/// What becomes true once an entry is committed.
pub struct InFlight {
    pub closed_at: Instant,
    pub bytes: usize,
    pub progress: Progress,
    pub positions: Sources<Position>,
    pub counters: Counters,
    pub problems: Option<Vec<Problem>>,
    pub waiters: Vec<Waiter>,
}

pub struct Window {
    /// Oldest first.
    entries: VecDeque<InFlight>,
    bytes: usize,
    most_bytes: usize,
}

impl Window {
    pub fn new(most_bytes: usize) -> Self {
        Self { entries: VecDeque::new(), bytes: 0, most_bytes }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn oldest(&self) -> Option<&InFlight> {
        self.entries.front()
    }

    pub fn has_room(&self) -> bool {
        self.entries.len() < MOST_ENTRIES && self.bytes < self.most_bytes
    }

    /// Whether half of it is free.
    pub fn has_spare_room(&self) -> bool {
        self.entries.len() < MOST_ENTRIES / 2 && self.bytes < self.most_bytes.div_ceil(2)
    }

    /// It takes an entry even without room, since some steps cannot stop halfway.
    pub fn push(&mut self, entry: InFlight) {
        self.bytes += entry.bytes;
        self.entries.push_back(entry);
    }

    pub fn pop_oldest(&mut self) -> InFlight {
        let entry = self.entries.pop_front().expect("only closed entries are applied");
        self.bytes -= entry.bytes;
        entry
    }
}
