//! The bucket with no rows that every checkpoint lists. Its name says which [`Branch`] the tablet is from, and its position
//! is no earlier than the checkpoint that any unfinished download aimed at.
//!
//! A client moves it at each completion, as it does every bucket. So a live update, or a return with nothing unfinished,
//! sends no line for it.
//!
//! A bookmark vouches for all that the tablet holds, and the tablet can be cut off after any line. So a new one takes three:
//!
//! 1. A checkpoint without the buckets whose positions do not count. The client deletes them as it arrives.
//! 2. A MOVE, which makes the client store the new bookmark.
//! 3. A diff, which drops the old bookmark and lists those buckets again.

use std::sync::Arc;

use bucketsync_model::{Branch, Checksum, Era, OpId, WireId, WireOp};
use bucketsync_store::Store;
use bucketsync_wire::{Body, BucketEntry, BucketPosition, DEFAULT_PRIORITY, Line, Span};

use crate::Error;
use crate::provenance::{History, Provenance};

/// A bookmark's position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Place {
    pub aim: OpId,
    /// The `count` that keeps the client's progress exact, if it has had a MOVE since its last completion, or else 0.
    unfinished_count: u32,
}

/// A MOVE's id lies just below that of the checkpoint, and has the count as its tag.
impl From<WireId> for Place {
    fn from(id: WireId) -> Self {
        Self { aim: id.op().plus((id.tag() != Era(0)).into()), unfinished_count: id.tag().0 }
    }
}

impl From<Place> for WireId {
    fn from(Place { aim, unfinished_count }: Place) -> Self {
        OpId(aim.0 - u64::from(unfinished_count > 0)).tagged(Era(unfinished_count))
    }
}

/// What the next announcement must take off the tablet.
#[derive(Default)]
pub(crate) struct Handover {
    pub old_bookmark: Option<String>,
    /// The positions that do not count.
    pub doubted: foldhash::HashMap<String, WireId>,
}

pub(crate) struct Bookmark {
    history: Arc<History>,
    /// The default, while the tablet has no bookmark of this branch at a checkpoint that we know.
    place: Place,
    count: u32,
    /// As last announced.
    told_count: u32,
    priority: u8,
    is_terse: bool,
    /// Where the request's stood, if this history has that. It may be of an earlier branch.
    pub claimed: OpId,
    handover: Option<Box<Handover>>,
}

