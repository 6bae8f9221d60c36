//! A table with no column `id` keeps the ids that `*` has made of its key.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_testkit::{Cluster, MySql, Source};

use crate::support::{BINARY, Device, assert_has, await_problem};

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
        "ALTER TABLE jobs RENAME COLUMN org TO m, RENAME COLUMN m TO b",
        "ALTER TABLE jobs MODIFY b int FIRST",
    ];
    assert_keeps_ids("PRIMARY KEY (n, org)", &migrations).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn ids_outlast_a_swap_of_the_keys_names_on_mysql() {
    let migrations = [
        "ALTER TABLE jobs RENAME COLUMN org TO n, RENAME COLUMN N TO org",
        "ALTER TABLE jobs RENAME COLUMN org TO x; ALTER TABLE jobs RENAME COLUMN n TO org; ALTER TABLE jobs RENAME COLUMN x TO n",
        // The catalog stays as it was.
        "ALTER TABLE jobs CHANGE n org int NOT NULL FIRST, CHANGE org n int NOT NULL AFTER org, DROP PRIMARY KEY, ADD PRIMARY KEY (org, n)",
        // The catalog is as after a swap.
        "ALTER TABLE jobs MODIFY n int NOT NULL FIRST, DROP PRIMARY KEY, ADD PRIMARY KEY (n, org)",
        "ALTER TABLE jobs RENAME COLUMN org TO p, RENAME COLUMN n TO q, DROP PRIMARY KEY, ADD PRIMARY KEY (p, q)",
    ];
    assert_keeps_ids("PRIMARY KEY (org, n)", &migrations).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn ids_outlast_a_swap_of_the_keys_names_under_another_name_of_the_table_on_mysql() {
    let swap = "RENAME COLUMN org TO n, RENAME COLUMN n TO org";
    let migrations = [
        format!("RENAME TABLE jobs TO tmp; ALTER TABLE tmp {swap}; RENAME TABLE tmp TO jobs"),
        format!(
            "RENAME TABLE jobs TO x; DO sleep(3); RENAME TABLE x TO y; ALTER TABLE y {swap}, RENAME TO jobs"
        ),
        // This one does not come back.
        format!(
            "RENAME TABLE jobs TO old; CREATE TABLE jobs LIKE old; INSERT INTO jobs SELECT * FROM old; ALTER TABLE old {swap}"
        ),
    ];
    assert_keeps_ids("PRIMARY KEY (org, n)", &migrations.each_ref().map(|it| &**it)).await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn ids_outlast_an_online_rename_after_a_logged_one_on_mysql() {
    let online = |change: &str| {
        format!(
            "CREATE TABLE next LIKE jobs; ALTER TABLE next {change}; INSERT INTO next SELECT * FROM jobs;
             RENAME TABLE jobs TO old, next TO jobs; DROP TABLE old"
        )
    };
    let migrations = [
        "ALTER TABLE jobs RENAME COLUMN n TO m".to_owned(),
        online("RENAME COLUMN m TO k"),
        format!("ALTER TABLE jobs RENAME COLUMN k TO p; {}", online("RENAME COLUMN p TO q")),
    ];
    assert_keeps_ids("PRIMARY KEY (org, n)", &migrations.each_ref().map(|it| &**it)).await;
}

/// The catalog is then just as after `MODIFY n … FIRST` and a key in the new order, which must keep the ids by their names.
#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_an_unlogged_swap_of_the_keys_names_changes_the_ids_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE jobs (org int, n int, step int, PRIMARY KEY (org, n)); INSERT INTO jobs VALUES (1, 2, 0)").unwrap();
    let cluster = Cluster::builder(BINARY, &mysql, RULES).voters(1).start().await.unwrap();
    let swap = "ALTER TABLE jobs RENAME COLUMN org TO n, RENAME COLUMN n TO org";
    mysql
        .sql(&format!("SET sql_log_bin = 0; {swap}; SET sql_log_bin = 1; UPDATE jobs SET step = 1"))
        .unwrap();
    let mut device = Device::new();
    while !device.rows().values().any(|it| it["step"] == "1") {
        device.next_checkpoint(&cluster).await;
    }
    assert!(device.rows().contains_key("[1,2]"), "known issue: {:?}", device.rows());
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_new_column_in_the_place_of_the_key_holds_its_readers_on_mysql() {
    let in_steps = "ALTER TABLE jobs ADD m int AFTER n; UPDATE jobs SET m = 1; ALTER TABLE jobs DROP COLUMN n, ADD PRIMARY KEY (m)";
    let at_once = "ALTER TABLE jobs DROP n, ADD m int AUTO_INCREMENT PRIMARY KEY FIRST";
    for (migration, is_running) in [(at_once, true), (at_once, false), (in_steps, false)] {
        let mysql = MySql::start().unwrap();
        mysql.sql("CREATE TABLE jobs (n int PRIMARY KEY, step int); INSERT INTO jobs VALUES (2, 0)").unwrap();
        let cluster = Cluster::builder(BINARY, &mysql, RULES).voters(1).start().await.unwrap();
        let mut device = Device::new();
        device.next_checkpoint(&cluster).await;
        if !is_running {
            cluster.node(0).stop().await.unwrap();
        }
        mysql.sql(migration).unwrap();
        if !is_running {
            cluster.node(0).start().unwrap();
        }
        await_problem(&cluster, "which is not the key of").await;
        device.assert_keeps_its_rows(&cluster).await;

        mysql.sql("UPDATE jobs SET m = 2, step = 1; ALTER TABLE jobs RENAME COLUMN m TO n").unwrap();
        let follow = async {
            while device.rows()["2"]["step"] != "1" {
                device.next_checkpoint(&cluster).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), follow).await.unwrap();
    }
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

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_key_that_may_be_of_other_columns_holds_its_readers_on_mysql() {
    for (key, migration) in [
        ("n", "DROP n, ADD id int AUTO_INCREMENT PRIMARY KEY"),
        ("org, n", "RENAME COLUMN org TO p, RENAME COLUMN n TO q, DROP PRIMARY KEY, ADD PRIMARY KEY (q, p)"),
    ] {
        let mysql = MySql::start().unwrap();
        let table = format!("CREATE TABLE jobs (org int, n int, step int, PRIMARY KEY ({key}))");
        mysql.sql(&format!("{table}; INSERT INTO jobs VALUES (1, 2, 0)")).unwrap();
        let cluster = Cluster::builder(BINARY, &mysql, RULES).voters(1).start().await.unwrap();
        mysql.sql(&format!("SET sql_log_bin = 0; ALTER TABLE jobs {migration}")).unwrap();
        await_problem(&cluster, "which is not the key of").await;
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_shard_is_held_while_its_collation_is_not_the_others_on_mysql() {
    let shards = [(); 2].map(|()| MySql::start().unwrap());
    for (shard, id) in shards.iter().zip(1..) {
        let table = "CREATE TABLE jobs (id int PRIMARY KEY, owner varchar(9) COLLATE utf8mb4_bin)";
        shard.sql(&format!("{table}; INSERT INTO jobs VALUES ({id}, 'Ada')")).unwrap();
    }
    let rules = "{config: {edition: 3}, streams: {s: {auto_subscribe: true, query: SELECT * FROM jobs WHERE owner = auth.user_id()}}}";
    let mut second = shards[1].connection();
    second["id"] = "second".into();
    let builder = Cluster::builder(BINARY, &shards[0], rules).voters(1);
    let builder =
        builder.configure(|it| it["replication"]["connections"].as_array_mut().unwrap().push(second));
    let (cluster, mut device) = (builder.start().await.unwrap(), Device::new());
    let migrate = |nth: usize| {
        shards[nth].sql("ALTER TABLE jobs MODIFY owner varchar(9) COLLATE utf8mb4_0900_ai_ci").unwrap()
    };
    device.next_checkpoint(&cluster).await;
    migrate(0);
    await_problem(&cluster, "differ in the collation of `owner`").await;
    device.assert_keeps_its_rows(&cluster).await;
    migrate(1);
    let follow = async {
        while device.rows().len() < 2 {
            device.next_checkpoint(&cluster).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), follow).await.unwrap();
}
