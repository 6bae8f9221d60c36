//! One cluster on a directory and many shards: what an idle source costs, steady writes, and a wave while a shard is frozen and
//! tenants move.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketsync_client::Mode;
use bucketsync_testkit::{Cluster, Node};
use clap::Args;
use serde_json::{Map, Value, json};
use tokio::time::{Instant, sleep};

use super::super::flags::{positive, seconds};
use super::super::launch::server_binary;
use super::super::step;
use super::cores::{self, Cores};
use super::threads::Threads;
use crate::Latencies;
use crate::process::Process;
use crate::shards::{Databases, Load, RULES, Tablets};

/// Every tenant whose number is a multiple of this has its rows judged. Those are also the ones that move.
const SAMPLE_STEP: usize = 23;

#[derive(Args)]
pub struct Shards {
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(3..=64))]
    shards: u8,
    /// Each has 100 rows
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(100..))]
    tenants: u32,
    /// Changes a second, in all shards together
    #[arg(long, value_parser = positive, default_value_t = 100_000.0)]
    rate: f64,
    /// How many tablets are connected throughout
    #[arg(long, default_value_t = 1000)]
    tablets: usize,
    /// How many more arrive in the wave
    #[arg(long, default_value_t = 3000)]
    wave: usize,
    /// Tenants that move each second during the wave
    #[arg(long, value_parser = positive, default_value_t = 5.0)]
    moves: f64,
    /// The length of each phase
    #[arg(long, value_parser = seconds, default_value = "20", value_name = "SECONDS")]
    seconds: Duration,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5))]
    voters: u8,
    /// The leader's own cores. Everything else shares the rest
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    /// Also save the figures as JSON
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

/// What a run has set up, and has found so far.
struct Run {
    tablets: Tablets,
    figures: Map<String, Value>,
    // The nodes must end before their sources do.
    cluster: Cluster,
    databases: Databases,
    cores: Cores,
}

impl Shards {
    pub async fn run(self) -> Result<()> {
        crate::open_files::make_room()?;
        let cores = Cores::divide(0, 2, 1, self.cores.into())?;
        let databases =
            step("starting the databases", async { Databases::start(self.shards.into()) }).await?;
        let cluster = Cluster::builder(server_binary(self.bucketsync.clone())?, &databases.directory, RULES)
            .configure(|config| config["replication"]["connections"] = databases.connections(1))
            .voters(self.voters.into())
            .build()?;
        let mut run = Run { tablets: Tablets::default(), figures: Map::new(), cluster, databases, cores };
        let outcome = self.measure(&mut run).await;
        run.figures.iter().for_each(|(name, value)| println!("{name:<32} {value}"));
        self.out.iter().try_for_each(|path| fs::write(path, Value::from(run.figures.clone()).to_string()))?;
        if outcome.is_err() {
            eprintln!("The nodes' logs are in {}", run.cluster.keep_logs()?.display());
        }
        outcome
    }

    async fn measure(&self, run: &mut Run) -> Result<()> {
        let few = step("idling with one shard", run.idle(1, self.seconds / 2)).await?;
        let all = step("idling with all shards", run.idle(self.shards.into(), self.seconds / 2)).await?;
        let added = f64::from(self.shards - 1);
        run.note("idle.core_percent_per_source", 100.0 * (all.0 - few.0) / added);
        run.note("idle.mb_per_source", (all.1 - few.1) / added);

        let load = Load::fill(&run.databases, self.tenants as usize)?;
        let mode = |tenant: usize| if tenant.is_multiple_of(SAMPLE_STEP) { Mode::Full } else { Mode::Light };
        run.tablets.connect(&run.cluster, &load, (self.tablets, Duration::from_secs(1)), mode)?;
        step("syncing the tablets", run.tablets.await_arrivals()).await?;
        let is_over = Arc::new(AtomicBool::new(false));
        let mut writers = load.write(&run.databases, self.rate, &is_over).await?;
        sleep(self.seconds / 4).await;
        let steady = async |_: &Databases| {
            sleep(self.seconds).await;
            Ok(())
        };
        step("steady writes", run.phase("steady", &load, None, steady)).await?;

        let (frozen, first_of_wave) = (usize::from(self.shards) / 2, run.tablets.all.len());
        run.databases.shards[frozen].freeze()?;
        run.tablets.connect(&run.cluster, &load, (self.wave, self.seconds), mode)?;
        let moves = async |databases: &Databases| {
            let has_ended = AtomicBool::new(false);
            let end = async {
                sleep(self.seconds).await;
                has_ended.store(true, Relaxed);
            };
            let schedule = (Duration::from_secs_f64(1.0 / self.moves), &has_ended);
            tokio::join!(load.keep_moving(databases, schedule, Some(frozen), SAMPLE_STEP), end).0
        };
        step("a wave, with a frozen shard and moves", run.phase("wave", &load, Some(frozen), moves)).await?;
        run.tablets.await_arrivals().await?;
        let mut arrivals = Latencies::default();
        for tablet in &run.tablets.all[first_of_wave..] {
            arrivals.record(tablet.arrived_us.load(Relaxed).saturating_sub(tablet.due_us));
        }
        run.note_waits("wave.arrival", &arrivals);
        run.note("wave.moves", load.moves.load(Relaxed) as f64);
        run.note("retries", run.tablets.all.iter().map(|it| it.retries.load(Relaxed)).sum::<u64>() as f64);

        is_over.store(true, Relaxed);
        run.databases.shards[frozen].thaw()?;
        while let Some(writer) = writers.join_next().await {
            writer??;
        }
        let rows = step("judging", run.tablets.judge(&run.databases, &load)).await?;
        run.note("rows_judged", rows as f64);
        Ok(())
    }
}

