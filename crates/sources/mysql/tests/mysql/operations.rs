//! What operators and their tools do to a server while it is followed.

use std::time::Duration;

use anyhow::Result;
use bucketsync_source_api::{RowScope, Selection};
use bucketsync_testkit::{MySql, Proxy, wait_for};
use futures::TryStreamExt;

use crate::support::{Follower, options, read};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v varchar(9)); INSERT INTO t VALUES (1, 'a')";

/// Ingest keeps a description for as long as its revision stays.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_description_reads_its_table_until_the_revision_changes_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(
        "CREATE TABLE t (id int unsigned NOT NULL, v int, UNIQUE first (id)); INSERT INTO t VALUES (1, 2)",
    )?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    let mut kept = follower.table("t").await?;
    for change in [
        "ALTER v SET INVISIBLE",
        "ALTER v SET VISIBLE",
        "RENAME INDEX first TO second",
        "MODIFY id int(5) zerofill NOT NULL",
    ] {
        mysql.sql(&format!("ALTER TABLE t {change}"))?;
        follower.events().await?;
        kept = Some(follower.table("t").await?).filter(|it| it.revision != kept.revision).unwrap_or(kept);
        let rows = read(&*follower.snapshot().await?, &kept, &RowScope::Whole).await;
        assert_eq!(rows.ok(), Some(vec![vec![Some("1".into()), Some("2".into())]]), "{change}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn truncating_a_temporary_table_does_not_empty_its_namesake_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    mysql.sql("SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE t (id int); TRUNCATE t")?;
    let story = follower.story().await?;
    assert!(story.starts_with("copy(t);") && !story.contains("truncate"), "{story}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_date_that_does_not_exist_may_be_a_key_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(
        "SET sql_mode = ALLOW_INVALID_DATES; CREATE TABLE t (day date, n int, PRIMARY KEY (day, n)); INSERT INTO t
         WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT '2024-02-31', n FROM s",
    )?;
    let follower = Follower::start(&mysql, &["t"]).await?;
    assert_eq!(follower.copy("t", &RowScope::Whole).await?.len(), 1000);
    let key = vec!["2024-02-31".into(), "7".into()];
    assert_eq!(follower.copy("t", &RowScope::Keys(vec![key])).await?.len(), 1);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn the_servers_defaults_hide_no_column_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(
        "SET NAMES utf8mb4, sql_generate_invisible_primary_key = ON; CREATE TABLE t (größe int); INSERT INTO t VALUES (7)",
    )?;
    for default in
        ["init_connect = 'SET NAMES latin1'", "show_gipk_in_create_table_and_information_schema = OFF"]
    {
        mysql.sql(&format!("SET GLOBAL {default}"))?;
        let rows = Follower::start(&mysql, &["t"]).await?.copy("t", &RowScope::Whole).await?;
        assert_eq!(rows, [[Some("1".into()), Some("7".into())]], "{default}");
    }
    Ok(())
}

/// The server may say nothing to a reader of its first binlog when that is replaced by a new one.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_marker_passes_a_write_to_a_binlog_that_was_reset_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(&format!("RESET BINARY LOGS AND GTIDS; {TABLE}"))?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    mysql.sql("RESET BINARY LOGS AND GTIDS; DELETE FROM t")?;
    let story = follower.story().await;
    assert!(story.is_err(), "{story:?}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_primary_that_is_demoted_while_it_runs_is_left_on_mysql() -> Result<()> {
    let mut old = MySql::start()?;
    old.sql(TABLE)?;
    let (new, address) = (old.replica()?, Proxy::start(old.address()).await?);
    let options = bucketsync_mysql::ConnectOptions { port: address.address().port(), ..options(&old) };
    let mut follower = Follower::start_with(options, &["t"]).await?;
    old.sql("UPDATE t SET v = 'b'; SET GLOBAL super_read_only = ON")?;
    assert_eq!(follower.story().await?, "=1,b;");

    new.catch_up_with(&old)?;
    new.promote()?;
    address.retarget(new.address());
    new.sql("DELETE FROM t")?;
    let notice = async { while follower.connection.emit_marker(b"early").await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(60), notice).await?;
    follower.resume().await?;
    assert_eq!(follower.story().await?, "-1;");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_commit_that_waits_for_a_semisynchronous_replica_is_not_delivered_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    mysql.sql("INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'")?;
    mysql
        .sql("SET GLOBAL rpl_semi_sync_source_timeout = 600000, GLOBAL rpl_semi_sync_source_enabled = ON")?;
    let mut writer = mysql.client().args(["--execute", "DELETE FROM t", "app"]).spawn()?;
    let waiting = "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%semi-sync ACK%'";
    wait_for("the commit to wait", async || mysql.sql(waiting).ok().filter(|it| it == "1")).await?;
    let early = follower.story().await;
    mysql.sql("SET GLOBAL rpl_semi_sync_source_enabled = OFF")?;
    writer.wait()?;
    assert!(early.as_ref().is_err_and(|it| it.to_string().contains("not finished committing")), "{early:?}");
    follower.resume().await?;
    assert_eq!(follower.story().await?, "-1;");
    Ok(())
}

/// `verify` drops a read when its sums are of no use, and any copy does when a table is withdrawn.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_snapshot_can_be_read_after_a_read_that_was_dropped_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    for (table, key) in [("paged", "int"), ("unpaged", "double")] {
        mysql.sql(&format!(
            "CREATE TABLE {table} (id {key} PRIMARY KEY, body text); SET cte_max_recursion_depth = 50000; INSERT INTO {table}
             WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 50000) SELECT n, repeat('x', 300) FROM s"
        ))?;
        let follower = Follower::start(&mysql, &[table]).await?;
        let (table, snapshot) = (follower.table(table).await?, follower.snapshot().await?);
        let selection = Selection { table: &table, needed: &[true; 2], extent: &RowScope::Whole };
        for _ in 0..3 {
            snapshot.read(&selection, 1).await?.try_next().await?;
        }
        assert_eq!(read(&*snapshot, &table, &RowScope::Whole).await?.len(), 50_000);
    }
    Ok(())
}
