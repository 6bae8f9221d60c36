use std::sync::mpsc;
use std::thread;

use tempfile::TempDir;

use super::*;

const LEN: u64 = 95;

fn contents(seed: u8, bytes: std::ops::Range<u64>) -> Vec<u8> {
    bytes.map(|at| at as u8 + seed).collect()
}

fn put(gap: &Gap, seed: u8) {
    gap.put(&contents(seed, gap.bytes())).unwrap();
}

fn begin(dir: &Dir) -> Arc<Fill> {
    Fill::begin(dir, "there", &[("a".into(), LEN), ("b".into(), LEN)], 10).unwrap()
}

fn home() -> (TempDir, Dir) {
    let temp = TempDir::new().unwrap();
    let dir = Dir::existing(temp.path());
    (temp, dir)
}

#[test]
fn a_read_fetches_just_its_chunks_once_even_after_a_rename() {
    let (_temp, home) = home();
    let (fill, (asked, demands)) = (begin(&home.create_dir("old").unwrap()), mpsc::channel());
    fill.on_demand(move |gap| {
        put(&gap, 1);
        asked.send(gap.bytes()).unwrap();
    });
    home.rename("old", "new").unwrap();
    let dir = home.create_dir("new").unwrap();
    let file = dir.open("a", Mode::Read).unwrap();
    assert_eq!(file.read_cached(25, 10), None);
    assert_eq!(file.read_at(25, 10).unwrap(), contents(1, 25..35));
    assert_eq!(file.read_at(15, 80).unwrap(), contents(1, 15..LEN));
    assert_eq!(demands.try_iter().collect::<Vec<_>>(), [20..40, 10..20, 40..LEN]);
    assert_eq!(fill.progress(), (85, 2 * LEN));

    assert!(Dir::existing(dir.path()).is_unfilled().unwrap() && !dir.is_unfilled().unwrap());
    let mut gaps = fill.gaps();
    std::iter::from_fn(|| gaps(30)).for_each(|gap| put(&gap, 1));
    fill.finish().unwrap();
    fill.abandon();
    assert_eq!(file.read_all().unwrap(), contents(1, 0..LEN));
    assert!(!dir.is_filling() && !dir.is_unfilled().unwrap());
    assert_eq!(dir.read("b").unwrap().unwrap(), contents(1, 0..LEN));
}

#[test]
fn an_abandoned_fill_neither_reads_nor_writes_the_bytes_of_the_next() {
    let (_temp, dir) = home();
    let (first, (asked, demands)) = (begin(&dir), mpsc::channel());
    first.on_demand(move |gap| asked.send(gap).unwrap());
    put(&first.gaps()(20).unwrap(), 1);
    let old = dir.open("a", Mode::Read).unwrap();
    let (late, second) = thread::scope(|scope| {
        let reader = scope.spawn(|| old.read_at(50, 5));
        let pair = (demands.recv().unwrap(), begin(&dir));
        assert!(reader.join().unwrap().unwrap_err().is_unfilled());
        pair
    });
    let mut gaps = second.gaps();
    assert_eq!(gaps(20).unwrap().held().unwrap(), Some(contents(1, 0..20)));
    assert_eq!(gaps(20).unwrap().held().unwrap(), None);
    second.on_demand(|gap| put(&gap, 2));
    assert_eq!(dir.read("a").unwrap().unwrap(), contents(2, 0..LEN));
    assert!(late.put(&contents(1, late.bytes())).is_err());
    assert!(old.read_at(0, 5).unwrap_err().is_unfilled() && old.read_cached(0, 5).is_none());
    assert_eq!(dir.read("a").unwrap().unwrap(), contents(2, 0..LEN));
}

#[test]
fn a_resumed_fill_keeps_what_was_saved_and_leaves_a_replaced_file_alone() {
    let (temp, dir) = home();
    let fill = begin(&dir);
    put(&fill.gaps()(30).unwrap(), 1);
    dir.replace("b", b"newer").unwrap();
    put(&fill.gaps()(30).unwrap(), 1);

    let dir = Dir::existing(temp.path());
    let fill = Fill::resume(&dir).unwrap().unwrap();
    assert_eq!((fill.origin(), fill.progress()), ("there", (30, LEN)));
    fill.on_demand(|gap| put(&gap, 1));
    assert_eq!(dir.read("a").unwrap().unwrap(), contents(1, 0..LEN));
    assert_eq!(dir.read("b").unwrap().unwrap(), b"newer");
}

#[test]
fn a_removed_file_is_filled_only_while_it_is_open() {
    let (_temp, dir) = home();
    let (fill, open) = (begin(&dir), dir.open("b", Mode::Read).unwrap());
    ["a", "b"].into_iter().for_each(|name| dir.remove(name).unwrap());
    assert_eq!(fill.gaps()(10).unwrap().name(), "b");
    drop(open);
    assert!(fill.gaps()(10).is_none());
}

#[test]
fn names_that_leave_the_directory_or_repeat_are_refused() {
    let (_temp, dir) = home();
    for names in [["a", "../b"], ["a", "a"], ["a", MARKER]] {
        assert!(Fill::begin(&dir, "", &names.map(|name| (name.to_owned(), 1)), 10).is_err());
    }
    assert_eq!(dir.list().unwrap(), [""; 0]);
}
