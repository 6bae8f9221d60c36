//! Whole transactions, each exactly as it left the documents, from wherever the stream is resumed.

use std::ops::Range;

use bucketsync_source_api::{Error, Event, Resumed, RowScope, WhenAwaited};
use bucketsync_testkit::{MongoDb, wait_for};
use mongodb::Collection;
use mongodb::bson::{Document, doc};

use crate::support::{Log, Rig, wanted};

fn accounts(ids: Range<i32>, bytes: usize) -> impl Iterator<Item = Document> {
    ids.map(move |id| doc! {"_id": id, "balance": 0, "text": "x".repeat(bytes)})
}

/// Moves money from the lower half of these accounts to the upper, in one transaction.
async fn transfer(table: &Collection<Document>, ids: Range<i32>) {
    let (mut session, middle) = (table.client().start_session().await.unwrap(), ids.start.midpoint(ids.end));
    session.start_transaction().await.unwrap();
    for (from, to, amount) in [(ids.start, middle, -1), (middle, ids.end, 1)] {
        let update =
            table.update_many(doc! {"_id": {"$gte": from, "$lt": to}}, doc! {"$inc": {"balance": amount}});
        update.session(&mut session).await.unwrap();
    }
    session.commit_transaction().await.unwrap();
}

fn assert_balanced(log: &Log) {
    for rows in log.commits.iter().filter_map(|tables| tables.get("t")) {
        assert_eq!(rows.values().map(|it| it.get_i32("balance").unwrap()).sum::<i32>(), 0);
    }
}

