//! Encodes data lines, once for all the tablets that want the same one.
//!
//! A short line that is all that a new or returning tablet lacks is found before anything is read, by its bucket. It is sent
//! only while the head is the same, and the next such line replaces it. Any other short line is found once its ops are
//! chosen, by those ops, if it has enough of them. So nothing invalidates an entry.
//!
//! A long line is found by its [`Slot`], and is sent only to a tablet whose own next ops are the same. So a write to a big
//! bucket costs only the line that held the row, which is then replaced.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_model::{Checksum, OpId, WireOp};
use bucketsync_store::{BucketKey, DataLine, Store, TabletPosition};
use bucketsync_wire::{Body, EncodedLines, Encoding, Format, Span};
use foldhash::quality::RandomState;
use quick_cache::sync::{Cache, DefaultLifecycle, GuardResult, PlaceholderGuard};
use quick_cache::{OptionsBuilder, Weighter};
use smallvec::SmallVec;

use crate::bookmark::Bookmark;
use crate::cuts::Slot;
use crate::following::{Following, Watched};
use crate::line_batches::Draft;
use crate::long_line::{LongLine, sort_by_row};
use crate::{Error, Hub};

/// An entry must fit in one, and a long line takes megabytes.
const SHARDS: usize = 4;
/// A shorter line compresses better together with its neighbours, so it is kept uncompressed.
pub(crate) const WORTH_COMPRESSING_ALONE: usize = 8 << 10;
/// What the cache itself takes for an entry.
const ENTRY_BYTES: u64 = 192;
/// A small bucket's lines are kept once it has this many readers here. With fewer, the next is likely to go to another node.
const MANY_READERS: usize = 4;
/// Or from the first, while this fraction of the node's buckets have a second reader. On one node of twenty, an eighth do.
const OFTEN_SHARED: f32 = 0.25;
/// A bucket of this size is dear enough to read that its lines are kept for a reader that may come.
const LARGE_BUCKET_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    /// A [`DataLine::fingerprint`], and whether the line is terse.
    Ops(u128, bool),
    /// The bucket's latest line for a fresh tablet, or for a returning one.
    Journey { name_hash: u64, is_fresh: bool, rewinds: u64 },
    /// With a hash of the bucket's name, and whether the line is sorted by row.
    Long(u64, Slot, bool),
}

type Key = (Subject, Format, Encoding);

pub(crate) struct Encoded {
    block: EncodedLines,
    op_count: usize,
    /// Its [`DataLine::suits`].
    suits: Range<OpId>,
    /// What it was made for: a long line's [`LongLine::parts`], or a [`TabletPosition::journey`].
    parts: Box<[u128]>,
    /// Whether it is dear enough to make that only a full cache drops it.
    is_dear: bool,
    /// Whether it has been made or sent since the last [sweep](LineCache::sweep).
    is_wanted: AtomicBool,
}

impl Encoded {
    fn append_to(&self, body: &mut Body) {
        self.is_wanted.store(true, Relaxed);
        body.block(&self.block);
    }

    pub fn parts(&self) -> &[u128] {
        &self.parts
    }
}

/// Where a long line is to be kept once it is made.
pub(crate) struct Vacancy<'a> {
    key: Key,
    /// If the slot is empty. Others who would make the same line wait for this one.
    guard: Option<Guard<'a>>,
}

type Guard<'a> =
    PlaceholderGuard<'a, Key, Arc<Encoded>, Bytes, RandomState, DefaultLifecycle<Key, Arc<Encoded>>>;

#[derive(Clone)]
struct Bytes;

impl Weighter<Key, Arc<Encoded>> for Bytes {
    fn weight(&self, _: &Key, encoded: &Arc<Encoded>) -> u64 {
        encoded.block.len() as u64 + size_of_val(encoded.parts()) as u64 + ENTRY_BYTES
    }
}

pub(crate) struct LineCache {
    lines: Cache<Key, Arc<Encoded>, Bytes, RandomState>,
    names: RandomState,
}

impl LineCache {
    pub fn new(bytes: u64) -> Self {
        let entries = (bytes / WORTH_COMPRESSING_ALONE as u64) as usize + 1;
        let options = OptionsBuilder::new()
            .shards(SHARDS)
            .estimated_items_capacity(entries)
            .weight_capacity(bytes)
            .build();
        let lines = Cache::with_options(
            options.expect("all are given"),
            Bytes,
            Default::default(),
            Default::default(),
        );
        Self { lines, names: RandomState::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.lines.weight()
    }

    /// Drops the lines of small buckets that nobody has wanted since the last call. A write to a bucket leaves its lines
    /// behind, and they would otherwise fill the cache.
    pub fn sweep(&self) {
        self.lines.retain(|_, line| line.is_wanted.swap(false, Relaxed) || line.is_dear);
    }
}

/// Writes one tablet's data lines.
pub(crate) struct Sender<'a> {
    pub following: &'a Following,
    pub body: &'a mut Body,
    pub bookmark: &'a mut Bookmark,
    /// Whether the tablet's client can do without a [`Span`].
    pub is_terse: bool,
    /// Whether it can do without rising op ids within a line.
    pub takes_any_order: bool,
    /// Consecutive lines of a bucket may be joined up to about this size.
    pub long_line_bytes: Option<usize>,
    pub may_make_long_line: bool,
    pub reserve: &'a mut dyn FnMut(usize) -> bool,
    /// Present if the next line is to be kept, should it finish its bucket.
    pub draft: Option<Draft>,
}

