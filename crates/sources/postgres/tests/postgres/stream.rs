use std::time::Duration;

use bucketsync_postgres::*;
use bucketsync_testkit::{Postgres, Proxy, wait_for};

use crate::support::*;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v text)";

async fn confirmed(db: &Db) -> Lsn {
    db.source.slot(&db.slot).await.unwrap().unwrap().confirmed_flush.unwrap()
}

async fn release(db: &Db, stream: Stream) {
    drop(stream);
    let is_free =
        async || db.source.slot(&db.slot).await.unwrap().unwrap().holder_pid.is_none().then_some(());
    wait_for("the slot to be free", is_free).await.unwrap();
}

async fn impatient_stream(db: &Db, options: &ConnectOptions) -> Stream {
    let start = db.create_slot().await;
    let impatient = StreamOptions { silence_limit: Duration::from_secs(2), ..StreamOptions::default() };
    Replication::connect(options, 1)
        .await
        .unwrap()
        .stream(&db.slot, PUBLICATION, start, impatient)
        .await
        .unwrap()
}

#[tokio::test]
async fn delivers_every_kind_of_change() {
    let db =
        Db::start(&format!("{TABLE}; ALTER TABLE t ALTER v SET STORAGE EXTERNAL; CREATE TABLE u ()")).await;
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    db.sql(
        "INSERT INTO t VALUES (1, repeat('x', 3000000)); UPDATE t SET id = 2; UPDATE t SET v = NULL; DELETE FROM t;
         BEGIN; INSERT INTO t VALUES (9, 'undone'); ROLLBACK; SELECT pg_logical_emit_message(false, 'other', 'x');
         ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (3, ''); UPDATE t SET v = 'b'; DELETE FROM t;
         TRUNCATE t, u",
    );
    let wanted = [
        &format!("insert 1|{}", "x".repeat(3_000_000)),
        "update key 1|<null> to 2|<unchanged>",
        "update 2|<null>",
        "delete key 2|<null>",
        "insert 3|",
        "update full 3| to 3|b",
        "delete full 3|b",
        "truncate 2",
    ];
    assert!(changes(&db.drain(&mut stream).await) == wanted);
}

#[tokio::test]
async fn acknowledges_only_what_it_is_told_and_resumes_exactly() {
    let db = Db::start(TABLE).await;
    let start = db.create_slot().await;
    let mut stream = db.try_stream(start).await.unwrap();
    // The first row is written first and committed last.
    let slow = db.postgres.client().await.unwrap();
    slow.batch_execute("BEGIN; INSERT INTO t VALUES (3, '')").await.unwrap();
    db.sql("INSERT INTO t VALUES (1, ''); INSERT INTO t VALUES (2, '')");
    slow.batch_execute("COMMIT").await.unwrap();
    let ends = commit_ends(&db.drain(&mut stream).await);

    let written = format!("SELECT write_lsn >= '{}' FROM pg_stat_replication", ends[2]);
    wait_for("a status update", async || (db.sql(&written) == "t").then_some(())).await.unwrap();
    assert_eq!(confirmed(&db).await, start);
    stream.acknowledger().acknowledge(ends[0]);
    wait_for("the acknowledgement", async || (confirmed(&db).await == ends[0]).then_some(())).await.unwrap();
    assert!(matches!(db.try_stream(ends[0]).await, Err(Error::SlotInUse(_))));
    release(&db, stream).await;

    assert!(matches!(db.try_stream(start).await, Err(Error::Gap { .. })));
    assert_eq!(changes(&db.drain(&mut db.try_stream(ends[1]).await.unwrap()).await), ["insert 3|"]);
}

#[tokio::test]
async fn an_idle_position_passes_unpublished_writes_but_loses_no_open_transaction() {
    let schema = format!("{TABLE}; CREATE TABLE other (id int); CREATE PUBLICATION powersync FOR TABLE t");
    let db = Db::build(Postgres::builder(), &schema).await;
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    let open = db.postgres.client().await.unwrap();
    open.batch_execute("BEGIN; INSERT INTO t VALUES (1, '')").await.unwrap();
    let end: Lsn = db.sql("INSERT INTO other VALUES (1); SELECT pg_current_wal_lsn()").parse().unwrap();
    let mut position = Lsn(0);
    while position < end {
        // Postgres 14 sends an empty transaction instead.
        for message in next(&mut stream).await.unwrap() {
            if let Message::Idle { position: reached } | Message::Commit { end_lsn: reached, .. } = message {
                assert!(reached > position);
                position = reached;
            }
        }
    }
    stream.acknowledger().acknowledge(position);
    wait_for("the acknowledgement", async || (confirmed(&db).await == position).then_some(())).await.unwrap();
    release(&db, stream).await;
    open.batch_execute("COMMIT").await.unwrap();
    assert_eq!(changes(&db.drain(&mut db.try_stream(position).await.unwrap()).await), ["insert 1|"]);
}

