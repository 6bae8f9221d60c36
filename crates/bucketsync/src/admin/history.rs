//! The last five minutes, one sample a second, so that the status page has a past when it is opened.
//!
//! Each node sends the leader its own sample, and keeps the cluster's, which it gets back. So the past stays as it was
//! when a node dies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bucketsync_server::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::figures::Figures;
use crate::node::Node;

const KEPT: usize = 300;
const SECOND: Duration = Duration::from_secs(1);
/// How long a node's sample counts towards the cluster's. This lets a node miss one report.
const LIFETIME: Duration = Duration::from_millis(2500);
/// Rates and percentiles cover this many seconds. Compaction and connections come in bursts.
const WINDOW: usize = 5;

/// One second's figures for the status page's charts. Rates are per second. A figure that is not known is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    changes: Option<f32>,
    ops: Option<f32>,
    tablets: Option<f32>,
    connects: Option<f32>,
    sent_bytes: Option<f32>,
    staleness_ms: Option<f32>,
    catch_up_p50_ms: Option<f32>,
    catch_up_p99_ms: Option<f32>,
    stored_bytes: Option<f32>,
    live_bytes: Option<f32>,
    reclaimed_bytes: Option<f32>,
    retained_wal_bytes: Option<f32>,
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
        (now - self.since? > SECOND * 3 / 2).then(|| combine(&samples))
    }
}

struct Reading {
    at: Instant,
    figures: Figures,
    catch_ups: Histogram,
}

pub async fn record_history(node: &Node) {
    let mut seconds = interval(SECOND);
    seconds.set_missed_tick_behavior(MissedTickBehavior::Burst);
    let mut readings = VecDeque::new();
    loop {
        // A second that this node slept through is a gap, so that the samples before it keep their age.
        if seconds.tick().await.elapsed() >= SECOND {
            push(&mut node.history.samples.lock(), Sample::default(), KEPT);
            continue;
        }
        let catch_ups = node.server.stats().first_checkpoint;
        let now = Reading { at: Instant::now(), figures: Figures::of(node), catch_ups };
        if let Some(then) = readings.front() {
            let own = sample(then, &now);
            // With no leader, all that is known is how far behind this node is.
            let unknown = Sample { staleness_ms: own.staleness_ms, ..Sample::default() };
            let all = timeout(SECOND * 3 / 4, node.exchange_sample(own)).await.ok().flatten();
            push(&mut node.history.samples.lock(), all.unwrap_or(unknown), KEPT);
        }
        push(&mut readings, now, WINDOW);
    }
}

fn push<T>(queue: &mut VecDeque<T>, item: T, kept: usize) {
    if queue.len() == kept {
        queue.pop_front();
    }
    queue.push_back(item);
}

fn sample(then: &Reading, now: &Reading) -> Sample {
    let (figures, seconds) = (&now.figures, (now.at - then.at).as_secs_f32());
    let rate = |count: fn(&Figures) -> u64| {
        Some((count(figures).saturating_sub(count(&then.figures)) as f32 / seconds).round())
    };
    let ms = |seconds: Option<f64>| seconds.map(|seconds| (seconds * 1e4).round() as f32 / 10.0);
    Sample {
        changes: rate(|figures| figures.source_changes),
        ops: rate(|figures| figures.applied_ops),
        tablets: Some(figures.tablets as f32),
        connects: rate(|figures| figures.streams_started),
        sent_bytes: rate(|figures| figures.sent_bytes),
        staleness_ms: ms(figures.staleness_seconds),
        catch_up_p50_ms: ms(percentile(&then.catch_ups, &now.catch_ups, 0.5)),
        catch_up_p99_ms: ms(percentile(&then.catch_ups, &now.catch_ups, 0.99)),
        stored_bytes: Some(figures.store_bytes as f32),
        live_bytes: Some(figures.live_bytes as f32),
        reclaimed_bytes: rate(|figures| figures.compaction_reclaimed_bytes),
        retained_wal_bytes: figures.source_retained_wal_bytes.map(|bytes| bytes as f32),
    }
}

/// A percentile of what a histogram gained between two readings, interpolated within a bucket as Prometheus does.
fn percentile(then: &Histogram, now: &Histogram, share: f64) -> Option<f64> {
    let rank = Some(now.count.saturating_sub(then.count) as f64 * share).filter(|rank| *rank > 0.0)?;
    let (mut lower, mut below) = (0.0, 0.0);
    for ((upper, now), (_, then)) in now.buckets.iter().zip(&then.buckets) {
        let through = now.saturating_sub(*then) as f64;
        if through >= rank {
            return Some(lower + (upper - lower) * (rank - below) / (through - below));
        }
        (lower, below) = (*upper, through);
    }
    Some(lower)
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
    fn a_percentile_covers_only_the_samples_since_the_earlier_reading() {
        let histogram =
            |fast, all| Histogram { buckets: vec![(1.0, fast), (3.0, all)], count: all, sum_seconds: 0.0 };
        assert_eq!(percentile(&histogram(900, 900), &histogram(900, 910), 0.5), Some(2.0));
        assert_eq!(percentile(&histogram(900, 900), &histogram(900, 900), 0.5), None);
    }

    #[test]
    fn a_sum_waits_for_every_node_and_then_drops_one_that_falls_silent() {
        let (mut latest, start) = (Latest::default(), Instant::now());
        let mut report = |name: &str, tablets, second| {
            let sample = Sample { tablets: Some(tablets), ..Sample::default() };
            latest.exchange(name.into(), sample, start + SECOND * second)?.tablets
        };
        assert_eq!([report("a", 1.0, 0), report("b", 10.0, 1)], [None, None]);
        assert_eq!([2, 3, 4].map(|second| report("a", 1.0, second)), [Some(11.0), Some(11.0), Some(1.0)]);
    }
}
