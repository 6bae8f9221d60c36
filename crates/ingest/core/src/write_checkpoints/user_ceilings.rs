//! Reserving the numbers that clients choose above the cluster's [ceiling](super::ceiling).
//!
//! One client's huge number must not become everyone's, so the source's record has a further ceiling for each such user. Only
//! the request waits while that is raised, and not the stream.

use std::collections::BTreeMap;

use bucketsync_model::LAST_WRITE_CHECKPOINT;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Pending;

/// Each adds 43 bytes to every write of the record. No stock SDK needs one.
const MAX_USERS: usize = 256;
/// More than all of a user's waiting requests can add to a number.
const MARGIN: u64 = 1 << 24;
const RESERVATION: u64 = 1 << 32;

/// By the hash of the user's id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UserCeilings(BTreeMap<u64, u64>);

impl UserCeilings {
    #[must_use]
    pub fn merged(mut self, other: &Self) -> Self {
        other.0.iter().for_each(|(&user, &ceiling)| self.raise(user, ceiling));
        self
    }

    fn raise(&mut self, user: u64, ceiling: u64) {
        self.0.insert(user, self.of(user).max(ceiling));
    }

    fn of(&self, user: u64) -> u64 {
        self.0.get(&user).copied().unwrap_or(0)
    }
}

/// One term's knowledge of the ceilings.
#[derive(Default)]
pub struct UserReservations {
    recorded: UserCeilings,
    wanted: UserCeilings,
    /// Each with the ceiling that it needs.
    waiting: Vec<(Pending, u64)>,
    is_raising: bool,
}

impl UserReservations {
    /// No client of this user has had a higher number, unless that is below the cluster's ceiling.
    pub fn ceiling(&self, user_id: &str) -> u64 {
        self.recorded.of(key(user_id))
    }

    /// Returns the request if numbers from `number` on are reserved, or cannot be. Otherwise [`Self::note_recorded`] will.
    pub fn reserve(&mut self, pending: Pending, number: u64) -> Option<Pending> {
        let (user, needed) = (key(&pending.user_id), LAST_WRITE_CHECKPOINT.min(number + MARGIN));
        if needed <= self.recorded.of(user) || self.wanted.of(user) == 0 && self.wanted.0.len() >= MAX_USERS {
            return Some(pending);
        }
        self.wanted.raise(user, LAST_WRITE_CHECKPOINT.min(number + RESERVATION));
        self.waiting.push((pending, needed));
        None
    }

    /// The ceilings that the record must be given.
    pub fn take_raise(&mut self) -> Option<UserCeilings> {
        (!self.waiting.is_empty() && !std::mem::replace(&mut self.is_raising, true))
            .then(|| self.wanted.clone())
    }

    /// Takes what a new connection has found, or a raise has left. Returns the requests that waited for it.
    pub fn note_recorded(&mut self, recorded: UserCeilings) -> impl Iterator<Item = Pending> {
        self.wanted = recorded.clone().merged(&self.wanted);
        (self.recorded, self.is_raising) = (recorded, false);
        let is_reserved = |(it, needed): &mut (Pending, u64)| *needed <= self.recorded.of(key(&it.user_id));
        self.waiting.extract_if(.., is_reserved).map(|(pending, _)| pending)
    }
}

fn key(user_id: &str) -> u64 {
    xxh3_64(user_id.as_bytes())
}
