//! When reconciliations start, and when a table is taken out of one.
//!
//! A repair holds tablets back, so it waits neither for a deploy nor for another table's long copy: it gets a reconciliation of
//! its own. A table that cannot be read holds up no other.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Error, RowScope};
use indexmap::IndexMap;
use itertools::Itertools;
use tokio_util::sync::CancellationToken;

use super::Copies;
use super::copies::{SLOW_TABLE, Wait};
use super::reconciliation::{Purpose, Reconciliation, ReconciliationTable, Stage};
use super::step::{Readable, ReconciliationId, Start, Step};
use super::touched::{Notes, Touched};
use crate::rows::layout::Layout;
use crate::stop::{Result, Stop};
use crate::table::{Changeover, CopyReason, PendingCopy, SyncedTable};
use crate::writer::SourceWriter;

/// How many copies run at once, besides the one that fetches incomplete rows. Each takes at least two connections.
const MAX_RECONCILIATIONS: usize = 3;
/// A wait for open transactions is shown once it has lasted this long.
const LONG_WAIT: Duration = Duration::from_secs(2);

impl Copies {
    pub fn tend(&mut self, writer: &mut SourceWriter) -> Result {
        let exists = |definition| self.rules.target(definition).is_some();
        if let Some(id) = writer.source().left_out.outdated(exists) {
            writer.source_mut().left_out.forget_definitions(id);
            require(
                writer,
                id,
                CopyReason::Check,
                "a new sync config may have room for rows that were left out",
            );
            self.abandon_reconciliation_with(writer, id);
        }
        if let Some(id) = writer.source().left_out.table_to_recount() {
            writer.source_mut().left_out.start_recount(id);
            require(writer, id, CopyReason::Repair, "many of its rows were missing from their groups");
            self.abandon_reconciliation_with(writer, id);
        }
        if writer.moves.all.is_empty() && !std::mem::replace(&mut self.has_no_lingering_table, true) {
            let lingering = writer.source().tables.iter().filter(|(_, it)| it.lingers()).map(|(id, _)| *id);
            for id in lingering.collect_vec() {
                require(writer, id, CopyReason::Check, "it left while a tenant was moving");
            }
        }
        let (tables, now) = (&writer.source().tables, writer.now.instant);
        self.paused_until.take_if(|until| *until <= now);
        self.backoffs.retain(|id, _| tables.get(id).is_some_and(|table| table.urgency().is_some()));

        self.note_waits(writer);
        self.give_up_on_unknown_rows(writer);
        if let Some((reconciliation, table, step)) = self.unfinished.take() {
            self.take_step(writer, reconciliation, Step::Table(table, step))?;
        }
        self.finish_tables(writer)?;
        for reconciliation in self.reconciliations.keys().copied().collect_vec() {
            self.restart_if_erased(reconciliation);
            self.review_reconciliation(writer, reconciliation);
        }
        self.tend_precedence(now);
        Ok(())
    }

    /// The tables must have been reviewed under the present rules. The `postponed` ones may turn out to need no copy.
    pub fn start_reconciliations(
        &mut self,
        writer: &mut SourceWriter,
        postponed: &BTreeSet<TableId>,
    ) -> Vec<Start> {
        self.start_refetch(writer);
        self.start_copy(writer, postponed);
        std::mem::take(&mut self.unstarted)
    }

    fn note_waits(&mut self, writer: &SourceWriter) {
        let waiting = writer.tables_in_need().filter_map(|(id, it)| Some((id, it, it.changeover.as_ref()?)));
        let wait = |(id, table, changeover): (TableId, &SyncedTable, &Changeover)| {
            let since = self.waits.get(&id).map_or(writer.now.instant, |wait| wait.since);
            let why = (writer.now.instant >= since + LONG_WAIT).then(|| {
                if !changeover.detaching.is_empty() {
                    return format!(
                        "{} cannot be copied until DETACH PARTITION ... CONCURRENTLY ends; if that was interrupted, \
                         run it again with FINALIZE in place of CONCURRENTLY",
                        table.name
                    );
                }
                format!(
                    "{} cannot be copied until the transactions end that wrote it before its publication, its types or \
                     its partitions changed ({}); see backend_xid in pg_stat_activity, and pg_prepared_xacts",
                    table.name,
                    changeover.writers.iter().take(3).join(", ")
                )
            });
            (id, Wait { since, why })
        };
        self.waits = waiting.map(wait).collect();
    }

