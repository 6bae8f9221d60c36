//! What the reviews of the catalog have to remember, and what the stream has yet to pass.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::BucketPattern;
use bucketsync_source_api::{ObjectId, Position, TableName};
use serde::{Deserialize, Serialize};

use super::ids::IdMemory;
use super::masks::Masks;
use super::renames;
use super::served::ServedTables;
use crate::config::deployed::Takeover;
use crate::identity::Database;
use crate::index::record::DefinitionId;
use crate::schema::tables::Tables;
use crate::table::{Lineage, Readers, Rename, SyncedTable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchemaState {
    /// What the columns of abandoned tables were called, until a config is active again. So too of tables with nothing to follow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) abandoned_renames: Vec<(TableName, Vec<Rename>)>,
    #[serde(flatten)]
    pub masks: Masks,
    #[serde(default, skip_serializing_if = "IdMemory::is_empty")]
    pub(super) ids_of_configs: IdMemory,
    /// The definitions with a mask whose pin is not in the source's record yet.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unrecorded_masks: BTreeSet<DefinitionId>,
    /// From the source's record, between a connect and the first review of the active config.
    #[serde(skip)]
    pub served_before: ServedTables,
    /// The [containers](super::SourceSchema::containers) that queries name, each with its present name if that differs.
    /// One with no partition is known in no other way.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub containers: Vec<(ObjectId, TableName, Option<TableName>)>,
    unseen: Vec<u32>,
    #[serde(default)]
    pub restart_stream_at: Option<Position>,
    #[serde(default)]
    pub(super) unresolved: BTreeMap<DefinitionId, UnresolvedDefinition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transient_hold: Option<TransientHold>,
    /// The table renames that the last review saw.
    #[serde(default)]
    pub seen_renames: Option<SeenRenames>,
}

/// Why a definition is held until it fits the source again, or a deploy replaces it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnresolvedDefinition {
    pub(super) why: String,
    /// The tables that it has lost.
    pub(super) tables: BTreeSet<TableName>,
    /// Which of its buckets are held. Releases before 0.5 always held them all.
    #[serde(default = "all_buckets", skip_serializing_if = "is_all_buckets")]
    buckets: BTreeSet<BucketPattern>,
}

fn all_buckets() -> BTreeSet<BucketPattern> {
    [BucketPattern::ALL].into()
}

fn is_all_buckets(buckets: &BTreeSet<BucketPattern>) -> bool {
    buckets.first().is_some_and(BucketPattern::is_all)
}

impl UnresolvedDefinition {
    pub(super) fn new(why: String) -> Self {
        Self { why, tables: BTreeSet::new(), buckets: BTreeSet::new() }
    }

    /// Also holds what these tables feed of the definition. If that is not known, it holds all of its buckets.
    pub(super) fn cover<'a>(&mut self, id: DefinitionId, tables: impl IntoIterator<Item = &'a SyncedTable>) {
        let fed = BTreeSet::from_iter(tables.into_iter().flat_map(|it| it.readers.patterns(id)).cloned());
        self.buckets.extend(if fed.is_empty() { all_buckets() } else { fed });
    }
}

/// Definitions that are held until the stream has passed DDL which may have given them other rows for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransientHold {
    pub until: Position,
    pub definitions: Readers,
}

impl TransientHold {
    /// The end of a hold that only a later description can end.
    pub const UNSETTLED: Position = Position::MAX;

    pub fn is_unsettled(&self) -> bool {
        self.until == Self::UNSETTLED
    }
}

/// Enough of a description to tell which renames came later, without a list of every table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenRenames {
    /// Every transaction before this one had ended.
    pub oldest_open: u32,
    /// The later transactions whose renames the description showed.
    pub recent: BTreeSet<u32>,
}

impl SchemaState {
    /// The transactions that an earlier release put in the log before Postgres had made them visible, so that their DDL
    /// is still unknown. Nothing is published while there are any.
    pub fn unseen(&self) -> &[u32] {
        &self.unseen
    }

    /// A read of the catalog that `sees` some of them has been reviewed.
    pub fn note_seen(&mut self, sees: impl Fn(u32) -> bool) {
        self.unseen.retain(|&xid| !sees(xid));
    }

