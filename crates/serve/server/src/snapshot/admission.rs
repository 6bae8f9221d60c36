//! Shares the builders and the disk between users.
//!
//! A user's requests join the queue for a builder one at a time, so many from one user delay another by only one build.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

use crate::refusal::{Reason, Refusal};
use crate::stats::metrics::{Gauge, Share};

/// Requests that wait, are being built or are being sent. A stalled one holds five pieces in memory.
const MAX_PER_NODE: usize = 128;
const MAX_PER_USER: usize = MAX_PER_NODE / 2;

pub struct Admissions {
    builders: Arc<Semaphore>,
    disk: Arc<DiskUsage>,
    requests: Gauge,
    users: Mutex<HashMap<String, Weak<User>>>,
}

struct DiskUsage {
    most: u64,
    reserved: Gauge,
}

struct User {
    next_in_queue: Semaphore,
    requests: Gauge,
    reserved: Gauge,
}

/// The right to write a heavy part. The builder is free again when this is dropped.
pub type Builder = OwnedSemaphorePermit;

/// What one request holds until it has been sent.
pub struct SnapshotPermit {
    user: Arc<User>,
    builders: Arc<Semaphore>,
    disk: Arc<DiskUsage>,
    _requests: [Share; 2],
    /// The user's, for each part that this request has written.
    disk_shares: Vec<Share>,
}

fn busy() -> Refusal {
    Reason::Overloaded.because("This node has too many snapshots to make")
}

impl Admissions {
    pub fn new(builders: usize, max_disk_bytes: u64) -> Self {
        let disk = Arc::new(DiskUsage { most: max_disk_bytes, reserved: Gauge::default() });
        Self {
            builders: Arc::new(Semaphore::new(builders)),
            disk,
            requests: Gauge::default(),
            users: Mutex::default(),
        }
    }

    pub fn enter(&self, user_id: String) -> Result<SnapshotPermit, Refusal> {
        let of_node = self.requests.add_one_below(MAX_PER_NODE).ok_or_else(busy)?;
        let user = self.user(user_id);
        let of_user = user.requests.add_one_below(MAX_PER_USER).ok_or_else(|| {
            Reason::OverQuota.because(format!("This user has {MAX_PER_USER} snapshots under way"))
        })?;
        Ok(SnapshotPermit {
            user,
            builders: self.builders.clone(),
            disk: self.disk.clone(),
            _requests: [of_node, of_user],
            disk_shares: Vec::new(),
        })
    }

    fn user(&self, id: String) -> Arc<User> {
        let mut users = self.users.lock();
        users.retain(|_, user| user.strong_count() > 0);
        users.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (requests, reserved) = Default::default();
            let user = Arc::new(User { next_in_queue: Semaphore::new(1), requests, reserved });
            users.insert(id, Arc::downgrade(&user));
            user
        })
    }
}

impl SnapshotPermit {
    pub async fn wait_for_builder(&self, deadline: Instant) -> Result<Builder, Refusal> {
        let turn = async {
            let _next = self.user.next_in_queue.acquire().await.ok()?;
            self.builders.clone().acquire_owned().await.ok()
        };
        timeout_at(deadline.into(), turn).await.ok().flatten().ok_or_else(busy)
    }

    /// Snapshots may take a quarter of the disk that is `free`. One user's may take half of that, or one of any size.
    /// `evict` deletes a part that nobody is using, if there is one. The result is the node's share, which goes with the part.
    pub fn reserve(
        &mut self,
        bytes: u64,
        free: u64,
        mut evict: impl FnMut() -> bool,
    ) -> Result<Share, Refusal> {
        if bytes > self.disk.most {
            return Err(
                Reason::TooLarge.because("This user has more rows than this node can put in a snapshot")
            );
        }
        let (most, bytes) = (self.disk.most.min(free / 4) as usize, bytes as usize);
        let no_disk = || Reason::Overloaded.because("This node has no disk for another snapshot");
        if bytes > most {
            return Err(no_disk());
        }
        let own = bytes + self.disk_shares.iter().map(Share::amount).sum::<usize>();
        let (of_node, of_user) = (self.disk.reserved.add(bytes), self.user.reserved.add(bytes));
        if self.user.reserved.get() > own.max(most / 2) {
            return Err(Reason::OverQuota.because("This user's other snapshots take its share of the disk"));
        }
        while self.disk.reserved.get() > most {
            if !evict() {
                return Err(no_disk());
            }
        }
        self.disk_shares.push(of_user);
        Ok(of_node)
    }

    /// The part that was last reserved has been written, and takes only this much.
    pub fn keep_only(&mut self, bytes: u64) {
        self.disk_shares.last_mut().expect("a part is reserved before it is written").set(bytes as usize);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn a_user_with_many_requests_is_ahead_of_another_by_one() {
        let admissions = Admissions::new(1, 0);
        let wait = async |user: &str| {
            let place = admissions.enter(user.into())?;
            place.wait_for_builder(Instant::now() + PATIENCE).await.map(|builder| (place, builder))
        };
        let ask = |user| tokio::task::unconstrained(wait(user)).boxed_local();
        let building = ask("kiosks").await.unwrap();
        let mut waiting: Vec<_> = (1..MAX_PER_USER).map(|_| ask("kiosks")).chain([ask("ann")]).collect();
        assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));
        assert_eq!(ask("kiosks").await.err().unwrap().reason, Reason::OverQuota);

        drop(building);
        drop(waiting.remove(0).await.unwrap());
        let next = waiting.iter_mut().position(|request| request.now_or_never().is_some());
        assert_eq!(next, Some(waiting.len() - 1));
    }

    #[tokio::test]
    async fn disk_is_shared_between_users_and_given_back() {
        let admissions = Admissions::new(1, 100);
        let reserve = async |user: &str, bytes, free| {
            let mut place = admissions.enter(user.into()).unwrap();
            place.reserve(bytes, free, || false).map(|share| (place, share)).map_err(|refusal| refusal.reason)
        };
        assert_eq!(reserve("ann", 101, 1000).await.err(), Some(Reason::TooLarge));
        assert_eq!(
            reserve("ann", 60, 200).await.err(),
            Some(Reason::Overloaded),
            "another node may have room"
        );
        let anns = reserve("ann", 60, 1000).await.unwrap();
        assert_eq!(reserve("ann", 1, 1000).await.err(), Some(Reason::OverQuota));
        assert_eq!(reserve("bob", 41, 1000).await.err(), Some(Reason::Overloaded));
        drop(anns);
        assert!(reserve("bob", 100, 1000).await.is_ok());
    }
}
