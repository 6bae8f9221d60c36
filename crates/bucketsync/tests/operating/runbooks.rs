//! Follows the manual's steps. Their commands are taken from its pages.

use std::path::Path;
use std::process::Command;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use serde_json::json;

use crate::cold_starts::{rows_sent, start_again};
use crate::messages::validate;
use crate::sharding::{await_report, connection, restart_with};
use crate::support::*;

/// The code blocks of one section of a page.
fn blocks(page: &str, heading: &str) -> Vec<String> {
    let text =
        std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page)).unwrap();
    let section = text.split_once(&format!("# {heading}\n")).expect(heading).1.split("\n##").next().unwrap();
    section.split("```").skip(1).step_by(2).map(|it| it.split_once('\n').unwrap().1.to_owned()).collect()
}

/// Where an operator types. Commands go to `node`, and Postgres's programs to `postgres`.
struct Shell<'a> {
    cluster: &'a Cluster,
    postgres: &'a Postgres,
    folder: tempfile::TempDir,
}

impl<'a> Shell<'a> {
    fn new(cluster: &'a Cluster, postgres: &'a Postgres) -> Self {
        Self { cluster, postgres, folder: tempfile::tempdir().unwrap() }
    }

    fn run(&self, node: &Node, script: &str) -> String {
        let (ours, theirs) = (Path::new(BINARY).parent().unwrap(), self.postgres.bin());
        let path = format!("{}:{}:{}", ours.display(), theirs.display(), std::env::var("PATH").unwrap());
        let script = script.replace("/var/lib/bucketsync", node.data_dir().to_str().unwrap());
        let mut command = Command::new("bash");
        command.args(["-euo", "pipefail", "-c", &script]).current_dir(&self.folder).env("PATH", path);
        command
            .envs([("BUCKETSYNC_URL", &*node.url()), ("BUCKETSYNC_ADMIN_TOKEN", self.cluster.admin_token())]);
        command.envs([
            ("PGHOST", "127.0.0.1"),
            ("PGPORT", &self.postgres.port().to_string()),
            ("PGUSER", "postgres"),
        ]);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{script}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

/// Syncs until the device shows this title for job 2, and has Ada's other jobs too.
async fn await_title(device: &mut Device, node: &Node, title: &str) {
    let shows = async || {
        let mut connection = device.connect(&node.url()).await?;
        device.complete(&mut connection).await?;
        (device.titles("jobs").get("2")? == title).then_some(())
    };
    wait_for(title, shows).await.unwrap();
    assert_eq!(device.titles("jobs").len() as u64, ADAS_JOBS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_data_directory_is_backed_up_under_writes_and_restored() {
    let (cluster, postgres) = start(1).await;
    let (node, shell, mut device) = (cluster.node(0), Shell::new(&cluster, &postgres), Device::new(&cluster));
    let [back_up, restore] = &blocks("operations.md", "Back up a data directory")[..] else {
        panic!("other steps")
    };
    rows_sent(&mut device, node, &postgres).await;
    let writer = Writer::start(&postgres).await;
    shell.run(node, back_up);
    assert!(node.stop().await.is_ok());
    start_again(node).await;
    writer.stop().await;

    node.stop().await.unwrap();
    shell.run(node, restore);
    start_again(node).await;
    device.sync(node, &postgres).await;
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_is_dropped_and_loaded_from_its_dump() {
    let postgres = Postgres::start().unwrap();
    postgres.sql("CREATE DATABASE app").unwrap();
    postgres.sql(&format!("\\connect app\n{SCHEMA}")).unwrap();
    let uri = postgres.url().rsplit_once("/postgres").unwrap().0.to_owned() + "/app";
    let cluster =
        builder(&postgres, 1).configure(|it| it["replication"]["connections"][0]["uri"] = uri.into());
    let cluster = cluster.start().await.unwrap();
    let (node, shell, mut device) = (cluster.node(0), Shell::new(&cluster, &postgres), Device::new(&cluster));
    let [dump, load, adopt] = &blocks("failover.md", "Drop the database and load a dump")[..] else {
        panic!("other steps")
    };
    shell.run(node, dump);
    postgres.sql("\\connect app\nUPDATE jobs SET title = 'lost' WHERE id = 2").unwrap();
    await_title(&mut device, node, "lost").await;

    node.stop().await.unwrap();
    shell.run(node, load);
    node.start().unwrap();
    await_report(node, "bucketsync adopt --yes").await;
    assert_eq!(node.status().await.unwrap()["problems"].to_string().matches("adopt --yes").count(), 1);
    shell.run(node, adopt);
    await_title(&mut device, node, "confidential 2").await;
    node.admin(&["verify"]).await.unwrap();
}

const SPLIT: &str = r#"
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id())
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_database_is_split_into_a_directory_and_a_shard() {
    let (cluster, old) = start(1).await;
    let (node, shard, mut device) = (cluster.node(0), postgres(), Device::new(&cluster));
    restart_with(&cluster, |all| {
        all[0]["tag"] = "directory".into();
        all.push(connection("s1", &shard, None));
    })
    .await;
    await_report(node, "source `s1`: its rows are not synced").await;
    await_title(&mut device, node, "confidential 2").await;
    node.deploy(SPLIT).await.unwrap();
    shard.sql("UPDATE jobs SET title = 'moved' WHERE id = 2").unwrap();
    old.sql("DELETE FROM jobs").unwrap();
    await_title(&mut device, node, "moved").await;
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_teardown_by_file_drops_only_the_slots_of_the_sources_that_it_names() {
    let all = [postgres(), postgres()];
    let connections = vec![connection("directory", &all[0], None), connection("s1", &all[1], None)];
    let cluster = crate::sharding::start(1, SPLIT, &all[0], connections).await;
    cluster.node(0).stop().await.unwrap();
    let tear_down = |more: &[&str]| {
        Command::new(BINARY)
            .args(["teardown", "--yes", "--config"])
            .arg(cluster.config_path())
            .args(more)
            .output()
            .unwrap()
    };
    let slots = || all.each_ref().map(|it| it.sql("SELECT count(*) FROM pg_replication_slots").unwrap());
    assert_has(&failure(tear_down(&[])), "`--source directory,s1`");
    assert_has(&failure(tear_down(&["--source", "s1,s9"])), "no source `s9`");
    assert_eq!(slots(), ["1", "1"]);
    wait_for("the slot to be idle", async || tear_down(&["--source", "s1"]).status.success().then_some(()))
        .await
        .unwrap();
    assert_eq!(slots(), ["1", "0"]);
}

const TENANTS: &str = r#"
sources:
  tenants:
    column: crew
    homes: SELECT id, shard FROM "directory.public".crews
    of_user: SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id()
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_is_split_off_from_a_database_that_stays_the_directory_and_a_shard() {
    let (cluster, old) = start(1).await;
    let (node, shell, mut device) = (cluster.node(0), Shell::new(&cluster, &old), Device::new(&cluster));
    let [connections, adopt] = &blocks("several-sources.md", "Split off a shard")[..] else {
        panic!("other steps")
    };
    old.sql("CREATE TABLE crews AS SELECT crew AS id, 'default' AS shard FROM members; ALTER TABLE crews ADD PRIMARY KEY (id)").unwrap();
    let mut copy = old.base_backup().unwrap();
    copy.restart().unwrap();
    copy.sql("TRUNCATE jobs, members, notices, crews").unwrap();

    assert_has(connections, "{ id: default, tag: [directory, default],");
    restart_with(&cluster, |all| {
        (all[0]["id"], all[0]["tag"]) = ("default".into(), json!(["directory", "default"]));
        all.push(connection("s2", &copy, None));
    })
    .await;
    await_report(node, "bucketsync adopt --yes --source s2").await;
    assert_has(&validate(&cluster), "so it seems to be a copy");
    assert_has(&shell.run(node, adopt), "Source `s2` is now");
    await_title(&mut device, node, "confidential 2").await;

    let without_tenant = format!("{SPLIT}  notices: {{query: SELECT * FROM notices}}{TENANTS}");
    assert_has(&node.deploy(&without_tenant).await.unwrap_err().to_string(), "`tenants` needs that column");
    node.deploy(&format!("{SPLIT}{TENANTS}")).await.unwrap();
    copy.sql("INSERT INTO jobs SELECT n, 'north', 'confidential ' || n FROM generate_series(2, 400, 2) n")
        .unwrap();
    old.sql("UPDATE crews SET shard = 's2' WHERE id = 'north'; DELETE FROM jobs WHERE crew = 'north'")
        .unwrap();
    copy.sql("UPDATE jobs SET title = 'moved' WHERE id = 2").unwrap();
    await_title(&mut device, node, "moved").await;
    node.admin(&["verify"]).await.unwrap();
}
