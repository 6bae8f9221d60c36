//! Carries out a cold start on its coordinator: first in the witness, and then on disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketsync_archive::Header;
use bucketsync_recovery::{ColdStart, Invitation, LogId, Membership, Obstacle, Opening, Owner, Report, View};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::archiving::restore::{Advice, Restorer};
use crate::consensus::phase::{Lifecycle, Phase};
use crate::membership::survey::Answers;
use crate::recovery::discovery::Discovery;
use crate::storage::Storage;
use crate::tasks::Tasks;
use crate::types::{LogEntry, Payload, log_id, named, numbered, plain};
use crate::witness::WitnessClient;

/// Another cluster that was reading the source may only be restarting, or changing its leader.
const OTHER_CLUSTER_GRACE: Duration = Duration::from_secs(60);

pub struct Coordinator {
    lifecycle: Arc<Lifecycle>,
    storage: Arc<Storage>,
    witness: Arc<WitnessClient>,
    discovery: Arc<Discovery>,
    pub restorer: Option<Restorer>,
    tasks: Tasks,
    /// The last reader of another history that was seen, and when.
    other_reader: Mutex<Option<(String, Instant)>>,
}

impl Coordinator {
    pub fn new(
        lifecycle: Arc<Lifecycle>,
        storage: Arc<Storage>,
        witness: Arc<WitnessClient>,
        discovery: Arc<Discovery>,
        restorer: Option<Restorer>,
        tasks: Tasks,
    ) -> Self {
        Self { lifecycle, storage, witness, discovery, restorer, tasks, other_reader: Mutex::default() }
    }

    /// The record cannot tell apart two deployments whose voters have the same names. Each would take the source
    /// from the other in turn, so the one that is reading it keeps it.
    async fn check_no_reader(&self, start: &ColdStart, is_forced: bool) -> Result<(), Obstacle> {
        let history = self.storage.log().manifest().lineage.history();
        let is_ours = start.record.as_ref().is_some_and(|record| Some(record.history) == history);
        let reader = self.witness.active_reader().await.map_err(Obstacle::Witness)?;
        let mut seen = self.other_reader.lock();
        if let Some(reader) = reader {
            *seen = Some((reader.clone(), Instant::now()));
            return Err(Obstacle::ActiveReader(reader));
        }
        match seen.clone().filter(|(_, at)| !is_ours && !is_forced && at.elapsed() < OTHER_CLUSTER_GRACE) {
            Some((reader, _)) => Err(Obstacle::ActiveReader(reader)),
            None => Ok(()),
        }
    }

    /// How many restores from the archive have begun. Each spends the node's nonce.
    pub fn restores(&self) -> u64 {
        self.restorer.as_ref().map_or(0, |restorer| restorer.attempts.load(Ordering::SeqCst))
    }

    async fn consult(
        &self,
        own: &Report,
        record: Option<&Owner>,
        is_current: bool,
    ) -> Result<Advice, Obstacle> {
        let Some(restorer) = &self.restorer else { return Ok(Advice::Start) };
        restorer.consult(own, record, is_current).await
    }

    /// Returns whether it has taken the archive's log.
    async fn restore(&self, advice: Result<Advice, Obstacle>) -> io::Result<Result<bool, Obstacle>> {
        Ok(match (advice, &self.restorer) {
            (Ok(Advice::Restore(head)), Some(restorer)) => restorer.restore(&head).await?.map(|()| true),
            (other, _) => other.map(|_| false),
        })
    }

    /// Gives the archive's cluster to the voters of a forced start, before any of its log is taken. That log names the old voters, so
    /// only the record can keep the operator's word through a failure or a restart. What follows is an ordinary restore.
    async fn take_over(&self, start: &ColdStart, own: Report, head: Header) -> Obstacle {
        let start = start.above(&head.lineage);
        let archived = Report { lineage: head.lineage, last: head.last, ..own };
        let record = start.opening(self.tasks.random(), &archived).record;
        match self.witness.compare_and_set(start.record, record).await {
            Ok(is_written) => {
                if is_written {
                    tracing::warn!("these voters have taken over from those of the archive");
                    self.discovery.close_order();
                }
                Obstacle::Election
            }
            Err(why) => Obstacle::Witness(why),
        }
    }

