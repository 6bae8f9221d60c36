//! `release-0.1` holds a node's data directory as that release leaves it, and a bucket that it served. Every later
//! release must open it whole, so it is never written again: a release with a new format adds a folder.
//!
//! `release-0.1-store-3` is from the later build of 0.1, with store format 3. It also has the record that the node kept in
//! Postgres.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use serde_json::Value;

use crate::support::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.1");
const FIXTURE_WITH_RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.1-store-3");

/// The newest checkpoint in the fixture, which only its log holds.
const LAST_CHECKPOINT: &str = "3.37";
const LAST_ERA: u32 = 3;

/// The first is in the fixture's store and row index, and the second only in its log.
const CHANGES: [&str; 2] = [
    "UPDATE jobs SET title = repeat(md5(title), 100) WHERE id % 100 = 0; DELETE FROM jobs WHERE id % 30 = 2",
    "UPDATE jobs SET crew = 'north' WHERE id < 20; DELETE FROM jobs WHERE id % 30 = 4",
];

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-RT").args([from, to]).status().unwrap().success());
}

/// The name and checksum of the device's one bucket. Any further op would change the checksum.
async fn summary(node: &Node, device: &Device) -> String {
    let (bucket, _) = device.tablet.buckets().next().unwrap();
    format!("{bucket} {}", node.admin(&["checksum", bucket]).await.unwrap())
}

/// Starts a node on the fixture, once `alter` has had its way with the log's one file.
async fn upgrade(alter: impl FnOnce(&mut Vec<u8>)) -> (Cluster, Postgres) {
    let postgres = postgres();
    postgres.sql(&CHANGES.join(";")).unwrap();
    let cluster = builder(&postgres, 1).build().unwrap();
    let node = cluster.node(0);
    copy(&Path::new(FIXTURE).join("data"), &node.data_dir());
    let path = node.data_dir().join("log/00000000000000000000.log");
    let mut log = fs::read(&path).unwrap();
    alter(&mut log);
    fs::write(path, log).unwrap();
    node.start().unwrap();
    (cluster, postgres)
}

/// A fixture's own server is gone. This one is given the era mark that the release kept there.
pub async fn adopt(node: &Node, postgres: &Postgres, era: u32) {
    let slot = async || Some(node.status().await.ok()?["source"]["slot"].as_str()?.to_owned());
    let slot = wait_for("the slot's name", slot).await.unwrap();
    postgres.sql(&format!("SELECT pg_create_physical_replication_slot('{slot}_e{era}')")).unwrap();
    wait_for("the source to be adopted", async || node.admin(&["adopt", "--yes"]).await.ok()).await.unwrap();
}

