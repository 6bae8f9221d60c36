//! Fills in the large values that the source leaves out of updates: from those that were kept, or else by key. A row
//! that it has changed without saying how is fetched likewise.

use std::time::Duration;

use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::{Field, RowIdentity, RowScope, TableName, Tuple};
use foldhash::HashMap;
use itertools::Itertools;

use super::Copies;
use super::incomplete::{IncompleteRow, SinceSnapshot};
use super::reconciliation::{Purpose, Stage};
use super::schedule::require;
use super::step::{Job, Readable, ReconciliationId};
use super::steps::paced;
use super::touched::Write;
use crate::index::record::{Kept, RowRecord};
use crate::rows::layout::{Fields, Layout};
use crate::rows::outputs::Outputs;
use crate::stop::Result;
use crate::table::{CopyReason, PendingCopy};
use crate::writer::SourceWriter;

/// How many incomplete rows one table may have, at about 200 bytes each. Past it, the whole table is copied.
const MAX_INCOMPLETE_ROWS: usize = 100_000;
/// Rows are written as late as memory allows, since one that is too large to keep is incomplete again at its next update.
const MAX_FETCHED_BYTES: usize = 64 << 20;
/// After this many fetches that released nobody, the stream waits for the next, for up to `PAUSE`.
const OUTRUN_FETCHES: u32 = 2;
const PAUSE: Duration = Duration::from_millis(250);
/// Once a table's fetches have been outrun for this long, the source is asked to complete its rows in the stream.
const OUTRUN_PATIENCE: Duration = Duration::from_millis(250);
const UNSTREAMED: &str = "some of its rows changed in a way that the source does not stream";
const LEFT_OUT: &str = "Postgres left a large value out of an update, and it was not among those kept";

impl Copies {
    /// Whether [`Self::fill_holes`] will leave this row to its fetch, whatever was kept. Reading megabytes of kept values
    /// at each of its updates would put the stream behind, and the fetch waits for the stream.
    pub fn must_fetch(&self, writer: &SourceWriter, key: Key) -> bool {
        self.incomplete.get(key).is_some_and(|row| row.urgency == CopyReason::Repair)
            && writer.source().tables.get(&key.table()).is_some()
    }

