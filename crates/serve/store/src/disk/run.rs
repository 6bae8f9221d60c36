//! A run: an immutable file with one record for each of some buckets, in key order.
//!
//! ```text
//! (block | page of a large record)* | footer | pieces | the length of those two
//! ```
//!
//! The footer stays in memory. It has each block's first key and place, a [`Summary`], and a filter of the names. The
//! large blocks' pieces are optional: a run reads the same without them, and some releases neither write nor read them.

use std::sync::{Arc, OnceLock};

use bucketsync_disk::frame;
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::filter::Filter;
use bucketsync_model::{Era, OpId};

use super::block::{Extent, Piece};
use super::files::{DataFile, Urgency};
use super::head_index::HeadIndex;
use super::page::Weight;
use super::record::Header;
use crate::codec::Usage;
use crate::error::{At, Result};
use crate::key::Key;

/// How many of its largest buckets a run names.
const LARGEST: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct BlockRef {
    pub first_key: Key,
    pub offset: u64,
    pub len: u32,
}

impl BlockRef {
    pub fn extent(&self) -> Extent {
        Extent { offset: self.offset, len: self.len, first_key: self.first_key, crcs: (0, None) }
    }
}

/// Sums over a run's records.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub records: u64,
    pub weight: Weight,
    /// Wraps below zero if the run removes more than it adds.
    pub live_bytes: u64,
    pub last_op: OpId,
    /// Row bytes and packed name, the largest first.
    pub largest: Vec<(u64, Box<[u8]>)>,
}

impl Summary {
    pub fn add(&mut self, name: &[u8], Header { heads, weight, .. }: &Header) {
        self.records += 1;
        self.weight += *weight;
        self.live_bytes = self.live_bytes.wrapping_add(heads.newest.live_bytes);
        self.last_op = self.last_op.max(heads.newest.last_op);
        if self.largest.get(LARGEST - 1).is_none_or(|(least, _)| weight.row_bytes > *least) {
            let rank = self.largest.partition_point(|(other, _)| *other >= weight.row_bytes);
            self.largest.insert(rank, (weight.row_bytes, name.into()));
            self.largest.truncate(LARGEST);
        }
    }

    /// The bytes, before packing, of the stored rows that its ops have superseded, here or in older runs.
    pub fn garbage(&self) -> u64 {
        self.weight.row_bytes.wrapping_sub(self.live_bytes)
    }
}

#[derive(Default)]
pub struct Footer {
    pub blocks: Vec<BlockRef>,
    /// Of all blocks, in order.
    pub pieces: Vec<Piece>,
    pub summary: Summary,
    /// Empty in a lane's oldest run, which holds nearly every bucket. So a bucket that nobody touches costs no memory.
    pub filter: Filter,
}

impl Footer {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.blocks[..]) + size_of_val(&self.pieces[..]) + self.filter.bytes()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        let body = |out: &mut Vec<u8>| {
            let Summary { records, weight, live_bytes, last_op, largest } = &self.summary;
            let history = [weight.history_bytes, weight.oldest_history.0.into()];
            let figures = [*records, weight.row_bytes, history[0], history[1], *live_bytes, last_op.0];
            figures.into_iter().for_each(|figure| put_varint(out, figure));
            put_varint(out, largest.len() as u64);
            for (bytes, name) in largest {
                put_varint(out, *bytes);
                put_bytes(out, name);
            }
            self.filter.encode(out);
            for block in &self.blocks {
                out.extend_from_slice(&block.first_key.0.to_le_bytes());
                put_varint(out, block.offset);
                put_varint(out, block.len.into());
            }
            Ok(())
        };
        frame::append(out, body).expect("a footer is far smaller than its run");
        let pieces = |out: &mut Vec<u8>| {
            for piece in &self.pieces {
                out.extend_from_slice(&piece.first_key.0.to_le_bytes());
                put_bytes(out, &piece.first_name);
                put_varint(out, piece.offset);
                out.extend_from_slice(&piece.crc.to_le_bytes());
            }
            Ok(())
        };
        if !self.pieces.is_empty() {
            frame::append(out, pieces).expect("so is its list of pieces");
        }
        out.extend_from_slice(&((out.len() - start) as u32).to_le_bytes());
    }

    /// Takes what [`Footer::encode`] wrote.
    pub fn decode(framed: &[u8]) -> Result<Self, Malformed> {
        let split = |bytes| frame::split(bytes).map_err(|_| Malformed("a footer fails its CRC"));
        let (body, rest) = split(framed)?;
        let (reader, mut pieces) =
            (&mut Reader(if rest.len() > 4 { split(rest)?.0 } else { &[] }), Vec::new());
        while !reader.is_empty() {
            let (first_key, first_name) = (Key(reader.u64()?), reader.bytes()?.into());
            pieces.push(Piece { first_key, first_name, offset: reader.varint()?, crc: reader.u32()? });
        }
        if !pieces.is_sorted_by_key(|piece| piece.offset) {
            return Err(Malformed("a run's pieces are out of order"));
        }
        pieces.shrink_to_fit();

        let reader = &mut Reader(body);
        let (records, row_bytes) = (reader.varint()?, reader.varint()?);
        let weight = Weight { row_bytes, ..Weight::history(reader.varint()?, Era(reader.varint32()?)) };
        let (live_bytes, last_op) = (reader.varint()?, OpId(reader.varint()?));
        let largest = (0..reader.varint()?).map(|_| Ok((reader.varint()?, reader.bytes()?.into())));
        let summary =
            Summary { records, weight, live_bytes, last_op, largest: largest.collect::<Result<_, _>>()? };
        let (filter, mut blocks) = (Filter::decode(reader)?, Vec::new());
        while !reader.is_empty() {
            blocks.push(BlockRef {
                first_key: Key(reader.u64()?),
                offset: reader.varint()?,
                len: reader.varint32()?,
            });
        }
        blocks.shrink_to_fit();
        Ok(Self { blocks, pieces, summary, filter })
    }

    pub fn read(file: &DataFile) -> Result<Self> {
        let tail = |len: u64| file.read(file.len.saturating_sub(len), len as usize, Urgency::Flush);
        let len = Reader(&tail(4)?).u32().at(file.path())?;
        Self::decode(&tail(u64::from(len) + 4)?).at(file.path())
    }
}

pub struct Run {
    pub file: Arc<DataFile>,
    pub footer: Footer,
    /// What its rows use of the dictionary, once that has been read.
    pub usage: OnceLock<Usage>,
    pub heads: OnceLock<HeadIndex>,
}

impl Run {
    pub fn new(footer: Footer, file: DataFile) -> Self {
        Self { file: Arc::new(file), footer, usage: OnceLock::new(), heads: OnceLock::new() }
    }

    pub fn open(file: DataFile) -> Result<Self> {
        Ok(Self::new(Footer::read(&file)?, file))
    }

    pub fn summary(&self) -> &Summary {
        &self.footer.summary
    }

    /// The block that would hold `key`. No key is split between two.
    pub fn block_of(&self, key: Key) -> Option<usize> {
        self.footer.blocks.partition_point(|block| block.first_key <= key).checked_sub(1)
    }
}
