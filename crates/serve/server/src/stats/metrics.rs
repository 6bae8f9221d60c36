//! The live counters behind [`Stats`](crate::Stats).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;

use crate::Histogram;

const BOUNDS: [f64; 18] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 1.5, 2.0, 2.5, 5.0, 10.0, 30.0, 60.0, 300.0,
];

#[derive(Default)]
pub struct Metrics {
    pub sockets: Gauge,
    /// Those that are kept open between requests.
    pub idle_sockets: Gauge,
    pub streams: Gauge,
    /// What a drain waits for, besides streams: the open port, each new connection until it is answered or is a
    /// stream, and each later request.
    pub unanswered: Gauge,
    /// Streams that wait for the read barrier or for their session.
    pub applicants: Gauge,
    pub bytes_unsent: Gauge,
    pub streams_asked: AtomicU64,
    pub streams_started: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub checkpoints_completed: AtomicU64,
    pub write_checkpoints: AtomicU64,
    pub snapshots: AtomicU64,
    pub refused: Tally,
    pub ended: Tally,
    pub first_checkpoint: Latencies,
    pub read_barrier: Latencies,
    pub update_delay: Latencies,
}

/// The sum of the [`Share`]s that exist now.
#[derive(Default)]
pub struct Gauge(Arc<AtomicUsize>);

pub struct Share {
    total: Arc<AtomicUsize>,
    amount: usize,
}

impl Gauge {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, amount: usize) -> Share {
        self.0.fetch_add(amount, Relaxed);
        Share { total: self.0.clone(), amount }
    }

    /// Adds one, unless the sum has reached `limit`.
    pub fn add_one_below(&self, limit: usize) -> Option<Share> {
        self.0.fetch_update(Relaxed, Relaxed, |total| (total < limit).then_some(total + 1)).ok()?;
        Some(Share { total: self.0.clone(), amount: 1 })
    }
}

impl Share {
    pub fn amount(&self) -> usize {
        self.amount
    }

    pub fn set(&mut self, amount: usize) {
        self.total.fetch_add(amount.wrapping_sub(std::mem::replace(&mut self.amount, amount)), Relaxed);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.total.fetch_sub(self.amount, Relaxed);
    }
}

#[derive(Default)]
pub struct Tally(Mutex<BTreeMap<&'static str, u64>>);

impl Tally {
    pub fn count(&self, name: &'static str) {
        *self.0.lock().entry(name).or_default() += 1;
    }

    pub fn snapshot(&self) -> BTreeMap<&'static str, u64> {
        self.0.lock().clone()
    }
}

#[derive(Default)]
pub struct Latencies {
    /// The last is for samples above every bound.
    counts: [AtomicU64; BOUNDS.len() + 1],
    sum_micros: AtomicU64,
}

impl Latencies {
    pub fn record(&self, latency: Duration) {
        self.counts[BOUNDS.partition_point(|&bound| bound < latency.as_secs_f64())].fetch_add(1, Relaxed);
        self.sum_micros.fetch_add(latency.as_micros() as u64, Relaxed);
    }

    pub fn snapshot(&self) -> Histogram {
        let mut count = 0;
        let running = self.counts.each_ref().map(|samples| {
            count += samples.load(Relaxed);
            count
        });
        let sum_seconds = self.sum_micros.load(Relaxed) as f64 / 1e6;
        Histogram { buckets: BOUNDS.into_iter().zip(running).collect(), count, sum_seconds }
    }
}
