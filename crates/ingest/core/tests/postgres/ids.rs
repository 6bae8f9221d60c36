//! No op id means two things, whichever disk the cluster goes on from.

use bucketsync_ingest::{Request, Status};
use bucketsync_model::OpId;

use crate::identity::{back_up, names, start, start_on};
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

/// A node of release 0.1 leaves no sign of a download that was cut off, so only new names are safe.
#[tokio::test]
async fn a_loss_renames_the_buckets_until_no_node_of_the_first_release_is_left() {
    for (is_seen_before_backup, has_left) in [(true, false), (false, false), (true, true)] {
        let mut rig = start().await;
        let early = back_up(&rig);
        rig.insist(Request::NoteReleases { has_first_release: true }).await;
        for _ in 0..26 {
            rig.insist(Request::OpenEra).await;
        }
        if has_left {
            rig.insist(Request::NoteReleases { has_first_release: false }).await;
            rig.insist(Request::OpenEra).await;
        }
        let (backup, before) = (if is_seen_before_backup { back_up(&rig) } else { early }, names(&rig));
        rig.sql("UPDATE items SET body = 'lost'");
        rig.insist(Request::OpenEra).await;
        rig.insist(Request::OpenEra).await;
        rig.stop().await;
        start_on(&mut rig, &backup);
        rig.assert_serves("by_list", ITEMS_BY_LIST).await;
        assert_eq!(names(&rig) == before, has_left);
    }
}
