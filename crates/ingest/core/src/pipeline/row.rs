//! Applies one insert, update or delete.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_row_index::Key;
use bucketsync_rules::Scratch;

use crate::index::record::RowRecord;
use crate::reconcile::{Copies, Write, ask_for_presumed_key};
use crate::recorder::assume_loss;
use crate::rows::layout::{Fields, Layout};
use crate::rows::outputs::Outputs;
use crate::rows::prepare::{PreparedChange, PreparedRow, RowMessage};
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::{CopyReason, RecordOrder};
use crate::writer::SourceWriter;

const UNIDENTIFIED: &str = "an update or delete did not say which row it meant; give the table a primary key with no \
                            generated column, or give it and each of its partitions REPLICA IDENTITY FULL";
/// The rules' buffers are not kept after a wider row.
const MOST_SCRATCH_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct RowWriter {
    /// Whether the source's inserts are of keys that no row has. Some sources repeat changes, or insert in order to replace.
    pub trusts_inserts: bool,
    rules: Arc<Rules>,
    scratch: Scratch,
}

impl RowWriter {
    pub fn use_rules(&mut self, rules: Arc<Rules>) {
        self.rules = rules;
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Deletes a row whatever its count, as `TRUNCATE` does.
    pub fn delete(&self, writer: &mut SourceWriter, table: &str, key: Key, stored: &[u8]) -> Result {
        writer.delete(&self.rules, table, key, stored)
    }

    /// `prepared` is what a worker made of the change, with the outputs that it points into.
    pub fn apply(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,

        prepared: Option<(PreparedChange, &Outputs)>,
    ) -> Result {
        if !row.is_insert && !layout.identifies(row.old) {
            copies.lose_track(writer, layout.table, UNIDENTIFIED);
            ask_for_presumed_key(writer, layout.table);
            return Ok(());
        }
        if layout.is_key_presumed {
            copies.check_presumed_key(writer, layout, row)?;
        }
        if let Some(new) = row.new.filter(|_| !layout.is_streamed_exactly && !row.is_fetched) {
            if layout.change(row.old, row.new)?.removed.is_some() {
                self.prepare_and_write(writer, copies, layout, RowMessage { new: None, ..row })?;
            }
            return copies.refetch(writer, layout, new);
        }
        let is_new = row.is_insert && self.is_new(writer, layout, row);
        self.write(writer, copies, layout, row, prepared, is_new)
    }

    /// The same for a change that says which row it means, and has the row's exact values. It `is_new` if the row has no record.
    pub fn write(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
        prepared: Option<(PreparedChange, &Outputs)>,
        is_new: bool,
    ) -> Result {
        let Some((mut change, outputs)) = prepared else {
            if layout.changes_nothing_needed(row.old, row.new)
                && is_in_step(writer, layout)
                && !copies.is_copying(layout.table)
            {
                return Ok(());
            }
            return self.prepare_and_write(writer, copies, layout, row);
        };
        change.written.iter_mut().filter(|_| !is_new).for_each(|row| row.record_read.doubt_absence());
        let record_reads =
            change.removed.as_deref().into_iter().chain(change.written.iter().map(|row| &row.record_read));
        record_reads.for_each(|record_read| copies.complete(record_read.key));
        self.write_change(writer, copies, layout, row, change, outputs)
    }

    /// Whether an inserted row is known to have no record. Workers then stop looking the table's inserts up.
    fn is_new(&self, writer: &SourceWriter, layout: &Layout, row: RowMessage) -> bool {
        let is_new = self.trusts_inserts
            && !row.is_fetched
            && layout.has_unique_key()
            && is_in_step(writer, layout)
            && !writer.may_have_deleted(layout.table)
            // A moving tenant's deleted rows keep their records.
            && writer.moves.all.is_empty();
        // Workers share the layout's cache line.
        if layout.takes_new_keys.load(Relaxed) != is_new {
            layout.takes_new_keys.store(is_new, Relaxed);
        }
        is_new
    }

    /// Does a worker's job, and can also fill in the large values that the source left out of an update.
    fn prepare_and_write(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
    ) -> Result {
        let kept;
        let mut change = layout.change(row.old, row.new)?;
        if let Some(key) = change.written.filter(|_| !layout.holes(&change.fields).is_empty()) {
            if change.removed.is_none()
                && !row.is_insert
                && changes_nothing(writer, copies, layout, key, &change.fields)?
            {
                return Ok(());
            }
            let earlier = change.removed.unwrap_or(key);
            // A row that enters the publication's row filter comes as an insert, and nothing of it was kept.
            let skips_kept = row.is_insert || copies.must_fetch(writer, earlier);
            kept = if skips_kept { Default::default() } else { writer.get(earlier.kept())? };
            if !copies.fill_holes(writer, layout, (earlier, key), &mut change.fields, &kept)? {
                copies.touch(key, Write::Put);
                change.written = None;
            }
        } else {
            change.removed.into_iter().chain(change.written).for_each(|key| copies.complete(key));
        }
        let mut outputs = Outputs::default();
        let written = change.written.map(|key| PreparedRow {
            record_read: key.into(),
            evaluated: layout.evaluate(key, &change.fields, &mut self.scratch, &mut outputs),
        });
        if outputs.bytes() > MOST_SCRATCH_BYTES {
            self.scratch = Scratch::default();
        }
        self.write_change(
            writer,
            copies,
            layout,
            row,
            PreparedChange { removed: change.removed.map(|key| Box::new(key.into())), written },
            &outputs,
        )
    }

    /// Both halves of a change of key go into one entry.
    fn write_change(
        &self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        layout: &Layout,
        row: RowMessage,
        change: PreparedChange,
        outputs: &Outputs,
    ) -> Result {
        let (rules, table) = (&self.rules, &layout.name.name);
        if let Some((record_read, old)) = change.removed.zip(row.old) {
            let key = record_read.key;
            copies.touch(key, Write::Delete(old.tuple()));
            let bytes = writer.get(*record_read)?;
            let stored = RowRecord::decode(&bytes)?;
            if stored.copies > 1 && !layout.has_key() {
                writer.replace(key, &stored, &RowRecord { copies: stored.copies - 1, ..stored.clone() })?;
            } else if row.new.is_none() {
                writer.delete(rules, table, key, &bytes)?;
            } else {
                writer.remove(rules, table, key, &stored)?;
            }
        }
        if let Some(PreparedRow { record_read, evaluated }) = change.written {
            let key = record_read.key;
            copies.touch(key, Write::Put);
            let bytes = writer.get(record_read)?;
            let stored = RowRecord::decode(&bytes)?;
            let is_back = !bytes.is_empty() && writer.is_deleted(key)?;
            // A lost log may have ended a transaction after the delete, and so superseded the row.
            if is_back && writer.may_be_replay() {
                assume_loss(writer);
            }
            let copies = if layout.has_key() || is_back { 1 } else { stored.copies.saturating_add(1) };
            let mut new = evaluated.row(outputs, copies);
            // A lost log may have superseded the row in those definitions too, so their repair has to put it again.
            if !new.lapsed.is_empty() && writer.may_be_replay() {
                new.lapsed = &[];
            }
            writer.write(rules, table, key, &stored, new)?;
        }
        Ok(())
    }
}

/// Call it before anything else reads a change's records.
pub fn migrate_records(writer: &mut SourceWriter, layout: &Layout, row: RowMessage) -> Result {
    if layout.order == RecordOrder::Migrating && (row.is_insert || layout.identifies(row.old)) {
        let change = layout.change(row.old, row.new)?;
        change
            .removed
            .into_iter()
            .chain(change.written)
            .try_for_each(|key| writer.migrate_record(layout, key))?;
    }
    Ok(())
}

/// Whether the table's records are exactly those of its rows, at the stream's position.
fn is_in_step(writer: &SourceWriter, layout: &Layout) -> bool {
    !writer.may_be_replay()
        && writer
            .source()
            .tables
            .get(&layout.table)
            .is_some_and(|it| it.urgency().is_none() && it.deferral.is_none())
}

/// Whether an update is only to columns that no rule reads. It is told without reading the row's large values.
fn changes_nothing(
    writer: &SourceWriter,
    copies: &Copies,
    layout: &Layout,
    key: Key,
    fields: &Fields,
) -> Result<bool> {
    let table = writer.source().tables.get(&layout.table);
    let is_trusted = table.is_some_and(|table| table.need_urgency() <= Some(CopyReason::Extend));
    Ok(is_trusted
        && !copies.is_copying(layout.table)
        && !copies.is_incomplete(key)
        && layout.is_unchanged(fields, RowRecord::decode(&writer.get(key)?)?.inputs))
}
