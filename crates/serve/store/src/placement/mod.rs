//! Puts the buckets that a tablet reads side by side, so that one read fetches dozens of them.
//!
//! The lookups say who reads what: a lookup bucket's rows are the parameters of the buckets that it grants.
//!
//! - [`regrouping`] reads them, and [`grouping`] makes groups of the buckets that share readers.
//! - A [`Table`] has the result. A bucket's key, and so its place in every run, follows from it.
//! - Between regroupings, an [`adoption`] amends the table from [`readings`]: what sessions have read together, however it was
//!   granted, and what lookups have just granted. [`homes`] decides how.
//! - [`moves`] rewrites the buckets whose key a new table changes.
//!
//! Placement only saves reads. Whatever it guesses, every bucket is where its key says.

mod adoption;
mod directory;
mod grouping;
mod homes;
mod moves;
mod readings;
mod regrouping;
mod table;

use std::sync::Arc;
use std::time::Duration;

use self::adoption::Adoption;
use self::moves::Mover;
pub(crate) use self::readings::{Readings, SessionReading, visit_granted};
use self::regrouping::Regrouping;
pub(crate) use self::table::Table;
use crate::compaction::Parts;
use crate::disk::files::DataFile;
use crate::error::Result;
use crate::key::{Affinity, Group, Key};
use crate::version::Version;

/// An adoption gathers readings for this long, and for a second more for each [`AFFINITIES_PER_SECOND`] in the table, which
/// it writes anew. Fieldline's are five minutes apart.
const LEAST_GATHERING: Duration = Duration::from_secs(5);
const AFFINITIES_PER_SECOND: usize = 8000;

#[derive(Clone, Default)]
pub(crate) struct Placement {
    pub current: Option<Arc<Table>>,
    /// The table that buckets are being moved to. Those whose current key is below this one have been.
    pub next: Option<(Arc<Table>, Key)>,
}

impl Placement {
    pub fn key(&self, affinity: Affinity) -> Result<Key> {
        let key = self.key_before_move(affinity)?;
        match &self.next {
            Some((next, moved_below)) if key < *moved_below => next.key(affinity),
            _ => Ok(key),
        }
    }

    /// As [`Placement::key`] for each, with the cache misses of many overlapping.
    pub fn keys(&self, affinities: &[Affinity]) -> Result<Vec<Key>> {
        let warmed =
            affinities.chunks(64).inspect(|chunk| self.current.iter().for_each(|table| table.warm(chunk)));
        warmed.flatten().map(|affinity| self.key(*affinity)).collect()
    }

    fn key_before_move(&self, affinity: Affinity) -> Result<Key> {
        let unplaced = || Ok(Key::new(Group::default_for(affinity), affinity));
        self.current.as_ref().map_or_else(unplaced, |table| table.key(affinity))
    }

    /// Whether every bucket that has a group is being moved, as after a first copy.
    pub fn is_moving_all(&self) -> bool {
        self.current.is_none() && self.next.is_some()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.current.iter().chain(self.next.iter().map(|(table, _)| table))
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.tables().map(|table| &table.file)
    }
}

/// Keeps the placement up to date, in steps that leave time for merges.
#[derive(Default)]
pub(crate) struct Regrouper {
    regrouping: Option<Regrouping>,
    adoption: Option<Adoption>,
    mover: Mover,
    is_wanted: bool,
}

impl Regrouper {
    /// Has it regroup as soon as there is a group or a lookup to review.
    pub fn regroup_soon(&mut self) {
        self.is_wanted = true;
    }

    /// Returns whether there was anything to do. Unless it `is_hurried`, an adoption waits for more readings.
    pub fn step(&mut self, parts: Parts, is_hurried: bool) -> Result<bool> {
        let version = parts.tree.version();
        if version.placement.next.is_some() {
            return self.mover.step(parts).map(|()| true);
        }
        if let Some(old) = version.placement.current.as_deref().filter(|table| !table.has_outline) {
            let table = Table::amended(parts.files, Some(old), &[])?;
            parts.tree.install(|version| version.placement.current = Some(table));
            return Ok(true);
        }
        if self.regrouping.is_none()
            && self.adoption.is_none()
            && version.bytes() >= parts.options.group_from_bytes
        {
            self.begin(parts, &version, is_hurried)?;
        }
        // A step that fails gives up its regrouping or adoption.
        match (self.regrouping.take(), self.adoption.take()) {
            (regrouping, Some(adoption)) => {
                (self.adoption, self.regrouping) = (adoption.step(parts, &version)?, regrouping);
            }
            (Some(regrouping), None) => {
                (self.regrouping, self.adoption) = regrouping.step(parts, &version)?
            }
            (None, None) => return Ok(false),
        }
        Ok(true)
    }

    fn begin(&mut self, parts: Parts, version: &Version, is_hurried: bool) -> Result<()> {
        if self.is_regrouping_due(parts, version) {
            (self.regrouping, self.is_wanted) = (Some(Regrouping::begin(parts, version)), false);
            return Ok(());
        }
        let placed = version.placement.current.as_ref().map_or(0, |table| table.len());
        let gathering = LEAST_GATHERING + Duration::from_secs((placed / AFFINITIES_PER_SECOND) as u64);
        let mut readings = parts.tree.readings.lock();
        if readings.has_waited(if is_hurried { Duration::ZERO } else { gathering }) {
            let taken = std::mem::take(&mut *readings);
            drop(readings);
            self.adoption = Some(Adoption::begin(&taken, version)?);
        }
        Ok(())
    }

    /// Finishes what is under way, and then adopts by the readings so far, if any of them asks for that.
    pub fn adopt_now(&mut self, parts: Parts) -> Result<()> {
        if self.adoption.is_none() && !parts.tree.readings.lock().is_needed() {
            return Ok(());
        }
        for _ in 0..2 {
            while self.step(parts, true)? && self.is_busy(parts) {}
        }
        Ok(())
    }

    fn is_busy(&self, parts: Parts) -> bool {
        self.regrouping.is_some() || self.adoption.is_some() || parts.tree.version().placement.next.is_some()
    }

    /// A regrouping reads the whole store twice or more. So it waits until a tenth of the lookup rows have changed, and until as
    /// many ops have passed as half of all rows.
    fn is_regrouping_due(&self, parts: Parts, version: &Version) -> bool {
        let (schedule, timeline, prefixes) = (version.schedule, &version.timeline, &version.prefixes);
        let rows: u64 = prefixes.iter().map(|prefix| prefix.live_rows).sum();
        let lookup_rows: u64 =
            prefixes.iter().filter(|prefix| prefix.is_lookup).map(|prefix| prefix.live_rows).sum();
        let has_drifted = schedule.lookup_ops >= lookup_rows / 10 && schedule.ops >= rows / 2;
        let is_copying = timeline.catalog.is_none() || timeline.last_id().0 - timeline.published.0 > rows / 4;
        let has_changes = schedule.lookup_ops > 0;
        // Only a regrouping takes the buckets that have been emptied out of the table.
        let is_wanted = self.is_wanted && (has_changes || version.placement.current.is_some());
        let is_repaid = schedule.ops >= rows / 10 || version.bytes() <= parts.options.segment_bytes;
        (has_changes && has_drifted || is_wanted && is_repaid) && !is_copying
    }
}
