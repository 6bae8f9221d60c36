//! A tablet of one tenant, which times each commit that it is sent.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketsync_client::{Connection, Endpoint, Event, Mode, OpKind, Tablet, Transport};
use parking_lot::Mutex;

use super::load::ROWS;
use crate::{Latencies, clock};

const RETRY: Duration = Duration::from_secs(1);

pub struct TenantTablet {
    pub tenant: usize,
    pub tablet: Mutex<Tablet>,
    /// When it is to connect, and when it first verified a checkpoint with rows. Zero until then.
    pub due_us: u64,
    pub arrived_us: AtomicU64,
    /// From the start of each commit after its arrival to the checkpoint that had it.
    pub waits: Mutex<Latencies>,
    pub retries: AtomicU64,
    token: String,
}

impl TenantTablet {
    pub fn new(number: usize, tenant: usize, token: String, mode: Mode, due_us: u64) -> Self {
        let (tablet, (arrived_us, waits, retries)) =
            (Tablet::new(format!("tablet-{number}"), mode).into(), Default::default());
        Self { tenant, tablet, due_us, arrived_us, waits, retries, token }
    }

    /// Returns only if it is given a wrong answer.
    pub async fn sync(&self, endpoint: &Endpoint, transport: Transport) -> Result<()> {
        clock::sleep_until(self.due_us).await;
        loop {
            let request = self.tablet.lock().connect();
            if let Ok(connection) = Connection::open(endpoint, &self.token, &request, transport).await {
                self.follow(connection, transport)
                    .await
                    .with_context(|| format!("tenant {}", self.tenant))?;
            }
            self.retries.fetch_add(1, Relaxed);
            tokio::time::sleep(RETRY).await;
        }
    }

    async fn follow(&self, mut connection: Connection, transport: Transport) -> Result<()> {
        let mut stamps = Vec::new();
        while let Ok(Some(line)) = connection.next_line().await {
            let mut tablet = self.tablet.lock();
            match tablet.receive(transport.format(), line)? {
                Event::Data(data) => {
                    for op in data.ops.iter().filter(|op| matches!(op.op, OpKind::Put)) {
                        stamps.push(stamp(op.row().data).context("a row has no stamp")?);
                    }
                }
                Event::Complete(_) if !stamps.is_empty() => {
                    let now = clock::now();
                    let arrived =
                        self.arrived_us.compare_exchange(0, now, Relaxed, Relaxed).err().unwrap_or(now);
                    stamps.dedup();
                    let mut waits = self.waits.lock();
                    stamps
                        .drain(..)
                        .filter(|&it| it > arrived)
                        .for_each(|it| waits.record(now.saturating_sub(it)));
                    if tablet.mode() == Mode::Full {
                        ensure_whole(&tablet)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn stamp(row: &str) -> Option<u64> {
    row.split_once("\"stamp\":")?.1.split(',').next()?.parse().ok()
}

fn ensure_whole(tablet: &Tablet) -> Result<()> {
    let ids = tablet.rows().map(|(row, _)| row.id.parse()).collect::<Result<Vec<i64>, _>>()?;
    let span = ids.iter().max().zip(ids.iter().min()).map(|(last, first)| last - first + 1);
    ensure!(
        ids.len() as i64 == ROWS && span == Some(ROWS),
        "a checkpoint has {} rows that no commit gave",
        ids.len()
    );
    Ok(())
}
