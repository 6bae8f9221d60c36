//! Lists the types on which each operator and function means what it does in the source, and refuses the rest.

use bucketsync_model::Value;

use super::super::query::{Form, Test};
use super::comparisons::{Flaw, Judge};
use super::types::{
    BLOB, ColumnType as C, INTEGER, NUMBER, Nuance, REAL, SourceColumn, TEXT, Typed, of_days,
};
use crate::expr::{Function as F, Kind, Stake, Time, as_real, is_an_ordinary_day};

impl Judge<'_, '_> {
    pub fn check_operands(&mut self, call: &Typed, stake: Stake) {
        let Some(function) = call.function() else { return };
        let counts_days = of_days(function, &call.arguments).is_some() && call.is_of_one_row();
        for of in call.arguments.iter().flat_map(Typed::choices).map(|it| it.of.tested()) {
            let Some(class) = of.class else { continue };
            let is_time = matches!(class, C::Date | C::Timestamp | C::LocalTimestamp);
            // What tablets get of other types is PowerSync's value.
            let takes = takes(function, class)
                && !(function == F::Length && *class == C::Json && of.nuance().is_unlike_its_text());
            if takes || stake == Stake::Neither && !is_time {
                continue;
            }
            let (what, fix) = match class {
                C::Date if counts_days && of.nuance() == Nuance::None => continue,
                _ if is_time => (
                    "which this would not read as the source does",
                    "give one operand its type, as in `ends::date - starts <= 7`, `at + length::interval` or \
                     `ends - starts < interval '1 hour'`; or use `unixepoch(COLUMN)`",
                ),
                C::CaselessText | C::LooseText | C::FoldedText => {
                    ("which ignores case, but this function does not", "write `lower(COLUMN)`")
                }
                _ => (
                    "and this would work on its text, which the source does not",
                    "compute it in a column of the table; if the text is meant, write `CAST(COLUMN AS text)`",
                ),
            };
            self.blame(of, (Flaw::Strays, what, fix), stake);
        }
        let tests_for_null = function == F::Is && call.arguments[1].expr.as_literal() == Some(&Value::Null);
        if let Some((message, fix)) = misread_numbers(function, call)
            .or_else(|| {
                call.arguments
                    .iter()
                    .filter(|_| !tests_for_null)
                    .find_map(|it| misread_choices(function, call, it))
            })
            .or_else(|| misread_as_text(function, call, self.notes))
            .or_else(|| misread_others(function, call, stake))
            .or_else(|| misread_path(function, call))
            .filter(|_| stake != Stake::Neither)
        {
            self.record(message.into(), fix.into(), Flaw::Strays, stake);
        }
        // A selected value may be a mask.
        if let (F::Case, Stake::Neither) = (function, stake)
            && let Some((message, fix)) =
                call.arguments.chunks_exact(2).find_map(|arm| misread_choices(function, call, &arm[0]))
        {
            self.record(message.into(), fix.into(), Flaw::Strays, Stake::Either);
        }
    }

    /// With a real or text for one bound, MySQL rounds what it compares with the other too.
    pub fn check_between(&mut self, between: &Typed) {
        let [above, below] = &between.arguments[..] else { return };
        let ([value, low], [_, high]) = (&above.arguments[..], &below.arguments[..]) else { return };
        let is_real = |it: &Typed| {
            it.expr.calls(F::CastReal)
                || it.of.sort() == Some(TEXT)
                || it
                    .find_column(&|it| {
                        it.class == C::Float && !matches!(it.nuance, Nuance::Scale(_))
                            || matches!(it.nuance, Nuance::Collated(_))
                    })
                    .is_some()
                    && it.of.may_be(REAL | TEXT)
        };
        let is_wide = |it: &Typed| {
            it.constant_integer().is_some_and(|it| it.unsigned_abs() >= 1 << f64::MANTISSA_DIGITS)
                || !is_real(it) && it.find_column(&SourceColumn::is_wide_in_mysql).is_some()
        };
        if is_wide(value)
            && (is_real(low) && is_wide(high) || is_wide(low) && is_real(high))
            && between.find_column(&SourceColumn::is_wide_in_mysql).is_some()
        {
            let message = "one bound is no exact number, so MySQL rounds all three values";
            self.record(
                message.into(),
                "write `>=` and `<=`, joined by AND".into(),
                Flaw::Strays,
                Stake::Either,
            );
        }
    }
}

