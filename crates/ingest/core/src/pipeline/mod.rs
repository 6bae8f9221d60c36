//! The ordered stage: every decision of one term of leadership, with no I/O.
//!
//! The [`Pipeline`] takes an [`Event`] and the time, and leaves [`Action`]s for the driver. It reads no clock, starts no
//! task and draws only on the randomness that it was given, so the same events always make the same entries. Its one
//! other input is the row index, which holds what it wrote itself. Whether it may publish, and if not why, is the writer's
//! [`PublishGate`](crate::state::PublishGate).
//!
//! The parts do not share their state. Each is lent the [`Writer`], and the pipeline carries between them what one needs
//! of another. The cluster has one of each of these:
//!
//! | Part | Owns |
//! | --- | --- |
//! | [`Deploys`] | The compiled rules, which config is pending, and when it may become active |
//! | [`Recorder`] | The first source's copy of our reservations, and the eras and ids reserved in it |
//! | [`Revoker`] | That source's copy of the revocations |
//! | [`WriteCheckpoints`] | Clients' write checkpoints, their quotas and their numbers |
//! | [`Meeting`] | The requests that wait for every source |
//! | [`Waits`] | How long tablets have waited, and what `status` says of it |
//!
//! Each source has a [`SourcePipeline`], whose parts are lent a [`SourceWriter`](crate::writer::SourceWriter):
//!
//! | Part | Owns |
//! | --- | --- |
//! | `Vetting` | Whether a server is this source |
//! | [`Markers`] | The requests that wait for the stream to catch up |
//! | [`Copies`] | Comparing tables with snapshots |
//! | `SchemaRecorder` | The source's copy of its schema's past |
//! | `CatalogWatch` | Reads of the catalog, and what waits for them |
//! | `StreamReader` | The place in the stream, and the source's [`SchemaTracker`] |
//! | `IndexGc` | Clearing retired definitions out of the row index |
//!
//! The last three live as long as a *session*, which is one connection to the source. It may end between any two
//! changes, and the source's progress says where the next one resumes. Several sources take `turns` at the writer, in an `order` that
//! lets no row overtake a revocation.

mod absence;
mod catalog;
mod connect;
mod deferral;
mod event;
mod follow_ups;
mod joint_verify;
mod markers;
mod meeting;
mod moves;
mod order;
mod primary;
mod readings;
mod recurrence;
mod removal;
mod report;
mod requests;
mod row;
mod source;
mod stream;
pub(crate) mod time;
mod tracker;
mod turns;
mod waits;

use std::sync::Arc;

use itertools::Itertools;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::Instant;

pub use self::catalog::review;
pub use self::connect::{Connecting, Known};
pub use self::deferral::PassStep;
pub use self::event::{Action, Event, SourceAction, SourceEvent};
use self::joint_verify::JointVerification;
use self::markers::Markers;
use self::meeting::Meeting;
pub use self::readings::{stored_table, track_vanished};
use self::removal::Removals;
use self::source::SourcePipeline;
pub use self::tracker::{CatalogMessage, Declared, Reading, SchemaTracker};
use self::waits::Waits;
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::clock::Now;
use crate::deploy::Deploys;
use crate::index::overlay::EntryNumber;
use crate::reconcile::Copies;
use crate::recorder::{Recorder, Vetting};
use crate::revocations::Revoker;
use crate::shared_status::SharedStatus;
use crate::source::SourceClient;
use crate::state::Listed;
use crate::stop::{Result, Stop};
use crate::write_checkpoints::WriteCheckpoints;
use crate::writer::Writer;
use crate::{Options, Phase, RowIndex};

/// A source whose session must end, and why. What stops the whole cluster counts as the first source's.
pub type Failure = (SourceId, Stop);

pub struct Pipeline {
    status: Arc<SharedStatus>,
    writer: Writer,
    cluster: ClusterParts,
    sources: Sources<SourcePipeline>,
    /// Whether the first source has shown in this term that this cluster is its owner, and has said nothing else since.
    is_owner: bool,
    /// The source that goes first, of those that are not open.
    turn: usize,
    meeting: Meeting,
    next_look_at_moves: Instant,
    /// Whether that look will have something to do.
    are_moves_busy: bool,
    /// `None` during a repair of `homes`.
    homes_right_since: Option<Instant>,
    /// When a source last went on without waiting for one that only the pending config has it depend on.
    unordered_until: Option<Instant>,
    verification: Option<JointVerification>,
    removals: Removals,
    waits: Waits,
    teardown: Option<Responder>,
    /// When the last erasure began, and when every source had been read up to that.
    erasure: Option<(Instant, Option<Instant>)>,
    /// Whoever waits for a moment at which no table is deferred.
    awaiting_deferrals: Vec<Responder>,
}

