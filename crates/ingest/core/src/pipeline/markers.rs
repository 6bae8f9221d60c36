//! Markers: messages that we commit to the source in order to meet them in the stream.
//!
//! Whatever the source had committed before a marker was sent comes before it in the stream. So a write
//! checkpoint, or the news that a cold start has caught up, waits for a marker that is sent after it arose. Every
//! marker is also a heartbeat, and names the last op id that the log has committed, by which a cold start finds a [loss](crate::identity::Loss).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::OpId;
use bucketsync_source_api::{Confirmation, Position};
use tokio::time::Instant;

use super::event::SourceAction;
use super::primary::PrimaryCheck;
use crate::identity::SumMark;
use crate::reconcile::Copies;
use crate::recorder::Recorder;
use crate::rows::rules::Rules;
use crate::shared_status::SharedStatus;
use crate::stop::Result;
use crate::write_checkpoints::{Pending, WriteCheckpoints};
use crate::writer::SourceWriter;

/// Each marker is a commit on the source, so it gets 200 a second at most.
const SPACING: Duration = Duration::from_millis(5);
/// Beside an archive, checkpoints are marked this often. A tablet that has a later one than the last to be marked downloads everything
/// after a restore.
const SUM_SPACING: Duration = Duration::from_millis(15);
const MAX_WAITING: usize = 100_000;

enum Waiter {
    WriteCheckpoint(Pending),
    CatchUp,
}

/// What a marker says. Earlier releases sent only the first three.
struct Content {
    nonce: u64,
    number: u64,
    /// When the marker was sent, counted from the start of its term.
    sent: Duration,
    /// A dataset, and the last op id that its log had committed.
    committed: Option<(u64, OpId)>,
    /// With the incarnation.
    rolling_sum: Option<(u64, SumMark)>,
    /// The numbers of the sources that were [away](super::absence), and are about to be read again.
    returning: Vec<u32>,
}

impl Content {
    fn encode(&self) -> String {
        let committed = self.committed.map(|(dataset, id)| format!(" {dataset} {}", id.0));
        let rolling_sum = self.rolling_sum.map(|(of, it)| {
            format!(" {of} {} {} {} c{}", it.checkpoint.0, it.position.0, it.sum, it.cohorts)
        });
        let returning = self.returning.iter().map(|it| format!(" s{it}"));
        let rest: String = committed.into_iter().chain(rolling_sum).chain(returning).collect();
        format!("{} {} {}{rest}", self.nonce, self.number, self.sent.as_micros())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let words = str::from_utf8(bytes).ok()?.split(' ');
        let returning = words.clone().filter_map(|it| it.strip_prefix('s')?.parse().ok()).collect();
        // Release 0.5.0 sent none, which is as if they had just begun.
        let cohorts = words.clone().find_map(|it| it.strip_prefix('c')?.parse().ok()).unwrap_or_default();
        let mut words = words.map(|word| word.parse::<u64>().ok());
        let mut next = || words.next().flatten();
        let (nonce, number, sent) = (next()?, next()?, Duration::from_micros(next()?));
        let committed = next().zip(next().map(OpId));
        let mut rolling_sum = || {
            Some((
                next()?,
                SumMark { checkpoint: OpId(next()?), position: Position(next()?), sum: next()?, cohorts },
            ))
        };
        Some(Self { nonce, number, sent, committed, rolling_sum: rolling_sum(), returning })
    }
}

/// Takes a marker that the source has kept, and that the stream will not bring.
pub fn note_kept(writer: &mut SourceWriter, content: &[u8]) {
    if let Some((incarnation, mark)) = Content::decode(content).and_then(|it| it.rolling_sum)
        && writer.state().identity.recorded.lost_stretches.is_of(incarnation)
    {
        writer.state_mut().identity.recorded.lost_stretches.expect(incarnation, mark);
    }
}

