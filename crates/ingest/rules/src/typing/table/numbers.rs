//! The table's rows for arithmetic, operators on bits, and casts to numbers.

use bucketsync_model::Value;

use super::super::types::{Database, Origin, Sql, Type};
use super::entry::{Entry, Flaw, Harm, Operand, Read, is_on_a_node};
use crate::expr::{Function as F, Kind, Time};

pub const WIDENED: Read = Read::Through(&[F::Single]);
pub const AS_REAL: Read = Read::Through(&[F::NonFinite, F::CastReal]);
/// It fails the row unless the value is a number, or text that spells one.
const AS_NUMBER: Read = Read::Through(&[F::Number]);
/// A `numeric` is text, which would be read as 0 if it is no finite number.
const NON_FINITE: Read = Read::Through(&[F::NonFinite]);

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>]) -> Option<Entry<'t>> {
    let database = operands.iter().map(|it| it.of.database).max()?;
    if operands.iter().any(|it| it.of.sql == Sql::Null) {
        return Some(Entry::giving(Sql::Null));
    }
    // MySQL computes with a label's place in its list.
    if operands.iter().flat_map(Operand::values).any(|it| matches!(it.of.sql, Sql::Enum(_))) {
        return None;
    }
    match (function, operands) {
        (F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight, [_, _]) => {
            on_bits(function, operands, database)
        }
        (F::Add | F::Subtract, [a, b]) if a.of.sql == Sql::Date || b.of.sql == Sql::Date => {
            // MySQL computes with a date's digits, as with the number 20240306.
            of_days(function, a, b).filter(|_| database == Database::Postgres)
        }
        _ if function.rounds() => rounding(function, operands, database),
        (_, [_, _]) => arithmetic(function, operands, database),
        (_, [value]) => of_one(function, value),
        _ => None,
    }
}

/// The type of number that arithmetic takes an operand for, and how it gets that number.
fn as_number<'t>(operand: &Operand<'_, 't>) -> Option<(Sql<'t>, Read)> {
    Some(match operand.of.sql {
        Sql::Boolean | Sql::Integer => (Sql::Integer, Read::AsIs),
        sql @ (Sql::Decimal | Sql::Real | Sql::Number) => (sql, Read::AsIs),
        Sql::Numeric(_) => (Sql::Decimal, NON_FINITE),
        Sql::Single => (Sql::Single, WIDENED),
        Sql::Untyped(Origin::Claim | Origin::Parameter) => (Sql::Number, Read::AsIs),
        // MySQL reads text as a real, and a member is text there.
        Sql::Untyped(Origin::Member) if operand.of.is_of_mysql() => (Sql::Real, Read::MemberReal),
        Sql::Untyped(_) if operand.of.is_of_mysql() => (Sql::Real, Read::Through(&[F::Number, F::CastReal])),
        Sql::Untyped(_) => (Sql::Number, AS_NUMBER),
        _ => return None,
    })
}

/// Whether it is an exact constant that may have had more digits than it keeps as a real.
pub fn has_lost_digits(operand: &Operand) -> bool {
    operand.values().iter().any(|it| it.of.sql == Sql::Decimal && is_long_constant(it))
}

pub fn is_long_constant(operand: &Operand) -> bool {
    let is_long = |real: f64| {
        let digits =
            format!("{real:e}").bytes().take_while(|it| *it != b'e').filter(u8::is_ascii_digit).count();
        real.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64 || digits > f64::DIGITS as usize
    };
    matches!(operand.constant, Some(&Value::Real(it)) if it.is_finite() && is_long(it))
}

