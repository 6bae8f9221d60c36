//! A log in memory, which a test can stall or cut off at an entry of its choosing.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bucketsync_ingest::{Deposed, Log, RowIndex};
use bucketsync_model::BatchBuilder;
use bucketsync_row_index::Changes;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::model::Model;

type Condition = Box<dyn Fn(&Model) -> bool + Send>;

/// Everything that a cluster's disks would hold.
pub struct Disks {
    pub model: Mutex<Model>,
    pub index: Arc<RowIndex>,
    pub entries: Mutex<Vec<(Bytes, Bytes)>>,
    /// The leader loses its place just after committing the entry that makes this true.
    pub depose_when: Mutex<Option<Condition>>,
    /// Nothing is committed while this is true.
    pub stall_when: Mutex<Option<Condition>>,
    /// The most bytes that a leader has had appended and not committed.
    pub most_in_flight: AtomicUsize,
    _directory: tempfile::TempDir,
}

impl Disks {
    pub fn holding(entries: &[(Bytes, Bytes)]) -> Arc<Self> {
        let directory = tempfile::tempdir().unwrap();
        let (model, depose_when, stall_when, most_in_flight) = Default::default();
        // A copy's notes reach the disk after a hundred rows.
        let options = bucketsync_row_index::Options { scratch_bytes: 16 << 10, ..Default::default() };
        let index = RowIndex::open_in(bucketsync_disk::Dir::existing(&directory), options).unwrap();
        let disks = Self {
            model,
            index,
            entries: Mutex::default(),
            depose_when,
            stall_when,
            most_in_flight,
            _directory: directory,
        };
        entries.iter().cloned().for_each(|entry| disks.commit(entry));
        Arc::new(disks)
    }

    /// Changes values of the row index with no op, as a bug might. No leader may be running.
    pub fn plant(&self, changes: Changes) {
        let (batch, _) = BatchBuilder::new(self.model.lock().last_id).finish(false, 0).unwrap();
        self.commit((batch, changes.finish().into()));
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_when.lock().as_ref().is_some_and(|condition| condition(&self.model.lock()))
    }

    fn commit(&self, (shared, voters_only): (Bytes, Bytes)) {
        let mut entries = self.entries.lock();
        self.model.lock().apply(&shared);
        self.index.apply(entries.len() as u64 + 1, &voters_only).unwrap();
        entries.push((shared, voters_only));
    }
}

pub struct MemoryLog {
    term: u64,
    incarnation: u64,
    in_flight: Arc<AtomicUsize>,
    queue: mpsc::Sender<((Bytes, Bytes), oneshot::Sender<()>)>,
}

impl MemoryLog {
    /// The thread ends once the log is dropped or cut off, and has any panic of the model's.
    pub fn start(disks: Arc<Disks>, term: u64, incarnation: u64) -> (Arc<Self>, std::thread::JoinHandle<()>) {
        let (queue, entries) = mpsc::channel();
        let in_flight = Arc::<AtomicUsize>::default();
        let log = Arc::new(Self { term, incarnation, in_flight: in_flight.clone(), queue });
        let thread = std::thread::spawn(move || {
            for (entry, committed) in entries {
                while disks.is_stalled() && !committed.is_closed() {
                    std::thread::sleep(Duration::from_millis(2));
                }
                if committed.is_closed() {
                    return;
                }
                let bytes = entry.0.len() + entry.1.len();
                disks.commit(entry);
                disks.most_in_flight.fetch_max(in_flight.fetch_sub(bytes, Relaxed), Relaxed);
                if disks.depose_when.lock().take_if(|condition| condition(&disks.model.lock())).is_some() {
                    return;
                }
                _ = committed.send(());
            }
        });
        (log, thread)
    }
}

impl Log for MemoryLog {
    fn append(&self, shared: Bytes, voters_only: Bytes) -> BoxFuture<'static, Result<(), Deposed>> {
        assert!(shared.len() + voters_only.len() <= 64 << 20, "an entry is too large for the cluster");
        self.in_flight.fetch_add(shared.len() + voters_only.len(), Relaxed);
        let (committed, outcome) = oneshot::channel();
        _ = self.queue.send(((shared, voters_only), committed));
        outcome.map_err(|_| Deposed).boxed()
    }

    fn term(&self) -> u64 {
        self.term
    }

    fn incarnation(&self) -> u64 {
        self.incarnation
    }
}
