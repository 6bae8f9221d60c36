//! What a new leader needs in order to carry on. It is stored in the row index, in the same entries as the
//! ops that it describes.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::codec::Malformed;
use bucketsync_model::{Era, Holds, OpId};
use bucketsync_source::{CommitId, ObjectId, Position, Publication, RowScope, Table, TableName, WalId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config_history::HistoryWriter;
use crate::configs::Configs;
use crate::identity::Identity;
use crate::left_out::LeftOut;
use crate::record::DefinitionId;
use crate::rules::Rules;
use crate::schema::renames::{self, Rename};
use crate::schema::transient::TransientHold;
use crate::schema::{Changeover, Evolution, MaskedColumn, SeenRenames, UnresolvedDefinition};
use crate::stop::Stop;
use crate::{IndexError, Problem, RowIndex};
use bucketsync_row_index::{Changes, Key, TableId};

/// How far the log has got. Every entry carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub last_id: OpId,
    pub checkpoint: OpId,
    /// Whether ops or events await a checkpoint.
    pub unpublished: bool,
    /// Every transaction that commits below this is in the log, whole.
    pub position: Position,
    /// The transaction after those, while it is partly in the log.
    pub transaction: Option<Transaction>,
    /// The last transaction that was begun. The source must still hold it at the next connect.
    #[serde(default)]
    pub last_commit: Option<CommitId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub commit_lsn: Position,
    /// Counts inserts, updates, deletes and truncations, of any table.
    pub changes_done: u64,
    /// A hash of their tables, in order. A sender with a stale route sends other changes than a fresh one does, so the
    /// count alone might resume at the wrong one. Earlier releases did not store it.
    #[serde(default)]
    pub tables_done: Option<u64>,
}

impl Progress {
    pub fn load(index: &RowIndex) -> Result<Self, IndexError> {
        Ok(load(index, Key::PROGRESS)?.unwrap_or(Self {
            last_id: Era::FIRST.start(),
            checkpoint: OpId::ZERO,
            unpublished: false,
            position: Position(0),
            transaction: None,
            last_commit: None,
        }))
    }
}

/// Whether this incarnation was told to leave nothing in the source, by the entries that `index` has applied.
pub fn is_torn_down(index: &RowIndex, incarnation: u64) -> Result<bool, IndexError> {
    Ok(load::<State>(index, Key::STATE)?.is_some_and(|state| state.torn_down == Some(incarnation)))
}

/// What changes rarely. Only entries that change it carry it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// Names our replication slot.
    pub history: u64,
    /// Seeds the hashes in keys. It is never shown, so nobody can aim for a collision.
    pub seed: u64,
    /// `None` until the slot exists, and from when it is found wanting until it has been replaced.
    pub slot: Option<SlotOrigin>,
    /// The last incarnation that has caught up with the source. Nodes serve only in that one.
    #[serde(rename = "vouched")] // Its stored name.
    pub confirmed_incarnation: Option<u64>,
    /// The incarnation in which we were told to leave the source alone.
    pub torn_down: Option<u64>,
    #[serde(default)]
    pub identity: Identity,
    pub era_opened_ms: u64,
    /// When the eras opened on request will have been paid for by time passing.
    pub eras_paid_ms: u64,
    pub configs: Configs,
    /// Stored one by one, by [`StateWriter`]. The first release stored them here.
    #[serde(default, skip_serializing)]
    pub tables: BTreeMap<TableId, Tracked>,
    /// Tables that have left the publication, and whose rows are kept while all their readers are held.
    #[serde(default)]
    pub parked: BTreeMap<TableId, Tracked>,
    /// What the columns of abandoned tables were called, until a config is active again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub abandoned_renames: Vec<(TableName, Vec<Rename>)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub masked_columns: Vec<MaskedColumn>,
    pub last_table: TableId,
    /// Transactions in the log that Postgres had not made visible, so that their DDL is still unknown.
    pub unseen: Vec<u32>,
    /// Set while the stream may have [stale routes](bucketsync_source::StaleRoutes). It is started
    /// again after the first commit at or above this position, and no copy starts until then.
    #[serde(default)]
    pub restart_stream_at: Option<Position>,
    /// Tables whose records may still name definitions that are gone.
    pub untidy: BTreeSet<TableId>,
    /// False in a state of release 0.1, which left large values behind in any table. Each is then tidied once.
    #[serde(default)]
    pub tidies_values: bool,
    /// Definitions that are held until a deploy retires them, each with the cause and the fix.
    #[serde(default)]
    pub suspended: BTreeMap<DefinitionId, String>,
    /// Definitions that are held while a name in them does not resolve.
    #[serde(default)]
    pub unresolved: BTreeMap<DefinitionId, UnresolvedDefinition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transient_hold: Option<TransientHold>,
    /// As of the last review.
    #[serde(default)]
    pub seen_renames: Option<SeenRenames>,
    /// As of the last checkpoint.
    #[serde(default)]
    pub holds: Holds,
    /// Changed only by [`Writer::report`](crate::writer::Writer::report).
    #[serde(default)]
    pub reported: Vec<Problem>,
    #[serde(default)]
    pub left_out: LeftOut,
    /// Raised whenever a table's layout may have changed.
    #[serde(skip)]
    pub layout_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotOrigin {
    #[serde(rename = "lineage")]
    pub wal_id: WalId,
    pub publication: ObjectId,
}

