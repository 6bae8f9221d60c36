//! A leader's part: keeping the witness's record true, and giving way when it is of no use.

use std::collections::BTreeSet;

use crate::{Lineage, LogId, Membership, Name, Owner};

/// What a leader makes of the witness's record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Review<N: Ord = String> {
    Current,
    /// Confirm with a majority that this node still leads, and then replace the record with this.
    Replace(Owner<N>),
    /// A later cold start has taken the source. Leave Raft.
    Superseded,
}

/// `as_of` is a committed entry of the leader's own term, and `membership` is the one that held there, `since` that entry.
///
/// A change of voters commits the joint membership, then has the record name the new voters, and only then drops
/// the old ones. So at each step the cluster needs a majority of the voters that the record names.
///
/// A change that a cold start inherited ends with whichever side the record names. The log may have been restored from the
/// middle of a change that an operator has since undone.
pub fn review_record<N: Name>(
    record: Option<&Owner<N>>,
    lineage: &Lineage,
    membership: &Membership<N>,
    since: LogId,
    as_of: LogId,
) -> Review<N> {
    let (history, incarnation) =
        lineage.history().zip(lineage.incarnation()).expect("a leader has a lineage");
    let generation = lineage.generation();
    let is_inherited = lineage.generation_of(Some(since)) < generation;
    let recorded = record.map(|it| &it.voters).filter(|it| is_inherited && membership.configs.contains(it));
    let voters = recorded.or(membership.configs.last()).expect("a leader has voters");
    // A learner that made the cold start votes only until it has handed over.
    let stand_ins = record.iter().flat_map(|it| &it.learners);
    let stand_ins = stand_ins.filter(|it| membership.has_voter(it) && !voters.contains(it));
    let learners = BTreeSet::from_iter(membership.learners.iter().chain(stand_ins).cloned());
    match record {
        Some(record)
            if record.incarnation == incarnation
                && (&record.voters, &record.learners) == (voters, &learners)
                && !record.may_be_copy =>
        {
            Review::Current
        }
        Some(record)
            if record.incarnation != incarnation
                && (record.history != history || record.generation >= generation) =>
        {
            Review::Superseded
        }
        _ => Review::Replace(Owner {
            history,
            incarnation,
            generation,
            voters: voters.clone(),
            learners,
            replicas: record.map(|it| it.replicas.clone()).unwrap_or_default(),
            as_of: Some(as_of),
            marks: record.and_then(|it| it.marks_for(lineage)).cloned(),
            may_be_copy: false,
        }),
    }
}

/// What the database that holds the record is to this cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessRole {
    /// The one that the cluster's data came from, though it may have been restored.
    Source,
    /// An operator has just said that it is to be the source.
    Adopted,
    /// It may be another deployment's.
    Unproven,
}

/// Whether a leader may replace the `record` of another history. Otherwise that has superseded it, if this is its source.
pub fn may_take_over<N: Name>(record: &Owner<N>, lineage: &Lineage, role: WitnessRole) -> bool {
    match role {
        // A restore has brought back the cluster that this one replaced.
        WitnessRole::Source => record.may_be_copy && record.generation < lineage.generation(),
        WitnessRole::Adopted => true,
        WitnessRole::Unproven => false,
    }
}

/// What a leader does about voters that do not call it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreachable {
    HandOver,
    /// The others could elect no successor.
    Stay,
}

/// A leader that can call its peers but cannot be called keeps its majority, while their read barriers fail. Returns
/// `None` if enough voters have called it lately.
pub fn review_callers<N: Name>(
    own: &N,
    membership: &Membership<N>,
    have_called: &BTreeSet<N>,
    have_answered: &BTreeSet<N>,
) -> Option<Unreachable> {
    let has_successor = membership.is_quorum(|voter| voter != own && have_answered.contains(voter));
    let is_called = membership.is_quorum(|voter| voter == own || have_called.contains(voter));
    (!is_called).then_some(if has_successor { Unreachable::HandOver } else { Unreachable::Stay })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(letters: &str) -> BTreeSet<String> {
        letters.chars().map(String::from).collect()
    }

    fn hands_over(configs: &[&str], have_called: &str, have_answered: &str) -> bool {
        let membership =
            Membership { configs: configs.iter().map(|it| names(it)).collect(), learners: names("l") };
        review_callers(&"a".to_owned(), &membership, &names(have_called), &names(have_answered))
            == Some(Unreachable::HandOver)
    }

    #[test]
    fn calls_from_replicas_and_learners_do_not_hide_that_voters_cannot_call() {
        assert!(hands_over(&["abc"], "lr", "bc"));
        assert!(!hands_over(&["abc"], "b", "bc"));
        assert!(hands_over(&["abcde"], "b", "bcde"));
    }

    #[test]
    fn there_is_no_hand_over_unless_the_others_are_a_majority_of_old_and_new_voters() {
        assert!(!hands_over(&["abc"], "", "b"));
        assert!(!hands_over(&["ab", "abcde"], "", "bcde"));
        assert!(hands_over(&["abc", "bcd"], "", "bc"));
    }
}
