//! Works out which losses the judge has to excuse, from the faults that were struck and the operator's commands.
//!
//! A committed entry is on a majority of the voters' disks. So a cold start may lose it only if a majority are at fault or
//! absent, and one is at fault. Even then it must keep what a sound voter that was present had applied, and what
//! an absent one had applied of the entries that the record had marked.
//!
//! Nothing that the cluster says can widen that. The record's voters are believed only if the operator asked for them,
//! and a node's word that it took part in a cold start only ends its excuse of absence.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_cluster::{AdmissionPoint, Owner};

use crate::judge::Judge;

/// By the nodes' numbers.
pub type Voters = BTreeSet<usize>;

/// What the operator has done that may give the cluster other voters.
#[derive(Debug)]
pub enum Request {
    Change {
        old: Option<usize>,
        new: Option<usize>,
    },
    /// The survivor goes on alone, or with the voters that its disk remembers.
    Recover {
        survivor: usize,
    },
    /// The voters have lost their disks or never used them, so nodes may found a cluster with those in their `--peers`.
    Found,
}

/// One node at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Condition {
    /// It may lack something that it acknowledged, or the operator has declared it lost.
    pub is_at_fault: bool,
    /// It has lately been down, paused, slow or cut off.
    pub is_absent: bool,
    pub admission: Option<AdmissionPoint>,
    /// The last entry that it has applied, in this process or an earlier one.
    pub applied: u64,
}

/// One whose incarnation has yet to elect a leader.
struct ColdStart {
    incarnation: u64,
    /// The admission that it offers, and only to the voters whose logs it saw. A leader's is at a later entry.
    invitation: Option<AdmissionPoint>,
    /// Of the voters before it, as it began.
    voters: BTreeMap<usize, Condition>,
    marked: u64,
}

pub struct Excuses {
    pub voters: Voters,
    pub has_archive: bool,
    /// The last entry that the record shows on a majority of the disks.
    pub marked: u64,
    former_voters: Vec<Voters>,
    requests: Vec<Request>,
    /// Every `--peers` that a node was started with.
    seeds: BTreeSet<Voters>,
    incarnations: BTreeSet<u64>,
    histories: BTreeSet<u64>,
    cold_start: Option<ColdStart>,
}

impl Excuses {
    pub fn new(voters: Voters) -> Self {
        let (former_voters, requests, seeds, incarnations, histories) = Default::default();
        Self {
            voters,
            has_archive: false,
            marked: 0,
            former_voters,
            requests,
            seeds,
            incarnations,
            histories,
            cold_start: None,
        }
    }

    pub fn note_request(&mut self, request: Request) {
        self.requests.push(request);
    }

    pub fn knows(&self, record: &Owner) -> bool {
        self.incarnations.contains(&record.incarnation)
    }

    pub fn note_seeds(&mut self, seeds: Voters) {
        self.seeds.insert(seeds);
    }

    /// Call it at every tick. `record` comes with its voters.
    pub fn review(&mut self, record: Option<(Owner, Voters)>, nodes: &[Condition], judge: &mut Judge) {
        if self.is_majority(|voter| nodes[voter].is_at_fault) {
            judge.note_disaster();
        }
        if let Some((record, voters)) = record {
            let is_unused = !self.incarnations.iter().any(|it| judge.has_led(*it));
            let is_first = self.histories.is_empty();
            if self.histories.insert(record.history) && !is_first && (is_unused || judge.has_seen_disaster())
            {
                self.requests.push(Request::Found);
            }
            if self.incarnations.insert(record.incarnation) {
                // Founders keep the history if they restore it.
                if self.has_archive && self.voters.iter().all(|&voter| nodes[voter].is_at_fault) {
                    self.requests.push(Request::Found);
                }
                let voters = self.voters.iter().map(|&voter| (voter, nodes[voter])).collect();
                let incarnation = record.incarnation;
                let invitation = record.as_of.map(|entry| AdmissionPoint { incarnation, entry });
                self.cold_start = Some(ColdStart { incarnation, invitation, voters, marked: self.marked });
            }
            if voters != self.voters {
                if !self.take_request_for(&voters) {
                    judge.condemn(format!("the voters went from {:?} to {voters:?} unasked", self.voters));
                }
                self.former_voters.push(std::mem::replace(&mut self.voters, voters));
            }
        }
        if let Some(start) = &mut self.cold_start {
            start.review(nodes, judge);
        }
        if let Some(start) = self.cold_start.take_if(|start| judge.has_led(start.incarnation)) {
            tracing::debug!(ms = judge.now, ?start.invitation, ?start.voters, "a cold start has elected a leader");
        }
        judge.review_losses();
    }

    fn is_majority(&self, test: impl Fn(usize) -> bool) -> bool {
        self.voters.iter().filter(|voter| test(**voter)).count() * 2 > self.voters.len()
    }

    fn take_request_for(&mut self, voters: &Voters) -> bool {
        let leads_there = |request: &Request| match *request {
            Request::Change { old, new } => {
                *voters == self.voters.iter().copied().filter(|it| Some(*it) != old).chain(new).collect()
            }
            Request::Recover { survivor } => {
                *voters == [survivor].into() || self.former_voters.contains(voters)
            }
            Request::Found => self.seeds.contains(voters),
        };
        let found = self.requests.iter().rposition(leads_there);
        found.map(|at| self.requests.remove(at)).is_some()
    }
}

impl ColdStart {
    fn review(&mut self, nodes: &[Condition], judge: &mut Judge) {
        for (&voter, then) in &mut self.voters {
            then.is_at_fault |= nodes[voter].is_at_fault;
            then.is_absent &= nodes[voter].admission != self.invitation;
        }
        let (missing, present): (Vec<&Condition>, Vec<_>) =
            self.voters.values().partition(|it| it.is_at_fault || it.is_absent);
        let may_lose = missing.iter().any(|it| it.is_at_fault) && missing.len() > present.len();
        let is_held = missing.iter().any(|it| !it.is_at_fault && judge.descends(it.applied, self.marked));
        let kept = present.iter().map(|it| it.applied).chain(is_held.then_some(self.marked));
        judge.excuse_loss(self.incarnation, may_lose.then(|| kept.collect()));
    }
}
