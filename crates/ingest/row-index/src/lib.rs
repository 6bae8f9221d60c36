//! The row index: an ordered map that every voter keeps, changed only by entries of the replicated log.
//!
//! It is a log-structured merge tree cut down to that job. The replicated log is its journal, a change costs one insert
//! into a hash table, and a lookup reads one small block. After a crash the map is as it was at
//! [`RowIndex::durable`], and the log replays the rest.

mod answers;
mod block;
mod buffer;
mod cache;
mod error;
mod fences;
mod fill;
mod hot;
mod key;
mod layers;
mod locality;
mod manifest;
mod merge;
mod options;
mod read_ahead;
mod residency;
mod run;
mod scratch;
mod segment;
mod sort_key;
mod sweep;
#[cfg(test)]
mod tests;
mod trailer;
mod transfer;
mod tree;
mod warm_up;
mod writer;

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use bucketsync_disk::{Class, Dir, Gate, NamelessFiles};
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use self::answers::Answers;
pub use self::block::{Builder as Changes, Entries, Value};
pub use self::buffer::Buffer;
use self::buffer::WARMED_AT_ONCE;
pub use self::error::IndexError;
use self::hot::{HotRecords, Rank, Ticket};
pub use self::key::{Key, TableId};
use self::manifest::SUSPECT;
pub use self::manifest::may_outlast_erasure;
pub use self::options::Options;
use self::read_ahead::ReadAhead;
use self::run::total_of;
pub use self::scratch::{ScratchMap, ScratchSpace};
use self::segment::{BYTES_PER_READ, KeySearch, OnMiss};
use self::sweep::Rewrite;
use self::tree::Tree;

/// The buffer grows with the index, since a larger one then spares more reads and merges.
const FILE_BYTES_PER_BUFFER_BYTE: u64 = 16;
const LEAST_BUFFER_BYTES: usize = 16 << 20;
/// A batch of this many lookups is of a large commit or a backlog: at 25,000 changes a second, one has about 125.
const BULK_KEYS: usize = 512;
/// A sweep asks the disk for about this much at once, so that each of many runs has a large read.
const SWEEP_STEP_BYTES: u64 = 8 << 20;
/// It has at least this many keys, and a step at most, which take 4 MB.
const SWEEP_KEYS: usize = 16 << 10;
/// Of wide values. A chunk of the stream is still one lookup if each of its rows is in 70 buckets.
const LOOKUP_BYTES: usize = 4 << 20;

/// Blocking and thread-safe.
pub struct RowIndex {
    tree: Arc<Tree>,
    /// The thread that is writing out the frozen buffer. Held to freeze another.
    spiller: Mutex<Option<JoinHandle<()>>>,
    /// From [`RowIndex::begin_fill`] until the import.
    is_staged_in_place: std::sync::atomic::AtomicBool,
    scratch_space: ScratchSpace,
    nameless_files: NamelessFiles,
}

impl RowIndex {
    /// Opens the index in this directory, or creates an empty one.
    pub fn open(directory: &Path) -> Result<Arc<Self>, IndexError> {
        Self::open_in(Dir::create(directory)?, Options::default())
    }

    /// Like [`RowIndex::open`], on any disk.
    pub fn open_in(dir: Dir, options: Options) -> Result<Arc<Self>, IndexError> {
        let index = Self {
            tree: Tree::open(dir.clone(), options)?.into(),
            spiller: Mutex::default(),
            is_staged_in_place: false.into(),
            scratch_space: ScratchSpace::open(dir.clone(), options)?,
            nameless_files: NamelessFiles::new(dir.path().into()),
        };
        if dir.contains(SUSPECT)? {
            index.scrub()?;
            dir.remove(SUSPECT)?;
        }
        Ok(index.into())
    }

    /// Applies the `voters_only` part of a log entry, which may be empty. Skips an index already applied.
    pub fn apply(&self, index: u64, changes: &[u8]) -> Result<(), IndexError> {
        self.tree.check()?;
        if index <= self.applied() {
            return Ok(());
        }
        // Half of an entry must never be written out, so it is read through first.
        let (mut entries, mut keys) = (Entries::new(changes)?, Vec::new());
        while let Some(key) = entries.advance()? {
            keys.push(key);
        }

        let (mut entries, mut layers) = (Entries::new(changes)?, self.tree.layers.write());
        for keys in keys.chunks(WARMED_AT_ONCE) {
            layers.active.warm(keys.iter().copied());
            for &key in keys {
                entries.advance()?;
                layers.active.put(key, entries.value());
            }
        }
        layers.applied = index;
        let wanted = (layers.disk_bytes() / FILE_BYTES_PER_BUFFER_BYTE) as usize;
        let is_full =
            layers.active.bytes() >= wanted.max(LEAST_BUFFER_BYTES).min(self.tree.options.buffer_bytes);
        drop(layers);
        if is_full && !self.tree.options.has_threads {
            self.flush()?;
        } else if is_full {
            let mut spiller = self.await_spill()?;
            let (tree, frozen) = (self.tree.clone(), self.tree.freeze());
            let thread = std::thread::Builder::new().name("index-spill".into());
            *spiller =
                Some(thread.spawn(move || tree.spill(frozen)).map_err(|error| self.tree.fail(error.into()))?);
        }
        Ok(())
    }

