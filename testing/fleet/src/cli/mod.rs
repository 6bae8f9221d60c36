//! The command line. Progress goes to standard error, and figures to standard output.

mod compaction;
#[cfg(target_os = "linux")]
mod disk;
mod flags;
mod launch;
#[cfg(target_os = "linux")]
mod machine;
mod phases;
mod scenarios;
#[cfg(target_os = "linux")]
mod share;
mod whole;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::bench::{Bench, Phase, Report};
use crate::{Database, Layout, Pace, Rules, Shape};
use anyhow::Result;
use bucketsync_testkit::{Certificates, TokenSigner};

use self::flags::{Output, Size};

/// A writer has reached its pace by then.
const HEAD_START: Duration = Duration::from_secs(1);

/// Loads Fieldline, plays its tablets, and times any server that speaks the PowerSync protocol.
#[derive(clap::Parser)]
#[command(name = "bucketsync-fleet", version)]
pub enum Command {
    /// Run the whole benchmark in this process
    Bench(Box<whole::Whole>),
    /// Play one node's share of the full wave against a replica on cores of its own, and show where its CPU goes
    #[cfg(target_os = "linux")]
    Share(Box<share::Share>),
    /// Time routine jobs and failures beside a large cold archive, with memory in proportion
    #[cfg(target_os = "linux")]
    Grown(Box<share::Grown>),
    /// Lose one of three zones at the peak of a wave, behind HAProxy, and time its tablets from the fault
    #[cfg(target_os = "linux")]
    Zone(Box<share::Zone>),
    /// Time one cluster on a directory and its shards: idle, under uneven writes, and in a wave while tenants move
    #[cfg(target_os = "linux")]
    Shards(Box<share::Shards>),
    /// Mount a disk that is as slow as a default cloud volume at DIR/mount, until it is interrupted. It needs root
    #[cfg(target_os = "linux")]
    Disk(disk::Disk),
    /// Run any schema, sync config and write script against a private node, at several sizes
    Scenario(scenarios::Scenarios),
    /// Make and fill Fieldline's tables, and the publication `powersync`
    Load {
        #[arg(long, env = flags::POSTGRES, hide_env_values = true, value_name = "URI")]
        postgres: String,
        #[command(flatten)]
        size: Size,
    },
    /// Print the sync config
    Rules {
        #[arg(long, default_value = "fieldline")]
        shape: Shape,
        #[arg(long, env = flags::RULES, default_value = "buckets")]
        rules: Rules,
    },
    /// Print the `client_auth` section of a service.yaml that accepts the tablets' tokens
    ClientAuth {
        #[arg(long, env = flags::JWT_SECRET, hide_env_values = true)]
        jwt_secret: String,
    },
    /// Write a throwaway authority.pem, and a certificate.pem and key.pem from it for the servers
    Certificate {
        /// The servers' host names or addresses
        #[arg(long, value_delimiter = ',', default_value = "localhost,127.0.0.1")]
        names: Vec<String>,
        dir: PathBuf,
    },
    /// Write changes, on a schedule or as fast as possible
    Write(phases::Write),
    /// Bring a shard's tablets up to date, judge them, and save them
    Sync(phases::Sync),
    /// Bring a shard's saved tablets back in a wave, keep them connected, and judge them
    Wave(phases::Wave),
    /// Print a line of JSON each second, with what this machine and a process on it spent that second on
    #[cfg(target_os = "linux")]
    Machine(machine::Machine),
    /// Add up the reports that shards saved with --out
    Merge {
        #[arg(required = true, value_name = "FILE")]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Bench(whole) => whole.run().await?,
            #[cfg(target_os = "linux")]
            Self::Share(share) => Box::pin(share.run()).await?,
            #[cfg(target_os = "linux")]
            Self::Grown(grown) => Box::pin(grown.run()).await?,
            #[cfg(target_os = "linux")]
            Self::Zone(zone) => Box::pin(zone.run()).await?,
            #[cfg(target_os = "linux")]
            Self::Shards(shards) => Box::pin(shards.run()).await?,
            #[cfg(target_os = "linux")]
            Self::Disk(disk) => disk.run().await?,
            Self::Scenario(scenarios) => scenarios.run().await?,
            Self::Load { postgres, size } => drop(load(&postgres, size.layout()).await?),
            Self::Rules { shape, rules } => print!("{}", Layout::new(shape, 1).rules(rules)),
            Self::ClientAuth { jwt_secret } => {
                println!("client_auth: {}", TokenSigner::es256(&jwt_secret).client_auth());
            }
            Self::Certificate { names, dir } => Certificates::for_names(names)?.write_to(&dir)?,
            Self::Write(write) => write.run().await?,
            Self::Sync(sync) => sync.run().await?,
            Self::Wave(wave) => wave.run().await?,
            #[cfg(target_os = "linux")]
            Self::Machine(machine) => machine.run().await?,
            Self::Merge { reports, output } => {
                let mut merged = Report::load(&reports[0])?;
                reports[1..].iter().try_for_each(|path| merged.merge(&Report::load(path)?))?;
                output.finish(merged, Ok(()))?;
            }
        }
        Ok(())
    }
}

/// Reads a command's flags from other words than the command line's.
#[cfg(target_os = "linux")]
fn parse_flags<T: clap::Args>(words: impl IntoIterator<Item: AsRef<str>>) -> Result<T> {
    let command = T::augment_args(clap::Command::new("bucketsync-fleet").no_binary_name(true));
    let words = words.into_iter().map(|word| word.as_ref().to_owned());
    Ok(T::from_arg_matches(&command.try_get_matches_from(words)?)?)
}

async fn load(url: &str, layout: Layout) -> Result<Database> {
    let (rows, lookups, buckets) = (layout.slots(), layout.lookup_rows(), layout.buckets());
    let what = format!("loading {rows} rows in {buckets} buckets, and {lookups} lookup rows");
    step(what, Database::load(url, layout)).await
}

async fn history(bench: &mut Bench, changes: u64, connections: u64) -> Result<()> {
    let write = bench.write(Phase::History, Pace::Bulk { changes }, connections);
    step(format!("{changes} changes of history"), write).await
}

/// Says what is being done, and then how long it took.
async fn step<T>(what: impl AsRef<str>, work: impl Future<Output = Result<T>>) -> Result<T> {
    eprint!("{} ... ", what.as_ref());
    let start = Instant::now();
    let outcome = work.await;
    eprintln!("{}{:.1} s", if outcome.is_ok() { "" } else { "failed after " }, start.elapsed().as_secs_f64());
    outcome
}
