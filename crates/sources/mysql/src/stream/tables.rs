//! The definitions by which the stream reads rows.
//!
//! The binlog names no column, and the catalog is only ever that of today. So a definition is *unsettled* from when it is
//! read until the stream passes the end that the binlog had then, with no DDL on its table in between. Meanwhile no row
//! is read by it, and each transaction has its table copied again. One copy, from after that end, covers them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_source_api::{TableName, Wanted};

use crate::binlog::{Name, Offset};
use crate::catalog::{Definition, ForeignKey, Reading, folded, is_synced};
use crate::gtid::Gtid;

pub struct Tables {
    pub wanted: Arc<Wanted>,
    reading: Reading,
    folds_names: bool,
    /// Where each will be settled. A table that no longer exists is here too, until the stream has passed its end.
    unsettled: BTreeMap<TableName, Offset>,
    /// The foreign keys that refer to each table.
    children: BTreeMap<TableName, Vec<Child>>,
}

#[derive(Clone)]
pub struct Child {
    pub table: Arc<Definition>,
    pub key: ForeignKey,
}

impl Tables {
    /// `settled` has the digests of the definitions that hold where the stream is.
    pub fn new(wanted: Arc<Wanted>, reading: Reading, folds_names: bool, settled: &BTreeSet<u32>) -> Self {
        let is_new = |table: &&Arc<Definition>| !settled.contains(&table.digest());
        let changed = reading.tables.values().filter(is_new).map(|table| &table.name);
        let children = children(&reading);
        let missing =
            wanted.names.iter().chain(children.keys()).filter(|name| !reading.tables.contains_key(name));
        let unsettled = changed.chain(missing).map(|name| (name.clone(), reading.before)).collect();
        Self { children, wanted, reading, folds_names, unsettled }
    }

    pub fn replace(&mut self, wanted: Arc<Wanted>, reading: Reading) {
        let digest = |reading: &Reading, name| reading.tables.get(name).map(|table| table.digest());
        let names = self.reading.tables.keys().chain(reading.tables.keys());
        for name in names.filter(|name| digest(&self.reading, name) != digest(&reading, name)) {
            self.unsettled.insert(name.clone(), reading.before);
        }
        (self.children, self.wanted, self.reading) = (children(&reading), wanted, reading);
    }

    pub fn digest(&self) -> u64 {
        self.reading.digest()
    }

    /// Whether the catalog was read after this transaction.
    pub fn shows(&self, gtid: &Gtid) -> bool {
        self.reading.after.contains(gtid)
    }

    /// After DDL that the catalog [shows](Self::shows).
    pub fn unsettle(&mut self, name: TableName) {
        self.unsettled.insert(name, self.reading.before);
    }

    /// Returns whether any has been settled.
    pub fn settle(&mut self, passed: Offset) -> bool {
        let count = self.unsettled.len();
        self.unsettled.retain(|_, end| *end > passed);
        self.unsettled.len() < count
    }

    pub fn unsettled(&self) -> impl Iterator<Item = &TableName> {
        self.unsettled.keys()
    }

    pub fn settled_digests(&self) -> BTreeSet<u32> {
        self.reading.tables.keys().filter_map(|name| self.settled(name)).map(|table| table.digest()).collect()
    }

    pub fn settled(&self, name: &TableName) -> Option<&Arc<Definition>> {
        self.reading.tables.get(name).filter(|_| !self.unsettled.contains_key(name))
    }

    pub fn is_followed(&self, name: &TableName) -> bool {
        is_synced(&self.wanted, name)
            || self.reading.tables.contains_key(name)
            || self.children.contains_key(name)
    }

    pub fn has_foreign_keys(&self) -> bool {
        !self.children.is_empty()
    }

    pub fn has_parents(&self, name: &TableName) -> bool {
        self.reading.tables.get(name).is_some_and(|table| !table.foreign_keys.is_empty())
    }

    pub fn children(&self, name: &TableName) -> &[Child] {
        self.children.get(name).map_or(&[], Vec::as_slice)
    }

    /// These tables, and all that their changes can cascade to.
    pub fn with_descendants<'a>(
        &'a self,
        names: impl IntoIterator<Item = &'a TableName>,
    ) -> BTreeSet<&'a TableName> {
        let (mut found, mut open) = (BTreeSet::new(), Vec::from_iter(names));
        while let Some(name) = open.pop() {
            if found.insert(name) {
                open.extend(self.children(name).iter().map(|child| &child.table.name));
            }
        }
        found
    }

    /// As the catalog spells it.
    pub fn name(&self, (database, table): Name) -> TableName {
        let name = TableName { schema: database, name: table };
        if !self.folds_names {
            return name;
        }
        let fold = |it: &TableName| TableName { schema: folded(&it.schema), name: folded(&it.name) };
        let lower = fold(&name);
        // The server leaves the newest capitals as they are, so two of its names may fold alike here.
        let alike = self.all().filter(|known| fold(known) == lower);
        let letters = |it: &TableName| it.schema.chars().chain(it.name.chars()).collect::<Vec<_>>();
        let letters_as_typed =
            |known: &&TableName| letters(known).iter().zip(letters(&name)).filter(|(a, b)| **a == *b).count();
        alike.max_by_key(letters_as_typed).cloned().unwrap_or(lower)
    }

    pub fn names(&self, names: Vec<Name>) -> Vec<TableName> {
        names.into_iter().map(|name| self.name(name)).collect()
    }

    pub fn is_in(&self, name: &TableName, database: &str) -> bool {
        name.schema == database || self.folds_names && folded(&name.schema) == folded(database)
    }

    /// Those that exist, have existed, or are named by a query or a foreign key.
    pub fn all(&self) -> impl Iterator<Item = &TableName> {
        self.reading
            .tables
            .keys()
            .chain(self.unsettled.keys())
            .chain(&self.wanted.names)
            .chain(self.children.keys())
    }
}

fn children(reading: &Reading) -> BTreeMap<TableName, Vec<Child>> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for table in reading.tables.values() {
        for key in &table.foreign_keys {
            children
                .entry(key.parent.clone())
                .or_default()
                .push(Child { table: table.clone(), key: key.clone() });
        }
    }
    children
}
