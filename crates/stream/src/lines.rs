//! Encodes data lines, once for all the tablets that want the same one.

use std::sync::atomic::Ordering::Relaxed;

use bucketsync_store::{Line, Store};
use bucketsync_wire::{Block, Body, Encoding, Format};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::{Error, Hub};

/// A shorter line compresses better together with its neighbours, and costs little to encode again.
const WORTH_SHARING: usize = 8 << 10;

/// A line is keyed by the ops in it, so an entry can never be stale, and nothing invalidates one.
type Key = (u128, Format, Encoding);

#[derive(Clone)]
struct BlockBytes;

impl Weighter<Key, Block> for BlockBytes {
    fn weight(&self, _: &Key, block: &Block) -> u64 {
        block.len() as u64
    }
}

pub(crate) struct LineCache(Cache<Key, Block, BlockBytes>);

impl LineCache {
    pub fn new(bytes: u64) -> Self {
        Self(Cache::with_weighter((bytes / WORTH_SHARING as u64) as usize + 1, bytes, BlockBytes))
    }

    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }
}

impl Hub {
    pub(crate) fn send(&self, bucket: &str, line: &Line, body: &mut Body) -> Result<(), Error> {
        let counters = &self.counters;
        counters.ops_sent.fetch_add(line.op_count() as u64, Relaxed);
        if line.resets {
            counters.resets.fetch_add(1, Relaxed);
            counters.restarted_downloads.fetch_add(line.restarts.into(), Relaxed);
        }
        if line.row_bytes < WORTH_SHARING {
            return on_the_wire(self.store(), bucket, line, |line| body.line(line));
        }
        let (format, encoding) = (body.format(), body.encoding());
        counters.shared_lines.fetch_add(1, Relaxed);
        let block = self.cache.0.get_or_insert_with(&(line.fingerprint(), format, encoding), || {
            counters.cache_misses.fetch_add(1, Relaxed);
            on_the_wire(self.store(), bucket, line, |line| Block::encode(line, format, encoding))
        })?;
        body.block(&block);
        Ok(())
    }
}

fn on_the_wire<T>(
    store: &Store,
    bucket: &str,
    line: &Line,
    encode: impl FnOnce(&bucketsync_wire::Line) -> T,
) -> Result<T, Error> {
    let mut ops = Vec::with_capacity(line.op_count());
    line.ops(store, |op| ops.push(op))?;
    Ok(encode(&bucketsync_wire::Line::Data { bucket, after: line.after, has_more: line.has_more, ops: &ops }))
}
