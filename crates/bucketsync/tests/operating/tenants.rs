//! Tenants move between shards, while tablets judge every checkpoint.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use bucketsync_testkit::{Cluster, Node, Postgres, Proxy, wait_for};
use rand::prelude::*;

use crate::cold_starts::{back_up, restore};
use crate::deploys::saved;
use crate::sharding::{await_report, connection, replace_leader, restart_with, start};
use crate::support::{BINARY, Device, assert_has, failure, json, refused};
use crate::write_checkpoints::try_choose;

/// Jobs are in one bucket for each tenant, and notes in one for each job. A note is there for a time, so it is placed.
const STREAMS: &str = r#"
config: {edition: 3}
with:
  mine: SELECT org FROM "directory.public".members WHERE user_id = auth.user_id()
streams:
  all:
    auto_subscribe: true
    queries:
      - SELECT * FROM "directory.public".orgs WHERE id IN mine
      - SELECT * FROM jobs WHERE org IN mine
      - SELECT org || '.' || id AS id, title FROM notes WHERE until > now() AND job IN (SELECT job FROM shares WHERE org IN mine)
sources:
  same_shard: true
"#;
const TENANTS: &str = r#"
  tenants:
    column: org
    homes: SELECT id, shard FROM "directory.public".orgs
    of_user: SELECT org FROM "directory.public".members WHERE user_id = auth.user_id()
"#;
const TABLES: [&str; 3] = ["jobs", "notes", "shares"];
const JOBS: u32 = 300;

/// Tenant `n` has the user `un`, and begins on shard `n`. A *version* is the title of its first and last job, and of its first note.
struct Fleet {
    directory: Postgres,
    shards: Vec<Postgres>,
    homes: Vec<usize>,
    versions: Vec<u32>,
}

impl Fleet {
    fn new(shards: usize) -> Self {
        let database = |tables: &str| {
            let postgres = Postgres::start().unwrap();
            postgres.sql(&format!("{tables}; CREATE PUBLICATION powersync FOR ALL TABLES")).unwrap();
            postgres
        };
        let directory = database(
            "CREATE TABLE orgs (id int PRIMARY KEY, shard text, title text);
             CREATE TABLE members (user_id text, org int, PRIMARY KEY (user_id, org))",
        );
        let tables = "CREATE TABLE jobs (id int PRIMARY KEY, org int NOT NULL, title text);
            CREATE TABLE notes (org int, id int, job int, title text, until timestamptz, PRIMARY KEY (org, id));
            CREATE TABLE shares (org int, job int, PRIMARY KEY (org, job))";
        let shards = Vec::from_iter((0..shards).map(|_| database(tables)));
        let mut fleet = Self { directory, shards, homes: Vec::new(), versions: Vec::new() };
        (0..fleet.shards.len()).for_each(|shard| fleet.sign_up(shard));
        fleet
    }

    fn sign_up(&mut self, shard: usize) {
        let org = self.homes.len();
        let rows = format!(
            "BEGIN; INSERT INTO jobs SELECT {org} * 10000 + n, {org}, '0' FROM generate_series(1, {JOBS}) n;
             INSERT INTO notes SELECT {org}, n, n % 3, '0', '2200-01-01Z' FROM generate_series(1, 20) n;
             INSERT INTO shares VALUES ({org}, 0), ({org}, 1); COMMIT"
        );
        self.shards[shard].sql(&rows).unwrap();
        let entry = format!(
            "BEGIN; INSERT INTO members VALUES ('u{org}', {org}); INSERT INTO orgs VALUES ({org}, 's{shard}', '0'); COMMIT"
        );
        self.directory.sql(&entry).unwrap();
        self.homes.push(shard);
        self.versions.push(0);
    }

    async fn start(&self, voters: usize, rules: &str, proxy: Option<(usize, &Proxy)>) -> Cluster {
        let through = |nth| proxy.filter(|it| it.0 == nth).map(|it| it.1);
        let shards =
            self.shards.iter().enumerate().map(|(nth, it)| connection(&format!("s{nth}"), it, through(nth)));
        let all = [connection("directory", &self.directory, None)].into_iter().chain(shards);
        start(voters, rules, &self.directory, all.collect()).await
    }

