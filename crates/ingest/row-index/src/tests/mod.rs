use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketsync_disk::FileSet;
use bucketsync_model::codec::Reader;
use bucketsync_sim_disk::SimDisk;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

mod large;
mod read_ahead;

fn key(table: u32, id: u32) -> Key {
    // Odd rows get hashed keys.
    Key::record(TableId(table), 0, &[Some(&format!("{}{id}", ["", "x"][id as usize % 2]))])
}

fn put(index: &RowIndex, ids: Range<u32>, value: &[u8]) {
    let mut changes = Changes::default();
    ids.for_each(|id| changes.put(key(1, id), value));
    index.apply(index.applied() + 1, &changes.finish()).unwrap();
}

fn contents(index: &RowIndex) -> (u64, Vec<(Key, Value)>) {
    (index.applied(), index.records(TableId(1)).map(Result::unwrap).collect())
}

fn with_buffer(directory: &Path, buffer_bytes: usize) -> Arc<RowIndex> {
    RowIndex::open_in(
        Dir::existing(directory),
        Options { buffer_bytes, segment_bytes: 20_000, trailer_bytes: 1000, ..Default::default() },
    )
    .unwrap()
}

fn files(directory: &Path) -> Vec<std::path::PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).sorted().collect()
}

#[derive(Clone, Debug)]
enum Step {
    /// A table, its rows, and their values' length.
    Write(u32, Range<u32>, usize),
    Flush,
    Purge,
    Crash,
    ExportAndImport,
}

fn step() -> impl Strategy<Value = Step> {
    let length = prop_oneof![3 => Just(0), 6 => 1..120usize, 1 => Just(3000)];
    prop_oneof![
        16 => (1..4u32, 0..200u32, 1..100u32, length)
            .prop_map(|(table, first, rows, length)| Step::Write(table, first..first + rows, length)),
        2 => Just(Step::Flush),
        1 => Just(Step::Purge),
        1 => Just(Step::Crash),
        1 => Just(Step::ExportAndImport),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn it_agrees_with_a_map_through_spills_merges_and_crashes(steps in prop::collection::vec(step(), 1..60)) {
        let directory = tempfile::tempdir().unwrap();
        let open = || with_buffer(directory.path(), 8000);
        // What it should hold after each entry.
        let (mut index, mut history) = (open(), vec![BTreeMap::<Key, Value>::new()]);
        for (number, step) in steps.into_iter().enumerate() {
            let (earlier, scan) = (history.last().unwrap().clone(), index.records(TableId(2)));
            match step {
                Step::Write(table, ids, length) => {
                    let (mut changes, mut rows) = (Changes::default(), earlier.clone());
                    for id in ids {
                        let value = Value::from_elem(number as u8 ^ id as u8, length);
                        changes.put(key(table, id), &value);
                        rows.insert(key(table, id), value);
                    }
                    rows.retain(|_, value| !value.is_empty());
                    index.apply(history.len() as u64, &changes.finish()).unwrap();
                    history.push(rows);
                }
                Step::Flush => {
                    index.flush().unwrap();
                    prop_assert_eq!(index.durable(), index.applied());
                }
                Step::Purge => index.purge().unwrap(),
                Step::Crash => {
                    let durable = index.durable();
                    drop(index);
                    index = open();
                    prop_assert!(index.applied() >= durable);
                    history.truncate(index.applied() as usize + 1);
                }
                Step::ExportAndImport => _ = copy(&index, &index).unwrap(),
            }
            let of_table = |rows: &BTreeMap<Key, Value>, table| {
                rows.range(TableId(table).records()).map(|(key, value)| (*key, value.clone())).collect_vec()
            };
            prop_assert_eq!(scan.map(Result::unwrap).collect_vec(), of_table(&earlier, 2));
            let rows = history.last().unwrap();
            for table in 1..4 {
                prop_assert_eq!(index.records(TableId(table)).map(Result::unwrap).collect_vec(), of_table(rows, table));
                for key in (0..300).map(|id| key(table, id)) {
                    prop_assert_eq!(index.get(key).unwrap(), rows.get(&key).cloned().unwrap_or_default());
                }
            }
        }
    }
}

#[test]
fn a_lookup_beside_spills_and_merges_is_never_older_than_the_entry_applied_before_it() {
    // With no cache, and with one of single records.
    [0, 25_000].into_iter().for_each(look_up_beside_spills_and_merges);
}

fn look_up_beside_spills_and_merges(cache_bytes: usize) {
    let (directory, is_done) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
    let options = Options { buffer_bytes: 20_000, cache_bytes, ..Options::default() };
    let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
    // Entry n writes n into the rows of group n % 50.
    let rows = |entry: u64| (entry % 50) as u32 * 100..(entry % 50 + 1) as u32 * 100;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                index.fill_cache(false).unwrap();
                let applied = index.applied();
                for entry in applied.saturating_sub(49).max(1)..=applied {
                    assert!(Reader(&index.get(key(1, rows(entry).start)).unwrap()).u64().unwrap() >= entry);
                }
            }
        });
        let purger = scope.spawn(|| (0..20).try_for_each(|_| index.purge()));
        (1..=600).for_each(|entry| put(&index, rows(entry), &entry.to_le_bytes()));
        is_done.store(true, Ordering::Relaxed);
        purger.join().unwrap().unwrap();
    });
    index.purge().unwrap();
    assert_eq!(contents(&index).1.len(), 5000);
    assert_eq!(files(directory.path()).len(), 2, "one run and the manifest");
}

