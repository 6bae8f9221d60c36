//! A document's fields, JSON's members and a token's claims have no type to review, so each value is checked as it is used.

use std::collections::HashSet;

use bucketsync_model::{FarTime, Value, WideNumber};
use itertools::Itertools;

use super::decimal::is_number;
use super::encode::push_key;
use super::scalar::{
    as_integer, as_numeric, as_text, boolean, compare, exact_integer, is_true, parse_number,
};
use super::{Expr, Failure, Function, Kind, Outcome, Time, json};

pub const UNLIKE: Failure = "values of two types are compared";

/// Fails unless it is a number, or text that spells one.
pub fn number(value: Value<'_>) -> Outcome<'_> {
    const NO_NUMBER: Failure = "a value that is no number is used as one; cast a time with `::timestamptz`";
    match &value {
        // Without `fixed_json_extract`, this is JSON's null.
        Value::Text(text) if text == "null" => Ok(Value::Null),
        Value::Text(text) => parse_exactly(text).or(Err(NO_NUMBER)),
        _ if is_number(&value) || value == Value::NAN => Ok(value),
        _ => Err(NO_NUMBER),
    }
}

/// Fails on a number that a cast to integer would change.
pub fn whole(value: Value<'_>) -> Outcome<'_> {
    let is_changed = match value {
        Value::Real(real) => exact_integer(real).is_none(),
        _ => WideNumber::of(&value).is_some() || value == Value::NAN,
    };
    if is_changed {
        Err("a number that is no integer is cast to one; write `floor(…)` first")
    } else {
        Ok(value)
    }
}

/// What MySQL takes a value for beside a number, if it is text that spells none.
pub fn leading_number(value: &Value) -> Option<Value<'static>> {
    matches!(value, Value::Text(text) if spelt_number(text).is_none()).then(|| as_numeric(value.borrowed()))
}

/// The number that all of the text spells, with every digit if it is whole.
pub fn parse_exactly(text: &str) -> Outcome<'static> {
    WideNumber::stand_in(text).map_or_else(|| parse_number(text), Ok)
}

/// Postgres's cast, which takes any start of `true`, `false`, `yes` or `no`.
pub fn as_boolean(value: &Value) -> Outcome<'static> {
    const NO_BOOLEAN: Failure = "the value is no boolean";
    let word = match value {
        Value::Integer(integer) => return Ok(boolean(*integer != 0)),
        Value::Text(text) => text.trim_ascii().to_ascii_lowercase(),
        _ => return Err(NO_BOOLEAN),
    };
    let starts = |words: [&str; 4]| words.iter().any(|it| it.starts_with(&word));
    match (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"])) {
        (is_true, is_false) if is_true != is_false => Ok(boolean(is_true)),
        _ => Err(NO_BOOLEAN),
    }
}

/// A flag is set unless it plainly is not.
pub fn is_set(value: &Value) -> Value<'static> {
    boolean(match value {
        Value::Text(text) if ["", "false", "null"].contains(&&**text) => false,
        Value::Text(text) => parse_number(text).ok().is_none_or(|it| is_true(&it)),
        Value::Blob(_) => true,
        number => is_true(number),
    })
}

/// Whether MongoDB would put the two in an order, and that is the order which they have here.
pub fn are_comparable(a: &Value, b: &Value) -> bool {
    let kind = |it: &Value| (is_number(it), date(it).is_some());
    [a, b].contains(&&Value::Null) || kind(a) == kind(b) && has_an_order(a) && has_an_order(b)
}

/// The text of an object or an array does not sort as its values do, and MongoDB sorts binaries by their length.
pub fn has_an_order(value: &Value) -> bool {
    match value {
        Value::Text(text) => !(text.starts_with(['{', '[']) && json::is_valid(text)),
        Value::Blob(_) => is_number(value) || FarTime::of(value).is_some(),
        _ => true,
    }
}

/// The time of a document's date. That is held as text, in a form that always has the zone `Z`.
pub fn date(value: &Value) -> Option<Time> {
    let text = match (FarTime::of(value), value) {
        (Some(far), _) => far.text,
        (None, Value::Text(text)) if text.ends_with('Z') && matches!(text.len(), 20 | 24) => text,
        _ => return None,
    };
    Time::parse(text).ok()
}

