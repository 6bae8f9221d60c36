//! One node's share of Fieldline's wave, on one machine: a read replica on cores of its own, behind real voters.

mod company;
mod cores;
mod costs;
mod events;
mod floors;
mod grown;
mod sample;
mod shards;
mod stage;
mod threads;
mod zone;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use futures::FutureExt;
use tokio::fs::File;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::sleep;

use self::company::Company;
use self::costs::{Costs, Spent};
use self::floors::Floors;
pub use self::grown::Grown;
use self::sample::Sample;
pub use self::shards::Shards;
use self::stage::{Stage, Victim};
pub use self::zone::Zone;
use super::flags::{Output, Wire, positive, seconds, share};
use super::launch::{Launch, server_binary};
use super::{HEAD_START, compaction, history, step};
use crate::bench::{Bench, Figure, Phase, Report, Section, Shard};
use crate::simulator::lot;
use crate::{Arrival, Class, Device, Fleet, Layout, Pace, Rules, Shape, Writer};

/// Fieldline's tablets return over this time.
const WAVE: Duration = Duration::from_secs(60);
/// The herd returns within this time divided by the cores, so that it outruns any number of them. That is 5 s for two.
const HERD: Duration = Duration::from_secs(10);
/// Tablets a second in the untimed start of the wave. It is four times the true rate, which two cores nearly keep up with.
const HASTY_RATE: f64 = 1000.0;
/// The writes that a lost zone's tablets miss.
const OUTAGE: Duration = Duration::from_secs(5);
/// Changes a second, where writes must go on and cost next to nothing.
const TRICKLE: f64 = 10.0;
/// The waits of this time after a kill count as the wave's.
const RECOVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Part {
    /// Writes, with no tablets: what a change costs the replica and the leader
    Changes,
    /// That, and then the wave and live updates
    Wave,
    /// Every tablet returns within 5 s, or sooner on more cores
    Herd,
    /// Writes, that, and then live updates for its tablets. It is a quick stand-in for the wave
    Live,
    /// Every tablet returns at once after missing 5 s of writes, as those of a lost zone do
    Reconnect,
    /// A large bucket is compacted under connected tablets, on a node of its own
    Compaction,
}

#[derive(Args)]
pub struct Share {
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    /// Measure the replica once for each binary that a line of this file names, on the same data, and print a line of
    /// figures for each. The file may be a pipe
    #[arg(long, value_name = "FILE", conflicts_with = "kill")]
    replica_builds: Option<PathBuf>,
    /// What to measure
    #[arg(long, value_delimiter = ',', default_value = "wave,herd,reconnect,compaction")]
    only: Vec<Part>,
    /// The replica's cores
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5))]
    voters: u8,
    #[arg(skip = 2u8)]
    voter_cores: u8,
    #[arg(skip = 1u8)]
    replicas: u8,
    /// Give each node a disk of 3,000 IOPS and 125 MiB/s. It needs root
    #[arg(long)]
    capped: bool,
    /// Kill this node in the middle of the wave's timed part. Only the replica is started again
    #[arg(long, value_name = "NODE")]
    kill: Option<Victim>,
    /// The replica's tablets. The data and the writes grow with them
    #[arg(long, default_value_t = company::TABLETS, value_parser = clap::value_parser!(u64).range(60..=1_000_000))]
    tablets: u64,
    /// Changes a second [default: 25000 for 15000 tablets]
    #[arg(long, value_parser = positive)]
    rate: Option<f64>,
    /// How long each part is timed. Of the wave, that is its end, so 60 plays all of it at its true rate
    #[arg(long, value_parser = seconds, default_value = "10")]
    seconds: Duration,
    /// Run this shell command during each timed part, and then interrupt it. It gets $PART, and the process ids
    /// $REPLICA and $LEADER
    #[arg(long, value_name = "COMMAND")]
    observe: Option<String>,
    /// Tablets take these in turn
    #[arg(long, value_delimiter = ',', default_value = "bson-gzip")]
    wire: Vec<Wire>,
    /// Use RSA keys of 2,048 bits for the certificate and the tokens. The floors stay those of P-256
    #[arg(long)]
    rsa: bool,
    /// The share of tablets that keep their rows, to be compared with Postgres
    #[arg(long, value_parser = share, default_value_t = 0.02)]
    sample: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Give up when any one wait for the servers lasts this long
    #[arg(long, value_parser = seconds, default_value = "300", value_name = "SECONDS")]
    patience: Duration,
    #[command(flatten)]
    output: Output,
}

