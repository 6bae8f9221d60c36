//! Cold starts after the record or the disks have forgotten something.

use std::collections::BTreeSet;

use super::*;

/// Nodes 0 and 2 make a cold start with fast clocks. Node 2 and the record forget it, and nodes 1 and 2 make another.
fn with_branches_in_the_wrong_order() -> impl Iterator<Item = World> {
    clusters(3, 0).map(|mut world| {
        let (disks, record) = (world.nodes[2].disks.copy(), world.record());
        world.around.fast_clocks.extend([0, 2]);
        restart_without(&mut world, 1);
        world.around.fast_clocks.clear();
        world.replace_disks(2, disks);
        world.replace_record(record);
        restart_without(&mut world, 0);
        (0..3).for_each(|at| world.stop(at));
        world.nodes[0].idle_until = 0;
        world
    })
}

/// The judge objects if that loses an entry.
fn serve_again(world: &mut World) {
    time_until(world, |world| are_ready(world, &[0, 1, 2]));
    run_for(world, 1000);
}

#[test]
fn the_record_and_a_majority_outweigh_two_wrong_clocks() {
    for (nth, mut world) in with_branches_in_the_wrong_order().enumerate() {
        if nth % 2 == 0 {
            world.nodes[2].idle_until = FOR_EVER;
            run_for(&mut world, 8000);
            assert!(reason(&world, 0).starts_with("every voter"), "{}", reason(&world, 0));
            world.nodes[2].idle_until = 0;
        }
        serve_again(&mut world);
    }
}

#[test]
fn an_operator_chooses_the_branch_if_the_record_may_have_been_rolled_back() {
    for mut world in with_branches_in_the_wrong_order() {
        world.around.sources[FIRST].lock().restart();
        run_for(&mut world, 8000);
        assert!((0..3).all(|at| reason(&world, at).starts_with("an operator")), "{:#?}", statuses(&world));
        world.nodes[1].process.as_ref().unwrap().spawn(|it| async move { it.cluster.recover().await });
        serve_again(&mut world);
        assert_eq!(voters_of(&world, 0), [0, 1, 2]);
    }
}

/// The leader and one voter commit for `time`. The leader then stays down, and the other's disk is emptied or goes back by that time.
/// Returns the leader, the voter that missed it all, and the last committed index.
fn forget_beside_a_laggard(world: &mut World, time: u64, is_emptied: bool) -> (usize, usize, u64) {
    let leader = world.leader().unwrap();
    let [forgetful, laggard] = [1, 2].map(|step| (leader + step) % 3);
    let backup = if is_emptied { Disks::empty() } else { world.nodes[forgetful].disks.copy() };
    run_for(world, 200);
    keep_down(world, laggard);
    run_for(world, time);
    let committed = world.nodes[leader].process.as_ref().unwrap().workload.machine.applied();
    world.replace_disks(forgetful, backup);
    keep_down(world, leader);
    world.nodes[laggard].idle_until = 0;
    (leader, laggard, committed)
}

#[test]
fn a_majority_with_an_emptied_or_restored_disk_waits_for_the_absent_voter_or_an_operator() {
    for (nth, mut world) in clusters(3, 0).enumerate() {
        let is_emptied = nth & 1 == 1;
        let (absent, laggard, committed) =
            forget_beside_a_laggard(&mut world, if is_emptied { 300 } else { 3000 }, is_emptied);
        run_for(&mut world, 20_000);
        assert_eq!(world.counted("incarnations"), 1);
        let advice = format!("run `bucketsync voters recover` against {}", address(laggard));
        assert!(reason(&world, 3 - absent - laggard).contains(&advice), "{:#?}", statuses(&world));
        if nth & 2 == 2 {
            world.nodes[absent].is_declared_lost = true;
            recover(&mut world, laggard).unwrap();
            assert_eq!(voters_of(&world, laggard), [0, 1, 2]);
        } else {
            world.nodes[absent].idle_until = 0;
            serve_again(&mut world);
            assert!(world.record().unwrap().as_of.unwrap().index >= committed);
        }
    }
}

#[test]
#[should_panic(expected = "known issue: committed entries were lost")]
fn known_issue_a_backup_younger_than_the_marks_loses_what_only_the_absent_voter_holds() {
    let mut world = clusters(3, 0).next().unwrap();
    let before = world.record();
    time_until(&mut world, |world| world.record() != before);
    let (absent, _, committed) = forget_beside_a_laggard(&mut world, 1000, false);
    restart_without(&mut world, absent);
    let inherited = world.record().unwrap().as_of.unwrap().index;
    assert!(inherited >= committed, "known issue: committed entries were lost, after {inherited}");
}

#[test]
fn a_voter_that_has_applied_more_is_awaited_although_the_marks_show_no_loss() {
    for mut world in clusters(3, 0) {
        let before = world.record();
        time_until(&mut world, |world| world.record() != before);
        let (best, _, committed) = forget_beside_a_laggard(&mut world, 1000, false);
        world.nodes[best].idle_until = 0;
        world.around.sources[FIRST].lock().witness_links.cut_off.insert(best);
        run_for(&mut world, 15_000);
        world.around.sources[FIRST].lock().witness_links = Links::default();
        serve_again(&mut world);
        assert!(world.record().unwrap().as_of.unwrap().index >= committed);
    }
}

