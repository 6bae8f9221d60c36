//! The table's rows for `CASE` and `coalesce`. The source gives their choices one type, and converts each to it.
//!
//! Choices with no row here are [`Sql::Mixed`], which hardly any operator takes.

use bucketsync_model::Value;
use itertools::Itertools;

use super::super::types::{Origin, Sql, TextRules, Type};
use super::advice::{MIXED, QUOTED, TOO_LARGE};
use super::entry::{Entry, Flaw, Harm, Operand, Read, is_on_a_node};
use super::numbers::{AS_REAL, WIDENED, has_lost_digits};
use super::spelling::{
    as_written, is_written_as_array, is_written_as_numeric, is_written_as_time, is_written_with_scale,
    respelt_uuid,
};
use super::text::mixes_paddings;
use crate::expr::{Function as F, Kind, as_boolean, spelt_number};
use crate::source_types::ValueOptions;

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>], options: ValueOptions) -> Entry<'t> {
    let is_choice = |nth: &usize| !function.tests_argument(*nth, operands.len());
    let choices = Vec::from_iter((0..operands.len()).filter(is_choice).map(|nth| &operands[nth]));
    let (constants, varying): (Vec<&Operand>, Vec<&Operand>) =
        choices.iter().filter(|it| it.of.sql != Sql::Null).partition(|it| it.constant.is_some());
    let types = || varying.iter().chain(&constants).map(|it| it.of);
    let Some(first) = types().next() else { return Entry::giving(Sql::Null) };
    let mut common = Type { sql: if first.sql == Sql::Quoted { Sql::Text } else { first.sql }, ..first };
    for choice in varying.iter().chain(&constants).skip(1) {
        common.sql = match choice.constant {
            _ if choice.of.sql == Sql::Unknown || common.sql == Sql::Unknown => Sql::Unknown,
            Some(constant) => beside_a_constant(&common, constant, choice.of.sql, options),
            None => beside(&common, &choice.of).or_else(|| beside(&choice.of, &common)).unwrap_or(Sql::Mixed),
        };
        if choice.of.text.case > common.text.case
            || common.text == TextRules::default() && choice.of.text != common.text
        {
            common.column = choice.of.column;
        }
        common.text = common.text.with(choice.of.text);
        common.is_bits |= choice.of.is_bits;
    }
    common.text.has_two_collations |= mixes_paddings(varying.iter().copied());
    // A constant may be spelt in any way, and a part of some JSON has lost its spaces.
    let is_whole = matches!(common.sql, Sql::Other | Sql::Json(_) | Sql::Array(_) | Sql::Decimal);
    if common.sql == Sql::Mixed || is_whole && types().any(|it| it.column.is_none()) {
        common.column = None;
    }
    let read = |nth| if is_choice(&nth) { conversion(&common, &operands[nth], options) } else { Read::AsIs };
    let entry = Entry::of_type(common).reading((0..operands.len()).map(read));
    if let Some(json) = varying.iter().find(|it| it.of.is_quoted) {
        return Entry { flaw: Some(Flaw::of(&json.of, Harm::OtherValue, QUOTED.0, QUOTED.1)), ..entry };
    }
    if matches!(common.sql, Sql::Decimal | Sql::Numeric(_))
        && varying.iter().any(|it| it.of.has_many_digits)
        && constants.iter().any(|it| has_lost_digits(it))
    {
        let fix = "leave the constant out of the choice, or cast each choice to real";
        return Entry { flaw: Some(Flaw::new(Harm::OtherValue, TOO_LARGE.0, fix)), ..entry };
    }
    // Postgres cuts such a constant to a date, and MySQL makes text of the choice.
    let is_no_date = |it: &&Operand| {
        it.text().is_some_and(|text| {
            text.starts_with(|it| matches!(it, '1'..='8'))
                && beside_a_constant(&first, &Value::Text(text.into()), Sql::Quoted, options) == Sql::Mixed
        })
    };
    if first.sql == Sql::Date && constants.iter().any(is_no_date) {
        let flaw = Flaw::of(
            &first,
            Harm::OtherValue,
            "and a constant that is chosen in its place is no plain date",
            "write it as '2024-03-06'",
        );
        return Entry { flaw: Some(flaw), ..entry };
    }
    match entry.needs_types(function) && is_on_a_node(operands) {
        true => Entry::giving(Sql::Mixed),
        false => entry,
    }
}

