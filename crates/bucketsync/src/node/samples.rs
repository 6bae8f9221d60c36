//! The cluster's last five minutes, one sample a second.
//!
//! Each node sends the leader its own sample, and keeps the cluster's, which it gets back. So the past stays as it was
//! when a node dies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const KEPT: usize = 300;
const FIRST_WAIT: Duration = Duration::from_millis(1500);
/// How long a node's sample counts towards the cluster's. This lets a node miss one report.
const LIFETIME: Duration = Duration::from_millis(2500);

/// One second's figures for the status page's charts. Rates are per second. A figure that is not known is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    pub changes: Option<f32>,
    pub ops: Option<f32>,
    pub tablets: Option<f32>,
    pub connects: Option<f32>,
    pub sent_bytes: Option<f32>,
    pub staleness_ms: Option<f32>,
    pub catch_up_p50_ms: Option<f32>,
    pub catch_up_p99_ms: Option<f32>,
    pub stored_bytes: Option<f32>,
    pub live_bytes: Option<f32>,
    pub reclaimed_bytes: Option<f32>,
    pub retained_wal_bytes: Option<f32>,
}

#[derive(Default)]
pub struct SampleHistory {
    /// The whole cluster's recent samples.
    samples: Mutex<VecDeque<Sample>>,
    latest: Mutex<Latest>,
}

impl SampleHistory {
    /// The whole cluster's recent samples, oldest first.
    pub fn samples(&self) -> Vec<Sample> {
        self.samples.lock().iter().copied().collect()
    }

    pub fn push(&self, sample: Sample) {
        let mut samples = self.samples.lock();
        if samples.len() == KEPT {
            samples.pop_front();
        }
        samples.push_back(sample);
    }

    /// On the leader: takes one node's newest sample, and returns the cluster's.
    pub fn exchange(&self, name: String, sample: Sample) -> Option<Sample> {
        self.latest.lock().exchange(name, sample, Instant::now())
    }
}

/// Each node's newest sample, and since when they have been coming.
#[derive(Default)]
struct Latest {
    by_node: BTreeMap<String, (Instant, Sample)>,
    since: Option<Instant>,
}

impl Latest {
    /// Takes a node's sample, and returns the cluster's. A new leader returns none until every node has had time to
    /// report.
    fn exchange(&mut self, name: String, sample: Sample, now: Instant) -> Option<Sample> {
        self.by_node.retain(|_, (at, _)| now - *at < LIFETIME);
        if self.by_node.is_empty() {
            self.since = Some(now);
        }
        self.by_node.insert(name, (now, sample));
        let samples: Vec<_> = self.by_node.values().map(|(_, sample)| *sample).collect();
        (now - self.since? > FIRST_WAIT).then(|| combine(&samples))
    }
}

/// Makes the cluster's sample from the nodes'. Work that the nodes divide between them is added up. For work that each
/// does in full, the highest figure is taken.
fn combine(samples: &[Sample]) -> Sample {
    let sum = |field: fn(&Sample) -> Option<f32>| samples.iter().filter_map(field).reduce(|a, b| a + b);
    let max = |field: fn(&Sample) -> Option<f32>| samples.iter().filter_map(field).reduce(f32::max);
    Sample {
        changes: sum(|sample| sample.changes),
        ops: max(|sample| sample.ops),
        tablets: sum(|sample| sample.tablets),
        connects: sum(|sample| sample.connects),
        sent_bytes: sum(|sample| sample.sent_bytes),
        staleness_ms: max(|sample| sample.staleness_ms),
        catch_up_p50_ms: max(|sample| sample.catch_up_p50_ms),
        catch_up_p99_ms: max(|sample| sample.catch_up_p99_ms),
        stored_bytes: max(|sample| sample.stored_bytes),
        live_bytes: max(|sample| sample.live_bytes),
        reclaimed_bytes: sum(|sample| sample.reclaimed_bytes),
        retained_wal_bytes: max(|sample| sample.retained_wal_bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_waits_for_every_node_and_then_drops_one_that_falls_silent() {
        let (mut latest, start) = (Latest::default(), Instant::now());
        let mut report = |name: &str, tablets, second| {
            let sample = Sample { tablets: Some(tablets), ..Sample::default() };
            latest.exchange(name.into(), sample, start + Duration::from_secs(second))?.tablets
        };
        assert_eq!([report("a", 1.0, 0), report("b", 10.0, 1)], [None, None]);
        assert_eq!([2, 3, 4].map(|second| report("a", 1.0, second)), [Some(11.0), Some(11.0), Some(1.0)]);
    }
}
