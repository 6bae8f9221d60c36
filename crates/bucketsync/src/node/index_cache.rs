//! Keeps the row index in memory on every voter, so that whichever takes the lead need not wait for its disk.
//!
//! A follower looks nothing up, so the kernel takes its index for idle and may drop it from the page cache. A read
//! replica's index is empty, and costs nothing here.
//! `journal/decisions/ingest/the-row-index-in-memory.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::RowIndex;
use tokio::time::sleep;

use super::blocking;

/// How soon a table that the stream keeps missing is noticed, or a new run, which is then still in the page cache.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SHED_STEPS: usize = 8;

/// Never returns. The cache grows only while the process takes less than `resident_limit`, and shrinks while it takes well more. While this node copies tables from
/// the source, only what the stream needs is read.
pub async fn keep_filled(index: &Arc<RowIndex>, resident_limit: usize, is_copying: impl Fn() -> bool) {
    // New streams are refused at the limit, unless the budget is small. So with a margin, they cannot push the cache out bit by bit.
    let margin = resident_limit / 16;
    // A backfill's rows stop at three quarters of the budget. A copy takes more later, and the page cache needs some, or reads are made twice.
    index.set_memory_reserve(resident_limit / 7);
    loop {
        let (index, is_copying) = (index.clone(), is_copying());
        let step = move || {
            let resident = bucketsync_server::resident_bytes().unwrap_or(0);
            index.set_spare_memory(resident_limit.saturating_sub(resident));
            // The allocator takes seconds to give pages back, so each step frees only a part.
            index.shed_memory(resident.saturating_sub(resident_limit).saturating_sub(margin) / SHED_STEPS);
            // A read that fails is left for a lookup or a scrub to report.
            index.fill_cache(is_copying).unwrap_or(false)
        };
        if !blocking(step).await {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::ops::Range;

    use bucketsync_disk::Dir;
    use bucketsync_row_index::{Changes, Key, Options, TableId};
    use tokio::time::timeout;

    use super::*;

    const ROWS: u32 = 60_000;

    fn key(row: u32) -> Key {
        Key::record(TableId(1), 0, &[Some(&row.to_string())])
    }

    fn spill(index: &RowIndex, rows: Range<u32>, value: u8) {
        let mut changes = Changes::default();
        rows.for_each(|row| changes.put(key(row), &[value; 50]));
        index.apply(index.applied() + 1, &changes.finish()).unwrap();
        index.flush().unwrap();
    }

    /// Whether every row has the right value while the index's files are empty.
    fn answers_without_files(index: &RowIndex, value_of: impl Fn(u32) -> u8) -> bool {
        let paths = fs::read_dir(index.directory()).unwrap().map(|entry| entry.unwrap().path());
        let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        files.iter().for_each(|(_, path)| fs::write(path, "").unwrap());
        // Unlike `get_many`, this caches nothing itself.
        let is_right = (0..ROWS).all(|row| index.get(key(row)).is_ok_and(|it| *it == [value_of(row); 50]));
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        is_right
    }

    async fn await_warm(index: &RowIndex, value_of: impl Fn(u32) -> u8) {
        while !answers_without_files(index, &value_of) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    #[tokio::test]
    async fn a_follower_needs_no_disk_for_lookups_after_a_start_a_spill_and_a_merge() {
        let directory = tempfile::tempdir().unwrap();
        let options = Options { cache_bytes: usize::MAX, has_threads: false, ..Options::default() };
        let open = || RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
        spill(&open(), 0..ROWS, 1);
        let index = open();
        assert!(!answers_without_files(&index, |_| 1), "it starts cold");
        let updated = |row| 1 + u8::from(row < 5000);
        let follow = async {
            await_warm(&index, |_| 1).await;
            spill(&index, 0..5000, 2);
            await_warm(&index, updated).await;
            index.purge().unwrap();
            await_warm(&index, updated).await;
        };
        tokio::select! {
            followed = timeout(Duration::from_secs(120), follow) => followed.expect("the cache was not filled"),
            () = keep_filled(&index, usize::MAX, || false) => unreachable!(),
        }
    }
}