#[test]
fn a_voter_that_only_lagged_counts_after_a_power_cut() {
    for mut world in clusters(3, 0) {
        let leader = world.leader().unwrap();
        keep_down(&mut world, (leader + 1) % 3);
        run_for(&mut world, 5000);
        (0..3).for_each(|at| world.cut_power(at));
        world.around.sources[FIRST].lock().restart();
        restart_without(&mut world, leader);
    }
}

#[test]
fn a_recovery_names_a_learner_that_holds_more() {
    for mut world in clusters(3, 1) {
        add_learner(&mut world, 3);
        keep_down(&mut world, 0);
        run_for(&mut world, 3000);
        [1, 2].into_iter().for_each(|at| keep_down(&mut world, at));
        world.nodes[0].idle_until = 0;
        run_for(&mut world, 4000);
        let refusal = recover(&mut world, 0).unwrap_err().to_string();
        assert!(refusal.contains(&format!("{} holds more", address(3))), "{refusal}");
    }
}

#[test]
fn restored_voters_go_on_from_a_learner_that_holds_more() {
    for (nth, mut world) in clusters(3, 1).enumerate() {
        let back_up = |world: &World| [0, 1, 2].map(|at| (at, world.nodes[at].disks.copy()));
        let early = back_up(&world);
        add_learner(&mut world, 3);
        let backups = if nth & 2 == 2 { early } else { back_up(&world) };
        run_for(&mut world, 4000);
        let held = world.nodes[3].process.as_ref().unwrap().workload.machine.applied();
        backups.into_iter().for_each(|(at, disks)| world.replace_disks(at, disks));
        if nth & 1 == 1 {
            keep_down(&mut world, 3);
            run_for(&mut world, 8000);
            assert!(
                reason(&world, 0).starts_with(&format!("{} to take part", address(3))),
                "{}",
                reason(&world, 0)
            );
            world.nodes[3].idle_until = 0;
        }
        time_until(&mut world, |world| world.counted("incarnations") == 2);
        assert!(world.record().unwrap().as_of.unwrap().index >= held);
        time_until(&mut world, |world| {
            are_ready(world, &[0, 1, 2, 3])
                && statuses(world)[3].role == Role::Learner
                && world.leader().is_some()
        });
        assert_eq!(voters_of(&world, 0), [0, 1, 2]);
    }
}

/// Only the record names the learner, and a record that may be a copy is no reason to call anybody.
#[test]
fn restored_voters_wait_for_an_emptied_learner_that_lists_no_peers_and_both_say_so() {
    let mut world = clusters(3, 1).next().unwrap();
    let backups = [0, 1, 2].map(|at| (at, world.nodes[at].disks.copy()));
    add_learner(&mut world, 3);
    run_for(&mut world, 4000);
    backups.into_iter().chain([(3, Disks::empty())]).for_each(|(at, disks)| world.replace_disks(at, disks));
    world.nodes[3].lists_only_itself = true;
    world.around.sources[FIRST].lock().restart();
    run_for(&mut world, 8000);
    assert!(reason(&world, 0).starts_with(&format!("{} to take part", address(3))), "{}", reason(&world, 0));
    assert!(reason(&world, 3).contains("list those in --peers"), "{}", reason(&world, 3));
    world.await_recovery();
    assert_eq!(world.around.judge.lock().breach, None);
    assert_eq!(world.counted("lists of peers corrected"), 1);
}

#[test]
#[should_panic(expected = "known issue: two clusters serve")]
fn known_issue_a_former_voter_starts_a_second_cluster_if_its_disk_and_the_record_are_restored() {
    let mut world = clusters(1, 1).next().unwrap();
    let (disks, record) = (world.nodes[0].disks.copy(), world.record());
    for at in [1, 0] {
        let command = toggle_voter(&mut world, at);
        time_until(&mut world, |world| command.is_finished() && world.leader().is_some());
        run_for(&mut world, 3000);
    }
    assert_eq!((&world.excuses.voters, world.leader()), (&BTreeSet::from([1]), Some(1)));
    world.around.network.weather(|weather| weather.blocked = [(0, 1), (1, 0)].into());
    world.around.sources[FIRST].lock().witness_links.cut_off.insert(1);
    world.replace_disks(0, disks);
    world.replace_record(record);
    let end = world.now + 10_000;
    while world.now < end {
        world.tick();
        assert!(!are_ready(&world, &[0, 1]), "known issue: two clusters serve");
    }
}

/// The replica's slow disk keeps it short of its barriers' read points, and the log that it then takes is shorter than those.
#[test]
fn a_barrier_does_not_wait_for_the_entries_of_a_log_that_has_been_lost() {
    for mut world in clusters(1, 1).take(4) {
        let backup = world.nodes[0].disks.copy();
        run_for(&mut world, 10_000);
        let disk_delay = world.nodes[1].process.as_ref().unwrap().disk_delay.clone();
        let usual = disk_delay.swap(300, std::sync::atomic::Ordering::Relaxed);
        let mut barriers = Vec::new();
        for _ in 0..10 {
            let replica = world.nodes[1].process.as_ref().unwrap();
            barriers.push(replica.spawn(|workload| async move { workload.cluster.barrier().await }));
            run_for(&mut world, 40);
        }
        world.replace_disks(0, backup);
        world.apps[FIRST].writes = 0.0;
        disk_delay.store(usual, std::sync::atomic::Ordering::Relaxed);
        run_for(&mut world, 8000);
        time_until(&mut world, |world| are_ready(world, &[0, 1]));
        assert!(barriers.iter().all(JoinHandle::is_finished));
    }
}
