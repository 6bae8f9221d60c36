//! All that changes the index's files: writing buffers out as runs, and merging runs.
//!
//! Each merge has a thread of its own and takes only runs that are newer than any being merged, so a long one never lets
//! small runs pile up. After one failure nothing more is written, and every later change fails with it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketsync_disk::{Dir, Mode, Pinned};
use bucketsync_model::codec::Malformed;
use bucketsync_model::filter::Signature;
use itertools::Itertools;
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};

use super::buffer::Buffer;
use super::layers::{Layers, blocks_of, keys_in};
use super::manifest::{self, Manifest, run_name};
use super::merge::{self, Merged};
use super::run::{Depth, Grain, Run, Writer};
use super::{IndexError, Options, WARMED_AT_ONCE};
use crate::key::Key;

/// A file that asks the next open for a scrub.
pub const SUSPECT: &str = "suspect";
/// One key in so many is looked for in the older runs' filters.
const SAMPLE_STEP: usize = 32;

pub struct Tree {
    pub dir: Dir,
    pub options: Options,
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
        let Manifest { index, runs } = Manifest::recover(&dir)?;
        let next_number = runs.iter().map(|run| run.number + 1).max().unwrap_or(0).into();
        let open = runs.iter().map(|&run| Run::open(&dir, run).map(Arc::new));
        Ok(Self {
            layers: RwLock::new(Layers::of_runs(index, open.try_collect()?, &options)),
            dir,
            options,
            durable: index.into(),
            next_number,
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
                let hot = self.layers.read().hot.clone();
                hot.iter().for_each(|hot| entries.iter().for_each(|(key, value)| hot.put(*key, value)));
                run.note_new_keys(self.count_new(entries.iter().map(|(key, _)| *key)));
                Ok(())
            };
            let run =
                (!buffer.is_empty()).then(|| self.write_run(depth, buffer.len() as u64, fill)).transpose()?;

            let merges = self.merges.lock();
            let is_still_oldest = self.runs().is_empty();
            assert!(
                !is_oldest || is_still_oldest,
                "a run that has dropped its removals would lie above others"
            );
            let lookups = self.lookups.swap(0, Ordering::Relaxed);
            let can_wait =
                run.as_ref().is_some_and(|run| merge::can_wait(&run.listing, lookups, self.runs().len()));
            let runs = run.into_iter().chain(self.runs().iter().cloned()).collect();
            self.commit(index, runs, |layers| layers.spilled = layers.frozen.take())?;
            if can_wait { Ok(()) } else { self.merge_if_due(merges) }
        };
        _ = spill().map_err(|error| self.fail(error));
    }

    /// About how many of these keys are in no run. Many filters together match many keys falsely, so keys that cannot exist
    /// are probed too, to show how many.
    fn count_new(&self, keys: impl ExactSizeIterator<Item = Key> + Clone) -> u64 {
        let (runs, sample) = (self.runs(), keys.clone().step_by(SAMPLE_STEP));
        let is_new = |signature: &Signature| !runs.iter().any(|run| run.may_hold(*signature));
        let new = sample.clone().map(Key::signature).filter(is_new).count();
        let absent = sample.map(|key| Key::from_bits(!key.bits()).signature()).filter(is_new).count();
        keys.len() as u64 * new as u64 / absent.max(1) as u64
    }

    /// Replaces everything with one run, which `fill` writes. No buffer may be frozen.
    pub fn replace(
        &self,
        index: u64,
        most_keys: u64,
        fill: impl FnOnce(&mut Writer) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        let run = self.write_run(Depth::Oldest, most_keys, fill)?;
        self.adopt(index, [run].into())
    }

    /// The same, with runs that are in the directory already.
    pub fn adopt(&self, index: u64, runs: Arc<[Arc<Run>]>) -> Result<(), IndexError> {
        let _merges = self.cancel_merges();
        runs.iter().for_each(|run| _ = self.next_number.fetch_max(run.listing.number + 1, Ordering::Relaxed));
        self.commit(index, runs, |layers| {
            assert!(layers.frozen.is_none(), "a frozen buffer would outlive what replaces it");
            (layers.applied, layers.active, layers.spilled, layers.hot) =
                (index, Buffer::default(), None, None)
        })
    }

    /// The manifest and its runs, and the log entry that they reach.
    pub fn pin(&self) -> Result<(u64, Vec<Pinned>), IndexError> {
        let _merges = self.merges.lock();
        let runs = self.runs();
        let names = [manifest::NAME.to_owned()]
            .into_iter()
            .chain(runs.iter().map(|run| run_name(run.listing.number)));
        let pinned = names.map(|name| self.dir.pin(&name, None).map_err(IndexError::reading));
        Ok((self.durable(), pinned.try_collect()?))
    }

    /// Checks the parts of the files that are read only on opening, and so by a peer that copies them.
    pub fn reread_trailers(&self) -> Result<(), IndexError> {
        let merges = self.merges.lock();
        let listed = Manifest::read(&self.dir)?.ok_or(Malformed("a missing manifest"))?.runs;
        drop(merges);
        for listing in listed {
            let opened = Run::open(&self.dir, listing);
            // A merge may have removed it meanwhile.
            if self.runs().iter().any(|run| run.listing.number == listing.number) {
                opened?;
            }
        }
        Ok(())
    }

    /// Merges all runs into one, on this thread.
    pub fn merge_all(self: &Arc<Self>) -> Result<(), IndexError> {
        let mut merges = self.merges.lock();
        self.merge_ended.wait_while(&mut merges, |merges| !merges.is_empty());
        let runs = self.runs();
        if let [newest, ..] = &*runs {
            merges.push(newest.listing.number);
            drop(merges);
            self.merge(&runs, Depth::Oldest);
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

    fn runs(&self) -> Arc<[Arc<Run>]> {
        self.layers.read().runs.clone()
    }

    /// Starts the merge that is due, if one is.
    fn merge_if_due(self: &Arc<Self>, mut merges: MutexGuard<'_, Vec<u64>>) -> Result<(), IndexError> {
        let all = self.runs();
        let idle = all.iter().map(|run| run.listing).take_while(|run| !merges.contains(&run.number));
        let runs = all[..merge::due(&idle.collect_vec(), merges.is_empty())].to_vec();
        let Some(newest) = runs.first().map(|run| run.listing.number) else { return Ok(()) };
        let depth = if runs.len() == all.len() { Depth::Oldest } else { Depth::AboveOthers };
        if self.options.has_threads {
            let tree = self.clone();
            std::thread::Builder::new().name("index-merge".into()).spawn(move || tree.merge(&runs, depth))?;
            merges.push(newest);
        } else {
            merges.push(newest);
            drop(merges);
            self.merge(&runs, depth);
        }
        Ok(())
    }

    fn merge(self: &Arc<Self>, runs: &[Arc<Run>], depth: Depth) {
        let is_cancelled = || self.cancels_merges.load(Ordering::Relaxed);
        let mut merged = Merged::new(blocks_of(runs, &Key::ALL));
        let written = self.write_run(depth, keys_in(runs), |run| {
            while let Some((key, value)) = merged.next()?.filter(|_| !is_cancelled()) {
                run.put(key, value)?;
            }
            run.note_new_keys(runs.iter().map(|run| run.listing.new_keys).sum());
            Ok(())
        });

        let (newest, mut merges) = (runs[0].listing.number, self.merges.lock());
        merges.retain(|&number| number != newest);
        // A failure is recorded before anybody hears that the merge has ended.
        let is_installed = written.and_then(|run| {
            if is_cancelled() {
                self.dir.remove(&run_name(run.listing.number))?;
                return Ok(false);
            }
            let mut all = self.runs().to_vec();
            let place = all.iter().take_while(|run| run.listing.number != newest).count();
            let merged = all.splice(place..place + runs.len(), [run]).map(|run| run.listing.number);
            assert!(merged.eq(runs.iter().map(|run| run.listing.number)), "the merged runs have moved");
            let is_last = place + 1 == all.len();
            assert!(
                is_last || matches!(depth, Depth::AboveOthers),
                "a merge dropped removals above another run"
            );
            self.commit(self.durable(), all.into(), |_| ()).map(|()| true)
        });
        if is_installed.map_err(|error| self.fail(error)).unwrap_or(false) {
            _ = self.merge_if_due(merges).map_err(|error| self.fail(error));
        }
        self.merge_ended.notify_all();
    }

    fn write_run(
        &self,
        depth: Depth,
        most_keys: u64,
        fill: impl FnOnce(&mut Writer) -> Result<(), IndexError>,
    ) -> Result<Arc<Run>, IndexError> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let grain = Grain::within(self.options.trailer_bytes, keys_in(&self.runs()).max(most_keys));
        let mut writer = Writer::create(&self.dir, number, depth, grain, most_keys)?;
        fill(&mut writer)
            .and_then(|()| writer.finish())
            .map(Arc::new)
            .inspect_err(|_| _ = self.dir.remove(&run_name(number)))
    }

    /// Makes `runs` the index on disk, and then for readers, together with `change`. The caller holds `merges`.
    fn commit(
        &self,
        index: u64,
        runs: Arc<[Arc<Run>]>,
        change: impl FnOnce(&mut Layers),
    ) -> Result<(), IndexError> {
        self.check()?;
        let manifest = Manifest { index, runs: runs.iter().map(|run| run.listing).collect() };
        manifest.commit(&self.dir).map_err(|error| self.fail(error.into()))?;
        let mut layers = self.layers.write();
        // If it is replaced, it is freed after the lock.
        let _hot = layers.hot.clone();
        change(&mut layers);
        let replaced = std::mem::replace(&mut layers.runs, runs);
        layers.choose_cache(&self.options);
        self.durable.store(index, Ordering::Release);
        drop(layers);
        // A scan that is still reading one keeps it open.
        for old in
            replaced.iter().filter(|old| manifest.runs.iter().all(|run| run.number != old.listing.number))
        {
            self.dir.remove(&run_name(old.listing.number))?;
        }
        Ok(())
    }
}
