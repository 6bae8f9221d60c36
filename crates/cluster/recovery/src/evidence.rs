//! A node starts the cluster, follows a leader or gives up data only on evidence. Otherwise it waits, and says what would end the
//! wait. Silence is no evidence, however long it lasts.
//!
//! | To | It takes | See |
//! | --- | --- | --- |
//! | Start without a voter or a learner | Enough voters that still hold all that they acknowledged | `View::check_nothing_is_left_out` |
//! | Start without restoring the archive | Its answer. If it is damaged or emptied, also a record that shows most disks to be current | [`ColdStart::inherits_everything`] |
//! | Join a later start of its own cluster | The same voters, or a record that names that start | `View::is_own_start` |
//! | Ignore a leader of its own history | A log or a record which shows that to be a rival | [`Survey::set_rivals_aside`] |
//!
//! A restored disk looks like one that only lagged. So the leader keeps [`Marks`] in the record. They miss only a backup that
//! is younger than they are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ColdStart;
use crate::{Lineage, Membership, Name, Obstacle, Owner, Rank, Report, Survey, View, end_after};

/// How far the log had come, when a leader last said.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Marks<N: Ord = String> {
    /// It is raised before the archive is given more.
    pub committed: Rank,
    /// The last committed entry that each member has acknowledged.
    pub held: BTreeMap<N, Rank>,
}

impl<N: Name> Marks<N> {
    /// No mark ever falls. Those of nodes that have left the `membership` go.
    pub fn above(mut self, earlier: Option<&Self>, membership: &Membership<N>) -> Self {
        if let Some(earlier) = earlier {
            self.committed = self.committed.max(earlier.committed);
            for (name, &rank) in &earlier.held {
                self.held.entry(name.clone()).and_modify(|it| *it = rank.max(*it)).or_insert(rank);
            }
        }
        self.held.retain(|name, _| membership.has_member(name));
        self
    }
}

impl<N: Name> Owner<N> {
    /// Whether the witness has never gone back since it knew of this log, and knows of no entry that the log lacks.
    pub fn vouches_for(&self, report: &Report<N>) -> bool {
        !self.may_be_copy
            && report.lineage.has_passed(report.last, self.incarnation, self.as_of)
            && self.marks.as_ref().is_some_and(|marks| report.rank() >= marks.committed)
    }

    /// Those of another history mean nothing.
    pub(crate) fn marks_for(&self, lineage: &Lineage) -> Option<&Marks<N>> {
        self.marks.as_ref().filter(|_| lineage.history() == Some(self.history))
    }
}

impl<N: Name> ColdStart<N> {
    /// Whether the coordinator's log is shown to have every committed entry. The record alone cannot show that, since a leader that is
    /// cut off from it still commits what it has read.
    pub fn inherits_everything(&self, survey: &Survey<N>) -> bool {
        let Some((record, own)) = self.record.as_ref().zip(survey.reports.get(&self.coordinator)) else {
            return false;
        };
        let is_current = |voter: &N| {
            let mark = record.marks.as_ref().and_then(|marks| marks.held.get(voter).copied());
            survey.reports.get(voter).is_some_and(|it| it.can_lead() && Some(it.rank()) >= mark)
        };
        let is_ahead = |it: &Report<N>| {
            it.lineage.history() == own.lineage.history() && it.machine_end > end_after(own.last)
        };
        record.vouches_for(own)
            && self.membership.is_quorum(is_current)
            && !survey.reports.values().any(is_ahead)
    }
}

impl<'a, N: Name> View<'a, N> {
    /// Fails if a cold start from the log of `name` may lose a committed entry that another member still holds.
    pub(crate) fn check_nothing_is_left_out(
        &self,
        name: &N,
        membership: &Membership<N>,
        is_invited: impl Fn(&N) -> bool,
    ) -> Result<(), Obstacle<N>> {
        let coordinator = &self.survey.reports[name];
        // What a voter has applied was committed. That is evidence of a loss, even if the marks are too old to show it.
        let has_applied_more = |(voter, it): &(&N, &Report<N>)| {
            membership.has_voter(voter)
                && it.can_lead()
                && coordinator.can_lead()
                && it.lineage.incarnation() == coordinator.lineage.incarnation()
                && it.membership.has_voter(voter)
                && it.nonce().is_some()
                && it.rank() > coordinator.rank()
                && it.machine_end > end_after(coordinator.last)
        };
        let doubt = self.doubt(coordinator, membership, &is_invited);
        if let Some((better, _)) =
            self.survey.reports.iter().find(has_applied_more).filter(|_| doubt.is_none())
        {
            return Err(Obstacle::Coordinator(better.clone()));
        }
        let Some(forgetful) = doubt else { return Ok(()) };
        let (best, ahead) = self.learner_ahead_of(coordinator).unwrap_or((name, coordinator));
        let learners = self.record.ok().flatten().into_iter().flat_map(|record| &record.learners);
        let mut learners = learners.filter(|it| !self.survey.has_heard(it));
        let voters = membership.voters();
        let missing = voters.iter().find(|it| !self.survey.reports.contains_key(it));
        match missing.or_else(|| learners.find(|it| self.mark_of(it, coordinator) > Some(ahead.rank()))) {
            Some(missing) => {
                Err(Obstacle::LeftOut { missing: missing.clone(), forgetful, best: best.clone() })
            }
            None if best != name => Err(Obstacle::Coordinator(best.clone())),
            None => voters.iter().all(is_invited).then_some(()).ok_or(Obstacle::Election),
        }
    }

