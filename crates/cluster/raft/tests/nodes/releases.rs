//! Nodes of two releases in one cluster. They run one program here, and differ in the revision that they name.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bucketsync_cluster::{REVISION, Role};

use crate::harness::{Nodes, eventually, free_address};

const OLD: u32 = REVISION;
const NEW: u32 = REVISION + 1;

fn start_as(nodes: &mut Nodes, at: usize, revision: u32) {
    (nodes.tuning.revision, nodes.tuning.oldest_peer) = (revision, revision - 1);
    nodes.start(at);
}

async fn upgrade(nodes: &mut Nodes, at: usize) {
    nodes.shut_down(at).await;
    start_as(nodes, at, NEW);
    nodes.becomes(at, Role::Follower).await;
}

async fn await_outdated(nodes: &Nodes, at: usize) {
    nodes.waiting_for(at, "this node is too old; upgrade this node").await;
    eventually("the old node to fall out of sync", || (!*nodes.at(at).in_sync().borrow()).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_newer_than_most_voters_writes_nothing_and_hands_over() {
    let mut nodes = Nodes::started(3, 0).await;
    let [_, new, _] = nodes.by_role().await;
    upgrade(&mut nodes, new).await;
    let handles = nodes.at(new).leadership();
    for _ in 0..3 {
        let (at, leader) = nodes.leader().await;
        leader.hand_over_to(vec![nodes.nodes[new].name.clone()]);
        let is_back = || nodes.leading().filter(|(_, it)| it.term() > leader.term());
        assert_ne!(eventually("the lead to come back", is_back).await.0, new, "it had it from {at}");
        nodes.write(5).await;
    }
    assert!(!handles.has_changed().unwrap());
    nodes.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_does_not_vote_for_an_older_release_and_the_stall_ends_with_the_next_upgrade() {
    for _ in 0..4 {
        let mut nodes = Nodes::started(3, 0).await;
        let [_, new, _] = nodes.by_role().await;
        upgrade(&mut nodes, new).await;
        nodes.agree().await;
        let (first, _) = nodes.leader().await;
        nodes.kill(first).await;
        nodes.waiting_for(new, "upgrade the next voter").await;
        assert!(nodes.leading().is_none());
        nodes.agree().await;

        start_as(&mut nodes, first, NEW);
        nodes.write(5).await;
        assert_eq!(nodes.at(new).status().waiting_for, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_crashes_and_comes_back_upgraded_is_admitted_before_the_older_voter_is_shut_out() {
    let mut nodes = Nodes::new(3, 0).routed();
    (0..3).for_each(|at| nodes.start(at));
    let [_, new, _] = nodes.by_role().await;
    upgrade(&mut nodes, new).await;
    nodes.agree().await;
    let (first, _) = nodes.leader().await;
    nodes.kill(first).await;
    nodes.waiting_for(new, "upgrade the next voter").await;

    // The new leader hears of its release before it can ask to be admitted. No cold start can make up for that.
    nodes.witness.set_down(true);
    let name = nodes.nodes[new].name.clone();
    nodes.routes(first).resolve(&name, free_address());
    start_as(&mut nodes, first, NEW);
    nodes.at(new).members().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    nodes.routes(first).resolve(&name, name.parse().unwrap());
    nodes.write(5).await;
    await_outdated(&nodes, 3 - first - new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_voter_whose_log_is_ahead_is_elected_when_no_other_can_be() {
    let mut nodes = Nodes::new(3, 0).routed();
    (0..3).for_each(|at| nodes.start(at));
    let [_, new, _] = nodes.by_role().await;
    upgrade(&mut nodes, new).await;
    nodes.nodes[new].disk_hangs.store(true, SeqCst);
    nodes.write(300).await;
    let (first, _) = nodes.leader().await;
    nodes.kill(first).await;
    nodes.nodes[new].disk_hangs.store(false, SeqCst);
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn once_a_newer_leader_has_written_no_older_node_follows_or_leads() {
    let mut nodes = Nodes::started(3, 1).await;
    nodes.write(5).await;
    let ([old, first, second], replica, before) = (nodes.by_role().await, 3, nodes.written.clone());
    upgrade(&mut nodes, first).await;
    upgrade(&mut nodes, second).await;
    nodes.at(old).hand_over().await.unwrap();
    eventually("a newer leader", || nodes.leading().filter(|&(at, _)| at != old)).await;
    nodes.write(5).await;
    for at in [old, replica] {
        await_outdated(&nodes, at).await;
        assert_eq!(nodes.nodes[at].list.entries().len(), before.len());
        let members = nodes.at(first).members().await;
        assert!(members.iter().any(|it| it.name == nodes.nodes[at].name && it.is_outdated), "{members:?}");
    }

    // The older voters are a majority now, but one that has lost its disk starts nothing without the third.
    nodes.shut_down(second).await;
    nodes.wipe(second);
    start_as(&mut nodes, second, OLD);
    nodes.waiting_for(second, "may alone hold the last checkpoints").await;
    for at in [old, second, replica] {
        assert!(nodes.at(at).leadership().borrow().is_none());
        nodes.shut_down(at).await;
        start_as(&mut nodes, at, NEW);
    }
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn releases_that_are_not_neighbours_refuse_each_other() {
    let mut nodes = Nodes::started(3, 0).await;
    let [_, new, _] = nodes.by_role().await;
    nodes.shut_down(new).await;
    start_as(&mut nodes, new, NEW + 1);
    nodes.waiting_for(new, "too old to share a cluster with this one; stop every node").await;
    nodes.write(5).await;
    assert_eq!(nodes.nodes[new].list.entries(), []);
}
