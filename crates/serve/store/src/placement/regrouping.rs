//! Reads the whole store, a segment's worth at a step: first to count buckets and readers, and then to group them. Lookups
//! that other lookups lead to take up to two more passes.
//!
//! That takes memory for every bucket. Where there is too little, it counts only the buckets that lookups grant, which takes
//! one more pass. If those are too many as well, it has what it reads
//! [adopted](super::adoption) in batches. That gives a group to the buckets that have none, and moves no others.

use bucketsync_model::{OpId, Row};

use super::Table;
use super::adoption::Adoption;
use super::grouping::{AffinityCounts, Grouping};
use super::readings::{Readings, visit_granted};
use crate::codec::BucketContext;
use crate::compaction::Parts;
use crate::disk::files::Urgency;
use crate::disk::page::{Part, Point};
use crate::disk::record::BucketRecord;
use crate::error::{At, Result};
use crate::key::{Affinity, Key};
use crate::version::{Schedule, Version, heads_of};

/// A larger bucket is never moved, because flushes wait for a move.
pub(super) const MOST_MOVED_BYTES: u64 = 1 << 20;
/// Whoever is granted more reads across many groups anyway, and would only break them up.
const MOST_GRANTS: u32 = 2048;

/// The memory that grouping takes for each affinity, and that an adoption takes for each in its readings.
const GROUPING_BYTES: u64 = 24;
const ADOPTION_BYTES: u64 = 96;

pub struct Regrouping {
    /// The ops that it accounts for.
    schedule: Schedule,
    phase: Phase,
    next_key: Key,
}

enum Phase {
    Counting(AffinityCounts, Counted),
    Grouping(Grouping),
    Adopting(Readings),
}

/// Which buckets a pass counts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Counted {
    All,
    LookupsAndGrouped,
    /// Those of the rest that the pass before found readers of.
    Granted,
}

impl Regrouping {
    pub fn begin(parts: Parts, version: &Version) -> Self {
        let counted =
            if fits(parts, version.buckets() as usize) { Counted::All } else { Counted::LookupsAndGrouped };
        let phase = Phase::Counting(AffinityCounts::default(), counted);
        Self { schedule: version.schedule, phase, next_key: Key(0) }
    }

    /// Returns what is left to do, and an adoption that must come before that.
    pub fn step(mut self, parts: Parts, version: &Version) -> Result<(Option<Self>, Option<Adoption>)> {
        let (from, bytes) = (self.next_key, parts.options.segment_bytes);
        let mut adoption = None;
        let next_key = match &mut self.phase {
            Phase::Counting(census, counted) => count(parts, version, from, census, *counted)?,
            Phase::Grouping(grouping) => visit_readers(version, from, bytes, |reader, granted| {
                grouping.reader(reader, granted);
                true
            })?,
            Phase::Adopting(readings) => {
                let most = (parts.options.index_bytes / ADOPTION_BYTES).max(MOST_GRANTS.into()) as usize;
                let next_key = visit_readers(version, from, bytes, |reader, granted| {
                    readings.grants.push([reader].iter().chain(granted).copied());
                    readings.grants.len() < most
                })?;
                if next_key.is_none() || readings.grants.len() >= most {
                    adoption = Some(Adoption::begin(&std::mem::take(readings), version)?);
                }
                next_key
            }
        };
        let current = version.placement.current.as_deref();
        self.phase = match self.phase {
            Phase::Counting(census, _) if !fits(parts, census.distinct()) => {
                return Ok((
                    Some(Self { phase: Phase::Adopting(Readings::default()), next_key: Key(0), ..self }),
                    None,
                ));
            }
            phase if next_key.is_some() => phase,
            Phase::Counting(mut census, Counted::LookupsAndGrouped) => {
                census.tidy_up();
                Phase::Counting(census, Counted::Granted)
            }
            Phase::Counting(census, _) => {
                Phase::Grouping(Table::read(current, |table| Grouping::new(census, table))?)
            }
            Phase::Grouping(mut grouping) => match grouping.begin_next_pass() {
                true => Phase::Grouping(grouping),
                false => return finish(parts, self.schedule, current, Some(grouping)).map(|()| (None, None)),
            },
            Phase::Adopting(_) => {
                return finish(parts, self.schedule, current, None).map(|()| (None, adoption));
            }
        };
        Ok((Some(Self { next_key: next_key.unwrap_or_default(), ..self }), adoption))
    }
}