    /// No buffer is frozen while the result is held.
    fn await_spill(&self) -> Result<MutexGuard<'_, Option<JoinHandle<()>>>, IndexError> {
        let mut spiller = self.spiller.lock();
        if spiller.take().is_some_and(|thread| thread.join().is_err()) {
            self.tree.fail(io::Error::other("a thread panicked").into());
        }
        self.tree.check().map(|()| spiller)
    }

    /// Fails once a write has failed or damage has been found. Only opening the index again cures that.
    pub fn check(&self) -> Result<(), IndexError> {
        self.tree.check()
    }

    pub fn applied(&self) -> u64 {
        self.tree.layers.read().applied
    }

    /// The last index that would survive a power loss.
    pub fn durable(&self) -> u64 {
        self.tree.durable()
    }

    pub fn flush(&self) -> Result<(), IndexError> {
        let _spiller = self.await_spill()?;
        if self.durable() != self.applied() {
            self.tree.spill(self.tree.freeze());
        }
        // A node that is quiet, or is erasing, should not keep it.
        self.tree.layers.write().spilled = None;
        self.tree.check()
    }

    /// Takes the keys and large values of rows that have been deleted or changed out of the files. It rewrites only the
    /// segments that have some. Entries go on being applied meanwhile.
    pub fn purge(&self) -> Result<(), IndexError> {
        self.flush()?;
        self.tree.merge_all(Rewrite::Changed)
    }

    /// A purge that leaves none of the files that there were, so that their names prove it. The nameless ones go too.
    pub fn rewrite(&self) -> Result<(), IndexError> {
        self.nameless_files.erase();
        self.flush()?;
        self.tree.merge_all(Rewrite::All)
    }

    /// Reads and checks every row. What it finds fails the index, as a failed write does.
    pub fn scrub(&self) -> Result<(), IndexError> {
        self.tree.scrub_trailers().map_err(|error| self.tree.fail(error))?;
        let mut entries = self.tree.layers.read().snapshot(&Key::ALL);
        Class::Background.run(|| {
            while entries.next().map_err(|error| self.tree.fail(error))?.is_some() {}
            Ok(())
        })
    }

    /// Durably forgets every row, as a read replica does, and carries on from `index`.
    pub fn clear(&self, index: u64) -> Result<(), IndexError> {
        let _spiller = self.await_spill()?;
        self.tree.adopt(index, [].into())
    }

    /// Whether it has no key at all, as on a read replica.
    pub fn is_empty(&self) -> bool {
        let layers = self.tree.layers.read();
        total_of(&layers.runs).keys == 0 && layers.buffers().all(Buffer::is_empty)
    }

    /// Also where a copy keeps its scratch files.
    pub fn directory(&self) -> &Path {
        self.tree.dir.path()
    }

    /// Of the disk under its directory.
    pub fn free_bytes(&self) -> Result<u64, IndexError> {
        Ok(self.tree.dir.free_bytes()?)
    }

    /// Of that disk too.
    pub fn gate(&self) -> Gate {
        self.tree.dir.gate()
    }

    pub fn scratch_space(&self) -> &ScratchSpace {
        &self.scratch_space
    }

    /// For what is kept of open transactions.
    pub fn nameless_files(&self) -> &NamelessFiles {
        &self.nameless_files
    }

    /// The bytes that are free for such files. `None` if none can be written.
    pub fn scratch_room(&self) -> Option<u64> {
        self.nameless_files.create().append(&[&[0]]).ok().and(self.free_bytes().ok())
    }

    pub fn get(&self, key: Key) -> Result<Value, IndexError> {
        self.tree.lookups.fetch_add(1, Ordering::Relaxed);
        let layers = self.tree.layers.read();
        if let Some(value) = layers.in_memory().find_map(|buffer| buffer.get(key)) {
            return Ok(Value::from_slice(value));
        }
        if let Some(value) = layers.hot.as_ref().and_then(|hot| hot.get(key)) {
            return Ok(value);
        }
        let (runs, signature) = (layers.runs.clone(), key.signature());
        drop(layers);
        for run in &*runs {
            if let Some(segment) = run.matching(key, signature)?
                && let Some(value) = segment.get(key)?
            {
                return Ok(value);
            }
        }
        Ok(Value::new())
    }

    /// Each key's value. It takes a fraction of the time of asking for one after another, since waits for memory and for
    /// the disk overlap.
    pub fn get_many(&self, keys: &[Key]) -> Result<Vec<Value>, IndexError> {
        Ok(self.get_within(keys, usize::MAX, OnMiss::Prefetch)?.expect("there is room"))
    }

    /// The same for as many of the first keys as take a few megabytes, and at least for one. Use it where the data decides their size.
    pub fn get_first(&self, keys: &[Key]) -> Result<Vec<Value>, IndexError> {
        self.get_first_by(keys, OnMiss::Prefetch)
    }

    fn get_first_by(&self, keys: &[Key], first: OnMiss) -> Result<Vec<Value>, IndexError> {
        let room = if keys.len() > 1 { LOOKUP_BYTES } else { usize::MAX };
        match self.get_within(keys, room, first)? {
            Some(values) => Ok(values),
            None => self.get_first_by(&keys[..keys.len().div_ceil(4)], first),
        }
    }

    fn get_within(&self, keys: &[Key], room: usize, first: OnMiss) -> Result<Option<Vec<Value>>, IndexError> {
        self.tree.lookups.fetch_add(keys.len() as u64, Ordering::Relaxed);
        let mut answers = Answers::new(keys.len(), room);
        for on_miss in [first, OnMiss::Wait] {
            self.look_up(keys, on_miss, &mut answers)?;
        }
        Ok(answers.finish())
    }

    /// Looks these keys up now, so that [`RowIndex::get_many`] needs no random reads when it gets them in the same order. It
    /// changes no answer. That takes up to as much memory as three buffers, until [`RowIndex::forget_read_ahead`] or a purge.
    pub fn read_ahead(&self, keys: &[Key]) -> Result<(), IndexError> {
        let ahead = self.tree.layers.read().ahead.clone();
        let ahead = match ahead {
            Some(ahead) => ahead,
            None => {
                let new = ReadAhead::new(
                    &self.nameless_files,
                    self.tree.dir.free_bytes()?,
                    3 * self.tree.options.buffer_bytes,
                );
                self.tree.layers.write().ahead.get_or_insert(new.into()).clone()
            }
        };
        let Some(bytes) = self.sweep_bytes(keys) else { return ahead.add(keys, |keys| self.get_first(keys)) };
        let step = (keys.len() as u64 * SWEEP_STEP_BYTES).div_ceil(bytes.max(1)) as usize;
        ahead.add_in_key_order(keys, step.min(SWEEP_KEYS), |keys| {
            // Its files must not outlast an erasure by a whole pass.
            if !self.tree.layers.read().ahead.as_ref().is_some_and(|kept| Arc::ptr_eq(kept, &ahead)) {
                return Err(io::Error::from(ErrorKind::Interrupted).into());
            }
            self.get_first_by(keys, OnMiss::Sweep)
        })
    }

    /// Whether [`RowIndex::read_ahead`] would take any so many keys in one pass over the files.
    pub fn is_worth_a_sweep(&self, keys: usize) -> bool {
        is_worth_a_sweep(keys, self.disk_bytes())
    }

    /// How much that pass would read for these keys, unless it would read for each.
    pub fn sweep_bytes(&self, keys: &[Key]) -> Option<u64> {
        let (&first, &last) = keys.iter().minmax().into_option()?;
        Some(self.bytes_in(&(first..=last))).filter(|&bytes| is_worth_a_sweep(keys.len(), bytes))
    }

    /// So many keys take as much memory as three buffers.
    pub fn most_keys_in_a_sweep(&self) -> usize {
        3 * self.tree.options.buffer_bytes / size_of::<Key>()
    }

    pub fn forget_read_ahead(&self) {
        self.tree.forget_read_ahead();
    }

    /// Answers the keys that have no answer yet.
    fn look_up(&self, keys: &[Key], on_miss: OnMiss, answers: &mut Answers) -> Result<(), IndexError> {
        let mut open: Vec<_> = (0..keys.len()).filter(|&place| answers.lacks(place)).collect();
        if open.is_empty() {
            return Ok(());
        }
        let layers = self.tree.layers.read();
        for buffer in layers.in_memory() {
            buffer.warm(open.iter().map(|&place| keys[place]));
            open.retain(|&place| {
                answers.give(place, buffer.get(keys[place]));
                answers.lacks(place)
            });
        }
        let (runs, hot, ahead) = (layers.runs.clone(), layers.hot.clone(), layers.ahead.clone());
        let ticket = hot.as_deref().map(HotRecords::ticket);
        drop(layers);
        if let (Some(ahead), OnMiss::Prefetch) = (ahead, on_miss) {
            ahead.look_up(keys, answers);
            open.retain(|&place| answers.lacks(place));
        }
        if let Some(hot) = &hot {
            open.retain(|&place| {
                answers.give(place, hot.get(keys[place]).as_deref());
                answers.lacks(place)
            });
        }
        let lookup = |place: usize| KeySearch {
            key: keys[place],
            signature: keys[place].signature(),
            place,
            is_matched: None,
            has_ended: false,
        };
        let mut lookups: Vec<_> = open.iter().copied().map(lookup).collect();
        lookups.sort_unstable_by_key(|lookup| lookup.key);
        for run in &*runs {
            run.look_up(&mut lookups, &self.tree.allowance, on_miss, answers)?;
        }
        lookups.into_iter().for_each(|lookup| answers.give(lookup.place, Some(&[])));
        if let Some((hot, ticket)) = hot.zip(ticket).filter(|_| !Class::current().is_background()) {
            let found = open.iter().filter_map(|&place| Some((keys[place], answers.values[place].as_ref()?)));
            note_misses(&hot, ticket, found.filter(|(_, value)| !value.is_empty()), keys.len());
        }
        Ok(())
    }

    /// A table's records in key order, as they were at the call.
    pub fn records(&self, table: TableId) -> impl Iterator<Item = Result<(Key, Value), IndexError>> + use<> {
        self.range(table.records())
    }

    /// The values with these keys, in key order, as they were at the call.
    pub fn range(
        &self,
        keys: RangeInclusive<Key>,
    ) -> impl Iterator<Item = Result<(Key, Value), IndexError>> + use<> {
        let mut entries = self.tree.layers.read().snapshot(&keys);
        let mut next = move || {
            while let Some((key, value)) = entries.next()?.filter(|(key, _)| key <= keys.end()) {
                if keys.contains(&key) && !value.is_empty() {
                    return Ok(Some((key, Value::from_slice(value))));
                }
            }
            Ok(None)
        };
        // A layer that could not be read may have hidden what follows.
        std::iter::from_fn(move || next().transpose()).take_while_inclusive(Result::is_ok)
    }

    /// Reads the start of a range of the ordered index, in time that follows `most`. Returns that many entries at most, fewer if
    /// they pass a few megabytes, and the key up to which there are no others.
    pub fn scan(
        &self,
        keys: RangeInclusive<Key>,
        most: usize,
    ) -> Result<(Vec<(Key, Value)>, Key), IndexError> {
        let keys = self.tree.layers.read().buffers().fold(keys, |keys, buffer| buffer.narrow(keys, most));
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in self.range(keys.clone()) {
            let (key, value) = entry?;
            bytes += value.len();
            entries.push((key, value));
            if entries.len() == most || bytes >= LOOKUP_BYTES {
                return Ok((entries, key));
            }
        }
        Ok((entries, *keys.end()))
    }

    /// Of whole runs, not of single records.
    pub fn cached_bytes(&self) -> usize {
        self.tree.allowance.used()
    }

    /// The memory that filters and fences take.
    pub fn trailer_bytes(&self) -> usize {
        self.tree.memory.bytes()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.tree.layers.read().disk_bytes()
    }
}

fn is_worth_a_sweep(keys: usize, bytes: u64) -> bool {
    keys >= SWEEP_KEYS && keys as u64 * BYTES_PER_READ >= bytes
}

/// Takes the values that a batch of the stream had to read from the runs. A large batch's are left out of the cache. Each is about to
/// be written, which would then count as a second use, and one large commit would displace every busy record.
fn note_misses<'a>(
    hot: &HotRecords,
    ticket: Ticket,
    found: impl Iterator<Item = (Key, &'a Value)>,
    batch: usize,
) {
    let keys = found.map(|(key, value)| {
        if batch < BULK_KEYS {
            hot.admit(ticket, key, value, Rank::Probation);
        }
        key
    });
    for (misses, table) in keys.filter(|key| Key::RECORDS.contains(key)).map(Key::table).dedup_with_count() {
        hot.missed.lock().note(table, misses);
    }
}

impl Drop for RowIndex {
    /// Leaves no thread writing, so that the directory can be opened again.
    fn drop(&mut self) {
        drop(self.await_spill());
        drop(self.tree.cancel_merges());
    }
}
