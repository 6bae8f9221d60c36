//! How badly tablets behave.

use std::time::{Duration, SystemTime};

#[derive(Clone, Copy, Debug)]
pub struct Habits {
    /// The wait after any failure. The next attempt goes to another server.
    pub retry: Duration,
    /// A tablet gives up on a server that sends nothing for this long.
    pub silence: Duration,
    /// Tablets drop out after this long on average, and come back to another server.
    pub online: Option<Duration>,
    /// How long they stay away, on average.
    pub offline: Duration,
    /// The chance of dropping out after a data line, which is always in the middle of a download.
    pub cut_chance: f64,
    /// The share of tablets that read slowly, and the uncompressed bytes a second that they read.
    pub slow_share: f64,
    pub slow_rate: f64,
    /// The share of tablets that stop reading once on each connection, in a download, and for how long.
    pub stall_share: f64,
    pub stall: Duration,
    /// When servers are due to fail. Outages are then timed from that moment, and not from when a tablet notices.
    pub fault_at: Option<SystemTime>,
}

/// Tablets stay connected and read at once. The waits are the stock clients'.
impl Default for Habits {
    fn default() -> Self {
        Self {
            retry: Duration::from_secs(5),
            silence: Duration::from_secs(40),
            online: None,
            offline: Duration::from_secs(2),
            cut_chance: 0.0,
            slow_share: 0.0,
            slow_rate: 100_000.0,
            stall_share: 0.0,
            stall: Duration::from_secs(5),
            fault_at: None,
        }
    }
}

impl Habits {
    /// Every bad habit, often enough to matter in a run of seconds.
    pub fn flaky() -> Self {
        Self {
            retry: Duration::from_secs(1),
            online: Some(Duration::from_secs(5)),
            cut_chance: 0.002,
            slow_share: 0.05,
            stall_share: 0.02,
            ..Self::default()
        }
    }
}
