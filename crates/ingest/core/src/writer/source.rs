//! The writer as one source sees it. Code that is lent a [`SourceWriter`] reads and changes that source's state, and no other's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use bucketsync_model::SourceTime;
use bucketsync_row_index::{Changes, Key, TableId};
use bucketsync_source_api::{Cursor, Position};
use tokio::time::Instant;

use super::backlog::Backlog;
use super::deletes::Deletes;
use super::drift::Drift;
use super::grants::{Order, SourceSet};
use super::marks::Move;
use super::{EarlierRecords, Writer};
use crate::api::sources::SourceId;
use crate::identity::{LastChange, Recorded, SourcePoint};
use crate::index::progress::{Places, Progress, SourceProgress};
use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::state::SourceState;
use crate::stop::Result;
use crate::table::{CopyReason, SyncedTable};
use crate::{Problem, ProblemKind, RowIndex};

/// How far the other sources have been read for a source's [unconfirmed](crate::schema::masks) tables.
#[derive(Clone, Copy, PartialEq)]
pub enum Confirmation {
    Asked(Instant),
    Read,
}

/// What the writer has taken in from one source. Each entry stores the progress, the cursor, the last change and the backlog.
pub struct Intake {
    pub progress: SourceProgress,
    /// Of the position, for a source that is resumed by one.
    pub cursor: Option<Cursor>,
    pub last_change: LastChange,
    /// Whether the tables have been reviewed against the catalog, in this session and under the present rules.
    pub is_reviewed: bool,
    /// Whether they had been reviewed when the last session ended, or the rules last changed in a way that no tablet sees.
    pub was_reviewed: bool,
    pub confirmation: Option<Confirmation>,
    /// Whether one of its commits has taken several turns at the writer, since the last checkpoint.
    pub has_had_large_commit: bool,
    /// Whether the stream's last read has brought commits that are yet to be applied.
    pub is_within_read: bool,
    /// Whether its rows are being removed, all at one checkpoint.
    pub is_leaving: bool,
    /// The deferred tables that have had a row [left unplaced](crate::rows::deferred::UNPLACED), until a pass is planned for that.
    pub unplaced: BTreeSet<TableId>,
    /// While all sources are verified together.
    pub since_verified: Option<Drift>,
    pub status: Arc<SharedStatus>,
    /// The last time that the stream has given, in microseconds since 1970.
    pub source_clock: Option<i64>,
    pub(super) closed_progress: SourceProgress,
    /// Only if there are several sources.
    pub(super) opening: Option<super::Opening>,
    pub(super) written: super::open_shards::Written,
    /// Since when it has shut the gate, or would have but for its [stall](super::stalls).
    pub(super) in_doubt_since: Option<Instant>,
    /// The sources whose lookups grant or deny its rows under the active config.
    pub served_dependencies: SourceSet,
    /// For each lookup, whom its [grants](super::grants) wait for.
    pub(super) grant_orders: BTreeMap<DefinitionId, Arc<[Order]>>,
    /// Whether no earlier log can have had any of its rows.
    pub is_newcomer: bool,
    /// What the row index has of it, for a source that is not stored by every entry.
    stored: Vec<u8>,
    /// By which the backlog is placed.
    pub(super) rules: Arc<Rules>,
    pub(super) backlog: Backlog,
    pub(super) deletes: Deletes,
    /// Of the last row whose links did not fit one entry.
    pub(super) unmoved: Option<Move>,
    pub(super) earlier_records: Weak<EarlierRecords>,
}

