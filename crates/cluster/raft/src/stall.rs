//! A node whose disk or machine hangs still answers heartbeats. It must not keep its readers, the replicas that it feeds,
//! nor the lead.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::log::Contents;
use crate::phase::Lifecycle;
use crate::storage::Storage;
use crate::touch::Touch;

/// Seconds for which a committed entry may wait with nothing being applied.
const STALL_SECONDS: u32 = 10;

pub async fn watch(storage: Arc<Storage>, lifecycle: Arc<Lifecycle>, touch: Arc<Touch>) {
    let (log, mut last, mut seconds, mut idle_seconds) = (storage.log(), 0, 0, 0);
    loop {
        sleep(Duration::from_secs(1)).await;
        let end = storage.applier().end();
        let stands_still = std::mem::replace(&mut last, end) == end;
        let is_stuck = stands_still && end < log.progress().committed;
        // A log that cannot be written takes in nothing to apply, and the node only falls out of touch.
        let is_behind = is_stuck || stands_still && touch.has_caught_up() && !touch.get();
        idle_seconds = if is_behind { idle_seconds + 1 } else { 0 };
        lifecycle.set_stalled(idle_seconds >= STALL_SECONDS);
        seconds = if is_stuck && log.contents() != Contents::Void { seconds + 1 } else { 0 };
        if seconds == STALL_SECONDS {
            tracing::warn!(index = end, "nothing has been applied for {STALL_SECONDS} s");
        }
        if seconds >= STALL_SECONDS {
            touch.set(false);
            if let Some(voter) = lifecycle.voter() {
                let _ = voter.hand_over().await;
            }
        }
    }
}
