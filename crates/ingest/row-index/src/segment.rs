//! A segment is a file of small blocks in key order, written once. Its [trailer](super::trailer) holds each block's last key
//! and a filter, so that a lookup reads one block or none.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bucketsync_disk::paged::{IndexMemory, Priority};
use bucketsync_disk::{Class, Dir, Mode};
use bucketsync_model::filter::Signature;
use itertools::Itertools;
use parking_lot::Mutex;

use super::block::Entries;
use super::cache::{Allowance, CHUNK_BLOCKS, Chunks};
use super::fences::{Fences, PAGE_FENCES};
use super::manifest::{Listing, segment_name};
use super::merge::Block;
use super::residency::{PART_BYTES, Residency};
use super::trailer::{Outline, SegmentFile, Trailer};
use crate::answers::Answers;
use crate::block::Value;
use crate::error::IndexError;
use crate::key::Key;

/// How much is read or written at a time, when all of a segment is.
pub const SPAN_BYTES: usize = 256 << 10;
/// A default cloud volume gives this much in the time of one read.
pub const BYTES_PER_READ: u64 = 40 << 10;

pub struct Segment {
    pub file: SegmentFile,
    pub trailer: Trailer,
    /// It only guides prefetching, so no lookup waits for it.
    residency: Mutex<Residency>,
    /// From the first use of the cache on.
    chunks: Mutex<Option<Arc<Chunks>>>,
}

/// What lies under a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// Nothing. It then needs no removals. Its filter spares only inserts a read, so it has half the bits, with about one
    /// false match in 30, and gives way to others in memory.
    Oldest,
    AboveOthers,
}

/// What a lookup does about a block that is not in the page cache.
#[derive(Clone, Copy)]
pub enum OnMiss {
    Wait,
    Prefetch,
    /// The same, but blocks that lie close together are asked for in large reads, with all between them.
    Sweep,
}

/// One key of a batch, on its way down through the runs.
#[derive(Clone, Copy)]
pub struct KeySearch {
    pub key: Key,
    pub signature: Signature,
    /// Its place among the answers.
    pub place: usize,
    /// Whether it passed the filter of the segment that it has reached.
    pub is_matched: Option<bool>,
    /// Whether it goes no further down.
    pub has_ended: bool,
}

impl Segment {
    pub fn new(file: SegmentFile, outline: Outline, depth: Depth, memory: &Arc<IndexMemory>) -> Self {
        file.file.expect_random_reads();
        let residency = Residency::new(file.listing.block_bytes).into();
        let priority = if depth == Depth::Oldest { Priority::Other } else { Priority::Filter };
        Self { file, trailer: Trailer::new(outline, memory, priority), residency, chunks: Mutex::default() }
    }

    pub fn open(
        dir: &Dir,
        listing: Listing,
        depth: Depth,
        memory: &Arc<IndexMemory>,
    ) -> Result<Self, IndexError> {
        let file = dir.open(&segment_name(listing.number), Mode::Read).map_err(IndexError::reading)?;
        let file = SegmentFile { file, listing };
        Outline::read(&file).map(|outline| Self::new(file, outline, depth, memory))
    }

    pub fn listing(&self) -> &Listing {
        &self.file.listing
    }

    /// It has no key outside these.
    pub fn keys(&self) -> RangeInclusive<Key> {
        self.trailer.keys().expect("no run has an empty segment")
    }

    pub fn may_hold(&self, signature: Signature) -> Result<bool, IndexError> {
        self.trailer.filter.matches(signature, &self.file)
    }

    /// Empty for a removal, and `None` if the segment lacks the key, which must be among its [keys](Self::keys).
    pub fn get(&self, key: Key) -> Result<Option<Value>, IndexError> {
        let fences = self.trailer.fences(self.trailer.outline.page_of(key), &self.file)?;
        let (block, chunks) = (fences.block_of(key), self.chunks.lock().clone());
        let framed = match chunks.as_ref().and_then(|chunks| cached_block(chunks, &fences, block)) {
            Some(framed) => Cow::Borrowed(framed),
            None => self
                .read_block(fences.span(block..block + 1), OnMiss::Wait, &mut None)?
                .expect("a read that waits has an answer")
                .into(),
        };
        Ok(Entries::framed(framed)?.seek(key)?.map(Value::from_slice))
    }

