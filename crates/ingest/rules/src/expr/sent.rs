//! The form in which tablets get a computed value. Conditions have stand-ins for values that SQLite lacks, and tablets do not.

use bucketsync_model::{Value, WideNumber};

use super::far;
use super::scalar::{as_real, real};

/// What kind of value is sent. It is the second argument of [`Function::Sent`](super::Function::Sent).
#[derive(Clone, Copy)]
pub enum Sending {
    Plain,
    /// A real of 32 bits.
    Single,
    /// An exact number. It is sent as text if a real would lose a digit, or if it is NaN.
    Exact,
    /// An exact number whose digits may never end. It is sent as the nearest real.
    Quotient,
    /// The same for a number that may also be a real, and so is NULL if it is NaN.
    Rounded,
}

pub fn sent(value: Value<'_>, sending: i64) -> Value<'_> {
    let is = |kind: Sending| sending == kind as i64;
    match value {
        _ if value == Value::NAN && (is(Sending::Exact) || is(Sending::Quotient)) => {
            Value::Text("NaN".into())
        }
        _ if value == Value::NAN => Value::Null,
        // A column has the fewest digits that tell its value from other such reals.
        Value::Real(wide) if is(Sending::Single) => real((wide as f32).to_string().parse().unwrap_or(wide)),
        _ if (is(Sending::Quotient) || is(Sending::Rounded))
            && WideNumber::of(&value).is_some_and(|it| it.0.contains('.')) =>
        {
            real(as_real(&value))
        }
        _ => far::as_text(value),
    }
}
