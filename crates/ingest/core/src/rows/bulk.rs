//! Tells a bulk change by its size, and measures whether its records are slow to read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_source_api::{Event, ObjectId};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::layout::Layout;
use super::prepare::RowMessage;
use crate::{DeferralOptions, RowIndex};

/// The rest of a transaction that began in an earlier chunk is in bulk from this many changes.
const LAST_BULK_CHANGES: usize = 32;
/// A default cloud volume reads this many records in 10 ms.
const SAMPLE: usize = 32;

/// The tables that one chunk of the stream changes in bulk.
pub struct Bulk {
    tables: Vec<ObjectId>,
    slow: Vec<ObjectId>,
    gauge: Arc<Gauge>,
}

impl Bulk {
    /// `None` if there are none.
    pub fn of(messages: &[Event], gauge: &Arc<Gauge>) -> Option<Self> {
        let usual = gauge.options.bulk_changes;
        let (mut tables, last) = (Vec::new(), usual.min(LAST_BULK_CHANGES));
        for transaction in messages.split_inclusive(Event::ends_transaction).filter(|it| it.len() >= last) {
            let least = if transaction.iter().any(|it| matches!(it, Event::Begin(_))) { usual } else { last };
            let changed =
                transaction.iter().filter_map(RowMessage::of).map(|row| row.table).sorted_unstable();
            tables.extend(changed.dedup_with_count().filter(|(count, _)| *count >= least).map(|it| it.1));
        }
        tables.sort_unstable();
        tables.dedup();
        (!tables.is_empty()).then(|| Self { tables, slow: Vec::new(), gauge: gauge.clone() })
    }

    pub fn tables(&self) -> &[ObjectId] {
        &self.tables
    }

    /// Whether the table's records have been found too slow to read now.
    pub fn is_slow(&self, table: ObjectId) -> bool {
        self.slow.contains(&table)
    }

    /// Decides that by these changes, unless the table's are being deferred already, or cannot be.
    pub fn measure<'a>(
        &mut self,
        index: &RowIndex,
        (table, layout): (ObjectId, &Layout),
        events: impl Iterator<Item = &'a Event>,
    ) {
        if !self.tables.contains(&table) || self.is_slow(table) || !layout.may_defer.load(Relaxed) {
            return;
        }
        let takes_new_keys = layout.takes_new_keys.load(Relaxed);
        let rows = events.filter_map(RowMessage::of).filter(|row| row.table == table);
        let needy = rows.filter(|row| !(row.is_insert && takes_new_keys));
        if layout.defers.load(Relaxed) || self.gauge.is_slow(index, layout, &needy.collect_vec()) {
            self.slow.push(table);
        }
    }
}

/// Lets bulk changes wait for the disk for up to half of the time. It is shared by all that read one stream's records.
pub struct Gauge {
    options: DeferralOptions,
    /// When the slow lookups that it has let pass will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Gauge {
    pub fn new(options: DeferralOptions) -> Self {
        Self { options, paid_at: Instant::now().into() }
    }

    fn is_slow(&self, index: &RowIndex, layout: &Layout, rows: &[RowMessage]) -> bool {
        let mut each = Duration::MAX;
        // A thread that loses its core for a moment spoils only one of two samples.
        for first in 0..2 {
            let sample = rows.iter().skip(first).step_by((rows.len() / SAMPLE).max(2));
            let sample = sample.filter(|row| !layout.changes_nothing_needed(row.old, row.new));
            let changes = sample.filter_map(|row| layout.change(row.old, row.new).ok());
            let (keys, began) =
                (changes.filter_map(|it| it.removed.or(it.written)).collect_vec(), Instant::now());
            if keys.is_empty() {
                return false;
            }
            // A read that fails is made again later.
            _ = index.get_first(&keys);
            each = each.min(began.elapsed() / keys.len() as u32);
            if each < self.options.slow_lookup {
                return false;
            }
        }
        let (mut paid_at, now) = (self.paid_at.lock(), Instant::now());
        let later = now.max(*paid_at) + 2 * each * rows.len() as u32;
        let is_slow = later >= now + 2 * self.options.patience;
        if !is_slow {
            *paid_at = later;
        }
        is_slow
    }
}
