//! The end of a segment: its filter and fences, and the [outline](bucketsync_disk::paged) of their pages.
//!
//! ```text
//! frame(filter | fences) | outline
//! ```
//!
//! A file that release 0.3 wrote has no outline, so opening it reads the frame whole.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bucketsync_disk::File;
use bucketsync_disk::paged::{
    IndexMemory, PAGE_BYTES, PAGE_WORDS, PageReader, PagedFile, Priority, Resident, Span, Words,
    WordsOutline, put_outline, read_outline,
};
use bucketsync_model::codec::{Malformed, Reader};
use bucketsync_model::filter::{Filter, Signature};
use bytes::Bytes;
use itertools::Itertools;

use super::block::{unframe, write_framed};
use super::fences::{Fences, FencesOutline};
use super::manifest::Listing;
use crate::error::IndexError;
use crate::key::Key;

/// One step of [`Trailer::load_some`] takes this many pages, which is one read.
const PAGES_AT_ONCE: usize = 120;

pub struct SegmentFile {
    pub file: File,
    pub listing: Listing,
}

impl SegmentFile {
    pub fn read(&self, span: Range<u64>) -> Result<Vec<u8>, IndexError> {
        self.file.read_at(span.start, (span.end - span.start) as usize).map_err(IndexError::reading)
    }

    /// Has the disk read these pages together.
    fn prefetch(&self, pages: impl ExactSizeIterator<Item = Span>) {
        if pages.len() > 1 {
            pages.for_each(|page| self.file.prefetch(page.offset..page.offset + u64::from(page.len)));
        }
    }
}

impl PagedFile for SegmentFile {
    type Error = IndexError;

    fn size(&self) -> u64 {
        self.listing.file_bytes + self.listing.outline_bytes
    }

    fn read_pages(&self, offset: u64, len: usize) -> Result<Bytes, IndexError> {
        self.read(offset..offset + len as u64).map(Bytes::from)
    }

    fn damaged(&self, damage: Malformed) -> IndexError {
        damage.into()
    }
}

pub struct Outline {
    first_key: Key,
    filter: WordsOutline,
    fences: FencesOutline,
}

impl Outline {
    /// Returns a trailer for the blocks that `listing` has, and adds it there.
    pub fn encode(listing: &mut Listing, first_key: Key, filter: Filter, fences: &[u8]) -> (Bytes, Self) {
        let (mut body, mut out) = (Vec::with_capacity(10 + filter.bytes() + fences.len()), Vec::new());
        filter.encode(&mut body);
        body.extend_from_slice(fences);
        drop(filter);
        listing.file_bytes =
            listing.block_bytes + write_framed(&mut out, &body).expect("it is far below 4 GB");
        drop(body);
        let outline = Self::of_frame(&out, listing, first_key).expect("it was just written");
        put_outline(&mut out, |out| outline.put(out));
        listing.outline_bytes = listing.block_bytes + out.len() as u64 - listing.file_bytes;
        (out.into(), outline)
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.first_key.to_bytes());
        self.filter.encode(out);
        self.fences.encode(out);
    }

    fn of_frame(frame: &[u8], listing: &Listing, first_key: Key) -> Result<Self, Malformed> {
        let mut reader = Reader(unframe(frame)?);
        let filter_bytes = 8 * reader.varint32()? as usize;
        let mut filter = WordsOutline::at(listing.file_bytes - reader.0.len() as u64);
        reader.take(filter_bytes)?.chunks(PAGE_BYTES).for_each(|page| filter.add_page(page));
        let fences = FencesOutline::of_block(reader.0, listing.file_bytes - reader.0.len() as u64)?;
        Ok(Self { first_key, filter, fences })
    }

    pub fn read(file: &SegmentFile) -> Result<Self, IndexError> {
        let listing = &file.listing;
        if listing.outline_bytes == 0 {
            let frame = file.read(listing.block_bytes..listing.file_bytes)?;
            return Ok(Self::of_frame(&frame, listing, *Key::ALL.start())?);
        }
        let mut tail = PageReader::with_tail(file, file.read(listing.file_bytes..file.size())?.into());
        let body = read_outline(&mut tail, 0)?.ok_or(Malformed("a missing outline"))?;
        let reader = &mut Reader(&body);
        let (first_key, filter) = (Key::read(reader)?, WordsOutline::decode(reader)?);
        Ok(Self { first_key, filter, fences: FencesOutline::decode(reader)? })
    }

    /// Reads and checks the whole trailer.
    pub fn scrub(file: &SegmentFile) -> Result<(), IndexError> {
        unframe(&file.read(file.listing.block_bytes..file.listing.file_bytes)?)?;
        Self::read(file).map(drop)
    }
}

