//! What a tablet downloads, and what stays on the disk.

use std::fs;

use bucketsync_client::{Event, Format, Mode};
use bucketsync_disk::FileSet;
use bucketsync_drill::{Key, Reader, Replica, Source, import};
use bucketsync_model::{Era, WireId};
use bucketsync_store::{Error, Failure, Options, Store};
use bucketsync_stream::{Allowance, Progress};
use bucketsync_wire::{Body, Encoding};

fn world(rows: u32, options: Options) -> (Source, Replica, Reader) {
    let (mut source, replica, mut reader) =
        (Source::new(100), Replica::new(options), Reader::new(0, Mode::Full));
    source.enrol(0, [0]);
    (0..rows).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    replica.catch_up(&source);
    reader.sync(&replica.hub, &source).unwrap();
    reader.cut();
    (source, replica, reader)
}

/// Ten rows are updated ten times each, one is deleted, and fifty come and go.
fn a_nights_work(source: &mut Source) {
    (0..100).for_each(|nth| source.put(Key::Item(10 + nth % 10), 0));
    source.delete(Key::Item(5));
    (1000..1050).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    (1000..1050).for_each(|id| source.delete(Key::Item(id)));
    source.publish();
}

#[test]
fn a_tablet_gets_only_the_net_change_whatever_has_been_compacted() {
    let steps: [fn(&Store); 3] =
        [|_| {}, |store| store.flush().unwrap(), |store| _ = store.compact(false).unwrap()];
    for step in steps {
        let (mut source, replica, mut reader) = world(100, Replica::tiny_pages());
        a_nights_work(&mut source);
        replica.catch_up(&source);
        step(&replica.store);
        let night = reader.sync(&replica.hub, &source).unwrap();
        assert_eq!((night.puts, night.removes, night.clears), (10, 1, 0));
        let fresh = Reader::new(0, Mode::Full).sync(&replica.hub, &source).unwrap();
        assert_eq!((fresh.puts, fresh.removes, fresh.clears), (99, 0, 0));
    }
}

#[test]
fn what_opening_read_is_not_used_once_a_flush_or_a_merge_has_followed() {
    let steps: [fn(&Store); 2] = [|store| store.flush().unwrap(), |store| _ = store.compact(false).unwrap()];
    for step in steps {
        let (mut source, replica, mut reader) = world(100, Replica::tiny_pages());
        replica.store.flush().unwrap();
        a_nights_work(&mut source);
        replica.catch_up(&source);
        reader.connect(&replica.hub).unwrap();
        step(&replica.store);
        assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(source.published()));
    }
}

#[test]
fn a_small_download_reads_nothing_that_opening_has_not_even_with_no_cache() {
    let (mut source, replica, mut reader) = world(20, Options { cache_bytes: 0, ..Options::default() });
    source.enrol(0, 0..40);
    (0..200).for_each(|id| source.put(Key::Item(id), id % 40));
    source.publish();
    replica.catch_up(&source);
    replica.settle();
    reader.connect(&replica.hub).unwrap();
    let reads = replica.store.stats().reads;
    let mut body = Body::new(Default::default(), Encoding::Identity);
    let allowance = Allowance {
        bytes: 1 << 20,
        long_line_bytes: None,
        may_make_long_line: false,
        may_block: true,
        reserve: &mut |_| true,
    };
    assert_eq!(reader.session.unwrap().advance(&mut body, allowance).unwrap(), Progress::Idle);
    assert!(body.len() > 200 * 100);
    assert_eq!(replica.store.stats().reads, reads);
}

#[test]
fn a_fresh_tablet_gets_as_many_ops_as_the_count_says() {
    let (mut source, replica, _) = world(100, Replica::tiny_pages());
    let fresh_download = |source: &Source| {
        replica.catch_up(source);
        let ops = Reader::new(0, Mode::Full).sync(&replica.hub, source).unwrap();
        assert_eq!(ops.ops(), replica.store.head(&source.list_bucket(0)).unwrap().fresh_op_count());
        (ops.puts, ops.moves)
    };
    assert_eq!(fresh_download(&source), (100, 0));
    a_nights_work(&mut source);
    assert_eq!(fresh_download(&source), (99, 1));
    source.next_era();
    replica.catch_up(&source);
    replica.store.compact(true).unwrap();
    assert_eq!(fresh_download(&source), (99, 1));
    (0..100).filter(|&id| id != 5).for_each(|id| source.delete(Key::Item(id)));
    source.publish();
    assert_eq!(fresh_download(&source), (0, 1));
}

