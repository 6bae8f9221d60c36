//! Two deployments that share a secret, and settings or addresses that lead from one to the other.

use bucketsync_cluster::{Error, Role};
use bytes::Bytes;
use futures::FutureExt;

use crate::harness::*;

/// Ours has three voters and a replica. Theirs has a replica that has yet to start, and the later cold start.
async fn deployments() -> (Nodes, Nodes) {
    let mut ours = Nodes::started(3, 1).await;
    ours.write(10).await;
    ours.agree().await;
    let mut theirs = Nodes::new(1, 1);
    theirs.start(0);
    theirs.write(30).await;
    theirs.shut_down(0).await;
    theirs.start(0);
    theirs.agree().await;
    (ours, theirs)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_at_a_dead_voters_address_leads_nobody_away() {
    let (mut ours, mut theirs) = deployments().await;
    ours.kill(0).await;
    theirs.peering(1).listen = ours.peering(0).listen;
    theirs.start(1);
    theirs.agree().await;
    theirs.at(1).set_handler(std::sync::Arc::new(|body| async { body }.boxed()));

    for is_emptied in [false, true] {
        for at in [1, 3] {
            ours.kill(at).await;
            if is_emptied {
                ours.wipe(at);
            }
            ours.start(at);
        }
        if is_emptied {
            // The stranger does not pass for the dead voter, which may hold what the emptied one has lost.
            ours.waiting_for(2, "voters recover").await;
            ours.at(2).recover().await.unwrap();
        }
        ours.agree().await;
        ours.write(5).await;
        ours.agree().await;
    }
    let answer = ours.at(2).ask(&ours.nodes[0].name, Bytes::new()).await;
    assert!(matches!(&answer, Err(Error::Unavailable(why)) if why.contains("another cluster")), "{answer:?}");
    theirs.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_voters_wrong_source_does_not_give_the_cluster_away_at_a_cold_start() {
    let (mut ours, theirs) = deployments().await;
    for at in 0..4 {
        ours.shut_down(at).await;
    }
    ours.nodes[0].options.witness = theirs.witness.clone();
    ours.start(0);
    ours.waiting_for(0, "from another cluster").await;
    (1..4).for_each(|at| ours.start(at));
    ours.agree().await;
    theirs.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_the_other_deployments_peers_does_not_follow_it() {
    let (mut ours, mut theirs) = deployments().await;
    for at in [0, 3] {
        ours.shut_down(at).await;
        ours.peering(at).peers = theirs.peering(0).peers.clone();
        ours.start(at);
        ours.agree().await;
    }
    ours.kill(3).await;
    ours.wipe(3);
    ours.start(3);
    ours.waiting_for(3, "to name one cluster").await;
    ours.witness.set_down(true);
    // Longer than a reading of the record lasts.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    assert_eq!(ours.nodes[3].list.entries(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_follows_the_cluster_that_its_emptied_voters_found() {
    let mut nodes = Nodes::started(1, 1).await;
    nodes.write(5).await;
    nodes.agree().await;
    nodes.kill(0).await;
    nodes.wipe(0);
    nodes.written.clear();
    nodes.start(0);
    nodes.write(3).await;
    nodes.agree().await;
    assert_eq!(nodes.at(1).status().role, Role::Replica);
}
