//! The table's rows for functions of time. They parse their operands, so a time may be written in any way.

use super::super::types::{Sql, Type};
use super::advice::MIXED;
use super::entry::{Entry, Flaw, Harm, Operand, is_on_a_node};
use crate::expr::{Function as F, Kind, Time};

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>]) -> Entry<'t> {
    let sql = |nth: usize| operands.get(nth).map(|it| it.of.sql);
    let gives = match function {
        F::AsFiled => return Entry::of_type(operands[0].of),
        F::CastDate => Sql::Date,
        F::TimeAdd | F::TimeSubtract if sql(0) == Some(Sql::Date) && sql(1).is_some_and(Sql::is_number) => {
            Sql::Date
        }
        F::TimeAdd | F::TimeSubtract if [sql(0), sql(1)].contains(&Some(Sql::Unknown)) => Sql::Unknown,
        _ if function.gives_time() => Sql::Moment,
        _ if function.gives_interval() => Sql::Interval,
        F::Epoch => Sql::Real,
        F::CompareTimes | F::TrueIfUnknown | F::AboutNow | F::JustNow | F::NowOrLater => Sql::Boolean,
        // The planner adds the rest, for the slots of timed grants.
        _ => Sql::Unknown,
    };
    let misfit = (0..operands.len()).find_map(|nth| misfit(function, operands, nth));
    let flaw = misfit.or_else(|| sum_of_digits(function, operands)).or_else(|| ambiguity(function, operands));
    if !may_pass_9999_in_mysql(function, operands) {
        return Entry { flaw, ..Entry::giving(gives) };
    }
    let across_rows = is_on_a_node(operands).then(|| {
        let what = "of which MySQL makes NULL after the year 9999, as queries do only within one row";
        Flaw::of(
            &operands[0].of,
            Harm::Strays,
            what,
            "move the interval to the other side, as in `COLUMN > now() - length`",
        )
    });
    Entry { flaw: flaw.or(across_rows), finish: Some(F::UpTo9999), ..Entry::giving(gives) }
}

/// Whether it shifts a time that a row of MySQL's has. Some apps store the last day of 9999 for "never".
fn may_pass_9999_in_mysql(function: F, operands: &[Operand]) -> bool {
    matches!(function, F::TimeAdd | F::TimeSubtract)
        && operands[0].of.is_of_mysql()
        && !operands[0].of.is_running
}

/// MySQL adds a number to the digits of a column's date. Only `due::date + 1`, which MySQL lacks, can mean days there.
fn sum_of_digits(function: F, operands: &[Operand]) -> Option<Flaw> {
    let (F::TimeAdd | F::TimeSubtract, [time, amount]) = (function, operands) else { return None };
    let is_bare = |it: &Operand| it.of.is_of_mysql() && it.of.sql.is_time() && it.function.is_none();
    (time.values().iter().any(is_bare) && amount.of.sql.is_number()).then(|| {
        let what = "which MySQL computes with as with the number 20240306, while queries count days";
        Flaw::of(&time.of, Harm::Strays, what, "write `COLUMN + interval '2 days'` or `COLUMN::date + 2`")
    })
}

/// `datetime` and `unixepoch`, which have SQLite's meaning on every source.
pub fn of_sqlite<'t>(function: F, operands: &[Operand<'_, 't>]) -> Option<Entry<'t>> {
    let takes = |it: &Operand| {
        it.of.sql.is_time()
            || it.of.sql.is_number()
            || is_parsed(&it.of)
            || matches!(it.of.sql, Sql::Time | Sql::Numeric(_))
    };
    let is_whole = operands[1..].iter().all(|it| it.text() == Some("unixepoch"));
    operands[0].values().iter().all(takes).then(|| match function {
        F::Datetime => Entry::giving(Sql::Text),
        _ => Entry::giving(if is_whole { Sql::Integer } else { Sql::Real }),
    })
}

/// Whether it is text, or may be, and so is read as whatever is needed.
fn is_parsed(of: &Type) -> bool {
    matches!(of.sql, Sql::Unknown | Sql::Null | Sql::Quoted | Sql::Text | Sql::Untyped(_))
}

