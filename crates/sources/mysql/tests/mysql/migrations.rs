//! DDL and foreign keys that change rows which the binlog does not show, or that only seem to.

use anyhow::Result;
use bucketsync_source_api::{Error, RowScope, Selection};
use bucketsync_testkit::{MySql, wait_for};
use futures::TryStreamExt;

use crate::support::Follower;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

async fn following(setup: &str) -> Result<(MySql, Follower)> {
    let mysql = MySql::start()?;
    mysql.sql(setup)?;
    let follower = Follower::start(&mysql, &["t"]).await?;
    Ok((mysql, follower))
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn any_rebuild_of_a_table_with_a_stored_column_has_it_compared_on_mysql() -> Result<()> {
    let (mysql, mut follower) =
        following("CREATE TABLE t (id int PRIMARY KEY, at timestamp, day date AS (DATE(at)) STORED)").await?;
    for (sql, expected) in [
        ("ALTER TABLE t ADD CHECK (id > 0)", "copy(t);"),
        ("CREATE INDEX i ON t (at) ALGORITHM = COPY", "copy(t);"),
        ("DROP INDEX i ON t ALGORITHM = COPY", "copy(t);"),
        ("OPTIMIZE TABLE t", "copy(t);"),
        ("CREATE TABLE IF NOT EXISTS t (id int)", ""),
    ] {
        mysql.sql(sql)?;
        assert_eq!(follower.story().await?, expected, "{sql}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_cascade_is_missed_for_its_types_its_twin_or_an_unread_update_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let child =
        "FOREIGN KEY (p) REFERENCES p (id) ON UPDATE CASCADE ON DELETE CASCADE); INSERT INTO t VALUES (7, 1)";
    let plain = "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1)";
    let labelled = "CREATE TABLE p (id enum('a', 'b') PRIMARY KEY); INSERT INTO p VALUES (1)";
    let twins = "CREATE TABLE top (id int PRIMARY KEY); INSERT INTO top VALUES (1);
        CREATE TABLE p (id int PRIMARY KEY, top int, FOREIGN KEY (top) REFERENCES top (id) ON DELETE CASCADE,
            FOREIGN KEY (top) REFERENCES top (id) ON DELETE SET NULL); INSERT INTO p VALUES (1, 1)";
    let unread = "SET sql_log_bin = 0; ALTER TABLE p ADD n int; SET sql_log_bin = 1; UPDATE p SET id = 2;
        SET sql_log_bin = 0; ALTER TABLE p DROP n";
    for (parent, ty, first, delete) in [
        (labelled, "enum('b', 'a')", "DO 0", "DELETE FROM p"),
        (twins, "int", "DO 0", "DELETE FROM top"),
        (plain, "int", unread, "DELETE FROM p"),
    ] {
        mysql.sql(&format!(
            "DROP TABLE IF EXISTS t, p, top; {parent}; CREATE TABLE t (id int PRIMARY KEY, p {ty}, {child}"
        ))?;
        let mut follower = Follower::start(&mysql, &["t"]).await?;
        mysql.sql(first)?;
        follower.events().await?;
        assert_eq!(mysql.sql(&format!("{delete}; SELECT * FROM t"))?, "");
        let story = follower.story().await?;
        assert!(story == "?7;" || story == "copy(t);", "{parent}: {story:?}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_table_that_is_made_again_or_filled_outside_the_binlog_is_compared_on_mysql() -> Result<()> {
    let (mysql, mut follower) = following(TABLE).await?;
    for (sql, expected) in [
        ("DELETE FROM t; OPTIMIZE TABLE t; TRUNCATE t", "-1; truncate;"),
        ("SET sql_log_bin = 0; DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY)", "copy(t);"),
        ("SET sql_log_bin = 0; INSERT INTO t VALUES (2)", "copy(t);"),
        ("DO 0", ""),
        ("INSERT INTO t VALUES (3)", "+3;"),
    ] {
        // The catalog's times are whole seconds. Each step has a new stream, as under a new leader.
        follower.stop();
        mysql.sql(&format!("{sql}; DO SLEEP(1)"))?;
        follower.resume().await?;
        follower.catalog().await?;
        assert_eq!(follower.story().await?, expected, "{sql}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_name_that_is_being_created_or_cannot_exist_is_absent_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let mut job =
        mysql.client().args(["--execute", "CREATE TABLE slow SELECT SLEEP(600) AS n", "app"]).spawn()?;
    let sleeper = "SELECT id FROM information_schema.processlist WHERE state = 'User sleep'";
    let id = wait_for("the job", async || mysql.sql(sleeper).ok().filter(|it| !it.is_empty())).await?;
    let catalog =
        async { Follower::start(&mysql, &["t", "slow", &"x".repeat(70), "😀"]).await?.catalog().await }.await;
    mysql.sql(&format!("KILL {id}"))?;
    job.wait()?;
    assert_eq!(catalog.map(|it| (it.tables.len(), it.unusable))?, (1, Vec::new()));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn the_stream_does_not_queue_behind_ddl_on_a_child_table_on_mysql() -> Result<()> {
    let child = "CREATE TABLE c (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)";
    let mysql = MySql::start()?;
    mysql.sql(&format!("{TABLE}; {child}"))?;
    let mut job = mysql.client().args(["--execute", "BEGIN; DELETE FROM c; DO SLEEP(600)", "app"]).spawn()?;
    let sleeper = "SELECT id FROM information_schema.processlist WHERE state = 'User sleep'";
    let id = wait_for("the lock", async || mysql.sql(sleeper).ok().filter(|it| !it.is_empty())).await?;
    let mut ddl = mysql.client().args(["--execute", "ALTER TABLE c ADD n int", "app"]).spawn()?;
    let queued = "SELECT id FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
    wait_for("the DDL to wait", async || mysql.sql(queued).ok().filter(|it| !it.is_empty())).await?;
    let mut follower = Follower::start(&mysql, &["t", "c"]).await?;
    // A marker comes through while one and the same statement of ours waits for the lock.
    let waiter = &format!("{queued} AND user = 'sync'");
    let mut has_passed = false;
    for _ in 0..100 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        let before = mysql.sql(waiter)?;
        follower.events().await?;
        if !before.is_empty() && mysql.sql(waiter)? == before {
            has_passed = true;
            break;
        }
    }
    mysql.sql(&format!("KILL {id}"))?;
    job.wait()?;
    ddl.wait()?;
    assert!(has_passed);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_copy_that_cannot_be_paged_makes_way_for_ddl_on_mysql() -> Result<()> {
    let (mysql, follower) = following(
        "CREATE TABLE t (id double PRIMARY KEY, body mediumtext);
         INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600)
         SELECT n, REPEAT('x', 100000) FROM s",
    )
    .await?;
    let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
    let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
    let mut chunks = snapshot.read(&selection, 1).await?;
    chunks.try_next().await?;
    mysql.sql("SET lock_wait_timeout = 40; ALTER TABLE t ADD n int")?;
    assert!(matches!(chunks.try_concat().await, Err(Error::Busy(_))));
    Ok(())
}

/// Its first page is far larger than the queue of chunks and the socket's buffers.
const WIDE_TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, body mediumtext);
    INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600)
    SELECT n, REPEAT('x', 100000) FROM s";

/// The runtime has one thread, so the reader is frozen while the test runs a statement.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_reader_that_freezes_in_a_page_loses_its_lock_on_mysql() -> Result<()> {
    for is_amid_rows in [false, true] {
        let (mysql, follower) = following(WIDE_TABLE).await?;
        let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
        let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
        let mut chunks = snapshot.read(&selection, 1).await?;
        if is_amid_rows {
            chunks.try_next().await?;
        }
        while !is_amid_rows && mysql.sql("SET lock_wait_timeout = 1; LOCK TABLES t WRITE").is_ok() {
            tokio::task::yield_now().await;
        }
        mysql.sql("SET lock_wait_timeout = 80; ALTER TABLE t ADD n int")?;
        assert!(matches!(chunks.try_concat().await, Err(Error::Transient(_))));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_page_that_ingest_does_not_take_keeps_no_lock_and_loses_no_row_on_mysql() -> Result<()> {
    let (mysql, follower) = following(WIDE_TABLE).await?;
    let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
    let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
    let mut chunks = snapshot.read(&selection, 1).await?;
    let mut rows = chunks.try_next().await?.unwrap();
    mysql.sql("SET lock_wait_timeout = 80; LOCK TABLES t WRITE")?;
    rows.extend(chunks.try_concat().await?);
    assert_eq!(rows.len(), 600);
    for (row, id) in rows.iter().zip(1..) {
        assert!(
            matches!(row.fields().next(), Some(Ok(bucketsync_source_api::Field::Text(it))) if it.parse() == Ok(id))
        );
    }
    Ok(())
}

async fn a_frozen_reader_loses_its_lock(table: &str, extent: RowScope) -> Result<()> {
    let (mysql, follower) = following(table).await?;
    let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
    let selection = Selection { table: &table, needed: &[true, true], extent: &extent };
    let mut chunks = snapshot.read(&selection, 1).await?;
    chunks.try_next().await?;
    mysql.sql("SET lock_wait_timeout = 80; ALTER TABLE t ADD n int")?;
    assert!(chunks.try_concat().await.is_err_and(|it| it.is_transient()));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_reader_that_freezes_in_a_table_with_no_pages_loses_its_lock_on_mysql() -> Result<()> {
    a_frozen_reader_loses_its_lock(&WIDE_TABLE.replace("id int", "id double"), RowScope::Whole).await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_reader_that_freezes_in_a_fetch_by_key_loses_its_lock_on_mysql() -> Result<()> {
    let keys = (1..=600).map(|id| vec![id.to_string()]);
    a_frozen_reader_loses_its_lock(WIDE_TABLE, RowScope::Keys(keys.collect())).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_read_that_ingest_was_too_slow_for_has_longer_the_next_time_on_mysql() -> Result<()> {
    let (mysql, follower) = following(&WIDE_TABLE.replace("id int", "id double")).await?;
    let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
    let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
    let mut chunks = snapshot.read(&selection, 1).await?;
    chunks.try_next().await?;
    let readers = "SELECT count(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE '%`t` WHERE TRUE'";
    wait_for("the server to give up", async || mysql.sql(readers).ok().filter(|it| it.trim() == "0")).await?;
    assert!(chunks.try_concat().await.is_err());

    mysql.sql("SET GLOBAL log_output = 'TABLE', general_log = 1")?;
    let snapshot = follower.snapshot().await?;
    assert_eq!(snapshot.read(&selection, 1).await?.try_concat().await?.len(), 600);
    let limits =
        mysql.sql("SELECT CONVERT(argument, CHAR) FROM mysql.general_log WHERE argument LIKE 'SET wait%'")?;
    assert!(limits.contains("net_write_timeout = 120"), "{limits}");
    Ok(())
}
