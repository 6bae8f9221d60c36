//! A page: adjoining ops of one bucket, and how they are read. [`super::page_builder`] writes one.
//!
//! ```text
//! directory  an entry for each PUT and REMOVE
//! rows       the entries' rows, packed, back to back
//! markers    id, running checksum and era of death of each stripped op
//! ```
//!
//! A reader fetches only the sections that it needs: finding what is superseded takes no rows, and only a tablet that
//! resumes inside the page reads its markers. Stored sums count from the start of the page, since a flush does not know
//! what came before it.

use std::cell::OnceCell;
use std::sync::Arc;

use bucketsync_model::codec::{Malformed, Reader};
use bucketsync_model::{Change, Checksum, Era, Op, OpId};
use bytes::Bytes;

use super::files::{DataFile, Urgency};
use crate::codec::{BucketContext, Dictionary};
use crate::error::{At, Result};

pub(super) const IS_REMOVE: u64 = 1;
pub(super) const REPLACES: u64 = 2;
pub(super) const HAS_GAP: u64 = 4;
pub(super) const FLAG_BITS: u32 = 3;

/// A bucket's checksum through an op.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point {
    pub id: OpId,
    pub sum: Checksum,
}

/// A PUT or a REMOVE, without its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: OpId,
    pub checksum: Checksum,
    /// The bucket's checksum through this op.
    pub sum: Checksum,
    /// The newest earlier PUT of its row that still has its row stored, or zero. That PUT is dead from this op on.
    pub replaces: OpId,
    /// For a REMOVE, the PUT that brought its row into the bucket. Zero for a PUT.
    pub born: OpId,
    /// Before packing.
    pub row_len: u32,
}

impl Entry {
    pub fn of(op: &Op, sum: Checksum) -> Self {
        Self {
            id: op.id,
            checksum: op.digest.checksum(),
            sum,
            replaces: op.change.replaces().map_or(OpId::ZERO, |replaced| replaced.id),
            born: if let Change::Remove { born, .. } = op.change { born } else { OpId::ZERO },
            row_len: op.size,
        }
    }

    pub fn is_remove(&self) -> bool {
        self.born != OpId::ZERO
    }

    pub fn kills(&self) -> bool {
        self.replaces != OpId::ZERO
    }

    pub fn point(&self) -> Point {
        Point { id: self.id, sum: self.sum }
    }

    /// `packed_len` is that of its row.
    pub fn weight(&self, packed_len: usize) -> Weight {
        const DIRECTORY_BYTES: u64 = 16;
        if self.is_remove() {
            Weight::history(packed_len as u64 + DIRECTORY_BYTES, self.id.era())
        } else {
            Weight { row_bytes: self.row_len.into(), ..Weight::default() }
        }
    }
}

/// What is left of a PUT once it is stripped: enough for a tablet to resume at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub point: Point,
    /// The era of the op that superseded it. Until then, a line could end at it.
    pub died: Era,
}

impl Marker {
    pub const BYTES: u64 = 7;

    pub fn weight(&self) -> Weight {
        Weight::history(Self::BYTES, self.died)
    }
}

/// What some pages hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weight {
    /// PUTs, live or not, before packing.
    pub row_bytes: u64,
    /// Markers and REMOVEs as stored. Only a returning tablet needs them.
    pub history_bytes: u64,
    /// The first era whose fold would forget any of them. Meaningless while there are none.
    pub oldest_history: Era,
}

impl Weight {
    pub fn history(bytes: u64, era: Era) -> Self {
        Self { row_bytes: 0, history_bytes: bytes, oldest_history: era }
    }

    pub fn has_history_before(&self, era: Era) -> bool {
        self.history_bytes > 0 && self.oldest_history < era
    }
}

impl std::ops::AddAssign for Weight {
    fn add_assign(&mut self, other: Self) {
        if self.history_bytes == 0 || other.has_history_before(self.oldest_history) {
            self.oldest_history = other.oldest_history;
        }
        self.row_bytes = self.row_bytes.wrapping_add(other.row_bytes);
        self.history_bytes = self.history_bytes.wrapping_add(other.history_bytes);
    }
}

