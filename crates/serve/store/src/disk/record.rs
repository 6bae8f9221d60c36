//! A record: all that one run holds of one bucket.
//!
//! ```text
//! name | flags | heads | weight | horizons | one small page, or a table of pages that lie elsewhere in the file
//! ```
//!
//! A *whole* record begins at the bucket's first op, and hides any older record. Any other continues the one before it,
//! and its heads and sums count from its own start.

use std::sync::Arc;

use bucketsync_model::codec::{Malformed, Reader, put_bytes, put_varint};
use bucketsync_model::{Checksum, Digest, Era, OpId};
use bytes::Bytes;

use super::files::DataFile;
use super::page::{Page, PageRef, Point, Section, Weight, before};
use super::page_builder::Built;
use crate::error::{At, Result};
use crate::head::{Head, Heads};

const IS_WHOLE: u8 = 1;
const HAS_UNPUBLISHED: u8 = 2;
const HAS_HISTORY: u8 = 4;
const IS_STRIPPED: u8 = 8;
const IS_FOLDED: u8 = 16;
const HAS_TABLE: u8 = 32;
const MAY_KILL: u8 = 64;
const HAS_GARBAGE: u8 = 128;

/// Last op, sum, offset, whether it may kill, and each section's length and CRC. The width is fixed, so that a reader
/// finds its place among thousands of pages by bisection.
const TABLE_ROW_BYTES: usize = 8 + 4 + 8 + 1 + 3 * 8;

/// What this node's compaction has done to a bucket's ops.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizons {
    /// Every row that is live at this checkpoint, or at a later one, is stored.
    pub stripped: OpId,
    /// So is every row that is live at one of these earlier checkpoints. In order.
    pub kept: Vec<OpId>,
    /// The newest forgotten op. Below it, the checksum is known only at the ids that remain.
    pub folded: Point,
    /// The newest forgotten REMOVE.
    pub lost_remove: OpId,
}

impl Horizons {
    pub const NONE: Self = Self {
        stripped: OpId::ZERO,
        kept: Vec::new(),
        folded: Point { id: OpId::ZERO, sum: Checksum(0) },
        lost_remove: OpId::ZERO,
    };

    pub fn has_rows_of(&self, checkpoint: OpId) -> bool {
        checkpoint >= self.stripped || self.kept.binary_search(&checkpoint).is_ok()
    }
}

/// A record without its pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub is_whole: bool,
    pub may_kill: bool,
    pub heads: Heads,
    pub weight: Weight,
    pub horizons: Horizons,
}

/// Where a record's pages are.
pub enum Pages<'a> {
    Inline(&'a Built<'a>),
    /// Filled by [`put_table_row`].
    Table(&'a [u8]),
}

impl Header {
    pub fn encode(&self, name: &[u8], pages: Pages, out: &mut Vec<u8>) {
        let Self { heads: Heads { newest, settled }, weight, horizons, .. } = self;
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let flags = flag(self.is_whole, IS_WHOLE)
            | flag(newest != settled, HAS_UNPUBLISHED)
            | flag(weight.history_bytes > 0, HAS_HISTORY)
            | flag(horizons.stripped != OpId::ZERO, IS_STRIPPED)
            | flag(horizons.folded.id != OpId::ZERO, IS_FOLDED)
            | flag(matches!(pages, Pages::Table(_)), HAS_TABLE)
            | flag(self.may_kill, MAY_KILL)
            | flag(matches!(pages, Pages::Inline(page) if page.has_garbage), HAS_GARBAGE);
        put_bytes(out, name);
        out.push(flags);
        put_head(out, newest);
        if flags & HAS_UNPUBLISHED != 0 {
            put_head(out, settled);
        }
        put_signed(out, weight.row_bytes.wrapping_sub(newest.live_bytes).cast_signed());
        if flags & HAS_HISTORY != 0 {
            put_varint(out, weight.history_bytes);
            put_varint(out, weight.oldest_history.0.into());
        }
        let last = newest.last_op.0;
        if flags & IS_STRIPPED != 0 {
            put_varint(out, last - horizons.stripped.0);
            put_varint(out, horizons.kept.len() as u64);
            horizons.kept.iter().for_each(|kept| put_varint(out, last - kept.0));
        }
        if flags & IS_FOLDED != 0 {
            put_varint(out, last - horizons.folded.id.0);
            put_varint(out, (newest.checksum - horizons.folded.sum).0.into());
            put_varint(
                out,
                if horizons.lost_remove == OpId::ZERO { 0 } else { last - horizons.lost_remove.0 + 1 },
            );
        }
        match pages {
            Pages::Inline(Built { sections: [directory, rows, markers], .. }) => {
                put_bytes(out, directory);
                put_bytes(out, rows);
                out.extend_from_slice(markers);
            }
            Pages::Table(table) => out.extend_from_slice(table),
        }
    }

