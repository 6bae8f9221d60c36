//! The operator does what `status` asks for, and a run fails if that is asked without cause. In a storm the operator also deploys and
//! verifies, and an app asks for write checkpoints.

use std::sync::Arc;

use bucketsync_ingest::{Phase, ProblemKind, Reply, Request, Status};
use bucketsync_model::WriteRequest;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::judge::Repertoire;
use crate::network::{address, node_named};
use crate::node::{Disks, Process};
use crate::postgres::Postgres;
use crate::postgres::database::UPLOADER;
use crate::topology::{FIRST, Topology};
use crate::workload::Workload;
use crate::world::World;

/// Between two looks at the leader's `status`, in milliseconds.
pub const LOOK_INTERVAL: u64 = 500;
/// How long ingest has to catch up at the end of a run.
const SETTLING: u64 = 30_000;

pub struct Deploy {
    pub config: String,
    /// When it was asked for.
    pub at: u64,
}

/// What `status` may ask for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Advice {
    /// For the source in this place.
    Adopt(usize),
    /// The nodes may have lost a config.
    DeployAgain,
    /// The config in the nodes' file was refused, as after a migration.
    DeployFirst,
}

/// One node's time as the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Term {
    node: usize,
    process: u64,
    number: u64,
}

pub struct Operator {
    rng: SmallRng,
    /// The first is the config in the nodes' file.
    pub deploys: Vec<Deploy>,
    repertoire: Repertoire,
    /// What the last look found. It acts on what it sees twice.
    advice: Option<Advice>,
    /// The term at the last look, and when it was first seen.
    term: Option<(Term, u64)>,
    /// The sources at which a standby that had just been restarted has been promoted, each with the term that was reading it then. To any
    /// other term, the standby of a restored backup looks the same.
    new_standbys: Vec<(usize, Option<Term>)>,
    /// The highest write checkpoint that has been answered, and when it was asked for.
    last_write: Arc<Mutex<(u64, u64)>>,
}

impl Operator {
    pub fn new(seed: u64, topology: Topology, sources: &[Postgres]) -> Self {
        let (mut rng, repertoire) =
            (SmallRng::seed_from_u64(seed.rotate_left(17)), Repertoire::new(seed, topology, sources));
        let deploys = vec![Deploy { config: repertoire.draw(&mut rng), at: 0 }];
        let (advice, term, new_standbys, last_write) = Default::default();
        Self { rng, deploys, repertoire, advice, term, new_standbys, last_write }
    }
}

fn advice_in(status: &Status, sources: &[Postgres]) -> Option<Advice> {
    let problems = status.problems.iter().map(|it| &it.message);
    let says = |words| problems.clone().chain(&status.stopped_because).any(|it| it.contains(words));
    // Other problems may quote a refusal, and are of no source.
    let refusals = status.problems.iter().filter(|it| it.kind == ProblemKind::SourceIdentity);
    let refusals = refusals.filter(|it| it.message.contains("run `bucketsync adopt"));
    let place = |id: Option<&str>| sources.iter().position(|it| Some(it.id) == id).unwrap_or(FIRST);
    let wants_deploy = says("until you run `bucketsync deploy`");
    // The others are not looked at again until the first is read.
    let refused =
        refusals.map(|it| place(it.source.as_deref())).min().filter(|it| *it == FIRST || !wants_deploy);
    if let Some(source) = refused {
        Some(Advice::Adopt(source))
    } else if wants_deploy {
        Some(Advice::DeployAgain)
    } else {
        (status.phase == Phase::AwaitingConfig).then_some(Advice::DeployFirst)
    }
}

impl World {
    fn leading_process(&self) -> Option<&Process> {
        self.nodes[self.leader()?].process.as_ref()
    }

    fn term(&self) -> Option<Term> {
        let (node, process) = self.leader().zip(self.leading_process())?;
        let number = process.workload.cluster.leadership().borrow().as_ref()?.term();
        Some(Term { node, process: process.id, number })
    }

