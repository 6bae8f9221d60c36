//! What is worth compacting. Readers skip garbage by themselves, so these thresholds trade disk for
//! rewriting, and only the fold changes what a tablet downloads.

use bucketsync_model::OpId;

use crate::Options;
use crate::bucket::Bucket;
use crate::state::State;

/// Less garbage than this is not worth a rewrite: about one row.
const SLACK_BYTES: u64 = 512;
/// Pages that a bucket may have beyond those that its size calls for. Each costs a reader one read.
const SPARE_PAGES: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Policy {
    /// Whether any garbage at all is worth a rewrite.
    pub is_thorough: bool,
    cut: OpId,
    sealed: OpId,
    page_bytes: u64,
}

impl Policy {
    pub fn automatic(state: &State, options: &Options) -> Self {
        Self {
            is_thorough: false,
            cut: state.cut,
            sealed: state.sealed,
            page_bytes: options.page_bytes as u64,
        }
    }

    pub fn thorough(state: &State, options: &Options, _fold_all: bool) -> Self {
        Self { is_thorough: true, ..Self::automatic(state, options) }
    }

    /// The same policy, for the state as it is now.
    pub fn at(&self, state: &State) -> Self {
        Self { cut: state.cut, sealed: state.sealed, ..*self }
    }

    pub fn wants(&self, bucket: &Bucket) -> bool {
        let (live, weight) = (bucket.heads_at(self.cut).newest.live_bytes, bucket.weight);
        let garbage = weight.row_bytes.saturating_sub(live);
        let can_strip = bucket.horizons.stripped < bucket.sealed_through().min(self.sealed);
        let tolerated = if self.is_thorough { 0 } else { live / 2 + SLACK_BYTES };
        let pages_needed = (weight.row_bytes + weight.history_bytes) * 8 / self.page_bytes + 1;
        (can_strip && garbage > tolerated) || bucket.pages.len() as u64 > pages_needed + SPARE_PAGES
    }
}

/// The emptiest segment, once over a quarter of all segments' bytes are dead.
pub(super) fn segment_to_clean(state: &State, options: &Options) -> Option<u32> {
    // One with nothing live is deleted by the next flush.
    let candidates = || state.segments.iter().filter(|usage| usage.is_closed() && usage.live_bytes > 0);
    let dead: u64 = candidates().map(|usage| usage.dead_bytes()).sum();
    let live: u64 = state.segments.iter().map(|usage| usage.live_bytes).sum();
    let emptiest = candidates().min_by_key(|usage| usage.live_bytes * 1024 / usage.segment.len())?;
    (dead > live / 3 + 8 * options.page_bytes as u64).then_some(emptiest.segment.number)
}
