//! What a node reports about itself and its peers.

use serde::{Deserialize, Serialize};

/// The part that a node plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Looking for its peers, or waiting for them.
    Starting,
    /// A voter that may not vote until it has caught up.
    CatchingUp,
    Follower,
    /// It keeps a voter's data, and does not vote.
    Learner,
    Leader,
    Replica,
}

/// One node, as it sees itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The `host:port` at which peers reach it, or `local` in a cluster of one.
    pub name: String,
    #[serde(default)]
    pub zone: Option<crate::Zone>,
    pub role: Role,
    pub term: u64,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// The random id under which the cluster was founded, in hex.
    pub history: Option<String>,
    /// It has caught up, and is still receiving what a majority commits.
    #[serde(rename = "in_touch")]
    pub in_sync: bool,
    /// The index of the last entry applied here.
    pub applied: u64,
    /// The size of the log on disk.
    pub log_bytes: u64,
    /// The peer that feeds this read replica.
    pub upstream: Option<String>,
    /// What the node is waiting for, in words for an operator.
    pub waiting_for: Option<String>,
    /// Copies of the machine taken from peers since the process started.
    pub snapshots_received: u64,
    #[serde(default)]
    pub fill: Option<FillStatus>,
}

/// A copy that a read replica is using, and that has not all arrived and been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillStatus {
    pub source: String,
    pub filled_bytes: u64,
    pub total_bytes: u64,
    /// In words for an operator.
    pub stalled_by: Option<String>,
    /// Reads are waiting for a source that has fallen silent.
    #[serde(rename = "starved")]
    pub is_starved: bool,
}

impl std::fmt::Display for FillStatus {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [filled, total] = [self.filled_bytes, self.total_bytes].map(|bytes| bytes as f64 / 1e6);
        write!(out, "{filled:.1} of {total:.1} MB from {}", self.source)?;
        match &self.stalled_by {
            Some(cause) => write!(out, ", stalled by {cause}"),
            None if self.filled_bytes == self.total_bytes => write!(out, ", and is checking them"),
            None => Ok(()),
        }
    }
}

/// One node, as the node that was asked sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub voter: bool,
    /// `None` if the node did not answer.
    pub status: Option<NodeStatus>,
    /// Entries by which it trails the most advanced node.
    pub lag: Option<u64>,
    /// It is running, but its release is too old for this cluster. It then has no `status`.
    pub is_outdated: bool,
}
