//! Lets the other sources' commits be published while one source is inside a long one.
//!
//! With several sources, each entry says which of its ops belong to a commit that is still open. Nodes then serve a checkpoint that has a
//! part of that commit only to the tablets that read none of the buckets which it has written.

use std::time::Duration;

use bucketsync_model::{Event, OpenSource};
use tokio::time::Instant;

use super::{Intake, SourceWriter, Writer};
use crate::state::PublishGate;
use crate::table::CopyReason;

/// A commit that is younger keeps everyone waiting, as with one source. Nearly all end sooner, and so cost the nodes nothing.
const PATIENCE: Duration = Duration::from_millis(100);

/// One source's commit, from its first message until the writer notices its end.
pub(super) struct Opening {
    since: Instant,
    /// Whether an earlier entry has left it open.
    continues: bool,
    /// Whether buckets that it has not written may differ from the source's last commit.
    touches_all: bool,
    has_ops: bool,
    /// Its ops in the open entry.
    ops: Vec<(u32, u32)>,
}

impl Opening {
    fn new(since: Instant, touches_all: bool) -> Self {
        Self { since, continues: false, touches_all, has_ops: false, ops: Vec::new() }
    }

    /// For a commit that an earlier leader began. The nodes know what that has touched.
    pub(super) fn inherited(intake: &Intake, now: Instant) -> Option<Self> {
        intake.is_within_commit().then(|| Self { continues: true, has_ops: true, ..Self::new(now, false) })
    }

    fn add(&mut self, from: u32, to: u32) {
        self.has_ops = true;
        match self.ops.last_mut().filter(|(_, end)| *end == from) {
            Some((_, end)) => *end = to,
            None => self.ops.push((from, to)),
        }
    }
}

pub(super) struct Touches {
    /// Whether the nodes may take some source for open.
    is_announced: bool,
    /// Whether the log has something unpublished that is no part of an open commit.
    has_news: bool,
    /// How many of the open entry's ops have been given to a source.
    attributed: u32,
}

impl Default for Touches {
    /// A new leader does not know what the last one left.
    fn default() -> Self {
        Self { is_announced: true, has_news: true, attributed: 0 }
    }
}

impl Intake {
    fn has_ended_opening(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| it.has_ops) && !self.is_within_commit()
    }
}

impl SourceWriter<'_> {
    /// Call it before a transaction's first message is applied.
    pub fn note_begin(&mut self) {
        if !self.intakes.are_several() || self.intake().is_within_commit() {
            return;
        }
        // Tablets may have waited for the last commit, and this one could touch the same buckets.
        let now = self.now.instant;
        if self.intake().opening.as_ref().is_some_and(|it| it.since + PATIENCE <= now) && self.may_publish() {
            self.seal();
        }
        // The commit could end a table's need, by deleting a row that lacks a value, with no op to show that.
        let is_right = self.incomplete_tables().is_empty()
            && self.tables_as_urgent_as(CopyReason::Check).next().is_none()
            && self.source().schema.unseen().is_empty();
        let earlier = self.intake_mut().opening.replace(Opening::new(now, !is_right));
        self.touches.has_news |= earlier.is_some_and(|it| it.has_ops);
    }

    /// The op that was last pushed is this source's.
    pub(super) fn note_op(&mut self) {
        if !self.intakes.are_several() {
            return;
        }
        let (id, end) = (self.id, self.batch.op_count());
        self.attribute_strays(end - 1);
        let Writer { intakes, touches, .. } = &mut **self;
        touches.attributed = end;
        match &mut intakes[id].opening {
            Some(opening) => opening.add(end - 1, end),
            None => touches.has_news = true,
        }
    }
}

impl Writer {
    /// Whether the open entry would publish, if it had anything to.
    pub fn may_publish(&self) -> bool {
        self.publish_gate() == PublishGate::Publish
            || self.partial_checkpoint_due().is_some_and(|due| due <= self.now.instant)
    }

    /// From when a checkpoint may have a part of each commit that is open. `None` if none is, or every tablet has to wait.
    pub fn partial_checkpoints_from(&self) -> Option<Instant> {
        if !self.intakes.are_several() || self.publish_gate() != PublishGate::AwaitCommit {
            return None;
        }
        let mut due = None;
        for intake in self.intakes.iter().filter(|it| it.is_within_commit()) {
            due = due.max(Some(intake.opening.as_ref().filter(|it| !it.touches_all)?.since + PATIENCE));
        }
        due.filter(|_| self.state.identity.recorded.has_reserved(self.next_id()))
    }

    /// The same, if such a checkpoint would bring any tablet news.
    pub(super) fn partial_checkpoint_due(&self) -> Option<Instant> {
        let due = self.partial_checkpoints_from()?;
        let is_wanted = self.touches.has_news
            || self.intakes.iter().any(Intake::has_ended_opening)
            || !self.awaiting_checkpoint.is_empty()
            || self.new_holds().is_some();
        is_wanted.then_some(due)
    }

    /// Call it for each event that a checkpoint is to publish.
    pub(super) fn note_event(&mut self, event: &Event) {
        self.touches.has_news = true;
        // These vouch for all of a source's buckets as they are now.
        if matches!(event, Event::Activate(_) | Event::ConfirmIncarnation { .. }) {
            self.intakes.iter_mut().flat_map(|it| &mut it.opening).for_each(|it| it.touches_all = true);
        }
    }

    /// Ops that no source has claimed, before this position, count for every open one.
    fn attribute_strays(&mut self, end: u32) {
        let from = self.touches.attributed;
        if from < end {
            self.intakes.iter_mut().flat_map(|it| &mut it.opening).for_each(|it| it.add(from, end));
            self.touches.has_news = true;
        }
    }

    /// Has the entry that is about to be sealed say which sources it leaves open.
    pub(super) fn announce_openings(&mut self, is_cleared: bool) {
        if !self.intakes.are_several() {
            // The cluster has had other sources, and may have lost them while one was open.
            if is_cleared
                && !self.state.sources.first().name.is_empty()
                && std::mem::take(&mut self.touches.is_announced)
            {
                self.batch.event(Event::Open(Vec::new()));
            }
            return;
        }
        self.attribute_strays(self.batch.op_count());
        let (mut open, now) = (Vec::new(), self.now.instant);
        for (intake, state) in self.intakes.iter_mut().zip(self.state.sources.iter()) {
            if !intake.is_within_commit() {
                self.touches.has_news |= intake.opening.take().is_some_and(|it| it.has_ops);
                continue;
            }
            // A repair, or the passing of time, can move rows outside any transaction.
            let opening = intake.opening.get_or_insert_with(|| Opening::new(now, true));
            open.push(OpenSource {
                source: state.tables.source_number(),
                continues: std::mem::replace(&mut opening.continues, true),
                touches_all: opening.touches_all,
                ops: std::mem::take(&mut opening.ops),
            });
        }
        let Touches { is_announced, has_news, attributed } = &mut self.touches;
        (*has_news, *attributed) = (*has_news && !is_cleared, 0);
        if std::mem::replace(is_announced, !open.is_empty()) || !open.is_empty() {
            self.batch.event(Event::Open(open));
        }
    }
}
