//! Checks a sync config against the tables that the source streams.

pub mod admission;

use bucketsync_model::Layout;
use bucketsync_rules::{Plan, SourceTable, TablePattern};
use bucketsync_source_api::{Severity, TableName};
use itertools::Itertools;

use crate::api::finding::Finding;
use crate::rows::rules::{ReaderIndex, wanted_by};
use crate::schema::SourceSchema;
use crate::schema::names::unresolved;
use crate::schema::source_tables::source_tables;
use crate::schema::{ids, masks};
use crate::source::SourceClient;

/// Checks the source, and the tables and columns that `plan` reads from it. Errors come first.
pub async fn validate(
    source: &dyn SourceClient,
    plan: Option<&Plan>,
) -> bucketsync_source_api::Result<Vec<Finding>> {
    Ok(validate_source(source, plan).await?.0)
}

/// As [`validate`], for [one source's part](Plan::of_source) of a plan. It also gives the source's tables, for [`check_across`].
pub async fn validate_source(
    source: &dyn SourceClient,
    plan: Option<&Plan>,
) -> bucketsync_source_api::Result<(Vec<Finding>, Option<SourceSchema>)> {
    let readers = plan.map(|plan| (plan.definitions(), ReaderIndex::new(plan)));
    let reader = |name: &TableName| {
        let (definitions, index) = readers.as_ref()?;
        let alias = source.alias_of(name);
        let mut names = std::iter::once(name).chain(&alias);
        let first = &definitions[*index.of(names.clone()).first()?];
        names.find_map(|name| first.tables.iter().find(|pattern| pattern.matches(&name.schema, &name.name)))
    };
    let (found, schema) = source.check(&wanted_by(plan.iter().flat_map(|it| it.definitions())), plan).await?;
    let place = |bucketsync_source_api::Finding { severity, table, problem, fix }| {
        let place = table.as_ref().and_then(reader).map(|pattern| pattern.place.clone());
        Finding { severity, place, problem, fix, is_missing_table: false }
    };
    let mut findings = found.into_iter().map(place).collect_vec();
    if let Some((plan, schema)) = plan.zip(schema.as_ref()) {
        // The source has said more precisely why a table that exists is not published.
        let errors = findings.iter().filter(|it| it.severity == Severity::Error);
        let explained = errors.map(|it| it.place.clone()).collect_vec();
        findings.extend(check_plan(plan, schema).into_iter().filter(|it| !explained.contains(&it.place)));
    }
    findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
    Ok((findings, schema))
}

/// What only the tables of several sources together show, such as a uuid in one that is compared with a number in another. `plan` is
/// whole, and `schemas` are those of the sources of `layout`, as far as they are known.
pub fn check_across(plan: &Plan, layout: &Layout, schemas: &[Option<&SourceSchema>]) -> Vec<Finding> {
    if layout.is_single() {
        return Vec::new();
    }
    let (mut all, mut of_one) = (Vec::<SourceTable>::new(), Vec::new());
    // Most shards are alike, and one of each kind is enough.
    let mut kinds = Vec::new();
    for (source, schema) in plan.layout_within(layout).sources.into_iter().zip(schemas) {
        let tables = schema.map_or(Vec::new(), |it| source_tables(it.tables()));
        let tagged = source.tags.iter().cartesian_product(&tables);
        let own = tagged.map(|(tag, it)| SourceTable { tag: Some(tag.clone()), ..it.clone() }).collect_vec();
        if !kinds.contains(&own) {
            of_one.extend(plan.review(&own));
            all.extend(own.iter().filter(|it| !kinds.iter().any(|kind: &Vec<_>| kind.contains(it))).cloned());
            kinds.push(own);
        }
    }
    plan.review(&all).into_iter().filter(|it| !of_one.contains(it)).map(Finding::from).collect()
}

pub fn check_plan(plan: &Plan, schema: &SourceSchema) -> Vec<Finding> {
    let names = unresolved(plan, schema).into_iter().map(|it| it.finding).unique_by(ToString::to_string);
    let tables = source_tables(schema.tables());
    let of_case = plan.case_faults(&tables, schema.has_ascii_case).into_iter().map(|it| it.error).dedup();
    let review =
        plan.review(&tables).into_iter().chain(of_case).map(Finding::from).chain(ids::findings(plan, schema));
    let warnings = [bypassed_row_security(plan, schema), masks::warnings(plan, schema)];
    let accepted = plan.accepted_warnings();
    let is_accepted = |it: &Finding| {
        it.severity == Severity::Warning
            && !it.is_missing_table
            && it.place.as_ref().is_some_and(|place| accepted.covers(place.line, &it.problem))
    };
    names.chain(review).chain(warnings.into_iter().flatten()).filter(|it| !is_accepted(it)).collect()
}

/// Policies do not apply to what is synced. A table that has them, and that everyone is sent whole, is probably a leak.
fn bypassed_row_security(plan: &Plan, schema: &SourceSchema) -> Vec<Finding> {
    let exposed = plan.unrestricted_tables().into_iter().cartesian_product(&schema.row_secured);
    let exposed = exposed.filter(|(pattern, name)| pattern.matches(&name.schema, &name.name));
    let warn = |(pattern, name): (&TablePattern, _)| Finding {
        severity: Severity::Warning,
        place: Some(pattern.place.clone()),
        problem: format!("every user can get all of {name}, whose row-level security does not apply to sync"),
        fix: "repeat its policies as conditions of the query, unless all of its rows are public".into(),
        is_missing_table: false,
    };
    exposed.map(warn).unique_by(ToString::to_string).collect()
}
