//! The cold starts that a cluster has been through.
//!
//! Within one incarnation Raft's guarantees hold. A cold start may forget the end of the log, so two
//! nodes are known to agree only up to the point at which their lineages part.

use serde::{Deserialize, Serialize};

/// Older incarnations are forgotten. A node that slept through this many is filled again.
const REMEMBERED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Incarnation {
    id: u64,
    /// Counts cold starts, so that a later one outranks an earlier one whatever their terms.
    generation: u64,
    /// The index of its first entry.
    since: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The random id under which the cluster was founded.
    history: Option<u64>,
    /// Oldest first.
    incarnations: Vec<Incarnation>,
}

impl Lineage {
    pub fn history(&self) -> Option<u64> {
        self.history
    }

    pub fn incarnation(&self) -> Option<u64> {
        self.incarnations.last().map(|last| last.id)
    }

    /// The generation of the last entry of a log that ends before `end`.
    pub fn generation_before(&self, end: u64) -> u64 {
        self.incarnations.iter().rfind(|each| each.since < end).map_or(0, |each| each.generation)
    }

    /// The lineage after a cold start from a log that ends before `end`. An empty log founds a history.
    pub fn extended(&self, id: u64, end: u64) -> Self {
        let generation = self.incarnations.last().map_or(1, |last| last.generation + 1);
        let mut incarnations: Vec<_> =
            self.incarnations.iter().filter(|each| each.since < end).copied().collect();
        incarnations.push(Incarnation { id, generation, since: end });
        incarnations.drain(..incarnations.len().saturating_sub(REMEMBERED));
        Self { history: self.history.filter(|_| end > 0).or(Some(id)), incarnations }
    }

    /// The first index at which a log of this lineage may differ from one of `other`, if there is any.
    pub fn fork(&self, other: &Self) -> Option<u64> {
        let newest_shared = self.incarnations.iter().enumerate().rev().find_map(|(ours, incarnation)| {
            other.incarnations.iter().position(|each| each == incarnation).map(|theirs| (ours, theirs))
        });
        let Some((ours, theirs)) = newest_shared else { return Some(0) };
        let successors = [self.incarnations.get(ours + 1), other.incarnations.get(theirs + 1)];
        successors.into_iter().flatten().map(|next| next.since).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lineages_part_at_the_earlier_of_their_next_cold_starts() {
        let founded = Lineage::default().extended(1, 0);
        let (left, right) = (founded.extended(2, 50), founded.extended(3, 45).extended(4, 90));
        assert_eq!(left.fork(&left), None);
        assert_eq!(founded.fork(&left), Some(50));
        assert_eq!(left.fork(&right), Some(45));
        assert_eq!(right.fork(&left), Some(45));
        assert_eq!(left.fork(&Lineage::default().extended(5, 0)), Some(0));
    }

    #[test]
    fn an_incarnation_that_the_log_never_reached_is_dropped_but_outranked() {
        let adopted = Lineage::default().extended(1, 0).extended(2, 50);
        assert_eq!(adopted.generation_before(50), 1);
        let restarted = adopted.extended(3, 40);
        assert_eq!(restarted.history(), Some(1));
        assert_eq!(restarted.fork(&adopted), Some(40));
        assert!(restarted.generation_before(41) > adopted.generation_before(100));
    }

    #[test]
    fn a_lineage_stays_small_and_keeps_its_history() {
        let founded = Lineage::default().extended(1, 0);
        let old = (2..200).fold(founded.clone(), |lineage, id| lineage.extended(id, id));
        assert_eq!((old.incarnations.len(), old.history()), (REMEMBERED, Some(1)));
        assert_eq!(founded.fork(&old), Some(0));
    }
}
