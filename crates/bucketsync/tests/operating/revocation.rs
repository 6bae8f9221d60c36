//! A held tablet gets the last checkpoint before the hold, less the buckets that it may no longer read.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_client::{Connection, Transport};
use bucketsync_testkit::{Cluster, Postgres, wait_for};
use tokio::time::timeout;

use crate::support::*;

const MORE_RULES: &str = "
  news:
    data: [SELECT * FROM notices WHERE NOT draft]
  by_shelf:
    parameters: SELECT shelf FROM keys WHERE user_id = request.user_id() AND NOT lost
    data: [SELECT * FROM tools WHERE shelf = bucket.shelf]
";
const MORE_SCHEMA: &str = "
    ALTER TABLE notices ADD draft bool NOT NULL DEFAULT false;
    CREATE TABLE keys (user_id text PRIMARY KEY, shelf int, lost bool);
    CREATE TABLE tools (id int PRIMARY KEY, shelf int, title text);
    INSERT INTO keys VALUES ('ada', 1, false);
    INSERT INTO tools VALUES (1, 1, 'saw'), (2, 2, 'axe');";
const REVOKE: &str = "DELETE FROM members WHERE user_id = 'ada'; UPDATE notices SET title = 'later'; UPDATE tools SET title = 'later'";

/// Ada has synced, and is still connected.
async fn synced() -> (Cluster, Postgres, Device, Connection) {
    let postgres = postgres();
    postgres.sql(MORE_SCHEMA).unwrap();
    let rules = format!("{RULES}{MORE_RULES}");
    let cluster = Cluster::builder(BINARY, &postgres, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new(&cluster);
    let connection = device.sync(cluster.node(0), &postgres).await;
    (cluster, postgres, device, connection)
}

async fn hold(cluster: &Cluster, postgres: &Postgres, migration: &str) {
    postgres.sql(migration).unwrap();
    let is_held =
        async || cluster.node(0).status().await.ok()?.to_string().contains("tablets that read").then_some(());
    wait_for("the hold", is_held).await.unwrap();
}

fn others(device: &Device) -> [BTreeMap<String, String>; 2] {
    ["notices", "tools"].map(|table| device.titles(table))
}

/// Returns whether a checkpoint came that passes the check.
async fn reaches(device: &mut Device, connection: &mut Connection, check: impl Fn(&Device) -> bool) -> bool {
    let follow = async {
        while !check(device) {
            device.complete(connection).await.expect("the node ended the stream");
        }
    };
    timeout(Duration::from_secs(30), follow).await.is_ok()
}

async fn revocation_passes_a_hold(table: &str, column: &str, is_connected: bool) {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    let before = others(&device);
    hold(&cluster, &postgres, &format!("ALTER TABLE {table} RENAME {column} TO renamed")).await;
    postgres.sql(REVOKE).unwrap();
    if !is_connected {
        connection = device.connect(&cluster.node(0).url()).await.unwrap();
    }
    assert!(
        reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await,
        "she keeps her jobs"
    );
    assert_eq!(others(&device), before, "the others stay at one commit");

    let undo = format!(
        "INSERT INTO members VALUES ('ada', 'north'); ALTER TABLE {table} RENAME renamed TO {column}"
    );
    postgres.sql(&undo).unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.titles("jobs").len() as u64 == ADAS_JOBS).await);
    assert!(
        others(&device).iter().all(|rows| !rows.is_empty() && rows.values().all(|title| title == "later"))
    );
    let counters = device.tablet.counters();
    assert_eq!((counters.mismatches, counters.regressions, counters.clears), (0, 0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_a_tablet_whose_other_rows_are_held() {
    tokio::join!(
        revocation_passes_a_hold("notices", "draft", true),
        revocation_passes_a_hold("notices", "draft", false)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_a_tablet_whose_other_lookup_is_held() {
    tokio::join!(
        revocation_passes_a_hold("keys", "lost", true),
        revocation_passes_a_hold("keys", "lost", false)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_tablet_gets_the_checkpoint_before_the_hold_after_compaction_and_a_restart() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    let (node, before) = (cluster.node(0), others(&device));
    hold(&cluster, &postgres, "ALTER TABLE notices RENAME draft TO renamed").await;
    postgres.sql(REVOKE).unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await);
    node.admin(&["compact", "--fold-all"]).await.unwrap();
    node.restart().unwrap();

    let mut fresh = Device::new(&cluster);
    let mut connection = wait_for("the node", async || fresh.connect(&node.url()).await).await.unwrap();
    assert!(reaches(&mut fresh, &mut connection, |it| others(it) == before).await);
    assert_eq!(fresh.tablet.counters().puts, 4, "it is sent none of the jobs");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_that_narrows_another_stream_reaches_a_held_tablet() {
    let narrow = async |edits: &[(&str, &str)]| {
        let (cluster, postgres, mut device, mut connection) = synced().await;
        let before = others(&device);
        hold(&cluster, &postgres, "ALTER TABLE keys RENAME lost TO renamed").await;
        let rules = edits.iter().fold(format!("{RULES}{MORE_RULES}"), |it, (from, to)| it.replace(from, to));
        cluster.node(0).deploy(&rules).await.unwrap();
        assert!(reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await, "{edits:?}");
        assert_eq!(others(&device), before);
    };
    tokio::join!(
        narrow(&[("= bucket.crew", "= bucket.crew AND id < 9")]),
        narrow(&[("FROM members WHERE", "FROM members WHERE crew = 'south' AND")]),
        narrow(&[("by_crew", "by_title"), ("WHERE crew =", "WHERE title =")]),
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a revocation waits for the hold of its own lookup")]
async fn known_issue_a_revocation_in_a_held_lookup_waits() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    assert_eq!(device.titles("tools").len(), 1);
    hold(&cluster, &postgres, "ALTER TABLE keys RENAME lost TO renamed").await;
    postgres.sql("UPDATE keys SET renamed = true").unwrap();
    let is_revoked = reaches(&mut device, &mut connection, |it| it.titles("tools").is_empty()).await;
    assert!(is_revoked, "known issue: a revocation waits for the hold of its own lookup");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_a_held_tablet_that_was_cut_off() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    postgres.sql("UPDATE notices SET title = 'cut'; UPDATE tools SET title = 'cut'").unwrap();
    while device.tablet.counters().puts <= ADAS_JOBS + 4 {
        let line = connection.next_line().await.unwrap().unwrap();
        device.tablet.receive(Transport::default().format(), line).unwrap();
    }
    hold(&cluster, &postgres, "ALTER TABLE notices RENAME draft TO renamed").await;
    postgres.sql(REVOKE).unwrap();
    let mut connection = device.connect(&cluster.node(0).url()).await.unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await);
    let titles = others(&device).map(|rows| Vec::from_iter(rows.into_values())).concat();
    assert_eq!(titles, ["cut"; 4], "it shows all of the last commit before the hold");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an app that awaits its write shows no revocation during a hold")]
async fn known_issue_a_revocation_waits_for_the_apps_own_write() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    hold(&cluster, &postgres, "ALTER TABLE notices RENAME draft TO renamed").await;
    device.tablet.await_write(crate::write_checkpoints::choose(&cluster, 1 << 62).await);
    postgres.sql(REVOKE).unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.tablet.buckets().count() == 2).await);
    assert!(
        device.titles("jobs").is_empty(),
        "known issue: an app that awaits its write shows no revocation during a hold"
    );
}
