//! The store's public calls. Each takes the locks of the parts that do the work.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bucketsync_disk::{Dir, Pinned};
use bucketsync_model::{Catalog, Era, OpId, Row};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::codec::EntryPackers;
use crate::compaction::policy::Pressure;
use crate::compaction::{Claims, Compactor, Parts, Regrouping, Report, Work};
use crate::disk::files::Files;
use crate::error::{Error, Failure, Result};
use crate::flush::Flusher;
use crate::key::LANES;
use crate::maintenance::Bell;
use crate::placement::SessionReading;
use crate::read::PastHeads;
use crate::reserve::Reserve;
use crate::stats::{self, BucketStats, Stats};
use crate::tree::Tree;
use crate::version::Version;
use crate::{
    BucketKey, CheckpointGuard, Erasure, Followed, Follower, Head, Options, PastChecksum, Prefetched, View,
    scrub, transfer,
};

/// How long the flush thread gets to begin its next flush.
const HANDOVER_TIME: Duration = Duration::from_millis(20);

/// How long one report of a queue counts for.
const QUEUE_MEMORY: Duration = Duration::from_secs(2);

/// Blocking and thread-safe. It keeps no threads: see [`Maintenance`](crate::Maintenance).
pub struct Store {
    pub(crate) options: Options,
    pub(crate) tree: Tree,
    pub(crate) flush_wanted: Bell,
    pub(crate) compaction_wanted: Bell,
    pub(crate) merge_wanted: Bell,
    pub(crate) past_heads: PastHeads,
    pub(crate) home: Dir,
    pub(crate) files: Arc<Files>,
    /// Held throughout a [`Store::compact`], which lets go of the compactor between lanes.
    purging: Mutex<()>,
    compactor: Mutex<Compactor>,
    claims: Mutex<Claims>,
    flusher: Mutex<Flusher>,
    entry_packers: EntryPackers,
    reserve: Reserve,
    durable: AtomicU64,
    rewinds: AtomicU64,
    failure: Mutex<Option<Failure>>,
    /// The last error of each kind of maintenance, until that succeeds.
    pub(crate) setbacks: Mutex<BTreeMap<&'static str, String>>,
    is_paused: AtomicBool,
    /// When tablets were last queueing to be served at all.
    queued_at: Mutex<Option<Instant>>,
}

impl Store {
    /// Opens or creates the store in `home`. It reads the last few kilobytes of each file, and the dictionary.
    pub fn open(home: impl AsRef<Path>, options: Options) -> Result<Arc<Self>> {
        Self::open_in(Dir::create(home)?, options)
    }

    /// Like [`Store::open`], on any disk.
    pub fn open_in(home: Dir, options: Options) -> Result<Arc<Self>> {
        let files = Files::new(transfer::settle(&home)?, &options);
        files.index_memory.set_limit(options.index_bytes);
        let tree = Tree::new(Version::load(&files, &options)?);
        let store = Arc::new(Self {
            options,
            queued_at: Mutex::default(),
            flush_wanted: Bell::default(),
            compaction_wanted: Bell::default(),
            merge_wanted: Bell::default(),
            past_heads: PastHeads::default(),
            reserve: Reserve::new(home.clone()),
            home,
            files,
            purging: Mutex::default(),
            compactor: Mutex::default(),
            claims: Mutex::default(),
            flusher: Flusher::resume(tree.version()).into(),
            entry_packers: EntryPackers::default(),
            durable: tree.version().timeline.applied.into(),
            tree,
            rewinds: 0.into(),
            failure: Mutex::default(),
            setbacks: Mutex::default(),
            is_paused: false.into(),
        });
        // The node may have stopped for a full disk, and has files to write before it can run again.
        store.tend_reserve();
        Ok(store)
    }

