//! One machine: its disks, and the process that may be running on it.
//!
//! A process is a tokio runtime with a paused clock of its own, which runs only when it is stepped. So
//! killing it is dropping it, pausing it is not stepping it, and its clock can run fast, slow or jump.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_cluster::host::{Host, WallClock, Workers};
use bucketsync_cluster::{Archiving, Cluster, Error, Failure, NodeStatus, Options, Peering, Tuning};
use bucketsync_ingest::DeferralOptions;
use bucketsync_sim_disk::SimDisk;
use bucketsync_stream::{Hub, Limits};
use bucketsync_witness::{LocalIngest, Witness};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::{SmallRng, StdRng};
use rand::{Rng, SeedableRng};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::archive::SimArchive;
use crate::judge::{Judge, Ledger};
use crate::machine::SimMachine;
use crate::network::{SimNetwork, address};
use crate::postgres::{Client, Postgres, Purpose};
use crate::topology::FIRST;
use crate::workload::Workload;
use crate::world::date;

/// All that a machine keeps when it is off.
pub struct Disks {
    pub log: SimDisk,
    /// Holds the store and the row index.
    pub data: SimDisk,
}

impl Disks {
    pub fn empty() -> Self {
        Self { log: SimDisk::default(), data: SimDisk::default() }
    }

    pub fn copy(&self) -> Self {
        Self { log: self.log.copy(), data: self.data.copy() }
    }

    pub fn both(&self) -> [&SimDisk; 2] {
        [&self.log, &self.data]
    }

    pub fn has_failed(&self) -> bool {
        self.both().into_iter().any(SimDisk::has_failed)
    }

    pub fn has_hidden_damage(&self) -> bool {
        self.both().into_iter().any(SimDisk::has_hidden_damage)
    }

    pub fn mend(&self) {
        self.both().into_iter().for_each(SimDisk::mend);
    }
}

/// Runs blocking work in one go, after a random delay.
struct SimWorkers {
    rng: Mutex<SmallRng>,
    delay: Arc<AtomicU64>,
}

impl Workers for SimWorkers {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let delay =
            Duration::from_millis(self.rng.lock().random_range(0..=self.delay.load(Ordering::Relaxed)));
        tokio::spawn(tokio::time::sleep(delay).map(|()| work()));
    }
}

/// What ingest takes from its machine.
pub struct IngestHost {
    workers: SimWorkers,
    clock: WallClock,
}

impl bucketsync_ingest::Host for IngestHost {
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.workers.spawn(work);
    }

    fn unix_time(&self) -> Duration {
        (self.clock)().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    fn rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.workers.rng.lock())
    }
}

/// What every node is started with.
#[derive(Clone)]
pub struct Surroundings {
    /// `None` for a cluster of one.
    pub peers: Option<Vec<String>>,
    pub tuning: Tuning,
    pub network: SimNetwork,
    pub sources: Vec<Postgres>,
    /// How many of them the nodes' settings list.
    pub listed: usize,
    /// As in ingest's options.
    pub gathered_bytes: usize,
    /// The sync config in every node's file.
    pub config_file: Arc<str>,
    pub era_length: Duration,
    pub deferral: DeferralOptions,
    /// The most milliseconds by which a node's wall clock is ahead when it starts.
    pub clock_error: u64,
    pub archive: Arc<SimArchive>,
    /// Whether the nodes are told of it.
    pub has_archive: bool,
    pub serve_stale: Duration,
    pub judge: Arc<Mutex<Judge>>,
    pub ledger: Arc<Mutex<Ledger>>,
    /// False for a second cluster, whose log the judges know nothing of.
    pub is_judged: bool,
    /// The nodes whose wall clocks are an hour ahead when they start.
    pub fast_clocks: BTreeSet<usize>,
}

pub struct Process {
    /// Differs at each start.
    pub id: u64,
    pub hub: Arc<Hub>,
    /// Some of its methods read the clock, so those are called through `inside`.
    pub workload: Workload,
    /// The most milliseconds that blocking work waits.
    pub disk_delay: Arc<AtomicU64>,
    /// How many copies it had finished when it was last asked.
    copies: u64,
    /// One for the cluster, and one for ingest.
    failures: [JoinHandle<Failure>; 2],
    runtime: Runtime,
}

