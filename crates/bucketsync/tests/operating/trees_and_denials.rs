//! Recursive and negated subqueries on real nodes, judged by what Postgres answers for the same SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bucketsync_client::Connection;
use bucketsync_testkit::{Cluster, Postgres, wait_for};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::support::*;

const PATIENCE: Duration = Duration::from_secs(90);
const UNITS: &str = "
    CREATE TABLE commits (id int PRIMARY KEY, title text);
    CREATE TABLE units (id int PRIMARY KEY, parent int);
    CREATE TABLE grants (id int PRIMARY KEY, who text, unit int);
    CREATE TABLE blocks (id int PRIMARY KEY, who text, unit int);
    CREATE TABLE jobs (id int PRIMARY KEY, unit int, author int, title text);
    INSERT INTO commits VALUES (0, '0');
    INSERT INTO units SELECT n, nullif(n / 2, 0) FROM generate_series(1, 23) n;
    INSERT INTO grants VALUES (0, 'ada', 2), (1, 'bo', 3), (2, 'bo', 1);
    INSERT INTO blocks VALUES (0, 'ada', 4), (1, 'bo', 5), (2, 'bo', NULL);
    INSERT INTO jobs SELECT n, nullif(n % 24, 0), nullif(n % 7, 0), 'new' FROM generate_series(0, 59) n;
    CREATE PUBLICATION powersync FOR ALL TABLES;";
const IN_MY_TREE: &str = "unit IN (WITH RECURSIVE mine AS (SELECT unit FROM grants WHERE who = auth.user_id() \
    UNION SELECT units.id FROM units JOIN mine ON units.parent = mine.unit) SELECT unit FROM mine)";
const UNBLOCKED: &str =
    "NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.unit = jobs.unit AND blocks.who = auth.user_id())";

/// Each as its table, id and title.
pub type Rows = BTreeSet<[String; 3]>;

/// Each fills a table of its own on the tablet.
pub fn queries(conditions: &[&str]) -> Vec<(String, String)> {
    let queries = conditions.iter().enumerate().map(|(nth, condition)| {
        let query =
            format!("SELECT * FROM jobs AS q{nth} WHERE {}", condition.replace("jobs.", &format!("q{nth}.")));
        (format!("q{nth}"), query)
    });
    queries.chain([("commits".into(), "SELECT * FROM commits".into())]).collect()
}

pub fn config(conditions: &[&str]) -> String {
    let queries = Vec::from_iter(queries(conditions).into_iter().map(|(_, query)| query));
    json!({"config": {"edition": 3}, "streams": {"s": {"auto_subscribe": true, "queries": queries}}})
        .to_string()
}

pub fn rows_query(conditions: &[&str]) -> String {
    let parts = queries(conditions)
        .into_iter()
        .map(|(table, query)| format!("SELECT '{table}', id::text, title FROM ({query}) q"));
    Vec::from_iter(parts).join(" UNION ALL ").replace("auth.user_id()", "'ada'")
}

pub async fn expected(postgres: &Postgres, conditions: &[&str]) -> Rows {
    postgres
        .client()
        .await
        .unwrap()
        .query(&rows_query(conditions), &[])
        .await
        .unwrap()
        .iter()
        .map(|row| [0, 1, 2].map(|it| row.get(it)))
        .collect()
}

/// The commit and the rows of a snapshot that a node makes for Ada.
pub async fn snapshot(cluster: &Cluster, node: usize) -> (u32, Rows) {
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let download = async || {
        let request = reqwest::Client::new().post(format!("{}/sync/snapshot", cluster.node(node).url()));
        let reply = request.bearer_auth(cluster.token("ada")).body("{}").send().await.ok()?;
        reply.error_for_status().ok()?.bytes().await.ok()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, wait_for("a snapshot", download).await.unwrap()).unwrap();
    let database = rusqlite::Connection::open(&file).unwrap();
    let mut query = database.prepare("SELECT type, id, data ->> 'title' FROM ps_untyped").unwrap();
    let rows = query.query_map([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?])).unwrap();
    let rows: Rows = rows.map(Result::unwrap).collect();
    (rows.iter().find(|row| row[0] == "commits").unwrap()[2].parse().unwrap(), rows)
}

