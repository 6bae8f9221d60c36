//! Finds buckets in a run, with as few reads and bytes as the buckets that are wanted together allow.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_model::filter::Signature;
use smallvec::SmallVec;

use super::block::{Block, Extent, Piece};
use super::files::Urgency;
use super::head_index::Indexed;
use super::record::BucketRecord;
use super::run::{BlockRef, Run};
use super::run_writer::MOST_BLOCK_BYTES;
use crate::error::{At, Result};
use crate::key::{Key, Seed};

/// On a cloud volume a read costs as much as 42 kB, so one goes on over this many pieces that nobody wants.
const MOST_SKIPPED_PIECES: usize = 4;

/// How to find a bucket in any run of one version.
pub struct Probe<'a> {
    pub key: Key,
    name: &'a [u8],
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
    /// Unless all of the block was read: its number, and which of its pieces were.
    part: Option<(usize, RangeInclusive<usize>)>,
    block: Arc<Block>,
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

impl Pieces<'_> {
    /// The piece that would hold the bucket.
    fn of(&self, probe: &Probe) -> usize {
        self.1.partition_point(|piece| (piece.first_key, &*piece.first_name) <= (probe.key, probe.name))
    }

    fn extent(&self, pieces: &RangeInclusive<usize>) -> Extent {
        let (Self(block, starts), whole) = (self, self.0.extent());
        let (first, next) = (pieces.start().checked_sub(1).map(|at| &starts[at]), starts.get(*pieces.end()));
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
        let is_most = probe.wants_group || 2 * self.extent(&chosen).len as usize >= len;
        (!is_most || len > MOST_BLOCK_BYTES / 4 * 5).then_some(chosen)
    }
}

impl Run {
    pub fn may_hold(&self, probe: &Probe) -> bool {
        self.footer.filter.may_hold(probe.signature)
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
        if !self.may_hold(probe) {
            return Ok(None);
        }
        let opened = match &mut open.last {
            Some(opened) if self.is_within(opened, probe) => opened,
            last => {
                let Some(number) = self.block_of(probe.key) else { return Ok(None) };
                let (opened, bytes) = self.open_block(number, probe, upcoming)?;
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

    fn is_within(&self, opened: &Opened, probe: &Probe) -> bool {
        let has_piece =
            |(number, read): &(usize, RangeInclusive<_>)| read.contains(&self.pieces(*number).of(probe));
        opened.serial == self.file.serial
            && opened.keys.contains(&probe.key)
            && opened.part.as_ref().is_none_or(has_piece)
    }

    fn pieces(&self, number: usize) -> Pieces<'_> {
        let (block, all) = (self.footer.blocks[number], &self.footer.pieces);
        let later = &all[all.partition_point(|piece| piece.offset <= block.offset)..];
        Pieces(block, &later[..later.partition_point(|piece| piece.offset - block.offset < block.len.into())])
    }

    /// Returns it with its size.
    fn open_block(&self, number: usize, probe: &Probe, upcoming: &[Probe]) -> Result<(Opened, usize)> {
        let (file, blocks, cache) = (&self.file, &self.footer.blocks, &self.file.files.cache);
        let end = blocks.get(number + 1).map_or(u64::MAX, |next| next.first_key.0.saturating_sub(1));
        let (serial, keys, whole) =
            (file.serial, blocks[number].first_key..=Key(end), blocks[number].extent());
        if let Some(block) = cache.get((serial, whole.offset, whole.len)) {
            return Ok((Opened { serial, keys, part: None, block }, whole.len as usize));
        }
        let upcoming = upcoming
            .iter()
            .take_while(|next| keys.contains(&next.key) && next.key.lane() == probe.key.lane());
        let pieces = self.pieces(number);
        let chosen = pieces.choose(probe, upcoming.filter(|next| self.may_hold(next)));
        let extent = chosen.as_ref().map_or(whole, |chosen| pieces.extent(chosen));
        let load = || {
            let bytes = file.read(extent.offset, extent.len as usize, Urgency::Tablet)?;
            Block::decode(bytes, &extent).at(file.path())
        };
        let block = cache.get_or_load((serial, extent.offset, extent.len), load)?;
        Ok((Opened { serial, keys, part: chosen.map(|chosen| (number, chosen)), block }, extent.len as usize))
    }
}
