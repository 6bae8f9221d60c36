//! Rows that lack a large value, because the source left it out of an update and we had not kept it, or cannot trust
//! what we kept. And rows that the source has changed without saying how.
//!
//! Such a row is followed through the stream until it has been fetched by key. What the stream has written to it since
//! that snapshot is then laid over it, so a row that never stops changing is still completed by one fetch.

use std::collections::BTreeMap;

use bucketsync_row_index::{Key, TableId};
use bucketsync_source_api::{Field, Tuple};
use foldhash::HashMap;

use crate::table::CopyReason;

pub struct IncompleteRow {
    /// Its key columns, as text.
    pub identity: Vec<String>,
    /// The columns that its last change left out.
    pub left_out: Vec<String>,
    /// At `Repair` its record is left as it was, and the table's readers are held.
    pub urgency: CopyReason,
    pub since: SinceSnapshot,
    /// Whether the source may have deleted it with nothing streamed.
    pub may_be_gone: bool,
}

/// How a row stands to the snapshot of the reconciliation that is fetching its table's incomplete rows.
#[derive(Default)]
pub enum SinceSnapshot {
    /// The row has not changed since the snapshot, or there is no snapshot yet.
    #[default]
    Unchanged,
    Changed {
        /// The key and identity that it has in the snapshot.
        origin: (Key, Vec<String>),
        /// What the stream has written since, by column. Each value is a tuple of one field.
        values: HashMap<String, Tuple>,
    },
    /// It became incomplete afterwards, so it waits for the next snapshot.
    TooNew,
}

impl IncompleteRow {
    /// Notes a change that the snapshot does not hold. `key` and `self.identity` are still those from before it.
    pub fn note_change<'a, 'b>(&mut self, key: Key, written: impl Iterator<Item = (&'a str, Field<'b>)>) {
        if let SinceSnapshot::Unchanged = self.since {
            self.since =
                SinceSnapshot::Changed { origin: (key, self.identity.clone()), values: HashMap::default() };
        }
        if let SinceSnapshot::Changed { values, .. } = &mut self.since {
            values.extend(written.map(|(column, field)| (column.to_owned(), Tuple::from_fields([field]))));
        }
    }

    /// What the stream has written to a column since the snapshot.
    pub fn newer_value(&self, column: &str) -> Option<Field<'_>> {
        let SinceSnapshot::Changed { values, .. } = &self.since else { return None };
        values.get(column)?.fields().next()?.ok()
    }
}

/// A row that the snapshot has.
pub struct Origin<'a> {
    pub key_now: Key,
    pub key: Key,
    pub identity: &'a [String],
    pub may_be_gone: bool,
}

#[derive(Default)]
pub struct Incomplete(BTreeMap<TableId, BTreeMap<Key, IncompleteRow>>);

impl Incomplete {
    pub fn contains(&self, key: Key) -> bool {
        self.get(key).is_some()
    }

    pub fn get(&self, key: Key) -> Option<&IncompleteRow> {
        self.0.get(&key.table())?.get(&key)
    }

    /// Returns how many its table now has.
    pub fn insert(&mut self, key: Key, row: IncompleteRow) -> usize {
        let rows = self.0.entry(key.table()).or_default();
        rows.insert(key, row);
        rows.len()
    }

    pub fn take(&mut self, key: Key) -> Option<IncompleteRow> {
        self.0.get_mut(&key.table())?.remove(&key)
    }

    /// The tables that have had an incomplete row since they were last [forgotten](Self::forget).
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    pub fn knows(&self, table: TableId) -> bool {
        self.0.contains_key(&table)
    }

    pub fn forget(&mut self, table: TableId) {
        self.0.remove(&table);
    }

    /// The urgency of the table's most urgent incomplete row.
    pub fn urgency(&self, table: TableId) -> Option<CopyReason> {
        self.0.get(&table)?.values().map(|row| row.urgency).max()
    }

    pub fn raise(&mut self, table: TableId, urgency: CopyReason) {
        self.rows_mut(table).for_each(|row| row.urgency = row.urgency.max(urgency));
    }

    pub fn origins(&self, table: TableId) -> impl Iterator<Item = Origin<'_>> {
        self.0.get(&table).into_iter().flatten().filter_map(|(&key_now, row)| match &row.since {
            SinceSnapshot::Unchanged => {
                Some(Origin { key_now, key: key_now, identity: &row.identity, may_be_gone: row.may_be_gone })
            }
            SinceSnapshot::Changed { origin: (key, identity), .. } => {
                Some(Origin { key_now, key: *key, identity, may_be_gone: row.may_be_gone })
            }
            SinceSnapshot::TooNew => None,
        })
    }

    /// The table's snapshot is no longer used.
    pub fn end_snapshot(&mut self, table: TableId) {
        self.rows_mut(table).for_each(|row| row.since = SinceSnapshot::Unchanged);
    }

    fn rows_mut(&mut self, table: TableId) -> impl Iterator<Item = &mut IncompleteRow> {
        self.0.get_mut(&table).into_iter().flat_map(BTreeMap::values_mut)
    }
}
