//! It measures the whole process, so it has one to itself.
#![cfg(target_os = "linux")]

use bucketsync_row_index::{Changes, Key, RowIndex, TableId};

fn megabytes(name: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
fn reading_ahead_takes_little_memory_however_wide_the_records_are() {
    let directory = tempfile::tempdir().unwrap();
    let index = RowIndex::open(directory.path()).unwrap();
    // The narrow table comes first in key order.
    let key = |row: usize| Key::record(TableId(1 + row as u32 % 2), 0, &[Some(&format!("row {row}"))]);
    let value = |row: usize| row.to_le_bytes().repeat([row % 40, 1500][row % 2]);
    let keys = Vec::from_iter((0..24_000).map(key));
    for entry in 0..240 {
        let mut changes = Changes::default();
        (entry * 100..(entry + 1) * 100).for_each(|row| changes.put(keys[row], &value(row)));
        index.apply(entry as u64 + 1, &changes.finish()).unwrap();
    }
    index.purge().unwrap();

    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = megabytes("VmHWM:");
    let (few, many) = keys.split_at(6000);
    assert!(!index.is_worth_a_sweep(few.len()) && index.is_worth_a_sweep(many.len()));
    [few, many].into_iter().for_each(|keys| index.read_ahead(keys).unwrap());
    let first = index.get_first(&keys).unwrap();
    assert!(first.len() > 100 && first.iter().enumerate().all(|(row, it)| **it == value(row)));
    let grown = megabytes("VmHWM:").saturating_sub(before);
    assert!(grown < 24, "{grown} MB");

    // Only what has been read ahead can answer now.
    directory.path().read_dir().unwrap().for_each(|file| _ = std::fs::write(file.unwrap().path(), ""));
    let values = keys.chunks(1000).flat_map(|keys| index.get_many(keys).unwrap());
    assert!(values.map(|it| it.to_vec()).eq((0..keys.len()).map(value)));
}
