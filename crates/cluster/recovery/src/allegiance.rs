//! Which cluster a node may join.
//!
//! Deployments may share a secret, so a reused address or a mistyped file can lead a node to another one's leader. Two things
//! say which cluster an operator means: the seeds, and the record in the source.
//!
//! | The node holds | It joins another history |
//! | --- | --- |
//! | A voter's data | Never |
//! | A read replica's, or data that it has given up | If both name it, as after a rebuild |
//! | Nothing | If one names it, and the other names no rival |
//!
//! `evidence` chooses among the starts of one history.

use crate::{Name, Obstacle, Owner, Report, View};

impl<'a, N: Name> View<'a, N> {
    /// The leader that this node may join or follow.
    pub(crate) fn rightful_leader(&self) -> Option<(&'a N, &'a Report<N>)> {
        let View { own, survey, .. } = *self;
        let leaders = survey.reports.iter().chain(&survey.strangers).filter(|(_, it)| it.leads());
        let is_own = |it: &Report<N>| it.lineage.history() == own.lineage.history();
        let recorded = self.fresh_record().map(|record| record.incarnation);
        leaders
            .filter(|(_, it)| if is_own(it) { self.is_own_start(&it.lineage, it) } else { self.may_join(it) })
            .max_by_key(|(_, it)| (is_own(it), it.lineage.incarnation() == recorded, it.rank()))
    }

    fn may_join(&self, leader: &Report<N>) -> bool {
        let (is_seeded, is_recorded) = (self.is_seeded(leader), self.is_recorded(leader));
        if self.own.cluster().is_some() {
            // Its log may know of a change of voters that its seeds do not.
            let is_named = is_seeded || self.own.membership.is_quorum(|it| leader.membership.has_member(it));
            is_named && is_recorded && !self.own.is_foreign_to(&leader.lineage)
        } else if is_seeded && is_recorded {
            true
        } else {
            (is_recorded || is_seeded && self.fresh_record().is_none()) && !self.has_rival(leader)
        }
    }

    /// Whether the record has been read, and names no other start than the one that this node of the survey is in.
    pub fn may_own_source(&self, name: &N) -> bool {
        let report = self.survey.reports.get(name).or(self.survey.strangers.get(name));
        let incarnation = report.and_then(|it| it.lineage.incarnation());
        self.record.is_ok_and(|record| record.is_none_or(|it| Some(it.incarnation) == incarnation))
    }

    /// Whether most of the seeds are members of its cluster.
    pub(crate) fn is_seeded(&self, report: &Report<N>) -> bool {
        self.seeds.iter().filter(|seed| report.membership.has_member(seed)).count() * 2 > self.seeds.len()
    }

    pub(crate) fn is_recorded(&self, report: &Report<N>) -> bool {
        self.fresh_record().is_some_and(|record| Some(record.history) == report.lineage.history())
    }

    /// The record, unless it may have been copied from another deployment's source.
    pub(crate) fn fresh_record(&self) -> Option<&'a Owner<N>> {
        self.record.ok().flatten().filter(|record| !record.may_be_copy)
    }

    /// Whether the seeds lead to a voter of another cluster than that of `report`.
    pub(crate) fn has_rival(&self, report: &Report<N>) -> bool {
        self.survey.reports.iter().any(|(name, it)| {
            it.is_stranger_to(report) && it.membership.has_voter(name) && self.is_seeded(it)
        })
    }

    /// If all voters answer, and only the foreign data of some keeps the others from starting.
    pub(crate) fn mixed_clusters(&self) -> Option<Obstacle<N>> {
        let survey = self.survey;
        let (name, best) = survey.most_advanced().or(self.name.map(|name| (name, self.own)))?;
        let voters =
            Some(best.membership.voters()).filter(|it| !it.is_empty()).unwrap_or_else(|| self.seeds.clone());
        let stranger = survey.strangers.keys().find(|name| voters.contains(name))?;
        let is_blocked = match self.cold_start_by(name, false) {
            Err(Obstacle::NoMajority(_)) => !best.membership.is_quorum(|it| survey.reports.contains_key(it)),
            Err(Obstacle::NotEveryVoter(_) | Obstacle::SilentOwner(..)) => true,
            _ => false,
        };
        (is_blocked && voters.iter().all(|it| survey.has_heard(it)))
            .then(|| Obstacle::MixedClusters(name.clone(), stranger.clone()))
    }

    /// A leader of another cluster that passes `test`.
    pub(crate) fn foreign_leader(&self, test: impl Fn(&Report<N>) -> bool) -> Option<&'a N> {
        self.survey.strangers.iter().find(|(_, it)| it.leads() && test(it)).map(|(name, _)| name)
    }
}
