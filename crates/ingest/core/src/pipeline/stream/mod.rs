//! Applies the stream's events to the writer, in order.

mod changes;
mod spooled;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{CommitId, Error, Event, ObjectId, Position, TableName};
use foldhash::HashSet;
use tokio::time::Instant;

use self::spooled::SpooledCommit;
use super::catalog::CatalogWatch;
use super::deferral::{Deferrals, Readers};
use super::event::SourceAction;
use super::markers::MarkerOutcome;
use super::order::{Clearance, Order};
use super::readings::Readings;
use super::row::RowWriter;
use super::tracker::{Declared, Reading, SchemaTracker};
use crate::RowIndex;
use crate::delay::{BusiestTable, Delay};
use crate::index::progress::{SourceProgress, Transaction};
use crate::reconcile::{Copies, ReconciliationId};
use crate::recorder::assume_loss;
use crate::rows::bulk::Bulk;
use crate::rows::keys::KeyColumns;
use crate::rows::layout::Layout;
use crate::rows::prepare::{Changes, RowMessage};
use crate::rows::rules::Rules;
use crate::state::PublishGate;
use crate::stop::{Result, Stop};
use crate::table::SyncedTable;
use crate::writer::SourceWriter;

/// `status` names a transaction with this many changes.
const LARGE_TRANSACTION: u64 = 10_000;
/// It names the log, whatever else is going on, once an entry has taken this long.
const SLOW_LOG: Duration = Duration::from_secs(1);
/// A chunk that is smaller than this shows that no backlog is left.
const CAUGHT_UP_MESSAGES: usize = 64;

pub struct StreamReader {
    pub tracker: Box<dyn SchemaTracker>,
    pub order: Order,
    /// False while it must begin no large commit, so as to leave a moment in which no source is open.
    pub may_begin: bool,
    index: Arc<RowIndex>,
    rows: RowWriter,
    pub deferrals: Deferrals,
    /// A chunk, and how far it has been applied.
    unread: Option<(Changes, usize)>,
    spooled: SpooledCommit,
    /// The [version](Copies::version) at which the tables to read ahead were chosen, since the last review.
    previewed: Option<(ReconciliationId, usize)>,
    /// When the last chunk had come from the source.
    arrived: Option<Instant>,
    /// The tables of that chunk whose layout its worker lacked, and the one that has just been found to be such.
    unprepared: HashSet<ObjectId>,
    newly_unprepared: Option<(ObjectId, Arc<Layout>)>,

    /// How many changes of the current transaction this stream has delivered, once it has begun one.
    changes_seen: Option<u64>,
    /// A hash of their tables.
    tables_seen: u64,
    /// How many of them were of tables that no query reads.
    changes_ignored: u64,
    /// By the `TRUNCATE` that is being applied.
    rows_truncated: usize,
    /// Why the source cannot finish the current transaction, once it has said so.
    undeliverable: Option<String>,
    /// Whether the source has said that a new stream would do better than this one.
    is_outdone: bool,
    readings: Readings,
    busiest: BusiestTable,
}

#[derive(PartialEq)]
enum Outcome {
    Applied,
    /// The same message has to be offered again, after a later event.
    Later,
    /// The message has been applied, and the rest must come from a new stream.
    Restart,
}

impl StreamReader {
    pub fn new(index: Arc<RowIndex>, tracker: Box<dyn SchemaTracker>) -> Self {
        let (mut rows, readings) = (RowWriter::default(), Readings::default());
        rows.trusts_inserts = tracker.repeats_exactly();
        Self {
            order: Order::default(),
            may_begin: true,
            deferrals: Deferrals::new(tracker.repeats_exactly()),
            tracker,
            index,
            rows,
            unread: None,
            spooled: SpooledCommit::default(),
            previewed: None,
            arrived: None,
            unprepared: HashSet::default(),
            newly_unprepared: None,
            changes_seen: None,
            tables_seen: 0,
            changes_ignored: 0,
            rows_truncated: 0,
            undeliverable: None,
            is_outdone: false,
            readings,
            busiest: BusiestTable::default(),
        }
    }

    /// The tables have been reviewed under these rules. Nothing may be read before that.
    pub fn note_review(&mut self, writer: &mut SourceWriter, rules: &Arc<Rules>) {
        self.deferrals.note_review(writer, rules);
        self.rows.use_rules(rules.clone());
        self.previewed = None;
    }

