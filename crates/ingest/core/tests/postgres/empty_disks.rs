//! Holds outlast the loss of every disk.

use crate::support::{Disks, Rig};

const SCHEMA: &str = "
    CREATE TABLE notes (id int PRIMARY KEY);
    CREATE TABLE docs (id int PRIMARY KEY, level int); INSERT INTO docs VALUES (1, 1), (2, 9);
    CREATE TABLE log_1 (id int PRIMARY KEY); INSERT INTO log_1 VALUES (3);
    CREATE PUBLICATION powersync FOR TABLE notes, docs, log_1";
const CONFIG: &str = r#"
config: {edition: 3}
streams:
  notes: {queries: [SELECT * FROM notes, SELECT * FROM never_made]}
  docs: {query: SELECT * FROM docs WHERE level < 5}
  logs: {query: SELECT * FROM "log_%"}
"#;
const RENAME: &str = "ALTER TABLE docs RENAME TO old";

async fn start() -> Rig {
    let rig = Rig::new(SCHEMA);
    rig.active(rig.offer(CONFIG, None).await.version).await;
    let is_recorded = "SELECT count(*) FROM pg_largeobject_metadata
                       WHERE strpos(encode(lo_get(oid), 'escape'), ',' || 'docs'::regclass::oid || ']') > 0";
    rig.until("the record", async || (rig.sql(is_recorded) != "0").then_some(())).await;
    rig
}

async fn lose_disks(rig: &mut Rig, meanwhile: &str) {
    rig.stop().await;
    rig.sql(meanwhile);
    (rig.disks, rig.incarnation) = (Disks::holding(&[]), rig.incarnation + 1);
}

async fn resume(rig: &mut Rig) {
    rig.lead();
    rig.offer(CONFIG, None).await;
    rig.status_until("the config to be active", |it| it.config_version > 0).await;
    rig.write_checkpoint("resumed", None).await;
}

async fn assert_stays_held(stream: &'static str, lapse: &str, remedy: &str) {
    for (seen, unseen) in [(lapse, ""), ("", lapse)] {
        let mut rig = start().await;
        rig.sql(seen);
        rig.write_checkpoint("seen", None).await;
        for meanwhile in [unseen, ""] {
            lose_disks(&mut rig, meanwhile).await;
            rig.at_every_checkpoint_held_or_not(move |it| {
                assert!(it.prefix(stream).is_none() || it.is_held(stream) || it.served(stream).count() == 1);
            });
            resume(&mut rig).await;
            let is_held = |name| rig.disks.model.lock().published.is_held(name);
            rig.until("the others to be served", async || (!is_held("notes")).then_some(())).await;
            assert!(is_held(stream));
        }
        rig.sql(remedy);
        rig.catch_up().await;
    }
}

#[tokio::test]
async fn a_moved_table_stays_held() {
    let lapse = "CREATE SCHEMA old; ALTER TABLE docs SET SCHEMA old";
    assert_stays_held("docs", lapse, "ALTER TABLE old.docs SET SCHEMA public").await;
}

#[tokio::test]
async fn a_table_whose_successor_was_renamed_stays_held() {
    let swap = format!(
        "BEGIN; CREATE TABLE new (LIKE docs INCLUDING ALL); INSERT INTO new TABLE docs; DROP TABLE docs;
         ALTER PUBLICATION powersync ADD TABLE new; COMMIT; ALTER TABLE new RENAME TO docs; {RENAME}"
    );
    let mut rig = start().await;
    lose_disks(&mut rig, &swap).await;
    resume(&mut rig).await;
    rig.has_problem("tablets that read `docs` wait: ").await;
}

#[tokio::test]
async fn an_unpublished_match_of_a_wildcard_stays_held() {
    let [lapse, remedy] = ["DROP", "ADD"].map(|it| format!("ALTER PUBLICATION powersync {it} TABLE log_1"));
    assert_stays_held("logs", &lapse, &remedy).await;
}

#[tokio::test]
async fn a_missing_column_stays_held() {
    assert_stays_held(
        "docs",
        "ALTER TABLE docs DROP level",
        "BEGIN; ALTER TABLE docs ADD level int; UPDATE docs SET level = 4 * id; COMMIT",
    )
    .await;
}

#[tokio::test]
async fn a_renamed_table_and_its_renamed_columns_are_still_followed() {
    let mut rig = start().await;
    rig.sql(&format!("{RENAME}; ALTER TABLE old RENAME id TO n; ALTER TABLE old RENAME level TO secrecy"));
    let is_recorded =
        "SELECT count(*) FROM pg_largeobject_metadata WHERE encode(lo_get(oid), 'escape') LIKE '%secrecy%'";
    rig.until("the record", async || (rig.sql(is_recorded) != "0").then_some(())).await;
    for meanwhile in ["", "UPDATE old SET secrecy = 10 - secrecy"] {
        lose_disks(&mut rig, meanwhile).await;
        resume(&mut rig).await;
        let rows = "SELECT '[]'::jsonb, to_jsonb(d) FROM (SELECT n AS id, secrecy AS level FROM old WHERE secrecy < 5) d";
        rig.assert_serves("docs", rows).await;
    }
}

#[tokio::test]
async fn a_rename_that_no_leader_saw_is_held_until_it_is_undone() {
    for (rename, undo) in [
        (RENAME, "ALTER TABLE old RENAME TO docs"),
        ("ALTER TABLE docs RENAME level TO secrecy", "ALTER TABLE docs RENAME secrecy TO level"),
    ] {
        let mut rig = start().await;
        lose_disks(&mut rig, rename).await;
        resume(&mut rig).await;
        rig.has_problem("tablets that read `docs` wait: ").await;
        rig.sql(undo);
        rig.assert_serves("docs", "SELECT '[]'::jsonb, to_jsonb(docs) FROM docs WHERE level < 5").await;
    }
}

#[tokio::test]
async fn a_query_that_no_longer_fits_stays_held() {
    let [lapse, remedy] =
        ["text", "int"].map(|it| format!("ALTER TABLE docs ALTER level TYPE {it} USING level::{it}"));
    assert_stays_held("docs", &lapse, &remedy).await;
}

#[tokio::test]
async fn a_dropped_table_holds_nobody() {
    let mut rig = start().await;
    lose_disks(&mut rig, "DROP TABLE docs").await;
    resume(&mut rig).await;
    rig.catch_up().await;
    assert_eq!(rig.disks.model.lock().published.served("docs").count(), 0);
}