/// The cluster's parts that each source's pipeline is lent.
struct ClusterParts {
    recorder: Recorder,
    revoker: Revoker,
    write_checkpoints: WriteCheckpoints,
    deploys: Deploys,
}

impl Pipeline {
    /// `connections` are those of this node's service config, in their order.
    pub fn open(
        options: &Options,
        index: Arc<RowIndex>,
        status: Arc<SharedStatus>,
        incarnation: u64,
        (listed, connections): (&[Listed], &[&dyn SourceClient]),
        mut rng: StdRng,
        now: Now,
    ) -> Result<Self> {
        // Only Postgres has a form of its own, and no other source's tables look like that.
        let form = connections.iter().find_map(|it| it.own_form());
        let mut writer = Writer::open(&index, (listed, form), status.clone(), options, &mut rng, now)?;
        let sources = writer.intakes.map_ids(|id| {
            let own_status = writer.intakes[id].status.clone();
            let markers = Markers::new(rng.random(), options.heartbeat_interval, own_status, now.instant);
            let connection = writer.state().place_in(listed, id);
            let vetting = Vetting::new(connection.map_or(String::new(), |nth| connections[nth].address()));
            let copies = Copies::new(options.copy_connections, options.copy_memory.records_bytes);
            SourcePipeline::new(index.clone(), connection, vetting, markers, copies, options)
        });
        let cluster = ClusterParts {
            recorder: Recorder::new(incarnation, bucketsync_model::Branch(rng.random()), options),
            deploys: Deploys::open(&mut writer, &index, incarnation, options, status.clone(), rng)?,
            revoker: Revoker::default(),
            write_checkpoints: WriteCheckpoints::new(options.clients_per_user),
        };
        let (waits, meeting) = (Waits::open(&writer), Meeting::default());
        Ok(Self {
            status,
            writer,
            cluster,
            sources,
            is_owner: false,
            turn: 0,
            meeting,
            next_look_at_moves: now.instant,
            homes_right_since: None,
            are_moves_busy: false,
            unordered_until: None,
            verification: None,
            removals: Removals::default(),
            waits,
            teardown: None,
            erasure: None,
            awaiting_deferrals: Vec::new(),
        })
    }

    /// For each source, its place among the connections unless they lack it, and its own part of `status`.
    pub fn connections(&self) -> Sources<(Option<usize>, Arc<SharedStatus>)> {
        self.sources.map_ids(|id| (self.sources[id].connection, self.writer.intakes[id].status.clone()))
    }

    /// Takes one event, and does all that it calls for. After a failure the caller must [end the
    /// session](Self::end_session). It must take the actions either way.
    pub fn handle(&mut self, now: Now, event: Event) -> Result<(), Failure> {
        self.writer.now = now;
        let id = if let Event::Source(id, _) = event { id } else { SourceId::FIRST };
        self.accept(event).map_err(|stop| (id, stop))?;
        self.advance()
    }

    /// Gives the time to the calls that are no events.
    pub fn set_time(&mut self, now: Now) {
        self.writer.now = now;
    }

    /// Returns the entry with whose commit all that has been decided so far is on record.
    pub fn close_entry(&mut self) -> EntryNumber {
        self.writer.close_entry()
    }

    /// How many attempts to connect have failed or ended in this term.
    pub fn reconnects(&self) -> u64 {
        self.writer.counters.reconnects
    }

    /// Goes on from the counts of an earlier pipeline of this term. That of its attempts ranks connections.
    pub fn succeed(&mut self, earlier: &Self) {
        self.writer.counters.reconnects = earlier.reconnects();
        if self.sources.ids().eq(earlier.sources.ids()) {
            let sources = self.sources.iter_mut().zip(earlier.sources.iter());
            sources.for_each(|(source, earlier)| source.recurrence = earlier.recurrence);
        }
    }

    /// Whether the sources other than the first may be read.
    pub fn is_owner(&self) -> bool {
        self.is_owner
    }

    /// Whether the log has a part of one of this source's transactions.
    pub fn is_open(&self, id: SourceId) -> bool {
        self.writer.intakes[id].progress.transaction.is_some()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = self.writer.take_closed().map(Action::Append).collect_vec();
        for id in self.sources.ids() {
            actions.extend(self.sources[id].actions.drain(..).map(|action| Action::Source(id, action)));
        }
        actions
    }

