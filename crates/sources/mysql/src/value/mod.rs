//! One path for a value, however it arrives.
//!
//! A copy gets the bytes that MySQL prints, and the stream [prints](print) the same from the binlog. Those become a tuple's
//! [text](Type::text), which becomes the [value](Type::value) that tablets get.

mod charset;
mod geometry;
mod json;
mod print;

use std::borrow::Cow;

use bucketsync_model::{Value, WideNumber};
use bucketsync_source_api::ValueOptions;
use itertools::Itertools;

pub use self::charset::Charset;
pub use self::print::{decimal_bytes, double as print_double, print};
use crate::column::{Column, Type};
use crate::wire::{identifier, literal};

impl Column {
    /// What to select, so that no digit is lost and no zero is filled in.
    pub fn selection(&self) -> String {
        let name = identifier(&self.name);
        match self.ty {
            Type::Integer { .. } | Type::Decimal { .. } if self.type_name.contains("zerofill") => {
                name + " + 0"
            }
            Type::Float | Type::Double => name + " * 1e0",
            Type::Enum { .. } | Type::Set { .. } => format!("CONVERT({name} USING utf8mb4)"),
            _ => name,
        }
    }
}

impl Type {
    /// Bytes are in hexadecimal.
    #[inline]
    pub fn text<'a>(&self, printed: &'a [u8]) -> Cow<'a, str> {
        match self {
            Self::Text { charset, .. } => charset.decode_apart(printed),
            Self::Binary { .. } | Self::Blob | Self::Bit { .. } | Self::Geometry => {
                hex::encode(printed).into()
            }
            _ => str::from_utf8(printed).map_or_else(|_| String::from_utf8_lossy(printed), Cow::Borrowed),
        }
    }

    /// Whether it is a decimal that can have more digits than a real holds.
    pub fn is_long_decimal(&self) -> bool {
        matches!(self, Self::Decimal { precision, .. } if u32::from(*precision) > f64::DIGITS)
    }

    /// Whether the stream may have this value wrong. The catalog shows `?` for each character of a label that takes four bytes.
    pub fn is_in_doubt(&self, printed: &[u8]) -> bool {
        matches!(self, Self::Enum { .. } | Self::Set { .. }) && printed.contains(&b'?')
    }

    /// SQL for the value that has this text, which uses the column's index. `None` if there is no such value, or no telling.
    pub fn literal(&self, text: &str) -> Option<String> {
        let only = |allowed: &str| {
            let is_allowed = text.bytes().all(|it| it.is_ascii_digit() || allowed.contains(it as char));
            (is_allowed && !text.is_empty()).then_some(text)
        };
        match self {
            Self::Integer { .. } | Self::Year => text.parse::<i128>().ok().map(|it| it.to_string()),
            Self::Decimal { .. } => only("-.").filter(|it| it.parse::<f64>().is_ok()).map(str::to_owned),
            Self::Float | Self::Double => {
                text.parse::<f64>().ok().filter(|it| it.is_finite()).map(|it| format!("{it:e}"))
            }
            Self::Date | Self::DateTime { .. } | Self::Timestamp { .. } | Self::Time { .. } => {
                only("-:. T").map(|text| format!("'{text}'"))
            }
            Self::Text { charset, collation, .. } => Some(format!(
                "_{} X'{}' COLLATE {}",
                charset.name,
                hex::encode(charset.encode(text)?),
                identifier(collation)
            )),
            Self::Binary { .. } | Self::Blob => hex::decode(text).ok().map(|_| format!("X'{text}'")),
            Self::Bit { .. } => u64::from_str_radix(text, 16).ok().map(|it| it.to_string()),
            Self::Enum { .. } | Self::Set { .. } => Some(literal(text)),
            Self::Json | Self::Geometry => None,
        }
    }

    #[inline]
    pub fn value<'a>(&self, text: &'a str, options: ValueOptions) -> Value<'a> {
        // Adding zero turns -0 into 0.
        let real = || text.parse().ok().map(|number: f64| Value::Real(number + 0.0));
        let owned = |text: String| Value::Text(text.into());
        let decoded = match self {
            // It stays text from 2⁶³ on, which SQLite would round to a real.
            Self::Integer { .. } => text.parse().ok().map(Value::Integer),
            // It stays text if a real would lose a digit.
            Self::Decimal { .. } if WideNumber::stand_in(text).is_some() => None,
            Self::Decimal { .. } | Self::Float | Self::Double | Self::Year => real(),
            Self::Date | Self::DateTime { .. } | Self::Timestamp { .. } if !starts_with_date(text) => {
                Some(Value::Null)
            }
            Self::DateTime { .. } | Self::Timestamp { .. } => iso_8601(text, options).map(owned),
            Self::Binary { .. } | Self::Blob | Self::Bit { .. } => {
                hex::decode(text).ok().map(|it| Value::Blob(it.into()))
            }
            Self::Set { .. } => serde_json::to_string(&text.split(',').collect_vec()).ok().map(owned),
            Self::Geometry => hex::decode(text).ok().and_then(|it| geometry::to_json(&it)).map(owned),
            Self::Text { charset, .. } => charset.merged(text).map(owned),
            Self::Date | Self::Time { .. } | Self::Enum { .. } | Self::Json => None,
        };
        decoded.unwrap_or(Value::Text(text.into()))
    }

    /// What conditions and keys read for a number that a real would round, a date that does not exist, an empty set, and text
    /// that Unicode does not tell from another.
    #[inline]
    pub fn stand_in(&self, text: &str, options: ValueOptions) -> Option<Value<'static>> {
        let whole = match self {
            Self::Integer { bytes: 8, unsigned: true } => {
                return WideNumber::stand_in(text).filter(|it| !matches!(it, Value::Integer(_)));
            }
            Self::Decimal { .. } => return WideNumber::stand_in(text),
            Self::Text { charset, .. } if charset.merged(text).is_some() => text.into(),
            Self::Set { .. } if text.is_empty() => "[]".into(),
            Self::Date if !starts_with_date(text) => text.into(),
            Self::DateTime { .. } | Self::Timestamp { .. } if !starts_with_date(text) => {
                iso_8601(text, options)?
            }
            _ => return None,
        };
        Some(Value::Text(whole.into()))
    }
}

/// MySQL can store a zero month or day, and the 31st of any month.
fn starts_with_date(text: &str) -> bool {
    let date = || {
        let (year, month, day) =
            (text.get(..4)?.parse().ok()?, text.get(5..7)?.parse::<u8>().ok()?, text.get(8..10)?);
        time::Date::from_calendar_date(year, month.try_into().ok()?, day.parse().ok()?).ok()
    };
    date().is_some()
}

fn iso_8601(text: &str, options: ValueOptions) -> Option<String> {
    let digits = options.always_iso_8601().max_subsecond_digits?;
    let mut out = String::with_capacity(27);
    out.extend([text.get(..10)?, "T", text.get(11..19)?, if digits > 0 { "." } else { "" }]);
    out.extend(text.get(20..).unwrap_or("").chars().chain(std::iter::repeat('0')).take(digits.into()));
    out.push('Z');
    Some(out)
}
