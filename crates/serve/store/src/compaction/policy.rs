//! What is worth merging, and how far to fold. Readers skip garbage by themselves, so these thresholds trade disk and
//! reads for rewriting, and only the fold changes what a tablet downloads. No I/O happens here.

use std::collections::BTreeMap;

use bucketsync_model::{Era, OpId};

use crate::Options;
use crate::disk::footer::Summary;
use crate::disk::page::Weight;
use crate::disk::run::Run;
use crate::key::LANES;
use crate::version::{Lane, Version};

/// A lane is merged whole once one part in this many of the store is waste. Lanes take turns, so the one that is merged
/// holds about twice that share.
const WASTE_SHARE: u64 = 5;
/// Less waste than this in the whole store is not worth a merge.
const LEAST_WASTE: u64 = 4 << 10;
/// Once all history together takes more than one part in this many of the live rows, each bucket's is cut to that.
pub(crate) const HISTORY_SHARE: u64 = 8;
/// Runs below this size are soon in the page cache, so they wait until there are three to merge.
const SMALL_RUN_BYTES: u64 = 4 << 20;
/// A lane with more runs comes before the store's waste.
const MANY_RUNS: usize = 8;
/// While tablets queue, no larger merge starts. Smaller ones save their readers more than they cost: at 25,000 changes a
/// second, a lane gains 25 runs and 19 MB in a wave of 90 seconds.
const QUICK_MERGE_BYTES: u64 = 12 << 20;
/// Unless a lane has more runs than this, or one part in [`OVERDUE_WASTE_SHARE`] of the store is waste.
const OVERDUE_RUNS: usize = 12;
const OVERDUE_WASTE_SHARE: u64 = 3;
/// In a bulk load, a run waits until the newer ones are this many times its size. Fieldline's first copy is 170 flushes, so
/// each op is then merged once and not four times.
const BULK_GROWTH: u64 = 15;
/// Each run is an open file, and half a megabyte of a merge's memory.
pub(crate) const MOST_BULK_RUNS: usize = 48;
/// A commit is a bulk load once this many of its ops are flushed. Every tablet waits for its end, so it needs the cores.
const BULK_OPS: u64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effort {
    /// Every op is kept.
    Copy,
    Upkeep,
    /// No garbage may stay on the disk. `fold_all` forgets all history from before the current era too.
    Purge {
        fold_all: bool,
    },
}

