//! When a leader counts as gone, and when to stand in its place. These are the decisions alone: `election` acts on them.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// Two heartbeats. A follower that has had none for this long asks the leader whether it still leads.
pub const DOUBT: Duration = Duration::from_millis(100);

/// The latest call from a leader.
#[derive(Clone, Debug)]
pub struct Word {
    pub leader: String,
    pub term: u64,
    pub at: Instant,
    /// The leader said that it hears from no majority.
    pub is_cut_off: bool,
    /// Since then it has refused or closed a connection, or said that it does not lead.
    pub is_disproved: bool,
}

impl Word {
    /// Whether its sender should still be taken to lead. `is_alive` is the verdict on all its signs of life, so a leader
    /// whose heartbeats are only late keeps its followers.
    pub fn holds(&self, age: Duration, is_alive: bool) -> bool {
        !self.is_cut_off && !self.is_disproved && (age < DOUBT || is_alive)
    }
}

/// What a voter without a leader is waiting after.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// It has found its leader gone.
    Loss,
    /// It has asked whether it would be elected, which disturbs nobody.
    PreVote,
    /// It has voted, for itself or another, after so many terms in a row that gave no lasting leader.
    Vote { failed_terms: u32 },
}

/// From how long to how long a voter waits before it stands. The range keeps two from standing at once, so it widens
/// with the peers' `lateness`, and with each term that has failed.
pub fn wait(since: Since, lateness: Duration) -> Range<Duration> {
    let ms = Duration::from_millis;
    let trip = lateness.min(ms(500));
    match since {
        Since::Loss => ms(0)..ms(100) + trip,
        Since::PreVote => ms(50) + trip..ms(150) + 2 * trip,
        Since::Vote { failed_terms } => {
            let halves = 2 + failed_terms.min(6);
            ms(275) * halves / 2 + 2 * trip..ms(475) * halves / 2 + 3 * trip
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_leader_is_kept_unless_something_proves_it_gone() {
        let word =
            Word { leader: "a".into(), term: 1, at: Instant::now(), is_cut_off: false, is_disproved: false };
        let long = Duration::from_secs(5);
        assert!(word.holds(long, true) && word.holds(Duration::ZERO, false) && !word.holds(long, false));
        assert!(!Word { is_cut_off: true, ..word.clone() }.holds(Duration::ZERO, true));
        assert!(!Word { is_disproved: true, ..word }.holds(DOUBT, true));
    }

    #[test]
    fn waits_lengthen_with_failed_terms_and_lateness_up_to_a_limit() {
        let millis = |failed_terms, lateness| {
            let range = wait(Since::Vote { failed_terms }, Duration::from_millis(lateness));
            range.start.as_millis()..range.end.as_millis()
        };
        assert_eq!([millis(0, 0), millis(2, 0), millis(0, 100)], [275..475, 550..950, 475..775]);
        assert_eq!(millis(u32::MAX, 60_000), 2100..3400);
    }
}
