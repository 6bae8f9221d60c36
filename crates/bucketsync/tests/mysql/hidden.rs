//! What tablets must not be given.

use bucketsync_testkit::{Cluster, MySql, Proxy, Source};
use itertools::Itertools;

use crate::support::{BINARY, Device, await_problem};

fn rules(query: &str) -> String {
    format!("config: {{ edition: 3 }}\nstreams:\n  jobs:\n    auto_subscribe: true\n    query: {query}\n")
}

/// Reads until the row with this id is there.
async fn row(device: &mut Device, cluster: &Cluster, id: &str) -> String {
    while !device.rows().contains_key(id) {
        device.next_checkpoint(cluster).await;
    }
    device.rows()[id]
        .iter()
        .filter(|it| it.0 != "id")
        .map(|(name, value)| format!("{name}={value}"))
        .join(" ")
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn columns_beside_a_mask_may_shift_but_not_take_its_values_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql
        .sql(
            "CREATE TABLE jobs (id int PRIMARY KEY, a int, b int, c int, d int, secret int, e int, f int);
             INSERT INTO jobs VALUES (0, 1, 2, 3, 4, 999, 5, 6)",
        )
        .unwrap();
    let rules = rules("SELECT *, NULL AS secret FROM jobs");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    assert_eq!(row(&mut device, &cluster, "0").await, "a=1 b=2 c=3 d=4 e=5 f=6");
    let changes = [
        ("ADD new int DEFAULT 7 AFTER id", "a=1 b=2 c=3 d=4 e=5 f=6"),
        ("DROP new, DROP a", "b=2 c=3 d=4 e=5 f=6"),
        // The masked values get the very name and place that `d` had at first.
        ("ADD a int AFTER id, DROP d, RENAME COLUMN secret TO d", "b=2 c=3"),
        ("ADD secret int AFTER d", "b=2 c=3"),
        ("RENAME COLUMN d TO b, RENAME COLUMN b TO d", ""),
    ];
    for ((change, expected), id) in changes.into_iter().zip(1..) {
        mysql.sql(&format!("ALTER TABLE jobs {change}; UPDATE jobs SET id = {id}")).unwrap();
        assert_eq!(row(&mut device, &cluster, &id.to_string()).await, expected, "{change}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_name_that_one_shard_gave_to_masked_values_is_left_out_of_anothers_new_table_on_mysql() {
    let migrated = "(id int PRIMARY KEY, a int, b int)";
    let replace = format!("CREATE TABLE next {migrated}; RENAME TABLE t_2 TO former, next TO t_2");
    for (migration, table) in [(format!("CREATE TABLE t_3 {migrated}"), "t_3"), (replace, "t_2")] {
        let shards = [(); 2].map(|()| MySql::start().unwrap());
        for (shard, n) in shards.iter().zip(1..) {
            let table = format!("CREATE TABLE t_{n} (id int PRIMARY KEY, a int, b int, secret int)");
            shard.sql(&format!("{table}; INSERT INTO t_{n} VALUES ({n}, 1, 2, 999)")).unwrap();
        }
        let mut second = shards[1].connection();
        second["id"] = "second".into();
        let builder =
            Cluster::builder(BINARY, &shards[0], &rules(r#"SELECT *, NULL AS secret FROM "t_%" AS jobs"#));
        let builder =
            builder.configure(|it| it["replication"]["connections"].as_array_mut().unwrap().push(second));
        let (cluster, mut device) = (builder.voters(1).start().await.unwrap(), Device::new());
        assert_eq!(row(&mut device, &cluster, "1").await, "a=1 b=2");
        shards[0]
            .sql("ALTER TABLE t_1 DROP a, CHANGE secret a int AFTER id; UPDATE t_1 SET id = 11")
            .unwrap();
        assert!(!row(&mut device, &cluster, "11").await.contains("999"));
        // The other shard has yet to be migrated, so its `a` is still the harmless one.
        shards[1].sql("ALTER TABLE t_2 MODIFY b bigint; UPDATE t_2 SET id = 12").unwrap();
        assert_eq!(row(&mut device, &cluster, "12").await, "a=1 b=2");
        shards[1].sql(&format!("{migration}; INSERT INTO {table} VALUES (3, 999, 2)")).unwrap();
        let row = row(&mut device, &cluster, "3").await;
        assert!(!row.contains("999"), "{migration}: {row}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_new_table_beside_a_mask_waits_for_a_migration_that_another_shard_has_yet_to_send_on_mysql() {
    let replace =
        "CREATE TABLE next (id int PRIMARY KEY, a int, b int); RENAME TABLE t_1 TO former, next TO t_1";
    for (theirs, ours, table) in [
        ("DROP a, CHANGE secret a int AFTER id", replace, "t_1"),
        // Only the binlog shows this one.
        (
            "CHANGE secret a int AFTER id, CHANGE a secret int AFTER b",
            "CREATE TABLE t_3 (id int PRIMARY KEY, a int, b int, secret int)",
            "t_3",
        ),
    ] {
        let shards = [(); 2].map(|()| MySql::start().unwrap());
        for (shard, n) in shards.iter().zip(1..) {
            let table = format!("CREATE TABLE t_{n} (id int PRIMARY KEY, a int, b int, secret int)");
            shard.sql(&format!("{table}; INSERT INTO t_{n} VALUES ({n}, 1, 2, 999)")).unwrap();
        }
        let (proxy, mut second) = (Proxy::start(shards[1].address()).await.unwrap(), shards[1].connection());
        let uri =
            shards[1].sync_url().replace(&shards[1].address().to_string(), &proxy.address().to_string());
        (second["id"], second["uri"]) = ("second".into(), uri.into());
        let builder =
            Cluster::builder(BINARY, &shards[0], &rules(r#"SELECT *, NULL AS secret FROM "t_%" AS jobs"#));
        let builder =
            builder.configure(|it| it["replication"]["connections"].as_array_mut().unwrap().push(second));
        let (cluster, mut device) = (builder.voters(1).start().await.unwrap(), Device::new());
        assert_eq!(row(&mut device, &cluster, "2").await, "a=1 b=2");

        proxy.stall(true);
        shards[1].sql(&format!("ALTER TABLE t_2 {theirs}")).unwrap();
        shards[0].sql(&format!("{ours}; INSERT INTO {table} (id, a, b) VALUES (3, 999, 2)")).unwrap();
        let read = async {
            let row = row(&mut device, &cluster, "3").await;
            assert!(!row.contains("999"), "{ours}: {row}");
        };
        let mend = async {
            await_problem(&cluster, "is new beside a mask").await;
            proxy.stall(false);
        };
        tokio::join!(read, mend);
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_read_only_shard_does_not_hold_anothers_new_table_on_mysql() {
    let table = |n| {
        format!(
            "CREATE TABLE t_{n} (id int PRIMARY KEY, a int, secret int); INSERT INTO t_{n} VALUES ({n}, 1, 999)"
        )
    };
    let shards = [(); 2].map(|()| MySql::start().unwrap());
    shards[0].sql(&table(1)).unwrap();
    shards[1].sql(&format!("{}; SET GLOBAL super_read_only = 1", table(2))).unwrap();
    let mut second = shards[1].connection();
    second["id"] = "second".into();
    let builder =
        Cluster::builder(BINARY, &shards[0], &rules(r#"SELECT *, NULL AS secret FROM "t_%" AS jobs"#));
    let builder =
        builder.configure(|it| it["replication"]["connections"].as_array_mut().unwrap().push(second));
    let (cluster, mut device) = (builder.voters(1).start().await.unwrap(), Device::new());
    assert_eq!(row(&mut device, &cluster, "2").await, "a=1");

    shards[0].sql(&table(3)).unwrap();
    assert_eq!(row(&mut device, &cluster, "3").await, "a=1");
}

/// What a tablet has of a row whose `secret` is 999, after a migration that the node sees only once it is over.
async fn after_unseen(migration: &str) -> String {
    let mysql = MySql::start().unwrap();
    let table = "CREATE TABLE jobs (id int PRIMARY KEY, a int, b int, secret int)";
    mysql.sql(&format!("{table}; INSERT INTO jobs VALUES (0, 1, 2, 999)")).unwrap();
    let rules = rules("SELECT *, NULL AS secret FROM jobs");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    row(&mut device, &cluster, "0").await;
    cluster.node(0).stop().await.unwrap();
    mysql.sql(&format!("{migration}; UPDATE jobs SET id = 1")).unwrap();
    cluster.node(0).start().unwrap();
    row(&mut device, &cluster, "1").await
}

const SWAP: &str = "ALTER TABLE jobs CHANGE secret b int AFTER a, CHANGE b secret int AFTER b";

#[tokio::test]
#[ignore = "needs MySQL"]
async fn renames_that_leave_the_catalog_as_it_was_lift_no_mask_on_mysql() {
    let in_steps = "ALTER TABLE jobs DROP b; ALTER TABLE jobs RENAME COLUMN secret TO b; ALTER TABLE jobs ADD secret int";
    for migration in [SWAP, in_steps] {
        assert_eq!(after_unseen(migration).await, "a=1", "{migration}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn renames_under_another_name_of_the_table_lift_no_mask_on_mysql() {
    let swap = SWAP.replace("jobs", "other");
    let in_steps = "ALTER TABLE other RENAME COLUMN secret TO spare; ALTER TABLE other DROP b;
        ALTER TABLE other RENAME COLUMN spare TO b; ALTER TABLE other ADD secret int";
    let away = "RENAME TABLE jobs TO other";
    let copied = "CREATE TABLE other LIKE jobs; INSERT INTO other SELECT * FROM jobs; DROP TABLE jobs";
    for (start, renames) in [(away, &*swap), (away, in_steps), (copied, &*swap)] {
        let migration = format!("{start}; {renames}; RENAME TABLE other TO jobs");
        assert_eq!(after_unseen(&migration).await, "a=1", "{migration}");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_swap_that_leaves_no_trace_lifts_a_mask_on_mysql() {
    let row = after_unseen(&format!("SET sql_log_bin = 0; {SWAP}; SET sql_log_bin = 1")).await;
    assert!(!row.contains("999"), "known issue: {row}");
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn no_wildcard_stands_for_the_record_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (7)").unwrap();
    mysql.add_record_table().unwrap();
    let rules = rules(r#"SELECT * FROM "%" AS jobs"#);
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    row(&mut device, &cluster, "7").await;
    mysql.sql("INSERT INTO _bucketsync VALUES (2, 0, ''); INSERT INTO jobs VALUES (8)").unwrap();
    row(&mut device, &cluster, "8").await;
    assert_eq!(device.rows().keys().join(" "), "7 8");
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_wildcard_passes_over_a_view_on_mysql() {
    let mysql = crate::support::mysql();
    mysql.sql("CREATE VIEW jobs_seen AS SELECT 9000 AS id, 1 AS crew").unwrap();
    let rules = crate::support::RULES.replace("FROM jobs", r#"FROM "job%" AS jobs"#);
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    assert_eq!(Device::new().sync(&cluster, &mysql).await, 200);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_row_that_closely_follows_unlogged_ddl_is_not_misread_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE jobs (id int PRIMARY KEY, a int, b int)").unwrap();
    let rules = rules("SELECT id, a FROM jobs");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    // A read of the catalog may happen to come in time.
    for (id, first) in (0..20).zip(["b", "a"].iter().cycle()) {
        let unlogged =
            format!("SET sql_log_bin = 0; ALTER TABLE jobs MODIFY {first} int AFTER id; SET sql_log_bin = 1");
        mysql.sql(&format!("{unlogged}; INSERT INTO jobs (id, a, b) VALUES ({id}, 1, 2)")).unwrap();
        assert_eq!(row(&mut device, &cluster, &id.to_string()).await, "a=1");
    }
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_row_that_closely_follows_an_unlogged_change_of_type_is_not_misread_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE jobs (id int PRIMARY KEY, a int)").unwrap();
    let rules = rules("SELECT id, a FROM jobs");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    let types = [
        ("enum('public', 'draft')", "draft"),
        ("enum('draft', 'public')", "draft"),
        ("int", "1"),
        ("int unsigned", "3000000000"),
        ("text CHARACTER SET latin1", "é"),
        ("text CHARACTER SET utf8mb4", "é"),
    ];
    for (id, (ty, value)) in types.into_iter().enumerate() {
        let unlogged =
            format!("SET sql_log_bin = 0; ALTER TABLE jobs DROP a, ADD a {ty}; SET sql_log_bin = 1");
        mysql.sql(&format!("{unlogged}; INSERT INTO jobs VALUES ({id}, '{value}')")).unwrap();
        assert_eq!(row(&mut device, &cluster, &id.to_string()).await, format!("a={value}"));
    }
}

/// The node is given just what the first start of a new cluster is given, which has to follow the collation.
#[tokio::test]
#[ignore = "needs MySQL, and the program of release 0.5.0, which RELEASE_0_5_0 names"]
#[should_panic(expected = "known issue")]
async fn known_issue_with_no_record_an_empty_disk_forgets_the_matches_of_release_0_5_0() {
    let mysql = MySql::start().unwrap();
    let table = "CREATE TABLE jobs (id int PRIMARY KEY, owner varchar(9))";
    mysql.sql(&format!("{table}; INSERT INTO jobs VALUES (1, 'ada'), (2, 'Ada')")).unwrap();
    let rules = rules("SELECT * FROM jobs WHERE owner = auth.user_id()");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).build().unwrap();
    let (node, mut counts) = (cluster.node(0), Vec::new());
    for binary in [std::env::var("RELEASE_0_5_0").unwrap(), BINARY.into()] {
        node.set_binary(binary.into());
        node.start().unwrap();
        let mut device = Device::new();
        row(&mut device, &cluster, "1").await;
        counts.push(device.rows().len());
        node.wipe().unwrap();
    }
    assert_eq!(counts[0], 1);
    assert_eq!(counts[1], 1, "known issue: the config follows the collation");
}
