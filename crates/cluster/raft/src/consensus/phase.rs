//! Where a node is in its life, and what holds it up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bucketsync_recovery::AdmissionPoint;
use parking_lot::Mutex;

use crate::FillStatus;
use crate::consensus::voter::Voter;

#[derive(Clone)]
pub enum Phase {
    /// Outside Raft, with a log that does not change for as long as it has this random `nonce`.
    Recovering { nonce: u64, is_candidate: bool },
    /// Bringing the disk into line, perhaps by a copy. A voter has been admitted already.
    Preparing(Option<AdmissionPoint>),
    /// Taking part in Raft.
    Voting(Arc<Voter>),
    /// A read replica, fed through `path`, which ends at a voter.
    Following { path: Vec<String>, leader: Option<String> },
}

struct Wait {
    reason: String,
    progress: Option<String>,
}

/// Only the supervisor's task changes the phase. Any part may read it.
pub struct Lifecycle {
    phase: Mutex<Phase>,
    waiting_for: Mutex<Option<Wait>>,
    is_stalled: AtomicBool,
    fill: Mutex<Option<FillStatus>>,
}

impl Default for Lifecycle {
    fn default() -> Self {
        Self {
            phase: Mutex::new(Phase::Preparing(None)),
            waiting_for: Mutex::default(),
            is_stalled: false.into(),
            fill: Mutex::default(),
        }
    }
}

impl Lifecycle {
    pub fn phase(&self) -> Phase {
        self.phase.lock().clone()
    }

    pub fn enter(&self, next: Phase) {
        let mut phase = self.phase.lock();
        let is_allowed = match (&*phase, &next) {
            (Phase::Preparing(Some(admitted)), Phase::Voting(voter)) => *admitted == voter.admission_point(),
            (_, Phase::Voting(_)) => false,
            // Raft is still running when this phase is left, so the log may yet change.
            (Phase::Voting(_), next) => matches!(next, Phase::Preparing(Some(_))),
            (Phase::Recovering { .. }, Phase::Following { .. }) => false,
            _ => true,
        };
        assert!(is_allowed, "a node must prepare before it votes or follows, and after it has voted");
        *phase = next;
    }

    pub fn voter(&self) -> Option<Arc<Voter>> {
        match self.phase() {
            Phase::Voting(voter) => Some(voter),
            _ => None,
        }
    }

    /// The voter, if Raft has made it the leader.
    pub fn leading_voter(&self) -> Option<Arc<Voter>> {
        self.voter().filter(|voter| voter.is_leader())
    }

    /// The node that is believed to lead.
    pub fn leader_name(&self) -> Option<String> {
        match self.phase() {
            Phase::Voting(voter) => voter.leader_name(),
            Phase::Following { leader, .. } => leader,
            _ => None,
        }
    }

    /// The node from which this one gets the log.
    pub fn upstream(&self) -> Option<String> {
        match self.phase() {
            Phase::Voting(voter) => voter.leader_name().filter(|leader| leader != voter.name()),
            Phase::Following { path, .. } => path.into_iter().next(),
            _ => None,
        }
    }

    /// Whether the node is behind the cluster, and has long applied nothing.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, Relaxed);
    }

    pub fn fill(&self) -> Option<FillStatus> {
        self.fill.lock().clone()
    }

    pub fn set_fill(&self, fill: Option<FillStatus>) {
        *self.fill.lock() = fill;
    }

    pub fn waiting_for(&self) -> Option<String> {
        self.waiting_for.lock().as_ref().map(|Wait { reason, progress }| match progress {
            Some(progress) => format!("{reason}: {progress}"),
            None => reason.clone(),
        })
    }

    /// Tells the operator what holds the node up. A reason is logged once, however long it lasts.
    pub fn wait_for(&self, reason: impl Into<Option<String>>) {
        let (reason, mut current) = (reason.into(), self.waiting_for.lock());
        if let Some(reason) = &reason
            && current.as_ref().is_none_or(|current| current.reason != *reason)
        {
            tracing::info!("waiting for {reason}");
        }
        *current = reason.map(|reason| Wait { reason, progress: None });
    }

    /// Adds how the present wait is going. That is not logged.
    pub fn set_progress(&self, progress: String) {
        if let Some(wait) = self.waiting_for.lock().as_mut() {
            wait.progress = Some(progress);
        }
    }
}