/// The sections in their order on the disk. Loading a page reads them up to a given one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Directory,
    Rows,
    Markers,
}

#[derive(Clone, Debug)]
pub enum Section {
    Loaded(Bytes),
    OnDisk { offset: u64, len: u32, crc: u32 },
}

impl Section {
    pub fn len(&self) -> usize {
        match self {
            Self::Loaded(bytes) => bytes.len(),
            Self::OnDisk { len, .. } => *len as usize,
        }
    }
}

/// A page that has not been read. It covers the ids above `start` through `end`.
#[derive(Clone, Debug)]
pub struct PageRef {
    pub file: Arc<DataFile>,
    pub start: Point,
    pub end: Point,
    /// False if no entry [kills](Entry::kills).
    pub may_kill: bool,
    pub sections: [Section; 3],
}

impl PageRef {
    pub fn load(mut self, through: Part, urgency: Urgency) -> Result<Page> {
        self.read(Part::Directory, through, urgency)?;
        let Section::Loaded(directory) = &self.sections[0] else { unreachable!("it was just read") };
        let (start, end, rows_len) = (self.start, self.end, self.sections[Part::Rows as usize].len());
        let (mut entries, mut row_ends) = (Vec::new(), Vec::new());
        append_directory(directory, start, end, rows_len, &mut entries, &mut row_ends)
            .at(self.file.path())?;
        let rest = Rest::Listed(Box::new(Listed { page: self, urgency, rows: OnceCell::new() }));
        Ok(Page { start, end, entries, body: Body::Stored { row_ends, rest } })
    }

    /// Loads the sections from one through another, with one read.
    pub fn read(&mut self, from: Part, through: Part, urgency: Urgency) -> Result<()> {
        let sections = &mut self.sections[from as usize..=through as usize];
        let Section::OnDisk { offset, .. } = sections[0] else { return Ok(()) };
        let len = sections.iter().map(Section::len).sum();
        let mut bytes = if len == 0 { Bytes::new() } else { self.file.read(offset, len, urgency)? };
        for section in sections {
            let read = bytes.split_to(section.len());
            if !matches!(*section, Section::OnDisk { crc, .. } if crc == crc32fast::hash(&read)) {
                return Err(Malformed("a page fails its CRC")).at(self.file.path());
            }
            *section = Section::Loaded(read);
        }
        Ok(())
    }

    pub fn section(&self, part: Part, urgency: Urgency) -> Result<Bytes> {
        if let Section::Loaded(bytes) = &self.sections[part as usize] {
            return Ok(bytes.clone());
        }
        let mut page = self.clone();
        page.read(part, part, urgency)?;
        page.section(part, urgency)
    }
}

/// A page with its directory read. A stretch of a bucket's tail reads as a page too.
#[derive(Debug)]
pub struct Page {
    pub start: Point,
    pub end: Point,
    pub entries: Vec<Entry>,
    body: Body,
}

#[derive(Debug)]
enum Body {
    Tail(Vec<TailRow>),
    Stored { row_ends: Vec<u32>, rest: Rest },
}

/// A stored page's rows and markers.
#[derive(Debug)]
enum Rest {
    /// Both, as they lie in their record.
    Inline {
        file: Arc<DataFile>,
        bytes: Bytes,
        rows_len: usize,
    },
    Listed(Box<Listed>),
}

#[derive(Debug)]
struct Listed {
    page: PageRef,
    urgency: Urgency,
    rows: OnceCell<Bytes>,
}

impl Rest {
    /// The first call may read them.
    #[inline]
    fn rows(&self) -> Result<&[u8]> {
        match self {
            Self::Inline { bytes, .. } => Ok(bytes),
            Self::Listed(listed) => {
                if let Some(rows) = listed.rows.get() {
                    return Ok(rows);
                }
                let read = listed.page.section(Part::Rows, listed.urgency)?;
                Ok(listed.rows.get_or_init(|| read))
            }
        }
    }

    #[inline]
    fn with_markers<T>(&self, read: impl FnOnce(&[u8]) -> Result<T, Malformed>) -> Result<T> {
        let section;
        let (markers, file) = match self {
            Self::Inline { file, bytes, rows_len } => (&bytes[*rows_len..], file),
            Self::Listed(listed) => {
                section = listed.page.section(Part::Markers, listed.urgency)?;
                (&section[..], &listed.page.file)
            }
        };
        read(markers).at(file.path())
    }
}

