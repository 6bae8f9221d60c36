//! The end of a segment: its summary, filter and index, and the [outline](bucketsync_disk::paged) of their pages.
//!
//! ```text
//! frame(summary | filter | each block's first key and place) | frame(pieces) | outline | the length of those three
//! ```
//!
//! A run that release 0.3 wrote has no outline, and may lack the pieces.

use bucketsync_disk::frame;
use bucketsync_disk::paged::{PAGE_BYTES, Page, Span, WordsOutline, put_frame, put_outline, read_outline};
use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::filter::Filter;
use bucketsync_model::{Era, OpId};

use super::block::{Extent, Piece};
use super::files::{DataFile, PageReader};
use super::page::Weight;
use super::record::Header;
use crate::compaction::policy::HISTORY_SHARE;
use crate::error::{At, Result};
use crate::key::Key;

/// How many of its largest buckets a segment names.
const LARGEST: usize = 16;
/// Blocks and pieces in a page of the index, which then takes about 4 kB and covers 2 MB.
const PAGE_ENTRIES: usize = 256;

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

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { first_key: Key(reader.u64()?), offset: reader.varint()?, len: reader.varint32()? })
    }
}

fn decode_piece(reader: &mut Reader) -> Result<Piece, Malformed> {
    let (first_key, first_name) = (Key(reader.u64()?), reader.bytes()?.into());
    Ok(Piece { first_key, first_name, offset: reader.varint()?, crc: reader.u32()? })
}

/// Sums over a segment's records.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub records: u64,
    pub weight: Weight,
    /// Wraps below zero if the run removes more than it adds.
    pub live_bytes: u64,
    pub last_op: OpId,
    /// Row bytes and packed name, the largest first.
    pub largest: Vec<(u64, Box<[u8]>)>,
    /// The history of the records in which it exceeds the live rows, and of those in which it exceeds its share of them.
    pub outgrown: [Weight; 2],
}

impl Summary {
    pub fn add(&mut self, name: &[u8], Header { heads, weight, .. }: &Header) {
        let live_bytes = heads.newest.live_bytes;
        self.records += 1;
        self.weight += *weight;
        self.live_bytes = self.live_bytes.wrapping_add(live_bytes);
        self.last_op = self.last_op.max(heads.newest.last_op);
        if self.largest.get(LARGEST - 1).is_none_or(|(least, _)| weight.row_bytes > *least) {
            let rank = self.largest.partition_point(|(other, _)| *other >= weight.row_bytes);
            self.largest.insert(rank, (weight.row_bytes, name.into()));
            self.largest.truncate(LARGEST);
        }
        for (outgrown, allowed) in self.outgrown.iter_mut().zip([live_bytes, live_bytes / HISTORY_SHARE]) {
            if weight.history_bytes > allowed {
                *outgrown += Weight { row_bytes: 0, ..*weight };
            }
        }
    }

    /// Leaves out what has outgrown.
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.records);
        put_varint(out, self.weight.row_bytes);
        put_history(out, self.weight);
        put_varint(out, self.live_bytes);
        put_varint(out, self.last_op.0);
        put_varint(out, self.largest.len() as u64);
        for (bytes, name) in &self.largest {
            put_varint(out, *bytes);
            put_bytes(out, name);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let (records, row_bytes) = (reader.varint()?, reader.varint()?);
        let weight = Weight { row_bytes, ..read_history(reader)? };
        let (live_bytes, last_op) = (reader.varint()?, OpId(reader.varint()?));
        let largest = (0..reader.varint()?).map(|_| Ok((reader.varint()?, reader.bytes()?.into())));
        let largest = largest.collect::<Result<_, _>>()?;
        Ok(Self { records, weight, live_bytes, last_op, largest, outgrown: [weight; 2] })
    }
}

fn put_history(out: &mut Vec<u8>, weight: Weight) {
    put_varint(out, weight.history_bytes);
    put_varint(out, weight.oldest_history.0.into());
}

fn read_history(reader: &mut Reader) -> Result<Weight, Malformed> {
    Ok(Weight::history(reader.varint()?, Era(reader.varint32()?)))
}

/// Adjoining blocks, and their pieces.
#[derive(Clone, Default)]
pub struct Index {
    pub blocks: Vec<BlockRef>,
    pub pieces: Vec<Piece>,
}

impl Page for Index {
    fn bytes(&self) -> usize {
        size_of_val(&self.blocks[..]) + size_of_val(&self.pieces[..])
    }
}

impl Index {
    /// The block that would hold `key`. No key is split between two.
    pub fn block_of(&self, key: Key) -> Option<usize> {
        self.blocks.partition_point(|block| block.first_key <= key).checked_sub(1)
    }
}

#[derive(Default)]
pub struct Outline {
    pub summary: Summary,
    /// Empty in a lane's oldest run, which holds nearly every bucket.
    pub filter: WordsOutline,
    /// Of each page of the index.
    pub first_keys: Vec<Key>,
    /// Where each page's blocks and pieces are listed.
    spans: Vec<[Span; 2]>,
}

