//! Every column that a query has ever masked beside `*`, for as long as it exists.
//!
//! A rollback can bring back a query that masks a column under a name which it lost long ago, perhaps while no config
//! read its table. `*` would then send it as it is.
//!
//! A column is followed by its table's OID and its own number, whatever either is called. In a table that takes that one's
//! place, or in another database, it is found by name. Where that fails too, every column that it may be is hidden.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_postgres_api::{ObjectId, Publication, Table, TableName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Review;
use crate::identity::Database;
use crate::rules::Rules;
use crate::table::Rename;
use crate::tables::Tables;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaskedColumn {
    /// The [root](crate::table::Tracked::root) of the tables that have the column.
    root: TableName,
    masked_as: String,
    /// The column's name at the last review.
    name: String,
    /// One table under that root, and the column's number in it.
    place: (ObjectId, i16),
    /// Where those numbers hold. Earlier releases did not note it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    database: Option<(u64, ObjectId)>,
    /// The names of all that table's columns, until they have been compared with those of a table that took its place.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    columns: BTreeSet<String>,
}

impl MaskedColumn {
    /// Whether both are the same mask of one column, perhaps as seen at different times.
    pub fn is_same(&self, other: &Self) -> bool {
        self.key() == other.key() && self.database.zip(other.database).is_none_or(|(a, b)| a == b)
    }

    /// What stays the same through renames, within one database.
    pub fn key(&self) -> (&str, (ObjectId, i16)) {
        (&self.masked_as, self.place)
    }

    pub fn masked_as(&self) -> &str {
        &self.masked_as
    }

    /// Says which database it was seen in, unless it knows.
    pub fn locate(&mut self, database: Database) {
        self.database.get_or_insert(identify(database));
    }

    pub fn rename(&self) -> Option<(TableName, Vec<Rename>)> {
        let rename = Rename { from: self.masked_as.clone(), to: self.name.clone(), is_followed: false };
        (self.name != self.masked_as).then(|| (self.root.clone(), vec![rename]))
    }
}

/// A failover or a restore keeps both parts, and a dump does not.
fn identify(database: Database) -> (u64, ObjectId) {
    (database.wal_id.system_id, database.oid)
}

fn root(table: &Table) -> &TableName {
    table.names().last().unwrap_or(&table.name)
}

pub(super) struct MaskReview<'a> {
    database: (u64, ObjectId),
    rules: &'a Rules,
    publication: &'a Publication,
    by_oid: BTreeMap<ObjectId, &'a Table>,
    by_root: BTreeMap<&'a TableName, Vec<&'a Table>>,
    /// The last descriptions of the tables that have left, or may be numbered otherwise.
    departed: &'a [Table],
}

impl<'a> MaskReview<'a> {
    pub fn new(review: &Review<'a>, tables: &'a Tables, departed: &'a [Table]) -> Self {
        let Review { rules, publication, database, .. } = *review;
        let described = tables.values().flat_map(|it| &it.description);
        let mut by_root = BTreeMap::<_, Vec<_>>::new();
        described.clone().for_each(|table| by_root.entry(root(table)).or_default().push(table));
        let by_oid = described.map(|it| (it.oid, it)).collect();
        Self { database: identify(database), rules, publication, by_oid, by_root, departed }
    }

