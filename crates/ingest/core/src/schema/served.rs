//! The tables of which tablets have rows, as the source's record keeps them.
//!
//! Only a table that was served holds its readers when it goes out of reach. Nodes with empty or restored disks could not
//! otherwise tell it from one that was dropped, or never existed.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_source_api::{ObjectId, TableName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::identities::Identities;
use super::ids::IdRules;
use super::{SchemaState, SeenRenames, ids};
use crate::identity::Database;
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;

/// Names are hashed, since there may be thousands and the record is written whole. A collision can at worst hold a
/// definition whose table is missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServedTables {
    followed: BTreeSet<(u32, ObjectId)>,
    /// Those that hold a definition.
    lost: BTreeSet<u32>,
    /// As of the last change to those two.
    pub seen_renames: Option<SeenRenames>,
    #[serde(default, skip_serializing_if = "Identities::is_empty")]
    pub identities: Identities,
    #[serde(default, skip_serializing_if = "IdRules::is_empty")]
    pub(super) id_rules: IdRules,
}

impl ServedTables {
    /// What the record should have in place of this.
    pub fn updated(&self, schema: &SchemaState, tables: &Tables, rules: &Rules, database: Database) -> Self {
        let followed = hashed(schema, tables);
        let lost = schema.unresolved.values().flat_map(|it| &it.tables).map(hash).collect();
        let is_same = (&followed, &lost) == (&self.followed, &self.lost);
        let seen_renames = if is_same { &self.seen_renames } else { &schema.seen_renames };
        Self {
            id_rules: ids::served_rules(tables, rules),
            followed,
            lost,
            seen_renames: seen_renames.clone(),
            identities: Identities::of(schema, tables, rules, database),
        }
    }

    /// The relations that held rows under this name.
    pub(super) fn relations(&self, name: &TableName) -> impl Iterator<Item = ObjectId> + use<'_> {
        self.followed.range((hash(name), 0)..=(hash(name), ObjectId::MAX)).map(|&(_, oid)| oid)
    }

    /// Whether the log knows of them all, and so of the renames since.
    pub fn is_within(&self, schema: &SchemaState, tables: &Tables) -> bool {
        self.followed.is_subset(&hashed(schema, tables))
    }

    pub(super) fn was_lost(&self, name: &TableName) -> bool {
        self.lost.contains(&hash(name))
    }
}

fn hashed(schema: &SchemaState, tables: &Tables) -> BTreeSet<(u32, ObjectId)> {
    followed_names(schema, tables).into_iter().map(|(name, id)| (hash(name), id)).collect()
}

fn hash(name: &TableName) -> u32 {
    hash_of(&[&name.schema, &name.name])
}

pub(super) fn hash_of(parts: &[&str]) -> u32 {
    xxh3_64(parts.join("\0").as_bytes()) as u32
}

/// Each name under which rows have been followed, with a relation that held them or would have.
pub(super) fn followed_names<'a>(
    schema: &'a SchemaState,
    tables: &'a Tables,
) -> BTreeMap<&'a TableName, ObjectId> {
    let mut names: BTreeMap<_, _> = schema.containers.iter().map(|(id, name, _)| (name, *id)).collect();
    for table in tables.with_parked().flat_map(|(_, it)| &it.description) {
        names.extend(table.names().map(|name| (name, table.id)));
        names.extend(table.streamed_parts());
    }
    names
}
