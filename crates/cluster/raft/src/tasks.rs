//! The node's background work, which all stops together.

use std::convert::Infallible;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::host::Workers;
use crate::types::Runtime;
use crate::{Error, Failure};

#[derive(Clone)]
pub struct Tasks {
    runtime: Handle,
    /// For copies, which would otherwise delay heartbeats.
    bulk: Handle,
    tracker: TaskTracker,
    /// Work that blocks, which a stop cannot interrupt.
    blocking: TaskTracker,
    stop: CancellationToken,
    failure: watch::Sender<Option<Failure>>,
    random: Arc<Mutex<StdRng>>,
}

impl Tasks {
    pub fn new(runtime: Handle, bulk: Handle, seed: u64) -> Self {
        Self {
            runtime,
            bulk,
            tracker: TaskTracker::new(),
            blocking: TaskTracker::new(),
            stop: CancellationToken::new(),
            failure: watch::Sender::new(None),
            random: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))),
        }
    }

    pub fn random(&self) -> u64 {
        self.random.lock().random()
    }

    /// Runs `task` on the cluster's runtime, to its end even if the caller goes away.
    pub async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (done, result) = tokio::sync::oneshot::channel();
        self.spawn(async { drop(done.send(task.await)) });
        result.await.unwrap_or(Err(Error::Stopped))
    }

    /// Runs `task` until it ends or the node stops. A panic fails the node.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let tasks = self.clone();
        self.spawn_to_end(async move { drop(tasks.unless_stopped(task).await) });
    }

    /// Like `spawn`, for a task without which the node cannot go on. `action` completes "cannot".
    pub fn spawn_vital(
        &self,
        action: &'static str,
        task: impl Future<Output = io::Result<Infallible>> + Send + 'static,
    ) {
        let tasks = self.clone();
        self.spawn(task.map(move |Err(error)| tasks.fail(format!("cannot {action}: {error}"))));
    }

    /// The same, on the runtime for copies.
    pub fn bulk(&self) -> Self {
        Self { runtime: self.bulk.clone(), ..self.clone() }
    }

    pub fn spawner(&self) -> bucketsync_transport::Spawner {
        let (tasks, bulk) = (self.clone(), self.bulk());
        Arc::new(move |class, task| if class.is_bulk() { &bulk } else { &tasks }.spawn(task))
    }

    /// Like `spawn`, for a task that watches for the stop itself.
    pub fn spawn_to_end(&self, task: impl Future<Output = ()> + Send + 'static) {
        let tasks = self.clone();
        let guarded = async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                tasks.fail("a cluster task panicked");
            }
        };
        // Raft draws its timeouts from the seed of the task that calls it.
        self.tracker.spawn_on(Runtime::scope(self.random(), guarded), &self.runtime);
    }

    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.stop.cancelled() => Err(Error::Stopped),
            result = work => Ok(result),
        }
    }

    pub fn stop(&self) {
        self.stop.cancel();
        self.tracker.close();
        self.blocking.close();
    }

    /// Resolves after `stop`, once every task has ended.
    pub async fn ended(&self) {
        self.tracker.wait().await;
    }

    /// The same workers, whose work [`Tasks::settled`] then waits for.
    pub fn track(&self, workers: Arc<dyn Workers>) -> Arc<dyn Workers> {
        Arc::new(TrackedWorkers { workers, tracker: self.blocking.clone() })
    }

    /// As [`Tasks::ended`], and the blocking work that those tasks began has ended too.
    pub async fn settled(self) {
        self.ended().await;
        self.blocking.wait().await;
    }

    /// Stops the node for good. The first reason is the one that is kept.
    pub fn fail(&self, reason: impl ToString) {
        if !self.stop.is_cancelled() {
            let reason = reason.to_string();
            tracing::error!(reason, "this node is stopping");
            self.failure.send_modify(|failure| _ = failure.get_or_insert(Failure(reason)));
            self.stop();
        }
    }

    pub async fn failed(&self) -> Failure {
        until(&mut self.failure.subscribe(), Clone::clone).await
    }
}

struct TrackedWorkers {
    workers: Arc<dyn Workers>,
    tracker: TaskTracker,
}

impl Workers for TrackedWorkers {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let token = self.tracker.token();
        self.workers.spawn(Box::new(move || {
            work();
            drop(token);
        }));
    }

    fn dedicated(&self, name: &str) -> Option<Arc<dyn Workers>> {
        Some(Arc::new(Self { workers: self.workers.dedicated(name)?, tracker: self.tracker.clone() }))
    }
}

/// Waits until `pick` finds something in the watched value; for ever, if the sender is gone.
pub async fn until<T, R>(watched: &mut watch::Receiver<T>, mut pick: impl FnMut(&T) -> Option<R>) -> R {
    loop {
        if let Some(found) = pick(&watched.borrow_and_update()) {
            return found;
        }
        if watched.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
