//! The time, as the pipeline is told it.

use std::time::Duration;

use tokio::time::Instant;

/// Both clocks, as the driver read them for one event.
#[derive(Clone, Copy)]
pub struct Now {
    pub instant: Instant,
    /// The time since 1970, which may jump either way.
    pub unix: Duration,
}

impl Now {
    pub fn unix_ms(self) -> u64 {
        self.unix.as_millis() as u64
    }
}
