//! Applies entries to the machine, in order, once they are committed. A voter also waits until they are
//! durable here, since its log must cover its machine for it to lead.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketsync_log::Progress;
use tokio::sync::{Mutex, Notify, OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock, watch};
use tokio::time::sleep;

use crate::Machine;
use crate::host::Workers;
use crate::log::{Contents, Log};
use crate::machine::end_of;
use crate::packed::Data;
use crate::peer::revision::Revisions;
use crate::tasks::until;
use crate::types::{LogEntry, Payload};

/// Nothing is applied or trimmed while this exists.
pub type Paused = OwnedRwLockWriteGuard<()>;

pub struct Applier {
    machine: Arc<dyn Machine>,
    log: Arc<Log>,
    workers: Arc<dyn Workers>,
    revisions: Arc<Revisions>,
    /// Entries before this have been given to the machine, or skipped.
    end: watch::Sender<u64>,
    /// The machine's own figures, kept here because asking it may block.
    machine_end: AtomicU64,
    already_held: AtomicU64,
    /// Shared by all that works on the machine and the log, and exclusive to the supervisor.
    gate: Arc<RwLock<()>>,
    /// Taken for each batch.
    turn: Arc<Mutex<()>>,
    failed: Notify,
}

/// Notifies when it is dropped, as by an error or a panic, unless it was cancelled.
struct Alarm<'a>(Option<&'a Notify>);

impl Alarm<'_> {
    fn cancel(mut self) {
        self.0 = None;
    }
}

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        self.0.inspect(|failed| failed.notify_one());
    }
}

impl Applier {
    /// Blocks, as it asks the machine where it is.
    pub fn new(
        machine: Arc<dyn Machine>,
        log: Arc<Log>,
        workers: Arc<dyn Workers>,
        revisions: Arc<Revisions>,
    ) -> Self {
        let (end, (machine_end, already_held, gate, failed)) =
            (watch::Sender::new(log.range().start), Default::default());
        let workers = workers.dedicated("apply").unwrap_or(workers);
        let applier = Self {
            turn: Arc::default(),
            machine,
            log,
            workers,
            revisions,
            end,
            machine_end,
            already_held,
            gate,
            failed,
        };
        applier.locate_machine();
        applier
    }

    /// Blocks, as it asks the machine where it is.
    pub fn locate_machine(&self) {
        self.machine_end.store(end_of(self.machine.applied()), Ordering::SeqCst);
        self.already_held.store(end_of(self.machine.durable()), Ordering::SeqCst);
    }

    pub fn machine(&self) -> Arc<dyn Machine> {
        self.machine.clone()
    }

    /// The end of what any part of the machine holds. It can be beyond the log after a copy or damage.
    pub fn machine_end(&self) -> u64 {
        self.machine_end.load(Ordering::SeqCst)
    }

    pub fn end(&self) -> u64 {
        *self.end.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<u64> {
        self.end.subscribe()
    }

    pub async fn reach(&self, end: u64) {
        until(&mut self.watch(), |&applied| (applied >= end).then_some(())).await;
    }

    /// Waits for applying and trimming to stop, and holds them off.
    pub async fn pause(&self) -> Paused {
        self.gate.clone().write_owned().await
    }

    /// Applies nothing during the `work`, or for its first `limit` if it takes longer.
    pub async fn between_entries<T>(&self, limit: Duration, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let at_rest = async {
            let _turn = self.turn.lock().await;
            work.as_mut().await
        };
        match tokio::time::timeout(limit, at_rest).await {
            Ok(outcome) => outcome,
            Err(_) => work.await,
        }
    }

    /// Holds off a pause.
    pub async fn proceed(&self) -> OwnedRwLockReadGuard<()> {
        self.gate.clone().read_owned().await
    }

    pub fn restart_at(&self, _: &Paused, end: u64) {
        self.end.send_replace(end);
    }

    /// Flushes the machine, and returns its durable and its applied index.
    pub async fn flush(&self) -> io::Result<(u64, u64)> {
        let machine = self.machine();
        self.workers.run(move || machine.flush().map(|()| (machine.durable(), machine.applied()))).await
    }

    pub async fn clear(self: &Arc<Self>, paused: Paused) -> io::Result<()> {
        let applier = self.clone();
        let clear = move || {
            let (_paused, cleared) = (paused, applier.machine.clear());
            applier.locate_machine();
            cleared
        };
        self.workers.run(clear).await
    }

    pub async fn forget_voter_part(&self, _: &Paused) -> io::Result<()> {
        let machine = self.machine();
        self.workers.run(move || machine.forget_voter_part()).await
    }

    pub async fn run(self: Arc<Self>) -> io::Result<Infallible> {
        let mut progress = self.log.watch();
        let ready = || {
            let Progress { committed, durable, .. } = self.log.progress();
            committed.min(if self.log.contents() == Contents::SharedOnly {
                self.log.range().end
            } else {
                durable
            })
        };
        loop {
            while ready() <= self.end() {
                let _ = progress.changed().await;
            }
            let gate = (self.proceed().await, self.turn.clone().lock_owned().await);
            progress.mark_unchanged();
            let (contents, end) = (self.log.contents(), ready());
            let start = self.end().max(self.already_held.load(Ordering::SeqCst).min(end));
            let entries =
                if contents == Contents::Void { None } else { self.log.read(start..end).await.ok() };
            let Some(entries) = entries else {
                // The supervisor is about to repair the machine or the log.
                drop(gate);
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            self.end.send_if_modified(|applied| std::mem::replace(applied, start) != start);
            let applier = self.clone();
            let is_last_batch = start + entries.len() as u64 == end;
            let applied = self.workers.run(move || {
                let (_gate, alarm) = (gate, Alarm(Some(&applier.failed)));
                applier.apply(entries, contents == Contents::Whole).map(|()| alarm.cancel())
            });
            // With nothing more to apply, being woken at the end of the batch would only cost a thread switch.
            if is_last_batch {
                tokio::select! {
                    biased;
                    _ = progress.changed() => {}
                    () = self.failed.notified() => {}
                }
            }
            applied.await?;
        }
    }

    fn apply(&self, entries: Vec<LogEntry>, with_voter_part: bool) -> io::Result<()> {
        for LogEntry { log_id, payload } in entries {
            assert_eq!(log_id.index, self.end(), "entries are applied in order, with no gap");
            match payload {
                Payload::Normal(Data::Gate(revision)) => self.revisions.note_gate(revision),
                Payload::Normal(data) => {
                    self.machine_end.fetch_max(log_id.index + 1, Ordering::SeqCst);
                    self.machine.apply(log_id.index, &data.unpack(with_voter_part)?)?;
                }
                Payload::Blank | Payload::Membership(_) => {}
            }
            self.end.send_replace(log_id.index + 1);
        }
        Ok(())
    }
}
