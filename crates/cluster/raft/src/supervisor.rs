//! Takes a node through its phases: recovering, then voting or following as a read replica, and recovering again
//! whenever that can no longer go on. It gathers what the node knows, has `bucketsync_recovery` decide, and acts.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{
    Admission, GRACE, Invitation, Obstacle, Owner, Step, View, check_forced_start, next_step, should_leave,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::cold_start::Coordinator;
use crate::copy::{Fetched, Importer};
use crate::election;
use crate::identity::NodeIdentity;
use crate::leadership::{Leadership, Superseded};
use crate::log::Contents;
use crate::peer::{Peers, Reply, Request, TrafficClass};
use crate::phase::{Lifecycle, Phase};
use crate::raft::{Vote, id_of};
use crate::replica::Replica;
use crate::roster::Roster;
use crate::storage::Storage;
use crate::survey::{Answers, LatePeers, Reach, Surveyor};
use crate::tasks::{Tasks, until};
use crate::touch::Touch;
use crate::voter::{Enrolment, Voter};
use crate::witness::{Reading, WitnessClient};

/// The shortest and the longest pause between two surveys.
const RETRY: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(200));
/// A voter that has heard from no leader for this long surveys the other nodes.
const SUSPICION: Duration = Duration::from_millis(500);
/// A survey that has lasted this long is waiting for a late peer.
const SLOW_SURVEY: Duration = Duration::from_millis(450);
const ADMISSION_TIME: Duration = Duration::from_secs(2);
const NOT_READ_YET: &str = "it has not answered yet";

pub struct Supervisor {
    pub identity: Arc<NodeIdentity>,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub touch: Arc<Touch>,
    pub peers: Arc<Peers>,
    pub witness: Arc<WitnessClient>,
    pub surveyor: Arc<Surveyor>,
    pub importer: Arc<Importer>,
    pub leadership: Arc<Leadership>,
    pub coordinator: Coordinator,
    pub replica: Replica,
    pub tasks: Tasks,
    /// Set while an operator's `voters recover` waits to be carried out.
    pub is_forced: watch::Sender<bool>,
}

/// What a node has found out.
struct Findings {
    began: Instant,
    name: Option<String>,
    claimed: Option<String>,
    /// Read before the survey began, so a coordinator that wrote it is not reported as it was before.
    record: Option<Reading>,
    answers: Answers,
}

/// How a recovery ends.
enum Outcome {
    /// If a copy is needed, it comes from `sponsor`.
    Vote {
        enrolment: Enrolment,
        sponsor: String,
    },
    Follow(Answers),
    StartOver,
}

/// Why a voter left Raft.
enum Exit {
    /// This leader no longer has the entries that the node lacks.
    Behind(String),
    /// It has been without a leader for longer than absent voters are waited for.
    Leaderless,
    Other,
}

impl Supervisor {
    pub async fn run(self: Arc<Self>) {
        if let Ok(Err(error)) = self.tasks.unless_stopped(self.supervise()).await {
            self.tasks.fail(error);
        }
        self.touch.set(false);
        if let Some(voter) = self.lifecycle.voter() {
            self.leave_raft(&voter).await;
        }
    }

    async fn supervise(&self) -> io::Result<Infallible> {
        let mut waited = Duration::ZERO;
        loop {
            if self.storage.is_damaged() {
                self.lifecycle.enter(Phase::Preparing(None));
                self.storage.repair().await?;
            }
            let outcome = self.recover(std::mem::take(&mut waited)).await?;
            if !matches!(outcome, Outcome::StartOver) {
                self.is_forced.send_replace(false);
            }
            match outcome {
                Outcome::Vote { enrolment, sponsor } => {
                    if let Exit::Leaderless = self.vote(enrolment, sponsor).await? {
                        waited = GRACE;
                    }
                }
                Outcome::Follow(answers) => self.replica.follow(&answers, self.interruption()).await?,
                Outcome::StartOver => {}
            }
        }
    }

    /// Resolves when there is damage to repair, or an operator's order to carry out.
    async fn interruption(&self) {
        let mut is_forced = self.is_forced.subscribe();
        tokio::select! {
            biased;
            () = self.storage.damaged() => {}
            () = until(&mut is_forced, |is_forced| is_forced.then_some(())) => {}
        }
    }

    async fn investigate(&self, record: Option<Reading>, reach: Reach, late: LatePeers) -> Findings {
        let began = Instant::now();
        let owners = record.iter().flatten().flatten().flat_map(Owner::voters_to_call).cloned().collect();
        let answers = self.surveyor.quick_survey(reach, owners, late).await;
        let name = self.identity.confirmed_name().filter(|name| answers.survey.reports.contains_key(name));
        Findings { began, name, claimed: self.identity.claimed_name(), record, answers }
    }

