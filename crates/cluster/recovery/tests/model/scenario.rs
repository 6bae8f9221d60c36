//! A starting point and a budget, and the steps that are possible from there.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_recovery::{Admission, Lineage, Membership, Owner};
use stateright::{Model, Property};

use crate::recovery::Damage;
use crate::state::{Budget, Disk, Entry, Id, Node, Observer, Role, Voter, World, ids, spend};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A restarted voter stays out of Raft until it is admitted.
    DistrustOfTheDisk,
    /// It is admitted by an entry that is committed without it.
    NewEntryForAdmission,
    /// It then helps to elect no log that lacks that entry,
    AdmissionPoint,
    /// and follows no leader from before it.
    TermOfAdmission,
    /// Raft's messages count only in their own incarnation.
    IncarnationInMessages,
    /// An invitation holds only for a voter that has done nothing since it reported.
    Nonce,
    /// A coordinator invites no voter that holds more than it does.
    MostAdvancedLog,
    /// An entry of a later incarnation counts for more, whatever its term.
    GenerationInRank,
    /// A node that joins an incarnation drops the entries that it did not inherit.
    Fork,
    /// A cold start needs a majority of the voters that the record names.
    RecordedVoters,
    /// With no record, it needs all of its own.
    EveryVoterWithoutRecord,
    /// The record is written only if it is still as it was read.
    CompareAndSet,
    /// The record names new voters before the old ones are dropped.
    RecordBeforeChange,
    /// A leader shows that it still leads before it changes the record.
    ConfirmBeforeRecord,
}

#[derive(Clone)]
pub struct Scenario {
    /// The state that backups were taken in.
    pub first: World,
    /// Where the search begins, if not there.
    start: Option<World>,
    /// Each node's `--peers`.
    pub seeds: Vec<&'static str>,
    /// The voters after each change, in order.
    pub changes: Vec<&'static str>,
    pub removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart(Id, Damage),
    Campaign(Id),
    Vote { by: Id, candidate: Id },
    Write(Id),
    Replicate { from: Id, to: Id },
    AskToJoin { by: Id, leader: Id },
    ReceiveAdmission(Id),
    Coordinate { by: Id, heard: u8 },
    ReadRecord(Id),
    Gather(Id),
    CoordinateSlowly,
    Accept { by: Id, invitation: usize },
    BeginChange(Id),
    BeginReview(Id),
    WriteRecord,
    FinishChange(Id),
    LoseRecord,
}

