//! Bulk changes that are slow, and huge commits, are applied behind a hold, while other tablets go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bucketsync_ingest::{DeferralOptions, Reply, Request};
use bucketsync_row_index::{Entries, Key};
use rand::{Rng, SeedableRng};

use crate::support::{Rig, insert_items, large, setting};

const CONFIG: &str = "
bucket_definitions:
  notes:
    data: [SELECT * FROM notes]
  by_list:
    parameters: SELECT request.user_id() AS list
    data: [\"SELECT id, list, body, n FROM items WHERE list = bucket.list\"]
";
const ITEMS_BY_LIST: &str =
    "SELECT jsonb_build_array(list), to_jsonb(i) FROM (SELECT id, list, body, n FROM items) i";
const ROWS: u32 = 12_000;

/// `notes` says what `items` has, as of each transaction that [`stamped`] makes. Every bulk change is slow, and a commit is huge from `huge` changes.
async fn start(huge: u64) -> Rig {
    let mut rig = Rig::new(&format!(
        "CREATE TABLE items (id text PRIMARY KEY, list text, body text, n int DEFAULT 0, secret text DEFAULT 'hush-hush');
         CREATE TABLE notes (id int PRIMARY KEY, count int, sum int); INSERT INTO notes VALUES (1, {ROWS}, 0); {}",
        insert_items(1, ROWS)
    ));
    rig.options.deferral = DeferralOptions::always_from(100);
    // So that the background work takes many entries.
    rig.options.in_flight_bytes = 256 << 10;
    rig.source.stream.spooling.as_mut().unwrap().outlined_changes = huge;
    rig.change_leader().await;
    rig.deploy(CONFIG).await;
    rig.at_every_checkpoint(|it| {
        let (_, note) = it.served("notes").next().unwrap();
        let numbers = Vec::from_iter(it.served("by_list").map(|(_, row)| row["n"].as_i64().unwrap()));
        assert_eq!([&note["count"], &note["sum"]], [numbers.len() as i64, numbers.iter().sum()]);
    });
    rig
}

fn stamped(statements: &str) -> String {
    format!(
        "BEGIN; {statements}; UPDATE notes SET (count, sum) = (SELECT count(*), coalesce(sum(n), 0) FROM items); COMMIT"
    )
}

#[tokio::test]
async fn other_tablets_get_a_bulk_commit_before_its_rows_are_looked_up_and_any_leader_finishes_it() {
    let mut rig = start(u64::MAX).await;
    let before = rig.ops();
    rig.depose_when(|model| model.published.served("notes").any(|(_, note)| note["sum"] == ROWS));
    rig.sql(&stamped("UPDATE items SET n = 1"));
    rig.deposed().await;
    assert!(rig.disks.model.lock().published.is_held("by_list"));
    assert!(!rig.disks.model.lock().published.is_held("notes"));
    assert!(rig.disks.index.range(Key::DEFERRED).next().is_some());

    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops() - before, u64::from(ROWS) + 1);
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
    assert!(rig.disks.index.range(Key::DEFERRED).next().is_none());
    assert!(is_logged(&rig, "list3") && !is_logged(&rig, "hush-hush"));
}

fn is_logged(rig: &Rig, text: &str) -> bool {
    rig.disks
        .entries
        .lock()
        .iter()
        .any(|(_, changes)| changes.windows(text.len()).any(|it| it == text.as_bytes()))
}

#[tokio::test]
async fn a_query_that_is_deployed_meanwhile_gets_no_row_by_a_column_that_was_not_stored() {
    let mut rig = start(u64::MAX).await;
    let before = rig.ops();
    rig.depose_when(|model| model.published.is_held("by_list"));
    rig.sql(&stamped("UPDATE items SET n = 1"));
    rig.deposed().await;
    // Small entries, so that the deploy comes long before the pass has ended.
    rig.options.in_flight_bytes = 1;
    rig.lead();
    rig.deploy(&format!("{CONFIG}  open:\n    data: [SELECT id FROM items WHERE secret IS NULL]")).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops() - before, u64::from(ROWS) + 1);
}

