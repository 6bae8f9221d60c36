//! The life of an open stream: take a bounded step from the session, write all of it, and repeat.
//!
//! Nothing is taken from the session while anything is unwritten. A slow reader therefore holds one step's
//! bytes, and finds the newest checkpoint when it is ready for more.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bucketsync_stream::{Allowance, Progress, Session};
use bucketsync_wire::{Body, Effort, Line};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

use crate::budget::{Reservation, Turn};
use crate::catch_up::Stage;
use crate::charged::ChargedSession;
use crate::enrollment::Enrollment;
use crate::line_size::{self, LineSize};
use crate::link::Link;
use crate::metrics::Share;
use crate::opening::{Begun, Opened, Start, StreamPermit};
use crate::overload::{Pass, Ticket};
use crate::referral::RENEWAL_NOTICE;
use crate::refusal::{Reason, Refusal};
use crate::registry::{End, Registration};
use crate::server::Shared;
use crate::{goodbye, waiting};

const STEP_BYTES: usize = 256 << 10;
/// For a [`Stage::SmallOpening`], and the most that the last update of a tablet in [`Stage::Update`] may have had.
const SHORT_STEP_BYTES: usize = 32 << 10;
/// Passing over a session's buckets takes about as long as making lines of this fraction of its size.
const BUCKETS_AS_LINES: usize = 32;
/// A live update that takes more memory than this to make is left to a catch-up thread.
const LIVE_STEP_BYTES: usize = 512 << 10;
/// A step that makes a long line takes up to 50 MB and a tenth of a second.
const MAX_LONG_STEPS: usize = 4;

pub struct Pump {
    /// Absent while a catch-up thread has it.
    source: Option<Box<SessionOutput>>,
    /// Until its lines are sent.
    first_step: Option<FirstStep>,
    link: Link,
    ticket: Arc<Ticket>,
    /// Held from a live update's turn until its first write, or until it has to wait.
    pass: Option<Pass>,
    /// The work of its last live update, in bytes of lines. None until it has caught up.
    update_bytes: Option<usize>,
    token_expires: Instant,
    next_notice: Instant,
    /// When the download in progress began, and the bytes that the connection had sent by then.
    download: (Instant, u64),
    line_size: LineSize,
    /// Whether the last write had to wait.
    was_blocked: bool,
    /// Why the session failed, if it did.
    failure: Option<Refusal>,
    registration: Registration,
    _admission: StreamPermit,
    _enrollment: Enrollment,
}

/// What the step that was taken as the session opened has returned. Its lines are in the body.
pub struct FirstStep {
    outcome: Box<(Progress, Reservation)>,
    /// Whether the client has had lines of this body before.
    follows_others: bool,
}

pub struct SessionOutput {
    charged: ChargedSession,
    body: Body,
}

impl SessionOutput {
    /// Takes a new session's first step, while all that opening it has read is still in the processor's cache.
    pub fn begin(
        charged: ChargedSession,
        body: Body,
        stage: Stage,
    ) -> Result<(Box<Self>, FirstStep), Refusal> {
        let mut reservation = Reservation::new(charged.charge.user().clone());
        let follows_others = body.plain_total() > 0;
        let mut source = Box::new(Self { charged, body });
        let bytes = if matches!(stage, Stage::SmallOpening) { SHORT_STEP_BYTES } else { STEP_BYTES };
        let progress = source.step(&mut reservation, bytes, true, None)?;
        Ok((source, FirstStep { outcome: Box::new((progress, reservation)), follows_others }))
    }

    /// The bytes that are ready to be sent.
    pub fn unsent(&self) -> usize {
        self.body.len()
    }

    pub fn session(&self) -> &Session {
        &self.charged.session
    }

    /// `long` is the size of a long line, and whether there is time to make one. Afterwards the reservation covers just the body.
    fn step(
        &mut self,
        reservation: &mut Reservation,
        bytes: usize,
        may_block: bool,
        long: Option<(usize, bool)>,
    ) -> Result<Progress, Refusal> {
        let reserve = &mut |bytes| (may_block || bytes <= LIVE_STEP_BYTES) && reservation.try_grow(bytes);
        let (long_line_bytes, may_make_long_line) =
            (long.map(|(bytes, _)| bytes), matches!(long, Some((_, true))));
        let allowance = Allowance { bytes, long_line_bytes, may_make_long_line, may_block, reserve };
        let progress = self.charged.session.advance(&mut self.body, allowance);
        self.body.compress_pending();
        self.body.effort = Effort::Quick;
        reservation.shrink_to(self.body.len());
        if may_block && progress.is_ok() {
            self.charged.recharge()?;
        }
        Ok(progress?)
    }
}

