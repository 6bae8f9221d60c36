//! Runs the [`Pipeline`] for one term of leadership: connects to the source, brings it events and carries out its actions.
//!
//! | File | Job |
//! | --- | --- |
//! | `connect` | The steps of connecting that every source takes |
//! | `session` | What a source hands over once it has a stream |
//! | `link` | The tasks of one session, and the actions that they carry out |
//! | `feed`, `reconciliation` | The stream and copies, through the workers |
//! | `read_ahead` | Looks up the rows of transactions that are still open |
//! | `record` | Reads and writes of our record in the source |
//! | `teardown` | Leaving the source |
//! | `monitor` | Watches the source for operators |
//! | `appender` | Hands entries to the log |
//! | `acknowledgement` | Keeps the slot behind the archive |
//! | `host` | Blocking work, the wall clock and randomness |

mod acknowledgement;
mod appender;
mod arrivals;
mod by_key;
mod connect;
mod feed;
mod host;
mod link;
mod monitor;
mod read_ahead;
mod reconciliation;
pub mod record;
mod seen;
mod session;
mod teardown;
mod unchanged;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use self::acknowledgement::Acknowledgements;
use self::appender::Oversized;
pub use self::host::{Host, System};
use self::link::{LinkContext, SourceLink, joined};
pub use self::monitor::Monitor;
pub use self::session::{Following, Session};
pub use self::teardown::release_record;
use crate::api::log::Sealed;
use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::clock::Now;
use crate::index::overlay::EntryNumber;
use crate::pipeline::{Action, Event, Pipeline, SourceAction, SourceEvent};
use crate::rows::prepare::Preparer;
use crate::shared_status::SharedStatus;
use crate::source::SourceClient;
use crate::stop::{Result, Stop};
use crate::{Deposed, Log, Options, Request, RowIndex};

/// The one source that a driver follows.
const SOURCE: SourceId = SourceId::FIRST;
const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_secs(1);
/// Making such an entry again is costly, and only an operator can make it smaller.
const OVERSIZED_RETRY: Duration = Duration::from_secs(10);

/// A source, as the driver runs it. Any [`Connector`](bucketsync_source_api::Connector) is one, by way of
/// [`connector`](crate::connector). A source whose DDL is not in its stream implements this itself.
#[async_trait]
pub trait Source: SourceClient {
    /// This node may be about to lead. It may begin to log in, and must let go if [`Self::follow`] does not come soon.
    fn prepare(&self) {}

    /// Gets from the log's position to a stream that is proven to continue it, by way of [`Driver::take_up`].
    async fn follow(&self, driver: &mut Driver) -> Result<Following>;
}

/// What one term works with.
pub struct Surroundings {
    pub options: Options,
    pub source: Arc<dyn Source>,
    pub log: Arc<dyn Log>,
    pub index: Arc<RowIndex>,
    pub host: Arc<dyn Host>,
}

pub struct Driver {
    pub pipeline: Pipeline,
    pub catalog_interval: Duration,
    source: Arc<dyn Source>,
    log: Arc<dyn Log>,
    pub acknowledgements: Acknowledgements,
    host: Arc<dyn Host>,
    pub index: Arc<RowIndex>,
    pub status: Arc<SharedStatus>,
    workers: usize,
    copy_memory: crate::CopyMemory,
    term: u64,
    claim: Arc<record::Claim>,
    inbox: mpsc::Receiver<(Request, Responder)>,
    entries: mpsc::UnboundedSender<Sealed>,
    /// It closes when the log refuses an entry.
    applied: watch::Receiver<EntryNumber>,
    appender: AbortOnDropHandle<Option<Oversized>>,
}

impl Driver {
    /// Returns only when the term is over.
    pub async fn run(
        surroundings: Surroundings,
        status: Arc<SharedStatus>,
        mut inbox: mpsc::Receiver<(Request, Responder)>,
    ) -> Result {
        let (mut refusal, mut reconnects) = (None, 0);
        loop {
            let mut driver = Self::open(&surroundings, status.clone(), inbox)?;
            driver.pipeline.resume_reconnects(reconnects);
            let Err(stop) = driver.keep_following(refusal).await;
            let Stop::Deposed(_) = stop else { return Err(stop) };
            // The pipeline is ahead of the log, so it starts again from the row index.
            drop(driver.entries);
            refusal = Some(joined(driver.appender.await)?.ok_or(stop)?);
            (inbox, reconnects) = (driver.inbox, driver.pipeline.reconnects());
        }
    }

    fn link_context(&self) -> LinkContext {
        LinkContext {
            source: self.source.clone(),
            host: self.host.clone(),
            history: self.pipeline.history(),
            claim: self.claim.clone(),
            workers: self.workers,
            copy_memory: self.copy_memory,
            preparer: Preparer { index: self.index.clone(), applied: self.applied.clone() },
            status: self.status.clone(),
        }
    }

