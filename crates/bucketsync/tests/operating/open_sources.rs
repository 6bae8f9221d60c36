//! One shard is inside a commit, and the others' tablets go on. And the commands that read every source with no node.

use std::process::Command;
use std::time::Duration;

use bucketsync_testkit::{Cluster, ClusterBuilder, Node, Postgres, Proxy, Source, wait_for};
use serde_json::{Value, json};

use crate::sharding::{await_report, replace_leader};
use crate::support::*;
use crate::write_checkpoints::try_choose;

const CONFIG: &str = r#"
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id())
  notices: {query: 'SELECT * FROM "directory.public".notices WHERE id = subscription.parameter(''id'')'}
"#;

/// It has only the jobs of one crew.
fn shard(crew: &str) -> Postgres {
    let shard = postgres();
    shard.sql(&format!("DROP TABLE members, notices; DELETE FROM jobs WHERE crew != '{crew}'")).unwrap();
    shard
}

fn with_shards(directory: &Postgres, north: Value, south: Value) -> ClusterBuilder {
    with_rules(CONFIG, directory, north, south)
}

fn with_rules(rules: &str, directory: &Postgres, north: Value, south: Value) -> ClusterBuilder {
    let mut all = [directory.connection(), north, south];
    all.iter_mut().zip(["directory", "north", "south"]).for_each(|(it, id)| it["id"] = id.into());
    all[0]["tag"] = "directory".into();
    Cluster::builder(BINARY, directory, rules).configure(|it| it["replication"] = json!({"connections": all}))
}

async fn within(what: &str, work: impl Future<Output = ()>) {
    tokio::time::timeout(Duration::from_secs(120), work).await.expect(what);
}

