//! Names that lead to the wrong node, or to none, as when DNS is late and addresses are reused.

use std::net::SocketAddr;
use std::time::Duration;

use bucketsync_cluster::Role;

use crate::harness::*;

const NAMES: [&str; 3] = ["a:1", "b:1", "c:1"];

/// Three voters that go by names, and a fourth node that is not running yet.
async fn named(advertise: bool) -> Nodes {
    let mut nodes = Nodes::new(3, 1).routed();
    for at in 0..4 {
        nodes.peering(at).peers = NAMES.map(String::from).into();
        nodes.peering(at).advertise = NAMES.get(at).filter(|_| advertise).map(|name| name.to_string());
    }
    (0..3).for_each(|at| publish(&mut nodes, NAMES[at], at));
    (0..3).for_each(|at| nodes.start(at));
    nodes.agree().await;
    nodes.write(10).await;
    nodes
}

/// Makes `name` lead to that node, for everyone.
fn publish(nodes: &mut Nodes, name: &str, at: usize) {
    let address = nodes.peering(at).listen;
    (0..4).for_each(|viewer| nodes.routes(viewer).resolve(name, address));
}

/// Gives a stopped node another address, and returns its old one.
fn relocate(nodes: &mut Nodes, at: usize, address: SocketAddr) -> SocketAddr {
    nodes.nodes[at].name = address.to_string();
    std::mem::replace(&mut nodes.peering(at).listen, address)
}

