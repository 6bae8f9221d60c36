//! Live compaction, local to the node.
//!
//! - [`policy`] picks the next merge from the runs' sizes and their exact garbage, and says how far to fold.
//! - [`merge`] writes a lane's newest runs, or all of them, as one, a segment at a step.
//! - [`rewrite`] joins one bucket's records, which [`input`] parses. It *strips* superseded PUTs down to markers, and *folds*
//!   old markers and REMOVEs away.
//! - [`proof`] checks the new pages against the old before they replace them.
//! - [`heads`] keeps the runs' heads in memory, where that saves tablets reads.
//! - [`prune`] ends a purge of all lanes: it takes what their rows no longer use out of the dictionary.
//!
//! A new segment replaces old records in memory, and the next flush commits that. Until then the old files stay, so a kill
//! leaves each lane as it was before a step or after it.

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

use self::merge::Merging;
use self::policy::{Effort, LaneFigures, Merge, Policy, Pressure, next_merge, next_small_merge};
use crate::disk::files::Files;
use crate::disk::run::Run;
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

/// By lane: how many of its oldest runs the compactor is working on. A small merge holds their lock while it lasts.
pub(crate) type Claims = [usize; LANES];

/// The parts of the store that background work uses.
#[derive(Clone, Copy)]
pub(crate) struct Parts<'a> {
    pub tree: &'a Tree,
    pub files: &'a Arc<Files>,
    pub flusher: &'a Mutex<Flusher>,
    pub claims: &'a Mutex<Claims>,
    pub options: &'a Options,
    /// The one that the work is for, if any.
    pub erasure: Option<&'a Erasure>,
}

