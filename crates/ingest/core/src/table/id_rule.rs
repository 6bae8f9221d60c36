//! How `*` makes the ids of a table's rows.

use bucketsync_source_api::{ColumnType, Position, Table, TableName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The columns that an id is made of, in order: `id` alone, or those of the table's key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdRule(pub Vec<String>);

/// Each rule as it was before the DDL, with the name that each of its columns has since, unless that column is dropped.
type TracedRules = Vec<(TableName, IdRule, Vec<Option<String>>)>;

/// What the stream has shown of the columns of a table's rules, in a source whose columns have no lasting numbers. The table's
/// description may be ahead of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyTrace {
    pub rules: TracedRules,
    /// The other name that the table has been given, and what `rules` becomes if it comes back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub away: Option<(TableName, TracedRules)>,
    /// The last statement that it covers, which a new leader may read again.
    pub through: Option<Position>,
    /// Whether a statement has renamed or dropped one of those columns.
    pub has_moved: bool,
}

impl IdRule {
    pub fn column() -> Self {
        Self(vec!["id".into()])
    }

    /// `None` for a table with no key.
    pub fn key_of(table: &Table) -> Option<Self> {
        Some(Self(table.identity.key()?.iter().map(|&it| table.columns[it].name.clone()).collect()))
    }

    /// Each set of columns that is known to be unique, in the order of its index if that is known.
    pub fn keys_of(table: &Table) -> impl Iterator<Item = Self> {
        let named = |key: &Vec<usize>| Self(key.iter().map(|&it| table.columns[it].name.clone()).collect());
        table.unique_keys.iter().map(named).chain(Self::key_of(table))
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
            && (self.is_column() || Self::keys_of(table).any(|key| self.has_columns_of(&key)))
    }

    /// The table's key in this rule's order, if it differs from the rule only where names have gone. Those are paired in order.
    pub fn as_key_of(&self, table: &Table) -> Option<Self> {
        let key = Self::key_of(table).filter(|it| it.0.len() == self.0.len())?;
        let mut new = key.0.iter().filter(|it| !self.0.contains(it));
        let present =
            self.0.iter().map(|it| if table.number_of(it).is_some() { Some(it) } else { new.next() });
        present.map(Option::<&String>::cloned).collect::<Option<_>>().map(Self)
    }

    /// Whether two rows could get one id from two orders of the same columns. A number is never spelt as text is, nor other text as a UUID.
    pub fn may_clash(&self, other: &Self, table: &Table) -> bool {
        use ColumnType::*;
        let kind = |name: &String| match table.columns.iter().find(|it| it.name == *name)?.class {
            Integer | BigInteger => Some(Integer),
            Uuid => Some(Uuid),
            Text | CollatedText | CaselessText | LooseText | FoldedText | PaddedText(_) | Enum(_) | Date
            | Timestamp | LocalTimestamp | IsoTimestamp => Some(Text),
            _ => None,
        };
        self.0.iter().zip(&other.0).all(|(a, b)| kind(a).zip(kind(b)).is_none_or(|(a, b)| a == b))
    }

    /// As [`View::id_columns`](bucketsync_rules::View::id_columns). The table's key stands in while it lacks a column of the rule, and its
    /// readers are held.
    pub fn indexes_in(&self, table: &Table) -> Vec<usize> {
        if self.is_column() || table.columns.is_empty() {
            return Vec::new();
        }
        let found = self.0.iter().map(|name| table.columns.iter().position(|it| it.name == *name));
        found.collect::<Option<_>>().unwrap_or_else(|| table.identity.key().unwrap_or_default().to_vec())
    }
}

/// Whether a query that reads the table under this name sees the column.
pub fn has_column(table: &Table, name: &TableName, column: &str) -> bool {
    let inherited =
        table.aliases.iter().position(|it| it == name).and_then(|nth| table.alias_columns.get(nth));
    table.columns.iter().any(|it| it.name == column)
        && inherited.is_none_or(|all| all.iter().any(|it| it == column))
}
