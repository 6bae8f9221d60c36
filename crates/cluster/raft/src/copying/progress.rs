//! How a copy is going, in words for an operator.

use std::time::Duration;

use tokio::time::Instant;

/// A copy that has not moved for this long is called stalled.
pub const STALLED: Duration = Duration::from_secs(3);

pub struct Progress {
    total_bytes: u64,
    received_bytes: u64,
    /// When the last piece came.
    pub moved_at: Instant,
    /// Pieces that have been asked for. If there are none, it is this node's disk that holds the copy up.
    pub awaited: usize,
    pub has_arrived: bool,
}

impl Progress {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, received_bytes: 0, moved_at: Instant::now(), awaited: 0, has_arrived: false }
    }

    pub fn note_piece(&mut self, bytes: u32) {
        // A few pieces come twice after a cut.
        self.received_bytes = self.total_bytes.min(self.received_bytes + u64::from(bytes));
        self.moved_at = Instant::now();
    }

    pub fn describe(&self, last_failure: Option<String>) -> String {
        let [received, total] = [self.received_bytes, self.total_bytes].map(|bytes| bytes as f64 / 1e6);
        let (size, idle) = (format!("{received:.1} of {total:.1} MB"), self.moved_at.elapsed());
        let state = if self.has_arrived {
            format!("all {total:.1} MB have arrived, and are being checked")
        } else if idle < STALLED {
            size
        } else {
            let cause = if self.awaited > 0 { "the peer or the link" } else { "this node's disk" };
            format!("stalled by {cause} for {} s, at {size}", idle.as_secs())
        };
        last_failure.map_or(state.clone(), |why| format!("{state}; the last attempt failed: {why}"))
    }
}