/// Whether the node has the very ops that the release had published. Postgres would mend lost ones, but with
/// later ids.
async fn has_the_released_ops(node: &Node, postgres: &Postgres) -> bool {
    adopt(node, postgres, LAST_ERA).await;
    node.wait_ready().await.unwrap();
    let summary = fs::read_to_string(Path::new(FIXTURE).join("bucket.txt")).unwrap();
    let (bucket, checksum) = summary.split_once(' ').unwrap();
    node.admin(&["checksum", bucket, "--at", LAST_CHECKPOINT]).await.is_ok_and(|found| found == checksum)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_log_does_not_pass_for_an_upgrade() {
    let (cluster, postgres) = upgrade(|log| log.fill(0)).await;
    assert!(!has_the_released_ops(cluster.node(0), &postgres).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_of_a_later_release_stops_the_node() {
    let unknown = |out: &mut Vec<u8>| out.write_all(&[9, 99, 99]);
    let (cluster, _postgres) = upgrade(|log| bucketsync_disk::frame::append(log, unknown).unwrap()).await;
    assert!(cluster.node(0).wait_ready().await.is_err());
    assert_has(&cluster.node(0).log(), "passes its checksum, but this build cannot decode it");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_the_first_release_opens_whole() {
    let (cluster, postgres) = upgrade(|_| ()).await;
    assert!(has_the_released_ops(cluster.node(0), &postgres).await);
    assert_goes_on_from(FIXTURE, &cluster, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_data_of_store_format_3_opens_whole() {
    let postgres = postgres();
    postgres.sql(&CHANGES.join(";")).unwrap();
    plant_record(FIXTURE_WITH_RECORD, &postgres, 0);
    let cluster = builder(&postgres, 1).build().unwrap();
    let node = cluster.node(0);
    copy(&Path::new(FIXTURE_WITH_RECORD).join("data"), &node.data_dir());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    assert_goes_on_from(FIXTURE_WITH_RECORD, &cluster, &postgres).await;
}

/// That release left a cut download at a position like any other, so none may go on once its checkpoint is lost.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_loses_checkpoints_of_store_format_3_voids_that_releases_positions() {
    let released = fs::read_to_string(Path::new(FIXTURE_WITH_RECORD).join("bucket.txt")).unwrap();
    for (later_writes, is_void) in [(1, false), (2, true)] {
        let postgres = postgres();
        postgres.sql(&CHANGES.join(";")).unwrap();
        plant_record(FIXTURE_WITH_RECORD, &postgres, later_writes);
        let cluster = builder(&postgres, 1).build().unwrap();
        let (node, mut device) = (cluster.node(0), Device::new(&cluster));
        copy(&Path::new(FIXTURE_WITH_RECORD).join("data"), &node.data_dir());
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        // The tablet has the bucket's ops from that release, and has completed no checkpoint.
        let mut connection = device.connect(&node.url()).await.unwrap();
        while device.tablet.counters().puts == 0 {
            let line = connection.next_line().await.unwrap().unwrap();
            device.tablet.receive(bucketsync_client::Transport::default().format(), line).unwrap();
        }
        device.tablet.drop_bookmarks();
        device.sync(node, &postgres).await;
        assert_eq!(summary(node, &device).await, released);
        assert_eq!(device.tablet.counters().restarts, u64::from(is_void));
    }
}

/// Gives this server the fixture's record, as if the node had moved here before it stopped. A cold start on a server that
/// has no record of its own would be in doubt.
pub fn plant_record(fixture: &str, postgres: &Postgres, later_writes: u64) {
    let stored = fs::read_to_string(Path::new(fixture).join("record.txt")).unwrap();
    let (oid, text) = stored.split_once('|').unwrap();
    let (header, json) = text.split_at(text.find('{').unwrap());
    let mut record: Value = serde_json::from_str(json.lines().next().unwrap()).unwrap();
    let number = |query: &str| Value::from(postgres.sql(query).unwrap().parse::<u64>().unwrap());
    let marks = &mut record["watermarks"];
    marks["server_started_us"] =
        number("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8");
    marks["serial"] = (marks["serial"].as_u64().unwrap() + later_writes).into();
    marks["origin"]["epoch"] = 1.into();
    let database = &mut marks["origin"]["database"];
    database["lineage"]["system_id"] = number("SELECT system_identifier FROM pg_control_system()");
    database["oid"] = number("SELECT oid FROM pg_database WHERE datname = current_database()");
    database["major_version"] = number("SELECT current_setting('server_version_num')::int / 10000");
    let plant = format!(
        "SELECT lo_from_bytea({oid}, convert_to($${header}{record}\n$$, 'UTF8'));
         GRANT SELECT ON LARGE OBJECT {oid} TO PUBLIC"
    );
    postgres.sql(&plant).unwrap();
}

/// The bucket has the name and the ops that it had in the fixture, and later changes cost a tablet one op each.
async fn assert_goes_on_from(fixture: &str, cluster: &Cluster, postgres: &Postgres) {
    let (node, mut device) = (cluster.node(0), Device::new(cluster));
    // This Postgres is new to the node, which compares every row with its index. One that it misread would cost an op.
    node.admin(&["verify"]).await.unwrap();
    device.sync(node, postgres).await;
    assert_eq!(
        summary(node, &device).await,
        fs::read_to_string(Path::new(fixture).join("bucket.txt")).unwrap()
    );

    device.tablet.take_counters();
    postgres.sql("UPDATE jobs SET title = 'later' WHERE id = 6; DELETE FROM jobs WHERE id = 8").unwrap();
    device.sync(node, postgres).await;
    let counters = device.tablet.counters();
    assert_eq!((counters.puts, counters.removes, counters.clears, counters.mismatches), (1, 1, 0, 0));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a fixture with the release that RELEASE names, and fails where there is one"]
async fn write_the_fixture() {
    let (release, fixture) = (std::env::var("RELEASE").unwrap(), Path::new(FIXTURE_WITH_RECORD));
    fs::create_dir(fixture).unwrap();
    let postgres = postgres();
    let cluster = Cluster::builder(&release, &postgres, RULES).voters(1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    postgres.sql(CHANGES[0]).unwrap();
    device.sync(node, &postgres).await;
    node.admin(&["compact"]).await.unwrap();
    assert!(node.stop().await.unwrap().success());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    postgres.sql(CHANGES[1]).unwrap();
    device.sync(node, &postgres).await;
    fs::write(fixture.join("bucket.txt"), summary(node, &device).await).unwrap();
    node.kill();
    copy(&node.data_dir(), &fixture.join("data"));
    save_record(fixture, &postgres);
}

pub fn save_record(fixture: &Path, postgres: &Postgres) {
    let record = postgres.sql("SELECT oid, convert_from(lo_get(oid), 'UTF8') FROM pg_largeobject_metadata");
    fs::write(fixture.join("record.txt"), record.unwrap()).unwrap();
}
