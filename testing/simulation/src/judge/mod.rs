//! Checks what writers and readers see, knowing nothing of how the cluster works. The [`Ledger`] checks what is in the entries.
//!
//! An acknowledged append and a read after a barrier are both *sightings* of the log. Each must include
//! all that any sighting showed before it began. The one exception is a new incarnation after a cold
//! start that has an [excuse](crate::excuses).

mod checkpoints;
mod configs;
mod grants;
mod reach;
mod share;
mod tenants;
mod touched;

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::checkpoints::{Checkpoint, Ledger};
pub use self::configs::Repertoire;
use crate::machine::Link;

#[derive(Clone, Copy, Debug)]
struct Sighting {
    /// How many incarnations had led before this one.
    epoch: usize,
    link: Link,
    began: u64,
}

/// What was known when an operation began.
#[derive(Clone, Copy)]
pub struct Start {
    at: u64,
    newest: Option<Sighting>,
}

#[derive(Default)]
pub struct Judge {
    /// In milliseconds.
    pub now: u64,
    pub breach: Option<String>,
    pub counts: BTreeMap<&'static str, u64>,
    pub digest: u64,
    /// The parent of every entry that was ever offered, by id less one.
    parents: Vec<u64>,
    incarnations: Vec<u64>,
    first_led_at: BTreeMap<u64, u64>,
    /// The node that led each term of each incarnation.
    leaders: BTreeMap<(u64, u64), usize>,
    newest: Option<Sighting>,
    /// Each cold start that may have lost entries, by incarnation: its time, and the entries that it had to keep.
    excuses: BTreeMap<u64, (u64, Vec<u64>)>,
    /// What new incarnations have shown in this tick, with the node and the sighting that it lacks.
    losses: Vec<(usize, Link, Sighting)>,
    has_seen_disaster: bool,
    /// The entry that each cold start had to keep, and when the archive was found to hold it.
    demands: BTreeMap<u64, (u64, u64)>,
    /// The incarnations that have met one. A record that changes in the tick of the first election repeats its demand.
    compliant: BTreeSet<u64>,
}

