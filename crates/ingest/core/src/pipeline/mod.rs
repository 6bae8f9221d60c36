//! The ordered stage: every decision of one term of leadership, with no I/O.
//!
//! The [`Pipeline`] takes an [`Event`] and the time, and leaves [`Action`]s for the driver. It reads no clock, starts no
//! task and draws only on the randomness that it was given, so the same events always make the same entries. Its one
//! other input is the row index, which holds what it wrote itself. Whether it may publish, and if not why, is the writer's
//! [`Clearance`](crate::clearance::Clearance).
//!
//! | Part | Owns |
//! | --- | --- |
//! | [`Context`] | The writer and the rules, which all the others work with |
//! | [`Deploys`] | Which config is pending, and when it may become active |
//! | [`Recorder`] | The source's copy of our watermarks, and the eras and ids reserved in it |
//! | [`Markers`] | The requests that wait for the stream to catch up |
//! | [`Copies`] | Comparing tables with snapshots |
//! | [`Waits`] | How long tablets have waited, and what `status` says of it |
//! | [`CatalogWatch`] | What is known of the catalog, and so how far the stream may go |
//! | [`StreamReader`] | The place in the stream, and what its relations stand for |
//! | [`Tidy`] | Clearing retired definitions out of the row index |
//!
//! The last three live as long as a *session*, which is one connection to the source. It may end between any two
//! changes, and the writer's progress says where the next one resumes.

mod catalog;
mod context;
pub mod deploy;
mod event;
mod markers;
mod relations;
mod row;
mod stream;
pub mod tidy;
mod waits;
mod write_checkpoints;

use std::sync::Arc;

use bucketsync_rules::Scratch;
use bucketsync_source::{Error, Position};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::Instant;

use self::catalog::CatalogWatch;
pub use self::context::Context;
use self::deploy::{Deploys, Proposal};
pub use self::event::{Action, Event, Now};
pub use self::markers::{MARKER_PREFIX, Markers};
use self::stream::StreamReader;
use self::tidy::Tidy;
use self::waits::Waits;
pub use self::write_checkpoints::write_floor;
use crate::handle::Responder;
use crate::identity::Recorder;
use crate::overlay::EntryNumber;
use crate::reconcile::Copies;
use crate::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::stop::{Result, Stop};
use crate::writer::Writer;
use crate::{Options, Phase, Refusal, Request, RowIndex};

/// The slot is replaced once this many streams in a row could not be decoded at one position.
const DECODING_ATTEMPTS: u32 = 3;

pub struct Pipeline {
    pub cx: Context,
    pub recorder: Recorder,
    pub markers: Markers,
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
    tidy: Tidy,
}

impl Pipeline {
    pub fn open(
        options: Arc<Options>,
        index: Arc<RowIndex>,
        status: Arc<SharedStatus>,
        incarnation: u64,
        address: String,
        mut rng: StdRng,
        now: Now,
    ) -> Result<Self> {
        let writer = Writer::open(&index, status.clone(), options.checkpoint_interval, &mut rng, now)?;
        let markers = Markers::new(rng.random(), now.instant);
        let mut cx = Context {
            options,
            incarnation,
            index,
            status,
            writer,
            trace: Default::default(),
            rules: Arc::default(),
            publication: None,
            layout_version: 0,
            catalog_reads: 0,
            rng,
            scratch: Scratch::default(),
            actions: Vec::new(),
        };
        let (deploys, recorder) = (Deploys::open(&mut cx), Recorder::new(address));
        let (copies, waits) = (Copies::default(), Waits::open(&cx));
        Ok(Self {
            cx,
            recorder,
            markers,
            deploys,
            copies,
            waits,
            session: None,
            outage: None,
            teardown: None,
            undecodable: Default::default(),
        })
    }

    /// After an error, the caller must [end the session](Self::end_session). Actions are to be taken either way.
    pub fn handle(&mut self, now: Now, event: Event) -> Result {
        self.cx.writer.now = now;
        self.accept(event)?;
        self.advance()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        let entries =
            self.cx.writer.take_sealed().map(|(shared, voters_only)| Action::Append { shared, voters_only });
        entries.chain(self.cx.actions.drain(..)).collect()
    }

