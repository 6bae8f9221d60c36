//! Refuses what can never mean what it says for a column's type, and warns of what only might not.

use bucketsync_model::Value;

use super::super::dialect::Dialect;
use super::super::query::{ItemKind, Query, Term};
use super::super::report::{Problem, Report, Span};
use super::Role;
use super::types::{BLOB, ColumnType, NUMBER, SourceColumn, TEXT, Type, Typed, Typing};
use crate::expr::{Expr, Function, json};
use crate::selection::Field;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Comparison {
    Equality,
    Ordering,
    Pattern,
}

#[derive(Clone, Copy)]
struct Operand<'a> {
    of: Type<'a>,
    constant: Option<&'a str>,
}

impl<'a> From<&'a Typed<'_, 'a>> for Operand<'a> {
    fn from(typed: &'a Typed) -> Self {
        Self { of: typed.of, constant: typed.constant_text() }
    }
}

/// What is wrong, to follow a column's name and type, and the fix.
enum Verdict {
    Never(&'static str, &'static str),
    Might(&'static str, &'static str),
}

pub fn check_expression(typed: &Typed, role: Role, span: &Span, report: &mut Report) {
    use Function as F;
    if let (Role::Condition, Some(column), Some(TEXT)) = (role, typed.of.column, typed.of.sort()) {
        // A flag that says 'true' or 'yes' counts as false, so `NOT flag` would pass every row.
        let verdict = if typed.of.is(&ColumnType::Numeric) { Verdict::Might } else { Verdict::Never };
        let what = "and text is true only if it starts with a number other than 0";
        record(column, verdict(what, "compare it with a value"), span, report);
    }
    let Some(function) = typed.function() else { return };
    let mut compare = |how, a, b| check_comparison(how, a, b, span, report);
    match (function, &typed.arguments[..]) {
        (F::Equal | F::NotEqual | F::Is | F::InList | F::Nullif, [a, others @ ..]) => {
            let others = others.iter().filter(|other| other.expr.as_literal() != Some(&Value::Null));
            others.for_each(|other| compare(Comparison::Equality, a.into(), other.into()));
        }
        (F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual, [a, b]) => {
            compare(Comparison::Ordering, a.into(), b.into());
        }
        (F::Like, [a, b, ..]) => compare(Comparison::Pattern, a.into(), b.into()),
        (F::InJson, [a, array]) => compare(Comparison::Equality, a.into(), element_of(array)),
        (F::Overlaps, [a, b]) => compare(Comparison::Equality, element_of(a), element_of(b)),
        _ => {}
    }
    for (nth, argument) in typed.arguments.iter().enumerate() {
        check_expression(argument, Role::of_argument(typed, nth, role), span, report);
    }
}

fn element_of<'a>(array: &Typed<'_, 'a>) -> Operand<'a> {
    Operand { of: array.of.element(), constant: None }
}

fn check_comparison(how: Comparison, a: Operand, b: Operand, span: &Span, report: &mut Report) {
    let mut sides = [(a, b), (b, a)];
    // Blame the side whose type is the surprise.
    sides.sort_by_key(|(side, _)| !side.of.is(&ColumnType::Numeric));
    let found = sides.iter().find_map(|(side, other)| Some((side.of.column?, judge(how, side.of, *other)?)));
    match (found, a.of.sort().zip(b.of.sort())) {
        (Some((column, verdict)), _) => record(column, verdict, span, report),
        (None, Some((a, b))) if a != b && how != Comparison::Pattern => {
            let message = "this compares values of two types, which are never equal and sort by type alone";
            report.warn(Problem::new(
                span.clone(),
                message,
                "cast one side to the other's type; `->` gives text, and `->>` a value",
            ));
        }
        _ => {}
    }
}

fn record(column: &SourceColumn, verdict: Verdict, span: &Span, report: &mut Report) {
    let (Verdict::Never(what, fix) | Verdict::Might(what, fix)) = verdict;
    let SourceColumn { name, type_name, .. } = column;
    let problem = Problem::new(
        span.clone(),
        format!("`{name}` has the type {type_name}, {what}"),
        fix.replace("COLUMN", name),
    );
    if matches!(verdict, Verdict::Never(..)) { report.error(problem) } else { report.warn(problem) }
}

