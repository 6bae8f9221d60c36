//! The nodes' disks are lost or restored, and only the source's record knows what came later.

use bucketsync_testkit::{Cluster, Node, Postgres, await_archive, wait_for};
use tempfile::TempDir;

use crate::both_restored::{await_refusal, await_request_for_a_deploy};
use crate::mongodb::offline;
use crate::support::*;
use crate::upgrade::copy;

const RECORDS: &str = "SELECT md5(lo_get(oid)) FROM pg_largeobject_metadata ORDER BY oid";

/// Until the record says that the latest cold start has committed something.
async fn await_marks(postgres: &Postgres) {
    let marked = r#"SELECT (owner -> 'marks' -> 'committed' -> 0) = (owner -> 'generation')
        FROM pg_largeobject_metadata, substring(convert_from(lo_get(oid), 'UTF8'), '\{[^\n]*') line,
             jsonb_extract_path(line::jsonb, 'owner') owner"#;
    wait_for("the marks", async || (postgres.sql(marked).unwrap() == "t").then_some(())).await.unwrap();
}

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
    // A start waits for every host that is listed.
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    let list = |listed: &str| std::fs::write(cluster.config_path(), config.replace(&hosts, listed)).unwrap();
    list(&old.address().to_string());
    for _ in 0..missed_starts {
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        await_marks(&old).await;
        node.kill();
    }
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    old.stop().unwrap();
    new.restart().unwrap();
    new.promote().unwrap();
    new.sql("DELETE FROM jobs WHERE id > 10").unwrap();
    list(&new.address().to_string());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &new).await;
    old.restart().unwrap();
    list(&hosts);
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    (cluster, [old, new], disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_or_old_disks_do_not_follow_an_old_primary_while_the_new_one_is_down() {
    let (cluster, [_old, mut new], disk) = failed_over(1).await;
    let node = cluster.node(0);
    for is_restored in [true, false] {
        node.wipe().unwrap();
        if is_restored {
            copy(disk.path(), &node.data_dir());
        }
        new.stop().unwrap();
        node.start().unwrap();
        await_refusal(node, &format!("if {} had taken over", new.address())).await;
        new.restart().unwrap();
        node.wait_ready().await.unwrap();
        Device::new(&cluster).sync(node, &new).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_go_on_once_a_dead_host_is_no_longer_listed() {
    let (cluster, [mut old, new], _) = failed_over(0).await;
    let node = cluster.node(0);
    node.wipe().unwrap();
    old.stop().unwrap();
    node.start().unwrap();
    await_refusal(node, "take it out of `uri`").await;
    let config = std::fs::read_to_string(cluster.config_path()).unwrap();
    std::fs::write(cluster.config_path(), config.replace(&format!("{},", old.address()), "")).unwrap();
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_from_the_moment_of_a_failover_do_not_follow_the_old_primary() {
    let (cluster, [_old, mut new], disk) = failed_over(0).await;
    let node = cluster.node(0);
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    new.stop().unwrap();
    node.start().unwrap();
    await_refusal(node, &format!("if {} had taken over", new.address())).await;
    new.restart().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_start_does_not_take_an_old_primary_that_no_cluster_has_read() {
    let mut old = postgres();
    let mut new = old.standby().unwrap();
    let hosts = format!("{},{}", old.address(), new.address());
    old.stop().unwrap();
    new.promote().unwrap();
    new.sql("DELETE FROM jobs WHERE id > 10").unwrap();
    let cluster = builder(&new, 1).start().await.unwrap();
    let (node, config) = (cluster.node(0), std::fs::read_to_string(cluster.config_path()).unwrap());
    std::fs::write(cluster.config_path(), config.replace(&new.address().to_string(), &hosts)).unwrap();

    node.wipe().unwrap();
    new.stop().unwrap();
    old.restart().unwrap();
    node.start().unwrap();
    await_refusal(node, &format!("if {} had taken over", new.address())).await;
    new.restart().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_voters_pass_over_an_old_primary_that_names_a_former_voter() {
    let mut old = postgres();
    let new = old.standby().unwrap();
    let hosts = format!("{},{}", old.address(), new.address());
    let uri = old.url().replace(&old.address().to_string(), &hosts);
    let [former, present] = [(); 2].map(|()| {
        let uri = uri.clone();
        builder(&old, 3).configure(|it| it["replication"]["connections"][0]["uri"] = uri.into())
    });
    let (former, present) = (former.start().await.unwrap(), present.build().unwrap());
    former.nodes().iter().for_each(Node::kill);
    old.stop().unwrap();
    new.promote().unwrap();
    new.sql("DELETE FROM jobs WHERE id > 10").unwrap();
    assert!(offline(&present, &["teardown", "--yes"]).status.success());
    let config = std::fs::read_to_string(present.config_path()).unwrap();
    std::fs::write(present.config_path(), config.replace(&format!("{},", old.address()), "")).unwrap();
    present.nodes().iter().try_for_each(Node::start).unwrap();
    present.wait_ready().await.unwrap();

    present.nodes().iter().try_for_each(Node::wipe).unwrap();
    std::fs::write(present.config_path(), config).unwrap();
    old.restart().unwrap();
    present.nodes().iter().try_for_each(Node::start).unwrap();
    present.wait_ready().await.unwrap();
    Device::new(&present).sync(present.node(0), &new).await;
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
async fn a_cold_start_names_a_first_host_that_is_silent_and_goes_on_when_that_answers() {
    let (cluster, [mut old, new], _) = failed_over(0).await;
    old.freeze().unwrap();
    cluster.node(0).restart().unwrap();
    await_refusal(cluster.node(0), &format!("if {} had taken over", old.address())).await;
    old.thaw().unwrap();
    cluster.node(0).wait_ready().await.unwrap();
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

/// What has been kept from before a deploy.
enum Kept {
    Archive,
    Postgres,
    Disk,
}

/// Keeps these, each from a later start of the cluster than the last, and goes back to them after a deploy.
async fn assert_restore_beside_a_stale_archive_waits(starts: &[&[Kept]]) {
    let (lost, [archive, stale, disk]) = (postgres(), [(); 3].map(|()| tempfile::tempdir().unwrap()));
    let url = format!("file://{}", archive.path().display());
    let cluster = builder(&lost, 1).configure(|it| it["archive"]["url"] = url.into()).start().await.unwrap();
    let (node, mut restored) = (cluster.node(0), None);
    for &kept in starts {
        await_archive(&cluster).await;
        node.stop().await.unwrap();
        for part in kept {
            match part {
                Kept::Archive => copy(archive.path(), stale.path()),
                Kept::Postgres => restored = Some(lost.base_backup().unwrap()),
                Kept::Disk => copy(&node.data_dir(), disk.path()),
            }
        }
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
    node.deploy(&rules_with_notices()).await.unwrap();

    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    std::fs::remove_dir_all(archive.path()).unwrap();
    std::fs::rename(stale.path(), archive.path()).unwrap();
    let mut restored = restored.unwrap();
    restored.take_address_of(lost).unwrap();
    node.start().unwrap();
    await_request_for_a_deploy(node).await;
    node.deploy(&rules_with_notices()).await.unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &restored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_no_later_than_a_restored_postgres_does_not_vouch_for_it() {
    assert_restore_beside_a_stale_archive_waits(&[&[Kept::Archive, Kept::Postgres]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_older_than_restored_disks_does_not_vouch_for_them() {
    assert_restore_beside_a_stale_archive_waits(&[&[Kept::Postgres], &[Kept::Archive], &[Kept::Disk]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_missed_a_deploy_does_not_vouch_for_earlier_backups() {
    assert_restore_beside_a_stale_archive_waits(&[&[Kept::Postgres], &[Kept::Archive]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_clusters_disk_is_not_recovered_beside_a_voter_of_the_present_one() {
    let ((cluster, postgres), disk) = (start(3).await, tempfile::tempdir().unwrap());
    let (restored, survivor) = (cluster.node(0), cluster.node(1));
    restored.stop().await.unwrap();
    copy(&restored.data_dir(), disk.path());
    cluster.nodes().iter().try_for_each(Node::wipe).unwrap();
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();

    cluster.nodes().iter().for_each(Node::kill);
    restored.wipe().unwrap();
    copy(disk.path(), &restored.data_dir());
    [survivor, restored].into_iter().try_for_each(Node::start).unwrap();
    await_refusal(restored, "hold data from different clusters").await;
    let refusal = refused(restored, &["voters", "recover"]).await;
    assert_has(&refusal, &format!("{} holds the cluster that owns", survivor.peer_address()));
    survivor.admin(&["voters", "recover"]).await.unwrap();
    survivor.wait_ready().await.unwrap();
    Device::new(&cluster).sync(survivor, &postgres).await;
}
