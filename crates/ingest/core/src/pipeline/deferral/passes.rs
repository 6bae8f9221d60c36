//! Applies the changes that wait in the row index, in key order. The driver reads each step's changes and records, so the stream never waits for the disk.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bucketsync_row_index::{Key, TableId};
use bucketsync_rules::Scratch;
use tokio::time::Instant;

use super::{Lag, Slice};
use crate::index::overlay::{EntryNumber, RecordRead};
use crate::index::record::RowRecord;
use crate::pipeline::event::SourceAction;
use crate::recorder::assume_loss;
use crate::rows::deferred;
use crate::rows::layout::Layout;
use crate::rows::outputs::Outputs;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::writer::SourceWriter;

pub struct PassStep {
    /// Each change, and its row's record.
    pub rows: Vec<(RecordRead, RecordRead)>,
    pub rest: Option<RangeInclusive<Key>>,
}

#[derive(Default)]
pub struct Passes {
    pass: Option<Pass>,
    /// The next pass waits until this entry is in the row index.
    awaited: Option<EntryNumber>,
    /// How long the last one took, and how many changes it found.
    last: (Duration, u64),
    /// Since a pass last began.
    stored: u64,
    /// Of the tables as they are described, since the last review.
    layouts: BTreeMap<TableId, Layout>,
    layout_version: u64,
    scratch: Scratch,
}

struct Pass {
    began: Instant,
    /// It finds every change that was stored up to this entry.
    includes: EntryNumber,
    tables: Vec<TableId>,
    /// The keys that have yet to be asked for, last first.
    unasked: Vec<RangeInclusive<Key>>,
    is_reading: bool,
    /// A step that has come, and the one that is being applied.
    arrived: Option<PassStep>,
    rows: std::vec::IntoIter<(RecordRead, RecordRead)>,
    found: u64,
}

impl Passes {
    pub fn forget_layouts(&mut self) {
        self.layouts.clear();
    }

    pub fn note_stored(&mut self) {
        self.stored += 1;
    }

    /// For the next pass, judging by the last. Fewer changes may take as long, if their records are as far apart.
    pub fn time_needed(&self) -> Duration {
        let (time, found) = self.last;
        time.mul_f64((self.stored as f64 / found.max(1) as f64).min(1.0))
    }

    /// Begins one, unless one is under way. Each of the `tables` comes with the last entry that has stored a change of it.
    pub fn begin(
        &mut self,
        writer: &mut SourceWriter,
        tables: impl Iterator<Item = (TableId, EntryNumber)> + Clone,
        actions: &mut Vec<SourceAction>,
    ) {
        let Some(last) = tables.clone().map(|(_, entry)| entry).max().filter(|_| self.pass.is_none()) else {
            return;
        };
        if writer.applied() < *self.awaited.get_or_insert_with(|| last.min(writer.close_entry())) {
            return;
        }
        let tables = Vec::from_iter(tables.map(|(id, _)| id));
        let keys = |id: &TableId| id.records().start().deferred()..=id.records().end().deferred();
        let pass = self.pass.insert(Pass {
            began: writer.now.instant,
            includes: writer.applied(),
            unasked: tables.iter().rev().map(keys).collect(),
            tables,
            is_reading: false,
            arrived: None,
            rows: Default::default(),
            found: 0,
        });
        pass.ask(actions);
        (self.awaited, self.stored) = (None, 0);
    }

    pub fn accept(&mut self, step: PassStep) {
        let pass = self.pass.as_mut().expect("only a pass asks for a step");
        (pass.is_reading, pass.arrived) = (false, Some(step));
    }

