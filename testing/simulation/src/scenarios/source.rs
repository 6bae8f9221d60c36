//! Failovers and restores of the source, alone and together with the nodes.

use super::*;
use crate::postgres::{Image, Recovery};

const ADOPTIONS: &str = "`adopt` when asked";
const TAKEN_BACK: &str = "commits taken back after `adopt`";

/// Takes an image of the source, and lets tablets get later commits.
fn back_up_source(world: &mut World) -> Image {
    let image = world.around.sources[FIRST].lock().image();
    run_for(world, 2000);
    image
}

fn restore_source(world: &mut World, image: Image, recovery: Recovery) {
    world.around.sources[FIRST].lock().restore(image, recovery);
    world.note_record_replaced();
}

fn fail_over(world: &mut World, has_slots: bool) {
    let image = world.around.sources[FIRST].lock().image();
    restore_source(world, image, Recovery::Promotion { has_slots });
}

/// Until tablets have the source's latest rows, with no promise broken.
fn settle(world: &mut World) {
    world.await_recovery();
    world.settle();
    assert_eq!(world.around.judge.lock().breach, None);
}

#[test]
fn a_failover_that_loses_nothing_needs_nobody_even_if_the_nodes_restart_too() {
    for (nth, mut world) in clusters(3, 0).enumerate() {
        if nth & 1 == 1 {
            (0..3).for_each(|at| world.cut_power(at));
        }
        fail_over(&mut world, nth & 2 == 2);
        settle(&mut world);
        assert_eq!((world.counted(ADOPTIONS), world.counted("`deploy` when asked")), (0, 0));
    }
}

/// Each has one proof: a leader that was reading, the slot, or the write of the record that followed the last change.
#[test]
fn nor_does_it_if_the_standby_has_just_been_restarted() {
    for (nth, mut world) in clusters(1, 0).take(6).enumerate() {
        let writes = world.apps[FIRST].writes;
        if nth % 3 == 2 {
            world.apps[FIRST].writes = 0.0;
            run_for(&mut world, 12_000);
        }
        if nth % 3 > 0 {
            world.stop(0);
        }
        fail_over(&mut world, nth % 3 == 1);
        world.make_standby_new(FIRST);
        world.apps[FIRST].writes = writes;
        settle(&mut world);
        assert_eq!(world.counted(ADOPTIONS), 0, "{nth}");
    }
}

#[test]
fn old_disks_do_not_resume_on_a_source_that_has_been_adopted_since() {
    for mut world in clusters(1, 0).take(4) {
        let image = back_up_source(&mut world);
        run_for(&mut world, 6000);
        restore_source_and_then_disks(&mut world, image, Recovery::BaseBackup);
        assert_eq!(world.counted(ADOPTIONS), 1);
    }
}

/// The image lacks only commits that changed no row, so the leader makes a new slot unasked.
#[test]
fn nor_on_one_that_has_lost_only_what_was_not_published() {
    for mut world in clusters(1, 0) {
        let writes = std::mem::take(&mut world.apps[FIRST].writes);
        run_for(&mut world, 12_000);
        let source = world.around.sources[FIRST].clone();
        let image = source.lock().image();
        (0..20).for_each(|_| source.lock().commit_elsewhere());
        world.apps[FIRST].writes = writes;
        restore_source_and_then_disks(&mut world, image, Recovery::Crash);
        assert_eq!(world.counted(ADOPTIONS), 0);
    }
}

/// The source's new history has a commit that ends just where the old disks had stopped, and the slot that was made again is there too.
fn restore_source_and_then_disks(world: &mut World, image: Image, recovery: Recovery) {
    let source = world.around.sources[FIRST].clone();
    let writes = std::mem::take(&mut world.apps[FIRST].writes);
    time_until(world, |_| {
        let server = source.lock();
        server.slots.values().eq([&server.end()])
    });
    let (disks, slots) = (world.nodes[0].disks.copy(), source.lock().slots.clone());
    world.apps[FIRST].writes = writes;
    restore_source(world, image, recovery);
    time_until(world, |_| slots.iter().all(|(dataset, old)| source.lock().slots.get(dataset) > Some(old)));
    world.replace_disks(0, disks);
    source.lock().slots = slots;
    settle(world);
}

#[test]
fn the_judge_lets_no_commit_go_back_that_the_restored_source_has_kept() {
    for mut world in clusters(1, 0).take(4) {
        let mut shares = Vec::new();
        let mut note_share = |world: &mut World| {
            run_for(world, 3000);
            let entry = world.processes().next().unwrap().1.workload.machine.shared_chain().last.id;
            shares.push(world.around.ledger.lock().checkpoint_at(entry).unwrap().shares[FIRST].clone());
        };
        note_share(&mut world);
        run_for(&mut world, 3000);
        let image = back_up_source(&mut world);
        note_share(&mut world);
        restore_source(&mut world, image, Recovery::BaseBackup);
        settle(&mut world);
        note_share(&mut world);
        let server = world.around.sources[FIRST].lock();
        let least = shares[1].reach.taken_back(&server);
        assert_eq!([0, 2].map(|nth| shares[nth].match_from(&least, &server).is_some()), [false, true]);
    }
}

