//! A block: the records that one read fetches, and the cache of those read lately.
//!
//! ```text
//! (key less the one before | length | record)* | crc
//! ```
//!
//! A large block is indexed by [`Piece`], so that a reader who wants little of it reads little.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bytes::Bytes;
use foldhash::quality::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::record::name_of;
use crate::error::Result;
use crate::key::Key;

/// A piece ends at the first new key past this size, and at twice this size in any case.
pub(super) const PIECE_BYTES: usize = 8 << 10;

/// Where a part of a block begins that can be read and checked by itself. A block's first piece has none of these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub first_key: Key,
    /// Empty unless the piece before it ends with the same key.
    pub first_name: Box<[u8]>,
    /// In the file.
    pub offset: u64,
    /// Of the block up to here.
    pub crc: u32,
}

/// Adjoining pieces of one block.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
    pub first_key: Key,
    /// Of the block up to its start, and up to its end. One that ends the block ends with its CRC.
    pub crcs: (u32, Option<u32>),
}

fn continue_crc(before: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(before);
    hasher.update(bytes);
    hasher.finalize()
}

#[derive(Default)]
pub struct BlockBuilder {
    bytes: Vec<u8>,
    last_key: Key,
    /// Their offsets count from the start of the block.
    pieces: Vec<Piece>,
}

impl BlockBuilder {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// `name` is the record's.
    pub fn add(&mut self, key: Key, name: &[u8], record: &[u8]) {
        let is_new_key = key != self.last_key;
        if self.open_piece().1.len() >= if is_new_key { PIECE_BYTES } else { 2 * PIECE_BYTES } {
            let first_name = if is_new_key { Box::default() } else { name.into() };
            self.pieces.push(Piece {
                first_key: key,
                first_name,
                offset: self.len() as u64,
                crc: self.crc(),
            });
        }
        put_varint(&mut self.bytes, key.0 - std::mem::replace(&mut self.last_key, key).0);
        put_bytes(&mut self.bytes, record);
    }

    /// With the CRC of what comes before it.
    fn open_piece(&self) -> (u32, &[u8]) {
        self.pieces.last().map_or((0, &self.bytes), |last| (last.crc, &self.bytes[last.offset as usize..]))
    }

    fn crc(&self) -> u32 {
        let (before, bytes) = self.open_piece();
        continue_crc(before, bytes)
    }

    /// Moves the block, which will lie at `offset`, to `out` and its pieces to `pieces`, and begins the next.
    pub fn finish(&mut self, offset: u64, out: &mut Vec<u8>, pieces: &mut Vec<Piece>) {
        out.extend_from_slice(&self.bytes);
        out.extend_from_slice(&self.crc().to_le_bytes());
        pieces.extend(self.pieces.drain(..).map(|piece| Piece { offset: offset + piece.offset, ..piece }));
        self.bytes.clear();
        self.last_key = Key(0);
    }
}

/// The records of an [`Extent`].
#[derive(Debug, Default)]
pub struct Block {
    bytes: Bytes,
    /// Each record's key and place, in order of key and then of name.
    records: Vec<(Key, Range<u32>)>,
}

impl Block {
    pub fn decode(bytes: Bytes, extent: &Extent) -> Result<Self, Malformed> {
        let (body, crc) = match (extent.crcs.1, bytes.split_last_chunk()) {
            (Some(crc), _) => (&bytes[..], crc),
            (None, Some((body, crc))) => (body, u32::from_le_bytes(*crc)),
            (None, None) => return Err(Malformed("a block is cut short")),
        };
        if continue_crc(extent.crcs.0, body) != crc {
            return Err(Malformed("a block fails its CRC"));
        }
        let (mut reader, mut key) = (Reader(body), extent.first_key);
        let mut records = Vec::with_capacity(body.len() / 192);
        while !reader.is_empty() {
            let distance = reader.varint()?;
            if !records.is_empty() {
                key.0 = key.0.checked_add(distance).ok_or(Malformed("a key is too large"))?;
            }
            let len = reader.bytes()?.len() as u32;
            let end = (body.len() - reader.0.len()) as u32;
            records.push((key, end - len..end));
        }
        Ok(Self { bytes, records })
    }

