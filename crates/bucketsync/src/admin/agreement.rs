//! Finds nodes whose settings differ where a tablet would notice, and keeps such a node from stalling the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_config::Connection;
use bucketsync_ingest::{Phase, Request, Status};
use serde::{Deserialize, Serialize};

use super::Report;
use crate::node::{Node, Question, nobody_reaches_source};
use crate::sources::shared_settings;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A node's settings, each under the name that an operator knows it by. None is a secret.
type Values = BTreeMap<String, String>;

/// The settings that should be the same on every node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SharedSettings {
    /// The settings for the first source. Only voters read it, so they may differ on a read replica.
    source: Values,
    /// Those for the others, by id. Release 0.5 reports none.
    other_sources: Option<BTreeMap<String, Values>>,
    serving: Values,
    /// The same goes for the archive. Its URL is empty if there is none.
    archive: Values,
}

impl SharedSettings {
    pub fn archive_url(&self) -> Option<String> {
        self.archive.values().find(|url| !url.is_empty()).cloned()
    }

    /// For the source with this id, or else the first. They are empty if the node lacks it, and `None` if that is not known.
    fn of_source(&self, id: Option<&str>) -> Option<Values> {
        let Some(id) = id else { return Some(self.source.clone()) };
        Some(self.other_sources.as_ref()?.get(id).cloned().unwrap_or_default())
    }

    pub fn of(node: &Node) -> Self {
        let (auth, limits) = (node.reloader.client_auth(), &node.config.limits);
        let key_ids = auth.keys.iter().map(|key| {
            let key: serde_json::Value = serde_json::from_str(&key.0).unwrap_or_default();
            key["kid"].as_str().unwrap_or("a key without a kid").to_owned()
        });
        // A query or a login may hold a token.
        let key_uris = auth.jwks_uris.iter().map(|uri| {
            let address = uri.split(['?', '#']).next().unwrap_or_default();
            address.rsplit('@').next().unwrap_or_default().to_owned()
        });
        let of_other = |it: &Connection| {
            let name = |(name, value)| (format!("{name} of connection `{}`", it.id), value);
            (it.id.clone(), shared_settings(&it.source).into_iter().map(name).collect())
        };
        let of_first = shared_settings(node.config.first_source());
        Self {
            source: of_first.into_iter().map(|(name, value)| (name.into(), value)).collect(),
            other_sources: Some(node.config.connections.iter().skip(1).map(of_other).collect()),
            archive: values([("archive.url", node.config.archive.iter().map(|it| &*it.url).collect())]),
            serving: values([
                ("client_auth.audience", sorted(auth.audience.iter().cloned())),
                ("client_auth.jwks", sorted(key_ids)),
                ("client_auth.jwks_uri", sorted(key_uris)),
                ("client_auth.supabase", auth.supabase.to_string()),
                ("max_buckets_per_connection", limits.max_buckets.to_string()),
                ("max_parameter_query_results", limits.max_parameter_results.to_string()),
            ]),
        }
    }
}

fn values<const LEN: usize>(pairs: [(&str, String); LEN]) -> Values {
    pairs.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

fn sorted(items: impl Iterator<Item = String>) -> String {
    let mut items: Vec<_> = items.collect();
    items.sort();
    items.join(", ")
}

/// Returns one problem for each setting on which the nodes disagree. Each node comes with its name, and whether it
/// votes.
pub fn disagreements<'a>(nodes: impl Iterator<Item = (&'a str, bool, &'a SharedSettings)>) -> Vec<String> {
    let mut holders = BTreeMap::<&str, BTreeMap<&str, Vec<&str>>>::new();
    for (node, is_voter, settings) in nodes {
        let sources =
            settings.other_sources.iter().flat_map(BTreeMap::values).chain([&settings.source]).flatten();
        for (name, value) in sources.chain(&settings.archive).filter(|_| is_voter).chain(&settings.serving) {
            holders.entry(name).or_default().entry(value).or_default().push(node);
        }
    }
    let describe = |(name, values): (&str, BTreeMap<&str, Vec<&str>>)| {
        let sides: Vec<_> =
            values.iter().map(|(value, nodes)| format!("{value:?} on {}", nodes.join(", "))).collect();
        format!("nodes disagree on {name}: {}", sides.join("; "))
    };
    holders.into_iter().filter(|(_, values)| values.len() > 1).map(describe).collect()
}

/// Passes the lead on while this node cannot read a source and is the only voter with its settings for it. So one
/// wrong file does not stop every tablet's updates. Settings that most voters have are confirmed instead. Never returns.
pub async fn hand_over_if_misconfigured(node: &Arc<Node>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(ingest) = node.ingest.local() else { continue };
        let stopped = stopped_sources(&ingest.status());
        if stopped.is_empty() {
            continue;
        }
        let (cluster, settings) = (node.cluster.status(), SharedSettings::of(node));
        let others: Vec<_> = cluster.voters.into_iter().filter(|voter| *voter != cluster.name).collect();
        let reports = node.ask_each::<Report>(&others, Question::Report, CHECK_INTERVAL).await;
        for source in stopped {
            let (id, own) = (source.as_deref(), settings.of_source(source.as_deref()).unwrap_or_default());
            let theirs = Vec::from_iter(reports.iter().flatten().filter_map(|it| it.settings.of_source(id)));
            let agreeing = 1 + theirs.iter().filter(|it| **it == own).count();
            if 2 * agreeing > others.len() + 1 {
                _ = tokio::time::timeout(CHECK_INTERVAL, ingest.request(Request::ConfirmSettings { source }))
                    .await;
            } else if !theirs.is_empty()
                && !theirs.contains(&own)
                && !nobody_reaches_source(node, &others, id).await
            {
                tracing::warn!(
                    source,
                    "no other voter has this node's source settings, and they fail, so it hands over the lead"
                );
                if let Err(error) = node.cluster.hand_over().await {
                    tracing::warn!(%error, "the lead could not be handed over");
                }
                break;
            }
        }
    }
}

/// The id of each, or `None` for the first.
fn stopped_sources(status: &Status) -> Vec<Option<String>> {
    let is_first_stopped =
        status.phase == Phase::Stopped || status.sources.first().is_some_and(|it| it.phase == Phase::Stopped);
    let others = status.sources.iter().skip(1).filter(|it| it.phase == Phase::Stopped);
    is_first_stopped.then_some(None).into_iter().chain(others.map(|it| Some(it.id.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(source: &str, audience: &str) -> SharedSettings {
        SharedSettings {
            source: values([("the source", source.into())]),
            serving: values([("audience", audience.into())]),
            ..SharedSettings::default()
        }
    }

    #[test]
    fn voters_must_agree_on_the_source_and_all_nodes_on_the_rest() {
        let (usual, moved, odd) = (settings("old", "app"), settings("new", "app"), settings("none", "test"));
        let nodes = [("a", true, &usual), ("b", true, &moved), ("c", true, &usual), ("d", false, &odd)];
        assert_eq!(
            disagreements(nodes.into_iter()),
            [
                r#"nodes disagree on audience: "app" on a, b, c; "test" on d"#,
                r#"nodes disagree on the source: "new" on b; "old" on a, c"#
            ]
        );
    }

    #[test]
    fn a_release_that_reports_no_such_setting_disagrees_with_nobody() {
        let (usual, silent) = (settings("old", "app"), SharedSettings::default());
        assert_eq!(disagreements([("a", true, &usual), ("b", true, &silent)].into_iter()), [""; 0]);
    }
}
