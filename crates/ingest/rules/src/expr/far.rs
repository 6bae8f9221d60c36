//! How a [`FarTime`] compares, and what functions of text see of it.

use std::cmp::Ordering;

use bucketsync_model::{FarTime, Subtyped, Tagged, Value, WideNumber};

use super::calendar::Time;

/// It equals only its own text. Against text that is no time, it lies beyond all but the empty one.
#[cold]
pub fn compare(far: FarTime, other: &Value) -> Ordering {
    let text = match (FarTime::of(other), other) {
        (Some(other), _) => other.text,
        (None, Value::Text(text)) if !text.is_empty() => text,
        (None, Value::Blob(_)) => return Ordering::Less,
        (None, _) => return Ordering::Greater,
    };
    let micros = |text| Time::parse(text).map_or(0, |it| it.micros);
    micros(far.text).cmp(&micros(text)).then_with(|| far.text.cmp(text))
}

/// The text of a far time or a wide number, a binary's bare bytes, or a value without its tag. Any other value stays as it is.
#[inline]
pub fn as_text(value: Value<'_>) -> Value<'_> {
    let value = Tagged::remove(value);
    if let Some(binary) = Subtyped::of(&value) {
        return Value::Blob(binary.bytes.to_vec().into());
    }
    let text = FarTime::of(&value).map(|far| far.text).or_else(|| WideNumber::of(&value).map(|wide| wide.0));
    text.map(|text| Value::Text(text.to_owned().into())).unwrap_or(value)
}

pub fn as_synced(value: Value<'_>) -> Value<'_> {
    let infinity = FarTime::of(&value).filter(|far| !far.synced.is_empty());
    infinity.map(|far| Value::Text(far.synced.to_owned().into())).unwrap_or(value)
}

/// Reads text that spells a far time as one, if it is compared with another time.
pub fn against_a_time<'a>(text: Value<'a>, other: &Value) -> Value<'a> {
    match (&text, other) {
        (Value::Text(own), Value::Text(other))
            if Time::parse(own).is_ok_and(Time::is_far) && Time::parse(other).is_ok() =>
        {
            FarTime { text: own, synced: "" }.value()
        }
        _ => text,
    }
}
