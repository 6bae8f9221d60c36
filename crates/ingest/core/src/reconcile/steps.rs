//! Applies what reconciliations have read to the writer, between the stream's changes.

use std::time::{Duration, SystemTime};

use bucketsync_disk::Class;
use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::{CommitId, Error, Position, RowScope};
use itertools::Itertools;

use super::reconciliation::{End, Purpose, Reconciliation, ReconciliationTable, Stage};
use super::schedule::{require, watch_transient_objects};
use super::step::{Job, Readable, ReconciliationId, Step, TableStep};
use super::touched::Notes;
use super::verify::SnapshotRow;
use super::{Copies, RecordScan, Sums, audit};
use crate::api::sources::SourceId;
use crate::index::marks::Marks;
use crate::index::record::RowRecord;
use crate::rows::layout::Layout;
use crate::rows::outputs::{Output, Outputs};
use crate::rows::prepare::{PreparedRow, Rows};
use crate::stop::{Result, Stop};
use crate::table::{CopyReason, RecordOrder, SyncedTable};
use crate::writer::{Drift, SourceWriter};

/// How long the stream waits for a snapshot. It doubles after each that took longer.
const SNAPSHOT_PATIENCE: Duration = Duration::from_millis(250);

impl Copies {
    pub fn take_step(&mut self, writer: &mut SourceWriter, id: ReconciliationId, step: Step) -> Result {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return Ok(()) };
        reconciliation.heard_at = writer.now.instant;
        match step {
            Step::Connected(go) => {
                let until = writer.now.instant + SNAPSHOT_PATIENCE * 2u32.pow(self.slow_snapshots.min(8));
                reconciliation.stage =
                    Stage::Snapshotting { until, unseen: writer.source().schema.unseen().to_vec() };
                _ = go.send(());
            }
            Step::Snapshot { contents, end, arrival } => {
                self.slow_snapshots = 0;
                let Stage::Snapshotting { unseen, .. } = &reconciliation.stage else {
                    unreachable!("steps come in order")
                };
                let by_id = |&id| CommitId { position: Position(0), id, time: SystemTime::UNIX_EPOCH };
                if unseen.iter().map(by_id).all(|it| contents.surely_contains(&it)) {
                    reconciliation.stage =
                        Stage::Approaching { contents, end: end.map_or(End::Unknown, End::At), arrival };
                    self.wants_marker = true;
                } else {
                    self.fail_reconciliation(
                        writer,
                        id,
                        &Error::Busy("a commit is not visible to snapshots yet".into()).into(),
                    );
                }
            }
            Step::Scratch(uses_scratch, go) => {
                reconciliation.uses_scratch = uses_scratch;
                if !self.restart_if_erased(id) {
                    _ = go.send(());
                }
            }
            Step::Estimated { rows } => reconciliation.rows_estimated = rows,
            Step::Renewed { end, arrival } => self.renew(writer, id, end, arrival),
            Step::Table(table, _) if !reconciliation.tables.contains_key(&table) => {}
            Step::Failed(stop @ Stop::Index(_))
            | Step::Table(_, TableStep::Failed(stop @ Stop::Index(_))) => {
                return Err(stop);
            }
            Step::Table(table, step) => self.take_table_step(writer, id, table, step)?,
            Step::Failed(stop) => {
                writer.intake().status.note_failure(&stop);
                self.fail_reconciliation(writer, id, &stop)
            }
        }
        Ok(())
    }

    fn take_table_step(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        table: TableId,
        step: TableStep,
    ) -> Result {
        let is_key_presumed = self.counts_presumed_key(id, table);
        match step {
            TableStep::Recounts(counts)
                if is_key_presumed && !self.check_key_counts(writer, (id, table), &counts, 1) => {}
            TableStep::Recounted(keys) if is_key_presumed => {
                _ = keys.send(self.reconciliation(id).touched.created_keys(table)?)
            }
            TableStep::Counts(counts) if is_key_presumed => {
                _ = self.check_key_counts(writer, (id, table), &counts, 0)
            }
            TableStep::Moves(keys) => {
                writer.read_ahead(&Vec::from_iter(keys.iter().map(|key| key.unsorted())))?;
                let rest = paced(writer, keys, |writer, key| writer.sort_record(key))?;
                self.unfinished = (!rest.is_empty()).then_some((id, table, TableStep::Moves(rest)));
            }
            TableStep::Rows(rows) => self.compare_rows(writer, id, table, rows)?,
            TableStep::Unchanged(rows) => self.count_copied(writer, id, rows),
            TableStep::Summed(tally) => {
                self.reconciliation(id).verification().into_iter().for_each(|it| it.add(&tally))
            }
            TableStep::Audited(found) => {
                let rules = self.rules.clone();
                let verification = self.reconciliation(id).verification().expect("nothing else is audited");
                let rest = paced(writer, found, |writer, it| verification.note_audited(writer, &rules, it))?;
                self.unfinished = (!rest.is_empty()).then_some((id, table, TableStep::Audited(rest)));
            }
            TableStep::Fetched(tuples) => self.accept_fetched(writer, id, table, tuples)?,
            TableStep::Recounts(counts) => {
                let rest =
                    paced(writer, counts, |writer, (key, copies)| self.recount(writer, id, key, copies))?;
                self.unfinished = (!rest.is_empty()).then_some((id, table, TableStep::Recounts(rest)));
            }
            TableStep::Recounted(keys) => {
                self.reconciliation_table(id, table).notes = Notes::KnownCounts;
                _ = keys.send(self.reconciliation(id).touched.keys(table)?)
            }
            TableStep::Counts(counts) => {
                let rest = paced(writer, counts, |writer, (key, copies)| {
                    self.settle_count(writer, id, key, copies)
                })?;
                self.unfinished = (!rest.is_empty()).then_some((id, table, TableStep::Counts(rest)));
            }
            TableStep::Read => {
                self.reconciliation_table(id, table).read_before = Some(self.catalog_reads + 1);
                self.reconciliation(id).advanced_at = writer.now.instant;
            }
            TableStep::Failed(stop) => {
                writer.intake().status.note_failure(&stop);
                self.fail_tables(writer, id, &[table], &stop)
            }
        }
        Ok(())
    }

    fn count_copied(&mut self, writer: &mut SourceWriter, id: ReconciliationId, rows: u64) {
        self.reconciliation(id).rows_copied += rows;
        writer.counters.rows_copied += rows;
    }

    fn reconciliation(&mut self, id: ReconciliationId) -> &mut Reconciliation {
        self.reconciliations.get_mut(&id).expect("a reconciliation outlasts its step")
    }

    pub(super) fn reconciliation_table(
        &mut self,
        id: ReconciliationId,
        table: TableId,
    ) -> &mut ReconciliationTable {
        self.reconciliation(id)
            .tables
            .get_mut(&table)
            .expect("a table stays in its reconciliation for the length of a step")
    }

    /// Says that every transaction below `position` has been applied, and that the next one may be above it. Returns
    /// whether the stream may go on, which it may not until the row index holds all that a reconciliation's snapshot does.
    pub fn arrive_at(&mut self, writer: &mut SourceWriter, position: Position) -> Result<bool> {
        self.pass_renewals(position);
        let is_there = |reconciliation: &Reconciliation| matches!(reconciliation.stage, Stage::Approaching { end: End::At(end), .. } if end <= position);
        while writer.progress().transaction.is_none()
            && let Some((&id, reconciliation)) =
                self.reconciliations.iter().find(|(_, reconciliation)| is_there(reconciliation))
        {
            if !reconciliation.is_refetch() && !writer.drain() {
                return Ok(false);
            }
            self.begin_reading(writer, id)?;
        }
        Ok(true)
    }

    fn begin_reading(&mut self, writer: &mut SourceWriter, id: ReconciliationId) -> Result {
        if !self.set_moves_aside(writer, id)? {
            self.end_reconciliation(id);
            return Ok(());
        }
        let reconciliation = self.reconciliation(id);
        (reconciliation.began_at, reconciliation.advanced_at) = (writer.now.instant, writer.now.instant);
        let Stage::Approaching { arrival, end, .. } =
            std::mem::replace(&mut reconciliation.stage, Stage::Reading)
        else {
            unreachable!("only a reconciliation that is approaching arrives")
        };
        let is_verification = matches!(reconciliation.purpose, Purpose::Verify(_));
        if !is_verification && !reconciliation.tables.keys().all(|id| is_only_filed_again(writer, *id)) {
            writer.note_change(if let End::At(end) = end { end } else { writer.progress().position });
        }
        let is_refetch = reconciliation.is_refetch();
        let is_awaited = !reconciliation.is_of_tables() || writer.state().configs.active.is_none();
        let jobs = reconciliation.tables.iter().map(|(&table, it)| Job {
            table,
            readable: it.readable.clone(),
            is_counted: it.is_counted,
            wants_every_row: !matches!(reconciliation.purpose, Purpose::Copy),
            sums: None,
            class: if is_awaited { Class::Commit } else { Class::Copy },
            withdrawn: it.withdrawn.clone(),
        });
        let mut jobs = jobs.collect_vec();
        if is_refetch {
            self.begin_refetch(writer, &mut jobs);
        } else {
            self.consider_precedence(writer, id);
        }
        let scans = if is_verification { self.begin_sums(writer, id, &mut jobs)? } else { Vec::new() };
        let audit = || audit::begin(writer.index(), &self.rules, writer.id == SourceId::FIRST);
        _ = arrival.send((jobs, scans, is_verification.then(audit).flatten()));
        self.begin_verification(writer, id)
    }

    /// For the tables that would otherwise be spooled. The row index holds the snapshot, and the few commits that the stream has noted since.
    fn begin_sums(
        &mut self,
        writer: &SourceWriter,
        id: ReconciliationId,
        jobs: &mut [Job],
    ) -> Result<Vec<(TableId, RecordScan)>> {
        let (index, memory_bytes, mut scans) = (writer.index(), self.records_bytes, Vec::new());
        let Reconciliation { touched, uses_scratch, .. } = self.reconciliation(id);
        for job in jobs.iter_mut().filter(|job| index.bytes_in(&job.table.hashed_records()) > memory_bytes) {
            let suits = |layout: &Layout| layout.has_unique_key() && layout.order != RecordOrder::Migrating;
            // An erasure has to wait for the files that a scan keeps open.
            if *uses_scratch && job.readable.as_ref().is_some_and(|it| suits(&it.layout)) {
                let (sums, scan) = Sums::begin(index, job.table, touched.keys(job.table)?.try_collect()?);
                job.sums = Some(sums);
                scans.push((job.table, scan));
            }
        }
        Ok(scans)
    }

    /// The totals are of the checkpoint that has just been published, so the few rows that are newer there than in the
    /// snapshot are counted from their records.
    fn begin_verification(&mut self, writer: &mut SourceWriter, id: ReconciliationId) -> Result {
        let rules = &self.rules;
        let Some(Reconciliation { purpose: Purpose::Verify(verification), tables, touched, .. }) =
            self.reconciliations.get_mut(&id)
        else {
            return Ok(());
        };
        if writer.tables_in_need().next().is_some() {
            self.end_reconciliation(id);
        } else if !writer.is_whole_but_for_moves()
            || writer.moves.all.values().any(|it| !it.stage.is_under_way())
        {
            self.fail_reconciliation(
                writer,
                id,
                &Error::Busy("no checkpoint can be published to verify".into()).into(),
            );
        } else {
            verification.start(
                writer.progress.checkpoint,
                rules,
                &writer.source().tables.lapsed_definitions(rules),
                writer.scratch_space(),
            );
            verification.keep_earlier_records(writer);
            let drift = writer
                .intakes
                .are_several()
                .then(|| Drift::new(!writer.progress.unpublished, writer.moves.all.keys()));
            writer.intake_mut().since_verified = drift;
            for &table in tables.keys() {
                for key in touched.keys(table)? {
                    let key = key?;
                    verification.count_record(key, &RowRecord::decode(&writer.get(key)?)?);
                }
            }
            self.finish_verification(writer, id);
        }
        Ok(())
    }

    fn compare_rows(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        table: TableId,
        Rows { rows, outputs, may_name_unwatched }: Rows,
    ) -> Result {
        if may_name_unwatched {
            watch_transient_objects(writer, table);
        }
        let Some(Readable { layout, .. }) = self.reconciliation_table(id, table).readable.clone() else {
            return Ok(());
        };
        let count = rows.len();
        let keys = rows.iter().map(|(key, _)| *key).collect_vec();
        let mut touched = self.reconciliation(id).touched.contains_each(&keys)?.into_iter();
        writer.renew(rows.iter().filter_map(|(_, row)| Some(&row.as_ref().ok()?.record_read)))?;
        writer.warm(keys.into_iter());
        let rows = paced(writer, rows, |writer, (key, prepared)| {
            let is_touched = touched.next().expect("each row has been looked up");
            match prepared {
                Ok(row) => self.compare_row(writer, id, row, &outputs, is_touched),
                Err(tuple) => {
                    let mut outputs = Outputs::default();
                    let evaluated =
                        layout.evaluate(key, &layout.fields(&tuple)?, &mut self.scratch, &mut outputs);
                    self.compare_row(
                        writer,
                        id,
                        PreparedRow { record_read: key.into(), evaluated },
                        &outputs,
                        is_touched,
                    )
                }
            }
        })?;
        self.count_copied(writer, id, (count - rows.len()) as u64);
        self.unfinished = (!rows.is_empty()).then_some((
            id,
            table,
            TableStep::Rows(Rows { rows, outputs, may_name_unwatched }),
        ));
        Ok(())
    }

    fn compare_row(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        PreparedRow { record_read, evaluated }: PreparedRow,
        outputs: &Outputs,
        is_touched: bool,
    ) -> Result {
        let Some(Reconciliation { purpose, tables, .. }) = self.reconciliations.get_mut(&id) else {
            return Ok(());
        };
        let (rules, key) = (&self.rules, record_read.key);
        let table = &tables[&key.table()];
        let has_key = table.readable.as_ref().is_some_and(|it| it.layout.has_key());
        let tenant = evaluated.tenant.as_deref();
        if let Purpose::Move(tenants) = purpose {
            if !is_touched && tenant.is_some_and(|(it, _)| tenants.contains_key(&it.tenant)) {
                let bytes = writer.get(record_read)?;
                writer.write(
                    rules,
                    &table.name.name,
                    key,
                    &RowRecord::decode(&bytes)?,
                    evaluated.row(outputs, 1),
                )?;
                self.touch_fetched(key);
            }
            return Ok(());
        }
        // A move has written the tenant's records since the snapshot, so its rows are only counted.
        let (is_away, is_touched) = match (&purpose, tenant) {
            (Purpose::Verify(_), Some((tenancy, name))) => {
                match writer.intake().since_verified.as_ref().and_then(|it| it.moved.get(&tenancy.tenant)) {
                    Some(&was_at_home) => (!was_at_home, true),
                    None => (!writer.is_at_home(name)?, is_touched),
                }
            }
            _ => (false, is_touched),
        };
        let is_expected =
            |it: &Output| !is_away || rules.target(it.place.definition).is_some_and(|it| !it.is_by_tenant);
        if let Purpose::Verify(verification) = purpose
            && outputs.are_conditional(evaluated.outputs.clone())
        {
            let row = SnapshotRow { record_read, table: &table.name, has_key, is_touched };
            return verification.check_placed(
                writer,
                rules,
                row,
                evaluated
                    .row(outputs, 1)
                    .with_outputs(outputs.get(evaluated.outputs.clone()).filter(is_expected)),
            );
        }
        if let Purpose::Verify(verification) = purpose
            && !verification.count(
                key,
                has_key,
                outputs.get(evaluated.outputs.clone()).filter(is_expected),
            )?
        {
            return Ok(());
        }
        if is_touched {
            return Ok(());
        }
        let bytes = writer.get(record_read)?;
        let stored = RowRecord::decode(&bytes)?;
        if let Purpose::Verify(verification) = purpose {
            let (outputs, differing) =
                (outputs.get(evaluated.outputs).filter(is_expected), verification.rows_differing());
            verification.compare(key.table(), &table.name, &stored, outputs, rules.overlaps());
            if !stored.marks.is_empty() && differing == verification.rows_differing() {
                let marks = Marks::decode(stored.marks)?;
                verification.compare_groups(key.table(), &table.name, rules, &marks, &Marks::default());
            }
            if evaluated.omission.is_some() || stored.is_left_out {
                writer.note_omission(key, &stored, evaluated.omission.as_deref())?;
            }
        } else if writer.write(
            rules,
            &table.name.name,
            key,
            &stored,
            evaluated.row(outputs, stored.copies.max(1)),
        )? {
            self.hold_readers_of(writer, key.table());
        }
        Ok(())
    }

    fn recount(&mut self, writer: &mut SourceWriter, id: ReconciliationId, key: Key, copies: u32) -> Result {
        let Some(Reconciliation { purpose, tables, touched, .. }) = self.reconciliations.get_mut(&id) else {
            return Ok(());
        };
        let table = &tables[&key.table()];
        if touched.contains(key)? {
            return Ok(());
        }
        let Purpose::Verify(verification) = purpose else { return self.set_count(writer, id, key, copies) };
        verification.compare_count(key.table(), &table.name, &RowRecord::decode(&writer.get(key)?)?, copies);
        Ok(())
    }

    /// Puts right a count that the stream has changed since the snapshot.
    fn settle_count(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        key: Key,
        in_snapshot: u32,
    ) -> Result {
        let change = self.reconciliation(id).touched.take_count_change(key)?;
        let (Some(change), Some(Readable { layout, extent, .. })) =
            (change, self.reconciliation_table(id, key.table()).readable.clone())
        else {
            return Ok(());
        };
        // Identical rows share a partition, and the counts of those that were not read are right already.
        if in_snapshot == 0 && extent != RowScope::Whole {
            return Ok(());
        }
        let copies = (i64::from(in_snapshot) + change.added).clamp(0, u32::MAX.into()) as u32;
        let Some(row) = change.deleted.filter(|_| copies > 0) else {
            return self.set_count(writer, id, key, copies);
        };
        let mut outputs = Outputs::default();
        let evaluated = layout.evaluate(key, &layout.fields(&row)?, &mut self.scratch, &mut outputs);
        let bytes = writer.get(key)?;
        let (stored, row) = (RowRecord::decode(&bytes)?, evaluated.row(&outputs, copies));
        if writer.write(&self.rules, &layout.name.name, key, &stored, row)? {
            self.hold_readers_of(writer, key.table());
        }
        Ok(())
    }

    fn set_count(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        key: Key,
        copies: u32,
    ) -> Result {
        let table = &self.reconciliations[&id].tables[&key.table()];
        let bytes = writer.get(key)?;
        let stored = RowRecord::decode(&bytes)?;
        if copies > 0 {
            writer.replace(key, &stored, &RowRecord { copies, ..stored.clone() })?;
            return Ok(());
        }
        let is_visible = writer.remove(&self.rules, &table.name.name, key, &stored)?;
        if is_visible {
            self.hold_readers_of(writer, key.table());
        }
        Ok(())
    }

    /// A table's differences must appear together, so the first holds its readers until the last.
    fn hold_readers_of(&mut self, writer: &mut SourceWriter, id: TableId) {
        if writer.source().tables.get(&id).is_some_and(|it| it.need_urgency() < Some(CopyReason::Repair)) {
            writer.source_mut().tables.edit(id).escalate();
        }
    }

    /// Ends the tables that have been read, now that any DDL which could have spoilt their rows is known.
    pub(super) fn finish_tables(&mut self, writer: &mut SourceWriter) -> Result {
        let checked = self.catalog_checked;
        let is_between_transactions = writer.progress().transaction.is_none();
        let reconciliations = self
            .reconciliations
            .iter()
            .filter(|(_, reconciliation)| is_between_transactions || !reconciliation.is_refetch());
        let done = reconciliations.flat_map(|(&id, reconciliation)| {
            let done = reconciliation
                .tables
                .iter()
                .take_while(move |(_, it)| it.read_before.is_some_and(|read| read <= checked));
            done.map(move |(&table, _)| (id, table))
        });
        for (id, table) in done.collect_vec() {
            let Some(reconciliation) =
                self.reconciliations.get_mut(&id).filter(|it| it.tables.contains_key(&table))
            else {
                continue;
            };
            if let Some(spoiler) =
                self.spoilers.get_mut(&table).filter(|_| reconciliation.purpose.needs_all_tables())
            {
                spoiler.put_off = Default::default();
            }
            match reconciliation.purpose {
                Purpose::Copy => self.finish_copy(writer, id, table),
                Purpose::Move(_) => self.finish_tenants(id, table),
                Purpose::Refetch => self.finish_refetch(writer, id, table)?,
                Purpose::Verify(_) => {
                    reconciliation.tables.shift_remove(&table);
                    self.finish_verification(writer, id);
                }
            }
        }
        Ok(())
    }

    /// A repair's ops stay hidden until the source can show that they were written. Call it after the last.
    pub(super) fn awaits_trace(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        table: TableId,
    ) -> bool {
        let is_repair =
            writer.source().tables.get(&table).is_some_and(|it| it.urgency() == Some(CopyReason::Repair));
        let done = self.reconciliations.get_mut(&id).and_then(|it| it.tables.get_mut(&table));
        is_repair && !self.trace.covers(writer, &mut done.expect("the table has been read").written_through)
    }

    fn finish_copy(&mut self, writer: &mut SourceWriter, id: ReconciliationId, table: TableId) {
        if self.awaits_trace(writer, id, table) {
            return;
        }
        let done = self.reconciliation_table(id, table);
        tracing::info!(table = %done.name, "a table has been copied");
        let readable = done.readable.clone();
        self.withdraw(id, table);
        self.backoffs.remove(&table);
        let Some(Readable { description, extent, layout }) = readable else {
            self.incomplete.forget(table);
            if writer.moves.all.is_empty() {
                return writer.source_mut().tables.forget(table);
            }
            // A moving tenant's rows keep their ops for its new home, and nothing could name them without their table.
            self.has_no_lingering_table = false;
            return writer.source_mut().tables.edit(table).need = None;
        };
        // Its need may have grown beyond the partitions that were read.
        let is_of_use = |it: &SyncedTable| extent == RowScope::Whole || !it.needs_whole_copy();
        if !writer.source().tables.get(&table).is_some_and(is_of_use) {
            return;
        }
        if layout.order == RecordOrder::Migrating && extent == RowScope::Whole {
            writer.source_mut().tables.set_record_order(table, RecordOrder::Key);
            writer.intake_mut().is_reviewed = false;
        }
        let tracked = writer.source_mut().tables.edit(table);
        let urgency = tracked.need_urgency();
        let has_new_names = description.has_documents && tracked.field_names.complete();
        tracked.copied(&match extent {
            RowScope::Parts(heaps) => heaps.into_iter().collect(),
            _ => description.parts.iter().copied().collect(),
        });
        // A `*` that is being replaced can now be limited to them.
        if has_new_names && urgency > Some(CopyReason::Extend) && writer.state().configs.pending.is_some() {
            writer.intake_mut().await_review();
        }
        // The rows that the copy left to the stream are part of it.
        if let Some(urgency) = urgency {
            self.incomplete.raise(table, urgency);
            self.record_incomplete(writer, table, self.incomplete.urgency(table));
        }
    }

    /// Answers the verification, if it has no table left.
    fn finish_verification(&mut self, writer: &mut SourceWriter, id: ReconciliationId) {
        if !self.reconciliation(id).tables.is_empty() {
            return;
        }
        let Some(Reconciliation { purpose: Purpose::Verify(verification), .. }) =
            self.reconciliations.remove(&id)
        else {
            return;
        };
        if let Some((again, tables)) = verification.finish(writer.state().problems()) {
            for table in tables {
                require(writer, table, CopyReason::Check, "verify found differences");
            }
            self.verifications.push_front(again);
        }
    }
}

/// Handles items until the log has no room for more, and returns the rest.
pub(super) fn paced<T>(
    writer: &mut SourceWriter,
    items: Vec<T>,
    mut each: impl FnMut(&mut SourceWriter, T) -> Result,
) -> Result<Vec<T>> {
    // A row that has yet to follow its parent would look wrong. Those whose parents are among the items follow them all at once.
    if !writer.place_served_rows()? {
        return Ok(items);
    }
    let mut items = items.into_iter();
    while writer.make_room()?
        && let Some(item) = items.next()
    {
        each(writer, item)?;
    }
    writer.place_served_rows()?;
    Ok(items.collect())
}

/// Whether a deploy copies a table that is being served already. The stream has then brought every commit that the copy reads.
fn is_only_filed_again(writer: &SourceWriter, id: TableId) -> bool {
    let (state, active) = (writer.source(), writer.state().configs.active_definitions());
    state.tables.get(&id).is_some_and(|table| {
        table.urgency() == Some(CopyReason::Extend)
            && table.needs_whole_copy()
            && table.readers.ids().any(|reader| active.contains_key(&reader))
    })
}
