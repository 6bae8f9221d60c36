//! Runs the steps of downloads, which may read the disk and compress, on threads of their own.
//!
//! Each class of [`Stage`] has an equal share of the threads' time, so none can starve another. A download holds a thread only
//! while a step computes, never while its socket is full.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::overload::priority::{DOWNLOAD_THREAD, Priority};
use crate::overload::{RESERVE_THREADS, Stage, StageQueue};

/// Under a limit on bytes, this much unused time is saved up.
const BURST: Duration = Duration::from_millis(20);

/// While this many results for each thread wait for their tasks, the threads pause. The runtime takes results first come, first
/// served, so every handshake and live update would wait behind them.
const MAX_UNCOLLECTED: usize = 32;
const COLLECTION_PAUSE: Duration = Duration::from_millis(1);

/// Goes with a step's result, and its clones are counted.
type Token = Arc<()>;
type Step = Box<dyn FnOnce(Token) + Send>;

/// A step's result, or an error if it panicked. If this has been dropped by the step's turn, the step is only dropped.
pub struct Running<T>(oneshot::Receiver<(T, Token)>);

impl<T> Future for Running<T> {
    type Output = Result<T, oneshot::error::RecvError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(cx).map_ok(|(result, _)| result)
    }
}

struct Queue {
    steps: StageQueue<Step>,
    running: usize,
    max_running: usize,
    /// The limit in bytes a second, and when the bytes made so far will have been paid for.
    pace: Option<(f64, Instant)>,
    /// Replaced at each [`CatchUps::limit`], so that a task which is slow to collect holds nobody up for long.
    uncollected: Token,
    totals: Totals,
    closed: bool,
}

/// The work of all threads so far.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub time_in_steps: Duration,
    pub bytes: u64,
}

struct Pool {
    queue: Mutex<Queue>,
    wake: Condvar,
}

/// Its threads end when it is dropped.
pub struct CatchUps(Arc<Pool>);

impl CatchUps {
    /// It has [`RESERVE_THREADS`] more, which work only once [`CatchUps::limit`] lets them.
    pub fn new(threads: usize) -> std::io::Result<Self> {
        let this = Self::without_threads(threads.max(1));
        for _ in 0..threads.max(1) + RESERVE_THREADS {
            let pool = this.0.clone();
            std::thread::Builder::new().name(DOWNLOAD_THREAD.into()).spawn(move || {
                Priority::Downloads.take();
                pool.work();
            })?;
        }
        Ok(this)
    }

    fn without_threads(max_running: usize) -> Self {
        let (running, pace, uncollected, totals, closed) = Default::default();
        let queue = Mutex::new(Queue {
            steps: Stage::queue(),
            running,
            max_running,
            pace,
            uncollected,
            totals,
            closed,
        });
        Self(Arc::new(Pool { queue, wake: Condvar::new() }))
    }

    /// Queues a step of a download that `began` then.
    pub fn run<T: Send + 'static>(
        &self,
        began: Instant,
        stage: Stage,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Running<T> {
        let (sender, receiver) = oneshot::channel();
        let step = Box::new(move |token| {
            if !sender.is_closed() {
                drop(sender.send((step(), token)));
            }
        });
        let mut queue = self.0.queue.lock();
        queue.steps.push(stage.class(), stage.due(began, Instant::now()), step);
        let has_thread = queue.running < queue.max_running;
        drop(queue);
        if has_thread {
            self.0.wake.notify_one();
        }
        Running(receiver)
    }

    /// Sets how many steps run at once, and how many bytes a second they may make. Updates go on past that limit.
    pub fn limit(&self, threads: usize, bytes_per_second: Option<f64>) {
        let (mut queue, now) = (self.0.queue.lock(), Instant::now());
        (queue.max_running, queue.uncollected) = (threads, Token::default());
        queue.pace = bytes_per_second.map(|rate| {
            let owed = |(old_rate, paid_at): (f64, Instant)| (paid_at - now).mul_f64(old_rate / rate);
            (rate, now + queue.pace.map_or(Duration::ZERO, owed))
        });
        for _ in 0..queue.steps.len().min(threads.saturating_sub(queue.running)) {
            self.0.wake.notify_one();
        }
    }

    /// Counts a download's bytes against the limit.
    pub fn charge(&self, bytes: usize) {
        let mut queue = self.0.queue.lock();
        queue.totals.bytes += bytes as u64;
        if let Some((rate, paid_at)) = &mut queue.pace {
            *paid_at = (*paid_at).max(Instant::now() - BURST) + Duration::from_secs_f64(bytes as f64 / *rate);
        }
    }

    pub fn waiting(&self) -> usize {
        self.0.queue.lock().steps.len()
    }

    pub fn totals(&self) -> Totals {
        self.0.queue.lock().totals
    }
}

impl Drop for CatchUps {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.wake.notify_all();
    }
}

