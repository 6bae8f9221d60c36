//! The one register outside the cluster that all of its would-be owners can reach.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketsync_recovery::{Owner, WitnessRole};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

const CALL_TIME: Duration = Duration::from_secs(10);
const READ_GAP: Duration = Duration::from_millis(100);
/// An older reading is not offered, as acting on it would probably be in vain.
const READING_LIFE: Duration = Duration::from_secs(3);

/// The record, or why it could not be read.
pub type Reading = Result<Option<Owner>, String>;

/// Keeps the record of which cluster owns the source. The record may be lost or rolled back, as in a
/// failover. An error is a reason in words for an operator. Any future may be dropped.
pub trait Witness: Send + Sync + 'static {
    fn read(&self) -> BoxFuture<'_, Result<Option<Owner>, String>>;

    /// Durably writes `new` if the record is still `expected`. Returns whether it did.
    fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> BoxFuture<'_, Result<bool, String>>;

    /// If not, it always reads as if it had just lost the record, and every write succeeds.
    fn keeps_record(&self) -> BoxFuture<'_, Result<bool, String>> {
        ready(Ok(true)).boxed()
    }

    /// Whether the source holds anything of ours. If it does not, a leader leaves it that way.
    fn is_in_use(&self) -> BoxFuture<'_, Result<bool, String>> {
        ready(Ok(true)).boxed()
    }

    /// Whether any leader has begun to read the source. If none has, no tablet has had anything from it.
    fn has_been_read(&self) -> BoxFuture<'_, Result<bool, String>> {
        ready(Ok(true)).boxed()
    }

    /// Fails if a cluster may have gone on at another of the source's servers. One that is silent may be that one.
    fn ensure_no_successor(&self) -> BoxFuture<'_, Result<(), String>> {
        ready(Ok(())).boxed()
    }

    /// Asked by the leader of `incarnation`, when the record is another history's.
    fn role(&self, _incarnation: u64) -> BoxFuture<'_, Result<WitnessRole, String>> {
        ready(Ok(WitnessRole::Source)).boxed()
    }

    /// While this node leads: names the run of the database that it has accepted as its source. No copy of that database has the same name.
    fn accepted_instance(&self) -> Option<String> {
        Some(String::new())
    }

    /// The same name, for the database that answers now.
    fn instance(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        Box::pin(async { Ok(None) })
    }

    /// The source's clock, since 1970. It settles which of two voters' clocks is wrong.
    fn date(&self) -> BoxFuture<'_, Result<Option<Duration>, String>> {
        ready(Ok(None)).boxed()
    }

    /// Describes a live leader that is reading the source now, whichever cluster it belongs to. This tells
    /// apart two deployments whose voters have the same names. It may take seconds to be sure.
    fn active_reader(&self) -> BoxFuture<'_, Result<Option<String>, String>>;
}

/// Calls the witness with a time limit, and reads it in the background for those who must not wait for it.
pub struct WitnessClient {
    witness: Arc<dyn Witness>,
    latest: watch::Sender<Option<(Reading, Instant)>>,
    wanted: Notify,
}

async fn limited<T>(call: BoxFuture<'_, Result<T, String>>) -> Result<T, String> {
    timeout(CALL_TIME, call).await.unwrap_or_else(|_| Err("it does not answer".into()))
}

impl WitnessClient {
    pub fn new(witness: Arc<dyn Witness>) -> Self {
        Self { witness, latest: watch::Sender::new(None), wanted: Notify::new() }
    }

    pub async fn read(&self) -> Reading {
        limited(self.witness.read()).await
    }

    pub async fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> Result<bool, String> {
        let outcome = limited(self.witness.compare_and_set(expected, new)).await;
        self.latest.send_replace(None);
        outcome
    }

    pub async fn keeps_record(&self) -> Result<bool, String> {
        limited(self.witness.keeps_record()).await
    }

    pub async fn is_in_use(&self) -> Result<bool, String> {
        limited(self.witness.is_in_use()).await
    }

    pub async fn has_been_read(&self) -> Result<bool, String> {
        limited(self.witness.has_been_read()).await
    }

    pub async fn ensure_no_successor(&self) -> Result<(), String> {
        limited(self.witness.ensure_no_successor()).await
    }

    pub async fn instance(&self) -> Result<Option<String>, String> {
        limited(self.witness.instance()).await
    }

    pub async fn role(&self, incarnation: u64) -> Result<WitnessRole, String> {
        limited(self.witness.role(incarnation)).await
    }

    pub async fn date(&self) -> Result<Option<Duration>, String> {
        limited(self.witness.date()).await
    }

    pub async fn active_reader(&self) -> Result<Option<String>, String> {
        limited(self.witness.active_reader()).await
    }

    /// The outcome of a recent background read. A failure stands until the next read has ended.
    pub fn recent(&self) -> Option<Reading> {
        let is_fresh = |(reading, at): &(Reading, Instant)| {
            at.elapsed() < if reading.is_ok() { READING_LIFE } else { 2 * CALL_TIME }
        };
        self.latest.borrow().clone().filter(is_fresh).map(|(reading, _)| reading)
    }

    /// Asks for a background read. The future resolves when one has ended, and need not be awaited.
    pub fn refresh(&self) -> impl Future<Output = ()> + use<> {
        let mut latest = self.latest.subscribe();
        self.wanted.notify_one();
        async move { drop(latest.changed().await) }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.wanted.notified().await;
            let reading = self.read().await;
            self.latest.send_replace(Some((reading, Instant::now())));
            sleep(READ_GAP).await;
        }
    }
}

/// A witness for nodes that share one process and have no source.
#[derive(Default)]
pub struct MemoryWitness {
    record: Mutex<Option<Owner>>,
    is_down: AtomicBool,
}

impl MemoryWitness {
    /// Replaces the record, as a failover or a restore would, and returns the one before.
    pub fn replace(&self, record: Option<Owner>) -> Option<Owner> {
        std::mem::replace(&mut self.record.lock(), record)
    }

    pub fn record(&self) -> Option<Owner> {
        self.record.lock().clone()
    }

    /// While it is down, every call fails.
    pub fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Ordering::SeqCst);
    }

    fn answer<T: Send + 'static>(&self, call: impl FnOnce() -> T) -> BoxFuture<'_, Result<T, String>> {
        ready(if self.is_down.load(Ordering::SeqCst) { Err("it is down".into()) } else { Ok(call()) }).boxed()
    }
}

impl Witness for MemoryWitness {
    fn read(&self) -> BoxFuture<'_, Reading> {
        self.answer(|| self.record())
    }

    fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> BoxFuture<'_, Result<bool, String>> {
        self.answer(|| {
            let mut record = self.record.lock();
            let matches = *record == expected;
            if matches {
                *record = Some(new);
            }
            matches
        })
    }

    fn active_reader(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.answer(|| None)
    }
}