    /// The heads of an encoded record, and whether it is whole.
    #[inline]
    pub fn heads_of(record: &[u8]) -> Result<(Heads, bool), Malformed> {
        Self::decode_heads(&mut Reader(record)).map(|(heads, flags)| (heads, flags & IS_WHOLE != 0))
    }

    /// Returns them with the record's flags.
    #[inline(always)]
    fn decode_heads(reader: &mut Reader) -> Result<(Heads, u8), Malformed> {
        reader.bytes()?;
        let flags = reader.u8()?;
        let newest = read_head(reader)?;
        let settled = if flags & HAS_UNPUBLISHED != 0 { read_head(reader)? } else { newest };
        Ok((Heads { newest, settled }, flags))
    }

    /// Returns it with its flags.
    #[inline(always)]
    fn decode(reader: &mut Reader) -> Result<(Self, u8), Malformed> {
        let (Heads { newest, settled }, flags) = Self::decode_heads(reader)?;
        let row_bytes = newest.live_bytes.wrapping_add_signed(read_signed(reader)?);
        let mut weight = Weight { row_bytes, ..Weight::default() };
        if flags & HAS_HISTORY != 0 {
            (weight.history_bytes, weight.oldest_history) = (reader.varint()?, Era(reader.varint32()?));
        }
        let (mut horizons, last) = (Horizons::default(), newest.last_op);
        if flags & IS_STRIPPED != 0 {
            horizons.stripped = before(last, reader.varint()?)?;
            for _ in 0..reader.varint()? {
                horizons.kept.push(before(last, reader.varint()?)?);
            }
        }
        if flags & IS_FOLDED != 0 {
            let id = before(last, reader.varint()?)?;
            horizons.folded = Point { id, sum: newest.checksum - Checksum(reader.varint32()?) };
            if let Some(distance) = reader.varint()?.checked_sub(1) {
                horizons.lost_remove = before(last, distance)?;
            }
        }
        let (is_whole, may_kill) = (flags & IS_WHOLE != 0, flags & MAY_KILL != 0);
        Ok((Self { is_whole, may_kill, heads: Heads { newest, settled }, weight, horizons }, flags))
    }

    pub fn end(&self) -> Point {
        Point { id: self.heads.newest.last_op, sum: self.heads.newest.checksum }
    }
}

/// Lists a page that has been written at `offset`. The record's sums start from zero.
pub fn put_table_row(table: &mut Vec<u8>, page: &Built, offset: u64) {
    table.extend_from_slice(&page.end.id.0.to_le_bytes());
    table.extend_from_slice(&page.end.sum.0.to_le_bytes());
    table.extend_from_slice(&offset.to_le_bytes());
    table.push(page.may_kill.into());
    for section in page.sections {
        table.extend_from_slice(&(section.len() as u32).to_le_bytes());
        table.extend_from_slice(&crc32fast::hash(section).to_le_bytes());
    }
}

/// The packed name at the start of an encoded record.
pub fn name_of(record: &[u8]) -> Result<&[u8], Malformed> {
    Reader(record).bytes()
}

#[derive(Clone, Debug)]
pub struct BucketRecord {
    pub file: Arc<DataFile>,
    pub header: Header,
    pub encoded: Bytes,
    pages_at: usize,
    flags: u8,
}

impl BucketRecord {
    #[inline]
    pub fn decode(encoded: Bytes, file: &Arc<DataFile>) -> Result<Self> {
        let mut reader = Reader(&encoded);
        let (header, flags) = Header::decode(&mut reader).at(file.path())?;
        let (pages_at, has_table) = (encoded.len() - reader.0.len(), flags & HAS_TABLE != 0);
        let record = Self { file: file.clone(), header, encoded, pages_at, flags };
        if has_table && record.table().last().map(table_end) != Some(record.header.end()) {
            return Err(Malformed("a record's pages do not end at its head")).at(file.path());
        }
        Ok(record)
    }

    pub fn renamed(&self, name: &[u8]) -> Result<Self> {
        let (mut encoded, mut rest) = (Vec::new(), Reader(&self.encoded));
        rest.bytes().at(self.file.path())?;
        put_bytes(&mut encoded, name);
        encoded.extend_from_slice(rest.0);
        Self::decode(encoded.into(), &self.file)
    }

    pub fn name(&self) -> &[u8] {
        name_of(&self.encoded).expect("it has been decoded")
    }

    /// Whether [`BucketRecord::encoded`] is all of it.
    pub fn is_inline(&self) -> bool {
        self.flags & HAS_TABLE == 0
    }

    /// Whether it is inline, and none of its ops supersedes another.
    pub fn is_small_and_clean(&self) -> bool {
        self.flags & (HAS_TABLE | HAS_GARBAGE) == 0
    }

