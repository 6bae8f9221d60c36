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
use crate::rows::rules::Rules;
use crate::schema::tables::Tables;
use crate::table::Rename;

/// Stands for the column's number in a partition that is described only as a heap of its root.
const UNNUMBERED: i16 = 0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaskedColumn {
    /// The [root](crate::table::Tracked::root) of the tables that have the column.
    root: TableName,
    masked_as: String,
    /// The column's name at the last review.
    name: String,
    /// One table under that root, and the column's number in it.
    place: (ObjectId, i16),
    /// The other tables that have it, by its number in them. Any of them may leave the root and take the column along.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    siblings: Vec<(i16, Vec<ObjectId>)>,
    /// Where those numbers hold. Earlier releases did not note it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    database: Option<(u64, ObjectId)>,
    /// The names of all that table's columns, until they have been compared with those of a table that took its place.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    columns: BTreeSet<String>,
}

impl MaskedColumn {
    /// Whether it is the same mask of one column, perhaps as seen at another time, and in all of the other's tables.
    pub fn covers(&self, other: &Self) -> bool {
        self.key() == other.key()
            && self.database.zip(other.database).is_none_or(|(a, b)| a == b)
            && other.places().collect::<BTreeSet<_>>().is_subset(&self.places().collect())
    }

    /// What stays the same through renames and new partitions, within one database.
    pub fn key(&self) -> (&str, (ObjectId, i16)) {
        (&self.masked_as, self.place)
    }

    /// The key that it would have in each of its tables.
    pub fn keys(&self) -> impl Iterator<Item = (&str, (ObjectId, i16))> {
        self.places().map(|place| (&*self.masked_as, place))
    }

    fn places(&self) -> impl Iterator<Item = (ObjectId, i16)> {
        let siblings = self.siblings.iter().flat_map(|(number, oids)| oids.iter().map(|&oid| (oid, *number)));
        std::iter::once(self.place).chain(siblings)
    }

    fn set_siblings(&mut self, places: BTreeSet<(ObjectId, i16)>) {
        let others = places.into_iter().filter(|it| *it != self.place);
        let by_number = others.map(|(oid, number)| (number, oid)).into_group_map();
        self.siblings = by_number.into_iter().sorted().collect();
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
    by_heap: BTreeMap<ObjectId, &'a Table>,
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
        let heaps = described.clone().flat_map(|table| table.heaps.iter().map(move |it| (it.oid, table)));
        let by_heap = heaps.collect();
        let by_oid = described.map(|it| (it.oid, it)).collect();
        Self { database: identify(database), rules, publication, by_oid, by_heap, by_root, departed }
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
        *known = self.merge(followed, found);
    }

    /// One mask stands for all the tables under a root, and another for those that have left it and are not read.
    fn merge(&self, followed: Vec<MaskedColumn>, found: Vec<MaskedColumn>) -> Vec<MaskedColumn> {
        let (described, others): (Vec<_>, Vec<_>) =
            followed.into_iter().partition(|it| self.table_of(it).is_some());
        let (mut kept, mut covered, mut unread) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
        for mut mask in described.into_iter().chain(found).chain(others) {
            let column = (mask.root.clone(), mask.masked_as.clone(), mask.name.clone());
            let is_new = covered.insert(column.clone());
            let is_described = self.table_of(&mask).is_some();
            if !is_described && self.may_exist(&mask) {
                let (place, alike) = (mask.place, (column, mask.columns.clone(), mask.place.1 == UNNUMBERED));
                unread.entry(alike).or_insert((mask, BTreeSet::new())).1.insert(place);
            } else if is_new {
                if is_described {
                    mask.set_siblings(self.places_under_root(&mask));
                }
                kept.push(mask);
            }
        }
        for (mut mask, places) in unread.into_values() {
            mask.set_siblings(places);
            kept.push(mask);
        }
        kept
    }

    fn places_under_root(&self, mask: &MaskedColumn) -> BTreeSet<(ObjectId, i16)> {
        let mut places = BTreeSet::new();
        for table in self.by_root.get(&mask.root).into_iter().flatten() {
            let Some(number) = table.number_of(&mask.name) else { continue };
            places.insert((table.oid, number));
            places.extend(table.heaps.iter().filter(|it| it.oid != table.oid).map(|it| (it.oid, UNNUMBERED)));
        }
        places
    }

