//! Reads the records of a huge transaction in a few passes over the row index, for the tables that can be deferred.
//!
//! The commit is then applied straight from the spool. Otherwise each of its rows would be stored in the row index first, which moves several times
//! the bytes. No row is read by itself, and the stream never waits for a sweep: only the commit that is set aside does.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketsync_row_index::Key;
use tokio::sync::watch;
use tokio::time::sleep;

use super::host::{Host, blocking};
use super::read_ahead::{Keeper, LINGER, is_alive};
use crate::RowIndex;

/// A transaction with fewer is not set aside, unless its rows are wide.
const LEAST_KEYS: usize = 100_000;
/// Before the commit, a sweep begins only if it reads no more than this for each key. Any other waits for all the keys that fit, since it
/// takes as long for a few.
const CHEAP_BYTES_PER_KEY: u64 = 400;
/// A commit is seen only by its flag.
const POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Unswept(Vec<Transaction>);

struct Transaction {
    has_committed: Weak<AtomicBool>,
    keys: Vec<Key>,
    /// How many there were when a sweep was last found too dear.
    keys_judged: usize,
    has_had_sweep: bool,
    is_being_swept: bool,
}

impl Unswept {
    /// Keys are left out once `most` are waiting.
    pub fn add(&mut self, transaction: &Weak<AtomicBool>, keys: &[Key], most: usize) {
        let room = most.saturating_sub(self.0.iter().map(|it| it.keys.len()).sum());
        let place = self.0.iter().position(|it| it.has_committed.ptr_eq(transaction)).unwrap_or_else(|| {
            let (keys, keys_judged, has_had_sweep, is_being_swept) = Default::default();
            let has_committed = transaction.clone();
            self.0.push(Transaction { has_committed, keys, keys_judged, has_had_sweep, is_being_swept });
            self.0.len() - 1
        });
        self.0[place].keys.extend(keys.iter().take(room));
    }

    /// Whether some transaction that has committed has yet to be swept.
    pub fn has_committed(&self) -> bool {
        self.0.iter().any(|it| it.has_committed() && (it.is_being_swept || !it.keys.is_empty()))
    }

    /// The keys of the next sweep. Those that are not worth one by the time of their commit are dropped.
    fn take_due(&mut self, index: &RowIndex) -> Option<Vec<Key>> {
        self.0.retain(|it| is_alive(&it.has_committed));
        self.0.iter_mut().find_map(|it| it.take_due(index))
    }
}

impl Transaction {
    fn has_committed(&self) -> bool {
        self.has_committed.upgrade().is_some_and(|it| it.load(Relaxed))
    }

    fn take_due(&mut self, index: &RowIndex) -> Option<Vec<Key>> {
        let count = self.keys.len();
        let is_last_chance = self.has_committed() || count >= index.most_keys_in_a_sweep() * 15 / 16;
        if count == 0 || !is_last_chance && count < self.keys_judged + LEAST_KEYS {
            return None;
        }
        let bytes = index.sweep_bytes(&self.keys);
        if !is_last_chance && bytes.is_none_or(|bytes| bytes > count as u64 * CHEAP_BYTES_PER_KEY) {
            self.keys_judged = count;
            return None;
        }
        let keys = std::mem::take(&mut self.keys);
        self.is_being_swept = bytes.is_some() && (self.has_had_sweep || count >= LEAST_KEYS);
        (self.keys_judged, self.has_had_sweep) = (0, self.has_had_sweep || self.is_being_swept);
        self.is_being_swept.then_some(keys)
    }
}

pub async fn run(host: Arc<dyn Host>, keeper: &Keeper, unswept: &watch::Sender<Unswept>) -> Infallible {
    let (mut changes, mut kept) = (unswept.subscribe(), None);
    loop {
        let mut due = None;
        unswept.send_modify(|it| due = it.take_due(&keeper.index));
        if let Some(keys) = due {
            let kept = kept.get_or_insert_with(|| keeper.keep()).clone();
            // After a read that fails, the commit's rows are stored.
            _ = blocking(&*host, move || kept.read_ahead(&keys)).await;
            unswept.send_modify(|it| it.0.iter_mut().for_each(|it| it.is_being_swept = false));
        } else if !changes.borrow_and_update().0.is_empty() {
            sleep(POLL).await;
        } else if kept.is_some() {
            sleep(LINGER).await;
            kept.take_if(|_| changes.borrow().0.is_empty());
        } else {
            _ = changes.changed().await;
        }
    }
}
