//! Runs openraft on our log and our peer connections.

mod network;
mod storage;
#[cfg(test)]
mod suite;

use bucketsync_transport::failure_detector::QUORUM_TIMEOUT;
pub use network::Dialer;
use openraft::SnapshotPolicy;
pub use storage::{Commits, Floor, LogStore};

use crate::types::Types;

pub type Raft = openraft::Raft<Types, Commits>;

pub fn config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 50,
        // `election` decides when to stand. These times only limit a handover, and the maximum is the leader's lease,
        // after which it takes no writes until a majority answers. No read relies on the lease.
        election_timeout_min: 275,
        election_timeout_max: QUORUM_TIMEOUT.as_millis() as u64,
        enable_pre_vote: Some(true),
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Admission makes it safe for a voter to come back with less than it acknowledged.
        allow_log_reversion: Some(true),
        backoff: Some("20ms 40ms ...250ms".into()),
        max_payload_entries: 4096,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 0,
        ..Default::default()
    }
}
