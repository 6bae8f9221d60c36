//! The pages that a rewrite reads. Most buckets are a few small records, so these are parsed once for all passes, into
//! buffers that the next bucket reuses.

use std::ops::Range;

use bucketsync_model::OpId;
use bucketsync_model::codec::Malformed;
use bytes::Bytes;

use crate::disk::files::Urgency;
use crate::disk::page::{Entry, Marker, Part, Point, append_directory, append_markers};
use crate::disk::record::BucketRecord;
use crate::error::{At, Error, Result};

/// The ops of some pages.
#[derive(Default)]
pub(super) struct Parsed {
    entries: Vec<Entry>,
    row_ends: Vec<u32>,
    markers: Vec<Marker>,
    /// Where each page ends, and its entries and markers.
    pages: Vec<(Point, Range<usize>, Range<usize>)>,
}

pub(super) struct ParsedPage<'a> {
    pub end: Point,
    pub entries: &'a [Entry],
    pub markers: &'a [Marker],
    row_ends: &'a [u32],
    rows: &'a [u8],
}

impl Parsed {
    pub fn clear(&mut self) {
        self.entries.clear();
        self.row_ends.clear();
        self.markers.clear();
        self.pages.clear();
    }

    /// Adds a page whose rows take `rows_len` bytes.
    pub fn push(
        &mut self,
        (start, end): (Point, Point),
        directory: &[u8],
        rows_len: usize,
        markers: &[u8],
    ) -> Result<(), Malformed> {
        let (first_entry, first_marker) = (self.entries.len(), self.markers.len());
        append_directory(directory, start, end, rows_len, &mut self.entries, &mut self.row_ends)?;
        append_markers(markers, start, end, &mut self.markers)?;
        self.pages.push((end, first_entry..self.entries.len(), first_marker..self.markers.len()));
        Ok(())
    }

    pub fn page<'a>(&'a self, nth: usize, rows: &'a [u8]) -> ParsedPage<'a> {
        let (end, entries, markers) = self.pages[nth].clone();
        let row_ends = &self.row_ends[entries.clone()];
        ParsedPage { end, entries: &self.entries[entries], markers: &self.markers[markers], row_ends, rows }
    }
}

impl<'a> ParsedPage<'a> {
    /// Where an entry's packed row lies among the rows.
    pub fn place(&self, index: usize) -> Range<usize> {
        index.checked_sub(1).map_or(0, |before| self.row_ends[before] as usize)..self.row_ends[index] as usize
    }

    pub fn row(&self, index: usize) -> &'a [u8] {
        &self.rows[self.place(index)]
    }
}

/// What a pass needs of the pages that lie outside their records, and so have to be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The directories of the pages up to the first entry, and of those that may kill.
    Kills,
    /// Directories and markers.
    History,
    All,
}

/// One bucket's pages.
pub(super) struct Input<'a> {
    records: &'a [BucketRecord],
    /// The pages of the inline records.
    inline: &'a Parsed,
    urgency: Urgency,
}

impl<'a> Input<'a> {
    pub fn new(records: &'a [BucketRecord], inline: &'a mut Parsed, urgency: Urgency) -> Result<Self> {
        inline.clear();
        let mut end = Point::default();
        for record in records {
            let start = end;
            end = record.end(start);
            if let Some([directory, rows, markers]) = record.inline_sections()? {
                inline.push((start, end), directory, rows.len(), markers).at(record.file.path())?;
            }
        }
        Ok(Self { records, inline, urgency })
    }

    /// Visits the pages in order, while `visit` returns true.
    pub fn visit<E: From<Error>>(
        &self,
        need: Need,
        mut visit: impl FnMut(&ParsedPage) -> Result<bool, E>,
    ) -> Result<(), E> {
        let (mut start, mut inline_pages, mut has_entry) = (Point::default(), 0, false);
        let mut parsed = Parsed::default();
        for record in self.records {
            if let Some([_, rows, _]) = record.inline_sections()? {
                let page = self.inline.page(inline_pages, rows);
                (inline_pages, has_entry) = (inline_pages + 1, has_entry || !page.entries.is_empty());
                if !visit(&page)? {
                    return Ok(());
                }
            } else {
                for page in record.pages(start, OpId::ZERO) {
                    let mut page = page?;
                    if need == Need::Kills && has_entry && !page.may_kill {
                        continue;
                    }
                    if need == Need::All {
                        page.read(Part::Directory, Part::Markers, self.urgency)?;
                    }
                    let section = |part, is_needed| {
                        if is_needed { page.section(part, self.urgency) } else { Ok(Bytes::new()) }
                    };
                    let directory = section(Part::Directory, true)?;
                    let rows = section(Part::Rows, need == Need::All)?;
                    let markers = section(Part::Markers, need != Need::Kills)?;
                    let rows_len = page.sections[Part::Rows as usize].len();
                    parsed.clear();
                    parsed
                        .push((page.start, page.end), &directory, rows_len, &markers)
                        .at(record.file.path())?;
                    has_entry |= !parsed.entries.is_empty();
                    if !visit(&parsed.page(0, &rows))? {
                        return Ok(());
                    }
                }
            }
            start = record.end(start);
        }
        Ok(())
    }
}
