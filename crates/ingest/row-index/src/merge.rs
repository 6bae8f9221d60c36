//! Reads several layers as one, and chooses which runs to rewrite as one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::RangeInclusive;

use bucketsync_model::codec::Malformed;

use super::block::Entries;
use super::manifest::Listing;
use crate::error::IndexError;
use crate::key::Key;

/// A run is merged with all newer ones once they weigh this many times as much. Higher writes less, and leaves more
/// filters to probe.
const GROWTH: u64 = 3;
/// The same for new keys, as in a first copy. Merging those frees nothing.
const GROWTH_BY_NEW_KEYS: u64 = 7;
/// About 50 million rows. Each run adds a probe to a lookup, and a buffer to a merge.
pub const MOST_UNMERGED_RUNS: usize = 160;
/// Runs below this count as this, so that many small ones do not pile up.
const LEAST_WEIGHT: u64 = 1 << 20;
/// A removal is small, but frees about this much further down.
const REMOVAL_WEIGHT: u64 = 48;

/// One layer's blocks, in key order.
pub type Blocks = Box<dyn Iterator<Item = Result<Block, IndexError>> + Send>;
type ReadBlock = Box<dyn FnOnce() -> Result<Entries<Vec<u8>>, IndexError> + Send>;

pub enum Block {
    Read(Entries<Vec<u8>>),
    /// One large value. It is read when its key's turn comes, so that a merge does not hold one for each run.
    Large(Key, ReadBlock),
}

struct Cursor {
    blocks: Blocks,
    entries: Entries<Vec<u8>>,
    unread: Option<(Key, ReadBlock)>,
}

impl Cursor {
    fn advance(&mut self) -> Result<Option<Key>, IndexError> {
        // A scrub checks the values that are hidden too.
        self.read_large()?;
        loop {
            if let Some(key) = self.entries.advance()? {
                return Ok(Some(key));
            }
            self.entries = Entries::default();
            match self.blocks.next().transpose()? {
                None => return Ok(None),
                Some(Block::Read(entries)) => self.entries = entries,
                Some(Block::Large(key, read)) => return Ok(Some(self.unread.insert((key, read)).0)),
            }
        }
    }

    #[inline]
    fn read_large(&mut self) -> Result<(), IndexError> {
        if let Some((key, read)) = self.unread.take() {
            self.entries = read()?;
            if self.entries.advance()? != Some(key) {
                return Err(Malformed("a block that its fence does not describe").into());
            }
        }
        Ok(())
    }
}

/// Each key's newest value, in key order, removals included.
pub struct Merged {
    /// Newest first.
    cursors: Vec<Cursor>,
    /// The key that each cursor is at, with the cursor's place. A key is `None` before the start.
    heads: BinaryHeap<Reverse<(Option<Key>, usize)>>,
    last: Option<Key>,
}

impl Merged {
    pub fn new(newest_first: impl IntoIterator<Item = Blocks>) -> Self {
        let cursor = |blocks| Cursor { blocks, entries: Entries::default(), unread: None };
        let cursors: Vec<_> = newest_first.into_iter().map(cursor).collect();
        Self { heads: (0..cursors.len()).map(|layer| Reverse((None, layer))).collect(), cursors, last: None }
    }

    pub fn next(&mut self) -> Result<Option<(Key, &[u8])>, IndexError> {
        while let Some(mut head) = self.heads.peek_mut() {
            let Reverse((key, layer)) = *head;
            if key != self.last {
                self.last = key;
                self.cursors[layer].read_large()?;
                return Ok(key.map(|key| (key, self.cursors[layer].entries.value())));
            }
            match self.cursors[layer].advance()? {
                None => _ = PeekMut::pop(head),
                next => *head = Reverse((next, layer)),
            }
        }
        Ok(None)
    }

    /// Visits the next of `keys`.
    pub fn next_in<T>(
        &mut self,
        keys: &RangeInclusive<Key>,
        visit: impl FnOnce(Key, &[u8]) -> T,
    ) -> Result<Option<T>, IndexError> {
        while let Some((key, value)) = self.next()?.filter(|(key, _)| key <= keys.end()) {
            if key >= *keys.start() {
                return Ok(Some(visit(key, value)));
            }
        }
        Ok(None)
    }
}

