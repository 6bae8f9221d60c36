//! Rows and their identities.

use bucketsync_ingest::{Refusal, Reply, Request};

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};

#[tokio::test]
async fn a_copy_and_then_the_stream_give_the_sources_rows() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 20_000)), BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 20_000);

    rig.sql(&insert_items(20_001, 20_010));
    rig.sql(
        "UPDATE items SET body = 'edited' WHERE id <= 10;
         UPDATE items SET list = 'moved' WHERE id BETWEEN 11 AND 20;
         UPDATE items SET list = NULL WHERE id BETWEEN 21 AND 30;
         UPDATE items SET id = -id WHERE id BETWEEN 31 AND 40;
         DELETE FROM items WHERE id BETWEEN 41 AND 50;",
    );
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 20_000 + 10 * (1 + 1 + 2 + 1 + 2 + 1));
}

#[tokio::test]
async fn an_update_that_changes_no_output_appends_no_op() {
    let config = BY_LIST.replace('*', "id, list");
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 100)), &config).await;
    rig.sql("UPDATE items SET body = 'nobody reads this'; UPDATE items SET list = list;");
    rig.catch_up().await;
    assert_eq!(rig.ops(), 100);
}

#[tokio::test]
async fn large_values_survive_updates_that_leave_them_out() {
    for identity in ["DEFAULT", "FULL"] {
        let copied =
            format!("INSERT INTO items VALUES (1, 'a', {}), (2, NULL, {});", large(12, "1"), large(12, "2"));
        let schema = format!("{ITEMS} ALTER TABLE items REPLICA IDENTITY {identity}; {copied}");
        let mut rig = Rig::start(&schema, BY_LIST).await;
        rig.sql(&format!(
            "INSERT INTO items VALUES (3, 'a', {}), (4, NULL, {});",
            large(12, "3"),
            large(12, "4")
        ));
        rig.catch_up().await;
        rig.change_leader().await;

        // Rows 2 and 4 were in no bucket. The live table is ahead of each update by the time that it is read.
        rig.sql("BEGIN; UPDATE items SET list = 'b'; UPDATE items SET id = id + 10; UPDATE items SET id = id - 9; COMMIT;");
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.handle().status().counters.rows_copied, 0, "no copy was needed");
    }
}

