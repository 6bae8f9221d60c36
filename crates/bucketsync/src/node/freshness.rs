//! How old this node's data may be, measured from the source to here with no clock but this node's own.
//!
//! The leader says "checkpoint C holds all that the source had committed d ago". Once C is published here,
//! this node is known to be fresh as of d before it asked. If any link of the chain breaks, that moment
//! stops advancing and staleness grows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bucketsync_ingest::{Reply, Request, Status};
use bucketsync_model::OpId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Node;

const POLL: Duration = Duration::from_millis(250);
const POLL_LIMIT: Duration = Duration::from_secs(2);
/// A node that is this far behind forgets some claims, and only looks staler for it.
const MAX_CLAIMS: usize = 4096;

#[derive(Default)]
pub struct Freshness(Mutex<Known>);

#[derive(Default)]
struct Known {
    source: Option<Status>,
    /// Checkpoints that were not published here yet, each with the moment that it covers.
    claims: VecDeque<(OpId, Instant)>,
    fresh_as_of: Option<Instant>,
}

impl Freshness {
    /// What the leader last said, unless it has stopped answering.
    pub fn source(&self) -> Option<Status> {
        self.0.lock().source.clone()
    }

    /// Absent until this process has first been known to be fresh.
    pub fn staleness(&self, published: OpId) -> Option<Duration> {
        let mut known = self.0.lock();
        while let Some((_, covered)) = known.claims.pop_front_if(|(checkpoint, _)| *checkpoint <= published) {
            known.fresh_as_of = known.fresh_as_of.max(Some(covered));
        }
        known.fresh_as_of.map(|moment| moment.elapsed())
    }

    fn hear(&self, source: Option<Status>, asked: Instant) {
        let mut known = self.0.lock();
        if let Some(Status { checkpoint, staleness_ms: Some(age), .. }) = source
            && let Some(covered) = asked.checked_sub(Duration::from_millis(age))
            && known.claims.len() < MAX_CLAIMS
        {
            known.claims.push_back((checkpoint, covered));
        }
        known.source = source;
    }
}

pub async fn track(node: &Node) {
    loop {
        let asked = Instant::now();
        let source = match timeout(POLL_LIMIT, node.ingest.request(Request::Status)).await {
            Ok(Ok(Reply::Status(status))) => Some(*status),
            _ => None,
        };
        node.freshness.hear(source, asked);
        sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_stops_applying_stays_stale_however_fresh_the_leader_is() {
        let (freshness, now) = (Freshness::default(), Instant::now());
        let leader =
            |id, age| Some(Status { checkpoint: OpId(id), staleness_ms: Some(age), ..Status::default() });
        let half_minute = Duration::from_secs(30);
        freshness.hear(leader(10, 30_000), now);
        freshness.hear(leader(20, 0), now);
        assert_eq!(freshness.staleness(OpId(9)), None);
        assert!(freshness.staleness(OpId(19)).unwrap() >= half_minute);
        assert!(freshness.staleness(OpId(20)).unwrap() <= now.elapsed());
    }
}
