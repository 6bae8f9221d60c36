//! The recovering phase: a node stays outside Raft until it is admitted, makes a cold start, or may follow as a read replica.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{Admission, Candidacy, GRACE, Invitation, Obstacle, State, Step, next_step};
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::phase::{Lifecycle, Phase};
use crate::consensus::voter::Enrolment;
use crate::membership::survey::{Answers, Reach};
use crate::peer::roster::Roster;
use crate::peer::{Peers, Reply, Request, TrafficClass};
use crate::recovery::cold_start::Coordinator;
use crate::recovery::discovery::{Discovery, Observations};
use crate::recovery::witness_polling::WitnessPolling;
use crate::storage::Storage;
use crate::storage::known_replicas::KnownReplicas;
use crate::tasks::Tasks;
use crate::types::{Vote, id_of};

/// The shortest and the longest pause between two surveys.
const RETRY: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(200));
const ADMISSION_TIME: Duration = Duration::from_secs(2);

/// How a recovery ends.
pub enum Outcome {
    /// If a copy is needed, it comes from `sponsor`.
    Vote {
        enrolment: Enrolment,
        sponsor: String,
    },
    Follow {
        leader: String,
        answers: Answers,
    },
    StartOver,
}

pub struct Rejoiner {
    /// The random id of this process.
    pub process: u64,
    pub lifecycle: Arc<Lifecycle>,
    pub storage: Arc<Storage>,
    pub peers: Arc<Peers>,
    pub discovery: Arc<Discovery>,
    pub known_replicas: Arc<KnownReplicas>,
    pub coordinator: Coordinator,
    pub tasks: Tasks,
}

impl Rejoiner {
    /// Stays outside Raft under one nonce. Absent voters have had `head_start` to answer already.
    ///
    /// A node that `is_superseded` rejoins only a leader that the record names. The others would otherwise keep their majority,
    /// and give up the lead in turn for ever.
    pub async fn recover(&self, head_start: Duration, is_superseded: bool) -> io::Result<Outcome> {
        let (nonce, began) = (self.tasks.random(), Instant::now());
        let restores = self.coordinator.restores();
        let mut polling = WitnessPolling::new();
        let mut candidacy: Option<(Candidacy, Instant)> = None;
        let credit = || if began.elapsed() < 2 * GRACE { head_start } else { Duration::ZERO };
        while !self.storage.is_damaged() {
            self.lifecycle.enter(Phase::Recovering { nonce, is_candidate: candidacy.is_some() });
            // The others wait for a candidate, so that can wait for a late peer.
            let are_urgent =
                |observations: &Observations| match next_step(&self.discovery.view(observations, credit())) {
                    Step::Wait { is_candidate: false, .. } => false,
                    Step::Wait { .. } | Step::Coordinate(_) => candidacy.is_none(),
                    Step::Accept { .. } | Step::AskToJoin { .. } | Step::Follow { .. } => true,
                };
            let observations = self.discovery.watch(Reach::Everyone, are_urgent).await;
            if self.storage.is_damaged() {
                break;
            }
            let mut view = self.discovery.view(&observations, credit());
            if let Some((candidacy, since)) = &mut candidacy {
                // A node that was paused has not been waiting for anyone.
                view.waited += candidacy.waited(&view, self.peers.detector().awake_since(*since));
            }
            let (is_forced, is_empty) = (view.is_forced, view.own.cluster().is_none());
            let (reason, is_candidate) = match next_step(&view) {
                Step::Accept { name, coordinator, admission } => {
                    return Ok(self.enrol(name, coordinator, admission, Roster::default(), None));
                }
                Step::AskToJoin { leader, .. } if is_superseded && !view.may_own_source(&leader) => {
                    (Some(format!("the source database to name the cluster of {leader} as its owner")), false)
                }
                Step::AskToJoin { name, leader } => match self.ask_to_join(&name, &leader).await {
                    Some((admission, roster)) => return Ok(self.enrol(name, leader, admission, roster, None)),
                    None => (Some(format!("{leader} and a majority to admit this node")), false),
                },
                Step::Follow { .. } if is_empty && polling.must_wait(&observations, &view) => (None, false),
                Step::Follow { leader } => {
                    let answers = Answers {
                        survey: observations.answers.survey.with_strangers(),
                        ..observations.answers
                    };
                    return Ok(Outcome::Follow { leader, answers });
                }
                Step::Coordinate(start) => {
                    // The archive may take long to answer, and a voter with less must not start meanwhile.
                    self.lifecycle.enter(Phase::Recovering { nonce, is_candidate: true });
                    match self.coordinator.open(&start, &observations.answers, is_forced).await? {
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
                        // If the log is as it was, the nonce still holds, and the winner's invitation with it.
                        Err(obstacle) => (
                            Some(obstacle.to_string()),
                            matches!(obstacle, Obstacle::ActiveReader(_) | Obstacle::Archive(..)),
                        ),
                    }
                }
                // Every start would otherwise log that it waits for the source.
                Step::Wait { obstacle: Obstacle::Witness(_), .. }
                    if !observations.has_reading() && began.elapsed() < GRACE =>
                {
                    (None, false)
                }
                Step::Wait {
                    obstacle: obstacle @ (Obstacle::NoUsableLog(_) | Obstacle::Learner(_)),
                    is_candidate,
                } => {
                    let salvaged = self.coordinator.salvage(&view, obstacle.holder()).await?;
                    // A holder that is restoring from the archive needs no operator.
                    let is_busy = |holder: &&String| {
                        view.survey.reports.get(*holder).is_some_and(|it| it.state == State::Preparing(None))
                    };
                    let busy = obstacle.holder().filter(is_busy).cloned().map(Obstacle::Coordinator);
                    (Some(salvaged.err().or(busy).unwrap_or(obstacle).to_string()), is_candidate)
                }
                Step::Wait { obstacle, is_candidate } => (Some(obstacle.to_string()), is_candidate),
            };
            if self.coordinator.restores() != restores {
                break;
            }
            if reason.is_some() {
                self.lifecycle.wait_for(reason);
            }
            candidacy = is_candidate
                .then(|| candidacy.unwrap_or_else(|| (Candidacy::new(&view), observations.began)));
            self.lifecycle.enter(Phase::Recovering { nonce, is_candidate });

            // Soon after a start, the others are likely to be just behind.
            let pause = (began.elapsed() / 8).clamp(RETRY.0, RETRY.1);
            let needs_record = view.needs_record() || view.is_lost() && polling.is_due(&view);
            if !(needs_record && self.discovery.request_record().await) {
                sleep(pause).await;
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
        let (process, vote) = (self.process, Vote::new(admission.term, id_of(&sponsor)));
        Outcome::Vote { enrolment: Enrolment { name, process, roster, admission, vote, invitation }, sponsor }
    }

    async fn ask_to_join(&self, name: &str, leader: &str) -> Option<(Admission, Roster)> {
        let request = Request::Admit { caller: name.to_owned(), process: self.process };
        match timeout(ADMISSION_TIME, self.peers.call(leader, TrafficClass::Control, request)).await {
            Ok(Ok(Reply::Admission { admission, roster, replicas })) => {
                self.known_replicas.add(replicas);
                Some((admission, roster))
            }
            _ => None,
        }
    }
}
