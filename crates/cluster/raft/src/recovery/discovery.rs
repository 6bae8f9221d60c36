//! Gathers what a node without a leader knows, as the [`View`] by which `bucketsync_recovery` decides: the witness's record,
//! the other nodes' reports, and any order from an operator.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{Owner, Refusal, View, check_forced_start, should_leave};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::consensus::voter::Voter;
use crate::identity::NodeIdentity;
use crate::membership::survey::{Answers, LatePeers, Reach, Surveyor};
use crate::tasks::until;
use crate::witness::{Reading, WitnessClient};

/// A voter that has heard from no leader for this long surveys the other nodes.
const SURVEY_AFTER: Duration = Duration::from_millis(500);
const CHECK: Duration = Duration::from_millis(200);
/// A survey that has lasted this long is waiting for a late peer.
const SLOW_SURVEY: Duration = Duration::from_millis(450);
const SURVEY_GAP: Duration = Duration::from_millis(25);
/// How long a survey is put off for want of the record.
const RECORD_WAIT: Duration = Duration::from_millis(200);
const NOT_READ_YET: &str = "it has not answered yet";

/// What a node has found out.
pub struct Observations {
    pub began: Instant,
    name: Option<String>,
    claimed: Option<String>,
    /// Read before the survey began, so a coordinator that wrote it is not reported as it was before.
    record: Option<Reading>,
    pub answers: Answers,
}

impl Observations {
    /// Whether the witness had answered, or failed to.
    pub fn has_reading(&self) -> bool {
        self.record.is_some()
    }
}

pub struct Discovery {
    identity: Arc<NodeIdentity>,
    witness: Arc<WitnessClient>,
    surveyor: Arc<Surveyor>,
    /// Set while an operator's `voters recover` waits to be carried out.
    is_forced: watch::Sender<bool>,
}

impl Discovery {
    pub fn new(identity: Arc<NodeIdentity>, witness: Arc<WitnessClient>, surveyor: Arc<Surveyor>) -> Self {
        Self { identity, witness, surveyor, is_forced: Default::default() }
    }

    async fn investigate(&self, record: Option<Reading>, reach: Reach, late: LatePeers) -> Observations {
        let began = Instant::now();
        let owners = record.iter().flatten().flatten().flat_map(Owner::voters_to_call).cloned().collect();
        let mut answers = self.surveyor.quick_survey(reach, owners, late).await;
        answers.survey.set_rivals_aside(&answers.own, record.iter().flatten().flatten().next());
        let name = self.identity.confirmed_name().filter(|name| answers.survey.reports.contains_key(name));
        Observations { began, name, claimed: self.identity.claimed_name(), record, answers }
    }

    /// Waits for late peers, but meanwhile keeps surveying the others, and returns early with observations that `are_urgent`.
    /// Restarted voters wait only so long for one that holds more, so no late peer may keep it from noticing them.
    pub async fn watch(&self, reach: Reach, are_urgent: impl Fn(&Observations) -> bool) -> Observations {
        let without_late_peers = async {
            sleep(SLOW_SURVEY).await;
            loop {
                let observations = self.investigate(self.witness.recent(), reach, LatePeers::Skip).await;
                if are_urgent(&observations) {
                    return observations;
                }
                if self.view(&observations, Duration::ZERO).needs_record() {
                    drop(self.witness.refresh());
                }
                sleep(SURVEY_GAP).await;
            }
        };
        tokio::select! {
            biased;
            observations = self.investigate(self.witness.recent(), reach, LatePeers::Await) => observations,
            observations = without_late_peers => observations,
        }
    }

    pub fn view<'a>(&'a self, observations: &'a Observations, waited: Duration) -> View<'a> {
        let Observations { name, claimed, record, answers, .. } = observations;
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

    /// Has the record read again. If there is no recent reading, waits a little for one, and returns true.
    pub async fn request_record(&self) -> bool {
        let (read, must_wait) = (self.witness.refresh(), self.witness.recent().is_none());
        if must_wait {
            let _ = timeout(RECORD_WAIT, read).await;
        }
        must_wait
    }

    /// Resolves when the cluster has gone on without this voter, or cannot go on without a cold start.
    pub async fn reason_to_leave(&self, voter: &Voter) -> Observations {
        let began = Instant::now();
        let waited = || voter.silence().min(began.elapsed());
        loop {
            sleep(CHECK).await;
            if voter.silence() < SURVEY_AFTER {
                continue;
            }
            // A survey may have to wait for a silent peer, and is of little use without the record.
            self.request_record().await;
            let is_time = |observations: &Observations| should_leave(&self.view(observations, waited()));
            let observations = self.watch(Reach::Members, is_time).await;
            if is_time(&observations) {
                tracing::info!("leaving Raft, to join again");
                return observations;
            }
        }
    }

    /// Makes a cold start on an operator's word that the voters which do not answer are gone for good. Returns when
    /// the node has been admitted to some incarnation, or the record holds that word. Dropping the future withdraws the order.
    pub async fn force_start(&self) -> Result<(), Error> {
        struct Withdrawal<'a>(&'a watch::Sender<bool>);
        impl Drop for Withdrawal<'_> {
            fn drop(&mut self) {
                self.0.send_replace(false);
            }
        }

        let observations =
            self.investigate(Some(self.witness.read().await), Reach::Everyone, LatePeers::Await).await;
        check_forced_start(&self.view(&observations, Duration::ZERO)).map_err(Error::refused)?;
        if let Some(reader) = self.witness.active_reader().await.map_err(Error::Unavailable)? {
            return Err(Error::refused(format!("another cluster is reading this database: {reader}")));
        }
        self.witness
            .ensure_no_successor()
            .await
            .map_err(|why| Error::refused(Refusal::<String>::Witness(why)))?;
        tracing::warn!("starting without the voters that do not answer, as an operator has ordered");
        let _withdrawal = Withdrawal(&self.is_forced);
        self.is_forced.send_replace(true);
        until(&mut self.is_forced.subscribe(), |is_forced| (!is_forced).then_some(())).await;
        Ok(())
    }

    /// Resolves when there is an operator's order to carry out.
    pub async fn forced(&self) {
        until(&mut self.is_forced.subscribe(), |is_forced| is_forced.then_some(())).await;
    }

    /// The order has been carried out, or the node has found its place without it.
    pub fn close_order(&self) {
        self.is_forced.send_replace(false);
    }
}
