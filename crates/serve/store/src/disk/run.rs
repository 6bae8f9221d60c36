//! A run: one record for each of some buckets, in key order. A large one is cut by key into several [`Segment`]s, so that
//! a merge can replace it a range of keys at a time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::page::Weight;
use super::record::BucketRecord;
use super::segment::Segment;
use crate::key::Key;

/// Its slices are in key order. Only a merge that is under way leaves one with none.
#[derive(Clone, Default)]
pub struct Run(Arc<[Slice]>);

/// What a run has of a segment: all of it, or the end that a merge has not reached.
#[derive(Clone)]
pub struct Slice {
    pub segment: Arc<Segment>,
    pub first_key: Key,
    pub merged: Merged,
}

/// Sums over the records of a segment that come before its slice. Another segment has taken them over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merged {
    pub records: u64,
    pub stored_bytes: u64,
    row_bytes: u64,
    history_bytes: u64,
    live_bytes: u64,
}

impl Merged {
    pub fn add(&mut self, record: &BucketRecord) {
        let (weight, head) = (record.header.weight, record.header.heads.newest);
        *self = Self {
            records: self.records.wrapping_add(1),
            stored_bytes: self.stored_bytes.wrapping_add(record.stored_bytes()),
            row_bytes: self.row_bytes.wrapping_add(weight.row_bytes),
            history_bytes: self.history_bytes.wrapping_add(weight.history_bytes),
            live_bytes: self.live_bytes.wrapping_add(head.live_bytes),
        };
    }
}

impl From<Arc<Segment>> for Slice {
    fn from(segment: Arc<Segment>) -> Self {
        let first_key = segment.first_keys().first().copied().unwrap_or_default();
        Self { segment, first_key, merged: Merged::default() }
    }
}

impl Slice {
    pub fn is_whole(&self) -> bool {
        self.merged.records == 0
    }

    pub fn records(&self) -> u64 {
        self.segment.summary().records.saturating_sub(self.merged.records)
    }

    pub fn weight(&self) -> Weight {
        let all = self.segment.summary().weight;
        Weight {
            row_bytes: all.row_bytes.wrapping_sub(self.merged.row_bytes),
            history_bytes: all.history_bytes.saturating_sub(self.merged.history_bytes),
            ..all
        }
    }

    /// The bytes, before packing, of the stored rows that its ops have superseded, here or in older runs.
    pub fn garbage(&self) -> u64 {
        let live_bytes = self.segment.summary().live_bytes.wrapping_sub(self.merged.live_bytes);
        self.weight().row_bytes.wrapping_sub(live_bytes)
    }
}

impl From<Arc<Segment>> for Run {
    fn from(segment: Arc<Segment>) -> Self {
        Self(Arc::new([segment.into()]))
    }
}

impl FromIterator<Slice> for Run {
    fn from_iter<I: IntoIterator<Item = Slice>>(slices: I) -> Self {
        Self(slices.into_iter().collect())
    }
}

impl Run {
    pub fn slices(&self) -> &[Slice] {
        &self.0
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.0.iter().map(|slice| &slice.segment)
    }

    /// The number of the slice that would hold `key`.
    #[inline]
    pub fn slice_of(&self, key: Key) -> Option<usize> {
        self.0.partition_point(|slice| slice.first_key <= key).checked_sub(1)
    }

    /// Of its files.
    pub fn bytes(&self) -> u64 {
        self.segments().map(|segment| segment.file.len).sum()
    }

    pub fn records(&self) -> u64 {
        self.0.iter().map(Slice::records).sum()
    }

    pub fn garbage(&self) -> u64 {
        self.0.iter().map(Slice::garbage).fold(0, u64::wrapping_add)
    }
}
