//! Keeps the sum by which a [replay](crate::identity::LostStretches) is compared with a log that was lost.

use bucketsync_model::Cohorts;
use bucketsync_source_api::Position;

use super::Writer;
use crate::identity::SumMark;

impl Writer {
    /// Of the last checkpoint that this term has closed.
    pub fn sum_mark(&self) -> Option<SumMark> {
        self.sum_mark
    }

    /// Call it where a lost log may have had a checkpoint, before or within the transaction that commits there.
    pub fn note_waypoint(&mut self, commit: Position) {
        let stretches = &self.state.identity.recorded.lost_stretches;
        let Some(closed) = self.progress.rolling_sum.as_ref().filter(|_| !stretches.is_empty()) else {
            self.waypoints = None;
            return;
        };
        let (sums, last_id) = (closed.plus(self.batch.bucket_sums()), self.batch.last_id());
        self.waypoints.get_or_insert_default().push(commit, &sums, last_id);
        if let Some((incarnation, checkpoint)) = stretches.expected_at(sums.sum) {
            self.state_mut().identity.recorded.lost_stretches.note_match(
                incarnation,
                checkpoint,
                Cohorts::ALL,
                last_id,
            );
        }
    }

    /// The stream has brought a marker of that incarnation.
    pub fn compare_rolling_sum(&mut self, incarnation: u64, mark: SumMark) {
        if self.state.identity.recorded.lost_stretches.is_of(incarnation)
            && let (Some(waypoints), Some(ours)) = (&mut self.waypoints, &self.progress.rolling_sum)
            && let Some((cohorts, replayed)) = waypoints.find(&mark, ours)
        {
            self.state_mut().identity.recorded.lost_stretches.note_match(
                incarnation,
                mark.checkpoint,
                cohorts,
                replayed,
            );
        }
    }

    /// Adds the entry that is about to be closed.
    pub(super) fn extend_rolling_sum(&mut self, publishes: bool) {
        let checkpoint = self.next_id();
        let Some(rolling_sum) = &mut self.progress.rolling_sum else { return };
        *rolling_sum = rolling_sum.plus(self.batch.bucket_sums());
        // Before its first session, a cold start has yet to note what the last incarnation had committed.
        if self.intakes.first().is_reviewed {
            rolling_sum.committed = self.committed_id;
        }
        if publishes {
            self.sum_mark = Some(SumMark {
                checkpoint,
                position: self.intakes.first().progress.position,
                sum: rolling_sum.sum,
                cohorts: rolling_sum.cohorts,
            });
        }
    }
}
