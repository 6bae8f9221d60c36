//! Bulk changes to a table that is larger than memory are applied behind a hold, while other tablets go on.

use bucketsync_row_index::Key;
use rand::{Rng, SeedableRng};

use crate::support::{ITEMS_BY_LIST, Rig, insert_items, large, setting};

const CONFIG: &str = "
bucket_definitions:
  notes:
    data: [SELECT * FROM notes]
  by_list:
    parameters: SELECT request.user_id() AS list
    data: [SELECT * FROM items WHERE list = bucket.list]
";
const ROWS: u32 = 12_000;

/// `notes` says what `items` has, as of each transaction that [`stamped`] makes.
async fn start() -> Rig {
    let mut rig = Rig::new(&format!(
        "CREATE TABLE items (id text PRIMARY KEY, list text, body text, n int DEFAULT 0);
         CREATE TABLE notes (id int PRIMARY KEY, count int, sum int); INSERT INTO notes VALUES (1, {ROWS}, 0); {}",
        insert_items(1, ROWS)
    ));
    rig.options.cold_table_bytes = 0;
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
    let mut rig = start().await;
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
}

/// Each step follows the last at once, so most meet deferred changes.
#[tokio::test]
async fn every_checkpoint_is_exact_whatever_follows_a_bulk_change() {
    let seed = setting("DEFERRAL_SEED").unwrap_or_else(rand::random);
    println!("DEFERRAL_SEED={seed}");
    let (mut rig, mut random) = (start().await, rand::rngs::StdRng::seed_from_u64(seed));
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
