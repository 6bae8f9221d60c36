//! What runs on each node beside the cluster: a writer while it leads, a reader, and the store's upkeep.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketsync_cluster::{Cluster, Leader};
use bucketsync_drill::{Key, Source};
use bucketsync_sim_disk::SimDisk;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::judge::Judge;
use crate::machine::{Link, SimMachine};

pub const USERS: u32 = 3;
const LISTS: u32 = 4;
const ITEMS: u32 = 40;
const MAX_IN_FLIGHT: usize = 8;

/// The source database. Like a replication slot that never forgets, it can be read again from any point.
pub struct Database {
    pub source: Source,
    rng: SmallRng,
}

impl Database {
    pub fn new(seed: u64) -> Self {
        let mut source = Source::new(40);
        (0..USERS).for_each(|user| source.enrol(user, [user % LISTS, (user + 1) % LISTS]));
        source.publish();
        Self { source, rng: SmallRng::seed_from_u64(seed) }
    }

    /// The batch after `position`, and whether it had to be made because there were no more.
    fn batch_after(&mut self, position: u64) -> (Bytes, bool) {
        let is_new = self.source.entries_after(position).next().is_none();
        if is_new {
            self.transact();
        }
        let (_, batch) = self.source.entries_after(position).next().expect("a transaction makes a batch");
        (batch.clone(), is_new)
    }

    fn transact(&mut self) {
        let Self { source, rng } = self;
        for _ in 0..rng.random_range(1..5) {
            let (item, list) = (Key::Item(rng.random_range(0..ITEMS)), rng.random_range(0..LISTS));
            match rng.random_range(0..20) {
                0 => source
                    .put(Key::Member { user: rng.random_range(0..USERS), id: rng.random_range(0..2) }, list),
                1 => source.put(Key::Alert(rng.random_range(0..3)), list),
                2..6 => source.delete(item),
                _ => source.put(item, list),
            }
        }
        match rng.random_range(0..50) {
            0 => source.next_era(),
            1..10 => source.hold(),
            _ => _ = source.publish(),
        }
    }
}

/// What a node's tasks work with.
#[derive(Clone)]
pub struct Workload {
    pub node: usize,
    pub cluster: Cluster,
    pub machine: Arc<SimMachine>,
    pub database: Arc<Mutex<Database>>,
    pub judge: Arc<Mutex<Judge>>,
    /// The one that holds the machine.
    pub disk: SimDisk,
    /// That disk failed under this process, and has been mended.
    pub disk_was_mended: Arc<AtomicBool>,
    pub serve_stale: Duration,
}

fn up_to(millis: u64, rng: &mut SmallRng) -> Duration {
    Duration::from_millis(rng.random_range(1..=millis))
}

impl Workload {
    pub fn spawn(&self, rng: &mut SmallRng) {
        tokio::spawn(self.clone().write_when_leading(SmallRng::from_rng(rng)));
        tokio::spawn(self.clone().read(SmallRng::from_rng(rng)));
        tokio::spawn(self.clone().maintain(SmallRng::from_rng(rng)));
    }

    pub fn has_met_disk_failure(&self) -> bool {
        self.disk.has_failed() || self.disk_was_mended.load(Ordering::Relaxed)
    }

    /// Whether a real node would serve a tablet now.
    pub fn is_ready(&self) -> bool {
        *self.cluster.in_sync().borrow() && self.is_confirmed()
    }

    /// Whether it would without a majority. It reads the clock.
    pub fn serves_stale(&self) -> bool {
        self.cluster.stale_time_left(self.serve_stale).is_some() && self.is_confirmed()
    }

    fn is_confirmed(&self) -> bool {
        let confirmed_incarnation = self.machine.shared_chain().last.confirmed_incarnation;
        !self.machine.is_unfilled()
            && confirmed_incarnation.is_some()
            && confirmed_incarnation == self.cluster.incarnation()
    }

    async fn write_when_leading(self, mut rng: SmallRng) {
        let mut leadership = self.cluster.leadership();
        loop {
            let leader = leadership.borrow_and_update().clone();
            if let Some(leader) = leader {
                self.write(&leader, &mut rng).await;
            }
            if leadership.changed().await.is_err() {
                return;
            }
        }
    }

    /// Carries on from the position in the voters' chain, as ingest does from the row index.
    async fn write(&self, leader: &Leader, rng: &mut SmallRng) {
        self.judge.lock().lead(self.node, leader.incarnation(), leader.term());
        let (shared, voters) = match self.machine.voters_chain() {
            Ok(voters) => (self.machine.shared_chain(), voters),
            Err(error) => return self.judge.lock().condemn(format!("node {}: {error}", self.node)),
        };
        if voters.has_gap || voters.last != shared.last {
            return self.judge.lock().condemn(format!("node {} leads without the voters' data", self.node));
        }
        let (mut last, mut in_flight) = (voters.last, FuturesOrdered::new());
        let mut pause = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                Some((landed, start, link)) = in_flight.next() => {
                    let Ok(_) = landed else { return };
                    let mut judge = self.judge.lock();
                    judge.count("appends acknowledged");
                    judge.sight(self.node, start, leader.incarnation(), link);
                }
                () = sleep(pause), if in_flight.len() < MAX_IN_FLIGHT => {
                    let (batch, is_new) = self.database.lock().batch_after(last.position);
                    let mut judge = self.judge.lock();
                    let confirmed_incarnation = if is_new { Some(leader.incarnation()) } else { last.confirmed_incarnation };
                    let link = Link { id: judge.offer(last.id), parent: last.id, position: last.position + 1, confirmed_incarnation };
                    let (start, landed) = (judge.start(), leader.append(link.entry(&batch)));
                    in_flight.push_back(async move { (landed.await, start, link) });
                    pause = if is_new && rng.random_bool(0.7) { up_to(80, rng) } else { Duration::ZERO };
                    last = link;
                }
            }
        }
    }

    async fn read(self, mut rng: SmallRng) {
        loop {
            sleep(up_to(150, &mut rng)).await;
            self.barrier().await;
        }
    }

    /// Has the judge check what the node shows after a barrier. Returns whether it passed.
    pub async fn barrier(&self) -> bool {
        let start = self.judge.lock().start();
        if self.cluster.barrier().await.is_err() {
            return false;
        }
        let mut judge = self.judge.lock();
        judge.count("barriers passed");
        match self.cluster.incarnation() {
            Some(incarnation) => judge.sight(self.node, start, incarnation, self.machine.shared_chain().last),
            None => judge.condemn(format!("node {} passed a barrier with no incarnation", self.node)),
        }
        true
    }

    async fn maintain(self, mut rng: SmallRng) {
        let SimMachine { store, index, .. } = &*self.machine;
        loop {
            sleep(up_to(600, &mut rng)).await;
            let result = match rng.random_range(0..10) {
                0..2 => self.machine.save_shared_chain(),
                2 => index.flush().map_err(io::Error::other),
                3 => index.purge().map_err(io::Error::other),
                4..6 => store.flush().map_err(io::Error::other),
                6..8 => store.compact_step().map(drop).map_err(io::Error::other),
                choice => {
                    let compacted = store.compact(choice == 9).map_err(io::Error::other);
                    compacted.map(|_| self.judge.lock().count("compactions"))
                }
            };
            if let Err(error) = result
                && !self.has_met_disk_failure()
                && !self.machine.is_unfilled()
            {
                self.judge.lock().condemn(format!("node {}'s upkeep failed: {error}", self.node));
            }
        }
    }
}
