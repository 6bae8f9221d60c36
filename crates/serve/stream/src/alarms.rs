//! Wakes a session when one of its grants ends by this node's clock, which goes on while the source is away.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketsync_store::{BucketKey, Follower};
use parking_lot::Mutex;

pub(crate) use crate::clock::now;
use crate::following::Following;

/// The clock is polled, since it may be set.
const TICK: Duration = Duration::from_millis(200);
/// A clock that has gone back by more than these microseconds may have ended grants that still hold.
const SET_BACK: i64 = 1_000_000;

/// By time, and then by the follower's address.
type Queue = Mutex<BTreeMap<(i64, usize), Arc<Follower>>>;

/// Its thread starts with the first alarm.
#[derive(Default)]
pub(crate) struct Alarms(std::sync::OnceLock<Arc<Queue>>);

impl Alarms {
    fn queue(&self) -> &Queue {
        self.0.get_or_init(|| {
            let queue = Arc::default();
            let (weak, thread) = (Arc::downgrade(&queue), std::thread::Builder::new().name("alarms".into()));
            thread.spawn(move || ring(&weak)).expect("a node must be able to end grants");
            queue
        })
    }
}

fn ring(queue: &Weak<Queue>) {
    let (mut last, no_bucket) = (now(), BucketKey::new(""));
    while let Some(queue) = queue.upgrade() {
        let before = std::mem::replace(&mut last, now());
        let through = if last < before - SET_BACK { i64::MAX } else { last };
        // An alarm rings until its session sets it again.
        let due = Vec::from_iter(queue.lock().range(..=(through, usize::MAX)).map(|(_, it)| it.clone()));
        due.into_iter().for_each(|follower| follower.notify(&no_bucket));
        drop(queue);
        std::thread::sleep(TICK);
    }
}

/// The stretch of time in which one session's buckets are right, in microseconds since 1970.
pub(crate) struct Timer {
    pub now: i64,
    until: i64,
    /// Until it is set again.
    pub has_run_out: bool,
}

impl Timer {
    pub fn new() -> Self {
        Self { now: now(), until: i64::MAX, has_run_out: false }
    }

    /// Reads the clock, and returns whether the stretch is over.
    pub fn advance(&mut self) -> bool {
        let now = now();
        (self.has_run_out, self.now) = (self.has_run_out || self.ends_by(now), now);
        self.has_run_out
    }

    pub fn ends_by(&self, now: i64) -> bool {
        !(self.now - SET_BACK..self.until).contains(&now)
    }

    /// Ends the stretch no later than this.
    pub fn shorten(&mut self, following: &Following, until: Option<i64>) {
        if until.is_some_and(|until| until < self.until) {
            self.set(following, until);
        }
    }

    pub fn set(&mut self, following: &Following, until: Option<i64>) {
        self.cancel(following);
        (self.until, self.has_run_out) = (until.unwrap_or(i64::MAX), false);
        following.hub.alarms.queue().lock().insert(self.key(following), following.follower.clone());
    }

    pub fn cancel(&self, following: &Following) {
        following.hub.alarms.queue().lock().remove(&self.key(following));
    }

    fn key(&self, following: &Following) -> (i64, usize) {
        (self.until, Arc::as_ptr(&following.follower).addr())
    }
}
