//! The parallel stage: all the work on a row that does not depend on the rows before it.
//!
//! It is a guess. A worker uses the layouts that were current when it began, and reads the row index as far as
//! that has been applied. The ordered stage checks both, and does again whatever it cannot use.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_row_index::Key;
use bucketsync_rules::Scratch;
use bucketsync_source_api::{Event, ObjectId, OldTuple, Tuple};
use foldhash::HashMap;
use tokio::sync::watch;

use crate::RowIndex;
use crate::index::overlay::{EntryNumber, RecordRead};
use crate::rows::bulk::{Bulk, Gauge};
use crate::rows::deferred;
use crate::rows::layout::{Evaluated, Layout};
use crate::rows::outputs::Outputs;
use crate::table::RecordOrder;

/// Rules can multiply a row many times. Past this, the rest of a chunk is left to the ordered stage, which
/// holds one row at a time.
const MAX_OUTPUT_BYTES: usize = 8 << 20;
/// So is a larger row. Prepared, it would wait in each queue at three times its size: the tuple, its data and its kept values.
const MAX_ROW_BYTES: usize = 2 << 20;

pub type Layouts = HashMap<ObjectId, Arc<Layout>>;

/// An insert, update or delete.
#[derive(Clone, Copy)]
pub struct RowMessage<'a> {
    pub table: ObjectId,
    pub old: Option<&'a OldTuple>,
    pub new: Option<&'a Tuple>,
    pub is_insert: bool,
    pub is_fetched: bool,
}

impl<'a> RowMessage<'a> {
    pub fn of(message: &'a Event) -> Option<Self> {
        let (&table, old, new) = match message {
            Event::Insert { table, new } | Event::Fetched { table, new } => (table, None, Some(new)),
            Event::Update { table, old, new } => (table, old.as_ref(), Some(new)),
            Event::Delete { table, old } => (table, Some(old), None),
            _ => return None,
        };
        let is_fetched = matches!(message, Event::Fetched { .. });
        Some(Self {
            table,
            old,
            new,
            is_insert: is_fetched || matches!(message, Event::Insert { .. }),
            is_fetched,
        })
    }
}

pub struct PreparedRow {
    pub record_read: RecordRead,
    pub evaluated: Evaluated,
}

pub struct PreparedChange {
    /// Boxed, since few changes have one and each message of a chunk has room for it.
    pub removed: Option<Box<RecordRead>>,
    pub written: Option<PreparedRow>,
}

/// Messages of the stream, each with what a worker made of it.
pub struct Changes {
    pub messages: Vec<(Event, Option<PreparedChange>)>,
    pub outputs: Outputs,
    pub layouts: Arc<Layouts>,
    pub bulk: Option<Bulk>,
    /// Whether further commits came in the same read of the stream, and are on their way.
    pub is_followed: bool,
}

impl Changes {
    /// The keys of the records that workers have read.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.record_reads().map(|record_read| record_read.key)
    }

    /// As [`Outputs::warm`], for the records too.
    pub fn warm(&self) {
        self.outputs.warm();
        let ends = self
            .record_reads()
            .filter_map(|record_read| record_read.value()?.first().zip(record_read.value()?.last()));
        std::hint::black_box(ends.fold(0, |sum, (first, last)| sum ^ first ^ last));
    }

    fn record_reads(&self) -> impl Iterator<Item = &RecordRead> {
        self.probes_from(0)
    }

    pub fn probes_from(&self, message: usize) -> impl Iterator<Item = &RecordRead> {
        let changes = self.messages[message..].iter().filter_map(|(_, change)| change.as_ref());
        changes.flat_map(|it| {
            it.removed.as_deref().into_iter().chain(it.written.iter().map(|row| &row.record_read))
        })
    }
}

/// Rows of a copy.
pub struct Rows {
    /// Each row's key, and what a worker made of it.
    pub rows: Vec<(Key, Result<PreparedRow, Tuple>)>,
    pub outputs: Outputs,
    /// See [`Layout::may_name_unwatched`].
    pub may_name_unwatched: bool,
}

impl Rows {
    /// Has the ordered stage look up the rows that were taken for new, but may have come before.
    pub fn doubt_absence(&mut self, mut may_repeat: impl FnMut(Key) -> bool) {
        for (key, row) in &mut self.rows {
            if may_repeat(*key)
                && let Ok(row) = row
            {
                row.record_read.doubt_absence();
            }
        }
    }
}

#[derive(Clone)]
pub struct Preparer {
    pub index: Arc<RowIndex>,
    pub applied: watch::Receiver<EntryNumber>,
    pub gauge: Arc<Gauge>,
}

