//! The whole benchmark in one process.

use std::time::{Duration, SystemTime};

use crate::bench::{Bench, Phase, Section};
use crate::{Class, Device, Layout, Pace, Shape, Stretch, Writer};
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use tokio::time::sleep;

use super::flags::{
    HabitFlags, NIGHT, Output, Servers, Size, Tablets, changes_behind, positive, seconds, unix_time,
};
use super::launch::{Launch, Launched};
use super::phases::stretch;
use super::{HEAD_START, compaction, history, step};

/// The multiples of the servers' capacity at which `overload` brings tablets back.
const SWEEP: [f64; 5] = [0.5, 1.0, 2.0, 5.0, 10.0];

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Part {
    Idle,
    Reconnect,
    Ingest,
    Wave,
    /// The wave again and again, from half to ten times the rate that the servers can bear
    Overload,
    /// Commit-to-tablet waits before, during and after the compaction of a backlog. Needs --launch
    Compaction,
    /// One transaction that changes every synced row
    Transaction,
}

#[derive(Args)]
pub struct Whole {
    /// What to measure
    #[arg(long, value_delimiter = ',', default_value = "idle,reconnect,ingest,wave")]
    only: Vec<Part>,
    /// Changes a second during and after the wave [default: what 25,000 is to 300,000 tablets, and at least 100]
    #[arg(long, value_parser = positive)]
    rate: Option<f64>,
    /// Tablets return evenly over this time
    #[arg(long, value_parser = seconds, default_value = "10", value_name = "SECONDS")]
    wave_seconds: Duration,
    /// How long to measure with every tablet connected
    #[arg(long, value_parser = seconds, default_value = "10", value_name = "SECONDS")]
    steady_seconds: Duration,
    /// Then write a burst, such as 100000:30
    #[arg(long, value_parser = stretch, value_name = "RATE:SECONDS")]
    burst: Option<Stretch>,
    /// How many changes behind a night leaves a tablet [default: 2900, or 10 with big rows]
    #[arg(long, value_name = "CHANGES")]
    night: Option<u32>,
    /// How many nights' changes the tablets that were away have missed
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    away_nights: u32,
    /// The size of the backlog for `ingest` and `compaction` [default: 500000, or 500 with big rows]
    #[arg(long, value_name = "CHANGES")]
    backlog: Option<u64>,
    /// The writer's connections
    #[arg(long, default_value_t = Writer::CONNECTIONS)]
    connections: u64,
    /// The Unix time at which the servers were started on this database, to time their first copy
    #[arg(long, value_parser = unix_time, conflicts_with = "launch", value_name = "SECONDS")]
    started_at: Option<SystemTime>,
    /// A shell command that compacts the servers, run before the last night [with --launch: compact --fold-all]
    #[arg(long, value_name = "COMMAND")]
    fold_command: Option<String>,
    #[command(flatten)]
    launch: Launch,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    servers: Servers,
    #[command(flatten)]
    tablets: Tablets,
    #[command(flatten)]
    habits: HabitFlags,
    #[command(flatten)]
    output: Output,
}

impl Whole {
    pub async fn run(mut self) -> Result<()> {
        ensure!(
            [Part::Compaction, Part::Overload, Part::Wave].iter().filter(|it| self.only.contains(it)).count()
                <= 1,
            "`compaction`, `overload` and `wave` need a run each"
        );
        let Some(nodes) = self.launch.launch else {
            ensure!(
                !self.servers.url.is_empty(),
                "give --launch NODES, or --url for servers that are running"
            );
            let mut bench = self.servers.bench(self.habits.habits()).await?;
            let outcome = self.measure(&mut bench, None).await;
            return self.output.finish(bench.report, outcome);
        };
        let launched = self.launch.start(nodes, self.size.layout(), self.servers.rules).await?;
        launched.describe(&mut self.servers);
        let mut bench = self.servers.bench(self.habits.habits()).await?;
        let outcome = launched.guard(self.measure(&mut bench, Some(&launched))).await;
        let verdict = self.output.finish(bench.report, outcome);
        launched.keep_logs_unless(verdict.is_ok())?;
        verdict
    }