impl Pump {
    /// None if the stream ended before it had a session.
    pub async fn start(shared: &Shared, opened: Box<Opened<'_>>, mut link: Link) -> Option<Box<Self>> {
        let Opened { start, format, encoding, token_expires, mut registration, admission } = *opened;
        let token_expires = token_expires.into();
        let Begun { source, first_step, enrollment } = match start {
            Start::Now(begun) => begun,
            Start::Queued(queued) => {
                waiting::wait(shared, queued, &mut link, &mut registration, token_expires).await?
            }
            Start::Referred(applicant) => {
                let body = Body::new(format, encoding);
                let referral =
                    waiting::refer(shared, *applicant, body, &mut link, &mut registration, token_expires);
                Box::pin(referral).await?
            }
        };
        let now = Instant::now();
        Some(Box::new(Self {
            ticket: shared.overload.gate.ticket(source.session().follower()),
            pass: None,
            update_bytes: None,
            source: Some(source),
            first_step: Some(first_step),
            link,
            token_expires,
            next_notice: next_notice(now, token_expires, shared.timeouts.keepalive),
            download: (now, 0),
            line_size: LineSize::new(now.into()),
            was_blocked: false,
            failure: None,
            registration,
            _admission: admission,
            _enrollment: enrollment,
        }))
    }

    pub async fn run(mut self: Box<Self>, shared: &Shared) {
        let end = {
            let mut timer = pin!(sleep_until(self.next_notice));
            loop {
                if let Err(end) = self.round(shared, timer.as_mut()).await {
                    break end;
                }
            }
        };
        self.pass = None;
        shared.metrics.ended.count(end.name());
        Box::pin(self.say_goodbye(shared, end)).await;
        self.count_written(shared);
        self.registration.end(end.name(), self.failure.map(|failure| failure.description.into()));
    }

    /// Brings the tablet up to date, and waits until it no longer is.
    async fn round(&mut self, shared: &Shared, mut timer: Pin<&mut Sleep>) -> Result<(), End> {
        let (mut waited_for, plain_before) = (None, self.source().body.plain_total());
        let changed_at = self.update_bytes.map(|_| self.source().session().follower().changed_at());
        loop {
            self.check_clock(shared)?;
            let (before, (progress, reservation)) = match self.first_step.take() {
                Some(FirstStep { outcome, .. }) => (0, *outcome),
                None => (self.source().body.plain_total(), self.step(shared, waited_for.take()).await?),
            };
            self.send(shared, Some(reservation), timer.as_mut()).await?;
            self.note_completion(shared);
            match progress {
                Progress::More => {
                    let bytes = self.source().body.plain_total() - before;
                    self.line_size.wrote(bytes as usize, Instant::now().into());
                    tokio::task::coop::consume_budget().await;
                }
                Progress::NeedsMemory(bytes) => {
                    waited_for = Some(Box::pin(self.wait_for_memory(shared, bytes, timer.as_mut())).await?);
                }
                Progress::Idle => break,
            }
        }
        changed_at.inspect(|at| shared.metrics.update_delay.record(at.elapsed()));
        let SessionOutput { charged, body } = &**self.source.as_ref().expect("no step is running");
        let lines = self.update_bytes.map_or(0, |_| (body.plain_total() - plain_before) as usize);
        self.update_bytes = Some(lines + charged.charge.footprint().own / BUCKETS_AS_LINES);

        // A quiet tablet is served at once, and a busy one gets several checkpoints' changes in one write.
        let rested = Instant::now() + shared.overload.decisions().live_gap;
        while self.pass.is_none() {
            match self.turn_before_notice(timer.as_mut()).await? {
                Some(pass) if Instant::now() >= rested => self.pass = Some(pass),
                Some(too_early) => {
                    drop(too_early);
                    timer.as_mut().reset(rested);
                    timer.as_mut().await;
                }
                None => {
                    self.check_clock(shared)?;
                    self.send(shared, None, timer.as_mut()).await?;
                }
            }
        }
        self.download = (Instant::now(), self.registration.record.bytes_sent.load(Relaxed));
        self.line_size = LineSize::new(self.download.0.into());
        Ok(())
    }

