//! Writes one [segment](super::segment).

use std::io::{BufWriter, Write};
use std::sync::Arc;

use bucketsync_disk::paged::IndexMemory;
use bucketsync_disk::{Appender, Dir, Mode};
use bucketsync_model::codec::{Malformed, put_varint};
use bucketsync_model::filter::{Filter, Signature};

use super::block::{Builder, write_framed, write_framed_entry};
use super::manifest::{Listing, segment_name};
use super::segment::{Depth, SPAN_BYTES, Segment};
use super::trailer::{Outline, SegmentFile};
use crate::error::IndexError;
use crate::key::Key;

/// About 14 records. A lookup reads, checks and searches the whole block.
const BLOCK_BYTES: usize = 1000;
const SIGNATURES_AT_ONCE: usize = 256;

/// The smallest blocks with which trailers for this many keys fit in `bytes`, or else ones of a page. A filter takes up to
/// 2 bytes a key, and the fences of the smallest blocks 2.3.
pub fn block_bytes_within(bytes: usize, keys: u64) -> usize {
    match bytes as f64 / keys.max(1) as f64 {
        4.3.. => BLOCK_BYTES,
        3.2.. => 2 * BLOCK_BYTES,
        _ => 4 * BLOCK_BYTES,
    }
}

pub struct Writer {
    pub listing: Listing,
    depth: Depth,
    block_bytes: usize,
    out: BufWriter<Appender>,
    block: Builder,
    /// The first and the last so far.
    keys: Option<[Key; 2]>,
    fences: Builder,
    filter: Filter,
    /// They enter the filter together, so that their cache misses overlap.
    signatures: Vec<Signature>,
}

impl Writer {
    pub fn create(
        dir: &Dir,
        number: u64,
        depth: Depth,
        block_bytes: usize,
        most_keys: u64,
    ) -> Result<Self, IndexError> {
        let file = Appender::new(dir.open(&segment_name(number), Mode::New)?);
        Ok(Self {
            listing: Listing { number, ..Listing::default() },
            depth,
            block_bytes,
            out: BufWriter::with_capacity(SPAN_BYTES, file),
            block: Builder::default(),
            keys: None,
            fences: Builder::default(),
            filter: Filter::with_room_for(filter_room(depth, most_keys)),
            signatures: Vec::with_capacity(SIGNATURES_AT_ONCE),
        })
    }

    /// Keys must ascend.
    pub fn put(&mut self, key: Key, value: &[u8]) -> Result<(), IndexError> {
        if self.keys.is_some_and(|[_, last]| last >= key) {
            return Err(Malformed("keys are out of order").into());
        }
        if value.is_empty() && self.depth == Depth::Oldest {
            return Ok(());
        }
        if self.block.bytes().len() + value.len() > self.block_bytes {
            self.end_block()?;
        }
        if value.len() > SPAN_BYTES {
            self.listing.block_bytes += write_framed_entry(&mut self.out, key, value)?;
            self.put_fence(key);
        } else {
            self.block.put(key, value);
        }
        self.signatures.push(key.signature());
        if self.signatures.len() == SIGNATURES_AT_ONCE {
            self.fill_filter();
        }
        self.keys.get_or_insert([key; 2])[1] = key;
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
        let Some([_, last_key]) = self.keys.filter(|_| !self.block.is_empty()) else { return Ok(()) };
        self.listing.block_bytes += write_framed(&mut self.out, self.block.bytes())?;
        self.block.clear();
        self.put_fence(last_key);
        Ok(())
    }

    fn put_fence(&mut self, last_key: Key) {
        let mut end = Vec::new();
        put_varint(&mut end, self.listing.block_bytes);
        self.fences.put(last_key, &end);
    }

    /// Returns once the file's contents are durable. `None` if it has no key.
    pub fn finish(mut self, memory: &Arc<IndexMemory>) -> Result<Option<Segment>, IndexError> {
        self.end_block()?;
        self.fill_filter();
        let Self { mut listing, depth, mut out, fences, mut filter, keys, .. } = self;
        let Some([first_key, _]) = keys else { return Ok(None) };
        filter.shrink_to(filter_room(depth, listing.keys));
        let (trailer, outline) = Outline::encode(&mut listing, first_key, filter, fences.bytes());
        out.write_all(&trailer)?;
        out.flush()?;
        let file = out.into_parts().0.into_file();
        file.sync()?;
        let segment = Segment::new(SegmentFile { file, listing }, outline, depth, memory);
        segment.trailer.load(&segment.file, trailer)?;
        Ok(Some(segment))
    }
}

/// A large filter gets a size that can be halved many times, in case it has far fewer keys in the end.
fn filter_room(depth: Depth, keys: u64) -> u64 {
    let keys = if depth == Depth::Oldest { keys.div_ceil(2) } else { keys };
    keys.next_multiple_of((keys.next_power_of_two() / 64).max(1))
}
