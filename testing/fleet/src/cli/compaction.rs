//! Commit-to-tablet waits before, during and after the compaction of a backlog.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::launch::Launched;
use super::{HEAD_START, history, step};
use crate::bench::{Bench, Phase};
use crate::{Device, Pace, Writer};

pub struct Load {
    /// The changes that pile up.
    pub backlog: u64,
    /// Changes a second afterwards.
    pub rate: f64,
    pub connections: u64,
    /// How long to measure before the compaction, and after.
    pub steady: Duration,
}

/// Lets a backlog pile up uncompacted, and compacts it under connected tablets and steady writes.
pub async fn measure(bench: &mut Bench, devices: Vec<Device>, launched: &Launched, load: Load) -> Result<()> {
    launched.compact(&["--pause"]).await?;
    history(bench, load.backlog, load.connections).await?;
    let devices = step(format!("syncing {} tablets", devices.len()), bench.sync(devices)).await?;
    let fleet = bench.attend(devices).await?;
    let writer = Writer::start(&bench.database, Pace::steady(load.rate), load.connections).await?;
    bench.watch(Phase::Sync, &fleet, sleep(HEAD_START)).await;
    bench.hold(Phase::Steady, &fleet, load.steady).await?;
    let compacted = step("compacting", bench.watch(Phase::Compacting, &fleet, launched.compact(&[]))).await;
    bench.hold(Phase::Compacted, &fleet, load.steady).await?;
    writer.stop().await.and(compacted)?;
    step("judging", bench.settle(Phase::Compacted, &fleet)).await
}
