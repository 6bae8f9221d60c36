//! A tablet that reads the archive, and so waits for whatever holds that table's own readers.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketsync_client::{Mode, Transport};
use serde_json::{Map, Value};
use tokio::time::{interval, sleep, timeout};
use tokio_postgres::Client;

use super::archive::CLOCK_ROW;
use crate::scenario::{BEAT, ScenarioTablet};
use crate::{Database, Service, clock};

/// The md5 of 100. It has 1,500 of 10 million rows, and 9,000 of 150 million.
const TENANT: &str = "f899139d-f5e1-0593-9643-1415e770c6dd";

pub struct Reader {
    tablet: ScenarioTablet,
    service: Service,
    client: Client,
}

impl Reader {
    pub async fn new(service: &Service, database: &Database) -> Result<Self> {
        let claims = Map::from_iter(
            [("sub", "reader"), ("tenant", TENANT)].map(|(name, it)| (name.into(), it.into())),
        );
        let tablet = ScenarioTablet::new(0, claims, CLOCK_ROW, &service.signer, Mode::Full)?;
        Ok(Self { tablet, service: service.clone(), client: database.connect().await? })
    }

    /// Also gives the longest that a change to the archive took to reach the tablet meanwhile, in seconds.
    pub async fn beside<T>(
        &self,
        job: impl Future<Output = Result<T>>,
        patience: Duration,
    ) -> Result<(T, f64)> {
        let timed = async {
            self.catch_up(patience).await?;
            self.tablet.worst_wait_us.store(0, Relaxed);
            let outcome = job.await?;
            self.catch_up(patience).await?;
            Ok((outcome, self.tablet.worst_wait_us.load(Relaxed) as f64 / 1e6))
        };
        tokio::select! {
            outcome = timed => outcome,
            Err(error) = self.beat() => Err(error),
            Err(error) = self.tablet.sync(&self.service.endpoints[0], Transport::default()) => Err(error),
        }
    }

    async fn beat(&self) -> Result<()> {
        let mut ticks = interval(BEAT);
        loop {
            ticks.tick().await;
            self.client
                .batch_execute(&format!("UPDATE archive SET n = {} WHERE id = '{CLOCK_ROW}'", clock::now()))
                .await?;
        }
    }

    async fn catch_up(&self, patience: Duration) -> Result<()> {
        let now = clock::now();
        let caught_up = async {
            while self.tablet.clock_us.load(Relaxed) < now {
                sleep(BEAT / 4).await;
            }
        };
        let failure = || format!("the archive's reader is behind: {}", self.tablet.last_failure.lock());
        timeout(patience, caught_up).await.with_context(failure)
    }

    /// Compares its rows with Postgres's, and gives their number. Nothing may have changed them since [`Self::beside`].
    pub async fn judge(&self) -> Result<usize> {
        let rows = self
            .client
            .query(&format!("SELECT id::text, n FROM archive WHERE tenant = '{TENANT}'"), &[])
            .await?;
        let wanted =
            BTreeMap::<String, Option<i64>>::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
        let (tablet, mut held) = (self.tablet.tablet.lock(), BTreeMap::new());
        for (row, data) in tablet.rows().filter(|(row, _)| &*row.table == "archive") {
            held.insert(row.id.to_string(), serde_json::from_str::<Value>(data)?["n"].as_i64());
        }
        ensure!(held == wanted && !held.is_empty(), "the archive's reader has other rows than Postgres");
        Ok(held.len())
    }
}
