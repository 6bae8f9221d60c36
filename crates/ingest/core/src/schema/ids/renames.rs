//! A column of the key keeps its place in the ids under a new name.
//!
//! Postgres numbers its columns for good. MySQL's catalog cannot show that a column is the one that had another name, so there the logged
//! DDL decides. Where the log shows nothing, a rename is followed only on all the evidence that the catalog has. Otherwise the rule keeps a
//! name that has gone, and its readers are held.

use std::collections::BTreeSet;

use bucketsync_source_api::{Column, ColumnType, Position, Table, TableName};
use itertools::Itertools;

use crate::table::{CopyReason, Evolution, IdRule, KeyTrace, SyncedTable};

/// Takes note of a statement that has renamed or dropped columns of the table which is called `altered` now.
pub fn trace_key(
    tracked: &mut SyncedTable,
    statement: Option<Position>,
    altered: &TableName,
    names: &[(String, Option<String>)],
) {
    let is_away = is_away_as(tracked, altered);
    let Some(trace) = (is_away || tracked.name == *altered).then(|| trace_of(tracked)).flatten() else {
        return;
    };
    if std::mem::replace(&mut trace.through, statement) == statement {
        return;
    }
    let (rules, mut has_moved) =
        (trace.away.as_mut().filter(|_| is_away).map_or(&mut trace.rules, |it| &mut it.1), false);
    for column in rules.iter_mut().flat_map(|it| &mut it.2) {
        if let Some((_, new)) =
            names.iter().find(|(old, _)| column.as_ref().is_some_and(|it| is_same_name(it, old)))
        {
            (*column, has_moved) = (new.clone(), true);
        }
    }
    if has_moved && !is_away {
        note_moved(tracked);
    }
}

/// What is done to a table under another name counts only if it comes back, since a new table may take its name instead.
pub fn trace_table(tracked: &mut SyncedTable, old: &TableName, new: &TableName) {
    let (is_away, name) = (is_away_as(tracked, old), tracked.name.clone());
    let Some(trace) = (is_away || name == *old).then(|| trace_of(tracked)).flatten() else { return };
    let rules = trace.away.take().filter(|_| is_away).map_or_else(|| trace.rules.clone(), |it| it.1);
    if *new != name {
        trace.away = Some((new.clone(), rules));
    } else if rules != trace.rules {
        trace.rules = rules;
        note_moved(tracked);
    }
}

fn is_away_as(tracked: &SyncedTable, name: &TableName) -> bool {
    tracked.evolution.key_trace.iter().flat_map(|it| &it.away).any(|it| it.0 == *name)
}

/// The table is copied, and so is held until the stream has passed its description.
fn note_moved(tracked: &mut SyncedTable) {
    tracked.evolution.key_trace.iter_mut().for_each(|it| it.has_moved = true);
    tracked.require(CopyReason::Repair, "a column of its key was renamed or dropped");
}

/// `None` if its ids are of no key. The DDL that begins a trace also has the table copied, and that copy ends the trace.
fn trace_of(tracked: &mut SyncedTable) -> Option<&mut KeyTrace> {
    tracked.evolution.id_rules.iter().any(|it| !it.1.is_column()).then(|| begin_trace(&mut tracked.evolution))
}

fn begin_trace(evolution: &mut Evolution) -> &mut KeyTrace {
    let keys = evolution.id_rules.iter().filter(|it| !it.1.is_column());
    let rules =
        keys.map(|(name, rule)| (name.clone(), rule.clone(), rule.0.iter().cloned().map(Some).collect()));
    evolution.key_trace.get_or_insert_with(|| KeyTrace { rules: rules.collect(), ..KeyTrace::default() })
}

/// Returns whether a column of one of the table's rules has got a new name.
pub(super) fn follow(before: &Table, tracked: &mut SyncedTable) -> bool {
    let Some(table) = tracked.description.as_ref().filter(|it| it.id == before.id) else { return false };
    let (evolution, mut rules) = (&mut tracked.evolution, Vec::new());
    for (name, rule) in &evolution.id_rules {
        let traces = evolution.key_trace.iter().filter(|it| it.has_moved).flat_map(|it| &it.rules);
        let fits = |it: &IdRule| it.fits(table, name);
        let guess = || by_places(rule, before, table).unwrap_or_else(|| rule.clone());
        let (former, followed) = match traces.clone().find(|it| it.0 == *name) {
            _ if rule.is_column() => (rule, rule.clone()),
            _ if !table.has_shifting_numbers => (rule, by_numbers(rule, before, table)),
            Some((_, former, names)) => (former, by_trace(former, names, table, guess())),
            None => (rule, guess()),
        };
        // Another column may have taken over both the name and the key.
        rules.push((name.clone(), if fits(&followed) || !fits(former) { followed } else { former.clone() }));
    }
    let has_changed = rules != evolution.id_rules;
    if has_changed && table.has_shifting_numbers {
        begin_trace(evolution);
    }
    evolution.id_rules = rules;
    has_changed
}

/// DDL that the log lacks may have renamed a column again. So the catalog's `guess` stands if the log confirms all its other columns.
fn by_trace(former: &IdRule, names: &[Option<String>], table: &Table, guess: IdRule) -> IdRule {
    let spelt = |name: &String| {
        table.columns.iter().map(|it| &it.name).find(|it| is_same_name(it, name)).unwrap_or(name).clone()
    };
    let traced =
        Vec::from_iter(former.0.iter().zip(names).map(|(then, now)| spelt(now.as_ref().unwrap_or(then))));
    let has = |name: &str| table.number_of(name).is_some();
    let disputed = traced.iter().zip(&guess.0).filter(|(logged, guessed)| logged != guessed).exactly_one();
    let is_renamed_again = disputed.is_ok_and(|(logged, guessed)| !has(logged) && has(guessed));
    if is_renamed_again && !names.contains(&None) { guess } else { IdRule(traced) }
}

fn is_same_name(a: &str, b: &str) -> bool {
    a.to_lowercase() == b.to_lowercase()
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