fn arithmetic<'t>(function: F, operands: &[Operand<'_, 't>], database: Database) -> Option<Entry<'t>> {
    use Sql::{Decimal, Integer, Number, Real, Single};
    let divides = matches!(function, F::Divide | F::Remainder);
    let read = |it: &Operand<'_, 't>| match it.of.sql {
        Sql::Text if it.of.is_of_mysql() && !divides => Some((Real, Read::Through(&[F::CastReal]))),
        _ => as_number(it),
    };
    let [(a, first), (b, second)] = [read(&operands[0])?, read(&operands[1])?];
    let (is_mysql, is_on_a_node) = (database == Database::MySql, is_on_a_node(operands));
    let has = |sql| a == sql || b == sql;
    let entry = |sql| Entry::giving(sql).reading([first.clone(), second.clone()]);
    Some(match function {
        F::Remainder if has(Real) || has(Single) => return None,
        _ if (a, b) == (Single, Single) => entry(Single),
        _ if has(Real) || has(Single) => entry(Real),
        // MySQL rounds a quotient of exact numbers to a number of digits that depends on a setting.
        F::Divide if is_mysql => return None,
        _ if operands.iter().any(has_lost_digits) => return None,
        // MongoDB has no division of integers.
        F::Divide if has(Number) && database == Database::MongoDb && !is_on_a_node => {
            entry(Number).by(F::Quotient)
        }
        F::Remainder if has(Number) && !is_on_a_node => entry(Number).by(F::ExactRemainder),
        _ if has(Number) => entry(Number),
        _ if has(Decimal) => entry(Decimal).by(function.exact()?),
        // An unsigned `BIGINT` can be too large for an integer.
        _ if is_mysql && !is_on_a_node && operands.iter().any(|it| it.of.has_many_digits) => {
            entry(Integer).by(function.exact()?)
        }
        _ => entry(Integer),
    })
}

/// `floor`, `ceil` and `round`. An exact half goes away from zero, but for a real, and for any number on MongoDB, to the even neighbour.
fn rounding<'t>(function: F, operands: &[Operand<'_, 't>], database: Database) -> Option<Entry<'t>> {
    use Sql::{Decimal, Integer, Real, Single};
    let (sql, read) = as_number(&operands[0]).filter(|_| !has_lost_digits(&operands[0]))?;
    let has_places = match operands.get(1).map(|it| it.constant) {
        None => false,
        // Sources round a real to a number of digits by steps of their own.
        Some(Some(Value::Integer(-30..=30)))
            if matches!(sql, Integer | Decimal) && database != Database::MongoDb =>
        {
            true
        }
        Some(_) => return None,
    };
    let (sql, read) = match sql {
        Integer if database == Database::Postgres && has_places => (Decimal, read),
        // Postgres has these functions for no integer, and takes the one for reals.
        Integer if database == Database::Postgres && !is_on_a_node(operands) => (Real, AS_REAL),
        Single => (Real, read),
        Decimal if matches!(operands[0].of.sql, Sql::Numeric(_)) => (Decimal, Read::Exact),
        _ => (sql, read),
    };
    let entry = Entry::giving(sql).reading([read]);
    let is_to_even = function == F::RoundTo
        && (sql == Real && !is_exact_epoch(&operands[0]) || database == Database::MongoDb);
    Some(if is_to_even { entry.by(F::RoundHalfEven) } else { entry })
}

/// Postgres's `extract` gives a `numeric`.
fn is_exact_epoch(value: &Operand) -> bool {
    value.function == Some(F::Epoch) && value.of.database == Database::Postgres
}

/// A date less a date, or a date and a number of days.
fn of_days<'t>(function: F, a: &Operand<'_, 't>, b: &Operand<'_, 't>) -> Option<Entry<'t>> {
    let is_date = |it: &Operand| {
        it.of.sql == Sql::Date
            || it.text().is_some_and(|it| Time::parse(it).is_ok_and(|it| it.kind == Kind::Date))
    };
    Some(match (function, a.of.sql, b.of.sql) {
        (F::Subtract, ..) if is_date(a) && is_date(b) => Entry::giving(Sql::Integer).by(F::DaysBetween),
        (F::Subtract, Sql::Date, Sql::Integer) => Entry::of_type(a.of).by(F::TimeSubtract),
        (F::Add, Sql::Date, Sql::Integer) => Entry::of_type(a.of).by(F::TimeAdd),
        (F::Add, Sql::Integer, Sql::Date) => Entry::of_type(b.of).by(F::TimeAdd),
        _ => return None,
    })
}

