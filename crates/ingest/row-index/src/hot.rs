//! Keeps the records that change most often, when the index is too large for memory.
//!
//! Where ids are random, busy rows are spread over all blocks, and caching blocks would keep mostly idle ones. This cache
//! is fed by what the log writes, and so is warm on a follower too, and by what the stream looks up. It lies between the
//! buffers and the runs: a buffer's records enter it before they leave the buffer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::Key;
use crate::block::Value;
use crate::cache::Allowance;
use crate::run::Run;
use crate::warm_up::{MissedTables, WarmUp};

/// About 28 records. Smaller sets would more often have too many busy ones by chance.
const SET_BYTES: usize = 2048;
/// A set takes memory in these steps. Records are spread over all sets, so a few would otherwise take the whole cache.
const GROWTH_BYTES: usize = 512;
/// A record starts no further into its set than this, and moves to the front when it is written again. So rows that are
/// written once, as by a copy, displace only the last quarter.
const PROBATION: usize = SET_BYTES * 3 / 4;
/// An entry is its value's length, its key's fingerprint and its value.
const HEADER_BYTES: usize = 17;

pub struct HotRecords {
    /// In each, the most recently written come first.
    sets: Box<[Mutex<Vec<u8>>]>,
    /// How many buffers have been frozen.
    freezes: AtomicU64,
    allowance: Arc<Allowance>,
    pub warm_up: Mutex<WarmUp>,
    pub missed: Mutex<MissedTables>,
}

/// Where in its set a record from the runs goes.
#[derive(Clone, Copy)]
pub enum Rank {
    /// At the front, as a busy record.
    Busy,
    /// See [`PROBATION`].
    Probation,
    /// At the end, and only if there is room.
    Spare,
}

/// Stands for the runs as they were when it was taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket(u64);

impl HotRecords {
    pub fn new(bytes: usize, runs: &[Run], allowance: Arc<Allowance>) -> Self {
        let count = (bytes / (SET_BYTES + size_of::<Mutex<Vec<u8>>>())).max(1);
        let sets = std::iter::repeat_with(Mutex::default).take(count).collect();
        let warm_up = WarmUp::new(runs, bytes as u64).into();
        Self { sets, freezes: 0.into(), allowance, warm_up, missed: Mutex::default() }
    }

    pub fn get(&self, key: Key) -> Option<Value> {
        let set = self.set(key).lock();
        find(&set, key).map(|entry| Value::from_slice(&set[entry][HEADER_BYTES..]))
    }

    /// Takes a write of the frozen buffer. A record that it lacks is added only if it `admits` such.
    pub fn put(&self, key: Key, value: &[u8], admits: bool) {
        let set = &mut *self.set(key).lock();
        let was_cached = find(set, key).map(|entry| set.drain(entry)).is_some();
        if was_cached || admits {
            let place = if was_cached { 0 } else { boundary(set, PROBATION) };
            self.insert(set, place, key, value, was_cached);
        }
    }

    /// Frees this much, if it has it. The same sets go first each time, so that the others stay warm.
    pub fn shed(&self, bytes: usize) {
        let (mut sets, mut freed) = (self.sets.iter(), 0);
        while freed < bytes
            && let Some(set) = sets.next()
        {
            freed += std::mem::take(&mut *set.lock()).capacity();
        }
    }

    pub fn note_freeze(&self) {
        self.freezes.fetch_add(1, Ordering::SeqCst);
    }

    /// Take it before looking in the buffers.
    pub fn ticket(&self) -> Ticket {
        Ticket(self.freezes.load(Ordering::SeqCst))
    }

    /// Adds a key's value, unless a buffer has been frozen since `ticket` was taken. No buffer that was frozen by then may have a newer value.
    pub fn admit(&self, ticket: Ticket, key: Key, value: &[u8], rank: Rank) {
        let set = &mut *self.set(key).lock();
        // A later write, or a removal, may have come and gone since. It would have been frozen first.
        if self.ticket() != ticket || find(set, key).is_some() {
            return;
        }
        let place = match rank {
            Rank::Busy => 0,
            Rank::Probation => boundary(set, PROBATION),
            Rank::Spare if set.len() + HEADER_BYTES + value.len() <= SET_BYTES => set.len(),
            Rank::Spare => return,
        };
        self.insert(set, place, key, value, !matches!(rank, Rank::Spare));
    }

    /// Removals and large values are not kept.
    fn insert(&self, set: &mut Vec<u8>, place: usize, key: Key, value: &[u8], is_wanted: bool) {
        let Ok(len @ 1..) = u8::try_from(value.len()) else { return };
        let entry_bytes = HEADER_BYTES + value.len();
        let capacity = (set.len() + entry_bytes).next_multiple_of(GROWTH_BYTES).min(SET_BYTES);
        if capacity > set.capacity()
            && (is_wanted || self.allowance.has_plenty())
            && self.allowance.take_spare(capacity - set.capacity())
        {
            set.reserve_exact(capacity - set.len());
        }
        let Some(room) = set.capacity().min(SET_BYTES).checked_sub(entry_bytes) else { return };
        set.truncate(boundary(set, room));
        let place = place.min(set.len());
        [&[len][..], &key.fingerprint().to_le_bytes(), value]
            .into_iter()
            .for_each(|part| set.extend_from_slice(part));
        set[place..].rotate_right(entry_bytes);
    }

