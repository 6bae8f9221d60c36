use std::collections::BTreeSet;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, Proxy};

use crate::support::*;

/// About five ranges of pages.
const BIG: &str = "CREATE TABLE t (id int PRIMARY KEY, v text);
                   INSERT INTO t SELECT i, repeat('x', 700) FROM generate_series(1, 50000) i";

#[tokio::test]
async fn copy_and_stream_together_have_each_row_exactly_once() {
    let db = Db::start(&format!("{BIG}; CREATE SEQUENCE ids START 50001")).await;
    let stop = Arc::new(AtomicBool::new(false));
    let mut writers = tokio::task::JoinSet::new();
    for _ in 0..3 {
        let (client, stop) = (db.postgres.client().await.unwrap(), stop.clone());
        writers.spawn(async move {
            while !stop.load(Ordering::Relaxed) {
                client.batch_execute("INSERT INTO t VALUES (nextval('ids'), 'new')").await.unwrap();
            }
        });
    }
    let snapshot = db.snapshot(3).await;
    let mut rows = copy(&snapshot, &db.table("t").await).await;
    stop.store(true, Ordering::Relaxed);
    writers.join_all().await;

    let mut messages = db.drain(&mut db.try_stream(snapshot.position()).await.unwrap()).await;
    let mut is_newer = false;
    messages.retain(|message| {
        if let Message::Begin { xid, commit_lsn, .. } = *message {
            is_newer = !snapshot.snapshot.visibility().sees(xid);
            assert!(is_newer || commit_lsn < snapshot.snapshot.end());
        }
        is_newer
    });
    let streamed = changes(&messages);
    assert!(!streamed.is_empty() && rows.len() > 50_000, "the writers did not overlap the snapshot");
    rows.extend(streamed.iter().map(|line| line.strip_prefix("insert ").unwrap().to_owned()));
    rows.sort();
    assert!(rows.join("\n") == db.sql("SELECT id || '|' || v AS row FROM t ORDER BY row"));
}

#[tokio::test]
async fn a_table_that_is_rewritten_before_or_during_its_copy_is_refused() {
    let db = Db::start(BIG).await;
    let (table, snapshot) = (db.table("t").await, db.snapshot(2).await);
    let mut begun = snapshot.start(&table, &RowScope::Whole).await.unwrap();
    begun.next().await.unwrap();
    let migration = db.postgres.client().await.unwrap();
    migration
        .batch_execute("SET lock_timeout = '60s'; ALTER TABLE t ALTER v TYPE text USING upper(v)")
        .await
        .unwrap();
    assert!(matches!(rest(begun).await, Err(Error::TableChanged(_))));
    assert!(matches!(snapshot.read(&table, &RowScope::Whole).await, Err(Error::TableChanged(_))));
}

#[tokio::test]
async fn a_stalled_copy_lets_go_of_its_lock_and_then_goes_on_where_it_was() {
    for grant in ["SELECT", "SELECT (id, v)"] {
        let mut db =
            Db::start(&format!("{BIG}; CREATE USER sync REPLICATION; GRANT {grant} ON t TO sync")).await;
        db.options.user = "sync".into();
        let (table, snapshot) = (db.table("t").await, db.snapshot(2).await);
        let (mut copy, mut rows) = (snapshot.start(&table, &RowScope::Whole).await.unwrap(), Vec::new());
        let migration = db.postgres.client().await.unwrap();
        for column in ["a", "b", "c"] {
            rows.extend(copy.next().await.unwrap().unwrap());
            let ddl = format!(
                "SET lock_timeout = '60s'; ALTER TABLE t ADD {column} int; DELETE FROM t WHERE id % 9 = 0"
            );
            migration.batch_execute(&ddl).await.unwrap();
        }
        rows.extend(rest(copy).await.unwrap());
        let mut ids: Vec<u32> =
            rows.iter().map(|row| show(row).split('|').next().unwrap().parse().unwrap()).collect();
        ids.sort();
        assert!(ids.into_iter().eq(1..=50_000), "with {grant}");
    }
}

#[tokio::test]
async fn a_snapshot_makes_way_for_an_index_that_is_built_concurrently() {
    let db = Db::start(BIG).await;
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    let copy = snapshot.start(&table, &RowScope::Whole).await.unwrap();
    let migration = db.postgres.client().await.unwrap();
    migration.batch_execute("SET lock_timeout = '60s'").await.unwrap();
    migration.batch_execute("CREATE INDEX CONCURRENTLY ON t (id)").await.unwrap();
    assert!(matches!(rest(copy).await, Err(Error::Busy(_))));
}

#[tokio::test]
async fn partitions_are_read_through_a_grant_on_their_root() {
    for via_root in [true, false] {
        let schema = format!(
            "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id);
             CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE p2 PARTITION OF p DEFAULT;
             INSERT INTO p VALUES (1), (11); CREATE USER sync REPLICATION; GRANT SELECT ON p TO sync;
             CREATE PUBLICATION powersync FOR TABLE p WITH (publish_via_partition_root = {via_root})"
        );
        let mut db = Db::build(Postgres::builder(), &schema).await;
        db.options.user = "sync".into();
        let (table, snapshot) = (db.table(if via_root { "p" } else { "p2" }).await, db.snapshot(1).await);
        assert_eq!(copy(&snapshot, &table).await, ["1", "11"][usize::from(!via_root)..]);
        let second = RowScope::Parts(vec![db.sql("SELECT 'p2'::regclass::oid").parse().unwrap()]);
        assert_eq!(
            snapshot.read(&table, &second).await.unwrap().iter().map(show).collect::<Vec<_>>(),
            ["11"]
        );
        assert_eq!(show(&snapshot.fetch(&table, &["11"]).await.unwrap().unwrap()), "11");
    }
}

