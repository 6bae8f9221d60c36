//! Lets later commits overtake a huge one.
//!
//! The stream brings only the outline of a [spooled](Spooled) commit. The tables that it changes in bulk are deferred, the rest of it is applied, and
//! the stream goes on. Its bulk is then read in the background. A row that a later commit has written or deleted meanwhile is left alone, as in a copy.
//!
//! The spool does not outlast the session. The log says which tables have changes there, and the next session has those copied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::{Key, ScratchMap, TableId};
use bucketsync_source_api::{ObjectId, Position, Spooled};

use super::{Deferrals, hint, is_needless, keys_of};
use crate::pipeline::event::SourceAction;
use crate::pipeline::readings::Readings;
use crate::pipeline::row::RowWriter;
use crate::pipeline::tracker::{Reading, SchemaTracker};
use crate::reconcile::Copies;
use crate::rows::deferred;
use crate::rows::layout::{Layout, RowChange};
use crate::rows::outputs::Outputs;
use crate::rows::prepare::{Changes, Layouts, PreparedChange, RowMessage};
use crate::stop::Result;
use crate::writer::SourceWriter;

/// The stream waits once this many are set aside.
const MOST_COMMITS: usize = 8;
/// This many, with no moment at which every table had caught up, show that they come faster than they are applied.
const OUTRUN_COMMITS: u32 = 3;
/// About what a change costs on four cores.
const CHANGE_TIME: Duration = Duration::from_micros(3);
const UNFOLLOWED: &str = "a huge commit changed it in a way that cannot be applied after later commits";

/// The parts of the stream's reader that a spooled commit needs too.
pub struct Readers<'a> {
    pub tracker: &'a mut dyn SchemaTracker,
    pub readings: &'a mut Readings,
    pub rows: &'a mut RowWriter,
}

/// When a spooled commit's changes are applied.
#[derive(PartialEq)]
pub enum Turn {
    /// In the background, for these tables. The others have few changes, which the caller must apply.
    Aside(Vec<ObjectId>),
    /// Before any later commit's.
    InOrder,
    /// It has to be offered again, after a later event.
    Undecided,
}

#[derive(Default)]
pub struct SetAside {
    /// The first is being read.
    commits: VecDeque<Commit>,
    is_reading: bool,
    /// A chunk of it and how far that has been applied, or its end.
    arrived: Option<Option<(Changes, usize)>>,
    /// For each row of their tables that has changed since, the position of its last commit.
    overtaken: Option<ScratchMap>,
    /// How many of them change each table.
    tables: BTreeMap<TableId, usize>,
    changes_left: u64,
    /// How many have come since no table was last deferred.
    pub commits_in_hold: u32,
    /// Whether another has come since the last one ended, though the tables have not caught up after several.
    pub is_outrun: bool,
    /// Whether the stream has waited for them.
    pub is_awaited: bool,
}

struct Commit {
    position: Position,
    spooled: Spooled,
    /// Of the tables that are set aside, as the stream had declared them.
    layouts: Arc<Layouts>,
    layout_version: u64,
}

impl SetAside {
    pub fn has(&self, id: TableId) -> bool {
        self.tables.contains_key(&id)
    }

    pub fn time_needed(&self) -> Duration {
        CHANGE_TIME.mul_f64(self.changes_left as f64)
    }

    /// Notes a change of the stream. Returns false if its row has to be fetched, because it lacks a value that one of the commits may have written.
    pub fn overtake(&mut self, writer: &SourceWriter, layout: &Layout, change: &RowChange) -> Result<bool> {
        let Some(last) = self.commits.back().filter(|_| self.has(layout.table)) else { return Ok(true) };
        let earlier = change.removed.or(change.written).filter(|_| !layout.holes(&change.fields).is_empty());
        let is_known = earlier.map_or(Ok(true), |key| self.is_overtaken(key, last.position))?;
        let position = writer.progress().transaction.expect("a change is within a transaction").position;
        let overtaken = self.overtaken.get_or_insert_with(|| writer.scratch_space().map());
        keys_of(change).for_each(|key| overtaken.put(key, &position.0.to_le_bytes()));
        Ok(is_known)
    }

    fn is_overtaken(&self, key: Key, position: Position) -> Result<bool> {
        let Some(overtaken) = &self.overtaken else { return Ok(false) };
        Ok(overtaken.get(key)?.first_chunk().is_some_and(|last| u64::from_le_bytes(*last) > position.0))
    }
}

impl Deferrals {
    pub fn wants_spooled(&self) -> bool {
        self.set_aside.is_reading && self.set_aside.arrived.is_none()
    }

