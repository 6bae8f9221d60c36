//! Moves tails into pages, and commits the store as of one log index.
//!
//! A flush first fixes its *cut*, the last id that it covers. Ops keep arriving meanwhile, and each bucket
//! remembers its heads at the cut. A flush that fails, as on a full disk, keeps its cut and is taken up
//! again by the next one.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bucketsync_model::{OpId, bucket_prefix};

use crate::bucket::Weight;
use crate::compaction::policy::Policy;
use crate::disk::manifest::{Extent, ManifestWriter};
use crate::disk::page_builder::PageBuilder;
use crate::disk::root::Root;
use crate::disk::segment::{Segment, Usage};
use crate::disk::writer::SegmentWriter;
use crate::error::{At, Result};
use crate::lane::Lane;
use crate::store::SLOTS_PER_LOCK;
use crate::table::Slot;
use crate::timeline::Timeline;
use crate::{Safeguard, Store};

#[derive(Default)]
pub(crate) struct Flusher {
    pub manifest: Extent,
    /// The timeline at the cut, while a flush is unfinished.
    cut: Option<Timeline>,
    unsealed: Vec<Slot>,
    unsaved: Vec<Slot>,
    /// Segments that only the last root may still lead to.
    unused: Vec<Arc<Segment>>,
    builder: PageBuilder,
    writer: SegmentWriter,
}

impl Store {
    /// Makes every entry applied so far durable.
    pub fn flush(&self) -> Result<()> {
        self.note(self.flusher.lock().flush(self))
    }

    /// Whether a flush would save or free anything.
    pub(crate) fn has_unsaved(&self) -> bool {
        let state = self.state.read();
        state.is_flushing
            || state.timeline.applied > self.durable()
            || !state.unsaved.is_empty()
            || state.segments.iter().any(Usage::is_spent)
    }
}

impl Flusher {
    pub fn resume(manifest: Extent) -> Self {
        Self { manifest, ..Self::default() }
    }

    pub fn flush(&mut self, store: &Store) -> Result<()> {
        store.ensure_running()?;
        self.finish(store)?;
        let mut state = store.state.write();
        (state.cut, state.is_flushing, state.unflushed_bytes) = (state.timeline.last_id(), true, 0);
        self.unsealed = std::mem::take(&mut state.unflushed);
        self.cut = Some(state.timeline.clone());
        drop(state);
        // The order in which a pass will read the pages.
        self.unsealed.sort_unstable_by_key(|&slot| (Lane::of(slot), slot));
        self.finish(store)
    }

    fn finish(&mut self, store: &Store) -> Result<()> {
        let Some(mut timeline) = self.cut.clone() else { return Ok(()) };
        while !self.unsealed.is_empty() {
            self.seal_some(store, timeline.last_id())?;
        }
        store.state.write().sealed = timeline.published;
        self.enqueue_garbage(store);
        self.drop_buckets(store, &std::mem::take(&mut timeline.dropped));
        self.commit(store, timeline)?;
        (self.cut, store.state.write().is_flushing) = (None, false);
        store.counters.flushes.add(1);
        store.compaction_wanted.ring();
        Ok(())
    }

    /// Writes the tails of the last few unsealed buckets as pages.
    fn seal_some(&mut self, store: &Store, cut: OpId) -> Result<()> {
        let from = self.unsealed.len().saturating_sub(SLOTS_PER_LOCK);
        let slots = &self.unsealed[from..];
        let state = store.state.read();
        state.buckets.warm(slots);
        let tail = |&slot: &Slot| {
            let (start, ops) = state.buckets[slot].tail_between(OpId::ZERO, cut)?;
            Some((slot, start, ops.to_vec()))
        };
        let tails: Vec<_> = slots.iter().filter_map(tail).collect();
        drop(state);

        let (mut pages, mut sealed) = (Vec::new(), Vec::new());
        for (slot, start, ops) in &tails {
            let (first, mut weight) = (pages.len(), Weight::default());
            self.builder.begin(*slot, *start);
            for (index, (entry, row)) in ops.iter().enumerate() {
                self.builder.entry(entry, row);
                if self.builder.size() >= store.options.page_bytes || index + 1 == ops.len() {
                    // Most of these pages are rewritten within minutes, so compressing them would not pay.
                    let built = self.builder.finish(false);
                    weight += built.weight;
                    pages.push(self.writer.append(store, &built)?);
                }
            }
            sealed.push((*slot, first..pages.len(), weight));
        }
        self.writer.write_out(store)?;

        let mut state = store.state.write();
        pages.iter().for_each(|stored| state.segments.claim(&stored.page));
        for (slot, range, weight) in sealed {
            state.buckets[slot].seal(pages[range].iter().map(|stored| stored.page), weight);
            state.lanes[Lane::of(slot)].replace_weight(Weight::default(), weight);
        }
        drop(state);
        self.unsaved.extend(self.unsealed.drain(from..));
        Ok(())
    }