impl<'a> Sender<'a> {
    /// Whether there is memory for the body and this much more.
    pub fn has_room_for(&mut self, bytes: usize) -> bool {
        (self.reserve)(self.body.len() + bytes)
    }

    /// Must come before any line that may leave its bucket's download unfinished.
    pub fn note_aim(&mut self) {
        self.bookmark.note_aim(self.following.checkpoint, self.body);
    }

    pub fn join(&self, long: &mut LongLine, line: &DataLine) -> Result<(), Error> {
        self.count_reset(line);
        long.push(self.following.hub.store(), line)
    }

    /// The line that is kept for this slot, which may hold other ops than this tablet's. And, if this tablet may make one,
    /// the place for it.
    pub fn find_long(&self, bucket: &BucketKey, slot: Slot) -> (Option<Arc<Encoded>>, Option<Vacancy<'a>>) {
        let cache = &self.following.hub.cache;
        let key = self.key(Subject::Long(cache.names.hash_one(bucket.name()), slot, self.takes_any_order));
        if !self.may_make_long_line {
            return (cache.lines.get(&key), None);
        }
        let (found, guard) = match cache.lines.get_value_or_guard(&key, None) {
            GuardResult::Value(line) => (Some(line), None),
            GuardResult::Guard(guard) => (None, Some(guard)),
            GuardResult::Timeout => (None, None),
        };
        (found.filter(|line| line.block.is_as_small_as(self.body.effort)), Some(Vacancy { key, guard }))
    }

    /// Returns its number of ops, unless there is no memory for it.
    pub fn send_kept(&mut self, line: &Encoded) -> Option<usize> {
        self.has_room_for(line.block.len()).then(|| {
            line.append_to(self.body);
            self.following.hub.counters.shared_lines.fetch_add(1, Relaxed);
            line.op_count
        })
    }

    pub fn send_long(&mut self, bucket: &BucketKey, long: LongLine, vacancy: Option<Vacancy>) {
        if long.is_empty() {
            return;
        }
        let mut ops = long.ops();
        if self.takes_any_order {
            sort_by_row(&mut ops);
        }
        gather_checksums(&mut ops);
        let line = bucketsync_wire::Line::Data { bucket: bucket.name(), span: None, ops: &ops };
        let Some(Vacancy { key, guard }) = vacancy else { return self.body.line(&line) };

        let Hub { cache, counters, .. } = &*self.following.hub;
        counters.shared_lines.fetch_add(1, Relaxed);
        counters.cache_misses.fetch_add(1, Relaxed);
        let block = EncodedLines::encode(&line, self.body.format(), self.body.encoding(), self.body.effort);
        self.body.block(&block);
        let (parts, is_wanted) = (long.parts[..].into(), true.into());
        let encoded = Arc::new(Encoded {
            block,
            op_count: ops.len(),
            suits: Range::default(),
            parts,
            is_dear: true,
            is_wanted,
        });
        match guard {
            Some(guard) => drop(guard.insert(encoded)),
            None => cache.lines.insert(key, encoded),
        }
    }

    /// Sends all that the tablet lacks of the bucket, if that is a line which another tablet was sent.
    /// Returns its number of ops.
    pub fn send_again(&mut self, key: &BucketKey, bucket: &Watched, from: TabletPosition) -> Option<usize> {
        let (journey, start) = self.is_worth_keeping(bucket).then(|| self.journey(key, bucket, from))??;
        let line = self.following.hub.cache.lines.get(&self.journey_key(key, from))?;
        let suits = line.parts() == [journey] && line.suits.contains(&start);
        (suits && line.block.is_as_small_as(self.body.effort)).then(|| self.send_kept(&line))?
    }

