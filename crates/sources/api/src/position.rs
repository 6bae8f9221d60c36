//! Places in the source's history.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::Error;

/// Orders the source's transactions: a byte of Postgres's WAL, say, or a count. It prints as two halves: `16/B374D848`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    pub const MAX: Self = Self(u64::MAX);
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let half = |hex| u32::from_str_radix(hex, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(Self(half(high)? << 32 | half(low)?)))
            .ok_or_else(|| Error::protocol(format!("{text:?} is not a position")))
    }
}

/// All that a connector needs in order to resume at a position, and to prove that the source has not changed its past. It is
/// stored as text with the log's entries, and printed only for the last transaction of each.
#[derive(Clone)]
pub struct Cursor(Arc<dyn fmt::Display + Send + Sync>);

impl Cursor {
    pub fn new(text: impl fmt::Display + Send + Sync + 'static) -> Self {
        Self(Arc::new(text))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for Cursor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::new)
    }
}

impl fmt::Debug for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Tells a transaction from any other that a rolled-back server may commit in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitId {
    #[serde(rename = "lsn")] // Its stored name.
    pub position: Position,
    /// The source's own number for it, or 0.
    #[serde(rename = "xid")] // Its stored name.
    pub id: u32,
    /// When it committed, by the source's clock.
    pub time: SystemTime,
}
