//! Reading collections at one time, for longer than the server keeps that time.

use bucketsync_source_api::{Error, RowScope, WhenAwaited};
use bucketsync_testkit::MongoDb;
use futures::{StreamExt, TryStreamExt};
use mongodb::bson::oid::ObjectId;
use mongodb::bson::{Bson, DateTime, Uuid, bson, doc};

use crate::support::{Rig, key};

fn ids_of_every_type(nth: i32) -> [Bson; 6] {
    let text = format!("{}{nth}", ["a", "B"][nth as usize % 2]);
    let time = DateTime::from_millis(nth.into());
    [bson!(nth), bson!(text), bson!({"n": nth}), Uuid::new().into(), ObjectId::new().into(), time.into()]
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_copy_outlives_its_snapshot_and_passes_every_type_of_id() {
    let server = MongoDb::builder().parameter("minSnapshotHistoryWindowInSeconds", 5).start().await.unwrap();
    let rig = Rig::on(server, &[]).await;
    let kinds = [
        ("plain", doc! {}),
        ("collated", doc! {"collation": {"locale": "en", "strength": 2}}),
        ("clustered", doc! {"clusteredIndex": {"key": {"_id": 1}, "unique": true}}),
    ];
    for (name, options) in &kinds {
        let mut create = doc! {"create": name};
        create.extend(options.clone());
        rig.app.run_command(create).await.unwrap();
        rig.table(name)
            .insert_many((0..8000).flat_map(ids_of_every_type).map(|id| doc! {"_id": id}))
            .await
            .unwrap();
    }
    let (kept, mut scans) = (rig.snapshot(WhenAwaited::Keep).await, Vec::new());
    for (name, _) in kinds {
        let snapshot = rig.snapshot(WhenAwaited::Renew).await;
        let mut chunks = rig.read(&*snapshot, name, RowScope::Whole).await;
        scans.push((name, chunks.next().await.unwrap().unwrap(), chunks, snapshot));
    }
    rig.outlast_history().await;
    for (name, mut rows, chunks, snapshot) in scans {
        rows.extend(chunks.try_concat().await.unwrap());
        assert!(snapshot.renewed_end() > snapshot.end(), "{name}");
        let keys = std::collections::BTreeSet::from_iter(rows.iter().map(key));
        assert!(
            keys.len() == 48_000 && rows.len() < 48_010,
            "{name}: {} keys in {} rows",
            keys.len(),
            rows.len()
        );
    }
    let late = rig.read(&*kept, "plain", RowScope::Whole).await.try_concat().await;
    assert!(matches!(late, Err(Error::Lasting(why)) if why.contains("minSnapshotHistoryWindowInSeconds")));
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_snapshot_shows_no_later_write_and_finds_rows_by_their_keys() {
    let rig = Rig::start(&[]).await;
    let ids = ids_of_every_type(3).into_iter().chain([bson!("3"), bson!(1.5)]);
    rig.table("t").insert_many(ids.map(|id| doc! {"_id": id})).await.unwrap();
    let all = rig.copy("t", RowScope::Whole).await;
    for key in all.keys() {
        let found = rig.copy("t", RowScope::Keys(vec![vec![key.clone()]])).await;
        let expected = if key == "3" { vec!["\"3\"", "3"] } else { vec![&**key] };
        assert_eq!(Vec::from_iter(found.keys()), expected);
    }
    for when_awaited in [WhenAwaited::Renew, WhenAwaited::GiveUp] {
        let (snapshot, before) =
            (rig.snapshot(when_awaited).await, rig.copy("t", RowScope::Whole).await.len());
        rig.table("t").insert_one(doc! {}).await.unwrap();
        assert_eq!(
            rig.read(&*snapshot, "t", RowScope::Whole).await.try_concat().await.unwrap().len(),
            before
        );
    }
    assert!(rig.copy("absent", RowScope::Whole).await.is_empty());
}

/// A server does that after half an hour, and comparing a large spool takes longer.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_copy_goes_on_after_its_idle_cursor_was_closed() {
    let rig = Rig::start(&[]).await;
    rig.table("t").insert_many((0..30_000).map(|id| doc! {"_id": id})).await.unwrap();
    let snapshot = rig.snapshot(WhenAwaited::Renew).await;
    let mut chunks = rig.read(&*snapshot, "t", RowScope::Whole).await;
    let mut rows = chunks.next().await.unwrap().unwrap();
    let admin = rig.app.client().database("admin");
    // It is idle for good once the reader holds two more batches.
    let idle = [
        doc! {"$currentOp": {"allUsers": true, "idleCursors": true}},
        doc! {"$match": {"type": "idleCursor", "cursor.originatingCommand.find": "t", "cursor.nBatchesReturned": 3}},
    ];
    let cursor = loop {
        if let Some(found) = admin.aggregate(idle.clone()).await.unwrap().try_next().await.unwrap() {
            break found.get_document("cursor").unwrap().get_i64("cursorId").unwrap();
        }
    };
    let killed = rig.app.run_command(doc! {"killCursors": "t", "cursors": [cursor]}).await.unwrap();
    assert_eq!(killed.get_array("cursorsKilled").unwrap().len(), 1);
    rows.extend(chunks.try_concat().await.unwrap());
    assert_eq!(std::collections::BTreeSet::from_iter(rows.iter().map(key)).len(), 30_000);
    assert!(rows.len() <= 30_001);
}
