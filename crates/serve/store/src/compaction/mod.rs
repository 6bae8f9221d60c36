//! Live compaction, local to the node.
//!
//! - [`policy`] picks the next merge from the runs' sizes and their exact garbage, and says how far to fold.
//! - [`merge`] writes a lane's newest runs, or all of them, as one.
//! - [`rewrite`] joins one bucket's records, which [`input`] parses. It *strips* superseded PUTs down to markers, and *folds*
//!   old markers and REMOVEs away.
//! - [`proof`] checks the new pages against the old before they replace them.
//! - [`heads`] keeps the runs' heads in memory, where that saves tablets reads.
//! - [`prune`] ends a purge of all lanes: it takes what their rows no longer use out of the dictionary.
//!
//! A new run replaces old ones in memory, and the next flush commits that. Until then the old files stay, so a kill at
//! any step leaves each lane as it was before a merge or after it.

mod heads;
mod input;
mod merge;
pub(crate) mod policy;
mod proof;
mod prune;
pub(crate) mod rewrite;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bucketsync_model::OpId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::merge::merge;
use self::policy::{Effort, LaneFigures, Merge, Policy, Pressure, next_merge};
use crate::disk::files::Files;
use crate::error::Result;
use crate::flush::Flusher;
use crate::follow::Follower;
use crate::key::LANES;
use crate::placement::Regrouper;
use crate::tree::Tree;
use crate::version::Version;
use crate::{Erasure, Options};

/// Large merges, sweeps and regrouping wait this long for the disk to be free.
const LONGEST_WAVE: Duration = Duration::from_secs(300);

/// What one [`Store::compact`](crate::Store::compact) did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub buckets: u64,
    pub ops_stripped: u64,
    pub ops_folded: u64,
    /// Buckets whose garbage a download in progress still needs. They are compacted when it ends.
    pub buckets_deferred: u64,
    /// Buckets of tablets in which an erasure forgot a REMOVE.
    #[serde(default)]
    pub buckets_erased: u64,
    pub proofs_failed: u64,
    pub disk_bytes_before: u64,
    pub disk_bytes_after: u64,
}

/// The parts of the store that background work uses.
#[derive(Clone, Copy)]
pub(crate) struct Parts<'a> {
    pub tree: &'a Tree,
    pub files: &'a Arc<Files>,
    pub flusher: &'a Mutex<Flusher>,
    pub options: &'a Options,
    /// The one that the work is for, if any.
    pub erasure: Option<&'a Erasure>,
    /// False on a disk that is nearly full: it is better that held tablets wait than that the node stops.
    pub keeps_fallbacks: bool,
}

impl Parts<'_> {
    /// The checkpoints that a merge of this version keeps for held tablets. A later hold's is at or past its horizon.
    fn fallbacks(self, version: &Version) -> impl Iterator<Item = OpId> {
        version.timeline.fallbacks.ids().filter(move |_| self.keeps_fallbacks)
    }
}

/// What one step of automatic work did.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    None,
    Some,
    /// A flush should follow, to free the old files.
    FreedRoom,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Regrouping {
    Barred,
    WhenDue,
    AtOnce,
}

/// Whoever holds it knows that no run is removed, and that the placement stays as it is.
#[derive(Default)]
pub(crate) struct Compactor {
    left_behind: [LeftBehind; LANES],
    sweep: Option<Sweep>,
    regrouper: Regrouper,
    giving_way_since: Option<Instant>,
}

/// Garbage that a lane's last full merge had to keep. It is no reason for another until that has changed.
#[derive(Default)]
struct LeftBehind {
    garbage: u64,
    /// The oldest fallback that it was kept for.
    fallback: Option<OpId>,
    /// The newest reader that needed some of it, and its checkpoint.
    reader: Option<(Weak<Follower>, OpId)>,
    /// Otherwise the ops that superseded it were unpublished at this checkpoint.
    sealed: OpId,
}

impl LeftBehind {
    fn garbage(&self, parts: Parts, version: &Version) -> u64 {
        let still_holds = match &self.reader {
            _ if self.fallback.is_some() => parts.fallbacks(version).next() == self.fallback,
            Some((reader, target)) => reader.upgrade().is_some_and(|reader| reader.target() == *target),
            None => version.sealed() == self.sealed,
        };
        if still_holds { self.garbage } else { 0 }
    }
}

/// Purges all garbage from the disk, lane by lane.
struct Sweep {
    began_ms: u64,
    next_lane: usize,
}

