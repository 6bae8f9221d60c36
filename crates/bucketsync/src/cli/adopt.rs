//! `adopt`: an operator's word that the database in service.yaml is now the source, even if it lacks commits that tablets have.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketsync_ingest::{Phase, Reading, SourceStatus};
use clap::Args;
use reqwest::Url;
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
    /// The id of the source, if the databases of several are refused
    #[arg(long, value_name = "ID")]
    source: Option<String>,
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
        let is_refused = |it: &&SourceStatus| {
            it.stopped_because.as_ref().is_some_and(|why| why.contains("bucketsync adopt"))
        };
        let sources = client.status().await?.source.unwrap_or_default().sources;
        let id = self.source.clone().or_else(|| Some(sources.iter().find(is_refused)?.id.clone()));
        let mut route = Url::parse("admin:adopt")?;
        if let Some(id) = &self.source {
            route.query_pairs_mut().append_pair("source", id);
        }
        let address: String = client.post(route.as_str().trim_start_matches("admin:"), &()).await?;
        let started = Instant::now();
        let next = loop {
            let source = client.status().await?.source.unwrap_or_default();
            let own = source.sources.into_iter().find(|it| Some(&it.id) == id.as_ref());
            let Reading { phase, stopped_because, .. } = own.map_or(source.reading, |it| it.reading);
            if matches!(phase, Phase::Copying | Phase::Streaming) {
                break "Tablets get the differences once its tables have been compared.".into();
            }
            let why = stopped_because.unwrap_or_else(|| "it is still connecting".into());
            // A restore can need both commands.
            if why.contains("run `bucketsync deploy`") {
                break format!("But {why}.");
            }
            ensure!(started.elapsed() < PATIENCE, "the leader is not reading {address}: {why}");
            sleep(POLL).await;
        };
        let source = id.map_or("The source".into(), |id| format!("Source `{id}`"));
        self.remote.print(&address, |address| format!("{source} is now {address}. {next}"))
    }
}