    fn review_reconciliation(&mut self, writer: &mut SourceWriter, id: ReconciliationId) {
        let has_room = self.copy_reconciliations() < MAX_RECONCILIATIONS;
        let (tables, now) = (&writer.source().tables, writer.now.instant);
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        if matches!(reconciliation.stage, Stage::Snapshotting { until, .. } if until <= now) {
            self.slow_snapshots += 1;
            return self.fail_reconciliation(
                writer,
                id,
                &Error::Busy("the source was slow to take a snapshot".into()).into(),
            );
        }
        if let Some(verification) = reconciliation.verification() {
            let is_abandoned = verification.is_abandoned();
            // Postgres's TRUNCATE brings a copy, which would end every verification. One that is done with such a table goes on, unless
            // other rows are placed by that table's.
            let is_no_matter = |table: TableId, it: &SyncedTable| {
                self.spoilers.contains_key(&table)
                    && !reconciliation.tables.contains_key(&table)
                    && self.rules.readers(it.names()).all(|it| self.rules.joins().role(it.id).is_none())
            };
            let due =
                writer.tables_in_need().find(|&(table, it)| it.need.is_some() && !is_no_matter(table, it));
            if let Some((table, _)) = due {
                self.spoilers.entry(table).or_default().last = id;
            }
            if is_abandoned || due.is_some() {
                self.end_reconciliation(id);
            }
        } else if reconciliation.is_of_tables() && reconciliation.advanced_at + SLOW_TABLE <= now {
            let is_repair =
                |id: &TableId| tables.get(id).is_some_and(|it| it.need_urgency() == Some(CopyReason::Repair));
            let is_reading = matches!(reconciliation.stage, Stage::Reading);
            let leaving =
                reconciliation.unread().skip(1).filter(|id| is_reading && has_room && is_repair(id));
            for table in leaving.collect_vec() {
                self.withdraw(id, table);
            }
        }
    }

    fn copy_reconciliations(&self) -> usize {
        self.reconciliations.values().filter(|reconciliation| reconciliation.is_of_tables()).count()
    }

    pub(super) fn may_try(&self, writer: &SourceWriter, id: TableId, table: &SyncedTable) -> bool {
        let backoff = self.backoffs.get(&id);
        backoff.is_none_or(|backoff| {
            backoff.not_before <= writer.now.instant || table.urgency() > backoff.urgency
        })
    }

    /// The most urgent of the tables whose copy could start now.
    fn tables_to_copy(&self, writer: &SourceWriter, postponed: &BTreeSet<TableId>) -> Vec<TableId> {
        let least = match self.copy_reconciliations() {
            0 => CopyReason::Extend,
            MAX_RECONCILIATIONS.. => return Vec::new(),
            _ => CopyReason::Repair,
        };
        let tables = writer.tables_as_urgent_as(least).filter(|&(id, table)| {
            let is_due =
                table.need_urgency() >= Some(least) && table.changeover.is_none() && table.deferral.is_none();
            is_due
                && !postponed.contains(&id)
                && self.copy_of(id).is_none()
                && self.may_try(writer, id, table)
        });
        tables.max_set_by_key(|(_, table)| table.need_urgency()).into_iter().map(|(id, _)| id).collect()
    }

    fn may_verify(&self, writer: &SourceWriter) -> bool {
        !self.verifications.is_empty()
            && self.copy_reconciliations() == 0
            && self.verifications[0].is_due(writer.now.instant)
            && writer.tables_in_need().next().is_none()
            && (!writer.moves.are_under_way()
                || self.verifications[0].may_begin_beside_moves(writer.now.instant))
            && writer.source().tables.values().all(|it| it.deferral.is_none())
    }

    fn start_copy(&mut self, writer: &mut SourceWriter, postponed: &BTreeSet<TableId>) {
        self.verifications.retain(|verification| !verification.is_abandoned());
        // Until the stream starts again it may miss changes, which the copy has to cover. A marker brings that about.
        let restart_at = writer.source().schema.restart_stream_at();
        self.wants_marker |= restart_at > std::mem::replace(&mut self.awaited_restart, restart_at);
        if restart_at.is_some() {
            return;
        }
        let tables = self.tables_to_copy(writer, postponed);
        if !tables.is_empty() {
            self.start_reconciliation(writer, Purpose::Copy, tables);
        } else if self.may_verify(writer)
            && let Some(verification) = self.verifications.pop_front()
        {
            let tables = writer.source().tables.keys().copied().collect();
            self.start_reconciliation(writer, Purpose::Verify(verification.into()), tables);
        }
    }

