//! Reads the whole store a lane at a step: first to count buckets and readers, and then to group them. Lookups that
//! other lookups lead to take up to two more passes.

use bucketsync_model::{OpId, Row};

use super::Table;
use super::grouping::{AffinityCounts, Grouping};
use super::readings::visit_granted;
use crate::codec::BucketContext;
use crate::compaction::Parts;
use crate::disk::files::Urgency;
use crate::disk::page::{Part, Point};
use crate::disk::record::BucketRecord;
use crate::error::{At, Result};
use crate::key::{Affinity, Key, LANES};
use crate::version::{Schedule, Version, heads_of};

/// A larger bucket is never moved, because flushes wait for a move.
pub(super) const MOST_MOVED_BYTES: u64 = 1 << 20;
/// Whoever is granted more reads across many groups anyway, and would only break them up.
const MOST_GRANTS: u32 = 2048;

pub struct Regrouping {
    /// The ops that it accounts for.
    schedule: Schedule,
    phase: Phase,
    next_lane: usize,
}

enum Phase {
    Counting(AffinityCounts),
    Grouping(Grouping),
}

impl Regrouping {
    pub fn begin(version: &Version) -> Self {
        Self { schedule: version.schedule, phase: Phase::Counting(AffinityCounts::default()), next_lane: 0 }
    }

    /// Returns what is left to do.
    pub fn step(mut self, parts: Parts, version: &Version) -> Result<Option<Self>> {
        match &mut self.phase {
            Phase::Counting(census) => count(version, self.next_lane, census)?,
            Phase::Grouping(grouping) => group(version, self.next_lane, grouping)?,
        }
        self.next_lane += 1;
        let current = version.placement.current.as_deref();
        let grouping = match self.phase {
            _ if self.next_lane < LANES => return Ok(Some(self)),
            Phase::Counting(census) => {
                let phase =
                    Phase::Grouping(Table::read(current, |previous| Grouping::new(census, previous))?);
                return Ok(Some(Self { phase, next_lane: 0, ..self }));
            }
            Phase::Grouping(mut grouping) => {
                if grouping.begin_next_pass() {
                    return Ok(Some(Self { phase: Phase::Grouping(grouping), next_lane: 0, ..self }));
                }
                grouping
            }
        };
        let is_same = current.is_some() && Table::read(current, |previous| previous.eq(grouping.finish()))?;
        let table = (!is_same).then(|| Table::write(parts.files, grouping.finish())).transpose()?;
        parts.tree.install(|version| {
            version.placement.next = table.map(|table| (table, Key(0)));
            version.schedule.ops -= self.schedule.ops;
            version.schedule.lookup_ops -= self.schedule.lookup_ops;
        });
        Ok(None)
    }
}

fn count(version: &Version, lane: usize, census: &mut AffinityCounts) -> Result<()> {
    version.scan(lane, |key, records| {
        let head = heads_of(records, OpId::MAX).newest;
        let is_large = records.iter().map(BucketRecord::stored_bytes).sum::<u64>() > MOST_MOVED_BYTES;
        if head.live_rows > 0 || is_large {
            // The records will be merged, so the newer ones mostly take the place of what the oldest holds.
            let largest = records.iter().map(|record| record.encoded.len() as u64).max();
            census.bucket(key.affinity(), largest.filter(|_| !is_large));
        }
        visit_grants(version, records, |granted, is_certain| census.reader_of(granted, is_certain))
    })
}

fn group(version: &Version, lane: usize, grouping: &mut Grouping) -> Result<()> {
    // All of one user's lookups have the same key, so they come one after another.
    let (mut reader, mut granted) = (Key(0), Vec::new());
    version.scan(lane, |key, records| {
        if key != reader && !granted.is_empty() {
            grouping.reader(reader.affinity(), &granted);
            granted.clear();
        }
        reader = key;
        visit_grants(version, records, |each, _| granted.push(each))
    })?;
    grouping.reader(reader.affinity(), &granted);
    Ok(())
}

/// If the bucket is a lookup, visits what its live rows may grant, and whether that is the only reading of the row.
fn visit_grants(
    version: &Version,
    records: &[BucketRecord],
    mut visit: impl FnMut(Affinity, bool),
) -> Result<()> {
    let is_lookup = version.prefixes.of_packed(records[0].name()).is_some_and(|prefix| prefix.is_lookup);
    let is_small = || records.iter().map(BucketRecord::stored_bytes).sum::<u64>() <= MOST_MOVED_BYTES;
    if !is_lookup
        || !(1..=MOST_GRANTS).contains(&heads_of(records, OpId::MAX).newest.live_rows)
        || !is_small()
    {
        return Ok(());
    }
    let pages = records.iter().flat_map(|record| record.pages(Point::default(), OpId::ZERO));
    let pages = pages.map(|page| page?.load(Part::Rows, Urgency::Background)).collect::<Result<Vec<_>>>()?;
    let entries = pages.iter().flat_map(|page| &page.entries);
    let mut dead: Vec<_> = entries.filter(|entry| entry.kills()).map(|entry| entry.replaces).collect();
    dead.sort_unstable();

    let (context, path, mut row) =
        (BucketContext::of(&version.name_of(&records[0])?), records[0].file.path(), Vec::new());
    for page in &pages {
        for (index, entry) in page.entries.iter().enumerate() {
            if entry.is_remove() || dead.binary_search(&entry.id).is_ok() {
                continue;
            }
            row.clear();
            version
                .dictionary
                .unpack(page.packed_row(index)?, entry.row_len as usize, context, &mut row)
                .at(path)?;
            visit_granted(version.seed, Row::decode(&row).at(path)?.data, &mut visit);
        }
    }
    Ok(())
}
