//! What has lately been read together, or granted together, until an [adoption](super::adoption) takes it.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::value::RawValue;

use crate::key::{Affinity, Key, Seed};

/// Of each kind: 4 MB, or 13,000 tablets with 40 buckets.
const MOST_AFFINITIES: usize = 1 << 19;
/// A tablet whose buckets lie in no more places is within its share of the disk's reads.
const FEW_PLACES: usize = 4;

/// Lists of affinities, back to back.
#[derive(Default)]
pub struct Lists {
    members: Vec<Affinity>,
    lists: Vec<Range<u32>>,
}

impl Lists {
    pub fn iter(&self) -> impl Iterator<Item = &[Affinity]> {
        self.lists.iter().map(|list| &self.members[list.start as usize..list.end as usize])
    }

    /// Of all lists together.
    pub fn len(&self) -> usize {
        self.members.len()
    }

    fn is_full(&self) -> bool {
        self.len() >= MOST_AFFINITIES
    }

    pub fn push(&mut self, list: impl Iterator<Item = Affinity>) {
        let start = self.members.len() as u32;
        self.members.extend(list);
        self.lists.push(start..self.members.len() as u32);
    }
}

#[derive(Default)]
pub struct Readings {
    /// The buckets that a session opened together, in order.
    pub sessions: Lists,
    /// A reader, and then what its lookups have just granted it.
    pub grants: Lists,
    /// When the first of them came that an adoption could help.
    needed_since: Option<Instant>,
}

impl Readings {
    pub fn is_needed(&self) -> bool {
        self.needed_since.is_some()
    }

    pub fn has_waited(&self, wait: Duration) -> bool {
        let is_full = self.sessions.is_full() || self.grants.is_full();
        self.needed_since.is_some_and(|since| is_full || since.elapsed() >= wait)
    }

    /// Those that lie well are kept too: they speak against moving their buckets.
    pub fn add_session(&mut self, reading: &SessionReading) {
        if self.sessions.is_full() && !self.is_needed() {
            self.sessions = Lists::default();
        }
        if reading.affinities.len() > 1 && !self.sessions.is_full() {
            self.sessions.push(reading.affinities.iter().copied());
        }
        if reading.is_scattered {
            self.needed_since.get_or_insert_with(Instant::now);
        }
    }

    pub fn add_grants(&mut self, reader: Affinity, granted: impl Iterator<Item = Affinity>) {
        if !self.grants.is_full() {
            self.grants.push([reader].into_iter().chain(granted));
        }
        self.needed_since.get_or_insert_with(Instant::now);
    }
}

pub struct SessionReading {
    affinities: Vec<Affinity>,
    pub is_scattered: bool,
}

impl SessionReading {
    pub fn of(keys: &[Key]) -> Self {
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        keys.dedup();
        let places = count_places(&keys);
        let mut affinities: Vec<_> = keys.into_iter().map(Key::affinity).collect();
        affinities.sort_unstable();
        Self { affinities, is_scattered: places > FEW_PLACES }
    }
}

/// About how many reads of one run the keys take. They are in order.
pub fn count_places(keys: &[Key]) -> usize {
    keys.chunk_by(|a, b| a.is_read_with(*b)).count()
}

/// Visits what a lookup's row may grant, and whether that is the only reading of the row. `tuple` is its data.
pub fn visit_granted(seed: Seed, tuple: &str, mut visit: impl FnMut(Affinity, bool)) {
    let Some(values) = tuple.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) else { return };
    // Of several columns, all together or any one may be a bucket's parameters.
    let columns = values.contains(',').then(|| serde_json::from_str::<Vec<&RawValue>>(tuple).ok()).flatten();
    let columns = columns.filter(|columns| columns.len() > 1).unwrap_or_default();
    visit(seed.affinity_of_values(values), columns.is_empty());
    columns.iter().for_each(|column| visit(seed.affinity_of_values(column.get()), false));
}
