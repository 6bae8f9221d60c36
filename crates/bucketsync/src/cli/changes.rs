//! The commands that change a running cluster: `compact`, `voters`, `drain`, `sources` and `teardown`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use tokio::time::sleep;

use super::ConfigFile;
use super::client::Remote;
use super::output::{POLL, Progress, bytes, count, seconds};
use crate::admin::{CompactRequest, Switch, VotersChange};
use crate::node::Reloaded;
use crate::sources;

#[derive(Args)]
pub struct Compact {
    /// Also fold the history that would be kept; tablets that are behind then download their buckets again
    #[arg(long, group = "action")]
    fold_all: bool,
    /// Stop automatic compaction, until --resume or a restart
    #[arg(long, group = "action")]
    pause: bool,
    /// Start automatic compaction again
    #[arg(long, group = "action")]
    resume: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Compact {
    pub async fn run(self) -> Result<()> {
        let client = self.remote.connect()?;
        if self.pause || self.resume {
            let switch: Switch = client.post("compaction", &Switch { paused: self.pause }).await?;
            let state = if switch.paused { "paused" } else { "running" };
            return self.remote.print(&switch, |_| format!("Compaction is {state} on this node."));
        }
        let (progress, started) = (Progress::start("Compacting"), Instant::now());
        let reply: bucketsync_store::Report =
            client.post("compact", &CompactRequest { fold_all: self.fold_all }).await?;
        drop(progress);
        self.remote.print(&reply, |reply| {
            let (before, after) = (bytes(reply.disk_bytes_before), bytes(reply.disk_bytes_after));
            let (buckets, time) = (count(reply.buckets), seconds(started.elapsed().as_secs_f64()));
            let done =
                format!("Compacted {buckets} buckets in {time}. The store went from {before} to {after}.");
            match reply.buckets_deferred {
                0 => done,
                more => format!("{done}\n{more} more will follow when their readers have moved on."),
            }
        })?;
        ensure!(
            reply.proofs_failed == 0,
            "a rewrite failed its proof and replaced nothing; see the node's log"
        );
        Ok(())
    }
}

#[derive(Args)]
pub struct Voters {
    #[command(subcommand)]
    change: VotersChange,
    #[command(flatten)]
    remote: Remote,
}

impl Voters {
    pub async fn run(self) -> Result<()> {
        let progress = Progress::start("Changing the voters");
        let voters: Vec<String> = self.remote.connect()?.post("voters", &self.change).await?;
        drop(progress);
        self.remote.print(&voters, |voters| format!("The voters are {}.", voters.join(", ")))
    }
}

pub async fn reload(remote: Remote) -> Result<()> {
    let reloaded: Reloaded = remote.connect()?.post("reload", &()).await?;
    remote.print(&reloaded, |Reloaded { needs_restart }| {
        let done = "The node has reloaded its keys, certificate and admin tokens.";
        match needs_restart.join(", ") {
            parts if parts.is_empty() => done.into(),
            parts => format!("{done}\nChanges to these need a restart: {parts}."),
        }
    })
}

pub async fn drain(remote: Remote) -> Result<()> {
    let client = remote.connect()?;
    let tablets: u64 = client.post("drain", &()).await?;
    let progress = Progress::start("Letting tablets go");
    // The node answers until it exits, unless its supervisor has already started it again.
    while let Ok(status) = client.status().await
        && status.own.figures.draining
    {
        progress.show(Some((tablets.saturating_sub(status.own.figures.tablets), tablets)));
        sleep(POLL).await;
    }
    drop(progress);
    remote.print(&serde_json::json!({ "tablets": tablets }), |_| {
        format!("The node let {tablets} tablets go, and stopped.")
    })
}

#[derive(Subcommand)]
pub enum Sources {
    /// Take a source's rows off every tablet, drop its slot, and forget it
    Remove {
        /// Its id in service.yaml
        id: String,
        /// Confirm. The id can never be used again
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        remote: Remote,
    },
}

impl Sources {
    pub async fn run(self) -> Result<()> {
        let Self::Remove { id, yes, remote } = self;
        ensure!(yes, "this takes every row of source `{id}` off the tablets; add --yes to go ahead");
        let slots: Result<Vec<String>, String> = remote.connect()?.post("sources/remove", &id).await?;
        remote.print(&slots, |slots| match slots {
            Ok(_) => format!("Source `{id}` is removed. Take it out of service.yaml."),
            Err(why) => format!(
                "Source `{id}` is removed, but its slot is left, because {why}. If the database still runs, drop the slot \
                 with `bucketsync teardown --yes --config FILE`, where the file lists only that connection."
            ),
        })
    }
}

#[derive(Args)]
pub struct Teardown {
    /// Confirm. Tablets get no more changes, and a later start has to read every table again
    #[arg(long)]
    yes: bool,
    /// With no node running: the service config, for its source
    #[arg(short, long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// With a --config that lists several sources: the ids of those that are no longer read
    #[arg(long, value_name = "ID", value_delimiter = ',', requires = "config")]
    source: Vec<String>,
    /// With --config: the slot to drop, if several clusters have used this database
    #[arg(long, requires = "config")]
    slot: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

impl Teardown {
    pub async fn run(self) -> Result<()> {
        ensure!(
            self.yes,
            "this stops replication and removes our slot and record from the source; add --yes to go ahead"
        );
        let dropped: Vec<String> = match self.config {
            Some(path) => {
                sources::tear_down(&ConfigFile { config: Some(path) }.load()?.config, &self.source, self.slot)
                    .await?
            }
            None => self.remote.connect()?.post("teardown", &()).await?,
        };
        self.remote.print(&dropped, |dropped| match dropped.len() {
            0 => "The source has no slot or record of ours.".into(),
            _ => format!("Dropped {}.", dropped.join(", ")),
        })
    }
}
