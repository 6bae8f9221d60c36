//! A setting that can leave wrong rows on tablets is refused, or the rows are repaired.

use bucketsync_testkit::{Cluster, MySql};

use crate::commands::offline;
use crate::support::{Device, SCHEMA, assert_has, await_problem, builder, mysql};

/// `validate` fails with these words, and a node that is started all the same says them and serves nobody.
async fn assert_refused(cluster: &Cluster, words: &str) -> String {
    let (is_valid, text) = offline(cluster, &["validate"]);
    assert!(!is_valid, "{text}");
    assert_has(&text, words);
    cluster.node(0).start().unwrap();
    await_problem(cluster, words).await;
    assert!(!cluster.node(0).is_ready().await);
    text
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_filtered_binlog_is_refused_on_mysql() {
    for option in ["--binlog-do-db=app", "--binlog-ignore-db=scratch"] {
        let mysql = MySql::builder().option(option).start().unwrap();
        mysql.sql(SCHEMA).unwrap();
        assert_refused(&builder(&mysql, 1).build().unwrap(), "the binlog is filtered").await;
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_setting_that_turns_unsafe_stops_the_stream_until_it_is_mended_on_mysql() {
    let mysql = mysql();
    let (cluster, mut device) = (builder(&mysql, 1).start().await.unwrap(), Device::new());
    device.sync(&cluster, &mysql).await;
    mysql.sql("SET GLOBAL binlog_order_commits = OFF").unwrap();
    let is_stopped = async || cluster.node(0).log().contains("no checkpoints can be published").then_some(());
    bucketsync_testkit::wait_for("the stream to stop", is_stopped).await.unwrap();
    await_problem(&cluster, "binlog_order_commits is OFF").await;
    mysql.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    device.assert_keeps_its_rows(&cluster).await;
    mysql.sql("SET GLOBAL binlog_order_commits = ON").unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 1);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_database_with_no_record_is_refused_until_the_printed_fix_is_run_on_mysql() {
    let mysql = mysql();
    let by_default = |config: &mut serde_json::Value| {
        config["replication"]["connections"][0].as_object_mut().unwrap().remove("record");
    };
    let cluster = builder(&mysql, 1).configure(by_default).build().unwrap();
    let text = assert_refused(&cluster, "no table for bucketsync's record").await;
    mysql.sql(text[text.find("CREATE TABLE").unwrap()..].lines().next().unwrap()).unwrap();
    Device::new().sync(&cluster, &mysql).await;
    assert_has(&mysql.sql("SELECT fields FROM _bucketsync").unwrap(), "id_ceiling");
}

/// InnoDB then writes its log only once a minute, so that a killed process loses what a power cut would.
fn slow_to_flush() -> MySql {
    let options = ["--sync-binlog=1", "--innodb-log-writer-threads=OFF", "--innodb-flush-log-at-timeout=60"];
    let mysql = options.iter().fold(MySql::builder(), |builder, it| builder.option(it)).start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    mysql
}

/// The setting is safe before and after, and the leader has no time to see it change.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_commit_that_a_crash_leaves_only_in_the_binlog_is_taken_off_tablets_on_mysql() {
    let mut mysql = slow_to_flush();
    let (cluster, mut device) = (builder(&mysql, 1).start().await.unwrap(), Device::new());
    device.sync(&cluster, &mysql).await;
    // InnoDB may write its log sooner for reasons of its own.
    for id in 3.. {
        assert!(id < 13, "no crash has lost its commit");
        mysql.sql("DELETE FROM members WHERE id > 2; FLUSH ENGINE LOGS").unwrap();
        device.sync(&cluster, &mysql).await;
        let grant = format!("INSERT INTO members VALUES ({id}, 'ada', 2)");
        mysql.sql(&format!("SET GLOBAL innodb_flush_log_at_trx_commit = 0; {grant}")).unwrap();
        assert_eq!(device.sync(&cluster, &mysql).await, 200);
        mysql.crash().unwrap();
        mysql.restart().unwrap();
        if mysql.sql("SELECT id FROM members WHERE id > 2").unwrap().is_empty() {
            break;
        }
    }
    device.sync(&cluster, &mysql).await;
    assert_eq!(device.rows().len(), 200);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn nothing_is_published_over_what_a_lossy_restart_may_have_changed_on_mysql() {
    let mut mysql = mysql();
    let (cluster, mut device) = (builder(&mysql, 1).start().await.unwrap(), Device::new());
    device.sync(&cluster, &mysql).await;
    // After a logged write, the table is no longer watched for the load of a dump.
    mysql.sql("DELETE FROM members WHERE id = 2; DELETE FROM jobs WHERE id = 1").unwrap();
    device.sync(&cluster, &mysql).await;
    cluster.node(0).stop().await.unwrap();
    // As a commit that a crash has cut off the binlog. The next one follows it.
    mysql.sql("SET sql_log_bin = 0; DELETE FROM members WHERE id = 1").unwrap();
    mysql.sql("DO SLEEP(1)").unwrap();
    mysql.restart().unwrap();
    mysql.sql("INSERT INTO jobs VALUES (1000, 1, 'after she has left')").unwrap();
    cluster.node(0).start().unwrap();
    let follow = async {
        while !device.rows().is_empty() {
            device.next_checkpoint(&cluster).await;
            assert!(!device.rows().contains_key("1000"));
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), follow).await.expect("she keeps her rows");
}
