//! The cold starts that a cluster has been through.
//!
//! Within one incarnation Raft's guarantees hold. A cold start goes on from one surviving log, which may
//! lack committed entries, and may hold others in their place that were never committed. So each
//! incarnation records the last entry of that log, and a node compares its own with it.

use serde::{Deserialize, Serialize};

use crate::{LogId, end_after};

/// Orders logs from least to most advanced: by the generation of their last entry, and then by its id.
pub type Rank = (u64, Option<LogId>);

/// Older incarnations are forgotten. A node that slept through this many is filled again.
const REMEMBERED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Incarnation {
    id: u64,
    /// Orders cold starts, so that a later one outranks an earlier one whatever their terms.
    generation: u64,
    /// The last entry that it inherited.
    after: Option<LogId>,
}

impl Incarnation {
    fn is_reached_by(&self, last: Option<LogId>) -> bool {
        end_after(last) > end_after(self.after)
    }
}

/// Stored with the log, so its layout is part of the log's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The random id under which the cluster was founded.
    history: Option<u64>,
    /// Oldest first.
    incarnations: Vec<Incarnation>,
}

/// Where a node's lineage and the cluster's part ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The last entry that both sides are known to have inherited.
    after: Option<LogId>,
}

impl Fork {
    /// Whether the cluster inherited this entry, given that it was committed. It did if the inherited log went at
    /// least as far in the same term, or reached a later term, whose leader must have held it.
    pub fn keeps(self, entry: LogId) -> bool {
        self.after.is_some_and(|after| entry <= after && entry.index <= after.index)
    }
}

impl Lineage {
    pub fn history(&self) -> Option<u64> {
        self.history
    }

    pub fn incarnation(&self) -> Option<u64> {
        self.incarnations.last().map(|last| last.id)
    }

    /// The generation of the latest incarnation that was joined, whether or not that ever had a leader.
    pub fn generation(&self) -> u64 {
        self.incarnations.last().map_or(0, |last| last.generation)
    }

    /// The generation in which the `last` entry of a log was written.
    pub fn generation_of(&self, last: Option<LogId>) -> u64 {
        self.incarnations.iter().rfind(|each| each.is_reached_by(last)).map_or(0, |each| each.generation)
    }

    /// Of a log that ends with `last`.
    pub fn rank_of(&self, last: Option<LogId>) -> Rank {
        let last = self.before_openings(last);
        (self.generation_of(last), last)
    }

    /// The incarnation in which the `last` entry of a log was written.
    pub(crate) fn incarnation_of(&self, last: Option<LogId>) -> Option<u64> {
        self.incarnations.iter().rfind(|each| each.is_reached_by(last)).map(|each| each.id)
    }

    /// Whether a log that ends with `last` has entries of `incarnation`.
    pub(crate) fn reaches(&self, last: Option<LogId>, incarnation: u64) -> bool {
        self.incarnations.iter().any(|each| each.id == incarnation && each.is_reached_by(last))
    }

    /// Whether `incarnation` was joined, or inherited from.
    pub fn includes(&self, incarnation: u64) -> bool {
        self.incarnations.iter().any(|each| each.id == incarnation)
    }

    /// Whether an incarnation of that generation would still be listed.
    pub(crate) fn remembers(&self, generation: u64) -> bool {
        self.incarnations.first().is_some_and(|oldest| oldest.generation <= generation)
    }

    /// `last`, less any entries by which cold starts set their voters. Such an entry is written before anyone has accepted, in
    /// a term that has no leader. So it counts for nothing until a leader's entry follows it.
    fn before_openings(&self, last: Option<LogId>) -> Option<LogId> {
        let opening = |after: LogId| LogId { term: after.term + 1, index: after.index + 1 };
        let inherited = self.incarnations.iter().rev().filter_map(|each| each.after);
        inherited.fold(last, |last, after| if last == Some(opening(after)) { Some(after) } else { last })
    }

    /// Whether a log that ends with `last` has come as far as `entry` of `incarnation`, or has gone on from that
    /// incarnation to a later one.
    pub(crate) fn has_passed(&self, last: Option<LogId>, incarnation: u64, entry: Option<LogId>) -> bool {
        let Some(at) = self.incarnations.iter().position(|each| each.id == incarnation) else { return false };
        let has_gone_on = self.incarnations.get(at + 1).is_some_and(|next| next.is_reached_by(last));
        has_gone_on || self.incarnations[at].is_reached_by(last) && last >= entry
    }

