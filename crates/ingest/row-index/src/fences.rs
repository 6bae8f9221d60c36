//! Which block of a segment may hold a key. Each block has a *fence*: its last key, and where it ends.
//!
//! Each step of a binary search through them would miss the processor's cache. But most keys are spread evenly
//! over a page. So a search finds its page, and then guesses from the key's value, which is seldom wrong by more than
//! a cache line.

use std::ops::{Range, RangeInclusive};

use bucketsync_disk::paged::{Page, Span};
use bucketsync_model::codec::{Malformed, Reader, put_varint};

use super::block::Entries;
use super::cache::CHUNK_BLOCKS;
use crate::key::Key;

/// A page takes about 3 kB in the file, and no chunk lies across two.
pub const PAGE_FENCES: usize = 4 * CHUNK_BLOCKS;
/// A guess that is wrong by more blocks than this is followed by a binary search.
const NEAR: usize = 2;

#[derive(Clone, Copy)]
struct Fence {
    key: Key,
    end: u64,
}

/// Where the pages are. In the file, all fences together are one block.
#[derive(Default)]
pub struct FencesOutline {
    /// How many there are.
    pub len: usize,
    /// Of each page.
    pub last_keys: Vec<Key>,
    /// Each page, and the end of its last block.
    pages: Vec<(Span, u64)>,
}

impl FencesOutline {
    /// Cuts the block of fences that lies at `offset` into pages.
    pub fn of_block(block: &[u8], offset: u64) -> Result<Self, Malformed> {
        let (mut outline, mut entries) = (Self::default(), Entries::new(block)?);
        let mut start = entries.position();
        while let Some(key) = entries.advance()? {
            outline.len += 1;
            let end = entries.position();
            if outline.len.is_multiple_of(PAGE_FENCES) || end == block.len() {
                let span = Span::of(&block[start..end], offset + start as u64);
                outline.pages.push((span, Reader(entries.value()).varint()?));
                outline.last_keys.push(key);
                start = end;
            }
        }
        Ok(outline)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len as u64);
        for (key, (span, end)) in self.last_keys.iter().zip(&self.pages) {
            out.extend_from_slice(&key.to_bytes());
            span.encode(out);
            put_varint(out, *end);
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut outline = Self { len: reader.varint32()? as usize, ..Self::default() };
        for _ in 0..outline.len.div_ceil(PAGE_FENCES) {
            outline.last_keys.push(Key::read(reader)?);
            outline.pages.push((Span::decode(reader)?, reader.varint()?));
        }
        Ok(outline)
    }

    pub fn span(&self, page: usize) -> Span {
        self.pages[page].0
    }

    /// The number of pages, if the key is past the last.
    pub fn page_of(&self, key: Key) -> usize {
        self.last_keys.partition_point(|&last| last < key)
    }

    /// The pages that may lead to any of `keys`.
    pub fn pages_of(&self, keys: &RangeInclusive<Key>) -> Range<usize> {
        self.page_of(*keys.start())..self.pages.len().min(self.page_of(*keys.end()) + 1)
    }

    /// Where those pages' blocks are.
    pub fn blocks_around(&self, keys: &RangeInclusive<Key>) -> Range<u64> {
        let start = |page: usize| page.checked_sub(1).map_or(0, |before| self.pages[before].1);
        start(self.pages_of(keys).start)..start(self.pages_of(keys).end)
    }

    /// How much is in those of the pages that have no other keys.
    pub fn bytes_within(&self, keys: &RangeInclusive<Key>) -> u64 {
        let Range { start, end } = self.pages_of(keys);
        if end > start + 2 { self.pages[end - 2].1 - self.pages[start].1 } else { 0 }
    }

    pub fn decode_page(&self, page: usize, bytes: &[u8]) -> Result<Fences, Malformed> {
        let before = |page: usize| (self.last_keys[page], self.pages[page].1);
        let (below, start) = page.checked_sub(1).map_or((*Key::ALL.start(), 0), before);
        let (mut entries, mut fences) = (Entries::after(below, bytes), Vec::with_capacity(PAGE_FENCES));
        while let Some(key) = entries.advance()? {
            let end = Reader(entries.value()).varint()?;
            fences.push(Fence { key, end });
        }
        match (fences.first().map(|it| it.key), fences.last().map(|it| it.key)) {
            (Some(first), Some(last)) if last == self.last_keys[page] => {
                Ok(Fences { first_block: page * PAGE_FENCES, start, keys: [first, last], all: fences.into() })
            }
            _ => Err(Malformed("a page of fences that its outline does not describe")),
        }
    }
}

