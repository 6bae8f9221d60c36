//! A stream that has been answered: its link to the client, its record in the registry, and its token's clock.
//! It has no session, so it also serves a tablet that still waits for one.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bucketsync_wire::{Body, Line};
use tokio::time::{Instant, Sleep};

use crate::budget::Reservation;
use crate::connection::link::Link;
use crate::pump::goodbye;
use crate::pump::notices::Notices;
use crate::refusal::Refusal;
use crate::registry::{End, Registration, StreamInfo};
use crate::stats::metrics::Metrics;
use crate::{Backend, Timeouts};

pub struct OpenStream {
    pub link: Link,
    pub notices: Notices,
    registration: Registration,
}

impl OpenStream {
    pub fn new(link: Link, notices: Notices, registration: Registration) -> Self {
        Self { link, notices, registration }
    }

    pub fn info(&self) -> &Arc<StreamInfo> {
        &self.registration.record
    }

    /// Ends the stream if its time has come. Otherwise returns the notice that is due: see [`Notices::take`].
    pub fn check_clock(&mut self, shares_packet: bool) -> Result<Option<Line<'static>>, End> {
        let now = Instant::now();
        match self.info().dismissal() {
            Some(why) => Err(why),
            None if now >= self.notices.token_expires() => Err(End::TokenExpired),
            None => Ok(self.notices.take(now, shares_packet)),
        }
    }

    /// Keeps the link moving. It is ready once the client has left or the stream is dismissed.
    pub fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<End> {
        match self.link.poll_end(cx) {
            Poll::Pending => self.info().poll_dismissal(cx),
            ended => ended,
        }
    }

    /// If both are ready, the outcome of `wait` is returned, since it may hold what the goodbye needs.
    pub async fn unless_ended<T>(&mut self, wait: impl Future<Output = T>) -> Result<T, End> {
        let mut wait = pin!(wait);
        poll_fn(|cx| match wait.as_mut().poll(cx) {
            Poll::Ready(outcome) => Poll::Ready(Ok(outcome)),
            Poll::Pending => self.poll_end(cx).map(Err),
        })
        .await
    }

    /// Writes what the socket takes at once, which is nearly always all that is queued.
    pub async fn write_now(&mut self) -> Result<(), End> {
        match poll_fn(|cx| Poll::Ready(self.link.poll_end(cx))).await {
            Poll::Ready(end) => Err(end),
            Poll::Pending => Ok(()),
        }
    }

    /// Waits until the socket has taken all that is queued, for which `memory` is held. It calls `stalled` while the client has
    /// read nothing for that timeout.
    pub async fn flush(
        &mut self,
        (metrics, timeouts): (&Metrics, &Timeouts),
        memory: Option<&Reservation>,
        mut timer: Pin<&mut Sleep>,
        mut stalled: impl FnMut(),
    ) -> Result<(), End> {
        let (mut least_unsent, mut progressed) = (usize::MAX, Instant::now());
        while !self.link.is_flushed() {
            self.count_written(metrics);
            let (now, unsent) = (Instant::now(), self.link.unsent());
            if unsent < least_unsent {
                (least_unsent, progressed) = (unsent, now);
            }
            let _counted = metrics.bytes_unsent.add(unsent);
            let (stuck, pressed) = (now - progressed, memory.is_some_and(Reservation::is_in_demand));
            if stuck >= if pressed { timeouts.abandoned_under_pressure } else { timeouts.abandoned } {
                return Err(End::Stalled);
            }
            if now >= self.notices.token_expires() {
                return Err(End::TokenExpired);
            }
            if stuck >= timeouts.stalled {
                stalled();
            }
            let look_again = now + timeouts.stalled.min(timeouts.abandoned_under_pressure) / 4;
            timer.as_mut().reset(look_again.min(self.notices.token_expires()));
            poll_fn(|cx| match self.poll_end(cx) {
                Poll::Ready(end) => Poll::Ready(Err(end)),
                Poll::Pending if self.link.is_flushed() => Poll::Ready(Ok(())),
                Poll::Pending => timer.as_mut().poll(cx).map(Ok),
            })
            .await?;
        }
        Ok(())
    }

    pub fn count_written(&mut self, metrics: &Metrics) {
        let written = self.link.take_written();
        self.info().bytes_sent.fetch_add(written, Relaxed);
        metrics.bytes_sent.fetch_add(written, Relaxed);
    }

    /// Records why the stream ends, for operators.
    pub fn note_end(&mut self, metrics: &Metrics, end: End, failure: Option<&Refusal>) {
        metrics.ended.count(end.name());
        self.registration.end(end.name(), failure);
    }

    /// For a stream that got no session after all.
    pub async fn refuse(&mut self, backend: &dyn Backend, refusal: &Refusal, body: Option<Body>) {
        self.registration.refuse(refusal);
        goodbye::say(backend, &mut self.link, body, End::Failed, Some(refusal)).await;
    }
}
