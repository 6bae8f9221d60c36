//! A run is a file of small blocks in key order, written once. A trailer, which is kept in memory, holds each block's
//! last key and a filter, so that a lookup reads one block or none.

use std::borrow::Cow;
use std::io::{BufWriter, Write};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bucketsync_disk::{Appender, Dir, File, Mode};
use bucketsync_model::codec::{Malformed, Reader};
use bucketsync_model::filter::{Filter, Signature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::block::{Builder, Entries, unframe, write_framed};
use super::cache::{Allowance, CHUNK_BLOCKS, Chunks};
use super::fences::{BlockSearch, Fences};
use super::manifest::run_name;
use super::merge::Block;
use super::residency::{PART_BYTES, Residency};
use super::{IndexError, Value};
use crate::key::Key;

/// About 14 records. A lookup reads, checks and searches the whole block.
const BLOCK_BYTES: usize = 1000;
/// How much is read or written at a time, when all of a run is.
const SPAN_BYTES: usize = 256 << 10;
const SIGNATURES_AT_ONCE: usize = 256;

/// What the manifest says of a run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub number: u64,
    pub keys: u64,
    pub removals: u64,
    /// About how many of its keys are in no older run, and so leave nothing dead below.
    #[serde(default)]
    pub new_keys: u64,
    /// Where the trailer starts.
    pub block_bytes: u64,
    pub file_bytes: u64,
}

pub struct Run {
    pub listing: Listing,
    file: File,
    fences: Fences,
    filter: Filter,
    /// It only guides prefetching, so no lookup waits for it.
    residency: Mutex<Residency>,
    /// From the first use of the cache on.
    chunks: Mutex<Option<Arc<Chunks>>>,
}

/// What a lookup does about a block that is not in the page cache.
#[derive(Clone, Copy)]
pub enum OnMiss {
    Wait,
    Prefetch,
}

/// One key of a batch, on its way down through the runs.
#[derive(Clone, Copy)]
pub struct KeySearch {
    pub key: Key,
    pub signature: Signature,
    /// Its place among the answers.
    pub place: usize,
    /// Whether it passed the filter of the run that it has reached.
    pub is_matched: bool,
}

impl Run {
    fn new(listing: Listing, file: File, fences: Fences, filter: Filter) -> Self {
        file.expect_random_reads();
        let residency = Residency::new(listing.block_bytes).into();
        Self { listing, file, fences, filter, residency, chunks: Mutex::default() }
    }

    pub fn open(dir: &Dir, listing: Listing) -> Result<Self, IndexError> {
        let file = dir.open(&run_name(listing.number), Mode::Read).map_err(IndexError::reading)?;
        let trailer = read(&file, listing.block_bytes..listing.file_bytes)?;
        let mut reader = Reader(unframe(&trailer)?);
        let filter = Filter::decode(&mut reader)?;
        Ok(Self::new(listing, file, Fences::decode(reader.0)?, filter))
    }

    /// Empty for a removal, and `None` if the run lacks the key.
    pub fn get(&self, key: Key) -> Result<Option<Value>, IndexError> {
        let (block, chunks) = (self.fences.block_of(key), self.chunks.lock().clone());
        if block == self.fences.len() {
            return Ok(None);
        }
        let framed = match chunks.as_ref().and_then(|chunks| self.cached_block(chunks, block)) {
            Some(framed) => Cow::Borrowed(framed),
            None => self
                .read_block(block, OnMiss::Wait, &mut None)?
                .expect("a read that waits has an answer")
                .into(),
        };
        Ok(Entries::framed(framed)?.seek(key)?.map(Value::from_slice))
    }

    /// Takes out of `lookups`, which are in key order, those that this run decides. Each gets its answer, which is empty
    /// for a removal, or is left with none if the disk has only been asked for its block. `matched` is scratch space.
    ///
    /// Each step is done for all keys before the next, so that their cache misses overlap.
    pub fn look_up(
        &self,
        lookups: &mut Vec<KeySearch>,
        matched: &mut Vec<BlockSearch>,
        allowance: &Arc<Allowance>,
        on_miss: OnMiss,
        answers: &mut [Option<Value>],
    ) -> Result<(), IndexError> {
        // No branch depends on a filter's word, or it would wait for each in turn.
        lookups.iter_mut().for_each(|lookup| lookup.is_matched = self.filter.may_hold(lookup.signature));
        matched.clear();
        matched.extend(
            lookups.iter().filter(|lookup| lookup.is_matched).map(|lookup| BlockSearch::new(lookup.key)),
        );
        self.fences.search(matched);

        let chunks = self.chunks(allowance);
        let cached = matched.iter().filter_map(|search| self.cached_block(&chunks, search.block));
        std::hint::black_box(
            cached.flat_map(|block| block.iter().step_by(256)).fold(0, |sum, byte| sum ^ byte),
        );

        let (mut blocks, mut claimed) = (matched.iter().map(|search| search.block), None);
        // The block that was read last, which has no entries if it is not in the page cache.
        let mut last = (usize::MAX, None);
        let mut kept = 0;
        for nth in 0..lookups.len() {
            let lookup = lookups[nth];
            let block = lookup.is_matched.then(|| blocks.next()).flatten();
            if let Some(block) = block.filter(|&block| block < self.fences.len()) {
                if last.0 != block {
                    let framed = self.load_block(&chunks, block, on_miss, &mut claimed)?;
                    last = (block, framed.map(Entries::framed).transpose()?);
                }
                let Some(entries) = &mut last.1 else { continue };
                if let Some(value) = entries.seek(lookup.key)? {
                    answers[lookup.place] = Some(Value::from_slice(value));
                    continue;
                }
            }
            lookups[kept] = lookup;
            kept += 1;
        }
        lookups.truncate(kept);
        Ok(())
    }

