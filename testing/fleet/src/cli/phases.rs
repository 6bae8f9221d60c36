//! The benchmark's phases as commands of their own, for a fleet that is spread over many machines.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use crate::bench::{Phase, Report, Section};
use crate::{Class, Habits, Layout, Pace, Stretch, Writer};
use anyhow::{Result, ensure};
use clap::Args;
use tokio::time::sleep;

use super::flags::{
    HabitFlags, NIGHT, Output, Servers, Tablets, changes_behind, positive, seconds, share, unix_time,
};
use super::step;

#[derive(Args)]
#[command(group = clap::ArgGroup::new("pace").required(true))]
pub struct Write {
    /// Timed writing: RATE:SECONDS, or several in turn, such as 25000:60,100000:30
    #[arg(long, group = "pace", value_parser = stretch, value_delimiter = ',', value_name = "RATE:SECONDS")]
    timed: Vec<Stretch>,
    /// This many changes as fast as possible, in their usual transactions. With --url, this measures ingest
    #[arg(long, group = "pace", value_name = "CHANGES")]
    backlog: Option<u64>,
    /// This many changes as fast as possible, in large transactions
    #[arg(long, group = "pace", value_name = "CHANGES")]
    bulk: Option<u64>,
    /// In bulk, enough to leave each tablet behind by this many nights of 2,900 changes
    #[arg(long, group = "pace", value_parser = positive)]
    nights: Option<f64>,
    #[arg(long, default_value_t = Writer::CONNECTIONS)]
    connections: u64,
    /// Wait until this Unix time
    #[arg(long, value_parser = unix_time, value_name = "SECONDS")]
    start_at: Option<SystemTime>,
    #[command(flatten)]
    servers: Servers,
    #[command(flatten)]
    output: Output,
}

pub fn stretch(text: &str) -> Result<Stretch> {
    let (rate, seconds) = text.split_once(':').ok_or_else(|| anyhow::anyhow!("expected RATE:SECONDS"))?;
    Ok(Stretch { changes_per_second: positive(rate)?, seconds: positive(seconds)? })
}

impl Write {
    pub async fn run(self) -> Result<()> {
        let database = self.servers.database().await?;
        let (phase, pace) = self.pace(database.layout());
        let bench = if self.servers.url.is_empty() {
            None
        } else {
            Some(self.servers.bench(Habits::default()).await?)
        };
        sleep(
            self.start_at.and_then(|start| start.duration_since(SystemTime::now()).ok()).unwrap_or_default(),
        )
        .await;
        if let Some(mut bench) = bench {
            let outcome =
                step("writing, and waiting for the servers", bench.write(phase, pace, self.connections))
                    .await;
            return self.output.finish(bench.report, outcome);
        }
        let written =
            step("writing", Writer::start(&database, pace, self.connections).await?.finish()).await?;
        let mut report = Report::new(database.layout());
        report.add(Phase::Writes, &Section::default().with_writes(written));
        self.output.finish(report, Ok(()))
    }

    fn pace(&self, layout: &Layout) -> (Phase, Pace) {
        match (self.backlog, self.bulk.or(self.nights.map(|nights| changes_behind(layout, nights * NIGHT)))) {
            (Some(changes), _) => (Phase::Ingest, Pace::Backlog { changes }),
            (_, Some(changes)) => (Phase::History, Pace::Bulk { changes }),
            _ => (Phase::Writes, Pace::Timed(self.timed.clone())),
        }
    }
}

#[derive(Args)]
pub struct Sync {
    /// Where the shard's tablets are kept between commands. They start new if it does not exist
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// Which tablets to sync. The others stay as they are
    #[arg(long, value_delimiter = ',', default_value = "night,away")]
    classes: Vec<Class>,
    /// Afterwards, have them reconnect over and over for this long
    #[arg(long, value_parser = seconds, value_name = "SECONDS")]
    reconnect: Option<Duration>,
    #[command(flatten)]
    tablets: Tablets,
    #[command(flatten)]
    servers: Servers,
    #[command(flatten)]
    output: Output,
}