    /// A committed entry was on a majority of the disks. If each of those may be left out or have lost data, names one that has.
    pub(crate) fn doubt(
        &self,
        coordinator: &Report<N>,
        membership: &Membership<N>,
        is_invited: impl Fn(&N) -> bool,
    ) -> Option<N> {
        let has_lost_data = |voter: &&N| {
            self.survey.reports.get(voter).is_some_and(|it| {
                it.last.is_none()
                    || it.machine_end > end_after(it.last)
                    || self.mark_of(voter, coordinator) > Some(it.rank())
                    || !it.can_lead() && it.rank() > coordinator.rank()
            })
        };
        let could_hide = |voters: &&BTreeSet<N>| {
            voters.iter().filter(|it| !is_invited(it) || has_lost_data(it)).count() * 2 > voters.len()
        };
        membership.configs.iter().filter(could_hide).flatten().find(has_lost_data).cloned()
    }

    fn mark_of(&self, member: &N, coordinator: &Report<N>) -> Option<Rank> {
        self.record.ok()??.marks_for(&coordinator.lineage)?.held.get(member).copied()
    }

    /// The most advanced of the record's learners, if it could lead with more than `voter` holds.
    pub(crate) fn learner_ahead_of(&self, voter: &Report<N>) -> Option<(&'a N, &'a Report<N>)> {
        let record = self.record.ok()??;
        let learners = record.learners.iter().filter_map(|name| self.survey.reports.get_key_value(name));
        let is_ahead = |it: &Report<N>| {
            it.can_lead()
                && it.lineage.history() == Some(record.history)
                && it.rank() > voter.rank()
                && (voter.can_lead() || end_after(it.last) >= voter.machine_end)
                && (!it.diverges_from(voter) || it.lineage.includes(record.incarnation))
        };
        learners.filter(|(_, it)| is_ahead(it)).max_by_key(|(_, it)| it.rank())
    }

    /// Whether a start of this node's history, to which `sponsor` admits, is shown to be its own cluster's. A deployment that was
    /// cloned from this one has the same history, and so has a region that was given up.
    pub(crate) fn is_own_start(&self, lineage: &Lineage, sponsor: &Report<N>) -> bool {
        let own = self.own;
        let is_familiar = own.cluster().is_none()
            || own.lineage.incarnation() == lineage.incarnation()
            || own.membership.configs.iter().any(|voters| sponsor.membership.configs.contains(voters));
        match self.record {
            Ok(Some(record)) if Some(record.incarnation) == lineage.incarnation() => true,
            Ok(Some(record)) => is_familiar && !record.disowns(lineage),
            // The source may keep none.
            Ok(None) => is_familiar || sponsor.descends_from(own),
            Err(_) => {
                let has_replaced_it = |it: &Report<N>| it.leads() && it.supersedes(lineage);
                is_familiar && !self.survey.reports.values().any(has_replaced_it)
            }
        }
    }
}

impl<N: Name> Owner<N> {
    /// Whether the source has been taken by a start of the same history, of which `lineage` knows nothing.
    fn disowns(&self, lineage: &Lineage) -> bool {
        lineage.history() == Some(self.history) && !lineage.includes(self.incarnation)
    }
}

impl<N: Name> Report<N> {
    /// Whether this log has gone on from the latest start of `lineage`, under a later one.
    fn supersedes(&self, lineage: &Lineage) -> bool {
        lineage.incarnation().is_some_and(|it| self.lineage.includes(it))
            && self.rank().0 > lineage.generation()
    }
}

impl<N: Name> Survey<N> {
    /// Counts among the silent any leader that is shown not to be that of the node which reports `own`, and its followers.
    pub fn set_rivals_aside(&mut self, own: &Report<N>, record: Option<&Owner<N>>) {
        let is_rival = |leader: &&Report<N>| {
            // It started later, yet not on this source, and without these voters.
            let reads_a_copy = |record: &Owner<N>| {
                own.can_lead()
                    && !record.may_be_copy
                    && own.lineage.incarnation() == Some(record.incarnation)
                    && leader.lineage.generation() > record.generation
                    && record.voters.is_disjoint(&leader.membership.voters())
            };
            own.supersedes(&leader.lineage)
                || record.is_some_and(|it| it.disowns(&leader.lineage) || reads_a_copy(it))
        };
        let leaders = self.reports.values().filter(|it| it.leads());
        let rivals = BTreeSet::from_iter(leaders.filter(is_rival).map(|it| it.lineage.incarnation()));
        let takes_part = |_: &N, it: &mut Report<N>| {
            it.process != own.process && it.nonce().is_none() && rivals.contains(&it.lineage.incarnation())
        };
        for (name, _) in self.reports.extract_if(.., takes_part) {
            self.silent.insert(name.clone(), format!("{name} belongs to a rival start of this cluster"));
        }
    }
}
