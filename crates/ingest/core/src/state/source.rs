//! The part of the [`State`] that describes one source, and what the cluster asks of all sources together.

use std::collections::BTreeSet;

use bucketsync_row_index::TableId;
use serde::{Deserialize, Serialize};

use super::State;
use crate::api::sources::SourceId;
use crate::identity::{Recorded, SlotOrigin};
use crate::index::record::DefinitionId;
use crate::rows::left_out::LeftOut;
use crate::schema::SchemaState;
use crate::schema::tables::Tables;
use crate::table::{CopyReason, SyncedTable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceState {
    /// Its id and its tags in the service config. They are empty until the cluster has had several sources.
    #[serde(rename = "source_id", default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    #[serde(rename = "source_tags", default, skip_serializing_if = "BTreeSet::is_empty")]
    pub tags: BTreeSet<String>,
    /// Whether it was added under a config that did not fit it. Only configs that are deployed later read it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_deploy: bool,
    /// Whether it is in the record's [roster](crate::identity::Roster), or about to be.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_enlisted: bool,
    /// Whether an operator has removed it. It stays until its rows are gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// Whether it has been down, and no marker has announced its return.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_away: bool,
    /// Whether this shard's holds cover their definitions, because keeping it open would not hide all that may be wrong.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_held_whole: bool,
    /// Whether its definitions are held, because all that it feeds has been in doubt for a while.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stalled: bool,
    /// Whether this shard has yet to be read up to the end of a repair of `homes`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trails_homes: bool,
    /// Absent for the first source, which has the cluster's [identity](crate::identity::Identity).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_identity: Option<OwnIdentity>,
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

/// What tells a source other than the first from any other database.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OwnIdentity {
    /// Names its slot. Two sources may be on one server, where slots need different names.
    #[serde(rename = "history")] // Its stored name.
    pub dataset: u64,
    /// Only the origin, the serial and the addresses count. Op ids and deploys are accounted for in the first source.
    pub recorded: Recorded,
}

impl State {
    /// Whether another source has each of its tags, and so feeds the same definitions.
    pub fn is_shard(&self, id: SourceId) -> bool {
        let is_shared = |tag| self.sources.iter().filter(|it| it.tags.contains(tag)).nth(1).is_some();
        self.sources.are_several() && self.sources[id].tags.iter().all(is_shared)
    }

    /// Names a source's slot.
    pub fn dataset(&self, id: SourceId) -> u64 {
        self.sources[id].own_identity.as_ref().map_or(self.identity.dataset, |it| it.dataset)
    }

    pub fn dataset_mut(&mut self, id: SourceId) -> &mut u64 {
        self.sources[id].own_identity.as_mut().map_or(&mut self.identity.dataset, |it| &mut it.dataset)
    }

    /// What the log knows of our record in a source.
    pub fn recorded(&self, id: SourceId) -> &Recorded {
        self.sources[id].own_identity.as_ref().map_or(&self.identity.recorded, |it| &it.recorded)
    }

    pub fn recorded_mut(&mut self, id: SourceId) -> &mut Recorded {
        self.sources[id].own_identity.as_mut().map_or(&mut self.identity.recorded, |it| &mut it.recorded)
    }

    /// Seeds the keys of a source's links, so that a join at ingest never leaves its source.
    pub fn link_seed(&self, id: SourceId) -> u64 {
        self.seed.wrapping_add(self.sources[id].tables.source_number().into())
    }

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
