//! Finds the tables and columns that a sync config names, and that the source does not have or does not stream.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_postgres_api::{Exclusion, Publication, Severity, Table, TableName, Unpublished, Unstreamed};
use bucketsync_rules::{MissingColumn, Plan, Remedy, Star, TablePattern};
use itertools::Itertools;

use crate::api::finding::Finding;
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
    /// A column that filters, groups, identifies or masks.
    Column,
    /// A column of this table that is only passed through.
    Output(TableName),
    /// Nothing has this name.
    Table(TableName),
    /// A relation whose changes are not all streamed, and each table above it that has no other rows which are.
    Unpublished(Vec<TableName>),
}

pub fn unresolved(plan: &Plan, publication: &Publication) -> Vec<Unresolved> {
    let readers = ReaderIndex::new(plan);
    let columns = publication.tables.iter().flat_map(|table| missing_columns(plan, &readers, table));
    let mut found = columns.collect_vec();
    for table in publication.tables.iter().filter(|it| it.filtered_by.is_some()) {
        let denials = readers.of(table.names()).into_iter().filter(|&it| plan.definitions()[it].denies());
        found.extend(denials.map(|definition| Unresolved {
            definition,
            subject: Subject::Unpublished(Vec::new()),
            finding: filtered_denial(table, &plan.definitions()[definition].tables[0]),
        }));
    }

    let streamed: BTreeSet<_> = publication.tables.iter().flat_map(Table::names).collect();
    let by_name: BTreeMap<_, _> = publication.tables.iter().map(|table| (&table.name, table)).collect();
    let mut existing: BTreeSet<_> = streamed.iter().copied().chain(&publication.partitioned).collect();
    for relation in &publication.unpublished {
        existing.insert(&relation.name);
        let names = || std::iter::once(&relation.name).chain(&relation.ancestors);
        let whole = match &relation.exclusion {
            Exclusion::PartOf(whole) => by_name.get(whole),
            _ => None,
        };
        let is_served = |pattern: &TablePattern| {
            whole.iter().flat_map(|it| it.names()).any(|name| pattern.matches(&name.schema, &name.name))
        };
        for definition in readers.of(names()) {
            let patterns = plan.definitions()[definition].tables.iter().filter(|it| !is_served(it));
            let mut patterns = patterns.filter(|it| names().any(|name| it.matches(&name.schema, &name.name)));
            // A wildcard stands for tables.
            if let Some(pattern) =
                patterns.find(|it| !it.is_wildcard() || relation.exclusion != Exclusion::View)
            {
                let subject =
                    Subject::Unpublished(names().filter(|it| !streamed.contains(it)).cloned().collect());
                found.push(Unresolved {
                    definition,
                    subject,
                    finding: unpublished(relation, pattern, publication),
                });
            }
        }
    }
    for (definition, patterns) in plan.definitions().iter().map(|it| &it.tables).enumerate() {
        for pattern in patterns.iter().filter(|pattern| !pattern.is_wildcard()) {
            let name = TableName { schema: pattern.schema.clone(), name: pattern.table.clone() };
            if !existing.contains(&name) {
                let fix = "correct the name, or create the table and publish it";
                let finding = missing_table(pattern, format!("{name} does not exist"), fix.into());
                found.push(Unresolved { definition, subject: Subject::Table(name), finding });
            }
        }
    }
    found
}

fn missing_columns(plan: &Plan, readers: &ReaderIndex, table: &Table) -> Vec<Unresolved> {
    let mut found = Vec::new();
    let views = views(table, |_| Star::Never);
    for definition in readers.of(table.names()) {
        let bound = plan.bind_views(&views, &[], &[], [definition]);
        found.extend(bound.missing_columns().iter().map(|column| {
            let decides = column.remedy == Remedy::None;
            let subject = if decides { Subject::Column } else { Subject::Output(table.name.clone()) };
            Unresolved { definition, subject, finding: missing_column(table, column) }
        }));
    }
    found
}

fn missing_column(table: &Table, column: &MissingColumn) -> Finding {
    let unstreamed = table.unstreamed.iter().find(|(name, _)| *name == column.name);
    let (problem, fix) = match unstreamed.map(|(_, why)| why) {
        Some(Unstreamed::Generated) => {
            ("is generated, so it is not streamed", "publish it, or compute it in the query")
        }
        Some(Unstreamed::NotInColumnList) => {
            ("is not in the publication's column list", "add it to that list")
        }
        None => (
            "does not exist",
            "give the table that column, or deploy a sync config with the right name. To deploy ahead of the \
             migration that adds it, use `bucketsync deploy --before-migration`",
        ),
    };
    Finding {
        severity: Severity::Error,
        place: Some(column.place.clone()),
        problem: format!("column {} of {} {problem}", column.name, table.name),
        fix: fix.into(),
        is_missing_table: false,
    }
}

fn unpublished(relation: &Unpublished, pattern: &TablePattern, publication: &Publication) -> Finding {
    let (name, publication) = (relation.name.quoted(), &publication.name);
    let (problem, fix) = match &relation.exclusion {
        Exclusion::NotInPublication => (
            format!("is not in publication {publication}"),
            format!("ALTER PUBLICATION {publication} ADD TABLE {name}"),
        ),
        Exclusion::Unlogged => {
            ("is unlogged".into(), format!("ALTER TABLE {name} SET LOGGED, and publish it"))
        }
        Exclusion::Foreign => ("is a foreign table".into(), "keep the rows in an ordinary table".into()),
        Exclusion::View => ("is a view".into(), "query the tables that it reads".into()),
        Exclusion::Misfiltered => (
            Exclusion::MISFILTERED.into(),
            format!("upgrade Postgres to its latest minor release, or run VACUUM FULL {name}"),
        ),
        Exclusion::PartOf(whole) => {
            (format!("is published only as a part of {whole}"), format!("query {whole}"))
        }
    };
    let subject = match pattern.matches(&relation.name.schema, &relation.name.name) {
        true => relation.name.to_string(),
        false => format!("{}, a partition or child of {pattern},", relation.name),
    };
    missing_table(pattern, format!("{subject} {problem}, so its rows cannot be synced"), fix)
}

fn filtered_denial(table: &Table, pattern: &TablePattern) -> Finding {
    Finding {
        severity: Severity::Error,
        place: Some(pattern.place.clone()),
        problem: format!("a denial cannot see the rows of {} that its row filter leaves out", table.name),
        fix: "publish the table with no filter, and put that condition in the query".into(),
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