impl Intake {
    pub(super) fn load(index: &RowIndex, state: &SourceState, status: Arc<SharedStatus>) -> Result<Self> {
        let number = state.tables.source_number();
        // What is stored under the number of a source that has just been added is of one that was removed.
        let (progress, Places { cursor, last_change, is_settled }) = match state.has_been_read() {
            true => (SourceProgress::load(index, number)?, Places::load(index, number)?),
            false => (SourceProgress::default(), Places { is_settled: true, ..Places::default() }),
        };
        let mut intake = Self {
            progress,
            cursor,
            last_change: LastChange::default(),
            is_reviewed: false,
            was_reviewed: is_settled,
            confirmation: None,
            has_had_large_commit: false,
            is_within_read: false,
            is_leaving: state.is_leaving,
            unplaced: BTreeSet::new(),
            since_verified: None,
            status,
            stored: Vec::new(),
            rules: Arc::default(),
            source_clock: None,
            closed_progress: progress,
            opening: None,
            written: Default::default(),
            in_doubt_since: None,
            served_dependencies: SourceSet::new(),
            grant_orders: BTreeMap::new(),
            is_newcomer: false,
            backlog: Backlog::load(index, Key::changed_links_of(number))?,
            unmoved: None,
            earlier_records: Weak::new(),
            deletes: Deletes::default(),
        };
        intake.last_change =
            last_change.unwrap_or_else(|| LastChange::presumed(intake.point(state, progress.position)));
        Ok(intake)
    }

    /// The first source's progress goes into every entry, with the `cluster`'s. Another's goes in when it has changed.
    pub(super) fn store(&mut self, number: u32, cluster: &Progress, has_peers: bool, changes: &mut Changes) {
        let (cluster, is_settled) = ((number == 0).then_some(cluster), has_peers && self.is_settled());
        let bytes = self.progress.encode(cluster, self.cursor.as_ref(), &self.last_change, is_settled);
        if cluster.is_some() || bytes != self.stored {
            changes.put(Key::progress_of(number), &bytes);
            self.stored = bytes;
        }
        self.backlog.store(Key::changed_links_of(number), changes);
        self.closed_progress = self.progress;
    }

    /// Whether what the log has of this source may be published without another look at its catalog. So the other sources' tablets
    /// go on while this one is down.
    pub fn is_settled(&self) -> bool {
        self.is_reviewed || self.was_reviewed
    }

    /// No row may be read until the next review, though no DDL is suspected.
    pub fn await_review(&mut self) {
        (self.was_reviewed, self.is_reviewed) = (self.is_settled(), false);
    }

    /// `None` while the log has no place in the source.
    fn point(&self, state: &SourceState, position: Position) -> Option<SourcePoint> {
        let (timeline, cursor) = (state.slot.map(|it| it.timeline), self.cursor.clone());
        let last_commit = self.progress.last_commit;
        (timeline.is_some() || cursor.is_some()).then_some(SourcePoint {
            position,
            last_commit,
            timeline,
            cursor,
        })
    }

    /// Whether the log has part of one of the source's transactions, or of the rows that one moves.
    pub fn is_within_commit(&self) -> bool {
        self.is_leaving
            || self.progress.transaction.is_some()
            || self.has_deletes()
            || self.backlog.delays_checkpoint(self.progress.clock)
    }

    /// Whether the definitions that are served to nobody have all their rows in place.
    pub fn are_unserved_rows_placed(&self) -> bool {
        !self.backlog.has_unserved_links()
    }
}

/// One source's tables that have to be copied, and those that have incomplete rows.
pub(super) struct Needs {
    pub urgencies: Vec<(TableId, CopyReason)>,
    incomplete: Vec<TableId>,
}

impl Needs {
    pub fn of(state: &SourceState) -> Self {
        let tables = || state.tables.iter();
        Self {
            urgencies: tables().filter_map(|(&id, table)| Some((id, table.urgency()?))).collect(),
            incomplete: tables()
                .filter_map(|(&id, table)| table.incomplete.is_some().then_some(id))
                .collect(),
        }
    }
}

/// It derefs to the [`Writer`], for all that belongs to the cluster.
pub struct SourceWriter<'w> {
    writer: &'w mut Writer,
    pub id: SourceId,
}

impl Writer {
    pub fn of(&mut self, id: SourceId) -> SourceWriter<'_> {
        SourceWriter { writer: self, id }
    }
}

impl Deref for SourceWriter<'_> {
    type Target = Writer;

    fn deref(&self) -> &Writer {
        self.writer
    }
}

impl DerefMut for SourceWriter<'_> {
    fn deref_mut(&mut self) -> &mut Writer {
        self.writer
    }
}