    /// For the leader: an entry that means the same, and whose rows no store has to pack. `None` if that would not pay.
    pub fn pack_entry(&self, entry: &Bytes) -> Option<Bytes> {
        let dictionary = self.tree.version().dictionary.clone();
        (entry.len() >= self.options.pack_from_bytes).then(|| self.entry_packers.pack(&dictionary, entry))?
    }

    /// Applies one log entry, unless the store already holds it. Calls come in log order.
    ///
    /// It waits for a flush if too much is unflushed. If that fails, the entry is not applied.
    pub fn apply(&self, index: u64, entry: &Bytes) -> Result<()> {
        self.ensure_running()?;
        self.wait_for_room()?;
        let applied =
            self.note(self.tree.apply(index, entry).map_err(|reason| Error::BadEntry { index, reason }))?;
        self.files.counters.ops_applied.add(applied.ops);
        self.files.counters.checkpoints.add(applied.publishes.into());
        if self.tree.unflushed_bytes() >= self.options.flush_bytes {
            self.flush_wanted.ring();
        }
        Ok(())
    }

    /// Returns once the memtable is not overfull. If another thread is flushing, that one gets the chance to take the
    /// memtable next, so that applying goes on while it is written.
    fn wait_for_room(&self) -> Result<()> {
        let mut was_flushing = false;
        while self.tree.unflushed_bytes() >= 2 * self.options.flush_bytes {
            let is_flushing = self.flusher.is_locked();
            if std::mem::replace(&mut was_flushing, is_flushing) || is_flushing {
                self.tree.frozen.wait(HANDOVER_TIME);
            } else {
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Makes every entry applied so far durable.
    pub fn flush(&self) -> Result<()> {
        self.flush_with(&mut self.flusher.lock())
    }

    fn flush_with(&self, flusher: &mut Flusher) -> Result<()> {
        self.ensure_running()?;
        let flushed = flusher.flush(&self.tree, &self.files, &self.options);
        self.durable.store(flusher.committed.timeline.applied, SeqCst);
        self.compaction_wanted.ring();
        if self.compactor.is_locked() {
            self.merge_wanted.ring();
        }
        self.note(flushed)
    }

    /// Flushes if that would save or free anything.
    pub(crate) fn flush_if_needed(&self) -> Result<()> {
        self.tend_reserve();
        let mut flusher = self.flusher.lock();
        if flusher.is_unfinished() || self.tree.has_unsaved() {
            self.flush_with(&mut flusher)
        } else {
            Ok(())
        }
    }

    pub fn snapshot(&self) -> CheckpointGuard<'_> {
        self.tree.snapshot()
    }

    pub fn view(&self) -> View {
        self.snapshot().view()
    }

    /// The index of the last log entry applied.
    pub fn applied(&self) -> u64 {
        self.snapshot().0.timeline.applied
    }

    /// The index of the last log entry that a restart would find applied.
    pub fn durable(&self) -> u64 {
        self.durable.load(SeqCst)
    }

    pub fn published(&self) -> OpId {
        self.snapshot().checkpoint()
    }

    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.snapshot().catalog().cloned()
    }

    /// An id above every checkpoint that the cluster knows it may have lost.
    pub fn lost_before(&self) -> Option<OpId> {
        self.snapshot().0.timeline.lost_before
    }

    /// The last cold start after which the leader has caught up with the source.
    pub fn confirmed_incarnation(&self) -> Option<u64> {
        self.snapshot().0.timeline.confirmed_incarnation
    }

    /// Marks the follower at every later checkpoint that changes the bucket, which need not exist yet. It may read the
    /// disk, unless the bucket has a follower already.
    pub fn follow(
        &self,
        key: BucketKey,
        follower: &Arc<Follower>,
        prefetched: &Prefetched,
    ) -> Result<Followed> {
        self.note(self.tree.follow(key, follower, prefetched))
    }

    /// Follows many buckets in one pass with no read, and gives their heads in `view`. `None` stands for one that is left to
    /// [`Store::follow`], since it needs a read or has changed after the view.
    pub fn follow_known<'a>(
        &self,
        keys: impl Iterator<Item = &'a BucketKey>,
        follower: &Arc<Follower>,
        prefetched: &Prefetched,
        view: &View,
    ) -> Vec<Option<(Followed, Head)>> {
        self.tree.follow_known(keys, follower, (prefetched, view))
    }

