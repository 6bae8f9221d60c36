//! Finds out whether the disk hangs, also on a node that has nothing to write or does not wait for its writes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bucketsync_disk::{FileHandle, outlast};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::storage::sync_state::SLOW_DISK;

const SECOND: Duration = Duration::from_secs(1);
/// Longer than it takes a leader to hand over, which spares the cluster an election.
const ABSENT_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct DiskWatch {
    /// For how many seconds the present probe has run. They are counted, so that a pause of the process is just one.
    waited: AtomicU32,
}

impl DiskWatch {
    /// Syncs `file` and reads `readable` once a second, for as long as `runtime` runs.
    pub fn start(runtime: &Handle, file: File, readable: PathBuf) -> Arc<Self> {
        let watch = Arc::<Self>::default();
        runtime.spawn(watch.clone().run(Arc::new((file, readable))));
        watch
    }

    async fn run(self: Arc<Self>, files: Arc<(File, PathBuf)>) {
        loop {
            sleep(SECOND).await;
            let files = files.clone();
            // A failure is left to the reads and writes that matter.
            let mut probe = tokio::task::spawn_blocking(move || (touch(&files.0), read(&files.1)));
            while timeout(SECOND, &mut probe).await.is_err() {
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

/// Like the store's reads, it waits for as long as the whole disk fails.
fn read(path: &Path) -> io::Result<()> {
    outlast(path, || {
        let file = File::open(path)?;
        file.uncache();
        file.read_exact_at(&mut [0], 0)
    })
}