#[test]
fn every_kind_of_loss_in_the_source_waits_for_adopt() {
    let ways = [
        Recovery::Crash,
        Recovery::BaseBackup,
        Recovery::PointInTime,
        Recovery::Promotion { has_slots: true },
    ];
    for (nth, mut world) in clusters(3, 0).enumerate() {
        let image = back_up_source(&mut world);
        restore_source(&mut world, image, ways[nth % 4]);
        if nth >= 4 {
            // The restored server writes past all that was read.
            for at in 0..3 {
                world.stop(at);
                world.nodes[at].idle_until = world.now + 8000;
            }
        }
        settle(&mut world);
        assert_eq!((world.counted(ADOPTIONS), world.counted(TAKEN_BACK)), (1, 1), "{nth}");
    }
}

#[test]
fn an_adopt_that_is_repeated_does_not_cover_the_next_restore() {
    let mut world = clusters(1, 0).next().unwrap();
    for restores in 1..=2 {
        let image = back_up_source(&mut world);
        restore_source(&mut world, image, Recovery::Crash);
        world.await_recovery();
        assert_eq!((world.counted(ADOPTIONS), world.counted(TAKEN_BACK)), (restores, restores));
        let leader = world.nodes[0].process.as_ref().unwrap();
        leader.spawn(|it| async move { it.request(bucketsync_ingest::Request::Adopt).await });
    }
}

#[test]
fn a_restore_of_both_sides_that_shows_undoes_no_deploy() {
    for (nth, mut world) in clusters(3, 0).take(4).enumerate() {
        let image = world.around.sources[FIRST].lock().image();
        let disks = Vec::from_iter(
            world.nodes.iter().map(|it| if nth < 2 { it.disks.copy() } else { Disks::empty() }),
        );
        world.deploy("# Later\nbucket_definitions:\n  ids: {data: [SELECT id FROM items]}\n".into());
        run_for(&mut world, 4000);
        disks.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        restore_source(&mut world, image, [Recovery::BaseBackup, Recovery::PointInTime][nth % 2]);
        settle(&mut world);
        assert_eq!(world.counted("`deploy` when asked"), 1);
    }
}

/// Its history has the promotion, which would explain the missing slot.
#[test]
fn a_backup_of_a_promoted_standby_that_no_leader_had_read_undoes_no_deploy() {
    let mut world = clusters(1, 0).next().unwrap();
    keep_down(&mut world, 0);
    fail_over(&mut world, true);
    run_for(&mut world, 1000);
    let (disks, image) = (world.nodes[0].disks.copy(), world.around.sources[FIRST].lock().image());
    world.nodes[0].idle_until = 0;
    world.await_recovery();
    world.deploy("# Later\nbucket_definitions:\n  ids: {data: [SELECT id FROM items]}\n".into());
    run_for(&mut world, 4000);
    world.replace_disks(0, disks);
    restore_source(&mut world, image, Recovery::BaseBackup);
    settle(&mut world);
    assert_eq!(world.counted("`deploy` when asked"), 1);
}

#[test]
fn superseded_voters_stop_electing() {
    for mut world in clusters(3, 0).take(4) {
        let record = world.record().unwrap();
        let (ours, foreign) =
            (record.history, bucketsync_cluster::Owner { history: 1, incarnation: 1, ..record });
        world.replace_record(Some(foreign));
        // It names these voters and nobody reads the source, so their cold start takes it back.
        time_until(&mut world, |world| world.record().is_some_and(|it| it.history == ours));
        settle(&mut world);
    }
}

#[test]
fn a_known_replica_is_filled_while_the_witness_is_down() {
    for mut world in clusters(3, 1).take(4) {
        let (leader, source) = (world.leader().unwrap(), world.around.sources[FIRST].clone());
        source.lock().down_until = FOR_EVER;
        source.lock().restart();
        keep_down(&mut world, leader);
        time_until(&mut world, |world| world.leader().is_some());
        world.replace_disks(3, Disks::empty());
        time_until(&mut world, |world| are_ready(world, &[3]));
    }
}

/// Such disks have no slot of their own to miss, whether they have given it up or have yet to make their first.
#[test]
fn a_backup_from_between_two_slots_undoes_no_deploy() {
    for (nth, mut world) in clusters(1, 0).take(4).enumerate() {
        let source = world.around.sources[FIRST].clone();
        if nth < 2 {
            source.lock().lose_slots();
            source.lock().restart();
        } else {
            world.replace_disks(0, Disks::empty());
            time_until(&mut world, |_| source.lock().slots.is_empty());
        }
        let (disks, image) = loop {
            let backup = (world.nodes[0].disks.copy(), source.lock().image());
            run_for(&mut world, TICK);
            if !source.lock().slots.is_empty() {
                break backup;
            }
            assert!(world.now < 30_000, "no slot was made");
        };
        world.deploy("# Later\nbucket_definitions:\n  ids: {data: [SELECT id FROM items]}\n".into());
        run_for(&mut world, 4000);
        world.replace_disks(0, disks);
        restore_source(&mut world, image, [Recovery::BaseBackup, Recovery::PointInTime][nth % 2]);
        settle(&mut world);
        assert_eq!(world.counted("`deploy` when asked"), 1, "{nth}");
    }
}