/// Why the function cannot take this operand.
fn misfit(function: F, operands: &[Operand], nth: usize) -> Option<Flaw> {
    let takes_days = || operands[0].of.sql == Sql::Date || !operands[0].of.sql.is_time();
    operands[nth].values().iter().find_map(|operand| {
        let sql = operand.of.sql;
        let is_interval = matches!(sql, Sql::Other | Sql::Time | Sql::Interval);
        let (fits, wanted, fix) = match (function, nth) {
            (F::ToTimestamp, _) | (F::IntervalTimes, 1) => (
                sql.is_number() || matches!(sql, Sql::Numeric(_)),
                "a number",
                "compare a time with `now()` itself; for a length of time, write `at > now() - length`",
            ),
            (F::DateTrunc | F::AtTimeZone, 1) => (matches!(sql, Sql::Enum(_)), "a name", "use text"),
            (F::TimeAdd | F::TimeSubtract, 1) if sql.is_number() && takes_days() => return None,
            _ if function.gives_interval() || function.gives_time() && nth == 1 => (
                is_interval,
                "an interval",
                match sql.is_time() {
                    true => "compare the two times, as in `at > now() - length`",
                    false => "write `n * interval '1 day'`",
                },
            ),
            _ if function.gives_time() || matches!(function, F::CompareTimes | F::Epoch) => (
                sql.is_time(),
                "a date or a timestamp",
                match sql.is_number() {
                    true => "for seconds since 1970, write `to_timestamp(…)`; for days, `day > current_date - days`",
                    _ if is_interval => "compare two times; to add two intervals, write `length::interval`",
                    false => "compare two times, as in `at > now() - interval '30 days'`",
                },
            ),
            _ => return None,
        };
        let what = format!("where {wanted} is needed");
        (!fits && !is_parsed(&operand.of)).then(|| Flaw::of(&operand.of, Harm::Fails, &what, fix))
    })
}

/// The source gives a constant the type of the time beside it, while these functions read each operand by itself.
fn ambiguity(function: F, operands: &[Operand]) -> Option<Flaw> {
    let is_local = |it: &Operand| match it.of.sql {
        Sql::Quoted => kind(it).map(|it| it == Kind::Local),
        Sql::Timestamp { is_zoned } => Some(!is_zoned),
        Sql::Moment if it.function == Some(F::CastTimestamp) => Some(true),
        sql => sql.is_time().then_some(false),
    };
    let has = |local| operands[0].values().iter().any(|it| is_local(it) == Some(local));
    if function == F::AtTimeZone && has(true) && has(false) {
        let fix = "give them one type, as in `coalesce(a, b)::timestamp AT TIME ZONE …`";
        return Some(Flaw::new(Harm::Fails, "`AT TIME ZONE` is given times with and without a zone", fix));
    }
    let is_text = |it: &Operand| {
        it.of.is_of_mysql() && it.of.sql == Sql::Mixed && it.choices.iter().any(|it| it.text().is_some())
    };
    if let Some(choice) = operands.iter().find(|it| is_text(it)) {
        return Some(Flaw::of(&choice.of, Harm::OtherValue, MIXED.0, MIXED.1));
    }
    if function == F::CompareTimes && cuts_text_to_a_date(operands) {
        let message = "MySQL makes text of a choice with a constant, and beside a date drops its time of day";
        return Some(Flaw::new(Harm::OtherValue, message, "cast both sides to `date`, or neither"));
    }
    (function == F::CompareTimes && drops_a_time_of_day(operands)).then(|| {
        Flaw::new(
            Harm::OtherValue,
            "beside a date or a time with no zone, the source reads this constant's time of day otherwise",
            "write a date, or `timestamp '…'`",
        )
    })
}

fn cuts_text_to_a_date(operands: &[Operand]) -> bool {
    let has = |sql| operands.iter().any(|it| it.of.sql == sql && it.of.is_of_mysql());
    has(Sql::TimestampText) && has(Sql::Date)
}

fn kind(constant: &Operand) -> Option<Kind> {
    Time::parse(constant.text()?).ok().filter(|it| !it.is_infinite()).map(|it| it.kind)
}

fn drops_a_time_of_day(operands: &[Operand]) -> bool {
    let values = || operands.iter().flat_map(Operand::values);
    let has_a_clock = |it: &Operand| kind(it).is_some_and(|it| it != Kind::Date);
    // Beside a cast to `date`, a constant has been cast too. MySQL would keep its time of day.
    let is_cut =
        |it: &Operand| it.function == Some(F::CastDate) && it.cast_from.as_deref().is_some_and(has_a_clock);
    // Beside a timestamp with no zone, Postgres drops a constant's.
    let micros = |time: Result<Time, _>| time.ok().map(|it| it.micros);
    let has_an_offset =
        |it: &Operand| it.text().is_some_and(|it| micros(Time::parse(it)) != micros(Time::parse_local(it)));
    values().any(|it| it.of.sql == Sql::Date) && values().any(has_a_clock)
        || values().any(|it| {
            it.of.sql == Sql::Timestamp { is_zoned: false } || it.function == Some(F::CastTimestamp)
        }) && values().any(has_an_offset)
        || values().any(|it| it.of.is_of_mysql()) && values().any(is_cut)
}

/// Whether two computed times have the same text if the source takes them for equal. `=` has had both cast to `timestamptz`.
pub fn are_instants(sides: [&Operand; 2]) -> bool {
    let cast = Vec::from_iter(sides.iter().flat_map(|it| it.cast_from.as_deref()).cloned());
    sides.iter().all(|it| it.function == Some(F::CastTimestamptz) || it.function.is_none())
        && !drops_a_time_of_day(&cast)
        && !cuts_text_to_a_date(&cast)
}