/// Both as microseconds, if one is a [`date`] and the other is text that spells a time.
pub fn as_instants(a: &Value, b: &Value) -> Option<[i64; 2]> {
    let spelt = |it: &Value| if let Value::Text(text) = it { Time::parse(text).ok() } else { None };
    let (a, b) = match (date(a), date(b)) {
        (None, None) => return None,
        (first, second) => (first.or_else(|| spelt(a))?, second.or_else(|| spelt(b))?),
    };
    Some([a, b].map(Time::saturated_micros))
}

/// The number that text spells. JSON's true and false are 1 and 0.
pub fn spelt_number(text: &str) -> Option<Value<'static>> {
    let flag = || ["false", "true"].iter().position(|it| it.eq_ignore_ascii_case(text));
    parse_exactly(text).ok().or_else(|| Some(Value::Integer(flag()? as i64)))
}

/// The integer of up to 64 bits, signed or not, that has just this text.
pub fn spelt_integer(text: &str) -> Option<Value<'static>> {
    let integer = text.parse::<i128>().ok().filter(|it| (i64::MIN.into()..=u64::MAX.into()).contains(it))?;
    (integer.to_string() == text).then(|| parse_exactly(text).ok())?
}

/// JSON has no number for these, so an issuer must send their text.
fn non_finite(text: &str) -> Option<Value<'static>> {
    let real = text.parse::<f64>().ok().filter(|it| !it.is_finite())?;
    Some(if real.is_nan() { Value::NAN } else { Value::Real(real) })
}

pub fn canonical_object_id(text: &str) -> Option<String> {
    (text.len() == 24 && text.bytes().all(|it| it.is_ascii_hexdigit())).then(|| text.to_ascii_lowercase())
}

pub fn canonical_uuid(text: &str) -> Option<String> {
    Some(uuid::Uuid::try_parse(text).ok()?.hyphenated().to_string())
}

/// The ways in which a config may have a document's date written, if the text spells one.
fn as_dates(text: &str) -> Vec<String> {
    let time = Time::parse(text)
        .ok()
        .filter(|it| it.micros % 1000 == 0 && text.starts_with(|it: char| it.is_ascii_digit()));
    let Some(Value::Text(iso)) = time.map(|it| Time { kind: Kind::Local, ..it }.value()) else {
        return Vec::new();
    };
    let [second, millisecond] =
        ["2024-03-06T12:00:00", "2024-03-06T12:00:00.000"].map(|it| format!("{}Z", &iso[..it.len()]));
    vec![millisecond.replace('T', " "), millisecond, second]
}

/// What else an issuer may mean by a claim: 7 by "7", "7" by 7, true by "true", and a UUID, an ObjectId, a date,
/// an array or an object by any of its spellings.
pub fn other_spellings(value: &Value) -> Vec<Value<'static>> {
    let text = |text: String| Value::Text(text.into());
    match value {
        Value::Text(own) => {
            let id = canonical_uuid(own).or_else(|| canonical_object_id(own));
            let as_json = [true, false].into_iter().filter_map(|has_spaces| json::as_stored(own, has_spaces));
            let texts = id.into_iter().chain(as_dates(own)).chain(as_json).filter(|it| it != own).dedup();
            spelt_number(own).or_else(|| non_finite(own)).into_iter().chain(texts.map(text)).collect()
        }
        _ if is_number(value) => {
            let whole =
                if let Value::Real(real) = value { exact_integer(*real).map(Value::Integer) } else { None };
            let digits = as_text(whole.unwrap_or(value.borrowed())).unwrap_or_default().into_owned();
            let flag = ["0", "1"].iter().position(|it| *it == digits).map(|it| (it == 1).to_string());
            [digits].into_iter().chain(flag).map(text).collect()
        }
        _ => Vec::new(),
    }
}

/// What else an operand of [`Function::Loosely`] equals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Looseness {
    Typed,
    /// Its text equals the number or the boolean that it spells.
    Untyped,
    /// Any other text also equals the number that it starts with, or else 0.
    RequestToMySql,
    /// It is untyped, and the spaces at the end of either text do not count.
    MemberOfMySql,
}

impl Looseness {
    pub fn of<Leaf>(flag: &Expr<Leaf>) -> Self {
        let all = [Self::Typed, Self::Untyped, Self::RequestToMySql, Self::MemberOfMySql];
        all[flag.as_literal().map_or(0, as_integer) as usize]
    }

