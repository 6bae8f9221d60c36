//! Which of the index's work goes through the disk's gate. The gate is the process's, so this file has one test.

use bucketsync_row_index::{Changes, Key, RowIndex, TableId};

#[test]
fn merges_and_scrubs_give_way_and_end_while_the_stream_lags_but_spills_and_lookups_never_wait() {
    let directory = tempfile::tempdir().unwrap();
    let index = RowIndex::open(directory.path()).unwrap();
    let keys =
        Vec::from_iter((0..40_000).map(|row| Key::record(TableId(1), 0, &[Some(&format!("row {row}"))])));
    let charge_of = |work: &(dyn Fn() + Sync)| {
        let before = index.gate().background_bytes();
        std::thread::scope(|scope| {
            let worker = scope.spawn(work);
            while !worker.is_finished() {
                index.gate().note_lag();
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
        });
        index.gate().background_bytes() - before
    };
    let stream = || {
        let mut changes = Changes::default();
        keys.iter().for_each(|&key| changes.put(key, &[1; 50]));
        index.apply(1, &changes.finish()).unwrap();
        index.flush().unwrap();
        assert!(index.get_many(&keys).unwrap().iter().all(|value| **value == [1; 50]));
    };
    assert_eq!(charge_of(&stream), 0);
    assert!(charge_of(&|| index.scrub().unwrap()) > 2_000_000);
    assert!(charge_of(&|| index.rewrite().unwrap()) > 4_000_000);
}