/// Ada's tablet, which goes to the next node whenever its stream ends.
pub struct Follower {
    pub device: Device,
    pub connection: Option<Connection>,
    /// The commit and the rows of each checkpoint.
    pub seen: Vec<(u32, Rows)>,
}

impl Follower {
    pub fn new(cluster: &Cluster) -> Self {
        Self { device: Device::new(cluster), connection: None, seen: Vec::new() }
    }

    pub async fn reach(&mut self, cluster: &Cluster, commit: u32) -> &Rows {
        self.follow_until(cluster, commit as usize, |last, _| last >= commit).await
    }

    pub async fn follow_until(
        &mut self,
        cluster: &Cluster,
        first_node: usize,
        is_done: impl Fn(u32, &Rows) -> bool,
    ) -> &Rows {
        let mut urls = cluster.urls().into_iter().cycle().skip(first_node);
        let follow = async {
            while self.seen.last().is_none_or(|(last, rows)| !is_done(*last, rows)) {
                if let Some(connection) = &mut self.connection
                    && self.device.complete(connection).await.is_some()
                {
                    let tables = BTreeSet::from_iter(self.device.tablet.rows().map(|(row, _)| &*row.table));
                    let rows = tables.into_iter().flat_map(|table| {
                        self.device
                            .titles(table)
                            .into_iter()
                            .map(move |(id, title)| [table.into(), id, title])
                    });
                    self.seen.push((self.device.titles("commits")["0"].parse().unwrap(), rows.collect()));
                } else {
                    sleep(Duration::from_millis(20)).await;
                    self.connection = self.device.connect(&urls.next().unwrap()).await;
                }
            }
        };
        timeout(PATIENCE, follow).await.expect("the tablet got no checkpoint");
        &self.seen.last().unwrap().1
    }
}

