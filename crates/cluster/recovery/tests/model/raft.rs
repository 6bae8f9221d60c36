//! Raft, reduced to what recovery depends on. A leader never learns that it is deposed until a successor writes to it.
//!
//! Each function returns `None` if its step is not possible.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_recovery::{LogId, Membership, Owner, Review as Verdict, review_record};

use crate::scenario::{Safeguard, Scenario};
use crate::state::{Breach, Disk, Entry, Id, Review, Role, Voter, World, ids, membership_of, spend};

impl Scenario {
    fn may_elect(&self, voter: &Voter, last: Option<LogId>) -> bool {
        voter.admission.admission_point().is_reached_by(last) || self.lacks(Safeguard::AdmissionPoint)
    }

    fn hears(&self, receiver: &Voter, sender: &Voter) -> bool {
        receiver.incarnation() == sender.incarnation() || self.lacks(Safeguard::IncarnationInMessages)
    }

    pub fn campaign(&self, world: &mut World, id: Id) -> Option<()> {
        spend(&mut world.budget.campaigns)?;
        let node = &mut world[id];
        let voter = node.voter.as_mut().filter(|voter| !matches!(voter.role, Role::Leader { .. }))?;
        (self.may_elect(voter, node.disk.last()) && node.disk.membership().has_voter(&id)).then_some(())?;
        (voter.term, voter.voted_for) = (voter.term + 1, Some(id));
        voter.role = Role::Candidate { votes: BTreeSet::new() };
        self.count_vote(world, id, id)
    }

    pub fn vote(&self, world: &mut World, id: Id, candidate_id: Id) -> Option<()> {
        let candidate =
            world[candidate_id].voter.clone().filter(|it| matches!(it.role, Role::Candidate { .. }))?;
        let (last, node) = (world[candidate_id].disk.last(), &mut world[id]);
        let voter = node.voter.as_mut().filter(|voter| self.hears(voter, &candidate))?;
        let is_free =
            voter.term < candidate.term || voter.term == candidate.term && voter.voted_for.is_none();
        (is_free && last >= node.disk.last() && self.may_elect(voter, last)).then_some(())?;
        (voter.term, voter.voted_for, voter.role) = (candidate.term, Some(candidate_id), Role::Follower);
        world.forget_requests_to(id);
        self.count_vote(world, candidate_id, id)
    }

    fn count_vote(&self, world: &mut World, id: Id, from: Id) -> Option<()> {
        let node = &mut world[id];
        let voter = node.voter.as_mut()?;
        let Role::Candidate { votes } = &mut voter.role else { return None };
        votes.insert(from);
        if node.disk.membership().is_quorum(|voter| votes.contains(voter)) {
            voter.role = Role::Leader { matched: Default::default() };
            let (incarnation, term) = (voter.incarnation(), voter.term);
            world.observer.note_leader(incarnation, term, id);
            self.append(world, id, None)?;
        }
        Some(())
    }

    /// Returns the entry's index.
    pub fn append(&self, world: &mut World, id: Id, membership: Option<Membership<Id>>) -> Option<usize> {
        let leader = world.leader(id)?;
        let (incarnation, term) = (leader.incarnation(), leader.term);
        let is_late = world.observer.is_late(incarnation);
        world[id].disk.log.push(Entry { incarnation, term, membership: membership.map(Arc::new), is_late });
        self.advance_commit(world, id);
        Some(world[id].disk.log.len() - 1)
    }

    /// Brings a follower's log up to the leader's, and has that acknowledged.
    pub fn replicate(&self, world: &mut World, leader_id: Id, id: Id) -> Option<()> {
        let (leader, theirs) = (world.leader(leader_id)?.clone(), world[leader_id].disk.clone());
        let (node, end) = (&mut world[id], theirs.log.len());
        let voter =
            node.voter.as_mut().filter(|voter| self.hears(voter, &leader) && voter.term <= leader.term)?;
        if voter.term < leader.term || voter.role != Role::Follower {
            (voter.term, voter.role) = (leader.term, Role::Follower);
        }
        voter.voted_for = Some(leader_id);
        // Raft compares only terms, as it takes an id to stand for one entry and for all before it.
        let matching = (0..end.min(node.disk.log.len())).rfind(|&at| node.disk.id(at) == theirs.id(at));
        let kept = matching.map_or(0, |at| at + 1);
        if kept < end {
            node.disk.log.truncate(kept);
            node.disk.log.extend_from_slice(&theirs.log[kept..end]);
        }
        let is_cut = kept < end && kept < node.disk.applied;
        node.has_forgotten &= !voter.admission.admission_point().is_reached_by(node.disk.last());
        world.observer.require(!is_cut, Breach::ForeignEntryApplied);
        world.forget_requests_to(id);

        let Role::Leader { matched } = &mut world[leader_id].voter.as_mut()?.role else { return None };
        matched.insert(id, end);
        self.advance_commit(world, leader_id);
        let (committed, disk) = (world[leader_id].disk.applied, &mut world[id].disk);
        disk.applied = disk.applied.max(committed).min(disk.log.len());
        let disk = disk.clone();
        world.observer.check_machine(leader.incarnation(), &disk);
        Some(())
    }

