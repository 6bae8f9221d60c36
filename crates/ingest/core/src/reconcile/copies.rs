//! The reconciliations that are under way, and what they ask of the stream.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::OpId;
use bucketsync_row_index::{Key, TableId};
use bucketsync_rules::Scratch;
use bucketsync_source_api::{CommitId, Position};
use tokio::time::Instant;

use super::incomplete::Incomplete;
use super::precedence::{Precedence, PutOff, Spoiler};
use super::reconciliation::{End, Purpose, Reconciliation, ReconciliationTable, Stage};
use super::step::{ReconciliationId, Start, TableStep};
use super::trace::Trace;
use super::verify::Verification;
use crate::api::request::Responder;
use crate::rows::rules::Rules;
use crate::stop::Stop;
use crate::table::CopyReason;
use crate::writer::SourceWriter;
use crate::{CopyStatus, Refusal};

/// Repairs stop waiting behind a table that takes longer.
pub(super) const SLOW_TABLE: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LAST_PAUSE: Duration = Duration::from_secs(5);
/// A failure that may pass by itself is shown once it has come this often.
const FAILURES_IGNORED: u32 = 3;
const QUEUED_VERIFICATIONS: usize = 4;
const TABLES_SHOWN: usize = 100;

#[derive(Default)]
pub struct Copies {
    /// How many connections the reconciliations may share.
    pub(super) connections: usize,
    /// How much of the row index fits in memory.
    pub(super) records_bytes: u64,
    pub(super) rules: Arc<Rules>,
    pub(super) scratch: Scratch,
    pub(super) trace: Trace,
    /// The reconciliations whose readers the driver has yet to start.
    pub(super) unstarted: Vec<Start>,
    /// A table is in at most one reconciliation that fetches incomplete rows, a few that read tenants, and one other.
    pub(super) reconciliations: BTreeMap<ReconciliationId, Reconciliation>,
    pub(super) last_reconciliation: ReconciliationId,
    pub(super) incomplete: Incomplete,
    pub tenants: super::tenants::TenantCopies,
    pub(super) backoffs: BTreeMap<TableId, Backoff>,
    pub(super) spoilers: BTreeMap<TableId, Spoiler>,
    /// The tables whose copies wait for a changeover, since when, and why.
    pub(super) waits: BTreeMap<TableId, Wait>,
    /// How many snapshots in a row took longer than the stream would wait.
    pub(super) slow_snapshots: u32,
    /// How many fetches in a row have left readers held, because further rows had become incomplete meanwhile.
    pub(super) outrun_fetches: u32,
    /// When the first such fetch of each table ended.
    pub(super) outrun_since: BTreeMap<TableId, Instant>,
    /// Whether one has ended that the source has not been told of.
    pub(super) is_newly_outrun: bool,
    /// Until when the stream waits for such a fetch.
    pub(super) paused_until: Option<Instant>,
    pub(super) precedence: Option<Precedence>,
    /// How many reads of the catalog have begun in this session.
    pub(super) catalog_reads: u64,
    /// The last read of the catalog that has been acted on.
    pub(super) catalog_checked: u64,
    pub(super) verifications: VecDeque<Verification>,
    /// The transaction that the stream began last.
    pub(super) transaction: Option<CommitId>,
    /// How often a row has been touched.
    pub(super) touches: u64,
    /// What is left of a step for which the log had no room.
    pub(super) unfinished: Option<(ReconciliationId, TableId, TableStep)>,
    /// False if a table may [linger](crate::table::SyncedTable::lingers).
    pub(super) has_no_lingering_table: bool,
    pub(super) wants_marker: bool,
    /// The restart of the stream that a marker has been asked for.
    pub(super) awaited_restart: Option<Position>,
    pub(super) migrations_checked_at: Option<Instant>,
}

/// What failed attempts to read a table mean for the next.
pub(super) struct Backoff {
    failures: u32,
    failure: Option<String>,
    pub not_before: Instant,
    /// Whether one of them lost its snapshot to a session that waited for it.
    pub was_outlived: bool,
    pub put_off: PutOff,
    /// A need that is more urgent than this does not wait.
    pub urgency: Option<CopyReason>,
}

pub(super) struct Wait {
    pub since: Instant,
    /// Why the copy waits, once that has lasted long enough to be worth showing.
    pub why: Option<String>,
}

impl Copies {
    pub fn new(connections: usize, records_bytes: u64) -> Self {
        Self { connections, records_bytes, ..Self::default() }
    }

    /// Ends every reconciliation, since each evaluates rows by the earlier rules. Call it before any other in a session.
    pub fn use_rules(&mut self, rules: Arc<Rules>, now: Instant) {
        self.rules = rules;
        self.end_reconciliations();
        self.backoffs.values_mut().for_each(|backoff| backoff.not_before = now);
    }

