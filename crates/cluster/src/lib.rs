//! A replicated log, generic over the state that it is applied to.
#![allow(clippy::todo, unused_variables)]

mod error;
mod machine;
mod options;
mod status;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::watch;

pub use error::{Error, Failure};
pub use machine::{Entry, MAX_ENTRY_BYTES, Machine};
pub use options::{Options, Peering};
pub use status::{Member, NodeStatus, Role};

/// Answers [`Cluster::ask`] and [`Cluster::ask_leader`]. The future runs on the cluster's own small
/// runtime, so it must hand heavy work to another.
pub type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// One node's handle on the cluster. Cheap to clone, and usable from any runtime.
#[derive(Clone)]
pub struct Cluster {}

impl Cluster {
    /// Checks the options, binds the peer port and returns. The node finds its peers in the background,
    /// on threads of its own.
    pub fn start(options: Options, machine: Arc<dyn Machine>) -> Result<Self, Error> {
        todo!()
    }
    /// Holds a handle while this node leads, from when it has committed in its own term and applied
    /// everything before that.
    pub fn leadership(&self) -> watch::Receiver<Option<Leader>> {
        todo!()
    }
    /// Returns once this node has applied all that was committed anywhere before the call. Concurrent
    /// callers share round trips. It waits out an election, and fails after a few seconds.
    pub async fn barrier(&self) -> Result<(), Error> {
        todo!()
    }
    /// Whether a barrier has worked in the last few seconds.
    pub fn in_touch(&self) -> watch::Receiver<bool> {
        todo!()
    }
    /// A random number that changes at each start that no live quorum vouched for. `None` until this
    /// node has been in touch.
    pub fn incarnation(&self) -> Option<u64> {
        todo!()
    }
    /// Sets what answers requests to this node.
    pub fn set_handler(&self, handler: Handler) {
        todo!()
    }
    /// Has the leader's handler answer `request`. Sent at most once; the caller sets the time limit.
    pub async fn ask_leader(&self, request: Bytes) -> Result<Bytes, Error> {
        todo!()
    }
    /// Has the handler of the node `name` answer `request`.
    pub async fn ask(&self, name: &str, request: Bytes) -> Result<Bytes, Error> {
        todo!()
    }
    /// This node's own state.
    pub fn status(&self) -> NodeStatus {
        todo!()
    }
    /// Asks every voter and read replica for its state.
    pub async fn members(&self) -> Vec<Member> {
        todo!()
    }
    /// Makes the running read replica at `name` (`host:port`) a voter. Works from any node.
    pub async fn add_voter(&self, name: &str) -> Result<(), Error> {
        todo!()
    }
    /// Removes a voter. If it is running, it becomes a read replica.
    pub async fn remove_voter(&self, name: &str) -> Result<(), Error> {
        todo!()
    }
    /// Adds `new` and removes `old` in one change.
    pub async fn replace_voter(&self, old: &str, new: &str) -> Result<(), Error> {
        todo!()
    }
    /// If this node leads, passes the lead to the most advanced other voter.
    pub async fn hand_over(&self) -> Result<(), Error> {
        todo!()
    }
    /// The operator's way back from a majority that is lost for good: makes this node the only voter.
    /// Refused while a leader can be reached.
    pub async fn recover(&self) -> Result<(), Error> {
        todo!()
    }
    /// Replaces this node's machine and log with a peer's copy, in the background. Refused in a cluster
    /// of one.
    pub fn refill(&self) -> Result<(), Error> {
        todo!()
    }
    /// Resolves if the node stops for good, as it does when a write to disk fails.
    pub async fn failed(&self) -> Failure {
        todo!()
    }
    /// Stops the node and flushes the machine.
    pub async fn shutdown(&self) {
        todo!()
    }
}

/// The right to append, for one term. Cheap to clone.
#[derive(Clone)]
pub struct Leader {}

impl Leader {
    /// Rises with each leadership, for as long as the cluster's disks survive.
    pub fn term(&self) -> u64 {
        todo!()
    }
    /// The incarnation that holds throughout this leadership.
    pub fn incarnation(&self) -> u64 {
        todo!()
    }
    /// Queues `entry` behind earlier calls, at once. The future gives its index when it is committed and
    /// applied here. After a failure no later append of this handle lands, and the leadership ends.
    ///
    /// The entry is compressed on the calling thread. The caller bounds how much is in flight.
    pub fn append(&self, entry: Entry) -> BoxFuture<'static, Result<u64, Error>> {
        todo!()
    }
    /// Whether this leadership is over.
    pub fn is_ended(&self) -> bool {
        todo!()
    }
    /// Resolves when this leadership is over.
    pub async fn ended(&self) {
        todo!()
    }
}
