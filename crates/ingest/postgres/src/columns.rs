//! What a change to a table's columns means for the rows that we hold.
//!
//! | Change | Its readers |
//! | --- | --- |
//! | A nullable column is added | Go on |
//! | A column that is read is altered, or may have been, but its rows are the same | Are held until the stream has passed it |
//! | Any other change to a column that is read | Are held for a repair, however large the table is |

use std::collections::BTreeSet;

use bucketsync_ingest::extension::{DefinitionId, Evolution, NewLabels, Target, Usage};
use bucketsync_postgres_api::{Column, Table};
use bucketsync_rules::Remedy;
use itertools::Itertools;

use crate::drift::{Comparison, Drift, Upkeep, require};
use crate::shape::prints_alike;

const COLUMNS: Drift = "its columns or their types changed";
const OBJECT_RENAMED: Drift = "an object that a column may name was renamed or dropped";
const DEFAULTED: Drift = "a column was added with a default";

impl Comparison<'_> {
    pub(super) fn columns(
        &self,
        earlier: &Evolution,
        evolution: &mut Evolution,
        upkeep: &mut Upkeep,
    ) -> Result<(), Drift> {
        let (rules, then, now) = (self.rules, self.then, self.now);
        let continuing = self.continuing_definitions(earlier, evolution, upkeep)?;
        let is_continuing = |target: &Target| continuing.contains(&target.id);
        let before = rules.usage(&then.outline(), earlier, is_continuing);
        let after = rules.usage(&now.outline(), evolution, is_continuing);
        self.check_stand_ins(&before, &after)?;
        // A rename changes no row if, before it or after it, the column is read only as a stand-in.
        let is_only_a_stand_in = |table: &Table, evolution: &Evolution, number| {
            let index = table.columns.iter().position(|it| it.number == number).expect("it is one of them");
            let mut readers =
                rules.bind_each(&table.outline(), evolution).filter(|(it, _)| is_continuing(it));
            table.identity.key().is_some() && !readers.any(|(_, bound)| bound.reads_by_name()[index])
        };

        let (added, kept): (Vec<_>, Vec<_>) =
            after.columns(&now.columns).partition(|column| self.is_added(column));
        let (were, dropped): (Vec<_>, Vec<_>) =
            before.columns(&then.columns).partition(|it| self.remains(it.number));
        require(kept.len() == were.len() && dropped.is_empty(), COLUMNS)?;
        for (now, then) in kept.iter().zip(&were) {
            let keeps_name = now.name == then.name
                || is_only_a_stand_in(self.now, evolution, now.number)
                || is_only_a_stand_in(self.then, earlier, then.number);
            // `*` leaves out a sparse column's NULLs, and goes by its name in that.
            let is_sparse = [now, then].iter().any(|it| evolution.sparse_columns.contains(&it.name));
            if is_sparse && now.name != then.name {
                upkeep.check = Some("a column was renamed");
            }
            let is_same = keeps_name && now.number == then.number && now.ty.extends(&then.ty);
            require(is_same && prints_alike(now.type_oid, then.type_oid), COLUMNS)?;
            let is_untouched = |(oid, version)| now.type_versions.get(oid) == Some(version);
            require(then.type_versions.iter().all(is_untouched), "the type of a column was altered")?;
            self.named_objects(now, then, evolution, upkeep)?;
            if now.version != then.version {
                evolution.column_altered = Some(self.as_of);
                upkeep.may_have_differed = true;
            }
        }
        require(self.keeps_meanings(earlier), "a column's new type or collation changes what a query means")?;
        self.note_dropped_columns(evolution);
        // The stream gives columns by name and place, and a dropped one may have had both.
        let is_confusable = evolution.column_altered.is_some() || !added.is_empty();
        require(!(is_confusable && evolution.column_dropped.is_some()), COLUMNS)?;

        self.note_labels(&kept, &added, evolution);
        let names = |table: &Table| table.columns.iter().map(|it| it.name.clone()).collect_vec();
        upkeep.outdates_copy |= names(now) != names(then);
        // A column may have come and gone, or have had a name for a while that a query finds missing.
        upkeep.may_have_differed |= self.added().count() as i64
            != i64::from(now.last_column - then.last_column)
            || !after.missing.is_empty() && now.columns != then.columns;
        for column in added.into_iter().filter(|column| column.is_backfilled) {
            let served = rules.usage(&now.outline(), evolution, |target| target.is_active);
            require(served.columns(&now.columns).all(|it| it.number != column.number), DEFAULTED)?;
            upkeep.extends_pending = true;
        }
        Ok(())
    }

    pub(super) fn note_dropped_columns(&self, evolution: &mut Evolution) {
        let count = |table: &Table| (table.columns.len() + table.unstreamed.len()) as i64;
        if i64::from(self.now.last_column - self.then.last_column) != count(self.now) - count(self.then) {
            evolution.column_dropped = Some(self.as_of);
        }
    }

    /// Whether queries make the same of the same values. Postgres changes a collation without rewriting a row.
    fn keeps_meanings(&self, earlier: &Evolution) -> bool {
        let altered = |then: &Column| {
            self.now.columns.iter().find(|now| now.number == then.number && now.version != then.version)
        };
        if !self.then.columns.iter().any(|it| altered(it).is_some()) {
            return true;
        }
        let mut retyped = self.then.clone();
        for column in &mut retyped.columns {
            if let Some(now) = altered(column) {
                *column = Column { name: column.name.clone(), ..now.clone() };
            }
        }
        let [before, after] =
            [self.then.clone(), retyped].map(|it| self.rules.bind_each(&it.into(), earlier));
        before.zip(after).all(|((_, before), (_, after))| before.computes_as(&after))
    }

    /// The definitions whose rows have been kept up, and go on being so. One that lacks a deciding column is held, and
    /// one that has got a column back needs a copy.
    fn continuing_definitions(
        &self,
        earlier: &Evolution,
        evolution: &Evolution,
        upkeep: &mut Upkeep,
    ) -> Result<BTreeSet<DefinitionId>, Drift> {
        let mut continuing = self.rules.usage(&self.now.outline(), evolution, |_| true).definitions;
        for (target, bound) in self.rules.bind_each(&self.then.outline(), earlier) {
            let mut left_out = bound.missing_columns().iter().filter(|it| it.remedy == Remedy::LeaveOut);
            let has_regained =
                !bound.is_sound() || left_out.any(|it| number_of(self.now, &it.name).is_some());
            if has_regained && continuing.remove(&target.id) {
                require(!target.is_active, "a column that a query reads has appeared")?;
                upkeep.extends_pending = true;
            }
        }
        Ok(continuing)
    }

    /// Each name that is missing, before or after, must stand for the same column, unless that has been dropped.
    fn check_stand_ins(&self, before: &Usage, after: &Usage) -> Result<(), Drift> {
        let source = |table: &Table, usage: &Usage, name: &String| {
            number_of(table, name).or_else(|| *usage.missing.get(name)?)
        };
        for name in before.missing.keys().chain(after.missing.keys()) {
            let was = source(self.then, before, name).filter(|&number| self.remains(number));
            require(was == source(self.now, after, name), "another column has a name that a query reads")?;
        }
        let is_kept = |number: &&i16| self.remains(**number) && **number <= self.then.last_column;
        let hides_alike = before.hidden.iter().filter(is_kept).eq(after.hidden.iter().filter(is_kept));
        require(hides_alike, "a column beside a mask was renamed")
    }

    fn remains(&self, number: i16) -> bool {
        self.now.columns.iter().any(|column| column.number == number)
    }

    /// We do not know which objects the rows name, so every one must have kept its name. A new one may have had another
    /// name when it was first used, and one with a new version may have had another for a while.
    fn named_objects(
        &self,
        now: &Column,
        then: &Column,
        evolution: &mut Evolution,
        upkeep: &mut Upkeep,
    ) -> Result<(), Drift> {
        for (&kind, objects) in &now.named_objects {
            let earlier = then.named_objects.get(&kind).ok_or(OBJECT_RENAMED)?;
            let same = objects.digest_like(earlier).filter(|it| it.names == earlier.digest.names);
            let is_touched = same.ok_or(OBJECT_RENAMED)?.versions != earlier.digest.versions;
            upkeep.outdates_copy |= is_touched;
            if objects.digest != earlier.digest {
                let settled =
                    self.new_labels(evolution).settled_objects.entry(kind).or_insert(earlier.digest.highest);
                if is_touched {
                    *settled = 0;
                }
            }
        }
        Ok(())
    }

    fn new_labels<'e>(&self, evolution: &'e mut Evolution) -> &'e mut NewLabels {
        let noted = evolution.new_labels.get_or_insert_default();
        noted.before = self.as_of;
        noted
    }

    fn note_labels(&self, kept: &[&Column], added: &[&Column], evolution: &mut Evolution) {
        let known: BTreeSet<_> = self.then.columns.iter().flat_map(|it| it.type_versions.keys()).collect();
        let unknown = |column: &&Column| {
            column.type_versions.keys().filter(|it| !known.contains(it)).copied().collect_vec()
        };
        let labels: BTreeSet<_> = kept.iter().flat_map(unknown).collect();
        let columns = added
            .iter()
            .filter(|it| !unknown(it).is_empty() || !it.named_objects.is_empty())
            .map(|it| it.name.clone())
            .collect_vec();
        if labels.is_empty() && columns.is_empty() {
            return;
        }
        let is_ambiguous = labels.len() > 1 || evolution.new_labels.is_some();
        let noted = self.new_labels(evolution);
        noted.ambiguous.extend(labels.into_iter().filter(|_| is_ambiguous));
        noted.columns.extend(columns);
    }

    pub(super) fn added(&self) -> impl Iterator<Item = &Column> {
        self.now.columns.iter().filter(|column| self.is_added(column))
    }

    fn is_added(&self, column: &Column) -> bool {
        column.number > self.then.last_column
    }
}

fn number_of(table: &Table, name: &str) -> Option<i16> {
    table.columns.iter().find(|column| column.name == name).map(|column| column.number)
}