/// What is wrong with a choice whose value tablets get. They get it in the form that it has as a column, but MySQL makes other text of it
/// if it is a time beside another type. A constant that masks a time is left alone.
pub fn selected_choice(choice: &Operand) -> Option<Flaw> {
    let has =
        |test: fn(Sql) -> bool| choice.choices.iter().any(|it| it.constant.is_none() && test(it.of.sql));
    let spells_a_boolean =
        |it: &Operand| it.text().is_some() && it.constant.is_some_and(|it| as_boolean(it).is_ok());
    let (what, fix) = match choice.of {
        of if of.is_of_mysql() && has(|it| it.is_time()) && has(|it| !it.is_time() && it != Sql::Null) => {
            MIXED
        }
        of if has(|it| it == Sql::Boolean)
            && !of.is_of_mysql()
            && choice.choices.iter().any(spells_a_boolean) =>
        {
            (MIXED.0, "write true or false without quotes")
        }
        // MySQL makes text of such choices. Only these types have that text on tablets too.
        of if of.sql == Sql::Mixed
            && of.is_of_mysql()
            && !choice.choices.iter().filter(|it| it.constant.is_none()).map(|it| it.of.sql).all_equal()
            && has(|it| {
                !matches!(it, Sql::Null | Sql::Text | Sql::Enum(_) | Sql::Integer | Sql::Untyped(_))
            }) =>
        {
            MIXED
        }
        of if of.is_bits && choice.choices.iter().any(|it| !it.of.is_bits && it.of.sql != Sql::Null) => (
            "which tablets get as a blob, beside a choice that is none",
            "put the `BIT` in `CAST(… AS integer)`",
        ),
        of if of.sql == Sql::Mixed && has(|it| it == Sql::Blob) && has(|it| it != Sql::Blob) => MIXED,
        of if !of.is_of_mysql()
            && has(|it| it.is_number())
            && choice.choices.iter().any(|it| it.text().and_then(spelt_number).is_some()) =>
        {
            (MIXED.0, "write a number without quotes")
        }
        of if has(|it| matches!(it, Sql::Numeric(_)))
            && !of.is_of_mysql()
            && choice.choices.iter().filter_map(Operand::text).any(|it| !is_written_as_numeric(it)) =>
        {
            (MIXED.0, "write a number without quotes")
        }
        // Postgres drops the padding if it makes text of the choice.
        of if of.sql == Sql::Mixed
            && has(|it| matches!(it, Sql::Padded(_)))
            && has(|it| !matches!(it, Sql::Padded(_))) =>
        {
            (MIXED.0, "put the `char` in `rtrim(…)`")
        }
        _ => return None,
    };
    Some(Flaw::of(&choice.of, Harm::OtherValue, what, fix))
}

/// The type that two values have in common, in one of their two orders.
fn beside<'t>(a: &Type<'t>, b: &Type<'t>) -> Option<Sql<'t>> {
    use Sql::*;
    let type_name = |it: &Type<'t>| it.column.map(|it| &it.type_name);
    Some(match (a.sql, b.sql) {
        (Other, Other) if type_name(a) != type_name(b) => return None,
        _ if a.sql == b.sql => a.sql,
        (Integer, Boolean) => Integer,
        (Numeric(_), Numeric(_)) => Numeric(None),
        (Decimal, Integer | Numeric(_)) | (Numeric(_), Integer) => Decimal,
        (Single, Integer | Decimal) => Single,
        (Real, Integer | Decimal | Numeric(_) | Single | Number) => Real,
        (Number, Boolean | Integer | Decimal) => Number,
        (Text, Uuid | Enum(_)) | (Enum(_), Enum(_)) => Text,
        (Padded(_), Padded(_)) => Padded(None),
        (TimestampText, Timestamp { .. }) => TimestampText,
        (Json(Origin::Unknown), Json(_)) => a.sql,
        (Untyped(Origin::Field), Untyped(_) | Text) => a.sql,
        (Untyped(Origin::Claim), Untyped(Origin::Parameter)) => a.sql,
        (Untyped(Origin::Member), Untyped(Origin::Element)) => a.sql,
        (Untyped(Origin::Claim | Origin::Parameter), Text | Uuid | Enum(_)) => {
            if b.text.is_exact() {
                a.sql
            } else {
                Text
            }
        }
        // MySQL gives a member a collation of its own.
        (Untyped(Origin::Member), Text)
            if a.is_of_mysql() && (b.text.collation.is_some() || b.is_cast_in_mysql()) =>
        {
            return None;
        }
        (Untyped(Origin::Member), Integer | Real | Number)
            if a.is_of_mysql() && (b.is_bits || b.sql != Integer) =>
        {
            return None;
        }
        (Untyped(_), Text) if b.text.is_exact() => a.sql,
        (Untyped(_), Boolean | Integer | Real | Number) => a.sql,
        (Untyped(Origin::Claim | Origin::Parameter), Date) => Date,
        _ => return None,
    })
}

