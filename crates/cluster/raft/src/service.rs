//! Answers requests, from peers and from this process.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::archiving::imager::Imager;
use crate::consensus::barrier::Barrier;
use crate::consensus::phase::Lifecycle;
use crate::copying::Exporter;
use crate::feeding::feeder::Feeder;
use crate::identity::NodeIdentity;
use crate::log::Log;
use crate::membership::change::Reconfigurer;
use crate::membership::gossip::Gossip;
use crate::membership::leadership::Leadership;
use crate::membership::report::Reporter;
use crate::membership::survey::Surveyor;
use crate::peer::revision::Revisions;
use crate::peer::{self, Call, RecordedReplicas, Refusal, Reply, Request};
use crate::retention::backlog::BacklogRetention;
use crate::storage::known_replicas::KnownReplicas;
use crate::tasks::Tasks;
use crate::types::named;
use crate::{Error, MAX_ENTRY_BYTES};

/// Answers [`crate::Cluster::ask`] and [`crate::Cluster::ask_leader`]. The future runs on the cluster's own small
/// runtime, so it must hand heavy work to another.
pub type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

pub struct Service {
    pub identity: Arc<NodeIdentity>,
    pub log: Arc<Log>,
    pub surveyor: Arc<Surveyor>,
    pub lifecycle: Arc<Lifecycle>,
    pub reporter: Arc<Reporter>,
    pub barrier: Arc<Barrier>,
    pub gossip: Arc<Gossip>,
    pub feeder: Arc<Feeder>,
    pub exporter: Arc<Exporter>,
    pub imager: Option<Arc<Imager>>,
    pub leadership: Arc<Leadership>,
    pub reconfigurer: Arc<Reconfigurer>,
    pub known_replicas: Arc<KnownReplicas>,
    pub backlog: Arc<BacklogRetention>,
    pub revisions: Arc<Revisions>,
    pub tasks: Tasks,
    pub handler: Mutex<Option<Handler>>,
}

impl Service {
    pub fn set_handler(&self, handler: Option<Handler>) {
        *self.handler.lock() = handler;
    }

    /// The requests that a node may also make of itself. `NotLeader` means that nothing was done.
    pub async fn answer_anyone(&self, request: Request) -> Result<Reply, Error> {
        match request {
            Request::Ask { leader_only: true, .. } if !self.leadership.is_held() => Err(Error::NotLeader),
            Request::Ask { body, .. } => {
                let handler =
                    self.handler.lock().clone().ok_or_else(|| Error::unavailable("the node is starting"))?;
                let answer = self.tasks.run(async move { Ok(handler(body).await) }).await?;
                within_limit(answer).map(Reply::Answer)
            }
            Request::Change(change) => {
                let leader = self.lifecycle.leading_voter().ok_or(Error::NotLeader)?;
                let reconfigurer = self.reconfigurer.clone();
                self.tasks.run(async move { reconfigurer.change(&leader, change).await }).await?;
                Ok(Reply::Done)
            }
            Request::Replicas { forget, record } => {
                self.known_replicas.forget(&forget).await.map_err(Error::unavailable)?;
                let Some(record) = record else { return Ok(Reply::Replicas(self.known_replicas.names())) };
                let leader = self.lifecycle.leading_voter().ok_or(Error::NotLeader)?;
                let reconfigurer = self.reconfigurer.clone();
                let names = async move {
                    match record {
                        RecordedReplicas::List => {
                            reconfigurer.recorded_replicas(&leader, &forget).await.map(Vec::from_iter)
                        }
                        RecordedReplicas::Add(name) => {
                            reconfigurer.record_replica(&leader, name).await.map(|()| Vec::new())
                        }
                    }
                };
                self.tasks.run(names).await.map(Reply::Replicas)
            }
            _ => Err(Error::refused("only a peer may ask that")),
        }
    }
}

/// One peer's connection.
pub struct Connection {
    service: Arc<Service>,
    ip: IpAddr,
    /// The node's count of them when the connection was opened.
    displacements: u64,
}

impl Connection {
    pub fn new(service: Arc<Service>, ip: IpAddr) -> Self {
        Self { displacements: service.identity.displacements(), service, ip }
    }