/// One page. It numbers blocks as its segment does.
#[derive(Clone)]
pub struct Fences {
    first_block: usize,
    /// Where that starts.
    start: u64,
    /// Of its first and last fence.
    keys: [Key; 2],
    all: Box<[Fence]>,
}

impl Page for Fences {
    fn bytes(&self) -> usize {
        size_of_val(&*self.all)
    }
}

impl Fences {
    pub fn blocks(&self) -> Range<usize> {
        self.first_block..self.first_block + self.all.len()
    }

    pub fn last_key(&self, block: usize) -> Key {
        self.all[block - self.first_block].key
    }

    /// Where those of these blocks are that it has.
    pub fn span(&self, blocks: Range<usize>) -> Range<u64> {
        let start = |block: usize| {
            let before = (block - self.first_block).min(self.all.len()).checked_sub(1);
            before.map_or(self.start, |before| self.all[before].end)
        };
        start(blocks.start)..start(blocks.end)
    }

    /// The first block whose last key is not below `key`, or else the last.
    pub fn block_of(&self, key: Key) -> usize {
        self.first_block + self.all.partition_point(|fence| fence.key < key).min(self.all.len() - 1)
    }

    /// A block near the key's. It reads no fence.
    pub fn guess(&self, key: Key) -> usize {
        let [first, last, key] =
            [self.keys[0], self.keys[1], key.clamp(self.keys[0], self.keys[1])].map(Key::to_words);
        // The two highest words in which they may differ.
        let skipped = usize::from(first[0] == last[0]);
        let [first, last, key] =
            [first, last, key].map(|it| u128::from(it[skipped]) << 64 | u128::from(it[skipped + 1]));
        let (offset, width) = (key - first, last - first);
        // Only the highest bits count, so that the product fits a word.
        let shift = 96u32.saturating_sub(width.leading_zeros());
        let nth = (offset >> shift) as u64 * self.all.len() as u64 / ((width >> shift) as u64 + 1);
        self.first_block + nth as usize
    }

    /// Loads the fences around a guess. The loads for many guesses overlap.
    pub fn warm(&self, guess: usize) -> u64 {
        let nth = guess - self.first_block;
        self.all[nth.saturating_sub(2)].end ^ self.all[(nth + 1).min(self.all.len() - 1)].end
    }

    /// As [`Fences::block_of`], for a key of this page.
    pub fn block_near(&self, key: Key, guess: usize) -> usize {
        let nth = guess - self.first_block;
        let (start, end) = (nth.saturating_sub(NEAR), (nth + NEAR).min(self.all.len() - 1));
        if start > 0 && self.all[start - 1].key >= key || self.all[end].key < key {
            return self.block_of(key);
        }
        self.first_block + start + self.all[start..end].iter().take_while(|fence| fence.key < key).count()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::block::Builder;

    fn any_key() -> impl Strategy<Value = Key> {
        let bits = prop_oneof![0..3000u128, 0..1u128 << 97, 0..1u128 << 126];
        let sort_key = prop_oneof![Just(0), 0..9u64, any::<u64>(), Just(u64::MAX)];
        (bits, sort_key).prop_map(|(bits, sort_key)| Key::from_bits(bits).with_sort_key(sort_key))
    }

    proptest! {
        #[test]
        fn a_guess_leads_where_a_binary_search_does(
            keys in prop::collection::btree_set(any_key(), 0..900),
            others in prop::collection::vec(prop_oneof![any_key(), Just(*Key::ALL.end())], 50),
        ) {
            let (mut block, mut encoded) = (Builder::default(), Vec::new());
            for (&key, end) in keys.iter().zip(1..) {
                let mut value = Vec::new();
                put_varint(&mut value, end);
                block.put(key, &value);
            }
            FencesOutline::of_block(block.bytes(), 0).unwrap().encode(&mut encoded);
            let outline = FencesOutline::decode(&mut Reader(&encoded)).unwrap();
            for &key in keys.iter().chain(&others) {
                let (page, expected) = (outline.page_of(key), keys.range(..key).count());
                prop_assert_eq!(page == outline.last_keys.len(), expected == keys.len());
                if expected < keys.len() {
                    let Span { offset, len, .. } = outline.span(page);
                    let fences = outline.decode_page(page, &block.bytes()[offset as usize..][..len as usize]).unwrap();
                    prop_assert_eq!([fences.block_of(key), fences.block_near(key, fences.guess(key))], [expected; 2]);
                    prop_assert_eq!(fences.span(expected..expected + 1), expected as u64..expected as u64 + 1);
                }
            }
        }
    }
}
