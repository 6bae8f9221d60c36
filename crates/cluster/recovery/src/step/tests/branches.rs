//! Choosing among logs that do not simply extend each other.

use super::*;

/// Gives those voters a log that has gone on from entry 4 in that incarnation, which is also its generation.
fn branch(scene: Scene, voters: &str, incarnation: u64) -> Scene {
    names(voters).iter().fold(scene, |scene, name| {
        scene.report(name, |it| {
            it.lineage = it.lineage.extended(incarnation, incarnation, Some(at(4)));
            it.last = Some(LogId { term: 2, index: 8 });
        })
    })
}

/// The record names `incarnation`.
fn forked(ends: &[u64], higher: &str, lower: &str, incarnation: u64, may_be_copy: bool) -> Scene {
    branch(branch(Scene::new(ends), higher, 3), lower, 2).record(|it| {
        (it.incarnation, it.generation, it.may_be_copy) = (incarnation, incarnation, may_be_copy)
    })
}

#[test]
fn the_higher_branch_needs_the_record_or_a_majority() {
    forked(&[5, 5], "a", "b", 3, true).expect("a", "start");
    forked(&[5, 5, 5], "ac", "b", 2, true).expect("a", "start");
    forked(&[5, 5, 5], "ac", "b", 1, false).expect("a", "start");
    forked(&[5, 5], "a", "b", 2, true).expect("a", "every voter (c), or an operator: a and b hold different");
    forked(&[5, 5, 5], "a", "bc", 1, true).expect("a", "an operator");
    forked(&[5, 5, 5], "ac", "b", 2, false).expect("a", "an operator");
}

#[test]
fn the_lower_branch_needs_a_record_that_was_not_rolled_back_and_a_majority() {
    let scene = forked(&[5, 5, 5], "a", "bc", 2, false);
    scene.expect("a", "b to start");
    scene.expect("b", "start");
    forked(&[5, 5, 0], "a", "b", 2, false).expect("b", "an operator");
}

#[test]
fn an_operator_may_choose_either_of_two_disputed_branches() {
    let scene =
        forked(&[5, 5, 5], "a", "bc", 2, true).report("c", |it| it.last = Some(LogId { term: 2, index: 9 }));
    let verdicts = ["a", "b", "c"].map(|name| check_forced_start(&scene.view(name)));
    assert_eq!(verdicts, [Ok(()), Err(Refusal::BetterSurvivor("c".into())), Ok(())]);
}

/// One part of the copy that `c` has just taken from a slow sender is an entry ahead of its log, and the other disks have been restored.
#[test]
#[should_panic(expected = "known issue: the cluster goes on from an older log")]
fn known_issue_a_voter_cannot_lead_just_after_a_copy() {
    let scene = Scene::new(&[5, 5, 9]).report("c", |it| it.machine_end = 10);
    let starts = matches!(next_step(&scene.view("a")), Step::Coordinate(_));
    assert!(!starts, "known issue: the cluster goes on from an older log");
}

/// The record and the disk of `a` are from before the cluster was founded anew, with `a` as its only voter.
#[test]
fn a_voter_asks_for_an_operator_if_its_peers_are_the_replicas_of_another_cluster() {
    let mut scene = estranged(Scene::new(&[9, 9, 9]), "bc");
    scene.survey.strangers.values_mut().for_each(|it| it.membership = Membership::of(names("a")));
    scene.expect("a", "an operator: a and b hold data from different");
}
