//! Tablets that wander between nodes. At every checkpoint a tablet must have its user's rows of one commit of each source, and
//! neither those commits nor the sync config may go back unasked.

use std::collections::BTreeMap;

use bucketsync_client::Mode;
use bucketsync_drill::{Breach, Reader};
use bucketsync_ingest::Request;
use bucketsync_model::OpId;
use futures::FutureExt;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::judge::{Checkpoint, Judge};
use crate::node::Process;
use crate::operator::Deploy;
use crate::postgres::FakeServer;
use crate::topology::FIRST;
use crate::workload::Workload;

pub const USERS: u32 = 3;
/// A tablet that has had no checkpoint for this many milliseconds connects again, since its rows may just not have changed.
const PATIENCE: u64 = 2000;

/// A connection, or an attempt at one.
struct Visit {
    node: usize,
    process: u64,
    began: u64,
    /// Until it has finished, the tablet is waiting for the node's read barrier.
    barrier: Option<JoinHandle<bool>>,
}

pub struct Tablet {
    reader: Reader,
    visit: Option<Visit>,
    offline_until: u64,
    pub completed: OpId,
    /// What the ledger has for that.
    checkpoint: Checkpoint,
    /// The earliest of the operator's deploys that its config can be.
    deploy: usize,
    /// It has connected without a barrier since, and so may get a lower checkpoint than one that was only announced.
    has_skipped_barrier: bool,
    /// When it last completed a checkpoint.
    pub verified_at: u64,
}

/// What a tablet meets in one step.
pub struct Scene<'a> {
    pub now: u64,
    /// `None` for a node that is down or paused.
    pub processes: &'a [Option<&'a Process>],
    pub deploys: &'a [Deploy],
    /// Whether tablets drop out now and then.
    pub is_stormy: bool,
}

impl Tablet {
    pub fn new(user: u32, sources: usize) -> Self {
        let mut reader = Reader::new(user, Mode::Full);
        reader.user_id = user.to_string();
        Self {
            reader,
            visit: None,
            offline_until: 0,
            completed: OpId::ZERO,
            checkpoint: Checkpoint::empty(sources),
            deploy: 0,
            has_skipped_barrier: false,
            verified_at: 0,
        }
    }

    fn leave(&mut self) {
        self.visit = None;
        self.reader.cut();
    }

    pub fn leave_node(&mut self, node: usize) {
        if self.visit.as_ref().is_some_and(|visit| visit.node == node) {
            self.leave();
        }
    }

    pub fn step(&mut self, scene: &Scene, rng: &mut SmallRng) -> Result<(), String> {
        let Scene { now, processes, .. } = *scene;
        if scene.is_stormy && rng.random_bool(0.02) {
            self.leave();
            self.offline_until = now + if rng.random_bool(0.1) { 5000 } else { 0 };
        }
        if self
            .visit
            .as_ref()
            .is_some_and(|it| it.barrier.is_none() && now > it.began.max(self.verified_at) + PATIENCE)
        {
            self.leave();
        }
        let Some(visit) = &mut self.visit else {
            let node = rng.random_range(0..processes.len());
            if let Some(process) = processes[node].filter(|_| now >= self.offline_until) {
                let barrier = Some(process.spawn(|workload| async move { workload.barrier().await }));
                self.visit = Some(Visit { node, process: process.id, began: now, barrier });
            }
            return Ok(());
        };
        let Some(process) = processes[visit.node] else { return Ok(()) };
        let serves_stale = process.serves_stale();
        let skips_barrier =
            serves_stale && visit.barrier.is_some() && self.reader.is_covered_by(&process.hub);
        let has_passed = match visit.barrier.as_mut().map(FutureExt::now_or_never) {
            _ if skips_barrier => true,
            Some(None) => return Ok(()),
            Some(Some(passed)) => passed.unwrap_or(false),
            None => true,
        };
        if !has_passed || process.id != visit.process || !process.workload.is_ready() && !serves_stale {
            self.leave();
            return Ok(());
        }
        let (is_new, workload) = (visit.barrier.take().is_some(), &process.workload);
        let judge = &workload.around.judge;
        if is_new && self.is_past(process) {
            judge.lock().count("tablets that were ahead of a restored cluster");
            let leaders = processes.iter().flatten().filter(|it| it.workload.handle().is_some());
            leaders.for_each(|it| drop(it.spawn(|it| async move { it.request(Request::OpenEra).await })));
            self.leave();
            self.offline_until = now + 50;
            return Ok(());
        }
        let connected = if is_new { self.reader.connect(&process.hub) } else { Ok(()) };
        let lines = rng.random_range(1..12);
        self.has_skipped_barrier |= skips_barrier;
        match connected.and_then(|()| self.read(lines, workload)) {
            Err(Breach::Server(_)) if workload.machine.is_unfilled() => {
                judge.lock().count("reads that lost their peer");
                self.leave();
            }
            Err(breach) => return Err(breach.to_string()),
            Ok(None) => {}
            Ok(Some(checkpoint)) => {
                self.judge(checkpoint, workload, scene.deploys)?;
                (self.completed, self.has_skipped_barrier, self.verified_at) = (checkpoint, false, now);
                judge.lock().count("checkpoints compared with the source");
                if serves_stale {
                    judge.lock().count("checkpoints from a node without a majority");
                }
                if workload.machine.store.is_filling() {
                    judge.lock().count("checkpoints from a node that was filling");
                }
            }
        }
        Ok(())
    }

