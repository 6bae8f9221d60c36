//! A stream that is up to date: its keepalives, and the live updates that are made for it while its task sleeps.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bucketsync_store::prefetch;
use bucketsync_stream::Progress;
use tokio::time::Sleep;

use super::offload::Download;
use super::output::{SHORT_STEP_BYTES, Step};
use super::{Pump, Streaming};
use crate::budget::Reservation;
use crate::overload::{Decisions, Rest, Resting, Stage, Ticket, Woken};
use crate::registry::End;
use crate::stats::metrics::Metrics;

/// Passing over a session's buckets takes about as long as making lines of this fraction of its size.
const BUCKETS_AS_LINES: usize = 32;
/// How long an update waits for the end of a lap that is slow to come, unless half a lap is longer.
const PARKING: Duration = Duration::from_millis(25);

impl Pump {
    /// Sends keepalives until there is more to do than a batch will. None if a panic has lost the stream.
    pub(super) async fn idle(
        mut self: Box<Self>,
        node: &Streaming,
        ticket: &Arc<Ticket<Self>>,
        mut timer: Pin<&mut Sleep>,
    ) -> Option<(Box<Self>, Result<(), End>)> {
        let not_before = std::time::Instant::now() + node.overload.decisions().live_gap;
        loop {
            let rest = Rest { last_bytes: self.update_bytes.unwrap_or(0), not_before };
            let mut slot = Some(self);
            let woken =
                ticket.rest(node, &mut slot, rest, |pump, cx| pump.poll_due(timer.as_mut(), cx)).await;
            self = slot?;
            let Woken::By(due) = woken else {
                self.begin_update();
                break;
            };
            let outcome = match due.and_then(|()| self.check_clock(false)) {
                Ok(()) => self.send(node, None, timer.as_mut()).await,
                ended => ended,
            };
            if outcome.is_err() {
                return Some((self, outcome));
            }
        }
        let is_small = self.update_bytes <= Some(SHORT_STEP_BYTES);
        self.download = Download::begin(&self.stream, if is_small { Stage::Update } else { Stage::Sent(0) });
        Some((self, Ok(())))
    }

    /// Ready once a keepalive is due, or the stream has ended.
    fn poll_due(&mut self, mut timer: Pin<&mut Sleep>, cx: &mut Context<'_>) -> Poll<Result<(), End>> {
        if let Poll::Ready(end) = self.stream.poll_end(cx) {
            return Poll::Ready(Err(end));
        }
        let due = self.stream.notices.next();
        if timer.deadline() != due {
            timer.as_mut().reset(due);
        }
        timer.poll(cx).map(Ok)
    }

    fn begin_update(&mut self) {
        let output = self.output();
        let begun = (output.session().follower().changed_at(), output.body.plain_total());
        self.update.get_or_insert(begun);
    }

    /// For when the tablet is up to date. Returns the work of the live update, in bytes of lines.
    pub(super) fn end_update(&mut self, metrics: &Metrics) -> usize {
        let (update, output) = (self.update.take(), self.output());
        update.inspect(|(changed_at, _)| metrics.update_delay.record(changed_at.elapsed()));
        let lines = update.map_or(0, |(_, before)| (output.body.plain_total() - before) as usize);
        let buckets = output.charged.charge.footprint().own / BUCKETS_AS_LINES;
        *self.update_bytes.insert(lines + buckets)
    }
}

impl Resting for Pump {
    type Node = Streaming;
    const PREFETCH_DEPTHS: usize = 5;

    fn prefetch(&self, depth: usize) {
        let Some(depth) = depth.checked_sub(1) else { return prefetch(self) };
        let Some(output) = self.output.as_deref() else { return };
        self.stream.link.prefetch(depth);
        if let Some(depth) = depth.checked_sub(1) {
            if depth == 0 {
                prefetch(&**output.charged.charge.user());
            }
            return output.session().prefetch(depth);
        }
        prefetch(&**self.stream.info());
        prefetch(&output.charged);
        prefetch(&output.body);
        prefetch(&output.revocations);
    }

    fn write_all(node: &Streaming, is_for_crowd: bool) {
        node.writes(is_for_crowd).write_all();
    }

    fn update(&mut self, node: &Streaming, is_for_crowd: bool, task: &mut Context<'_>) -> Option<Rest> {
        self.begin_update();
        self.check_clock(true).ok()?;
        if self.was_blocked || self.output().session().is_catching_up() {
            return None;
        }
        let mut reservation = Reservation::new(self.output().charged.charge.user().clone());
        let mut outcome =
            self.output().step(&mut reservation, Step::LIVE).map_err(|failure| self.fail(failure));
        if let Ok(Progress::Idle) = outcome {
            let Decisions { lap, live_gap, .. } = node.overload.decisions();
            self.queue_body(Some((node.writes(is_for_crowd), PARKING.max(lap / 2))));
            let written = self.stream.link.poll_output(task);
            // What waits for credit has missed the lap.
            self.stream.link.batch_next_write(None);
            if let Poll::Ready(Err(_)) = written {
                outcome = Err(End::ClientLeft);
            } else if self.stream.link.is_flushed() {
                self.stream.count_written(&node.metrics);
                self.note_completion(&node.metrics);
                // A quiet tablet is served at once, and a busy one gets several checkpoints' changes in one write.
                let not_before = std::time::Instant::now() + live_gap;
                return Some(Rest { last_bytes: self.end_update(&node.metrics), not_before });
            }
        }
        self.handed_back = Some(Box::new(outcome.map(|progress| (progress, reservation))));
        None
    }
}
