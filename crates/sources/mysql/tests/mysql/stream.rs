//! What the stream makes of the binlog's awkward corners. A story has `+` for an insert, `=` an update, `-` a delete, `?` a
//! row to fetch, and `;` a commit.

use anyhow::Result;
use bucketsync_source_api::{Event, RowScope, Selection};
use bucketsync_source_tls::SslMode;
use bucketsync_testkit::MySql;
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::{Follower, options, read};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v varchar(100))";

async fn following(mysql: &MySql, setup: &str) -> Result<Follower> {
    mysql.sql(setup)?;
    Follower::start(mysql, &["t"]).await
}

async fn story(mysql: &MySql, follower: &mut Follower, sql: &str) -> Result<String> {
    mysql.sql(sql)?;
    follower.story().await
}

async fn sessions_may_log_as_they_like(version: &'static str) -> Result<()> {
    let mysql = MySql::builder().version(version).start()?;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int, j json, e enum('a', '😀'), INDEX ((n + 1)));
                 CREATE TABLE loose (id int) ENGINE = MyISAM";
    let mut follower = following(&mysql, setup).await?;
    for (sql, expected) in [
        (
            "BEGIN; INSERT INTO t (id) VALUES (1), (2); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT",
            "+1 +2;",
        ),
        ("BEGIN; UPDATE t SET id = 3 WHERE id = 2; DELETE FROM t WHERE id = 3; COMMIT", "2>3 -3;"),
        (
            "SET binlog_transaction_compression = ON, binlog_rows_query_log_events = ON; UPDATE t SET n = 5",
            "=1,5;",
        ),
        (
            "SET binlog_row_image = MINIMAL; UPDATE t SET n = 6; UPDATE t SET id = 2; DELETE FROM t",
            "?1; -1 ?2; -2;",
        ),
        (
            "INSERT INTO t (id, j) VALUES (1, JSON_ARRAY(1, 'a long string that stays'))",
            r#"+1,[1, "a long string that stays"];"#,
        ),
        ("SET binlog_row_value_options = PARTIAL_JSON; UPDATE t SET j = JSON_REPLACE(j, '$[0]', 2)", "?1;"),
        ("UPDATE t SET j = JSON_REMOVE(j, '$[1]')", "=1,[2];"),
        ("UPDATE t SET e = '😀'; DELETE FROM t", "?1; -1;"),
        ("SET binlog_format = STATEMENT; SET @n = 7; INSERT INTO t (id) VALUES (@n)", "copy(*);"),
        (
            "INSERT INTO loose VALUES (1); CREATE INDEX i ON t (n); ANALYZE TABLE t; FLUSH LOGS; TRUNCATE t",
            "truncate;",
        ),
        ("XA START 'x'; INSERT INTO t (id) VALUES (8); XA END 'x'; XA COMMIT 'x' ONE PHASE", "+8;"),
        ("SET GLOBAL binlog_checksum = NONE; DELETE FROM t; SET GLOBAL binlog_checksum = CRC32", "-8;"),
    ] {
        assert_eq!(story(&mysql, &mut follower, sql).await?, expected, "{sql}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn sessions_may_log_as_they_like_on_mysql_8_0() -> Result<()> {
    sessions_may_log_as_they_like("8.0").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn sessions_may_log_as_they_like_on_mysql_8_4() -> Result<()> {
    sessions_may_log_as_they_like("8.4").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn sessions_may_log_as_they_like_on_mysql_9() -> Result<()> {
    sessions_may_log_as_they_like("9").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_compressed_transaction_comes_in_small_batches_and_a_large_row_whole_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, "CREATE TABLE t (id int PRIMARY KEY, v longtext)").await?;
    mysql.sql(
        "SET binlog_transaction_compression = ON; INSERT INTO t
         WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n, REPEAT('x', 30000) FROM s",
    )?;
    let mut rows = 0;
    while rows < 1000 {
        let inserts = follower.batch().await?.iter().filter(|it| matches!(it, Event::Insert { .. })).count();
        assert!(inserts < 50, "a batch has {inserts} rows of 30 kB");
        rows += inserts;
    }
    follower.events().await?;
    let large = story(&mysql, &mut follower, "INSERT INTO t VALUES (0, REPEAT('y', 20000000))").await?;
    let copied = follower.copy("t", &RowScope::Keys(vec![vec!["0".into()]])).await?;
    assert_eq!((large.len(), copied[0][1].as_ref().unwrap().len()), (20_000_004, 20_000_000));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn xa_rows_come_only_with_their_commit_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let prepare = |id: u32| {
        format!("XA START 'x{id}'; INSERT INTO t VALUES ({id}, 'v'); XA END 'x{id}'; XA PREPARE 'x{id}';")
    };
    let mut follower = following(&mysql, &format!("{TABLE}; {}", prepare(0))).await?;
    let all = [1, 2, 3, 4].map(prepare).concat();
    assert_eq!(story(&mysql, &mut follower, &all).await?, "");
    assert_eq!(story(&mysql, &mut follower, "XA ROLLBACK 'x1'; XA COMMIT 'x2'").await?, "+2,v;");
    follower.resume().await?;
    let rest = "XA ROLLBACK 'x3'; XA COMMIT 'x4'; XA COMMIT 'x0'";
    assert_eq!(story(&mysql, &mut follower, rest).await?, "copy(t); copy(*);");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_row_is_read_by_a_later_definition_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower =
        following(&mysql, "CREATE TABLE t (id int PRIMARY KEY, owner int, secret int)").await?;
    follower.stop();
    mysql.sql("INSERT INTO t VALUES (1, 2, 3); ALTER TABLE t MODIFY secret int AFTER id; INSERT INTO t VALUES (4, 5, 6)")?;
    follower.resume().await?;
    assert_eq!(follower.story().await?, "copy(t); copy(t); copy(t);");

    // The definition is the same before and after, and another in between.
    follower.stop();
    mysql.sql(
        "INSERT INTO t VALUES (7, 8, 9); DROP TABLE t; CREATE TABLE t (secret int, owner int, id int PRIMARY KEY);
         INSERT INTO t VALUES (1, 2, 3); DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, secret int, owner int)",
    )?;
    follower.resume().await?;
    assert_eq!(follower.story().await?, format!("+7,8,9;{}", " copy(t);".repeat(5)));
    assert_eq!(story(&mysql, &mut follower, "INSERT INTO t VALUES (1, 2, 3)").await?, "+1,2,3;");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn gtids_may_have_tags_gaps_and_other_servers_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, TABLE).await?;
    let other = "3e11fa47-71ca-11e1-9e33-c80aa9429562";
    let nexts = [
        format!("{other}:9"),
        "AUTOMATIC:night".into(),
        format!("{other}:3"),
        format!("{other}:day:5"),
        "AUTOMATIC".into(),
    ];
    for (id, next) in nexts.iter().enumerate() {
        follower.stop();
        mysql.sql(&format!("SET gtid_next = '{next}'; INSERT INTO t VALUES ({id}, 'v')"))?;
        follower.resume().await?;
        assert_eq!(follower.story().await?, format!("+{id},v;"));
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_transaction_that_is_partly_logged_comes_again_as_it_began_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, TABLE).await?;
    let place = follower.place.clone();
    mysql.sql("CREATE TABLE other (id int); INSERT INTO t VALUES (1, 'a'), (2, 'b')")?;
    let begun = |events: Vec<Event>| {
        events.iter().find_map(|it| if let Event::Begin(id) = it { Some(*id) } else { None })
    };
    let first = begun(follower.events().await?);
    (follower.place, follower.unfinished) = (place.clone(), first);
    follower.resume().await?;
    assert_eq!(begun(follower.events().await?), first);

    let stranger = first.map(|it| bucketsync_source_api::CommitId { id: it.id + 1, ..it });
    (follower.place, follower.unfinished) = (place, stranger);
    follower.resume().await?;
    assert!(follower.events().await.is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_server_must_prove_that_it_has_our_past_on_mysql() -> Result<()> {
    let mut mysql = MySql::start()?;
    let mut follower = following(&mysql, TABLE).await?;
    let name = follower.connection.identify(None).await?.database;
    let (mut restored, mut replica) = (mysql.snapshot()?, mysql.replica()?);
    replica.sql("CREATE DATABASE only_here")?;
    assert_eq!(story(&mysql, &mut follower, "INSERT INTO t VALUES (1, 'a')").await?, "+1,a;");
    replica.catch_up_with(&mysql)?;
    replica.promote()?;
    let place = follower.place.clone();

    replica.take_address_of(mysql)?;
    follower.resume().await?;
    assert_eq!(follower.connection.identify(Some(&name)).await?.database, name);
    assert_eq!(story(&replica, &mut follower, "INSERT INTO t VALUES (2, 'b')").await?, "+2,b;");

    restored.take_address_of(replica)?;
    follower.place = place;
    assert!(follower.resume().await.unwrap_err().to_string().starts_with("rolled back: MySQL lacks"));
    // This gets the GTID of the transaction that was lost.
    restored.sql("INSERT INTO t VALUES (1, 'other')")?;
    assert!(follower.resume().await.unwrap_err().to_string().starts_with("rolled back: MySQL has another"));
    restored.lose_log()?;
    assert!(follower.resume().await.unwrap_err().to_string().starts_with("gap: MySQL has restarted"));
    restored.sql("DELETE FROM t")?;
    restored.lose_log()?;
    assert!(follower.resume().await.unwrap_err().to_string().starts_with("gap: MySQL has purged"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn an_idle_database_outlives_its_binlogs_but_not_an_unlogged_dump_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, TABLE).await?;
    story(&mysql, &mut follower, "INSERT INTO t VALUES (1, 'a')").await?;
    follower.stop();
    mysql.lose_log()?;
    follower.resume().await?;
    assert_eq!(story(&mysql, &mut follower, "DELETE FROM t").await?, "-1;");
    let dump = "SET GLOBAL gtid_purged = '+3e11fa47-71ca-11e1-9e33-c80aa9429562:1-9'";
    assert!(story(&mysql, &mut follower, dump).await.is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_copy_blocks_no_ddl_and_never_reads_another_table_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let setup = format!(
        "{TABLE}; INSERT INTO t VALUES (1, 'a'); CREATE TABLE ghost LIKE t; INSERT INTO ghost VALUES (2, 'b')"
    );
    let mut follower = following(&mysql, &setup).await?;
    let (table, snapshot) = (follower.table("t").await?, follower.snapshot().await?);
    mysql.sql("DELETE FROM t")?;
    assert_eq!(read(&*snapshot, &table, &RowScope::Whole).await?.len(), 1);
    let Some(Event::Begin(later)) =
        follower.events().await?.into_iter().find(|it| matches!(it, Event::Begin(_)))
    else {
        panic!("no transaction came")
    };
    assert!(
        !snapshot.contents().surely_contains(&later)
            && follower.snapshot().await?.contents().surely_contains(&later)
    );

    mysql.sql("SET lock_wait_timeout = 20; RENAME TABLE t TO old, ghost TO t")?;
    let error = read(&*snapshot, &table, &RowScope::Whole).await.unwrap_err();
    assert!(error.to_string().contains("changed while it was being read"), "{error}");
    Ok(())
}

const FAMILY: &str = "
    CREATE TABLE top (name varchar(9) PRIMARY KEY);
    CREATE TABLE middle (id int PRIMARY KEY, top varchar(9), FOREIGN KEY (top) REFERENCES top (name) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE t (id int PRIMARY KEY, middle int, boss int,
        FOREIGN KEY (middle) REFERENCES middle (id) ON DELETE CASCADE, FOREIGN KEY (boss) REFERENCES t (id) ON DELETE SET NULL);
    INSERT INTO top VALUES ('a'), ('b'), ('c'), ('d'), ('empty');
    INSERT INTO middle VALUES (1, 'A'), (2, 'b'), (3, 'c'), (4, 'd');
    INSERT INTO t VALUES (10, 1, NULL), (20, 2, 10), (30, 3, NULL), (40, 4, NULL)";

async fn cascades_name_their_rows(version: &'static str) -> Result<()> {
    let mysql = MySql::builder().version(version).start()?;
    let mut follower = following(&mysql, FAMILY).await?;
    for (sql, expected) in [
        ("DELETE FROM top WHERE name = 'empty'", ""),
        ("DELETE FROM top WHERE name = 'a'", "?10 ?20;"),
        (
            "BEGIN; INSERT INTO top VALUES ('e'); INSERT INTO middle VALUES (5, 'É'); INSERT INTO t VALUES (50, 5, NULL);
             DELETE FROM top WHERE name = 'e'; COMMIT",
            "+50,5 ?50;",
        ),
        ("SET foreign_key_checks = 0; DELETE FROM middle WHERE id = 3", ""),
        ("UPDATE top SET name = 'z' WHERE name = 'b'; DELETE FROM top WHERE name = 'z'", "?20;"),
    ] {
        // A new snapshot, since the rows that were noted for the last one may be fetched again.
        follower.resume().await?;
        follower.events().await?;
        assert_eq!(story(&mysql, &mut follower, sql).await?, expected, "{sql}");
    }
    // No snapshot is from before a backlog.
    follower.stop();
    mysql.sql("DELETE FROM middle WHERE id = 4")?;
    follower.resume().await?;
    assert_eq!(follower.story().await?, "copy(t);");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn cascades_name_their_rows_on_mysql_8_0() -> Result<()> {
    cascades_name_their_rows("8.0").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn cascades_name_their_rows_on_mysql_8_4() -> Result<()> {
    cascades_name_their_rows("8.4").await
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn cascades_that_are_logged_cost_no_fetch_on_mysql_9() -> Result<()> {
    for (option, expected) in [("OFF", "-10 =20,2;"), ("ON", "?10 ?20;")] {
        let mysql = MySql::builder()
            .version("9")
            .option(&format!("--innodb-native-foreign-keys={option}"))
            .start()?;
        let mut follower = following(&mysql, FAMILY).await?;
        assert_eq!(story(&mysql, &mut follower, "DELETE FROM top WHERE name = 'a'").await?, expected);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_parent_that_is_made_again_still_cascades_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, FAMILY).await?;
    story(&mysql, &mut follower, "SET foreign_key_checks = 0; DROP TABLE middle").await?;
    let again = "CREATE TABLE middle (id int PRIMARY KEY); INSERT INTO middle VALUES (4)";
    story(&mysql, &mut follower, again).await?;
    // It depends on whether a snapshot has been taken since the DDL.
    let told = story(&mysql, &mut follower, "DELETE FROM middle").await?;
    assert!(told == "?40;" || told == "copy(t);", "{told}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn generated_and_invisible_columns_are_streamed_on_mysql() -> Result<()> {
    let mysql = MySql::builder().option("--lower-case-table-names=1").start()?;
    let setup = "SET sql_generate_invisible_primary_key = ON;
                 CREATE TABLE T (n int, twice int AS (2 * n) VIRTUAL, other int, next int AS (n + 1) STORED)";
    let mut follower = following(&mysql, setup).await?;
    let writes = "INSERT INTO T (n) VALUES (5); UPDATE T SET other = 0; UPDATE T SET n = 7; TRUNCATE APP.T";
    assert_eq!(story(&mysql, &mut follower, writes).await?, "+1,5,10,6; =1,5,10,0,6; =1,7,14,0,8; truncate;");
    assert!(follower.copy("t", &RowScope::Whole).await?.is_empty());
    Ok(())
}

/// Passes one connection on, and replaces some of what the server sends with bytes of the same length.
async fn tamper(mut client: TcpStream, mut server: TcpStream) -> Result<()> {
    let ((mut requests, mut to_client), (mut answers, mut to_server)) = (client.split(), server.split());
    let edits: [(&[u8], &[u8]); 2] =
        [(b"SAVEPOINT `abc`", b"ROLLBACK TO `a`"), (b"\x28\xb5\x2f\xfd", b"junk")];
    let edit = async {
        let mut bytes = Vec::with_capacity(1 << 20);
        while answers.read_buf(&mut bytes).await? > 0 {
            for (old, new) in edits {
                if let Some(at) = bytes.windows(old.len()).position(|it| it == old) {
                    bytes[at..at + old.len()].copy_from_slice(new);
                }
            }
            to_client.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::select! {
        _ = tokio::io::copy(&mut requests, &mut to_server) => Ok(()),
        outcome = edit => outcome,
    }
}

/// With GTIDs, these servers could not be made to log a rollback, so one is written into their stream.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_logged_rollback_or_a_damaged_event_is_never_skipped_on_mysql() -> Result<()> {
    let mysql = MySql::builder().option("--binlog-checksum=NONE").start()?;
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").await?, mysql.address());
    let mut options = options(&mysql);
    (options.port, options.tls.mode) = (listener.local_addr()?.port(), SslMode::Disable);
    tokio::spawn(async move {
        while let (Ok((client, _)), Ok(server)) = (listener.accept().await, TcpStream::connect(address).await)
        {
            tokio::spawn(tamper(client, server));
        }
    });
    mysql.sql(TABLE)?;
    let mut follower = Follower::start_with(options, &["t"]).await?;
    let rollback =
        "BEGIN; REPLACE INTO t VALUES (1, 'a'); SAVEPOINT abc; REPLACE INTO t VALUES (2, 'b'); COMMIT";
    assert_eq!(story(&mysql, &mut follower, rollback).await?, "+1,a copy(t) +2,b;");
    let compressed = "SET binlog_transaction_compression = ON; UPDATE t SET v = REPEAT('x', 100)";
    assert_eq!(story(&mysql, &mut follower, compressed).await?, "copy(*) copy(t);");
    let checked =
        story(&mysql, &mut follower, &format!("SET GLOBAL binlog_checksum = CRC32; {rollback}")).await;
    assert!(
        matches!(checked.unwrap_err().downcast()?, bucketsync_source_api::Error::Gap(why) if why.contains("checksum"))
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_new_stream_starts_at_its_offset_unless_the_binlog_was_reset_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let mut follower = following(&mysql, TABLE).await?;
    story(&mysql, &mut follower, "INSERT INTO t VALUES (1, 'a')").await?;
    let connections =
        || anyhow::Ok(mysql.sql("SHOW GLOBAL STATUS LIKE 'Com_show_variables'")?[19..].parse::<u32>()?);
    let before = connections()?;
    follower.resume().await?;
    // The session's, the catalog's and one stream, with none after it to look for the transaction again.
    assert_eq!(connections()? - before, 3);
    assert_eq!(story(&mysql, &mut follower, "DELETE FROM t").await?, "-1;");

    follower.stop();
    mysql
        .sql(&format!("RESET BINARY LOGS AND GTIDS; {}", "REPLACE INTO t VALUES (1, UUID());".repeat(30)))?;
    assert!(follower.resume().await.unwrap_err().to_string().starts_with("rolled back: MySQL has another"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn an_update_that_cascades_is_fetched_under_both_keys_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(
        "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2);
         CREATE TABLE t (id int PRIMARY KEY, p int, FOREIGN KEY (p) REFERENCES p (id) ON UPDATE CASCADE);
         CREATE TABLE u (p int PRIMARY KEY, FOREIGN KEY (p) REFERENCES p (id) ON UPDATE CASCADE);
         INSERT INTO t VALUES (10, 1); INSERT INTO u VALUES (2)",
    )?;
    let mut follower = Follower::start(&mysql, &["t", "u"]).await?;
    let twice = "UPDATE p SET id = 5 WHERE id = 1; UPDATE p SET id = 6 WHERE id = 5";
    assert_eq!(story(&mysql, &mut follower, twice).await?, "?10; ?10;");
    assert_eq!(story(&mysql, &mut follower, "UPDATE p SET id = 7 WHERE id = 2").await?, "?2 ?7;");
    assert_eq!(story(&mysql, &mut follower, "UPDATE p SET id = 8 WHERE id = 7").await?, "?7 ?8;");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_copy_gives_no_row_under_swapped_names_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 2, 3)";
    let follower = following(&mysql, setup).await?;
    let (table, snapshot) = (&follower.table("t").await?, follower.snapshot().await?);
    mysql.sql("ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a")?;
    let selection = Selection { table, needed: &[true; 3], extent: &RowScope::Whole };
    assert!(snapshot.read(&selection, 1).await?.next().await.unwrap().is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_cascade_is_not_looked_up_in_a_table_that_is_swapped_in_later_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(&format!("{FAMILY}; CREATE TABLE ghost LIKE t; CREATE TABLE wide (id serial, v longtext)"))?;
    let mut follower = Follower::start(&mysql, &["t", "wide"]).await?;
    // The stream cannot get past the wide rows until they are read.
    let wide = "INSERT INTO wide (v) VALUES (REPEAT('x', 2000000));".repeat(3);
    let script = format!("{wide} DELETE FROM middle WHERE id = 4; RENAME TABLE t TO old, ghost TO t");
    assert_eq!(story(&mysql, &mut follower, &script).await?.rsplit("x; ").next(), Some("copy(t); copy(t);"));
    Ok(())
}

/// So under steady statements, no comparison ends.
#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_each_logged_statement_starts_the_comparison_again_on_mysql() {
    let mysql = MySql::start().unwrap();
    let mut follower = following(&mysql, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    let writes = "SET binlog_format = STATEMENT; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)";
    let story = story(&mysql, &mut follower, writes).await.unwrap();
    assert!(story.matches("copy(*)").count() < 2, "known issue: {story}");
}