#[test]
fn a_change_to_any_byte_of_any_file_is_found_and_so_is_a_lost_file() {
    let directory = tempfile::tempdir().unwrap();
    let index = RowIndex::open(directory.path()).unwrap();
    put(&index, 0..50, &[7; 60]);
    index.flush().unwrap();
    drop(index);
    let check = || RowIndex::open(directory.path())?.scrub();
    for path in files(directory.path()) {
        let whole = fs::read(&path).unwrap();
        for at in (0..whole.len()).step_by(7) {
            let mut flipped = whole.clone();
            flipped[at] ^= 4;
            for damaged in [&flipped, &whole[..at]] {
                fs::write(&path, damaged).unwrap();
                assert!(check().unwrap_err().is_damage(), "byte {at} of {path:?}");
            }
        }
        fs::remove_file(&path).unwrap();
        assert!(check().unwrap_err().is_damage());
        fs::write(&path, whole).unwrap();
        check().unwrap();
    }
}

#[test]
fn damage_that_only_a_merge_met_stops_changes_and_is_reported_by_the_next_open() {
    let directory = tempfile::tempdir().unwrap();
    let index = RowIndex::open(directory.path()).unwrap();
    put(&index, 0..3000, &[7; 60]);
    index.flush().unwrap();
    let run = directory.path().join(manifest::segment_name(0));
    let mut bytes = fs::read(&run).unwrap();
    bytes[100_000] ^= 1;
    fs::write(run, bytes).unwrap();

    put(&index, 0..1, b"later");
    assert!(index.purge().unwrap_err().is_damage());
    assert!(index.apply(3, &[]).unwrap_err().is_damage());
    drop(index);
    assert!(RowIndex::open(directory.path()).err().unwrap().is_damage());
}

#[test]
fn an_entry_that_is_cut_short_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let (index, mut changes) = (RowIndex::open(directory.path()).unwrap(), Changes::default());
    (0..2).for_each(|id| changes.put(key(1, id), b"value"));
    assert!(index.apply(1, changes.bytes().split_last().unwrap().1).is_err());
    assert_eq!(contents(&index), (0, Vec::new()));
}

#[test]
fn a_purge_takes_deleted_values_off_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let index = RowIndex::open(directory.path()).unwrap();
    let on_disk = || {
        let bytes =
            files(directory.path()).into_iter().flat_map(|path| fs::read(path).unwrap()).collect_vec();
        ["deleted", "replaced", "live"].map(|value| memchr::memmem::find(&bytes, value.as_bytes()).is_some())
    };
    put(&index, 100..100_000, &[7; 60]);
    put(&index, 0..10, b"deleted");
    put(&index, 10..20, b"replaced");
    index.flush().unwrap();
    put(&index, 0..10, &[]);
    put(&index, 10..20, b"live");
    index.flush().unwrap();
    assert_eq!(on_disk(), [true; 3]);

    let before = contents(&index);
    index.purge().unwrap();
    assert_eq!(on_disk(), [false, false, true]);
    drop(index);
    assert!(contents(&RowIndex::open(directory.path()).unwrap()) == before);
}

fn stage(from: &RowIndex, to: &RowIndex) -> io::Result<Dir> {
    to.staging().copy(&from.export()?.1)?;
    Ok(to.staging().dir()?)
}

fn copy(from: &RowIndex, to: &RowIndex) -> io::Result<u64> {
    stage(from, to).and_then(|_| to.import())
}

