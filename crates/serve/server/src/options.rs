//! How a server is set up. Types that hold secrets have no `Debug`.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Default)]
pub struct Options {
    pub auth: AuthOptions,
    /// With this, the port speaks only TLS.
    pub tls: Option<TlsOptions>,
    /// Nodes with the same secret and the same TLS key resume each other's TLS sessions. Empty for a node that is alone.
    pub cluster_secret: String,
    /// Without this, none are served.
    pub snapshots: Option<SnapshotOptions>,
    /// Whether no SDK is sent a [`SoftClearGuard`](bucketsync_stream::SoftClearGuard).
    pub allows_soft_clears: bool,
    pub limits: Limits,
    pub timeouts: Timeouts,
}

#[derive(Clone, Default)]
pub struct AuthOptions {
    /// A token's `aud` must contain one of these.
    pub audience: Vec<String>,
    /// A token's `iss` must be one of these, if there are any.
    pub issuers: Vec<String>,
    /// Each is the JSON of one JWK.
    pub keys: Vec<String>,
    pub jwks_uris: Vec<String>,
    /// Addresses or CIDR ranges that a JWKS URL may not resolve to. `local` stands for all that are not public.
    pub jwks_reject_ip_ranges: Vec<String>,
    /// Supabase's shared secret, as plain text.
    pub supabase_jwt_secret: Option<String>,
    /// Where Supabase publishes the project's keys: see [`supabase_jwks_uri`](crate::supabase_jwks_uri).
    pub supabase_jwks_uri: Option<String>,
}

/// Both are PEM.
#[derive(Clone)]
pub struct TlsOptions {
    pub certificate_chain: String,
    pub private_key: String,
}

#[derive(Clone, Debug)]
pub struct SnapshotOptions {
    /// Where they are built. The server deletes whatever it finds there.
    pub directory: PathBuf,
    /// How many are built at once. Each takes a thread, and about 60 MB of memory.
    pub builders: usize,
    /// For all that are being built, sent or kept.
    pub max_disk_bytes: u64,
}

impl SnapshotOptions {
    pub fn new(directory: PathBuf) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // Enough for one of four million rows of 300 bytes.
        Self { directory, builders: (cores / 2).clamp(1, 4), max_disk_bytes: 8 << 30 }
    }
}

#[derive(Clone, Debug)]
pub struct Limits {
    /// Open streams. The process's limit on open files caps this, and decides it if it is absent.
    pub max_streams: Option<usize>,
    /// A request's body, or one WebSocket message.
    pub max_request_bytes: usize,
    /// The memory for all requests and sessions, with the heads and lookups that they share.
    pub max_session_bytes: usize,
    /// While the whole process holds more than this, it takes no new stream. It covers what no part accounts for.
    pub max_resident_bytes: usize,
    /// The memory for all lines and snapshots that are being made or are waiting for a socket.
    pub max_unsent_bytes: usize,
    /// Threads that read and encode history for tablets that are behind: one for each core.
    pub catch_up_threads: usize,
    /// Ended connections that are remembered, over all users.
    pub remembered_connections: usize,
    /// The memory for those.
    pub max_remembered_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            max_streams: None,
            max_request_bytes: bucketsync_stream::Limits::default().request_bytes(),
            max_session_bytes: 1 << 30,
            max_resident_bytes: usize::MAX,
            max_unsent_bytes: 512 << 20,
            catch_up_threads: cores,
            remembered_connections: 32_768,
            max_remembered_bytes: 64 << 20,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Timeouts {
    /// For each of: a TLS handshake, a request's head, its body, and RSocket's opening frames.
    pub request: Duration,
    /// For a read barrier or a write checkpoint.
    pub backend: Duration,
    /// For a snapshot's turn to be built. The package gives up after 60 s.
    pub snapshot_queue: Duration,
    /// Between `token_expires_in` lines, give or take a tenth.
    pub keepalive: Duration,
    /// A reader that takes nothing for this long no longer holds compaction back.
    pub stalled: Duration,
    /// A reader that takes nothing for this long is dropped.
    pub abandoned: Duration,
    /// The same, while others need the memory that its lines hold.
    pub abandoned_under_pressure: Duration,
    /// Between two looks at whether the tablets' threads [hang](crate::Server::hung). They show life four times a second.
    pub heartbeat: Duration,
    /// A JWKS that is older is fetched again when it is next used.
    pub jwks_refresh: Duration,
    /// The least time between two fetches of one JWKS.
    pub jwks_retry: Duration,
    /// A JWKS that could not be fetched for this long is no longer trusted.
    pub jwks_expiry: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            request: Duration::from_secs(30),
            backend: Duration::from_secs(20),
            snapshot_queue: Duration::from_secs(45),
            keepalive: Duration::from_secs(20),
            stalled: Duration::from_secs(30),
            abandoned: Duration::from_secs(600),
            abandoned_under_pressure: Duration::from_secs(10),
            heartbeat: Duration::from_secs(1),
            jwks_refresh: Duration::from_secs(300),
            jwks_retry: Duration::from_secs(3),
            jwks_expiry: Duration::from_secs(3600),
        }
    }
}

/// An option that cannot be used. The text names it and says what is wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidOptions(pub String);