#[tokio::test]
async fn children_are_copied_alone_and_partitions_in_their_roots_column_order() {
    let schema = "CREATE TABLE parent (id int); CREATE TABLE child () INHERITS (parent); CREATE TABLE empty ();
                  INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2);
                  CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY LIST (id);
                  CREATE TABLE p1 (v text, id int NOT NULL); ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1);
                  CREATE TABLE rest PARTITION OF p DEFAULT PARTITION BY LIST (id);
                  CREATE TABLE p2 PARTITION OF rest DEFAULT; INSERT INTO p VALUES (1, 'a'), (2, 'b');
                  CREATE PUBLICATION powersync FOR ALL TABLES WITH (publish_via_partition_root)";
    let db = Db::build(Postgres::builder(), schema).await;
    let snapshot = db.snapshot(2).await;
    let mut copies = Vec::new();
    for table in db.tables().await {
        copies.push(format!("{} {:?}", table.name.name, copy(&snapshot, &table).await));
    }
    assert_eq!(copies, [r#"parent ["1"]"#, r#"child ["2"]"#, "empty []", r#"p ["1|a", "2|b"]"#]);
    assert_eq!(show(&snapshot.fetch(&db.table("p").await, &["1"]).await.unwrap().unwrap()), "1|a");
}

#[tokio::test]
async fn fetch_sees_the_snapshot_while_a_copy_is_stalled_and_a_dropped_copy_spoils_nothing() {
    let db = Db::start(&format!(
        r#"{BIG}; CREATE TABLE "q""" ("k'" text, n int, v int, PRIMARY KEY ("k'", n));
           INSERT INTO "q""" VALUES ('o''\', 1, 5)"#
    ))
    .await;
    let (snapshot, big, quoted) = (db.snapshot(2).await, db.table("t").await, db.table("q\"").await);
    db.sql(r#"UPDATE "q""" SET v = 6; INSERT INTO t VALUES (0, 'late')"#);
    let mut stalled = snapshot.start(&big, &RowScope::Whole).await.unwrap();
    stalled.next().await.unwrap().unwrap();
    assert_eq!(show(&snapshot.fetch(&quoted, &[r"o'\", "1"]).await.unwrap().unwrap()), r"o'\|1|5");
    assert_eq!(snapshot.fetch(&big, &["0"]).await.unwrap(), None);
    drop(stalled);
    assert_eq!(copy(&snapshot, &quoted).await, [r"o'\|1|5"]);
    assert_eq!(copy(&snapshot, &big).await.len(), 50_000);
}

#[tokio::test]
async fn a_cut_copy_never_looks_complete() {
    let mut db = Db::start(BIG).await;
    let proxy = Proxy::start(db.postgres.address()).await.unwrap();
    proxy.cut_after(Some(1 << 20));
    db.options.port = proxy.address().port();
    let snapshot = db.snapshot(2).await;
    let mut copy = snapshot.start(&db.table("t").await, &RowScope::Whole).await.unwrap();
    while let Ok(chunk) = copy.next().await {
        assert!(chunk.is_some());
    }
    assert!(copy.next().await.is_err());
}

#[tokio::test]
async fn row_security_is_an_error_and_not_an_empty_table() {
    let schema = "CREATE TABLE t (id int); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
                  CREATE USER sync REPLICATION; GRANT SELECT ON t TO sync";
    let mut db = Db::start(schema).await;
    db.options.user = "sync".into();
    let refusal = db.snapshot(1).await.read(&db.table("t").await, &RowScope::Whole).await.unwrap_err();
    assert!(matches!(&refusal, Error::Config(why) if why.contains("row-level security")), "{refusal}");
}

#[tokio::test]
async fn a_renewed_snapshot_still_gives_every_row_that_was_not_written() {
    let db = Db::start(BIG).await;
    let (table, snapshot) = (db.table("t").await, db.snapshot_that(WhenAwaited::Renew, 1).await);
    let mut copy = snapshot.start(&table, &RowScope::Whole).await.unwrap();
    let mut rows = copy.next().await.unwrap().unwrap();
    db.sql("DELETE FROM t WHERE id % 9 = 0");
    let migration = db.postgres.client().await.unwrap();
    migration.batch_execute("CREATE INDEX CONCURRENTLY ON t (id)").await.unwrap();
    rows.extend(rest(copy).await.unwrap());
    let ids: BTreeSet<u32> =
        rows.iter().map(|row| show(row).split('|').next().unwrap().parse().unwrap()).collect();
    assert!((1..=50_000).filter(|id| id % 9 > 0).all(|id| ids.contains(&id)));
    assert!(snapshot.snapshot.renewed_end() > Some(snapshot.snapshot.end()));
}

#[tokio::test]
async fn a_kept_snapshot_is_given_up_once_the_application_queues_behind_its_waiter() {
    let db = Db::start(&format!("{BIG}; CREATE TABLE other (id int)")).await;
    let (table, snapshot) = (db.table("t").await, db.snapshot_that(WhenAwaited::Keep, 1).await);
    let (index, alter) = (db.postgres.client().await.unwrap(), db.postgres.client().await.unwrap());
    let build =
        tokio::spawn(async move { index.batch_execute("CREATE INDEX CONCURRENTLY ON other (id)").await });
    let is_waiting =
        async || (db.sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1").then_some(());
    bucketsync_testkit::wait_for("the index to wait", is_waiting).await.unwrap();
    assert_eq!(copy(&snapshot, &table).await.len(), 50_000);
    assert!(!build.is_finished());
    alter.batch_execute("BEGIN; LOCK other; COMMIT").await.unwrap();
    build.await.unwrap().unwrap();
    assert!(matches!(snapshot.read(&table, &RowScope::Whole).await, Err(Error::Busy(_))));
}
