//! An index of many segments, whose trailers need not fit in memory.

use std::collections::BTreeSet;

use super::*;
use crate::manifest::Manifest;
use crate::run::segments_of;

const SEGMENT_BYTES: u64 = 64 << 10;

fn open(dir: Dir, trailer_bytes: usize) -> Arc<RowIndex> {
    let options =
        Options { segment_bytes: SEGMENT_BYTES, trailer_bytes, has_threads: false, ..Options::default() };
    RowIndex::open_in(dir, options).unwrap()
}

fn write(index: &RowIndex, table: u32, ids: impl Iterator<Item = u32>, value: &[u8]) {
    let mut changes = Changes::default();
    ids.for_each(|id| changes.put(key(table, id), value));
    index.apply(index.applied() + 1, &changes.finish()).unwrap();
    index.flush().unwrap();
}

fn numbers(index: &RowIndex) -> BTreeSet<u64> {
    segments_of(&index.tree.layers.read().runs).map(|segment| segment.listing().number).collect()
}

#[test]
fn opening_loads_no_page_and_lookups_keep_within_their_memory() {
    let (disk, ids) = (SimDisk::default(), 0..60_000);
    let index = open(disk.root(), usize::MAX);
    write(&index, 1, ids.clone(), &[1; 50]);
    index.rewrite().unwrap();
    write(&index, 1, ids.clone().step_by(7), &[2; 50]);
    drop(index);
    for limit in [0, 40_000, 1 << 20] {
        let index = open(disk.root(), limit);
        assert_eq!(index.trailer_bytes(), 0);
        let keys = (0..61_000).map(|id| key(1, id)).collect_vec();
        for (id, value) in (0..).zip(index.get_many(&keys).unwrap()) {
            assert_eq!(*value, [1 + u8::from(id % 7 == 0); 50][..50 * usize::from(ids.contains(&id))]);
            assert!(id % 11 != 0 || index.get(key(1, id)).unwrap() == value);
        }
        let held = index.trailer_bytes();
        assert!((limit.min(200_000) / 2..=limit).contains(&held), "{held} of {limit}");

        let index = open(disk.root(), limit);
        while index.fill_cache(false).unwrap() {}
        assert!(index.trailer_bytes() <= limit && (limit < 1 << 20 || index.trailer_bytes() == held));
    }
}

#[test]
fn a_purge_rewrites_only_the_segments_that_have_changed_and_a_rewrite_all() {
    let index = open(SimDisk::default().root(), usize::MAX);
    (1..4).for_each(|table| write(&index, table, 0..10_000, &[1; 50]));
    index.rewrite().unwrap();
    let before = numbers(&index);
    assert!(before.len() > 20);

    write(&index, 2, [5001].into_iter(), &[]);
    index.purge().unwrap();
    let after = numbers(&index);
    assert!((1..=3).contains(&before.difference(&after).count()), "{before:?} became {after:?}");
    let runs = index.tree.layers.read().runs.clone();
    assert_eq!((runs.len(), total_of(&runs).keys), (1, 29_999));
    assert!(segments_of(&runs).all(|it| it.listing().file_bytes < 2 * SEGMENT_BYTES));

    index.rewrite().unwrap();
    assert!(numbers(&index).is_disjoint(&after));
}

/// Each run's segments have other bounds than the others', and it overwrites and removes some of their rows.
#[test]
fn a_merge_that_stops_after_any_step_loses_nothing_revives_nothing_and_takes_little_room() {
    let mut partial = BTreeSet::new();
    for operations in (0..).step_by(5) {
        let (disk, mut model) = (SimDisk::default(), BTreeMap::new());
        let (dir, mut number) = (disk.root(), 0);
        let index = open(dir.clone(), 10_000);
        for (step, value) in [(1, &[1; 50][..]), (2, &[2; 70]), (3, &[]), (5, &[3; 90])] {
            let ids = (0..6000).step_by(step);
            model.extend(ids.clone().map(|id| (key(1, id), Value::from_slice(value))));
            let segments = ids
                .map(|id| key(1, id))
                .sorted()
                .chunks(700)
                .into_iter()
                .map(|keys| {
                    number += 1;
                    let mut writer =
                        writer::Writer::create(&dir, number, segment::Depth::AboveOthers, 1000, 700).unwrap();
                    keys.for_each(|key| writer.put(key, value).unwrap());
                    Arc::new(writer.finish(&index.tree.memory).unwrap().unwrap())
                })
                .collect_vec();
            let run = run::Run { id: segments[0].listing().number, segments };
            let all = [run].into_iter().chain(index.tree.layers.read().runs.iter().cloned()).collect();
            index.tree.adopt(0, all).unwrap();
        }
        model.retain(|_, value| !value.is_empty());
        let bytes = index.disk_bytes();

        disk.fail_after(operations);
        let has_ended = index.purge().is_ok();
        drop(index);
        disk.mend();
        disk.cut_power(&mut SmallRng::seed_from_u64(operations as u64));
        let index = open(dir, 10_000);
        assert!(contents(&index).1.into_iter().eq(model.clone()), "after {operations}");
        let keys = (0..6000).map(|id| key(1, id)).collect_vec();
        let expected = keys.iter().map(|key| model.get(key).cloned().unwrap_or_default());
        assert!(index.get_many(&keys).unwrap().into_iter().eq(expected), "after {operations}");
        assert!(index.disk_bytes() < bytes + 2 * SEGMENT_BYTES, "after {operations}");
        partial.insert(index.disk_bytes());
        if has_ended {
            break;
        }
    }
    assert!(partial.len() > 4, "it stopped in only {} states", partial.len());
}

/// The files are those of release 0.3: one run of 3,000 rows, and one above it that changes 100 and removes 100.
#[test]
fn an_index_of_release_0_3_opens_and_its_next_purge_gives_it_outlines() {
    let directory = tempfile::tempdir().unwrap();
    for path in files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src/tests/release-0.3")) {
        fs::copy(&path, directory.path().join(path.file_name().unwrap())).unwrap();
    }
    let index = open(Dir::existing(&directory), 0);
    let has_outlines =
        || Manifest::read(&index.tree.dir).unwrap().unwrap().segments.iter().all(|it| it.outline_bytes > 0);
    for is_purged in [false, true] {
        index.scrub().unwrap();
        assert_eq!((has_outlines(), contents(&index).1.len()), (is_purged, 2900));
        for (id, value) in (0..).zip(index.get_many(&(0..3100).map(|id| key(1, id)).collect_vec()).unwrap()) {
            let expected: &[u8] = match id {
                0..100 => b"new",
                100..200 | 3000.. => b"",
                _ => b"old",
            };
            assert_eq!(*value, *expected, "{id}");
        }
        index.purge().unwrap();
    }
}
