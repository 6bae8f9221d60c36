//! Takes a sample each second, so that the status page has a past when it is opened.

use std::collections::VecDeque;
use std::time::Duration;

use bucketsync_server::Histogram;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::figures::Figures;
use crate::node::{Node, Sample};

const SECOND: Duration = Duration::from_secs(1);
/// Rates and percentiles cover this many seconds. Compaction and connections come in bursts.
const WINDOW: usize = 5;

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
            node.history.push(Sample::default());
            continue;
        }
        let catch_ups = node.server.stats().first_checkpoint;
        let now = Reading { at: Instant::now(), figures: Figures::of(node), catch_ups };
        if let Some(then) = readings.front() {
            let own = sample(then, &now);
            // With no leader, all that is known is how far behind this node is.
            let unknown = Sample { staleness_ms: own.staleness_ms, ..Sample::default() };
            let all = timeout(SECOND * 3 / 4, node.exchange_sample(own)).await.ok().flatten();
            node.history.push(all.unwrap_or(unknown));
        }
        if readings.len() == WINDOW {
            readings.pop_front();
        }
        readings.push_back(now);
    }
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
}
