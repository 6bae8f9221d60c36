//! Whether a voter still has a leader or, as leader, a majority.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::peers::FailureDetector;
use super::timing::SUSPICION;

/// The latest call from a leader.
#[derive(Clone, Debug)]
pub struct Heartbeat {
    pub leader: String,
    pub at: Instant,
    term: u64,
    /// The leader said that it hears from no majority.
    is_cut_off: bool,
    /// Since then it has refused or closed a connection, or said that it does not lead.
    is_disproved: bool,
}

impl Heartbeat {
    /// Whether its sender should still be taken to lead. `is_alive` is the verdict on all its signs of life, so a leader
    /// whose heartbeats are only late keeps its followers.
    fn holds(&self, age: Duration, is_alive: bool) -> bool {
        !self.is_cut_off && !self.is_disproved && (age < SUSPICION || is_alive)
    }
}

/// Lasts for as long as a voter takes part in Raft.
pub struct LeaderWatch {
    detector: Arc<FailureDetector>,
    /// Raft forgets this when its role changes, and an election should not cut off read replicas.
    last_contact: Mutex<Option<Instant>>,
    heartbeat: Mutex<Option<Heartbeat>>,
}

impl LeaderWatch {
    pub fn new(detector: Arc<FailureDetector>) -> Self {
        Self { detector, last_contact: Mutex::default(), heartbeat: Mutex::default() }
    }

    pub fn note_heartbeat(&self, leader: String, term: u64, is_cut_off: bool) {
        *self.heartbeat.lock() =
            Some(Heartbeat { leader, term, at: Instant::now(), is_cut_off, is_disproved: false });
    }

    /// The sender of that heartbeat has since been found not to lead, or to be gone.
    pub fn disprove(&self, disproved: &Heartbeat) {
        if let Some(heartbeat) = self.heartbeat.lock().as_mut().filter(|it| it.at == disproved.at) {
            heartbeat.is_disproved = true;
        }
    }

    /// At that moment the voter heard from its leader, or from a majority.
    pub fn note_contact(&self, at: Instant) {
        let mut last = self.last_contact.lock();
        *last = Some(at).max(*last);
    }

    /// The time since the last such contact.
    pub fn silence(&self) -> Duration {
        self.last_contact.lock().map_or(Duration::MAX, |at| self.detector.awake_since(at))
    }

    pub fn last_leader(&self) -> Option<String> {
        self.heartbeat.lock().as_ref().map(|it| it.leader.clone())
    }

    pub fn last_heartbeat_at(&self) -> Option<Instant> {
        self.heartbeat.lock().as_ref().map(|it| it.at)
    }

    /// Whether that term has a leader which, as far as this voter can tell, still leads.
    pub fn has_leader(&self, term: u64) -> bool {
        self.heartbeat.lock().as_ref().is_some_and(|it| {
            it.term == term && it.holds(self.detector.awake_since(it.at), self.detector.is_alive(&it.leader))
        })
    }

    /// The last heartbeat of a leader, of `term` or later, that should be asked whether it still leads. If there is none,
    /// returns the least time until there can be.
    pub fn suspect(&self, term: u64) -> Result<Heartbeat, Duration> {
        let heartbeat = self.heartbeat.lock().clone().filter(|it| !it.is_disproved && it.term >= term);
        let age = heartbeat.as_ref().map_or(Duration::ZERO, |it| self.detector.awake_since(it.at));
        heartbeat.filter(|_| age >= SUSPICION).ok_or_else(|| SUSPICION - age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_leader_is_kept_unless_something_proves_it_gone() {
        let heartbeat = Heartbeat {
            leader: "a".into(),
            term: 1,
            at: Instant::now(),
            is_cut_off: false,
            is_disproved: false,
        };
        let long = Duration::from_secs(5);
        assert!(
            heartbeat.holds(long, true)
                && heartbeat.holds(Duration::ZERO, false)
                && !heartbeat.holds(long, false)
        );
        assert!(!Heartbeat { is_cut_off: true, ..heartbeat.clone() }.holds(Duration::ZERO, true));
        assert!(!Heartbeat { is_disproved: true, ..heartbeat }.holds(SUSPICION, true));
    }
}
