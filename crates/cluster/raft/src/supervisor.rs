//! Takes a node through its phases: recovering, then voting or following as a read replica, and recovering again
//! whenever that can no longer go on.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{GRACE, Lineage, Report, end_after};

use crate::consensus::election;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::consensus::voter::{Enrolment, Voter};
use crate::copying::{Fetched, Importer, end_of_offer};
use crate::feeding::catch_up::VoterCatchUp;
use crate::identity::NodeIdentity;
use crate::log::Contents;
use crate::membership::leadership::{Leadership, Superseded};
use crate::membership::survey::{Answers, Reach, Surveyor};
use crate::peer::{Offer, Peers};
use crate::recovery::discovery::Discovery;
use crate::recovery::rejoin::{Outcome, Rejoiner};
use crate::replica::Replica;
use crate::storage::Storage;
use crate::storage::sync_state::SyncState;
use crate::tasks::Tasks;

pub struct Supervisor {
    pub identity: Arc<NodeIdentity>,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub sync_state: Arc<SyncState>,
    pub peers: Arc<Peers>,
    pub surveyor: Arc<Surveyor>,
    pub catch_up: VoterCatchUp,
    pub importer: Arc<Importer>,
    pub leadership: Arc<Leadership>,
    pub discovery: Arc<Discovery>,
    pub rejoiner: Rejoiner,
    pub replica: Replica,
    pub tasks: Tasks,
}

/// Why a voter left Raft.
enum Exit {
    /// This leader no longer has the entries that the node lacks.
    Behind(String),
    /// It has been without a leader for longer than absent voters are waited for.
    Leaderless,
    /// It has led, and found another owner in the record.
    Superseded,
    Other,
}

impl Supervisor {
    pub async fn run(self: Arc<Self>) {
        if let Ok(Err(error)) = self.tasks.unless_stopped(self.supervise()).await {
            self.tasks.fail(error);
        }
        self.sync_state.set(false);
        if let Some(voter) = self.lifecycle.voter() {
            self.leave_raft(&voter).await;
        }
    }

    async fn supervise(&self) -> io::Result<Infallible> {
        let (mut waited, mut is_superseded) = (Duration::ZERO, false);
        loop {
            if self.storage.is_damaged() {
                self.lifecycle.enter(Phase::Preparing(None));
                if self.storage.wants_refill() {
                    self.importer.stop_fill(true).await?;
                }
                self.storage.repair().await?;
            }
            let outcome = self.rejoiner.recover(std::mem::take(&mut waited), is_superseded).await?;
            if !matches!(outcome, Outcome::StartOver) {
                self.discovery.close_order();
            }
            match outcome {
                Outcome::Vote { enrolment, sponsor } => {
                    let exit = self.vote(enrolment, sponsor).await?;
                    is_superseded = matches!(exit, Exit::Superseded);
                    if let Exit::Leaderless = exit {
                        waited = GRACE;
                    }
                }
                Outcome::Follow { leader, answers } => {
                    self.surveyor.check_own_name().await;
                    tokio::select! {
                        biased;
                        outcome = self.replica.follow(&leader, &answers, self.interruption()) => outcome?,
                        never = self.surveyor.watch_advertised_name() => match never {},
                    }
                }
                Outcome::StartOver => {}
            }
        }
    }

    /// Resolves when there is damage to repair, or an operator's order to carry out.
    async fn interruption(&self) {
        tokio::select! {
            biased;
            () = self.storage.damaged() => {}
            () = self.discovery.forced() => {}
        }
    }

    /// Serves as a voter for as long as the admission is of use.
    async fn vote(&self, mut enrolment: Enrolment, mut sponsor: String) -> io::Result<Exit> {
        self.identity.assume(&enrolment.name).await?;
        let mut is_behind = false;
        loop {
            self.lifecycle.enter(Phase::Preparing(Some(enrolment.admission.admission_point())));
            if is_behind {
                self.sync_state.set(false);
                tokio::select! {
                    biased;
                    () = self.interruption() => return Ok(Exit::Other),
                    has_grown = self.catch_up.run(&enrolment.name, &sponsor) => is_behind = !has_grown?,
                }
            }
            let lineage = &enrolment.admission.lineage;
            let conform = || self.storage.conform(lineage, Contents::Whole);
            let is_ready =
                !is_behind && conform().await? || self.copy(&sponsor, lineage).await? && conform().await?;
            if !is_ready {
                return Ok(Exit::Other);
            }
            let voter = Voter::start(enrolment, self.storage.log().clone(), self.peers.clone()).await?;
            self.lifecycle.enter(Phase::Voting(voter.clone()));
            let exit = self.run_raft(&voter).await;
            enrolment = self.leave_raft(&voter).await;
            match exit {
                // Raft stops at a fault in the log, which may be one that can be repaired.
                _ if self.storage.is_damaged() => return Ok(Exit::Other),
                Ok(Exit::Behind(leader)) => (is_behind, sponsor) = (true, leader),
                exit => return exit,
            }
        }
    }