    /// For when no voter has a usable log. One whose own is spoilt, as by a restore that was cut short, turns to the archive.
    /// An empty one leaves that to the `holder` of such a log, if that is still a voter.
    pub async fn salvage(
        &self,
        view: &View<'_>,
        holder: Option<&String>,
    ) -> io::Result<Result<bool, Obstacle>> {
        let record = view
            .record
            .ok()
            .flatten()
            .filter(|record| view.name.is_some_and(|it| record.voters.contains(it)));
        let is_left_to_holder = holder.zip(record).is_none_or(|(it, record)| record.voters.contains(it));
        if view.own.can_lead() || view.own.is_whole && view.own.is_blank() && is_left_to_holder {
            return Ok(Ok(false));
        }
        self.restore(self.consult(view.own, record, false).await).await
    }

    /// If there is an obstacle, only a restore from the archive can have changed the log.
    pub async fn open(
        &self,
        start: &ColdStart,
        answers: &Answers,
        is_forced: bool,
    ) -> io::Result<Result<Invitation, Obstacle>> {
        if let Err(obstacle) = self.check_no_reader(start, is_forced).await {
            return Ok(Err(obstacle));
        }
        // The disks, the archive and this server's record may all be from before a failover. Only the new primary would know.
        if let Err(why) = self.witness.ensure_no_successor().await {
            return Ok(Err(Obstacle::Witness(why)));
        }
        let mut own = answers.own.clone();
        let is_current = !is_forced && start.inherits_everything(&answers.survey);
        let advice = match self.consult(&own, start.record.as_ref(), is_current).await {
            Ok(Advice::Restore(head)) if is_forced && own.is_blank() => {
                return Ok(Err(self.take_over(start, own, *head).await));
            }
            advice => advice,
        };
        let is_restored = match self.restore(advice).await? {
            // A founder goes on with the voters that it has found, since the archive's may be gone for good.
            Ok(true) if !own.is_blank() => return Ok(Err(Obstacle::Election)),
            Ok(is_restored) => is_restored,
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        if is_restored {
            let log = self.storage.log();
            (own.lineage, own.last) = (log.manifest().lineage, log.last_id().map(plain));
            own.membership = named(&log.membership());
        }
        let start = start.above(&own.lineage);
        let source_date = match self.witness.date().await {
            Ok(date) => date,
            Err(why) => return Ok(Err(Obstacle::Witness(why))),
        };
        let voters = answers.details.iter().filter(|(name, _)| start.membership.has_voter(name));
        let start = start.dated(voters.filter_map(|(_, details)| details.date).chain(source_date).collect());

        // A node that changed the record and then failed would undo the others' start, each time that it was restarted.
        if start.membership.sole_voter().is_none() {
            self.storage.log().check_writable().await?;
        }
        // Whoever reads the new record must not then find this node recovering, with its log as it was.
        self.lifecycle.enter(Phase::Preparing(None));
        let paused = self.storage.applier().pause().await;
        let terms = answers.survey.reports.values().filter_map(|report| Some(report.last?.term));
        let term = terms.max().unwrap_or(0);
        let base = self.storage.machine_beyond_log(&paused).await?.map(|index| LogId { term, index });
        if base.is_some() {
            assert!(start.membership.sole_voter().is_some(), "only a sole voter may go on from its machine");
            (own.last, own.membership) = (base, Membership::default());
        }

        let Opening { record, invitation, membership_entry } = start.opening(self.tasks.random(), &own);
        let generation = record.generation;
        match self.witness.compare_and_set(start.record.clone(), record).await {
            Ok(true) => {}
            Ok(false) => return Ok(Err(Obstacle::Election)),
            Err(why) => return Ok(Err(Obstacle::Witness(why))),
        }
        let first_entry = membership_entry.map(|LogId { term, index }| LogEntry {
            log_id: log_id(term, index),
            payload: Payload::Membership(numbered(&start.membership)),
        });
        self.storage
            .begin_incarnation(&paused, invitation.admission.lineage.clone(), base, first_entry)
            .await?;
        match own.last {
            None => tracing::info!("founded a cluster"),
            Some(last) => {
                tracing::info!(generation, after = last.index, "there is no leader: making a cold start")
            }
        }
        Ok(Ok(invitation))
    }
}
