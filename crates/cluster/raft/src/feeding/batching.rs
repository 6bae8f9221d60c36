//! Lets a voter feed its read replicas in batches. A delivery costs each node below it two packets and two thread wakes,
//! whatever its size, which is as much as applying a hundred changes.
//!
//! Nothing is held back after a quiet spell, from a replica that is catching up, or when a read barrier waits for it.
//! Read replicas pass each batch on at once, so the delay does not grow with the depth of the tree.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::tasks::until;

/// A busy source's entries come 24 ms apart, and have waited already, so they go at once.
/// See journal/decisions/cluster/feeding-in-batches.md.
const INTERVAL: Duration = Duration::from_millis(15);

#[derive(Clone, Copy)]
struct Batch {
    /// Entries before this may be sent at any time.
    end: u64,
    next_at: Instant,
}

pub struct Batching {
    last: watch::Sender<Batch>,
}

impl Default for Batching {
    fn default() -> Self {
        Self { last: watch::Sender::new(Batch { end: 0, next_at: Instant::now() }) }
    }
}

impl Batching {
    /// Waits until the entry `from` may be sent. That takes no longer than [`INTERVAL`] after the last batch.
    pub async fn turn(&self, from: u64) {
        let mut last = self.last.subscribe();
        let next_at = last.borrow().next_at;
        if next_at > Instant::now() {
            tokio::select! {
                biased;
                () = until(&mut last, |last| (from < last.end).then_some(())) => {}
                () = sleep_until(next_at) => {}
            }
        }
    }

    /// Makes the entries before `end` a batch, unless the last batch ended there or later. Every replica that waits for one
    /// of them goes ahead, so that one wake serves them all.
    pub fn release(&self, end: u64) {
        self.last.send_if_modified(|last| {
            let now = Instant::now();
            // After a cold start the log can be shorter, so an old batch's end does not count.
            let is_new = end > last.end || end < last.end && now > last.next_at;
            if is_new {
                *last = Batch { end, next_at: now + INTERVAL };
            }
            is_new
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn wait_for(batching: &Batching, from: u64) -> Duration {
        let began = Instant::now();
        batching.turn(from).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_entries_that_follow_a_recent_batch_wait() {
        let batching = Batching::default();
        assert_eq!(wait_for(&batching, 0).await, Duration::ZERO);
        batching.release(10);
        assert_eq!(wait_for(&batching, 9).await, Duration::ZERO, "a replica that is catching up");
        assert_eq!(wait_for(&batching, 10).await, INTERVAL);
        assert_eq!(wait_for(&batching, 10).await, Duration::ZERO, "after a quiet spell");
        batching.release(10);
        assert_eq!(wait_for(&batching, 10).await, Duration::ZERO, "a read point that needs nothing new");
    }

    #[tokio::test(start_paused = true)]
    async fn a_release_ends_the_wait_at_once() {
        let (batching, early) = (Batching::default(), INTERVAL / 3);
        batching.release(10);
        let barrier = async {
            sleep(early).await;
            batching.release(12);
        };
        assert_eq!(tokio::join!(wait_for(&batching, 10), barrier).0, early);
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_that_has_become_shorter_is_paced_again() {
        let batching = Batching::default();
        batching.release(1000);
        sleep(2 * INTERVAL).await;
        batching.release(10);
        assert_eq!(wait_for(&batching, 10).await, INTERVAL);
    }
}