    /// When there is next something to do, if nothing else happens.
    pub fn alarm(&self) -> Option<Instant> {
        let cx = &self.cx;
        let of_session = |session: &StreamParts| {
            [
                session.catalog.alarm(),
                self.markers.alarm(cx),
                self.copies.alarm(cx.now()),
                self.waits.alarm(cx.now()),
            ]
        };
        self.session.iter().flat_map(of_session).chain([cx.writer.alarm()]).flatten().min()
    }

    pub fn wants_changes(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.stream.wants_changes())
    }

    pub fn wants_rows(&self) -> bool {
        self.cx.writer.has_room() && !self.copies.has_unfinished_step()
    }

    /// Whether there is a config to connect for. Fails if an operator has to act first.
    pub fn is_ready_to_connect(&self) -> Result<bool> {
        if self.is_torn_down() {
            return Err(Stop::TornDown);
        }
        self.deploys.check_stored_configs()?;
        let has_config = self.cx.state().configs.newest().is_some();
        if !has_config {
            self.cx.status.update(|status| status.phase = Phase::AwaitingConfig);
        }
        Ok(has_config)
    }

    /// Also for an attempt that never got as far as a session. Returns whoever asked for a teardown, if that is why.
    pub fn end_session(&mut self, stop: &Stop) -> Option<Responder> {
        let (is_torn_down, reason, cx) = (self.is_torn_down(), stop.to_string(), &mut self.cx);
        (cx.publication, cx.writer.is_reviewed) = (None, false);
        cx.writer.counters.reconnects += u64::from(!is_torn_down);
        if self.outage.as_ref() != Some(&reason) {
            tracing::warn!(reason, "no checkpoints can be published");
        }
        cx.status.update(|status| {
            status.counters.reconnects = cx.writer.counters.reconnects;
            (status.phase, status.stopped_because, status.copy) =
                (Phase::Stopped, Some(reason.clone()), None);
        });
        std::mem::take(&mut self.copies).refuse_verifications(&reason);
        self.recorder.end_session();
        self.markers.end_session();
        self.waits.end_session();
        self.deploys.end_session();
        if let Stop::Source(Error::Undecodable(_)) = stop {
            let (position, (earlier, attempts)) = (cx.writer.progress.position, self.undecodable);
            self.undecodable = (position, if position == earlier { attempts + 1 } else { 1 });
        }
        if matches!(stop, Stop::Gap(_)) || self.undecodable.1 >= DECODING_ATTEMPTS {
            self.undecodable.1 = 0;
            cx.abandon_slot(&reason);
        }
        for proposal in self.session.take().into_iter().flat_map(|session| session.catalog.into_proposals()) {
            self.deploys.propose(cx, proposal);
        }
        self.outage = Some(reason);
        self.teardown.take()
    }

    fn is_torn_down(&self) -> bool {
        self.cx.state().torn_down == Some(self.cx.incarnation)
    }

    fn accept(&mut self, event: Event) -> Result {
        let Self { cx, recorder, markers, deploys, copies, .. } = self;
        match (event, &mut self.session) {
            (Event::Alarm, _) => {}
            (Event::Request(request, responder), _) => self.serve(request, responder)?,
            (Event::Applied(entry), session) => {
                let is_of_session = session.as_ref().is_some_and(|session| entry > session.began_after);
                cx.actions
                    .extend(cx.writer.note_applied(entry).filter(|_| is_of_session).map(Action::Acknowledge));
            }
            (Event::Connected, session) => {
                let (catalog, stream, tidy) =
                    (CatalogWatch::new(cx.now()), Default::default(), Default::default());
                (*session, self.outage) = (
                    Some(StreamParts { rules: None, began_after: cx.writer.seal(), catalog, stream, tidy }),
                    None,
                );
            }
            (_, None) => unreachable!("other events come only during a session"),
            (Event::Changes(changes), Some(session)) => {
                cx.writer.warm(changes.keys());
                session.stream.offer(changes);
            }
            (Event::Reconciliation(reconciliation, step), _) => copies.take_step(cx, reconciliation, step)?,
            (Event::Scanned(keys), Some(session)) => session.tidy.accept(cx, keys)?,
            (Event::Catalog(version, described), Some(session)) => {
                let is_described = described.is_some();
                let proposals = session.catalog.accept(cx, copies, &session.stream, version, described)?;
                if is_described {
                    deploys.note_review(cx);
                    // It takes even an idle stream past the description.
                    if cx.state().transient_hold.is_some() {
                        markers.request();
                    }
                }
                proposals.into_iter().for_each(|proposal| deploys.propose(cx, proposal));
            }
            (Event::Counted(count), _) => deploys.accept_count(count),
            (Event::MarkerSent, _) => markers.note_sent(cx),
            (Event::WatermarksWritten(marks), _) => recorder.note_written(cx, marks),
            (Event::WriteCeilingRaised(ceiling), _) => markers.write_ceiling.note_raised(ceiling),
            (Event::ChangedTables(tables), Some(session)) => {
                return Err(session.stream.skip_transaction(cx, copies, tables));
            }
        }
        Ok(())
    }

    /// Carries a request out, or queues it.
    fn serve(&mut self, request: Request, responder: Responder) -> Result {
        let cx = &mut self.cx;
        match (request, &self.outage) {
            (
                Request::Status
                | Request::ExplainRow { .. }
                | Request::Configs
                | Request::Preview(_)
                | Request::ExplainDenial(_)
                | Request::ClientSchema,
                _,
            ) => {
                unreachable!("the handle answers these")
            }
            (
                request @ (Request::Deploy { .. }
                | Request::DeployBeforeMigration { .. }
                | Request::OfferConfig { .. }),
                _,
            ) => {
                let proposal = Proposal { request, responder };
                match &mut self.session {
                    // It is judged by the catalog as it is now, since a migration may have run just before.
                    Some(session) => session.catalog.describe_for(proposal),
                    None => self.deploys.propose(cx, proposal),
                }
            }
            (Request::Adopt, _) => self.recorder.adopt_source(responder),
            (Request::Teardown, _) => {
                cx.writer.state_mut().torn_down = Some(cx.incarnation);
                cx.abandon_slot("replication was torn down");
                self.teardown = Some(responder);
                return Err(Stop::TornDown);
            }
            (_, Some(outage)) => _ = responder.send(Err(Refusal::Unavailable(outage.clone()))),
            (Request::WriteCheckpoint { user_id, client_id, request }, _) => {
                self.markers.admit_write_checkpoint(cx, user_id, &client_id, request, responder)?
            }
            (Request::OpenEra, _) => self.recorder.request_era(responder),
            (Request::Verify { repair }, _) => self.copies.request_verification(cx, repair, responder),
        }
        Ok(())
    }

    /// Does all that the state now calls for. No row is read between a change of rules and the review of the tables.
    fn advance(&mut self) -> Result {
        let Self { cx, recorder, markers, deploys, copies, waits, .. } = self;
        if let Some(session) = &mut self.session {
            session.follow_rules(cx, copies);
            recorder.tend_eras(cx)?;
            copies.tend(cx)?;
            if cx.writer.is_reviewed {
                deploys.tend(cx, recorder, copies)?;
                session.follow_rules(cx, copies);
                session.tidy.tend(cx);
            }
            if cx.writer.is_reviewed {
                session.stream.read(cx, copies, &mut session.catalog, markers)?;
                if cx
                    .state()
                    .transient_hold
                    .as_ref()
                    .is_some_and(|it| it.until <= cx.writer.progress.position)
                {
                    cx.writer.state_mut().transient_hold = None;
                }
                // What the stream has just done may call for a copy, or for more ids.
                recorder.tend_eras(cx)?;
                copies.start_reconciliations(cx, deploys.postponed_tables());
            }
            if copies.take_marker_request() {
                markers.request();
            }
            session.catalog.tend(cx, copies.awaits_catalog());
            markers.tend(cx);
            show_status(cx, deploys, copies, waits);
        }
        cx.writer.seal_if_due();
        Ok(())
    }
}

impl StreamParts {
    fn follow_rules(&mut self, cx: &mut Context, copies: &mut Copies) {
        if self.rules.as_ref().is_none_or(|rules| !Arc::ptr_eq(rules, &cx.rules)) {
            self.rules = Some(cx.rules.clone());
            cx.actions.push(Action::UseRules(cx.rules.clone()));
            copies.abandon_reconciliations(cx);
            self.tidy.abandon(cx);
        }
    }
}

fn show_status(cx: &mut Context, deploys: &Deploys, copies: &Copies, waits: &mut Waits) {
    waits.show(cx, copies);
    cx.status.update(|status| {
        status.copy = copies.status();
        status.leftovers =
            cx.state().leftovers(cx.writer.tables_in_need().next().is_some()).map(String::from);
    });
    deploy::show(cx, deploys.obstacle().or(copies.failures().next().map(|(_, failure)| failure)));
}
