//! Keeps a sync config from being deployed while some node could not read it.
//!
//! A node that is away cannot be asked. If it comes back without an upgrade, it serves no tablet.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::Refusal;
use bucketsync_rules::{Plan, Revision};
use serde::Deserialize;

use super::{Node, Question, blocking};

const PEER_LIMIT: Duration = Duration::from_secs(3);

/// Part of a node's report. Release 0.3 leaves it out.
#[derive(Deserialize)]
struct Language {
    #[serde(default)]
    language_revision: u32,
}

/// A config that does not compile passes, since the leader says what is wrong with it.
pub async fn check_language(node: &Arc<Node>, config: String) -> Result<(), Refusal> {
    let needed = blocking(move || Plan::compile(&config).map_or(0, |plan| plan.revision() as u32)).await;
    if needed <= Revision::Editions as u32 {
        return Ok(());
    }
    let names = node.member_names().await;
    let reports = node.ask_each::<Language>(&names, Question::Report, PEER_LIMIT).await;
    match names.iter().zip(reports).find(|(_, it)| it.as_ref().is_ok_and(|it| it.language_revision < needed))
    {
        Some((name, _)) => Err(Refusal::Invalid(format!(
            "{name} runs an earlier release, which cannot read this sync config. Fix: upgrade every node first"
        ))),
        None => Ok(()),
    }
}