    /// When there is next something to do, if nothing else happens.
    pub fn alarm(&self) -> Option<Instant> {
        let now = self.writer.now.instant;
        let waits = self.waits.alarm(now).filter(|_| self.has_session());
        self.sources
            .ids()
            .map(|id| self.sources[id].alarm(now, self.has_turns(id)))
            .chain([waits, self.writer.alarm(), self.writer.alarm_for_stalls(), self.alarm_for_moves()])
            .flatten()
            .min()
    }

    pub fn wants_changes(&self, id: SourceId) -> bool {
        self.sources[id].session.as_ref().is_some_and(|session| session.stream.wants_changes())
    }

    pub fn wants_spooled(&self, id: SourceId) -> bool {
        self.sources[id].session.as_ref().is_some_and(|session| session.stream.wants_spooled())
    }

    pub fn wants_rows(&self, id: SourceId) -> bool {
        self.writer.has_room()
            && self.writer.intakes[id].are_unserved_rows_placed()
            && !self.sources[id].copies.has_unfinished_step()
            && self.sources[id].session.as_ref().is_none_or(|it| it.index_gc.wants_keys())
    }

    /// Whether there is a config to connect for. Fails if an operator has to act first.
    fn is_ready_to_connect(&self) -> Result<bool> {
        if self.is_torn_down() {
            return Err(Stop::TornDown);
        }
        self.cluster.deploys.check_stored_configs()?;
        let has_config = self.writer.state().configs.newest().is_some();
        if !has_config {
            self.status.update(|status| status.phase = Phase::AwaitingConfig);
        }
        Ok(has_config)
    }

    /// Ends a source's session, or an attempt that never got as far as one. Returns whoever asked for a teardown, if that is
    /// why.
    pub fn end_session(&mut self, id: SourceId, stop: &Stop) -> Option<Responder> {
        let (is_torn_down, writer, cluster) = (self.is_torn_down(), &mut self.writer, &mut self.cluster);
        writer.counters.reconnects += u64::from(!is_torn_down);
        let show = |status: &SharedStatus, why: String| {
            status.update(|status| {
                (status.phase, status.stopped_because, status.copy) = (Phase::Stopped, Some(why), None)
            });
        };
        self.status.update(|status| status.counters.reconnects = writer.counters.reconnects);
        let (writer, had_session) = (&mut writer.of(id), self.sources[id].session.is_some());
        show(&writer.intake().status, stop.to_string());
        writer.intake().status.delay(None, None, writer.now.instant);
        writer.intake().status.waits_for(Vec::new());
        let proposals = self.sources[id].end_session(writer, cluster.deploys.rules_of(id), stop);
        if id == SourceId::FIRST {
            cluster.recorder.end_session();
            self.is_owner &= !matches!(stop, Stop::Blocked(_) | Stop::TornDown);
        }
        if (id == SourceId::FIRST && !self.is_owner) || self.sources.iter().all(|it| it.session.is_none()) {
            if id == SourceId::FIRST || had_session && self.is_owner {
                show(&self.status, writer.naming(stop.to_string()));
            }
            self.waits.end_session();
        }
        cluster.deploys.end_session(id);
        proposals.into_iter().for_each(|proposal| cluster.deploys.propose(writer, proposal));
        self.teardown.take()
    }

    fn is_torn_down(&self) -> bool {
        self.writer.state().identity.torn_down == Some(self.cluster.recorder.incarnation())
    }

    fn has_session(&self) -> bool {
        self.sources.iter().any(|it| it.session.is_some())
    }

    fn accept(&mut self, event: Event) -> Result {
        match event {
            Event::Alarm => {}
            Event::Request(request, responder) => self.serve(request, responder)?,
            Event::Applied(entry) => {
                if let Some(positions) = self.writer.note_applied(entry) {
                    positions.ids().for_each(|id| self.sources[id].acknowledge(entry, positions[id]));
                }
            }
            Event::Source(id, event) => {
                self.is_owner |= id == SourceId::FIRST && matches!(event, SourceEvent::Connected(_));
                for proposal in self.sources[id].accept(&mut self.writer.of(id), &mut self.cluster, event)? {
                    self.describe_for(proposal);
                }
            }
        }
        Ok(())
    }

