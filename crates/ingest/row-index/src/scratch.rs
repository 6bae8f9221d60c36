//! Maps for what a copy has to remember of each row, in bounded memory however many rows that is.
//!
//! A small map is a buffer. A large one overflows into an index of its own, in a directory beside the row index's files.
//! Nothing in it outlives the process.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_disk::Dir;
use itertools::{Either, Itertools};

use crate::block::Value;
use crate::error::IndexError;
use crate::options::Options;
use crate::{Buffer, Key, RowIndex};

const PREFIX: &str = "scratch-";

/// Where maps overflow to.
#[derive(Clone)]
pub struct ScratchSpace {
    dir: Dir,
    options: Options,
    next_number: Arc<AtomicU64>,
}

impl ScratchSpace {
    /// Removes what an earlier process has left.
    pub(crate) fn open(dir: Dir, options: Options) -> Result<Self, IndexError> {
        let left: Vec<u64> = dir.numbered(PREFIX)?;
        for number in &left {
            // A map that was dropped a moment ago may be removing it too.
            let name = format!("{PREFIX}{number}");
            dir.remove_dir(&name).or_else(|_| dir.remove_dir(&name))?;
        }
        let options = Options {
            buffer_bytes: options.scratch_bytes,
            cache_bytes: 0,
            trailer_bytes: options.trailer_bytes / 2,
            ..options
        };
        Ok(Self { dir, options, next_number: Arc::new(left.iter().max().map_or(0, |last| last + 1).into()) })
    }

    pub fn map(&self) -> ScratchMap {
        ScratchMap { space: self.clone(), recent: Buffer::default(), overflow: None, failure: None }
    }
}

/// As in the row index, an empty value stands for none. Once a write has failed, so does every read.
pub struct ScratchMap {
    space: ScratchSpace,
    recent: Buffer,
    /// An index, and the name of its directory.
    overflow: Option<(Arc<RowIndex>, String)>,
    failure: Option<IndexError>,
}

impl ScratchMap {
    pub fn put(&mut self, key: Key, value: &[u8]) {
        self.recent.put(key, value);
        if self.recent.bytes() >= self.space.options.scratch_bytes / 4 {
            self.spill();
        }
    }

    /// Gives the key what `change` makes of its value, unless that is `None`.
    pub fn update(&mut self, key: Key, change: impl FnOnce(&[u8]) -> Option<Vec<u8>>) {
        match self.get(key) {
            Ok(value) => change(&value).into_iter().for_each(|value| self.put(key, &value)),
            Err(error) => self.failure = Some(error),
        }
    }

    pub fn get(&self, key: Key) -> Result<Value, IndexError> {
        match (self.recent.get(key), self.overflow()?) {
            (None, Some(overflow)) => overflow.get(key),
            (value, _) => Ok(Value::from_slice(value.unwrap_or_default())),
        }
    }

    /// Whether each of these keys has a value.
    pub fn contains_each(&self, keys: &[Key]) -> Result<Vec<bool>, IndexError> {
        let older = self.overflow()?.map(|overflow| overflow.get_many(keys)).transpose()?;
        let value = |nth: usize| self.recent.get(keys[nth]).or(older.as_ref().map(|older| &*older[nth]));
        Ok((0..keys.len()).map(|nth| value(nth).is_some_and(|value| !value.is_empty())).collect())
    }

    /// Those of these keys that have a value at the call, in order.
    pub fn keys(
        &mut self,
        keys: RangeInclusive<Key>,
    ) -> Result<impl Iterator<Item = Result<Key, IndexError>> + use<>, IndexError> {
        if self.has_files() {
            self.spill();
        }
        Ok(match self.overflow()? {
            Some(overflow) => Either::Left(overflow.range(keys).map_ok(|(key, _)| key)),
            None => {
                let set = self.recent.sorted(&keys).into_iter().filter(|(_, value)| !value.is_empty());
                Either::Right(set.map(|(key, _)| Ok(key)).collect_vec().into_iter())
            }
        })
    }

