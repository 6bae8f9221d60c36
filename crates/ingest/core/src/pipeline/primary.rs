//! Checks that the server which is being read is still the primary.
//!
//! An address moves without closing connections, and an old primary may run on. A marker on that server says nothing of
//! the app's writes on its successor. So a write checkpoint first waits for a check that began after its request, and
//! only then for its marker. The requests that wait together share one check.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::write_checkpoints::Pending;

/// How often the check is made while no request asks for it.
const INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct PrimaryCheck {
    /// Oldest first.
    waiting: VecDeque<Pending>,
    /// While a check is under way: how many of the waiting requests came before it.
    covered: Option<usize>,
    /// When the last check began, or else the session.
    began: Option<Instant>,
    /// When the source may next be asked on behalf of requests.
    rested: Option<Instant>,
    /// The server was the primary at this moment, by this session's checks.
    confirmed: Option<Instant>,
    /// Other sources wait until it is confirmed after this moment.
    awaited: Option<Instant>,
    /// When the last check to have ended began, whatever it found.
    checked: Option<Instant>,
    /// A check is wanted after this moment, whatever it finds.
    wanted: Option<Instant>,
}

impl PrimaryCheck {
    pub fn push(&mut self, pending: Pending) {
        self.waiting.push_back(pending);
    }

    pub fn confirm_after(&mut self, moment: Instant) {
        self.awaited = self.awaited.max(Some(moment));
    }

    pub fn confirmed(&self) -> Option<Instant> {
        self.confirmed
    }

    pub fn check_after(&mut self, moment: Instant) {
        self.wanted = self.wanted.max(Some(moment));
    }

    pub fn checked(&self) -> Option<Instant> {
        self.checked
    }

    fn is_awaited(&self) -> bool {
        self.awaited.is_some() && self.confirmed <= self.awaited
            || self.wanted.is_some() && self.checked <= self.wanted
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn alarm(&self, now: Instant) -> Option<Instant> {
        let due = match self.waiting.is_empty() && !self.is_awaited() {
            true => self.began.unwrap_or(now) + INTERVAL,
            false => self.rested.unwrap_or(now),
        };
        self.covered.is_none().then_some(due)
    }

    /// Returns whether a check is due. If so, the caller must make one.
    pub fn begin(&mut self, now: Instant) -> bool {
        self.began.get_or_insert(now);
        let is_due = self.alarm(now).is_some_and(|due| due <= now);
        if is_due {
            (self.covered, self.began) = (Some(self.waiting.len()), Some(now));
        }
        is_due
    }

    /// Returns the requests that the check has answered. `spacing` is the source's least time from one check to the next.
    pub fn finish(&mut self, is_confirmed: bool, spacing: Duration) -> Vec<Pending> {
        let covered = self.covered.take().expect("a check is under way");
        if covered > 0 || self.is_awaited() {
            self.rested = self.began.map(|began| began + spacing);
        }
        self.checked = self.began;
        if is_confirmed {
            self.confirmed = self.began;
        }
        self.waiting.drain(..covered).collect()
    }

    /// The next session may read another server, so the `confirmed` requests that have had no marker need a new check.
    pub fn end_session(&mut self, confirmed: Vec<Pending>) {
        let waiting = confirmed.into_iter().chain(self.waiting.drain(..)).collect();
        *self = Self { waiting, ..Self::default() };
    }
}
