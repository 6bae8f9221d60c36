//! Exact arithmetic, as sources do it on `numeric` and `DECIMAL`. A real stands for the fewest digits that read back as it.

use std::cmp::Ordering;
use std::num::NonZeroU64;

use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive, Zero};
use bucketsync_model::{Value, WideNumber};

use super::scalar::{as_numeric, as_real, as_text, real, unsigned};
use super::{Failure, Function, Outcome};

/// Bounds the time that one operation takes.
const MAX_DIGITS: usize = 1000;
const DECIMAL128_DIGITS: NonZeroU64 = NonZeroU64::new(34).unwrap();
const TOO_LONG: Failure = "a number has over 1,000 digits";
pub const OVERFLOW: Failure = "the number does not fit in an integer";

enum Number {
    Finite(BigDecimal),
    /// NaN or an infinity.
    Other(f64),
}

fn number(value: &Value) -> Result<Number, Failure> {
    let text = as_text(value.borrowed()).unwrap_or_default();
    match &*text {
        _ if *value == Value::NAN => Ok(Number::Other(f64::NAN)),
        "NaN" | "Infinity" | "-Infinity" => Ok(Number::Other(text.parse().expect("it is a real"))),
        _ if text.len() > MAX_DIGITS => Err(TOO_LONG),
        _ => match text.trim_ascii().parse::<BigDecimal>() {
            Ok(it) if it.fractional_digit_count().unsigned_abs() > MAX_DIGITS as u64 => Err(TOO_LONG),
            Ok(it) => Ok(Number::Finite(it)),
            Err(_) => Err("text that is no number is used as one"),
        },
    }
}

fn value(number: BigDecimal) -> Value<'static> {
    let digits = if number.is_zero() { "0".into() } else { number.normalized().to_plain_string() };
    WideNumber::stand_in(&digits).unwrap_or_else(|| real(digits.parse().expect("it is in decimal")))
}

/// `function` is one of the exact operators, and neither operand is NULL.
pub fn apply(function: Function, a: &Value, b: &Value) -> Outcome<'static> {
    use Function as F;
    macro_rules! operate {
        ($a:expr, $b:expr) => {
            match function {
                F::ExactAdd => $a + $b,
                F::ExactSubtract => $a - $b,
                F::ExactMultiply => $a * $b,
                _ if $b.is_zero() => return Ok(Value::Null),
                F::ExactDivide | F::Quotient => $a / $b,
                _ => $a % $b,
            }
        };
    }
    if let (&Value::Integer(a), &Value::Integer(b)) = (a, b)
        && !matches!(function, F::ExactDivide | F::Quotient)
        && let Ok(result) = i64::try_from(operate!(i128::from(a), i128::from(b)))
    {
        return Ok(Value::Integer(result));
    }
    Ok(match [number(a)?, number(b)?] {
        [Number::Finite(a), Number::Finite(b)] if function == F::Quotient => decimal128(operate!(a, b)),
        [Number::Finite(a), Number::Finite(b)] => value(operate!(a, b)),
        operands => {
            let [a, b] = operands.map(|it| match it {
                Number::Finite(finite) => finite.to_f64().unwrap_or(f64::NAN),
                Number::Other(other) => other,
            });
            Some(operate!(a, b)).filter(|it| !it.is_nan()).map_or(Value::NAN, Value::Real)
        }
    })
}

/// As [`Function::ExactOfMember`].
pub fn of_member(text: Value, takes_its_start: bool) -> Outcome<'static> {
    let zero = Value::Integer(0);
    match (apply(Function::ExactAdd, &text, &zero), takes_its_start) {
        (Ok(number), true) if is_number(&number) && as_real(&number).is_finite() => Ok(number),
        (_, true) => Ok(as_numeric(text)),
        // Without `fixed_json_extract`, this is JSON's null.
        (Err(_), false) if text == Value::Text("null".into()) => Ok(Value::Null),
        (outcome, false) => outcome,
    }
}