    fn chunks(&self, allowance: &Arc<Allowance>) -> Arc<Chunks> {
        let new = || Chunks::new(self.fences.len(), allowance.clone()).into();
        self.chunks.lock().get_or_insert_with(new).clone()
    }

    /// Each step caches one more chunk and gives true, or only asks the disk for it and gives false.
    pub fn fill_cache(&self, allowance: &Arc<Allowance>) -> impl Iterator<Item = Result<bool, IndexError>> {
        let chunks = self.chunks(allowance);
        (0..self.fences.len().div_ceil(CHUNK_BLOCKS)).filter_map(move |chunk| {
            let span = chunks.wanted(chunk, || self.chunk_span(chunk))?;
            let insert = |bytes| chunks.insert(chunk, span.start, bytes);
            Some(self.read_span(span.clone(), OnMiss::Prefetch).map(|bytes| bytes.map(insert).is_some()))
        })
    }

    pub fn drop_cache(&self) {
        self.chunks.lock().take();
    }

    fn chunk_span(&self, chunk: usize) -> Range<u64> {
        self.fences.span(chunk * CHUNK_BLOCKS..(chunk + 1) * CHUNK_BLOCKS)
    }

    fn cached_block<'a>(&self, chunks: &'a Chunks, block: usize) -> Option<&'a [u8]> {
        let (start, bytes) = chunks.get(block / CHUNK_BLOCKS)?;
        let span = self.fences.span(block..block + 1);
        Some(&bytes[(span.start - start) as usize..(span.end - start) as usize])
    }

    /// Caches the block's chunk, if there is room.
    fn load_block<'a>(
        &self,
        chunks: &'a Chunks,
        block: usize,
        on_miss: OnMiss,
        claimed: &mut Option<u64>,
    ) -> Result<Option<Cow<'a, [u8]>>, IndexError> {
        let chunk = block / CHUNK_BLOCKS;
        if let Some(span) = chunks.wanted(chunk, || self.chunk_span(chunk)) {
            let Some(bytes) = self.read_span(span.clone(), on_miss)? else { return Ok(None) };
            chunks.insert(chunk, span.start, bytes);
        }
        Ok(match self.cached_block(chunks, block) {
            Some(framed) => Some(framed.into()),
            None => self.read_block(block, on_miss, claimed)?.map(Cow::Owned),
        })
    }

    /// `claimed` is the part that this batch fetched last, which may still be on its way.
    fn read_block(
        &self,
        block: usize,
        on_miss: OnMiss,
        claimed: &mut Option<u64>,
    ) -> Result<Option<Vec<u8>>, IndexError> {
        let block = self.fences.span(block..block + 1);
        let parts = block.start / PART_BYTES..=(block.end - 1) / PART_BYTES;
        for part in
            parts.clone().filter(|&part| self.residency.try_lock().is_some_and(|mut it| it.claim(part)))
        {
            self.file.prefetch(part * PART_BYTES..(part + 1) * PART_BYTES);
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
            return read(&self.file, span).map(Some);
        }
        let bytes = self.file.read_cached(span.start, (span.end - span.start) as usize);
        if bytes.is_none() {
            self.file.prefetch(span);
        }
        Ok(bytes)
    }

    pub fn may_hold(&self, signature: Signature) -> bool {
        self.filter.may_hold(signature)
    }

    /// The last key of the block that ends about `bytes` after the start of the one for `key`, if that exists.
    pub fn key_after(&self, key: Key, bytes: u64) -> Option<Key> {
        let (first, span) = (self.fences.block_of(key), |blocks| self.fences.span(blocks));
        let near =
            (first..self.fences.len()).take_while(|&block| span(first..block).count() < bytes as usize);
        near.last().map(|block| self.fences.last_key(block))
    }

    /// The blocks that may hold any of `keys`, in order.
    pub fn blocks(
        self: Arc<Self>,
        keys: &RangeInclusive<Key>,
    ) -> impl Iterator<Item = Result<Block, IndexError>> + use<> {
        let fences = &self.fences;
        let blocks = fences.block_of(*keys.start())..fences.len().min(fences.block_of(*keys.end()) + 1);
        let (limit, mut span, mut span_start) = (fences.span(blocks.clone()).end, Vec::new(), 0);
        blocks.map(move |block| {
            let Range { start, end } = self.fences.span(block..block + 1);
            // Only a block of one value is this large.
            if end - start > SPAN_BYTES as u64 {
                let run = self.clone();
                let read = move || Ok(Entries::framed(read(&run.file, start..end)?)?);
                return Ok(Block::Large(self.fences.last_key(block), Box::new(read)));
            }
            if end > span_start + span.len() as u64 {
                span = read(&self.file, start..(start + SPAN_BYTES as u64).clamp(end, limit))?;
                span_start = start;
            }
            let framed = span[(start - span_start) as usize..(end - span_start) as usize].to_vec();
            Ok(Block::Read(Entries::framed(framed)?))
        })
    }
}

