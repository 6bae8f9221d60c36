//! Small rows and short statements that have large effects. Neither an entry nor what is in flight grows with those.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bucketsync_ingest::PreviewRequest;
use bucketsync_ingest::{Refusal, Reply, Request};
use bucketsync_model::BatchBuilder;
use bucketsync_row_index::{Changes, Key};
use bucketsync_rules::Asker;

use crate::support::{Disks, Rig};

/// Far below the real limit, and well above the usual entry.
const LARGEST_ENTRY_BYTES: usize = 3 << 20;

async fn start(schema: &str, config: &str) -> Rig {
    let mut rig = Rig::new(schema);
    rig.options.largest_entry_bytes = LARGEST_ENTRY_BYTES;
    rig.options.in_flight_bytes = 1 << 20;
    rig.options.seals_names = false;
    rig.change_leader().await;
    rig.deploy(config).await;
    rig
}

fn entries_of_joins(rig: &Rig) -> usize {
    rig.disks.index.range(Key::RECORDS.start().drafts()..=*Key::ALL.end()).count()
}

/// Each of 1,000 products has a link of 6 kB.
const STORES: &str = "
    CREATE TABLE staff (id int PRIMARY KEY, who text, chain text);
    CREATE TABLE assortments (id serial PRIMARY KEY, product_id int, chain text);
    CREATE TABLE promotions (id int PRIMARY KEY, product_ids int[]);
    INSERT INTO assortments (product_id, chain)
    SELECT p, repeat(s::text, 1000) FROM generate_series(1, 1000) p, generate_series(1, 6) s;";
const PROMOTIONS: &str = "
config: {edition: 3}
streams:
  promoted:
    query: SELECT id FROM promotions WHERE product_ids && (SELECT product_id FROM assortments
      WHERE chain IN (SELECT chain FROM staff WHERE who = auth.user_id()))
";

#[tokio::test]
async fn a_row_may_read_more_links_than_an_entry_holds_and_a_new_leader_finishes_it() {
    let mut rig = start(STORES, PROMOTIONS).await;
    rig.catch_up().await;
    let (unread, entries) = (entries_of_joins(&rig), rig.disks.entries.lock().len());
    let expected = "SELECT DISTINCT jsonb_build_array(chain), jsonb_build_object('id', p.id)
        FROM promotions p JOIN assortments ON product_id = ANY(product_ids)";
    for statement in [
        "INSERT INTO promotions SELECT 1, array_agg(p) FROM generate_series(1, 1000) p",
        "DELETE FROM assortments WHERE chain LIKE '1%'",
        "DELETE FROM promotions",
    ] {
        rig.depose_when(|model| model.unpublished_ops() > 0);
        rig.sql(statement);
        rig.deposed().await;
        rig.lead();
        rig.assert_serves("promoted", expected).await;
    }
    // Each of the deleted assortments had drafts, and a place among its link's members.
    assert_eq!(entries_of_joins(&rig), unread - 2000);
    let largest = rig.disks.entries.lock()[entries..].iter().map(|(_, changes)| changes.len()).max();
    assert!(largest < Some(2 << 20), "an entry changed {largest:?} bytes of the row index");
}

/// Each order is in eight links, and leaves them when `ends` comes.
fn expiring() -> (&'static str, String) {
    let schema = "
        CREATE TABLE orders (id int PRIMARY KEY, owner text, level int, ends timestamptz);
        CREATE TABLE notes (id int PRIMARY KEY, order_id int);
        INSERT INTO orders SELECT n, 'ada', 9, 'infinity' FROM generate_series(1, 6000) n;
        INSERT INTO notes SELECT n, n FROM generate_series(1, 6000) n;";
    let stream = |level| {
        format!(
            "  s{level}:\n    query: SELECT id FROM notes WHERE order_id IN \
             (SELECT id FROM orders WHERE level > {level} AND ends > now() AND owner = auth.user_id())\n"
        )
    };
    (schema, format!("config: {{edition: 3}}\nstreams:\n{}", String::from_iter((0..8).map(stream))))
}

const NOTES: &str = "SELECT jsonb_build_array(owner, 0), jsonb_build_object('id', notes.id)
    FROM notes JOIN orders ON orders.id = order_id WHERE ends > now()";

