//! Conversion, comparison and arithmetic, by SQLite's rules for values without affinity.

use std::borrow::Cow;
use std::cmp::Ordering;

use bucketsync_model::{FarTime, Tagged, Value, WideNumber};

use super::{Outcome, decimal, far};

/// 2^63, the first real above every integer.
const INTEGER_END: f64 = i64::MAX as f64;

/// A value as expressions see it: NaN is NULL.
#[inline]
pub fn read<'a>(value: &'a Value) -> Value<'a> {
    match value {
        Value::Real(number) => real(*number),
        _ => value.borrowed(),
    }
}

pub fn real(real: f64) -> Value<'static> {
    if real.is_nan() { Value::Null } else { Value::Real(real) }
}

pub fn boolean(holds: bool) -> Value<'static> {
    Value::Integer(holds.into())
}

pub fn is_true(value: &Value) -> bool {
    as_real(value) != 0.0
}

pub fn type_name(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Integer(_) => "integer",
        Value::Real(_) => "real",
        Value::Text(_) => "text",
        Value::Blob(_) => "blob",
    }
}

pub fn exact_integer(real: f64) -> Option<i64> {
    (real.fract() == 0.0 && (-INTEGER_END..INTEGER_END).contains(&real)).then_some(real as i64)
}

/// Numbers sort before text, and text before blobs. NULL compares with nothing.
pub fn compare(a: &Value, b: &Value) -> Option<Ordering> {
    use Value::*;
    match (a, b) {
        (Null, _) | (_, Null) => None,
        (Integer(a), Integer(b)) => Some(a.cmp(b)),
        (Real(a), Real(b)) => a.partial_cmp(b),
        // Rounding to a real can make a tie, which the exact values then settle.
        (Integer(a), Real(b)) => Some((*a as f64).partial_cmp(b)?.then(i128::from(*a).cmp(&(*b as i128)))),
        (Real(_), Integer(_)) => compare(b, a).map(Ordering::reverse),
        (Text(a), Text(b)) => Some(a.cmp(b)),
        _ if let Some(a) = Tagged::of(a) => compare(&a.untagged(), b),
        _ if let Some(b) = Tagged::of(b) => compare(a, &b.untagged()),
        _ if WideNumber::of(a).is_some() => decimal::compare(a, b),
        _ if WideNumber::of(b).is_some() => decimal::compare(b, a).map(Ordering::reverse),
        _ if let Some(a) = FarTime::of(a) => Some(far::compare(a, b)),
        _ if let Some(b) = FarTime::of(b) => Some(far::compare(b, a).reverse()),
        (Blob(a), Blob(b)) => Some(a.cmp(b)),
        (Integer(_) | Real(_), _) | (Text(_), Blob(_)) => Some(Ordering::Less),
        (Text(_) | Blob(_), _) => Some(Ordering::Greater),
    }
}

/// A real is written as JavaScript does: `3`, `0.5`, `1e+21`.
pub fn as_text(value: Value<'_>) -> Option<Cow<'_, str>> {
    Some(match far::as_text(value) {
        Value::Null => return None,
        Value::Integer(integer) => integer.to_string().into(),
        Value::Real(real) => ryu_js::Buffer::new().format(real).to_owned().into(),
        Value::Text(text) => text,
        Value::Blob(blob) => String::from_utf8_lossy(&blob).into_owned().into(),
    })
}

/// The leading part of `text` that is a number: as far as it is an integer, and in full.
fn numeric_prefix(text: &str) -> (&str, &str) {
    let text = text.trim_ascii_start();
    let is = |at: usize, options: &[u8]| text.as_bytes().get(at).is_some_and(|byte| options.contains(byte));
    let past_sign = |at: usize| at + usize::from(is(at, b"+-"));
    let past_digits =
        |at: usize| at + text.as_bytes()[at..].iter().take_while(|b| b.is_ascii_digit()).count();

    let whole = past_digits(past_sign(0));
    let mut end = if is(whole, b".") { past_digits(whole + 1) } else { whole };
    if is(end, b"eE") && is(past_sign(end + 1), b"0123456789") {
        end = past_digits(past_sign(end + 1));
    }
    (&text[..whole], &text[..end])
}

/// The number that text starts with, or 0.
fn as_number(value: &Value) -> Value<'static> {
    match *value {
        Value::Integer(integer) => Value::Integer(integer),
        Value::Real(real) => Value::Real(real),
        _ => {
            let text = as_text(value.borrowed()).unwrap_or_default();
            let (_, number) = numeric_prefix(&text);
            let real = || number.parse().map(Value::Real);
            number.parse().map(Value::Integer).or_else(|_| real()).unwrap_or(Value::Integer(0))
        }
    }
}

