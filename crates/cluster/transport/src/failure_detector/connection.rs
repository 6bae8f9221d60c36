//! Tells the detector what one connection hears, and tells the connection when to give up.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::peers::{FailureDetector, Signs, stretch};
use crate::TrafficClass;

/// How many times longer a connection may be silent, if its peer is heard on another.
const ALIVE_FACTOR: u32 = 4;

pub struct ConnectionWatch {
    detector: Arc<FailureDetector>,
    class: TrafficClass,
    /// The peer's signs of life. Until the peer's name is known, they are this connection's alone.
    signs: Mutex<Arc<Mutex<Signs>>>,
}

impl ConnectionWatch {
    pub fn new(detector: Arc<FailureDetector>, class: TrafficClass) -> Self {
        Self { detector, class, signs: Mutex::default() }
    }

    pub fn class(&self) -> TrafficClass {
        self.class
    }

    pub fn name_peer(&self, name: &str) {
        *self.signs.lock() = self.detector.signs(name);
    }

    /// Notes that bytes have come, after a wait that began at `since`.
    pub fn hear(&self, since: Instant) {
        let (now, signs) = (Instant::now(), self.signs.lock());
        let mut signs = signs.lock();
        signs.heard = Some(now);
        // A copy gives way to other work, so its delays say little of the peer.
        if now - since > self.class.keepalive() && !self.class.is_bulk() {
            signs
                .timing
                .note_delay(self.detector.awake_since(since).saturating_sub(self.class.keepalive()), now);
        }
    }

    /// Resolves when a connection that has been silent from `since` should be given up.
    pub async fn silence(&self, since: Instant) {
        let limit = || {
            let signs = self.signs.lock();
            let signs = signs.lock();
            let is_heard_elsewhere = signs.heard > Some(since) && self.detector.shows_life(&signs);
            stretch(&signs, self.class.patience()) * if is_heard_elsewhere { ALIVE_FACTOR } else { 1 }
        };
        sleep(self.class.patience()).await;
        self.detector.outlast(since, limit).await;
    }

    /// Resolves when a connection that began to open at `since` should be given up.
    pub async fn no_answer(&self, since: Instant) {
        self.detector.outlast(since, || 2 * stretch(&self.signs.lock().lock(), self.class.patience())).await;
    }
}