/// Comparisons, and the functions of time, are judged elsewhere.
fn takes(function: F, class: &C) -> bool {
    let is_integer = matches!(class, C::Boolean | C::Integer | C::BigInteger);
    let is_number = is_integer || matches!(class, C::Float | C::Numeric);
    let ignores_case = matches!(class, C::CaselessText | C::LooseText | C::FoldedText);
    let is_text = ignores_case || matches!(class, C::Text | C::CollatedText | C::PaddedText(_));
    let is_structured = matches!(class, C::Json | C::Array(_));
    match function {
        F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder | F::Abs => is_number || is_text,
        F::CastInteger | F::CastReal | F::CastNumeric => is_number || is_text,
        F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight => is_integer || is_text,
        F::Concat => !is_structured && !matches!(class, C::Other | C::Blob),
        F::Upper | F::Lower | F::Length => *class != C::Other,
        F::Instr => !ignores_case,
        F::Replace => !matches!(class, C::CaselessText | C::LooseText),
        F::Overlaps => is_structured || is_text,
        _ => true,
    }
}

/// What is wrong, and the fix.
fn misread_numbers(function: F, call: &Typed) -> Option<(&'static str, &'static str)> {
    let sides = &call.arguments;
    let reads = |test: fn(&SourceColumn) -> bool| call.find_column(&test).is_some();
    let is_of_mysql = |it: &SourceColumn| matches!(it.nuance, Nuance::DividesExactly | Nuance::Bits);
    let is_exact = || {
        sides.iter().any(|it| it.function() == Some(F::CastNumeric))
            || reads(|it| it.class == C::Numeric || matches!(it.nuance, Nuance::Scale(_)))
                && sides.iter().all(|it| !matches!(it.function(), Some(F::CastReal | F::CastInteger)))
    };
    let has_fraction =
        sides.iter().flat_map(Typed::choices).any(|it| it.of.may_be(REAL) && !it.of.may_be(INTEGER));
    let is_huge = |it: &Typed| matches!(it.expr.as_literal(), Some(Value::Real(it)) if it.is_finite() && it.abs() >= i64::MAX as f64);
    match function {
        F::Divide
            if sides
                .iter()
                .all(|it| it.of.may_be(INTEGER) && !it.of.may_be(REAL) || it.of.nuance() == Nuance::Bits)
                && reads(is_of_mysql) =>
        {
            Some((
                "this divides integers and drops the fraction, which MySQL keeps",
                "write `a * 1.0 / b`; to drop the fraction, write `(a - a % b) * 1.0 / b`",
            ))
        }
        F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder
            if sides
                .iter()
                .filter_map(Typed::constant_text)
                .any(|it| it.trim().parse().is_ok_and(|it: f64| !it.is_finite())) =>
        {
            Some(("queries read this constant as 0", "for infinity, write 9e999"))
        }
        F::Divide | F::Remainder if reads(is_of_mysql) && has_a_quoted_operand(call) => {
            Some(("MySQL reads a number in quotes as a real", "write it without quotes"))
        }
        F::Divide | F::Remainder if !call.is_of_one_row() && is_exact() => Some((
            "exact numbers are divided exactly only within one row, and here may lose their fractions",
            "cast one side to real",
        )),
        F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight if has_fraction && reads(|_| true) => {
            Some(("an operator on bits drops a fraction, which MySQL rounds", "cast it to integer"))
        }
        F::Remainder
            if has_fraction
                && !sides.iter().any(|it| it.function() == Some(F::CastNumeric))
                && reads(|it| it.class == C::Float && it.nuance == Nuance::None) =>
        {
            Some(("`%` drops the fraction of a real", "cast it to numeric"))
        }
        F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder | F::Abs
            if sides.iter().any(|it| it.of.is(&C::Float) && it.of.may_be(TEXT))
                && reads(|it| matches!(it.nuance, Nuance::Scale(_))) =>
        {
            Some((
                "with text among its choices, MySQL reads this as a real",
                "write the number without quotes",
            ))
        }
        _ if (function.is_comparison() || matches!(function, F::InList | F::Nullif))
            && sides.iter().any(|it| {
                it.function().is_none() && it.of.column.is_some_and(|it| it.type_name == "year")
            })
            && sides
                .iter()
                .filter_map(|it| it.expr.as_literal())
                .map(as_real)
                .any(|it| 0.0 < it && it < 100.0) =>
        {
            Some(("MySQL reads this constant as a year from 1970 to 2069", "write all four digits"))
        }
        _ if function.is_comparison()
            && sides.iter().all(|it| it.function() == Some(F::Divide))
            && reads(|it| it.class == C::Float && matches!(it.nuance, Nuance::Scale(_))) =>
        {
            Some((
                "MySQL rounds each of these quotients to its own number of digits",
                "multiply both sides by the divisors",
            ))
        }
        _ if sides.iter().any(is_huge)
            && reads(|it| matches!(it.nuance, Nuance::DividesExactly | Nuance::Scale(_))) =>
        {
            Some((
                "a constant this large loses digits",
                "compare `CAST(… AS text)` with the digits in quotes",
            ))
        }
        _ => None,
    }
}