/// The same, where one of them is a constant of the type `own`.
fn beside_a_constant<'t>(
    common: &Type<'t>,
    constant: &Value,
    own: Sql<'t>,
    options: ValueOptions,
) -> Sql<'t> {
    use Sql::*;
    let text = match (common.sql, constant) {
        (Untyped(_), Value::Text(_) | Value::Integer(_) | Value::Real(_)) => return common.sql,
        // Postgres would round it.
        (Single, Value::Integer(integer)) if integer.unsigned_abs() > 1 << f32::MANTISSA_DIGITS => {
            return Mixed;
        }
        (Boolean, Value::Integer(0 | 1)) => return Boolean,
        (Numeric(_), _) if matches!(own, Integer | Decimal) => return Numeric(None),
        (_, Value::Text(text)) => text,
        _ => {
            let own = Type::new(own, 0);
            return beside(common, &own).or_else(|| beside(&own, common)).unwrap_or(Mixed);
        }
    };
    let time = crate::expr::Time::parse(text).ok();
    match common.sql {
        Text | Other => common.sql,
        Array(element) if is_written_as_array(text, element) => common.sql,
        Json(_) if !(common.is_of_mysql() && common.column.is_some()) => common.sql,
        Enum(labels) if labels.iter().any(|it| it == text) => common.sql,
        Enum(_) => Text,
        Uuid => Uuid,
        Padded(length) if length == Some(text.chars().count()) => common.sql,
        Padded(_) if !text.ends_with(' ') => Padded(None),
        Numeric(Some(scale)) if is_written_with_scale(text, scale) => common.sql,
        Numeric(_) => Numeric(None),
        Date if time.is_some_and(|it| it.kind == Kind::Date) && is_written_as_time(text) => Date,
        Timestamp { .. } | TimestampText if time.is_some() && common.is_of_mysql() => TimestampText,
        Timestamp { .. } if time.is_some() => common.sql,
        Time if as_written(text, common, options).is_some() => Time,
        _ => Mixed,
    }
}

fn conversion(common: &Type, choice: &Operand, options: ValueOptions) -> Read {
    use Sql::*;
    match (common.sql, choice.of.sql) {
        (Decimal, Numeric(_)) => Read::Exact,
        (Real, Single) => WIDENED,
        // A constant is a real wherever it is needed as one.
        (Real | Single, Integer | Decimal | Numeric(_))
            if choice.constant.is_none() || choice.of.has_many_digits =>
        {
            AS_REAL
        }
        (Uuid, Quoted) => choice.text().and_then(respelt_uuid).map_or(Read::AsIs, Read::Respelt),
        // A constant of the first or the last year also stands for an infinity, and on MySQL the first for a zero date.
        (_, Quoted)
            if choice.text().is_some_and(|it| {
                it.starts_with("9999") && !common.is_of_mysql() || it.starts_with("0000")
            }) =>
        {
            Read::AsIs
        }
        (Time | Timestamp { .. } | TimestampText, Quoted) => {
            choice.text().and_then(|it| as_written(it, common, options)).map_or(Read::AsIs, Read::Respelt)
        }
        _ => Read::AsIs,
    }
}
