//! The whole system on one machine. It ends by comparing every tablet's rows with the source, and
//! leaves nothing behind.

mod dashboard;
mod other_source;
mod shards;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bucketsync_client::{Encoding, Format, Transport};
use bucketsync_fleet::{
    Arrival, Database, Device, Fleet, Habits, Layout, Pace, Rules, Service, Writer, technician_id,
};
use bucketsync_testkit::{Cluster, MongoDb, MySql, Postgres};
use clap::{Parser, ValueEnum};
use indicatif::{HumanCount, ProgressBar, ProgressFinish};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::dashboard::Dashboard;

const WRITER_CONNECTIONS: u64 = 8;
const ARRIVAL: Duration = Duration::from_secs(3);
const CATCH_UP_LIMIT: Duration = Duration::from_secs(120);

/// Runs a private database, three nodes, a write load and a fleet of tablets, until Ctrl-C
#[derive(Parser)]
#[command(name = "scripts/demo")]
struct Options {
    /// The database to sync from. MySQL and MongoDB get a smaller load, and 30 roaming tablets at most
    #[arg(long, value_enum, default_value_t = Source::Postgres)]
    source: Source,
    /// Sync from a Postgres directory and this many shards, between which a tenant moves each second
    #[arg(long, conflicts_with = "source", value_parser = clap::value_parser!(u8).range(2..=32))]
    shards: Option<u8>,
    /// How many tablets sync
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    tablets: u64,
    /// Row changes a second in the source
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// End by itself after this long
    #[arg(long)]
    seconds: Option<u64>,
    /// Do not open the status page in a browser
    #[arg(long)]
    no_open: bool,
    /// The bucketsync binary [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Source {
    Postgres,
    Mysql,
    Mongodb,
}

impl Options {
    /// For work that ends only with an error.
    async fn limit(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let limit = self.seconds.map_or(Duration::MAX, Duration::from_secs);
        tokio::time::timeout(limit, work).await.unwrap_or(Ok(()))
    }
}

struct Demo {
    // In the order in which they must end.
    fleet: Fleet,
    cluster: Cluster,
    database: Database,
    postgres: Postgres,
}

impl Demo {
    async fn start(options: &Options, binary: &Path) -> Result<Self> {
        let postgres = step("Starting Postgres", async { Postgres::start() }).await?;
        let layout = Layout::fieldline(options.tablets);
        let loading = format!("Loading {} rows", HumanCount(layout.slots() + layout.lookup_rows()));
        let database = step(&loading, Database::load(&postgres.url(), layout)).await?;
        let cluster = Cluster::builder(binary, &postgres, database.layout().rules(Rules::Buckets));
        let cluster = step("Starting three nodes, and copying the rows", cluster.start()).await?;

        let mut service = Service::new(&cluster.urls(), cluster.signer().clone())?;
        service.transports = vec![
            Transport::Http(Format::Ndjson, Encoding::Gzip),
            Transport::Http(Format::Bson, Encoding::Zstd),
            Transport::WebSocket,
        ];
        // Tablets drop out now and then, and come back to another node.
        let habits = Habits {
            online: Some(Duration::from_secs(60)),
            offline: Duration::from_secs(5),
            ..Habits::default()
        };
        let fleet = Fleet::start(Device::all(database.layout()), &service, habits, Arrival::now(ARRIVAL));
        Ok(Self { fleet, cluster, database, postgres })
    }

    /// Ends only with an error.
    async fn watch(&self, writer: &Writer) -> Result<()> {
        let mut dashboard = Dashboard::new();
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            dashboard.refresh(&self.cluster, &self.fleet, writer).await;
            restart_ended_nodes(&self.cluster, &dashboard)?;
        }
    }

    async fn judge(&self, writer: Writer) -> Result<()> {
        writer.stop().await?;
        step("Comparing tablets with Postgres", self.fleet.judge(&self.database, CATCH_UP_LIMIT)).await?;
        let tally = self.fleet.tally();
        ensure!(
            tally.wrong.is_empty(),
            "{} wrong answers:\n{}",
            tally.wrong.count,
            tally.wrong.examples.join("\n")
        );
        println!(
            "All {} tablets hold exactly their rows ({} in all), after {} verified checkpoints.",
            HumanCount(tally.judged_tablets),
            HumanCount(tally.judged_rows),
            HumanCount(tally.counters.checkpoints),
        );
        Ok(())
    }
}