impl Bookmark {
    /// Leaves only the positions that count, of buckets other than bookmarks.
    pub fn take_from(
        positions: &mut Vec<BucketPosition>,
        history: Arc<History>,
        store: &Store,
        is_terse: bool,
    ) -> Result<Self, Error> {
        let (mut verdicts, snapshot) = (history.judge(positions, store)?.into_iter(), &store.snapshot());
        let (provenance, mut handover) = (Provenance::of(positions, &history.ancestry), Handover::default());
        positions.retain_mut(|BucketPosition { name, after }| {
            let counts = verdicts.next() == Some(true);
            if Branch::of_bookmark(name).is_some() {
                return false;
            }
            handover.doubted.extend((!counts).then(|| (std::mem::take(name), *after)));
            counts
        });
        let known = provenance.bookmark.filter(|(_, place)| provenance.shares(place.aim, snapshot));
        let is_current = |(branch, _): &(Branch, Place)| *branch == history.ancestry.current();
        let place = known.filter(is_current).map(|(_, place)| place).unwrap_or_default();
        handover.old_bookmark = provenance.bookmark.filter(|it| !is_current(it)).map(|(it, _)| it.bookmark());
        let is_needed = handover.old_bookmark.is_some() || !handover.doubted.is_empty();
        Ok(Self {
            place,
            count: place.unfinished_count.max((place != Place::default()).into()),
            told_count: 0,
            priority: DEFAULT_PRIORITY,
            is_terse,
            claimed: known.map_or(OpId::ZERO, |(_, place)| place.aim),
            handover: is_needed.then(|| Box::new(handover)),
            history,
        })
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// For a stream that outlasts a cold start. Returns whether the next announcement must be a whole one.
    pub fn follow(&mut self, history: Arc<History>) -> bool {
        let earlier = std::mem::replace(&mut self.history, history);
        let is_new = earlier.bookmark != self.history.bookmark;
        if is_new && std::mem::take(&mut self.place) != Place::default() {
            self.handover.get_or_insert_default().old_bookmark = Some(earlier.bookmark.clone());
            self.count = 0;
        }
        is_new
    }

    pub fn take_handover(&mut self) -> Handover {
        self.handover.take().map(|it| *it).unwrap_or_default()
    }

    /// Shares the priority of the least urgent of these, so that an app sees no priority that its config lacks.
    pub fn rank_among(&mut self, entries: &[BucketEntry]) {
        self.priority = entries.iter().map(|it| it.priority.unwrap_or(DEFAULT_PRIORITY)).max().unwrap_or(0);
    }

    /// The same for a diff's entries. A partial completion must not move the bookmark while a MOVE may still follow. Returns
    /// whether its priority has changed.
    pub fn rank_after(&mut self, entries: &[BucketEntry]) -> bool {
        let before = self.priority;
        self.rank_among(entries);
        self.priority = self.priority.max(before);
        self.priority != before
    }

    /// Moves a bookmark that is new, or whose tablet is in the middle of a download, so that the announcement counts that op.
    /// The caller must [send](Bookmark::send_move) it next.
    pub fn move_early(&mut self, checkpoint: OpId) -> Option<Place> {
        let is_due = self.place == Place::default() || self.place.unfinished_count > 0;
        is_due.then(|| self.move_to(checkpoint))?
    }

    /// Must come before any line that leaves a bucket's download unfinished.
    pub fn note_aim(&mut self, checkpoint: OpId, body: &mut Body) {
        if let Some(from) = self.move_to(checkpoint) {
            self.send_move(from, body);
        }
    }

    /// Returns where it was, if it has moved.
    fn move_to(&mut self, aim: OpId) -> Option<Place> {
        (aim > self.place.aim).then(|| {
            self.count = (self.count + 1).min(Era::LAST.0);
            std::mem::replace(&mut self.place, Place { aim, unfinished_count: self.count })
        })
    }

    pub fn send_move(&self, from: Place, body: &mut Body) {
        let span = (!self.is_terse).then(|| Span { after: from.into(), has_more: false });
        let ops = &[WireOp::Move { id: self.place.into(), checksum: Checksum(0) }];
        body.line(&Line::Data { bucket: &self.history.bookmark, span, ops });
    }

    pub fn priority(&self) -> u8 {
        self.priority
    }

    pub fn place(&self) -> Place {
        self.place
    }

    /// Whether it has not moved since the last completion, and a diff would say nothing of it.
    pub fn is_at_rest(&self) -> bool {
        self.place != Place::default() && self.place.unfinished_count == 0 && self.count == self.told_count
    }

    pub fn note_completion(&mut self, checkpoint: OpId) {
        (self.place, self.count) = (checkpoint.wire().into(), self.told_count);
    }

    /// Returns whether its entry has changed since it was last announced.
    pub fn mark_told(&mut self) -> bool {
        std::mem::replace(&mut self.told_count, self.count) != self.count
    }

    pub fn entry(&self) -> BucketEntry<'_> {
        BucketEntry {
            bucket: &self.history.bookmark,
            checksum: Checksum(0),
            count: self.count.into(),
            priority: Some(self.priority).filter(|&priority| !self.is_terse || priority != DEFAULT_PRIORITY),
            subscriptions: &[],
            live: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_lies_between_the_last_checkpoint_and_the_one_aimed_at() {
        let (last, aim) = (OpId(7), OpId(8));
        for unfinished_count in [0, 1, Era::LAST.0] {
            let place = Place { aim, unfinished_count };
            let id = WireId::from(place);
            assert!(last.wire() < id && id <= aim.wire());
            assert_eq!(Place::from(id), place);
        }
    }
}
