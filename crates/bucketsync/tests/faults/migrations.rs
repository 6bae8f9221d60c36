//! Faults during migrations and deploys, with Sync Streams and a table that has no key.

use bucketsync_checker::Fault::{
    CrashSource, EmptyDisk, FailOverSource, Kill, LosePosition, Pause, PowerLoss,
};
use bucketsync_checker::Victims::{All, Leader};
use bucketsync_testkit::Postgres;

use super::*;

pub fn migrating<S: Server>() -> Setup<S> {
    let mut setup = Setup::new(env!("CARGO_BIN_EXE_bucketsync"));
    setup.workload.migrates = true;
    setup
}

pub async fn migrate_under<S: Server>(faults: &[Fault]) {
    let mut rig = migrating::<S>().start().await.unwrap();
    // Each fault comes twice at least. Migrations and deploys come at random, so faults go on until enough have.
    for (count, &fault) in faults.iter().cycle().take(10 * faults.len()).enumerate() {
        if count >= 2 * faults.len() && rig.recorder.migrations() >= 3 && rig.recorder.configs() >= 2 {
            break;
        }
        rig.inflict(fault).await.unwrap();
        run_for(&rig, 150).await;
    }
    let verdict = finish(rig).await;
    assert!(verdict.migrations >= 3 && verdict.configs >= 2, "{verdict}");
    assert_eq!(verdict.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn migrations_and_deploys_are_followed_while_nodes_fail() {
    migrate_under::<Postgres>(&[Kill(Leader), Pause(Leader), PowerLoss(All), EmptyDisk(Leader)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn migrations_and_deploys_are_followed_while_postgres_fails() {
    migrate_under::<Postgres>(&[CrashSource, LosePosition, FailOverSource]).await;
}
