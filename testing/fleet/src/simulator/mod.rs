//! A fleet of tablets, each a task with a real connection, that notes every wrong answer it is given.

mod account;
mod balancer;
mod device;
mod habits;
mod judge;
mod legs;
mod session;
mod tally;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use bucketsync_client::{Endpoint, Transport};
use bucketsync_testkit::TokenSigner;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

pub use self::account::{Account, Group, Miss, Spent};
use self::balancer::Balancer;
#[cfg(target_os = "linux")]
pub(crate) use self::device::lot;
pub use self::device::{Class, Device};
pub use self::habits::Habits;
pub(crate) use self::judge::first_difference;
pub use self::legs::{Leg, Legs};
pub use self::tally::{Download, Served, Tally, Wrong};
use crate::{Database, Rules, clock};

/// Tablets record into this many tallies, so that they seldom wait for each other.
const TALLIES: usize = 16;
const POLL: Duration = Duration::from_millis(10);

/// The servers, and how tablets talk to them.
#[derive(Clone, Debug)]
pub struct Service {
    pub endpoints: Vec<Endpoint>,
    pub signer: TokenSigner,
    /// Tablets take these in turn.
    pub transports: Vec<Transport>,
    /// With this path, tablets go only to the servers that answer it with a 200.
    pub probe: Option<String>,
    /// The servers' sync config.
    pub rules: Rules,
}

impl Service {
    /// Uncompressed NDJSON over HTTP.
    pub fn new(urls: &[String], signer: TokenSigner) -> Result<Self> {
        ensure!(!urls.is_empty(), "tablets need a server's URL");
        let endpoints = urls.iter().map(|url| url.parse().map_err(|error: String| anyhow!(error)));
        Ok(Self {
            endpoints: endpoints.collect::<Result<_>>()?,
            signer,
            transports: vec![Transport::default()],
            probe: None,
            rules: Rules::Buckets,
        })
    }
}

/// When tablets first connect.
#[derive(Clone, Copy, Debug)]
pub enum Arrival {
    /// Each at its own moment of this period, however the server copes. They stay.
    Wave { start: SystemTime, over: Duration },
    /// So many at a time. Each leaves once it has verified a checkpoint that holds the fence.
    Visit { at_once: usize, fence: u64 },
}

impl Arrival {
    pub fn now(over: Duration) -> Self {
        Self::Wave { start: SystemTime::now(), over }
    }
}

/// What all of a fleet's tasks share.
struct Shared {
    service: Service,
    balancer: Balancer,
    habits: Habits,
    arrival: Arrival,
    visitors: Semaphore,
    /// While set, tablets drop their bad habits so that they can be judged.
    calm: watch::Sender<bool>,
    tallies: [Mutex<Tally>; TALLIES],
    connected: AtomicUsize,
    arrived: AtomicUsize,
    last_failure: Mutex<String>,
}

impl Shared {
    fn tally(&self, tablet: usize) -> MutexGuard<'_, Tally> {
        self.tallies[tablet % TALLIES].lock()
    }

    /// Never returns. Ticks that it missed come at once, so a long stall counts for as long as it lasted.
    async fn time_own_delay(self: Arc<Self>) {
        let mut ticks = interval(5 * POLL);
        loop {
            let delay = ticks.tick().await.elapsed();
            self.tally(0).simulator_delay.record(delay.as_micros() as u64);
        }
    }
}

/// Dropping a fleet cuts its connections.
pub struct Fleet {
    shared: Arc<Shared>,
    devices: Vec<Arc<Mutex<Device>>>,
    tasks: JoinSet<()>,
}

impl Fleet {
    pub fn start(devices: Vec<Device>, service: &Service, habits: Habits, arrival: Arrival) -> Self {
        let shared = Arc::new(Shared {
            service: service.clone(),
            balancer: Balancer::new(service.endpoints.len()),
            habits,
            arrival,
            visitors: Semaphore::new(if let Arrival::Visit { at_once, .. } = arrival { at_once } else { 0 }),
            calm: watch::Sender::new(false),
            tallies: Default::default(),
            connected: AtomicUsize::new(0),
            arrived: AtomicUsize::new(0),
            last_failure: Mutex::new("none".into()),
        });
        let devices: Vec<_> = devices.into_iter().map(|device| Arc::new(Mutex::new(device))).collect();
        let tasks = devices
            .iter()
            .enumerate()
            .map(|(index, device)| session::run(shared.clone(), device.clone(), index));
        let mut tasks: JoinSet<()> = tasks.collect();
        tasks.spawn(shared.clone().time_own_delay());
        if let Some(path) = service.probe.clone() {
            let shared = shared.clone();
            tasks.spawn(async move { shared.balancer.probe(&shared.service.endpoints, &path).await });
        }
        Self { tasks, shared, devices }
    }

