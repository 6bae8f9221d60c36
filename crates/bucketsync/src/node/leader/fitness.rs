//! Passes the lead on while this node keeps tablets waiting, and another voter has shown that it would not.
//!
//! The leader and its followers take the same trial. So a fault that they share, such as an outage of the source, moves
//! nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::{Role, Zone};
use bucketsync_ingest::{Inspector, Phase, Status, is_torn_down};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::node::peer::Trial;
use crate::node::{Node, Question, blocking};
use crate::sources;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How many times in a row the leader must fail a trial that another voter passes. Once may be the source coming back.
const ROUNDS: u32 = 2;
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const TRIAL_LIMIT: Duration = Duration::from_secs(4);
/// Commits that take longer than this to be published are late.
const LATE_MS: u64 = 2000;
/// A node is short of processor time if it takes over twice as long as it should to wake from this many naps.
const NAPS: u32 = 30;
const NAP: Duration = Duration::from_millis(10);
/// Zones of one region are under 2 ms apart, and regions rarely under 10.
const NEAR: Duration = Duration::from_millis(5);
const PINGS: u32 = 5;
/// A leader that has voters in other regions looks this often whether it is near the source.
const DISTANCE_INTERVAL: Duration = Duration::from_secs(30);
/// While others are read, a source that no voter reaches is tried this often. Each trial connects to every source.
const OUTAGE_INTERVAL: Duration = Duration::from_secs(5);
/// A leader that is in trouble looks this often whether its login lacks a grant.
const GRANTS_INTERVAL: Duration = Duration::from_secs(10);
/// A node waits this long before it hands over again for the same fault, and twice as long each time. Voters with equal
/// quotas of processor time would otherwise pass the lead round for as long as they are overloaded.
const FIRST_REST: Duration = Duration::from_secs(10);
const LAST_REST: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    passed: bool,
    /// The address of the node's source.
    source: String,
    is_ready_to_lead: bool,
    /// What a check of the source found. Some may be no matter of grants, and so be shared by all.
    #[serde(default)]
    errors: Option<usize>,
    /// The bytes that are free for scratch files, if one can be written.
    #[serde(default)]
    room: Option<u64>,
    /// The ids of the other sources that it reaches. For that trial, `passed` is of the first source. Release 0.5 tries only that one.
    #[serde(default)]
    also_reached: BTreeSet<String>,
}

impl Outcome {
    /// Whether it reaches the first source, which the others need, and how many of these `others`.
    fn reach(&self, others: &BTreeSet<String>) -> (bool, usize) {
        (self.passed, self.also_reached.intersection(others).count())
    }

    /// `others` are the cluster's sources after the first.
    fn is_better(&self, own: &Self, trial: Trial, others: &BTreeSet<String>) -> bool {
        let does_better = match trial {
            // No new leader can begin without the first source.
            Trial::ReachSource => self.passed && self.reach(others) > own.reach(others),
            Trial::HaveGrants => self.errors.is_some() && self.errors < own.errors,
            // How much a copy needs is not known. The margin keeps the lead from going round among disks that are alike.
            Trial::HaveRoom => self.room > own.room.map(|bytes| bytes.saturating_mul(2)),
            _ => self.passed,
        };
        does_better && self.is_ready_to_lead && self.source == own.source
    }
}

impl Trial {
    pub async fn take(self, node: &Node) -> Outcome {
        let source = sources::open(&node.config, None);
        let (mut errors, mut room, mut also_reached) = (None, None, BTreeSet::new());
        let passed = match self {
            Self::HaveGrants => {
                let clients = sources::open_all(&node.config, None).iter().map(|it| it.client()).collect();
                let inspector = Inspector::new(clients, node.machine.index.clone(), 0);
                errors = timeout(CONNECT_LIMIT, inspector.source_errors()).await.ok().and_then(Result::ok);
                errors.is_none_or(|count| count == 0)
            }
            Self::ReachSource => {
                let all = &node.config.connections;
                let reached =
                    join_all(all.iter().map(|it| timeout(CONNECT_LIMIT, sources::is_reachable(&it.source))))
                        .await;
                let others = all.iter().zip(&reached).skip(1).filter(|(_, it)| **it == Ok(true));
                also_reached.extend(others.map(|(it, _)| it.id.clone()));
                reached[0] == Ok(true)
            }
            Self::HaveRoom => {
                let index = node.machine.index.clone();
                room = blocking(move || index.scratch_room()).await;
                false
            }
            Self::KeepTime => blocking(keeps_time).await,
            Self::BeNearSource => {
                let is_near = async {
                    let connection = source.connect(0).await.ok()?;
                    for _ in 0..PINGS {
                        let began = Instant::now();
                        connection.control().clock().await.ok()?;
                        if began.elapsed() < NEAR {
                            return Some(());
                        }
                    }
                    None
                };
                timeout(CONNECT_LIMIT, is_near).await == Ok(Some(()))
            }
        };
        let status = node.cluster.status();
        let is_ready_to_lead =
            status.role == Role::Follower && status.in_sync && !node.draining.is_cancelled();
        Outcome { passed, source: source.address(), is_ready_to_lead, errors, room, also_reached }
    }

