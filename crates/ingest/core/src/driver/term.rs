//! The loop of one term. It brings the pipeline the events of every source, and connects again to each source that fails.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, poll_fn, select_all};
use itertools::Itertools;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::acknowledgement::Acknowledgements;
use super::appender::{self, Oversized};
use super::link::{LinkContext, SourceLink, Wants, joined};
use super::{Driver, FIRST_RETRY, Following, Shared, Source, Surroundings, record};
use crate::api::log::ClosedEntry;
use crate::api::request::Responder;
use crate::api::sources::{SourceId, Sources};
use crate::clock::Now;
use crate::index::overlay::EntryNumber;
use crate::pipeline::{Action, Event, Pipeline, SourceAction, SourceEvent};
use crate::rows::bulk::Gauge;
use crate::rows::prepare::Preparer;
use crate::shared_status::SharedStatus;
use crate::source::SourceClient;
use crate::state::Listed;
use crate::stop::{Result, Stop};
use crate::{Deposed, Request};

const LAST_RETRY: Duration = Duration::from_secs(1);
/// Making such an entry again is costly, and an operator may need time to make it smaller.
const OVERSIZED_RETRY: Duration = Duration::from_secs(10);
const MISORDERED: &str = "service.yaml lists another connection before the cluster's first source. Fix: put each new source \
                          at the end of `replication.connections`, under an id that no other has had";
const MISSING: &str =
    "the leader's service.yaml does not list it. Put it back there, or run `bucketsync sources remove`";

type Inbox = mpsc::Receiver<(Request, Responder)>;

struct Term<'a> {
    around: &'a Surroundings,
    shared: Arc<Shared>,
    readers: Sources<Reader>,
    /// The source that is asked first for an event.
    turn: usize,
    inbox: Inbox,
    entries: mpsc::UnboundedSender<ClosedEntry>,
    /// It closes when the log refuses an entry.
    applied: watch::Receiver<EntryNumber>,
    appender: AbortOnDropHandle<Option<Oversized>>,
}

/// Follows one source, from one session to the next.
struct Reader {
    /// `None` if this node's service config lacks it.
    source: Option<Arc<dyn Source>>,
    status: Arc<SharedStatus>,
    acknowledgements: Acknowledgements,
    stage: Stage,
    /// When the last attempt began, after its pause, and the pause before the next.
    began: Instant,
    pause: Duration,
}

enum Stage {
    Idle,
    Connecting(BoxFuture<'static, Result<(Driver, Following)>>),
    Following(Box<SourceLink>),
}

enum News {
    Connected(Driver, Following),
    Event(SourceEvent),
}

/// Returns only when the term is over.
pub async fn run_term(around: Surroundings, status: Arc<SharedStatus>, mut inbox: Inbox) -> Result {
    let (mut refusal, mut earlier) = (None, None::<Arc<Shared>>);
    loop {
        let mut term = Term::open(&around, status.clone(), inbox)?;
        earlier.take().inspect(|it| term.shared.pipeline.lock().succeed(&it.pipeline.lock()));
        let outcome = term.run(refusal).await;
        if !matches!(outcome, Ok(()) | Err(Stop::Deposed(_))) {
            return outcome;
        }
        // The pipeline is out of date or ahead of the log, so it starts again from the row index.
        drop((term.entries, term.readers));
        refusal = joined(term.appender.await)?;
        if refusal.is_none() {
            outcome?;
        }
        (inbox, earlier) = (term.inbox, Some(term.shared));
    }
}

impl<'a> Term<'a> {
    fn open(around: &'a Surroundings, status: Arc<SharedStatus>, inbox: Inbox) -> Result<Self> {
        let Surroundings { options, sources, log, index, host } = around;
        let listed = sources.iter().map(|it| Listed { id: &it.id, tags: &it.tags }).collect_vec();
        let clients = sources.iter().map(|it| &*it.source as &dyn SourceClient).collect_vec();
        let (rng, now) = (host.rng(), Now { instant: Instant::now(), unix: host.unix_time() });
        let pipeline =
            Pipeline::open(options, index.clone(), status, log.incarnation(), (&listed, &clients), rng, now)?;
        let readers = pipeline.connections().map(|(nth, status)| Reader {
            source: nth.map(|nth| sources[nth].source.clone()),
            status: status.clone(),
            acknowledgements: Acknowledgements::new(options.archive_wal_bytes.unwrap_or(0)),
            stage: Stage::Idle,
            began: now.instant,
            pause: FIRST_RETRY,
        });
        let shared = Arc::new(Shared {
            pipeline: pipeline.into(),
            host: host.clone(),
            term: log.term(),
            wake: Notify::new(),
            handled: watch::Sender::new(0),
            takes_requests: false.into(),
        });
        let ((entries, to_append), (report, applied)) = (mpsc::unbounded_channel(), watch::channel(0));
        let appender = appender::append(log.clone(), options.largest_entry_bytes, to_append, report);
        let appender = AbortOnDropHandle::new(tokio::spawn(appender));
        Ok(Self { around, shared, readers, turn: 0, inbox, entries, applied, appender })
    }