    /// The standby that has just been promoted had been restarted just before.
    pub fn make_standby_new(&mut self, source: usize) {
        let server = &mut self.around.sources[source].lock();
        server.make_standby_new();
        let reader = self.operator.term.filter(|(term, since)| server.past.is_followed_by(term.node, *since));
        self.operator.new_standbys.push((source, reader.map(|(term, _)| term)));
    }

    pub fn ingest_status(&self) -> Option<Status> {
        let process = self.leading_process()?;
        process.inside(|_| Some(process.workload.handle()?.status()))
    }

    fn send(&self, request: Request) {
        let ask = |workload: Workload| async move {
            workload
                .request(request)
                .await
                .inspect_err(|refusal| tracing::warn!("operator: refused: {refusal}"))
        };
        self.leading_process().map(|process| process.spawn(ask));
    }

    /// Runs `adopt` or `deploy` if the leader's `status` asks for that.
    pub fn answer_leader(&mut self) {
        let (status, term) = (self.ingest_status(), self.term());
        let has_lost_disks = self.nodes.iter().any(|node| node.has_ever_forgotten);
        let Operator { term: seen, new_standbys, .. } = &mut self.operator;
        *seen = term.map(|term| seen.filter(|it| it.0 == term).unwrap_or((term, self.now)));
        new_standbys
            .retain(|(source, _)| has_lost_disks || !self.around.sources[*source].lock().past.is_settled());
        let advice = status.as_ref().and_then(|it| advice_in(it, &self.around.sources));
        let is_lasting = std::mem::replace(&mut self.operator.advice, advice) == advice;
        let (Some(advice), Some(status), true) = (advice, status, is_lasting) else { return };
        let source = if let Advice::Adopt(source) = advice { source } else { FIRST };
        let has_missed_promotion = self.operator.new_standbys.iter().any(|it| it.0 == source && it.1 != term);
        let (branch, may_have_lost, has_seemed_restored) = {
            let server = self.around.sources[source].lock();
            let past = &server.past;
            let may_have_lost = past.forgot_at.is_some()
                || past.has_lacked_readers_slot && has_lost_disks
                || past.has_copied_old_primary
                // A slot is proof, unless old disks know another.
                || has_missed_promotion && (server.slots.is_empty() || has_lost_disks);
            let is_open = has_lost_disks || !past.is_settled();
            (server.branch(), may_have_lost && is_open, past.has_seemed_restored && is_open)
        };
        let (what, has_cause) = match advice {
            Advice::Adopt(_) => ("`adopt` when asked", may_have_lost || has_seemed_restored),
            Advice::DeployAgain => ("`deploy` when asked", has_lost_disks || has_seemed_restored),
            Advice::DeployFirst => ("`deploy` to a cluster that had no config", true),
        };
        if !has_cause {
            return self.condemn(format!("an operator is needed without cause: {status:?}"));
        }
        tracing::warn!(ms = self.now, source, status.stopped_because, "operator: {what}");
        self.count(what);
        self.operator.advice = None;
        if let Advice::Adopt(_) = advice {
            self.around.ledger.lock().note_adoption(source, branch);
            let id = self.around.sources[source].id.into();
            self.send(if status.sources.is_empty() { Request::Adopt } else { Request::AdoptSource { id } });
        } else {
            let current = self.operator.deploys.last().expect("the file is the first").config.clone();
            self.deploy(current);
        }
    }

    /// In a storm. `deploys` is the chance of one in this tick.
    pub fn keep_leader_busy(&mut self, deploys: f64) {
        let Operator { rng, deploys: earlier, repertoire, .. } = &mut self.operator;
        if rng.random_bool(deploys) {
            // Half of them go back to a recent config, which may be on standby.
            let recent = earlier.iter().rev().nth(rng.random_range(1..3)).filter(|_| rng.random());
            let config = recent.map_or_else(|| repertoire.draw(rng), |it| it.config.clone());
            self.deploy(config);
        }
        match self.operator.rng.random_range(0..750) {
            choice @ 0..2 => _ = self.verify(choice == 0),
            2..12 => self.write_checkpoint(),
            _ => {}
        }
    }

