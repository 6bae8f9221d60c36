//! On the leader: keeps the record's [`Marks`], by which a cold start tells a disk that has lost data from one that only lagged.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bucketsync_recovery::{Marks, Owner};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::consensus::voter::Voter;
use crate::log::Log;
use crate::tasks::until;
use crate::types::{named, plain};

/// Each is a write to the source.
const INTERVAL: Duration = Duration::from_secs(2);
/// The archive goes on without a source that hangs. Nothing new is published meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);

/// Says when the marks are due.
#[derive(Default)]
pub struct MarkSchedule {
    /// When this leadership's last attempt began, and the end of the committed entries then.
    attempted: watch::Sender<Option<(Instant, u64)>>,
    is_wanted: AtomicBool,
    wake: Notify,
}

impl MarkSchedule {
    pub fn begin_leadership(&self) {
        self.attempted.send_replace(None);
    }

    pub fn take_due(&self) -> bool {
        self.is_wanted.swap(false, SeqCst)
            || self.attempted.borrow().is_none_or(|(at, _)| at.elapsed() >= INTERVAL)
    }

    pub fn note_attempt(&self, began: Instant, end: u64) {
        self.attempted.send_replace(Some((began, end)));
    }

    /// Returns early if marks are wanted.
    pub async fn pause(&self, time: Duration) {
        _ = timeout(time, self.wake.notified()).await;
    }

    /// Returns once the record knows of the entries before `end`, or could not be told.
    pub async fn cover(&self, end: u64) {
        let covers = |attempted: &Option<(Instant, u64)>| attempted.filter(|(_, it)| *it >= end).map(drop);
        if covers(&self.attempted.borrow()).is_none() {
            self.is_wanted.store(true, SeqCst);
            self.wake.notify_one();
            _ = timeout(PATIENCE, until(&mut self.attempted.subscribe(), covers)).await;
        }
    }
}

/// The `record` of this incarnation, with its marks brought up to date.
pub fn marked(record: &Owner, leader: &Voter, log: &Log) -> Option<Owner> {
    let committed = plain(log.position(log.progress().committed)?.last_log_id?);
    let rank = |entry| leader.lineage().rank_of(Some(entry));
    let held = leader.acknowledged().into_iter().map(|(name, it)| (name, rank(committed.min(plain(it)))));
    let marks = Marks { committed: rank(committed), held: held.collect() };
    Some(Owner {
        marks: Some(marks.above(record.marks.as_ref(), &named(&log.membership()))),
        ..record.clone()
    })
}
