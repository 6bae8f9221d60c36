//! A run is a sorted list of keys and values, cut into [segments](super::segment).

use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_disk::Dir;
use bucketsync_disk::paged::IndexMemory;
use bucketsync_model::filter::Signature;
use itertools::Itertools;

use super::cache::Allowance;
use super::manifest::{Listing, Manifest};
use super::merge::{Blocks, Merged};
use super::segment::{BYTES_PER_READ, Depth, KeySearch, OnMiss, SPAN_BYTES, Segment};
use crate::answers::Answers;
use crate::error::IndexError;
use crate::key::Key;

/// What a merge or a scan holds of all its runs together, unless that makes reads too small. A first copy leaves over a hundred runs.
const SCAN_BYTES: usize = 6 << 20;

#[derive(Clone)]
pub struct Run {
    /// It stays while a merge gives the run segments, or takes them away.
    pub id: u64,
    /// In key order. None overlap.
    pub segments: Vec<Arc<Segment>>,
}

impl Run {
    /// The manifest's runs, newest first.
    pub fn open_all(
        dir: &Dir,
        manifest: &Manifest,
        memory: &Arc<IndexMemory>,
    ) -> Result<Vec<Self>, IndexError> {
        let runs = manifest.segments.chunk_by(|_, next| next.continues_run).collect_vec();
        let open = |(place, listings): (usize, &&[Listing])| {
            let depth = if place + 1 == runs.len() { Depth::Oldest } else { Depth::AboveOthers };
            let segments = listings.iter().map(|&listing| Segment::open(dir, listing, depth, memory));
            // Release 0.3 wrote empty ones.
            let segments = segments.filter_ok(|segment| segment.trailer.keys().is_some()).map_ok(Arc::new);
            Ok(Self { id: listings[0].number, segments: segments.try_collect()? })
        };
        runs.iter().enumerate().map(open).collect()
    }

    /// For the manifest.
    pub fn listings(&self) -> impl Iterator<Item = Listing> {
        let listings = self.segments.iter().map(|segment| *segment.listing()).enumerate();
        listings.map(|(place, listing)| Listing { continues_run: place > 0, ..listing })
    }

    pub fn total(&self) -> Listing {
        self.segments.iter().map(|segment| segment.listing()).sum()
    }

    /// The segments that may hold any of `keys`.
    pub fn within(&self, keys: &RangeInclusive<Key>) -> &[Arc<Segment>] {
        let rest = &self.segments[self.segments.partition_point(|it| it.keys().end() < keys.start())..];
        &rest[..rest.partition_point(|it| it.keys().start() <= keys.end())]
    }

    /// The segment that may hold the key, by its filter.
    pub fn matching(&self, key: Key, signature: Signature) -> Result<Option<&Segment>, IndexError> {
        let Some(segment) = self.within(&(key..=key)).first() else { return Ok(None) };
        Ok(segment.may_hold(signature)?.then_some(segment))
    }

    /// Takes out of `lookups` those that this run decides, as [`Segment::look_up`] describes.
    pub fn look_up(
        &self,
        lookups: &mut Vec<KeySearch>,
        allowance: &Arc<Allowance>,
        on_miss: OnMiss,
        answers: &mut Answers,
    ) -> Result<(), IndexError> {
        let mut rest = &mut lookups[..];
        for segment in &self.segments {
            let (keys, own);
            keys = segment.keys();
            let start = rest.partition_point(|lookup| lookup.key < *keys.start());
            let end = rest.partition_point(|lookup| lookup.key <= *keys.end());
            (own, rest) = rest.split_at_mut(end);
            segment.look_up(&mut own[start..], allowance, on_miss, answers)?;
        }
        lookups.retain(|lookup| !lookup.has_ended);
        Ok(())
    }

    /// As [`Segment::key_after`]. `None` if the run ends before the key.
    pub fn key_after(&self, key: Key, bytes: u64) -> Result<Option<Key>, IndexError> {
        self.within(&(key..=*Key::ALL.end())).first().map(|it| it.key_after(key, bytes)).transpose()
    }

    /// The blocks that may hold any of `keys`, in order. It lets go of each segment that it has passed. It is one of this many `runs` that are read together.
    pub fn blocks(&self, keys: &RangeInclusive<Key>, runs: usize) -> Blocks {
        let span_bytes = (SCAN_BYTES / runs).clamp(BYTES_PER_READ as usize, SPAN_BYTES);
        let (segments, keys) = (self.within(keys).to_vec(), keys.clone());
        Box::new(segments.into_iter().flat_map(move |segment| segment.blocks(keys.clone(), span_bytes)))
    }

    /// Whether it has a value or a removal for any of `keys`.
    pub fn has_any(&self, keys: &RangeInclusive<Key>) -> Result<bool, IndexError> {
        Ok(Merged::new([self.blocks(keys, 1)]).next_in(keys, |_, _| ())?.is_some())
    }
}

pub fn segments_of(runs: &[Run]) -> impl Iterator<Item = &Arc<Segment>> {
    runs.iter().flat_map(|run| &run.segments)
}

/// A key that is in several runs counts for each.
pub fn total_of(runs: &[Run]) -> Listing {
    segments_of(runs).map(|segment| segment.listing()).sum()
}

/// It may also yield keys near the range, whose values mean nothing.
pub fn merged(runs: &[Run], keys: &RangeInclusive<Key>) -> Merged {
    Merged::new(runs.iter().map(|run| run.blocks(keys, runs.len())))
}
