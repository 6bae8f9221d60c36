//! Everything that a node takes from the machine it runs on, so that a simulation can stand in for it.
//! Timers run on the clock of the tokio runtime.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use bucketsync_disk::{Dir, final_name};
pub(crate) use bucketsync_log::Threads;
pub use bucketsync_log::Workers;
pub(crate) use bucketsync_transport::Tcp;
pub use bucketsync_transport::{Network, Socket};

pub(crate) const LOCK_FILE: &str = "lock";
pub(crate) const IDENTITY_FILE: &str = "identity";
pub(crate) const AGE_FILE: &str = "age";
pub(crate) const KNOWN_REPLICAS_FILE: &str = "replicas";
pub(crate) const ARCHIVE_FILE: &str = "archive";

/// A node's surroundings.
#[derive(Clone)]
pub struct Host {
    /// Holds the log.
    pub dir: Dir,
    /// `None` in a cluster of one.
    pub network: Option<Arc<dyn Network>>,
    pub workers: Arc<dyn Workers>,
    /// The source of every random choice, except those that protect the secret. It must differ at
    /// each start.
    pub seed: u64,
    pub wall_clock: WallClock,
    /// `None` unless no thread may wait for the network.
    pub direct_reads: Option<Arc<dyn DirectReads>>,
}

/// In a simulation, all nodes share one thread. A read of a block that has not arrived then goes straight to the peer.
pub trait DirectReads: Send + Sync {
    fn offer(&self, own: Exports);
    /// `None` if the peer is down or cut off.
    fn reach(&self, peer: &str) -> Option<Exports>;
    /// The archive, by a way that answers at once.
    fn archive(&self) -> crate::Archive;
    /// Holds back each of the other blocks, so that even a tiny fill lasts.
    fn background_delay(&self) -> std::time::Duration;
}

/// The copies that one node is sending.
#[derive(Clone)]
pub struct Exports(pub(crate) std::sync::Weak<crate::copying::Exporter>);

/// Only orders cold starts that know nothing of each other, and dates the log across a restart, so it may be wrong.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// Whether the file of this name in the log's directory holds no entries. Any other goes with
/// [`Cluster::discard_before`](crate::Cluster::discard_before).
pub fn may_outlast_erasure(name: &str) -> bool {
    [LOCK_FILE, IDENTITY_FILE, AGE_FILE, KNOWN_REPLICAS_FILE, ARCHIVE_FILE].contains(&final_name(name))
        || bucketsync_log::may_outlast_erasure(name)
}

/// Creates the directory if need be. No other node can open it until the returned file is dropped.
pub(crate) fn lock_dir(path: &Path) -> io::Result<(Dir, fs::File)> {
    let dir = Dir::create(path)?;
    let lock = fs::File::create(dir.join(LOCK_FILE))?;
    lock.try_lock().map_err(|error| match error {
        fs::TryLockError::WouldBlock => io::Error::other("another node is using it"),
        fs::TryLockError::Error(error) => error,
    })?;
    Ok((dir, lock))
}
