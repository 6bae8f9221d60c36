//! The ordered stage: every decision of one term of leadership, with no I/O.
//!
//! The [`Pipeline`] takes an [`Event`] and the time, and leaves [`Action`]s for the driver. It reads no clock, starts no
//! task and draws only on the randomness that it was given, so the same events always make the same entries. Its one
//! other input is the row index, which holds what it wrote itself. Whether it may publish, and if not why, is the writer's
//! [`PublishGate`](crate::state::PublishGate).
//!
//! The parts do not share their state. Each is lent the [`Writer`], and the pipeline carries between them what one needs
//! of another.
//!
//! | Part | Owns |
//! | --- | --- |
//! | [`Deploys`] | The compiled rules, which config is pending, and when it may become active |
//! | [`Recorder`] | The source's copy of our reservations, and the eras and ids reserved in it |
//! | [`WriteCheckpoints`] | Clients' write checkpoints, their quotas and their numbers |
//! | [`Markers`] | The requests that wait for the stream to catch up |
//! | [`Copies`] | Comparing tables with snapshots |
//! | [`Waits`] | How long tablets have waited, and what `status` says of it |
//! | [`CatalogWatch`] | Reads of the catalog, and what waits for them |
//! | [`StreamReader`] | The place in the stream, and the source's [`SchemaTracker`] |
//! | [`IndexGc`] | Clearing retired definitions out of the row index |
//!
//! The last three live as long as a *session*, which is one connection to the source. It may end between any two
//! changes, and the writer's progress says where the next one resumes.

mod catalog;
mod connect;
mod event;
mod markers;
mod primary;
mod readings;
mod requests;
mod row;
mod stream;
mod time;
mod tracker;
mod waits;

use std::sync::Arc;

use bucketsync_source_api::{Error, Position, Restart};
use itertools::Itertools;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::Instant;

use self::catalog::CatalogWatch;
pub use self::catalog::review;
pub use self::event::{Action, Event};
use self::markers::Markers;
pub use self::readings::{stored_table, track_vanished};
use self::stream::StreamReader;
pub use self::tracker::{Declared, Probe, Reading, SchemaTracker};
use self::waits::Waits;
use crate::api::request::Responder;
use crate::clock::Now;
use crate::deploy::Deploys;
use crate::index::overlay::EntryNumber;
use crate::index_gc::IndexGc;
use crate::reconcile::Copies;
use crate::recorder::{Recorder, SchemaRecorder};
use crate::revocations::Revoker;
use crate::rows::keys::KeyColumns;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::stop::{Result, Stop};
use crate::table::CopyReason;
use crate::table::OwnForm;
use crate::write_checkpoints::WriteCheckpoints;
use crate::writer::Writer;
use crate::{Options, Phase, RowIndex};

/// The slot is replaced once this many streams in a row could not be decoded at one position.
const DECODING_ATTEMPTS: u32 = 3;

pub struct Pipeline {
    index: Arc<RowIndex>,
    status: Arc<SharedStatus>,
    writer: Writer,
    actions: Vec<Action>,
    recorder: Recorder,
    schema: SchemaRecorder,
    revoker: Revoker,
    write_checkpoints: WriteCheckpoints,
    markers: Markers,
    deploys: Deploys,
    copies: Copies,
    waits: Waits,
    session: Option<StreamParts>,
    /// Why the last session ended, until the next has begun.
    outage: Option<String>,
    teardown: Option<Responder>,
    /// Where the stream last could not be decoded, and how often.
    undecodable: (Position, u32),
}