#[tokio::test]
async fn a_marker_follows_an_asynchronous_commit_and_waits_for_no_standby() {
    let server = Postgres::builder()
        .setting("synchronous_commit", "off")
        .setting("wal_writer_delay", "10s")
        .setting("synchronous_standby_names", "absent");
    let db = Db::build(server, &format!("{TABLE}; CREATE PUBLICATION powersync FOR TABLE t")).await;
    db.source.emit_marker("flush", b"").await.unwrap();
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    db.sql("INSERT INTO t VALUES (1, '')");
    assert_eq!(changes(&db.drain(&mut stream).await), ["insert 1|"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_stalls_past_every_timeout_loses_nothing() {
    let db = Db::start(TABLE).await;
    let mut stream = impatient_stream(&db, &db.options).await;
    db.sql("INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 50000) i");
    let blocked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event ILIKE 'WalSenderWriteData'";
    wait_for("backpressure", async || (db.sql(blocked) == "1").then_some(())).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(changes(&db.drain(&mut stream).await).len(), 50_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_link_is_kept_and_a_half_open_one_is_given_up() {
    let db = Db::start(TABLE).await;
    let proxy = Proxy::start(db.postgres.address()).await.unwrap();
    let mut stream =
        impatient_stream(&db, &ConnectOptions { port: proxy.address().port(), ..db.options.clone() }).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    db.drain(&mut stream).await;
    proxy.stall(true);
    let error = failure(stream).await;
    assert!(error.is_transient() && error.to_string().contains("silent"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_silent_because_it_is_busy_is_waited_for() {
    let db = Db::start(TABLE).await;
    let mut stream = impatient_stream(&db, &db.options).await;
    // Decoding the first change reads this catalog, and can say nothing while it waits.
    let locker = db.postgres.client().await.unwrap();
    locker.batch_execute("BEGIN; LOCK pg_publication").await.unwrap();
    db.sql("INSERT INTO t VALUES (1, '')");
    let is_locked =
        || db.sql("SELECT wait_event_type FROM pg_stat_activity WHERE backend_type = 'walsender'") == "Lock";
    wait_for("the sender to meet the lock", async || is_locked().then_some(())).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(is_locked());
    locker.batch_execute("COMMIT").await.unwrap();
    assert_eq!(changes(&db.drain(&mut stream).await), ["insert 1|"]);
}

#[tokio::test]
async fn a_publication_younger_than_the_slot_is_a_gap() {
    let db = Db::build(Postgres::builder(), TABLE).await;
    let start = db.create_slot().await;
    db.sql("INSERT INTO t VALUES (1, ''); CREATE PUBLICATION powersync FOR ALL TABLES");
    let error = failure(db.try_stream(start).await.unwrap()).await;
    assert!(matches!(error, Error::Gap { .. }), "{error}");
}

#[tokio::test]
async fn after_a_crash_the_slot_falls_back_and_nothing_is_repeated() {
    let mut db = Db::start(TABLE).await;
    let mut stream = db.try_stream(db.create_slot().await).await.unwrap();
    db.sql("INSERT INTO t VALUES (1, '')");
    let position = commit_ends(&db.drain(&mut stream).await)[0];
    stream.acknowledger().acknowledge(position);
    wait_for("the acknowledgement", async || (confirmed(&db).await == position).then_some(())).await.unwrap();
    db.postgres.crash().unwrap();
    assert!(failure(stream).await.is_transient());

    db.postgres.restart().unwrap();
    db.source = Source::connect(&db.options).await.unwrap();
    db.sql("INSERT INTO t VALUES (2, '')");
    assert_eq!(changes(&db.drain(&mut db.try_stream(position).await.unwrap()).await), ["insert 2|"]);
}
