//! Authenticated requests and replies between nodes.
//!
//! A node keeps one connection to a peer for each [`TrafficClass`] in use, and calls share it. Both ends send
//! keepalives and hang up on silence, so a call to a dead or cut-off peer fails soon, while a call that
//! is merely slow may take as long as it needs. How much silence that takes depends on how late the peer has been.

mod client;
pub mod codec;
pub mod failure_detector;
mod handshake;
mod link;
mod network;
mod server;
#[cfg(test)]
mod tests;
mod tls;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::failure_detector::FailureDetector;

pub use client::Peers;
pub use codec::MAX_MESSAGE_BYTES;
pub use handshake::Credentials;
pub use network::{Network, Socket, Tcp};
pub use server::{Service, serve};

/// A request or a reply.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {}

/// Runs a task of that traffic class until it ends or the node stops.
pub type Spawner = Arc<dyn Fn(TrafficClass, BoxFuture<'static, ()>) + Send + Sync>;

/// What both the calling and the answering side work with.
#[derive(Clone)]
pub struct Endpoint {
    pub network: Arc<dyn Network>,
    pub credentials: Arc<Credentials>,
    pub detector: Arc<FailureDetector>,
    pub spawn: Spawner,
}

/// Why a call has no reply. The peer may or may not have acted on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("{0}")]
    Failed(String),
    #[error("this node has stopped")]
    Stopped,
}

/// Keeps kinds of traffic from queueing behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Heartbeats, votes, read points and reports: all small.
    Control,
    /// Entries.
    Log,
    /// The handlers' requests, and the operator's.
    Ask,
    Copy,
    /// The pieces of a copy that readers wait for.
    Read,
}

impl TrafficClass {
    /// Whether it moves files, and so gives way to other work.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Copy | Self::Read)
    }

    /// An idle connection sends an empty frame this often.
    fn keepalive(self) -> Duration {
        self.patience() * 3 / 10
    }

    /// The silence after which a connection to a punctual peer is given up. It is longer where starting again costs more.
    fn patience(self) -> Duration {
        Duration::from_secs(match self {
            Self::Control | Self::Log => 1,
            Self::Ask => 3,
            Self::Copy | Self::Read => 10,
        })
    }
}
