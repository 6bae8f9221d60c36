//! Keeps the records that change most often, when the index is too large for memory.
//!
//! Keys are hashes, so busy rows are spread over all blocks, and caching blocks would keep mostly idle ones. This cache
//! is fed by what the log writes, and so is as warm on a follower as on the leader. It lies between the buffers and the
//! runs: a buffer's records enter it before they leave the buffer.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::run::{Run, merged};
use crate::{IndexError, Key, Value};

/// About 28 records. Smaller sets would more often have too many busy ones by chance.
const SET_BYTES: usize = 2048;
/// A record starts no further into its set than this, and moves to the front when it is written again. So rows that are
/// written once, as by a copy, displace only the last quarter.
const PROBATION: usize = SET_BYTES * 3 / 4;
/// An entry is its value's length, its key and its value.
const HEADER_BYTES: usize = 17;

pub struct HotRecords {
    /// In each, the most recently written come first.
    sets: Box<[Mutex<Vec<u8>>]>,
    /// How many buffers have been frozen.
    freezes: AtomicU64,
    pub warm_up: Mutex<WarmUp>,
}

impl HotRecords {
    pub fn new(bytes: usize, runs: &[Run]) -> Self {
        let count = (bytes / (SET_BYTES + size_of::<Mutex<Vec<u8>>>())).max(1);
        let sets = std::iter::repeat_with(Mutex::default).take(count).collect();
        Self { sets, freezes: 0.into(), warm_up: WarmUp::new(runs, bytes as u64).into() }
    }

    pub fn get(&self, key: Key) -> Option<Value> {
        let set = self.set(key).lock();
        find(&set, key).map(|entry| Value::from_slice(&set[entry][HEADER_BYTES..]))
    }

    /// Takes a write of the frozen buffer.
    pub fn put(&self, key: Key, value: &[u8]) {
        let set = &mut *self.set(key).lock();
        let was_cached = find(set, key).map(|entry| set.drain(entry)).is_some();
        insert(set, if was_cached { 0 } else { boundary(set, PROBATION) }, key, value);
    }

    pub fn note_freeze(&self) {
        self.freezes.fetch_add(1, Ordering::SeqCst);
    }

    /// Adds what `look_up` finds for these keys, where there is room.
    pub fn offer(
        &self,
        keys: &[Key],
        look_up: impl FnOnce(&[Key]) -> Result<Vec<Value>, IndexError>,
    ) -> Result<(), IndexError> {
        let freezes = self.freezes.load(Ordering::SeqCst);
        for (&key, value) in keys.iter().zip(look_up(keys)?) {
            let set = &mut *self.set(key).lock();
            // A later write, or a removal, may have come and gone since. It would have been frozen first.
            let is_current = self.freezes.load(Ordering::SeqCst) == freezes;
            if is_current && set.len() + HEADER_BYTES + value.len() <= SET_BYTES && find(set, key).is_none() {
                insert(set, set.len(), key, &value);
            }
        }
        Ok(())
    }

    fn set(&self, key: Key) -> &Mutex<Vec<u8>> {
        &self.sets[(xxh3_64(&key.bits().to_le_bytes()) % self.sets.len() as u64) as usize]
    }
}

fn entries(set: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let entry = |start: usize| Some(start..start + HEADER_BYTES + usize::from(*set.get(start)?));
    std::iter::successors(entry(0), move |last| entry(last.end))
}

fn find(set: &[u8], key: Key) -> Option<Range<usize>> {
    entries(set).find(|entry| set[entry.start + 1..].first_chunk() == Some(&key.bits().to_le_bytes()))
}

/// The end of the last entry that is within `limit`.
fn boundary(set: &[u8], limit: usize) -> usize {
    entries(set).map(|entry| entry.end).take_while(|&end| end <= limit).last().unwrap_or(0)
}

/// Removals and large values are not kept.
fn insert(set: &mut Vec<u8>, place: usize, key: Key, value: &[u8]) {
    let Ok(len @ 1..) = u8::try_from(value.len()) else { return };
    set.truncate(boundary(set, SET_BYTES - HEADER_BYTES - value.len()));
    set.reserve_exact(SET_BYTES - set.len());
    [&[len][..], &key.bits().to_le_bytes(), value].into_iter().for_each(|part| set.extend_from_slice(part));
    set[place..].rotate_right(HEADER_BYTES + value.len());
}

/// The keys that a new cache starts with: those of the newest runs, which are the ones that were written last.
pub struct WarmUp {
    /// The ids of the runs that are left, oldest first. One that is merged meanwhile is passed over.
    runs: Vec<u64>,
    /// Where the last of them goes on.
    from: Key,
}

impl WarmUp {
    /// About 900 keys, which take 2 ms.
    const BYTES_AT_ONCE: u64 = 64 << 10;

    fn new(runs: &[Run], bytes: u64) -> Self {
        let mut room = Some(bytes);
        let newer = runs[..runs.len().saturating_sub(1)].iter().take_while(|run| {
            let left = room.and_then(|room| room.checked_sub(run.total().block_bytes));
            std::mem::replace(&mut room, left).is_some()
        });
        let mut runs = Vec::from_iter(newer.map(|run| run.id));
        runs.reverse();
        Self { runs, from: *Key::ALL.start() }
    }

    /// Empty at the end.
    pub fn next_keys(&mut self, runs: &[Run]) -> Result<Vec<Key>, IndexError> {
        let mut keys = Vec::new();
        while let Some(&id) = self.runs.last() {
            let run = runs.iter().find(|run| run.id == id);
            if let Some(run) = run
                && let Some(last) = run.key_after(self.from, Self::BYTES_AT_ONCE)?
            {
                let mut entries = merged(std::slice::from_ref(run), &(self.from..=last));
                while let Some((key, _)) = entries.next()? {
                    keys.push(key);
                }
                if let Some(next) = last.bits().checked_add(1) {
                    self.from = Key::from_bits(next);
                    break;
                }
            }
            self.runs.pop();
            self.from = *Key::ALL.start();
        }
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use bucketsync_disk::Dir;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Changes, Options, RowIndex, TableId};

    fn key(row: u32) -> Key {
        Key::record(TableId(1), 0, &[Some(&format!("row {row}"))])
    }

    fn open(directory: &tempfile::TempDir, cache_bytes: usize) -> Arc<RowIndex> {
        let options = Options { cache_bytes, uncached_keys: 0, has_threads: false, ..Options::default() };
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
        while index.fill_cache(|| true).unwrap() {}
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
                1..20 => _ = index.fill_cache(|| true).unwrap(),
                _ => index.flush().unwrap(),
            }
            let keys = Vec::from_iter((0..900).map(key));
            for (row, value) in (0..).zip(index.get_many(&keys).unwrap()) {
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
        let hot = HotRecords::new(0, &[]);
        let overtaken = |_: &[Key]| {
            hot.note_freeze();
            hot.put(key(1), &[]);
            Ok(vec![Value::from_slice(b"old")])
        };
        hot.offer(&[key(1)], overtaken).unwrap();
        assert_eq!(hot.get(key(1)), None);
    }
}