    /// The trial that could explain what is wrong with ingest, given its status at the last check.
    fn suggested_by(status: &Status, earlier: &Status) -> Option<Self> {
        // A new leader would begin a copy, or a transaction that is partly read, all over again.
        let is_moving = status.checkpoint > earlier.checkpoint && status.copy.is_none();
        let known_failures = if status.term == earlier.term { earlier.scratch_failures } else { 0 };
        match status.phase {
            _ if status.scratch_failures > known_failures => Some(Self::HaveRoom),
            phase if is_unread(phase) || status.sources.iter().any(|it| is_unread(it.phase)) => {
                Some(Self::ReachSource)
            }
            Phase::Streaming if is_moving && status.staleness_ms > Some(LATE_MS) => Some(Self::KeepTime),
            Phase::Streaming
                if status.copy.is_none() && status.staleness_ms.is_some_and(|ms| ms <= LATE_MS) =>
            {
                Some(Self::BeNearSource)
            }
            _ => None,
        }
    }

    fn failure(self) -> &'static str {
        match self {
            Self::ReachSource => "this node cannot connect to a source and another voter can",
            Self::HaveGrants => "this node's login lacks a grant that another voter's has",
            Self::HaveRoom => "a scratch file has failed on this node, and another voter has far more room",
            Self::BeNearSource => "this node is far from the source and another voter is near it",
            Self::KeepTime => {
                "commits are late, and this node is short of processor time while another voter is not"
            }
        }
    }
}

fn is_unread(phase: Phase) -> bool {
    matches!(phase, Phase::Connecting | Phase::Stopped)
}

fn may_lack_a_grant(status: &Status) -> bool {
    status.phase == Phase::Connecting
        || status.sources.iter().any(|it| is_unread(it.phase))
        || status.stopped_because.is_some()
        || status.held_because.is_some()
        || status.deploy.as_ref().is_some_and(|it| it.error.is_some())
}

fn keeps_time() -> bool {
    let deadline = std::time::Instant::now() + 2 * NAPS * NAP;
    (0..NAPS).all(|_| {
        std::thread::sleep(NAP);
        std::time::Instant::now() < deadline
    })
}

/// The other voters that do better in a trial which this node fails. `sources` are the cluster's after the first.
async fn better_voters(node: &Arc<Node>, trial: Trial, sources: &BTreeSet<String>) -> Vec<String> {
    let cluster = node.cluster.status();
    let mut others: Vec<_> = cluster.voters.into_iter().filter(|voter| *voter != cluster.name).collect();
    if trial == Trial::BeNearSource {
        let statuses = node.cluster.members().await.into_iter().filter_map(|member| member.status);
        let far: Vec<_> =
            statuses.filter(|it| Zone::are_far(it.zone.as_ref(), cluster.zone.as_ref())).collect();
        others.retain(|voter| far.iter().any(|it| it.name == *voter));
    }
    if others.is_empty() {
        return others;
    }
    let own = trial.take(node).await;
    if own.passed && (trial != Trial::ReachSource || own.also_reached.is_superset(sources)) {
        return Vec::new();
    }
    let outcomes = node.ask_each::<Outcome>(&others, Question::Trial(trial), TRIAL_LIMIT).await;
    others
        .into_iter()
        .zip(outcomes)
        .filter(|(_, it)| it.as_ref().is_ok_and(|it| it.is_better(&own, trial, sources)))
        .map(|(name, _)| name)
        .collect()
}

/// Whether this node and those of the `others` that answer all fail to connect to the first source, or to the other one that has this id.
pub async fn nobody_reaches_source(node: &Arc<Node>, others: &[String], id: Option<&str>) -> bool {
    let trial = Trial::ReachSource;
    let (own, theirs) =
        tokio::join!(trial.take(node), node.ask_each::<Outcome>(others, Question::Trial(trial), TRIAL_LIMIT));
    !theirs
        .iter()
        .flatten()
        .chain([&own])
        .any(|it| it.passed && id.is_none_or(|id| it.also_reached.contains(id)))
}

/// Keeps handovers apart.
#[derive(Default)]
struct Rest(Option<(Instant, Duration)>);

impl Rest {
    fn is_over(&self) -> bool {
        self.0.is_none_or(|(began, length)| began.elapsed() >= length)
    }

