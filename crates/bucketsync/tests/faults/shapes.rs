//! Faults, migrations and a hold, with a join, a share, a tree, a denial and a timed grant.

use std::time::UNIX_EPOCH;

use bucketsync_checker::Fault::{CrashSource, EmptyDisk, Kill, LosePosition, Pause, PowerLoss};
use bucketsync_checker::Victims::{All, Leader};
use bucketsync_checker::shapes::Shapes;
use bucketsync_testkit::Postgres;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_grant_is_exact_through_faults_and_holds() {
    let (mut setup, shapes) = (migrations::migrating::<Postgres>(), Shapes::from_now());
    setup.workload.shapes = Some(shapes);
    let mut rig = setup.start().await.unwrap();
    run_for(&rig, 150).await;
    let publish = |verb| rig.source.sql(&format!("ALTER PUBLICATION powersync {verb} TABLE checker_tallies"));
    publish("DROP").unwrap();
    let has_ended = async || UNIX_EPOCH.elapsed().unwrap().as_secs_f64() > shapes.end_of(2);
    wait_until("timed grants to end in the hold", has_ended).await;
    publish("ADD").unwrap();
    for fault in [Kill(Leader), LosePosition, Pause(Leader), CrashSource, PowerLoss(All), EmptyDisk(Leader)] {
        run_for(&rig, 150).await;
        rig.inflict(fault).await.unwrap();
    }
    run_for(&rig, 150).await;
    let verdict = finish(rig).await;
    assert!(verdict.ended_grants > 0 && verdict.resets() == 0, "{verdict:?}");
}
