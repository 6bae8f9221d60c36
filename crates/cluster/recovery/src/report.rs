//! What nodes tell each other about their state.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AdmissionPoint, Invitation, Lineage, LogId, Membership, Name, Rank, end_after};

/// Where a node stands towards Raft.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum State {
    /// Outside Raft, with a log that does not change for as long as it reports this random `nonce`.
    Recovering {
        nonce: u64,
        /// It could coordinate a cold start: it can call both a majority and the witness.
        is_candidate: bool,
    },
    /// Bringing its disk into line, perhaps by a copy. A voter has been admitted already.
    Preparing(Option<AdmissionPoint>),
    /// Taking part in Raft.
    Voting {
        #[serde(rename = "watermark")]
        admission_point: AdmissionPoint,
        /// It has heard lately from its leader or, as leader, from a majority.
        is_connected: bool,
        is_leader: bool,
        /// Present on the coordinator of the cold start.
        invitation: Option<Invitation>,
    },
    /// A read replica that is being fed.
    Replica,
}

/// One node's state at one moment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Report<N: Ord = String> {
    /// Random at each start.
    pub process: u64,
    pub state: State,
    pub lineage: Lineage,
    pub last: Option<LogId>,
    /// The end of the entries that its state machine holds.
    pub machine_end: u64,
    /// Its log and state machine hold all that a voter's should, and are not known to be damaged.
    pub is_whole: bool,
    /// The latest in its log, committed or not.
    pub membership: Membership<N>,
}

impl<N: Name> Report<N> {
    /// Whether the node has all that a leader needs.
    pub fn can_lead(&self) -> bool {
        self.is_whole && self.last.is_some() && self.machine_end <= end_after(self.last)
    }

    /// Whether the node is in Raft, and its log has reached its admission point.
    pub fn has_caught_up(&self) -> bool {
        matches!(self.state, State::Voting { admission_point, .. } if admission_point.is_reached_by(self.last))
    }

    /// Orders logs from least to most advanced.
    pub fn rank(&self) -> Rank {
        self.lineage.rank_of(self.last)
    }

    /// Whether the node holds a voter's data from another cluster, which is never overwritten.
    pub fn is_foreign_to(&self, lineage: &Lineage) -> bool {
        let differs = self.lineage.history().is_some_and(|history| Some(history) != lineage.history());
        differs && self.is_whole && self.machine_end > 0
    }

    /// The history whose data it holds, or has held. A cluster that has never had a leader binds nobody.
    pub fn cluster(&self) -> Option<u64> {
        self.lineage.history().filter(|_| self.holds_data() || !self.is_whole)
    }

    pub fn is_stranger_to(&self, other: &Self) -> bool {
        self.cluster().zip(other.cluster()).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether it is a leader that has heard from a majority lately.
    pub fn leads(&self) -> bool {
        matches!(self.state, State::Voting { is_connected: true, is_leader: true, .. })
    }

    pub fn is_blank(&self) -> bool {
        self.last.is_none() && self.machine_end == 0
    }

    /// Whether it takes part in a cold start, and has seen no leader of that yet.
    pub(crate) fn is_in_unled_start(&self) -> bool {
        self.admission_point().is_some() && self.rank().0 < self.lineage.generation()
    }

    /// Whether it has more than the entry that founds a cluster.
    pub(crate) fn holds_data(&self) -> bool {
        end_after(self.last) > 1 || self.machine_end > 0
    }

    pub(crate) fn nonce(&self) -> Option<u64> {
        match self.state {
            State::Recovering { nonce, .. } => Some(nonce),
            _ => None,
        }
    }

    pub(crate) fn admission_point(&self) -> Option<AdmissionPoint> {
        match self.state {
            State::Voting { admission_point, .. } | State::Preparing(Some(admission_point)) => {
                Some(admission_point)
            }
            _ => None,
        }
    }
}

/// The reports of the nodes that answered. They were made at different times, and any may be out of date.
#[derive(Clone, Debug)]
pub struct Survey<N: Ord = String> {
    pub reports: BTreeMap<N, Report<N>>,
    /// Why each of the others did not answer.
    pub silent: BTreeMap<N, String>,
    /// The nodes of other clusters that answered. Their numbers mean nothing here, so they count among the silent.
    pub strangers: BTreeMap<N, Report<N>>,
}

impl<N: Ord> Default for Survey<N> {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), silent: BTreeMap::new(), strangers: BTreeMap::new() }
    }
}

