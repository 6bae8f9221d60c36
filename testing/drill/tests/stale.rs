//! Which tablets a node that has stopped following the log may serve.

use bucketsync_client::Mode;
use bucketsync_drill::{Breach, Key, Reader, Replica, Source};
use bucketsync_model::Branch;
use bucketsync_wire::StreamRequest;

const ROWS: u32 = 30;

/// Two nodes with the same checkpoint.
fn world() -> (Source, [Replica; 2]) {
    let mut source = Source::new(100);
    source.fork(Branch(1));
    source.enrol(0, [0]);
    (0..ROWS).for_each(|id| source.put(Key::Item(id), 0));
    source.publish();
    let disks = [(); 2].map(|()| bucketsync_sim_disk::SimDisk::default().root());
    let nodes = disks.map(|disk| Replica::open_in(disk, Replica::tiny_pages()));
    nodes.iter().for_each(|node| node.catch_up(&source));
    (source, nodes)
}

fn read(lines: usize, reader: &mut Reader, node: &Replica, source: &Source) {
    reader.connect(&node.hub).unwrap();
    reader.read(lines, source).unwrap();
    reader.cut();
}

fn covers(node: &Replica, reader: &mut Reader) -> bool {
    let request: StreamRequest = serde_json::from_slice(&reader.tablet.connect()).unwrap();
    node.hub.history().unwrap().covers(&request.buckets, &node.store.snapshot())
}

/// The later checkpoint supersedes the last row but one, which a download that aims at it therefore leaves out.
#[test]
fn a_tablet_is_served_exactly_if_it_has_no_op_from_a_later_download() {
    let cuts = || (0..8).chain([usize::MAX]);
    for (early, late) in cuts().flat_map(|early| cuts().map(move |late| (early, late))) {
        let ((mut source, [stale, current]), mut reader) = (world(), Reader::new(0, Mode::Full));
        read(early, &mut reader, &stale, &source);
        source.put(Key::Item(ROWS - 2), 0);
        source.publish();
        current.catch_up(&source);
        let (before, completed) = (reader.tablet.connect(), reader.counters().checkpoints);
        read(late, &mut reader, &current, &source);

        let has_moved = reader.tablet.connect() != before;
        assert_eq!(covers(&stale, &mut reader), !has_moved, "cut after {early} and {late} lines");
        if !has_moved {
            assert_eq!(reader.counters().checkpoints, completed);
            reader.connect(&stale.hub).unwrap();
            let checkpoint = match reader.read_unjudged(usize::MAX) {
                // No request can show a checkpoint that was only announced.
                Err(Breach::WentBack(checkpoint)) if late > 0 => checkpoint,
                outcome => outcome.unwrap().unwrap(),
            };
            assert_eq!(checkpoint, stale.store.published());
            reader.judge(checkpoint, &source).unwrap();
        }
    }
}

#[test]
fn a_cut_download_that_stands_before_the_stale_checkpoint_is_refused() {
    let ((mut source, [stale, current]), mut reader) = (world(), Reader::new(0, Mode::Full));
    source.put(Key::Item(0), 0);
    source.publish();
    current.catch_up(&source);
    reader.connect(&current.hub).unwrap();
    while reader.counters().puts == 0 {
        reader.read(1, &source).unwrap();
    }
    assert!(!covers(&stale, &mut reader));

    reader.tablet.drop_bookmarks();
    let request: StreamRequest = serde_json::from_slice(&reader.tablet.connect()).unwrap();
    assert!(request.buckets.iter().all(|it| it.after.op() <= stale.store.published()));
    assert!(!covers(&stale, &mut reader));
}

#[test]
fn a_tablet_from_a_later_cold_start_is_refused() {
    let ((mut source, [stale, current]), mut reader) = (world(), Reader::new(0, Mode::Full));
    reader.sync(&stale.hub, &source).unwrap();
    source.fork(Branch(2));
    current.catch_up(&source);
    assert!(covers(&current, &mut reader));
    read(2, &mut reader, &current, &source);
    assert!(!covers(&stale, &mut reader));
}
