//! A node whose disk or machine hangs still answers heartbeats. It must not keep its readers, the replicas that it feeds,
//! nor the lead.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::consensus::phase::Lifecycle;
use crate::log::Contents;
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;

/// Seconds for which a committed entry may wait with nothing being applied.
const STALL_SECONDS: u32 = 10;

pub async fn run(storage: Arc<Storage>, lifecycle: Arc<Lifecycle>, sync_state: Arc<SyncState>) {
    let (log, mut last, mut seconds, mut idle_seconds) = (storage.log(), 0, 0, 0);
    loop {
        sleep(Duration::from_secs(1)).await;
        let end = storage.applier().end();
        let stands_still = std::mem::replace(&mut last, end) == end;
        let is_stuck = stands_still && end < log.progress().committed;
        // A log that cannot be written takes in nothing to apply, and the node only falls out of sync.
        let is_behind = is_stuck || stands_still && sync_state.has_caught_up() && !sync_state.is_in_sync();
        idle_seconds = if is_behind { idle_seconds + 1 } else { 0 };
        lifecycle.set_stalled(idle_seconds >= STALL_SECONDS);
        seconds = if is_stuck && log.contents() != Contents::Void { seconds + 1 } else { 0 };
        if seconds == STALL_SECONDS {
            tracing::warn!(index = end, "nothing has been applied for {STALL_SECONDS} s");
        }
        if seconds >= STALL_SECONDS {
            sync_state.set(false);
            if let Some(voter) = lifecycle.voter() {
                let _ = voter.hand_over().await;
            }
        }
    }
}
