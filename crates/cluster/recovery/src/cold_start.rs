//! Who may begin a new incarnation, and with whom.
//!
//! A coordinator invites voters by their nonces, and the incarnation elects a leader only if a majority accept.
//! Each of those was outside Raft from its report until it accepted, so there was a moment when all of them were.
//! From then on no earlier incarnation can commit, or admit any of them again. And each reported all that it had
//! acknowledged, so the coordinator's log, which is the most advanced, holds all that was committed.
//!
//! A cold start that too few accept does no harm. It writes no entry that counts, and so outranks nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::owner::Permission;
use crate::{
    Admission, Invitation, Lineage, LogId, Membership, Name, Obstacle, Owner, Report, View, end_after,
};

/// A cold start that its coordinator may attempt. It must first replace `record` in the witness with
/// [`Opening::record`], and give up if that has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColdStart<N: Ord = String> {
    pub coordinator: N,
    pub membership: Membership<N>,
    pub record: Option<Owner<N>>,
    pub(crate) nonces: Vec<u64>,
    generation: u64,
    /// Whether every voter is invited.
    pub(crate) is_complete: bool,
}

/// What the coordinator writes, in this order, before it publishes the invitation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opening<N: Ord = String> {
    pub record: Owner<N>,
    /// Its lineage goes to disk.
    pub invitation: Invitation,
    /// The id of an entry that sets the membership, if the log has another or none.
    pub membership_entry: Option<LogId>,
}

impl<N: Name> ColdStart<N> {
    /// Raises the generation to the time, in milliseconds since 1970. If the record and the invited voters have all
    /// forgotten an earlier cold start, nothing else says that this one is later. The time is the median of the
    /// `clocks`, so that one which is wrong does not matter. None lowers a generation.
    pub fn dated(&self, mut clocks: Vec<Duration>) -> Self {
        clocks.sort();
        let now = clocks.get(clocks.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        Self { generation: self.generation.max(now.as_millis() as u64), ..self.clone() }
    }

    /// For a founder that has since been given a log with this lineage, as from an archive. No other voter holds anything, so
    /// any log is the most advanced.
    pub fn above(&self, lineage: &Lineage) -> Self {
        Self { generation: self.generation.max(lineage.generation() + 1), ..self.clone() }
    }

    /// `id` is random, and `own` is the coordinator's report.
    pub fn opening(&self, id: u64, own: &Report<N>) -> Opening<N> {
        let lineage: Lineage = own.lineage.extended(id, self.generation, own.last);
        let term = own.last.map_or(0, |last| last.term) + 1;
        let membership_entry =
            (self.membership != own.membership).then(|| LogId { term, index: end_after(own.last) });
        let entry = membership_entry.or(own.last).expect("an empty log has no membership");
        let recorded = self.record.as_ref().map(|record| &record.voters);
        let configs = &self.membership.configs;
        let record = Owner {
            history: lineage.history().expect("an extended lineage has a history"),
            incarnation: id,
            generation: self.generation,
            voters: recorded.filter(|voters| configs.contains(voters)).unwrap_or(&configs[0]).clone(),
            learners: self.membership.learners.clone(),
            replicas: self.record.as_ref().map(|it| it.replicas.clone()).unwrap_or_default(),
            as_of: Some(entry),
            marks: self.record.as_ref().and_then(|it| it.marks_for(&lineage)).cloned(),
            may_be_copy: false,
        };
        let invitation =
            Invitation { admission: Admission { lineage, entry, term }, nonces: self.nonces.clone() };
        Opening { record, invitation, membership_entry }
    }
}

impl<N: Name> View<'_, N> {
    /// The cold start that the recovering node `name` could coordinate. With `is_forced`, an operator has said
    /// that no other voters own the source.
    pub(crate) fn cold_start_by(&self, name: &N, is_forced: bool) -> Result<ColdStart<N>, Obstacle<N>> {
        let coordinator = &self.survey.reports[name];
        let recorded =
            self.membership_after_restore(name, coordinator).or_else(|| self.membership_of_stand_in(name));
        let recorded = recorded.filter(|_| !is_forced);
        let is_restored = recorded.is_some();
        let membership = recorded.map_or_else(|| self.membership_for(name, coordinator, is_forced), Ok)?;
        let invited = self.invited(name, coordinator, &membership)?;
        let voters = membership.voters();
        let silent = self.survey.first_silent(&voters);
        if !membership.is_quorum(|voter| invited.contains_key(voter)) {
            return Err(silent.map_or(Obstacle::Election, Obstacle::NoMajority));
        }
        let record = self.record.map_err(|why| Obstacle::Witness(why.to_owned()))?;
        let is_complete = invited.len() == voters.len();
        match record.map(|record| (record, record.permits(coordinator, &membership))) {
            _ if is_forced => {}
            Some((record, Permission::Denied)) => return Err(self.other_owner(record)),
            Some((_, Permission::Majority)) if !is_restored => {}
            _ if is_complete => {}
            _ => return Err(silent.map_or(Obstacle::Election, Obstacle::NotEveryVoter)),
        }
        if !is_forced {
            self.check_nothing_is_left_out(name, &membership, |voter| invited.contains_key(voter))?;
        }
        Ok(self.cold_start(name, membership, invited.into_values().collect(), is_complete))
    }

