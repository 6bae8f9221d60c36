//! What an erasure removes from the store, and what it costs tablets.

use bucketsync_client::Mode;
use bucketsync_drill::{Key, Reader, Replica, Source};
use bucketsync_store::{Erasure, Report};

const ROWS: u32 = 100;

/// Three users with a list each, which they have synced. Item `n` is in list `n % 3`.
fn world() -> (Source, Replica, [Reader; 3]) {
    let (mut source, replica) = (Source::new(100), Replica::new(Replica::tiny_pages()));
    (0..3).for_each(|user| source.enrol(user, [user]));
    (0..3 * ROWS).for_each(|id| source.put(Key::Item(id), id % 3));
    source.publish();
    replica.catch_up(&source);
    let readers = [0, 1, 2].map(|user| {
        let mut reader = Reader::new(user, Mode::Full);
        reader.sync(&replica.hub, &source).unwrap();
        reader.cut();
        reader
    });
    (source, replica, readers)
}

fn erase(source: &mut Source, replica: &Replica, ids: Option<&[String]>) -> Report {
    source.next_era();
    replica.catch_up(source);
    let report = replica.store.erase(&Erasure::new(source.published().era(), ids)).unwrap();
    assert_eq!((report.proofs_failed, report.buckets_deferred), (0, 0));
    report
}

#[test]
fn only_a_bucket_that_held_an_erased_id_is_downloaded_again() {
    let (all, resumed) = ((u64::from(ROWS) - 1, 0, 1), (1, 0, 0));
    for (ids, buckets, expected) in
        [(None, 2, [all, all, resumed]), (Some(["30".to_owned()]), 1, [all, (1, 1, 0), resumed])]
    {
        let (mut source, replica, readers) = world();
        // Each tablet stands at the last of its rows, whose place must outlast it.
        (3 * ROWS - 3..3 * ROWS).for_each(|id| source.put(Key::Item(id), id % 3));
        [30, 31].into_iter().for_each(|id| source.delete(Key::Item(id)));
        let report = erase(&mut source, &replica, ids.as_ref().map(|ids| &ids[..]));
        assert_eq!((report.buckets_erased, report.ops_stripped, report.ops_folded), (buckets, 5, buckets));
        let downloads = readers.map(|mut reader| reader.sync(&replica.hub, &source).unwrap());
        assert_eq!(downloads.map(|got| (got.puts, got.removes, got.clears)), expected);
    }
}

#[test]
fn a_download_holds_nothing_back_from_an_erasure_and_still_finishes() {
    let (mut source, replica, _) = world();
    let mut slow = Reader::new(0, Mode::Full);
    slow.connect(&replica.hub).unwrap();
    assert_eq!(slow.read(4, &source).unwrap(), None);
    [0, 3 * ROWS - 3].into_iter().for_each(|id| source.delete(Key::Item(id)));
    let report = erase(&mut source, &replica, None);
    assert!(replica.store.has_readers_before(source.published().era()));
    assert_eq!((report.ops_stripped, report.ops_folded), (2, 2));
    assert_eq!(slow.read(usize::MAX, &source).unwrap(), Some(source.published()));
}

#[test]
fn a_download_that_began_after_a_row_had_left_keeps_what_it_has() {
    for ids in [None, Some(&["0".to_owned()][..])] {
        let (mut source, replica, _) = world();
        source.delete(Key::Item(0));
        source.publish();
        replica.catch_up(&source);
        let mut slow = Reader::new(0, Mode::Full);
        slow.connect(&replica.hub).unwrap();
        // Each erasure strips a row that the download was aiming at.
        for id in [3 * ROWS - 3, 3 * ROWS - 6] {
            assert_eq!(slow.read(4, &source).unwrap(), None);
            source.put(Key::Item(id), 0);
            erase(&mut source, &replica, ids);
        }
        assert_eq!(slow.read(usize::MAX, &source).unwrap(), Some(source.published()));
        assert_eq!((slow.counters().puts, slow.counters().clears), (u64::from(ROWS) - 1, 0));
    }
}
