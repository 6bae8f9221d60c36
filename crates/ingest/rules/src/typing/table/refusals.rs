//! Finds the words for a call that has no row in the table. Nothing here decides what is refused.

use bucketsync_model::Value;

use super::super::types::{Case, Cast, Origin, Sql};
use super::advice::*;
use super::entry::{Comparison, Flaw, Harm, Operand, Read};
use super::numbers::{has_lost_digits, is_long_constant};
use super::spelling::starts_with_a_date;
use super::text::as_text;
use crate::expr::Function as F;
use crate::source_types::ValueOptions;

/// For a call that needs these `reads`, or another operator, where only SQLite's are at hand.
pub fn on_a_node(operands: &[Operand], reads: &[Read]) -> Flaw {
    let converted = reads.iter().position(|it| *it != Read::AsIs);
    let blamed = converted.or_else(|| operands.iter().position(|it| it.of.sql != Sql::Integer));
    let of = &operands[blamed.unwrap_or(0)].of;
    let fix = match of.sql {
        Sql::Untyped(_) => "cast it first, as in `CAST(… AS text)` or `CAST(… AS double precision)`",
        Sql::Numeric(_) => "write `CAST(… AS numeric)` on both sides, or cast both to `double precision`",
        Sql::Date | Sql::Timestamp { .. } => {
            "give it its type, as in `COLUMN::date` or `COLUMN::timestamptz`, or use `unixepoch(COLUMN)`"
        }
        Sql::Padded(_) | Sql::Text => "write `rtrim(COLUMN)`, or put both sides in `hex(…)`",
        Sql::Blob => "write `hex(COLUMN)`",
        _ => "cast both sides to `double precision`, or compute it within one table",
    };
    let what = "which has the source's meaning here only beside values of its own row";
    Flaw::of(of, Harm::OtherValue, what, fix)
}

pub fn for_function(function: F, operands: &[Operand]) -> Flaw {
    let find = |test: &dyn Fn(&Operand) -> bool| operands.iter().find(|it| test(it)).map(|it| it.of);
    let is_mysql = operands.iter().any(|it| it.of.is_of_mysql());
    let is_numeric =
        |it: &Operand| it.of.sql.is_number() || matches!(it.of.sql, Sql::Numeric(_) | Sql::Untyped(_));
    let plain = |message, fix| Flaw::new(Harm::OtherValue, message, fix);
    let computes = function.gives_number() && !matches!(function, F::Length | F::Instr | F::JsonArrayLength);
    let (of, (what, fix)) = match function {
        _ if let Some(of) = find(&|it| it.of.sql == Sql::Mixed) => (of, MIXED),
        F::CastBoolean => {
            (operands[0].of, ("which the source does not cast to a boolean", "compare it with a value"))
        }
        F::CastUuid => (operands[0].of, ("which the source does not cast to a UUID", "compare its text")),
        F::Substring if matches!(operands[1].constant, Some(Value::Integer(..=0))) => {
            return plain(
                "the source counts this start otherwise",
                "count from 1; for the last two, write `substring(x, length(x) - 1)`",
            );
        }
        F::Lower | F::Upper if operands[0].of.sql == Sql::Other => (
            operands[0].of,
            (
                "and `lower` and `upper` change case, and do not give an end of a range",
                "write `COLUMN ->> 'lower'` or `COLUMN ->> 'upper'`; if the text is meant, write `CAST(COLUMN AS text)`",
            ),
        ),
        _ if computes && let Some(of) = find(&|it| it.of.sql.is_time()) => {
            let fix = "give one operand its type, as in `ends::date - starts <= 7`, `at + length::interval` or \
                       `ends - starts < interval '1 hour'`; or use `unixepoch(COLUMN)`";
            // Even a synced value would be nonsense.
            return Flaw::of(&of, Harm::Strays, "which this would not read as the source does", fix);
        }
        _ if computes && operands.iter().all(is_numeric) => {
            return match function {
                F::Divide if is_mysql => plain(
                    "MySQL rounds a quotient of integers or decimals to some digits after the point, and queries do not",
                    "write `CAST(a AS real) / b`; to drop the fraction, write `CAST(a - a % b AS real) / b`",
                ),
                _ if operands.iter().any(has_lost_digits) => plain(TOO_LARGE.0, TOO_LARGE.1),
                F::ShiftLeft if operands.iter().all(|it| it.of.sql == Sql::Integer) => plain(
                    "Postgres drops the bits that `<<` moves out of an integer",
                    "multiply by a power of 2",
                ),
                F::CastInteger => {
                    plain("MySQL rounds each of these choices by its own type", "cast each choice")
                }
                F::Remainder => plain("`%` drops the fraction of a real", "cast it to numeric"),
                _ => plain("an operator on bits takes only integers", "cast it to integer"),
            };
        }
        _ if computes && let Some(of) = find(&|it| matches!(it.of.sql, Sql::Quoted | Sql::Text)) => (
            of,
            (
                "where a number is needed",
                "write a number without quotes, or `CAST(COLUMN AS numeric)`; for infinity, write 9e999",
            ),
        ),
        F::Instr
            if let Some(of) = find(&|it| {
                it.of.is_of_mysql() && it.of.cast != Cast::Nothing && it.of.text.collation.is_none()
            }) =>
        {
            (of, (RECAST.0, "leave the cast out, or compute it in a column of the table"))
        }
        F::Instr | F::Replace | F::SplitPart
            if let Some(of) =
                find(&|it| it.of.text.case != Case::Exact || it.of.text.collation.is_some()) =>
        {
            let fix =
                if of.text.case == Case::Ignored { "use LIKE, or write `lower(COLUMN)`" } else { "use LIKE" };
            (of, ("whose collation may ignore case, but this function does not", fix))
        }
        _ => {
            let misfit =
                if computes { find(&|it| !is_numeric(it)) } else { find(&|it| as_text(&it.of).is_none()) };
            let of = misfit.unwrap_or(operands[0].of);
            let fix = match of.sql {
                Sql::Json(_) | Sql::Set | Sql::Array(_) if function == F::CastText => {
                    "to sync it, leave the cast out; to test it, use `->>` or IN"
                }
                Sql::Json(_) => "read one member, using `->>`",
                Sql::Set | Sql::Array(_) => "look for an element, using IN",
                Sql::Blob => "write `hex(COLUMN)`",
                _ => {
                    "compute it in a column of the table; if the text is meant, write `CAST(COLUMN AS text)`"
                }
            };
            (of, ("and this would work on its text, which the source does not", fix))
        }
    };
    Flaw::of(&of, Harm::OtherValue, what, fix)
}

