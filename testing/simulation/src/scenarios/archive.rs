//! Restores under new names, and who uploads the images.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::*;
use crate::archive::Trouble;
use crate::rival::Rival;

fn archived(voters: usize, replicas: usize) -> impl Iterator<Item = World> {
    archived_with(voters, replicas, |_| {})
}

fn archived_with(voters: usize, replicas: usize, tune: fn(&mut Tuning)) -> impl Iterator<Item = World> {
    let has_size = move |world: &World| {
        world.around.has_archive
            && world.excuses.voters.len() == voters
            && world.nodes.len() == voters + replicas
    };
    (0..).map(|seed| World::new(Mix::Disasters, Topology::OneSource, seed)).filter(has_size).take(SEEDS).map(
        move |mut world| {
            tune(&mut world.around.tuning);
            time_until(&mut world, |world| world.now > 5000 && world.audit.head().is_some());
            world
        },
    )
}

/// Whether what that node waits for has these words.
fn says(world: &World, at: usize, words: &str) -> bool {
    reason(world, at).contains(words)
}

#[test]
fn a_restore_on_demand_whose_import_fails_is_tried_again() {
    for mut world in archived_with(1, 0, |it| it.cache_bytes = 0) {
        world.replace_disks(0, Disks::empty());
        time_until(&mut world, |world| world.nodes[0].process.is_some());
        let machine = world.nodes[0].process.as_ref().unwrap().workload.machine.clone();
        machine.spoil_import.store(true, Ordering::Relaxed);
        time_until(&mut world, |world| says(world, 0, "cannot be restored"));
        assert!(time_until(&mut world, World::is_serving) < 10_000);
        assert!(Arc::ptr_eq(&machine, &world.nodes[0].process.as_ref().unwrap().workload.machine));
    }
}

#[test]
fn voters_under_new_names_restore_although_their_power_fails_at_any_moment() {
    for delay in (0..1200).step_by(60) {
        for mut world in archived(1, 2).take(3) {
            world.cut_power(0);
            (world.nodes[0].idle_until, world.nodes[0].is_declared_lost) = (FOR_EVER, true);
            world.around.peers = Some([1, 2].map(|at| address(at).to_string()).into());
            [1, 2].into_iter().for_each(|at| world.replace_disks(at, Disks::empty()));
            world.excuses.note_request(Request::Found);
            time_until(&mut world, |world| says(world, 2, "voters recover"));
            world.nodes[2].process.as_ref().unwrap().spawn(|it| async move { it.cluster.recover().await });
            // If the record changed only after the restore, no cut from then on could do harm.
            let has_begun =
                |world: &World| world.excuses.voters.len() == 2 || says(world, 2, "the data from");
            time_until(&mut world, has_begun);

            let cut_at = world.now + delay;
            time_until(&mut world, |world| world.now >= cut_at);
            [1, 2].into_iter().for_each(|at| world.cut_power(at));
            world.tick();
            time_until(&mut world, |world| are_ready(world, &[1, 2]));
            assert!(world.audit.has_cluster_of(world.record().as_ref()));
        }
    }
}

#[test]
fn a_restore_starts_again_if_the_log_that_it_writes_is_damaged() {
    let mut damaged = 0;
    for mut world in archived(1, 0) {
        world.replace_disks(0, Disks::empty());
        let deadline = world.now + 2000;
        while world.now < deadline {
            world.tick();
            if says(&world, 0, "entries to go") {
                (0..4).for_each(|_| world.nodes[0].disks.log.flip_a_bit(&mut world.rng));
                damaged += 1;
            }
        }
        time_until(&mut world, World::is_serving);
    }
    assert!(damaged > 0, "no restore was under way");
}

#[test]
fn one_voter_makes_the_images_whoever_leads_until_it_is_gone() {
    let next_imager = |world: &mut World| {
        let image = world.audit.head().unwrap().image;
        time_until(world, |world| world.audit.head().unwrap().image != image);
        node_named(world.audit.head().unwrap().imager.as_ref().unwrap())
    };
    // Images are then due often, and by its size alone a follower's log would not reach back to the archive's end.
    let tune =
        |it: &mut Tuning| (it.retain_bytes, it.retain_time) = (64 << 10, Tuning::default().retain_time);
    let phases = (0..1000).step_by(200);
    for (phase, mut world) in phases.flat_map(|phase| archived_with(3, 0, tune).map(move |it| (phase, it))) {
        run_for(&mut world, phase);
        let first = world.leader().unwrap();
        world.nodes[first].process.as_ref().unwrap().spawn(|it| async move { it.cluster.hand_over().await });
        time_until(&mut world, |world| world.leader().is_some_and(|it| it != first));
        assert_eq!([(); 3].map(|()| next_imager(&mut world)), [first; 3]);

        world.cut_power(first);
        world.nodes[first].idle_until = FOR_EVER;
        next_imager(&mut world);
        assert_eq!(Some(next_imager(&mut world)), world.leader());
    }
}