    /// A cold start that leaves `name` as the only voter.
    pub(crate) fn cold_start_alone(&self, name: &N) -> Result<ColdStart<N>, Obstacle<N>> {
        self.record.map_err(|why| Obstacle::Witness(why.to_owned()))?;
        Ok(self.cold_start(name, Membership::of([name.clone()]), Vec::new(), true))
    }

    fn cold_start(
        &self,
        name: &N,
        membership: Membership<N>,
        nonces: Vec<u64>,
        is_complete: bool,
    ) -> ColdStart<N> {
        let record = self.record.ok().flatten().cloned();
        let joined = self.survey.reports.values().map(|report| report.lineage.generation());
        let generation = joined.chain(record.iter().map(|record| record.generation)).max().unwrap_or(0) + 1;
        ColdStart { coordinator: name.clone(), membership, record, nonces, generation, is_complete }
    }

    /// The voters of the incarnation that `name` would begin.
    fn membership_for(
        &self,
        name: &N,
        coordinator: &Report<N>,
        is_forced: bool,
    ) -> Result<Membership<N>, Obstacle<N>> {
        // A node with no peers goes on from whatever it holds. Given a name, it is the sole voter under that name.
        let was_anonymous = coordinator.membership.sole_voter().is_some_and(N::is_anonymous);
        if name.is_anonymous() || was_anonymous && self.seeds.iter().eq([name]) {
            coordinator.is_whole.then(|| Membership::of([name.clone()])).ok_or(Obstacle::NoUsableLog(None))
        } else if coordinator.can_lead() && coordinator.membership.has_voter(name) {
            Ok(coordinator.membership.clone())
        } else if let Some((better, _)) = self.survey.most_advanced().or_else(|| self.restored_voter()) {
            Err(Obstacle::Coordinator(better.clone()))
        } else if coordinator.is_whole
            && coordinator.machine_end > 0
            && self.is_sole_voter(name, coordinator)?
        {
            // Its log is damaged, and no peer could have a better one.
            Ok(Membership::of([name.clone()]))
        } else {
            self.first_voters(name, coordinator, is_forced)
        }
    }

    /// Whether the record says so. The log may have lost a change of voters with the rest of its end.
    fn is_sole_voter(&self, name: &N, report: &Report<N>) -> Result<bool, Obstacle<N>> {
        if report.membership.voters().iter().any(|voter| voter != name) {
            return Ok(false);
        }
        let record = self.record.map_err(|why| Obstacle::Witness(why.to_owned()))?;
        let is_ours = |record: &&Owner<N>| report.lineage.history().is_none_or(|it| it == record.history);
        Ok(record.filter(is_ours).is_some_and(|record| record.voters.iter().eq([name])))
    }

