//! How old this node's data may be, measured from the source to here with no clock but this node's own.
//!
//! The leader says "checkpoint C holds all that the source had committed d ago". Once C is published here,
//! this node is known to be fresh as of d before it asked. If any link of the chain breaks, that moment
//! stops advancing and staleness grows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bucketsync_ingest::{Reading, Reply, Request, Status};
use bucketsync_model::OpId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Node;

const POLL: Duration = Duration::from_millis(250);
const POLL_LIMIT: Duration = Duration::from_secs(2);
/// How long an operator's question waits for the leader, before it makes do with the last poll.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(10);
/// How long a node that has just started waits for the leader's first heartbeat. The source may be away.
const FIRST_HEARTBEAT: Duration = Duration::from_secs(5);
/// A node that is this far behind forgets some claims, and only looks staler for it.
const MAX_CLAIMS: usize = 4096;

#[derive(Default)]
pub struct Freshness(Mutex<Known>);

#[derive(Default)]
struct Known {
    source: Option<Status>,
    /// When that was asked for. Answers can overtake each other.
    asked: Option<Instant>,
    /// By the source that is furthest behind, and by the one that is least so.
    of_all: Claims,
    of_best: Claims,
    ready_since: Option<Instant>,
    /// From when this node may go by its clock.
    has_time_from: Option<Instant>,
}

#[derive(Default)]
struct Claims {
    /// Checkpoints that were not published here yet, each with the moment that it covers.
    waiting: VecDeque<(OpId, Instant)>,
    fresh_as_of: Option<Instant>,
}

impl Claims {
    fn add(&mut self, checkpoint: OpId, age_ms: Option<u64>, asked: Instant) {
        let covered = age_ms.and_then(|age| asked.checked_sub(Duration::from_millis(age)));
        self.waiting.extend(covered.filter(|_| self.waiting.len() < MAX_CLAIMS).map(|it| (checkpoint, it)));
    }

    fn staleness(&mut self, published: OpId) -> Option<Duration> {
        while let Some((_, covered)) = self.waiting.pop_front_if(|(checkpoint, _)| *checkpoint <= published) {
            self.fresh_as_of = self.fresh_as_of.max(Some(covered));
        }
        self.fresh_as_of.map(|moment| moment.elapsed())
    }
}

impl Freshness {
    /// What the leader last said, unless it has stopped answering.
    pub fn source(&self) -> Option<Status> {
        self.0.lock().source.clone()
    }

    /// Whether a leader has told this process the time, or has had none to tell for too long.
    pub fn has_time(&self) -> bool {
        self.0.lock().has_time_from.is_some_and(|it| it <= Instant::now())
    }

    /// Absent until this process has first been known to be fresh.
    pub fn staleness(&self, published: OpId) -> Option<Duration> {
        self.0.lock().of_all.staleness(published)
    }

    /// The same by the freshest of several sources. It tells whether this node keeps up, even while a shard is down.
    pub fn own_staleness(&self, published: OpId) -> Option<Duration> {
        self.0.lock().of_best.staleness(published)
    }

    /// For operators. A node that serves and has never been fresh is behind by at least the time that it has served.
    pub fn least_staleness(&self, published: OpId) -> Option<Duration> {
        self.staleness(published).or_else(|| self.0.lock().ready_since.map(|since| since.elapsed()))
    }

    fn hear(&self, source: Option<Status>, asked: Instant) {
        let mut known = self.0.lock();
        let from =
            source.as_ref().map(|it| if it.source_time.is_some() { asked } else { asked + FIRST_HEARTBEAT });
        known.has_time_from = known.has_time_from.into_iter().chain(from).min();
        if let Some(Status { checkpoint, reading: Reading { staleness_ms, .. }, sources, .. }) = &source {
            known.of_all.add(*checkpoint, *staleness_ms, asked);
            let least = sources.iter().filter_map(|it| it.staleness_ms).min();
            known.of_best.add(*checkpoint, least.or(*staleness_ms), asked);
        }
        if known.asked <= Some(asked) {
            (known.source, known.asked) = (source, Some(asked));
        }
    }
}

