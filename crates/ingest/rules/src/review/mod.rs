//! Looks over compiled queries for what is valid but misleading: comparisons that the columns' types defeat, rows with
//! no id, and forms that give other rows on PowerSync Service.
//!
//! It runs once with no tables, when a config is compiled, and again whenever the source's tables are at hand. Nothing
//! is said of a column that is not known.

mod across;
pub mod clocks;
mod columns;
mod differences;
pub mod documents;
pub mod faults;
mod flaws;
mod grouping;
mod missing_claims;
pub mod nulls;
pub mod parameters;
mod rivals;
pub mod sources;
mod spellings;
pub mod synced;
mod tenants;
mod ties;
mod totals;
mod types;
mod wildcards;
mod written;

use std::collections::{BTreeMap, HashSet};

use bucketsync_model::Fit;

use self::flaws::Judge;
use self::types::{SourceTable, Type, Typed, Typing};
use super::dialect::Dialect;
use crate::diagnostic::Diagnostic;
use crate::diagnostic::report::Report;
use crate::expr::{Function, Polarity};
use crate::parse::branch::Inner;
use crate::parse::lower::Language;
use crate::parse::queries::{Queries, Split};
use crate::parse::query::{ItemKind, Query, Source};
use crate::typing::Purpose;

impl Queries {
    /// A stored config must compile even so. What is wrong with it is among its [faults](crate::Plan::faults).
    pub(crate) fn review_offline(&self, report: &mut Report) {
        let is_excused = report.is_stored && !report.has_errors();
        self.review_into(&[], report);
        self.warn_of_nulls(&[], report);
        if is_excused {
            report.take_errors();
        }
    }

    pub fn review(&self, tables: &[SourceTable], fit: &Fit) -> Vec<Diagnostic> {
        let mut report = Report::new(&self.config);
        report.fit.clone_from(fit);
        self.review_into(tables, &mut report);
        report.finish()
    }

    fn review_into(&self, tables: &[SourceTable], report: &mut Report) {
        let tables = Vec::from_iter(tables);
        for entry in self.all() {
            // A config in the original dialect is already deployed, and must still compile.
            let queries = entry.iter().filter(|split| split.query.dialect != Dialect::Original);
            report.is_beyond_powersync = std::ptr::eq(entry, &self.of_tenants);
            review_queries(queries, &tables, report);
        }
        report.is_beyond_powersync = false;
        rivals::check(self, &tables, report);
        totals::check_rivals(self, report);
        totals::check_other_rows(self, report);
    }
}

/// Reviews queries of one stream or bucket definition, with parameter queries first.
fn review_queries<'q>(
    queries: impl Iterator<Item = &'q Split>,
    tables: &[&SourceTable],
    report: &mut Report,
) {
    let (mut parameters, mut givers) = (BTreeMap::new(), Vec::new());
    for split in queries {
        let gives_parameters = split.query.language == Language::Parameters;
        wildcards::check(split, if gives_parameters { &[] } else { &givers }, report);
        givers.extend(gives_parameters.then_some(split));
        differences::check_entry_names(&split.query, tables, report);
        for tables in one_match_at_a_time(split, tables) {
            review_query(split, &Typing::new(&split.query, &tables, &parameters), report);
        }
        let selected = review_query(split, &Typing::new(&split.query, tables, &parameters), report);
        if split.query.language == Language::Parameters {
            for (name, found) in selected {
                let merged = parameters.get(name).map_or(found, |earlier: &Type| earlier.or(found));
                parameters.insert(name, merged);
            }
        }
    }
}

/// Where a wildcard's tables, or a table's shards, give a column several types, it has none that could be found wrong. So this gives
/// the query's tables once for each kind of table that such a name matches, without its other matches.
fn one_match_at_a_time<'t>(split: &Split, tables: &[&'t SourceTable]) -> Vec<Vec<&'t SourceTable>> {
    let mut choices = Vec::new();
    let has_shards = tables.iter().any(|it| it.tag.is_some());
    for wildcard in faults::patterns(split).filter(|it| has_shards || it.is_wildcard()) {
        let is_read = |table: &&SourceTable| faults::patterns(split).any(|it| it.reads(table));
        let (mut matches, others): (Vec<_>, Vec<_>) =
            tables.iter().copied().filter(is_read).partition(|it| wildcard.reads(it));
        let mut kinds = HashSet::new();
        matches.retain(|&table| {
            kinds.insert(Vec::from_iter(
                table.columns.iter().map(|it| (&it.name, &it.type_name, &it.class, it.modifier)),
            ))
        });
        if matches.len() > 1 {
            choices.extend(matches.into_iter().map(|table| [&others[..], &[table]].concat()));
        }
    }
    choices
}

/// What an expression's value is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It matters only whether the value is true.
    Condition,
    /// An operand of a comparison.
    Compared,
    /// JSON to look into.
    Searched,
    /// Synced, or passed to some other function.
    Value,
}

