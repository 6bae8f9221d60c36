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
