//! The state of the whole cluster, as one node can gather it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use bucketsync_cluster::{NodeStatus, Role};
use bucketsync_ingest as ingest;
use bucketsync_model::{OpId, bucket_prefix};
use bucketsync_server::KeyHealth;
use bucketsync_store::BucketStats;
use serde::{Deserialize, Serialize};

use super::access::Sight;
use super::agreement::{SharedSettings, disagreements};
use super::figures::Figures;
use super::handler::Shared;
use super::zones::{self, Room, Use};
use crate::node::{Node, Question, Sample};

const PEER_LIMIT: Duration = Duration::from_secs(1);
/// A node that is further behind the source than this has a problem. Ingest's heartbeat alone accounts for up to 1.5 s,
/// and an election for some more.
const STALE_SECONDS: f64 = 5.0;
/// A smaller error decides no grant, even without a correction.
const WRONG_CLOCK_SECONDS: i64 = 3;
/// A little more than the leader allows a wait before it names the cause.
const LONG_WAIT: Duration = Duration::from_secs(12);
const OUTDATED: &str = "its release is too old for this cluster, so it gets no more of the log; upgrade it";

/// One node, as it sees itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub version: String,
    /// The commit that the node was built from.
    pub commit: String,
    pub ready: bool,
    /// Why the node serves no tablet, if it serves none.
    pub not_ready: Option<String>,
    pub checkpoint: OpId,
    pub cluster: NodeStatus,
    pub figures: Figures,
    #[serde(default)]
    pub settings: SharedSettings,
    #[serde(default)]
    pub keys: KeyHealth,
    /// What will stop the node's store if it goes on.
    #[serde(default)]
    pub storage_problems: Vec<String>,
    /// Only the leader knows of one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_problem: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_problem: Option<String>,
    /// Which tablets a limit on their user keeps from syncing.
    #[serde(default)]
    pub lockouts: Vec<String>,
    /// The same, where a user or two have only asked for too much; and who is near a limit, or has a subscription past one.
    #[serde(default)]
    pub lockout_warnings: Vec<String>,
    /// How many tablets have had no checkpoint for [`LONG_WAIT`], since something that they read is not whole.
    #[serde(default)]
    pub waiting_tablets: usize,
    /// Which streams would cost tablets much less if ingest joined them.
    #[serde(default)]
    pub joins_that_would_pay: Vec<String>,
    /// The IP addresses of nodes that have called it with no name, and are too old for the cluster.
    #[serde(default)]
    outdated_callers: BTreeSet<String>,
}

impl Report {
    fn room(&self) -> Room<'_> {
        let Figures { tablets, tablets_limit, session_bytes, session_bytes_limit, .. } = self.figures;
        Room {
            zone: self.cluster.zone.as_ref(),
            streams: Use { now: tablets, limit: tablets_limit },
            memory: Use { now: session_bytes, limit: session_bytes_limit },
        }
    }

    fn hide_users(&mut self) {
        self.lockouts
            .iter_mut()
            .chain(&mut self.lockout_warnings)
            .for_each(bucketsync_server::hide_locked_out_user);
    }

    pub fn of(node: &Node) -> Self {
        let not_ready = match node.readiness.borrow().clone() {
            _ if node.draining.is_cancelled() => Some("this node is draining".to_owned()),
            readiness => readiness.err().map(|reason| reason.0),
        };
        let refusal = node.file_refusal.borrow().clone().filter(|_| node.machine.store.catalog().is_none());
        let not_ready = not_ready.map(|reason| match refusal {
            Some(why) => format!("{reason}, and {why}"),
            None => reason,
        });
        let (lockouts, mut lockout_warnings) = node.server.lockouts();
        lockout_warnings.extend(node.hub.limit_warnings());
        Self {
            version: crate::VERSION.into(),
            commit: crate::COMMIT.into(),
            ready: not_ready.is_none(),
            not_ready,
            checkpoint: node.machine.store.published(),
            cluster: node.cluster.status(),
            figures: Figures::of(node),
            settings: SharedSettings::of(node),
            keys: node.server.key_health(),
            storage_problems: node.machine.store.troubles(),
            archive_problem: node.cluster.archive_status().and_then(|archive| archive.problem),
            clock_problem: bucketsync_stream::clock_lead_seconds().and_then(clock_problem),
            lockouts,
            lockout_warnings,
            waiting_tablets: node.hub.tablets_waiting_for(LONG_WAIT),
            outdated_callers: node.cluster.nameless_outdated_peers(),
            joins_that_would_pay: node.hub.joins_that_would_pay(),
        }
    }
}

