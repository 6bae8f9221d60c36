//! Postgres and the node are restored together. If that is from images of their disks, they cannot tell it from a reboot.

use bucketsync_client::{Event, Transport};
use bucketsync_testkit::{Cluster, Node, Postgres, TokenSigner, wait_for};

use crate::archive::Bucket;
use crate::cold_starts::rows_sent;
use crate::mongodb::offline;
use crate::support::*;
use crate::upgrade::copy;

struct Backup(Postgres, tempfile::TempDir);

/// Both sides start again afterwards.
async fn back_up(cluster: &Cluster, postgres: &mut Postgres) -> Backup {
    let (node, disk) = (cluster.node(0), tempfile::tempdir().unwrap());
    node.stop().await.unwrap();
    let backup = postgres.snapshot().unwrap();
    copy(&node.data_dir(), disk.path());
    postgres.stop().unwrap();
    postgres.restart().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    Backup(backup, disk)
}

async fn restore(node: &Node, lost: Postgres, Backup(mut postgres, disk): Backup) -> Postgres {
    node.stop().await.unwrap();
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    postgres.take_address_of(lost).unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    postgres
}

pub async fn next_checkpoint(device: &mut Device, node: &Node) -> u64 {
    let mut connection = device.connect(&node.url()).await.unwrap();
    loop {
        let line = connection.next_line().await.unwrap().unwrap();
        if let Event::Complete(it) = device.tablet.receive(Transport::default().format(), line).unwrap() {
            return it.checkpoint;
        }
    }
}

