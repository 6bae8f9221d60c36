//! How a node is set up.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::{Archiving, MemoryWitness, REVISION, Witness};

/// The settings of one node.
#[derive(Clone)]
pub struct Options {
    /// A directory for the log, which nothing else uses. It is created if need be.
    pub dir: PathBuf,
    /// `None` makes a cluster of one, with no peer port.
    pub peering: Option<Peering>,
    /// Discards the local log and fills the machine from a peer, whatever it holds. Set it when the
    /// machine had to be wiped because it would not open.
    pub refill: bool,
    /// Every node of a cluster must be given the same record.
    pub witness: Arc<dyn Witness>,
    pub archiving: Option<Archiving>,
}

impl Options {
    /// A cluster of one that keeps its log in `dir`.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            peering: None,
            refill: false,
            witness: Arc::new(MemoryWitness::default()),
            archiving: None,
        }
    }
}

/// How a node reaches its peers.
#[derive(Clone)]
pub struct Peering {
    /// Where to accept peers. The address may be unspecified (`0.0.0.0`).
    pub listen: SocketAddr,
    /// This node's own name among its peers, as `host:port`. Without it, the node finds out.
    pub advertise: Option<String>,
    /// The first voters, as `host:port`. A node that is not among them starts as a read replica.
    pub peers: Vec<String>,
    /// Authenticates nodes to each other.
    pub secret: String,
    /// Also accepted, while the secret is being changed.
    pub previous_secret: Option<String>,
    /// Encrypts peer traffic. Every node must agree. It needs no certificates: the secret
    /// authenticates each TLS session.
    pub tls: bool,
    pub zone: Option<crate::Zone>,
}

impl Peering {
    /// With TLS, one secret and no advertised name.
    pub fn new(listen: SocketAddr, peers: Vec<String>, secret: impl Into<String>) -> Self {
        Self {
            listen,
            advertise: None,
            peers,
            secret: secret.into(),
            previous_secret: None,
            tls: true,
            zone: None,
        }
    }
}

/// Sizes that suit every real node. Tests shrink them, to reach rare paths with little data.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The largest size at which a log file is closed.
    pub segment_bytes: u64,
    /// The most of its applied entries that the log keeps, so that a peer that was away needs no copy. It keeps
    /// less for a small machine. Up to 16 times as much is kept for a peer that is known to be catching up.
    pub retain_bytes: u64,
    /// However small the log is, applied entries go after one to two times this, so that deleted rows do.
    pub retain_time: Duration,
    /// The most that a restart may have to replay, before the machine is flushed. It is less for a small machine.
    pub replay_bytes: u64,
    /// The newest entries stay in memory up to this size.
    pub cache_bytes: u64,
    /// The size of one message of entries, or of one piece of a copy.
    pub batch_bytes: usize,
    /// Pieces of a copy that are on their way at once.
    pub copy_depth: usize,
    /// A read replica uses a copy of this size or more while it is still arriving. A smaller one is checked whole first.
    pub fill_from_bytes: u64,
    /// The least that it then fetches for a read.
    pub chunk_bytes: u64,
    /// How long an empty node waits for a silent voter's name to lead to it, before it becomes a read replica.
    pub name_wait: Duration,
    /// The [`REVISION`] that the node says that it runs. Tests mix two, as an upgrade does.
    pub revision: u32,
    /// The lowest revision that it shares a cluster with.
    pub oldest_peer: u32,
}

impl Tuning {
    pub(crate) fn log_sizes(&self) -> bucketsync_log::Sizes {
        let Self { segment_bytes, cache_bytes, batch_bytes, .. } = *self;
        bucketsync_log::Sizes { segment_bytes, cache_bytes, batch_bytes }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            segment_bytes: 32 << 20,
            retain_bytes: 512 << 20,
            retain_time: Duration::from_secs(6 * 3600),
            replay_bytes: 128 << 20,
            cache_bytes: 32 << 20,
            batch_bytes: 2 << 20,
            copy_depth: 8,
            fill_from_bytes: 4 << 20,
            chunk_bytes: 16 << 10,
            // Kubernetes caches DNS records for 30 s.
            name_wait: Duration::from_secs(40),
            revision: REVISION,
            oldest_peer: crate::peer::revision::OLDEST_PEER,
        }
    }
}
