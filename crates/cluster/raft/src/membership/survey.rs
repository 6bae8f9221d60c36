//! Asks every known node for its state.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{Report, Survey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::archiving::seen::Sighting;
use crate::identity::NodeIdentity;
use crate::leases::Leases;
use crate::membership::report::Reporter;
use crate::peer::{Details, Peers, Reply, Request, TrafficClass, unexpected_reply};
use crate::tasks::Tasks;
use crate::{Error, Member};

const PATIENCE: Duration = Duration::from_millis(400);
/// For how long a node whose call timed out is not waited for again.
const UNRESPONSIVE_TIME: Duration = Duration::from_secs(1);
const NAME_INTERVAL: Duration = Duration::from_secs(2);
/// Well within the time for which a sole voter waits before it starts.
const CALL_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// The first voters, and every member that any of them knows of.
    Members,
    /// Read replicas too.
    Everyone,
}

/// What a survey does about a peer that has been late, and may take many seconds to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LatePeers {
    Await,
    Skip,
}

pub struct Answers {
    /// Holds `own` under this node's name, if that is known.
    pub survey: Survey,
    /// Has an entry for each report, strangers' too.
    pub details: BTreeMap<String, Details>,
    /// Made after all the others.
    pub own: Report,
}

pub struct Surveyor {
    identity: Arc<NodeIdentity>,
    reporter: Arc<Reporter>,
    peers: Arc<Peers>,
    tasks: Tasks,
    /// Nodes whose last call timed out, each with whether a call to it is under way in the background.
    unresponsive: Leases<bool>,
    names_checked_at: Mutex<Instant>,
}

impl Surveyor {
    pub fn new(
        identity: Arc<NodeIdentity>,
        reporter: Arc<Reporter>,
        peers: Arc<Peers>,
        tasks: Tasks,
    ) -> Self {
        Self {
            identity,
            reporter,
            peers,
            tasks,
            unresponsive: Leases::default(),
            names_checked_at: Instant::now().into(),
        }
    }

    pub async fn ask(&self, name: &str) -> Result<(Report, Details), Error> {
        if self.identity.confirmed_name().as_deref() == Some(name) {
            return Ok((self.reporter.report(), self.reporter.details()));
        }
        self.call(name).await
    }

    async fn call(&self, name: &str) -> Result<(Report, Details), Error> {
        let call =
            self.peers.call(name, TrafficClass::Control, Request::Report { caller: self.identity.name() });
        let began = Instant::now();
        let reply = timeout(self.patience(name), call).await.unwrap_or_else(|_| Err(no_answer(name)));
        // With a late peer, the connection may give up before this call does.
        if reply.is_err() && began.elapsed() >= PATIENCE {
            self.unresponsive.renew(name, false, UNRESPONSIVE_TIME);
        } else {
            self.unresponsive.remove(name);
        }
        let Reply::Report { report, details, caller_ip } = reply? else { return Err(unexpected_reply()) };
        self.identity.note_answer(name, report.process, caller_ip);
        self.peers.revisions.note_peer(name, details.revision);
        self.peers.revisions.check_peer(name, details.revision).map_err(Error::Unavailable)?;
        Ok((*report, *details))
    }

    fn patience(&self, name: &str) -> Duration {
        self.peers.detector().stretch(name, PATIENCE)
    }

    /// Like `ask`, but a node whose last call timed out is called in the background, and counts as silent meanwhile.
    async fn ask_unless_unresponsive(self: &Arc<Self>, name: &str) -> Result<(Report, Details), Error> {
        let Some(is_being_called) = self.unresponsive.current().remove(name) else {
            return self.ask(name).await;
        };
        if !is_being_called {
            self.unresponsive.renew(name, true, self.patience(name) + UNRESPONSIVE_TIME);
            let (surveyor, name) = (self.clone(), name.to_owned());
            self.tasks.spawn(async move { drop(surveyor.call(&name).await) });
        }
        Err(no_answer(name))
    }

