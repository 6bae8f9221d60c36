//! The time by which this node ends grants: its own clock, corrected by what the leader last read of the source's.

use std::time::{Duration, Instant, SystemTime};

use bucketsync_model::{SourceTime, unix_micros};
use parking_lot::RwLock;

/// The monotonic clock may stand still while a machine is suspended, so it alone carries a reading on only for this long.
const FRESH: Duration = Duration::from_secs(5);

/// One for the process, like the clock that it corrects.
static READING: RwLock<Option<Reading>> = RwLock::new(None);

#[derive(Clone, Copy)]
struct Reading {
    source: SourceTime,
    at: Instant,
    /// The microseconds by which our clock was then ahead of those bounds, or behind them if negative.
    lead: i64,
}

impl Reading {
    fn correct(&self, ours: i64, age: Duration) -> i64 {
        let nearest = self.source.after(age, age).nearest(ours);
        // Of the two accounts of an old reading, the later one ends grants in time.
        if age < FRESH { nearest } else { nearest.max(ours - self.lead.max(0)) }
    }
}

/// In microseconds since 1970.
pub(crate) fn now() -> i64 {
    let ours = unix_micros(SystemTime::now());
    READING.read().map_or(ours, |reading| reading.correct(ours, reading.at.elapsed()))
}

/// Takes what the source's clock shows at this moment.
pub fn note_source_time(source: SourceTime) {
    let ours = unix_micros(SystemTime::now());
    *READING.write() = Some(Reading { source, at: Instant::now(), lead: ours - source.nearest(ours) });
}

/// The least seconds by which this machine's clock is ahead of the source's, or behind it if negative.
pub fn clock_lead_seconds() -> Option<i64> {
    READING.read().filter(|it| it.at.elapsed() < FRESH).map(|it| it.lead / 1_000_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_reading_corrects_a_steady_error_and_never_delays_an_end() {
        // The source showed 1,000 s. All figures are seconds.
        let now = |lead: i64, ours: i64, age| {
            let source = SourceTime { earliest: 1_000_000_000, latest: 1_000_000_000 };
            let reading = Reading { source, at: Instant::now(), lead: lead * 1_000_000 };
            reading.correct(ours * 1_000_000, Duration::from_secs(age)) / 1_000_000
        };
        assert_eq!(now(0, 5000, 1), 1001, "a jump between two readings");
        assert_eq!([now(180, 1280, 100), now(-180, 920, 100)], [1100; 2], "a steady error");
        assert_eq!([now(180, 1100, 100), now(-180, 1100, 100)], [1100; 2], "a clock that has been set");
        assert_eq!(now(0, 5000, 100), 5000, "a machine that was suspended");
    }
}
