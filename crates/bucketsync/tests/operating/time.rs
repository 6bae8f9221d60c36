//! Conditions on the clock on real nodes, judged by what Postgres answers for the same SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use bucketsync_client::{Connection, Event, Transport};
use bucketsync_testkit::{Cluster, Postgres};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::time::sleep;

use crate::revocation::until_published;
use crate::support::*;
use crate::trees_and_denials::{Follower, Rows, config, expected, queries, rows_query, snapshot};

const SCHEMA: &str = "
    CREATE TABLE commits (id int PRIMARY KEY, title text);
    CREATE TABLE units (id int PRIMARY KEY, parent int, since timestamptz, until timestamptz);
    CREATE TABLE grants (id int PRIMARY KEY, who text, unit int, since timestamptz, until timestamptz);
    CREATE TABLE blocks (LIKE grants INCLUDING ALL);
    CREATE TABLE jobs (id int PRIMARY KEY, unit int, title text, since timestamptz, until timestamptz);
    INSERT INTO commits VALUES (0, '0');
    INSERT INTO units SELECT n, n / 3, now() FROM generate_series(1, 11) n;
    INSERT INTO grants SELECT n, 'ada', n, '-infinity', 'infinity' FROM generate_series(1, 3) n;
    INSERT INTO blocks SELECT n, 'ada', n FROM generate_series(1, 6) n;
    INSERT INTO jobs SELECT n, n % 12, 'secret ' || n, now() - n * interval '1 day' FROM generate_series(1, 24) n;
    CREATE PUBLICATION powersync FOR TABLE commits, units, grants, blocks, jobs;";
const TABLES: [&str; 5] = ["commits", "units", "grants", "blocks", "jobs"];
const GRANTED: &str =
    "unit IN (SELECT unit FROM grants WHERE who = auth.user_id() AND now() BETWEEN since AND until)";
const UNBLOCKED: &str = "NOT EXISTS (SELECT 1 FROM blocks b WHERE b.unit = jobs.unit AND b.who = auth.user_id() \
                         AND b.since <= now() AND coalesce(b.until, 'infinity') > now())";
const IN_MY_TREE: &str = "unit IN (WITH RECURSIVE mine AS (SELECT unit FROM grants WHERE who = auth.user_id() AND until > now() \
    UNION SELECT units.id FROM units JOIN mine ON units.parent = mine.unit) SELECT unit FROM mine)";
const OF_RECENT_PARENT: &str = "unit IN (SELECT id FROM units WHERE since > now() - interval '2 s' \
                                AND parent IN (SELECT unit FROM grants WHERE who = auth.user_id()))";

/// Grants that ingest works into the rows of a bucket: the synced row's own, a parent's and a share's.
const FILED_GRANTS: [&str; 3] = [
    "until > now() AND unit IN (SELECT id FROM units WHERE parent IN (SELECT unit FROM grants WHERE who = auth.user_id()))",
    "unit IN (SELECT id FROM units WHERE until > now() AND parent IN (SELECT unit FROM grants WHERE who = auth.user_id()))",
    "id IN (SELECT unit FROM blocks WHERE until > now() AND who IN (SELECT who FROM grants WHERE who = auth.user_id()))",
];
const SHARED_FOR_A_TIME: &str =
    "id IN (SELECT unit FROM blocks WHERE until > now() AND who = auth.user_id())";

const HOLD: &str = "ALTER PUBLICATION powersync DROP TABLE commits";
const EDIT: &str = "UPDATE jobs SET title = 'edited'";
const REVOKE: &str = "DELETE FROM grants WHERE id = 2";

/// Counts half seconds. The times that random changes write lie between those.
fn tick() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 500
}

