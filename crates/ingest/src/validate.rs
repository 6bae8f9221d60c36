//! Checks a sync config against the tables that the source publishes.

use bucketsync_rules::Plan;
use bucketsync_source::{Finding, Publication, Severity, Source, Table, TableName};
use itertools::Itertools;

use crate::Options;
use crate::rules::reads;

/// Checks the source, and the tables and columns that `plan` reads from it. Errors come first.
pub async fn validate(options: &Options, plan: &Plan) -> bucketsync_source::Result<Vec<Finding>> {
    let source = Source::connect(&options.source).await?;
    let is_read = |name: &TableName| plan.definitions().iter().any(|it| reads(it, std::iter::once(name)));
    let mut findings = source.validate(&options.publication, &is_read).await?;
    if let Some(publication) = source.describe(&options.publication).await? {
        // The source has said more precisely why a table that exists is not published.
        let explained =
            findings.iter().filter(|it| it.severity == Severity::Error).map(|it| it.table.clone());
        let explained = explained.collect_vec();
        let more = check_plan(plan, &publication).into_iter();
        findings.extend(more.filter(|it| it.severity == Severity::Error || !explained.contains(&it.table)));
    }
    findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
    Ok(findings)
}

/// A table or column that is missing is only a warning, since a migration may be about to add it.
pub fn check_plan(plan: &Plan, publication: &Publication) -> Vec<Finding> {
    let patterns = plan.definitions().iter().flat_map(|definition| &definition.tables);
    let is_published = |schema: &str, table: &str| {
        publication.tables.iter().flat_map(names).any(|name| (&*name.schema, &*name.name) == (schema, table))
    };
    let unpublished = patterns
        .filter(|pattern| !pattern.is_wildcard() && !is_published(&pattern.schema, &pattern.table))
        .unique_by(|pattern| (&pattern.schema, &pattern.table))
        .map(|pattern| Finding {
            severity: Severity::Warning,
            table: Some(TableName { schema: pattern.schema.clone(), name: pattern.table.clone() }),
            problem: format!(
                "line {}: {pattern} does not exist or is not in publication {}, so it has no rows to sync",
                pattern.place.line, publication.name
            ),
            fix: "correct the name, or create the table and publish it".into(),
        });
    unpublished.chain(publication.tables.iter().flat_map(|table| check_columns(plan, table))).collect()
}

fn check_columns(plan: &Plan, table: &Table) -> Vec<Finding> {
    let columns = table.columns.iter().map(|column| &column.name).collect_vec();
    let bound = names(table).map(|name| plan.bind(&name.schema, &name.name, &columns)).collect_vec();
    let missing = bound.iter().flat_map(|bound| bound.missing_columns());
    let finding = |column: &bucketsync_rules::MissingColumn| {
        let (severity, problem, fix) = match table.unstreamed.iter().any(|(name, _)| *name == column.name) {
            true => (
                Severity::Error,
                "is generated or unpublished, so it is not streamed",
                "publish it, or compute it in the query",
            ),
            false => (
                Severity::Warning,
                "does not exist, and reads as NULL",
                "correct the name, or add the column",
            ),
        };
        let problem =
            format!("line {}: column {} of {} {problem}", column.place.line, column.name, table.name);
        Finding { severity, table: Some(table.name.clone()), problem, fix: fix.into() }
    };
    missing.map(finding).collect()
}

/// The names that queries may read a table under, nearest first.
pub fn names(table: &Table) -> impl Iterator<Item = &TableName> + Clone {
    std::iter::once(&table.name).chain(&table.partition_of)
}
