//! Changes to tables and publications, most of which put nothing in the stream.

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};

const NOTHING: &str = "SELECT NULL::jsonb, NULL::jsonb WHERE false";
const PARTITIONED: &str = "
    CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (50);
    CREATE TABLE high PARTITION OF items FOR VALUES FROM (50) TO (1000);";

async fn with_items(more: &str) -> Rig {
    Rig::start(&format!("{ITEMS} {} {more}", insert_items(1, 100)), BY_LIST).await
}

#[tokio::test]
async fn a_new_column_reaches_every_row_at_one_checkpoint() {
    let rig = with_items(&insert_items(101, 20_000)).await;
    rig.at_every_checkpoint(|it| {
        assert!([0, 20_000].contains(&it.served("by_list").filter(|(_, row)| row["n"] == 7).count()))
    });
    rig.sql("ALTER TABLE items ADD COLUMN n int DEFAULT 7; UPDATE items SET body = 'edited' WHERE id = 1;");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;

    rig.sql("ALTER TABLE items DROP COLUMN body");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn columns_that_nothing_reads_come_and_go_without_a_copy() {
    let rig =
        Rig::start(&format!("{ITEMS} {}", insert_items(1, 100)), &BY_LIST.replace('*', "id, list")).await;
    rig.sql(
        "UPDATE items SET list = 'a' WHERE id = 1; ALTER TABLE items ADD COLUMN n int DEFAULT 7;
         UPDATE items SET list = 'b' WHERE id = 2; ALTER TABLE items DROP COLUMN body;
         UPDATE items SET list = 'c' WHERE id = 3;",
    );
    rig.assert_serves("by_list", "SELECT jsonb_build_array(list), to_jsonb(i) - 'n' FROM items i").await;
    assert_eq!(rig.handle().status().counters.rows_copied, 100);
}

#[tokio::test]
async fn a_rewrite_is_followed_and_costs_only_what_it_changed() {
    let rig = with_items(&format!("UPDATE items SET body = {} WHERE id = 1;", large(12, "1"))).await;
    rig.sql("VACUUM FULL items");
    rig.status_until("the table to be checked", |status| status.counters.rows_copied == 200).await;
    assert_eq!(rig.ops(), 100);

    // The update leaves out a value that the rewrite has changed, and of which we have kept the old version.
    rig.sql("ALTER TABLE items ALTER body TYPE text USING upper(body); UPDATE items SET list = 'moved' WHERE id = 1;");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    rig.sql("UPDATE items SET list = 'again' WHERE id = 1; ALTER TABLE items ALTER body TYPE int USING length(body);");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_new_key_or_identity_is_followed() {
    let rig = with_items("").await;
    rig.sql("ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (body); DELETE FROM items WHERE id = 1;");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.sql("ALTER TABLE items REPLICA IDENTITY FULL, DROP CONSTRAINT items_pkey; DELETE FROM items WHERE id = 2;");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn tables_are_followed_through_moving_dropping_and_recreating() {
    let rig = with_items("").await;
    rig.sql("CREATE SCHEMA away; ALTER TABLE items SET SCHEMA away; UPDATE away.items SET list = 'unseen' WHERE id = 1;");
    rig.has_problem("public.items does not exist").await;
    rig.sql("ALTER TABLE away.items SET SCHEMA public");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;

    let before = rig.ops();
    rig.sql("BEGIN; CREATE TABLE new (LIKE items INCLUDING ALL); INSERT INTO new SELECT * FROM items WHERE id > 3;
             DROP TABLE items; ALTER TABLE new RENAME TO items; COMMIT;");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), before + 3, "rows that are the same in the new table stay as they are");

    rig.sql("ALTER TABLE items SET UNLOGGED");
    rig.has_problem("public.items is unlogged").await;
    rig.sql("DELETE FROM items WHERE id = 9; ALTER TABLE items SET LOGGED;");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    rig.sql("DROP TABLE items");
    rig.comes_to_serve("by_list", NOTHING).await;
}

#[tokio::test]
async fn a_table_that_matches_a_wildcard_appears_with_the_transaction_that_made_it() {
    let config = BY_LIST.replace("FROM items", "FROM \"items%\"");
    let mut rig = Rig::start(ITEMS, &config).await;
    rig.at_every_checkpoint(|it| assert!([0, 2].contains(&it.served("by_list").count())));
    rig.stop().await;
    rig.sql(
        "BEGIN; CREATE TABLE items_brief (LIKE items INCLUDING ALL);
         INSERT INTO items_brief VALUES (1, 'a'); INSERT INTO items VALUES (2, 'a'); COMMIT;
         BEGIN; DROP TABLE items_brief; DELETE FROM items; COMMIT;",
    );
    rig.lead();
    rig.assert_serves("by_list", NOTHING).await;

    rig.sql(
        "BEGIN; CREATE TABLE items_2 (LIKE items INCLUDING ALL);
         INSERT INTO items_2 VALUES (1, 'a'); INSERT INTO items VALUES (2, 'a'); COMMIT;",
    );
    rig.catch_up().await;
    assert_eq!(rig.disks.model.lock().published.served("by_list").count(), 2);
}

#[tokio::test]
async fn partitions_are_followed_whichever_way_they_are_published() {
    for via_root in [false, true] {
        let publication = format!(
            "CREATE PUBLICATION powersync FOR TABLE items WITH (publish_via_partition_root = {via_root})"
        );
        let rig = Rig::start(&format!("{PARTITIONED} {} {publication}", insert_items(1, 100)), BY_LIST).await;
        rig.sql(
            "UPDATE items SET id = id + 500 WHERE id < 10; UPDATE items SET list = 'moved' WHERE id > 90;",
        );
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        for change in [
            "ALTER TABLE items DETACH PARTITION high",
            "DELETE FROM high WHERE id = 60; ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (50) TO (1000)",
            "TRUNCATE low",
        ] {
            rig.sql(change);
            rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
        }
    }
}

#[tokio::test]
async fn a_childs_rows_are_its_parents_with_the_parents_columns() {
    let child = "CREATE TABLE child (secret text, PRIMARY KEY (id)) INHERITS (items)";
    let rig = with_items(&format!("{child}; INSERT INTO child VALUES (500, 'a', '', 'hush');")).await;
    rig.sql("INSERT INTO child VALUES (501, 'a', '', 'hush')");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    for change in
        ["ALTER TABLE child NO INHERIT items", "ALTER TABLE child INHERIT items", "DROP TABLE child"]
    {
        rig.sql(change);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn what_a_publication_left_out_for_a_while_is_made_good() {
    let rig = with_items("CREATE PUBLICATION powersync FOR TABLE items").await;
    for (id, lapse, remedy) in [
        (1, "ALTER PUBLICATION powersync DROP TABLE items", "ALTER PUBLICATION powersync ADD TABLE items"),
        (
            2,
            "ALTER PUBLICATION powersync SET TABLE items WHERE (id > 50)",
            "ALTER PUBLICATION powersync SET TABLE items",
        ),
        (3, "DROP PUBLICATION powersync", "CREATE PUBLICATION powersync FOR TABLE items"),
    ] {
        rig.sql(&format!("{lapse}; DELETE FROM items WHERE id = {id}; {remedy};"));
        rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_publication_that_leaves_out_deletes_stops_us_until_it_is_mended() {
    let rig = with_items("").await;
    rig.sql("ALTER PUBLICATION powersync SET (publish = 'insert'); DELETE FROM items WHERE id = 1;");
    rig.stopped_because("leaves out update, delete").await;
    rig.sql("ALTER PUBLICATION powersync SET (publish = 'insert, update, delete, truncate')");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn row_security_fails_the_copy_rather_than_empty_it() {
    let schema = format!(
        "{ITEMS} {} ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync;",
        insert_items(1, 10)
    );
    let mut rig = Rig::new(&schema);
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    let version = rig.begin_deploy(BY_LIST).await.version;
    let error =
        |status: &bucketsync_ingest::Status| status.deploy.as_ref().and_then(|deploy| deploy.error.clone());
    let status = rig.status_until("the copy to fail", |status| error(status).is_some()).await;
    assert!(error(&status).unwrap().contains("row-level security"), "{status:?}");

    rig.sql("ALTER ROLE sync BYPASSRLS");
    rig.active(version).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}
