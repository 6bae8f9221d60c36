//! The life of an open stream: take a bounded step from the session, write all of it, and repeat.
//!
//! Nothing is taken from the session while anything is unwritten. A slow reader therefore holds one step's
//! bytes, and finds the newest checkpoint when it is ready for more.

mod offload;
mod output;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bucketsync_stream::Progress;
use bucketsync_wire::Body;
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

use self::offload::Download;
pub use self::output::{FirstStep, SessionOutput};
use self::output::{SHORT_STEP_BYTES, Step};
use crate::budget::Reservation;
use crate::downloads::Downloads;
use crate::enrollment::Enrollment;
use crate::metrics::Metrics;
use crate::open_stream::OpenStream;
use crate::opening::StreamPermit;
use crate::overload::{Overload, Pass, Stage, Ticket};
use crate::refusal::{Reason, Refusal};
use crate::registry::End;
use crate::write_batch::WriteBatch;
use crate::{Backend, Timeouts, goodbye};

/// Passing over a session's buckets takes about as long as making lines of this fraction of its size.
const BUCKETS_AS_LINES: usize = 32;
/// How long a held tablet that is connected waits for a review. Most holds end sooner.
const REVIEW_DELAY: Duration = Duration::from_secs(2);

/// All of the node that a stream with a session uses.
pub struct Streaming {
    pub timeouts: Timeouts,
    pub metrics: Arc<Metrics>,
    pub overload: Arc<Overload>,
    pub downloads: Arc<Downloads>,
    pub backend: Arc<dyn Backend>,
    pub crowd_writes: Arc<WriteBatch>,
    /// A batch of their own, so that a bystander does not wait with a crowd.
    pub other_writes: Arc<WriteBatch>,
}

/// A session that has taken its first step.
pub struct Begun {
    pub output: Box<SessionOutput>,
    pub first_step: FirstStep,
    pub enrollment: Enrollment,
}

pub struct Pump {
    /// Absent while a catch-up thread has it.
    output: Option<Box<SessionOutput>>,
    /// Until its lines are sent.
    first_step: Option<FirstStep>,
    stream: OpenStream,
    ticket: Arc<Ticket>,
    /// Held from a live update's turn until its first write, or until it has to wait.
    pass: Option<Pass>,
    /// The work of its last live update, in bytes of lines. None until it has caught up.
    update_bytes: Option<usize>,
    download: Download,
    /// Whether the last write had to wait.
    was_blocked: bool,
    /// When a held tablet has waited long enough for its hold to end.
    review_at: Option<Instant>,
    /// Why the session failed, if it did.
    failure: Option<Refusal>,
    _permit: StreamPermit,
    _enrollment: Enrollment,
}

impl Pump {
    pub fn new(node: &Streaming, begun: Begun, stream: OpenStream, permit: StreamPermit) -> Box<Self> {
        let Begun { output, first_step, enrollment } = begun;
        Box::new(Self {
            ticket: node.overload.gate.ticket(output.session().follower()),
            pass: None,
            update_bytes: None,
            output: Some(output),
            download: Download::begin(&stream, first_step.stage),
            first_step: Some(first_step),
            stream,
            was_blocked: false,
            review_at: None,
            failure: None,
            _permit: permit,
            _enrollment: enrollment,
        })
    }

    pub async fn run(mut self: Box<Self>, node: &Streaming) {
        let end = {
            let mut timer = pin!(sleep_until(self.stream.notices.next()));
            loop {
                if let Err(end) = self.catch_up(node, timer.as_mut()).await {
                    break end;
                }
                if let Err(end) = self.idle(node, timer.as_mut()).await {
                    break end;
                }
            }
        };
        self.pass = None;
        self.stream.note_end(&node.metrics, end, self.failure.as_ref());
        Box::pin(self.say_goodbye(node, end)).await;
        self.stream.count_written(&node.metrics);
    }