fn random_change(random: &mut StdRng) -> String {
    let mut time = |ticks| match random.random_range(0..12) {
        0 => "NULL".to_owned(),
        1 => "'infinity'".to_owned(),
        // About when an end becomes near.
        2 => {
            format!("to_timestamp({} / 2.0 + 600)", tick().saturating_add_signed(random.random_range(ticks)))
        }
        _ => format!("to_timestamp({} / 2.0)", tick().saturating_add_signed(random.random_range(ticks))),
    };
    let (since, until) = (time(-4..4), time(-1..8));
    let (table, id) = (TABLES[random.random_range(1..5)], random.random_range(0..4));
    format!("UPDATE {table} SET since = {since}, until = {until} WHERE id % 4 = {id};")
}

#[tokio::test(flavor = "multi_thread")]
async fn every_checkpoint_is_what_postgres_answers_at_some_time_before_the_next_commit() {
    let conditions = [
        "since > now() - interval '1 s' AND since < now() + interval '1 s'",
        "NOT (now() BETWEEN since AND until) OR until IS NULL",
        OF_RECENT_PARENT,
        GRANTED,
        UNBLOCKED,
        &format!("{IN_MY_TREE} AND {UNBLOCKED} AND since <= now()"),
        FILED_GRANTS[0],
        FILED_GRANTS[1],
        FILED_GRANTS[2],
        SHARED_FOR_A_TIME,
    ];
    let is_by_grant = |row: &[String; 3]| row[0].as_str() >= "q3";
    let postgres = Postgres::start().unwrap();
    postgres.sql(&format!("{SCHEMA} UPDATE units SET since = NULL")).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(3).start().await.unwrap();
    let (client, mut random) = (postgres.client().await.unwrap(), StdRng::seed_from_u64(1));
    let [mut connected, mut returning] = [(); 2].map(|()| Follower::new(&cluster));
    // From before each commit until both tablets are past it.
    let (mut ticks, mut snapshots) = (BTreeMap::new(), Vec::new());
    for commit in 0..=40 {
        let changes = String::from_iter((0..commit.min(3)).map(|_| random_change(&mut random)));
        let copies = TABLES.map(|it| format!("CREATE TABLE c{commit}.{it} AS TABLE {it};")).concat();
        let (script, before) = (format!("{changes} UPDATE commits SET title = {commit}"), tick());
        client.batch_execute(&script).await.unwrap();
        client.batch_execute(&format!("CREATE SCHEMA c{commit}; {copies}")).await.unwrap();
        if commit % 15 == 14 {
            cluster.leader().await.unwrap().restart().unwrap();
        }
        connected.reach(&cluster, commit).await;
        if commit % 8 == 0 {
            returning.reach(&cluster, commit).await;
            returning.connection = None;
            cluster.wait_ready().await.unwrap();
            snapshots.push(snapshot(&cluster, commit as usize % 3).await);
            cluster.node(0).admin(&["verify"]).await.unwrap();
        }
        ticks.insert(commit, before..=tick());
        sleep(Duration::from_millis(random.random_range(0..900))).await;
    }
    for (commit, rows) in connected.seen.iter().chain(&returning.seen).chain(&snapshots) {
        let (first, last) = (*ticks[commit].start(), *ticks[&(commit + 1).min(40)].end());
        client.batch_execute(&format!("SET search_path = c{commit}")).await.unwrap();
        let mut is_right = false;
        for tick in first..=last {
            let query = rows_query(&conditions).replace("now()", &format!("to_timestamp({tick}.5 / 2)"));
            let truth = client.query(&query, &[]).await.unwrap();
            let truth = Rows::from_iter(truth.iter().map(|row| [0, 1, 2].map(|it| row.get(it))));
            // A node that has heard nothing for 5 s ends grants by itself.
            is_right |= rows.is_subset(&truth)
                && truth.difference(rows).all(|it| is_by_grant(it) && last > tick + 10);
        }
        assert!(is_right, "at commit {commit}: {rows:?}");
    }
    for (table, _) in queries(&conditions).iter().take(conditions.len()) {
        let count = |rows: &Rows| rows.iter().filter(|it| it[0] == *table).count();
        let sizes = BTreeSet::from_iter(connected.seen.iter().map(|(_, rows)| count(rows)));
        assert!(sizes.len() > 1, "{table} never changes");
    }
}

