//! What a node with no leader does next.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use crate::branches::Dispute;
use crate::{
    Admission, AdmissionPoint, ColdStart, Membership, Name, Obstacle, Owner, Report, State, Survey,
    WitnessRole, may_take_over,
};

/// How long absent voters are waited for. They may hold entries that a rolled-back disk has lost.
pub const GRACE: Duration = Duration::from_secs(1);
/// How long a more advanced voter that answers is given to leave Raft and coordinate, and an invited one to accept.
const LONG_GRACE: Duration = Duration::from_secs(3);

/// All that a node knows when it decides.
#[derive(Debug)]
pub struct View<'a, N: Ord = String> {
    /// `None` until the node has learnt it.
    pub name: Option<&'a N>,
    /// The name that it was given, or had before, and that may not reach it yet.
    pub claimed: Option<&'a N>,
    pub own: &'a Report<N>,
    /// The first voters, from the command line.
    pub seeds: &'a BTreeSet<N>,
    /// Holds `own` under `name`.
    pub survey: &'a Survey<N>,
    /// The witness's record as it was read before the survey began, or why it could not be.
    pub record: Result<Option<&'a Owner<N>>, &'a str>,
    /// How long a [candidate](crate::Candidacy) has waited, or a voter has had no leader.
    pub waited: Duration,
    /// An operator has said that the voters which do not answer are gone for good.
    pub is_forced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step<N: Ord = String> {
    /// Accept the invitation of `coordinator`, and vote as `name`.
    Accept {
        name: N,
        coordinator: N,
        admission: Admission,
    },
    /// Ask `leader` for an admission, and then vote as `name`.
    AskToJoin {
        name: N,
        leader: N,
    },
    /// Become a read replica in the cluster of `leader`.
    Follow {
        leader: N,
    },
    Coordinate(Box<ColdStart<N>>),
    /// `is_candidate` goes into the node's reports.
    Wait {
        obstacle: Obstacle<N>,
        is_candidate: bool,
    },
}

/// For a recovering node.
pub fn next_step<N: Name>(view: &View<N>) -> Step<N> {
    let View { own, survey, .. } = *view;
    let nonce = own.nonce().expect("only a recovering node takes steps");
    let wait = |obstacle| Step::Wait { obstacle, is_candidate: false };
    if let Some((coordinator, report, invitation)) = survey.invitation(nonce)
        && let Some(name) = survey.member_name(own.process, &report.membership)
        && !view.has_rival(report)
        && view.is_own_start(&invitation.admission.lineage, report)
    {
        let admission = invitation.admission.clone();
        return Step::Accept { name: name.clone(), coordinator: coordinator.clone(), admission };
    }
    if let Some((leader, report)) = view.rightful_leader() {
        let joined = report.is_stranger_to(own).then(|| survey.clone().with_strangers());
        let (survey, leader) = (joined.as_ref().unwrap_or(survey), leader.clone());
        return match survey.member_name(own.process, &report.membership) {
            Some(name) => Step::AskToJoin { name: name.clone(), leader },
            None => View { survey, ..*view }
                .silent_name_of_own(&report.membership)
                .map_or(Step::Follow { leader }, |why| wait(Obstacle::OwnName(why))),
        };
    }
    if let Some((leader, _)) = survey.leader() {
        let obstacle =
            if own.cluster().is_some() { Obstacle::UnprovenLeader } else { Obstacle::UnknownLeader };
        return wait(obstacle(leader.clone()));
    }
    if let Some(leader) = view.foreign_leader(|it| view.is_recorded(it)) {
        return wait(Obstacle::ForeignData(leader.clone()));
    }
    match (step_without_leader(view), view.foreign_leader(|it| view.is_seeded(it))) {
        (Step::Wait { is_candidate: false, .. }, Some(leader)) => wait(Obstacle::ForeignData(leader.clone())),
        (Step::Wait { is_candidate: false, .. }, None) if let Some(mixed) = view.mixed_clusters() => {
            wait(mixed)
        }
        (step, _) => step,
    }
}

