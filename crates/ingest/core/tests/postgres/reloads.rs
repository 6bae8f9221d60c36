//! A table that is emptied and filled again in one transaction costs tablets only the rows that differ.

use bucketsync_row_index::Key;

use crate::support::tablet::streams;
use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

/// Of every 100 rows, it changes one and drops one. It adds one in all.
fn reload(empty: &str, rows: u32) -> String {
    format!(
        "BEGIN; CREATE TEMP TABLE next AS SELECT * FROM items; {empty};
         INSERT INTO items SELECT id, list, body || CASE WHEN id % 100 = 1 THEN '!' ELSE '' END FROM next WHERE id % 100 <> 2;
         {} COMMIT",
        insert_items(rows + 1, rows + 1)
    )
}

/// How many rows have got a new PUT since the checkpoint.
fn put_since(rig: &Rig, checkpoint: bucketsync_model::OpId) -> usize {
    let published = &rig.disks.model.lock().published;
    published
        .put_by
        .iter()
        .filter(|([bucket, ..], id)| bucket.starts_with("by_list") && **id > checkpoint)
        .count()
}

#[tokio::test]
async fn a_reload_puts_only_the_rows_that_differ() {
    let keyless =
        "CREATE TABLE items (id int, list text, body text); ALTER TABLE items REPLICA IDENTITY FULL;";
    let cases = [
        (ITEMS, "DELETE FROM items", 100),
        (ITEMS, "DELETE FROM items", 60_000),
        (ITEMS, "TRUNCATE items", 100),
        (ITEMS, "TRUNCATE items", 60_000),
        (keyless, "DELETE FROM items", 10_000),
        (keyless, "TRUNCATE items", 10_000),
    ];
    for (table, empty, rows) in cases {
        let rig = Rig::start(&format!("{table} {}", insert_items(1, rows)), BY_LIST).await;
        let before = rig.disks.model.lock().published.checkpoint;
        rig.sql(&reload(empty, rows));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(put_since(&rig, before), rows as usize / 100 + 1, "{table} {empty} of {rows}");
        // A row with no key that had been counted twice would outlive this.
        rig.sql("DELETE FROM items WHERE id < 50");
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
}

#[tokio::test]
async fn any_leader_can_finish_a_reload_and_no_checkpoint_has_part_of_it() {
    const ROWS: u32 = 40_000;
    let mut rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, ROWS)), BY_LIST).await;
    let before = rig.disks.model.lock().published.checkpoint;
    rig.at_every_checkpoint(|it| assert!([40_000, 19_601].contains(&it.served("by_list").count())));
    let index = rig.disks.index.clone();
    let notes = move || index.range(Key::DELETED).count();
    // Each leader ends with its first entry that notes a deleted row, brings one back or removes one.
    let depose_at_next_step = |rig: &Rig| {
        let (notes, earlier) = (notes.clone(), notes());
        rig.depose_when(move |_| notes() != earlier);
    };
    depose_at_next_step(&rig);
    rig.sql(
        &reload("DELETE FROM items; DELETE FROM next WHERE id > 20000", ROWS)
            .replace("<> 2", "NOT IN (2, 3)"),
    );
    rig.deposed().await;
    let mut terms = 1;
    while notes() > 0 {
        depose_at_next_step(&rig);
        rig.lead();
        rig.deposed().await;
        terms += 1;
    }
    assert!(terms >= 4, "only {terms} leaders took part");
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(put_since(&rig, before), 201);
}

#[tokio::test]
async fn status_names_the_table_of_a_job_that_makes_checkpoints_late() {
    let rig = Rig::start(ITEMS, BY_LIST).await;
    rig.stall_when(|model| model.unpublished_ops() > 0);
    rig.sql(&insert_items(1, 100_000));
    let names_it = |why: &String| why.ends_with("most of the latest changes are to public.items");
    rig.status_until("the job", |status| status.late_because.iter().any(names_it)).await;
    rig.unstall();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// Workers have learnt by then that the table's inserts need no lookup.
#[tokio::test]
async fn an_insert_finds_the_record_of_a_row_that_its_transaction_deleted_long_before() {
    let rig = Rig::start(ITEMS, BY_LIST).await;
    rig.sql(&insert_items(1, 30_000));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let before = rig.disks.model.lock().published.checkpoint;
    rig.sql(&format!(
        "BEGIN; DELETE FROM items WHERE id <= 100; {} {} COMMIT",
        insert_items(30_001, 90_000),
        insert_items(1, 100)
    ));
    rig.sql(&format!("BEGIN; DELETE FROM items WHERE id <= 100; {} COMMIT", insert_items(1, 100)));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(put_since(&rig, before), 60_000);
}

#[tokio::test]
async fn a_reload_of_timed_ranked_or_counted_rows_puts_only_those_that_differ() {
    // Each query as it is deployed, and as Postgres runs it.
    let queries = [
        ("SELECT id, body FROM items WHERE at > now() - interval '30 days'", "items", 1),
        (
            "SELECT id, body FROM items WHERE list = auth.user_id() ORDER BY id LIMIT 50",
            "(TABLE items ORDER BY id LIMIT 50) it",
            2,
        ),
        ("SELECT id, max(body) AS body FROM items GROUP BY id", "items", 1),
    ];
    for ((query, truth, puts), rows) in itertools::iproduct!(queries, [100, 20_000]) {
        let rig = Rig::start(
            &format!(
                r#"CREATE TABLE items (id int PRIMARY KEY, list text, body text COLLATE "C", at timestamptz);
                   INSERT INTO items SELECT n, 'a', 'old', now() - n * interval '1 minute' FROM generate_series(1, {rows}) n"#
            ),
            &streams(&[query]),
        )
        .await;
        rig.catch_up().await;
        let before = rig.disks.model.lock().published.checkpoint;
        rig.sql(
            "BEGIN; CREATE TEMP TABLE next AS TABLE items; UPDATE next SET body = 'new' WHERE id = 1; DELETE FROM items;
             INSERT INTO items SELECT * FROM next WHERE id <> 2; COMMIT",
        );
        let shown = rig.shown_column("items", "body").await;
        let shown = shown.iter().map(|(id, body)| format!("{id} {}", body.as_str().unwrap()));
        let wanted =
            rig.sql(&format!(r#"SELECT id || ' ' || body FROM {truth} ORDER BY id::text COLLATE "C""#));
        assert!(shown.eq(wanted.lines()), "{query}");
        let put_by = rig.disks.model.lock().published.put_by.clone();
        assert_eq!(
            put_by.iter().filter(|(row, id)| row[1] == "items" && **id > before).count(),
            puts,
            "{query}"
        );
        assert_eq!(rig.verify(false).await.differences, []);
    }
}
