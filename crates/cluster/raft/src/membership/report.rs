//! What this node says of itself, to peers and to operators.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bucketsync_recovery::{Report, State};

use crate::archiving::seen::Seen;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::copying::Exporter;
use crate::feeding::feeder::Feeder;
use crate::host::WallClock;
use crate::identity::NodeIdentity;
use crate::leases::Leases;
use crate::log::Contents;
use crate::peer::{Details, Display};
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;
use crate::types::{named, plain, term_of};
use crate::witness::WitnessClient;
use crate::{NodeStatus, Role};

/// How long a node stays listed after it last called.
const CALLER_LEASE: Duration = Duration::from_secs(10);

pub struct Reporter {
    identity: Arc<NodeIdentity>,
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    sync_state: Arc<SyncState>,
    feeder: Arc<Feeder>,
    exporter: Arc<Exporter>,
    wall_clock: WallClock,
    seen: Option<Arc<Seen>>,
    witness: Option<Arc<WitnessClient>>,
    callers: Leases<()>,
}

impl Reporter {
    pub fn new(
        identity: Arc<NodeIdentity>,
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        sync_state: Arc<SyncState>,
        feeder: Arc<Feeder>,
        exporter: Arc<Exporter>,
        wall_clock: WallClock,
    ) -> Self {
        Self {
            identity,
            lifecycle,
            storage,
            sync_state,
            feeder,
            exporter,
            wall_clock,
            seen: None,
            witness: None,
            callers: Leases::default(),
        }
    }

    pub fn with_archive(self, seen: Option<Arc<Seen>>) -> Self {
        Self { seen, ..self }
    }

    pub fn with_witness(self, witness: Arc<WitnessClient>) -> Self {
        Self { witness: Some(witness), ..self }
    }

    /// Lists `name` in this node's reports for a while. That is how read replicas become known, and voters that a
    /// disk has forgotten.
    pub fn note_caller(&self, name: &str) {
        self.callers.renew(name, (), CALLER_LEASE);
    }

    pub fn callers(&self) -> Vec<String> {
        self.callers.names()
    }

    pub fn report(&self) -> Report {
        // The phase is read first. If its nonce is still current later, the log has not changed since.
        let state = match self.lifecycle.phase() {
            Phase::Recovering { nonce, is_candidate } => State::Recovering { nonce, is_candidate },
            Phase::Preparing(admission_point) => State::Preparing(admission_point),
            Phase::Voting(voter) => State::Voting {
                admission_point: voter.admission_point(),
                is_connected: voter.is_connected(),
                is_leader: voter.is_leader(),
                invitation: voter.invitation(),
            },
            Phase::Following { .. } => State::Replica,
        };
        let log = self.storage.log();
        let manifest = log.manifest();
        Report {
            process: self.identity.process(),
            state,
            last: log.last_id().map(plain),
            machine_end: self.storage.applier().machine_end(),
            is_whole: manifest.contents == Contents::Whole,
            lineage: manifest.lineage,
            membership: named(&log.membership()),
        }
    }

    pub fn details(&self) -> Details {
        let status = self.status();
        Details {
            first: self.storage.log().first_retained(),
            is_in_sync: self.sync_state.is_in_sync(),
            path: self.feeder.path(),
            callers: self.callers(),
            downstream: self.feeder.downstream(),
            receivers: self.exporter.receivers(),
            zone: status.zone.clone(),
            log_bytes: status.log_bytes,
            is_filling: status.fill.is_some(),
            has_borrowed_members: self.identity.has_borrowed_members(self.storage.log()),
            date: (self.wall_clock)().duration_since(UNIX_EPOCH).ok(),
            revision: self.identity.revision(),
            archive: self.seen.as_ref().and_then(|seen| seen.latest()),
            awaits_witness: matches!(self.lifecycle.phase(), Phase::Recovering { .. })
                && matches!(self.witness.as_ref().and_then(|it| it.recent()), Some(Err(_))),
            status: Display::of(&status),
        }
    }

    pub fn status(&self) -> NodeStatus {
        let (phase, log) = (self.lifecycle.phase(), self.storage.log());
        let membership = named(&log.membership());
        let (role, upstream) = match &phase {
            Phase::Recovering { .. } | Phase::Preparing(None) => (Role::Starting, None),
            Phase::Voting(voter) if voter.is_leader() => (Role::Leader, None),
            Phase::Voting(voter) if voter.has_caught_up() => (
                if membership.learners.contains(voter.name()) { Role::Learner } else { Role::Follower },
                None,
            ),
            Phase::Voting(_) | Phase::Preparing(Some(_)) => (Role::CatchingUp, None),
            Phase::Following { path, .. } => (Role::Replica, path.first().cloned()),
        };
        let term = match &phase {
            Phase::Voting(voter) => voter.term(),
            _ => log.last_id().as_ref().map_or(0, term_of),
        };
        NodeStatus {
            name: self.identity.label(),
            zone: self.identity.zone().cloned(),
            role,
            term,
            leader: self.lifecycle.leader_name(),
            voters: membership.voters().into_iter().collect(),
            history: log.manifest().lineage.history().map(|history| format!("{history:016x}")),
            in_sync: self.sync_state.is_in_sync(),
            applied: self.storage.applier().end().saturating_sub(1),
            log_bytes: log.progress().bytes + log.progress().backlog_bytes,
            upstream,
            waiting_for: self.lifecycle.waiting_for(),
            snapshots_received: self.storage.copies(),
            fill: self.lifecycle.fill(),
        }
    }
}