impl Effort {
    pub fn automatic(is_paused: bool) -> Self {
        if is_paused { Self::Copy } else { Self::Upkeep }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Policy {
    pub effort: Effort,
    /// A published checkpoint. Ops after it are neither changed nor grounds for a change.
    pub horizon: OpId,
    /// History from before this era may be folded, where it has outgrown the live rows.
    may_fold: Era,
    /// History from before this era is folded wherever it is.
    pub must_fold: Era,
    is_short_of_room: bool,
}

impl Policy {
    pub fn new(version: &Version, options: &Options, effort: Effort) -> Self {
        let (flushed_through, timeline) = (version.flushed_through(), &version.timeline);
        let may_fold = timeline.era_aged(options.fold_after);
        let (horizon, may_fold, must_fold) = match effort {
            Effort::Copy => (OpId::ZERO, Era(0), Era(0)),
            Effort::Purge { fold_all: true } => {
                (flushed_through, flushed_through.era(), flushed_through.era())
            }
            _ => (flushed_through, may_fold, timeline.era_aged(options.keep_history).min(may_fold)),
        };
        let history: u64 = version.lanes.iter().map(|lane| lane.weight().history_bytes).sum();
        let is_short_of_room = history > version.prefixes.live_bytes() / HISTORY_SHARE;
        Self { effort, horizon, may_fold, must_fold, is_short_of_room }
    }

    /// The same, but keeping every op.
    pub fn copying(&self) -> Self {
        Self { effort: Effort::Copy, horizon: OpId::ZERO, may_fold: Era(0), must_fold: Era(0), ..*self }
    }

    /// Whether merging the whole lane could drop anything.
    pub fn can_shrink(&self, lane: &Lane) -> bool {
        lane.runs.len() > 1
            || lane.stale_bytes > 0
            || lane.garbage() > 0
            || lane.slices().any(|slice| !slice.is_whole() || self.folds_some_of(slice.segment.summary()))
    }

    /// Whether it [wants to fold](Policy::wants_fold) any of the buckets of a segment that has all of their records.
    pub fn folds_some_of(&self, segment: &Summary) -> bool {
        segment.weight.has_history_before(self.must_fold)
            || segment.outgrown[usize::from(self.is_short_of_room)].has_history_before(self.may_fold)
    }

    pub fn wants_fold(&self, weight: Weight, live_bytes: u64) -> bool {
        weight.has_history_before(self.must_fold) || self.has_outgrown(weight, live_bytes)
    }

    /// A fold costs a long-absent tablet the bucket's live rows, and history costs disk. Keeping history
    /// while it is the smaller bounds both.
    pub fn has_outgrown(&self, weight: Weight, live_bytes: u64) -> bool {
        let allowed = if self.is_short_of_room { live_bytes / HISTORY_SHARE } else { live_bytes };
        weight.history_bytes > allowed && weight.has_history_before(self.may_fold)
    }

    /// The era to fold up to, so that the newest history stays, at a half or an eighth of the live rows' size.
    pub fn fold_to_fit(&self, history_by_era: &BTreeMap<Era, u64>, live_bytes: u64) -> Era {
        let room = live_bytes / if self.is_short_of_room { HISTORY_SHARE } else { 2 };
        let mut kept = 0;
        let too_old = history_by_era.iter().rev().find(|(_, bytes)| {
            kept += **bytes;
            kept > room
        });
        too_old.map_or(Era(0), |(era, _)| Era(era.0 + 1)).clamp(self.must_fold, self.may_fold)
    }
}

/// A lane's runs from one of them to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Merge {
    pub lane: usize,
    pub first_run: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct LaneFigures {
    /// Oldest first.
    run_bytes: Vec<u64>,
    /// About how many of those bytes a merge of them all would free.
    waste: u64,
}

impl LaneFigures {
    pub fn of(lane: &Lane, left_behind: u64, policy: &Policy) -> Self {
        let (weight, bytes) = (lane.weight(), lane.bytes());
        let packing = bytes.saturating_sub(weight.history_bytes) as f64 / weight.row_bytes.max(1) as f64;
        let garbage = (lane.garbage().saturating_sub(left_behind) as f64 * packing) as u64;
        let merged = lane.slices().map(|slice| slice.merged.stored_bytes).fold(0, u64::saturating_add);
        Self {
            run_bytes: lane.runs.iter().map(Run::bytes).collect(),
            waste: if policy.effort == Effort::Copy {
                0
            } else {
                garbage.saturating_add(lane.stale_bytes).saturating_add(merged).min(bytes)
            },
        }
    }

    fn of_sizes(runs: &[Run]) -> Self {
        Self { run_bytes: runs.iter().map(Run::bytes).collect(), waste: 0 }
    }

    fn growth(&self, pressure: Pressure) -> u64 {
        if pressure == Pressure::BulkLoad && self.run_bytes.len() <= MOST_BULK_RUNS { BULK_GROWTH } else { 1 }
    }

    fn bytes(&self) -> u64 {
        self.run_bytes.iter().sum()
    }

    /// The oldest run that those after it have outgrown. Merging from there keeps each run larger than all newer ones
    /// together, so both the runs to read and the times that an op is copied grow with the logarithm of the lane's size.
    fn outgrown_run(&self, growth: u64, most_merged_bytes: u64) -> Option<usize> {
        let mut newer = self.bytes();
        self.run_bytes.iter().enumerate().position(|(at, &bytes)| {
            newer -= bytes;
            let is_due =
                newer >= growth * bytes && (bytes >= SMALL_RUN_BYTES || self.run_bytes.len() - at >= 3);
            is_due && bytes + newer <= most_merged_bytes
        })
    }
}

/// How many fewer runs the lane will have once compaction has caught up.
pub(crate) fn excess_runs(lane: &Lane) -> u64 {
    let figures = LaneFigures::of_sizes(&lane.runs);
    figures.outgrown_run(1, u64::MAX).map_or(0, |first| (lane.runs.len() - first - 1) as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pressure {
    None,
    /// The whole store is being written, and each bucket once. Runs may pile up, since that costs readers little: nobody
    /// reads before a first copy has ended, and a moved bucket is in one run. They also may during a large commit.
    BulkLoad,
    /// Waste may grow a little further.
    ReadersWait,
    /// Only quick merges start, until the others are overdue.
    TabletsQueue,
    /// Any waste that repays a merge is freed.
    ShortOfRoom,
}

impl Pressure {
    /// The same, unless there is none and this is a bulk load.
    pub fn on(self, version: &Version) -> Self {
        let is_bulk_load = version.timeline.catalog.is_none()
            || version.placement.is_moving_all()
            || version.timeline.unpublished_ops() >= BULK_OPS;
        if self == Self::None && is_bulk_load { Self::BulkLoad } else { self }
    }
}

pub(crate) fn next_merge(lanes: &[LaneFigures; LANES], pressure: Pressure) -> Option<Merge> {
    let is_disk_tight = pressure == Pressure::ShortOfRoom;
    let (bytes, waste) =
        lanes.iter().fold((0, 0), |(bytes, waste), lane| (bytes + lane.bytes(), waste + lane.waste));
    let is_overdue = waste > bytes / OVERDUE_WASTE_SHARE + LEAST_WASTE
        || lanes.iter().any(|lane| lane.run_bytes.len() > OVERDUE_RUNS);
    let gives_way = pressure == Pressure::TabletsQueue && !is_overdue;
    let most_bytes = if gives_way { QUICK_MERGE_BYTES } else { u64::MAX };
    let by_size = lanes.iter().enumerate().filter_map(|(lane, figures)| {
        Some(Merge { lane, first_run: figures.outgrown_run(figures.growth(pressure), most_bytes)? })
    });
    let by_size = by_size.max_by_key(|merge| lanes[merge.lane].run_bytes.len());
    if gives_way
        || by_size.is_some_and(|merge| lanes[merge.lane].run_bytes.len() > MANY_RUNS) && !is_disk_tight
    {
        return by_size;
    }
    let readers_wait = matches!(pressure, Pressure::ReadersWait | Pressure::TabletsQueue);
    let is_wasteful = waste > bytes / (WASTE_SHARE - u64::from(readers_wait)) + LEAST_WASTE;
    // Whatever the rest of the store holds, a merge writes at most seven bytes for each that it frees.
    let repays =
        |lane: &usize| (is_wasteful || is_disk_tight) && lanes[*lane].waste > lanes[*lane].bytes() / 8;
    let share = |lane: &usize| u128::from(lanes[*lane].waste) * 1024 / u128::from(lanes[*lane].bytes());
    (0..LANES).filter(repays).max_by_key(share).map(|lane| Merge { lane, first_run: 0 }).or(by_size)
}

/// A small merge to make while the compactor is busy. It takes no claimed run, and no lane's oldest.
pub(crate) fn next_small_merge(
    version: &Version,
    claims: &[usize; LANES],
    most_bytes: u64,
    pressure: Pressure,
) -> Option<Merge> {
    let most_bytes =
        if pressure == Pressure::TabletsQueue { most_bytes.min(QUICK_MERGE_BYTES) } else { most_bytes };
    let due = (0..LANES).filter_map(|lane| {
        let (runs, claimed) = (&version.lanes[lane].runs, claims[lane]);
        let outgrown = |from: usize, most_bytes| {
            let figures = LaneFigures::of_sizes(runs.get(from..)?);
            Some(from + figures.outgrown_run(figures.growth(pressure), most_bytes)?)
        };
        let first_run = outgrown(claimed.max(1), most_bytes)?;
        // Otherwise the compactor is about to merge the same runs with larger ones.
        let is_worth_it = outgrown(claimed, u64::MAX) == Some(first_run) || runs.len() > MANY_RUNS;
        is_worth_it.then_some(Merge { lane, first_run })
    });
    due.max_by_key(|merge| version.lanes[merge.lane].runs.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn store(first: &[(&[u64], u64)]) -> [LaneFigures; LANES] {
        std::array::from_fn(|lane| {
            let (runs, waste) = first.get(lane).copied().unwrap_or((&[100], 0));
            LaneFigures { run_bytes: runs.iter().map(|size| size * MB).collect(), waste: waste * MB }
        })
    }

    #[test]
    fn runs_stay_few_and_each_byte_is_copied_a_few_times() {
        let (mut lanes, mut copied, mut most_runs) = (store(&[(&[], 0)]), 0, 0);
        for _ in 0..1024 {
            lanes[0].run_bytes.push(MB);
            while let Some(Merge { first_run, .. }) = next_merge(&lanes, Pressure::None) {
                let merged = lanes[0].run_bytes.drain(first_run..).sum();
                lanes[0].run_bytes.push(merged);
                copied += merged;
            }
            most_runs = most_runs.max(lanes[0].run_bytes.len());
        }
        assert!(most_runs <= 10 && copied <= 6 * 1024 * MB, "{most_runs} runs, {} MB", copied / MB);
    }

    #[test]
    fn a_bulk_load_copies_each_byte_about_once_and_keeps_its_runs_bounded() {
        let load = |sizes: &mut dyn Iterator<Item = u64>| {
            let (mut lanes, mut copied) = (store(&[(&[], 0)]), 0);
            for bytes in sizes {
                lanes[0].run_bytes.push(bytes);
                while let Some(Merge { first_run, .. }) = next_merge(&lanes, Pressure::BulkLoad) {
                    let merged = lanes[0].run_bytes.drain(first_run..).sum();
                    lanes[0].run_bytes.push(merged);
                    copied += merged;
                }
                assert!(lanes[0].run_bytes.len() <= MOST_BULK_RUNS);
            }
            copied as f64 / lanes[0].bytes() as f64
        };
        assert!(load(&mut std::iter::repeat_n(MB, 200)) <= 1.0);
        assert!(load(&mut std::iter::repeat_n(MB, 5000)) <= 3.0);
        assert!(load(&mut (0..200).map(|nth| (MB as f64 * 0.93f64.powi(nth)) as u64 + 1)) <= 3.0);
    }

    #[test]
    fn while_tablets_queue_only_quick_merges_start_until_the_others_are_overdue() {
        let next = |lanes: &[(&[u64], u64)]| {
            next_merge(&store(lanes), Pressure::TabletsQueue).map(|it| it.first_run)
        };
        assert_eq!(next(&[(&[500, 300], 400), (&[500, 400], 500)]), None);
        assert_eq!(next(&[(&[500, 30, 29, 1, 1, 1], 0)]), Some(3));
        assert_eq!(next(&[(&[500, 900], 700), (&[500, 900], 800)]), Some(0));

        let (mut lanes, mut first_large) = (store(&[(&[500], 0)]), None);
        for flush in 0..400 {
            lanes[0].run_bytes.push(MB);
            while let Some(Merge { first_run, .. }) = next_merge(&lanes, Pressure::TabletsQueue) {
                let merged = lanes[0].run_bytes.drain(first_run..).sum();
                lanes[0].run_bytes.push(merged);
                first_large = first_large.or((merged > QUICK_MERGE_BYTES).then_some(flush));
            }
            assert!(lanes[0].run_bytes.len() <= OVERDUE_RUNS);
        }
        assert!(first_large > Some(40), "{first_large:?}");
    }

    #[test]
    fn the_most_wasteful_lane_is_merged_once_the_store_is_wasteful_or_the_disk_is_tight() {
        let some = store(&[(&[100, 30], 30), (&[100, 60], 60)]);
        assert_eq!(next_merge(&some, Pressure::None), None);
        assert_eq!(next_merge(&some, Pressure::ShortOfRoom), Some(Merge { lane: 1, first_run: 0 }));
        let much = store(&[(&[500, 300], 300), (&[500, 400], 400)]);
        assert_eq!(next_merge(&much, Pressure::None), Some(Merge { lane: 1, first_run: 0 }));
    }
}
