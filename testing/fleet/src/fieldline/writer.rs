//! Writes Fieldline's changes to Postgres, on a schedule that does not slow down when Postgres does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};

use super::plan::{Changes, Generations, Worker};
use super::{Database, schema};
use crate::{Latencies, clock};

/// A call to Postgres carries up to this many changes, or this much text.
const CALL_CHANGES: usize = 500;
const CALL_BYTES: usize = 4 << 20;
/// How far past the present a worker searches for its next transaction. A worker with no crews would never find one.
const LOOK_AHEAD_US: u64 = 100_000;

/// A time of steady writing.
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    pub changes_per_second: f64,
    pub seconds: f64,
}

#[derive(Clone, Debug)]
pub enum Pace {
    /// Each transaction is sent when it is due.
    Timed(Vec<Stretch>),
    /// The same transactions, as fast as Postgres takes them.
    Backlog { changes: u64 },
    /// Faster still, for making history: about a hundred transactions commit as one.
    Bulk { changes: u64 },
}

impl Pace {
    /// Until the writer is stopped.
    pub fn steady(changes_per_second: f64) -> Self {
        Self::Timed(vec![Stretch { changes_per_second, seconds: f64::INFINITY }])
    }

    /// How many seconds after the start the change with this number is due. `None` if it is past the end.
    fn due(&self, change: u64) -> Option<f64> {
        match self {
            Self::Backlog { changes } | Self::Bulk { changes } => (change < *changes).then_some(0.0),
            Self::Timed(stretches) => {
                let (mut left, mut start) = (change as f64, 0.0);
                for Stretch { changes_per_second, seconds } in stretches {
                    if left < changes_per_second * seconds {
                        return Some(start + left / changes_per_second);
                    }
                    left -= changes_per_second * seconds;
                    start += seconds;
                }
                None
            }
        }
    }
}

/// What a writer did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub changes: u64,
    pub started_us: u64,
    /// The stamp that it raised the fence to, which is also when it ended.
    pub fence: u64,
    /// From when each transaction was due until Postgres confirmed it. Only a timed writer has these.
    pub delays: Latencies,
}

impl Written {
    pub fn seconds(&self) -> f64 {
        self.fence.saturating_sub(self.started_us) as f64 / 1e6
    }
}

/// A running writer. Dropping it stops the writes but leaves the fence down.
pub struct Writer {
    database: Database,
    /// Holds the lock that keeps other writers out.
    control: Client,
    workers: JoinSet<Result<Latencies>>,
    changes: Arc<AtomicU64>,
    stop: watch::Sender<bool>,
    started_us: u64,
}

impl Writer {
    /// Enough for 100,000 changes a second when a flush takes half a millisecond.
    pub const CONNECTIONS: u64 = 32;

    pub async fn start(database: &Database, pace: Pace, connections: u64) -> Result<Self> {
        if let Pace::Timed(stretches) = &pace {
            let valid = |stretch: &Stretch| {
                stretch.changes_per_second.is_normal() && stretch.changes_per_second > 0.0
            };
            ensure!(stretches.iter().all(valid), "a write rate must be above zero");
        }
        Worker::new(database.layout(), &Generations::new(), 0, 0, connections)?;
        let changes = Arc::new(AtomicU64::new(0));
        let sessions =
            try_join_all((0..connections).map(|_| Session::open(database, changes.clone()))).await?;
        let control = database.connect().await?;
        let seed = database.layout().seed.rotate_left(32) ^ database.lower_fence(&control).await?;
        let generations =
            control.query("SELECT work_order, generation FROM fieldline_generations", &[]).await?;
        let generations: Generations = generations
            .iter()
            .map(|row| (row.get::<_, i64>(0) as u64, row.get::<_, i32>(1) as u32))
            .collect();
        let plan = |index| Worker::new(database.layout(), &generations, seed, index, connections);
        let plans = (0..connections).map(plan).collect::<Result<Vec<_>>>()?;

        let (started_us, stop, mut workers) = (clock::now(), watch::Sender::new(false), JoinSet::new());
        for (worker, session) in plans.into_iter().zip(sessions) {
            workers.spawn(session.run(worker, pace.clone(), started_us, stop.subscribe()));
        }
        Ok(Self { database: database.clone(), control, workers, changes, stop, started_us })
    }