    /// Keeps calling a voter's own name, each time on a new connection, to notice if that moves to another process.
    pub async fn watch_own_name(&self, name: &str) -> Infallible {
        loop {
            sleep(NAME_INTERVAL).await;
            self.call_afresh(name).await;
        }
    }

    /// For a read replica, which nobody would find under a name that leads to another.
    pub async fn check_own_name(&self) {
        if let Some(name) = self.identity.confirmed_name() {
            self.call_afresh(&name).await;
        }
    }

    /// For a read replica. Another that was given the same name may start later.
    pub async fn watch_advertised_name(&self) -> Infallible {
        while self.identity.advertised_name().is_some() {
            sleep(NAME_INTERVAL).await;
            self.check_own_name().await;
        }
        std::future::pending().await
    }

    async fn call_afresh(&self, name: &str) {
        self.peers.hang_up(name, TrafficClass::Control);
        let _ = self.call(name).await;
    }

    /// An open connection does not follow DNS. So a node without a leader now and then dials its own name again, and any two
    /// voters' names that one process has answered to.
    fn check_names(self: &Arc<Self>, survey: &Survey) {
        let mut checked_at = self.names_checked_at.lock();
        if checked_at.elapsed() < NAME_INTERVAL {
            return;
        }
        *checked_at = Instant::now();
        let is_voter = |name: &String| {
            self.identity.seeds().contains(name)
                || survey.reports.values().any(|it| it.membership.has_voter(name))
        };
        let voters = Vec::from_iter(survey.reports.iter().filter(|(name, _)| is_voter(name)));
        let shared = voters.iter().filter(|(name, it)| {
            voters.iter().any(|(other, theirs)| other != name && theirs.process == it.process)
        });
        let own = self.identity.confirmed_name().filter(is_voter);
        for name in BTreeSet::from_iter(shared.map(|&(name, _)| name.clone()).chain(own)) {
            let surveyor = self.clone();
            self.tasks.spawn(async move { surveyor.call_afresh(&name).await });
        }
    }

    pub async fn survey(&self, reach: Reach) -> Answers {
        self.gather(reach, Vec::new(), |name| async move { (self.ask(&name).await, name) }).await
    }

    /// For a node that surveys again and again, and so must not wait for a dead machine each time. Also asks `others`.
    pub async fn quick_survey(
        self: &Arc<Self>,
        reach: Reach,
        others: Vec<String>,
        late: LatePeers,
    ) -> Answers {
        let limit = if late == LatePeers::Skip { PATIENCE } else { Duration::MAX };
        let ask = |name: String| async move {
            let answer = timeout(limit, self.ask_unless_unresponsive(&name)).await;
            (answer.unwrap_or_else(|_| Err(no_answer(&name))), name)
        };
        let answers = self.gather(reach, others, ask).await;
        self.check_names(&answers.survey);
        answers
    }