impl Share {
    pub async fn run(self) -> Result<()> {
        ensure!(!self.seconds.is_zero() && self.seconds <= WAVE, "--seconds must be above 0, and at most 60");
        ensure!(self.kill.is_none() || self.wants(Part::Wave), "--kill needs the wave");
        ensure!(
            self.voters >= 3 || matches!(self.kill, None | Some(Victim::Replica)),
            "--kill needs three voters"
        );
        let company = Company::new(self.tablets, self.seed);
        let (mut report, mut costs) = (Report::new(&company.layout), Costs::default());
        let outcome = async {
            if self.only.iter().any(|&part| part != Part::Compaction) {
                let (stage, mut bench) = Stage::set(&self, &company).await?;
                let outcome =
                    stage.launched.guard(self.measure(&stage, &mut bench, &company, &mut costs)).await;
                report = bench.report;
                stage.launched.keep_logs_unless(outcome.is_ok() && report.verdict().is_ok())?;
                outcome?;
            }
            if self.wants(Part::Compaction) {
                self.compaction(&mut report, &mut costs).await?;
            }
            Ok(())
        };
        let outcome = outcome.await;
        report.summary = costs.figures(&report);
        self.output.finish(report, outcome)
    }

    /// For the commands that play on the same stage.
    fn with_flags(flags: &str) -> Result<Self> {
        super::parse_flags(flags.split(' '))
    }

    fn wants(&self, part: Part) -> bool {
        self.only.contains(&part)
    }

    async fn measure(
        &self,
        stage: &Stage,
        bench: &mut Bench,
        company: &Company,
        costs: &mut Costs,
    ) -> Result<()> {
        let devices = self.set_scene(stage, bench, company).await?;
        if [Part::Wave, Part::Live, Part::Reconnect].into_iter().any(|part| self.wants(part)) {
            let sample = Sample::take(&bench.service, &devices).await?;
            costs.floors =
                Some(step("floors", async { stage.on_replicas_cores(|| Floors::measure(&sample)) }).await?);
        }
        let Some(list) = &self.replica_builds else { return self.play(stage, bench, &devices, costs).await };
        let mut builds = BufReader::new(File::open(list).await?).lines();
        while let Some(build) = builds.next_line().await? {
            stage.replica().set_binary(server_binary(Some(build.as_str().into()))?);
            if self.wants(Part::Changes) || self.wants(Part::Wave) {
                step("restarting the replica", stage.restart_replica(bench)).await?;
            }
            let mut earlier = std::mem::replace(&mut bench.report, Report::new(&company.layout));
            let mut costs = Costs { floors: costs.floors, ..Costs::default() };
            let outcome = self.play(stage, bench, &devices, &mut costs).await;
            let figures = costs.figures(&bench.report);
            earlier.section(Phase::Sync).tally.merge(&bench.report.total());
            bench.report = earlier;
            outcome?;
            let fields = figures.iter().flat_map(Figure::json).chain([("build".into(), build.into())]);
            println!("{}", serde_json::Value::Object(fields.collect()));
        }
        Ok(())
    }

    /// Brings the nodes and the tablets to the morning of the wave.
    async fn set_scene(&self, stage: &Stage, bench: &mut Bench, company: &Company) -> Result<Vec<Device>> {
        step("first copy", bench.first_copy(stage.launched.started)).await?;
        let devices = self.fall_behind(stage, bench, company).await?;
        step("restarting each node on its own cores", stage.pin_nodes(bench)).await?;
        bench.database = bench.database.with_mix(company.day());
        Ok(devices)
    }

