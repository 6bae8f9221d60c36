//! Events that take several of the protocol's frames.

use bucketsync_testkit::{Cluster, MySql};

use crate::support::{BINARY, Device, RULES, SCHEMA};

const MEGABYTES: u64 = 192;

/// A session's `@noise` gets this many megabytes that do not compress.
fn noise(megabytes: u64) -> String {
    format!(
        "SET block_encryption_mode = 'aes-128-ofb';
         SET @noise = AES_ENCRYPT(REPEAT('x', {megabytes} << 20), 'key', REPEAT('v', 16));"
    )
}

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_long_row_takes_memory_only_if_its_table_is_synced_on_mysql() {
    let mysql = MySql::builder().option("--max-allowed-packet=1G").start().unwrap();
    mysql.sql(SCHEMA).unwrap();
    mysql.sql("ALTER TABLE members DROP FOREIGN KEY of_crew; ALTER TABLE jobs ADD scan longblob, ADD side longblob, ADD back longblob").unwrap();
    mysql.sql("CREATE DATABASE other; CREATE TABLE other.files (data longblob)").unwrap();
    let rules = RULES.replace("SELECT * FROM jobs", "SELECT id, length(back) AS size FROM jobs");
    let cluster = Cluster::builder(BINARY, &mysql, &rules).voters(1).start().await.unwrap();
    let (mut device, mut ids) = (Device::new(), 1000..);
    let mut size_after = async |script: &str, scan: &str| {
        let id = ids.next().unwrap().to_string();
        mysql
            .sql(&format!("{script} INSERT INTO jobs VALUES ({id}, 1, '', {scan}, {scan}, {scan}); COMMIT"))
            .unwrap();
        while !device.rows().contains_key(&id) {
            device.next_checkpoint(&cluster).await;
        }
        device.rows()[&id]["size"].parse::<u64>().unwrap()
    };
    let peak = || {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", cluster.node(0).process_id().unwrap()))
                .unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    // A comparison would cover up an event that was misread.
    let copied = || mysql.sql("SHOW GLOBAL STATUS LIKE 'Com_rollback_to_savepoint'").unwrap();
    size_after("", "''").await;
    let (before, copied_before, compress) = (peak(), copied(), "SET binlog_transaction_compression = ON;");
    for setting in ["", compress] {
        let script =
            format!("{} {setting} BEGIN; INSERT INTO other.files VALUES (@noise);", noise(MEGABYTES));
        assert_eq!(size_after(&script, "'x'").await, 1);
        assert!(peak() - before < MEGABYTES * 3 / 4, "{setting} took {} MB", peak() - before);
    }
    for setting in ["", compress] {
        assert_eq!(size_after(&(noise(6) + setting), "@noise").await, 6 << 20);
    }
    assert_eq!(copied(), copied_before, "{}", cluster.node(0).log());
}
