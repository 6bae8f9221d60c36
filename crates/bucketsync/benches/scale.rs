//! What copies and large commits cost, against the size of a table. docs/performance.md has the figures. Linux only.
//!
//! `cargo bench -p bucketsync --bench scale -- copies ROWS CORES`, or with `commit` or `midnight` for `copies`.
//! `BUCKETSYNC_BIN` names another build to measure.

mod support;

use std::collections::HashMap;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bucketsync_testkit::{Cluster, Node, Postgres};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::support::{BINARY, Seen, cpu_seconds, follow, keep_time, rows_copied, settle};

const CONFIG: &str = "
config: {edition: 3}
streams:
  clock: {auto_subscribe: true, query: SELECT * FROM clock}
  jobs: {auto_subscribe: true, query: SELECT * FROM jobs WHERE crew = auth.parameter('crew')}
";
const NEW_STREAM: &str =
    "  counts: {query: \"SELECT id, n FROM jobs AS counts WHERE crew = auth.parameter('other')\"}";
const WRITERS: u64 = 5;

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["copies", rows, cores] => copies(rows.parse()?, cores.parse()?).await,
        ["commit", rows, cores] => commit(rows.parse()?, cores.parse()?).await,
        ["midnight", rows, cores] => midnight(rows.parse()?, cores.parse()?).await,
        _ => bail!("give `copies`, `commit` or `midnight`, and then ROWS CORES"),
    }
}

/// Rows of about 300 bytes. Crews are of very uneven size, and have 20 rows on average.
fn insert(first: u64, last: u64, rows: u64) -> String {
    format!(
        "INSERT INTO jobs SELECT md5(n::text)::uuid, md5(floor({rows} / 20 * random() ^ 3)::text)::uuid, n,
                                 md5(n || 'a') || repeat(' to be inspected', 9) || md5(n || 'b')
         FROM generate_series({first}, {last}) n"
    )
}

async fn source(rows: u64) -> Result<Postgres> {
    let postgres = Postgres::builder().setting("shared_buffers", "8GB").setting("max_wal_size", "8GB");
    let postgres = postgres.setting("autovacuum", "off").setting("full_page_writes", "off").start()?;
    postgres.sql(
        "CREATE TABLE clock (id int PRIMARY KEY, micros int8); INSERT INTO clock VALUES (1, 0);
         CREATE TABLE jobs (id uuid, crew uuid, n int8, body text)",
    )?;
    let load = async |part: u64| {
        anyhow::Ok(
            postgres
                .client()
                .await?
                .batch_execute(&insert(rows * part / 16 + 1, rows * (part + 1) / 16, rows))
                .await?,
        )
    };
    futures::future::try_join_all((0..16).map(load)).await?;
    let client = postgres.client().await?;
    let index = "SET maintenance_work_mem = '2GB'; SET max_parallel_maintenance_workers = 8; ALTER TABLE jobs ADD PRIMARY KEY (id)";
    for sql in [index, "ANALYZE", "CREATE PUBLICATION powersync FOR TABLE clock, jobs"] {
        client.batch_execute(sql).await?;
    }
    Ok(postgres)
}

/// The node runs on the first `cores` cores.
fn launch(postgres: &Postgres, config: &str, cores: u32, directory: &Path) -> Result<Cluster> {
    let (binary, script) = (std::env::var("BUCKETSYNC_BIN").unwrap_or(BINARY.into()), directory.join("node"));
    std::fs::write(&script, format!("#!/bin/sh\nexec taskset -c 0-{} '{binary}' \"$@\"\n", cores - 1))?;
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755))?;
    let cluster = Cluster::builder(script, postgres, config).voters(1).build()?;
    cluster.node(0).start()?;
    Ok(cluster)
}

