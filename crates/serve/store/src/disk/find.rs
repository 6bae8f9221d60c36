//! Finds buckets in a run, with as few reads and bytes as the buckets that are wanted together allow.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_model::filter::Signature;
use smallvec::SmallVec;

use super::block::{Block, Extent, PIECE_BYTES, Piece};
use super::files::Urgency;
use super::footer::{BlockRef, Index};
use super::head_index::Indexed;
use super::record::BucketRecord;
use super::segment::Segment;
use super::segment_writer::MOST_BLOCK_BYTES;
use crate::error::{At, Result};
use crate::key::{Key, Seed};

/// On a cloud volume a read costs as much as 42 kB, so one goes on over this many pieces that nobody wants.
const MOST_SKIPPED_PIECES: usize = 4;
const MOST_WHOLE_BYTES: usize = MOST_BLOCK_BYTES / 4 * 5;

/// How to find a bucket in any run of one version.
pub struct Probe<'a> {
    pub key: Key,
    pub name: &'a [u8],
    name_hash: u64,
    signature: Signature,
    /// Whether the rest of its group is likely to be read next.
    wants_group: bool,
}

impl<'a> Probe<'a> {
    /// `name` is packed.
    pub fn new(key: Key, name: &'a [u8], seed: Seed, wants_group: bool) -> Self {
        let name_hash = seed.hash(name);
        Self { key, name, name_hash, signature: Signature::of(name_hash), wants_group }
    }

    /// Whether a block of this length is read whole, wherever in it the bucket is.
    fn wants_whole(&self, len: usize) -> bool {
        len <= PIECE_BYTES || self.wants_group && len <= MOST_WHOLE_BYTES
    }

    fn is_at_or_after(&self, piece: &Piece) -> bool {
        (piece.first_key, &*piece.first_name) <= (self.key, self.name)
    }
}

/// What was last searched in each of a lane's runs. The next bucket of a group is in the same blocks.
#[derive(Default)]
pub struct OpenBlocks(SmallVec<[OpenBlock; 8]>);

#[derive(Default)]
pub struct OpenBlock {
    last: Option<Opened>,
    bytes_opened: usize,
}

struct Opened {
    /// Of the run.
    serial: u64,
    /// Those that the whole block would hold.
    keys: RangeInclusive<Key>,
    /// The first piece that was read, and the one after the last. `None` at an end of the block.
    bounds: [Option<Piece>; 2],
    block: Arc<Block>,
}

impl Opened {
    fn covers(&self, probe: &Probe) -> bool {
        let [first, next] = &self.bounds;
        self.keys.contains(&probe.key)
            && first.as_ref().is_none_or(|first| probe.is_at_or_after(first))
            && next.as_ref().is_none_or(|next| !probe.is_at_or_after(next))
    }
}

impl OpenBlocks {
    pub fn at(&mut self, depth: usize) -> &mut OpenBlock {
        self.0.resize_with(self.0.len().max(depth + 1), OpenBlock::default);
        &mut self.0[depth]
    }

    pub fn bytes_opened(&self) -> usize {
        self.0.iter().map(|open| open.bytes_opened).sum()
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
    fn of(&self, probe: &Probe) -> usize {
        self.1.partition_point(|piece| probe.is_at_or_after(piece))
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

    /// The pieces to read for `probe`, and for as many of the `upcoming` as come cheaply. `None` for all of them.
    fn choose<'a>(
        &self,
        probe: &Probe,
        upcoming: impl Iterator<Item = &'a Probe<'a>>,
    ) -> Option<RangeInclusive<usize>> {
        let (first, len) = (self.of(probe), self.0.len as usize);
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
    pub fn may_hold(&self, probe: &Probe) -> bool {
        self.matches_in_memory(probe.signature) != Some(false)
    }

    /// What is known of the bucket with no read.
    pub fn indexed(&self, probe: &Probe) -> Indexed {
        if !self.may_hold(probe) {
            return Indexed::Nothing;
        }
        self.heads.get().map_or(Indexed::Unknown, |heads| heads.get(probe.key, probe.name_hash))
    }

    /// `upcoming` is the probes that follow this one, in order.
    pub fn find(
        &self,
        probe: &Probe,
        upcoming: &[Probe],
        open: &mut OpenBlock,
    ) -> Result<Option<BucketRecord>> {
        if !self.matches(probe.signature)? {
            return Ok(None);
        }
        let opened = match &mut open.last {
            Some(opened) if opened.serial == self.file.serial && opened.covers(probe) => opened,
            last => {
                let Some((opened, bytes)) = self.open_block(probe, upcoming)? else { return Ok(None) };
                open.bytes_opened += bytes;
                last.insert(opened)
            }
        };
        opened
            .block
            .find(probe.key, probe.name)
            .map(|encoded| BucketRecord::decode(encoded, &self.file))
            .transpose()
    }

    /// The block that would hold the bucket, with its size.
    fn open_block(&self, probe: &Probe, upcoming: &[Probe]) -> Result<Option<(Opened, usize)>> {
        let Some(page) = self.page_of(probe.key) else { return Ok(None) };
        let index = self.index(page)?;
        let Some(number) = index.block_of(probe.key) else { return Ok(None) };
        let (file, blocks, cache) = (&self.file, &index.blocks, &self.file.files.cache);
        let next = blocks.get(number + 1).map(|next| &next.first_key).or(self.first_keys().get(page + 1));
        let end = next.map_or(u64::MAX, |next| next.0.saturating_sub(1));
        let (serial, keys, whole) =
            (file.serial, blocks[number].first_key..=Key(end), blocks[number].extent());
        if let Some(block) = cache.get((serial, whole.offset, whole.len)) {
            return Ok(Some((Opened { serial, keys, bounds: [None, None], block }, whole.len as usize)));
        }
        let upcoming = upcoming
            .iter()
            .take_while(|next| keys.contains(&next.key) && next.key.lane() == probe.key.lane());
        // Finding a block's pieces takes a dozen cache misses.
        let pieces = (!probe.wants_whole(whole.len as usize)).then(|| Pieces::new(&index, number));
        let chosen = pieces.and_then(|pieces| {
            let chosen = pieces.choose(probe, upcoming.filter(|next| self.may_hold(next)))?;
            Some((pieces.extent(&chosen), pieces.bounds(&chosen).map(|piece| piece.cloned())))
        });
        let (extent, bounds) = chosen.unwrap_or((whole, [None, None]));
        let load = || {
            let bytes = file.read(extent.offset, extent.len as usize, Urgency::Tablet)?;
            Block::decode(bytes, &extent).at(file.path())
        };
        let block = cache.get_or_load((serial, extent.offset, extent.len), load)?;
        Ok(Some((Opened { serial, keys, bounds, block }, extent.len as usize)))
    }
}