impl Parts<'_> {
    fn small_merge_bytes(self) -> u64 {
        self.options.segment_bytes / 8
    }

    /// Makes one small merge, if one is due, beside whatever the compactor is doing. Returns whether it did.
    pub fn merge_small(self, is_paused: bool, pressure: Pressure) -> Result<bool> {
        let (mut claims, version) = (self.claims.lock(), self.tree.version());
        let chosen = next_small_merge(&version, &claims, self.small_merge_bytes(), pressure.on(&version));
        let Some(chosen) = chosen.filter(|_| pressure != Pressure::ShortOfRoom) else { return Ok(false) };
        let policy = Policy::new(&version, self.options, Effort::automatic(is_paused));
        let mut merging = Merging::new(&version, chosen, policy);
        let stepped = merging.step(self, &mut Report::default());
        merging.end(self, &mut claims, false);
        stepped.map(|_| true)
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

/// Whoever holds it knows that the placement stays as it is, and that only [small merges](Parts::merge_small) remove runs.
#[derive(Default)]
pub(crate) struct Compactor {
    left_behind: [LeftBehind; LANES],
    /// It has claimed its runs. No bucket is moved until it has ended.
    merging: Option<Merging>,
    sweep: Option<Sweep>,
    regrouper: Regrouper,
    giving_way_since: Option<Instant>,
}

/// Garbage that a lane's last full merge had to keep. It is no reason for another until that has changed.
#[derive(Default)]
struct LeftBehind {
    garbage: u64,
    /// The newest reader that needed some of it, and its checkpoint.
    reader: Option<(Weak<Follower>, OpId)>,
    /// Otherwise the ops that superseded it were unpublished at this checkpoint.
    flushed_through: OpId,
    /// Or they were lookups' rows, which lay before these holds.
    before_holds: Vec<OpId>,
}

impl LeftBehind {
    fn garbage(&self, version: &Version) -> u64 {
        let still_holds = match &self.reader {
            Some((reader, target)) => reader.upgrade().is_some_and(|reader| reader.target() == *target),
            None => {
                version.flushed_through() == self.flushed_through
                    || !self.before_holds.is_empty()
                        && self.before_holds == version.timeline.stretches.before_holds()
            }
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
        parts.tree.version().load_indexes()?;
        // A node whose readers always wait must still get to its sweep, and to the grouping that would relieve them.
        let is_waited_for = matches!(pressure, Pressure::ReadersWait | Pressure::TabletsQueue);
        self.giving_way_since.take_if(|_| !is_waited_for);
        let gives_way =
            is_waited_for && self.giving_way_since.get_or_insert_with(Instant::now).elapsed() < LONGEST_WAVE;
        let pressure = if is_waited_for && !gives_way { Pressure::ReadersWait } else { pressure };
        let effort = Effort::automatic(is_paused);
        if let Some(merging) = &self.merging {
            if (merging.policy.effort == Effort::Copy) != is_paused {
                self.give_up_merge(parts);
            } else if parts.merge_small(is_paused, pressure)? {
                return Ok(Work::Some);
            } else if pressure == Pressure::TabletsQueue {
                return Ok(Work::None);
            } else {
                return self.advance(parts, &mut Report::default()).map(|_| Work::FreedRoom);
            }
        }
        let (mut claims, version) = (parts.claims.lock(), parts.tree.version());
        let policy = Policy::new(&version, parts.options, effort);
        let figures = std::array::from_fn(|at| {
            LaneFigures::of(&version.lanes[at], self.left_behind[at].garbage(&version), &policy)
        });
        // Whatever reads the oldest runs would fetch them, only to write them again.
        let is_filling = parts.files.dir.is_filling() && pressure != Pressure::ShortOfRoom;
        let chosen = next_merge(&figures, pressure.on(&version));
        if let Some(chosen) = chosen.filter(|chosen| !is_filling || chosen.first_run > 0) {
            let bytes: u64 = version.lanes[chosen.lane].runs[chosen.first_run..].iter().map(Run::bytes).sum();
            let mut merging = Merging::new(&version, chosen, policy);
            if bytes <= parts.small_merge_bytes() {
                // It keeps the lock, so that small merges never take two cores.
                let stepped = merging.step(parts, &mut Report::default());
                self.end(parts, &mut claims, merging, matches!(stepped, Ok(true)));
                stepped?;
            } else {
                (claims[chosen.lane], self.merging) = (version.lanes[chosen.lane].runs.len(), Some(merging));
                drop((claims, version));
                self.advance(parts, &mut Report::default())?;
            }
            return Ok(if chosen.first_run == 0 { Work::FreedRoom } else { Work::Some });
        }
        drop(claims);
        if !is_filling && heads::index_next(parts, &version)? {
            return Ok(Work::Some);
        }
        if is_paused || gives_way || is_filling {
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
        self.give_up_merge(parts);
        self.regrouper.adopt_now(parts)
    }

    /// Merges all of a lane's runs, until only readers and unpublished ops keep any garbage. It calls `free_room` after each
    /// step.
    pub fn purge(
        &mut self,
        parts: Parts,
        lane: usize,
        fold_all: bool,
        report: &mut Report,
        free_room: impl Fn() -> Result<()>,
    ) -> Result<()> {
        self.give_up_merge(parts);
        while self.merging.is_some() || self.begin_purge(parts, lane, fold_all) {
            let is_purged = self.advance(parts, report)?;
            free_room().inspect_err(|_| self.give_up_merge(parts))?;
            if is_purged {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if it could drop nothing.
    fn begin_purge(&mut self, parts: Parts, lane: usize, fold_all: bool) -> bool {
        let (mut claims, version) = (parts.claims.lock(), parts.tree.version());
        let policy = Policy::new(&version, parts.options, Effort::Purge { fold_all });
        let is_erased = parts.erasure.is_some() && !version.lanes[lane].runs.is_empty();
        if is_erased || policy.can_shrink(&version.lanes[lane]) {
            claims[lane] = version.lanes[lane].runs.len();
            self.merging = Some(Merging::new(&version, Merge { lane, first_run: 0 }, policy));
        }
        self.merging.is_some()
    }

    /// Follows a purge of every lane, which began at this time by the leader's clock.
    pub fn finish_sweep(&mut self, parts: Parts, began_ms: u64) -> Result<()> {
        prune::prune(parts)?;
        parts.tree.install(|version| version.schedule.swept_ms = began_ms);
        Ok(())
    }

    /// Takes a step of the merge that is under way. Returns whether that has ended it, with no bucket too large to finish.
    fn advance(&mut self, parts: Parts, report: &mut Report) -> Result<bool> {
        let mut merging = self.merging.take().expect("a merge is under way");
        let stepped = merging.step(parts, report);
        let is_clean = !merging.has_left_garbage;
        match stepped {
            Ok(false) => self.merging = Some(merging),
            _ => self.end(parts, &mut parts.claims.lock(), merging, stepped.is_ok()),
        }
        Ok(stepped? && is_clean)
    }

    /// The steps that it has taken stay.
    pub fn give_up_merge(&mut self, parts: Parts) {
        if let Some(merging) = self.merging.take() {
            self.end(parts, &mut parts.claims.lock(), merging, false);
        }
    }

    fn end(&mut self, parts: Parts, claims: &mut Claims, merging: Merging, is_complete: bool) {
        merging.end(parts, claims, is_complete);
        if !is_complete || !merging.is_bottom() || merging.policy.effort == Effort::Copy {
            return;
        }
        let Merging { lane, policy, last_reader: reader, has_left_garbage, .. } = merging;
        let garbage = if has_left_garbage { 0 } else { merging.garbage };
        let before_holds = parts.tree.version().timeline.stretches.before_holds();
        self.left_behind[lane] =
            LeftBehind { garbage, reader, flushed_through: policy.horizon, before_holds };
        if let Some(sweep) = self.sweep.as_mut().filter(|sweep| sweep.next_lane == lane) {
            sweep.next_lane += usize::from(policy.effort != Effort::Upkeep && !has_left_garbage);
        }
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
        if next_lane < LANES && self.begin_purge(parts, next_lane, false) {
            self.advance(parts, &mut Report::default())?;
        } else if next_lane < LANES {
            self.sweep = Some(Sweep { began_ms, next_lane: next_lane + 1 });
        } else if !prune::read_next(version)? {
            self.finish_sweep(parts, began_ms)?;
            self.sweep = None;
            self.regrouper.regroup_soon();
        }
        Ok(true)
    }
}
