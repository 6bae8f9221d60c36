//! Shares the lasting connections among users: those of streams, and those that wait for a write checkpoint.
//!
//! A stream may take any place, and a waiting write gives way to it. The last places of either kind are for light users.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::User;
use super::descriptors::Descriptors;
use crate::refusal::{Reason, Refusal};
use crate::stats::metrics::{Gauge, Metrics, Share};

/// However small the node is, a user with no more connections than this is light.
const LEAST_HEAVY: usize = 16;

pub struct Places {
    pub descriptors: Descriptors,
    metrics: Arc<Metrics>,
    /// The streams whose tokens have been read.
    assigned: Gauge,
    /// Oldest first. Dropping a sender tells that request to give way.
    writes: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    next_write: AtomicU64,
}

#[derive(Default)]
pub(super) struct UserPlaces {
    streams: Gauge,
    writes: Gauge,
}

/// A stream's place, once its user is known.
pub struct Assignment {
    _shares: [Share; 2],
    _user: Arc<User>,
}

struct WaitingWrite<'a>(&'a Places, u64);

impl Drop for WaitingWrite<'_> {
    fn drop(&mut self) {
        self.0.writes.lock().remove(&self.1);
    }
}

impl Places {
    pub fn new(most_streams: Option<usize>, metrics: Arc<Metrics>) -> Self {
        let (assigned, writes, next_write) = Default::default();
        Self { descriptors: Descriptors::new(most_streams), metrics, assigned, writes, next_write }
    }

    /// The number of streams past which only light users get a place.
    fn open_to_all(&self) -> usize {
        let most = self.descriptors.max_streams();
        most - (most / 100).max(usize::from(most > LEAST_HEAVY))
    }

    fn is_heavy(&self, connections: usize) -> bool {
        connections > (self.descriptors.max_streams() / 64).max(LEAST_HEAVY)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.is_nearly_full_with(0)
    }

    pub fn is_nearly_full_with(&self, more_streams: usize) -> bool {
        self.metrics.streams.get() + more_streams >= self.open_to_all()
    }

    /// What the streams leave.
    fn room_for_writes(&self) -> usize {
        self.descriptors.max_lasting().saturating_sub(self.metrics.streams.get())
    }

    /// Comes before the token is read, so that a full node refuses cheaply.
    pub fn admit_stream(&self) -> Result<Share, Refusal> {
        let place = self.metrics.streams.add_one_below(self.descriptors.max_streams());
        let place = place
            .ok_or_else(|| Reason::Overloaded.because("This node has as many streams as it can hold"))?;
        let mut writes = self.writes.lock();
        if writes.len() > self.room_for_writes() {
            writes.pop_last();
        }
        Ok(place)
    }

    pub fn assign(&self, user: Arc<User>) -> Result<Assignment, Refusal> {
        let own = user.places.streams.add(1);
        let most = if self.is_heavy(user.places.streams.get()) { self.open_to_all() } else { usize::MAX };
        let of_all = self.assigned.add_one_below(most);
        let of_all = of_all
            .ok_or_else(|| Reason::OverQuota.because("This user has its share of this node's streams"))?;
        Ok(Assignment { _shares: [own, of_all], _user: user })
    }

    /// A heavy user and how many of its streams must end, once light users have begun on the places that are kept for them.
    pub fn to_shed(&self, users: impl FnOnce() -> Vec<Arc<User>>) -> Option<(Arc<str>, usize)> {
        let excess = self.assigned.get().checked_sub(self.open_to_all()).filter(|&excess| excess > 0)?;
        let heaviest = users().into_iter().max_by_key(|user| user.places.streams.get())?;
        let held = heaviest.places.streams.get();
        self.is_heavy(held).then(|| (heaviest.id.clone(), excess.min(held.div_ceil(4))))
    }

    /// Waits for a write checkpoint, which lasts as long as the source is late, unless a stream needs the connection first.
    pub async fn lend<T>(
        &self,
        user: Arc<User>,
        wait: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let full =
            || Reason::Overloaded.because("This node has as many waiting write checkpoints as it can hold");
        let (_own, (place, is_needed)) = (user.places.writes.add(1), oneshot::channel());
        let room = self.room_for_writes() / if self.is_heavy(user.places.writes.get()) { 2 } else { 1 };
        let _waiting = {
            let (mut writes, key) = (self.writes.lock(), self.next_write.fetch_add(1, Relaxed));
            if writes.len() >= room {
                return Err(full());
            }
            writes.insert(key, place);
            WaitingWrite(self, key)
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            _ = is_needed => Err(full()),
        }
    }
}