fn step_without_leader<N: Name>(view: &View<N>) -> Step<N> {
    let (own, wait) = (view.own, |obstacle| Step::Wait { obstacle, is_candidate: false });
    let Some(name) = view.name else { return wait(view.obstacle_of_others()) };
    // Its machine may have been found damaged since the order was given.
    if view.is_forced && own.is_whole {
        let start = view.cold_start_by(name, true).or_else(|_| view.cold_start_alone(name));
        return start.map_or_else(wait, |start| Step::Coordinate(start.into()));
    }
    match view.dispute() {
        Some(Dispute::Open(best, rival)) => wait(view.obstacle_of_dispute(best, rival)),
        Some(Dispute::Settled(survey)) => {
            unforced_step(&View { own: &survey.reports[name], survey: &survey, ..*view }, name)
        }
        None => unforced_step(view, name),
    }
}

fn unforced_step<N: Name>(view: &View<N>, name: &N) -> Step<N> {
    let wait = |obstacle| Step::Wait { obstacle, is_candidate: false };
    match view.cold_start_by(name, false) {
        Ok(start) => match view.reason_to_defer(&start) {
            Some(obstacle) => Step::Wait { obstacle, is_candidate: true },
            None => Step::Coordinate(start.into()),
        },
        Err(
            Obstacle::Coordinator(_)
            | Obstacle::Election
            | Obstacle::NoMajority(_)
            | Obstacle::NotEveryVoter(_),
        ) => wait(view.obstacle_of_others()),
        Err(obstacle) => wait(obstacle),
    }
}

impl<N: Name> View<'_, N> {
    /// Becoming a read replica gives up a voter's data, so the node must be sure that no member's name is its own.
    fn silent_name_of_own(&self, membership: &Membership<N>) -> Option<String> {
        match self.claimed.filter(|name| membership.has_member(name)) {
            Some(claimed) => self.survey.first_silent([claimed]),
            None if self.own.can_lead() && self.name.is_none() => {
                self.survey.first_silent(&membership.members())
            }
            None => None,
        }
    }

    /// Avoids competing cold starts, and gives a moment to voters that are only late. Safety does not rest on it.
    fn reason_to_defer(&self, start: &ColdStart<N>) -> Option<Obstacle<N>> {
        let own = (self.own.rank(), Reverse(&start.coordinator));
        let mut better = self
            .survey
            .possible_leaders()
            .filter(|(name, it)| start.membership.has_voter(name) && (it.rank(), Reverse(*name)) > own);
        let is_awaited = |(_, it): &(&N, &Report<N>)| match it.state {
            State::Recovering { is_candidate: true, .. } => true,
            _ if it.rank() == self.own.rank() => self.waited < GRACE,
            // It first gives the others time to accept that start.
            _ if it.is_in_unled_start() => self.waited < 2 * LONG_GRACE,
            _ => self.waited < LONG_GRACE,
        };
        if let Some((name, _)) = better.find(is_awaited) {
            return Some(Obstacle::Coordinator(name.clone()));
        }
        if let Some((name, ..)) = start.nonces.iter().find_map(|&nonce| self.survey.invitation(nonce)) {
            return Some(Obstacle::Coordinator(name.clone()));
        }
        // Of several founders, the first name goes first.
        let founders = start.membership.configs.last().unwrap_or(self.seeds);
        if self.own.is_blank() && self.survey.first_silent(self.seeds).is_some() && self.waited < LONG_GRACE {
            // The seeds may be the voters that are meant to take over, and only late.
            return Some(Obstacle::Latecomers);
        }
        let is_whole = |name: &&N| self.survey.reports.get(name).is_some_and(|it| it.is_whole);
        let founder = founders.iter().find(is_whole);
        if let Some(founder) = founder.filter(|it| self.own.is_blank() && **it != start.coordinator) {
            let is_candidate =
                matches!(self.survey.reports[founder].state, State::Recovering { is_candidate: true, .. });
            if is_candidate || self.waited < GRACE {
                return Some(Obstacle::Coordinator(founder.clone()));
            }
        }
        // If the record was lost or rolled back, only a leader's calls tell a sole voter that the cluster has grown.
        let may_have_grown = start.membership.sole_voter().is_some_and(|name| !name.is_anonymous());
        (self.waited < GRACE && (may_have_grown || !start.is_complete)).then_some(Obstacle::Latecomers)
    }

    /// For a node that cannot coordinate: what holds up the one that is best placed to.
    fn obstacle_of_others(&self) -> Obstacle<N> {
        let is_founder = |seed: &&N| self.survey.reports.get(seed).is_some_and(|it| it.is_whole);
        let best = self.survey.most_advanced().map(|(name, _)| name);
        let best = best.or(self.seeds.iter().find(is_founder)).or(self.survey.reports.keys().next());
        match best.map(|name| (name, self.cold_start_by(name, false))) {
            Some((name, Ok(_))) => Obstacle::Coordinator(name.clone()),
            Some((name, Err(Obstacle::Witness(_)))) if !self.needs_record() => {
                Obstacle::Coordinator(name.clone())
            }
            Some((_, Err(obstacle))) => obstacle,
            None => Obstacle::NotEveryVoter(self.survey.first_silent(self.seeds).unwrap_or_default()),
        }
    }

    /// Whether a read replica has use for the record: no voter of its cluster answers, it has no cluster yet, or it doubts a leader.
    pub fn is_lost(&self) -> bool {
        self.own.cluster().is_none()
            || self.survey.most_advanced().is_none()
            || self.foreign_leader(|_| true).is_some()
            || self.survey.leader().is_some() && self.rightful_leader().is_none()
    }

    /// Whether the node should keep reading the witness. Read replicas do not, as there may be hundreds of them.
    pub fn needs_record(&self) -> bool {
        let is_voter = |name| {
            self.seeds.contains(name)
                || self.survey.reports.values().any(|it| it.membership.has_voter(name))
                || self.own.is_blank()
                    && self.fresh_record().is_some_and(|record| record.voters.contains(name))
        };
        // A restored log may have forgotten that its node became a voter.
        self.is_forced || self.own.can_lead() || self.name.is_some_and(is_voter)
    }
}

