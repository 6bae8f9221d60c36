//! Disks that are empty, old, damaged, full or failing.

use bucketsync_checker::Victims::Leader;
use bucketsync_checker::{Damage, DiskTrouble, Part, Victims};

use super::*;

/// Commits go on through several of the record's marks.
async fn outlast_the_marks(rig: &Rig) {
    for _ in 0..3 {
        run_for(rig, 10).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    }
}

/// The third voter may hold what `forgetful` has lost, so an operator has to give it up.
pub async fn serve_without_the_third(forgetful: &Node, other: &Node) {
    assert!(
        recover_if_asked(forgetful, other).await,
        "a voter that has lost data stood in for an absent one"
    );
}

/// Returns once the two serve, with whether that took an operator.
async fn recover_if_asked(forgetful: &Node, other: &Node) -> bool {
    let serve = async || forgetful.is_ready().await && other.is_ready().await;
    let asks = async |node: &Node| {
        let status = node.status().await.unwrap_or_default();
        let (name, reason) =
            (status["cluster"]["name"].as_str()?, status["cluster"]["waiting_for"].as_str()?);
        reason.contains(&format!("`bucketsync voters recover` against {name},")).then_some(())
    };
    let mut has_asked = false;
    wait_until("the two to serve", async || {
        for node in [forgetful, other] {
            if asks(node).await.is_some() {
                has_asked = true;
                _ = node.admin(&["voters", "recover"]).await;
            }
        }
        serve().await
    })
    .await;
    has_asked
}

