//! Cold starts after the record or the disks have forgotten something.

use std::collections::BTreeSet;

use super::*;

/// Nodes 0 and 2 make a cold start with fast clocks. Node 2 and the record forget it, and nodes 1 and 2 make another.
fn with_branches_in_the_wrong_order() -> impl Iterator<Item = World> {
    clusters(3, 0).map(|mut world| {
        let (disks, record) = (world.nodes[2].disks.copy(), world.around.witness.record.record());
        world.around.fast_clocks.extend([0, 2]);
        restart_without(&mut world, 1);
        world.around.fast_clocks.clear();
        world.replace_disks(2, disks);
        world.around.witness.record.replace(record);
        restart_without(&mut world, 0);
        (0..3).for_each(|at| world.stop(at));
        world.nodes[0].idle_until = 0;
        world
    })
}

fn reason(world: &World, at: usize) -> String {
    world.nodes[at].process.as_ref().unwrap().status().waiting_for.unwrap_or_default()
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
        let witness = &world.around.witness.record;
        witness.replace(witness.record().map(|record| Owner { may_be_copy: true, ..record }));
        run_for(&mut world, 8000);
        assert!((0..3).all(|at| reason(&world, at).starts_with("an operator")), "{:#?}", statuses(&world));
        world.nodes[1].process.as_ref().unwrap().spawn(|it| async move { it.cluster.recover().await });
        serve_again(&mut world);
        assert_eq!(voters_of(&world, 0), [0, 1, 2]);
    }
}

#[test]
#[should_panic(expected = "known issue: committed entries were lost")]
fn known_issue_a_majority_with_a_restored_disk_loses_what_only_the_absent_voter_holds() {
    let mut world = clusters(3, 0).next().unwrap();
    let leader = world.leader().unwrap();
    let [restored, laggard] = [1, 2].map(|step| (leader + step) % 3);
    let backup = world.nodes[restored].disks.copy();
    world.stop(laggard);
    world.nodes[laggard].idle_until = FOR_EVER;
    run_for(&mut world, 1000);
    let committed = world.nodes[leader].process.as_ref().unwrap().workload.machine.applied();
    world.replace_disks(restored, backup);
    restart_without(&mut world, leader);
    let inherited = world.around.witness.record.record().unwrap().as_of.unwrap().index;
    assert!(inherited >= committed, "known issue: committed entries were lost, after {inherited}");
}

#[test]
#[should_panic(expected = "known issue: two clusters serve")]
fn known_issue_a_former_voter_starts_a_second_cluster_if_its_disk_and_the_record_are_restored() {
    let mut world = clusters(1, 1).next().unwrap();
    let (disks, record) = (world.nodes[0].disks.copy(), world.around.witness.record.record());
    for at in [1, 0] {
        let command = toggle_voter(&mut world, at);
        time_until(&mut world, |world| command.is_finished() && world.leader().is_some());
        run_for(&mut world, 3000);
    }
    assert_eq!((&world.excuses.voters, world.leader()), (&BTreeSet::from([1]), Some(1)));
    world.around.network.weather(|weather| weather.blocked = [(0, 1), (1, 0)].into());
    world.around.witness.cut_off.lock().insert(1);
    world.replace_disks(0, disks);
    world.around.witness.record.replace(record);
    let end = world.now + 10_000;
    while world.now < end {
        world.tick();
        assert!(!are_ready(&world, &[0, 1]), "known issue: two clusters serve");
    }
}
