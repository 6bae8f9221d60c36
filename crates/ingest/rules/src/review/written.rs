//! Refuses the forms that compile to the same function as another, though the source tells the two apart.
//!
//! Fingerprints do not tell them apart, so none can be given another meaning. Each error names a form that does agree.

use std::cell::LazyCell;

use bucketsync_model::Value;
use itertools::Itertools;
use sqlparser::ast;

use super::nulls::expressions;
use super::types::{Sql, Typed, Typing};
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function as F, Mark, Polarity, in_simple_case};
use crate::parse::queries::Split;
use crate::parse::query::{Form, Term, Test};
use crate::source_types::TypeModifier;
use crate::typing::{Database, Origin, Place};

/// What is wrong, and what to write instead.
type Refusal = (&'static str, &'static str);

const ZERO_DATE: Refusal = (
    "in a column that is NOT NULL, MySQL takes the zero date for NULL only in some places",
    "write `= '0000-00-00'`",
);

pub fn check(Split { query, branches }: &Split, typing: &Typing, report: &mut Report) {
    // What a constant means is not known before the source is.
    let Some(database) = typing.database() else { return };
    let has_ascii_case = (0..query.sources.0.len())
        .flat_map(|source| typing.tables(source))
        .any(|table| table.columns.iter().any(|it| it.modifier == TypeModifier::AsciiCase));
    let cuts_a_quotient = LazyCell::new(|| {
        query.notes.iter().any(|it| matches!(it.0, Form::CutQuotient))
            || expressions(query, branches).iter().any(|it| divides_whole_constants(&typing.of(it.0)))
    });
    for (form, Test { value, span }) in &query.notes {
        if let (Form::Backslash, Database::MySql, Some(Value::Text(text))) =
            (form, database, value.as_literal())
            && let Some(meant) = unescaped_by_mysql(text).filter(|it| it != text)
        {
            let message =
                "MySQL takes a backslash in this constant for an escape, and Postgres's syntax does not";
            let fix = format!("write `{}`", ast::Value::EscapedStringLiteral(meant));
            report.error(Problem::new(span.clone(), message, fix));
        }
        let refusal = match (form, database) {
            (Form::Length, Database::MySql) => length(&typing.of(value)),
            (Form::Concat, Database::MySql | Database::MongoDb) => Some((
                "the source's `concat` gives NULL for a NULL, and that of queries does not",
                "write `a || b`, which does",
            )),
            (Form::Concat, Database::Postgres)
                if value.is_real_constant() || value.mark() == Mark::Boolean =>
            {
                Some((
                    "Postgres's `concat` writes this constant otherwise than queries do",
                    "put it in quotes",
                ))
            }
            (Form::Concat, Database::Postgres) if matches!(typing.of(value).of.sql, Sql::Padded(_)) => {
                Some(("Postgres's `concat` keeps the padding of a `char`", "write `rtrim(…)`"))
            }
            (Form::Concat, Database::Postgres) if typing.of(value).of.sql == Sql::Blob => Some((
                "Postgres's `concat` writes a `bytea` in a form that depends on the session",
                "write `hex(…)`",
            )),
            (Form::Concat, Database::Postgres)
                if matches!(typing.of(value).of.sql, Sql::Other | Sql::Interval) =>
            {
                Some((
                    "Postgres's `concat` writes this type otherwise than tablets get it",
                    "write `CAST(… AS text)` for the text that tablets get",
                ))
            }
            (Form::ComputedPathAfterArrow, _) if !report.has_source_matches() => None,
            (Form::PathAfterArrow | Form::ComputedPathAfterArrow, _)
                if is_json_of_postgres(&typing.of(value).arguments[0]) =>
            {
                Some((
                    "Postgres takes this for a key, and PowerSync Service for a path",
                    "write `json_extract(doc, '$.a.b')`, or one key after each arrow, as in `doc -> 'a' ->> 'b'`",
                ))
            }
            (Form::OrderAfterEquality, Database::MySql) => Some((
                "MySQL works these comparisons out from the left, and queries from the right",
                "add parentheses, as in `done = (n > 1)`",
            )),
            (Form::BitsOfTwoRanks, Database::MySql) => Some((
                "MySQL works out a shift before `&`, and that before `|`, and queries go from the left",
                "add parentheses, as in `flags & (1 << 3)`",
            )),
            (Form::Ilike, Database::Postgres) => ilike(&typing.of(value), report.fit.has_simple_case),
            (Form::LetterAsEscape, _) => Some((
                "queries ignore the case of this escape, and the source does not",
                "escape with a sign, as in `ESCAPE '!'`",
            )),
            (Form::AnyOfList, Database::Postgres) if rounds_its_list(&typing.of(value)) => Some((
                "queries round these constants to a `real`, and Postgres does so only after `IN`",
                "write `IN (…)`",
            )),
            (Form::SpecialCase, _) if has_ascii_case || report.fit.has_simple_case => Some((
                "the source changes the case of `İ`, `ß` or a final `Σ` otherwise than queries do in a constant",
                "write the constant in the case that is meant",
            )),
            (Form::CastToReal, Database::Postgres) | (Form::CastToFloat, Database::MySql) => {
                cast_to_32_bits(&typing.of(value))
            }
            (Form::SumOfDates, Database::MySql) => sum_of_dates(&typing.of(value)),
            (Form::InexactConstant, Database::Postgres | Database::MySql) => Some((
                "the source works this constant out in another type, and gets another number than queries do",
                "write its value",
            )),
            (Form::MixedConstants, Database::Postgres | Database::MySql) => Some((
                "the source converts constant text that it compares with a number, and queries do not",
                "write both as numbers, or both in quotes",
            )),
            (Form::CutQuotient, Database::MySql | Database::MongoDb) => Some((
                "the source keeps the fraction of this quotient, and queries do not",
                "write its value",
            )),
            (Form::WholeNumeric, Database::Postgres) if *cuts_a_quotient => Some((
                "queries take this constant for an integer, and so would drop the fraction of a quotient",
                "write it with a point, as in `4.0` for `4::numeric`",
            )),
            (Form::CaseOfConstant, Database::Postgres) if has_ascii_case => Some((
                "under the collation C, Postgres changes the case of no letter beyond ASCII",
                "write the constant in the case that is meant",
            )),
            (Form::ListForRequest, Database::MySql)
                if report.fit.follows_collations && mixes_collations(&typing.of(value)) =>
            {
                Some((
                    "MySQL compares this whole list under one of its collations, and queries each item under its own",
                    "write each `=` by itself, joined by OR",
                ))
            }
            (Form::ListForRequest, Database::Postgres | Database::MySql) => list(&typing.of(value)),
            (Form::SimpleCase, Database::MySql) => simple_case(&typing.of(value)),
            (Form::TruthTest, Database::MySql) if has_a_zero_null(&typing.of(value)) => Some(ZERO_DATE),
            _ => None,
        };
        if let Some((message, fix)) = refusal {
            report.error(Problem::new(span.clone(), message, fix));
        }
    }
    if database == Database::MongoDb && report.has_source_matches() {
        for (_, span, _) in
            expressions(query, branches).into_iter().filter(|it| computes_with_an_element(&typing.of(it.0)))
        {
            let message = "MongoDB computes exactly with a `Decimal128`, and queries cannot tell one from a double in an array";
            let fix = "put what is read from the element in `CAST(… AS numeric)`, or for a double in `CAST(… AS real)`";
            report.error(Problem::new(span.clone(), message, fix));
        }
    }
    let inner = branches.iter().flat_map(|it| it.inner(&query.sources));
    let inner = inner.flat_map(|it| &it.branch.tests).map(|it| (it, true));
    for (test, is_inner) in inner.chain(branches.iter().flat_map(|it| &it.tests).map(|it| (it, false))) {
        let typed = typing.of(&test.value);
        if if is_inner {
            has_a_zero_null(&typed)
        } else {
            tests_a_zero_date(&typed, Polarity::True, branches.len() > 1)
        } {
            report.error(Problem::new(test.span.clone(), ZERO_DATE.0, ZERO_DATE.1));
        }
        if database == Database::MySql && reads_a_constant_as_json(&typed) {
            let message = "MySQL takes a constant beside what `->` gives for a string, and queries for JSON";
            report.error(Problem::new(test.span.clone(), message, "write `->>`"));
        }
    }
}

