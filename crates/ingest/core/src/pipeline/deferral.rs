//! Takes the lookups of a bulk change off the commit's path.
//!
//! A change needs its row's record, and for a table that is larger than memory each record is one random read. So a bulk change to
//! such a table is *deferred*: the row's new values go into the row index under a key of their own, which needs no read, and the
//! table's readers are held. The other tablets go on. Passes in key order then apply the deferred changes between the stream's
//! chunks, and the hold ends with a pass that has left none.
//!
//! Deferred changes are in the log with their commit, so any leader can finish them. A later one replaces an earlier one. A change that is
//! not deferred is applied after any that its row has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_row_index::{Key, TableId};
use bucketsync_rules::Scratch;
use bucketsync_source_api::{Field, Position, Tuple};
use tokio::time::Instant;

use crate::RowIndex;
use crate::index::overlay::Probe;
use crate::index::record::RowRecord;
use crate::reconcile::Copies;
use crate::recorder::assume_loss;
use crate::rows::layout::Layout;
use crate::rows::outputs::Outputs;
use crate::rows::prepare::RowMessage;
use crate::rows::rules::Rules;
use crate::stop::Result;
use crate::table::{CopyReason, Deferral, SyncedTable};
use crate::writer::SourceWriter;

/// A deferred delete. No encoded tuple is this.
const DELETED: &[u8] = &[2];
/// A wider row is looked up at once, which is little beside its other costs.
const MOST_ROW_BYTES: usize = 4 << 10;
/// A pass finds this many changes at a time, which take 8 MB at most.
const FOUND_AT_ONCE: usize = 1024;
/// If their records lie within this much of the row index, all of it is read. A default cloud volume takes 130 ms for that, and 340 ms for
/// a read of each record.
const DENSE_BYTES: u64 = 16 << 20;
/// Otherwise one step reads this many records, in 10 ms on such a volume.
const READS_AT_ONCE: usize = 32;
/// The stream has the pipeline to itself for this long after a step, and for longer after a bulk change.
const AFTER_STEP: Duration = Duration::from_millis(1);
const AFTER_BULK: Duration = Duration::from_millis(20);
/// Once a table's readers have been held for this long, no further transaction's changes to it are deferred until they have had a checkpoint.
const MOST_HOLD: Duration = Duration::from_secs(60);

pub struct Deferrals {
    index: Arc<RowIndex>,
    /// A table is cold if its records take this much of the row index.
    cold_bytes: u64,
    /// Whether each table that has had a bulk change since the last review is cold, and read in a way that allows deferring.
    verdicts: BTreeMap<TableId, bool>,
    /// When each table's hold began, and where the last transaction began that has had a change to it deferred.
    held_since: BTreeMap<TableId, (Instant, Position)>,
    /// Of the tables as they are described, since the last review.
    layouts: BTreeMap<TableId, Arc<Layout>>,
    pass: Option<Pass>,
    /// When the next step is due. It is `None` until the event after a step, since a step may take any time.
    due: Option<Instant>,
    scratch: Scratch,
}

struct Pass {
    /// Last first.
    found: Vec<Probe>,
    is_dense: bool,
    rest: Option<RangeInclusive<Key>>,
    /// The tables that have had a change deferred since it began.
    outrun: BTreeSet<TableId>,
}

impl Pass {
    fn new() -> Self {
        Self { found: Vec::new(), is_dense: false, rest: Some(Key::DEFERRED), outrun: BTreeSet::new() }
    }

    fn is_over(&self) -> bool {
        self.found.is_empty() && self.rest.is_none()
    }
}

impl Deferrals {
    pub fn new(index: Arc<RowIndex>, cold_bytes: u64) -> Self {
        let (verdicts, held_since, layouts, scratch) = Default::default();
        Self { index, cold_bytes, verdicts, held_since, layouts, pass: None, due: None, scratch }
    }

    /// A pass takes up what an earlier session has left, and drops the changes of tables that new rules have forgotten.
    pub fn note_review(&mut self, writer: &SourceWriter, has_new_rules: bool) {
        self.verdicts.clear();
        self.layouts.clear();
        let is_left = || writer.source().tables.values().any(|it| it.deferral.is_some());
        if has_new_rules || self.pass.is_none() && is_left() {
            self.pass = Some(Pass::new());
        }
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        // A step that is due may be waiting for room or for a review, and the event that brings either takes it.
        self.pass.as_ref().and(Some(self.due.unwrap_or(now + AFTER_STEP)).filter(|due| *due > now))
    }