    pub fn deploy(&mut self, config: String) {
        if self.leader().is_some() {
            self.operator.deploys.push(Deploy { config: config.clone(), at: self.now });
            self.send(Request::DeployBeforeMigration { config });
        }
    }

    /// The task says whether it found all to be well.
    fn verify(&self, repair: bool) -> Option<tokio::task::JoinHandle<bool>> {
        Some(self.leading_process()?.spawn(|workload| async move {
            let Ok(reply) = workload.request(Request::Verify { repair }).await else { return false };
            let judge = &mut workload.around.judge.lock();
            match &reply {
                Reply::Verify(report) if report.rows_differing == 0 => judge.count("verifications"),
                other => judge.condemn(format!("verify found {other:?}")),
            }
            matches!(reply, Reply::Verify(report) if report.problems.is_empty())
        }))
    }

    /// Its answer must follow all that has committed, and every number that has been given out.
    fn write_checkpoint(&self) {
        let (Some(process), last) = (self.leading_process(), self.operator.last_write.clone()) else {
            return;
        };
        // A source that this leader's settings lack is not written to yet.
        let sources = self.around.sources[..process.workload.around.listed].iter().map(Postgres::lock);
        let written = Vec::from_iter(sources.map(|server| (server.branch(), server.visible - 1)));
        let (now, (before, before_at), request) = (self.now, *last.lock(), WriteRequest::Assign);
        let request =
            Request::WriteCheckpoint { user_id: UPLOADER.into(), client_id: "client".into(), request };
        process.spawn(|workload| async move {
            let Ok(reply) = workload.request(request).await else { return };
            let around = &workload.around;
            let (forgot_at, judge) = (around.sources[FIRST].lock().past.forgot_at, &mut around.judge.lock());
            // If the source has forgotten its ceiling, the disks may have too.
            let is_forgotten = forgot_at >= Some(before_at) && judge.has_seen_disaster();
            match reply {
                Reply::WriteCheckpoint(number) if number > before || is_forgotten => {
                    judge.count("write checkpoints");
                    let entry = workload.machine.shared_chain().last.id;
                    around.ledger.lock().demand_commits(entry, &written, judge);
                    let mut last = last.lock();
                    *last = if is_forgotten { (number, now) } else { (number, now).max(*last) };
                }
                other => judge.condemn(format!("{other:?} came after write checkpoint {before}")),
            }
        });
    }

    /// The app stops writing. The last checkpoint must come to have exactly its rows, with nothing held or pending.
    pub fn settle(&mut self) {
        self.apps.iter_mut().for_each(|app| app.writes = 0.0);
        let (deadline, mut verification) = (self.now + SETTLING, None);
        while !self.is_condemned() {
            self.tick();
            if self.now > deadline {
                return self.condemn(format!("ingest has not recovered: {:?}", self.ingest_status()));
            }
            match verification.as_mut().map(FutureExt::now_or_never) {
                None if self.now.is_multiple_of(100) => verification = self.verify(false),
                None | Some(None) => {}
                Some(Some(Ok(true))) if self.is_current() => return,
                Some(Some(_)) => verification = None,
            }
        }
    }

    /// A cluster that has settled must be able to switch to a new config.
    pub fn deploy_once_more(&mut self) {
        let config = self.operator.repertoire.draw(&mut self.operator.rng);
        if !self.is_condemned() {
            self.deploy(config.clone());
        }
        let deadline = self.now + SETTLING;
        while !self.is_condemned() && !self.serves(&config) {
            self.tick();
            if self.now > deadline {
                self.condemn(format!("the last deploy has not ended: {:?}", self.ingest_status()));
            }
        }
        self.settle();
    }

    fn serves(&self, config: &str) -> bool {
        let Some(process) = self.leading_process() else { return false };
        let ledger = self.around.ledger.lock();
        ledger
            .checkpoint_at(process.workload.machine.shared_chain().last.id)
            .is_some_and(|it| it.catalog.config == config)
    }