    /// Brings the tablet up to date.
    async fn catch_up(&mut self, node: &Streaming, mut timer: Pin<&mut Sleep>) -> Result<(), End> {
        let (mut waited_for, plain_before) = (None, self.output().body.plain_total());
        let changed_at = self.update_bytes.map(|_| self.output().session().follower().changed_at());
        loop {
            self.check_clock()?;
            let (before, (progress, reservation)) = match self.first_step.take() {
                Some(FirstStep { outcome, .. }) => (0, *outcome),
                None => (self.output().body.plain_total(), self.step(node, waited_for.take()).await?),
            };
            self.send(node, Some(reservation), timer.as_mut()).await?;
            self.note_completion(&node.metrics);
            match progress {
                Progress::More => {
                    let bytes = self.output().body.plain_total() - before;
                    self.download.wrote(bytes as usize);
                    tokio::task::coop::consume_budget().await;
                }
                Progress::NeedsMemory(bytes) => {
                    waited_for = Some(Box::pin(self.wait_for_memory(node, bytes, timer.as_mut())).await?);
                }
                Progress::Idle => break,
            }
        }
        changed_at.inspect(|at| node.metrics.update_delay.record(at.elapsed()));
        let SessionOutput { charged, body } = &**self.output.as_ref().expect("no step is running");
        let lines = self.update_bytes.map_or(0, |_| (body.plain_total() - plain_before) as usize);
        self.update_bytes = Some(lines + charged.charge.footprint().own / BUCKETS_AS_LINES);
        Ok(())
    }

    /// Sends keepalives until something that the tablet follows has changed, and its turn has come.
    async fn idle(&mut self, node: &Streaming, mut timer: Pin<&mut Sleep>) -> Result<(), End> {
        // A quiet tablet is served at once, and a busy one gets several checkpoints' changes in one write.
        let rested = Instant::now() + node.overload.decisions().live_gap;
        let (may_need_review, review_at) = (self.output().session().may_need_review(), self.review_at);
        self.review_at = may_need_review.then(|| review_at.unwrap_or_else(|| Instant::now() + REVIEW_DELAY));
        while self.pass.is_none() {
            if self.review_at.take_if(|at| *at <= Instant::now()).is_some() {
                if !self.output().charged.session.schedule_review() {
                    self.review_at = Some(Instant::now() + REVIEW_DELAY);
                    continue;
                }
                self.update_bytes = None;
                break;
            }
            match self.turn_before_notice(timer.as_mut()).await? {
                Some(pass) if Instant::now() >= rested => self.pass = Some(pass),
                Some(too_early) => {
                    drop(too_early);
                    timer.as_mut().reset(rested);
                    timer.as_mut().await;
                }
                None => {
                    self.check_clock()?;
                    self.send(node, None, timer.as_mut()).await?;
                }
            }
        }
        let is_small = self.update_bytes <= Some(SHORT_STEP_BYTES);
        self.download = Download::begin(&self.stream, if is_small { Stage::Update } else { Stage::Sent(0) });
        Ok(())
    }

    /// None if a keepalive or a review is due first.
    async fn turn_before_notice(&mut self, mut timer: Pin<&mut Sleep>) -> Result<Option<Pass>, End> {
        let Self { ticket, stream, update_bytes, review_at, .. } = self;
        let due = review_at.iter().copied().fold(stream.notices.next(), Instant::min);
        if timer.deadline() != due {
            timer.as_mut().reset(due);
        }
        let mut turn = pin!(ticket.update(update_bytes.unwrap_or(0)));
        poll_fn(|cx| match stream.poll_end(cx) {
            Poll::Ready(end) => Poll::Ready(Err(end)),
            Poll::Pending => match turn.as_mut().poll(cx) {
                Poll::Ready(pass) => Poll::Ready(Ok(Some(pass))),
                Poll::Pending => timer.as_mut().poll(cx).map(|()| Ok(None)),
            },
        })
        .await
    }

    fn output(&mut self) -> &mut SessionOutput {
        self.output.as_mut().expect("the stream ends if a step loses its session")
    }

    /// Ends the stream if its time has come, and otherwise adds a keepalive if one is due.
    fn check_clock(&mut self) -> Result<(), End> {
        self.stream.check_clock(self.pass.is_some())?.inspect(|notice| self.output().body.line(notice));
        Ok(())
    }