fn clock_problem(lead_seconds: i64) -> Option<String> {
    let (seconds, side) = (lead_seconds.abs(), if lead_seconds > 0 { "ahead of" } else { "behind" });
    (seconds >= WRONG_CLOCK_SECONDS)
        .then(|| format!("its clock is {seconds} s {side} the source's; set the one that is wrong"))
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub voter: bool,
    /// Log entries by which this node trails the most advanced node.
    pub lag: Option<u64>,
    /// It is running, but its release is too old for this cluster. It then has no report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outdated: bool,
    /// The node's own report. Absent if it did not answer.
    pub report: Option<Report>,
}

#[derive(Serialize, Deserialize)]
pub struct Status {
    /// The node that was asked.
    #[serde(flatten)]
    pub own: Report,
    /// Whatever needs an operator's attention, anywhere in the cluster.
    pub problems: Vec<String>,
    /// What does no harm yet, apart from the source's own warnings.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The leader's report on the source. Absent if no leader answers.
    pub source: Option<ingest::Status>,
    pub nodes: Vec<Member>,
    /// The whole cluster's recent samples, for the status page's charts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub history: Vec<Sample>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buckets: Option<Rankings>,
}

impl Status {
    /// `None` unless the leader answers, and has an archive.
    pub fn archive_lag_seconds(&self) -> Option<f64> {
        self.archive_writer()?.archive_lag_seconds
    }

    pub fn has_archive(&self) -> bool {
        self.archive_writer().is_some()
    }

