//! Refuses to compare values of two kinds of database, unless all kinds write them alike.
//!
//! The table of types says what one database makes of two of its own values. But Postgres and MySQL sync one moment, or one decimal, in
//! different forms, so a grant on it would miss, and a denial would fail to deny.

use std::collections::{BTreeSet, HashSet};

use super::types::{Sql, Type, Typed, Typing};
use crate::diagnostic::report::{Problem, Report, Span};
use crate::expr::Function;
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::queries::Split;
use crate::parse::query::{Query, Term};
use crate::typing::Origin;

pub const SHARDS_DIFFER: &str =
    "this matches rows across shards, and the shards give these columns different types";

pub fn check(Split { query, branches }: &Split, typing: &Typing, report: &mut Report) {
    if !typing.has_several_sources() {
        return;
    }
    branches.iter().for_each(|branch| check_shards(query, branch, typing, report));
    let inner = branches.iter().flat_map(|it| it.inner(&query.sources)).map(|it| (it.branch, it.is_negated));
    let all = branches.iter().map(|it| (it, false)).chain(inner);
    for (test, denies) in all.flat_map(|(branch, denies)| branch.tests.iter().map(move |it| (it, denies))) {
        // A table's kind is told from its columns, which could mislead within one source.
        let mut tags = HashSet::new();
        test.value.visit_leaves(&mut |term| {
            let table = term.source().and_then(|id| query.sources.table(query.sources.owner_of(id)));
            tags.insert(table.map(|it| &it.pattern.tag.name));
        });
        if tags.len() > 1 {
            visit(&typing.of(&test.value), denies, &test.span, report);
        }
    }
}

/// Two shards may each be right by themselves, and give a key two types. Then no review of one table at a time finds that their rows
/// never match.
fn check_shards(query: &Query, branch: &Branch, typing: &Typing, report: &mut Report) {
    let inner = branch.inner(&query.sources);
    let tests = || inner.iter().map(|it| it.branch).chain([branch]).flat_map(|it| &it.tests);
    let tag = |id| query.sources.table(id).map(|it| &it.pattern.tag.name);
    let mut in_one_shard = HashSet::new();
    for test in tests() {
        test.value.visit_leaves(&mut |term| {
            if let Term::Field(id, Field::Shard) = term {
                in_one_shard.insert(tag(*id));
            }
        });
    }
    for test in tests() {
        let mut mixed = BTreeSet::new();
        test.value.visit_leaves(&mut |term| {
            if let Term::Field(id, Field::Column(name)) = term
                && typing.has_several_sorts(*id, name)
            {
                mixed.insert(*id);
            }
        });
        let tags = HashSet::<_>::from_iter(mixed.iter().map(|id| tag(*id)));
        if mixed.len() > 1 && !(tags.len() == 1 && tags.is_subset(&in_one_shard)) {
            report.error(Problem::new(
                test.span.clone(),
                SHARDS_DIFFER,
                "give each column one type in every shard",
            ));
        }
    }
}

/// Returns the type of each column and field that it reads.
fn visit<'t>(typed: &Typed<'_, 't>, denies: bool, span: &Span, report: &mut Report) -> Vec<Type<'t>> {
    if typed.arguments.is_empty() {
        let is_stored = typed.of.column.is_some() || typed.of.sql == Sql::Untyped(Origin::Field);
        return Vec::from_iter(is_stored.then_some(typed.of));
    }
    let read = Vec::from_iter(typed.arguments.iter().map(|it| visit(it, denies, span, report)));
    let stored = || typed.arguments.iter().zip(&read).filter(|(_, read)| !read.is_empty());
    let mut all = read.concat();
    all.sort_by_key(|it| it.database);
    all.dedup_by_key(|it| it.database);
    if all.len() < 2 || stored().nth(1).is_none() {
        return all;
    }
    // MongoDB's true is not 1, and a field may have either.
    let meets_a_field = typed.function().is_some_and(Function::compares)
        && stored()
            .any(|(it, _)| matches!(it.of.sql, Sql::Untyped(Origin::Field) | Sql::Json(Origin::Field)));
    let is_a_flag = |value: &Typed| {
        value.of.sql == Sql::Boolean
            || (denies || report.has_source_matches()) && value.choices().into_iter().any(is_bool_of_mysql)
    };
    if meets_a_field && stored().any(|(it, _)| is_a_flag(it)) {
        let message =
            "this compares a boolean with a value from another kind of database, which writes it otherwise";
        report.error(Problem::new(span.clone(), message, "put both sides in `CAST(… AS integer)`"));
    } else if let Some((odd, _)) = stored().find(|(it, _)| !is_written_alike(it.of)) {
        let message = format!(
            "this compares {} with a value from another kind of database, which writes it otherwise",
            odd.of.sql.noun()
        );
        report.error(Problem::new(
            span.clone(),
            message,
            "tie the two tables by integers, text, UUIDs or dates",
        ));
    }
    all
}

/// MySQL describes a `bool` as this integer.
fn is_bool_of_mysql(value: &Typed) -> bool {
    value.function().is_none() && value.of.column.is_some_and(|it| it.type_name.starts_with("tinyint(1)"))
}

fn is_written_alike(of: Type) -> bool {
    match of.sql {
        Sql::Array(_) | Sql::Set => is_written_alike(of.element()),
        Sql::Integer => !of.is_bits,
        Sql::Boolean | Sql::Text | Sql::Uuid | Sql::Enum(_) | Sql::Date => true,
        // These are judged by what they meet.
        Sql::Untyped(_) | Sql::Json(_) | Sql::Unknown => true,
        _ => false,
    }
}