/// The user's last checkpoint before the restore and the first one afterwards, if jobs of this crew are lost.
async fn checkpoints_around_restore(user: &str, crew: &str) -> (u64, u64) {
    let (cluster, mut postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::with_token(cluster.token(user)));
    let backup = back_up(&cluster, &mut postgres).await;
    postgres
        .sql(&format!("INSERT INTO jobs SELECT n, '{crew}', 'lost' FROM generate_series(401, 3000) n"))
        .unwrap();
    node.admin(&["verify"]).await.unwrap();
    let before = next_checkpoint(&mut device, node).await;

    let postgres = restore(node, postgres, backup).await;
    let after = next_checkpoint(&mut device, node).await;
    if user == "ada" {
        device.sync(node, &postgres).await;
    }
    (before, after)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablets_checkpoint_does_not_go_back_whether_or_not_the_lost_changes_were_its_own() {
    for crew in ["north", "south"] {
        let (before, after) = checkpoints_around_restore("ada", crew).await;
        assert!(after > before, "{after} came after {before}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_reboot_a_tablet_that_missed_a_deploy_is_served_while_the_source_is_away() {
    let (cluster, mut postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::with_token(cluster.token("ada")));
    back_up(&cluster, &mut postgres).await;
    device.sync(node, &postgres).await;
    let file = cluster.config_path().with_file_name("notices.yaml");
    std::fs::write(&file, "bucket_definitions: {everyone: {data: [SELECT * FROM notices]}}").unwrap();
    node.admin(&["deploy", file.to_str().unwrap()]).await.unwrap();

    postgres.stop().unwrap();
    next_checkpoint(&mut device, node).await;
    assert_eq!((device.titles("jobs").len(), device.titles("notices").len()), (0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checkpoint_of_a_tablet_with_no_rows_does_not_go_back() {
    let (before, after) = checkpoints_around_restore("in no crew", "north").await;
    assert!(after > before, "a checkpoint went back, from {before} to {after}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the deploy was undone")]
async fn known_issue_a_restore_of_both_sides_undoes_a_deploy() {
    let (cluster, mut postgres) = start(1).await;
    let (node, file) = (cluster.node(0), cluster.config_path().with_file_name("narrow.yaml"));
    let backup = back_up(&cluster, &mut postgres).await;
    let narrow = RULES.replace("SELECT * FROM jobs", "SELECT id FROM jobs");
    std::fs::write(&file, &narrow).unwrap();
    node.admin(&["deploy", file.to_str().unwrap()]).await.unwrap();

    let _postgres = restore(node, postgres, backup).await;
    let active = node.admin(&["config"]).await.unwrap();
    assert!(active.trim() == narrow.trim(), "known issue: the deploy was undone");
}

/// Until `status` gives this reason for serving nobody.
pub async fn await_refusal(node: &Node, reason: &str) {
    let says = async || {
        assert!(!node.is_ready().await, "it serves");
        node.status().await.ok()?.to_string().contains(reason).then_some(())
    };
    wait_for(reason, says).await.unwrap();
}

pub async fn await_request_for_a_deploy(node: &Node) {
    await_refusal(node, "seems to have been restored").await;
}

/// What a node starts with.
#[derive(PartialEq)]
enum Disk {
    Restored,
    Empty,
    Kept,
}

/// Deploys a narrower config, and restores the node to before that, beside what `restored` gives in place of Postgres.
async fn assert_restore_waits_for_a_deploy(
    cluster: Cluster,
    lost: Postgres,
    starts: &[Disk],
    restored: impl AsyncFnOnce(&Postgres) -> Postgres,
) {
    let (node, disk) = (cluster.node(0), tempfile::tempdir().unwrap());
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    let mut postgres = restored(&lost).await;
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    let (file, narrow) = (
        cluster.config_path().with_file_name("narrow.yaml"),
        RULES.replace("SELECT * FROM jobs", "SELECT id FROM jobs"),
    );
    std::fs::write(&file, &narrow).unwrap();
    node.admin(&["deploy", file.to_str().unwrap()]).await.unwrap();

    node.kill();
    postgres.take_address_of(lost).unwrap();
    for start in starts {
        node.kill();
        if *start != Disk::Kept {
            node.wipe().unwrap();
        }
        if *start == Disk::Restored {
            copy(disk.path(), &node.data_dir());
        }
        node.start().unwrap();
        await_request_for_a_deploy(node).await;
    }
    node.admin(&["deploy", file.to_str().unwrap()]).await.unwrap();
    node.wait_ready().await.unwrap();
    assert_eq!(node.admin(&["config"]).await.unwrap().trim(), narrow.trim());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_both_sides_from_a_base_backup_undoes_no_deploy() {
    let (cluster, postgres) = start(1).await;
    let starts = [Disk::Restored, Disk::Kept, Disk::Restored, Disk::Empty];
    assert_restore_waits_for_a_deploy(cluster, postgres, &starts, async |it| it.base_backup().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_postgres_beside_empty_disks_undoes_no_deploy() {
    let (cluster, mut postgres) = start(1).await;
    // A teardown asks for no deploy, and does not excuse the loss of a later slot.
    let node = cluster.node(0);
    node.stop().await.unwrap();
    wait_for("a teardown", async || offline(&cluster, &["teardown", "--yes"]).status.success().then_some(()))
        .await
        .unwrap();
    postgres.stop().unwrap();
    postgres.restart().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    let starts = [Disk::Empty, Disk::Kept, Disk::Empty, Disk::Restored];
    assert_restore_waits_for_a_deploy(cluster, postgres, &starts, async |it| it.base_backup().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_of_a_later_cluster_does_not_vouch_for_a_restored_postgres() {
    let bucket = Bucket::folder();
    let ((cluster, mut lost), disk) = (bucket.start(1).await, tempfile::tempdir().unwrap());
    let node = cluster.node(0);
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    let backups = [Disk::Empty, Disk::Restored].map(|start| (start, lost.base_backup().unwrap()));
    wait_for("a teardown", async || offline(&cluster, &["teardown", "--yes"]).status.success().then_some(()))
        .await
        .unwrap();
    node.wipe().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    node.admin(&["archive", "reset", "--yes"]).await.unwrap();

    for (start, mut postgres) in backups {
        node.kill();
        node.wipe().unwrap();
        if start == Disk::Restored {
            copy(disk.path(), &node.data_dir());
        }
        postgres.take_address_of(lost).unwrap();
        node.start().unwrap();
        await_request_for_a_deploy(node).await;
        node.deploy(RULES).await.unwrap();
        node.wait_ready().await.unwrap();
        Device::new(&cluster).sync(node, &postgres).await;
        lost = postgres;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_from_before_a_failover_do_not_hide_a_later_restore_of_postgres() {
    let ((cluster, primary), disk) = (start(1).await, tempfile::tempdir().unwrap());
    let node = cluster.node(0);
    node.kill();
    copy(&node.data_dir(), disk.path());
    let mut lost = primary.standby().unwrap();
    lost.promote().unwrap();
    lost.take_address_of(primary).unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();

    node.kill();
    let mut postgres = lost.base_backup().unwrap();
    postgres.take_address_of(lost).unwrap();
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
    node.start().unwrap();
    await_request_for_a_deploy(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_need_no_operator_after_a_restart_of_postgres_with_or_without_a_teardown() {
    let (cluster, mut postgres) = start(1).await;
    let node = cluster.node(0);
    for is_torn_down in [false, true] {
        if is_torn_down {
            node.admin(&["teardown", "--yes"]).await.unwrap();
        }
        node.wipe().unwrap();
        postgres.stop().unwrap();
        postgres.restart().unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        Device::new(&cluster).sync(node, &postgres).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_both_sides_to_a_point_in_time_undoes_no_deploy() {
    let (cluster, postgres) = start(1).await;
    let recover = async |primary: &Postgres| {
        let target = [("recovery_target_name", "before"), ("recovery_target_action", "promote")];
        let mut copy = primary.standby_with(&target).unwrap();
        primary.sql("SELECT pg_create_restore_point('before'); SELECT pg_switch_wal()").unwrap();
        let has_ended = async || copy.sql("SELECT pg_is_in_recovery()").ok().filter(|it| it == "f");
        wait_for("the recovery", has_ended).await.unwrap();
        copy.stop().unwrap();
        copy
    };
    assert_restore_waits_for_a_deploy(cluster, postgres, &[Disk::Restored, Disk::Kept], recover).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_while_the_node_is_down_needs_no_operator() {
    let (cluster, primary) = start(1).await;
    let node = cluster.node(0);
    node.kill();
    let mut postgres = primary.standby().unwrap();
    postgres.promote().unwrap();
    postgres.take_address_of(primary).unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_under_slow_clocks_outranks_one_that_a_restore_has_forgotten() {
    let (mut lost, scratch, disk) = (postgres(), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let shim = bucketsync_checker::Shim::compile(scratch.path()).unwrap();
    let cluster = shim.preload(builder(&lost, 3)).start().await.unwrap();
    let [a, b, c] = [0, 1, 2].map(|index| cluster.node(index));
    let start = |nodes: &[&Node]| nodes.iter().for_each(|node| node.start().unwrap());
    let kill_all = || cluster.nodes().iter().for_each(Node::kill);
    kill_all();
    copy(&b.data_dir(), disk.path());
    let mut postgres = lost.base_backup().unwrap();
    start(&[a, b]);
    a.wait_ready().await.unwrap();
    kill_all();

    b.wipe().unwrap();
    copy(disk.path(), &b.data_dir());
    lost.stop().unwrap();
    start(&[b, c]);
    [b, c].iter().for_each(|node| shim.shift_clock(node, -3600).unwrap());
    postgres.take_address_of(lost).unwrap();
    let asks =
        async || b.status().await.ok()?.to_string().contains("seems to have been restored").then_some(());
    wait_for("status to ask for a deploy", asks).await.unwrap();
    b.deploy(RULES).await.unwrap();
    b.wait_ready().await.unwrap();
    let mut claims = TokenSigner::claims("ada", std::time::Duration::from_secs(3600));
    claims["iat"] = (claims["iat"].as_u64().unwrap() - 3600).into();
    let mut device = Device::with_token(cluster.signer().sign(&claims));
    let before = rows_sent(&mut device, b, &postgres).await;

    kill_all();
    shim.clear().unwrap();
    start(&[a, b, c]);
    cluster.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, a, &postgres).await, before);
}