struct StreamParts {
    /// The rules that its parts were last told of.
    rules: Option<Arc<Rules>>,
    /// The last entry from before it, whose position may be of another slot.
    began_after: EntryNumber,
    catalog: CatalogWatch,
    stream: StreamReader,
    index_gc: IndexGc,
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
        Ok(Self {
            markers: Markers::new(rng.random(), options.heartbeat_interval, status.clone(), now.instant),
            recorder: Recorder::new(incarnation, bucketsync_model::Branch(rng.random()), address, options),
            deploys: Deploys::open(&mut writer, incarnation, options, status.clone(), rng),
            schema: SchemaRecorder::default(),
            revoker: Revoker::default(),
            write_checkpoints: WriteCheckpoints::new(options.clients_per_user),
            copies: Copies::new(options.copy_connections),
            waits: Waits::open(&writer),
            index,
            status,
            writer,
            actions: Vec::new(),
            session: None,
            outage: None,
            teardown: None,
            undecodable: Default::default(),
        })
    }

    /// Takes one event, and does all that it calls for. After an error the caller must [end the
    /// session](Self::end_session). It must take the actions either way.
    pub fn handle(&mut self, now: Now, event: Event) -> Result {
        self.writer.now = now;
        self.accept(event)?;
        self.advance()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        let entries = self.writer.take_sealed().map(Action::Append);
        entries.chain(self.actions.drain(..)).collect()
    }

    /// When there is next something to do, if nothing else happens.
    pub fn alarm(&self) -> Option<Instant> {
        let now = self.writer.now.instant;
        let of_session = |session: &StreamParts| {
            [
                session.catalog.alarm(&*session.stream.tracker),
                self.markers.alarm(now),
                self.copies.alarm(now),
                self.waits.alarm(now),
            ]
        };
        self.session.iter().flat_map(of_session).chain([self.writer.alarm()]).flatten().min()
    }

    pub fn wants_changes(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.stream.wants_changes())
    }

    pub fn wants_rows(&self) -> bool {
        self.writer.has_room()
            && self.writer.are_unserved_rows_placed()
            && !self.copies.has_unfinished_step()
            && self.session.as_ref().is_none_or(|it| it.index_gc.wants_keys())
    }

    /// Whether there is a config to connect for. Fails if an operator has to act first.
    pub fn is_ready_to_connect(&self) -> Result<bool> {
        if self.is_torn_down() {
            return Err(Stop::TornDown);
        }
        self.deploys.check_stored_configs()?;
        let has_config = self.writer.state().configs.newest().is_some();
        if !has_config {
            self.status.update(|status| status.phase = Phase::AwaitingConfig);
        }
        Ok(has_config)
    }

    /// Ends the session, or an attempt that never got as far as one. Returns whoever asked for a teardown, if that is
    /// why.
    pub fn end_session(&mut self, stop: &Stop) -> Option<Responder> {
        let (is_torn_down, reason, writer) = (self.is_torn_down(), stop.to_string(), &mut self.writer);
        writer.is_reviewed = false;
        writer.counters.reconnects += u64::from(!is_torn_down);
        if self.outage.as_ref() != Some(&reason) {
            tracing::warn!(reason, "no checkpoints can be published");
        }
        self.status.update(|status| {
            status.counters.reconnects = writer.counters.reconnects;
            (status.phase, status.stopped_because, status.copy) =
                (Phase::Stopped, Some(reason.clone()), None);
        });
        self.status.delay(None, writer.now.instant);
        self.copies.end_session(&reason);
        self.recorder.end_session();
        self.markers.end_session();
        self.waits.end_session();
        self.deploys.end_session();
        if let Stop::Source(Error::Undecodable(_)) = stop {
            let (position, (earlier, attempts)) = (writer.progress.position, self.undecodable);
            self.undecodable = (position, if position == earlier { attempts + 1 } else { 1 });
        }
        if matches!(stop, Stop::Gap(_)) || self.undecodable.1 >= DECODING_ATTEMPTS {
            self.undecodable.1 = 0;
            self.abandon_slot(&reason);
        }
        for proposal in self.session.take().into_iter().flat_map(|session| session.catalog.into_proposals()) {
            self.deploys.propose(&mut self.writer, proposal);
        }
        self.outage = Some(reason);
        self.teardown.take()
    }

    /// Gives up on our position. A transaction that is partly in the log stays unpublished until the tables have been
    /// repaired, whether or not the source still has it.
    fn abandon_slot(&mut self, reason: &str) {
        let state = self.writer.state_mut();
        state.identity.slot = None;
        state.schema.forget_unseen();
        for (_, table) in state.tables.iter_mut() {
            table.require(self.deploys.rules().urgency_of_fault(table), reason);
        }
        (self.writer.progress.transaction, self.writer.progress.last_commit, self.writer.cursor) =
            (None, None, None);
        self.writer.last_change.note_gap();
    }

    /// Has every table compared. That is in the log no later than the first cursor of the server's new run.
    pub fn note_restart(&mut self, restart: Restart) {
        for (_, table) in self.writer.state_mut().tables.iter_mut() {
            match restart {
                Restart::Durable => table.require(CopyReason::Check, "the source has restarted"),
                Restart::Lossy => table.require(
                    self.deploys.rules().urgency_of_fault(table),
                    "the source has restarted, and its settings let a crash lose commits",
                ),
            }
        }
    }

    fn is_torn_down(&self) -> bool {
        self.writer.state().identity.torn_down == Some(self.recorder.incarnation())
    }

    fn accept(&mut self, event: Event) -> Result {
        let Self { writer, recorder, markers, deploys, copies, .. } = self;
        match (event, &mut self.session) {
            (Event::Alarm, _) => {}
            (Event::Request(request, responder), _) => self.serve(request, responder)?,
            (Event::Applied(entry), session) => {
                let is_of_session = session.as_ref().is_some_and(|session| entry > session.began_after);
                self.actions
                    .extend(writer.note_applied(entry).filter(|_| is_of_session).map(Action::Acknowledge));
            }
            (Event::Connected(tracker), session) => {
                let catalog = CatalogWatch::default();
                let (stream, index_gc) = (StreamReader::new(self.index.clone(), tracker), IndexGc::default());
                (*session, self.outage) = (
                    Some(StreamParts { rules: None, began_after: writer.seal(), catalog, stream, index_gc }),
                    None,
                );
            }
            (_, None) => unreachable!("other events come only during a session"),
            (Event::Changes(changes), Some(session)) => {
                writer.note_arrival();
                writer.warm(changes.keys());
                session.stream.offer(changes);
            }
            (Event::Reconciliation(reconciliation, step), _) => {
                copies.take_step(writer, reconciliation, step)?
            }
            (Event::Scanned(keys), Some(session)) => session.index_gc.accept(writer, keys),
            (Event::Catalog(answer), Some(session)) => {
                let (schema, proposals) =
                    session.catalog.accept(&mut *session.stream.tracker, writer, copies, answer)?;
                if let Some(schema) = schema {
                    session.stream.note_review(deploys.rules());
                    deploys.note_review(writer, schema);
                    self.schema.note_review();
                    self.actions.push(Action::UseKeyColumns(key_columns(writer).into()));
                    // It takes even an idle stream past the description.
                    if writer.state().schema.transient_hold().is_some() {
                        markers.request();
                    }
                }
                proposals.into_iter().for_each(|proposal| deploys.propose(writer, proposal));
            }
            (Event::Counted(count), _) => deploys.accept_count(count),
            (Event::MarkerSent, _) => copies.note_marked(markers.note_sent()),
            (Event::PrimaryChecked { confirmation, spacing }, _) => {
                markers.note_checked(confirmation, spacing)
            }
            (Event::ReservationsWritten(marks), _) => recorder.note_written(writer, marks),
            (Event::WriteCeilingRaised(ceiling), _) => self.write_checkpoints.note_raised(ceiling),
            (Event::UserCeilingsRaised(recorded), _) => self.note_user_ceilings(recorded),
            (Event::RevocationsWritten { keeps_record }, _) => self.revoker.note_written(keeps_record),
            (Event::SchemaWritten, _) => self.schema.note_written(),
            (Event::ChangedTables(tables), Some(session)) => {
                return Err(session.stream.skip_transaction(writer, copies, tables));
            }
        }
        Ok(())
    }

    /// Does all that the state now calls for. No row is read between a change of rules and the review of the tables.
    fn advance(&mut self) -> Result {
        let Self { writer, actions, recorder, write_checkpoints, markers, deploys, copies, .. } = self;
        if let Some(session) = &mut self.session {
            if writer.is_reviewed {
                actions.extend(self.schema.tend(writer, deploys.rules()).map(Action::WriteSchema));
            }
            actions.extend(write_checkpoints.users.take_raise().map(Action::RaiseUserCeilings));
            actions.extend(self.revoker.take_write(writer)?.map(Action::WriteRevocations));
            session.follow_rules(deploys.rules(), copies, writer.now.instant, actions);
            tend_eras(recorder, writer, actions)?;
            copies.tend(writer)?;
            if writer.is_reviewed {
                deploys.tend(writer, recorder, &copies.failures().collect_vec())?;
                actions.extend(deploys.take_diff().map(Action::DiffDefinitions));
                actions.extend(recorder.take_write().map(Action::WriteReservations));
                session.follow_rules(deploys.rules(), copies, writer.now.instant, actions);
                actions.extend(
                    session.index_gc.tend(writer, deploys.rules()).map(|scan| Action::Scan(Some(scan))),
                );
            }
            if writer.is_reviewed {
                let pass_marker = |writer: &mut _, copies: &mut _, content: &_| {
                    markers.pass(writer, deploys.rules(), recorder, write_checkpoints, copies, content)
                };
                session.stream.read(writer, copies, &mut session.catalog, pass_marker, actions)?;
                writer.place_unserved_rows()?;
                actions.extend(write_checkpoints.take_raise().map(Action::RaiseWriteCeiling));
                if writer
                    .state()
                    .schema
                    .transient_hold()
                    .is_some_and(|it| it.until <= writer.progress.position)
                {
                    writer.state_mut().schema.end_transient_hold();
                }
                // What the stream has just done may call for a copy, or for more ids.
                tend_eras(recorder, writer, actions)?;
                if !time::is_awaited(writer, deploys.rules()) {
                    actions.extend(copies.take_outrun_tables(writer).map(Action::CompleteRows));
                    let started = copies.start_reconciliations(writer, deploys.postponed_tables());
                    actions.extend(started.into_iter().map(Action::StartReconciliation));
                }
            }
            session.index_gc.write(writer, deploys.rules())?;
            if copies.take_marker_request() {
                copies.note_marker_requested(markers.request());
            }
            actions.extend(session.catalog.tend(&mut *session.stream.tracker, writer, copies));
            self.track_full_repair();
            self.show_status();
        }
        self.writer.seal_if_due();
        if self.session.is_some() {
            // A checkpoint's marker is committed while the log commits the checkpoint.
            let marker =
                self.markers.tend(&self.writer, self.recorder.incarnation(), self.copies.id_to_mark());
            self.actions.extend(marker.into_iter().flatten());
            self.actions.extend(self.markers.check_primary(self.writer.now.instant));
        }
        Ok(())
    }

    /// A copy that fails may do so for ever, so the tablets that do not read its table then go on.
    fn track_full_repair(&mut self) {
        let state = self.writer.state();
        let is_full = state.repairs_all(self.writer.held()) && self.copies.failures().next().is_none();
        if is_full != state.is_in_full_repair {
            self.writer.state_mut().is_in_full_repair = is_full;
        }
    }

    fn show_status(&mut self) {
        let (writer, failures) = (&mut self.writer, self.copies.failures().collect_vec());
        let stalled_rebuild = self.deploys.stalled_rebuild(writer.state(), &failures);
        let invisible = self.session.as_ref().and_then(|session| session.stream.tracker.stalled_at());
        self.waits.show(writer, &self.status, &failures, stalled_rebuild, invisible);
        let delay = self.session.as_ref().and_then(|session| session.stream.delay(writer, &self.copies));
        self.status.delay(delay, writer.now.instant);
        let leftovers = writer.state().leftovers(writer.tables_in_need().next().is_some());
        self.status.update(|status| {
            status.copy = self.copies.status(writer.now.instant);
            status.leftovers = leftovers.or(self.copies.leftovers()).map(String::from);
        });
        self.deploys.show_progress(writer.state(), failures.first().map(|&(_, failure)| failure));
    }
}

impl StreamParts {
    fn follow_rules(
        &mut self,
        rules: &Arc<Rules>,
        copies: &mut Copies,
        now: Instant,
        actions: &mut Vec<Action>,
    ) {
        if self.rules.as_ref().is_none_or(|earlier| !Arc::ptr_eq(earlier, rules)) {
            self.rules = Some(rules.clone());
            actions.push(Action::UseRules(rules.clone()));
            copies.use_rules(rules.clone(), now);
            self.catalog.use_rules(rules.clone());
            actions.extend(self.index_gc.abandon().then_some(Action::Scan(None)));
        }
    }
}

fn key_columns(writer: &Writer) -> KeyColumns {
    let tables = writer.state().tables.iter();
    KeyColumns::new(
        writer.state().seed,
        tables.filter_map(|(&id, it)| Some((id, it.description.as_deref()?))),
    )
}

fn tend_eras(recorder: &mut Recorder, writer: &mut Writer, actions: &mut Vec<Action>) -> Result {
    recorder.tend_eras(writer)?;
    actions.extend(recorder.take_write().map(Action::WriteReservations));
    Ok(())
}
