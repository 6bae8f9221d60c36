//! What runs on each node beside the cluster: ingest while it leads, a reader, and the store's upkeep.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bucketsync_cluster::{Cluster, Failure, Leader};
use bucketsync_ingest::{Deposed, Handle, Log, Options, Refusal, Reply, Request, config_hash, run_here};
use bucketsync_model::fenced_incarnation;
use bucketsync_sim_disk::SimDisk;
use bucketsync_witness::LocalIngest;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::machine::{Link, SimMachine};
use crate::node::{IngestHost, Surroundings};
use crate::postgres::{Client, Purpose};

/// The file that says which config the node last offered, and what version that was.
const OFFERED: &str = "offered";

/// What a node's tasks work with.
#[derive(Clone)]
pub struct Workload {
    pub node: usize,
    pub cluster: Cluster,
    pub machine: Arc<SimMachine>,
    pub ingest: LocalIngest,
    pub around: Surroundings,
    /// The one that holds the machine.
    pub disk: SimDisk,
    /// That disk failed under this process, and has been mended.
    pub disk_was_mended: Arc<AtomicBool>,
}

/// The cluster's log for one term. It links each of ingest's entries into the chain, and shows them to the judges.
struct ChainedLog {
    workload: Workload,
    leader: Leader,
    last: AtomicU64,
}

impl Log for ChainedLog {
    fn append(&self, batch: Bytes, changes: Bytes) -> BoxFuture<'static, Result<(), Deposed>> {
        let (Workload { node, around, .. }, incarnation) = (self.workload.clone(), self.incarnation());
        let parent = self.last.load(Ordering::Relaxed);
        let link = Link {
            id: if around.is_judged { around.judge.lock().offer(parent) } else { parent + 1 },
            parent,
        };
        self.last.store(link.id, Ordering::Relaxed);
        if around.is_judged {
            around.ledger.lock().offer(link, incarnation, &batch, &changes);
        }
        let (start, landed) = (around.judge.lock().start(), self.leader.append(link.entry(&batch, &changes)));
        let acknowledged = async move {
            landed.await.map_err(|_| Deposed)?;
            if around.is_judged {
                let mut judge = around.judge.lock();
                judge.count("appends acknowledged");
                judge.sight(node, start, incarnation, link);
            }
            Ok(())
        };
        acknowledged.boxed()
    }

    fn term(&self) -> u64 {
        self.leader.term()
    }

    fn incarnation(&self) -> u64 {
        self.leader.incarnation()
    }

    fn unarchived(&self) -> Option<std::ops::Range<u64>> {
        self.workload.cluster.unarchived()
    }
}

fn up_to(millis: u64, rng: &mut SmallRng) -> Duration {
    Duration::from_millis(rng.random_range(1..=millis))
}

impl Workload {
    pub fn spawn_chores(&self, rng: &mut SmallRng) {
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
        self.cluster.stale_time_left(self.around.serve_stale).is_some() && self.is_confirmed()
    }

    fn is_confirmed(&self) -> bool {
        let store = &self.machine.store;
        let is_ours = |ours| {
            store.confirmed_incarnation().is_some_and(|it| it == ours || it == fenced_incarnation(ours))
        };
        !self.machine.is_unfilled()
            && store.catalog().is_some()
            && self.cluster.incarnation().is_some_and(is_ours)
    }

    /// Present while this node leads.
    pub fn handle(&self) -> Option<Handle> {
        self.ingest.read().clone()
    }

    /// Asks this node's ingest, with a time limit.
    pub async fn request(&self, request: Request) -> Result<Reply, Refusal> {
        let handle = self.handle().ok_or(Refusal::NotLeader)?;
        timeout(Duration::from_secs(3), handle.request(request)).await.unwrap_or(Err(Refusal::NotLeader))
    }

    /// Returns only if the row index fails.
    pub async fn ingest_each_term(self, host: Arc<IngestHost>) -> Failure {
        let (mut leadership, mut has_offered) = (self.cluster.leadership(), false);
        loop {
            let next = leadership.wait_for(|it| it.as_ref().is_some_and(|it| !it.is_ended()));
            let Some(leader) = next.await.ok().and_then(|it| it.clone()) else {
                return std::future::pending().await;
            };
            let last = match self.last_entry_as(&leader) {
                Ok(last) => last,
                Err(error) => return Failure(error.to_string()),
            };
            let options = Options {
                workers: 2,
                copy_connections: 1,
                gathered_bytes: self.around.gathered_bytes,
                era_length: self.around.era_length,
                deferral: self.around.deferral,
                standby_time: Duration::from_secs(10),
                // About 10 s of commits.
                archive_wal_bytes: self.around.has_archive.then_some(5000),
                ..Options::default()
            };
            let client = Client { node: self.node, purpose: Purpose::Ingest };
            let (handle, term) = run_here(bucketsync_ingest::Surroundings {
                options,
                sources: self.around.sources[..self.around.listed]
                    .iter()
                    .map(|it| it.named(client))
                    .collect(),
                log: Arc::new(ChainedLog {
                    workload: self.clone(),
                    leader: leader.clone(),
                    last: last.into(),
                }),
                index: self.machine.index.clone(),
                host: host.clone(),
            });
            *self.ingest.write() = Some(handle);
            let introduce = async {
                while !has_offered {
                    has_offered = self.offer_config().await;
                }
                leader.ended().await;
            };
            let outcome = tokio::select! {
                biased;
                () = leader.ended() => Ok(()),
                outcome = term => outcome,
                () = introduce => Ok(()),
            };
            *self.ingest.write() = None;
            if let Err(error) = outcome {
                return Failure(error.to_string());
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Checks that a new leader has all of the voters' data.
    fn last_entry_as(&self, leader: &Leader) -> io::Result<u64> {
        self.around.judge.lock().lead(self.node, leader.incarnation(), leader.term());
        let (shared, voters) = (self.machine.shared_chain(), self.machine.voters_chain()?);
        if voters.has_gap || voters.last != shared.last {
            self.around.judge.lock().condemn(format!("node {} leads without the voters' data", self.node));
        }
        Ok(voters.last.id)
    }

    /// As each start of a real node does. Returns whether it was answered.
    async fn offer_config(&self) -> bool {
        let (dir, config) = (self.disk.root(), self.around.config_file.to_string());
        let saved =
            dir.read(OFFERED).ok().flatten().and_then(|it| postcard::from_bytes::<(u64, u64)>(&it).ok());
        let ((previous, previous_version), hash) = (saved.unzip(), config_hash(&config));
        match self.request(Request::OfferConfig { config, previous, previous_version }).await {
            Ok(Reply::Deploy(reply)) => {
                _ = postcard::to_stdvec(&(hash, reply.version)).map(|it| dir.replace(OFFERED, &it));
                true
            }
            Err(Refusal::Invalid(_)) => true,
            _ => sleep(Duration::from_millis(100)).map(|()| false).await,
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
        let start = self.around.judge.lock().start();
        if self.cluster.barrier().await.is_err() {
            return false;
        }
        let mut judge = self.around.judge.lock();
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
                    compacted.map(|_| self.around.judge.lock().count("compactions"))
                }
            };
            if let Err(error) = result
                && !self.has_met_disk_failure()
                && !self.machine.is_unfilled()
            {
                self.around.judge.lock().condemn(format!("node {}'s upkeep failed: {error}", self.node));
            }
        }
    }
}