#[tokio::test]
async fn later_commits_overtake_a_huge_one_and_their_rows_stand() {
    let mut rig = start(1000).await;
    rig.stop().await;
    rig.sql(&stamped(&format!("{} UPDATE items SET n = 1", insert_items(ROWS + 1, 3 * ROWS))));
    let last = 3 * ROWS;
    rig.sql(&stamped(&format!(
        "UPDATE items SET n = 5 WHERE id IN ('1', '{last}'); DELETE FROM items WHERE id IN ('2', '{last}0', '{}');
         UPDATE items SET id = 'moved' WHERE id = '{ROWS}'",
        last - 1
    )));
    let overtaking = Arc::new(AtomicU32::new(0));
    let count = overtaking.clone();
    rig.at_every_checkpoint_held_or_not(move |it| {
        assert!(!it.is_held("notes"));
        let is_later = it.served("notes").any(|(_, note)| note["count"] == last - 2);
        count.fetch_add(u32::from(is_later && it.rows.len() < last as usize - 100), Relaxed);
    });
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(overtaking.load(Relaxed) > 0);
    assert_eq!(rig.handle().status().counters.rows_copied, 0);
    assert!(!is_logged(&rig, "hush-hush"));
}

#[tokio::test]
async fn a_huge_update_is_applied_from_the_spool_once_its_records_have_been_swept() {
    const MORE: u32 = 110_000;
    let rig = start(1000).await;
    rig.sql(&stamped(insert_items(ROWS + 1, MORE).trim_end_matches(';')));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let before = rig.disks.entries.lock().len();
    rig.sql(&stamped("UPDATE items SET n = 1; UPDATE items SET n = 2 WHERE id LIKE '%77'"));
    rig.sql(&stamped("UPDATE items SET n = 3 WHERE id IN ('1', '77'); DELETE FROM items WHERE id = '2'"));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;

    let mut stored = 0;
    for (_, changes) in &rig.disks.entries.lock()[before..] {
        let mut changes = Entries::new(&changes[..]).unwrap();
        while let Some(key) = changes.advance().unwrap() {
            stored += u32::from(Key::DEFERRED.contains(&key) && !changes.value().is_empty());
        }
    }
    // A busy machine may drop some previews.
    assert!(stored < MORE / 2, "{stored} changes were stored");
}

#[tokio::test]
async fn the_next_leader_copies_a_table_whose_huge_commit_was_only_in_the_spool() {
    let mut rig = start(1000).await;
    rig.depose_when(|model| model.published.is_held("by_list"));
    rig.sql(&stamped(insert_items(ROWS + 1, 2 * ROWS).trim_end_matches(';')));
    rig.deposed().await;
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, u64::from(2 * ROWS));
}

#[tokio::test]
async fn an_update_that_leaves_out_a_value_of_a_huge_commit_overtakes_it_too() {
    let mut rig = start(1000).await;
    rig.sql(&format!("UPDATE items SET body = {} WHERE id IN ('7', '8')", large(4, "id")));
    rig.catch_up().await;
    rig.stop().await;
    let rewrite = format!("UPDATE items SET body = {} WHERE id = '7'", large(4, "'again'"));
    rig.sql(&stamped(&format!("{} {rewrite}", insert_items(ROWS + 1, 4 * ROWS))));
    rig.sql(&stamped(
        "UPDATE items SET n = 1 WHERE id = '7'; UPDATE items SET n = 2, id = 'moved' WHERE id = '8'",
    ));
    rig.sql(&stamped("UPDATE items SET n = n + 1 WHERE id IN ('7', 'moved')"));
    let overtaking = Arc::new(AtomicU32::new(0));
    let count = overtaking.clone();
    rig.at_every_checkpoint_held_or_not(move |it| {
        let is_later = it.served("notes").any(|(_, note)| note["sum"] == 5);
        count.fetch_add(u32::from(is_later && it.rows.len() < 4 * ROWS as usize - 100), Relaxed);
    });
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(overtaking.load(Relaxed) > 0);
    assert!(rig.handle().status().counters.rows_copied <= 4);
}