    pub fn wants_changes(&self) -> bool {
        self.unread.is_none() && !self.spooled.is_in_turn()
    }

    /// Goes on with the tables that are behind the stream, and says how to read each table ahead of a commit.
    pub fn tend(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        actions: &mut Vec<SourceAction>,
    ) -> Result {
        let Self { tracker, readings, rows, deferrals, .. } = self;
        if writer.is_reviewed() && self.previewed.replace(copies.version()) != Some(copies.version()) {
            let tables = &writer.source().tables;
            let deferrable =
                tables.keys().copied().filter(|&id| deferrals.suits(writer, copies, rows.rules(), id));
            let described =
                tables.iter().filter_map(|(&id, it)| Some((id, it.record_order, it.description.as_deref()?)));
            let columns = KeyColumns::new(writer.state().seed, described, deferrable.collect());
            actions.push(SourceAction::UseKeyColumns(columns.into()));
        }
        deferrals.tend(writer, copies, Readers { tracker: &mut **tracker, readings, rows }, actions)
    }

    pub fn offer(&mut self, changes: Changes, arrived: Instant) {
        changes.warm();
        self.arrived = Some(arrived);
        if self.changes_seen.is_none() && changes.messages.len() < CAUGHT_UP_MESSAGES {
            self.busiest = BusiestTable::default();
        }
        assert!(self.unread.replace((changes, 0)).is_none(), "changes came before they were wanted");
        self.unprepared.clear();
    }

    /// Only a stream that brings the same changes each time is known to have its markers exactly among its commits.
    pub fn note_marker_committed(&mut self, number: u64, now: Instant) {
        if self.tracker.repeats_exactly() && self.order.clearance != Clearance::Free {
            self.order.note_marker_committed(number, now);
        }
    }

    /// What the next checkpoint waits for, unless that is something other than the stream.
    pub fn delay(&self, writer: &SourceWriter, copies: &Copies) -> Option<Delay> {
        let is_publishing = matches!(writer.publish_gate(), PublishGate::Publish | PublishGate::AwaitCommit);
        is_publishing.then(|| match writer.progress().transaction {
            _ if writer.log_wait() >= SLOW_LOG => Delay::Log,
            Some(it) if it.changes_done >= LARGE_TRANSACTION => Delay::LargeTransaction(it.changes_done),
            _ if self.unread.is_some() && self.deferrals.delays_stream(writer.now.instant) => Delay::Deferral,
            _ if self.order.awaited.is_some() || !self.may_begin => Delay::OtherSource,
            _ if copies.holds_stream() => Delay::Snapshot,
            _ if !writer.has_room() => Delay::Log,
            _ if self.unread.is_some() => Delay::SourceQuery,
            _ => Delay::Changes,
        })
    }

    /// The table that a large transaction or a backlog is mostly about.
    pub fn busiest_table(&self, writer: &SourceWriter) -> Option<String> {
        Some(writer.source().tables.get(&self.busiest.get()?)?.name.to_string())
    }

