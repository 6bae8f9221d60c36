//! Decides when a table of release 0.4.1 [migrates](RecordOrder::Migrating) to key order.
//!
//! The migration is a copy that holds nobody. Its reader first has each row's record moved, and the usual comparison then
//! removes any that is left behind. A table that fits in memory has nothing to gain, and stays as it is until it has grown.

use std::time::Duration;

use bucketsync_row_index::TableId;
use itertools::Itertools;

use super::Copies;
use super::schedule::require;
use crate::table::{CopyReason, RecordOrder, SyncedTable};
use crate::writer::SourceWriter;

const REASON: &str = "its part of the row index is being put in key order";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Several tables share the memory, so one that takes this much of it is large.
const MEMORY_DIVISOR: u64 = 8;

impl Copies {
    pub fn start_migrations(&mut self, writer: &mut SourceWriter) {
        // Nothing may hold a row's key in memory when that changes.
        let is_settled = !writer.intake().is_within_commit() && !writer.has_deletes();
        if !is_settled
            || self.migrations_checked_at.is_some_and(|at| writer.now.instant < at + CHECK_INTERVAL)
        {
            return;
        }
        self.migrations_checked_at = Some(writer.now.instant);
        let (index, memory_bytes) = (writer.index(), self.records_bytes);
        let is_large = index.disk_bytes() > memory_bytes;
        let is_idle = |id: TableId, table: &SyncedTable| {
            table.urgency().is_none()
                && table.deferral.is_none()
                && self.incomplete.urgency(id).is_none()
                && self.reconciliations.values().all(|it| !it.tables.contains_key(&id))
        };
        let is_due = |&(&id, table): &(&TableId, &SyncedTable)| match table.record_order {
            RecordOrder::Hash => {
                is_large
                    && is_idle(id, table)
                    && index.bytes_in(&id.unsorted_records()) > memory_bytes / MEMORY_DIVISOR
            }
            RecordOrder::Migrating => !table.needs_whole_copy() && self.copy_of(id).is_none(),
            RecordOrder::Key => false,
        };
        for id in writer.source().tables.iter().filter(is_due).map(|(&id, _)| id).collect_vec() {
            writer.source_mut().tables.set_record_order(id, RecordOrder::Migrating);
            require(writer, id, CopyReason::Extend, REASON);
            writer.intake_mut().is_reviewed = false;
        }
    }
}
