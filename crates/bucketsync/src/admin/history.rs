//! The last five minutes, one sample a second, so that the status page has a past when it is opened.

use std::collections::VecDeque;
use std::time::Duration;

use bucketsync_server::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::figures::Figures;
use crate::node::Node;

const KEPT: usize = 300;
/// Rates and percentiles cover this many seconds. Compaction and connections come in bursts.
const WINDOW: usize = 5;

/// Rates are per second. A figure that is not known is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    changes: Option<f32>,
    ops: Option<f32>,
    tablets: Option<f32>,
    connects: Option<f32>,
    sent_bytes: Option<f32>,
    commit_ms: Option<f32>,
    staleness_ms: Option<f32>,
    catch_up_p50_ms: Option<f32>,
    catch_up_p99_ms: Option<f32>,
    stored_bytes: Option<f32>,
    live_bytes: Option<f32>,
    reclaimed_bytes: Option<f32>,
    retained_wal_bytes: Option<f32>,
}

#[derive(Default)]
pub struct History(Mutex<VecDeque<Sample>>);

impl History {
    /// Oldest first.
    pub fn samples(&self) -> Vec<Sample> {
        self.0.lock().iter().copied().collect()
    }
}

struct Reading {
    at: Instant,
    figures: Figures,
    catch_ups: Histogram,
}

pub async fn record_history(node: &Node) {
    let mut seconds = interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut readings = VecDeque::new();
    loop {
        seconds.tick().await;
        let catch_ups = node.server.stats().first_checkpoint;
        let now = Reading { at: Instant::now(), figures: Figures::of(node), catch_ups };
        if let Some(then) = readings.front() {
            push(&mut node.history.0.lock(), sample(then, &now), KEPT);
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
        commit_ms: ms(figures.source_latency_seconds),
        staleness_ms: ms(figures.staleness_seconds),
        catch_up_p50_ms: ms(percentile(&then.catch_ups, &now.catch_ups, 0.5)),
        catch_up_p99_ms: ms(percentile(&then.catch_ups, &now.catch_ups, 0.99)),
        stored_bytes: Some(figures.store_bytes as f32),
        live_bytes: Some(figures.live_bytes as f32),
        reclaimed_bytes: rate(|figures| figures.compaction_reclaimed_bytes),
        retained_wal_bytes: figures.source_retained_wal_bytes.map(|bytes| bytes as f32),
    }
}

/// Of the samples between two readings, interpolated within a bucket as Prometheus does.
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

/// The cluster's history from its nodes'. They are lined up by age, so their clocks do not matter. What nodes
/// share between them is added up, and what each does for itself shows the highest.
pub fn combine(histories: &[Vec<Sample>]) -> Vec<Sample> {
    let at_age = |age: usize| {
        let samples = || histories.iter().filter_map(|history| history.iter().nth_back(age));
        let sum = |field: fn(&Sample) -> Option<f32>| samples().filter_map(field).reduce(|a, b| a + b);
        let max = |field: fn(&Sample) -> Option<f32>| samples().filter_map(field).reduce(f32::max);
        Sample {
            changes: sum(|sample| sample.changes),
            ops: max(|sample| sample.ops),
            tablets: sum(|sample| sample.tablets),
            connects: sum(|sample| sample.connects),
            sent_bytes: sum(|sample| sample.sent_bytes),
            commit_ms: max(|sample| sample.commit_ms),
            staleness_ms: max(|sample| sample.staleness_ms),
            catch_up_p50_ms: max(|sample| sample.catch_up_p50_ms),
            catch_up_p99_ms: max(|sample| sample.catch_up_p99_ms),
            stored_bytes: max(|sample| sample.stored_bytes),
            live_bytes: max(|sample| sample.live_bytes),
            reclaimed_bytes: sum(|sample| sample.reclaimed_bytes),
            retained_wal_bytes: max(|sample| sample.retained_wal_bytes),
        }
    };
    (0..histories.iter().map(Vec::len).max().unwrap_or(0)).rev().map(at_age).collect()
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
    fn a_restarted_nodes_short_history_lines_up_with_the_newest_samples() {
        let tablets = |counts: &[f32]| {
            counts.iter().map(|&n| Sample { tablets: Some(n), ..Sample::default() }).collect::<Vec<_>>()
        };
        assert_eq!(combine(&[tablets(&[1.0, 2.0, 3.0]), tablets(&[10.0])]), tablets(&[1.0, 2.0, 13.0]));
    }
}
