//! How short of CPU this process is.
//!
//! A leader that lacks CPU saves some by making fewer entries: it leaves Postgres unread for longer, and gathers several reads
//! into an entry. The server measures the pressure, and those two waits follow it.
//! See journal/decisions/load/one-wait-for-a-commit.md.
//!
//! Until the pressure has been measured, it counts as full.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

static PRESSURE: AtomicU64 = AtomicU64::new(1f64.to_bits());

/// Takes 0 for CPU to spare, 1 for none, or anything between.
pub fn set(pressure: f64) {
    PRESSURE.store(pressure.clamp(0.0, 1.0).to_bits(), Relaxed);
}

/// A wait that grows with the pressure from `shortest` to `longest`. It is never more than `longest`.
pub fn delay(shortest: Duration, longest: Duration) -> Duration {
    longest - longest.saturating_sub(shortest).mul_f64(1.0 - f64::from_bits(PRESSURE.load(Relaxed)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_is_longest_until_the_pressure_is_known_and_then_follows_it() {
        let millis = |shortest, longest| {
            delay(Duration::from_millis(shortest), Duration::from_millis(longest)).as_millis()
        };
        assert_eq!(millis(8, 40), 40);
        for (pressure, expected) in [(0.0, 8), (0.5, 24), (7.0, 40)] {
            set(pressure);
            assert_eq!((millis(8, 40), millis(8, 2)), (expected, 2));
        }
    }
}
