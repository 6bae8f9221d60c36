//! How a node is set up.

use std::net::SocketAddr;
use std::path::PathBuf;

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
}

impl Options {
    /// A cluster of one that keeps its log in `dir`.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), peering: None, refill: false }
    }
}

/// How a node reaches its peers.
#[derive(Clone)]
pub struct Peering {
    /// Where to accept peers. The address may be unspecified (`0.0.0.0`).
    pub listen: SocketAddr,
    /// The first voters, as `host:port`. A node that is not among them starts as a read replica.
    pub peers: Vec<String>,
    /// Authenticates nodes to each other.
    pub secret: String,
    /// Encrypts peer traffic. Every node must agree. It needs no certificates: the secret
    /// authenticates each TLS session.
    pub tls: bool,
}
