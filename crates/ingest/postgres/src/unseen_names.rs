//! Tells a plain rename from one that hides a successor.
//!
//! `RENAME a TO b; ADD a; RENAME a TO c` leaves the same live rows in the catalog as `RENAME a TO b; ADD c`, but other
//! [former ones](FormerRows). Each of those is counted under its owner and under its name. The two counts differ if the owner
//! has had a name that we never saw, or if another has had one of its names.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::extension::Evolution;
use bucketsync_postgres_api::{Connection, FormerRows, NameHolder, ObjectId, Result, Table};
use itertools::Itertools;

/// What the former rows say of a table or column.
#[derive(Clone, Copy, PartialEq)]
pub enum Past {
    /// None is kept.
    Unknown,
    /// It has given up its last known name, which no other has had, and nothing else has happened.
    OneRename,
    /// The same, but another has had its new name.
    Inheritance,
    /// The counts agree. Two unseen names could do that too, but another's counts would then differ.
    Even,
    Uneven,
}

impl Past {
    /// The names begin with the last known one, and end with the new one.
    fn of(FormerRows { own, by_name }: FormerRows) -> Self {
        match (own, by_name.first(), by_name.iter().sum::<u64>()) {
            (0, _, 0) => Self::Unknown,
            (1, Some(1), 1) => Self::OneRename,
            (1, Some(1), named) if by_name.last() == Some(&(named - 1)) => Self::Inheritance,
            (.., named) if named == own => Self::Even,
            _ => Self::Uneven,
        }
    }
}

/// By table and column.
#[derive(Default)]
pub struct Pasts(BTreeMap<(ObjectId, Option<i16>), Past>);

impl Pasts {
    pub async fn read(connection: &dyn Connection, holders: Vec<NameHolder>) -> Result<Self> {
        let pasts = connection.former_rows(&holders).await?.into_iter().map(Past::of);
        Ok(Self(holders.iter().map(|it| (it.table, it.column)).zip(pasts).collect()))
    }

    /// The slot has kept nothing for these, since they were out of its reach.
    pub fn distrust_columns_of(&mut self, tables: &BTreeSet<ObjectId>) {
        let columns =
            self.0.iter_mut().filter(|((table, column), _)| column.is_some() && tables.contains(table));
        columns.for_each(|(_, past)| *past = Past::Uneven);
    }

    pub fn of_table(&self, table: ObjectId) -> Past {
        self.0.get(&(table, None)).copied().unwrap_or(Past::Unknown)
    }

    /// Whether another column may have had one of this one's names.
    pub fn doubts_column(&self, table: ObjectId, number: i16) -> bool {
        let all = self.0.range((table, Some(0))..=(table, Some(i16::MAX)));
        let mut others = all.filter(|(it, _)| it.1 != Some(number)).map(|(_, past)| past);
        match self.0.get(&(table, Some(number))) {
            Some(Past::Even) => others.any(|it| *it == Past::Uneven),
            // The rows of renames that we have seen last a while too, so it takes a second suspect.
            Some(Past::Uneven) => others.any(|it| !matches!(it, Past::Unknown | Past::OneRename)),
            _ => false,
        }
    }
}

/// A table's columns, as they were last described.
pub struct KnownColumns {
    /// The names of each, the present one first, and its version.
    by_number: BTreeMap<i16, (Vec<String>, Option<u32>)>,
    last: i16,
}

impl KnownColumns {
    pub fn of(table: &Table, evolution: &Evolution) -> Self {
        let columns = table.numbered_columns().zip(versions(table)).map(|((name, number), version)| {
            let former = evolution.renames.iter().filter(|it| it.is_followed && it.to == name);
            let names = [name.to_owned()].into_iter().chain(former.map(|it| it.from.clone()));
            (number, (names.collect(), version))
        });
        Self { by_number: columns.collect(), last: table.last_column }
    }

    /// The columns that have changed, come or gone, and those that are followed, if one has been renamed and it is not alone.
    pub fn changed(&self, now: &Table) -> Vec<NameHolder> {
        let then = |number| self.by_number.get(&number);
        let is_followed = |number| then(number).is_some_and(|it| it.0.len() > 1);
        let is_renamed =
            |(name, number)| is_followed(number) || then(number).is_some_and(|it| it.0[0] != name);
        if !now.numbered_columns().any(is_renamed) {
            return Vec::new();
        }
        let mut changed =
            BTreeSet::from_iter(self.by_number.keys().copied().chain(self.last + 1..=now.last_column));
        for ((name, number), version) in now.numbered_columns().zip(versions(now)) {
            if then(number).is_some_and(|it| it.0[0] == name && it.1 == version) && !is_followed(number) {
                changed.remove(&number);
            }
        }
        if changed.iter().all(|&it| is_followed(it) && now.name_of(it) == then(it).map(|it| &*it.0[0])) {
            return Vec::new();
        }
        let holder = |&number: &i16| {
            let known = then(number).into_iter().flat_map(|it| &it.0).map(String::as_str);
            // No row may count for two, and none has the empty name.
            let new = now.name_of(number).filter(|name| self.by_number.values().all(|it| it.0[0] != *name));
            let names = known.chain([new.unwrap_or_default()]).unique().map(str::to_owned).collect();
            NameHolder { table: now.oid, column: Some(number), names }
        };
        changed.iter().filter(|_| changed.len() > 1).map(holder).collect()
    }
}

/// In the order of [`Table::numbered_columns`]. A column that is not streamed has none.
fn versions(table: &Table) -> impl Iterator<Item = Option<u32>> {
    table.columns.iter().map(|it| it.version).chain(std::iter::repeat(None))
}
