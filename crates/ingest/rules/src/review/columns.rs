//! Refuses a `SELECT` list that would send a column which it seems to mask, or give its rows no id.

use indexmap::IndexMap;

use super::super::dialect::Dialect;
use super::types::{BLOB, ColumnType, NULL, SourceTable, Type, Typing};
use crate::diagnostic::report::{Problem, Report, Span};
use crate::expr::{Expr, Function};
use crate::groups::check_digits;
use crate::leaves::Field;
use crate::parse::query::{ItemKind, Query, Scalar, SourceId, Term};
use crate::source_types::SourceColumn;
use crate::typing::Database;

const LOSES_ROWS: &str = "so a tablet would keep only one of the rows";

/// Checks the `SELECT` list of a query whose rows are synced.
pub fn check(query: &Query, typing: &Typing, report: &mut Report) {
    let star = query.items.iter().enumerate().rev().find_map(|(nth, item)| match item.kind {
        ItemKind::AllOf(source) => Some((nth, source, &item.span)),
        ItemKind::Value { .. } => None,
    });
    // Of two with one name, only the later counts.
    let mut named = IndexMap::new();
    for (nth, item) in query.items.iter().enumerate() {
        if let ItemKind::Value { name, value, .. } = &item.kind {
            named.insert(name.as_str(), (nth, value, &item.span));
        }
    }
    if let Some(star) = star {
        check_masks(query, &named, star, typing, report);
    }
    let is_masked = |source, column: &String| {
        let own = Expr::Leaf(Term::Field(source, Field::Column(column.clone())));
        named.get(column.as_str()).is_some_and(|&(_, value, _)| *value != own)
    };
    let id = named.get("id").map(|&(_, value, span)| (value, span));
    let star = star.map(|(_, source, span)| (source, span));

    let fix = "select a unique value `AS id`, such as `a || '.' || b AS id` for a key of two columns";
    let refusal =
        |span: &Span, cause: String| Problem::new(span.clone(), format!("{cause}, {LOSES_ROWS}"), fix);
    let source = match (id, star) {
        (Some((Expr::Leaf(Term::Field(source, Field::Column(name))), span)), _) => {
            Some((*source, name.as_str(), span))
        }
        (Some((value, span)), _) if typing.of(value).of.sort() == Some(BLOB) => {
            return report.error(refusal(span, "the id is a blob, which is not synced".into()));
        }
        (Some((value, span)), _) => {
            if let Some(name) = cut_time_in(value, query, typing) {
                report.error(loses_digits(span, name));
            }
            None
        }
        (None, Some((source, span))) => Some((source, "id", span)),
        // Compiling has warned of this. It waits for a table, since a config with no tables is not being deployed.
        (None, None) if (0..query.sources.0.len()).any(|source| typing.tables(source).next().is_some()) => {
            return report.error(refusal(&query.span, "the query selects no `id`".into()));
        }
        (None, None) => None,
    };
    let Some((source, name, span)) = source else { return };
    for table in typing.tables(source) {
        let is_cut = |column: &SourceColumn| is_cut(table, column, query);
        match table.column(name) {
            // `*` then makes an id of the key.
            None if id.is_none() && !table.key.is_empty() => {
                for column in table.key.iter().filter_map(|it| table.column(it)) {
                    if is_masked(source, &column.name) {
                        let cause = format!("there is no `id`, and `{}` of the key is masked", column.name);
                        report.error(refusal(span, cause));
                    } else if is_cut(column) {
                        report.error(loses_digits(span, &column.name));
                    }
                }
            }
            None => {
                report.error(refusal(span, format!("{}.{} has no column `{name}`", table.schema, table.name)))
            }
            Some(column) if column.class == ColumnType::Blob => {
                report.error(refusal(span, format!("`{name}` is a blob, which is not synced without `hex`")))
            }
            Some(column) if is_cut(column) => report.error(loses_digits(span, name)),
            Some(_) => {}
        }
    }
}

fn is_cut(table: &SourceTable, column: &SourceColumn, query: &Query) -> bool {
    let database = Database::of(table.columns.iter().map(|it| (&it.class, it.modifier)));
    check_digits(&Type::of_column(column, database), query.options).is_err()
}

/// A time that loses digits in a computed id, unless the id has all of the table's key besides.
fn cut_time_in<'t>(id: &Scalar, query: &Query, typing: &Typing<'t, '_>) -> Option<&'t str> {
    let mut named = Vec::new();
    id.visit_leaves(&mut |term| {
        if let Term::Field(source, Field::Column(name)) = term {
            named.push((*source, name.clone()));
        }
    });
    typing.tables(named.first()?.0).find_map(|table| {
        let columns = named.iter().filter_map(|(_, name)| table.column(name));
        let (cut, whole): (Vec<_>, Vec<_>) = columns.partition(|it| is_cut(table, it, query));
        let has_key =
            !table.key.is_empty() && table.key.iter().all(|name| whole.iter().any(|it| it.name == *name));
        cut.first().filter(|_| !has_key).map(|it| it.name.as_str())
    })
}

fn loses_digits(span: &Span, column: &str) -> Problem {
    let message =
        format!("`{column}` loses digits without `timestamp_max_precision: microseconds`, {LOSES_ROWS}");
    Problem::new(span.clone(), message, "set `timestamp_max_precision: microseconds` under `config`")
}

/// Each column, and the last `*`, comes after its place in the list.
fn check_masks(
    query: &Query,
    named: &IndexMap<&str, (usize, &Scalar, &Span)>,
    (star, source, star_span): (usize, SourceId, &Span),
    typing: &Typing,
    report: &mut Report,
) {
    let is_classic = query.dialect == Dialect::Classic;
    let columns = typing.tables(source).flat_map(|table| &table.columns).map(|column| &column.name);
    for column in columns.filter(|name| !(is_classic && name.starts_with('_'))) {
        let own = Term::Field(source, Field::Column(column.clone()));
        // A column's text hides nothing of it.
        let is_own = |value: &Scalar| {
            let value = if let Expr::Call(Function::CastText, cast) = value { &cast[0] } else { value };
            matches!(value, Expr::Leaf(term) if *term == own)
        };
        let Some(&(nth, value, _)) = named.get(column.as_str()) else {
            let mut alike =
                named.iter().filter(|(name, _)| **name != "id" && name.eq_ignore_ascii_case(column));
            if let Some((name, (.., span))) = alike.find(|(_, (_, value, _))| !is_own(value)) {
                let message =
                    format!("this is named `{name}`, so `*` still sends the column `{column}` as it is");
                let fix =
                    format!("to replace that column, write `AS \"{column}\"`; otherwise choose another name");
                report.error(Problem::new((*span).clone(), message, fix));
            }
            continue;
        };
        // Before edition 3, `*` replaces only a NULL.
        let may_yield = || column != "id" && typing.assuming_not_null(own.clone()).of(value).of.may_be(NULL);
        if nth < star && !is_own(value) && (!is_classic || may_yield()) {
            let when = if is_classic { ", wherever it is NULL" } else { "" };
            let message =
                format!("this `*` replaces `{column}` with the table's own column of that name{when}");
            report.error(Problem::new(star_span.clone(), message, "put the `*` first"));
        }
    }
}