    /// The connections of two shards, and of a further source with the tag `files`. The proxy leads to the directory.
    fn beside(&self, files: &Postgres, proxy: Option<&Proxy>) -> Vec<serde_json::Value> {
        let mut all = vec![connection("directory", &self.directory, proxy)];
        let others = [("s0", &self.shards[0]), ("s1", &self.shards[1]), ("files", files)];
        all.extend(others.map(|(id, it)| connection(id, it, None)));
        all[3]["tag"] = "files".into();
        all
    }

    /// Version `n` also replaces job `n + 1` by job `JOBS + n`.
    fn write(&mut self, org: usize) {
        self.versions[org] += 1;
        let (n, base) = (self.versions[org], org * 10000);
        let change = format!(
            "BEGIN; UPDATE jobs SET title = '{n}' WHERE id = {base} + 1; DELETE FROM jobs WHERE id = {base} + {n} + 1;
             INSERT INTO jobs VALUES ({base} + {JOBS} + {n}, {org}, '0'); UPDATE notes SET title = '{n}' WHERE org = {org} AND id = 1;
             UPDATE jobs SET title = '{n}' WHERE id = {base} + {JOBS}; COMMIT"
        );
        self.shards[self.homes[org]].sql(&change).unwrap();
    }

    fn purge(&self, org: usize, shard: usize) {
        TABLES.iter().for_each(|table| {
            _ = self.shards[shard].sql(&format!("DELETE FROM {table} WHERE org = {org}")).unwrap()
        });
    }

    fn copy(&self, org: usize, to: usize) {
        self.purge(org, to);
        for table in TABLES {
            let rows = self.shards[self.homes[org]]
                .sql(&format!("SELECT jsonb_agg(t) FROM {table} t WHERE org = {org}"));
            let rows = rows.unwrap();
            let insert = format!(
                "INSERT INTO {table} SELECT * FROM jsonb_populate_recordset(NULL::{table}, '{}')",
                rows.trim()
            );
            self.shards[to].sql(&insert).unwrap();
        }
    }

    fn point(&self, org: usize, home: &str) {
        let version = self.versions[org];
        self.directory
            .sql(&format!("UPDATE orgs SET shard = '{home}', title = '{version}' WHERE id = {org}"))
            .unwrap();
    }

    fn relocate(&mut self, org: usize, to: usize) {
        let from = self.homes[org];
        self.copy(org, to);
        self.write(org);
        self.copy(org, to);
        self.point(org, &format!("s{to}"));
        self.homes[org] = to;
        self.write(org);
        self.purge(org, from);
    }
}

fn files() -> Postgres {
    let files = Postgres::start().unwrap();
    let table = "CREATE TABLE files (id int PRIMARY KEY, title text); INSERT INTO files VALUES (1, 'old')";
    files.sql(&format!("{table}; CREATE PUBLICATION powersync FOR ALL TABLES")).unwrap();
    files
}

/// The tablet of one tenant's user.
struct Judge {
    org: usize,
    device: Device,
    version: Option<u32>,
}

impl Judge {
    fn new(cluster: &Cluster, org: usize) -> Self {
        Self { org, device: Device::with_token(cluster.token(&format!("u{org}"))), version: None }
    }

    /// Fails unless the tablet shows a state that the tenant was in, no older than before or than its row in the directory.
    fn judge(&mut self) {
        let (org, [orgs, jobs, notes]) =
            (self.org as u32, ["orgs", "jobs", "notes"].map(|it| self.device.titles(it)));
        if orgs.is_empty() && self.version.is_none() {
            return assert!(jobs.is_empty() && notes.is_empty());
        }
        let n: u32 =
            jobs.get(&(org * 10000 + 1).to_string()).expect("the tenant has no rows").parse().unwrap();
        let title = |is_written: bool| if is_written { n } else { 0 }.to_string();
        let ids = (1..=JOBS + n).filter(|id| !(2..=n + 1).contains(id));
        assert_eq!(
            jobs,
            BTreeMap::from_iter(ids.map(|id| ((org * 10000 + id).to_string(), title(id == 1 || id == JOBS))))
        );
        let shared = (1..=20).filter(|id| id % 3 < 2).map(|id| (format!("{org}.{id}"), title(id == 1)));
        assert_eq!(notes, BTreeMap::from_iter(shared));
        assert!(
            orgs[&org.to_string()].parse::<u32>().unwrap() <= n,
            "the move shows before the tenant's rows"
        );
        assert!(self.version.replace(n) <= Some(n), "the tenant has gone back to version {n}");
    }