impl Judge {
    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
        self.digest = xxh3_64_with_seed(what.as_bytes(), self.digest ^ self.now);
    }

    pub fn condemn(&mut self, breach: impl std::fmt::Display) {
        self.breach.get_or_insert_with(|| format!("at {} ms, {breach}", self.now));
    }

    /// Grants a cold start an excuse, or withdraws it. `kept` has the last entry of each sound voter that was present.
    pub fn excuse_loss(&mut self, incarnation: u64, kept: Option<Vec<u64>>) {
        match kept {
            Some(kept) => self.excuses.insert(incarnation, (self.now, kept)),
            None => self.excuses.remove(&incarnation),
        };
    }

    /// Whether a cold start since that time had a reason to lose entries.
    pub fn has_excused_loss_since(&self, time: u64) -> bool {
        self.excuses.values().any(|(at, _)| *at >= time)
    }

    /// No excuse covers the loss of the entry `id` in that incarnation.
    pub fn demand(&mut self, incarnation: u64, id: u64, archived_at: u64) {
        self.demands.insert(incarnation, (id, archived_at));
    }

    /// The latest incarnation that was seen at work, and a time after which a majority of it was.
    pub fn last_at_work(&self) -> Option<(u64, u64)> {
        let newest = self.newest?;
        Some((self.incarnations[newest.epoch], newest.began))
    }

    /// A majority of the voters' disks are at fault, or were declared lost. Only that may call for an operator.
    pub fn note_disaster(&mut self) {
        self.has_seen_disaster = true;
    }

    pub fn has_seen_disaster(&self) -> bool {
        self.has_seen_disaster
    }

    pub fn has_led(&self, incarnation: u64) -> bool {
        self.incarnations.contains(&incarnation)
    }

    pub fn first_led_at(&self, incarnation: u64) -> Option<u64> {
        self.first_led_at.get(&incarnation).copied()
    }

    /// Gives an id to an entry that a leader is about to append.
    pub fn offer(&mut self, parent: u64) -> u64 {
        self.parents.push(parent);
        self.parents.len() as u64
    }

    pub fn lead(&mut self, node: usize, incarnation: u64, term: u64) {
        self.count("leaderships");
        if !self.incarnations.contains(&incarnation) {
            self.incarnations.push(incarnation);
            self.first_led_at.insert(incarnation, self.now);
            self.count("incarnations");
        }
        let other = *self.leaders.entry((incarnation, term)).or_insert(node);
        if other != node {
            self.condemn(format!("nodes {other} and {node} both led term {term}"));
        }
    }

    pub fn start(&self) -> Start {
        Start { at: self.now, newest: self.newest }
    }

    /// Whether the entry `id` is `ancestor`, or comes after it in the same chain.
    pub fn descends(&self, mut id: u64, ancestor: u64) -> bool {
        while id > ancestor {
            id = self.parents[id as usize - 1];
        }
        id == ancestor
    }

    /// Whether a new incarnation may show the entry `id`, which lacks what was seen `before`.
    fn is_excused(&self, id: u64, before: Sighting) -> bool {
        let loses = |kept: &u64| {
            self.descends(*kept, before.link.id)
                || self.descends(before.link.id, *kept) && !self.descends(id, *kept)
        };
        self.excuses.values().any(|(at, kept)| *at >= before.began && !kept.iter().any(loses))
    }

    /// Call it at the end of each tick. A sole voter may start, lead and be read within one, before it has its excuse.
    pub fn review_losses(&mut self) {
        for (node, link, before) in std::mem::take(&mut self.losses) {
            if !self.is_excused(link.id, before) {
                self.condemn(format!(
                    "node {node} showed {link:?}, after a cold start that lost {:?}",
                    before.link
                ));
            }
        }
    }

    pub fn sight(&mut self, node: usize, start: Start, incarnation: u64, link: Link) {
        // Until an incarnation has had a leader, its place among the others is not known.
        let Some(epoch) = self.incarnations.iter().position(|&each| each == incarnation) else { return };
        if let Some(&(archived, archived_at)) = self.demands.get(&incarnation) {
            // A barrier may outlast a cold start, and owes only what was seen before it began. The demand then stands.
            let is_earlier = start.at < archived_at
                && self.descends(archived, link.id)
                && start.newest.is_none_or(|before| self.descends(link.id, before.link.id));
            if self.descends(link.id, archived) {
                self.demands.remove(&incarnation);
                if self.compliant.insert(incarnation) {
                    self.count("cold starts held to the archive");
                }
            } else if !is_earlier {
                self.condemn(format!(
                    "node {node} showed {link:?}, which lacks the archive's entry {archived}"
                ));
            }
        }
        if let Some(before) = start.newest {
            let lacks = !self.descends(link.id, before.link.id);
            if epoch < before.epoch {
                self.condemn(format!("node {node} served an incarnation that had been replaced"));
            } else if lacks && epoch > before.epoch {
                self.losses.push((node, link, before));
            } else if lacks {
                self.condemn(format!("node {node} showed {link:?}, which lacks {:?}", before.link));
            }
        }
        if let Some(newest) = self.newest.filter(|newest| newest.epoch == epoch)
            && !self.descends(link.id.max(newest.link.id), link.id.min(newest.link.id))
        {
            self.condemn(format!("node {node} showed {link:?}, which forks from {:?}", newest.link));
        }
        if self.newest.is_none_or(|newest| (epoch, link.id) > (newest.epoch, newest.link.id)) {
            self.newest = Some(Sighting { epoch, link, began: start.at });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A judge that has seen entry 2 of the chain 1, 2 in incarnation 10. Entry 3 forks from entry 1.
    fn judge() -> Judge {
        let mut judge = Judge::default();
        for parent in [0, 1, 1] {
            judge.offer(parent);
        }
        judge.lead(0, 10, 1);
        judge.lead(0, 20, 1);
        sight(&mut judge, 10, 2);
        judge
    }

    fn sight(judge: &mut Judge, incarnation: u64, id: u64) -> bool {
        judge.sight(0, judge.start(), incarnation, Link { id, ..Link::default() });
        judge.review_losses();
        judge.breach.is_none()
    }

    #[test]
    fn a_stale_read_a_fork_and_a_loss_are_breaches() {
        assert!(sight(&mut judge(), 10, 2) && sight(&mut judge(), 20, 2));
        assert!(!sight(&mut judge(), 10, 1));
        assert!(!sight(&mut judge(), 10, 3));
        assert!(!sight(&mut judge(), 20, 1));
    }

    #[test]
    fn a_loss_is_excused_only_under_a_new_incarnation() {
        let (mut same, mut new) = (judge(), judge());
        same.excuse_loss(20, Some(vec![]));
        new.excuse_loss(20, Some(vec![]));
        assert!(!sight(&mut same, 10, 1));
        assert!(sight(&mut new, 20, 3));
        assert!(!sight(&mut new, 10, 2));
    }

    #[test]
    fn only_a_barrier_from_before_an_entry_was_archived_may_lack_it() {
        let after = |began, shown| {
            let mut judge = judge();
            let (archived, fork) = (judge.offer(2), judge.offer(2));
            assert_eq!((archived, fork), (4, 5));
            judge.excuse_loss(20, Some(vec![]));
            judge.demand(20, archived, 100);
            judge.sight(0, Start { at: began, ..judge.start() }, 20, Link { id: shown, ..Link::default() });
            judge
        };
        assert!(sight(&mut after(99, 2), 20, 4));
        for (began, shown) in [(100, 2), (99, 1), (99, 5)] {
            assert!(after(began, shown).breach.is_some(), "{began} {shown}");
        }
        let mut lost = after(99, 2);
        lost.now = 200;
        assert!(!sight(&mut lost, 20, 2));
    }

    #[test]
    fn what_a_sound_voter_brought_to_a_cold_start_may_not_be_lost() {
        let passes = |kept, shown| {
            let mut judge = judge();
            judge.excuse_loss(20, Some(vec![kept]));
            sight(&mut judge, 20, shown)
        };
        assert!(passes(1, 3) && passes(2, 2));
        assert!(!passes(2, 3) && !passes(1, 0));
    }
}