    pub fn accept_spooled(&mut self, changes: Option<Changes>) {
        self.set_aside.arrived = Some(changes.map(|changes| (changes, 0)));
    }

    /// Sets the open transaction's bulk aside, if that `is_possible` and every table allows it.
    pub fn offer_spooled(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        Readers { tracker, readings, rows }: Readers,
        spooled: &Spooled,
        is_possible: bool,
    ) -> Result<Turn> {
        let (mut layouts, mut truncated, mut taken) = (Layouts::default(), Vec::new(), Vec::new());
        let mut is_possible = is_possible && !writer.may_be_replay() && writer.allows_deferrals();
        for table in spooled.tables.iter().take_while(|_| is_possible).copied().collect::<Vec<_>>() {
            match readings.get(tracker, writer, table.id)? {
                Reading::Follow(layout) if !table.is_large && !self.set_aside.has(layout.table) => continue,
                Reading::Follow(layout) if table.is_truncated => truncated.push(layout.table),
                Reading::Follow(layout) if copies.leave_to_copy(writer, layout.table) => {}
                Reading::Follow(layout) => {
                    is_possible &= self.may_defer(writer, copies, rows.rules(), &layout)
                        && !tracker.checks_changes(writer, &layout, table.id);
                    layouts.insert(table.id, layout);
                }
                Reading::Mismatch(_) if !table.is_large => continue,
                Reading::Mismatch(id) => tracker.note_mismatch(writer, copies, id, table.id),
                Reading::Ignore | Reading::Parked(_) => {}
            }
            taken.push(table.id);
        }
        let (now, queued) = (writer.now.instant, self.set_aside.commits.len());
        if !is_possible && queued == 0 {
            return Ok(Turn::InOrder);
        } else if !is_possible || queued >= MOST_COMMITS {
            self.set_aside.is_awaited = true;
            return Ok(Turn::Undecided);
        } else if layouts.values().any(|it| self.catch_up.is_serving(it.table, now)) {
            return Ok(Turn::Undecided);
        }
        for id in truncated {
            copies.lose_track(writer, id, "it was truncated");
            writer.void_deferral(id, "it was truncated");
        }
        for (table, layout) in spooled.tables.iter().filter_map(|it| Some((it, layouts.get(&it.id)?))) {
            self.begin(writer, layout.table).deferred += table.changes;
            writer.source_mut().tables.edit(layout.table).deferral.get_or_insert_default().is_spooled = true;
            *self.set_aside.tables.entry(layout.table).or_default() += 1;
            self.set_aside.changes_left += table.changes;
            self.takes_new_keys(writer, layout);
        }
        if !layouts.is_empty() {
            self.set_aside.commits_in_hold += 1;
            self.set_aside.is_outrun |= self.set_aside.commits_in_hold >= OUTRUN_COMMITS;
            self.set_aside.commits.push_back(Commit {
                position: writer.progress().transaction.expect("it is open").position,
                spooled: spooled.clone(),
                layouts: layouts.into(),
                layout_version: writer.source().tables.layout_version(),
            });
        }
        Ok(Turn::Aside(taken))
    }

    /// Returns whether a commit has just been finished.
    pub(super) fn apply_set_aside(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        readers: &mut Readers,
        actions: &mut Vec<SourceAction>,
    ) -> Result<bool> {
        let has_ended = matches!(self.set_aside.arrived, Some(None));
        match self.set_aside.arrived.take() {
            Some(Some((mut changes, mut next))) => {
                while next < changes.messages.len() && self.slice.has_time() && writer.make_spare_room()? {
                    if changes.messages[next].1.is_some() {
                        writer.renew(changes.probes_from(next))?;
                    }
                    let (message, prepared) = &mut changes.messages[next];
                    if let Some(row) = RowMessage::of(message) {
                        let prepared = prepared.take().map(|it| (it, &changes.outputs));
                        let may_have_waited = self.apply_late(writer, copies, readers, row, prepared)?;
                        self.slice.note(may_have_waited);
                    }
                    next += 1;
                }
                self.set_aside.arrived = (next < changes.messages.len()).then_some(Some((changes, next)));
            }
            Some(None) => self.end_commit(writer),
            None => {}
        }
        if let Some(commit) = self.set_aside.commits.front().filter(|_| !self.set_aside.is_reading) {
            actions.push(SourceAction::ReadSpooled(commit.spooled.clone(), Some(commit.layouts.clone())));
            self.set_aside.is_reading = true;
        }
        Ok(has_ended)
    }

