//! Verifies a large table with no lookups, by sums over ranges of its keys.
//!
//! One pass adds up what rules make of the snapshot's rows, in whatever order they come. Another, from front to back, takes away
//! what the records said at the checkpoint. A range whose sum is then 0 is right, and only the others are compared row by row.
//! So are those with a row that has more to it than its outputs, such as drafts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use bucketsync_model::Digest;
use bucketsync_row_index::{Key, RowIndex, TableId};
use bucketsync_rules::Scratch;
use bucketsync_source_api::Tuple;
use foldhash::HashSet;
use itertools::Itertools;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::DefinitionTotal;
use crate::index::record::{DefinitionId, OutputKey, RowRecord};
use crate::rows::layout::Layout;
use crate::rows::outputs::Outputs;
use crate::rows::prepare::is_wide;
use crate::stop::Result;

/// Their ends fit in the processor's cache. At a billion rows, one wrong row has 16 MB of records compared.
const MOST_RANGES: usize = 4096;
/// The rules' outputs are dropped once they take this much.
const MOST_OUTPUT_BYTES: usize = 256 << 10;

pub struct Sums {
    /// In order, and with no gaps.
    ranges: Vec<Range>,
    ends: Vec<Key>,
    doubted: AtomicUsize,
    /// The rows that are newer at the checkpoint than in the snapshot. Neither side counts them.
    newer: HashSet<Key>,
    corrections: Mutex<Tally>,
}

struct Range {
    start: Key,
    sum: AtomicU64,
    is_doubted: AtomicBool,
}

/// Takes one record away at each step, and may block.
pub type RecordScan = Box<dyn Iterator<Item = Result<()>> + Send>;

/// What some rows add to a verification's report.
#[derive(Default)]
pub struct Tally {
    pub rows: i64,
    pub totals: BTreeMap<DefinitionId, DefinitionTotal>,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        other.totals.iter().for_each(|(id, total)| self.totals.entry(*id).or_default().merge(total));
    }
}

impl Sums {
    /// The row index must be as of the checkpoint. Its files stay on the disk until the scan has passed them.
    pub fn begin(index: &RowIndex, table: TableId, newer: HashSet<Key>) -> (Arc<Self>, RecordScan) {
        let parts = index.split(&table.records(), MOST_RANGES);
        let range = |keys: &RangeInclusive<Key>| Range {
            start: *keys.start(),
            sum: 0.into(),
            is_doubted: false.into(),
        };
        let (ranges, ends) = parts.iter().map(|keys| (range(keys), *keys.end())).unzip();
        let sums = Arc::new(Self { ranges, ends, doubted: 0.into(), newer, corrections: Mutex::default() });
        let (scanned, watched) = (sums.clone(), sums.clone());
        let records = index.records(table).take_while(move |_| watched.is_of_use());
        (
            sums,
            Box::new(records.map(move |entry| {
                entry.map_err(Into::into).and_then(|(key, bytes)| scanned.take_away(key, &bytes))
            })),
        )
    }

    /// False once so many ranges are in doubt that all rows may as well be compared.
    pub fn is_of_use(&self) -> bool {
        self.doubted.load(Relaxed) <= self.ranges.len() / 2
    }

    fn take_away(&self, key: Key, bytes: &[u8]) -> Result {
        let record = RowRecord::decode(bytes)?;
        if !self.newer.contains(&key) {
            let is_plain = record.copies == 1 && record.marks.is_empty() && !record.is_left_out;
            let hashes = record.outputs.iter().map(|it| hash(key, &it.place, it.put.digest));
            self.note(key, is_plain.then(|| hashes.fold(0, u64::wrapping_sub)));
        }
        Ok(())
    }

    /// Adds rows of the snapshot.
    pub fn add(&self, layout: &Layout, rows: &[Tuple]) -> Result<Tally> {
        self.tally(layout, rows, 1, |key, sum| self.note(key, sum))
    }