/// Those pages that are in memory, and the way to the others.
pub struct Trailer {
    first_key: Key,
    pub filter: Words,
    pub outline: FencesOutline,
    fences: Resident<Fences>,
}

impl Trailer {
    pub fn new(outline: Outline, memory: &Arc<IndexMemory>, filter_priority: Priority) -> Self {
        Self {
            first_key: outline.first_key,
            filter: Words::new(outline.filter, memory, filter_priority),
            fences: Resident::new(outline.fences.last_keys.len(), memory, Priority::Other),
            outline: outline.fences,
        }
    }

    /// The segment has no key outside these. `None` if it is empty.
    pub fn keys(&self) -> Option<RangeInclusive<Key>> {
        self.outline.last_keys.last().map(|&last| self.first_key..=last)
    }

    /// Takes in every page that there is room for. The file ends with `tail`, which has them all.
    pub fn load(&self, file: &SegmentFile, tail: Bytes) -> Result<(), IndexError> {
        let reader = &mut PageReader::with_tail(file, tail);
        self.filter.fill(reader)?;
        self.fences.fill(|page| self.read_fences(page, reader))
    }

    /// Reads a few pages that there is room for. Returns whether there were any.
    pub fn load_some(&self, file: &SegmentFile) -> Result<bool, IndexError> {
        let (reader, Words { outline, resident }) = (&mut PageReader::sequential(file), &self.filter);
        let mut count = 0;
        for page in resident.wanted().take(PAGES_AT_ONCE) {
            count += resident.get_or_read(page, || outline.read(page, reader)).map(|_| 1)?;
        }
        for page in self.fences.wanted().take(PAGES_AT_ONCE - count) {
            count += self.fences.get_or_read(page, || self.read_fences(page, reader)).map(|_| 1)?;
        }
        Ok(count > 0)
    }

    fn read_fences(&self, page: usize, reader: &mut PageReader<SegmentFile>) -> Result<Fences, IndexError> {
        Ok(self.outline.decode_page(page, reader.read(self.outline.span(page))?)?)
    }

    pub fn fences(&self, page: usize, file: &SegmentFile) -> Result<Cow<'_, Fences>, IndexError> {
        self.fences.get_or_read(page, || self.read_fences(page, &mut PageReader::single(file)))
    }

    /// The same for many pages, whose waits for the disk overlap.
    pub fn many_fences(
        &self,
        pages: &[usize],
        file: &SegmentFile,
    ) -> Result<Vec<Cow<'_, Fences>>, IndexError> {
        let absent = pages.iter().filter(|&&page| self.fences.get(page).is_none());
        file.prefetch(absent.map(|&page| self.outline.span(page)).collect_vec().into_iter());
        pages.iter().map(|&page| self.fences(page, file)).collect()
    }

    /// Gives the filter's answer for each signature that has none. Waits for the disk overlap, and no page is read twice.
    pub fn match_rest<'a>(
        &self,
        searches: impl Iterator<Item = (Signature, &'a mut Option<bool>)>,
        file: &SegmentFile,
    ) -> Result<(), IndexError> {
        let outline = &self.filter.outline;
        let open = searches.filter(|(_, is_matched)| is_matched.is_none());
        let mut open = open.filter_map(|it| Some((it.0.word_among(outline.len)?, it.0, it.1))).collect_vec();
        open.sort_unstable_by_key(|search| search.0);
        let pages = open.chunk_by_mut(|a, b| a.0 / PAGE_WORDS == b.0 / PAGE_WORDS).collect_vec();
        file.prefetch(pages.iter().map(|searches| outline.span(searches[0].0 / PAGE_WORDS)));
        pages.into_iter().try_for_each(|searches| {
            self.filter.with_page(searches[0].0 / PAGE_WORDS, file, |words| {
                for (word, signature, is_matched) in searches {
                    **is_matched = Some(signature.is_in(words[*word % PAGE_WORDS]));
                }
            })
        })
    }
}