#[test]
fn compaction_sends_a_connected_tablet_nothing() {
    let (mut source, replica, mut reader) = world(100, Replica::tiny_pages());
    a_nights_work(&mut source);
    replica.catch_up(&source);
    let before = reader.sync(&replica.hub, &source).unwrap();
    source.next_era();
    replica.catch_up(&source);
    assert!(replica.store.compact(true).unwrap().ops_folded > 0);
    assert_eq!(reader.read(usize::MAX, &source).unwrap(), None);
    assert_eq!(reader.counters(), before);
}

#[test]
fn two_tablets_share_no_line_if_a_forgotten_op_lies_between_them() {
    let (mut source, replica, _) = world(1, Replica::tiny_pages());
    // Cut off before the checkpoint completes, so that it stands at the op, whose checksum survives a fold.
    let mut earlier = Reader::new(0, Mode::Full);
    earlier.connect(&replica.hub).unwrap();
    while earlier.counters().puts == 0 {
        earlier.read(1, &source).unwrap();
    }
    earlier.cut();
    let mut later = earlier.twin();
    source.put(Key::Item(1), 0);
    source.publish();
    replica.catch_up(&source);
    later.sync(&replica.hub, &source).unwrap();
    later.cut();

    source.put(Key::Item(1), 0);
    source.next_era();
    replica.catch_up(&source);
    assert_eq!(replica.store.compact(true).unwrap().ops_folded, 1);
    for mut reader in [earlier, later] {
        assert_eq!(reader.sync(&replica.hub, &source).unwrap().clears, 0);
    }
}

#[test]
fn a_tablet_from_before_the_fold_gets_one_clear_and_the_live_rows() {
    let (mut source, replica, mut reader) = world(100, Replica::tiny_pages());
    a_nights_work(&mut source);
    source.next_era();
    replica.catch_up(&source);
    replica.store.compact(true).unwrap();
    let counters = reader.sync(&replica.hub, &source).unwrap();
    assert_eq!((counters.clears, counters.puts, counters.removes), (1, 99, 0));
}

#[test]
fn an_emptied_bucket_keeps_its_head() {
    let (mut source, replica, mut reader) = world(10, Replica::tiny_pages());
    (0..10).for_each(|id| source.delete(Key::Item(id)));
    source.next_era();
    replica.catch_up(&source);
    let head = replica.store.head(&source.list_bucket(0)).unwrap();
    replica.store.compact(true).unwrap();
    let replica = replica.crash();
    assert_eq!(replica.store.head(&source.list_bucket(0)).unwrap(), head);
    assert_eq!(reader.sync(&replica.hub, &source).unwrap().clears, 1);
    assert_eq!(reader.tablet.rows().count(), 0);
}

#[test]
fn a_position_that_this_history_never_sent_is_given_up() {
    let (mut source, replica, _) = world(10, Replica::tiny_pages());
    source.next_era();
    replica.catch_up(&source);
    for lost in [Era(1).start().plus(1000).wire(), Era(9).start().wire(), WireId(7)] {
        let mut reader = Reader::new(0, Mode::Full);
        let bucket = serde_json::to_string(&source.list_bucket(0)).unwrap();
        let line = format!(
            r#"{{"data":{{"bucket":{bucket},"data":[{{"op_id":"{}","op":"PUT","checksum":0,"object_type":"items","object_id":"ghost","data":"{{}}"}}]}}}}"#,
            lost.0
        );
        assert!(matches!(reader.tablet.receive(Format::Ndjson, line.as_bytes()), Ok(Event::Data(_))));
        assert_eq!(reader.sync(&replica.hub, &source).unwrap().restarts, 1);
    }
}

#[test]
fn a_revocation_interrupts_a_long_download() {
    let (mut source, replica, _) = world(5000, Options::default());
    let mut reader = Reader::new(0, Mode::Full);
    replica.store.flush().unwrap();
    reader.connect(&replica.hub).unwrap();
    reader.read(3, &source).unwrap();
    source.delete(Key::Member { user: 0, id: 0 });
    let revoked = source.publish();
    replica.catch_up(&source);
    assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(revoked));
    assert!(reader.counters().puts < 5000);
}

#[test]
fn the_store_stays_level_with_nobody_running_compact() {
    let (mut source, replica, mut reader) = world(2000, Options { page_bytes: 4096, ..Options::default() });
    let sizes = (0..100).map(|round| {
        (0..2000).step_by(2).for_each(|id| source.put(Key::Item(id + round % 2), 0));
        source.next_era();
        replica.catch_up(&source);
        replica.settle();
        replica.files().iter().map(|file| file.metadata().unwrap().len()).sum::<u64>()
    });
    let largest = sizes.max().unwrap();
    reader.sync(&replica.hub, &source).unwrap();
    let live_json = Reader::new(0, Mode::Light).sync(&replica.hub, &source).unwrap().bytes;
    // Stored, these rows take a quarter of their JSON.
    assert!(largest < 2 * (live_json / 4), "{largest} bytes on disk for {live_json} of live PUTs");
}