#[tokio::test]
async fn parents_that_expire_together_are_not_all_listed_in_each_entry() {
    let (schema, config) = expiring();
    let mut rig = start(schema, &config).await;
    rig.stop().await;
    // They come due at the next commit.
    rig.sql("UPDATE orders SET ends = now() + interval '5 s'; SELECT pg_sleep(5)");
    let (index, longest) = (rig.disks.index.clone(), Arc::new(AtomicUsize::new(0)));
    let seen = longest.clone();
    rig.depose_when(move |_| {
        seen.fetch_max(index.get(Key::CHANGED_LINKS).unwrap().len() / size_of::<u128>(), Relaxed);
        false
    });
    rig.lead();
    rig.assert_serves("s7", NOTES).await;
    assert!((1..11_000).contains(&longest.load(Relaxed)), "an entry listed {longest:?} links");
}

#[tokio::test]
async fn a_list_of_links_that_has_outgrown_an_entry_is_worked_off() {
    let (schema, config) = expiring();
    let mut rig = start(&schema.replace("6000", "100"), &config).await;
    rig.stop().await;
    let links = (0..LARGEST_ENTRY_BYTES / size_of::<u128>()).map(|it| Key::link(0, 0, &it.to_string()));
    let (mut changes, mut entries) = (Changes::default(), rig.disks.entries.lock().clone());
    changes.put(Key::CHANGED_LINKS, &Vec::from_iter(links.flat_map(Key::to_bytes)));
    let batch = BatchBuilder::new(rig.disks.model.lock().last_id).finish(false, 0).unwrap().0;
    entries.push((batch, changes.finish().into()));
    rig.disks = Disks::holding(&entries);
    rig.sql("UPDATE orders SET ends = now() WHERE id > 10");
    rig.lead();
    rig.assert_serves("s7", NOTES).await;
}

#[tokio::test]
async fn verify_accepts_the_copies_of_a_share_that_other_limits_left_open() {
    let schema = "CREATE TABLE members (id int PRIMARY KEY, who text, crew text); CREATE TABLE notes (id int PRIMARY KEY);
        CREATE TABLE shares (id int PRIMARY KEY, note int, crew text);
        INSERT INTO notes VALUES (1); INSERT INTO shares VALUES (1, 1, 'roofers')";
    let config = "{config: {edition: 3}, streams: {s: {query: SELECT id FROM notes WHERE id IN
        (SELECT note FROM shares WHERE crew IN (SELECT crew FROM members WHERE who = auth.user_id()))}}}";
    let mut rig = Rig::start(schema, config).await;
    rig.catch_up().await;
    rig.stop().await;
    // A link begins with twice the number of its readers. With 101 it is past a limit.
    let mut all = rig.disks.index.range(Key::RECORDS.start().drafts()..=*Key::ALL.end()).map(Result::unwrap);
    let (key, link) = all
        .find(|(_, it)| {
            it.starts_with(&[2]) && it.ends_with(&[1]) && it.windows(7).any(|it| it == b"roofers")
        })
        .unwrap();
    drop(all);
    let (mut changes, mut entries) = (Changes::default(), rig.disks.entries.lock().clone());
    changes.put(key, &[&[202, 1], &link[1..]].concat());
    let batch = BatchBuilder::new(rig.disks.model.lock().last_id).finish(false, 0).unwrap().0;
    entries.push((batch, changes.finish().into()));
    rig.disks = Disks::holding(&entries);
    rig.lead();
    rig.catch_up().await;
    assert_eq!(rig.verify(false).await.rows_differing, 0);
}

fn assert_was_paced(rig: &Rig) {
    let most = rig.disks.most_in_flight.load(Relaxed);
    assert!(most < 4 << 20, "{most} bytes were in flight");
}

#[tokio::test]
async fn a_truncate_of_widely_read_rows_goes_at_the_logs_pace_and_is_published_whole() {
    let schema = "CREATE TABLE notices (id int PRIMARY KEY, readers text[]);
        INSERT INTO notices SELECT n, (SELECT array_agg(repeat(md5(u::text), 10)) FROM generate_series(1, 100) u)
        FROM generate_series(1, 500) n";
    let config = "{config: {edition: 3}, streams: {read: {query: SELECT id FROM notices WHERE auth.user_id() IN readers}}}";
    let rig = start(schema, config).await;
    rig.at_every_checkpoint(|published| assert!([0, 50_000].contains(&published.served("read").count())));
    rig.sql("TRUNCATE notices");
    rig.assert_serves("read", "SELECT 1, 1 FROM notices").await;
    assert_was_paced(&rig);
}

