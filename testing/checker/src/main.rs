//! `bucketsync-checker`: see `docs/checker.md`.

mod soak;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use bucketsync_checker::record::Allowance;
use bucketsync_checker::source::{self, ItemId};
use bucketsync_checker::{Recorder, Target, Workload, judge_file};
use bucketsync_testkit::TokenSigner;
use clap::{Args, Parser};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

/// Checks that a sync service keeps its promises
#[derive(Parser)]
#[command(name = "bucketsync-checker", version)]
enum Command {
    /// Start a private source and cluster, inflict random faults, and judge the run
    Soak(soak::Soak),
    /// Create the checker's tables, and print the entries to append to `bucket_definitions`
    Setup {
        #[command(flatten)]
        database: Database,
        #[arg(long, default_value_t = 4000)]
        items: ItemId,
    },
    /// Write to the source, play tablets, and record both, until the time is up or a signal arrives
    Record(Record),
    /// Hold a record against every promise; fails if one was broken
    Judge {
        record: PathBuf,
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
struct Database {
    /// The source, as in postgresql://user@host:port/database
    #[arg(long, alias = "postgres", env = "CHECKER_SOURCE", value_name = "URI", hide_env_values = true)]
    source: String,
}

#[derive(Args)]
struct Record {
    /// The file to create
    record: PathBuf,
    #[command(flatten)]
    database: Database,
    /// Every node, as http://host:port. All must be up again when the run ends
    #[arg(long, env = "CHECKER_URLS", value_delimiter = ',', required = true)]
    url: Vec<String>,
    /// The secret from which `bucketsync-fleet client-auth` made its key
    #[arg(long, env = "CHECKER_JWT_SECRET", hide_env_values = true)]
    jwt_secret: String,
    /// With it, nodes are told to compact about once a second
    #[arg(long, env = "BUCKETSYNC_ADMIN_TOKEN", hide_env_values = true)]
    admin_token: Option<String>,
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// From then on, fold all history now and then, and let tablets be reset
    #[arg(long, value_name = "SECONDS")]
    fold_after: Option<u64>,
    /// Transactions a second
    #[arg(long, default_value_t = Workload::default().transactions_per_second)]
    rate: f64,
    /// Tablets that move between nodes, besides the one that stays with each
    #[arg(long, default_value_t = Workload::default().roaming_tablets)]
    tablets: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Record {
    async fn run(self) -> Result<()> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let signer = TokenSigner::es256(&self.jwt_secret);
        let target = Target {
            source: self.database.source,
            shards: Default::default(),
            urls: self.url,
            signer,
            admin_token: self.admin_token,
            other_definitions: None,
        };
        let workload = Workload {
            seed: self.seed,
            transactions_per_second: self.rate,
            roaming_tablets: self.tablets,
            ..Workload::default()
        };
        let recorder = Recorder::start(target, workload, &self.record).await?;
        let fold_later = async {
            sleep(Duration::from_secs(self.fold_after?)).await;
            recorder.note("folding");
            recorder.allow_from_now_on(Allowance::Loss { from: 0 });
            recorder.start_folding();
            None::<()>
        };
        tokio::select! {
            Some(()) = fold_later => {}
            () = sleep(Duration::from_secs(self.seconds)) => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        recorder.finish().await
    }
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Soak(soak) => soak.run().await?,
        Command::Setup { database, items } => {
            source::create(&database.source, items).await?;
            print!("{}", source::DEFINITIONS);
        }
        Command::Record(record) => record.run().await?,
        Command::Judge { record, json } => {
            let verdict = judge_file(&record)?;
            println!("{}", if json { serde_json::to_string(&verdict)? } else { verdict.to_string() });
            if !verdict.is_clean() {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
