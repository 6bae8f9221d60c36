//! Keeps the sum by which a [replay](crate::identity::LostStretches) is compared with a log that was lost.

use bucketsync_source_api::Position;

use super::Writer;
use crate::identity::{RollingSum, SumMark, Waypoints};

impl Writer {
    /// Of the last checkpoint that this term has closed.
    pub fn sum_mark(&self) -> Option<SumMark> {
        self.sum_mark
    }

    /// Call it where a lost log may have had a checkpoint, before or within the transaction that commits there.
    pub fn note_waypoint(&mut self, commit: Position) {
        let stretches = &self.state.identity.recorded.lost_stretches;
        let Some(RollingSum { sum, .. }) = self.progress.rolling_sum.filter(|_| !stretches.is_empty()) else {
            self.waypoints = Waypoints::default();
            return;
        };
        let (sum, last_id) = (sum.wrapping_add(self.batch.bucket_sum()), self.batch.last_id());
        self.waypoints.push(commit, sum, last_id);
        if let Some((incarnation, checkpoint)) = stretches.expected_at(sum) {
            self.state_mut().identity.recorded.lost_stretches.note_match(incarnation, checkpoint, last_id);
        }
    }

    /// The stream has brought a marker of that incarnation.
    pub fn compare_rolling_sum(&mut self, incarnation: u64, mark: SumMark) {
        if self.state.identity.recorded.lost_stretches.is_of(incarnation)
            && let Some(replayed) = self.waypoints.find(mark)
        {
            self.state_mut().identity.recorded.lost_stretches.note_match(
                incarnation,
                mark.checkpoint,
                replayed,
            );
        }
    }

    /// Adds the entry that is about to be closed.
    pub(super) fn extend_rolling_sum(&mut self, publishes: bool) {
        let checkpoint = self.next_id();
        let Some(rolling_sum) = &mut self.progress.rolling_sum else { return };
        rolling_sum.sum = rolling_sum.sum.wrapping_add(self.batch.bucket_sum());
        // Before its first session, a cold start has yet to note what the last incarnation had committed.
        if self.intakes.first().is_reviewed {
            rolling_sum.committed = self.committed_id;
        }
        if publishes {
            self.sum_mark = Some(SumMark {
                checkpoint,
                position: self.intakes.first().progress.position,
                sum: rolling_sum.sum,
            });
        }
    }
}
