//! Applying, flushing, compacting, copying, scrubbing and reading, all at once on real threads.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread;
use std::time::Duration;

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_drill::{Key, Reader, Replica, Source, import};
use bucketsync_store::{Maintenance, Options};
use parking_lot::RwLock;
use rand::Rng;

const USERS: u32 = 4;
const LISTS: u32 = 6;
/// The writer goes on until every other thread has had this many turns.
const TURNS: u32 = 25;

/// Ends the run when its thread does, so that one panic does not leave the others spinning.
struct EndsRun<'a>(&'a AtomicBool);

impl Drop for EndsRun<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn write(source: &mut Source, rng: &mut impl Rng) {
    for _ in 0..rng.random_range(1..20) {
        let id = (300.0 * rng.random::<f64>().powi(3)) as u32;
        match rng.random_range(0..20) {
            0 => source.put(Key::Member { user: id % USERS, id: 1 }, rng.random_range(0..LISTS)),
            1..4 => source.delete(Key::Item(id)),
            4 => source.put(Key::Item(id), rng.random_range(0..LISTS)),
            _ => source.put(Key::Item(id), id % 2 * (id % LISTS)),
        }
    }
    match rng.random_range(0..40) {
        0..8 => source.hold(),
        8 => source.next_era(),
        _ => _ = source.publish(),
    }
}

#[test]
fn every_checkpoint_holds_the_sources_rows_while_everything_runs_at_once() {
    run_at_once(true);
}

/// Buckets are not moved while everything is being compacted.
#[test]
fn every_checkpoint_holds_the_sources_rows_while_buckets_move_too() {
    run_at_once(false);
}

fn run_at_once(compacts_everything: bool) {
    let options =
        Options { flush_bytes: 20_000, flush_interval: Duration::from_millis(2), ..Replica::tiny_pages() };
    let (mut source, replica, peer) = (Source::new(40), Replica::new(options.clone()), Replica::new(options));
    (0..USERS).for_each(|user| source.enrol(user, [0, user]));
    source.publish();
    replica.catch_up(&source);
    let (source, store) = (RwLock::new(source), &replica.store);
    let maintenance = Maintenance::spawn(store.clone());

    let compact = || assert_eq!(store.compact(rand::random()).unwrap().proofs_failed, 0);
    let scrub = || _ = store.scrub().unwrap();
    let copy = || {
        let (index, export) = store.export().unwrap();
        assert_eq!(import(&peer.store, &export).unwrap(), index);
        peer.store.scrub().unwrap();
        Reader::new(0, Mode::Full).sync(&peer.hub, &source.read()).unwrap();
    };
    let mut jobs: Vec<Box<dyn FnMut() + Send>> = vec![Box::new(scrub), Box::new(copy)];
    if compacts_everything {
        jobs.push(Box::new(compact));
    }
    for user in 0..USERS {
        let (mut reader, source, hub) = (Reader::new(user, Mode::Full), &source, &replica.hub);
        jobs.push(Box::new(move || {
            loop {
                match (rand::random_range(0..30), &mut reader.session) {
                    (0, _) | (_, None) => reader.connect(hub).unwrap(),
                    (1, _) => reader = Reader::new(user, Mode::Full),
                    (2, Some(session)) => session.stalled(),
                    _ => {}
                }
                if let Some(checkpoint) = reader.read_unjudged(4).unwrap() {
                    return reader.judge(checkpoint, &source.read()).unwrap();
                }
            }
        }));
    }

    let (is_over, turns): (_, Vec<_>) =
        (AtomicBool::new(false), jobs.iter().map(|_| AtomicU32::new(0)).collect());
    thread::scope(|scope| {
        for (mut job, turns) in jobs.into_iter().zip(&turns) {
            let ends_run = EndsRun(&is_over);
            scope.spawn(move || {
                let ends_run = ends_run;
                while !ends_run.0.load(SeqCst) {
                    job();
                    turns.fetch_add(1, SeqCst);
                    thread::sleep(Duration::from_millis(1));
                }
            });
        }
        let _ends_run = EndsRun(&is_over);
        let is_enough =
            || turns.iter().all(|turns| turns.load(SeqCst) >= TURNS) && store.stats().ops_folded > 0;
        while !is_over.load(SeqCst) && !is_enough() {
            write(&mut source.write(), &mut rand::rng());
            replica.catch_up(&source.read());
            thread::sleep(Duration::from_micros(200));
        }
    });

    drop(maintenance);
    assert_eq!((store.failure(), store.stats().proofs_failed), (None, 0));
    let (source, replica) = (source.into_inner(), replica.crash());
    replica.catch_up(&source);
    replica.store.scrub().unwrap();
    (0..USERS).for_each(|user| _ = Reader::new(user, Mode::Full).sync(&replica.hub, &source).unwrap());
}