/// A tablet that reads only the clock.
async fn bystander(
    postgres: &Postgres,
    cluster: &Cluster,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<Arc<Seen>> {
    let (epoch, seen) = (Instant::now(), Arc::new(Seen::default()));
    tasks.spawn(keep_time(postgres.client().await?, epoch));
    tasks.spawn(follow(cluster.node(0).url(), cluster.token("bystander"), epoch, seen.clone()));
    sleep(Duration::from_secs(2)).await;
    seen.take_seconds();
    Ok(seen)
}

async fn time_commit(postgres: &Postgres, node: &Node, seen: &Seen, what: &str, sql: &str) -> Result<()> {
    let (client, cpu) = (postgres.client().await?, cpu_seconds(node)?);
    client.batch_execute(sql).await?;
    let end: i64 = client.query_one("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8", &[]).await?.get(0);
    while node.status().await?["source"]["committed_lsn"].as_i64() < Some(end) {
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(2)).await;
    println!("{what}: others wait {:.2} s; CPU {:.1} s", seen.take_seconds(), cpu_seconds(node)? - cpu);
    Ok(())
}

/// Rows in a time window are deleted, and then the same rows leave it together.
async fn midnight(rows: u64, cores: u32) -> Result<()> {
    let (postgres, directory, mut tasks) = (source(0).await?, tempfile::tempdir()?, JoinSet::new());
    postgres.sql("ALTER TABLE jobs ADD at timestamptz DEFAULT now()")?;
    let config = CONFIG.replace("WHERE", "WHERE at > now() - interval '1 day' AND");
    let cluster = launch(&postgres, &config, cores, directory.path())?;
    cluster.wait_ready().await?;
    let node = cluster.node(0);
    let (seen, began) = (bystander(&postgres, &cluster, &mut tasks).await?, Instant::now());
    time_commit(&postgres, node, &seen, "insert", &insert(1, rows, rows)).await?;
    let lead = began.elapsed().as_secs() * 3 + 3;
    time_commit(&postgres, node, &seen, "delete", "DELETE FROM jobs").await?;

    postgres.sql(&format!(
        "ALTER TABLE jobs ALTER at SET DEFAULT now() - interval '1 day' + interval '{lead} s'"
    ))?;
    let edge = Instant::now() + Duration::from_secs(lead);
    time_commit(&postgres, node, &seen, "insert", &insert(1, rows, rows)).await?;
    ensure!(Instant::now() < edge, "the insert took too long");
    let ops = async || node.status().await?["source"]["counters"]["ops"].as_u64().context("no ops");
    let before = ops().await?;
    tokio::time::sleep_until(edge.into()).await;
    time_commit(&postgres, node, &seen, "midnight", "SELECT pg_sleep(1); UPDATE clock SET id = id").await?;
    ensure!(ops().await? >= before + rows, "the rows have not left");
    tasks.try_join_next().map_or(Ok(()), |ended| ended?)
}

async fn commit(rows: u64, cores: u32) -> Result<()> {
    let (postgres, directory, mut tasks) = (source(0).await?, tempfile::tempdir()?, JoinSet::new());
    let cluster = launch(&postgres, CONFIG, cores, directory.path())?;
    cluster.wait_ready().await?;
    let (node, seen) = (cluster.node(0), bystander(&postgres, &cluster, &mut tasks).await?);
    for (what, sql) in [("insert", &*insert(1, rows, rows)), ("update", "UPDATE jobs SET n = n + 1")] {
        time_commit(&postgres, node, &seen, &format!("{what} of {rows}"), sql).await?;
    }
    node.admin(&["verify"]).await?;
    tasks.try_join_next().map_or(Ok(()), |ended| ended?)
}

async fn copies(rows: u64, cores: u32) -> Result<()> {
    let (postgres, directory, mut tasks) = (source(rows).await?, tempfile::tempdir()?, JoinSet::new());
    let (began, cluster) = (Instant::now(), launch(&postgres, CONFIG, cores, directory.path())?);
    let (node, mut written) = (cluster.node(0), HashMap::new());
    while !node.is_ready().await {
        ensure!(node.is_up(), "the node has stopped: {}", cluster.log_tails());
        written.extend(node.data_files());
        sleep(Duration::from_millis(50)).await;
    }
    let (seconds, kept) = (began.elapsed().as_secs_f64(), node.data_files());
    println!(
        "{rows} rows: first copy {seconds:.1} s; CPU {:.0} s; wrote {} MB, keeps {}",
        cpu_seconds(node)?,
        written.values().sum::<u64>() / 1_000_000,
        kept.iter().map(|(_, bytes)| bytes).sum::<u64>() / 1_000_000
    );

    let changes = Arc::new(AtomicU64::new(0));
    for _ in 0..WRITERS {
        tasks.spawn(write(postgres.client().await?, rows, changes.clone()));
    }
    let (seen, next) =
        (bystander(&postgres, &cluster, &mut tasks).await?, directory.path().join("next.yaml"));
    std::fs::write(&next, format!("{CONFIG}{NEW_STREAM}"))?;
    for command in [&["repair"][..], &["verify"], &["deploy", next.to_str().context("a path is not text")?]] {
        let (began, before, copied) = (Instant::now(), changes.load(Relaxed), rows_copied(node).await?);
        if command == ["repair"] {
            let lose = "SELECT pg_terminate_backend(active_pid, 1), pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
            let client = postgres.client().await?;
            while client.batch_execute(lose).await.is_err() {}
            while rows_copied(node).await? == copied {
                sleep(Duration::from_millis(100)).await;
            }
        } else {
            node.admin(command).await?;
        }
        let seconds = (settle(node).await? - began).as_secs_f64();
        let rate = (changes.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64();
        println!(
            "  {} {seconds:.1} s; others wait {:.2} s; {rate:.0} changes/s",
            command[0],
            seen.take_seconds()
        );
    }
    tasks.try_join_next().map_or(Ok(()), |ended| ended?)
}

/// Its share of 25,000 changes a second, spread evenly over the rows, which is the worst for a copy.
async fn write(client: tokio_postgres::Client, rows: u64, changes: Arc<AtomicU64>) -> Result<()> {
    let sql = format!(
        "UPDATE jobs SET n = n + 1
         WHERE id = ANY (ARRAY(SELECT md5(ceil(random() * {rows})::int8::text)::uuid FROM generate_series(1, 50)))"
    );
    let (statement, mut ticks) =
        (client.prepare(&sql).await?, tokio::time::interval(Duration::from_millis(2 * WRITERS)));
    loop {
        ticks.tick().await;
        changes.fetch_add(client.execute(&statement, &[]).await?, Relaxed);
    }
}