/// Round `k` sets every line's `n` to `k`, and then moves the orders to crew `k`. So a line has never been with a crew above its `n`.
#[tokio::test]
async fn a_row_whose_change_is_waiting_does_not_follow_its_parent_to_where_it_never_belonged() {
    for huge in [u64::MAX, 1000] {
        let mut rig = Rig::new(
            "CREATE TABLE orders (id int PRIMARY KEY, crew text); INSERT INTO orders SELECT generate_series(0, 9), '0';
             CREATE TABLE lines (id int PRIMARY KEY, parent int, n int); CREATE TABLE notes (id int PRIMARY KEY);
             INSERT INTO lines SELECT id, id % 10, 0 FROM generate_series(1, 6000) id",
        );
        (rig.options.deferral, rig.options.in_flight_bytes) = (DeferralOptions::always_from(100), 64 << 10);
        // Its changes then wait only in the spool.
        if huge < u64::MAX {
            rig.options.deferral.slow_lookup = std::time::Duration::MAX;
        }
        rig.source.stream.spooling.as_mut().unwrap().outlined_changes = huge;
        rig.change_leader().await;
        let query = "SELECT * FROM lines WHERE parent IN (SELECT id FROM orders WHERE crew = auth.user_id())";
        let streams =
            format!("streams:\n  lines: {{query: {query}}}\n  notes: {{query: SELECT * FROM notes}}");
        rig.deploy(&format!("config: {{edition: 3}}\n{streams}")).await;
        let held = Arc::new(AtomicU32::new(0));
        let count = held.clone();
        rig.at_every_checkpoint_held_or_not(move |it| {
            count.fetch_add(it.is_held("lines").into(), Relaxed);
            for (crew, line) in it.served("lines") {
                let crew: i64 = crew.trim_matches(['[', '"', ']']).parse().unwrap();
                assert!(
                    crew <= line["n"].as_i64().unwrap() || line["id"].to_string().contains("77"),
                    "{line} is with crew {crew}"
                );
            }
        });
        for round in 1..=3 {
            rig.stop().await;
            rig.sql(&format!("UPDATE lines SET n = {round} WHERE id::text NOT LIKE '%77%'; UPDATE orders SET crew = '{round}'"));
            rig.lead();
            let expected =
                "SELECT jsonb_build_array(crew), to_jsonb(l) FROM lines l JOIN orders ON orders.id = parent";
            rig.assert_serves("lines", expected).await;
        }
        assert!(held.load(Relaxed) > 0);
        assert_eq!(rig.handle().status().counters.rows_copied, 0);
    }
}

#[tokio::test]
async fn what_a_huge_commit_has_rolled_back_is_neither_applied_nor_copied() {
    let rig = start(1000).await;
    rig.at_every_checkpoint_held_or_not(|it| assert_eq!(it.served("notes").count(), 1));
    rig.catch_up().await;
    let copied = rig.handle().status().counters.rows_copied;
    let undone = format!("INSERT INTO notes VALUES (2, 0, 0); {}", insert_items(ROWS + 1, 2 * ROWS));
    rig.sql(&stamped(&format!("UPDATE items SET n = 1; SAVEPOINT undone; {undone} ROLLBACK TO undone")));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.handle().status().counters.rows_copied, copied);
}

