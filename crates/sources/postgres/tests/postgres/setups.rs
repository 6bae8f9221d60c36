//! Ordinary databases and workloads that are easy to trip over.

use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, wait_for};

use crate::support::*;

async fn until(db: &Db, sql: &str) {
    wait_for(sql, async || (db.sql(sql) == "t").then_some(())).await.unwrap();
}

/// Whether the slot's creation waits for the transaction of this application.
fn is_awaited(application: &str) -> String {
    format!(
        "SELECT EXISTS (SELECT FROM pg_stat_activity slot, pg_stat_activity job
                        WHERE job.application_name = '{application}' AND job.pid = ANY (pg_blocking_pids(slot.pid)))"
    )
}

#[tokio::test]
async fn a_slot_is_created_beside_transactions_with_many_savepoints() {
    let db = Db::start("CREATE TABLE t (n int)").await;
    let begin = async |name: &str, rows: u32| {
        let client = db.postgres.client().await.unwrap();
        let sql = format!(
            "SET application_name = {name}; BEGIN; DO $$ BEGIN FOR i IN 1..{rows} LOOP
                 BEGIN INSERT INTO t VALUES (i); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$"
        );
        client.batch_execute(&sql).await.unwrap();
        client
    };
    // Postgres waits for two rounds of transactions, and takes its snapshot beside the third.
    let first = begin("first", 1).await;
    let (mut replication, slot) = (db.replication().await, db.slot.clone());
    let creation = tokio::spawn(async move { replication.create_slot(&slot).await });
    until(&db, &is_awaited("first")).await;
    let second = begin("second", 1).await;
    first.batch_execute("COMMIT").await.unwrap();
    until(&db, &is_awaited("second")).await;
    let third = begin("third", 2000).await;
    db.sql("INSERT INTO t VALUES (0)");
    second.batch_execute("COMMIT").await.unwrap();
    let is_made = "SELECT count(*) = 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL";
    let has_ended = async || (creation.is_finished() || db.sql(is_made) == "t").then_some(());
    wait_for("the slot", has_ended).await.unwrap();
    third.batch_execute("COMMIT").await.unwrap();

    let mut stream = db.try_stream(creation.await.unwrap().unwrap()).await.unwrap();
    assert_eq!(changes(&db.drain(&mut stream).await).len(), 2000);
}

#[tokio::test]
#[ignore = "needs Postgres 18"]
async fn postgres_18_keeps_the_stream_waiting_for_a_standby_that_has_a_copy_of_its_slot() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION powersync FOR ALL TABLES;
                  SELECT pg_create_physical_replication_slot('standby', true)";
    let db = Db::build(Postgres::builder().version(18), schema).await;
    let start = db.create_slot().await;
    db.replication().await.enable_failover(&db.slot).await.unwrap();
    db.sql("ALTER SYSTEM SET synchronized_standby_slots = 'standby'; SELECT pg_reload_conf()");
    until(&db, "SELECT current_setting('synchronized_standby_slots') <> ''").await;
    db.sql("INSERT INTO t VALUES (1)");
    let mut stream = db.try_stream(start).await.unwrap();
    let has_warned = async || db.postgres.log().contains("does not have active_pid").then_some(());
    wait_for("the warning", has_warned).await.unwrap();

    let _standby = db.postgres.standby_with(&[("primary_slot_name", "standby")]).unwrap();
    assert_eq!(changes(&db.drain(&mut stream).await), ["insert 1"]);
}

#[tokio::test]
async fn a_row_is_found_by_a_key_whose_type_or_value_names_a_closed_schema() {
    let mut db = Db::start(
        "CREATE SCHEMA closed; CREATE EXTENSION citext SCHEMA closed; CREATE TYPE closed.mood AS ENUM ('ok');
         CREATE DOMAIN closed.feeling AS closed.mood; CREATE TYPE closed.pair AS (a int, b text);
         CREATE DOMAIN closed.code AS varchar(5); CREATE FUNCTION closed.f() RETURNS int RETURN 1;
         CREATE TABLE t (a closed.citext, b closed.mood, c closed.feeling, d closed.pair, e closed.code, f regclass,
                         g regproc, h closed.mood[], PRIMARY KEY (a, b, c, d, e, f, g, h));
         INSERT INTO t VALUES ('Ada', 'ok', 'ok', '(1,z)', 'v', 'closed.pair', 'closed.f', '{ok}');
         CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON t TO sync",
    )
    .await;
    db.options.user = "sync".into();
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    let key = ["Ada", "ok", "ok", "(1,z)", "v", "closed.pair", "closed.f", "{ok}"];
    assert_eq!(show(&snapshot.fetch(&table, &key).await.unwrap().unwrap()), key.join("|"));
    for (column, other) in [(0, "Bob"), (3, "(2,z)"), (5, "public.t")] {
        let mut key = key;
        key[column] = other;
        assert!(snapshot.fetch(&table, &key).await.unwrap().is_none(), "{other}");
    }
    let source = Source::connect(&db.options).await.unwrap();
    let findings = source.validate(PUBLICATION, &|_| true).await.unwrap();
    assert!(findings.iter().any(|it| it.fix == "GRANT USAGE ON SCHEMA closed TO sync;"), "{findings:?}");
}

#[tokio::test]
async fn a_row_is_fetched_through_the_index_of_a_key_in_a_closed_schema() {
    let mut db = Db::start(
        "CREATE SCHEMA closed; CREATE TYPE closed.pair AS (a int); CREATE DOMAIN closed.id AS closed.pair;
         CREATE TABLE t (id closed.id PRIMARY KEY); INSERT INTO t SELECT ROW(i)::closed.pair FROM generate_series(1, 20000) i;
         ANALYZE t; CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON t TO sync",
    )
    .await;
    db.options.user = "sync".into();
    let (table, snapshot) = (db.table("t").await, db.snapshot(1).await);
    assert_eq!(show(&snapshot.fetch(&table, &["(7)"]).await.unwrap().unwrap()), "(7)");
    drop(snapshot);
    until(&db, "SELECT idx_tup_fetch = 1 FROM pg_stat_user_tables WHERE relname = 't'").await;
}

#[tokio::test]
async fn a_generated_key_is_refused_with_a_fix_that_works() {
    let schema = "CREATE TABLE t (email text, k text GENERATED ALWAYS AS (lower(email)) STORED PRIMARY KEY)";
    let db = Db::start(schema).await;
    let errors = async || {
        let findings = db.source.validate(PUBLICATION, &|_| true).await.unwrap();
        findings.into_iter().filter(|it| it.severity == Severity::Error).collect::<Vec<_>>()
    };
    let found = errors().await;
    assert!(found.len() == 1 && found[0].problem.contains("generated column k"), "{found:?}");
    if db.major_version() < 18 {
        db.sql(found[0].fix.split_inclusive(';').next().unwrap());
        assert_eq!(errors().await, []);
    }
}