    pub fn send(
        &mut self,
        key: &BucketKey,
        bucket: &Watched,
        from: TabletPosition,
        line: &DataLine,
    ) -> Result<(), Error> {
        let hub = &*self.following.hub;
        let (store, counters, op_count) = (hub.store(), &hub.counters, line.op_count());
        self.count_reset(line);
        let (name, is_terse) = (key.name(), self.is_terse);
        let (format, encoding, effort) = (self.body.format(), self.body.encoding(), self.body.effort);
        let stands_alone = line.row_bytes >= WORTH_COMPRESSING_ALONE;
        let is_whole_journey = is_terse && !line.suits.is_empty();
        if let Some(draft) = self.draft.take().filter(|_| !(stands_alone || line.has_more || line.resets)) {
            let block = on_the_wire(store, name, line, is_terse, |line| {
                EncodedLines::encode(line, format, Encoding::Identity, effort)
            })?;
            self.body.block(&block);
            hub.line_batches.keep(draft, block, (op_count, Default::default()), counters);
            return Ok(());
        }
        if !(stands_alone || is_whole_journey) || !self.is_worth_keeping(bucket) {
            return on_the_wire(store, name, line, is_terse, |line| self.body.line(line));
        }

        counters.shared_lines.fetch_add(1, Relaxed);
        let encode = |parts: &[u128]| {
            counters.cache_misses.fetch_add(1, Relaxed);
            let encoding = if stands_alone { encoding } else { Encoding::Identity };
            let block = on_the_wire(store, name, line, is_terse, |line| {
                EncodedLines::encode(line, format, encoding, effort)
            })?;
            let (suits, is_dear) = (line.suits.clone(), bucket.head.live_bytes >= LARGE_BUCKET_BYTES);
            Ok::<_, Error>(Arc::new(Encoded {
                block,
                op_count,
                suits,
                parts: parts.into(),
                is_dear,
                is_wanted: true.into(),
            }))
        };
        if let Some((journey, _)) = self.journey(key, bucket, from).filter(|_| is_whole_journey) {
            let encoded = encode(&[journey])?;
            self.body.block(&encoded.block);
            hub.cache.lines.insert(self.journey_key(key, from), encoded);
            return Ok(());
        }
        let key = self.key(Subject::Ops(line.fingerprint(), is_terse));
        let mut found = hub.cache.lines.get_or_insert_with(&key, || encode(&[]))?;
        if !found.block.is_as_small_as(effort) {
            found = encode(&[])?;
            hub.cache.lines.insert(key, found.clone());
        }
        found.append_to(self.body);
        Ok(())
    }

    fn is_worth_keeping(&self, bucket: &Watched) -> bool {
        bucket.head.live_bytes >= LARGE_BUCKET_BYTES
            || bucket.followers() >= MANY_READERS
            || self.following.hub.store().shared_fraction() >= OFTEN_SHARED
    }

    fn count_reset(&self, line: &DataLine) {
        let counters = &self.following.hub.counters;
        if line.resets {
            counters.resets.fetch_add(1, Relaxed);
            counters.restarted_downloads.fetch_add(line.restarts.into(), Relaxed);
        }
    }

    /// A line with a span names its tablet's position, so only terse ones suit a range of positions.
    fn journey(&self, key: &BucketKey, bucket: &Watched, from: TabletPosition) -> Option<(u128, OpId)> {
        from.journey(key, &bucket.head).filter(|_| self.is_terse)
    }

    fn journey_key(&self, bucket: &BucketKey, from: TabletPosition) -> Key {
        let Following { hub, rewinds, .. } = self.following;
        let name_hash = hub.cache.names.hash_one(bucket.name());
        self.key(Subject::Journey { name_hash, is_fresh: from == TabletPosition::EMPTY, rewinds: *rewinds })
    }

    fn key(&self, subject: Subject) -> Key {
        (subject, self.body.format(), self.body.encoding())
    }
}

fn on_the_wire<T>(
    store: &Store,
    bucket: &str,
    line: &DataLine,
    is_terse: bool,
    encode: impl FnOnce(&bucketsync_wire::Line) -> T,
) -> Result<T, Error> {
    let mut ops = SmallVec::<[_; 8]>::with_capacity(line.op_count());
    line.ops(store, |op| ops.push(op))?;
    if is_terse {
        gather_checksums(&mut ops);
    }
    let span = (!is_terse).then_some(Span { after: line.after, has_more: line.has_more });
    Ok(encode(&bucketsync_wire::Line::Data { bucket, span, ops: &ops }))
}

/// Moves the checksums of a line's ops to its last. A client stores a line whole and only adds them up, and zeros take no
/// room once they are compressed. A CLEAR can only be the first op, so it too just adds to the sum that it has reset.
fn gather_checksums(ops: &mut [WireOp]) {
    let (mut sum, count) = (Checksum(0), ops.len());
    for (number, op) in (1..).zip(ops) {
        let (WireOp::Put { checksum, .. }
        | WireOp::Remove { checksum, .. }
        | WireOp::Move { checksum, .. }
        | WireOp::Clear { checksum, .. }) = op;
        sum += *checksum;
        *checksum = if number == count { sum } else { Checksum(0) };
    }
}