impl SourceWriter<'_> {
    pub fn source(&self) -> &SourceState {
        &self.state.sources[self.id]
    }

    /// The state goes into the next entry.
    pub fn source_mut(&mut self) -> &mut SourceState {
        &mut self.writer.state_mut().sources[self.id]
    }

    /// As [`Writer::drain`]. The source then has the first turn, or others could keep it from ever finding the log drained.
    pub fn drain(&mut self) -> bool {
        let is_drained = self.writer.drain();
        self.writer.drained_for = (!is_drained).then_some(self.id);
        is_drained
    }

    /// What the log knows of our record in this source.
    pub fn recorded(&self) -> &Recorded {
        self.state.recorded(self.id)
    }

    pub fn recorded_mut(&mut self) -> &mut Recorded {
        self.writer.state_mut().recorded_mut(self.id)
    }

    /// The text, after the source's id if the cluster has several.
    pub fn naming(&self, text: impl Into<String>) -> String {
        match self.state.sources.are_several() {
            true => format!("source `{}`: {}", self.source().name, text.into()),
            false => text.into(),
        }
    }

    /// As [`Writer::report`], for this source's problems.
    pub fn report(&mut self, kind: ProblemKind, messages: impl IntoIterator<Item = String>) {
        let source = (self.id != SourceId::FIRST).then(|| self.source().name.clone());
        let problem =
            |message| Problem { source: source.clone(), ..Problem::new(kind, self.naming(message)) };
        let problems = messages.into_iter().map(problem).collect();
        self.writer.replace_problems(kind, source, problems);
    }

    /// Nodes check their clocks against the first source's, or another's while that is away.
    pub fn report_source_time(&self, time: SourceTime) {
        if self.id == SourceId::FIRST || !self.intakes.first().is_reviewed {
            self.status.source_time(time, self.now.instant);
        }
    }

    pub fn intake(&self) -> &Intake {
        &self.intakes[self.id]
    }

    pub fn intake_mut(&mut self) -> &mut Intake {
        &mut self.writer.intakes[self.id]
    }

    pub fn progress(&self) -> &SourceProgress {
        &self.intake().progress
    }

    pub fn progress_mut(&mut self) -> &mut SourceProgress {
        &mut self.intake_mut().progress
    }

    pub fn is_reviewed(&self) -> bool {
        self.intake().is_reviewed
    }

    /// The rows that have been written, or that a copy is about to write, rest on the source's commits below this position.
    pub fn note_change(&mut self, position: Position) {
        if let Some(point) = self.intake().point(self.source(), position) {
            self.intake_mut().last_change.note(point);
        }
    }

    /// Those that have to be copied, or have incomplete rows.
    pub fn tables_in_need(&self) -> impl Iterator<Item = (TableId, &SyncedTable)> + Clone {
        self.tables_as_urgent_as(CopyReason::Extend)
    }

    pub fn tables_as_urgent_as(
        &self,
        least: CopyReason,
    ) -> impl Iterator<Item = (TableId, &SyncedTable)> + Clone {
        let (needs, tables) = (&self.summary().needs[self.id], &self.source().tables);
        needs.urgencies.iter().filter(move |(_, urgency)| *urgency >= least).map(|(id, _)| (*id, &tables[id]))
    }

    /// Whether a table may begin to fall behind the stream. A shard's never does. Its later commits would wait all the same, since it would
    /// be [kept open](super::open_shards), and shards that are behind in turn would leave their common readers no checkpoint.
    pub fn allows_deferrals(&self) -> bool {
        !self.summary().shards.contains(&self.id)
            && self.no_deferrals_until.is_none_or(|until| until <= self.now.instant)
    }

    /// Has a table copied in place of its deferred changes, if it has any.
    pub fn void_deferral(&mut self, id: TableId, reason: &str) {
        if self.source().tables.get(&id).is_some_and(SyncedTable::has_sound_deferral) {
            self.source_mut().tables.edit(id).require(CopyReason::Repair, reason);
        }
    }

    pub fn incomplete_tables(&self) -> &[TableId] {
        &self.summary().needs[self.id].incomplete
    }
}
