//! Every column that a query has ever masked beside `*`, for as long as it exists.
//!
//! A rollback can bring back a query that masks a column under a name which it lost long ago, perhaps while no config
//! read its table. `*` would then send it as it is.

use bucketsync_postgres_api::{ObjectId, TableName};
use serde::{Deserialize, Serialize};

use crate::rules::Rules;
use crate::table::{Rename, Tracked};
use crate::tables::Tables;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaskedColumn {
    /// The [root](Tracked::root) of the tables that have the column.
    root: TableName,
    masked_as: String,
    /// The column's name at the last review.
    name: String,
    /// One table under that root, and the column's number in it.
    place: (ObjectId, i16),
}

impl MaskedColumn {
    /// Whether both are the same mask of one column, perhaps as seen at different times.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.root, &self.masked_as, self.place) == (&other.root, &other.masked_as, other.place)
    }

    pub(super) fn rename(&self) -> Option<(TableName, Vec<Rename>)> {
        let rename = Rename { from: self.masked_as.clone(), to: self.name.clone(), is_followed: false };
        (self.name != self.masked_as).then(|| (self.root.clone(), vec![rename]))
    }

    /// Finds it among the tables as they are now. Returns false if it has been dropped.
    fn follow<'a>(&mut self, tables: impl Iterator<Item = &'a Tracked> + Clone) -> bool {
        let mut relatives = tables.filter(|it| *it.root() == self.root).flat_map(|it| &it.description);
        let (oid, number) = self.place;
        if let Some(table) = relatives.clone().find(|it| it.oid == oid) {
            let column = table.columns.iter().find(|it| it.number == number);
            self.name = column.map_or(&self.name, |it| &it.name).clone();
            return column.is_some() || table.unstreamed.iter().any(|(name, _)| *name == self.name);
        }
        let namesake = relatives
            .find_map(|it| Some((it.oid, it.columns.iter().find(|it| it.name == self.name)?.number)));
        self.place = namesake.unwrap_or(self.place);
        true
    }
}

/// Follows the known columns through renames, and adds those that the rules mask.
pub(super) fn review(known: &mut Vec<MaskedColumn>, tables: &Tables, rules: &Rules) {
    let tables = tables.values();
    known.retain_mut(|column| column.follow(tables.clone()));
    for (pattern, name) in rules.definitions().flat_map(|(definition, _)| definition.masked_names()) {
        for table in tables.clone().filter(|it| it.names().any(|it| pattern.matches(&it.schema, &it.name))) {
            let Some(description) = &table.description else { continue };
            let Some(column) = description.columns.iter().find(|it| it.name == name) else { continue };
            if !known.iter().any(|it| (&it.root, &*it.masked_as, &*it.name) == (table.root(), name, name)) {
                let (root, place) = (table.root().clone(), (description.oid, column.number));
                known.push(MaskedColumn { root, masked_as: name.into(), name: name.into(), place });
            }
        }
    }
}
