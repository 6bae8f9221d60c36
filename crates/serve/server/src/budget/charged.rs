//! A session together with the charge for its memory.

use std::time::Instant;

use bucketsync_stream::{Footprint, Session};

use crate::budget::Charge;
use crate::downloads::catch_up::CatchUps;
use crate::overload::Stage;
use crate::refusal::Refusal;

/// For a stream's task and record (2.5 kB), its TLS state (4 kB) and its socket in the kernel.
pub const STREAM_BYTES: usize = 11 << 10;
/// A session of about 200 buckets, which takes 20 µs to leave them.
const QUICK_TO_DROP_BYTES: usize = 32 << 10;

pub struct ChargedSession {
    pub session: Session,
    pub charge: Charge,
}

impl ChargedSession {
    pub fn new(session: Session, mut charge: Charge) -> Result<Self, Refusal> {
        charge.set(session.footprint() + Footprint::own(STREAM_BYTES))?;
        Ok(Self { session, charge })
    }

    /// For after a step that may have changed its buckets.
    pub fn recharge(&mut self) -> Result<(), Refusal> {
        self.charge.update(self.session.footprint() + Footprint::own(STREAM_BYTES))
    }

    /// A large one is dropped on a catch-up thread, behind the downloads.
    pub fn close(mut self, catch_ups: &CatchUps) {
        if self.charge.footprint().total() > QUICK_TO_DROP_BYTES {
            self.session.stalled();
            drop(catch_ups.run(Instant::now(), Stage::Sent(u64::MAX), move || drop(self)));
        }
    }
}