/// The record then names a cluster that never had a disk, or a leader.
#[test]
fn a_founding_that_was_cut_short_is_not_held_up_by_the_empty_archive() {
    for mut world in (0..)
        .map(|seed| World::new(Mix::Disasters, Topology::OneSource, seed))
        .filter(|it| it.around.has_archive)
        .take(SEEDS)
    {
        time_until(&mut world, |world| world.record().is_some());
        if world.counted("leaderships") == 0 {
            (0..world.nodes.len()).for_each(|at| world.replace_disks(at, Disks::empty()));
        }
        time_until(&mut world, World::is_serving);
    }
}

fn lose_all_but_the_owner(world: &mut World) {
    world.replace_disks(0, Disks::empty());
    let mut record = world.around.sources[FIRST].lock().record().clone();
    record.fields.retain(|field, _| field == bucketsync_ingest::OWNER_FIELD);
    world.around.sources[FIRST].lock().roll_back_record(record);
    world.note_record_replaced();
}

/// A record that was lost gets its owner back first, and then looks like that of a founding that was cut short.
#[test]
fn a_record_that_has_only_an_owner_founds_nothing_while_the_archive_is_away() {
    for mut world in archived(1, 0).take(2) {
        lose_all_but_the_owner(&mut world);
        world.around.archive.trouble.lock().cut_off.insert(0);
        time_until(&mut world, |world| says(world, 0, "cannot be restored"));
        *world.around.archive.trouble.lock() = Trouble::default();
        world.await_recovery();
        assert_eq!(world.around.judge.lock().breach, None);
        assert!(world.is_serving() && world.audit.has_cluster_of(world.record().as_ref()));
    }
}

#[test]
fn a_record_that_has_only_an_owner_founds_nothing_beside_an_unmounted_archive() {
    let mut world = archived(1, 0).next().unwrap();
    lose_all_but_the_owner(&mut world);
    world.around.archive.trouble.lock().is_unmounted = true;
    time_until(&mut world, |world| says(world, 0, "it is empty"));
    *world.around.archive.trouble.lock() = Trouble::default();
    world.await_recovery();
    assert_eq!(world.around.judge.lock().breach, None);
    assert!(world.is_serving() && world.audit.has_cluster_of(world.record().as_ref()));
}

#[test]
fn disks_from_a_dead_branch_give_way_to_the_archive() {
    restore_a_dead_branch(false);
}

#[test]
fn a_dead_branch_yields_to_the_archive_although_its_record_returns_with_no_sign() {
    restore_a_dead_branch(true);
}

fn restore_a_dead_branch(with_record: bool) {
    for mut world in archived(3, 0) {
        let back_up = |world: &World| Vec::from_iter(world.nodes.iter().map(|it| it.disks.copy()));
        let restart = |world: &mut World, disks: &[Disks]| {
            (0..3).for_each(|at| world.replace_disks(at, disks[at].copy()));
            world.await_recovery();
        };
        let trunk = back_up(&world);
        world.around.archive.trouble.lock().is_full = true;
        restart(&mut world, &trunk);
        let (branch, record) = (back_up(&world), world.record());
        restart(&mut world, &trunk);
        world.around.archive.trouble.lock().is_full = false;
        let incarnation = world.record().map(|it| it.incarnation);
        time_until(&mut world, |world| world.audit.head().unwrap().lineage.incarnation() == incarnation);
        let (later, held) = (world.now + 2000, world.counted("cold starts held to the archive"));
        time_until(&mut world, |world| world.now > later);

        if with_record {
            world.replace_record(record);
        }
        restart(&mut world, &branch);
        assert_eq!(world.around.judge.lock().breach, None);
        assert_eq!(world.counted("cold starts held to the archive"), held + 1);
    }
}

