//! Calls between nodes: the messages, over the transport.

mod consensus;
mod message;
pub mod revision;
pub mod roster;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bucketsync_transport::failure_detector::FailureDetector;
use bucketsync_transport::{CallError, MAX_MESSAGE_BYTES};
pub use bucketsync_transport::{Credentials, Endpoint, Service, TrafficClass, serve};
pub use consensus::{
    Append, Appended, Ballot, Candidacy, RaftCall, RaftReply, RaftRequest, Transfer, Transferred,
};
pub use message::{
    Call, CatchUp, Details, Display, LogTail, MembershipChange, NewImage, Offer, Pull, Pulled, ReadPoint,
    RecordedReplicas, Refusal, Reply, Request, Rumour,
};

use self::revision::Revisions;
use crate::log::Log;
use crate::{Error, MAX_ENTRY_BYTES};

const _: () = assert!(MAX_MESSAGE_BYTES >= MAX_ENTRY_BYTES + (4 << 20));

/// Connections to other nodes. A cluster of one has none.
pub struct Peers {
    connections: Option<bucketsync_transport::Peers<Call, Result<Reply, Refusal>>>,
    detector: Arc<FailureDetector>,
    log: Arc<Log>,
    pub revisions: Arc<Revisions>,
}

impl Peers {
    pub fn new(
        endpoint: Option<Endpoint>,
        detector: Arc<FailureDetector>,
        log: Arc<Log>,
        revisions: Arc<Revisions>,
    ) -> Self {
        Self { connections: endpoint.map(bucketsync_transport::Peers::new), detector, log, revisions }
    }

    pub fn detector(&self) -> &Arc<FailureDetector> {
        &self.detector
    }

    /// Sends the request at most once.
    pub async fn call(&self, name: &str, class: TrafficClass, request: Request) -> Result<Reply, Error> {
        let peers = self
            .connections
            .as_ref()
            .ok_or_else(|| Error::refused("this node was started without --peers"))?;
        let tail = matches!(request, Request::Report { .. } | Request::Gossip { .. }).then(|| {
            let progress = self.log.progress();
            LogTail { committed: progress.committed.min(progress.durable), end: self.log.range().end }
        });
        let (history, revision) = (self.log.history(), self.revisions.own());
        match peers.call(name, class, Call { to: name.to_owned(), request, history, tail, revision }).await {
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(Refusal::WrongNode(here))) => {
                peers.hang_up(name, class);
                Err(Error::Unavailable(format!("{name} leads to {here}")))
            }
            Ok(Err(Refusal::NotLeader)) => Err(Error::NotLeader),
            Ok(Err(Refusal::Unavailable(why))) => Err(Error::Unavailable(why)),
            Ok(Err(Refusal::Invalid(why))) => Err(Error::Refused(why)),
            Err(CallError::Failed(reason)) => Err(Error::Unavailable(reason)),
            Err(CallError::Stopped) => Err(Error::Stopped),
        }
    }

    pub fn hang_up(&self, name: &str, class: TrafficClass) {
        self.connections.iter().for_each(|peers| peers.hang_up(name, class));
    }
}

pub fn unexpected_reply() -> Error {
    Error::Unavailable("a peer's reply does not match the request".into())
}
