//! Model-checks the crate's decisions, over a reduced Raft and the witness.
//!
//! The model has no clock: any step that is possible may come next, and any report or reply may be delayed for any
//! time. Each scenario is searched to its end. Then each safeguard is removed in turn, and the search must find a
//! breach. Run with `--nocapture` to see the counter-examples.
//!
//! Not modelled: `voters recover`, read replicas, trimming, and a record that is rolled back.

mod raft;
mod recovery;
mod scenario;
mod state;

use stateright::{Checker, Model};

use crate::recovery::Damage;
use crate::scenario::Action::{
    self, BeginChange, BeginReview, Campaign, Replicate, Vote, Write, WriteRecord,
};
use crate::scenario::Safeguard::*;
use crate::scenario::{Safeguard, Scenario};
use crate::state::{Budget, Id};

const THREADS: usize = 2;
/// Bounds a search's memory and time. A search that reaches it fails.
const MAX_STEPS: usize = 12_000_000;

const A: Id = Id(0);
const B: Id = Id(1);
const C: Id = Id(2);

/// The scenario must be safe as it is, and unsafe without any one of `safeguards`.
fn check(scenario: Scenario, safeguards: &[Safeguard]) {
    let bounded = |scenario: Scenario| scenario.checker().threads(THREADS).target_state_count(MAX_STEPS);
    let whole = bounded(scenario.clone()).spawn_dfs().join();
    if let Some(path) = whole.discovery("safety") {
        panic!("{:?} after {:?}", path.last_state().observer.breach.clone(), path.into_actions());
    }
    assert!(whole.state_count() < MAX_STEPS, "the search did not reach its end");
    println!("safe in all {} states", whole.unique_state_count());

    for &safeguard in safeguards {
        let mut weakened = scenario.clone();
        weakened.removed = Some(safeguard);
        let path = bounded(weakened).spawn_bfs().join().discovery("safety");
        let path = path.unwrap_or_else(|| panic!("nothing goes wrong without {safeguard:?}"));
        let breach = path.last_state().observer.breach.expect("the path ends in a breach");
        println!("without {safeguard:?}: {breach:?} after {:?}", path.into_actions());
    }
}

fn three_voters(budget: Budget) -> Scenario {
    Scenario::running("abc", &["abc"; 3], budget)
}

fn restart(id: Id) -> Action {
    Action::Restart(id, Damage::None)
}

#[test]
fn voters_that_forget_are_admitted_during_elections() {
    let budget =
        Budget { restarts: 1, rollbacks: 1, admissions: 2, campaigns: 2, writes: 1, ..Budget::default() };
    check(three_voters(budget), &[DistrustOfTheDisk, NewEntryForAdmission]);
}

/// With five, a candidate can hold a forgotten vote and be outside the majority that admits its voter.
#[test]
fn a_forgotten_vote_needs_no_expiry() {
    let budget = Budget { restarts: 1, admissions: 1, campaigns: 1, ..Budget::default() };
    let scenario = Scenario::running("abcde", &["abcde"; 5], budget);
    check(scenario.after(&[Write(A), Campaign(B), Vote { by: C, candidate: B }]), &[TermOfAdmission]);
}

#[test]
fn a_cold_start_races_with_the_old_leader() {
    let budget = Budget {
        restarts: 2,
        rollbacks: 1,
        admissions: 1,
        cold_starts: 1,
        slow_surveys: 1,
        campaigns: 1,
        writes: 1,
        ..Budget::default()
    };
    check(three_voters(budget), &[AdmissionPoint, IncarnationInMessages, Nonce, MostAdvancedLog, Fork]);
}

/// `b` holds an entry of a high term that nobody else has seen.
#[test]
fn cold_starts_race_with_each_other() {
    let budget = Budget { restarts: 2, cold_starts: 2, slow_surveys: 1, campaigns: 2, ..Budget::default() };
    let before = [Campaign(B), Campaign(B), Vote { by: C, candidate: B }, restart(B), restart(C)];
    check(three_voters(budget).after(&before), &[GenerationInRank]);
}

#[test]
fn founders_race_with_each_other() {
    let budget = Budget {
        restarts: 1,
        rollbacks: 1,
        cold_starts: 2,
        slow_surveys: 1,
        campaigns: 2,
        ..Budget::default()
    };
    check(Scenario::empty(&["abc"; 3], budget), &[]);
    check(Scenario::empty(&["a", "abc", "bc"], budget), &[]);
}

/// Every `--peers` still lists only the first node.
#[test]
fn a_single_node_grows_and_is_emptied() {
    let budget = Budget {
        rollbacks: 1,
        cold_starts: 1,
        slow_surveys: 1,
        campaigns: 2,
        writes: 1,
        reviews: 1,
        ..Budget::default()
    };
    let scenario = Scenario::running("a", &["a"; 3], budget).changing_to(&["abc"]);
    check(scenario, &[RecordedVoters, RecordBeforeChange, CompareAndSet]);
}

#[test]
fn a_deposed_leader_reviews_the_record_after_a_change_of_voters() {
    let budget = Budget {
        restarts: 1,
        rollbacks: 1,
        cold_starts: 1,
        campaigns: 1,
        writes: 1,
        reviews: 2,
        ..Budget::default()
    };
    let before = [Campaign(B), Vote { by: C, candidate: B }, Replicate { from: B, to: C }];
    check(three_voters(budget).changing_to(&["b"]).after(&before), &[ConfirmBeforeRecord]);
}

#[test]
fn a_leader_removes_itself_and_all_restart() {
    let budget =
        Budget { restarts: 3, cold_starts: 1, campaigns: 1, writes: 1, reviews: 1, ..Budget::default() };
    check(three_voters(budget).changing_to(&["bc"]), &[MostAdvancedLog]);
}

#[test]
fn the_record_is_lost_while_a_voter_is_replaced() {
    let budget = Budget {
        restarts: 1,
        rollbacks: 1,
        cold_starts: 1,
        campaigns: 1,
        writes: 1,
        record_losses: 1,
        ..Budget::default()
    };
    let replicate = Replicate { from: A, to: B };
    let scenario = Scenario::running("abc", &["abc"; 4], budget).changing_to(&["abd"]);
    check(
        scenario.after(&[BeginChange(A), replicate, BeginReview(A), replicate, WriteRecord]),
        &[EveryVoterWithoutRecord],
    );
}

/// The backups are from before the change, and the cold start races with the cluster that has made it.
#[test]
fn disks_forget_a_change_of_voters() {
    let budget = Budget {
        restarts: 1,
        rollbacks: 3,
        admissions: 1,
        cold_starts: 1,
        slow_surveys: 1,
        campaigns: 1,
        ..Budget::default()
    };
    let replicate = Replicate { from: A, to: B };
    for voters in ["ab", "b"] {
        let change = [BeginChange(A), replicate, BeginReview(A), replicate, WriteRecord];
        check(three_voters(budget).changing_to(&[voters]).after(&change), &[]);
    }
}

/// The new leader drops the new voters, unless the record is lost first, or the old leader still gets its write through.
#[test]
fn a_cold_start_inherits_a_change_of_voters() {
    let budget = Budget {
        restarts: 2,
        cold_starts: 2,
        campaigns: 1,
        reviews: 1,
        record_losses: 1,
        ..Budget::default()
    };
    let replicate = Replicate { from: A, to: B };
    let steps = [BeginChange(A), replicate, BeginReview(A), replicate, restart(A), restart(B)];
    check(three_voters(budget).changing_to(&["ab"]).after(&steps), &[]);
}