    /// The voters of that incarnation, if the log of `name` is from before a change of voters. It has to write the recorded voters into that
    /// log. All of them must take part, and none may hold more.
    fn membership_after_restore(&self, name: &N, coordinator: &Report<N>) -> Option<Membership<N>> {
        let record = self.record.ok().flatten()?;
        let can_lead = |it: &Report<N>| it.can_lead() && it.lineage.history() == Some(record.history);
        let is_outdated = record.permits(coordinator, &coordinator.membership) == Permission::Denied;
        let are_all_here = self.survey.first_silent(&record.voters).is_none();
        if name.is_anonymous() || !can_lead(coordinator) || !is_outdated || !are_all_here {
            return None;
        }
        let mut membership = Membership::of(record.voters.iter().cloned());
        if !record.voters.contains(name) {
            // A former voter steps in only if it must, and hands over by joint consensus. A log that ends in the middle of the
            // change still counts it, and may wait for what it holds.
            let awaits_it = |it: &Report<N>| {
                it.membership.has_voter(name)
                    && it.membership.configs.contains(&record.voters)
                    && it.rank() < coordinator.rank()
            };
            let mut voters = record.voters.iter().map(|voter| &self.survey.reports[voter]);
            let is_needed = voters.all(|it| !can_lead(it) || awaits_it(it));
            (is_needed && coordinator.membership.has_voter(name)).then_some(())?;
            membership.configs.insert(0, [name.clone()].into());
        }
        Some(membership)
    }

    /// The voters of that incarnation, if `name` is a learner that holds entries which they have lost. It hands over to them by
    /// joint consensus.
    fn membership_of_stand_in(&self, name: &N) -> Option<Membership<N>> {
        let record = self.record.ok()??;
        // A restored log may be from when the roles were the other way round.
        let is_voter = |(name, it): &(&N, &Report<N>)| {
            record.voters.contains(name) || it.membership.has_voter(name) && !record.learners.contains(name)
        };
        let voters = self.survey.reports.iter().filter(is_voter).map(|(_, it)| it);
        // A sole voter whose log is damaged would start from its machine.
        let could_start =
            |it: &&Report<N>| it.can_lead() || record.voters.len() == 1 && it.is_whole && it.machine_end > 0;
        let best = voters.filter(could_start).max_by_key(|it| it.rank())?;
        self.learner_ahead_of(best).filter(|(learner, _)| *learner == name)?;
        let mut membership =
            Membership { configs: vec![record.voters.clone()], learners: record.learners.clone() };
        self.doubt(best, &membership, |voter| {
            self.survey.reports.get(voter).is_some_and(|it| it.nonce().is_some())
        })?;
        membership.configs.insert(0, [name.clone()].into());
        Some(membership)
    }

    /// A node that could coordinate, although its log is from before a change of voters.
    fn restored_voter(&self) -> Option<(&N, &Report<N>)> {
        self.survey.reports.iter().find(|(name, it)| self.membership_after_restore(name, it).is_some())
    }

    /// The recorded voters, if they all answer and the seeds are from before a change of voters. Seeds that only add to them,
    /// or have none in common with them, may instead be meant to take over.
    fn voters_after_stale_seeds(&self, is_forced: bool) -> Option<&BTreeSet<N>> {
        let voters = &self.record.ok().flatten()?.voters;
        let others = || self.seeds.difference(voters).map(|seed| self.survey.reports.get(seed));
        let is_stale = match (self.seeds.is_superset(voters), self.seeds.is_disjoint(voters)) {
            _ if others().flatten().any(|it| it.holds_data() && !it.is_whole) => true,
            (true, _) => is_forced && others().any(|it| it.is_none()),
            (_, true) => others().any(|it| it.is_none()),
            _ => true,
        };
        (is_stale && self.survey.first_silent(voters).is_none()).then_some(voters)
    }

