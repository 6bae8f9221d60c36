//! Whether the node is *in sync*: it has caught up, and is still receiving what a majority commits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;

/// How long the log of a node that is being fed may stand still. Entries wait for a disk that is busy.
pub const SLOW_DISK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SyncState {
    now: watch::Sender<bool>,
    has_caught_up: AtomicBool,
}

impl SyncState {
    pub fn is_in_sync(&self) -> bool {
        *self.now.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<bool> {
        self.now.subscribe()
    }

    pub fn set(&self, now: bool) {
        if self.now.send_if_modified(|state| std::mem::replace(state, now) != now) {
            tracing::info!("{} sync with the cluster", if now { "in" } else { "out of" });
        }
    }

    /// Whether a read barrier has passed since the process started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::SeqCst)
    }

    pub fn note_caught_up(&self) {
        self.has_caught_up.store(true, Ordering::SeqCst);
    }
}