/// Old disks start beside the record of a cluster that was founded in between. The archive is away for that many milliseconds.
fn restore_beside_another_record(away: u64) {
    for mut world in archived(3, 0) {
        let backup = Vec::from_iter(world.nodes.iter().map(|it| it.disks.copy()));
        let later = world.now + 3000;
        time_until(&mut world, |world| world.now > later);

        backup.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        let record = world.record().unwrap();
        world.replace_record(Some(Owner { history: 1, incarnation: 1, may_be_copy: true, ..record }));
        world.around.archive.trouble.lock().cut_off.extend(0..3);
        let (back, held) = (world.now + away, world.counted("cold starts held to the archive"));
        time_until(&mut world, |world| world.now >= back);
        world.around.archive.trouble.lock().cut_off.clear();
        world.await_recovery();
        assert_eq!(world.around.judge.lock().breach, None);
        assert_eq!(world.counted("cold starts held to the archive"), held + 1);
    }
}

#[test]
fn old_disks_catch_up_from_their_archive_although_the_record_names_another_cluster() {
    restore_beside_another_record(0);
}

#[test]
fn old_disks_wait_for_their_archive_if_the_record_names_another_cluster() {
    restore_beside_another_record(5000);
}

#[test]
fn the_best_log_is_awaited_for_as_long_as_its_voter_waits_for_a_hung_archive() {
    for mut world in archived(3, 0) {
        world.around.archive.trouble.lock().hangs = true;
        let backup = [1, 2].map(|at| (at, world.nodes[at].disks.copy()));
        let later = world.now + 2000;
        time_until(&mut world, |world| world.now > later);

        world.cut_power(0);
        backup.into_iter().for_each(|(at, disks)| world.replace_disks(at, disks));
        world.around.sources[FIRST].lock().restart();
        let back = world.now + 8000;
        time_until(&mut world, |world| world.now > back);
        world.around.archive.trouble.lock().hangs = false;
        world.await_recovery();
        assert_eq!(world.around.judge.lock().breach, None);
    }
}

/// Restores every disk to 4 s earlier, with or without the record, while the archive has that `trouble` for a long while.
fn restore_beside_trouble(with_record: bool, trouble: Trouble) {
    for mut world in archived(3, 0).take(4).chain(archived(1, 0).take(2)) {
        let backup = Vec::from_iter(world.nodes.iter().map(|it| it.disks.copy()));
        let record = world.record();
        run_for(&mut world, 4000);
        backup.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        if with_record {
            world.replace_record(record.map(|it| Owner { may_be_copy: true, ..it }));
        }
        *world.around.archive.trouble.lock() = trouble.clone();
        run_for(&mut world, 20_000);
        assert_eq!(world.counted("incarnations"), 1);
        *world.around.archive.trouble.lock() = Trouble::default();
        time_until(&mut world, |world| world.counted("cold starts held to the archive") == 1);
    }
}

#[test]
fn restored_disks_wait_for_a_slow_archive_although_the_source_stayed_up() {
    restore_beside_trouble(false, Trouble { hangs: true, ..Trouble::default() });
}

#[test]
fn an_archive_that_is_not_mounted_does_not_pass_for_an_empty_one() {
    restore_beside_trouble(true, Trouble { is_unmounted: true, ..Trouble::default() });
}

/// Leaves the archive ahead of the record, and away. Returns the leader, and a backup of each disk that the record cannot tell from a current one.
fn archive_past_the_marks(world: &mut World) -> (usize, Vec<Disks>) {
    let leader = world.leader().unwrap();
    world.around.sources[FIRST].lock().witness_links.cut_off.extend(0..3);
    run_for(world, 100);
    let backup = world.nodes.iter().map(|it| it.disks.copy()).collect();
    run_for(world, 4000);
    (0..3).for_each(|at| world.cut_power(at));
    world.around.sources[FIRST].lock().witness_links = Links::default();
    world.around.archive.trouble.lock().cut_off.extend(0..3);
    (leader, backup)
}

fn assert_start_awaits_archive(world: &mut World) {
    run_for(world, 10_000);
    assert_eq!(world.counted("incarnations"), 1);
    assert!((0..world.nodes.len()).any(|at| says(world, at, "take `archive` out")));
    *world.around.archive.trouble.lock() = Trouble::default();
    time_until(world, |world| world.counted("cold starts held to the archive") == 1);
}

