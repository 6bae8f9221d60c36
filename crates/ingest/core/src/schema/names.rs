//! Finds the tables and columns that a sync config names, and that the source does not have or does not stream.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_rules::{MissingColumn, Place, Plan, Remedy, Star, TablePattern, sql_name};
use bucketsync_source_api::{Severity, Table, TableName};
use itertools::Itertools;

use super::{Excluded, SourceSchema};
use crate::api::finding::{ADD_COLUMN, Finding};
use crate::rows::rules::{ReaderIndex, views};

/// A name in one definition that does not resolve, or not wholly.
pub struct Unresolved {
    /// An index into the plan's definitions.
    pub definition: usize,
    pub subject: Subject,
    pub finding: Finding,
}

#[derive(PartialEq)]
pub enum Subject {
    /// A column of this table that filters, groups, identifies or masks.
    Column(TableName),
    /// A column of this table that is only passed through.
    Output(TableName),
    /// Nothing has this name.
    Table(TableName),
    /// A relation whose changes are not all streamed, and each table above it that has no other rows which are.
    Unpublished(Vec<TableName>),
}

pub fn unresolved(plan: &Plan, schema: &SourceSchema) -> Vec<Unresolved> {
    let readers = ReaderIndex::new(plan);
    let columns = schema.tables().flat_map(|table| missing_columns(plan, &readers, schema, table));
    let mut found = columns.collect_vec();
    for table in schema.tables.iter().filter(|it| it.is_filtered() || it.is_absent) {
        let denials = readers.of(table.names()).into_iter().filter(|&it| plan.definitions()[it].denies());
        found.extend(denials.map(|definition| Unresolved {
            definition,
            subject: Subject::Unpublished(Vec::new()),
            finding: blind_denial(table, &plan.definitions()[definition].tables[0]),
        }));
    }

    let streamed: BTreeSet<_> = schema.tables().flat_map(Table::names).collect();
    let by_name: BTreeMap<_, _> = schema.tables().map(|table| (&table.name, table)).collect();
    let mut existing: BTreeSet<_> =
        streamed.iter().copied().chain(schema.containers.iter().map(|(_, name)| name)).collect();
    for relation in &schema.excluded {
        existing.insert(&relation.name);
        existing.extend(relation.aliases.iter().filter(|&it| schema.resolved(it.clone()) == relation.name));
        let names = || std::iter::once(&relation.name).chain(&relation.aliases);
        let whole = relation.part_of.as_ref().and_then(|whole| by_name.get(whole));
        let is_served = |pattern: &TablePattern| {
            whole.iter().flat_map(|it| it.names()).any(|name| pattern.matches(&name.schema, &name.name))
        };
        for definition in readers.of(names()) {
            let patterns = plan.definitions()[definition].tables.iter().filter(|it| !is_served(it));
            let mut patterns = patterns.filter(|it| names().any(|name| it.matches(&name.schema, &name.name)));
            // A wildcard stands for tables.
            if let Some(pattern) = patterns.find(|it| !it.is_wildcard() || !relation.is_view) {
                let subject =
                    Subject::Unpublished(names().filter(|it| !streamed.contains(it)).cloned().collect());
                found.push(Unresolved {
                    definition,
                    subject,
                    finding: unpublished(relation, pattern, schema),
                });
            }
        }
    }
    for (definition, patterns) in plan.definitions().iter().map(|it| &it.tables).enumerate() {
        for pattern in patterns.iter().filter(|pattern| !pattern.is_wildcard()) {
            let name = TableName { schema: pattern.schema.clone(), name: pattern.table.clone() };
            if !existing.contains(&name) {
                let problem = format!("{} does not exist", schema.resolved(name.clone()));
                let written = written_at(plan, &pattern.place);
                let fix = match written != name.name && written.eq_ignore_ascii_case(&name.name) {
                    true => format!("{}. Otherwise {}", spell(written), schema.missing_table_fix),
                    false => schema.missing_table_fix.into(),
                };
                let finding = missing_table(pattern, problem, fix);
                found.push(Unresolved { definition, subject: Subject::Table(name), finding });
            }
        }
    }
    found
}

