//! Proves in which buckets a lost stretch of the log had ops, so that tablets from that stretch can keep the others.
//!
//! Beside an archive, the slot stays behind the archive's end, so a cold start reads the lost commits again. But a lost log
//! may have had ops that are in no commit, as from a repair, and Postgres may have lost commits too. So nothing is assumed. The
//! log keeps a sum of the bucket names of all its ops, and markers record that sum at checkpoints. If the replay comes to the same
//! sum, its ops are in the same buckets as the lost ones.

use std::collections::VecDeque;

use bucketsync_model::{OpId, Replay};
use bucketsync_source_api::Position;
use serde::{Deserialize, Serialize};

/// How many cold starts in a row may fail to catch up, before the oldest proof is given up.
const MAX_STRETCHES: usize = 16;
/// How many transactions a marker may come after its checkpoint. They take 24 MB.
const MAX_WAYPOINTS: usize = 1 << 20;

/// Part of every entry's progress, while there is an archive. A leader that does not keep it drops it, and the next starts from a
/// random sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollingSum {
    /// As in [`BatchBuilder::bucket_sum`](bucketsync_model::BatchBuilder::bucket_sum).
    pub sum: u64,
    /// An id that the entry's own incarnation had committed. A disk may end with entries that a later leader replaced.
    pub committed: OpId,
}

/// What a marker says of the last checkpoint that its leader had closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SumMark {
    pub checkpoint: OpId,
    pub position: Position,
    pub sum: u64,
}

/// The replay's sum at each place where a checkpoint may have been, until a marker asks for it.
#[derive(Default)]
pub struct Waypoints(VecDeque<Waypoint>);

struct Waypoint {
    /// The last commit that began at this sum.
    before: Position,
    sum: u64,
    last_id: OpId,
}

impl Waypoints {
    pub fn push(&mut self, before: Position, sum: u64, last_id: OpId) {
        if let Some(last) = self.0.back_mut().filter(|last| last.sum == sum) {
            last.before = before;
            return;
        } else if self.0.len() == MAX_WAYPOINTS {
            self.0.pop_front();
        }
        self.0.push_back(Waypoint { before, sum, last_id });
    }

    /// The replay's last id where it had the mark's sum: at its position, or within the transaction that began last before that, if the
    /// source has drawn other bounds this time. Marks must come in order.
    pub fn find(&mut self, mark: SumMark) -> Option<OpId> {
        let earlier = self.0.partition_point(|it| it.before < mark.position);
        let passed = earlier
            .checked_sub(1)
            .map_or(0, |last| self.0.partition_point(|it| it.before < self.0[last].before));
        self.0.drain(..passed);
        self.0.iter().take(earlier - passed + 1).rfind(|it| it.sum == mark.sum).map(|it| it.last_id)
    }
}

/// What may have followed the log's end, for each cold start that has yet to catch up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostStretches(Vec<LostStretch>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LostStretch {
    incarnation: u64,
    /// The id that the cold start went on from.
    next: OpId,
    proven: Replay,
    /// The checkpoint and sum of its last marker, from a source that keeps only that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expected: Option<(OpId, u64)>,
}

impl LostStretches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The log of `incarnation` ends here at id `after`, of which it had `committed` so much.
    pub fn note_cold_start(&mut self, incarnation: u64, committed: OpId, after: OpId, next: OpId) {
        let proven = Replay { after, lost_through: after, touched_after: committed, touched_through: after };
        self.0.push(LostStretch { incarnation, next, proven, expected: None });
        self.0.drain(..self.0.len().saturating_sub(MAX_STRETCHES));
    }

    pub fn is_of(&self, incarnation: u64) -> bool {
        self.0.iter().any(|it| it.incarnation == incarnation)
    }

    pub fn expect(&mut self, incarnation: u64, mark: SumMark) {
        for stretch in
            self.0.iter_mut().filter(|it| it.incarnation == incarnation && mark.checkpoint < it.next)
        {
            stretch.expected = Some((mark.checkpoint, mark.sum));
        }
    }

    /// The incarnation and checkpoint that this sum would be the first to prove.
    pub fn expected_at(&self, sum: u64) -> Option<(u64, OpId)> {
        self.0.iter().find_map(|it| {
            let (checkpoint, _) =
                it.expected.filter(|mark| mark.1 == sum && mark.0 > it.proven.lost_through)?;
            Some((it.incarnation, checkpoint))
        })
    }

    /// Our ops through `replayed` are in the same buckets as that incarnation's through its `checkpoint`.
    pub fn note_match(&mut self, incarnation: u64, checkpoint: OpId, replayed: OpId) {
        for LostStretch { next, proven, .. } in self.0.iter_mut().filter(|it| it.incarnation == incarnation) {
            if proven.lost_through < checkpoint && checkpoint < *next {
                (proven.lost_through, proven.touched_through) = (checkpoint, replayed);
            }
        }
    }

    /// Ends the search.
    pub fn take_proven(&mut self) -> Vec<Replay> {
        self.0.drain(..).map(|it| it.proven).filter(|it| it.lost_through > it.after).collect()
    }
}
