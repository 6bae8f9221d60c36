//! When a cloud volume would have finished each request. Reads and writes share one queue, as they share its caps.

use std::time::{Duration, Instant};

/// AWS counts a larger request as several.
const LARGEST_REQUEST: usize = 256 << 10;
/// An idle volume saves up this much of its allowance.
const BURST: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, clap::Args)]
pub struct Caps {
    /// Requests a second, reads and writes together
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    pub iops: u32,
    /// MiB a second, reads and writes together
    #[arg(long, default_value_t = 125, value_parser = clap::value_parser!(u32).range(1..))]
    pub mib_per_s: u32,
    /// What a request takes when none is ahead of it
    #[arg(long, default_value_t = 600)]
    pub latency_us: u32,
}

pub struct Queue {
    caps: Caps,
    /// The allowance up to this time is spent.
    spent_until: Instant,
}

impl Queue {
    pub fn new(caps: Caps, now: Instant) -> Self {
        Self { caps, spent_until: now }
    }

    /// Returns when the request ends. Requests end in the order in which they came.
    pub fn admit(&mut self, bytes: usize, now: Instant) -> Instant {
        let for_requests = bytes.div_ceil(LARGEST_REQUEST) as f64 / f64::from(self.caps.iops);
        let for_bytes = bytes as f64 / f64::from(1 << 20) / f64::from(self.caps.mib_per_s);
        self.spent_until =
            self.spent_until.max(now - BURST) + Duration::from_secs_f64(for_requests.max(for_bytes));
        self.spent_until.max(now) + Duration::from_micros(self.caps.latency_us.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds until the last of these requests ends, if all come at once to a volume that was idle for a minute.
    fn milliseconds(count: usize, bytes: usize) -> u128 {
        let began = Instant::now();
        let mut queue = Queue::new(Caps { iops: 3000, mib_per_s: 125, latency_us: 600 }, began);
        let now = began + Duration::from_secs(60);
        ((0..count).map(|_| queue.admit(bytes, now)).max().unwrap() - now).as_millis()
    }

    #[test]
    fn small_requests_are_capped_by_their_number_and_large_ones_by_their_bytes() {
        assert_eq!(milliseconds(30, 4096), 0);
        assert_eq!(milliseconds(3000, 4096), 990);
        assert_eq!(milliseconds(250, 1 << 20), 1990);
    }
}
