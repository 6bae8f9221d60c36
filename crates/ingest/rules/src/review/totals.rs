//! Refuses totals of which a tablet would lose a row, because two groups can have one id.

use indexmap::IndexMap;

use super::types::{Sql, Typing};
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function};
use crate::groups::id::Width;
use crate::groups::without_hex;
use crate::leaves::Document;
use crate::parse::branch::Branch;
use crate::parse::grouping::Grouped;
use crate::parse::queries::{Queries, Split};
use crate::parse::query::{ItemKind, Query, Scalar, Table, Term};
use crate::planner::output::Output;
use crate::typing::Database;

const FIX: &str = "make the id of just what the rows are grouped by, as in `channel AS id` or `channel || '.' || day AS id`";

pub fn check(split: &Split, typing: &Typing, report: &mut Report) {
    let Some((Grouped { grouping, span }, id)) = totals_of(&split.query) else { return };
    let follows_collations = report.fit.follows_collations && typing.database() == Some(Database::MySql);
    let mut refuse = |message: &str, fix: &str| report.error(Problem::new(span.clone(), message, fix));
    let parts = grouping.parts_of_id(id);
    let is_spelt = |value: &Scalar| {
        let is_a_digit = |part: &Scalar| {
            matches!(part, Expr::Call(Function::CastInteger, of) if of[0] == *value)
                && matches!(typing.of(value).of.sql, Sql::Boolean | Sql::Unknown)
        };
        parts.iter().any(|it| it.grouped.map(without_hex) == Some(value) || is_a_digit(it.value))
    };
    let tied = Vec::from_iter(ties(split));
    // Then a tablet has one group of that value, if every side of an OR agrees on it, and no collation joins several.
    let is_tied = |value: &Scalar| {
        let is_in_all = |tie| split.branches.iter().all(|it| ties_in(&split.query, it).any(|it| it == tie));
        tied.iter().any(|tie| tie.0 == value && is_in_all(*tie))
            && (!follows_collations || typing.of(value).of.text.is_exact())
    };
    if grouping.by.iter().map(without_hex).any(|it| !is_spelt(it) && !is_tied(it)) {
        return refuse("two groups can have one id, since it is computed from what they are grouped by", FIX);
    }
    let mut is_open = false;
    for part in parts.iter().filter(|it| !it.is_constant()) {
        is_open &= part.separator.bytes().all(|it| it.is_ascii_digit());
        if Width::of(typing.of(part.measured()).of.sql) != Width::Fixed
            && typing.of(part.measured()).of.sql != Sql::Unknown
            && std::mem::replace(&mut is_open, true)
        {
            return refuse("two groups can have one id, since nothing in it separates their values", FIX);
        }
    }
    let is_of_subscription =
        |value: &Scalar| value.any_leaf(|it| *it == Term::Document(Document::Subscription));
    if tied.iter().any(|(row, requested)| is_of_subscription(requested) && !is_spelt(without_hex(row))) {
        let message =
            "two subscriptions would get rows with one id, and a tablet would keep only one of them";
        refuse(message, "add what is compared with the subscription's parameter to GROUP BY and to the id");
    }
}

/// The writer keeps the later query's totals on top by finding the other's row by its id. So that id must name only one.
pub fn check_rivals(queries: &Queries, report: &mut Report) {
    let all = queries
        .entries
        .iter()
        .flatten()
        .filter_map(|split| Some((split, counted_table(&split.query)?, totals_of(&split.query)?)));
    let all = Vec::from_iter(all.map(|(split, table, (grouped, id))| {
        let name =
            (table.pattern.name(), table.alias.as_ref(), id.map_leaves(&mut |it| Expr::Leaf(field_of(it))));
        (name, &grouped.span, ties(split).any(|(row, _)| !id.any_part(&|it| it == row)))
    }));
    for (nth, (name, span, _)) in all.iter().enumerate().filter(|(_, it)| it.2) {
        if let Some((_, other)) = all.iter().enumerate().find(|(at, it)| *at != nth && it.0 == *name) {
            let line = report.place(other.1).line;
            let message = format!(
                "the query in line {line} gives totals with the same ids, and a tablet could show either"
            );
            let fix = "add what is compared with the request to GROUP BY and to the id, or give one of the two another alias";
            report.error(Problem::new((*span).clone(), message, fix));
        }
    }
}

/// The writer keeps totals in order only against other totals of the same table.
pub fn check_other_rows(queries: &Queries, report: &mut Report) {
    let mut by_client_table = IndexMap::<_, Vec<_>>::new();
    for Split { query, .. } in queries.entries.iter().flatten().filter(|it| it.query.is_synced) {
        let Some(table) = Output::of(query, report).ok().and_then(|it| query.sources.table(it.table)) else {
            continue;
        };
        let counted = totals_of(query).map(|_| table.pattern.name());
        by_client_table
            .entry(table.alias.as_ref().unwrap_or(&table.pattern.table))
            .or_default()
            .push((query, counted));
    }
    for all in by_client_table.into_values() {
        let Some(&(first, counted)) = all.iter().find(|it| it.1.is_some()) else { continue };
        let Some((other, _)) = all.iter().find(|it| it.1 != counted) else { continue };
        let message = format!(
            "the query in line {} puts other rows in the table of these totals, and where two have one id, a tablet could show either",
            report.place(&other.span).line
        );
        let fix = "give the totals a table of their own, with `FROM table AS other_name`";
        let problem = Problem::new(first.span.clone(), message, fix);
        if report.has_source_matches() { report.error(problem) } else { report.warn(problem) }
    }
}

/// The grouping of a query that has totals, and its id.
fn totals_of(query: &Query) -> Option<(&Grouped, &Scalar)> {
    let id = query.items.iter().find_map(|item| match &item.kind {
        ItemKind::Value { name, value, .. } if name == "id" => Some(value),
        _ => None,
    });
    query.grouping.as_ref().filter(|it| it.grouping.has_totals()).zip(id)
}

fn counted_table(query: &Query) -> Option<&Table> {
    query.sources.table(query.condition.first_required(&|id| query.sources.table(id).is_some())?)
}

/// Each value of the counted rows that equals one value of the request, with that value.
fn ties(Split { query, branches }: &Split) -> impl Iterator<Item = (&Scalar, &Scalar)> {
    branches.iter().flat_map(move |it| ties_in(query, it))
}

fn ties_in<'q>(query: &'q Query, branch: &'q Branch) -> impl Iterator<Item = (&'q Scalar, &'q Scalar)> {
    let counted = query.condition.first_required(&|id| query.sources.table(id).is_some());
    let sides = branch.tests.iter().filter_map(|test| match &test.value {
        Expr::Call(Function::Equal, sides) => Some([(&sides[0], &sides[1]), (&sides[1], &sides[0])]),
        _ => None,
    });
    sides.flatten().filter(move |(row, other)| {
        counted.is_some()
            && query.sources.sole_table(&query.sources.owners(row)) == counted
            && other.as_literal().is_none()
            && !other.any_leaf(|it| it.source().is_some())
    })
}

/// The same in any query.
fn field_of(term: &Term) -> Option<crate::leaves::Field> {
    if let Term::Field(_, field) = term { Some(field.clone()) } else { None }
}
