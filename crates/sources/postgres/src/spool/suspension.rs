//! After a spool has failed, the next stream does without one, until it has passed all that had been written by then.
//!
//! Spooling takes a new stream, for which Postgres may decode the same WAL once more, and which may fail in the same way. So the
//! stream goes on for a pause that follows the cost of the first, and that doubles while failures keep coming.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use crate::Lsn;

/// The pause is this many times as long as the stream took to pass the failure.
const PAUSE_FACTOR: u32 = 4;
const SECOND_PAUSE: Duration = Duration::from_secs(2);
/// A failure that comes this long after the last suspension has ended counts as the first.
const LAST_PAUSE: Duration = Duration::from_secs(300);

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Suspension(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// Streams that start below this position do not spool.
    below: Lsn,
    /// When the last one ended, and its least pause.
    last: Option<(Instant, Duration)>,
}

impl Suspension {
    pub fn begin(&self, below: Lsn) {
        self.state().below = below;
    }

    pub fn covers(&self, start: Lsn) -> bool {
        start < self.state().below
    }

    /// For a stream that it covers, of a server that has written up to `wal_end`.
    pub fn detour(&self, wal_end: Lsn, now: Instant) -> Detour {
        let recent = self.state().last.filter(|&(ended_at, _)| now < ended_at + LAST_PAUSE);
        let least_pause =
            recent.map_or(Duration::ZERO, |(_, pause)| (2 * pause).clamp(SECOND_PAUSE, LAST_PAUSE));
        Detour { suspension: self.clone(), wal_end, began_at: now, least_pause, ends_at: None }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// One stream that does without a spool.
pub(crate) struct Detour {
    suspension: Suspension,
    wal_end: Lsn,
    began_at: Instant,
    least_pause: Duration,
    ends_at: Option<Instant>,
}

impl Detour {
    /// Returns whether a stream that starts at `delivered` should spool, as it then will.
    pub fn end_if_due(&mut self, delivered: Lsn, now: Instant) -> bool {
        let pause = ((now - self.began_at) * PAUSE_FACTOR).clamp(self.least_pause, LAST_PAUSE);
        let is_due = delivered >= self.wal_end && *self.ends_at.get_or_insert(now + pause) <= now;
        if is_due {
            *self.suspension.state() = State { below: self.wal_end, last: Some((now, self.least_pause)) };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_detour_ends_past_the_failure_and_lasts_longer_while_failures_keep_coming() {
        let (suspension, mut now) = (Suspension::default(), Instant::now());
        let mut seconds_of = |rest: u64, seconds_to_pass: u64| {
            now += Duration::from_secs(rest);
            suspension.begin(Lsn(11));
            assert!(suspension.covers(Lsn(10)));
            let (mut detour, began) = (suspension.detour(Lsn(50), now), now);
            let seconds = (0..).find(|&second| {
                now = began + Duration::from_secs(second);
                detour.end_if_due(Lsn(if second < seconds_to_pass { 49 } else { 50 }), now)
            });
            assert!(suspension.covers(Lsn(49)) && !suspension.covers(Lsn(50)));
            seconds.unwrap()
        };
        let detours = [(0, 0), (1, 0), (1, 0), (1, 0), (1, 10), (300, 0), (0, 1000)];
        assert_eq!(detours.map(|(rest, pass)| seconds_of(rest, pass)), [0, 2, 4, 8, 50, 0, 1300]);
    }
}
