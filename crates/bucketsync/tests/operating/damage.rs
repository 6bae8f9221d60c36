//! Damage to one node's files must be repaired, and must not travel with copies.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};

use crate::support::*;

const SCRUBBED: &str = "a scrub found no damage";

/// Three voters whose rows are all in files, and whose logs are trimmed, so that a new disk needs a copy.
async fn settled() -> (Cluster, Postgres) {
    let postgres = postgres();
    postgres
        .sql("INSERT INTO jobs SELECT n, 'north', md5(n::text) FROM generate_series(1001, 9000) n")
        .unwrap();
    // Enough that the row index does not merge its whole file with the next entry's.
    postgres.sql("INSERT INTO jobs SELECT n, 'south', '' FROM generate_series(10001, 60000) n").unwrap();
    let cluster = builder(&postgres, 3).start().await.unwrap();
    cluster.node(0).admin(&["erase"]).await.unwrap();
    (cluster, postgres)
}

fn largest_run(node: &Node, folder: &str) -> Option<PathBuf> {
    let files = fs::read_dir(node.data_dir().join(folder)).ok()?.flatten();
    let runs = files.filter(|file| file.file_name().to_string_lossy().starts_with("run-"));
    runs.max_by_key(|file| file.metadata().map_or(0, |it| it.len())).map(|file| file.path())
}

fn flip(path: PathBuf, at: fn(usize) -> usize) {
    let bytes = fs::read(&path).unwrap();
    let at = at(bytes.len());
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
}

/// Starts a node again if it exits, as a supervisor would.
async fn all_ready(cluster: &Cluster) {
    let are_ready = async || {
        for node in cluster.nodes() {
            if node.exit_status().is_some() {
                node.restart().unwrap();
            }
            node.is_ready().await.then_some(())?;
        }
        Some(())
    };
    wait_for("every node to be ready", are_ready).await.unwrap();
}

async fn replace_the_followers_disks(folder: &str, damage: impl FnOnce(PathBuf)) {
    let (cluster, postgres) = settled().await;
    let leader = cluster.leader().await.unwrap();
    let run = largest_run(leader, folder).unwrap();
    damage(run.clone());
    // A merge may replace the file without reading the damaged part.
    let was_there = run.exists();
    let is_over = || leader.log().contains("this node's data is damaged") || was_there && !run.exists();
    for node in cluster.nodes().iter().filter(|node| node.index() != leader.index()) {
        node.wipe().unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        wait_for("the sender to find its damage", async || is_over().then_some(())).await.unwrap();
        all_ready(&cluster).await;
        assert!(node.log().matches("malformed data").count() <= 1, "the same damage was fetched again");
    }
    for node in cluster.nodes() {
        Device::new(&cluster).sync(node, &postgres).await;
    }
    leader.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_leaders_rows_is_not_copied() {
    replace_the_followers_disks("store/current", |run| flip(run, |bytes| bytes / 3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_will_not_open_is_taken_from_another_voter() {
    replace_the_followers_disks("store/current", |run| flip(run, |bytes| bytes - 10)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_has_lost_a_file_finds_out_when_it_is_asked_for_a_copy() {
    replace_the_followers_disks("store/current", |run| fs::remove_file(run).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_a_part_of_the_leaders_row_index_that_only_a_copy_reads_is_repaired() {
    replace_the_followers_disks("index", |run| flip(run, |bytes| bytes - 10)).await;
}

/// Ingest meets the damage, and has nearly always stopped before the node next looks at its index.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_ingest_meets_a_damaged_row_index_marks_its_data_before_it_exits() {
    let (cluster, postgres) = settled().await;
    let leader = cluster.leader().await.unwrap();
    let run = fs::File::options().write(true).open(largest_run(leader, "index").unwrap()).unwrap();
    run.write_all_at(&vec![1; run.metadata().unwrap().len() as usize], 0).unwrap();
    // The cache may answer for single rows, but a truncation goes through the table's records on disk.
    let reload = "CREATE TEMP TABLE kept AS TABLE jobs; TRUNCATE jobs; INSERT INTO jobs TABLE kept";
    postgres.sql(&format!("{reload}; UPDATE jobs SET title = 'later' WHERE id % 50 = 2")).unwrap();
    wait_for("the leader to exit", async || leader.exit_status()).await.unwrap();
    assert!(leader.data_dir().join("damaged").exists(), "{}", leader.log());
    all_ready(&cluster).await;
    Device::new(&cluster).sync(leader, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_just_after_a_repair_is_repaired_too() {
    let (cluster, postgres) = settled().await;
    let node = cluster.node((cluster.leader().await.unwrap().index() + 1) % 3);
    // A fresh process has nothing in its cache.
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    let copies = || node.log().matches("copied the data").count();
    let empty_the_runs = || {
        let files = fs::read_dir(node.data_dir().join("store/current")).unwrap().flatten();
        for run in files.filter(|file| file.file_name().to_string_lossy().starts_with("run-")) {
            let _ = fs::File::options().write(true).open(run.path()).and_then(|file| file.set_len(0));
        }
    };
    for round in 1..=12 {
        // Sooner than the node looks at its store again. A ranking reads the store even before the node serves.
        empty_the_runs();
        let _ = node.get("/admin/status?detail=true").await;
        let is_replaced = async {
            while copies() < round {
                if !node.data_dir().join("damaged").exists() && node.is_ready().await {
                    // The ranking may have come from a cache.
                    let _ = node.admin_output(&["verify"]).await;
                }
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(90), is_replaced).await.expect("the node takes no copy");
    }
    wait_for("the repair to end", async || (!node.data_dir().join("damaged").exists()).then_some(()))
        .await
        .unwrap();
    node.wait_ready().await.unwrap();
    Device::new(&cluster).sync(node, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_does_not_put_the_scrub_off() {
    let (cluster, _postgres) = start(1).await;
    let (node, hour) = (cluster.node(0), 3600);
    let path = node.data_dir().join("scrubbed");
    let started =
        wait_for("the count to begin", async || fs::read_to_string(&path).ok()?.parse::<u64>().ok());
    let started = started.await.unwrap();
    node.stop().await.unwrap();
    fs::write(&path, (started - 24 * hour + 5).to_string()).unwrap();
    node.start().unwrap();
    wait_for("a scrub", async || node.log().contains(SCRUBBED).then_some(())).await.unwrap();
}
