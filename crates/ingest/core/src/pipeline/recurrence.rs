//! Gives up on a position at which the stream fails again and again.
//!
//! | Failure | First remedy | Last remedy |
//! | --- | --- | --- |
//! | The stream makes no sense. | A new stream, which on Postgres has no spool | A new slot and a copy |
//! | An entry is too large for the log. | A new pipeline, from the row index | The same. The copy has only the rows' latest values. |
//! | A scratch file fails. | The copy starts again. | The node hands over to a voter with more room. |
//!
//! A new slot would mend no other failure. An outage, a lack of grants and a wait for an operator are never counted.

use bucketsync_source_api::{Error, Position};

use crate::stop::Stop;

const ATTEMPTS: u32 = 3;

#[derive(Clone, Copy, Default)]
pub struct Recurrence {
    position: Position,
    failures: u32,
}

impl Recurrence {
    /// Returns whether only a new slot gets past this stop.
    pub fn is_gap(&mut self, stop: &Stop, position: Position) -> bool {
        match stop {
            Stop::Gap(_) => self.failures = ATTEMPTS,
            Stop::Source(Error::Undecodable(_)) | Stop::Oversized(_) => {
                *self =
                    Self { position, failures: if position == self.position { self.failures + 1 } else { 1 } }
            }
            _ => {}
        }
        let is_gap = self.failures >= ATTEMPTS;
        self.failures %= ATTEMPTS;
        is_gap
    }
}