    /// Fills the holes of a row that goes from key `earlier` to `key`, from its `kept` values. Returns whether the row
    /// should be written now. If so, any value that is still unknown is one that only a pending config reads.
    pub fn fill_holes<'a>(
        &mut self,
        writer: &mut SourceWriter,
        layout: &Layout,
        (earlier, key): (Key, Key),
        fields: &mut Fields<'a>,
        kept: &'a [u8],
    ) -> Result<bool> {
        let (id, holes) = (layout.table, layout.holes(fields));
        let mut known = self.incomplete.take(earlier);
        let Some(identity) = layout.identity(fields).into_iter().map(|it| it.map(str::to_owned)).collect()
        else {
            // A row whose key cannot be printed is left out in any case.
            return Ok(true);
        };
        let is_after_refetch =
            self.refetch_of(id).is_some_and(|reconciliation| !reconciliation.holds(self.transaction));
        if let Some(row) = known.as_mut().filter(|_| is_after_refetch) {
            row.note_change(earlier, layout.given(fields));
        }

        let mut urgency = known.as_ref().map(|row| row.urgency);
        for &hole in &holes {
            let column = &layout.columns[hole];
            fields.all[hole] = match Kept::find(kept, &column.name)? {
                Some(Kept::Text(text)) => Field::Text(text),
                Some(Kept::Oversized) => Field::Unchanged,
                None => {
                    urgency = urgency.max(Some(if column.is_read_by_active {
                        CopyReason::Repair
                    } else {
                        CopyReason::Extend
                    }));
                    fields.missing.push(hole);
                    Field::Null
                }
            };
        }

        let Some(table) = writer.source().tables.get(&id) else { return Ok(true) };
        let copy = self.copy_of(id).filter(|(reconciliation, _)| !reconciliation.holds(self.transaction));
        // The copy will leave this row to the stream, whose kept values it had not checked.
        if let Some((reconciliation, copied)) = copy
            && copied.read_before.is_none()
            && !reconciliation.touched.contains(earlier)?
        {
            urgency = urgency.max(table.need_urgency().filter(|&urgency| urgency > CopyReason::Extend));
        }
        // Kept values may be older than changes that we missed. Beside new ones, they could pass a filter that the row
        // never did, and tablets are sent even the ops that a repair supersedes.
        if copy.is_none()
            && table.needs_whole_copy()
            && table.need_urgency() >= Some(self.rules.urgency_of_fault(table))
        {
            return Ok(false);
        }
        let Some(urgency) = urgency else { return Ok(true) };
        let is_in_doubt = urgency >= self.rules.urgency_of_fault(table);
        let is_left_to_copy =
            copy.is_none() && table.needs_whole_copy() && table.need_urgency() >= Some(urgency);
        if !is_left_to_copy {
            let fresh = if is_after_refetch { SinceSnapshot::TooNew } else { SinceSnapshot::Unchanged };
            let left_out = holes.iter().map(|&hole| layout.columns[hole].name.clone()).collect();
            let since = known.map_or(fresh, |row| row.since);
            self.add_incomplete(
                writer,
                key,
                IncompleteRow { identity, left_out, urgency, since, may_be_gone: false },
            );
        }
        Ok(!is_in_doubt)
    }

    /// The stream's transaction may have changed or deleted the row that has the key of this tuple.
    pub fn refetch(&mut self, writer: &mut SourceWriter, layout: &Layout, tuple: &Tuple) -> Result {
        let (id, fields) = (layout.table, layout.fields(tuple)?);
        let identity: Option<_> =
            layout.identity(&fields).into_iter().map(|it| it.map(str::to_owned)).collect();
        let Some(identity) = identity.filter(|_| layout.has_unique_key()) else {
            self.lose_track(writer, id, UNSTREAMED);
            return Ok(());
        };
        let Some(table) = writer.source().tables.get(&id) else { return Ok(()) };
        let (key, urgency) = (layout.key(&fields), self.rules.urgency_of_fault(table));
        let is_left_to_copy =
            self.copy_of(id).is_none() && table.needs_whole_copy() && table.need_urgency() >= Some(urgency);
        self.touch(key, Write::Put);
        if is_left_to_copy && !self.incomplete.contains(key) {
            return Ok(());
        }
        writer.migrate_record(layout, key)?;
        let since = match self.refetch_of(id).is_some_and(|it| !it.holds(self.transaction)) {
            true => SinceSnapshot::TooNew,
            false => SinceSnapshot::Unchanged,
        };
        self.add_incomplete(
            writer,
            key,
            IncompleteRow { identity, left_out: Vec::new(), urgency, since, may_be_gone: true },
        );
        Ok(())
    }

    fn add_incomplete(&mut self, writer: &mut SourceWriter, key: Key, row: IncompleteRow) {
        let id = key.table();
        let recorded = writer.source().tables[&id].incomplete.as_ref().map(|need| need.urgency);
        self.record_incomplete(writer, id, recorded.max(Some(row.urgency)));
        if self.incomplete.insert(key, row) > MAX_INCOMPLETE_ROWS {
            self.give_up_on_rows(writer, id);
        }
    }

    pub(super) fn record_incomplete(
        &mut self,
        writer: &mut SourceWriter,
        id: TableId,
        urgency: Option<CopyReason>,
    ) {
        if urgency.is_none() {
            self.outrun_since.remove(&id);
        }
        let Some(table) = writer.source().tables.get(&id) else { return };
        let has_whole_rows =
            table.description.as_ref().is_some_and(|it| matches!(it.identity, RowIdentity::Full { .. }));
        let reason = if has_whole_rows { UNSTREAMED } else { LEFT_OUT };
        let need = urgency.map(|urgency| PendingCopy { urgency, reason: reason.into(), heaps: None });
        if table.incomplete != need {
            writer.source_mut().tables.edit(id).incomplete = need;
        }
    }

    /// Has the whole table copied in place of its incomplete rows, if it has any.
    pub fn give_up_on_rows(&mut self, writer: &mut SourceWriter, id: TableId) {
        self.incomplete.forget(id);
        let table = writer.source().tables.get(&id);
        if let Some(PendingCopy { urgency, reason, .. }) = table.and_then(|table| table.incomplete.clone()) {
            require(writer, id, urgency, &reason);
            self.record_incomplete(writer, id, None);
            self.abandon_reconciliation_with(writer, id);
        }
    }

    /// Which rows these are was known only to an earlier session.
    pub(super) fn give_up_on_unknown_rows(&mut self, writer: &mut SourceWriter) {
        let unknown = writer.incomplete_tables().iter().copied().filter(|&id| !self.incomplete.knows(id));
        for id in unknown.collect_vec() {
            self.give_up_on_rows(writer, id);
        }
    }

    pub(super) fn start_refetch(&mut self, writer: &mut SourceWriter) {
        if self.reconciliations.values().any(|reconciliation| reconciliation.is_refetch()) {
            return;
        }
        let mut tables = Vec::new();
        for id in self.incomplete.tables().collect_vec() {
            match writer.source().tables.get(&id) {
                Some(table) if table.description.is_none() => self.give_up_on_rows(writer, id),
                Some(table) if self.incomplete.urgency(id).is_some() => {
                    tables.extend(self.may_try(writer, id, table).then_some(id));
                }
                _ => {
                    self.incomplete.forget(id);
                    self.record_incomplete(writer, id, None);
                }
            }
        }
        if !tables.is_empty() {
            self.start_reconciliation(writer, Purpose::Refetch, tables);
        }
    }

    /// The stream has passed every commit that the snapshot holds, so each row's key in it is known.
    pub(super) fn begin_refetch(&mut self, writer: &mut SourceWriter, jobs: &mut [Job]) {
        for job in jobs {
            let keys = self.incomplete.origins(job.table).map(|origin| origin.identity.to_vec());
            match &mut job.readable {
                Some(readable) => readable.extent = RowScope::Keys(keys.collect()),
                None => unreachable!("no row is fetched from a table that has left"),
            }
        }
        if self.outrun_fetches >= OUTRUN_FETCHES {
            (self.paused_until, self.outrun_fetches) = (Some(writer.now.instant + PAUSE), 0);
        }
    }

    pub(super) fn accept_fetched(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        table: TableId,
        tuples: Vec<Tuple>,
    ) -> Result {
        writer.counters.rows_copied += tuples.len() as u64;
        let fetched = &mut self.reconciliation_table(id, table).fetched;
        fetched.extend(tuples);
        if fetched.iter().map(Tuple::byte_len).sum::<usize>() > MAX_FETCHED_BYTES {
            self.write_fetched(writer, id, table)?;
        }
        Ok(())
    }

    pub(super) fn finish_refetch(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        table: TableId,
    ) -> Result {
        self.write_fetched(writer, id, table)?;
        if !self.reconciliation_table(id, table).fetched.is_empty()
            || !self.remove_gone_rows(writer, table)?
        {
            return Ok(());
        }
        if self.incomplete.origins(table).next().is_some() {
            // The source lacks a row that the stream has not deleted.
            self.give_up_on_rows(writer, table);
            return Ok(());
        }
        if self.awaits_trace(writer, id, table) {
            return Ok(());
        }
        let urgency = self.incomplete.urgency(table);
        self.outrun_fetches = if urgency == Some(CopyReason::Repair) { self.outrun_fetches + 1 } else { 0 };
        if urgency.is_some() {
            self.outrun_since.entry(table).or_insert(writer.now.instant);
            self.is_newly_outrun = true;
        }
        self.withdraw(id, table);
        self.record_incomplete(writer, table, urgency);
        if self.copy_of(table).is_some() || writer.source().tables[&table].need.is_none() {
            self.backoffs.remove(&table);
        }
        // The readers get their checkpoint before the stream can bring another such row.
        writer.close_entry();
        Ok(())
    }

    /// Between two fetches, the tables whose rows the source should complete. One tablet may read them all.
    pub fn take_outrun_tables(&mut self, writer: &SourceWriter) -> Option<Vec<TableName>> {
        if !self.is_newly_outrun || self.reconciliations.values().any(|it| it.is_refetch()) {
            return None;
        }
        self.is_newly_outrun = false;
        self.outrun_since.retain(|&id, _| self.incomplete.knows(id));
        let is_due = self.outrun_since.values().any(|&since| since + OUTRUN_PATIENCE <= writer.now.instant);
        let tables = self.incomplete.tables().filter_map(|id| writer.source().tables.get(&id));
        is_due.then(|| tables.map(|it| it.name.clone()).collect())
    }

    /// The stream has given rows whole that were to be fetched. Their readers get a checkpoint before it brings more.
    pub fn release_completed(&mut self, writer: &mut SourceWriter) {
        let complete = self.incomplete.tables().filter(|&id| self.incomplete.urgency(id).is_none());
        for table in complete.collect_vec() {
            let fetch = self.reconciliations.iter().find(|(_, it)| it.is_refetch()).map(|(&id, _)| id);
            fetch.into_iter().for_each(|id| self.withdraw(id, table));
            self.incomplete.forget(table);
            self.record_incomplete(writer, table, None);
        }
        writer.close_entry();
    }

    /// Writes as many of the fetched rows as the log has room for.
    fn write_fetched(&mut self, writer: &mut SourceWriter, id: ReconciliationId, table: TableId) -> Result {
        let fetched = std::mem::take(&mut self.reconciliation_table(id, table).fetched);
        let Some(Readable { layout, .. }) = self.reconciliation_table(id, table).readable.clone() else {
            return Ok(());
        };
        let keys_now: HashMap<_, _> = self.incomplete.origins(table).map(|it| (it.key, it.key_now)).collect();
        let mut has_guessed_wrong = false;
        let unwritten = paced(writer, fetched, |writer, tuple| {
            let Some(&key) = keys_now.get(&layout.key(&layout.fields(&tuple)?)) else { return Ok(()) };
            let Some(row) = self.incomplete.take(key) else { return Ok(()) };
            let mut fields = layout.fields(&tuple)?;
            for (index, column) in layout.columns.iter().enumerate() {
                fields.all[index] = row.newer_value(&column.name).unwrap_or(fields.all[index]);
                fields.left_out.extend(row.left_out.contains(&column.name).then_some(index));
            }
            has_guessed_wrong |= layout.has_guessed_wrong(&fields);
            self.write_whole(writer, &layout, key, &fields)
        })?;
        self.reconciliation_table(id, table).fetched = unwritten;
        if has_guessed_wrong {
            writer.source_mut().tables.keep_every_value(table);
        }
        Ok(())
    }

    /// Of the rows that did not come. Returns false if the log has no room for all of them yet.
    fn remove_gone_rows(&mut self, writer: &mut SourceWriter, table: TableId) -> Result<bool> {
        let gone =
            self.incomplete.origins(table).filter(|it| it.may_be_gone).map(|it| it.key_now).collect_vec();
        let name = writer.source().tables[&table].name.name.clone();
        let rest = paced(writer, gone, |writer, key| {
            self.incomplete.take(key);
            self.touch_fetched(key);
            let bytes = writer.get(key)?;
            if writer.remove(&self.rules, &name, key, &RowRecord::decode(&bytes)?)? {
                self.record_incomplete(writer, table, Some(CopyReason::Repair));
            }
            Ok(())
        })?;
        Ok(rest.is_empty())
    }

    /// The row is as new as the stream, which is past the snapshot of any copy that is reading.
    pub(super) fn touch_fetched(&mut self, key: Key) {
        if self
            .copy_of(key.table())
            .is_some_and(|(reconciliation, _)| matches!(reconciliation.stage, Stage::Reading))
        {
            self.touch(key, Write::Put);
        }
    }

    fn write_whole(
        &mut self,
        writer: &mut SourceWriter,
        layout: &Layout,
        key: Key,
        fields: &Fields,
    ) -> Result {
        self.touch_fetched(key);
        let mut outputs = Outputs::default();
        let evaluated = layout.evaluate(key, fields, &mut self.scratch, &mut outputs);
        let bytes = writer.get(key)?;
        let (stored, row) = (RowRecord::decode(&bytes)?, evaluated.row(&outputs, 1));
        if writer.write(&self.rules, &layout.name.name, key, &stored, row)? {
            self.record_incomplete(writer, layout.table, Some(CopyReason::Repair));
        }
        Ok(())
    }
}