    fn is_current(&self) -> bool {
        let Some(process) = self.leading_process() else { return false };
        let ledger = self.around.ledger.lock();
        let checkpoint = ledger.checkpoint_at(process.workload.machine.shared_chain().last.id);
        self.ingest_status().is_some_and(|it| it.deploy.is_none())
            && checkpoint.is_some_and(|it| it.is_current(&self.around.sources))
    }

    /// Does as the manual says for a node that asks for an operator, which only great damage may cause.
    pub fn follow_advice(&mut self) {
        self.correct_peers();
        let reasons = self.processes().filter_map(|(at, process)| Some((at, process.status().waiting_for?)));
        let is_archived = self.audit.has_cluster_of(self.record().as_ref());
        // The archive then has what is missing, and the node must fetch that by itself, unless it holds another cluster's data.
        let history = self.record().map(|it| format!("{:016x}", it.history));
        let has_other_data = |at: usize| {
            let own = self.nodes[at].process.as_ref().and_then(|it| it.status().history);
            own.is_some() && own != history
        };
        let is_needless = |at, reason: &str| {
            is_archived && reason.contains("no voter has a usable log") && !has_other_data(at)
        };
        let wants_teardown = |reason: &str| {
            ["it is empty", "it has no log", "but the learner"].iter().any(|it| reason.contains(it))
        };
        // A deposed leader reads on until it finds out.
        let is_passing = |reason: &str| reason.contains("another cluster is reading");
        let is_disputed = |reason: &str| reason.contains("empty the voters' data directories");
        let asks = |at, reason: &str| {
            reason.starts_with("an operator") && !is_needless(at, reason) && !is_passing(reason)
                || wants_teardown(reason) && !is_archived
                || is_disputed(reason)
        };
        let asking: Vec<_> = reasons.filter(|(at, reason)| asks(*at, reason)).collect();
        for (at, reason) in asking {
            if !self.around.judge.lock().has_seen_disaster() {
                return self.condemn(format!("node {at} is waiting for {reason}"));
            }
            if wants_teardown(&reason) {
                self.count("teardowns beside an empty archive");
                return self.replace_record(None);
            }
            self.count("nodes emptied on their own advice");
            let is_named = |node: &usize| reason.contains(&format!("{} holds data", address(*node)));
            let holder = (0..self.nodes.len()).find(is_named);
            std::iter::once(at).chain(holder).for_each(|node| self.replace_disks(node, Disks::empty()));
        }
    }

    /// If a node is empty and lists only itself, and the record may be a copy, then it is just like a staging node on a dump of
    /// production. It must call nobody. So its `--peers` has to be corrected as it asks, if no log names it either: because every voter
    /// is such a node, or because it is a learner that only the record names.
    fn correct_peers(&mut self) {
        let asks = |&at: &usize| {
            let reason = self.nodes[at].process.as_ref().and_then(|it| it.status().waiting_for);
            self.nodes[at].has_listed_only_itself
                && reason.is_some_and(|it| it.contains("list those in --peers"))
        };
        let is_awaited = |&at: &usize| {
            let words = format!("{} to take part", address(at));
            self.processes().any(|(_, it)| it.status().waiting_for.is_some_and(|it| it.starts_with(&words)))
        };
        let Some(record) = self.record().filter(|it| it.may_be_copy) else { return };
        let nodes = match self.excuses.voters.iter().all(asks) {
            true => Vec::from_iter(self.excuses.voters.iter().copied()),
            // Voters whose disks are sound have no cause to wait for a learner.
            false if !self.around.judge.lock().has_seen_disaster() => return,
            false => {
                record.learners.iter().map(|it| node_named(it)).filter(asks).filter(is_awaited).collect()
            }
        };
        if !nodes.is_empty() {
            self.count("lists of peers corrected");
            nodes.into_iter().for_each(|at| self.stop(at));
        }
    }
}
