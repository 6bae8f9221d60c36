//! One leader after another, ingesting into one cluster's disks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_ingest::{
    DeployReply, Handle, Host, NamedSource, Options, Refusal, Reply, Request, Source, Status, Surroundings,
    System, VerifyReport,
};
use bucketsync_model::WriteRequest;
use bucketsync_testkit::wait_for;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::log::{Disks, MemoryLog};
use crate::{Model, Published};

/// Only a hang should reach this.
pub const PATIENCE: Duration = Duration::from_secs(90);

struct Term {
    handle: Handle,
    cancel: CancellationToken,
    ingest: tokio::task::JoinHandle<()>,
    log: std::thread::JoinHandle<()>,
}

pub struct Leader {
    pub disks: Arc<Disks>,
    pub options: Options,
    pub incarnation: u64,
    pub host: Arc<dyn Host>,
    terms: u64,
    term: Option<Term>,
}

impl Leader {
    /// No term has begun.
    pub fn new(disks: Arc<Disks>, incarnation: u64) -> Self {
        let options = Options {
            catalog_interval: Duration::from_millis(100),
            workers: 3,
            copy_connections: 2,
            standby_time: Duration::from_secs(1),
            // So that a large transaction outruns it.
            first_reservation: 1 << 17,
            ..Options::default()
        };
        Self { disks, options, incarnation, host: Arc::new(System), terms: 0, term: None }
    }

    pub fn lead_on(&mut self, source: Arc<dyn Source>) {
        self.lead_on_several(NamedSource::only(source));
    }

    pub fn lead_on_several(&mut self, sources: Vec<NamedSource>) {
        assert!(self.term.is_none());
        self.terms += 1;
        let (log, thread) = MemoryLog::start(self.disks.clone(), self.terms, self.incarnation);
        let (cancel, options, index) =
            (CancellationToken::new(), self.options.clone(), self.disks.index.clone());
        let surroundings = Surroundings { options, sources, log, index, host: self.host.clone() };
        let (handle, ended) = bucketsync_ingest::run(surroundings, cancel.clone());
        let ingest = tokio::spawn(async { ended.await.unwrap() });
        self.term = Some(Term { handle, cancel, ingest, log: thread });
    }

    /// Waits for the term to end of itself.
    pub async fn deposed(&mut self) {
        let term = self.term.take().unwrap();
        wait_for("the term to end", async || term.ingest.is_finished().then_some(())).await.unwrap();
        term.ingest.await.unwrap();
        term.log.join().unwrap();
    }

    pub async fn stop(&mut self) {
        self.term.as_ref().unwrap().cancel.cancel();
        self.deposed().await;
    }

    /// Leaves the leader running, cut off from its log, until the result is dropped.
    pub fn forsake(&mut self) -> DropGuard {
        self.stall_when(|_| true);
        self.term.take().unwrap().cancel.drop_guard()
    }

    pub fn handle(&self) -> Handle {
        self.term.as_ref().unwrap().handle.clone()
    }

    pub async fn ask(&self, request: Request) -> Result<Reply, Refusal> {
        let reply = tokio::time::timeout(PATIENCE, self.handle().request(request)).await;
        reply.unwrap_or_else(|_| panic!("no reply; {:#?}", self.handle().status()))
    }

    /// Asks again for as long as the source is out of reach.
    pub async fn insist(&self, request: Request) -> Reply {
        self.until("an answer", async || match self.ask(request.clone()).await {
            Err(Refusal::Unavailable(_)) => None,
            reply => Some(reply.unwrap()),
        })
        .await
    }

    pub async fn until<T>(&self, what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
        let outcome = wait_for(what, async || {
            assert!(!self.term.as_ref().is_some_and(|term| term.ingest.is_finished()), "the term has ended");
            probe().await
        });
        outcome.await.unwrap_or_else(|error| panic!("{error}; {:#?}", self.handle().status()))
    }

