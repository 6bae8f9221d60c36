//! Writes adjoining runs of a lane as one, a segment at a step.
//!
//! Each step takes the next range of keys out of all the runs, and puts it into the oldest. So every step leaves a sound
//! lane, and frees the files that it has passed.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bucketsync_model::OpId;

use super::policy::{Effort, Merge, Policy};
use super::rewrite::{Rewriter, Stop, Tally};
use super::{Claims, Parts, Report, prune};
use crate::disk::files::Urgency;
use crate::disk::run::{Run, Slice};
use crate::disk::scan::Scan;
use crate::disk::segment::Segment;
use crate::disk::segment_writer::{Level, SegmentWriter};
use crate::error::Result;
use crate::follow::Follower;
use crate::key::Key;
use crate::version::Version;

/// A step reads at most this many segments' worth, however little of it is left to write.
const MOST_READ_SEGMENTS: u64 = 4;

pub(super) struct Merging {
    pub lane: usize,
    runs: Range<usize>,
    /// Its horizon stays as it was at the start.
    pub policy: Policy,
    /// How many of the oldest run's slices are finished.
    finished: usize,
    /// The lane's, at the start.
    stale_bytes: u64,
    /// The bytes of superseded rows that it has written, if it is a bottom merge.
    pub garbage: u64,
    /// The newest reader that kept any of them, and its checkpoint.
    pub last_reader: Option<(Weak<Follower>, OpId)>,
    /// Whether a bucket had more garbage than one rewrite takes.
    pub has_left_garbage: bool,
}

/// What a step wrote.
struct Written {
    segment: Option<Arc<Segment>>,
    /// What is left of each run.
    rest: Vec<Run>,
    tally: Tally,
}

impl Merging {
    pub fn new(version: &Version, Merge { lane, first_run }: Merge, policy: Policy) -> Self {
        Self {
            lane,
            runs: first_run..version.lanes[lane].runs.len(),
            policy,
            finished: 0,
            stale_bytes: version.lanes[lane].stale_bytes,
            garbage: 0,
            last_reader: None,
            has_left_garbage: false,
        }
    }

    /// Whether it takes the lane's oldest run, and so all of each bucket.
    pub fn is_bottom(&self) -> bool {
        self.runs.start == 0
    }

    /// Returns whether that was the last step.
    pub fn step(&mut self, parts: Parts, report: &mut Report) -> Result<bool> {
        let (version, counters) = (parts.tree.version(), &parts.files.counters);
        let mut runs = version.lanes[self.lane].runs[self.runs.clone()].to_vec();
        let Some(oldest) = runs.first().cloned() else { return Ok(true) };
        let newer_key = runs[1..].iter().filter_map(|run| Some(run.slices().first()?.first_key)).min();
        while self.can_stay(parts, &version, &oldest.slices()[self.finished..], newer_key) {
            self.finished += 1;
        }
        let (finished, unfinished) = oldest.slices().split_at(self.finished);
        if unfinished.is_empty() && newer_key.is_none() {
            return Ok(true);
        }
        runs[0] = unfinished.iter().cloned().collect();

        let Written { segment, mut rest, tally } = match self.write(parts, &version, &runs, &self.policy) {
            Err(Stop::Disproved { bucket, reason }) if self.policy.effort != Effort::Copy => {
                tracing::error!(bucket, reason, "a rewrite failed its proof, so its merge keeps every op");
                counters.proofs_failed.add(1);
                report.proofs_failed += 1;
                self.write(parts, &version, &runs, &self.policy.copying())?
            }
            written => written?,
        };
        if let (Some(segment), Effort::Purge { .. }) = (&segment, self.policy.effort) {
            // It is still in the page cache.
            prune::usage_of(segment, &version.dictionary, Urgency::Background)?;
        }

        let bytes = |runs: &[Run]| runs.iter().map(Run::bytes).sum::<u64>();
        let new_bytes = bytes(&rest) + segment.as_ref().map_or(0, |segment| segment.file.len);
        let is_last = rest.iter().all(|run| run.slices().is_empty());
        self.finished += usize::from(segment.is_some());
        let slice = segment.map(Slice::from);
        self.garbage = self.garbage.wrapping_add(slice.as_ref().map_or(0, Slice::garbage));
        let finished = finished.iter().cloned().chain(slice);
        rest[0] = finished.chain(rest[0].slices().iter().cloned()).collect();
        // Flushes and other merges have changed only the runs after these.
        parts.tree.install(|version| {
            version.lanes[self.lane].runs[self.runs.clone()].clone_from_slice(&rest);
            version.has_stand_ins |= tally.has_stand_ins;
        });

        counters.bytes_reclaimed.add(bytes(&runs).saturating_sub(new_bytes) as usize);
        counters.buckets_compacted.add(tally.buckets);
        counters.ops_stripped.add(tally.stripped);
        counters.ops_folded.add(tally.folded);
        report.buckets += tally.buckets as u64;
        report.ops_stripped += tally.stripped as u64;
        report.ops_folded += tally.folded as u64;
        report.buckets_erased += tally.erased as u64;
        report.buckets_deferred += tally.deferred as u64;
        self.has_left_garbage |= tally.is_unfinished;
        let reader = tally.last_reader.map(|(reader, target)| (Arc::downgrade(&reader), target));
        self.last_reader =
            self.last_reader.take().into_iter().chain(reader).max_by_key(|(_, target)| *target);
        Ok(is_last)
    }

