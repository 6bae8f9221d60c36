//! What the store reports to operators.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_model::OpId;
use serde::{Deserialize, Serialize};

use crate::disk::files::Files;
use crate::disk::record::BucketRecord;
use crate::error::Result;
use crate::memtable::Tail;
use crate::tree::Tree;
use crate::version::heads_of;
use crate::{BucketKey, View};

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub ops_applied: Counter,
    pub checkpoints: Counter,
    pub flushes: Counter,
    pub bytes_written: Counter,
    pub reads: Counter,
    pub bytes_read: Counter,
    pub index_reads: Counter,
    pub buckets_compacted: Counter,
    pub ops_stripped: Counter,
    pub ops_folded: Counter,
    pub bytes_reclaimed: Counter,
    pub proofs_failed: Counter,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub applied: u64,
    pub durable: u64,
    pub published: OpId,
    /// The leader's clock at the published checkpoint, in milliseconds since 1970.
    pub published_ms: u64,
    /// As of each lane's last large merge, so it leaves out the newest.
    pub buckets: u64,
    pub live_rows: u64,
    pub live_bytes: u64,
    pub disk_bytes: u64,
    /// The part of that which is markers and REMOVEs.
    pub history_bytes: u64,
    pub runs: u64,
    pub unflushed_bytes: u64,
    /// The memtables, the block cache, the runs' indexes and the table of groups. It leaves out [heads](crate::Store::followed_bytes).
    #[serde(default)]
    pub memory_bytes: u64,
    /// The part of that which is indexes, and the table of groups.
    #[serde(default)]
    pub index_bytes: u64,
    pub compaction_paused: bool,
    /// Runs beyond the number that their lanes' sizes call for.
    pub compaction_queue: u64,

    // Counted since the store was opened.
    pub ops_applied: u64,
    pub checkpoints: u64,
    pub flushes: u64,
    pub bytes_written: u64,
    /// Reads of the store's files that a tablet waited for, whether or not the page cache answered them.
    pub reads: u64,
    pub bytes_read: u64,
    /// Reads of pages of the runs' indexes and of the table of groups. They go on only if those do not fit in memory.
    #[serde(default)]
    pub index_reads: u64,
    pub buckets_compacted: u64,
    pub ops_stripped: u64,
    pub ops_folded: u64,
    pub bytes_reclaimed: u64,
    /// Rewrites that failed their own proof and replaced nothing. Any is a bug.
    pub proofs_failed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketStats {
    pub name: String,
    pub live_rows: u64,
    pub live_bytes: u64,
    pub stored_bytes: u64,
    /// Ops since the last flush, a few seconds ago.
    pub recent_ops: u64,
}

/// Leaves the figures that only the store itself knows at their defaults.
pub(crate) fn gather(tree: &Tree, files: &Files) -> Stats {
    let counters = &files.counters;
    let snapshot = tree.snapshot();
    let (layers, timeline) = (snapshot.0.layers.clone(), &snapshot.0.timeline);
    let (applied, published, published_ms) = (timeline.applied, timeline.published, timeline.published_ms);
    drop(snapshot);

    let (version, lanes) = (&layers.version, &layers.version.lanes);
    let memtable_bytes: usize = layers.memtables.iter().map(|layer| layer.table.read().bytes).sum();
    let mut stats = Stats {
        applied,
        published,
        published_ms,
        buckets: version.buckets(),
        live_rows: version.prefixes.iter().map(|prefix| prefix.live_rows).sum(),
        live_bytes: version.prefixes.live_bytes(),
        disk_bytes: version.bytes(),
        history_bytes: lanes.iter().map(|lane| lane.weight().history_bytes).sum(),
        runs: lanes.iter().map(|lane| lane.runs.len() as u64).sum(),
        memory_bytes: (memtable_bytes + files.index_memory.bytes()) as u64 + files.cache.bytes(),
        index_bytes: files.index_memory.bytes() as u64,
        compaction_queue: lanes.iter().map(crate::compaction::policy::excess_runs).sum(),
        ops_applied: counters.ops_applied.get(),
        checkpoints: counters.checkpoints.get(),
        flushes: counters.flushes.get(),
        bytes_written: counters.bytes_written.get(),
        reads: counters.reads.get(),
        bytes_read: counters.bytes_read.get(),
        index_reads: counters.index_reads.get(),
        buckets_compacted: counters.buckets_compacted.get(),
        ops_stripped: counters.ops_stripped.get(),
        ops_folded: counters.ops_folded.get(),
        bytes_reclaimed: counters.bytes_reclaimed.get(),
        proofs_failed: counters.proofs_failed.get(),
        ..Stats::default()
    };
    let mut most_buckets = 0;
    for layer in layers.unflushed() {
        let memtable = layer.table.read();
        stats.live_rows = stats.live_rows.wrapping_add_signed(memtable.total.live_rows.cast_signed().into());
        stats.live_bytes = stats.live_bytes.wrapping_add(memtable.total.live_bytes);
        stats.unflushed_bytes += memtable.bytes as u64;
        most_buckets = most_buckets.max(memtable.bucket_count() as u64);
    }
    Stats { buckets: stats.buckets.max(most_buckets), ..stats }
}

/// Each run names its largest buckets, and the memtables are searched. Internal buckets are left out.
pub(crate) fn biggest_buckets(view: &View, count: usize) -> Result<Vec<BucketStats>> {
    let (layers, mut sizes) = (&view.layers, foldhash::HashMap::<String, u64>::default());
    for (bytes, packed) in layers.version.segments().flat_map(|segment| &segment.summary().largest) {
        // It fails for a bucket that has been dropped.
        if let Ok(name) = layers.version.prefixes.unpack(packed) {
            *sizes.entry(name).or_default() += bytes;
        }
    }
    for layer in layers.unflushed() {
        let memtable = layer.table.read();
        let growth = |(name, tail): (_, &Tail)| (tail.head_at(OpId::MAX).live_bytes.cast_signed(), name);
        for (bytes, name) in largest(memtable.tails().map(growth).collect(), count) {
            *sizes.entry(String::from(name)).or_default() += bytes.max(0).cast_unsigned();
        }
    }

    sizes.retain(|name, _| !bucketsync_model::is_internal_bucket(name));

    let mut biggest = Vec::new();
    for (_, name) in largest(sizes.into_iter().map(|(name, bytes)| (bytes, name)).collect(), 2 * count) {
        let (key, records) = (BucketKey::new(name.as_str()), layers.version.records(&name)?);
        let (mut head, mut recent_ops) = (heads_of(&records, OpId::MAX).newest, 0);
        for layer in layers.unflushed() {
            if let Some(tail) = layer.table.read().tail(key.hash, &name) {
                (head, recent_ops) = (head.then(tail.head_at(OpId::MAX)), recent_ops + tail.ops.len() as u64);
            }
        }
        let (live_rows, stored_bytes) =
            (head.live_rows.into(), records.iter().map(BucketRecord::stored_bytes).sum());
        biggest.push(BucketStats { name, live_rows, live_bytes: head.live_bytes, stored_bytes, recent_ops });
    }
    biggest.retain(|bucket| bucket.live_bytes > 0);
    biggest.sort_by_key(|bucket| std::cmp::Reverse(bucket.live_bytes));
    biggest.truncate(count);
    Ok(biggest)
}

fn largest<T: Ord>(mut all: Vec<T>, count: usize) -> Vec<T> {
    if count < all.len() {
        all.select_nth_unstable_by(count, |a, b| b.cmp(a));
        all.truncate(count);
    }
    all
}
