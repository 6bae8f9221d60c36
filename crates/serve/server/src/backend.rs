//! What the server needs from the node around it.

use std::time::Duration;

use bucketsync_model::WriteRequest;
use futures::future::BoxFuture;
use tokio::sync::watch;

use crate::Load;

/// Why the node cannot do something now. Clients see the text, also without a token, and try again later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Why a write checkpoint was not recorded. Clients see the text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteRefusal {
    Unavailable(Unavailable),
    /// The user has asked for too many.
    OverQuota(String),
    /// Asking again will not help.
    Invalid(String),
}

/// The server may drop one of these futures at any point.
pub trait Backend: Send + Sync + 'static {
    /// Whether the node may serve. While it may not, the readiness probe fails and new streams are referred or
    /// refused. When it stops, every open stream is ended.
    fn readiness(&self) -> watch::Receiver<Result<(), Unavailable>>;

    /// Whether this node also ingests for the whole cluster.
    fn is_leader(&self) -> bool;

    /// How far this node's data may be behind the source. Zero if that is unknown.
    fn staleness(&self) -> Duration;

    /// Tells the other nodes how busy this one is, ten times a second. None while it takes no tablets.
    fn report_load(&self, load: Option<Load>);

    /// Says whether this node is short of CPU, so that the cluster can spare it packets.
    fn set_busy(&self, _is_busy: bool) {}

    /// What the other nodes that take tablets have lately reported.
    fn peer_loads(&self) -> Vec<Load>;

    /// How long packets queue at this node's link. Zero if that is unknown.
    fn link_delay(&self) -> Duration;

    /// Whether another node was ready a moment ago, so that referring a tablet is of use. It is called for each
    /// stream that this node does not want, so concurrent calls should share their round trips.
    fn has_ready_peer(&self) -> BoxFuture<'_, bool>;

    /// Resolves once the local store holds every checkpoint that any node published before the call.
    /// It is called for each new stream, so concurrent calls should share their round trips.
    fn read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>>;

    /// Whether the node has lost its cluster's majority, and may serve its last checkpoint all the same.
    fn serves_stale(&self) -> bool {
        false
    }

    /// Has a checkpoint published in a later era, unless that has been asked for too often.
    fn open_era(&self) -> BoxFuture<'_, Result<(), Unavailable>>;

    /// Records a client's write checkpoint after all that the source has committed so far, and returns
    /// the number that now stands.
    fn write_checkpoint(
        &self,
        user_id: String,
        client_id: String,
        request: WriteRequest,
    ) -> BoxFuture<'_, Result<u64, WriteRefusal>>;
}