    pub fn size(&self) -> usize {
        self.devices.len()
    }

    /// How many tablets have a stream open.
    pub fn connected(&self) -> usize {
        self.shared.connected.load(Ordering::Relaxed)
    }

    /// How many tablets have verified a checkpoint since the fleet started.
    pub fn arrived(&self) -> usize {
        self.shared.arrived.load(Ordering::Relaxed)
    }

    /// Totals since the start, or since [`Fleet::take_tally`].
    pub fn tally(&self) -> Tally {
        self.sum(|tally| tally.clone())
    }

    /// Why a connection last failed or was refused.
    pub fn last_failure(&self) -> String {
        self.shared.last_failure.lock().clone()
    }

    pub fn take_tally(&self) -> Tally {
        self.sum(std::mem::take)
    }

    pub async fn wait_arrived(&self, patience: Duration) -> Result<()> {
        self.wait("verified no checkpoint", patience, || self.size() - self.arrived()).await
    }

    pub async fn wait_connected(&self, patience: Duration) -> Result<()> {
        self.wait("had no stream", patience, || self.size() - self.connected()).await
    }

    /// Waits until the tally holds the wait for a live change.
    pub async fn wait_for_change(&self, patience: Duration) -> Result<()> {
        let has_any = || self.shared.tallies.iter().any(|tally| tally.lock().from_commit.count() > 0);
        self.wait("got no change", patience, || if has_any() { 0 } else { self.size() }).await
    }

    /// Waits until every tablet has verified `fence`, and returns when the last one did, in wall-clock microseconds.
    pub async fn wait_for_fence(&self, fence: u64, patience: Duration) -> Result<u64> {
        let mut behind: Vec<_> = self.devices.iter().collect();
        let count_behind = || {
            behind.retain(|device| device.lock().fence().stamp < fence);
            behind.len()
        };
        self.wait("did not catch up", patience, count_behind).await?;
        Ok(self
            .devices
            .iter()
            .map(|device| device.lock().fence().verified_us)
            .max()
            .unwrap_or_else(clock::now))
    }

    /// Once the writer has finished, calls all tablets back, waits until they have its last change, and compares
    /// the rows of those that keep rows with Postgres. Differences go into the tally, with all other wrong answers.
    pub async fn judge(&self, database: &Database, patience: Duration) -> Result<()> {
        let fence = database.fence(patience).await?;
        self.shared.calm.send_replace(true);
        self.wait_for_fence(fence, patience).await?;
        let verdict = judge::judge(database, &self.devices, fence).await?;
        self.shared.tally(0).merge(&verdict);
        self.shared.calm.send_replace(false);
        Ok(())
    }

    /// Cuts every connection. Returns the tablets as they are, and what is left of the tally.
    pub async fn stop(mut self) -> (Vec<Device>, Tally) {
        self.tasks.shutdown().await;
        let tally = self.take_tally();
        let alone =
            |device| Arc::<Mutex<Device>>::into_inner(device).expect("its task has ended").into_inner();
        (self.devices.into_iter().map(alone).collect(), tally)
    }

    fn sum(&self, read: impl Fn(&mut Tally) -> Tally) -> Tally {
        let mut total = Tally::default();
        self.shared.tallies.iter().for_each(|tally| total.merge(&read(&mut tally.lock())));
        total
    }

    async fn wait(&self, failing: &str, patience: Duration, mut count: impl FnMut() -> usize) -> Result<()> {
        let deadline = Instant::now() + patience;
        while let left @ 1.. = count() {
            if Instant::now() >= deadline {
                let (size, failure) = (self.size(), self.shared.last_failure.lock());
                bail!(
                    "{left} of {size} tablets {failing} within {patience:.0?}; the last failure was: {failure}"
                );
            }
            sleep(POLL).await;
        }
        Ok(())
    }
}