    /// The lineage after a cold start from a log that ends with `last`. An empty log founds a history.
    pub fn extended(&self, id: u64, generation: u64, last: Option<LogId>) -> Self {
        assert!(generation > self.generation(), "generation {generation} cannot follow {self:?}");
        let mut incarnations = self.incarnations.clone();
        incarnations.retain(|each| each.is_reached_by(last));
        incarnations.push(Incarnation { id, generation, after: last });
        incarnations.drain(..incarnations.len().saturating_sub(REMEMBERED));
        Self { history: self.history.filter(|_| last.is_some()).or(Some(id)), incarnations }
    }

    /// `None` if this is the cluster's lineage.
    pub fn fork(&self, cluster: &Self) -> Option<Fork> {
        let shared = self.incarnations.iter().enumerate().rev().find_map(|(ours, incarnation)| {
            Some((ours, cluster.incarnations.iter().position(|each| each == incarnation)?))
        });
        let Some((ours, theirs)) = shared else { return Some(Fork { after: None }) };
        let after = match (self.incarnations.get(ours + 1), cluster.incarnations.get(theirs + 1)) {
            (None, None) => return None,
            (None, Some(theirs)) => theirs.after,
            // The node's own branch may have committed entries that the shared incarnation never did. So the two
            // branches are known to agree only if they inherited the same leader's log.
            (Some(ours), Some(theirs)) => {
                ours.after.zip(theirs.after).filter(|(a, b)| a.term == b.term).map(|(a, b)| a.min(b))
            }
            (Some(_), None) => None,
        };
        Some(Fork { after })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> Option<LogId> {
        Some(LogId { term, index })
    }

    fn founded(id: u64) -> Lineage {
        Lineage::default().extended(id, 1, None)
    }

    fn keeps(own: &Lineage, cluster: &Lineage, term: u64, index: u64) -> bool {
        own.fork(cluster).unwrap().keeps(LogId { term, index })
    }

    #[test]
    fn only_what_the_next_cold_start_inherited_is_kept() {
        let own = founded(1);
        let cluster = own.extended(2, 2, at(6, 275)).extended(3, 3, at(9, 400));
        assert_eq!(cluster.fork(&cluster), None);
        assert!(keeps(&own, &cluster, 5, 100) && keeps(&own, &cluster, 6, 275));
        assert!(!keeps(&own, &cluster, 6, 276));
        // Committed by a later leader, in a place where the inherited log has a deposed leader's entry.
        assert!(!keeps(&own, &cluster, 7, 270));
    }

    #[test]
    fn a_node_on_another_branch_keeps_only_what_both_inherited_from_one_leader() {
        let own = founded(1).extended(3, 2, at(6, 275));
        let cluster = founded(1).extended(2, 3, at(6, 300));
        assert!(keeps(&own, &cluster, 6, 275) && !keeps(&own, &cluster, 6, 276));
        assert!(!keeps(&own, &founded(1).extended(2, 3, at(7, 300)), 6, 270));
        assert!(!keeps(&own, &founded(1), 6, 270));
    }

    #[test]
    fn nothing_is_kept_from_another_history() {
        assert!(!keeps(&founded(4), &founded(1), 1, 0));
    }

    #[test]
    fn an_incarnation_that_the_log_never_reached_is_dropped_but_outranked() {
        let adopted = founded(1).extended(2, 2, at(2, 50));
        assert_eq!(adopted.generation_of(at(2, 50)), 1);
        let restarted = adopted.extended(3, 3, at(2, 40));
        assert_eq!((restarted.history(), restarted.incarnations.len()), (Some(1), 2));
        assert!(restarted.generation_of(at(3, 41)) > adopted.generation_of(at(9, 100)));
    }

    #[test]
    fn a_lineage_stays_small_and_keeps_its_history() {
        let old = (2..200).fold(founded(1), |lineage, id| lineage.extended(id, id, at(id, id)));
        assert_eq!((old.incarnations.len(), old.history()), (REMEMBERED, Some(1)));
        assert!(!keeps(&founded(1), &old, 1, 0));
    }
}
