//! The checkpoints at which [touched](crate::touched) buckets were freed, and the readers that wait for the next.
//!
//! Another commit may touch a bucket again before its readers have woken. So such a checkpoint stays readable for a moment.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bucketsync_model::WriteFloor;
use parking_lot::Mutex;

use crate::tree::State;
use crate::{BucketKey, CheckpointGuard, Follower, View, Withheld};

/// Each keeps a few memtables, and the files of its time.
const MAX_KEPT: usize = 4;
const KEPT_MS: u64 = 10_000;

/// A checkpoint at which a commit ended, of which the one before had a part. It has the newest checkpoint's config and holds.
#[derive(Clone)]
pub struct FreeingCheckpoint {
    pub view: View,
    pub withheld: Option<Withheld>,
    pub write_floor: WriteFloor,
    time_ms: u64,
}

#[derive(Default)]
pub(crate) struct Freed {
    /// The newest first.
    recent: VecDeque<FreeingCheckpoint>,
    /// How many there have been.
    count: u64,
    waiting: Mutex<Vec<Weak<Follower>>>,
}

impl Freed {
    pub fn forget(&mut self) {
        self.recent.clear();
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        self.recent.retain(|it| now_ms.abs_diff(it.time_ms) < KEPT_MS);
    }

    /// Returns those to wake once the lock is released.
    fn release(&mut self) -> Vec<Arc<Follower>> {
        self.count += 1;
        let waiting = std::mem::take(self.waiting.get_mut());
        let (waiting, any) = (Vec::from_iter(waiting.iter().filter_map(Weak::upgrade)), BucketKey::new(""));
        waiting.iter().for_each(|follower| follower.recheck(&any));
        waiting
    }

    /// For a store that has been replaced.
    pub fn restart(&mut self) -> Vec<Arc<Follower>> {
        self.forget();
        self.release()
    }
}

impl State {
    /// The checkpoint that has just been published frees some buckets. Returns those to wake once the lock is released.
    pub(crate) fn note_freed(&mut self) -> Vec<Arc<Follower>> {
        let Self { timeline, layers, freed, .. } = self;
        freed.recent.truncate(MAX_KEPT - 1);
        freed.recent.push_front(FreeingCheckpoint {
            view: View { layers: layers.clone(), checkpoint: timeline.published },
            withheld: timeline.openings.withheld(&timeline.holds),
            write_floor: timeline.write_floor,
            time_ms: timeline.published_ms,
        });
        freed.release()
    }
}

impl CheckpointGuard<'_> {
    /// `None` if every bucket may be served.
    pub fn withheld(&self) -> Option<Withheld> {
        self.0.timeline.openings.withheld(&self.0.timeline.holds)
    }

    /// Whether an earlier checkpoint is known to have had only whole commits.
    pub fn is_whole(&self, checkpoint: bucketsync_model::OpId) -> bool {
        checkpoint > self.0.timeline.openings.partial_through
    }

    /// Those of the last few seconds, the newest first.
    pub fn freeing_checkpoints(&self) -> impl Iterator<Item = &FreeingCheckpoint> {
        self.0.freed.recent.iter()
    }

    /// How many freeing checkpoints there have been.
    pub fn freeings(&self) -> u64 {
        self.0.freed.count
    }

    /// Wakes the follower once there have been more [freeings](CheckpointGuard::freeings) than `seen`.
    pub fn wake_when_freed(&self, follower: &Arc<Follower>, seen: u64) {
        if self.freeings() != seen {
            return follower.recheck(&BucketKey::new(""));
        }
        let mut waiting = self.0.freed.waiting.lock();
        if waiting.len() == waiting.capacity() {
            // Tablets come and go while a source is stalled.
            waiting.retain(|it| it.strong_count() > 0);
            let kept = waiting.len();
            waiting.reserve(kept);
        }
        waiting.push(Arc::downgrade(follower));
    }
}
