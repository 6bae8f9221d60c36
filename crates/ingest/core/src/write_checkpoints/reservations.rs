//! Raises the [ceiling](super::ceiling) for a number that a client has chosen, or has been lifted to.
//!
//! Such a number can be ahead of those that the cluster assigns. Only its request waits for the raise, and not the stream.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::Pending;

/// In microseconds of the clock. It spares a client that counts up one write to the source for each request.
const RESERVATION: u64 = 1_000_000;

/// The ceiling in the source's record.
#[derive(Clone, Debug, Default)]
pub struct ChosenCeiling {
    pub number: u64,
    /// The hashes of the users to whose clients release 0.4 may have given a huge number. The ceiling does not cover those.
    pub exempt_users: BTreeSet<u64>,
}

/// The requests whose answers are not reserved yet.
#[derive(Default)]
pub struct ChosenNumbers {
    recorded: ChosenCeiling,
    wanted: u64,
    waiting: Vec<Pending>,
    is_raising: bool,
}

impl ChosenNumbers {
    pub fn covers(&self, number: u64) -> bool {
        number < self.recorded.number
    }

    /// Whether this user's clients may choose any number. An SDK repeats the one that it was given, and does not sync if that is refused.
    pub fn is_exempt(&self, user_id: &str) -> bool {
        self.recorded.exempt_users.contains(&xxh3_64(user_id.as_bytes()))
    }

    /// Keeps the request until [`Self::note_recorded`].
    pub fn reserve(&mut self, pending: Pending, number: u64) {
        self.wanted = self.wanted.max(number + RESERVATION);
        self.waiting.push(pending);
    }

    /// The ceiling that the record must be given.
    pub fn take_raise(&mut self) -> Option<u64> {
        (!self.waiting.is_empty() && !std::mem::replace(&mut self.is_raising, true)).then_some(self.wanted)
    }

    /// Takes what a new connection has found, or a raise has left. Returns the requests to try again.
    pub fn note_recorded(&mut self, recorded: ChosenCeiling) -> impl Iterator<Item = Pending> {
        (self.recorded, self.is_raising) = (recorded, false);
        self.waiting.drain(..)
    }
}