    fn source(&mut self) -> &mut SessionOutput {
        self.source.as_mut().expect("the stream ends if a step loses its source")
    }

    /// Ends the stream if its time has come, and otherwise adds a keepalive if one is due.
    fn check_clock(&mut self, shared: &Shared) -> Result<(), End> {
        let now = Instant::now();
        if let Some(why) = self.registration.record.dismissal() {
            return Err(why);
        }
        if now >= self.token_expires {
            return Err(End::TokenExpired);
        }
        // One that shares an update's packet costs next to nothing. Near expiry, a notice would make the client reconnect.
        let rides_along = self.pass.is_some() && self.token_expires > now + 3 * RENEWAL_NOTICE;
        if now + if rides_along { shared.timeouts.keepalive / 3 } else { Duration::ZERO } >= self.next_notice
        {
            let line = keepalive(now, self.token_expires);
            self.source().body.line(&line);
            self.next_notice = next_notice(now, self.token_expires, shared.timeouts.keepalive);
        }
        Ok(())
    }

    /// Also returns the memory for what the step has put in the body.
    async fn step(
        &mut self,
        shared: &Shared,
        waited_for: Option<Box<Reservation>>,
    ) -> Result<(Progress, Reservation), End> {
        // A tablet whose socket was full may have fallen behind what the store has in memory.
        let may_block = std::mem::take(&mut self.was_blocked) || waited_for.is_some();
        let source = self.source();
        let mut reservation =
            waited_for.map_or_else(|| Reservation::new(source.charged.charge.user().clone()), |boxed| *boxed);
        let outcome = if may_block || source.charged.session.is_catching_up() {
            Box::pin(self.step_on_thread(shared, reservation)).await?
        } else {
            source.step(&mut reservation, STEP_BYTES, false, None).map(|progress| (progress, reservation))
        };
        outcome.map_err(|failure| match self.failure.insert(failure).reason {
            Reason::TooManyBuckets | Reason::TooLarge => End::TooManyBuckets,
            Reason::OverQuota | Reason::Overloaded => End::OverQuota,
            _ => End::Failed,
        })
    }

    async fn step_on_thread(
        &mut self,
        shared: &Shared,
        mut reservation: Reservation,
    ) -> Result<Result<(Progress, Reservation), Refusal>, End> {
        self.pass = None;
        let user = self.source().charged.charge.user().clone();
        let turn = self.unless_ended(Turn::wait(user)).await?;
        self.check_clock(shared)?;
        let mut source = self.source.take().expect("it was just there");
        let (began, sent_before) = self.download;
        let had = self.registration.record.bytes_sent.load(Relaxed) - sent_before;
        let has_room = shared.metrics.bytes_unsent.get() < shared.limits.max_unsent_bytes / 4;
        let long = self.line_size.next(source.body.format(), self.link.lines_ahead()).filter(|_| has_room);
        let counted = long.and_then(|_| begin_long_step(shared));
        source.body.effort =
            line_size::effort(shared, self.line_size.is_slow(self.registration.record.origin.is_far));
        let is_update = had == 0 && self.update_bytes.is_some_and(|bytes| bytes <= SHORT_STEP_BYTES);
        let stage = if is_update { Stage::Update } else { Stage::Sent(had) };
        let waiting = Arc::new(Mutex::new(Some(source)));
        let handed_over = waiting.clone();
        let mut step = turn.run(&shared.catch_ups, began.into(), stage, move || {
            let mut source = handed_over.lock().take()?;
            let outcome =
                source.step(&mut reservation, STEP_BYTES, true, long.map(|bytes| (bytes, counted.is_some())));
            drop(counted);
            Some((source, outcome.map(|progress| (progress, reservation))))
        });
        // Behind a crowd of downloads, a step can wait for longer than a client waits for a line, or than its token lasts.
        let (done, ended) = loop {
            let ended = match self.unless_ended(timeout_at(self.next_notice, &mut step)).await {
                Ok(Ok(done)) => break (done, None),
                other => other.err(),
            };
            if !self.tend_waiting_step(shared, &waiting, ended)? {
                break (step.await, ended);
            }
        };
        let (source, outcome) = done.ok().flatten().ok_or(End::Failed)?;
        shared.catch_ups.charge(source.unsent());
        self.source = Some(source);
        match ended {
            // The lines of a step that has failed must not be sent with the goodbye.
            Some(end) if outcome.is_ok() => Err(end),
            _ => Ok(outcome),
        }
    }