    /// Follows the known columns through renames, and adds those that the rules mask.
    pub fn apply(&self, known: &mut Vec<MaskedColumn>) {
        let followed = known.iter().flat_map(|mask| self.follow(mask)).collect_vec();
        let later_names: BTreeSet<_> = followed.iter().map(|it| (&*it.masked_as, &*it.name)).collect();
        let mut found = Vec::new();
        for (pattern, name) in self.rules.definitions().flat_map(|(definition, _)| definition.masked_names())
        {
            let tables = self.by_oid.values();
            for table in tables.filter(|it| it.names().any(|it| pattern.matches(&it.schema, &it.name))) {
                // A table that was made in the likeness of another has the column under its later name.
                let later = later_names.iter().filter(|it| it.0 == name && table.number_of(name).is_none());
                let names = later.map(|it| it.1).chain([name]);
                found.extend(names.filter_map(|column| self.mask(table, name, column)));
            }
        }
        // One is enough for all the partitions of a table.
        let (mut kept, mut covered) = (Vec::new(), BTreeSet::new());
        let (described, others): (Vec<_>, Vec<_>) =
            followed.into_iter().partition(|it| self.table_of(it).is_some());
        for mask in described.into_iter().chain(found).chain(others) {
            let is_new = covered.insert((mask.root.clone(), mask.masked_as.clone(), mask.name.clone()));
            let is_unread = self.table_of(&mask).is_none() && self.may_exist(&mask);
            kept.extend((is_new || is_unread).then_some(mask));
        }
        *known = kept;
    }

    /// The column as it is now, and what takes its place in other tables under its former root.
    fn follow(&self, mask: &MaskedColumn) -> Vec<MaskedColumn> {
        let Some(table) = self.table_of(mask) else {
            let mut all = self.successors(mask);
            let is_replaced = self.by_root.contains_key(&mask.root);
            let is_over = !self.may_exist(mask) && (is_replaced || self.is_rotated_out(mask));
            // A former name is worth keeping for a table that comes back.
            if !is_over || mask.name != mask.masked_as {
                let columns = if is_replaced || is_over { BTreeSet::new() } else { mask.columns.clone() };
                all.push(MaskedColumn { columns, ..mask.clone() });
            }
            return all;
        };
        let column = table.name_of(mask.place.1).and_then(|name| self.mask(table, &mask.masked_as, name));
        let is_in_place = *root(table) == mask.root && self.departed.iter().all(|it| it.oid != table.oid);
        let successors = if is_in_place { Vec::new() } else { self.successors(mask) };
        column.into_iter().chain(successors).collect()
    }

    fn successors(&self, mask: &MaskedColumn) -> Vec<MaskedColumn> {
        let Some(relatives) = self.by_root.get(&mask.root) else { return Vec::new() };
        if let Some(namesake) = relatives.iter().find_map(|it| self.mask(it, &mask.masked_as, &mask.name)) {
            return vec![namesake];
        }
        // It may have been renamed on the way, to any name that is new.
        let table = relatives.iter().find(|it| it.name == mask.root).unwrap_or(&relatives[0]);
        let is_new = |name: &str| !mask.columns.is_empty() && !mask.columns.contains(name);
        let new = table.numbered_columns().filter(|(name, _)| is_new(name));
        new.filter_map(|(name, _)| self.mask(table, &mask.masked_as, name)).collect()
    }

    /// Whether its table was one of a wildcard's, which come and go without end.
    fn is_rotated_out(&self, MaskedColumn { root, .. }: &MaskedColumn) -> bool {
        let mut patterns = self.rules.definitions().flat_map(|(definition, _)| &definition.tables);
        patterns.any(|it| it.is_wildcard() && it.matches(&root.schema, &root.name))
            && !self.publication.partitioned.contains(root)
            && self.publication.unpublished.iter().all(|it| it.name != *root)
    }

    fn is_here(&self, mask: &MaskedColumn) -> bool {
        mask.database.is_none_or(|it| it == self.database)
    }

    fn table_of(&self, mask: &MaskedColumn) -> Option<&'a Table> {
        self.by_oid.get(&mask.place.0).copied().filter(|_| self.is_here(mask))
    }

    fn may_exist(&self, mask: &MaskedColumn) -> bool {
        self.is_here(mask) && self.publication.existing.contains(&mask.place.0)
    }

    /// `None` if the table has no such column.
    fn mask(&self, table: &Table, masked_as: &str, name: &str) -> Option<MaskedColumn> {
        Some(MaskedColumn {
            place: (table.oid, table.number_of(name)?),
            root: root(table).clone(),
            masked_as: masked_as.into(),
            name: name.into(),
            database: Some(self.database),
            columns: table.numbered_columns().map(|(name, _)| name.to_owned()).collect(),
        })
    }
}
