//! Spreads each node's load to all the others, and times the round trips that carry it.
//!
//! A node swaps all that it knows with the one that feeds it, so loads travel up and down the feed tree. It also calls other
//! voters in turn, which passes round a late feeder, and tells a queue at its own link from one at a peer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::consensus::phase::Lifecycle;
use crate::identity::NodeIdentity;
use crate::log::Log;
use crate::peer::{Peers, Reply, Request, Rumour, TrafficClass};
use crate::types::named;

/// The most that [`crate::Cluster::publish_load`] takes.
pub const MAX_LOAD_BYTES: usize = 64;

const INTERVAL: Duration = Duration::from_millis(50);
/// A voter is called at one in so many intervals.
const VOTER_TURN: usize = 3;
/// An older load is neither shown nor passed on.
const LIFETIME: Duration = Duration::from_secs(3);
/// It is remembered for this long, so that its echo is not taken for news.
const MEMORY: Duration = Duration::from_secs(60);

/// What another node has published.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Load {
    pub name: String,
    pub value: Bytes,
    /// Since it was published, apart from its time on the wire.
    pub age: Duration,
}

struct Published {
    process: u64,
    count: u64,
    at: Instant,
    value: Bytes,
}

/// The latest load of each node, by name.
#[derive(Default)]
struct Board(BTreeMap<String, Published>);

impl Board {
    fn merge(&mut self, Rumour(name, process, count, age, value): Rumour, now: Instant) {
        let Some(at) = now.checked_sub(Duration::from_millis(age.into())) else { return };
        let is_older =
            |known: &Published| if known.process == process { known.count < count } else { known.at < at };
        if value.len() <= MAX_LOAD_BYTES && self.0.get(&name).is_none_or(is_older) {
            self.0.insert(name, Published { process, count, at, value });
        }
    }

    fn current(&mut self, now: Instant) -> impl Iterator<Item = (&String, &Published)> {
        self.0.retain(|_, load| now - load.at < MEMORY);
        self.0.iter().filter(move |(_, load)| now - load.at < LIFETIME)
    }

    fn rumours(&mut self, now: Instant, is_wanted: impl Fn(&str, &Published) -> bool) -> Vec<Rumour> {
        let rumour = |(name, load): (&String, &Published)| {
            Rumour(
                name.clone(),
                load.process,
                load.count,
                (now - load.at).as_millis() as u32,
                load.value.clone(),
            )
        };
        self.current(now).filter(|(name, load)| is_wanted(name, load)).map(rumour).collect()
    }
}

pub struct Gossip {
    identity: Arc<NodeIdentity>,
    lifecycle: Arc<Lifecycle>,
    log: Arc<Log>,
    peers: Arc<Peers>,
    board: Mutex<Board>,
}

impl Gossip {
    pub fn new(
        identity: Arc<NodeIdentity>,
        lifecycle: Arc<Lifecycle>,
        log: Arc<Log>,
        peers: Arc<Peers>,
    ) -> Self {
        Self { identity, lifecycle, log, peers, board: Mutex::default() }
    }

    pub fn publish(&self, value: Bytes) {
        let Some(name) = self.identity.name() else { return };
        let mut board = self.board.lock();
        let count = board.0.get(&name).map_or(0, |earlier| earlier.count + 1);
        board
            .0
            .insert(name, Published { process: self.identity.process(), count, at: Instant::now(), value });
    }

    pub fn loads(&self) -> Vec<Load> {
        let (mut board, now, own) = (self.board.lock(), Instant::now(), self.identity.name());
        let is_other =
            |name, load: &Published| load.process != self.identity.process() && Some(name) != own.as_ref();
        let others = board.current(now).filter(|(name, load)| is_other(*name, load));
        others
            .map(|(name, load)| Load { name: name.clone(), value: load.value.clone(), age: now - load.at })
            .collect()
    }

    /// The other nodes whose loads are younger than `time`. A load travels only from a node that knows its cluster.
    pub fn heard_within(&self, time: Duration) -> BTreeSet<String> {
        self.loads().into_iter().filter(|load| load.age < time).map(|load| load.name).collect()
    }

    /// Takes a caller's loads, and returns those that it lacks.
    pub fn exchange(&self, theirs: Vec<Rumour>) -> Vec<Rumour> {
        let held: BTreeSet<_> =
            theirs.iter().map(|Rumour(_, process, count, ..)| (*process, *count)).collect();
        self.learn(theirs);
        self.board.lock().rumours(Instant::now(), |_, load| !held.contains(&(load.process, load.count)))
    }

    fn learn(&self, rumours: Vec<Rumour>) {
        let (mut board, now) = (self.board.lock(), Instant::now());
        rumours.into_iter().for_each(|rumour| board.merge(rumour, now));
    }

    /// A peer has one call at a time, so a full link gets no fuller.
    pub async fn spread(self: Arc<Self>) {
        let (mut calls, mut called) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut ticks, mut tick) = (interval(INTERVAL), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(peer) = calls.next() => drop(called.take(&peer)),
                _ = ticks.tick() => {
                    tick += 1;
                    let peers = self.partners(tick).filter(|peer| called.insert(peer.clone()));
                    calls.extend(peers.map(|peer| self.swap(peer)));
                }
            }
        }
    }

    fn partners(&self, tick: usize) -> impl Iterator<Item = String> {
        let upstream = self.lifecycle.upstream();
        let voter = || {
            let mut voters = named(&self.log.membership()).voters();
            if self.identity.has_borrowed_members(&self.log) {
                voters.clear();
            }
            upstream.iter().chain(&self.identity.name()).for_each(|name| _ = voters.remove(name));
            // The leader has the most to do, and hears every load from the voters.
            if voters.len() > 1 && self.lifecycle.voter().is_none() {
                self.lifecycle.leader_name().inspect(|leader| _ = voters.remove(leader));
            }
            let turn = (tick / VOTER_TURN).checked_rem(voters.len())?;
            voters.into_iter().nth(turn)
        };
        let voter = tick.is_multiple_of(VOTER_TURN).then(voter).flatten();
        upstream.into_iter().chain(voter)
    }

    async fn swap(&self, peer: String) -> String {
        let Some(caller) = self.identity.name() else { return peer };
        let (detector, sent) = (self.peers.detector(), Instant::now());
        // The time to connect, or to wait out an outage, is no round trip.
        let was_alive = detector.is_alive(&peer);
        let request = Request::Gossip { caller, loads: self.board.lock().rumours(sent, |_, _| true) };
        if let Ok(Reply::Gossip(loads)) = self.peers.call(&peer, TrafficClass::Control, request).await {
            if was_alive {
                detector.note_round_trip(&peer, sent);
            }
            self.learn(loads);
        }
        peer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_load_wins_and_an_echo_does_not_keep_one_young() {
        let (mut board, start) = (Board::default(), Instant::now());
        let mut hear = |process, count, age, at| {
            let now = start + Duration::from_millis(at);
            board.merge(Rumour("a".into(), process, count, age, Bytes::new()), now);
            board
                .rumours(now, |_, _| true)
                .pop()
                .map(|Rumour(_, process, count, age, _)| (process, count, age))
        };
        assert_eq!(hear(1, 5, 10, 100), Some((1, 5, 10)));
        assert_eq!(hear(1, 4, 0, 200), Some((1, 5, 110)));
        assert_eq!(hear(2, 0, 20, 300), Some((2, 0, 20)), "a restarted node counts from 0");
        assert_eq!(hear(1, 5, 300, 400), Some((2, 0, 120)));
        assert_eq!(hear(2, 0, 2000, 4000), None);
    }
}
