//! Writes that never pause, and that each need a row fetched by key. Readers must go on, from one commit's state to another's.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_testkit::{Cluster, MySql, Proxy};
use serde_json::Value;

use crate::support::{BINARY, Device};

const RULES: &str = "\
config: { edition: 3 }
streams:
  all:
    auto_subscribe: true
    queries:
      - SELECT * FROM counter
      - SELECT * FROM slots
      - SELECT n AS id, n FROM ticks
";

/// Commit `n` sets the counter and one slot to `n`, and leaves one tick, which is `n`.
const SCHEMA: &str = "
    CREATE TABLE counter (id int PRIMARY KEY, n int, note text);
    CREATE TABLE slots LIKE counter;
    INSERT INTO counter (id, n) VALUES (0, 4);
    INSERT INTO slots (id, n) VALUES (1, 1), (2, 2), (3, 3), (0, 4);
    CREATE TABLE ticks (n int PRIMARY KEY);
    INSERT INTO ticks VALUES (4);";
const TICK: &str = "DELETE FROM ticks; INSERT INTO ticks VALUES (@n)";
/// A fetch then takes far longer than the writer's pauses.
const FAR: Duration = Duration::from_millis(10);

/// The commit whose rows the device has.
fn commit_of(device: &Device) -> i64 {
    let number = |data| {
        let row: Value = serde_json::from_str(data).unwrap();
        assert!(row.get("v").is_none_or(|it| *it == row["n"]), "{row}");
        row["n"].as_i64().unwrap()
    };
    let rows: BTreeSet<_> = device.tablet.rows().map(|(row, data)| (&*row.table, number(data))).collect();
    let &(_, n) = rows.first().unwrap();
    let slots = (n - 3..=n).map(|it| ("slots", it));
    assert_eq!(rows, slots.chain([("counter", n), ("ticks", n)]).collect());
    n
}

async fn under_writes(ddl: &str, setting: &str) -> (MySql, Proxy, Cluster) {
    let mysql = MySql::start().unwrap();
    mysql.sql(&format!("{SCHEMA} {ddl}")).unwrap();
    let proxy = Proxy::start(mysql.address()).await.unwrap();
    proxy.distance(FAR);
    let uri = mysql.sync_url().replace(&mysql.address().to_string(), &proxy.address().to_string());
    let builder = Cluster::builder(BINARY, &mysql, RULES).voters(1);
    let cluster = builder
        .configure(|it| it["replication"]["connections"][0]["uri"] = uri.into())
        .start()
        .await
        .unwrap();
    // The server's own thread writes, and ends with it.
    mysql
        .sql(&format!(
            "DELIMITER $$\nCREATE EVENT writer ON SCHEDULE EVERY 1 HOUR DO BEGIN SET @n = 4, {setting}; LOOP
                SET @n = @n + 1; START TRANSACTION;
                UPDATE counter SET n = @n; UPDATE slots SET n = @n WHERE id = @n % 4; {TICK};
                COMMIT; DO SLEEP(0.003);
            END LOOP; END$$"
        ))
        .unwrap();
    (mysql, proxy, cluster)
}

async fn readers_go_on(ddl: &str, setting: &str) {
    let (_mysql, _proxy, cluster) = under_writes(ddl, setting).await;
    let (mut device, mut last) = (Device::new(), 4);
    for _ in 0..2 {
        let follow = async {
            let mut advances = 0;
            while advances < 8 {
                device.next_checkpoint(&cluster).await;
                let commit = commit_of(&device);
                assert!(commit >= last, "{commit} came after {last}");
                advances += u32::from(std::mem::replace(&mut last, commit) < commit);
            }
        };
        tokio::time::timeout(Duration::from_secs(120), follow).await.expect("the readers wait");
        cluster.node(0).restart().unwrap();
    }
    assert_eq!(device.tablet.counters().mismatches, 0);
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn readers_go_on_under_steady_writes_of_a_virtual_column_on_mysql() {
    let ddl = "ALTER TABLE counter ADD v int AS (HOUR(FROM_UNIXTIME(id)) + n)";
    readers_go_on(ddl, "time_zone = '+09:00'").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn readers_go_on_under_steady_minimal_rows_on_mysql() {
    readers_go_on("", "binlog_row_image = MINIMAL").await;
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn deploys_end_under_steady_minimal_rows_on_mysql() {
    let (_mysql, _proxy, cluster) = under_writes("", "binlog_row_image = MINIMAL").await;
    let (mut device, mut last) = (Device::new(), 4);
    let edited = RULES.replace("* FROM slots", "*, n AS v FROM slots");
    let regrouped =
        edited.replace("* FROM counter", "*, n AS v FROM counter WHERE id = length(auth.user_id()) - 3");
    for (rules, rows_with_v) in [(RULES, 0), (&edited, 4), (&regrouped, 5)] {
        let deploy = async {
            // On a busy machine, the command may stop waiting first.
            while let Err(error) = cluster.node(0).deploy(rules).await {
                eprintln!("{error}");
            }
            loop {
                device.next_checkpoint(&cluster).await;
                let earlier = std::mem::replace(&mut last, commit_of(&device));
                assert!(last >= earlier, "{last} came after {earlier}");
                let with_v = device.tablet.rows().filter(|(_, data)| data.contains(r#""v":"#));
                if last > earlier && with_v.count() == rows_with_v {
                    break;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(120), deploy).await.expect("the deploy waits");
    }
}