    pub fn request_verification(&mut self, repair: bool, responder: Responder, now: Instant) {
        match self.verifications.len() < QUEUED_VERIFICATIONS {
            true => self.verifications.push_back(Verification::new(repair, responder, now)),
            false => _ = responder.send(Err(Refusal::busy())),
        }
    }

    /// Refuses the verifications. What the copies had left to do is in the state, for the next session.
    pub fn end_session(&mut self, reason: &str) {
        self.end_reconciliations();
        self.verifications.drain(..).for_each(|verification| verification.refuse(reason));
        *self = Self {
            trace: std::mem::take(&mut self.trace),
            ..Self::new(self.connections, self.records_bytes)
        };
    }

    /// The op id that a marker has to name before some repair can end.
    pub fn id_to_mark(&self) -> OpId {
        self.trace.wanted()
    }

    /// As [`Trace::covers`].
    pub fn is_traced(&mut self, writer: &mut SourceWriter, written: &mut Option<OpId>) -> bool {
        self.trace.covers(writer, written)
    }

    /// The source has committed a marker that names this op id.
    pub fn note_marked(&mut self, id: OpId) {
        self.trace.note_marked(id);
    }

    pub fn begin_transaction(&mut self, transaction: CommitId) {
        self.transaction = Some(transaction);
    }

    pub fn has_unfinished_step(&self) -> bool {
        self.unfinished.is_some()
    }

    /// Whether a marker is needed, to take even an idle stream past a snapshot.
    pub fn take_marker_request(&mut self) -> bool {
        std::mem::take(&mut self.wants_marker)
    }

    /// A marker with this number will be sent. It bounds each snapshot whose end is unknown.
    pub fn note_marker_requested(&mut self, number: u64) {
        for reconciliation in self.reconciliations.values_mut() {
            if let Stage::Approaching { end: end @ End::Unknown, .. } = &mut reconciliation.stage {
                *end = End::Marker(number);
            }
        }
    }

    /// The stream has brought this term's marker with this number.
    pub fn note_marker_passed(&mut self, number: u64) {
        for reconciliation in self.reconciliations.values_mut() {
            if let Stage::Approaching { end, .. } = &mut reconciliation.stage
                && matches!(*end, End::Marker(first) if first <= number)
            {
                *end = End::At(Position(0));
            }
        }
    }

