//! Changing the voters.

use bucketsync_cluster::{Error, Role};

use crate::harness::{Nodes, eventually};

#[tokio::test]
async fn a_dead_voter_is_replaced_by_a_replica() {
    let mut nodes = Nodes::started(3, 1).await;
    nodes.write(50).await;
    let [leader, dead, other] = nodes.by_role().await;
    nodes.kill(dead).await;
    nodes.at(other).replace_voter(&nodes.nodes[dead].name, &nodes.nodes[3].name).await.unwrap();
    nodes.write(5).await;
    nodes.agree().await;
    assert_eq!(nodes.nodes[3].list.entries(), nodes.written);

    nodes.start(dead);
    nodes.becomes(dead, Role::Replica).await;
    nodes.kill(leader).await;
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test]
async fn a_leader_is_replaced_the_moment_that_it_dies() {
    let mut nodes = Nodes::started(3, 1).await;
    let [leader, other, _] = nodes.by_role().await;
    nodes.kill(leader).await;
    nodes.at(other).replace_voter(&nodes.nodes[leader].name, &nodes.nodes[3].name).await.unwrap();
    nodes.write(5).await;
    nodes.agree().await;
    assert!(!nodes.at(other).status().voters.contains(&nodes.nodes[leader].name));
}

#[tokio::test]
async fn a_removed_leader_becomes_a_replica() {
    let mut nodes = Nodes::started(3, 0).await;
    let [leader, other, _] = nodes.by_role().await;
    nodes.at(other).remove_voter(&nodes.nodes[leader].name).await.unwrap();
    nodes.becomes(leader, Role::Replica).await;
    nodes.write(5).await;
    nodes.agree().await;
    assert_eq!(nodes.at(leader).status().voters.len(), 2);
}

#[tokio::test]
async fn a_single_node_grows_to_five_voters() {
    let mut nodes = Nodes::new(1, 4);
    let peering = nodes.nodes[0].options.peering.take();
    nodes.start(0);
    nodes.write(100).await;
    nodes.shut_down(0).await;
    nodes.nodes[0].options.peering = peering;
    (0..5).for_each(|at| nodes.start(at));
    nodes.agree().await;
    for at in 1..5 {
        nodes.at(0).add_voter(&nodes.nodes[at].name).await.unwrap();
    }
    nodes.kill(0).await;
    nodes.write(5).await;
    nodes.start(0);
    nodes.agree().await;
    assert_eq!(nodes.at(0).status().voters.len(), 5);

    // Its --peers still lists only itself, yet it must not found a second cluster.
    nodes.kill(0).await;
    nodes.wipe(0);
    nodes.start(0);
    nodes.agree().await;
}

#[tokio::test]
async fn a_first_voter_that_was_replaced_and_emptied_does_not_found_a_second_cluster() {
    let mut nodes = Nodes::started(1, 1).await;
    nodes.write(5).await;
    nodes.at(0).replace_voter(&nodes.nodes[0].name, &nodes.nodes[1].name).await.unwrap();
    nodes.becomes(0, Role::Replica).await;
    nodes.kill(0).await;
    nodes.wipe(0);
    nodes.start(0);
    nodes.agree().await;
    assert_eq!(nodes.at(0).status().role, Role::Replica);
}

#[tokio::test]
async fn a_founder_does_not_take_the_source_from_other_voters_unless_it_is_told_to() {
    let mut nodes = Nodes::started(1, 2).await;
    for at in 1..3 {
        nodes.at(0).add_voter(&nodes.nodes[at].name).await.unwrap();
    }
    let owner = nodes.witness.record().unwrap();
    assert_eq!(Vec::from_iter(owner.voters.clone()), nodes.at(0).status().voters);
    for at in 0..3 {
        nodes.kill(at).await;
    }
    nodes.wipe(0);
    nodes.start(0);
    nodes.waiting_for(0, "the cluster that owns the source database").await;
    assert_eq!(nodes.witness.record().as_ref(), Some(&owner));

    nodes.at(0).recover().await.unwrap();
    nodes.write(5).await;
    nodes.agree().await;
    assert_ne!(nodes.witness.record().unwrap().history, owner.history);
}