/// For a voter that has heard from no leader for a while: whether to leave Raft, and be recovering again. Leaving
/// is always safe. It is of use if the cluster has gone on without this node, or cannot go on without a cold start.
pub fn should_leave<N: Name>(view: &View<N>) -> bool {
    let View { own, survey, .. } = *view;
    let incarnation = own.admission_point().expect("only a voter can leave").incarnation;
    if let Some((_, leader)) = survey.leader() {
        let is_member = view.name.is_some_and(|name| leader.membership.has_member(name));
        return leader.lineage.incarnation() != Some(incarnation) || !is_member && leader.last >= own.last;
    }
    // A voter casts no vote while it takes a copy, which may last for hours. It is awaited if the rest cannot start without it.
    let is_preparing = |it: &Report<N>| matches!(it.state, State::Preparing(_));
    let could_start =
        |name: &N| survey.reports.get(name).is_some_and(|it| it.can_lead() && !is_preparing(it));
    let awaits_copies = view.waited < LONG_GRACE || !own.membership.is_quorum(could_start);
    let could_win = |(name, candidate): (&N, &Report<N>)| {
        let would_vote = |voter: &N| {
            survey.reports.get(voter).is_some_and(|voter| {
                let accepts =
                    |it: AdmissionPoint| it.incarnation == incarnation && it.is_reached_by(candidate.last);
                let invitation = voter.nonce().and_then(|nonce| survey.invitation(nonce));
                let offered = invitation
                    .filter(|_| view.waited < LONG_GRACE)
                    .map(|(.., it)| it.admission.admission_point());
                let is_awaited = awaits_copies || !is_preparing(voter);
                is_awaited
                    && voter.admission_point().or(offered).is_some_and(accepts)
                    && voter.last <= candidate.last
            })
        };
        candidate.membership.has_voter(name) && would_vote(name) && candidate.membership.is_quorum(would_vote)
    };
    // Until a cold start is possible, staying costs nothing, and the absent voters may still be in Raft. A node whose
    // cluster has been replaced leaves too, so that it can say so.
    let membership = &survey.most_advanced().map_or(own, |(_, report)| report).membership;
    let is_cold_start_possible = membership.voters().iter().all(|voter| survey.has_heard(voter))
        || view.foreign_leader(|it| view.is_recorded(it)).is_some()
        || matches!(view.record, Ok(Some(_)))
            && membership.is_quorum(|voter| survey.reports.contains_key(voter));
    view.waited >= GRACE && is_cold_start_possible && !survey.reports.iter().any(could_win)
}

