//! One node: the library crates joined together, and the tasks that keep it honest.
//!
//! ```text
//! ingest (while leading) -> cluster -> machine: store + row index -> hub -> server -> tablets
//! ```

mod activity;
mod backend;
mod biggest;
mod chores;
mod data_dir;
pub mod devices;
pub mod erasure;
mod freshness;
mod index_cache;
mod leader;
mod machine;
mod memory;
mod open_files;
mod peer;
mod presence;
mod ready_peers;
mod reload;
mod repair;
mod samples;
mod serve;
pub mod settings;
mod signals;
mod stop;
mod totals;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use bucketsync_cluster::Cluster;
use bucketsync_config::Config;
use bucketsync_server::{Server, Unavailable};
use bucketsync_stream::Hub;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::freshness::Freshness;
pub use self::leader::{Ingest, nobody_reaches_source};
pub use self::machine::Machine;
pub use self::peer::{ArchiveOrder, OTHER_VERSION, Question, encode};
pub use self::reload::{Reloaded, reload};
pub use self::repair::scrub_index;
pub use self::samples::Sample;
pub use self::serve::{ServeOptions, serve};
pub use self::totals::TOTALS_LEASE;

/// What a node tells operators and lets them do. It is built on the node, which therefore knows it only by this.
pub trait Admin: Sync {
    fn routes(&self, node: Arc<Node>) -> Router;

    fn answer<'a>(&self, node: &'a Arc<Node>, question: Question) -> BoxFuture<'a, Bytes>;

    /// Its background work. With a `listener`, it serves its routes there.
    fn run<'a>(&self, node: &'a Arc<Node>, listener: Option<TcpListener>) -> BoxFuture<'a, ()>;
}

pub struct Node {
    /// As it was at the start. The server and the reloader have the current keys and tokens.
    pub config: Config,
    pub reloader: reload::Reloader,
    /// Where tablets connect.
    pub address: SocketAddr,
    pub started: Instant,
    pub machine: Arc<Machine>,
    pub cluster: Cluster,
    pub ingest: Ingest,
    pub hub: Arc<Hub>,
    pub server: Server,
    pub readiness: watch::Sender<Result<(), Unavailable>>,
    pub freshness: Arc<Freshness>,
    pub history: samples::SampleHistory,
    pub biggest: biggest::Biggest,
    pub devices: devices::Devices,
    pub expected_replicas: presence::ExpectedReplicas,
    /// Cancelling it makes the node hand over its work and exit.
    pub draining: CancellationToken,
    /// Why its sync config file has not been deployed, if that is wrong.
    pub file_refusal: watch::Sender<Option<String>>,
    /// When it was last told of a `teardown`.
    pub torn_down_at: watch::Sender<Option<Instant>>,
    admin: &'static dyn Admin,
    data_dir: data_dir::DataDir,
    has_peers: bool,
    /// Tells this process from the node's others.
    nonce: u64,
}

impl Node {
    /// True from when damage is found until a peer's copy has replaced it.
    pub fn has_damaged_files(&self) -> bool {
        self.data_dir.damage().is_some()
    }
}

/// Runs blocking work off the async threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // A panic has ended the process already, so the runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}
