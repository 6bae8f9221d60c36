//! Runs ingest for each term in which this node leads, and reaches it from any node.

mod fitness;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_cluster::{Cluster, Entry, Leader, MAX_ENTRY_BYTES};
use bucketsync_ingest::{
    Deposed, Handle, Log, NamedSource, Options, Refusal, Reply, Request, Surroundings, System, config_hash,
};
use bucketsync_witness::LocalIngest;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

pub use self::fitness::nobody_reaches_source;
use super::peer::{self, Question};
use super::{Node, repair, settings};

/// How long a request looks for a leader: several elections' worth.
const LEADER_SEARCH: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The cluster's ingest, wherever it runs. Cheap to clone.
#[derive(Clone)]
pub struct Ingest {
    cluster: Cluster,
    local: LocalIngest,
}

impl Ingest {
    pub fn new(cluster: Cluster, local: LocalIngest) -> Self {
        Self { cluster, local }
    }

    /// Present while this node leads.
    pub fn local(&self) -> Option<Handle> {
        self.local.read().clone()
    }

    /// Fails unless this node leads.
    pub async fn request_here(&self, request: Request) -> Result<Reply, Refusal> {
        self.local().ok_or(Refusal::NotLeader)?.request(request).await
    }

    /// Follows a change of leader, since every request is safe to repeat. The caller sets the time limit.
    pub async fn request(&self, request: Request) -> Result<Reply, Refusal> {
        let deadline = Instant::now() + LEADER_SEARCH;
        loop {
            let outcome = match self.local() {
                Some(_) => Ok(self.request_here(request.clone()).await),
                None => self.forward(request.clone()).boxed().await,
            };
            let trouble = match outcome {
                Ok(Err(Refusal::NotLeader)) => "the cluster is changing its leader".to_owned(),
                Ok(answer) => return answer,
                Err(unreachable) => unreachable,
            };
            if Instant::now() > deadline {
                return Err(Refusal::Unavailable(trouble));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Gives up when another node takes the lead: a leader that was paused would never answer.
    async fn forward(&self, request: Request) -> Result<Result<Reply, Refusal>, String> {
        let replaced = async {
            sleep(RETRY_PAUSE).await;
            let asked = self.cluster.status().leader;
            while self.cluster.status().leader == asked {
                sleep(RETRY_PAUSE * 5).await;
            }
        };
        tokio::select! {
            answer = self.cluster.ask_leader(Question::Ingest(request).encode()) => {
                answer.map(|answer| peer::decode(&answer)).map_err(|error| error.to_string())
            }
            () = replaced => Ok(Err(Refusal::NotLeader)),
        }
    }
}

struct LeaderLog(Leader, Cluster);

impl Log for LeaderLog {
    fn append(&self, shared: Bytes, voters_only: Bytes) -> BoxFuture<'static, Result<(), Deposed>> {
        self.0.append(Entry { shared, voters_only }).map_ok(drop).map_err(|_| Deposed).boxed()
    }

    fn term(&self) -> u64 {
        self.0.term()
    }

    fn incarnation(&self) -> u64 {
        self.0.incarnation()
    }

    fn unarchived(&self) -> Option<std::ops::Range<u64>> {
        self.1.unarchived()
    }
}

/// Returns only if the row index fails, or once `stop` is cancelled. One term's ingest has ended before the
/// next begins.
pub async fn lead(node: &Arc<Node>, stop: &CancellationToken) -> Result<()> {
    tokio::select! {
        outcome = ingest_each_term(node, stop) => outcome,
        never = fitness::hand_over_while_unfit(node) => match never {},
    }
}

async fn ingest_each_term(node: &Node, stop: &CancellationToken) -> Result<()> {
    loop {
        let next = stop.run_until_cancelled(await_lead(node)).await;
        let Some((leader, sources)) = next.flatten() else { return Ok(()) };

        info!(term = leader.term(), "this node leads, and reads from the source");
        let (log, cancel) = (Arc::new(LeaderLog(leader.clone(), node.cluster.clone())), stop.child_token());
        let index = node.machine.index.clone();
        let surroundings = Surroundings {
            options: Options { largest_entry_bytes: MAX_ENTRY_BYTES, ..settings::ingest(&node.config) },
            sources,
            log,
            index,
            host: Arc::new(System),
        };
        let (handle, finished) = bucketsync_ingest::run(surroundings, cancel.clone());
        *node.ingest.local.write() = Some(handle);
        let cancel_at_end = async {
            cancel.run_until_cancelled(leader.ended()).await;
            *node.ingest.local.write() = None;
            cancel.cancel();
        };
        let (outcome, ()) = tokio::join!(finished.inspect(|_| cancel.cancel()), cancel_at_end);
        outcome.map_err(|error| repair::index_failed(node, error))?;
        info!(term = leader.term(), "this node no longer reads from the source");
        sleep(RETRY_PAUSE).await;
    }
}

/// It logs in to the source during each election, which takes about as many round trips.
async fn await_lead(node: &Node) -> Option<(Leader, Vec<NamedSource>)> {
    let (mut leadership, mut candidacy) = (node.cluster.leadership(), node.cluster.candidacy());
    loop {
        let sources = crate::sources::open_all(&node.config, Some(node.machine.index.nameless_files()));
        let won = async {
            leadership.wait_for(|it| it.as_ref().is_some_and(|it| !it.is_ended())).await.ok()?.clone()
        };
        let lost = async {
            candidacy.wait_for(|&may_lead| may_lead).await.ok()?;
            sources[0].source.prepare();
            candidacy.wait_for(|&may_lead| !may_lead).await.ok().map(drop)
        };
        tokio::select! {
            biased;
            leader = won => return Some((leader?, sources)),
            outcome = lost => outcome?,
        }
    }
}

/// Offers the cluster this node's sync config file. The hash of the previous start's file goes with it, so
/// that an edited file is deployed while an old one, on a node that merely restarts, is not.
pub async fn offer_config(node: &Node) -> Result<()> {
    let Some(file) = &node.config.sync_config else { return Ok(()) };
    let (previous, previous_version) = node.data_dir.offered_config();
    let request = Request::OfferConfig { config: file.text.clone(), previous, previous_version };
    loop {
        match timeout(LEADER_SEARCH * 2, node.ingest.request(request.clone())).await {
            Ok(Ok(Reply::Deploy(reply))) => {
                node.file_refusal.send_replace(None);
                let saved = node.data_dir.set_offered_config(config_hash(&file.text), reply.version);
                info!(
                    deploying = reply.started,
                    version = reply.version,
                    "the cluster has seen this node's sync config"
                );
                return saved.context("cannot write to the data directory");
            }
            Ok(Err(Refusal::Invalid(why))) => {
                let refusal = format!("{} was not deployed: {why}", file.origin);
                warn!("{refusal}");
                node.file_refusal.send_replace(Some(refusal));
                return Ok(());
            }
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}