    /// The voters of a new cluster, if `name` may found it: they all answer that they are empty.
    fn first_voters(
        &self,
        name: &N,
        founder: &Report<N>,
        is_forced: bool,
    ) -> Result<Membership<N>, Obstacle<N>> {
        let seeds = self.voters_after_stale_seeds(is_forced).unwrap_or(self.seeds);
        if let Some(why) = self.survey.first_silent(seeds) {
            return Err(Obstacle::NotEveryVoter(why));
        }
        // If the record names other voters, and they are all here and empty too, they hand over by joint consensus.
        let mut membership = Membership::of(seeds.iter().cloned());
        let recorded = self.record.ok().flatten().map(|record| &record.voters);
        if let Some(voters) = recorded.filter(|it| *it != seeds && self.survey.first_silent(*it).is_none()) {
            membership.configs.insert(0, voters.clone());
        }
        // Nodes may have been given different seeds, and a voter that its own leave out must still count itself.
        let is_voter = |name: &N, it: &Report<N>| membership.has_voter(name) || it.membership.has_voter(name);
        let reports = &self.survey.reports;
        if let Some((holder, report)) =
            reports.iter().find(|(name, it)| is_voter(name, it) && it.holds_data())
        {
            // A usable log may be on a voter that is only silent, even one that the holder has not heard of.
            let record = self.record.map_err(|why| Obstacle::Witness(why.to_owned()))?;
            let is_outdated = |record: &Owner<N>| {
                report.lineage.history() == Some(record.history)
                    && record.permits(report, &report.membership) == Permission::Denied
            };
            let mut voters =
                if record.is_some_and(is_outdated) { BTreeSet::new() } else { report.membership.voters() };
            voters.extend(
                record.iter().flat_map(|record| &record.voters).filter(|it| !it.is_anonymous()).cloned(),
            );
            let silent = self.survey.first_silent(&voters);
            return Err(silent.map_or(Obstacle::NoUsableLog(Some(holder.clone())), Obstacle::NotEveryVoter));
        }
        // Only the record can tell of a learner, which may be far away or down.
        let own_record = self.record.ok().flatten().filter(|it| membership.configs.contains(&it.voters));
        if let Some(learner) = own_record.and_then(|it| it.learners.first()).filter(|_| !is_forced) {
            return Err(Obstacle::Learner(learner.clone()));
        }
        if seeds.contains(name) && founder.is_whole {
            return Ok(membership);
        }
        let other = seeds.iter().find(|seed| reports[seed].is_whole);
        Err(other.cloned().map_or(Obstacle::NoUsableLog(None), Obstacle::Coordinator))
    }

    /// The recovering voters, with their nonces, except those that could lead with more than the coordinator has.
    fn invited(
        &self,
        name: &N,
        coordinator: &Report<N>,
        membership: &Membership<N>,
    ) -> Result<BTreeMap<N, u64>, Obstacle<N>> {
        // Most disks and the record may have been restored to before the same voters founded a later cluster.
        let is_successor = |(voter, it): &(&N, &Report<N>)| {
            membership.has_voter(voter)
                && it.membership.has_voter(voter)
                && it.membership.has_voter(name)
                && it.lineage.generation() > coordinator.lineage.generation()
        };
        if let Some((voter, _)) = self.survey.strangers.iter().find(is_successor) {
            return Err(Obstacle::MixedClusters(name.clone(), voter.clone()));
        }
        let (mut invited, mut processes) = (BTreeMap::new(), BTreeMap::new());
        for (voter, report) in self.survey.reports.iter().filter(|(voter, _)| membership.has_voter(voter)) {
            if let Some(other) = processes.insert(report.process, voter) {
                return Err(Obstacle::SameNode(other.clone(), voter.clone()));
            }
            if report.is_foreign_to(&coordinator.lineage) {
                return Err(Obstacle::MixedClusters(name.clone(), voter.clone()));
            }
            // A voter whose log ends with its own removal cannot coordinate, so it must not stand in the way. Whatever
            // was committed during that change is also on a majority of the voters that stay.
            let is_leaving = !report.membership.has_voter(voter)
                && report.membership.configs.last().is_some_and(|it| membership.configs.contains(it));
            let is_ahead = report.can_lead() && report.rank() > coordinator.rank() && !is_leaving;
            invited.extend(report.nonce().filter(|_| !is_ahead).map(|nonce| (voter.clone(), nonce)));
        }
        Ok(invited)
    }

    fn other_owner(&self, record: &Owner<N>) -> Obstacle<N> {
        let voters = record.voters.clone();
        let is_owner = |(name, it): &(&N, &Report<N>)| {
            record.permits(it, &it.membership) != Permission::Denied && voters.contains(name)
        };
        if let Some(why) = self.survey.first_silent(voters.iter().filter(|it| !it.is_anonymous())) {
            let unproven = "they have not written to it since Postgres started";
            Obstacle::SilentOwner(voters, if record.may_be_copy { unproven.into() } else { why })
        } else if let Some((name, _)) =
            self.survey.possible_leaders().find(is_owner).or_else(|| self.restored_voter())
        {
            Obstacle::Coordinator(name.clone())
        } else {
            Obstacle::OtherOwner(voters)
        }
    }
}
