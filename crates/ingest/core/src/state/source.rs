//! The part of the [`State`] that describes one source, and what the cluster asks of all sources together.

use std::collections::BTreeSet;

use bucketsync_row_index::TableId;
use serde::{Deserialize, Serialize};

use super::State;
use crate::identity::SlotOrigin;
use crate::index::record::DefinitionId;
use crate::rows::left_out::LeftOut;
use crate::schema::SchemaState;
use crate::schema::tables::Tables;
use crate::table::{CopyReason, SyncedTable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceState {
    /// What our slot was made for. It is `None` until the slot exists, while an unusable one is being replaced,
    /// and for a source that is resumed by a cursor.
    pub slot: Option<SlotOrigin>,
    /// The source's servers that have been read, the latest last, if it tells them apart.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub servers: Vec<String>,
    /// Definitions that are held while the source's clock and the leader's are far apart.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub held_for_clocks: BTreeSet<DefinitionId>,
    #[serde(flatten, skip_deserializing)]
    pub tables: Tables,
    #[serde(flatten, skip_deserializing)]
    pub schema: SchemaState,
    #[serde(default)]
    pub left_out: LeftOut,
}

impl State {
    /// The followed tables of every source.
    pub fn tables(&self) -> impl Iterator<Item = (TableId, &SyncedTable)> {
        self.sources.iter().flat_map(|source| source.tables.iter()).map(|(&id, table)| (id, table))
    }

    pub fn tables_mut(&mut self) -> impl Iterator<Item = (TableId, &mut SyncedTable)> {
        self.sources.iter_mut().flat_map(|source| source.tables.iter_mut())
    }

    /// A followed table of any source.
    pub fn table(&self, id: TableId) -> Option<&SyncedTable> {
        self.sources.iter().find_map(|source| source.tables.get(&id))
    }

    /// Has the chosen tables of every source copied.
    pub fn require_copies(
        &mut self,
        urgency: CopyReason,
        reason: &str,
        is_chosen: impl Fn(&SyncedTable) -> bool,
    ) {
        self.sources.iter_mut().for_each(|source| source.tables.require(urgency, reason, &is_chosen));
    }
}
