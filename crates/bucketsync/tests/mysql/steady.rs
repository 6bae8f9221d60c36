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
        edited.replace("* FROM counter", "*, n AS v FROM counter WHERE id = char_length(auth.user_id()) - 3");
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

/// The lock on `slots` keeps its row from being fetched for as long as the test likes.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn an_outage_during_a_fetch_leaves_the_last_checkpoint_to_every_reader_on_mysql() {
    let mut mysql = MySql::start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    let cluster = Cluster::builder(BINARY, &mysql, &with_slots_apart(true)).voters(1).start().await.unwrap();
    Device::new().next_checkpoint(&cluster).await;
    block_a_fetch(&mysql).await;
    mysql.freeze().unwrap();
    // Longer than a fetch is waited for while the stream goes on.
    tokio::time::sleep(Duration::from_secs(5)).await;
    mysql.crash().unwrap();
    let mut fresh = Device::new();
    let served = tokio::time::timeout(Duration::from_secs(60), fresh.next_checkpoint(&cluster)).await;
    served.expect("a fresh tablet gets no checkpoint");
    assert_eq!(commit_of(&fresh), 4);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_fetch_that_is_stuck_holds_only_its_own_readers_on_mysql() {
    let mysql = MySql::start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    let rules = with_slots_apart(false);
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let mut device = Device::new();
    device.next_checkpoint(&cluster).await;
    block_a_fetch(&mysql).await;
    mysql.sql("UPDATE counter SET note = 'later'").unwrap();
    let follow = async {
        while !device.tablet.rows().any(|(_, data)| data.contains("later")) {
            device.next_checkpoint(&cluster).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), follow).await.expect("the other readers wait");
}

/// `slots` has buckets of its own, so a hold on that table is not one on every definition.
fn with_slots_apart(is_subscribed: bool) -> String {
    let query = "SELECT * FROM slots";
    let stream = format!("  slots: {{ auto_subscribe: {is_subscribed}, query: \"{query}\" }}\n");
    RULES.replace("      - SELECT * FROM slots\n", "") + &stream
}

/// Commits a minimal row of `slots` and keeps that table locked. Returns once the leader's fetch waits for the lock.
async fn block_a_fetch(mysql: &MySql) {
    let script = "SET binlog_row_image = MINIMAL; LOCK TABLES slots WRITE; UPDATE slots SET note = 'minimal'; DO SLEEP(600)";
    // The client ends with the server.
    let mut client = mysql.client();
    std::thread::spawn(move || client.args(["--execute", script, "app"]).output());
    let waiting =
        "SELECT id FROM information_schema.processlist WHERE user = 'sync' AND state LIKE '%metadata lock%'";
    let is_waiting = async || mysql.sql(waiting).ok().filter(|it| !it.is_empty());
    bucketsync_testkit::wait_for("the fetch to wait", is_waiting).await.unwrap();
}
