//! Deploys that edit a definition, which then keeps its buckets.

use bucketsync_ingest::Request;
use itertools::Itertools;

use crate::support::{ITEMS, Published, Rig, insert_items};

const ALL_ITEMS: &str = "SELECT * FROM items WHERE list = bucket.list";
const ALL_NOTES: &str = "SELECT * FROM notes WHERE list = bucket.list";
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, list text, body text);";

/// Another definition goes on, so that checkpoints do too while `by_list` is held.
fn config(queries: &[&str]) -> String {
    format!(
        "bucket_definitions:
  other: {{data: [SELECT * FROM other]}}
  by_list:
    parameters: SELECT request.user_id() AS list
    data: [\"{}\"]\n",
        queries.join("\", \"")
    )
}

/// With 1,000 items and this many notes.
async fn start(notes: u32, queries: &[&str]) -> Rig {
    let notes = insert_items(1, notes).replace("items", "notes");
    let schema =
        format!("CREATE TABLE other (id int PRIMARY KEY); {ITEMS} {NOTES} {} {notes}", insert_items(1, 1000));
    let mut rig = Rig::new(&schema);
    rig.options.standby_time = std::time::Duration::from_secs(3600);
    rig.change_leader().await;
    rig.deploy(&config(queries)).await;
    rig
}

fn prefix(rig: &Rig) -> String {
    rig.disks.model.lock().published.prefix("by_list").unwrap().to_owned()
}

/// How many ops the buckets of a prefix have had.
fn ops(rig: &Rig, prefix: &str) -> u64 {
    rig.disks.model.lock().ops_by_prefix[prefix]
}

async fn assert_serves(rig: &Rig, queries: &[&str]) {
    let rows = queries.iter().map(|query| {
        let query = query.replace("list = bucket.list", "true");
        format!("SELECT jsonb_build_array(list), to_jsonb(q) FROM ({query}) q")
    });
    rig.assert_serves("by_list", &rows.format(" UNION ALL ").to_string()).await;
    let report = rig.verify(false).await;
    assert_eq!((report.differences, report.problems), (vec![], vec![]));
}

fn count(published: &Published) -> usize {
    published.served("by_list").count()
}

#[tokio::test]
async fn an_edit_and_its_rollback_cost_only_the_rows_that_differ_and_show_at_one_checkpoint() {
    let (some_items, slim_notes) = (format!("{ALL_ITEMS} AND id <= 300"), ALL_NOTES.replace('*', "id, list"));
    let edits: [(&[&str], &[&str], u64); 5] = [
        (&[ALL_ITEMS], &[ALL_ITEMS, ALL_NOTES], 20_000),
        (&[ALL_ITEMS, &format!("{ALL_NOTES} AND id <= 50")], &[ALL_ITEMS], 50),
        (&[ALL_ITEMS], &[&some_items], 700),
        (&[&some_items], &[ALL_ITEMS, &format!("{ALL_NOTES} AND id <= 50")], 750),
        (
            &[ALL_ITEMS, &format!("{ALL_NOTES} AND id <= 50")],
            &[ALL_ITEMS, &format!("{slim_notes} AND id <= 50")],
            50,
        ),
    ];
    for (before, after, differences) in edits {
        println!("{before:?} to {after:?}");
        let rig = start(20_000, before).await;
        let (name, mut counts) = (prefix(&rig), std::collections::BTreeMap::new());
        // A config's checkpoints all have the same number of rows, since nothing is written.
        rig.at_every_checkpoint(move |it| {
            let config = it.catalog.as_ref().unwrap().config.clone();
            assert_eq!(*counts.entry(config).or_insert(count(it)), count(it));
        });
        for queries in [after, before, after] {
            let earlier = ops(&rig, &name);
            rig.deploy(&config(queries)).await;
            assert!(!rig.disks.model.lock().published.is_held("by_list"), "the deploy is not finished");
            assert_serves(&rig, queries).await;
            assert_eq!((prefix(&rig), ops(&rig, &name) - earlier), (name.clone(), differences));
        }
    }
}

#[tokio::test]
async fn an_edit_that_changes_no_row_holds_nobody_and_copies_only_its_own_table() {
    let rig = start(0, &[ALL_ITEMS]).await;
    rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
    let (name, copied) = (prefix(&rig), || rig.handle().status().counters.rows_copied);
    let before = copied();
    rig.deploy(&config(&[ALL_ITEMS, ALL_NOTES])).await;
    rig.sql("INSERT INTO notes VALUES (1, 'list1')");
    rig.catch_up().await;
    assert_eq!((copied(), ops(&rig, &name)), (before, 1001));

    // However large the table is.
    rig.sql("ANALYZE; UPDATE pg_class SET reltuples = 1e9 WHERE relname = 'items'");
    let queries = [&*format!("{ALL_ITEMS} AND id > 0"), ALL_NOTES];
    rig.deploy(&config(&queries)).await;
    assert_serves(&rig, &queries).await;
    assert_eq!((prefix(&rig), ops(&rig, &name)), (name, 1001));
}

#[tokio::test]
async fn an_edit_that_would_hold_readers_for_long_or_empty_their_buckets_gets_new_ones() {
    let large = "ANALYZE; UPDATE pg_class SET reltuples = 1e9 WHERE relname = 'items'";
    for (statistics, filter) in [(large, "id > 1"), ("", "id <= 10")] {
        let rig = start(10, &[ALL_ITEMS, ALL_NOTES]).await;
        rig.sql(statistics);
        rig.at_every_checkpoint_held_or_not(|it| assert!(it.holds.is_empty()));
        let (name, queries) = (prefix(&rig), [&*format!("{ALL_ITEMS} AND {filter}"), ALL_NOTES]);
        rig.deploy(&config(&queries)).await;
        assert_serves(&rig, &queries).await;
        assert_ne!(prefix(&rig), name);

        rig.deploy(&config(&[ALL_ITEMS, ALL_NOTES])).await;
        assert_serves(&rig, &[ALL_ITEMS, ALL_NOTES]).await;
        assert_eq!((prefix(&rig), ops(&rig, &name)), (name, 1010));
    }
}

#[tokio::test]
async fn a_rollback_past_two_deploys_returns_to_the_buckets_that_offline_tablets_have() {
    let mut rig = start(10, &[ALL_ITEMS]).await;
    let name = prefix(&rig);
    // The first also replaces `other`, so that its standby is partial.
    rig.deploy(
        &config(&[ALL_ITEMS, ALL_NOTES])
            .replace("other:", "renamed:")
            .replace("* FROM other", "id FROM other"),
    )
    .await;
    assert_eq!(prefix(&rig), name);
    rig.deploy(&config(&[&ALL_ITEMS.replace('*', "id, list")])).await;
    assert_ne!(prefix(&rig), name);
    rig.change_leader().await;
    rig.deploy(&config(&[ALL_ITEMS])).await;
    assert_serves(&rig, &[ALL_ITEMS]).await;
    assert_eq!((prefix(&rig), ops(&rig, &name)), (name, 1020));
}

#[tokio::test]
async fn a_takeover_outlives_its_leader() {
    let queries = [ALL_ITEMS, ALL_NOTES];
    // Once while the heir is copied, and once while its predecessor's buckets are repaired.
    for ops_before_loss in [10_000, 40_000] {
        let mut rig = start(30_000, &[ALL_ITEMS]).await;
        let name = prefix(&rig);
        rig.at_every_checkpoint(|it| {
            let has_notes = it.catalog.as_ref().unwrap().config.contains("notes");
            assert!(if has_notes { count(it) >= 30_900 } else { count(it) <= 1000 }, "{}", count(it));
        });
        rig.depose_when(move |model| model.ops > ops_before_loss);
        let version = rig.begin_deploy(&config(&queries)).await.version;
        rig.deposed().await;
        rig.sql("DELETE FROM items WHERE id % 20 = 0; DELETE FROM notes WHERE id <= 50");
        rig.lead();
        rig.active(version).await;
        assert_serves(&rig, &queries).await;
        assert_eq!(prefix(&rig), name);
    }
}

#[tokio::test]
async fn a_busy_table_leaves_its_definition() {
    let rig = start(5000, &[ALL_ITEMS, ALL_NOTES]).await;
    let (name, writer) = (prefix(&rig), rig.postgres.client().await.unwrap());
    let write = async {
        loop {
            writer.batch_execute("UPDATE notes SET body = random() WHERE id = 1").await.unwrap();
        }
    };
    let without_notes = config(&[ALL_ITEMS]);
    tokio::select! {
        () = rig.deploy(&without_notes) => {}
        never = write => never,
    }
    assert_serves(&rig, &[ALL_ITEMS]).await;
    assert_eq!(prefix(&rig), name);
}

#[tokio::test]
async fn a_deploy_that_ends_a_hold_keeps_the_buckets_too() {
    let rig = start(0, &[&format!("{} AND body IS NOT NULL", ALL_ITEMS.replace('*', "id, list"))]).await;
    let (name, renamed) =
        (prefix(&rig), format!("{} AND note IS NOT NULL", ALL_ITEMS.replace('*', "id, list")));
    rig.insist(Request::DeployBeforeMigration { config: config(&[&renamed]) }).await;
    rig.sql("ALTER TABLE items RENAME body TO note; UPDATE items SET note = NULL WHERE id = 1");
    rig.active(2).await;
    assert_serves(&rig, &[&renamed]).await;
    assert_eq!((prefix(&rig), ops(&rig, &name)), (name, 1001));
}

/// The one note comes and goes, so it is often absent from the census and there at the switch, or the reverse.
#[tokio::test]
async fn a_row_that_is_written_between_the_census_and_the_switch_is_not_missed() {
    let rig = start(0, &[ALL_ITEMS]).await;
    let with_witness = |queries| config(queries).replace("FROM other", "FROM notes");
    rig.deploy(&with_witness(&[ALL_ITEMS])).await;
    rig.at_every_checkpoint(|it| {
        let has_notes = it.catalog.as_ref().unwrap().config.contains(ALL_NOTES);
        assert_eq!(count(it), 1000 + if has_notes { it.served("other").count() } else { 0 });
    });
    let writer = rig.postgres.client().await.unwrap();
    let write = async {
        loop {
            for sql in ["INSERT INTO notes VALUES (1, 'list1')", "DELETE FROM notes"] {
                writer.batch_execute(sql).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(7)).await;
            }
        }
    };
    let deploy = async {
        for _ in 0..15 {
            rig.deploy(&with_witness(&[ALL_ITEMS, ALL_NOTES])).await;
            rig.deploy(&with_witness(&[ALL_ITEMS])).await;
        }
    };
    tokio::select! {
        () = deploy => {}
        never = write => never,
    }
}

