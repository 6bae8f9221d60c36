//! Which log a cold start goes on from, when two voters hold different branches.
//!
//! Two cold starts may each have had a leader, with neither inheriting from the other. If the later one knew nothing of the
//! earlier, their ranks rest on the clocks alone. So the higher branch needs a second witness:
//!
//! | The record names | A majority of the voters hold | The cluster goes on from |
//! | --- | --- | --- |
//! | The higher branch | Anything | The higher |
//! | Neither, or the lower but may have been rolled back | The higher | The higher |
//! | The lower, and Postgres has not restarted since | The lower | The lower |
//! | Anything else | | The one that an operator chooses |

use crate::{Name, Obstacle, Report, Survey, View};

/// Why the most advanced log may not be the latest.
pub(crate) enum Dispute<N: Ord> {
    /// It is of an earlier cold start. In this survey, no log that a later one has replaced can lead.
    Settled(Survey<N>),
    /// These two voters hold the branches, and nothing proves their order.
    Open(N, N),
}

impl<N: Name> View<'_, N> {
    pub(crate) fn dispute(&self) -> Option<Dispute<N>> {
        let (survey, record) = (self.survey, self.record.ok()?);
        let (best_name, best) = survey.most_advanced()?;
        let names = |it: &Report<N>, other: &Report<N>| {
            record.is_some_and(|record| {
                it.lineage.includes(record.incarnation) && !other.lineage.includes(record.incarnation)
            })
        };
        let rivals = survey.possible_leaders().filter(|(name, it)| {
            best.membership.has_voter(name) && it.diverges_from(best) && !names(best, it)
        });
        let (rival_name, rival) = rivals.max_by_key(|(_, it)| (names(it, best), it.rank()))?;
        let has_majority = |it: &Report<N>| {
            it.membership
                .is_quorum(|voter| survey.reports.get(voter).is_some_and(|own| own.descends_from(it)))
        };
        let is_rival_latest = names(rival, best) && self.fresh_record().is_some();
        if is_rival_latest && has_majority(rival) {
            let mut survey = survey.clone();
            let replaced = survey.reports.values_mut().filter(|it| it.diverges_from(rival));
            replaced.for_each(|it| it.is_whole = false);
            return Some(Dispute::Settled(survey));
        }
        (is_rival_latest || !has_majority(best)).then(|| Dispute::Open(best_name.clone(), rival_name.clone()))
    }

    /// A voter that is still absent may settle it.
    pub(crate) fn obstacle_of_dispute(&self, best: N, rival: N) -> Obstacle<N> {
        let silent = self.survey.first_silent(&self.survey.reports[&best].membership.voters());
        Obstacle::Branches(best, rival, silent)
    }
}

impl<N: Name> Report<N> {
    /// Whether this log has gone on from the cold start in which the other's last entry was written.
    pub(crate) fn descends_from(&self, other: &Self) -> bool {
        other.branch().is_some_and(|branch| self.lineage.reaches(self.rank().1, branch))
    }

    /// Whether both logs have entries of a cold start that the other did not go on from.
    pub fn diverges_from(&self, other: &Self) -> bool {
        let is_outside = |it: &Self, other: &Self| {
            it.branch().is_some() && !other.descends_from(it) && other.lineage.remembers(it.rank().0)
        };
        self.lineage.history() == other.lineage.history()
            && is_outside(self, other)
            && is_outside(other, self)
    }

    fn branch(&self) -> Option<u64> {
        self.lineage.incarnation_of(self.rank().1)
    }
}
