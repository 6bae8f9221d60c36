//! An archive in a folder, and its faults.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bucketsync_testkit::{Cluster, ClusterBuilder, wait_for};
use tokio::process::Command;

use super::{DiskTrouble, Rig, Server};
use crate::source::{self, Tick};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// Every call fails.
    Away,
    /// It can be read, but writes wait, so it lags.
    Hung,
    /// Another cluster, with a source of its own, is started on it.
    SecondCluster,
}

/// Nodes reach it through a link, which leads to a folder or to a plain file.
pub(super) struct Folder(PathBuf);

impl Folder {
    pub fn create(parent: &Path) -> Result<Self> {
        let folder = Self(parent.join("archive"));
        fs::create_dir_all(folder.0.join("objects"))?;
        fs::write(folder.0.join("file"), "")?;
        folder.lead_to("objects").map(|()| folder)
    }

    fn lead_to(&self, name: &str) -> Result<()> {
        symlink(self.0.join(name), self.0.join("next"))?;
        Ok(fs::rename(self.0.join("next"), self.0.join("link"))?)
    }

    pub fn bring_back(&self) -> Result<()> {
        self.lead_to("objects")
    }

    pub fn configure(&self, builder: ClusterBuilder) -> ClusterBuilder {
        builder
            .configure(|it| it["archive"]["url"] = format!("file://{}", self.0.join("link").display()).into())
    }
}

impl<S: Server> Rig<S> {
    /// Waits until the archive has all that tablets have seen, and returns that tick.
    pub async fn await_archive(&self) -> Result<Tick> {
        let (seen, began) = (self.recorder.seen(), Instant::now());
        let has_caught_up = async || {
            let (leader, waited) = (self.cluster.leader().await.ok()?, began.elapsed().as_secs_f64());
            let lag = leader.metric("bucketsync_archive_lag_seconds").await.ok()?;
            // A new leader counts from its own start, so only one that has written counts.
            let uploaded = leader.metric("bucketsync_archive_uploaded_bytes_total").await.ok()?;
            (lag < waited && uploaded > 0.0).then_some(seen)
        };
        wait_for("the archive to catch up", has_caught_up).await
    }

    pub(super) async fn verify_archive(&self) -> Result<()> {
        let mut command = Command::new(&self.server);
        let output =
            command.args(["archive", "verify", "--config"]).arg(self.cluster.config_path()).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// It lasts until [`heal`](Self::heal). A second cluster lasts as long as what is returned.
    pub async fn strike_archive(&self, fault: ArchiveFault) -> Result<Option<(Cluster, S)>> {
        let folder = self.archive.as_ref().context("the rig has no archive")?;
        match fault {
            ArchiveFault::Away => folder.lead_to("file")?,
            ArchiveFault::Hung => self.trouble(&folder.0.join("objects"), DiskTrouble::Hung)?,
            ArchiveFault::SecondCluster => {
                let (source, config) =
                    (S::launch().await?, format!("bucket_definitions:\n{}", source::DEFINITIONS));
                source::create(&source.url(), 100).await?;
                let second = folder
                    .configure(Cluster::builder(&self.server, &source, &config))
                    .voters(1)
                    .start()
                    .await?;
                let is_refused = async || {
                    let problems = second.node(0).status().await.ok()?["problems"].to_string();
                    problems.contains("it is that of another cluster").then_some(())
                };
                wait_for("the second cluster to be refused", is_refused).await?;
                return Ok(Some((second, source)));
            }
        }
        Ok(None)
    }
}