    /// Takes a voter's copy from the sponsor or, if that cannot give one, from another voter. Returns whether it did.
    async fn copy(&self, sponsor: &str, lineage: &Lineage) -> io::Result<bool> {
        if self.restore_like(sponsor, lineage).await? {
            return Ok(true);
        }
        let shunned = self.importer.backoff.shunned();
        let from_sponsor =
            || self.importer.fetch(sponsor, Contents::Whole, |offer| offer.lineage == *lineage);
        if !shunned.contains(sponsor) && from_sponsor().await? == Fetched::Copied {
            return Ok(true);
        }
        let Answers { survey, own, .. } = self.surveyor.survey(Reach::Members).await;
        // Only the sponsor is known to hold all that this node has acknowledged.
        let held = if own.is_whole { end_after(own.last).max(own.machine_end) } else { 0 };
        let is_wanted =
            |offer: &Offer| offer.lineage == *lineage && end_of_offer(offer).is_ok_and(|end| end >= held);
        let is_fit = |it: &Report| it.process != own.process && it.has_caught_up() && it.lineage == *lineage;
        let others = survey.reports.iter().filter(|(name, it)| *name != sponsor && is_fit(it));
        let (last_resorts, others): (Vec<_>, Vec<_>) =
            others.map(|(name, _)| name).partition(|name| shunned.contains(*name));
        for other in others {
            if self.importer.fetch(other, Contents::Whole, is_wanted).await? == Fetched::Copied {
                return Ok(true);
            }
        }
        if shunned.contains(sponsor) && from_sponsor().await? == Fetched::Copied {
            return Ok(true);
        }
        match self.tasks.random().checked_rem(last_resorts.len() as u64) {
            Some(at) => {
                Ok(self.importer.fetch(last_resorts[at as usize], Contents::Whole, is_wanted).await?
                    == Fetched::Copied)
            }
            None => Ok(false),
        }
    }

    /// A copy of a sponsor that is still fetching the archive's image would wait for all of that.
    async fn restore_like(&self, sponsor: &str, lineage: &Lineage) -> io::Result<bool> {
        let Some(restorer) = &self.rejoiner.coordinator.restorer else { return Ok(false) };
        let Answers { details, own, .. } = self.surveyor.survey(Reach::Members).await;
        let has_no_log = own.last.is_none() || self.storage.log().contents() == Contents::Void;
        Ok(has_no_log
            && details.get(sponsor).is_some_and(|it| it.is_filling)
            && restorer.restore_beside(lineage).await?)
    }

    async fn run_raft(&self, voter: &Voter) -> io::Result<Exit> {
        self.lifecycle.wait_for((!voter.has_caught_up()).then(|| "its log to catch up".to_owned()));
        let (zone, caught_up) = (self.identity.zone(), || self.lifecycle.wait_for(None));
        tokio::select! {
            biased;
            () = self.interruption() => Ok(Exit::Other),
            error = voter.failed() => Err(error),
            () = voter.replaced() => Ok(Exit::Other),
            () = self.identity.lost(voter.name()) => Ok(Exit::Other),
            never = self.surveyor.watch_own_name(voter.name()) => match never {},
            leader = voter.needs_copy() => Ok(Exit::Behind(leader)),
            observations = self.discovery.reason_to_leave(voter) => {
                Ok(if observations.answers.survey.leader().is_some() { Exit::Other } else { Exit::Leaderless })
            }
            never = election::take_part(voter, &self.peers, &self.tasks, zone, &self.leadership.candidacy, caught_up) => match never {},
            Superseded = self.leadership.lead_when_elected(voter) => {
                tracing::warn!("another cluster, or a later start of this one, now owns the source");
                self.sync_state.set(false);
                Ok(Exit::Superseded)
            }
        }
    }

    async fn leave_raft(&self, voter: &Voter) -> Enrolment {
        self.lifecycle.enter(Phase::Preparing(Some(voter.admission_point())));
        voter.stop().await
    }
}