fn fits(parts: Parts, affinities: usize) -> bool {
    affinities as u64 * GROUPING_BYTES <= parts.options.index_bytes
}

fn finish(
    parts: Parts,
    accounted: Schedule,
    current: Option<&Table>,
    grouping: Option<Grouping>,
) -> Result<()> {
    let mut table = None;
    if let Some(grouping) = grouping
        && (current.is_none() || !Table::read(current, |entries| entries.eq(grouping.finish()))?)
    {
        table = Some(Table::write(parts.files, grouping.finish())?);
    }
    parts.tree.install(|version| {
        version.placement.next = table.map(|table| (table, Key(0)));
        version.schedule.ops -= accounted.ops;
        version.schedule.lookup_ops -= accounted.lookup_ops;
    });
    Ok(())
}

fn count(
    parts: Parts,
    version: &Version,
    from: Key,
    census: &mut AffinityCounts,
    counted: Counted,
) -> Result<Option<Key>> {
    version.scan_from(from, parts.options.segment_bytes, |key, records| {
        let is_of_rest = key.group().is_default() && !is_lookup(version, &records[0]);
        match counted {
            Counted::LookupsAndGrouped if is_of_rest => return Ok(true),
            Counted::Granted if !is_of_rest || !census.has(key.affinity()) => return Ok(true),
            _ => {}
        }
        let head = heads_of(records, OpId::MAX).newest;
        let is_large = records.iter().map(BucketRecord::stored_bytes).sum::<u64>() > MOST_MOVED_BYTES;
        if head.live_rows > 0 || is_large {
            // The records will be merged, so the newer ones mostly take the place of what the oldest holds.
            let largest = records.iter().map(|record| record.encoded.len() as u64).max();
            census.bucket(key.affinity(), largest.filter(|_| !is_large));
        }
        visit_grants(version, records, |granted, is_certain| census.reader_of(granted, is_certain))?;
        Ok(fits(parts, census.distinct()))
    })
}

/// As [`Version::scan_from`], for each reader with all that its lookups may grant.
fn visit_readers(
    version: &Version,
    from: Key,
    most_bytes: u64,
    mut visit: impl FnMut(Affinity, &[Affinity]) -> bool,
) -> Result<Option<Key>> {
    // All of one user's lookups have the same key, so they come one after another.
    let (mut reader, mut granted) = (Key(0), Vec::new());
    let next_key = version.scan_from(from, most_bytes, |key, records| {
        let mut wants_more = true;
        if key != reader && !granted.is_empty() {
            wants_more = visit(reader.affinity(), &granted);
            granted.clear();
        }
        reader = key;
        visit_grants(version, records, |each, _| granted.push(each)).map(|()| wants_more)
    })?;
    if !granted.is_empty() {
        visit(reader.affinity(), &granted);
    }
    Ok(next_key)
}

fn is_lookup(version: &Version, record: &BucketRecord) -> bool {
    version.prefixes.of_packed(record.name()).is_some_and(|prefix| prefix.is_lookup)
}

/// If the bucket is a lookup, visits what its live rows may grant, and whether that is the only reading of the row.
fn visit_grants(
    version: &Version,
    records: &[BucketRecord],
    mut visit: impl FnMut(Affinity, bool),
) -> Result<()> {
    let is_small = || records.iter().map(BucketRecord::stored_bytes).sum::<u64>() <= MOST_MOVED_BYTES;
    if !is_lookup(version, &records[0])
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
