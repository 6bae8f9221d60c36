//! When a read replica reads the witness's record. There may be hundreds, and the voters must get their connections.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_recovery::View;
use tokio::time::Instant;

use crate::recovery::discovery::Observations;

/// Between two readings by a replica that has lost its cluster.
const GAP: Duration = Duration::from_secs(10);
/// How long an empty node waits for a witness that neither answers nor fails.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct WitnessPolling {
    next: Instant,
    /// The incarnations that had leaders at the last reading.
    leaders: BTreeSet<u64>,
    waiting_since: Option<Instant>,
    has_read: bool,
}

impl WitnessPolling {
    pub fn new() -> Self {
        Self {
            next: Instant::now() + GAP / 4,
            leaders: BTreeSet::new(),
            waiting_since: None,
            has_read: false,
        }
    }

    /// For an empty node that is about to follow. The record may show that its seeds are another deployment's, so it goes
    /// without only if it has never been able to read it.
    pub fn must_wait(&mut self, observations: &Observations, view: &View) -> bool {
        let waited = self.waiting_since.get_or_insert_with(Instant::now).elapsed();
        view.record.is_err() && (self.has_read || !observations.has_reading() && waited < PATIENCE)
    }

    pub fn is_due(&mut self, view: &View) -> bool {
        self.has_read |= view.record.is_ok() && !self.leaders.is_empty();
        let reports = view.survey.reports.values().chain(view.survey.strangers.values());
        let leaders: BTreeSet<_> =
            reports.filter(|it| it.leads()).filter_map(|it| it.lineage.incarnation()).collect();
        let is_due = !leaders.is_empty() && self.leaders != leaders || Instant::now() >= self.next;
        if is_due {
            (self.next, self.leaders) = (Instant::now() + GAP, leaders);
        }
        is_due
    }
}
