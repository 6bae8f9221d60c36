//! Live compaction, local to the node.
//!
//! - [`policy`] picks buckets by their exact garbage, and says how far to go.
//! - [`rewrite`] *strips* superseded PUTs down to markers, and *folds* old markers and REMOVEs away.
//! - [`proof`] checks the new pages against the old before they replace them.
//! - [`clean`] moves the live pages out of segments that are mostly dead.
//!
//! New pages replace old ones in memory, and the next flush saves that. Until then the old segments stay,
//! so a kill at any step leaves each bucket as it was before a rewrite or after it.

mod clean;
pub(crate) mod policy;
mod proof;
mod rewrite;

use std::sync::atomic::Ordering::SeqCst;

use bucketsync_model::{Era, OpId};
use serde::{Deserialize, Serialize};

use self::policy::Policy;
use self::rewrite::{Job, Outcome, Rewritten};
use crate::bucket::{Weight, hash_name};
use crate::disk::page_builder::PageBuilder;
use crate::disk::segment::{SegmentWriter, Stored};
use crate::error::Result;
use crate::follow::Pins;
use crate::table::Slot;
use crate::{Safeguard, Store};

/// Small buckets share one write and one turn at the lock.
const BUCKETS_PER_STEP: usize = 64;

/// What one [`Store::compact`] did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub buckets: u64,
    pub ops_stripped: u64,
    pub ops_folded: u64,
    /// Buckets whose garbage a download in progress still needs. They are compacted when it ends.
    pub buckets_deferred: u64,
    pub proofs_failed: u64,
    pub disk_bytes_before: u64,
    pub disk_bytes_after: u64,
}

#[derive(Default)]
pub(crate) struct Compactor {
    builder: PageBuilder,
    /// Takes rewritten pages, which are those of busy buckets and soon die again.
    writer: SegmentWriter,
    /// Takes the pages that outlived their segment. Kept apart, they are seldom moved twice.
    cold_writer: SegmentWriter,
    /// Buckets that readers or a failure held back, and the flush after which they are tried again.
    deferred: Vec<Slot>,
    deferred_at: u64,
    /// The fold eras of the last look at all heads. Only time makes a quiet bucket worth folding.
    surveyed: Option<(Era, Era)>,
    /// What the periodic sweep has yet to do, while one is under way.
    sweep: Option<Sweep>,
}

/// Purges all garbage from the disk, in steps.
struct Sweep {
    began_ms: u64,
    fold_all: bool,
    buckets: Vec<Slot>,
    /// Known once the buckets are done.
    segments: Option<Vec<u32>>,
    report: Report,
}

impl Store {
    /// Compacts everything now, paused or not, and returns once the space is free.
    ///
    /// `fold_all` also forgets all history from before the current era.
    pub fn compact(&self, fold_all: bool) -> Result<Report> {
        let disk_bytes_before = self.stats().disk_bytes;
        self.flush()?;
        let mut sweep = Sweep::begin(self, fold_all);
        while self.note(self.compactor.lock().sweep_step(self, &mut sweep))? {}
        self.flush()?;
        Ok(Report { disk_bytes_before, disk_bytes_after: self.stats().disk_bytes, ..sweep.report })
    }

    /// Stops or resumes automatic compaction, until the process ends.
    pub fn pause_compaction(&self, paused: bool) {
        self.compaction_paused.store(paused, SeqCst);
        self.compaction_wanted.ring();
    }

    /// Does the next piece of automatic work. Returns whether there was any.
    pub fn compact_step(&self) -> Result<bool> {
        self.ensure_running()?;
        if self.compaction_paused.load(SeqCst) {
            return Ok(false);
        }
        self.note(self.compactor.lock().step(self))
    }
}

impl Sweep {
    fn begin(store: &Store, fold_all: bool) -> Self {
        let state = store.state.read();
        let (policy, began_ms) =
            (Policy::thorough(&state, &store.options, fold_all), state.timeline.published_ms);
        drop(state);
        let buckets = store.select(|state, bucket| policy.at(state).wants(bucket));
        Self { began_ms, fold_all, buckets, segments: None, report: Report::default() }
    }
}

