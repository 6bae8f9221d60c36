//! Removes what the source has deleted or overwritten from every file of every node.
//!
//! 1. Ingest reads all that the source had committed at the start, and clears away its leftovers. Fills end.
//! 2. Each node applies that, lists its files, and closes its log's newest file.
//! 3. A new era opens. That lets earlier REMOVEs be forgotten, and moves every machine past the closed files.
//! 4. Each node [erases each part](crate::node::erasure) of its data directory, and checks the outcome against its list.
//! 5. Each node confirms that it has taken no files from a peer meanwhile.
//! 6. The leader replaces the archive's contents with its own files.
//!
//! A node that is away finds no log that reaches back to its own, so a copy replaces its files when it returns. Until then it
//! fails the erasure, unless the operator says that its disk is gone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use bucketsync_cluster::Member;
use bucketsync_ingest::{Phase, Problem, ProblemKind, Refusal, Reply, Request, Status};
use bucketsync_model::{Era, OpId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tracing::info;

use super::handler::{Answer, Refused, Shared, ask_ingest};
use super::{Report, archive};
use crate::node::erasure::{Inventory, Order};
use crate::node::{ArchiveOrder, Node, Question};

const POLL: Duration = Duration::from_millis(100);
const SETTLE_LIMIT: Duration = Duration::from_secs(60);
/// Time for ingest to connect again after a passing fault. A longer stop is the operator's to mend.
const STOP_LIMIT: Duration = Duration::from_secs(3);
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
/// How long a node may take to erase, which rewrites all of its files.
const ERASE_LIMIT: Duration = Duration::from_secs(4 * 3600);
/// The most bytes of ids in one erasure, which is about 100,000 UUIDs. The ids go to each node in one message.
const MAX_ID_BYTES: usize = 4 << 20;
const NEWCOMER: &str = "it joined meanwhile, and may have copied files that were not yet erased";

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EraseRequest {
    /// The deleted rows whose ids must go too. Absent for all.
    pub ids: Option<Vec<String>>,
    /// Read replicas that are down, and whose disks the operator has deleted.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub forget: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Erasure {
    /// Whether every node has finished, and the archive too.
    pub done: bool,
    pub nodes: Vec<NodeErasure>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveErasure>,
}

#[derive(Serialize, Deserialize)]
pub struct ArchiveErasure {
    pub url: String,
    /// Why it may still hold deleted data.
    pub problem: Option<String>,
    /// The bucket may keep what was deleted from it, as old versions.
    pub may_keep_versions: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NodeErasure {
    pub name: String,
    /// Why the node may still hold deleted data. Absent if it holds none.
    pub problem: Option<String>,
    /// In how many buckets the node forgot a deletion. A tablet that had not synced one downloads that bucket again.
    #[serde(default)]
    pub buckets: u64,
}

pub async fn post(State(node): Shared, request: Option<Json<Option<EraseRequest>>>) -> Answer<Erasure> {
    let EraseRequest { ids, forget } = request.and_then(|Json(request)| request).unwrap_or_default();
    if ids.as_ref().is_some_and(Vec::is_empty) {
        return Err(Refused::invalid("nothing was erased: the list of ids is empty"));
    } else if ids.iter().flatten().map(|id| id.len() + 1).sum::<usize>() > MAX_ID_BYTES {
        return Err(Refused::invalid("nothing was erased: the ids take over 4 MiB; give fewer, or none"));
    }
    info!("an operator is erasing deleted data");
    let checkpoint = settle(&node).await?;
    await_fills(&node).await;
    let mut absent = BTreeSet::from_iter(node.cluster.absent_replicas(&forget).await);
    let recorded = node.cluster.recorded_replicas(&forget).await.map_err(|why| {
        Refused::unavailable(format!(
            "nothing was erased: the source's list of read replicas cannot be read: {why}"
        ))
    })?;
    let gone = node.cluster.absent(forget).await;
    let names = known_names(&node, &gone).await;
    absent.extend(recorded.into_iter().filter(|name| !names.contains(name)));
    let inventories = node.ask_each::<Inventory>(&names, Question::InventoryForErasure, ANSWER_LIMIT).await;
    let before = open_era(&node, checkpoint).await?;

    let erase_on = async |(name, inventory): (&String, Result<Inventory, Refusal>)| {
        let (inventory, ids) = (inventory?, ids.clone());
        let provenance = inventory.provenance;
        let order = Box::new(Order { inventory, before, ids, takes_names: true });
        Ok((provenance, node.ask::<u64>(name, Question::EraseFiles(order), ERASE_LIMIT).await?))
    };
    let outcomes = join_all(names.iter().zip(inventories).map(erase_on)).await;
    let confirm = async |(name, outcome): (&String, Result<_, Refusal>)| {
        let buckets = async {
            let (provenance, buckets) = outcome?;
            node.ask::<()>(name, Question::ConfirmErasure(provenance), ANSWER_LIMIT).await.map(|()| buckets)
        };
        match buckets.await {
            Ok(buckets) => NodeErasure { name: name.clone(), problem: None, buckets },
            Err(refusal) => NodeErasure::failed(name.clone(), refusal),
        }
    };
    let mut nodes = join_all(names.iter().zip(outcomes).map(confirm)).await;
    let newcomers = known_names(&node, &gone).await.into_iter().filter(|name| !names.contains(name));
    nodes.extend(newcomers.map(|name| NodeErasure::failed(name, NEWCOMER)));
    for name in absent {
        nodes.retain(|node| node.name != name);
        let why = format!("it is down; start it, or delete its disk and add `--forget {name}`");
        nodes.push(NodeErasure::failed(name, why));
    }
    let departed = signed_off(&node, &nodes).await;
    nodes.retain(|node| !departed.contains(&node.name));
    let archive = erase_archive(&node, &nodes).await;
    let mut problems = nodes.iter().map(|node| &node.problem).chain(archive.iter().map(|it| &it.problem));
    Ok(Json(Erasure { done: problems.all(Option::is_none), nodes, archive }))
}

/// Those of the nodes that failed, and that have deleted their data before or during the erasure. A read replica is on the voters' lists
/// from before it gets any data until it signs off, so one that is on none and does not answer holds nothing.
async fn signed_off(node: &Node, nodes: &[NodeErasure]) -> Vec<String> {
    let failed = Vec::from_iter(nodes.iter().filter(|it| it.problem.is_some()).map(|it| it.name.clone()));
    if failed.is_empty() {
        return failed;
    }
    let cluster = &node.cluster;
    let (mut silent, members) = tokio::join!(cluster.absent(failed), cluster.members());
    // A voter that does not answer may be the only one that lists it.
    let has_every_list = members.iter().all(|it| !it.voter || it.status.is_some());
    let (listed, recorded) = tokio::join!(cluster.absent_replicas(&[]), cluster.recorded_replicas(&[]));
    let Some(recorded) = recorded.ok().filter(|_| has_every_list) else { return Vec::new() };
    let known = Vec::from_iter(members.into_iter().map(|it| it.name).chain(listed).chain(recorded));
    silent.retain(|name| !known.contains(name));
    silent
}

/// `None` if no voter has an archive. This node may be a read replica, which needs no such setting.
async fn erase_archive(node: &Arc<Node>, nodes: &[NodeErasure]) -> Option<ArchiveErasure> {
    let cluster = node.cluster.status();
    let reports = node.ask_each::<Report>(&cluster.voters, Question::Report, ANSWER_LIMIT).await;
    let own = node.config.archive.as_ref().map(|archive| archive.url.clone());
    let urls: BTreeSet<_> =
        reports.iter().flatten().filter_map(|report| report.settings.archive_url()).collect();
    let url = urls.first().cloned().or(own)?;
    let outcome = if urls.len() > 1 {
        Err("the voters have different archives".into())
    } else if nodes.iter().any(|it| Some(&it.name) == cluster.leader.as_ref() && it.problem.is_none()) {
        archive::ask_leader(node, ArchiveOrder::Renew).await.map_err(|refusal| refusal.to_string())
    } else {
        Err("its files come from the leader, which was not erased".into())
    };
    let may_keep_versions = outcome.as_ref().is_ok_and(|reply| reply.may_keep_versions);
    Some(ArchiveErasure { url, problem: outcome.err(), may_keep_versions })
}

impl NodeErasure {
    fn failed(name: String, why: impl ToString) -> Self {
        Self { name, problem: Some(why.to_string()), buckets: 0 }
    }
}

/// Its source would otherwise end each of them, and the replica would have to begin again.
async fn await_fills(node: &Node) {
    let (started, mut has_said) = (Instant::now(), false);
    let is_filling = |member: &Member| member.status.as_ref().is_some_and(|status| status.fill.is_some());
    while started.elapsed() < ERASE_LIMIT
        && let Some(member) = node.cluster.members().await.into_iter().find(is_filling)
    {
        if !std::mem::replace(&mut has_said, true) {
            info!(node = member.name, "the erasure waits for a fill");
        }
        sleep(5 * POLL).await;
    }
}

/// A replica that has only just gone is still listed. No voter is left out.
async fn known_names(node: &Arc<Node>, gone: &[String]) -> Vec<String> {
    let (mut names, voters) = (node.cluster.known_names().await, node.cluster.status().voters);
    names.retain(|name| voters.contains(name) || !gone.contains(name));
    names
}

async fn open_era(node: &Node, after: OpId) -> Result<Era, Refused> {
    match ask_ingest(node, Request::OpenEra).await? {
        Reply::Era { era, .. } if era > after.era() => Ok(era),
        Reply::Era { .. } => {
            Err(Refused::unavailable("too many eras have been opened lately; wait ten minutes"))
        }
        _ => Err(Refused::unexpected_reply()),
    }
}

/// Returns a checkpoint at which every row that the source had deleted before the call is deleted here too.
async fn settle(node: &Node) -> Result<OpId, Refused> {
    // Whatever keeps this from being done is then found in the leader's status.
    _ = timeout(SETTLE_LIMIT, node.ingest.request(Request::FinishBulkChanges)).await;
    let (started, mut progress) = (Instant::now(), Settling::default());
    let failure = |why| Refused::unavailable(format!("nothing was erased: {why}"));
    loop {
        let asked = started.elapsed();
        let Reply::Status(source) = ask_ingest(node, Request::Status).await? else {
            return Err(Refused::unexpected_reply());
        };
        match progress.judge(&source, asked, started.elapsed()) {
            Verdict::Settled => return Ok(source.checkpoint),
            Verdict::Fails(why) => return Err(failure(why)),
            Verdict::Waits(why) if asked > SETTLE_LIMIT => return Err(failure(why)),
            Verdict::Waits(_) => sleep(POLL).await,
        }
    }
}

/// Decides when the source's deletions have all been published. The leader's status shows what it has decided, which
/// may not be published yet. So once the leader has no old rows left to clear away, a later heartbeat must be published
/// in the same term.
#[derive(Default)]
struct Settling {
    /// The term in which the leader had nothing left to clear away, and a time after that was seen.
    clear: Option<(u64, Duration)>,
    /// Since when the leader has had no connection to the source, if it has none.
    stopped_since: Option<Duration>,
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Settled,
    Waits(String),
    /// Waiting will not help, and an operator must act.
    Fails(String),
}

impl Settling {
    /// Judges one status of the leader's. That status is as of some time between `asked` and `answered`, which count
    /// from the start of the erasure.
    fn judge(&mut self, source: &Status, asked: Duration, answered: Duration) -> Verdict {
        let has_stopped = matches!(source.phase, Phase::Stopped | Phase::AwaitingConfig);
        self.stopped_since = has_stopped.then(|| self.stopped_since.unwrap_or(asked));
        if self.stopped_since.is_some_and(|since| asked >= since + STOP_LIMIT) {
            let why = source.stopped_because.as_deref().unwrap_or("no sync config has been deployed");
            return Verdict::Fails(why.into());
        }
        let is_fresh_as_of =
            |time| source.staleness_ms.is_some_and(|age| Duration::from_millis(age + 1) + time < asked);
        match self.clear.filter(|(term, _)| *term == source.term) {
            Some((_, time)) if is_fresh_as_of(time) => return Verdict::Settled,
            Some(_) => {}
            None if !is_fresh_as_of(Duration::ZERO) => {}
            None => {
                if let Some(problem) = source.problems.iter().find(|problem| may_keep_rows(problem)) {
                    return Verdict::Fails(problem.message.clone());
                } else if let Some(why) = &source.leftovers {
                    return Verdict::Waits(why.clone());
                }
                self.clear = Some((source.term, answered));
            }
        }
        let why = source.stopped_because.as_ref().or(source.held_because.as_ref());
        Verdict::Waits(why.map_or("ingest has not caught up with the source", String::as_str).into())
    }
}

fn may_keep_rows(problem: &Problem) -> bool {
    match problem.kind {
        ProblemKind::SourceIdentity | ProblemKind::HeldDefinition | ProblemKind::MovingTenant => true,
        ProblemKind::MissingTable | ProblemKind::LeftOutRow => false,
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_ingest::Reading;

    use super::*;

    /// Whether it has settled, by a status at this second which is a second stale.
    fn judge(settling: &mut Settling, second: u64, status: Status) -> Verdict {
        let time = Duration::from_secs(second);
        settling.judge(
            &Status { reading: Reading { staleness_ms: Some(1000), ..status.reading }, ..status },
            time,
            time,
        )
    }

    #[test]
    fn it_waits_out_a_reconnect_but_not_a_stop_that_lasts() {
        let settling = &mut Settling::default();
        let stopped = || {
            Reading { phase: Phase::Stopped, stopped_because: Some("why".into()), ..Reading::default() }
                .into()
        };
        assert_eq!(judge(settling, 0, stopped()), Verdict::Waits("why".into()));
        judge(settling, 1, Status::default());
        assert_eq!(judge(settling, 10, stopped()), Verdict::Waits("why".into()));
        assert_eq!(judge(settling, 10 + STOP_LIMIT.as_secs(), stopped()), Verdict::Fails("why".into()));
    }

    #[test]
    fn it_settles_once_a_heartbeat_follows_the_last_leftover_in_the_same_term() {
        let settling = &mut Settling::default();
        let untidy = Status { leftovers: Some("untidy".into()), ..Status::default() };
        let behind = Verdict::Waits("ingest has not caught up with the source".into());
        assert_eq!(judge(settling, 1, Status::default()), behind);
        assert_eq!(judge(settling, 5, untidy), Verdict::Waits("untidy".into()));
        assert_eq!(judge(settling, 6, Status::default()), behind);
        assert_eq!(judge(settling, 7, Status::default()), behind);
        let next_term = || Status { term: 2, ..Status::default() };
        assert_eq!(judge(settling, 9, next_term()), behind);
        assert_eq!(judge(settling, 11, next_term()), Verdict::Settled);
    }
}
