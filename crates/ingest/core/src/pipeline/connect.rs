//! What the pipeline decides between sessions, in the order in which the driver asks while it connects to the first source, which
//! keeps the cluster's record.

use bucketsync_source_api::{Cursor, ObjectId, Position, Presence, Restart};

use super::Pipeline;
use super::source::abandon_slot;
use crate::api::sources::SourceId;
use crate::clock::Now;
use crate::identity::{Evidence, LastChange, Origin, RecoveryPlan, Reservations, SlotOrigin, Timeline};
use crate::index::overlay::EntryNumber;
use crate::index::progress::SourceProgress;
use crate::recorder::{SchemaRecord, SourceFacts, ensure_config_is_current, promise};
use crate::rows::rules::Rules;
use crate::schema::masks::MaskedColumn;
use crate::state::State;
use crate::stop::Result;
use crate::table::CopyReason;
use crate::write_checkpoints::ChosenCeiling;

const REMEMBERED_SERVERS: usize = 100;

impl Pipeline {
    /// Names our slot in the source.
    pub fn history(&self) -> u64 {
        self.writer.state().identity.history
    }

    /// How many attempts to connect have failed or ended in this term.
    pub fn reconnects(&self) -> u64 {
        self.writer.counters.reconnects
    }

    /// Goes on from the count of an earlier pipeline of this term, since it ranks connections.
    pub fn resume_reconnects(&mut self, reconnects: u64) {
        self.writer.counters.reconnects = reconnects;
    }

    /// Gives the calls below the time, since none of them is an event.
    pub fn set_time(&mut self, now: Now) {
        self.writer.now = now;
    }

    /// Returns the entry with whose commit all that has been decided so far is on record.
    pub fn seal(&mut self) -> EntryNumber {
        self.writer.seal()
    }

    /// Where the server stands in our history. Fails if it is not known to be our source, or lacks the
    /// [last published change](Self::last_change), of which it has shown `presence`.
    pub fn judge_source(
        &mut self,
        facts: &SourceFacts,
        presence: &Presence,
        judge: impl FnOnce(&Evidence) -> Result<u64, String>,
    ) -> Result<Origin> {
        let (last_change, mut is_missed) = (self.writer.intakes.first().last_change.clone(), false);
        let is_cold_start = self.is_cold_start();
        let origin = self.cluster.recorder.judge_source(&mut self.writer, facts, |evidence| {
            let epoch = judge(evidence)?;
            // These disks are old, and a later leader has accepted this very server. A higher epoch alone does not show that: a
            // backup from a branch that was given up can have one too.
            let is_later = |it: Origin| it.epoch > evidence.known.epoch && it.database == facts.database;
            let is_accepted = is_cold_start && evidence.recorded.is_some_and(is_later);
            let objection = last_change.objection(presence, evidence).filter(|_| !is_accepted);
            is_missed = objection.is_some();
            objection.map_or(Ok(epoch), Err)
        });
        // The problem that is reported, or withdrawn, makes the entry that stores this.
        let is_adopted = self.cluster.recorder.has_adopted(facts.database);
        match (&origin, presence) {
            (Err(_), _) => self.writer.intakes.first_mut().last_change.was_missed |= is_missed,
            (Ok(_), Presence::Present | Presence::Unknown) if !is_adopted => {
                self.writer.intakes.first_mut().last_change.was_missed = false
            }
            (Ok(_), _) => self.writer.intakes.first_mut().last_change = LastChange::default(),
        }
        let accepted = crate::Accepted { instance: facts.instance.clone(), is_adopted };
        self.status.update(|status| status.accepted = origin.is_ok().then_some(accepted));
        origin
    }

    /// We have the right to read the source. After a cold start, nodes serve once the stream has caught up.
    pub fn note_claim_held(&mut self) {
        self.status.update(|status| status.accepted.iter_mut().for_each(|it| it.is_adopted = false));
        if !self.cluster.recorder.is_serving(&self.writer) {
            self.sources.first_mut().markers.await_catch_up();
        }
    }

    /// Another cluster reads the source, so our nodes must stop serving.
    pub fn note_claim_taken(&mut self) {
        self.cluster.recorder.stop_serving(&mut self.writer);
    }

    /// The log must commit what this writes, and then the source the plan's reservations, before [`Self::succeed`].
    pub fn plan_recovery(&mut self, facts: &SourceFacts, origin: Origin) -> Result<RecoveryPlan> {
        self.cluster.recorder.plan_recovery(&mut self.writer, facts, origin)
    }

    /// Moves past all that the log may have lost.
    pub fn succeed(&mut self, recovery: RecoveryPlan) {
        let (state, now) = (self.writer.state_mut(), recovery.reservations.origin);
        if let Some(then) =
            state.identity.recorded.reservations.as_ref().filter(|it| it.origin.epoch != now.epoch)
        {
            let source = state.sources.first_mut();
            source.schema.note_break(&mut source.tables, then.origin.database, now.database);
        }
        if let Some(reason) = self.cluster.recorder.succeed(&mut self.writer, recovery) {
            abandon_slot(&mut self.writer.of(SourceId::FIRST), self.cluster.deploys.rules(), reason);
        }
    }

    /// Takes the record's ceiling of write checkpoints. Returns a higher one if the record must have that first.
    pub fn take_up_write_ceiling(&mut self, found: u64) -> Result<Option<u64>> {
        self.cluster.write_checkpoints.take_up(
            &self.writer,
            found,
            self.cluster.recorder.is_serving(&self.writer),
        )
    }