/// Whether some arithmetic reads a document's element, or a member of one, with no cast.
fn computes_with_an_element(value: &Typed) -> bool {
    let is_uncast = |it: &Typed| {
        it.of.sql == Sql::Untyped(Origin::Field) && it.expr.any_leaf(|it| matches!(it, Term::Element(_)))
    };
    matches!(value.function(), Some(F::Add | F::Subtract | F::Multiply | F::Divide))
        && value.arguments.iter().any(is_uncast)
        || value.arguments.iter().any(computes_with_an_element)
}

fn is_json_of_postgres(json: &Typed) -> bool {
    json.of.sql == Sql::Json(Origin::Member) && json.of.database == Database::Postgres
}

/// What MySQL reads between quotes. `None` if a backslash escapes the closing one, so that the query is not MySQL's.
fn unescaped_by_mysql(text: &str) -> Option<String> {
    let (mut meant, mut rest) = (String::new(), text.chars());
    while let Some(character) = rest.next() {
        if character != '\\' {
            meant.push(character);
            continue;
        }
        match rest.next()? {
            kept @ ('%' | '_') => meant.extend(['\\', kept]),
            '0' => meant.push('\0'),
            'b' => meant.push('\u{8}'),
            'n' => meant.push('\n'),
            'r' => meant.push('\r'),
            't' => meant.push('\t'),
            'Z' => meant.push('\u{1a}'),
            other => meant.push(other),
        }
    }
    Some(meant)
}

