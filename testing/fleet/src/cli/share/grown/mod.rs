//! Fieldline grown: a busy company that is a twentieth of the rows, beside a cold archive, with memory in proportion.

mod archive;
mod jobs;
mod machine;
mod reader;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde_json::Value;

use self::archive::Archive;
use self::jobs::Jobs;
use self::machine::Machines;
use super::super::flags::{Output, seconds};
use super::super::step;
use super::Share;
use super::company::Company;
use super::stage::Stage;
use crate::Rules;

/// The company is then a twentieth of the rows. At 150 million it is the one that `share` plays.
const ROWS_PER_TABLET: u64 = 10_000;
/// 24 GB for a billion rows, of which the row index's cache gets 8.
const BUDGET_BYTES_PER_ROW: u64 = 24;
const LEAST_BUDGET_MB: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Part {
    /// Steady writes, before and after `kill -9`
    Ingest,
    /// A new replica joins under writes, and later comes back after an absence
    Replica,
    /// One node's share of the wave, on that replica
    Wave,
    /// A backfill and a purge in key order, 2,000 rows to a commit
    Batches,
    /// Commits of a million rows, on four cores
    Commit,
    Verify,
    /// A new definition over the archive
    Deploy,
    /// The slot is lost
    Repair,
}

#[derive(Args)]
pub struct Grown {
    /// In all, with those of lookups
    #[arg(long, value_parser = clap::value_parser!(u64).range(60 * ROWS_PER_TABLET..=4_000_000_000))]
    rows: u64,
    /// The server's binary [default: bucketsync, beside this program]
    #[arg(long, value_name = "PATH")]
    bucketsync: Option<PathBuf>,
    /// What to measure after the first copy, in this order
    #[arg(long, value_delimiter = ',', default_value = "ingest,replica,batches,commit,verify,repair,deploy")]
    only: Vec<Part>,
    /// Each node's memory, with its page cache [default: 24 bytes a row, or 256]
    #[arg(long)]
    memory_mb: Option<u64>,
    /// Give each node a disk of 3,000 IOPS and 125 MiB/s, and have the kernel hold it to its memory. It needs root
    #[arg(long)]
    capped: bool,
    /// Changes a second. The bulk jobs and the replica's absence grow with it
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u64).range(25..))]
    rate: u64,
    /// The longest that `verify` is watched, and the deploy or the repair if it comes last. Steady writes, the backfill and the purge each last a third of it
    #[arg(long, value_parser = seconds, default_value = "60")]
    seconds: Duration,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Give up when any one wait for the servers lasts this long
    #[arg(long, value_parser = seconds, default_value = "3600", value_name = "SECONDS")]
    patience: Duration,
    #[command(flatten)]
    output: Output,
}

impl Grown {
    pub async fn run(self) -> Result<()> {
        let share = self.share()?;
        let company = Company::new(share.tablets, self.seed);
        let archive = Archive { rows: self.rows - company.layout.slots() - company.layout.lookup_rows() };
        let memory_mb =
            self.memory_mb.unwrap_or(((self.rows * BUDGET_BYTES_PER_ROW) >> 20).max(LEAST_BUDGET_MB));

        // Made first, so that it ends after the nodes.
        let machines = Machines::new(memory_mb << 20, self.capped)?;
        let (stage, mut bench) = Stage::prepare(&share, &company).await?;
        step(format!("loading {} cold rows", archive.rows), archive.load(&bench.database)).await?;
        let cluster = &stage.launched.cluster;
        let rules = company.layout.rules(Rules::Buckets).to_owned()
            + &Archive::definition("archive", "*")
            + &Archive::clock_definition();
        fs::write(cluster.sync_config_path(), &rules)?;
        let mut config: Value = serde_json::from_slice(&fs::read(cluster.config_path())?)?;
        config["tuning"]["memory_mb"] = memory_mb.into();
        fs::write(cluster.config_path(), config.to_string())?;

        machines.admit(cluster.nodes())?;
        let (options, share, company, archive) = (&self, &share, &company, &archive);
        let mut jobs = Jobs {
            options,
            share,
            company,
            archive,
            rules,
            stage: &stage,
            bench: &mut bench,
            machines: &machines,
            figures: Vec::new(),
        };
        jobs.note("memory.budget_mb", memory_mb as f64);
        let outcome = tokio::select! {
            outcome = stage.launched.guard(jobs.run()) => outcome,
            Err(error) = machines.watch(cluster.nodes()) => Err(error),
        };
        jobs.note_usage();
        let figures = jobs.figures;
        let mut report = bench.report;
        report.summary = figures;
        stage.launched.keep_logs_unless(outcome.is_ok() && report.verdict().is_ok())?;
        self.output.finish(report, outcome)
    }

    /// What `share` would be given for the wave.
    fn share(&self) -> Result<Share> {
        let (tablets, patience) = (self.rows / ROWS_PER_TABLET, self.patience.as_secs_f64());
        let share =
            Share::with_flags(&format!("--only wave --voters 1 --tablets {tablets} --patience {patience}"))?;
        Ok(Share { bucketsync: self.bucketsync.clone(), capped: self.capped, seed: self.seed, ..share })
    }
}