    /// Judges each checkpoint until `is_done`.
    async fn follow(&mut self, cluster: &Cluster, is_done: impl Fn(&Self) -> bool) {
        for node in cluster.nodes().iter().cycle() {
            let mut connection = self.device.connect(&node.url()).await;
            while let Some(open) = &mut connection
                && self.device.complete(open).await.is_some()
            {
                self.judge();
                if is_done(self) {
                    return;
                }
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn reach(&mut self, cluster: &Cluster, version: u32) {
        let follow = self.follow(cluster, |it| it.version == Some(version));
        _ = tokio::time::timeout(Duration::from_secs(120), follow).await;
        assert_eq!(self.version, Some(version), "{}", cluster.log_tails());
    }

    /// Judges what comes in a second, which must not be this version.
    async fn lacks(&mut self, cluster: &Cluster, version: u32) {
        let follow = self.follow(cluster, |it| it.version == Some(version));
        assert!(tokio::time::timeout(Duration::from_secs(1), follow).await.is_err());
    }
}

async fn assert_verifies(node: &Node) {
    assert_eq!(json(node, &["verify"]).await["source"]["rows_differing"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_and_row_security_read_each_tenant_at_its_home() {
    let fleet = Fleet::new(2);
    fleet.copy(0, 1);
    let rules = [STREAMS, TENANTS].concat();
    let cluster = fleet.start(1, &rules, None).await;
    Judge::new(&cluster, 0).reach(&cluster, 0).await;

    let narrower = saved(&rules.replace("jobs WHERE", "jobs WHERE id % 10000 > 10 AND"));
    let preview = json(cluster.node(0), &["deploy", "--dry-run", narrower.path().to_str().unwrap()]).await;
    let definitions = preview["definitions"].as_array().unwrap();
    assert_eq!(
        definitions.iter().map(|it| it["rows_removed"].as_u64().unwrap()).sum::<u64>(),
        20,
        "{preview}"
    );
    assert_eq!(preview["fleet"]["rows_lost"], 10, "{preview}");

    for database in fleet.shards.iter().chain([&fleet.directory]) {
        database
            .sql("CREATE ROLE authenticated; GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated")
            .unwrap();
    }
    let validate = || {
        let args = ["validate", "--against-rls", "--user", "u0", "--user", "u1", "--config"];
        Command::new(BINARY).args(args).arg(cluster.config_path()).output().unwrap()
    };
    let hide = |ids: &str| {
        format!("DROP POLICY IF EXISTS own ON jobs; CREATE POLICY own ON jobs USING (id NOT IN ({ids}))")
    };
    fleet.shards[1].sql(&format!("ALTER TABLE jobs ENABLE ROW LEVEL SECURITY; {}", hide("5"))).unwrap();
    assert!(validate().status.success(), "{:?}", validate());
    fleet.shards[1].sql(&hide("5, 10005")).unwrap();
    assert_has(&failure(validate()), "1 of 2 users rows of s1:public.jobs that Postgres keeps from them");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_costs_only_the_rows_that_differ() {
    let mut fleet = Fleet::new(2);
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), None).await;
    let (node, mut judge) = (cluster.node(0), Judge::new(&cluster, 0));
    judge.reach(&cluster, 0).await;
    let ops = async || node.metric("bucketsync_applied_ops_total").await.unwrap();
    for (to, version) in [(1, 2), (0, 4)] {
        let before = ops().await;
        fleet.relocate(0, to);
        judge.reach(&cluster, version).await;
        // Notes alone would be 20 more.
        assert!(ops().await - before < 20.0, "the move took {} ops", ops().await - before);
    }
    fleet.copy(0, 1);
    assert_verifies(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_tablet_sees_half_of_a_move_while_shards_and_leaders_fail() {
    let mut fleet = Fleet::new(3);
    let cluster = fleet.start(3, &[STREAMS, TENANTS].concat(), None).await;
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    println!("SEED={seed}");
    let (mut random, mut judges) =
        (StdRng::seed_from_u64(seed), Vec::from_iter((0..5).map(|org| Judge::new(&cluster, org))));
    let disturb = async {
        for step in 0..40 {
            let (org, shard) = (random.random_range(..fleet.homes.len()), random.random_range(..3usize));
            match step % 10 {
                3 if fleet.homes.len() < 5 => fleet.sign_up(shard),
                5 => _ = replace_leader(&cluster).await,
                8 => {
                    fleet.shards[shard].crash().unwrap();
                    fleet.shards[shard].restart().unwrap();
                }
                _ if fleet.homes[org] == shard => fleet.write(org),
                _ => fleet.relocate(org, shard),
            }
            tokio::time::sleep(Duration::from_millis(random.random_range(..150u64))).await;
        }
    };
    tokio::select! {
        () = disturb => {}
        _ = futures::future::join_all(judges.iter_mut().map(|it| it.follow(&cluster, |_| false))) => {}
    }
    for (judge, version) in judges.iter_mut().zip(fleet.versions) {
        judge.reach(&cluster, version).await;
    }
    assert_verifies(cluster.leader().await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_cannot_end_stops_only_its_tenant_under_any_leader() {
    let mut fleet = Fleet::new(3);
    let cluster = fleet.start(3, &[STREAMS, TENANTS].concat(), None).await;
    let (mut moving, mut other) = (Judge::new(&cluster, 0), Judge::new(&cluster, 1));
    moving.reach(&cluster, 0).await;

    fleet.write(0);
    fleet.copy(0, 2);
    fleet.shards[2].crash().unwrap();
    fleet.point(0, "s9");
    fleet.purge(0, 0);
    await_report(cluster.leader().await.unwrap(), "tenant 0 wait, because `homes` gives it `s9`").await;
    fleet.point(0, "s2");
    let leader = replace_leader(&cluster).await;
    await_report(leader, "cannot be read from its new home `s2`").await;
    fleet.write(1);
    other.reach(&cluster, 1).await;
    Judge::new(&cluster, 0).lacks(&cluster, 1).await;
    assert_eq!(try_choose(&cluster, "u0", 5).await, None);
    assert_eq!(try_choose(&cluster, "u1", 5).await, Some(5));

    fleet.shards[2].restart().unwrap();
    fleet.homes[0] = 2;
    fleet.write(0);
    moving.reach(&cluster, 2).await;
    wait_for("a write checkpoint", async || try_choose(&cluster, "u0", 6).await).await.unwrap();

    // A tenant with no home has no rows.
    fleet.directory.sql("DELETE FROM orgs WHERE id = 1").unwrap();
    let mut connection = other.device.connect(&leader.url()).await.unwrap();
    while !other.device.titles("orgs").is_empty() {
        other.device.complete(&mut connection).await.unwrap();
    }
    assert_eq!([other.device.titles("jobs").len(), other.device.titles("notes").len()], [0, 0]);
}

/// The tablet's row of the directory is written many entries before the one that opens the move.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_waits_with_all_of_a_large_commit_of_the_directory() {
    let mut fleet = Fleet::new(2);
    let proxy = Proxy::start(fleet.shards[0].address()).await.unwrap();
    let rules = [&STREAMS.replace("SELECT * FROM \"directory", "SELECT id, title FROM \"directory"), TENANTS]
        .concat();
    let cluster = fleet.start(1, &rules, Some((0, &proxy))).await;
    let (node, mut judge) = (cluster.node(0), Judge::new(&cluster, 0));
    judge.reach(&cluster, 0).await;

    proxy.stall(true);
    fleet.write(0);
    fleet.copy(0, 1);
    fleet.shards[1].crash().unwrap();
    let commit = "BEGIN; UPDATE orgs SET title = '1' WHERE id = 0;
        INSERT INTO members SELECT repeat('x', 200) || n, 7 FROM generate_series(1, 20000) n;
        UPDATE orgs SET shard = 's1' WHERE id = 0; COMMIT";
    fleet.directory.sql(commit).unwrap();
    await_report(node, "cannot be read from its new home `s1`").await;
    judge.lacks(&cluster, 1).await;
    fleet.shards[1].restart().unwrap();
    judge.reach(&cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_turns_tenants_on_and_off_and_refuses_other_homes() {
    let mut fleet = Fleet::new(2);
    let cluster = fleet.start(1, STREAMS, None).await;
    let (node, mut judge, with_tenants) =
        (cluster.node(0), Judge::new(&cluster, 0), [STREAMS, TENANTS].concat());
    judge.reach(&cluster, 0).await;
    fleet.shards[1].sql("INSERT INTO jobs VALUES (9999, 0, 'left behind')").unwrap();
    node.deploy(&with_tenants).await.unwrap();
    fleet.relocate(1, 0);
    judge.reach(&cluster, 0).await;
    fleet.relocate(0, 1);
    judge.reach(&cluster, 2).await;
    assert_verifies(node).await;

    let other = with_tenants.replace("orgs\n    of_user", "orgs WHERE id < 100\n    of_user");
    let file = cluster.sync_config_path().with_file_name("other.yaml");
    std::fs::write(&file, &other).unwrap();
    assert_has(
        &refused(node, &["deploy", file.to_str().unwrap(), "--yes"]).await,
        "another `column` or `homes`",
    );
    for (rules, version) in [(STREAMS, 3), (&other, 4)] {
        node.deploy(rules).await.unwrap();
        fleet.write(0);
        judge.reach(&cluster, version).await;
    }
    fleet.relocate(0, 0);
    judge.reach(&cluster, 6).await;
    assert_verifies(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_outlasts_new_tenants_and_moves() {
    let mut fleet = Fleet::new(2);
    // These have no home. They make the shard's table slow to read.
    let filler = "INSERT INTO jobs SELECT -n, -1, repeat(md5(n::text), 6) FROM generate_series(1, 15000) n";
    fleet.shards[0].sql(filler).unwrap();
    let proxy = Proxy::start(fleet.shards[0].address()).await.unwrap();
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), Some((0, &proxy))).await;
    let mut judges = [0, 1].map(|org| Judge::new(&cluster, org));
    judges[0].reach(&cluster, 0).await;

    proxy.throttle(Some(400_000));
    let churn = async {
        for org in [0, 1].into_iter().cycle().take(60) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            fleet.sign_up(0);
            fleet.relocate(org, 1 - fleet.homes[org]);
            judges[org].reach(&cluster, fleet.versions[org]).await;
        }
    };
    tokio::select! {
        () = assert_verifies(cluster.node(0)) => assert!(fleet.homes.len() > 2, "no tenant moved meanwhile"),
        () = churn => panic!("`verify` has not ended"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_new_tenants_on_a_shard_that_is_down_delay_no_other_sign_up() {
    let mut fleet = Fleet::new(2);
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), None).await;
    let node = cluster.node(0);
    Judge::new(&cluster, 0).reach(&cluster, 0).await;

    fleet.sign_up(1);
    Judge::new(&cluster, 2).reach(&cluster, 0).await;
    fleet.shards[1].crash().unwrap();
    let sign_ups = (100..3100).map(|org| format!("INSERT INTO orgs VALUES ({org}, 's1', '0');\n"));
    fleet.directory.sql(&format!("SET synchronous_commit = off;\n{}", String::from_iter(sign_ups))).unwrap();
    fleet.sign_up(0);
    let mut newcomer = Judge::new(&cluster, 3);
    newcomer.reach(&cluster, 0).await;

    // Each entry lists every set that is open.
    let written = async || {
        let counters = node.status().await.unwrap()["source"]["counters"].clone();
        ["entry_bytes", "entries"].map(|it| counters[it].as_u64().unwrap())
    };
    let before = written().await;
    for version in 1..=5 {
        fleet.write(3);
        newcomer.reach(&cluster, version).await;
    }
    let after = written().await;
    let each = (after[0] - before[0]) / (after[1] - before[1]);
    assert!(each < 20_000, "an entry takes {each} bytes");

    fleet.shards[1].restart().unwrap();
    fleet.write(2);
    Judge::new(&cluster, 2).reach(&cluster, 1).await;
    assert_verifies(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_cannot_move_stops_no_source_that_the_shards_grant() {
    let (fleet, files) = (Fleet::new(2), files());
    let query = r#"      - SELECT * FROM "files.public".files WHERE id IN (SELECT job FROM shares WHERE org IN mine)"#;
    let rules = [&STREAMS.replace("sources:", &format!("{query}\nsources:")), TENANTS].concat();
    let cluster = start(1, &rules, &fleet.directory, fleet.beside(&files, None)).await;
    let mut other = Judge::new(&cluster, 1);
    other.reach(&cluster, 0).await;

    fleet.directory.sql("INSERT INTO orgs VALUES (7, 's9', '0')").unwrap();
    files.sql("UPDATE files SET title = 'new'").unwrap();
    let has_file = |judge: &Judge| judge.device.titles("files").get("1").is_some_and(|it| it == "new");
    tokio::time::timeout(Duration::from_secs(60), other.follow(&cluster, has_file)).await.unwrap();
    wait_for("a write checkpoint", async || try_choose(&cluster, "u1", 5).await).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_the_shards_grant_waits_for_the_deletion_of_its_tenants_home() {
    let (fleet, files) = (Fleet::new(2), files());
    fleet.shards[1].sql("ALTER TABLE shares ADD user_id text DEFAULT 'u1'").unwrap();
    fleet.shards[0].sql("ALTER TABLE shares ADD user_id text DEFAULT 'u0'").unwrap();
    let streams = r#"
config: {edition: 3}
streams:
  files:
    auto_subscribe: true
    query: SELECT * FROM "files.public".files WHERE id IN (SELECT job FROM shares WHERE user_id = auth.user_id())
sources:"#;
    let proxy = Proxy::start(fleet.directory.address()).await.unwrap();
    let cluster =
        start(1, &[streams, TENANTS].concat(), &fleet.directory, fleet.beside(&files, Some(&proxy))).await;
    let (node, mut device) = (cluster.node(0), Device::with_token(cluster.token("u1")));
    let mut connection = device.connect(&node.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();

    proxy.stall(true);
    fleet.directory.sql("DELETE FROM orgs WHERE id = 1").unwrap();
    files.sql("UPDATE files SET title = 'too late'").unwrap();
    let read = async {
        while let Some(title) = device.titles("files").get("1") {
            assert_eq!(title, "old");
            device.complete(&mut connection).await.unwrap();
        }
    };
    let catch_up = async {
        await_report(node, "source `files` waits for `directory`").await;
        proxy.stall(false);
    };
    tokio::join!(read, catch_up);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_member_gets_no_row_of_a_tenant_whose_new_home_may_have_revoked_it() {
    let mut fleet = Fleet::new(2);
    let rules = [&STREAMS.replace("SELECT * FROM \"directory", "SELECT id, title FROM \"directory"), TENANTS]
        .concat();
    let cluster = fleet.start(1, &rules, None).await;
    Judge::new(&cluster, 0).reach(&cluster, 0).await;

    fleet.directory.sql("UPDATE orgs SET shard = 'S1' WHERE id = 0").unwrap();
    fleet.directory.sql("INSERT INTO members VALUES ('guest', 0)").unwrap();
    fleet.write(1);
    Judge::new(&cluster, 1).reach(&cluster, 1).await;
    let mut guest = Judge { device: Device::with_token(cluster.token("guest")), ..Judge::new(&cluster, 0) };
    guest.lacks(&cluster, 0).await;
    fleet.point(0, "s0");
    guest.reach(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_on_a_shard_that_awaits_a_deploy_is_hidden_until_that_is_active() {
    let mut fleet = Fleet::new(2);
    fleet.relocate(1, 0);
    let connections =
        vec![connection("directory", &fleet.directory, None), connection("s0", &fleet.shards[0], None)];
    let rules = [STREAMS, TENANTS].concat();
    // It does not say which shards' rows match, so it fits only one.
    let for_one_shard = rules
        .replace("  same_shard: true\n", "")
        .replace("job IN (SELECT job FROM", "org IN mine AND job IN (SELECT job FROM");
    let cluster = start(1, &for_one_shard, &fleet.directory, connections).await;
    let (node, mut judge) = (cluster.node(0), Judge::new(&cluster, 0));
    judge.reach(&cluster, 0).await;
    let filler = "INSERT INTO notes SELECT 1, n, 5, '0', '2200-01-01Z' FROM generate_series(100, 30000) n";
    fleet.shards[0].sql(filler).unwrap();
    restart_with(&cluster, |all| all.push(connection("s1", &fleet.shards[1], None))).await;
    await_report(node, "source `s1`: its rows are not synced").await;

    fleet.relocate(0, 1);
    await_report(node, "`homes` gives it `s1`").await;
    let edited = rules.replace("until > now()", "until > now() AND id > 0");
    tokio::join!(node.deploy(&edited), judge.reach(&cluster, 2)).0.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_removal_of_a_shard_waits_for_the_moves_that_drained_it() {
    let mut fleet = Fleet::new(2);
    let proxy = Proxy::start(fleet.directory.address()).await.unwrap();
    let mut all = vec![connection("directory", &fleet.directory, Some(&proxy))];
    all.extend(["s0", "s1"].iter().zip(&fleet.shards).map(|(id, it)| connection(id, it, None)));
    let cluster = start(1, &[STREAMS, TENANTS].concat(), &fleet.directory, all).await;
    let (node, mut judge) = (cluster.node(0), Judge::new(&cluster, 1));
    judge.reach(&cluster, 0).await;

    proxy.stall(true);
    fleet.relocate(1, 0);
    let catch_up = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        proxy.stall(false);
    };
    tokio::join!(node.admin(&["sources", "remove", "s1", "--yes"]), judge.reach(&cluster, 2), catch_up)
        .0
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_checkpoint_waits_for_every_shard_unless_of_user_gives_all_that_a_user_syncs() {
    let mut fleet = Fleet::new(2);
    let table = "CREATE TABLE guests (user_id text, org int, PRIMARY KEY (user_id, org)); INSERT INTO guests VALUES ('u0', 1)";
    fleet.directory.sql(table).unwrap();
    let guests = r#"SELECT org FROM "directory.public".guests WHERE user_id = auth.user_id()"#;
    let streams =
        STREAMS.replace("sources:", &format!("      - SELECT * FROM jobs WHERE org IN ({guests})\nsources:"));
    let cluster = fleet.start(1, &[&streams, TENANTS].concat(), None).await;
    wait_for("a write checkpoint", async || try_choose(&cluster, "u0", 5).await).await.unwrap();
    fleet.shards[1].crash().unwrap();
    assert_eq!(try_choose(&cluster, "u0", 6).await, None);
    await_report(cluster.node(0), "tenants that `of_user` does not").await;

    fleet.shards[1].restart().unwrap();
    let both =
        TENANTS.replace("of_user: ", r#"of_user: SELECT id FROM "directory.public".orgs WHERE id IN ("#);
    cluster.node(0).deploy(&format!("{streams}{}) OR id IN ({guests})", both.trim_end())).await.unwrap();
    fleet.shards[0].crash().unwrap();
    wait_for("a write checkpoint", async || try_choose(&cluster, "u1", 5).await).await.unwrap();
    assert_eq!(try_choose(&cluster, "u0", 7).await, None);
}

/// Adds tenants far more often than a distant shard can end their moves.
async fn keep_signing_up(directory: &Postgres, proxy: &Proxy) -> tokio::task::JoinHandle<()> {
    proxy.distance(Duration::from_millis(200));
    let script = "DO $$ BEGIN FOR n IN 100..20000 LOOP
        INSERT INTO orgs VALUES (n, 's1', '0'); COMMIT; PERFORM pg_sleep(0.02); END LOOP; END $$";
    let client = directory.client().await.unwrap();
    tokio::spawn(async move { _ = client.batch_execute(script).await })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_node_serves_while_moves_overlap() {
    let mut fleet = Fleet::new(2);
    let proxy = Proxy::start(fleet.shards[1].address()).await.unwrap();
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), Some((1, &proxy))).await;
    let (node, mut judge) = (cluster.node(0), Judge::new(&cluster, 0));
    judge.reach(&cluster, 0).await;
    let disk = back_up(node).await;
    node.start().unwrap();
    fleet.relocate(0, 1);
    judge.reach(&cluster, 2).await;

    restore(node, &disk).await;
    let _signups = keep_signing_up(&fleet.directory, &proxy).await;
    node.start().unwrap();
    fleet.write(0);
    judge.reach(&cluster, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_ends_while_moves_overlap() {
    let mut fleet = Fleet::new(2);
    let (proxy, rules) =
        (Proxy::start(fleet.shards[1].address()).await.unwrap(), [STREAMS, TENANTS].concat());
    let cluster = fleet.start(1, &rules, Some((1, &proxy))).await;
    Judge::new(&cluster, 0).reach(&cluster, 0).await;

    let _signups = keep_signing_up(&fleet.directory, &proxy).await;
    let edited = rules.replace("jobs WHERE", "jobs WHERE id > 0 AND");
    let deployed = tokio::time::timeout(Duration::from_secs(120), cluster.node(0).deploy(&edited)).await;
    deployed.expect("the deploy waits").unwrap();
    fleet.relocate(0, 1);
    Judge::new(&cluster, 0).reach(&cluster, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_starts_on_empty_disks_while_moves_overlap() {
    let fleet = Fleet::new(2);
    let proxy = Proxy::start(fleet.shards[1].address()).await.unwrap();
    let _signups = keep_signing_up(&fleet.directory, &proxy).await;
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), Some((1, &proxy))).await;
    Judge::new(&cluster, 1).reach(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_and_erase_end_while_moves_overlap() {
    let mut fleet = Fleet::new(2);
    let proxy = Proxy::start(fleet.shards[1].address()).await.unwrap();
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), Some((1, &proxy))).await;
    let node = cluster.node(0);
    let _signups = keep_signing_up(&fleet.directory, &proxy).await;
    let is_moving =
        async || node.status().await.ok().filter(|it| it["source"]["leftovers"] == "a tenant is moving");
    wait_for("a move", is_moving).await.unwrap();
    // A tenant with rows on both shards is on its way at every moment.
    fleet.copy(0, 1);
    let (client, limit) = (fleet.directory.client().await.unwrap(), Duration::from_secs(120));
    let wander = "DO $$ BEGIN WHILE EXISTS (SELECT FROM orgs WHERE id = 1 AND title = '0') LOOP
        UPDATE orgs SET shard = translate(shard, '01', '10') WHERE id = 0; COMMIT; PERFORM pg_sleep(1.5); END LOOP; END $$";
    let verify = async {
        for _ in 0..2 {
            tokio::time::timeout(limit, assert_verifies(node)).await.expect("`verify` waits");
        }
        fleet.write(1);
        fleet.point(1, "s1");
    };
    tokio::join!(client.batch_execute(wander), verify).0.unwrap();
    tokio::time::timeout(limit, node.admin(&["erase"])).await.expect("`erase` waits").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_checkpoint_beyond_of_user_comes_with_the_rows_of_a_tenant_that_has_just_got_a_home() {
    let fleet = Fleet::new(1);
    let proxy = Proxy::start(fleet.shards[0].address()).await.unwrap();
    let streams = r#"
config: {edition: 3}
streams:
  own: {auto_subscribe: true, query: SELECT * FROM jobs WHERE title = auth.user_id()}
  theirs: {auto_subscribe: true, query: SELECT * FROM notes WHERE org = CAST(auth.user_id() AS integer)}
sources:"#;
    let cluster = fleet.start(1, &[streams, TENANTS].concat(), Some((0, &proxy))).await;
    let (node, mut device) = (cluster.node(0), Device::with_token(cluster.token("1")));
    fleet.shards[0].sql("INSERT INTO jobs VALUES (70001, 7, '1'); INSERT INTO notes VALUES (8, 1)").unwrap();
    wait_for("the rows to be passed over", async || try_choose(&cluster, "1", 5).await).await.unwrap();

    proxy.distance(Duration::from_millis(300));
    fleet.directory.sql("INSERT INTO orgs VALUES (7, 's0', '0')").unwrap();
    wait_for("a write checkpoint", async || try_choose(&cluster, "1", 6).await).await.unwrap();
    let mut connection = device.connect(&node.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    assert!(device.titles("jobs").contains_key("70001"));

    fleet.directory.sql("INSERT INTO orgs VALUES (8, 'S0', '0')").unwrap();
    await_report(node, "`homes` gives it `S0`").await;
    assert_eq!(try_choose(&cluster, "1", 7).await, None, "tenant 8 may have a job of this user's");
    let mut homeless = Device::with_token(cluster.token("8"));
    let served = async {
        let mut connection = homeless.connect(&node.url()).await?;
        homeless.complete(&mut connection).await
    };
    assert!(
        tokio::time::timeout(Duration::from_secs(1), served).await.is_err(),
        "tenant 8 is shown as empty"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the other tenant waits")]
async fn known_issue_a_misspelt_home_holds_the_other_tenants_of_its_commit() {
    let fleet = Fleet::new(1);
    let cluster = fleet.start(1, &[STREAMS, TENANTS].concat(), None).await;
    let (node, mut device) = (cluster.node(0), Device::with_token(cluster.token("u7")));
    fleet.shards[0].sql("INSERT INTO jobs VALUES (70001, 7, '0')").unwrap();
    fleet.directory.sql("INSERT INTO members VALUES ('u7', 7)").unwrap();
    fleet.directory.sql("INSERT INTO orgs VALUES (7, 's0', '0'), (8, 'S0', '0')").unwrap();
    await_report(node, "`homes` gives it `S0`").await;
    let served = async {
        let mut connection = device.connect(&node.url()).await.unwrap();
        while !device.titles("jobs").contains_key("70001") {
            device.complete(&mut connection).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(10), served).await.expect("known issue: the other tenant waits");
}
