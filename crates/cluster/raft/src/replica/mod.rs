//! Life as a read replica: outside Raft, pulling committed entries from one peer.
//!
//! Replicas form a tree below the voters that do not lead, so the leader's link carries the log only to
//! the other voters. A replica that loses its feeder starts again from a survey. In a region without voters, one
//! replica is fed from afar, and the others through it.

mod peer_selection;
pub mod sign_off;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bucketsync_log::format::EntryRecord;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::peer_selection::Peer;
use crate::Error;
use crate::consensus::phase::{Lifecycle, Phase};
use crate::copying::{Fetched, Importer};
use crate::identity::NodeIdentity;
use crate::leases::Leases;
use crate::log::Contents;
use crate::membership::survey::{Answers, Reach, Surveyor};
use crate::peer::{Peers, Pull, Pulled, RecordedReplicas, Reply, Request, TrafficClass, unexpected_reply};
use crate::retention::trim::Trimmer;
use crate::storage::Storage;
use crate::tasks::until;

const CHECK_IN: Duration = Duration::from_secs(1);
/// The longest that an entry waits to be written, while more come.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// How many writes' worth of entries may wait for a busy disk, before the feed does.
const WRITES_BEHIND: u64 = 16;
/// The same for a busy applier. One batch is always fetched while the last is applied.
const WRITES_UNAPPLIED: u64 = 2;
const RETRY: Duration = Duration::from_millis(50);
/// Replicas that start together fill the feeders that a survey shows, and become feeders themselves. So each surveys
/// this many times before it turns to the leader, or to a node that is full.
const SURVEYS_FOR_ROOM: u32 = 4;
/// A feed is late if the leader's entries take this long to arrive, at two checks in a row.
const LATE: Duration = Duration::from_millis(400);
/// For how long a feeder that was late is avoided.
const SHUN_TIME: Duration = Duration::from_secs(30);
/// How long a replica waits for another to bring a copy into their region.
const FORERUNNER_TIME: Duration = Duration::from_secs(8);
/// How long a new replica waits for its name to be recorded, before it surveys the cluster again.
const RECORDING_TIME: Duration = Duration::from_secs(10);
/// A leader of an earlier revision records no names, and refuses the request if the replica has another cluster's data.
const RECORDING_REVISION: u32 = 3;

pub struct Replica {
    pub identity: Arc<NodeIdentity>,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub importer: Arc<Importer>,
    pub trimmer: Arc<Trimmer>,
    pub surveyor: Arc<Surveyor>,
    pub peers: Arc<Peers>,
    /// Entries are written once they weigh this much.
    pub write_bytes: u64,
    pub name_wait: Duration,
    pub attempts: FeederAttempts,
}

/// What earlier attempts have taught.
#[derive(Default)]
pub struct FeederAttempts {
    /// Surveys in a row whose good feeders all refused.
    refusals: AtomicU32,
    late_feeders: Leases<()>,
    /// When the node first doubted that it is meant to be a replica.
    doubted_at: OnceLock<Instant>,
    /// When it first had only far nodes to copy, since it was last fed.
    deferred_at: parking_lot::Mutex<Option<Instant>>,
}

impl Replica {
    /// Returns when the node must survey the cluster afresh, or on `interruption`.
    pub async fn follow(
        &self,
        leader: &str,
        answers: &Answers,
        interruption: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (leader_name, leader) = (leader, &answers.survey.reports[leader]);
        let has_answered = |member: &String| answers.survey.reports.contains_key(member);
        if let Some(silent) = leader.membership.voters().into_iter().find(|voter| !has_answered(voter))
            && self.may_be_a_voter()
        {
            self.lifecycle.wait_for(format!(
                "voter {silent} to answer, or its name to lead to this empty node; --advertise says which node this is"
            ));
            sleep(4 * RETRY).await;
            return Ok(());
        }
        self.identity
            .follow(&leader.membership, leader.membership.members().iter().all(has_answered))
            .await?;
        let Some(name) = self.identity.name() else { return Ok(()) };
        let (log, incarnation) = (self.storage.log(), leader.lineage.incarnation().unwrap_or_default());
        self.lifecycle.enter(Phase::Preparing(None));
        let has_data = log.history() == leader.lineage.history() && self.storage.applier().machine_end() > 0;
        let must_be_recorded = !has_data && answers.details[leader_name].revision >= RECORDING_REVISION;
        if must_be_recorded && let Err(why) = self.have_name_recorded(leader_name, &name).await {
            self.lifecycle.wait_for(format!(
                "the leader to write this new read replica's name to the source database, so that `erase` cannot miss it ({why})"
            ));
            sleep(4 * RETRY).await;
            return Ok(());
        }

        let peers = peer_selection::peers(&name, self.identity.zone(), answers, incarnation);
        let conform = || self.storage.conform(&leader.lineage, Contents::SharedOnly);
        let late = self.attempts.late_feeders.names();
        let feeders = || peer_selection::feeders(&name, &peers, log.range().end, &late);
        // A log may reach back to the first entry, but only a fill lets an empty node serve at once.
        let is_long =
            |peer: &Peer| answers.details[peer.name].log_bytes > self.importer.tuning.fill_from_bytes;
        let is_new = || log.range().end == 0 && self.storage.copies() == 0;
        let has_room = async || match feeders().first() {
            Some(peer) => {
                self.trimmer.can_catch_up(peer.log.clone(), answers.details[peer.name].log_bytes).await
            }
            None => false,
        };
        if !conform().await? || feeders().iter().all(|peer| is_new() && is_long(peer)) || !has_room().await {
            // A copy takes long enough for the survey to go out of date.
            return self.copy(&name, answers, &peers, leader.lineage.history()).await;
        }
        log.commit(log.range().end);

        let pull = |even_if_full| Pull {
            caller: name.clone(),
            incarnation,
            from: log.range().end,
            even_if_full,
            reads_packed: true,
        };
        let mut feeders = feeders();
        let is_choosy = feeders[0].is_good_feeder(&late)
            && self.attempts.refusals.fetch_add(1, Relaxed) < SURVEYS_FOR_ROOM;
        feeders.retain(|peer| !is_choosy || peer.is_good_feeder(&late));
        let passes: &[bool] = if is_choosy { &[false] } else { &[false, true] };
        for &even_if_full in passes {
            for &Peer { name: feeder, .. } in &feeders {
                let Ok(first) = self.call(feeder, pull(even_if_full)).await else { continue };
                self.attempts.refusals.store(0, Relaxed);
                *self.attempts.deferred_at.lock() = None;
                self.lifecycle.wait_for(None);
                tokio::select! {
                    biased;
                    () = interruption => {}
                    () = self.stay_fed(feeder.to_owned(), first, pull) => {}
                }
                return Ok(());
            }
        }
        self.lifecycle.wait_for("a peer to feed this read replica".to_owned());
        sleep(RETRY).await;
        Ok(())
    }

