//! Stores with buckets in every lane, under the automatic policy alone.

use bucketsync_client::Mode;
use bucketsync_drill::{Key, Reader, Replica, Source};
use bucketsync_store::{Maintenance, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LISTS: u32 = 600;
const ROWS: u32 = 5 * LISTS;

const SEGMENT_BYTES: u64 = 3000;

struct World {
    source: Source,
    replica: Replica,
    rng: SmallRng,
}

impl World {
    fn new() -> Self {
        Self::with(Options::default())
    }

    /// A lane's oldest run has about ten segments.
    fn with_small_segments() -> Self {
        Self::with(Options { segment_bytes: SEGMENT_BYTES, ..Options::default() })
    }

    fn with(options: Options) -> Self {
        let mut source = Source::new(260);
        source.enrol(0, 0..LISTS);
        (0..ROWS).for_each(|id| source.put(Key::Item(id), id % LISTS));
        let replica = Replica::new(Options { page_bytes: 4096, ..options });
        Self { source, replica, rng: SmallRng::seed_from_u64(1) }
    }

    fn write(&mut self, changes: u32) {
        for _ in 0..changes {
            let id = (f64::from(ROWS) * self.rng.random::<f64>().powi(2)) as u32;
            match self.rng.random_range(0..20) {
                0 => self.source.delete(Key::Item(id)),
                _ => self.source.put(Key::Item(id), id % LISTS),
            }
        }
        self.source.publish();
        self.replica.catch_up(&self.source);
    }
}

/// Fifty overwrites leave more history than live rows, unless it is folded.
#[test]
fn disk_and_writes_stay_level_long_after_history_has_reached_its_share() {
    let mut world = World::new();
    for hour in 0..50 {
        let before = world.replica.store.stats();
        world.write(ROWS);
        world.source.next_era();
        world.replica.settle();
        let stats = world.replica.store.stats();
        let on_disk: u64 = world.replica.files().iter().map(|file| file.metadata().unwrap().len()).sum();
        // These rows compress to half their size.
        let compressed = stats.live_bytes / 2;
        assert!(on_disk < 2 * compressed, "after {hour} hours: {stats:?}");
        let written = stats.bytes_written - before.bytes_written;
        assert!(written < 4 * compressed, "{written} bytes written in hour {hour}: {stats:?}");
    }
    world.write(0);
    Reader::new(0, Mode::Full).sync(&world.replica.hub, &world.source).unwrap();
}

#[test]
fn a_kill_at_any_step_of_a_pass_loses_nothing() {
    kill_between_steps(World::new(), 20);
}

#[test]
fn a_kill_or_a_flush_in_the_middle_of_a_merge_loses_nothing() {
    kill_between_steps(World::with_small_segments(), 100);
}

fn kill_between_steps(mut world: World, most_steps: i32) {
    let mut returning = Reader::new(0, Mode::Full);
    let mut rewritten = 0;
    for _ in 0..20 {
        for _ in 0..2 {
            world.write(ROWS / 4);
            world.replica.store.flush().unwrap();
            (0..world.rng.random_range(0..most_steps))
                .for_each(|_| _ = world.replica.store.compact_step().unwrap());
        }
        rewritten += world.replica.store.stats().buckets_compacted;
        world.replica = world.replica.crash();
        world.replica.store.scrub().unwrap();
        returning.sync(&world.replica.hub, &world.source).unwrap();
        returning.cut();
    }
    assert!(rewritten > u64::from(LISTS), "only {rewritten} buckets were rewritten");
}

#[test]
fn a_store_that_only_grows_is_not_rewritten() {
    let mut world = World::new();
    for round in 1..4 {
        (round * ROWS..(round + 1) * ROWS).for_each(|id| world.source.put(Key::Item(id), id % LISTS));
        world.write(0);
        world.replica.settle();
    }
    let stats = world.replica.store.stats();
    assert!(stats.bytes_written < stats.live_bytes * 3 / 2, "{stats:?}");
}

/// The first flushes still have shapes and symbols to learn.
#[test]
fn a_flush_on_several_threads_keeps_every_row_and_packs_as_well() {
    let [alone, together] = [1, 4].map(|flush_threads| {
        let mut world =
            World::with(Options { flush_bytes: 10_000, flush_threads, seed: Some(1), ..Options::default() });
        (0..4).for_each(|_| world.write(ROWS / 4));
        world.replica.store.flush().unwrap();
        world.replica = world.replica.crash();
        world.replica.store.scrub().unwrap();
        Reader::new(0, Mode::Full).sync(&world.replica.hub, &world.source).unwrap();
        world.replica.store.stats().disk_bytes
    });
    assert!(together < alone + alone / 10, "{together} bytes, against {alone}");
}

#[test]
fn each_step_of_a_merge_writes_one_segment_and_leaves_every_row_readable() {
    let (mut world, mut steps, mut large_steps) = (World::with_small_segments(), 0, 0);
    for _ in 0..4 {
        world.write(ROWS);
        let store = &world.replica.store;
        store.flush().unwrap();
        let mut before = store.stats().bytes_written;
        while store.compact_step().unwrap() {
            let written = store.stats().bytes_written - before;
            large_steps += u32::from(written > 3 * SEGMENT_BYTES);
            (before, steps) = (before + written, steps + 1);
            if steps % 7 == 0 {
                Reader::new(0, Mode::Full).sync(&world.replica.hub, &world.source).unwrap();
            }
        }
    }
    // No bucket is split, and the user's lookup is larger than that.
    assert!(steps > 300 && large_steps <= 4, "{steps} steps, {large_steps} of them large");
}

#[test]
fn a_purge_rewrites_only_the_segments_that_have_changed_and_leaves_no_garbage() {
    let mut world = World::with_small_segments();
    for changes in [0, ROWS] {
        world.write(changes);
        world.replica.store.compact(false).unwrap();
    }
    let mut total = 0;
    for round in 0..20 {
        world.replica = world.replica.crash();
        let id = ROWS + round;
        for _ in 0..2 {
            world.source.put(Key::Item(id), round * 29);
            world.write(0);
            let before = world.replica.store.stats();
            world.replica.store.compact(false).unwrap();
            total += world.replica.store.stats().bytes_written - before.bytes_written;
        }
        assert_eq!(world.replica.store.stats().ops_stripped, 1);
    }
    assert!(total / 40 < 3 * SEGMENT_BYTES, "{total} bytes were written");
    world.replica.store.scrub().unwrap();
    Reader::new(0, Mode::Full).sync(&world.replica.hub, &world.source).unwrap();
}

#[test]
fn small_merges_beside_large_ones_moves_and_purges_lose_nothing() {
    let mut world = World::with(Options { segment_bytes: 16_000, group_from_bytes: 0, ..Options::default() });
    let (_maintenance, store) =
        (Maintenance::spawn(world.replica.store.clone()), world.replica.store.clone());
    let mut returning = Reader::new(0, Mode::Full);
    for round in 0..12 {
        (1..40).for_each(|user| world.source.enrol(user, (0..3).map(|nth| user * 14 + round * 3 + nth)));
        std::thread::scope(|scope| {
            let purge = scope.spawn(|| store.compact(round % 2 == 0).unwrap());
            for flush in 0.. {
                world.write(40);
                store.flush().unwrap();
                if flush >= 10 && purge.is_finished() {
                    break;
                }
            }
        });
        returning.sync(&world.replica.hub, &world.source).unwrap();
        returning.cut();
    }
    store.scrub().unwrap();
    assert_eq!((store.stats().proofs_failed, store.troubles()), (0, vec![]));
}