#[test]
fn a_deleted_row_leaves_the_disk_within_a_day_however_little_garbage_there_is() {
    let (mut source, replica, _) = world(0, Options::default());
    // The first row's text is stored as it is, because there is nothing yet to compress it with.
    source.put(Key::Item(7777), 0);
    let published = source.publish();
    let row = source.truth(0, published).into_values().next().unwrap();
    let needle = row.rsplit('"').nth(1).unwrap().as_bytes();
    replica.catch_up(&source);
    replica.settle();
    (0..1000).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    replica.catch_up(&source);
    replica.store.compact(false).unwrap();
    let is_on_disk = || {
        replica
            .files()
            .iter()
            .any(|file| fs::read(file).unwrap().windows(needle.len()).any(|bytes| bytes == needle))
    };
    source.delete(Key::Item(7777));
    for hour in 0..25 {
        source.next_era();
        replica.catch_up(&source);
        replica.settle();
        assert!(hour > 0 || is_on_disk());
    }
    replica.store.flush().unwrap();
    assert!(!is_on_disk());
}

#[test]
fn a_flipped_bit_anywhere_is_found_and_a_peers_copy_repairs_it() {
    let (mut source, peer, _) = world(30, Replica::tiny_pages());
    a_nights_work(&mut source);
    peer.catch_up(&source);
    peer.store.compact(false).unwrap();
    let (_, export) = peer.store.export().unwrap();

    let replica = Replica::new(Replica::tiny_pages());
    import(&replica.store, &export).unwrap();
    for file in replica.files() {
        for at in (0..file.metadata().unwrap().len() as usize).step_by(61) {
            let mut bytes = fs::read(&file).unwrap();
            bytes[at] ^= 1 << (at % 8);
            fs::write(&file, bytes).unwrap();
            let served = Reader::new(0, Mode::Full).sync(&replica.hub, &source);
            assert!(
                matches!(served, Ok(_) | Err(bucketsync_drill::Breach::Server(_))),
                "{file:?} at {at}: {served:?}"
            );
            assert!(matches!(replica.store.scrub(), Err(Error::Damaged(_))), "{file:?} at {at}");
            assert!(matches!(replica.store.failure(), Some(Failure::Damaged(_))));
            import(&replica.store, &export).unwrap();
        }
    }
    Reader::new(0, Mode::Full).sync(&replica.hub, &source).unwrap();
}

#[test]
fn an_import_that_is_cut_short_changes_nothing() {
    let (source, replica, mut reader) = world(30, Replica::tiny_pages());
    let (_, export) = replica.store.export().unwrap();
    for cut in 0..export.len() {
        let (_, mut export) = replica.store.export().unwrap();
        export[cut].len /= 2;
        assert!(import(&replica.store, &export).is_err(), "{}", export[cut].name);
    }
    assert_eq!(reader.sync(&replica.crash().hub, &source).unwrap().ops(), 0);
}

#[test]
fn a_download_in_progress_survives_a_less_compacted_copy_of_the_store() {
    let (mut source, replica, _) = world(300, Replica::tiny_pages());
    (200..300).for_each(|id| source.delete(Key::Item(id)));
    source.publish();
    replica.catch_up(&source);
    let (_, export) = replica.store.export().unwrap();
    replica.store.compact(false).unwrap();

    let mut reader = Reader::new(0, Mode::Full);
    reader.connect(&replica.hub).unwrap();
    assert_eq!(reader.read(5, &source).unwrap(), None);
    import(&replica.store, &export).unwrap();
    assert!(reader.read(usize::MAX, &source).unwrap().is_some());
    assert_eq!(reader.tablet.rows().count(), 200);
}

#[test]
fn dropped_buckets_free_their_space_and_stay_dropped() {
    let (mut source, replica, _) = world(300, Replica::tiny_pages());
    replica.store.flush().unwrap();
    let bucket = source.list_bucket(0);
    source.event(bucketsync_model::Event::DropBuckets {
        prefix: bucketsync_model::bucket_prefix(&bucket).into(),
    });
    source.publish();
    replica.catch_up(&source);
    let report = replica.store.compact(false).unwrap();
    assert!(report.disk_bytes_after < report.disk_bytes_before / 20, "{report:?}");
    let store = replica.crash().store;
    assert_eq!((store.head(&bucket).unwrap(), store.stats().buckets), (Default::default(), 1));
}

