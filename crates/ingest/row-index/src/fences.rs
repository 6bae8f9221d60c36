//! Which block of a run may hold a key.
//!
//! A large run's fences take tens of megabytes, and each step of a binary search through them misses the processor's
//! cache. But most keys are hashes, and the rest are mostly consecutive. So a search goes through one fence in
//! [`GROUP`], and then guesses from the key's value, which is seldom wrong by more than a cache line.

use std::ops::Range;

use bucketsync_model::codec::{Malformed, Reader, put_varint};

use super::block::{Builder, Entries};
use crate::key::Key;

const GROUP: usize = 128;

/// The last key of a block, and where the block ends. The key is in halves, so that the whole takes 24 bytes and not 32.
#[derive(Clone, Copy)]
struct Fence {
    key: [u64; 2],
    end: u64,
}

impl Fence {
    fn key(&self) -> Key {
        Key::from_bits(u128::from(self.key[0]) << 64 | u128::from(self.key[1]))
    }
}

#[derive(Default)]
pub struct Fences {
    all: Vec<Fence>,
    /// The last key of each whole group.
    groups: Vec<Key>,
}

/// One key of a batch.
pub struct BlockSearch {
    key: Key,
    /// The number of blocks, if the key is past the last.
    pub block: usize,
}

impl BlockSearch {
    pub fn new(key: Key) -> Self {
        Self { key, block: 0 }
    }
}

impl Fences {
    pub fn push(&mut self, last_key: Key, end: u64) {
        self.all.push(Fence { key: [(last_key.bits() >> 64) as u64, last_key.bits() as u64], end });
        if self.all.len().is_multiple_of(GROUP) {
            self.groups.push(last_key);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.all.shrink_to_fit();
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut fences, mut entries) = (Self::default(), Entries::new(bytes)?);
        while let Some(key) = entries.advance()? {
            fences.push(key, Reader(entries.value()).varint()?);
        }
        fences.shrink_to_fit();
        Ok(fences)
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut block, mut end) = (Builder::default(), Vec::new());
        for fence in &self.all {
            end.clear();
            put_varint(&mut end, fence.end);
            block.put(fence.key(), &end);
        }
        block.finish()
    }

    /// How many blocks there are.
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn last_key(&self, block: usize) -> Key {
        self.all[block].key()
    }

    /// Where a block starts, or where the one before it ends.
    fn start(&self, block: usize) -> u64 {
        block.checked_sub(1).map_or(0, |before| self.all[before].end)
    }

    /// Where those of these blocks are that exist.
    pub fn span(&self, blocks: Range<usize>) -> Range<u64> {
        self.start(blocks.start.min(self.len()))..self.start(blocks.end.min(self.len()))
    }

    /// The first block whose last key is not below `key`, or the number of blocks.
    pub fn block_of(&self, key: Key) -> usize {
        self.all.partition_point(|fence| fence.key() < key)
    }

    /// Finds each key's block. Each step is done for all of them before the next, so that their cache misses overlap.
    pub fn search(&self, searches: &mut [BlockSearch]) {
        let mut len = self.groups.len() + 1;
        while len > 1 {
            for BlockSearch { key, block: group } in &mut *searches {
                *group += len / 2 * usize::from(self.groups[*group + len / 2 - 1] < *key);
            }
            len -= len / 2;
        }
        searches.iter_mut().for_each(|search| search.block = self.guess(search.key, search.block));
        let around = searches.iter().flat_map(|search| [search.block.saturating_sub(2), search.block + 1]);
        std::hint::black_box(
            around.filter_map(|block| self.all.get(block)).fold(0, |sum, fence| sum ^ fence.end),
        );
        for BlockSearch { key, block } in searches {
            *block -= self.all[..*block].iter().rev().take_while(|fence| fence.key() >= *key).count();
            *block += self.all[*block..].iter().take_while(|fence| fence.key() < *key).count();
        }
    }

    /// A block of the key's group.
    fn guess(&self, key: Key, group: usize) -> usize {
        let first = group * GROUP;
        let Some(&[below, last]) =
            group.checked_sub(1).and_then(|before| self.groups[before..].first_chunk())
        else {
            let fences = &self.all[first..self.all.len().min(first + GROUP)];
            return first + fences.partition_point(|fence| fence.key() < key);
        };
        let (offset, width) = (key.bits() - below.bits(), last.bits() - below.bits());
        // Only the highest bits count, so that the sum fits a word.
        let shift = 96u32.saturating_sub(width.leading_zeros());
        first + ((offset >> shift) as u64 * GROUP as u64 / ((width >> shift) as u64 + 1)) as usize
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_batch_finds_what_a_binary_search_does(
            keys in prop::collection::btree_set(prop_oneof![0..3000u128, any::<u128>()], 0..900),
            others in prop::collection::vec(prop_oneof![0..3000u128, any::<u128>(), Just(u128::MAX)], 50),
        ) {
            let mut fences = Fences::default();
            keys.iter().zip(1..).for_each(|(&key, end)| fences.push(Key::from_bits(key), end));
            let fences = Fences::decode(&fences.encode()).unwrap();
            let mut searches = Vec::from_iter(keys.iter().chain(&others).map(|&key| BlockSearch::new(Key::from_bits(key))));
            fences.search(&mut searches);
            for BlockSearch { key, block } in searches {
                prop_assert_eq!(block, keys.range(..key.bits()).count());
                prop_assert_eq!(fences.span(block..block + 1), block as u64..keys.len().min(block + 1) as u64);
            }
        }
    }
}
