//! All that changes the index's files: writing buffers out as runs, and merging runs.
//!
//! Each merge has a thread of its own and takes only runs that are newer than any being merged, so a long one never lets
//! small runs pile up. After one failure nothing more is written, and every later change fails with it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketsync_disk::paged::IndexMemory;
use bucketsync_disk::{Class, Dir, Mode, Pinned};
use bucketsync_model::codec::Malformed;
use itertools::Itertools;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use super::buffer::Buffer;
use super::cache::Allowance;
use super::layers::Layers;
use super::manifest::{self, Manifest, segment_name};
use super::merge;
use super::run::{Run, merged, segments_of, total_of};
use super::segment::{Depth, Segment};
use super::sweep::{Rewrite, Step, Sweep};
use super::trailer::Outline;
use super::writer::{Writer, block_bytes_within};
use crate::buffer::WARMED_AT_ONCE;
use crate::error::IndexError;
use crate::key::Key;
use crate::manifest::SUSPECT;
use crate::options::Options;

/// So many of a buffer's keys are looked for in the older runs' filters, whose pages may have to be read.
const SAMPLE_KEYS: usize = 512;
/// With this many runs, lookups pay more for them than for a merge at full speed. A commit of two million rows makes as many.
const MOST_RUNS: usize = 20;
/// A buffer that a wide row has taken further past its size is freed as soon as it is a run.
const MOST_EXCESS_BYTES: usize = 2 << 20;

pub struct Tree {
    pub dir: Dir,
    pub options: Options,
    pub memory: Arc<IndexMemory>,
    pub allowance: Arc<Allowance>,
    pub layers: RwLock<Layers>,
    /// The log entry that the manifest reaches.
    durable: AtomicU64,
    next_number: AtomicU64,
    /// How many keys have been looked up since the last spill.
    pub lookups: AtomicU64,
    /// The newest run of each merge in progress. Held while the manifest changes.
    merges: Mutex<Vec<u64>>,
    merge_ended: Condvar,
    cancels_merges: AtomicBool,
    failure: OnceLock<IndexError>,
}

/// A buffer that takes no more changes, and the last log entry in it.
pub struct Frozen(Arc<Buffer>, u64);

impl Tree {
    pub fn open(dir: Dir, options: Options) -> Result<Self, IndexError> {
        let (manifest, memory) = (Manifest::recover(&dir)?, Arc::<IndexMemory>::default());
        memory.set_limit(options.trailer_bytes as u64);
        let (index, runs) = (manifest.index, Run::open_all(&dir, &manifest, &memory)?);
        let next_number =
            manifest.segments.iter().map(|it| it.number + 1).fold(manifest.next_number, u64::max);
        let allowance = Arc::default();
        Ok(Self {
            layers: RwLock::new(Layers::of_runs(index, runs.into(), &options, &allowance)),
            memory,
            allowance,
            dir,
            options,
            durable: index.into(),
            next_number: next_number.into(),
            lookups: 0.into(),
            merges: Mutex::default(),
            merge_ended: Condvar::new(),
            cancels_merges: false.into(),
            failure: OnceLock::new(),
        })
    }

    pub fn durable(&self) -> u64 {
        self.durable.load(Ordering::Acquire)
    }

    pub fn check(&self) -> Result<(), IndexError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns the first failure.
    pub fn fail(&self, error: IndexError) -> IndexError {
        if error.is_damage() {
            // Opening reads no blocks, so by itself it would find nothing wrong.
            let _ = self.dir.open(SUSPECT, Mode::Write);
        }
        self.failure.get_or_init(|| error).clone()
    }

    /// The last frozen buffer must have been spilled.
    pub fn freeze(&self) -> Frozen {
        let mut layers = self.layers.write();
        assert!(layers.frozen.is_none(), "a frozen buffer would be lost");
        assert!(
            layers.applied >= self.durable(),
            "entry {} is below the files' {}",
            layers.applied,
            self.durable()
        );
        let spare = layers.spilled.take().and_then(Arc::into_inner);
        let successor = layers.active.successor(spare.unwrap_or_default());
        let frozen = Arc::new(std::mem::replace(&mut layers.active, successor));
        layers.frozen = Some(frozen.clone());
        layers.hot.iter().for_each(|hot| hot.note_freeze());
        Frozen(frozen, layers.applied)
    }