/// A row in a memtable.
#[derive(Debug)]
pub struct TailRow {
    pub bytes: Bytes,
    /// `None` if it is plain.
    pub dictionary: Option<Arc<Dictionary>>,
}

impl TailRow {
    /// `buffer` may be overwritten.
    pub fn plain<'a>(
        &'a self,
        entry: &Entry,
        context: BucketContext,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Malformed> {
        let Some(dictionary) = &self.dictionary else { return Ok(&self.bytes) };
        buffer.clear();
        dictionary.unpack(&self.bytes, entry.row_len as usize, context, buffer).map(|()| &buffer[..])
    }
}

/// An entry's row.
pub enum StoredRow<'a> {
    Plain(&'a [u8]),
    /// With this dictionary, or else with its version's.
    Packed(&'a [u8], Option<&'a Dictionary>),
}

impl Page {
    pub fn of_tail(start: Point, entries: Vec<Entry>, rows: Vec<TailRow>) -> Self {
        let end = entries.last().map_or(start, Entry::point);
        Self { start, end, entries, body: Body::Tail(rows) }
    }

    /// `rest` is the rows, and then the markers.
    #[inline]
    pub fn of_inline(
        file: &Arc<DataFile>,
        (start, end): (Point, Point),
        directory: &[u8],
        rest: Bytes,
        rows_len: usize,
    ) -> Result<Self> {
        let (mut entries, mut row_ends) = (Vec::new(), Vec::new());
        append_directory(directory, start, end, rows_len, &mut entries, &mut row_ends).at(file.path())?;
        let rest = Rest::Inline { file: file.clone(), bytes: rest, rows_len };
        Ok(Self { start, end, entries, body: Body::Stored { row_ends, rest } })
    }

    pub fn markers(&self) -> Result<Vec<Marker>> {
        let mut markers = Vec::new();
        if let Body::Stored { rest, .. } = &self.body {
            rest.with_markers(|section| append_markers(section, self.start, self.end, &mut markers))?;
        }
        Ok(markers)
    }

    /// The first call reads them all.
    #[inline]
    pub fn row(&self, index: usize) -> Result<StoredRow<'_>> {
        Ok(match &self.body {
            Body::Tail(rows) => match &rows[index] {
                TailRow { bytes, dictionary: None } => StoredRow::Plain(bytes),
                TailRow { bytes, dictionary } => StoredRow::Packed(bytes, dictionary.as_deref()),
            },
            Body::Stored { row_ends, rest } => {
                let end = row_ends[index] as usize;
                StoredRow::Packed(&rest.rows()?[end - self.packed_len(index)..end], None)
            }
        })
    }

    /// Zero in a tail.
    #[inline]
    pub fn packed_len(&self, index: usize) -> usize {
        let Body::Stored { row_ends: ends, .. } = &self.body else { return 0 };
        (ends[index] - index.checked_sub(1).map_or(0, |before| ends[before])) as usize
    }

    /// For a page that came from a run.
    pub fn packed_row(&self, index: usize) -> Result<&[u8]> {
        match self.row(index)? {
            StoredRow::Packed(row, None) => Ok(row),
            _ => unreachable!("a tail is never merged"),
        }
    }

    /// The last point of this page at or before `id`, and the first op after it, stripped or not.
    pub fn around(&self, id: OpId) -> Result<(Point, OpId)> {
        let (earlier, later) = self.entries.split_at(self.entries.partition_point(|entry| entry.id <= id));
        let mut point = earlier.last().map_or(self.start, Entry::point);
        let next = later.first().map_or(self.end.id, |entry| entry.id);
        let Body::Stored { rest, .. } = &self.body else { return Ok((point, next)) };
        rest.with_markers(|section| {
            for marker in read_markers(section, self.start, self.end) {
                let stripped = marker?.point;
                if stripped.id > id {
                    return Ok((point, next.min(stripped.id)));
                }
                point = if stripped.id > point.id { stripped } else { point };
            }
            Ok((point, next))
        })
    }
}

