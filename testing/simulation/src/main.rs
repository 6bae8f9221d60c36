//! Runs many seeds, or one with its story.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_simulation::{Mix, Outcome, Topology, run_all};
use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the cluster and its source under simulated faults. The exit status is non-zero if a promise is broken.
#[derive(Parser)]
struct Arguments {
    /// The first seed. The tests run those below the default.
    #[arg(long, default_value_t = 1000)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    /// Run only this seed, and print what happens. RUST_LOG chooses the detail.
    #[arg(long, conflicts_with_all = ["first", "count"])]
    seed: Option<u64>,
    /// Draw many migrations, deploys and faults of the source, and few of the nodes.
    #[arg(long)]
    ingest: bool,
    /// Also lose and restore the whole cluster and the source, beside an archive that fails, and serve without a majority.
    #[arg(long, conflicts_with = "ingest")]
    disasters: bool,
    /// Read a directory and shards, in any of the three mixes.
    #[arg(long)]
    several: bool,
    /// The same, with tenants that keep moving between the shards.
    #[arg(long, conflicts_with = "several")]
    tenants: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let (first, count) = arguments.seed.map_or((arguments.first, arguments.count), |seed| (seed, 1));
    if arguments.seed.is_some() {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info,openraft=off".into());
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_target(false).init();
    }

    let done = AtomicU64::new(0);
    let finished = |outcome: &Outcome| {
        if let Some(breach) = &outcome.breach {
            println!("seed {}: {breach}", outcome.seed);
        }
        let done = done.fetch_add(1, Ordering::Relaxed) + 1;
        if done.is_multiple_of(500) {
            eprintln!("{done} of {count} seeds run");
        }
    };
    let mix = match arguments {
        Arguments { ingest: true, .. } => Mix::Ingest,
        Arguments { disasters: true, .. } => Mix::Disasters,
        _ => Mix::Nodes,
    };
    let topology = match arguments {
        Arguments { several: true, .. } => Topology::SeveralSources,
        Arguments { tenants: true, .. } => Topology::Tenants,
        _ => Topology::OneSource,
    };
    let outcomes = run_all(mix, topology, first..first.saturating_add(count), finished);
    for (what, total) in bucketsync_simulation::totals(&outcomes) {
        println!("{total:>12}  {what}");
    }
    let failed = outcomes.iter().filter(|outcome| outcome.breach.is_some()).count();
    let digest = outcomes.iter().fold(0, |digest, outcome| digest ^ outcome.digest);
    println!("{failed} of {count} seeds broke a promise (digest {digest:016x})");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