    /// The timed parts.
    async fn play(
        &self,
        stage: &Stage,
        bench: &mut Bench,
        devices: &[Device],
        costs: &mut Costs,
    ) -> Result<()> {
        if self.wants(Part::Changes) || self.wants(Part::Wave) {
            let copies = bench.copy(devices).await?;
            let writer = self.write(bench).await?;
            costs.changes = self.changes(stage, &writer).await?;
            let fleets = match self.wants(Part::Wave) {
                true => self.wave(stage, bench, copies, &writer, costs).await?,
                // Something must show that the changes were applied rightly.
                false => vec![bench.attend(copies.into_iter().filter(Device::keeps_rows).collect()).await?],
            };
            step("judging", finish(bench, writer, fleets)).await?;
        }
        if self.wants(Part::Herd) || self.wants(Part::Live) {
            let devices = bench.copy(devices).await?;
            step("restarting the replica", stage.restart_replica(bench)).await?;
            let writer = self.write(bench).await?;
            let has_live = self.wants(Part::Live) && !self.wants(Part::Wave);
            if has_live && costs.changes.is_none() {
                costs.changes = self.changes(stage, &writer).await?;
            }
            stage.replica().drop_page_cache()?;
            let over = HERD / u32::from(self.cores);
            let herd =
                stage.time("herd", &writer, bench.wave_as(Phase::Herd, devices, SystemTime::now(), over));
            let (fleet, spent) = step("the herd", herd).await?;
            costs.herd = spent;
            let fleets = vec![fleet];
            if has_live {
                sleep(HEAD_START).await;
                gather(bench, Phase::Sync, &fleets);
                costs.live = self.live(stage, bench, &writer, &fleets).await?;
            }
            step("judging", finish(bench, writer, fleets)).await?;
        }
        if self.wants(Part::Reconnect) {
            costs.reconnect = self.reconnect(stage, bench, devices).await?;
        }
        Ok(())
    }

    /// The replica has never seen these tablets. The writes all but stop before they return, so that the time is theirs alone.
    async fn reconnect(&self, stage: &Stage, bench: &mut Bench, devices: &[Device]) -> Result<Option<Spent>> {
        let devices = bench.copy(devices).await?;
        let devices = step("syncing for the outage", bench.sync(devices)).await?;
        step("restarting the replica", stage.restart_replica(bench)).await?;
        let writer = self.write(bench).await?;
        sleep(OUTAGE.saturating_sub(HEAD_START)).await;
        writer.stop().await?;
        bench.wait_served().await?;
        let writer = Writer::start(&bench.database, Pace::steady(TRICKLE), 1).await?;
        let at_once = bench.wave_as(Phase::Reconnect, devices, SystemTime::now(), Duration::from_millis(1));
        let (fleet, spent) = step("the reconnects", stage.time("reconnect", &writer, at_once)).await?;
        step("judging", finish(bench, writer, vec![fleet])).await?;
        Ok(spent)
    }

    async fn changes(&self, stage: &Stage, writer: &Writer) -> Result<Option<Spent>> {
        Ok(step("changes", stage.time("changes", writer, sleep(self.seconds).map(Ok))).await?.1)
    }

    /// Times the writes with every tablet connected.
    async fn live(
        &self,
        stage: &Stage,
        bench: &mut Bench,
        writer: &Writer,
        fleets: &[Fleet],
    ) -> Result<Option<Spent>> {
        let last = fleets.last().expect("there are tablets");
        let live = stage.time("live", writer, bench.hold(Phase::Steady, last, self.seconds));
        let spent = step("live updates", live).await?.1;
        gather(bench, Phase::Steady, fleets);
        Ok(spent)
    }

    /// Makes the history that each class of tablets has missed.
    async fn fall_behind(&self, stage: &Stage, bench: &mut Bench, company: &Company) -> Result<Vec<Device>> {
        let [fresh, overnight, away] = Class::divide(company.devices(self.sample));
        let (mix, night) = company.night();
        bench.database = bench.database.with_mix(mix);
        let away = bench.sync(away).await?;
        history(bench, night / 20, Writer::CONNECTIONS).await?;
        step("folding", stage.fold()).await?;
        let overnight = step("syncing for the night", bench.sync(overnight)).await?;
        history(bench, night, Writer::CONNECTIONS).await?;
        Ok(fresh.into_iter().chain(overnight).chain(away).collect())
    }

