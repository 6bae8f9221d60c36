//! Large transactions, which Postgres sends while they are open.
#![cfg(target_os = "linux")]

use std::fs;

use bucketsync_row_index::TableId;
use bucketsync_testkit::{Postgres, wait_for};

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

/// Of the files with no name in the row index's directory.
fn nameless_bytes(rig: &Rig) -> u64 {
    let is_nameless =
        |target: std::path::PathBuf| target.starts_with(rig.disks.index.directory()) && !target.exists();
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    open.filter(|path| path.read_link().is_ok_and(is_nameless))
        .flat_map(fs::metadata)
        .map(|it| it.len())
        .sum()
}

#[tokio::test]
async fn an_open_transactions_records_are_read_ahead_and_nothing_of_it_is_served_unless_it_commits() {
    let rig = Rig::start(
        "CREATE TABLE items (list text, id text, body text, part int, PRIMARY KEY (part, id));
         CREATE TABLE unsynced (n int);
         INSERT INTO items SELECT 'a', md5(n::text), 'first', n % 7 FROM generate_series(1, 3000) n",
        BY_LIST,
    )
    .await;
    rig.catch_up().await;
    rig.disks.index.flush().unwrap();
    let records = rig.disks.index.records(TableId(1)).map(Result::unwrap);
    let values = Vec::from_iter(records.map(|(_, value)| value));
    // A hashed key takes at least 12 bytes. A wrong one would find no value.
    let least_bytes = values.iter().map(|value| value.len() as u64 + 12).sum();
    assert_eq!(values.len(), 3000);

    let session = rig.postgres.client().await.unwrap();
    for (end, ops) in [("ROLLBACK", 3000), ("COMMIT", 6000)] {
        // The last statement has Postgres send all that is before it.
        let script = "BEGIN; DELETE FROM items WHERE part = 0; UPDATE items SET body = 'second';
                      INSERT INTO unsynced SELECT generate_series(1, 2000)";
        session.batch_execute(script).await.unwrap();
        wait_for("the records to be read", async || (nameless_bytes(&rig) >= least_bytes).then_some(()))
            .await
            .unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.ops(), 3000);

        session.batch_execute(end).await.unwrap();
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.ops(), ops);
        wait_for("the records to be dropped", async || (nameless_bytes(&rig) == 0).then_some(()))
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn an_import_with_a_savepoint_for_each_row_is_decoded_again_in_memory() {
    let mut rig = Rig::new(&format!("{ITEMS} CREATE TABLE imported (id int PRIMARY KEY, v text)"));
    rig.source.stream.spooling.as_mut().unwrap().piece_bytes = None;
    rig.deploy(BY_LIST).await;
    rig.change_leader().await;
    let import = rig.postgres.client().await.unwrap();
    let each = "BEGIN INSERT INTO imported VALUES (n, 'x'); EXCEPTION WHEN unique_violation THEN NULL; END;";
    import
        .batch_execute(&format!("BEGIN; DO $$ BEGIN FOR n IN 1..70000 LOOP {each} END LOOP; END $$"))
        .await
        .unwrap();
    rig.catch_up().await;
    rig.change_leader().await;
    import.batch_execute("INSERT INTO items VALUES (1, 'a'); COMMIT").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let slow_spills = "SELECT coalesce(sum(spill_count), 0) FROM pg_stat_replication_slots
        WHERE current_setting('server_version_num')::int < 170000";
    assert_eq!(rig.sql(slow_spills), "0");
}

#[tokio::test]
async fn savepoints_are_checked_while_postgres_gives_no_further_connection() {
    let mut rig =
        Rig::new(&format!("{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync"));
    rig.source.connection.user = "sync".into();
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    rig.sql("ALTER ROLE sync CONNECTION LIMIT 1");
    rig.sql(&format!("BEGIN; SAVEPOINT a; {} RELEASE a; COMMIT", insert_items(1, 3000)));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_session_that_the_spool_ends_passes_its_connection_on() {
    let schema = format!("{ITEMS} CREATE ROLE sync LOGIN REPLICATION; GRANT SELECT ON items TO sync");
    let mut rig = Rig::on(Postgres::builder().setting("max_connections", "30").start().unwrap(), &schema);
    rig.source.connection.user = "sync".into();
    rig.source.stream.spooling.as_mut().unwrap().max_bytes = 1;
    rig.change_leader().await;
    rig.deploy(BY_LIST).await;
    rig.catch_up().await;
    // These take the superusers' reserve too, so the role gets none for those that it closes.
    let mut pool = Vec::new();
    while let Ok(client) = rig.postgres.client().await {
        pool.push(client);
    }
    pool[0].batch_execute(&insert_items(1, 3000)).await.unwrap();
    let has_all = async || {
        pool.extend(rig.postgres.client().await);
        (rig.disks.model.lock().published.served("by_list").count() == 3000).then_some(())
    };
    rig.until("the rows", has_all).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a new leader waits for a lock on large objects")]
async fn known_issue_a_new_leader_waits_for_a_lock_on_large_objects() {
    let mut rig = Rig::start(ITEMS, BY_LIST).await;
    rig.stop().await;
    let locker = rig.postgres.client().await.unwrap();
    locker.batch_execute("BEGIN; LOCK pg_largeobject").await.unwrap();
    rig.lead();
    let caught_up = tokio::time::timeout(std::time::Duration::from_secs(15), rig.catch_up()).await;
    assert!(caught_up.is_ok(), "known issue: a new leader waits for a lock on large objects");
}
