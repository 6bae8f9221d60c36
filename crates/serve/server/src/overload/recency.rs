//! Tells a tablet that has just lost a stream from one that has been away.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bucketsync_model::OpId;
use bucketsync_wire::BucketPosition;

/// Covers a quiet spell before the loss, the time to notice it, and a few retry waits.
const HORIZON: Duration = Duration::from_secs(30);

/// The checkpoints that this node has seen published within the horizon, oldest first.
#[derive(Default)]
pub struct RecentCheckpoints(VecDeque<(Instant, OpId)>);

impl RecentCheckpoints {
    pub fn note(&mut self, now: Instant, newest: OpId) {
        self.0.push_back((now, newest));
        while self.0.pop_front_if(|(at, _)| now - *at > HORIZON).is_some() {}
    }

    /// Whether the tablet has an op that was published within the horizon, and so had a stream then.
    pub fn reach(&self, positions: &[BucketPosition]) -> bool {
        let Some(&(_, oldest)) = self.0.front() else { return false };
        positions.iter().any(|position| position.after.op() > oldest)
    }
}