    /// Does all that the state now calls for.
    fn advance(&mut self) -> Result<(), Failure> {
        let mut have_moves_changed = false;
        if self.has_session() {
            have_moves_changed = self.advance_sessions()?;
            self.track_full_repair();
            self.show_status();
        }
        self.tend_verification();
        self.answer_if_caught_up();
        self.tend_removals();
        self.tend_meeting(have_moves_changed).map_err(of_cluster)?;
        self.writer.close_entry_if_due();
        // A checkpoint's marker is committed while the log commits the checkpoint.
        for id in self.sources.ids() {
            self.sources[id].tend_follow_ups(&mut self.writer.of(id), &mut self.cluster.recorder);
            self.sources[id].send_marker(&self.writer.of(id), self.cluster.recorder.incarnation());
        }
        Ok(())
    }

    /// No row is read between a change of rules and the review of the tables. Returns whether moves may have changed.
    fn advance_sessions(&mut self) -> Result<bool, Failure> {
        let Self { writer, cluster, sources, .. } = self;
        sources
            .ids()
            .for_each(|id| sources[id].record_schema(&mut writer.of(id), cluster.deploys.rules_of(id)));
        if let SourcePipeline { session: Some(_), actions, .. } = sources.first_mut() {
            actions
                .extend(cluster.write_checkpoints.chosen.take_raise().map(SourceAction::RaiseChosenCeiling));
            let revocations = cluster.revoker.take_write(writer).map_err(of_cluster)?;
            actions.extend(revocations.map(SourceAction::WriteRevocations));
        }
        self.follow_rules();
        self.tend_absences();
        self.confirm_masks();
        self.tend_eras()?;
        for id in self.sources.ids() {
            if let SourcePipeline { session: Some(_), copies, .. } = &mut self.sources[id] {
                copies.tend(&mut self.writer.of(id)).map_err(|stop| (id, stop))?;
            }
        }
        let have_moves_changed = self.tend_moves().map_err(of_cluster)?;
        // The next turn may open further moves.
        self.tend_grants();
        if self.writer.are_all_reviewed() {
            self.tend_deploys().map_err(of_cluster)?;
            self.follow_rules();
        }
        self.take_turns()?;
        self.tend_grants();
        self.writer.tend_stalls();
        self.are_moves_busy |= !have_moves_changed && !self.writer.moves.all.is_empty();
        Ok(have_moves_changed)
    }

    fn follow_rules(&mut self) {
        for id in self.sources.ids() {
            self.sources[id].follow_rules(self.cluster.deploys.rules_of(id), self.writer.now.instant);
        }
    }

    /// Every source must have been reviewed.
    fn tend_deploys(&mut self) -> Result {
        let Self { writer, cluster, sources, .. } = self;
        // A config may give new access to a moving tenant's rows, which its new home may have revoked.
        let is_hiding = writer.moves.are_exposed && writer.tenants().is_some_and(|it| it.are_served);
        let mut is_in_order = !is_hiding || writer.moves.all.values().all(|it| it.unhidden.is_none());
        // Grants that were written before may have overtaken the rows' revocations too.
        let moment = cluster.deploys.awaited_sources().map(|(_, it)| it).next();
        let moment = moment.and(moment.max(self.unordered_until));
        for (id, moment) in sources.ids().cartesian_product(moment) {
            sources[id].markers.complete_after(moment);
            is_in_order &= sources[id].markers.complete_as_of() > Some(moment);
        }
        let failures = sources.iter().flat_map(|it| it.copies.failures()).collect_vec();
        cluster.deploys.tend(writer, &mut cluster.recorder, &failures, is_in_order)?;
        let record = &mut sources.first_mut().actions;
        record.extend(cluster.deploys.take_diff().map(SourceAction::DiffDefinitions));
        record.extend(cluster.recorder.take_write().map(SourceAction::WriteReservations));
        Ok(())
    }

    /// While the first source is away, the others go on with the ids that it has reserved.
    fn tend_eras(&mut self) -> Result<(), Failure> {
        if let SourcePipeline { session: Some(_), actions, .. } = self.sources.first_mut() {
            self.cluster.recorder.tend_eras(&mut self.writer).map_err(of_cluster)?;
            self.cluster.recorder.record_roster(&mut self.writer);
            actions.extend(self.cluster.recorder.take_write().map(SourceAction::WriteReservations));
        }
        Ok(())
    }

    /// A copy that fails may do so for ever, so the tablets that do not read its table then go on.
    fn track_full_repair(&mut self) {
        let state = self.writer.state();
        let has_failure = self.sources.iter().any(|it| it.copies.failures().next().is_some());
        let is_full = state.repairs_all(self.writer.held_at_nodes()) && !has_failure;
        if is_full != state.is_in_full_repair {
            self.writer.state_mut().is_in_full_repair = is_full;
        }
    }
}

fn of_cluster(stop: Stop) -> Failure {
    (SourceId::FIRST, stop)
}
