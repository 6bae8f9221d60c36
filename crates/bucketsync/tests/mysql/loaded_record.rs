//! A dump that is loaded under a running cluster brings an older record with it.

use bucketsync_testkit::wait_for;

use crate::recovery::{adopt, following};
use crate::support::{RULES, await_problem, mysql};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_record_that_a_dump_has_rolled_back_is_written_again_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    mysql.sql("CREATE TABLE dumped LIKE _bucketsync; INSERT INTO dumped TABLE _bucketsync").unwrap();
    mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    device.sync(&cluster, &mysql).await;
    let node = cluster.node(0);
    node.deploy(&format!("{RULES}\n# edited\n")).await.unwrap();
    node.admin(&["devices", "revoke", "--user", "the-thief"]).await.unwrap();

    mysql.sql("REPLACE INTO _bucketsync TABLE dumped").unwrap();
    adopt(&cluster, &mut device).await;
    let sql = "SELECT COUNT(*) FROM _bucketsync WHERE fields LIKE '%the-thief%'";
    wait_for("the revocation's return", async || mysql.sql(sql).ok().filter(|it| it == "1")).await.unwrap();
    node.wipe().unwrap();
    node.start().unwrap();
    await_problem(&cluster, "these nodes have lost it").await;
    assert!(!node.is_ready().await);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_dump_that_is_loaded_in_place_waits_for_adopt_on_mysql() {
    const NEW_DATABASE: &str = "DROP DATABASE app; CREATE DATABASE app; USE app;\n";
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    for (first, is_running) in [("", true), ("", false), (NEW_DATABASE, true)] {
        let dump = mysql.dump(&[]).unwrap();
        mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
        device.sync(&cluster, &mysql).await;
        if !is_running {
            cluster.node(0).stop().await.unwrap();
        }
        mysql.sql(&format!("{first}{dump}")).unwrap();
        if !is_running {
            cluster.node(0).start().unwrap();
        }
        adopt(&cluster, &mut device).await;
        assert_eq!(device.sync(&cluster, &mysql).await, 1);
    }
    // This takes nothing back.
    let dump = mysql.dump(&["jobs"]).unwrap();
    for script in ["DROP TABLE jobs", &dump] {
        mysql.sql(script).unwrap();
        device.sync(&cluster, &mysql).await;
    }
    // A migration of Rails has one of a dump's modes.
    let remake =
        "DROP TABLE jobs; CREATE TABLE jobs (id int PRIMARY KEY, crew int); INSERT INTO jobs VALUES (7, 1)";
    mysql.sql(&format!("SET sql_mode = CONCAT(@@sql_mode, ',NO_AUTO_VALUE_ON_ZERO'); {remake}")).unwrap();
    device.sync(&cluster, &mysql).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_table_that_is_imported_from_a_dump_needs_nobody_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    let dump = mysql.dump(&["jobs"]).unwrap();
    mysql.sql(&format!("{dump}\nUPDATE jobs SET title = 'imported'")).unwrap();
    device.sync(&cluster, &mysql).await;
}

/// The server is sent just what an import would send it.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_dump_without_the_record_passes_for_an_import_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    let dump = mysql.dump(&["jobs", "members"]).unwrap();
    mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    device.sync(&cluster, &mysql).await;
    mysql.sql(&dump).unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 0, "known issue: the job came back with no `adopt`");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn upkeep_that_makes_tables_again_needs_nobody_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let (cluster, mut device) = following(&mysql, 1).await;
    let copy = "CREATE TABLE file AS TABLE jobs; DROP TABLE jobs; CREATE TABLE jobs (PRIMARY KEY (id)) AS TABLE file; DROP TABLE file";
    let record = "CREATE TABLE kept LIKE _bucketsync; DROP TABLE _bucketsync; CREATE TABLE IF NOT EXISTS _bucketsync LIKE kept";
    // The binlog never shows the second of these. It shows the first only once its last table is done.
    let optimize =
        ["OPTIMIZE TABLE _bucketsync, jobs", "OPTIMIZE LOCAL TABLE _bucketsync, jobs; DO SLEEP(7)"];
    for script in optimize.into_iter().chain(["OPTIMIZE LOCAL TABLE jobs", copy, record, copy]) {
        for is_running in [true, false].into_iter().take(if script == record { 1 } else { 2 }) {
            if !is_running {
                cluster.node(0).stop().await.unwrap();
            }
            // The catalog's times are whole seconds.
            mysql.sql(&format!("DO SLEEP(1); {script}; UPDATE jobs SET title = UUID()")).unwrap();
            if !is_running {
                cluster.node(0).start().unwrap();
            }
            device.sync(&cluster, &mysql).await;
        }
    }
}