pub struct Markers {
    heartbeat_interval: Duration,
    status: Arc<SharedStatus>,
    /// A random number that tells our markers from those of other terms and other clusters.
    nonce: u64,
    started: Instant,
    /// This term's markers are numbered from 1.
    last: u64,
    /// When the last marker was asked for, unless that was in an earlier session.
    sent_at: Option<Instant>,
    is_sending: bool,
    is_wanted: bool,
    /// The op id that the last marker names.
    named: OpId,
    /// The same of its checkpoint, and whether there is a later one.
    marked: Option<SumMark>,
    has_unmarked: bool,
    /// The waiters, each with the number of the first marker that will do, in rising order.
    waiting: VecDeque<(u64, Waiter)>,
    /// Write checkpoints wait here first.
    primary: PrimaryCheck,
    /// When the last marker to have come through in this session was sent, and its number in any session.
    passed: (Option<Instant>, u64),
    complete_as_of: Option<Instant>,
    /// Others wait for a marker that is sent after this moment.
    awaited: Option<Instant>,
    /// Why the last check of the primary confirmed nothing, and whether that has yet to be passed on.
    doubt: Option<(String, bool)>,
    returning: Vec<u32>,
}

/// What has come of a marker in the stream.
pub enum MarkerOutcome {
    /// It must be offered again, once a number has been reserved.
    Later,
    /// With the number of the last marker of this term that has come through.
    Passed(u64),
}

impl Markers {
    pub fn new(nonce: u64, heartbeat_interval: Duration, status: Arc<SharedStatus>, now: Instant) -> Self {
        Self {
            heartbeat_interval,
            status,
            nonce,
            started: now,
            last: 0,
            sent_at: None,
            is_sending: false,
            is_wanted: false,
            named: OpId::ZERO,
            marked: None,
            has_unmarked: false,
            waiting: VecDeque::new(),
            primary: PrimaryCheck::default(),
            passed: (None, 0),
            complete_as_of: None,
            awaited: None,
            doubt: None,
            returning: Vec::new(),
        }
    }

    /// Returns the number of a marker that has not been sent yet, and soon will be.
    pub fn request(&mut self) -> u64 {
        self.is_wanted = true;
        self.last + 1
    }

    /// The writer has all that the source had committed before this moment. A marker that was sent then has come through, and the
    /// server was then still the primary. A marker on an old primary would say nothing of the commits on its successor.
    pub fn complete_as_of(&self) -> Option<Instant> {
        self.complete_as_of
    }

    /// Has [`Self::complete_as_of`] pass this moment soon.
    pub fn complete_after(&mut self, moment: Instant) {
        if self.complete_as_of <= Some(moment) {
            self.awaited = self.awaited.max(Some(moment));
            self.primary.confirm_after(moment);
        }
    }

    /// Whether the writer has all that the server at the source's address had before this moment. If not, it soon will.
    /// Unlike [`Self::complete_as_of`], this comes true on a replica too.
    pub fn read_past(&mut self, moment: Instant) -> bool {
        self.primary.check_after(moment);
        self.is_wanted |= !self.has_sent_after(moment);
        self.passed.0.min(self.primary.checked()) > Some(moment)
    }

    fn has_sent_after(&self, moment: Instant) -> bool {
        // A marker carries its time in whole microseconds.
        self.sent_at >= Some(moment + Duration::from_micros(2))
    }

    fn note_completeness(&mut self) {
        self.complete_as_of = self.complete_as_of.max(self.passed.0.min(self.primary.confirmed()));
    }

    /// That of the next marker to be sent, and of the last to have come through.
    pub fn numbers(&self) -> (u64, u64) {
        (self.last + 1, self.passed.1)
    }

    /// Whether a marker of this term has come through.
    pub fn has_passed_one(&self) -> bool {
        self.passed.1 > 0
    }

    /// Has markers say that these sources are back.
    pub fn announce_returns(&mut self, sources: Vec<u32>) {
        self.is_wanted |= sources.iter().any(|it| !self.returning.contains(it));
        self.returning = sources;
    }

