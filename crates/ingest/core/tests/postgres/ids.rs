//! No op id means two things, whichever disk the cluster goes on from.

use bucketsync_ingest::Status;
use bucketsync_model::OpId;

use crate::identity::{back_up, checkpoint, start, start_on};
use crate::support::{Disks, ITEMS_BY_LIST, insert_items};

#[tokio::test]
async fn a_leader_passes_the_ids_in_entries_that_the_last_one_could_not_commit() {
    let mut rig = start().await;
    let committed = back_up(&rig);
    rig.sql(&insert_items(11, 20));
    rig.catch_up().await;
    rig.stop().await;
    let used = rig.disks.model.lock().last_id;

    rig.disks = Disks::holding(&committed);
    rig.at_every_checkpoint_held_or_not(move |it| assert!(it.checkpoint > used.next_block()));
    rig.lead();
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

#[tokio::test]
async fn a_large_transaction_stops_at_the_ceiling_until_that_is_raised() {
    let rig = start().await;
    let locker = rig.postgres.client().await.unwrap();
    locker.batch_execute("BEGIN; LOCK pg_largeobject").await.unwrap();
    let read = "SELECT substring(encode(lo_get(oid), 'escape'), '\"id_ceiling\":([0-9]+)')::bigint
                FROM pg_largeobject_metadata";
    let ceiling = OpId(locker.query_one(read, &[]).await.unwrap().get::<_, i64>(0) as u64);
    let last_id = || rig.disks.model.lock().last_id;
    rig.sql(&insert_items(11, (ceiling.0 - last_id().0) as u32 + 5000));
    rig.until("the ids to run out", async || (last_id().plus(1) >= ceiling).then_some(())).await;
    let is_reported =
        |status: &Status| status.warnings.iter().any(|it| it.contains("large objects are locked"));
    rig.status_until("the warning", is_reported).await;
    assert!(last_id() < ceiling.plus(1000), "{} is far past {ceiling}", last_id());

    locker.batch_execute("COMMIT").await.unwrap();
    rig.sql("DELETE FROM items WHERE id BETWEEN 20 AND 30");
    rig.assert_serves("by_list", ITEMS_BY_LIST).await;
}

/// Every node gives out bookmarks, so a tablet that is past a cold start without one is from a lost history.
#[tokio::test]
async fn positions_past_a_cold_start_need_a_bookmark() {
    let mut rig = start().await;
    rig.stop().await;
    let (disks, last) = (back_up(&rig), checkpoint(&rig));
    start_on(&mut rig, &disks);
    rig.catch_up().await;
    let published = &rig.disks.model.lock().published;
    assert_eq!(published.ancestry().unmarked_through(), last);
    assert_eq!(published.confirmed_incarnation, Some(rig.incarnation));
}
