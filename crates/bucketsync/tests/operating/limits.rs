//! Ordinary queries keep users within their limits, and operators are told of those who are near one.

use std::collections::BTreeMap;

use bucketsync_testkit::{Cluster, Postgres, wait_for};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::support::*;
use crate::trees_and_denials::{Follower, config, expected};

const TABLES: &str = "
    CREATE TABLE commits (id int PRIMARY KEY, title text);
    CREATE TABLE members (who text, crew int, PRIMARY KEY (who, crew));
    CREATE TABLE orders (id int PRIMARY KEY, crew int);
    CREATE TABLE bans (id int PRIMARY KEY, who text, job int, until timestamptz DEFAULT '2200-01-01');
    CREATE TABLE jobs (id int PRIMARY KEY, crew int, order_id int, author int, title text);
    INSERT INTO commits VALUES (0, '0');
    INSERT INTO members VALUES ('ada', 0), ('ada', 1), ('bo', 2);
    INSERT INTO orders SELECT n, n % 3 FROM generate_series(0, 299) n;
    INSERT INTO jobs SELECT n, n % 3, n, nullif(n % 200, 0), 'new' FROM generate_series(0, 299) n;
    INSERT INTO bans SELECT n, (ARRAY['ada', 'bo'])[1 + n % 2], n FROM generate_series(0, 149) n;
    CREATE PUBLICATION powersync FOR ALL TABLES;";
const MINE: &str = "crew IN (SELECT crew FROM members WHERE who = auth.user_id())";
const UNBANNED: &str = "NOT EXISTS (SELECT 1 FROM bans WHERE job = jobs.id AND who = auth.user_id())";

async fn start(conditions: &[&str], voters: usize, most_buckets: usize) -> (Cluster, Postgres) {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TABLES).unwrap();
    let limit = |it: &mut serde_json::Value| {
        it["api"]["parameters"] = json!({"max_buckets_per_connection": most_buckets})
    };
    let builder = Cluster::builder(BINARY, &postgres, &config(conditions)).voters(voters).configure(limit);
    (builder.start().await.unwrap(), postgres)
}