fn read(file: &File, span: Range<u64>) -> Result<Vec<u8>, IndexError> {
    file.read_at(span.start, (span.end - span.start) as usize).map_err(IndexError::reading)
}

/// What lies under a new run.
#[derive(Clone, Copy)]
pub enum Depth {
    /// Nothing. It then needs no removals. Its filter spares only inserts a read, so it has half the bits: about one key
    /// in 30 is a false match.
    Oldest,
    AboveOthers,
}

/// How much memory a run's trailer spends to make lookups cheap.
#[derive(Clone, Copy)]
pub struct Grain {
    block_bytes: usize,
    has_full_filter: bool,
}

impl Grain {
    /// The finest at which trailers for this many keys fit in `bytes`, or else the coarsest, which takes 1.2 bytes a key.
    pub fn within(bytes: usize, keys: u64) -> Self {
        let (blocks, has_full_filter) = match bytes as f64 / keys.max(1) as f64 {
            3.7.. => (1, true),
            2.9.. => (2, true),
            2.5.. => (4, true),
            1.5.. => (4, false),
            _ => (8, false),
        };
        Self { block_bytes: blocks * BLOCK_BYTES, has_full_filter }
    }
}

pub struct Writer {
    listing: Listing,
    keeps_removals: bool,
    block_bytes: usize,
    out: BufWriter<Appender>,
    block: Builder,
    last_key: Option<Key>,
    fences: Fences,
    filter: Filter,
    /// They enter the filter together, so that their cache misses overlap.
    signatures: Vec<Signature>,
}

impl Writer {
    pub fn create(
        dir: &Dir,
        number: u64,
        depth: Depth,
        grain: Grain,
        most_keys: u64,
    ) -> Result<Self, IndexError> {
        let file = Appender::new(dir.open(&run_name(number), Mode::New)?);
        let keeps_removals = matches!(depth, Depth::AboveOthers);
        let filter = Filter::with_room_for(most_keys.div_ceil(if keeps_removals && grain.has_full_filter {
            1
        } else {
            2
        }));
        Ok(Self {
            listing: Listing { number, ..Listing::default() },
            keeps_removals,
            block_bytes: grain.block_bytes,
            out: BufWriter::with_capacity(SPAN_BYTES, file),
            block: Builder::default(),
            last_key: None,
            fences: Fences::default(),
            filter,
            signatures: Vec::with_capacity(SIGNATURES_AT_ONCE),
        })
    }

    /// Keys must ascend.
    pub fn put(&mut self, key: Key, value: &[u8]) -> Result<(), IndexError> {
        if self.last_key >= Some(key) {
            return Err(Malformed("keys are out of order").into());
        }
        if value.is_empty() && !self.keeps_removals {
            return Ok(());
        }
        if self.block.bytes().len() + value.len() > self.block_bytes {
            self.end_block()?;
        }
        self.block.put(key, value);
        self.signatures.push(key.signature());
        if self.signatures.len() == SIGNATURES_AT_ONCE {
            self.fill_filter();
        }
        self.last_key = Some(key);
        self.listing.keys += 1;
        self.listing.removals += u64::from(value.is_empty());
        Ok(())
    }

    pub fn note_new_keys(&mut self, count: u64) {
        self.listing.new_keys = count.min(self.listing.keys);
    }

    fn fill_filter(&mut self) {
        self.signatures.drain(..).for_each(|signature| self.filter.insert(signature));
    }

    fn end_block(&mut self) -> Result<(), IndexError> {
        let Some(last_key) = self.last_key.filter(|_| !self.block.is_empty()) else { return Ok(()) };
        self.listing.block_bytes += write_framed(&mut self.out, self.block.bytes())?;
        self.block.clear();
        self.fences.push(last_key, self.listing.block_bytes);
        Ok(())
    }

    /// Returns once the file's contents are durable.
    pub fn finish(mut self) -> Result<Run, IndexError> {
        self.end_block()?;
        self.fill_filter();
        let Self { mut listing, mut out, mut fences, filter, .. } = self;
        let mut trailer = Vec::new();
        filter.encode(&mut trailer);
        trailer.extend(fences.encode());
        listing.file_bytes = listing.block_bytes + write_framed(&mut out, &trailer)?;
        out.flush()?;
        let file = out.into_parts().0.into_file();
        file.sync()?;
        fences.shrink_to_fit();
        Ok(Run::new(listing, file, fences, filter))
    }
}