    /// Once both passes have ended: the keys that have to be compared one by one.
    pub fn doubted(&self) -> Vec<RangeInclusive<Key>> {
        let ranges = self.ranges.iter().zip(&self.ends).filter(|(range, _)| range.differs());
        let join = |a: RangeInclusive<Key>, b: RangeInclusive<Key>| {
            if a.end().next() == *b.start() { Ok(*a.start()..=*b.end()) } else { Err((a, b)) }
        };
        ranges.map(|(range, &end)| range.start..=end).coalesce(join).collect()
    }

    /// Keeps the rows among those keys. The comparison counts them again, so [`Self::take_corrections`] takes them back.
    pub fn keep_doubted(&self, layout: &Layout, rows: Vec<Tuple>) -> Result<Vec<Tuple>> {
        let mut kept = Vec::new();
        for row in rows {
            if self.range(layout.key(&layout.fields(&row)?)).differs() {
                kept.push(row);
            }
        }
        let tally = self.tally(layout, &kept, -1, |_, _| ())?;
        self.corrections.lock().merge(tally);
        Ok(kept)
    }

    pub fn take_corrections(&self) -> Tally {
        std::mem::take(&mut self.corrections.lock())
    }

    /// Counts each row `times`. It also gives `each` the sum of the row's outputs, unless the row has more to it.
    fn tally(
        &self,
        layout: &Layout,
        rows: &[Tuple],
        times: i64,
        each: impl Fn(Key, Option<u64>),
    ) -> Result<Tally> {
        let mut tally = Tally { rows: times * rows.len() as i64, ..Tally::default() };
        let (mut outputs, mut scratch) = (Outputs::default(), Scratch::default());
        for row in rows {
            let fields = layout.fields(row)?;
            let key = layout.key(&fields);
            if is_wide(row) || layout.may_name_unwatched(&fields) {
                each(key, None);
                continue;
            }
            if self.newer.contains(&key) {
                continue;
            }
            if outputs.bytes() > MOST_OUTPUT_BYTES {
                outputs = Outputs::default();
            }
            let evaluated = layout.evaluate(key, &fields, &mut scratch, &mut outputs);
            let own = outputs.get(evaluated.outputs);
            if evaluated.omission.is_some()
                || evaluated.tenant.is_some()
                || own.clone().any(|it| it.is_conditional() || it.is_contested)
            {
                each(key, None);
                continue;
            }
            let mut sum = 0u64;
            for output in own {
                sum = sum.wrapping_add(hash(key, &output.place, output.digest));
                let digest = Digest(output.digest.0.wrapping_mul(times as u64));
                tally.totals.entry(output.place.definition).or_default().add(output.bucket, times, digest);
            }
            each(key, Some(sum));
        }
        Ok(tally)
    }

    fn note(&self, key: Key, sum: Option<u64>) {
        let range = self.range(key);
        match sum {
            Some(sum) => _ = range.sum.fetch_add(sum, Relaxed),
            None if range.is_doubted.swap(true, Relaxed) => {}
            None => _ = self.doubted.fetch_add(1, Relaxed),
        }
    }

    fn range(&self, key: Key) -> &Range {
        &self.ranges[self.ends.partition_point(|end| *end < key)]
    }
}

impl Range {
    fn differs(&self) -> bool {
        self.is_doubted.load(Relaxed) || self.sum.load(Relaxed) != 0
    }
}

/// Of all that a comparison looks at.
fn hash(key: Key, place: &OutputKey, digest: Digest) -> u64 {
    // The digest covers the subkey.
    let OutputKey { definition, parameters, object_type, object_id, discriminator, hides_key: _ } = place;
    let [high, middle, low] = key.to_words();
    let numbers = [high, middle, low, digest.0, u64::from(*definition) << 32 | u64::from(*discriminator)];
    let numbers = numbers.map(u64::to_le_bytes);
    let parts = [numbers.as_flattened(), parameters.as_bytes(), object_id.as_bytes()].into_iter();
    parts.chain(object_type.map(str::as_bytes)).fold(0, |seed, part| xxh3_64_with_seed(part, seed))
}
