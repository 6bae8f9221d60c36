//! Keeps the source's copy of the reservations ahead of the log's, and carries out what follows from the two.

mod branches;
mod eras;
mod schema;

use bucketsync_model::{AncestryEntry, Branch, Era, Event, OpId, fenced_incarnation};
use bucketsync_source_api::{ObjectId, Position};

use self::branches::Branches;
pub use self::branches::assume_loss;
use self::eras::{Eras, ensure_ids_are_left};
pub use self::schema::{SchemaRecord, SchemaRecorder};
use crate::api::request::Responder;
use crate::identity::{
    ConfigMark, Database, Evidence, Origin, RecoveryPlan, Reservations, Settings, SlotOrigin, Successor,
};
use crate::index::overlay::EntryNumber;
use crate::stop::{Result, Stop};
use crate::writer::Writer;
use crate::{Options, ProblemKind, Refusal, Reply};

/// The cluster's field of the record.
pub const OWNER_FIELD: &str = "owner";
const ADDRESSES_REMEMBERED: usize = 16;

/// What a new connection has found.
pub struct SourceFacts {
    pub database: Database,
    /// What a connector calls it.
    pub name: Option<String>,
    /// As [`Identity::run`](bucketsync_source_api::Identity::run).
    pub run: Option<u64>,
    /// As [`SourceConnection::instance`](crate::SourceConnection::instance).
    pub instance: String,
    pub publication: ObjectId,
    pub keeps_record: bool,
    /// Of the host that has answered.
    pub address: String,
    pub settings: Option<Settings>,
    /// True for a source that needs none.
    pub has_our_slot: bool,
    /// Whether it lacks something that a restart keeps, and a backup does not.
    pub seems_restored: bool,
    /// How far our slot has been acknowledged.
    pub acknowledged: Option<Position>,
    /// The reservations in the source's record, which may be of another history than ours.
    pub reservations: Option<Reservations>,
    pub era_mark: Option<Era>,
}

/// Asks the driver to replace the source's copy of the reservations, if that is as `expected`.
pub struct ReservationWrite {
    pub expected: Reservations,
    pub marks: Reservations,
}

/// What one term knows about the record, beyond the replicated state.
pub struct Recorder {
    incarnation: u64,
    /// All the hosts in the settings, and the one that last answered.
    hosts: String,
    address: String,
    /// Whether the last two connections were to different databases, and both were refused.
    has_rival_refusals: bool,
    /// The database that was last refused, and the one that an operator has since adopted.
    refused: Option<Database>,
    adopted: Option<Database>,
    /// This node's, once it has connected, and whether most voters have the same.
    settings: Option<Settings>,
    are_settings_confirmed: bool,
    database_name: Option<String>,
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
    unsent: Option<Box<ReservationWrite>>,
    eras: Eras,
    branches: Branches,
}

impl Recorder {
    /// `branch` must be random.
    pub fn new(incarnation: u64, branch: Branch, address: String, options: &Options) -> Self {
        Self {
            incarnation,
            hosts: address.clone(),
            address,
            has_rival_refusals: false,
            refused: None,
            adopted: None,
            settings: None,
            are_settings_confirmed: false,
            database_name: None,
            is_new_term: true,
            recorded_config: None,
            next_config: None,
            is_writing: false,
            keeps_record: true,
            promised_in: None,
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
        for replay in state.identity.recorded.lost_stretches.take_proven() {
            tracing::info!(
                "the lost changes have been read again, so tablets keep the buckets that had none"
            );
            writer.extend_ancestry(AncestryEntry::Replay(replay));
        }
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
            writer.seal();
        }
    }

    /// The stream starts from a new slot, so it cannot show what came after the log.
    pub fn note_new_slot(&self, writer: &mut Writer) {
        if writer.state().identity.recorded.loss.is_undecided() {
            assume_loss(writer);
        }
    }

    /// A marker in the stream says that a log of this history has committed this id.
    pub fn note_marker(&self, writer: &mut Writer, history: u64, id: OpId) {
        if history == writer.state().identity.history && writer.state().identity.recorded.loss.is_shown_by(id)
        {
            assume_loss(writer);
        }
    }

    pub fn has_adopted(&self, database: Database) -> bool {
        self.adopted == Some(database)
    }

