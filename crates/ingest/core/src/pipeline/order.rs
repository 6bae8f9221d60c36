//! Keeps a source's rows from overtaking the revocations that another source has committed before them.
//!
//! A source *depends* on another if that one's lookups grant or deny its rows. Each of its commits waits, before it enters the log,
//! until the log has all that those sources had committed before it. Their [markers](super::markers::Markers::complete_as_of) show
//! that, by the leader's own clock.

use std::collections::VecDeque;

use tokio::time::Instant;

/// How far the other sources let one source go on.
#[derive(Clone, Copy, PartialEq)]
pub enum Clearance {
    /// It depends on none.
    Free,
    /// It may apply what it had committed before this moment, if there is one yet.
    Before(Option<Instant>),
}

/// Dates what one session reads, and holds that to the clearance.
pub struct Order {
    pub clearance: Clearance,
    /// What the stream or a snapshot waits for: a clearance after this moment.
    pub awaited: Option<Instant>,
    /// The session's own markers that have been committed, and have yet to come. Each has its number, and the time of the answer.
    markers_ahead: VecDeque<(u64, Instant)>,
    last_passed: u64,
    /// When the last snapshot was taken.
    snapshot: Option<Instant>,
}

impl Default for Order {
    fn default() -> Self {
        let (awaited, markers_ahead, last_passed, snapshot) = Default::default();
        Self { clearance: Clearance::Before(None), awaited, markers_ahead, last_passed, snapshot }
    }
}

impl Order {
    /// An hour of heartbeats. A marker that is left out only makes the commits before it look later.
    const MOST_MARKERS: usize = 4096;

    /// The source has committed this marker, which the stream will bring in the order of its commits.
    pub fn note_marker_committed(&mut self, number: u64, now: Instant) {
        if number > self.last_passed && self.markers_ahead.len() < Self::MOST_MARKERS {
            self.markers_ahead.push_back((number, now));
        }
    }

    pub fn note_marker_passed(&mut self, number: u64) {
        self.last_passed = self.last_passed.max(number);
        while self.markers_ahead.pop_front_if(|(ahead, _)| *ahead <= number).is_some() {}
    }

    pub fn note_snapshot(&mut self, now: Instant) {
        self.snapshot = Some(now);
    }

    /// Whether the stream's next commit may be applied. It came before the next of the session's own markers, so a backlog needs no
    /// round trip through the other sources for each chunk.
    pub fn allows_commit(&mut self, arrived: Instant) -> bool {
        self.allows(self.markers_ahead.front().map_or(arrived, |&(_, committed)| committed.min(arrived)))
    }

    /// Whether the snapshots may be read. They can hold rows that were in no commit of the stream.
    pub fn allows_snapshots(&mut self) -> bool {
        self.snapshot.is_none_or(|taken| self.allows(taken))
    }

    /// Whether rows that the source had by this moment may be applied.
    pub fn allows(&mut self, read: Instant) -> bool {
        let is_allowed = match self.clearance {
            Clearance::Free => true,
            Clearance::Before(moment) => moment > Some(read),
        };
        if !is_allowed {
            self.awaited = self.awaited.max(Some(read));
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_commit_is_dated_by_the_next_marker_in_its_stream_or_else_by_its_arrival() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let mut order = Order { clearance: Clearance::Before(Some(at(5))), ..Order::default() };
        assert!(order.allows_commit(at(4)) && !order.allows_commit(at(5)));
        order.note_marker_committed(1, at(3));
        order.note_marker_committed(2, at(6));
        assert!(order.allows_commit(at(9)));
        order.note_marker_passed(1);
        assert!(!order.allows_commit(at(9)));
        assert_eq!(order.awaited, Some(at(6)));

        // A marker can come through the stream before its commit is answered.
        order.note_marker_passed(3);
        order.note_marker_committed(3, at(4));
        assert!(!order.allows_commit(at(9)));
    }
}