    /// When there is next something to do, if nothing else happens.
    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        let reconciliations = self.reconciliations.values();
        let deadlines = reconciliations.clone().filter_map(|reconciliation| match reconciliation.stage {
            Stage::Snapshotting { until, .. } => Some(until),
            _ => None,
        });
        let slow = reconciliations.map(|reconciliation| reconciliation.advanced_at + SLOW_TABLE);
        let chances = self.backoffs.values().map(|backoff| backoff.not_before).chain(slow);
        deadlines
            .chain(self.paused_until)
            .chain(self.precedence.as_ref().map(|it| it.until))
            .chain(chances.filter(|&time| time > now))
            .min()
    }

    pub fn holds_stream(&self) -> bool {
        self.paused_until.is_some()
            || self.precedence.is_some()
            || self.reconciliations.values().any(|it| matches!(it.stage, Stage::Snapshotting { .. }))
    }

    /// As [`State::leftovers`](crate::state::State::leftovers): scratch files may name rows that have been deleted.
    pub fn leftovers(&self) -> Option<&'static str> {
        let has_files = self.reconciliations.values().any(Reconciliation::needs_files);
        has_files.then_some("tables are being compared with the source")
    }

    /// Each erasure requests an era, once it has seen no [leftovers](Self::leftovers).
    pub fn note_era_requested(&mut self) {
        for reconciliation in self.reconciliations.values_mut() {
            reconciliation.may_predate_erasure = !matches!(reconciliation.stage, Stage::Connecting)
                && reconciliation.verification().is_some_and(|it| !it.has_needed_files);
        }
    }

    /// Keeps erased rows out of scratch files. Erasures wait for the next attempt, so they cannot starve a verification.
    pub(super) fn restart_if_erased(&mut self, id: ReconciliationId) -> bool {
        let outdated =
            self.reconciliations.get_mut(&id).filter(|it| it.may_predate_erasure && it.needs_files());
        let Some(verification) = outdated.and_then(Reconciliation::verification) else { return false };
        verification.has_needed_files = true;
        self.end_reconciliation(id);
        true
    }

    /// Whether a copy has yet to read all of a table for definitions that are not served.
    pub fn is_extending(&self, writer: &SourceWriter) -> bool {
        let copies = self.reconciliations.values().filter(|it| matches!(it.purpose, Purpose::Copy));
        let mut unread = copies.flat_map(|it| &it.tables).filter(|(_, it)| it.read_before.is_none());
        unread.any(|(id, _)| {
            writer.source().tables.get(id).is_some_and(|it| it.need_urgency() == Some(CopyReason::Extend))
        })
    }

    /// Whether a copy, a move or a verification has the table.
    pub fn is_reading(&self, id: TableId) -> bool {
        self.reconciliations.values().any(|it| !it.is_refetch() && it.tables.contains_key(&id))
    }

    /// It changes whenever a reconciliation starts or ends.
    pub fn version(&self) -> (ReconciliationId, usize) {
        (self.last_reconciliation, self.reconciliations.len())
    }

    pub fn is_incomplete(&self, key: Key) -> bool {
        self.incomplete.contains(key)
    }

    /// The stream has deleted a row, or given all of its values.
    pub fn complete(&mut self, key: Key) {
        self.incomplete.take(key);
    }

    pub fn note_catalog_read_begun(&mut self) {
        self.catalog_reads += 1;
    }

    /// The read of the catalog that began last has been acted on.
    pub fn note_catalog_checked(&mut self) {
        self.catalog_checked = self.catalog_reads;
    }

    /// Whether a table waits for [`Self::note_catalog_checked`].
    pub fn awaits_catalog(&self) -> bool {
        let mut first_tables =
            self.reconciliations.values().filter_map(|reconciliation| reconciliation.tables.values().next());
        first_tables.any(|table| table.read_before > Some(self.catalog_checked))
    }

    /// Why tables have not been read, where that is worth showing.
    pub fn failures(&self) -> impl Iterator<Item = (TableId, &str)> {
        let waits = self.waits.iter().filter_map(|(&id, wait)| Some((id, wait.why.as_deref()?)));
        waits.chain(self.backoffs.iter().filter_map(|(&id, backoff)| Some((id, backoff.failure.as_deref()?))))
    }

    pub fn status(&self, now: Instant) -> Option<CopyStatus> {
        let reconciliations =
            self.reconciliations.values().filter(|reconciliation| reconciliation.is_of_tables());
        let tables = reconciliations.clone().flat_map(|reconciliation| reconciliation.tables.values());
        Some(CopyStatus {
            reason: reconciliations.clone().next()?.reason.clone(),
            tables: tables.take(TABLES_SHOWN).map(|table| table.name.to_string()).collect(),
            rows_copied: reconciliations.clone().map(|reconciliation| reconciliation.rows_copied).sum(),
            seconds_left: reconciliations.clone().filter_map(|it| it.seconds_left(now)).max(),
            stalled_seconds: reconciliations.clone().filter_map(|it| it.stalled_seconds(now)).max(),
            rows_estimated: reconciliations.map(|reconciliation| reconciliation.rows_estimated).sum(),
        })
    }

    /// The reconciliation that copies or verifies a table.
    pub(super) fn copy_of(&self, id: TableId) -> Option<(&Reconciliation, &ReconciliationTable)> {
        let mut reconciliations =
            self.reconciliations.values().filter(|reconciliation| reconciliation.is_of_tables());
        reconciliations.find_map(|reconciliation| Some((reconciliation, reconciliation.tables.get(&id)?)))
    }

    /// The reconciliation that fetches a table's incomplete rows.
    pub(super) fn refetch_of(&self, id: TableId) -> Option<&Reconciliation> {
        self.reconciliations
            .values()
            .find(|reconciliation| reconciliation.is_refetch() && reconciliation.tables.contains_key(&id))
    }

    /// Returns whether the failure is worth showing.
    pub(super) fn back_off(
        &mut self,
        now: Instant,
        id: TableId,
        urgency: Option<CopyReason>,
        stop: &Stop,
    ) -> bool {
        let (failures, was_outlived, put_off) =
            self.backoffs.get(&id).map(|it| (it.failures, it.was_outlived, it.put_off)).unwrap_or_default();
        let is_shown =
            failures >= FAILURES_IGNORED || !matches!(stop, Stop::Source(error) if error.is_transient());
        let failure = is_shown.then(|| stop.to_string());
        if failure.is_some() && self.backoffs.values().all(|backoff| backoff.failure != failure) {
            tracing::warn!(failure, "a copy has failed, and will be tried again");
        }
        // A lock is likely to go soon, and trying costs little.
        let is_locked = matches!(stop, Stop::Source(bucketsync_source_api::Error::Busy(_)));
        let pause = LAST_PAUSE.min(FIRST_PAUSE * 2u32.pow(failures.min(if is_locked { 3 } else { 16 })));
        self.backoffs.insert(
            id,
            Backoff {
                failures: failures + 1,
                failure,
                not_before: now + pause,
                was_outlived,
                put_off,
                urgency,
            },
        );
        is_shown
    }
}
