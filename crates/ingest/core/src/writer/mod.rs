//! Numbers ops, and cuts them into log entries.
//!
//! An entry holds ops together with the index changes, progress and state that go with them, so the log may end
//! at any entry and a new leader can carry on. An entry publishes only with [`PublishGate::Publish`], or [past a long commit](touches), and it then says
//! which definitions are held. The source is acknowledged only once an entry is committed.
//!
//! The [`Writer`] has what is the cluster's: the op ids, the open entry and the publish gate. Rows are written through a
//! [`SourceWriter`], which adds the state and the progress of one source.

mod backlog;
mod deletes;
mod drafts;
mod drift;
mod earlier_records;
mod grants;
mod groups;
mod marks;
mod moves;
mod open_shards;
mod placing;
mod pools;
mod rival_totals;
mod rolling_sum;
mod rows;
mod sorting;
mod source;
mod stalls;
mod tenants;
mod touches;
mod window;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketsync_model::{AncestryEntry, BatchBuilder, Catalog, CohortSums, Event, Holds, OpId, Revocations};
use bucketsync_row_index::{Changes, Key, ScratchSpace, TableId, Value};
use bucketsync_source_api::Position;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::Instant;

pub use self::drift::Drift;
pub use self::earlier_records::EarlierRecords;
use self::grants::Grants;
pub use self::moves::{Home, Move, Moves, Stage, Tenants};
pub use self::rival_totals::is_listing;
#[cfg(test)]
pub use self::rows::tests::open as open_for_tests;
use self::source::Needs;
pub use self::source::{Confirmation, Intake, SourceWriter};
use self::touches::{Opening, Touches};
use self::window::{InFlight, Waiter, Window};
use crate::api::log::ClosedEntry;
use crate::api::sources::{SourceId, Sources};
use crate::clock::Now;
use crate::groups::OpenGroups;
use crate::identity::{RollingSum, SPARE_IDS, SumMark, Waypoints};
use crate::index::json;
use crate::index::overlay::{EntryNumber, Overlay, RecordRead};
use crate::index::progress::Progress;
use crate::rows::definition_diff::Watch;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::state::{ExtraEntries, FetchWait, Held, Listed, PublishGate, State, StateWriter};
use crate::stop::Result;
use crate::table::{OwnForm, SyncedTable};
use crate::{Counters, Options, Problem, ProblemKind, RowIndex};

const ENTRY_BYTES: usize = 1 << 20;
/// An entry costs every node a round of packets and thread switches, whatever its size. One with this much in it shows
/// that the stream is busy, so it and the next wait for the busy interval.
const BUSY_ENTRY_BYTES: usize = 128 << 10;
/// How much longer an entry waits for commits that the node has in hand. If the first part of a read left alone, the rest
/// would wait out a whole interval.
const REST_OF_READ: Duration = Duration::from_millis(20);
/// An entry that only moves the source position is in no hurry.
const QUIET_INTERVAL: Duration = Duration::from_millis(100);

pub struct Writer {
    /// Only the writer changes it.
    pub progress: Progress,
    pub intakes: Sources<Intake>,
    pub moves: Moves,
    tenants: Option<Arc<Tenants>>,
    pub counters: Counters,
    pub takeover_watch: Watch,
    /// The source that waits for the log to drain.
    pub drained_for: Option<SourceId>,
    /// An erasure sets it, since it waits for a moment with no hold.
    pub no_deferrals_until: Option<Instant>,
    /// Of the event that is being handled.
    pub now: Now,
    state: State,
    state_changed: bool,
    state_writer: StateWriter,
    summary: OnceLock<Summary>,
    fetch_wait: FetchWait,
    closed_progress: Progress,
    committed_id: OpId,
    sum_mark: Option<SumMark>,
    waypoints: Option<Box<Waypoints>>,
    closed_at: Instant,
    checkpoint_interval: Duration,
    busy_interval: Duration,
    /// The size of the last batch that was closed.
    closed_bytes: usize,
    batch: BatchBuilder,
    touches: Touches,
    grants: Grants,
    overlay: Overlay,
    /// A row's record is written along with each change to these, so the overlay shows whether the entry has anything to say.
    groups: OpenGroups,
    awaiting_commit: Vec<Waiter>,
    awaiting_checkpoint: Vec<Waiter>,
    /// Entries that the driver has yet to take.
    closed: Vec<ClosedEntry>,
    window: Window,
    /// The last entry that wrote a row or published.
    last_significant: EntryNumber,
    /// No row may be written until this entry is applied.
    draining_through: EntryNumber,
    status: Arc<SharedStatus>,
    scratch: (Vec<u8>, String),
}

