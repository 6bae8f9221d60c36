//! The columns that `*` gives beside one mask.
//!
//! In a table that has been seen, a column must still have both its name and its number. Any other table, such as one that
//! is swapped in, has only names to go by. So a name no longer counts there once it has been seen off its column.
//!
//! Where numbers are only places, columns may shift while the masked one stays among them, and none comes back.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_rules::{MaskId, StarLimit};
use bucketsync_source_api::{Column, ObjectId, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::identity::DatabaseId;
use crate::schema::tables::Tables;

type Numbers = BTreeMap<String, i16>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    pub mask: MaskId,
    /// The columns of a table that has not been seen.
    names: BTreeSet<String>,
    /// Those that the masked column may have become before it was pinned. Other masks need not leave them out.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    suspects: BTreeSet<String>,
    /// Where the OIDs and numbers hold.
    database: DatabaseId,
    /// The tables that have been seen, by their pinned columns. Partitions mostly share one entry.
    seen: Vec<(Numbers, BTreeSet<ObjectId>)>,
    /// Their partitions that are published as a part of them. One that is detached takes the pin along.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    parts: BTreeSet<ObjectId>,
    /// What they have been renamed to. A table that replaces one has only that name in common with it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    later_names: BTreeSet<TableName>,
    /// The columns that have been kept from `*`, with the masked one if there has been such a column.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    withheld: BTreeSet<String>,
    /// Those of `names` that have left their columns in another source. They count until a table here may have had the same migration.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lost_elsewhere: BTreeSet<String>,
}

impl Pin {
    pub(super) fn new(mask: MaskId, names: BTreeSet<String>, suspects: BTreeSet<String>) -> Self {
        Self {
            mask,
            names,
            suspects,
            database: (0, 0),
            seen: Vec::new(),
            parts: BTreeSet::new(),
            later_names: BTreeSet::new(),
            withheld: BTreeSet::new(),
            lost_elsewhere: BTreeSet::new(),
        }
    }

    /// The same for a source that has seen none of its tables.
    pub(super) fn by_names(&self) -> Self {
        let (seen, parts, lost_elsewhere) = Default::default();
        let names = &self.names - &self.lost_elsewhere;
        Self { names, database: (0, 0), seen, parts, lost_elsewhere, ..self.clone() }
    }

    /// Leaves out what another source's pin has, as well.
    pub(super) fn withhold_like(&mut self, other: &Self) {
        let given = other.withheld.iter().filter(|it| self.names.contains(*it) && **it != self.mask.name);
        self.suspects.extend(Vec::from_iter(given.cloned()));
    }

    /// A name that has left its column in another source may be on the masked values of a table that this one has yet to see.
    pub(super) fn forget_names_like(&mut self, other: &Self, has_shifting_numbers: bool) {
        let had = other.seen.iter().flat_map(|(numbers, _)| numbers.keys());
        let lost = had.filter(|it| self.names.contains(*it) && !other.names.contains(*it)).cloned().collect();
        // There the names count for the tables that have been seen too, which have their own migration to come.
        match has_shifting_numbers && !self.seen.is_empty() {
            true => self.lost_elsewhere.extend(lost),
            false => self.forget_names(&lost),
        }
    }

    /// Whether a migration in its source could give masked values one of its names.
    pub(super) fn can_lose_names(&self) -> bool {
        !self.seen.is_empty() && self.hides_values()
    }

    /// Whether only their names speak for the columns of a table that has just been described. A partition has those of its
    /// `confirmed` relatives. Where numbers are only places, a table that lacks the masked column may have been swapped in.
    pub(super) fn goes_by_names(&self, table: &Table, confirmed: &[&Table], database: DatabaseId) -> bool {
        let is_seen = |it: &Table| self.has_seen(it.id, database);
        match table.has_shifting_numbers {
            true => !is_seen(table) || table.number_of(&self.mask.name).is_none(),
            false => {
                let is_relative = |it: &Table| it.names().any(|name| table.aliases.contains(name));
                !is_seen(table) && !confirmed.iter().any(|it| is_relative(it) && is_seen(it))
            }
        }
    }

    pub(super) fn has_seen_any(&self, tables: &BTreeSet<ObjectId>) -> bool {
        tables.iter().any(|&it| self.numbers_of(it).is_some())
    }

