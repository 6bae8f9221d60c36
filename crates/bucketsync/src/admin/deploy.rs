//! Deploys, their dry runs, and the configs that have been deployed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bucketsync_ingest::{
    ClientSchema, ConfigHistory, DeployReply, Preview, PreviewRequest, Reply, Request, SAMPLED_TABLETS,
};
use bucketsync_rules::{Asker, Limits};
use serde::{Deserialize, Serialize};

use super::handler::{Answer, Refused, Shared, ask_ingest};
use crate::node::{Node, Question, blocking};

const PEER_LIMIT: Duration = Duration::from_secs(5);
/// The largest request of a tablet's that a dry run samples. The whole sample then fits in 4 MiB.
const SAMPLED_ASKER_BYTES: usize = 32 << 10;
/// The deepest. A message to a peer wraps it, and may have 128 levels in all.
const SAMPLED_ASKER_DEPTH: usize = 100;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeployRequest {
    pub config: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub before_migration: bool,
    /// The version that `config` is the text of, which then has the meaning that it had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback: Option<u64>,
}

pub async fn post(State(node): Shared, Json(request): Json<DeployRequest>) -> Answer<DeployReply> {
    let request = match request {
        DeployRequest { rollback: Some(version), .. } => Request::Rollback { version },
        DeployRequest { config, before_migration: true, .. } => Request::DeployBeforeMigration { config },
        DeployRequest { config, .. } => Request::Deploy { config },
    };
    let Reply::Deploy(reply) = ask_ingest(&node, request).await? else {
        return Err(Refused::unexpected_reply());
    };
    Ok(Json(reply))
}

pub async fn history(State(node): Shared) -> Answer<ConfigHistory> {
    let Reply::Configs(history) = ask_ingest(&node, Request::Configs).await? else {
        return Err(Refused::unexpected_reply());
    };
    Ok(Json(history))
}

pub async fn client_schema(State(node): Shared) -> Answer<ClientSchema> {
    let Reply::ClientSchema(schema) = ask_ingest(&node, Request::ClientSchema).await? else {
        return Err(Refused::unexpected_reply());
    };
    Ok(Json(schema))
}

pub async fn dry_run(State(node): Shared, Json(request): Json<DeployRequest>) -> Answer<Preview> {
    let names = node.member_names().await;
    let answers = node.ask_each::<Sample>(&names, Question::Tablets, PEER_LIMIT).await;
    let silent = names.iter().zip(&answers).filter(|(_, answer)| answer.is_err());
    let silent: Vec<_> =
        silent.map(|(name, _)| format!("{name} did not answer, so its tablets are not counted")).collect();
    let (tablets, sample) = merge(answers.into_iter().flatten());

    let DeployRequest { config, before_migration, rollback } = request;
    let limits = &node.config.limits;
    let limits = Limits { buckets: limits.max_buckets, lookup_results: limits.max_parameter_results };
    let request = Request::Preview(
        PreviewRequest { config, before_migration, rollback, tablets, sample, limits }.into(),
    );
    // It takes as long as reading the tables does.
    let Reply::Preview(mut preview) = node.ingest.request(request).await? else {
        return Err(Refused::unexpected_reply());
    };
    preview.warnings.extend(silent);
    Ok(Json(preview))
}

/// The lowest hashes of tablets' ids, each with that tablet's request.
type Sample = Vec<(u64, Option<Asker>)>;

/// Samples the tablets that this node has served, for a dry run.
pub async fn sample_tablets(node: Arc<Node>) -> Sample {
    blocking(move || {
        node.server.tablets(SAMPLED_TABLETS).iter().map(|(&hash, json)| (hash, sampled(json))).collect()
    })
    .await
}

fn sampled(json: &str) -> Option<Asker> {
    let fits =
        json.len() <= SAMPLED_ASKER_BYTES && depth(&serde_json::from_str(json).ok()?) <= SAMPLED_ASKER_DEPTH;
    fits.then(|| serde_json::from_str(json).ok())?
}

fn depth(value: &serde_json::Value) -> usize {
    let fields = value.as_object().into_iter().flat_map(|it| it.values());
    1 + value.as_array().into_iter().flatten().chain(fields).map(depth).max().unwrap_or(0)
}

/// How many tablets there are, and the requests of a sample. A tablet that has used several nodes counts once. Past the
/// sample's size, their number follows from how densely the lowest hashes lie, to within about 9%.
fn merge(samples: impl Iterator<Item = Sample>) -> (u64, Vec<Asker>) {
    let all: BTreeMap<_, _> = samples.flatten().collect();
    let tablets = match all.keys().nth(SAMPLED_TABLETS - 1) {
        Some(&last) => {
            (((SAMPLED_TABLETS - 1) as f64 * u64::MAX as f64 / last as f64) as usize).max(all.len())
        }
        None => all.len(),
    };
    (tablets as u64, all.into_values().take(SAMPLED_TABLETS).flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_can_read_the_sample_however_deep_a_request_is() {
        for levels in 1..130 {
            let nested = "[".repeat(levels) + &"]".repeat(levels);
            let json = format!(
                r#"{{"claims":{{}},"parameters":{{"p":{nested}}},"defaults":true,"subscriptions":[]}}"#
            );
            let asker = sampled(&json);
            assert!(asker.is_some() || levels > 90);
            let message = serde_json::to_string(&Ok::<Sample, ()>(vec![(0, asker)])).unwrap();
            serde_json::from_str::<Result<Sample, ()>>(&message).unwrap().unwrap();
        }
    }

    #[test]
    fn tablets_count_once_across_nodes_and_a_large_fleet_is_estimated() {
        let evenly = |tablets: u64| (1..=tablets).map(move |nth| (u64::MAX / tablets * nth, None));
        let known_to_two = |tablets| std::iter::repeat_n(evenly(tablets).take(SAMPLED_TABLETS).collect(), 2);
        assert_eq!(merge(known_to_two(40)).0, 40);
        assert_eq!(merge(known_to_two(300_000)).0 / 10_000, 29);
    }
}