fn decimal128(number: BigDecimal) -> Value<'static> {
    value(number.with_precision_round(DECIMAL128_DIGITS, RoundingMode::HalfEven))
}

/// MongoDB's arithmetic where an operand is a `Decimal128`. Neither is NULL.
pub fn as_decimal128(function: Function, [a, b]: [Value; 2]) -> Outcome<'static> {
    let result = apply(function.exact().unwrap_or(function), &a, &b)?;
    Ok(match WideNumber::of(&result).map(|_| number(&result)).transpose()? {
        Some(Number::Finite(wide)) => decimal128(wide),
        _ => result,
    })
}

/// `function` is one of the operators on bits, for operands that are unsigned.
pub fn on_bits(function: Function, a: &Value, b: &Value) -> Outcome<'static> {
    let [a, b] = [a, b].map(|it| as_text(it.borrowed())?.parse::<u64>().ok());
    let (a, b) = a.zip(b).ok_or(OVERFLOW)?;
    let bits = match function {
        Function::BitAnd => a & b,
        Function::BitOr => a | b,
        Function::ShiftLeft => a.unbounded_shl(b.min(64) as u32),
        _ => a.unbounded_shr(b.min(64) as u32),
    };
    Ok(unsigned(&bits.to_be_bytes()))
}

/// The nearest integer. A half goes away from zero.
pub fn round(value: &Value) -> Outcome<'static> {
    if let Value::Integer(integer) = value {
        return Ok(Value::Integer(*integer));
    }
    let Number::Finite(number) = number(value)? else { return Err(OVERFLOW) };
    number.with_scale_round(0, RoundingMode::HalfUp).to_i64().map(Value::Integer).ok_or(OVERFLOW)
}

/// The number that has the first `count` digits of a real.
pub fn significant(real: f64, count: i64) -> Outcome<'static> {
    if !real.is_finite() {
        return Ok(Value::Real(real));
    }
    let digits = format!("{real:.*e}", count.clamp(1, 17) as usize - 1);
    digits.parse().map(value).or(Err(TOO_LONG))
}

pub fn abs(WideNumber(digits): WideNumber) -> Value<'static> {
    WideNumber::stand_in(digits.trim_start_matches('-')).unwrap_or_default()
}

pub fn is_number(value: &Value) -> bool {
    matches!(value, Value::Integer(_) | Value::Real(_)) || WideNumber::of(value).is_some()
}

/// A wide number sorts among the others.
#[cold]
pub fn compare(wide: &Value, other: &Value) -> Option<Ordering> {
    if !is_number(other) {
        return Some(Ordering::Less);
    }
    let order = match (number(wide).ok()?, number(other).ok()?) {
        (Number::Finite(a), Number::Finite(b)) => a.cmp(&b),
        _ => 0.0.partial_cmp(&as_real(other))?,
    };
    Some(order)
}

/// `floor`, `ceil` or `round`, to this many digits after the point. NaN and the infinities stay as they are.
pub fn to_places(function: Function, number_given: Value, places: i64) -> Outcome<'static> {
    let mode = match function {
        Function::Floor => RoundingMode::Floor,
        Function::Ceil => RoundingMode::Ceiling,
        Function::RoundHalfEven => RoundingMode::HalfEven,
        _ => RoundingMode::HalfUp,
    };
    Ok(match (&number_given, mode) {
        (Value::Integer(_), _) if places >= 0 => number_given.into_owned(),
        (Value::Real(real), RoundingMode::Floor) => Value::Real(real.floor()),
        (Value::Real(real), RoundingMode::Ceiling) => Value::Real(real.ceil()),
        _ => match number(&number_given)? {
            Number::Finite(it) => {
                value(it.with_scale_round(places.clamp(-(MAX_DIGITS as i64), MAX_DIGITS as i64), mode))
            }
            Number::Other(other) if other.is_nan() => Value::NAN,
            Number::Other(infinity) => Value::Real(infinity),
        },
    })
}
