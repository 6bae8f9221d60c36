//! Gathers the signs of life of each peer, from all connections to and from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::TrafficClass;
use crate::lateness::{PATIENCE, Stalls, Timing};

/// A peer that has had no connection and given no sign for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(600);
/// How many times longer a connection may be silent, if its peer is heard on another.
const ALIVE_FACTOR: u32 = 4;

#[derive(Default)]
struct Signs {
    heard: Option<Instant>,
    timing: Timing,
}

/// What this node knows of whether its peers are alive. [`Liveness::keep_time`] must be running.
pub struct Liveness {
    stalls: Mutex<Stalls>,
    peers: Mutex<BTreeMap<String, Arc<Mutex<Signs>>>>,
}

impl Default for Liveness {
    fn default() -> Self {
        Self { stalls: Stalls::new(Instant::now()).into(), peers: Mutex::default() }
    }
}

impl Liveness {
    /// Notices when this node is not running. It belongs on the runtime that reads the connections.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            self.stalls.lock().tick(Instant::now());
            sleep(Stalls::TICK).await;
        }
    }

    /// The time since `then`, less that in which this node was paused or starved.
    pub fn awake_since(&self, then: Instant) -> Duration {
        self.stalls.lock().awake_since(then, Instant::now())
    }

    /// Resolves once this node has been running for `limit()` since `then`. The limit may change meanwhile.
    pub async fn outlast(&self, then: Instant, limit: impl Fn() -> Duration) {
        while let Some(left) = limit().checked_sub(self.awake_since(then)).filter(|left| !left.is_zero()) {
            sleep(left.min(PATIENCE.0)).await;
        }
    }

    fn signs(&self, name: &str) -> Arc<Mutex<Signs>> {
        let mut peers = self.peers.lock();
        if let Some(signs) = peers.get(name) {
            return signs.clone();
        }
        let is_recent = |at: Instant| at.elapsed() < MEMORY;
        peers.retain(|_, signs| Arc::strong_count(signs) > 1 || signs.lock().heard.is_some_and(is_recent));
        peers.entry(name.to_owned()).or_default().clone()
    }

    fn shows_life(&self, signs: &Signs) -> bool {
        signs.heard.is_some_and(|heard| self.awake_since(heard) < signs.timing.patience(Instant::now()))
    }

    /// Whether anything has come from that peer, on any connection, as recently as its lateness leads one to expect.
    pub fn is_alive(&self, name: &str) -> bool {
        self.shows_life(&self.signs(name).lock())
    }

    /// The worst recent delay of what has come from that peer.
    pub fn lateness(&self, name: &str) -> Duration {
        self.signs(name).lock().timing.lateness(Instant::now())
    }

    /// Lengthens a time limit that suits a punctual peer, by as much as that peer has been late.
    pub fn stretch(&self, name: &str, limit: Duration) -> Duration {
        stretch(&self.signs(name).lock(), limit)
    }

    /// Notes the round trip of a call that has just been answered. Use it only for calls that the peer answers at once.
    pub fn note_round_trip(&self, name: &str, sent: Instant) {
        let time = self.awake_since(sent);
        self.signs(name).lock().timing.note_round_trip(time, Instant::now());
    }

    /// How long packets are queueing on the way to the peer for which that is least. A queue that all peers' packets
    /// meet is at this node's own link.
    pub fn queue_delay(&self) -> Option<Duration> {
        let now = Instant::now();
        self.peers.lock().values().filter_map(|signs| signs.lock().timing.queue_delay(now)).min()
    }
}

fn stretch(signs: &Signs, limit: Duration) -> Duration {
    limit + 2 * (signs.timing.patience(Instant::now()) - PATIENCE.0)
}

/// Tells [`Liveness`] what one connection hears, and tells the connection when to give up.
pub struct Listener {
    liveness: Arc<Liveness>,
    class: TrafficClass,
    /// The peer's signs of life. Until the peer's name is known, they are this connection's alone.
    signs: Mutex<Arc<Mutex<Signs>>>,
}

impl Listener {
    pub fn new(liveness: Arc<Liveness>, class: TrafficClass) -> Self {
        Self { liveness, class, signs: Mutex::default() }
    }

    pub fn class(&self) -> TrafficClass {
        self.class
    }

    pub fn name_peer(&self, name: &str) {
        *self.signs.lock() = self.liveness.signs(name);
    }

    /// Notes that bytes have come, after a wait that began at `since`.
    pub fn hear(&self, since: Instant) {
        let (now, signs) = (Instant::now(), self.signs.lock());
        let mut signs = signs.lock();
        signs.heard = Some(now);
        // A copy gives way to other work, so its delays say little of the peer.
        if now - since > self.class.keepalive() && self.class != TrafficClass::Copy {
            signs
                .timing
                .note_delay(self.liveness.awake_since(since).saturating_sub(self.class.keepalive()), now);
        }
    }

    /// Resolves when a connection that has been silent from `since` should be given up.
    pub async fn silence(&self, since: Instant) {
        let limit = || {
            let signs = self.signs.lock();
            let signs = signs.lock();
            let is_heard_elsewhere = signs.heard > Some(since) && self.liveness.shows_life(&signs);
            stretch(&signs, self.class.patience()) * if is_heard_elsewhere { ALIVE_FACTOR } else { 1 }
        };
        sleep(self.class.patience()).await;
        self.liveness.outlast(since, limit).await;
    }

    /// Resolves when a connection that began to open at `since` should be given up.
    pub async fn no_answer(&self, since: Instant) {
        self.liveness.outlast(since, || 2 * stretch(&self.signs.lock().lock(), self.class.patience())).await;
    }
}