/// Appends the entries, and where each one's row ends among the page's `rows_len` bytes of them.
pub fn append_directory(
    bytes: &[u8],
    start: Point,
    end: Point,
    rows_len: usize,
    entries: &mut Vec<Entry>,
    row_ends: &mut Vec<u32>,
) -> Result<(), Malformed> {
    let mut reader = Reader(bytes);
    let header = reader.varint()?;
    let final_gap = Checksum(if header & 1 != 0 { reader.u32()? } else { 0 });
    let count = ((header >> 1) as usize).min(bytes.len());
    entries.reserve(count);
    row_ends.reserve(count);
    let (mut ids, mut sum, mut row_end) = (Ids::new(start, end), start.sum, 0u32);
    while !reader.is_empty() {
        let first = reader.varint()?;
        let id = ids.next(first >> FLAG_BITS)?;
        let checksum = Checksum(reader.u32()?);
        sum += checksum + Checksum(if first & HAS_GAP != 0 { reader.u32()? } else { 0 });
        let replaces = if first & REPLACES != 0 { before(id, reader.varint()?)? } else { OpId::ZERO };
        let born = if first & IS_REMOVE != 0 { before(id, reader.varint()?)? } else { OpId::ZERO };
        entries.push(Entry { id, checksum, sum, replaces, born, row_len: reader.varint32()? });
        row_end = row_end.checked_add(reader.varint32()?).ok_or(Malformed("a page is too long"))?;
        row_ends.push(row_end);
    }
    // Both sides were stored apart, so a lost entry or page cannot hide in the difference.
    if sum + final_gap != end.sum {
        return Err(Malformed("a page's ops do not add up to its checksum"));
    }
    if row_end as usize != rows_len {
        return Err(Malformed("a page's rows do not fit its directory"));
    }
    Ok(())
}

pub fn append_markers(
    bytes: &[u8],
    start: Point,
    end: Point,
    markers: &mut Vec<Marker>,
) -> Result<(), Malformed> {
    markers.reserve(bytes.len() / 5);
    read_markers(bytes, start, end).try_for_each(|marker| marker.map(|marker| markers.push(marker)))
}

/// Nothing after an error is of use.
#[inline(always)]
fn read_markers(bytes: &[u8], start: Point, end: Point) -> impl Iterator<Item = Result<Marker, Malformed>> {
    let (mut reader, mut ids) = (Reader(bytes), Ids::new(start, end));
    std::iter::from_fn(move || (!reader.is_empty()).then(|| read_marker(&mut reader, &mut ids, start.sum)))
}

#[inline(always)]
fn read_marker(reader: &mut Reader, ids: &mut Ids, start: Checksum) -> Result<Marker, Malformed> {
    let first = reader.varint()?;
    let point = Point { id: ids.next(first >> 1)?, sum: start + Checksum(reader.u32()?) };
    let died = Era(point.id.era().0.saturating_add(if first & 1 != 0 { reader.varint32()? } else { 0 }));
    if died > Era::LAST {
        return Err(Malformed("a marker names an era after the last"));
    }
    Ok(Marker { point, died })
}

/// A section's ids. The first is stored as its distance from the page's end, and each other from the one before.
struct Ids {
    last: OpId,
    end: OpId,
    is_first: bool,
}

impl Ids {
    fn new(start: Point, end: Point) -> Self {
        Self { last: start.id, end: end.id, is_first: true }
    }

    #[inline(always)]
    fn next(&mut self, distance: u64) -> Result<OpId, Malformed> {
        let id = match std::mem::take(&mut self.is_first) {
            true => OpId(self.end.0.saturating_sub(distance)),
            false => OpId(self.last.0.saturating_add(distance)),
        };
        let is_within = std::mem::replace(&mut self.last, id) < id && id <= self.end;
        is_within.then_some(id).ok_or(Malformed("an id is outside its page"))
    }
}

#[inline(always)]
pub(super) fn before(id: OpId, distance: u64) -> Result<OpId, Malformed> {
    id.0.checked_sub(distance).map(OpId).ok_or(Malformed("an id is below zero"))
}
