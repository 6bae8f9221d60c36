//! A wave over three zones, behind real HAProxies, in which one zone is lost. Its tablets are timed from the fault.
//!
//! By default each of four surviving nodes has what one of seventeen has in the full fleet: 17,600 tablets, their live
//! updates, and about as little CPU.

mod ballast;
mod crowd;
mod fault;
mod trace;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bucketsync_testkit::{Haproxy, Node};
use clap::{Args, ValueEnum};
use tokio::fs::File;
use tokio::io::{AsyncBufReadExt, BufReader};

use self::ballast::Ballast;
use self::crowd::Crowd;
use self::fault::Fault;
use super::super::flags::{HabitFlags, Output, Servers, Wire, positive, seconds, share};
use super::super::launch::server_binary;
use super::super::{parse_flags, step};
use super::Share;
use super::company::Company;
use super::stage::Stage;
use crate::bench::{Bench, Figure, Phase, Report, Section};
use crate::clock;

const ZONES: u8 = 3;
/// Simulators have read their tablets by then, and the balancers have checked the nodes.
const HEAD_START: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Lost {
    Leader,
    Follower,
}

#[derive(Args)]
pub struct Zone {
    #[command(flatten)]
    round: Round,
    /// Play once for each line of this file, on the same data. A line has that round's flags, from --bucketsync to --out.
    /// The file may be a pipe
    #[arg(long, value_name = "FILE", help_heading = "The stage")]
    rounds: Option<PathBuf>,
    /// How the zone is lost
    #[arg(long, default_value = "freeze", help_heading = "The stage")]
    fault: Fault,
    /// Read replicas in each zone, beside its voter
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=8), help_heading = "The stage")]
    replicas: u8,
    /// Each node's cores
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..), help_heading = "The stage")]
    cores: u8,
    /// Give each node a disk of 3,000 IOPS and 125 MiB/s. It needs root
    #[arg(long, help_heading = "The stage")]
    capped: bool,
    /// The data and the writes grow with them
    #[arg(long, default_value_t = 70_400, value_parser = clap::value_parser!(u64).range(60..=1_000_000), help_heading = "The stage")]
    tablets: u64,
    /// Changes a second [default: one for 12 tablets]
    #[arg(long, value_parser = positive, help_heading = "The stage")]
    rate: Option<f64>,
    /// Tablets take these in turn
    #[arg(long, value_delimiter = ',', default_value = "bson-gzip", help_heading = "The stage")]
    wire: Vec<Wire>,
    /// The share of tablets that keep their rows, to be compared with Postgres
    #[arg(long, value_parser = share, default_value_t = 0.02, help_heading = "The stage")]
    sample: f64,
    #[arg(long, default_value_t = 1, help_heading = "The stage")]
    seed: u64,
    /// Give up when any one wait for the servers lasts this long
    #[arg(long, value_parser = seconds, default_value = "300", value_name = "SECONDS", help_heading = "The stage")]
    patience: Duration,
}

#[derive(Args)]
struct Round {
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    /// The voter whose zone is lost
    #[arg(long, default_value = "leader")]
    lose: Lost,
    /// The share of the wave that has passed by then
    #[arg(long, value_parser = share, default_value_t = 0.75)]
    at: f64,
    /// HAProxy's config, written like deploy/haproxy.cfg [default: that file]
    #[arg(long, value_name = "FILE")]
    haproxy: Option<PathBuf>,
    /// Have HAProxy check over TLS, as nodes of 0.5.0 and earlier need
    #[arg(long)]
    check_tls: bool,
    /// Slow the nodes down to this many cores' worth. The survivors take these in turn, voters first, and so do the others
    #[arg(long, value_parser = positive, value_delimiter = ',', default_value = "1,1,0.8,0.6", value_name = "CORES")]
    speeds: Vec<f64>,
    /// Tablets return evenly over this time
    #[arg(long, value_parser = seconds, default_value = "60")]
    seconds: Duration,
    /// The writes go on for this long after that
    #[arg(long, value_parser = seconds, default_value = "20", value_name = "SECONDS")]
    hold: Duration,
    /// Print the survivors' state twice a second
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    habits: HabitFlags,
    #[command(flatten)]
    output: Output,
}

