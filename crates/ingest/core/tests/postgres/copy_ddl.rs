//! Rows that a copy gets twice, DDL that overlaps an open writer or a wait for a standby, and rows that are
//! streamed otherwise than they were copied.

use bucketsync_testkit::Postgres;
use itertools::Itertools;
use tokio_postgres::Client;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY);";

async fn start(postgres: Postgres, schema: &str) -> Rig {
    let rig = Rig::on(postgres, &format!("{NOTES} {schema}"));
    rig.deploy(&format!("{BY_LIST}  notes:\n    data: [SELECT * FROM notes]\n")).await;
    rig
}

/// Returns once a note that is written now has been served.
async fn pass_a_note(rig: &Rig) {
    let count: usize =
        rig.sql("INSERT INTO notes SELECT count(*) FROM notes RETURNING id + 1").parse().unwrap();
    let is_served = async || {
        let published = &rig.disks.model.lock().published;
        (!published.is_held("notes") && published.served("notes").count() == count).then_some(())
    };
    rig.until("a note", is_served).await;
}

async fn session(rig: &Rig, sql: &str) -> Client {
    let client = rig.postgres.client().await.unwrap();
    client.batch_execute(sql).await.unwrap();
    client
}

#[tokio::test]
async fn a_row_that_a_copy_gets_twice_is_put_once_and_goes_at_its_delete() {
    // An index that is not ready takes no entries, and so lets a key repeat.
    let ready =
        |is_ready| format!("UPDATE pg_index SET indisready = {is_ready} WHERE indrelid = 'items'::regclass;");
    let (rows, repeats) = (insert_items(1, 100_000), insert_items(1, 5));
    let rig =
        Rig::start(&format!("{ITEMS} {rows} {} {repeats} {}", ready(false), ready(true)), BY_LIST).await;
    assert_eq!(rig.ops(), 100_000);
    rig.deploy(&format!("{BY_LIST}  ids:\n    data: [SELECT id FROM items WHERE id < 9]\n")).await;
    rig.sql("DELETE FROM items WHERE id = 1");
    rig.assert_serves(
        "ids",
        "SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM generate_series(2, 8) id",
    )
    .await;
}