    /// Makes a frozen buffer the newest run. [`Tree::check`] says whether that worked.
    pub fn spill(self: &Arc<Self>, Frozen(buffer, index): Frozen) {
        let spill = || {
            let is_oldest = self.layers.read().runs.is_empty();
            let depth = if is_oldest { Depth::Oldest } else { Depth::AboveOthers };
            let fill = |run: &mut Writer| {
                let entries = buffer.sorted(&Key::ALL);
                for entries in entries.chunks(WARMED_AT_ONCE) {
                    // Values are in no order in memory. Loads that are this close together overlap.
                    let ends = entries.iter().flat_map(|(_, value)| [value.first(), value.last()]);
                    std::hint::black_box(ends.flatten().fold(0, |sum, byte| sum ^ byte));
                    entries.iter().try_for_each(|(key, value)| run.put(*key, value))?;
                }
                run.note_new_keys(self.count_new(entries.iter().map(|(key, _)| *key))?);
                // A first copy or an import would fill the cache with rows that nobody changes.
                let (hot, admits) = (self.layers.read().hot.clone(), !merge::is_mostly_new(&run.listing));
                hot.iter()
                    .for_each(|hot| entries.iter().for_each(|(key, value)| hot.put(*key, value, admits)));
                let ahead = self.layers.read().ahead.clone();
                if ahead.is_some_and(|ahead| !ahead.note_written(entries.iter().map(|(key, _)| *key))) {
                    self.forget_read_ahead();
                }
                Ok(())
            };
            let write = || self.write_segment(depth, buffer.len() as u64, fill);
            let segment = (!buffer.is_empty()).then(write).transpose()?.flatten();
            let run = segment.map(|it| Run { id: it.listing().number, segments: vec![it] });

            let merges = self.merges.lock();
            let is_still_oldest = self.runs().is_empty();
            assert!(
                !is_oldest || is_still_oldest,
                "a run that has dropped its removals would lie above others"
            );
            let lookups = self.lookups.swap(0, Ordering::Relaxed);
            let can_wait =
                run.as_ref().is_some_and(|run| merge::can_wait(&run.total(), lookups, self.runs().len()));
            let runs = run.into_iter().chain(self.runs().iter().cloned()).collect();
            let is_kept = buffer.bytes() <= self.options.buffer_bytes + MOST_EXCESS_BYTES;
            self.commit(index, runs, |layers| layers.spilled = layers.frozen.take().filter(|_| is_kept))?;
            if can_wait { Ok(()) } else { self.merge_if_due(merges) }
        };
        _ = spill().map_err(|error| self.fail(error));
    }

    pub fn forget_read_ahead(&self) {
        // Its file is freed after the lock.
        let _ahead = self.layers.write().ahead.take();
    }

    /// About how many of these keys are in no run. Many filters together match many keys falsely, so keys that cannot exist
    /// are probed too, to show how many.
    fn count_new(&self, keys: impl ExactSizeIterator<Item = Key>) -> Result<u64, IndexError> {
        let (runs, len, mut new, mut absent) = (self.runs(), keys.len(), 0, 0);
        let is_new = |key, signature| {
            let matches = runs.iter().map(|run| run.matching(key, signature));
            itertools::process_results(matches, |mut it| it.all(|segment| segment.is_none()))
        };
        for key in keys.step_by(len / SAMPLE_KEYS + 1) {
            new += u64::from(is_new(key, key.signature())?);
            absent += u64::from(is_new(key, Key::from_bits(!key.bits()).signature())?);
        }
        Ok(len as u64 * new / absent.max(1))
    }

    /// Replaces everything with a copy of these runs. No buffer may be frozen.
    pub fn replace(&self, index: u64, runs: &[Run]) -> Result<(), IndexError> {
        let (mut copy, mut next) =
            (Run { id: self.take_number(), segments: Vec::new() }, Some(*Key::ALL.start()));
        while let Some(first) = next {
            let written = self.write_merged(runs, first..=*Key::ALL.end(), Depth::Oldest);
            let discard =
                |_: &_| copy.listings().for_each(|it| _ = self.dir.remove(&segment_name(it.number)));
            let (segment, reached) = written.inspect_err(discard)?;
            copy.segments.extend(segment);
            next = reached.checked_next();
        }
        self.adopt(index, [copy].into())
    }

    /// The same, with runs that are in the directory already.
    pub fn adopt(&self, index: u64, runs: Arc<[Run]>) -> Result<(), IndexError> {
        let _merges = self.cancel_merges();
        let numbers = segments_of(&runs).map(|it| it.listing().number).chain(runs.iter().map(|run| run.id));
        self.next_number.fetch_max(numbers.max().map_or(0, |last| last + 1), Ordering::Relaxed);
        self.commit(index, runs, |layers| {
            assert!(layers.frozen.is_none(), "a frozen buffer would outlive what replaces it");
            (layers.applied, layers.active, layers.spilled, layers.hot, layers.ahead) =
                (index, Buffer::default(), None, None, None)
        })
    }

