//! Moves buckets to the keys that the next table gives them, one range of their current keys at a step.
//!
//! A moved bucket gets one whole record in a new run of its new lane. Its old records stay until their lane is merged.
//! The run and the new boundary take effect in one version, so every reader finds each bucket in exactly one place.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{Placement, Table};
use crate::compaction::Parts;
use crate::compaction::policy::{Effort, Policy};
use crate::compaction::rewrite::Rewriter;
use crate::disk::files::Urgency;
use crate::disk::record::BucketRecord;
use crate::disk::run::Run;
use crate::disk::scan::Scan;
use crate::disk::segment_writer::LaneWriter;
use crate::error::Result;
use crate::key::{Key, LANES};
use crate::stand_in::stand_in;
use crate::version::Version;

/// Of a small move. Each may take a read, and merges wait for the step.
const MOST_KEYS: usize = 1 << 15;

/// Of a large one. Finding them takes twice their 8 MB.
const MOST_STAGED_KEYS: usize = 1 << 20;

/// The buckets of one step, by their new key and their name.
#[derive(Default)]
struct MovingBuckets {
    buckets: BTreeMap<(Key, Vec<u8>), Vec<BucketRecord>>,
    /// By the lane that they leave.
    stored_bytes: [u64; LANES],
}

/// The part of a move that is made next. Finding it takes a pass over both tables, so it is kept from step to step.
struct Stage {
    /// The current keys of the buckets that are still to move, in order.
    keys: Vec<Key>,
    /// Where the next stage begins, if there is one.
    end: Option<Key>,
}

impl Stage {
    /// Each step adds a run to every lane, so a small move is one stage. A large one is made a lane at a time.
    fn at(from: Key, current: Option<&Table>, next: &Table) -> Result<Self> {
        let (mut keys, mut end) = (Vec::new(), None);
        let most_keys = MOST_KEYS.min(next.len() / LANES);
        let mut is_large = false;
        next.visit_changed_keys(current, |key| {
            if key >= from && end.is_none_or(|end| key < end) {
                keys.push(key);
                is_large |= keys.len() > most_keys;
                if keys.len() == 2 * MOST_STAGED_KEYS {
                    end = Some(*keys.select_nth_unstable(MOST_STAGED_KEYS).1);
                    keys.truncate(MOST_STAGED_KEYS);
                }
            }
        })?;
        keys.sort_unstable();
        if is_large && keys[0].lane() + 1 < LANES {
            let lane_end = Key::first_of_lane(keys[0].lane() + 1);
            end = Some(end.map_or(lane_end, |end| end.min(lane_end)));
            keys.retain(|key| *key < lane_end);
        }
        Ok(Self { keys, end })
    }
}

#[derive(Default)]
pub struct Mover {
    /// What is left of a stage that the last step did not finish.
    stage: Option<Stage>,
}

impl Mover {
    pub fn step(&mut self, parts: Parts) -> Result<()> {
        let Placement { current, next } = parts.tree.version().placement.clone();
        let (next, from) = next.expect("a move is under way");
        let stage = self.stage.take();
        let mut stage = stage.map_or_else(|| Stage::at(from, current.as_deref(), &next), Ok)?;
        assert!(stage.keys.first().is_none_or(|first| *first >= from), "no bucket is moved twice");
        let (mut claims, began) = (parts.claims.lock(), parts.tree.version());
        by_lane(&stage.keys)
            .map(|keys| keys[0].lane())
            .for_each(|lane| claims[lane] = began.lanes[lane].runs.len());
        drop(claims);
        let moved = move_some(parts, &began, next, &stage);
        *parts.claims.lock() = Default::default();
        stage.keys.drain(..moved?);
        self.stage = Some(stage).filter(|stage| !stage.keys.is_empty());
        Ok(())
    }
}