impl Compactor {
    fn step(&mut self, store: &Store) -> Result<bool> {
        let policy = Policy::automatic(&store.state.read(), &store.options);
        self.refill_queue(store, &policy);
        let mut state = store.state.write();
        let count = state.compaction_queue.len().min(BUCKETS_PER_STEP);
        let slots: Vec<_> = state.compaction_queue.drain(..count).collect();
        slots.iter().for_each(|&slot| state.buckets[slot].queued = false);
        if state.swept_ms == 0 {
            state.swept_ms = state.timeline.published_ms;
        }
        let since_sweep = state.timeline.published_ms.abs_diff(state.swept_ms);
        drop(state);

        let mut report = Report::default();
        self.compact_buckets(store, &slots, &policy, &mut report)
            .inspect_err(|_| self.deferred.extend(&slots))?;
        let mut worked = report.buckets > 0 || !store.state.read().compaction_queue.is_empty();
        // Cleaning goes ahead of the queue. A bucket that waits only makes its rewrite pay better, while dead
        // space would grow for as long as the queue is never empty.
        let chosen = policy::segment_to_clean(&store.state.read(), &store.options);
        if let Some(number) = chosen {
            worked = true;
            clean::evacuate(store, &mut self.cold_writer, number)?;
        }
        let is_due = u128::from(since_sweep) >= store.options.sweep_interval.as_millis();
        if let Some(mut sweep) = self.sweep.take().or_else(|| is_due.then(|| Sweep::begin(store, false))) {
            worked = true;
            self.sweep = self.sweep_step(store, &mut sweep)?.then_some(sweep);
        }
        Ok(worked)
    }

    fn refill_queue(&mut self, store: &Store, policy: &Policy) {
        let flushes = store.counters.flushes.get();
        let mut slots = Vec::new();
        if self.surveyed.replace(policy.fold_eras()) != Some(policy.fold_eras()) {
            slots = store.select(|state, bucket| policy.at(state).wants(bucket));
        }
        let is_idle = store.state.read().compaction_queue.is_empty() && !store.has_unsaved();
        if std::mem::replace(&mut self.deferred_at, flushes) != flushes || is_idle {
            slots.append(&mut self.deferred);
        }
        for slots in slots.chunks(crate::store::SLOTS_PER_LOCK) {
            let mut state = store.state.write();
            slots.iter().for_each(|&slot| state.enqueue(slot));
        }
    }

    /// Returns whether more is left to do.
    fn sweep_step(&mut self, store: &Store, sweep: &mut Sweep) -> Result<bool> {
        if !sweep.buckets.is_empty() {
            let policy = Policy::thorough(&store.state.read(), &store.options, sweep.fold_all);
            let slots = sweep.buckets.split_off(sweep.buckets.len().saturating_sub(BUCKETS_PER_STEP));
            let unfinished = self.compact_buckets(store, &slots, &policy, &mut sweep.report)?;
            sweep.buckets.extend(unfinished);
            return Ok(true);
        }
        if sweep.segments.is_none() {
            self.writer.close(store)?;
            self.cold_writer.close(store)?;
            store.flusher.lock().writer.close(store)?;
            let state = store.state.read();
            let dirty = state.segments.iter().filter(|usage| usage.is_closed() && usage.dead_bytes() > 0);
            sweep.segments = Some(dirty.map(|usage| usage.segment.number).collect());
        }
        match sweep.segments.as_mut().and_then(Vec::pop) {
            Some(number) => clean::evacuate(store, &mut self.cold_writer, number).map(|()| true),
            None => {
                store.state.write().swept_ms = sweep.began_ms;
                Ok(false)
            }
        }
    }

