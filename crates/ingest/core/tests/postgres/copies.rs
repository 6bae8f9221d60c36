//! Copies beside open transactions, locks and each other, and rows that are fetched in place of a copy.

use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items, large};
use bucketsync_ingest::{CopyMemory, Request};

const NOTES: &str = "  notes:\n    data: [SELECT * FROM notes]\n";
const ALL_NOTES: &str = "SELECT DISTINCT '[]'::jsonb, to_jsonb(n) FROM notes n";

fn rows_copied(rig: &Rig) -> u64 {
    rig.handle().status().counters.rows_copied
}

#[tokio::test]
async fn nothing_waits_for_an_open_transaction_or_needs_a_slot() {
    let rig =
        Rig::start(&format!("{ITEMS} {} CREATE TABLE notes (id int)", insert_items(1, 60_000)), BY_LIST)
            .await;
    rig.sql(
        "SELECT pg_create_physical_replication_slot('taken' || n) FROM generate_series(
             (SELECT count(*) + 1 FROM pg_replication_slots), current_setting('max_replication_slots')::int) n",
    );
    let open = rig.postgres.client().await.unwrap();
    open.batch_execute("BEGIN; INSERT INTO notes VALUES (1); SAVEPOINT s; INSERT INTO notes VALUES (2)")
        .await
        .unwrap();
    rig.deploy(&format!("{BY_LIST}{NOTES}")).await;
    for migration in ["ALTER TABLE items ALTER body TYPE text USING upper(body)", "TRUNCATE items"] {
        rig.sql(migration);
        rig.sql(&insert_items(0, 0));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(rig.verify(false).await.differences, []);
    }
    open.batch_execute("COMMIT").await.unwrap();
    rig.assert_serves("notes", ALL_NOTES).await;
}