    /// How many changes have been committed.
    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::Relaxed)
    }

    /// Waits for the end of the pace, and raises the fence.
    pub async fn finish(mut self) -> Result<Written> {
        let mut delays = Latencies::default();
        while let Some(worker) = self.workers.join_next().await {
            delays.merge(&worker??);
        }
        let fence = self.database.raise_fence(&self.control).await?;
        Ok(Written { changes: self.changes(), started_us: self.started_us, fence, delays })
    }

    /// Begins no more transactions, and raises the fence.
    pub async fn stop(self) -> Result<Written> {
        self.stop.send_replace(true);
        self.finish().await
    }
}

/// One worker's connection.
struct Session {
    client: Client,
    call: Statement,
    /// Transactions that are due and not yet sent, and when each was due.
    pending: Changes,
    pending_since: Vec<u64>,
    delays: Latencies,
    total: Arc<AtomicU64>,
}

impl Session {
    async fn open(database: &Database, total: Arc<AtomicU64>) -> Result<Self> {
        let client = database.connect().await?;
        // Ruling out scans inflates some plans' costs, and Postgres would then compile them at every call.
        client
            .batch_execute(
                "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET jit = off",
            )
            .await?;
        let call = client.prepare(schema::PROCEDURE_CALL).await?;
        let (pending, pending_since, delays) = Default::default();
        Ok(Self { client, call, pending, pending_since, delays, total })
    }

    /// A worker that keeps up sends each transaction alone. One that is behind sends all that are due in one call,
    /// where they commit one by one and share a flush.
    async fn run(
        mut self,
        mut worker: Worker,
        pace: Pace,
        started_us: u64,
        mut stop: watch::Receiver<bool>,
    ) -> Result<Latencies> {
        let mut stamp = 0;
        while !*stop.borrow() {
            tokio::task::consume_budget().await;
            let (transaction, ours) = worker.next();
            let Some(due) = pace.due(transaction.changes_before) else { break };
            let due_us = started_us + (due * 1e6) as u64;
            let wake_us = if ours { due_us } else { due_us - LOOK_AHEAD_US };
            if wake_us > stamp && wake_us > clock::now() {
                self.send().await?;
                tokio::select! {
                    () = clock::sleep_until(wake_us) => {}
                    _ = stop.changed() => break,
                }
            }
            if !ours {
                continue;
            }
            if let Pace::Timed(_) = pace {
                stamp = due_us;
                self.pending_since.push(due_us);
            } else {
                stamp = clock::now().max(stamp + 1);
            }
            if let Some(last) = self.pending.commit_after.last_mut() {
                *last = !matches!(pace, Pace::Bulk { .. });
            }
            worker.fill(transaction, stamp, &mut self.pending);
            if self.pending.slots.len() >= CALL_CHANGES || self.pending.body_bytes >= CALL_BYTES {
                self.send().await?;
            }
        }
        self.send().await?;
        Ok(self.delays)
    }

    async fn send(&mut self) -> Result<()> {
        let Changes {
            actions, slots, parents, statuses, readings, bodies, dues, peers, commit_after, ..
        } = &std::mem::take(&mut self.pending);
        if slots.is_empty() {
            return Ok(());
        }
        let arguments: [&(dyn ToSql + Sync); _] =
            [actions, slots, parents, statuses, readings, bodies, dues, peers, commit_after];
        self.client.execute(&self.call, &arguments).await?;
        self.total.fetch_add(slots.len() as u64, Ordering::Relaxed);
        let now = clock::now();
        self.pending_since.drain(..).for_each(|due_us| self.delays.record(now.saturating_sub(due_us)));
        Ok(())
    }
}