fn random_change(random: &mut StdRng) -> String {
    let (id, unit) = (random.random_range(0..24), format!("nullif({}, 0)", random.random_range(0..12)));
    let who = ["ada", "bo"][random.random_range(..2usize)];
    match random.random_range(0..8) {
        0..=2 => {
            format!("INSERT INTO units VALUES ({id}, {unit}) ON CONFLICT (id) DO UPDATE SET parent = {unit};")
        }
        3 => format!("DELETE FROM units WHERE id = {id};"),
        4 => format!("UPDATE grants SET who = '{who}', unit = {unit} WHERE id = {id} % 3;"),
        5 | 6 => format!("UPDATE blocks SET who = '{who}', unit = {unit} WHERE id = {id} % 3;"),
        _ => format!(
            "UPDATE jobs SET unit = author, author = {unit}, title = md5(title) WHERE id % 24 = {id};"
        ),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_checkpoint_is_what_postgres_answers_through_moves_cycles_nulls_and_kills() {
    let conditions = [
        IN_MY_TREE,
        UNBLOCKED,
        &format!("{IN_MY_TREE} AND {UNBLOCKED}"),
        &format!("{IN_MY_TREE} AND author NOT IN (SELECT unit FROM blocks WHERE who = auth.user_id())"),
        &IN_MY_TREE.replace("unit IN", "unit NOT IN").replace("grants", "blocks"),
        &IN_MY_TREE.replace(
            "mine.unit)",
            "mine.unit WHERE NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.unit = units.id))",
        ),
    ];
    let postgres = Postgres::start().unwrap();
    postgres.sql(UNITS).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&conditions)).voters(3).start().await.unwrap();
    let (client, mut random) = (postgres.client().await.unwrap(), StdRng::seed_from_u64(1));
    let mut truth = BTreeMap::from([(0, expected(&postgres, &conditions).await)]);
    let [mut connected, mut returning] = [(); 2].map(|()| Follower::new(&cluster));
    for commit in 1..=120 {
        let changes = String::from_iter((0..=commit % 4).map(|_| random_change(&mut random)));
        client.batch_execute(&format!("{changes} UPDATE commits SET title = {commit}")).await.unwrap();
        if commit % 50 == 0 {
            cluster.leader().await.unwrap().restart().unwrap();
        }
        truth.insert(commit, expected(&postgres, &conditions).await);
        connected.reach(&cluster, commit).await;
        if commit % 15 == 0 {
            returning.reach(&cluster, commit).await;
            returning.connection = None;
            assert_eq!(snapshot(&cluster, commit as usize / 15 % 3).await, (commit, truth[&commit].clone()));
        }
    }
    for (commit, rows) in connected.seen.iter().chain(&returning.seen) {
        assert_eq!(*rows, truth[commit], "at commit {commit}");
    }
    for (table, _) in queries(&conditions).iter().take(conditions.len()) {
        let sizes =
            BTreeSet::from_iter(truth.values().map(|rows| rows.iter().filter(|it| it[0] == *table).count()));
        assert!(sizes.len() > 5, "{table} changes too little for the test to mean much");
    }
    cluster.wait_ready().await.unwrap();
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denial_whose_table_is_out_of_reach_lets_no_row_through() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(UNITS).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&[UNBLOCKED])).voters(1).start().await.unwrap();
    let (node, mut connected) = (cluster.node(0), Follower::new(&cluster));
    let jobs = |rows: &Rows| Vec::from_iter(rows.iter().filter(|it| it[0] == "q0").cloned());
    let allowed = jobs(&expected(&postgres, &[UNBLOCKED]).await);
    connected.reach(&cluster, 0).await;
    let migrations = [
        (
            "DROP TABLE blocks",
            "CREATE TABLE blocks (id int PRIMARY KEY, who text, unit int); INSERT INTO blocks VALUES (0, 'ada', 4)",
        ),
        ("ALTER TABLE blocks DROP who", "ALTER TABLE blocks ADD who text DEFAULT 'ada'"),
        (
            "CREATE UNLOGGED TABLE more () INHERITS (blocks); INSERT INTO more TABLE blocks; DELETE FROM ONLY blocks",
            "INSERT INTO blocks TABLE more; DROP TABLE more",
        ),
    ];
    for ((migration, undo), commit) in migrations.into_iter().zip(1..) {
        postgres.sql(&format!("BEGIN; {migration}; COMMIT")).unwrap();
        let is_held =
            async || node.status().await.ok()?.to_string().contains("tablets that read").then_some(());
        wait_for("the hold", is_held).await.unwrap();
        let mut fresh = Follower::new(&cluster);
        _ = timeout(Duration::from_millis(500), fresh.reach(&cluster, commit)).await;
        postgres.sql(&format!("BEGIN; {undo}; UPDATE commits SET title = {commit}; COMMIT")).unwrap();
        for tablet in [&mut connected, &mut fresh] {
            tablet.reach(&cluster, commit).await;
            assert!(
                tablet.seen.iter().all(|(_, rows)| jobs(rows).iter().all(|it| allowed.contains(it))),
                "{migration}"
            );
            assert_eq!(jobs(&tablet.seen.last().unwrap().1), allowed, "{undo}");
        }
    }
    let misspelt = node.deploy(&config(&[UNBLOCKED, &UNBLOCKED.replace("blocks", "bocks")])).await;
    assert_has(&format!("{:#}", misspelt.unwrap_err()), "public.bocks does not exist");
    for (rename, commit) in [("who TO whom", 4), ("whom TO who", 5)] {
        let write = format!("UPDATE blocks SET unit = unit; UPDATE commits SET title = {commit}");
        postgres.sql(&format!("BEGIN; ALTER TABLE blocks RENAME {rename}; {write}; COMMIT")).unwrap();
        assert_eq!(jobs(connected.reach(&cluster, commit).await), allowed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denial_holds_while_a_row_filter_hides_some_of_its_table() {
    let postgres = Postgres::start().unwrap();
    let version = "SELECT current_setting('server_version_num')::int";
    // Row filters came with Postgres 15.
    if postgres.client().await.unwrap().query_one(version, &[]).await.unwrap().get::<_, i32>(0) < 150_000 {
        return;
    }
    postgres.sql(&UNITS.replace("ALL TABLES", "TABLE commits, jobs, blocks")).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&[UNBLOCKED])).voters(1).start().await.unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    let allowed = tablet.reach(&cluster, 0).await.len();
    let publish = "ALTER PUBLICATION powersync SET TABLE commits, jobs, blocks";
    postgres.sql(&format!("{publish} WHERE (id < 0); UPDATE commits SET title = 1")).unwrap();
    let operate = async {
        let is_held =
            async || node.status().await.ok()?.to_string().contains("tablets that read").then_some(());
        wait_for("the hold", is_held).await.unwrap();
        let another = node.deploy(&config(&[UNBLOCKED, "author NOT IN (SELECT id FROM blocks)"])).await;
        assert_has(&format!("{:#}", another.unwrap_err()), "that its row filter leaves out");
        postgres.sql(&format!("{publish}; UPDATE commits SET title = 2")).unwrap();
    };
    tokio::join!(operate, tablet.reach(&cluster, 2));
    assert!(tablet.seen.iter().all(|(_, rows)| rows.len() <= allowed));
    assert_eq!(*tablet.reach(&cluster, 2).await, expected(&postgres, &[UNBLOCKED]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_denial_holds_while_one_of_its_rows_is_too_large_to_file() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&format!("{UNITS} CREATE TABLE bans (id int PRIMARY KEY, users text[])")).unwrap();
    let config = config(&["NOT EXISTS (SELECT 1 FROM bans WHERE auth.user_id() = ANY(users))"]);
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    let mut tablet = Follower::new(&cluster);
    let ban = "INSERT INTO bans SELECT 1, array_agg(repeat('0', 5000) || n) || '{ada}' FROM generate_series(1, 1000) n";
    // Names that fill the room to the last bytes come before hers.
    let fill = "UPDATE bans SET users = users || ARRAY(SELECT n::text FROM generate_series(100, 999) n)";
    for (commit, change, rows) in
        [(1, "", 61), (2, &format!("{ban}; {fill}"), 1), (3, "DELETE FROM bans", 61)]
    {
        postgres.sql(&format!("BEGIN; {change}; UPDATE commits SET title = {commit}; COMMIT")).unwrap();
        assert_eq!(tablet.reach(&cluster, commit).await.len(), rows);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_the_dry_run_and_a_deploy_follow_a_deep_tree_and_a_denial() {
    let postgres = Postgres::start().unwrap();
    let chain = "INSERT INTO units SELECT n, n - 1 FROM generate_series(24, 200) n; INSERT INTO jobs VALUES (1000, 200, 1, 'deep')";
    postgres.sql(&format!("{UNITS} {chain}")).unwrap();
    let denied = config(&[&format!("{IN_MY_TREE} AND {UNBLOCKED}")]);
    let cluster = Cluster::builder(BINARY, &postgres, &denied).voters(1).start().await.unwrap();
    let (node, mut tablet) = (cluster.node(0), Follower::new(&cluster));
    tablet.reach(&cluster, 0).await;
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    assert_has(&about("4").await, "it is denied: the negated subquery of public.blocks finds a row");
    assert_has(&about("3").await, "the recursive query of public.grants and public.units");
    assert_has(&about("1000").await, "was sent the row as it is now");

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, config(&[IN_MY_TREE])).unwrap();
    let preview = json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
    assert_eq!(json!([preview["gives_access"], preview["fleet"]["rows_gained"]]), json!([true, 3]));
    std::fs::write(&file, config(&[])).unwrap();
    let preview = json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
    assert_eq!(preview["fleet"]["rows_lost"], tablet.device.titles("q0").len());

    node.deploy(&config(&[IN_MY_TREE])).await.unwrap();
    postgres.sql("UPDATE commits SET title = 1").unwrap();
    assert_eq!(*tablet.reach(&cluster, 1).await, expected(&postgres, &[IN_MY_TREE]).await);
}
