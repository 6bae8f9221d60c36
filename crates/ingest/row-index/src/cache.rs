//! Keeps the runs of an index in the process's own memory, as lookups reach them or ahead of them.
//!
//! Each read from the page cache is a chain of cache misses in the kernel. A copy pushes the runs out of it, and a disk takes
//! too long to fill it again.
//!
//! Nothing is evicted here: a segment's blocks go with it, and merges replace segments all the time.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

/// Blocks are read and kept in *chunks* of this many. That is 40 kB, which a default cloud volume gives in one read.
pub const CHUNK_BLOCKS: usize = 40;
/// A larger chunk has large values in it, and is not kept.
const MOST_CHUNK_BYTES: usize = 64 << 10;
/// An index may take this much, whatever its size. A default cloud volume reads it in a second.
const LEAST_BYTES: u64 = 128 << 20;
/// About 500 MB. A budget whose cache has room for so many records leaves the page cache several times that.
const FEW_KEYS: u64 = 8 << 20;
/// Each further key allows this much, so that memory grows by degrees.
const BYTES_PER_KEY: u64 = 256;

/// How much all the runs of one index have cached, and how much they may.
pub struct Allowance {
    used: AtomicUsize,
    limit: AtomicUsize,
    /// How much more memory the process can give to either cache.
    spare: AtomicUsize,
    /// The last so much of that goes to no record that is not known to be wanted.
    reserve: AtomicUsize,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { used: 0.into(), limit: 0.into(), spare: usize::MAX.into(), reserve: 0.into() }
    }
}

impl Allowance {
    pub fn size_for(&self, keys: u64, room: usize) {
        let wanted = LEAST_BYTES + keys.saturating_sub(FEW_KEYS) * BYTES_PER_KEY;
        self.limit.store(wanted.min(room as u64) as usize, Ordering::Relaxed);
    }

    pub fn set_spare(&self, bytes: usize) {
        self.spare.store(bytes, Ordering::Relaxed);
    }

    pub fn set_reserve(&self, bytes: usize) {
        self.reserve.store(bytes, Ordering::Relaxed);
    }

    pub fn has_plenty(&self) -> bool {
        self.spare.load(Ordering::Relaxed) > self.reserve.load(Ordering::Relaxed)
    }

    /// Returns whether there was that much.
    pub fn take_spare(&self, bytes: usize) -> bool {
        self.spare
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |spare| spare.checked_sub(bytes))
            .is_ok()
    }

    pub fn used(&self) -> usize {
        self.used.load(Ordering::Relaxed)
    }

    pub fn limit(&self) -> usize {
        self.limit.load(Ordering::Relaxed)
    }

    /// Threads that ask at once may pass the limit by a chunk each.
    fn has_room_for(&self, bytes: usize) -> bool {
        bytes <= MOST_CHUNK_BYTES.min(self.spare.load(Ordering::Relaxed))
            && self.used() + bytes <= self.limit()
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
            self.allowance.take_spare(len);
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
