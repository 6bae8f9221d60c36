//! A wave over three zones, behind real HAProxy, in which one zone is lost. Its tablets are timed from the fault.

mod fault;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bucketsync_testkit::{Haproxy, Node};
use clap::{Args, ValueEnum};

use self::fault::Fault;
use super::super::flags::{HabitFlags, Output, Wire, positive, seconds, share};
use super::super::{HEAD_START, step};
use super::Share;
use super::company::{self, Company};
use super::stage::Stage;
use crate::bench::{Bench, Phase, Section};
use crate::{Habits, clock};

const ZONES: u8 = 3;
/// One HAProxy is started for this many tablets, since each takes two of its 20,000 files.
const TABLETS_PER_BALANCER: u64 = 6000;
const CONNECTIONS_PER_BALANCER: usize = 9000;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Lost {
    Leader,
    Follower,
}

#[derive(Args)]
pub struct Zone {
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    /// How the zone is lost
    #[arg(long, default_value = "freeze")]
    fault: Fault,
    /// The voter whose zone is lost
    #[arg(long, default_value = "leader")]
    lose: Lost,
    /// The share of the wave that has passed by then
    #[arg(long, value_parser = share, default_value_t = 0.8)]
    at: f64,
    /// HAProxy's config, written like deploy/haproxy.cfg [default: that file]
    #[arg(long, value_name = "FILE")]
    haproxy: Option<PathBuf>,
    /// Read replicas in each zone, beside its two-core voter
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=8))]
    replicas: u8,
    /// Each replica's cores
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    /// Give each node a disk of 3,000 IOPS and 125 MiB/s. It needs root
    #[arg(long)]
    capped: bool,
    /// The data and the writes grow with them
    #[arg(long, default_value_t = company::TABLETS, value_parser = clap::value_parser!(u64).range(60..=1_000_000))]
    tablets: u64,
    /// Changes a second [default: 25000 for 15000 tablets]
    #[arg(long, value_parser = positive)]
    rate: Option<f64>,
    /// Tablets return evenly over this time. The default gives each of six nodes 250 a second, as Fieldline does
    #[arg(long, value_parser = seconds, default_value = "10")]
    seconds: Duration,
    /// Tablets take these in turn
    #[arg(long, value_delimiter = ',', default_value = "bson-gzip")]
    wire: Vec<Wire>,
    /// The share of tablets that keep their rows, to be compared with Postgres
    #[arg(long, value_parser = share, default_value_t = 0.02)]
    sample: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Give up when any one wait for the servers lasts this long
    #[arg(long, value_parser = seconds, default_value = "300", value_name = "SECONDS")]
    patience: Duration,
    #[command(flatten)]
    habits: HabitFlags,
    #[command(flatten)]
    output: Output,
}

impl Zone {
    pub async fn run(self) -> Result<()> {
        ensure!(!self.seconds.is_zero(), "--seconds must be above 0");
        self.fault.check()?;
        let config = self.haproxy.as_ref().map(fs::read_to_string).transpose()?;
        let Self { cores, capped, tablets, rate, sample, seed, patience, .. } = self;
        let share = Share {
            bucketsync: self.bucketsync.clone(),
            wire: self.wire.clone(),
            replicas: self.replicas * ZONES,
            cores,
            capped,
            tablets,
            rate,
            sample,
            seed,
            patience,
            ..Share::with_flags(&format!("--voters {ZONES}"))?
        };
        let company = Company::new(tablets, seed);
        let (stage, mut bench) = Stage::prepare(&share, &company).await?;
        for node in stage.nodes() {
            node.wrap_in(&["env", &format!("BUCKETSYNC_ZONE=region/{}", zone(node))]);
            node.use_admin_port()?;
            self.fault.prepare(node);
        }
        stage.start()?;
        let measure = self.measure(&share, &stage, &mut bench, &company, config.as_deref());
        let outcome = stage.launched.guard(measure).await;
        stage.launched.keep_logs_unless(outcome.is_ok() && bench.report.verdict().is_ok())?;
        self.output.finish(bench.report, outcome)
    }

    async fn measure(
        &self,
        share: &Share,
        stage: &Stage,
        bench: &mut Bench,
        company: &Company,
        config: Option<&str>,
    ) -> Result<()> {
        bench.service.endpoints = stage.nodes().iter().map(|node| stage.endpoint(node)).collect();
        let devices = share.set_scene(stage, bench, company).await?;
        let upstreams = Vec::from_iter(stage.nodes().iter().map(Node::upstream));
        let mut balancers = Vec::new();
        for _ in 0..self.tablets.div_ceil(TABLETS_PER_BALANCER) {
            balancers.push(Haproxy::pass_tls(config, &upstreams, CONNECTIONS_PER_BALANCER).await?);
        }
        bench.service.endpoints =
            balancers.iter().map(|it| stage.launched.endpoint_at(it.address())).collect::<Result<_>>()?;

        let writer = share.write(bench).await?;
        stage.nodes().iter().try_for_each(Node::drop_page_cache)?;
        let lost =
            (zone(stage.leader().await?) + usize::from(self.lose == Lost::Follower)) % usize::from(ZONES);
        let start = SystemTime::now() + HEAD_START;
        let fault_at = start + self.seconds.mul_f64(self.at);
        bench.habits = Habits { fault_at: Some(fault_at), ..self.habits.habits() };
        let strike = async {
            clock::sleep_until(clock::micros(fault_at)).await;
            self.fault.strike(&Vec::from_iter(stage.nodes().iter().filter(|node| zone(node) == lost)))
        };
        let wave = async { tokio::try_join!(bench.wave(devices, start, self.seconds), strike) };
        let (fleet, ()) = step("the wave", wave).await?;
        step("the last tablets' return", fleet.wait_past_fault(bench.patience)).await?;
        bench.report.add(Phase::Writes, &Section::default().with_writes(writer.stop().await?));
        step("judging", bench.settle(Phase::Wave, &fleet)).await?;
        bench.stop(Phase::Wave, fleet).await;
        Ok(())
    }
}

/// The voters come first, so each zone has one.
fn zone(node: &Node) -> usize {
    node.index() % usize::from(ZONES)
}
