//! The company's size and habits, and where each row belongs.
//!
//! Every synced row occupies a *slot*, and slots are numbered without gaps: all notices, then all crew notes,
//! then each work order followed by its inspections. A deleted row leaves its slot empty until a row with a new
//! id takes it. So a writer can aim at any row without remembering or reading anything.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Rules, keys};

pub const CREW_SIZE: u64 = 10;
/// How many of its crew a work order is assigned to.
pub const SEATS: u64 = 6;
/// The length of `body` that makes a row's JSON about 300 bytes.
pub const BODY_BYTES: usize = 80;
/// A region's first notice is never changed, so compaction always meets an old live row. Its second is the fence.
const RESERVED_NOTICES: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Notices,
    CrewNotes,
    WorkOrders,
    Inspections,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Notices, Self::CrewNotes, Self::WorkOrders, Self::Inspections];

    pub fn name(self) -> &'static str {
        match self {
            Self::Notices => "notices",
            Self::CrewNotes => "crew_notes",
            Self::WorkOrders => "work_orders",
            Self::Inspections => "inspections",
        }
    }

    /// The column that decides a row's bucket.
    pub fn parent(self) -> &'static str {
        match self {
            Self::Notices => "region_id",
            Self::CrewNotes => "crew_id",
            Self::WorkOrders | Self::Inspections => "work_order_id",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Shape {
    /// About 40 buckets a tablet, and a change reaches about 10 tablets
    Fieldline,
    /// One giant bucket that every tablet has, and only updates
    Global,
    /// One global bucket in which every change is an insert or a delete
    Queue,
    /// 998 buckets a tablet
    ManyBuckets,
    /// Inspections of a megabyte each
    BigRows,
    /// Fieldline, in transactions of one row
    OneRow,
}

/// What the changes are. Shares are of all changes, and those that are left update work orders and inspections.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix {
    /// Transactions change from 1 to this many rows.
    pub transaction_rows: u64,
    /// The Zipf exponent of the work orders' popularity.
    pub skew: f64,
    pub notices: f64,
    pub crew_notes: f64,
    pub assignments: f64,
    /// The share that close a work order and open another in its place.
    pub turnover: f64,
    /// Of the changes to inspections, the share that move one to another work order.
    pub moves: f64,
    /// Of the changes to rows other than work orders, the share that delete. The next change there inserts.
    pub deletes: f64,
    /// Only [`Database::with_mix`](super::Database::with_mix) sets this.
    #[serde(skip)]
    pub focus: Option<Focus>,
}

/// The first so many work orders get this share of the transactions. There must be others, which get the rest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Focus {
    pub orders: u64,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub shape: Shape,
    pub seed: u64,
    /// Each has one technician. The last crew may have technicians without one.
    pub tablets: u64,
    pub crews_per_region: u64,
    pub notices_per_region: u64,
    pub notes_per_crew: u64,
    pub orders_per_crew: u64,
    pub inspections_per_order: u64,
    pub inspection_bytes: usize,
    pub mix: Mix,
}

impl Layout {
    /// At 300,000 tablets this has 2 million buckets and 10.5 million synced rows.
    pub fn fieldline(tablets: u64) -> Self {
        const REACH: f64 = 10.0;
        let mut layout = Self {
            shape: Shape::Fieldline,
            seed: 1,
            tablets,
            crews_per_region: (tablets / CREW_SIZE / 4).clamp(1, 300),
            notices_per_region: 200,
            notes_per_crew: 20,
            orders_per_crew: 66,
            inspections_per_order: 4,
            inspection_bytes: BODY_BYTES,
            mix: Mix {
                transaction_rows: 10,
                skew: 0.8,
                notices: 0.0,
                crew_notes: 0.1,
                assignments: 0.01,
                turnover: 0.01,
                moves: 0.02,
                deletes: 0.05,
                focus: None,
            },
        };
        // Notices reach a whole region, so their share is what brings the average to its mark.
        let gain = (layout.crews_per_region * CREW_SIZE - SEATS) as f64;
        layout.mix.notices = ((REACH - layout.reach()) / gain).min(0.25);
        layout
    }

    pub fn new(shape: Shape, tablets: u64) -> Self {
        let usual = Self { shape, ..Self::fieldline(tablets) };
        let mix = usual.mix;
        let global = |deletes| Self {
            crews_per_region: usual.crews().max(1),
            notices_per_region: 200_000,
            notes_per_crew: 0,
            orders_per_crew: 0,
            mix: Mix { notices: 1.0, crew_notes: 0.0, assignments: 0.0, turnover: 0.0, deletes, ..mix },
            ..usual.clone()
        };
        match shape {
            Shape::Fieldline => usual,
            Shape::Global => global(0.0),
            Shape::Queue => global(1.0),
            // Assignments stay as they are, or some tablet would drift past the usual limit of 1,000 buckets.
            Shape::ManyBuckets => {
                Self { orders_per_crew: 1660, mix: Mix { assignments: 0.0, ..mix }, ..usual }
            }
            Shape::BigRows => Self { orders_per_crew: 5, inspection_bytes: 1_000_000, ..usual },
            Shape::OneRow => Self { mix: Mix { transaction_rows: 1, ..mix }, ..usual },
        }
    }

