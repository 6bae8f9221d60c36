//! The first rows and the totals of each group, judged by what Postgres answers for the same SQL.

use std::time::Duration;

use bucketsync_row_index::{Key, TableId};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::support::{Published, Rig, setting};

const TABLES: &str = "
    CREATE TABLE channels (id int PRIMARY KEY, owner text);
    CREATE TABLE posts (id int PRIMARY KEY, channel int, at timestamptz, cents int, price numeric(12, 2), rate numeric, ratio float8,
        tag text COLLATE \"C\", token uuid, body text);
    CREATE TABLE stamps (id text PRIMARY KEY, answer text, nth int DEFAULT 0);
    INSERT INTO channels SELECT n, 'user' || n % 3 FROM generate_series(0, 7) n;";
const MINE: &str = "channel IN (SELECT id FROM channels WHERE owner = auth.user_id())";
const MOST_COMMITS_AHEAD: i64 = 500;
const ONE: &str = "channel = subscription.parameter('c')";

/// A stream's name, its query, the columns that are compared, and SQL that gives each row's bucket as `p` and those columns.
type Case = (&'static str, String, &'static [&'static str], String);

fn cases(limit: u32) -> Vec<Case> {
    let ranked = |bucket: &str, by: &str, order: &str, filter: &str, limit| {
        format!(
            "SELECT * FROM (SELECT {bucket} AS p, posts.*, row_number() OVER (PARTITION BY {by} ORDER BY {order}, posts.id) AS place
             FROM posts LEFT JOIN channels ON channels.id = channel WHERE {filter}) q WHERE place <= {limit} AND p IS NOT NULL"
        )
    };
    let totals = "count(*) AS n, count(cents) AS paid, sum(cents) AS cents, sum(price) AS price, min(tag) AS tag, max(cents) AS most";
    let order = "rate DESC NULLS LAST, ratio, token NULLS FIRST";
    vec![
        (
            "last",
            format!("SELECT * FROM posts WHERE {MINE} AND cents > 0 QUALIFY row_number() OVER (PARTITION BY channel ORDER BY at DESC) <= {limit}"),
            &["id", "body"],
            ranked("owner", "channel", "at DESC", "cents > 0", limit),
        ),
        (
            "page",
            format!("SELECT id, body FROM posts WHERE {ONE} ORDER BY {order} LIMIT 25"),
            &["id", "body"],
            ranked("channel", "channel", order, "true", 25),
        ),
        (
            "latest",
            format!("SELECT DISTINCT ON (channel, tag) id, tag FROM posts WHERE {MINE} ORDER BY channel, tag, price"),
            &["id", "tag"],
            ranked("owner", "channel, tag", "price", "true", 1),
        ),
        (
            "totals",
            format!("SELECT channel AS id, {totals} FROM posts AS totals WHERE {MINE} GROUP BY channel"),
            &["id", "n", "paid", "cents", "price", "tag", "most"],
            format!("SELECT owner AS p, channel AS id, {totals} FROM posts JOIN channels ON channels.id = channel GROUP BY 1, 2"),
        ),
        (
            "rates",
            format!("SELECT channel || '.' || ifnull(tag, '-') AS id, sum(rate) AS rate FROM posts AS rates WHERE {ONE} GROUP BY channel, ifnull(tag, '-')"),
            &["id", "rate"],
            "SELECT channel AS p, channel || '.' || coalesce(tag, '-') AS id, trim_scale(sum(rate)) AS rate FROM posts WHERE channel IS NOT NULL GROUP BY 1, 2".into(),
        ),
    ]
}

fn config(cases: &[Case]) -> String {
    let stream = |(name, query, ..): &Case| {
        format!(
            "  {name}: {{accept_potentially_dangerous_queries: true, query: {}}}\n",
            Value::from(&**query)
        )
    };
    format!(
        "config: {{edition: 3}}\nstreams:\n  stamps: {{query: SELECT * FROM stamps}}\n{}",
        cases.iter().map(stream).join("")
    )
}

/// SQL for a case's rows, as [`served`] writes them.
fn answer((_, _, columns, sql): &Case) -> String {
    let line = format!(
        "concat_ws(' ', p, {})",
        columns.iter().map(|it| format!("coalesce({it}::text, 'null')")).join(", ")
    );
    format!("(SELECT coalesce(string_agg({line}, ',' ORDER BY {line} COLLATE \"C\"), '') FROM ({sql}) q)")
}

fn served(published: &Published, (name, _, columns, _): &Case) -> String {
    let text = |value: &Value| value.as_str().map_or(value.to_string(), Into::into);
    let rows = published.served(name).map(|(parameters, row)| {
        let bucket = serde_json::from_str::<Value>(parameters).unwrap();
        [&bucket[0]].into_iter().chain(columns.iter().map(|it| &row[it])).map(text).join(" ")
    });
    rows.sorted().join(",")
}

async fn assert_right(rig: &Rig, cases: &[Case]) {
    rig.catch_up().await;
    for case in cases {
        let wanted = rig.sql(&format!("SELECT {}", answer(case)));
        assert_eq!(served(&rig.disks.model.lock().published, case), wanted, "{}", case.0);
    }
}

/// The posts with these ids. Half are in one channel, and many are tied in each column.
fn insert(first: i32, last: i32, salt: u32) -> String {
    let pick = |nth: u32, choices: &str| {
        format!(
            "(ARRAY[{choices}])[1 + abs(hashint4(n * 31 + {salt} * 7 + {nth})) % {}]",
            choices.split(',').count()
        )
    };
    let columns = [
        pick(0, "0, 0, 0, 0, 0, 0, 1, 1, 2, 3, 8, NULL"),
        format!(
            "{}::timestamptz + n % 7 * interval '0.25 s'",
            pick(
                1,
                "'2024-03-01', '2024-03-01', '2023-01-01', '0044-03-15 BC', '12000-01-01', '-infinity', 'infinity', NULL"
            )
        ),
        pick(2, "1, 5, 5, -7, 2000000000, NULL"),
        pick(3, "0.1, 0.2, -3, 10, 9999999999.99, NULL"),
        format!(
            "CASE WHEN n % 97 = 0 THEN 'NaN' ELSE {} END",
            pick(4, "0.1, 0.10, 9, 10, -10.5, 123456789012345678901234567890.5, NULL")
        ),
        pick(5, "0::float8, '-0', 1e-9, -2.5, 'Infinity', 'NaN', NULL"),
        pick(6, "'a', 'B', 'ab', 'é', '', NULL"),
        format!("md5({})::uuid", pick(7, "'a', 'b', 'c', NULL")),
    ];
    format!(
        "INSERT INTO posts SELECT n, {}, '{salt}' FROM generate_series({first}, {last}) n ON CONFLICT DO NOTHING;",
        columns.join(", ")
    )
}

fn statement(random: &mut StdRng) -> String {
    let (id, other, channel) =
        (random.random_range(-100..300), random.random_range(0..300), random.random_range(0..5));
    let some = [
        format!("id = {id}"),
        format!("id BETWEEN {id} AND {id} + 30"),
        format!("channel = {channel} AND id % 3 = {other} % 3"),
    ];
    let some = some.choose(random).unwrap();
    match random.random_range(0..100) {
        0..35 => insert(id, id + [0, 0, 5, 60].choose(random).unwrap(), other),
        35..45 => format!("DELETE FROM posts WHERE {some};"),
        45..55 => format!(
            "DELETE FROM posts WHERE id IN (SELECT id FROM posts WHERE channel = {channel} ORDER BY at DESC, id LIMIT {other} % 9);"
        ),
        55..65 => format!("UPDATE posts SET channel = {channel} WHERE {some};"),
        65..75 => format!("UPDATE posts SET body = '{other}' WHERE {some};"),
        75..85 => format!(
            "UPDATE posts SET at = at + interval '{id} days', cents = -cents, rate = rate + 1, price = -price WHERE {some};"
        ),
        85..90 => format!(
            "UPDATE posts SET id = {other} WHERE id = {id} AND NOT EXISTS (SELECT FROM posts WHERE id = {other});"
        ),
        90..97 => format!("UPDATE channels SET owner = 'user' || {other} % 3 WHERE id = {channel};"),
        97..99 => format!("DELETE FROM posts WHERE channel = {channel};"),
        _ => "TRUNCATE posts;".into(),
    }
}

/// Each transaction also writes what Postgres answers after it. `GROUPS_SEED` repeats a run's choices, and `GROUPS_UPHEAVALS` makes it longer.
#[tokio::test(flavor = "multi_thread")]
async fn every_checkpoint_is_what_postgres_answers_under_random_changes_and_upheavals() {
    let seed = setting("GROUPS_SEED").unwrap_or_else(rand::random);
    println!("GROUPS_SEED={seed}");
    let (mut random, all) = (StdRng::seed_from_u64(seed), cases(5));
    let answers = all.iter().map(|it| format!("('{}', {})", it.0, answer(it))).join(", ");
    let stamp = format!(
        "INSERT INTO stamps VALUES {answers} ON CONFLICT (id) DO UPDATE SET answer = excluded.answer, nth = stamps.nth + 1;"
    );
    let mut rig =
        Rig::start_unsealed(&format!("{TABLES} {} {stamp}", insert(-100, 300, 0)), &config(&all)).await;
    let (judged, (report, mut last_published)) = (all.clone(), watch::channel(0));
    rig.at_every_checkpoint(move |published| {
        for (_, stamp) in published.served("stamps") {
            report.send_replace(stamp["nth"].as_i64().unwrap());
            let case = judged.iter().find(|it| stamp["id"] == it.0).unwrap();
            if published.prefix(case.0).is_some() {
                assert_eq!(served(published, case), stamp["answer"].as_str().unwrap(), "{}", case.0);
            }
        }
    });
    let (stop, client) = (CancellationToken::new(), rig.postgres.client().await.unwrap());
    let (mut dice, stopped) = (StdRng::from_rng(&mut random), stop.clone());
    let writer = tokio::spawn(async move {
        for nth in 1.. {
            // On a busy machine the backlog would otherwise grow without end, and `verify` waits for it.
            let has_room = last_published.wait_for(|published| nth - published <= MOST_COMMITS_AHEAD);
            if stopped.run_until_cancelled(has_room).await.is_none() {
                break;
            }
            let statements: String = (0..dice.random_range(1..5)).map(|_| statement(&mut dice)).collect();
            client.batch_execute(&(statements + &stamp)).await.unwrap();
        }
    });
    for _ in 0..setting("GROUPS_UPHEAVALS").unwrap_or(60) {
        tokio::time::sleep(Duration::from_millis(random.random_range(0..200))).await;
        match random.random_range(0..7) {
            0 => rig.change_leader().await,
            1 => {
                rig.incarnation += 1;
                rig.change_leader().await;
            }
            // It fails if the slot has been taken again already.
            2 => _ = rig.try_sql(
                "SELECT pg_terminate_backend(active_pid), pg_sleep(0.01), pg_drop_replication_slot(slot_name)
                 FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary",
            ),
            3 | 4 => {
                _ = rig
                    .begin_deploy(&config(
                        &all.iter().filter(|_| random.random_ratio(3, 4)).cloned().collect_vec(),
                    ))
                    .await
            }
            _ => assert_eq!(rig.verify(false).await.differences, []),
        }
    }
    rig.deploy(&config(&all)).await;
    stop.cancel();
    writer.await.unwrap();
    assert_right(&rig, &all).await;
}

const FILL: &str = "INSERT INTO posts (id, channel, at, cents, body) SELECT n, 1, to_timestamp(n), n, repeat('x', 900) FROM generate_series";

#[tokio::test]
async fn a_change_costs_only_the_rows_that_enter_leave_or_are_edited() {
    let last = &cases(50)[..1];
    let rig = Rig::start_unsealed(&format!("{TABLES} {FILL}(1, 3000) n"), &config(last)).await;
    for (change, ops) in [
        (format!("{FILL}(3001, 3001) n"), 2),
        // The commit's first row is shown at once, and hidden again.
        (format!("{FILL}(4000, 9000) n"), 102),
        ("UPDATE posts SET body = 'edited' WHERE id IN (7, 9000)".into(), 1),
        ("UPDATE posts SET at = at + interval '1 day' WHERE id = 8990".into(), 1),
        ("DELETE FROM posts WHERE id < 2000".into(), 0),
        ("DELETE FROM posts WHERE id > 2500".into(), 100),
    ] {
        rig.catch_up().await;
        let before = rig.ops();
        rig.sql(&change);
        assert_right(&rig, last).await;
        assert_eq!(rig.ops() - before, ops, "{change}");
    }
}

#[tokio::test]
async fn a_new_leader_finishes_refilling_a_group_and_no_checkpoint_shows_a_part_of_it() {
    let last = &cases(5000)[..1];
    let mut rig = Rig::start_unsealed(&format!("{TABLES} {FILL}(1, 10000) n"), &config(last)).await;
    rig.at_every_checkpoint(|published| assert_eq!(published.served("last").count(), 5000));
    rig.catch_up().await;
    let before = rig.ops();
    rig.depose_when(|model| model.unpublished_ops() > 6000);
    rig.sql("DELETE FROM posts WHERE id > 5000");
    rig.deposed().await;
    assert!((6000..10_000).contains(&(rig.ops() - before)));
    rig.lead();
    assert_right(&rig, last).await;
    assert_eq!(rig.ops() - before, 10_000);
}

#[tokio::test]
async fn verify_finds_rows_that_are_only_ranked_or_counted_and_a_repair_is_one_checkpoint() {
    let all = cases(5);
    let (last, totals) = (all[0].clone(), all[3].clone());
    for case in [last, totals].map(|it| [it]) {
        let rig = Rig::start_unsealed(&format!("{TABLES} {FILL}(1, 300) n"), &config(&case)).await;
        // Postgres does not stream the changes of a table that its catalog calls unlogged.
        let persistence =
            |kind| format!("UPDATE pg_class SET relpersistence = '{kind}' WHERE relname = 'posts';");
        let unseen = "UPDATE posts SET at = now(), cents = 9 WHERE id = 1; UPDATE posts SET channel = NULL WHERE id = 2; DELETE FROM posts WHERE id = 3;";
        let before = rig.sql(&format!("SELECT {}", answer(&case[0])));
        rig.sql(&format!("BEGIN; {} {unseen} {} COMMIT", persistence('u'), persistence('p')));
        let (states, judged) = ([before, rig.sql(&format!("SELECT {}", answer(&case[0])))], case[0].clone());
        rig.at_every_checkpoint(move |published| assert!(states.contains(&served(published, &judged))));
        let report = rig.verify(true).await;
        assert_eq!((report.rows_differing, report.repaired), (3, true));
        assert_right(&rig, &case).await;
    }
}

#[tokio::test]
async fn nothing_is_left_of_groups_that_are_emptied_or_retired() {
    let all = cases(5);
    let rig = Rig::start_unsealed(&format!("{TABLES} {}", insert(1, 2000, 0)), &config(&all)).await;
    let first = Key::from_bits(7 << 120);
    let entries = || {
        rig.disks.index.range(first..=*Key::ALL.end()).chain(rig.disks.index.records(TableId::TOTALS)).count()
    };
    assert!(entries() > 100);
    rig.sql("DELETE FROM posts");
    assert_right(&rig, &all).await;
    assert_eq!(entries(), 0);

    rig.sql(&insert(1, 2000, 1));
    // An edit builds its groups anew.
    let edited = cases(9);
    rig.deploy(&config(&edited)).await;
    assert_right(&rig, &edited).await;
    rig.deploy(&config(&[])).await;
    rig.until("the groups to go", async || (entries() == 0).then_some(())).await;
}

#[tokio::test]
async fn a_row_that_leaves_a_window_of_time_leaves_its_group() {
    let recent = "at > now() - interval '1 hour'";
    let of = |name, query, columns, sql: &str| (name, query, columns, sql.to_owned());
    let all: [Case; 2] = [
        of(
            "first",
            format!("SELECT id FROM posts WHERE {ONE} AND {recent} ORDER BY at LIMIT 1"),
            &["id"][..],
            "SELECT 1 AS p, 3 AS id",
        ),
        of(
            "counts",
            format!(
                "SELECT channel AS id, count(*) FROM posts AS counts WHERE {ONE} AND {recent} GROUP BY channel"
            ),
            &["count"],
            "SELECT 1 AS p, 2 AS count",
        ),
    ];
    // Each runs alone, or a row that is due for one would be placed again for both.
    for case in all.map(|it| [it]) {
        let rig = Rig::start_unsealed(TABLES, &config(&case)).await;
        rig.sql("INSERT INTO posts (id, channel, at) SELECT n, 1, now() - interval '1 hour' + (ARRAY[1, 2, 999, 1000])[n] * interval '1 s' FROM generate_series(1, 4) n");
        rig.sql("SELECT pg_sleep(2.1); INSERT INTO posts (id) VALUES (9)");
        assert_right(&rig, &case).await;
    }
}

#[tokio::test]
async fn a_migration_repairs_the_order_or_holds_the_readers_if_it_cannot_be_kept() {
    let page = |sql: &str| -> [Case; 1] {
        [("page", format!("SELECT id FROM posts WHERE {ONE} ORDER BY cents LIMIT 3"), &["id"], sql.into())]
    };
    let first = page("SELECT channel AS p, id FROM posts ORDER BY cents, id LIMIT 3");
    let rig = Rig::start_unsealed(&format!("{TABLES} {FILL}(1, 300) n"), &config(&first)).await;
    for change in ["TYPE text COLLATE \"C\"", "TYPE numeric USING -cents::numeric"] {
        rig.sql(&format!("ALTER TABLE posts ALTER cents {change}; UPDATE posts SET body = '' WHERE id = 7"));
        let wanted = rig.sql(&format!("SELECT {}", answer(&first[0])));
        rig.until("the repair", async || {
            (served(&rig.disks.model.lock().published, &first[0]) == wanted).then_some(())
        })
        .await;
    }
    rig.sql("ALTER TABLE posts ALTER cents TYPE interval USING cents * interval '1 s'; UPDATE posts SET body = '' WHERE id = 8");
    rig.has_problem("order cannot be followed exactly").await;
}
