//! Finds buckets in a run, with as few reads and bytes as the buckets that are wanted together allow.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_model::filter::Signature;
use smallvec::SmallVec;

use super::block::{Address, Block, Extent, PIECE_BYTES, Piece};
use super::files::{DataFile, Urgency};
use super::footer::{BlockRef, Index};
use super::head_index::Indexed;
use super::record::{BucketRecord, Header};
use super::segment::Segment;
use super::segment_writer::MOST_BLOCK_BYTES;
use crate::error::{At, Result};
use crate::head::Heads;
use crate::key::{Key, Seed};

/// On a cloud volume a read costs as much as 42 kB, so one goes on over this many pieces that nobody wants.
const MOST_SKIPPED_PIECES: usize = 4;
const MOST_WHOLE_BYTES: usize = MOST_BLOCK_BYTES / 4 * 5;

/// How to find a bucket in any run of one version.
pub struct Locator<'a> {
    pub key: Key,
    pub name: &'a [u8],
    name_hash: u64,
    signature: Signature,
    /// Whether the rest of its group is likely to be read next.
    wants_group: bool,
    /// A bit for each of the lane's newest runs, which is set once its filter has ruled the bucket out.
    ruled_out: u64,
}

impl<'a> Locator<'a> {
    /// `name` is packed.
    pub fn new(key: Key, name: &'a [u8], seed: Seed, wants_group: bool) -> Self {
        let name_hash = seed.hash(name);
        Self { key, name, name_hash, signature: Signature::of(name_hash), wants_group, ruled_out: 0 }
    }

    /// Asks the filter of the run at this depth, and keeps its answer.
    #[inline]
    pub fn sift(&mut self, depth: usize, segment: &Segment) {
        self.ruled_out |= u64::from(!segment.may_hold(self)).unbounded_shl(depth as u32);
    }

    pub fn is_ruled_out(&self, depth: usize) -> bool {
        self.ruled_out.unbounded_shr(depth as u32) & 1 == 1
    }

    /// Whether a block of this length is read whole, wherever in it the bucket is.
    fn wants_whole(&self, len: usize) -> bool {
        len <= PIECE_BYTES || self.wants_group && len <= MOST_WHOLE_BYTES
    }

    fn is_at_or_after(&self, piece: &Piece) -> bool {
        (piece.first_key, &*piece.first_name) <= (self.key, self.name)
    }
}

/// The blocks that one reader has searched. The next bucket of a group is in the same ones.
#[derive(Default)]
pub struct OpenBlocks {
    all: Vec<Opened>,
    /// For each of a lane's runs, the newest first: which was searched last.
    last: SmallVec<[u32; 12]>,
    bytes: usize,
}

/// Where a record is among some [`OpenBlocks`].
#[derive(Clone, Copy)]
pub struct Place {
    block: u32,
    record: u32,
}

struct Opened {
    file: Arc<DataFile>,
    address: Address,
    /// Those that the whole block would hold.
    keys: RangeInclusive<Key>,
    /// The first piece that was read, and the one after the last. `None` at an end of the block.
    bounds: [Option<Piece>; 2],
    block: Arc<Block>,
}

impl Opened {
    fn covers(&self, locator: &Locator) -> bool {
        let [first, next] = &self.bounds;
        self.keys.contains(&locator.key)
            && first.as_ref().is_none_or(|first| locator.is_at_or_after(first))
            && next.as_ref().is_none_or(|next| !locator.is_at_or_after(next))
    }
}

impl OpenBlocks {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Puts them all in the cache.
    pub fn keep(&self) {
        self.all.iter().for_each(|opened| opened.file.files.cache.keep(opened.address, opened.block.clone()));
    }

    #[inline]
    fn at(&self, place: Place) -> (&Opened, &[u8]) {
        let opened = &self.all[place.block as usize];
        (opened, opened.block.get(place.record as usize).expect("it was found there").1)
    }

    /// The record's heads, and whether it is whole.
    #[inline]
    pub fn heads(&self, place: Place) -> Result<(Heads, bool)> {
        let (Opened { file, .. }, encoded) = self.at(place);
        Header::heads_of(encoded).at(file.path())
    }

    pub fn records(&self, places: &[Place]) -> Result<Vec<BucketRecord>> {
        let mut records = Vec::with_capacity(places.len());
        for &place in places {
            let (Opened { file, block, .. }, encoded) = self.at(place);
            records.push(BucketRecord::decode(block.share(encoded), file)?);
        }
        Ok(records)
    }
}

/// A block, and where its pieces after the first begin.
struct Pieces<'a>(BlockRef, &'a [Piece]);

impl<'i> Pieces<'i> {
    fn new(index: &'i Index, number: usize) -> Self {
        let (block, all) = (index.blocks[number], &index.pieces);
        let later = &all[all.partition_point(|piece| piece.offset <= block.offset)..];
        // The block's length bounds their number.
        let later = &later[..later.len().min(block.len as usize / PIECE_BYTES)];
        Self(block, &later[..later.partition_point(|piece| piece.offset < block.end())])
    }

    fn bounds(&self, pieces: &RangeInclusive<usize>) -> [Option<&Piece>; 2] {
        [pieces.start().checked_sub(1).map(|at| &self.1[at]), self.1.get(*pieces.end())]
    }