    /// Applies as much as it may. `pass_marker` gets the content of each of our markers.
    pub fn read(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        catalog: &mut CatalogWatch,
        mut pass_marker: impl FnMut(&mut SourceWriter, &mut Copies, &[u8]) -> Result<MarkerOutcome>,
        actions: &mut Vec<SourceAction>,
    ) -> Result {
        if copies.has_unfinished_step() || !writer.has_room() || self.undeliverable.is_some() {
            return Ok(());
        }
        if !writer.place_before_reading()? {
            return Ok(());
        }
        if let Some((mut changes, mut next)) = self.unread.take_if(|_| !copies.holds_stream()) {
            let is_followed = changes.is_followed;
            let Changes { messages, outputs, layouts, bulk, .. } = &mut changes;
            // Short transactions must not wait for their checkpoint until a long one is over.
            let is_long = !messages.last().is_some_and(|(last, _)| last.ends_transaction());
            if next == 0 && is_long && writer.may_publish() {
                writer.close_entry();
            }
            while let Some(((message, prepared), rest)) = messages[next..].split_first_mut() {
                let outcome = match &*message {
                    _ if !writer.place_before_reading()? || !writer.pace() => Outcome::Later,
                    Event::Begin(_)
                        if writer.progress().transaction.is_none()
                            && self.deferrals.holds_stream(writer.now.instant) =>
                    {
                        Outcome::Later
                    }
                    _ if !self.is_its_turn(writer, message, rest.iter().map(|(event, _)| event)) => {
                        Outcome::Later
                    }
                    &Event::Begin(begun) => {
                        writer.note_waypoint(begun.position);
                        match copies.arrive_at(writer, begun.position.min(self.tracker.replicated()))?
                            && !copies.holds_stream()
                            && self.tracker.admits(writer, begun, &mut rest.iter().map(|(event, _)| event))
                        {
                            true => self.begin(writer, copies, begun)?,
                            false => Outcome::Later,
                        }
                    }
                    Event::Marker { content, time } => {
                        if self.changes_seen.is_none() && writer.progress().transaction.is_none() {
                            let marker =
                                CommitId { position: writer.progress().position, id: 0, time: *time };
                            writer.note_waypoint(marker.position);
                            writer.progress_mut().last_commit = Some(marker);
                            super::time::reach(writer, self.rows.rules(), *time);
                        }
                        match pass_marker(writer, copies, content)? {
                            MarkerOutcome::Later => Outcome::Later,
                            MarkerOutcome::Passed(number) => {
                                self.order.note_marker_passed(number);
                                Outcome::Applied
                            }
                        }
                    }
                    _ if self.spooled.is_passed_over(message) => self.pass_over(writer, copies, message)?,
                    Event::Insert { .. }
                    | Event::Fetched { .. }
                    | Event::Update { .. }
                    | Event::Delete { .. }
                    | Event::Truncate { .. } => {
                        let outcome = self.apply_change(
                            writer,
                            copies,
                            message,
                            prepared,
                            outputs,
                            (layouts, bulk.as_ref()),
                        )?;
                        if let Some((table, layout)) = self.newly_unprepared.take() {
                            self.read_ahead(
                                table,
                                &layout,
                                bulk.as_mut(),
                                rest.iter().map(|(event, _)| event),
                            );
                        }
                        outcome
                    }
                    Event::Spooled(spooled) => {
                        let has_commit = matches!(rest.first(), Some((Event::Commit { .. }, _)));
                        match self.set_aside(writer, copies, spooled, has_commit)? {
                            Some(outcome) => outcome,
                            None => {
                                actions.push(SourceAction::ReadSpooled(spooled.clone(), None));
                                self.spooled.interrupt(changes, next + 1);
                                break;
                            }
                        }
                    }
                    Event::SchemaChanged => {
                        writer.intake_mut().is_reviewed = false;
                        catalog.outdate();
                        self.unread = Some((changes, next + 1));
                        break;
                    }
                    // A deploy waits for a moment with no row to fetch, and the next message would end this one.
                    Event::Completed => {
                        copies.release_completed(writer);
                        self.unread = Some((changes, next + 1));
                        break;
                    }
                    _ => self.apply(writer, copies, message, actions)?,
                };
                match outcome {
                    Outcome::Applied => next += 1,
                    Outcome::Later => {
                        self.unread = Some((changes, next));
                        break;
                    }
                    Outcome::Restart => {
                        actions.push(self.restart(writer));
                        break;
                    }
                }
            }
            writer.intake_mut().has_had_large_commit |= self.unread.is_none() && self.changes_seen.is_some();
            writer.intake_mut().is_within_read = is_followed || self.unread.is_some();
            actions.extend(self.readings.take_new_layouts().map(SourceAction::UseLayouts));
        }
        if writer.place_before_reading()? && self.unread.is_none() && self.order.allows_snapshots() {
            copies.arrive_at(writer, writer.progress().position.min(self.tracker.replicated()))?;
        }
        Ok(())
    }

