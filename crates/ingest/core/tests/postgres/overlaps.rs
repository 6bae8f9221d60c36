//! Several queries that read one row.

use std::collections::BTreeMap;

use bucketsync_model::bucket_prefix;
use itertools::Itertools;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::support::{Disks, Published, Rig, setting};

const USERS: &str = "CREATE TABLE users (id int PRIMARY KEY, a int, b int, c int);
    INSERT INTO users SELECT n, n, n, n FROM generate_series(1, 12) n";
const COLUMNS: [&str; 4] = ["a", "b", "c", "a, b"];

/// A query that gives the rows whose `c` is a multiple of a number, and says which columns it has.
type Query = (usize, i64);

fn config(streams: &[(usize, Vec<Query>)]) -> String {
    let query = |&(nth, every): &Query| {
        format!("SELECT id, {nth} AS form, {} FROM users WHERE c % {every} = 0", COLUMNS[nth])
    };
    let streams = streams.iter().map(|(name, queries)| {
        format!(
            "  s{name}: {{auto_subscribe: true, queries: {}}}\n",
            json!(queries.iter().map(query).collect_vec())
        )
    });
    format!("config: {{edition: 3}}\nstreams:\n{}", streams.collect::<String>())
}

/// For each row, its copies in the buckets that are served, from the oldest to the one that a client shows.
fn copies(published: &Published) -> BTreeMap<&str, Vec<Value>> {
    let prefixes = published.catalog.iter().flat_map(|it| it.prefixes.values()).collect_vec();
    let served = published
        .rows
        .iter()
        .filter(|([bucket, ..], _)| prefixes.iter().any(|it| *it == bucket_prefix(bucket)));
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for (key, data) in served.sorted_by_key(|(key, _)| published.put_by[*key]) {
        copies.entry(key[2].as_str()).or_default().push(serde_json::from_str(data).unwrap());
    }
    copies
}

async fn assert_last_query_shows(rig: &Rig, streams: &[(usize, Vec<Query>)]) {
    rig.catch_up().await;
    let mut expected = BTreeMap::new();
    for (nth, every) in streams.iter().flat_map(|(_, queries)| queries) {
        let query = format!("SELECT id, {nth} AS form, {} FROM users WHERE c % {every} = 0", COLUMNS[*nth]);
        for row in rig.sql(&format!("SELECT to_jsonb(r) FROM ({query}) r")).lines() {
            let row: Value = serde_json::from_str(row).unwrap();
            expected.insert(row["id"].to_string(), row);
        }
    }
    let model = rig.disks.model.lock();
    let shown = copies(&model.published).into_iter().map(|(id, mut all)| (id.to_owned(), all.pop().unwrap()));
    assert_eq!(shown.collect::<BTreeMap<_, _>>(), expected, "{}", config(streams));
}

#[tokio::test]
async fn the_last_query_wins_whatever_is_written_or_deployed() {
    for seed in setting("SEED").map_or(1..=4, |seed| seed..=seed) {
        println!("seed {seed}");
        write_and_deploy_at_random(seed).await;
    }
}

async fn write_and_deploy_at_random(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut streams = vec![(0, vec![(0, 1)]), (1, vec![(1, 2)])];
    let mut rig = Rig::start(USERS, &config(&streams)).await;
    // No checkpoint on the way shows another copy either. Each config gives a form once at most.
    rig.at_every_checkpoint(|published| {
        let config = &published.catalog.as_ref().unwrap().config;
        let place = |copy: &Value| config.find(&format!("{} AS form", copy["form"])).unwrap();
        for (id, copies) in copies(published) {
            assert!(copies.iter().map(place).is_sorted(), "row {id} has {copies:?} under {config}");
        }
    });
    let mut earlier = streams.clone();
    for step in 0..setting("STEPS").unwrap_or(40) as usize {
        let before = streams.clone();
        let unused =
            (0..COLUMNS.len()).filter(|nth| streams.iter().flat_map(|it| &it.1).all(|it| it.0 != *nth));
        let new = unused.choose(&mut random).map(|nth| (nth, random.random_range(1..3)));
        let at = random.random_range(..streams.len());
        match (random.random_range(0..8), new) {
            (0, Some(new)) => streams.insert(at, (step + 2, vec![new])),
            (1, Some(new)) => streams[at].1.push(new),
            (2, Some(new)) => streams[at].1[0] = new,
            (3, _) => streams.shuffle(&mut random),
            (4, _) => streams[at].1.reverse(),
            (5, _) => streams = earlier.clone(),
            (6, _) => rig.change_leader().await,
            _ if streams.len() > 1 => _ = streams.remove(at),
            _ => {}
        }
        if streams != before {
            println!("step {step} deploys {streams:?}");
            rig.deploy(&config(&streams)).await;
            assert_last_query_shows(&rig, &streams).await;
            earlier = before;
        }
        let (column, some) = (["a", "b", "c"].choose(&mut random).unwrap(), random.random_range(0..3));
        rig.sql(&format!("UPDATE users SET {column} = {column} + 1 WHERE id % 3 = {some}"));
        assert_last_query_shows(&rig, &streams).await;
    }
}