#[tokio::test]
async fn a_large_truncate_holds_only_its_readers_and_appears_at_once() {
    let schema = format!("{ITEMS} {} CREATE TABLE notes (id int)", insert_items(1, 80_000));
    let rig = Rig::start(&schema, &format!("{BY_LIST}{NOTES}")).await;
    rig.at_every_checkpoint(|it| assert!([80_000, 5].contains(&it.served("by_list").count())));
    // The lock keeps the repair from finishing, once the truncation has committed.
    let migration = rig.postgres.client().await.unwrap();
    rig.stall_when(|_| true);
    let truncate = format!("BEGIN; TRUNCATE items; {} COMMIT; BEGIN; LOCK items", insert_items(3, 7));
    migration.batch_execute(&truncate).await.unwrap();
    rig.unstall();
    rig.sql("INSERT INTO notes VALUES (1)");
    rig.write_checkpoint("notes", None).await;
    {
        let published = &rig.disks.model.lock().published;
        assert_eq!((published.served("notes").count(), published.is_held("notes")), (1, false));
        assert!(published.is_held("by_list"));
    }
    migration.batch_execute("COMMIT").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_locked_table_delays_no_other_tables_repair() {
    let schema =
        format!("{ITEMS} {} CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)", insert_items(1, 9));
    let mut rig = Rig::start(&schema, &format!("{BY_LIST}{NOTES}")).await;
    rig.stop().await;
    rig.sql("ALTER TABLE items ALTER id TYPE int USING -id; ALTER TABLE notes ALTER id TYPE int USING -id");
    let migration = rig.postgres.client().await.unwrap();
    migration.batch_execute("BEGIN; LOCK items").await.unwrap();
    rig.lead();
    rig.until("the notes", async || {
        let published = &rig.disks.model.lock().published;
        (!published.is_held("notes") && published.served("notes").any(|(_, row)| row["id"] == -1))
            .then_some(())
    })
    .await;
    rig.has_problem("public.items is locked").await;
    migration.batch_execute("COMMIT").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn identical_rows_are_counted_right_when_they_change_during_their_copy() {
    let schema = format!(
        "{ITEMS} CREATE TABLE notes (id int); ALTER TABLE notes REPLICA IDENTITY FULL;
         INSERT INTO notes SELECT n % 100000 FROM generate_series(1, 200000) n"
    );
    let rig = Rig::start(&schema, BY_LIST).await;
    rig.stall_when(|model| model.ops > 0);
    let version = rig.begin_deploy(&format!("{BY_LIST}{NOTES}")).await.version;
    rig.until("the copy to begin", async || rig.disks.is_stalled().then_some(())).await;
    let delete_one_of_each =
        "DELETE FROM notes WHERE ctid IN (SELECT min(ctid) FROM notes WHERE id % 1000 < 3 GROUP BY id);";
    rig.sql(&format!(
        "{delete_one_of_each} INSERT INTO notes SELECT * FROM notes WHERE id % 1000 = 1; DELETE FROM notes WHERE id % 1000 = 2"
    ));
    rig.unstall();
    rig.active(version).await;
    for _ in 0..3 {
        rig.assert_serves("notes", ALL_NOTES).await;
        rig.sql(delete_one_of_each);
    }
}

#[tokio::test]
async fn a_large_row_that_enters_the_row_filter_is_fetched_alone() {
    let schema = format!(
        "CREATE TABLE items (id int PRIMARY KEY, list text NOT NULL, body text);
         CREATE UNIQUE INDEX identity ON items (id, list); ALTER TABLE items REPLICA IDENTITY USING INDEX identity;
         {} INSERT INTO items SELECT -n, 'draft', {} FROM generate_series(1, 40) n;
         CREATE PUBLICATION powersync FOR TABLE items WHERE (list <> 'draft')",
        insert_items(1, 1000),
        large(4, "n")
    );
    let mut rig = Rig::start(&schema, BY_LIST).await;
    rig.at_every_checkpoint(|it| assert!(it.served("by_list").all(|(_, row)| row["body"].is_string())));
    let published = format!("{ITEMS_BY_LIST} AND list <> 'draft'");
    for id in 1..=30 {
        // Each is renumbered to the key that the one before has just left.
        rig.sql(&format!(
            "UPDATE items SET list = 'a' WHERE id = -{id}; UPDATE items SET id = 2000 + {id} WHERE id = 0;
             UPDATE items SET id = 0 WHERE id = -{id}"
        ));
    }
    rig.assert_serves("by_list", &published).await;
    assert!(rows_copied(&rig) < 1000 + 100, "{} rows were copied", rows_copied(&rig));

    // A new leader does not know which rows were incomplete.
    let ops = rig.ops();
    rig.depose_when(move |model| model.ops > ops);
    rig.sql("BEGIN; UPDATE items SET list = 'a' WHERE list = 'draft'; INSERT INTO items VALUES (5000, 'a', ''); COMMIT");
    rig.deposed().await;
    rig.lead();
    rig.assert_serves("by_list", &published).await;
}

#[tokio::test]
async fn a_row_that_is_too_large_to_keep_may_change_all_the_time() {
    let schema = format!("{ITEMS} ALTER TABLE items ADD a text, ADD b text; {}", insert_items(1, 1000));
    let lengths = BY_LIST.replace('*', "id, body, length(a) + length(b) AS length");
    let expected = "SELECT jsonb_build_array(list), jsonb_build_object('id', id, 'body', body, 'length', length(a || b)) FROM items";
    let rig = Rig::start(&schema, &lengths).await;
    rig.sql("UPDATE items SET a = repeat('a', 9 << 20), b = repeat('b', 9 << 20) WHERE id = 1");
    let writer = rig.postgres.client().await.unwrap();
    let updates = "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM items WHERE id = 0) LOOP
        UPDATE items SET body = md5(body) WHERE id = 1; COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$";
    let readers = async {
        for id in 2..6 {
            rig.sql(&format!("DELETE FROM items WHERE id = {id}"));
            let seen = std::sync::Arc::new(tokio::sync::Notify::new());
            let notify = seen.clone();
            rig.at_every_checkpoint(move |it| {
                if it.served("by_list").all(|(_, row)| row["id"] != id) {
                    notify.notify_one();
                }
            });
            tokio::time::timeout(crate::support::PATIENCE, seen.notified())
                .await
                .expect("the readers starve");
        }
        rig.sql("INSERT INTO items VALUES (0, 'a')");
    };
    tokio::join!(writer.batch_execute(updates), readers).0.unwrap();
    rig.assert_serves("by_list", expected).await;
    assert!(rows_copied(&rig) < 2000, "the table was copied again");
}

#[tokio::test]
async fn an_update_to_a_column_that_is_not_read_does_not_need_the_large_values() {
    let schema = format!(
        "{ITEMS} ALTER TABLE items ADD more text, ADD views int;
         INSERT INTO items VALUES (1, repeat('l', 100), repeat('a', 9 << 20), repeat('b', 9 << 20), 0)"
    );
    let rig = Rig::start(&schema, &BY_LIST.replace('*', "id, length(body) + length(more) AS length")).await;
    let expected = "SELECT jsonb_build_array(list), jsonb_build_object('id', id, 'length', length(body || more)) FROM items";
    // Both values cannot be kept, so the row is fetched whenever it is evaluated.
    for (update, fetches) in [("views = 1", 0), ("list = 'a'", 1), ("views = 2", 1), ("body = NULL", 2)] {
        rig.sql(&format!("UPDATE items SET {update}"));
        rig.assert_serves("by_list", expected).await;
        assert_eq!(rows_copied(&rig), 1 + fetches, "after {update}");
    }
}

/// Builds one index after another, each of which waits for every older snapshot, until `work` is done.
async fn while_reindexing<T>(rig: &Rig, between: &str, work: impl Future<Output = T>) -> T {
    let client = rig.postgres.client().await.unwrap();
    let maintain = async {
        loop {
            client.batch_execute("REINDEX TABLE CONCURRENTLY other").await.unwrap();
            client.batch_execute(between).await.unwrap();
        }
    };
    let done = tokio::select! {
        done = work => done,
        never = maintain => never,
    };
    client.batch_execute("SELECT").await.unwrap();
    done
}

const OTHER: &str = "CREATE TABLE other (id int PRIMARY KEY);";
const WIDE_ROWS: &str =
    "INSERT INTO items SELECT n, 'a', repeat(md5(n::text), 30) FROM generate_series(1, 60000) n;";

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_makes_way_for_concurrent_indexes_and_keeps_its_progress() {
    let large = format!("UPDATE items SET body = {} WHERE id > 59990;", large(8, "id"));
    let unread = "ALTER TABLE items ADD unread int; DELETE FROM items WHERE id < 50; VACUUM items;";
    let query = |columns| BY_LIST.replace('*', columns);
    let rig =
        Rig::start(&format!("{OTHER} {ITEMS} {WIDE_ROWS} {large} {unread}"), &query("id, list, body")).await;
    rig.catch_up().await;
    let (ops, copied) = (rig.ops(), rig.handle().status().counters.rows_copied);
    rig.stall_when(move |model| model.ops > ops + 1000);
    let config =
        format!("{}  again:\n    data: ['SELECT id, list, body FROM items']", query("id, list, body"));
    let version = rig.begin_deploy(&config).await.version;
    rig.until("the copy to stall", async || rig.disks.is_stalled().then_some(())).await;
    // The last rows move to the first pages, which have been read, and no value that is synced changes.
    rig.sql("UPDATE items SET unread = 1 WHERE id > 59900; DELETE FROM items WHERE id % 5000 = 1");
    rig.sql("REINDEX TABLE CONCURRENTLY other; VACUUM items");
    rig.unstall();
    let write = "UPDATE items SET list = 'b' WHERE id = (SELECT (random() * 59000)::int)";
    while_reindexing(&rig, write, rig.active(version)).await;
    rig.assert_serves("again", "SELECT '[]'::jsonb, to_jsonb(i) - 'unread' FROM items i").await;
    rig.assert_serves("by_list", &ITEMS_BY_LIST.replace("(i)", "(i) - 'unread'")).await;
    assert!(rig.handle().status().counters.rows_copied - copied < 2 * 60_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_needs_one_snapshot_still_ends_beside_concurrent_indexes() {
    let keyless =
        "CREATE TABLE items (id int, list text, body text); ALTER TABLE items REPLICA IDENTITY FULL;";
    let rig = Rig::new(&format!(
        "{OTHER} {keyless} {WIDE_ROWS} INSERT INTO items SELECT * FROM items WHERE id < 9"
    ));
    while_reindexing(&rig, "SELECT", rig.deploy(BY_LIST)).await;
    assert_eq!(while_reindexing(&rig, "SELECT", rig.verify(false)).await.differences, []);
    rig.sql("DELETE FROM items WHERE ctid = '(0,1)'");
    rig.assert_serves("by_list", &ITEMS_BY_LIST.replace("SELECT", "SELECT DISTINCT")).await;
}

#[tokio::test]
async fn status_names_a_log_that_delays_checkpoints_and_a_copy_that_it_stalls() {
    let rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 9)), BY_LIST).await;
    rig.stall_when(|_| true);
    rig.sql(&insert_items(10, 10));
    let watch = async {
        rig.status_until("the delay to be named", |status| {
            status.late_because.as_ref().is_some_and(|why| why.starts_with("the log"))
                && status.copy.as_ref().is_some_and(|copy| copy.stalled_seconds.is_some())
        })
        .await;
        rig.unstall();
    };
    assert_eq!(tokio::join!(rig.verify(false), watch).0.differences, []);
    rig.status_until("the delay to end", |status| status.late_because.is_none()).await;
}

/// The table's records take 3 MB, so its rows are spooled, and more than once.
#[tokio::test(flavor = "multi_thread")]
async fn a_table_whose_records_outgrow_memory_is_verified_repaired_and_deployed_beside_writes() {
    let insert = |first, last| {
        format!(
            "INSERT INTO items SELECT 'row ' || n, n % 7, md5(n::text) || md5(-n || '') FROM generate_series({first}, {last}) n;"
        )
    };
    let table = "CREATE TABLE items (id text PRIMARY KEY, list text, body text);";
    let mut rig = Rig::start(
        &format!("{table} {} CREATE PUBLICATION powersync FOR TABLE items", insert(1, 90_000)),
        BY_LIST,
    )
    .await;
    rig.options.copy_memory.records_bytes = 1 << 20;
    rig.change_leader().await;
    rig.catch_up().await;
    rig.disks.index.flush().unwrap();

    // Postgres does not stream the changes of a table that its catalog calls unlogged.
    let persistence =
        |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname = 'items';");
    let unseen =
        "UPDATE items SET body = 'unseen' WHERE id LIKE '%001'; DELETE FROM items WHERE id LIKE '%002';";
    rig.sql(&format!(
        "BEGIN; {} {unseen} {} {} COMMIT;",
        persistence('u'),
        insert(90_003, 90_092),
        persistence('p')
    ));
    let lock = rig.postgres.client().await.unwrap();
    lock.batch_execute("BEGIN; LOCK items").await.unwrap();
    let unlock = async {
        rig.status_until("an erasure to have to wait", |it| it.leftovers.is_some()).await;
        lock.batch_execute("COMMIT").await.unwrap();
    };
    let (report, ()) = tokio::join!(rig.verify(false), unlock);
    assert_eq!((report.rows_checked, report.rows_differing), (90_001, 89 + 89 + 90));

    let writes = async {
        for n in 100.. {
            let change = format!(
                "UPDATE items SET list = 'moved' WHERE id = 'row {n}5'; DELETE FROM items WHERE id = 'row {n}6';"
            );
            lock.batch_execute(&(change + &insert(100_000 + n, 100_000 + n))).await.unwrap();
        }
    };
    let copies = async {
        assert!(rig.verify(true).await.repaired);
        rig.deploy(&format!("{BY_LIST}  all:\n    data: [SELECT id FROM items]")).await;
    };
    tokio::select! {
        () = copies => {}
        () = writes => {}
    }
    lock.batch_execute("SELECT").await.unwrap();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig.assert_serves("all", "SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM items").await;
}

const FEW: &str = "bucket_definitions: {few: {data: [SELECT * FROM items WHERE id < 10]}}";

/// Whether an erasure would wait halfway through a verification of 90,000 integer keys. `limit` gets the row index's size.
async fn holds_erasure_midway(config: &str, limit: impl FnOnce(&mut CopyMemory, u64)) -> bool {
    let mut rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 90_000)), config).await;
    rig.catch_up().await;
    rig.disks.index.flush().unwrap();
    let index_bytes = rig.disks.index.disk_bytes();
    limit(&mut rig.options.copy_memory, index_bytes);
    rig.change_leader().await;
    rig.catch_up().await;
    let verify = async {
        loop {
            assert_eq!(rig.verify(false).await.differences, []);
        }
    };
    let midway = rig.status_until("a verification to be half done", |status| {
        status.copy.as_ref().is_some_and(|copy| (10_000..60_000).contains(&copy.rows_copied))
    });
    tokio::select! {
        never = verify => never,
        status = midway => status.leftovers.is_some(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_waits_for_the_files_of_keys_that_a_verification_has_seen() {
    assert!(holds_erasure_midway(FEW, |memory, _| memory.seen_keys = 5000).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_waits_for_a_verification_that_has_yet_to_write_its_files_of_keys() {
    assert!(holds_erasure_midway(BY_LIST, |memory, _| memory.seen_keys = 85_000).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verification_from_before_an_erasure_starts_again_before_it_writes_a_file() {
    let mut rig = Rig::start(&format!("{ITEMS} {}", insert_items(1, 9000)), FEW).await;
    rig.options.copy_memory.seen_keys = 5000;
    rig.change_leader().await;
    rig.catch_up().await;
    let lock = rig.postgres.client().await.unwrap();
    lock.batch_execute("BEGIN; LOCK items").await.unwrap();
    let erase = async {
        let waiters = "SELECT FROM pg_locks WHERE relation = 'items'::regclass AND NOT granted";
        while lock.execute(waiters, &[]).await.unwrap() == 0 {}
        assert_eq!(rig.handle().status().leftovers, None);
        rig.insist(Request::OpenEra).await;
        lock.batch_execute("DELETE FROM items WHERE id = 100; COMMIT").await.unwrap();
    };
    let (report, ()) = tokio::join!(rig.verify(false), erase);
    assert_eq!((report.rows_checked, report.rows_differing), (8999, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_does_not_wait_for_a_verification_that_has_no_files_though_the_index_is_large() {
    let limit = |memory: &mut CopyMemory, index_bytes| memory.records_bytes = index_bytes / 4 * 3;
    assert!(!holds_erasure_midway(BY_LIST, limit).await);
}
