//! A cold start loses commits that left no trace in the source, and DDL keeps it from applying them again.

use crate::identity::{back_up, is_serving, start_on};
use crate::support::{BY_LIST, ITEMS, ITEMS_BY_LIST, Rig, insert_items};

const THERE_AND_BACK: &str = "UPDATE items SET body = body || '!' WHERE id = 3; COMMIT;
    UPDATE items SET body = rtrim(body, '!') WHERE id = 3";
const REFILL: &str = "CREATE TEMP TABLE saved AS TABLE items; TRUNCATE items; INSERT INTO items TABLE saved";
const RETYPE: &str = "ALTER TABLE items ALTER id TYPE bigint";

/// The disks are those of a log that never got `changes`. A lost one may have published them, and a download that aimed at
/// that checkpoint has passed over the PUT of item 3. It must get a later PUT, and need not start over.
async fn replay(schema: &str, changes: &str, migration: &str, undo: &str) {
    let mut rig = Rig::start(&format!("{ITEMS} {schema}; {}", insert_items(1, 10)), BY_LIST).await;
    rig.catch_up().await;
    rig.stop().await;
    let put_of = |rig: &Rig, id: &str| {
        let published = &rig.disks.model.lock().published;
        *published.put_by.iter().find(|(key, _)| key[2] == id).unwrap().1
    };
    let (backup, passed_over, untouched) = (back_up(&rig), put_of(&rig, "3"), put_of(&rig, "4"));
    rig.sql(changes);
    rig.sql(migration);
    start_on(&mut rig, &backup);
    rig.until("the nodes to serve", async || is_serving(&rig).then_some(())).await;
    rig.sql(undo);
    rig.catch_up().await;
    rig.comes_to_serve("by_list", ITEMS_BY_LIST).await;
    assert_eq!(rig.disks.model.lock().published.lost_before, None);
    assert!(put_of(&rig, "3") > passed_over, "a download that was cut off would lack the row for good");
    assert!(changes == REFILL || put_of(&rig, "4") == untouched);
}

#[tokio::test]
async fn a_row_that_changed_and_changed_back_is_put_again_whatever_its_identity() {
    let full = "ALTER TABLE items REPLICA IDENTITY FULL";
    for schema in ["", full, &format!("{full}, DROP CONSTRAINT items_pkey")] {
        replay(schema, THERE_AND_BACK, RETYPE, "").await;
    }
}

#[tokio::test]
async fn so_is_one_that_was_truncated_and_inserted_again() {
    replay("", REFILL, RETYPE, "").await;
}

#[tokio::test]
async fn so_is_one_whose_table_is_away_for_a_while() {
    replay(
        "",
        THERE_AND_BACK,
        "CREATE SCHEMA away; ALTER TABLE items SET SCHEMA away",
        "ALTER TABLE away.items SET SCHEMA public",
    )
    .await;
    replay("", THERE_AND_BACK, "ALTER TABLE items RENAME TO things", "ALTER TABLE things RENAME TO items")
        .await;
}

#[tokio::test]
async fn so_is_one_whose_deciding_column_is_away_for_a_while() {
    let (away, back) = ("ALTER TABLE items RENAME list TO roll", "ALTER TABLE items RENAME roll TO list");
    replay("", THERE_AND_BACK, away, back).await;
    let replace = "BEGIN; ALTER TABLE items ADD roll text, ADD last text;
        ALTER TABLE items ALTER roll TYPE text USING list, ALTER last TYPE text USING body;
        ALTER TABLE items DROP list, DROP body; ALTER TABLE items RENAME last TO body; COMMIT";
    replay("", THERE_AND_BACK, replace, back).await;
}
