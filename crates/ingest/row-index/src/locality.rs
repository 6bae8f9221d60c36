//! Says where keys lie in the files, so that a caller can choose between one pass and a read for each key.

use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::error::IndexError;
use crate::{Key, RowIndex};

/// Keys are judged this many at a time, so that a few strays do not hide that the others are neighbours.
const GROUP_KEYS: usize = 64;

impl RowIndex {
    /// How much of the files lies around these keys. It errs by up to a megabyte for each run, and reads nothing.
    pub fn bytes_in(&self, keys: &RangeInclusive<Key>) -> u64 {
        let runs = self.tree.layers.read().runs.clone();
        let spans =
            runs.iter().flat_map(|run| run.within(keys)).map(|it| it.trailer.outline.blocks_around(keys));
        spans.map(|span| span.end - span.start).sum()
    }

    /// Cuts these keys into at most so many ranges, with about as much of the files in each. It reads nothing.
    pub fn split(&self, keys: &RangeInclusive<Key>, parts: usize) -> Vec<RangeInclusive<Key>> {
        let runs = self.tree.layers.read().runs.clone();
        let sample =
            runs.iter().flat_map(|run| run.within(keys)).flat_map(|it| &it.trailer.outline.last_keys);
        let sample = sample.filter(|key| keys.contains(key)).sorted_unstable().collect_vec();
        let ends = (1..parts).filter_map(|part| sample.get(sample.len() * part / parts).copied());
        let mut start = *keys.start();
        let part = |&end: &Key| std::mem::replace(&mut start, end.checked_next().unwrap_or(end))..=end;
        ends.chain([keys.end()]).dedup().map(part).collect()
    }

    /// How much of the files lies between the blocks of the range's ends. It reads any fences that are not in memory.
    pub fn bytes_between(&self, keys: &RangeInclusive<Key>) -> Result<u64, IndexError> {
        let (runs, mut bytes) = (self.tree.layers.read().runs.clone(), 0);
        for segment in runs.iter().flat_map(|run| run.within(keys)) {
            bytes +=
                segment.block_at(*keys.end())?.start.saturating_sub(segment.block_at(*keys.start())?.end);
        }
        Ok(bytes)
    }

    /// Has the disk start on the blocks that may hold any of these keys.
    pub fn prefetch(&self, keys: &RangeInclusive<Key>) -> Result<(), IndexError> {
        let runs = self.tree.layers.read().runs.clone();
        for segment in runs.iter().flat_map(|run| run.within(keys)) {
            segment.prefetch_span(segment.block_at(*keys.start())?.start..segment.block_at(*keys.end())?.end);
        }
        Ok(())
    }

    /// Those of these keys that may each cost a read, in order. The others have been [read ahead](Self::read_ahead), or have less than
    /// `gap_bytes` of the files between them on average.
    pub fn scattered(&self, mut keys: Vec<Key>, gap_bytes: u64) -> Result<Vec<Key>, IndexError> {
        let ahead = self.tree.layers.read().ahead.clone();
        if ahead.is_some_and(|ahead| ahead.has_most_of(&keys)) {
            return Ok(Vec::new());
        }
        keys.sort_unstable();
        let mut scattered = Vec::new();
        for group in keys.chunks(GROUP_KEYS) {
            let (span, most) =
                (group[0]..=group[group.len() - 1], gap_bytes.saturating_mul(group.len() as u64));
            // Keys that are far apart are told without their fences.
            if self.bytes_within(&span) >= most || self.bytes_between(&span)? >= most {
                scattered.extend(group);
            }
        }
        Ok(scattered)
    }

    /// A lower bound of [`Self::bytes_between`], which reads nothing.
    fn bytes_within(&self, keys: &RangeInclusive<Key>) -> u64 {
        let runs = self.tree.layers.read().runs.clone();
        runs.iter().flat_map(|run| run.within(keys)).map(|it| it.trailer.outline.bytes_within(keys)).sum()
    }
}
