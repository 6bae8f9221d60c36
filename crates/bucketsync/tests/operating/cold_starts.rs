//! What a cold start costs tablets, where it cannot know what came after its disks and Postgres's record.

use bucketsync_client::Transport;
use bucketsync_testkit::{Node, Postgres, wait_for};
use tempfile::TempDir;

use crate::support::*;
use crate::upgrade::copy;

pub async fn start_again(node: &Node) {
    node.start().unwrap();
    node.wait_ready().await.unwrap();
}

/// Leaves the node stopped.
pub async fn back_up(node: &Node) -> TempDir {
    let disk = tempfile::tempdir().unwrap();
    node.stop().await.unwrap();
    copy(&node.data_dir(), disk.path());
    disk
}

pub async fn restore(node: &Node, disk: &TempDir) {
    node.stop().await.unwrap();
    node.wipe().unwrap();
    copy(disk.path(), &node.data_dir());
}

/// How many rows the tablet has ever been sent, once it has caught up.
pub async fn rows_sent(device: &mut Device, node: &Node, postgres: &Postgres) -> u64 {
    device.sync(node, postgres).await;
    device.tablet.counters().puts
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reboot_of_both_sides_costs_no_download() {
    let (cluster, mut postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = rows_sent(&mut device, node, &postgres).await;
    for has_bookmark in [false, true] {
        if !has_bookmark {
            device.tablet.drop_bookmarks();
        }
        node.stop().await.unwrap();
        postgres.stop().unwrap();
        postgres.restart().unwrap();
        start_again(node).await;
        let again = rows_sent(&mut device, node, &postgres).await - before;
        assert!(again == 0, "a reboot cost a download of {again} rows");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_download_resumes_after_a_cold_start_without_the_slot() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let rows = 8000;
    let insert = "INSERT INTO jobs SELECT 400 + n, 'north', repeat(md5(n::text), 20) FROM generate_series";
    postgres.sql(&format!("{insert}(1, {rows}) n")).unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
    let mut connection = device.connect(&node.url()).await.unwrap();
    while device.tablet.counters().puts == 0 {
        let line = connection.next_line().await.unwrap().unwrap();
        device.tablet.receive(Transport::default().format(), line).unwrap();
    }
    assert!(device.tablet.counters().puts < rows, "the download was not cut off");
    drop(connection);

    node.stop().await.unwrap();
    let drop_slot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    wait_for("the slot to be free", async || postgres.sql(drop_slot).ok()).await.unwrap();
    start_again(node).await;
    let sent = rows_sent(&mut device, node, &postgres).await;
    assert!(sent == rows + ADAS_JOBS, "the download started over, and took {sent} rows");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an untouched bucket was downloaded again")]
async fn known_issue_a_lost_checkpoint_resets_buckets_that_it_did_not_touch() {
    let (cluster, postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = rows_sent(&mut device, node, &postgres).await;
    let disk = back_up(node).await;
    start_again(node).await;
    postgres.sql("INSERT INTO jobs VALUES (401, 'south', 'not for Ada')").unwrap();
    assert_eq!(rows_sent(&mut device, node, &postgres).await, before);

    restore(node, &disk).await;
    start_again(node).await;
    let again = rows_sent(&mut device, node, &postgres).await - before;
    assert!(again == 0, "known issue: an untouched bucket was downloaded again: {again} rows");
}

/// Makes the record say that it was written in this run of Postgres, as a snapshot of its memory would.
pub fn hide_restart(postgres: &Postgres) {
    let started = "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";
    let edit = format!(
        r#"CREATE TEMP TABLE edited AS SELECT oid AS id, convert_to(regexp_replace(convert_from(lo_get(oid), 'UTF8'),
               '"server_started_us":\d+', '"server_started_us":' || {started}), 'UTF8') AS bytes FROM pg_largeobject_metadata;
           SELECT lo_put(id, 0, bytes) FROM edited"#
    );
    postgres.sql(&edit).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_leaves_no_trace_takes_the_lost_rows_off_a_tablet() {
    let (cluster, mut postgres) = start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let disk = back_up(node).await;
    let mut snapshot = postgres.snapshot().unwrap();
    start_again(node).await;
    postgres.sql("INSERT INTO jobs SELECT n, 'north', 'lost' FROM generate_series(401, 900) n").unwrap();
    device.sync(node, &postgres).await;

    restore(node, &disk).await;
    snapshot.take_address_of(postgres).unwrap();
    hide_restart(&snapshot);
    start_again(node).await;
    snapshot.sql("INSERT INTO jobs SELECT n, 'north', 'new' FROM generate_series(1001, 3000) n").unwrap();
    Device::new(&cluster).sync(node, &snapshot).await;
    device.sync(node, &snapshot).await;
    let counters = device.tablet.counters();
    assert_eq!((counters.mismatches, counters.regressions, counters.resets), (0, 0, 1));
}
