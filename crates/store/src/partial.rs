//! A store that holds only the buckets that its node's tablets have asked for.
//!
//! It follows the whole log, and passes over the ops of every other bucket. One that it lacks comes from a full
//! peer as a *parcel*: the bucket's heads and pages as of one position in the log. The peer may be ahead or behind.
//!
//! - If it is ahead, the parcel waits until this store has passed the bucket's last op.
//! - If it is behind, the ops since then are replayed from the last few seconds of the log, kept in memory.
//!
//! Either way the bucket ends up as if every op had been applied here. Nothing is evicted, and a restart forgets
//! every bucket.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_model::codec::{Malformed, Reader, put_varint};
use bucketsync_model::{Batch, OpId};

use crate::bucket::{Bucket, Weight, hash_name};
use crate::disk::page_builder::{Built, PageBuilder};
use crate::disk::record::{self, Record};
use crate::disk::segment::{PageRef, Stored, read_together};
use crate::disk::writer::SegmentWriter;
use crate::error::{At, Error, Result};
use crate::lane::Lane;
use crate::state::State;
use crate::table::Slot;
use crate::{BucketKey, Store};

/// Three seconds at 25,000 changes a second.
const RECENT_BYTES: usize = 32 << 20;
const CATCH_UP_POLL: Duration = Duration::from_micros(200);
const CATCH_UP_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone)]
struct Applied {
    batch: Batch,
    /// The last checkpoint before it.
    published: OpId,
    /// Of each op's bucket. Replaying holds up every reader, so it decodes only the batches that concern it.
    name_hashes: Arc<[u64]>,
}

/// The newest batches.
#[derive(Default)]
pub(crate) struct Recent {
    /// Every op above this id is here.
    after: OpId,
    batches: VecDeque<Applied>,
    bytes: usize,
}

impl Recent {
    pub fn starting_after(after: OpId) -> Self {
        Self { after, ..Self::default() }
    }

    pub fn push(&mut self, batch: &Batch, published: OpId, name_hashes: Arc<[u64]>) {
        let size = |batch: &Batch| batch.buffer().len() + size_of::<Applied>();
        self.bytes += size(batch);
        self.batches.push_back(Applied { batch: batch.clone(), published, name_hashes });
        while let Some(oldest) = self.batches.pop_front_if(|_| self.bytes > RECENT_BYTES) {
            (self.after, self.bytes) = (oldest.batch.last_id(), self.bytes - size(&oldest.batch));
        }
    }

    /// The batches after `position` that may have an op for one of these buckets, unless some are forgotten.
    fn since(&self, position: OpId, wanted: &foldhash::HashSet<u64>) -> Option<Vec<Applied>> {
        let first = self.batches.partition_point(|applied| applied.batch.last_id() <= position);
        let is_wanted = |applied: &&Applied| applied.name_hashes.iter().any(|hash| wanted.contains(hash));
        (self.after <= position).then(|| self.batches.range(first..).filter(is_wanted).cloned().collect())
    }
}

struct Parcel<'a> {
    /// The peer had applied the log through this id, and no further.
    position: OpId,
    /// Under a later config, the peer may have dropped a bucket that is still served here.
    config_version: u64,
    /// Each with its pages, back to back.
    buckets: Vec<(Bucket, &'a [u8])>,
}

impl<'a> Parcel<'a> {
    fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let mut parcel =
            Self { position: OpId(reader.varint()?), config_version: reader.varint()?, buckets: Vec::new() };
        while !reader.is_empty() {
            let mut bucket = Bucket::default();
            record::replay(&mut reader, &mut bucket)?;
            let pages = reader.take(bucket.stored_bytes() as usize)?;
            parcel.buckets.push((bucket, pages));
        }
        Ok(parcel)
    }

    /// Whether it holds nothing that lies in this store's future.
    fn is_due(&self, state: &State) -> bool {
        self.config_version <= config_version(state)
            && self.buckets.iter().all(|(bucket, _)| {
                bucket.heads.newest.last_op <= state.timeline.last_id()
                    && bucket.horizons.stripped <= state.timeline.published
            })
    }
}

fn config_version(state: &State) -> u64 {
    state.timeline.catalog.as_ref().map_or(0, |catalog| catalog.version)
}

impl Store {
    /// Whether the bucket must be fetched before its head means anything.
    pub fn lacks(&self, key: &BucketKey) -> bool {
        self.options.is_partial && self.state.read().bucket(key).is_none()
    }

