//! What migrations cost tablets, the application and the node. docs/performance.md has the method and the figures.
//!
//! `cargo bench -p bucketsync --bench migrations -- waits [ROWS [WORDS]]`, or `-- tables`.

mod support;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bucketsync_testkit::{Cluster, Postgres};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::support::{BINARY, Seen, cpu_seconds, follow, keep_time, rows_copied, settle};

/// The reader has crew 0, whose rows the writer leaves alone. A user with no `crew` claim reads only the clock.
const CONFIG: &str = "
config: {edition: 3}
streams:
  clock: {auto_subscribe: true, query: SELECT * FROM clock}
  jobs: {auto_subscribe: true, query: SELECT * FROM jobs WHERE crew = auth.parameter('crew')}
";
const CREWS: u64 = 20_000;
const MIGRATIONS: &[&str] = &[
    "SELECT 'no migration'",
    "CREATE TABLE jobs_2 PARTITION OF jobs FOR VALUES IN (2)",
    "DROP TABLE jobs_2",
    "CREATE TABLE jobs_3 (LIKE jobs); ALTER TABLE jobs ATTACH PARTITION jobs_3 FOR VALUES IN (3)",
    "ALTER TABLE jobs ADD colour text",
    "ALTER PUBLICATION powersync SET (publish = 'insert, update, delete, truncate')",
    "ALTER TABLE jobs ADD size int NOT NULL DEFAULT 7",
    "ALTER TABLE jobs DROP colour",
    "ALTER TABLE jobs ALTER size TYPE int8 USING size + 1",
    "ALTER TABLE jobs REPLICA IDENTITY FULL; ALTER TABLE jobs_1 REPLICA IDENTITY FULL; \
     ALTER TABLE jobs_3 REPLICA IDENTITY FULL; ALTER TABLE jobs DROP CONSTRAINT jobs_pkey",
];
/// Run while each migration's copy, if it has one, is under way.
const SECOND_MIGRATION: &str = "BEGIN; LOCK jobs; COMMIT";

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["waits"] => waits(10_000_000, "").await,
        ["waits", rows] => waits(rows.parse()?, "").await,
        ["waits", rows, words] => waits(rows.parse()?, words).await,
        ["tables"] => tables().await,
        _ => bail!("give `waits [ROWS [WORDS]]` or `tables`"),
    }
}

