//! The life of an open stream: take a bounded step from the session, write all of it, and repeat.
//!
//! Nothing is taken from the session while anything is unwritten. A slow reader therefore holds one step's
//! bytes, and finds the newest checkpoint when it is ready for more.

pub mod goodbye;
mod live;
pub mod notices;
mod offload;
pub mod open_stream;
mod output;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_stream::Progress;
use bucketsync_wire::Body;
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

use self::offload::Download;
use self::open_stream::OpenStream;
use self::output::Step;
pub use self::output::{FirstStep, SessionOutput};
use crate::auth::revocation::{self, Pause};
use crate::budget::Reservation;
use crate::connection::write_batch::WriteBatch;
use crate::downloads::Downloads;
use crate::opening::StreamPermit;
use crate::overload::Overload;
use crate::refusal::{Reason, Refusal};
use crate::registry::End;
use crate::stats::metrics::Metrics;
use crate::write_checkpoints::enrollment::Enrollment;
use crate::{Backend, Timeouts};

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

impl Streaming {
    fn writes(&self, is_for_crowd: bool) -> &Arc<WriteBatch> {
        if is_for_crowd { &self.crowd_writes } else { &self.other_writes }
    }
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
    /// A step that a batch has taken, and left to the stream's own task to send.
    handed_back: Option<Box<Result<(Progress, Reservation), End>>>,
    /// During a live update: when its cause was published, and the body's total before it.
    update: Option<(std::time::Instant, u64)>,
    /// The work of its last live update, in bytes of lines. None until it has caught up.
    update_bytes: Option<usize>,
    download: Download,
    /// Whether the last write had to wait.
    was_blocked: bool,
    /// Why the session failed, if it did.
    failure: Option<Refusal>,
    _permit: StreamPermit,
    _enrollment: Enrollment,
}

impl Pump {
    pub fn new(begun: Begun, stream: OpenStream, permit: StreamPermit) -> Box<Self> {
        let Begun { output, first_step, enrollment } = begun;
        Box::new(Self {
            handed_back: None,
            update: None,
            update_bytes: None,
            output: Some(output),
            download: Download::begin(&stream, first_step.stage),
            first_step: Some(first_step),
            stream,
            was_blocked: false,
            failure: None,
            _permit: permit,
            _enrollment: enrollment,
        })
    }

    pub async fn run(mut self: Box<Self>, node: &Streaming) {
        let end = {
            let ticket = node.overload.gate.ticket(Arc::downgrade(self.output().session().follower()));
            let mut timer = pin!(sleep_until(self.stream.notices.next()));
            loop {
                if let Err(end) = self.catch_up(node, timer.as_mut()).await {
                    break end;
                }
                let Some((pump, outcome)) = self.idle(node, &ticket, timer.as_mut()).await else { return };
                self = pump;
                if let Err(end) = outcome {
                    break end;
                }
            }
        };
        self.stream.note_end(&node.metrics, end, self.failure.as_ref());
        Box::pin(self.say_goodbye(node, end)).await;
        self.stream.count_written(&node.metrics);
    }

    /// Brings the tablet up to date.
    async fn catch_up(&mut self, node: &Streaming, mut timer: Pin<&mut Sleep>) -> Result<(), End> {
        let mut waited_for = None;
        loop {
            self.check_clock(false)?;
            let (before, (progress, reservation)) = match (self.first_step.take(), self.handed_back.take()) {
                (Some(FirstStep { outcome, .. }), _) => (0, *outcome),
                (_, Some(outcome)) => (self.update.map_or(0, |(_, before)| before), (*outcome)?),
                _ => (self.output().body.plain_total(), self.step(node, waited_for.take()).await?),
            };
            self.send(node, Some(reservation), timer.as_mut()).await?;
            self.note_completion(&node.metrics);
            let pause = self.output().revocations.pause();
            self.stream.notices.urge_renewal(pause == Some(Pause::Renewing));
            if pause.is_some() {
                timer.as_mut().reset(Instant::now() + revocation::POLL);
                self.stream.unless_ended(timer.as_mut()).await?;
            }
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
        self.end_update(&node.metrics);
        Ok(())
    }

    fn output(&mut self) -> &mut SessionOutput {
        self.output.as_mut().expect("the stream ends if a step loses its session")
    }

    /// Ends the stream if its time has come, and otherwise adds a keepalive if one is due.
    fn check_clock(&mut self, shares_packet: bool) -> Result<(), End> {
        self.stream.check_clock(shares_packet)?.inspect(|notice| self.output().body.line(notice));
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
            let Self { download, stream, output, .. } = self;
            Box::pin(download.step(&node.downloads, stream, output, reservation)).await?
        } else {
            output.step(&mut reservation, Step::LIVE).map(|progress| (progress, reservation))
        };
        outcome.map_err(|failure| self.fail(failure))
    }

    fn fail(&mut self, failure: Refusal) -> End {
        match self.failure.insert(failure).reason {
            Reason::TooManyBuckets | Reason::TooLarge => End::TooManyBuckets,
            Reason::OverQuota | Reason::Overloaded => End::OverQuota,
            Reason::Revoked => End::RevocationChanged,
            _ => End::Failed,
        }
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
            self.check_clock(false)?;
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
        // While handshakes are batched, so are keepalives and the updates that a lap has left over.
        let delay = node.overload.decisions().write_delay;
        let is_batched = self.update_bytes.is_some() && !delay.is_zero();
        self.queue_body(is_batched.then_some((&node.other_writes, delay)));
        self.stream.write_now().await?;
        if !self.stream.link.is_flushed() {
            self.was_blocked = true;
            let stalled = || self.output.iter_mut().for_each(|output| output.charged.session.stalled());
            let flush = self.stream.flush((&node.metrics, &node.timeouts), memory.as_ref(), timer, stalled);
            Box::pin(flush).await?;
        }
        self.stream.count_written(&node.metrics);
        Ok(())
    }

    fn queue_body(&mut self, batch: Option<(&Arc<WriteBatch>, Duration)>) {
        let chunks = self.output().body.take();
        if batch.is_some() && !chunks.is_empty() {
            self.stream.link.batch_next_write(batch);
        }
        self.stream.link.queue(chunks);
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
