//! Snapshots of what a server is doing, for operators. Counts run from its start.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::OpId;
use serde::Serialize;

use crate::Resource;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    pub open_sockets: usize,
    /// With those that are being opened.
    pub open_streams: usize,
    pub max_streams: usize,
    pub streams_started: u64,
    /// Refused requests, by a short reason such as `overloaded` or `token_expired`.
    pub refused: BTreeMap<&'static str, u64>,
    /// Ended streams, by a short reason such as `client_left` or `drained`.
    pub ended: BTreeMap<&'static str, u64>,
    /// After compression, with framing.
    pub bytes_sent: u64,
    /// Waiting for room in a socket now.
    pub bytes_unsent: usize,
    /// What requests and sessions take now, and the most that they may.
    pub session_bytes: usize,
    pub max_session_bytes: usize,
    pub checkpoints_completed: u64,
    pub write_checkpoints: u64,
    #[serde(default)]
    pub snapshots: u64,
    /// Tablets that are waiting for a handshake, a session or a catch-up thread now.
    pub tablets_waiting: usize,
    /// How long a new tablet would wait for its session now.
    pub wait_seconds: f64,
    /// Present while the node is past its capacity.
    pub short_of: Option<Resource>,
    /// Present while downloads are held back, because they filled the link.
    pub download_limit_bytes_per_second: Option<f64>,
    /// The longest that a live update now waits for its turn.
    pub live_wait_seconds: f64,
    /// The least time between two live updates of one tablet now. It grows under load.
    pub live_gap_seconds: f64,
    /// From a stream's request until its first `checkpoint_complete` is written to the socket.
    pub first_checkpoint: Histogram,
    /// The part of that which is spent waiting for the read barrier.
    pub read_barrier: Histogram,
    /// From when a change was published on this node until the live update that holds it is written to the socket.
    pub update_delay: Histogram,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Histogram {
    /// Rising bounds in seconds, each with the number of samples at or below it. The bounds never change.
    pub buckets: Vec<(f64, u64)>,
    /// With the samples above the last bound.
    pub count: u64,
    pub sum_seconds: f64,
}

/// One stream of one user, open or ended.
#[derive(Clone, Debug, Serialize)]
pub struct Connection {
    pub user_id: String,
    pub client_id: String,
    pub user_agent: String,
    /// The start of what the app said of itself.
    pub app_metadata: BTreeMap<String, String>,
    /// Whether its last checkpoint was a revoked device's, with no buckets.
    pub is_revoked: bool,
    pub address: String,
    /// `http` or `websocket`.
    pub transport: &'static str,
    pub started_unix_ms: u64,
    pub duration_ms: u64,
    pub bytes_sent: u64,
    /// The last one whose `checkpoint_complete` was written to the socket.
    pub last_checkpoint: Option<OpId>,
    /// When that was.
    pub completed_unix_ms: u64,
    /// The version of the sync config that it was completed under.
    pub config_version: u64,
    /// What rules could see of its request, as JSON. Absent if it had no session, or has ended and was large.
    #[serde(skip)]
    pub asker: Option<Arc<str>>,
    /// A key of [`Stats::ended`] or [`Stats::refused`]. Absent while the stream is open.
    pub ended: Option<&'static str>,
    /// More about why it ended, if there is more to say.
    pub detail: Option<String>,
}
