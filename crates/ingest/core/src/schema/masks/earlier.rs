//! A masked column as earlier releases stored it, in the state and in the source's record.
//!
//! It becomes part of a pin when a query with its mask first reads its table, which may be long after the upgrade.

use std::collections::BTreeSet;

use bucketsync_rules::Mask;
use bucketsync_source_api::{ObjectId, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::identity::{Database, DatabaseId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaskedColumn {
    /// The [root](crate::table::SyncedTable::root) of the tables that had the column.
    root: TableName,
    masked_as: String,
    /// Its last known name.
    name: String,
    /// One table under that root, and the column's number in it.
    place: (ObjectId, i16),
    /// The other tables that had it, by its number in them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    siblings: Vec<(i16, Vec<ObjectId>)>,
    /// Where those numbers hold. The first releases noted neither this nor `columns`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    database: Option<DatabaseId>,
    /// The names of all that table's columns.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    columns: BTreeSet<String>,
    /// It only repeats a pin. Releases 0.4.0 and 0.4.1 stored such columns.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_from_pin: bool,
}

impl MaskedColumn {
    /// Says which database it was seen in, unless it knows.
    pub fn locate(&mut self, database: Database) {
        self.database.get_or_insert(database.id());
    }

    /// The columns that it may be by now. `None` if it says nothing of this mask in this table.
    pub(super) fn suspects(&self, mask: Mask, table: &Table, database: DatabaseId) -> Option<Vec<String>> {
        let siblings = self.siblings.iter().flat_map(|(number, oids)| oids.iter().map(|&oid| (oid, *number)));
        let places = siblings.chain([self.place]).filter(|_| self.database.is_none_or(|it| it == database));
        let is_related = table.names().any(|it| *it == self.root)
            || places.clone().any(|(oid, _)| oid == table.id || table.parts.contains(&oid));
        if self.is_from_pin || mask.name != self.masked_as || !is_related {
            return None;
        }
        let suspects = table.numbered_columns().filter(|&(name, number)| {
            name == self.name
                || places.clone().any(|it| it == (table.id, number))
                || !self.columns.is_empty() && !self.columns.contains(name)
        });
        let suspects = Vec::from_iter(suspects.map(|(name, _)| name.to_owned()));
        (!suspects.is_empty() || !self.columns.is_empty()).then_some(suspects)
    }
}