impl Sync {
    pub async fn run(self) -> Result<()> {
        let mut bench = self.servers.bench(Habits::default()).await?;
        let (layout, shard) = (bench.database.layout().clone(), self.tablets.shard);
        let devices = shard.load(&self.state, &layout, self.tablets.sample)?.into_iter();
        let (chosen, mut rest): (Vec<_>, Vec<_>) =
            devices.partition(|device| self.classes.contains(&device.class()));
        let work = async {
            let mut chosen = step(format!("syncing {} tablets", chosen.len()), bench.sync(chosen)).await?;
            if let Some(time) = self.reconnect {
                chosen = step("reconnecting", bench.reconnect(chosen, time)).await?;
            }
            rest.append(&mut chosen);
            shard.save(&self.state, &layout, &rest)
        };
        let outcome = work.await;
        self.output.finish(bench.report, outcome)
    }
}

#[derive(Args)]
pub struct Wave {
    /// The tablets that `sync` saved. Without it, all are new
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Save the tablets afterwards. Otherwise the file is left as it was, for another wave
    #[arg(long, requires = "state")]
    save: bool,
    /// Play each technician's nth spare tablet, a copy of the saved one, so that a shard can run on several machines
    #[arg(long, conflicts_with = "save", value_name = "N")]
    spare: Option<NonZeroU32>,
    /// The share of the shard's tablets that return
    #[arg(long, value_parser = share, default_value_t = 1.0, conflicts_with = "save", value_name = "SHARE")]
    returning: f64,
    /// The Unix time at which the wave starts, the same for all shards [default: now]
    #[arg(long, value_parser = unix_time, value_name = "SECONDS")]
    start_at: Option<SystemTime>,
    /// Tablets return evenly over this time
    #[arg(long, value_parser = seconds, default_value = "60")]
    seconds: Duration,
    /// Then measure them for this long. The writer should end with it: tablets are judged once it has
    #[arg(long, value_parser = seconds, default_value = "30", value_name = "SECONDS")]
    hold: Duration,
    /// The Unix time at which you will have servers fail. Outages are then timed from it
    #[arg(long, value_parser = unix_time, value_name = "SECONDS")]
    fault_at: Option<SystemTime>,
    #[command(flatten)]
    tablets: Tablets,
    #[command(flatten)]
    habits: HabitFlags,
    #[command(flatten)]
    servers: Servers,
    #[command(flatten)]
    output: Output,
}

impl Wave {
    pub async fn run(self) -> Result<()> {
        self.output.finish(self.play().await?, Ok(()))
    }

    /// The report says why, if the wave failed once it had begun.
    pub async fn play(&self) -> Result<Report> {
        let mut bench =
            self.servers.bench(Habits { fault_at: self.fault_at, ..self.habits.habits() }).await?;
        let (layout, shard) = (bench.database.layout().clone(), self.tablets.shard);
        let work = async {
            let mut devices = match &self.state {
                Some(path) => {
                    ensure!(path.exists(), "{} does not exist: run `sync` first", path.display());
                    shard.load(path, &layout, self.tablets.sample)?
                }
                None => shard.devices(&layout, self.tablets.sample),
            };
            devices.retain(|device| device.is_among(self.returning));
            bench.list_buckets(&mut devices).await?;
            if let Some(spare) = self.spare {
                devices.iter_mut().for_each(|device| device.make_spare(spare));
            }
            let now = SystemTime::now();
            let start = self.start_at.unwrap_or(now);
            // A late shard would charge its own lateness to the servers.
            ensure!(start >= now, "--start-at had passed by the time that this shard was ready");
            let fleet = step(
                format!("a wave of {} tablets", devices.len()),
                bench.wave(devices, start, self.seconds),
            )
            .await?;
            let hold =
                (start + self.seconds + self.hold).duration_since(SystemTime::now()).unwrap_or_default();
            bench.watch(Phase::Steady, &fleet, sleep(hold)).await;
            step("judging", bench.settle(Phase::Steady, &fleet)).await?;
            let devices = bench.stop(Phase::Steady, fleet).await;
            self.state.iter().filter(|_| self.save).try_for_each(|path| shard.save(path, &layout, &devices))
        };
        let outcome = work.await;
        bench.report.errors.extend(outcome.err().map(|error| format!("{error:#}")));
        Ok(bench.report)
    }
}