fn random_change(random: &mut StdRng) -> String {
    let (id, other) = (random.random_range(0..12), random.random_range(0..12));
    let who = ["ada", "bo"][random.random_range(..2usize)];
    match random.random_range(0..12) {
        0..=3 => format!(
            "INSERT INTO bans VALUES ({id}, '{who}', {other}) ON CONFLICT (id) DO UPDATE SET who = '{who}', job = {other};"
        ),
        4 | 5 => format!("DELETE FROM bans WHERE id = {id} OR job IS NULL;"),
        6 => format!("UPDATE bans SET job = NULL WHERE id = {id} AND id < 4;"),
        // More users than a class holds.
        7 => format!(
            "INSERT INTO bans SELECT 1000 + n, 'u' || n, {id} FROM generate_series(1, 40) n ON CONFLICT (id) DO UPDATE SET job = {id};"
        ),
        8 => format!("UPDATE orders SET crew = {other} % 3 WHERE id = {id};"),
        9 => format!("DELETE FROM jobs WHERE id = {id};"),
        _ => format!(
            "INSERT INTO jobs VALUES ({id}, 0, {other}, NULL, 'back') ON CONFLICT (id) DO UPDATE SET crew = {other} % 3, author = {other}, title = md5(jobs.title);"
        ),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn denials_by_id_take_few_buckets_and_every_checkpoint_is_what_postgres_answers() {
    let conditions = [
        &*format!("{MINE} AND id NOT IN (SELECT job FROM bans)"),
        &format!("{MINE} AND {UNBANNED}"),
        &format!("{MINE} AND {UNBANNED} AND author NOT IN (SELECT job FROM bans WHERE who = 'bo')"),
        &format!(
            "order_id IN (SELECT id FROM orders WHERE {MINE}) AND {}",
            UNBANNED.replace("who =", "until > now() AND who =")
        ),
        &format!(
            "order_id IN (SELECT id FROM orders WHERE {MINE} AND id NOT IN (SELECT job FROM bans WHERE who = auth.user_id()))"
        ),
        &format!(
            "{MINE} AND NOT EXISTS (SELECT 1 FROM bans JOIN members ON members.who = bans.who WHERE bans.job = jobs.id AND members.crew = 2)"
        ),
    ];
    let (cluster, postgres) = start(&conditions, 3, 80).await;
    let (client, mut random) = (postgres.client().await.unwrap(), StdRng::seed_from_u64(1));
    let mut truth = BTreeMap::from([(0, expected(&postgres, &conditions).await)]);
    let [mut connected, mut returning] = [(); 2].map(|()| Follower::new(&cluster));
    for commit in 1..=100 {
        let changes = String::from_iter((0..=commit % 4).map(|_| random_change(&mut random)));
        client.batch_execute(&format!("{changes} UPDATE commits SET title = {commit}")).await.unwrap();
        if commit % 40 == 0 {
            cluster.leader().await.unwrap().restart().unwrap();
        }
        truth.insert(commit, expected(&postgres, &conditions).await);
        connected.reach(&cluster, commit).await;
        if commit % 15 == 0 {
            returning.reach(&cluster, commit).await;
            returning.connection = None;
        }
    }
    for (commit, rows) in connected.seen.iter().chain(&returning.seen) {
        assert_eq!(Vec::from_iter(rows ^ &truth[commit]), [[""; 3]; 0], "at commit {commit}");
    }
    cluster.wait_ready().await.unwrap();
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denial_that_ingest_keeps_is_explained_held_and_edited_without_letting_a_row_through() {
    let denied = format!("{MINE} AND {UNBANNED}");
    let conditions = [&*denied, "crew = 9 AND id NOT IN (SELECT job FROM bans)"];
    let (cluster, postgres) = start(&conditions, 1, 20).await;
    postgres.sql("UPDATE jobs SET crew = 9 WHERE id = 5; UPDATE commits SET title = 1").unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    tablet.reach(&cluster, 1).await;
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    assert_has(&about("4").await, "it is denied: the negated subquery of public.bans");
    assert_has(&about("5").await, "it is denied to everyone by a row of public.bans with 5 in");
    assert_has(&about("3").await, "was sent the row as it is now");

    let allowed = expected(&postgres, &conditions).await;
    postgres
        .sql("CREATE SCHEMA aside; CREATE UNLOGGED TABLE aside.kept AS TABLE bans; DROP TABLE bans")
        .unwrap();
    let is_held = async || node.status().await.ok()?.to_string().contains("tablets that read").then_some(());
    wait_for("the hold", is_held).await.unwrap();
    postgres.sql("BEGIN; CREATE TABLE bans (LIKE aside.kept, PRIMARY KEY (id)); INSERT INTO bans TABLE aside.kept; COMMIT").unwrap();

    let edited = denied.replace("job = jobs.id", "job = jobs.id AND bans.id >= 0");
    node.deploy(&config(&[&edited, conditions[1]])).await.unwrap();
    postgres.sql("UPDATE commits SET title = 2").unwrap();
    tablet.reach(&cluster, 2).await;
    let jobs = |rows: &crate::trees_and_denials::Rows| {
        Vec::from_iter(rows.iter().filter(|it| it[0] == "q0").cloned())
    };
    assert!(
        tablet
            .seen
            .iter()
            .all(|(commit, rows)| *commit == 0 || jobs(rows).iter().all(|it| allowed.contains(it)))
    );
    assert_eq!(jobs(&tablet.seen.last().unwrap().1), jobs(&allowed));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_explain_and_the_dry_run_name_a_user_near_a_limit_and_the_query() {
    let (cluster, postgres) = start(&[MINE], 1, 20).await;
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    tablet.reach(&cluster, 0).await;
    assert!(!node.admin(&["status"]).await.unwrap().contains("near a limit"));
    postgres
        .sql("INSERT INTO members SELECT 'ada', generate_series(10, 24); UPDATE commits SET title = 1")
        .unwrap();
    tablet.reach(&cluster, 1).await;

    let near = "is near a limit, with 18 of 20 buckets; stream `s` takes the most, by the query on line 1";
    assert_has(&node.admin(&["status"]).await.unwrap(), &format!(r#"user "ada" {near}"#));
    assert_has(&node.admin(&["explain", "--user", "ada"]).await.unwrap(), near);
    let file = tempfile::NamedTempFile::new().unwrap();
    for (conditions, warning) in [
        ([MINE, MINE], near),
        (
            [MINE, &MINE.replace("SELECT crew", "SELECT crew + 100")],
            "would be refused: stream `s` takes this user over the limit of 20 buckets",
        ),
    ] {
        std::fs::write(&file, config(&conditions)).unwrap();
        let preview = json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
        let warnings = preview["warnings"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        assert_has(&String::from_iter(warnings), &format!(r#"user "ada" {warning}"#));
    }
}
