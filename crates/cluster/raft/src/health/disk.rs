//! Finds out whether the disk hangs, also on a node that has nothing to write or does not wait for its writes.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::storage::sync_state::SLOW_DISK;

const SECOND: Duration = Duration::from_secs(1);
/// Longer than it takes a leader to hand over, which spares the cluster an election.
const ABSENT_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct DiskWatch {
    /// For how many seconds the present sync has run. They are counted, so that a pause of the process is just one.
    waited: AtomicU32,
}

impl DiskWatch {
    /// Syncs `file` once a second, for as long as `runtime` runs.
    pub fn start(runtime: &Handle, file: File) -> Arc<Self> {
        let watch = Arc::<Self>::default();
        runtime.spawn(watch.clone().run(Arc::new(file)));
        watch
    }

    async fn run(self: Arc<Self>, file: Arc<File>) {
        loop {
            sleep(SECOND).await;
            let file = file.clone();
            // A failure is left to the writes that matter.
            let mut sync = tokio::task::spawn_blocking(move || touch(&file));
            while timeout(SECOND, &mut sync).await.is_err() {
                if SECOND * (self.waited.fetch_add(1, Relaxed) + 1) == ABSENT_AFTER {
                    tracing::warn!(
                        "the disk has hung for {ABSENT_AFTER:?}, so this node answers no peer until it is back"
                    );
                }
            }
            self.waited.store(0, Relaxed);
        }
    }

    pub fn hangs(&self) -> bool {
        SECOND * self.waited.load(Relaxed) >= SLOW_DISK
    }

    /// Whether it has hung for so long that the cluster is better off without this node.
    pub fn is_absent(&self) -> bool {
        SECOND * self.waited.load(Relaxed) >= ABSENT_AFTER
    }
}

/// A new date gives the sync something to write, and needs no room.
fn touch(file: &File) -> io::Result<()> {
    file.set_modified(SystemTime::now()).and(file.sync_all())
}