fn judge(how: Comparison, column: Type, other: Operand) -> Option<Verdict> {
    use ColumnType as C;
    use Comparison::*;
    use Verdict::*;
    const AS_REAL: &str = "write `CAST(COLUMN AS real)`";
    let (class, sorts) = (column.class?, (column.sort(), other.of.sort()));
    Some(match (class, how, other.constant) {
        (C::CaselessText, ..) => Might(
            "but queries compare it case-sensitively",
            "write `lower(COLUMN)`, and put the other side in lower case too",
        ),
        (C::PaddedText(length), _, Some(text)) if text.chars().count() == *length => return None,
        (C::PaddedText(_), ..) if other.of.class != Some(class) && sorts.1 != Some(NUMBER) => {
            Might("and queries compare the spaces that pad it too", "write `rtrim(COLUMN)`")
        }
        (_, Pattern, _) => return None,
        (C::Numeric, Ordering, _) => {
            Never("which queries see as text, so it does not sort as a number", AS_REAL)
        }
        (C::Numeric, ..) if sorts.1 == Some(NUMBER) => {
            Never("which queries see as text, so it equals no number", AS_REAL)
        }
        (C::Numeric, ..)
            if other.of.column.map(|it| &it.type_name) != column.column.map(|it| &it.type_name) =>
        {
            Might("which queries see as text, so it equals only text with the same digits", AS_REAL)
        }
        _ if sorts.0 == Some(NUMBER) && other.of.is_subject => {
            Might("so it never equals a token's subject that is text", "write `CAST(COLUMN AS text)`")
        }
        _ if sorts.0 == Some(NUMBER) && matches!(sorts.1, Some(TEXT | BLOB)) => Never(
            "which queries see as a number, and never convert to compare it with text",
            "write a number, true or false without quotes, or `CAST(COLUMN AS text)`",
        ),
        _ if sorts.0 == Some(TEXT) && matches!(sorts.1, Some(NUMBER | BLOB)) => Never(
            "which queries see as text, and never convert to compare it with another type",
            "put the other side in quotes or cast it to text; for a time, write `unixepoch(COLUMN)`",
        ),
        _ if sorts.0 == Some(BLOB) && matches!(sorts.1, Some(NUMBER | TEXT)) => {
            Never("which queries never convert to compare it with another type", "write `hex(COLUMN)`")
        }
        (C::Uuid, Equality, Some(text)) if !is_canonical_uuid(text) => {
            Never("so it never equals this text", "write the UUID in lower case, with hyphens")
        }
        (C::Date | C::Timestamp, _, Some(text)) if !starts_with_a_date(text, how) => Never(
            "which queries compare as text, and this text is no date of the same form",
            "write it as '2024-03-06'",
        ),
        (C::Timestamp, _, Some(text)) if how == Equality || text.len() > "2024-03-06".len() => Might(
            "which queries compare as text, so the zone, the separator and the digits must be as in synced rows",
            "put both sides in `unixepoch(…)`",
        ),
        (C::Array(_), Equality, Some(text)) if !text.starts_with('[') => Never(
            "which queries see as JSON, so it never equals this text",
            "write a JSON array such as '[]', or use IN",
        ),
        (C::Json, Equality, Some(text)) if !json::is_valid(text) => {
            Never("so it never equals text that is not JSON", "compare one member, using `->>`")
        }
        (C::Json, Equality, Some(text)) if text.contains([',', ':']) => Might(
            "which queries compare as text, spaces and order included",
            "compare its members, using `->>`",
        ),
        (C::Other | C::Json | C::Array(_), Ordering, _) => {
            Might("but queries sort it as text", "list the values with IN, or compare a number")
        }
        _ => return None,
    })
}

fn is_canonical_uuid(text: &str) -> bool {
    uuid::Uuid::try_parse(text).is_ok_and(|uuid| uuid.hyphenated().to_string() == text)
}

/// A year or a month is enough to sort by.
fn starts_with_a_date(text: &str, how: Comparison) -> bool {
    let fits =
        |(found, wanted): (u8, u8)| if wanted == b'0' { found.is_ascii_digit() } else { found == wanted };
    let is_whole = text.len() >= 10 || how == Comparison::Ordering && [0, 4, 7].contains(&text.len());
    is_whole && text.bytes().zip("0000-00-00".bytes()).all(fits)
}

/// Checks the `SELECT` list of a query whose rows are synced.
pub fn check_columns(query: &Query, typing: &Typing, report: &mut Report) {
    let star = query.items.iter().find_map(|item| match item.kind {
        ItemKind::AllOf(source) => Some((source, &item.span)),
        ItemKind::Value { .. } => None,
    });
    let mut id = None;
    for item in &query.items {
        let ItemKind::Value { name, value, .. } = &item.kind else { continue };
        id = id.filter(|_| name != "id").or((name == "id").then_some((value, &item.span)));
        let is_the_column =
            matches!(value, Expr::Leaf(Term::Field(_, Field::Column(column))) if column == name);
        if let Some((source, star)) = star.filter(|(_, star)| item.span.end <= star.start && !is_the_column)
            && typing.tables(source).iter().any(|table| table.column(name).is_some())
            && (query.dialect != Dialect::Classic || *value == Expr::NULL)
        {
            let message = format!("this `*` replaces `{name}` with the table's own column of that name");
            report.warn(Problem::new(star.clone(), message, "put the `*` first"));
        }
    }

    let fix = "select a unique value `AS id`, such as `a || '.' || b AS id` for a key of two columns";
    let mut refuse = |span: &Span, cause: String| {
        report.error(Problem::new(
            span.clone(),
            format!("{cause}, so a tablet would keep only one of the rows"),
            fix,
        ));
    };
    let source = match (id, star) {
        (Some((Expr::Leaf(Term::Field(source, Field::Column(name))), span)), _) => {
            Some((*source, name.as_str(), span))
        }
        (Some((value, span)), _) if typing.of(value).of.sort() == Some(BLOB) => {
            return refuse(span, "the id is a blob, which is not synced".into());
        }
        (Some(_), _) => None,
        (None, Some((source, span))) => Some((source, "id", span)),
        // Compiling has warned of this. It waits for a table, since a config with no tables is not being deployed.
        (None, None) if (0..query.sources.0.len()).any(|source| !typing.tables(source).is_empty()) => {
            return refuse(&query.span, "the query selects no `id`".into());
        }
        (None, None) => None,
    };
    let Some((source, name, span)) = source else { return };
    for table in typing.tables(source) {
        match table.column(name).map(|column| &column.class) {
            None => refuse(span, format!("{}.{} has no column `{name}`", table.schema, table.name)),
            Some(ColumnType::Blob) => {
                refuse(span, format!("`{name}` is a blob, which is not synced without `hex`"))
            }
            Some(_) => {}
        }
    }
}
