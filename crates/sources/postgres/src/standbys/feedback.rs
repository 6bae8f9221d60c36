//! Chooses the positions in the stream's status updates, so that none lets a commit return that waits for a standby.
//!
//! With `*` in `synchronous_standby_names`, Postgres takes any replication client for a standby while its last update
//! had a flush position. Only a flush position moves the slot. So:
//!
//! - We never give one beyond what the real standbys have confirmed. That holds without a wildcard too, since one may
//!   be set at any moment: Patroni does so just when the last standby has gone.
//! - Beside a wildcard, a second update takes it back at once. Otherwise commits would wait for us in place of a standby.

use std::time::Duration;

use tokio::time::Instant;

use crate::Lsn;

/// Beside a wildcard, Postgres logs that we have become a standby each time that we move the slot.
const WILDCARD_INTERVAL: Duration = Duration::from_secs(10);
const INVALID: Lsn = Lsn(0);
/// When Postgres takes the least of several standbys' positions, it may pass over one that is invalid.
const LEAST_VALID: Lsn = Lsn(1);

#[derive(Clone, Copy)]
pub(crate) struct FeedbackLimit {
    /// No commit that ends by this needs a standby any more.
    pub position: Lsn,
    pub has_wildcard: bool,
}

impl FeedbackLimit {
    pub const NONE: Self = Self { position: Lsn::MAX, has_wildcard: false };
}

pub(crate) struct Feedback {
    /// Where the stream began. An earlier position could move the slot backwards.
    start: Lsn,
    flushed: Lsn,
    /// Beside a wildcard, the slot is not moved again before this.
    next_move: Instant,
}

impl Feedback {
    pub fn new(start: Lsn, now: Instant) -> Self {
        Self { start, flushed: INVALID, next_move: now }
    }

    /// The updates to send together, each as written, flushed and applied. There are none unless one `is_due` or the
    /// slot can move.
    pub fn updates(
        &mut self,
        delivered: Lsn,
        acknowledged: Lsn,
        limit: FeedbackLimit,
        is_due: bool,
        now: Instant,
    ) -> Vec<[Lsn; 3]> {
        let flushed = acknowledged.min(limit.position);
        let moves =
            flushed >= self.start && flushed > self.flushed && (!limit.has_wildcard || now >= self.next_move);
        if moves {
            self.flushed = flushed;
        } else if !is_due {
            return Vec::new();
        }
        let no_standby = [delivered, INVALID, INVALID];
        if limit.has_wildcard && moves {
            self.next_move = now + WILDCARD_INTERVAL;
            vec![[LEAST_VALID, flushed, LEAST_VALID], no_standby]
        } else if limit.has_wildcard || self.flushed == INVALID {
            vec![no_standby]
        } else {
            vec![[delivered.min(limit.position), self.flushed, self.flushed]]
        }
    }
}