    /// Ends those of `lookups` that this segment decides. They are among its keys, and in order. Each gets its answer, which is
    /// empty for a removal, or is left with none if the disk has only been asked for its block.
    ///
    /// Each step is done for all keys before the next, so that their cache misses overlap.
    pub fn look_up(
        &self,
        lookups: &mut [KeySearch],
        allowance: &Arc<Allowance>,
        on_miss: OnMiss,
        answers: &mut Answers,
    ) -> Result<(), IndexError> {
        let (trailer, mut lacks_pages) = (&self.trailer, false);
        // No branch depends on a filter's word, or it would wait for each in turn.
        for lookup in &mut *lookups {
            lookup.is_matched = trailer.filter.matches_in_memory(lookup.signature);
            lacks_pages |= lookup.is_matched.is_none();
        }
        if lacks_pages {
            trailer
                .match_rest(lookups.iter_mut().map(|it| (it.signature, &mut it.is_matched)), &self.file)?;
        }
        let matched = lookups.iter_mut().filter(|lookup| lookup.is_matched == Some(true)).collect_vec();
        if matched.is_empty() {
            return Ok(());
        }

        let numbers = matched.iter().map(|lookup| trailer.outline.page_of(lookup.key)).dedup_with_count();
        let (counts, numbers): (Vec<_>, Vec<_>) = numbers.unzip();
        let pages = trailer.many_fences(&numbers, &self.file)?;
        let pages = pages.iter().zip(counts).flat_map(|(page, count)| std::iter::repeat_n(&**page, count));
        let mut searches = Vec::with_capacity(matched.len());
        searches.extend(pages.zip(matched).map(|(page, lookup)| (page, page.guess(lookup.key), lookup)));
        std::hint::black_box(searches.iter().fold(0, |sum, (page, guess, _)| sum ^ page.warm(*guess)));
        searches.iter_mut().for_each(|(page, block, lookup)| *block = page.block_near(lookup.key, *block));

        let chunks = self.chunks(allowance);
        let cached = searches.iter().filter_map(|(page, block, _)| cached_block(&chunks, page, *block));
        std::hint::black_box(
            cached.flat_map(|block| block.iter().step_by(256)).fold(0, |sum, byte| sum ^ byte),
        );

        if let OnMiss::Sweep = on_miss {
            let absent =
                searches.iter().filter(|(page, block, _)| cached_block(&chunks, page, *block).is_none());
            let spans = absent.map(|(page, block, _)| page.span(*block..block + 1));
            let join = |a: Range<u64>, b: Range<u64>| {
                if b.start <= a.end + BYTES_PER_READ { Ok(a.start..b.end) } else { Err((a, b)) }
            };
            spans.coalesce(join).for_each(|span| self.prefetch_span(span));
        }

        // The block that was read last, which has no entries if it is not in the page cache.
        let (mut last, mut claimed) = ((usize::MAX, None), None);
        for (page, block, lookup) in searches {
            if !answers.lacks(lookup.place) {
                break;
            }
            if last.0 != block {
                let framed = self.load_block(&chunks, page, block, on_miss, &mut claimed)?;
                last = (block, framed.map(Entries::framed).transpose()?);
            }
            if let Some(entries) = &mut last.1 {
                answers.give(lookup.place, entries.seek(lookup.key)?);
            }
            lookup.has_ended = last.1.is_none() || !answers.lacks(lookup.place);
        }
        Ok(())
    }

    /// Has room for none until some may be cached.
    fn chunks(&self, allowance: &Arc<Allowance>) -> Arc<Chunks> {
        let new = |blocks| Arc::new(Chunks::new(blocks, allowance.clone()));
        let chunks = &mut *self.chunks.lock();
        if chunks.is_none() && allowance.limit() == 0 {
            return new(0);
        }
        chunks.get_or_insert_with(|| new(self.trailer.outline.len)).clone()
    }

    /// Each step caches one more chunk.
    pub fn fill_cache(&self, allowance: &Arc<Allowance>) -> impl Iterator<Item = Result<(), IndexError>> {
        let chunks = self.chunks(allowance);
        let fill = move |chunk| {
            if !chunks.may_take(chunk) {
                return Ok(None);
            }
            let fences = self.trailer.fences(chunk * CHUNK_BLOCKS / PAGE_FENCES, &self.file)?;
            let Some(span) = chunks.wanted(chunk, || chunk_span(&fences, chunk)) else { return Ok(None) };
            chunks.insert(chunk, span.start, self.file.read(span)?);
            Ok(Some(()))
        };
        (0..self.trailer.outline.len.div_ceil(CHUNK_BLOCKS)).map(fill).filter_map(Result::transpose)
    }

    /// Where the block is that `key` would be in, or the last.
    pub fn block_at(&self, key: Key) -> Result<Range<u64>, IndexError> {
        let key = key.min(*self.keys().end());
        let fences = self.trailer.fences(self.trailer.outline.page_of(key), &self.file)?;
        let block = fences.block_of(key);
        Ok(fences.span(block..block + 1))
    }

    pub fn prefetch_span(&self, blocks: Range<u64>) {
        // Linux reads only so much for each request.
        const PIECE: u64 = 128 << 10;
        blocks
            .clone()
            .step_by(PIECE as usize)
            .for_each(|start| self.file.file.prefetch(start..blocks.end.min(start + PIECE)));
    }

    pub fn drop_cache(&self) {
        self.chunks.lock().take();
    }