impl Scenario {
    /// Empty nodes, and no record.
    pub fn empty(seeds: &[&'static str], budget: Budget) -> Self {
        let node = |at: usize| Node {
            disk: Disk::default(),
            nonce: (at as u64) << 8,
            voter: None,
            request: None,
            has_forgotten: false,
        };
        let first = World {
            nodes: (0..seeds.len()).map(node).collect(),
            record: None,
            invitations: Vec::new(),
            gathered: None,
            review: None,
            budget,
            observer: Observer::default(),
        };
        Self { first, start: None, seeds: seeds.to_vec(), changes: Vec::new(), removed: None }
    }

    /// A cluster that `a` leads, with one committed entry. Nodes that are not `voters` are learners.
    pub fn running(voters: &str, seeds: &[&'static str], budget: Budget) -> Self {
        let mut scenario = Self::empty(seeds, budget);
        let learners = BTreeSet::from_iter(scenario.nodes().filter(|id| !ids(voters).contains(id)));
        let membership =
            Some(Arc::new(Membership { learners: learners.clone(), ..Membership::of(ids(voters)) }));
        let (lineage, log) = (
            Lineage::default().extended(1, 1, None),
            vec![Entry { incarnation: 1, term: 1, membership, is_late: false }],
        );
        let disk = Disk { lineage: lineage.clone().into(), log, applied: 1 };
        let admission = Arc::new(Admission::by_leader(lineage, disk.id(0)));
        let world = &mut scenario.first;
        for (at, node) in world.nodes.iter_mut().enumerate() {
            let role = if at == 0 { Role::Leader { matched: Default::default() } } else { Role::Follower };
            node.disk = disk.clone();
            node.voter = Some(Voter { admission: admission.clone(), term: 1, voted_for: Some(Id(0)), role });
        }
        let record = Owner {
            history: 1,
            incarnation: 1,
            generation: 1,
            voters: ids(voters),
            learners,
            as_of: disk.last(),
            marks: None,
            replicas: Default::default(),
            may_be_copy: false,
        };
        (world.record, world.observer.incarnations) = (Some(record.into()), 1);
        world.observer.note_leader(1, 1, Id(0));
        world.observer.note_commit(1, &disk.log);
        scenario
    }

    pub fn changing_to(mut self, changes: &[&'static str]) -> Self {
        (self.changes, self.first.budget.changes) = (changes.to_vec(), changes.len() as u8);
        self
    }

    /// Begins after these steps, which cost nothing.
    pub fn after(mut self, actions: &[Action]) -> Self {
        let (mut world, plenty) = (self.first.clone(), 9);
        let Budget { changes, .. } = world.budget;
        let budget = std::mem::replace(
            &mut world.budget,
            Budget {
                restarts: plenty,
                rollbacks: plenty,
                admissions: plenty,
                cold_starts: plenty,
                campaigns: plenty,
                writes: plenty,
                reviews: plenty,
                changes,
                ..Budget::default()
            },
        );
        for &action in actions {
            world = self.next_state(&world, action).unwrap_or_else(|| panic!("{action:?} is not possible"));
        }
        world.budget = Budget { changes: world.budget.changes, ..budget };
        self.start = Some(world);
        self
    }

    pub fn nodes(&self) -> impl Iterator<Item = Id> + use<> {
        (0..self.seeds.len() as u8).map(Id)
    }

    pub fn lacks(&self, safeguard: Safeguard) -> bool {
        self.removed == Some(safeguard)
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![self.start.as_ref().unwrap_or(&self.first).clone()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let budget = world.budget;
        let mut offer = |is_possible: bool, action| actions.extend(is_possible.then_some(action));
        let recovering =
            self.nodes().filter(|&id| world[id].voter.is_none()).fold(0, |bits, id| bits | 1 << id.0);
        for id in self.nodes() {
            let others = self.nodes().filter(|&other| other != id);
            offer(budget.rollbacks > 0, Action::Restart(id, Damage::Emptied));
            offer(budget.rollbacks > 0, Action::Restart(id, Damage::Restored));
            let Some(voter) = &world[id].voter else {
                offer(
                    world[id].request.as_ref().is_some_and(|it| it.is_granted),
                    Action::ReceiveAdmission(id),
                );
                offer(budget.slow_surveys > 0, Action::ReadRecord(id));
                offer(world.gathered.is_some(), Action::Gather(id));
                for leader in others {
                    offer(
                        budget.admissions > 0 && world.leader(leader).is_some(),
                        Action::AskToJoin { by: id, leader },
                    );
                }
                for heard in 0..1 << self.seeds.len() {
                    // Hearing a voter that is in Raft can only stop a cold start.
                    let is_useful = heard & !recovering == 0 && heard >> id.0 & 1 == 1;
                    offer(budget.cold_starts > 0 && is_useful, Action::Coordinate { by: id, heard });
                }
                (0..world.invitations.len())
                    .for_each(|invitation| offer(true, Action::Accept { by: id, invitation }));
                continue;
            };
            offer(budget.restarts > 0, Action::Restart(id, Damage::None));
            offer(budget.campaigns > 0, Action::Campaign(id));
            let others = others.filter(|&other| world[other].voter.is_some());
            match voter.role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    others.for_each(|by| offer(true, Action::Vote { by, candidate: id }))
                }
                Role::Leader { .. } => {
                    offer(budget.writes > 0, Action::Write(id));
                    offer(budget.changes > 0, Action::BeginChange(id));
                    offer(budget.reviews > 0, Action::BeginReview(id));
                    offer(!self.changes.is_empty(), Action::FinishChange(id));
                    others.for_each(|to| offer(true, Action::Replicate { from: id, to }));
                }
            }
        }
        offer(world.gathered.is_some(), Action::CoordinateSlowly);
        offer(world.review.is_some(), Action::WriteRecord);
        offer(budget.record_losses > 0, Action::LoseRecord);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut after = before.clone();
        let world = &mut after;
        match action {
            Action::Restart(id, damage) => self.restart(world, id, damage),
            Action::Campaign(id) => self.campaign(world, id),
            Action::Vote { by, candidate } => self.vote(world, by, candidate),
            Action::Write(id) => spend(&mut world.budget.writes).and(self.append(world, id, None)).map(drop),
            Action::Replicate { from, to } => self.replicate(world, from, to),
            Action::AskToJoin { by, leader } => self.ask_to_join(world, by, leader),
            Action::ReceiveAdmission(id) => self.receive_admission(world, id),
            Action::Coordinate { by, heard } => self.coordinate_at_once(world, by, heard),
            Action::ReadRecord(id) => self.read_record(world, id),
            Action::Gather(from) => self.gather(world, from),
            Action::CoordinateSlowly => self.coordinate_slowly(world),
            Action::Accept { by, invitation } => self.accept(world, by, invitation),
            Action::BeginChange(id) => self.begin_change(world, id),
            Action::BeginReview(id) => self.begin_review(world, id),
            Action::WriteRecord => self.write_record(world),
            Action::FinishChange(id) => self.finish_change(world, id),
            Action::LoseRecord => spend(&mut world.budget.record_losses).and(world.record.take()).map(drop),
        }?;
        (after != *before).then_some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("safety", |_, world: &World| world.observer.breach.is_none())]
    }
}
