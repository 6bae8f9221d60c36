//! Since when a node's sessions have gone without a checkpoint, for `status`.
//!
//! The leader knows the age of each hold and each touched set. Only a node sees a tablet that one short wait after another keeps from
//! ever being served.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How many sessions have been waiting since each moment.
#[derive(Default)]
pub(crate) struct Waiters(Mutex<BTreeMap<Instant, usize>>);

/// Counts one session until it is dropped.
pub(crate) struct Waiter(Arc<Waiters>, Instant);

impl Waiters {
    pub fn add(self: &Arc<Self>) -> Waiter {
        let now = Instant::now();
        *self.0.lock().entry(now).or_default() += 1;
        Waiter(self.clone(), now)
    }

    pub fn for_longer_than(&self, patience: Duration) -> usize {
        let all = self.0.lock();
        Instant::now()
            .checked_sub(patience)
            .map_or(0, |since| all.range(..since).map(|(_, count)| count).sum())
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        if let Some(count @ 2..) = all.remove(&self.1) {
            all.insert(self.1, count - 1);
        }
    }
}
