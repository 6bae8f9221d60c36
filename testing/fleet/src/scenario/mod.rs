//! Runs any schema, sync config and write script against one node, and measures what each phase costs it.
//!
//! Tablets connect, over each transport in turn. They stay through the writes, and then hang up together. A
//! bystander follows one row of its own throughout. In the end a sample's rows are compared with Postgres.
//! If asked, the tablets then miss as many writes again and return, first to the same process and then to a cold one.

mod crowd;
mod file;
mod tablet;

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_testkit::{Cluster, Postgres};
use serde_json::{Map, Value, json};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until};
use tokio_postgres::Client;

use self::crowd::{Crowd, CrowdRuntime};
pub(crate) use self::file::CLOCK_TABLE;
pub use self::file::Scenario;
pub(crate) use self::tablet::ScenarioTablet;
use crate::bench::{Meter, Source};
use crate::{Latencies, clock};

pub(crate) const BEAT: Duration = Duration::from_millis(100);
const NOW_US: &str = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint";

/// CPU times are the node's, and include the bystander's ten changes a second.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub tablets: usize,
    /// From the node's start until it is ready.
    pub copy_cpu: Duration,
    pub connect_cpu: Duration,
    pub connect_p99: Duration,
    pub write_cpu: Duration,
    pub hang_up_cpu: Duration,
    /// Sent to all tablets during the writes.
    pub live_ops: u64,
    /// Before compression.
    pub live_bytes: u64,
    /// From the end of the last write until every tablet had verified it.
    pub last_write_wait: Duration,
    pub bystander_wait: Duration,
    pub peak_bytes: u64,
    /// Refusals and ended streams.
    pub retries: u64,
    pub judged_rows: usize,
    /// The warm one and the cold one, if the scenario has them.
    pub returns: Vec<Return>,
}

/// The tablets miss the scenario's writes, which come as fast as Postgres takes them, and then connect again.
#[derive(Clone, Copy, Debug)]
pub struct Return {
    pub missed_write_cpu: Duration,
    pub cpu: Duration,
    pub p99: Duration,
}

/// Starts a private Postgres and a node of `binary`. A wrong answer is an error.
pub async fn run(scenario: &Scenario, binary: &Path, memory_mb: Option<u64>) -> Result<Outcome> {
    let postgres =
        Postgres::builder().setting("shared_buffers", "512MB").setting("full_page_writes", "off").start()?;
    postgres.sql(&format!(
        "CREATE TABLE {CLOCK_TABLE} (id text PRIMARY KEY, us bigint); INSERT INTO {CLOCK_TABLE} VALUES ('fence', 1), ('beat', 1);
         {}; CREATE PUBLICATION powersync FOR ALL TABLES; ANALYZE",
        scenario.setup
    ))?;
    let builder = Cluster::builder(binary, &postgres, &scenario.sync_config()?).voters(1);
    let tune =
        |config: &mut Value| memory_mb.into_iter().for_each(|mb| config["tuning"]["memory_mb"] = mb.into());
    let cluster = builder.configure(tune).build()?;
    cluster.node(0).start()?;
    let meter = meter(&cluster)?;
    let (peak, beats) = (AtomicU64::new(0), postgres.client().await?);
    // A task of its own, since a beat that the simulator was too busy to write would count as the node's delay.
    let mut beating = JoinSet::<Result<_>>::new();
    beating.spawn(async move {
        let mut ticks = interval(BEAT);
        loop {
            ticks.tick().await;
            beats.batch_execute(&set_clock("beat")).await?;
        }
    });
    let background = async {
        loop {
            sleep(BEAT).await;
            peak.fetch_max(meter.read().await.memory.context("the node has ended")?, Relaxed);
        }
    };
    let source = postgres.client().await?;
    // Busy tablets must not delay the bystander or its beats.
    let runtime = CrowdRuntime::new()?;
    let measure = async {
        let attended: Result<_> = tokio::select! {
            attended = attend(scenario, &cluster, &source, runtime.handle()) => attended,
            failed = background => failed,
            Some(failed) = beating.join_next() => failed?,
        };
        let (mut outcome, mut crowd) = attended?;
        beating.shutdown().await;
        for (round, cache) in [(1, Cache::Warm), (2, Cache::Cold)].into_iter().filter(|_| scenario.returns) {
            outcome.returns.push(come_back(scenario, &cluster, &source, &mut crowd, round, cache).await?);
            outcome.judged_rows += crowd.judge(&scenario.expected, &source).await?;
        }
        anyhow::Ok(Outcome { peak_bytes: peak.load(Relaxed), retries: crowd.retries(), ..outcome })
    };
    measure.await.with_context(|| cluster.log_tails())
}

fn meter(cluster: &Cluster) -> Result<Meter> {
    Ok(Meter(vec![Source::Process(cluster.node(0).process_id().context("the node did not start")?)]))
}

