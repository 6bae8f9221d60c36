//! Our slot on a former primary.

use bucketsync_postgres::*;
use bucketsync_postgres_api::Source as _;

use crate::support::Db;

#[tokio::test]
async fn our_slot_on_a_former_primary_is_named_and_then_dropped() {
    let mut old = Db::start("CREATE TABLE t (id int PRIMARY KEY)").await;
    let before_failover = old.create_slot().await;
    let another_deployments = SlotName::new("test_", 8).unwrap();
    old.replication().await.create_slot(&another_deployments).await.unwrap();
    let new = old.postgres.standby().unwrap();
    let is_streaming = "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver' AND state = 'streaming'";
    bucketsync_testkit::wait_for("the standby", async || (old.sql(is_streaming) == "1").then_some(()))
        .await
        .unwrap();
    old.postgres.stop().unwrap();
    new.promote().unwrap();
    old.postgres.rejoin(&new).unwrap();

    let uri = format!("postgresql://postgres@{},{}/postgres", old.postgres.address(), new.address());
    let options = ConnectOptions { ssl_mode: SslMode::Disable, ..ConnectOptions::from_uri(&uri).unwrap() };
    let database = Database { slot_prefix: "test_".into(), ..Database::new(options) };
    let is_named = async || {
        let (findings, _) = database.check(&|_, _| true).await.unwrap();
        findings.iter().any(|it| it.problem.contains(&format!("{} on standby", old.slot)))
    };
    let connection = database.connect(7).await.unwrap();
    connection.drop_stranded_slots(before_failover).await.unwrap();
    assert!(is_named().await, "a copy that is kept up would be there too");

    let now = new.sql("SELECT pg_current_wal_lsn()").unwrap().parse().unwrap();
    connection.drop_stranded_slots(now).await.unwrap();
    assert_eq!(old.sql("SELECT slot_name FROM pg_replication_slots"), another_deployments.to_string());
    assert!(!is_named().await);
}
