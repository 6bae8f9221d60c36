//! The checker on sources other than Postgres.

use bucketsync_checker::Fault::*;
use bucketsync_checker::Victims::{All, Leader};
use bucketsync_testkit::{MongoDb, MySql};

use super::migrations::migrate_under;
use super::*;

const OF_NODES: [Fault; 4] = [Kill(Leader), Pause(Leader), PowerLoss(All), EmptyDisk(Leader)];
const OF_THE_SOURCE: [Fault; 6] =
    [RestartSource, CrashSource, FreezeSource, LosePosition, FailOverSource, RestoreSource];

async fn withstand<S: Server>(faults: &[Fault]) {
    let mut rig = Setup::<S>::new(env!("CARGO_BIN_EXE_bucketsync")).start().await.unwrap();
    inflict(&mut rig, faults.iter().chain(faults.iter().rev()).copied()).await;
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_tablets_keep_their_buckets_through_every_fault_of_the_source() {
    withstand::<MongoDb>(&OF_THE_SOURCE).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_migrations_and_deploys_are_followed_while_nodes_fail() {
    migrate_under::<MongoDb>(&OF_NODES).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_migrations_and_deploys_are_followed_while_the_source_fails() {
    migrate_under::<MongoDb>(&[CrashSource, LosePosition, FailOverSource]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn on_mysql_tablets_keep_their_buckets_through_every_fault_of_the_source() {
    withstand::<MySql>(&OF_THE_SOURCE).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn on_mysql_migrations_and_deploys_are_followed_while_nodes_fail() {
    migrate_under::<MySql>(&OF_NODES).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn on_mysql_migrations_and_deploys_are_followed_while_the_source_fails() {
    migrate_under::<MySql>(&[CrashSource, LosePosition, FailOverSource]).await;
}
