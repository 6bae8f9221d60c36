//! A table with no column `id` keeps the ids that `*` has made of its key.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_testkit::{Cluster, MySql};

use crate::support::{BINARY, Device, assert_has};

const RULES: &str = "bucket_definitions: { all: { data: [SELECT * FROM jobs] } }";

/// After each migration both rows are written, and must reach the tablet under their first ids.
async fn assert_keeps_ids(key: &str, migrations: &[&str]) {
    let mysql = MySql::start().unwrap();
    let columns = "org int NOT NULL, n int NOT NULL, code int NOT NULL, step int";
    mysql
        .sql(&format!(
            "CREATE TABLE jobs ({columns}, {key}); INSERT INTO jobs VALUES (1, 2, 5, 0), (3, 4, 6, 0)"
        ))
        .unwrap();
    let cluster = Cluster::builder(BINARY, &mysql, RULES).voters(1).start().await.unwrap();
    let mut device = Device::new();
    for (step, migration) in ["DO 0"].iter().chain(migrations).enumerate() {
        mysql.sql(&format!("{migration}; UPDATE jobs SET step = {step}")).unwrap();
        let expected = BTreeMap::from(["[1,2]", "[3,4]"].map(|id| (id.to_owned(), step.to_string())));
        let steps = |device: &Device| {
            BTreeMap::from_iter(device.rows().into_iter().map(|(id, row)| (id, row["step"].clone())))
        };
        let follow = async {
            while steps(&device) != expected {
                device.next_checkpoint(&cluster).await;
            }
        };
        _ = tokio::time::timeout(Duration::from_secs(60), follow).await;
        assert_eq!(steps(&device), expected, "after {migration}");
    }
    // A column `id` that is left out makes the command fail.
    let output = cluster.node(0).admin_output(&["verify"]).await.unwrap();
    assert_has(&String::from_utf8_lossy(&[output.stdout, output.stderr].concat()), "none differs");
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn ids_outlast_one_statement_that_renames_and_moves_the_keys_columns_on_mysql() {
    let migrations = [
        "ALTER TABLE jobs ADD z int FIRST, RENAME COLUMN n TO m",
        "ALTER TABLE jobs CHANGE m b int FIRST, CHANGE org a int AFTER step",
    ];
    assert_keeps_ids("PRIMARY KEY (n, org)", &migrations).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn ids_outlast_another_unique_index_on_mysql() {
    let migrations = [
        "ALTER TABLE jobs ADD UNIQUE a_code (code)",
        "ALTER TABLE jobs ADD z int",
        "ALTER TABLE jobs DROP INDEX a_code",
        "CREATE UNIQUE INDEX b_code ON jobs (code)",
        "ALTER TABLE jobs ADD id int AUTO_INCREMENT PRIMARY KEY",
    ];
    assert_keeps_ids("UNIQUE pair (org, n)", &migrations).await;
}
