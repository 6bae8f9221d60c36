//! A directory and its shards, read by one cluster, while each of them fails in turn.

use std::collections::BTreeMap;
use std::fs;

use bucketsync_client::Connection;
use bucketsync_testkit::{Cluster, Node, Postgres, Proxy, Source, wait_for};
use serde_json::{Value, json};

use crate::support::{BINARY, Device, Writer, assert_has, json, refused};
use crate::write_checkpoints::try_choose;

pub const RULES: &str = r#"
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT * FROM jobs WHERE crew IN (SELECT crew FROM "directory.public".members WHERE user_id = auth.user_id())
"#;
const PUBLICATION: &str = "CREATE PUBLICATION powersync FOR ALL TABLES";

pub fn directory() -> Postgres {
    let postgres = Postgres::start().unwrap();
    let members = "CREATE TABLE members (user_id text, crew text, PRIMARY KEY (user_id, crew));
        INSERT INTO members VALUES ('ada', 'north'), ('bo', 'north')";
    postgres.sql(&format!("{members}; {PUBLICATION}")).unwrap();
    postgres
}

/// It has the two jobs from `first` on.
pub fn shard(first: u32) -> Postgres {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&jobs_from(first)).unwrap();
    postgres
}

fn jobs_from(first: u32) -> String {
    format!(
        "CREATE TABLE jobs (id int PRIMARY KEY, crew text NOT NULL, title text NOT NULL);
         INSERT INTO jobs SELECT n, 'north', 'old' FROM generate_series({first}, {first} + 1) n; {PUBLICATION}"
    )
}

/// The id `directory` is also its tag.
pub fn connection(id: &str, postgres: &Postgres, proxy: Option<&Proxy>) -> Value {
    let mut entry = postgres.connection();
    if let Some(proxy) = proxy {
        entry["uri"] =
            postgres.url().replace(&postgres.address().to_string(), &proxy.address().to_string()).into();
    }
    (entry["id"], entry["tag"]) = (id.into(), if id == "directory" { id } else { "default" }.into());
    entry
}

pub async fn start(voters: usize, rules: &str, first: &Postgres, connections: Vec<Value>) -> Cluster {
    let builder = Cluster::builder(BINARY, first, rules).voters(voters);
    builder
        .configure(|config| config["replication"]["connections"] = connections.into())
        .start()
        .await
        .unwrap()
}

/// With the directory and the shards `s1` and `s2`, in that order.
pub async fn fleet(voters: usize) -> (Cluster, [Postgres; 3]) {
    let all = [directory(), shard(1), shard(3)];
    let connections = ["directory", "s1", "s2"].iter().zip(&all).map(|(id, it)| connection(id, it, None));
    (start(voters, RULES, &all[0], connections.collect()).await, all)
}

pub async fn restart_with(cluster: &Cluster, edit: impl FnOnce(&mut Vec<Value>)) {
    let mut config: Value = serde_json::from_slice(&fs::read(cluster.config_path()).unwrap()).unwrap();
    edit(config["replication"]["connections"].as_array_mut().unwrap());
    fs::write(cluster.config_path(), config.to_string()).unwrap();
    cluster.nodes().iter().for_each(|node| node.restart().unwrap());
}

/// Waits until `status` has a problem or a warning with these words.
pub async fn await_report(node: &Node, words: &str) {
    let says = async || {
        let status = node.status().await.ok()?;
        json!([status["problems"], status["source"]["warnings"]]).to_string().contains(words).then_some(())
    };
    if wait_for(words, says).await.is_err() {
        panic!("nothing says {words:?} in {:#}", node.status().await.unwrap());
    }
}

pub async fn replace_leader(cluster: &Cluster) -> &Node {
    let leader = cluster.leader().await.unwrap();
    leader.kill();
    let successor = cluster.leader().await.unwrap();
    leader.start().unwrap();
    successor
}

pub type Titles = BTreeMap<String, String>;

/// A tablet that keeps what it showed at each checkpoint.
pub struct Watcher {
    device: Device,
    connection: Option<Connection>,
    pub shown: Vec<Titles>,
}

impl Watcher {
    pub fn new(cluster: &Cluster, user: &str) -> Self {
        Self { device: Device::with_token(cluster.token(user)), connection: None, shown: Vec::new() }
    }