    /// Those of its one page, if it is inline.
    #[inline]
    pub fn inline_sections(&self) -> Result<Option<[&[u8]; 3]>> {
        if !self.is_inline() {
            return Ok(None);
        }
        let mut reader = Reader(&self.encoded[self.pages_at..]);
        let mut section = || reader.bytes().at(self.file.path());
        Ok(Some([section()?, section()?, reader.0]))
    }

    fn table(&self) -> &[[u8; TABLE_ROW_BYTES]] {
        if self.is_inline() { &[] } else { self.encoded[self.pages_at..].as_chunks().0 }
    }

    /// With its pages.
    pub fn stored_bytes(&self) -> u64 {
        let section_bytes =
            |row: &[u8; TABLE_ROW_BYTES]| sections(row).iter().map(Section::len).sum::<usize>();
        (self.encoded.len() + self.table().iter().map(section_bytes).sum::<usize>()) as u64
    }

    /// Where it ends, if it follows the point `start` of its bucket.
    pub fn end(&self, start: Point) -> Point {
        Point { sum: start.sum + self.header.end().sum, ..self.header.end() }
    }

    /// Its one page, if it is inline and follows the point `start` of its bucket.
    #[inline]
    pub fn inline_page(&self, start: Point) -> Result<Page> {
        let [directory, rows, markers] = self.inline_sections()?.expect("it is inline");
        let rest = self.encoded.slice(self.encoded.len() - markers.len() - rows.len()..);
        Page::of_inline(&self.file, (start, self.end(start)), directory, rest, rows.len())
    }

    /// Its pages that hold ops above `after`, for a record that follows the point `start` of its bucket.
    pub fn pages(&self, start: Point, after: OpId) -> impl Iterator<Item = Result<PageRef>> {
        let shift = move |point: Point| Point { id: point.id, sum: start.sum + point.sum };
        let (table, file, end) = (self.table(), &self.file, self.header.end());
        let inline = (end.id > after).then(|| self.inline_sections().transpose()).flatten().map(|sections| {
            let sections = sections?.map(|section| Section::Loaded(self.encoded.slice_ref(section)));
            Ok(PageRef {
                file: file.clone(),
                start,
                end: shift(end),
                may_kill: self.header.may_kill,
                sections,
            })
        });
        let listed = (table.partition_point(|row| table_end(row).id <= after)..table.len()).map(move |at| {
            Ok(PageRef {
                file: file.clone(),
                start: at.checked_sub(1).map_or(start, |before| shift(table_end(&table[before]))),
                end: shift(table_end(&table[at])),
                may_kill: table[at][20] != 0,
                sections: sections(&table[at]),
            })
        });
        inline.into_iter().chain(listed)
    }
}

fn field<const N: usize>(row: &[u8; TABLE_ROW_BYTES], at: usize) -> [u8; N] {
    *row[at..].first_chunk().expect("a field lies within its row")
}

fn table_end(row: &[u8; TABLE_ROW_BYTES]) -> Point {
    Point { id: OpId(u64::from_le_bytes(field(row, 0))), sum: Checksum(u32::from_le_bytes(field(row, 8))) }
}

fn sections(row: &[u8; TABLE_ROW_BYTES]) -> [Section; 3] {
    let mut next = u64::from_le_bytes(field(row, 12));
    [21, 29, 37].map(|at| {
        let (offset, [len, crc]) = (next, [at, at + 4].map(|at| u32::from_le_bytes(field(row, at))));
        next = offset.saturating_add(len.into());
        Section::OnDisk { offset, len, crc }
    })
}

/// An emptied bucket's head takes about a dozen bytes.
fn put_head(out: &mut Vec<u8>, head: &Head) {
    let is_empty = (head.live_rows, head.live_bytes, head.digest) == (0, 0, Digest(0));
    put_varint(out, head.last_op.0 << 1 | u64::from(is_empty));
    out.extend_from_slice(&head.checksum.0.to_le_bytes());
    if !is_empty {
        put_signed(out, head.live_rows.cast_signed().into());
        put_signed(out, head.live_bytes.cast_signed());
        out.extend_from_slice(&head.digest.0.to_le_bytes());
    }
}

#[inline(always)]
fn read_head(reader: &mut Reader) -> Result<Head, Malformed> {
    let first = reader.varint()?;
    let mut head = Head { last_op: OpId(first >> 1), checksum: Checksum(reader.u32()?), ..Head::default() };
    if first & 1 == 0 {
        (head.live_rows, head.live_bytes) =
            (read_signed(reader)? as u32, read_signed(reader)?.cast_unsigned());
        head.digest = Digest(reader.u64()?);
    }
    if head.last_op > OpId::MAX { Err(Malformed("an id is too large")) } else { Ok(head) }
}

fn put_signed(out: &mut Vec<u8>, number: i64) {
    put_varint(out, (number << 1 ^ number >> 63).cast_unsigned());
}

#[inline(always)]
fn read_signed(reader: &mut Reader) -> Result<i64, Malformed> {
    reader.varint().map(|zigzag| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
}