/// The morning of the wave, which each round plays again.
struct Scene<'a> {
    zone: &'a Zone,
    share: &'a Share,
    stage: &'a Stage,
    crowd: Crowd,
}

impl Zone {
    pub async fn run(self) -> Result<()> {
        self.fault.check()?;
        self.round.config()?;
        let Self { cores, capped, tablets, rate, sample, seed, patience, .. } = self;
        let company = Company::whole(tablets, seed);
        let share = Share {
            bucketsync: self.round.bucketsync.clone(),
            wire: self.wire.clone(),
            replicas: self.replicas * ZONES,
            cores,
            capped,
            voter_cores: cores,
            rate: rate.or(Some(company.changes_per_second())),
            sample,
            seed,
            patience,
            ..Share::with_flags(&format!("--voters {ZONES}"))?
        };
        let (stage, mut bench) = Stage::prepare(&share, &company).await?;
        for node in stage.nodes() {
            node.wrap_in(&["env", &format!("BUCKETSYNC_ZONE=region/{}", zone(node))]);
            node.use_admin_port()?;
            self.fault.prepare(node);
        }
        stage.start()?;
        let outcome = stage.launched.guard(self.measure(&share, &stage, &mut bench, &company)).await;
        stage.launched.keep_logs_unless(outcome.is_ok() && bench.report.verdict().is_ok())?;
        self.round.output.finish(bench.report, outcome)
    }

    async fn measure(
        &self,
        share: &Share,
        stage: &Stage,
        bench: &mut Bench,
        company: &Company,
    ) -> Result<()> {
        bench.service.endpoints = stage.nodes().iter().map(|node| stage.endpoint(node)).collect();
        let devices = share.set_scene(stage, bench, company).await?;
        let scene = Scene { zone: self, share, stage, crowd: Crowd::save(devices, &bench.report.layout)? };
        let Some(path) = &self.rounds else { return scene.play(&self.round, bench).await };
        stage.nodes().iter().for_each(Node::kill);
        eprintln!("waiting for rounds");
        let mut lines = BufReader::new(File::open(path).await?).lines();
        while let Some(line) = lines.next_line().await? {
            let fresh = Report::new(&bench.report.layout);
            let earlier = std::mem::replace(&mut bench.report, fresh);
            let outcome = scene.play_again(&line, bench).await;
            bench.report = earlier;
            match outcome {
                Ok(()) => eprintln!("the round passed: {line}"),
                Err(error) => {
                    eprintln!("the round failed: {line}: {error:#}");
                    bench.report.errors.push(format!("{line}: {error:#}"));
                }
            }
        }
        Ok(())
    }
}

impl Round {
    /// Also checks the flags.
    fn config(&self) -> Result<String> {
        ensure!(!self.seconds.is_zero(), "--seconds must be above 0");
        let read = |path: &PathBuf| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let config = self.haproxy.as_ref().map_or(Ok(Haproxy::CONFIG.into()), read)?;
        Ok(match self.check_tls {
            true => config.replace("\ndefaults\n", "\ndefaults\n    default-server check-ssl verify none\n"),
            false => config,
        })
    }
}