#[test]
fn a_majority_that_has_lost_data_waits_for_the_archive_whatever_the_marks_say() {
    for mut world in archived(3, 0) {
        let (leader, backup) = archive_past_the_marks(&mut world);
        (0..3).for_each(|at| {
            world.replace_disks(at, if at == leader { backup[at].copy() } else { Disks::empty() })
        });
        assert_start_awaits_archive(&mut world);
    }
}

#[test]
fn backups_younger_than_the_marks_wait_for_an_absent_archive() {
    for mut world in archived(3, 0) {
        let (_, backup) = archive_past_the_marks(&mut world);
        backup.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        assert_start_awaits_archive(&mut world);
    }
}

#[test]
fn disks_and_a_record_that_go_back_with_no_sign_wait_for_an_absent_archive() {
    for mut world in archived(3, 0).chain(archived(1, 0)) {
        let backup = Vec::from_iter(world.nodes.iter().map(|it| it.disks.copy()));
        let record = world.record();
        run_for(&mut world, 4000);
        backup.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        world.replace_record(record);
        world.around.archive.trouble.lock().hangs = true;
        assert_start_awaits_archive(&mut world);
    }
}

#[test]
fn intact_disks_start_with_no_operator_once_a_hung_archive_answers() {
    for mut world in archived(3, 0).chain(archived(1, 0)) {
        world.around.archive.trouble.lock().hangs = true;
        (0..world.nodes.len()).for_each(|at| world.cut_power(at));
        assert_start_awaits_archive(&mut world);
        time_until(&mut world, |world| world.counted("incarnations") == 2 && world.is_serving());
    }
}

#[test]
fn a_voter_that_restarts_at_any_moment_of_a_restore_still_waits_for_the_rest() {
    for delay in (0..1000).step_by(40) {
        let mut world = archived_with(1, 0, |it| it.cache_bytes = 32 << 10).next().unwrap();
        world.replace_disks(0, Disks::empty());
        world.around.archive.trouble.lock().delay = 100;
        time_until(&mut world, |world| says(world, 0, "the data from"));
        run_for(&mut world, delay);
        world.around.archive.trouble.lock().cut_off.insert(0);
        world.stop(0);
        run_for(&mut world, 4000);
        *world.around.archive.trouble.lock() = Trouble::default();
        time_until(&mut world, |world| world.counted("cold starts held to the archive") > 0);
    }
}

#[test]
fn both_sides_that_are_restored_at_a_new_address_do_not_pass_over_the_archive() {
    for mut world in archived(3, 0) {
        let backup = Vec::from_iter(world.nodes.iter().map(|it| it.disks.copy()));
        let record = world.record().unwrap();
        (0..3).for_each(|at| world.stop(at));
        time_until(&mut world, |world| {
            world.audit.head().unwrap().lineage.incarnation() != Some(record.incarnation)
        });
        run_for(&mut world, 3000);

        let held = world.counted("cold starts held to the archive");
        backup.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        world.replace_record(Some(Owner { may_be_copy: true, ..record }));
        world.around.sources[FIRST].address = "restored".into();
        time_until(&mut world, |world| {
            (0..3).any(|at| says(world, at, "empty the voters' data directories"))
        });
        (0..3).for_each(|at| world.replace_disks(at, Disks::empty()));
        world.await_recovery();
        assert_eq!(world.around.judge.lock().breach, None);
        assert_eq!(world.counted("cold starts held to the archive"), held + 1);
    }
}

#[test]
fn staging_that_restores_productions_archive_never_calls_production() {
    for mut world in archived(3, 0) {
        world.rival = Some(Rival::start(&world.around, true, world.now + 8000, &mut world.rng));
        time_until(&mut world, |world| world.counted("second clusters refused") == 1);
    }
}

#[test]
fn a_single_node_with_an_old_disk_a_damaged_log_and_no_record_restores_its_archive() {
    for mut world in archived(1, 0) {
        let log = world.nodes[0].disks.copy().log;
        run_for(&mut world, 8000);
        let data = world.nodes[0].disks.copy().data;
        run_for(&mut world, 4000);
        world.replace_disks(0, Disks { log, data });
        world.replace_record(None);
        time_until(&mut world, |world| world.counted("cold starts held to the archive") == 1);
    }
}
