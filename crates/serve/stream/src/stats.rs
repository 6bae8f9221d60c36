//! What a node's sessions have done.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use crate::traffic::Traffic;

/// Counted since the hub was made.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub checkpoints_completed: u64,
    pub ops_sent: u64,
    /// Buckets that a tablet had to download anew, because its position was folded away or never ours.
    pub resets: u64,
    /// Those of the resets that threw away an unfinished download.
    pub restarted_downloads: u64,
    /// Rounds that compaction overtook, and that went on to a newer checkpoint.
    pub retargets: u64,
    /// How often all of a tablet's buckets were worked out, as they are when it connects.
    #[serde(default)]
    pub resolutions: u64,
    pub cache_hits: u64,
    pub cache_misses: u64,
    pub cache_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub checkpoints_completed: AtomicU64,
    pub resets: AtomicU64,
    pub restarted_downloads: AtomicU64,
    pub retargets: AtomicU64,
    pub resolutions: AtomicU64,
    pub shared_lines: AtomicU64,
    pub cache_misses: AtomicU64,
    pub traffic: Arc<Traffic>,
}

impl Counters {
    pub fn stats(&self, cache_bytes: u64) -> Stats {
        let cache_misses = self.cache_misses.load(Relaxed);
        Stats {
            checkpoints_completed: self.checkpoints_completed.load(Relaxed),
            ops_sent: self.traffic.ops(),
            resets: self.resets.load(Relaxed),
            restarted_downloads: self.restarted_downloads.load(Relaxed),
            retargets: self.retargets.load(Relaxed),
            resolutions: self.resolutions.load(Relaxed),
            cache_hits: self.shared_lines.load(Relaxed).saturating_sub(cache_misses),
            cache_misses,
            cache_bytes,
        }
    }
}