impl Outline {
    /// Returns a footer that will lie at `offset`, and its outline.
    pub fn encode(summary: Summary, filter: &Filter, index: &Index, offset: u64) -> (Vec<u8>, Self) {
        let mut out = Vec::new();
        put_frame(&mut out, |out| {
            summary.encode(out);
            filter.encode(out);
            for block in &index.blocks {
                out.extend_from_slice(&block.first_key.0.to_le_bytes());
                put_varint(out, block.offset);
                put_varint(out, block.len.into());
            }
        });
        put_frame(&mut out, |out| {
            for piece in &index.pieces {
                out.extend_from_slice(&piece.first_key.0.to_le_bytes());
                put_bytes(out, &piece.first_name);
                put_varint(out, piece.offset);
                out.extend_from_slice(&piece.crc.to_le_bytes());
            }
        });
        let outline = Self { summary, ..Self::of_frames(&out, offset).expect("they were just written").0 };
        put_outline(&mut out, |out| {
            outline.summary.encode(out);
            outline.summary.outgrown.iter().for_each(|weight| put_history(out, *weight));
            outline.filter.encode(out);
            for (first_key, spans) in outline.first_keys.iter().zip(&outline.spans) {
                out.extend_from_slice(&first_key.0.to_le_bytes());
                spans.iter().for_each(|span| span.encode(out));
            }
        });
        out.extend_from_slice(&(out.len() as u32).to_le_bytes());
        (out, outline)
    }

    pub fn read(reader: &mut PageReader) -> Result<Self> {
        let path = reader.file.path();
        match read_outline(reader, 4)? {
            Some(body) => Self::decode(&mut Reader(&body)).at(path),
            None => match Self::read_frames(reader)? {
                (outline, 0) => Ok(outline),
                _ => Err(Malformed("its outline is unknown")).at(path),
            },
        }
    }

    /// Reads the whole footer, and checks its CRCs.
    pub fn scrub(file: &DataFile) -> Result<()> {
        let mut reader = PageReader::single(file);
        Self::read_frames(&mut reader)?;
        Self::read(&mut reader).map(drop)
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut summary = Summary::decode(reader)?;
        summary.outgrown = [read_history(reader)?, read_history(reader)?];
        let mut outline = Self { summary, filter: WordsOutline::decode(reader)?, ..Self::default() };
        while !reader.is_empty() {
            outline.first_keys.push(Key(reader.u64()?));
            outline.spans.push([Span::decode(reader)?, Span::decode(reader)?]);
        }
        Ok(outline)
    }

    fn read_frames(reader: &mut PageReader) -> Result<(Self, usize)> {
        let (path, end) = (reader.file.path(), reader.file.len.saturating_sub(4));
        let len = u64::from(Reader(reader.read_unchecked(end, 4)?).u32().at(path)?);
        let offset = end.saturating_sub(len);
        Self::of_frames(reader.read_unchecked(offset, len)?, offset).at(path)
    }

    /// Cuts the frames that lie at `offset` into pages. Also returns how many bytes follow them.
    fn of_frames(frames: &[u8], offset: u64) -> Result<(Self, usize), Malformed> {
        let split = |bytes| frame::split(bytes).map_err(|_| Malformed("a footer fails its CRC"));
        let offset_of = |part: &[u8]| offset + (part.as_ptr().addr() - frames.as_ptr().addr()) as u64;
        let (body, rest) = split(frames)?;
        let (pieces, rest) = if rest.is_empty() { (rest, rest) } else { split(rest)? };
        let (mut blocks, mut pieces) = (Reader(body), Reader(pieces));

        let summary = Summary::decode(&mut blocks)?;
        let filter_bytes = 8 * blocks.varint32()? as usize;
        let mut filter = WordsOutline::at(offset_of(blocks.0));
        blocks.take(filter_bytes)?.chunks(PAGE_BYTES).for_each(|page| filter.add_page(page));

        let mut outline = Self { summary, filter, ..Self::default() };
        while !blocks.is_empty() {
            let (starts, mut entries) = ([blocks.0, pieces.0], 0);
            outline.first_keys.push(Key(Reader(blocks.0).u64()?));
            while entries < PAGE_ENTRIES && !blocks.is_empty() {
                let (block, mut ahead) = (BlockRef::decode(&mut blocks)?, Reader(pieces.0));
                while !ahead.is_empty() && decode_piece(&mut ahead)?.offset < block.end() {
                    (pieces.0, entries) = (ahead.0, entries + 1);
                }
                entries += 1;
            }
            let span =
                |start: &[u8], rest: &[u8]| Span::of(&start[..start.len() - rest.len()], offset_of(start));
            outline.spans.push([span(starts[0], blocks.0), span(starts[1], pieces.0)]);
        }
        Ok((outline, rest.len()))
    }

    pub fn read_blocks(&self, page: usize, reader: &mut PageReader) -> Result<Vec<BlockRef>> {
        read_list(reader, self.spans[page][0], BlockRef::decode)
    }

    /// Its blocks and its pieces lie apart, so each have a reader.
    pub fn read_page(&self, page: usize, [blocks, pieces]: &mut [PageReader; 2]) -> Result<Index> {
        let index = Index {
            blocks: self.read_blocks(page, blocks)?,
            pieces: read_list(pieces, self.spans[page][1], decode_piece)?,
        };
        let is_sound = index.pieces.is_sorted_by_key(|piece| piece.offset);
        is_sound.then_some(index).ok_or(Malformed("a run's pieces are out of order")).at(pieces.file.path())
    }
}

fn read_list<T>(
    pages: &mut PageReader,
    span: Span,
    decode: impl Fn(&mut Reader) -> Result<T, Malformed>,
) -> Result<Vec<T>> {
    let path = pages.file.path();
    let mut reader = Reader(pages.read(span)?);
    let mut list = Vec::with_capacity(reader.0.len() / 12);
    while !reader.is_empty() {
        list.push(decode(&mut reader).at(path)?);
    }
    list.shrink_to_fit();
    Ok(list)
}