    pub(super) fn suspects(&self) -> &BTreeSet<String> {
        &self.suspects
    }

    pub(super) fn has_seen(&self, table: ObjectId, database: DatabaseId) -> bool {
        database == self.database && self.numbers_of(table).is_some()
    }

    pub(super) fn note_rename(&mut self, former: &TableName, now: &TableName) {
        if self.mask.matches(&former.schema, &former.name) {
            self.later_names.insert(now.clone());
        }
    }

    pub(super) fn forget_tables(&mut self, tables: &BTreeSet<ObjectId>) {
        let mut seen = self.by_table();
        seen.retain(|oid, _| !tables.contains(oid));
        self.set_seen(seen);
    }

    pub(super) fn forget_names(&mut self, names: &BTreeSet<String>) {
        self.names.retain(|it| !names.contains(it));
    }

    /// Any other table may be the masked one under a passing name, or a copy that is to replace it. So its renames count too, if
    /// they are of a name that masked values may have.
    pub(super) fn note_column_renames(&mut self, table: &TableName, names: &[String]) {
        let mut names = BTreeSet::from_iter(names.iter().map(|it| it.to_lowercase()));
        if !self.mask.matches(&table.schema, &table.name) {
            if !self.hides_values() || !self.withheld.iter().any(|it| names.contains(&it.to_lowercase())) {
                return;
            }
            names.remove(&self.mask.name.to_lowercase());
            self.withheld.extend(names.iter().cloned());
        }
        self.names.retain(|it| !names.contains(&it.to_lowercase()));
    }

    /// Whether it is as strict as a `later` version of itself. A new partition's columns change with those of its relatives,
    /// so it need not have seen that.
    pub fn stands_for(&self, later: &Self, tables: &Tables) -> bool {
        let read =
            tables.values().filter(|it| it.evolution.star_limits.iter().any(|it| it.mask == self.mask));
        let mut roots = read.flat_map(|it| &it.description).filter(|it| it.aliases.is_empty());
        (&self.mask, &self.names, &self.suspects) == (&later.mask, &later.names, &later.suspects)
            && roots.all(|it| self.has_seen(it.id, later.database))
    }

    /// Takes note of the tables that the mask's queries read now. The `unconfirmed` ones still go by names, though it has seen them.
    pub(super) fn review(
        &mut self,
        tables: &[&Table],
        database: DatabaseId,
        exists: impl Fn(&ObjectId) -> bool,
        unconfirmed: &BTreeSet<ObjectId>,
    ) {
        let is_here = std::mem::replace(&mut self.database, database) == database;
        let mut seen = self.by_table();
        if seen.values().any(|it| it.contains_key(&self.mask.name)) {
            self.withheld.insert(self.mask.name.clone());
        }
        seen.retain(|oid, _| is_here && exists(oid));
        self.parts.retain(|oid| is_here && exists(oid));
        for (table, numbers) in tables.iter().filter_map(|it| Some((it, seen.get(&it.id)?))) {
            self.names =
                self.names.iter().filter(|it| self.is_same_column(it, numbers, table)).cloned().collect();
        }
        let may_be_migrated = |table: &&&Table| {
            !seen.contains_key(&table.id)
                || unconfirmed.contains(&table.id)
                || table.number_of(&self.mask.name).is_none()
        };
        let doubted = tables.iter().filter(may_be_migrated).flat_map(|it| super::names(it));
        let doubted = doubted.filter(|it| self.lost_elsewhere.contains(it)).collect();
        self.forget_names(&doubted);
        for table in tables.iter().filter(|it| !it.has_shifting_numbers && unconfirmed.contains(&it.id)) {
            seen.entry(table.id).and_modify(|it| it.retain(|name, _| self.names.contains(name)));
        }
        for table in tables {
            let named = table.numbered_columns().filter(|(name, _)| self.names.contains(*name));
            seen.entry(table.id).or_insert_with(|| named.map(|(name, it)| (name.into(), it)).collect());
            self.parts.extend(table.parts.iter().copied().filter(|&it| it != table.id));
        }
        self.set_seen(seen);
        for table in tables {
            let given = self.columns_in(table, database);
            self.withheld
                .extend(super::names(table).filter(|it| !given.contains(it) || *it == self.mask.name));
        }
    }

