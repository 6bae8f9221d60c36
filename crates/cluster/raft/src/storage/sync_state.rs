//! Whether the node is *in sync*: it has caught up, and is still receiving what a majority commits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// How long the log of a node that is being fed may stand still. Entries wait for a disk that is busy.
pub const SLOW_DISK: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct SyncState {
    now: watch::Sender<bool>,
    has_caught_up: AtomicBool,
    last_contact: Mutex<Option<Instant>>,
}

impl SyncState {
    pub fn is_in_sync(&self) -> bool {
        *self.now.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<bool> {
        self.now.subscribe()
    }

    pub fn set(&self, now: bool) {
        self.change(now, None);
    }

    /// Falls out of sync only because no majority has answered since `last_contact`.
    pub fn lose_contact(&self, last_contact: Instant) {
        self.change(false, Some(last_contact));
    }

    /// Known while the node is out of sync for that reason alone.
    pub fn last_contact(&self) -> Option<Instant> {
        *self.last_contact.lock()
    }

    fn change(&self, now: bool, last_contact: Option<Instant>) {
        let mut was = now;
        self.now.send_if_modified(|state| {
            was = std::mem::replace(state, now);
            let earlier = std::mem::replace(&mut *self.last_contact.lock(), last_contact.filter(|_| was));
            was != now || earlier.is_some()
        });
        if was != now {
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
