//! Which tables and columns the queries' names stand for, as the source's record keeps them.
//!
//! Nodes that have lost their disks go on following renames by them. A rename that no node saw is doubted.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_source_api::{ObjectId, Table, TableName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::identity::{Database, DatabaseId};
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::schema::{SchemaState, SourceSchema, renames};
use crate::table::{Description, Evolution, Rename, SyncedTable};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identities {
    /// In another one, as after a dump, only the names count.
    database: DatabaseId,
    /// Each table that a query names, with its present name if that differs.
    pub tables: BTreeSet<(ObjectId, TableName, Option<TableName>)>,
    columns: Vec<NamedColumns>,
    /// As [`renames::by_table`], for a table that none of `columns` describes any more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    renames: Vec<(TableName, Vec<Rename>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NamedColumns {
    id: ObjectId,
    table: TableName,
    /// The number and the present name of each, by its name in queries.
    columns: BTreeMap<String, (i16, String)>,
    /// Those of them that are [doubted](Rename::is_doubted).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    doubted: BTreeSet<String>,
}

impl Identities {
    pub(super) fn of(schema: &SchemaState, tables: &Tables, rules: &Rules, database: Database) -> Self {
        let (mut found, named) = (Self { database: database.id(), ..Self::default() }, &rules.wanted().names);
        found.tables.extend(schema.containers.iter().cloned());
        for table in tables.values().flat_map(|it| &it.description) {
            for (id, name) in table.relations() {
                let present =
                    table.renamed().iter().find(|(former, _)| former == name).map(|it| it.1.clone());
                if named.contains(name) {
                    found.tables.insert((id, name.clone(), present));
                } else if let Some(present) = present.filter(|it| named.contains(it)) {
                    found.tables.insert((id, present, None));
                }
            }
        }
        if tables.with_parked().flat_map(|(_, it)| &it.description).all(|it| !it.relations().is_empty()) {
            let renames = renames::by_table(tables, &schema.abandoned_renames);
            found.renames = renames.into_iter().unique_by(|it| it.0.clone()).collect();
        }
        // There may be thousands of partitions, or of a wildcard's matches. Relatives share their renames.
        let is_listed = |it: &&SyncedTable| {
            (!it.evolution.renames.is_empty() || it.names().any(|name| named.contains(name)))
                && it.description.as_ref().is_some_and(|it| !it.relations().is_empty())
        };
        for tracked in tables.values().filter(is_listed).unique_by(|it| it.root()) {
            found
                .columns
                .extend(tracked.description.iter().map(|it| NamedColumns::of(it, &tracked.evolution, rules)));
        }
        if found.is_empty() { Self::default() } else { found }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.columns.is_empty() && self.renames.is_empty()
    }

    /// Whether the ids and numbers mean the same there.
    pub fn hold_in(&self, database: Database) -> bool {
        self.database == database.id()
    }

    /// The renames of the tables for which [`Self::renames_in`] will find nothing.
    pub(super) fn renames_beyond(&self, schema: &SourceSchema) -> Vec<(TableName, Vec<Rename>)> {
        let found = || schema.tables().filter(|table| self.columns.iter().any(|it| it.id == table.id));
        self.renames
            .iter()
            .filter(|(root, _)| !found().flat_map(Table::names).contains(root))
            .cloned()
            .collect()
    }

    /// After a break in history, the record knows better than the disks what the names stand for. Returns whether they differed.
    pub(super) fn correct(&self, tracked: &mut SyncedTable, database: Database) -> bool {
        let Some(table) = tracked.description.as_ref().filter(|_| self.hold_in(database)) else {
            return false;
        };
        let Some(named) = self.columns.iter().find(|it| it.id == table.id) else { return false };
        let (recorded, before) = (self.renames_in(table, database), tracked.evolution.renames.clone());
        let renames = &mut tracked.evolution.renames;
        // One that is not followed stays, since it may be of a masked column.
        renames
            .iter_mut()
            .for_each(|it| it.is_followed &= recorded.contains(it) || !named.columns.contains_key(&it.from));
        for rename in recorded.into_iter().filter(|it| it.is_followed && !before.contains(it)) {
            renames.retain(|it| !it.has_names_of(&rename));
            renames.push(rename);
        }
        *renames != before
    }

    /// What has become of the names by which queries knew this table's columns.
    pub(super) fn renames_in(&self, table: &Description, database: Database) -> Vec<Rename> {
        let is_numbered = self.hold_in(database);
        let known = self
            .columns
            .iter()
            .filter(|it| if is_numbered { it.id == table.id } else { it.table == table.name });
        let columns = known.flat_map(|named| named.columns.iter().map(move |it| (named, it)));
        let renames = columns.filter_map(|(named, (from, (number, name)))| {
            let is_same = |now: &&String| {
                if is_numbered { table.number_of(now) == Some(*number) } else { *now == name }
            };
            let to = table.columns.iter().map(|it| &it.name).find(is_same).filter(|it| *it != from)?;
            // Whatever had its name before an unseen rename may be gone, and only a slot would have kept a sign of it.
            let is_doubted = named.doubted.contains(from) || to != name;
            Some(Rename {
                from: from.clone(),
                to: to.clone(),
                is_followed: table.number_of(from).is_none(),
                is_doubted,
            })
        });
        renames.collect()
    }
}

impl NamedColumns {
    fn of(table: &Table, evolution: &Evolution, rules: &Rules) -> Self {
        // A table with no columns lacks just those that are named. `*` needs `id` too.
        let mut names = BTreeSet::from(["id".to_owned()]);
        for (_, bound) in
            rules.bind_each(&Table { columns: Vec::new(), ..table.clone() }, &Evolution::default())
        {
            names.extend(bound.missing_columns().iter().map(|it| it.name.clone()));
        }
        let columns = names.iter().filter_map(|name| {
            let present = evolution.present_name(name);
            Some((name.clone(), (table.number_of(present)?, present.to_owned())))
        });
        let doubted = evolution.renames.iter().filter(|it| it.is_followed && it.is_doubted);
        let doubted = doubted.map(|it| it.from.clone()).collect();
        Self { id: table.id, table: table.name.clone(), columns: columns.collect(), doubted }
    }
}
