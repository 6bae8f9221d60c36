//! The replicated log as its trait promises it, and three voters, each with a real row index on a simulated disk.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::{Deposed, Handle, Host, IndexError, Log, Options, RowIndex, Surroundings, run_here};
use bucketsync_sim_disk::SimDisk;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::{SmallRng, StdRng};
use rand::{Rng, SeedableRng};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::judge::Judge;
use super::source::FakeSource;

pub struct SharedLog {
    /// Entries of earlier terms are no longer committed.
    pub term: u64,
    pub incarnation: u64,
    /// The most milliseconds that a commit takes.
    pub delay: u64,
    pub judge: Judge,
    /// The voters' part of each committed entry.
    entries: Vec<Bytes>,
}

impl Default for SharedLog {
    fn default() -> Self {
        Self { term: 0, incarnation: 1, delay: 4, judge: Judge::default(), entries: Vec::new() }
    }
}

#[derive(Default)]
pub struct Voter {
    disk: SimDisk,
    index: Option<Arc<RowIndex>>,
    /// Its term's ingest, which goes on for a while after another voter has taken the lead.
    tasks: JoinSet<Result<(), IndexError>>,
}

impl Voter {
    pub fn stop(&mut self) {
        self.tasks.abort_all();
    }

    /// Waits for its tasks to end, so that none still has the row index.
    pub async fn cut_power(&mut self, rng: &mut SmallRng) {
        self.tasks.shutdown().await;
        sleep(Duration::from_millis(20)).await;
        self.index = None;
        self.disk.cut_power(rng);
    }

    /// Why its ingest has failed, if it has.
    pub fn failure(&mut self) -> Option<String> {
        match self.tasks.try_join_next()? {
            Ok(outcome) => outcome.err().map(|error| error.to_string()),
            Err(error) => error.is_panic().then(|| error.to_string()),
        }
    }

    pub fn has_scratch_files(&self) -> bool {
        self.disk.root().list().is_ok_and(|names| names.iter().any(|name| name.starts_with("scratch")))
    }

    /// Catches up with the log, and starts to ingest in a new term.
    pub async fn lead(
        &mut self,
        log: &Arc<Mutex<SharedLog>>,
        source: &FakeSource,
        epoch: Instant,
        rng: &mut SmallRng,
    ) -> Result<Handle, IndexError> {
        self.tasks.shutdown().await;
        let small = bucketsync_row_index::Options {
            buffer_bytes: 32 << 10,
            // A copy's notes reach the disk after a few rows.
            scratch_bytes: 160,
            has_threads: false,
            ..Default::default()
        };
        let index = self.index.take().map_or_else(|| RowIndex::open_in(self.disk.root(), small), Ok)?;
        self.index = Some(index.clone());
        let (sender, appended) = mpsc::unbounded_channel();
        let term = {
            let log = &mut *log.lock();
            log.term += 1;
            for (entry, number) in log.entries.iter().zip(1..).skip(index.applied() as usize) {
                index.apply(number, entry)?;
            }
            Term { number: log.term, incarnation: log.incarnation, sender }
        };
        let committer =
            Committer { log: log.clone(), source: source.clone(), index: index.clone(), term: term.number };
        self.tasks.spawn(committer.run(appended, SmallRng::from_rng(rng)));

        let clock = Duration::from_secs(1_800_000_000) + Duration::from_millis(rng.random_range(0..5000));
        let host = Arc::new(SimHost { rng: SmallRng::from_rng(rng).into(), epoch, clock });
        let options = Options {
            workers: 2,
            copy_connections: 1,
            era_length: Duration::from_secs(7),
            standby_time: Duration::from_secs(10),
            ..Options::default()
        };
        let (handle, ingest) = run_here(Surroundings {
            options,
            source: bucketsync_ingest_postgres::postgres(source.clone()),
            log: Arc::new(term),
            index,
            host,
        });
        self.tasks.spawn(ingest);
        Ok(handle)
    }
}

type Appended = (Instant, Bytes, Bytes, oneshot::Sender<()>);

struct Term {
    number: u64,
    incarnation: u64,
    sender: mpsc::UnboundedSender<Appended>,
}

impl Log for Term {
    fn append(&self, shared: Bytes, voters_only: Bytes) -> BoxFuture<'static, Result<(), Deposed>> {
        let (done, applied) = oneshot::channel();
        _ = self.sender.send((Instant::now(), shared, voters_only, done));
        applied.map(|applied| applied.map_err(|_| Deposed)).boxed()
    }

    fn term(&self) -> u64 {
        self.number
    }

    fn incarnation(&self) -> u64 {
        self.incarnation
    }
}

struct Committer {
    log: Arc<Mutex<SharedLog>>,
    source: FakeSource,
    index: Arc<RowIndex>,
    term: u64,
}

impl Committer {
    /// A leader that has been replaced hears nothing for a while.
    async fn run(
        self,
        mut appended: mpsc::UnboundedReceiver<Appended>,
        mut rng: SmallRng,
    ) -> Result<(), IndexError> {
        while let Some((sent, shared, voters_only, done)) = appended.recv().await {
            let delay = rng.random_range(0..=self.log.lock().delay);
            sleep_until(sent + Duration::from_millis(delay)).await;
            let Some(number) = self.commit(&shared, &voters_only) else {
                sleep(Duration::from_millis(rng.random_range(0..2000))).await;
                break;
            };
            self.index.apply(number, &voters_only)?;
            _ = done.send(());
        }
        Ok(())
    }

    fn commit(&self, shared: &Bytes, voters_only: &Bytes) -> Option<u64> {
        let log = &mut *self.log.lock();
        (log.term == self.term).then(|| {
            log.judge.apply(shared, &self.source.0.lock());
            log.judge.digest = xxh3_64_with_seed(voters_only, log.judge.digest);
            log.entries.push(voters_only.clone());
            log.entries.len() as u64
        })
    }
}

struct SimHost {
    rng: Mutex<SmallRng>,
    epoch: Instant,
    /// What its wall clock read then. No two leaders' agree.
    clock: Duration,
}

impl Host for SimHost {
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let delay = Duration::from_millis(self.rng.lock().random_range(0..4));
        tokio::spawn(sleep(delay).map(|()| work()));
    }

    fn unix_time(&self) -> Duration {
        self.clock + self.epoch.elapsed()
    }

    fn rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.lock())
    }
}
