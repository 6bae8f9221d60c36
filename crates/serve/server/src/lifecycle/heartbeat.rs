//! Whether the tablets' threads still run. The probes have threads of their own, so an answer alone does not show that.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use crate::Unavailable;

/// The watcher counts its own ticks and not the time, so a pause of the whole process is no hang.
const TICKS_TO_FAIL_PROBES: u32 = 10;
const TICKS_TO_STOP: u32 = 30;

#[derive(Default)]
pub struct Heartbeat {
    missed: AtomicU32,
}

impl Heartbeat {
    pub fn beat(&self) {
        self.missed.store(0, Relaxed);
    }

    pub fn check(&self) -> Result<(), Unavailable> {
        if self.missed.load(Relaxed) < TICKS_TO_FAIL_PROBES {
            return Ok(());
        }
        Err(Unavailable("The threads that serve tablets hang".into()))
    }

    /// For other threads than the tablets'. Returns once those have hung for so long that the process should end.
    pub async fn watch(&self, tick: Duration) {
        while self.missed.fetch_add(1, Relaxed) < TICKS_TO_STOP {
            sleep(tick).await;
        }
    }
}
