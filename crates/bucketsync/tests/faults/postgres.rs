//! Faults of the source.

use bucketsync_checker::Fault::{CrashSource, FailOverSource, FreezeSource, LosePosition, RestartSource};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn tablets_keep_their_buckets_through_every_fault_of_postgres() {
    let mut rig = setup().start().await.unwrap();
    let faults = [RestartSource, CrashSource, FreezeSource, LosePosition, FailOverSource];
    inflict(&mut rig, faults.into_iter().chain(faults.into_iter().rev())).await;
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_slot_with_a_hundred_rows_changed_costs_a_hundred_ops() {
    let mut setup = setup();
    setup.workload.roaming_tablets = 0;
    let rig = setup.start().await.unwrap();
    run_for(&rig, 100).await;
    rig.recorder.set_writing(false).await;
    rig.recorder.wait_until_all_have(rig.recorder.committed()).await.unwrap();
    let appended =
        async || rig.cluster.leader().await.unwrap().status().await.unwrap()["source"]["counters"].clone();

    rig.cluster.nodes().iter().for_each(Node::kill);
    rig.drop_slot().await.unwrap();
    rig.recorder.note("the slot is lost");
    let tick = rig.recorder.sweep(100).await;
    rig.cluster.nodes().iter().for_each(|node| node.start().unwrap());
    rig.recorder.wait_until_all_have(tick).await.unwrap();
    let has_counted = async || Some(appended().await).filter(|counters| counters["checkpoints"] != 0);
    let counters = wait_for("the counters to catch up", has_counted).await.unwrap();
    rig.recorder.note("repaired");

    // About a fifth of the items are in their owner's bucket too, and the clock is one more row.
    assert!(counters["rows_copied"].as_u64().unwrap() > 3000, "{counters}");
    assert!((101..=150).contains(&counters["ops"].as_u64().unwrap()), "{counters}");
    let verdict = finish(rig).await;
    assert!((1..=120).contains(&verdict.period("the slot is lost").unwrap().most_row_ops), "{verdict:?}");
    assert_eq!(verdict.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repair_after_a_lost_slot_outlives_its_leader() {
    let rig = Setup { items: MANY_ITEMS, ..setup() }.start().await.unwrap();
    let copied = async || leaders_count(&rig, "bucketsync_source_copied_rows_total").await;
    // The repair takes under a second, so this is repeated until a kill has left most of it to the next leader.
    let strike_inside = async || {
        // The followers live on. A cold start that finds no slot has to assume a loss, and ends unfinished downloads.
        let leader = rig.cluster.leader().await.unwrap();
        let followers = || rig.cluster.nodes().iter().filter(|node| node.index() != leader.index());
        followers().for_each(|node| node.pause().unwrap());
        leader.kill();
        rig.drop_slot().await.unwrap();
        rig.recorder.sweep(usize::MAX).await;
        followers().for_each(|node| node.resume().unwrap());
        leader.start().unwrap();
        wait_until("the repair to begin", async || copied().await > 0.0).await;
        rig.cluster.leader().await.unwrap().kill();
        rig.recorder.advance_under_fault().await.unwrap();
        let left_over = copied().await;
        rig.heal().await.unwrap();
        left_over > f64::from(MANY_ITEMS / 2)
    };
    wait_until("a kill inside the repair", strike_inside).await;
    assert_eq!(finish(rig).await.resets(), 0);
}