    pub fn take_doubt(&mut self) -> Option<String> {
        let (why, is_news) = self.doubt.as_mut()?;
        std::mem::take(is_news).then(|| why.clone())
    }

    /// Why [`Self::complete_as_of`] has stood still since `before`, if others wait for it and the server may not be the primary.
    pub fn why_unconfirmed(&self, before: Instant) -> Option<&str> {
        let is_overdue = self.awaited.is_some()
            && self.complete_as_of <= self.awaited
            && self.complete_as_of < Some(before);
        self.doubt.as_ref().filter(|_| is_overdue).map(|(why, _)| &**why)
    }

    /// Has the log name this incarnation as current, once it holds all that the source has committed so far.
    pub fn await_catch_up(&mut self) {
        let marker = self.request();
        self.waiting.push_back((marker, Waiter::CatchUp));
    }

    /// Has an admitted write checkpoint recorded at a later marker.
    pub fn await_write(&mut self, pending: Pending) {
        if pending.confirms_write() { self.primary.push(pending) } else { self.await_marker(pending) }
    }

    fn await_marker(&mut self, pending: Pending) {
        let marker = self.request();
        self.waiting.push_back((marker, Waiter::WriteCheckpoint(pending)));
    }

    pub fn check_primary(&mut self, now: Instant) -> Option<SourceAction> {
        self.primary.begin(now).then_some(SourceAction::CheckPrimary)
    }

    pub fn note_checked(&mut self, confirmation: Confirmation, spacing: Duration) {
        let answered = self.primary.finish(matches!(confirmation, Confirmation::Given), spacing).into_iter();
        self.note_completeness();
        self.doubt = None;
        let contest = if let Confirmation::Contested(why) = &confirmation { Some(why.clone()) } else { None };
        self.status.update(|status| status.contested_because = contest);
        match confirmation {
            Confirmation::Given => {
                self.status.unconfirmed(None);
                answered.for_each(|pending| self.await_marker(pending));
            }
            Confirmation::Withheld(why) | Confirmation::Contested(why) => {
                self.status.unconfirmed(Some(&why));
                answered.for_each(|pending| pending.refuse(&why));
                self.doubt = Some((why, true));
            }
        }
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        self.next_due(now).into_iter().chain(self.primary.alarm(now)).min()
    }

    fn next_due(&self, now: Instant) -> Option<Instant> {
        let usual = if self.has_unmarked { SUM_SPACING } else { self.heartbeat_interval };
        let interval = if self.is_wanted { SPACING } else { usual };
        (!self.is_sending).then(|| self.sent_at.map_or(now, |sent_at| sent_at + interval))
    }

    /// Returns what to do for a marker, if one is due. One is due soon if none has named `id_to_mark` yet.
    pub fn tend(
        &mut self,
        writer: &SourceWriter,
        incarnation: u64,
        id_to_mark: OpId,
    ) -> Option<impl Iterator<Item = SourceAction> + use<>> {
        let (now, committed) = (writer.now.instant, writer.committed_id());
        self.is_wanted |= self.named < id_to_mark && id_to_mark <= committed;
        self.is_wanted |= self.awaited.is_some_and(|moment| !self.has_sent_after(moment));
        self.has_unmarked = self.marked != writer.sum_mark();
        self.next_due(now).filter(|&due| due <= now)?;
        (self.last, self.sent_at, self.is_sending, self.is_wanted) = (self.last + 1, Some(now), true, false);
        (self.named, self.marked) = (committed, writer.sum_mark());
        let rolling_sum = self.marked.map(|mark| (incarnation, mark));
        let committed = Some((writer.state().identity.dataset, committed));
        let content = Content {
            nonce: self.nonce,
            number: self.last,
            sent: now - self.started,
            committed,
            rolling_sum,
            returning: self.returning.clone(),
        };
        let content = content.encode().into_bytes();
        let keep = std::mem::take(&mut self.has_unmarked).then(|| SourceAction::KeepMarker(content.clone()));
        Some(keep.into_iter().chain([SourceAction::SendMarker(content)]))
    }