#[tokio::test]
async fn a_key_that_is_itself_left_out_comes_from_the_old_tuple() {
    let schema = "CREATE TABLE items (id text PRIMARY KEY, list text); ALTER TABLE items ALTER id SET STORAGE EXTERNAL;";
    let rig = Rig::start(schema, BY_LIST).await;
    rig.sql("INSERT INTO items VALUES (repeat('k', 2500), 'a'); UPDATE items SET list = 'b';");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.sql("DELETE FROM items");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_small_value_that_is_stored_out_of_line_is_fetched_once() {
    // The padding pushes `body` out of line, where it stays once the row is small again.
    let schema = "
        CREATE TABLE items (id int PRIMARY KEY, list text, body text, padding text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL, ALTER padding SET STORAGE PLAIN;
        INSERT INTO items VALUES (1, 'a', repeat('x', 50), repeat('p', 3000));
        UPDATE items SET padding = NULL;";
    let rig = Rig::start(schema, BY_LIST).await;
    rig.at_every_checkpoint(|it| assert!(it.served("by_list").all(|(_, row)| row["body"].is_string())));
    for list in ["b", "c", "d"] {
        rig.sql(&format!("UPDATE items SET list = '{list}'"));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
    assert_eq!(rig.handle().status().counters.rows_copied, 2);
}

#[tokio::test]
async fn the_synced_id_may_change_while_the_identity_does_not() {
    let schema = "
        CREATE TABLE items (id int PRIMARY KEY, list text, code text NOT NULL UNIQUE);
        ALTER TABLE items REPLICA IDENTITY USING INDEX items_code_key;
        INSERT INTO items VALUES (1, 'a', 'x'), (2, 'a', 'y');";
    let rig = Rig::start(schema, BY_LIST).await;
    rig.sql("UPDATE items SET id = 7 WHERE id = 1; UPDATE items SET code = 'z' WHERE id = 2;");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn full_identity_uses_the_primary_key() {
    let schema = format!("{ITEMS} ALTER TABLE items REPLICA IDENTITY FULL; {}", insert_items(1, 10));
    let rig = Rig::start(&schema, BY_LIST).await;
    rig.sql("UPDATE items SET body = 'edited'");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops(), 20, "one op for each update");
}

#[tokio::test]
async fn identical_rows_of_a_table_with_no_key_are_counted() {
    let schema = "
        CREATE TABLE items (id int, list text); ALTER TABLE items REPLICA IDENTITY FULL;
        INSERT INTO items VALUES (1, 'a'), (1, 'a'), (1, 'a'), (2, 'a');";
    let rig = Rig::start(schema, BY_LIST).await;
    rig.sql("INSERT INTO items VALUES (2, 'a'); UPDATE items SET list = list;");
    assert_eq!(rig.verify(false).await.totals[0].live_rows, 2);
    for _ in 0..5 {
        rig.sql("DELETE FROM items WHERE ctid = (SELECT max(ctid) FROM items)");
        rig.assert_serves("by_list", "SELECT DISTINCT jsonb_build_array(list), to_jsonb(i) FROM items i")
            .await;
    }
}

#[tokio::test]
async fn a_deferrable_key_may_be_swapped() {
    let schema = "
        CREATE TABLE items (id int PRIMARY KEY DEFERRABLE, list text); ALTER TABLE items REPLICA IDENTITY FULL;
        INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'c');";
    let rig = Rig::start(schema, BY_LIST).await;
    rig.sql("UPDATE items SET id = CASE WHEN id <= 2 THEN 3 - id ELSE 7 - id END");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn two_rows_with_one_synced_id_stay_apart() {
    let config = BY_LIST.replace('*', "list AS id, body");
    let rig =
        Rig::start(&format!("{ITEMS} INSERT INTO items VALUES (1, 'a', 'x'), (2, 'a', 'y');"), &config).await;
    rig.sql("DELETE FROM items WHERE id = 1");
    let expected = "SELECT jsonb_build_array(list), jsonb_build_object('id', list, 'body', body) FROM items";
    rig.assert_serves("by_list", expected).await;
}

#[tokio::test]
async fn a_row_leaves_one_of_its_buckets_and_stays_in_the_others() {
    let config =
        BY_LIST.replace("* FROM items WHERE list = bucket.list", "id FROM items WHERE bucket.list IN lists");
    let schema =
        "CREATE TABLE items (id int PRIMARY KEY, lists text[]); INSERT INTO items VALUES (1, '{c,a,b,a}');";
    let rig = Rig::start(schema, &config).await;
    rig.sql("UPDATE items SET lists = '{d,c,a}'");
    rig.assert_serves(
        "by_list",
        "SELECT jsonb_build_array(unnest(lists)), jsonb_build_object('id', id) FROM items",
    )
    .await;
    assert_eq!(rig.ops(), 3 + 2);
}

#[tokio::test]
async fn truncate_removes_only_its_tables_rows_in_order_and_at_once() {
    let schema = format!(
        "{ITEMS} {} CREATE TABLE notes (LIKE items INCLUDING ALL); INSERT INTO notes VALUES (1, 'list1', 'note');",
        insert_items(1, 30_000)
    );
    let mut rig =
        Rig::start(&schema, &format!("{BY_LIST}      - SELECT * FROM notes WHERE list = bucket.list")).await;
    rig.at_every_checkpoint(|it| assert!([30_001, 6].contains(&it.served("by_list").count())));
    rig.depose_when(|model| model.unpublished_ops() > 5_000);
    rig.sql(&format!(
        "BEGIN; {} TRUNCATE items; {} COMMIT;",
        insert_items(40_000, 40_009),
        insert_items(3, 7)
    ));
    rig.deposed().await;
    rig.lead();
    rig.assert_serves(
        "by_list",
        &format!("{ITEMS_BY_LIST} UNION ALL {}", ITEMS_BY_LIST.replace("items", "notes")),
    )
    .await;
}

#[tokio::test]
async fn a_rows_buckets_can_be_explained() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 3)), BY_LIST).await;
    let explain = async |table: &str, key: &[&str]| {
        rig.ask(Request::ExplainRow {
            table: table.into(),
            key: key.iter().map(|&value| value.into()).collect(),
        })
        .await
    };
    let Ok(Reply::Row(report)) = explain("items", &["2"]).await else { panic!() };
    let prefix = rig.disks.model.lock().published.prefix("by_list").unwrap().to_owned();
    let found: Vec<_> =
        report.buckets.iter().map(|it| (&*it.bucket, &*it.object_type, &*it.object_id)).collect();
    assert_eq!(found, [(&*format!("{prefix}[\"list2\"]"), "items", "2")]);

    assert!(
        matches!(explain("public.items", &["9"]).await, Ok(Reply::Row(report)) if report.buckets.is_empty())
    );
    assert!(matches!(explain("items", &["1", "2"]).await, Err(Refusal::Invalid(_))));
    assert!(matches!(explain("other", &["1"]).await, Err(Refusal::Invalid(_))));
}

#[tokio::test]
async fn a_table_with_a_key_and_no_id_gets_ids_of_its_keys() {
    let schema = "CREATE TABLE lines (a text, b int, PRIMARY KEY (b, a)); INSERT INTO lines VALUES ('x\",1', 2), ('x', 1);
        CREATE TABLE codes (code text PRIMARY KEY); INSERT INTO codes VALUES ('k')";
    let config = |list: &str| {
        format!("bucket_definitions: {{all: {{data: ['SELECT {list} FROM lines', SELECT * FROM codes]}}}}")
    };
    let rig = Rig::start(schema, &config("*")).await;
    let ids = || {
        Vec::from_iter(
            rig.disks
                .model
                .lock()
                .published
                .rows
                .keys()
                .filter(|it| it[0].starts_with("all#"))
                .map(|it| it[2].clone()),
        )
    };
    assert_eq!(ids(), ["k", r#"["x",1]"#, r#"["x\",1",2]"#]);

    let refusal = rig.ask(bucketsync_ingest::Request::Deploy { config: config("*, NULL AS a") }).await;
    assert!(format!("{refusal:?}").contains("of the key is masked"), "{refusal:?}");

    rig.sql("ALTER TABLE lines ADD id int; UPDATE lines SET id = 7 WHERE b = 1");
    rig.has_problem("has gained a column id").await;
    rig.catch_up().await;
    assert_eq!(ids(), ["k", r#"["x",1]"#, r#"["x\",1",2]"#]);
}
