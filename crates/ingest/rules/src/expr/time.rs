//! `datetime`, `unixepoch` and the days between two dates. They work in UTC, to the millisecond, and never read a clock.

use bucketsync_model::{FarTime, Value};
use jiff::SignedDuration;
use jiff::civil::{self, DateTime};
use jiff::fmt::temporal::Pieces;

use super::Outcome;
use super::calendar::{Kind, Time};
use super::interval::DAY;

const EPOCH: DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);
const JULIAN_DAY_OF_EPOCH: f64 = 2_440_587.5;

type Modifiers<'a> = [Option<Value<'a>>; 2];

fn has(modifiers: &Modifiers, prefix: &str) -> bool {
    modifiers.iter().any(|modifier| matches!(modifier, Some(Value::Text(text)) if text.starts_with(prefix)))
}

/// ISO 8601 text, or a number: a Julian day, or with `unixepoch` seconds since 1970.
fn parse(value: &Value, modifiers: &Modifiers) -> Option<DateTime> {
    let number = match value {
        Value::Integer(integer) => *integer as f64,
        Value::Real(real) => *real,
        Value::Text(text) if let Ok(number) = text.trim().parse() => number,
        Value::Text(text) => {
            let pieces = Pieces::parse(text.trim()).ok()?;
            let offset = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds());
            let local = pieces.date().to_datetime(pieces.time().unwrap_or_default());
            return local.checked_sub(SignedDuration::from_secs(offset.into())).ok();
        }
        _ => return None,
    };
    let seconds =
        if has(modifiers, "unixepoch") { number } else { (number - JULIAN_DAY_OF_EPOCH) * 86_400.0 };
    let milliseconds = Some((seconds * 1000.0).round()).filter(|count| count.is_finite())?;
    EPOCH.checked_add(SignedDuration::from_millis(milliseconds as i64)).ok()
}

/// Down to the millisecond or the second.
fn far_time(value: &Value, modifiers: &Modifiers) -> Option<Time> {
    let Time { micros, .. } = Time::parse(FarTime::of(value)?.text).ok()?;
    let (time, unit) =
        (Time { kind: Kind::Local, micros }, if has(modifiers, "subsec") { 1000 } else { 1_000_000 });
    Some(if time.is_infinite() { time } else { Time { micros: micros - micros.rem_euclid(unit), ..time } })
}

pub fn datetime(value: &Value, modifiers: Modifiers) -> Value<'static> {
    if let Some(far) = far_time(value, &modifiers) {
        return if far.is_infinite() { value.clone().into_owned() } else { far.value() };
    }
    let format = if has(&modifiers, "subsec") { "%Y-%m-%d %H:%M:%S%.3f" } else { "%Y-%m-%d %H:%M:%S" };
    parse(value, &modifiers).map_or(Value::Null, |time| Value::Text(time.strftime(format).to_string().into()))
}

pub fn unixepoch(value: &Value, modifiers: Modifiers) -> Value<'static> {
    if let Some(far) = far_time(value, &modifiers) {
        return Value::Real(far.seconds());
    }
    let Some(time) = parse(value, &modifiers) else { return Value::Null };
    let milliseconds = time.duration_since(EPOCH).as_nanos().div_euclid(1_000_000) as i64;
    if has(&modifiers, "subsec") {
        Value::Real(milliseconds as f64 / 1000.0)
    } else {
        Value::Integer(milliseconds.div_euclid(1000))
    }
}

pub fn days_between(end: &str, start: &str) -> Outcome<'static> {
    match (Time::parse(end)?, Time::parse(start)?) {
        (end, start) if end.is_infinite() || start.is_infinite() => {
            Err("an infinite date cannot be subtracted")
        }
        (end, start) => Ok(Value::Integer(((end.micros - start.micros) / i128::from(DAY)) as i64)),
    }
}
