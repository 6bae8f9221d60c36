//! The command line.

mod adopt;
mod archive;
mod changes;
mod client;
mod deploy;
mod devices;
mod erase;
mod explain;
mod generate;
mod output;
mod preview;
mod row_security;
mod serve;
mod status;
mod test;
mod token;
mod validate;
mod verify;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bucketsync_config::{Environment, Loaded};
use bucketsync_rules::{JsonObject, Plan};
use clap::{Args, CommandFactory, Parser};
use clap_complete::Shell;

use self::client::Remote;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("BUCKETSYNC_COMMIT"), ")");

/// Syncs Postgres to offline-first apps over the PowerSync protocol
#[derive(Parser)]
#[command(name = "bucketsync", version = VERSION, max_term_width = 110)]
pub enum Command {
    /// Run a node
    Serve(serve::Serve),
    /// Show the cluster's health; fails if the node is not ready
    Status(Remote),
    /// Succeed if the node is ready for tablets; needs no token
    Ready(Remote),
    /// Check service.yaml, the sync config and the source, without changing anything
    Validate(validate::Validate),
    /// Test which rows a sync config gives to whom, with no node and no database
    Test(test::Test),
    /// Deploy a sync config, and wait until it is active
    Deploy(deploy::Deploy),
    /// Go back to an earlier sync config
    Rollback(deploy::Rollback),
    /// Print the active sync config, an earlier one, or the list of them
    Config(deploy::Config),
    /// Print code for an app
    #[command(subcommand)]
    Generate(generate::Generate),
    /// Show a user's buckets and connections, a row's buckets, or whether the user gets the row
    Explain(explain::Explain),
    /// List the fleet's devices, or cut off a user or a device
    #[command(subcommand)]
    Devices(devices::Devices),
    /// Compare the buckets on every node with the source; fails if they differ
    Verify(verify::Verify),
    /// Compact a node now, or pause or resume its automatic compaction
    Compact(changes::Compact),
    /// Remove deleted and overwritten rows from every file of every node; fails unless all have finished
    Erase(erase::Erase),
    /// Prove that the archive can be restored, or replace its contents
    #[command(subcommand)]
    Archive(archive::Archive),
    /// Show a bucket's checksum at a past checkpoint, or "folded"
    Checksum(status::Checksum),
    /// Change which nodes vote
    Voters(changes::Voters),
    /// Make a node read its keys, certificate and admin tokens again, as SIGHUP does
    Reload(Remote),
    /// Make a node hand over the lead, let its tablets go gradually, and exit
    Drain(Remote),
    /// Make tablets follow a database that the cluster has refused as not its own
    Adopt(adopt::Adopt),
    /// Remove one of several sources
    #[command(subcommand)]
    Sources(changes::Sources),
    /// Drop our replication slot, so that the source stops keeping WAL for us
    Teardown(changes::Teardown),
    /// Sign a client token for development, with a shared secret from service.yaml
    Token(token::Token),
    /// Print a completion script for a shell
    Completions { shell: Shell },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Serve(serve) => serve.run(),
            Self::Status(remote) => block_on(status::show(remote)),
            Self::Ready(remote) => block_on(status::probe(remote)),
            Self::Validate(validate) => block_on(validate.run()),
            Self::Test(test) => test.run(),
            Self::Deploy(deploy) => block_on(deploy.run()),
            Self::Rollback(rollback) => block_on(rollback.run()),
            Self::Config(config) => block_on(config.run()),
            Self::Generate(generate) => block_on(generate.run()),
            Self::Explain(explain) => block_on(explain.run()),
            Self::Devices(devices) => block_on(devices.run()),
            Self::Verify(verify) => block_on(verify.run()),
            Self::Compact(compact) => block_on(compact.run()),
            Self::Erase(erase) => block_on(erase.run()),
            Self::Archive(archive) => block_on(archive.run()),
            Self::Checksum(checksum) => block_on(checksum.run()),
            Self::Voters(voters) => block_on(voters.run()),
            Self::Reload(remote) => block_on(changes::reload(remote)),
            Self::Drain(remote) => block_on(changes::drain(remote)),
            Self::Adopt(adopt) => block_on(adopt.run()),
            Self::Sources(sources) => block_on(sources.run()),
            Self::Teardown(teardown) => block_on(teardown.run()),
            Self::Token(token) => token.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "bucketsync", &mut script);
                output::print(String::from_utf8(script)?)
            }
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[derive(Args)]
pub struct ConfigFile {
    /// The service config [default: $POWERSYNC_CONFIG_B64, $POWERSYNC_CONFIG_PATH, or ./service.yaml]
    #[arg(short, long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ConfigFile {
    fn load(&self) -> Result<Loaded> {
        let variables = std::env::vars_os();
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Ok(bucketsync_config::load(
            self.config.as_deref(),
            &variables.filter_map(text).collect::<Environment>(),
        )?)
    }
}

struct SyncFile {
    origin: String,
    text: String,
}

impl SyncFile {
    fn read(path: &Path) -> Result<Self> {
        let origin = path.display().to_string();
        let text = bucketsync_config::read_text(path).with_context(|| format!("cannot read {origin}"))?;
        Ok(Self { origin, text })
    }

    fn named_by(config: &bucketsync_config::Config) -> Option<Self> {
        config.sync_config.clone().map(|file| Self { origin: file.origin, text: file.text })
    }

    fn compile(&self, layout: &bucketsync_model::Layout) -> Result<Plan> {
        Plan::check_for(&self.text, layout).map_err(|errors| {
            anyhow!("the sync config is invalid\n{}", errors.render(&self.text, &self.origin, false))
        })
    }
}

fn json_object(text: &str) -> Result<JsonObject, String> {
    serde_json::from_str(text).map_err(|error| format!("expected a JSON object: {error}"))
}
