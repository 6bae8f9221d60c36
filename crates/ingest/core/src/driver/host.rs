//! The machine that ingest runs on, so that a simulation can stand in for it.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketsync_disk::Class;
use futures::{Stream, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::oneshot;

use crate::Deposed;
use crate::stop::Result;

/// All that ingest takes from its surroundings, besides tokio's tasks and timers.
pub trait Host: Send + Sync + 'static {
    /// The work may block on a disk, but never waits for other work.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Since 1970.
    fn unix_time(&self) -> Duration;

    /// It seeds secrets, so outside a test it must not be predictable.
    fn rng(&self) -> StdRng;
}

pub struct System;

impl Host for System {
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn rng(&self) -> StdRng {
        StdRng::from_os_rng()
    }
}

/// Starts the work at once. The future passes on its panic.
pub fn blocking<T, F>(host: &dyn Host, work: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
where
    T: Send + 'static,
    F: FnOnce() -> Result<T> + Send + 'static,
{
    let (sender, outcome) = oneshot::channel();
    host.spawn_blocking(Box::new(move || _ = sender.send(catch_unwind(AssertUnwindSafe(work)))));
    async { outcome.await.map_err(|_| Deposed)?.unwrap_or_else(|panic| resume_unwind(panic)) }
}

/// Runs an iterator that may block, `len` items at a time, and gives what it kept of each such stretch.
pub fn blocking_chunks<T: Send + 'static>(
    host: Arc<dyn Host>,
    class: Class,
    items: impl Iterator<Item = Result<Option<T>>> + Send + 'static,
    len: usize,
) -> impl Stream<Item = Result<Vec<T>>> + Send {
    stream::try_unfold(items.fuse(), move |mut items| {
        blocking(&*host, move || {
            let chunk = class.run(|| items.by_ref().take(len).collect::<Result<Vec<_>>>())?;
            Ok((!chunk.is_empty()).then(|| (chunk.into_iter().flatten().collect(), items)))
        })
    })
}