    pub(super) fn start_reconciliation(
        &mut self,
        writer: &mut SourceWriter,
        purpose: Purpose,
        mut ids: Vec<TableId>,
    ) {
        self.spoilers.retain(|id, _| writer.source().tables.get(id).is_some());
        let last_spoilt =
            |id: &TableId| self.spoilers.get(id).filter(|_| purpose.needs_all_tables()).map(|it| it.last);
        ids.sort_by_key(|id| (Reverse(last_spoilt(id)), *id));
        let when_awaited = self.when_awaited(&purpose, &ids);
        let (state, is_copy) = (writer.state(), matches!(purpose, Purpose::Copy));
        let is_taken = |&id: &TableId| match purpose {
            Purpose::Refetch => self.refetch_of(id).is_some(),
            Purpose::Move(_) => false,
            Purpose::Copy | Purpose::Verify(_) => self.copy_of(id).is_some(),
        };
        assert!(!ids.iter().any(is_taken), "one of {ids:?} would be read twice at once");
        let reconciliation_table = |id: TableId| {
            let table = &writer.source().tables[&id];
            let mut readable = table.description.clone().map(|description| Readable {
                layout: Arc::new(Layout::new(id, table, &description, &self.rules, state.seed)),
                // The rows of a new partition may repeat the keys of any other.
                extent: table
                    .need
                    .as_ref()
                    .filter(|_| !description.is_key_presumed)
                    .map_or(RowScope::Whole, PendingCopy::extent),
                description: Arc::new(description.0),
            });
            if let (Purpose::Move(tenants), Some(readable)) = (&purpose, &mut readable) {
                readable.extent = super::tenants::scope(&readable.layout, tenants);
            }
            ReconciliationTable {
                name: table.name.clone(),
                notes: match is_copy && readable.as_ref().is_some_and(|it| !it.layout.has_key()) {
                    true => Notes::Counts,
                    false => Notes::Keys,
                },
                is_counted: is_copy && readable.as_ref().is_some_and(|it| !it.layout.has_unique_key()),
                readable,
                fetched: Vec::new(),
                read_before: None,
                written_through: None,
                withdrawn: CancellationToken::new(),
            }
        };
        let tables: IndexMap<_, _> = ids.into_iter().map(|id| (id, reconciliation_table(id))).collect();
        let need = tables.keys().find_map(|id| writer.source().tables[id].need.as_ref());
        let reconciliation = Reconciliation {
            reason: need.map_or("the buckets are being verified", |need| &need.reason).to_owned(),
            purpose,
            stage: Stage::Connecting,
            tables,
            touched: Touched::new(writer.scratch_space()),
            renewal: None,
            advanced_at: writer.now.instant,
            began_at: writer.now.instant,
            heard_at: writer.now.instant,
            rows_copied: 0,
            rows_estimated: 0,
            uses_scratch: false,
            may_predate_erasure: false,
        };
        self.last_reconciliation += 1;
        let connections = self.connections.div_ceil(1 + self.reconciliations.len());
        self.unstarted.push(Start { id: self.last_reconciliation, connections, when_awaited });
        self.reconciliations.insert(self.last_reconciliation, reconciliation);
    }

    /// Ends a reconciliation. What it had left to do is still in the state, and a later one takes it up.
    pub(super) fn end_reconciliation(&mut self, id: ReconciliationId) {
        let Some(reconciliation) = self.reconciliations.remove(&id) else { return };
        match reconciliation.purpose {
            Purpose::Copy | Purpose::Move(_) => {}
            Purpose::Verify(mut verification) => {
                verification.end_pass();
                self.verifications.push_front(*verification)
            }
            Purpose::Refetch => {
                reconciliation.tables.keys().for_each(|&table| self.incomplete.end_snapshot(table));
                self.paused_until = None;
            }
        }
    }

