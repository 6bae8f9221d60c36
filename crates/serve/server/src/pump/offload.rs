//! Lends a session to a catch-up thread for one step, and tends its stream until that step begins.
//!
//! Behind a crowd of downloads, a step can wait for longer than a client waits for a line, or than its token lasts. So the
//! step takes the session only as it begins. Until then the stream can send keepalives, or take the session back.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_stream::Progress;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::output::{SessionOutput, Step};
use crate::budget::{Reservation, Turn};
use crate::downloads::Downloads;
use crate::downloads::line_size::LineSize;
use crate::overload::Stage;
use crate::pump::open_stream::OpenStream;
use crate::refusal::Refusal;
use crate::registry::End;

/// A step's progress and the memory for its lines, or why the session failed.
pub type Outcome = Result<(Progress, Reservation), Refusal>;

/// How far a tablet has got since it last was up to date, which ranks its steps and sizes its lines.
pub struct Download {
    began: Instant,
    first_stage: Stage,
    /// The bytes that the connection had sent by then.
    sent_before: u64,
    line_size: LineSize,
}

impl Download {
    pub fn begin(stream: &OpenStream, first_stage: Stage) -> Self {
        let (began, sent_before) = (Instant::now(), stream.info().bytes_sent.load(Relaxed));
        Self { began, first_stage, sent_before, line_size: LineSize::new(began.into()) }
    }

    /// Notes that the socket has taken a step's lines, which were this long before compression.
    pub fn wrote(&mut self, bytes: usize) {
        self.line_size.wrote(bytes, Instant::now().into());
    }

    /// `slot` holds the session again afterwards, unless the step panicked.
    pub async fn step(
        &self,
        downloads: &Downloads,
        stream: &mut OpenStream,
        slot: &mut Option<Box<SessionOutput>>,
        mut reservation: Reservation,
    ) -> Result<Outcome, End> {
        let output = slot.as_mut().expect("no other step is running");
        let mut turn = pin!(Turn::wait(output.charged.charge.user().clone()));
        let turn = loop {
            match stream.unless_ended(timeout_at(stream.notices.next(), turn.as_mut())).await? {
                Ok(turn) => break turn,
                Err(_) => keep_alive(stream, output)?,
            }
        };
        stream.check_clock(false)?.inspect(|notice| output.body.line(notice));

        let long_line_bytes = self.line_size.next(output.body.format(), stream.link.lines_ahead());
        let long_line_bytes = long_line_bytes.filter(|_| downloads.has_room_for_long_lines());
        let long_step = long_line_bytes.and_then(|_| downloads.begin_long_step());
        let step = Step { long_line_bytes, may_make_long_line: long_step.is_some(), ..Step::DOWNLOAD };
        output.body.effort = downloads.effort(self.line_size.is_slow(stream.info().origin.is_far));
        let sent = stream.info().bytes_sent.load(Relaxed) - self.sent_before;
        let stage = self.first_stage.after(sent);
        // It keeps the place that its opening had.
        let is_opening = matches!(stage, Stage::Opening | Stage::LargeOpening);
        let began = if is_opening { stream.info().origin.waits_since } else { self.began.into() };

        let waiting = Arc::new(Mutex::new(slot.take()));
        let handed_over = waiting.clone();
        let mut running = turn.run(downloads.threads(), began, stage, move || {
            let mut output = handed_over.lock().take()?;
            let outcome = output.step(&mut reservation, step);
            drop(long_step);
            Some((output, outcome.map(|progress| (progress, reservation))))
        });
        let (done, ended) = loop {
            let ended = match stream.unless_ended(timeout_at(stream.notices.next(), &mut running)).await {
                Ok(Ok(done)) => break (done, None),
                other => other.err(),
            };
            if !tend(stream, &waiting, slot, ended)? {
                break (running.await, ended);
            }
        };
        let (output, outcome) = done.ok().flatten().ok_or(End::Failed)?;
        downloads.threads().charge(output.unsent());
        *slot = Some(output);
        match ended {
            // The lines of a step that has failed must not be sent with the goodbye.
            Some(end) if outcome.is_ok() => Err(end),
            _ => Ok(outcome),
        }
    }
}

/// Sends a keepalive, or takes the session back to `slot` if the stream has ended. False if the step has begun.
fn tend(
    stream: &mut OpenStream,
    waiting: &Mutex<Option<Box<SessionOutput>>>,
    slot: &mut Option<Box<SessionOutput>>,
    ended: Option<End>,
) -> Result<bool, End> {
    let mut waiting = waiting.lock();
    let Some(output) = &mut *waiting else { return Ok(false) };
    let tended = ended.map_or_else(|| keep_alive(stream, output), Err);
    if tended.is_err() {
        *slot = waiting.take();
    }
    tended.map(|()| true)
}

/// Sends the notice that is due, unless the stream's time has come.
fn keep_alive(stream: &mut OpenStream, output: &mut SessionOutput) -> Result<(), End> {
    stream.check_clock(false)?.inspect(|notice| output.body.line(notice));
    stream.link.queue(output.body.take());
    Ok(())
}