fn on_bits<'t>(function: F, operands: &[Operand<'_, 't>], database: Database) -> Option<Entry<'t>> {
    // Postgres drops the bits that leave an `integer`'s 32.
    let shifted = &operands[0];
    if function == F::ShiftLeft
        && database == Database::Postgres
        && shifted.constant.is_none()
        && !shifted.of.is_wide
        && !shifted.of.is_requested
    {
        return None;
    }
    // Each source has its own way with a count that is beyond the number's bits.
    let bits = if database == Database::Postgres && !shifted.of.is_wide && !shifted.of.is_requested {
        32
    } else {
        64
    };
    if matches!(function, F::ShiftLeft | F::ShiftRight)
        && matches!(operands[1].constant, Some(Value::Integer(count)) if !(0..bits).contains(count))
    {
        let flaw = Flaw::new(
            Harm::OtherValue,
            "this shifts by more bits than the number has, or by a negative count",
            "multiply or divide by a power of 2",
        );
        return Some(Entry { flaw: Some(flaw), ..Entry::giving(Sql::Integer) });
    }
    // MySQL reads a negative number's bits as unsigned. A mask that clears the sign makes that moot.
    let keeps_sign = |it: &Operand| !matches!(it.constant, Some(Value::Integer(0..))) && !it.of.is_requested;
    let is_unsigned =
        database == Database::MySql && (function != F::BitAnd || operands.iter().all(keeps_sign));
    let read = |it: &Operand| match (it.of.sql, is_unsigned) {
        (Sql::Boolean | Sql::Integer, true) => Some(Read::Through(&[F::Unsigned])),
        (
            Sql::Boolean | Sql::Integer | Sql::Number | Sql::Untyped(Origin::Claim | Origin::Parameter),
            false,
        ) => Some(Read::AsIs),
        (Sql::Untyped(_), false) => Some(AS_NUMBER),
        _ => None,
    };
    let gives = Type {
        has_many_digits: is_unsigned || operands.iter().any(|it| it.of.has_many_digits),
        ..Type::new(Sql::Integer, 0)
    };
    let mut reads = operands.iter().map(read).collect::<Option<Vec<_>>>()?;
    if matches!(function, F::ShiftLeft | F::ShiftRight)
        && database == Database::Postgres
        && (operands[1].of.sql, operands[1].constant) == (Sql::Integer, None)
        && !is_on_a_node(operands)
    {
        // The cast may be to a `bigint`.
        reads[1] = Read::ShiftCount(if shifted.function == Some(F::CastInteger) { 64 } else { bits });
    }
    Some(Entry::of_type(gives).reading(reads))
}

/// The sources cast the text that `->>` gives. MySQL takes the number that it starts with, or else 0.
fn cast_of_member<'t>(function: F, member: &Type<'t>) -> Option<Entry<'t>> {
    let entry = match (function, member.database) {
        _ if member.is_quoted => {
            let flaw = Flaw::of(
                member,
                Harm::OtherValue,
                "which MySQL's `json_extract` casts by its JSON type",
                "write `->>`",
            );
            return (function != F::Abs).then(|| Entry { flaw: Some(flaw), ..Entry::giving(Sql::Unknown) });
        }
        (F::CastInteger, Database::MySql) => Entry::giving(Sql::Integer),
        (F::CastReal, Database::MySql) => Entry::giving(Sql::Real),
        (F::CastNumeric, Database::MySql | Database::Postgres) => {
            let gives = Type { has_many_digits: true, ..Type::new(Sql::Decimal, 0) };
            Entry::of_type(gives).by(F::ExactOfMember).appending(member.is_of_mysql().into())
        }
        _ => return None,
    };
    Some(entry.reading([Read::MemberText]))
}