#[tokio::test]
async fn a_change_to_the_winning_copy_alone_puts_no_other() {
    let rig = Rig::start(USERS, &config(&[(0, vec![(0, 1)]), (1, vec![(1, 1)])])).await;
    for (column, ops) in [("b", 1), ("a", 2)] {
        rig.catch_up().await;
        let before = rig.ops();
        rig.sql(&format!("UPDATE users SET {column} = 0 WHERE id = 1"));
        rig.catch_up().await;
        assert_eq!(rig.ops() - before, ops, "{column}");
    }
}

#[tokio::test]
async fn a_query_of_a_partition_or_child_takes_no_row_from_its_parents() {
    let schema = "CREATE TABLE jobs (id int PRIMARY KEY, title text) PARTITION BY RANGE (id);
        CREATE TABLE jobs_old PARTITION OF jobs FOR VALUES FROM (0) TO (10);
        CREATE TABLE jobs_new PARTITION OF jobs FOR VALUES FROM (10) TO (20);
        CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE repairs (part text, PRIMARY KEY (id)) INHERITS (tasks);
        INSERT INTO jobs VALUES (1, 'a'), (11, 'b'); INSERT INTO repairs VALUES (21, 'pump')";
    let queries = [
        "SELECT id FROM jobs",
        "SELECT * FROM jobs_new AS jobs",
        "SELECT * FROM tasks",
        "SELECT * FROM repairs",
    ];
    let rig = Rig::start(schema, &format!("bucket_definitions: {{all: {{data: {}}}}}", json!(queries))).await;
    rig.sql("INSERT INTO jobs VALUES (12, 'c'); INSERT INTO repairs VALUES (22, 'valve')");
    let rows = queries.map(|query| format!("SELECT '[]'::jsonb, to_jsonb(r) FROM ({query}) r"));
    rig.assert_serves("all", &rows.join(" UNION ALL ")).await;
    assert_eq!(rig.verify(false).await.rows_differing, 0);
}

#[tokio::test]
async fn a_table_that_an_earlier_release_may_have_filed_otherwise_is_checked_once() {
    let schema = format!(
        "{USERS}; CREATE TABLE plain (id int PRIMARY KEY, at date); INSERT INTO plain SELECT generate_series(1, 1000);
         CREATE TABLE timed (id int PRIMARY KEY, at date); INSERT INTO timed SELECT generate_series(1, 100)"
    );
    let others =
        "  t: {auto_subscribe: true, queries: [SELECT * FROM plain, SELECT * FROM timed WHERE at IS NULL]}";
    let first = Rig::start(&schema, &(config(&[(0, vec![(0, 1)]), (1, vec![(1, 1)])]) + others)).await;
    let mut rig = with_stored_text_swapped(first, ["is_filed_anew", "is_not_stored"]).await;
    for rows in [12 + 100, 0] {
        rig.lead();
        // It waits for every copy, and then reads all 1,112 rows itself.
        rig.verify(false).await;
        rig.catch_up().await;
        assert_eq!(rig.handle().status().counters.rows_copied, rows + 1112);
        rig.stop().await;
    }
}

#[tokio::test]
async fn a_table_whose_keys_an_earlier_release_may_have_confused_is_checked_once() {
    let schema = "CREATE TABLE tested (id int PRIMARY KEY, at date); INSERT INTO tested SELECT generate_series(1, 1000);
        CREATE TABLE keyed (id int PRIMARY KEY, at date); INSERT INTO keyed SELECT generate_series(1, 100), '2020-01-01'";
    let queries =
        "[SELECT * FROM tested WHERE at IS NULL, SELECT * FROM keyed WHERE at = auth.parameter('day')]";
    let config =
        format!("config: {{edition: 3}}\nstreams: {{t: {{auto_subscribe: true, queries: {queries}}}}}");
    let first = Rig::start(schema, &config).await;
    let mut rig = with_stored_text_swapped(first, ["has_exact_times", "was_not_stored_"]).await;
    for rows in [100, 0] {
        rig.lead();
        rig.verify(false).await;
        rig.catch_up().await;
        assert_eq!(rig.handle().status().counters.rows_copied, rows + 1100);
        rig.stop().await;
    }
}

#[tokio::test]
async fn a_denial_is_held_while_the_keys_of_an_earlier_release_are_filed_anew() {
    let schema = "CREATE TABLE bans (id int PRIMARY KEY, level numeric); INSERT INTO bans VALUES (1, 2.7);
        CREATE TABLE jobs (id int PRIMARY KEY, level int)";
    let config = "config: {edition: 3}\nstreams:
  denied: {query: SELECT * FROM jobs WHERE NOT EXISTS (SELECT 1 FROM bans WHERE CAST(bans.level AS integer) = jobs.level)}
  plain: {query: SELECT id FROM jobs}";
    assert_denial_is_held(schema, config, ["heeds_types", "is_not_kept"]).await;
}