#[tokio::test(flavor = "multi_thread")]
async fn any_node_may_come_back_with_an_empty_or_an_old_disk() {
    let mut rig = Setup { replicas: 1, ..setup() }.start().await.unwrap();
    let victims = [Leader, Victims::Node(1), Victims::Node(3)];
    inflict(&mut rig, victims.into_iter().flat_map(|it| [Fault::EmptyDisk(it), Fault::OldDisk(it)])).await;
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_forgot_commits_and_one_that_never_had_them_serve_without_going_back() {
    let rig = setup().start().await.unwrap();
    for is_empty in [false, true] {
        // Tablets that are ahead of both disks have to be reset.
        let loss = allow_losses(&rig);
        let (leader, forgetful) = (rig.cluster.leader().await.unwrap(), rig.follower().await.unwrap());
        let lagging = rig.cluster.node(3 - leader.index() - forgetful.index());
        rig.back_up(forgetful).unwrap();
        rig.cut_off(lagging, true, true).unwrap();
        run_for(&rig, 50).await;
        wait_until("the lagging voter to notice", async || !lagging.is_ready().await).await;
        outlast_the_marks(&rig).await;

        leader.kill();
        if is_empty {
            forgetful.wipe().unwrap()
        } else {
            rig.restore(forgetful).unwrap()
        }
        rig.reconnect().unwrap();
        forgetful.start().unwrap();
        serve_without_the_third(forgetful, lagging).await;
        rig.recorder.advance_under_fault().await.unwrap();
        rig.heal().await.unwrap();
        drop(loss);
    }
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_forgot_commits_and_one_that_has_them_all_reset_no_tablet() {
    let rig = setup().start().await.unwrap();
    // A tie between logs goes by name, so the old disk is tried on either side.
    for (has_lost, is_empty, is_first) in [
        (false, false, true),
        (false, false, false),
        (true, false, true),
        (true, false, false),
        (true, true, true),
    ] {
        let leader = rig.cluster.leader().await.unwrap();
        let mut others = [1, 2].map(|offset| (leader.index() + offset) % 3);
        others.sort_by_key(|index| if is_first { *index } else { 2 - index });
        let [forgetful, complete] = others.map(|index| rig.cluster.node(index));
        if has_lost {
            rig.back_up(forgetful).unwrap();
            outlast_the_marks(&rig).await;
        }
        // From here on nothing commits without the third voter.
        forgetful.kill();
        run_for(&rig, 50).await;

        leader.kill();
        if is_empty {
            forgetful.wipe().unwrap()
        } else if has_lost {
            rig.restore(forgetful).unwrap()
        }
        // A voter that kept running would be the first to coordinate, whatever its log.
        complete.kill();
        complete.start().unwrap();
        forgetful.start().unwrap();
        if has_lost {
            serve_without_the_third(forgetful, complete).await;
        } else {
            wait_until("the two to serve", async || forgetful.is_ready().await && complete.is_ready().await)
                .await;
        }
        rig.recorder.advance_under_fault().await.unwrap();
        rig.heal().await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

/// The record's marks may or may not have caught up with so young a backup.
#[tokio::test(flavor = "multi_thread")]
async fn a_very_young_backup_beside_a_voter_that_has_every_commit_resets_no_tablet() {
    let rig = setup().start().await.unwrap();
    for is_first in [true, false] {
        let leader = rig.cluster.leader().await.unwrap();
        let mut others = [1, 2].map(|offset| (leader.index() + offset) % 3);
        others.sort_by_key(|index| if is_first { *index } else { 2 - index });
        let [forgetful, complete] = others.map(|index| rig.cluster.node(index));
        rig.back_up(forgetful).unwrap();
        run_for(&rig, 10).await;
        rig.restore(forgetful).unwrap();
        run_for(&rig, 50).await;

        leader.kill();
        complete.restart().unwrap();
        forgetful.start().unwrap();
        recover_if_asked(forgetful, complete).await;
        rig.recorder.advance_under_fault().await.unwrap();
        rig.heal().await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_very_young_backup_beside_a_laggard_resets_no_tablet_if_every_voter_starts() {
    let rig = setup().start().await.unwrap();
    let [best, forgetful, lagging] = forget_a_moment_beside_a_laggard(&rig).await;
    best.start().unwrap();
    wait_until("it to answer", async || best.status().await.is_ok()).await;
    [forgetful, lagging].iter().for_each(|node| node.start().unwrap());
    rig.heal().await.unwrap();
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_very_young_backup_and_a_laggard_serve_without_going_back() {
    let rig = setup().start().await.unwrap();
    // Tablets that are ahead of both disks have to be reset.
    let loss = allow_losses(&rig);
    let [_, forgetful, lagging] = forget_a_moment_beside_a_laggard(&rig).await;
    [forgetful, lagging].iter().for_each(|node| node.start().unwrap());
    recover_if_asked(forgetful, lagging).await;
    rig.recorder.advance_under_fault().await.unwrap();
    rig.heal().await.unwrap();
    drop(loss);
    finish(rig).await;
}

/// Leaves every voter down. Only the first has the last commits, which the second has forgotten.
async fn forget_a_moment_beside_a_laggard(rig: &Rig) -> [&Node; 3] {
    let leader = rig.cluster.leader().await.unwrap().index();
    let nodes @ [best, forgetful, lagging] = [0, 1, 2].map(|offset| rig.cluster.node((leader + offset) % 3));
    lagging.kill();
    rig.back_up(forgetful).unwrap();
    run_for(rig, 10).await;
    let seen = rig.recorder.seen();
    for node in [best, forgetful] {
        rig.recorder.wait_until_resident_has(node.index(), seen).await.unwrap();
    }
    best.kill();
    rig.restore(forgetful).unwrap();
    nodes
}

/// A leader dies with entries that it could not commit, and its successor publishes other ops. The cluster then goes on from the first.
async fn go_on_from_a_deposed_leader(is_alone: bool) {
    let rig = setup().start().await.unwrap();
    // Tablets that saw the successor's ops have to be reset, and none may meet a wrong checksum first.
    let loss = allow_losses(&rig);
    let leader = rig.cluster.leader().await.unwrap().index();
    let [deposed, emptied, absent] = [0, 1, 2].map(|offset| rig.cluster.node((leader + offset) % 3));
    rig.cut_off(deposed, true, true).unwrap();
    wait_until("it to notice", async || !deposed.is_ready().await).await;
    deposed.kill();
    rig.reconnect().unwrap();
    rig.recorder.advance_under_fault().await.unwrap();
    run_for(&rig, 10).await;

    absent.kill();
    emptied.wipe().unwrap();
    deposed.start().unwrap();
    if is_alone {
        let recover =
            async || deposed.admin(&["voters", "recover"]).await.is_ok() || deposed.is_ready().await;
        wait_until("a recovery", recover).await;
    } else {
        emptied.start().unwrap();
        serve_without_the_third(emptied, deposed).await;
    }
    rig.recorder.advance_under_fault().await.unwrap();
    rig.heal().await.unwrap();
    drop(loss);
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leader_and_an_emptied_voter_use_no_op_id_twice() {
    go_on_from_a_deposed_leader(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leader_that_recovers_alone_uses_no_op_id_twice() {
    go_on_from_a_deposed_leader(true).await;
}

async fn restore_every_disk(voters: usize) {
    let rig = Setup { voters, ..setup() }.start().await.unwrap();
    for _ in 0..2 {
        // Tablets that are ahead of the restored disks have to be reset.
        let loss = allow_losses(&rig);
        rig.cluster.nodes().iter().for_each(|node| rig.back_up(node).unwrap());
        run_for(&rig, 150).await;
        // The tablet that got those commits first may be one that is then installed afresh.
        rig.recorder.wait_until_residents_have(rig.recorder.seen()).await.unwrap();
        rig.cluster.nodes().iter().for_each(|node| rig.restore(node).unwrap());
        rig.heal().await.unwrap();
        drop(loss);
    }
    assert!(finish(rig).await.resets() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_node_restored_from_an_old_disk_never_goes_back() {
    restore_every_disk(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_cluster_restored_from_old_disks_never_goes_back() {
    restore_every_disk(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_that_was_cut_off_gets_the_rows_that_a_lost_log_had_superseded() {
    let mut rig = Setup { items: MANY_ITEMS, ..setup() }.start().await.unwrap();
    rig.recorder.start_folding();
    rig.inflict(Fault::OldDisk(Victims::All)).await.unwrap();

    let (leader, forgetful) =
        (rig.cluster.leader().await.unwrap().index(), rig.follower().await.unwrap().index());
    rig.cut_off(rig.cluster.node(3 - leader - forgetful), true, true).unwrap();
    rig.recorder.strand_tablets().await.unwrap();
    // Those downloads have to start over.
    let loss = allow_losses(&rig);
    rig.cluster.node(leader).kill();
    rig.cluster.node(forgetful).wipe().unwrap();
    rig.reconnect().unwrap();
    rig.cluster.node(forgetful).start().unwrap();
    serve_without_the_third(rig.cluster.node(forgetful), rig.cluster.node(3 - leader - forgetful)).await;
    rig.recorder.advance_under_fault().await.unwrap();
    rig.recorder.release_tablets();
    rig.heal().await.unwrap();
    drop(loss);
    finish(rig).await;
}

/// Returns only if `damaged` has met damage since its log was that long, and so waits for `absent`, which may alone hold
/// the last checkpoints.
async fn until_new_damage_needs(absent: &Node, damaged: &Node, logged: usize) {
    let reason =
        format!("{} to take part, since {} has lost data", absent.peer_address(), damaged.peer_address());
    loop {
        let status = damaged.status().await.unwrap_or_default();
        if status["cluster"]["waiting_for"].as_str().is_some_and(|it| it.contains(&reason))
            && damaged.log()[logged..].contains("this node's data is damaged")
        {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Damages each kind of file in each way. The node then has to lead, and `verify` reads what it holds.
async fn damage_every_kind_of_file(part: Part) {
    let mut rig = setup().start().await.unwrap();
    let node = rig.cluster.node(1);
    // A clean stop writes out what was only in memory.
    node.stop().await.unwrap();
    let kinds: Vec<_> = part.kinds_of_file(&node.data_dir()).unwrap().into_keys().collect();
    assert!(kinds.len() >= 2, "{kinds:?}");
    for (kind, damage) in kinds.iter().flat_map(|kind| Damage::ALL.map(|damage| (kind, damage))) {
        rig.heal().await.unwrap();
        node.stop().await.unwrap();
        if let Some(file) = part.kinds_of_file(&node.data_dir()).unwrap().get(kind) {
            rig.recorder.note(format!("{damage:?} in {kind}"));
            damage.inflict(file, &mut rig.random).unwrap();
        }
    }
    rig.heal().await.unwrap();
    let take_the_lead = async || {
        let leader = rig.cluster.leader().await.unwrap();
        if leader.index() != node.index() {
            // A handover would always choose the same voter, whereas either may win an election.
            let logged = node.log().len();
            leader.kill();
            tokio::select! {
                advanced = rig.recorder.advance_under_fault() => advanced.unwrap(),
                () = until_new_damage_needs(leader, node, logged) => {}
            }
            rig.heal().await.unwrap();
        }
        leader.index() == node.index()
    };
    wait_until("the damaged node to lead", take_the_lead).await;
    rig.recorder.sweep(usize::MAX).await;
    assert!(node.log().contains("damaged"), "no damage was noticed");
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_the_log_is_repaired_from_a_peer() {
    damage_every_kind_of_file(Part::Log).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_the_store_is_repaired_from_a_peer() {
    damage_every_kind_of_file(Part::Store).await;
}

/// A follower looks nothing up, so it would keep the damage until it leads.
#[tokio::test(flavor = "multi_thread")]
async fn damage_to_a_record_that_nobody_reads_is_found_as_the_node_starts() {
    let rig = setup().start().await.unwrap();
    let node = rig.follower().await.unwrap();
    node.stop().await.unwrap();
    let run = &Part::Index.kinds_of_file(&node.data_dir()).unwrap()["index/run-"];
    let mut bytes = std::fs::read(run).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(run, bytes).unwrap();
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_the_row_index_is_repaired_from_a_peer() {
    damage_every_kind_of_file(Part::Index).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_disk_is_full_or_cannot_sync_stops_and_the_others_carry_on() {
    let rig = setup().start().await.unwrap();
    for (trouble, complaint) in
        [(DiskTrouble::Full, "No space left"), (DiskTrouble::Unsyncable, "Input/output error")]
    {
        for part in Part::ALL {
            let leader = rig.cluster.leader().await.unwrap();
            let complaints = || leader.log().matches(complaint).count();
            let before = complaints();
            rig.recorder.note(format!("{part:?} is {trouble:?}"));
            rig.trouble(&part.within(&leader.data_dir()), trouble).unwrap();
            if part == Part::Log {
                wait_until("the node to stop", async || leader.exit_status().is_some()).await;
                rig.recorder.advance_under_fault().await.unwrap();
            } else {
                // These are written out only now and then, but always before a clean stop.
                run_for(&rig, 50).await;
                leader.stop().await.unwrap();
            }
            assert!(complaints() > before, "{part:?} was {trouble:?}, and the node did not say so");
            rig.heal().await.unwrap();
        }
    }
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_told_to_stop_does_not_wait_for_a_merge() {
    let rig = setup().start().await.unwrap();
    let node = rig.follower().await.unwrap();
    rig.trouble(&Part::Store.within(&node.data_dir()), DiskTrouble::EndlessMerge).unwrap();
    wait_until("a merge to begin", async || node.log().contains("a merge is being held")).await;
    assert!(node.stop().await.unwrap().success());
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_while_the_store_cannot_be_written() {
    let rig = setup().start().await.unwrap();
    let (leader, node) = (rig.cluster.leader().await.unwrap(), rig.follower().await.unwrap());
    let is_shown = async || leader.status().await.unwrap()["problems"].to_string().contains("cannot flush");
    rig.trouble(&Part::Store.within(&node.data_dir()), DiskTrouble::Full).unwrap();
    wait_until("status to show it", is_shown).await;
    assert!(node.metric("bucketsync_store_problems").await.unwrap() > 0.0);
    rig.heal().await.unwrap();
    wait_until("status to drop it", async || !is_shown().await).await;
    finish(rig).await;
}
