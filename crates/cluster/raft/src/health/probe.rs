//! Keeps [`SyncState`] true to how the node's contact with the cluster stands.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::consensus::barrier::{Barrier, Obstacle, PATIENCE};
use crate::consensus::phase::{Lifecycle, Phase};
use crate::log::Log;
use crate::membership::survey::{Answers, Reach, Surveyor};
use crate::peer::Peers;
use crate::storage::sync_state::{SLOW_DISK, SyncState};
use crate::tasks::until;
use crate::types::{named, term_of};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node keeps its readers while the voters settle on a leader.
const LONGEST_ELECTION: Duration = Duration::from_secs(20);

pub struct Prober {
    pub barrier: Arc<Barrier>,
    pub lifecycle: Arc<Lifecycle>,
    pub log: Arc<Log>,
    pub peers: Arc<Peers>,
    pub surveyor: Arc<Surveyor>,
    pub sync_state: Arc<SyncState>,
}

impl Prober {
    /// A node comes into sync by passing a barrier. It stays in sync while the leader answers and its log
    /// keeps up or at least moves, so that a burst of writes does not make it drop its readers.
    ///
    /// It also stays through a slow election, and while its peers are late. No node has more to offer then, and a whole
    /// fleet that reconnected at once would only add to the load.
    pub async fn run(self) {
        loop {
            self.catch_up().await;
            self.sync_state.set(true);
            let (mut confirmed, mut term) = (Instant::now(), self.term());
            while self.sync_state.is_in_sync() {
                if self.probe().await {
                    (confirmed, term) = (Instant::now(), self.term());
                    continue;
                }
                let Answers { mut survey, own, details, .. } = self.surveyor.survey(Reach::Members).await;
                // Those can elect nobody until the source is back.
                survey.reports.retain(|name, _| !details.get(name).is_some_and(|it| it.awaits_witness));
                let is_over = self.peers.detector().awake_since(confirmed) >= LONGEST_ELECTION;
                if is_over || !survey.shows_election(&own, term) {
                    self.sync_state.lose_contact(confirmed);
                }
                term = survey.term();
            }
        }
    }

    /// A node whose log stands still although a majority answers is not cut off. Its readers are better off elsewhere.
    async fn catch_up(&self) {
        let mut committed = self.log.progress().committed;
        while let Err(obstacle) = self.barrier.try_pass().await {
            let before = std::mem::replace(&mut committed, self.log.progress().committed);
            if matches!(obstacle, Obstacle::Behind) && before == committed {
                self.sync_state.set(false);
            }
        }
    }

    fn term(&self) -> u64 {
        self.log.last_id().as_ref().map_or(0, term_of)
    }

    /// The usual patience, stretched for the latest of the peers on which this node depends.
    fn patience(&self) -> Duration {
        let mut names = named(&self.log.membership()).voters();
        if let Some(upstream) = self.lifecycle.upstream() {
            names = self.lifecycle.leader_name().into_iter().chain([upstream]).collect();
        }
        names.iter().map(|name| self.peers.detector().stretch(name, PATIENCE)).max().unwrap_or(PATIENCE)
    }

    fn is_fed(&self) -> bool {
        match self.lifecycle.phase() {
            Phase::Voting(voter) => voter.is_connected(),
            phase => matches!(phase, Phase::Following { .. }),
        }
    }

    /// Whether the leader confirms a read point, and the log then moves towards it, in good time.
    async fn probe(&self) -> bool {
        let (began, detector) = (Instant::now(), self.peers.detector());
        sleep(PROBE_INTERVAL).await;
        let before = self.log.progress().committed;
        let confirmed = async {
            loop {
                if let Ok(end) = self.barrier.read_end().await {
                    break end.min(before + 1);
                }
            }
        };
        let end = tokio::select! {
            biased;
            end = confirmed => end,
            () = detector.outlast(began, || self.patience()) => return false,
        };
        let mut log = self.log.watch();
        let patience = || if self.is_fed() { self.patience().max(SLOW_DISK) } else { self.patience() };
        tokio::select! {
            biased;
            () = until(&mut log, |log| (log.committed >= end).then_some(())) => true,
            () = detector.outlast(began, patience) => false,
        }
    }
}