    /// The slot is given up, and the copies that follow cover the unseen transactions.
    pub fn forget_unseen(&mut self) {
        self.unseen.clear();
    }

    /// The stream starts again after the first commit at or above this position, because it may have stale
    /// routes. No copy starts until then.
    pub fn restart_stream_at(&self) -> Option<Position> {
        self.restart_stream_at
    }

    /// Has the stream start again at this position, or at a later one that is due already.
    pub fn require_restart(&mut self, at: Position) {
        self.restart_stream_at = self.restart_stream_at.max(Some(at));
    }

    pub fn note_restarted(&mut self) {
        self.restart_stream_at = None;
    }

    /// Why the definition is held, if a table that it was served from is out of reach.
    pub fn hold_for_lost_table(&self, id: DefinitionId) -> Option<&str> {
        self.unresolved.get(&id).filter(|it| !it.tables.is_empty()).map(|it| &*it.why)
    }

    /// The buckets that are held while a name in their definition does not resolve, with the cause and the fix.
    pub fn unresolved(&self) -> impl Iterator<Item = (DefinitionId, &BTreeSet<BucketPattern>, &str)> {
        self.unresolved.iter().map(|(&id, it)| (id, &it.buckets, it.why.as_str()))
    }

    /// Holds what these tables feed of a definition until the next review. A definition keeps its first reason.
    pub(super) fn hold<'a>(
        &mut self,
        id: DefinitionId,
        why: String,
        tables: impl IntoIterator<Item = &'a SyncedTable>,
    ) {
        self.unresolved.entry(id).or_insert_with(|| UnresolvedDefinition::new(why)).cover(id, tables);
    }

    /// Whether all these buckets are among the [unresolved](Self::unresolved).
    pub(super) fn holds(&self, id: DefinitionId, pattern: &BucketPattern) -> bool {
        self.unresolved.get(&id).is_some_and(|it| is_all_buckets(&it.buckets) || it.buckets.contains(pattern))
    }

    pub fn is_unresolved(&self, id: DefinitionId) -> bool {
        self.unresolved.contains_key(&id)
    }

    pub fn transient_hold(&self) -> Option<&TransientHold> {
        self.transient_hold.as_ref()
    }

    /// Adds to the transient hold.
    pub fn hold_until(&mut self, until: Position, readers: Readers) {
        let hold =
            self.transient_hold.get_or_insert(TransientHold { until, definitions: Readers::default() });
        hold.until = hold.until.max(until);
        hold.definitions.extend(readers);
    }

    /// The stream has reached the position until which the definitions were held.
    pub fn end_transient_hold(&mut self) {
        self.transient_hold = None;
    }

    /// A definition that takes over another's buckets brings its transient hold with it.
    pub fn note_takeovers(&mut self, takeovers: &[Takeover]) {
        if let Some(TransientHold { definitions, .. }) = &mut self.transient_hold {
            let held = takeovers.iter().filter(|it| definitions.contains(it.heir)).map(|it| it.predecessor);
            definitions.extend(Readers::from_iter(held));
        }
    }

    /// The source does not simply continue the one that the tables were described in.
    pub fn note_break(&mut self, tables: &mut Tables, then: Database, now: Database) {
        // The source's record has those of its own history.
        self.containers.clear();
        let is_related = then.id() == now.id();
        let lineage = if is_related { Lineage::Branched } else { Lineage::Unrelated };
        for (_, table) in tables.with_parked_mut() {
            table.evolution.lineage = table.evolution.lineage.max(Some(lineage));
        }
    }

    /// Keeps the former names of these tables' columns, since the tables are about to be abandoned.
    pub fn keep_renames(&mut self, tables: &Tables) {
        self.abandoned_renames = renames::by_table(tables, &self.abandoned_renames);
    }

    /// Whether the stream has yet to pass a schema change, or to show what one did.
    pub fn awaits_stream(&self) -> bool {
        !self.unseen.is_empty() || self.restart_stream_at.is_some() || self.transient_hold.is_some()
    }
}
