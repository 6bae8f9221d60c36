//! Lets one table fall behind the stream while a bulk job changes it, so that only its own readers wait.
//!
//! Such a table is *deferred*, and its readers are held. Its changes then wait in one of two places:
//!
//! | Slow work | The changes wait | Until | A new leader |
//! | --- | --- | --- | --- |
//! | Reading cold records | In the row index, one for each row | A pass in key order applies them (`passes`) | Goes on |
//! | Writing out a huge commit | In the source's spool | They are applied or stored in the background (`set_aside`) | Copies the table |
//!
//! Each change that is applied late is its row's latest, so a row is never put where it no longer belongs. The hold ends between two commits,
//! at which no change is waiting. A steady job leaves no such moment, so the stream is stopped to make one (`catch_up`).

mod catch_up;
mod passes;
mod set_aside;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bucketsync_row_index::{Key, TableId};
use tokio::time::Instant;

use self::catch_up::CatchUp;
pub use self::passes::PassStep;
use self::passes::Passes;
use self::set_aside::SetAside;
pub use self::set_aside::{Readers, Turn};
use super::event::SourceAction;
use crate::index::overlay::EntryNumber;
use crate::reconcile::Copies;
use crate::rows::bulk::Bulk;
use crate::rows::deferred;
use crate::rows::layout::{Layout, RowChange};
use crate::rows::prepare::RowMessage;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::{RecordOrder, SyncedTable};
use crate::writer::SourceWriter;

#[derive(Default)]
pub struct Deferrals {
    /// Whether the source repeats its changes exactly, and has lasting numbers for its columns.
    is_possible: bool,
    tables: BTreeMap<TableId, Lag>,
    /// Whether each table that has had a bulk change since the last review is read in a way that allows deferring.
    verdicts: BTreeMap<TableId, bool>,
    /// The table whose hints the stream has last renewed, since the last event. No hint outlasts its reason by more than a chunk.
    hinted: Option<TableId>,
    passes: Passes,
    set_aside: SetAside,
    catch_up: CatchUp,
    /// The last one.
    slice: Slice,
    bytes: Vec<u8>,
}

/// How far one table is behind.
struct Lag {
    /// Whether the row index has had changes of it since it fell behind.
    has_stored: bool,
    /// The last entry to have stored one, unless a pass that began after that has ended.
    unread: Option<EntryNumber>,
    /// How many changes have been deferred, and how many of them have since been applied or replaced, roughly.
    deferred: u64,
    done: u64,
}

/// One stretch of background work. The stream has its turn after a few rows that may each have waited for the disk.
#[derive(Default)]
struct Slice {
    slow_rows: usize,
    /// Whether the stream may have been waiting for something that has just ended.
    wakes_stream: bool,
}

impl Slice {
    const MOST_SLOW_ROWS: usize = 32;

    fn note(&mut self, may_have_waited: bool) {
        self.slow_rows += usize::from(may_have_waited);
    }

    fn has_time(&self) -> bool {
        self.slow_rows < Self::MOST_SLOW_ROWS
    }
}

/// What is to become of one of the stream's changes.
#[derive(PartialEq)]
pub enum Route {
    Apply,
    /// The same, but its worker took it for deferred, and has read no records of its table.
    ApplyUnprepared,
    Taken,
    /// It has to be offered again, after a later event.
    Later,
}

impl Deferrals {
    pub fn new(is_possible: bool) -> Self {
        Self { is_possible, ..Self::default() }
    }

