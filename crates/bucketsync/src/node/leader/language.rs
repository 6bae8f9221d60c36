//! Keeps a sync config from being deployed while some node could not read it.
//!
//! A voter that is away counts as this process last saw it. Any other node that comes back without an upgrade serves no tablet.

use bucketsync_cluster::Cluster;
use bucketsync_ingest::{Handle, Refusal, Request};
use bucketsync_rules::{Plan, Revision};

use crate::node::{blocking, releases};

pub fn proposed_config(request: &Request) -> Option<&str> {
    match request {
        Request::Deploy { config }
        | Request::DeployBeforeMigration { config }
        | Request::OfferConfig { config, .. } => Some(config),
        Request::Preview(preview) => Some(&preview.config),
        _ => None,
    }
}

/// A config that does not compile passes, since the leader says what is wrong with it. One that only could be joined at ingest passes
/// too, and ingest is told whether it may be.
pub async fn check(cluster: &Cluster, ingest: &Handle, config: String) -> Result<(), Refusal> {
    releases::allow_seals(cluster, ingest).await;
    let is_current = |plan: Result<Plan, _>| plan.is_ok_and(|plan| plan.revision() == Revision::Current);
    let needs = move || is_current(Plan::compile_joined(&config)).then(|| is_current(Plan::compile(&config)));
    let Some(needs_current) = blocking(needs).await else { return Ok(()) };
    match cluster.earlier_node().await {
        Some(name) if needs_current => Err(Refusal::Invalid(format!(
            "{name} runs an earlier release, which cannot read this sync config. Fix: upgrade every node first"
        ))),
        earlier => ingest.request(Request::NoteEarlierNodes(earlier.is_some())).await.map(drop),
    }
}