    pub fn validate(&self) -> Result<()> {
        let mix = self.mix;
        ensure!((1..=100_000_000).contains(&self.tablets), "there must be from 1 to 100 million tablets");
        ensure!(self.crews_per_region > 0, "a region needs a crew");
        ensure!(self.notices_per_region > RESERVED_NOTICES, "a region needs over {RESERVED_NOTICES} notices");
        ensure!(mix.transaction_rows > 0, "a transaction needs a row");
        ensure!(mix.skew >= 0.0, "the skew must not be negative");
        ensure!(self.inspection_bytes <= 10 << 20, "rows are limited to 10 MiB");
        ensure!(self.notes_per_crew > 0 || mix.crew_notes == 0.0, "there are no crew notes to change");
        ensure!((0.0..1.0).contains(&mix.turnover), "the turnover must be a share below 1");
        ensure!(self.orders_per_crew > 0 || mix.notices == 1.0, "there are no work orders to change");
        Ok(())
    }

    /// The sync config.
    pub fn rules(&self, rules: Rules) -> &'static str {
        rules.sync_config(self.shape)
    }

    /// How many tablets a change is meant to reach, on average.
    pub fn reach(&self) -> f64 {
        let Mix { notices, crew_notes, assignments, .. } = self.mix;
        let region = (self.crews_per_region * CREW_SIZE).min(self.tablets);
        let orders = 1.0 - notices - crew_notes - assignments;
        notices * region as f64 + crew_notes * CREW_SIZE as f64 + orders * SEATS as f64
    }

    pub fn crews(&self) -> u64 {
        self.tablets.div_ceil(CREW_SIZE)
    }

    pub fn regions(&self) -> u64 {
        self.crews().div_ceil(self.crews_per_region)
    }

    pub fn orders(&self) -> u64 {
        self.crews() * self.orders_per_crew
    }

    pub fn buckets(&self) -> u64 {
        self.regions() + self.crews() * u64::from(self.notes_per_crew > 0) + self.orders()
    }

    /// The rows that tablets sync, as loaded.
    pub fn slots(&self) -> u64 {
        self.order_slots(self.orders()).start
    }

    /// The rows that only decide who gets which bucket.
    pub fn lookup_rows(&self) -> u64 {
        if self.orders() == 0 { 0 } else { self.crews() * CREW_SIZE + self.orders() * SEATS }
    }

    pub(crate) fn region_of(&self, crew: u64) -> u64 {
        crew / self.crews_per_region
    }

    pub(crate) fn fence_slot(&self, region: u64) -> u64 {
        region * self.notices_per_region + 1
    }

    pub(crate) fn fence_slot_of_tablet(&self, tablet: u64) -> u64 {
        self.fence_slot(self.region_of(tablet / CREW_SIZE))
    }

    /// The region's notices that writers may change.
    pub(crate) fn notice_slots(&self, region: u64) -> Range<u64> {
        region * self.notices_per_region + RESERVED_NOTICES..(region + 1) * self.notices_per_region
    }

    pub(crate) fn note_slots(&self, crew: u64) -> Range<u64> {
        let first = self.regions() * self.notices_per_region + crew * self.notes_per_crew;
        first..first + self.notes_per_crew
    }

    pub(crate) fn order_slots(&self, order: u64) -> Range<u64> {
        let first = self.note_slots(self.crews()).start + order * (1 + self.inspections_per_order);
        first..first + 1 + self.inspections_per_order
    }

    /// A slot's table, and the parent that its row has unless it was moved.
    pub(crate) fn place(&self, slot: u64) -> (Table, u64) {
        if let Some(index) = slot.checked_sub(self.order_slots(0).start) {
            let rows = 1 + self.inspections_per_order;
            (if index % rows == 0 { Table::WorkOrders } else { Table::Inspections }, index / rows)
        } else if let Some(index) = slot.checked_sub(self.note_slots(0).start) {
            (Table::CrewNotes, index / self.notes_per_crew)
        } else {
            (Table::Notices, slot / self.notices_per_region)
        }
    }

    /// The key of a parent that [`Layout::place`] names. `generation` tells how often a work order was replaced.
    pub(crate) fn parent_key(table: Table, parent: u64, generation: impl FnOnce() -> u32) -> Uuid {
        match table {
            Table::Notices => keys::region(parent),
            Table::CrewNotes => keys::crew(parent),
            Table::WorkOrders | Table::Inspections => keys::work_order(parent, generation()),
        }
    }

    /// The work order of this rank. Neighbouring ranks are in different crews.
    pub(crate) fn scatter(&self, rank: u64) -> u64 {
        // A prime above any number of work orders, so no two ranks meet.
        const SCATTER: u128 = (1 << 61) - 1;
        (u128::from(rank) * SCATTER % u128::from(self.orders())) as u64
    }

    /// The changes that replace a work order: each of its rows and assignments goes, and a new one comes.
    pub(crate) fn turnover_changes(&self) -> u64 {
        2 * (1 + self.inspections_per_order + SEATS)
    }

    pub(crate) fn body_bytes(&self, table: Table) -> usize {
        if table == Table::Inspections { self.inspection_bytes } else { BODY_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_full_size_is_the_documented_one() {
        let layout = Layout::fieldline(300_000);
        assert_eq!((layout.buckets(), layout.slots(), layout.regions()), (2_010_100, 10_520_000, 100));
        for tablets in [1000, 300_000] {
            assert!((Layout::fieldline(tablets).reach() - 10.0).abs() < 1e-6);
        }
    }
}
