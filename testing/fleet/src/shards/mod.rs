//! A load on a directory and its shards, and the tablets that judge it.

mod load;
mod tablet;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bucketsync_client::{Encoding, Endpoint, Format, Mode, Transport};
use bucketsync_testkit::Cluster;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub use self::load::{Databases, Load, RULES, Tenant};
pub use self::tablet::TenantTablet;
use crate::clock;
use crate::simulator::first_difference;

const TRANSPORT: Transport = Transport::Http(Format::Ndjson, Encoding::Identity);
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Tablets {
    pub all: Vec<Arc<TenantTablet>>,
    tasks: JoinSet<Result<()>>,
}

impl Tablets {
    /// Adds so many, evenly over this time. They take the tenants and the nodes in turn. `mode` is given the tenant.
    pub fn connect(
        &mut self,
        cluster: &Cluster,
        load: &Load,
        (count, time): (usize, Duration),
        mode: impl Fn(usize) -> Mode,
    ) -> Result<()> {
        let (start_us, nodes) = (clock::now(), cluster.nodes());
        for nth in 0..count {
            let number = self.all.len();
            // A stride that is prime to nearly any count spreads a few tablets over busy and quiet tenants.
            let tenant = number * 7919 % load.tenants.len();
            let due_us = start_us + (time.as_micros() as usize * nth / count) as u64;
            let token = cluster.token(&format!("u{tenant}"));
            let tablet = Arc::new(TenantTablet::new(number, tenant, token, mode(tenant), due_us));
            let endpoint: Endpoint = nodes[number % nodes.len()].url().parse().map_err(anyhow::Error::msg)?;
            self.all.push(tablet.clone());
            self.tasks.spawn(async move { tablet.sync(&endpoint, TRANSPORT).await });
        }
        Ok(())
    }

    /// Fails if a tablet has been given a wrong answer.
    pub fn ensure_right(&mut self) -> Result<()> {
        self.tasks.try_join_next().transpose()?.unwrap_or(Ok(()))
    }

    pub async fn await_arrivals(&mut self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while let Some(late) = self.all.iter().find(|it| it.arrived_us.load(Relaxed) == 0).map(|it| it.tenant)
        {
            self.ensure_right()?;
            ensure!(Instant::now() < deadline, "a tablet of tenant {late} has no rows after {PATIENCE:?}");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Waits until each tablet that keeps its rows has those of its tenant's home. Returns how many rows that is.
    pub async fn judge(&mut self, databases: &Databases, load: &Load) -> Result<usize> {
        let (deadline, mut judged) = (Instant::now() + PATIENCE, 0);
        for each in self.all.clone().into_iter().filter(|it| it.tablet.lock().mode() == Mode::Full) {
            let rows = databases.rows(load, each.tenant).await?;
            let truth = || rows.iter().map(|(id, row)| (("items", id.as_str()), row.as_str())).collect();
            while let Some(difference) = { first_difference(&each.tablet.lock(), truth()) } {
                self.ensure_right()?;
                if Instant::now() > deadline {
                    bail!("tenant {} has wrong rows: {difference}", each.tenant);
                }
                sleep(Duration::from_millis(100)).await;
            }
            judged += rows.len();
        }
        self.ensure_right().map(|()| judged)
    }
}
