//! What is worth compacting. Readers skip garbage by themselves, so these thresholds trade disk for
//! rewriting, and only the fold changes what a tablet downloads.

use std::collections::BTreeMap;

use bucketsync_model::{Era, OpId};

use crate::Options;
use crate::bucket::{Bucket, Weight};
use crate::state::State;

/// Less garbage than this is not worth a rewrite: about one row.
const SLACK_BYTES: u64 = 512;
/// Pages that a bucket may have beyond those that its size calls for. Each costs a reader one read.
const SPARE_PAGES: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Policy {
    /// Whether any garbage at all is worth a rewrite.
    pub is_thorough: bool,
    /// History from before this era may be folded, where it has outgrown the live rows.
    may_fold: Era,
    /// History from before this era is folded wherever it is.
    must_fold: Era,
    cut: OpId,
    sealed: OpId,
    page_bytes: u64,
}

impl Policy {
    pub fn automatic(state: &State, options: &Options) -> Self {
        let may_fold = state.timeline.era_aged(options.fold_after);
        Self {
            is_thorough: false,
            may_fold,
            must_fold: state.timeline.era_aged(options.keep_history).min(may_fold),
            cut: state.cut,
            sealed: state.sealed,
            page_bytes: options.page_bytes as u64,
        }
    }

    pub fn thorough(state: &State, options: &Options, fold_all: bool) -> Self {
        let policy = Self { is_thorough: true, ..Self::automatic(state, options) };
        let now = state.sealed.era();
        if fold_all { Self { may_fold: now, must_fold: now, ..policy } } else { policy }
    }

    /// The same policy, for the state as it is now.
    pub fn at(&self, state: &State) -> Self {
        Self { cut: state.cut, sealed: state.sealed, ..*self }
    }

    pub fn fold_eras(&self) -> (Era, Era) {
        (self.may_fold, self.must_fold)
    }

    pub fn wants(&self, bucket: &Bucket) -> bool {
        let (live, weight) = (bucket.heads_at(self.cut).newest.live_bytes, bucket.weight);
        let garbage = weight.row_bytes.saturating_sub(live);
        let can_strip = bucket.horizons.stripped < bucket.sealed_through().min(self.sealed);
        let tolerated = if self.is_thorough { 0 } else { live / 2 + SLACK_BYTES };
        let pages_needed = (weight.row_bytes + weight.history_bytes) * 8 / self.page_bytes + 1;
        (can_strip && garbage > tolerated)
            || bucket.pages.len() as u64 > pages_needed + SPARE_PAGES
            || weight.has_history_before(self.must_fold)
            || self.has_outgrown(weight, live)
    }

    /// A fold costs a long-absent tablet the bucket's live rows, and history costs disk. Keeping history
    /// while it is the smaller bounds both.
    pub fn has_outgrown(&self, weight: Weight, live_bytes: u64) -> bool {
        weight.history_bytes > live_bytes && weight.has_history_before(self.may_fold)
    }

    pub fn must_fold(&self) -> Era {
        self.must_fold
    }

    /// The era to fold up to, so that the newest history stays, at half the size of the live rows.
    pub fn fold_to_fit(&self, history_by_era: &BTreeMap<Era, u64>, live_bytes: u64) -> Era {
        let mut kept = 0;
        let too_old = history_by_era.iter().rev().find(|(_, bytes)| {
            kept += **bytes;
            kept > live_bytes / 2
        });
        too_old.map_or(Era(0), |(era, _)| Era(era.0 + 1)).clamp(self.must_fold, self.may_fold)
    }
}

/// The segment that best repays moving its live pages, once over a quarter of all segments' bytes are dead.
///
/// That is not the emptiest: a young segment is still emptying by itself, while the space in an old one
/// stays lost until it is cleaned.
pub(super) fn segment_to_clean(state: &State, options: &Options) -> Option<u32> {
    // One with nothing live is deleted by the next flush.
    let candidates = || state.segments.iter().filter(|usage| usage.is_closed() && usage.live_bytes > 0);
    let dead: u64 = candidates().map(|usage| usage.dead_bytes()).sum();
    let live: u64 = state.segments.iter().map(|usage| usage.live_bytes).sum();
    let newest = state.segments.iter().last()?.segment.number;
    let best = candidates().max_by_key(|usage| {
        let age = u64::from(newest - usage.segment.number) + 1;
        age.isqrt() * 1024 * usage.dead_bytes() / usage.live_bytes
    })?;
    (dead > live / 3 + 8 * options.page_bytes as u64).then_some(best.segment.number)
}
