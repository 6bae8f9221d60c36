//! A user's access to the catch-up threads.
//!
//! It has as many turns as there are regular threads. So it can keep an idle node busy, yet another user's step waits for
//! only one of its steps, and its backlog is never taken for the node's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::User;
use crate::downloads::catch_up::{CatchUps, Running};
use crate::overload::Stage;

/// A user whose steps take more than one part in this many of a thread, computing or reading, runs up a debt.
const FAIR_SHARE: u32 = 4;
/// No ordinary download's debt reaches this.
const FORGIVEN_DEBT: Duration = Duration::from_millis(400);
const MAX_DEBT: Duration = Duration::from_secs(2);

pub(super) struct Turns {
    free: Arc<Semaphore>,
    in_debt_until: Mutex<Instant>,
}

impl Turns {
    pub fn new(threads: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(threads)), in_debt_until: Instant::now().into() }
    }
}

pub struct Turn {
    user: Arc<User>,
    _permit: OwnedSemaphorePermit,
}

impl Turn {
    pub async fn wait(user: Arc<User>) -> Self {
        let _permit = user.turns.free.clone().acquire_owned().await.expect("it is never closed");
        Self { user, _permit }
    }

    /// As [`CatchUps::run`]. The step of a user in debt is due later, behind those of others.
    pub fn run<T: Send + 'static>(
        self,
        catch_ups: &CatchUps,
        began: Instant,
        stage: Stage,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Running<T> {
        let now = Instant::now();
        let debt = self.user.turns.in_debt_until.lock().saturating_duration_since(now);
        catch_ups.run(debt.checked_sub(FORGIVEN_DEBT).map_or(began, |delay| now + delay), stage, move || {
            let start = Instant::now();
            let outcome = step();
            self.end(start);
            outcome
        })
    }

    fn end(self, start: Instant) {
        let (mut until, now) = (self.user.turns.in_debt_until.lock(), Instant::now());
        *until = (start.max(*until) + (now - start) * FAIR_SHARE).min(now + MAX_DEBT);
    }
}
