//! Which server may be read after another, and when a marker may pass on one that takes no writes.

use anyhow::Result;
use bucketsync_source_api::{Confirmation, Connection, Connector, Event, Presence, Restart, ServerCheck};
use bucketsync_testkit::{MySql, Port, Proxy, wait_for};

use crate::support::{Follower, options};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

async fn check_server(mysql: &MySql, follower: &Follower, servers: &[String]) -> Result<ServerCheck> {
    let connection = bucketsync_mysql::MySql::new(options(mysql)).connect().await?;
    Ok(connection
        .check_server(Some(&follower.place.1), servers)
        .await?
        .expect("MySQL tells its servers apart"))
}

async fn find(mysql: &MySql, cursor: &str) -> Result<Presence> {
    Ok(bucketsync_mysql::MySql::new(options(mysql)).connect().await?.find(cursor).await?)
}

fn is_present(presence: Presence) -> bool {
    matches!(presence, Presence::Present(_))
}

async fn is_withheld(connection: &dyn Connection, because: &str) -> Result<bool> {
    Ok(matches!(connection.confirm_primary().await?, Confirmation::Withheld(why) if why.contains(because)))
}

async fn await_receipt(replica: &MySql, primary: &MySql) -> Result<()> {
    let end = primary.sql("SHOW BINARY LOG STATUS")?.split('|').take(2).collect::<Vec<_>>().join("|");
    let has_it =
        async || replica.sql("SHOW REPLICA STATUS").ok().filter(|it| it.contains(&format!("|{end}|")));
    wait_for("the replica to receive it", has_it).await.map(drop)
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_server_that_may_catch_up_is_waited_for_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    primary.sql(TABLE)?;
    let (replica, mut follower) = (primary.replica()?, Follower::start(&primary, &["t"]).await?);
    let servers = [check_server(&primary, &follower, &[]).await?.server];
    replica.sql("STOP REPLICA SQL_THREAD")?;
    primary.sql("DELETE FROM t")?;
    assert_eq!(follower.story().await?, "-1;");
    await_receipt(&replica, &primary).await?;
    for step in ["DO 0", "STOP REPLICA", "SET GLOBAL read_only = ON; RESET REPLICA ALL"] {
        replica.sql(step)?;
        let wait = check_server(&replica, &follower, &servers).await;
        assert!(
            wait.as_ref().is_err_and(|it| it.to_string().contains("Let it catch up")),
            "{step}: {wait:?}"
        );
    }
    replica.sql("SET GLOBAL read_only = OFF")?;
    assert!(matches!(find(&replica, &follower.place.1).await?, Presence::Lost(_)));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_replica_that_lacks_only_writes_of_the_record_continues_the_stream_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    primary.add_record_table()?;
    primary.sql(TABLE)?;
    let (mut follower, mut replica) = (Follower::start(&primary, &["t"]).await?, primary.replica()?);
    replica.promote()?;
    let record = follower.connection.record().await?;
    assert!(follower.connection.update_record(&record, "field", 1.into()).await?);
    follower.events().await?;
    replica.take_address_of(primary)?;
    assert!(is_present(find(&replica, &follower.place.1).await?));
    follower.resume().await?;
    replica.sql("DELETE FROM t")?;
    assert_eq!(follower.story().await?, "-1;");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_reused_gtid_is_noticed_although_a_later_replicated_transaction_is_back_on_mysql() -> Result<()> {
    const REPLICATED: &str = "SET gtid_next = '00000000-0000-0000-0000-0000000000aa:1';
        SET original_commit_timestamp = 1700000000000000; INSERT INTO t VALUES (3)";
    let mut mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let (mut restored, mut follower) = (mysql.snapshot()?, Follower::start(&mysql, &["t"]).await?);
    let first_copy = follower.place.1.clone();
    mysql.sql(&format!("DELETE FROM t; {REPLICATED}"))?;
    assert_eq!(follower.story().await?, "-1; +3;");
    restored.take_address_of(mysql)?;
    restored.sql(&format!("INSERT INTO t VALUES (2); {REPLICATED}"))?;
    assert!(matches!(find(&restored, &follower.place.1).await?, Presence::Lost(_)));
    assert!(is_present(find(&restored, &first_copy).await?));
    restored.lose_log()?;
    assert_eq!(find(&restored, &follower.place.1).await?, Presence::Unknown);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_purged_commit_that_had_no_gtid_is_a_gap_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    follower.stop();
    let mode = |mode| format!("SET GLOBAL gtid_mode = ON_PERMISSIVE; SET GLOBAL gtid_mode = {mode};");
    mysql.sql(&format!("{} DELETE FROM t; {}", mode("OFF_PERMISSIVE"), mode("ON")))?;
    mysql.lose_log()?;
    assert!(follower.resume().await.is_err_and(|it| it.to_string().starts_with("gap: MySQL has purged")));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn what_a_restarted_primary_may_not_have_replicated_waits_on_mysql() -> Result<()> {
    let mut mysql = MySql::builder().option("--plugin-load-add=semisync_source.so").start()?;
    mysql.sql(TABLE)?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    follower.stop();
    mysql.sql("DELETE FROM t")?;
    mysql.restart()?;
    for setting in ["rpl_semi_sync_source_enabled", "read_only"] {
        mysql.sql(&format!("SET GLOBAL {setting} = ON"))?;
        let wait = check_server(&mysql, &follower, &[]).await;
        assert!(wait.as_ref().is_err_and(|it| it.to_string().contains("no replica")), "{setting}: {wait:?}");
        mysql.sql(&format!("SET GLOBAL {setting} = OFF"))?;
        check_server(&mysql, &follower, &[]).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_marker_on_a_replica_follows_its_relay_log_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    primary.sql(TABLE)?;
    let replica = primary.replica()?;
    replica.sql("SET GLOBAL read_only = ON; STOP REPLICA SQL_THREAD")?;
    let mut follower = Follower::start(&replica, &["t"]).await?;
    primary.sql("DELETE FROM t")?;
    await_receipt(&replica, &primary).await?;
    follower.connection.emit_marker(b"after the delete").await?;
    replica.sql("START REPLICA SQL_THREAD")?;
    let mut events = Vec::new();
    while !events.iter().any(|it| matches!(it, Event::Marker { .. })) {
        events.extend(follower.batch().await?);
    }
    events.retain(|it| matches!(it, Event::Delete { .. } | Event::Marker { .. }));
    assert!(matches!(events[0], Event::Delete { .. }));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_marker_is_placed_on_a_primary_that_has_just_been_demoted_on_mysql() -> Result<()> {
    let mut old = MySql::start()?;
    let (new, address) = (old.replica()?, Proxy::start(old.address()).await?);
    new.promote()?;
    let options = bucketsync_mysql::ConnectOptions { port: address.address().port(), ..options(&old) };
    let follower = Follower::start_with(options, &["t"]).await?;
    old.sql("SET GLOBAL super_read_only = ON")?;
    address.retarget(new.address());
    assert!(follower.connection.emit_marker(b"early").await.is_err());
    // One that stays writable is left too, at the next check.
    old.sql("SET GLOBAL read_only = OFF")?;
    assert!(follower.connection.confirm_primary().await.is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_connected_replica_confirms_no_write_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    primary.sql("CREATE TABLE t (id int PRIMARY KEY)")?;
    let replica = primary.replica()?;
    // It is connected, but to a relay that is behind.
    let relay = primary.replica()?;
    relay.sql("STOP REPLICA")?;
    let follow = format!("CHANGE REPLICATION SOURCE TO SOURCE_PORT = {}", relay.address().port());
    replica.sql(&format!("STOP REPLICA; {follow}; START REPLICA; SET GLOBAL read_only = ON"))?;
    let is_connected = async || replica.sql("SHOW REPLICA STATUS").ok().filter(|it| it.contains("|Yes|Yes|"));
    wait_for("it to connect", is_connected).await?;
    let mut follower = Follower::start(&replica, &["t"]).await?;
    primary.sql("INSERT INTO t VALUES (1)")?;
    assert_eq!(follower.story().await?, "", "a marker here comes before the write");
    assert!(is_withheld(&*follower.connection, "is read-only").await?);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_former_primarys_own_commits_wait_until_it_takes_writes_on_mysql() -> Result<()> {
    let mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let follower = Follower::start(&mysql, &["t"]).await?;
    let servers = [check_server(&mysql, &follower, &[]).await?.server, "its successor".into()];
    mysql.sql("SET GLOBAL read_only = ON")?;
    assert_eq!(check_server(&mysql, &follower, &servers).await?.objection, None);
    mysql.sql("DELETE FROM t")?;
    let wait = check_server(&mysql, &follower, &servers).await;
    assert!(wait.as_ref().is_err_and(|it| it.to_string().contains("former primary")), "{wait:?}");
    mysql.sql("SET GLOBAL read_only = OFF")?;
    assert_eq!(check_server(&mysql, &follower, &servers).await?.objection, None);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_copy_of_the_record_is_in_another_instance_on_mysql() -> Result<()> {
    let instance =
        async |mysql: &MySql| bucketsync_mysql::MySql::new(options(mysql)).connect().await?.instance().await;
    let mut mysql = MySql::start()?;
    mysql.add_record_table()?;
    let original = instance(&mysql).await?;
    // Runs are told apart by the second in which they began.
    mysql.sql("DO SLEEP(1)")?;
    let (mut twin, renamed) = (mysql.snapshot()?, mysql.replica()?);
    twin.restart()?;
    assert_ne!(instance(&twin).await?, original);
    assert_ne!(instance(&renamed).await?, original);
    assert_eq!(instance(&mysql).await?, original);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_write_is_confirmed_by_a_server_that_the_address_has_left_on_mysql() -> Result<()> {
    let mut old = MySql::start()?;
    let (new, address) = (old.replica()?, Proxy::start(old.address()).await?);
    new.promote()?;
    let options = bucketsync_mysql::ConnectOptions { port: address.address().port(), ..options(&old) };
    let connection = bucketsync_mysql::MySql::new(options).connect().await?;
    assert_eq!(connection.confirm_primary().await?, Confirmation::Given);
    address.retarget(new.address());
    assert!(connection.confirm_primary().await.is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn only_a_writable_server_with_no_source_confirms_writes_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    let replica = primary.replica()?;
    let connector = bucketsync_mysql::MySql::new(options(&replica));
    let vouched = bucketsync_mysql::ConnectOptions { app_writes_here: true, ..options(&replica) };
    let (connection, vouched) =
        (connector.connect().await?, bucketsync_mysql::MySql::new(vouched).connect().await?);
    for step in ["DO 0", "STOP REPLICA"] {
        replica.sql(step)?;
        assert!(is_withheld(&*connection, "is a replica").await?, "{step}");
        assert_eq!(vouched.confirm_primary().await?, Confirmation::Given);
    }
    let findings = connector.check(&Default::default(), None).await?;
    assert!(findings.iter().any(|it| it.fix.contains("RESET REPLICA ALL")), "{findings:?}");
    replica.promote()?;
    assert_eq!(connection.confirm_primary().await?, Confirmation::Given);
    // As a primary that has been fenced.
    replica.sql("SET GLOBAL read_only = ON")?;
    assert!(
        is_withheld(&*connection, "is read-only").await? && is_withheld(&*vouched, "is read-only").await?
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_member_of_a_group_confirms_writes_only_as_its_one_primary_on_mysql() -> Result<()> {
    let (mysql, port) = (MySql::builder().option("--performance-schema=ON").start()?, Port::reserve()?);
    mysql.sql(&format!(
        "INSTALL PLUGIN group_replication SONAME 'group_replication.so';
         SET GLOBAL group_replication_group_name = UUID(), GLOBAL group_replication_bootstrap_group = ON,
            GLOBAL group_replication_local_address = '{}', GLOBAL group_replication_ip_allowlist = '127.0.0.1'",
        port.address()
    ))?;
    let connection = bucketsync_mysql::MySql::new(options(&mysql)).connect().await?;
    assert!(is_withheld(&*connection, "working group").await?);
    mysql.sql("START GROUP_REPLICATION")?;
    let is_given = async || connection.confirm_primary().await.ok().filter(|it| *it == Confirmation::Given);
    _ = wait_for("it to be the primary", is_given).await?;
    let switch = async || mysql.sql("SELECT group_replication_switch_to_multi_primary_mode()").ok();
    wait_for("the group to allow several primaries", switch).await?;
    assert!(is_withheld(&*connection, "working group").await?);
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_write_is_confirmed_while_the_address_refuses_new_connections_on_mysql() -> Result<()> {
    let mut old = MySql::start()?;
    old.sql(TABLE)?;
    let (new, address) = (old.replica()?, Proxy::start(old.address()).await?);
    new.promote()?;
    new.sql("ALTER USER sync ACCOUNT LOCK")?;
    let options = bucketsync_mysql::ConnectOptions { port: address.address().port(), ..options(&old) };
    let mut follower = Follower::start_with(options, &["t"]).await?;
    address.retarget(new.address());
    assert!(is_withheld(&*follower.connection, "a new connection").await?);
    old.sql("DELETE FROM t")?;
    assert_eq!(follower.story().await?, "-1;", "the stream goes on");
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_replicas_own_earlier_write_is_not_replayed_last_on_mysql() -> Result<()> {
    let mut primary = MySql::start()?;
    primary.sql("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")?;
    let (mut replica, mut follower) = (primary.replica()?, Follower::start(&primary, &["t"]).await?);
    replica.sql("UPDATE t SET v = 2")?;
    primary.sql("UPDATE t SET v = 3")?;
    assert_eq!(follower.story().await?, "=1,3;");
    replica.catch_up_with(&primary)?;
    replica.promote()?;
    replica.take_address_of(primary)?;
    assert!(
        follower
            .resume()
            .await
            .is_err_and(|it| it.to_string().starts_with("gap: this MySQL server has earlier"))
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_server_is_left_when_its_address_leads_to_a_copy_of_its_disk_on_mysql() -> Result<()> {
    let mut old = MySql::start()?;
    // Runs are told apart by the second in which they began.
    old.sql("DO SLEEP(1)")?;
    let (mut copy, address) = (old.snapshot()?, Proxy::start(old.address()).await?);
    copy.restart()?;
    let options = bucketsync_mysql::ConnectOptions { port: address.address().port(), ..options(&old) };
    let connection = bucketsync_mysql::MySql::new(options).connect().await?;
    assert_eq!(connection.confirm_primary().await?, Confirmation::Given);
    address.retarget(copy.address());
    assert!(connection.confirm_primary().await.is_err() && connection.snapshotter().await.is_err());
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_recovery_that_leaves_a_commit_out_is_told_from_a_restart_on_mysql() -> Result<()> {
    let mut mysql = MySql::start()?;
    mysql.sql(TABLE)?;
    let (mut recovered, mut follower) = (mysql.snapshot()?, Follower::start(&mysql, &["t"]).await?);
    // As `mysqlbinlog` prints it.
    let last = "SET original_commit_timestamp = 1700000000000000; INSERT INTO t VALUES (3)";
    mysql.sql(&format!("DELETE FROM t; {last}"))?;
    assert_eq!(follower.story().await?, "-1; +3;");
    mysql.restart()?;
    follower.resume().await?;
    follower.events().await?;
    recovered.take_address_of(mysql)?;
    recovered.sql(&format!("INSERT INTO t VALUES (2); {last}"))?;
    assert!(follower.resume().await.is_err_and(|it| it.to_string().contains("written again")));
    Ok(())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_restart_is_lossy_if_the_last_run_was_ever_seen_to_be_on_mysql() -> Result<()> {
    let mut mysql = MySql::builder().option("--sync-binlog=1").start()?;
    let mut follower = Follower::start(&mysql, &["t"]).await?;
    for (setting, expected) in [(2, Restart::Lossy), (1, Restart::Durable)] {
        mysql
            .sql(&format!("SET GLOBAL innodb_flush_log_at_trx_commit = {setting}; DROP TABLE IF EXISTS t"))?;
        assert_eq!(follower.connection.confirm_primary().await?, Confirmation::Given);
        follower.events().await?;
        assert_eq!(follower.connection.restart_since(&follower.place.1), None);
        // Runs are told apart by the second in which they began.
        mysql.sql("SET GLOBAL innodb_flush_log_at_trx_commit = 1; DO SLEEP(1)")?;
        mysql.restart()?;
        follower.resume().await?;
        assert_eq!(follower.connection.restart_since(&follower.place.1), Some(expected));
    }
    Ok(())
}

/// The restart undoes the setting. The tables are compared all the same, but their readers wait only from the first difference on.
#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_setting_that_turns_lossy_just_before_a_restart_is_missed_on_mysql() {
    let mut mysql = MySql::builder().option("--sync-binlog=1").start().unwrap();
    let mut follower = Follower::start(&mysql, &["t"]).await.unwrap();
    mysql.sql("DROP TABLE IF EXISTS t").unwrap();
    follower.events().await.unwrap();
    mysql.sql("SET GLOBAL innodb_flush_log_at_trx_commit = 0; DO SLEEP(1)").unwrap();
    mysql.restart().unwrap();
    follower.resume().await.unwrap();
    let restart = follower.connection.restart_since(&follower.place.1).unwrap();
    assert_eq!(restart, Restart::Lossy, "known issue");
}
