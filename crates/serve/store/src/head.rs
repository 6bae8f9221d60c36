//! A bucket's totals. They are sums over its ops, so those of adjoining stretches add up.

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Change, Checksum, Digest, Op, OpId};
use serde::Serialize;

/// A bucket's totals through its last op. They are the same on every node, and compaction never touches them.
///
/// Inside the store a head may also cover only a stretch of the ops. Its sums then wrap below zero if the stretch
/// removes more than it adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Head {
    pub last_op: OpId,
    pub checksum: Checksum,
    pub live_rows: u32,
    pub digest: Digest,
    pub live_bytes: u64,
}

impl Head {
    /// Whether the checksum holds more than the live rows, so that a fresh download must end with a MOVE.
    pub(crate) fn has_history(&self) -> bool {
        self.checksum != self.digest.checksum()
    }

    /// How many ops a tablet that holds nothing is sent, however its node has compacted the bucket.
    pub fn fresh_op_count(&self) -> u64 {
        u64::from(self.live_rows) + u64::from(self.has_history())
    }

    /// The head of a stretch that holds only this op. It needs no read, since the op describes the PUT that it replaces.
    pub(crate) fn of(op: &Op) -> Self {
        let (rows, digest, bytes) = match op.change {
            Change::Put { .. } => (1u32, op.digest, u64::from(op.size)),
            Change::Remove { .. } => (0, Digest(0), 0),
        };
        let old = op.change.replaces();
        Self {
            last_op: op.id,
            checksum: op.digest.checksum(),
            live_rows: rows.wrapping_sub(old.is_some().into()),
            digest: digest - old.map_or(Digest(0), |old| old.digest),
            live_bytes: bytes.wrapping_sub(old.map_or(0, |old| old.size.into())),
        }
    }

    /// The head of this stretch and the one that follows it.
    #[must_use]
    pub(crate) fn then(self, later: Self) -> Self {
        Self {
            last_op: self.last_op.max(later.last_op),
            checksum: self.checksum + later.checksum,
            live_rows: self.live_rows.wrapping_add(later.live_rows),
            digest: self.digest + later.digest,
            live_bytes: self.live_bytes.wrapping_add(later.live_bytes),
        }
    }

    /// For the head of a whole bucket.
    pub(crate) fn check(self) -> Result<Self, Malformed> {
        let is_sound = self.live_rows.cast_signed() >= 0 && self.live_bytes.cast_signed() >= 0;
        is_sound.then_some(self).ok_or(Malformed("an op replaces a row that its bucket does not hold"))
    }
}

/// The newest head, and the published one while an unfinished transaction has left them different.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heads {
    pub newest: Head,
    /// Leaves out the ops that were unpublished when it was last changed. One checkpoint publishes them all.
    pub settled: Head,
}

impl Heads {
    /// The head at a checkpoint that is no older than the last change.
    pub fn at(&self, checkpoint: OpId) -> Head {
        if self.newest.last_op <= checkpoint { self.newest } else { self.settled }
    }

    /// The heads of this stretch and the one that follows it, as of a checkpoint that is no older than either.
    #[must_use]
    pub fn then(&self, later: &Self, checkpoint: OpId) -> Self {
        Self {
            newest: self.newest.then(later.newest),
            settled: self.at(checkpoint).then(later.at(checkpoint)),
        }
    }
}
