//! The keys that a copy has seen, sorted in bounded memory.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_disk::{Extent, NamelessFile, NamelessFiles};
use bucketsync_row_index::{Key, RowIndex};
use itertools::{Either, Itertools};

/// 24 kB, which are read at once.
const BLOCK_KEYS: usize = if cfg!(test) { 3 } else { 1024 };

/// For a copy. An erasure waits for the copies that began before it, or restarts them, and must not fail a later one. So this is
/// not among the index's own nameless files, which an erasure closes.
pub fn scratch_file(index: &RowIndex) -> NamelessFile {
    NamelessFiles::new(index.directory().into()).create()
}

pub struct Seen {
    file: Arc<NamelessFile>,
    run_keys: usize,
    keys: Vec<Key>,
    runs: Vec<Arc<Run>>,
}

/// Sorted keys.
struct Run {
    file: Arc<NamelessFile>,
    blocks: Vec<Extent>,
    /// Of each block.
    last_keys: Vec<Key>,
}

impl Seen {
    pub fn new(file: NamelessFile, run_keys: usize) -> Self {
        Self { file: file.into(), run_keys, keys: Vec::new(), runs: Vec::new() }
    }

    pub fn has_room_for(&self, keys: usize) -> bool {
        self.keys.len() + keys <= self.run_keys
    }

    /// Blocks to write a run, unless it [has room](Self::has_room_for).
    pub fn extend(&mut self, keys: impl Iterator<Item = Key>) -> io::Result<()> {
        for key in keys {
            if self.keys.len() == self.run_keys {
                self.spill()?;
            }
            self.keys.push(key);
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        self.keys.sort_unstable();
        let last_keys = self.keys.chunks(BLOCK_KEYS).filter_map(|block| block.last().copied()).collect();
        let write = |block: &[Key]| {
            let words = block.iter().flat_map(|key| key.to_words()).map(u64::to_le_bytes).collect_vec();
            self.file.append(&[words.as_flattened()])
        };
        let blocks = self.keys.chunks(BLOCK_KEYS).map(write).try_collect()?;
        self.runs.push(Run { file: self.file.clone(), blocks, last_keys }.into());
        self.keys.clear();
        Ok(())
    }

    pub fn sort(mut self) -> Sorted {
        self.keys.sort_unstable();
        Sorted { keys: self.keys.into(), runs: self.runs }
    }
}

#[derive(Clone)]
pub struct Sorted {
    keys: Arc<Vec<Key>>,
    runs: Vec<Arc<Run>>,
}

impl Sorted {
    /// Cuts a range that has every key into at most this many, with about as many keys in each.
    pub fn split(&self, all: RangeInclusive<Key>, parts: usize) -> Vec<RangeInclusive<Key>> {
        let sample =
            self.runs.iter().flat_map(|run| &run.last_keys).chain(self.keys.iter().step_by(BLOCK_KEYS));
        let sample = sample.copied().sorted_unstable().collect_vec();
        let ends = (1..parts).filter_map(|part| sample.get(sample.len() * part / parts)).chain([all.end()]);
        let mut start = *all.start();
        let part = |&end: &Key| std::mem::replace(&mut start, end.checked_next().unwrap_or(end))..=end;
        ends.dedup().map(part).collect()
    }

    /// The keys in this range in order, repeats included. An error comes as soon as it is met, before any key that a full
    /// read might have had to precede. Nothing is read until the first is asked for.
    pub fn keys(&self, range: RangeInclusive<Key>) -> impl Iterator<Item = io::Result<Key>> + use<> {
        let (Self { keys, runs }, (first, last)) = (self.clone(), range.into_inner());
        let merged = std::iter::once_with(move || {
            let in_memory =
                (keys.partition_point(|&key| key < first)..keys.len()).map(move |nth| Ok(keys[nth]));
            let runs = runs.into_iter().map(|run| Either::Left(run.keys_from(first)));
            runs.chain([Either::Right(in_memory)])
                .kmerge_by(|a: &io::Result<Key>, b| a.as_ref().ok() < b.as_ref().ok())
        });
        merged.flatten().take_while(move |key| !key.as_ref().is_ok_and(|&key| key > last))
    }
}

impl Run {
    fn keys_from(self: Arc<Self>, first: Key) -> impl Iterator<Item = io::Result<Key>> {
        let blocks = self.last_keys.partition_point(|&key| key < first)..self.last_keys.len();
        blocks.map(move |block| self.read(block)).flatten_ok().filter_ok(move |&key| key >= first)
    }

    fn read(&self, block: usize) -> io::Result<Vec<Key>> {
        let bytes = self.file.read(self.blocks[block])?;
        let keys = bytes.as_chunks::<8>().0.as_chunks::<3>().0;
        Ok(keys.iter().map(|words| Key::from_words(words.map(u64::from_le_bytes))).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use bucketsync_row_index::TableId;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_damaged_run_gives_an_error_and_not_other_keys() {
        let directory = tempfile::tempdir().unwrap();
        let mut seen = Seen::new(NamelessFiles::new(directory.path().into()).create(), 10);
        seen.extend((0..30).map(|id| Key::record(TableId(1), 0, &[Some(&id.to_string())]))).unwrap();
        bucketsync_testkit::damage_nameless_files(directory.path(), 100);
        assert!(seen.sort().keys(Key::ALL).any(|key| key.is_err()));
    }

    #[test]
    fn a_copys_file_outlasts_an_erasures_rewrite_of_the_index() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let file = scratch_file(&index);
        let extent = file.append(&[b"keys"]).unwrap();
        index.rewrite().unwrap();
        assert_eq!(file.read(extent).unwrap(), b"keys");
    }

    proptest! {
        #[test]
        fn keys_come_back_sorted_however_many_runs_they_fill(ids: Vec<u8>, run_keys in 1..40usize) {
            let keys = ids.iter().map(|id| Key::record(TableId(1), 0, &[Some(&id.to_string())]));
            let mut seen = Seen::new(NamelessFiles::new(std::env::temp_dir()).create(), run_keys);
            seen.extend(keys.clone()).unwrap();
            let seen = seen.sort();
            for parts in [1, 2, 7] {
                let sorted = seen.split(Key::ALL, parts).into_iter().flat_map(|part| seen.keys(part)).map(Result::unwrap).collect_vec();
                prop_assert_eq!(sorted, keys.clone().sorted().collect_vec());
            }
        }
    }
}
