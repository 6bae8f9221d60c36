//! What failed copies have taught a receiver, so that the next attempt differs from the last.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::leases::Leases;

/// For how long a peer whose copy failed is asked only after the others.
const SHUN_TIME: Duration = Duration::from_secs(120);
/// How long a sender may give nothing. One whose disk hangs still keeps its connection alive.
const PATIENCE: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Backoff {
    shunned: Leases<()>,
    /// Each doubles the patience, since the link or the disks may only be slow.
    timeouts: AtomicU32,
    pub last_failure: Mutex<Option<String>>,
}

impl Backoff {
    pub fn shunned(&self) -> BTreeSet<String> {
        self.shunned.names()
    }

    pub fn patience(&self) -> Duration {
        PATIENCE * (1 << self.timeouts.load(Relaxed).min(MOST_DOUBLINGS))
    }

    pub fn note_timeout(&self) {
        self.timeouts.fetch_add(1, Relaxed);
    }

    pub fn note_failure(&self, source: &str) {
        self.shunned.renew(source, (), SHUN_TIME);
    }

    pub fn pardon(&self, source: &str) {
        self.shunned.remove(source);
    }

    pub fn note_success(&self) {
        self.timeouts.store(0, Relaxed);
        *self.last_failure.lock() = None;
    }
}
