//! Refuses a function of time on a column whose type it cannot take, since it would fail on every row.

use super::super::report::{Problem, Report, Span};
use super::types::{ColumnType, NUMBER, Typed};
use crate::expr::{Function, Kind, Time};

pub fn check(call: &Typed, span: &Span, report: &mut Report) {
    use ColumnType as C;
    use Function as F;
    let Some(function) = call.function().filter(|it| it.is_of_time()) else { return };
    if call.arguments.iter().flat_map(Typed::choices).any(is_end_of_range) {
        let fix = "write `during ->> 'lower'` or `during ->> 'upper'`";
        report.error(Problem::new(
            span.clone(),
            "`lower` and `upper` change case, and do not give an end of a range",
            fix,
        ));
    }
    let is_given = |local| call.arguments[0].choices().into_iter().any(|it| is_local(it) == Some(local));
    if function == F::AtTimeZone && is_given(true) && is_given(false) {
        let fix = "give them one type, as in `coalesce(a, b)::timestamp AT TIME ZONE …`";
        report.error(Problem::new(
            span.clone(),
            "`AT TIME ZONE` is given times with and without a zone",
            fix,
        ));
    }
    for (nth, argument) in call.arguments.iter().enumerate() {
        let (class, is_number) = (argument.of.class, argument.of.sort() == Some(NUMBER));
        let is_time = matches!(class, Some(C::Date | C::Timestamp | C::LocalTimestamp));
        let is_interval = matches!(class, Some(C::Other | C::Time));
        let is_text = !is_number && matches!(class, None | Some(C::Text | C::CollatedText | C::FoldedText));
        let takes_days = || !matches!(call.arguments[0].of.class, Some(C::Timestamp | C::LocalTimestamp));
        let (fits, wanted, fix) = match (function, nth) {
            (F::ToTimestamp, _) | (F::IntervalTimes, 1) => (
                is_number || is_text || class == Some(&C::Numeric),
                "a number",
                "compare a time with `now()` itself; for a length of time, write `at > now() - length`",
            ),
            (F::DateTrunc | F::AtTimeZone, 1) => {
                (is_text || matches!(class, Some(C::Enum(_))), "a name", "use text")
            }
            (F::TimeAdd | F::TimeSubtract, 1) if is_number && takes_days() => continue,
            _ if function.gives_interval() || function.gives_time() && nth == 1 => (
                is_interval || is_text,
                "an interval",
                match is_time {
                    true => "compare the two times, as in `at > now() - length`",
                    false => "write `n * interval '1 day'`",
                },
            ),
            _ if function.gives_time() || matches!(function, F::CompareTimes | F::Epoch) => (
                is_time || is_text,
                "a date or a timestamp",
                match is_number {
                    true => {
                        "for seconds since 1970, write `to_timestamp(…)`; for days, `day > current_date - days`"
                    }
                    _ if is_interval => "compare two times; to add two intervals, write `length::interval`",
                    false => "compare two times, as in `at > now() - interval '30 days'`",
                },
            ),
            _ => continue,
        };
        if !fits {
            let what = argument.of.column.map_or_else(
                || "a value has another type".into(),
                |column| format!("`{}` has the type {}", column.name, column.type_name),
            );
            report.error(Problem::new(span.clone(), format!("{what}, where {wanted} is needed"), fix));
        }
    }
}

fn is_end_of_range(value: &Typed) -> bool {
    matches!(value.function(), Some(Function::Lower | Function::Upper))
        && value.arguments[0].of.is(&ColumnType::Other)
}

/// Whether it is evaluated as a `timestamp`. `None` if that is unknown, or makes no difference.
fn is_local(value: &Typed) -> Option<bool> {
    match value.constant_text() {
        Some(text) => Time::parse(text).ok().filter(|it| !it.is_infinite()).map(|it| it.kind == Kind::Local),
        None => value.of.class.map(|class| *class == ColumnType::LocalTimestamp),
    }
}
