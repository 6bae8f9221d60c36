//! Fills the index's caches ahead of lookups, a step at a time.

use bucketsync_disk::Class;

use crate::error::IndexError;
use crate::hot::{HotRecords, Rank};
use crate::run::{Run, merged, segments_of, total_of};
use crate::{Key, RowIndex};

/// A step takes this many chunks at most, which is 1.3 MB.
const CHUNKS_AT_ONCE: usize = 32;
/// Or this many records of a table, which is about as much.
const RECORDS_AT_ONCE: usize = 16 << 10;

impl RowIndex {
    /// Caches a little more, and returns whether it found anything to do.
    ///
    /// Tables that the stream keeps missing come first, and nothing else is read `during_copy`. Then come filters and fences, and
    /// then the runs. If those would not fit, it caches the records that were written last instead.
    pub fn fill_cache(&self, during_copy: bool) -> Result<bool, IndexError> {
        let layers = self.tree.layers.read();
        let (runs, hot) = (layers.runs.clone(), layers.hot.clone());
        drop(layers);
        if let Some(hot) = &hot
            && self.read_missed_table(hot)?
        {
            return Ok(true);
        }
        Ok(!during_copy && Class::Background.run(|| self.fill_from(&runs, hot.as_deref()))?)
    }

    /// Neither cache grows by more than this, until the next call.
    pub fn set_spare_memory(&self, bytes: usize) {
        self.tree.allowance.set_spare(bytes);
    }

    /// Keeps the last so much of that spare memory from single records that the stream has neither looked up nor written twice.
    pub fn set_memory_reserve(&self, bytes: usize) {
        self.tree.allowance.set_reserve(bytes);
    }

    /// Frees about this much of the cache of single records.
    pub fn shed_memory(&self, bytes: usize) {
        let hot = self.tree.layers.read().hot.clone();
        hot.inspect(|hot| hot.shed(bytes));
    }

    /// The stream is waiting for these records, so this is not background work.
    fn read_missed_table(&self, hot: &HotRecords) -> Result<bool, IndexError> {
        let mut missed = hot.missed.lock();
        if missed.passes.is_empty() {
            missed
                .begin_passes(self.tree.options.cache_bytes as u64, |table| self.bytes_in(&table.records()));
        }
        let Some(from) = missed.passes.pop_front() else { return Ok(false) };
        drop(missed);

        let layers = self.tree.layers.read();
        let (runs, frozen, ticket) = (layers.runs.clone(), layers.frozen.clone(), hot.ticket());
        drop(layers);
        let keys = from..=*from.table().records().end();
        let (mut entries, mut last) = (merged(&runs, &keys), from);
        for _ in 0..RECORDS_AT_ONCE {
            let admit = |key: Key, value: &[u8]| {
                // The cache may have been told of the frozen buffer's writes already, and would not hear of them again.
                if frozen.as_ref().is_none_or(|frozen| frozen.get(key).is_none()) {
                    hot.admit(ticket, key, value, Rank::Busy);
                }
                key
            };
            let Some(key) = entries.next_in(&keys, admit)? else { return Ok(true) };
            last = key;
        }
        hot.missed.lock().passes.push_front(last);
        Ok(true)
    }

    fn fill_from(&self, runs: &[Run], hot: Option<&HotRecords>) -> Result<bool, IndexError> {
        for segment in segments_of(runs) {
            if segment.trailer.load_some(&segment.file)? {
                return Ok(true);
            }
        }
        if let Some(hot) = hot {
            let (keys, ticket) = (hot.warm_up.lock().next_keys(runs)?, hot.ticket());
            let values = self.get_first(&keys)?;
            keys.iter().zip(values).for_each(|(&key, value)| hot.admit(ticket, key, &value, Rank::Spare));
            return Ok(!keys.is_empty());
        }
        if total_of(runs).block_bytes > self.tree.allowance.limit() as u64 {
            return Ok(false);
        }
        let chunks = segments_of(runs).flat_map(|segment| segment.fill_cache(&self.tree.allowance));
        chunks.take(CHUNKS_AT_ONCE).try_fold(false, |_, cached| cached.map(|()| true))
    }
}