    /// Does the reads that following these buckets would do, in far less time than one by one. The store learns from it
    /// which buckets are read together.
    pub fn prefetch<'a>(
        &self,
        buckets: impl Iterator<Item = &'a BucketKey>,
        into: &Prefetched,
    ) -> Result<()> {
        let (version, buckets) = (self.tree.version(), buckets.collect::<Vec<_>>());
        let affinities: Vec<_> = buckets.iter().map(|bucket| version.seed.affinity(bucket.name())).collect();
        let keys = self.note(version.placement.keys(&affinities))?;
        let mut is_scattered = false;
        if version.bytes() >= self.options.group_from_bytes {
            let reading = SessionReading::of(&keys);
            is_scattered = reading.is_scattered && version.schedule.is_scattered;
            self.tree.readings.lock().add_session(&reading);
        }
        let is_wanted = |bucket: &BucketKey| !self.tree.followers.prefetch(bucket.hash);
        let buckets = buckets.into_iter().zip(keys).map(|(bucket, key)| (bucket, key, is_wanted(bucket)));
        self.note(into.add(&version, &buckets.collect::<Vec<_>>(), is_scattered))
    }

    pub fn unfollow(&self, followed: Followed) {
        self.tree.followers.leave(followed);
    }

    /// The memory that readers hold between them: the names and heads of all followed buckets, the heads of any others that are
    /// kept, and what downloads know to be superseded.
    pub fn followed_bytes(&self) -> usize {
        self.tree.followers.bytes() + self.files.head_bytes.load(SeqCst) + self.files.kills.excess_bytes()
    }

    /// The published head, if the bucket is followed. It reads nothing.
    pub fn followed_head(&self, name: &str) -> Option<Head> {
        self.tree.followers.head(&BucketKey::new(name), &self.snapshot())
    }

    /// The fraction of the followed buckets that have more than one follower.
    pub fn shared_fraction(&self) -> f32 {
        self.tree.followers.shared_fraction()
    }

    /// The published head. It may read the disk.
    pub fn head(&self, name: &str) -> Result<Head> {
        self.view().head(self, &BucketKey::new(name))
    }

    /// Visits the rows that are live at the published checkpoint, and returns the head that they make up.
    pub fn live_rows(&self, name: &str, visit: impl FnMut(Row)) -> Result<Head> {
        let (view, key) = (self.view(), BucketKey::new(name));
        let head = view.head(self, &key)?;
        view.rows(self, &key, head, visit).map(|()| head)
    }

    pub fn checksum_at(&self, name: &str, checkpoint: OpId) -> Result<PastChecksum> {
        let snapshot = self.snapshot();
        let view = snapshot.0.timeline.contains(checkpoint).then(|| snapshot.view());
        drop(snapshot);
        self.note(view.map_or(Ok(PastChecksum::Unpublished), |view| {
            view.checksum_at(&BucketKey::new(name), checkpoint)
        }))
    }

    /// Compacts everything now, paused or not, and returns once the space is free. The dictionary then holds no text
    /// that the remaining rows do not.
    ///
    /// `fold_all` also forgets all history from before the current era.
    pub fn compact(&self, fold_all: bool) -> Result<Report> {
        self.purge(fold_all, None)
    }

    /// Replaces every run with one that holds nothing which the erasure covers, unless a proof fails. Its era must have
    /// been published here.
    pub fn erase(&self, erasure: &Erasure) -> Result<Report> {
        self.tree.widen_ended_holds();
        self.purge(false, Some(erasure))
    }

    /// Whether a reader still needs a row or a REMOVE from before this era. It visits every followed bucket.
    pub fn has_readers_before(&self, era: Era) -> bool {
        self.tree.followers.is_any_pinned_before(era.start())
    }

    fn purge(&self, fold_all: bool, erasure: Option<&Erasure>) -> Result<Report> {
        let _purging = self.purging.lock();
        let mut report = Report { disk_bytes_before: self.tree.version().bytes(), ..Report::default() };
        self.flush()?;
        if erasure.is_none() && !self.reserve.is_tight() {
            self.note(self.compactor.lock().adopt_now(self.parts()))?;
        }
        let began_ms = self.tree.version().timeline.published_ms;
        let free_room = || if self.tree.has_retired() { self.flush() } else { Ok(()) };
        for lane in 0..LANES {
            let parts = Parts { erasure, ..self.parts() };
            self.note(self.compactor.lock().purge(parts, lane, fold_all, &mut report, free_room))?;
        }
        self.note(self.compactor.lock().finish_sweep(self.parts(), began_ms))?;
        self.entry_packers.clear();
        self.flush()?;
        Ok(Report { disk_bytes_after: self.tree.version().bytes(), ..report })
    }

    /// Stops or resumes automatic stripping and folding, until the process ends.
    pub fn pause_compaction(&self, paused: bool) {
        self.is_paused.store(paused, SeqCst);
        self.compaction_wanted.ring();
    }

    /// Does the next piece of automatic work, as on an idle disk, so that no clock decides. Returns whether there was any.
    pub fn compact_step(&self) -> Result<bool> {
        self.compact_step_while(Pressure::None, Regrouping::AtOnce)
    }

    /// The same, but puts off what can wait if tablets' reads have lately been slow.
    pub(crate) fn yielding_compact_step(&self) -> Result<bool> {
        self.compact_step_while(self.pressure(), Regrouping::WhenDue)
    }

    /// Makes a small merge that would otherwise wait for the compactor. Returns whether there was one.
    pub(crate) fn merge_step(&self) -> Result<bool> {
        self.ensure_running()?;
        if !self.compactor.is_locked() || self.reserve.is_tight() {
            return Ok(false);
        }
        self.note(self.parts().merge_small(self.is_paused.load(SeqCst), self.pressure()))
    }

    fn pressure(&self) -> Pressure {
        if self.queued_at.lock().is_some_and(|at| at.elapsed() < QUEUE_MEMORY) {
            Pressure::TabletsQueue
        } else if self.home.gate().keeps_tablets_waiting() {
            Pressure::ReadersWait
        } else {
            Pressure::None
        }
    }

    /// Says that tablets are queueing for this node. For the next two seconds, it starts no large merge that can wait.
    pub fn give_way(&self) {
        *self.queued_at.lock() = Some(Instant::now());
        self.home.gate().note_tablet_wait();
    }

    fn compact_step_while(&self, pressure: Pressure, regrouping: Regrouping) -> Result<bool> {
        self.ensure_running()?;
        let is_tight = self.reserve.is_tight();
        self.files.is_short_of_room.store(is_tight, SeqCst);
        if is_tight && (self.tree.has_retired() || self.flusher.lock().is_unfinished()) {
            // More writing could take the room of the flush that frees some.
            self.flush_wanted.ring();
            return Ok(false);
        }
        let mut compactor = self.compactor.lock();
        // A move could carry garbage into a lane that has been purged already.
        let regrouping = if is_tight || self.purging.is_locked() { Regrouping::Barred } else { regrouping };
        let pressure = if is_tight { Pressure::ShortOfRoom } else { pressure };
        let work = compactor.step(self.parts(), self.is_paused.load(SeqCst), pressure, regrouping);
        drop(compactor);
        let work = self.note(work)?;
        if work == Work::FreedRoom {
            self.flush_wanted.ring();
        }
        Ok(work != Work::None)
    }

    fn parts(&self) -> Parts<'_> {
        Parts {
            tree: &self.tree,
            files: &self.files,
            flusher: &self.flusher,
            claims: &self.claims,
            options: &self.options,
            erasure: None,
        }
    }

    /// Checks every file against its CRCs, and each bucket's rows against its head. Returns the bytes of the files.
    /// Damage stops the store.
    pub fn scrub(&self) -> Result<u64> {
        let root = scrub::root(&self.files.dir, &self.flusher.lock());
        self.note(root.and_then(|()| scrub::version(&self.tree.version())))
    }

    pub fn stats(&self) -> Stats {
        let is_paused = self.is_paused.load(SeqCst);
        Stats {
            durable: self.durable(),
            compaction_paused: is_paused,
            ..stats::gather(&self.tree, &self.files)
        }
    }

    /// About the buckets with the most live bytes. It reads the heads of twice as many.
    pub fn biggest_buckets(&self, count: usize) -> Result<Vec<BucketStats>> {
        self.note(stats::biggest_buckets(&self.view(), count))
    }

    /// Pins everything applied so far, while the store carries on. Returns the log index that the files are as of.
    pub(crate) fn flush_and_pin(&self) -> Result<(u64, Vec<Pinned>)> {
        let mut flusher = self.flusher.lock();
        self.flush_with(&mut flusher)?;
        Ok((self.durable(), self.note(transfer::pin(&self.files.dir, &flusher))?))
    }

    pub(crate) fn replace(&self, accept: impl FnOnce() -> Result<()>) -> Result<u64> {
        let mut compactor = self.compactor.lock();
        compactor.give_up_merge(self.parts());
        let (_no_merge, mut flusher) = (self.claims.lock(), self.flusher.lock());
        // An abandoned fill must be remembered before its files are set aside.
        self.failure();
        accept()?;
        // From here on the old files are going, so a store that cannot take up the new ones must stop.
        let loaded =
            transfer::finish_import(&self.home).and_then(|()| Version::load(&self.files, &self.options));
        let replaced =
            loaded.and_then(|version| self.tree.replace(version, || _ = self.rewinds.fetch_add(1, SeqCst)));
        let doubt = |error: Error| if self.is_unfilled() { error } else { Error::Damaged(error.to_string()) };
        self.note(replaced.map_err(doubt))?;
        (*compactor, *flusher) = (Compactor::default(), Flusher::resume(self.tree.version()));
        self.durable.store(flusher.committed.timeline.applied, SeqCst);
        *self.failure.lock() = None;
        Ok(self.durable())
    }

    /// How many imports may have lacked the checkpoint that was published here. Each voids every position and cursor
    /// from before it, and counts before anything that it brought can be read.
    pub fn rewinds(&self) -> u64 {
        self.rewinds.load(SeqCst)
    }

    /// Rises whenever the revocations may have changed, before anything later in the log can be read. It takes no lock.
    pub fn revocation_changes(&self) -> u64 {
        self.tree.revocation_changes.load(SeqCst)
    }

    /// Why the store has stopped, if it has. Its node must then serve nobody.
    pub fn failure(&self) -> Option<Failure> {
        let mut failure = self.failure.lock();
        if self.is_unfilled() {
            failure.get_or_insert(Failure::Unfilled);
        }
        failure.clone()
    }

    /// Whether some of its files are still arriving.
    pub fn is_filling(&self) -> bool {
        self.files.dir.is_filling()
    }

    fn is_unfilled(&self) -> bool {
        self.files.dir.fill().is_some_and(|fill| fill.is_abandoned())
    }

    /// What will stop the store if it goes on, in words for an operator.
    pub fn troubles(&self) -> Vec<String> {
        let describe = |(work, error): (_, &String)| format!("its store cannot {work}: {error}");
        let tight = self.reserve.is_tight().then(|| "its disk is nearly full".to_owned());
        self.setbacks.lock().iter().map(describe).chain(tight).collect()
    }

    fn ensure_running(&self) -> Result<()> {
        self.failure().map_or(Ok(()), |failure| Err(Error::Stopped(failure)))
    }

    /// Stops the store if the error leaves its contents in doubt, and makes room if it is for want of that.
    #[inline(always)]
    pub(crate) fn note<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.note_error(error))
    }

    #[cold]
    fn note_error(&self, error: &Error) {
        if error.is_for_want_of_room() {
            self.tend_reserve();
        }
        if let Some(failure) = error.failure() {
            self.failure.lock().get_or_insert_with(|| {
                tracing::error!(%failure, "the bucket store has stopped");
                failure
            });
        }
    }

    pub(crate) fn tend_reserve(&self) {
        if self.reserve.tend(&self.tree.version(), &self.options) {
            self.compaction_wanted.ring();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use bucketsync_model::{BatchBuilder, Change, Event};

    use super::*;
    use crate::Maintenance;

    #[test]
    fn merges_wait_for_the_end_of_a_large_commit() {
        let home = tempfile::TempDir::new().unwrap();
        let (store, mut last_id) = (Store::open(&home, Options::default()).unwrap(), Era::FIRST.start());
        let mut runs_after = |ops: u32, publishes| {
            let mut batch = BatchBuilder::new(last_id);
            batch.event(Event::Activate(Catalog::default()));
            for nth in 0..ops {
                let row =
                    Row { object_type: "t", object_id: &format!("{last_id} {nth}"), subkey: "", data: "" };
                batch.push("b[]", Change::Put { replaces: None }, &row, row.digest());
            }
            let entry;
            (entry, last_id) = batch.finish(publishes, 1).unwrap();
            store.apply(store.applied() + 1, &entry).unwrap();
            store.flush().unwrap();
            while store.compact_step().unwrap() {}
            store.stats().runs
        };
        runs_after(0, true);
        assert_eq!([(); 3].map(|()| runs_after(50_000, false)), [1, 2, 3]);
        assert_eq!(runs_after(1, true), 1);
    }

    #[test]
    fn small_merges_go_on_while_a_large_one_is_stuck_half_way() {
        let home = tempfile::TempDir::new().unwrap();
        let store = Store::open(&home, Options { segment_bytes: 200_000, ..Options::default() }).unwrap();
        let add_rows = |buckets: u32, data: &str| {
            let mut batch = BatchBuilder::new(store.published().max(Era::FIRST.start()));
            batch.event(Event::Activate(Catalog::default()));
            let row = Row { object_type: "t", object_id: &store.applied().to_string(), subkey: "", data };
            (0..buckets).for_each(|nth| {
                _ = batch.push(&format!("b[{nth}]"), Change::Put { replaces: None }, &row, row.digest())
            });
            store.apply(store.applied() + 1, &batch.finish(true, 1).unwrap().0).unwrap();
            store.flush().unwrap();
        };
        (0..3).for_each(|_| add_rows(2000, &"x".repeat(1000)));
        assert!(store.compact_step().unwrap() && store.claims.lock().contains(&3));

        let stuck = store.compactor.lock();
        let maintenance = Maintenance::spawn(store.clone());
        (0..40).for_each(|_| add_rows(100, "y"));
        let (began, has_few_runs) = (Instant::now(), || store.stats().runs <= 9 * LANES as u64);
        while !has_few_runs() && began.elapsed() < Duration::from_secs(60) {
            std::thread::sleep(Duration::from_millis(10));
        }
        let went_on = has_few_runs();
        drop((stuck, maintenance));
        assert!(went_on);

        while store.compact_step().unwrap() {}
        store.scrub().unwrap();
        let rows = |nth| store.live_rows(&format!("b[{nth}]"), |_| {}).unwrap().live_rows;
        assert!((0..2000).all(|nth| rows(nth) == if nth < 100 { 43 } else { 3 }));
    }
}