async fn short_history() -> MongoDb {
    MongoDb::builder().parameter("minSnapshotHistoryWindowInSeconds", 5).start().await.unwrap()
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_transaction_of_many_batches_commits_whole_with_no_later_write() {
    for has_post_images in [true, false] {
        let mut rig = Rig::start(&["t"]).await;
        let table = if has_post_images { rig.with_post_images("t").await } else { rig.table("t") };
        table.insert_many(accounts(0..9000, 1000)).await.unwrap();
        rig.catch_up().await;
        let before = rig.log.commits.len();
        transfer(&table, 0..9000).await;
        rig.until(|log| log.commits.len() > before).await;
        assert!(rig.log.commits[before]["t"].values().all(|it| it.get_i32("balance").unwrap() != 0));
        rig.assert_holds("t").await;
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_restart_inside_a_transaction_brings_all_of_it() {
    let mut rig = Rig::start(&["t"]).await;
    let table = rig.with_post_images("t").await;
    table.insert_many(accounts(0..9000, 1000)).await.unwrap();
    rig.catch_up().await;
    transfer(&table, 0..9000).await;
    rig.until(|log| log.open.is_some()).await;
    rig.reconnect().await;
    transfer(&table, 0..10).await;
    rig.assert_holds("t").await;
    assert_balanced(&rig.log);
}

/// A copy overwrites the rows of each transaction that its snapshot is said to contain.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_resumed_transaction_has_no_write_that_a_snapshot_which_contains_it_lacks() {
    let mut rig = Rig::start(&["t"]).await;
    rig.table("t").insert_one(doc! {"_id": "early"}).await.unwrap();
    rig.resume().await;
    let begin = loop {
        match rig.next().await.unwrap()[0] {
            Event::Begin(begin) => break begin,
            _ => continue,
        }
    };
    (rig.stream, rig.log.open) = (None, Some(begin));
    let contains = async || rig.snapshot(WhenAwaited::Renew).await.contents().surely_contains(&begin);
    wait_for("a snapshot to contain it", async || contains().await.then_some(())).await.unwrap();
    rig.table("t").insert_one(doc! {"_id": "late"}).await.unwrap();
    rig.assert_holds("t").await;
    assert!(!rig.log.commits[0].get("t").is_some_and(|rows| rows.contains_key("late")));
}

/// MongoDB's own lookup would give the first batch's documents as the last transfer left them.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_backlog_without_post_images_gives_only_states_that_the_source_had() {
    for is_older_than_history in [false, true] {
        let server =
            if is_older_than_history { short_history().await } else { MongoDb::start().await.unwrap() };
        let mut rig = Rig::on(server, &["t"]).await;
        let table = rig.table("t");
        table.insert_many(accounts(0..3000, 10)).await.unwrap();
        for start in (0..24).map(|nth| nth * 100) {
            transfer(&table, start..start + 600).await;
        }
        table.delete_many(doc! {"balance": 0}).await.unwrap();
        if is_older_than_history {
            rig.outlast_history().await;
        }
        // The next leader must not commit before all that this one has looked up.
        rig.until(|log| log.rows("t").values().any(|it| it.get_i32("balance").unwrap() != 0)).await;
        rig.reconnect().await;
        rig.assert_holds("t").await;
        assert_balanced(&rig.log);
        assert!(is_older_than_history || rig.log.commits.len() > 4);
        assert!(rig.log.recopies.is_empty());
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_post_images_that_are_turned_off_or_have_expired_cost_no_copy() {
    let server = MongoDb::builder().parameter("expiredChangeStreamPreImageRemovalJobSleepSecs", 1);
    let mut rig = Rig::on(server.start().await.unwrap(), &["t"]).await;
    let table = rig.with_post_images("t").await;
    table.insert_many(accounts(0..100, 10)).await.unwrap();
    transfer(&table, 0..100).await;
    let expiry = doc! {"changeStreamOptions": {"preAndPostImages": {"expireAfterSeconds": 1}}};
    rig.server.admin(doc! {"setClusterParameter": expiry}).await.unwrap();
    let images = rig.app.client().database("config").collection::<Document>("system.preimages");
    let are_gone = async || images.find_one(doc! {}).await.unwrap().is_none().then_some(());
    bucketsync_testkit::wait_for("the images to expire", are_gone).await.unwrap();
    rig.app
        .run_command(doc! {"collMod": "t", "changeStreamPreAndPostImages": {"enabled": false}})
        .await
        .unwrap();
    transfer(&table, 20..40).await;
    rig.assert_holds("t").await;
    assert!(rig.log.recopies.is_empty());
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_event_over_16_mib_arrives_whole() {
    let mut rig = Rig::start(&["t"]).await;
    let table = rig.with_post_images("t").await;
    // An update's event has the new text twice, and the id several times. The second is split even without the text.
    for (id_bytes, text_bytes) in [(1, 15 << 20), (1 << 20, 17 << 19)] {
        let id = doc! {"_id": "k".repeat(id_bytes)};
        table.insert_one(&id).await.unwrap();
        table.update_one(id, doc! {"$set": {"text": "y".repeat(text_bytes)}}).await.unwrap();
        rig.assert_holds("t").await;
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_capped_collection_is_synced_or_else_stops_only_itself() {
    let mut rig = Rig::start(&["capped", "t"]).await;
    rig.app.run_command(doc! {"create": "capped", "capped": true, "size": 4096, "max": 5}).await.unwrap();
    for table in [rig.table("capped"), rig.table("t")] {
        table.insert_many(accounts(0..8, 1)).await.unwrap();
        table.update_many(doc! {}, doc! {"$inc": {"balance": 1}}).await.unwrap();
    }
    rig.assert_holds("t").await;
    match &rig.connection.describe(&wanted(&["capped"])).await.unwrap().unusable[..] {
        [capped] => {
            assert!(capped.problem.contains("MongoDB 7") && rig.log.recopies.iter().any(|it| it == "capped"))
        }
        _ => {
            rig.assert_holds("capped").await;
            assert_eq!(rig.copy("capped", RowScope::Whole).await, rig.log.rows("capped"));
        }
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_id_that_changes_its_type_of_number_keeps_its_row() {
    let mut rig = Rig::start(&["t"]).await;
    let table = rig.table("t");
    table.insert_many([doc! {"_id": 3}, doc! {"_id": "3"}, doc! {"_id": {"n": 3}}]).await.unwrap();
    table.replace_one(doc! {"_id": 3}, doc! {"_id": 3.0, "is": "real"}).await.unwrap();
    table.replace_one(doc! {"_id": {"n": 3}}, doc! {"_id": {"n": 3.0}}).await.ok();
    table.update_many(doc! {}, doc! {"$set": {"n": 1}}).await.unwrap();
    rig.assert_holds("t").await;
    assert_eq!(rig.log.rows("t").len(), 3);
    table.delete_one(doc! {"_id": 3_i64}).await.unwrap();
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_restore_is_noticed_even_after_an_idle_spell_and_later_writes() {
    let mut rig = Rig::start(&["t"]).await;
    rig.table("t").insert_one(doc! {"_id": "kept"}).await.unwrap();
    rig.catch_up().await;
    let (backup, at_backup) = (rig.server.back_up().await.unwrap(), rig.log.clone());
    rig.table("t").insert_one(doc! {"_id": "lost"}).await.unwrap();
    rig.table("other").insert_one(doc! {}).await.unwrap();
    rig.until(|log| log.open.is_none() && log.rows("t").len() == 2).await;
    rig.server.restore(&backup).await.unwrap();
    assert!(rig.connection.record().await.is_err(), "a connection has outlived its server");
    rig.reconnect().await;
    rig.table("t").insert_one(doc! {"_id": "new"}).await.unwrap();
    assert!(matches!(rig.try_resume().await.unwrap(), Resumed::RolledBack(_)));
    rig.log = at_backup;
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_oplog_that_has_rolled_over_is_a_gap() {
    let mut rig = Rig::start(&["t"]).await;
    rig.catch_up().await;
    rig.stream = None;
    rig.server.lose_log().await.unwrap();
    assert!(matches!(rig.try_resume().await.unwrap(), Resumed::Gap(_)));
    let mut rig = Rig::on(rig.server, &["t"]).await;
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_election_loses_and_repeats_nothing() {
    let mut rig = Rig::on(MongoDb::builder().members(3).start().await.unwrap(), &["t"]).await;
    rig.table("t").insert_many(accounts(0..100, 10)).await.unwrap();
    rig.catch_up().await;
    let before = rig.connection.identify(None).await.unwrap();
    transfer(&rig.table("t"), 0..100).await;
    rig.server.fail_over().await.unwrap();
    let failure = loop {
        match rig.next().await {
            Ok(events) => events.into_iter().for_each(|event| rig.log.apply(event)),
            Err(error) => break error,
        }
    };
    assert!(matches!(failure, Error::Transient(_)), "{failure}");
    rig.reconnect().await;
    let after = rig.connection.identify(Some(&before.database)).await.unwrap();
    assert!(after.database == before.database && after.run != before.run);
    transfer(&rig.table("t"), 0..50).await;
    rig.assert_holds("t").await;
    assert_balanced(&rig.log);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_the_wanted_collections_may_change_at_any_event() {
    let mut rig = Rig::start(&["old"]).await;
    rig.catch_up().await;
    rig.stream = None;
    // The first batch ends among these, so the cursor is an event of a collection that is then no longer wanted.
    rig.table("old").insert_many(accounts(0..6000, 1)).await.unwrap();
    rig.until(|log| log.open.is_none() && !log.rows("old").is_empty()).await;
    assert!(rig.log.rows("old").len() < 6000);
    rig.stream = None;
    rig.wanted.send_replace(wanted(&["new"]).into());
    rig.table("new").insert_one(doc! {}).await.unwrap();
    rig.assert_holds("new").await;

    rig.wanted.send_replace(wanted(&["new", "app.a.%", "oth%.far"]).into());
    for (database, collection) in [("app", "a.b"), ("app", "axb"), ("other", "far"), ("other", "new")] {
        rig.app.client().database(database).collection(collection).insert_one(doc! {}).await.unwrap();
    }
    rig.assert_holds("new").await;
    assert_eq!(["a.b", "axb", "far"].map(|table| rig.log.rows(table).len()), [1, 0, 1]);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_swap_has_the_collection_copied_and_a_drop_empties_it() {
    let mut rig = Rig::start(&["t", "u"]).await;
    let known = rig.connection.identify(None).await.unwrap().database;
    rig.table("t").insert_many(accounts(0..10, 1)).await.unwrap();
    rig.table("t").aggregate([doc! {"$out": "u"}]).await.unwrap();
    rig.catch_up().await;
    assert_eq!(rig.log.recopies, ["u"]);
    rig.server.admin(doc! {"renameCollection": "app.t", "to": "app.away"}).await.unwrap();
    rig.assert_holds("t").await;
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.assert_holds("t").await;

    let before = rig.log.clone();
    rig.app.drop().await.unwrap();
    rig.table("t").insert_one(doc! {"after": "the drop"}).await.unwrap();
    rig.assert_holds("t").await;
    // A leader that was away learns from the oplog that this is the database, though its id is gone.
    rig.app.drop().await.unwrap();
    rig.log = before;
    for _ in 0..2 {
        rig.reconnect().await;
        assert_eq!(rig.connection.identify(Some(&known)).await.unwrap().database, known);
        rig.assert_holds("t").await;
    }
    assert_eq!(rig.connection.identify(None).await.unwrap().database, known);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_another_server_is_another_database() {
    let mut rig = Rig::start(&["t"]).await;
    let known = rig.connection.identify(None).await.unwrap().database;
    rig.catch_up().await;
    rig.server = MongoDb::start().await.unwrap();
    rig.reconnect().await;
    rig.connection.identify(Some(&known)).await.unwrap();
    assert!(matches!(rig.try_resume().await, Err(Error::Transient(_))));
    rig.reconnect().await;
    assert_ne!(rig.connection.identify(Some(&known)).await.unwrap().database, known);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_other_traffic_is_left_on_the_server_and_markers_keep_their_places() {
    let mut rig = Rig::start(&["t"]).await;
    rig.table("noise").insert_many(accounts(0..50_000, 100)).await.unwrap();
    for nth in 0..3 {
        rig.table("t").insert_one(doc! {"_id": nth}).await.unwrap();
        rig.connection.emit_marker(b"the same").await.unwrap();
    }
    rig.connection.emit_marker(b"last").await.unwrap();
    let sent = async |rig: &Rig| {
        let status = rig.server.admin(doc! {"serverStatus": 1}).await.unwrap();
        status.get_document("network").unwrap().get_i64("bytesOut").unwrap()
    };
    let (before, mut order) = (sent(&rig).await, String::new());
    rig.resume().await;
    while !order.ends_with("last ") {
        for event in rig.next().await.unwrap() {
            match event {
                Event::Update { .. } => order += "row ",
                Event::Marker { content, .. } => order += &format!("{} ", str::from_utf8(&content).unwrap()),
                _ => {}
            }
        }
    }
    assert_eq!(order, "row the same ".repeat(3) + "last ");
    assert!(sent(&rig).await - before < 1 << 20);
}

/// The log checks each document's `written`.
#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_transaction_that_takes_in_later_commits_takes_their_time() {
    let mut rig = Rig::on(short_history().await, &["t"]).await;
    let table = rig.table("t");
    table.insert_many(accounts(0..2, 10)).await.unwrap();
    rig.catch_up().await;
    rig.stream = None;
    transfer(&table, 0..2).await;
    table.insert_many(accounts(2..9000, 1000)).await.unwrap();
    rig.outlast_history().await;
    let stamp = table.update_one(doc! {"_id": -1}, doc! {"$currentDate": {"written": true}});
    stamp.upsert(true).await.unwrap();
    rig.resume().await;
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_crash_takes_nothing_back_even_if_a_majority_need_not_journal() {
    let server = MongoDb::builder().parameter("journalCommitInterval", 500).start().await.unwrap();
    let mut set =
        server.admin(doc! {"replSetGetConfig": 1}).await.unwrap().get_document("config").unwrap().clone();
    set.insert("writeConcernMajorityJournalDefault", false);
    // The stream is open by the time of the change.
    let mut rig = Rig::on(server, &["t"]).await;
    rig.catch_up().await;
    rig.server.admin(doc! {"replSetReconfig": set, "force": true}).await.unwrap();
    for id in 0..3 {
        rig.catch_up().await;
        // The second ends the first's transaction. A lone change would wait for a barrier in any case.
        let known = rig.log.rows("t").len();
        rig.table("t").insert_many([doc! {"_id": id}, doc! {"_id": id + 100}]).await.unwrap();
        rig.until(|log| log.rows("t").len() > known).await;
        rig.server.crash().unwrap();
        rig.server.restart().await.unwrap();
        let kept = wait_for("an answer", async || rig.table("t").find_one(doc! {"_id": id}).await.ok()).await;
        assert!(kept.unwrap().is_some(), "the crash took back a commit that was delivered");
        rig.reconnect().await;
        rig.resume().await;
    }
}
