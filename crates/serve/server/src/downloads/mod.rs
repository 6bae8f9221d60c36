//! What a download may take of the catch-up threads: a turn, harder compression, and time for a long line.

pub mod catch_up;
pub mod line_size;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_wire::Effort;
use tokio::time::timeout;

use self::catch_up::CatchUps;
use crate::budget::{Turn, User};
use crate::overload::{Overload, Stage};
use crate::refusal::{Reason, Refusal};
use crate::stats::metrics::{Gauge, Metrics, Share};
use crate::{Limits, Timeouts};

/// A step that makes a long line takes up to 50 MB and a tenth of a second.
const MAX_LONG_STEPS: usize = 4;

/// So many steps that wait are about a tenth of a second of a core.
const CROWD: usize = 128;

pub struct Downloads {
    threads: Arc<CatchUps>,
    overload: Arc<Overload>,
    metrics: Arc<Metrics>,
    /// Steps that are making a long line.
    long_steps: Gauge,
    max_long_steps: usize,
    max_unsent_bytes: usize,
    patience: Duration,
}

impl Downloads {
    pub fn new(
        threads: Arc<CatchUps>,
        overload: Arc<Overload>,
        metrics: Arc<Metrics>,
        limits: &Limits,
        timeouts: &Timeouts,
    ) -> Self {
        Self {
            threads,
            overload,
            metrics,
            long_steps: Gauge::default(),
            max_long_steps: (limits.catch_up_threads / 2).clamp(1, MAX_LONG_STEPS),
            max_unsent_bytes: limits.max_unsent_bytes,
            patience: timeouts.backend,
        }
    }

    pub fn threads(&self) -> &CatchUps {
        &self.threads
    }

    /// Spends CPU on bytes when the link is the limit and the node has CPU to spare.
    pub fn effort(&self, is_link_slow: bool) -> Effort {
        // Headroom is measured over a while, and a queue shows at once that a wave has begun.
        let has_time = || self.overload.decisions().has_headroom && self.threads.waiting() == 0;
        if is_link_slow && has_time() { Effort::Thorough } else { Effort::Quick }
    }

    /// Whether downloads queue for the threads, as in a herd.
    pub fn is_crowded(&self) -> bool {
        self.threads.waiting() >= CROWD
    }

    pub fn has_room_for_long_lines(&self) -> bool {
        self.metrics.bytes_unsent.get() < self.max_unsent_bytes / 4
    }

    /// A long line may never be wanted again, so it is made only with time to spare, and by at most half of the threads.
    pub fn begin_long_step(&self) -> Option<Share> {
        (self.threads.waiting() == 0).then(|| self.long_steps.add_one_below(self.max_long_steps))?
    }

    /// Runs part of a request on a catch-up thread, in its user's turn. See [`CatchUps::run`].
    pub async fn run_for<T: Send + 'static>(
        &self,
        user: Arc<User>,
        began: Instant,
        stage: Stage,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let busy =
            |_| Reason::OverQuota.because("This user's other requests take its share of this node's time");
        let turn = timeout(self.patience, Turn::wait(user)).await.map_err(busy)?;
        turn.run(&self.threads, began, stage, step)
            .await
            .map_err(|_| Reason::Failed.because("The request failed"))
    }
}
