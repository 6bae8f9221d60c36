//! A revocation reaches a tablet with the rest of its commit, so it waits for the end of a hold.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bucketsync_client::Connection;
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

/// Returns once the node has published all that is committed.
pub async fn until_published(cluster: &Cluster) {
    let since = Instant::now();
    let is_published = async || {
        let (age, status) = (since.elapsed().as_millis() as u64, cluster.node(0).status().await.ok()?);
        (status["source"]["staleness_ms"].as_u64()? < age).then_some(())
    };
    wait_for("the commit", is_published).await.unwrap();
}

/// Gives held tablets time to be sent what is committed.
pub async fn assert_waits(
    cluster: &Cluster,
    tablets: impl IntoIterator<Item = (&mut Device, &mut Connection)>,
) {
    until_published(cluster).await;
    for (device, connection) in tablets {
        let next = timeout(Duration::from_secs(3), device.complete(connection)).await;
        assert!(next.is_err(), "a held tablet completed a checkpoint");
    }
}

async fn revocation_comes_whole_after(migration: &str, undo: &str) {
    let (cluster, postgres, connected, connection) = synced().await;
    let [mut returning, fresh] = [(); 2].map(|()| Device::new(&cluster));
    returning.sync(cluster.node(0), &postgres).await;
    hold(&cluster, &postgres, migration).await;
    postgres.sql(&format!("BEGIN; {REVOKE}; COMMIT")).unwrap();
    let mut tablets = vec![(connected, connection)];
    for mut device in [returning, fresh] {
        let connection = device.connect(&cluster.node(0).url()).await.unwrap();
        tablets.push((device, connection));
    }
    assert_waits(&cluster, tablets.iter_mut().map(|(device, connection)| (device, connection))).await;

    postgres.sql(undo).unwrap();
    for (mut device, mut connection) in tablets {
        device.tablet.take_counters();
        device.complete(&mut connection).await.unwrap();
        assert!(device.titles("jobs").is_empty());
        assert_eq!(others(&device).map(|rows| Vec::from_iter(rows.into_values())).concat(), ["later"; 4]);
        let counters = device.tablet.counters();
        assert_eq!((counters.puts, counters.mismatches, counters.regressions), (4, 0, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_whose_rows_are_held_sees_no_part_of_a_commit_before_the_rest() {
    let [migration, undo] = ["DROP", "ADD"].map(|it| format!("ALTER TABLE notices {it} draft"));
    revocation_comes_whole_after(&migration, &format!("{undo} bool DEFAULT false")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_whose_lookup_is_held_sees_no_part_of_a_commit_before_the_rest() {
    revocation_comes_whole_after(
        "ALTER TABLE keys DROP lost",
        "ALTER TABLE keys ADD lost bool DEFAULT false",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn renames_delay_no_revocation() {
    let (_cluster, postgres, mut device, mut connection) = synced().await;
    postgres.sql("ALTER TABLE keys RENAME lost TO gone; ALTER TABLE notices RENAME TO news; UPDATE keys SET gone = true").unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.titles("tools").is_empty()).await);
    assert_eq!(device.titles("notices").len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_without_the_held_stream_lets_a_revocation_through() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    hold(&cluster, &postgres, "ALTER TABLE keys DROP lost").await;
    postgres.sql(REVOKE).unwrap();
    assert_has(&cluster.node(0).status().await.unwrap().to_string(), "Revocations wait too");
    cluster.node(0).deploy(RULES).await.unwrap();
    assert!(reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: she keeps her jobs")]
async fn known_issue_a_revocation_waits_for_the_end_of_a_hold() {
    let (cluster, postgres, mut device, mut connection) = synced().await;
    hold(&cluster, &postgres, "ALTER TABLE notices DROP draft").await;
    postgres.sql(REVOKE).unwrap();
    let is_revoked = reaches(&mut device, &mut connection, |it| it.titles("jobs").is_empty()).await;
    assert!(is_revoked, "known issue: she keeps her jobs");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_knows_of_the_rows_that_a_followed_rename_gives() {
    for (migration, old, new, is_counted) in [
        ("ALTER TABLE tools RENAME shelf TO rack", "WHERE shelf =", "WHERE id > 5 AND rack =", true),
        ("ALTER TABLE notices RENAME TO news", "notices WHERE NOT", "news WHERE", false),
    ] {
        let (cluster, postgres, _device, _connection) = synced().await;
        postgres.sql(migration).unwrap();
        until_published(&cluster).await;
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{RULES}{MORE_RULES}").replace(old, new)).unwrap();
        let preview = json(cluster.node(0), &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
        assert_eq!(preview["takes_rows_away"], true, "{preview}");
        assert!(!is_counted || preview["fleet"]["rows_lost"] == 1, "{preview}");
    }
}
