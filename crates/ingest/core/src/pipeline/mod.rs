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
//! | [`Waits`] | How long tablets have waited, and what `status` says of it |
//!
//! Each source has a [`SourcePipeline`], whose parts are lent a [`SourceWriter`](crate::writer::SourceWriter):
//!
//! | Part | Owns |
//! | --- | --- |
//! | [`Markers`] | The requests that wait for the stream to catch up |
//! | [`Copies`] | Comparing tables with snapshots |
//! | `SchemaRecorder` | The source's copy of its schema's past |
//! | `CatalogWatch` | Reads of the catalog, and what waits for them |
//! | `StreamReader` | The place in the stream, and the source's [`SchemaTracker`] |
//! | `IndexGc` | Clearing retired definitions out of the row index |
//!
//! The last three live as long as a *session*, which is one connection to the source. It may end between any two
//! changes, and the source's progress says where the next one resumes.

mod catalog;
mod connect;
mod event;
mod markers;
mod primary;
mod readings;
mod requests;
mod row;
mod source;
mod stream;
mod time;
mod tracker;
mod waits;

use std::sync::Arc;

use itertools::Itertools;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::Instant;

pub use self::catalog::review;
pub use self::event::{Action, Event, SourceAction, SourceEvent};
use self::markers::Markers;
pub use self::readings::{stored_table, track_vanished};
use self::source::SourcePipeline;
pub use self::tracker::{Declared, Probe, Reading, SchemaTracker};
use self::waits::Waits;
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::clock::Now;
use crate::deploy::Deploys;
use crate::reconcile::Copies;
use crate::recorder::Recorder;
use crate::revocations::Revoker;
use crate::shared_status::SharedStatus;
use crate::stop::{Result, Stop};
use crate::table::OwnForm;
use crate::write_checkpoints::WriteCheckpoints;
use crate::writer::Writer;
use crate::{Options, Phase, RowIndex};

pub struct Pipeline {
    status: Arc<SharedStatus>,
    writer: Writer,
    cluster: ClusterParts,
    sources: Sources<SourcePipeline>,
    waits: Waits,
    teardown: Option<Responder>,
}

/// The cluster's parts that each source's pipeline is lent.
struct ClusterParts {
    recorder: Recorder,
    revoker: Revoker,
    write_checkpoints: WriteCheckpoints,
    deploys: Deploys,
}