/// `abs`, or a cast.
fn of_one<'t>(function: F, value: &Operand<'_, 't>) -> Option<Entry<'t>> {
    use Sql::{Decimal, Integer, Number, Real, Single};
    let is_on_a_node = is_on_a_node(std::slice::from_ref(value));
    if value.of.sql == Sql::Untyped(Origin::Member)
        && !is_on_a_node
        && let Some(cast) = cast_of_member(function, &value.of)
    {
        return Some(cast);
    }
    if function == F::CastInteger
        && value.function.is_none()
        && value.of.column.is_some_and(|it| it.type_name == "\"char\"")
    {
        let flaw = Flaw::of(
            &value.of,
            Harm::OtherValue,
            "whose cast gives its code in Postgres",
            "write `CAST(COLUMN AS text)` first",
        );
        return Some(Entry { flaw: Some(flaw), ..Entry::giving(Integer) });
    }
    if function == F::CastInteger
        && value.of.is_of_mysql()
        && value.values().iter().any(|it| {
            it.function == Some(F::CastReal)
                && it.cast_from.as_ref().is_none_or(|it| !matches!(it.of.sql, Sql::Boolean | Integer))
        })
    {
        let message = "MySQL cuts the fraction off a cast to `real`, and rounds any other real";
        let flaw = Flaw::new(Harm::OtherValue, message, "put the real in `round(…)` or `floor(…)`");
        return Some(Entry { flaw: Some(flaw), ..Entry::giving(Integer) });
    }
    let (sql, read) = match value.of.sql {
        Sql::Text | Sql::Padded(_) if function != F::Abs => (Sql::Text, Read::AsIs),
        Sql::Untyped(Origin::Member | Origin::Element | Origin::Field) if function != F::Abs => {
            (Number, AS_NUMBER)
        }
        _ => as_number(value)?,
    };
    let entry = |sql| Entry::giving(sql).reading([read.clone()]);
    // Nodes keep a value that is already a number as it is.
    let unless_on_a_node = |read| if is_on_a_node { Read::AsIs } else { read };
    Some(match (function, sql) {
        (_, Decimal) if function != F::CastReal && has_lost_digits(value) => return None,
        // MySQL rounds each choice by the rule for its own type.
        (F::CastInteger, Single | Real)
            if value.of.is_of_mysql()
                && value.function == Some(F::Case)
                && value.choices.iter().any(|it| it.of.sql == Decimal) =>
        {
            return None;
        }
        (F::Abs, Single) => Entry::of_type(value.of),
        (F::Abs, Decimal) => Entry::giving(Decimal).reading([Read::Exact]),
        (F::Abs, _) => entry(sql),
        (F::CastReal | F::CastNumeric, Sql::Text) => {
            Entry::giving(if function == F::CastReal { Real } else { Decimal })
                .reading([unless_on_a_node(NON_FINITE)])
        }
        (F::CastReal, Integer) if value.of.is_wide => {
            Entry::of_type(Type { has_many_digits: true, ..Type::new(Real, 0) }).reading([read])
        }
        (F::CastReal, _) => entry(Real),
        // Postgres keeps only the digits that every such real has.
        (F::CastNumeric, Single | Real) if value.of.database == Database::Postgres => {
            let digits = if sql == Single { f32::DIGITS } else { f64::DIGITS };
            entry(Decimal).by(F::Significant).appending(digits.into())
        }
        (F::CastNumeric, Single | Real) => Entry::giving(Decimal),
        (F::CastNumeric, _) if is_on_a_node => entry(if sql == Number { Number } else { Decimal }),
        (F::CastNumeric, _) => entry(Decimal).by(F::ExactAdd).appending(0),
        (F::CastInteger, Real) if is_exact_epoch(value) => entry(Integer).by(F::Round),
        (F::CastInteger, Single | Real) => entry(Integer).by(F::RoundToEven),
        (F::CastInteger, Decimal) => entry(Integer).by(F::Round),
        // MySQL cuts the fraction off a member's text, and MongoDB off any number.
        (F::CastInteger, Number) if value.of.database != Database::Postgres => entry(Integer),
        (F::CastInteger, Integer | Number) if !is_on_a_node => entry(Integer).by(F::Round),
        (F::CastInteger, _) => entry(Integer),
        _ => return None,
    })
}
