//! A hold that awaits an operator, while the load goes on and nodes fail.

use bucketsync_checker::migration::Migration;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn held_tablets_get_no_wrong_state_and_no_reset_from_restarted_and_new_nodes() {
    let rig = setup().start().await.unwrap();
    run_for(&rig, 50).await;
    let publish = |verb| rig.source.sql(&format!("ALTER PUBLICATION powersync {verb} TABLE checker_items"));
    publish("DROP").unwrap();
    rig.recorder.migrate(Migration::RotateTeams).await;
    let (rotated, leader) = (Instant::now(), rig.cluster.leader().await.unwrap());
    let is_published = async || {
        let (age, status) = (rotated.elapsed().as_millis() as u64, leader.status().await.ok()?);
        (status["source"]["staleness_ms"].as_u64()? < age && status.to_string().contains("tablets that read"))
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
        rig.cluster.wait_ready().await.unwrap();
        let has_tablets = async || node.metric("bucketsync_tablets").await.is_ok_and(|count| count > 0.0);
        wait_until("held tablets to connect", has_tablets).await;
    }
    publish("ADD").unwrap();
    run_for(&rig, 20).await;
    assert_eq!(rig.finish().await.unwrap().resets(), 0);
}
