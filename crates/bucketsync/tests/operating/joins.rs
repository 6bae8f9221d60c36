//! Joins that ingest keeps, on real nodes, judged by what Postgres answers for the same SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Postgres, wait_for};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::support::*;
use crate::trees_and_denials::{Follower, config, expected, queries, snapshot};

/// Ada is in half of the crews. Each order has two visits, and each visit about one job.
const ORDERS: &str = "
    CREATE TABLE commits (id int PRIMARY KEY, title text);
    CREATE TABLE members (id int PRIMARY KEY, who text, crew int);
    CREATE TABLE crews (id int PRIMARY KEY, parent int);
    CREATE TABLE orders (id int PRIMARY KEY, serial int, crew int, open bool);
    CREATE TABLE visits (id int PRIMARY KEY, ord int);
    CREATE TABLE jobs (id int PRIMARY KEY, ord int, visit int, title text);
    CREATE TABLE shares (who text, item int, PRIMARY KEY (who, item));
    INSERT INTO commits VALUES (0, '0');
    INSERT INTO members VALUES (0, 'ada', 1), (1, 'ada', 2), (2, 'ada', 4), (3, 'bo', 4);
    INSERT INTO crews SELECT n, nullif(n / 2, 0) FROM generate_series(1, 6) n;
    INSERT INTO orders SELECT n, n, n % 6 + 1, true FROM generate_series(0, 599) n;
    INSERT INTO visits SELECT n, n % 600 FROM generate_series(0, 1199) n;
    INSERT INTO jobs SELECT n, n % 600, n, 'new' FROM generate_series(0, 1199) n;
    INSERT INTO shares SELECT who, n FROM generate_series(0, 599, 2) n, unnest('{ada,bo}'::text[]) who;
    CREATE PUBLICATION powersync FOR ALL TABLES;";
/// Arrays that change along with an order's other columns. A few have more elements than are copied for.
const ARRAYS: &str = "
    ALTER TABLE orders ADD watchers text[], ADD items int[];
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.watchers = ARRAY(SELECT generate_series(1, CASE NEW.serial % 97 WHEN 0 THEN 300 ELSE NEW.serial % 3 END)::text)
            || ARRAY[CASE WHEN NEW.crew < 4 THEN 'ada' END, 'bo', 'bo'];
        NEW.items = ARRAY[NEW.serial, NEW.id + 600];
        RETURN NEW;
    END $$;
    CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION fill();
    UPDATE orders SET open = true;";
const MY_CREWS: &str = "SELECT crew FROM members WHERE who = auth.user_id()";
const CHILD: &str = "ord IN (SELECT id FROM orders WHERE open AND crew IN (SELECT crew FROM members WHERE who = auth.user_id()))";
const SHARED: &str = "id IN (SELECT item FROM shares WHERE who = auth.user_id())";

async fn start(config: &str, voters: usize) -> (Cluster, Postgres) {
    let postgres = Postgres::start().unwrap();
    postgres.sql(ORDERS).unwrap();
    (Cluster::builder(BINARY, &postgres, config).voters(voters).start().await.unwrap(), postgres)
}

fn commit(postgres: &Postgres, number: u32, change: &str) {
    postgres.sql(&format!("BEGIN; {change}; UPDATE commits SET title = {number}; COMMIT")).unwrap();
}

fn with_joins(config: &str, value: impl std::fmt::Display) -> String {
    config.replace("\"queries\"", &format!("\"join_at_ingest\":{value},\"queries\""))
}

fn buckets(tablet: &Follower) -> BTreeSet<String> {
    tablet
        .device
        .tablet
        .buckets()
        .map(|(name, _)| name.to_owned())
        .filter(|it| it.starts_with("s#"))
        .collect()
}

async fn dry_run(node: &Node, config: &str) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, config).unwrap();
    json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await
}

