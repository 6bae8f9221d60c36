//! The parts that have been written, kept for the next device and for one that was cut off.
//!
//! A part's id stands for its rows, so none is ever stale for a request that names it by its own plan.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketsync_snapshot::{Part, PartId, Summary};
use bucketsync_wire::Encoding;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::part_file::PartFile;
use crate::stats::metrics::Share;

/// A part goes once nobody has used it for this long, and at most a sweep later.
const KEEP_TIME: Duration = Duration::from_secs(600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// Resuming keeps a part no longer than this after it was current, since its rows may have been deleted.
const MAX_STALENESS: Duration = Duration::from_secs(6 * 3600);
/// Each is an open file, and lists its buckets in memory.
const MAX_IDLE_PARTS: usize = 64;

/// A part, and how it is compressed.
pub type Key = (PartId, Encoding);

pub struct Written {
    /// As it was last planned. A deploy may have changed what its buckets mean since it was written, and no row.
    pub part: Mutex<Arc<Part>>,
    pub summary: Summary,
    pub file: PartFile,
    pub _disk: Share,
}

#[derive(Default)]
pub struct Cache(Mutex<HashMap<Key, Entry>>);

struct Entry {
    /// Requests that want the part at once wait here for the first. If that leaves, the next writes it.
    slot: Arc<OnceCell<Arc<Written>>>,
    used: Instant,
    current: Instant,
}

impl Entry {
    fn is_heavy(&self) -> bool {
        self.slot.get().is_some_and(|written| !written.part.lock().is_light())
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.slot) == 1 && self.slot.get().is_none_or(|part| Arc::strong_count(part) == 1)
    }
}

impl Cache {
    /// For a part of the newest checkpoint, which may not be written yet.
    pub fn slot(self: &Arc<Self>, key: Key) -> Arc<OnceCell<Arc<Written>>> {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        if entries.is_empty() {
            tokio::spawn(sweep(Arc::downgrade(self)));
        }
        let slot = entries.remove(&key).map(|entry| entry.slot).unwrap_or_default();
        entries.insert(key, Entry { slot: slot.clone(), used: now, current: now });
        let is_crowded = entries.values().filter(|entry| entry.is_idle()).count() > MAX_IDLE_PARTS;
        drop(entries);
        if is_crowded {
            self.evict();
        }
        slot
    }

    /// For a download that resumes.
    pub fn get(&self, key: Key) -> Option<Arc<Written>> {
        let mut entries = self.0.lock();
        let entry = entries.get_mut(&key).filter(|entry| entry.current.elapsed() < MAX_STALENESS)?;
        entry.used = Instant::now();
        entry.slot.get().cloned()
    }

    /// Deletes the part that has been idle for longest. Returns whether there was one. Light parts go first, so that a wave of
    /// small users crowds out no part that took seconds to write.
    pub fn evict(&self) -> bool {
        let mut entries = self.0.lock();
        let oldest = entries
            .iter()
            .filter(|(_, entry)| entry.is_idle())
            .min_by_key(|(_, entry)| (entry.is_heavy(), entry.used));
        let evicted = oldest.map(|(key, _)| *key).and_then(|key| entries.remove(&key));
        // Closing a large file takes a while.
        drop(entries);
        evicted.is_some()
    }

    /// Returns whether any part is left.
    fn expire(&self) -> bool {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        entries.values_mut().filter(|entry| !entry.is_idle()).for_each(|entry| entry.used = now);
        entries.retain(|_, entry| now - entry.used < KEEP_TIME);
        !entries.is_empty()
    }
}

async fn sweep(cache: Weak<Cache>) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        if !cache.upgrade().is_some_and(|cache| cache.expire()) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_part_stays_while_it_is_used_and_goes_when_it_is_old_or_crowded_out() {
        let (cache, key) = (Arc::<Cache>::default(), |id| (PartId(id), Encoding::Gzip));
        let in_use = cache.slot(key(0));
        (1..100).for_each(|id| drop(cache.slot(key(id))));
        assert_eq!(cache.0.lock().len(), MAX_IDLE_PARTS + 2);
        sleep(KEEP_TIME + 2 * SWEEP_INTERVAL).await;
        assert!(cache.0.lock().keys().eq([&key(0)]));
        drop(in_use);
        sleep(KEEP_TIME + 2 * SWEEP_INTERVAL).await;
        assert!(cache.0.lock().is_empty());
    }
}