    fn set(&self, key: Key) -> &Mutex<Vec<u8>> {
        &self.sets[(xxh3_64(&key.fingerprint().to_le_bytes()) % self.sets.len() as u64) as usize]
    }
}

fn entries(set: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let entry = |start: usize| Some(start..start + HEADER_BYTES + usize::from(*set.get(start)?));
    std::iter::successors(entry(0), move |last| entry(last.end))
}

fn find(set: &[u8], key: Key) -> Option<Range<usize>> {
    entries(set).find(|entry| set[entry.start + 1..].first_chunk() == Some(&key.fingerprint().to_le_bytes()))
}

/// The end of the last entry that is within `limit`.
fn boundary(set: &[u8], limit: usize) -> usize {
    entries(set).map(|entry| entry.end).take_while(|&end| end <= limit).last().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use bucketsync_disk::{Class, Dir};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Changes, Options, RowIndex, TableId};

    fn key(row: u32) -> Key {
        Key::record(TableId(1), 0, &[Some(&format!("row {row}"))])
    }

    fn open(directory: &tempfile::TempDir, cache_bytes: usize) -> Arc<RowIndex> {
        let options = Options { cache_bytes, has_threads: false, ..Options::default() };
        RowIndex::open_in(Dir::existing(directory), options).unwrap()
    }

    fn write(index: &RowIndex, rows: impl Iterator<Item = (u32, Vec<u8>)>) {
        let mut changes = Changes::default();
        rows.for_each(|(row, value)| changes.put(key(row), &value));
        index.apply(index.applied() + 1, &changes.finish()).unwrap();
    }

    #[test]
    fn a_follower_answers_for_busy_rows_from_memory_also_after_a_restart_and_a_merge() {
        let directory = tempfile::tempdir().unwrap();
        let mut index = open(&directory, 60_000 * 66 / 10);
        for (count, byte) in [(60_000, 1), (3000, 2)] {
            write(&index, (0..count).map(|row| (row, vec![byte; 50])));
            index.flush().unwrap();
        }
        drop(index);
        index = open(&directory, 60_000 * 66 / 10);
        while index.fill_cache(false).unwrap() {}
        write(&index, (0..500).map(|row| (row, vec![3; 50])));
        index.purge().unwrap();

        directory
            .path()
            .read_dir()
            .unwrap()
            .for_each(|file| std::fs::write(file.unwrap().path(), "").unwrap());
        let answers = (0..3000).filter_map(|row| Some((row, index.get_many(&[key(row)]).ok()?)));
        let right = answers.inspect(|(row, values)| assert_eq!(*values[0], [2 + u8::from(*row < 500); 50]));
        assert!(right.count() > 2940);
    }

    #[test]
    fn it_never_gives_an_old_value() {
        let (directory, mut rng, mut model) =
            (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1), HashMap::new());
        let (index, mut hits) = (open(&directory, 20_000), 0);
        for step in 0..250 {
            let row = |rng: &mut SmallRng| {
                (rng.random_range(0..900), vec![step; [0, 40, 60, 255, 256][rng.random_range(0..5)]])
            };
            let rows = Vec::from_iter((0..60).map(|_| row(&mut rng)));
            write(&index, rows.iter().cloned());
            model.extend(rows);
            match rng.random_range(0..60) {
                0 => {
                    index.clear(index.applied()).unwrap();
                    model.clear();
                }
                1..20 => _ = index.fill_cache(false).unwrap(),
                _ => index.flush().unwrap(),
            }
            let keys = Vec::from_iter((0..900).map(key));
            for (row, value) in (0..).zip(keys.chunks(300).flat_map(|keys| index.get_many(keys).unwrap())) {
                assert_eq!(*value, model.get(&row).cloned().unwrap_or_default());
                assert_eq!(index.get(key(row)).unwrap(), value);
            }
            let hot = index.tree.layers.read().hot.clone();
            hits += hot.map_or(0, |hot| keys.iter().filter_map(|&key| hot.get(key)).count());
        }
        assert!(hits > 10_000, "{hits}");
    }

    #[test]
    fn a_value_that_was_removed_while_it_was_looked_up_is_not_kept() {
        let hot = HotRecords::new(0, &[], Arc::default());
        let ticket = hot.ticket();
        hot.note_freeze();
        hot.put(key(1), &[], true);
        hot.admit(ticket, key(1), b"old", Rank::Busy);
        assert_eq!(hot.get(key(1)), None);
    }

    const BUSY_ROWS: u32 = 3000;

    fn busy_key(row: u32) -> Key {
        Key::record(TableId(2), 0, &[Some(&format!("row {row}"))])
    }

    /// A large table and a small one in one run, after a start. The cache has room for a tenth of them.
    fn two_tables(directory: &tempfile::TempDir) -> Arc<RowIndex> {
        let (index, mut changes) = (open(directory, 0), Changes::default());
        (0..60_000).map(key).chain((0..BUSY_ROWS).map(busy_key)).for_each(|key| changes.put(key, &[1; 50]));
        index.apply(1, &changes.finish()).unwrap();
        index.flush().unwrap();
        drop(index);
        open(directory, 400_000)
    }

    fn look_up(index: &RowIndex, keys: impl Iterator<Item = Key>) {
        Vec::from_iter(keys).chunks(100).for_each(|keys| _ = index.get_many(keys).unwrap());
    }

    fn cached(index: &RowIndex, keys: impl Iterator<Item = Key>) -> usize {
        let hot = index.tree.layers.read().hot.clone().unwrap();
        keys.filter_map(|key| hot.get(key)).inspect(|value| assert_eq!(**value, [1; 50])).count()
    }

    #[test]
    fn the_streams_lookups_are_cached_and_a_copys_or_a_large_commits_are_not() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        look_up(&index, (0..500).map(key));
        assert_eq!(cached(&index, (0..60_000).map(key)), 500);
        Class::Background.run(|| look_up(&index, (0..60_000).map(key)));
        index.get_many(&Vec::from_iter((0..60_000).map(key))).unwrap();
        while index.fill_cache(false).unwrap() {}
        assert_eq!([500, 60_000].map(|rows| cached(&index, (0..rows).map(key))), [500; 2]);
    }

    #[test]
    fn a_busy_table_that_fits_is_read_whole_and_outlasts_a_copys_writes() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        look_up(&index, (0..100).map(busy_key));
        while index.fill_cache(true).unwrap() {}
        write(&index, (0..60_000).map(|row| (row, vec![2; 50])));
        index.flush().unwrap();
        assert!(cached(&index, (0..BUSY_ROWS).map(busy_key)) > 2850);
    }

    #[test]
    fn a_pass_over_a_table_leaves_out_what_the_frozen_buffer_has_removed() {
        let directory = tempfile::tempdir().unwrap();
        let (index, mut changes) = (two_tables(&directory), Changes::default());
        look_up(&index, (0..100).map(busy_key));
        changes.put(busy_key(200), &[]);
        index.apply(2, &changes.finish()).unwrap();
        // The spill has told the cache, and has yet to make its run.
        let _frozen = index.tree.freeze();
        while index.fill_cache(true).unwrap() {}
        assert_eq!([200, 201].map(|row| cached(&index, [busy_key(row)].into_iter())), [0, 1]);
    }

    #[test]
    fn an_import_is_not_cached_and_still_replaces_what_is() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        look_up(&index, (0..100).map(key));
        write(
            &index,
            (0..50).map(|row| (row, vec![2; 50])).chain((60_000..70_000).map(|row| (row, vec![1; 50]))),
        );
        index.flush().unwrap();
        assert_eq!(cached(&index, (50..70_000).map(key)), 50);
        assert_eq!(*index.get(key(0)).unwrap(), [2; 50]);
    }

    #[test]
    fn it_gives_memory_back() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        look_up(&index, (0..2000).map(key));
        // Half of what they take.
        index.shed_memory(92_000);
        assert!((800..1200).contains(&cached(&index, (0..2000).map(key))));
    }

    #[test]
    fn a_few_records_take_a_small_part_of_its_memory() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        index.set_spare_memory(120_000);
        look_up(&index, (0..500).map(key));
        assert_eq!(cached(&index, (0..500).map(key)), 500);
    }

    #[test]
    fn a_new_cache_does_not_start_with_the_rows_of_a_first_copy() {
        let directory = tempfile::tempdir().unwrap();
        let index = open(&directory, 0);
        for rows in [0..60_000, 60_000..63_000] {
            write(&index, rows.map(|row| (row, vec![1; 50])));
            index.flush().unwrap();
        }
        drop(index);
        let index = open(&directory, 400_000);
        while index.fill_cache(false).unwrap() {}
        assert_eq!(cached(&index, (0..63_000).map(key)), 0);
    }

    #[test]
    fn a_backfill_leaves_the_reserve_to_what_the_stream_looks_up() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        index.set_spare_memory(150_000);
        index.set_memory_reserve(150_000);
        write(&index, (1000..9000).map(|row| (row, vec![1; 50])));
        index.flush().unwrap();
        look_up(&index, (0..500).map(key));
        assert_eq!([0..500, 1000..9000].map(|rows| cached(&index, rows.map(key))), [500, 0]);
    }

    #[test]
    fn it_grows_only_into_memory_that_the_process_can_spare() {
        let directory = tempfile::tempdir().unwrap();
        let index = two_tables(&directory);
        index.set_spare_memory(SET_BYTES);
        look_up(&index, (0..500).map(key));
        assert!((1..30).contains(&cached(&index, (0..500).map(key))));
    }
}
