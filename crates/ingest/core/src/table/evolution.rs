//! What a table's past DDL still means for reading it.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_rules::{Renamed, StarLimit};
use bucketsync_source_api::{ObjectId, Position, Table, TableName};
use serde::{Deserialize, Serialize};

use super::{IdRule, KeyTrace};
use crate::index::record::DefinitionId;

/// What a table's past DDL still means for reading it. Each position in it is one at which the catalog was read: a
/// transaction that commits below it may be older than some of the DDL that was seen there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Evolution {
    /// Columns that were added with no default. `*` leaves them out while they are NULL, so no row had to change.
    pub sparse_columns: BTreeSet<String>,
    /// These two are empty once the state has been loaded.
    pub withheld_columns: BTreeMap<String, BTreeSet<DefinitionId>>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub fading_columns: BTreeSet<String>,
    /// The former names that a query still uses, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub renames: Vec<Rename>,
    /// What `*` gives beside each mask of its readers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub star_limits: Vec<StarLimit>,
    /// All that `*` gives in each reader that the pending config replaces by a stricter one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outgoing_stars: Vec<(DefinitionId, BTreeSet<String>)>,
    /// The definitions with a query that does not fit the table's columns. Their rows of it are not kept up.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub faulty_readers: BTreeSet<DefinitionId>,
    /// How `*` makes its rows' ids, for each name under which a query leaves that to `*`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub id_rules: Vec<(TableName, IdRule)>,
    /// It counts only until the table has been copied after the DDL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_trace: Option<KeyTrace>,
    /// Whether it has come, or got other types, and the active config is not fitted to that yet.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub awaits_fit: bool,
    /// Partitions of which we hold no row.
    pub empty_partitions: BTreeSet<ObjectId>,
    /// New partitions, which may have lost rows unseen before the catalog showed them.
    pub attached_partitions: BTreeMap<ObjectId, Position>,
    /// Below this, the stream may have a column that is gone.
    pub column_dropped: Option<Position>,
    /// Below this, a column that is read may have gone by another name.
    pub column_altered: Option<Position>,
    pub new_labels: Option<NewLabels>,
    /// Whether a row may have named a transient object, such as an index.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub names_transient_objects: bool,
    /// As in a [`View`](bucketsync_rules::View). It is set from an upgrade of release 0.3 until the next deploy.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_synced_keys: bool,
    /// Whether the stream has shown another table under a former name of this one, since it was last described.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_succeeded: bool,
    /// Whether it has left the publication, and no other table may have had its names since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_return: bool,
    /// Set from a break in the source's history until the table is next described.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Lineage>,
}

/// How the source is related to the one in which a table was last described, if it does not simply continue that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lineage {
    /// It may have gone back, and given the numbers of its newest columns to others.
    Branched,
    /// It is another database, where the same numbers mean nothing. A dump closes the gaps between columns.
    Unrelated,
}

/// A column that a query still knows by a former name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rename {
    pub from: String,
    /// The column's name now. The stream gives no column numbers, and each partition has its own.
    pub to: String,
    /// Whether no other column has had the former name since.
    pub is_followed: bool,
    /// Whether another column may have replaced it, under a later name or unseen. Its readers are then held.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_doubted: bool,
}

impl Rename {
    pub fn has_names_of(&self, other: &Self) -> bool {
        (&self.from, &self.to) == (&other.from, &other.to)
    }
}

/// Enum labels, and objects that values name, that may have had other names when they were used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NewLabels {
    pub before: Position,
    /// The labels that may have swapped names, so that even a known name proves nothing.
    pub ambiguous: BTreeSet<ObjectId>,
    /// New columns of types that we had not seen, any value of which may have been printed otherwise since.
    pub columns: BTreeSet<String>,
    /// For each kind of object that values name, the highest OID whose name is sure to have been its own.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settled_objects: BTreeMap<ObjectId, ObjectId>,
}

impl Evolution {
    /// Drops the questions that the stream has passed. After a failover, `now` may be below those that are left.
    pub fn advance(&mut self, position: Position, now: Position) {
        let is_open = |before: &mut Position| {
            *before = now.min(*before);
            position < *before
        };
        self.attached_partitions.retain(|_, before| is_open(before));
        self.column_dropped.take_if(|before| !is_open(before));
        self.column_altered.take_if(|before| !is_open(before));
        self.new_labels.take_if(|labels| !is_open(&mut labels.before));
    }

    /// The renames, by their places among `table`'s columns.
    pub fn renamed<'a>(&'a self, table: &Table) -> Vec<Renamed<'a>> {
        let renamed = |rename: &'a Rename| {
            let column = table.columns.iter().position(|it| it.name == rename.to)?;
            Some(Renamed { from: &rename.from, column, is_followed: rename.is_followed })
        };
        self.renames.iter().filter_map(renamed).collect()
    }

    /// All that a reader's `*` gives, if a pending config limits it.
    pub fn outgoing_star(&self, reader: DefinitionId) -> Option<&BTreeSet<String>> {
        self.outgoing_stars.iter().find(|it| it.0 == reader).map(|(_, given)| given)
    }

    /// Whether a pending config keeps this column from a reader's `*`.
    pub fn keeps_back(&self, reader: DefinitionId, column: &str) -> bool {
        self.outgoing_star(reader)
            .is_some_and(|it| !it.contains(column) && !it.contains(self.kept_name(column)))
    }

    /// The name under which a column's large values are kept. It outlasts a rename that is followed.
    pub fn kept_name<'a>(&'a self, column: &'a str) -> &'a str {
        self.renames.iter().find(|it| it.is_followed && it.to == column).map_or(column, |it| &it.from)
    }

    pub fn id_rule(&self, name: &TableName) -> Option<&IdRule> {
        self.id_rules.iter().find(|it| it.0 == *name).map(|(_, rule)| rule)
    }

    /// What a column that the stream gives under a followed name is called now.
    pub fn present_name<'a>(&'a self, streamed: &'a str) -> &'a str {
        self.renames.iter().find(|it| it.is_followed && it.from == streamed).map_or(streamed, |it| &it.to)
    }
}
