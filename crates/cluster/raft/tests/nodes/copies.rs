//! Copies that are cut.

use std::sync::atomic::Ordering::SeqCst;

use bucketsync_cluster::Machine;

use crate::harness::*;

/// A voter that needs a copy of that many bytes, and is not running.
async fn emptied() -> (Nodes, usize, u64) {
    let mut nodes = Nodes::new(3, 0).routed();
    (0..3).for_each(|at| nodes.start(at));
    let [leader, emptied, _] = nodes.by_role().await;
    nodes.kill(emptied).await;
    nodes.wipe(emptied);
    nodes.write(8000).await;
    nodes.write_past_the_log().await;
    nodes.routes(emptied).received.store(0, SeqCst);
    let bytes = nodes.nodes[leader].list.export(true).unwrap().1.listing()[0].bytes;
    (nodes, emptied, bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_cut_goes_on_from_where_it_was() {
    let (mut nodes, at, bytes) = emptied().await;
    *nodes.routes(at).cuts.lock() = vec![bytes * 3 / 4, bytes / 2];
    nodes.start(at);
    nodes.agree().await;
    assert!(nodes.routes(at).cuts.lock().is_empty());
    let received = nodes.routes(at).received.load(SeqCst);
    assert!((bytes..bytes * 5 / 4).contains(&received), "{received} bytes for a copy of {bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_goes_on_after_its_receiver_has_restarted() {
    let (mut nodes, at, bytes) = emptied().await;
    // Every retry is cut too, so the copy cannot end before the kill.
    *nodes.routes(at).cuts.lock() = vec![bytes * 3 / 4; 100];
    nodes.start(at);
    eventually("the cut", || (nodes.routes(at).cuts.lock().len() < 100).then_some(())).await;
    nodes.kill(at).await;
    nodes.routes(at).cuts.lock().clear();
    assert_eq!(nodes.nodes[at].list.applied(), 0);
    nodes.start(at);
    nodes.agree().await;
    let received = nodes.routes(at).received.load(SeqCst);
    assert!((bytes..bytes * 5 / 4).contains(&received), "{received} bytes for a copy of {bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_copy_that_has_stalled() {
    let (mut nodes, at, bytes) = emptied().await;
    nodes.routes(at).pauses_at.store(bytes / 2, SeqCst);
    nodes.start(at);
    nodes.waiting_for(at, "stalled by the peer or the link").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_hangs_is_left_for_another() {
    let mut nodes = Nodes::new(3, 1);
    (0..3).for_each(|at| nodes.start(at));
    let [leader, emptied, follower] = nodes.by_role().await;
    nodes.kill(emptied).await;
    nodes.wipe(emptied);
    nodes.write_past_the_log().await;
    // A replica asks a follower first, and a voter the leader.
    for (receiver, hung) in [(3, follower), (emptied, leader)] {
        nodes.nodes[hung].list.export_hangs.store(true, SeqCst);
        nodes.start(receiver);
        nodes.agree().await;
        nodes.nodes[hung].list.export_hangs.store(false, SeqCst);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_data_makes_way_for_a_copy_that_does_not_fit_beside_it() {
    let mut nodes = Nodes::started(3, 0).await;
    let [_, away, _] = nodes.by_role().await;
    nodes.write(10).await;
    nodes.agree().await;
    nodes.shut_down(away).await;
    nodes.write_past_the_log().await;
    nodes.nodes[away].list.is_cramped.store(true, SeqCst);
    nodes.start(away);
    nodes.agree().await;
    assert_eq!(nodes.at(away).status().snapshots_received, 1);
}

/// Its receiver could not lead with a part that is ahead of its log.
#[tokio::test(flavor = "multi_thread")]
async fn all_parts_of_a_voters_copy_are_as_of_one_entry() {
    let mut nodes = Nodes::started(3, 0).await;
    nodes.write_past_the_log().await;
    // On a busy machine an export may outlast the pause.
    for _ in 0..5 {
        let [_, emptied, _] = nodes.by_role().await;
        nodes.kill(emptied).await;
        nodes.wipe(emptied);
        nodes.nodes.iter().for_each(|node| *node.list.applied_in_exports.lock() = Some(Vec::new()));
        nodes.start(emptied);
        while nodes.nodes[emptied].list.applied() == 0 {
            nodes.write(1).await;
        }
        nodes.agree().await;
        let mut counts =
            nodes.nodes.iter().flat_map(|node| node.list.applied_in_exports.lock().take()).flatten();
        if counts.any(|it| it == 0) {
            return;
        }
    }
    panic!("entries were applied during every export");
}
