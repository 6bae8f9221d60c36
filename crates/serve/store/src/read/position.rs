//! Where a tablet stands in one bucket.

use bucketsync_model::{Checksum, Era, OpId, WireId};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::disk::page::Point;
use crate::{BucketKey, CheckpointGuard, Head};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TabletPosition {
    /// The last id that it was sent. Short of the head, it is tagged with the era before which it needs no REMOVE.
    pub(super) id: WireId,
    pub(super) holds: Possession,
    /// In a download from nothing, the checkpoint that it first aimed at. No row that it was sent had left by then. The tag
    /// says the same in whole eras, for the next connection.
    pub(super) first_aim: OpId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Possession {
    /// It has added up to this, as far as we sent it ourselves.
    Sum(Checksum),
    /// It holds the bucket through `id`, from an earlier connection.
    Claim,
}

impl TabletPosition {
    /// A tablet that holds nothing of the bucket.
    pub const EMPTY: Self =
        Self { id: WireId(0), holds: Possession::Sum(Checksum(0)), first_aim: OpId::ZERO };

    /// A tablet that holds all of the bucket at this head.
    pub fn at(head: &Head) -> Self {
        Self::sent(Point { id: head.last_op, sum: head.checksum }, Era(0))
    }

    /// The `after` of a request, once it is known to be of this history.
    pub fn claimed(after: WireId) -> Self {
        if after == WireId(0) {
            Self::EMPTY
        } else {
            Self { id: after, holds: Possession::Claim, ..Self::EMPTY }
        }
    }

    /// Whether a tablet with that `after` may have been sent a write checkpoint of which no record is left.
    pub fn predates_records(after: WireId, snapshot: &CheckpointGuard) -> bool {
        let timeline = &snapshot.0.timeline;
        Some(after.op()) < timeline.lost_before || Some(after.op().era()) <= timeline.format_2_through
    }

    pub(super) fn sent(point: Point, tag: Era) -> Self {
        Self { id: point.id.tagged(tag), holds: Possession::Sum(point.sum), ..Self::EMPTY }
    }

    /// The last op that it was sent.
    pub fn op(&self) -> OpId {
        self.id.op()
    }

    /// Whether the tablet lacks nothing of a bucket with this head.
    pub fn has(&self, head: &Head) -> bool {
        self.id.op() >= head.last_op
    }

    /// The tablet needs no REMOVE at or before this id.
    pub fn floor(&self) -> OpId {
        if *self == Self::EMPTY {
            OpId::MAX
        } else {
            self.id.op().max(self.id.tag().start()).max(self.first_aim)
        }
    }

    /// For a tablet that is new or returning: a name for its way to `head`, and the id that it starts from.
    /// A line that took one tablet that way will do for another, if it [suits](super::DataLine::suits) that id.
    pub fn journey(&self, key: &BucketKey, head: &Head) -> Option<(u128, OpId)> {
        let is_fresh = *self == Self::EMPTY;
        (is_fresh || self.holds == Possession::Claim && !self.is_tagged()).then(|| {
            let words = [is_fresh.into(), head.last_op.0, head.checksum.0.into(), head.digest.0];
            (xxh3_128_with_seed(words.map(u64::to_le_bytes).as_flattened(), key.hash), self.id.op())
        })
    }

    /// Whether this connection has sent it some of the bucket, or found that it has all.
    pub fn is_known(&self) -> bool {
        self.holds != Possession::Claim && *self != Self::EMPTY
    }

    /// Equal only for equal positions.
    pub fn words(&self) -> [u64; 3] {
        let holds = if let Possession::Sum(sum) = self.holds { sum.0.into() } else { u64::MAX };
        [self.id.0, holds, self.first_aim.0]
    }

    /// Whether it was cut off in a download.
    pub(super) fn is_tagged(&self) -> bool {
        self.id.tag() != Era(0)
    }
}
