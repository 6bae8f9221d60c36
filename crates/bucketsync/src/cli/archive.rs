//! `bucketsync archive`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bucketsync_cluster::rehearse_restore;
use bucketsync_disk::Dir;
use bucketsync_ingest::RowIndex;
use bucketsync_store::{Maintenance, Store};
use clap::Subcommand;

use super::ConfigFile;
use super::client::{Client, Remote};
use super::output::{self, Progress, bytes, count};
use crate::admin::archive::ArchiveReply;
use crate::node::{ArchiveOrder, Machine, settings};

#[derive(Subcommand)]
pub enum Archive {
    /// Restore the archive into a temporary directory, and check every byte; needs no running node
    Verify {
        #[command(flatten)]
        config: ConfigFile,
        /// Where to make that directory, which needs as much room as a voter's [default: $TMPDIR]
        #[arg(long, value_name = "DIR")]
        scratch: Option<PathBuf>,
    },
    /// Replace all that the archive holds with this cluster's data, even if it is another cluster's
    Reset {
        /// Confirm
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        remote: Remote,
    },
}

impl Archive {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Verify { config, scratch } => {
                verify(config, scratch.unwrap_or_else(std::env::temp_dir)).await
            }
            Self::Reset { yes, remote } => {
                ensure!(
                    yes,
                    "this deletes what the archive holds, whichever cluster wrote it; add --yes to go ahead"
                );
                let progress = Progress::start("Uploading the data");
                let reply: ArchiveReply = remote
                    .connect()?
                    .post("archive", &ArchiveOrder::Reset)
                    .await
                    .context("the reset did not finish")?;
                drop(progress);
                remote
                    .print(&reply, |_| "The archive now holds this cluster's data, and nothing else.".into())
            }
        }
    }
}

async fn verify(file: ConfigFile, scratch: PathBuf) -> Result<()> {
    let config = file.load()?.config;
    let archive = settings::archiving(&config)?.context("the config has no `archive`")?.archive;
    let mut dir = tempfile::Builder::new();
    let dir =
        dir.prefix("bucketsync-archive-").permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
    let dir = dir.tempdir_in(&scratch).with_context(|| format!("cannot use {}", scratch.display()))?;
    let store = Store::open(dir.path().join("store"), settings::store(&config))?;
    let index = RowIndex::open_in(Dir::create(dir.path().join("index"))?, settings::row_index(&config))?;
    let (_maintenance, progress) =
        (Maintenance::spawn(store.clone()), Progress::start("Restoring the archive"));
    let rehearsal = tokio::select! {
        outcome = rehearse_restore(&archive, Arc::new(Machine::new(store.clone(), index))) => outcome,
        // The directory holds users' rows.
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    let cannot = || format!("the archive {} cannot be restored", archive.url());
    let rehearsal = rehearsal.with_context(cannot)?;
    store.flush().with_context(cannot)?;
    drop(progress);
    output::print(format!(
        "The archive {} can be restored.\n\
         Source      {}\n\
         Written     {} s ago\n\
         Checkpoint  {}, by sync config {}\n\
         Checked     {} of files, and {} log entries\n",
        archive.url(),
        rehearsal.source_address,
        rehearsal.written_at.elapsed().unwrap_or_default().as_secs(),
        store.published(),
        store.catalog().map_or(0, |catalog| catalog.version),
        bytes(rehearsal.image_bytes),
        count(rehearsal.entries),
    ))
}

/// Waits briefly until any archive has all that is committed, and otherwise warns that it lacks `what`.
pub async fn sync(client: &Client, what: &str) {
    let synced: Result<ArchiveReply> = client.post("archive", &ArchiveOrder::Sync).await;
    if let Err(why) = synced {
        eprintln!("warning: the archive does not have this {what} yet: {why:#}");
    }
}
