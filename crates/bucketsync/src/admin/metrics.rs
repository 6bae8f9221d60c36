//! `GET /metrics`, in the text format of Prometheus.

use std::collections::BTreeMap;
use std::fmt;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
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
    traffic: Vec<StreamTraffic>,
}

pub async fn get(State(node): Shared) -> impl IntoResponse {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Scrape {
        figures: Figures::of(&node),
        server: node.server.stats(),
        traffic: node.hub.traffic(),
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
        // The encoder writes a label's value as it is, and a stream's name may be any text.
        let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        family.encode_family(&[(label, value)])?.encode_counter::<NoLabelSet, _, u64>(&count, None)
    })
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
