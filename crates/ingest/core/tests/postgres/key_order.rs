//! Records in the order of their primary keys, and the migration of a row index that release 0.4.1 wrote.

use bucketsync_row_index::{Key, TableId};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{BY_LIST, ITEMS_BY_LIST, Rig, large, setting};

const ROWS: u32 = 6000;
const CONFIG: &str = "
config: {edition: 3}
streams:
  plain: {query: \"SELECT id, list, body FROM items WHERE list = subscription.parameter('list')\"}
  owned: {query: 'SELECT id, list FROM items WHERE list IN (SELECT id FROM lists WHERE owner = auth.user_id())'}
  last: {query: \"SELECT id, n FROM items WHERE list = subscription.parameter('list') ORDER BY n LIMIT 5\"}
  totals: {query: \"SELECT list AS id, count(*) AS rows, max(n) AS most FROM items AS totals WHERE list = subscription.parameter('list') GROUP BY list\"}
  current: {query: 'SELECT id FROM items WHERE now() < until'}
  notes: {query: 'SELECT tag AS id FROM notes'}
";

fn id(number: &str) -> String {
    format!("md5({number}::text)::uuid")
}

fn insert(first: u32, last: u32) -> String {
    format!(
        "INSERT INTO items SELECT {}, 'list ' || n % 7, n, CASE WHEN n % 100 = 0 THEN {} ELSE 'short' END, '2200-01-01'
         FROM generate_series({first}, {last}) n ON CONFLICT DO NOTHING;",
        id("n"),
        large(4, "n")
    )
}

/// With every kind of thing that names a row: kept values, drafts, readers of links, deadlines and groups.
async fn of_earlier_release(config: &str) -> Rig {
    let mut rig = Rig::new(&format!(
        "CREATE TABLE lists (id text PRIMARY KEY, owner text);
         CREATE TABLE items (id uuid PRIMARY KEY, list text, n int, body text, until timestamptz);
         CREATE TABLE notes (tag text);
         ALTER TABLE notes REPLICA IDENTITY FULL;
         INSERT INTO lists SELECT 'list ' || n, 'user' || n % 3 FROM generate_series(0, 6) n;
         INSERT INTO notes SELECT 'tag ' || n % 50 FROM generate_series(1, 100) n;
         {} CREATE PUBLICATION powersync FOR TABLE lists, items, notes",
        insert(1, ROWS)
    ));
    (rig.options.keeps_key_order, rig.options.seals_names) = (false, false);
    rig.change_leader().await;
    rig.deploy(config).await;
    rig.catch_up().await;
    assert!(unsorted(&rig) >= ROWS as usize);
    rig
}

async fn upgrade(rig: &mut Rig) {
    rig.stop().await;
    rig.disks.index.flush().unwrap();
    rig.options.keeps_key_order = true;
    (rig.options.copy_memory.records_bytes, rig.options.copy_memory.seen_keys) = (0, 1000);
    rig.lead();
}

/// The records, kept values and drafts of the source's tables that have no sort key.
fn unsorted(rig: &Rig) -> usize {
    let keys =
        rig.disks.index.range(*Key::RECORDS.start()..=Key::RECORDS.end().drafts()).map(|it| it.unwrap().0);
    keys.filter(|it| {
        it.sort_key() == 0 && ![TableId::WRITE_CHECKPOINTS, TableId::TOTALS].contains(&it.table())
    })
    .count()
}

async fn migrated(rig: &Rig) {
    rig.until("every record to move", async || (unsorted(rig) == 0).then_some(())).await;
    assert_eq!(rig.verify(false).await.differences, []);
}

async fn assert_serves_all(rig: &Rig) {
    let ranked = "SELECT *, row_number() OVER (PARTITION BY list ORDER BY n, id) AS place FROM items";
    for (stream, query) in [
        (
            "plain",
            "SELECT jsonb_build_array(list), jsonb_build_object('id', id, 'list', list, 'body', body) FROM items",
        ),
        (
            "owned",
            "SELECT jsonb_build_array(owner), jsonb_build_object('id', i.id, 'list', list) FROM items i JOIN lists ON lists.id = list",
        ),
        (
            "last",
            &format!(
                "SELECT jsonb_build_array(list), jsonb_build_object('id', id, 'n', n) FROM ({ranked}) r WHERE place <= 5"
            ),
        ),
        (
            "totals",
            "SELECT jsonb_build_array(list), jsonb_build_object('id', list, 'rows', count(*), 'most', max(n)) FROM items GROUP BY list",
        ),
        ("current", "SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM items WHERE now() < until"),
        ("notes", "SELECT DISTINCT '[]'::jsonb, jsonb_build_object('id', tag) FROM notes"),
    ] {
        rig.comes_to_serve(stream, query).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_lie_in_the_order_of_the_primary_key() {
    let table = "CREATE TABLE items (id uuid PRIMARY KEY, list text);";
    let rows = format!("INSERT INTO items SELECT {}, 'a' FROM generate_series(1, 500) n", id("n"));
    let rig = Rig::start(&format!("{table} {rows}"), BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    let records = rig.disks.index.records(TableId(1)).map(|it| it.unwrap().1).collect_vec();
    let ids = rig.sql("SELECT id FROM items ORDER BY id");
    for (record, id) in records.iter().zip_eq(ids.lines()) {
        let id = bucketsync_model::codec::parse_uuid(id.as_bytes()).unwrap();
        assert!(record.windows(16).any(|it| it == id.as_bytes()), "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_writes_no_op_holds_nobody_and_leaves_rows_that_follow_their_parents_groups_and_times() {
    let mut rig = of_earlier_release(CONFIG).await;
    rig.sql("UPDATE items SET until = now() + '8 s' WHERE n % 10 = 0");
    rig.catch_up().await;
    rig.at_every_checkpoint_held_or_not(|published| assert!(!published.is_held("plain")));
    let before = rig.ops();
    upgrade(&mut rig).await;
    migrated(&rig).await;
    assert_serves_all(&rig).await;
    rig.sql("SELECT pg_sleep_until(max(until)) FROM items WHERE n % 10 = 0");
    assert_serves_all(&rig).await;
    // Each wait for the stream is a write checkpoint, and so an op.
    assert!((600..650).contains(&(rig.ops() - before)), "{}", rig.ops() - before);

    rig.sql(
        "UPDATE lists SET owner = owner || '2'; DELETE FROM items WHERE n < 50 OR n > 5950;
         UPDATE items SET list = 'list 1' WHERE n % 100 = 0; DELETE FROM notes WHERE ctid < '(0,61)'",
    );
    assert_serves_all(&rig).await;
    assert_eq!(rig.verify(false).await.differences, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reload_of_rows_that_have_yet_to_move_sends_only_what_differs() {
    let config = "bucket_definitions: {all: {data: ['SELECT id, n FROM items']}}";
    let mut rig = of_earlier_release(config).await;
    let (lock, before) = (rig.postgres.client().await.unwrap(), rig.ops());
    lock.batch_execute("BEGIN; LOCK items").await.unwrap();
    upgrade(&mut rig).await;
    rig.status_until("the migration", |it| {
        it.copy.as_ref().is_some_and(|it| it.reason.contains("key order"))
    })
    .await;
    lock.batch_execute(&format!("TRUNCATE items; {} COMMIT", insert(101, ROWS))).await.unwrap();
    migrated(&rig).await;
    rig.assert_serves("all", "SELECT '[]'::jsonb, jsonb_build_object('id', id, 'n', n) FROM items").await;
    assert!((100..120).contains(&(rig.ops() - before)), "{}", rig.ops() - before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_goes_on_beside_writes_and_changes_of_leader() {
    let seed = setting("SEED").unwrap_or_else(rand::random);
    println!("SEED={seed}");
    let (mut rig, mut random) = (of_earlier_release(CONFIG).await, StdRng::seed_from_u64(seed));
    upgrade(&mut rig).await;
    let (client, mut next) = (rig.postgres.client().await.unwrap(), ROWS + 1);
    for _ in 0..4 {
        let left = unsorted(&rig);
        while unsorted(&rig) > left.saturating_sub(3000) {
            for _ in 0..10 {
                let (n, list) = (random.random_range(1..=ROWS), random.random_range(0..7));
                let rows = format!("n BETWEEN {n} AND {n} + 3");
                let change = match random.random_range(0..8) {
                    0 => format!("UPDATE lists SET owner = 'user{n}' WHERE id = 'list {list}'"),
                    1 => format!("DELETE FROM items WHERE {rows}"),
                    2 => format!("DELETE FROM items WHERE {rows}; {}", insert(n, n + 3)),
                    3 => format!(
                        "UPDATE items SET id = {} WHERE id = {}",
                        id(&next.to_string()),
                        id(&n.to_string())
                    ),
                    4 => format!("UPDATE items SET list = 'list {list}' WHERE n = {n} / 100 * 100"),
                    5 => format!("UPDATE items SET n = -n, until = now() + '1 s' WHERE {rows}"),
                    6 => format!("DELETE FROM notes WHERE ctid = '(0,{})'", n % 100),
                    _ => insert(next, next),
                };
                client.batch_execute(&change).await.unwrap();
                next += 1;
            }
            rig.catch_up().await;
        }
        rig.change_leader().await;
    }
    migrated(&rig).await;
    rig.sql("UPDATE lists SET owner = owner || '2'; DELETE FROM items WHERE n < 20");
    assert_serves_all(&rig).await;
}
