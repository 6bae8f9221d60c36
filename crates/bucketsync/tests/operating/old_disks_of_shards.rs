//! The nodes' disks are lost or restored, and with them what has happened to a source other than the first.

use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use tempfile::TempDir;

use crate::cold_starts::start_again;
use crate::sharding::*;
use crate::upgrade::copy;

async fn back_up(node: &Node) -> TempDir {
    let disk = tempfile::tempdir().unwrap();
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    disk
}

/// Leaves the node stopped.
fn restore(node: &Node, disk: Option<&TempDir>) {
    node.wipe().unwrap();
    disk.inspect(|it| copy(it.path(), &node.data_dir()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_has_lost_an_added_shard_waits_until_it_is_listed_or_removed() {
    let (directory, s1, s2) = (directory(), shard(1), shard(3));
    let connections = vec![connection("directory", &directory, None), connection("s1", &s1, None)];
    let cluster = start(1, RULES, &directory, connections).await;
    let node = cluster.node(0);
    let (disk, old_file) = (back_up(node).await, std::fs::read(cluster.config_path()).unwrap());
    let list_s2 = async || {
        restart_with(&cluster, |it| it.push(connection("s2", &s2, None))).await;
        Watcher::new(&cluster, "ada").reach(node, ALL_OLD).await;
    };
    for disk in [Some(&disk), None] {
        list_s2().await;
        restore(node, disk);
        std::fs::write(cluster.config_path(), &old_file).unwrap();
        node.start().unwrap();
        await_report(node, "source `s2` has been added, and these nodes have lost it").await;
        assert!(!node.is_ready().await);
    }
    node.admin(&["sources", "remove", "s2", "--yes"]).await.unwrap();
    Watcher::new(&cluster, "ada").reach(node, &ALL_OLD[..2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_shard_stays_removed_through_a_loss_of_the_disks() {
    let (cluster, _sources) = fleet(1).await;
    let node = cluster.node(0);
    Watcher::new(&cluster, "ada").reach(node, ALL_OLD).await;
    let disk = back_up(node).await;
    wait_for("the removal", async || node.admin(&["sources", "remove", "s2", "--yes"]).await.ok())
        .await
        .unwrap();
    for disk in [Some(&disk), None] {
        restore(node, disk);
        node.start().unwrap();
        let mut ada = Watcher::new(&cluster, "ada");
        ada.reach(node, &ALL_OLD[..2]).await;
        await_report(node, "it has been removed").await;
        assert!(ada.shown.iter().all(|it| it.len() == 2), "{:?}", ada.shown);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_does_not_follow_a_shards_old_primary_while_the_new_one_is_down() {
    let (directory, mut old) = (directory(), shard(1));
    let (mut new, mut s1) = (old.standby().unwrap(), connection("s1", &old, None));
    let hosts = format!("{},{}", old.address(), new.address());
    s1["uri"] = old.url().replace(&old.address().to_string(), &hosts).into();
    let cluster = start(1, RULES, &directory, vec![connection("directory", &directory, None), s1]).await;
    let (node, edited) = (cluster.node(0), [(1, "new"), (2, "new")]);
    let disk = back_up(node).await;
    old.stop().unwrap();
    new.promote().unwrap();
    new.sql("UPDATE jobs SET title = 'new'").unwrap();
    Watcher::new(&cluster, "ada").reach(node, &edited).await;
    node.kill();
    old.restart().unwrap();
    // New grants would wait beside two hosts that take writes.
    old.sql("ALTER SYSTEM SET default_transaction_read_only = on; SELECT pg_reload_conf()").unwrap();
    for disk in [Some(&disk), None] {
        restore(node, disk);
        new.stop().unwrap();
        node.start().unwrap();
        await_report(node, &format!("if {} had taken over", new.address())).await;
        assert!(!node.is_ready().await);
        new.restart().unwrap();
        Watcher::new(&cluster, "ada").reach(node, &edited).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_deploy_can_be_made_again_although_a_removed_shard_is_no_longer_listed() {
    let (cluster, _sources) = fleet(1).await;
    let (node, edited) = (cluster.node(0), format!("{RULES}# edited\n"));
    let disk = back_up(node).await;
    wait_for("the removal", async || node.admin(&["sources", "remove", "s2", "--yes"]).await.ok())
        .await
        .unwrap();
    node.deploy(&edited).await.unwrap();
    restart_with(&cluster, |it| _ = it.pop()).await;
    restore(node, Some(&disk));
    node.start().unwrap();
    await_report(node, "sync config 2 was deployed").await;
    node.deploy(&edited).await.unwrap();
    Watcher::new(&cluster, "ada").reach(node, &ALL_OLD[..2]).await;
}

/// Leaves the node stopped, with a log that has this shard as away.
async fn stop_without(cluster: &Cluster, shard: &mut Postgres) {
    Watcher::new(cluster, "ada").reach(cluster.node(0), ALL_OLD).await;
    shard.crash().unwrap();
    let is_away = async || cluster.node(0).log().contains("a source is away").then_some(());
    wait_for("an absence", is_away).await.unwrap();
    cluster.node(0).stop().await.unwrap();
}

/// The nodes find what they would find in the next test.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the start waits for the shard")]
async fn known_issue_a_restart_of_the_directory_makes_a_start_wait_for_a_shard_that_was_down() {
    let (cluster, [mut directory, _s1, mut s2]) = fleet(1).await;
    let node = cluster.node(0);
    stop_without(&cluster, &mut s2).await;
    start_again(node).await;

    node.stop().await.unwrap();
    directory.stop().unwrap();
    directory.restart().unwrap();
    node.start().unwrap();
    let is_served = tokio::time::timeout(Duration::from_secs(10), node.wait_ready()).await.is_ok();
    s2.restart().unwrap();
    Watcher::new(&cluster, "ada").reach(node, ALL_OLD).await;
    assert!(is_served, "known issue: the start waits for the shard");
}

#[tokio::test(flavor = "multi_thread")]
async fn images_of_the_directory_and_the_node_take_back_no_commit_of_a_shard_that_is_down() {
    let (cluster, [mut directory, _s1, mut s2]) = fleet(1).await;
    let (node, edited) = (cluster.node(0), [(1, "old"), (2, "old"), (3, "new"), (4, "new")]);
    stop_without(&cluster, &mut s2).await;
    let (disk, mut image) = (tempfile::tempdir().unwrap(), directory.snapshot().unwrap());
    copy(&node.data_dir(), disk.path());
    s2.restart().unwrap();
    s2.sql("UPDATE jobs SET title = 'new'").unwrap();
    node.start().unwrap();
    Watcher::new(&cluster, "ada").reach(node, &edited).await;

    restore(node, Some(&disk));
    s2.crash().unwrap();
    image.take_address_of(directory).unwrap();
    node.start().unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(10), node.wait_ready()).await.is_err());
    s2.restart().unwrap();
    let mut ada = Watcher::new(&cluster, "ada");
    ada.reach(node, &edited).await;
    assert_eq!(ada.shown.len(), 1, "{:?}", ada.shown);
}