    /// Sends a keepalive, or takes the source back from its step if the stream has ended. False if the step has begun.
    fn tend_waiting_step(
        &mut self,
        shared: &Shared,
        waiting: &Mutex<Option<Box<SessionOutput>>>,
        ended: Option<End>,
    ) -> Result<bool, End> {
        let mut waiting = waiting.lock();
        let Some(source) = waiting.take() else { return Ok(false) };
        self.source = Some(source);
        ended.map_or_else(|| self.check_clock(shared), Err)?;
        let chunks = self.source().body.take();
        self.link.queue(chunks);
        *waiting = self.source.take();
        Ok(true)
    }

    /// Keeps its place in the queue while it sends keepalives.
    async fn wait_for_memory(
        &mut self,
        shared: &Shared,
        bytes: usize,
        mut timer: Pin<&mut Sleep>,
    ) -> Result<Box<Reservation>, End> {
        let user = self.source().charged.charge.user().clone();
        let (mut reserving, began) = (pin!(Reservation::wait_for(user, bytes)), Instant::now());
        loop {
            if let Ok(reservation) =
                self.unless_ended(timeout_at(self.next_notice, reserving.as_mut())).await?
            {
                return Ok(Box::new(reservation));
            }
            if began.elapsed() >= shared.timeouts.stalled {
                self.source().charged.session.stalled();
            }
            self.check_clock(shared)?;
            self.send(shared, None, timer.as_mut()).await?;
        }
    }

    async fn unless_ended<T>(&mut self, wait: impl Future<Output = T>) -> Result<T, End> {
        let mut wait = pin!(wait);
        poll_fn(|cx| {
            if let Poll::Ready(outcome) = wait.as_mut().poll(cx) {
                return Poll::Ready(Ok(outcome));
            }
            match (self.link.poll_end(cx), self.registration.record.poll_dismissal(cx)) {
                (Poll::Ready(end), _) | (_, Poll::Ready(end)) => Poll::Ready(Err(end)),
                _ => Poll::Pending,
            }
        })
        .await
    }

    /// Writes all that the body holds.
    async fn send(
        &mut self,
        shared: &Shared,
        reservation: Option<Reservation>,
        mut timer: Pin<&mut Sleep>,
    ) -> Result<(), End> {
        let chunks = self.source().body.take();
        self.link.queue(chunks);
        // Nearly always, the socket takes it all at once.
        if let Poll::Ready(end) = poll_fn(|cx| Poll::Ready(self.link.poll_end(cx))).await {
            return Err(end);
        }
        self.pass = None;
        let timeouts = &shared.timeouts;
        let (mut least_unsent, mut progressed) = (usize::MAX, None);
        while !self.link.is_flushed() {
            self.count_written(shared);
            let (now, unsent) = (Instant::now(), self.link.unsent());
            if unsent < least_unsent {
                (least_unsent, progressed) = (unsent, Some(now));
            }
            let _counted = shared.metrics.bytes_unsent.add(unsent);
            self.was_blocked = true;
            let pressed = reservation.as_ref().is_some_and(Reservation::is_in_demand);
            let stuck = progressed.map_or(Duration::ZERO, |at| now - at);
            if stuck >= if pressed { timeouts.abandoned_under_pressure } else { timeouts.abandoned } {
                return Err(End::Stalled);
            }
            if now >= self.token_expires {
                return Err(End::TokenExpired);
            }
            if stuck >= timeouts.stalled {
                self.source().charged.session.stalled();
            }
            let look_again = now + timeouts.stalled.min(timeouts.abandoned_under_pressure) / 4;
            timer.as_mut().reset(look_again.min(self.token_expires));
            poll_fn(|cx| match (self.link.poll_end(cx), self.registration.record.poll_dismissal(cx)) {
                (Poll::Ready(end), _) | (_, Poll::Ready(end)) => Poll::Ready(Err(end)),
                _ if self.link.is_flushed() => Poll::Ready(Ok(())),
                _ => timer.as_mut().poll(cx).map(Ok),
            })
            .await?;
        }
        self.count_written(shared);
        Ok(())
    }

