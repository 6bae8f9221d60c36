//! The `bucketsync` program: [`node`] runs a node, [`admin`] is what it tells operators, and [`cli`] asks.

mod admin;
mod allocator;
mod cli;
mod logging;
mod node;
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
mod resolver;
mod sources;

use std::process::ExitCode;

use clap::Parser;

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// What this program was built from, or `unknown`.
const COMMIT: &str = env!("BUCKETSYNC_COMMIT");

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    resolver::use_only_built_in_sources();
    match cli::Command::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            if tracing::dispatcher::has_been_set() {
                tracing::error!("stopping: {error:#}");
            } else {
                eprintln!("error: {error:#}");
            }
            ExitCode::FAILURE
        }
    }
}