/// That branch's record has counted more epochs than the log, and yet no leader has taken this log's commits back.
#[test]
fn a_backup_from_a_branch_that_was_given_up_waits_for_adopt() {
    for (nth, mut world) in clusters(1, 0).take(6).enumerate() {
        let (trunk, disks) = (world.around.sources[FIRST].lock().image(), world.nodes[0].disks.copy());
        for _ in 0..12 {
            fail_over(&mut world, false);
            run_for(&mut world, 500);
        }
        let given_up = back_up_source(&mut world);
        world.replace_disks(0, disks);
        restore_source(&mut world, trunk, Recovery::PointInTime);
        run_for(&mut world, 4000);
        assert!(world.is_serving() && world.counted(ADOPTIONS) == 0);

        if nth % 2 == 0 {
            world.stop(0);
        }
        restore_source(
            &mut world,
            given_up,
            [Recovery::PointInTime, Recovery::BaseBackup, Recovery::Crash][nth / 2],
        );
        settle(&mut world);
        assert_eq!((world.counted(ADOPTIONS), world.counted(TAKEN_BACK)), (1, 1), "{nth}");
    }
}

#[test]
fn a_failover_hides_no_restore_from_nodes_that_were_away() {
    assert_eq!(adoptions_after_a_restore_and(0, |world| fail_over(world, false)), 1);
}

#[test]
fn a_second_recovery_hides_no_restore_from_nodes_that_were_away() {
    assert_eq!(adoptions_after_a_restore_and(12_000, recover_again), 1);
}

#[test]
#[should_panic(expected = "known issue: commits were taken back unasked")]
fn known_issue_a_second_recovery_hides_a_restore_of_the_last_seconds() {
    let adoptions = adoptions_after_a_restore_and(0, recover_again);
    assert_eq!(adoptions, 1, "known issue: commits were taken back unasked");
}

fn recover_again(world: &mut World) {
    let image = world.around.sources[FIRST].lock().image();
    restore_source(world, image, Recovery::BaseBackup);
}

/// The restored server writes past what tablets have, and no node runs until after the second event. The backup is `older` by so
/// many milliseconds.
fn adoptions_after_a_restore_and(older: u64, second: impl FnOnce(&mut World)) -> u64 {
    let mut world = clusters(1, 0).next().unwrap();
    let image = back_up_source(&mut world);
    run_for(&mut world, older);
    keep_down(&mut world, 0);
    restore_source(&mut world, image, Recovery::BaseBackup);
    [8000, older, older].into_iter().for_each(|time| run_for(&mut world, time));
    second(&mut world);
    world.nodes[0].idle_until = 0;
    settle(&mut world);
    world.counted(ADOPTIONS)
}

#[test]
#[should_panic(expected = "known issue: commits were taken back unasked")]
fn known_issue_disks_that_are_older_than_a_lost_commit_ask_for_no_adopt() {
    let mut world = clusters(1, 0).next().unwrap();
    let disks = world.nodes[0].disks.copy();
    let image = back_up_source(&mut world);
    world.replace_disks(0, disks);
    restore_source(&mut world, image, Recovery::PointInTime);
    settle(&mut world);
    assert_eq!(world.counted(ADOPTIONS), 1, "known issue: commits were taken back unasked");
}

/// Gives the tenants their homes among the shards, from this one on, and stops the random moves.
fn house_tenants(world: &mut World, first: usize) {
    let mut shards = Vec::from_iter(world.around.sources[1..].iter().map(|it| it.id));
    shards.rotate_left(first);
    let directory = &mut world.around.sources[FIRST].lock();
    world.apps[FIRST].house_tenants(shards, directory);
    world.apps[FIRST].stop_migrating(directory);
}

/// A tenant that has left a shard and come back opens no move, so only the shard's own repair brings its rows up to date.
#[test]
fn a_shard_that_is_being_copied_has_not_caught_up_with_a_repair_of_homes() {
    let worlds = (0..).map(|seed| World::new(Mix::Nodes, Topology::Tenants, seed));
    for mut world in worlds.filter(|it| it.nodes.len() == 1).take(SEEDS) {
        house_tenants(&mut world, 0);
        time_until(&mut world, |world| world.now > 3000 && world.is_serving());
        for source in &world.around.sources {
            let server = &mut source.lock();
            server.ingest_links.cut_off.insert(0);
            server.connections.clear();
        }
        for first in [1, 0] {
            house_tenants(&mut world, first);
            run_for(&mut world, 1000);
        }
        // The directory is repaired first, and the first shard last.
        for nth in [FIRST].into_iter().chain((1..world.around.sources.len()).rev()) {
            world.around.sources[nth].lock().lose_slots();
            world.around.sources[nth].lock().ingest_links = Links { delay: 30, ..Links::default() };
            run_for(&mut world, 5000);
        }
        settle(&mut world);
    }
}