    /// Where the server stands in our history, unless it needs an operator's word. `judge` gives its epoch, or why it does.
    pub fn judge_source(
        &mut self,
        writer: &mut Writer,
        facts: &SourceFacts,
        judge: impl FnOnce(&Evidence) -> Result<u64, String>,
    ) -> Result<Origin> {
        let (&SourceFacts { database, publication, has_our_slot, .. }, found) =
            (facts, facts.reservations.as_ref());
        let state = writer.state();
        self.keeps_record = facts.keeps_record;
        let earlier_address = std::mem::replace(&mut self.address, facts.address.clone());
        self.has_rival_refusals = self.refused.is_some() && earlier_address != self.address;
        let (logged, address) = (state.identity.recorded.reservations.as_ref(), self.address.clone());
        let ours = found.filter(|found| found.history == state.identity.history);
        // Release 0.1 stored only this much.
        let inferred = state.sources.first().slot.map(|SlotOrigin { timeline, publication }| {
            let (oid, major_version) = match database {
                Database::Numbered { oid, major_version, .. } => (oid, major_version),
                Database::Named { .. } => (0, 0),
            };
            Origin { database: Database::Numbered { timeline, oid, major_version }, publication, epoch: 0 }
        });
        let known = logged.map(|logged| logged.origin).or(inferred);
        let earlier = state
            .identity
            .recorded
            .settings
            .as_ref()
            .zip(facts.settings.as_ref())
            .filter(|(then, now)| then != now);
        (self.settings, self.database_name) = (facts.settings.clone(), facts.name.clone());
        if earlier.is_some() && !self.are_settings_confirmed && self.adopted != Some(database) {
            self.refused = Some(database);
            let problem = "the leader's `slot_name_prefix` or `publication` is not the one that tablets are synced by. \
                 Correct its service.yaml, or give most voters the same";
            return Err(await_operator(writer, problem.into()));
        }
        // What is under another prefix has not been kept up, even if it was once ours.
        let is_same_prefix = earlier.is_none_or(|(then, now)| then.slot == now.slot);
        let verdict = known.map_or(Ok(0), |origin| {
            let addresses = &state.identity.recorded.addresses;
            judge(&Evidence {
                known: origin,
                position: state.sources.first().slot.map(|_| writer.intakes.first().progress.position),
                is_known_address: addresses.is_empty() || addresses.contains(&address),
                is_known_list: addresses.is_empty() || addresses.contains(&self.hosts),
                has_our_slot: has_our_slot && is_same_prefix,
                recorded: ours.filter(|_| is_same_prefix).map(|ours| ours.origin),
                is_record_current: ours.map(|it| it.serial) >= Some(logged.map_or(0, |it| it.serial)),
            })
        });
        let highest = known.into_iter().chain(ours.map(|ours| ours.origin)).map(|origin| origin.epoch).max();
        self.refused = verdict.is_err().then_some(database);
        let epoch = match verdict {
            Ok(epoch) => epoch.max(highest.unwrap_or(0)),
            Err(_) if self.adopted == Some(database) => highest.unwrap_or(0) + 1,
            Err(why) => {
                return Err(await_operator(
                    writer,
                    format!(
                        "{address} is not the database that tablets are synced from: {why}. Correct the source in \
                     service.yaml, or run `bucketsync adopt --yes` to make tablets follow this one"
                    ),
                ));
            }
        };
        Ok(Origin { database, publication, epoch })
    }

    /// The log must commit what this writes, and then the source the plan's reservations, before [`Self::succeed`].
    pub fn plan_recovery(
        &mut self,
        writer: &mut Writer,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result<RecoveryPlan> {
        let state = writer.state();
        let logged = state.identity.recorded.reservations.as_ref();
        let leader = Successor {
            history: state.identity.history,
            incarnation: self.incarnation,
            origin,
            server_started_us: facts.run,
            logged,
            configs: &state.configs,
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
        // It goes by what is found first, since the plan's reservations will be of this history.
        if let Some(found) = &facts.reservations
            && recovery.is_founding
            && found.history != recovery.reservations.history
            && found.config != ConfigMark::default()
        {
            writer.state_mut().configs.note_predecessor(
                found.config.is_active.then_some(found.config.hash),
                found.config.has_source_nulls,
            );
        }
        let known = writer.state().identity.recorded.known_config;
        if !recovery.is_founding && known.is_some_and(|it| it.version < recovery.reservations.config.version)
        {
            writer.state_mut().configs.files.forget_file_deploy();
        }
        account_for(writer, recovery.reservations.config, recovery.required_config);
        Ok(recovery)
    }

    /// Moves past all that the log may have lost. Returns why the slot cannot be used, if it cannot, which must go into the
    /// same entry.
    #[must_use]
    pub fn succeed(
        &mut self,
        writer: &mut Writer,
        RecoveryPlan { reservations, next_id, eras_paid_ms, doubted_after, is_founding, .. }: RecoveryPlan,
    ) -> Option<&'static str> {
        let (origin, logged) = (reservations.origin, writer.state().identity.recorded.reservations.as_ref());
        let is_cold_start = logged.is_none_or(|logged| logged.incarnation != self.incarnation);
        let has_moved = logged.is_none_or(|logged| logged.origin.epoch != origin.epoch);
        let lost = logged.map(|logged| logged.incarnation).zip(writer.progress.trail);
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
            if let Some((incarnation, trail)) = lost {
                recorded.lost_stretches.note_cold_start(incarnation, trail.committed, last_id, next_id);
            }
        }
        let state = writer.state_mut();
        state.configs.files.note_earlier(&reservations.files);
        state.identity.era_opened_ms = reservations.era_opened_ms;
        state.identity.recorded.log_reservations(reservations);
        state.identity.recorded.database_name = self.database_name.clone();
        let earlier = std::mem::replace(&mut state.identity.recorded.settings, self.settings.clone());
        let has_new_prefix =
            earlier.zip(self.settings.as_ref()).is_some_and(|(then, now)| then.slot != now.slot);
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
        if has_moved {
            self.remember_address(writer);
        }
        let system_id = origin.database.id().0;
        let is_upgraded =
            writer.state().sources.first().slot.is_some_and(|it| it.timeline.system_id != system_id);
        match self.adopted.take() == Some(origin.database) {
            true => Some("an operator adopted another database"),
            false if has_new_prefix => Some("the slot prefix was changed"),
            false => is_upgraded.then_some("Postgres was upgraded"),
        }
    }