    async fn gather<F>(&self, reach: Reach, others: Vec<String>, ask: impl Fn(String) -> F) -> Answers
    where
        F: Future<Output = (Result<(Report, Details), Error>, String)>,
    {
        let known_to = |report: &Report, details: &Details| {
            let callers = details.callers.iter().filter(|_| reach == Reach::Everyone).cloned();
            report
                .membership
                .members()
                .into_iter()
                .filter(|_| !details.has_borrowed_members)
                .chain(callers)
                .collect::<Vec<_>>()
        };
        let own = self.reporter.report();
        let mut names = known_to(&own, &self.reporter.details());
        names.extend(self.identity.seeds().iter().cloned().chain(others));
        let (mut survey, mut all_details) = (Survey::default(), BTreeMap::new());
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for name in names.drain(..).filter(|name| asked.insert(name.clone())) {
                calls.push(ask(name));
            }
            match calls.next().await {
                Some((Ok((report, details)), name)) => {
                    let known = known_to(&report, &details);
                    if survey.add(&own, name.clone(), report) {
                        names = known;
                    }
                    all_details.insert(name, details);
                }
                Some((Err(Error::Unavailable(reason)), name)) => _ = survey.silent.insert(name, reason),
                Some((Err(error), name)) => {
                    _ = survey.silent.insert(name.clone(), format!("{name}: {error}"))
                }
                None => break,
            }
        }
        let own = self.reporter.report();
        if let Some(name) = self.identity.confirmed_name() {
            survey.reports.insert(name.clone(), own.clone());
            all_details.insert(name, self.reporter.details());
        }
        Answers { survey, details: all_details, own }
    }

    /// Every voter and read replica, voters first.
    pub async fn members(&self) -> Vec<Member> {
        let Answers { mut survey, mut details, own } = self.survey(Reach::Everyone).await;
        if survey.reports.values().all(|report| report.process != own.process) {
            survey.reports.insert(self.identity.label(), own);
            details.insert(self.identity.label(), self.reporter.details());
        }
        details.retain(|name, _| survey.reports.contains_key(name));
        let (voters, learners) = match survey.leader().or_else(|| survey.most_advanced()) {
            Some((_, report)) => (report.membership.voters(), report.membership.learners.clone()),
            None => (self.identity.seeds().clone(), BTreeSet::new()),
        };
        let listed = || voters.iter().chain(&learners);
        let front = details.values().filter_map(|it| Some(it.status.read()?.applied)).max().unwrap_or(0);
        let outdated = self.peers.revisions.outdated_peers();
        let member = |name: &String| {
            let status = details.get(name).and_then(|it| it.status.read());
            let lag = status.as_ref().map(|status| front - status.applied);
            Member {
                name: name.clone(),
                voter: voters.contains(name),
                status,
                lag,
                is_outdated: outdated.contains(name),
            }
        };
        // A node may have been reached under several names.
        let mut seen: BTreeSet<u64> =
            listed().filter_map(|name| Some(survey.reports.get(name)?.process)).collect();
        let others = survey.reports.iter().filter(|(_, report)| seen.insert(report.process));
        let unlisted = outdated.iter().filter(|name| !voters.contains(*name) && !learners.contains(*name));
        listed().chain(others.map(|(name, _)| name)).chain(unlisted).map(member).collect()
    }

    pub fn nameless_outdated_peers(&self) -> BTreeSet<String> {
        self.peers.revisions.nameless_outdated_peers()
    }

    pub async fn archive_sightings(&self) -> Vec<Sighting> {
        self.survey(Reach::Members).await.details.into_values().filter_map(|it| it.archive).collect()
    }

    /// Those of `names` under which no node of this cluster answers.
    pub async fn absent(&self, mut names: Vec<String>) -> Vec<String> {
        let ask = |name: String| async move { (self.ask(&name).await, name) };
        let survey = self.gather(Reach::Members, names.clone(), ask).await.survey;
        names.retain(|name| !survey.reports.contains_key(name));
        names
    }

    /// The names of all members, and of the read replicas that have called lately, whether or not they answer now.
    pub async fn known_names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.members().await.into_iter().map(|member| member.name).collect();
        let Answers { survey, details, .. } = self.survey(Reach::Everyone).await;
        let has_called = |name: &String| {
            !survey.strangers.contains_key(name)
                && survey.reports.keys().any(|it| details[it].callers.contains(name))
        };
        let silent: Vec<_> =
            survey.silent.keys().filter(|it| has_called(it) && !names.contains(it)).cloned().collect();
        names.extend(silent);
        names
    }

    /// On the leader, keeps calling the nodes that Raft does not. So one that was emptied, and whose `--peers` lists
    /// only itself, finds the cluster. Those that have been `following` within the given time need no call.
    pub async fn call_outsiders(&self, following: impl Fn(Duration) -> BTreeSet<String>) -> Infallible {
        loop {
            let membership = self.reporter.report().membership;
            let mut outsiders = self.identity.seeds().clone();
            outsiders.extend(self.reporter.callers());
            let following = following(CALL_INTERVAL);
            outsiders.retain(|name| !membership.has_member(name) && !following.contains(name));
            futures::future::join_all(outsiders.iter().map(|name| self.ask(name))).await;
            sleep(CALL_INTERVAL).await;
        }
    }
}

fn no_answer(name: &str) -> Error {
    Error::unavailable(format!("{name}: no answer"))
}