impl Pipeline {
    pub fn open(
        options: &Options,
        index: Arc<RowIndex>,
        status: Arc<SharedStatus>,
        incarnation: u64,
        (address, form): (String, Option<&'static dyn OwnForm>),
        mut rng: StdRng,
        now: Now,
    ) -> Result<Self> {
        let mut writer = Writer::open(&index, form, status.clone(), options, &mut rng, now)?;
        let markers = Markers::new(rng.random(), options.heartbeat_interval, status.clone(), now.instant);
        let sources =
            Sources::new(SourcePipeline::new(index, markers, Copies::new(options.copy_connections)));
        let cluster = ClusterParts {
            recorder: Recorder::new(incarnation, bucketsync_model::Branch(rng.random()), address, options),
            deploys: Deploys::open(&mut writer, incarnation, options, status.clone(), rng),
            revoker: Revoker::default(),
            write_checkpoints: WriteCheckpoints::new(options.clients_per_user),
        };
        Ok(Self { waits: Waits::open(&writer), status, writer, cluster, sources, teardown: None })
    }

    /// Takes one event, and does all that it calls for. After an error the caller must [end the
    /// session](Self::end_session). It must take the actions either way.
    pub fn handle(&mut self, now: Now, event: Event) -> Result {
        self.writer.now = now;
        self.accept(event)?;
        self.advance()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = self.writer.take_sealed().map(Action::Append).collect_vec();
        for id in self.sources.ids() {
            actions.extend(self.sources[id].actions.drain(..).map(|action| Action::Source(id, action)));
        }
        actions
    }

    /// When there is next something to do, if nothing else happens.
    pub fn alarm(&self) -> Option<Instant> {
        let now = self.writer.now.instant;
        let waits = self.waits.alarm(now).filter(|_| self.has_sessions());
        self.sources.iter().map(|it| it.alarm(now)).chain([waits, self.writer.alarm()]).flatten().min()
    }

    pub fn wants_changes(&self, id: SourceId) -> bool {
        self.sources[id].session.as_ref().is_some_and(|session| session.stream.wants_changes())
    }

    pub fn wants_rows(&self, id: SourceId) -> bool {
        self.writer.has_room()
            && self.writer.intakes[id].are_unserved_rows_placed()
            && !self.sources[id].copies.has_unfinished_step()
            && self.sources[id].session.as_ref().is_none_or(|it| it.index_gc.wants_keys())
    }

    /// Whether there is a config to connect for. Fails if an operator has to act first.
    pub fn is_ready_to_connect(&self) -> Result<bool> {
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
        self.status.update(|status| {
            status.counters.reconnects = writer.counters.reconnects;
            (status.phase, status.stopped_because, status.copy) =
                (Phase::Stopped, Some(stop.to_string()), None);
        });
        self.status.delay(None, writer.now.instant);
        let proposals = self.sources[id].end_session(&mut writer.of(id), cluster.deploys.rules(), stop);
        if id == SourceId::FIRST {
            cluster.recorder.end_session();
        }
        self.waits.end_session();
        cluster.deploys.end_session();
        proposals.into_iter().for_each(|proposal| cluster.deploys.propose(writer, proposal));
        self.teardown.take()
    }

    fn is_torn_down(&self) -> bool {
        self.writer.state().identity.torn_down == Some(self.cluster.recorder.incarnation())
    }

    fn has_sessions(&self) -> bool {
        self.sources.iter().all(|it| it.session.is_some())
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
                self.sources[id].accept(&mut self.writer.of(id), &mut self.cluster, event)?
            }
        }
        Ok(())
    }

    /// Does all that the state now calls for.
    fn advance(&mut self) -> Result {
        if self.has_sessions() {
            self.advance_sessions()?;
            self.track_full_repair();
            self.show_status();
        }
        self.writer.seal_if_due();
        // A checkpoint's marker is committed while the log commits the checkpoint.
        for id in self.sources.ids() {
            self.sources[id].send_marker(&self.writer.of(id), self.cluster.recorder.incarnation());
        }
        Ok(())
    }

    /// No row is read between a change of rules and the review of the tables.
    fn advance_sessions(&mut self) -> Result {
        let Self { writer, cluster, sources, .. } = self;
        let now = writer.now.instant;
        sources.ids().for_each(|id| sources[id].record_schema(&mut writer.of(id), cluster.deploys.rules()));
        let record = &mut sources.first_mut().actions;
        record.extend(cluster.write_checkpoints.chosen.take_raise().map(SourceAction::RaiseChosenCeiling));
        record.extend(cluster.revoker.take_write(writer)?.map(SourceAction::WriteRevocations));
        sources.iter_mut().for_each(|it| it.follow_rules(cluster.deploys.rules(), now));
        tend_eras(&mut cluster.recorder, writer, sources)?;
        sources.ids().try_for_each(|id| sources[id].copies.tend(&mut writer.of(id)))?;
        if writer.are_all_reviewed() {
            let failures = sources.iter().flat_map(|it| it.copies.failures()).collect_vec();
            cluster.deploys.tend(writer, &mut cluster.recorder, &failures)?;
            let record = &mut sources.first_mut().actions;
            record.extend(cluster.deploys.take_diff().map(SourceAction::DiffDefinitions));
            record.extend(cluster.recorder.take_write().map(SourceAction::WriteReservations));
            sources.iter_mut().for_each(|it| it.follow_rules(cluster.deploys.rules(), now));
        }
        for id in sources.ids() {
            if writer.intakes[id].is_reviewed {
                sources[id].read(&mut writer.of(id), cluster)?;
                let raise = cluster.write_checkpoints.take_raise();
                sources.first_mut().actions.extend(raise.map(SourceAction::RaiseWriteCeiling));
                // What the stream has just done may call for a copy, or for more ids.
                tend_eras(&mut cluster.recorder, writer, sources)?;
                sources[id].start_copies(&mut writer.of(id), cluster);
            }
            sources[id].tend(&mut writer.of(id), cluster.deploys.rules())?;
        }
        Ok(())
    }

    /// A copy that fails may do so for ever, so the tablets that do not read its table then go on.
    fn track_full_repair(&mut self) {
        let state = self.writer.state();
        let has_failure = self.sources.iter().any(|it| it.copies.failures().next().is_some());
        let is_full = state.repairs_all(self.writer.held()) && !has_failure;
        if is_full != state.is_in_full_repair {
            self.writer.state_mut().is_in_full_repair = is_full;
        }
    }

    fn show_status(&mut self) {
        let (id, deploys) = (self.sources.only_id(), &self.cluster.deploys);
        let (writer, SourcePipeline { copies, session, .. }) = (&mut self.writer.of(id), &self.sources[id]);
        let failures = copies.failures().collect_vec();
        let stalled_rebuild = deploys.stalled_rebuild(writer.state(), &failures);
        let invisible = session.as_ref().and_then(|session| session.stream.tracker.stalled_at());
        self.waits.show(writer, &self.status, &failures, stalled_rebuild, invisible);
        let delay = session.as_ref().and_then(|session| session.stream.delay(writer, copies));
        self.status.delay(delay, writer.now.instant);
        let leftovers = writer.state().leftovers(writer.all_tables_in_need().next().is_some());
        self.status.update(|status| {
            status.copy = copies.status(writer.now.instant);
            status.leftovers = leftovers.or(copies.leftovers()).map(String::from);
        });
        deploys.show_progress(writer.state(), failures.first().map(|&(_, failure)| failure));
    }
}

fn tend_eras(recorder: &mut Recorder, writer: &mut Writer, sources: &mut Sources<SourcePipeline>) -> Result {
    recorder.tend_eras(writer)?;
    sources.first_mut().actions.extend(recorder.take_write().map(SourceAction::WriteReservations));
    Ok(())
}
