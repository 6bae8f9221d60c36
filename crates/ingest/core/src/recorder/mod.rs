//! Keeps the source's copy of the reservations ahead of the log's, and carries out what follows from the two.

mod branches;
mod eras;
mod follow_ups;
mod schema;
mod vetting;

use bucketsync_model::{AncestryEntry, Branch, Event, OpId, fenced_incarnation};

use self::branches::Branches;
pub use self::branches::assume_loss;
use self::eras::{Eras, ensure_ids_are_left};
pub use self::follow_ups::FollowUps;
pub use self::schema::{SchemaRecord, SchemaRecorder};
pub use self::vetting::{Vetting, await_operator};
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::identity::{ConfigMark, Origin, RecoveryPlan, Reservations, SourceFacts, Successor};
use crate::index::overlay::EntryNumber;
use crate::stop::Result;
use crate::writer::{SourceWriter, Writer};
use crate::{Options, ProblemKind};

/// The cluster's field of the record.
pub const OWNER_FIELD: &str = "owner";

/// Asks the driver to replace the source's copy of the reservations, if that is as `expected`.
pub struct ReservationWrite {
    pub expected: Reservations,
    pub marks: Reservations,
}

/// What one term knows about the record, beyond the replicated state.
pub struct Recorder {
    incarnation: u64,
    is_new_term: bool,
    /// The version of the newest config, and whether it was active, when the record last described it.
    recorded_config: Option<(u64, bool)>,
    /// Reservations with a new config's mark, and the entry that must be committed before they are written.
    next_config: Option<(Reservations, EntryNumber)>,
    /// Whether a write of the reservations is under way. Each is based on the last, so there is one at a time.
    is_writing: bool,
    /// Where the source keeps no record, a write goes to the log. This is the entry that has it.
    keeps_record: bool,
    promised_in: Option<EntryNumber>,
    /// The entry with a roster that the record lacks.
    roster_in: Option<EntryNumber>,
    unsent: Option<Box<ReservationWrite>>,
    eras: Eras,
    branches: Branches,
}

impl Recorder {
    /// `branch` must be random.
    pub fn new(incarnation: u64, branch: Branch, options: &Options) -> Self {
        Self {
            incarnation,
            is_new_term: true,
            recorded_config: None,
            next_config: None,
            is_writing: false,
            keeps_record: true,
            promised_in: None,
            roster_in: None,
            unsent: None,
            eras: Eras::new(options.era_length, options.first_reservation),
            branches: Branches::new(branch),
        }
    }

    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Whether this incarnation has caught up with the source, so that its nodes serve.
    pub fn is_serving(&self, writer: &Writer) -> bool {
        writer.state().identity.confirmed_incarnation == Some(self.incarnation)
    }

    /// Lets the nodes serve. The stream must have passed every marker of an earlier incarnation.
    pub fn start_serving(&self, writer: &mut Writer) {
        let state = writer.state_mut();
        state.identity.confirmed_incarnation = Some(self.incarnation);
        let lost_before = state.identity.recorded.loss.decide();
        let needs_bookmarks = state.identity.recorded.logged_reservations().doubts > 0;
        let proven = state.identity.recorded.lost_stretches.take_proven();
        if proven.iter().any(|it| matches!(it, AncestryEntry::PartialReplay(..))) {
            tracing::info!(
                "some lost changes cannot be read again as they were made, so tablets that had those download the streams concerned again"
            );
        } else if !proven.is_empty() {
            tracing::info!(
                "the lost changes have been read again, so tablets keep the buckets that had none"
            );
        }
        proven.into_iter().for_each(|it| writer.extend_ancestry(it));
        let incarnation =
            if needs_bookmarks { fenced_incarnation(self.incarnation) } else { self.incarnation };
        writer.event(Event::ConfirmIncarnation { incarnation, lost_before });
    }

    /// Nodes serve only while the log names their own incarnation as current, so naming another stops them all. That
    /// takes no checkpoint, so it works inside a transaction or a repair too.
    pub fn stop_serving(&self, writer: &mut Writer) {
        if self.is_serving(writer) {
            writer.state_mut().identity.confirmed_incarnation = None;
            writer.event(Event::ConfirmIncarnation { incarnation: !self.incarnation, lost_before: None });
            writer.close_entry();
        }
    }