    /// Waits for late peers, but meanwhile keeps surveying the others, and returns early with findings that `are_urgent`.
    /// Restarted voters wait only so long for one that holds more, so no late peer may keep it from noticing them.
    async fn watch(&self, reach: Reach, are_urgent: impl Fn(&Findings) -> bool) -> Findings {
        let without_late_peers = async {
            sleep(SLOW_SURVEY).await;
            loop {
                let findings = self.investigate(self.witness.recent(), reach, LatePeers::Skip).await;
                if are_urgent(&findings) {
                    return findings;
                }
                if self.view(&findings, Duration::ZERO).needs_record() {
                    drop(self.witness.refresh());
                }
                sleep(RETRY.0).await;
            }
        };
        tokio::select! {
            biased;
            findings = self.investigate(self.witness.recent(), reach, LatePeers::Await) => findings,
            findings = without_late_peers => findings,
        }
    }

    fn view<'a>(&'a self, findings: &'a Findings, waited: Duration) -> View<'a> {
        let Findings { name, claimed, record, answers, .. } = findings;
        View {
            name: name.as_ref(),
            claimed: claimed.as_ref(),
            own: &answers.own,
            seeds: self.identity.seeds(),
            survey: &answers.survey,
            record: match record {
                Some(reading) => reading.as_ref().map(Option::as_ref).map_err(String::as_str),
                None => Err(NOT_READ_YET),
            },
            waited,
            is_forced: *self.is_forced.borrow(),
        }
    }

    /// Stays outside Raft under one nonce. Absent voters have had `head_start` to answer already.
    async fn recover(&self, head_start: Duration) -> io::Result<Outcome> {
        let (nonce, began) = (self.tasks.random(), Instant::now());
        let mut candidate_since: Option<Instant> = None;
        while !self.storage.is_damaged() {
            self.lifecycle.enter(Phase::Recovering { nonce, is_candidate: candidate_since.is_some() });
            let waited = || {
                let credit = if began.elapsed() < 2 * GRACE { head_start } else { Duration::ZERO };
                credit + candidate_since.map_or(Duration::ZERO, |since| since.elapsed())
            };
            // The others wait for a candidate, so that can wait for a late peer.
            let are_urgent = |findings: &Findings| match next_step(&self.view(findings, waited())) {
                Step::Wait { is_candidate: false, .. } => false,
                Step::Wait { .. } | Step::Coordinate(_) => candidate_since.is_none(),
                Step::Accept { .. } | Step::AskToJoin { .. } | Step::Follow => true,
            };
            let findings = self.watch(Reach::Everyone, are_urgent).await;
            let view = self.view(&findings, waited());
            let (is_forced, needs_record) = (view.is_forced, view.needs_record());
            let (reason, is_candidate) = match next_step(&view) {
                Step::Accept { name, coordinator, admission } => {
                    return Ok(self.enrol(name, coordinator, admission, Roster::default(), None));
                }
                Step::AskToJoin { name, leader } => match self.ask_to_join(&name, &leader).await {
                    Some((admission, roster)) => return Ok(self.enrol(name, leader, admission, roster, None)),
                    None => (Some(format!("{leader} and a majority to admit this node")), false),
                },
                Step::Follow => return Ok(Outcome::Follow(findings.answers)),
                Step::Coordinate(start) => {
                    match self.coordinator.open(&start, &findings.answers, is_forced).await? {
                        Ok(invitation) => {
                            let (name, admission) = (start.coordinator, invitation.admission.clone());
                            return Ok(self.enrol(
                                name.clone(),
                                name,
                                admission,
                                Roster::default(),
                                Some(invitation),
                            ));
                        }
                        // The log is as it was, so the nonce still holds, and the winner's invitation with it.
                        Err(obstacle) => {
                            (Some(obstacle.to_string()), matches!(obstacle, Obstacle::ActiveReader(_)))
                        }
                    }
                }
                // Every start would otherwise log that it waits for the source.
                Step::Wait { obstacle: Obstacle::Witness(_), .. }
                    if findings.record.is_none() && began.elapsed() < GRACE =>
                {
                    (None, false)
                }
                Step::Wait { obstacle, is_candidate } => (Some(obstacle.to_string()), is_candidate),
            };
            if reason.is_some() {
                self.lifecycle.wait_for(reason);
            }
            candidate_since = is_candidate.then(|| candidate_since.unwrap_or(findings.began));
            self.lifecycle.enter(Phase::Recovering { nonce, is_candidate });

            // Soon after a start, the others are likely to be just behind.
            let pause = (began.elapsed() / 8).clamp(RETRY.0, RETRY.1);
            match needs_record.then(|| self.witness.refresh()) {
                Some(read) if self.witness.recent().is_none() => _ = timeout(RETRY.1, read).await,
                _ => sleep(pause).await,
            }
        }
        Ok(Outcome::StartOver)
    }

