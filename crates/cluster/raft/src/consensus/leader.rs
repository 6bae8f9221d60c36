//! The right to append.
//!
//! One task hands a leadership's entries to Raft in order, and sends the next only once the last is in
//! the log. It stops at the first refusal, so what lands is always a prefix of what was appended.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::consensus::adapter::Raft;
use crate::consensus::voter::Voter;
use crate::host::Workers;
use crate::packed::Data;
use crate::storage::apply::Applier;
use crate::tasks::until;
use crate::types::{LogId, Types, term_of};
use crate::{Entry, Error, MAX_ENTRY_BYTES, Machine};

const RETRY: Duration = Duration::from_millis(20);

/// Gives an entry's index once it is committed.
type Commit = BoxFuture<'static, Option<u64>>;

/// `None` ends the leadership, in order.
type Proposal = Option<(BoxFuture<'static, io::Result<Data>>, oneshot::Sender<Commit>)>;

/// The right to append, for one leadership. Cheap to clone.
#[derive(Clone)]
pub struct Leader {
    term: u64,
    incarnation: u64,
    proposals: mpsc::UnboundedSender<Proposal>,
    successors: mpsc::UnboundedSender<Vec<String>>,
    applied: watch::Receiver<u64>,
    machine: Arc<dyn Machine>,
    workers: Arc<dyn Workers>,
    ended: CancellationToken,
}

impl Leader {
    /// For the leadership that committed `first`. The future passes its entries and its wishes to Raft, and ends with it.
    pub(crate) fn begin(
        voter: &Voter,
        first: LogId,
        applier: &Applier,
        workers: Arc<dyn Workers>,
    ) -> (Self, impl Future<Output = ()>) {
        let ((proposals, queue), ended) = (mpsc::unbounded_channel(), CancellationToken::new());
        let (term, incarnation) = (term_of(&first), voter.admission_point().incarnation);
        let (successors, wishes) = mpsc::unbounded_channel();
        let proposing = ended.clone().run_until_cancelled_owned(async move {
            tokio::select! {
                biased;
                _ = propose_in_order(voter.raft(), first, queue) => {}
                () = hand_over_on_request(voter, wishes) => {}
            }
        });
        let (applied, machine) = (applier.watch(), applier.machine());
        (
            Self { term, incarnation, proposals, successors, applied, machine, workers, ended },
            proposing.map(drop),
        )
    }

    pub(crate) fn end(&self) {
        self.ended.cancel();
    }

    /// Rises whenever another node takes the lead, for as long as the cluster's disks survive. A leader
    /// that lost its majority and found it again has a new handle with the same term.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The incarnation that holds throughout this leadership.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Queues `entry` behind earlier calls, at once. The future gives its index when it is committed and
    /// applied here. A failure ends the leadership, and what has landed is then a prefix of the calls.
    ///
    /// Entries are packed and compressed side by side. The caller bounds how much is in flight.
    pub fn append(&self, entry: Entry) -> BoxFuture<'static, Result<u64, Error>> {
        let data = match entry.shared.len() + entry.voters_only.len() {
            size if size > MAX_ENTRY_BYTES => Err(Error::refused(format!(
                "an entry of {size} bytes is over the limit of {MAX_ENTRY_BYTES}"
            ))),
            _ => {
                let machine = self.machine.clone();
                Ok(self.workers.run(move || Data::new(&packed(&*machine, entry))).boxed())
            }
        };
        let (accepted, commit) = oneshot::channel::<Commit>();
        let refusal = data.as_ref().err().cloned();
        let _ = self.proposals.send(data.ok().map(|data| (data, accepted)));
        let (mut applied, ended) = (self.applied.clone(), self.ended.clone());
        let landed = async move {
            let index = commit.await.ok()?.await?;
            Some(until(&mut applied, |&end| (end > index).then_some(index)).await)
        };
        Box::pin(async move {
            refusal.map_or(Ok(()), Err)?;
            tokio::select! {
                biased;
                index = landed => index.ok_or(Error::NotLeader).inspect_err(|_| ended.cancel()),
                () = ended.cancelled() => Err(Error::NotLeader),
            }
        })
    }

    /// Tries, in the background, to pass the lead to the most advanced of these voters.
    pub fn hand_over_to(&self, voters: Vec<String>) {
        let _ = self.successors.send(voters);
    }

    /// Whether this leadership is over.
    pub fn is_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// Resolves when this leadership is over.
    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }
}

fn packed(machine: &dyn Machine, entry: Entry) -> Entry {
    let fits = |shared: &Bytes| shared.len() + entry.voters_only.len() <= MAX_ENTRY_BYTES;
    Entry { shared: machine.pack(&entry.shared).filter(fits).unwrap_or(entry.shared), ..entry }
}

async fn hand_over_on_request(voter: &Voter, mut wishes: mpsc::UnboundedReceiver<Vec<String>>) {
    while let Some(successors) = wishes.recv().await {
        if let Err(error) = voter.hand_over_among(|name| successors.contains(name)).await {
            tracing::warn!(%error, "the lead could not be handed over");
        }
    }
}

async fn propose_in_order(
    raft: &Raft,
    first: LogId,
    mut queue: mpsc::UnboundedReceiver<Proposal>,
) -> Option<()> {
    loop {
        let (data, accepted) = queue.recv().await??;
        let data =
            data.await.inspect_err(|error| tracing::error!(%error, "cannot compress an entry")).ok()?;
        let commit = loop {
            let (responder, outcome) = ProgressResponder::<Types, ClientWriteResult<Types>>::complete_only();
            raft.write(data.clone()).responder(responder).with_leader(first.leader_id).await.ok()?;
            // Raft takes messages in order and refuses a write at once, so any refusal is in by now.
            raft.with_raft_state(|_| ()).await.ok()?;
            let mut outcome = outcome.boxed();
            match (&mut outcome).now_or_never() {
                None => break outcome.map(|outcome| Some(outcome.ok()?.ok()?.log_id.index)).boxed(),
                Some(Ok(Ok(written))) => break std::future::ready(Some(written.log_id.index)).boxed(),
                // The majority has been quiet for a moment, which need not cost the leadership.
                Some(Ok(Err(ClientWriteError::ForwardToLeader(why))))
                    if why.reason == ForwardReason::LeaseExpired =>
                {
                    sleep(RETRY).await;
                }
                Some(_) => return None,
            }
        };
        let _ = accepted.send(commit);
    }
}