    pub fn has_files(&self) -> bool {
        self.overflow.is_some()
    }

    fn overflow(&self) -> Result<Option<&RowIndex>, IndexError> {
        self.failure.clone().map_or(Ok(self.overflow.as_ref().map(|(index, _)| &**index)), Err)
    }

    fn spill(&mut self) {
        let block = std::mem::take(&mut self.recent).to_block(&Key::ALL);
        if self.failure.is_none() {
            self.failure = self.open_overflow().and_then(|it| it.apply(it.applied() + 1, &block)).err();
        }
    }

    fn open_overflow(&mut self) -> Result<&RowIndex, IndexError> {
        let ScratchSpace { dir, options, next_number } = &self.space;
        let overflow = match self.overflow.take() {
            Some(overflow) => overflow,
            None => {
                let name = format!("{PREFIX}{}", next_number.fetch_add(1, Ordering::Relaxed));
                let opened = RowIndex::open_in(dir.create_dir(&name)?, *options);
                (opened.inspect_err(|_| _ = dir.remove_dir(&name))?, name)
            }
        };
        Ok(&self.overflow.insert(overflow).0)
    }
}

impl Drop for ScratchMap {
    fn drop(&mut self) {
        let (Some((index, name)), dir) = (self.overflow.take(), self.space.dir.clone()) else { return };
        // It waits for the index's threads, and so for the disk. The next start removes whatever is left.
        let remove = move || {
            drop(index);
            _ = dir.remove_dir(&name);
        };
        match self.space.options.has_threads {
            true => _ = std::thread::Builder::new().name("index-scratch".into()).spawn(remove),
            false => remove(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn space(directory: &tempfile::TempDir, scratch_bytes: usize) -> ScratchSpace {
        let options = Options { scratch_bytes, has_threads: false, ..Options::default() };
        ScratchSpace::open(Dir::existing(directory), options).unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]
        #[test]
        fn it_holds_what_a_map_would_and_leaves_no_file(
            puts in prop::collection::vec((0..200u128, 0..3usize), 0..400),
            scratch_bytes in prop_oneof![Just(1000), Just(1 << 20)],
        ) {
            let directory = tempfile::tempdir().unwrap();
            let (mut map, mut model) = (space(&directory, scratch_bytes).map(), BTreeMap::new());
            for (key, len) in puts {
                map.put(Key::from_bits(key), &vec![1; len]);
                model.insert(Key::from_bits(key), vec![1; len]);
            }
            model.retain(|_, value| !value.is_empty());
            let keys = (0..200).map(Key::from_bits).collect_vec();
            for (key, is_set) in keys.iter().zip(map.contains_each(&keys).unwrap()) {
                prop_assert_eq!(is_set, model.contains_key(key));
                prop_assert_eq!(map.get(*key).unwrap().to_vec(), model.get(key).cloned().unwrap_or_default());
            }
            prop_assert!(map.keys(Key::ALL).unwrap().map(Result::unwrap).eq(model.into_keys()));
            drop(map);
            prop_assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        }
    }

    #[test]
    fn a_map_that_lost_a_write_answers_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let mut map = space(&directory, 0).map();
        std::fs::write(directory.path().join("scratch-0"), "not a directory").unwrap();
        map.put(Key::from_bits(1), &[1]);
        assert!(map.get(Key::from_bits(1)).is_err() && map.contains_each(&[]).is_err());
        assert!(map.keys(Key::ALL).is_err());
    }

    #[test]
    fn a_start_removes_the_maps_of_a_process_that_was_killed() {
        let directory = tempfile::tempdir().unwrap();
        let mut map = space(&directory, 0).map();
        map.put(Key::from_bits(1), &[1]);
        assert!(map.has_files());
        std::mem::forget(map);
        space(&directory, 0);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