    async fn dispatch(&self, to: &str, request: Request, revision: u32) -> Result<Reply, Error> {
        let Service { surveyor, lifecycle, reporter, barrier, gossip, feeder, exporter, leadership, .. } =
            &*self.service;
        match request {
            Request::Report { caller } => {
                caller.inspect(|caller| reporter.note_caller(caller));
                let (report, details) = (reporter.report().into(), reporter.details().into());
                Ok(Reply::Report { report, details, caller_ip: self.ip })
            }
            Request::Admit { caller, process } => {
                let leader = lifecycle.leading_voter().ok_or(Error::NotLeader)?;
                // Otherwise a process that cannot be called would push out one that can.
                if surveyor.ask(&caller).await?.0.process != process {
                    return Err(Error::unavailable(format!("{caller} leads to another process")));
                }
                let (admission, roster) = leader.admit(&caller, process).await?;
                Ok(Reply::Admission { admission, roster, replicas: self.service.known_replicas.names() })
            }
            Request::Raft(call) => match lifecycle.voter() {
                // Its answer would count as another member's.
                Some(voter) if voter.name() != to => {
                    Err(Error::unavailable(format!("{to} leads to the voter {}", voter.name())))
                }
                Some(voter) => voter.answer(call, revision).await.map(Reply::Raft),
                None => {
                    // This node may have forgotten that the caller exists.
                    reporter.note_caller(&call.caller);
                    Err(Error::unavailable("the peer is not taking part in Raft"))
                }
            },
            Request::ReadPoint { caller, may_relay } => {
                caller.inspect(|caller| leadership.note_caller(caller));
                let point =
                    if may_relay { barrier.relay_point().await } else { barrier.confirm_point().await };
                point.inspect(|point| feeder.hurry(point.end)).map(Reply::ReadPoint)
            }
            Request::Gossip { caller, loads } => {
                leadership.note_caller(&caller);
                Ok(Reply::Gossip(gossip.exchange(loads)))
            }
            Request::Pull(pull) => feeder.answer(pull).await.map(Reply::Pulled),
            Request::CatchUp(request) => feeder.answer_voter(request).await,
            Request::StartCopy { caller, with_voter_part } => {
                Ok(Reply::Offer(exporter.start(&caller, with_voter_part).await?.into()))
            }
            Request::Piece { caller, offer, wanted } => {
                exporter.piece(&caller, offer, wanted).await.map(Reply::Piece)
            }
            Request::Read { caller, offer, wanted } => {
                exporter.read(&caller, offer, wanted).await.map(Reply::Read)
            }
            Request::EndCopy { caller, is_damaged } => {
                if is_damaged {
                    exporter.note_damage(&caller);
                }
                exporter.end(&caller);
                Ok(Reply::Done)
            }
            Request::Image(head) => {
                let imager = self
                    .service
                    .imager
                    .clone()
                    .ok_or_else(|| Error::refused("it has no `archive` setting"))?;
                self.service
                    .tasks
                    .bulk()
                    .run(async move { imager.answer(&head).await })
                    .await
                    .map(Reply::Image)
            }
            Request::Ask { .. } | Request::Change(_) | Request::Replicas { .. } => {
                self.service.answer_anyone(request).await
            }
        }
    }
}

impl peer::Service for Connection {
    type Request = Call;
    type Reply = Result<Reply, Refusal>;

    async fn answer(&self, call: Call) -> Result<Reply, Refusal> {
        let Call { to, mut request, history, tail, revision } = call;
        let Service { identity, log, lifecycle, known_replicas, revisions, .. } = &*self.service;
        if identity.displacements() != self.displacements {
            return Err(Refusal::WrongNode("a node that has given up its name".into()));
        }
        identity.check_call(&to, || named(&log.membership())).map_err(Refusal::WrongNode)?;
        let is_stranger = history.zip(log.history()).is_some_and(|(theirs, ours)| theirs != ours);
        if !is_stranger && matches!(request, Request::Report { caller: None }) {
            revisions.note_nameless(self.ip, revision);
        }
        if is_stranger {
            match &mut request {
                Request::Report { caller } => *caller = None,
                // The caller has checked that it may join this cluster.
                Request::Admit { .. }
                | Request::Replicas { record: Some(RecordedReplicas::Add(_)), .. }
                | Request::StartCopy { .. }
                | Request::Piece { .. }
                | Request::Read { .. }
                | Request::EndCopy { .. } => {}
                _ => return Err(Refusal::WrongNode("a node of another cluster".into())),
            }
        }
        request.caller().inspect(|caller| revisions.note_peer(caller, revision));
        revisions.check_call(revision, &request).map_err(Refusal::Invalid)?;
        let replica = match &request {
            Request::Report { caller } if history.is_some() => caller.as_ref(),
            Request::StartCopy { caller, with_voter_part: false } => Some(caller),
            _ => None,
        };
        if lifecycle.voter().is_some() {
            known_replicas.add(replica.cloned());
        }
        if let Some((caller, tail)) = request.caller().zip(tail) {
            self.service.backlog.note_tail(caller, tail);
        }
        Ok(self.dispatch(&to, request, revision).await?)
    }

    fn caller(call: &Call) -> Option<&str> {
        call.request.caller()
    }
}

pub fn within_limit(body: Bytes) -> Result<Bytes, Error> {
    match body.len() {
        size if size > MAX_ENTRY_BYTES => {
            Err(Error::refused(format!("a message of {size} bytes is over the limit of {MAX_ENTRY_BYTES}")))
        }
        _ => Ok(body),
    }
}