/// A source table that a config reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tracked {
    pub name: TableName,
    /// As last seen in the source's catalog. `None` if it has left, and its rows have yet to be removed.
    pub description: Option<Table>,
    pub need: Option<Need>,
    /// Set while some of its rows lack a value. Only the leader that met them knows which, so another copies it whole.
    #[serde(default)]
    pub incomplete: Option<Need>,
    /// Set once Postgres has left out a value that we had thought too small to keep.
    pub keeps_every_value: bool,
    /// The definitions that read it or, while it has a need, may still hold rows of it. `None`, in a state that an
    /// earlier release stored, stands for all of them.
    #[serde(default)]
    pub readers: Option<BTreeSet<DefinitionId>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub evolution: Evolution,
    /// While this is set, no copy of the table starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changeover: Option<Changeover>,
}

/// Why a table has to be compared with a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    pub urgency: Urgency,
    pub reason: String,
    /// If set, it is enough to add the rows of these partitions.
    #[serde(default)]
    pub heaps: Option<BTreeSet<ObjectId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// What we hold is right, but a deploy has added definitions.
    Extend,
    /// What we hold may be wrong. The first difference in a bucket that is being served makes it `Repair`.
    Check,
    /// Buckets that are being served are wrong, or half repaired. The definitions that read it are held.
    Repair,
}

impl Need {
    pub fn extent(&self) -> RowScope {
        self.heaps.as_ref().map_or(RowScope::Whole, |heaps| RowScope::Heaps(heaps.iter().copied().collect()))
    }
}

impl Tracked {
    /// The more urgent of its need and its incomplete rows.
    pub fn most_urgent(&self) -> Option<&Need> {
        self.incomplete.iter().chain(&self.need).max_by_key(|need| need.urgency)
    }

    pub fn urgency(&self) -> Option<Urgency> {
        self.most_urgent().map(|need| need.urgency)
    }

    /// Whatever its incomplete rows.
    pub fn need_urgency(&self) -> Option<Urgency> {
        self.need.as_ref().map(|need| need.urgency)
    }

    pub fn needs_whole_copy(&self) -> bool {
        self.need.as_ref().is_some_and(|need| need.heaps.is_none())
    }

    /// The names that queries may read it under, nearest first.
    pub fn names(&self) -> impl Iterator<Item = &TableName> + Clone {
        std::iter::once(&self.name).chain(self.description.iter().flat_map(|table| &table.partition_of))
    }

    /// The furthest table that it is a partition or child of, or else itself.
    pub fn root(&self) -> &TableName {
        self.names().last().unwrap_or(&self.name)
    }

    /// These heaps have been compared with a snapshot, and are right as of the stream's position. Any that the table has
    /// gained meanwhile are still to do.
    pub fn copied(&mut self, read: &BTreeSet<ObjectId>) {
        let Some(need) = self.need.take() else { return };
        let all = || self.description.iter().flat_map(|table| &table.heaps).map(|heap| heap.oid).collect();
        let left = &need.heaps.clone().unwrap_or_else(all) - read;
        self.need = (!left.is_empty()).then_some(Need { heaps: Some(left), ..need });
        if self.need.is_none() {
            self.evolution.fading_columns.clear();
        }
    }

    /// Records a need for a whole copy. It is no less urgent than any that it replaces.
    pub fn require(&mut self, urgency: Urgency, reason: &str) {
        if self.need_urgency() < Some(urgency) {
            tracing::info!(table = %self.name, ?urgency, reason, "a table has to be copied");
            self.need = Some(Need { urgency, reason: reason.to_owned(), heaps: None });
        } else if let Some(need) = &mut self.need {
            need.heaps = None;
        }
    }

    /// Records that the rows of these partitions have to be added.
    pub fn require_heaps(&mut self, urgency: Urgency, reason: &str, added: Vec<ObjectId>) {
        let earlier = self.need.as_ref().map_or(Some(BTreeSet::new()), |need| need.heaps.clone());
        self.require(urgency, reason);
        if let Some(need) = &mut self.need {
            need.heaps = earlier.map(|heaps| heaps.into_iter().chain(added).collect());
        }
    }

    /// The copy has changed a bucket that is being served, which was therefore wrong unless a column is fading.
    pub fn escalate(&mut self) {
        if self.need_urgency() == Some(Urgency::Extend) && !self.evolution.fading_columns.is_empty() {
            return;
        }
        let heaps = self.need.take().and_then(|need| need.heaps);
        self.need = Some(Need {
            urgency: Urgency::Repair,
            reason: "its rows differ from the source's".into(),
            heaps,
        });
    }
}