    /// Returns once the cluster has lost a source.
    async fn run(&mut self, refusal: Option<Oversized>) -> Result {
        for id in self.readers.ids() {
            let stop = match (&self.readers[id].source, &refusal) {
                (None, _) if id == SourceId::FIRST => Some(Stop::Blocked(MISORDERED.into())),
                (None, _) => Some(Stop::Blocked(MISSING.into())),
                (_, refusal) => refusal.as_ref().map(|it| Stop::Oversized(it.to_string())),
            };
            stop.map(|stop| self.shared.pipeline.lock().end_session(id, &stop));
            self.connect(id, if refusal.is_some() { OVERSIZED_RETRY } else { Duration::ZERO }, None);
        }
        while !self.shared.pipeline.lock().is_outdated() {
            self.turn += 1;
            let (shared, inbox) = (&*self.shared, &mut self.inbox);
            let alarm = shared.pipeline.lock().alarm();
            let request = poll_fn(|context| match shared.takes_requests.load(Ordering::Relaxed) {
                true => inbox.poll_recv(context),
                false => Poll::Pending,
            });
            let event = tokio::select! {
                (id, news) = next_news(&mut self.readers, shared, self.turn) => match news {
                    Ok(News::Event(event)) => Event::Source(id, event),
                    Ok(News::Connected(driver, following)) => self.begin_session(driver, following),
                    Err(stop) => {
                        self.recover(id, stop)?;
                        Event::Alarm
                    }
                },
                Some((request, responder)) = request => Event::Request(request, responder),
                changed = self.applied.changed() => match changed {
                    Ok(()) => Event::Applied(*self.applied.borrow_and_update()),
                    Err(_) => return Err(Deposed.into()),
                },
                () = wake_at(alarm) => Event::Alarm,
                () = shared.wake.notified() => Event::Alarm,
            };
            self.step(event)?;
        }
        Ok(())
    }

    fn step(&mut self, event: Event) -> Result {
        let applied = if let Event::Applied(entry) = event { Some(entry) } else { None };
        let (outcome, actions) = {
            let mut pipeline = self.shared.pipeline.lock();
            (pipeline.handle(self.shared.now(), event), pipeline.take_actions())
        };
        applied.map(|entry| self.shared.handled.send_replace(entry));
        for action in actions {
            match action {
                Action::Append(entry) => self.entries.send(entry).map_err(|_| Deposed)?,
                Action::Source(id, action) => self.readers[id].perform(action, self.around),
            }
        }
        outcome.or_else(|(id, stop)| self.recover(id, stop))
    }

    fn begin_session(&mut self, driver: Driver, following: Following) -> Event {
        let Following { connection, session, stream, tracker } = following;
        let Surroundings { options, index, host, .. } = self.around;
        let has_peers = self.readers.are_several();
        let reader = &mut self.readers[driver.id];
        let context = LinkContext {
            source: reader.source.clone().expect("it has been connected to"),
            host: host.clone(),
            dataset: driver.known().dataset,
            claim: driver.claim.clone(),
            workers: options.workers,
            copy_memory: options.copy_memory,
            preparer: Preparer {
                index: index.clone(),
                applied: self.applied.clone(),
                gauge: Gauge::new(options.deferral).into(),
            },
            status: reader.status.clone(),
            has_peers,
            gathered_bytes: if has_peers { options.gathered_bytes } else { 0 },
        };
        driver.take_requests(true);
        driver.acknowledged.inspect(|&slot| reader.acknowledgements.begin_session(slot));
        reader.stage = Stage::Following(SourceLink::start(context, connection, session, stream).into());
        Event::Source(driver.id, SourceEvent::Connected(tracker))
    }