    /// Caches the block's chunk, if there is room.
    fn load_block<'a>(
        &self,
        chunks: &'a Chunks,
        fences: &Fences,
        block: usize,
        on_miss: OnMiss,
        claimed: &mut Option<u64>,
    ) -> Result<Option<Cow<'a, [u8]>>, IndexError> {
        let chunk = block / CHUNK_BLOCKS;
        if let Some(span) = chunks.wanted(chunk, || chunk_span(fences, chunk)) {
            let Some(bytes) = self.read_span(span.clone(), on_miss)? else { return Ok(None) };
            chunks.insert(chunk, span.start, bytes);
        }
        Ok(match cached_block(chunks, fences, block) {
            Some(framed) => Some(framed.into()),
            None => self.read_block(fences.span(block..block + 1), on_miss, claimed)?.map(Cow::Owned),
        })
    }

    /// `claimed` is the part that this batch fetched last, which may still be on its way.
    fn read_block(
        &self,
        block: Range<u64>,
        on_miss: OnMiss,
        claimed: &mut Option<u64>,
    ) -> Result<Option<Vec<u8>>, IndexError> {
        // A copy has mostly had its blocks fetched, and would pay the gate for them again.
        if Class::current().is_background()
            && let Some(framed) = self.file.file.read_cached(block.start, (block.end - block.start) as usize)
        {
            return Ok(Some(framed));
        }
        let parts = block.start / PART_BYTES..=(block.end - 1) / PART_BYTES;
        for part in
            parts.clone().filter(|&part| self.residency.try_lock().is_some_and(|mut it| it.claim(part)))
        {
            self.file.file.prefetch(part * PART_BYTES..(part + 1) * PART_BYTES);
            *claimed = Some(part);
        }
        let framed = self.read_span(block, on_miss)?;
        if matches!(on_miss, OnMiss::Prefetch) && *claimed < Some(*parts.start()) {
            self.residency.try_lock().into_iter().for_each(|mut it| it.note_read(framed.is_none()));
        }
        Ok(framed)
    }

    fn read_span(&self, span: Range<u64>, on_miss: OnMiss) -> Result<Option<Vec<u8>>, IndexError> {
        if let OnMiss::Wait = on_miss {
            return self.file.read(span).map(Some);
        }
        let bytes = self.file.file.read_cached(span.start, (span.end - span.start) as usize);
        if bytes.is_none() {
            self.file.file.prefetch(span);
        }
        Ok(bytes)
    }

    /// The last key of a block that ends at most about `bytes` after the start of the one for `key`, which is not past its keys.
    pub fn key_after(&self, key: Key, bytes: u64) -> Result<Key, IndexError> {
        let fences = self.trailer.fences(self.trailer.outline.page_of(key), &self.file)?;
        let first = fences.block_of(key);
        let near =
            (first..fences.blocks().end).take_while(|&it| fences.span(first..it).count() < bytes as usize);
        Ok(fences.last_key(near.last().unwrap_or(first)))
    }

    /// The blocks that may hold any of `keys`, in order. It reads `span_bytes` at a time.
    pub fn blocks(
        self: Arc<Self>,
        keys: RangeInclusive<Key>,
        span_bytes: usize,
    ) -> impl Iterator<Item = Result<Block, IndexError>> + use<> {
        let pages = self.trailer.outline.pages_of(&keys);
        let of_page = move |page| {
            let fences = self.trailer.fences(page, &self.file)?.into_owned();
            Ok::<_, IndexError>(self.clone().blocks_in(fences, &keys, span_bytes))
        };
        pages.map(of_page).flatten_ok().map(Result::flatten)
    }

    fn blocks_in(
        self: Arc<Self>,
        fences: Fences,
        keys: &RangeInclusive<Key>,
        span_bytes: usize,
    ) -> impl Iterator<Item = Result<Block, IndexError>> + use<> {
        let blocks = fences.block_of(*keys.start())..fences.block_of(*keys.end()) + 1;
        let (limit, mut span, mut span_start) = (fences.span(blocks.clone()).end, Vec::new(), 0);
        blocks.map(move |block| {
            let Range { start, end } = fences.span(block..block + 1);
            // Only a block of one value is this large.
            if end - start > SPAN_BYTES as u64 {
                let segment = self.clone();
                let read = move || Ok(Entries::framed(segment.file.read(start..end)?)?);
                return Ok(Block::Large(fences.last_key(block), Box::new(read)));
            }
            if end > span_start + span.len() as u64 {
                span = self.file.read(start..(start + span_bytes as u64).clamp(end, limit))?;
                span_start = start;
            }
            let framed = span[(start - span_start) as usize..(end - span_start) as usize].to_vec();
            Ok(Block::Read(Entries::framed(framed)?))
        })
    }
}

fn chunk_span(fences: &Fences, chunk: usize) -> Range<u64> {
    fences.span(chunk * CHUNK_BLOCKS..(chunk + 1) * CHUNK_BLOCKS)
}

fn cached_block<'a>(chunks: &'a Chunks, fences: &Fences, block: usize) -> Option<&'a [u8]> {
    let (start, bytes) = chunks.get(block / CHUNK_BLOCKS)?;
    let span = fences.span(block..block + 1);
    Some(&bytes[(span.start - start) as usize..(span.end - start) as usize])
}
