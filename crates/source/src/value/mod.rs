use bucketsync_model::Value;
use serde::{Deserialize, Serialize};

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
}

/// The sync config's choices about values. The default is edition 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueOptions {
    pub timestamps_iso8601: bool,
    /// Has an effect only with `timestamps_iso8601`.
    pub timestamp_max_precision: Precision,
    pub custom_postgres_types: bool,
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
    /// Never fails: text that does not fit the type stays text.
    pub fn decode<'a>(&self, text: &'a str, options: ValueOptions) -> Value<'a> {
        todo!()
    }
    pub(crate) fn extends(&self, earlier: &Type) -> bool {
        todo!()
    }
}