    /// Ends a source's session or attempt, and begins the next attempt. Fails if the term is over.
    fn recover(&mut self, id: SourceId, stop: Stop) -> Result {
        if let Stop::Deposed(_) | Stop::Index(_) = stop {
            return Err(stop);
        }
        let reader = &mut self.readers[id];
        reader.stage = Stage::Idle;
        let pause = if reader.began.elapsed() > LAST_RETRY { FIRST_RETRY } else { reader.pause };
        reader.pause = LAST_RETRY.min(pause * 2);
        let (was_owner, teardown, is_owner) = {
            let mut pipeline = self.shared.pipeline.lock();
            (pipeline.is_owner(), pipeline.end_session(id, &stop), pipeline.is_owner())
        };
        self.connect(id, pause, teardown);
        self.shared.wake.notify_one();
        for other in self.readers.other_ids().filter(|_| was_owner && !is_owner) {
            if self.readers[other].source.is_some() {
                self.recover(other, Stop::Blocked("it waits for the first source".into()))?;
            }
        }
        Ok(())
    }

    /// The attempt first carries out the `teardown`, if there is one.
    fn connect(&mut self, id: SourceId, pause: Duration, teardown: Option<Responder>) {
        let teardown = teardown.map(|responder| (responder, self.readers.map(|it| it.source.clone())));
        let reader = &mut self.readers[id];
        let Some(source) = reader.source.clone() else { return };
        let driver = Driver {
            catalog_interval: self.around.options.catalog_interval,
            index: self.around.index.clone(),
            status: reader.status.clone(),
            acknowledged: None,
            id,
            claim: record::Claim::new(self.around.log.incarnation()).into(),
            shared: self.shared.clone(),
        };
        driver.take_requests(false);
        let attempt = async move {
            if let Some((responder, sources)) = teardown {
                driver.tear_down(responder, &sources).await?;
            }
            driver.follow(source, pause).await
        };
        (reader.stage, reader.began) = (Stage::Connecting(attempt.boxed()), Instant::now() + pause);
    }
}

impl Reader {
    /// Cancel-safe.
    async fn next(&mut self, wants: Wants) -> Result<News> {
        match &mut self.stage {
            Stage::Idle => pending().await,
            Stage::Connecting(attempt) => {
                attempt.await.map(|(driver, following)| News::Connected(driver, following))
            }
            Stage::Following(link) => link.next(wants).await.map(News::Event),
        }
    }

    fn perform(&mut self, action: SourceAction, around: &Surroundings) {
        let Stage::Following(link) = &mut self.stage else { return };
        link.perform(match action {
            SourceAction::Acknowledge(position) => {
                let (unarchived, safe_bytes) = (around.log.unarchived(), self.status.safe_wal_bytes());
                SourceAction::Acknowledge(self.acknowledgements.allow(position, unarchived, safe_bytes))
            }
            other => other,
        })
    }
}

/// Cancel-safe.
async fn next_news(readers: &mut Sources<Reader>, shared: &Shared, turn: usize) -> (SourceId, Result<News>) {
    let wants = |id| {
        let pipeline = shared.pipeline.lock();
        Wants {
            changes: pipeline.wants_changes(id),
            spooled: pipeline.wants_spooled(id),
            rows: pipeline.wants_rows(id),
            is_open: pipeline.is_open(id),
        }
    };
    if !readers.are_several() {
        return (SourceId::FIRST, readers.first_mut().next(wants(SourceId::FIRST)).await);
    }
    let each = readers.ids().zip(readers.iter_mut());
    let mut each = each.map(|(id, it)| it.next(wants(id)).map(move |news| (id, news)).boxed()).collect_vec();
    let first = turn % each.len();
    each.rotate_left(first);
    select_all(each).await.0
}

/// Never returns without a time.
async fn wake_at(time: Option<Instant>) {
    match time {
        // The timer would round even a past time up to its next millisecond.
        Some(time) if time <= Instant::now() => {}
        Some(time) => sleep_until(time).await,
        None => pending().await,
    }
}