    /// Reads until it shows exactly these jobs.
    pub async fn reach(&mut self, node: &Node, jobs: &[(u32, &str)]) {
        let expected: Titles = jobs.iter().map(|(id, title)| (id.to_string(), title.to_string())).collect();
        let read = async {
            while self.shown.last() != Some(&expected) {
                let Some(connection) = &mut self.connection else {
                    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
                    self.connection = self.device.connect(&node.url()).await;
                    continue;
                };
                match self.device.complete(connection).await {
                    Some(()) => self.shown.push(self.device.titles("jobs")),
                    None => self.connection = None,
                }
            }
        };
        _ = tokio::time::timeout(std::time::Duration::from_secs(90), read).await;
        assert_eq!(self.shown.last(), Some(&expected));
    }
}

pub const ALL_OLD: &[(u32, &str)] = &[(1, "old"), (2, "old"), (3, "old"), (4, "old")];

#[tokio::test]
async fn a_row_waits_for_a_revocation_that_the_directory_has_yet_to_send() {
    let (directory, s1) = (directory(), shard(1));
    let proxy = Proxy::start(directory.address()).await.unwrap();
    let connections = vec![connection("directory", &directory, Some(&proxy)), connection("s1", &s1, None)];
    let cluster = start(1, RULES, &directory, connections).await;
    let (node, mut ada, mut bo) =
        (cluster.node(0), Watcher::new(&cluster, "ada"), Watcher::new(&cluster, "bo"));
    ada.reach(node, &ALL_OLD[..2]).await;

    proxy.stall(true);
    directory.sql("DELETE FROM members WHERE user_id = 'ada'").unwrap();
    s1.sql("UPDATE jobs SET title = 'too late'").unwrap();
    await_report(node, "source `s1` waits for `directory`").await;
    bo.reach(node, &ALL_OLD[..2]).await;
    proxy.stall(false);
    bo.reach(node, &[(1, "too late"), (2, "too late")]).await;
    ada.reach(node, &[]).await;
    assert!(ada.shown.iter().flat_map(Titles::values).all(|title| title == "old"), "{:?}", ada.shown);
}

#[tokio::test]
async fn a_new_table_beside_a_mask_waits_for_a_migration_that_another_shard_has_yet_to_send() {
    outrun_a_migration(false).await;
}

#[tokio::test]
async fn a_new_table_beside_a_mask_still_waits_after_a_loss_of_the_disks() {
    outrun_a_migration(true).await;
}

