//! A document's fields and JSON's members have no type to review, so each value is checked as it is used.

use bucketsync_model::{FarTime, Value, WideNumber};

use super::decimal::is_number;
use super::scalar::{boolean, is_true, parse_number};
use super::{Failure, Outcome};

pub const UNLIKE: Failure = "values of two types are compared";

/// Fails unless it is a number, or text that spells one.
pub fn number(value: Value<'_>) -> Outcome<'_> {
    const NO_NUMBER: Failure = "a value that is no number is used as one; cast a time with `::timestamptz`";
    match &value {
        // Without `fixed_json_extract`, this is JSON's null.
        Value::Text(text) if text == "null" => Ok(Value::Null),
        Value::Text(text) => {
            WideNumber::stand_in(text).map_or_else(|| parse_number(text).or(Err(NO_NUMBER)), Ok)
        }
        _ if is_number(&value) || value == Value::NAN => Ok(value),
        _ => Err(NO_NUMBER),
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

/// Whether MongoDB would put the two in an order.
pub fn are_comparable(a: &Value, b: &Value) -> bool {
    let is_text = |it: &Value| matches!(it, Value::Text(_)) || FarTime::of(it).is_some();
    [a, b].contains(&&Value::Null) || (is_number(a), is_text(a)) == (is_number(b), is_text(b))
}
