//! DDL between the queries of one copy, and between those of one description.

use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, wait_for};
use itertools::Itertools;

use crate::support::*;

const ROWS: u32 = 50_000;
const VIA_ROOT: &str = "CREATE PUBLICATION powersync FOR TABLE t WITH (publish_via_partition_root)";

fn fill(table: &str, region: u32) -> String {
    format!(
        "INSERT INTO {table} SELECT {region} * {ROWS} + n, {region}, repeat('x', 700), 'w' FROM generate_series(1, {ROWS}) n"
    )
}

/// Runs `ddl` while a copy of `t` is partway through a query. Returns what the copy gives, and how it ends.
async fn copy_around(db: &Db, ddl: &str) -> (Vec<String>, Result<()>) {
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    let mut copy = snapshot.start(&table, &RowScope::Whole).await.unwrap();
    let mut rows = copy.next().await.unwrap().unwrap();
    let migration = db.postgres.client().await.unwrap();
    migration.batch_execute(&format!("SET lock_timeout = '60s'; {ddl}")).await.unwrap();
    let outcome = loop {
        match copy.next().await {
            Ok(Some(chunk)) => rows.extend(chunk),
            ended => break ended.map(drop),
        }
    };
    (rows.iter().map(show).collect(), outcome)
}

/// Whether these are the first rows of a region, as they were filled in.
fn are_first_of(region: u32, rows: &[String]) -> bool {
    let row = |n| format!("{}|{region}|{}|w", region * ROWS + n, "x".repeat(700));
    rows.len() <= ROWS as usize && rows.iter().zip(1..).all(|(found, n)| *found == row(n))
}

#[tokio::test]
async fn a_copy_gives_no_row_of_a_table_that_has_been_rewritten_or_replaced() {
    for ddl in [
        "CREATE INDEX backwards ON t (id DESC); CLUSTER t USING backwards",
        "CREATE TABLE new AS SELECT * FROM t ORDER BY id DESC; ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t",
        "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME w TO v; ALTER TABLE t RENAME x TO w",
    ] {
        let db = Db::start(&format!("CREATE TABLE t (id int, region int, v text, w text); {}", fill("t", 1)))
            .await;
        let (rows, outcome) = copy_around(&db, ddl).await;
        assert!(are_first_of(1, &rows), "after {ddl}");
        assert!(matches!(outcome, Err(Error::TableChanged(_))), "after {ddl}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_copy_through_the_root_gives_no_row_of_a_partition_that_was_not_described() {
    let unlogged = "CREATE UNLOGGED TABLE t9 PARTITION OF t FOR VALUES IN (9); INSERT INTO t VALUES (0, 9)";
    for (grant, other) in
        ["SELECT", "SELECT (id, region, v, w)"].into_iter().cartesian_product(["", unlogged])
    {
        let schema = format!(
            "CREATE TABLE t (id int, region int, v text, w text) PARTITION BY LIST (region);
             CREATE TABLE rest PARTITION OF t DEFAULT; {}; CREATE TABLE t1 (LIKE t); {}; {other};
             CREATE USER sync REPLICATION; GRANT {grant} ON t TO sync; {VIA_ROOT}",
            fill("t", 2),
            fill("t1", 1)
        );
        let mut db = Db::build(Postgres::builder(), &schema).await;
        db.options.user = "sync".into();
        let (rows, outcome) = copy_around(&db, "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)").await;
        assert!(are_first_of(2, &rows), "with {grant}; {other}");
        match grant {
            "SELECT" => assert_eq!((rows.len(), outcome.is_ok()), (ROWS as usize, true)),
            _ => assert!(matches!(outcome, Err(Error::TableChanged(_))), "{outcome:?}"),
        }
    }
}

#[tokio::test]
async fn a_child_is_read_through_its_parent_only_if_its_rows_can_be_told_apart() {
    let mut db = Db::start(
        "CREATE TABLE t (id int); CREATE TABLE child (own int) INHERITS (t);
         INSERT INTO t VALUES (1); INSERT INTO child VALUES (2, 3);
         CREATE USER sync REPLICATION; GRANT SELECT (id, ctid) ON t TO sync",
    )
    .await;
    db.options.user = "sync".into();
    let (table, reading) = (&db.table("child").await, db.snapshot(1).await);
    let read = async |needed| {
        let copy = reading.snapshot.read(&Selection { table, needed, extent: &RowScope::Whole }, 1).await?;
        Ok::<_, Error>(rest(copy).await?.iter().map(show).collect_vec())
    };
    let is_denied =
        |it| matches!(it, Err(Error::Config(why)) if why.contains("permission denied for table child"));
    assert!(is_denied(read(&[true, false]).await));
    db.sql("GRANT SELECT ON t TO sync");
    assert_eq!(read(&[true, false]).await.unwrap(), ["2|<null>"]);
    assert!(is_denied(read(&[true, true]).await));
}

#[tokio::test]
async fn a_partition_that_loses_its_rows_during_a_description_is_not_described_as_empty() {
    let schema = format!(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE empty PARTITION OF t DEFAULT;
         CREATE TABLE filled PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1); {VIA_ROOT}"
    );
    let mut postgres = Postgres::start().unwrap();
    postgres.sql(&schema).unwrap();
    // This clears the counters that would show its row.
    postgres.crash().unwrap();
    postgres.restart().unwrap();
    let source = Source::connect(&options_for(&postgres)).await.unwrap();
    // Types are read after the relations, and before their sizes. Once its caches are warm, only that needs `pg_range`.
    source.describe(PUBLICATION).await.unwrap();
    let migration = postgres.client().await.unwrap();
    migration.batch_execute("BEGIN; LOCK pg_range").await.unwrap();
    let truncate = async {
        let waiters = "SELECT FROM pg_locks WHERE NOT granted";
        let is_waiting = async || migration.query_opt(waiters, &[]).await.unwrap().map(drop);
        wait_for("the description to wait", is_waiting).await.unwrap();
        migration.batch_execute("TRUNCATE filled; COMMIT").await.unwrap();
    };
    let publication = tokio::join!(source.describe(PUBLICATION), truncate).0.unwrap().unwrap();
    let heaps = &publication.tables[0].heaps;
    assert!(heaps.iter().all(|heap| heap.filenode == heap.oid), "it describes the files from before");
    let empty = heaps.iter().filter(|heap| publication.empty_heaps.contains(&heap.oid));
    assert_eq!(empty.map(|heap| &heap.name.name).collect_vec(), ["empty"]);
}