    /// Removes the runs that it has emptied. That renumbers the later ones, so it takes the claims, which no other merge
    /// then has.
    pub fn end(&self, parts: Parts, claims: &mut Claims, is_complete: bool) {
        parts.tree.install(|version| {
            let lane = &mut version.lanes[self.lane];
            lane.runs.extract_if(self.runs.clone(), |run| run.slices().is_empty()).for_each(drop);
            if is_complete && self.is_bottom() {
                lane.stale_bytes -= self.stale_bytes;
                lane.last_stale.take_if(|_| lane.stale_bytes == 0);
            }
        });
        if claims[self.lane] > self.runs.start {
            claims[self.lane] = 0;
        }
    }

    /// Whether the first of the oldest run's `slices` would be written again as it is. `newer_key` is the first that the
    /// other runs have left.
    fn can_stay(&self, parts: Parts, version: &Version, slices: &[Slice], newer_key: Option<Key>) -> bool {
        let Some((slice, later)) = slices.split_first() else { return false };
        let is_alone = newer_key.is_none_or(|key| later.first().is_some_and(|next| key >= next.first_key));
        let is_clean = slice.garbage() == 0
            && version.lanes[self.lane].last_stale < Some(slice.first_key)
            && !self.policy.folds_some_of(slice.segment.summary());
        is_alone
            && slice.is_whole()
            && slice.segment.file.len >= parts.options.segment_bytes / 4
            && (is_clean || !self.is_bottom())
            && parts.erasure.is_none()
    }

    fn write(&self, parts: Parts, version: &Version, runs: &[Run], policy: &Policy) -> Result<Written, Stop> {
        let (is_bottom, segment_bytes) = (self.is_bottom(), parts.options.segment_bytes);
        // Merging the newer runs saves readers more than it costs them.
        let urgency = if is_bottom && runs.len() <= 16 { Urgency::Background } else { Urgency::Upkeep };
        let level = if is_bottom { Level::Bottom } else { Level::Upper(version.seed) };
        let (mut scan, mut records) = (Scan::new(runs, Key(0), urgency)?, Vec::new());
        let mut writer = SegmentWriter::new(parts.files, level, urgency)?;
        let mut rewriter = Rewriter::new(parts, version, policy, urgency);
        let (erasure, mut of_key) =
            (parts.erasure.filter(|_| is_bottom && policy.effort != Effort::Copy), Vec::new());
        while let Some(key) = scan.next(&mut records)? {
            // Only the bottom can lose a moved bucket's records, since it takes them all.
            let is_wanted = match is_bottom {
                true => version.is_current(key, &records[0])?,
                false => version.prefixes.of_packed(records[0].name()).is_some(),
            };
            if let Some(erasure) = erasure {
                of_key.extend(is_wanted.then(|| std::mem::take(&mut records)));
                if scan.least_key() != Some(key) {
                    rewriter.erase(erasure, key, &mut of_key, &mut writer)?;
                }
            } else if is_wanted {
                rewriter.rewrite(key, &records, is_bottom, &mut writer)?;
            }
            let is_full =
                writer.bytes() >= segment_bytes || scan.bytes_read() >= MOST_READ_SEGMENTS * segment_bytes;
            let can_skip = |(slices, newer_key)| self.can_stay(parts, version, slices, newer_key);
            if (is_full || scan.unread_slices().is_some_and(can_skip))
                && scan.least_key().is_some_and(|next| !next.is_read_with(key))
            {
                break;
            }
        }
        Ok(Written { segment: writer.finish()?, rest: scan.rest(), tally: rewriter.tally })
    }
}