#[tokio::test]
async fn large_joined_rows_are_tidied_at_the_logs_pace() {
    let schema = "CREATE TABLE orders (id int PRIMARY KEY, owner text); INSERT INTO orders VALUES (1, 'ada');
        CREATE TABLE photos (id int PRIMARY KEY, order_id int, image text);
        INSERT INTO photos SELECT n, 1, repeat(md5(n::text), 3000) FROM generate_series(1, 200) n";
    let mine = "WHERE order_id IN (SELECT id FROM orders WHERE owner = auth.user_id())";
    let images =
        format!("config: {{edition: 3}}\nstreams:\n  images:\n    query: SELECT * FROM photos {mine}\n");
    let rig = start(schema, &format!("{images}  ids:\n    query: SELECT id FROM photos AS ids {mine}")).await;
    let drafts = || rig.disks.index.range(Key::RECORDS.start().drafts()..=Key::RECORDS.end().drafts());
    let before = Vec::from_iter(drafts().map(|it| it.unwrap()).filter(|(_, it)| it.len() > 1000));
    rig.deploy(&images).await;
    let is_tidy =
        || before.iter().all(|(key, drafts)| rig.disks.index.get(*key).unwrap().len() < drafts.len());
    rig.until("the drafts to shrink", async || is_tidy().then_some(())).await;
    rig.assert_serves("images", "SELECT jsonb_build_array('ada'), to_jsonb(photos) FROM photos").await;
    assert_was_paced(&rig);
}

#[tokio::test]
async fn a_dry_run_samples_fewer_tablets_than_would_outgrow_its_memory() {
    let mut rig = Rig::new(
        "CREATE TABLE orders (id int PRIMARY KEY, owner text); CREATE TABLE photos (id int PRIMARY KEY, order_id int);
         INSERT INTO orders SELECT n, least(n / 1000, 16) FROM generate_series(0, 39999) n;
         INSERT INTO photos SELECT n, n * 1000 FROM generate_series(0, 15) n",
    );
    rig.options.dry_run_bytes = 2 << 20;
    rig.change_leader().await;
    let config = "{config: {edition: 3}, streams: {s: {auto_subscribe: true,
        query: SELECT id FROM photos WHERE order_id IN (SELECT id FROM orders WHERE owner = auth.user_id())}}}";
    rig.deploy(config).await;
    let dry_run = async |users: std::ops::Range<u64>| {
        let asker = |user: u64| {
            let claims = serde_json::from_value(serde_json::json!({"sub": user.to_string()})).unwrap();
            Asker { claims, parameters: Default::default(), defaults: true, subscriptions: Vec::new() }
        };
        let (config, tablets) = (config.replacen("SELECT id", "SELECT *", 1), users.end - users.start);
        let (sample, limits) = (users.map(asker).collect(), Default::default());
        rig.ask(Request::Preview(
            PreviewRequest { config, before_migration: false, rollback: None, tablets, sample, limits }
                .into(),
        ))
        .await
    };
    let Ok(Reply::Preview(preview)) = dry_run(0..16).await else { panic!("it was refused") };
    assert_eq!((preview.fleet.tablets, preview.fleet.sampled), (16, 4));
    assert!(matches!(dry_run(16..17).await, Err(Refusal::Invalid(why)) if why.contains("tuning.memory_mb")));
}

async fn campaign() -> Rig {
    let schema = "CREATE TABLE assets (id int PRIMARY KEY, owner text); CREATE TABLE campaigns (id int PRIMARY KEY, assets int[]);
        INSERT INTO assets SELECT generate_series(1, 30000), 'ada'";
    let config = "{config: {edition: 3}, streams: {s: {query:
        SELECT id FROM campaigns WHERE assets && (SELECT id FROM assets WHERE owner = auth.user_id())}}}";
    let rig = Rig::start(schema, config).await;
    rig.sql("INSERT INTO campaigns SELECT 1, array_agg(id) FROM assets");
    rig
}

const CAMPAIGNS: &str =
    "SELECT jsonb_build_array(owner), jsonb_build_object('id', 1) FROM assets GROUP BY owner";

/// Here and in the next tests, the square of the size would take far longer than a test waits.
#[tokio::test]
async fn a_commit_places_a_row_once_for_all_its_parents() {
    let rig = campaign().await;
    rig.sql("UPDATE assets SET owner = 'bo'");
    rig.assert_serves("s", CAMPAIGNS).await;
}

