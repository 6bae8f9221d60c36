//! Finds the records of a [migrating](crate::table::RecordOrder::Migrating) table that have yet to be moved.
//!
//! Only the source knows a row's sort key. So the keys of all rows are sorted by their hashes, and walked beside the records that
//! lie in that order. This reads the row index once, from front to back, and a second attempt skips what the first has moved.

use bucketsync_row_index::{Key, RowIndex, TableId};
use itertools::{EitherOrBoth, Itertools};

use super::seen::Sorted;
use crate::index::record::RowRecord;
use crate::stop::{Result, Stop};

/// About what a move writes to the log and the row index, and what merges then read and write.
const DISK_BYTES_PER_MOVE: u64 = 600;
const MOVES_PAID_AT_ONCE: u64 = 1024;

/// Puts the sort key last, so that keys compare as their hashes do.
pub fn by_hash(key: Key) -> Key {
    Key::from_words([(key.bits() >> 64) as u64, key.bits() as u64, key.sort_key()])
}

fn restored(by_hash: Key) -> Key {
    let [high, low, sort_key] = by_hash.to_words();
    Key::from_bits(u128::from(high) << 64 | u128::from(low)).with_sort_key(sort_key)
}

/// The key that each such record is to have. `rows` are [`by_hash`]. Each item takes little work, and may block.
pub fn moves(
    index: std::sync::Arc<RowIndex>,
    table: TableId,
    rows: &Sorted,
) -> impl Iterator<Item = Result<Option<Key>>> + use<> {
    let rows = rows.keys(Key::ALL).map(|key| key.map(restored).map_err(Stop::scratch));
    // Errors sort first.
    let pairs = index.range(table.unsorted_records()).merge_join_by(rows, |record, row| {
        record.as_ref().ok().map(|(key, _)| *key).cmp(&row.as_ref().ok().map(|key| key.unsorted()))
    });
    let mut count = 0;
    pairs.map(move |pair| {
        let ((earlier, bytes), key) = match pair {
            EitherOrBoth::Left(record) => return Ok(record.map(|_| None)?),
            EitherOrBoth::Right(row) => return row.map(|_| None),
            EitherOrBoth::Both(record, row) => (record?, row?),
        };
        // The ordered stage then finds these in the page cache.
        let record = RowRecord::decode(&bytes)?;
        let parts = [record.kept.map(|_| earlier.kept()), record.marks.first().map(|_| earlier.drafts())];
        parts.into_iter().flatten().try_for_each(|part| index.get(part).map(drop))?;
        count += 1;
        if count % MOVES_PAID_AT_ONCE == 0 {
            index.gate().pass(MOVES_PAID_AT_ONCE * DISK_BYTES_PER_MOVE);
        }
        Ok(Some(key))
    })
}
