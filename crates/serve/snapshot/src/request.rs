//! The request for a snapshot, and where the client's schema wants each table's rows.

use std::collections::BTreeSet;

use bucketsync_wire::StreamRequest;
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
}

impl TryFrom<Given> for ClientSchema {
    type Error = &'static str;

    fn try_from(Given { tables, raw_tables }: Given) -> Result<Self, Self::Error> {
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