#[test]
fn an_import_replaces_everything_or_nothing_and_survives_reopening() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [leader, follower] = directories.each_ref().map(|it| RowIndex::open(it.path()).unwrap());
    put(&leader, 0..30_000, &[7; 60]);
    put(&leader, 100..200, &[]);
    put(&follower, 29_000..31_000, b"stale");
    follower.flush().unwrap();
    let before = contents(&follower);

    let damages: [fn(&mut Vec<u8>); 2] = [|run| run[1_500_000] ^= 1, |run| run.truncate(run.len() - 20)];
    for damage in damages {
        let path = stage(&leader, &follower).unwrap().join("run-0");
        let mut run = std::fs::read(&path).unwrap();
        damage(&mut run);
        std::fs::write(path, run).unwrap();
        assert_eq!(follower.import().unwrap_err().kind(), ErrorKind::InvalidData);
    }
    drop(follower);
    let follower = RowIndex::open(directories[1].path()).unwrap();
    assert!(contents(&follower) == before);

    assert_eq!(copy(&leader, &follower).unwrap(), 2);
    for index in [&leader, &follower] {
        put(index, 5..150, b"later");
        index.apply(2, b"an entry that is replayed is not even read").unwrap();
        index.flush().unwrap();
    }
    drop(follower);
    assert!(contents(&RowIndex::open(directories[1].path()).unwrap()) == contents(&leader));
}

/// Entry `n` writes its number into twenty rows, and removes five.
fn entry(n: u64) -> impl Iterator<Item = (Key, Value)> {
    let ids = (0..25).map(move |nth| (n as u32 * 37 + nth * 3) % 150);
    ids.enumerate().map(move |(nth, id)| {
        (key(1, id), Value::from_slice(&n.to_le_bytes()[..if nth < 20 { 8 } else { 0 }]))
    })
}

#[test]
fn failed_and_torn_writes_leave_the_index_as_of_one_entry_no_older_than_it_promised() {
    let mut failures = 0;
    for seed in 0..150 {
        let (disk, rng, mut promised) = (SimDisk::default(), &mut SmallRng::seed_from_u64(seed), 0);
        for _ in 0..20 {
            let options =
                Options { buffer_bytes: 3000, segment_bytes: 1000, has_threads: false, ..Default::default() };
            let index = RowIndex::open_in(disk.root(), options).unwrap();
            assert!(index.applied() >= promised, "seed {seed}");
            let mut rows: BTreeMap<_, _> = (1..=index.applied()).flat_map(entry).collect();
            rows.retain(|_, value| !value.is_empty());
            assert!(contents(&index).1.into_iter().eq(rows), "seed {seed}");

            disk.fail_after(rng.random_range(0..60));
            let outcome = (0..rng.random_range(0..12)).try_for_each(|_| match rng.random_range(0..10) {
                0 => index.flush(),
                1 => index.purge(),
                2 => copy(&index, &index).map(drop).map_err(IndexError::from),
                _ => {
                    let (n, mut changes) = (index.applied() + 1, Changes::default());
                    entry(n).for_each(|(key, value)| changes.put(key, &value));
                    index.apply(n, &changes.finish())
                }
            });
            failures += u32::from(outcome.is_err());
            promised = index.durable();
            drop(index);
            disk.mend();
            if rng.random() {
                disk.cut_power(rng);
            }
        }
    }
    assert!(failures > 300, "only {failures} runs were interrupted");
}

#[test]
fn a_lookup_that_cannot_wait_gives_the_newest_value_or_none_and_an_unknown_key_seldom_needs_the_disk() {
    let options = Options { has_threads: false, ..Options::default() };
    let index = RowIndex::open_in(SimDisk::default().root(), options).unwrap();
    put(&index, 0..100_000, &[1; 50]);
    index.flush().unwrap();
    put(&index, 0..3000, &[2; 50]);
    index.flush().unwrap();
    assert_eq!(index.tree.layers.read().runs.len(), 2);

    let answers = |ids: Range<u32>| {
        let mut answers = Answers::new(ids.len(), usize::MAX);
        index.look_up(&ids.map(|id| key(1, id)).collect_vec(), OnMiss::Prefetch, &mut answers).unwrap();
        answers.values.into_iter().flatten().collect_vec()
    };
    let known = answers(0..3000);
    assert!((1000..2800).contains(&known.len()), "{} were cached", known.len());
    assert!(known.iter().all(|value| **value == [2; 50]));
    let unknown = answers(100_000..103_000);
    assert!(unknown.len() > 2900 && unknown.iter().all(Value::is_empty), "{} needed no disk", unknown.len());
}

#[test]
fn a_batch_of_lookups_gives_each_key_its_newest_value_in_any_order() {
    let options = Options { has_threads: false, ..Options::default() };
    let index = RowIndex::open_in(SimDisk::default().root(), options).unwrap();
    for (ids, value) in [(10..20_000, &[1; 50][..]), (500..3000, &[2; 50]), (2000..2500, &[])] {
        put(&index, ids, value);
        index.flush().unwrap();
    }
    put(&index, 2400..2600, &[3; 9]);
    let ids = (0..30_000).map(|nth| nth * 7919 % 21_000).collect_vec();
    let values = index.get_many(&ids.iter().map(|&id| key(1, id)).collect_vec()).unwrap();
    for (id, value) in ids.into_iter().zip_eq(values) {
        let expected: &[u8] = match id {
            2400..2600 => &[3; 9],
            0..10 | 2000..2500 | 20_000.. => &[],
            500..3000 => &[2; 50],
            _ => &[1; 50],
        };
        assert_eq!(*value, *expected, "{id}");
    }
}