/// Runs only the migrations that contain `words`.
async fn waits(rows: u64, words: &str) -> Result<()> {
    // DDL waits a second before it cancels an autovacuum, and the writer would queue behind it.
    let postgres =
        Postgres::builder().setting("max_wal_size", "128MB").setting("autovacuum", "off").start()?;
    let admin = postgres.client().await?;
    let schema = format!(
        "CREATE TABLE clock (id int PRIMARY KEY, micros int8); INSERT INTO clock VALUES (1, 0);
         CREATE TABLE unsynced (id int);
         CREATE TABLE jobs (id int, month int, crew int, body text, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
         CREATE TABLE jobs_1 PARTITION OF jobs FOR VALUES IN (1);
         INSERT INTO jobs SELECT n, 1, n % {CREWS}, left(md5(n::text), 8) FROM generate_series(1, {rows}) n; ANALYZE jobs;
         CREATE INDEX ON jobs (id);
         CREATE PUBLICATION powersync FOR TABLE clock, jobs WITH (publish_via_partition_root)"
    );
    admin.batch_execute(&schema).await?;
    let cluster = start(&postgres, CONFIG).await?;
    let node = cluster.node(0);
    let open = postgres.client().await?;
    open.batch_execute("BEGIN; INSERT INTO unsynced VALUES (1)").await?;

    let (epoch, mut tasks) = (Instant::now(), JoinSet::new());
    let [writer, bystander, reader] = [(); 3].map(|()| Arc::new(Seen::default()));
    let mut claims = bucketsync_testkit::TokenSigner::claims("reader", Duration::from_secs(7200));
    tasks.spawn(follow(node.url(), cluster.signer().sign(&claims), epoch, bystander.clone()));
    claims["crew"] = 0.into();
    tasks.spawn(follow(node.url(), cluster.signer().sign(&claims), epoch, reader.clone()));
    let (client, seen) = (postgres.client().await?, writer.clone());
    tasks.spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_millis(10));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        for tick in 0u64.. {
            ticks.tick().await;
            let (began, first) =
                (Instant::now(), tick * 7919 % (rows / CREWS).max(1) * CREWS + 1 + tick % 900 * 20);
            let sql = format!(
                "UPDATE jobs SET body = left(md5(body), 8) WHERE id BETWEEN {first} AND {first} + 19"
            );
            client.batch_execute(&sql).await?;
            seen.note(began.elapsed());
        }
        Ok(())
    });

    // Apart from the writer, which waits while a migration has its table locked.
    tasks.spawn(keep_time(postgres.client().await?, epoch));

    println!(
        "| Migration | Other tablets wait | Its readers wait | Ops sent to a reader | Rows copied | Longest statement | Over in |"
    );
    for migration in MIGRATIONS.iter().filter(|it| it.contains(words)) {
        settle(node).await?;
        let copied = rows_copied(node).await?;
        _ = (
            writer.take_seconds(),
            bystander.take_seconds(),
            reader.take_seconds(),
            reader.rows.swap(0, Relaxed),
        );
        let start = Instant::now();
        for sql in [migration, SECOND_MIGRATION] {
            let began = Instant::now();
            admin.batch_execute(sql).await?;
            writer.note(began.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
        let end = settle(node).await?;
        println!(
            "| `{migration}` | {:.2} s | {:.2} s | {} | {} | {:.2} s | {:.0} s |",
            bystander.take_seconds(),
            reader.take_seconds(),
            reader.rows.load(Relaxed),
            rows_copied(node).await? - copied,
            writer.take_seconds(),
            (end - start).as_secs_f64(),
        );
        if let Some(ended) = tasks.try_join_next() {
            return ended?;
        }
    }
    Ok(())
}

async fn tables() -> Result<()> {
    println!("| Config | Tables | CPU to start | CPU to follow a new column in each |");
    for has_wildcard in [true, false] {
        for count in [200, 2000] {
            let postgres = Postgres::start()?;
            let admin = postgres.client().await?;
            let columns: String = (0..10).map(|nth| format!(", c{nth} text")).collect();
            for nth in 0..count {
                let rows = format!("INSERT INTO t{nth} SELECT generate_series({nth} * 10, {nth} * 10 + 9)");
                admin
                    .batch_execute(&format!("CREATE TABLE t{nth} (id int PRIMARY KEY{columns}); {rows}"))
                    .await?;
            }
            admin.batch_execute("CREATE PUBLICATION powersync FOR ALL TABLES; ANALYZE").await?;
            let names = if has_wildcard {
                vec!["t%".into()]
            } else {
                (0..count).map(|it| format!("t{it}")).collect()
            };
            let stream = |(nth, name)| format!("  s{nth}: {{query: 'SELECT * FROM \"{name}\"'}}\n");
            let streams: String = names.iter().enumerate().map(stream).collect();
            let cluster = start(&postgres, &format!("config: {{edition: 3}}\nstreams:\n{streams}")).await?;
            let node = cluster.node(0);
            let started = cpu_seconds(node)?;
            for nth in 0..count {
                admin
                    .batch_execute(&format!("ALTER TABLE t{nth} ADD n int; UPDATE t{nth} SET n = 1"))
                    .await?;
            }
            settle(node).await?;
            let config = if has_wildcard { "One wildcard" } else { "A stream for each table" };
            println!("| {config} | {count} | {started:.2} s | {:.2} s |", cpu_seconds(node)? - started);
        }
    }
    Ok(())
}

async fn start(postgres: &Postgres, config: &str) -> Result<Cluster> {
    let cluster = Cluster::builder(BINARY, postgres, config).voters(1).build()?;
    cluster.node(0).start()?;
    while !cluster.node(0).is_ready().await {
        anyhow::ensure!(cluster.node(0).is_up(), "the node has stopped: {}", cluster.log_tails());
        sleep(Duration::from_millis(100)).await;
    }
    Ok(cluster)
}