fn has_a_quoted_operand(value: &Typed) -> bool {
    matches!(value.function(), Some(F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder))
        && value.arguments.iter().any(|it| it.constant_text().is_some() || has_a_quoted_operand(it))
}

/// The source gives the choices of a `CASE` or a `coalesce` one type, before it applies `function`. Here each keeps its own.
fn misread_choices(function: F, call: &Typed, operand: &Typed) -> Option<(&'static str, &'static str)> {
    let choices = operand.choices();
    let is_mixed = |own: &dyn Fn(&Typed) -> bool, other: &dyn Fn(&Typed) -> bool| {
        choices.iter().any(|it| it.of.column.is_some() && own(it))
            && choices.iter().any(|it| it.of.sort().is_some() && !own(it) && other(it))
    };
    let (varies, is_text) =
        (|it: &Typed| it.expr.as_literal().is_none(), |it: &Typed| it.constant_text().is_some());
    let is_a_day = |it: &Typed| it.constant_text().is_some_and(is_an_ordinary_day);
    let is_time = |it: &Typed| it.of.column.is_some_and(|it| it.class == C::IsoTimestamp);
    let is_decimal = |it: &Typed| it.of.is(&C::Float) && matches!(it.of.nuance(), Nuance::Scale(_));
    // MySQL makes text of a time beside a day, unless they meet a time.
    let meets_time = function.is_comparison()
        && !operand.expr.calls(F::Nullif)
        && choices.iter().all(|it| it.function().is_none())
        && call.is_of_one_row()
        && call.arguments.iter().any(|it| it.function().is_none() && is_time(it));
    let compares = function.is_comparison() || matches!(function, F::InList | F::Nullif | F::Like);
    let computes = matches!(function, F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder | F::Abs);
    let is_misread = (!compares || function == F::InList)
        && !matches!(function, F::Case | F::Coalesce)
        && is_mixed(&|it| matches!(it.of.class, Some(C::PaddedText(_))), &varies)
        || (compares || function == F::Substring)
            && is_mixed(&|it| it.of.tested().sort() == Some(BLOB), &|_| true)
        || is_mixed(&|it| it.of.nuance() == Nuance::Bits, &is_text)
        || compares && is_mixed(&|it| it.of.is(&C::Json), &varies)
        || is_mixed(&|it| matches!(it.of.class, Some(C::PaddedText(_))), &|it| {
            it.constant_text().is_some_and(|it| it.ends_with(' '))
        })
        || compares && !meets_time && is_mixed(&is_time, &is_a_day)
        || computes
            && is_mixed(&|it| matches!(it.of.nuance(), Nuance::DividesExactly | Nuance::Scale(_)), &|it| {
                matches!(it.of.nuance(), Nuance::Collated(_))
            })
        || compares && is_mixed(&|it| matches!(it.of.nuance(), Nuance::Set(_)), &varies)
        || compares && is_mixed(&|it| it.of.is(&C::Numeric), &varies)
        || compares
            && call.arguments.iter().all(|it| it.find_column(&|_| true).is_some())
            && is_mixed(&|it| matches!(it.of.class, Some(C::PaddedText(_))), &varies)
        || computes && is_mixed(&|it| it.of.column.is_some_and(SourceColumn::is_wide_in_mysql), &is_text)
        // MySQL rounds each choice by its own type.
        || function == F::CastInteger && is_mixed(&is_decimal, &|it| it.of.is(&C::Float))
        || function == F::Length && is_mixed(&is_decimal, &|it| it.of.sort() == Some(TEXT))
        || computes
            && is_mixed(&|it| it.of.tested().sort() == Some(NUMBER), &|it| {
                it.constant_text().is_some_and(|it| !it.parse().is_ok_and(f64::is_finite))
            });
    is_misread.then_some((
        "the source would convert these choices to one type, and queries do not",
        "cast each, or apply this to each by itself",
    ))
}

