//! Several faults at once.

use bucketsync_checker::Fault::*;
use bucketsync_checker::Victims::{All, Leader, LeaderAndFollower};
use bucketsync_testkit::ClusterBuilder;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn restores_of_either_side_and_failovers_never_take_tablets_back() {
    let mut rig = setup().start().await.unwrap();
    rig.recorder.start_folding();
    for round in [
        &[RestoreSource][..],
        &[OldDisk(All), FailOverSource],
        &[OldDisk(All), RestoreSource],
        &[ClockJump { victims: Leader, hours: 9 }, OldDisk(All)],
    ] {
        rig.inflict_together(round).await.unwrap();
    }
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarts_of_both_sides_at_once_reset_no_tablet() {
    let mut rig = setup().start().await.unwrap();
    for fault in [CrashSource, FailOverSource, RestoreSource] {
        rig.inflict_together(&[Kill(All), fault]).await.unwrap();
    }
    let verdict = finish(rig).await;
    assert_eq!((verdict.resets(), verdict.configs), (0, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_keep_their_names_when_addresses_change_and_dns_is_late() {
    let mut rig =
        Setup { replicas: 1, customise: ClusterBuilder::host_names, ..setup() }.start().await.unwrap();
    for round in [
        &[NewAddress(Leader)][..],
        &[SwapAddresses(LeaderAndFollower)],
        &[SwapAddresses(All), Kill(Leader)],
        &[NewAddress(All), CrashSource],
    ] {
        rig.inflict_together(round).await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_that_stale_dns_gave_another_voters_name_votes_under_its_own_once_dns_is_right() {
    let rig = Setup { customise: ClusterBuilder::host_names, ..setup() }.start().await.unwrap();
    // The emptied node may have been the only other one with the last entries.
    let loss = allow_losses(&rig);
    let [empty, other, third] = rig.cluster.nodes() else { unreachable!() };
    let name_of = async |node: &Node| node.status().await.unwrap_or_default()["cluster"]["name"].to_string();
    let (first, second) = (empty.peer_address(), other.peer_address());
    empty.wipe().unwrap();
    other.kill();
    for (node, address) in [(empty, second), (other, first)] {
        node.set_peer_address(address);
        node.start().unwrap();
    }
    super::disks::serve_without_the_third(empty, third).await;
    assert!(name_of(empty).await.contains(&other.host_name()));

    rig.heal().await.unwrap();
    drop(loss);
    wait_until("it to take its own name", async || name_of(empty).await.contains(&empty.host_name())).await;
    other.kill();
    rig.recorder.advance_under_fault().await.unwrap();
    finish(rig).await;
}

/// No majority can form meanwhile, so it never votes under that name.
#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_gives_up_another_voters_name_although_the_cluster_is_down() {
    let rig = Setup { customise: ClusterBuilder::host_names, ..setup() }.start().await.unwrap();
    // The emptied node may have been the only other one with the last entries.
    let loss = allow_losses(&rig);
    let nodes = rig.cluster.nodes();
    let addresses = Vec::from_iter(nodes.iter().map(Node::peer_address));
    nodes.iter().for_each(Node::kill);
    nodes[0].wipe().unwrap();
    for (node, address) in nodes.iter().zip(addresses.iter().cycle().skip(1)) {
        node.set_peer_address(*address);
        node.start().unwrap();
    }
    wait_until("it to answer for another", async || nodes[1].log().contains("another process answers")).await;
    rig.heal().await.unwrap();
    drop(loss);
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_that_two_names_led_to_keeps_only_its_own_although_the_cluster_is_down() {
    let rig = Setup { customise: ClusterBuilder::host_names, ..setup() }.start().await.unwrap();
    // The emptied node may have been the only other one with the last entries.
    let loss = allow_losses(&rig);
    let [empty, other, third] = rig.cluster.nodes() else { unreachable!() };
    let address = other.peer_address();
    rig.cluster.nodes().iter().for_each(Node::kill);
    empty.wipe().unwrap();
    empty.start().unwrap();
    wait_until("it to find its name", async || {
        empty.status().await.unwrap_or_default()["cluster"]["name"].to_string().contains(&empty.host_name())
    })
    .await;
    other.set_peer_address(empty.peer_address());
    rig.reconnect().unwrap();
    other.set_peer_address(address);
    [other, third].into_iter().for_each(|node| node.start().unwrap());
    wait_until("it to answer for both", async || third.log().contains("are the same node")).await;
    rig.heal().await.unwrap();
    drop(loss);
    finish(rig).await;
}
