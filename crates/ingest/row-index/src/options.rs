//! How much memory the index takes, and who does its work.

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most memory that changes take before they are written out. Two such buffers exist at most.
    pub buffer_bytes: usize,
    /// The most of the runs, or of their records, that is kept in memory.
    pub cache_bytes: usize,
    /// The most of the runs' filters and fences that is kept in memory. New runs get fewer fences if need be.
    pub trailer_bytes: usize,
    /// About how much one step of a merge writes.
    pub segment_bytes: u64,
    /// What `buffer_bytes` is to a [`ScratchMap`].
    pub scratch_bytes: usize,
    /// Without threads, the caller writes and merges runs itself, in an order that repeats from run to run.
    pub has_threads: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            // About 350,000 records.
            buffer_bytes: 32 << 20,
            cache_bytes: 0,
            trailer_bytes: usize::MAX,
            // A billion rows take about 400 files.
            segment_bytes: 256 << 20,
            scratch_bytes: 4 << 20,
            has_threads: true,
        }
    }
}
