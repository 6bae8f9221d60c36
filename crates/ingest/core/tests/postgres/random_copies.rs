//! Random DDL in the middle of copies, of tables that are too large to be read at once, by a role with random grants.
//!
//! Each round makes a table, and disturbs its first copy and then a later one. The model refuses a row that is put twice,
//! and a row that is counted twice outlives the deletes that follow. `COPY_SEED` repeats a run's choices, and
//! `COPY_ROUNDS` makes it longer.

use bucketsync_testkit::{Postgres, PostgresBuilder};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Rig, setting};

/// Of the partition or table that a round starts with, which then has three ranges of pages.
const ROWS: u32 = 80_000;
const COLUMNS: &str = "id int NOT NULL, part int NOT NULL, a text, b text, pad text";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    Plain,
    Partitioned,
    Parent,
}

/// One round's table. Only it is granted, and not its partitions.
#[derive(Debug)]
struct Round {
    table: String,
    shape: Shape,
    has_key: bool,
    grant: &'static str,
    /// The last value of `part` that has been given out. They fall, so that a new partition sorts first.
    part: u32,
    /// Whether some DDL has waited for a copy's snapshot to end.
    has_awaited_a_snapshot: bool,
}

impl Round {
    fn identity(&self, relation: &str) -> String {
        let identity = if self.has_key { "ADD PRIMARY KEY (part, id)" } else { "REPLICA IDENTITY FULL" };
        format!("ALTER TABLE {relation} {identity}")
    }

    fn fill(&self, relation: &str, rows: u32) -> String {
        let part = self.part;
        format!(
            "INSERT INTO {relation} SELECT {part} * {ROWS} + n, {part}, 'a' || n, 'b' || n, repeat('x', 200)
             FROM generate_series(1, {rows}) n"
        )
    }

    fn create(&self) -> String {
        let Self { table, grant, .. } = self;
        let partitions = match self.shape {
            Shape::Partitioned => format!(
                "PARTITION BY LIST (part); CREATE TABLE {table}_rest PARTITION OF {table} DEFAULT;
                 ALTER TABLE {table}_rest REPLICA IDENTITY FULL"
            ),
            _ => String::new(),
        };
        let (identity, fill) = (self.identity(table), self.fill(table, ROWS));
        format!(
            "CREATE TABLE {table} ({COLUMNS}) {partitions}; {fill}; {identity}; GRANT {grant} ON {table} TO sync"
        )
    }

    /// Returns DDL, and what the operator has to do some time after it.
    fn migration(&mut self, random: &mut StdRng) -> (String, String) {
        self.part -= 1;
        let Self { table, grant, part, .. } = &*self;
        let new = &format!("{table}_{part}");
        let filled =
            format!("CREATE TABLE {new} ({COLUMNS}); {}; {}", self.fill(new, 3000), self.identity(new));
        let rename = |from, to| format!("ALTER TABLE {table} RENAME {from} TO {to};");
        let swap = rename("a", "c") + &rename("b", "a") + &rename("c", "b");
        let attach = format!("{filled}; ALTER TABLE {table} ATTACH PARTITION {new} FOR VALUES IN ({part})");
        let heap = if self.shape == Shape::Partitioned { format!("{table}_rest") } else { table.clone() };
        let mut all = vec![
            format!("CREATE INDEX {new} ON {heap} (b DESC); CLUSTER {heap} USING {new}"),
            format!("DELETE FROM {table} WHERE id % 11 = {part} % 11; VACUUM FULL {table}"),
            format!("{swap} SELECT pg_sleep(0.02); {swap}"),
            format!("CREATE INDEX CONCURRENTLY ON {heap} (id)"),
        ];
        match self.shape {
            Shape::Plain => all.push(format!(
                "BEGIN; CREATE TABLE {new} ({COLUMNS}); INSERT INTO {new} SELECT * FROM {table} ORDER BY b; {};
                 GRANT {grant} ON {new} TO sync; DROP TABLE {table}; ALTER TABLE {new} RENAME TO {table}; COMMIT",
                self.identity(new)
            )),
            Shape::Partitioned if random.random_ratio(2, 3) => {
                all = vec![format!("{attach}; SELECT pg_sleep(0.02); ALTER TABLE {table} DETACH PARTITION {new}"), attach]
            }
            Shape::Parent if random.random() => {
                let grant = if *grant == "SELECT" { String::new() } else { format!("GRANT {grant} ON {new} TO sync") };
                return (format!("{filled}; ALTER TABLE {new} INHERIT {table}"), grant);
            }
            _ => {}
        }
        (all.choose(random).unwrap().clone(), String::new())
    }
}