    /// The manifest and its segments, and the log entry that they reach.
    pub fn pin(&self) -> Result<(u64, Vec<Pinned>), IndexError> {
        let _merges = self.merges.lock();
        let runs = self.runs();
        let names = [manifest::NAME.to_owned()]
            .into_iter()
            .chain(segments_of(&runs).map(|segment| segment_name(segment.listing().number)));
        let pinned = names.map(|name| self.dir.pin(&name, None).map_err(IndexError::reading));
        Ok((self.durable(), pinned.try_collect()?))
    }

    /// Checks all but the blocks, under the names by which the next start or a peer would read the files.
    pub fn scrub_trailers(&self) -> Result<(), IndexError> {
        let merges = self.merges.lock();
        let listed = Manifest::read(&self.dir)?.ok_or(Malformed("a missing manifest"))?.segments;
        drop(merges);
        for listing in listed {
            let opened = Segment::open(&self.dir, listing, Depth::Oldest, &self.memory);
            let checked = opened.and_then(|segment| Outline::scrub(&segment.file));
            // A merge may have removed it meanwhile.
            if segments_of(&self.runs()).any(|segment| segment.listing().number == listing.number) {
                checked?;
            }
        }
        Ok(())
    }

    /// Merges all runs into one, on this thread.
    pub fn merge_all(self: &Arc<Self>, rewrite: Rewrite) -> Result<(), IndexError> {
        // It may have keys that the merge is to remove.
        self.forget_read_ahead();
        let mut merges = self.merges.lock();
        self.merge_ended.wait_while(&mut merges, |merges| !merges.is_empty());
        let ids = self.runs().iter().map(|run| run.id).collect_vec();
        if let Some(&newest) = ids.first() {
            merges.push(newest);
            drop(merges);
            self.merge(&ids, Depth::Oldest, rewrite);
        }
        self.check()
    }