    /// The stream starts from a new slot, so it cannot show what came after the log.
    pub fn note_new_slot(&self, writer: &mut Writer) {
        if writer.state().identity.recorded.loss.is_undecided() {
            assume_loss(writer);
        }
    }

    /// A marker in the stream says that a log of this dataset has committed this id.
    pub fn note_marker(&self, writer: &mut Writer, dataset: u64, id: OpId) {
        if dataset == writer.state().identity.dataset && writer.state().identity.recorded.loss.is_shown_by(id)
        {
            assume_loss(writer);
        }
    }

    /// The log must commit what this writes, and then the source the plan's reservations, before [`Self::succeed`].
    pub fn plan_recovery(
        &mut self,
        writer: &mut Writer,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result<RecoveryPlan> {
        self.keeps_record = facts.keeps_record;
        let state = writer.state();
        let logged = state.identity.recorded.reservations.as_ref();
        let leader = Successor {
            dataset: state.identity.dataset,
            incarnation: self.incarnation,
            origin,
            server_started_us: facts.run,
            logged,
            configs: &state.configs,
            roster: state.roster(),
            known_config: state.identity.recorded.known_config,
            required_config: state.identity.recorded.required_config,
            early_deploy: state
                .identity
                .recorded
                .early_deploy
                .filter(|it| it.incarnation == self.incarnation)
                .map(|it| it.hash),
            last_id: writer.progress.last_id,
            era_opened_ms: state.identity.era_opened_ms,
            eras_paid_ms: state.identity.eras_paid_ms,
            is_founder: logged.is_none() && state.identity.era_opened_ms == 0,
            may_lack_tags: state.identity.recorded.loss.may_lack_tags(writer.progress.last_id),
            is_slot_ahead: state.sources.first().slot.is_some_and(|slot| {
                facts.acknowledged > Some(writer.intakes.first().progress.position)
                    || !facts.has_our_slot && Some(slot.timeline) == facts.database.timeline()
            }),
            is_unproven: state.identity.recorded.is_unproven,
            seems_restored: facts.seems_restored,
            is_new_term: self.is_new_term,
            era_mark: facts.era_mark,
            now_ms: writer.now.unix_ms(),
            era_length: self.eras.length(),
        };
        let recovery = leader.succeed(facts.reservations.as_ref());
        ensure_ids_are_left(recovery.next_id)?;
        // It goes by what is found first, since the plan's reservations will be of this dataset.
        if let Some(found) = &facts.reservations
            && recovery.is_founding
            && found.dataset != recovery.reservations.dataset
            && found.config != ConfigMark::default()
        {
            writer.state_mut().configs.note_predecessor(found.config.id, found.config.is_active);
        } else if recovery
            .required_config
            .is_some_and(|it| Some(it) != state.identity.recorded.required_config)
            && !recovery.reservations.config.is_of(state.configs.active.as_ref())
        {
            // Any other mark stands for deploys that the source has lost too.
            let lost = recovery.reservations.config;
            let is_known = facts.reservations.as_ref().is_some_and(|it| it.config == lost && lost.is_active);
            writer.state_mut().configs.note_predecessor(lost.id, is_known);
        }
        let known = writer.state().identity.recorded.known_config;
        if !recovery.is_founding && known.is_some_and(|it| it.version < recovery.reservations.config.version)
        {
            writer.state_mut().configs.files.forget_file_deploy();
        }
        account_for(writer, recovery.reservations.config, recovery.required_config);
        Ok(recovery)
    }

    /// Moves past all that the log may have lost, and logs the plan's reservations.
    pub fn succeed(
        &mut self,
        writer: &mut Writer,
        RecoveryPlan { reservations, next_id, eras_paid_ms, doubted_after, is_founding, .. }: RecoveryPlan,
    ) {
        let logged = writer.state().identity.recorded.reservations.as_ref();
        let is_cold_start = logged.is_none_or(|logged| logged.incarnation != self.incarnation);
        let lost = logged.map(|logged| logged.incarnation).zip(writer.progress.rolling_sum);
        // The log's copy says that all of this was done, so none of it may go into a later entry.
        let last_id = writer.progress.last_id;
        self.is_new_term = false;
        if next_id > last_id {
            writer.skip_to(next_id);
        }
        if is_cold_start && !is_founding {
            let next_id = writer.progress.last_id;
            let recorded = &mut writer.state_mut().identity.recorded;
            recorded.loss.note_cold_start(last_id, next_id);
            if let Some((incarnation, rolling_sum)) = lost {
                recorded.lost_stretches.note_cold_start(incarnation, rolling_sum.committed, last_id, next_id);
            }
        }
        let state = writer.state_mut();
        state.configs.files.note_earlier(&reservations.files);
        state.identity.era_opened_ms = reservations.era_opened_ms;
        state.identity.recorded.log_reservations(reservations);
        (state.identity.eras_paid_ms, state.identity.recorded.early_deploy) = (eras_paid_ms, None);
        state.identity.recorded.is_unproven =
            (state.identity.recorded.is_unproven || is_cold_start) && doubted_after.is_none();
        state.identity.recorded.loss.note_tagging(next_id.max(last_id));
        if is_founding {
            state.identity.recorded.loss.note_founding();
        }
        if is_cold_start && !self.is_serving(writer) {
            self.branches.fork(writer, self.incarnation, last_id, is_founding);
        }
        if let Some(after) = doubted_after {
            self.branches.doubt(writer, after);
        }
    }

    /// The stream is known to continue the log, or starts from a new slot.
    pub fn note_continuity(&mut self, writer: &mut Writer) {
        if writer.state().identity.recorded.is_unproven {
            writer.state_mut().identity.recorded.is_unproven = false;
        }
    }

    /// The source has been rolled back. If its ceiling may have been too, returns the reservations that it has and those
    /// that it must have before [`Self::note_doubt`].
    pub fn plan_doubt(&self, writer: &Writer) -> Option<(Reservations, Reservations)> {
        let logged = writer.state().identity.recorded.logged_reservations();
        let doubted = Reservations { doubts: logged.doubts + 1, ..logged.clone() };
        writer.state().identity.recorded.is_unproven.then(|| (logged.clone(), doubted))
    }

    pub fn note_doubt(&mut self, writer: &mut Writer, marks: Reservations) {
        let recorded = &mut writer.state_mut().identity.recorded;
        (recorded.reservations, recorded.is_unproven) = (Some(marks), false);
        self.branches.doubt(writer, OpId::ZERO);
    }

    pub fn request_era(&mut self, responder: Responder) {
        self.eras.request(responder);
    }

    /// Opens an era if this one is full, old or unwanted, and keeps ids reserved.
    pub fn tend_eras(&mut self, writer: &mut Writer) -> Result {
        self.branches.tend(writer);
        if self.promised_in.take_if(|entry| *entry <= writer.applied()).is_some() {
            let marks = writer.state().identity.recorded.promised.clone();
            self.note_written(writer, marks.expect("they have been logged"));
        }
        if !self.is_writing
            && let Some(marks) = self.eras.tend(writer)?
        {
            self.write(writer, marks);
        }
        Ok(())
    }

    /// Gives the record the log's roster, once that is committed. A later leader could otherwise take a source for lost.
    pub fn record_roster(&mut self, writer: &mut Writer) {
        if !self.is_writing && self.roster_in.take_if(|entry| *entry <= writer.applied()).is_some() {
            let logged = writer.state().identity.recorded.logged_reservations().clone();
            self.write(writer, Reservations { roster: writer.state().roster(), ..logged });
        }
    }

    /// A source has been enlisted, or has begun to leave.
    pub fn note_roster(&mut self, writer: &mut Writer) {
        self.roster_in = Some(writer.close_entry());
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Writes the reservations as they are.
    pub fn follow_up(&mut self, writer: &mut Writer) {
        self.write(writer, writer.state().identity.recorded.logged_reservations().clone());
    }

    /// Keeps the source's mark in step with the configs, and returns whether it is. If so, and `is_activating`, the
    /// caller must switch to the pending config at once.
    pub fn record_configs(&mut self, writer: &mut Writer, is_activating: bool) -> Result<bool> {
        let state = writer.state();
        let Some(newest) = state.configs.newest() else { return Ok(true) };
        let now = (newest.version, is_activating || state.configs.pending.is_none());
        if self.recorded_config == Some(now) && !state.identity.recorded.awaits_config() {
            return Ok(true);
        }
        ensure_config_is_current(writer)?;
        if self.is_writing {
            return Ok(false);
        }
        let mut marks = writer.state().identity.recorded.logged_reservations().clone();
        marks.note_configs(&writer.state().configs);
        marks.config.is_active |= now.1;
        if marks != *writer.state().identity.recorded.logged_reservations() {
            let is_same =
                |(next, _): &(Reservations, _)| (next.config, &next.files) == (marks.config, &marks.files);
            let entry =
                self.next_config.take().filter(is_same).map(|(_, entry)| entry).unwrap_or_else(|| {
                    account_for(writer, marks.config, writer.state().identity.recorded.required_config);
                    writer.close_entry()
                });
            match writer.applied() >= entry {
                true => self.write(writer, marks),
                false => self.next_config = Some((marks, entry)),
            }
            return Ok(false);
        }
        // This goes into the same entry as the switch.
        if now.1 && writer.state().identity.recorded.awaits_config() {
            let state = writer.state_mut();
            state.identity.recorded.required_config = None;
            state.configs.forget_predecessor();
        }
        self.recorded_config = Some(now);
        Ok(true)
    }

    /// Changes the reservations in the source. The log's follow in [`Self::note_written`].
    fn write(&mut self, writer: &mut Writer, marks: Reservations) {
        let before = writer.state().identity.recorded.logged_reservations().clone();
        assert!(
            marks.id_ceiling >= before.id_ceiling && marks.config >= before.config,
            "watermarks went back, from {before:?} to {marks:?}"
        );
        if self.keeps_record {
            writer.intakes.first_mut().last_change.followed_by.get_or_insert(before.serial + 1);
            self.unsent = Some(ReservationWrite { expected: before, marks }.into());
        } else {
            promise(&mut writer.of(SourceId::FIRST), marks);
            self.promised_in = Some(writer.close_entry());
        }
        self.is_writing = true;
    }

    /// The write that [`Self::tend_eras`] or [`Self::record_configs`] has asked for.
    pub fn take_write(&mut self) -> Option<Box<ReservationWrite>> {
        self.unsent.take()
    }

    pub fn note_written(&mut self, writer: &mut Writer, marks: Reservations) {
        writer.state_mut().identity.recorded.log_reservations(marks);
        self.is_writing = false;
        self.eras.note_written(writer);
    }

    /// A write that was under way may or may not have been made, and the next connect finds out.
    pub fn end_session(&mut self) {
        (self.recorded_config, self.next_config, self.is_writing) = (None, None, false);
        (self.unsent, self.promised_in) = (None, None);
        self.eras.end_session();
    }
}

/// Logs what would have been written to the source, and returns that.
pub fn promise(writer: &mut SourceWriter, marks: Reservations) -> Reservations {
    let marks = Reservations { serial: marks.serial + 1, ..marks };
    writer.recorded_mut().promised.insert(marks).clone()
}

/// Logs all that follows from a mark. Once that is committed, the mark may be written to the source.
fn account_for(writer: &mut Writer, mark: ConfigMark, required: Option<ConfigMark>) {
    let recorded = &writer.state().identity.recorded;
    let known = recorded.known_config.max(Some(mark));
    if (recorded.known_config, recorded.required_config) != (known, required) {
        let state = writer.state_mut();
        (state.identity.recorded.known_config, state.identity.recorded.required_config) = (known, required);
        state.configs.skip_versions(mark.version);
    }
}

pub fn ensure_config_is_current(writer: &mut Writer) -> Result {
    let writer = &mut writer.of(SourceId::FIRST);
    let state = writer.state();
    match state.identity.recorded.required_config.filter(|required| !required.is_of(state.configs.newest())) {
        Some(required) if required.id.hash == ConfigMark::UNKNOWN_HASH => Err(await_operator(
            writer,
            format!(
                "the source seems to have been restored while the nodes were down. If they were restored too, what came after \
                 sync config {} is lost: deploys, revocations of devices and changes of voters. Tablets may also have the \
                 last copy of commits that the source has lost, and will lose those. Nobody is served until you run \
                 `bucketsync deploy` with the current config. First make sure that no other nodes still serve",
                state.configs.newest().map_or(0, |it| it.version)
            ),
        )),
        Some(required) => Err(await_operator(
            writer,
            format!(
                "sync config {} was deployed, and these nodes have lost it, as after a restore. Nobody is served \
             until you run `bucketsync deploy` with the current config",
                required.version
            ),
        )),
        None => {
            writer.report(ProblemKind::SourceIdentity, None);
            Ok(())
        }
    }
}