    fn matches_in_mysql(self, own: &Value, other: &Value) -> bool {
        match (self, own, other) {
            (Self::RequestToMySql, ..) => {
                leading_number(own).and_then(|it| compare(&it, other)).is_some_and(|it| it.is_eq())
            }
            (Self::MemberOfMySql, Value::Text(a), Value::Text(b)) => {
                a.trim_end_matches(' ') == b.trim_end_matches(' ')
            }
            _ => false,
        }
    }
}

/// Neither is NULL. `None` if one is a number, and the other is untyped text that spells none.
fn are_loosely_equal(a: &Value, b: &Value, is_untyped: [bool; 2]) -> Option<bool> {
    let equal = |a: &Value, b: &Value| compare(a, b).is_some_and(|it| it.is_eq());
    Some(match (a, b) {
        (Value::Text(text), _) if is_untyped[0] && non_finite(text).as_ref() == Some(b) => true,
        (_, Value::Text(text)) if is_untyped[1] && non_finite(text).as_ref() == Some(a) => true,
        (Value::Text(text), number) if is_number(number) && is_untyped[0] => {
            equal(&spelt_number(text)?, number)
        }
        (Value::Text(_), number) if is_number(number) => other_spellings(number).contains(a),
        (number, Value::Text(_)) if is_number(number) => {
            are_loosely_equal(b, a, [is_untyped[1], is_untyped[0]])?
        }
        _ if let Some([a, b]) = as_instants(a, b) => a == b,
        (Value::Text(a), Value::Text(b)) => {
            let is_one = |canonical: fn(&str) -> Option<String>| {
                canonical(a).is_some_and(|it| Some(it) == canonical(b))
            };
            a == b || is_one(canonical_uuid) || is_one(|it| json::as_stored(it, false))
        }
        _ => equal(a, b),
    })
}

/// A test for equality, by [`Function::Loosely`]. With `needs_a_number`, it is `None` if text that spells none meets a number.
pub fn test_loosely<'a>(
    test: Function,
    mut sides: Vec<Value<'a>>,
    flags: [Looseness; 2],
    needs_a_number: bool,
) -> Result<Option<Value<'a>>, Failure> {
    use Function as F;
    let nulls = sides.iter().filter(|it| **it == Value::Null).count();
    let elements;
    let others = match test {
        F::InJson | F::Overlaps if nulls > 0 => return Ok(Some(Value::Null)),
        F::Overlaps => return overlap_loosely([&sides[0], &sides[1]], flags).map(|it| Some(boolean(it))),
        F::InJson => {
            elements = json::elements(&sides[1])?;
            &elements[..]
        }
        _ => &sides[1..],
    };
    let (mut is_found, mut is_unspelt) = (false, false);
    for other in others.iter().filter(|it| **it != Value::Null && sides[0] != Value::Null) {
        let is_equal = match flags[0].matches_in_mysql(&sides[0], other)
            || flags[1].matches_in_mysql(other, &sides[0])
        {
            true => Some(true),
            false => are_loosely_equal(&sides[0], other, flags.map(|it| it != Looseness::Typed)),
        };
        (is_found, is_unspelt) = (is_found || is_equal == Some(true), is_unspelt || is_equal.is_none());
    }
    Ok(Some(match test {
        _ if is_unspelt && needs_a_number && !is_found => return Ok(None),
        F::Is => boolean(is_found || nulls == 2),
        F::Nullif if is_found => Value::Null,
        F::Nullif => sides.swap_remove(0),
        _ if nulls > 0 && !is_found => Value::Null,
        _ => boolean(is_found != (test == F::NotEqual)),
    }))
}

/// Only an untyped array's elements have other spellings. A column's '01' is not the claim 1.
fn overlap_loosely(arrays: [&Value; 2], flags: [Looseness; 2]) -> Result<bool, Failure> {
    let [a, b] = [0, 1].map(|nth| {
        let (mut own, mut others) = (HashSet::new(), HashSet::new());
        let key = |value: &Value| {
            let mut key = String::new();
            push_key(&mut key, value);
            key
        };
        let visit = |element: Value| {
            others.extend(
                (flags[nth] != Looseness::Typed).then(|| other_spellings(&element)).iter().flatten().map(key),
            );
            own.extend((element != Value::Null).then(|| key(&element)));
        };
        json::each_element(arrays[nth], visit).map(|()| (own, others))
    });
    let ((a, spelt_a), (b, spelt_b)) = (a?, b?);
    Ok(!a.is_disjoint(&b) || !a.is_disjoint(&spelt_b) || !spelt_a.is_disjoint(&b))
}
