//! Rows that cannot be synced.

use bucketsync_ingest::ProblemKind::LeftOutRow;

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const OVERSIZED: &str = "repeat('x', 16 << 20)";

fn messages(rig: &Rig) -> Vec<String> {
    rig.handle().status().problems.into_iter().map(|problem| problem.message).collect()
}

#[tokio::test]
async fn a_row_is_a_problem_under_every_leader_until_it_is_mended() {
    let mut rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 3)), BY_LIST).await;
    rig.sql(&format!("UPDATE items SET body = {OVERSIZED} WHERE id = 2; UPDATE items SET list = 'b';"));
    rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND id <> 2")).await;
    rig.change_leader().await;
    rig.catch_up().await;
    assert_eq!(
        messages(&rig),
        ["row (2) of public.items is left out: column body is over 15 MiB, or is not valid text"]
    );
    assert_eq!(rig.verify(true).await.problems, rig.handle().status().problems);

    rig.sql("UPDATE items SET id = 20 WHERE id = 2");
    rig.catch_up().await;
    assert_eq!(
        messages(&rig),
        ["row (20) of public.items is left out: column body is over 15 MiB, or is not valid text"]
    );

    rig.sql("UPDATE items SET body = 'small' WHERE id = 20");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(messages(&rig), [""; 0]);
    assert_eq!(rig.verify(false).await.problems, []);
}

#[tokio::test]
async fn all_are_counted_and_ten_are_named() {
    let schema =
        format!("{ITEMS} INSERT INTO items SELECT n, repeat('l', 9000) FROM generate_series(1, 25) n");
    let rig = Rig::start(&schema, BY_LIST).await;
    let shown = async || {
        rig.catch_up().await;
        let named = messages(&rig).iter().filter(|message| message.starts_with("row (")).count();
        (rig.handle().status().count(LeftOutRow), named)
    };
    assert_eq!(shown().await, (25, 10));
    rig.sql("DELETE FROM items WHERE id <= 5; UPDATE items SET list = 'a' WHERE id <= 13");
    assert_eq!(shown().await, (12, 0));
    rig.verify(false).await;
    assert_eq!(shown().await, (12, 10));
    rig.sql("TRUNCATE items");
    assert_eq!(shown().await, (0, 0));
}

#[tokio::test]
async fn queries_that_do_not_need_the_large_value_still_apply() {
    let small = BY_LIST.replace('*', "id").replace("by_list", "ids");
    let both = format!("{BY_LIST}{}", small.replace("bucket_definitions:", ""));
    let ids = "SELECT jsonb_build_array(list), jsonb_build_object('id', id) FROM items";
    let schema = format!("{ITEMS} INSERT INTO items VALUES (1, 'a', {OVERSIZED}), (2, NULL, {OVERSIZED})");
    let rig = Rig::start(&schema, &both).await;
    rig.assert_serves("ids", &format!("{ids} WHERE id = 1")).await;
    rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND false")).await;
    assert_eq!(rig.handle().status().count(LeftOutRow), 1, "row 2 belongs in no bucket");

    rig.deploy(&small).await;
    rig.status_until("the deploy to mend the row", |status| status.problems.is_empty()).await;
    rig.assert_serves("ids", &format!("{ids} WHERE id = 1")).await;
}

/// A rig whose database has this encoding. `\x81` is no character in either that is used here.
async fn encoded(encoding: &str, schema: &str) -> Rig {
    let mut rig = Rig::new("");
    rig.stop().await;
    let create = format!("CREATE DATABASE postgres ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0");
    rig.postgres.sql(&format!("\\c template1\nDROP DATABASE postgres WITH (FORCE); {create}")).unwrap();
    rig.sql(&format!("{schema} CREATE PUBLICATION powersync FOR ALL TABLES"));
    rig.lead();
    rig.deploy(BY_LIST).await;
    rig
}

#[tokio::test]
async fn a_name_that_cannot_be_printed_stops_no_other_table() {
    for (encoding, name) in [("WIN1252", "81"), ("SQL_ASCII", "81"), ("EUC_JP", "a4a2a9a1")] {
        let rig = encoded(encoding, ITEMS).await;
        let ddl = format!(
            "DO $$ BEGIN EXECUTE format('CREATE TABLE %I ()', convert_from('\\x{name}', '{encoding}')); END $$"
        );
        rig.postgres.sql(&ddl).unwrap();
        rig.sql(&insert_items(1, 3));
        rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn a_value_that_cannot_be_printed_leaves_out_only_its_row() {
    for encoding in ["WIN1252", "SQL_ASCII"] {
        let bad = format!("convert_from('\\x81', '{encoding}')");
        let schema = format!(
            "{ITEMS} {} UPDATE items SET body = {bad} WHERE id = 2; CREATE TABLE unread (body text);",
            insert_items(1, 9)
        );
        let rig = encoded(encoding, &schema).await;
        rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND id <> 2")).await;
        rig.has_problem("row (2) of public.items is left out: column body").await;

        let copied = rig.handle().status().counters.rows_copied;
        rig.sql(&format!("BEGIN; DELETE FROM items WHERE id = 1; INSERT INTO unread VALUES ({bad}); COMMIT"));
        rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND id <> 2")).await;
        assert_eq!(rig.handle().status().counters.rows_copied, copied, "no synced change was lost");

        rig.sql(&format!(
            "BEGIN; UPDATE items SET body = {bad} WHERE id = 3; DELETE FROM items WHERE id IN (2, 4); COMMIT"
        ));
        rig.assert_serves("by_list", &format!("{ITEMS_BY_LIST} AND id <> 3")).await;
        assert_eq!(rig.verify(false).await.problems.len(), 1);
        rig.sql("UPDATE items SET body = 'mended' WHERE id = 3");
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(messages(&rig), [""; 0]);
    }
}