    fn archive_writer(&self) -> Option<&Figures> {
        let reports = self.nodes.iter().flat_map(|member| &member.report);
        reports
            .chain([&self.own])
            .map(|report| &report.figures)
            .find(|it| it.archive_uploaded_bytes.is_some())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Rankings {
    biggest: Vec<BucketStats>,
    /// The busiest buckets, each with its ops a second.
    busiest: Vec<(String, f64)>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StatusQuery {
    /// Adds the last five minutes, and the biggest and busiest buckets.
    detail: bool,
}

pub async fn get(
    State(node): Shared,
    Extension(sight): Extension<Sight>,
    Query(StatusQuery { detail }): Query<StatusQuery>,
) -> Json<Status> {
    let (mut source, members) = tokio::join!(node.source_status(), node.members());
    let answering = members.iter().filter(|member| member.status.is_some());
    let names: Vec<_> = answering.map(|member| member.name.clone()).collect();
    let reports = node.ask_each::<Report>(&names, Question::Report, PEER_LIMIT).await;
    let mut reports = reports.into_iter();
    let mut nodes = Vec::new();
    for member in members {
        let report = member.status.as_ref().and_then(|_| reports.next()?.ok());
        let bucketsync_cluster::Member { name, voter, lag, is_outdated, .. } = member;
        nodes.push(Member { name, voter, lag, report, is_outdated });
    }
    let mut own = Report::of(&node);
    if sight == Sight::NoUsers {
        nodes.iter_mut().flat_map(|it| &mut it.report).chain([&mut own]).for_each(Report::hide_users);
    }
    let history = if detail { node.history.samples() } else { Vec::new() };
    let buckets = if detail { Some(rankings(&node, sight).await) } else { None };
    let problems = problems(&own, source.as_ref(), &nodes);
    // A check of the source knows neither of a rename that is followed, nor of a deploy that waits for its migration.
    let is_explained = |warning: &String| {
        warning.split_once(" does not exist").is_some_and(|(subject, _)| {
            subject.contains("column ") && problems.iter().any(|it| it.contains(&format!("{subject} ")))
        })
    };
    source.iter_mut().for_each(|source| source.warnings.retain(|it| !is_explained(it)));
    let mut warnings = once_for_all_nodes(&own, &nodes, |report| &report.keys.warnings);
    warnings.extend(once_for_all_nodes(&own, &nodes, |report| &report.joins_that_would_pay));
    warnings.extend(once_for_all_nodes(&own, &nodes, |report| &report.lockout_warnings));
    let zones = nodes.iter().filter(|it| it.voter).map(|it| it.report.as_ref()?.cluster.zone.as_ref());
    warnings.extend(zones::warning(&zones.collect::<Vec<_>>()));
    let rooms = nodes.iter().flat_map(|it| &it.report).map(Report::room);
    warnings.extend(zones::room_warning(&rooms.collect::<Vec<_>>()));
    Json(Status { problems, warnings, own, source, nodes, history, buckets })
}

/// Each of the nodes' messages once, after the names of those that have it.
fn once_for_all_nodes(own: &Report, nodes: &[Member], messages: fn(&Report) -> &Vec<String>) -> Vec<String> {
    let others = nodes.iter().filter(|member| member.name != own.cluster.name);
    let reports: Vec<_> = others.filter_map(|member| member.report.as_ref()).chain([own]).collect();
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for report in &reports {
        messages(report)
            .iter()
            .for_each(|message| names.entry(message).or_default().push(&*report.cluster.name));
    }
    let describe = |(message, names): (_, Vec<_>)| match names.len() {
        count if count > 1 && count == reports.len() => format!("every node: {message}"),
        _ => format!("{}: {message}", names.join(", ")),
    };
    names.into_iter().map(describe).collect()
}

fn describe_trouble(source: &ingest::SourceStatus) -> Option<String> {
    let ingest::SourceStatus { id, waits_for, reading: ingest::Reading { stopped_because, .. }, .. } = source;
    let waiting = || {
        format!("source `{id}` waits for `{}`, whose revocations must come first", waits_for.join("` and `"))
    };
    let stopped = stopped_because.as_ref().map(|why| {
        let why = why.replace("`bucketsync adopt --yes`", &format!("`bucketsync adopt --yes --source {id}`"));
        format!("source `{id}` is not being read: {why}")
    });
    stopped.or_else(|| (!waits_for.is_empty()).then(waiting))
}

fn problems(own: &Report, source: Option<&ingest::Status>, nodes: &[Member]) -> Vec<String> {
    let mut problems = Vec::new();
    match source {
        None => problems.push("no leader answers, so no change is being read from the source".into()),
        Some(source) => {
            problems.extend(source.stopped_because.iter().map(|why| format!("ingest has stopped: {why}")));
            problems.extend(source.sources.iter().filter_map(describe_trouble));
            problems.extend(
                source.contested_because.iter().map(|why| format!("write checkpoints are refused: {why}")),
            );
            let stops = source.sources.iter().map(|it| &it.reading).chain([&source.reading]);
            let stops = Vec::from_iter(stops.flat_map(|it| &it.stopped_because));
            let is_stop = |it: &ingest::Problem| {
                it.kind == ingest::ProblemKind::SourceIdentity
                    && stops.iter().any(|why| it.message.ends_with(*why))
            };
            problems.extend(source.problems.iter().filter(|it| !is_stop(it)).map(|it| it.message.clone()));
            problems.extend(source.deploy.iter().filter_map(|deploy| {
                Some(format!("sync config {} is not active yet: {}", deploy.version, deploy.error.as_ref()?))
            }));
        }
    }
    let others = nodes.iter().filter(|member| member.name != own.cluster.name);
    let waiting: usize =
        others.clone().flat_map(|it| &it.report).chain([own]).map(|it| it.waiting_tablets).sum();
    if waiting > 0 && source.is_some_and(|it| it.count(ingest::ProblemKind::HeldDefinition) == 0) {
        problems.push(format!(
            "{waiting} tablet(s) have had no checkpoint for over {} s, because something that they read is unfinished at each one: a \
             source's large commit, a tenant's move, or new access that a slower source has yet to be read up to",
            LONG_WAIT.as_secs()
        ));
    }
    let others = others.map(|member| (&member.name, member.report.as_ref()));
    for (name, report) in others.chain([(&own.cluster.name, Some(own))]) {
        let mut problem = |text: &str| problems.push(format!("{name}: {text}"));
        let Some(Report { not_ready, checkpoint, cluster, figures, archive_problem, clock_problem, .. }) =
            report
        else {
            let is_outdated = nodes.iter().any(|it| it.name == *name && it.is_outdated);
            problem(if is_outdated { OUTDATED } else { "does not answer" });
            continue;
        };
        if let Some(reason) = not_ready {
            problem(
                &cluster.waiting_for.as_ref().map_or(reason.clone(), |what| format!("{reason} ({what})")),
            );
        }
        if let Some(what) =
            cluster.waiting_for.as_ref().filter(|_| not_ready.is_none() && cluster.role == Role::Leader)
        {
            problem(&format!("it leads, but is waiting for {what}"));
        }
        if let Some(left) = figures.serve_stale_left_seconds {
            problem(&format!(
                "it has lost the majority, and serves its last checkpoint for {left:.0} s more"
            ));
        }
        if let Some(fill) = cluster.fill.as_ref().filter(|fill| fill.stalled_by.is_some()) {
            problem(&format!("it has fetched {fill}"));
        }
        // A node hears of its own freshness only at its next poll.
        let is_known_fresh = source.is_some_and(|source| {
            *checkpoint >= source.checkpoint
                && source.staleness_ms.is_some_and(|ms| ms as f64 <= STALE_SECONDS * 1e3)
        });
        if let Some(seconds) = figures.staleness_seconds.filter(|it| *it > STALE_SECONDS && !is_known_fresh) {
            let why = source.and_then(|it| it.late_because.as_ref()).map(|why| format!(", while {why}"));
            problem(&format!("it is {seconds:.0} s behind the source{}", why.unwrap_or_default()));
        }
        if let Some(resource) = figures.short_of() {
            let wait = figures.tablet_wait_seconds;
            problem(&format!(
                "it is short of {resource}, and new tablets wait {wait:.0} s; add read replicas"
            ));
        }
        archive_problem.iter().chain(clock_problem).for_each(|text| problem(text));
        if figures.compaction_failed_proofs > 0 {
            problem("a rewrite failed its proof and was thrown away; see the log");
        }
    }
    let reports = nodes.iter().flat_map(|it| &it.report).chain([own]);
    let outdated = BTreeSet::from_iter(reports.flat_map(|it| &it.outdated_callers));
    problems.extend(outdated.into_iter().map(|ip| format!("a node at {ip}: {OUTDATED}")));
    problems.extend(once_for_all_nodes(own, nodes, |report| &report.storage_problems));
    problems.extend(once_for_all_nodes(own, nodes, |report| &report.keys.problems));
    problems.extend(once_for_all_nodes(own, nodes, |report| &report.lockouts));
    let settings = nodes.iter().filter_map(|it| Some((&*it.name, it.voter, &it.report.as_ref()?.settings)));
    problems.extend(disagreements(settings));
    problems
}

async fn rankings(node: &Node, sight: Sight) -> Rankings {
    let mut biggest = node.biggest.of(&node.machine.store).await;
    let mut busiest = node.machine.activity.lock().busiest();
    if sight == Sight::NoUsers {
        // Any parameter may be a user's id.
        let names = biggest.iter_mut().map(|it| &mut it.name).chain(busiest.iter_mut().map(|it| &mut it.0));
        names
            .filter(|name| !name.ends_with("[]"))
            .for_each(|name| *name = format!("{}[…]", bucket_prefix(name)));
    }
    Rankings { biggest, busiest }
}