    /// Takes up what an earlier session has left.
    pub fn note_review(&mut self, writer: &mut SourceWriter, rules: &Rules) {
        self.verdicts.clear();
        self.passes.forget_layouts();
        let left = writer.source().tables.deferred().filter(|id| !self.tables.contains_key(id));
        for id in Vec::from_iter(left) {
            self.catch_up.note_hold(writer.now.instant);
            let unread = Some(writer.close_entry());
            self.tables.insert(id, Lag { has_stored: true, unread, deferred: 0, done: 0 });
            if writer.source().tables.get(&id).and_then(|it| it.deferral).is_some_and(|it| it.is_spooled) {
                writer
                    .void_deferral(id, "the connection to the source ended while a huge commit was applied");
            }
        }
        for &id in self.tables.keys() {
            if writer.source().tables.get(&id).is_some_and(|it| !is_leaf(rules, it)) {
                writer.void_deferral(id, "a deploy came while a bulk change was applied");
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether the stream must begin no transaction.
    pub fn holds_stream(&self, now: Instant) -> bool {
        self.catch_up.is_under_way(now)
    }

    /// Whether the stream may be waiting for a deferred table.
    pub fn delays_stream(&self, now: Instant) -> bool {
        self.holds_stream(now) || self.set_aside.is_awaited || self.catch_up.alarm(now).is_some()
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        if self.slice.wakes_stream || !self.slice.has_time() { Some(now) } else { self.catch_up.alarm(now) }
    }

    pub fn accept_step(&mut self, step: PassStep) {
        self.passes.accept(step);
    }

    /// For `status`.
    pub fn progress(&self, id: TableId) -> Option<String> {
        let Lag { deferred, done, .. } = self.tables.get(&id).filter(|it| it.deferred > 0)?;
        Some(format!("about {} of its {deferred} changes so far are left", deferred.saturating_sub(*done)))
    }

    /// Whether a bulk change to this table could be deferred now, by its description.
    pub fn suits(&mut self, writer: &SourceWriter, copies: &Copies, rules: &Rules, id: TableId) -> bool {
        let Some(table) = writer.source().tables.get(&id).filter(|_| self.is_possible) else { return false };
        let is_sound = match table.deferral {
            Some(deferral) => !deferral.is_void,
            None => table.urgency().is_none() && !copies.is_reading(id) && writer.allows_deferrals(),
        };
        is_sound
            && table.record_order != RecordOrder::Migrating
            && *self.verdicts.entry(id).or_insert_with(|| is_deferrable(writer, rules, table))
    }

    /// The same, for changes that have this layout.
    fn may_defer(&mut self, writer: &SourceWriter, copies: &Copies, rules: &Rules, layout: &Layout) -> bool {
        let may_defer = layout.has_unique_key()
            && layout.is_streamed_exactly
            && !writer.may_be_replay()
            && self.suits(writer, copies, rules, layout.table);
        hint(&layout.may_defer, may_defer);
        hint(&layout.defers, may_defer && self.tables.get(&layout.table).is_some_and(|it| it.has_stored));
        may_defer
    }

    /// Call it for each change of the stream, with what its chunk has in `bulk`.
    #[inline]
    pub fn route(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: &Rules,
        (layout, row): (&Layout, RowMessage),
        bulk: Option<&Bulk>,
        is_prepared: bool,
    ) -> Result<Route> {
        let bulk = bulk.filter(|it| it.tables().contains(&row.table));
        let is_slow = bulk.is_some_and(|it| it.is_slow(row.table));
        // This also tells the workers.
        let may_defer = bulk.is_some()
            && (self.hinted.replace(layout.table) != Some(layout.table) || !is_prepared)
            && self.may_defer(writer, copies, rules, layout);
        if !is_slow && self.is_idle() {
            return Ok(Route::Apply);
        }
        Ok(match self.take_or_clear(writer, copies, rules, (layout, row), is_slow)? {
            Route::Apply if is_slow && !may_defer => Route::ApplyUnprepared,
            route => route,
        })
    }

    /// Stores the change, or else disposes of the older ones that its rows have waiting.
    fn take_or_clear(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        rules: &Rules,
        (layout, row): (&Layout, RowMessage),
        is_slow: bool,
    ) -> Result<Route> {
        let (id, now) = (layout.table, writer.now.instant);
        let is_deferred = self.tables.contains_key(&id);
        if !is_deferred && !is_slow || !layout.has_key() {
            return Ok(Route::Apply);
        } else if is_needless(writer, layout, row) && !copies.is_copying(id) {
            return Ok(Route::Taken);
        }
        let change = layout.change(row.old, row.new)?;
        if !self.set_aside.overtake(writer, layout, &change)? {
            self.store(
                writer,
                copies,
                layout,
                &RowChange { removed: change.removed, written: None, fields: Default::default() },
            );
            // Any change that its row has waiting is older than what will be fetched.
            change.written.inspect(|&key| writer.defer(key, &[]));
            copies.refetch(writer, layout, row.new.expect("only a row that is written lacks values"))?;
            return Ok(Route::Taken);
        }
        if is_slow && self.may_defer(writer, copies, rules, layout) && deferred::fits(layout, &change.fields)
        {
            if !is_deferred && self.catch_up.is_serving(id, now) {
                return Ok(Route::Later);
            }
            self.begin(writer, id).deferred += 1;
            self.store(writer, copies, layout, &change);
            return Ok(Route::Taken);
        }
        self.clear_the_way(writer, rules, layout, &change)?;
        Ok(Route::Apply)
    }

    /// Holds the table's readers, unless it is deferred already.
    fn begin(&mut self, writer: &mut SourceWriter, id: TableId) -> &mut Lag {
        self.tables.entry(id).or_insert_with(|| {
            writer.source_mut().tables.begin_deferral(id);
            self.catch_up.note_hold(writer.now.instant);
            Lag { has_stored: false, unread: None, deferred: 0, done: 0 }
        })
    }

    /// Puts a change into the row index, in place of any that its row has there. It reads nothing.
    fn store(&mut self, writer: &mut SourceWriter, copies: &mut Copies, layout: &Layout, change: &RowChange) {
        if keys_of(change).next().is_none() {
            return;
        }
        change.removed.inspect(|&key| writer.defer(key, deferred::DELETED));
        if let Some(key) = change.written {
            self.bytes.clear();
            deferred::encode(layout, &change.fields, &mut self.bytes);
            writer.defer(key, &self.bytes);
        }
        keys_of(change).for_each(|key| copies.complete(key));
        let lag = self.tables.get_mut(&layout.table).expect("its readers are held");
        (lag.has_stored, lag.unread) = (true, Some(writer.open_entry()));
        self.passes.note_stored();
        hint(&layout.defers, true);
    }

    /// Disposes of the stored changes of the rows that this one is about to write.
    fn clear_the_way(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        layout: &Layout,
        change: &RowChange,
    ) -> Result {
        if self.tables.get(&layout.table).is_some_and(|it| it.has_stored) {
            // A replay has to supersede all that a lost log may have.
            let builds_on_them = !layout.holes(&change.fields).is_empty() || writer.may_be_replay();
            for key in keys_of(change) {
                match builds_on_them {
                    true => _ = self.passes.apply(writer, rules, key.deferred().into(), key.into())?,
                    false => writer.defer(key, &[]),
                }
            }
        }
        Ok(())
    }

    /// Does as much of the waiting work as the log has room to spare for.
    pub fn tend(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        mut readers: Readers,
        actions: &mut Vec<SourceAction>,
    ) -> Result {
        let now = writer.now.instant;
        self.catch_up.note_time(now);
        (self.slice, self.hinted) = (Slice::default(), None);
        if self.is_idle() || !writer.is_reviewed() {
            return Ok(());
        }
        writer.expect_old_reads();
        let has_ended_commit = self.apply_set_aside(writer, copies, &mut readers, actions)?;
        let has_ended_pass =
            self.passes.advance(writer, readers.rows.rules(), &mut self.tables, &mut self.slice, actions)?;
        for id in std::mem::take(&mut writer.intake_mut().unplaced) {
            self.tables.entry(id).and_modify(|lag| lag.unread = Some(writer.open_entry()));
        }
        if !writer.intake().is_within_commit() {
            self.release(writer);
        }
        if self.is_idle() {
            self.catch_up.note_caught_up(now);
            (self.slice.wakes_stream, self.set_aside.commits_in_hold) = (true, 0);
        } else if !writer.allows_deferrals() {
            self.catch_up.insist();
        } else if has_ended_commit || has_ended_pass {
            let needed = self.passes.time_needed() + self.set_aside.time_needed();
            self.catch_up.consider(now, needed, self.set_aside.is_outrun)
        }
        self.set_aside.is_outrun &= !has_ended_commit;
        // A pass within a transaction would miss most of it, and remove the rows that it is about to insert again.
        if !writer.intake().is_within_commit() {
            let ready = self.tables.iter().filter(|(id, _)| !self.set_aside.has(**id));
            self.passes.begin(writer, ready.filter_map(|(&id, lag)| Some((id, lag.unread?))), actions);
        }
        Ok(())
    }

    /// Ends the holds of the tables that have no change waiting.
    fn release(&mut self, writer: &mut SourceWriter) {
        let count = self.tables.len();
        for (id, _) in self.tables.extract_if(.., |id, lag| lag.unread.is_none() && !self.set_aside.has(*id))
        {
            writer.source_mut().tables.end_deferral(id);
            self.catch_up.note_release(id, writer.now.instant);
        }
        if self.tables.len() < count {
            // The job's next commit may hold them again.
            writer.close_entry();
        }
    }
}

fn is_deferrable(writer: &SourceWriter, rules: &Rules, table: &SyncedTable) -> bool {
    let is_held_whole = |id| table.readers.patterns(id).any(|it| it.is_all());
    table.description.as_ref().is_some_and(|it| it.identity.key().is_some() && !it.is_key_presumed)
        && is_leaf(rules, table)
        && !writer.state().configs.active_definitions().into_keys().all(is_held_whole)
}

/// Whether no other row's buckets depend on this table's rows. A link or a group that is out of date, or a tenant that has moved meanwhile,
/// could put a row in a bucket where it never belonged.
fn is_leaf(rules: &Rules, table: &SyncedTable) -> bool {
    let mut readers = table.readers.ids().filter_map(|id| rules.definition(id));
    readers
        .all(|(_, it)| it.role().is_none() && !it.is_grouped() && !it.is_by_tenant() && !it.locates_tenants())
}

/// Whether an update changes no value that is read, of a row that is right or has its latest change waiting.
fn is_needless(writer: &SourceWriter, layout: &Layout, row: RowMessage) -> bool {
    layout.changes_nothing_needed(row.old, row.new)
        && !writer.may_be_replay()
        && writer.source().tables.get(&layout.table).is_some_and(|it| it.urgency().is_none())
}

fn keys_of(change: &RowChange) -> impl Iterator<Item = Key> + use<> {
    change.removed.into_iter().chain(change.written)
}

/// Workers share the hint's cache line.
fn hint(hint: &AtomicBool, value: bool) {
    if hint.load(Relaxed) != value {
        hint.store(value, Relaxed);
    }
}