    fn begin(&mut self) {
        let recent = self.0.filter(|(began, _)| began.elapsed() < 2 * LAST_REST);
        self.0 = Some((Instant::now(), recent.map_or(FIRST_REST, |(_, length)| LAST_REST.min(2 * length))));
    }
}

pub async fn hand_over_while_unfit(node: &Arc<Node>) -> Infallible {
    let (mut earlier, mut failures, mut rests) = (Status::default(), (None, 0), <[Rest; 5]>::default());
    // For each trial, the term in which no voter was last found to do better, and when.
    let mut settled = <[Option<(u64, Instant)>; 5]>::default();
    let mut grants_checked = Instant::now();
    loop {
        sleep(CHECK_INTERVAL).await;
        let leader = node.cluster.leadership().borrow().clone();
        let (failed, rounds) = std::mem::take(&mut failures);
        let Some((leader, ingest)) = leader.zip(node.ingest.local()) else {
            grants_checked = Instant::now();
            continue;
        };
        let status = ingest.status();
        let are_grants_due = failed.is_none() && grants_checked.elapsed() >= GRANTS_INTERVAL;
        if are_grants_due || !may_lack_a_grant(&status) {
            grants_checked = Instant::now();
        }
        let checks_grants = may_lack_a_grant(&status) && are_grants_due || failed == Some(Trial::HaveGrants);
        let suggested = Trial::suggested_by(&status, &earlier);
        let trial = if checks_grants && suggested != Some(Trial::HaveRoom) {
            Some(Trial::HaveGrants)
        } else {
            suggested
        };
        let trial = trial.filter(|&trial| rests[trial as usize].is_over());
        earlier = status;
        let Some(trial) = trial.filter(|_| node.cluster.status().voters.len() > 1) else { continue };
        let interval = match trial {
            Trial::BeNearSource => DISTANCE_INTERVAL,
            Trial::ReachSource if !is_unread(earlier.phase) => OUTAGE_INTERVAL,
            _ => Duration::ZERO,
        };
        if settled[trial as usize].is_some_and(|(term, at)| term == leader.term() && at.elapsed() < interval)
            || trial == Trial::BeNearSource && node.cluster.status().zone.is_none()
        {
            continue;
        }
        let (index, incarnation) = (node.machine.index.clone(), leader.incarnation());
        if blocking(move || is_torn_down(&index, incarnation)).await.unwrap_or(true) {
            continue;
        }
        let sources = earlier.sources.iter().skip(1).map(|it| it.id.clone()).collect();
        let successors = better_voters(node, trial, &sources).await;
        if successors.is_empty() {
            settled[trial as usize] = Some((leader.term(), Instant::now()));
            continue;
        }
        let rounds = if failed == Some(trial) { rounds + 1 } else { 1 };
        if rounds < ROUNDS && !matches!(trial, Trial::BeNearSource | Trial::HaveRoom) {
            failures = (Some(trial), rounds);
        } else {
            warn!("{}, so it hands over the lead", trial.failure());
            leader.hand_over_to(successors);
            rests[trial as usize].begin();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_voter_that_reaches_the_first_source_does_better_by_reaching_more() {
        let ids = |count: usize| BTreeSet::from_iter((0..count).map(|it| it.to_string()));
        let outcome = |(passed, count)| Outcome {
            passed,
            source: String::new(),
            is_ready_to_lead: true,
            errors: None,
            room: None,
            also_reached: ids(count),
        };
        let pairs = [
            ((true, 1), (true, 2)),
            ((false, 2), (true, 0)),
            ((false, 1), (false, 2)),
            ((true, 2), (true, 3)),
        ];
        let hands_over =
            pairs.map(|(own, other)| outcome(other).is_better(&outcome(own), Trial::ReachSource, &ids(2)));
        assert_eq!(hands_over, [true, true, false, false]);
    }

    #[test]
    fn a_leader_whose_scratch_file_fails_looks_for_a_voter_with_far_more_room() {
        let status = |term, scratch_failures| Status { term, scratch_failures, ..Status::default() };
        let looks = |now, earlier| Trial::suggested_by(&now, &earlier) == Some(Trial::HaveRoom);
        assert!(looks(status(1, 1), status(1, 0)) && looks(status(2, 1), status(1, 5)));
        assert!(!looks(status(1, 1), status(1, 1)) && !looks(status(2, 0), status(1, 1)));

        let outcome = |room| Outcome {
            passed: false,
            source: String::new(),
            is_ready_to_lead: true,
            errors: None,
            room,
            also_reached: BTreeSet::new(),
        };
        let pairs =
            [(Some(25), Some(860)), (None, Some(1)), (Some(25), Some(40)), (Some(25), None), (None, None)];
        let hands_over =
            pairs.map(|(own, other)| outcome(other).is_better(&outcome(own), Trial::HaveRoom, &[].into()));
        assert_eq!(hands_over, [true, true, false, false, false]);
    }
}