/// Returns how many of the stage's keys it has moved.
fn move_some(parts: Parts, began: &Version, next: Arc<Table>, stage: &Stage) -> Result<usize> {
    let (mut end, mut batch) = (stage.end, MovingBuckets::default());
    // A step holds about as much as a memtable does.
    let most_bytes = parts.options.flush_bytes as u64 / 2;
    for keys in by_lane(&stage.keys) {
        let runs = &began.lanes[keys[0].lane()].runs;
        if let Some(key) = batch.collect(&next, runs, keys, Urgency::Background, most_bytes)? {
            end = Some(key);
            break;
        }
    }
    let keys = &stage.keys[..stage.keys.partition_point(|key| end.is_none_or(|end| *key < end))];

    // A flush would add to these buckets under their old keys, so none may run from here on.
    let _flusher = parts.flusher.lock();
    let version = parts.tree.version();
    for keys in by_lane(keys) {
        let lane = keys[0].lane();
        let flushed_since = &version.lanes[lane].runs[began.lanes[lane].runs.len()..];
        batch.collect(&next, flushed_since, keys, Urgency::Flush, u64::MAX)?;
    }

    let policy = Policy::new(&version, parts.options, Effort::Copy);
    let mut rewriter = Rewriter::new(parts, &version, &policy, Urgency::Flush);
    let mut lanes = LaneWriter::new(parts.files, version.seed);
    for ((key, _), records) in &batch.buckets {
        if version.prefixes.of_packed(records[0].name()).is_some() {
            rewriter.rewrite(*key, records, true, lanes.writer_for(*key)?)?;
        }
    }
    let moved = lanes.finish()?;
    parts.tree.install(|version| {
        version.add_runs(moved);
        for last in by_lane(keys).map(|keys| keys[keys.len() - 1]) {
            let lane = &mut version.lanes[last.lane()];
            lane.stale_bytes += batch.stored_bytes[last.lane()];
            lane.last_stale = lane.last_stale.max(Some(last));
        }
        match end {
            Some(end) => version.placement.next = Some((next, end)),
            None => version.placement = Placement { current: Some(next), next: None },
        }
    });
    Ok(keys.len())
}

fn by_lane(keys: &[Key]) -> impl Iterator<Item = &[Key]> {
    keys.chunk_by(|a, b| a.lane() == b.lane())
}

impl MovingBuckets {
    /// Adds the records that have these keys, until it holds `most_bytes`. Returns the key at which it then stopped.
    fn collect(
        &mut self,
        next: &Table,
        runs: &[Run],
        mut keys: &[Key],
        urgency: Urgency,
        most_bytes: u64,
    ) -> Result<Option<Key>> {
        let (mut scan, mut records, mut last_key) = (Scan::new(runs, keys[0], urgency)?, Vec::new(), None);
        while let Some(key) = scan.next_among(&mut keys, &mut records)? {
            let is_full = || self.stored_bytes.iter().sum::<u64>() >= most_bytes.max(1);
            if last_key.replace(key) != Some(key) && is_full() {
                return Ok(Some(key));
            }
            self.stored_bytes[key.lane()] += records.iter().map(BucketRecord::stored_bytes).sum::<u64>();
            let place = (next.key(key.affinity())?, records[0].name().to_vec());
            // A bucket that was collected under its stand-in may have been used again since.
            let erased = self.buckets.remove(&(place.0, stand_in(&place.1)));
            let gathered = self.buckets.entry(place).or_default();
            gathered.extend(erased.map(|erased| erased[0].renamed(records[0].name())).transpose()?);
            assert!(gathered.is_empty() || !records[0].header.is_whole, "a flush writes no whole record");
            // A record shares its buffer with all that was read beside it, which may be a hundred times as much.
            let own = |record: BucketRecord| {
                BucketRecord::decode(Bytes::copy_from_slice(&record.encoded), &record.file)
            };
            records.drain(..).try_for_each(|record| own(record).map(|record| gathered.push(record)))?;
        }
        Ok(None)
    }
}
