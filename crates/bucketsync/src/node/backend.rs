//! What the client port asks of the node, above all whether it may serve.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::Cluster;
use bucketsync_ingest::{Refusal, Reply, Request};
use bucketsync_model::WriteRequest;
use bucketsync_server::{Load, Unavailable, WriteRefusal};
use bucketsync_store::Store;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tracing::info;

use super::machine::is_confirmed;
use super::ready_peers::ReadyPeers;
use super::{Freshness, Ingest, Node};

/// Only how soon probes and open streams learn of a change: each new stream is checked for itself.
/// Falling out of sync is noticed at once.
const POLL_WHILE_READY: Duration = Duration::from_millis(250);
const POLL_UNTIL_READY: Duration = Duration::from_millis(20);

pub struct Backend {
    pub cluster: Cluster,
    pub store: Arc<Store>,
    pub ingest: Ingest,
    pub freshness: Arc<Freshness>,
    pub ready_peers: ReadyPeers,
    pub serve_stale: Duration,
    pub readiness: watch::Receiver<Result<(), Unavailable>>,
}

/// The reason is shown to anyone who asks, so it names no host and no table.
fn may_serve(cluster: &Cluster, store: &Store, serve_stale: Duration) -> Result<(), Unavailable> {
    let reason = if cluster.is_starved() || store.failure() == Some(bucketsync_store::Failure::Unfilled) {
        "this node cannot fetch the data that it still lacks"
    } else if store.failure().is_some() {
        "this node's storage has failed"
    } else if cluster.disk_hangs() {
        "this node's disk does not answer"
    } else if !*cluster.in_sync().borrow() && cluster.stale_time_left(serve_stale).is_none() {
        "this node is not in touch with its cluster"
    } else if store.catalog().is_none() {
        "no sync config is active yet"
    } else if !is_confirmed(store, cluster.incarnation()) {
        // Nobody can tell that these disks were not rolled back, until ingest has passed all that they might have lost.
        "this node is catching up with the source after a cold start"
    } else {
        return Ok(());
    };
    Err(Unavailable(reason.into()))
}

/// For how much longer the node will serve without a majority, if it is doing so.
fn stale_service_left(cluster: &Cluster, store: &Store, serve_stale: Duration) -> Option<Duration> {
    cluster.stale_time_left(serve_stale).filter(|_| may_serve(cluster, store, serve_stale).is_ok())
}

impl bucketsync_server::Backend for Backend {
    fn readiness(&self) -> watch::Receiver<Result<(), Unavailable>> {
        self.readiness.clone()
    }

    fn is_leader(&self) -> bool {
        self.cluster.leadership().borrow().is_some()
    }

    fn staleness(&self) -> Duration {
        self.freshness.own_staleness(self.store.published()).unwrap_or_default()
    }

    fn report_load(&self, load: Option<Load>) {
        self.cluster.publish_load(load.map(Load::to_bytes).unwrap_or_default().into());
    }

    fn set_busy(&self, is_busy: bool) {
        self.cluster.set_busy(is_busy);
    }

    fn peer_loads(&self) -> Vec<Load> {
        self.cluster.loads().iter().filter_map(|peer| Load::from_bytes(&peer.value)).collect()
    }

    fn link_delay(&self) -> Duration {
        self.cluster.queue_delay().unwrap_or_default()
    }

    fn has_ready_peer(&self) -> BoxFuture<'_, bool> {
        self.ready_peers.any().boxed()
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        async {
            let barrier = self.cluster.barrier().await;
            barrier.map_err(|_| Unavailable("this node cannot confirm that it is up to date".into()))?;
            // The barrier may have brought news of a cold start.
            may_serve(&self.cluster, &self.store, self.serve_stale)
        }
        .boxed()
    }

    fn serves_stale(&self) -> bool {
        stale_service_left(&self.cluster, &self.store, self.serve_stale).is_some()
    }

    fn open_era(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        let opened = self.ingest.request(Request::OpenEra);
        opened
            .map(|it| it.map(drop).map_err(|_| Unavailable("no checkpoint can be published just now".into())))
            .boxed()
    }

    fn write_checkpoint(
        &self,
        user_id: String,
        client_id: String,
        request: WriteRequest,
    ) -> BoxFuture<'_, Result<u64, WriteRefusal>> {
        async move {
            match self.ingest.request(Request::WriteCheckpoint { user_id, client_id, request }).await {
                Ok(Reply::WriteCheckpoint(number)) => Ok(number),
                Err(Refusal::Invalid(why)) => Err(WriteRefusal::Invalid(why)),
                Err(Refusal::OverQuota(why)) => Err(WriteRefusal::OverQuota(why)),
                _ => Err(WriteRefusal::Unavailable(Unavailable(
                    "a write checkpoint cannot be recorded just now".into(),
                ))),
            }
        }
        .boxed()
    }
}

impl Node {
    pub fn stale_time_left(&self) -> Option<Duration> {
        stale_service_left(&self.cluster, &self.machine.store, self.config.serve_stale)
    }

    /// Brings [`Node::readiness`] up to date at once.
    pub fn refresh_readiness(&self) {
        // The leader's first heartbeat corrects this node's clock, by which it would end grants.
        if self.readiness.borrow().is_err() && !self.freshness.has_time() && self.hub.reads_clock() {
            return;
        }
        self.readiness.send_if_modified(|shown| {
            let now = may_serve(&self.cluster, &self.machine.store, self.config.serve_stale);
            match &now {
                _ if *shown == now => return false,
                Ok(()) => info!(address = %self.address, "ready for tablets"),
                Err(reason) => info!("not ready: {reason}"),
            }
            *shown = now;
            true
        });
    }
}

pub async fn track_readiness(node: &Node) {
    let mut in_sync = node.cluster.in_sync();
    loop {
        node.refresh_readiness();
        let pause = if node.readiness.borrow().is_ok() { POLL_WHILE_READY } else { POLL_UNTIL_READY };
        let _ = tokio::time::timeout(pause, in_sync.changed()).await;
    }
}
