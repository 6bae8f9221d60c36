//! Draining, restarting and repairing nodes.

use std::fs;
use std::path::Path;

use bucketsync_testkit::{Node, wait_for};
use futures::future::join_all;
use tokio_util::sync::CancellationToken;

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_under_load_makes_no_tablet_download_anything_twice() {
    let (cluster, postgres) = start(3).await;
    let mut devices: Vec<_> = (0..30).map(|_| Device::new(&cluster)).collect();
    for device in &mut devices {
        device.sync(cluster.node(0), &postgres).await;
        device.tablet.take_counters();
    }
    let (writer, done, urls) = (Writer::start(&postgres).await, CancellationToken::new(), cluster.urls());
    let follow = async |(nth, device): (usize, &mut Device)| {
        for url in urls.iter().cycle().skip(nth) {
            match device.connect(url).await {
                Some(mut stream) => while device.complete(&mut stream).await.is_some() {},
                None => tokio::time::sleep(std::time::Duration::from_millis(20)).await,
            }
        }
    };
    let roll = async {
        for node in cluster.nodes() {
            assert!(node.stop().await.unwrap().success());
            node.start().unwrap();
            node.wait_ready().await.unwrap();
        }
        done.cancel();
    };
    tokio::join!(roll, done.run_until_cancelled(join_all(devices.iter_mut().enumerate().map(follow))));
    let writes = writer.stop().await;

    for device in &mut devices {
        device.sync(cluster.node(1), &postgres).await;
        let counters = device.tablet.counters();
        assert_eq!((counters.clears, counters.mismatches, counters.regressions), (0, 0, 0));
        assert!((1..=writes).contains(&counters.puts), "{} PUTs for {writes} writes", counters.puts);
    }
    for node in cluster.nodes() {
        assert_eq!(node.metric("bucketsync_peer_copies_total").await.unwrap(), 0.0);
    }
}

#[tokio::test]
async fn a_drained_leader_hands_over_and_lets_its_tablets_go_before_it_exits() {
    let (cluster, postgres) = start(3).await;
    let (leader, mut device) = (cluster.leader().await.unwrap(), Device::new(&cluster));
    let mut stream = device.sync(leader, &postgres).await;
    assert_eq!(json(leader, &["drain"]).await["tablets"], 1);
    while stream.next_line().await.expect("the stream should end cleanly").is_some() {}
    assert!(wait_for("the node to exit", async || leader.exit_status()).await.unwrap().success());
    assert_has(&leader.log(), "handed over the lead");

    postgres.sql("DELETE FROM jobs WHERE id < 20").unwrap();
    device.sync(cluster.leader().await.unwrap(), &postgres).await;
}

async fn restart(node: &Node) {
    node.stop().await.unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
}

async fn wait_for_version(node: &Node, version: f64) {
    let active = async || (node.metric("bucketsync_config_version").await.ok()? == version).then_some(());
    wait_for(&format!("sync config {version}"), active).await.unwrap();
}

#[tokio::test]
async fn an_edited_file_is_deployed_once_and_an_unedited_one_never_undoes_a_deploy() {
    let (cluster, postgres) = start(3).await;
    let mut device = Device::new(&cluster);
    let mut notices = async |node| {
        device.sync(node, &postgres).await;
        device.titles("notices").len()
    };
    let offers = |node: &Node| node.log().matches("the cluster has seen this node's sync config").count();
    let restart_and_offer = async |node| {
        wait_for("the first offer", async || (offers(node) > 0).then_some(())).await.unwrap();
        let before = offers(node);
        restart(node).await;
        wait_for("the offer", async || (offers(node) > before).then_some(())).await.unwrap();
    };

    fs::write(cluster.sync_config_path(), rules_with_notices()).unwrap();
    restart_and_offer(cluster.node(0)).await;
    wait_for_version(cluster.node(2), 2.0).await;
    assert_eq!(notices(cluster.node(2)).await, 3);

    // Node 1 has not been given the edit yet.
    fs::write(cluster.sync_config_path(), RULES).unwrap();
    restart_and_offer(cluster.node(1)).await;
    assert_has(&cluster.node(1).deploy(&rules_with_notices()).await.unwrap(), "2 is active, and is the same");

    // Node 0's file is now older than a deploy, and is so still when its disk is replaced.
    fs::write(cluster.sync_config_path(), rules_with_notices()).unwrap();
    cluster.node(0).deploy(RULES).await.unwrap();
    restart_and_offer(cluster.node(0)).await;
    cluster.node(0).stop().await.unwrap();
    cluster.node(0).wipe().unwrap();
    cluster.node(0).start().unwrap();
    wait_for("the replaced node's offer", async || (offers(cluster.node(0)) == 4).then_some(()))
        .await
        .unwrap();
    cluster.wait_ready().await.unwrap();
    assert_has(&cluster.node(0).deploy(RULES).await.unwrap(), "3 is active, and is the same");
    assert_eq!(notices(cluster.node(0)).await, 0);
}

