//! What a tablet that reads every bucket shows.

use std::collections::BTreeMap;

use bucketsync_model::bucket_prefix;
use itertools::Itertools;
use serde_json::Value;

use super::{Published, Rig};

/// A sync config with a stream for each query. They are named `s0`, `s1` and so on.
pub fn streams(queries: &[&str]) -> String {
    let stream = |(nth, query): (usize, &&str)| {
        format!("  s{nth}: {{accept_potentially_dangerous_queries: true, query: {}}}\n", Value::from(*query))
    };
    format!("config: {{edition: 3}}\nstreams:\n{}", queries.iter().enumerate().map(stream).join(""))
}

/// The rows of one of its tables, by id. Of several with one id, a client shows the one that was put last.
pub fn shown(published: &Published, table: &str) -> BTreeMap<String, Value> {
    let prefixes = published.catalog.iter().flat_map(|it| it.prefixes.values()).collect_vec();
    let rows = published.rows.iter().filter(|([bucket, object_type, ..], _)| {
        object_type == table && prefixes.iter().any(|it| *it == bucket_prefix(bucket))
    });
    let rows = rows.sorted_by_key(|(key, _)| published.put_by[*key]);
    rows.map(|([_, _, id, _], data)| (id.clone(), serde_json::from_str(data).unwrap())).collect()
}

impl Rig {
    /// As [`shown`], once all that the source has committed is published and nothing is held.
    pub async fn shown(&self, table: &str) -> BTreeMap<String, Value> {
        self.catch_up().await;
        shown(&self.disks.model.lock().published, table)
    }

    /// One column of those rows, in the order of their ids.
    pub async fn shown_column(&self, table: &str, column: &str) -> Vec<(String, Value)> {
        self.shown(table).await.into_iter().map(|(id, row)| (id, row[column].clone())).collect()
    }

    /// Why a deploy of this config is refused.
    pub async fn refusal_of(&self, config: &str) -> String {
        let request = bucketsync_ingest::Request::Deploy { config: config.into() };
        format!("{:?}", self.ask(request).await.expect_err("the config is accepted"))
    }
}