    fn enrol(
        &self,
        name: String,
        sponsor: String,
        admission: Admission,
        roster: Roster,
        invitation: Option<Invitation>,
    ) -> Outcome {
        let (process, vote) = (self.identity.process(), Vote::new(admission.term, id_of(&sponsor)));
        Outcome::Vote { enrolment: Enrolment { name, process, roster, admission, vote, invitation }, sponsor }
    }

    async fn ask_to_join(&self, name: &str, leader: &str) -> Option<(Admission, Roster)> {
        let request = Request::Admit { caller: name.to_owned(), process: self.identity.process() };
        match timeout(ADMISSION_TIME, self.peers.call(leader, TrafficClass::Control, request)).await {
            Ok(Ok(Reply::Admission { admission, roster })) => Some((admission, roster)),
            _ => None,
        }
    }

    /// Serves as a voter for as long as the admission is of use.
    async fn vote(&self, mut enrolment: Enrolment, mut sponsor: String) -> io::Result<Exit> {
        self.identity.assume(&enrolment.name).await?;
        let mut is_behind = false;
        loop {
            self.lifecycle.enter(Phase::Preparing(Some(enrolment.admission.admission_point())));
            let conform = || self.storage.conform(&enrolment.admission.lineage, Contents::Whole);
            let is_ready = !is_behind && conform().await?
                || self.importer.fetch(&sponsor, Contents::Whole).await? == Fetched::Copied
                    && conform().await?;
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

    async fn run_raft(&self, voter: &Voter) -> io::Result<Exit> {
        self.lifecycle.wait_for((!voter.has_caught_up()).then(|| "its log to catch up".to_owned()));
        tokio::select! {
            biased;
            () = self.interruption() => Ok(Exit::Other),
            error = voter.failed() => Err(error),
            () = voter.replaced() => Ok(Exit::Other),
            () = self.identity.lost(voter.name()) => Ok(Exit::Other),
            never = self.surveyor.watch_own_name(voter.name()) => match never {},
            leader = voter.needs_copy() => Ok(Exit::Behind(leader)),
            exit = self.reason_to_leave(voter) => Ok(exit),
            never = election::take_part(voter, &self.peers, &self.tasks, || self.lifecycle.wait_for(None)) => match never {},
            Superseded = self.leadership.lead_when_elected(voter) => {
                tracing::warn!("another cluster, or a later start of this one, now owns the source");
                self.touch.set(false);
                Ok(Exit::Other)
            }
        }
    }

    async fn leave_raft(&self, voter: &Voter) -> Enrolment {
        self.lifecycle.enter(Phase::Preparing(Some(voter.admission_point())));
        voter.stop().await
    }

    /// Resolves when the cluster has gone on without this voter, or cannot go on without a cold start.
    async fn reason_to_leave(&self, voter: &Voter) -> Exit {
        let began = Instant::now();
        let waited = || voter.silence().min(began.elapsed());
        loop {
            sleep(RETRY.1).await;
            if voter.silence() < SUSPICION {
                continue;
            }
            // A survey may have to wait for a silent peer, and is of little use without the record.
            let read = self.witness.refresh();
            if self.witness.recent().is_none() {
                let _ = timeout(RETRY.1, read).await;
            }
            let is_time = |findings: &Findings| should_leave(&self.view(findings, waited()));
            let findings = self.watch(Reach::Members, is_time).await;
            if is_time(&findings) {
                tracing::info!("leaving Raft, to join again");
                return if findings.answers.survey.leader().is_some() {
                    Exit::Other
                } else {
                    Exit::Leaderless
                };
            }
        }
    }

    /// Makes a cold start on an operator's word that the voters which do not answer are gone for good. Returns when
    /// the node has been admitted to some incarnation. Dropping the future withdraws the order.
    pub async fn force_start(&self) -> Result<(), Error> {
        struct Withdrawal<'a>(&'a watch::Sender<bool>);
        impl Drop for Withdrawal<'_> {
            fn drop(&mut self) {
                self.0.send_replace(false);
            }
        }

        let findings =
            self.investigate(Some(self.witness.read().await), Reach::Everyone, LatePeers::Await).await;
        check_forced_start(&self.view(&findings, Duration::ZERO)).map_err(Error::refused)?;
        if let Some(reader) = self.witness.active_reader().await.map_err(Error::Unavailable)? {
            return Err(Error::refused(format!("another cluster is reading this database: {reader}")));
        }
        tracing::warn!("starting without the voters that do not answer, as an operator has ordered");
        let _withdrawal = Withdrawal(&self.is_forced);
        self.is_forced.send_replace(true);
        until(&mut self.is_forced.subscribe(), |is_forced| (!is_forced).then_some(())).await;
        Ok(())
    }
}
