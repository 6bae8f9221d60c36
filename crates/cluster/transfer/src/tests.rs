//! Copies between real directories, with the network replaced by a call.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_disk::{Dir, Mode};
use bucketsync_log::{Threads, Workers};
use bucketsync_sim_disk::SimDisk;
use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use super::*;

const PACE: Pace = Pace { piece_bytes: 100, depth: 3 };

type Files = BTreeMap<String, Vec<u8>>;

fn dir_of(files: &Files) -> (TempDir, Dir) {
    let temp = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| std::fs::write(temp.path().join(name), bytes).unwrap());
    let dir = Dir::existing(temp.path());
    (temp, dir)
}

fn files_in(dir: &Dir) -> Files {
    dir.list().unwrap().into_iter().map(|name| (name.clone(), dir.read(&name).unwrap().unwrap())).collect()
}

/// Its files are deleted at once, as a compaction might.
fn export_of(files: &Files) -> Export {
    let (_temp, dir) = dir_of(files);
    Export::default().with("part", files.keys().map(|name| dir.pin(name, None).unwrap()))
}

fn prepare(export: &Export, staging: &Dir) -> Download {
    Download::prepare(&export.listing(), PACE, |_| Ok(staging.clone())).unwrap()
}

/// Lets `answers` requests through. Returns whether the download ended, and the bytes that travelled.
fn run(download: &mut Download, export: &Export, answers: usize) -> (bool, usize) {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers: Arc<dyn Workers> = Arc::new(Threads(runtime.handle().clone()));
    let (left, sent) = (Cell::new(answers), Cell::new(0));
    let fetch = |wanted| {
        let piece = left.get().checked_sub(1).ok_or("cut").map(|rest| {
            left.set(rest);
            export.piece(wanted).unwrap()
        });
        if let Ok(Piece::Data(data)) = &piece {
            sent.set(sent.get() + data.len());
        }
        std::future::ready(piece)
    };
    match runtime.block_on(download.run(&workers, fetch)) {
        Err(Interruption::Local(error)) => panic!("{error}"),
        outcome => (outcome.is_ok(), sent.get()),
    }
}

fn two_files() -> Files {
    let bytes = |seed: usize| (0..1000).map(|at| (at * seed % 251) as u8).collect();
    [("a".into(), bytes(3)), ("b".into(), bytes(7))].into()
}

#[test]
fn a_piece_of_another_root_file_or_place_is_refused() {
    let mut other_root = two_files();
    other_root.get_mut("a").unwrap()[0] ^= 1;
    let (export, other) = (export_of(&two_files()), export_of(&other_root));
    for held in [None, Some(checksum(&two_files()["b"][..100]))] {
        let wanted = Wanted { file: 1, offset: 0, bytes: 100, held };
        let opens = |from: &Export, sent| {
            from.tagged_piece(sent).unwrap().open(export.identity().unwrap(), &export.listing()[1], wanted)
        };
        assert_eq!(opens(&export, wanted), Some(export.piece(wanted).unwrap()));
        assert_eq!(opens(&other, wanted), None);
        assert_eq!(opens(&export, Wanted { file: 0, ..wanted }), None);
        assert_eq!(opens(&export, Wanted { offset: 100, ..wanted }), None);
    }
}

#[test]
fn a_download_that_is_cut_asks_only_for_the_rest() {
    let (export, (_temp, staging)) = (export_of(&two_files()), dir_of(&Files::new()));
    let mut download = prepare(&export, &staging);
    assert_eq!(run(&mut download, &export, 13), (false, 1300));
    assert_eq!(download.progress(), (1300, 2000));
    assert_eq!(run(&mut download, &export, 7), (true, 700));
    assert_eq!(files_in(&staging), two_files());
}

#[test]
fn a_new_download_is_sent_only_what_is_missing_or_differs() {
    let (export, (_temp, staging)) = (export_of(&two_files()), dir_of(&Files::new()));
    run(&mut prepare(&export, &staging), &export, 13);
    let mut later = two_files();
    later.get_mut("a").unwrap()[555] ^= 1;
    let export = export_of(&later);
    assert_eq!(run(&mut prepare(&export, &staging), &export, usize::MAX), (true, 100 + 700));
    assert_eq!(files_in(&staging), later);
}

#[test]
fn a_staged_file_whose_sync_once_failed_outlives_a_power_cut() {
    let export = export_of(&two_files());
    for synced_before in [0, 1500] {
        let disk = SimDisk::default();
        let file = disk.root().open("a", Mode::Write).unwrap();
        file.write_at(0, &vec![9; synced_before]).unwrap();
        file.sync().unwrap();
        file.truncate(0).unwrap();
        file.write_at(0, &two_files()["a"]).unwrap();
        disk.fail_after(0);
        file.sync().unwrap_err();
        disk.mend();
        assert_eq!(run(&mut prepare(&export, &disk.root()), &export, usize::MAX), (true, 1000));
        disk.cut_power(&mut SmallRng::seed_from_u64(0));
        assert!(files_in(&disk.root()) == two_files(), "{synced_before} bytes were synced before");
    }
}

#[test]
fn a_name_that_leaves_the_directory_or_a_piece_beyond_the_export_is_refused() {
    let (_temp, staging) = dir_of(&Files::new());
    for names in [&["../up"][..], &[".."], &["a/b"], &[""], &["twice", "twice"]] {
        let list = |name: &&str| Listed { part: "part".into(), name: (*name).into(), bytes: 1 };
        let listing: Vec<_> = names.iter().map(list).collect();
        assert!(Download::prepare(&listing, PACE, |_| Ok(staging.clone())).is_err(), "{names:?}");
    }
    for (file, offset) in [(2, 0), (0, 1000), (0, u64::MAX)] {
        assert!(export_of(&two_files()).piece(Wanted { file, offset, bytes: 1, held: None }).is_err());
    }
}

fn any_files() -> impl Strategy<Value = Files> {
    // Few values, so that some pieces match by chance.
    let bytes = prop::collection::vec((0..2u8, 0..250usize), 0..4)
        .prop_map(|runs| runs.into_iter().flat_map(|(byte, count)| vec![byte; count]).collect());
    prop::collection::btree_map("[abc]", bytes, 1..3)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn whatever_was_staged_the_result_is_the_export(staged in any_files(), files in any_files(), cut in 0..10usize) {
        let (export, (_temp, staging)) = (export_of(&files), dir_of(&staged));
        let mut download = prepare(&export, &staging);
        run(&mut download, &export, cut);
        prop_assert!(run(&mut download, &export, usize::MAX).0);
        prop_assert_eq!(files_in(&staging), files);
    }
}

#[test]
fn the_holes_that_a_fill_has_left_still_need_room() {
    let (_temp, staging) = dir_of(&Files::new());
    let bytes = 2 * staging.free_bytes().unwrap();
    bucketsync_disk::Fill::begin(&staging, "", &[("a".into(), bytes)], 1 << 30).unwrap();
    let listing = [Listed { part: "part".into(), name: "a".into(), bytes }];
    // The second is as a restart finds it.
    for dir in [staging.clone(), Dir::existing(staging.path())] {
        assert!(Download::lacking_bytes(&listing, |_| Ok(dir.clone())).unwrap() > 0);
    }
}
