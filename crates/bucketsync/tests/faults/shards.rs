//! A directory and its shards.

use bucketsync_checker::Fault::*;
use bucketsync_checker::Victims::{All, Leader};

use super::last_release::{start_with, upgrade_in_order};
use super::*;

const OF_A_SOURCE: [Fault; 6] =
    [RestartSource, CrashSource, FreezeSource, LosePosition, FailOverSource, RestoreSource];
const OF_NODES: [Fault; 4] = [Kill(Leader), Pause(Leader), PowerLoss(All), EmptyDisk(Leader)];

fn sharded() -> Setup {
    Setup { shards: 2, ..setup() }
}

#[tokio::test(flavor = "multi_thread")]
async fn tablets_keep_their_buckets_through_every_fault_of_a_shard() {
    let mut rig = sharded().start().await.unwrap();
    for (nth, fault) in OF_A_SOURCE.into_iter().enumerate() {
        rig.struck_shard = Some(nth % 2);
        rig.inflict(fault).await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_overtakes_a_revocation_while_the_directory_or_the_nodes_fail() {
    let mut rig = sharded().start().await.unwrap();
    inflict(&mut rig, OF_A_SOURCE.into_iter().chain(OF_NODES)).await;
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_tablet_sees_half_of_a_move_while_nodes_and_sources_fail() {
    let mut rig = Setup { moves_tenants: true, ..sharded() }.start().await.unwrap();
    inflict(&mut rig, [Kill(Leader), PowerLoss(All), CrashSource, LosePosition]).await;
    rig.struck_shard = Some(0);
    inflict(&mut rig, [FreezeSource, CrashSource, LosePosition]).await;
    let verdict = finish(rig).await;
    assert!(verdict.moves > 3 && verdict.resets() == 0, "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shards_large_commit_stays_whole_if_the_leader_or_the_shard_dies_inside_it() {
    let mut rig = Setup { items: MANY_ITEMS, ..sharded() }.start().await.unwrap();
    for kills_shard in [false, true] {
        rig.recorder.sweep_tenant(0).await;
        let leader = leader_after(&rig, "bucketsync_source_changes_total", 2000.0).await;
        if kills_shard {
            rig.shards[0].crash().unwrap();
            rig.shards[0].restart().unwrap();
        } else {
            leader.kill();
        }
        rig.heal().await.unwrap();
    }
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn release_0_5_0_is_upgraded_node_by_node_while_tenants_move_between_shards() {
    let server = std::env::var("RELEASE_0_5_0").unwrap().into();
    upgrade_in_order(start_with(Setup { server, moves_tenants: true, ..sharded() }).await).await;
}