/// Returns the types of the query's columns.
fn review_query<'q, 't>(
    split: &'q Split,
    typing: &Typing<'t, '_>,
    report: &mut Report,
) -> Vec<(&'q str, Type<'t>)> {
    let Split { query, branches } = split;
    query.refusals.iter().for_each(|problem| report.error(problem.clone()));
    // One side of an OR is a branch of its own here, which the other's failure does not reach.
    let has_branches = branches.len() > 1;
    let mut review = |typed: &Typed, role, purpose, is_optional, span| {
        let polarity = if purpose == Purpose::Condition { Polarity::True } else { Polarity::Either };
        Judge { query, report }.check(typed, purpose, polarity, span);
        if role != Role::Value {
            differences::check_claims(
                typed.expr,
                (role == Role::Condition).then_some(polarity),
                span,
                report,
            );
        }
        differences::check_expression(typed, role, is_optional, query, span, report);
    };
    for test in branches.iter().flat_map(|branch| &branch.tests) {
        review(&typing.of(&test.value), Role::Condition, Purpose::Condition, has_branches, &test.span);
    }
    for source in &query.sources.0 {
        if let Source::Each { array, span, .. } = source {
            review(&typing.of(array), Role::Searched, Purpose::Value, has_branches, span);
        }
    }
    let mut selected = Vec::new();
    // From the last, to know which columns a later one replaces.
    let (mut later_names, mut precedes_a_star) = (HashSet::new(), false);
    for item in query.items.iter().rev() {
        precedes_a_star |= matches!(item.kind, ItemKind::AllOf(_)) && query.dialect.is_edition_3();
        if let ItemKind::Value { name, value, .. } = &item.kind {
            let typed = typing.of(value);
            let (role, purpose) = match query.is_synced {
                false => (Role::Compared, Purpose::Value),
                true => (Role::Value, if name == "id" { Purpose::Id } else { Purpose::Selected }),
            };
            review(&typed, role, purpose, !later_names.insert(name) || precedes_a_star, &item.span);
            selected.push((name.as_str(), typed.of.selected()));
        }
    }
    for inner in branches.iter().flat_map(|branch| branch.inner(&query.sources)) {
        review_inner(query, &inner, typing, report);
    }
    Judge { query, report }.check_betweens(typing);
    written::check(split, typing, report);
    across::check(split, typing, report);
    if query.is_synced {
        columns::check(query, typing, report);
    }
    grouping::check(query, typing, report);
    totals::check(split, typing, report);
    differences::check_query(query, typing, report);
    for branch in branches {
        let typing = typing.within(branch);
        ties::check(query, branch, &typing, report);
        missing_claims::check(query, branch, &typing, report);
    }
    selected
}

/// PowerSync has no trees or denials, so it cannot differ in them.
fn review_inner(query: &Query, inner: &Inner, typing: &Typing, report: &mut Report) {
    let mut judge = Judge { query, report };
    for test in &inner.branch.tests {
        match inner.is_negated {
            true => judge.check_denying(&typing.of(&test.value), inner.branch, &test.span),
            false => judge.check(&typing.of(&test.value), Purpose::Condition, Polarity::True, &test.span),
        }
    }
    if inner.is_negated {
        judge.check_pardons(inner.branch, typing);
    }
    for (values, span) in inner.selected.iter() {
        values.iter().for_each(|it| judge.check(&typing.of(it), Purpose::Value, Polarity::Either, span));
    }
    if !inner.is_negated {
        missing_claims::check(query, inner.branch, typing, report);
    }
}

impl Role {
    /// `role` is that of `call` itself.
    fn of_argument(call: &Typed, nth: usize, role: Self) -> Self {
        use Function as F;
        let is_last = nth + 1 == call.arguments.len();
        match (call.function(), nth) {
            (Some(F::And | F::Or | F::Not | F::SqlAnd | F::SqlOr | F::SqlNot), _) => Self::Condition,
            (Some(F::Case), _) if nth.is_multiple_of(2) && !is_last => Self::Condition,
            (Some(F::Case | F::Coalesce), _) => role,
            (Some(F::InJson | F::IfNotFound), 1)
            | (
                Some(
                    F::Overlaps
                    | F::JsonArray
                    | F::JsonOfNumber
                    | F::LegacyJsonNulls
                    | F::JsonEntries
                    | F::JsonArrayLength,
                ),
                _,
            ) => Self::Searched,
            (Some(F::JsonField | F::JsonValue | F::LegacyJsonField | F::LegacyJsonValue), 0) => {
                Self::Searched
            }
            (Some(F::Equal | F::NotEqual | F::Is | F::InList | F::InJson), _) => Self::Compared,
            (Some(F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual), _) => Self::Compared,
            _ => Self::Value,
        }
    }
}
