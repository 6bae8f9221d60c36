//! Each `format-N` folder holds a store as a release wrote it. Every later release must read it, so it is never written
//! again: a new format gets a new folder.
//!
//! The one of format 2 has folded, stripped, compressed and plain pages, and heads that are not published yet.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use bucketsync_disk::FileSet;
use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, OpId, Replaced, Row};
use bucketsync_store::{Options, PastChecksum, Store};
use bytes::Bytes;
use tempfile::TempDir;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-2");
const BUCKETS: [&str; 3] = ["crew#a[1]", "crew#a[\"é\"]", "global#b[]"];
/// The fixture holds this many of the log's entries. The last of them does not publish.
const SAVED: usize = 5;

type Rows = BTreeMap<(&'static str, String), String>;

/// Six entries over three eras, each with its last id and the rows after it.
fn log() -> Vec<(Bytes, OpId, Rows)> {
    let (mut log, mut rows, mut filed) = (Vec::<(Bytes, OpId, Rows)>::new(), Rows::new(), BTreeMap::new());
    for round in 0..6 {
        let opens_era = [0, 2, 3].iter().position(|first| *first == round);
        let mut batch =
            BatchBuilder::new(opens_era.map_or_else(|| log[round - 1].1, |era| Era(era as u32 + 1).start()));
        if round == 0 {
            batch.event(Event::Activate(Catalog {
                joins: Default::default(),
                seals: Default::default(),
                fit: Default::default(),
                layout: Default::default(),
                version: 1,
                config: "{}".into(),
                language_revision: 0,
                prefixes: BTreeMap::new(),
            }));
        }
        batch.event(Event::ConfirmIncarnation { incarnation: round as u64, lost_before: None });
        for number in (0..18).filter(|number| round == 0 || (number + round) % 4 == 0) {
            let (bucket, id) = (BUCKETS[number % 3], number.to_string());
            let old: Option<(Replaced, OpId)> = filed.remove(&number);
            let removed = old.filter(|_| number % 5 < 2);
            let data = if removed.is_some() {
                String::new()
            } else {
                format!("[{}0]", format!("{round},").repeat(20))
            };
            let row = Row { object_type: "tasks", object_id: &id, subkey: "k", data: &data };
            if let Some((replaces, born)) = removed {
                batch.push(bucket, Change::Remove { replaces, born }, &row, row.digest());
                rows.remove(&(bucket, id));
            } else {
                let (replaces, born) = old.unzip();
                let op = batch.push(bucket, Change::Put { replaces }, &row, row.digest());
                filed.insert(
                    number,
                    (Replaced { id: op, digest: row.digest(), size: row.size() }, born.unwrap_or(op)),
                );
                rows.insert((bucket, id), data);
            }
        }
        let (entry, last_id) = batch.finish(round + 1 != SAVED, 1000).unwrap();
        log.push((entry, last_id, rows.clone()));
    }
    log
}

fn rows_of(store: &Store) -> Rows {
    let mut rows = Rows::new();
    for bucket in BUCKETS {
        store
            .live_rows(bucket, |row| _ = rows.insert((bucket, row.object_id.into()), row.data.into()))
            .unwrap();
    }
    rows
}

fn empty_store() -> (Arc<Store>, TempDir) {
    let home = TempDir::new().unwrap();
    (Store::open(&home, Options::default()).unwrap(), home)
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// The store must agree with one that has just applied the log, and carry on from there.
fn check(store: &Store) {
    let (log, (reference, _home)) = (log(), empty_store());
    (1..).zip(&log[..SAVED]).for_each(|(index, (entry, ..))| reference.apply(index, entry).unwrap());
    let (_, published, rows) = &log[SAVED - 2];
    assert_eq!((store.applied(), store.published(), &rows_of(store)), (SAVED as u64, *published, rows));
    assert_eq!((store.catalog(), store.confirmed_incarnation()), (reference.catalog(), Some(3)));
    let stripped_checkpoint = log[2].1;
    for bucket in BUCKETS {
        assert_eq!(store.head(bucket).unwrap(), reference.head(bucket).unwrap());
        let past = |store: &Store| store.checksum_at(bucket, stripped_checkpoint).unwrap();
        assert_eq!(past(store), past(&reference));
    }
    assert_eq!(store.checksum_at(BUCKETS[0], Era(1).start().plus(2)).unwrap(), PastChecksum::Folded);
    store.scrub().unwrap();

    store.apply(SAVED as u64 + 1, &log[SAVED].0).unwrap();
    assert_eq!(store.compact(true).unwrap().proofs_failed, 0);
    assert_eq!(rows_of(store), log[SAVED].2);
}

#[test]
fn a_store_of_format_2_opens() {
    let home = TempDir::new().unwrap();
    copy_files(&Path::new(FIXTURE).join("store"), &home.path().join("current"));
    check(&Store::open(&home, Options::default()).unwrap());
}

/// That release sent its newest write checkpoint to every client, and kept no record of that.
#[test]
fn a_tablet_from_before_the_upgrade_of_format_2_may_have_an_unrecorded_write_checkpoint() {
    let home = TempDir::new().unwrap();
    copy_files(&Path::new(FIXTURE).join("store"), &home.path().join("current"));
    for _restart in 0..2 {
        let store = Store::open(&home, Options::default()).unwrap();
        let predates =
            |id: OpId| bucketsync_store::TabletPosition::predates_records(id.wire(), &store.snapshot());
        assert!(predates(store.published()) && !predates(Era(store.published().era().0 + 2).start()));
    }
}

#[test]
fn an_export_of_format_2_imports() {
    let (store, _home) = empty_store();
    copy_files(&Path::new(FIXTURE).join("store"), store.staging().dir().unwrap().path());
    store.import().unwrap();
    check(&store);
}

/// Has what format 3 added: groups, each kind of packed value, and records whose pages lie outside their blocks. The
/// one of format 4 has the same rows in runs of several segments, and stops in the middle of a merge.
mod formats_3_and_4 {
    use super::*;

    fn fixture(format: u8) -> std::path::PathBuf {
        format!("{}/tests/format-{format}", env!("CARGO_MANIFEST_DIR")).into()
    }

    fn uuid(number: usize) -> String {
        format!("{:08x}-7c1d-4e0f-9a33-5d2f1c7b9e44", number * 0x9e37)
    }

    /// Each row's bucket, table, id and data.
    fn rows(version: usize) -> Vec<(String, &'static str, String, String)> {
        let grant = |nth| {
            (format!("orders#l[\"user{}\"]", nth % 3), "", uuid(nth), format!("[\"{}\"]", uuid(nth % 12)))
        };
        let task = |nth: usize| {
            let (id, order) = (uuid(1000 + nth), uuid(nth % 12));
            let note =
                "the valve at the north pole is rusted, and the seal leaks. ".repeat(1 + nth / 399 * 50);
            let data = format!(
                r#"{{"id":"{id}","order":"{order}","n":-{nth}.0{version},"x":null,"y":1e9,"note":"{note}"}}"#
            );
            (format!("order#d[\"{order}\"]"), "tasks", id, data)
        };
        (0..12).map(grant).chain((0..400).map(task)).collect()
    }

    fn options() -> Options {
        Options { page_bytes: 4096, group_from_bytes: 0, seed: Some(1), ..Options::default() }
    }

    #[test]
    fn they_open_and_are_written_in_the_present_format() {
        for format in [3, 4] {
            let home = TempDir::new().unwrap();
            copy_files(&fixture(format), &home.path().join("current"));
            let stored_format = || fs::read(home.path().join("current/root")).unwrap()[4];
            assert_eq!(stored_format(), format);
            let store = Store::open(&home, options()).unwrap();
            check(&store);
            while store.compact_step().unwrap() {}
            store.erase(&bucketsync_store::Erasure::new(Era::FIRST, None)).unwrap();
            check(&Store::open(&home, options()).unwrap());
            assert_eq!(stored_format(), 6);
        }
    }

    fn check(store: &Store) {
        let mut found = Vec::new();
        let mut expected: Vec<_> =
            rows(2).into_iter().map(|(bucket, _, id, data)| (bucket, id, data)).collect();
        expected.sort();
        for bucket in expected.chunk_by(|a, b| a.0 == b.0).map(|rows| &rows[0].0) {
            store
                .live_rows(bucket, |row| found.push((bucket.clone(), row.object_id.into(), row.data.into())))
                .unwrap();
        }
        found.sort();
        assert_eq!(found, expected);
        store.scrub().unwrap();
    }

    #[test]
    #[ignore = "writes a fixture, and fails where there is one"]
    fn write_the_fixture() {
        assert!(!fixture(4).exists());
        let home = TempDir::new().unwrap();
        let store =
            Store::open(&home, Options { segment_bytes: 1000, group_from_bytes: u64::MAX, ..options() })
                .unwrap();
        let (mut last_id, mut live) = (Era::FIRST.start(), BTreeMap::new());
        for version in 0..3 {
            let mut batch = BatchBuilder::new(last_id);
            batch.event(Event::Activate(Catalog::default()));
            for (bucket, object_type, id, data) in rows(version) {
                let row = Row { object_type, object_id: &id, subkey: "k", data: &data };
                let op = batch.push(&bucket, Change::Put { replaces: live.remove(&id) }, &row, row.digest());
                live.insert(id.clone(), Replaced { id: op, digest: row.digest(), size: row.size() });
            }
            let entry;
            (entry, last_id) = batch.finish(true, 1000).unwrap();
            store.apply(version as u64 + 1, &entry).unwrap();
            store.flush().unwrap();
            while version < 2 && store.compact_step().unwrap() {}
        }
        let root =
            || String::from_utf8_lossy(&fs::read(home.path().join("current/root")).unwrap()).into_owned();
        while !(root().contains(r#""from""#) && root().contains(r#""continues_run":true"#)) {
            assert!(store.compact_step().unwrap());
            store.flush().unwrap();
        }
        copy_files(&home.path().join("current"), &fixture(4));
    }
}

/// Has what format 5 added: an emptied bucket, whose name an erasure has replaced with a stand-in.
mod format_5 {
    use super::*;

    const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-5");
    const ERASED: &str = BUCKETS[1];

    /// Fills two buckets, empties one, opens an era, and fills that one again.
    fn log() -> [Bytes; 4] {
        let row = Row { object_type: "tasks", object_id: "1", subkey: "k", data: "{}" };
        let (mut last_id, mut live) = (Era::FIRST.start(), None);
        [0, 1, 2, 3].map(|round| {
            let mut batch = BatchBuilder::new(if round == 2 { Era(2).start() } else { last_id });
            if round == 0 {
                batch.event(Event::Activate(Catalog::default()));
            }
            let mut push = |bucket, change| batch.push(bucket, change, &row, row.digest());
            match round {
                0 => {
                    push(BUCKETS[0], Change::Put { replaces: None });
                    let id = push(ERASED, Change::Put { replaces: None });
                    live = Some(Replaced { id, digest: row.digest(), size: row.size() });
                }
                1 => _ = push(ERASED, Change::Remove { replaces: live.unwrap(), born: live.unwrap().id }),
                2 => _ = push(BUCKETS[2], Change::Put { replaces: None }),
                _ => _ = push(ERASED, Change::Put { replaces: None }),
            }
            let entry;
            (entry, last_id) = batch.finish(true, 1000).unwrap();
            entry
        })
    }

    fn before_the_erasure() -> (Arc<Store>, TempDir) {
        let (store, home) = empty_store();
        (1..).zip(&log()[..3]).for_each(|(index, entry)| store.apply(index, entry).unwrap());
        (store, home)
    }

    #[test]
    fn a_bucket_is_found_under_its_stand_in_and_goes_on_from_its_checksum() {
        let (home, (reference, _reference_home)) = (TempDir::new().unwrap(), before_the_erasure());
        copy_files(Path::new(FIXTURE), &home.path().join("current"));
        assert_eq!(fs::read(home.path().join("current/root")).unwrap()[4], 5);
        let store = Store::open(&home, Options::default()).unwrap();
        let contents = |it: &Store| (BUCKETS.map(|bucket| it.head(bucket).unwrap().checksum), rows_of(it));
        assert_ne!(contents(&reference).0[1], contents(&empty_store().0).0[1]);
        assert_eq!(contents(&store), contents(&reference));
        store.scrub().unwrap();

        for store in [&store, &reference] {
            store.apply(4, &log()[3]).unwrap();
            assert_eq!(store.compact(true).unwrap().proofs_failed, 0);
        }
        assert_eq!(contents(&store), contents(&reference));
    }

    #[test]
    #[ignore = "writes a fixture, and fails where there is one"]
    fn write_the_fixture() {
        assert!(!Path::new(FIXTURE).exists());
        let (store, home) = before_the_erasure();
        store.erase(&bucketsync_store::Erasure::new(Era(2), None)).unwrap();
        copy_files(&home.path().join("current"), Path::new(FIXTURE));
    }
}
