//! A table that is published by its root, where only the partitions have keys.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{BY_LIST, ITEMS_BY_LIST, Rig, large, setting};

const SCHEMA: &str = "
    CREATE TABLE items (id int NOT NULL, day int, list text, body text) PARTITION BY LIST (day);
    CREATE TABLE day0 PARTITION OF items FOR VALUES IN (0);
    CREATE TABLE day1 PARTITION OF items FOR VALUES IN (1);
    CREATE TABLE day2 PARTITION OF items FOR VALUES IN (2);
    CREATE PUBLICATION powersync FOR TABLE items WITH (publish_via_partition_root);";
const KEYS: &str = "
    ALTER TABLE day1 ADD PRIMARY KEY (id); ALTER TABLE day2 ADD PRIMARY KEY (id, day);
    ALTER TABLE day0 REPLICA IDENTITY FULL;";

async fn start(rows: &str) -> Rig {
    Rig::start(&format!("{SCHEMA} {KEYS} INSERT INTO items {rows}"), BY_LIST).await
}

/// Returns how many rows have been copied in all.
async fn follow(rig: &Rig, script: &str) -> u64 {
    rig.sql(script);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.catch_up().await;
    rig.handle().status().counters.rows_copied
}

#[tokio::test]
async fn every_kind_of_change_is_followed_with_no_copy() {
    let rig = start(&format!("SELECT n, n % 3, 'a', {} FROM generate_series(1, 12) n", large(8, "n"))).await;
    let plan = bucketsync_rules::Plan::compile(BY_LIST).unwrap();
    let findings = bucketsync_ingest::validate(&*rig.as_source(), Some(&plan)).await.unwrap();
    assert!(findings.iter().any(|it| it.problem.contains("have the same id")), "{findings:?}");
    let copied = follow(&rig, "").await;
    for change in [
        "UPDATE items SET list = 'b'",
        "UPDATE items SET id = id + 100",
        "UPDATE items SET day = (day + 1) % 3",
        "UPDATE items SET list = NULL WHERE id < 107",
        "DELETE FROM items WHERE id % 2 = 0",
        "INSERT INTO items VALUES (102, 1, 'c'), (112, 0, 'c')",
    ] {
        assert_eq!(follow(&rig, change).await, copied, "{change}");
    }
}

#[tokio::test]
async fn a_table_that_only_grew_takes_its_key_at_the_first_update() {
    let rig = Rig::start(&format!("{SCHEMA} INSERT INTO items VALUES (1, 1, 'a')"), BY_LIST).await;
    let copied = follow(&rig, "").await;
    assert_eq!(follow(&rig, &format!("BEGIN; {KEYS} COMMIT")).await, copied);
    let copied = follow(&rig, "UPDATE items SET list = 'b'").await;
    assert_eq!(follow(&rig, "UPDATE items SET list = 'c'").await, copied);
}