impl Run {
    fn note(&mut self, name: &str, value: f64) {
        self.figures.insert(name.into(), json!((value * 100.0).round() / 100.0));
    }

    fn note_waits(&mut self, name: &str, waits: &Latencies) {
        for (suffix, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            waits
                .quantile(quantile)
                .inspect(|it| self.note(&format!("{name}_{suffix}_ms"), it.as_secs_f64() * 1e3));
        }
    }

    async fn leader(&self) -> Result<u32> {
        self.cluster.leader().await?.process_id().context("the leader has died")
    }

    /// Starts the nodes with this many shards. Returns the cores and the megabytes that the leader then takes.
    async fn idle(&self, shards: usize, time: Duration) -> Result<(f64, f64)> {
        let mut config: Value = serde_json::from_slice(&fs::read(self.cluster.config_path())?)?;
        config["replication"]["connections"] = self.databases.connections(shards);
        fs::write(self.cluster.config_path(), config.to_string())?;
        self.cluster.nodes().iter().for_each(Node::kill);
        cores::on(&self.cores.nodes[0], || self.cluster.nodes().iter().try_for_each(Node::start))?;
        self.cluster.wait_ready().await?;
        // A shard's first copy has connections of its own, which are kept for a while.
        sleep(time).await;
        let leader = self.leader().await?;
        let followers = self.cluster.nodes().iter().filter_map(Node::process_id).filter(|it| *it != leader);
        followers.into_iter().try_for_each(cores::join_the_load)?;
        let before = Threads::read(leader).context("the leader has died")?;
        sleep(time).await;
        let cpu = before.since().context("the leader has died")?.total();
        let bytes = Process(leader).resident_bytes().context("the leader's memory is unknown")?;
        Ok((cpu / time.as_secs_f64(), (bytes >> 10) as f64 / 1e3))
    }

    /// Notes the figures of the time that `work` takes.
    async fn phase(
        &mut self,
        name: &str,
        load: &Load,
        frozen: Option<usize>,
        work: impl AsyncFnOnce(&Databases) -> Result<()>,
    ) -> Result<()> {
        let leader = self.leader().await?;
        let (threads, changes, start) = (Threads::read(leader), load.changes.load(Relaxed), Instant::now());
        self.tablets.all.iter().for_each(|it| *it.waits.lock() = Latencies::default());
        work(&self.databases).await?;
        let (cpu, time) =
            (threads.and_then(Threads::since).context("the leader has died")?, start.elapsed().as_secs_f64());
        self.note(
            &format!("{name}.changes_per_second"),
            ((load.changes.load(Relaxed) - changes) as f64 / time).round(),
        );
        self.note(&format!("{name}.leader_cores"), cpu.total() / time);
        let busy = cpu.0.iter().filter(|(_, seconds)| **seconds > 0.1 * time);
        busy.for_each(|(thread, seconds)| {
            self.note(&format!("{name}.leader_cores.{thread}"), seconds / time)
        });
        let (mut others, mut moved) = (Latencies::default(), Latencies::default());
        for (tablet, tenant) in self.tablets.all.iter().map(|it| (it, &load.tenants[it.tenant])) {
            if Some(tenant.home.load(Relaxed)) != frozen {
                if tenant.has_moved.load(Relaxed) { &mut moved } else { &mut others }
                    .merge(&tablet.waits.lock());
            }
        }
        ensure!(others.count() > 0, "no commit reached a tablet");
        self.note_waits(&format!("{name}.commit"), &others);
        self.note_waits(&format!("{name}.moved_commit"), &moved);
        ensure!(self.leader().await? == leader, "the leader has changed");
        self.tablets.ensure_right()
    }
}
