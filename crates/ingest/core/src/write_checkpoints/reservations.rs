//! Raises the [ceiling](super::ceiling) for a number that a client has chosen, or has been lifted to.
//!
//! Such a number can be ahead of those that the cluster assigns. Only its request waits for the raise, and not the stream.

use super::Pending;

/// In microseconds of the clock. It spares a client that counts up one write to the source for each request.
const RESERVATION: u64 = 1_000_000;

/// The ceiling in the source's record.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChosenCeiling(pub u64);

/// The requests whose answers are not reserved yet.
#[derive(Default)]
pub struct ChosenNumbers {
    recorded: u64,
    wanted: u64,
    waiting: Vec<Pending>,
    is_raising: bool,
}

impl ChosenNumbers {
    pub fn covers(&self, number: u64) -> bool {
        number < self.recorded
    }

    /// Keeps the request until [`Self::note_recorded`].
    pub fn reserve(&mut self, pending: Pending, number: u64) {
        self.wanted = self.wanted.max(number + RESERVATION);
        self.waiting.push(pending);
    }

    /// The ceiling that the record must be given.
    pub fn take_raise(&mut self) -> Option<ChosenCeiling> {
        (!self.waiting.is_empty() && !std::mem::replace(&mut self.is_raising, true))
            .then_some(ChosenCeiling(self.wanted))
    }

    /// Takes what a new connection has found, or a raise has left. Returns the requests to try again.
    pub fn note_recorded(&mut self, ChosenCeiling(recorded): ChosenCeiling) -> impl Iterator<Item = Pending> {
        (self.recorded, self.is_raising) = (recorded, false);
        self.waiting.drain(..)
    }
}