    /// Whether the other sources let this message be applied now. A commit that has been begun is not held up, since no tablet
    /// sees any of it until it ends.
    fn is_its_turn<'a>(
        &mut self,
        writer: &SourceWriter,
        message: &Event,
        mut rest: impl Iterator<Item = &'a Event> + Clone,
    ) -> bool {
        if self.order.clearance == Clearance::Free && self.may_begin {
            return true;
        }
        let (arrived, is_open) =
            (self.arrived.expect("a chunk has come"), writer.progress().transaction.is_some());
        // A heartbeat writes no row, unless it is the time that lets one in.
        let reads_clock = || self.rows.rules().plans().any(|plan| plan.reads_clock());
        match message {
            // It was read from its table after its commit.
            Event::Fetched { .. } => self.order.allows(arrived),
            Event::Begin(_) if is_open => self.order.allows_snapshots(),
            Event::Begin(_) => {
                let may_begin = self.may_begin || rest.clone().any(Event::ends_transaction);
                let is_heartbeat = matches!(
                    (rest.next(), rest.next()),
                    (Some(Event::Marker { .. }), Some(Event::Commit { .. }))
                );
                let is_harmless = is_heartbeat && !reads_clock();
                may_begin
                    && self.order.allows_snapshots()
                    && (is_harmless || self.order.allows_commit(arrived))
            }
            Event::Marker { .. } | Event::Time(_) if !is_open && reads_clock() => {
                self.order.allows_commit(arrived)
            }
            _ => true,
        }
    }

    /// Reads a table's records all at once, where each would wait for the disk or the archive in turn. A new stream's
    /// backlog needs that, since the workers take it before any layout is known. A read that fails is made again later.
    fn read_ahead<'a>(
        &self,
        table: ObjectId,
        layout: &Layout,
        mut bulk: Option<&mut Bulk>,
        events: impl Iterator<Item = &'a Event> + Clone,
    ) {
        if let Some(bulk) = bulk.as_mut().filter(|_| layout.may_defer.load(Relaxed)) {
            bulk.measure(&self.index, (table, layout), events.clone());
            if bulk.is_slow(table) {
                return;
            }
        }
        let rows = events.filter_map(RowMessage::of).filter(|row| row.table == table);
        let changes = rows.filter_map(|row| layout.change(row.old, row.new).ok());
        let keys = Vec::from_iter(changes.flat_map(|it| it.removed.into_iter().chain(it.written)));
        Bulk::read(bulk, || _ = self.index.get_first(&keys));
    }

    /// The session goes on, and so do its copies.
    fn restart(&mut self, writer: &mut SourceWriter) -> SourceAction {
        match std::mem::take(&mut self.is_outdone) {
            true => tracing::info!("the stream starts again, so that large transactions are spooled again"),
            false => tracing::info!(
                "the stream starts again, so that the source works out afresh how to send each table"
            ),
        }
        writer.source_mut().schema.note_restarted();
        let SourceProgress { position, last_commit, .. } = *writer.progress();
        self.tracker.restart();
        self.readings = Readings::default();
        SourceAction::RestartStream { position, last: last_commit }
    }

    fn begin(&mut self, writer: &mut SourceWriter, copies: &mut Copies, begun: CommitId) -> Result<Outcome> {
        writer.note_begin();
        let progress = writer.progress_mut();
        let fresh = Transaction { position: begun.position, changes_done: 0, tables_done: Some(0) };
        if !self.tracker.repeats_exactly()
            && progress.transaction.replace(fresh).is_some()
            && progress.last_commit != Some(begun)
        {
            return Err(transaction_lost());
        }
        let logged = *progress.transaction.get_or_insert(fresh);
        if logged.position != begun.position {
            return Err(transaction_lost());
        }
        (progress.last_commit, self.changes_seen, self.tables_seen) = (Some(begun), Some(0), 0);
        self.resume_if_set_aside(logged);
        self.changes_ignored = 0;
        self.readings.begin_transaction();
        copies.begin_transaction(begun);
        super::time::reach(writer, self.rows.rules(), begun.time);
        Ok(Outcome::Applied)
    }

    /// For an event that writes no row.
    fn apply(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        event: &Event,
        actions: &mut Vec<SourceAction>,
    ) -> Result<Outcome> {
        let (tracker, progress) = (&mut *self.tracker, writer.progress_mut());
        match event {
            Event::Commit { end, cursor } => {
                let (logged, seen) = (progress.transaction, self.changes_seen.take());
                let is_whole = |it: &Transaction| seen == Some(it.changes_done) && !self.differs_from(*it);
                let Transaction { position, changes_done, .. } =
                    logged.filter(is_whole).ok_or_else(transaction_lost)?;
                (progress.transaction, progress.position) = (None, *end);
                writer.intake_mut().cursor.clone_from(cursor);
                if self.spooled.end() || changes_done > self.changes_ignored {
                    writer.note_change(*end);
                }
                writer.counters.transactions += u64::from(changes_done > 0);
                let restarts = match writer.source().schema.restart_stream_at() {
                    Some(at) => at <= position,
                    // The next stream may fail as the last did, and so end the session. A copy might then never finish.
                    None => self.is_outdone && copies.status(writer.now.instant).is_none(),
                };
                if restarts {
                    return Ok(Outcome::Restart);
                }
            }
            Event::Idle { position, cursor } => match progress.transaction {
                Some(unfinished) if unfinished.position < *position => return Err(transaction_lost()),
                _ => tracker.reach_idle(writer, *position, cursor.clone()),
            },
            Event::Time(time) => super::time::reach(writer, self.rows.rules(), *time),
            Event::Refetch { .. } | Event::Recopy { .. } if self.changes_seen.is_none() => {
                return Err(outside_transaction());
            }
            Event::Refetch { table, key } => match self.readings.get(tracker, writer, *table)? {
                Reading::Ignore | Reading::Parked(_) => {}
                Reading::Mismatch(id) => tracker.note_mismatch(writer, copies, id, *table),
                Reading::Follow(layout) => copies.refetch(writer, &layout, key)?,
            },
            Event::Recopy { tables, reason } => {
                for id in self.named_tables(writer, tables.as_deref())? {
                    copies.lose_track(writer, id, reason);
                }
            }
            _ => match self.readings.declare(tracker, writer, copies, event) {
                Declared::Nothing | Declared::Changed(_) => {}
                Declared::FallbackOver => self.is_outdone = true,
                Declared::Undeliverable(reason) => {
                    let begun = writer.progress().transaction.zip(writer.progress().last_commit);
                    let (logged, transaction) = begun.ok_or_else(|| Error::protocol(&reason))?;
                    actions.push(SourceAction::FindChangedTables {
                        transaction,
                        delivered: logged.changes_done,
                    });
                    self.undeliverable = Some(reason);
                    return Ok(Outcome::Later);
                }
            },
        }
        Ok(Outcome::Applied)
    }

    fn named_tables(&self, writer: &mut SourceWriter, names: Option<&[TableName]>) -> Result<Vec<TableId>> {
        match names {
            Some(names) => {
                names.iter().filter_map(|name| self.tracker.find(writer, name).transpose()).collect()
            }
            None => Ok(writer.source().tables.keys().copied().collect()),
        }
    }

    /// Moves the position past a transaction that the source cannot finish sending, and has the tables that the rest
    /// of it changed repaired. Returns the reason to start the stream again.
    pub fn skip_transaction(
        &mut self,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        changed: Option<Vec<ObjectId>>,
    ) -> Stop {
        let (Some(reason), Some(transaction)) = (&self.undeliverable, writer.progress().transaction) else {
            unreachable!("only a transaction that cannot be printed is skipped")
        };
        let is_changed = |table: &SyncedTable| {
            changed
                .as_ref()
                .zip(table.description.as_ref())
                .is_none_or(|(changed, it)| changed.contains(&it.id))
        };
        let tables: Vec<_> =
            writer.source().tables.iter().filter(|(_, it)| is_changed(it)).map(|(&id, _)| id).collect();
        // The source may have been able to print it for a leader whose entries are lost.
        if writer.may_be_replay() && !tables.is_empty() {
            assume_loss(writer);
        }
        for id in tables {
            copies.lose_track(
                writer,
                id,
                "a transaction that changed it has a value that Postgres cannot print",
            );
        }
        let progress = writer.progress_mut();
        (progress.transaction, progress.last_commit, progress.position) =
            (None, None, Position(transaction.position.0 + 1));
        Error::Transient(format!("the stream failed at a value that cannot be printed: {reason}")).into()
    }
}

fn outside_transaction() -> Stop {
    Error::protocol("a change is outside any transaction").into()
}

fn transaction_lost() -> Stop {
    Stop::Gap(
        "the source no longer sends the transaction that we were partway through, or not as it did".into(),
    )
}