#[test]
fn a_slow_reader_holds_back_one_version_of_each_row_and_still_finishes() {
    let (mut source, replica, _) = world(1000, Replica::tiny_pages());
    let (one_version, aimed_at) =
        (replica.store.compact(false).unwrap().disk_bytes_after, source.published());
    let mut reader = Reader::new(0, Mode::Full);
    reader.connect(&replica.hub).unwrap();
    for _ in 0..30 {
        assert_eq!(reader.read(2, &source).unwrap(), None);
        (0..1000).for_each(|id| source.put(Key::Item(id), 0));
        source.publish();
        replica.catch_up(&source);
        replica.settle();
        let stats = replica.store.stats();
        assert!(stats.disk_bytes - stats.history_bytes < 4 * one_version, "{stats:?}");
    }
    assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(aimed_at));
    while reader.read(usize::MAX, &source).unwrap().is_some() {}
    // Beside so much history, one version is too little waste for a merge. The released one and another are enough.
    (0..1000).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    replica.catch_up(&source);
    replica.settle();
    let stats = replica.store.stats();
    assert_eq!(stats.ops_stripped, 31 * 1000, "{stats:?}");
    assert!(stats.disk_bytes - stats.history_bytes < one_version * 3 / 2, "{stats:?}");
}

#[test]
fn a_tablet_that_is_up_to_date_reads_no_file_across_flushes_and_merges() {
    let (mut source, replica, mut reader) = world(100, Replica::tiny_pages());
    reader.sync(&replica.hub, &source).unwrap();
    for id in 0..20 {
        source.put(Key::Item(id), 0);
        let published = source.publish();
        replica.catch_up(&source);
        replica.store.flush().unwrap();
        while replica.store.compact_step().unwrap() {}
        assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(published));
    }
    assert_eq!(replica.store.stats().reads, 0);
}

#[test]
fn a_flush_keeps_in_memory_just_what_connected_tablets_may_still_want() {
    let (mut source, replica, mut reader) = world(100, Options::default());
    reader.sync(&replica.hub, &source).unwrap();
    for round in 0..10 {
        // Enough of the reader's rows to fill several buffers, among four times as many that nobody follows.
        (0..2500).for_each(|nth| source.put(Key::Item(1000 + nth), (nth + round) % 5));
        let published = source.publish();
        replica.catch_up(&source);
        let before = replica.store.stats();
        replica.store.flush().unwrap();
        let freed = before.memory_bytes.saturating_sub(replica.store.stats().memory_bytes);
        assert!(freed > before.unflushed_bytes / 2, "{freed} of {} bytes", before.unflushed_bytes);
        assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(published));
    }
    assert_eq!(replica.store.stats().reads, 0);
}

#[test]
fn fresh_tablets_share_long_lines_and_a_write_costs_only_the_line_that_held_its_row() {
    let (mut source, replica, _) = world(2000, Replica::tiny_pages());
    replica.settle();
    // Each reader's rows are compared with the source's.
    let made_and_found = |source: &Source| {
        replica.catch_up(source);
        let (before, mut reader) = (replica.hub.stats(), Reader::new(0, Mode::Full));
        (reader.long_line_bytes, reader.is_short_of_memory) = (Some(32 << 10), false);
        reader.sync(&replica.hub, source).unwrap();
        let after = replica.hub.stats();
        (after.cache_misses - before.cache_misses, after.cache_hits - before.cache_hits)
    };
    let (lines, found) = made_and_found(&source);
    assert!(lines >= 10 && found == 0, "{lines} lines were made, and {found} found");
    assert_eq!(made_and_found(&source), (0, lines));

    for write in [
        |source: &mut Source| source.put(Key::Item(1900), 0),
        |source: &mut Source| source.delete(Key::Item(1800)),
    ] {
        write(&mut source);
        source.publish();
        // That line, perhaps its neighbour, and the last.
        let (made, found) = made_and_found(&source);
        assert!((1..=3).contains(&made) && found >= lines - 3, "{made} lines were made, and {found} found");
        assert_eq!(made_and_found(&source).0, 0);
    }
}

#[test]
fn a_small_buckets_shared_lines_are_freed_once_no_tablet_wants_them() {
    let (source, replica, _) = world(200, Options::default());
    let readers: Vec<_> = (0..6).map(|_| Reader::new(0, Mode::Full)).collect();
    let made = |mut reader: Reader| {
        let before = replica.hub.stats().cache_misses;
        reader.sync(&replica.hub, &source).unwrap();
        replica.hub.sweep_lines();
        (replica.hub.stats().cache_misses - before, reader)
    };
    let (made, _connected): (Vec<_>, Vec<_>) = readers.into_iter().map(made).unzip();
    assert!(made.iter().sum::<u64>() > 0 && made[4..] == [0, 0], "{made:?}");
    assert!(replica.hub.stats().cache_bytes > 0);
    replica.hub.sweep_lines();
    assert_eq!(replica.hub.stats().cache_bytes, 0);
}
