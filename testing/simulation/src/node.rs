//! One machine: its disks, and the process that may be running on it.
//!
//! A process is a tokio runtime with a paused clock of its own, which runs only when it is stepped. So
//! killing it is dropping it, pausing it is not stepping it, and its clock can run fast, slow or jump.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_cluster::host::{Host, Workers};
use bucketsync_cluster::{Archiving, Cluster, Error, Failure, NodeStatus, Options, Peering, Tuning};
use bucketsync_sim_disk::SimDisk;
use bucketsync_stream::{Hub, Limits};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::archive::SimArchive;
use crate::judge::Judge;
use crate::machine::SimMachine;
use crate::network::{SimNetwork, address};
use crate::witness::SimWitness;
use crate::workload::{Database, Workload};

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

/// What every node is started with.
#[derive(Clone)]
pub struct Surroundings {
    /// `None` for a cluster of one.
    pub peers: Option<Vec<String>>,
    pub tuning: Tuning,
    pub network: SimNetwork,
    pub witness: Arc<SimWitness>,
    pub source_address: &'static str,
    pub archive: Arc<SimArchive>,
    /// Whether the nodes are told of it.
    pub has_archive: bool,
    pub serve_stale: Duration,
    pub database: Arc<Mutex<Database>>,
    pub judge: Arc<Mutex<Judge>>,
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
    failure: JoinHandle<Failure>,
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
        let process = Self::start_idle(node, disks, peers, around, rng)?;
        process.inside(|_| process.workload.spawn(rng));
        Ok(process)
    }

    /// It neither writes nor reads.
    pub fn start_idle(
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
        let (date, began) =
            (UNIX_EPOCH + Duration::from_millis(around.judge.lock().now + error), Instant::now());
        let host = Host {
            dir: disks.log.root(),
            network: peers.is_some().then(|| around.network.listen(node)),
            workers: Arc::new(SimWorkers { rng: SmallRng::from_rng(rng).into(), delay: disk_delay.clone() }),
            seed: rng.random(),
            direct_reads: Some(around.network.direct_reads(node, around.archive.direct())),
            wall_clock: Arc::new(move || date + began.elapsed()),
        };
        let peering = |peers| Peering { tls: false, ..Peering::new(address(node), peers, "simulated") };
        let options = Options {
            peering: peers.map(peering),
            witness: around.witness.connect(node),
            archiving: around.has_archive.then(|| Archiving {
                archive: around.archive.connect(node),
                source_address: around.source_address.into(),
                on_demand_from_bytes: if around.tuning.cache_bytes == 0 { 0 } else { u64::MAX },
            }),
            ..Options::new("log")
        };
        let cluster = Cluster::start_on(host, options, around.tuning, machine.clone())?;
        let workload = Workload {
            node,
            cluster,
            machine,
            database: around.database.clone(),
            judge: around.judge.clone(),
            disk: disks.data.clone(),
            disk_was_mended: Arc::default(),
            serve_stale: around.serve_stale,
        };
        let cluster = workload.cluster.clone();
        let failure = tokio::spawn(async move { cluster.failed().await });
        let hub = Hub::new(store, Limits { cache_bytes: 64 << 10, ..Limits::default() });
        Ok(Self { id: rng.random(), hub, workload, disk_delay, copies: 0, failure, runtime })
    }

    /// Runs until the process's own clock has moved on by `time`. Returns why it stopped, if it has.
    pub fn step(&mut self, time: Duration) -> Option<Failure> {
        self.runtime.block_on(async { tokio::time::sleep(time).await });
        let of_cluster =
            self.failure.is_finished().then(|| (&mut self.failure).now_or_never()?.ok()).flatten();
        let SimMachine { store, index, .. } = &*self.workload.machine;
        let of_store = || {
            store
                .failure()
                .filter(|_| !self.workload.machine.is_unfilled())
                .map(|failure| Failure(failure.to_string()))
        };
        of_cluster.or_else(of_store).or_else(|| index.check().err().map(|error| Failure(error.to_string())))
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