#[tokio::test]
async fn a_denial_by_a_json_member_is_held_while_the_keys_of_release_0_4_1_are_filed_anew() {
    let schema = r#"CREATE TABLE bans (id int PRIMARY KEY, doc jsonb); INSERT INTO bans VALUES (1, '{"level": 7}');
        CREATE TABLE jobs (id int PRIMARY KEY, level text)"#;
    let config = "config: {edition: 3}\nstreams:
  denied: {query: SELECT * FROM jobs WHERE NOT EXISTS (SELECT 1 FROM bans WHERE bans.doc ->> 'level' = jobs.level)}
  plain: {query: SELECT id FROM jobs}";
    assert_denial_is_held(schema, config, ["follows_type_table", "is_not_kept_at_all"]).await;
}

#[tokio::test]
async fn a_config_of_release_0_4_0_is_fitted_to_the_collation_c_at_the_upgrade() {
    let config = "config: {edition: 3}\nstreams: {own: {query: SELECT id FROM t WHERE lower(who) = lower(auth.user_id())}}";
    let first = Rig::start("CREATE TABLE t (id int PRIMARY KEY, who text)", config).await;
    let mut rig = with_stored_text_swapped(first, ["has_ascii_case", "is_not_kept_at"]).await;
    rig.sql("INSERT INTO t VALUES (1, 'ÉMILE')");
    rig.lead();
    rig.comes_to_serve("own", "SELECT jsonb_build_array('Émile'), jsonb_build_object('id', 1)").await;
}

#[tokio::test]
async fn a_config_of_release_0_4_1_that_has_one_fit_gains_another_at_the_upgrade() {
    let config = "config: {edition: 3}\nstreams:
  own: {query: SELECT id FROM t WHERE lower(who) = lower(auth.user_id())}
  tagged: {query: SELECT id FROM t WHERE doc ->> 'k' = auth.parameter('k')}";
    let first = Rig::start("CREATE TABLE t (id int PRIMARY KEY, who text, doc jsonb)", config).await;
    let mut rig = with_stored_text_swapped(first, ["has_text_members", "is_not_kept_here"]).await;
    rig.sql(r#"INSERT INTO t VALUES (1, 'ÉMILE', '{"k": true}')"#);
    rig.lead();
    rig.comes_to_serve("tagged", "SELECT jsonb_build_array('true'), jsonb_build_object('id', 1)").await;
    rig.comes_to_serve("own", "SELECT jsonb_build_array('Émile'), jsonb_build_object('id', 1)").await;
}

/// `swapped` has the stored flag that the earlier release lacks, and a word of its length.
async fn assert_denial_is_held(schema: &str, config: &str, swapped: [&str; 2]) {
    let mut rig = with_stored_text_swapped(Rig::start(schema, config).await, swapped).await;
    let locker = rig.postgres.client().await.unwrap();
    locker.batch_execute("BEGIN; LOCK TABLE bans").await.unwrap();
    rig.lead();
    rig.status_until("a hold", |it| it.held_because.as_ref().is_some_and(|it| it.contains("misread"))).await;
    assert!(!rig.disks.model.lock().published.is_held("plain"));
    locker.batch_execute("COMMIT").await.unwrap();
    rig.status_until("the hold to end", |it| it.held_because.is_none()).await;
}

#[tokio::test]
async fn verify_finds_and_repairs_copies_that_are_out_of_order() {
    let first = Rig::start(USERS, &config(&[(0, vec![(0, 1)]), (1, vec![(1, 1)])])).await;
    let mut rig = with_stored_text_swapped(first, ["0 AS form, a", "1 AS form, b"]).await;
    rig.lead();
    let report = rig.verify(true).await;
    assert_eq!((report.rows_differing, report.repaired), (12, true));
    assert_last_query_shows(&rig, &[(0, vec![(1, 1)]), (1, vec![(0, 1)])]).await;
}

/// The same cluster with no leader, where each of two texts of one length has taken the other's place in the state.
async fn with_stored_text_swapped(mut first: Rig, [a, b]: [&str; 2]) -> Rig {
    first.catch_up().await;
    first.stop().await;
    let mut entries = first.disks.entries.lock().clone();
    for (_, changes) in &mut entries {
        let mut bytes = changes.to_vec();
        for (from, to) in [(a, b), (b, a)] {
            for at in changes.windows(from.len()).positions(|it| it == from.as_bytes()) {
                bytes[at..at + to.len()].copy_from_slice(to.as_bytes());
            }
        }
        *changes = bytes.into();
    }
    let mut rig = first.beside(Disks::holding(&entries));
    rig.incarnation = first.incarnation;
    rig
}

#[tokio::test]
async fn the_last_query_wins_when_one_of_two_with_the_same_columns_changes() {
    let before = [(0, vec![(0, 1), (1, 2), (0, 3)])];
    for after in [vec![(0, 1), (1, 2)], vec![(0, 1), (1, 2), (0, 4)], vec![(0, 3), (1, 2), (0, 1)]] {
        let (rig, after) = (Rig::start(USERS, &config(&before)).await, [(0, after)]);
        rig.deploy(&config(&after)).await;
        assert_last_query_shows(&rig, &after).await;
    }
}
