//! The keys of the rows that the stream has lately changed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bucketsync_source_api::{Event, Field, OldTuple, TableName, Tuple};
use itertools::Itertools;

use crate::catalog::Definition;

/// Ingest copies a table that has more rows to fetch.
const MAX_KEYS: usize = 100_000;

/// By the table's id. A key has the text of each of its columns, in the table's order.
pub type Keys = BTreeMap<u32, (Arc<Definition>, BTreeSet<Vec<String>>)>;

pub struct Written {
    /// Only these are noted, unless it `is_thorough`.
    tables: Vec<TableName>,
    /// Whether every change has to be among the keys.
    pub is_thorough: bool,
    pub keys: Keys,
    count: usize,
}

impl Written {
    pub fn of(tables: Vec<TableName>) -> Self {
        Self { tables, is_thorough: false, keys: Keys::new(), count: 0 }
    }

    /// `None` if it is of no further use.
    pub fn note(&mut self, event: &Event, declared: &HashMap<u32, Arc<Definition>>) -> Option<()> {
        let (id, old, new) = match event {
            Event::Insert { table, new } | Event::Refetch { table, key: new } => (table, None, Some(new)),
            Event::Update { table, old, new } => (table, old.as_ref(), Some(new)),
            Event::Delete { table, old } => (table, Some(old), None),
            Event::Commit { .. } | Event::Idle { .. } | Event::Marker { .. } | Event::Declare { .. } => {
                return Some(());
            }
            _ => return (!self.is_thorough).then_some(()),
        };
        let table = declared.get(id)?;
        if self.is_thorough || self.tables.contains(&table.name) {
            let (_, keys) = self.keys.entry(*id).or_insert_with(|| (table.clone(), BTreeSet::new()));
            for row in old.map(OldTuple::tuple).into_iter().chain(new) {
                self.count += usize::from(keys.insert(key_of(table, row)?));
            }
        }
        (self.count <= MAX_KEYS).then_some(())
    }
}

pub fn key_of(table: &Definition, row: &Tuple) -> Option<Vec<String>> {
    let text = |&column: &usize| match row.fields().nth(column) {
        Some(Ok(Field::Text(text))) => Some(text.to_owned()),
        _ => None,
    };
    table.key.iter().sorted().map(text).collect()
}