/// Deploys a new definition of the round's table, and runs DDL once some of its rows have been read.
async fn disturb_a_copy(rig: &Rig, round: &mut Round, random: &mut StdRng, name: &str) {
    let query = format!("SELECT id, a, b FROM {} WHERE id > -{}", round.table, round.part);
    let copied = || rig.handle().status().counters.rows_copied;
    let (before, ops) = (copied(), rig.ops());
    // A log that stalls leaves the readers in the middle of their queries, and one that does not lets them race the probe.
    let stalls = random.random();
    if stalls {
        rig.stall_when(move |model| model.ops > ops);
    }
    let version =
        rig.begin_deploy(&format!("bucket_definitions:\n  {name}:\n    data: ['{query}']")).await.version;
    rig.until("the copy to begin", async || (rig.disks.is_stalled() || copied() > before).then_some(()))
        .await;
    let mut remedies = String::new();
    for _ in 0..random.random_range(1..3) {
        let (ddl, remedy) = round.migration(random);
        println!("  {ddl} -- the log stalls: {stalls}");
        // The copy of a table with no key gives way to such DDL only once. The next has to wait for the copy, which needs the log.
        if ddl.contains("CONCURRENTLY")
            && std::mem::replace(&mut round.has_awaited_a_snapshot, true)
            && !round.has_key
        {
            rig.unstall();
        }
        rig.sql(&ddl);
        remedies += &format!("{remedy};");
    }
    rig.unstall();
    if remedies.contains("GRANT") {
        let is_denied = |why: &String| why.contains("permission denied");
        let has_failed =
            |it: &bucketsync_ingest::Status| it.deploy.iter().flat_map(|it| &it.error).any(is_denied);
        let is_reported =
            |it: &bucketsync_ingest::Status| it.problems.iter().any(|it| is_denied(&it.message));
        rig.status_until("the child's lack of a grant", |it| has_failed(it) || is_reported(it)).await;
        rig.sql(&remedies);
    }
    rig.active(version).await;
    rig.sql(&format!("DELETE FROM {} WHERE id % 3 = {}", round.table, random.random_range(0..3)));
    let expected =
        format!("SELECT '[]'::jsonb, jsonb_build_object('id', id, 'a', a, 'b', b) FROM {}", round.table);
    rig.assert_serves(name, &expected).await;
}

async fn copy_at_random(postgres: PostgresBuilder) {
    let seed = setting("COPY_SEED").unwrap_or_else(rand::random);
    println!("COPY_SEED={seed}");
    let random = &mut StdRng::seed_from_u64(seed);
    let setup = "CREATE USER sync REPLICATION; CREATE PUBLICATION powersync FOR ALL TABLES WITH (publish_via_partition_root)";
    let mut rig = Rig::on(postgres.start().unwrap(), setup);
    rig.source.connection.user = "sync".into();
    rig.options.in_flight_bytes = 1 << 20;
    rig.change_leader().await;
    let shapes = [Shape::Partitioned, Shape::Plain, Shape::Parent].into_iter().cycle();
    for (number, shape) in (0..setting("COPY_ROUNDS").unwrap_or(3)).zip(shapes) {
        let grant = ["SELECT", "SELECT (id, part, a, b, pad, ctid)"].choose(random).unwrap();
        let mut round = Round {
            table: format!("t{number}"),
            shape,
            has_key: random.random_ratio(3, 4),
            grant,
            part: 9,
            has_awaited_a_snapshot: false,
        };
        println!("{round:?}");
        rig.sql(&round.create());
        for copy in ["first", "later"] {
            disturb_a_copy(&rig, &mut round, random, &format!("{copy}{number}")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disturbed_copy_ends_with_the_sources_rows() {
    copy_at_random(Postgres::builder()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Postgres 14"]
async fn every_disturbed_copy_ends_with_the_rows_of_postgres_14() {
    copy_at_random(Postgres::builder().version(14)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Postgres 18"]
async fn every_disturbed_copy_ends_with_the_rows_of_postgres_18() {
    copy_at_random(Postgres::builder().version(18)).await;
}
