//! Divides the log by age, across restarts.

use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::host::WallClock;
use crate::log::Log;
use crate::storage::sidecar::Sidecar;

/// Entries before `rolled` were written before `rolled_at`, and those before `expired` one period earlier.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Marks {
    expired: u64,
    #[serde(rename = "sealed")] // Its stored name.
    rolled: u64,
    /// Since 1970.
    #[serde(rename = "sealed_at")] // Its stored name.
    rolled_at: Duration,
}

pub struct Age {
    log: Arc<Log>,
    file: Sidecar,
    wall_clock: WallClock,
    period: Duration,
    marks: Marks,
    next_roll: Instant,
    /// False until the first call of [`Age::expired`].
    has_begun: bool,
}

fn date(clock: &WallClock) -> Duration {
    clock().duration_since(UNIX_EPOCH).unwrap_or_default()
}

impl Age {
    /// Blocks while it reads its file.
    pub fn open(log: Arc<Log>, file: Sidecar, wall_clock: WallClock, period: Duration) -> Self {
        let (end, now) = (log.range().end, date(&wall_clock));
        let stored = file.load().unwrap_or(Marks { expired: 0, rolled: end, rolled_at: now });
        let rolled_at = stored.rolled_at.min(now);
        // A running node would have rolled again, so nothing was written in the last period.
        let rolled = if now - rolled_at >= 2 * period { end } else { stored.rolled.min(end) };
        let marks = Marks { expired: stored.expired.min(end), rolled, rolled_at };
        let next_roll = Instant::now() + period.saturating_sub(now - rolled_at);
        Self { log, file, wall_clock, period, marks, next_roll, has_begun: false }
    }

    /// The end of the entries that are too old to keep for peers that are away.
    pub async fn expired(&mut self) -> io::Result<u64> {
        let is_due = Instant::now() >= self.next_roll;
        if is_due {
            let (rolled, rolled_at) = (self.log.roll().await?, date(&self.wall_clock));
            self.marks = Marks { expired: self.marks.rolled, rolled, rolled_at };
            self.next_roll = Instant::now() + self.period;
        }
        if (!std::mem::replace(&mut self.has_begun, true) || is_due)
            && let Err(error) = self.file.store(&self.marks).await
        {
            tracing::warn!(%error, "cannot record the log's age");
        }
        Ok(self.marks.expired)
    }
}
