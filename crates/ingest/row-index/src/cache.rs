//! Keeps the runs of a large index in the process's own memory, as lookups reach them or ahead of them.
//!
//! The page cache does as well for a small index. For a large one, each read from it is a chain of cache misses in the
//! kernel, and a disk takes too long to fill it again after an eviction.
//!
//! Nothing is evicted here: a segment's blocks go with it, and merges replace segments all the time.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

/// Blocks are read and kept in *chunks* of this many. That is 40 kB, which a default cloud volume gives in one read.
pub const CHUNK_BLOCKS: usize = 40;
/// A larger chunk has large values in it, and is not kept.
const MOST_CHUNK_BYTES: usize = 64 << 10;
/// Each key beyond [`Options::uncached_keys`](crate::Options) allows this much, so that memory grows by degrees.
const BYTES_PER_KEY: u64 = 256;
/// A batch of this many lookups shows a *burst*: at 25,000 changes a second, one has about 125.
const BURST_KEYS: usize = 512;
/// A burst has ended after this many calls of [`Allowance::note_pause`] with no such batch.
const BURST_PAUSES: u8 = 3;

/// How much all the runs of one index have cached, and how much they may.
#[derive(Default)]
pub struct Allowance {
    used: AtomicUsize,
    limit: AtomicUsize,
    /// The pauses that are left until a burst has ended.
    burst: AtomicU8,
}

impl Allowance {
    pub fn size_for(&self, keys: u64, options: &crate::Options) {
        let wanted = keys.saturating_sub(options.uncached_keys) * BYTES_PER_KEY;
        let wanted = wanted.max(if self.is_in_burst() { options.burst_bytes } else { 0 });
        self.limit.store(wanted.min(options.cache_bytes as u64) as usize, Ordering::Relaxed);
    }

    pub fn note_batch(&self, keys: usize) {
        if keys >= BURST_KEYS {
            self.burst.store(BURST_PAUSES, Ordering::Relaxed);
        }
    }

    /// Returns whether that ends a burst.
    pub fn note_pause(&self) -> bool {
        self.burst.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)) == Ok(1)
    }

    pub fn is_in_burst(&self) -> bool {
        self.burst.load(Ordering::Relaxed) > 0
    }

    pub fn used(&self) -> usize {
        self.used.load(Ordering::Relaxed)
    }

    pub fn limit(&self) -> usize {
        self.limit.load(Ordering::Relaxed)
    }

    /// Threads that ask at once may pass the limit by a chunk each.
    fn has_room_for(&self, bytes: usize) -> bool {
        bytes <= MOST_CHUNK_BYTES && self.used() + bytes <= self.limit()
    }
}

type Chunk = (u64, Box<[u8]>);

/// The cached chunks of one segment, as they are in its file.
pub struct Chunks {
    chunks: Box<[OnceLock<Chunk>]>,
    allowance: Arc<Allowance>,
}

impl Chunks {
    pub fn new(blocks: usize, allowance: Arc<Allowance>) -> Self {
        Self { chunks: vec![OnceLock::new(); blocks.div_ceil(CHUNK_BLOCKS)].into(), allowance }
    }

    /// Where the chunk starts in the file, and its bytes.
    pub fn get(&self, chunk: usize) -> Option<(u64, &[u8])> {
        self.chunks.get(chunk)?.get().map(|(start, bytes)| (*start, &**bytes))
    }

    pub fn may_take(&self, chunk: usize) -> bool {
        self.allowance.has_room_for(1) && self.chunks.get(chunk).is_some_and(|it| it.get().is_none())
    }

    /// The chunk's `span`, if it is not cached and there is room for it.
    pub fn wanted(&self, chunk: usize, span: impl FnOnce() -> Range<u64>) -> Option<Range<u64>> {
        self.may_take(chunk)
            .then(span)
            .filter(|span| self.allowance.has_room_for((span.end - span.start) as usize))
    }

    pub fn insert(&self, chunk: usize, start: u64, bytes: Vec<u8>) {
        let len = bytes.len();
        if self.chunks[chunk].set((start, bytes.into())).is_ok() {
            self.allowance.used.fetch_add(len, Ordering::Relaxed);
        }
    }
}

impl Drop for Chunks {
    fn drop(&mut self) {
        let bytes = self.chunks.iter().filter_map(OnceLock::get).map(|(_, bytes)| bytes.len()).sum();
        self.allowance.used.fetch_sub(bytes, Ordering::Relaxed);
    }
}