/// `source` is its name and its URL.
async fn print_things_to_try(
    cluster: &Cluster,
    binary: &Path,
    (source, source_url): (&str, &str),
    user: &str,
    options: &Options,
) -> Result<()> {
    let (url, token, admin_token) = (cluster.node(0).url(), cluster.token(user), cluster.admin_token());
    let (leader, status_page) = (cluster.leader().await?, format!("{url}/status#token={admin_token}"));
    println!("\nStatus page  {status_page}");
    println!("Sync URLs    {}", cluster.urls().join("  "));
    println!("{source:<12} {source_url}");
    println!("\nSync as the user {user}:");
    println!("  curl -N {url}/sync/stream --json '{{}}' -H 'Authorization: Token {token}'");
    println!("Run an admin command (status, verify, compact, ...):");
    println!("  BUCKETSYNC_ADMIN_TOKEN={admin_token} {} status --url {url}", binary.display());
    if let Some(id) = leader.process_id() {
        println!("Crash the leader, node {} (it is restarted):\n  kill -9 {id}", leader.index());
    }
    println!("\nCtrl-C checks every tablet against {source}, and cleans up.\n");
    if !options.no_open && std::io::stdout().is_terminal() {
        // With no browser, the printed address is enough.
        let _ = open::that_detached(status_page);
    }
    Ok(())
}

fn restart_ended_nodes(cluster: &Cluster, dashboard: &Dashboard) -> Result<()> {
    for node in cluster.nodes() {
        if let Some(status) = node.exit_status() {
            dashboard.note(&format!("Node {} ended ({status}). Restarting it.", node.index()));
            node.restart()?;
        }
    }
    Ok(())
}

/// Shows a spinner during `work`, and then how long it took.
async fn step<T>(what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    let spinner =
        ProgressBar::new_spinner().with_message(what.to_owned()).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    let value = work.await?;
    spinner.finish_and_clear();
    println!("{what}: {:.1} s", spinner.elapsed().as_secs_f64());
    Ok(value)
}

/// `None` if Ctrl-C comes first.
async fn interruptible<T>(ctrl_c: &mut Signal, work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    tokio::select! {
        biased;
        _ = ctrl_c.recv() => Ok(None),
        result = work => result.map(Some),
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let ctrl_c = &mut signal(SignalKind::interrupt())?;

    let binary = &match &options.binary {
        Some(binary) => binary.clone(),
        None => std::env::current_exe()?.with_file_name("bucketsync"),
    };
    if let Some(count) = options.shards {
        return shards::run(count.into(), binary, &options, ctrl_c).await;
    }
    match options.source {
        Source::Mysql => return other_source::run::<MySql>("MySQL", binary, &options, ctrl_c).await,
        Source::Mongodb => return other_source::run::<MongoDb>("MongoDB", binary, &options, ctrl_c).await,
        Source::Postgres => {}
    }

    let Some(demo) = interruptible(ctrl_c, Demo::start(&options, binary)).await? else {
        bail!("interrupted")
    };
    let writer = Writer::start(&demo.database, Pace::steady(options.rate.into()), WRITER_CONNECTIONS).await?;
    print_things_to_try(
        &demo.cluster,
        binary,
        ("Postgres", &demo.postgres.url()),
        &technician_id(0),
        &options,
    )
    .await?;
    interruptible(ctrl_c, options.limit(demo.watch(&writer))).await?;
    println!();
    let verdict = interruptible(ctrl_c, demo.judge(writer)).await;
    if verdict.is_err() {
        eprintln!("The nodes' logs are in {}", demo.cluster.keep_logs()?.display());
    }
    verdict.map(drop)
}