    /// Only a bucket that got ops can have gained garbage.
    fn enqueue_garbage(&self, store: &Store) {
        for slots in self.unsaved.chunks(SLOTS_PER_LOCK) {
            let mut state = store.state.write();
            let policy = Policy::upkeep(&state, &store.options);
            for &slot in slots {
                if policy.wants(&state.buckets[slot]) {
                    state.enqueue(slot);
                }
            }
        }
    }

    fn drop_buckets(&mut self, store: &Store, prefixes: &[String]) {
        if prefixes.is_empty() {
            return;
        }
        let doomed =
            store.select(|_, bucket| prefixes.iter().any(|prefix| prefix == bucket_prefix(&bucket.name)));
        for slots in doomed.chunks(SLOTS_PER_LOCK) {
            let mut state = store.state.write();
            for &slot in slots {
                let bucket = state.buckets.remove(slot);
                bucket.pages.iter().for_each(|page| state.segments.release(page));
                state.lanes[Lane::of(slot)].remove(&bucket);
            }
        }
        self.unsaved.extend(doomed);
        store.state.write().timeline.dropped.retain(|prefix| !prefixes.contains(prefix));
    }

    fn commit(&mut self, store: &Store, timeline: Timeline) -> Result<()> {
        // Lets go of the segments that a pass has closed.
        self.writer.write_out(store)?;
        // Taken together: every bucket that ever listed a page of these segments is saved below, or was before.
        let mut state = store.state.write();
        self.unsaved.append(&mut state.unsaved);
        self.unused.extend(state.segments.take_unused());
        let (bucket_count, table_end, swept_ms) = (state.buckets.len(), state.buckets.end(), state.swept_ms);
        drop(state);
        self.unsaved.sort_unstable();
        self.unsaved.dedup();

        let starts_anew = self.manifest.is_outgrown(self.unsaved.len(), bucket_count);
        let manifest = if starts_anew {
            let all: Vec<_> = (0..table_end).collect();
            save(store, self.manifest.successor(), &all, timeline.last_id())?
        } else {
            save(store, self.manifest, &self.unsaved, timeline.last_id())?
        };
        // After the records, which may list pages that the compactor wrote a moment ago.
        let segments: Vec<_> =
            store.state.read().segments.iter().map(|usage| usage.segment.clone()).collect();
        segments.iter().try_for_each(|segment| segment.sync())?;
        let applied = timeline.applied;
        Root { timeline, manifest, swept_ms }.commit(&store.dir)?;

        (self.manifest, self.unsaved) = (manifest, Vec::new());
        store.durable.store(applied, SeqCst);
        store.manifest_bytes.store(manifest.len, SeqCst);
        if starts_anew {
            manifest.delete_others(&store.dir)?;
        }
        self.unused.drain(..).try_for_each(|segment| fs::remove_file(&segment.path).at(&segment.path))
    }
}

/// Appends the records of `slots` as they were at the cut.
fn save(store: &Store, extent: Extent, slots: &[Slot], cut: OpId) -> Result<Extent> {
    let cut = if store.options.keeps(Safeguard::AtomicHeads) { cut } else { OpId::MAX };
    let mut writer = ManifestWriter::open(&store.dir, extent)?;
    for frame in slots.chunks(16 * SLOTS_PER_LOCK) {
        for slots in frame.chunks(SLOTS_PER_LOCK) {
            let state = store.state.read();
            state.buckets.warm(slots);
            for &slot in slots {
                let bucket = state.buckets.get(slot).filter(|bucket| !bucket.pages.is_empty());
                if bucket.is_some() || extent.len > 0 {
                    writer.record(slot, bucket.map(|bucket| (bucket, bucket.heads_at(cut))));
                }
            }
        }
        store.counters.bytes_written.add(writer.write_frame()?);
    }
    writer.finish()
}
