//! What a table's columns were called when the queries on it were deployed.
//!
//! A query follows a column under its former name, as a view does, until another column takes that name. That
//! lasts until a deploy changes the query, and is a problem in `status` meanwhile. If another column may have replaced it,
//! its readers are held.

use std::collections::BTreeSet;

use bucketsync_row_index::TableId;
use bucketsync_rules::{Remedy, sql_name};
use bucketsync_source_api::TableName;
use itertools::Itertools;

use crate::index::record::DefinitionId;
use crate::rows::rules::Rules;
use crate::schema::SchemaState;
use crate::schema::tables::Tables;
use crate::table::{CopyReason, Rename, SyncedTable};

/// Every rename that is known, under the name of its table's root.
pub fn by_table(tables: &Tables, abandoned: &[(TableName, Vec<Rename>)]) -> Vec<(TableName, Vec<Rename>)> {
    let tables = tables.with_parked().map(|(_, it)| it).filter(|it| !it.evolution.renames.is_empty());
    let tracked = tables.map(|it| (it.root().clone(), it.evolution.renames.clone()));
    tracked.chain(abandoned.iter().cloned()).dedup().collect()
}

/// Forgets the renames that no query needs, and gives a table those of its relatives. Returns the tables that
/// are read otherwise as a result.
pub(super) fn review(
    tables: &mut Tables,
    rules: &Rules,
    changed: &[TableId],
    abandoned: &[(TableName, Vec<Rename>)],
) -> Vec<TableId> {
    let donors = by_table(tables, abandoned);
    let mut affected = Vec::new();
    for (id, table) in tables.iter_mut().filter(|_| !donors.is_empty()) {
        let relatives = donors.iter().filter(|(root, _)| root == table.root());
        let shared = relatives.flat_map(|(_, renames)| renames).collect_vec();
        for own in &mut table.evolution.renames {
            own.is_doubted |= shared.iter().any(|it| it.is_doubted && it.has_names_of(own));
        }
        let own = table.evolution.renames.clone();
        for rename in shared {
            let mut columns = table.description.iter().flat_map(|it| &it.columns);
            let is_known = |it: &Rename| it.has_names_of(rename);
            if columns.any(|it| it.name == rename.to) && !table.evolution.renames.iter().any(is_known) {
                let is_taken = table.description.iter().any(|it| it.number_of(&rename.from).is_some())
                    || table.evolution.present_name(&rename.from) != rename.from;
                table
                    .evolution
                    .renames
                    .push(Rename { is_followed: rename.is_followed && !is_taken, ..rename.clone() });
            }
        }
        forget_unused(table, rules);
        if table.evolution.renames.iter().any(|rename| !own.contains(rename)) {
            table.require(rules.urgency_of_fault(table), "a query knows one of its columns by a former name");
            affected.push(id);
        } else if !changed.contains(&id) && table.evolution.renames != own {
            table.require(CopyReason::Extend, "its large values are kept under a former name");
            affected.push(id);
        }
    }
    affected
}

fn forget_unused(table: &mut SyncedTable, rules: &Rules) {
    let Some(description) = table.description.as_ref().filter(|_| !table.evolution.renames.is_empty()) else {
        return;
    };
    let mut used = BTreeSet::new();
    for (_, bound) in rules.bind_each(description, &table.evolution) {
        used.extend(bound.missing_columns().iter().map(|it| it.name.clone()));
    }
    let is_unstreamed = |name: &String| description.unstreamed.iter().any(|(it, _)| it == name);
    table.evolution.renames.retain(|rename| used.contains(&rename.from) || is_unstreamed(&rename.to));
}

/// Each table with a renamed column, beside each definition that finds all the columns which decide its rows there.
pub(super) fn followers<'t>(tables: &'t Tables, rules: &Rules) -> BTreeSet<(&'t TableName, DefinitionId)> {
    let mut found = BTreeSet::new();
    for table in tables.values().filter(|it| !it.evolution.renames.is_empty()) {
        let readers = table.description.iter().flat_map(|it| rules.bind_each(it, &table.evolution));
        found.extend(readers.filter(|(_, bound)| bound.is_sound()).map(|(it, _)| (&table.name, it.id)));
    }
    found
}

