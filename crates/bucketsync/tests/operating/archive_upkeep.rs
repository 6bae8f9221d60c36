//! A sound archive stays sound, and what is said of it is true.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use bucketsync_testkit::{Node, await_archive, wait_for};

use crate::archive::{Bucket, await_marker, await_problem};
use crate::cold_starts::start_again;
use crate::support::*;

const RESET: [&str; 3] = ["archive", "reset", "--yes"];

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_on_the_leaders_disk_does_not_reach_the_archive() {
    for part in ["store/current/run-", "index/"] {
        let bucket = Bucket::folder();
        let (cluster, _postgres) = bucket.start(1).await;
        let node = cluster.node(0);
        node.admin(&["compact"]).await.unwrap();
        node.admin(&RESET).await.unwrap();
        let files = node.data_files().into_iter().map(|(path, bytes)| (bytes, node.data_dir().join(path)));
        let (bytes, path) = files.filter(|(_, path)| path.to_str().unwrap().contains(part)).max().unwrap();
        let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
        file.read_exact_at(&mut byte, bytes / 2).unwrap();
        file.write_all_at(&[byte[0] ^ 1], bytes / 2).unwrap();
        // It fails, unless a merge has just replaced that file.
        _ = node.admin(&RESET).await;
        node.kill();
        bucket.assert_sound(&cluster);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_replaces_an_image_whose_list_is_missing() {
    let bucket = Bucket::folder();
    let (cluster, _postgres) = bucket.start(3).await;
    let first = bucket.objects("log").remove(0).0;
    bucket.objects("data").iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    cluster.leader().await.unwrap().kill();
    wait_for("a new image", async || (!first.exists()).then_some(())).await.unwrap();
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_claims_no_lag_for_an_archive_that_it_has_not_reached() {
    let bucket = Bucket::folder();
    let (cluster, _postgres) = bucket.start(3).await;
    bucket.set_away(true);
    cluster.leader().await.unwrap().kill();
    let leader = cluster.leader().await.unwrap();
    await_problem(leader, "may be far behind").await;
    assert!(leader.metric("bucketsync_archive_lag_seconds").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reset_that_has_failed_does_not_run_later() {
    let (bucket, other) = (Bucket::folder(), postgres());
    drop(bucket.start(1).await);
    let cluster = bucket.builder(&other, 1).start().await.unwrap();
    let (node, objects) = (cluster.node(0), bucket.objects("log"));
    await_problem(node, "another cluster").await;
    bucket.set_away(true);
    assert_has(&format!("{:#}", node.admin(&RESET).await.unwrap_err()), "was not replaced");
    bucket.set_away(false);
    await_problem(node, "another cluster").await;
    assert!(bucket.objects("log") == objects);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_image_of_a_restore_is_kept_while_a_voter_is_silent() {
    let bucket = Bucket::folder();
    let (cluster, _postgres) = bucket.start(3).await;
    cluster.nodes().iter().for_each(Node::kill);
    cluster.nodes().iter().try_for_each(Node::wipe).unwrap();
    let image = bucket.objects("data");
    let is_kept = || image.iter().all(|(path, _)| path.exists());
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();
    await_marker(&cluster).await;
    let leader = cluster.leader().await.unwrap();
    let silent = cluster.nodes().iter().find(|it| it.data_dir() != leader.data_dir()).unwrap();
    silent.pause_and_wait().unwrap();
    assert_has(&format!("{:#}", leader.admin(&RESET).await.unwrap_err()), "may still be restoring");
    assert!(is_kept());
    silent.resume().unwrap();
    leader.admin(&RESET).await.unwrap();
    assert!(!is_kept());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_says_that_an_absent_archive_lacks_it() {
    let bucket = Bucket::folder();
    let (cluster, _postgres) = bucket.start(1).await;
    let node = cluster.node(0);
    unmount(&bucket, node, &bucket.path("no-folder")).await;
    let output = node.admin_output(&["devices", "revoke", "--user", "ada"]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_has(&String::from_utf8_lossy(&output.stderr), "the archive does not have this order yet");
}

/// By way of a failure, so that no write is under way.
async fn unmount(bucket: &Bucket, node: &Node, mount_point: &std::path::Path) {
    bucket.set_away(true);
    wait_for("a failure", async || node.log().contains("cannot write the archive").then_some(()))
        .await
        .unwrap();
    bucket.mount(mount_point);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_share_that_is_unmounted_for_a_while_gets_no_gap() {
    let bucket = Bucket::folder();
    let ((cluster, _postgres), mount_point) = (bucket.start(1).await, tempfile::tempdir().unwrap());
    let newest = || bucket.objects("log").pop().map(|(path, _)| path);
    unmount(&bucket, cluster.node(0), mount_point.path()).await;
    await_problem(cluster.node(0), "mount its share").await;
    let before = newest();
    bucket.set_away(false);
    wait_for("the next segment", async || (newest() != before).then_some(())).await.unwrap();
    cluster.node(0).kill();
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_fails_while_the_share_is_unmounted_and_leaves_nothing_under_the_mount_point() {
    let bucket = Bucket::folder();
    let ((cluster, _postgres), mount_point) = (bucket.start(1).await, tempfile::tempdir().unwrap());
    let node = cluster.node(0);
    unmount(&bucket, cluster.node(0), mount_point.path()).await;
    assert_has(&refused(node, &["erase"]).await, "link: NOT erased");
    assert!(!mount_point.path().join("data").exists());

    // The operator says that the folder was emptied on purpose.
    node.admin(&RESET).await.unwrap();
    node.admin(&["erase"]).await.unwrap();
    bucket.assert_sound(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_voters_that_lack_the_mount_write_nothing_under_it() {
    let bucket = Bucket::folder();
    let ((cluster, _postgres), mount_point) = (bucket.start(3).await, tempfile::tempdir().unwrap());
    let first = cluster.leader().await.unwrap();
    unmount(&bucket, first, mount_point.path()).await;
    for node in cluster.nodes().iter().filter(|it| it.data_dir() != first.data_dir()).chain([first]) {
        node.kill();
        node.wipe().unwrap();
        node.start().unwrap();
        cluster.wait_ready().await.unwrap();
        let has_heard = async || node.data_dir().join("log/archive").exists().then_some(());
        wait_for("a new voter to hear of the archive", has_heard).await.unwrap();
    }
    let leader = cluster.leader().await.unwrap();
    await_problem(leader, "mount its share").await;
    assert_has(&refused(leader, &["erase"]).await, "link: NOT erased");
    assert!(!mount_point.path().join("data").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_reboot_of_both_sides_the_archive_is_written_again_once_no_other_writer_shows() {
    let bucket = Bucket::folder();
    let (cluster, mut postgres) = bucket.start(1).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    node.kill();
    postgres.stop().unwrap();
    postgres.restart().unwrap();
    start_again(node).await;
    postgres.sql("UPDATE jobs SET title = 'later' WHERE id = 2").unwrap();
    device.sync(node, &postgres).await;
    await_archive(&cluster).await;
    assert_has(&node.log(), "to see that no other cluster writes the archive");

    node.wipe().unwrap();
    start_again(node).await;
    assert_has(&node.log(), "restored from the archive");
    device.sync(node, &postgres).await;
}
