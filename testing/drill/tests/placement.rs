//! Buckets that are read together come to lie together, and nobody can tell while they are being moved.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bucketsync_client::Mode;
use bucketsync_drill::{Key, Reader, Replica, Source};
use bucketsync_store::{BucketKey, Erasure, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const CREWS: u32 = 40;
const CREW_SIZE: u32 = 4;
const LISTS_PER_CREW: u32 = 20;
const LISTS: u32 = CREWS * LISTS_PER_CREW;

/// Each user gets about three quarters of one crew's lists. `shift` decides which lists make up a crew.
fn assign(source: &mut Source, shift: u32) {
    for user in 0..CREWS * CREW_SIZE {
        let own = (0..LISTS_PER_CREW).filter(|nth| nth % CREW_SIZE != user % CREW_SIZE);
        source.enrol(user, own.map(|nth| (user / CREW_SIZE + shift * nth) % CREWS * LISTS_PER_CREW + nth));
    }
}

fn world(options: Options) -> (Source, Replica) {
    let (mut source, replica) = (Source::new(100), Replica::new(options));
    assign(&mut source, 0);
    (0..5 * LISTS).for_each(|id| source.put(Key::Item(id), id % LISTS));
    source.publish();
    replica.catch_up(&source);
    (source, replica)
}

/// The most reads that a first sync takes, from a compact store that has just been opened.
fn most_reads(mut replica: Replica, source: &Source) -> (Replica, u64) {
    replica.settle();
    replica.store.compact(false).unwrap();
    let mut most = 0;
    for user in (0..CREWS * CREW_SIZE).step_by(7) {
        replica = replica.crash();
        Reader::new(user, Mode::Full).sync(&replica.hub, source).unwrap();
        most = most.max(replica.store.stats().reads);
    }
    (replica, most)
}

#[test]
fn a_tablets_buckets_take_one_read_also_after_the_crews_have_changed() {
    let (source, replica) = world(Options::default());
    assert!(most_reads(replica, &source).1 > 12, "a small store is not grouped");

    let (mut source, replica) = world(Options { group_from_bytes: 0, ..Options::default() });
    let (replica, reads) = most_reads(replica, &source);
    assert_eq!(reads, 1);
    assign(&mut source, 3);
    (0..5 * LISTS).for_each(|id| source.put(Key::Item(id), id % LISTS));
    source.publish();
    replica.catch_up(&source);
    assert_eq!(most_reads(replica, &source).1, 1);
}

#[test]
fn tablets_get_the_sources_rows_at_every_step_of_a_move_and_after_a_kill_in_one() {
    let (mut source, mut replica) = world(Options { flush_bytes: 60_000, ..Replica::tiny_pages() });
    let mut rng = SmallRng::seed_from_u64(1);
    let mut readers: Vec<_> = (0..8).map(|nth| Reader::new(nth * 19, Mode::Full)).collect();
    let mut steps = 0;
    // The crews go back to earlier ones too, so buckets return to keys where their stale records may still be.
    for shift in [0, 1, 0, 2, 1, 0] {
        assign(&mut source, shift);
        (0..5 * LISTS).for_each(|id| source.put(Key::Item(id), id % LISTS));
        source.next_era();
        replica.catch_up(&source);
        replica.store.flush().unwrap();
        while replica.store.compact_step().unwrap() {
            steps += 1;
            let reader = &mut readers[steps % 8];
            if reader.session.is_none() {
                replica.catch_up(&source);
                reader.connect(&replica.hub).unwrap();
            }
            reader.read(12, &source).unwrap();
            match rng.random_range(0..200) {
                0..40 => {
                    let id = rng.random_range(0..5 * LISTS);
                    source.delete(Key::Item(id));
                    source.put(Key::Item(id ^ 1), rng.random_range(0..LISTS));
                    if rng.random() {
                        source.hold()
                    } else {
                        _ = source.publish()
                    }
                    replica.catch_up(&source);
                }
                40..50 => replica.store.flush().unwrap(),
                50 => {
                    readers.iter_mut().for_each(Reader::cut);
                    replica = replica.crash();
                }
                _ => {}
            }
        }
        replica.store.scrub().unwrap();
    }
    source.publish();
    replica.catch_up(&source);
    assert!(steps > 6 * 48, "there were only {steps} steps");
    let (mut live_rows, view) = (0, replica.store.view());
    view.heads(&replica.store, |_, head| live_rows += u64::from(head.live_rows)).unwrap();
    assert_eq!(live_rows, replica.store.stats().live_rows);
    for user in 0..CREWS * CREW_SIZE {
        Reader::new(user, Mode::Full).sync(&replica.hub, &source).unwrap();
    }
}

#[test]
fn buckets_whose_names_are_erased_keep_their_heads_through_refills_moves_and_kills() {
    let (mut source, mut replica) =
        world(Options { flush_bytes: 60_000, seed: Some(1), ..Replica::tiny_pages() });
    let (unerased, mut rng) = (Replica::new(Options::default()), SmallRng::seed_from_u64(1));
    let heads = |replica: &Replica| {
        let mut heads = std::collections::BTreeMap::new();
        replica
            .store
            .view()
            .heads(&replica.store, |name, head| _ = heads.insert(name.to_owned(), head))
            .unwrap();
        heads
    };
    let mut most_erased = 0;
    for step in 0..600 {
        if step % 100 == 0 {
            assign(&mut source, step / 100 % 3);
        }
        // Each list of a quarter is emptied and filled in turn.
        for list in [(); 4].map(|()| rng.random_range(0..LISTS / 4)) {
            let (ids, is_emptied) = ((list..5 * LISTS).step_by(LISTS as usize), rng.random());
            ids.map(Key::Item)
                .for_each(|key| if is_emptied { source.delete(key) } else { source.put(key, list) });
        }
        source.next_era();
        [&replica, &unerased].iter().for_each(|it| it.catch_up(&source));
        match rng.random_range(0..40) {
            0 => assert_eq!(
                replica
                    .store
                    .erase(&Erasure::new(source.published().era(), Some(&[])))
                    .unwrap()
                    .proofs_failed,
                0
            ),
            1 => replica = replica.crash(),
            2..10 => replica.store.flush().unwrap(),
            _ => _ = replica.store.compact_step().unwrap(),
        }
        if step % 5 == 0 {
            replica.catch_up(&source);
            let (named, all, view) = (heads(&replica), heads(&unerased), replica.store.view());
            most_erased = most_erased.max(all.len() - named.len());
            for (name, head) in all {
                assert!(named.get(&name).map_or(head.live_rows == 0, |it| *it == head), "{name}");
                assert_eq!(view.head(&replica.store, &BucketKey::new(name)).unwrap(), head);
            }
            replica.store.scrub().unwrap();
            Reader::new(step / 5 % (CREWS * CREW_SIZE / 4), Mode::Full).sync(&replica.hub, &source).unwrap();
        }
    }
    assert!(most_erased > 50, "only {most_erased} names were erased");
}

/// Erasure rests on this. A move could carry garbage from a lane that is still to be purged into one that has been.
#[test]
fn compacting_everything_leaves_no_garbage_though_buckets_are_being_moved() {
    // A regrouping takes 32 steps, and the moves take 16.
    for steps in 32..48 {
        let (mut source, replica) = world(Options { seed: Some(steps), ..Replica::tiny_pages() });
        let (store, is_done) = (&replica.store, AtomicBool::new(false));
        store.flush().unwrap();
        (0..steps).for_each(|_| assert!(store.compact_step().unwrap()));
        (0..LISTS).step_by(4).for_each(|id| source.delete(Key::Item(id)));
        source.publish();
        replica.catch_up(&source);
        store.flush().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(SeqCst) {
                    store.compact_step().unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
            let report = store.compact(false);
            is_done.store(true, SeqCst);
            report.unwrap();
        });
        assert_eq!(store.compact(false).unwrap().ops_stripped, 0, "after {steps} steps");
    }
}
