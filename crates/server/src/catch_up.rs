//! Runs the steps of downloads, which may read the disk and compress, on threads of their own.
//!
//! Live updates never queue here. Among downloads, the step that is due first runs first: a download is due
//! when it began, plus a delay for each byte that it has had. So small ones finish ahead of big ones, equals
//! finish in the order they came rather than all at the end, and none waits for ever. A download holds a thread
//! only while a step computes, never while its socket is full.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// A night's changes (half a megabyte) give way for 0.1 s, and a fresh tablet's 5 MB for a second.
const DELAY_PER_BYTE: Duration = Duration::from_nanos(200);
/// A step is due at most this far before or after it is queued.
const MAX_SHIFT: Duration = Duration::from_secs(1);
/// A refused client returns after 5 s, so refusing it helps only once the queue is slower than that.
const MAX_LATENESS: Duration = Duration::from_secs(5);

type Step = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    /// By when they are due, then by arrival.
    steps: BTreeMap<(Instant, u64), Step>,
    arrivals: u64,
    closed: bool,
}

/// Its threads end when it is dropped.
pub struct CatchUps(Arc<(Mutex<Queue>, Condvar)>);

impl CatchUps {
    pub fn new(threads: usize) -> std::io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..threads.max(1) {
            let shared = pool.0.clone();
            std::thread::Builder::new().name("catch-up".into()).spawn(move || work(&shared.0, &shared.1))?;
        }
        Ok(pool)
    }

    /// Queues a step of a download that `began` then and has had `bytes` since. Yields an error if it panics.
    pub fn run<T: Send + 'static>(
        &self,
        began: Instant,
        bytes: u64,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let now = Instant::now();
        let due = began + DELAY_PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
        let due = due.clamp(now.checked_sub(MAX_SHIFT).unwrap_or(now), now + MAX_SHIFT);
        let (sender, receiver) = oneshot::channel();
        let step = Box::new(move || drop(sender.send(step())));

        let (queue, wake) = &*self.0;
        let mut queue = queue.lock();
        queue.arrivals += 1;
        let place = (due, queue.arrivals);
        queue.steps.insert(place, step);
        drop(queue);
        wake.notify_one();
        receiver
    }

    pub fn waiting(&self) -> usize {
        self.0.0.lock().steps.len()
    }

    pub fn is_overloaded(&self) -> bool {
        self.0.0.lock().steps.first_key_value().is_some_and(|((due, _), _)| due.elapsed() > MAX_LATENESS)
    }
}

impl Drop for CatchUps {
    fn drop(&mut self) {
        self.0.0.lock().closed = true;
        self.0.1.notify_all();
    }
}

fn work(queue: &Mutex<Queue>, wake: &Condvar) {
    loop {
        let mut queue = queue.lock();
        wake.wait_while(&mut queue, |queue| queue.steps.is_empty() && !queue.closed);
        let Some((_, step)) = queue.steps.pop_first() else { return };
        drop(queue);
        // A panic ends that one download, which sees its sender dropped.
        let _ = catch_unwind(AssertUnwindSafe(step));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn small_downloads_go_first_and_a_panic_ends_only_its_own() {
        let (pool, began) = (CatchUps::new(1).unwrap(), Instant::now());
        let (release, held) = std::sync::mpsc::channel::<()>();
        let broken = pool.run(began, 0, move || held.recv().unwrap());
        let order = Arc::new(Mutex::new(Vec::new()));
        let steps = [("huge", 1 << 40), ("big", 3 << 20), ("small", 1000), ("also small", 1000)].map(
            |(name, had)| {
                let order = order.clone();
                pool.run(began, had, move || order.lock().push(name))
            },
        );
        drop(release);
        assert!(broken.await.is_err());
        futures::future::try_join_all(steps).await.unwrap();
        assert_eq!(*order.lock(), ["small", "also small", "big", "huge"]);
    }
}