    fn end_commit(&mut self, writer: &mut SourceWriter) {
        let aside = &mut self.set_aside;
        for layout in aside.commits.pop_front().expect("it has been read").layouts.values() {
            aside.tables.entry(layout.table).and_modify(|commits| *commits -= 1);
        }
        for (id, _) in aside.tables.extract_if(.., |_, commits| *commits == 0) {
            if writer.source().tables.get(&id).is_some_and(|it| it.deferral.is_some()) {
                writer.source_mut().tables.edit(id).deferral.iter_mut().for_each(|it| it.is_spooled = false);
            }
        }
        (aside.is_reading, aside.is_awaited, self.slice.wakes_stream) = (false, false, true);
        if aside.commits.is_empty() {
            (aside.overtaken, aside.changes_left) = (None, 0);
        }
    }

    /// Whether a row that the first commit inserts has no record, unless it is overtaken. Its deletes are all stored.
    fn takes_new_keys(&self, writer: &SourceWriter, layout: &Layout) -> bool {
        let is_new = !self.tables[&layout.table].has_stored
            && writer.source().tables.get(&layout.table).is_some_and(|it| it.urgency().is_none());
        hint(&layout.takes_new_keys, is_new);
        is_new
    }

    /// Applies or stores a change of the first commit. Returns whether that may have waited for the disk.
    fn apply_late(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        readers: &mut Readers,
        row: RowMessage,
        prepared: Option<(PreparedChange, &Outputs)>,
    ) -> Result<bool> {
        let Commit { position, layouts, layout_version, .. } = &self.set_aside.commits[0];
        let Some(layout) = layouts.get(&row.table).cloned() else { return Ok(false) };
        let (id, position, tables) = (layout.table, *position, &writer.source().tables);
        let is_current = *layout_version == tables.layout_version();
        self.set_aside.changes_left = self.set_aside.changes_left.saturating_sub(1);
        let lag = self.tables.get_mut(&id).expect("its readers are held");
        lag.done += 1;
        if !tables.get(&id).is_some_and(|it| it.has_sound_deferral()) {
            hint(&layout.defers, true);
            return Ok(false);
        }
        writer.counters.changes += 1;
        let prepared = prepared.filter(|(change, _)| is_current && change.removed.is_none());
        let written = prepared.as_ref().and_then(|(change, _)| change.written.as_ref());
        let has_drafts = |(change, outputs): &(PreparedChange, &Outputs)| {
            change.written.iter().any(|it| outputs.are_conditional(it.evaluated.outputs.clone()))
        };
        let may_wait = prepared.as_ref().is_none_or(has_drafts);
        if let Some(key) = written.map(|it| it.record_read.key) {
            if !self.set_aside.is_overtaken(key, position)? {
                // Any change that its row has waiting is older.
                if lag.has_stored {
                    writer.defer(key, &[]);
                }
                let is_new = row.is_insert && self.takes_new_keys(writer, &layout);
                readers.rows.write(writer, copies, &layout, row, prepared, is_new)?;
            }
            return Ok(may_wait);
        } else if is_needless(writer, &layout, row) {
            return Ok(false);
        }

        let mut change = layout.change(row.old, row.new)?;
        let is_moved = change.removed.is_some();
        for key in [&mut change.removed, &mut change.written] {
            if key.map_or(Ok(false), |key| self.set_aside.is_overtaken(key, position))? {
                *key = None;
            }
        }
        let unfit = change.written.take_if(|_| !deferred::fits(&layout, &change.fields));
        if keys_of(&change).next().is_some() {
            self.tables.entry(id).and_modify(|lag| lag.done -= 1);
            self.store(writer, copies, &layout, &change);
        }
        let Some(key) = unfit else { return Ok(false) };

        let numbers = |layout: &Layout| Vec::from_iter(layout.columns.iter().map(|it| it.number));
        let present = match readers.readings.get(readers.tracker, writer, row.table)? {
            _ if is_current => Some(layout.clone()),
            Reading::Follow(present) if present.table == id && numbers(&present) == numbers(&layout) => {
                Some(present)
            }
            _ => None,
        };
        // The values that it lacks were under its former key, which a later commit may have used.
        let Some(layout) = present.filter(|_| !is_moved || change.fields.left_out.is_empty()) else {
            writer.void_deferral(id, UNFOLLOWED);
            return Ok(false);
        };
        let change = RowChange { removed: None, written: Some(key), ..change };
        self.clear_the_way(writer, readers.rows.rules(), &layout, &change)?;
        let row = RowMessage { old: row.old.filter(|_| !is_moved), ..row };
        readers.rows.write(writer, copies, &layout, row, prepared, false)?;
        Ok(may_wait)
    }
}