async fn assert_detached_rows_stay_away(postgres: impl Fn() -> Postgres) {
    for published in ["TABLE notes, items", "ALL TABLES"] {
        let schema = format!(
            "CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY HASH (id);
             CREATE TABLE gone PARTITION OF items FOR VALUES WITH (modulus 2, remainder 0);
             CREATE TABLE kept PARTITION OF items FOR VALUES WITH (modulus 2, remainder 1); {}
             CREATE PUBLICATION powersync FOR {published} WITH (publish_via_partition_root)",
            insert_items(1, 20)
        );
        let rig = start(postgres(), &schema).await;
        rig.sql("UPDATE items SET body = 'streamed'");
        rig.catch_up().await;
        let writer = session(&rig, "BEGIN; UPDATE items SET body = 'late'").await;
        let detacher = rig.postgres.client().await.unwrap();
        let detach = tokio::spawn(async move {
            detacher.batch_execute("ALTER TABLE items DETACH PARTITION gone CONCURRENTLY").await.unwrap();
        });
        let is_pending = "SELECT count(*) FROM pg_inherits WHERE inhdetachpending";
        rig.until("the detach to begin", async || (rig.sql(is_pending) == "1").then_some(())).await;
        // These copies start later than one of `items` that did not wait for the writer, and so give that time to end.
        for _ in 0..2 {
            rig.sql("ALTER TABLE notes ALTER id TYPE int USING id + 0");
            pass_a_note(&rig).await;
        }
        writer.batch_execute("COMMIT").await.unwrap();
        detach.await.unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_write_that_is_open_during_a_concurrent_detach_does_not_bring_its_rows_back() {
    assert_detached_rows_stay_away(|| Postgres::start().unwrap()).await;
}

#[tokio::test]
#[ignore = "needs Postgres 14 and 18"]
async fn a_write_that_is_open_during_a_concurrent_detach_does_not_bring_its_rows_back_on_postgres_14_and_18()
{
    for version in [14, 18] {
        assert_detached_rows_stay_away(|| Postgres::builder().version(version).start().unwrap()).await;
    }
}

#[tokio::test]
async fn a_write_to_a_partition_whose_detach_was_interrupted_is_not_its_former_roots() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY HASH (id);
                  CREATE TABLE gone PARTITION OF items FOR VALUES WITH (modulus 1, remainder 0);
                  CREATE PUBLICATION powersync FOR TABLE notes, items WITH (publish_via_partition_root)";
    let rig = start(Postgres::start().unwrap(), schema).await;
    rig.sql(&insert_items(1, 3));
    let reader = session(&rig, "BEGIN; SELECT FROM items").await;
    rig.try_sql("SET statement_timeout = 2000; ALTER TABLE items DETACH PARTITION gone CONCURRENTLY")
        .unwrap_err();
    drop(reader);
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.sql("UPDATE gone SET body = 'direct'");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn ddl_that_waits_for_a_standby_and_locks_out_no_writer_holds_its_tables_readers() {
    let plain = "CREATE TABLE items (id int PRIMARY KEY, list text, body mood);";
    let partitioned = "CREATE SCHEMA away; CREATE TABLE items (id int PRIMARY KEY, list text, body mood) PARTITION BY HASH (id);
                       CREATE TABLE away.part PARTITION OF items FOR VALUES WITH (modulus 1, remainder 0);";
    let by_name = "TABLE notes, items";
    let by_schema = "TABLES IN SCHEMA public WITH (publish_via_partition_root)";
    for (tables, published, ddl) in [
        (plain, by_name, "ALTER PUBLICATION powersync DROP TABLE items"),
        (
            plain,
            by_name,
            "SAVEPOINT s; ALTER PUBLICATION powersync SET TABLE notes, items WHERE (id < 0); RELEASE s",
        ),
        (plain, by_name, "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'"),
        (plain, by_schema, "ALTER PUBLICATION powersync SET TABLE notes"),
        (partitioned, by_schema, "ALTER TABLE items SET SCHEMA away"),
    ] {
        println!("{ddl}");
        let schema = format!(
            "CREATE TYPE mood AS ENUM ('sad', 'calm'); {tables} INSERT INTO items VALUES (1, 'a', 'sad');
             CREATE PUBLICATION powersync FOR {published}"
        );
        let postgres = Postgres::builder()
            .setting("synchronous_commit", "local")
            .setting("synchronous_standby_names", "absent");
        let rig = start(postgres.start().unwrap(), &schema).await;
        // An update of a partition would wait for its root's lock.
        let (write, after) = match tables == plain {
            true => ("UPDATE items SET body = 'calm'", &["calm"][..]),
            false => ("DELETE FROM away.part", &[][..]),
        };
        rig.at_every_checkpoint(move |it| {
            let bodies = it.served("by_list").map(|(_, row)| row["body"].clone()).collect_vec();
            assert_eq!(bodies, if it.served("notes").count() == 0 { &["sad"] } else { after });
        });
        let migration = session(&rig, &format!("SET synchronous_commit = on; BEGIN; {ddl}")).await;
        let _commit = tokio::spawn(async move { migration.batch_execute("COMMIT").await });
        let is_waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        rig.until("the commit to wait", async || (rig.sql(is_waiting) == "1").then_some(())).await;
        rig.sql(&format!("BEGIN; {write}; INSERT INTO notes VALUES (0); COMMIT"));
        rig.write_checkpoint("client", None).await;
        assert!(rig.disks.model.lock().published.is_held("by_list"));
    }
}

#[tokio::test]
async fn a_change_of_the_publication_that_is_rolled_back_releases_its_readers_and_held_no_others() {
    let schema =
        format!("{ITEMS} {} CREATE PUBLICATION powersync FOR TABLE notes, items", insert_items(1, 9));
    let rig = start(Postgres::start().unwrap(), &schema).await;
    let migration = session(&rig, "BEGIN; ALTER PUBLICATION powersync DROP TABLE items").await;
    rig.sql("UPDATE items SET body = 'new'");
    pass_a_note(&rig).await;
    let says_why = |why: &String| why.contains("publication or types");
    rig.status_until("the hold", |status| status.held_because.iter().any(says_why)).await;
    migration.batch_execute("ROLLBACK").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// Every machine has both of these locales, so only the copy and the new stream show that the change was noticed.
#[tokio::test]
async fn a_table_with_money_is_copied_when_lc_monetary_changes() {
    let schema = format!(
        "{ITEMS} {} ALTER TABLE items ADD prices money[]; INSERT INTO notes VALUES (0);",
        insert_items(1, 9)
    );
    let rig = start(Postgres::builder().setting("lc_monetary", "C").start().unwrap(), &schema).await;
    rig.catch_up().await;
    let copied = || rig.handle().status().counters.rows_copied;
    let stream = || {
        rig.sql("SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary")
    };
    let (before, old_stream) = (copied(), stream());
    rig.sql("ALTER SYSTEM SET lc_monetary = 'POSIX'; SELECT pg_reload_conf()");
    rig.until("a copy", async || (copied() > before).then_some(())).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(copied(), before + 9);
    assert_ne!(stream(), old_stream, "one stream has printed in two locales");
}

/// Only Postgres before 15.6 and 16.2 streams such a row wrongly.
#[tokio::test]
async fn a_keyless_row_that_is_older_than_a_columns_default_can_be_deleted() {
    let schema = "CREATE TABLE items (id int, list text); ALTER TABLE items REPLICA IDENTITY FULL;
                  INSERT INTO items VALUES (1, 'a'), (2, 'a'); ALTER TABLE items ADD body text DEFAULT 'default'";
    let rig = start(Postgres::start().unwrap(), schema).await;
    for write in ["DELETE FROM items WHERE id = 1", "UPDATE items SET id = 3"] {
        rig.sql(write);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}
