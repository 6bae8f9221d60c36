//! Buckets whose names would show what a query hides.

use std::collections::BTreeSet;

use bucketsync_model::bucket_prefix;
use bucketsync_testkit::wait_for;

use crate::support::Rig;

/// The served buckets that have a report.
fn names(rig: &Rig) -> BTreeSet<String> {
    let published = &rig.disks.model.lock().published;
    let is_served = |name| {
        published.catalog.iter().flat_map(|it| it.prefixes.values()).any(|it| it == bucket_prefix(name))
    };
    published
        .rows
        .keys()
        .filter(|key| key[1] == "reports" && is_served(&key[0]))
        .map(|key| key[0].clone())
        .collect()
}

/// With the config active, and its names not sealed until the leader changes.
async fn start_unsealed(schema: &str, config: &str) -> Rig {
    let mut rig = Rig::start_unsealed(schema, config).await;
    rig.options.seals_names = true;
    rig
}

#[tokio::test]
async fn the_names_that_an_earlier_release_left_are_sealed() {
    let schema =
        "CREATE TABLE bans (author text PRIMARY KEY); CREATE TABLE reports (id int PRIMARY KEY, author text);
        INSERT INTO reports VALUES (1, 'bob@'), (2, 'bob@')";
    // Earlier releases kept no denial at ingest.
    let config = "config: {edition: 3}\nstreams:\n  s:\n    auto_subscribe: true\n    join_at_ingest: false
    query: SELECT id FROM reports WHERE NOT EXISTS (SELECT 1 FROM bans WHERE bans.author = reports.author)";
    let mut rig = start_unsealed(schema, config).await;
    assert!(names(&rig).first().unwrap().contains("bob@"));

    rig.change_leader().await;
    let sealed =
        async || Some(names(&rig)).filter(|it| it.len() == 1 && !it.first().unwrap().contains("bob@"));
    let sealed = wait_for("a sealed name", sealed).await.unwrap();

    rig.change_leader().await;
    rig.deploy(&format!("{config} AND id < 2")).await;
    rig.catch_up().await;
    assert_eq!(names(&rig), sealed, "an edit keeps the buckets");
}

#[tokio::test]
async fn sealing_waits_for_a_lost_table_and_ends_no_hold() {
    let schema = "CREATE TABLE aides (id text PRIMARY KEY, boss text); CREATE SCHEMA away;
        CREATE TABLE reports (id int PRIMARY KEY, author text); INSERT INTO reports VALUES (1, 'bob@')";
    let config = "config: {edition: 3}\nstreams:\n  s:\n    auto_subscribe: true
    query: SELECT id, '' AS author FROM reports WHERE author IN (SELECT boss FROM aides WHERE id = auth.user_id())";
    let mut rig = start_unsealed(schema, config).await;
    let (before, is_held) = (names(&rig), |rig: &Rig| !rig.disks.model.lock().published.holds.is_empty());
    rig.sql("ALTER TABLE reports SET SCHEMA away");
    wait_for("a hold", async || is_held(&rig).then_some(())).await.unwrap();

    rig.change_leader().await;
    rig.write_checkpoint("ada", None).await;
    rig.status_until("the end of any deploy", |it| it.deploy.is_none()).await;
    rig.write_checkpoint("ada", None).await;
    assert!(is_held(&rig) && names(&rig) == before, "the hold has ended");

    rig.sql("ALTER TABLE away.reports SET SCHEMA public");
    let is_sealed = async || names(&rig).pop_first().filter(|it| !it.contains("bob@"));
    wait_for("a sealed name", is_sealed).await.unwrap();
}