/// The heir's outputs are tidied away while the table is repaired, and the row index learns of neither in time.
#[tokio::test]
async fn identical_rows_stay_counted_through_a_takeover_on_a_slow_log() {
    let mut rig = start(0, &[ALL_ITEMS]).await;
    rig.options.in_flight_bytes = 1 << 30;
    rig.change_leader().await;
    rig.sql(
        "CREATE TABLE tags (id int, list text); ALTER TABLE tags REPLICA IDENTITY FULL;
         INSERT INTO tags SELECT n / 2, 'list1' FROM generate_series(0, 79999) n",
    );
    rig.catch_up().await;
    let name = prefix(&rig);
    let earlier = ops(&rig, &name);
    let repaired = name.clone();
    rig.stall_when(move |model| model.ops_by_prefix[&repaired] > earlier);
    let queries = [ALL_ITEMS, "SELECT * FROM tags WHERE list = bucket.list"];
    let version = rig.begin_deploy(&config(&queries)).await.version;
    rig.until("the repair to begin", async || rig.disks.is_stalled().then_some(())).await;
    // If tidying happens to wait for the log, so does the copy, which is then safe.
    let snapshots = "SELECT count(*) FROM pg_stat_activity WHERE xact_start IS NOT NULL
                     AND backend_type = 'client backend' AND pid != pg_backend_pid()";
    let read = rig.until("the table to be read", async || (rig.sql(snapshots) == "0").then_some(()));
    _ = tokio::time::timeout(std::time::Duration::from_secs(10), read).await;
    rig.unstall();
    rig.active(version).await;
    assert_eq!(prefix(&rig), name);

    rig.sql("DELETE FROM tags WHERE ctid IN (SELECT min(ctid) FROM tags GROUP BY id)");
    assert_serves(&rig, &queries).await;
}