impl Node {
    /// What the leader says, having applied every checkpoint that tablets have had from this node. So no problem is shown
    /// that a tablet has already seen the end of. `None` if no leader answers.
    pub async fn source_status(&self) -> Option<Status> {
        let published = self.machine.store.published();
        let catch_up = async {
            while poll(self).await.is_some_and(|checkpoint| checkpoint < published) {
                sleep(RETRY).await;
            }
        };
        _ = timeout(PATIENCE, catch_up).await;
        self.freshness.source()
    }

    /// Waits until this node has all that the source has committed by now. False if that takes longer than `limit`.
    pub async fn catches_up_within(&self, limit: Duration) -> bool {
        let began = Instant::now();
        let is_fresh = || {
            self.freshness.staleness(self.machine.store.published()).is_some_and(|age| age <= began.elapsed())
        };
        let catch_up = async {
            while !is_fresh() {
                sleep(RETRY).await;
            }
        };
        timeout(limit, catch_up).await.is_ok()
    }
}

pub async fn track(node: &Node) {
    loop {
        if node.readiness.borrow().is_ok() {
            node.freshness.0.lock().ready_since.get_or_insert_with(Instant::now);
        }
        poll(node).await;
        sleep(POLL).await;
    }
}

/// Returns the leader's checkpoint.
async fn poll(node: &Node) -> Option<OpId> {
    let asked = Instant::now();
    let source = match timeout(POLL_LIMIT, node.ingest.request(Request::Status)).await {
        Ok(Ok(Reply::Status(status))) => Some(*status),
        _ => None,
    };
    let checkpoint = source.as_ref().map(|source| source.checkpoint);
    if let Some(time) = source.as_ref().and_then(|source| source.source_time) {
        bucketsync_stream::note_source_time(time.after(Duration::ZERO, asked.elapsed()));
    }
    node.freshness.hear(source, asked);
    checkpoint
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_for_the_first_heartbeat_but_not_for_ever() {
        let (timeless, now) = (Status::default(), Instant::now());
        let source_time = Some(bucketsync_model::SourceTime { earliest: 0, latest: 0 });
        for (answer, asked) in
            [(Status { source_time, ..timeless.clone() }, now), (timeless.clone(), now - FIRST_HEARTBEAT)]
        {
            let freshness = Freshness::default();
            freshness.hear(Some(timeless.clone()), now);
            assert!(!freshness.has_time() || now.elapsed() >= FIRST_HEARTBEAT);
            freshness.hear(Some(answer), asked);
            assert!(freshness.has_time());
        }
    }

    fn aged(milliseconds: u64) -> Reading {
        Reading { staleness_ms: Some(milliseconds), ..Reading::default() }
    }

    #[test]
    fn a_shard_that_is_down_makes_the_data_stale_but_not_the_node_late() {
        let (freshness, now) = (Freshness::default(), Instant::now());
        let source = |age| bucketsync_ingest::SourceStatus { reading: aged(age), ..Default::default() };
        let sources = vec![source(0), source(30_000)];
        freshness.hear(Some(Status { sources, ..aged(30_000).into() }), now);
        assert!(freshness.staleness(OpId::ZERO).unwrap() >= Duration::from_secs(30));
        assert!(freshness.own_staleness(OpId::ZERO).unwrap() <= now.elapsed());
    }

    #[test]
    fn a_node_that_stops_applying_stays_stale_however_fresh_the_leader_is() {
        let (freshness, now) = (Freshness::default(), Instant::now());
        let leader = |id, age| Some(Status { checkpoint: OpId(id), ..aged(age).into() });
        let half_minute = Duration::from_secs(30);
        freshness.hear(leader(10, 30_000), now);
        freshness.hear(leader(20, 0), now);
        assert_eq!(freshness.staleness(OpId(9)), None);
        assert!(freshness.staleness(OpId(19)).unwrap() >= half_minute);
        assert!(freshness.staleness(OpId(20)).unwrap() <= now.elapsed());
    }
}