/// Whether merges can wait after a buffer like this, as during a first copy: its keys replace nothing, and few lookups
/// have to pass the runs' filters. The index is then written once during the copy, and once after it.
pub fn can_wait(newest: &Listing, lookups: u64, runs: usize) -> bool {
    is_mostly_new(newest) && lookups * 4 < newest.keys && runs < MOST_UNMERGED_RUNS
}

pub fn is_mostly_new(run: &Listing) -> bool {
    run.new_keys * 4 > run.keys * 3
}

/// How many of these runs, counted from the newest, are due to be merged. `includes_oldest` says that nothing lies under
/// them. The oldest is due sooner, which keeps the files within about one and a half times the live records.
pub fn due(newest_first: &[Listing], includes_oldest: bool) -> usize {
    let (mut newer, mut replacing, mut count) = (0, 0, 0);
    for (place, run) in newest_first.iter().enumerate() {
        let weight = (run.block_bytes + run.removals * REMOVAL_WEIGHT).max(LEAST_WEIGHT);
        let is_oldest = includes_oldest && place + 1 == newest_first.len();
        let limit = if is_oldest { weight / 2 } else { weight * GROWTH };
        if replacing >= limit || newer >= weight * GROWTH_BY_NEW_KEYS {
            count = place + 1;
        }
        newer += weight;
        replacing += weight - run.block_bytes / run.keys.max(1) * run.new_keys.min(run.keys);
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_value_is_read_only_at_its_turn_and_also_if_it_is_hidden() {
        let (sender, reads) = std::sync::mpsc::channel();
        let layer = |keys: [u128; 2], value: u8| {
            let sender = sender.clone();
            Box::new(keys.into_iter().map(move |number| {
                let (key, sender, mut block) =
                    (Key::from_bits(number), sender.clone(), crate::Changes::default());
                block.put(key, &[value]);
                let read = move || {
                    sender.send(number).unwrap();
                    Ok(Entries::new(block.finish())?)
                };
                Ok(Block::Large(key, Box::new(read)))
            })) as Blocks
        };
        let mut merged = Merged::new([layer([1, 2], 10), layer([2, 3], 20)]);
        for (key, value, read) in [(1, 10, &[1][..]), (2, 10, &[2]), (3, 20, &[2, 3])] {
            assert_eq!(merged.next().unwrap(), Some((Key::from_bits(key), &[value][..])));
            assert_eq!(Vec::from_iter(reads.try_iter()), read);
        }
        assert_eq!(merged.next().unwrap(), None);
    }

    #[test]
    fn runs_stay_few_and_each_byte_is_rewritten_a_few_times() {
        let (mut runs, mut written, mut most_runs) = (Vec::new(), 0, 0);
        let run = |block_bytes| Listing { block_bytes, ..Listing::default() };
        for _ in 0..10_000 {
            runs.insert(0, run(10 << 20));
            written += 10 << 20;
            let merged: u64 = runs.drain(..due(&runs, true)).map(|run| run.block_bytes).sum();
            runs.splice(..0, (merged > 0).then(|| run(merged)));
            (written, most_runs) = (written + merged, most_runs.max(runs.len()));
        }
        assert!(most_runs <= 20, "{most_runs} runs");
        assert!(written < 10 * 10_000 * (10 << 20), "{written} bytes");
    }

    #[test]
    fn a_first_copy_is_rewritten_less_than_the_same_weight_of_updates() {
        let times_written = |is_new: bool| {
            let (mut runs, mut written) = (Vec::new(), 0);
            let run = |keys| Listing {
                keys,
                new_keys: keys * u64::from(is_new),
                block_bytes: 64 * keys,
                ..Listing::default()
            };
            for _ in 0..130 {
                runs.insert(0, run(175_000));
                let merged: u64 = runs.drain(..due(&runs, true)).map(|run| run.keys).sum();
                runs.splice(..0, (merged > 0).then(|| run(merged)));
                written += 175_000 + merged;
                assert!(runs.len() <= 16);
            }
            written as f64 / (130.0 * 175_000.0)
        };
        let (copy, updates) = (times_written(true), times_written(false));
        println!("{copy:.1} times against {updates:.1}");
        assert!(copy < 3.0 && updates > 4.0);
    }
}