/// The collections that queries name, and that are read as empty since they do not exist.
pub fn absent(plan: &Plan, schema: &SourceSchema) -> Vec<Unresolved> {
    let mut found = Vec::new();
    for table in schema.tables().filter(|it| it.is_absent) {
        let is_read = |it: &&TablePattern| table.names().any(|name| it.matches(&name.schema, &name.name));
        for (definition, reader) in plan.definitions().iter().enumerate().filter(|(_, it)| !it.denies()) {
            let Some(pattern) = reader.tables.iter().find(is_read) else { continue };
            let problem = format!("{} does not exist", table.name);
            let finding = missing_table(pattern, problem, "check its spelling, or create it".into());
            found.push(Unresolved { definition, subject: Subject::Table(table.name.clone()), finding });
        }
    }
    found
}

fn missing_columns(
    plan: &Plan,
    readers: &ReaderIndex,
    schema: &SourceSchema,
    table: &Table,
) -> Vec<Unresolved> {
    let mut found = Vec::new();
    let views = views(table, |_| Star::Never);
    for definition in readers.of(table.names()) {
        let bound = plan.bind_views(&views, &[], &[], [definition]);
        found.extend(bound.missing_columns().iter().map(|column| {
            let decides = column.remedy == Remedy::None;
            let subject = if decides {
                Subject::Column(table.name.clone())
            } else {
                Subject::Output(table.name.clone())
            };
            Unresolved { definition, subject, finding: missing_column(plan, schema, table, column) }
        }));
    }
    found
}

fn missing_column(plan: &Plan, schema: &SourceSchema, table: &Table, column: &MissingColumn) -> Finding {
    let near = table.columns.iter().find(|it| it.name.to_lowercase() == column.name.to_lowercase());
    let (problem, fix) = match (schema.unstreamed.get(&(table.id, column.name.clone())), near) {
        (Some(&(problem, fix)), _) => (problem, fix.into()),
        (_, Some(near)) if near.name != column.name => ("does not exist", spell(&near.name)),
        _ if plan.tenancy().is_some_and(|(name, _)| name == column.name)
            && !is_named_at(plan, &column.place, &column.name) =>
        {
            (
                "does not exist, and `tenants` needs that column in every sharded table",
                "add the column, or keep the table in the directory".into(),
            )
        }
        _ => ("does not exist", ADD_COLUMN.into()),
    };
    Finding {
        severity: Severity::Error,
        place: Some(column.place.clone()),
        problem: format!("column {} of {} {problem}", column.name, table.name),
        fix,
        is_missing_table: false,
    }
}

fn spell(name: &str) -> String {
    format!("if you mean {}, write it so: a name with no quotes is read in lower case", sql_name(name))
}

/// The last part of a name, as the config has it there.
fn written_at<'p>(plan: &'p Plan, place: &Place) -> &'p str {
    plan.text().get(place.bytes.clone()).and_then(|it| it.rsplit('.').next()).unwrap_or_default()
}

fn is_named_at(plan: &Plan, place: &Place, name: &str) -> bool {
    written_at(plan, place).trim_matches(['"', '\\']).eq_ignore_ascii_case(name)
}

fn unpublished(relation: &Excluded, pattern: &TablePattern, schema: &SourceSchema) -> Finding {
    let Excluded { name, problem, fix, .. } = relation;
    let subject = match pattern.matches(&name.schema, &name.name) || schema.default_schema.is_some() {
        true => name.to_string(),
        false => format!("{name}, a partition or child of {pattern},"),
    };
    missing_table(pattern, format!("{subject} {problem}, so its rows cannot be synced"), fix.clone())
}

fn blind_denial(table: &Table, pattern: &TablePattern) -> Finding {
    let (problem, fix) = match table.is_absent {
        true => (
            format!("a denial reads {}, which does not exist", table.name),
            "check its spelling, or create it",
        ),
        false => (
            format!("a denial cannot see the rows of {} that its row filter leaves out", table.name),
            "publish the table with no filter, and put that condition in the query",
        ),
    };
    Finding {
        severity: Severity::Error,
        place: Some(pattern.place.clone()),
        problem,
        fix: fix.into(),
        is_missing_table: false,
    }
}

/// Only a warning, since a migration may be about to add the table.
fn missing_table(pattern: &TablePattern, problem: String, fix: String) -> Finding {
    Finding {
        severity: Severity::Warning,
        place: Some(pattern.place.clone()),
        problem,
        fix,
        is_missing_table: true,
    }
}
