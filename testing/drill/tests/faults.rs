//! A store whose commits fail, whose buckets are dropped, or whose contents are replaced under its readers.

use std::fs;
use std::time::{Duration, Instant};

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_disk::Pinned;
use bucketsync_drill::{Breach, Key, Reader, Replica, Source, import};
use bucketsync_model::{Event, bucket_prefix};
use bucketsync_store::{Maintenance, Options};

/// One user's list, in a replica that has flushed it.
fn world(rows: u32, options: Options) -> (Source, Replica) {
    let (mut source, replica) = (Source::new(100), Replica::new(options));
    source.enrol(0, [0]);
    write(&mut source, &replica, (0..rows).map(Key::Item));
    (source, replica)
}

fn write(source: &mut Source, replica: &Replica, keys: impl IntoIterator<Item = Key>) {
    keys.into_iter().for_each(|key| source.put(key, 0));
    source.publish();
    replica.catch_up(source);
    replica.store.flush().unwrap();
}

fn export(replica: &Replica) -> Vec<Pinned> {
    replica.store.export().unwrap().1
}

fn sync_fresh(replica: &Replica, source: &Source) {
    Reader::new(0, Mode::Full).sync(&replica.hub, source).unwrap();
}

/// Makes every commit fail, by taking the name of the root's draft.
fn while_commits_fail(replica: &Replica, run: impl FnOnce()) {
    let draft = replica.folder().join("root.draft");
    fs::create_dir(&draft).unwrap();
    run();
    fs::remove_dir(&draft).unwrap();
}

#[test]
fn a_new_bucket_in_the_slot_of_a_queued_and_dropped_one_is_compacted_once() {
    let (mut source, replica) = world(50, Replica::tiny_pages());
    write(&mut source, &replica, (0..50).map(Key::Item));
    source.enrol(0, [1]);
    source.event(Event::DropBuckets { prefix: bucket_prefix(&source.list_bucket(0)).into() });
    write(&mut source, &replica, []);
    write(&mut source, &replica, (0..200).map(|nth| Key::Alert(nth % 10)));
    replica.settle();
    replica.store.scrub().unwrap();
    sync_fresh(&replica, &source);
}

#[test]
fn a_commit_that_failed_is_tried_again_though_no_entry_follows() {
    let options = Options { flush_interval: Duration::from_millis(10), ..Replica::tiny_pages() };
    let (mut source, replica) = world(50, options);
    write(&mut source, &replica, (0..500).map(|nth| Key::Item(nth % 50)));
    while replica.store.compact_step().unwrap() {}
    while_commits_fail(&replica, || assert!(replica.store.flush().is_err()));

    let (flushes, began) = (replica.store.stats().flushes, Instant::now());
    let _maintenance = Maintenance::spawn(replica.store.clone());
    while replica.store.stats().flushes == flushes {
        assert!(began.elapsed() < Duration::from_secs(20), "the space that compaction freed stays taken");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_compaction_that_failed_is_tried_again_though_its_bucket_stays_quiet() {
    let (mut source, replica) = world(50, Replica::tiny_pages());
    write(&mut source, &replica, (0..500).map(|nth| Key::Item(nth % 50)));
    let names = (1..100).map(|number| replica.folder().join(format!("run-{number}")));
    let taken: Vec<_> = names.filter(|name| fs::create_dir(name).is_ok()).collect();
    assert!(replica.store.compact_step().is_err());
    taken.iter().for_each(|name| fs::remove_dir(name).unwrap());
    replica.settle();
    assert_eq!(replica.store.stats().ops_stripped, 500);
}

#[test]
fn a_store_that_cannot_flush_stops_taking_entries() {
    let flush_bytes = 10_000;
    let (mut source, replica) = world(1, Options { flush_bytes, ..Options::default() });
    while_commits_fail(&replica, || {
        for id in 0..2000 {
            source.put(Key::Item(id), 0);
            source.publish();
            let (index, entry) = source.entries_after(replica.store.applied()).next().unwrap();
            assert_eq!(replica.store.apply(index, entry).is_ok(), replica.store.applied() == index);
        }
    });
    assert!(replica.store.stats().unflushed_bytes < 5 * flush_bytes as u64);
    replica.catch_up(&source);
    sync_fresh(&replica, &source);
}

#[test]
fn one_long_page_list_among_many_quiet_buckets_does_not_swell_the_manifest() {
    let (mut source, replica) = world(3000, Replica::tiny_pages());
    (1..1000).for_each(|list| source.put(Key::Item(10_000 + list), list));
    write(&mut source, &replica, []);
    let before = replica.store.stats().disk_bytes;
    (20_000..20_150).for_each(|id| write(&mut source, &replica, [Key::Item(id)]));
    let after = replica.store.stats().disk_bytes;
    assert!(after < before * 3 / 2, "{before} bytes became {after}");
}

#[test]
fn an_import_that_fails_gives_its_room_back() {
    let (_, replica) = world(30, Replica::tiny_pages());
    let mut export = export(&replica);
    export.pop();
    assert!(import(&replica.store, &export).is_err());
    assert_eq!(fs::read_dir(replica.folder().parent().unwrap()).unwrap().count(), 1);
}

#[test]
fn a_copy_with_no_files_is_refused() {
    let (source, replica) = world(30, Replica::tiny_pages());
    assert!(import(&replica.store, &[]).is_err());
    sync_fresh(&replica, &source);
}

#[test]
fn a_download_ends_when_an_older_copy_replaces_the_store() {
    let (mut source, replica) = world(300, Replica::tiny_pages());
    let older = export(&replica);
    (200..300).for_each(|id| source.delete(Key::Item(id)));
    write(&mut source, &replica, []);
    replica.store.compact(false).unwrap();

    let mut reader = Reader::new(0, Mode::Full);
    reader.connect(&replica.hub).unwrap();
    assert_eq!(reader.read(5, &source).unwrap(), None);
    import(&replica.store, &older).unwrap();
    let mut outcome = reader.read(5, &source);
    replica.catch_up(&source);
    outcome = outcome.and_then(|_| reader.read(usize::MAX, &source));
    assert!(matches!(outcome, Err(Breach::Server(_))), "{outcome:?}");
    assert_eq!(replica.store.failure(), None);
    reader.sync(&replica.hub, &source).unwrap();
}

/// Two histories that use the same ids, as a recovery from one surviving disk can leave.
fn after_a_copy_of_another_history(options: Options, ours: fn(&mut Source), theirs: fn(&mut Source)) {
    let [(source, replica), (other_source, other)] = [ours, theirs].map(|change| {
        let (mut source, replica) = world(300, options.clone());
        change(&mut source);
        write(&mut source, &replica, []);
        (source, replica)
    });
    sync_fresh(&replica, &source);
    import(&replica.store, &export(&other)).unwrap();
    sync_fresh(&replica, &other_source);
}

#[test]
fn lines_cached_from_another_history_are_not_sent() {
    after_a_copy_of_another_history(
        Options::default(),
        |source| source.put(Key::Item(1000), 0),
        |source| source.put(Key::Item(2000), 0),
    );
}

#[test]
fn rows_that_another_history_deleted_are_not_left_out() {
    after_a_copy_of_another_history(
        Replica::tiny_pages(),
        |source| source.delete(Key::Item(1)),
        |source| source.delete(Key::Item(2)),
    );
}