    /// Idles until something that the tablet follows has changed and its turn has come. None if a keepalive is due first.
    async fn turn_before_notice(&mut self, mut timer: Pin<&mut Sleep>) -> Result<Option<Pass>, End> {
        if timer.deadline() != self.next_notice {
            timer.as_mut().reset(self.next_notice);
        }
        let Self { ticket, link, registration, update_bytes, .. } = self;
        let mut turn = pin!(ticket.update(update_bytes.unwrap_or(0)));
        poll_fn(|cx| match (link.poll_end(cx), registration.record.poll_dismissal(cx)) {
            (Poll::Ready(end), _) | (_, Poll::Ready(end)) => Poll::Ready(Err(end)),
            _ => match turn.as_mut().poll(cx) {
                Poll::Ready(pass) => Poll::Ready(Ok(Some(pass))),
                Poll::Pending => timer.as_mut().poll(cx).map(|()| Ok(None)),
            },
        })
        .await
    }

    fn count_written(&mut self, shared: &Shared) {
        let written = self.link.take_written();
        self.registration.record.bytes_sent.fetch_add(written, Relaxed);
        shared.metrics.bytes_sent.fetch_add(written, Relaxed);
    }

    fn note_completion(&mut self, shared: &Shared) {
        let session = &self.source().charged.session;
        let (Some(checkpoint), config) = (session.completed(), session.completed_config()) else { return };
        let record = &self.registration.record;
        let previous = record.complete(checkpoint, config);
        if previous.is_none() {
            shared.metrics.first_checkpoint.record(record.origin.arrived.elapsed());
        }
        if previous != Some(checkpoint) {
            shared.metrics.checkpoints_completed.fetch_add(1, Relaxed);
        }
    }

    async fn say_goodbye(&mut self, shared: &Shared, end: End) {
        // The session is dropped first, so that a lingering socket holds nothing back.
        let close = |source: Box<SessionOutput>| {
            source.charged.close(&shared.catch_ups);
            source.body
        };
        let body = self.source.take().map(close).filter(|_| self.failure.is_none());
        let body = body.and_then(|body| match self.first_step.take() {
            // Its token or this node was found wanting before the first step was sent, so its lines are withheld.
            Some(step) => (!step.follows_others).then(|| Body::new(body.format(), body.encoding())),
            None => Some(body),
        });
        goodbye::say(shared, &mut self.link, body, end, self.failure.as_ref()).await;
    }
}

/// A long line may never be wanted again, so it is made only with time to spare, and by at most half of the threads.
fn begin_long_step(shared: &Shared) -> Option<Share> {
    let most = (shared.limits.catch_up_threads / 2).clamp(1, MAX_LONG_STEPS);
    (shared.catch_ups.waiting() == 0).then(|| shared.metrics.long_steps.add_one_below(most))?
}

pub fn keepalive(now: Instant, token_expires: Instant) -> Line<'static> {
    Line::TokenExpiresIn((token_expires - now).as_secs_f32().ceil() as i32)
}

/// A notice is due after each keepalive period, when it is time to renew, and at expiry. None is due at once,
/// since a client whose tokens are short-lived would then reconnect in a tight loop.
pub fn next_notice(now: Instant, token_expires: Instant, keepalive: Duration) -> Instant {
    // Tablets that came in one wave should not stay in step.
    let periodic = now + keepalive.mul_f32(rand::random_range(0.9..1.1));
    let renew =
        token_expires.checked_sub(RENEWAL_NOTICE).filter(|&renew| renew > now + Duration::from_secs(1));
    periodic.min(renew.unwrap_or(token_expires))
}
