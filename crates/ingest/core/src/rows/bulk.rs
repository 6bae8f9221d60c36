//! Tells a bulk change by its size, and measures whether its records are slow to read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bucketsync_row_index::Key;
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
/// Records are neighbours if reading all that lies between them takes a sixth of a slow lookup, on such a volume.
const GAP_BYTES_PER_SECOND: f64 = 20e6;
/// Changes are in key order if all but one in this many have neighbours. One stray spoils the group that it is judged in.
const STRAYS_DIVISOR: usize = 8;

/// The tables that one chunk of the stream changes in bulk.
pub struct Bulk {
    tables: Vec<ObjectId>,
    slow: Vec<ObjectId>,
    /// How many of their keys the gauge has let pass, which are yet to be read.
    passed: usize,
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
        (!tables.is_empty()).then(|| Self { tables, slow: Vec::new(), passed: 0, gauge: gauge.clone() })
    }

    pub fn tables(&self) -> &[ObjectId] {
        &self.tables
    }

    /// Whether the table's records have been found too slow to read now.
    pub fn is_slow(&self, table: ObjectId) -> bool {
        self.slow.contains(&table)
    }

    /// Decides that by these changes, unless the table cannot be deferred.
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
        let needy = rows.filter(|row| {
            !(row.is_insert && takes_new_keys || layout.changes_nothing_needed(row.old, row.new))
        });
        let changes = needy.filter_map(|row| layout.change(row.old, row.new).ok());
        let keys = changes.filter_map(|it| it.removed.or(it.written)).collect_vec();
        let count = keys.len();
        match self.gauge.is_slow(index, keys, layout.defers.load(Relaxed)) {
            true => self.slow.push(table),
            false => self.passed += count,
        }
    }

    /// Reads the records that were found quick, and charges the gauge for what that really took.
    pub fn read(bulk: Option<&mut Self>, read: impl FnOnce()) {
        let Some(bulk) = bulk.filter(|it| it.passed > 0) else { return read() };
        let began = Instant::now();
        read();
        bulk.gauge.charge(std::mem::take(&mut bulk.passed), began);
    }
}

/// Lets bulk changes wait for the disk for up to half of the time. It is shared by all that read one stream's records.
pub struct Gauge {
    options: DeferralOptions,
    /// When the slow lookups that it has let pass will have been paid for.
    paid_at: Mutex<Instant>,
    /// The same by the time that they took, since a sample can be out by half.
    spent: Mutex<Spent>,
}

struct Spent {
    paid_at: Instant,
    /// Workers that wait side by side delay the stream only once.
    charged_until: Instant,
}

impl Gauge {
    pub fn new(options: DeferralOptions) -> Self {
        let now = Instant::now();
        Self { options, paid_at: now.into(), spent: Spent { paid_at: now, charged_until: now }.into() }
    }

    fn charge(&self, keys: usize, began: Instant) {
        let (mut spent, now) = (self.spent.lock(), Instant::now());
        if (now - began) / keys as u32 > self.options.slow_lookup {
            let began = began.max(std::mem::replace(&mut spent.charged_until, now));
            spent.paid_at = spent.paid_at.max(began) + 2 * (now - began);
        }
    }

    /// While their table `is_deferred`, no time is spent on a sample.
    fn is_slow(&self, index: &RowIndex, keys: Vec<Key>, is_deferred: bool) -> bool {
        let (count, gap_bytes) =
            (keys.len(), (self.options.slow_lookup.as_secs_f64() * GAP_BYTES_PER_SECOND) as u64);
        // A sample of neighbours would time the wait for one read, and take it for the cost of each.
        let Ok(keys) = index.scattered(keys, gap_bytes) else { return true };
        if keys.len() * STRAYS_DIVISOR <= count && count > 0 {
            return false;
        } else if is_deferred
            || count > 0 && self.spent.lock().paid_at > Instant::now() + self.options.patience
        {
            return true;
        }
        let mut each = Duration::MAX;
        // A thread that loses its core for a moment spoils only one of two samples.
        for first in 0..2 {
            let sample = keys.iter().skip(first).step_by((keys.len() / SAMPLE).max(2));
            let (keys, began) = (sample.copied().collect_vec(), Instant::now());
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
        let later = now.max(*paid_at) + 2 * each * keys.len() as u32;
        let is_slow = later >= now + 2 * self.options.patience;
        if !is_slow {
            *paid_at = later;
        }
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_row_index::{Changes, TableId};

    use super::*;

    fn key(id: u32) -> Key {
        Key::record(TableId(1), 0, &[Some(&id.to_string())])
    }

    fn filled_index() -> (Arc<RowIndex>, tempfile::TempDir) {
        let (directory, mut changes) = (tempfile::tempdir().unwrap(), Changes::default());
        let index = RowIndex::open(directory.path()).unwrap();
        (0..100_000).for_each(|id| changes.put(key(id), &[1; 60]));
        index.apply(1, &changes.finish()).unwrap();
        index.flush().unwrap();
        (index, directory)
    }

    /// The clock stands still, so each sample takes no time.
    #[tokio::test(start_paused = true)]
    async fn lookups_that_keep_taking_long_are_slow_whatever_their_samples_say() {
        let (index, _directory) = filled_index();
        let chunks_passed = async |milliseconds_each, pause, workers| {
            let gauge = Gauge::new(crate::Options::default().deferral);
            for passed in 0..20 {
                if gauge.is_slow(&index, (0..1000).map(|id| key(id * 99)).collect(), false) {
                    return passed;
                }
                let began = Instant::now();
                tokio::time::advance(Duration::from_millis(milliseconds_each)).await;
                (0..workers).for_each(|_| gauge.charge(1000, began));
                tokio::time::advance(Duration::from_millis(pause)).await;
            }
            20
        };
        assert_eq!(chunks_passed(110, 0, 1).await, 3);
        assert_eq!(chunks_passed(110, 110, 8).await, 20, "half of the time is allowed");
        assert_eq!(chunks_passed(40, 0, 1).await, 20, "a local disk is not slow");
    }

    #[test]
    fn changes_in_key_order_are_not_slow_even_with_a_stray_and_while_their_table_is_deferred() {
        let (index, _directory) = filled_index();
        let gauge = Gauge::new(crate::Options::default().deferral);
        let is_slow = |step: u32| {
            gauge.is_slow(
                &index,
                (0..1000).map(|id| id * step).chain([99_999]).rev().map(key).collect(),
                true,
            )
        };
        assert_eq!([1, 5, 30, 99].map(is_slow), [false, false, true, true]);
    }
}