impl Preparer {
    pub fn changes(&self, messages: Vec<Event>, layouts: Arc<Layouts>) -> Changes {
        let written = messages.iter().filter_map(|message| RowMessage::of(message)?.new);
        let (mut outputs, mut scratch) = (room_for(written), Scratch::default());
        let mut bulk = Bulk::of(&messages, &self.gauge);
        if let Some(bulk) = &mut bulk {
            let known = Vec::from_iter(
                bulk.tables().iter().filter_map(|table| Some((*table, &**layouts.get(table)?))),
            );
            known.into_iter().for_each(|table| bulk.measure(&self.index, table, messages.iter()));
        }
        let mut prepare = |message: &Event| {
            let RowMessage { table, old, new, is_insert, .. } = RowMessage::of(message)?;
            let layout = layouts
                .get(&table)
                .filter(|_| outputs.bytes() < MAX_OUTPUT_BYTES && !new.is_some_and(is_wide))?;
            if layout.changes_nothing_needed(old, new) {
                return None;
            }
            let is_new = is_insert && layout.takes_new_keys.load(Relaxed);
            let change =
                layout.change(old, new).ok().filter(|change| layout.holes(&change.fields).is_empty())?;
            if bulk.as_ref().is_some_and(|it| it.is_slow(table)) && deferred::fits(layout, &change.fields) {
                return None;
            }
            Some(PreparedChange {
                removed: change.removed.map(|key| Box::new(key.into())),
                written: change.written.map(|key| PreparedRow {
                    record_read: if is_new { RecordRead::absent(key) } else { key.into() },
                    evaluated: layout.evaluate(key, &change.fields, &mut scratch, &mut outputs),
                }),
            })
        };
        let mut prepared = Vec::with_capacity(messages.len());
        for message in messages {
            let change = prepare(&message);
            prepared.push((message, change));
        }
        let changes = prepared.iter_mut().filter_map(|(_, change)| change.as_mut());
        let record_reads = changes.flat_map(|it| {
            it.removed.as_deref_mut().into_iter().chain(it.written.iter_mut().map(|row| &mut row.record_read))
        });
        Bulk::read(bulk.as_mut(), || self.look_up(record_reads));
        let changes = Changes { messages: prepared, outputs, layouts, bulk, is_followed: false };
        self.read_unsorted(&changes);
        changes
    }

    /// Brings into the page cache the records that the ordered stage is going to move.
    fn read_unsorted(&self, changes: &Changes) {
        let migrating = changes.layouts.values().filter(|it| it.order == RecordOrder::Migrating);
        for table in migrating.map(|it| it.table) {
            let missed = changes
                .record_reads()
                .filter(|it| it.key.table() == table && it.value().is_none_or(<[u8]>::is_empty));
            _ = self.index.get_first(&Vec::from_iter(missed.map(|it| it.key.unsorted())));
        }
    }

    /// `are_new` says that the only rows with a record are those that the stream has touched, and those that this copy
    /// has read before. The caller must [doubt](Rows::doubt_absence) the latter.
    pub fn rows(
        &self,
        tuples: Vec<Tuple>,
        layout: &Layout,
        are_new: bool,
    ) -> bucketsync_source_api::Result<Rows> {
        let (mut outputs, mut scratch) = (room_for(tuples.iter()), Scratch::default());
        let mut rows = Vec::with_capacity(tuples.len());
        let mut may_name_unwatched = false;
        for tuple in &tuples {
            let fields = layout.fields(tuple)?;
            may_name_unwatched |= layout.may_name_unwatched(&fields);
            let key = layout.key(&fields);
            if outputs.bytes() >= MAX_OUTPUT_BYTES || is_wide(tuple) {
                rows.push((key, Err(tuple.clone())));
                continue;
            }
            let evaluated = layout.evaluate(key, &fields, &mut scratch, &mut outputs);
            let record_read = if are_new { RecordRead::absent(key) } else { key.into() };
            rows.push((key, Ok(PreparedRow { record_read, evaluated })));
        }
        self.look_up(rows.iter_mut().filter_map(|(_, row)| Some(&mut row.as_mut().ok()?.record_read)));
        Ok(Rows { rows, outputs, may_name_unwatched })
    }

    /// Reads a chunk's records at once. Those that do not fit are left to the ordered stage, and so is a read that fails.
    fn look_up<'a>(&self, record_reads: impl Iterator<Item = &'a mut RecordRead>) {
        let record_reads: Vec<_> = record_reads.filter(|record_read| !record_read.is_found()).collect();
        let (keys, applied) =
            (Vec::from_iter(record_reads.iter().map(|record_read| record_read.key)), *self.applied.borrow());
        for (record_read, value) in
            record_reads.into_iter().zip(self.index.get_first(&keys).unwrap_or_default())
        {
            *record_read = RecordRead::found(record_read.key, value, applied);
        }
    }
}

pub fn is_wide(tuple: &Tuple) -> bool {
    tuple.byte_len() > MAX_ROW_BYTES
}

fn room_for<'a>(tuples: impl Iterator<Item = &'a Tuple>) -> Outputs {
    let tuples = tuples.filter(|tuple| !is_wide(tuple));
    let (rows, bytes) = tuples.fold((0, 0), |(rows, bytes), tuple| (rows + 1, bytes + tuple.byte_len()));
    Outputs::for_rows(rows, bytes.min(MAX_OUTPUT_BYTES))
}
