//! The heads of all of a segment's records, in memory, so that a bucket which has not changed costs its reader no read.
//!
//! It is made by reading the segment, and only on a node whose tablets' buckets cannot be grouped.

use std::sync::Arc;

use super::files::Urgency;
use super::scan::Scan;
use super::segment::Segment;
use crate::error::Result;
use crate::head::Head;
use crate::key::{Key, Seed};

/// What a segment holds of a bucket.
#[derive(Clone, Copy)]
pub enum Indexed {
    Nothing,
    /// A record that continues an older one.
    Part(Head),
    Whole(Head),
    /// The record has to be read: it has two heads, or another's name has the same hash.
    Unknown,
}

/// In order of key, and then of the name's hash.
pub struct HeadIndex(Vec<((Key, u64), Indexed)>);

impl HeadIndex {
    pub fn bytes_for(segment: &Segment) -> u64 {
        segment.summary().records * size_of::<((Key, u64), Indexed)>() as u64
    }

    pub fn read(segment: &Arc<Segment>, seed: Seed) -> Result<Self> {
        let (mut scan, mut records) =
            (Scan::new(&[segment.clone().into()], Key(0), Urgency::Background)?, Vec::new());
        let mut entries = Vec::with_capacity(segment.summary().records.min(segment.file.len) as usize);
        while let Some(key) = scan.next(&mut records)? {
            let (header, name) = (&records[0].header, records[0].name());
            let indexed = match header.heads.newest {
                head if head != header.heads.settled => Indexed::Unknown,
                head if header.is_whole => Indexed::Whole(head),
                head => Indexed::Part(head),
            };
            entries.push(((key, seed.hash(name)), indexed));
        }
        entries.sort_unstable_by_key(|(place, _)| *place);
        entries.dedup_by(|(place, _), (kept, indexed)| {
            let is_same = place == kept;
            if is_same {
                *indexed = Indexed::Unknown;
            }
            is_same
        });
        Ok(Self(entries))
    }

    pub fn get(&self, key: Key, name_hash: u64) -> Indexed {
        let found = self.0.binary_search_by_key(&(key, name_hash), |(place, _)| *place);
        found.map_or(Indexed::Nothing, |at| self.0[at].1)
    }
}