/// One shard gets a table in the shape that the other has just been migrated to, and is read first.
async fn outrun_a_migration(loses_disks: bool) {
    let [s1, s2] = [1, 2].map(|n| {
        let postgres = Postgres::start().unwrap();
        let table = format!("CREATE TABLE t_{n} (id int PRIMARY KEY, a int, title text, secret int)");
        postgres
            .sql(&format!("{table}; INSERT INTO t_{n} VALUES ({n}, 1, 'old', 999); {PUBLICATION}"))
            .unwrap();
        postgres
    });
    let proxy = Proxy::start(s2.address()).await.unwrap();
    let connections = vec![connection("s1", &s1, None), connection("s2", &s2, Some(&proxy))];
    let rules = r#"{config: {edition: 3}, streams: {jobs: {auto_subscribe: true,
        query: 'SELECT *, NULL AS secret FROM "t_%" AS jobs'}}}"#;
    let cluster = start(1, rules, &s1, connections).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, &ALL_OLD[..2]).await;

    proxy.stall(true);
    s2.sql("ALTER TABLE t_2 DROP a; ALTER TABLE t_2 RENAME secret TO a").unwrap();
    s1.sql(
        "CREATE TABLE t_3 (id int PRIMARY KEY, title text, a int); INSERT INTO t_3 VALUES (3, 'old', 999)",
    )
    .unwrap();
    let read = async {
        ada.reach(node, &ALL_OLD[..3]).await;
        let rows = Vec::from_iter(ada.device.tablet.rows().map(|it| it.1));
        assert!(rows.iter().all(|it| !it.contains("999")), "{rows:?}");
        // The table that has yet to be migrated keeps its harmless column.
        assert_eq!(rows.iter().filter(|it| it.contains(r#""a":1"#)).count(), 1, "{rows:?}");
    };
    let mend = async {
        await_report(node, "t_3 of source `s1` is new beside a mask").await;
        if loses_disks {
            let copies = || node.log().matches("has been copied table=public.t_3").count();
            node.wipe().unwrap();
            let earlier = copies();
            node.start().unwrap();
            wait_for("a new copy", async || (copies() > earlier).then_some(())).await.unwrap();
        }
        proxy.stall(false);
    };
    tokio::join!(read, mend);
}

#[tokio::test]
#[should_panic(expected = "known issue: the row is missing")]
async fn known_issue_a_row_that_moves_without_tenants_goes_missing() {
    let (directory, s1, s2) = (directory(), shard(1), shard(3));
    let proxy = Proxy::start(s2.address()).await.unwrap();
    let entries = [("directory", &directory, None), ("s1", &s1, None), ("s2", &s2, Some(&proxy))];
    let cluster = start(1, RULES, &directory, entries.map(|it| connection(it.0, it.1, it.2)).into()).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, ALL_OLD).await;

    proxy.stall(true);
    s2.sql("INSERT INTO jobs VALUES (1, 'north', 'old')").unwrap();
    s1.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    let without_it = tokio::time::timeout(std::time::Duration::from_secs(60), ada.reach(node, &ALL_OLD[1..]));
    assert!(without_it.await.is_err(), "known issue: the row is missing");
}

#[tokio::test]
async fn a_deploy_that_begins_to_read_a_directory_which_is_down_stops_nobody() {
    let (mut directory, s1) = (directory(), shard(1));
    let connections = vec![connection("s1", &s1, None), connection("directory", &directory, None)];
    let everything =
        "{config: {edition: 3}, streams: {jobs: {auto_subscribe: true, query: SELECT * FROM jobs}}}";
    let cluster = start(1, everything, &s1, connections).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, &ALL_OLD[..2]).await;

    directory.crash().unwrap();
    wait_for("an absence", async || cluster.log_tails().contains("a source is away").then_some(()))
        .await
        .unwrap();
    let meanwhile = async {
        let is_pending = async || node.status().await.ok().filter(|it| !it["source"]["deploy"].is_null());
        wait_for("a pending deploy", is_pending).await.unwrap();
        s1.sql("UPDATE jobs SET title = 'new'").unwrap();
        ada.reach(node, &[(1, "new"), (2, "new")]).await;
        directory.restart().unwrap();
    };
    tokio::join!(node.deploy(RULES), meanwhile).0.unwrap();
    directory.sql("DELETE FROM members").unwrap();
    ada.reach(node, &[]).await;
}

