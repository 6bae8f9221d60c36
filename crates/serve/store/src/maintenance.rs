//! The threads that keep a store flushed and compact.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::error::{Error, Result};
use crate::{Options, Store};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Wakes one thread. A ring that nobody waits for is kept for the next wait.
#[derive(Default)]
pub(crate) struct Bell {
    rung: Mutex<bool>,
    condvar: Condvar,
}

impl Bell {
    pub fn ring(&self) {
        *self.rung.lock() = true;
        self.condvar.notify_one();
    }

    /// Returns whether it rang.
    pub fn wait(&self, timeout: Duration) -> bool {
        let mut rung = self.rung.lock();
        self.condvar.wait_while_for(&mut rung, |rung| !*rung, timeout);
        std::mem::take(&mut *rung)
    }
}

/// Runs until it is dropped. Compaction has one thread, and another makes small merges while that one is busy.
pub struct Maintenance {
    store: Arc<Store>,
    stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Maintenance {
    pub fn spawn(store: Arc<Store>) -> Self {
        let mut maintenance = Self { store, stopping: Arc::default(), threads: Vec::new() };
        maintenance.repeat("flush", |store| {
            let Options { flush_bytes, flush_interval, .. } = store.options;
            let early = flush_interval * 2 / 5;
            if !store.flush_wanted.wait(early) && store.tree.unflushed_bytes() < flush_bytes / 2 {
                store.flush_wanted.wait(flush_interval - early);
            }
            store.flush_if_needed()
        });
        maintenance.repeat("compact", |store| {
            if !store.yielding_compact_step()? {
                store.compaction_wanted.wait(store.options.flush_interval);
            }
            Ok(())
        });
        maintenance.repeat("merge", |store| {
            if !store.merge_step()? {
                store.merge_wanted.wait(store.options.flush_interval);
            }
            Ok(())
        });
        maintenance
    }

    /// Stops without waiting for a step of a merge, which may take many seconds. The process must exit next, as if it had been killed.
    pub fn abandon(mut self) {
        self.threads.clear();
    }

    fn repeat(&mut self, name: &'static str, step: fn(&Store) -> Result<()>) {
        let (store, stopping) = (self.store.clone(), self.stopping.clone());
        let run = move || {
            while !stopping.load(SeqCst) {
                let outcome = step(&store);
                match &outcome {
                    Ok(()) | Err(Error::Stopped(_)) => _ = store.setbacks.lock().remove(name),
                    Err(error) => {
                        tracing::warn!(%error, "could not {name}; trying again");
                        store.setbacks.lock().insert(name, error.to_string());
                    }
                }
                if outcome.is_err() {
                    thread::sleep(RETRY_AFTER);
                }
            }
        };
        self.threads
            .push(thread::Builder::new().name(name.into()).spawn(run).expect("a thread can be started"));
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.stopping.store(true, SeqCst);
        self.store.flush_wanted.ring();
        self.store.compaction_wanted.ring();
        self.store.merge_wanted.ring();
        for thread in self.threads.drain(..) {
            // A panic there has been reported by the panic hook already.
            let _ = thread.join();
        }
    }
}
