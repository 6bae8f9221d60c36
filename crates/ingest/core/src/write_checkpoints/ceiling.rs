//! Reserving write checkpoint numbers in the source's record.
//!
//! The numbers keep up with the clock, but the next leader's clock may be behind, and its log may lack the last of
//! them. So none is assigned until the record has a ceiling above it, and a cold start goes on from that ceiling.
//!
//! The stream waits while the ceiling is raised. So the clock may use only half of a reservation, and if the record is
//! locked, numbers rise by one through the other half.

use std::time::Duration;

use crate::clock::Now;
use bucketsync_model::WriteFloor;
use tokio::time::Instant;

/// A reservation doubles from the first size to the last, in microseconds of the clock. The last is how far a cold
/// start can put the numbers ahead of the clock, which matters only if the record is then lost within that time.
const FIRST_RESERVATION: u64 = 50_000;
const LAST_RESERVATION: u64 = 5_000_000;
/// How long the stream waits for the ceiling to be raised.
const PATIENCE: Duration = Duration::from_millis(250);

/// One term's knowledge of the ceiling.
#[derive(Default)]
pub struct WriteCeiling {
    /// No number below this may be assigned.
    least: u64,
    /// Numbers below this are reserved.
    ceiling: u64,
    /// Numbers below this may be chosen by the clock.
    clock_limit: u64,
    reservation: u64,
    /// The number that the ceiling was last raised for. Choosing another by the clock might outrun it for ever.
    wanted: Option<WriteFloor>,
    raising_since: Option<Instant>,
    /// The ceiling that the driver has yet to be asked for.
    unsent: Option<u64>,
}

impl WriteCeiling {
    /// Takes the ceiling that a new connection has found, which may have been rolled back. If it was, returns the
    /// ceiling that the record must have again.
    pub fn take_up(&mut self, found: u64, floor: WriteFloor, is_serving: bool, now: Now) -> Option<u64> {
        (self.ceiling, self.clock_limit) = (found, found.midpoint(floor.number()).min(found));
        (self.wanted, self.raising_since, self.unsent) = (None, None, None);
        if !is_serving {
            self.least = self.least.max(found + 1);
            return None;
        }
        (floor.number() >= found).then(|| self.ceiling_above(now, floor))
    }

    /// Whether a cold start found numbers reserved.
    pub fn was_raised_before(&self) -> bool {
        self.least > 1
    }

    /// Whether every number that is assigned after a cold start will be above this one.
    pub fn covers(&self, number: u64) -> bool {
        number < WriteFloor(None).next(self.ceiling).number()
    }

    /// The number after `floor`, if it is reserved. If not, ask again after [`Self::note_raised`].
    pub fn number_after(&mut self, floor: WriteFloor, is_serving: bool, now: Now) -> Option<WriteFloor> {
        if let Some(since) = self.raising_since {
            // A cold start's first number must pass those that were forgotten, which takes the clock.
            let may_lag = is_serving && since + PATIENCE <= now.instant;
            let next = Some(floor.next(self.least)).filter(|next| may_lag && next.number() < self.ceiling);
            self.wanted.take_if(|_| next.is_some());
            return next;
        }
        let next = floor.next(self.wanted.take().map_or(micros(now), WriteFloor::number).max(self.least));
        if next.number() < self.clock_limit {
            return Some(next);
        }
        (self.wanted, self.raising_since) = (Some(next), Some(now.instant));
        self.unsent = Some(self.ceiling_above(now, next));
        None
    }

    /// The ceiling that the record must be given, if [`Self::number_after`] has just run out of numbers.
    pub fn take_raise(&mut self) -> Option<u64> {
        self.unsent.take()
    }

    pub fn note_raised(&mut self, ceiling: u64) {
        let from = self.wanted.map_or(self.ceiling, WriteFloor::number);
        (self.ceiling, self.clock_limit, self.raising_since) = (ceiling, ceiling.midpoint(from), None);
    }

    /// Numbers that are ahead of the clock rise by one, so they need little room, and the clock catches up.
    fn ceiling_above(&mut self, now: Now, floor: WriteFloor) -> u64 {
        self.reservation = (2 * self.reservation).clamp(FIRST_RESERVATION, LAST_RESERVATION);
        (micros(now) + self.reservation).max(floor.number() + FIRST_RESERVATION)
    }
}

pub fn micros(now: Now) -> u64 {
    now.unix.as_micros() as u64
}