pub fn for_comparison(how: Comparison, a: &Operand, b: &Operand, options: ValueOptions) -> Flaw {
    // The side whose type is the surprise gets the blame.
    let surprise = |it: &Operand| match it.of.sql {
        Sql::Mixed => 6,
        Sql::Json(_) => 5,
        Sql::Numeric(_) => 4,
        Sql::Untyped(Origin::Field | Origin::Member | Origin::Element) => 3,
        _ if it.of.column.is_some() => 1 + u8::from(it.of.text.sorts_by_language || it.of.sql.is_time()),
        _ => 0,
    };
    let (a, b) = if surprise(b) > surprise(a) { (b, a) } else { (a, b) };
    let plain = |(message, fix)| Flaw::new(Harm::Strays, message, fix);
    let is_text = matches!(b.of.sql, Sql::Quoted | Sql::Text | Sql::Untyped(_));
    let (what, fix) = match (a.of.sql, b.of.sql) {
        (Sql::Mixed, _) => MIXED,
        _ if a.of.is_quoted || b.of.is_quoted => QUOTED,
        _ if has_lost_digits(a) || has_lost_digits(b) => return plain(TOO_LARGE),
        (Sql::Json(_), _) if a.of.column.is_none() => return plain((ARROW, "write `->>`")),
        (Sql::Set, _) => (
            "which queries see as a JSON array",
            "write `'label' IN COLUMN`, or `json_array_length(COLUMN) > 0`",
        ),
        (Sql::Json(_), _) => ("which queries compare as text", "compare one member, using `->>` or IN"),
        (Sql::Text, _) if is_text && a.of.text.case == Case::Loose => LOOSE,
        (Sql::Text, _) if is_text && a.of.text.case == Case::Ignored && !how.is_order() => CASELESS,
        _ if !how.is_order() && is_text && (a.of.is_cast_in_mysql() || b.of.is_cast_in_mysql()) => (
            "which has the collation of MySQL's session",
            "compare the value itself, or put both sides in `hex(…)`",
        ),
        (Sql::Padded(_), _) if !how.is_order() && !b.of.sql.is_number() => PADDED,
        (_, Sql::Padded(_)) if !how.is_order() => return Flaw::of(&b.of, Harm::Strays, PADDED.0, PADDED.1),
        _ if how == Comparison::Pattern => {
            ("of which the source makes other text than queries do", "compare it with `=`, `<` or IN")
        }
        (Sql::Untyped(Origin::Field), Sql::Blob) => (
            "whose binaries have a subtype, which a blob of the query's own making lacks",
            "put both sides in `hex(…)`",
        ),
        (Sql::Untyped(Origin::Field), Sql::Quoted) => IS_NO_TEXT,
        (Sql::Untyped(Origin::Member), Sql::Untyped(Origin::Member)) if !how.is_order() => (
            "which the source compares with another as text, so 1 does not equal 1.0",
            if a.of.is_of_mysql() {
                "put both sides in `hex(…)`"
            } else {
                "put both in `CAST(… AS text)`"
            },
        ),
        (Sql::Untyped(Origin::Field | Origin::Member | Origin::Element), _) => (
            "whose type is not known, so the source may compare it otherwise",
            "cast both sides to one type, such as numeric or timestamptz; to sort text by bytes, put both sides in `hex(…)`",
        ),
        (Sql::Numeric(_), _) if how.is_order() => {
            ("which queries see as text, so it does not sort as a number", AS_NUMERIC)
        }
        (Sql::Numeric(_), _) if !b.of.sql.is_number() => SAME_DIGITS,
        (Sql::Numeric(_), _) => ("which queries see as text, so it equals no number", AS_NUMERIC),
        _ if a.of.sql.is_number() && b.of.sql.is_number() => {
            if is_long_constant(a) || is_long_constant(b) {
                return plain(TOO_LARGE);
            }
            return plain(("MySQL reads this constant as a year from 1970 to 2069", "write all four digits"));
        }
        (_, Sql::Untyped(_)) if a.of.sql.is_number() && b.choices.iter().any(|it| it.text().is_some()) => {
            return plain((
                "a number is compared with a choice that has text",
                "write a number without quotes",
            ));
        }
        (Sql::Time, Sql::Untyped(_)) if a.of.is_of_mysql() => (
            "which MySQL compares with a claim as a time, and queries as text",
            "write `CAST(COLUMN AS text)`",
        ),
        (Sql::Single, Sql::Untyped(_)) => {
            ("which has fewer digits than a request's number", "write `CAST(COLUMN AS double precision)`")
        }
        _ if a.of.sql.is_number() => (
            "which queries see as a number, and never convert to compare it with text",
            match a.of.sql {
                Sql::Boolean => "write true or false without quotes",
                _ if b.constant.is_some() => "write a number without quotes",
                _ => "write a number without quotes, or `CAST(COLUMN AS text)`",
            },
        ),
        (Sql::Blob, _) => {
            ("which queries never convert to compare it with another type", "write `hex(COLUMN)`")
        }
        _ if b.of.sql.is_number() || b.of.sql == Sql::Blob => (
            "which queries see as text, and never convert to compare it with another type",
            match a.of.sql.is_time() {
                true => "write `unixepoch(COLUMN)`",
                false => {
                    "put the other side in quotes or cast it to text; for a time, write `unixepoch(COLUMN)`"
                }
            },
        ),
        (Sql::Moment, _) | (_, Sql::Moment) => (
            "which is computed, and here compared as text",
            "compare it with `=`, and a date only with a date",
        ),
        (Sql::Date | Sql::Timestamp { .. }, Sql::Quoted)
            if b.text().is_some_and(|it| !starts_with_a_date(it, how)) =>
        {
            (
                "which queries compare as text, and this text is no date of the same form",
                "write it as '2024-03-06'",
            )
        }
        (Sql::Date | Sql::Timestamp { .. }, Sql::Untyped(_)) => (
            "which queries see as text, so it sorts above any claim that is a number",
            "write `unixepoch(COLUMN)`, and put the claim in `unixepoch(…)` too if it is text",
        ),
        _ if [a, b].iter().any(|it| it.of.is_cut_by_default(options)) => CUT,
        (sql, _) if sql.is_time() || sql == Sql::Time => (TIME_AS_TEXT, for_time(sql)),
        (Sql::Uuid, Sql::Quoted) => {
            ("so it never equals this text, or sorts beside it", "write the UUID in lower case, with hyphens")
        }
        (Sql::Array(_), Sql::Quoted) if !how.is_order() => (
            "which queries see as JSON, so it never equals this text",
            "write a JSON array such as '[]', or use IN",
        ),
        (Sql::Other, Sql::Quoted) if !how.is_order() => (
            "which queries compare as text, so it equals only the text that the source prints",
            "write `CAST(COLUMN AS text)`, and compare with the text that tablets get",
        ),
        (Sql::Other | Sql::Array(_), _) if !how.is_order() => SEVERAL_SPELLINGS,
        (Sql::Text | Sql::Padded(_), _) if how.is_order() && is_text => (
            "which its collation sorts, but queries sort it by its bytes",
            "list the values with IN; for a time, write `unixepoch(COLUMN)`; to sort by bytes, put both sides in `hex(…)`",
        ),
        _ if how.is_order() => {
            ("but queries sort it as text", "list the values with IN, or compare a number")
        }
        _ => ("and the other side has another type", "cast one side to the other's type, or both to text"),
    };
    Flaw::of(&a.of, Harm::Strays, what, fix)
}