    /// Also returns the memory for what the step has put in the body.
    async fn step(
        &mut self,
        node: &Streaming,
        waited_for: Option<Box<Reservation>>,
    ) -> Result<(Progress, Reservation), End> {
        // A tablet whose socket was full may have fallen behind what the store has in memory.
        let may_block = std::mem::take(&mut self.was_blocked) || waited_for.is_some();
        let output = self.output();
        let mut reservation =
            waited_for.map_or_else(|| Reservation::new(output.charged.charge.user().clone()), |boxed| *boxed);
        let outcome = if may_block || output.session().is_catching_up() {
            self.pass = None;
            let Self { download, stream, output, .. } = self;
            Box::pin(download.step(&node.downloads, stream, output, reservation)).await?
        } else {
            output.step(&mut reservation, Step::LIVE).map(|progress| (progress, reservation))
        };
        outcome.map_err(|failure| match self.failure.insert(failure).reason {
            Reason::TooManyBuckets | Reason::TooLarge => End::TooManyBuckets,
            Reason::OverQuota | Reason::Overloaded => End::OverQuota,
            _ => End::Failed,
        })
    }

    /// Keeps its place in the queue while it sends keepalives.
    async fn wait_for_memory(
        &mut self,
        node: &Streaming,
        bytes: usize,
        mut timer: Pin<&mut Sleep>,
    ) -> Result<Box<Reservation>, End> {
        let user = self.output().charged.charge.user().clone();
        let (mut reserving, began) = (pin!(Reservation::wait_for(user, bytes)), Instant::now());
        loop {
            if let Ok(reservation) =
                self.stream.unless_ended(timeout_at(self.stream.notices.next(), reserving.as_mut())).await?
            {
                return Ok(Box::new(reservation));
            }
            if began.elapsed() >= node.timeouts.stalled {
                self.output().charged.session.stalled();
            }
            self.check_clock()?;
            self.send(node, None, timer.as_mut()).await?;
        }
    }

    /// Writes all that the body holds.
    async fn send(
        &mut self,
        node: &Streaming,
        memory: Option<Reservation>,
        timer: Pin<&mut Sleep>,
    ) -> Result<(), End> {
        let chunks = self.output().body.take();
        let decisions = node.overload.decisions();
        let (batch, delay) = if self.pass.as_ref().is_some_and(Pass::is_for_crowd) {
            (&node.crowd_writes, decisions.crowd_write_delay)
        } else {
            (&node.other_writes, decisions.write_delay)
        };
        if !(delay.is_zero() || chunks.is_empty()) && self.update_bytes.is_some() {
            self.stream.link.batch_next_write(batch, delay);
        }
        self.stream.link.queue(chunks);
        self.stream.write_now().await?;
        self.pass = None;
        if !self.stream.link.is_flushed() {
            self.was_blocked = true;
            let stalled = || self.output.iter_mut().for_each(|output| output.charged.session.stalled());
            let flush = self.stream.flush((&node.metrics, &node.timeouts), memory.as_ref(), timer, stalled);
            Box::pin(flush).await?;
        }
        self.stream.count_written(&node.metrics);
        Ok(())
    }

    fn note_completion(&mut self, metrics: &Metrics) {
        let session = &self.output().charged.session;
        let (Some(checkpoint), config) = (session.completed(), session.completed_config()) else { return };
        let record = self.stream.info();
        let previous = record.complete(checkpoint, config);
        if previous.is_none() {
            metrics.first_checkpoint.record(record.origin.arrived.elapsed());
        }
        if previous != Some(checkpoint) {
            metrics.checkpoints_completed.fetch_add(1, Relaxed);
        }
    }

    async fn say_goodbye(&mut self, node: &Streaming, end: End) {
        // The session is dropped first, so that a lingering socket holds nothing back.
        let close = |output: Box<SessionOutput>| {
            output.charged.close(node.downloads.threads());
            output.body
        };
        let body = self.output.take().map(close).filter(|_| self.failure.is_none());
        let body = body.and_then(|body| match self.first_step.take() {
            // Its token or this node was found wanting before the first step was sent, so its lines are withheld.
            Some(step) => (!step.follows_others).then(|| Body::new(body.format(), body.encoding())),
            None => Some(body),
        });
        goodbye::say(&*node.backend, &mut self.stream.link, body, end, self.failure.as_ref()).await;
    }
}
