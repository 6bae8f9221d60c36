//! From the text that Postgres prints to the value that sync rules see.
//!
//! There is one decoder, and copy and stream both give it text printed under the same session settings, so a value
//! cannot depend on how it arrived. Structured values become JSON in a string, and that JSON is always valid.

mod datetime;
mod structured;

use bucketsync_model::{FarTime, Value};
use serde::{Deserialize, Serialize};

use crate::catalog::pairwise;

/// A Postgres type, reduced to what decides how its text is decoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Integer,
    Float,
    Bytea,
    Json,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    /// Every type whose value is its text, `numeric` and `uuid` among them.
    Text,
    /// The OID and name of each label.
    Enum(Vec<(u32, String)>),
    Domain(Box<Type>),
    Array {
        element: Box<Type>,
        delimiter: u8,
        built_in: bool,
    },
    Composite(Vec<(String, Type)>),
    Range(Box<Type>),
    Multirange(Box<Type>),
    /// `regclass` and its like: text that has a schema unless the object is built in. Release 0.1 stored these as
    /// `Text` and left out `public.`, so the difference has their tables compared with the source once.
    ObjectName,
}

/// The sync config's choices about values. The default is edition 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueOptions {
    pub timestamps_iso8601: bool,
    /// Has an effect only with `timestamps_iso8601`.
    pub timestamp_max_precision: Precision,
    pub custom_postgres_types: bool,
    /// Whether a boolean within an array, a composite or a range is `true` or `false`, and not 1 or 0.
    pub fixed_booleans_in_json: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Precision {
    Seconds,
    Milliseconds,
    /// All that Postgres stores, so also the choice for `nanoseconds`.
    #[default]
    Microseconds,
}

impl Type {
    /// Never fails: text that does not fit the type stays text. As in SQLite, NaN is NULL.
    #[inline]
    pub fn decode<'a>(&self, text: &'a str, options: ValueOptions) -> Value<'a> {
        let decoded = match self {
            Self::Text | Self::ObjectName | Self::Json | Self::Enum(_) => None,
            Self::Bool => match text {
                "t" => Some(Value::Integer(1)),
                "f" => Some(Value::Integer(0)),
                _ => None,
            },
            Self::Integer => text.parse().ok().map(Value::Integer),
            // Adding zero turns -0 into 0.
            Self::Float => {
                text.parse().ok().map(|x: f64| if x.is_nan() { Value::Null } else { Value::Real(x + 0.0) })
            }
            Self::Bytea => {
                text.strip_prefix("\\x").and_then(|x| hex::decode(x).ok()).map(|x| Value::Blob(x.into()))
            }
            Self::Date => datetime::date(text),
            Self::Time => datetime::time(text, options),
            Self::Timestamp => Some(datetime::timestamp(text, false, options)),
            Self::TimestampTz => Some(datetime::timestamp(text, true, options)),
            Self::Domain(base) => return base.decode(text, options),
            Self::Range(_) if text == "empty" => None,
            Self::Array { .. } | Self::Composite(_) | Self::Range(_) | Self::Multirange(_) => {
                structured::to_json(self, text, options).map(|json| Value::Text(json.into()))
            }
        };
        decoded.unwrap_or(Value::Text(text.into()))
    }

    /// What conditions and keys read for a value that would not compare as it does in Postgres once it is decoded: NaN, a
    /// [`FarTime`], or an array that has the text of one.
    #[inline]
    pub fn stand_in(&self, text: &str, options: ValueOptions) -> Option<Value<'static>> {
        match self {
            Self::Float => (text == "NaN").then_some(Value::NAN),
            Self::Date | Self::Timestamp | Self::TimestampTz if datetime::is_far(text) => {
                self.far_time(text, options)
            }
            Self::Array { .. } if text.starts_with('[') => {
                structured::with_bounds(self, text, options).map(|json| Value::Text(json.into()))
            }
            Self::Array { .. } if self.has_stand_ins() => {
                structured::with_far_times(self, text, options).map(|json| Value::Text(json.into()))
            }
            Self::Domain(base) => base.stand_in(text, options),
            _ => None,
        }
    }

    fn far_time(&self, text: &str, options: ValueOptions) -> Option<Value<'static>> {
        if text.ends_with("infinity") {
            let Value::Text(synced) = self.decode(text, options) else { return None };
            return Some(FarTime { text, synced: &synced }.value());
        }
        let text = match self {
            Self::Date => text.into(),
            _ => datetime::far_timestamp(text, *self == Self::TimestampTz, options)?,
        };
        Some(FarTime { text: &text, synced: "" }.value())
    }

    /// Whether any of its values has a [stand-in](Self::stand_in), other than for an array's bounds.
    pub fn has_stand_ins(&self) -> bool {
        match self {
            Self::Domain(base) => base.has_stand_ins(),
            Self::Array { element, .. } => **element != Self::Float && element.has_stand_ins(),
            _ => matches!(self, Self::Float | Self::Date | Self::Timestamp | Self::TimestampTz),
        }
    }

    /// Whether each enum label in a value is one of its type's, with an OID that is trusted.
    pub fn has_only_labels(&self, text: &str, is_trusted: &dyn Fn(u32) -> bool) -> bool {
        self.all_scalars(text, &|ty, text| match ty {
            Self::Enum(labels) => labels.iter().any(|(oid, label)| label == text && is_trusted(*oid)),
            _ => true,
        })
    }

    /// Whether a value is a literal of this type, and each scalar within it is accepted.
    pub(crate) fn all_scalars(&self, text: &str, accepts: &dyn Fn(&Type, &str) -> bool) -> bool {
        structured::check_scalars(self, text, accepts).is_some()
    }

    /// Whether every value of `earlier` still prints and decodes as it did. A new enum label changes no row, but a
    /// renamed one does.
    pub fn extends(&self, earlier: &Type) -> bool {
        match (self, earlier) {
            (Self::Enum(now), Self::Enum(then)) => then.iter().all(|label| now.contains(label)),
            (Self::Composite(now), Self::Composite(then)) => {
                pairwise(now, then, |now, then| now.0 == then.0 && now.1.extends(&then.1))
            }
            (Self::Domain(now), Self::Domain(then))
            | (Self::Array { element: now, .. }, Self::Array { element: then, .. })
            | (Self::Range(now), Self::Range(then))
            | (Self::Multirange(now), Self::Multirange(then)) => now.extends(then),
            _ => self == earlier,
        }
    }
}