    pub async fn status_until(&self, what: &str, is_met: impl Fn(&Status) -> bool) -> Status {
        self.until(what, async || Some(self.handle().status()).filter(&is_met)).await
    }

    pub async fn stopped_because(&self, words: &str) {
        self.status_until(words, |status| {
            status.stopped_because.as_ref().is_some_and(|why| why.contains(words))
        })
        .await;
    }

    pub async fn has_problem(&self, words: &str) {
        self.status_until(words, |status| status.problems.iter().any(|it| it.message.contains(words))).await;
    }

    pub async fn begin_deploy(&self, config: &str) -> DeployReply {
        let Reply::Deploy(reply) = self.insist(Request::Deploy { config: config.into() }).await else {
            panic!()
        };
        reply
    }

    /// As a node does that starts with this file, and last started with `previous`.
    pub async fn offer(&self, config: &str, previous: Option<&str>) -> DeployReply {
        let (config, previous) = (config.into(), previous.map(bucketsync_ingest::config_hash));
        let request = Request::OfferConfig { config, previous, previous_version: None };
        let Reply::Deploy(reply) = self.insist(request).await else { panic!() };
        reply
    }

    pub async fn deploy(&self, config: &str) {
        self.active(self.begin_deploy(config).await.version).await;
    }

    pub async fn active(&self, version: u64) {
        self.status_until("the config to be active", |status| status.config_version == version).await;
    }

    pub async fn write_checkpoint(&self, client: &str, requested: Option<u64>) -> u64 {
        let request = requested.map_or(WriteRequest::Assign, WriteRequest::Choose);
        let request = Request::WriteCheckpoint { user_id: "user".into(), client_id: client.into(), request };
        let Reply::WriteCheckpoint(number) = self.insist(request).await else { panic!() };
        number
    }

    /// Returns once all that the source has committed is published, and no definition is held.
    pub async fn catch_up(&self) {
        self.write_checkpoint("catch up", None).await;
        self.until("the holds to end", async || {
            self.disks.model.lock().published.holds.is_empty().then_some(())
        })
        .await;
    }

    pub async fn verify(&self, repair: bool) -> VerifyReport {
        let Reply::Verify(report) = self.insist(Request::Verify { repair }).await else { panic!() };
        report
    }

    pub fn ops(&self) -> u64 {
        self.disks.model.lock().ops
    }

    /// Checks every checkpoint that a tablet which reads all definitions would complete.
    pub fn at_every_checkpoint(&self, mut check: impl FnMut(&Published) + Send + 'static) {
        self.at_every_checkpoint_held_or_not(move |published| {
            if published.holds.is_empty() {
                check(published);
            }
        });
    }

    pub fn at_every_checkpoint_held_or_not(&self, check: impl FnMut(&Published) + Send + 'static) {
        self.disks.model.lock().invariants.push(Box::new(check));
    }

    pub fn depose_when(&self, condition: impl Fn(&Model) -> bool + Send + 'static) {
        *self.disks.depose_when.lock() = Some(Box::new(condition));
    }

    pub fn stall_when(&self, condition: impl Fn(&Model) -> bool + Send + 'static) {
        *self.disks.stall_when.lock() = Some(Box::new(condition));
    }

    pub fn unstall(&self) {
        *self.disks.stall_when.lock() = None;
    }
}

impl Drop for Leader {
    fn drop(&mut self) {
        if let Some(term) = self.term.take() {
            term.cancel.cancel();
            let deadline = Instant::now() + PATIENCE;
            while !term.log.is_finished() {
                // Waiting for a stuck ingest would hide the panic that says where it is stuck.
                if Instant::now() > deadline {
                    return assert!(
                        std::thread::panicking(),
                        "the term did not end; {:#?}",
                        term.handle.status()
                    );
                }
                std::thread::sleep(Duration::from_millis(2));
            }
            assert!(term.log.join().is_ok() || std::thread::panicking(), "the model refused an entry");
        }
    }
}