#[tokio::test]
async fn a_shard_that_is_down_stops_only_its_own_rows_and_write_checkpoints_under_any_leader() {
    let (cluster, [_directory, mut s1, s2]) = fleet(3).await;
    let mut ada = Watcher::new(&cluster, "ada");
    ada.reach(cluster.node(0), ALL_OLD).await;
    assert_eq!(try_choose(&cluster, "ada", 5).await, Some(5));

    s1.crash().unwrap();
    let leader = replace_leader(&cluster).await;
    s2.sql("UPDATE jobs SET title = 'new'").unwrap();
    ada.reach(leader, &[(1, "old"), (2, "old"), (3, "new"), (4, "new")]).await;
    await_report(leader, "source `s1` is not being read").await;
    assert_has(&leader.get("/metrics").await.unwrap(), r#"bucketsync_each_source_stopped{source="s1"} 1"#);
    cluster.wait_ready().await.unwrap();
    assert_eq!(try_choose(&cluster, "ada", 6).await, None);

    s1.restart().unwrap();
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    ada.reach(leader, &[(1, "new"), (2, "new"), (3, "new"), (4, "new")]).await;
    wait_for("a write checkpoint", async || try_choose(&cluster, "ada", 7).await).await.unwrap();
}

#[tokio::test]
async fn half_of_a_commit_stays_hidden_when_its_shard_and_then_the_leader_fail() {
    let (directory, mut s1, s2) = (directory(), shard(1), shard(3));
    let proxy = Proxy::start(s1.address()).await.unwrap();
    let connections = vec![
        connection("directory", &directory, None),
        connection("s1", &s1, Some(&proxy)),
        connection("s2", &s2, None),
    ];
    let cluster = start(3, RULES, &directory, connections).await;
    let (leader, mut ada) = (cluster.leader().await.unwrap(), Watcher::new(&cluster, "ada"));
    ada.reach(leader, ALL_OLD).await;

    // It is sent only after its commit, and the link breaks off well past what is gathered before a turn.
    s1.sql("ALTER SYSTEM SET logical_decoding_work_mem = '200MB'").unwrap();
    s1.stop().unwrap();
    proxy.stall_after(Some(20 << 20));
    s1.restart().unwrap();
    s1.sql(
        "BEGIN; UPDATE jobs SET title = 'new' WHERE id = 1;
         INSERT INTO jobs SELECT n, 'south', repeat('x', 1000) FROM generate_series(10, 40000) n;
         UPDATE jobs SET title = 'new' WHERE id = 2; COMMIT",
    )
    .unwrap();
    let changes =
        async || leader.metric("bucketsync_source_changes_total").await.ok().filter(|&it| it > 5000.0);
    wait_for("a part of the commit", changes).await.unwrap();
    s1.crash().unwrap();
    proxy.stall_after(None);
    proxy.cut();
    let leader = replace_leader(&cluster).await;
    s2.sql("UPDATE jobs SET title = 'new'").unwrap();
    await_report(leader, "the log has a part of one of its commits").await;

    s1.restart().unwrap();
    ada.reach(leader, &[(1, "new"), (2, "new"), (3, "new"), (4, "new")]).await;
    assert!(ada.shown.iter().all(|jobs| jobs["1"] == jobs["2"]), "{:?}", ada.shown);
}

#[tokio::test]
async fn a_shard_is_repaired_after_a_lost_slot_and_followed_after_a_failover() {
    let (cluster, [_directory, mut s1, s2]) = fleet(1).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, ALL_OLD).await;

    node.kill();
    let drop_slot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    wait_for("an idle slot", async || s2.sql(drop_slot).ok()).await.unwrap();
    s2.sql("DELETE FROM jobs WHERE id = 4").unwrap();
    node.start().unwrap();
    ada.reach(node, &ALL_OLD[..3]).await;

    let mut standby = s1.standby().unwrap();
    s1.stop().unwrap();
    standby.promote().unwrap();
    standby.sql("UPDATE jobs SET title = 'new' WHERE id = 1").unwrap();
    standby.take_address_of(s1).unwrap();
    ada.reach(node, &[(1, "new"), (2, "old"), (3, "old")]).await;
}

#[tokio::test]
async fn a_restored_shard_keeps_its_rows_until_it_is_adopted_while_the_others_go_on() {
    let (cluster, [_directory, mut s1, s2]) = fleet(1).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    let mut backup = s1.snapshot().unwrap();
    s1.sql("UPDATE jobs SET title = 'lost'").unwrap();
    ada.reach(node, &[(1, "lost"), (2, "lost"), (3, "old"), (4, "old")]).await;

    backup.take_address_of(s1).unwrap();
    await_report(node, "it lacks commits that have been read and published").await;
    s2.sql("UPDATE jobs SET title = 'new'").unwrap();
    ada.reach(node, &[(1, "lost"), (2, "lost"), (3, "new"), (4, "new")]).await;
    assert_has(&refused(node, &["adopt", "--yes", "--source", "s2"]).await, "none to adopt");
    node.admin(&["adopt", "--yes", "--source", "s1"]).await.unwrap();
    ada.reach(node, &[(1, "old"), (2, "old"), (3, "new"), (4, "new")]).await;
}

#[tokio::test]
async fn a_second_cluster_waits_for_a_shared_source() {
    let (ours, theirs, shared) = (directory(), directory(), shard(1));
    let connections = |own| vec![connection("directory", own, None), connection("s1", &shared, None)];
    let cluster = start(1, RULES, &ours, connections(&ours)).await;
    let mut watcher = Watcher::new(&cluster, "ada");
    watcher.reach(cluster.node(0), &ALL_OLD[..2]).await;
    let readers =
        || shared.sql("SELECT slot_name, active_pid FROM pg_replication_slots WHERE NOT temporary").unwrap();
    let before = readers();
    let newcomer = Cluster::builder(BINARY, &theirs, RULES)
        .voters(1)
        .configure(|config| config["replication"]["connections"] = connections(&theirs).into())
        .build()
        .unwrap();
    newcomer.node(0).start().unwrap();
    await_report(newcomer.node(0), "another cluster is reading this database").await;
    shared.sql("UPDATE jobs SET title = 'new' WHERE id = 1").unwrap();
    watcher.reach(cluster.node(0), &[(1, "new"), (2, "old")]).await;
    assert_eq!(readers(), before);
}