    pub fn get(&self, index: usize) -> Option<(Key, &[u8])> {
        self.records.get(index).map(|(key, place)| (*key, self.record(place)))
    }

    fn record(&self, place: &Range<u32>) -> &[u8] {
        &self.bytes[place.start as usize..place.end as usize]
    }

    pub fn share(&self, record: &[u8]) -> Bytes {
        self.bytes.slice_ref(record)
    }

    /// The index of the first record at or after `key`.
    pub fn seek(&self, key: Key) -> usize {
        self.records.partition_point(|(other, _)| *other < key)
    }

    /// The index of a bucket's record.
    pub fn find(&self, key: Key, name: &[u8]) -> Option<usize> {
        let name_at = |place: &Range<u32>| name_of(self.record(place)).unwrap_or_default();
        // Few buckets share a key, and a search by key alone has no branch and reads no record.
        let first = self.seek(key);
        let (_, place) = self.records.get(first).filter(|(other, _)| *other == key)?;
        if name_at(place) == name {
            return Some(first);
        }
        let by_key_and_name =
            |(other, place): &(Key, _)| other.cmp(&key).then_with(|| name_at(place).cmp(name));
        Some(first + self.records[first..].binary_search_by(by_key_and_name).ok()?)
    }
}

/// A file's serial number, and the offset and length of an extent in it.
pub type Address = (u64, u64, u32);

#[derive(Clone)]
struct Size;

impl Weighter<Address, Arc<Block>> for Size {
    fn weight(&self, _: &Address, block: &Arc<Block>) -> u64 {
        (block.bytes.len() + block.records.capacity() * size_of::<(Key, Range<u32>)>() + 128) as u64
    }
}

/// A block counts as wanted again if fewer than about this many others were read meanwhile.
const RECENT_BLOCKS: usize = 512;

/// Lets the readers of a popular block share one read and one check of it. What is read again later is the page cache's
/// business.
///
/// Most blocks have one reader, so a block is kept only from its second read on. The next block then gets the same memory,
/// which is still in the processor's cache.
pub struct BlockCache {
    kept: Cache<Address, Arc<Block>, Size, foldhash::fast::RandomState>,
    /// Hashes of the addresses that were read lately.
    recent: Box<[AtomicU64]>,
}

impl BlockCache {
    pub fn new(bytes: u64) -> Self {
        let mut options = quick_cache::OptionsBuilder::new();
        // Many blocks are wanted for a few milliseconds and never again, so the cold share must hold those of all the
        // downloads in progress.
        options
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes >> 14) as usize + 1)
            .shards(4)
            .hot_allocation(0.3);
        let options = options.build().expect("the options are complete");
        let kept = Cache::with_options(options, Size, Default::default(), Default::default());
        Self { kept, recent: (0..RECENT_BLOCKS).map(|_| 0.into()).collect() }
    }

    pub fn bytes(&self) -> u64 {
        self.kept.weight()
    }

    pub fn get(&self, address: Address) -> Option<Arc<Block>> {
        self.kept.get(&address)
    }

    pub fn keep(&self, address: Address, block: Arc<Block>) {
        self.kept.insert(address, block);
    }

    /// Readers that want a popular block at once wait for one `load`.
    pub fn get_or_load(&self, address: Address, load: impl FnOnce() -> Result<Block>) -> Result<Arc<Block>> {
        let hash = FixedState::default().hash_one(address);
        if self.recent[hash as usize % RECENT_BLOCKS].swap(hash, Relaxed) == hash {
            return self.kept.get_or_insert_with(&address, || load().map(Arc::new));
        }
        self.get(address).map_or_else(|| load().map(Arc::new), Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_kept_from_its_second_read_on() {
        let (cache, mut loads) = (BlockCache::new(1 << 20), 0);
        let kept = [(); 4].map(|()| {
            let load = || {
                loads += 1;
                Ok(Block::default())
            };
            cache.get_or_load((1, 2, 3), load).unwrap();
            cache.bytes() > 0
        });
        assert_eq!((kept, loads), ([false, true, true, true], 2));
    }
}
