//! The model's state: the nodes, the witness's record, and what an observer remembers in order to judge them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bucketsync_recovery::{Admission, Invitation, Lineage, LogId, Membership, Name, Owner, Report, State};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u8);

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", char::from(b'a' + self.0))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl Name for Id {
    fn is_anonymous(&self) -> bool {
        false
    }
}

pub fn ids(letters: &str) -> BTreeSet<Id> {
    letters.bytes().map(|letter| Id(letter - b'a')).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub incarnation: u8,
    pub term: u8,
    pub membership: Option<Arc<Membership<Id>>>,
    /// For the observer: a later incarnation had had a leader when this was written.
    pub is_late: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub lineage: Arc<Lineage>,
    pub log: Vec<Entry>,
    /// How many entries the state machine holds.
    pub applied: usize,
}

impl Disk {
    pub fn id(&self, index: usize) -> LogId {
        LogId { term: self.log[index].term.into(), index: index as u64 }
    }

    pub fn last(&self) -> Option<LogId> {
        self.log.len().checked_sub(1).map(|index| self.id(index))
    }

    pub fn membership(&self) -> Arc<Membership<Id>> {
        membership_of(&self.log)
    }
}

pub fn membership_of(log: &[Entry]) -> Arc<Membership<Id>> {
    log.iter().rev().find_map(|entry| entry.membership.clone()).unwrap_or_default()
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// A vote stays counted when its voter restarts.
    Candidate {
        votes: BTreeSet<Id>,
    },
    /// So does an acknowledgement.
    Leader {
        matched: BTreeMap<Id, usize>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voter {
    pub admission: Arc<Admission>,
    pub term: u8,
    pub voted_for: Option<Id>,
    pub role: Role,
}

impl Voter {
    pub fn incarnation(&self) -> u8 {
        self.admission.admission_point().incarnation as u8
    }
}

/// A recovering node's request to a leader, and later the reply, which may be delayed for any time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub leader: Id,
    pub admission: Arc<Admission>,
    pub is_granted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Disk,
    pub nonce: u64,
    /// `None` while it is recovering.
    pub voter: Option<Voter>,
    pub request: Option<Request>,
    /// For the observer: its disk has lost entries, and it has not caught up since.
    pub has_forgotten: bool,
}

impl Node {
    pub fn report(&self, id: Id, invitation: Option<Invitation>) -> Report<Id> {
        let state = match &self.voter {
            // Neither flag is set, so that no timer or preference rules out a step.
            None => State::Recovering { nonce: self.nonce, is_candidate: false },
            Some(voter) => {
                let admission_point = voter.admission.admission_point();
                State::Voting { admission_point, is_connected: false, is_leader: false, invitation }
            }
        };
        Report {
            process: id.0.into(),
            state,
            lineage: (*self.disk.lineage).clone(),
            last: self.disk.last(),
            machine_end: self.disk.applied as u64,
            is_whole: true,
            membership: (*self.disk.membership()).clone(),
        }
    }
}

/// What a node has gathered for a decision. Anything may happen between two of its reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gathered {
    pub by: Id,
    pub record: Option<Arc<Owner<Id>>>,
    pub reports: BTreeMap<Id, Arc<Report<Id>>>,
}

/// A leader's check of the record, under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Review {
    pub by: Id,
    pub record: Option<Arc<Owner<Id>>>,
    /// The entry that it wrote after reading the record.
    pub index: usize,
    /// Present once that entry is committed. The write may arrive after the leader has gone.
    pub replacement: Option<Arc<Owner<Id>>>,
}

/// How many more times each thing may happen. This is what keeps the model finite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Leaving Raft is the same as a restart.
    pub restarts: u8,
    /// Restarts with an empty disk, or with the one that the node began with.
    pub rollbacks: u8,
    pub admissions: u8,
    pub cold_starts: u8,
    /// Of those, how many may act on old reports.
    pub slow_surveys: u8,
    pub campaigns: u8,
    pub writes: u8,
    pub changes: u8,
    pub reviews: u8,
    pub record_losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    TwoLeadersInATerm,
    /// Two different entries were committed in one place of one incarnation's log.
    ForkedLog,
    /// An incarnation committed an entry that it wrote after a later one had had a leader.
    TwoLiveIncarnations,
    /// A cold start lost a committed entry, although a sound disk that held it must have taken part.
    LostEntry,
    /// A node's state machine holds an entry that its incarnation does not.
    ForeignEntryApplied,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Observer {
    pub breach: Option<Breach>,
    /// By incarnation and term. Incarnations are numbered in the order in which they were opened.
    pub leaders: BTreeMap<(u8, u8), Id>,
    pub committed: BTreeMap<u8, Vec<Entry>>,
    /// The latest incarnation whose cold start could not have known all that was committed.
    pub excused: u8,
    pub incarnations: u8,
}

impl Observer {
    pub fn require(&mut self, holds: bool, breach: Breach) {
        if !holds {
            self.breach.get_or_insert(breach);
        }
    }

    pub fn is_late(&self, incarnation: u8) -> bool {
        self.leaders.keys().any(|&(other, _)| other > incarnation)
    }

    pub fn note_leader(&mut self, incarnation: u8, term: u8, leader: Id) {
        let other = self.leaders.insert((incarnation, term), leader);
        self.require(other.is_none_or(|other| other == leader), Breach::TwoLeadersInATerm);
    }

    pub fn note_commit(&mut self, incarnation: u8, log: &[Entry]) {
        self.require(log.last().is_some_and(|entry| !entry.is_late), Breach::TwoLiveIncarnations);
        let known = self.committed.entry(incarnation).or_default();
        let is_consistent = agree(known, log);
        if log.len() > known.len() {
            *known = log.to_vec();
        }
        self.require(is_consistent, Breach::ForkedLog);
        let logs: Vec<_> = self.committed.range(self.excused..).map(|(_, log)| log).collect();
        self.require(logs.windows(2).all(|pair| pair[1].starts_with(pair[0])), Breach::LostEntry);
    }

    pub fn check_machine(&mut self, incarnation: u8, disk: &Disk) {
        let is_sound =
            self.committed.get(&incarnation).is_none_or(|log| agree(log, &disk.log[..disk.applied]));
        self.require(is_sound, Breach::ForeignEntryApplied);
    }
}

/// Whether one is a prefix of the other.
fn agree(a: &[Entry], b: &[Entry]) -> bool {
    a.iter().zip(b).all(|(a, b)| a == b)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub nodes: Vec<Node>,
    pub record: Option<Arc<Owner<Id>>>,
    /// Each coordinator's report as it began. It may reach a voter at any later time.
    pub invitations: Vec<(Id, Arc<Report<Id>>)>,
    pub gathered: Option<Gathered>,
    pub review: Option<Review>,
    pub budget: Budget,
    pub observer: Observer,
}

impl std::ops::Index<Id> for World {
    type Output = Node;

    fn index(&self, id: Id) -> &Node {
        &self.nodes[usize::from(id.0)]
    }
}

impl std::ops::IndexMut<Id> for World {
    fn index_mut(&mut self, id: Id) -> &mut Node {
        &mut self.nodes[usize::from(id.0)]
    }
}

/// Takes one from a part of the budget, if there is any left.
pub fn spend(left: &mut u8) -> Option<()> {
    *left = left.checked_sub(1)?;
    Some(())
}