impl<N: Name> Survey<N> {
    /// Files the answer of `name` to the node that reports `own`. Returns false if it is from another cluster.
    pub fn add(&mut self, own: &Report<N>, name: N, report: Report<N>) -> bool {
        let is_stranger = report.is_stranger_to(own);
        if is_stranger {
            self.silent.insert(name.clone(), format!("{name} holds data from another cluster"));
            self.strangers.insert(name, report);
        } else {
            self.reports.insert(name, report);
        }
        !is_stranger
    }

    /// The survey of a node that is about to join another cluster.
    pub fn with_strangers(mut self) -> Self {
        self.silent.retain(|name, _| !self.strangers.contains_key(name));
        self.reports.append(&mut self.strangers);
        self
    }

    pub(crate) fn has_heard(&self, name: &N) -> bool {
        self.reports.contains_key(name) || self.strangers.contains_key(name)
    }

    /// A leader that has heard from a majority lately.
    pub fn leader(&self) -> Option<(&N, &Report<N>)> {
        self.reports.iter().filter(|(_, report)| report.leads()).max_by_key(|(_, report)| report.rank())
    }

    /// The latest term in any log.
    pub fn term(&self) -> u64 {
        self.reports.values().filter_map(|it| Some(it.last?.term)).max().unwrap_or(0)
    }

    /// Whether a majority of the voters of `own` answered, and either has no leader or has had a new one since `term`.
    pub fn shows_election(&self, own: &Report<N>, term: u64) -> bool {
        let is_alike = |name: &N| self.reports.get(name).is_some_and(|it| it.lineage == own.lineage);
        let has_leader = |it: &Report<N>| matches!(it.state, State::Voting { is_connected: true, .. });
        own.membership.is_quorum(is_alike) && (self.term() > term || !self.reports.values().any(has_leader))
    }

    /// The most advanced voter that could lead. Ties go to the first name.
    pub fn most_advanced(&self) -> Option<(&N, &Report<N>)> {
        self.possible_leaders().max_by_key(|(name, report)| (report.rank(), Reverse(*name)))
    }

    /// The name under which the node with this `process` id is in `membership`.
    pub fn member_name(&self, process: u64, membership: &Membership<N>) -> Option<&N> {
        let mut names = self.reports.iter().filter(|(_, report)| report.process == process);
        names.find(|(name, _)| membership.has_member(name)).map(|(name, _)| name)
    }

    pub(crate) fn possible_leaders(&self) -> impl Iterator<Item = (&N, &Report<N>)> {
        self.reports.iter().filter(|(name, report)| report.can_lead() && report.membership.has_voter(name))
    }

    /// The coordinator that has invited the node with this nonce.
    pub(crate) fn invitation(&self, nonce: u64) -> Option<(&N, &Report<N>, &Invitation)> {
        let invitations = self.reports.iter().filter_map(|(name, report)| match &report.state {
            State::Voting { invitation: Some(it), .. } if it.nonces.contains(&nonce) => {
                Some((name, report, it))
            }
            _ => None,
        });
        invitations.max_by_key(|(.., it)| it.admission.lineage.generation())
    }

    /// Says why the first of `names` that did not answer is silent.
    pub(crate) fn first_silent<'a>(&self, names: impl IntoIterator<Item = &'a N>) -> Option<String>
    where
        N: 'a,
    {
        let name = names.into_iter().find(|name| !self.reports.contains_key(name))?;
        Some(self.silent.get(name).cloned().unwrap_or_else(|| name.to_string()))
    }
}