fn has_unit(rows: &Rows, table: &str, unit: u32) -> bool {
    rows.iter().any(|row| row[0] == table && row[1] == unit.to_string())
}

/// Has unit 1's grant end and unit 2's block begin after `interrupt` has kept the leader from saying so.
async fn assert_grants_end_despite(interrupt: impl AsyncFn(&mut Postgres, &Cluster)) {
    let conditions = [GRANTED, UNBLOCKED, IN_MY_TREE];
    for seconds in [3, 15, 60] {
        let mut postgres = Postgres::start().unwrap();
        postgres.sql(SCHEMA).unwrap();
        let cluster =
            Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
        let (mut tablet, end) = (Follower::new(&cluster), tick() / 2 + seconds);
        tablet.reach(&cluster, 0).await;
        let script = format!(
            "BEGIN; UPDATE grants SET until = to_timestamp({end}) WHERE id = 1;
             UPDATE blocks SET since = to_timestamp({end}) WHERE id = 2; UPDATE commits SET title = 1; COMMIT"
        );
        postgres.sql(&script).unwrap();
        let affected =
            |rows: &Rows| [("q0", 1), ("q1", 2), ("q2", 1)].map(|(table, unit)| has_unit(rows, table, unit));
        let before = affected(tablet.reach(&cluster, 1).await);
        let mut away = Follower::new(&cluster);
        away.reach(&cluster, 1).await;
        away.connection = None;
        let later = conditions.map(|it| it.replace("now()", &format!("to_timestamp({end} + 1)")));
        let truth = expected(&postgres, &later.each_ref().map(String::as_str)).await;
        interrupt(&mut postgres, &cluster).await;
        if tick() / 2 < end {
            assert_eq!(before, [true; 3]);
            tablet.follow_until(&cluster, 0, |_, rows| affected(rows) != [true; 3]).await;
            assert!(tick() / 2 >= end, "a grant ended early");
            assert_eq!(
                *tablet.follow_until(&cluster, 0, |_, rows| affected(rows) == [false; 3]).await,
                truth
            );
            away.seen.clear();
            return assert_eq!(*away.reach(&cluster, 1).await, truth);
        }
    }
    panic!("the interruption always came too late");
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_end_while_the_source_is_away() {
    assert_grants_end_despite(async |postgres, _| postgres.crash().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn filed_grants_end_while_the_source_is_away_and_the_other_rows_stay() {
    let conditions = [FILED_GRANTS[0], FILED_GRANTS[1], FILED_GRANTS[2], SHARED_FOR_A_TIME];
    for seconds in [4, 15, 60] {
        let mut postgres = Postgres::start().unwrap();
        let set = |value: &str, rows| {
            ["jobs", "units", "blocks"]
                .map(|it| format!("UPDATE {it} SET until = {value} WHERE {rows};"))
                .concat()
        };
        postgres.sql(&format!("{SCHEMA} {}", set("now() + id ^ 3 * interval '1 min'", "id > 1"))).unwrap();
        let cluster =
            Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
        let (mut tablet, end) = (Follower::new(&cluster), tick() / 2 + seconds);
        postgres
            .sql(&format!(
                "BEGIN; {} UPDATE commits SET title = 1; COMMIT",
                set(&format!("to_timestamp({end})"), "id = 4")
            ))
            .unwrap();
        let before = tablet.reach(&cluster, 1).await.clone();
        let later = conditions.map(|it| it.replace("now()", &format!("to_timestamp({end} + 1)")));
        let truth = expected(&postgres, &later.each_ref().map(String::as_str)).await;
        postgres.crash().unwrap();
        if tick() / 2 < end {
            assert_eq!(
                BTreeSet::from_iter(before.difference(&truth).map(|row| &row[0])).len(),
                conditions.len()
            );
            tablet.follow_until(&cluster, 0, |_, rows| *rows != before).await;
            assert!(tick() / 2 >= end, "a grant ended early");
            assert_eq!(*tablet.follow_until(&cluster, 0, |_, rows| rows.is_subset(&truth)).await, truth);
            assert_eq!(snapshot(&cluster, 0).await, (1, truth.clone()));
            postgres.restart().unwrap();
            postgres.sql("UPDATE commits SET title = 2").unwrap();
            assert_eq!(*tablet.reach(&cluster, 2).await, expected(&postgres, &conditions).await);
            let explain = async |key| {
                cluster.node(0).admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await
            };
            assert_has(&explain("5").await.unwrap(), "was sent the row as it is now");
            assert_has(&explain("4").await.unwrap(), r#"now() < "until""#);
            return drop(cluster.node(0).admin(&["verify"]).await.unwrap());
        }
    }
    panic!("the source always went too late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_tablet_loses_only_the_children_of_the_timed_parent_that_has_ended() {
    assert_held_tablets_lose(FILED_GRANTS[1], "units", 4, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_tablet_loses_a_grant_whose_end_was_moved_with_no_checkpoint_for_it() {
    assert_held_tablets_lose(GRANTED, "grants", 1, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_tablet_loses_a_timed_grant_after_compaction_has_passed_its_lookups() {
    let meanwhile = ["DELETE FROM grants WHERE id = 2", "DELETE FROM units WHERE parent = 2"];
    assert_held_tablets_lose(IN_MY_TREE, "grants", 1, &meanwhile).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_returns_in_a_hold_after_a_restart_loses_its_timed_grant() {
    assert_returning_tablet_loses_its_grant(&[], &["restart"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_returns_in_a_hold_after_a_deploy_loses_its_timed_grant() {
    assert_returning_tablet_loses_its_grant(&[], &["deploy", "restart"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_returns_in_a_hold_after_a_compaction_loses_its_timed_grant() {
    assert_returning_tablet_loses_its_grant(&[], &[EDIT, REVOKE, "compact"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_returns_in_a_second_hold_loses_its_timed_grant() {
    let end = "ALTER PUBLICATION powersync ADD TABLE commits";
    assert_returning_tablet_loses_its_grant(&[HOLD, EDIT, end, "sync", "compact"], &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the grant stays")]
async fn known_issue_a_timed_grant_waits_for_a_tablet_that_returns_in_a_hold() {
    assert_returning_tablet_loses_its_grant(&[EDIT, REVOKE, "compact"], &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the grant stays")]
async fn known_issue_compaction_in_a_hold_passes_an_absent_tablets_checkpoint() {
    assert_returning_tablet_loses_its_grant(&[EDIT, REVOKE], &["compact"]).await;
}

/// Ada goes away, a hold begins between these steps, and she returns. All that may change is that her first grant ends.
async fn assert_returning_tablet_loses_its_grant(before: &[&str], after: &[&str]) {
    for seconds in [4, 15, 45] {
        let postgres = Postgres::start().unwrap();
        postgres.sql(SCHEMA).unwrap();
        let config = config(&[GRANTED]);
        let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
        let (mut tablet, end) = (Follower::new(&cluster), tick() / 2 + seconds);
        let shorten = format!("UPDATE grants SET until = to_timestamp({end}) WHERE id = 1");
        postgres.sql(&format!("{shorten}; UPDATE commits SET title = 1")).unwrap();
        let truth = expected_after(&postgres, &[GRANTED], end).await;
        tablet.reach(&cluster, 1).await;
        tablet.connection = None;
        let (node, mut is_in_time) = (cluster.node(0), false);
        for step in [before, &[HOLD], after].concat() {
            match step {
                "restart" => node.restart().unwrap(),
                "compact" => _ = node.admin(&["compact"]).await.unwrap(),
                "sync" => _ = Follower::new(&cluster).reach(&cluster, 1).await,
                "deploy" => {
                    let more = r#""streams":{"more":{"auto_subscribe":true,"query":"SELECT * FROM jobs"},"#;
                    node.deploy(&config.replacen(r#""streams":{"#, more, 1)).await.unwrap();
                }
                sql => _ = postgres.sql(sql).unwrap(),
            }
            cluster.wait_ready().await.unwrap();
            until_published(&cluster).await;
            is_in_time = if step == HOLD { tick() / 2 < end } else { is_in_time };
        }
        if is_in_time {
            let ended = tablet.follow_until(&cluster, 0, |_, rows| !has_unit(rows, "q0", 1));
            let rows = tokio::time::timeout(Duration::from_secs(seconds + 14), ended).await;
            return assert_eq!(*rows.expect("the grant stays"), truth);
        }
    }
    panic!("the hold always came too late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_drops_a_subscription_in_a_hold_loses_its_timed_grant() {
    assert_grant_ends_after_a_change_of_subscriptions(&["more"], &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the grant stays")]
async fn known_issue_a_timed_grant_waits_for_a_tablet_that_lacks_a_bucket() {
    assert_grant_ends_after_a_change_of_subscriptions(&[], &["more"]).await;
}

async fn assert_grant_ends_after_a_change_of_subscriptions(before: &[&str], after: &[&str]) {
    for seconds in [4, 15, 45] {
        let postgres = Postgres::start().unwrap();
        postgres.sql(SCHEMA).unwrap();
        let more = r#""streams":{"more":{"query":"SELECT id, title FROM jobs"},"#;
        let config = config(&[GRANTED]).replacen(r#""streams":{"#, more, 1);
        let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
        let (url, token) = (cluster.node(0).url().parse().unwrap(), cluster.token("ada"));
        let sync = async |device: &mut Device, streams: &[&str]| {
            let subscriptions = Vec::from_iter(streams.iter().map(|it| json!({"stream": it})));
            let fields = json!({"streams": {"subscriptions": subscriptions}});
            let request = device.tablet.connect_with(fields.as_object().unwrap());
            let mut connection =
                Connection::open(&url, &token, &request, Transport::default()).await.unwrap();
            device.complete(&mut connection).await.unwrap();
        };
        let (mut device, end) = (Device::new(&cluster), tick() / 2 + seconds);
        postgres.sql(&format!("UPDATE grants SET until = to_timestamp({end}) WHERE id = 1")).unwrap();
        until_published(&cluster).await;
        sync(&mut device, before).await;
        postgres.sql(HOLD).unwrap();
        until_published(&cluster).await;
        if tick() / 2 < end {
            let ended = tokio::time::timeout(Duration::from_secs(seconds + 14), sync(&mut device, after));
            ended.await.expect("the grant stays");
            let truth = expected_after(&postgres, &[GRANTED], end).await;
            let truth =
                truth.into_iter().filter(|[table, ..]| table == "q0").map(|[_, id, title]| (id, title));
            assert_eq!(device.titles("q0"), BTreeMap::from_iter(truth));
            return assert_eq!(device.titles("jobs").is_empty(), after.is_empty());
        }
    }
    panic!("the hold always came too late");
}

async fn expected_after(postgres: &Postgres, conditions: &[&str], end: u64) -> Rows {
    let later =
        Vec::from_iter(conditions.iter().map(|it| it.replace("now()", &format!("to_timestamp({end} + 1)"))));
    expected(postgres, &Vec::from_iter(later.iter().map(String::as_str))).await
}

async fn assign_write_checkpoint(cluster: &Cluster, user: &str) -> u64 {
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let url = format!("{}/write-checkpoint2.json?client_id=tablet-1", cluster.node(0).url());
    let reply = reqwest::Client::new().get(url).bearer_auth(cluster.token(user)).send().await.unwrap();
    let reply: serde_json::Value = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
    reply["data"]["write_checkpoint"].as_str().expect("an answer").parse().unwrap()
}

/// Reads up to a checkpoint that `is_done` by its write checkpoint and by whether it has the first job. Returns the former.
async fn carried_by(
    device: &mut Device,
    connection: &mut Connection,
    is_done: impl Fn(Option<u64>, bool) -> bool,
) -> Option<u64> {
    loop {
        let line = connection.next_line().await.unwrap().unwrap();
        if let Event::Complete(done) = device.tablet.receive(Transport::default().format(), line).unwrap()
            && is_done(done.write_checkpoint, device.titles("q0").contains_key("1"))
        {
            return done.write_checkpoint;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_held_grant_takes_no_write_checkpoint_back_and_releases_no_write_that_it_lacks() {
    for returns in [false, true] {
        let [had, carried, awaited] = numbers_at_the_end_of_a_held_grant(returns, None).await;
        assert!((had..awaited).contains(&carried), "{carried:?} is not in {had:?}..{awaited:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the app does not apply it")]
async fn known_issue_a_write_in_a_hold_keeps_an_ended_grants_rows() {
    let [_, carried, awaited] = numbers_at_the_end_of_a_held_grant(false, None).await;
    assert!(carried >= awaited, "known issue: the app does not apply it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_user_and_mode_in_a_hold_releases_no_write() {
    let [_, carried, awaited] = numbers_at_the_end_of_a_held_grant(true, Some("bo")).await;
    assert!(carried < awaited, "{carried:?} releases {awaited:?}");
}

/// The write checkpoints of a write before the hold, of the checkpoint without the grant, and of a write in the hold.
async fn numbers_at_the_end_of_a_held_grant(returns: bool, other_user: Option<&str>) -> [Option<u64>; 3] {
    for seconds in [4, 15, 45] {
        let postgres = Postgres::start().unwrap();
        postgres.sql(SCHEMA).unwrap();
        let cluster =
            Cluster::builder(BINARY, &postgres, &config(&[GRANTED])).voters(1).start().await.unwrap();
        let (mut device, url, end) = (Device::new(&cluster), cluster.node(0).url(), tick() / 2 + seconds);
        postgres.sql(&format!("UPDATE grants SET until = to_timestamp({end}) WHERE id = 1")).unwrap();
        let had = Some(assign_write_checkpoint(&cluster, "ada").await);
        let mut connection = device.connect(&url).await.unwrap();
        carried_by(&mut device, &mut connection, |number, _| number >= had).await;
        postgres.sql(HOLD).unwrap();
        until_published(&cluster).await;
        postgres.sql(EDIT).unwrap();
        let awaited = Some(match other_user {
            Some(user) => crate::write_checkpoints::try_choose(&cluster, user, 2).await.unwrap(),
            None => assign_write_checkpoint(&cluster, "ada").await,
        });
        until_published(&cluster).await;
        if returns {
            drop(connection);
            cluster.node(0).admin(&["compact"]).await.unwrap();
            connection = device.connect(&url).await.unwrap();
        }
        if tick() / 2 < end {
            let ended = carried_by(&mut device, &mut connection, |_, has_job| !has_job);
            let carried = tokio::time::timeout(Duration::from_secs(seconds + 60), ended).await.unwrap();
            return [had, carried, awaited];
        }
    }
    panic!("the hold always came too late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_that_missed_some_or_all_of_an_update_loses_its_grant_and_keeps_its_write_checkpoint() {
    'cases: for is_cut_off in [false, true] {
        for seconds in [4, 15, 45] {
            let postgres = Postgres::start().unwrap();
            postgres.sql(SCHEMA).unwrap();
            let cluster =
                Cluster::builder(BINARY, &postgres, &config(&[GRANTED])).voters(1).start().await.unwrap();
            let (mut device, url, end) = (Device::new(&cluster), cluster.node(0).url(), tick() / 2 + seconds);
            postgres.sql(&format!("UPDATE grants SET until = to_timestamp({end}) WHERE id = 1")).unwrap();
            assign_write_checkpoint(&cluster, "ada").await;
            assign_write_checkpoint(&cluster, "bo").await;
            until_published(&cluster).await;
            let mut connection = device.connect(&url).await.unwrap();
            let had = carried_by(&mut device, &mut connection, |_, _| true).await;
            let before = expected_after(&postgres, &[GRANTED], end).await;
            postgres.sql(EDIT).unwrap();
            let truth = if is_cut_off { expected_after(&postgres, &[GRANTED], end).await } else { before };
            // Of three buckets.
            let mut to_read = if is_cut_off { 2 } else { 0 };
            while to_read > 0 {
                let line = connection.next_line().await.unwrap().unwrap();
                to_read -= u32::from(String::from_utf8_lossy(line).contains("edited"));
                device.tablet.receive(Transport::default().format(), line).unwrap();
            }
            drop(connection);
            until_published(&cluster).await;
            postgres.sql(HOLD).unwrap();
            until_published(&cluster).await;
            if tick() / 2 < end {
                let mut connection = device.connect(&url).await.unwrap();
                let ended = carried_by(&mut device, &mut connection, |_, has_job| !has_job);
                let carried = tokio::time::timeout(Duration::from_secs(seconds + 60), ended).await.unwrap();
                assert!(carried >= had, "{carried:?} came after {had:?}");
                let jobs = truth.into_iter().filter(|it| it[0] == "q0").map(|[_, id, title]| (id, title));
                assert_eq!(device.titles("q0"), jobs.collect());
                continue 'cases;
            }
        }
        panic!("the hold always came too late");
    }
}

/// Has one row's grant end after a hold has begun.
async fn assert_held_tablets_lose(condition: &str, table: &str, unit: u32, meanwhile: &[&str]) {
    let conditions = [condition, "since IS NOT NULL"];
    for seconds in [4, 15, 45] {
        let postgres = Postgres::start().unwrap();
        postgres.sql(&format!("{SCHEMA} UPDATE units SET until = now() + id * interval '1 day'")).unwrap();
        let cluster =
            Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
        let (mut tablet, end) = (Follower::new(&cluster), tick() / 2 + seconds);
        let before = tablet.reach(&cluster, 0).await.clone();
        postgres.sql(&format!("UPDATE {table} SET until = to_timestamp({end}) WHERE id = {unit}")).unwrap();
        let truth = expected_after(&postgres, &conditions, end).await;
        let hold = async {
            until_published(&cluster).await;
            postgres.sql(HOLD).unwrap();
            until_published(&cluster).await;
            for change in meanwhile {
                postgres.sql(change).unwrap();
                until_published(&cluster).await;
                cluster.node(0).admin(&["compact"]).await.unwrap();
            }
            tick() / 2 < end
        };
        let (is_in_time, rows) =
            tokio::join!(hold, tablet.follow_until(&cluster, 0, |_, rows| *rows != before));
        if is_in_time {
            return assert_eq!(*rows, truth);
        }
    }
    panic!("the hold always came too late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_tablet_keeps_the_copied_shares_that_near_their_end_after_one_of_its_first_has_ended() {
    let (conditions, postgres) = ([SHARED_FOR_A_TIME, "since IS NOT NULL"], Postgres::start().unwrap());
    let first = "INSERT INTO jobs SELECT n, 0, 'more' FROM generate_series(25, 67) n; DELETE FROM blocks;
        INSERT INTO blocks SELECT n, 'ada', n, NULL, 'infinity' FROM generate_series(1, 64) n";
    postgres.sql(&format!("{SCHEMA} {first}")).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    let mut tablet = Follower::new(&cluster);
    let copied = "BEGIN; UPDATE commits SET title = 1;
        INSERT INTO blocks SELECT n, 'ada', n, NULL, now() + interval '604 s' FROM generate_series(65, 67) n;
        UPDATE blocks SET until = now() + id * interval '3 s' WHERE id <= 2; COMMIT";
    postgres.sql(copied).unwrap();
    tablet.reach(&cluster, 1).await;
    postgres.sql(HOLD).unwrap();
    let rows = tablet.follow_until(&cluster, 0, |_, rows| !has_unit(rows, "q0", 2)).await;
    assert_eq!(*rows, expected(&postgres, &conditions).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn grants_end_while_their_lookups_are_held() {
    assert_grants_end_despite(async |postgres, cluster| {
        postgres.sql("ALTER PUBLICATION powersync DROP TABLE grants, blocks").unwrap();
        let status = async || cluster.node(0).status().await.ok();
        let is_held = async || status().await?.to_string().contains("tablets that read").then_some(());
        bucketsync_testkit::wait_for("the hold", is_held).await.unwrap();
        // Another tablet's write raises the floor of write checkpoints.
        assign_write_checkpoint(cluster, "bo").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_the_dry_run_and_a_deploy_know_the_time() {
    let postgres = Postgres::start().unwrap();
    postgres
        .sql(&format!("{SCHEMA} UPDATE grants SET until = now() - interval '1 hour' WHERE id = 2"))
        .unwrap();
    let window = |days| format!("{GRANTED} AND since > now() - interval '{days} days 12 hours'");
    let cluster =
        Cluster::builder(BINARY, &postgres, &config(&[&window(7)])).voters(1).start().await.unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    assert_eq!(*tablet.reach(&cluster, 0).await, expected(&postgres, &[&window(7)]).await);
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    assert_has(&about("1").await, "was sent the row as it is now");
    assert_has(&about("2").await, r#"now() <= "until""#);
    assert_has(&about("13").await, "7 days 12 hours");

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, config(&[&window(30)])).unwrap();
    let preview = json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
    assert_eq!(json!([preview["gives_access"], preview["fleet"]["rows_gained"]]), json!([true, 2]));
    node.deploy(&config(&[&window(30)])).await.unwrap();
    postgres.sql("UPDATE commits SET title = 1").unwrap();
    assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &[&window(30)]).await);
    assert_eq!(snapshot(&cluster, 0).await, (1, expected(&postgres, &[&window(30)]).await));
    node.admin(&["verify"]).await.unwrap();
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_clock_is_wrong_gives_the_sources_answer_and_is_named() {
    let conditions = [GRANTED, UNBLOCKED];
    for (lead, side) in [(300, "s ahead of the source's"), (-25, "s behind the source's")] {
        let (postgres, dir) = (Postgres::start().unwrap(), tempfile::tempdir().unwrap());
        let script = "UPDATE grants SET until = now() + interval '280 s' WHERE id = 1;
            UPDATE blocks SET since = now() + interval '280 s' WHERE id = 2";
        postgres.sql(&format!("{SCHEMA}{script}")).unwrap();
        let shim = bucketsync_checker::Shim::compile(dir.path()).unwrap();
        let builder = shim.preload(Cluster::builder(BINARY, &postgres, &config(&conditions)));
        let cluster = builder.voters(1).replicas(1).start().await.unwrap();
        shim.shift_clock(cluster.node(1), lead).unwrap();
        postgres.sql("UPDATE grants SET since = now(); UPDATE commits SET title = 1").unwrap();
        let truth = expected(&postgres, &conditions).await;
        assert!(has_unit(&truth, "q0", 1) && has_unit(&truth, "q1", 2));
        assert_eq!(*Follower::new(&cluster).reach(&cluster, 1).await, truth);
        let is_named = async || {
            let status = cluster.node(0).admin(&["status"]).await;
            status.unwrap_or_else(|error| format!("{error:#}")).contains(side).then_some(())
        };
        bucketsync_testkit::wait_for("status to name the clock", is_named).await.unwrap();
    }
}