    /// Returns the buckets that were too large to finish in one rewrite.
    fn compact_buckets(
        &mut self,
        store: &Store,
        slots: &[Slot],
        policy: &Policy,
        report: &mut Report,
    ) -> Result<Vec<Slot>> {
        let (mut rewrites, mut unfinished) = (Vec::new(), Vec::new());
        store.state.read().buckets.warm(slots);
        for &slot in slots {
            let Some(job) = plan(store, slot, policy) else { continue };
            if job.is_held_back {
                report.buckets_deferred += 1;
                self.deferred.push(slot);
            }
            match job.run(store, policy, &mut self.builder, &mut self.writer)? {
                Outcome::NotWorthIt => {}
                Outcome::Rewritten(rewritten) => {
                    unfinished.extend((rewritten.horizons.stripped < job.horizon).then_some(slot));
                    rewrites.push((job, rewritten));
                }
                Outcome::Disproved(reason) => {
                    tracing::error!(bucket = %job.name, reason, "a rewrite failed its proof and was discarded");
                    store.counters.proofs_failed.add(1);
                    report.proofs_failed += 1;
                }
            }
        }
        self.writer.write_out(store)?;
        install(store, &rewrites, report);
        Ok(unfinished)
    }
}

/// Fixes a job's horizon: a published checkpoint that no advancing reader of the bucket is behind.
fn plan(store: &Store, slot: Slot, policy: &Policy) -> Option<Job> {
    let state = store.state.read();
    let bucket = state.buckets.get(slot).filter(|bucket| policy.at(&state).wants(bucket))?;
    let pins = if store.options.keeps(Safeguard::Pins) {
        store.followers.pins(hash_name(&bucket.name))
    } else {
        Pins::NONE
    };
    let horizon = state.sealed.min(pins.target).max(bucket.horizons.stripped);
    Some(Job {
        slot,
        name: bucket.name.clone(),
        head: bucket.heads_at(state.cut).newest,
        pages: bucket.pages.iter().map(|page| state.segments.locate(*page)).collect(),
        horizons: bucket.horizons,
        weight: bucket.weight,
        horizon,
        fold_limit: horizon.min(pins.floor).era(),
        is_held_back: horizon < state.sealed.min(bucket.sealed_through()),
    })
}

/// Swaps each bucket's old pages for the new. Pages flushed since the job began stay behind them.
fn install(store: &Store, rewrites: &[(Job, Rewritten)], report: &mut Report) {
    let mut guard = store.state.write();
    let state = &mut *guard;
    let policy = Policy::automatic(state, &store.options);
    for (job, new) in rewrites {
        let bucket = &mut state.buckets[job.slot];
        // The bucket may have been dropped since, and one that took over a queued slot can have two jobs.
        let planned = job.pages.iter().map(|stored| &stored.page);
        if !bucket.pages.iter().take(job.pages.len()).eq(planned) {
            continue;
        }
        let newer = bucket.pages.split_off(job.pages.len());
        bucket.pages.iter().for_each(|page| state.segments.release(page));
        new.pages.iter().for_each(|stored| state.segments.claim(&stored.page));
        bucket.pages = new.pages.iter().map(|stored| stored.page).chain(newer).collect();
        let flushed_since = Weight {
            row_bytes: bucket.weight.row_bytes - job.weight.row_bytes,
            history_bytes: bucket.weight.history_bytes - job.weight.history_bytes,
            oldest_history: job.pages.last().map_or(OpId::ZERO, |stored| stored.page.last_op).era(),
        };
        (bucket.horizons, bucket.weight) = (new.horizons, new.weight);
        bucket.weight += flushed_since;
        // Stripping adds history, which may now be worth folding.
        if new.stripped > 0 && !job.is_held_back && policy.wants(bucket) {
            state.enqueue(job.slot);
        }
        state.unsaved.push(job.slot);
    }
    drop(guard);

    for (job, new) in rewrites {
        let bytes = |pages: &[Stored]| pages.iter().map(|stored| stored.page.len as usize).sum::<usize>();
        store.kill_cache.forget(&job.name);
        store.counters.buckets_compacted.add(1);
        store.counters.ops_stripped.add(new.stripped);
        store.counters.ops_folded.add(new.folded);
        store.counters.bytes_reclaimed.add(bytes(&job.pages).saturating_sub(bytes(&new.pages)));
        report.buckets += 1;
        report.ops_stripped += new.stripped as u64;
        report.ops_folded += new.folded as u64;
    }
}