    async fn have_name_recorded(&self, leader: &str, name: &str) -> Result<(), Error> {
        let request =
            Request::Replicas { forget: Vec::new(), record: Some(RecordedReplicas::Add(name.into())) };
        let reply = timeout(RECORDING_TIME, self.peers.call(leader, TrafficClass::Ask, request)).await;
        reply.map_err(|_| Error::unavailable("it takes too long"))?.map(drop)
    }

    /// An emptied voter whose name is late would otherwise be ready, and a rolling restart would go on to the next voter.
    fn may_be_a_voter(&self) -> bool {
        self.identity.is_nameless()
            && self.storage.applier().machine_end() == 0
            && self.attempts.doubted_at.get_or_init(Instant::now).elapsed() < self.name_wait
    }

    /// Goes straight from one feeder to a better one, since a survey in between would be slowest when it matters most.
    async fn stay_fed(&self, mut feeder: String, mut first: Pulled, pull: impl Fn(bool) -> Pull) {
        loop {
            tracing::info!(feeder, "following as a read replica");
            let own = pull(false);
            let better = tokio::select! {
                biased;
                better = self.reason_to_move(&own, &feeder) => better,
                Err(error) = self.pull_from(&feeder, first, || pull(true)) => {
                    tracing::info!(feeder, %error, "lost the feed");
                    None
                }
            };
            let Some(better) = better else { return };
            (first, feeder) = match self.call(&better, pull(false)).await {
                Ok(first) => (first, better),
                Err(_) => match self.call(&feeder, pull(true)).await {
                    Ok(first) => (first, feeder),
                    Err(_) => return,
                },
            };
        }
    }

