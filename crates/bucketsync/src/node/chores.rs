//! Work that falls due by the calendar, however often the node restarts.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::sleep;
use tracing::warn;

use super::data_dir::Part;
use super::{Node, blocking};

/// Data of unknown age, as an earlier release leaves it, gets its turn once the node has had time to take its tablets back.
const FIRST_WAIT: Duration = Duration::from_secs(600);

/// Its part of the data directory holds the time at which it was last begun and then finished, in seconds since 1970.
pub struct Chore<'a> {
    node: &'a Arc<Node>,
    part: Part,
    interval: Duration,
    last: Duration,
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

impl<'a> Chore<'a> {
    pub async fn new(node: &'a Arc<Node>, part: Part, interval: Duration) -> Self {
        let stored = node.data_dir.number(part).map(Duration::from_secs);
        let mut chore = Self { node, part, interval, last: stored.unwrap_or_default() };
        if stored.is_none() {
            let is_new = node.machine.store.durable() == 0;
            let age = if is_new { Duration::ZERO } else { interval.saturating_sub(FIRST_WAIT) };
            chore.note_done(now().saturating_sub(age)).await;
        }
        chore
    }

    /// Returns the time, for [`Chore::note_done`]. After the clock has gone back, the chore is due at once.
    pub async fn due(&self) -> Duration {
        sleep(now().checked_sub(self.last).map_or(Duration::ZERO, |age| self.interval.saturating_sub(age)))
            .await;
        now()
    }

    pub async fn note_done(&mut self, began: Duration) {
        self.last = began;
        let (node, part) = (self.node.clone(), self.part);
        if let Err(error) = blocking(move || node.data_dir.set_number(part, began.as_secs())).await {
            warn!(%error, "cannot write to the data directory");
        }
    }
}
