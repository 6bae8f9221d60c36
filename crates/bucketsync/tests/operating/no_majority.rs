//! `serve_stale_seconds`: what a read replica serves while its only voter is away.

use std::time::{Duration, Instant};

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};

use crate::support::*;

async fn start_with(seconds: u64) -> (Cluster, Postgres) {
    let postgres = postgres();
    let builder =
        builder(&postgres, 1).replicas(1).configure(|it| it["serve_stale_seconds"] = seconds.into());
    (builder.start().await.unwrap(), postgres)
}

async fn wait_stale(node: &Node) {
    let left = async || node.metric("bucketsync_serve_stale_left_seconds").await.ok();
    wait_for("the node to serve without a majority", left).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn only_tablets_that_have_seen_nothing_later_get_the_last_checkpoint() {
    let (cluster, postgres) = start_with(600).await;
    let (voter, replica) = (cluster.node(0), cluster.node(1));
    let [mut fresh, mut behind, mut unmarked, mut connected] = [(); 4].map(|()| Device::new(&cluster));
    behind.sync(replica, &postgres).await;
    unmarked.sync(replica, &postgres).await;
    unmarked.tablet.drop_bookmarks();
    postgres.sql("UPDATE jobs SET title = 'later' WHERE id < 9; DELETE FROM jobs WHERE id = 10").unwrap();
    let _stream = connected.sync(replica, &postgres).await;

    voter.kill();
    wait_stale(replica).await;
    assert!(replica.is_ready().await);
    assert_eq!(replica.metric("bucketsync_tablets").await.unwrap(), 1.0);
    assert_has(&replica.status().await.unwrap()["problems"].to_string(), "it has lost the majority");
    fresh.sync(replica, &postgres).await;
    behind.sync(replica, &postgres).await;
    assert!(unmarked.connect(&replica.url()).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stops_when_the_time_is_up_and_goes_on_with_the_majority() {
    let limit = Duration::from_secs(15);
    let (cluster, postgres) = start_with(limit.as_secs()).await;
    let (voter, replica, mut device) = (cluster.node(0), cluster.node(1), Device::new(&cluster));
    let mut stream = device.sync(replica, &postgres).await;
    let lost = Instant::now();
    voter.kill();
    while device.complete(&mut stream).await.is_some() {}
    assert!(lost.elapsed() > limit / 2, "the stream ended after {:?}", lost.elapsed());
    assert!(!replica.is_ready().await);
    assert!(device.connect(&replica.url()).await.is_none());

    postgres.sql("DELETE FROM jobs WHERE id < 9").unwrap();
    voter.start().unwrap();
    cluster.wait_ready().await.unwrap();
    device.sync(replica, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_without_a_majority_serves_nobody() {
    let (cluster, _postgres) = start_with(600).await;
    let replica = cluster.node(1);
    cluster.node(0).kill();
    wait_stale(replica).await;
    replica.restart().unwrap();
    wait_for("the node to answer", async || replica.status().await.ok()).await.unwrap();
    assert!(Device::new(&cluster).connect(&replica.url()).await.is_none());
}
