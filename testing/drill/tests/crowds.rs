//! Tablets that want the same lines share them, and those that want nearly the same do not.

use bucketsync_client::Mode;
use bucketsync_drill::{Key, Reader, Replica, Source};
use bucketsync_wire::{Format, StreamRequest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const LISTS: u32 = 80;

/// Ten users who have every list, and have synced.
fn crowd(replica: &Replica, budget: usize) -> (Source, Vec<Reader>) {
    let mut source = Source::new(40);
    (0..10).for_each(|user| source.enrol(user, 0..LISTS));
    (0..LISTS).for_each(|list| source.put(Key::Item(list), list));
    source.publish();
    replica.catch_up(&source);
    let mut readers = Vec::from_iter((0..10).map(|user| Reader::new(user, Mode::Full)));
    for reader in &mut readers {
        (reader.budget, reader.takes_any_order, reader.is_short_of_memory) = (budget, false, false);
        reader.sync(&replica.hub, &source).unwrap();
    }
    (source, readers)
}

#[test]
fn a_live_update_is_made_by_three_tablets_and_its_runs_outlast_its_checkpoint() {
    // Two runs hold all the lists.
    for (lists, has_other_writes, hits) in [(1, false, 7), (1, true, 0), (LISTS, false, 7), (LISTS, true, 14)]
    {
        let replica = Replica::new(Default::default());
        let (mut source, mut readers) = crowd(&replica, 1 << 20);
        (0..lists).for_each(|list| source.put(Key::Item(list), list));
        let (mut published, before) = (source.publish(), replica.hub.stats());
        for reader in &mut readers {
            if has_other_writes {
                source.put(Key::Item(1000), 1000);
                published = source.publish();
            }
            replica.catch_up(&source);
            assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(published));
        }
        let after = replica.hub.stats();
        assert_eq!(after.cache_hits - before.cache_hits, hits, "{lists} lists, {has_other_writes}");
        assert_eq!(after.ops_sent - before.ops_sent, u64::from(10 * lists));
    }
}

#[test]
fn tablets_that_each_lack_another_bucket_still_share_each_line() {
    let replica = Replica::new(Default::default());
    let (mut source, mut readers) = crowd(&replica, 1 << 20);
    let mut hits = |source: &mut Source| {
        let (published, before) = (source.publish(), replica.hub.stats().cache_hits);
        replica.catch_up(source);
        readers
            .iter_mut()
            .for_each(|reader| assert_eq!(reader.read(usize::MAX, source).unwrap(), Some(published)));
        replica.hub.stats().cache_hits - before
    };
    (0..10).for_each(|user| source.delete(Key::Member { user, id: user }));
    hits(&mut source);
    (0..20).for_each(|list| source.put(Key::Item(list), list));
    assert_eq!(hits(&mut source), 10 * 6 + 10 * 7);
}

#[test]
fn a_small_update_of_hundreds_of_buckets_is_made_in_one_step() {
    let (replica, mut source) = (Replica::new(Default::default()), Source::new(40));
    let mut reader = Reader::new(0, Mode::Full);
    (reader.budget, reader.is_short_of_memory) = (256 << 10, false);
    source.enrol(0, 0..500);
    source.publish();
    replica.catch_up(&source);
    reader.sync(&replica.hub, &source).unwrap();

    (0..500).for_each(|list| source.put(Key::Item(list), list));
    let published = source.publish();
    replica.catch_up(&source);
    assert_eq!(reader.read(1, &source).unwrap(), None);
    assert_eq!(reader.session.as_ref().unwrap().completed(), Some(published));
    assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(published));
}

