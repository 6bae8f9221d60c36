//! Crashes of Postgres, under the publication whose stream can cause them.

use bucketsync_testkit::Postgres;

use crate::support::{BY_LIST, ITEMS_BY_LIST, Rig, insert_items};

async fn start() -> Rig {
    let schema = format!(
        "CREATE TABLE items (id int PRIMARY KEY, list text, body text) PARTITION BY RANGE (id);
         CREATE TABLE kept PARTITION OF items FOR VALUES FROM (1) TO (5);
         CREATE TABLE gone PARTITION OF items FOR VALUES FROM (5) TO (10); {}
         CREATE PUBLICATION powersync FOR ALL TABLES WITH (publish_via_partition_root)",
        insert_items(1, 9)
    );
    let rig =
        Rig::on(Postgres::builder().setting("log_replication_commands", "on").start().unwrap(), &schema);
    rig.deploy(BY_LIST).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    rig
}

/// It also passes on a Postgres that decodes the write.
#[tokio::test]
async fn a_write_during_a_concurrent_detach_does_not_crash_postgres_for_ever() {
    let mut rig = start().await;
    rig.stop().await;
    let (reader, detacher) = (rig.postgres.client().await.unwrap(), rig.postgres.client().await.unwrap());
    reader.batch_execute("BEGIN; SELECT FROM items").await.unwrap();
    let write = async {
        let is_pending = async || {
            (rig.sql("SELECT count(*) FROM pg_inherits WHERE inhdetachpending") == "1").then_some(())
        };
        rig.until("the detach to begin", is_pending).await;
        rig.sql("UPDATE gone SET body = 'direct'; DELETE FROM kept WHERE id = 1");
        reader.batch_execute("COMMIT").await
    };
    tokio::try_join!(detacher.batch_execute("ALTER TABLE items DETACH PARTITION gone CONCURRENTLY"), write)
        .unwrap();
    rig.sql("UPDATE items SET body = 'after' WHERE id = 2");

    rig.lead();
    let is_past = async || {
        // Three at each position, and the stream may get a few steps nearer to the write first.
        assert!(rig.postgres.log().matches("terminated by signal").count() < 15, "Postgres keeps crashing");
        let published = &rig.disks.model.lock().published;
        (!published.is_held("by_list") && published.served("by_list").count() == 3).then_some(())
    };
    rig.until("the stream to get past the write", is_past).await;
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_stream_that_has_crashed_postgres_during_a_detach_does_not_read_that_write_again() {
    let rig = start().await;
    let (reader, detacher) = (rig.postgres.client().await.unwrap(), rig.postgres.client().await.unwrap());
    reader.batch_execute("BEGIN; SELECT FROM items").await.unwrap();
    let write = async {
        let is_pending = async || {
            (rig.sql("SELECT count(*) FROM pg_inherits WHERE inhdetachpending") == "1").then_some(())
        };
        rig.until("the detach to begin", is_pending).await;
        _ = rig.try_sql("UPDATE gone SET body = 'direct'");
    };
    _ = tokio::join!(detacher.batch_execute("ALTER TABLE items DETACH PARTITION gone CONCURRENTLY"), write);
    let count = |text| rig.postgres.log().matches(text).count();
    rig.until("a new slot", async || (count("command: CREATE_REPLICATION_SLOT") > 1).then_some(())).await;
    rig.sql("ALTER TABLE items DETACH PARTITION gone FINALIZE");
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    assert_eq!(count("terminated by signal"), 1);
}

#[tokio::test]
async fn crashes_that_the_stream_did_not_cause_keep_the_slot() {
    let mut rig = start().await;
    for round in 0..5 {
        rig.postgres_mut().crash().unwrap();
        rig.postgres_mut().restart().unwrap();
        rig.sql(&format!("UPDATE items SET body = '{round}'"));
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
    }
    assert_eq!(rig.postgres.log().matches("command: CREATE_REPLICATION_SLOT").count(), 1);
}