/// Whether some part may divide as integers do, and has a whole constant in either operand.
fn divides_whole_constants(value: &Typed) -> bool {
    value.function() == Some(F::Divide)
        && matches!(value.of.sql, Sql::Integer | Sql::Number)
        && value.expr.any_part(&|it| matches!(it.as_literal(), Some(Value::Integer(_))))
        || value.arguments.iter().any(divides_whole_constants)
}

/// Whether a request's JSON is compared with a constant. No column tells the table of operators whose meaning that has.
fn reads_a_constant_as_json(test: &Typed) -> bool {
    let has = |is_wanted: fn(&Typed) -> bool| test.arguments.iter().any(is_wanted);
    matches!(test.function(), Some(F::Equal | F::NotEqual | F::Is | F::InList))
        && has(|it| it.of.is_requested && matches!(it.function(), Some(F::JsonField | F::LegacyJsonField)))
        && has(|it| it.constant_text().is_some())
        || has(reads_a_constant_as_json)
}

/// Whether some `IS NULL` that grants rows is of such a column, and `is_nested` in more than an `AND`.
fn tests_a_zero_date(test: &Typed, polarity: Polarity, is_nested: bool) -> bool {
    let Expr::Call(function, operands) = test.expr else { return false };
    if *function == F::Is && operands[1] == Expr::NULL && test.arguments[0].of.is_zero_null {
        return is_nested && polarity == Polarity::True;
    }
    let is_nested = is_nested || !matches!(function, F::And | F::SqlAnd);
    let mut each = test.arguments.iter().enumerate();
    each.any(|(nth, it)| tests_a_zero_date(it, polarity.of_argument(*function, operands, nth), is_nested))
}

fn has_a_zero_null(test: &Typed) -> bool {
    [Polarity::True, Polarity::False].into_iter().any(|polarity| tests_a_zero_date(test, polarity, true))
}

fn list(test: &Typed) -> Option<Refusal> {
    let mut items = test.arguments.iter().skip(1);
    let is_word = |it: &Typed| it.constant_text().is_some_and(|it| it.chars().any(char::is_alphabetic));
    let is_collated = items.clone().any(is_word)
        && items.clone().any(|it| it.of.text.inexact_collation().is_some() || it.of.is_cast_in_mysql());
    let is_respelt = |it: &Typed| {
        it.constant_text().is_some_and(|it| uuid::Uuid::try_parse(it).is_ok_and(|id| id.to_string() != it))
    };
    let is_padded = |it: &Typed| it.of.database == Database::MySql && matches!(it.of.sql, Sql::Untyped(_));
    let is_converted = items.clone().any(is_respelt) && items.clone().any(|it| it.of.sql == Sql::Uuid)
        || items.clone().any(is_padded) && items.clone().any(|it| it.constant_text().is_some());
    let is_mixed =
        items.clone().any(|it| it.constant_text().is_some()) && items.any(|it| it.of.sql.is_number());
    (is_collated || is_converted || is_mixed).then_some((
        "the source gives the constants in this list the type and the collation of its column, and queries do not",
        "write each `=` by itself, joined by OR",
    ))
}

