//! The same wave at several multiples of what the servers can bear.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use tokio::time::Instant;

use super::{Bench, Phase};
use crate::{Device, Pace, Writer};

/// The writer has reached its pace by the time that a wave starts.
const HEAD_START: Duration = Duration::from_secs(2);

impl Bench {
    /// The tablets a second that the servers finish when they come a few at a time, and leave. `devices` stay as they are.
    pub async fn capacity(&mut self, devices: &[Device]) -> Result<f64> {
        let (copies, start) = (self.copy(devices).await?, Instant::now());
        let fleet = self.visit(copies).await?;
        let per_second = fleet.size() as f64 / start.elapsed().as_secs_f64();
        self.stop(Phase::Sync, fleet).await;
        Ok(per_second)
    }

    /// Brings back a copy of `devices` at this rate, under steady writes, and judges them. It adds a point to the report's
    /// sweep.
    pub async fn sweep_point(
        &mut self,
        devices: &[Device],
        per_second: f64,
        writes: Pace,
        connections: u64,
    ) -> Result<()> {
        let (copies, over) =
            (self.copy(devices).await?, Duration::from_secs_f64(devices.len() as f64 / per_second));
        let writer = Writer::start(&self.database, writes, connections).await?;
        let fleet = self.wave(copies, SystemTime::now() + HEAD_START, over).await;
        let point = self.report.sections.remove(&Phase::Wave);
        self.report.sweep.extend(point);
        writer.stop().await?;
        let fleet = fleet?;
        self.settle(Phase::Sync, &fleet).await?;
        self.stop(Phase::Sync, fleet).await;
        Ok(())
    }

    pub(crate) async fn copy(&self, devices: &[Device]) -> Result<Vec<Device>> {
        let mut copies: Vec<_> = postcard::from_bytes(&postcard::to_stdvec(devices)?)?;
        self.list_buckets(&mut copies).await?;
        Ok(copies)
    }
}