#[tokio::test]
async fn a_huge_reload_sends_only_the_rows_that_differ() {
    let rig = start(1000).await;
    let before = rig.ops();
    rig.sql(&stamped(&format!("DELETE FROM items; {}", insert_items(3, ROWS).trim_end_matches(';'))));
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.ops() - before, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_never_pauses_starves_neither_the_tables_readers_nor_an_erasure() {
    let rig = start(u64::MAX).await;
    let releases = Arc::new(AtomicU32::new(0));
    let (count, mut was_held) = (releases.clone(), false);
    rig.at_every_checkpoint_held_or_not(move |it| {
        let has_ended = std::mem::replace(&mut was_held, it.is_held("by_list")) && !was_held;
        count.fetch_add(has_ended.into(), Relaxed);
    });
    let (client, batch) = (
        rig.postgres.client().await.unwrap(),
        stamped("UPDATE items SET n = n + 1 WHERE id LIKE '%00' OR id LIKE '%01'"),
    );
    let job = async {
        loop {
            client.batch_execute(&batch).await.unwrap();
        }
    };
    let checks = async {
        rig.until("checkpoints for the table's readers", async || {
            (releases.load(Relaxed) >= 3).then_some(())
        })
        .await;
        let held = rig.status_until("the next hold", |it| it.held_because.is_some()).await;
        assert!(
            held.held_because.unwrap().starts_with("a bulk change to public.items")
                && held.leftovers.is_some()
        );
        assert!(matches!(rig.ask(Request::FinishBulkChanges).await, Ok(Reply::Noted)));
        rig.catch_up().await;
        assert_eq!(rig.handle().status().leftovers, None);
        assert!(rig.disks.index.range(Key::DEFERRED).next().is_none());
    };
    tokio::select! {
        () = checks => {}
        () = job => {}
    }
}

/// Each step follows the last at once, so most meet deferred changes.
#[tokio::test]
async fn every_checkpoint_is_exact_whatever_follows_a_bulk_change() {
    let seed = setting("DEFERRAL_SEED").unwrap_or_else(rand::random);
    println!("DEFERRAL_SEED={seed}");
    let (mut rig, mut random) =
        (start(2200 + seed % 2 * 1000).await, rand::rngs::StdRng::seed_from_u64(seed));
    let refill = |first: u32| insert_items(first, first + 2999).replace(';', " ON CONFLICT DO NOTHING");
    for step in 0..setting("DEFERRAL_STEPS").unwrap_or(40) {
        let some = format!("abs(hashtext(id || {step})::int8) % 5 = 0");
        let few = format!("abs(hashtext(id || {step})::int8) % 200 = 0");
        let first = random.random_range(1..ROWS);
        rig.sql(&stamped(&match random.random_range(0..3) {
            0 => format!("DELETE FROM items WHERE {some}; {}", refill(first)),
            _ => format!("UPDATE items SET n = n + 1, list = 'list' || {step} % 7 WHERE {some}"),
        }));
        match random.random_range(0..12) {
            0 => rig.change_leader().await,
            1 => _ = rig.sql(&stamped(&format!("UPDATE items SET id = id || 'x{step}' WHERE {few}"))),
            2 => _ = rig.sql(&stamped(&format!("DELETE FROM items WHERE {few}"))),
            3 => _ = rig.sql(&format!("UPDATE items SET body = {} WHERE {few}", large(4, "id"))),
            4 => _ = rig.sql(&format!("ALTER TABLE items ADD extra{step} int")),
            5 => _ = rig.sql(&stamped("ALTER TABLE items ALTER n TYPE int USING n + 1")),
            6 => {
                _ = rig.sql(&stamped(&format!("TRUNCATE items; {}", insert_items(1, ROWS).replace(';', ""))))
            }
            7 => {
                _ = rig
                    .begin_deploy(&format!(
                        "{CONFIG}  more{step}:\n    data: [\"SELECT id, {step} AS k FROM items AS more\"]"
                    ))
                    .await
            }
            8 => rig.assert_serves("by_list", ITEMS_BY_LIST).await,
            _ => _ = rig.sql(&stamped(&format!("UPDATE items SET n = n + 2 WHERE {few}"))),
        }
    }
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    assert!(rig.disks.index.range(Key::DEFERRED).next().is_none());
}