/// The active definitions that read a table by `*` and whose `id` has been renamed, each with the reason to hold it.
pub(super) fn without_id(table: &SyncedTable, rules: &Rules) -> Vec<(DefinitionId, String)> {
    let rename = table.evolution.renames.iter().find(|it| it.from == "id");
    let Some((rename, description)) = rename.zip(table.description.as_ref()) else { return Vec::new() };
    let why = format!(
        "column id of {} is now {to}. Fix: rename it back, or deploy a sync config that selects `{to} AS id`",
        table.name,
        to = sql_name(&rename.to)
    );
    let unsound = rules
        .bind_each(description, &table.evolution)
        .filter(|(it, bound)| it.is_active && !bound.is_sound());
    unsound.map(|(target, _)| (target.id, why.clone())).collect()
}

/// The active definitions that read a doubted column, each with the reason to hold it.
pub(super) fn in_doubt(table: &SyncedTable, rules: &Rules) -> Vec<(DefinitionId, String)> {
    let mut found = Vec::new();
    for rename @ Rename { from, to, .. } in
        table.evolution.renames.iter().filter(|it| it.is_followed && it.is_doubted)
    {
        let why = format!(
            "column {from} of {} does not exist. It became {to}, but another column may have replaced it. \
             Fix: deploy a sync config that names the one that you mean",
            table.root()
        );
        let mut without = table.evolution.clone();
        without.renames.iter_mut().filter(|it| *it == rename).for_each(|it| it.is_followed = false);
        let readers = table.description.iter().flat_map(|it| rules.bind_each(it, &without));
        let needing = readers.filter(|(it, bound)| {
            it.is_active && (!bound.is_sound() || bound.missing_columns().iter().any(|it| it.name == *from))
        });
        found.extend(needing.map(|(target, _)| (target.id, why.clone())));
    }
    found
}

/// One message for each table or column that tablets get otherwise than the active config says.
pub(super) fn problems(
    state: &SchemaState,
    tables: &Tables,
    rules: &Rules,
    is_lacking: impl Fn(&SyncedTable) -> bool,
) -> Vec<String> {
    let mut messages = Vec::new();
    let renamed = tables.values().flat_map(|it| &it.description).flat_map(|it| it.renamed());
    let containers = state.containers.iter().filter_map(|(_, former, now)| Some((former, now.as_ref()?)));
    for (former, now) in renamed.map(|(former, now)| (former, now)).chain(containers).unique() {
        if rules.readers([former].into_iter()).any(|it| it.is_active) {
            messages.push(format!(
                "{former} is now {now}, and tablets get it under its former name. Fix: deploy a sync config that names {now}. \
                 Give it the alias `AS {}`, or its rows leave that table of the app",
                sql_name(&former.name)
            ));
        }
    }
    for table in tables.values().filter(|it| !it.evolution.renames.is_empty() || is_lacking(it)) {
        let Some(description) = &table.description else { continue };
        let (name, name_of) = (table.root(), |index: usize| &description.columns[index].name);
        let held = in_doubt(table, rules);
        let served = rules
            .bind_each(description, &table.evolution)
            .filter(|it| held.iter().all(|(id, _)| *id != it.0.id));
        for (_, bound) in served.filter(|(target, bound)| target.is_active && bound.is_sound()) {
            for column in bound.missing_columns() {
                let (line, former) = (column.place.line, &column.name);
                messages.push(match column.remedy {
                    Remedy::Follow(index) => format!(
                        "line {line}: column {former} of {name} is now {now}, and tablets get it under its former name. \
                         Fix: deploy a sync config that names `{now}`, or selects `{now} AS {former}`",
                        now = sql_name(name_of(index)),
                        former = sql_name(former)
                    ),
                    _ => format!(
                        "line {line}: column {former} of {name} does not exist or is not published, so tablets get rows \
                         without it. Fix: give the table that column, or deploy a sync config without it"
                    ),
                });
            }
        }
    }
    messages.into_iter().unique().collect()
}
