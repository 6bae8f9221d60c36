//! Gathers the signs of life of each peer, from all connections to and from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::pauses::Pauses;
use super::timing::{PATIENCE, QUORUM_TIMEOUT, Timing};

/// A peer that has had no connection and given no sign for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Signs {
    pub heard: Option<Instant>,
    pub timing: Timing,
}

/// What this node knows of whether its peers are alive. [`FailureDetector::keep_time`] must be running.
pub struct FailureDetector {
    pauses: Mutex<Pauses>,
    peers: Mutex<BTreeMap<String, Arc<Mutex<Signs>>>>,
}

impl Default for FailureDetector {
    fn default() -> Self {
        Self { pauses: Pauses::new(Instant::now()).into(), peers: Mutex::default() }
    }
}

impl FailureDetector {
    /// Notices when this node is not running. It belongs on the runtime that reads the connections.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            self.pauses.lock().tick(Instant::now());
            sleep(Pauses::TICK).await;
        }
    }

    /// The time since `then`, less that in which this node was paused or starved.
    pub fn awake_since(&self, then: Instant) -> Duration {
        self.pauses.lock().awake_since(then, Instant::now())
    }

    /// Resolves once this node has been running for `limit()` since `then`. The limit may change meanwhile.
    pub async fn outlast(&self, then: Instant, limit: impl Fn() -> Duration) {
        while let Some(left) = limit().checked_sub(self.awake_since(then)).filter(|left| !left.is_zero()) {
            sleep(left.min(PATIENCE.0)).await;
        }
    }

    pub(super) fn signs(&self, name: &str) -> Arc<Mutex<Signs>> {
        let mut peers = self.peers.lock();
        if let Some(signs) = peers.get(name) {
            return signs.clone();
        }
        let is_recent = |at: Instant| at.elapsed() < MEMORY;
        peers.retain(|_, signs| Arc::strong_count(signs) > 1 || signs.lock().heard.is_some_and(is_recent));
        peers.entry(name.to_owned()).or_default().clone()
    }

    pub(super) fn shows_life(&self, signs: &Signs) -> bool {
        signs.heard.is_some_and(|heard| self.awake_since(heard) < signs.timing.patience(Instant::now()))
    }

    /// Whether anything has come from that peer, on any connection, as recently as its lateness leads one to expect.
    pub fn is_alive(&self, name: &str) -> bool {
        self.shows_life(&self.signs(name).lock())
    }

    /// On the leader: whether a member that last acknowledged a heartbeat at that moment still counts towards its majority.
    pub fn is_answering(&self, name: &str, acknowledged: Instant) -> bool {
        self.awake_since(acknowledged) < self.stretch(name, QUORUM_TIMEOUT)
    }

    /// The worst recent delay of what has come from that peer.
    pub fn lateness(&self, name: &str) -> Duration {
        self.signs(name).lock().timing.lateness(Instant::now())
    }

    /// The least round trip to that peer, if any has been noted.
    pub fn distance(&self, name: &str) -> Option<Duration> {
        self.signs(name).lock().timing.distance()
    }

    /// Lengthens a time limit that suits a punctual peer, by as much as that peer has been late.
    pub fn stretch(&self, name: &str, limit: Duration) -> Duration {
        stretch(&self.signs(name).lock(), limit)
    }

    /// Notes the round trip of a call that has just been answered. Use it only for calls that the peer answers at once.
    pub fn note_round_trip(&self, name: &str, sent: Instant) {
        let (signs, now) = (self.signs(name), Instant::now());
        let time = self.pauses.lock().awake_since(sent, now);
        let timing = &mut signs.lock().timing;
        match timing.distance() {
            // A pause is noticed late, and its first part would pass for a queue.
            Some(least) if time < now - sent => timing.note_delay(time.saturating_sub(least), now),
            _ => timing.note_round_trip(time, now),
        }
    }

    /// How long packets are queueing on the way to the peer for which that is least. A queue that all peers' packets
    /// meet is at this node's own link.
    pub fn queue_delay(&self) -> Option<Duration> {
        let now = Instant::now();
        self.peers.lock().values().filter_map(|signs| signs.lock().timing.queue_delay(now)).min()
    }
}

pub(super) fn stretch(signs: &Signs, limit: Duration) -> Duration {
    limit + 2 * (signs.timing.patience(Instant::now()) - PATIENCE.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn this_nodes_own_pause_is_no_queue_on_its_link() {
        let detector = Arc::new(FailureDetector::default());
        tokio::spawn(detector.clone().keep_time());
        let queue_after = |sent| {
            detector.note_round_trip("peer", sent);
            detector.queue_delay().unwrap_or_default()
        };
        let (sent, slow) = (Instant::now(), Duration::from_millis(300));
        assert_eq!(queue_after(sent), Duration::ZERO);
        tokio::time::advance(Duration::from_secs(4)).await;
        assert_eq!(queue_after(sent), Duration::ZERO);

        let sent = Instant::now();
        sleep(slow).await;
        assert_eq!(queue_after(sent), slow);
    }
}
