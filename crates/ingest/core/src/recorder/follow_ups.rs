//! Writes the reservations again after a source's last change, so that any server which has that write is proven to have the change.
//!
//! A standby, an upgraded server or one whose log has been purged can show nothing else. On a source that never pauses, each *follow-up* is
//! out of date at once, but a backup that lacks one still gives itself away.

use std::time::Duration;

use bucketsync_source_api::Position;
use tokio::time::Instant;

use crate::identity::{PlacedWrite, Reservations};
use crate::writer::SourceWriter;

/// How long the source must have had no change.
const PAUSE: Duration = Duration::from_millis(50);
/// There may be this many at once, and then one in each spacing.
const BURST: u32 = 12;
const SPACING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct FollowUps {
    /// Only where markers are writes anyway. On MySQL, a write to an old primary is an errant transaction.
    is_wanted: bool,
    /// Whether one is on its way to a source other than the first.
    pub is_writing: bool,
    /// The last change, when its follow-up is due, and when that is due however busy the source is.
    awaited: Option<(Position, Instant, Instant)>,
    /// When those that have been written will have been paid for by time passing.
    paid_at: Option<Instant>,
    /// The serial of a write that the stream has yet to pass, and the number of a marker that follows it.
    unplaced: Option<(u64, Option<u64>)>,
}

impl FollowUps {
    /// The source has just been given these.
    pub fn begin_session(&mut self, marks: &Reservations) {
        (self.is_wanted, self.awaited) = (marks.server_started_us != 0, None);
        self.note_written(marks);
    }

    pub fn note_written(&mut self, marks: &Reservations) {
        (self.unplaced, self.is_writing) = (Some((marks.serial, None)), false);
    }

    /// A follow-up that is overdue waits for another write, whose end is an event.
    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        self.awaited.map(|(_, due, _)| due).filter(|&due| due > now)
    }

    /// Returns whether to write the reservations now. It `may_write` unless a write is under way.
    pub fn tend(&mut self, writer: &SourceWriter, may_write: bool) -> bool {
        let now = writer.now.instant;
        let Some(change) = writer.intake().last_change.unfollowed().filter(|_| self.is_wanted) else {
            self.awaited = None;
            return false;
        };
        let paid_at = self.paid_at.map_or(now, |it| it.max(now));
        let latest = self.awaited.map_or(now + SPACING, |(.., latest)| latest);
        self.awaited.take_if(|(last, ..)| *last != change);
        let due = latest.min(now + PAUSE.max((paid_at - now).saturating_sub(SPACING * BURST)));
        let is_due = self.awaited.get_or_insert((change, due, latest)).1 <= now && may_write;
        if is_due {
            (self.awaited, self.paid_at) = (None, Some(paid_at + SPACING));
        }
        is_due
    }

    /// Finds a position past the last write. `next` is the number of a marker that has yet to be sent, and `passed` that of the last
    /// to have come through.
    pub fn place(&mut self, writer: &mut SourceWriter, next: u64, passed: u64) {
        let (Some((serial, marker)), Some(slot)) = (&mut self.unplaced, writer.source().slot) else { return };
        if *marker.get_or_insert(next) <= passed && writer.progress().transaction.is_none() {
            let (serial, timeline, position) = (*serial, slot.timeline, writer.progress().position);
            writer.intake_mut().last_change.placed_write = Some(PlacedWrite { serial, timeline, position });
            self.unplaced = None;
        }
    }
}
