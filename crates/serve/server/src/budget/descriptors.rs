//! Shares the process's limit on open files between clients and all else. The log cannot go on without a file, so clients give way.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::registry::{End, Registry};
use crate::stats::metrics::Metrics;

/// Open files are counted at most this often, and for at most one part in [`COUNTING_SHARE`] of the time.
const COUNT_PERIOD: Duration = Duration::from_millis(100);
const COUNTING_SHARE: u32 = 50;
/// While clients leave this many, nothing is counted. The store holds 768 runs at most, and a copy opens each again.
const AMPLE: usize = 8192;
/// Kept free beside the other files, for a flush's new runs and the log's next segment.
const SPARE: usize = 64;
const LEAST_SOCKETS: usize = 128;

pub struct Descriptors {
    limit: usize,
    most_streams: usize,
    /// Open files that are no client's socket, as last counted.
    others: AtomicUsize,
}

impl Descriptors {
    pub fn new(most_streams: Option<usize>) -> Self {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(1 << 20);
        Self { limit: limit as usize, most_streams: most_streams.unwrap_or(usize::MAX), others: 0.into() }
    }

    /// Streams and other lasting sockets leave the other files room to double, as the store's do when a peer copies it.
    fn planned_sockets(&self) -> usize {
        self.sockets_beside(2 * self.others.load(Relaxed) + SPARE)
    }

    /// Short requests may use half of that room, so that probes still pass while it fills.
    pub fn max_sockets(&self) -> usize {
        self.sockets_beside((3 * self.others.load(Relaxed) + SPARE) / 2)
    }

    fn sockets_beside(&self, files: usize) -> usize {
        let least = (self.limit / 20).max(256);
        self.limit.saturating_sub(files.max(least)).max(LEAST_SOCKETS.min(self.limit / 2))
    }

    /// The sockets that streams leave for probes and other short requests.
    fn margin(&self) -> usize {
        (self.limit / 40).max(64).min(self.planned_sockets() / 2)
    }

    pub fn max_streams(&self) -> usize {
        self.most_streams.min(self.planned_sockets().saturating_sub(self.margin()))
    }

    /// Streams, and requests that wait for a write checkpoint.
    pub fn max_lasting(&self) -> usize {
        self.planned_sockets().saturating_sub(self.margin() / 2)
    }

    /// Keeps count of the other files, and ends streams once those have used half of their room.
    pub async fn watch(&self, metrics: &Metrics, registry: &Registry) {
        loop {
            let (began, sockets) = (Instant::now(), metrics.sockets.get());
            let open = if sockets + AMPLE > self.limit { count_open().await } else { None };
            // Sockets come and go during the count, and none of those may pass for another file.
            let sockets = sockets.max(metrics.sockets.get());
            let others = open.map_or(0, |open| open.saturating_sub(sockets));
            self.others.store(others, Relaxed);
            if metrics.streams.get() + self.margin() / 2 > self.max_sockets() {
                registry.dismiss_beyond(self.max_streams(), End::OutOfFiles);
            }
            sleep(COUNT_PERIOD.max(began.elapsed() * COUNTING_SHARE).min(10 * COUNT_PERIOD)).await;
        }
    }
}

async fn count_open() -> Option<usize> {
    // Since Linux 6.2 the folder's size is the count. Listing it takes a microsecond for each file.
    if let Some(count @ 1..) = std::fs::metadata("/proc/self/fd").ok().map(|folder| folder.len()) {
        return Some(count as usize);
    }
    tokio::task::spawn_blocking(|| std::fs::read_dir("/proc/self/fd").map(Iterator::count)).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_leave_descriptors_for_files_and_probes() {
        let divide = |limit, others: usize| {
            let descriptors = Descriptors { limit, most_streams: usize::MAX, others: others.into() };
            (descriptors.max_sockets(), descriptors.max_streams())
        };
        assert_eq!(divide(20_000, 400), (19_000, 18_500));
        assert_eq!(divide(1024, 90), (768, 704));
        assert_eq!(divide(1024, 300), (542, 296));
        assert_eq!(divide(1024, 900), (128, 64));
        assert_eq!(divide(256, 0), (128, 64));
    }
}
