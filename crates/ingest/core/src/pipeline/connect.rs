//! What the pipeline decides between a source's sessions, in the order in which the driver asks while it connects.
//!
//! The first source keeps the cluster's record: its op ids, its deploys and its revocations. Any other has a record too, which
//! serves only to recognize it. So the others are read only once the first has shown that this cluster is the owner.

use bucketsync_source_api::{Cursor, ObjectId, Position, Presence, Restart};

use super::Pipeline;
use super::source::{SourcePipeline, abandon_slot};
use crate::ProblemKind;
use crate::api::sources::SourceId;
use crate::identity::{
    LastChange, Origin, Recorded, RecoveryPlan, Reservations, SlotOrigin, SourceFacts, Timeline, judge,
};
use crate::index::progress::SourceProgress;
use crate::recorder::{SchemaRecord, await_operator, ensure_config_is_current, promise};
use crate::rows::rules::Rules;
use crate::schema::masks::MaskedColumn;
use crate::schema::tables::Tables;
use crate::stop::{Result, Stop};
use crate::table::CopyReason;
use crate::write_checkpoints::ChosenCeiling;
use crate::writer::SourceWriter;

const REMEMBERED_SERVERS: usize = 100;

/// What the log knows of a source at one moment. Only that source's own connect changes it.
pub struct Known {
    /// Names our slot in the source.
    pub dataset: u64,
    pub recorded: Recorded,
    pub slot: Option<SlotOrigin>,
    pub servers: Vec<String>,
    /// Where the stream has to resume.
    pub progress: SourceProgress,
    pub cursor: Option<Cursor>,
    pub last_change: LastChange,
    /// Whether no leader has taken up the source since the voters last started together.
    pub is_cold_start: bool,
    /// Whether another source has one of its tags.
    pub is_shard: bool,
    /// Whether it keeps the cluster's record.
    pub is_first: bool,
}

/// The pipeline, as it is lent to the code that connects to one source.
pub struct Connecting<'p> {
    pipeline: &'p mut Pipeline,
    id: SourceId,
}

impl Pipeline {
    pub fn connecting(&mut self, id: SourceId) -> Connecting<'_> {
        Connecting { pipeline: self, id }
    }
}