#[test]
fn merges_wait_while_keys_are_new_and_seldom_looked_up() {
    let runs_after = |spills: u32, step: u32, looks_up: bool| {
        let directory = tempfile::tempdir().unwrap();
        let options = Options { buffer_bytes: 1, has_threads: false, ..Default::default() };
        let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
        for ids in (0..spills).map(|nth| nth * step..nth * step + 10_000) {
            if looks_up {
                index.get_many(&ids.clone().map(|id| key(1, id)).collect_vec()).unwrap();
            }
            put(&index, ids, b"value");
        }
        let runs = index.tree.layers.read().runs.len();
        put(&index, 0..10_000, b"newer");
        assert_eq!(contents(&index).1.len() as u32, (spills - 1) * step + 10_000);
        (runs, index.tree.layers.read().runs.len())
    };
    assert_eq!(runs_after(60, 10_000, false), (60, 1), "a first copy, and then updates");
    assert!(runs_after(20, 10_000, true).0 < 10, "inserts");
    assert!(runs_after(20, 0, false).0 < 10, "updates on a follower");
}

#[test]
fn an_index_that_is_a_little_too_large_fills_the_cache_and_no_more() {
    let directory = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: 2_000_000, has_threads: false, ..Options::default() };
    let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
    put(&index, 0..40_000, &[1; 50]);
    index.flush().unwrap();
    index.get_many(&(0..40_000).map(|id| key(1, id)).collect_vec()).unwrap();
    assert!(matches!(index.cached_bytes(), 1_950_000..=2_000_000), "{}", index.cached_bytes());
}

#[test]
fn a_large_index_answers_from_memory_within_its_limit_and_frees_it_with_its_runs() {
    let ids = || 0..40_000;
    let cached_after_lookups = |cache_bytes| {
        let directory = tempfile::tempdir().unwrap();
        let options = Options { cache_bytes, has_threads: false, ..Options::default() };
        let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
        let has_only = |value: &[u8]| {
            let found = index.get_many(&ids().map(|id| key(1, id)).collect_vec());
            found.is_ok_and(|found| {
                found.iter().all(|it| **it == *value) && *index.get(key(1, 7)).unwrap() == *value
            })
        };
        for value in [[1; 50], [2; 50]] {
            put(&index, ids(), &value);
            index.purge().unwrap();
            assert_eq!(index.cached_bytes(), 0);
            assert!(has_only(&value));
        }
        let cached = index.cached_bytes();
        files(directory.path()).into_iter().for_each(|file| fs::write(file, "").unwrap());
        let needs_no_file = has_only(&[2; 50]);
        (cached, needs_no_file)
    };
    assert!(matches!(cached_after_lookups(usize::MAX), (2_000_000..3_000_000, true)));
    assert_eq!(cached_after_lookups(500_000), (0, false), "the memory goes to single records");
}

#[test]
fn the_cache_is_filled_ahead_of_lookups_only_if_the_whole_index_fits() {
    for (cache_bytes, fits) in [(usize::MAX, true), (1 << 20, false)] {
        let directory = tempfile::tempdir().unwrap();
        let options = Options { cache_bytes, has_threads: false, ..Options::default() };
        let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
        for (ids, value) in [(0..40_000, [1; 50]), (0..100, [2; 50])] {
            put(&index, ids, &value);
            index.flush().unwrap();
        }
        assert!(!index.fill_cache(true).unwrap(), "it waits for a copy");
        while index.fill_cache(false).unwrap() {}
        assert_eq!(index.cached_bytes() > 0, fits);

        files(directory.path()).into_iter().for_each(|file| fs::write(file, "").unwrap());
        let is_right = |id| index.get(key(1, id)).is_ok_and(|value| *value == [1 + u8::from(id < 100); 50]);
        assert_eq!((0..40_000).all(is_right), fits);
    }
}

#[test]
fn a_step_of_filling_the_cache_is_small_and_takes_only_memory_that_is_spare() {
    let directory = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: usize::MAX, has_threads: false, ..Options::default() };
    let index = RowIndex::open_in(Dir::existing(directory.path()), options).unwrap();
    put(&index, 0..80_000, &[1; 50]);
    index.flush().unwrap();
    assert!(index.fill_cache(false).unwrap());
    let cached = index.cached_bytes();
    assert!((1..1_400_000).contains(&cached), "{cached} bytes");

    index.set_spare_memory(500_000);
    while index.fill_cache(false).unwrap() {}
    assert!((400_000..=500_000).contains(&(index.cached_bytes() - cached)));
}