/// Why an operator may not force a start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal<N = String> {
    HasLeader(N),
    NotNeeded,
    NotAVoter,
    BetterSurvivor(N),
    /// That node holds the cluster that the record names, and this one holds another.
    RecordedElsewhere(N),
    Witness(String),
}

/// Whether an operator's wish to force a start on this node should be granted.
pub fn check_forced_start<N: Name>(view: &View<N>) -> Result<(), Refusal<N>> {
    let View { own, survey, .. } = *view;
    let leader = view.rightful_leader().or(survey.leader().filter(|_| own.cluster().is_none()));
    let leader = leader.map(|(name, _)| name);
    if let Some(leader) = leader.or_else(|| view.foreign_leader(|it| view.is_recorded(it))) {
        return Err(Refusal::HasLeader(leader.clone()));
    }
    let record = view.record.map_err(|why| Refusal::Witness(why.to_owned()))?;
    // A restore of the source may have brought back the record of a cluster that this node's has replaced.
    let record = record.filter(|it| !may_take_over(it, &own.lineage, WitnessRole::Source));
    let holds_recorded =
        |it: &Report<N>| it.can_lead() && record.is_some_and(|record| it.cluster() == Some(record.history));
    if let Some((holder, _)) = survey.strangers.iter().find(|(_, it)| holds_recorded(it)) {
        return Err(Refusal::RecordedElsewhere(holder.clone()));
    }
    let dispute = view.dispute();
    let is_open = matches!(dispute, Some(Dispute::Open(..)));
    if !is_open && survey.reports.keys().any(|name| view.cold_start_by(name, false).is_ok()) {
        return Err(Refusal::NotNeeded);
    }
    let name = view.name.ok_or(Refusal::NotAVoter)?;
    if !own.is_whole || own.is_blank() && view.cold_start_by(name, true).is_err() {
        return Err(Refusal::NotAVoter);
    }
    // Between disputed branches, it is the operator who chooses.
    let survivors =
        survey.reports.iter().filter(|(name, it)| it.can_lead() && it.membership.has_member(name));
    let comparable = survivors.filter(|(_, it)| dispute.is_none() || !it.diverges_from(own));
    let best = comparable.max_by_key(|(name, it)| (it.rank(), Reverse(*name)));
    match best.filter(|(_, best)| best.rank() > own.rank()) {
        Some((better, _)) => Err(Refusal::BetterSurvivor(better.clone())),
        None => Ok(()),
    }
}

impl<N: Name> fmt::Display for Refusal<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::HasLeader(leader) => {
                write!(f, "there is nothing to recover from: {leader} leads a majority")
            }
            Self::NotNeeded => write!(f, "there is nothing to recover from: enough voters are present"),
            Self::NotAVoter => write!(f, "this node is not a voter, or does not hold a voter's data"),
            Self::BetterSurvivor(name) => write!(f, "{name} holds more of the log; recover on that node"),
            Self::RecordedElsewhere(name) => write!(
                f,
                "this node holds another cluster's data, and {name} holds the cluster that owns the source database; \
                 empty this node's data directory, and recover on {name} if that still waits"
            ),
            Self::Witness(why) => write!(f, "a recovery needs the source database: {why}"),
        }
    }
}