impl State {
    pub fn load(index: &RowIndex) -> Result<Option<Self>, IndexError> {
        let Some(mut state) = load::<Self>(index, Key::STATE)? else { return Ok(None) };
        state.tables.extend(load_tables(index)?);
        Ok(Some(state))
    }

    pub fn new(rng: &mut impl rand::Rng) -> Self {
        Self { history: rng.random(), seed: rng.random(), tidies_values: true, ..Self::default() }
    }

    /// Starts to follow a table. Without a description, it has come and gone before we could see it. Its readers are
    /// then held until the stream has passed the time in which it had rows.
    pub fn track(
        &mut self,
        name: TableName,
        description: Option<Table>,
        rules: &Rules,
    ) -> Result<TableId, Stop> {
        let id = self.last_table.next().ok_or_else(|| Stop::Blocked("table numbers have run out".into()))?;
        let evolution = Evolution::default();
        let mut table = Tracked {
            name,
            description,
            need: None,
            incomplete: None,
            keeps_every_value: false,
            readers: None,
            evolution,
            changeover: None,
        };
        table.readers = Some(rules.readers(table.names()).map(|reader| reader.id).collect());
        match rules.urgency_of_fault(&table) {
            Urgency::Repair => table.require(Urgency::Repair, "it is new to the publication"),
            _ => table.require(Urgency::Extend, "a new sync config reads it"),
        }
        self.last_table = id;
        self.tables.insert(id, table);
        Ok(id)
    }

    /// Fails unless our slot was made for this publication. One that is older than it fails, or skips changes.
    pub fn check_origin(&self, publication: &Publication) -> Result<SlotOrigin, Stop> {
        let origin = self.slot.filter(|origin| origin.publication == publication.oid);
        origin.ok_or_else(|| {
            Stop::Gap(format!("publication {} was dropped and created again", publication.name))
        })
    }

    /// Gives up on every config and table. Nodes go on serving the last checkpoint.
    pub fn abandon_configs(&mut self) {
        self.configs.abandon();
        self.abandoned_renames = renames::by_table(self);
        self.untidy.extend(std::mem::take(&mut self.tables).into_keys());
    }

    /// Whether a definition's `*` leaves out a new column.
    pub fn is_outdated(&self, definition: DefinitionId) -> bool {
        let mut withheld = self.tables.values().flat_map(|table| table.evolution.withheld_columns.values());
        withheld.any(|definitions| definitions.contains(&definition))
    }

    /// The definitions whose rows are not kept up, because a column or a table that they name is out of reach.
    pub fn lapsed_definitions(&self, rules: &Rules) -> BTreeSet<DefinitionId> {
        let mut lapsed: BTreeSet<_> =
            self.parked.values().flat_map(|table| table.readers.iter().flatten().copied()).collect();
        for table in self.tables.values() {
            let Some(description) = &table.description else { continue };
            let bound = rules.usage(description, &table.evolution, |_| true).definitions;
            lapsed.extend(rules.readers(table.names()).map(|it| it.id).filter(|id| !bound.contains(id)));
        }
        lapsed
    }

    /// The first table whose readers are held until it has been copied.
    pub fn under_repair(&self) -> Option<&Tracked> {
        self.tables.values().find(|table| table.urgency() == Some(Urgency::Repair))
    }
}

/// Puts the state into entries. A table goes in only when it has changed, since there may be thousands.
pub struct StateWriter {
    stored: BTreeMap<TableId, Tracked>,
    history: HistoryWriter,
}

impl StateWriter {
    pub fn open(index: &RowIndex) -> Result<Self, IndexError> {
        Ok(Self { stored: load_tables(index)?, history: HistoryWriter::open(index)? })
    }

    pub fn write(&mut self, state: &State, changes: &mut Changes) {
        changes.put(Key::STATE, &encode(state));
        self.history.write(&state.configs, changes);
        for (id, _) in self.stored.extract_if(.., |id, _| !state.tables.contains_key(id)) {
            changes.put(id.key(), &[]);
        }
        for (&id, table) in &state.tables {
            if self.stored.get(&id) != Some(table) {
                changes.put(id.key(), &encode(&(id, table)));
                self.stored.insert(id, table.clone());
            }
        }
    }
}

fn load_tables(index: &RowIndex) -> Result<BTreeMap<TableId, Tracked>, IndexError> {
    index.range(Key::TABLES).map(|entry| decode(&entry?.1)).collect()
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("state is plain data")
}

fn load<T: DeserializeOwned>(index: &RowIndex, key: Key) -> Result<Option<T>, IndexError> {
    let bytes = index.get(key)?;
    (!bytes.is_empty()).then(|| decode(&bytes)).transpose()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, IndexError> {
    Ok(serde_json::from_slice(bytes).map_err(|_| Malformed("ingest's state cannot be read"))?)
}