impl Pool {
    fn work(&self) {
        let mut queue = self.queue.lock();
        while !queue.closed {
            let has_turn = queue.running < queue.max_running;
            if has_turn
                && queue.steps.len() > 0
                && Arc::strong_count(&queue.uncollected) > MAX_UNCOLLECTED * queue.max_running
            {
                // It keeps its turn, or each new step would wake another thread.
                queue.running += 1;
                MutexGuard::unlocked(&mut queue, || std::thread::sleep(COLLECTION_PAUSE));
                queue.running -= 1;
                continue;
            }
            let began = Instant::now();
            let paused_until = queue.pace.map(|(_, paid_at)| paid_at).filter(|&paid_at| paid_at > began);
            let is_open = |class, _: &_| paused_until.is_none() || class == Stage::Update.class();
            let Some((step, receipt)) = has_turn.then(|| queue.steps.pop(is_open)).flatten() else {
                match paused_until {
                    Some(paid_at) => drop(self.wake.wait_until(&mut queue, paid_at)),
                    None => self.wake.wait(&mut queue),
                }
                continue;
            };
            queue.running += 1;
            // A panic ends that one download, which sees its sender dropped.
            let token = queue.uncollected.clone();
            let _ = MutexGuard::unlocked(&mut queue, || catch_unwind(AssertUnwindSafe(|| step(token))));
            let took = began.elapsed();
            queue.running -= 1;
            queue.totals.time_in_steps += took;
            queue.steps.settle(receipt, took);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    fn run_next(pool: &CatchUps, cost: Duration) {
        let steps = &mut pool.0.queue.lock().steps;
        let (step, receipt) = steps.pop(|_, _| true).unwrap();
        step(Token::default());
        steps.settle(receipt, cost);
    }

    #[test]
    fn small_downloads_go_first_and_equals_in_the_order_that_they_came() {
        let (pool, began, order) =
            (CatchUps::without_threads(1), Instant::now(), Arc::new(Mutex::new(Vec::new())));
        let steps = [("huge", 1 << 40), ("big", 3 << 20), ("small", 1000), ("also small", 1000)];
        let _results = steps.map(|(name, bytes)| {
            let order = order.clone();
            pool.run(began, Stage::Sent(bytes), move || order.lock().push(name))
        });
        steps.iter().for_each(|_| run_next(&pool, Duration::ZERO));
        assert_eq!(*order.lock(), ["small", "also small", "big", "huge"]);
    }

    #[test]
    fn no_kind_of_work_waits_for_a_crowd_of_another() {
        let stages =
            [Stage::Update, Stage::SmallOpening, Stage::Opening, Stage::Sent(0), Stage::Sent(1 << 30)];
        for (crowd, one) in stages.iter().flat_map(|crowd| stages.iter().map(move |one| (*crowd, *one))) {
            let (pool, long_ago) = (CatchUps::without_threads(1), Instant::now() - Duration::from_secs(10));
            let _crowd: Vec<_> = (0..1000).map(|_| pool.run(long_ago, crowd, || ())).collect();
            (0..10).for_each(|_| run_next(&pool, Duration::from_millis(1)));
            let mut result = pool.run(Instant::now(), one, || ());
            run_next(&pool, Duration::from_millis(1));
            assert_eq!(result.0.try_recv().is_ok(), crowd.class() != one.class());
        }
    }

    #[test]
    fn nothing_is_done_for_a_client_that_has_left() {
        let pool = CatchUps::without_threads(1);
        drop(pool.run(Instant::now(), Stage::Opening, || panic!("nobody waits for this")));
        run_next(&pool, Duration::ZERO);
    }

    #[tokio::test]
    async fn a_panic_ends_only_its_own_download() {
        let (pool, began) = (CatchUps::new(1).unwrap(), Instant::now());
        assert!(pool.run(began, Stage::Sent(0), || panic!("on purpose")).await.is_err());
        assert_eq!(pool.run(began, Stage::Sent(0), || 7).await, Ok(7));
    }

    #[tokio::test]
    async fn the_reserve_works_off_a_backlog_while_the_regular_thread_is_blocked() {
        let (pool, began) = (CatchUps::new(1).unwrap(), Instant::now());
        let (_release, held) = std::sync::mpsc::channel::<()>();
        let _blocked = pool.run(began, Stage::Sent(0), move || held.recv());
        while pool.waiting() > 0 {
            tokio::task::yield_now().await;
        }
        let mut steps: Vec<_> =
            (0..10).map(|number| pool.run(began, Stage::Sent(0), move || number)).collect();
        pool.limit(2, None);
        assert_eq!(steps.remove(5).await, Ok(5));
    }

    #[tokio::test]
    async fn steps_run_only_so_far_ahead_of_the_tasks_that_collect_them() {
        let (pool, collected) = (CatchUps::new(1).unwrap(), Arc::new(AtomicUsize::new(0)));
        let steps = Vec::from_iter((0..200).map(|number| {
            let collected = collected.clone();
            pool.run(Instant::now(), Stage::Update, move || number - collected.load(SeqCst))
        }));
        while pool.waiting() > 200 - MAX_UNCOLLECTED {
            tokio::task::yield_now().await;
        }
        for step in steps {
            assert!(step.await.unwrap() <= MAX_UNCOLLECTED);
            collected.fetch_add(1, SeqCst);
        }
    }

    #[tokio::test]
    async fn results_that_nobody_collects_hold_steps_up_only_until_the_next_period() {
        let pool = CatchUps::new(1).unwrap();
        let _forgotten =
            Vec::from_iter((0..MAX_UNCOLLECTED).map(|_| pool.run(Instant::now(), Stage::Update, || ())));
        while pool.waiting() > 0 {
            tokio::task::yield_now().await;
        }
        let next = pool.run(Instant::now(), Stage::Update, || 7);
        pool.limit(1, None);
        assert_eq!(next.await, Ok(7));
    }

    #[tokio::test]
    async fn past_the_limit_on_bytes_only_updates_run_until_it_is_lifted() {
        let (pool, began) = (CatchUps::new(1).unwrap(), Instant::now());
        pool.limit(1, Some(1.0));
        pool.charge(3600);
        let download = pool.run(began, Stage::Opening, || "download");
        for _ in 0..3 {
            assert_eq!(pool.run(began, Stage::Update, || "update").await, Ok("update"));
        }
        assert_eq!(pool.waiting(), 1);
        pool.limit(1, None);
        assert_eq!(download.await, Ok("download"));
    }
}
