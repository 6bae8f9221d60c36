//! The nodes' disks are lost or restored, and with them what has happened to a source other than the first.

use bucketsync_testkit::{Node, wait_for};
use tempfile::TempDir;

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