#[tokio::test]
async fn a_cold_start_does_not_place_a_row_for_each_of_its_parents() {
    let mut rig = campaign().await;
    rig.catch_up().await;
    rig.stop().await;
    rig.sql("UPDATE assets SET owner = 'bo'");
    rig.incarnation += 1;
    rig.lead();
    rig.assert_serves("s", CAMPAIGNS).await;
}

#[tokio::test]
async fn a_repair_does_not_place_a_row_for_each_of_its_parents() {
    let rig = campaign().await;
    rig.catch_up().await;
    rig.sql("ALTER TABLE assets ALTER owner TYPE text USING 'bo'");
    rig.comes_to_serve("s", CAMPAIGNS).await;
}

#[tokio::test]
async fn a_parent_with_many_members_is_updated_without_parsing_each_pair() {
    let schema = "CREATE TABLE channels (id int PRIMARY KEY, members text[]); CREATE TABLE messages (id int PRIMARY KEY, channel int);
        INSERT INTO channels SELECT 1, array_agg(md5(u::text)) FROM generate_series(1, 250) u;
        INSERT INTO messages VALUES (1, 1)";
    let config = "{config: {edition: 3}, streams: {s: {query:
        SELECT id FROM messages WHERE channel IN (SELECT id FROM channels WHERE auth.user_id() IN members)}}}";
    let rig = Rig::start(schema, config).await;
    rig.sql(&"UPDATE channels SET members = members[2:] || members[1];".repeat(2000));
    rig.catch_up().await;
    assert_eq!(rig.verify(false).await.rows_differing, 0);
}

/// Each notice has its own 900 of 1,000 readers. To place a row once for each group would write 180,000 records of 30 kB.
#[tokio::test]
async fn a_commit_places_a_row_about_once_for_all_its_ranked_groups() {
    let add = |first: u32, last: u32| {
        format!(
            "INSERT INTO notices SELECT n, n * 37 % 101 + n / 101 * 70, (SELECT array_agg(u::text) FROM generate_series(1, 1000) u
             WHERE abs(hashtext(u || '/' || n)::int8) % 10 > 0) FROM generate_series({first}, {last}) n"
        )
    };
    let schema =
        format!("CREATE TABLE notices (id int PRIMARY KEY, at int, readers text[]); {}", add(1, 100));
    let config = "{config: {edition: 3}, streams: {s: {query:
        'SELECT id FROM notices WHERE auth.user_id() IN readers ORDER BY at DESC, id LIMIT 80'}}}";
    let last = "SELECT jsonb_build_array(u), jsonb_build_object('id', id) FROM (
        SELECT u, id, rank() OVER (PARTITION BY u ORDER BY at DESC, id) FROM notices, unnest(readers) u) ranked WHERE rank <= 80";
    let rig = Rig::start_unsealed(&schema, config).await;
    for change in
        [add(101, 200), "DELETE FROM notices WHERE id % 3 = 0".into(), "UPDATE notices SET at = -at".into()]
    {
        rig.sql(&change);
        rig.assert_serves("s", last).await;
    }
    assert_eq!(rig.verify(false).await.rows_differing, 0);
}

#[tokio::test]
async fn a_table_whose_description_outgrows_an_entry_holds_only_its_own_readers() {
    let labels = Vec::from_iter((0..2000).map(|n| format!("'{n:060}'"))).join(",");
    let schema = &format!(
        "CREATE TABLE wide (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY);
         INSERT INTO wide VALUES (1); CREATE TYPE code AS ENUM ({labels})"
    );
    let config = "{config: {edition: 3}, streams: {wide: {query: SELECT id FROM wide}, other: {query: SELECT id FROM other}}}";
    let rig = Rig::start(schema, config).await;
    let rows = |table| format!("SELECT '[]'::jsonb, jsonb_build_object('id', id) FROM {table}");
    let alter = |change: fn(u32) -> String| {
        rig.sql(&format!("ALTER TABLE wide {}", Vec::from_iter((0..520).map(change)).join(",")))
    };
    alter(|n| format!("ADD c{n} code"));
    rig.sql("UPDATE wide SET id = 2; INSERT INTO other VALUES (1)");
    let has_other = async || rig.disks.model.lock().published.served("other").next().map(drop);
    rig.until("the other table's row", has_other).await;
    rig.status_until("the reason", |it| format!("{it:?}").contains("labels come to over")).await;
    alter(|n| format!("DROP c{n}"));
    rig.comes_to_serve("wide", &rows("wide")).await;
}
