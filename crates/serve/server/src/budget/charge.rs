//! Memory that lasts as long as a request or a stream.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bucketsync_stream::Footprint;

use super::User;
use crate::refusal::{Reason, Refusal};

/// However large the node is. A full node's 18,500 kiosks take about half of this.
const MAX_USER_BYTES: usize = 768 << 20;

pub(super) struct SessionMemory {
    pub capacity: usize,
    own_bytes: AtomicUsize,
    is_process_full: AtomicBool,
    shared_bytes: Box<dyn Fn() -> usize + Send + Sync>,
}

/// With the user's share of what sessions hold between them.
#[derive(Default)]
pub(super) struct UserMemory(AtomicUsize);

pub struct Charge {
    user: Arc<User>,
    footprint: Footprint,
}

impl UserMemory {
    pub fn used(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl SessionMemory {
    pub fn new(capacity: usize, shared_bytes: Box<dyn Fn() -> usize + Send + Sync>) -> Self {
        Self { capacity, own_bytes: 0.into(), is_process_full: false.into(), shared_bytes }
    }

    pub fn used(&self) -> usize {
        self.own_bytes.load(Relaxed) + (self.shared_bytes)()
    }

    pub fn set_process_full(&self, is_full: bool) {
        self.is_process_full.store(is_full, Relaxed);
    }

    pub fn is_process_full(&self) -> bool {
        self.is_process_full.load(Relaxed)
    }

    /// In a budget of 400 MB, that is a user with 300 ordinary tablets.
    pub fn is_heavy(&self, user_bytes: usize) -> bool {
        user_bytes > self.capacity / 64
    }

    /// What sessions may take now. With few of them, something else fills the process, and refusing would not help.
    pub fn limit(&self) -> usize {
        if self.is_process_full() { self.capacity / 8 } else { self.capacity }
    }

    pub fn is_near(&self, limit: usize) -> bool {
        self.used() > limit - limit / 16
    }

    /// The last quarter is for light users.
    fn check(&self, user_bytes: usize) -> Result<(), Refusal> {
        let used = self.used();
        if user_bytes > MAX_USER_BYTES
            || self.is_heavy(user_bytes) && used > self.capacity - self.capacity / 4
        {
            return Err(Reason::OverQuota.because("This user's streams take its share of this node's memory"));
        }
        if used > self.limit() {
            return Err(Reason::Overloaded.because("This node has no memory for another stream"));
        }
        Ok(())
    }
}

impl Charge {
    pub fn new(user: Arc<User>) -> Self {
        Self { user, footprint: Footprint::default() }
    }

    pub fn user(&self) -> &Arc<User> {
        &self.user
    }

    pub fn footprint(&self) -> Footprint {
        self.footprint
    }

    /// Only growth is refused, and the charge then stays as it was.
    pub fn set(&mut self, footprint: Footprint) -> Result<(), Refusal> {
        let before = self.replace(footprint);
        if footprint.total() <= before.total() {
            return Ok(());
        }
        self.user.budget.sessions.check(self.user.sessions.used()).inspect_err(|_| _ = self.replace(before))
    }

    /// As [`Charge::set`], for a stream that is being served. A full node turns away new streams rather than end a light
    /// user's for a few more buckets.
    pub fn update(&mut self, footprint: Footprint) -> Result<(), Refusal> {
        let memory = &self.user.budget.sessions;
        let user_bytes = self.user.sessions.used() + footprint.total().saturating_sub(self.footprint.total());
        if memory.is_heavy(user_bytes) || memory.used() > memory.capacity + memory.capacity / 16 {
            return self.set(footprint);
        }
        self.replace(footprint);
        Ok(())
    }

    fn replace(&mut self, footprint: Footprint) -> Footprint {
        let before = std::mem::replace(&mut self.footprint, footprint);
        self.user.budget.sessions.own_bytes.fetch_add(footprint.own.wrapping_sub(before.own), Relaxed);
        self.user.sessions.0.fetch_add(footprint.total().wrapping_sub(before.total()), Relaxed);
        before
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.replace(Footprint::default());
    }
}
