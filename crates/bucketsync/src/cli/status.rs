//! `bucketsync status` and `bucketsync checksum`.

use anyhow::{Result, bail, ensure};
use bucketsync_ingest as ingest;
use bucketsync_model::{Era, OpId, WireId};
use clap::Args;

use super::client::Remote;
use super::output::{bytes, count, known, seconds, table};
use crate::admin::{ChecksumQuery, ChecksumReply, Status};

pub async fn probe(remote: Remote) -> Result<()> {
    let probe = remote.probe().await?;
    ensure!(probe.ready, "not ready: {}", probe.reason.unwrap_or_default());
    remote.print(&probe, |_| "Ready.".into())
}

pub async fn show(remote: Remote) -> Result<()> {
    let status = remote.connect()?.status().await?;
    remote.print(&status, describe)?;
    match status.own.not_ready {
        Some(reason) => bail!(reason),
        None => Ok(()),
    }
}

/// An enum's name in JSON, for people.
fn word(value: &impl serde::Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().replace('_', " ")
}

fn describe(status @ Status { own, problems, warnings, source, nodes, .. }: &Status) -> String {
    let figures = &own.figures;
    let mut lines = match problems.len() {
        0 if source.as_ref().is_some_and(|it| it.held_because.is_some()) => {
            vec!["Some tablets wait".to_owned()]
        }
        0 => vec!["Healthy".to_owned()],
        _ => problems.iter().map(|problem| format!("Problem     {problem}")).collect(),
    };
    lines.extend(warnings.iter().map(|warning| format!("Warning     {warning}")));
    lines.extend(source.iter().flat_map(describe_source));
    lines.extend(status.archive_lag_seconds().map(|lag| format!("Archive     {} behind", seconds(lag))));
    let fills =
        nodes.iter().filter_map(|node| Some((&node.name, node.report.as_ref()?.cluster.fill.as_ref()?)));
    lines.extend(fills.map(|(name, fill)| format!("Filling     {name} has {fill}")));
    lines.push(format!("Checkpoint  {}, by sync config {}", own.checkpoint, figures.config_version));
    let (rows, size) = (count(figures.live_rows), bytes(figures.live_bytes));
    lines.push(format!("Buckets     {}, with {rows} rows in {size}\n", count(figures.buckets)));
    let rows = nodes.iter().map(|node| {
        let report = node.report.as_ref();
        let figures = report.map(|report| &report.figures);
        [
            node.name.clone(),
            known(report, |report| word(&report.cluster.role)),
            report.map_or("down", |report| if report.ready { "ready" } else { "not ready" }).into(),
            known(node.lag, count),
            known(figures.and_then(|figures| figures.staleness_seconds), seconds),
            known(figures, |figures| count(figures.tablets)),
            known(figures, |figures| bytes(figures.store_bytes)),
            known(figures, |figures| match figures.compaction_paused {
                true => "paused".into(),
                false => format!("{} freed", bytes(figures.compaction_reclaimed_bytes)),
            }),
            known(report, |report| format!("{} ({})", report.version, report.commit)),
        ]
    });
    lines.push(table(
        ["NODE", "ROLE", "STATE", "LOG LAG", "BEHIND SOURCE", "TABLETS", "STORE", "COMPACTION", "VERSION"],
        rows,
    ));
    lines.join("\n")
}

fn describe_source(source: &ingest::Status) -> Vec<String> {
    let wal = |lag: Option<u64>, held: Option<u64>| {
        let text = format!(", {} of WAL unread, {} held", known(lag, bytes), known(held, bytes));
        lag.or(held).map_or(String::new(), |_| text)
    };
    let mut lines: Vec<_> = source.warnings.iter().map(|warning| format!("Warning     {warning}")).collect();
    if source.sources.is_empty() {
        lines.push(format!(
            "Source      {}{}",
            word(&source.phase),
            wal(source.lag_bytes, source.retained_wal_bytes)
        ));
    }
    lines.extend(source.sources.iter().map(|it| {
        let phase = match it.waits_for.is_empty() {
            true => word(&it.phase),
            false => format!("waiting for {}", it.waits_for.join(" and ")),
        };
        format!("Source      {}: {phase}{}", it.id, wal(it.lag_bytes, it.retained_wal_bytes))
    }));
    lines.extend(source.late_because.iter().map(|why| format!("Late        while {why}")));
    lines.extend(source.held_because.iter().map(|why| format!("Holding     its readers while {why}")));
    lines.extend(source.deploy.iter().map(|deploy| format!("Deploying   sync config {}", deploy.version)));
    lines.extend(source.copy.iter().map(|copy| {
        let time = |seconds| humantime::format_duration(std::time::Duration::from_secs(seconds));
        let stalled = copy.stalled_seconds.map(|seconds| format!(", stalled for {}", time(seconds)));
        let outlook = stalled.or(copy.seconds_left.map(|seconds| format!(", about {} left", time(seconds))));
        format!(
            "Copying     {} of about {} rows{}: {}",
            count(copy.rows_copied),
            count(copy.rows_estimated),
            outlook.unwrap_or_default(),
            copy.reason
        )
    }));
    lines
}

#[derive(Args)]
pub struct Checksum {
    /// The bucket's full name, as `explain` shows it
    bucket: String,
    /// A checkpoint as `status` shows it (ERA.OFFSET), or a client's `last_op_id` [default: the newest]
    #[arg(long, value_name = "CHECKPOINT", value_parser = checkpoint)]
    at: Option<OpId>,
    #[command(flatten)]
    remote: Remote,
}

fn checkpoint(text: &str) -> Result<OpId, &'static str> {
    let parsed = || match text.split_once('.') {
        Some((era, offset)) => {
            let era = Some(Era(era.parse().ok()?)).filter(|era| *era <= Era::LAST)?;
            Some(era.start().plus(offset.parse::<u32>().ok()?.into())).filter(|id| id.era() == era)
        }
        None => Some(WireId(text.parse().ok()?).op()),
    };
    parsed().ok_or("expected ERA.OFFSET, such as 3.000001500, or a client's last_op_id")
}

impl Checksum {
    pub async fn run(self) -> Result<()> {
        let query = ChecksumQuery { bucket: self.bucket, checkpoint: self.at };
        let reply: ChecksumReply = self.remote.connect()?.get("checksum", &query).await?;
        self.remote
            .print(&reply, |reply| reply.checksum.map_or("folded".into(), |checksum| checksum.0.to_string()))
    }
}
