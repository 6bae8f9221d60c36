//! The request that opens a stream. Every field is optional, `null` counts as absent, and unknown fields
//! are ignored.

use std::collections::BTreeMap;
use std::fmt;

use bucketsync_model::WireId;
use serde::{Deserialize, Deserializer, de};
use serde_json::{Map, Value};

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct StreamRequest {
    /// Where the tablet stopped. This grants nothing, and may name buckets that never existed.
    #[serde(deserialize_with = "null_as_default")]
    pub buckets: Vec<BucketPosition>,
    /// Names the tablet's local database, and scopes its write checkpoints. Empty if it gave none.
    #[serde(deserialize_with = "null_as_default")]
    pub client_id: String,
    /// Connection parameters. They are not authenticated.
    #[serde(deserialize_with = "null_as_default")]
    pub parameters: Map<String, Value>,
    #[serde(deserialize_with = "null_as_default")]
    pub streams: Streams,
    /// What the app says of itself. Only operators see it.
    #[serde(deserialize_with = "null_as_default")]
    pub app_metadata: BTreeMap<String, Value>,
    /// Our extension: asks for [`LiveRows`](crate::LiveRows) in each bucket entry.
    #[serde(deserialize_with = "null_as_default")]
    pub live_digest: bool,
    /// It asks for nothing, but the stock SDKs' SQLite core always sets it.
    #[serde(deserialize_with = "is_true")]
    pub binary_data: bool,
    /// Whether the client is known to take a line's ops in any order. The server decides that.
    #[serde(skip)]
    pub takes_any_order: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct BucketPosition {
    pub name: String,
    #[serde(deserialize_with = "decimal_id")]
    pub after: WireId,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default)]
pub struct Streams {
    /// Whether also to sync the `auto_subscribe` streams and all bucket definitions.
    #[serde(deserialize_with = "null_as_true")]
    pub include_defaults: bool,
    #[serde(deserialize_with = "null_as_default")]
    pub subscriptions: Vec<Subscription>,
    /// Whether the request had this object. Clients that send it need no field that they do not read.
    #[serde(skip, default = "given")]
    pub is_given: bool,
}

impl Default for Streams {
    fn default() -> Self {
        Self { include_defaults: true, subscriptions: Vec::new(), is_given: false }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Subscription {
    pub stream: String,
    #[serde(default, deserialize_with = "null_as_default")]
    pub parameters: Map<String, Value>,
    pub override_priority: Option<u8>,
}

fn given() -> bool {
    true
}

fn null_as_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

fn null_as_true<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or(true))
}

fn is_true<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    Ok(Value::deserialize(from)? == true)
}

fn decimal_id<'de, D: Deserializer<'de>>(from: D) -> Result<WireId, D::Error> {
    struct Decimal;

    impl de::Visitor<'_> for Decimal {
        type Value = WireId;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an op id from 0 to 2^63-1, as a decimal string")
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<WireId, E> {
            let id = text.parse::<i64>().ok().and_then(|id| u64::try_from(id).ok());
            id.map(WireId).ok_or_else(|| E::invalid_value(de::Unexpected::Other("other text"), &self))
        }
    }

    from.deserialize_str(Decimal)
}