    /// Whether a bulk change to this table would be deferred, as far as that does not depend on the moment.
    pub fn suits(&self, writer: &SourceWriter, rules: &Rules, id: TableId) -> bool {
        let is_cold = || self.index.bytes_in(&id.hashed_records()) >= self.cold_bytes;
        // A link that is out of date, or a row that has been deleted, could put a row in a bucket where it never belonged.
        let is_plain = |id| {
            rules.definition(id).is_some_and(|(_, it)| {
                !it.is_joined() && it.role().is_none() && !it.is_grouped() && !it.reads_clock()
            })
        };
        let has_bystanders = |table: &SyncedTable| {
            let is_held_whole = |id| table.readers.patterns(id).any(|it| it.is_all());
            !writer.state().configs.active_definitions().into_keys().all(is_held_whole)
        };
        let table = writer.source().tables.get(&id).filter(|_| self.cold_bytes < u64::MAX && is_cold());
        let has_key = |table: &SyncedTable| {
            table.description.as_ref().is_some_and(|it| it.identity.key().is_some() && !it.is_key_presumed)
        };
        table.is_some_and(|it| has_key(it) && it.readers.ids().all(is_plain) && has_bystanders(it))
    }

    /// Takes a change that is part of a bulk one. Returns false if it has to be applied now.
    pub fn defer(
        &mut self,
        writer: &mut SourceWriter,
        copies: &Copies,
        rules: &Rules,
        layout: &Layout,
        row: RowMessage,
    ) -> Result<bool> {
        let (id, now) = (layout.table, writer.now.instant);
        let may_defer = self.may_defer(writer, copies, rules, layout);
        if layout.defers.load(Relaxed) != may_defer {
            layout.defers.store(may_defer, Relaxed);
        }
        if !may_defer || row.is_fetched || row.new.is_some_and(|it| it.byte_len() > MOST_ROW_BYTES) {
            return Ok(false);
        }
        // Neither of these needs a lookup, unless it follows a deferred change.
        let is_begun = writer.source().tables[&id].deferral.is_some();
        if row.is_insert && !is_begun || layout.changes_nothing_needed(row.old, row.new) {
            return Ok(false);
        }
        let (change, mut bytes) = (layout.change(row.old, row.new)?, Vec::new());
        let key = match (change.removed, change.written.zip(row.new)) {
            (Some(key), None) => {
                bytes.extend(DELETED);
                key
            }
            (None, Some((key, new))) if change.fields.left_out.is_empty() => {
                new.encode(&mut bytes);
                key
            }
            _ => return Ok(false),
        };
        if !is_begun {
            let columns = layout.columns.iter().map(|it| it.number).collect();
            writer.source_mut().tables.edit(id).deferral = Some(Deferral { columns, is_void: false });
        }
        writer.defer(key, &bytes);
        self.held_since.entry(id).or_insert((now, Position(0))).1 = writer.progress().position;
        self.pass.get_or_insert_with(Pass::new).outrun.insert(id);
        self.due = Some(now + AFTER_BULK);
        Ok(true)
    }

    fn may_defer(&mut self, writer: &SourceWriter, copies: &Copies, rules: &Rules, layout: &Layout) -> bool {
        let id = layout.table;
        let Some(table) = writer.source().tables.get(&id) else { return false };
        let numbers = || layout.columns.iter().map(|it| &it.number);
        let has_its_columns = match (&table.deferral, &table.description) {
            (Some(deferral), _) => !deferral.is_void && numbers().eq(&deferral.columns),
            (None, described) => {
                described.as_ref().is_some_and(|it| numbers().eq(it.columns.iter().map(|it| &it.number)))
            }
        };
        let suits = self.verdicts.get(&id).copied().unwrap_or_else(|| self.suits(writer, rules, id));
        self.verdicts.insert(id, suits);
        suits
            && has_its_columns
            && layout.has_unique_key()
            && layout.is_streamed_exactly
            && table.urgency().is_none()
            && !copies.is_reading(id)
            && !writer.may_be_replay()
            && self.held_since.get(&id).is_none_or(|&(since, last)| {
                last == writer.progress().position || writer.now.instant < since + MOST_HOLD
            })
    }

    /// Call it before a change that is not deferred. It applies the deferred changes of that one's rows.
    pub fn catch_up(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        layout: &Layout,
        row: RowMessage,
    ) -> Result {
        if writer.source().tables.get(&layout.table).is_some_and(|it| it.deferral.is_some()) {
            let change = layout.change(row.old, row.new)?;
            for key in change.removed.into_iter().chain(change.written) {
                self.apply(writer, rules, key.deferred().into())?;
            }
        }
        Ok(())
    }