#[test]
fn a_crowd_that_falls_out_of_step_gets_the_sources_rows() {
    for seed in 0..12 {
        let (replica, mut random) = (Replica::new(Replica::tiny_pages()), StdRng::seed_from_u64(seed));
        let (mut source, mut readers) = crowd(&replica, if seed % 3 == 0 { 1 } else { 1 << 20 });
        (readers[8].format, readers[9].is_short_of_memory) = (Format::Bson, true);
        let hits_before = replica.hub.stats().cache_hits;
        for _ in 0..40 {
            let (user, list) = (random.random_range(0..10), random.random_range(0..LISTS));
            match random.random_range(0..9) {
                0 | 1 => (0..LISTS).for_each(|list| source.put(Key::Item(list), list)),
                2 => (100..160).for_each(|id| source.put(Key::Item(id), list)),
                3 => source.put(Key::Alert(list), 0),
                4 => source.delete(Key::Item(list)),
                5 => source.delete(Key::Member { user: user % 3, id: list }),
                6 => source.enrol(user % 3, 0..LISTS),
                7 => {
                    replica.store.compact(true).unwrap();
                    source.next_era();
                }
                _ => readers[user as usize].connect(&replica.hub).unwrap(),
            }
            source.put(Key::Item(999), list);
            source.publish();
            replica.catch_up(&source);
            for reader in &mut readers {
                let lines = if random.random_bool(0.1) { random.random_range(0..50) } else { usize::MAX };
                while reader.read(lines, &source).unwrap().is_some() {}
            }
        }
        assert!(replica.hub.stats().cache_hits > hits_before + 10, "seed {seed}");
    }
}

#[test]
fn returning_tablets_that_lack_just_over_a_line_are_sent_it_with_no_read() {
    let replica = Replica::new(bucketsync_store::Options { cache_bytes: 0, ..Default::default() });
    let mut source = Source::new(300);
    source.put(Key::Alert(1000), 0);
    source.publish();
    replica.catch_up(&source);
    let mut readers = Vec::from_iter((0..10).map(|_| Reader::new(0, Mode::Full)));
    readers.iter_mut().for_each(|reader| _ = reader.sync(&replica.hub, &source).unwrap());
    for alerts in [0..220, 220..230] {
        alerts.for_each(|id| source.put(Key::Alert(id), 0));
        source.publish();
        replica.catch_up(&source);
        replica.store.flush().unwrap();
    }
    let reads = Vec::from_iter(readers.iter_mut().map(|reader| {
        reader.is_short_of_memory = false;
        reader.sync(&replica.hub, &source).unwrap();
        replica.store.stats().reads
    }));
    assert!(reads[0] > 0 && reads[0] == reads[9], "{reads:?}");
}

#[test]
fn a_long_update_moves_a_tablets_bookmark_after_a_crowd_has_had_the_same_lines() {
    let replica = Replica::new(Replica::tiny_pages());
    let (mut source, mut readers) = crowd(&replica, 1 << 20);
    readers[9].sync(&replica.hub, &source).unwrap();
    (100..135).for_each(|id| source.put(Key::Item(id), 0));
    // From a few stored pages, the update's lines are all made in one step.
    for _ in 0..3 {
        source.put(Key::Item(1000), 1000);
        source.publish();
        replica.catch_up(&source);
        replica.store.flush().unwrap();
    }
    let published = source.published();
    for reader in &mut readers[..9] {
        assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(published));
    }
    assert_eq!(readers[9].read(3, &source).unwrap(), None);
    let request: StreamRequest = serde_json::from_slice(&readers[9].tablet.connect()).unwrap();
    let bookmark = request.buckets.iter().find(|it| it.name.starts_with("!bookmark")).unwrap();
    assert_eq!(bookmark.after.op().plus(1), published);
}

#[test]
fn every_reset_is_counted_when_a_fold_passes_a_whole_crowd() {
    for (lists, is_connected) in [(1, false), (20, false), (1, true), (20, true)] {
        let replica = Replica::new(Default::default());
        let (mut source, mut readers) = crowd(&replica, 1 << 20);
        if !is_connected {
            readers.iter_mut().for_each(Reader::cut);
        }
        (0..lists).for_each(|list| source.delete(Key::Item(list)));
        (0..lists).for_each(|list| source.put(Key::Item(100 + list), list));
        source.publish();
        source.next_era();
        source.publish();
        replica.catch_up(&source);
        replica.store.compact(true).unwrap();
        for reader in &mut readers {
            if !is_connected {
                reader.connect(&replica.hub).unwrap();
            }
            assert!(reader.read(usize::MAX, &source).unwrap().is_some());
            assert_eq!(reader.counters().resets, u64::from(lists), "connected: {is_connected}");
        }
        assert_eq!(replica.hub.stats().resets, u64::from(10 * lists), "connected: {is_connected}");
    }
}
