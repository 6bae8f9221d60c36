//! Full-size benchmarks of the store and of compaction. Each checks its answers, and fails on a wrong one.
//! Data goes to the temporary folder, which `TMPDIR` sets.

mod churn;
mod downloads;
mod grown;
mod hot_bucket;
mod leader;
mod many_buckets;
mod meter;
mod process;

use std::path::PathBuf;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// With its columns, a row's JSON is about 300 bytes.
const BODY_BYTES: usize = 260;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Writes as Fieldline does to the store alone, and reports CPU, disk, writes and a restart.
    Churn(churn::Size),
    /// What a fresh tablet downloads when one old row stands in front of a long history.
    Downloads(downloads::Size),
    /// Fills a large store, and reports what grouping, the daily purge and a restart take.
    Grown(grown::Size),
    /// Compacts one huge bucket while thousands of tablets page through it and writes land.
    HotBucket(hot_bucket::Size),
    /// Overwrites many small buckets, and reports disk, writes, catch-ups and a restart.
    ManyBuckets(many_buckets::Size),
    /// Opens a store and compacts it, in a process that does nothing else.
    #[command(hide = true)]
    Alone {
        home: PathBuf,
        #[arg(long)]
        compact: bool,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Churn(size) => churn::run(&size),
        Command::Downloads(size) => downloads::run(&size),
        Command::Grown(size) => grown::run(&size),
        Command::HotBucket(size) => hot_bucket::run(&size),
        Command::ManyBuckets(size) => many_buckets::run(&size),
        Command::Alone { home, compact } => process::alone(&home, compact),
    }
}

/// A row among `rows`, where the lowest hundredth get about a fifth of all picks.
fn skewed(rng: &mut impl rand::Rng, rows: u32) -> u32 {
    (f64::from(rows) * rng.random::<f64>().powi(3)) as u32
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