    /// The stream is known to continue the log, or starts from a new slot.
    pub fn note_continuity(&mut self, writer: &mut Writer) {
        if writer.state().identity.recorded.is_unproven {
            writer.state_mut().identity.recorded.is_unproven = false;
        }
        self.remember_address(writer);
    }

    fn remember_address(&self, writer: &mut Writer) {
        let started_us = writer.state().identity.recorded.logged_reservations().server_started_us;
        if writer.state().identity.recorded.addressed_start_us != started_us {
            let recorded = &mut writer.state_mut().identity.recorded;
            (recorded.addresses, recorded.addressed_start_us) = (Vec::new(), started_us);
        }
        for address in [&self.hosts, &self.address] {
            if !writer.state().identity.recorded.addresses.contains(address) {
                let addresses = &mut writer.state_mut().identity.recorded.addresses;
                addresses.push(address.clone());
                addresses.drain(..addresses.len().saturating_sub(ADDRESSES_REMEMBERED));
            }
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

    /// Takes an operator's word for the database that was last refused, and for no other.
    pub fn adopt_source(&mut self, responder: Responder) {
        if self.has_rival_refusals && self.refused.is_some() {
            let why = "the leader refuses several of the hosts in `uri`; stop the others, or list only the one to adopt";
            _ = responder.send(Err(Refusal::Invalid(why.into())));
            return;
        }
        self.adopted = self.refused;
        let nothing =
            || Refusal::Invalid("the leader has refused no database, so there is none to adopt".into());
        let reply = self.adopted.map(|_| Reply::Adopted { address: self.address.clone() });
        _ = responder.send(reply.ok_or_else(nothing));
    }

    pub fn confirm_settings(&mut self) {
        self.are_settings_confirmed = true;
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
                    writer.seal()
                });
            match writer.applied() >= entry {
                true => self.write(writer, marks),
                false => self.next_config = Some((marks, entry)),
            }
            return Ok(false);
        }
        // This goes into the same entry as the switch.
        if now.1 && writer.state().identity.recorded.awaits_config() {
            writer.state_mut().identity.recorded.required_config = None;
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
            self.unsent = Some(ReservationWrite { expected: before, marks }.into());
        } else {
            promise(writer, marks);
            self.promised_in = Some(writer.seal());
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
pub fn promise(writer: &mut Writer, marks: Reservations) -> Reservations {
    let marks = Reservations { serial: marks.serial + 1, ..marks };
    writer.state_mut().identity.recorded.promised.insert(marks).clone()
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
    let state = writer.state();
    match state.identity.recorded.required_config.filter(|required| !required.is_of(state.configs.newest())) {
        Some(required) if required.hash == ConfigMark::UNKNOWN_HASH => Err(await_operator(
            writer,
            format!(
                "the source seems to have been restored while the nodes were down. If they were restored too, what came after \
                 sync config {} is lost: deploys, revocations of devices and changes of voters. Nobody is served until you run \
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

fn await_operator(writer: &mut Writer, problem: String) -> Stop {
    writer.report(ProblemKind::SourceIdentity, [problem.clone()]);
    Stop::Blocked(problem)
}
