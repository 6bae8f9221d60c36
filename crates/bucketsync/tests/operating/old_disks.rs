//! The nodes' disks are lost or restored, and only the source's record knows what came later.

use bucketsync_testkit::{Cluster, Node, Postgres, await_archive, wait_for};
use tempfile::TempDir;

use crate::support::*;
use crate::upgrade::copy;

const RECORDS: &str = "SELECT md5(lo_get(oid)) FROM pg_largeobject_metadata ORDER BY oid";

/// A cluster that has followed a failover, the old primary, which runs again, the new one, and a disk from before.
async fn failed_over(missed_starts: usize) -> (Cluster, [Postgres; 2], TempDir) {
    let mut old = postgres();
    let mut new = old.standby().unwrap();
    let hosts = format!("{},{}", old.address(), new.address());
    let uri = old.url().replace(&old.address().to_string(), &hosts);
    let cluster = builder(&old, 1).configure(|it| it["replication"]["connections"][0]["uri"] = uri.into());
    let cluster = cluster.start().await.unwrap();
    let (node, disk) = (cluster.node(0), tempfile::tempdir().unwrap());
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    // The standby misses the writes of the record that these starts make.
    wait_for("the standby", async || new.sql(RECORDS).ok().filter(|it| *it == old.sql(RECORDS).unwrap()))
        .await
        .unwrap();
    new.stop().unwrap();
    for _ in 0..missed_starts {
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        node.kill();
    }
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    old.stop().unwrap();
    new.restart().unwrap();
    new.promote().unwrap();
    new.sql("DELETE FROM jobs WHERE id > 10").unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &new).await;
    old.restart().unwrap();
    (cluster, [old, new], disk)
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the old primary's rows are served")]
async fn known_issue_empty_disks_follow_an_old_primary_while_the_new_one_is_down() {
    let (cluster, [old, mut new], _) = failed_over(0).await;
    let node = cluster.node(0);
    node.wipe().unwrap();
    new.stop().unwrap();
    node.start().unwrap();
    if node.wait_ready().await.is_ok() {
        Device::new(&cluster).sync(node, &old).await;
        panic!("known issue: the old primary's rows are served");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_passes_over_an_old_primary_that_is_listed_first() {
    let (cluster, [_old, new], disk) = failed_over(0).await;
    let node = cluster.node(0);
    for is_restored in [true, false, false] {
        node.wipe().unwrap();
        if is_restored {
            copy(disk.path(), &node.data_dir());
        }
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        Device::new(&cluster).sync(node, &new).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_gets_past_a_first_host_that_is_silent() {
    let (cluster, [mut old, new], _) = failed_over(0).await;
    old.freeze().unwrap();
    cluster.node(0).restart().unwrap();
    let ready = cluster.node(0).wait_ready().await;
    old.thaw().unwrap();
    ready.unwrap();
    Device::new(&cluster).sync(cluster.node(0), &new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_does_not_return_to_a_promoted_standby_that_was_given_up() {
    let (cluster, [old, mut new], _) = failed_over(0).await;
    let node = cluster.node(0);
    new.stop().unwrap();
    wait_for("a refusal", async || node.admin(&["adopt", "--yes"]).await.ok()).await.unwrap();
    wait_for("the comparison", async || node.admin(&["verify"]).await.ok()).await.unwrap();
    Device::new(&cluster).sync(node, &old).await;
    new.restart().unwrap();
    for _ in 0..2 {
        node.wipe().unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        Device::new(&cluster).sync(node, &old).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_stays_with_the_new_primary_although_the_old_ones_record_was_written_more_often() {
    let (cluster, [_old, new], _) = failed_over(6).await;
    cluster.node(0).restart().unwrap();
    cluster.node(0).wait_ready().await.unwrap();
    Device::new(&cluster).sync(cluster.node(0), &new).await;
}

/// Whether the file that the node offered at its nth start began a deploy.
async fn is_deployed(node: &Node, start: usize) -> bool {
    let answer = async || {
        let log = node.log();
        Some(
            log.lines()
                .filter(|it| it.contains("has seen this node's sync config"))
                .nth(start)?
                .contains("true"),
        )
    };
    wait_for("the answer to its offer", answer).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_nodes_file_does_not_undo_a_rollback() {
    let postgres = postgres();
    let cluster = builder(&postgres, 1).replicas(1).start().await.unwrap();
    let (voter, replica) = (cluster.node(0), cluster.node(1));
    let disks = [replica, voter].map(|node| (node, tempfile::tempdir().unwrap()));
    for (node, disk) in &disks {
        is_deployed(node, 0).await;
        node.stop().await.unwrap();
        copy(&node.data_dir(), disk.path());
    }
    let start_with_an_edited_replica = async |start| {
        for (node, file) in [(voter, RULES), (replica, &rules_with_notices())] {
            std::fs::write(cluster.sync_config_path(), file).unwrap();
            node.start().unwrap();
            node.wait_ready().await.unwrap();
        }
        is_deployed(replica, start).await
    };
    assert!(start_with_an_edited_replica(1).await);
    let is_wide = async || voter.admin(&["config"]).await.unwrap().contains("notices");
    wait_for("the edit", async || is_wide().await.then_some(())).await.unwrap();
    voter.admin(&["rollback"]).await.unwrap();

    for (node, disk) in &disks {
        node.wipe().unwrap();
        copy(disk.path(), &node.data_dir());
    }
    assert!(!start_with_an_edited_replica(2).await && !is_wide().await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn known_issue_an_archive_that_missed_a_deploy_vouches_for_a_restore() {
    let (lost, [archive, stale]) = (postgres(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let url = format!("file://{}", archive.path().display());
    let cluster = builder(&lost, 1).configure(|it| it["archive"]["url"] = url.into()).start().await.unwrap();
    let node = cluster.node(0);
    await_archive(&cluster).await;
    node.stop().await.unwrap();
    copy(archive.path(), stale.path());
    let mut restored = lost.base_backup().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    node.deploy(&RULES.replace("SELECT * FROM jobs", "SELECT id FROM jobs")).await.unwrap();

    node.wipe().unwrap();
    std::fs::remove_dir_all(archive.path()).unwrap();
    std::fs::rename(stale.path(), archive.path()).unwrap();
    restored.take_address_of(lost).unwrap();
    node.start().unwrap();
    assert!(node.wait_ready().await.is_err(), "known issue: the earlier config is served");
}