/// The source makes other text of these values than queries do.
fn misread_as_text(
    function: F,
    call: &Typed,
    notes: &[(Form, Test)],
) -> Option<(&'static str, &'static str)> {
    if !function.is_comparison() && !matches!(function, F::InList | F::InJson | F::Nullif | F::Like) {
        return None;
    }
    let sides = || call.arguments.iter().filter(|it| it.expr.as_literal() != Some(&Value::Null));
    if sides().any(|it| appends_a_boolean(it, notes)) && !sides().all(|it| appends_a_boolean(it, notes)) {
        return Some((
            "`||` appends a boolean or a bit as a digit, which the source does not",
            "write `CAST(… AS integer)`, or `CASE WHEN … THEN 'true' ELSE 'false' END`",
        ));
    }
    if function == F::InList
        && sides().count() > 2
        && sides().skip(1).any(|it| it.of.is(&C::Json) && it.of.nuance() == Nuance::UnlikeItsText)
    {
        return Some((
            "with JSON in a list, MySQL compares all of it as JSON",
            "compare one member, using `->>`",
        ));
    }
    if function == F::InList
        && sides()
            .any(|it| it.of.column.is_some_and(|it| it.class == C::Other && it.type_name.starts_with("time")))
        && sides().any(|it| matches!(it.of.class, Some(C::Date | C::Timestamp)))
    {
        return Some((
            "with a date in a list, MySQL gives a date to each time of day",
            "compare each by itself",
        ));
    }
    let is_made_text = |it: &Typed| {
        it.function() == Some(F::Nullif) && it.of.column.is_some_and(|it| it.class == C::IsoTimestamp)
    };
    (sides().any(is_made_text) && sides().any(|it| it.constant_text().is_some())).then_some((
        "MySQL's `nullif` makes text of a time",
        "write `a != b AND` before the comparison of `a`",
    ))
}

fn appends_a_boolean(value: &Typed, notes: &[(Form, Test)]) -> bool {
    let is_boolean = |it: &Typed| {
        it.of.is(&C::Boolean) && it.find_column(&|it| it.class == C::Boolean).is_some()
            || it.of.nuance() == Nuance::Bits
    };
    let is_noted =
        || notes.iter().any(|(form, it)| *form == Form::AppendedBoolean && it.value == *value.expr);
    value.function() == Some(F::Concat) && (value.arguments.iter().any(is_boolean) || is_noted())
        || !value.of.is(&C::Boolean) && value.arguments.iter().any(|it| appends_a_boolean(it, notes))
}

fn misread_others(function: F, call: &Typed, stake: Stake) -> Option<(&'static str, &'static str)> {
    let grants = match function {
        F::Equal | F::Is | F::InList | F::Like => stake == Stake::True,
        F::NotEqual => stake == Stake::False,
        _ if function.is_comparison() || matches!(function, F::CompareTimes | F::Nullif | F::Instr) => false,
        _ => return None,
    };
    let is_collated = |it: &SourceColumn| matches!(it.nuance, Nuance::Collated(_));
    let texts = || call.arguments.iter().filter(|it| it.of.sort() == Some(TEXT));
    if let Some(first) = texts().find_map(|it| it.find_column(&is_collated)).filter(|_| !grants)
        && texts().any(|it| it.find_column(&|it| is_collated(it) && it.nuance != first.nuance).is_some())
        && !texts().all(|it| it.function() == Some(F::Hex))
    {
        return Some((
            "this compares text of two collations, of which MySQL chooses one",
            "put both sides in `hex(lower(…))`",
        ));
    }
    if matches!(function, F::Is | F::Nullif)
        && call.arguments.iter().all(|it| it.of.sort().is_some())
        && call
            .arguments
            .iter()
            .flat_map(Typed::choices)
            .filter_map(Typed::function)
            .any(|it| it.gives_time() && it != F::CastDate)
    {
        return Some(("this compares a computed time as text", "compare it with `=`"));
    }
    let times = call.arguments.iter().map(|it| {
        if it.function() == Some(F::CastTimestamptz) && function == F::Equal { &it.arguments[0] } else { it }
    });
    let times = Vec::from_iter(times.flat_map(|it| {
        [it].into_iter().chain(it.choices().into_iter().filter(|it| it.function().is_none()))
    }));
    let times = times.into_iter();
    let has_clock = |it: &Typed| {
        it.constant_text().is_some_and(|it| Time::parse(it).is_ok_and(|it| it.kind != Kind::Date))
    };
    (times.clone().any(|it| it.of.is(&C::Date) && it.function().is_some()) && times.clone().any(has_clock))
        .then_some((
            "Postgres reads this constant as a date, and drops its time of day",
            "write a date, or `timestamp '…'`",
        ))
}

fn misread_path(function: F, call: &Typed) -> Option<(&'static str, &'static str)> {
    let path = function.extraction().and_then(|_| call.arguments[1].constant_text())?.strip_prefix('$')?;
    let is_of_mysql =
        call.find_column(&|it| matches!(it.nuance, Nuance::UnlikeItsText | Nuance::Collated(_))).is_some();
    (is_of_mysql && path.split('"').step_by(2).any(|unquoted| unquoted.contains('*'))).then_some((
        "MySQL takes this `*` for a wildcard, and queries for a key",
        "test each member by its name; for a key with a `*`, put it in double quotes",
    ))
}
