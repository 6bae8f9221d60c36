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

const WIDELY_READ: &str = "
    CREATE TABLE members (id serial PRIMARY KEY, who text, crew int);
    CREATE TABLE orders (id int PRIMARY KEY, crew int);
    CREATE TABLE shares (id serial PRIMARY KEY, folder int, crew int);
    CREATE TABLE filings (id serial PRIMARY KEY, folder int, note int);
    CREATE TABLE notes (id int PRIMARY KEY, order_id int, readers text[], folders int[], title text, body text,
        until timestamptz);
    INSERT INTO orders VALUES (1, 1);";
const MY_CREWS: &str = "crew IN (SELECT crew FROM members WHERE who = auth.user_id())";

fn notes_where(columns: &str, condition: &str) -> String {
    format!(
        "config: {{edition: 3}}\nstreams:\n  notes:\n    query: SELECT {columns} FROM notes WHERE {condition}\n"
    )
}

fn note(readers: u32, bytes: u32) -> String {
    format!(
        "INSERT INTO notes SELECT 1, 1, array_agg('u' || n), array_agg(n), 'title', repeat('x', {bytes}),
             now() + interval '9 min' FROM generate_series(1, {readers}) n;"
    )
}

/// How many copies of the note are served, once none is said to be left out.
async fn copies(rig: &Rig) -> usize {
    rig.catch_up().await;
    assert_eq!(messages(rig), [""; 0]);
    rig.disks.model.lock().published.served("notes").filter(|(_, row)| row["id"] == 1).count()
}

#[tokio::test]
async fn a_timed_row_is_counted_by_the_copies_that_it_has_at_once() {
    let config = notes_where("id, body", "auth.user_id() IN readers AND until > now()");
    for (readers, bytes) in [(500, 25_000), (1, 11_000_000), (8000, 1)] {
        let rig = Rig::start(&format!("{WIDELY_READ}{}", note(readers, bytes)), &config).await;
        assert_eq!(copies(&rig).await, readers as usize);
    }
}

#[tokio::test]
async fn many_paths_to_a_bucket_count_as_one_copy() {
    let shares = "INSERT INTO shares (folder, crew) SELECT f, c FROM generate_series(1, 300) f, generate_series(1, 240) c;";
    let config = notes_where("id", &format!("folders && (SELECT folder FROM shares WHERE {MY_CREWS})"));
    let rig = Rig::start_unsealed(&format!("{WIDELY_READ}{shares}"), &config).await;
    rig.sql(&note(300, 1));
    assert_eq!(copies(&rig).await, 240);
}

#[tokio::test]
async fn a_chain_of_shares_stops_copying_before_it_runs_out_of_room() {
    let shares = "INSERT INTO shares (folder, crew) SELECT n % 12, n FROM generate_series(1, 360) n;
        INSERT INTO filings (folder, note) SELECT n, 1 FROM generate_series(0, 11) n;";
    let condition = format!(
        "id IN (SELECT note FROM filings WHERE folder IN (SELECT folder FROM shares WHERE {MY_CREWS}))"
    );
    let rig = Rig::start(&format!("{WIDELY_READ}{shares}"), &notes_where("id, body", &condition)).await;
    rig.sql(&note(1, 100_000));
    copies(&rig).await;
    // One folder's 30 crews have a copy each, and the other crews read it from their folder.
    let model = rig.disks.model.lock();
    let buckets = model.published.rows.values().filter(|data| data.len() > 100_000).count();
    assert!((1..=1 + 12 + 30).contains(&buckets), "{buckets}");
}

#[tokio::test]
async fn a_deploy_keeps_a_row_that_fits_each_config_but_not_both() {
    let joined = format!("order_id IN (SELECT id FROM orders WHERE {MY_CREWS})");
    for (condition, bytes, count) in [("auth.user_id() IN readers", 40_000, 500), (&joined, 14_000_000, 1)] {
        let schema = format!("{WIDELY_READ}{}", note(500, bytes));
        let rig = Rig::start(&schema, &notes_where("id, body", condition)).await;
        assert_eq!(copies(&rig).await, count);
        rig.at_every_checkpoint(move |it| assert_eq!(it.served("notes").count(), count));
        rig.deploy(&notes_where("id, body, title", condition)).await;
        rig.status_until("no problem", |it| it.problems.is_empty() && it.copy.is_none()).await;
        assert_eq!(copies(&rig).await, count);
        assert!(rig.disks.model.lock().published.served("notes").all(|(_, row)| row["title"] == "title"));
    }
}
