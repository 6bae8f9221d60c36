//! `bucketsync-checker soak`: random faults on local processes.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketsync_checker::{Fault, Server, Setup, Workload};
use bucketsync_testkit::{ClusterBuilder, MongoDb, MySql, Postgres};
use clap::{Args, ValueEnum, value_parser};
use rand::prelude::*;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::sleep;

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Postgres,
    Mysql,
    Mongodb,
}

#[derive(Args)]
pub struct Soak {
    /// The kind of server to start
    #[arg(long, default_value = "postgres", conflicts_with = "fieldline")]
    source: Kind,
    /// How many rounds
    #[arg(long, default_value_t = 50)]
    faults: usize,
    /// Two or three faults in each round, among them restores, failovers, changed addresses and stale DNS
    #[arg(long)]
    together: bool,
    /// Two faults in each round, one of them a disaster, with an archive and `serve_stale_seconds`
    #[arg(long, conflicts_with = "together")]
    disasters: bool,
    /// Also run migrations and deploys, with Sync Streams and a table with no key
    #[arg(long)]
    migrations: bool,
    /// Also read this many Postgres shards, whose rows the source grants. Faults of the source strike any of them too
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=4), conflicts_with = "fieldline")]
    shards: u8,
    /// Keep moving tenants between the shards
    #[arg(long, requires = "shards", conflicts_with = "source")]
    moves: bool,
    /// Also put an import, a backfill or a purge into a transaction every few seconds
    #[arg(long, conflicts_with_all = ["source", "fieldline", "shards"])]
    bulk: bool,
    /// Fixes the faults and the transactions, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(3..=7))]
    voters: u8,
    #[arg(long, default_value_t = 1)]
    replicas: u8,
    /// Also write this many changes a second of the Fieldline load, with the `bucketsync-fleet` beside this program
    #[arg(long, value_name = "RATE")]
    fieldline: Option<u32>,
    /// The server [default: the `bucketsync` beside this program]
    #[arg(long, value_name = "FILE")]
    server: Option<PathBuf>,
}

impl Soak {
    pub async fn run(self) -> Result<()> {
        match self.source {
            Kind::Postgres => {
                let mut load = JoinSet::new();
                let mut beside = None;
                if let Some(rate) = self.fieldline {
                    let fleet = std::env::current_exe()?.with_file_name("bucketsync-fleet");
                    let postgres = Postgres::start()?;
                    run_fleet(&fleet, &postgres.url(), &["load", "--tablets", "1000"]).await?;
                    let rules = run_fleet(&fleet, &postgres.url(), &["rules"]).await?;
                    load.spawn(keep_writing(fleet, postgres.url(), rate));
                    beside = Some((postgres, rules));
                }
                if self.bulk {
                    // Before version 17, Postgres would send these transactions only after their commits.
                    let postgres = Postgres::start()?;
                    postgres.sql("ALTER ROLE ALL SET logical_decoding_work_mem = '4MB'")?;
                    beside = Some((postgres, "bucket_definitions:\n".into()));
                }
                self.run_on(beside, load).await
            }
            Kind::Mysql => self.run_on::<MySql>(None, JoinSet::new()).await,
            Kind::Mongodb => self.run_on::<MongoDb>(None, JoinSet::new()).await,
        }
    }

    /// `load` writes the other load, which is `beside` the checker's.
    async fn run_on<S: Server>(self, beside: Option<(S, String)>, mut load: JoinSet<()>) -> Result<()> {
        let (program, seed) = (std::env::current_exe()?, self.seed.unwrap_or_else(rand::random));
        println!("seed {seed}");
        let setup = Setup {
            voters: self.voters.into(),
            replicas: self.replicas.into(),
            shards: self.shards.into(),
            moves_tenants: self.moves,
            workload: Workload {
                seed,
                migrates: self.migrations,
                has_bulk_jobs: self.bulk,
                ..Workload::default()
            },
            has_archive: self.disasters,
            serves_stale: self.disasters,
            customise: ClusterBuilder::host_names,
            beside,
            ..Setup::new(self.server.unwrap_or(program.with_file_name("bucketsync")))
        };
        let mut rig = setup.start().await?;
        let mut random = StdRng::seed_from_u64(seed);
        for count in 0..self.faults {
            // Until then, only a loss lets a tablet download anything twice.
            if count == self.faults / 2 {
                rig.recorder.start_folding();
            }
            let nodes = rig.cluster.nodes().len();
            let round = match (self.disasters, self.together) {
                (true, _) => Fault::random_disasters(&mut random, nodes),
                (_, true) => Fault::random_round(&mut random, nodes),
                _ => vec![Fault::random(&mut random, nodes)],
            };
            if self.shards > 0 {
                rig.struck_shard = random.random_range(0..=usize::from(self.shards)).checked_sub(1);
            }
            println!("{:4} {round:?}", count + 1);
            rig.inflict_together(&round).await?;
        }
        load.shutdown().await;
        println!("{}", rig.finish().await?);
        Ok(())
    }
}

/// The writer ends whenever Postgres does.
async fn keep_writing(fleet: PathBuf, postgres: String, rate: u32) {
    loop {
        let _ = run_fleet(&fleet, &postgres, &["write", "--timed", &format!("{rate}:3600")]).await;
        sleep(Duration::from_millis(200)).await;
    }
}

async fn run_fleet(fleet: &Path, postgres: &str, args: &[&str]) -> Result<String> {
    let mut command = Command::new(fleet);
    command.args(args).env("FLEET_POSTGRES", postgres).stdin(Stdio::null()).kill_on_drop(true);
    let output = command.output().await.with_context(|| format!("cannot run {}", fleet.display()))?;
    ensure!(output.status.success(), "{args:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
