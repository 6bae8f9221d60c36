//! Gives segments a [`HeadIndex`] while the node's tablets read scattered buckets, as far as the memory for them goes.

use std::sync::atomic::Ordering::Relaxed;

use super::Parts;
use crate::disk::head_index::HeadIndex;
use crate::error::Result;
use crate::version::Version;

/// Indexes one segment, and returns whether there was one to index.
pub(super) fn index_next(parts: Parts, version: &Version) -> Result<bool> {
    let segments = || version.lanes.iter().flat_map(|lane| lane.slices().rev()).map(|slice| &slice.segment);
    let held: u64 = segments()
        .filter(|segment| segment.heads.get().is_some())
        .map(|segment| HeadIndex::bytes_for(segment))
        .sum();
    parts.files.head_bytes.store(held as usize, Relaxed);
    // A bucket's head takes every run of its lane, so lanes are finished in turn.
    let next = segments().find(|segment| segment.heads.get().is_none());
    let room = parts.options.head_bytes.saturating_sub(held);
    let Some(segment) =
        next.filter(|segment| version.schedule.is_scattered && HeadIndex::bytes_for(segment) <= room)
    else {
        return Ok(false);
    };
    let index = HeadIndex::read(segment, version.seed)?;
    segment.heads.get_or_init(|| index);
    Ok(true)
}
