//! Checks that no two rows share a [presumed key](bucketsync_source_api::Table::is_key_presumed), since the source does not.
//!
//! Every row of such a table has a record, even if it is in no bucket. So a change that gives a row a key which is taken
//! shows at once, and holds the table's readers for a copy. While a copy is reading, the records are not all there, and its
//! snapshot says which keys were taken. If a snapshot has a key twice, the table is treated as having none from then on.

use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::Error;

use super::Copies;
use super::reconciliation::ReconciliationTable;
use super::schedule::require;
use super::step::ReconciliationId;
use crate::rows::layout::Layout;
use crate::rows::prepare::RowMessage;
use crate::stop::Result;
use crate::table::PresumedKey;
use crate::writer::SourceWriter;

const REPEATED: &str = "two of its rows may have the same key, which only its partitions have";

/// A change has not said which row it meant. If the table has a key to presume, it is described again with that.
pub fn ask_for_presumed_key(writer: &mut SourceWriter, id: TableId) {
    if writer.source().tables.get(&id).is_some_and(|it| it.presumed_key == Some(PresumedKey::Unneeded)) {
        writer.source_mut().tables.edit(id).presumed_key = Some(PresumedKey::Needed);
        writer.intake_mut().is_reviewed = false;
    }
}

impl Copies {
    /// Call it before a change is applied to a table whose key is presumed.
    pub fn check_presumed_key(
        &mut self,
        writer: &mut SourceWriter,
        layout: &Layout,
        row: RowMessage,
    ) -> Result {
        let (id, change) = (layout.table, layout.change(row.old, row.new)?);
        let created = change.written.filter(|_| row.is_insert || change.removed.is_some());
        if let Some(key) = created
            && (self.is_incomplete(key) || !writer.get(key)?.is_empty())
        {
            self.lose_track(writer, id, REPEATED);
        }
        let transaction = self.transaction;
        let mut copies = self.reconciliations.values_mut().filter(|it| !it.is_refetch());
        let is_counting = |table: &ReconciliationTable| table.is_counted && table.read_before.is_none();
        let Some(copy) = copies.find(|it| it.tables.get(&id).is_some_and(is_counting)) else { return Ok(()) };
        if !copy.holds(transaction) {
            return created.map_or(Ok(()), |key| copy.touched.note_created(key));
        }
        // Of the commits that wrote one row, a snapshot holds a prefix.
        let keys = Vec::from_iter(change.removed.into_iter().chain(change.written));
        if copy.touched.contains_each(&keys)?.contains(&true) {
            self.lose_track(writer, id, REPEATED);
            self.abandon_reconciliation_with(writer, id);
        }
        Ok(())
    }

    /// Whether this is a copy of a table whose key is presumed.
    pub(super) fn counts_presumed_key(&mut self, id: ReconciliationId, table: TableId) -> bool {
        let table = self.reconciliation_table(id, table);
        table.is_counted && table.readable.as_ref().is_some_and(|it| it.layout.is_key_presumed)
    }

    /// Takes how many rows the snapshot has of some keys. If any has over `most`, it fails the copy and returns false.
    pub(super) fn check_key_counts(
        &mut self,
        writer: &mut SourceWriter,
        (id, table): (ReconciliationId, TableId),
        counts: &[(Key, u32)],
        most: u32,
    ) -> bool {
        let highest = counts.iter().map(|&(_, count)| count).max().unwrap_or_default();
        if highest > 1 {
            writer.source_mut().tables.edit(table).presumed_key = Some(PresumedKey::Repeated);
            writer.intake_mut().is_reviewed = false;
        }
        if highest > most {
            let urgency = self.rules.urgency_of_fault(&writer.source().tables[&table]);
            require(writer, table, urgency, REPEATED);
            self.fail_tables(writer, id, &[table], &Error::Transient(REPEATED.into()).into());
        }
        highest <= most
    }
}