    pub fn note_chosen_ceiling(&mut self, recorded: ChosenCeiling) {
        self.cluster
            .write_checkpoints
            .chosen
            .note_recorded(recorded)
            .for_each(|pending| self.sources.first_mut().markers.await_write(pending));
    }

    pub fn note_write_ceiling(&mut self, ceiling: u64) {
        self.cluster.write_checkpoints.note_raised(ceiling);
    }

    pub fn take_up_schema(&mut self, recorded: (SchemaRecord, Vec<MaskedColumn>)) {
        self.sources.first_mut().schema.take_up(&mut self.writer.of(SourceId::FIRST), recorded);
    }

    pub fn take_up_revocations(&mut self, recorded: bucketsync_model::Revocations) -> Result {
        self.cluster.revoker.take_up(&mut self.writer, recorded)
    }

    pub fn note_kept_marker(&mut self, content: &[u8]) {
        super::markers::note_kept(&mut self.writer.of(SourceId::FIRST), content);
    }

    /// Fails while the source's record names a deploy that the log has lost.
    pub fn ensure_config_is_current(&mut self) -> Result {
        ensure_config_is_current(&mut self.writer)
    }

    /// The slot is gone, and no other is to be made.
    pub fn note_teardown(&mut self) {
        self.writer.state_mut().identity.torn_down = Some(self.cluster.recorder.incarnation());
        abandon_slot(
            &mut self.writer.of(SourceId::FIRST),
            self.cluster.deploys.rules(),
            "replication was torn down",
        );
        self.writer.intakes.first_mut().last_change = LastChange::default();
    }

    /// The name of our slot is taken by another database's, so the history that names it goes on under a new number.
    pub fn rename_slot(&mut self, database: ObjectId) {
        let history = &mut self.writer.state_mut().identity.history;
        *history = xxhash_rust::xxh3::xxh3_64_with_seed(&database.to_le_bytes(), *history);
    }

    /// Whether no leader has taken up the source since the voters last started together.
    pub fn is_cold_start(&self) -> bool {
        let logged = self.state().identity.recorded.reservations.as_ref();
        logged.is_none_or(|logged| logged.incarnation != self.cluster.recorder.incarnation())
    }

    pub fn rules(&self) -> &Rules {
        self.cluster.deploys.rules()
    }

    pub fn state(&self) -> &State {
        self.writer.state()
    }

    pub fn last_change(&self) -> &LastChange {
        &self.writer.intakes.first().last_change
    }

    /// Where the stream has to resume.
    pub fn resume_point(&self) -> (SourceProgress, Option<&Cursor>) {
        let intake = self.writer.intakes.first();
        (intake.progress, intake.cursor.as_ref())
    }

    /// The stream starts afresh here: from a new slot, or from a cursor.
    pub fn note_start(&mut self, position: Position, slot: Option<SlotOrigin>, cursor: Option<Cursor>) {
        self.cluster.recorder.note_new_slot(&mut self.writer);
        self.writer.state_mut().sources.first_mut().slot = slot;
        let intake = self.writer.intakes.first_mut();
        (intake.progress.position, intake.cursor) = (position, cursor);
    }

    /// This server of the source is read from now on.
    pub fn note_server(&mut self, server: String) {
        if self.state().sources.first().servers.last() != Some(&server) {
            // A replica may have skipped a transaction, which leaves no other sign.
            if !self.state().sources.first().servers.is_empty() {
                for (_, table) in self
                    .writer
                    .state_mut()
                    .sources
                    .first_mut()
                    .tables
                    .iter_mut()
                    .filter(|(_, it)| it.need.is_none())
                {
                    table.require(CopyReason::Check, "another server of the source is being read");
                }
            }
            let servers = &mut self.writer.state_mut().sources.first_mut().servers;
            servers.retain(|it| *it != server);
            servers.push(server);
            servers.drain(..servers.len().saturating_sub(REMEMBERED_SERVERS));
        }
    }

    /// Has every table compared. That is in the log no later than the first cursor of the server's new run.
    pub fn note_restart(&mut self, restart: Restart) {
        for (_, table) in self.writer.state_mut().sources.first_mut().tables.iter_mut() {
            match restart {
                Restart::Durable => table.require(CopyReason::Check, "the source has restarted"),
                Restart::Lossy => table.require(
                    self.cluster.deploys.rules().urgency_of_fault(table),
                    "the source has restarted, and its settings let a crash lose commits",
                ),
            }
        }
    }

    /// This timeline is proven to continue the one that the log was read from.
    pub fn note_timeline(&mut self, timeline: Timeline) {
        if let Some(origin) = self.state().sources.first().slot.filter(|origin| origin.timeline != timeline) {
            self.writer.state_mut().sources.first_mut().slot = Some(SlotOrigin { timeline, ..origin });
        }
    }

    /// For a source that keeps no record: logs what would have been written there, and returns that.
    pub fn promise(&mut self, marks: Reservations) -> Reservations {
        promise(&mut self.writer, marks)
    }

    /// The stream is known to continue the log, or starts from a new slot.
    pub fn note_continuity(&mut self) {
        self.cluster.recorder.note_continuity(&mut self.writer);
    }

    /// The source has been rolled back. If its ceiling may have been too, returns the reservations that the source has, and
    /// those that it must have before [`Self::note_doubt`].
    pub fn plan_doubt(&self) -> Option<(Reservations, Reservations)> {
        self.cluster.recorder.plan_doubt(&self.writer)
    }

    pub fn note_doubt(&mut self, marks: Reservations) {
        self.cluster.recorder.note_doubt(&mut self.writer, marks);
    }
}