/// Reads until a checkpoint has this title, and fails at one in which the first and the last job of the south differ.
async fn read_until(device: &mut Device, node: &Node, job: &str, title: &str) {
    let mut connection = device.connect(&node.url()).await.expect("the node refused the tablet");
    while device.titles("jobs").get(job).is_none_or(|it| it != title) {
        device.complete(&mut connection).await.expect("the node ended the stream");
        let titles = device.titles("jobs");
        assert_eq!(titles.get("1"), titles.get("399"), "a checkpoint has half of a commit");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_is_lost_inside_a_commit_stops_only_its_own_readers_under_any_leader() {
    let (directory, north, south) = (postgres(), shard("north"), shard("south"));
    south.sql("UPDATE jobs SET title = 'old'").unwrap();
    let proxy = Proxy::start(([127, 0, 0, 1], south.port()).into()).await.unwrap();
    proxy.stall_after(Some(20 << 20));
    let mut through_proxy = south.connection();
    through_proxy["port"] = proxy.address().port().into();
    let cluster = with_shards(&directory, north.connection(), through_proxy).start().await.unwrap();
    let (mut ada, mut bo) = (Device::new(&cluster), Device::with_token(cluster.token("bo")));
    let leader = cluster.leader().await.unwrap();
    let other = cluster.nodes().iter().find(|it| it.index() != leader.index()).unwrap();
    read_until(&mut bo, other, "1", "old").await;

    let large = "BEGIN; UPDATE jobs SET title = 'new' WHERE id = 1;
        INSERT INTO jobs SELECT n, 'west', repeat(md5(n::text), 30) FROM generate_series(1000, 31000) n;
        UPDATE jobs SET title = 'new' WHERE id = 399; COMMIT";
    south.sql(large).unwrap();
    let is_inside = async {
        while other.metric("bucketsync_applied_ops_total").await.unwrap() < 2000.0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    within("the commit never began", is_inside).await;
    proxy.refuse(true);

    for title in ["first leader", "second leader"] {
        north.sql(&format!("UPDATE jobs SET title = '{title}' WHERE id = 2")).unwrap();
        within(title, read_until(&mut ada, other, "2", title)).await;
        let mut fresh = Device::with_token(cluster.token("bo"));
        let waits = tokio::time::timeout(Duration::from_secs(1), read_until(&mut fresh, other, "1", "new"));
        assert!(waits.await.is_err());
        if leader.is_up() {
            leader.kill();
        }
    }
    proxy.stall_after(None);
    proxy.refuse(false);
    within("the commit never ended", read_until(&mut bo, other, "1", "new")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn validate_and_generate_read_every_source() {
    let (directory, north, south) = (postgres(), shard("north"), shard("south"));
    let cluster = with_shards(&directory, north.connection(), south.connection()).voters(1).build().unwrap();
    let run = |args: &[&str]| {
        Command::new(BINARY).args(args).arg("--config").arg(cluster.config_path()).output().unwrap()
    };
    south.sql("ALTER TABLE jobs ADD due date").unwrap();
    assert!(run(&["validate"]).status.success());
    let schema: Value = serde_json::from_slice(&run(&["generate", "schema", "--json"]).stdout).unwrap();
    assert_eq!(schema["tables"]["jobs"], json!([["crew", "text"], ["title", "text"], ["due", "text"]]));
    assert_eq!(schema["tables"]["notices"], json!([["title", "text"]]));
    assert_eq!(schema["streams"]["notices"]["id"], "number");

    // Each source is right by itself.
    south.sql("ALTER TABLE jobs ALTER crew TYPE int USING 1").unwrap();
    assert_has(&failure(run(&["validate"])), "crew");
    south.sql("DROP TABLE jobs").unwrap();
    assert_has(&failure(run(&["validate"])), "in source south, public.jobs does not exist");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_that_breaks_a_tie_between_sources_holds_its_readers_until_both_sides_agree() {
    let (directory, shard) = (postgres(), postgres());
    directory.sql("CREATE TABLE blocks (id int PRIMARY KEY, who text, job int); INSERT INTO blocks VALUES (1, 'ada', 7)").unwrap();
    shard
        .sql("DELETE FROM jobs WHERE id > 2; ALTER TABLE jobs ADD site int; UPDATE jobs SET site = id + 5")
        .unwrap();
    let config = r#"{config: {edition: 3}, streams: {s: {auto_subscribe: true, query: 'SELECT * FROM jobs
        WHERE site NOT IN (SELECT job FROM "directory.public".blocks WHERE who = auth.user_id())'}}}"#;
    let mut all = [directory.connection(), shard.connection()];
    (all[0]["id"], all[0]["tag"]) = ("directory".into(), "directory".into());
    let builder = Cluster::builder(BINARY, &directory, config).voters(1);
    let cluster =
        builder.configure(|it| it["replication"] = json!({"connections": all})).start().await.unwrap();
    let (node, mut ada) = (cluster.node(0), Device::new(&cluster));
    let mut connection = ada.connect(&node.url()).await.unwrap();
    let reads = async {
        while ada.titles("jobs").get("1").is_none_or(|it| it != "last") {
            ada.complete(&mut connection).await.unwrap();
            assert!(!ada.titles("jobs").contains_key("2"), "the denial has missed");
        }
    };
    let migrates = async {
        directory.sql("ALTER TABLE blocks ALTER job TYPE text").unwrap();
        let is_held = async || node.status().await.unwrap().to_string().contains("line 2").then_some(());
        wait_for("a hold that names the query", is_held).await.unwrap();
        shard
            .sql("ALTER TABLE jobs ALTER site TYPE text; UPDATE jobs SET title = 'last' WHERE id = 1")
            .unwrap();
    };
    within("the hold never ended", async { _ = tokio::join!(reads, migrates) }).await;
}

/// Fails if the tablet completes a checkpoint within a second.
async fn assert_waits(device: &mut Device, node: &Node) {
    let completes = async {
        let mut connection = device.connect(&node.url()).await?;
        device.complete(&mut connection).await
    };
    assert!(tokio::time::timeout(Duration::from_secs(1), completes).await.ok().flatten().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_is_migrating_or_being_copied_stops_only_its_own_readers_under_any_leader() {
    let (directory, north, south) = (postgres(), shard("north"), shard("south"));
    south.sql("UPDATE jobs SET title = 'old'").unwrap();
    for shard in [&north, &south] {
        shard.sql("CREATE TABLE tasks (id int PRIMARY KEY, crew text, title text)").unwrap();
    }
    let tasks = r#"SELECT * FROM tasks WHERE crew IN (SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id())"#;
    let rules = format!("{CONFIG}  tasks: {{auto_subscribe: true, query: '{tasks}'}}\n");
    let cluster =
        with_rules(&rules, &directory, north.connection(), south.connection()).start().await.unwrap();
    let (mut ada, mut bo) = (Device::new(&cluster), Device::with_token(cluster.token("bo")));
    read_until(&mut bo, cluster.node(0), "1", "old").await;

    // The commit's task is read, and its jobs cannot be.
    let migration =
        "BEGIN; INSERT INTO tasks VALUES (1, 'south', 'new'); UPDATE jobs SET title = 'new' WHERE id = 1;
        ALTER TABLE jobs ADD team text; UPDATE jobs SET team = crew;
        ALTER TABLE jobs DROP crew; UPDATE jobs SET title = 'new' WHERE id = 399; COMMIT";
    south.sql(migration).unwrap();
    for title in ["first leader", "second leader"] {
        let leader = if title == "first leader" {
            cluster.leader().await.unwrap()
        } else {
            replace_leader(&cluster).await
        };
        await_report(leader, "in source `south`").await;
        north.sql(&format!("UPDATE jobs SET title = '{title}' WHERE id = 2")).unwrap();
        within(title, read_until(&mut ada, leader, "2", title)).await;
        assert_waits(&mut bo, leader).await;
    }
    assert_eq!(try_choose(&cluster, "bo", 5).await, None);

    let leader = cluster.leader().await.unwrap();
    south.sql("ALTER TABLE jobs RENAME team TO crew").unwrap();
    within("the hold never ended", read_until(&mut bo, leader, "1", "new")).await;
    wait_for("a write checkpoint", async || try_choose(&cluster, "bo", 6).await).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_waits_for_a_shard_that_is_down_only_if_lost_entries_may_have_read_it() {
    let (directory, north, mut south) = (postgres(), shard("north"), shard("south"));
    south.sql("UPDATE jobs SET title = 'old'").unwrap();
    let cluster =
        with_shards(&directory, north.connection(), south.connection()).voters(1).start().await.unwrap();
    let (node, mut ada, mut bo) =
        (cluster.node(0), Device::new(&cluster), Device::with_token(cluster.token("bo")));
    read_until(&mut bo, node, "1", "old").await;

    south.crash().unwrap();
    wait_for("the absence", async || node.log().contains("a source is away").then_some(())).await.unwrap();
    north.sql("UPDATE jobs SET title = 'before' WHERE id = 2").unwrap();
    within("the others go on", read_until(&mut ada, node, "2", "before")).await;
    node.kill();
    let old_disk = tempfile::tempdir().unwrap();
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(node.data_dir())
            .arg(old_disk.path().join("data"))
            .status()
            .unwrap()
            .success()
    );
    node.start().unwrap();
    north.sql("UPDATE jobs SET title = 'after' WHERE id = 2").unwrap();
    node.wait_ready().await.unwrap();
    within("the cold start", read_until(&mut ada, node, "2", "after")).await;

    south.restart().unwrap();
    south.sql("UPDATE jobs SET title = 'new'").unwrap();
    within("the shard's return", read_until(&mut bo, node, "1", "new")).await;
    node.kill();
    south.crash().unwrap();
    node.set_data_dir(old_disk.path().join("data"));
    node.start().unwrap();
    await_report(node, "must catch up with every source").await;
    assert!(!node.is_ready().await);
    south.restart().unwrap();
    node.wait_ready().await.unwrap();
    within("the restore", read_until(&mut Device::with_token(cluster.token("bo")), node, "1", "new")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_source_goes_on_when_the_directory_that_it_waits_for_returns() {
    let (north, mut directory) = (shard("north"), postgres());
    let mut all = [north.connection(), directory.connection()];
    (all[0]["id"], all[1]["id"], all[1]["tag"]) = ("north".into(), "directory".into(), "directory".into());
    let builder = Cluster::builder(BINARY, &north, CONFIG).voters(1);
    let cluster =
        builder.configure(|it| it["replication"] = json!({"connections": all})).start().await.unwrap();
    let (node, mut ada) = (cluster.node(0), Device::new(&cluster));
    north.sql("UPDATE jobs SET title = 'before' WHERE id = 2").unwrap();
    within("the first commit", read_until(&mut ada, node, "2", "before")).await;

    directory.crash().unwrap();
    // Long enough for another source to count as away.
    tokio::time::sleep(Duration::from_secs(6)).await;
    north.sql("UPDATE jobs SET title = 'after' WHERE id = 2").unwrap();
    directory.restart().unwrap();
    within("the directory's return", read_until(&mut ada, node, "2", "after")).await;
}
