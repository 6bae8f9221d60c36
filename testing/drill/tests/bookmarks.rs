//! What a cold start costs a tablet, wherever it is cut off before and after.

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_drill::{ColdStart, Key, Reader, Replica, Source, import};
use bucketsync_model::{Branch, WireId};
use bucketsync_wire::StreamRequest;

const ROWS: u32 = 30;

fn world() -> (Source, Replica, Reader) {
    let mut source = Source::new(100);
    source.fork(Branch(1));
    source.enrol(0, [0]);
    (0..ROWS).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    let replica = filled(&source);
    (source, replica, Reader::new(0, Mode::Full))
}

fn filled(source: &Source) -> Replica {
    let replica = Replica::open_in(bucketsync_sim_disk::SimDisk::default().root(), Replica::tiny_pages());
    replica.catch_up(source);
    replica
}

fn cut_after(lines: usize, reader: &mut Reader, replica: &Replica, source: &Source) {
    reader.connect(&replica.hub).unwrap();
    reader.read(lines, source).unwrap();
    reader.cut();
}

#[test]
fn cold_starts_that_lose_nothing_repeat_no_row() {
    for cuts in (0..125).map(|nth| [nth / 25, nth / 5 % 5, nth % 5]) {
        let (mut source, replica, mut reader) = world();
        for (branch, lines) in (2..).zip(cuts) {
            cut_after(lines, &mut reader, &replica, &source);
            source.fork(Branch(branch));
            replica.catch_up(&source);
        }
        cut_after(usize::MAX, &mut reader, &replica, &source);
        assert_eq!((reader.counters().checkpoints, reader.counters().puts), (1, ROWS.into()), "{cuts:?}");
    }
}

/// The lost history supersedes the first row, and the next one uses the same ids for the last.
#[test]
fn a_restore_that_leaves_no_trace_leaves_no_wrong_row() {
    let lines = [0, 1, 2, 3, 4, usize::MAX];
    for [early, lost, after] in (0..216).map(|nth| [nth / 36, nth / 6 % 6, nth % 6].map(|at| lines[at])) {
        for loses_a_branch in [false, true] {
            let (mut source, replica, mut reader) = world();
            cut_after(early, &mut reader, &replica, &source);
            let backup = source.back_up();
            if loses_a_branch {
                source.fork(Branch(2));
            }
            source.put(Key::Item(0), 0);
            source.publish();
            cut_after(lost, &mut reader, &filled(&source), &source);

            source.restore(backup, ColdStart::Forks(Branch(3)));
            source.put(Key::Item(ROWS - 1), 0);
            source.publish();
            let replica = filled(&source);
            cut_after(after, &mut reader, &replica, &source);
            reader.sync(&replica.hub, &source).unwrap();
        }
    }
}

#[test]
fn a_stream_that_outlasts_a_cold_start_gets_the_new_bookmark() {
    let (mut source, replica, mut reader) = world();
    reader.sync(&replica.hub, &source).unwrap();
    source.fork(Branch(2));
    source.put(Key::Item(0), 0);
    source.publish();
    replica.catch_up(&source);
    assert_eq!(reader.read(usize::MAX, &source).unwrap(), Some(source.published()));
    assert_eq!(reader.sync(&replica.hub, &source).unwrap().puts, 0);
}

#[test]
fn neither_a_live_update_nor_a_return_takes_a_line_for_the_bookmark() {
    let (mut source, replica, mut reader) = world();
    reader.sync(&replica.hub, &source).unwrap();
    let mut away = reader.twin();
    reader.tablet.take_counters();
    source.put(Key::Item(0), 0);
    source.publish();
    replica.catch_up(&source);
    reader.read(usize::MAX, &source).unwrap();
    // Each gets an announcement, the row and a completion. A first round also completes priority 1.
    assert_eq!([reader.counters().lines, away.sync(&replica.hub, &source).unwrap().lines], [3, 4]);
}

#[test]
fn a_copy_from_another_branch_ends_streams_although_it_has_their_ids() {
    let (mut source, replica, mut reader) = world();
    let backup = source.back_up();
    source.put(Key::Item(0), 0);
    source.publish();
    replica.catch_up(&source);
    reader.sync(&replica.hub, &source).unwrap();

    source.restore(backup, ColdStart::Forks(Branch(2)));
    import(&replica.store, &filled(&source).store.export().unwrap().1).unwrap();
    let ended = reader.read(usize::MAX, &source).unwrap_err();
    assert_eq!(ended.to_string(), bucketsync_stream::Error::Rewound.to_string());
    assert_eq!(reader.sync(&replica.hub, &source).unwrap().resets, 1);
}

fn bookmark_position(reader: &Reader) -> Option<WireId> {
    let request: StreamRequest = serde_json::from_slice(&reader.tablet.clone().connect()).unwrap();
    request.buckets.iter().find(|it| Branch::of_bookmark(&it.name).is_some()).map(|it| it.after)
}

/// A partial completion must not cover the bookmark while a less urgent bucket may still need a MOVE of it.
#[test]
fn the_bookmark_never_goes_back_for_a_tablet_that_gains_a_less_urgent_bucket() {
    let ((mut source, replica, _), mut reader) = (world(), Reader::new(2, Mode::Full));
    reader.sync(&replica.hub, &source).unwrap();
    source.put(Key::Alert(0), 0);
    source.enrol(2, [0]);
    source.publish();
    replica.catch_up(&source);
    let mut positions = Vec::new();
    while reader.read(1, &source).unwrap().is_none() {
        positions.push(bookmark_position(&reader).unwrap());
    }
    positions.dedup();
    assert!(positions.len() > 1 && positions.is_sorted(), "{positions:?}");
}