    fn open(
        Surroundings { options, source, log, index, host }: &Surroundings,
        status: Arc<SharedStatus>,
        inbox: mpsc::Receiver<(Request, Responder)>,
    ) -> Result<Self> {
        let (term, incarnation) = (log.term(), log.incarnation());
        let pipeline = Pipeline::open(
            options,
            index.clone(),
            status.clone(),
            incarnation,
            (source.address(), source.own_form()),
            host.rng(),
            now(&**host),
        )?;
        let ((entries, to_append), (report, applied)) = (mpsc::unbounded_channel(), watch::channel(0));
        let appender = appender::append(log.clone(), options.largest_entry_bytes, to_append, report);
        Ok(Self {
            pipeline,
            catalog_interval: options.catalog_interval,
            source: source.clone(),
            log: log.clone(),
            acknowledgements: Acknowledgements::new(options.archive_wal_bytes.unwrap_or(0)),
            host: host.clone(),
            index: index.clone(),
            status,
            workers: options.workers,
            copy_memory: options.copy_memory,
            term,
            claim: record::Claim::new(incarnation).into(),
            inbox,
            entries,
            applied,
            appender: AbortOnDropHandle::new(tokio::spawn(appender)),
        })
    }

    async fn keep_following(&mut self, refusal: Option<Oversized>) -> Result<Infallible> {
        if let Some(refusal) = refusal {
            self.recover_from(Stop::Blocked(refusal.to_string())).await?;
            if let Err(stop) = self.serve_during(sleep(OVERSIZED_RETRY)).await {
                self.recover_from(stop).await?;
            }
        }
        let mut pause = FIRST_RETRY;
        loop {
            let started = Instant::now();
            let Err(stop) = self.follow_source().await;
            if started.elapsed() > LAST_RETRY {
                pause = FIRST_RETRY;
            }
            self.recover_from(stop).await?;
            match self.serve_during(sleep(pause)).await {
                Ok(()) => pause = LAST_RETRY.min(pause * 2),
                Err(stop) => self.recover_from(stop).await?,
            }
        }
    }

    async fn follow_source(&mut self) -> Result<Infallible> {
        // The history that names the slot, and any gap that was found, are on record before the source is touched.
        self.commit().await?;
        while !self.pipeline.is_ready_to_connect()? {
            self.serve_during(sleep(FIRST_RETRY)).await?;
        }
        let Following { connection, session, stream, tracker } = self.source.clone().follow(self).await?;
        self.pipeline.note_continuity();
        let mut link = SourceLink::start(self.link_context(), connection, session, stream);
        let mut event = Event::Source(SOURCE, SourceEvent::Connected(tracker));
        loop {
            self.step(event, Some(&mut link))?;
            let (wants_changes, wants_rows) =
                (self.pipeline.wants_changes(SOURCE), self.pipeline.wants_rows(SOURCE));
            event = tokio::select! {
                event = link.next(wants_changes, wants_rows) => Event::Source(SOURCE, event?),
                event = self.next_event() => event?,
            };
        }
    }

    async fn recover_from(&mut self, stop: Stop) -> Result {
        if let Stop::Deposed(_) | Stop::Index(_) = stop {
            return Err(stop);
        }
        match self.pipeline.end_session(SOURCE, &stop) {
            Some(responder) => self.tear_down(responder).await,
            None => Ok(()),
        }
    }

    fn step(&mut self, event: Event, mut link: Option<&mut SourceLink>) -> Result {
        let outcome = self.pipeline.handle(now(&*self.host), event);
        for action in self.pipeline.take_actions() {
            match (action, &mut link) {
                (Action::Append(entry), _) => self.entries.send(entry).map_err(|_| Deposed)?,
                (Action::Source(_, SourceAction::Acknowledge(position)), Some(link)) => {
                    let (unarchived, safe_bytes) = (self.log.unarchived(), self.status.safe_wal_bytes());
                    link.perform(SourceAction::Acknowledge(
                        self.acknowledgements.allow(position, unarchived, safe_bytes),
                    ))
                }
                (Action::Source(_, action), Some(link)) => link.perform(action),
                (_, None) => {}
            }
        }
        outcome
    }

    /// One that needs no session. Cancel-safe.
    async fn next_event(&mut self) -> Result<Event> {
        tokio::select! {
            Some((request, responder)) = self.inbox.recv() => Ok(Event::Request(request, responder)),
            changed = self.applied.changed() => match changed {
                Ok(()) => Ok(Event::Applied(*self.applied.borrow_and_update())),
                Err(_) => Err(Deposed.into()),
            },
            () = wake_at(self.pipeline.alarm()) => Ok(Event::Alarm),
        }
    }

    /// Awaits a future between sessions, and meanwhile takes requests.
    pub async fn serve_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let (mut future, mut event) = (std::pin::pin!(future), Event::Alarm);
        loop {
            self.step(event, None)?;
            event = tokio::select! {
                output = &mut future => {
                    self.pipeline.set_time(now(&*self.host));
                    return Ok(output);
                }
                event = self.next_event() => event?,
            };
        }
    }

    /// Between sessions, returns once all that has been written is committed. It takes no request meanwhile.
    async fn commit(&mut self) -> Result {
        let last = self.pipeline.seal();
        self.step(Event::Alarm, None)?;
        let applied = *self.applied.wait_for(|&applied| applied >= last).await.map_err(|_| Deposed)?;
        self.step(Event::Applied(applied), None)
    }
}

fn now(host: &dyn Host) -> Now {
    Now { instant: Instant::now(), unix: host.unix_time() }
}

/// Never returns without a time.
async fn wake_at(time: Option<Instant>) {
    match time {
        // The timer would round even a past time up to its next millisecond.
        Some(time) if time <= Instant::now() => {}
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
