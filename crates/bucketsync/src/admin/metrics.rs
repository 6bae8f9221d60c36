//! `GET /metrics`, in the text format of Prometheus.

use std::collections::BTreeMap;
use std::fmt;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use bucketsync_cluster::Zone;
use bucketsync_ingest::SourceStatus;
use bucketsync_server::{Histogram, Stats};
use bucketsync_stream::StreamTraffic;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::figures::{Figures, Kind};
use super::handler::Shared;

#[derive(Debug)]
struct Scrape {
    figures: Figures,
    server: Stats,
    zone: Option<Zone>,
    traffic: Vec<StreamTraffic>,
    /// On the leader, if there are several.
    sources: Vec<SourceStatus>,
}

pub async fn get(State(node): Shared) -> impl IntoResponse {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Scrape {
        figures: Figures::of(&node),
        server: node.server.stats(),
        zone: node.cluster.status().zone,
        traffic: node.hub.traffic(),
        sources: node.ingest.local().map_or(Vec::new(), |ingest| ingest.status().sources),
    }));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

impl Collector for Scrape {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        for (name, help, kind, value) in self.figures.list() {
            let Some(value) = value else { continue };
            // Dashboards know the process's own figures by their standard names.
            let name =
                if name.starts_with("process_") { name.to_owned() } else { format!("bucketsync_{name}") };
            match kind {
                Kind::Gauge => {
                    out.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&value)?
                }
                Kind::Counter => out
                    .encode_descriptor(&name, help, None, MetricType::Counter)?
                    .encode_counter::<NoLabelSet, _, u64>(&value, None)?,
            }
        }
        by_source(&mut out, &self.sources)?;
        let help = "1, with the node's zone as a label. It is absent if the node has no zone.";
        let mut zones = out.encode_descriptor("bucketsync_zone", help, None, MetricType::Gauge)?;
        if let Some(zone) = &self.zone {
            zones.encode_family(&[("node_zone", escaped(&zone.to_string()))])?.encode_gauge(&1_i64)?;
        }
        let Stats { refused, ended, first_checkpoint, read_barrier, update_delay, .. } = &self.server;
        let by_reason = |counts: &BTreeMap<&'static str, u64>| counts.clone().into_iter();
        let help = "Client requests that were refused.";
        counters(&mut out, ("bucketsync_requests_refused", help), "reason", by_reason(refused))?;
        counters(
            &mut out,
            ("bucketsync_streams_ended", "Sync streams that ended."),
            "reason",
            by_reason(ended),
        )?;
        let by_stream =
            |count: fn(&StreamTraffic) -> u64| self.traffic.iter().map(move |it| (&*it.stream, count(it)));
        let help = "Rows and other ops that were sent, by the sync config's stream.";
        counters(&mut out, ("bucketsync_stream_sent_ops", help), "stream", by_stream(|it| it.ops))?;
        let help = "The size of those ops before compression.";
        counters(&mut out, ("bucketsync_stream_sent_bytes", help), "stream", by_stream(|it| it.bytes))?;
        let help = "From a stream's request until its first complete checkpoint was sent.";
        histogram(&mut out, "bucketsync_catch_up_seconds", help, first_checkpoint)?;
        let help = "From a change's publication on this node until its live update was sent.";
        histogram(&mut out, "bucketsync_update_delay_seconds", help, update_delay)?;
        histogram(
            &mut out,
            "bucketsync_read_barrier_seconds",
            "A new stream's wait for the barrier.",
            read_barrier,
        )
    }
}

fn counters<'a>(
    out: &mut DescriptorEncoder,
    (name, help): (&str, &str),
    label: &str,
    mut counts: impl Iterator<Item = (&'a str, u64)>,
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.try_for_each(|(value, count)| {
        family.encode_family(&[(label, escaped(value))])?.encode_counter::<NoLabelSet, _, u64>(&count, None)
    })
}

/// The encoder writes a label's value as it is, and a name may be any text.
fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

fn by_source(out: &mut DescriptorEncoder, sources: &[SourceStatus]) -> fmt::Result {
    type Reading = fn(&SourceStatus) -> Option<f64>;
    let gauges: [(&str, &str, Reading); 5] = [
        ("stopped", "1 while this source is not being read.", |it| {
            Some(u8::from(it.stopped_because.is_some()).into())
        }),
        ("waiting", "1 while its commits have long waited for another source.", |it| {
            Some(u8::from(!it.waits_for.is_empty()).into())
        }),
        ("staleness_seconds", "The checkpoint has all that it had committed this long ago.", |it| {
            Some(it.staleness_ms? as f64 / 1e3)
        }),
        ("lag_bytes", "WAL that it has written and the log does not hold yet.", |it| {
            Some(it.lag_bytes? as f64)
        }),
        ("retained_wal_bytes", "WAL that it keeps for our slot.", |it| Some(it.retained_wal_bytes? as f64)),
    ];
    for (name, help, read) in gauges.into_iter().filter(|_| !sources.is_empty()) {
        let name = format!("bucketsync_each_source_{name}");
        let mut family = out.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        for (source, value) in sources.iter().filter_map(|it| Some((it, read(it)?))) {
            family.encode_family(&[("source", escaped(&source.id))])?.encode_gauge(&value)?;
        }
    }
    Ok(())
}

fn histogram(out: &mut DescriptorEncoder, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
    // The encoder wants each bucket's own count, and `f64::MAX` for the open end.
    let cumulative = histogram.buckets.iter().copied().chain([(f64::MAX, histogram.count)]);
    let buckets: Vec<_> = cumulative
        .scan(0, |below, (bound, through)| {
            Some((bound, through.saturating_sub(std::mem::replace(below, through))))
        })
        .collect();
    let mut metric = out.encode_descriptor(name, help, None, MetricType::Histogram)?;
    metric.encode_histogram::<NoLabelSet>(histogram.sum_seconds, histogram.count, &buckets, None)
}
