//! Sends Raft's messages, each stamped with its incarnation and the roster.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::watch;

use crate::peer::revision::gate_in;
use crate::peer::roster::Roster;
use crate::peer::{
    Append, Candidacy, Peers, RaftCall, RaftReply, RaftRequest, Reply, Request, TrafficClass, Transfer,
};
use crate::types::{Types, Vote};

#[derive(Clone)]
pub struct Dialer {
    pub peers: Arc<Peers>,
    pub name: String,
    pub process: u64,
    pub incarnation: u64,
    pub roster: watch::Sender<Roster>,
    pub is_cut_off: Arc<AtomicBool>,
}

impl Dialer {
    fn client(&self, node: &BasicNode, append_class: TrafficClass) -> Client {
        Client { dialer: self.clone(), name: node.addr.clone(), append_class }
    }
}

impl RaftNetworkFactory<Types> for Dialer {
    type Network = Client;

    async fn new_client(&mut self, _: u64, node: &BasicNode) -> Client {
        self.client(node, TrafficClass::Log)
    }

    async fn new_heartbeat_client(&mut self, _: u64, node: &BasicNode) -> Client {
        self.client(node, TrafficClass::Control)
    }
}

pub struct Client {
    dialer: Dialer,
    name: String,
    append_class: TrafficClass,
}

fn unreachable(reason: impl ToString) -> RPCError<Types> {
    Unreachable::from_string(reason).into()
}

fn unexpected() -> RPCError<Types> {
    unreachable("the reply does not match the request")
}

impl Client {
    async fn call(&self, class: TrafficClass, request: RaftRequest) -> Result<RaftReply, RPCError<Types>> {
        let Dialer { peers, name, process, incarnation, roster, is_cut_off } = &self.dialer;
        let (caller, roster) = (name.clone(), roster.borrow().clone());
        let (process, incarnation, is_cut_off) = (*process, *incarnation, is_cut_off.load(Ordering::Relaxed));
        let request = Request::Raft(RaftCall { caller, process, incarnation, roster, request, is_cut_off });
        match peers.call(&self.name, class, request).await.map_err(unreachable)? {
            Reply::Raft(reply) => Ok(reply),
            _ => Err(unexpected()),
        }
    }

    /// A voter that is too old for its next entry would otherwise go on answering heartbeats, and keep this node leading
    /// although nothing can be committed. Outside Raft, it also tells its operator what is wrong.
    fn evict_if_too_old(&self, request: &AppendEntriesRequest<Types>) {
        let Dialer { peers, roster, .. } = &self.dialer;
        if let Some(gate) = gate_in(&request.entries)
            && peers.revisions.peers_before(gate).contains(&self.name)
            && roster.send_if_modified(|roster| roster.evict(&self.name, request.vote.leader_id.term))
        {
            peers.revisions.note_gate(gate);
            tracing::warn!("{} runs an older release, so it gets no more of the log; upgrade it", self.name);
        }
    }

    async fn poll(&self, request: RaftRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(TrafficClass::Control, request).await? {
            RaftReply::Vote(ballot) => Ok(ballot.into_raft()),
            _ => Err(unexpected()),
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.evict_if_too_old(&request);
        let request = RaftRequest::Append(Append::of(request).map_err(unreachable)?);
        match self.call(self.append_class, request).await? {
            RaftReply::Append(appended) => Ok(appended.into_raft()),
            _ => Err(unexpected()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.poll(RaftRequest::Vote(Candidacy::of(request))).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.poll(RaftRequest::PreVote(Candidacy::of(request))).await
    }

    /// Tells the follower that the log now starts at the snapshot. It fetches its own copy, and this
    /// fails until it has.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        match self
            .call(
                TrafficClass::Log,
                RaftRequest::Floor { vote: vote.into(), position: (&snapshot.meta).into() },
            )
            .await?
        {
            RaftReply::Floor(vote) => Ok(SnapshotResponse::new(vote.into())),
            _ => Err(unexpected().into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(TrafficClass::Control, RaftRequest::Transfer(Transfer::of(request))).await? {
            RaftReply::Transfer(response) => Ok(response.into_raft()),
            _ => Err(unexpected()),
        }
    }
}