    /// The piece that would hold the bucket.
    fn of(&self, locator: &Locator) -> usize {
        self.1.partition_point(|piece| locator.is_at_or_after(piece))
    }

    fn extent(&self, pieces: &RangeInclusive<usize>) -> Extent {
        let (block, whole, [first, next]) = (self.0, self.0.extent(), self.bounds(pieces));
        let offset = first.map_or(block.offset, |first| first.offset);
        Extent {
            offset,
            len: next.map_or(whole.len, |next| (next.offset - block.offset) as u32)
                - (offset - block.offset) as u32,
            first_key: first.map_or(block.first_key, |first| first.first_key),
            crcs: (first.map_or(0, |first| first.crc), next.map(|next| next.crc)),
        }
    }

    /// The pieces to read for `locator`, and for as many of the `upcoming` as come cheaply. `None` for all of them.
    fn choose<'a>(
        &self,
        locator: &Locator,
        upcoming: impl Iterator<Item = &'a Locator<'a>>,
    ) -> Option<RangeInclusive<usize>> {
        let (first, len) = (self.of(locator), self.0.len as usize);
        let mut chosen = first..=first;
        for next in upcoming.map(|next| self.of(next)) {
            let is_near = (*chosen.end()..=chosen.end() + MOST_SKIPPED_PIECES + 1).contains(&next);
            if !is_near || self.extent(&(first..=next)).len as usize > MOST_BLOCK_BYTES {
                break;
            }
            chosen = first..=next;
        }
        // Other readers can share a whole block in the cache.
        let is_most = 2 * self.extent(&chosen).len as usize >= len;
        (!is_most || len > MOST_WHOLE_BYTES).then_some(chosen)
    }
}

impl Segment {
    /// As far as is known with no read.
    #[inline]
    pub fn may_hold(&self, locator: &Locator) -> bool {
        self.matches_in_memory(locator.signature) != Some(false)
    }

    /// What is known of the bucket with no read.
    pub fn indexed(&self, locator: &Locator) -> Indexed {
        if !self.may_hold(locator) {
            return Indexed::Nothing;
        }
        self.heads.get().map_or(Indexed::Unknown, |heads| heads.get(locator.key, locator.name_hash))
    }

    /// `upcoming` is the locators that follow this one, in order. `depth` counts the lane's newer runs.
    #[inline]
    pub fn find(
        &self,
        locator: &Locator,
        upcoming: &[Locator],
        depth: usize,
        open: &mut OpenBlocks,
    ) -> Result<Option<Place>> {
        if !self.matches(locator.signature)? {
            return Ok(None);
        }
        let last = open.last.get(depth).and_then(|&last| open.all.get(last as usize));
        if !last.is_some_and(|last| Arc::ptr_eq(&last.file, &self.file) && last.covers(locator)) {
            let Some((opened, bytes)) = self.open_block(locator, upcoming)? else { return Ok(None) };
            open.last.resize(open.last.len().max(depth + 1), u32::MAX);
            (open.last[depth], open.bytes) = (open.all.len() as u32, open.bytes + bytes);
            open.all.push(opened);
        }
        let block = open.last[depth];
        let record = open.all[block as usize].block.find(locator.key, locator.name);
        Ok(record.map(|record| Place { block, record: record as u32 }))
    }

    /// The block that would hold the bucket, with its size.
    #[inline(never)]
    fn open_block(&self, locator: &Locator, upcoming: &[Locator]) -> Result<Option<(Opened, usize)>> {
        let Some(page) = self.page_of(locator.key) else { return Ok(None) };
        let index = self.index(page)?;
        let Some(number) = index.block_of(locator.key) else { return Ok(None) };
        let (file, blocks, cache) = (&self.file, &index.blocks, &self.file.files.cache);
        let next = blocks.get(number + 1).map(|next| &next.first_key).or(self.first_keys().get(page + 1));
        let end = next.map_or(u64::MAX, |next| next.0.saturating_sub(1));
        let (serial, keys, whole) =
            (file.serial, blocks[number].first_key..=Key(end), blocks[number].extent());
        let opened = |address: Address, keys, bounds, block| {
            Some((Opened { file: file.clone(), address, keys, bounds, block }, address.2 as usize))
        };
        let address = (serial, whole.offset, whole.len);
        if let Some(block) = cache.get(address) {
            return Ok(opened(address, keys, [None, None], block));
        }
        let upcoming = upcoming
            .iter()
            .take_while(|next| keys.contains(&next.key) && next.key.lane() == locator.key.lane());
        // Finding a block's pieces takes a dozen cache misses.
        let pieces = (!locator.wants_whole(whole.len as usize)).then(|| Pieces::new(&index, number));
        let chosen = pieces.and_then(|pieces| {
            let chosen = pieces.choose(locator, upcoming.filter(|next| self.may_hold(next)))?;
            Some((pieces.extent(&chosen), pieces.bounds(&chosen).map(|piece| piece.cloned())))
        });
        let (extent, bounds) = chosen.unwrap_or((whole, [None, None]));
        let load = || {
            let bytes = file.read(extent.offset, extent.len as usize, Urgency::Tablet)?;
            Block::decode(bytes, &extent).at(file.path())
        };
        let address = (serial, extent.offset, extent.len);
        Ok(opened(address, keys, bounds, cache.get_or_load(address, load)?))
    }
}