impl Scene<'_> {
    /// The nodes are down before and after.
    async fn play_again(&self, flags: &str, bench: &mut Bench) -> Result<()> {
        let round: Round = parse_flags(flags.split_whitespace())?;
        let binary = server_binary(round.bucketsync.clone().or(self.share.bucketsync.clone()))?;
        self.stage.nodes().iter().for_each(|node| node.set_binary(binary.clone()));
        let outcome = async {
            // On all cores, the lost zone soon catches up.
            self.stage.start()?;
            step("catching up", bench.wait_served()).await?;
            step("restarting each node on its own cores", self.stage.pin_nodes(bench)).await?;
            self.play(&round, bench).await
        };
        let outcome = outcome.await;
        self.stage.nodes().iter().for_each(Node::kill);
        self.zone.fault.heal();
        round.output.finish(bench.report.clone(), outcome)
    }

    async fn play(&self, round: &Round, bench: &mut Bench) -> Result<()> {
        let stage = self.stage;
        let upstreams = Vec::from_iter(stage.nodes().iter().map(Node::upstream));
        let balancers = self.crowd.start_balancers(&round.config()?, &upstreams).await?;
        let writer = self.share.write(bench).await?;
        stage.wait_for_room(self.zone.patience).await?;
        stage.nodes().iter().try_for_each(Node::drop_page_cache)?;

        let lost_zone =
            (zone(stage.leader().await?) + usize::from(round.lose == Lost::Follower)) % usize::from(ZONES);
        let (lost, survivors): (Vec<_>, Vec<_>) =
            stage.nodes().iter().partition(|node| zone(node) == lost_zone);
        let _ballast = self.slow_down(&lost, &survivors, &round.speeds)?;
        let start = SystemTime::now() + HEAD_START;
        let fault_at = start + round.seconds.mul_f64(round.at);
        let direct = async {
            clock::sleep_until(clock::micros(fault_at)).await;
            self.zone.fault.strike(&lost)?;
            clock::sleep_until(clock::micros(start + round.seconds + round.hold)).await;
            writer.stop().await
        };
        let direct = async {
            tokio::select! {
                written = direct => written,
                never = trace::trace(stage, &survivors, fault_at), if round.trace => never,
            }
        };
        let flags = self.wave_flags(round, start, fault_at)?;
        let wave = async { tokio::try_join!(self.crowd.play(&balancers, &flags), direct) };
        let (reports, written) = step("the wave, and judging", wave).await?;
        reports.iter().try_for_each(|report| bench.report.merge(report))?;
        bench.report.add(Phase::Writes, &Section::default().with_writes(written));
        bench.report.summary = balancers_figures(&balancers, &survivors);
        Ok(())
    }

    /// The lost zone is like the first of the others.
    fn slow_down(&self, lost: &[&Node], survivors: &[&Node], speeds: &[f64]) -> Result<Vec<Ballast>> {
        let speeds = || speeds.iter().cycle();
        let nodes = survivors.iter().zip(speeds()).chain(lost.iter().zip(speeds().step_by(2)));
        let slow_down = |(node, &speed): (&&Node, _)| {
            Ballast::start(
                node.process_id().context("a node is not running")?,
                &self.stage.cores_of(node),
                speed,
            )
        };
        nodes.map(slow_down).collect()
    }

    fn wave_flags(&self, round: &Round, start: SystemTime, fault_at: SystemTime) -> Result<Vec<String>> {
        let mut servers = Servers::new(Vec::new(), self.zone.patience);
        self.stage.launched.describe(&mut servers);
        let times = [
            ("start-at", start.duration_since(UNIX_EPOCH)?),
            ("fault-at", fault_at.duration_since(UNIX_EPOCH)?),
            ("seconds", round.seconds),
            ("hold", round.hold),
            ("patience", self.zone.patience),
        ];
        let wires = self.zone.wire.iter().filter_map(Wire::to_possible_value);
        let mut flags = round.habits.words();
        flags.extend(times.map(|(name, time)| format!("--{name}={}", time.as_secs_f64())));
        flags.extend(wires.map(|wire| format!("--wire={}", wire.get_name())));
        flags.extend(servers.postgres.map(|url| format!("--postgres={url}")));
        flags.extend(servers.jwt_secret.map(|secret| format!("--jwt-secret={secret}")));
        flags.extend(servers.ca_file.map(|path| format!("--ca-file={}", path.display())));
        Ok(flags)
    }
}

/// How often the balancers mistook a surviving node.
fn balancers_figures(balancers: &[Haproxy], survivors: &[&Node]) -> Vec<Figure> {
    let logs = String::from_iter(balancers.iter().map(Haproxy::log));
    let figure = |(name, state): (&str, &str)| {
        let count = |node: &&Node| logs.matches(&format!("/n{} is {state}", node.index())).count();
        let value = survivors.iter().map(count).sum::<usize>() as f64;
        Figure { name: format!("balancers.survivors_{name}"), value, floor: None }
    };
    [("marked_down", "DOWN"), ("cut", "silent")].map(figure).into()
}

/// The voters come first, so each zone has one.
fn zone(node: &Node) -> usize {
    node.index() % usize::from(ZONES)
}
