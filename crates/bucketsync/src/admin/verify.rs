//! Checks what tablets are served against the source, in two halves that meet at one checkpoint.
//!
//! Ingest compares each row of a source snapshot with the row index, and so learns what the buckets must add
//! up to. Then each node checks its files, and adds up its own bucket heads as of that checkpoint.
//!
//! If all nodes differ alike, the log itself has ops that the row index does not account for. No further op can name
//! those, so a repair builds their definitions again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bucketsync_ingest::{DefinitionTotal, Difference, Refusal, Reply, Request, VerifyReport};
use bucketsync_model::{OpId, bucket_prefix};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::handler::{Answer, Refused, Shared};
use crate::node::{Node, Question, TOTALS_LEASE, blocking, scrub_index};

const RENEWAL_LIMIT: Duration = Duration::from_secs(5);
/// How long a node may take over its audit, which reads all of its files.
const AUDIT_LIMIT: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VerifyRequest {
    pub repair: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    /// Whether no difference is left, the source has no problem, and every node was checked.
    pub passed: bool,
    pub source: VerifyReport,
    pub nodes: Vec<NodeVerdict>,
    /// The prefixes whose buckets differ from the row index on every node, or that are [unsound](VerifyReport::unsound). A repair gives them new names.
    #[serde(default)]
    pub damaged: BTreeSet<String>,
    /// Read replicas that were stopped or have long been silent, and so were not checked.
    #[serde(default)]
    pub away: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeVerdict {
    pub name: String,
    /// How the node differs, or why it could not be checked. Empty if it matches.
    pub problems: Vec<String>,
}

pub async fn post(State(node): Shared, request: Option<Json<VerifyRequest>>) -> Answer<Verdict> {
    let Json(VerifyRequest { repair }) = request.unwrap_or_default();
    let (names, mut away) = tokio::join!(node.member_names(), node.cluster.absent_replicas(&[]));
    away.retain(|name| !names.contains(name));
    let renew = || node.ask_each::<()>(&names, Question::KeepTotals, RENEWAL_LIMIT);
    renew().await;
    let keep_renewing = async {
        loop {
            sleep(TOTALS_LEASE / 4).await;
            renew().await;
        }
    };
    tokio::select! {
        verdict = verify(&node, &names, repair) => Ok(Json(Verdict { away, ..verdict? })),
        never = keep_renewing => never,
    }
}

async fn verify(node: &Arc<Node>, names: &[String], repair: bool) -> Result<Verdict, Refused> {
    let found = compare(node, names, repair).await?;
    if !repair || found.damaged.is_empty() {
        return Ok(found);
    }
    node.ingest.request(Request::Rebuild { prefixes: found.damaged.clone() }).await?;
    // It starts once no table needs a copy, and so after the rebuild.
    let left = compare(node, names, repair).await?;
    if !left.damaged.is_empty() || left.source.rows_differing > 0 && !left.source.repaired {
        return Ok(left);
    }
    let VerifyReport { rows_differing, differences, .. } = found.source;
    let source = VerifyReport { rows_differing, differences, repaired: true, ..left.source };
    Ok(Verdict { source, damaged: found.damaged, ..left })
}

async fn compare(node: &Arc<Node>, names: &[String], repair: bool) -> Result<Verdict, Refused> {
    let Reply::Verify(mut source) = node.ingest.request(Request::Verify { repair }).await? else {
        return Err(Refused::unexpected_reply());
    };
    let question = Question::Audit { checkpoint: source.checkpoint };
    let audits = node.ask_each::<Vec<DefinitionTotal>>(names, question, AUDIT_LIMIT).await;
    let judge = |(name, audit): (&String, &Result<Vec<_>, _>)| NodeVerdict {
        name: name.clone(),
        problems: match audit {
            Ok(totals) => differences(&source.totals, totals),
            Err(refusal) => vec![format!("not verified: {refusal}")],
        },
    };
    let nodes: Vec<_> = names.iter().zip(&audits).map(judge).collect();
    let (mut damaged, mut surplus) = damage(&source.totals, &audits.into_iter().flatten().collect_vec());
    if !damaged.is_empty() {
        let question = Question::Strays { checkpoint: source.checkpoint, prefixes: damaged.clone() };
        let strays = node.ask_each::<Vec<Difference>>(names, question, AUDIT_LIMIT).await;
        let strays = strays.into_iter().flatten().max_by_key(Vec::len).unwrap_or_default();
        // Rows that differ from the source make the totals differ too, and prove no damage.
        if source.rows_differing > 0 && !source.repaired {
            damaged = strays.iter().map(|it| bucket_prefix(&it.bucket).to_owned()).collect();
            surplus = strays.len() as u64;
        }
        source.differences.extend(strays);
        (source.rows_differing, source.repaired) = (source.rows_differing + surplus, false);
    }
    damaged.extend(source.unsound.iter().cloned());
    let rows_match = (source.rows_differing == 0 || source.repaired) && source.problems.is_empty();
    Ok(Verdict {
        passed: rows_match && nodes.iter().all(|node| node.problems.is_empty()),
        source,
        nodes,
        damaged,
        away: Vec::new(),
    })
}

/// The prefixes whose totals are wrong, and the same on every node that was checked. Also how many rows too many or too
/// few they hold, counting at least one each.
fn damage(expected: &[DefinitionTotal], audits: &[Vec<DefinitionTotal>]) -> (BTreeSet<String>, u64) {
    let (mut prefixes, mut rows) = (BTreeSet::new(), 0);
    for expected in expected {
        let found = audits.iter().map(|totals| total_of(totals, &expected.prefix)).all_equal_value();
        if let Some(found) = found.ok().filter(|found| found != expected) {
            rows += found.live_rows.abs_diff(expected.live_rows).max(1);
            prefixes.insert(found.prefix);
        }
    }
    (prefixes, rows)
}

fn total_of(totals: &[DefinitionTotal], prefix: &str) -> DefinitionTotal {
    let empty = || DefinitionTotal { prefix: prefix.into(), ..DefinitionTotal::default() };
    totals.iter().find(|total| total.prefix == prefix).cloned().unwrap_or_else(empty)
}

/// Checks this node's files, and adds up its buckets at `checkpoint`, for comparison with the source's totals.
pub async fn audit(node: &Node, checkpoint: OpId) -> Result<Vec<DefinitionTotal>, Refusal> {
    let unavailable = |error: &dyn ToString| Refusal::Unavailable(error.to_string());
    node.cluster.barrier().await.map_err(|error| unavailable(&error))?;
    let machine = node.machine.clone();
    let audit = move || {
        let totals = machine.totals_at(checkpoint)?;
        machine.store.scrub()?;
        anyhow::Ok(totals)
    };
    let totals = blocking(audit).await.map_err(|error| unavailable(&error))?;
    scrub_index(node).await.map_err(|error| unavailable(&error))?;
    Ok(totals)
}

fn differences(expected: &[DefinitionTotal], found: &[DefinitionTotal]) -> Vec<String> {
    let differ = |expected: &DefinitionTotal| {
        let prefix = &expected.prefix;
        let found = total_of(found, prefix);
        let how = if found.live_rows != expected.live_rows {
            format!("hold {} rows, not {}", found.live_rows, expected.live_rows)
        } else if found.digest != expected.digest {
            "hold rows with other data".into()
        } else if found.placement != expected.placement {
            "hold a row in the wrong bucket".into()
        } else {
            return None;
        };
        Some(format!("the buckets of {prefix} {how}"))
    };
    expected.iter().filter_map(differ).collect()
}

#[cfg(test)]
mod tests {
    use bucketsync_model::Digest;

    use super::*;

    fn total(rows: &[(&str, u64)]) -> [DefinitionTotal; 1] {
        let mut total = DefinitionTotal { prefix: "a".into(), ..DefinitionTotal::default() };
        rows.iter().for_each(|(bucket, digest)| total.add(bucket, 1, Digest(*digest)));
        [total]
    }

    #[test]
    fn each_way_in_which_a_node_can_differ_is_named() {
        let expected = total(&[("a[1]", 5), ("a[2]", 6)]);
        let found = |rows| differences(&expected, &total(rows)).concat();
        assert_eq!(found(&[("a[2]", 6), ("a[1]", 5)]), "");
        assert_eq!(found(&[("a[1]", 5)]), "the buckets of a hold 1 rows, not 2");
        assert_eq!(found(&[("a[1]", 5), ("a[2]", 7)]), "the buckets of a hold rows with other data");
        assert_eq!(found(&[("a[1]", 6), ("a[2]", 5)]), "the buckets of a hold a row in the wrong bucket");
        assert_eq!(differences(&expected, &[]), ["the buckets of a hold 0 rows, not 2"]);
    }

    #[test]
    fn buckets_are_built_again_only_if_every_node_has_the_same_damage() {
        let [right, wrong] =
            [&[("a[1]", 5)][..], &[("a[1]", 5), ("a[1]", 5)]].map(|rows| total(rows).to_vec());
        assert_eq!(damage(&right, &[wrong.clone(), wrong.clone()]), (["a".into()].into(), 1));
        for audits in [&[wrong, right.clone()][..], std::slice::from_ref(&right), &[]] {
            assert_eq!(damage(&right, audits), Default::default());
        }
    }
}
