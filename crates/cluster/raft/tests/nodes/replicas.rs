//! Read replicas.

use std::sync::atomic::Ordering;

use bucketsync_cluster::Role;

use crate::harness::{Nodes, eventually};

#[tokio::test]
async fn a_late_replica_is_filled_by_a_copy_without_the_voters_part() {
    let mut nodes = Nodes::new(3, 1);
    (0..3).for_each(|at| nodes.start(at));
    nodes.write_past_the_log().await;
    nodes.start(3);
    nodes.write(20).await;
    nodes.agree().await;
    assert_eq!((nodes.at(3).status().role, nodes.at(3).status().snapshots_received), (Role::Replica, 1));
    assert!(nodes.nodes[3].list.entries().iter().all(|entry| entry.voters_only.is_empty()));

    nodes.shut_down(3).await;
    nodes.write(5).await;
    nodes.start(3);
    nodes.agree().await;
    assert_eq!(nodes.at(3).status().snapshots_received, 0);
}

#[tokio::test]
async fn a_replica_leaves_a_feeder_that_becomes_the_leader() {
    let mut nodes = Nodes::started(2, 1).await;
    for _ in 0..2 {
        let (leader, handle) = nodes.leader().await;
        let follower = Some(nodes.nodes[1 - leader].name.clone());
        eventually("the replica to move", || (nodes.at(2).status().upstream == follower).then_some(())).await;
        nodes.at(leader).hand_over().await.unwrap();
        handle.ended().await;
        nodes.write(5).await;
        nodes.agree().await;
    }
}

#[tokio::test]
async fn replicas_spread_away_from_the_leader_and_outlive_their_feeder() {
    let mut nodes = Nodes::new(3, 10);
    (0..3).for_each(|at| nodes.start(at));
    nodes.agree().await;
    for at in 3..13 {
        nodes.start(at);
        nodes.becomes(at, Role::Replica).await;
    }
    nodes.write(20).await;
    nodes.agree().await;
    let fed_by = |nodes: &Nodes, feeder: usize| {
        let name = Some(nodes.nodes[feeder].name.clone());
        nodes.running().filter(|&at| nodes.at(at).status().upstream == name).count()
    };
    let [leader, follower, _] = nodes.by_role().await;
    assert_eq!((fed_by(&nodes, leader), fed_by(&nodes, follower)), (0, 4));

    nodes.kill(follower).await;
    eventually("the replicas to move", || (fed_by(&nodes, follower) == 0).then_some(())).await;
    nodes.write(20).await;
    nodes.agree().await;
}

#[tokio::test]
async fn a_replica_leaves_a_feeder_that_hangs_even_if_only_the_leader_is_left() {
    let mut nodes = Nodes::started(2, 1).await;
    let (leader, _) = nodes.leader().await;
    let is_fed_by = |nodes: &Nodes, feeder: usize| {
        (nodes.at(2).status().upstream.as_ref() == Some(&nodes.nodes[feeder].name)).then_some(())
    };
    eventually("the follower to feed the replica", || is_fed_by(&nodes, 1 - leader)).await;
    nodes.nodes[1 - leader].list.hangs.store(true, Ordering::SeqCst);
    nodes.write(5).await;
    eventually("the leader to feed the replica", || is_fed_by(&nodes, leader)).await;
    nodes.nodes[1 - leader].list.hangs.store(false, Ordering::SeqCst);
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_enters_a_far_region_once_even_after_its_gateway_has_died() {
    let mut nodes = Nodes::new(3, 4);
    for at in 0..7 {
        nodes.peering(at).zone = Some(if at < 3 { "near/a" } else { "far/a" }.parse().unwrap());
    }
    (0..3).for_each(|at| nodes.start(at));
    nodes.write_past_the_log().await;
    let mut far = vec![3, 4, 5, 6];
    far.iter().for_each(|&at| nodes.start(at));
    for _ in 0..2 {
        nodes.write(20).await;
        nodes.agree().await;
        let sole_gateway = || {
            let feeders = far.iter().map(|&at| Some((at, nodes.at(at).status().upstream?)));
            let mut feeders: Vec<_> = feeders.collect::<Option<_>>()?;
            feeders.retain(|(_, feeder)| far.iter().all(|&at| nodes.nodes[at].name != *feeder));
            (feeders.len() == 1).then(|| feeders[0].0)
        };
        let gateway = eventually("one gateway", sole_gateway).await;
        nodes.kill(gateway).await;
        far.retain(|&at| at != gateway);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_hangs_does_not_count_as_cut_off() {
    let mut nodes = Nodes::new(1, 1).routed();
    (0..2).for_each(|at| nodes.start(at));
    nodes.write(5).await;
    nodes.agree().await;
    eventually("it to be in sync", || nodes.at(1).status().in_sync.then_some(())).await;
    nodes.nodes[1].disk_hangs.store(true, Ordering::SeqCst);
    while nodes.at(1).status().in_sync {
        nodes.write(20).await;
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    eventually("it to blame itself", || {
        nodes.at(1).stale_time_left(std::time::Duration::MAX).is_none().then_some(())
    })
    .await;

    nodes.nodes[1].disk_hangs.store(false, Ordering::SeqCst);
    nodes.agree().await;
    eventually("it to be in sync again", || nodes.at(1).status().in_sync.then_some(())).await;
    nodes.kill(0).await;
    eventually("it to be cut off", || nodes.at(1).stale_time_left(std::time::Duration::MAX)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_takes_in_no_more_log_than_it_is_about_to_apply() {
    let mut nodes = Nodes::started(1, 1).await;
    nodes.write(5).await;
    nodes.agree().await;
    eventually("it to be in sync", || nodes.at(1).status().in_sync.then_some(())).await;
    nodes.nodes[1].list.hangs.store(true, Ordering::SeqCst);
    for _ in 0..200 {
        nodes.write(20).await;
    }
    eventually("it to fall out of sync", || (!nodes.at(1).status().in_sync).then_some(())).await;
    let bytes = nodes.at(1).status().log_bytes;
    nodes.nodes[1].list.hangs.store(false, Ordering::SeqCst);
    assert!(bytes < 8 * nodes.tuning.batch_bytes as u64, "{bytes} bytes of log");
    nodes.agree().await;
}