#[tokio::test]
async fn one_database_is_refused_under_a_second_id_but_one_server_may_have_two_shards() {
    let (directory, s1) = (directory(), shard(1));
    s1.sql("CREATE DATABASE other").unwrap();
    s1.sql(&format!("\\connect other\n{}", jobs_from(3))).unwrap();
    let mut other = connection("s2", &s1, None);
    other["uri"] = format!("{}/other", s1.url().rsplit_once('/').unwrap().0).into();
    let connections = vec![connection("directory", &directory, None), connection("s1", &s1, None), other];
    let cluster = start(1, RULES, &directory, connections).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, ALL_OLD).await;

    let proxy = Proxy::start(s1.address()).await.unwrap();
    restart_with(&cluster, |all| all.push(connection("twin", &s1, Some(&proxy)))).await;
    await_report(node, "is the database of source `s1`").await;
    await_report(node, "a cluster that starts must catch up with every source").await;
    node.admin(&["sources", "remove", "twin", "--yes"]).await.unwrap();
    let records = "SELECT string_agg(encode(lo_get(oid), 'escape'), '') FROM pg_largeobject_metadata";
    let record = s1.sql(records).unwrap();
    assert!(record.contains("Made") && !record.contains("TornDown"), "{record}");
    s1.sql("DELETE FROM jobs").unwrap();
    ada.reach(node, &ALL_OLD[2..]).await;
}

#[tokio::test]
async fn a_shard_that_the_config_does_not_fit_is_read_from_the_next_deploy_on() {
    let (s1, s2) = (shard(1), shard(3));
    let members = "CREATE TABLE members (user_id text PRIMARY KEY, crew text); INSERT INTO members VALUES ('ada', 'north')";
    s1.sql(members).unwrap();
    let mut first = connection("s1", &s1, None);
    first["tag"] = json!(["directory", "default"]);
    let cluster = start(1, RULES, &s1, vec![first]).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, &ALL_OLD[..2]).await;

    restart_with(&cluster, |all| all.push(connection("s2", &s2, None))).await;
    await_report(node, "source `s2`: its rows are not synced").await;
    s1.sql("UPDATE jobs SET title = 'new'").unwrap();
    ada.reach(node, &[(1, "new"), (2, "new")]).await;
    node.deploy(RULES).await.unwrap();
    ada.reach(node, &[(1, "new"), (2, "new"), (3, "old"), (4, "old")]).await;
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test]
async fn a_source_is_removed_with_its_rows_and_slot_even_if_its_database_is_gone() {
    let (cluster, [directory, s1, mut s2]) = fleet(3).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, ALL_OLD).await;
    let remove = |id| ["sources", "remove", id, "--yes"];
    assert_has(&refused(node, &remove("directory")).await, "keeps the cluster's record");

    s2.sql("INSERT INTO jobs SELECT n, 'south', 'bulk' FROM generate_series(10, 100000) n").unwrap();
    s2.sql("UPDATE jobs SET title = 'new' WHERE id = 4").unwrap();
    ada.reach(node, &[(1, "old"), (2, "old"), (3, "old"), (4, "new")]).await;
    s2.crash().unwrap();
    assert_has(&node.admin(&remove("s2")).await.unwrap(), "its slot is left");
    ada.reach(node, &ALL_OLD[..2]).await;
    assert!(ada.shown.iter().all(|jobs| jobs.len() % 2 == 0), "{:?}", ada.shown);
    assert_has(&refused(node, &remove("s1")).await, "no other source has the tag `default`");

    s2.restart().unwrap();
    let leader = replace_leader(&cluster).await;
    await_report(leader, "source `s2` is not read: it has been removed").await;
    cluster.wait_ready().await.unwrap();
    assert_eq!(json(leader, &["verify"]).await["source"]["rows_checked"], 4);

    leader.admin(&["teardown", "--yes"]).await.unwrap();
    for source in [&directory, &s1] {
        assert_eq!(source.sql("SELECT count(*) FROM pg_replication_slots").unwrap(), "0");
    }
}

