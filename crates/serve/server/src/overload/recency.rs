//! Tells a tablet that has just lost a stream from one that has been away, and how long it has been without one.
//!
//! Its positions show that on any node, so it keeps its place in the order through retries and referrals.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bucketsync_model::OpId;
use bucketsync_wire::BucketPosition;

/// Covers a quiet spell before the loss, the time to notice it, and a few retry waits.
const HORIZON: Duration = Duration::from_secs(30);
/// The most that a tablet gains over those who came before it, since one with an old op may have been served a moment ago.
const HEAD_START: Duration = Duration::from_secs(10);

/// This node's newest checkpoint at times within the horizon, oldest first.
#[derive(Default)]
pub struct RecentCheckpoints(VecDeque<(Instant, OpId)>);

impl RecentCheckpoints {
    pub fn note(&mut self, now: Instant, newest: OpId) {
        self.0.push_back((now, newest));
        while self.0.pop_front_if(|(at, _)| now - *at > HORIZON).is_some() {}
    }

    /// About when the tablet last had a stream, if it has an op that was published within the horizon.
    pub fn last_served(&self, positions: &[BucketPosition]) -> Option<Instant> {
        let newest = positions.iter().map(|position| position.after.op()).max()?;
        let before_it = self.0.partition_point(|&(_, checkpoint)| checkpoint < newest).checked_sub(1)?;
        // An op that this node has not seen may be of another history.
        let (&(at, _), &(now, _)) = self.0.get(before_it + 1).zip(self.0.back())?;
        Some(now - (now - at).min(HEAD_START))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_op_that_was_published_within_the_horizon_dates_a_tablet() {
        let (mut recent, start) = (RecentCheckpoints::default(), Instant::now());
        let second = |count| start + Duration::from_secs(count);
        (0..=100).for_each(|at| recent.note(second(at), OpId(10 * at.min(95))));
        let last_served = |ops: &[u64]| {
            let position = |&op| BucketPosition { name: String::new(), after: OpId(op).wire() };
            recent.last_served(&Vec::from_iter(ops.iter().map(position)))
        };
        assert_eq!(last_served(&[3, 805, 700]), Some(second(100) - HEAD_START));
        assert_eq!(last_served(&[950]), Some(second(95)));
        assert_eq!([&[][..], &[700], &[951]].map(last_served), [None; 3]);
    }
}