    /// For a table of the last review.
    pub(super) fn limit(&self, table: &Table) -> StarLimit {
        StarLimit {
            mask: self.mask.clone(),
            columns: &self.columns_in(table, self.database) - &self.suspects,
        }
    }

    pub(super) fn columns_in(&self, table: &Table, database: DatabaseId) -> BTreeSet<String> {
        let numbers = self.numbers_of(table.id).filter(|_| database == self.database);
        let pinned = table.numbered_columns().filter(|(name, _)| match numbers {
            Some(_) if table.has_shifting_numbers && !self.names.contains(*name) => false,
            Some(numbers) => self.is_same_column(name, numbers, table),
            None => self.names.contains(*name),
        });
        pinned.map(|(name, _)| name.into()).collect()
    }

    /// Whether a name is on the column that it was on when the table was first seen, or on none both then and now.
    fn is_same_column(&self, name: &str, then: &Numbers, table: &Table) -> bool {
        let has_its_number = table.number_of(name) == then.get(name).copied();
        let place =
            table.columns.iter().position(|it| it.name == name).filter(|_| table.has_shifting_numbers);
        let Some((place, number)) = place.zip(then.get(name)) else { return has_its_number };
        let number_then = |column: &Column| then.get(&column.name);
        let (before, after) = (&table.columns[..place], &table.columns[place + 1..]);
        let is_in_order = before.iter().filter_map(number_then).all(|it| it < number)
            && after.iter().filter_map(number_then).all(|it| it > number);
        let mask = &self.mask.name;
        match then.get(mask) {
            None => has_its_number,
            Some(_) if self.names.contains(mask) && table.number_of(mask).is_some() => is_in_order,
            // The column before the masked one may have been dropped to give it its name, unless another follows in its stead.
            Some(masked) => {
                let is_last_before =
                    after.first().is_none_or(|it| number_then(it).is_some_and(|it| it > masked));
                has_its_number && is_in_order && !(number < masked && is_last_before)
            }
        }
    }

    /// Whether a new `mask` of this table has to keep within the pin.
    pub(super) fn concerns(&self, table: &Table, database: DatabaseId, mask: &str) -> bool {
        let is_seen = |oid| self.numbers_of(oid).is_some() || self.parts.contains(&oid);
        let mut names = table.names().map(|it| (&it.schema, &it.name));
        database == self.database && table.parts.iter().copied().chain([table.id]).any(is_seen)
            || table.names().any(|it| self.later_names.contains(it))
            || names.any(|name| {
                name == (&self.mask.schema, &self.mask.table)
                    || mask == self.mask.name && self.mask.matches(name.0, name.1)
            })
    }

    /// Whether its tables have had the masked column, or one that may be it. A value such as `'todo' AS kind` hides nothing.
    pub(super) fn hides_values(&self) -> bool {
        let masked = &self.mask.name;
        self.withheld.contains(masked) || self.names.contains(masked) || !self.suspects.is_empty()
    }

    /// Keeps only the columns that both have.
    pub(super) fn merge(&mut self, other: &Self) {
        self.names = &self.names & &other.names;
        self.suspects.extend(other.suspects.iter().cloned());
        self.later_names.extend(other.later_names.iter().cloned());
        self.withheld.extend(other.withheld.iter().cloned());
        self.lost_elsewhere.extend(other.lost_elsewhere.iter().cloned());
        if self.database == other.database {
            let mut seen = self.by_table();
            for (oid, theirs) in other.by_table() {
                seen.entry(oid)
                    .and_modify(|it| it.retain(|name, it| theirs.get(name) == Some(it)))
                    .or_insert(theirs);
            }
            self.set_seen(seen);
            self.parts.extend(&other.parts);
        }
    }

    fn numbers_of(&self, table: ObjectId) -> Option<&Numbers> {
        self.seen.iter().find(|(_, tables)| tables.contains(&table)).map(|(numbers, _)| numbers)
    }

    fn by_table(&self) -> BTreeMap<ObjectId, Numbers> {
        self.seen
            .iter()
            .flat_map(|(numbers, tables)| tables.iter().map(|&oid| (oid, numbers.clone())))
            .collect()
    }

    fn set_seen(&mut self, by_table: BTreeMap<ObjectId, Numbers>) {
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        by_table.into_iter().for_each(|(oid, numbers)| _ = groups.entry(numbers).or_default().insert(oid));
        self.seen = groups.into_iter().collect();
    }
}