    /// Takes a table out of a reconciliation. A verification or a move needs all of its tables.
    pub(super) fn withdraw(&mut self, id: ReconciliationId, table: TableId) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        reconciliation.tables.shift_remove(&table);
        if reconciliation.is_refetch() {
            self.incomplete.end_snapshot(table);
        }
        let needs_all = reconciliation.purpose.needs_all_tables();
        if needs_all {
            self.spoilers.entry(table).or_default().note(id, reconciliation.began_at);
        }
        if needs_all || reconciliation.tables.is_empty() {
            self.end_reconciliation(id);
        }
    }

    pub(super) fn fail_reconciliation(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        stop: &Stop,
    ) {
        let tables = self
            .reconciliations
            .get(&id)
            .into_iter()
            .flat_map(|reconciliation| reconciliation.tables.keys().copied());
        self.fail_tables(writer, id, &tables.collect_vec(), stop);
        self.end_reconciliation(id);
    }

    pub(super) fn fail_tables(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        tables: &[TableId],
        stop: &Stop,
    ) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        if let ([table], true) = (tables, reconciliation.purpose.needs_all_tables()) {
            // The stream need not stop for this, since it is not the cause.
            self.spoilers.entry(*table).or_default().last = id;
        }
        let mut is_lasting = false;
        if let Some(verification) = reconciliation.verification() {
            is_lasting = !verification.postpone(stop, writer.now.instant);
            self.end_reconciliation(id);
        } else if let Purpose::Move(tenants) = &reconciliation.purpose {
            self.tenants.note_failure(tenants, writer.now.instant, stop);
            self.end_reconciliation(id);
        } else {
            for &table in tables {
                let urgency = writer.source().tables.get(&table).and_then(SyncedTable::urgency);
                is_lasting |= self.back_off(writer.now.instant, table, urgency, stop);
                self.withdraw(id, table);
            }
        }
        if is_lasting {
            self.verifications.drain(..).for_each(|verification| verification.refuse(&stop.to_string()));
        }
    }

    pub(super) fn end_reconciliations(&mut self) {
        while let Some(&id) = self.reconciliations.keys().next() {
            self.end_reconciliation(id);
        }
    }

    /// Any reconciliation's description of this table is out of date. Record its need first.
    pub fn abandon_reconciliation_with(&mut self, writer: &mut SourceWriter, table: TableId) {
        self.withdraw_where(writer, table, |_| true);
    }

    /// A copy that is reading goes on, since its snapshot is older than any streamed row of that partition. It is followed
    /// by a copy of the partition.
    pub fn note_new_partition(&mut self, writer: &mut SourceWriter, table: TableId) {
        self.withdraw_where(writer, table, |it| {
            !matches!((&it.purpose, &it.stage), (Purpose::Copy, Stage::Reading))
        });
    }

    /// The transaction that is being applied has changed this table in a way that touching rows cannot express. That
    /// is harmless to a snapshot that holds it. Record the table's need first.
    pub fn outdate_snapshot_of(&mut self, writer: &mut SourceWriter, table: TableId) {
        let transaction = self.transaction;
        self.withdraw_where(writer, table, |reconciliation| {
            reconciliation.is_refetch() || !reconciliation.holds(transaction)
        });
    }

    /// The stream has brought a change to this table that we cannot follow.
    pub fn lose_track(&mut self, writer: &mut SourceWriter, id: TableId, reason: &str) {
        if let Some(table) = writer.source().tables.get(&id) {
            require(writer, id, self.rules.urgency_of_fault(table), reason);
        }
        // If every write does this, copies that follow each other would only load the source.
        let outdated = self.copy_of(id).filter(|(reconciliation, _)| !reconciliation.holds(self.transaction));
        if let Some(began) = outdated.map(|(reconciliation, _)| reconciliation.began_at) {
            let urgency = writer.source().tables.get(&id).and_then(SyncedTable::urgency);
            self.back_off(writer.now.instant, id, urgency, &Error::Transient(reason.into()).into());
            self.backoffs.entry(id).and_modify(|it| it.put_off.note(began));
        }
        self.outdate_snapshot_of(writer, id);
    }

    fn withdraw_where(
        &mut self,
        writer: &mut SourceWriter,
        table: TableId,
        is_outdated: impl Fn(&Reconciliation) -> bool,
    ) {
        let reconciliations =
            self.reconciliations.iter().filter(|(_, it)| it.tables.contains_key(&table) && is_outdated(it));
        for id in reconciliations.map(|(&id, _)| id).collect_vec() {
            self.withdraw(id, table);
        }
        // Its incomplete rows may have other keys by now, and the copy that is due covers them.
        if writer.source().tables.get(&table).is_none_or(SyncedTable::needs_whole_copy) {
            self.give_up_on_rows(writer, table);
        }
    }
}

/// A row may name a transient object. The next description then covers those, and the table is copied for that difference.
pub fn watch_transient_objects(writer: &mut SourceWriter, id: TableId) {
    if writer.source().tables.get(&id).is_some_and(|it| !it.evolution.names_transient_objects) {
        writer.source_mut().tables.edit(id).evolution.names_transient_objects = true;
        writer.intake_mut().is_reviewed = false;
    }
}

/// Records that a table has to be copied whole. A call that changes nothing puts nothing in the log.
pub(super) fn require(writer: &mut SourceWriter, id: TableId, urgency: CopyReason, reason: &str) {
    let is_news = |table: &SyncedTable| table.need_urgency() < Some(urgency) || !table.needs_whole_copy();
    if writer.source().tables.get(&id).is_some_and(is_news) {
        writer.source_mut().tables.edit(id).require(urgency, reason);
    }
}
