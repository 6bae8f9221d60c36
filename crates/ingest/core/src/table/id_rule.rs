//! How `*` makes the ids of a table's rows.

use bucketsync_source_api::{Table, TableName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The columns that an id is made of, in order: `id` alone, or those of the table's key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdRule(pub Vec<String>);

impl IdRule {
    pub fn column() -> Self {
        Self(vec!["id".into()])
    }

    /// `None` for a table with no key.
    pub fn key_of(table: &Table) -> Option<Self> {
        Some(Self(table.identity.key()?.iter().map(|&it| table.columns[it].name.clone()).collect()))
    }

    /// What a first deploy makes of a table that queries read under this name.
    pub fn first_for(table: &Table, name: &TableName) -> Option<Self> {
        if has_column(table, name, "id") { Some(Self::column()) } else { Self::key_of(table) }
    }

    pub fn is_column(&self) -> bool {
        self.0 == ["id"]
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        self.0.iter().sorted().eq(other.0.iter().sorted())
    }

    /// Whether it gives each of the table's rows an id of its own.
    pub fn fits(&self, table: &Table, name: &TableName) -> bool {
        self.0.iter().all(|it| has_column(table, name, it))
            && (self.is_column() || Self::key_of(table).is_some_and(|key| self.has_columns_of(&key)))
    }

    /// As [`View::id_columns`](bucketsync_rules::View::id_columns). The table's key stands in while the rule does not fit, and its readers are held.
    pub fn indexes_in(&self, table: &Table) -> Vec<usize> {
        let key = table.identity.key().filter(|_| !self.is_column() && !table.columns.is_empty());
        let place = |&&index: &&usize| self.0.iter().position(|it| *it == table.columns[index].name);
        key.into_iter().flatten().sorted_by_key(place).copied().collect()
    }
}

/// Whether a query that reads the table under this name sees the column.
pub fn has_column(table: &Table, name: &TableName, column: &str) -> bool {
    let inherited =
        table.aliases.iter().position(|it| it == name).and_then(|nth| table.alias_columns.get(nth));
    table.columns.iter().any(|it| it.name == column)
        && inherited.is_none_or(|all| all.iter().any(|it| it == column))
}