/// Worked out once for each change of the state.
struct Summary {
    held: Held,
    /// The same without what [open shards](open_shards) stand in for, if that differs.
    held_at_nodes: Option<Held>,
    /// All shards, those that have such a hold, and those that can be kept open for one.
    shards: BTreeSet<SourceId>,
    held_shards: BTreeSet<SourceId>,
    may_stay_open: BTreeSet<SourceId>,
    holds: Result<Holds, PublishGate>,
    awaits_fetch: bool,
    needs: Sources<Needs>,
}

impl Writer {
    /// `listed` has the connections of this node's service config.
    pub fn open(
        index: &Arc<RowIndex>,
        (listed, form): (&[Listed], Option<&'static dyn OwnForm>),
        status: Arc<SharedStatus>,
        options: &Options,
        rng: &mut StdRng,
        now: Now,
    ) -> Result<Self> {
        let (progress, state) = (Progress::load(index)?, State::load(index, form)?);
        let state_writer = StateWriter::open(index, form, options.table_bytes_per_entry)?;
        let begin =
            || RollingSum { sum: rng.random(), cohorts: CohortSums::default(), committed: OpId::ZERO };
        let rolling_sum = options.archive_wal_bytes.map(|_| progress.rolling_sum.unwrap_or_else(begin));
        let (is_new, mut state) = (state.is_none(), state.unwrap_or_else(|| State::new(rng)));
        let names =
            |state: &State| state.sources.map(|it| (it.name.clone(), Vec::from_iter(it.tags.clone())));
        let earlier = names(&state);
        status.roster(state.enroll(listed));
        let statuses = status.divide(&names(&state));
        let mut intakes =
            statuses.try_map_ids(|id| Intake::load(index, &state.sources[id], statuses[id].clone()))?;
        let moves = Moves::load(index, now.instant)?;
        intakes
            .iter_mut()
            .for_each(|it| it.opening = Opening::inherited(it, moves.newest_set(), now.instant));
        status.committed(&progress, &intakes.map(|it| it.progress.position), Counters::default());
        status.problems(state.problems());
        // A replay takes several sources' commits in another order than the lost log did, so it proves nothing.
        let rolling_sum = rolling_sum.filter(|_| !intakes.are_several());
        let mut writer = Self {
            progress: Progress { rolling_sum, ..progress },
            intakes,
            moves,
            grants: Grants::default(),
            tenants: None,
            counters: Counters::default(),
            takeover_watch: Watch::default(),
            drained_for: None,
            no_deferrals_until: None,
            now,
            state_changed: is_new || names(&state) != earlier || state_writer.is_unsettled(),
            state_writer,
            state,
            summary: OnceLock::new(),
            fetch_wait: FetchWait::default(),
            closed_progress: progress,
            committed_id: progress.last_id,
            sum_mark: None,
            waypoints: None,
            closed_at: now.instant,
            checkpoint_interval: options.checkpoint_interval,
            busy_interval: options.busy_checkpoint_interval,
            closed_bytes: 0,
            batch: BatchBuilder::new(progress.last_id),
            touches: Touches::default(),
            overlay: Overlay::new(index.clone()),
            groups: OpenGroups::default(),
            awaiting_commit: Vec::new(),
            awaiting_checkpoint: Vec::new(),
            closed: Vec::new(),
            window: Window::new(options.in_flight_bytes),
            last_significant: 0,
            draining_through: 0,
            status,
            scratch: Default::default(),
        };
        writer.load_grants(index)?;
        writer.inherit_open_shards();
        Ok(writer)
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// The state goes into the next entry.
    pub fn state_mut(&mut self) -> &mut State {
        (self.state_changed, self.summary) = (true, OnceLock::new());
        &mut self.state
    }

    /// Whether the open entry may publish, and if not why.
    pub fn publish_gate(&self) -> PublishGate {
        match self.summary().holds {
            Err(publish_gate) => publish_gate,
            Ok(_) if !self.are_all_settled() => PublishGate::AwaitCatalog,
            Ok(_) if self.summary().awaits_fetch && !self.fetch_wait.is_over => PublishGate::AwaitFetch,
            Ok(_)
                if self.intakes.iter().any(Intake::is_within_commit)
                    || self.open_sets().next().is_some()
                    || self.keeps_any_open() =>
            {
                PublishGate::AwaitCommit
            }
            Ok(_) if !self.state.identity.recorded.has_reserved(self.next_id()) => PublishGate::AwaitIds,
            Ok(_) => PublishGate::Publish,
        }
    }

    /// The stream has brought something, so the source was there a moment ago.
    pub fn note_arrival(&mut self) {
        if self.publish_gate() == PublishGate::AwaitFetch {
            self.fetch_wait.note_arrival(self.now.instant);
        }
    }

    /// Whether the stream's changes may have been published already, in entries that a cold start has lost.
    pub fn may_be_replay(&self) -> bool {
        self.state.identity.recorded.loss.is_undecided()
    }

    pub fn held(&self) -> &Held {
        &self.summary().held
    }

    pub fn held_at_nodes(&self) -> &Held {
        self.summary().held_at_nodes.as_ref().unwrap_or(self.held())
    }

    /// The tables of all sources that have to be copied, or have incomplete rows.
    pub fn all_tables_in_need(&self) -> impl Iterator<Item = (TableId, &SyncedTable)> + Clone {
        let sources = self.summary().needs.iter().zip(self.state.sources.iter());
        sources.flat_map(|(needs, source)| needs.urgencies.iter().map(|(id, _)| (*id, &source.tables[id])))
    }

    /// Whether every source's tables have been reviewed under the present rules.
    pub fn are_all_reviewed(&self) -> bool {
        self.intakes.iter().all(|it| it.is_reviewed)
    }

    /// One must be in a session, since a leader takes up the record before it has any.
    fn are_all_settled(&self) -> bool {
        let is_hidden = |id| self.is_kept_open(id) || self.state.sources[id].is_stalled;
        self.intakes.ids().all(|id| self.intakes[id].is_settled() || is_hidden(id))
            && self.intakes.iter().any(|it| it.is_reviewed)
    }

    /// They must be the newest, since no op may name a retired definition. No row is read until its source has been reviewed under them.
    pub fn use_rules(&mut self, rules: &Sources<Arc<Rules>>) {
        for (intake, rules) in self.intakes.iter_mut().zip(rules.iter()) {
            intake.rules = rules.clone();
            intake.await_review();
            intake.backlog.serve_all();
        }
        self.use_tenants(Tenants::of(rules));
        self.use_orders(rules);
    }

    /// Serves by this catalog from the next checkpoint, which waits until every source has been reviewed under it.
    pub fn activate(&mut self, catalog: Catalog) {
        self.event(Event::Activate(catalog));
        self.intakes.iter_mut().for_each(|it| (it.is_reviewed, it.was_reviewed) = (false, false));
    }

    fn summary(&self) -> &Summary {
        self.summary.get_or_init(|| {
            let (state, mut held_shards) = (&self.state, BTreeSet::new());
            let shards = BTreeSet::from_iter(state.sources.ids().filter(|&id| state.is_shard(id)));
            let may_stay_open =
                BTreeSet::from_iter(shards.iter().copied().filter(|&id| !state.sources[id].is_held_whole));
            let held = state.held_except(|id| {
                held_shards.extend(shards.get(&id));
                false
            });
            let held_at_nodes = (!held_shards.is_disjoint(&may_stay_open))
                .then(|| state.held_except(|id| may_stay_open.contains(&id)));
            Summary {
                holds: state.holds_to_publish(held_at_nodes.as_ref().unwrap_or(&held)),
                awaits_fetch: state.awaits_fetch(held_at_nodes.as_ref().unwrap_or(&held)),
                held,
                held_at_nodes,
                shards,
                held_shards,
                may_stay_open,
                needs: self.state.sources.map(Needs::of),
            }
        })
    }

    /// Replaces the reported problems of one kind. They are shown once the next entry is committed, and under every
    /// later leader. A call that changes nothing appends nothing.
    pub fn report(&mut self, kind: ProblemKind, messages: impl IntoIterator<Item = String>) {
        let problems = messages.into_iter().map(|message| Problem::new(kind, message)).collect();
        self.replace_problems(kind, None, problems);
    }

    fn replace_problems(&mut self, kind: ProblemKind, source: Option<String>, problems: Vec<Problem>) {
        let is_replaced = |problem: &Problem| problem.kind == kind && problem.source == source;
        if self.state.reported.iter().filter(|it| is_replaced(it)).ne(&problems) {
            let reported = &mut self.state_mut().reported;
            reported.retain(|it| !is_replaced(it));
            reported.extend(problems);
        }
    }

    /// Empty if there is no value.
    pub fn get(&self, record_read: impl Into<RecordRead>) -> Result<Value> {
        Ok(self.overlay.get(record_read.into())?)
    }

    /// The number that the open entry will have.
    pub fn open_entry(&self) -> EntryNumber {
        self.overlay.last_closed() + 1
    }

    /// Replaces the deferred change of this record's row. An empty one is none.
    pub fn defer(&mut self, key: Key, change: &[u8]) {
        self.overlay.put(key.deferred(), change);
    }

    /// Reads these records together, for the calls of [`Writer::get`] that follow.
    pub fn read_ahead(&mut self, keys: &[Key]) -> Result {
        Ok(self.overlay.read_ahead(keys, self.applied())?)
    }

    /// Reads these again together if the first is too old to be used, where each would wait for the disk in turn.
    pub fn renew<'a>(&mut self, record_reads: impl Iterator<Item = &'a RecordRead>) -> Result {
        let mut record_reads = record_reads.peekable();
        if record_reads.peek().is_some_and(|first| self.overlay.is_outdated(first)) {
            self.expect_old_reads();
            self.read_ahead(&Vec::from_iter(record_reads.map(|it| it.key)))?;
        }
        Ok(())
    }

    pub fn expect_old_reads(&mut self) {
        self.overlay.expect_old_reads();
    }

    /// It lacks the entries that are in flight.
    pub fn index(&self) -> &RowIndex {
        self.overlay.index()
    }

    pub fn scratch_space(&self) -> &ScratchSpace {
        self.overlay.scratch_space()
    }

    /// Makes the [`Writer::get`] of each of these keys quicker.
    pub fn warm(&self, keys: impl Iterator<Item = Key>) {
        self.overlay.warm(keys);
    }

    pub fn event(&mut self, event: Event) {
        self.note_event(&event);
        self.batch.event(event);
        self.progress.unpublished = true;
    }

    pub fn revocations(&self) -> Result<Revocations> {
        let stored = self.get(Key::REVOCATIONS)?;
        Ok(if stored.is_empty() { Revocations::default() } else { json::decode(&stored)? })
    }

    /// Merges the orders into the voters' copy and every node's, in one entry.
    pub fn revoke(&mut self, orders: Revocations) -> Result {
        self.overlay.put(Key::REVOCATIONS, &json::encode(&self.revocations()?.merged(&orders)));
        self.event(Event::Revoke(orders));
        Ok(())
    }

    pub fn extend_ancestry(&mut self, entry: AncestryEntry) {
        entry.append_to(&mut self.batch);
        self.progress.unpublished = true;
    }

    /// Numbers further ops from the start of this block of ids, and has the next checkpoint say so.
    pub fn skip_to(&mut self, start: OpId) {
        self.close_entry();
        assert!(start.starts_block() && start > self.batch.last_id(), "ids cannot go on from {start}");
        (self.progress.last_id, self.progress.unpublished) = (start, true);
        self.batch = BatchBuilder::new(start);
    }

    /// The id that a checkpoint would take now.
    pub fn next_id(&self) -> OpId {
        self.batch.last_id().plus(1)
    }

    /// Calls back, with the latest checkpoint, once all that has been written so far is committed.
    pub fn when_committed(&mut self, waiter: impl FnOnce(OpId) + Send + 'static) {
        self.awaiting_commit.push(Box::new(waiter));
    }

    /// Calls back with a published checkpoint that covers all that has been written so far.
    pub fn when_published(&mut self, waiter: impl FnOnce(OpId) + Send + 'static) {
        self.awaiting_checkpoint.push(Box::new(waiter));
    }

    pub fn waiters(&self) -> usize {
        self.awaiting_checkpoint.len()
    }

    /// The last entry that is committed, and in the row index.
    pub fn applied(&self) -> EntryNumber {
        self.overlay.last_closed() - self.window.len() as EntryNumber
    }

    /// How long the oldest entry in flight has waited for the log.
    pub fn log_wait(&self) -> Duration {
        self.window.oldest().map_or(Duration::ZERO, |entry| self.now.instant - entry.closed_at)
    }

    /// The last id that the log has committed, published or not.
    pub fn committed_id(&self) -> OpId {
        self.committed_id
    }

    /// Calls back whoever waited for these entries, and returns the position that each source may forget.
    pub fn note_applied(&mut self, entry: EntryNumber) -> Option<Sources<Position>> {
        let mut latest = None;
        for _ in self.applied()..entry {
            let InFlight { progress, positions, counters, problems, waiters, .. } = self.window.pop_oldest();
            if let Some(problems) = problems {
                self.status.problems(problems);
            }
            self.status.committed(&progress, &positions, counters);
            waiters.into_iter().for_each(|waiter| waiter(progress.checkpoint));
            (latest, self.committed_id) = (Some(positions), progress.last_id);
        }
        self.overlay.note_applied(self.applied());
        latest
    }

    /// In order.
    pub fn take_closed(&mut self) -> impl Iterator<Item = ClosedEntry> {
        self.closed.drain(..)
    }

    /// Whether more rows may be written now.
    pub fn has_room(&self) -> bool {
        let last_id = self.progress.last_id;
        self.window.has_room()
            && self.applied() >= self.draining_through
            && last_id.plus(SPARE_IDS / 2).era() == last_id.era()
            // The next leader goes on from the ceiling, whether or not it has these entries.
            && self.state.identity.recorded.has_reserved(self.next_id())
    }

    /// Closes the open entry if it is full, and returns [`Self::has_room`].
    #[must_use]
    pub fn pace(&mut self) -> bool {
        if self.batch.size() + self.overlay.open_bytes() + self.groups.bytes() + self.touches.name_bytes
            >= ENTRY_BYTES
        {
            self.close_entry();
        }
        self.has_room()
    }

    /// Whether every row that has been written is in the row index. If not, there is no room until it is.
    pub fn drain(&mut self) -> bool {
        if self.applied() >= self.draining_through {
            self.close_entry();
            self.draining_through = self.last_significant;
        }
        self.applied() >= self.draining_through
    }

    /// When [`Self::close_entry_if_due`] will next have something to do.
    pub fn alarm(&self) -> Option<Instant> {
        self.due().filter(|_| self.window.has_room())
    }

    pub fn close_entry_if_due(&mut self) {
        if self.alarm().is_some_and(|due| due <= self.now.instant) {
            self.send();
        }
    }

    /// Closes the open entry, if it has anything to say. Returns the last entry that has been closed.
    pub fn close_entry(&mut self) -> EntryNumber {
        if self.due().is_some() {
            self.send();
        }
        self.overlay.last_closed()
    }

    fn due(&self) -> Option<Instant> {
        let wants_checkpoint =
            self.progress.unpublished || !self.awaiting_checkpoint.is_empty() || self.new_holds().is_some();
        let is_pressing = wants_checkpoint && self.publish_gate() == PublishGate::Publish;
        let is_awaited = !self.awaiting_commit.is_empty() || self.state_changed;
        if is_pressing || is_awaited {
            let is_busy =
                self.batch.size().max(if is_awaited { 0 } else { self.closed_bytes }) >= BUSY_ENTRY_BYTES;
            // With CPU to spare it is shorter than the time between two reads of a busy Postgres, so each read is closed at once.
            let busy_interval = bucketsync_pressure::delay(4 * self.checkpoint_interval, self.busy_interval);
            let interval = if is_busy { busy_interval } else { self.checkpoint_interval };
            let awaits_rest = !is_awaited && self.intakes.iter().any(|it| it.is_within_read);
            return Some(self.closed_at + interval + if awaits_rest { REST_OF_READ } else { Duration::ZERO });
        }
        let has_moved = self.intakes.iter().any(|it| it.progress != it.closed_progress);
        let quiet = (has_moved || self.progress != self.closed_progress || self.overlay.open_bytes() > 0)
            .then(|| self.closed_at + QUIET_INTERVAL);
        let partial = self.partial_checkpoint_due().map(|due| due.max(self.closed_at + self.busy_interval));
        quiet.into_iter().chain(partial).min()
    }

    /// The holds that the next checkpoint must announce, if they are not those of the last.
    fn new_holds(&self) -> Option<&Holds> {
        self.summary().holds.as_ref().ok().filter(|holds| **holds != self.state.holds)
    }

    /// Of the entry that is about to be closed.
    fn assert_sound(&self, is_whole_checkpoint: bool) {
        let (progress, closed) = (&self.progress, &self.closed_progress);
        assert!(
            progress.last_id >= closed.last_id,
            "ids have gone back from {} to {}",
            closed.last_id,
            progress.last_id
        );
        assert!(progress.unpublished || self.batch.op_count() == 0, "ops would never be published");
        for progress in self.intakes.iter().map(|it| &it.progress) {
            if let Some(transaction) = progress.transaction {
                assert!(
                    progress.position <= transaction.position,
                    "{progress:?} is past a commit that it lacks a part of"
                );
                assert!(!is_whole_checkpoint, "a checkpoint would hold a part of a transaction");
            }
        }
    }

    fn send(&mut self) {
        self.intakes.iter_mut().for_each(|it| it.note_deletes(&mut self.overlay));
        let (is_cleared, is_whole) = (self.may_publish(), self.publish_gate() == PublishGate::Publish);
        if let Some(holds) = self.new_holds().filter(|_| is_cleared).cloned() {
            self.state_mut().holds = holds.clone();
            self.event(Event::Hold(holds));
        }
        if is_cleared {
            self.fetch_wait = FetchWait::default();
            self.end_whole_holds();
        }
        if is_cleared && !self.intakes.iter().any(Intake::is_within_commit) {
            self.intakes.iter_mut().for_each(|it| it.has_had_large_commit = false);
        }
        let publishes = is_cleared && self.progress.unpublished;
        self.assert_sound(publishes && is_whole);
        self.store_grants();
        self.pool_moves();
        self.announce_openings(is_cleared);
        self.extend_rolling_sum(publishes);
        let batch = std::mem::replace(&mut self.batch, BatchBuilder::new(OpId::ZERO));
        self.counters.ops += u64::from(batch.op_count());
        let (shared, last_id) =
            batch.finish(publishes, self.now.unix_ms()).expect("ingest stops well before the last id");
        self.batch = BatchBuilder::new(last_id);
        self.closed_bytes = shared.len();
        self.batch.reserve(shared.len().min(ENTRY_BYTES) * 5 / 4);
        self.progress.last_id = last_id;
        if publishes {
            // Tablets wait for the checkpoint that ends an open commit, even if no further op comes.
            (self.progress.checkpoint, self.progress.unpublished) = (last_id, !is_whole);
            self.intakes.iter_mut().for_each(|it| it.last_change.note_checkpoint());
            self.intakes.iter_mut().flat_map(|it| &mut it.since_verified).for_each(Drift::note_checkpoint);
        }

        if publishes || self.overlay.open_bytes() > 0 {
            self.last_significant = self.overlay.last_closed() + 1;
        }
        self.groups.store(|key, value| self.overlay.put(key, value));
        let mut changes = self.overlay.close_entry(self.applied());
        let has_peers = self.intakes.are_several();
        for (intake, source) in self.intakes.iter_mut().zip(self.state.sources.iter()) {
            intake.store(source.tables.source_number(), &self.progress, has_peers, &mut changes);
        }
        let mut extra = ExtraEntries::default();
        let problems = std::mem::take(&mut self.state_changed).then(|| {
            extra = self.state_writer.write(&self.state, &mut changes);
            self.state.problems()
        });
        let mut closed = ClosedEntry::from_iter(self.without_ops(extra.before, self.closed_progress.last_id));
        closed.push((shared, changes.finish().into()));
        closed.extend(self.without_ops(extra.after, last_id));
        let bytes = closed.iter().map(|(shared, voters_only)| shared.len() + voters_only.len()).sum();
        self.counters.entries += 1;
        self.counters.entry_bytes += bytes as u64;
        self.counters.checkpoints += u64::from(publishes);
        (self.closed_progress, self.closed_at) = (self.progress, self.now.instant);

        let mut waiters = std::mem::take(&mut self.awaiting_commit);
        if is_cleared {
            waiters.append(&mut self.awaiting_checkpoint);
        }
        self.window.push(InFlight {
            closed_at: self.closed_at,
            bytes,
            progress: self.progress,
            positions: self.intakes.map(|it| it.progress.position),
            counters: self.counters,
            problems,
            waiters,
        });
        self.closed.push(closed);
    }

    /// Makes entries that change only the row index, and follow `last_id` in the log.
    fn without_ops(&self, entries: Vec<Changes>, last_id: OpId) -> ClosedEntry {
        let shared =
            || BatchBuilder::new(last_id).finish(false, self.now.unix_ms()).expect("it takes no id").0;
        entries.into_iter().map(|changes| (shared(), changes.finish().into())).collect()
    }
}