    /// Takes a pass one step further, if that is due.
    pub fn tend(&mut self, writer: &mut SourceWriter, rules: &Rules) -> Result {
        let now = writer.now.instant;
        let Some(pass) = &mut self.pass else { return Ok(()) };
        if *self.due.get_or_insert(now + AFTER_STEP) > now {
            return Ok(());
        }
        // An open commit may have replaced an earlier one's change, and other sources can have checkpoints meanwhile.
        let awaits_commit = pass.is_over() && writer.intake().is_within_commit();
        if !writer.is_reviewed() || !writer.has_room() || awaits_commit {
            return Ok(());
        }
        self.due = None;
        while pass.found.is_empty() {
            let Some(keys) = pass.rest.clone() else {
                return if writer.intake().is_within_commit() { Ok(()) } else { self.end_pass(writer) };
            };
            let (mut found, rest) = writer.deferred(keys, FOUND_AT_ONCE)?;
            found.retain(|it| writer.source().tables.owns(it.key.table()));
            found.reverse();
            let span = found.last().zip(found.first()).filter(|_| found.len() >= FOUND_AT_ONCE / 2);
            let span = span.map(|(first, last)| first.key.noted_record()..=last.key.noted_record());
            let dense = span.filter(|it| self.index.bytes_in(it) <= DENSE_BYTES);
            dense.iter().for_each(|it| self.index.prefetch(it));
            (pass.found, pass.is_dense, pass.rest) = (found, dense.is_some(), rest);
        }
        let count = if pass.is_dense { pass.found.len() } else { pass.found.len().min(READS_AT_ONCE) };
        if !writer.make_room()? {
            return Ok(());
        }
        writer.read_ahead(&Vec::from_iter(
            pass.found.iter().rev().take(count).map(|it| it.key.noted_record()),
        ))?;
        for _ in 0..count {
            if !writer.make_room()? {
                break;
            }
            let change = self.pass.as_mut().and_then(|it| it.found.pop()).expect("they were counted");
            self.apply(writer, rules, change)?;
        }
        Ok(())
    }

    /// Releases the tables that have no deferred change left.
    fn end_pass(&mut self, writer: &mut SourceWriter) -> Result {
        let outrun = self.pass.take().map(|it| it.outrun).unwrap_or_default();
        self.held_since.retain(|id, _| outrun.contains(id));
        let done =
            writer.source().tables.iter().filter(|(id, it)| it.deferral.is_some() && !outrun.contains(id));
        for id in Vec::from_iter(done.map(|(id, _)| *id)) {
            let table = writer.source_mut().tables.edit(id);
            if table.deferral.take().is_some_and(|it| it.is_void) {
                table.require(CopyReason::Repair, "a migration came while a bulk change was applied");
            }
        }
        self.pass = (!outrun.is_empty()).then(Pass::new);
        Ok(())
    }

    /// Applies or drops the change that is deferred under this key, if there still is one.
    fn apply(&mut self, writer: &mut SourceWriter, rules: &Rules, change: Probe) -> Result {
        let (key, change) = (change.key.noted_record(), writer.get(change)?);
        if change.is_empty() {
            return Ok(());
        }
        let (id, seed) = (key.table(), writer.state().seed);
        let table = writer.source().tables.get(&id);
        let sound = table.and_then(|it| {
            Some((it, it.description.as_ref()?, it.deferral.as_ref().filter(|it| !it.is_void)?))
        });
        let Some((table, description, deferral)) = sound else {
            // A lost log may have applied it.
            if writer.may_be_replay() {
                assume_loss(writer);
            }
            writer.defer(key, &[]);
            return Ok(());
        };
        let layout =
            self.layouts.entry(id).or_insert_with(|| Layout::new(id, table, description, rules, seed).into());
        let tuple = Tuple::decode(&change).filter(|_| *change != *DELETED);
        let tuple = tuple.map(|it| with_columns(it, &deferral.columns, layout)).transpose()?;
        let mut outputs = Outputs::default();
        let fields = tuple.as_ref().map(|it| layout.fields(it)).transpose()?;
        let evaluated = fields.map(|it| layout.evaluate(key, &it, &mut self.scratch, &mut outputs));
        let bytes = writer.get(key)?;
        let stored = RowRecord::decode(&bytes)?;
        match evaluated.as_ref().map(|it| it.row(&outputs, 1)) {
            None => writer.remove(rules, &layout.name.name, key, &stored)?,
            Some(mut row) => {
                // A lost log may have superseded the row in the lapsed definitions too.
                if writer.may_be_replay() {
                    row.lapsed = &[];
                }
                writer.write(rules, &layout.name.name, key, &stored, row)?
            }
        };
        writer.defer(key, &[]);
        Ok(())
    }
}

/// Fits a row that had these columns to the layout's. One that has been added since is NULL, or else the table would need a copy.
fn with_columns(row: Tuple, columns: &[i16], layout: &Layout) -> Result<Tuple> {
    if layout.columns.iter().map(|it| &it.number).eq(columns) {
        return Ok(row);
    }
    let fields = row.fields().collect::<std::result::Result<Vec<_>, _>>()?;
    let field = |number| {
        columns.iter().zip(&fields).find(|(it, _)| **it == number).map_or(Field::Null, |(_, it)| *it)
    };
    Ok(Tuple::from_fields(layout.columns.iter().map(|it| field(it.number))))
}
