//! `adopt`: an operator's word that the database in service.yaml is now the source, even if it lacks commits that tablets have.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketsync_ingest::Phase;
use clap::Args;
use tokio::time::sleep;

use super::client::Remote;
use super::output::POLL;

/// The leader tries the source again every second.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Adopt {
    /// Confirm. Tablets lose every row that the database lacks, and gain every row that it has for them
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Adopt {
    pub async fn run(self) -> Result<()> {
        ensure!(
            self.yes,
            "this makes every tablet follow the database that `status` names; add --yes to go ahead"
        );
        let client = self.remote.connect()?;
        let address: String = client.post("adopt", &()).await?;
        let started = Instant::now();
        let next = loop {
            let source = client.status().await?.source.unwrap_or_default();
            if matches!(source.phase, Phase::Copying | Phase::Streaming) {
                break "Tablets get the differences once its tables have been compared.".into();
            }
            let why = source.stopped_because.unwrap_or_else(|| "it is still connecting".into());
            // A restore can need both commands.
            if why.contains("run `bucketsync deploy`") {
                break format!("But {why}.");
            }
            ensure!(started.elapsed() < PATIENCE, "the leader is not reading {address}: {why}");
            sleep(POLL).await;
        };
        self.remote.print(&address, |address| format!("The source is now {address}. {next}"))
    }
}