    /// These buckets as they are now, for a partial peer's [`Store::unpack`]. Pages go as they are stored.
    pub fn pack(&self, names: Vec<String>) -> Result<Vec<u8>> {
        self.ensure_running()?;
        if self.options.is_partial {
            return Err(Error::Partial("it cannot stand in for a full node"));
        }
        let keys: Vec<_> = names.into_iter().map(BucketKey::new).collect();
        let (mut out, never_written) = (Vec::new(), Bucket::default());
        let state = self.state.read();
        put_varint(&mut out, state.timeline.last_id().0);
        put_varint(&mut out, config_version(&state));
        let copy = |key: &BucketKey| {
            let bucket @ Bucket { heads, pages, horizons, weight, .. } =
                state.bucket(key).unwrap_or(&never_written);
            let stored: Vec<_> = pages.iter().map(|page| state.segments.locate(*page)).collect();
            let tail = bucket.tail_between(OpId::ZERO, OpId::MAX).map(|(start, ops)| (start, ops.to_vec()));
            let (name, heads, pages) = (key.name().into(), heads.clone(), pages.clone());
            (
                Bucket { name, heads, pages, horizons: *horizons, weight: *weight, ..Bucket::default() },
                stored,
                tail,
            )
        };
        let copies: Vec<_> = keys.iter().map(copy).collect();
        drop(state);

        let pages = copies.iter().flat_map(|(_, stored, _)| stored).map(|stored| (stored, stored.page.len));
        let mut contents = self.note(read_together(pages))?.into_iter();
        out.reserve(contents.as_slice().iter().map(|page| page.len()).sum());
        let mut builder = PageBuilder::default();
        for (mut bucket, stored, tail) in copies {
            let mut tail_page: &[u8] = &[];
            if let Some((start, ops)) = tail {
                builder.begin(0, start);
                ops.iter().for_each(|(entry, row)| builder.entry(entry, row));
                let Built { bytes, last_op, directory_end, weight, .. } = builder.finish(false);
                bucket.pages.push(PageRef {
                    last_op,
                    segment: 0,
                    offset: 0,
                    len: bytes.len() as u32,
                    directory_end,
                });
                bucket.weight += weight;
                tail_page = bytes;
            }
            Record::Whole(&bucket, &bucket.heads).encode(&mut out);
            contents.by_ref().take(stored.len()).for_each(|page| out.extend_from_slice(&page));
            out.extend_from_slice(tail_page);
        }
        Ok(out)
    }

    /// Joins a peer's parcel to the log, and marks the followers of the buckets that it brings.
    pub fn unpack(&self, parcel: &[u8]) -> Result<()> {
        let (mut parcel, began) = (Parcel::decode(parcel).at(&self.dir)?, Instant::now());
        while !parcel.is_due(&self.state.read()) {
            if began.elapsed() > CATCH_UP_LIMIT {
                return Err(Error::Partial("it is too far behind its peer"));
            }
            std::thread::sleep(CATCH_UP_POLL);
        }

        // Held throughout, so that of two parcels with one bucket only the first brings it.
        let mut writer = self.parcel_writer.lock();
        let mut state = self.state.write();
        parcel
            .buckets
            .retain(|(bucket, _)| state.buckets.find(hash_name(&bucket.name), &bucket.name).is_none());
        let slots: Vec<_> = parcel.buckets.iter().map(|_| state.buckets.reserve()).collect();
        drop(state);
        let mut written = Vec::new();
        for ((bucket, pages), &slot) in parcel.buckets.iter_mut().zip(&slots) {
            written.extend(self.write_pages(&mut writer, slot, bucket, pages)?);
        }
        writer.write_out(self)?;

        let hashes: foldhash::HashSet<_> =
            parcel.buckets.iter().map(|(bucket, _)| hash_name(&bucket.name)).collect();
        let mut state = self.state.write();
        let missed = state
            .recent
            .since(parcel.position, &hashes)
            .ok_or(Error::Partial("its peer is too far behind"))?;
        written.iter().for_each(|stored| state.segments.claim(&stored.page));
        for ((bucket, _), &slot) in parcel.buckets.into_iter().zip(&slots) {
            let hash = hash_name(&bucket.name);
            state.lanes[Lane::of(slot)].add(&bucket);
            if bucket.heads.newest.last_op > state.timeline.published {
                state.unannounced.push(hash);
            }
            state.buckets.fill(slot, hash, bucket);
            // Its last op may be above the cut already, and then no later op would list it.
            state.unflushed.push(slot);
        }
        self.note(state.replay(&missed, &hashes, &slots).at(&self.dir))?;
        let woken = self.followers.mark(Vec::from_iter(hashes));
        drop(state);
        woken.iter().for_each(|follower| follower.wake());
        Ok(())
    }

    /// Stores a peer's pages in the lane of the bucket's slot here, and makes the bucket list them.
    fn write_pages(
        &self,
        writer: &mut SegmentWriter,
        slot: Slot,
        bucket: &mut Bucket,
        pages: &[u8],
    ) -> Result<Vec<Stored>> {
        let mut pages = Reader(pages);
        let write = |page: &mut PageRef| {
            let PageRef { last_op, len, directory_end, .. } = *page;
            let bytes = pages.take(len as usize).at(&self.dir)?;
            let stored = writer
                .append(self, &Built { slot, bytes, last_op, directory_end, weight: Weight::default() })?;
            *page = stored.page;
            Ok(stored)
        };
        bucket.pages.iter_mut().map(write).collect()
    }
}

impl State {
    /// Appends the ops that these buckets got while their parcel was on its way.
    fn replay(
        &mut self,
        batches: &[Applied],
        wanted: &foldhash::HashSet<u64>,
        slots: &[Slot],
    ) -> Result<(), Malformed> {
        for Applied { batch, published, name_hashes } in batches {
            for (op, &hash) in batch.ops().zip(name_hashes.iter()).filter(|(_, hash)| wanted.contains(hash)) {
                let op = op?;
                if self.buckets.find(hash, op.bucket).is_some_and(|slot| slots.contains(&slot)) {
                    self.append(hash, &op, batch, *published)?;
                }
            }
        }
        Ok(())
    }
}
