//! `bucketsync verify`.

use anyhow::{Result, ensure};
use bucketsync_ingest::DifferenceKind;
use clap::Args;
use tokio::time::sleep;

use super::client::Remote;
use super::output::{POLL, Progress, count, table};
use crate::admin::{Verdict, VerifyRequest};

#[derive(Args)]
pub struct Verify {
    /// Append the difference, so that tablets download the rows that were wrong
    #[arg(long)]
    repair: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Verify {
    pub async fn run(self) -> Result<()> {
        let (client, request) = (self.remote.connect()?, VerifyRequest { repair: self.repair });
        let show_progress = async {
            let progress = Progress::start("Comparing rows");
            loop {
                sleep(POLL).await;
                let source = client.status().await.ok().and_then(|status| status.source);
                progress.show_copy(source.and_then(|source| source.reading.copy).as_ref());
            }
        };
        let verdict: Verdict = tokio::select! {
            verdict = client.post("verify", &request) => verdict?,
            never = show_progress => never,
        };
        self.remote.print(&verdict, describe)?;
        ensure!(verdict.passed, "verification failed");
        Ok(())
    }
}

fn describe(Verdict { source, nodes, damaged, away, .. }: &Verdict) -> String {
    let outcome = match (source.rows_differing, source.repaired) {
        (0, _) => "none differs".into(),
        (rows, true) => format!("{} differed, and were repaired", count(rows)),
        (rows, false) => format!("{} differ; `verify --repair` mends them", count(rows)),
    };
    let mut parts = vec![format!(
        "Compared {} rows at checkpoint {}: {outcome}.\n",
        count(source.rows_checked),
        source.checkpoint
    )];
    parts.extend(source.problems.iter().map(|problem| format!("Problem: {}\n", problem.message)));
    let remedy = if source.repaired { "They were built again" } else { "A repair builds them again" };
    parts.extend(damaged.iter().map(|prefix| {
        format!("The buckets of {prefix} are damaged. {remedy}, and tablets download them anew.\n")
    }));
    if !source.differences.is_empty() {
        let rows = source.differences.iter().map(|row| {
            let kind = match (row.kind, row.copies) {
                (_, Some((ours, theirs))) => &format!("is counted as {ours} identical rows, not {theirs}"),
                (DifferenceKind::Missing, _) => "missing from the bucket",
                (DifferenceKind::Stale, _) => "has other data",
                (DifferenceKind::Extra, _) => "should not be in the bucket",
                (DifferenceKind::Stray, _) => "has a stray version, which no delete removes",
            };
            [row.table.clone(), row.object_id.clone(), row.bucket.clone(), kind.into()]
        });
        parts.push(table(["TABLE", "ID", "BUCKET", "DIFFERENCE"], rows));
    }
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            if node.problems.is_empty() { "matches the log".into() } else { node.problems.join("\n") },
        ]
    });
    let away =
        away.iter().map(|name| [name.clone(), "not checked: it was stopped, or has long been silent".into()]);
    parts.push(table(["NODE", "RESULT"], rows.chain(away)));
    parts.join("\n")
}