#[tokio::test]
async fn rows_that_share_a_key_are_kept_apart() {
    let attach = "CREATE TABLE day3 (LIKE items, PRIMARY KEY (id)); INSERT INTO day3 VALUES (1, 3, 'b');
                  ALTER TABLE items ATTACH PARTITION day3 FOR VALUES IN (3)";
    let checks = [
        ("(1, 1, 'a'), (1, 2, 'b')", ""),
        ("(1, 1, 'a')", "INSERT INTO items VALUES (1, 2, 'b')"),
        // The first row is in no bucket.
        ("(1, 1, NULL)", "INSERT INTO items VALUES (1, 2, 'b')"),
        ("(1, 1, 'a'), (2, 2, 'b')", "UPDATE items SET id = 1"),
        ("(1, 1, 'a')", "BEGIN; INSERT INTO items VALUES (1, 0, 'b'); DELETE FROM day1; COMMIT"),
        ("(1, 1, 'a')", attach),
    ];
    for (rows, change) in checks {
        println!("{rows}; {change}");
        let mut rig = start(&format!("VALUES {rows}")).await;
        follow(&rig, change).await;
        rig.change_leader().await;
        follow(&rig, "DELETE FROM day1").await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: an update copies a table whose partitions repeat a key")]
async fn known_issue_partitions_repeat_a_key_of_their_own() {
    let rig = start("VALUES (1, 1, 'a'), (1, 2, 'b')").await;
    let before = follow(&rig, "").await;
    let after = follow(&rig, "UPDATE day1 SET list = 'c'").await;
    assert_eq!(after, before, "known issue: an update copies a table whose partitions repeat a key");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_the_stream_keeps_starting_again_comes_to_go_first() {
    let rig = start("SELECT n / 2, 1 + n % 2, 'a' FROM generate_series(0, 9999) n").await;
    let writer = rig.postgres.client().await.unwrap();
    let updates = "DO $$ BEGIN WHILE EXISTS (SELECT FROM day1 WHERE id = 2) LOOP
        UPDATE day1 SET body = random() WHERE id = 1; COMMIT; PERFORM pg_sleep(0.02); END LOOP; END $$";
    let readers = async {
        let is_copying = async || rig.handle().status().copy.as_ref().map(drop);
        rig.until("a copy", is_copying).await;
        let seen = std::sync::Arc::new(tokio::sync::Notify::new());
        let notify = seen.clone();
        rig.at_every_checkpoint(move |it| {
            if it.served("by_list").any(|(_, row)| row["list"] == "new") {
                notify.notify_one();
            }
        });
        rig.sql("UPDATE day1 SET list = 'new' WHERE id = 3");
        tokio::time::timeout(crate::support::PATIENCE, seen.notified()).await.expect("the readers starve");
        rig.sql("DELETE FROM day1 WHERE id = 2");
    };
    tokio::join!(writer.batch_execute(updates), readers).0.unwrap();
    follow(&rig, "DELETE FROM day2").await;
}

/// The new row has the key of one that the first copy has yet to reach.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_repeated_during_a_copy_is_noticed() {
    let rows = "INSERT INTO items SELECT n, 1, 'a' FROM generate_series(1, 20) n";
    let rig = Rig::new(&format!("{SCHEMA} {KEYS} {rows}; {BULK}"));
    rig.stall_when(|model| model.ops > 1000);
    let version =
        rig.begin_deploy(&format!("{BY_LIST}  bulk:\n    data: [SELECT * FROM bulk]")).await.version;
    rig.until("the copy", async || (rig.ops() > 1000).then_some(())).await;
    rig.sql("INSERT INTO items VALUES (7, 2, 'b')");
    rig.unstall();
    rig.active(version).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// A table that is copied first, under the same snapshot, and is far more than the log takes while it is stalled.
const BULK: &str =
    "CREATE TABLE bulk (id int PRIMARY KEY, body text); ALTER PUBLICATION powersync ADD TABLE bulk;
     INSERT INTO bulk SELECT n, repeat('x', 400) FROM generate_series(1, 100000) n";

#[tokio::test(flavor = "multi_thread")]
async fn random_changes_that_seldom_repeat_a_key_leave_the_right_rows() {
    let seed = setting("INGEST_SEED").unwrap_or_else(rand::random);
    println!("INGEST_SEED={seed}");
    let (mut rng, mut rig) = (StdRng::seed_from_u64(seed), start("VALUES (0, 0, 'a')").await);
    for _ in 0..12 {
        for _ in 0..8 {
            let (id, other, day) = (rng.random_range(0..60), rng.random_range(0..60), rng.random_range(0..3));
            let list = ["'a'", "'b'", "NULL"][rng.random_range(0..3)];
            let change = match rng.random_range(0..6) {
                0 | 1 => format!("INSERT INTO items VALUES ({id}, {day}, {list}, '{}')", rng.random::<u64>()),
                2 => format!("UPDATE items SET list = {list} WHERE id / 9 = {id} / 9 AND day = {day}"),
                3 => format!(
                    "UPDATE items SET id = {other} WHERE id = (SELECT min(id) FROM items WHERE id >= {id})"
                ),
                4 => format!("UPDATE items SET day = {day} WHERE id / 9 = {id} / 9"),
                _ => format!("DELETE FROM items WHERE id / 9 = {id} / 9 AND day = {day}"),
            };
            // A partition's own key may refuse it.
            _ = rig.try_sql(&change);
        }
        if rng.random_ratio(1, 4) {
            rig.change_leader().await;
        }
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}