fn mixes_collations(list: &Typed) -> bool {
    let of_rows = list.arguments.iter().filter(|it| matches!(it.of.place, Place::Row(_)));
    let texts = of_rows
        .filter(|it| it.of.text.collation.is_some() || matches!(it.of.sql, Sql::Text | Sql::Untyped(_)));
    !texts.map(|it| it.of.text.collation).all_equal()
}

fn rounds_its_list(test: &Typed) -> bool {
    let constants = || test.arguments.iter().filter(|it| it.expr.as_literal().is_some());
    test.arguments.first().is_some_and(|it| it.of.sql == Sql::Single)
        && constants().count() > 1
        && constants().any(|it| cast_to_32_bits(it).is_some())
}

fn simple_case(equality: &Typed) -> Option<Refusal> {
    let chooses = |it: &Typed| matches!(it.function(), Some(F::Case | F::Coalesce | F::Nullif));
    if equality.arguments.iter().any(|it| it.of.sql.is_time() && chooses(it)) {
        return Some((
            "MySQL can make text of a choice among times, and `CASE … WHEN` compares it as that",
            "write `CASE WHEN a = b`",
        ));
    }
    equality.arguments.iter().any(|it| it.of.is_quoted).then_some((
        "MySQL's `CASE … WHEN` compares the text of what `json_extract` gives, with a string's quotes",
        "write `->>`",
    ))
}

fn length(operand: &Typed) -> Option<Refusal> {
    let is_text = matches!(operand.of.sql, Sql::Quoted | Sql::Text | Sql::Enum(_) | Sql::Untyped(_));
    let is_ascii = matches!(operand.function(), Some(F::Hex | F::Base64))
        || operand.constant_text().is_some_and(str::is_ascii);
    (is_text && !is_ascii)
        .then_some(("MySQL's `length` counts bytes, and queries count characters", "write `char_length`"))
}

/// `sides` is a `LIKE` of the two operands as they were written.
fn ilike(sides: &Typed, has_simple_case: bool) -> Option<Refusal> {
    let [text, pattern] = &sides.arguments[..] else { return None };
    if matches!(text.of.sql, Sql::Padded(_)) {
        return Some((
            "`ILIKE` counts the spaces that pad a `char(n)`, and queries do not",
            "put it in `rtrim(…)`",
        ));
    }
    // The compiler has put a constant in lower case by the rules of Unicode.
    let is_special =
        |it: &Typed| it.constant_text().is_some_and(|it| it.to_lowercase() != in_simple_case(F::Lower, it));
    if has_simple_case && [text, pattern].into_iter().any(is_special) {
        return Some((
            "the source puts `İ` and a final `Σ` in lower case otherwise than queries do in a constant",
            "write `i` and `σ` for those",
        ));
    }
    let is_changed =
        |it: &Typed| it.constant_text().is_some_and(|it| it.to_lowercase() != it.to_ascii_lowercase());
    ([text, pattern].into_iter().any(is_changed) && has_ascii_case(sides)).then_some((
        "under the collation C, `ILIKE` ignores the case of no letter beyond ASCII",
        "write `lower(…) LIKE`, and the pattern with the letters of ASCII in lower case",
    ))
}

fn has_ascii_case(value: &Typed) -> bool {
    value.of.column.is_some_and(|it| it.modifier == TypeModifier::AsciiCase)
        || value.arguments.iter().any(has_ascii_case)
}

fn cast_to_32_bits(operand: &Typed) -> Option<Refusal> {
    let fits = |number: f64| f64::from(number as f32) == number;
    let is_kept = match operand.expr {
        Expr::Literal(literal) => literal.0 == Value::Null || fits(crate::expr::as_real(&literal.0)),
        _ => matches!(operand.of.sql, Sql::Unknown | Sql::Boolean | Sql::Single),
    };
    (!is_kept).then_some((
        "this cast keeps about 7 digits in the source, and 15 in queries",
        "cast to `double precision`",
    ))
}

fn sum_of_dates(sum: &Typed) -> Option<Refusal> {
    let has_digits = |it: &Typed| it.of.sql.is_time() && it.of.database == Database::MySql;
    let is_shift = sum.arguments.iter().any(|it| it.of.sql == Sql::Interval || it.expr.reads_clock());
    (sum.arguments.iter().any(has_digits) && !is_shift).then_some((
        "MySQL computes with the digits of a date, as with the number 20240306, and queries count days",
        "to count days, write `due + interval '2 days'` or `ends::date - starts <= 7`",
    ))
}