impl Connecting<'_> {
    fn writer(&mut self) -> SourceWriter<'_> {
        self.pipeline.writer.of(self.id)
    }

    fn source(&mut self) -> &mut SourcePipeline {
        &mut self.pipeline.sources[self.id]
    }

    pub fn known(&self) -> Known {
        let (state, intake) = (self.pipeline.writer.state(), &self.pipeline.writer.intakes[self.id]);
        let (source, recorded) = (&state.sources[self.id], state.recorded(self.id));
        let incarnation = self.pipeline.cluster.recorder.incarnation();
        Known {
            is_shard: state
                .sources
                .ids()
                .any(|it| it != self.id && !state.sources[it].tags.is_disjoint(&source.tags)),
            is_first: self.id == SourceId::FIRST,
            dataset: state.dataset(self.id),
            recorded: recorded.clone(),
            slot: source.slot,
            servers: source.servers.clone(),
            progress: intake.progress,
            cursor: intake.cursor.clone(),
            last_change: intake.last_change.clone(),
            is_cold_start: recorded.reservations.as_ref().is_none_or(|it| it.incarnation != incarnation),
        }
    }

    pub fn rules(&self) -> &Rules {
        self.pipeline.cluster.deploys.rules_of(self.id)
    }

    pub fn tables(&self) -> &Tables {
        &self.pipeline.writer.state().sources[self.id].tables
    }

    /// Whether there is a config to connect for, and the source may be read. Fails if an operator has to act first.
    pub fn is_ready(&self) -> Result<bool> {
        match self.id {
            SourceId::FIRST => self.pipeline.is_ready_to_connect(),
            id if self.pipeline.writer.intakes[id].is_leaving => Err(super::removal::leaving()),
            _ => Ok(self.pipeline.is_owner),
        }
    }

    /// Where the server stands in our history. Fails if it is not known to be our source, or lacks the
    /// [last published change](Known::last_change), of which it has shown `presence`.
    pub fn judge_source(&mut self, facts: &SourceFacts, presence: &Presence) -> Result<Origin> {
        self.ensure_is_no_duplicate(facts)?;
        let Known { mut last_change, is_cold_start, recorded, .. } = self.known();
        let SourcePipeline { vetting, down_since, .. } = &self.pipeline.sources[self.id];
        let unread_for =
            down_since.filter(|_| vetting.has_followed).map(|it| self.pipeline.writer.now.instant - it);
        let (mut is_overruled, mut has_lost_epoch) = (false, false);
        let ceiling = |it: &Option<Reservations>| it.as_ref().map(|it| it.id_ceiling);
        let has_later_ids = ceiling(&facts.reservations) >= ceiling(&recorded.reservations);
        let (writer, vetting) =
            (&mut self.pipeline.writer.of(self.id), &mut self.pipeline.sources[self.id].vetting);
        let origin = vetting.judge_source(writer, facts, unread_for, |evidence| {
            let epoch = judge(facts, evidence)?;
            has_lost_epoch =
                is_cold_start && evidence.recorded.is_some_and(|it| it.epoch > evidence.known.epoch);
            // These disks are old, and an operator has since adopted this very server. That a later leader has accepted it is not
            // enough, since its disks may have been older still. Nor does the epoch alone show the order: a backup from a branch that
            // was given up can have a higher one. But op ids go on rising from one branch to the next.
            let is_later =
                |it: Origin| it.adopted > Some(evidence.known.epoch) && it.database == facts.database;
            let is_accepted = is_cold_start && has_later_ids && evidence.recorded.is_some_and(is_later);
            let objection = last_change.weigh(presence, evidence);
            is_overruled = objection.is_some() && is_accepted;
            objection.filter(|_| !is_accepted).map_or(Ok(epoch), Err)
        });
        vetting.has_lost_epoch = has_lost_epoch;
        // The problem that is reported, or withdrawn, makes the entry that stores this.
        let (is_adopted, intake) = (vetting.has_adopted(facts), writer.intake_mut());
        last_change.was_missed &= origin.is_err();
        let is_given_up = origin.is_ok() && (is_adopted || is_overruled);
        intake.last_change = if is_given_up { LastChange::default() } else { last_change };
        tracing::debug!(?presence, is_accepted = origin.is_ok(), "has the source the last published change?");
        let accepted = crate::Accepted { instance: facts.instance.clone(), is_adopted };
        intake.status.update(|status| status.accepted = origin.is_ok().then_some(accepted));
        origin
    }

    /// No operator's word can make one database two sources.
    fn ensure_is_no_duplicate(&mut self, facts: &SourceFacts) -> Result {
        let Pipeline { sources, writer, .. } = &mut *self.pipeline;
        let is_duplicate =
            |&id: &SourceId| id != self.id && sources[id].vetting.instance.as_ref() == Some(&facts.instance);
        let Some(duplicate) = sources.ids().find(is_duplicate) else { return Ok(()) };
        let problem = format!(
            "{} is the database of source `{}`. List each database once in service.yaml, with several tags if it needs them",
            facts.address,
            writer.state().sources[duplicate].name
        );
        Err(await_operator(&mut writer.of(self.id), problem))
    }

    /// We have the right to read the first source. After a cold start, nodes serve once every stream has caught up.
    pub fn note_claim_held(&mut self) {
        let Pipeline { writer, cluster, meeting, .. } = &mut *self.pipeline;
        let status = &writer.intakes.first().status;
        status.update(|status| status.accepted.iter_mut().for_each(|it| it.is_adopted = false));
        if !cluster.recorder.is_serving(writer) {
            meeting.await_catch_up();
        }
    }

    /// Another cluster reads the first source, so our nodes must stop serving.
    pub fn note_claim_taken(&mut self) {
        self.pipeline.cluster.recorder.stop_serving(&mut self.pipeline.writer);
    }

    /// The log must commit what this writes, and then the source the plan's reservations, before [`Self::succeed`].
    pub fn plan_recovery(&mut self, facts: &SourceFacts, origin: Origin) -> Result<RecoveryPlan> {
        let Pipeline { writer, cluster, .. } = &mut *self.pipeline;
        let found = facts.reservations.as_ref().map(|it| it.roster.clone()).unwrap_or_default();
        writer.state_mut().take_up_roster(&found);
        for id in writer.intakes.other_ids() {
            if writer.state().sources[id].is_leaving
                && !std::mem::replace(&mut writer.intakes[id].is_leaving, true)
            {
                cluster.deploys.give_up_standbys(writer);
            }
        }
        cluster.recorder.plan_recovery(writer, facts, origin)
    }

    /// Moves past all that the log may have lost.
    pub fn succeed(&mut self, recovery: RecoveryPlan) {
        let origin = recovery.reservations.origin;
        let earlier = self.note_move(origin);
        self.pipeline.cluster.recorder.succeed(&mut self.pipeline.writer, recovery);
        self.note_taken_up(earlier, origin);
    }

    /// Whether the first source shows at this moment that this cluster is the owner, so that it may take the others from any reader.
    pub fn is_proven_owner(&self) -> bool {
        self.pipeline.sources.first().session.is_some()
    }

    /// Whether the record that has been found in another source is a copy of the first source's.
    pub fn is_copy_of_first(&self, found: Option<&Reservations>) -> bool {
        found.is_some_and(|it| it.dataset == self.pipeline.writer.state().identity.dataset)
    }

    /// Asks for a source other than the first to be put in the record's roster, unless it has been read. Returns whether it may be read.
    pub fn enlist(&mut self) -> bool {
        let Pipeline { writer, cluster, .. } = &mut *self.pipeline;
        let (state, source) = (writer.state(), &writer.state().sources[self.id]);
        let roster = &state.identity.recorded.logged_reservations().roster;
        let is_listed = source.has_been_read() || roster.added.contains(&source.name);
        if !is_listed && !source.is_enlisted {
            writer.state_mut().sources[self.id].is_enlisted = true;
            cluster.recorder.note_roster(writer);
        }
        is_listed
    }

    /// The reservations that a source other than the first must have before [`Self::join`].
    pub fn plan_join(&mut self, facts: &SourceFacts, origin: Origin) -> Result<Reservations> {
        let incarnation = self.pipeline.cluster.recorder.incarnation();
        if facts.reservations.as_ref().is_some_and(|it| it.incarnation != incarnation)
            && !self.is_proven_owner()
        {
            return Err(Stop::Blocked(
                "another start of the cluster has read it, and only the first source can tell which is the later".into(),
            ));
        }
        let (state, id) = (self.pipeline.writer.state(), self.id);
        let copies = state.recorded(id).reservations.iter().chain(&facts.reservations);
        Ok(Reservations {
            serial: copies.map(|it| it.serial).max().unwrap_or(0),
            dataset: state.dataset(id),
            origin,
            server_started_us: facts.run.unwrap_or(0),
            roster: Default::default(),
            ..state.identity.recorded.logged_reservations().clone()
        })
    }

    /// As [`Self::succeed`], for a source other than the first.
    pub fn join(&mut self, reservations: Reservations) {
        let origin = reservations.origin;
        let earlier = self.note_move(origin);
        self.writer().recorded_mut().reservations = Some(reservations);
        self.note_taken_up(earlier, origin);
    }

    /// Returns the origin that the log has had so far.
    fn note_move(&mut self, now: Origin) -> Option<Origin> {
        let mut writer = self.writer();
        let earlier = writer.recorded().reservations.as_ref().map(|it| it.origin);
        if let Some(then) = earlier.filter(|it| it.epoch != now.epoch) {
            let source = writer.source_mut();
            source.schema.note_break(&mut source.tables, then.database, now.database);
        }
        earlier
    }

    fn note_taken_up(&mut self, earlier: Option<Origin>, origin: Origin) {
        let Pipeline { writer, cluster, sources, .. } = &mut *self.pipeline;
        let writer = &mut writer.of(self.id);
        sources[self.id].follow_ups.begin_session(writer.recorded().logged_reservations());
        if let Some(reason) = sources[self.id].vetting.note_taken_up(writer, earlier, origin) {
            abandon_slot(writer, cluster.deploys.rules_of(self.id), reason);
        }
    }

    /// Takes the record's ceiling of write checkpoints. Returns a higher one if the record must have that first.
    pub fn take_up_write_ceiling(&mut self, found: u64) -> Result<Option<u64>> {
        let Pipeline { writer, cluster, .. } = &mut *self.pipeline;
        cluster.write_checkpoints.take_up(writer, found, cluster.recorder.is_serving(writer))
    }

    pub fn note_chosen_ceiling(&mut self, recorded: ChosenCeiling) {
        let Pipeline { sources, cluster, .. } = &mut *self.pipeline;
        let released = cluster.write_checkpoints.chosen.note_recorded(recorded);
        released.for_each(|pending| sources.first_mut().markers.await_write(pending));
    }

    pub fn note_write_ceiling(&mut self, ceiling: u64) {
        self.pipeline.cluster.write_checkpoints.note_raised(ceiling);
    }

    pub fn take_up_schema(&mut self, recorded: (SchemaRecord, Vec<MaskedColumn>)) {
        self.pipeline.sources[self.id].schema.take_up(&mut self.pipeline.writer.of(self.id), recorded);
    }

    pub fn take_up_revocations(&mut self, recorded: bucketsync_model::Revocations) -> Result {
        self.pipeline.cluster.revoker.take_up(&mut self.pipeline.writer, recorded)
    }

    pub fn note_kept_marker(&mut self, content: &[u8]) {
        super::markers::note_kept(&mut self.writer(), content);
    }

    /// Fails while the cluster's record names a deploy or a source that the log has lost. Otherwise nothing is wrong with the source's identity.
    pub fn ensure_config_is_current(&mut self) -> Result {
        if self.id == SourceId::FIRST {
            if let Some(lost) = self.pipeline.writer.state().lost_sources.first() {
                let problem = format!(
                    "source `{lost}` has been added, and these nodes have lost it, as after a restore. Nobody is served until you \
                     list it in service.yaml and restart the voters, or run `bucketsync sources remove {lost} --yes`"
                );
                return Err(await_operator(&mut self.writer(), problem));
            }
            return ensure_config_is_current(&mut self.pipeline.writer);
        }
        self.writer().report(ProblemKind::SourceIdentity, None);
        Ok(())
    }

    /// The slot is gone, and no other is to be made.
    pub fn note_teardown(&mut self) {
        let Pipeline { writer, cluster, .. } = &mut *self.pipeline;
        let writer = &mut writer.of(self.id);
        writer.state_mut().identity.torn_down = Some(cluster.recorder.incarnation());
        abandon_slot(writer, cluster.deploys.rules_of(self.id), "replication was torn down");
        writer.intake_mut().last_change = LastChange::default();
        writer.intake().status.retention(None);
        writer.intake().status.update(|status| status.slot = None);
    }

    /// The name of our slot is taken by another database's, so the dataset that names it goes on under a new number.
    pub fn rename_slot(&mut self, database: ObjectId) {
        let dataset = self.pipeline.writer.state_mut().dataset_mut(self.id);
        *dataset = xxhash_rust::xxh3::xxh3_64_with_seed(&database.to_le_bytes(), *dataset);
    }

    /// The stream starts afresh here: from a new slot, or from a cursor.
    pub fn note_start(&mut self, position: Position, slot: Option<SlotOrigin>, cursor: Option<Cursor>) {
        // No lost log can have had commits of a source that has just been added.
        if self.id == SourceId::FIRST || !self.source().vetting.is_newcomer {
            self.pipeline.cluster.recorder.note_new_slot(&mut self.pipeline.writer);
        } else {
            self.writer().intake_mut().is_newcomer = true;
        }
        let mut writer = self.writer();
        writer.source_mut().slot = slot;
        let intake = writer.intake_mut();
        (intake.progress.position, intake.cursor) = (position, cursor);
    }

    /// This server of the source is read from now on.
    pub fn note_server(&mut self, server: String) {
        let mut writer = self.writer();
        if writer.source().servers.last() == Some(&server) {
            return;
        }
        let source = writer.source_mut();
        // A replica may have skipped a transaction, which leaves no other sign.
        if !source.servers.is_empty() {
            let reason = "another server of the source is being read";
            source.tables.require(CopyReason::Check, reason, |table| table.need.is_none());
        }
        let servers = &mut source.servers;
        servers.retain(|it| *it != server);
        servers.push(server);
        servers.drain(..servers.len().saturating_sub(REMEMBERED_SERVERS));
    }

    /// Has every table compared. That is in the log no later than the first cursor of the server's new run.
    pub fn note_restart(&mut self, restart: Restart) {
        let Pipeline { writer, cluster, .. } = &mut *self.pipeline;
        for (_, table) in writer.state_mut().sources[self.id].tables.iter_mut() {
            match restart {
                Restart::Durable => table.require(CopyReason::Check, "the source has restarted"),
                Restart::Lossy => table.require(
                    cluster.deploys.rules_of(self.id).urgency_of_fault(table),
                    "the source has restarted, and its settings let a crash lose commits",
                ),
            }
        }
    }

    /// This timeline is proven to continue the one that the log was read from.
    pub fn note_timeline(&mut self, timeline: Timeline) {
        let mut writer = self.writer();
        if let Some(origin) = writer.source().slot.filter(|origin| origin.timeline != timeline) {
            writer.source_mut().slot = Some(SlotOrigin { timeline, ..origin });
        }
    }

    /// For a source that keeps no record: logs what would have been written there, and returns that.
    pub fn promise(&mut self, marks: Reservations) -> Reservations {
        promise(&mut self.writer(), marks)
    }

    /// The stream is known to continue the log, or starts from a new slot.
    pub fn note_continuity(&mut self) {
        let Pipeline { writer, cluster, sources, .. } = &mut *self.pipeline;
        if self.id == SourceId::FIRST {
            cluster.recorder.note_continuity(writer);
        }
        sources[self.id].vetting.has_followed = true;
        sources[self.id].vetting.remember_address(&mut writer.of(self.id));
    }

    /// The source has been rolled back. If the ceiling of op ids may have been too, returns the reservations that the source has, and
    /// those that it must have before [`Self::note_doubt`].
    pub fn plan_doubt(&self) -> Option<(Reservations, Reservations)> {
        let Pipeline { writer, cluster, .. } = &*self.pipeline;
        cluster.recorder.plan_doubt(writer).filter(|_| self.id == SourceId::FIRST)
    }

    pub fn note_doubt(&mut self, marks: Reservations) {
        self.pipeline.cluster.recorder.note_doubt(&mut self.pipeline.writer, marks);
    }
}
