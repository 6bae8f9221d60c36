//! A huge transaction, of which the stream brings only an outline. Ingest reads its changes separately, so later commits need not wait.

use std::fmt;
use std::sync::{Arc, Mutex};

use crate::{Event, ObjectId, Result};

/// All of the transaction's inserts, updates, deletes and truncations, in order and about 1 MB at a time. It may block on a disk.
pub type SpoolReader = Box<dyn Iterator<Item = Result<Vec<Event>>> + Send>;

/// Clones share the one reader.
#[derive(Clone)]
pub struct Spooled {
    /// Each table that it may change.
    pub tables: Arc<[SpooledTable]>,
    /// In order, every change to the tables that are not [large](SpooledTable::is_large).
    pub few: Arc<[Event]>,
    reader: Arc<Mutex<Option<SpoolReader>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SpooledTable {
    pub id: ObjectId,
    /// It may count some that were rolled back.
    pub changes: u64,
    /// A table that is truncated counts as large.
    pub is_large: bool,
    pub is_truncated: bool,
}

impl Spooled {
    pub fn new(tables: Vec<SpooledTable>, few: Vec<Event>, reader: SpoolReader) -> Self {
        Self { tables: tables.into(), few: few.into(), reader: Arc::new(Some(reader).into()) }
    }

    /// # Panics
    /// If it has been taken before.
    pub fn take_reader(&self) -> SpoolReader {
        self.reader.lock().expect("nothing panics under this lock").take().expect("it is read once")
    }
}

impl PartialEq for Spooled {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.reader, &other.reader)
    }
}

impl fmt::Debug for Spooled {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Spooled").field("tables", &self.tables).finish_non_exhaustive()
    }
}