#[tokio::test]
async fn a_change_of_voters_needs_the_witness() {
    let nodes = Nodes::started(1, 1).await;
    nodes.witness.set_down(true);
    let refusal = nodes.at(0).add_voter(&nodes.nodes[1].name).await.unwrap_err().to_string();
    assert!(refusal.contains("needs the source database"), "{refusal}");
    assert_eq!(nodes.at(0).status().voters.len(), 1);
}

#[tokio::test]
async fn changes_that_would_harm_the_cluster_are_refused() {
    let mut nodes = Nodes::started(3, 1).await;
    let [leader, dead, other] = nodes.by_role().await;
    nodes.kill(dead).await;
    nodes.kill(3).await;
    let (cluster, name) = (nodes.at(leader), |at: usize| nodes.nodes[at].name.as_str());
    let refusal = |outcome: Result<(), Error>| outcome.unwrap_err().to_string();
    assert!(refusal(cluster.remove_voter(name(other)).await).contains("too few"));
    assert!(refusal(cluster.remove_voter(name(3)).await).contains("is not a voter"));
    assert!(refusal(cluster.add_voter(name(other)).await).contains("already"));
    assert!(refusal(cluster.add_voter(name(3)).await).contains("unavailable"));
    assert!(refusal(cluster.add_voter("no port").await).contains("host:port"));
    assert!(refusal(cluster.recover().await).contains("nothing to recover from"));
    assert_eq!(cluster.status().voters.len(), 3);
}

#[tokio::test]
async fn the_last_voter_recovers_and_the_lost_ones_return_as_replicas() {
    let mut nodes = Nodes::started(3, 1).await;
    nodes.write(10).await;
    nodes.agree().await;
    let [leader, second, survivor] = nodes.by_role().await;
    let incarnation = nodes.at(survivor).incarnation();
    nodes.kill(survivor).await;
    nodes.kill(3).await;
    nodes.write(10).await;
    nodes.shut_down(leader).await;
    nodes.shut_down(second).await;

    nodes.start(survivor);
    nodes.start(3);
    eventually("the node to find its name", || nodes.at(survivor).status().waiting_for).await;
    assert!(matches!(nodes.at(3).recover().await, Err(Error::Refused(_))));
    nodes.at(survivor).recover().await.unwrap();
    nodes.written.truncate(10);
    nodes.write(3).await;
    nodes.start(leader);
    nodes.start(second);
    nodes.agree().await;
    assert_eq!(nodes.at(leader).status().role, Role::Replica);
    assert_ne!(nodes.at(leader).incarnation(), incarnation);
}

/// Node 0 was the only voter, and is in everyone's `--peers`. It is gone, and node 1 has taken its place.
async fn with_stale_peers() -> Nodes {
    let mut nodes = Nodes::started(1, 2).await;
    nodes.write(5).await;
    nodes.agree().await;
    nodes.shut_down(2).await;
    nodes.at(1).replace_voter(&nodes.nodes[0].name, &nodes.nodes[1].name).await.unwrap();
    nodes.shut_down(0).await;
    // It would otherwise go on calling the replica.
    nodes.shut_down(1).await;
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_peers_are_all_gone_finds_the_voters_in_the_record() {
    for is_emptied in [false, true] {
        let mut nodes = with_stale_peers().await;
        if is_emptied {
            nodes.wipe(2);
        }
        nodes.start(1);
        nodes.start(2);
        nodes.agree().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_voters_that_only_the_record_names_start_afresh() {
    let mut nodes = with_stale_peers().await;
    nodes.wipe(1);
    nodes.written.clear();
    nodes.start(1);
    nodes.write(3).await;
    nodes.agree().await;
}
