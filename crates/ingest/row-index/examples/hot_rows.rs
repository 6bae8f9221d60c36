//! Counts the reads of an index ten times its cache, while a twentieth of its rows take 98% of the changes. Linux only.
//!
//! `cargo run --release -p bucketsync-row-index --example hot_rows -- ROWS`
//!
//! Every read call counts, as if there were no page cache. 3,000 a second allow 120 for each 1,000 of 25,000 changes.

use std::time::Instant;

use bucketsync_disk::Dir;
use bucketsync_row_index::{Changes, Key, Options, RowIndex, TableId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const BATCH: u64 = 1000;
const RECORD_BYTES: u64 = 66;

fn key(row: u64) -> Key {
    Key::record(TableId(1), 0, &[Some(&format!("row {row}"))])
}

fn value(row: u64) -> Vec<u8> {
    row.to_le_bytes().into_iter().cycle().take(52).collect()
}

fn write(index: &RowIndex, rows: impl Iterator<Item = u64>) {
    let mut changes = Changes::default();
    rows.for_each(|row| changes.put(key(row), &value(row)));
    index.apply(index.applied() + 1, &changes.finish()).unwrap();
}

fn counter(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(file).unwrap();
    text.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok()).unwrap()
}

fn main() {
    let rows: u64 = std::env::args().nth(1).map_or(10_000_000, |rows| rows.parse().unwrap());
    let (directory, memory) = (tempfile::tempdir().unwrap(), (rows * RECORD_BYTES / 10) as usize);
    let mut options = Options { cache_bytes: memory, buffer_bytes: memory / 64, ..Options::default() };
    options.trailer_bytes = memory / 4;
    let open = || RowIndex::open_in(Dir::existing(&directory), options).unwrap();
    let batch = |rng: &mut SmallRng| {
        let row = |nth| rng.random_range(0..if nth % 50 == 0 { rows } else { rows / 20 });
        Vec::from_iter((0..BATCH).map(row))
    };
    let lead = |index: &RowIndex, rng: &mut SmallRng, when: &str| {
        let reads = || counter("/proc/thread-self/io", "syscr:");
        let (before, batches) = (reads(), rows / 200 / BATCH);
        for _ in 0..batches {
            let rows = batch(rng);
            let found = index.get_many(&Vec::from_iter(rows.iter().copied().map(key))).unwrap();
            assert!(rows.iter().zip(found).all(|(&row, found)| *found == value(row)));
            write(index, rows.into_iter());
        }
        println!("{when}: {} reads for 1,000 changes", (reads() - before) / batches);
    };

    let (index, rng) = (open(), &mut SmallRng::seed_from_u64(1));
    (0..rows / BATCH).for_each(|nth| write(&index, nth * BATCH..(nth + 1) * BATCH));
    index.purge().unwrap();
    for nth in 1..=rows / 2 / BATCH {
        write(&index, batch(rng).into_iter());
        if nth == rows / 5 / BATCH {
            lead(&index, rng, "a new leader, after 4 writes of each busy row");
        }
    }
    lead(&index, rng, "a new leader, after 10");
    index.flush().unwrap();
    drop(index);
    let (began, before) = (Instant::now(), counter("/proc/self/io", "rchar:"));
    let index = open();
    let megabytes = (counter("/proc/self/io", "rchar:") - before) / 1_000_000;
    println!("opening {} MB read {megabytes} MB, in {:.2?}", index.disk_bytes() / 1_000_000, began.elapsed());
    while index.fill_cache(false).unwrap() {}
    lead(&index, rng, "after a restart");
}
