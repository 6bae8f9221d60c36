//! A hold that awaits an operator, while the load goes on and nodes fail.

use bucketsync_checker::migration::Migration;
use bucketsync_checker::record::{self, Entry, Event};
use bucketsync_checker::{Promise, judge};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn held_tablets_are_served_and_lose_teams_on_restarted_and_new_nodes() {
    let rig = setup().start().await.unwrap();
    run_for(&rig, 50).await;
    let publish = |verb| rig.source.sql(&format!("ALTER PUBLICATION powersync {verb} TABLE checker_items"));
    rig.recorder.hold(|| publish("DROP")).await.unwrap();
    rig.recorder.migrate(Migration::RotateTeams).await;
    let (rotated, leader) = (Instant::now(), rig.cluster.leader().await.unwrap());
    let is_published = async || {
        let (age, status) = (rotated.elapsed().as_millis() as u64, leader.status().await.ok()?);
        let mut kinds = status["source"]["holds"].as_object()?.values();
        (status["source"]["staleness_ms"].as_u64()? < age && kinds.all(|it| it == "awaits_operator"))
            .then_some(())
    };
    wait_for("the new teams", is_published).await.unwrap();

    let node = rig.follower().await.unwrap();
    for is_emptied in [false, true] {
        for node in [leader, node] {
            node.admin(&["compact"]).await.unwrap();
        }
        node.kill();
        if is_emptied {
            node.wipe().unwrap();
        }
        node.start().unwrap();
        let serves =
            async || node.metric("bucketsync_sent_checkpoints_total").await.is_ok_and(|count| count >= 5.0);
        wait_until("held tablets to be served", serves).await;
    }
    publish("ADD").unwrap();
    run_for(&rig, 20).await;
    let (verdict, path, _dir) = rig.finish_with_record().await.unwrap();
    assert!(verdict.early_revocations > 0 && verdict.resets() == 0, "{verdict:?}");

    // The judge must refuse the same checkpoints from a brief hold.
    let brief = judge(|| {
        let entries = record::read(&path)?.map(Result::unwrap);
        let entries = entries.filter(|entry| !matches!(entry.event, Event::HoldAwaitsOperator));
        Ok(entries.map(|entry| Ok(Entry { seconds: 0.0, ..entry })))
    });
    assert!(brief.unwrap().broken.contains_key(&Promise::Access));
}