    /// The source has committed the last marker. Returns its number, and the op id that it names.
    pub fn note_sent(&mut self) -> (u64, OpId) {
        self.is_sending = false;
        (self.last, self.named)
    }

    pub fn end_session(&mut self) {
        let mut confirmed = Vec::new();
        for (first, waiter) in std::mem::take(&mut self.waiting) {
            match waiter {
                Waiter::WriteCheckpoint(pending) if pending.confirms_write() => confirmed.push(pending),
                waiter => self.waiting.push_back((first, waiter)),
            }
        }
        self.primary.end_session(confirmed);
        (self.passed.0, self.doubt) = (None, None);
        self.status.unconfirmed(None);
        (self.sent_at, self.is_sending, self.named, self.marked) = (None, false, OpId::ZERO, None);
    }

    /// Does what was waiting for this marker, as part of its transaction.
    pub fn pass(
        &mut self,
        writer: &mut SourceWriter,
        rules: &Rules,
        recorder: &Recorder,
        write_checkpoints: &mut WriteCheckpoints,
        copies: &mut Copies,
        content: &[u8],
    ) -> Result<MarkerOutcome> {
        let Some(Content { nonce, number, sent, committed, rolling_sum, returning }) =
            Content::decode(content)
        else {
            return Ok(MarkerOutcome::Passed(self.passed.1));
        };
        if let Some((dataset, id)) = committed {
            recorder.note_marker(writer, dataset, id);
        }
        if !returning.is_empty()
            && committed.is_some_and(|(dataset, _)| dataset == writer.state().identity.dataset)
        {
            let sources = writer.state_mut().sources.iter_mut();
            sources.for_each(|it| it.is_away &= !returning.contains(&it.tables.source_number()));
        }
        if let Some((incarnation, mark)) = rolling_sum {
            writer.compare_rolling_sum(incarnation, mark);
        }
        let Some(sent) = self.started.checked_add(sent).filter(|_| nonce == self.nonce) else {
            return Ok(MarkerOutcome::Passed(self.passed.1));
        };
        super::time::check_clocks(writer, copies, rules, writer.now.instant - sent);
        let due = || self.waiting.iter().take_while(|(first, _)| *first <= number).map(|(_, waiter)| waiter);
        let is_serving = recorder.is_serving(writer);
        let catches_up = !is_serving && due().any(|it| matches!(it, Waiter::CatchUp));
        // After a cold start, clients may await numbers that these disks have forgotten.
        let needs_number = catches_up
            || due().any(|it| matches!(it, Waiter::WriteCheckpoint(pending) if pending.needs_number()));
        let floor = match needs_number {
            true => write_checkpoints.advance_floor(writer, is_serving)?,
            false => Some(write_checkpoints.floor(writer)?),
        };
        let Some(floor) = floor else { return Ok(MarkerOutcome::Later) };
        self.passed = (self.passed.0.max(Some(sent)), self.passed.1.max(number));
        self.note_completeness();
        copies.note_marker_passed(number);
        if catches_up {
            recorder.start_serving(writer);
        }
        while let Some((_, waiter)) = self.waiting.pop_front_if(|(first, _)| *first <= number) {
            if let Waiter::WriteCheckpoint(pending) = waiter {
                write_checkpoints.record(writer, pending, floor)?;
                // These are few enough to need no more room than they took while they waited.
                _ = writer.pace();
            }
        }
        if !self.is_crowded(writer, 0) {
            let status = self.status.clone();
            writer.when_published(move |_| status.heartbeat(sent));
        }
        Ok(MarkerOutcome::Passed(self.passed.1))
    }

    /// Whether further write checkpoints have to be refused, given how many wait `elsewhere`.
    pub fn is_crowded(&self, writer: &SourceWriter, elsewhere: usize) -> bool {
        elsewhere + self.waiting.len() + self.primary.waiting() + writer.waiters() >= MAX_WAITING
    }
}
