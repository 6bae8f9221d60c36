//! Whatever the binlog cannot tell is repaired by sending only the rows that differ.

use bucketsync_testkit::{Cluster, MySql};

use crate::support::{Device, await_problem, builder, mysql};

pub async fn following(mysql: &MySql, voters: usize) -> (Cluster, Device) {
    let (cluster, mut device) = (builder(mysql, voters).start().await.unwrap(), Device::new());
    device.sync(&cluster, mysql).await;
    (cluster, device)
}

const LACKS_COMMITS: &str = "lacks commits that have been read";

pub async fn adopt(cluster: &Cluster, device: &mut Device) {
    await_problem(cluster, LACKS_COMMITS).await;
    device.assert_keeps_its_rows(cluster).await;
    cluster.node(0).admin(&["adopt", "--yes"]).await.unwrap();
}

async fn failovers_and_restores_cost_only_the_lost_rows(has_record: bool, is_fenced: bool) {
    let mut primary = mysql();
    if has_record {
        primary.add_record_table().unwrap();
    }
    let (cluster, mut device) = following(&primary, 3).await;

    let mut current = primary.replica().unwrap();
    primary.sql("UPDATE jobs SET title = 'kept' WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &primary).await, 1);
    if is_fenced {
        primary.sql("SET GLOBAL super_read_only = ON").unwrap();
    }
    current.catch_up_with(&primary).unwrap();
    current.promote().unwrap();
    current.take_address_of(primary).unwrap();
    current.sql("UPDATE jobs SET title = 'promoted' WHERE id = 4").unwrap();
    assert_eq!(device.sync(&cluster, &current).await, 1);

    let mut lagging = current.replica().unwrap();
    lagging.promote().unwrap();
    current.sql("DELETE FROM jobs WHERE id = 7; INSERT INTO jobs VALUES (1000, 1, 'lost')").unwrap();
    assert_eq!(device.sync(&cluster, &current).await, 2);
    lagging.take_address_of(current).unwrap();
    adopt(&cluster, &mut device).await;
    assert_eq!(device.sync(&cluster, &lagging).await, 2);

    // The restored server gives new transactions the GTIDs of all those that it has lost.
    let mut restored = lagging.snapshot().unwrap();
    lagging.sql("UPDATE jobs SET title = 'lost' WHERE id = 10").unwrap();
    assert_eq!(device.sync(&cluster, &lagging).await, 1);
    restored.restart().unwrap();
    restored.sql(&"UPDATE jobs SET title = UUID() WHERE id = 13;".repeat(200)).unwrap();
    restored.take_address_of(lagging).unwrap();
    adopt(&cluster, &mut device).await;
    assert_eq!(device.sync(&cluster, &restored).await, 2);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn failovers_and_restores_cost_only_the_lost_rows_on_mysql() {
    failovers_and_restores_cost_only_the_lost_rows(false, false).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn failovers_and_restores_cost_only_the_lost_rows_on_mysql_with_a_record() {
    failovers_and_restores_cost_only_the_lost_rows(true, false).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn failovers_and_restores_cost_only_the_lost_rows_on_mysql_with_a_fenced_primary() {
    failovers_and_restores_cost_only_the_lost_rows(true, true).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_replica_that_lacks_only_what_no_tablet_has_needs_nobody_on_mysql() {
    for lost in ["DO 0", "INSERT INTO unread VALUES (1)"] {
        let mut primary = mysql();
        primary.add_record_table().unwrap();
        primary.sql("CREATE TABLE unread (id int PRIMARY KEY)").unwrap();
        let (cluster, mut device) = following(&primary, 1).await;
        let mut replica = primary.replica().unwrap();
        replica.promote().unwrap();
        primary.sql(lost).unwrap();
        // The leader writes this to its record, and then reads past that.
        cluster.node(0).admin(&["devices", "revoke", "--user", "mallory"]).await.unwrap();
        assert_eq!(device.sync(&cluster, &primary).await, 0);
        replica.take_address_of(primary).unwrap();
        replica.sql("DELETE FROM jobs WHERE id = 1").unwrap();
        assert_eq!(device.sync(&cluster, &replica).await, 1, "{lost}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn what_the_binlog_leaves_out_costs_only_the_rows_that_differ_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    for (sql, changed) in [
        // An online migration, as gh-ost and pt-online-schema-change do it.
        (
            "CREATE TABLE _new LIKE jobs; ALTER TABLE _new MODIFY title varchar(900); INSERT INTO _new SELECT * FROM jobs;
             UPDATE _new SET title = 'migrated' WHERE id = 1; RENAME TABLE jobs TO _old, _new TO jobs; DROP TABLE _old",
            1,
        ),
        (
            "ALTER TABLE jobs PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (9), PARTITION b VALUES LESS THAN MAXVALUE);
             ALTER TABLE jobs DROP PARTITION a",
            3,
        ),
        ("SET binlog_format = STATEMENT; UPDATE jobs SET title = 'stated' WHERE id = 10", 1),
        ("SET binlog_row_image = MINIMAL; UPDATE jobs SET title = 'minimal' WHERE id = 13", 1),
        ("SET sql_log_bin = 0; ALTER TABLE jobs ADD n int DEFAULT 5 FIRST; SET sql_log_bin = 1; DELETE FROM jobs WHERE id = 16", 197),
        ("DELETE FROM jobs WHERE id = 19", 1),
        ("ALTER TABLE jobs ADD day text AS (DAYNAME(MAKEDATE(2024, id)))", 195),
        ("SET lc_time_names = 'de_DE'; UPDATE jobs SET title = 'abroad' WHERE id = 25", 1),
    ] {
        mysql.sql(sql).unwrap();
        assert_eq!(device.sync(&cluster, &mysql).await, changed, "{sql}");
    }

    cluster.node(0).stop().await.unwrap();
    mysql.sql("DELETE FROM jobs WHERE id = 22; UPDATE jobs SET crew = 1 WHERE id = 23").unwrap();
    mysql.lose_log().unwrap();
    cluster.node(0).start().unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 2);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_mask_is_not_lifted_by_a_rename_on_mysql() {
    let mysql = mysql();
    mysql.sql("ALTER TABLE jobs ADD secret varchar(20) DEFAULT 'hidden'").unwrap();
    let rules = crate::support::RULES.replace("SELECT * FROM jobs", "SELECT *, NULL AS secret FROM jobs");
    let cluster = Cluster::builder(crate::support::BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    device.next_checkpoint(&cluster).await;
    mysql
        .sql("ALTER TABLE jobs RENAME COLUMN secret TO note; UPDATE jobs SET title = 'renamed' WHERE id = 1")
        .unwrap();
    let is_named =
        async || cluster.node(0).status().await.ok().filter(|it| it.to_string().contains("secret"));
    bucketsync_testkit::wait_for("status to name the mask", is_named).await.unwrap();
    mysql
        .sql("ALTER TABLE jobs RENAME COLUMN note TO secret; UPDATE jobs SET title = 'back' WHERE id = 1")
        .unwrap();
    while device.rows()["1"]["title"] != "back" {
        device.next_checkpoint(&cluster).await;
        assert!(device.tablet.rows().all(|(_, data)| !data.contains("hidden")));
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_table_of_a_wildcard_keeps_its_rows_while_its_grant_is_revoked_on_mysql() {
    let mysql = mysql();
    mysql.sql("GRANT SELECT ON app.members TO sync; GRANT SELECT ON app.crews TO sync").unwrap();
    let rules = crate::support::RULES.replace("FROM jobs", r#"FROM "job%" AS jobs"#);
    let cluster = Cluster::builder(crate::support::BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new());
    device.sync(&cluster, &mysql).await;
    mysql.sql("REVOKE SELECT ON app.* FROM sync").unwrap();
    for _ in 0..2 {
        // A session keeps its grants on a database.
        node.restart().unwrap();
        let has_fix = async || {
            node.status().await.ok().filter(|it| it.to_string().contains("GRANT SELECT ON `app`.`jobs`"))
        };
        bucketsync_testkit::wait_for("status to give the fix", has_fix).await.unwrap();
    }
    mysql.sql("DELETE FROM jobs WHERE id = 1; GRANT SELECT ON app.jobs TO sync").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
    mysql.sql("DROP TABLE jobs").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 199);
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_write_that_is_not_logged_is_not_synced_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    let unlogged = "SET sql_log_bin = 0; DELETE FROM jobs WHERE id = 1; SET sql_log_bin = 1";
    mysql.sql(&format!("{unlogged}; DELETE FROM jobs WHERE id = 4")).unwrap();
    while device.rows().contains_key("4") {
        device.next_checkpoint(&cluster).await;
    }
    assert!(!device.rows().contains_key("1"), "known issue: the row is still there");
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_writable_server_that_lacks_a_published_commit_costs_a_wait_on_mysql() {
    let mut primary = mysql();
    let (cluster, mut device) = following(&primary, 1).await;
    let mut lagging = primary.replica().unwrap();
    lagging.promote().unwrap();
    primary.sql("INSERT INTO jobs VALUES (1000, 1, 'published')").unwrap();
    device.sync(&cluster, &primary).await;
    let mut whole = primary.snapshot().unwrap();
    lagging.take_address_of(primary).unwrap();
    device.assert_keeps_its_rows(&cluster).await;
    await_problem(&cluster, LACKS_COMMITS).await;
    await_problem(&cluster, "bucketsync adopt --yes").await;

    whole.take_address_of(lagging).unwrap();
    whole.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &whole).await, 1);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_former_primary_is_read_again_only_once_it_is_adopted_on_mysql() {
    let mut primary = mysql();
    let (cluster, mut device) = following(&primary, 1).await;
    let (mut former, mut successor) = (primary.snapshot().unwrap(), primary.replica().unwrap());
    successor.promote().unwrap();
    successor.take_address_of(primary).unwrap();
    successor.sql("DELETE FROM members").unwrap();
    assert_eq!(device.sync(&cluster, &successor).await, 0);
    former.take_address_of(successor).unwrap();
    cluster.node(0).restart().unwrap();
    await_problem(&cluster, "it is a former primary").await;
    cluster.node(0).admin(&["adopt", "--yes"]).await.unwrap();
    device.sync(&cluster, &former).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_renamed_table_keeps_its_rows_and_a_dropped_one_does_not_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    mysql.sql("RENAME TABLE jobs TO old; DELETE FROM old WHERE id = 7").unwrap();
    await_problem(&cluster, "was renamed to app.old").await;
    cluster.node(0).stop().await.unwrap();
    mysql.sql("ALTER TABLE old RENAME TO older; UPDATE older SET title = 'away' WHERE id = 10").unwrap();
    cluster.node(0).start().unwrap();
    await_problem(&cluster, "was renamed to app.older").await;
    device.assert_keeps_its_rows(&cluster).await;
    mysql.sql("ALTER TABLE older RENAME TO jobs").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 2);
    mysql.sql("UPDATE jobs SET title = 'back' WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);

    // The catalog shows this rename long before the stream does.
    cluster.node(0).stop().await.unwrap();
    let backlog = "UPDATE jobs SET title = UUID() WHERE crew = 2;".repeat(500);
    mysql.sql(&format!("{backlog} RENAME TABLE jobs TO unseen")).unwrap();
    cluster.node(0).start().unwrap();
    await_problem(&cluster, "was renamed to app.unseen").await;
    device.assert_keeps_its_rows(&cluster).await;
    mysql.sql("RENAME TABLE unseen TO jobs; DELETE FROM jobs WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
    mysql.sql("DROP TABLE jobs").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 198);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_table_that_is_renamed_and_then_dropped_needs_nobody_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    mysql.sql("RENAME TABLE jobs TO first").unwrap();
    await_problem(&cluster, "was renamed to app.first").await;
    mysql.sql("CREATE TABLE jobs LIKE first; INSERT INTO jobs TABLE first").unwrap();
    device.sync(&cluster, &mysql).await;

    // The drop of the first table says nothing of the one that has taken its name.
    mysql.sql("DROP TABLE first; DELETE FROM jobs WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
    mysql.sql("SET sql_log_bin = 0; RENAME TABLE jobs TO unseen").unwrap();
    await_problem(&cluster, "no drop of it was seen").await;
    device.assert_keeps_its_rows(&cluster).await;
    mysql.sql("RENAME TABLE unseen TO jobs").unwrap();
    device.sync(&cluster, &mysql).await;

    mysql.sql("RENAME TABLE jobs TO retired").unwrap();
    await_problem(&cluster, "was renamed to app.retired").await;
    mysql.sql("DROP TABLE retired").unwrap();
    device.sync(&cluster, &mysql).await;
    assert!(device.rows().is_empty());
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_table_that_has_gone_unseen_keeps_its_rows_until_a_drop_is_logged_on_mysql() {
    const UNSEEN: &str = "no drop of it was seen";
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    let node = cluster.node(0);
    // An earlier drop says nothing of the table that has the name now.
    mysql.sql("CREATE TABLE saved LIKE jobs; INSERT INTO saved TABLE jobs; DROP TABLE jobs").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 200);
    mysql.sql("CREATE TABLE jobs LIKE saved; INSERT INTO jobs TABLE saved").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 200);

    for (fault, id) in [("no binlog", 1), ("a purge", 4), ("an empty disk", 7)] {
        let is_recorded = |record: &String| record.contains(r#""lost":[]"#);
        let record = async || mysql.sql("SELECT fields FROM _bucketsync").ok().filter(is_recorded);
        bucketsync_testkit::wait_for("the record to have no hold", record).await.unwrap();
        if fault == "no binlog" {
            mysql.sql("SET sql_log_bin = 0; RENAME TABLE jobs TO work").unwrap();
        } else {
            node.kill();
            mysql.sql("RENAME TABLE jobs TO work").unwrap();
            if fault == "a purge" { mysql.lose_log() } else { node.wipe() }.unwrap();
            node.start().unwrap();
        }
        await_problem(&cluster, UNSEEN).await;
        device.assert_keeps_its_rows(&cluster).await;
        mysql.sql(&format!("DELETE FROM work WHERE id = {id}; RENAME TABLE work TO jobs")).unwrap();
        device.sync(&cluster, &mysql).await;
    }

    mysql.sql("SET sql_log_bin = 0; DROP TABLE jobs").unwrap();
    await_problem(&cluster, "DROP TABLE IF EXISTS `app`.`jobs`").await;
    mysql.sql("DROP TABLE IF EXISTS `app`.`jobs`").unwrap();
    device.sync(&cluster, &mysql).await;
    assert!(device.rows().is_empty());
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_running_cluster_takes_up_a_record_that_is_added_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    cluster.node(0).admin(&["devices", "revoke", "--user", "mallory"]).await.unwrap();
    mysql.add_record_table().unwrap();
    let is_whole =
        |record: &String| ["\"owner\"", "id_ceiling", "revocations"].iter().all(|it| record.contains(it));
    let record = async || mysql.sql("SELECT fields FROM _bucketsync").ok().filter(is_whole);
    bucketsync_testkit::wait_for("the record to be written", record).await.unwrap();
    mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mysql() {
    // With later commits, it has used the lost one's GTID again.
    for (has_record, later_commits) in [(false, 0), (true, 0), (false, 5)] {
        let mut mysql = mysql();
        if has_record {
            mysql.add_record_table().unwrap();
        }
        let (cluster, mut device) = following(&mysql, 1).await;
        let mut restored = mysql.snapshot().unwrap();
        mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
        device.sync(&cluster, &mysql).await;
        cluster.node(0).stop().await.unwrap();
        restored.take_address_of(mysql).unwrap();
        for _ in 0..later_commits {
            restored.sql("UPDATE crews SET name = LEFT(UUID(), 20)").unwrap();
        }
        cluster.node(0).start().unwrap();
        adopt(&cluster, &mut device).await;
        await_problem(&cluster, "seems to have been restored").await;
        device.assert_keeps_its_rows(&cluster).await;
        cluster.node(0).deploy(crate::support::RULES).await.unwrap();
        device.sync(&cluster, &restored).await;
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn tablets_get_the_rows_of_a_replica_that_skipped_a_commit_on_mysql() {
    let mut primary = mysql();
    let (cluster, mut device) = following(&primary, 1).await;
    let mut replica = primary.replica().unwrap();
    let before = replica.sql("STOP REPLICA; SELECT @@gtid_executed").unwrap();
    let accident =
        primary.sql(&format!("UPDATE jobs SET crew = 1; SELECT GTID_SUBTRACT(@@gtid_executed, '{before}')"));
    let skip = format!("SET gtid_next = '{}'; BEGIN; COMMIT; SET gtid_next = AUTOMATIC", accident.unwrap());
    replica.sql(&format!("{skip}; START REPLICA")).unwrap();
    primary.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    device.sync(&cluster, &primary).await;
    replica.catch_up_with(&primary).unwrap();
    replica.promote().unwrap();
    replica.take_address_of(primary).unwrap();
    assert_eq!(device.sync(&cluster, &replica).await, 400);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_read_only_server_refuses_write_checkpoints_and_nothing_else_on_mysql() {
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let mysql = mysql();
    let (cluster, mut device) = following(&mysql, 1).await;
    let url = format!("{}/write-checkpoint2.json?client_id=tablet-1", cluster.node(0).url());
    let ask =
        async || reqwest::Client::new().get(&url).bearer_auth(cluster.token("ada")).send().await.unwrap();
    mysql.sql("SET GLOBAL read_only = 1").unwrap();
    assert_eq!(ask().await.status(), 503);
    cluster.node(0).admin(&["verify"]).await.unwrap();
    // After a cold start, a returning tablet needs a number before it is served.
    cluster.node(0).kill();
    mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    cluster.node(0).start().unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
    assert_eq!(ask().await.status(), 503);
    await_problem(&cluster, "write checkpoints wait").await;
    mysql.sql("SET GLOBAL read_only = 0").unwrap();
    let confirmed = async || ask().await.error_for_status().ok();
    bucketsync_testkit::wait_for("a write checkpoint", confirmed).await.unwrap();
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_copy_that_lacks_nothing_is_followed_on_mysql() {
    let mut primary = mysql();
    let (cluster, mut device) = following(&primary, 1).await;
    let mut copy = primary.snapshot().unwrap();
    copy.take_address_of(primary).unwrap();
    copy.sql("UPDATE jobs SET title = 'staging' WHERE id = 1").unwrap();
    tokio::select! {
        _ = device.sync(&cluster, &copy) => panic!("known issue: the tablet has the copy's write"),
        () = await_problem(&cluster, "bucketsync adopt --yes") => {}
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_clone_without_binlogs_hides_no_restore_on_mysql() {
    for is_running in [false, true] {
        let mut primary = mysql();
        primary.add_record_table().unwrap();
        let (cluster, mut device) = following(&primary, 1).await;
        let mut restored = primary.snapshot().unwrap();
        primary.sql("DELETE FROM jobs WHERE id = 1").unwrap();
        device.sync(&cluster, &primary).await;
        if !is_running {
            cluster.node(0).stop().await.unwrap();
        }
        restored.take_address_of(primary).unwrap();
        if is_running {
            await_problem(&cluster, LACKS_COMMITS).await;
        }
        restored.sql(&"UPDATE crews SET name = LEFT(UUID(), 20);".repeat(100)).unwrap();
        let mut clone = restored.replica().unwrap();
        clone.promote().unwrap();
        clone.lose_log().unwrap();
        clone.take_address_of(restored).unwrap();
        if !is_running {
            cluster.node(0).start().unwrap();
        }
        await_problem(&cluster, "nothing shows whether").await;
        adopt(&cluster, &mut device).await;
        device.sync(&cluster, &clone).await;
    }
}
