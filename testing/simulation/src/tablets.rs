//! Tablets that wander between nodes, and compare their rows with the source at every checkpoint.

use bucketsync_client::Mode;
use bucketsync_drill::{Breach, Reader, Source};
use bucketsync_model::OpId;
use futures::FutureExt;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::task::JoinHandle;

use crate::node::Process;

/// A connection, or an attempt at one.
struct Visit {
    node: usize,
    process: u64,
    /// Until it has finished, the tablet is waiting for the node's read barrier.
    barrier: Option<JoinHandle<bool>>,
}

pub struct Tablet {
    reader: Reader,
    visit: Option<Visit>,
    offline_until: u64,
    completed: OpId,
    /// It has connected without a barrier since, and so may get a lower checkpoint than one that was only announced.
    has_skipped_barrier: bool,
    /// When it last completed a checkpoint.
    pub verified_at: u64,
}

impl Tablet {
    pub fn new(user: u32) -> Self {
        Self {
            reader: Reader::new(user, Mode::Full),
            visit: None,
            offline_until: 0,
            completed: OpId::ZERO,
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

    fn read(&mut self, lines: usize, source: &Source) -> Result<Option<OpId>, Breach> {
        let completed = match self.reader.read(lines, source) {
            Err(Breach::WentBack(checkpoint)) if self.has_skipped_barrier && checkpoint >= self.completed => {
                self.reader.tablet.take_counters();
                self.reader.judge(checkpoint, source).map(|()| Some(checkpoint))?
            }
            outcome => outcome?,
        };
        if let Some(checkpoint) = completed {
            (self.completed, self.has_skipped_barrier) = (checkpoint, false);
        }
        Ok(completed)
    }

    /// `processes` has `None` for a node that is down or paused. A `restless` tablet drops out now and then.
    pub fn step(
        &mut self,
        now: u64,
        processes: &[Option<&Process>],
        restless: bool,
        rng: &mut SmallRng,
    ) -> Result<(), Breach> {
        if restless && rng.random_bool(0.02) {
            self.leave();
            self.offline_until = now + if rng.random_bool(0.1) { 5000 } else { 0 };
        }
        let Some(visit) = &mut self.visit else {
            let node = rng.random_range(0..processes.len());
            if let Some(process) = processes[node].filter(|_| now >= self.offline_until) {
                let barrier = Some(process.spawn(|workload| async move { workload.barrier().await }));
                self.visit = Some(Visit { node, process: process.id, barrier });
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
        let connected = if is_new { self.reader.connect(&process.hub) } else { Ok(()) };
        let lines = rng.random_range(1..12);
        self.has_skipped_barrier |= skips_barrier;
        match connected.and_then(|()| self.read(lines, &workload.database.lock().source)) {
            Err(Breach::Server(_)) if workload.machine.is_unfilled() => {
                workload.judge.lock().count("reads that lost their peer");
                self.leave();
            }
            Err(breach) => return Err(breach),
            Ok(None) => {}
            Ok(Some(_)) => {
                self.verified_at = now;
                workload.judge.lock().count("checkpoints compared with the source");
                if serves_stale {
                    workload.judge.lock().count("checkpoints from a node without a majority");
                }
                if workload.machine.store.is_filling() {
                    workload.judge.lock().count("checkpoints from a node that was filling");
                }
            }
        }
        Ok(())
    }
}
