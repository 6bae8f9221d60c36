//! The archive of a cluster whose source is MySQL.

use bucketsync_model::{OpId, WireId};
use bucketsync_testkit::{await_archive, wait_for};
use serde_json::json;

use crate::support::{Device, builder, mysql};

#[tokio::test]
#[ignore = "needs MySQL"]
async fn emptied_voters_restore_an_archive_that_nobody_writes_with_no_record_on_mysql() {
    let (mysql, folder) = (mysql(), tempfile::tempdir().unwrap());
    let archive = json!({"url": format!("file://{}", folder.path().display())});
    let start = async |voters| {
        builder(&mysql, voters).configure(|config| config["archive"] = archive.clone()).start().await.unwrap()
    };
    let (cluster, mut device) = (start(3).await, Device::new());
    device.sync(&cluster, &mysql).await;
    await_archive(&cluster).await;

    let second = start(1).await;
    let is_refused =
        async || second.node(0).status().await.ok().filter(|it| it.to_string().contains("another cluster"));
    wait_for("the second cluster to leave the archive alone", is_refused).await.unwrap();
    drop(second);

    let lose_every_disk = async |sql: &str| {
        cluster.nodes().iter().for_each(|node| node.kill());
        mysql.sql(sql).unwrap();
        for node in cluster.nodes() {
            node.wipe().unwrap();
            node.start().unwrap();
        }
        cluster.wait_ready().await.unwrap();
    };
    lose_every_disk("UPDATE jobs SET title = 'meanwhile' WHERE id = 1").await;
    assert_eq!(device.sync(&cluster, &mysql).await, 1);

    // The tablet is now likely to be ahead of the archive.
    await_archive(&cluster).await;
    mysql.sql("INSERT INTO jobs VALUES (1000, 1, 'brief')").unwrap();
    device.sync(&cluster, &mysql).await;
    lose_every_disk("DELETE FROM jobs WHERE id IN (4, 1000)").await;
    device.sync(&cluster, &mysql).await;
}

/// Ada gets the `lost` commits, which the archive lacks. Returns how many rows she is sent after the restore and one more update.
async fn rows_sent_ahead_of_the_archive(has_record: bool, lost: &str) -> u64 {
    let (mysql, folder) = (mysql(), tempfile::tempdir().unwrap());
    if has_record {
        mysql.add_record_table().unwrap();
    }
    let [objects, aside] = ["objects", "aside"].map(|name| folder.path().join(name));
    std::fs::create_dir(&objects).unwrap();
    let archive = json!({"url": format!("file://{}", objects.display())});
    let cluster = builder(&mysql, 1).configure(|config| config["archive"] = archive).start().await.unwrap();
    let (node, mut device) = (cluster.node(0), Device::new());
    await_archive(&cluster).await;
    node.pause_and_wait().unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&objects, &aside]).status().unwrap().success());
    node.resume().unwrap();

    mysql.sql(lost).unwrap();
    device.sync(&cluster, &mysql).await;
    if has_record {
        let checkpoint = device.tablet.checkpoint().unwrap();
        let marked = "CAST(SUBSTRING_INDEX(SUBSTRING_INDEX(fields, ' ', 7), ' ', -1) AS UNSIGNED)";
        let marked = async || {
            mysql
                .sql(&format!("SELECT {marked} FROM _bucketsync WHERE id = 2"))
                .ok()?
                .trim()
                .parse()
                .ok()
                .filter(|&id| OpId(id) >= WireId(checkpoint).op())
        };
        wait_for("the checkpoint's marker", marked).await.unwrap();
    }
    node.wipe().unwrap();
    std::fs::remove_dir_all(&objects).unwrap();
    std::fs::rename(aside, objects).unwrap();
    mysql.sql("UPDATE jobs SET title = 'meanwhile' WHERE id = 1").unwrap();
    node.start().unwrap();
    cluster.wait_ready().await.unwrap();
    assert!(node.log().contains("restored from the archive"));
    device.sync(&cluster, &mysql).await
}

const GRANT: &str = "INSERT INTO members VALUES (3, 'ada', 0)";

#[tokio::test]
#[ignore = "needs MySQL"]
async fn a_tablet_ahead_of_the_archive_downloads_only_the_buckets_that_were_written_on_mysql() {
    assert_eq!(rows_sent_ahead_of_the_archive(true, GRANT).await, 1);
    let lost = format!("{GRANT}; UPDATE jobs SET title = 'lost' WHERE id = 3");
    assert_eq!(rows_sent_ahead_of_the_archive(true, &lost).await, 200 + 1);
}

#[tokio::test]
#[ignore = "needs MySQL"]
#[should_panic = "known issue"]
async fn known_issue_a_tablet_ahead_of_the_archive_downloads_everything_with_no_record_on_mysql() {
    assert_eq!(
        rows_sent_ahead_of_the_archive(false, GRANT).await,
        1,
        "known issue: no lost write touched its buckets"
    );
}