    /// Returns whether a pass has just ended.
    pub(super) fn advance(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        lags: &mut BTreeMap<TableId, Lag>,
        slice: &mut Slice,
        actions: &mut Vec<SourceAction>,
    ) -> Result<bool> {
        while let Some(pass) = self.pass.as_mut().filter(|_| slice.has_time()) {
            if pass.rows.len() > 0 {
                if !writer.make_spare_room()? {
                    break;
                }
                writer.renew(pass.rows.as_slice().iter().flat_map(|(change, record)| [change, record]))?;
                let (change, record) = pass.rows.next().expect("they were counted");
                slice.note(self.apply(writer, rules, change, record)?);
            } else if let Some(PassStep { rows, rest }) = pass.arrived.take() {
                if let Some(lag) = rows.first().and_then(|(change, _)| lags.get_mut(&change.key.table())) {
                    lag.done += rows.len() as u64;
                }
                writer.warm(rows.iter().flat_map(|(change, record)| [change.key, record.key]));
                (pass.found, pass.rows) = (pass.found + rows.len() as u64, rows.into_iter());
                pass.unasked.extend(rest);
                pass.ask(actions);
            } else if pass.is_reading {
                break;
            } else {
                for (_, lag) in lags.iter_mut().filter(|(id, _)| pass.tables.contains(id)) {
                    lag.unread.take_if(|entry| *entry <= pass.includes);
                }
                (self.last, self.pass) = ((writer.now.instant - pass.began, pass.found), None);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Applies the change that waits for a record's row, if one still does. It is dropped if its table is to be copied, or has gone.
    /// Returns whether the row may have read links, and so the disk.
    pub fn apply(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        change: RecordRead,
        record: RecordRead,
    ) -> Result<bool> {
        let (key, change) = (record.key, writer.get(change)?);
        if change.is_empty() {
            return Ok(false);
        }
        let bytes = writer.get(record)?;
        let (stored, is_change) = (RowRecord::decode(&bytes)?, *change != *deferred::UNPLACED);
        let written = if is_change { self.write(writer, rules, key, &change, &bytes)? } else { None };
        // A lost log may have applied it.
        if is_change && written.is_none() && writer.may_be_replay() {
            assume_loss(writer);
        }
        writer.defer(key, &[]);
        if written.is_none() && !stored.marks.is_empty() {
            writer.place_again(rules, key)?;
        }
        Ok(written == Some(true) || !stored.marks.is_empty())
    }

    /// Returns whether the row has drafts, or `None` if the change is of no use.
    fn write(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        key: Key,
        change: &[u8],
        stored: &[u8],
    ) -> Result<Option<bool>> {
        let (id, tables) = (key.table(), &writer.source().tables);
        let table = tables.get(&id).filter(|it| it.has_sound_deferral());
        let Some((table, description)) = table.and_then(|it| Some((it, it.description.as_ref()?))) else {
            return Ok(None);
        };
        if std::mem::replace(&mut self.layout_version, tables.layout_version()) != self.layout_version {
            self.layouts.clear();
        }
        let seed = writer.state().seed;
        let layout =
            self.layouts.entry(id).or_insert_with(|| Layout::new(id, table, description, rules, seed));
        let fields = deferred::decode(layout, change)?;
        // The copy for a pending config adds the outputs that need such a value.
        let is_lost = |&place: &usize| layout.columns[place].is_read_by_active || !table.needs_whole_copy();
        if fields.iter().flat_map(|it| &it.missing).any(is_lost) {
            writer.void_deferral(id, "a query came to read another column while a bulk change was applied");
            return Ok(None);
        }
        let mut outputs = Outputs::default();
        let evaluated = fields.map(|it| layout.evaluate(key, &it, &mut self.scratch, &mut outputs));
        let stored = &RowRecord::decode(stored)?;
        match evaluated.as_ref().map(|it| it.row(&outputs, 1)) {
            None => writer.remove(rules, &layout.name.name, key, stored)?,
            Some(mut row) => {
                // A lost log may have superseded the row in the lapsed definitions too.
                if writer.may_be_replay() {
                    row.lapsed = &[];
                }
                writer.write(rules, &layout.name.name, key, stored, row)?
            }
        };
        Ok(Some(outputs.are_conditional(0..outputs.count())))
    }
}

impl Pass {
    fn ask(&mut self, actions: &mut Vec<SourceAction>) {
        if let Some(keys) = self.unasked.pop() {
            actions.push(SourceAction::ReadPass(keys));
            self.is_reading = true;
        }
    }
}
