//! Empties a node that is about to stop, so that no tablet pays its retry wait.
//!
//! ```text
//! the probe fails                                    the port closes          the limit
//!        |-- open streams are referred, evenly --|         |                      |
//!        |-- new streams are accepted, and referred -------|-- the rest finish ---|
//! ```
//!
//! A balancer that probes has stopped sending by the time that the port closes. One that does not, such as nginx,
//! tries another node when its connection is refused.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::opening::referral;
use crate::registry::End;
use crate::server::Shared;

/// For what was accepted before the port closed. It covers one referral, and is kept back from the limit.
const CLOSING: Duration = referral::LAST_PATIENCE.saturating_add(Duration::from_secs(1));
/// Lets the last replies reach their sockets.
const SETTLE: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(10);

/// The times of a drain, from its start.
#[derive(Clone, Copy, Debug)]
pub struct Drain {
    /// The port stays open this long, if another node is ready, so that a load balancer notices the failing probe.
    pub notice: Duration,
    /// The drain ends by then, whoever is still connected. It also bounds the notice.
    pub limit: Duration,
}

impl Drain {
    pub(crate) async fn run(self, shared: &Shared) {
        let start = Instant::now();
        let longest_open = self.limit - CLOSING.min(self.limit / 4);
        shared.availability.begin_drain();

        let streams = shared.registry.open();
        let leaving: Vec<_> = streams.iter().map(Arc::downgrade).collect();
        let streams_left = async {
            referral::dismiss_evenly(streams, End::Drained, longest_open).await;
            for record in leaving {
                until(|| record.upgrade().is_none_or(|record| record.has_ended())).await;
            }
        };
        let noticed = async {
            if shared.backend.has_ready_peer().await {
                sleep_until(start + self.notice.min(longest_open)).await;
            }
        };
        let _ = timeout_at(start + longest_open, async { tokio::join!(streams_left, noticed) }).await;

        shared.port.close();
        let is_idle = || {
            shared.registry.open().iter().for_each(|record| record.dismiss(End::Drained));
            shared.metrics.unanswered.get() == 0 && shared.metrics.streams.get() == 0
        };
        let finished = async {
            until(is_idle).await;
            sleep(SETTLE).await;
        };
        let _ = timeout_at((start + self.limit).min(Instant::now() + CLOSING), finished).await;
    }
}

async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        sleep(POLL).await;
    }
}
