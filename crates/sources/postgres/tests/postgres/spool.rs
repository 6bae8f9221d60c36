//! A stream that spools open transactions gives what one that waits for commits does.

use bucketsync_postgres::*;
use bucketsync_testkit::wait_for;

use crate::support::*;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v text); ALTER TABLE t ALTER v SET STORAGE EXTERNAL";

fn rows(first: u32, count: u32) -> String {
    format!(
        "INSERT INTO t SELECT n, repeat(md5(n::text), CASE WHEN n % 500 = 0 THEN 3000 ELSE 5 END)
         FROM generate_series({first}, {first} + {count} - 1) n;"
    )
}

fn spooling(directory: &tempfile::TempDir) -> Spooling {
    let mut spooling = Spooling::new(NamelessFiles::new(directory.path().into()));
    spooling.piece_bytes = Some(64 << 10);
    spooling
}

async fn stream(db: &Db, start: Lsn, spooling: Option<&Spooling>) -> Stream {
    let is_free =
        async || db.source.slot(&db.slot).await.unwrap().unwrap().holder_pid.is_none().then_some(());
    wait_for("the slot to be free", is_free).await.unwrap();
    let options = StreamOptions { spooling: spooling.cloned(), ..StreamOptions::default() };
    db.replication().await.stream(&db.slot, PUBLICATION, start, options).await.unwrap()
}

/// How many files this process has open in the directory.
#[cfg(target_os = "linux")]
fn open_files(directory: &tempfile::TempDir) -> usize {
    let files = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
    files.filter(|path| path.starts_with(directory)).count()
}

#[tokio::test]
async fn open_transactions_give_the_same_messages_as_committed_ones() {
    let (db, directory) = (Db::start(TABLE).await, tempfile::tempdir().unwrap());
    let start = db.create_slot().await;
    let mut spooled = stream(&db, start, Some(&spooling(&directory))).await;
    let scripts = [
        format!(
            "BEGIN; {} SAVEPOINT a; SAVEPOINT b; {} RELEASE b; {} ROLLBACK TO a; UPDATE t SET id = -id WHERE id < 900;
             SAVEPOINT c; DELETE FROM t WHERE id < -100; RELEASE c",
            rows(1, 3000),
            rows(10_000, 3000),
            rows(20_000, 10)
        ),
        format!("BEGIN; {}", rows(30_000, 3000)),
        format!("BEGIN; SAVEPOINT a; {} ROLLBACK TO a", rows(40_000, 3000)),
    ];
    let mut sessions = Vec::new();
    for script in scripts {
        sessions.push(db.postgres.client().await.unwrap());
        sessions.last().unwrap().batch_execute(&script).await.unwrap();
    }
    db.sql("INSERT INTO t VALUES (0, 'small')");
    let mut messages = db.drain(&mut spooled).await;
    assert_eq!(changes(&messages), ["insert 0|small"]);
    #[cfg(target_os = "linux")]
    assert_eq!(open_files(&directory), 3);

    for (session, end) in sessions.iter().zip(["COMMIT", "ROLLBACK", "COMMIT"]) {
        session.batch_execute(end).await.unwrap();
    }
    db.sql(&format!(
        "BEGIN; {} ALTER TABLE t ADD w int; TRUNCATE t; {} COMMIT",
        rows(50_000, 900),
        rows(1, 900)
    ));
    messages.extend(db.drain(&mut spooled).await);
    #[cfg(target_os = "linux")]
    assert_eq!(open_files(&directory), 0);

    drop(spooled);
    let plain = db.drain(&mut stream(&db, start, None).await).await;
    assert!(changes(&plain).len() > 6000 && changes(&messages) == changes(&plain));
    let commits = |messages: &[Message]| Vec::from_iter(messages.iter().filter_map(Message::commit_id));
    assert_eq!(commits(&messages), commits(&plain).split_last().unwrap().1, "the last is the drain's");
}

#[tokio::test]
async fn a_transaction_that_outgrows_the_spool_is_read_again_only_if_it_commits() {
    let (db, directory) = (Db::start(TABLE).await, tempfile::tempdir().unwrap());
    let (start, mut spooling) = (db.create_slot().await, spooling(&directory));
    spooling.max_bytes = 300 << 10;
    let mut first = stream(&db, start, Some(&spooling)).await;
    let session = db.postgres.client().await.unwrap();
    for script in ["BEGIN", &rows(1, 5000), "ROLLBACK; BEGIN", &rows(1, 5000)] {
        session.batch_execute(script).await.unwrap();
        assert!(changes(&db.drain(&mut first).await).is_empty());
        #[cfg(target_os = "linux")]
        assert_eq!(open_files(&directory), 0);
    }
    session.batch_execute("COMMIT").await.unwrap();
    assert!(matches!(failure(first).await, Error::Spool(_)));
    let mut second = stream(&db, start, Some(&spooling)).await;
    assert_eq!(changes(&db.drain(&mut second).await).len(), 5000);
}

/// Postgres puts on its disk what it decodes below the stream's start. If it sends over 4,096 of a subtransaction's
/// changes from there, and none later, it forgets that it has.
#[tokio::test]
async fn a_rollback_that_postgres_does_not_report_gives_no_rows() {
    let (db, directory) = (Db::start(TABLE).await, tempfile::tempdir().unwrap());
    let (_, spooling) = (db.create_slot().await, spooling(&directory));
    let session = db.postgres.client().await.unwrap();
    let script = format!("BEGIN; INSERT INTO t VALUES (0, 'kept'); SAVEPOINT a; {}", rows(1, 5000));
    session.batch_execute(&script).await.unwrap();
    let start = db.sql("SELECT pg_current_wal_insert_lsn()").parse().unwrap();
    let mut first = stream(&db, start, Some(&spooling)).await;
    session.batch_execute(&format!("SAVEPOINT b; {}", rows(10_000, 1000))).await.unwrap();
    assert!(changes(&db.drain(&mut first).await).is_empty());

    session.batch_execute("ROLLBACK TO a; COMMIT").await.unwrap();
    let error = loop {
        match next(&mut first).await {
            Ok(messages) => assert_eq!(changes(&messages).len(), 0),
            Err(error) => break error,
        }
    };
    assert!(matches!(&error, Error::Spool(why) if why.contains("rolled back")), "{error}");
    drop(first);
    let mut second = stream(&db, start, Some(&spooling)).await;
    assert_eq!(changes(&db.drain(&mut second).await), ["insert 0|kept"]);
}

#[tokio::test]
async fn an_open_transaction_that_lacks_the_publication_does_not_cost_the_slot() {
    let (db, directory) = (Db::start(TABLE).await, tempfile::tempdir().unwrap());
    let (start, spooling) = (db.create_slot().await, spooling(&directory));
    let session = db.postgres.client().await.unwrap();
    session
        .batch_execute(&format!("BEGIN; DROP PUBLICATION {PUBLICATION}; {}", rows(1, 3000)))
        .await
        .unwrap();
    db.sql("INSERT INTO t VALUES (0, 'small')");
    let error = failure(stream(&db, start, Some(&spooling)).await).await;
    assert!(matches!(error, Error::Spool(_)), "{error}");
    session.batch_execute("ROLLBACK").await.unwrap();
    let mut second = stream(&db, start, Some(&spooling)).await;
    assert_eq!(changes(&db.drain(&mut second).await), ["insert 0|small"]);
}