/// Gives the node's CPU time since the last call.
async fn stopwatch(cluster: &Cluster) -> Result<impl AsyncFnMut() -> Result<Duration> + use<>> {
    let meter = meter(cluster)?;
    let mut last = meter.read().await;
    Ok(async move || {
        let start = std::mem::replace(&mut last, meter.read().await);
        last.cpu_since(&start).map(Duration::from_secs_f64).context("the node has ended")
    })
}

/// The phases until the tablets first hang up.
async fn attend(
    scenario: &Scenario,
    cluster: &Cluster,
    source: &Client,
    runtime: Handle,
) -> Result<(Outcome, Crowd)> {
    let mut cpu_of_phase = stopwatch(cluster).await?;
    cluster.wait_ready().await?;
    let copy_cpu = cpu_of_phase().await?;

    let mut bystander = clock_watcher(scenario, cluster, "beat")?;
    bystander.connect(1).await?;
    let rows = source
        .query(&format!("SELECT tablet::text FROM ({}) AS all_tablets (tablet)", scenario.tablets), &[])
        .await?;
    let claims = rows.iter().map(|row| serde_json::from_str(row.get(0))).collect::<Result<_, _>>()?;
    let mut crowd = Crowd::new(cluster, claims, "fence", &scenario.transports, runtime)?;
    let connect_p99 = p99(&crowd.connect(1).await?);
    let (connect_cpu, before) = (cpu_of_phase().await?, crowd.received());

    crowd.wait_for(write(scenario, source, 0, scenario.writes_per_second).await?).await?;
    let (write_cpu, after) = (cpu_of_phase().await?, crowd.received());

    crowd.hang_up().await;
    while cluster.node(0).metric("bucketsync_tablets").await? > 1.0
        || cluster.node(0).metric("bucketsync_tablets_waiting").await? > 0.0
    {
        sleep(BEAT).await;
    }
    let hang_up_cpu = cpu_of_phase().await?;
    bystander.wait_for(clock::now()).await?;
    let outcome = Outcome {
        tablets: crowd.size(),
        connect_p99,
        copy_cpu,
        connect_cpu,
        write_cpu,
        hang_up_cpu,
        live_ops: after.0 - before.0,
        live_bytes: after.1 - before.1,
        last_write_wait: crowd.worst_wait(),
        bystander_wait: bystander.worst_wait(),
        peak_bytes: 0,
        retries: 0,
        judged_rows: crowd.judge(&scenario.expected, source).await?,
        returns: Vec::new(),
    };
    Ok((outcome, crowd))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cache {
    Warm,
    /// The node is killed and restarted, and its files are dropped from the page cache.
    Cold,
}

async fn come_back(
    scenario: &Scenario,
    cluster: &Cluster,
    source: &Client,
    crowd: &mut Crowd,
    round: u32,
    cache: Cache,
) -> Result<Return> {
    let mut cpu_of_phase = stopwatch(cluster).await?;
    let fence = write(scenario, source, round, f64::INFINITY).await?;
    let served = async || clock_watcher(scenario, cluster, "fence")?.connect(fence).await;
    served().await?;
    let missed_write_cpu = cpu_of_phase().await?;
    if cache == Cache::Cold {
        cluster.node(0).restart()?;
        cluster.wait_ready().await?;
        served().await?;
        cluster.node(0).drop_page_cache()?;
        cpu_of_phase = stopwatch(cluster).await?;
    }
    let p99 = p99(&crowd.connect(fence).await?);
    let cpu = cpu_of_phase().await?;
    crowd.hang_up().await;
    Ok(Return { missed_write_cpu, cpu, p99 })
}

/// One tablet that has only this row of the clock table.
fn clock_watcher(scenario: &Scenario, cluster: &Cluster, row: &str) -> Result<Crowd> {
    let claims = Map::from_iter([
        ("sub".to_owned(), json!("bystander")),
        ("request".to_owned(), scenario.request_for_clock_alone()),
    ]);
    Crowd::new(cluster, vec![claims], row, &scenario.transports, Handle::current())
}

fn p99(waits: &Latencies) -> Duration {
    waits.quantile(0.99).unwrap_or_default()
}

fn set_clock(id: &str) -> String {
    format!("UPDATE {CLOCK_TABLE} SET us = {NOW_US} WHERE id = '{id}'")
}

/// `{i}` counts on from the earlier rounds. The last transaction also moves the fence, to the time that is returned.
async fn write(scenario: &Scenario, source: &Client, round: u32, per_second: f64) -> Result<u64> {
    let start = Instant::now();
    for number in 1..=scenario.writes {
        sleep_until(start + Duration::from_secs_f64(f64::from(number - 1) / per_second)).await;
        let fence = if number == scenario.writes { set_clock("fence") } else { String::new() };
        let sql = format!(
            "{}; {fence}",
            scenario.write.replace("{i}", &(round * scenario.writes + number).to_string())
        );
        source.batch_execute(&sql).await.context("a write failed")?;
    }
    let fence = source.query_one(&format!("SELECT us FROM {CLOCK_TABLE} WHERE id = 'fence'"), &[]).await?;
    Ok(fence.get::<_, i64>(0) as u64)
}
