//! Validation under restricted roles and awkward publications, compared with what Postgres then does.

use bucketsync_postgres::*;
use bucketsync_testkit::Postgres;

use crate::support::*;

const SYNC_ROLE: &str =
    "CREATE USER sync REPLICATION; CREATE TABLE t (id int PRIMARY KEY, v text, secret text)";

async fn as_sync(db: &Db) -> Source {
    Source::connect(&ConnectOptions { user: "sync".into(), ..db.options.clone() }).await.unwrap()
}

async fn errors(source: &Source) -> Vec<Finding> {
    let findings = source.validate(PUBLICATION, &|_| true).await.unwrap();
    findings.into_iter().filter(|finding| finding.severity == Severity::Error).collect()
}

#[tokio::test]
async fn each_revoked_function_or_view_that_we_use_is_named_with_a_grant_that_works() {
    let db = Db::start(&format!("{SYNC_ROLE}; GRANT SELECT ON t TO sync")).await;
    let source = as_sync(&db).await;
    let revoke = |name: &str| {
        db.sql(&format!(
            "SELECT format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', oid::regprocedure) FROM pg_proc WHERE proname = '{name}' \\gexec
             SELECT format('REVOKE ALL ON %s FROM PUBLIC', relname) FROM pg_class WHERE relname = '{name}' \\gexec"
        ))
    };
    for unused in ["pg_sleep", "pg_stat_user_indexes"] {
        revoke(unused);
    }
    assert_eq!(errors(&source).await, []);
    // The last is called only by a view.
    for used in [
        "pg_logical_emit_message",
        "pg_terminate_backend",
        "pg_replication_slots",
        "pg_enum",
        "pg_lock_status",
    ] {
        revoke(used);
        let found = errors(&source).await;
        assert!(!found.is_empty() && found.iter().all(|it| it.problem.contains(used)), "{used}: {found:?}");
        found.iter().for_each(|finding| drop(db.sql(&finding.fix)));
        assert_eq!(errors(&source).await, []);
    }
}

#[tokio::test]
async fn limits_count_what_others_use_and_not_what_a_running_node_does() {
    let server = Postgres::builder().setting("max_replication_slots", "2").setting("max_wal_senders", "1");
    let limits = "ALTER ROLE sync CONNECTION LIMIT 3; ALTER DATABASE postgres CONNECTION LIMIT 50";
    let db = Db::build(server, &format!("{SYNC_ROLE}; {limits}; CREATE PUBLICATION powersync")).await;
    let source = as_sync(&db).await;
    let problems = async |connections, wal_senders, slots| {
        let found = source.check_capacity(Needs { connections, wal_senders, slots }, "test_").await.unwrap();
        found.into_iter().map(|finding| finding.problem).collect::<Vec<_>>().join("\n")
    };
    assert_eq!(problems(2, 1, 2).await, "");
    let all = problems(1000, 2, 3).await;
    for part in [
        "role sync has a connection limit of 3",
        "database postgres",
        "few connections",
        "few WAL senders",
        "few replication slots",
    ] {
        assert!(all.contains(part), "{part}: {all}");
    }

    let start = db.create_slot().await;
    assert!(problems(2, 0, 2).await.contains("too few replication slots are free: 1"));
    let options = ConnectOptions { user: "sync".into(), ..db.options.clone() };
    let connect = async || Replication::connect(&options, 1).await.ok();
    let replication = bucketsync_testkit::wait_for("the only WAL sender", connect).await.unwrap();
    let _stream = replication.stream(&db.slot, PUBLICATION, start, StreamOptions::default()).await.unwrap();
    assert_eq!(problems(2, 1, 2).await, "");
}

#[tokio::test]
async fn it_is_an_error_exactly_when_postgres_rejects_the_applications_updates() {
    let db = Db::start("SELECT").await;
    let plain = "CREATE TABLE t (id int PRIMARY KEY, v int)";
    let full = |table: &str| format!("{table}; ALTER TABLE t REPLICA IDENTITY FULL");
    let stored = "CREATE TABLE t (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (id + 1) STORED)";
    let in_key = stored.replace(" PRIMARY KEY", "").replace("STORED", "STORED PRIMARY KEY");
    let parts = "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY HASH (id);
                 CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0)";
    let via_root = "t WHERE (v > 0) WITH (publish_via_partition_root)";
    let mut rejections = 0;
    for (since, table, published) in [
        (14, plain.to_owned(), "t"),
        (14, full(plain), "t"),
        (14, stored.to_owned(), "t"),
        (14, full(stored), "t"),
        (14, in_key.clone(), "t"),
        (15, plain.to_owned(), "t (id)"),
        (15, plain.to_owned(), "t (v)"),
        (15, full(plain), "t (id, v)"),
        (15, in_key.clone(), "t (id, v)"),
        (15, plain.to_owned(), "t WHERE (id > 0)"),
        (15, plain.to_owned(), "t WHERE (id > 0 AND v > 0)"),
        (15, full(plain), "t WHERE (v > 0)"),
        (15, full(parts), via_root),
        (15, format!("{parts}; ALTER TABLE t0 REPLICA IDENTITY FULL"), via_root),
        (18, full(stored), "t WITH (publish_generated_columns = stored)"),
        (18, in_key, "t WITH (publish_generated_columns = stored)"),
        (18, full(&stored.replace("STORED", "VIRTUAL")), "t WITH (publish_generated_columns = stored)"),
    ] {
        if db.major_version() < since {
            continue;
        }
        db.sql(&format!(
            "DROP PUBLICATION powersync; DROP TABLE IF EXISTS t; {table}; INSERT INTO t (id, v) VALUES (1, 1);
             CREATE PUBLICATION powersync FOR TABLE {published}"
        ));
        let is_rejected = db.postgres.sql("UPDATE t SET v = 2").is_err();
        let findings = db.source.validate(PUBLICATION, &|_| false).await.unwrap();
        let is_error =
            findings.iter().any(|it| it.severity == Severity::Error && it.problem.contains("rejects"));
        assert_eq!(is_error, is_rejected, "{table}; {published}: {findings:?}");
        rejections += usize::from(is_rejected);
    }
    assert!(rejections >= 5 || db.major_version() == 14);
}