    async fn write(&self, bench: &Bench) -> Result<Writer> {
        let rate = self.rate.unwrap_or(self.scaled(company::CHANGES_PER_SECOND));
        let writer = Writer::start(&bench.database, Pace::steady(rate), Writer::CONNECTIONS).await?;
        sleep(HEAD_START).await;
        Ok(writer)
    }

    /// Times the wave's end, and then the same time with every tablet connected. Returns them still connected.
    async fn wave(
        &self,
        stage: &Stage,
        bench: &mut Bench,
        devices: Vec<Device>,
        writer: &Writer,
        costs: &mut Costs,
    ) -> Result<Vec<Fleet>> {
        let timed = self.seconds.div_duration_f64(WAVE);
        let (late, early): (Vec<_>, _) =
            devices.into_iter().partition(|device| lot(device.number(), "late") < timed);
        costs.connected_in_wave = 1.0 - timed / 2.0;
        let over = Duration::from_secs_f64(early.len() as f64 / HASTY_RATE);
        let early = Fleet::start(early, &bench.service, bench.habits, Arrival::now(over));
        step("the start of the wave", early.wait_arrived(bench.patience)).await?;
        sleep(HEAD_START).await;
        stage.replica().drop_page_cache()?;
        bench.report.section(Phase::Sync).tally.merge(&early.take_tally());

        let wave = stage.time("wave", writer, bench.wave(late, SystemTime::now(), self.seconds));
        let kill = async {
            let Some(victim) = self.kill else { return Ok(()) };
            sleep(self.seconds / 2).await;
            stage.kill(victim).await
        };
        let ((late, spent), ()) = step("the end of the wave", async { tokio::try_join!(wave, kill) }).await?;
        costs.wave = spent;
        let fleets = vec![early, late];
        for fleet in &fleets {
            fleet.wait_connected(bench.patience).await?;
        }
        if self.kill.is_some() {
            sleep(RECOVERY).await;
        }
        gather(bench, Phase::Wave, &fleets);
        costs.live = self.live(stage, bench, writer, &fleets).await?;
        Ok(fleets)
    }

    async fn compaction(&self, report: &mut Report, costs: &mut Costs) -> Result<()> {
        let layout = Layout {
            seed: self.seed,
            notices_per_region: self.scaled(200_000.0) as u64,
            ..Layout::new(Shape::Global, 100)
        };
        let launched =
            Launch::of(self.bucketsync.clone(), 1).start(1, layout.clone(), Rules::Buckets).await?;
        let mut bench = launched.bench(&self.wire, self.patience).await?;
        let devices = Shard::first_of(1).devices(&layout, 0.0);
        let load = compaction::Load {
            backlog: self.scaled(10e6) as u64,
            rate: 1000.0,
            connections: Writer::CONNECTIONS,
            steady: self.seconds / 2,
        };
        let measure = async {
            bench.wait_served().await?;
            compaction::measure(&mut bench, devices, &launched, load).await
        };
        let outcome = launched.guard(measure).await;
        report.section(Phase::Sync).tally.merge(&bench.report.total());
        launched.keep_logs_unless(outcome.is_ok() && bench.report.verdict().is_ok())?;
        costs.compaction = Some(bench.report);
        outcome
    }

    fn scaled(&self, at_full_size: f64) -> f64 {
        at_full_size * self.tablets as f64 / company::TABLETS as f64
    }
}

fn gather(bench: &mut Bench, phase: Phase, fleets: &[Fleet]) {
    fleets.iter().for_each(|fleet| bench.report.section(phase).tally.merge(&fleet.take_tally()));
}

/// Stops the writer, judges the tablets' rows, and cuts their connections.
async fn finish(bench: &mut Bench, writer: Writer, fleets: Vec<Fleet>) -> Result<()> {
    let written = Section::default().with_writes(writer.stop().await?);
    bench.report.sections.entry(Phase::Writes).or_insert(written);
    for fleet in fleets {
        bench.settle(Phase::Sync, &fleet).await?;
        bench.stop(Phase::Sync, fleet).await;
    }
    Ok(())
}