    /// The column as it is now in each of its tables, and what takes its place in others under its former root.
    fn follow(&self, mask: &MaskedColumn) -> Vec<MaskedColumn> {
        let places = mask.places().filter(|it| it.1 != UNNUMBERED && self.is_here(mask));
        let numbered: BTreeSet<_> = places.map(|it| it.0).collect();
        let first = MaskedColumn { siblings: Vec::new(), ..mask.clone() };
        let mut all = Vec::new();
        for place in mask.places() {
            all.extend(self.follow_one(
                MaskedColumn { place, ..first.clone() },
                place == mask.place,
                &numbered,
            ));
        }
        let is_in_place = self.table_of(mask).is_some_and(|table| {
            *root(table) == mask.root && self.departed.iter().all(|it| it.oid != table.oid)
        });
        if !is_in_place && mask.place.1 != UNNUMBERED {
            all.extend(self.successors(mask, &numbered));
        }
        all
    }

    /// Follows the column in one table. `numbered` are all those in which its number is known.
    fn follow_one(
        &self,
        mut mask: MaskedColumn,
        is_first: bool,
        numbered: &BTreeSet<ObjectId>,
    ) -> Vec<MaskedColumn> {
        let (oid, number) = mask.place;
        if let Some(table) = self.table_of(&mask) {
            return Vec::from_iter(
                table.name_of(number).and_then(|it| self.mask(table, &mask.masked_as, it)),
            );
        }
        let holder = self.by_heap.get(&oid).filter(|_| self.is_here(&mask));
        let mut all = holder
            .filter(|it| !numbered.contains(&it.oid))
            .map_or_else(Vec::new, |it| self.by_name(&mask, it));
        if number == UNNUMBERED {
            all.extend((holder.is_none() && self.may_exist(&mask)).then_some(mask));
            return all;
        }
        let is_replaced = self.by_root.contains_key(&mask.root);
        let is_over = !self.may_exist(&mask) && (!is_first || is_replaced || self.is_rotated_out(&mask));
        // A former name is worth keeping for a table that comes back.
        if !is_over || is_first && mask.name != mask.masked_as {
            if is_replaced || is_over || holder.is_some() {
                mask.columns.clear();
            }
            all.push(mask);
        }
        all
    }

    fn successors(&self, mask: &MaskedColumn, numbered: &BTreeSet<ObjectId>) -> Vec<MaskedColumn> {
        let Some(relatives) = self.by_root.get(&mask.root) else { return Vec::new() };
        let with_namesake = relatives.iter().find(|it| it.number_of(&mask.name).is_some());
        match with_namesake {
            Some(table) if numbered.contains(&table.oid) => {
                Vec::from_iter(self.mask(table, &mask.masked_as, &mask.name))
            }
            Some(table) => self.by_name(mask, table),
            None => {
                self.by_name(mask, relatives.iter().find(|it| it.name == mask.root).unwrap_or(&relatives[0]))
            }
        }
    }

    /// The columns that it may be, in a table where its number is not known.
    ///
    /// It may have been renamed on the way, to any name that is new. If its name is there, a column may have been added under
    /// it since. The renamed one then comes before that one or, in a table written by hand, has a name such as `ssn_old`.
    fn by_name(&self, mask: &MaskedColumn, table: &Table) -> Vec<MaskedColumn> {
        let namesake = table.number_of(&mask.name);
        let is_new = |name: &str| !mask.columns.is_empty() && !mask.columns.contains(name);
        let candidates = table.numbered_columns().filter(|&(name, number)| {
            name == mask.name
                || is_new(name) && namesake.is_none_or(|it| number < it || name.contains(&mask.name))
        });
        candidates.filter_map(|(name, _)| self.mask(table, &mask.masked_as, name)).collect()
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
        self.by_oid.get(&mask.place.0).copied().filter(|_| self.is_here(mask) && mask.place.1 != UNNUMBERED)
    }

    fn may_exist(&self, mask: &MaskedColumn) -> bool {
        self.is_here(mask) && self.publication.existing.contains(&mask.place.0)
    }

    /// `None` if the table has no such column.
    fn mask(&self, table: &Table, masked_as: &str, name: &str) -> Option<MaskedColumn> {
        Some(MaskedColumn {
            place: (table.oid, table.number_of(name)?),
            siblings: Vec::new(),
            root: root(table).clone(),
            masked_as: masked_as.into(),
            name: name.into(),
            database: Some(self.database),
            columns: table.numbered_columns().map(|(name, _)| name.to_owned()).collect(),
        })
    }
}
