//! An operator's commands.

use std::process::Command;

use bucketsync_testkit::{Cluster, MySql, wait_for};
use itertools::Itertools;

use crate::support::{BINARY, Device, RULES, assert_has, builder, mysql};

/// Whether it succeeded, and all that it printed.
pub fn offline(cluster: &Cluster, args: &[&str]) -> (bool, String) {
    let output = Command::new(BINARY).args(args).arg("--config").arg(cluster.config_path()).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn validate_names_each_fault_with_its_fix_on_mysql() {
    let mysql = MySql::builder().tls().start().unwrap();
    mysql.sql(crate::support::SCHEMA).unwrap();
    let cluster = builder(&mysql, 1).build().unwrap();
    let (is_valid, text) = offline(&cluster, &["validate"]);
    assert!(is_valid && !text.contains("ignores case") && !text.contains("Postgres"), "{text}");

    let times = "  late:\n    auto_subscribe: true\n    query: SELECT * FROM visits WHERE title != 'Secret' AND at >= '2024-03-06T12:00:00.000Z'\n";
    mysql.sql("CREATE TABLE visits (id int PRIMARY KEY, title text, at datetime)").unwrap();
    std::fs::write(cluster.sync_config_path(), format!("{RULES}{times}")).unwrap();
    let (is_valid, text) = offline(&cluster, &["validate"]);
    assert!(is_valid && !text.contains("`at` has"), "{text}");
    let denial = times.replace("title != 'Secret'", "auth.user_id() NOT IN (SELECT title FROM visits)");
    std::fs::write(cluster.sync_config_path(), format!("{RULES}{denial}")).unwrap();
    assert!(offline(&cluster, &["validate"]).0, "a denial follows the default collation");
    mysql.sql("ALTER TABLE visits MODIFY title text COLLATE latin1_swedish_ci").unwrap();
    let (is_valid, text) = offline(&cluster, &["validate"]);
    assert!(!is_valid);
    assert_has(&text, "give the column a collation such as `utf8mb4");

    mysql.sql("SET GLOBAL binlog_format = MIXED; ALTER TABLE jobs DROP PRIMARY KEY").unwrap();
    let (is_valid, text) = offline(&cluster, &["validate"]);
    assert!(!is_valid);
    assert_has(&text, "SET PERSIST binlog_format = ROW");
    mysql.sql("SET GLOBAL binlog_format = ROW").unwrap();
    assert_has(&offline(&cluster, &["validate"]).1, "has no primary key");
}

/// `validate` has no warning for this, so it must give out no row that MySQL keeps back.
#[tokio::test]
#[ignore = "needs MySQL"]
async fn an_inequality_hides_every_spelling_that_the_collation_calls_equal_on_mysql() {
    let (mysql, query) = (mysql(), "SELECT id FROM jobs WHERE title != 'Secret'");
    let spell = |first: u32| {
        let rows = ["Secret", "secret", "SECRET", "Sécret"].iter().zip(first..);
        let rows = rows.map(|(title, id)| format!("({id}, 1, '{title}')")).join(", ");
        format!("SET NAMES utf8mb4; REPLACE INTO jobs VALUES {rows}, ({first} + 1000, 1, 'open')")
    };
    mysql.sql(&spell(1)).unwrap();
    let rules = format!("{}query: {query}\n", RULES.split_once("query: ").unwrap().0);
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    device.next_checkpoint(&cluster).await;
    mysql.sql(&spell(11)).unwrap();
    while !device.rows().contains_key("1011") {
        device.next_checkpoint(&cluster).await;
    }
    let expected = mysql.sql(query).unwrap();
    assert_eq!(expected.lines().count(), 594);
    assert_eq!(device.rows().keys().join(" "), expected.lines().sorted().join(" "));
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn status_explain_verify_deploy_and_teardown_work_on_mysql() {
    let mysql = mysql();
    mysql.add_record_table().unwrap();
    let cluster = builder(&mysql, 3).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new());
    assert_eq!(device.sync(&cluster, &mysql).await, 200);
    let status = node.admin(&["status"]).await.unwrap();
    assert!(!status.contains("Postgres") && !status.contains("slot"), "{status}");
    let explained = node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "1"]).await.unwrap();
    assert_has(&explained, "The user gets the row");
    node.admin(&["verify"]).await.unwrap();

    // Nothing else can find a write that is not logged.
    mysql.sql("SET sql_log_bin = 0; UPDATE jobs SET title = 'unlogged' WHERE id = 1; DELETE FROM jobs WHERE id = 4").unwrap();
    assert!(node.admin(&["verify"]).await.is_err());
    node.admin(&["verify", "--repair"]).await.unwrap();
    assert_eq!(device.sync(&cluster, &mysql).await, 2);

    node.deploy(&format!("{RULES}  crews:\n    auto_subscribe: true\n    query: SELECT * FROM app.crews\n"))
        .await
        .unwrap();
    mysql.sql("INSERT INTO crews (id) VALUES (3); DELETE FROM jobs WHERE id = 7").unwrap();
    device.sync(&cluster, &mysql).await;
    assert_eq!(device.tablet.rows().filter(|(row, _)| &*row.table == "crews").count(), 4);

    let owners = || mysql.sql("SELECT COUNT(*) FROM _bucketsync WHERE fields LIKE '%\"owner\"%'").unwrap();
    let (is_done, text) = offline(&cluster, &["teardown", "--yes"]);
    assert!(!is_done && owners() == "1", "{text}");
    cluster.nodes().iter().for_each(|node| node.kill());
    wait_for("a teardown", async || offline(&cluster, &["teardown", "--yes"]).0.then_some(())).await.unwrap();
    assert_eq!(owners(), "0");
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn another_database_waits_for_adopt_on_mysql() {
    let (old, mut new) = (mysql(), mysql());
    let cluster = builder(&old, 1).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new());
    device.sync(&cluster, &old).await;
    new.sql("DELETE FROM jobs WHERE id = 1").unwrap();
    new.take_address_of(old).unwrap();

    let is_refused = async || node.status().await.ok().filter(|it| it.to_string().contains("adopt"));
    wait_for("the refusal", is_refused).await.unwrap();
    node.admin(&["adopt", "--yes"]).await.unwrap();
    assert_eq!(device.sync(&cluster, &new).await, 1);
}
