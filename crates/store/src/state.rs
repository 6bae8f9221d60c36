//! The store's memory, behind one lock, so that a reader sees all heads at one checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use bucketsync_model::{Catalog, OpId, WriteFloor};
use parking_lot::RwLockReadGuard;

use crate::bucket::{Bucket, BucketKey, Head};
use crate::disk::segment::Segments;
use crate::table::{Slot, Table};
use crate::timeline::Timeline;

#[derive(Default)]
pub(crate) struct State {
    pub timeline: Timeline,
    pub buckets: Table,
    pub segments: Segments,
    pub live: Live,
    /// The name hashes of buckets with ops that are not published yet.
    pub unannounced: Vec<u64>,

    /// The last id that the latest flush covers, finished or not.
    pub cut: OpId,
    /// Whether that flush has yet to commit.
    pub is_flushing: bool,
    /// Buckets with ops after the cut, and the bytes of those ops.
    pub unflushed: Vec<Slot>,
    pub unflushed_bytes: usize,
    /// Buckets whose record in the manifest is out of date. May hold repeats.
    pub unsaved: Vec<Slot>,

    /// The last checkpoint whose ops are all in pages. No horizon passes it.
    pub sealed: OpId,
    pub compaction_queue: VecDeque<Slot>,
    /// When all garbage was last purged, by the leader's clock.
    pub swept_ms: u64,
}

/// Sums over the newest heads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Live {
    pub rows: u64,
    pub bytes: u64,
}

impl Live {
    pub fn replace(&mut self, old: &Head, new: &Head) {
        self.rows = self.rows + u64::from(new.live_rows) - u64::from(old.live_rows);
        self.bytes = self.bytes.wrapping_add(new.live_bytes).wrapping_sub(old.live_bytes);
    }
}

impl State {
    pub fn bucket(&self, key: &BucketKey) -> Option<&Bucket> {
        self.buckets.find(key.hash, key.name()).map(|slot| &self.buckets[slot])
    }

    pub fn enqueue(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.buckets[slot].queued, true) {
            self.compaction_queue.push_back(slot);
        }
    }
}

/// The published checkpoint. The next one waits until this is dropped, so hold it for microseconds.
pub struct Snapshot<'a>(pub(crate) RwLockReadGuard<'a, State>);

impl Snapshot<'_> {
    pub fn checkpoint(&self) -> OpId {
        self.0.timeline.published
    }

    /// The leader's clock at the checkpoint, in milliseconds since 1970.
    pub fn time_ms(&self) -> u64 {
        self.0.timeline.published_ms
    }

    pub fn catalog(&self) -> Option<&Arc<Catalog>> {
        self.0.timeline.catalog.as_ref()
    }

    pub fn write_floor(&self) -> WriteFloor {
        self.0.timeline.write_floor
    }

    /// A bucket that never had an op has the default head.
    pub fn head(&self, key: &BucketKey) -> Head {
        self.0.bucket(key).map(|bucket| bucket.heads.published(self.checkpoint())).unwrap_or_default()
    }
}
