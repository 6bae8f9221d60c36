//! One snapshot, and the tables that are compared with it.

use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_row_index::TableId;
use bucketsync_source_api::{CommitId, Contents, Position, TableName, Tuple};
use indexmap::IndexMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::step::{Jobs, Readable};
use super::touched::{Notes, Touched};
use super::verify::Verification;
use crate::shared_status::PATIENCE;

pub enum Purpose {
    /// To meet its tables' needs.
    Copy,
    /// To report differences, and write nothing.
    Verify(Box<Verification>),
    /// To read its tables' incomplete rows.
    Refetch,
    /// To read these tenants' rows.
    Move(super::tenants::Arrivals),
}

impl Purpose {
    /// Whether it ends if one of its tables is taken out.
    pub fn needs_all_tables(&self) -> bool {
        matches!(self, Self::Move(_) | Self::Verify(_))
    }
}

pub enum Stage {
    /// The stream goes on. The snapshot will hold whatever it applies meanwhile.
    Connecting,
    /// The stream waits for one round trip, since it must know which commits the snapshot holds.
    Snapshotting {
        until: Instant,
        /// Transactions that had been applied before the source made them visible. The snapshot must hold them too.
        unseen: Vec<u32>,
    },
    /// Commits that the snapshot holds are still to come, all of them before `end`.
    Approaching { contents: Arc<dyn Contents>, end: End, arrival: oneshot::Sender<Jobs> },
    /// Every further commit is newer than the snapshot.
    Reading,
}

/// Where the stream has passed every transaction that a snapshot holds.
#[derive(Clone, Copy)]
pub enum End {
    At(Position),
    /// Until a marker has been asked for.
    Unknown,
    /// At the marker with this number, or any later one.
    Marker(u64),
}

pub struct Reconciliation {
    pub purpose: Purpose,
    pub stage: Stage,
    /// The tables that are not done yet. They are read in this order.
    pub tables: IndexMap<TableId, ReconciliationTable>,
    pub touched: Touched,
    /// The end of a later snapshot, whose rows wait until the stream has passed it.
    pub renewal: Option<(Position, oneshot::Sender<()>)>,
    /// When the task moved on to the table that it is reading.
    pub advanced_at: Instant,
    /// When it began to read, or else to connect.
    pub began_at: Instant,
    /// When its reader last sent a step.
    pub heard_at: Instant,
    pub reason: String,
    pub rows_copied: u64,
    pub rows_estimated: u64,
    pub uses_scratch: bool,
    /// Whether its snapshot may have rows that have been erased.
    pub may_predate_erasure: bool,
}

/// Dropping it makes the task go on to the next table.
pub struct ReconciliationTable {
    pub name: TableName,
    /// What to read of the table, or `None` if it has left the source.
    pub readable: Option<Readable>,
    pub notes: Notes,
    /// Whether the copy has to know how many rows have each key.
    pub is_counted: bool,
    /// Incomplete rows that have been read, and not yet written.
    pub fetched: Vec<Tuple>,
    /// The number of the first read of the catalog after the table's last row. The table is done if that shows no
    /// change.
    pub read_before: Option<u64>,
    /// An id no earlier than the table's last op, once that has been written.
    pub written_through: Option<OpId>,
    pub withdrawn: CancellationToken,
}

impl Drop for ReconciliationTable {
    fn drop(&mut self) {
        self.withdrawn.cancel();
    }
}

impl Reconciliation {
    /// Whether it has scratch files, or is known to be going to.
    pub fn needs_files(&self) -> bool {
        self.uses_scratch && !self.is_refetch()
            || self.touched.has_files()
            || matches!(&self.purpose, Purpose::Verify(it) if it.has_needed_files || it.has_scratch_files())
    }

    /// Whether the snapshot is sure to hold a transaction that the stream is applying.
    pub fn holds(&self, transaction: Option<CommitId>) -> bool {
        match &self.stage {
            Stage::Connecting | Stage::Snapshotting { .. } => true,
            Stage::Approaching { contents, .. } => {
                transaction.is_some_and(|it| contents.surely_contains(&it))
            }
            Stage::Reading => false,
        }
    }

    pub fn seconds_left(&self, now: Instant) -> Option<u64> {
        let (left, seconds) =
            (self.rows_estimated.checked_sub(self.rows_copied)?, (now - self.began_at).as_secs_f64());
        (self.rows_copied > 0 && seconds >= 1.0)
            .then(|| (seconds * left as f64 / self.rows_copied as f64).ceil() as u64)
    }

    pub fn stalled_seconds(&self, now: Instant) -> Option<u64> {
        (now >= self.heard_at + PATIENCE).then(|| (now - self.heard_at).as_secs())
    }

    pub fn is_refetch(&self) -> bool {
        matches!(self.purpose, Purpose::Refetch)
    }

    pub fn is_move(&self) -> bool {
        matches!(self.purpose, Purpose::Move(_))
    }

    /// Whether it copies or verifies its tables, and not only some of their rows.
    pub fn is_of_tables(&self) -> bool {
        matches!(self.purpose, Purpose::Copy | Purpose::Verify(_))
    }

    pub fn verification(&mut self) -> Option<&mut Verification> {
        if let Purpose::Verify(verification) = &mut self.purpose { Some(verification) } else { None }
    }

    /// The table that is being read, and then those that wait for it.
    pub fn unread(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().filter(|(_, table)| table.read_before.is_none()).map(|(&id, _)| id)
    }
}