    async fn measure(&self, bench: &mut Bench, launched: Option<&Launched>) -> Result<()> {
        let layout = bench.database.layout().clone();
        let wanted = |part| self.only.contains(&part);
        if let Some(started) = launched.map(|launched| launched.started).or(self.started_at) {
            step("first copy", bench.first_copy(started)).await?;
        }
        let mut devices = self.tablets.shard.devices(&layout, self.tablets.sample);
        // These two come first, while the servers have little freed memory that would hide their growth.
        if wanted(Part::Idle) || wanted(Part::Reconnect) {
            devices = step(format!("syncing {} tablets", devices.len()), bench.sync(devices)).await?;
        }
        if wanted(Part::Idle) {
            devices = step("idling", bench.idle(devices)).await?;
        }
        if wanted(Part::Reconnect) {
            devices = step("reconnecting", bench.reconnect(devices, Duration::from_secs(3))).await?;
        }
        if wanted(Part::Ingest) {
            let changes = self.backlog(&layout);
            let pace = Pace::Backlog { changes };
            step(
                format!("a backlog of {changes} changes"),
                bench.write(Phase::Ingest, pace, self.connections),
            )
            .await?;
        }
        if wanted(Part::Transaction) {
            step("one transaction of every row", bench.transaction()).await?;
        }
        if wanted(Part::Wave) {
            let devices = self.fall_behind(bench, devices, launched).await?;
            self.wave(bench, devices).await
        } else if wanted(Part::Overload) {
            let devices = self.fall_behind(bench, devices, launched).await?;
            self.sweep(bench, &devices).await
        } else if wanted(Part::Compaction) {
            let (backlog, rate) = (self.backlog(&layout), self.rate(&layout));
            let load = compaction::Load {
                backlog,
                rate,
                connections: self.connections,
                steady: self.steady_seconds,
            };
            compaction::measure(bench, devices, launched.context("`compaction` needs --launch")?, load).await
        } else {
            devices.retain(Device::keeps_rows);
            step("judging", bench.sync(devices)).await.map(drop)
        }
    }

    /// Makes the history that each class of tablets has missed.
    async fn fall_behind(
        &self,
        bench: &mut Bench,
        devices: Vec<Device>,
        launched: Option<&Launched>,
    ) -> Result<Vec<Device>> {
        let layout = bench.database.layout().clone();
        let night = self.night.map_or(if layout.shape == Shape::BigRows { 10.0 } else { NIGHT }, f64::from);
        let night = changes_behind(&layout, night);
        let [fresh, overnight, away] = Class::divide(devices);

        let away = step(format!("syncing the {} tablets that go away", away.len()), bench.sync(away)).await?;
        history(bench, night * u64::from(self.away_nights - 1), self.connections).await?;
        if let Some(command) = &self.fold_command {
            step("compacting", shell(command)).await?;
        } else if let Some(launched) = launched {
            step("folding", launched.compact(&["--fold-all"])).await?;
        }
        let overnight =
            step(format!("syncing {} tablets for the night", overnight.len()), bench.sync(overnight)).await?;
        history(bench, night, self.connections).await?;
        let fresh = fresh.iter().map(|device| Device::new(&layout, device.number(), device.tablet().mode()));
        let mut devices: Vec<_> = fresh.chain(overnight).chain(away).collect();
        bench.list_buckets(&mut devices).await?;
        if let Some(launched) = launched.filter(|_| self.launch.cold) {
            step("restarting, with an empty page cache", launched.make_cold(bench)).await?;
        }
        Ok(devices)
    }

    async fn wave(&self, bench: &mut Bench, devices: Vec<Device>) -> Result<()> {
        let database = bench.database.clone();
        let rate = self.rate(database.layout());
        let writer = Writer::start(&database, Pace::steady(rate), self.connections).await?;
        let what = format!("a wave of {} tablets under {rate:.0} changes/s", devices.len());
        let fleet =
            match step(what, bench.wave(devices, SystemTime::now() + HEAD_START, self.wave_seconds)).await {
                Ok(fleet) => fleet,
                Err(error) => return writer.stop().await.and(Err(error)),
            };

        let steady = async {
            sleep(self.steady_seconds).await;
            writer.stop().await
        };
        let written = step("steady writes", bench.watch(Phase::Steady, &fleet, steady)).await?;
        bench.report.add(Phase::Steady, &Section::default().with_writes(written));
        step("judging", bench.settle(Phase::Steady, &fleet)).await?;

        if let Some(burst) = self.burst {
            let writer = Writer::start(&database, Pace::Timed(vec![burst]), self.connections).await?;
            let written = step("a burst", bench.watch(Phase::Burst, &fleet, writer.finish())).await?;
            bench.report.add(Phase::Burst, &Section::default().with_writes(written));
            step("judging", bench.settle(Phase::Burst, &fleet)).await?;
        }
        Ok(())
    }

    async fn sweep(&self, bench: &mut Bench, devices: &[Device]) -> Result<()> {
        let capacity = step("finding the capacity", bench.capacity(devices)).await?;
        for times in SWEEP {
            let writes = Pace::steady(self.rate(bench.database.layout()));
            let point = bench.sweep_point(devices, times * capacity, writes, self.connections);
            step(format!("a wave at {times} times {capacity:.0} tablets a second"), point).await?;
        }
        Ok(())
    }

    fn backlog(&self, layout: &Layout) -> u64 {
        self.backlog.unwrap_or(if layout.shape == Shape::BigRows { 500 } else { 500_000 })
    }

    fn rate(&self, layout: &Layout) -> f64 {
        let usual =
            if layout.shape == Shape::BigRows { 10.0 } else { (layout.tablets as f64 / 12.0).max(100.0) };
        self.rate.unwrap_or(usual)
    }
}

async fn shell(command: &str) -> Result<()> {
    let mut shell = tokio::process::Command::new("sh");
    let status = shell.args(["-c", command]).stdout(std::io::stderr()).kill_on_drop(true).status().await?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(())
}
