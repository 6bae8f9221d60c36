//! A column of the key keeps its place in the ids under a new name.
//!
//! Postgres numbers its columns for good. MySQL's catalog cannot show that a column is the one that had another name, so there a rename is
//! followed only on all the evidence that there is. Otherwise the rule keeps a name that has gone, and its readers are held.

use std::collections::BTreeSet;

use bucketsync_source_api::{Column, ColumnType, Table};
use itertools::Itertools;

use crate::table::{IdRule, SyncedTable};

/// Returns whether a column of one of the table's rules has got a new name.
pub(super) fn follow(before: &Table, tracked: &mut SyncedTable) -> bool {
    let Some(table) = tracked.description.as_ref().filter(|it| it.id == before.id) else { return false };
    let mut has_changed = false;
    for (name, rule) in tracked.evolution.id_rules.iter_mut().filter(|it| !it.1.is_column()) {
        let followed = match table.has_shifting_numbers {
            true => by_places(rule, before, table).unwrap_or_else(|| rule.clone()),
            false => by_numbers(rule, before, table),
        };
        if followed != *rule && (followed.fits(table, name) || !rule.fits(table, name)) {
            (*rule, has_changed) = (followed, true);
        }
    }
    has_changed
}

fn by_numbers(rule: &IdRule, before: &Table, table: &Table) -> IdRule {
    let present = |name: &String| {
        let now = table.columns.iter().find(|it| before.number_of(name) == Some(it.number));
        now.map_or(name, |it| &it.name).clone()
    };
    IdRule(rule.0.iter().map(present).collect())
}

/// The key's columns are paired in the table's order. Each that has another name must be of the same kind, and have the same others before
/// it. If there are several, the order of the index must pair them likewise.
fn by_places(rule: &IdRule, before: &Table, table: &Table) -> Option<IdRule> {
    if rule.0.iter().all(|it| table.number_of(it).is_some()) {
        return None;
    }
    let former = IdRule::keys_of(before).find(|it| it.has_columns_of(rule))?;
    let keys = IdRule::keys_of(table).unique_by(|it| BTreeSet::from_iter(it.0.clone()));
    keys.filter(|it| it.0.len() == former.0.len()).find_map(|key| {
        let pairs = Vec::from_iter(columns_of(&former, before).zip(columns_of(&key, table)));
        let present = |name: &String| pairs.iter().find(|it| it.0.name == *name).map(|it| it.1.name.clone());
        let renamed = |rule: &IdRule| rule.0.iter().map(present).collect::<Option<_>>().map(IdRule);
        let is_bystander = |it: &&String| {
            !former.0.contains(it) && before.number_of(it).is_some() && table.number_of(it).is_some()
        };
        let preceding = |of: &Table, column: &Column| {
            of.columns
                .iter()
                .take_while(|it| it.name != column.name)
                .map(|it| &it.name)
                .filter(is_bystander)
                .count()
        };
        let changed = Vec::from_iter(pairs.iter().filter(|(then, now)| then.name != now.name));
        let is_in_place = changed.iter().all(|(then, now)| {
            kind(then) == kind(now)
                && !is_bystander(&&now.name)
                && preceding(before, then) == preceding(table, now)
        });
        // A description of release 0.5.0 lacks the order of the index.
        let is_sure =
            changed.len() == 1 || !before.unique_keys.is_empty() && renamed(&former).as_ref() == Some(&key);
        renamed(rule).filter(|_| is_in_place && is_sure)
    })
}

fn columns_of<'t>(key: &IdRule, table: &'t Table) -> impl Iterator<Item = &'t Column> {
    table.columns.iter().filter(|it| key.0.contains(&it.name))
}

fn kind(column: &Column) -> &ColumnType {
    if column.class == ColumnType::BigInteger { &ColumnType::Integer } else { &column.class }
}
