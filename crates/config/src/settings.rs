//! A config after checking, with defaults filled in and files read.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_model::Layout;
pub use bucketsync_postgres::{ConnectOptions, Secret, SslMode};

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    /// There is at least one.
    pub connections: Vec<Connection>,
    /// Where to listen, on all interfaces, unless the command line says otherwise.
    pub port: u16,
    /// Where `/metrics` is also served, with no token.
    pub metrics_port: Option<u16>,
    /// The config that this node offers at its start. Absent if the sync config is only ever set by
    /// `bucketsync deploy`.
    pub sync_config: Option<SyncConfig>,
    pub client_auth: ClientAuth,
    pub admin_tokens: AdminTokens,
    pub limits: Limits,
    pub logging: Logging,
    /// TLS on the client port.
    pub tls: Option<TlsIdentity>,
    /// TLS between nodes, which the cluster secret authenticates.
    pub peer_tls: bool,
    /// For how long a node that has lost the majority serves its last checkpoint.
    pub serve_stale: Duration,
    /// Whether a JavaScript SDK is kept from syncing after a soft clear, which damages its database.
    pub guards_soft_clears: bool,
    pub archive: Option<Archive>,
    pub tuning: Tuning,
}

impl Config {
    pub fn first_source(&self) -> &Source {
        &self.connections[0].source
    }

    pub fn layout(&self) -> Layout {
        Layout::new(self.connections.iter().map(|it| (&it.id, &it.tags)))
    }
}

/// One entry of `replication.connections`.
#[derive(Clone, Debug, PartialEq)]
pub struct Connection {
    pub id: String,
    /// What a sync config calls it. Connections that share a tag are shards.
    pub tags: BTreeSet<String>,
    pub source: Source,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Archive {
    /// It holds no secret.
    pub url: String,
    /// The most WAL that Postgres keeps for changes that the archive lacks.
    pub max_wal_bytes: u64,
    /// Nodes that restore this much serve before all of it has arrived.
    pub on_demand_from_bytes: u64,
}

/// By its `type`.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Postgres(Box<Postgres>),
    MongoDb(bucketsync_mongodb::ConnectOptions),
    MySql(Box<bucketsync_mysql::ConnectOptions>),
}

impl Source {
    pub fn postgres(&self) -> Option<&Postgres> {
        match self {
            Self::Postgres(postgres) => Some(postgres),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Postgres {
    pub connection: ConnectOptions,
    pub publication: String,
    pub slot_name_prefix: String,
}

/// The tokens of the admin routes. Those routes are closed while all the lists are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AdminTokens {
    pub full: Vec<Secret>,
    /// Tokens that can change nothing, but can run `explain` and list devices.
    pub support: Vec<Secret>,
    /// Tokens that can change nothing, and see no row.
    pub read_only: Vec<Secret>,
}

/// A certificate chain and its key, both as PEM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TlsIdentity {
    pub certificate: String,
    pub private_key: Secret,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncConfig {
    /// What messages call the sync config, such as its file's path.
    pub origin: String,
    pub text: String,
    /// Whether a node refuses to start if this does not compile. Otherwise it serves the active config.
    pub exit_on_error: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientAuth {
    pub audience: Vec<String>,
    /// If there are none, a token's `iss` is not checked.
    pub issuers: Vec<String>,
    /// The keys in `jwks.keys`, each as the JSON of one JWK.
    pub keys: Vec<Secret>,
    pub jwks_uris: Vec<String>,
    /// Addresses or CIDR ranges that a JWKS URL may not resolve to, or the word `local`.
    pub jwks_reject_ip_ranges: Vec<String>,
    pub supabase: bool,
    pub supabase_jwt_secret: Option<Secret>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most sync streams on this node. Absent means as many as the process may open.
    pub max_connections: Option<usize>,
    pub max_buckets: usize,
    pub max_parameter_results: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Logging {
    /// `error`, `warn`, `info`, `debug` or `trace`.
    pub level: &'static str,
    pub format: LogFormat,
    /// Whether to log each stream that ends. Off by default, since a wave writes 250 lines a second on each node, and
    /// they name users. Turn it on to find tablets that have stopped syncing:
    /// see journal/decisions/operating/a-line-for-each-stream.md.
    pub streams: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    Json,
}

/// Settings that PowerSync Service lacks. An absent one leaves the default of the part that it tunes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The memory budget of the whole node.
    pub memory_bytes: Option<u64>,
    pub page_cache_bytes: Option<u64>,
    pub compaction_enabled: bool,
    /// The longest that a tablet may be away and still get only what changed.
    pub keep_history: Option<Duration>,
    /// How often all garbage, and so every deleted row, is purged from the disk.
    pub purge_interval: Option<Duration>,
    /// How often every stored byte is read and checked.
    pub scrub_interval: Duration,
    /// The longest that a drain may take.
    pub drain: Duration,
}