fn random_change(random: &mut StdRng) -> String {
    let [id, other] = [(); 2].map(|()| random.random_range(0..600));
    let (some, crew) = (format!("% 40 = {id} % 40"), format!("nullif({other} % 7, 0)"));
    match random.random_range(0..40) {
        0..6 => format!("UPDATE orders SET crew = {crew} WHERE id {some};"),
        6..10 => format!("UPDATE orders SET open = NOT open, serial = {other} + id % 5 WHERE id {some};"),
        10..12 => format!("DELETE FROM orders WHERE id {some};"),
        12..14 => format!(
            "INSERT INTO orders SELECT n, n, {crew}, true FROM generate_series(0, {id}) n ON CONFLICT DO NOTHING;"
        ),
        14..18 => format!("UPDATE visits SET ord = nullif((ord + {other}) % 600, 0) WHERE id {some};"),
        18..23 => {
            format!("UPDATE jobs SET ord = visit % 600, visit = ord + 1, title = md5(title) WHERE id {some};")
        }
        // More rows than are copied for a share, and then fewer again.
        23 => format!("UPDATE jobs SET ord = {other} / 2 * 2 WHERE id % 10 = {id} % 10;"),
        24 => "UPDATE jobs SET ord = abs(id) % 600;".into(),
        25 => format!("UPDATE jobs SET id = -1 - id WHERE id {some};"),
        26..31 => format!("DELETE FROM shares WHERE item % 9 = {id} % 9 AND (who = 'ada' OR {other} > 300);"),
        31..36 => format!(
            "INSERT INTO shares SELECT 'ada', generate_series({id} % 7, 599, 7) ON CONFLICT DO NOTHING;"
        ),
        36 => format!(
            "TRUNCATE visits; INSERT INTO visits SELECT n, (n + {id}) % 600 FROM generate_series({other}, 1199) n;"
        ),
        37 => format!("UPDATE crews SET parent = {crew} WHERE id = {id} % 7;"),
        _ => format!("UPDATE members SET crew = {other} % 6 + 1 WHERE id = {id} % 4;"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_checkpoint_is_what_postgres_answers_through_moves_shares_folds_and_kills() {
    let tree = format!(
        "WITH RECURSIVE mine AS ({MY_CREWS} UNION SELECT crews.id FROM crews JOIN mine ON crews.parent = mine.crew) SELECT crew FROM mine"
    );
    let conditions = [
        CHILD,
        SHARED,
        &format!("visit IN (SELECT id FROM visits WHERE {CHILD})"),
        &format!("visit IN (SELECT id FROM jobs WHERE {CHILD})"),
        &format!("{CHILD} OR visit IN (SELECT id FROM visits WHERE {CHILD})"),
        &format!("ord IN (SELECT id FROM orders WHERE open AND {SHARED})"),
        &CHILD.replace("SELECT id", "SELECT serial"),
        &CHILD.replace(MY_CREWS, &tree),
        &CHILD.replace("open", "crew NOT IN (SELECT crew FROM members WHERE who = 'bo')"),
    ];
    compare_at_random(&conditions, 200, usize::MAX).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_for_children_of_shares_and_chains_through_other_columns() {
    let (by_serial, of_share) =
        (CHILD.replace("SELECT id", "SELECT serial"), SHARED.replace("id IN", "ord IN"));
    let conditions = [
        &of_share,
        &format!("visit IN (SELECT id + 0 FROM visits WHERE {CHILD})"),
        &format!("visit IN (SELECT id + 0 FROM visits WHERE {by_serial})"),
        &format!("visit IN (SELECT id FROM visits WHERE {of_share})"),
        &format!("visit IN (SELECT id + 0 FROM visits WHERE {of_share})"),
        // Each of these has more rows than are copied, at times.
        &format!("ord IN (SELECT ord FROM visits WHERE {CHILD})").replace("SELECT ord", "SELECT ord + 0"),
        &format!("{by_serial} OR {of_share}"),
        "EXISTS (SELECT 1 FROM visits v JOIN orders o ON o.serial = v.ord JOIN members m ON m.crew = o.crew \
         WHERE v.id = jobs.visit AND o.open AND m.who = auth.user_id())",
    ];
    compare_at_random(&conditions, 400, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_for_parents_that_list_their_users_or_their_children() {
    let conditions = [
        "ord IN (SELECT id FROM orders WHERE open AND auth.user_id() = ANY(watchers))",
        "visit IN (SELECT id FROM visits WHERE ord IN (SELECT id FROM orders WHERE auth.user_id() = ANY(watchers)))",
        &format!("EXISTS (SELECT 1 FROM orders WHERE jobs.id = ANY(items) AND crew IN ({MY_CREWS}))"),
    ];
    compare_at_random(&conditions, 200, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_when_memberships_are_many_and_they_can_be_joined_too() {
    let postgres = Postgres::start().unwrap();
    postgres
        .sql(&format!("{ORDERS} INSERT INTO members SELECT n, 'ada', n FROM generate_series(10, 500) n"))
        .unwrap();
    let condition = format!("ord IN ({MY_CREWS})");
    let cluster =
        Cluster::builder(BINARY, &postgres, &config(&[&condition])).voters(1).start().await.unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    tablet.reach(&cluster, 0).await;
    assert_has(&node.admin(&["status"]).await.unwrap(), "`join_at_ingest: all`");
    node.deploy(&with_joins(&config(&[&condition]), "\"all\"")).await.unwrap();
    commit(&postgres, 1, "DELETE FROM members WHERE id % 9 = 0");
    assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &[&condition]).await);
    assert!(buckets(&tablet).len() <= 66, "{}", buckets(&tablet).len());
    assert!(!node.admin(&["status"]).await.unwrap().contains("join_at_ingest"));
}

/// Changes go on throughout a `verify`. After each `burst` of them the leader may catch up, since a `verify` yields to the stream.
async fn compare_at_random(conditions: &[&str], most_buckets: usize, burst: usize) {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&format!("{ORDERS} {ARRAYS}")).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(conditions)).voters(3).start().await.unwrap();
    let seed = std::env::var("JOIN_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (client, mut random) = (postgres.client().await.unwrap(), StdRng::seed_from_u64(seed));
    let mut truth = BTreeMap::from([(0, expected(&postgres, conditions).await)]);
    let [mut connected, mut returning] = [(); 2].map(|()| Follower::new(&cluster));
    for commit in 1..=90 {
        let changes = String::from_iter((0..=commit % 4).map(|_| random_change(&mut random)));
        client.batch_execute(&format!("{changes} UPDATE commits SET title = {commit}")).await.unwrap();
        if commit % 40 == 0 {
            cluster.leader().await.unwrap().restart().unwrap();
        }
        truth.insert(commit, expected(&postgres, conditions).await);
        connected.reach(&cluster, commit).await;
        if commit % 15 == 0 {
            cluster.wait_ready().await.unwrap();
            cluster.node(0).admin(&["compact", "--fold-all"][..=commit as usize % 2]).await.unwrap();
            returning.reach(&cluster, commit).await;
            returning.connection = None;
            assert_eq!(snapshot(&cluster, commit as usize / 15 % 3).await, (commit, truth[&commit].clone()));
        }
    }
    for (commit, rows) in connected.seen.iter().chain(&returning.seen) {
        assert_eq!(rows ^ &truth[commit], BTreeSet::new(), "at commit {commit}");
    }
    for (table, _) in queries(conditions).iter().take(conditions.len()) {
        let sizes =
            BTreeSet::from_iter(truth.values().map(|rows| rows.iter().filter(|it| it[0] == *table).count()));
        assert!(sizes.len() > 5, "{table} changes too little for the test to mean much");
    }
    assert!(buckets(&connected).len() < most_buckets, "{:?}", buckets(&connected));

    let keep_changing = async {
        // No snapshot outlives a TRUNCATE, so each may cost the verification one of its 20 attempts.
        let mut truncations = 0..10;
        let mut changes = std::iter::repeat_with(|| random_change(&mut random))
            .filter(|change| !change.starts_with("TRUNCATE") || truncations.next().is_some());
        for commit in 91.. {
            for change in changes.by_ref().take(burst) {
                client.batch_execute(&change).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            client.batch_execute(&format!("UPDATE commits SET title = {commit}")).await.unwrap();
            assert_eq!(*connected.reach(&cluster, commit).await, expected(&postgres, conditions).await);
        }
    };
    tokio::select! {
        verdict = cluster.node(0).admin(&["verify"]) => drop(verdict.unwrap()),
        never = keep_changing => never,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_arrives_through_its_parent_does_not_displace_a_later_querys_columns() {
    let queries = [
        &format!("SELECT id, 'hidden' AS title FROM jobs WHERE {CHILD}"),
        "SELECT * FROM jobs WHERE id = 2",
        "SELECT * FROM commits",
    ];
    let config =
        json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "queries": queries}}});
    let (cluster, postgres) = start(&config.to_string(), 1).await;
    let mut tablet = Follower::new(&cluster);
    tablet.reach(&cluster, 0).await;
    commit(&postgres, 1, "UPDATE orders SET crew = 1 WHERE id = 2");
    tablet.reach(&cluster, 1).await;
    let jobs = tablet.device.titles("jobs");
    assert_eq!([&jobs["2"], &jobs["602"]], ["new", "hidden"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_that_is_lost_in_a_hold_takes_only_its_own_rows_away() {
    // Another definition is held, and then the children themselves.
    for column in ["visit", "ord"] {
        let conditions = [CHILD, "visit = 5"];
        let (cluster, postgres) = start(&config(&conditions), 1).await;
        let mut tablet = Follower::new(&cluster);
        tablet.reach(&cluster, 0).await;
        postgres.sql(&format!("ALTER TABLE jobs ALTER {column} TYPE text")).unwrap();
        let is_held = async || {
            cluster.node(0).status().await.ok()?.to_string().contains("tablets that read").then_some(())
        };
        wait_for("the hold", is_held).await.unwrap();
        postgres.sql("UPDATE orders SET open = false WHERE id = 6").unwrap();
        crate::revocation::assert_waits(
            &cluster,
            [(&mut tablet.device, tablet.connection.as_mut().unwrap())],
        )
        .await;
        commit(&postgres, 1, &format!("ALTER TABLE jobs ALTER {column} TYPE int USING {column}::int"));
        assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &conditions).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn children_wait_for_the_repair_of_their_parents() {
    let (cluster, postgres) = start(&config(&[CHILD, SHARED]), 1).await;
    let mut tablet = Follower::new(&cluster);
    let migrations = [
        "ALTER TABLE orders ALTER crew TYPE bigint USING crew % 6 + 1",
        "ALTER TABLE shares ALTER item TYPE bigint USING item + 1",
        "ALTER TABLE jobs ALTER title TYPE varchar USING title || id",
        "ALTER TABLE orders RENAME TO old; CREATE TABLE orders (LIKE old INCLUDING ALL); INSERT INTO orders SELECT id, 0, 2, id < 99 FROM old",
    ];
    for (migration, number) in migrations.into_iter().zip(1..) {
        tablet.reach(&cluster, number - 1).await;
        commit(&postgres, number, migration);
        assert_eq!(
            *tablet.reach(&cluster, number).await,
            expected(&postgres, &[CHILD, SHARED]).await,
            "{migration}"
        );
    }
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_stream_keeps_its_buckets_until_it_is_converted() {
    let (cluster, postgres) = start(&with_joins(&config(&[CHILD]), false), 1).await;
    let (node, mut tablet, mut commits) = (cluster.node(0), Follower::new(&cluster), 1..);
    let rows = tablet.reach(&cluster, 0).await.len() as u64 - 1;
    let first = buckets(&tablet);
    let mut deploy = async |config: &str, condition| {
        node.deploy(config).await.unwrap();
        let number = commits.next().unwrap();
        commit(&postgres, number, "");
        tablet.device.tablet.take_counters();
        assert_eq!(*tablet.reach(&cluster, number).await, expected(&postgres, &[condition]).await);
        (buckets(&tablet), tablet.device.tablet.counters().puts)
    };
    assert_eq!(deploy(&config(&[CHILD]), CHILD).await, (first.clone(), 1));
    assert_has(&node.admin(&["status"]).await.unwrap(), "`s` gives a tablet 300 buckets");

    let converted = with_joins(&config(&[CHILD]), true);
    let preview = dry_run(node, &converted).await;
    assert_eq!(json!([preview["gives_access"], preview["takes_rows_away"]]), json!([false, false]));
    assert!((rows * 40..rows * 60).contains(&preview["fleet"]["bytes"].as_u64().unwrap()), "{preview}");
    let (joined, puts) = deploy(&converted, CHILD).await;
    assert_eq!((joined.len(), puts), (4, rows + 1));
    assert!(!node.admin(&["status"]).await.unwrap().contains("join_at_ingest"));

    // An edit of the parents' condition keeps the buckets, and the key is no longer needed.
    let narrower = CHILD.replace("open", "open AND id != 6");
    let preview = dry_run(node, &config(&[&narrower])).await;
    assert_eq!(json!([preview["fleet"]["rows_lost"], preview["fleet"]["bytes"]]), json!([2, 0]));
    assert_eq!(deploy(&config(&[&narrower]), &narrower).await, (joined, 1));
    commit(&postgres, 9, "UPDATE orders SET crew = crew % 6 + 1");
    assert_eq!(*tablet.reach(&cluster, 9).await, expected(&postgres, &[&narrower]).await);
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_names_the_missing_parent_and_status_a_key_with_too_many() {
    let (cluster, postgres) = start(&config(&[CHILD, SHARED]), 1).await;
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    commit(&postgres, 1, "UPDATE orders SET open = false WHERE id = 1");
    tablet.reach(&cluster, 1).await;
    for (key, words) in [
        ("1", "it finds no row of public.orders with 1 in `id` that passes `open`"),
        ("3", "was sent the row as it is now"),
        ("5", "the row's `crew` in public.orders is 6, but the user has only 1, 2 and 4, from each row of"),
        ("596", "was sent the row as it is now"),
    ] {
        let answer =
            node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
        assert_has(&answer, words);
        assert!(!answer.contains("on its way"), "{answer}");
    }
    postgres.sql("ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (serial)").unwrap();
    commit(&postgres, 2, "INSERT INTO orders SELECT 5, n, n, true FROM generate_series(1000, 1999) n");
    tablet.reach(&cluster, 2).await;
    let is_named = async || {
        node.status().await.ok()?.to_string().contains("over 1,000 different rows have the key").then_some(())
    };
    wait_for("the row to be named", is_named).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_is_too_large_or_too_widely_shared_to_copy_still_reaches_everyone() {
    let (cluster, postgres) = start(&config(&[SHARED]), 1).await;
    let mut tablet = Follower::new(&cluster);
    tablet.reach(&cluster, 0).await;
    let changes = [
        ("INSERT INTO shares SELECT u, n FROM generate_series(1, 250) u, generate_series(1000, 1063) n", 0),
        ("INSERT INTO shares SELECT generate_series(1, 250), 701; INSERT INTO shares VALUES ('ada', 701)", 1),
        ("INSERT INTO shares SELECT generate_series(1, 100), 703; INSERT INTO shares VALUES ('ada', 703)", 0),
        ("UPDATE jobs SET title = repeat('x', 1000000) WHERE id = 703", 1),
        ("DELETE FROM shares WHERE who = 'ada' AND item > 700", -2),
    ];
    for ((change, more), number) in changes.into_iter().zip(1..) {
        let before = buckets(&tablet).len() as isize;
        commit(&postgres, number, change);
        assert!(*tablet.reach(&cluster, number).await == expected(&postgres, &[SHARED]).await, "{change}");
        assert_eq!(buckets(&tablet).len() as isize, before + more, "{change}");
    }
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_no_parent_by_a_column_that_is_only_named_like_its_key() {
    let postgres = Postgres::start().unwrap();
    let tables = "
        CREATE TABLE groups (group_id int, who text, PRIMARY KEY (group_id, who));
        INSERT INTO groups SELECT 1, n FROM generate_series(1, 1000) n;
        CREATE TABLE sites (row serial PRIMARY KEY, site_no int, crew int);
        INSERT INTO sites (site_no, crew) SELECT 2, n FROM generate_series(1001, 2000) n;
        UPDATE jobs SET title = repeat('x', 40000) WHERE id IN (1, 2)";
    postgres.sql(&format!("{ORDERS} {tables}")).unwrap();
    let by_site = format!("ord IN (SELECT site_no FROM sites WHERE crew IN ({MY_CREWS}))");
    let conditions = ["ord IN (SELECT group_id FROM groups WHERE who = auth.user_id())", CHILD, &by_site];
    let cluster =
        Cluster::builder(BINARY, &postgres, &config(&conditions[..2])).voters(1).start().await.unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    commit(&postgres, 1, "INSERT INTO groups VALUES (1, 'ada')");
    assert!(*tablet.reach(&cluster, 1).await == expected(&postgres, &conditions[..2]).await);
    let before = buckets(&tablet);
    assert!(before.len() < 10, "the real parent is not joined");

    assert_eq!(dry_run(node, &config(&conditions)).await["fleet"]["bytes"], 0);
    node.deploy(&config(&conditions)).await.unwrap();
    node.restart().unwrap();
    commit(&postgres, 2, "INSERT INTO sites (site_no, crew) VALUES (2, 1)");
    assert!(*tablet.reach(&cluster, 2).await == expected(&postgres, &conditions).await);
    assert!(before.is_subset(&buckets(&tablet)));
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_child_is_filed_under_its_own_tenants_parent_alone() {
    let postgres = Postgres::start().unwrap();
    let tables = "
        CREATE TABLE lists (tenant text, id int, PRIMARY KEY (tenant, id));
        INSERT INTO lists SELECT n, 1 FROM generate_series(1, 1000) n;
        ALTER TABLE jobs ADD tenant text;
        UPDATE jobs SET tenant = CASE WHEN id < 600 THEN 'ada' ELSE '1' END";
    postgres.sql(&format!("{ORDERS} {tables}")).unwrap();
    let conditions =
        ["tenant = auth.user_id() AND ord IN (SELECT id FROM lists WHERE tenant = auth.user_id())"];
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(1).start().await.unwrap();
    let mut tablet = Follower::new(&cluster);
    commit(&postgres, 1, "INSERT INTO lists SELECT 'ada', generate_series(1, 300)");
    assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &conditions).await);
    assert_eq!(buckets(&tablet).len(), 2);
    let ops = cluster.node(0).status().await.unwrap()["source"]["counters"]["ops"].as_u64().unwrap();
    assert!(ops < 2000, "{ops} ops for 1,300 lists and 301 jobs");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_chain_beyond_a_share_finds_the_rows_that_were_too_many_to_copy() {
    let through = |rest: &str| format!("ord IN (SELECT ord + 0 FROM visits WHERE {rest})");
    let (first, second) = (through(CHILD), through(&CHILD.replace("open", "serial < 300")));
    let (cluster, postgres) = start(&config(&[&first]), 1).await;
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    commit(&postgres, 1, "UPDATE jobs SET ord = 6 WHERE id < 200");
    commit(&postgres, 2, "UPDATE jobs SET ord = id WHERE id < 190");
    for (conditions, number) in [&[&*first, &*second][..], &[&*second]].into_iter().zip(3..) {
        node.deploy(&config(conditions)).await.unwrap();
        commit(&postgres, number, "UPDATE orders SET crew = 3 - crew WHERE crew < 3");
        let truth = expected(&postgres, conditions).await;
        assert_eq!(*tablet.reach(&cluster, number).await, truth);
        assert_eq!(snapshot(&cluster, 0).await, (number, truth));
    }
    for key in ["195", "601"] {
        let answer =
            node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
        assert_has(&answer, "was sent the row as it is now");
    }
    node.admin(&["verify"]).await.unwrap();
}

/// Each list names 50 jobs, whose visits have the same numbers.
async fn start_with_lists(condition: &str, more: &str) -> (Cluster, Postgres) {
    let postgres = Postgres::start().unwrap();
    let lists = "CREATE TABLE list_shares (id int PRIMARY KEY, who text, crew int, visits int[]);
        INSERT INTO list_shares SELECT n, 'ada', 1, ARRAY(SELECT generate_series(50 * n, 50 * n + 49)) FROM generate_series(0, 19) n;";
    postgres.sql(&format!("{ORDERS} {lists} {more}")).unwrap();
    (Cluster::builder(BINARY, &postgres, &config(&[condition])).voters(1).start().await.unwrap(), postgres)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_users_first_shares_take_no_bucket_for_each_row_that_they_list() {
    let condition = "EXISTS (SELECT 1 FROM list_shares WHERE jobs.id = ANY(visits) AND who = auth.user_id())";
    let (cluster, postgres) =
        start_with_lists(condition, "UPDATE list_shares SET visits = visits[:1] WHERE id < 10").await;
    let mut tablet = Follower::new(&cluster);
    for number in 1..=2 {
        commit(
            &postgres,
            number,
            "UPDATE list_shares SET visits = visits || ARRAY(SELECT generate_series(50 * id, 50 * id + 20))",
        );
        assert_eq!(*tablet.reach(&cluster, number).await, expected(&postgres, &[condition]).await);
        assert!(buckets(&tablet).len() <= 66, "{}", buckets(&tablet).len());
    }
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listed_parent_with_too_many_rows_leaves_the_rest_of_its_list_as_it_is() {
    let condition =
        format!("EXISTS (SELECT 1 FROM list_shares WHERE jobs.visit = ANY(visits) AND crew IN ({MY_CREWS}))");
    let (cluster, postgres) = start_with_lists(&condition, "").await;
    let mut tablet = Follower::new(&cluster);
    for (change, number) in ["UPDATE jobs SET visit = 7 WHERE id > 1000", "UPDATE list_shares SET who = 'bo'"]
        .into_iter()
        .zip(1..)
    {
        commit(&postgres, number, change);
        assert_eq!(*tablet.reach(&cluster, number).await, expected(&postgres, &[&condition]).await);
        cluster.node(0).admin(&["verify"]).await.unwrap();
        assert!(buckets(&tablet).len() < 10, "{}", buckets(&tablet).len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timed_parent_with_many_users_is_verified_after_they_have_gained_other_shares() {
    let condition = "ord IN (SELECT id FROM orders WHERE auth.user_id() = ANY(watchers) AND until > now())";
    let schema =
        "ALTER TABLE orders ADD watchers text[], ADD until timestamptz DEFAULT now() + interval '1 day';
        UPDATE orders SET watchers = ARRAY(SELECT generate_series(1, 130)::text) || '{ada}' WHERE id = 0";
    let (cluster, postgres) = start_with_lists(condition, schema).await;
    let mut tablet = Follower::new(&cluster);
    tablet.reach(&cluster, 0).await;
    commit(&postgres, 1, "UPDATE orders SET watchers = '{ada}' WHERE id > 0");
    assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &[condition]).await);
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_null_among_a_parents_users_is_no_share() {
    let condition = "ord IN (SELECT id FROM orders WHERE auth.user_id() = ANY(watchers))";
    let (cluster, postgres) = start_with_lists(condition, "ALTER TABLE orders ADD watchers text[]").await;
    let mut tablet = Follower::new(&cluster);
    // Order 599 is copied for Ada, and gains the NULL while she has few other shares.
    let changes = [
        "'{ada}' WHERE id < 99",
        "'{ada}' WHERE id = 599",
        "NULL WHERE id < 99",
        "'{ada,NULL}' WHERE id = 599",
        "'{ada}' WHERE id < 99",
    ];
    for (change, number) in changes.into_iter().zip(1..) {
        commit(&postgres, number, &format!("UPDATE orders SET watchers = {change}"));
        assert_eq!(*tablet.reach(&cluster, number).await, expected(&postgres, &[condition]).await);
    }
    cluster.node(0).admin(&["verify"]).await.unwrap();
}