async fn each_voter_has_its_name(nodes: &mut Nodes) {
    for (at, name) in NAMES.into_iter().enumerate() {
        let votes =
            || Some(nodes.at(at).status()).filter(|it| matches!(it.role, Role::Leader | Role::Follower));
        assert_eq!(eventually("a voter", votes).await.name, name);
    }
    nodes.write(10).await;
    nodes.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_name_is_late_waits_for_it_and_keeps_its_data() {
    let mut nodes = named(false).await;
    nodes.kill(2).await;
    relocate(&mut nodes, 2, free_address());
    nodes.start(2);
    nodes.waiting_for(2, "c:1").await;
    publish(&mut nodes, "c:1", 2);
    each_voter_has_its_name(&mut nodes).await;
    assert_eq!(nodes.at(2).status().snapshots_received, 0);
}

/// The third voter comes back with an empty disk, at an address to which its name does not lead yet.
async fn with_an_emptied_voter_whose_name_is_late(name_wait: Duration) -> Nodes {
    let mut nodes = named(false).await;
    nodes.kill(2).await;
    nodes.wipe(2);
    relocate(&mut nodes, 2, free_address());
    nodes.tuning.name_wait = name_wait;
    nodes.start(2);
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_voter_whose_name_is_late_waits_for_it() {
    let mut nodes = with_an_emptied_voter_whose_name_is_late(Duration::MAX).await;
    nodes.waiting_for(2, "voter c:1 to answer").await;
    nodes.write(10).await;
    assert!(!nodes.at(2).status().in_sync);
    publish(&mut nodes, "c:1", 2);
    each_voter_has_its_name(&mut nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_replica_waits_for_a_silent_voter_only_until_that_answers() {
    let mut nodes = named(false).await;
    nodes.kill(2).await;
    nodes.tuning.name_wait = Duration::MAX;
    nodes.start(3);
    nodes.waiting_for(3, "voter c:1 to answer").await;
    nodes.start(2);
    nodes.becomes(3, Role::Replica).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an emptied voter serves as a read replica")]
async fn known_issue_emptied_voter_whose_name_outlasts_the_wait() {
    let nodes = with_an_emptied_voter_whose_name_is_late(Duration::from_secs(1)).await;
    let status = eventually("the node to serve", || Some(nodes.at(2).status()).filter(|it| it.in_sync)).await;
    assert_ne!(status.role, Role::Replica, "known issue: an emptied voter serves as a read replica");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_voter_that_has_become_a_replica_votes_once_its_name_follows() {
    let mut nodes = with_an_emptied_voter_whose_name_is_late(Duration::from_secs(1)).await;
    nodes.becomes(2, Role::Replica).await;
    publish(&mut nodes, "c:1", 2);
    each_voter_has_its_name(&mut nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_swap_addresses_do_not_swap_names() {
    for advertise in [false, true] {
        let mut nodes = named(advertise).await;
        for at in 0..3 {
            nodes.kill(at).await;
        }
        let first = nodes.peering(0).listen;
        (0..3).rev().fold(first, |address, at| relocate(&mut nodes, at, address));
        (0..3).for_each(|at| nodes.start(at));
        for at in 0..3 {
            nodes.waiting_for(at, "leads to the node that").await;
        }
        (0..3).for_each(|at| publish(&mut nodes, NAMES[at], at));
        each_voter_has_its_name(&mut nodes).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_at_a_dead_voters_address_stays_a_replica() {
    let mut nodes = named(false).await;
    nodes.start(3);
    nodes.becomes(3, Role::Replica).await;
    nodes.kill(3).await;
    nodes.kill(2).await;
    let vacated = relocate(&mut nodes, 2, free_address());
    relocate(&mut nodes, 3, vacated);
    (2..4).for_each(|at| nodes.start(at));
    nodes.waiting_for(2, "c:1 leads to a read replica").await;
    nodes.becomes(3, Role::Replica).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_at_a_dead_voters_address_gives_the_name_back() {
    let mut nodes = named(false).await;
    nodes.kill(2).await;
    let vacated = relocate(&mut nodes, 2, free_address());
    relocate(&mut nodes, 3, vacated);
    nodes.start(3);
    nodes.becomes(3, Role::Follower).await;
    nodes.start(2);
    publish(&mut nodes, "c:1", 2);
    nodes.becomes(3, Role::Replica).await;
    each_voter_has_its_name(&mut nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_whose_name_has_passed_to_another_no_longer_makes_a_majority() {
    let mut nodes = named(false).await;
    nodes.agree().await;
    let [leader, other, old] = nodes.by_role().await;
    let (incarnation, new) = (nodes.at(leader).incarnation(), nodes.peering(3).listen);
    // Only the leader and the new process see the change.
    [leader, 3].into_iter().for_each(|viewer| nodes.routes(viewer).resolve(NAMES[old], new));
    nodes.start(3);
    nodes.routes(leader).cut_all();
    nodes.becomes(3, Role::Follower).await;

    // Those two could go on committing, so the other two must not elect a leader beside them.
    nodes.kill(3).await;
    nodes.kill(leader).await;
    let (next, handle) = nodes.leader().await;
    assert!([other, old].contains(&next));
    assert_ne!(Some(handle.incarnation()), incarnation);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_goes_by_the_name_that_it_advertises() {
    let mut nodes = named(true).await;
    nodes.peering(3).advertise = Some("d:1".into());
    publish(&mut nodes, "d:1", 3);
    nodes.start(3);
    nodes.becomes(3, Role::Replica).await;
    assert_eq!(nodes.at(0).known_names().await, ["a:1", "b:1", "c:1", "d:1"]);
    let refusal = nodes.at(0).add_voter(&nodes.nodes[3].name).await.unwrap_err();
    assert!(refusal.to_string().contains("advertises d:1"), "{refusal}");
    nodes.at(0).add_voter("d:1").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_advertises_anothers_name_is_known_by_its_address() {
    let mut nodes = Nodes::new(3, 2);
    let name = nodes.nodes[3].name.clone();
    nodes.peering(4).advertise = Some(name);
    (0..4).for_each(|at| nodes.start(at));
    nodes.becomes(3, Role::Replica).await;
    nodes.start(4);
    nodes.becomes(4, Role::Replica).await;
    assert_eq!(nodes.at(4).status().name, nodes.nodes[4].name);
    await_known(&nodes, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_advertises_the_name_of_a_later_one_is_known_by_its_address() {
    let mut nodes = Nodes::new(3, 2);
    let name = nodes.nodes[4].name.clone();
    nodes.peering(3).advertise = Some(name);
    (0..4).for_each(|at| nodes.start(at));
    nodes.becomes(3, Role::Replica).await;
    nodes.start(4);
    nodes.becomes(4, Role::Replica).await;
    await_known(&nodes, 3).await;
}

async fn await_known(nodes: &Nodes, at: usize) {
    let is_known = async {
        while !nodes.at(0).known_names().await.contains(&nodes.nodes[at].name) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), is_known).await.unwrap();
}

/// Its connections stay open, so a caller that never dials again would never see that DNS has changed.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_that_answered_to_two_names_does_not_hold_up_a_cold_start() {
    for knows_its_name in [false, true] {
        let mut nodes = named(false).await;
        for at in 0..3 {
            nodes.kill(at).await;
        }
        nodes.wipe(0);
        let vacated = relocate(&mut nodes, 1, free_address());
        relocate(&mut nodes, 0, vacated);
        let moved = nodes.peering(1).listen;
        if knows_its_name {
            nodes.routes(0).resolve("a:1", vacated);
            nodes.routes(0).resolve("b:1", moved);
        }
        nodes.start(0);
        if !knows_its_name {
            eventually("it to take the name", || (nodes.at(0).status().name == "b:1").then_some(())).await;
        }
        publish(&mut nodes, "a:1", 0);
        nodes.start(2);
        nodes.waiting_for(2, "are the same node").await;
        nodes.start(1);
        publish(&mut nodes, "b:1", 1);
        each_voter_has_its_name(&mut nodes).await;
    }
}