impl Compactor {
    /// Does the next piece of automatic work. While `is_paused` it only keeps the runs few, and drops no op.
    pub fn step(
        &mut self,
        parts: Parts,
        is_paused: bool,
        pressure: Pressure,
        regrouping: Regrouping,
    ) -> Result<Work> {
        let version = parts.tree.version();
        version.load_indexes()?;
        let policy =
            Policy::new(&version, parts.options, if is_paused { Effort::Copy } else { Effort::Upkeep });
        let figures = std::array::from_fn(|at| {
            LaneFigures::of(&version.lanes[at], self.left_behind[at].garbage(parts, &version), &policy)
        });
        // A node whose readers always wait must still get to its sweep, and to the grouping that would relieve them.
        let is_waited_for = matches!(pressure, Pressure::ReadersWait | Pressure::TabletsQueue);
        self.giving_way_since.take_if(|_| !is_waited_for);
        let gives_way =
            is_waited_for && self.giving_way_since.get_or_insert_with(Instant::now).elapsed() < LONGEST_WAVE;
        let pressure = if is_waited_for && !gives_way { Pressure::ReadersWait } else { pressure };
        let is_bulk_load = version.timeline.catalog.is_none() || version.placement.is_moving_all();
        let pressure = if pressure == Pressure::None && is_bulk_load { Pressure::BulkLoad } else { pressure };
        if let Some(chosen) = next_merge(&figures, pressure) {
            self.merge(parts, chosen, &policy, &mut Report::default())?;
            return Ok(if chosen.first_run == 0 { Work::FreedRoom } else { Work::Some });
        }
        if heads::index_next(parts, &version)? {
            return Ok(Work::Some);
        }
        if is_paused || gives_way {
            return Ok(Work::None);
        }
        if self.advance_sweep(parts, &version)? {
            return Ok(Work::FreedRoom);
        }
        let is_hurried = regrouping == Regrouping::AtOnce;
        let has_regrouped = regrouping != Regrouping::Barred && self.regrouper.step(parts, is_hurried)?;
        Ok(if has_regrouped { Work::Some } else { Work::None })
    }

    /// Groups the buckets that sessions or new grants have shown to lie badly. What they show meanwhile has to wait.
    pub fn adopt_now(&mut self, parts: Parts) -> Result<()> {
        self.regrouper.adopt_now(parts)
    }

    /// Merges all of a lane's runs, until only readers and unpublished ops keep any garbage.
    pub fn purge(&mut self, parts: Parts, lane: usize, fold_all: bool, report: &mut Report) -> Result<()> {
        loop {
            let version = parts.tree.version();
            let policy = Policy::new(&version, parts.options, Effort::Purge { fold_all });
            let is_erased = parts.erasure.is_some() && !version.lanes[lane].runs.is_empty();
            if !(is_erased || policy.can_shrink(&version.lanes[lane]))
                || self.merge(parts, Merge { lane, first_run: 0 }, &policy, report)?
            {
                return prune::read_lane(&parts.tree.version(), lane);
            }
        }
    }

    /// Follows a purge of every lane, which began at this time by the leader's clock.
    pub fn finish_sweep(&mut self, parts: Parts, began_ms: u64) -> Result<()> {
        prune::prune(parts)?;
        parts.tree.install(|version| version.schedule.swept_ms = began_ms);
        Ok(())
    }

    /// Returns false if a bucket was too large to finish.
    fn merge(&mut self, parts: Parts, chosen: Merge, policy: &Policy, report: &mut Report) -> Result<bool> {
        let fallback = parts.fallbacks(&parts.tree.version()).next();
        let merged = merge(parts, chosen, policy, report)?;
        if chosen.first_run == 0 && policy.effort != Effort::Copy {
            let garbage = if merged.is_finished { merged.garbage } else { 0 };
            let reader = merged.last_reader.map(|(reader, target)| (Arc::downgrade(&reader), target));
            self.left_behind[chosen.lane] = LeftBehind { garbage, fallback, reader, sealed: policy.horizon };
        }
        Ok(merged.is_finished)
    }

    /// Returns whether a sweep is under way.
    fn advance_sweep(&mut self, parts: Parts, version: &Version) -> Result<bool> {
        let (now_ms, swept_ms) = (version.timeline.published_ms, version.schedule.swept_ms);
        if swept_ms == 0 && now_ms > 0 {
            parts.tree.install(|version| version.schedule.swept_ms = now_ms);
        } else if u128::from(now_ms.abs_diff(swept_ms)) >= parts.options.sweep_interval.as_millis() {
            self.sweep.get_or_insert(Sweep { began_ms: now_ms, next_lane: 0 });
        }
        let Some(Sweep { began_ms, next_lane }) = self.sweep else { return Ok(false) };
        self.purge(parts, next_lane, false, &mut Report::default())?;
        if next_lane + 1 < LANES {
            self.sweep = Some(Sweep { began_ms, next_lane: next_lane + 1 });
        } else {
            self.finish_sweep(parts, began_ms)?;
            self.sweep = None;
            self.regrouper.regroup_soon();
        }
        Ok(true)
    }
}