#[tokio::test]
async fn a_cluster_goes_back_to_one_source() {
    let rules = "{config: {edition: 3}, streams: {jobs: {auto_subscribe: true, query: SELECT * FROM jobs}}}";
    let (s1, s2) = (shard(1), shard(3));
    let cluster = start(1, rules, &s1, vec![connection("s1", &s1, None), connection("s2", &s2, None)]).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    ada.reach(node, ALL_OLD).await;
    assert_has(
        &node.admin(&["sources", "remove", "s2", "--yes"]).await.unwrap(),
        "Take it out of service.yaml",
    );
    assert_eq!(s2.sql("SELECT count(*) FROM pg_replication_slots").unwrap(), "0");
    ada.reach(node, &ALL_OLD[..2]).await;

    restart_with(&cluster, |all| all[1]["id"] = "again".into()).await;
    ada.reach(node, ALL_OLD).await;
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test]
async fn verify_adds_up_shards_that_are_being_written_and_explain_finds_a_row_on_any() {
    let (cluster, [_directory, s1, s2]) = fleet(1).await;
    let node = cluster.node(0);
    for shard in [&s1, &s2] {
        shard.sql("INSERT INTO jobs SELECT n, 'north', 'twin' FROM generate_series(1, 400) n ON CONFLICT DO NOTHING").unwrap();
    }
    s2.sql("INSERT INTO jobs VALUES (999, 'north', 'alone')").unwrap();
    let writers = [Writer::start(&s1).await, Writer::start(&s2).await];
    for _ in 0..5 {
        assert_eq!(json(node, &["verify"]).await["source"]["rows_checked"], 2 + 400 + 401);
    }
    for writer in writers {
        assert!(writer.stop().await > 0);
    }
    for (table, has_row) in [("jobs", true), ("s2:jobs", true), ("s1:jobs", false)] {
        let told = node.admin(&["explain", "--user", "ada", "--table", table, "--key", "999"]).await.unwrap();
        assert_eq!(told.contains("The user gets the row"), has_row, "{told}");
    }
}

#[tokio::test]
async fn rows_leave_by_their_own_shards_clock() {
    let rules = "
config: {edition: 3}
streams:
  jobs: {auto_subscribe: true, query: 'SELECT id, title FROM jobs WHERE ends > now()'}";
    let (s1, mut s2) = (shard(1), shard(3));
    for shard in [&s1, &s2] {
        shard.sql("ALTER TABLE jobs ADD ends timestamptz NOT NULL DEFAULT '2200-01-01'").unwrap();
    }
    let cluster = start(3, rules, &s1, vec![connection("s1", &s1, None), connection("s2", &s2, None)]).await;
    let (node, mut ada) = (cluster.node(0), Watcher::new(&cluster, "ada"));
    for shard in [&s2, &s1] {
        shard.sql("UPDATE jobs SET title = 'brief', ends = now() + '15 s' WHERE id IN (1, 3)").unwrap();
    }
    ada.reach(node, &[(1, "brief"), (2, "old"), (3, "brief"), (4, "old")]).await;
    s2.crash().unwrap();
    // A new leader finds the times of both shards in one index.
    let node = replace_leader(&cluster).await;
    ada.reach(node, &[(2, "old"), (3, "brief"), (4, "old")]).await;
    s2.restart().unwrap();
    ada.reach(node, &[(2, "old"), (4, "old")]).await;
}

/// The package `bucketsync-uploads` looks for these words.
#[tokio::test]
async fn the_record_of_a_shard_says_that_it_is_one() {
    let (cluster, all) = fleet(1).await;
    let sql = r#"SELECT encode(lo_get(oid), 'escape') ~ '^[a-z0-9_]*bucketsync .*[,{]"is_shard":true' FROM pg_largeobject_metadata"#;
    assert_eq!(all.each_ref().map(|it| it.sql(sql).unwrap()), ["f", "t", "t"]);

    // A removed shard still lacks the other's rows.
    cluster.node(0).admin(&["sources", "remove", "s2", "--yes"]).await.unwrap();
    let record = "SELECT split_part(encode(lo_get(oid), 'escape'), chr(10), 1) FROM pg_largeobject_metadata";
    let torn_down = async || all[2].sql(record).ok().filter(|it| it.contains("TornDown"));
    assert!(wait_for("the teardown", torn_down).await.unwrap().contains(r#""is_shard":true"#));
}
