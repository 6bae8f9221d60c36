//! The request for a snapshot, and where the client's schema wants each table's rows.

use std::collections::BTreeSet;

use bucketsync_wire::StreamRequest;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
pub struct SnapshotRequest {
    #[serde(flatten)]
    pub stream: StreamRequest,
    pub schema: Option<ClientSchema>,
    /// The version of the packed form that the client can unpack.
    pub packed: Option<u32>,
    pub resume: Option<Resume>,
}

/// Asks for the rest of a snapshot that was cut off.
#[derive(Deserialize)]
pub struct Resume {
    pub id: String,
    /// How many bytes the client has, without their compression.
    pub offset: u64,
}

/// What matters here of the JSON that an SDK makes of its schema.
#[derive(Clone, Deserialize, Serialize)]
#[serde(try_from = "Given")]
pub struct ClientSchema {
    synced: BTreeSet<String>,
    raw: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Given {
    tables: Vec<Table>,
    raw_tables: Option<Vec<Table>>,
}

#[derive(Deserialize)]
struct Table {
    name: String,
    local_only: Option<bool>,
    /// Every SDK writes this, and a schema that was written by hand need not.
    view_name: Option<IgnoredAny>,
}

impl TryFrom<Given> for ClientSchema {
    type Error = &'static str;

    fn try_from(Given { tables, raw_tables }: Given) -> Result<Self, Self::Error> {
        // Those SDKs cannot open the file, or spell a row's key in another way and so never delete one of its rows.
        if raw_tables.is_none() && tables.iter().any(|table| table.view_name.is_some()) {
            return Err(
                "this schema has no `raw_tables`, so its SDK is too old to read a snapshot; upgrade it, or let it sync as usual",
            );
        }
        let synced = tables.into_iter().filter(|table| table.local_only != Some(true));
        let synced: BTreeSet<_> = synced.map(|table| table.name).collect();
        if synced.iter().map(|name| name.to_ascii_lowercase()).collect::<BTreeSet<_>>().len() < synced.len() {
            return Err("two of the schema's tables differ only in case, which SQLite ignores");
        }
        Ok(Self { synced, raw: raw_tables.into_iter().flatten().map(|table| table.name).collect() })
    }
}

/// Where the client keeps a table's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableKind {
    /// In a table of their own, behind the app's view.
    View,
    /// In the app's own table, which only the app's statements can fill.
    Raw,
    /// With the rows of all other tables that the app lacks. The SDK moves them when it opens with such a table.
    Untyped,
    /// Any of those, since the client gave no schema.
    Unknown,
}

impl TableKind {
    /// Whether the app may not see the rows until a checkpoint publishes them.
    pub fn is_unpublished(self) -> bool {
        matches!(self, Self::Raw | Self::Unknown)
    }

    pub fn of(table: &str, schema: Option<&ClientSchema>) -> Self {
        match schema {
            None => Self::Unknown,
            Some(schema) if schema.synced.contains(table) => Self::View,
            Some(schema) if schema.raw.contains(table) => Self::Raw,
            Some(_) => Self::Untyped,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_sdk_from_before_raw_tables_is_refused() {
        let is_taken = |schema| serde_json::from_value::<SnapshotRequest>(json!({"schema": schema})).is_ok();
        let tables =
            json!([{"name": "t", "view_name": "t", "local_only": false, "columns": [], "indexes": []}]);
        assert!(!is_taken(json!({"tables": tables})));
        assert!(is_taken(json!({"tables": tables, "raw_tables": []})));
        assert!(is_taken(json!({"tables": [{"name": "t"}]})));
    }
}