/// The number that all of the text spells.
pub fn parse_number(text: &str) -> Outcome<'static> {
    let text = text.trim_ascii();
    let real = || text.parse().ok().filter(|real: &f64| real.is_finite()).map(Value::Real);
    text.parse()
        .ok()
        .map(Value::Integer)
        .or_else(real)
        .ok_or("text that is no number is compared with a number")
}

pub fn as_real(value: &Value) -> f64 {
    match *value {
        Value::Null => 0.0,
        Value::Integer(integer) => integer as f64,
        Value::Real(real) => real,
        _ => as_real(&as_number(value)),
    }
}

/// Rounds towards zero, and saturates.
pub fn as_integer(value: &Value) -> i64 {
    match *value {
        Value::Integer(integer) => integer,
        Value::Real(real) => real as i64,
        _ => {
            let text = as_text(value.borrowed()).unwrap_or_default();
            let (whole, _) = numeric_prefix(&text);
            whole.parse().unwrap_or_else(|_| whole.parse::<f64>().unwrap_or(0.0) as i64)
        }
    }
}

/// Text becomes an integer where that loses nothing. A number stays as it is.
pub fn as_numeric(value: Value) -> Value<'static> {
    const EXACT: f64 = (1u64 << 51) as f64;
    match (&value, as_number(&value)) {
        (Value::Text(_) | Value::Blob(_), Value::Real(real)) if real.fract() == 0.0 && real.abs() < EXACT => {
            Value::Integer(real as i64)
        }
        (_, number) => number,
    }
}

/// Integers that overflow are worked out again as reals. Infinity less infinity is NaN, as in the sources.
pub fn arithmetic(
    a: &Value,
    b: &Value,
    on_integers: fn(i64, i64) -> Option<i64>,
    on_reals: fn(f64, f64) -> f64,
) -> Value<'static> {
    match (as_number(a), as_number(b)) {
        (Value::Integer(a), Value::Integer(b)) if let Some(result) = on_integers(a, b) => {
            Value::Integer(result)
        }
        (a, b) => {
            Some(on_reals(as_real(&a), as_real(&b))).filter(|it| !it.is_nan()).map_or(Value::NAN, Value::Real)
        }
    }
}

pub fn remainder(a: &Value, b: &Value) -> Value<'static> {
    match (as_integer(b), as_number(a), as_number(b)) {
        (0, ..) => Value::Null,
        (divisor, Value::Integer(a), Value::Integer(_)) => Value::Integer(a.wrapping_rem(divisor)),
        (divisor, ..) => Value::Real(as_integer(a).wrapping_rem(divisor) as f64),
    }
}

pub fn shift_left(value: &Value, by: i64) -> Value<'static> {
    let (value, distance) = (as_integer(value), by.unsigned_abs().min(64) as u32);
    Value::Integer(if by < 0 { value.unbounded_shr(distance) } else { value.unbounded_shl(distance) })
}

/// Of at most eight bytes, the highest first.
pub fn unsigned(bytes: &[u8]) -> Value<'static> {
    let number = bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
    number
        .try_into()
        .map_or_else(|_| WideNumber::stand_in(&number.to_string()).unwrap_or_default(), Value::Integer)
}

pub fn abs(value: &Value) -> Outcome<'static> {
    match value {
        Value::Integer(integer) => integer.checked_abs().map(Value::Integer).ok_or("the integer overflows"),
        _ => Ok(Value::Real(as_real(value).abs())),
    }
}