    /// No merge starts until the result is dropped.
    pub fn cancel_merges(&self) -> MutexGuard<'_, Vec<u64>> {
        let mut merges = self.merges.lock();
        self.cancels_merges.store(true, Ordering::Relaxed);
        self.merge_ended.wait_while(&mut merges, |merges| !merges.is_empty());
        self.cancels_merges.store(false, Ordering::Relaxed);
        merges
    }

    fn runs(&self) -> Arc<[Run]> {
        self.layers.read().runs.clone()
    }

    /// Starts the merge that is due, if one is.
    fn merge_if_due(self: &Arc<Self>, mut merges: MutexGuard<'_, Vec<u64>>) -> Result<(), IndexError> {
        let all = self.runs();
        let idle = all.iter().take_while(|run| !merges.contains(&run.id)).map(Run::total);
        let ids =
            all[..merge::due(&idle.collect_vec(), merges.is_empty())].iter().map(|run| run.id).collect_vec();
        let Some(&newest) = ids.first() else { return Ok(()) };
        let depth = if ids.len() == all.len() { Depth::Oldest } else { Depth::AboveOthers };
        drop(all);
        if self.options.has_threads {
            let (tree, thread) = (self.clone(), std::thread::Builder::new().name("index-merge".into()));
            thread.spawn(move || tree.merge(&ids, depth, Rewrite::Changed))?;
            merges.push(newest);
        } else {
            merges.push(newest);
            drop(merges);
            self.merge(&ids, depth, Rewrite::Changed);
        }
        Ok(())
    }

    fn merge(self: &Arc<Self>, ids: &[u64], depth: Depth, rewrite: Rewrite) {
        let swept = self.sweep(ids, depth, rewrite).map_err(|error| self.fail(error));
        let mut merges = self.merges.lock();
        merges.retain(|&id| id != ids[0]);
        // A failure is recorded before anybody hears that the merge has ended.
        let outcome =
            swept.and_then(|()| if self.is_cancelled() { Ok(()) } else { self.merge_if_due(merges) });
        _ = outcome.map_err(|error| self.fail(error));
        self.merge_ended.notify_all();
    }

    /// Merges give way until the stream would suffer from the number of runs, or the disk from their garbage.
    fn merge_class(&self) -> Class {
        let runs = self.runs();
        let is_tight = || self.dir.free_bytes().is_ok_and(|free| free < total_of(&runs).file_bytes);
        // Without threads, the merge is made by whoever applies the log.
        if !self.options.has_threads || runs.len() >= merge::MOST_UNMERGED_RUNS || is_tight() {
            Class::Commit
        } else if runs.len() >= MOST_RUNS {
            Class::Upkeep
        } else {
            Class::Background
        }
    }

    fn is_cancelled(&self) -> bool {
        self.cancels_merges.load(Ordering::Relaxed)
    }

    /// Runs that it has emptied keep their places until it ends.
    fn sweep(&self, ids: &[u64], depth: Depth, rewrite: Rewrite) -> Result<(), IndexError> {
        let places = |all: &[Run]| {
            let start = all.iter().take_while(|run| run.id != ids[0]).count();
            assert!(
                all[start..].iter().map(|run| &run.id).take(ids.len()).eq(ids),
                "the merged runs have moved"
            );
            start..start + ids.len()
        };
        let inputs = || {
            let all = self.runs();
            all[places(&all)].to_vec()
        };
        let (id, mut sweep) = (self.take_number(), Sweep::plan(&inputs(), depth, rewrite, &self.options)?);
        while let Some(step) = sweep.next_step().filter(|_| !self.is_cancelled()) {
            let (segment, reached) = match step {
                Step::Keep(segment) => (Some(segment.clone()), *segment.keys().end()),
                Step::Write(keys) => self.merge_class().run(|| self.write_merged(&inputs(), keys, depth))?,
            };
            let (_merges, mut all) = (self.merges.lock(), self.runs().to_vec());
            let places = places(&all);
            if all.get(places.end).is_none_or(|run| run.id != id) {
                all.insert(places.end, Run { id, segments: Vec::new() });
            }
            let is_last = places.end + 1 == all.len();
            assert!(is_last || depth == Depth::AboveOthers, "a merge dropped removals above another run");
            all[places.end].segments.extend(segment);
            sweep.advance(reached, &mut all[places.clone()]);
            if sweep.has_ended() {
                all.drain(places);
            }
            self.commit(self.durable(), all.into(), |_| ())?;
        }
        Ok(())
    }

    /// Writes one segment with the first of these keys, or a short one if merges are cancelled. Also returns how far it reaches.
    fn write_merged(
        &self,
        runs: &[Run],
        keys: RangeInclusive<Key>,
        depth: Depth,
    ) -> Result<(Option<Arc<Segment>>, Key), IndexError> {
        let (total, most_bytes) = (total_of(runs), self.options.segment_bytes);
        let most_keys =
            (most_bytes / (total.block_bytes / total.keys.max(1)).max(1)).min(total.keys + 1).max(1);
        let (mut entries, mut reached) = (merged(runs, &keys), *keys.end());
        let segment = self.write_segment(depth, most_keys, |segment| {
            while let Some(put) =
                entries.next_in(&keys, |key, value| segment.put(key, value).map(|()| key))?
            {
                let (key, so_far) = (put?, &segment.listing);
                // The filter has its size already, so the count of keys decides, unless these are much larger than most.
                if so_far.keys == most_keys || so_far.block_bytes >= most_bytes * 3 / 2 || self.is_cancelled()
                {
                    reached = key;
                    break;
                }
            }
            segment.note_new_keys(segment.listing.keys * total.new_keys / total.keys.max(1));
            Ok(())
        })?;
        Ok((segment, reached))
    }

    fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    /// `None` if `fill` gave it no key.
    fn write_segment(
        &self,
        depth: Depth,
        most_keys: u64,
        fill: impl FnOnce(&mut Writer) -> Result<(), IndexError>,
    ) -> Result<Option<Arc<Segment>>, IndexError> {
        let (number, keys) = (self.take_number(), total_of(&self.runs()).keys.max(most_keys));
        let block_bytes = block_bytes_within(self.options.trailer_bytes / 4 * 3, keys);
        let mut writer = Writer::create(&self.dir, number, depth, block_bytes, most_keys)?;
        match fill(&mut writer).and_then(|()| writer.finish(&self.memory)) {
            Ok(Some(segment)) => Ok(Some(segment.into())),
            outcome => {
                let removed = self.dir.remove(&segment_name(number));
                outcome.and(removed.map(|()| None).map_err(Into::into))
            }
        }
    }

    /// Makes `runs` the index on disk, and then for readers, together with `change`. The caller holds `merges`.
    fn commit(
        &self,
        index: u64,
        runs: Arc<[Run]>,
        change: impl FnOnce(&mut Layers),
    ) -> Result<(), IndexError> {
        self.check()?;
        let (segments, next_number) =
            (runs.iter().flat_map(Run::listings).collect(), self.next_number.load(Ordering::Relaxed));
        let manifest = Manifest { index, segments, next_number };
        manifest.commit(&self.dir).map_err(|error| self.fail(error.into()))?;
        let mut layers = self.layers.write();
        // If it is replaced, it is freed after the lock.
        let _hot = layers.hot.clone();
        change(&mut layers);
        let replaced = std::mem::replace(&mut layers.runs, runs);
        layers.choose_cache(&self.options, &self.allowance);
        self.durable.store(index, Ordering::Release);
        drop(layers);
        // A scan that is still reading one keeps it open.
        for old in replaced.iter().flat_map(Run::listings).filter(|old| !manifest.lists(old.number)) {
            self.dir.remove(&segment_name(old.number))?;
        }
        Ok(())
    }
}