#[tokio::test]
async fn a_broken_file_stops_the_start_unless_the_config_says_to_keep_serving() {
    let (cluster, postgres) = start(1).await;
    let node = cluster.node(0);
    fs::write(cluster.sync_config_path(), RULES.replace("SELECT *", "SELEKT *")).unwrap();
    node.restart().unwrap();
    assert!(node.wait_ready().await.is_err());
    assert_has(&node.log(), "sync-config.yaml:4:");

    // It compiles, but would take every job off every tablet.
    fs::write(cluster.sync_config_path(), RULES.replace("jobs", "jbos")).unwrap();
    node.restart().unwrap();
    // It is refused, or else held back, depending on whether the source's catalog has been read by then.
    let is_stopped = async || {
        let is_held = node.status().await.ok()?["source"]["deploy"]["error"]
            .as_str()
            .is_some_and(|why| why.contains("jbos"));
        (is_held || node.log().contains("was not deployed: line 4")).then_some(())
    };
    wait_for("the misspelt table to be noticed", is_stopped).await.unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;

    fs::write(cluster.sync_config_path(), "bucket_definitions: [").unwrap();
    let config = fs::read_to_string(cluster.config_path()).unwrap();
    fs::write(cluster.config_path(), config.replace(r#""path""#, r#""exit_on_error": false, "path""#))
        .unwrap();
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
}

/// Inverts the middle half of each file under `dir` whose name has `part` in it.
fn damage(dir: &Path, part: &str) -> usize {
    let damage_entry = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.unwrap().path();
        if path.is_dir() {
            return damage(&path, part);
        } else if !path.file_name().unwrap().to_str().unwrap().contains(part) {
            return 0;
        }
        let bytes = fs::read(&path).unwrap();
        let inverted: Vec<_> = bytes[bytes.len() / 4..bytes.len() * 3 / 4].iter().map(|byte| !byte).collect();
        let file = fs::File::options().write(true).open(&path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &inverted, bytes.len() as u64 / 4).unwrap();
        1
    };
    fs::read_dir(dir).unwrap().map(damage_entry).sum()
}

async fn damage_pages(node: &Node) {
    node.admin(&["compact"]).await.unwrap();
    assert!(damage(&node.data_dir().join("store"), "run-") > 0);
    refused(node, &["verify"]).await;
}

#[tokio::test]
async fn a_damaged_node_copies_a_peer_whether_it_is_running_or_starting() {
    let (cluster, postgres) = start(3).await;
    let node = cluster.leader().await.unwrap();
    let repaired = async |times| {
        let logged = async || (node.log().matches("repaired from a peer").count() == times).then_some(());
        wait_for("the repair", logged).await.unwrap();
        node.wait_ready().await.unwrap();
        postgres.sql("UPDATE jobs SET title = md5(title) WHERE id < 9").unwrap();
        Device::new(&cluster).sync(node, &postgres).await;
        node.admin(&["verify"]).await.unwrap();
    };
    damage_pages(node).await;
    repaired(1).await;

    node.stop().await.unwrap();
    assert!(damage(&node.data_dir().join("store"), "root") > 0);
    node.start().unwrap();
    repaired(2).await;
    assert!(!node.data_dir().join("quarantine").exists());
}

/// A follower looks nothing up, so nothing else would read the damage for a day.
#[tokio::test]
async fn a_follower_stops_for_repair_when_verify_finds_its_row_index_damaged() {
    let (cluster, _postgres) = start(3).await;
    let leader = cluster.leader().await.unwrap();
    let follower = cluster.node((leader.index() + 1) % 3);
    leader.admin(&["verify"]).await.unwrap();
    // An erasure writes the row index out, with no restart and so no scrub.
    leader.admin(&["erase"]).await.unwrap();
    assert!(damage(&follower.data_dir().join("index"), "run-") > 0);
    refused(leader, &["verify"]).await;
    assert_eq!(wait_for("the node to stop", async || follower.exit_status()).await.unwrap().code(), Some(1));
    assert_has(&follower.log(), "start it again, and it will copy a peer's");
    follower.restart().unwrap();
    follower.wait_ready().await.unwrap();
    leader.admin(&["verify"]).await.unwrap();
}

#[tokio::test]
async fn a_damaged_node_with_no_peer_stops_and_says_what_to_do() {
    let (cluster, _postgres) = start(1).await;
    let node = cluster.node(0);
    damage_pages(node).await;
    assert_eq!(wait_for("the node to stop", async || node.exit_status()).await.unwrap().code(), Some(1));
    assert_has(&node.log(), "it has no peer to copy from");
}
