//! Sync rules count time in microseconds since 1970.

use std::time::SystemTime;

pub fn unix_micros(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}