    async fn copy(
        &self,
        name: &str,
        answers: &Answers,
        peers: &[Peer<'_>],
        history: Option<u64>,
    ) -> io::Result<()> {
        let sources = peer_selection::sources(name, peers, &self.importer.backoff.shunned());
        if sources.is_empty() {
            self.lifecycle.wait_for("a peer with room to send a copy of the data".to_owned());
            sleep(4 * RETRY).await;
        }
        if sources.first().is_some_and(|source| source.is_far) {
            let waited = self.attempts.deferred_at.lock().get_or_insert_with(Instant::now).elapsed();
            // Replicas that start together need a moment to show in each other's surveys.
            let is_second = waited < CHECK_IN / 2
                || peers.iter().any(|peer| !peer.is_far && peer.is_stalled)
                || peer_selection::forerunner(name, self.identity.zone(), answers).is_some();
            if is_second && waited < FORERUNNER_TIME {
                self.lifecycle.wait_for("another replica to bring the data to this region".to_owned());
                sleep(4 * RETRY).await;
                return Ok(());
            }
        }
        for source in sources {
            let outcome = self
                .importer
                .fetch(source.name, Contents::SharedOnly, |it| it.lineage.history() == history)
                .await?;
            if outcome != Fetched::Declined {
                break;
            }
        }
        Ok(())
    }

    async fn call(&self, feeder: &str, pull: Pull) -> Result<Pulled, Error> {
        match self.peers.call(feeder, TrafficClass::Log, Request::Pull(pull)).await? {
            Reply::Pulled(pulled) => Ok(pulled),
            _ => Err(unexpected_reply()),
        }
    }

    async fn pull_from(
        &self,
        feeder: &str,
        mut pulled: Pulled,
        next: impl Fn() -> Pull,
    ) -> Result<Infallible, Error> {
        let log = self.storage.log();
        let (mut written_at, mut writing) = (Instant::now(), None);
        loop {
            let Pulled { entries, mut path, leader } = pulled;
            path.insert(0, feeder.to_owned());
            self.lifecycle.enter(Phase::Following { path, leader });
            let entries = entries.into_iter().map(EntryRecord::into_entry).collect::<io::Result<_>>();
            let start = log.range().end;
            let unwritten = entries.and_then(|it| log.append_committed(it)).map_err(Error::unavailable)?;
            // Entries are applied at once and written in bulk: what a crash loses is fetched again. One write runs
            // while the next is gathered, and a failed one interrupts through the log's fault.
            let is_writing = log.progress().durable < writing.as_ref().map_or(0, |(end, _)| *end);
            let limit = if is_writing { WRITES_BEHIND * self.write_bytes } else { self.write_bytes };
            if unwritten >= limit || !is_writing && unwritten > 0 && written_at.elapsed() >= WRITE_INTERVAL {
                if let Some((_, earlier)) = writing.take() {
                    let _ = earlier.await;
                }
                (written_at, writing) = (Instant::now(), Some((log.range().end, log.write_behind())));
            }
            // Only what has been applied can be trimmed, so a backlog would otherwise fill the disk.
            self.storage
                .applier()
                .reach(log.start_of_newest(WRITES_UNAPPLIED * self.write_bytes).min(start))
                .await;
            pulled = self.call(feeder, next()).await?;
        }
    }

    /// Resolves when the leader has made this node a member, or to a better feeder if the present one leads, is far or is
    /// late. Asking also keeps this node known to the voters.
    async fn reason_to_move(&self, pull: &Pull, feeder: &str) -> Option<String> {
        // Only a survey of everyone shows the feeder's region.
        let (mut was_late, mut may_be_far) = (false, self.identity.zone().is_some());
        loop {
            let began = Instant::now();
            let Answers { survey, own, .. } = self.surveyor.survey(Reach::Members).await;
            if let Some((leader_name, leader)) = survey.leader() {
                if survey.member_name(own.process, &leader.membership).is_some() {
                    sleep(RETRY).await;
                    return None;
                }
                // A survey waits for its slowest answer, which leaves the leader's out of date.
                let fresh =
                    if began.elapsed() > LATE / 4 { self.surveyor.ask(leader_name).await.ok() } else { None };
                let last = fresh.map_or(leader.last, |(report, _)| report.last);
                let (mut log, end) = (self.storage.log().watch(), last.map_or(0, |last| last.index + 1));
                let arrived = until(&mut log, |log| (log.committed >= end).then_some(()));
                let is_late = timeout(LATE, arrived).await.is_err();
                let awaited = (std::mem::replace(&mut was_late, is_late) && is_late).then_some(end);
                if (leader_name == feeder || awaited.is_some() || may_be_far)
                    && let Some(better) = self.better_feeder(pull, feeder, awaited, &mut may_be_far).await
                {
                    if awaited.is_some() {
                        tracing::info!(feeder, "leaving a feeder that is late");
                        self.attempts.late_feeders.renew(feeder, (), SHUN_TIME);
                    }
                    return Some(better);
                }
            }
            sleep_until(began + CHECK_IN).await;
        }
    }

    /// If this node has `awaited` that end of the log for too long, the fault must be seen to lie with the feeder.
    async fn better_feeder(
        &self,
        pull: &Pull,
        feeder: &str,
        awaited: Option<u64>,
        is_far: &mut bool,
    ) -> Option<String> {
        let (name, incarnation) = (&pull.caller, pull.incarnation);
        let answers = self.surveyor.survey(Reach::Everyone).await;
        let (peers, detector) =
            (peer_selection::peers(name, self.identity.zone(), &answers, incarnation), self.peers.detector());
        let mut late: BTreeSet<_> = self.attempts.late_feeders.names();
        late.extend(awaited.map(|_| feeder.to_owned()));
        let present = peers.iter().find(|peer| peer.name == feeder);
        *is_far = present.map_or(*is_far, |peer| peer.is_far);
        let feeder_end = present.map_or(0, |peer| peer.log.end);
        let is_prompter = |peer: &Peer, end| {
            peer.log.end >= end
                && (feeder_end < end
                    || detector.lateness(feeder) > LATE / 2 + 2 * detector.lateness(peer.name))
        };
        let others = peer_selection::feeders(name, &peers, self.storage.log().range().end, &late);
        let is_better = |peer: &&Peer| match awaited {
            Some(end) => peer.is_good_feeder(&late) && is_prompter(peer, end),
            None if *is_far && peer.saves_a_crossing(name, &late) => true,
            None => {
                present.is_some_and(|it| it.is_leader && it.is_far == peer.is_far)
                    && peer.is_good_feeder(&late)
            }
        };
        others.iter().find(is_better).map(|peer| peer.name.to_owned())
    }
}
