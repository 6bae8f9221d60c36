//! Sync rules count time in microseconds since 1970.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

pub fn unix_micros(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}

/// Bounds on what the source's clock shows, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTime {
    pub earliest: i64,
    pub latest: i64,
}

impl SourceTime {
    /// The bounds after a while, of which only the least and the greatest length are known.
    pub fn after(self, least: Duration, most: Duration) -> Self {
        Self {
            earliest: self.earliest + least.as_micros() as i64,
            latest: self.latest + most.as_micros() as i64,
        }
    }

    /// The time within the bounds that is closest to this one.
    pub fn nearest(self, time: i64) -> i64 {
        time.max(self.earliest).min(self.latest)
    }
}