    /// Whether the server would first have an era opened, to get above a position of a lost history.
    fn is_past(&self, process: &Process) -> bool {
        let Ok(history) = process.hub.history() else { return false };
        let snapshot = process.hub.store().snapshot();
        let newest = history.newest_lost(&self.reader.next_request().buckets, &snapshot);
        newest.is_some_and(|newest| snapshot.checkpoint().era() <= newest.era())
    }

    fn read(&mut self, lines: usize, workload: &Workload) -> Result<Option<OpId>, Breach> {
        // Only a completed checkpoint shows in its requests, so after a loss on both sides nobody knows of one that was announced.
        let may_be_lower = |checkpoint| {
            self.has_skipped_barrier
                || workload.around.sources[FIRST].lock().past.may_lack_ids_above(checkpoint)
        };
        match self.reader.read_unjudged(lines) {
            Err(Breach::WentBack(checkpoint)) if may_be_lower(checkpoint) && checkpoint >= self.completed => {
                self.reader.tablet.take_counters();
                Ok(Some(checkpoint))
            }
            outcome => outcome,
        }
    }

    /// The ledger has matched the checkpoint's buckets with a commit.
    fn judge(&mut self, id: OpId, workload: &Workload, deploys: &[Deploy]) -> Result<(), String> {
        let around = &workload.around;
        let (ledger, judge) = (&around.ledger.lock(), &mut around.judge.lock());
        let checkpoint = ledger.checkpoint_named(id, workload.machine.shared_chain().last.id, judge);
        let checkpoint = checkpoint.ok_or_else(|| format!("no leader published checkpoint {id}"))?;
        let rows = self.reader.tablet.rows();
        let rows =
            rows.map(|(row, data)| ((row.table.to_string(), row.id.to_string()), xxh3_64(data.as_bytes())));
        let (rows, expected) = (BTreeMap::from_iter(rows), checkpoint.rows_of(&self.reader.user_id)?);
        let is_right = |row| rows.get(row).zip(expected.get(row)).is_some_and(|(has, may)| may.contains(has));
        if let Some(row) = rows.keys().chain(expected.keys()).find(|row| !is_right(*row)) {
            let (has, should) = (rows.get(row), expected.get(row));
            return Err(format!(
                "at checkpoint {id} its row {row:?} is {has:?}, and should be one of {should:?}"
            ));
        }
        if !judge.descends(checkpoint.entry, self.checkpoint.entry) {
            judge.count("tablets that had a lost checkpoint");
            for (nth, source) in around.sources.iter().enumerate() {
                self.judge_commit(checkpoint, (nth, ledger.last_adoption(nth)), &source.lock(), judge)?;
            }
        }
        if checkpoint.is_partial() {
            judge.count("checkpoints served beside a part of a commit");
        }
        self.judge_config(checkpoint, deploys, &around.sources[FIRST].lock(), judge)?;
        self.checkpoint = checkpoint.clone();
        Ok(())
    }

    /// The log has lost the tablet's last checkpoint. So commits may go back, but only those that the source has lost too.
    fn judge_commit(
        &self,
        checkpoint: &Checkpoint,
        (source, adopted): (usize, Option<usize>),
        server: &FakeServer,
        judge: &mut Judge,
    ) -> Result<(), String> {
        let (before, now) = (&self.checkpoint.shares[source].reach, &checkpoint.shares[source]);
        if now.match_from(before, server).is_some() {
            return Ok(());
        }
        // The ledger keeps to the old branch while it can, and a few rows may fit one of its commits by chance.
        let has_left_branch =
            !before.is_on(now.reach.newest(server).0, server) || adopted > Some(before.newest(server).0);
        let lacking = (before.oldest_branch()..=server.branch()).filter(|&it| !before.is_on(it, server));
        if !has_left_branch || now.match_from(&before.kept_by(lacking, server), server).is_none() {
            return Err(format!("its rows of source {source} went back from {before:?} to {:?}", now.reach));
        }
        judge.count("commits that both sides had lost");
        Ok(())
    }

    /// Only a source that forgot a deploy with no sign of a restore may let the cluster undo it, and only if the disks lost it too.
    fn judge_config(
        &mut self,
        checkpoint: &Checkpoint,
        deploys: &[Deploy],
        server: &FakeServer,
        judge: &mut Judge,
    ) -> Result<(), String> {
        let is_served = |deploy: &Deploy| deploy.config == checkpoint.catalog.config;
        if let Some(later) = deploys[self.deploy..].iter().position(is_served) {
            self.deploy += later;
            return Ok(());
        } else if server.past.forgot_unseen_at < Some(deploys[self.deploy].at)
            || !judge.has_excused_loss_since(deploys[self.deploy].at)
        {
            return Err(format!("the deploy at {} ms was undone unasked", deploys[self.deploy].at));
        }
        judge.count("deploys that both sides had lost");
        self.deploy = deploys.iter().position(is_served).ok_or("nobody deployed its config")?;
        Ok(())
    }
}