    fn advance_commit(&self, world: &mut World, id: Id) {
        let (disk, leader) = (&world[id].disk, world.leader(id).expect("only a leader commits").clone());
        let (Role::Leader { matched }, membership) = (&leader.role, disk.membership()) else {
            unreachable!()
        };
        let is_committed = |&end: &usize| {
            disk.log[end - 1].term == leader.term
                && membership.is_quorum(|voter| *voter == id || matched.get(voter) >= Some(&end))
        };
        let Some(end) = (disk.applied + 1..=disk.log.len()).rfind(is_committed) else { return };
        let log = disk.log[..end].to_vec();
        world[id].disk.applied = end;
        world.observer.note_commit(leader.incarnation(), &log);
        for request in world.nodes.iter_mut().filter_map(|node| node.request.as_mut()) {
            request.is_granted |= request.leader == id && request.admission.entry.index < end as u64;
        }
        if world.review.as_ref().is_some_and(|it| it.by == id && it.index < end && it.replacement.is_none()) {
            self.conclude_review(world);
        }
    }

    /// Proposes the joint membership of the scenario's next change of voters.
    pub fn begin_change(&self, world: &mut World, id: Id) -> Option<()> {
        let new = self.changes.get(self.changes.len().checked_sub(world.budget.changes.into())?)?;
        let [old] = world.settled_membership(id)?.configs.clone().try_into().ok()?;
        spend(&mut world.budget.changes)?;
        let joint = Membership { configs: vec![old, ids(new)], learners: BTreeSet::new() };
        self.append(world, id, Some(joint)).map(drop)
    }

    /// Drops the voters that the record does not name, if that is current.
    pub fn finish_change(&self, world: &mut World, id: Id) -> Option<()> {
        let (joint, disk) = (world.settled_membership(id)?, &world[id].disk);
        let [_, new] = joint.configs.as_slice() else { return None };
        let record = world.record.as_deref();
        let voters = match record.filter(|_| verdict(record, disk, disk.applied - 1) == Verdict::Current) {
            Some(record) => &record.voters,
            None => self.lacks(Safeguard::RecordBeforeChange).then_some(new)?,
        };
        self.append(world, id, Some(Membership::of(voters.clone()))).map(drop)
    }

    /// Reads the record and, if it is wrong, writes an entry to confirm that this node still leads.
    pub fn begin_review(&self, world: &mut World, id: Id) -> Option<()> {
        spend(&mut world.budget.reviews)?;
        world.leader(id).filter(|_| world.review.is_none())?;
        let disk = &world[id].disk;
        let index = disk.applied.checked_sub(1)?;
        matches!(verdict(world.record.as_deref(), disk, index), Verdict::Replace(_)).then_some(())?;
        let mut review = Review { by: id, record: world.record.clone(), index, replacement: None };
        if self.lacks(Safeguard::ConfirmBeforeRecord) {
            world.review = Some(review);
            self.conclude_review(world);
            return Some(());
        }
        review.index = disk.log.len();
        world.review = Some(review);
        self.append(world, id, None).map(drop)
    }

    fn conclude_review(&self, world: &mut World) {
        let review = world.review.take().expect("a review is under way");
        if let Verdict::Replace(new) = verdict(review.record.as_deref(), &world[review.by].disk, review.index)
        {
            world.review = Some(Review { replacement: Some(new.into()), ..review });
        }
    }

    pub fn write_record(&self, world: &mut World) -> Option<()> {
        let Review { record, replacement, .. } = world.review.take()?;
        let replacement = replacement?;
        if world.record == record || self.lacks(Safeguard::CompareAndSet) {
            world.record = Some(replacement);
        }
        Some(())
    }
}

/// What a leader makes of the record, as of the entry at `index`.
fn verdict(record: Option<&Owner<Id>>, disk: &Disk, index: usize) -> Verdict<Id> {
    let log = &disk.log[..=index];
    let since = log.iter().rposition(|entry| entry.membership.is_some()).expect("a leader has voters");
    review_record(record, &disk.lineage, &membership_of(log), disk.id(since), disk.id(index))
}

impl World {
    pub fn leader(&self, id: Id) -> Option<&Voter> {
        self[id].voter.as_ref().filter(|voter| matches!(voter.role, Role::Leader { .. }))
    }

    /// A leader's membership, if that and an entry of its own term are committed.
    fn settled_membership(&self, id: Id) -> Option<Arc<Membership<Id>>> {
        let (term, disk) = (self.leader(id)?.term, &self[id].disk);
        let (committed, pending) = disk.log.split_at(disk.applied);
        let is_settled =
            committed.last()?.term == term && pending.iter().all(|entry| entry.membership.is_none());
        is_settled.then(|| disk.membership())
    }

    /// What was waiting for that node to commit an entry fails, as it no longer leads.
    pub fn forget_requests_to(&mut self, id: Id) {
        for node in &mut self.nodes {
            node.request.take_if(|request| request.leader == id && !request.is_granted);
        }
        self.review.take_if(|review| review.by == id && review.replacement.is_none());
    }
}