impl Process {
    pub fn start(
        node: usize,
        disks: &Disks,
        peers: Option<Vec<String>>,
        around: &Surroundings,
        rng: &mut SmallRng,
    ) -> Result<Self, Error> {
        let mut builder = Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&rng.random::<[u8; 8]>()));
        let runtime = builder.enable_time().start_paused(true).build().expect("a runtime can be built");
        let _inside = runtime.enter();

        let machine =
            Arc::new(SimMachine::open(disks.data.root()).map_err(|error| Error::Refused(error.to_string()))?);
        let store = machine.store.clone();
        let disk_delay = Arc::new(AtomicU64::new(2));
        // It is set at each start, and then drifts and jumps with the process's own clock.
        let error = if around.fast_clocks.contains(&node) { 3_600_000 } else { 0 };
        let error = error + rng.random_range(0..around.clock_error + 1);
        let (then, began) = (UNIX_EPOCH + date(around.sources[FIRST].lock().now + error), Instant::now());
        let clock: WallClock = Arc::new(move || then + began.elapsed());
        let host = Host {
            dir: disks.log.root(),
            network: peers.is_some().then(|| around.network.listen(node)),
            workers: Arc::new(SimWorkers { rng: SmallRng::from_rng(rng).into(), delay: disk_delay.clone() }),
            seed: rng.random(),
            direct_reads: Some(around.network.direct_reads(node, around.archive.direct())),
            wall_clock: clock.clone(),
        };
        let peering = |peers| Peering { tls: false, ..Peering::new(address(node), peers, "simulated") };
        let (ingest, postgres) = (LocalIngest::default(), &around.sources[FIRST]);
        let source = postgres.source(Client { node, purpose: Purpose::Witness });
        let options = Options {
            peering: peers.map(peering),
            witness: Arc::new(Witness::new(source, String::new(), machine.index.clone(), ingest.clone())),
            archiving: around.has_archive.then(|| Archiving {
                archive: around.archive.connect(node),
                source_address: postgres.address.clone(),
                on_demand_from_bytes: if around.tuning.cache_bytes == 0 { 0 } else { u64::MAX },
            }),
            ..Options::new("log")
        };
        let cluster = Cluster::start_on(host, options, around.tuning, machine.clone())?;
        let workload = Workload {
            node,
            cluster,
            machine,
            ingest,
            around: around.clone(),
            disk: disks.data.clone(),
            disk_was_mended: Arc::default(),
        };
        let workers = SimWorkers { rng: SmallRng::from_rng(rng).into(), delay: Arc::new(3.into()) };
        let cluster = workload.cluster.clone();
        let failures = [
            tokio::spawn(async move { cluster.failed().await }),
            tokio::spawn(workload.clone().ingest_each_term(Arc::new(IngestHost { workers, clock }))),
        ];
        if around.is_judged {
            workload.spawn_chores(rng);
        }
        let hub = Hub::new(store, Limits { cache_bytes: 64 << 10, ..Limits::default() });
        Ok(Self { id: rng.random(), hub, workload, disk_delay, copies: 0, failures, runtime })
    }

    /// Runs until the process's own clock has moved on by `time`. Returns why it stopped, if it has.
    pub fn step(&mut self, time: Duration) -> Option<Failure> {
        self.runtime.block_on(async { tokio::time::sleep(time).await });
        let ended =
            self.failures.iter_mut().find(|task| task.is_finished()).and_then(FutureExt::now_or_never);
        let of_tasks = ended
            .map(|outcome| outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())));
        let SimMachine { store, index, .. } = &*self.workload.machine;
        let of_store = || {
            store
                .failure()
                .filter(|_| !self.workload.machine.is_unfilled())
                .map(|failure| Failure(failure.to_string()))
        };
        of_tasks.or_else(of_store).or_else(|| index.check().err().map(|error| Failure(error.to_string())))
    }

    /// Since the last call.
    pub fn has_finished_copy(&mut self) -> bool {
        let copies = self.status().snapshots_received;
        std::mem::replace(&mut self.copies, copies) < copies
    }

    pub fn is_slow(&self) -> bool {
        self.disk_delay.load(Ordering::Relaxed) > 2
    }

    /// Moves the process's clock on at once.
    pub fn jump(&self, time: Duration) {
        self.runtime.block_on(tokio::time::advance(time));
    }

    pub fn inside<T>(&self, call: impl FnOnce(&Cluster) -> T) -> T {
        let _inside = self.runtime.enter();
        call(&self.workload.cluster)
    }

    pub fn serves_stale(&self) -> bool {
        self.inside(|_| self.workload.serves_stale())
    }

    pub fn status(&self) -> NodeStatus {
        self.inside(Cluster::status)
    }

    pub fn spawn<F>(&self, task: impl FnOnce(Workload) -> F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.runtime.spawn(task(self.workload.clone()))
    }
}
