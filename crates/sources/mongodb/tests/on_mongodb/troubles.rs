//! One collection, document or connection is in trouble, and the rest must go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bucketsync_mongodb::PostImages;
use bucketsync_source_api::{Error, RowScope, Selection, WhenAwaited};
use bucketsync_testkit::{MongoDb, Source, wait_for};
use futures::TryStreamExt;
use mongodb::bson::{Document, RawDocumentBuf, doc, rawdoc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::{Rig, connect, connector, wanted};

async fn fill(rig: &Rig, name: &str, thousands: i32) {
    let pipeline = [
        doc! {"$documents": [{"a": {"$range": [0, thousands * 1000, 1000]}, "b": {"$range": [0, 1000]}}]},
        doc! {"$unwind": "$a"},
        doc! {"$unwind": "$b"},
        doc! {"$project": {"_id": {"$add": ["$a", "$b"]}}},
        doc! {"$out": name},
    ];
    rig.app.aggregate(pipeline).await.unwrap();
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_id_with_a_name_that_is_not_utf8_is_followed_and_copied() {
    let mut rig = Rig::start(&["t"]).await;
    let bytes = rawdoc! {"_id": {"~": 1}}.into_bytes();
    let bytes = Vec::from_iter(bytes.into_iter().map(|byte| if byte == b'~' { 0xff } else { byte }));
    let insert =
        rawdoc! {"insert": "t", "documents": [RawDocumentBuf::from_bytes(bytes).unwrap(), {"_id": 1}]};
    rig.app.run_raw_command(insert).await.unwrap();
    rig.table("t").update_many(doc! {}, doc! {"$set": {"n": 1}}).await.unwrap();
    rig.catch_up().await;
    let copied = rig.copy("t", RowScope::Whole).await;
    assert!(copied.len() == 2 && copied == rig.log.rows("t") && rig.log.recopies.is_empty());
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_updates_of_a_clustered_collection_scan_nothing() {
    let mut rig = Rig::start(&["t"]).await;
    let create = doc! {"create": "t", "clusteredIndex": {"key": {"_id": 1}, "unique": true}};
    rig.app.run_command(create).await.unwrap();
    rig.table("t").insert_many((0..5000).map(|id| doc! {"_id": id})).await.unwrap();
    rig.table("t").update_many(doc! {"_id": {"$mod": [100, 0]}}, doc! {"$set": {"n": 1}}).await.unwrap();
    rig.app.run_command(doc! {"profile": 2}).await.unwrap();
    rig.catch_up().await;
    let finds = rig.table("system.profile").find(doc! {"command.find": "t"}).await.unwrap();
    let finds: Vec<Document> = finds.try_collect().await.unwrap();
    let examined: i32 = finds.iter().map(|it| it.get_i32("docsExamined").unwrap()).sum();
    assert!((50..=150).contains(&examined), "{examined}");
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_collection_that_cannot_be_synced_is_not_looked_up() {
    let mut rig =
        Rig::on(MongoDb::builder().version(7).start().await.unwrap(), &["t", "viewed", "capped"]).await;
    rig.app.run_command(doc! {"create": "capped", "capped": true, "size": 100_000}).await.unwrap();
    for name in ["viewed", "capped", "t"] {
        rig.table(name).insert_one(doc! {"_id": 1, "size": "1"}).await.unwrap();
        rig.table(name).update_one(doc! {}, doc! {"$set": {"size": "x"}}).await.unwrap();
    }
    rig.server.admin(doc! {"renameCollection": "app.viewed", "to": "app.raw"}).await.unwrap();
    let view =
        doc! {"create": "viewed", "viewOn": "raw", "pipeline": [{"$set": {"size": {"$toInt": "$size"}}}]};
    rig.app.run_command(view).await.unwrap();
    rig.app.run_command(doc! {"profile": 2}).await.unwrap();
    rig.assert_holds("t").await;
    let asked = rig.table("system.profile").distinct("command.find", doc! {}).await.unwrap();
    assert_eq!(asked, ["t".into()]);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_database_out_of_reach_is_unusable_until_it_is_granted() {
    let server = MongoDb::builder().login().start().await.unwrap();
    server.add_user("sync", Vec::new()).await.unwrap();
    let grant = |role: &str, db: &str| doc! {"grantRolesToUser": "sync", "roles": [{"role": role, "db": db}]};
    server.admin(grant("readWrite", "app")).await.unwrap();
    server.admin(grant("read", "other")).await.unwrap();
    let (url, names) = (server.url_as("sync"), ["t", "other.u", "hidden.v%"]);
    let mut rig = Rig::by(connector(&url, PostImages::Off), server, &names).await;
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.assert_holds("t").await;
    let catalog = rig.connection.describe(&wanted(&names)).await.unwrap();
    assert_eq!((catalog.tables.len(), catalog.unusable.len()), (1, 2));

    // This connection's stream leaves them out, so it must never call them usable.
    rig.server.admin(grant("readAnyDatabase", "admin")).await.unwrap();
    assert!(rig.connection.describe(&wanted(&names)).await.unwrap_err().is_transient());
    rig.connection = connect(&connector(&url, PostImages::Off)).await;
    assert_eq!(rig.connection.describe(&wanted(&names)).await.unwrap().unusable, []);
    rig.resume().await;
    rig.app.client().database("other").collection("u").insert_one(doc! {}).await.unwrap();
    rig.catch_up().await;
    assert_eq!(rig.log.rows("u").len(), 1);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_8_a_copy_outlasts_the_default_time_limit() {
    let rig = Rig::on(MongoDb::builder().version(8).login().start().await.unwrap(), &["t"]).await;
    fill(&rig, "t", 400).await;
    // `root` is exempt from the limit.
    rig.server.add_user("sync", Vec::new()).await.unwrap();
    rig.server.admin(doc! {"grantRolesToUser": "sync", "roles": ["readWriteAnyDatabase"]}).await.unwrap();
    let rig = Rig::by(connector(&rig.server.url_as("sync"), PostImages::Off), rig.server, &["t"]).await;
    rig.server
        .admin(doc! {"setClusterParameter": {"defaultMaxTimeMS": {"readOperations": 20}}})
        .await
        .unwrap();
    assert_eq!(rig.copy("t", RowScope::Whole).await.len(), 400_000);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_8_a_clone_is_copied_once_it_is_whole() {
    let mut rig = Rig::on(MongoDb::builder().version(8).start().await.unwrap(), &["t"]).await;
    fill(&rig, "staged", 100).await;
    rig.catch_up().await;
    let (app, clone) =
        (rig.app.clone(), doc! {"cloneCollectionAsCapped": "staged", "toCollection": "t", "size": 1 << 30});
    let cloning = tokio::spawn(async move { app.run_command(clone).await });
    rig.until(|log| log.recopies == ["t"]).await;
    let table = rig.connection.describe(&wanted(&["t"])).await.unwrap().tables.remove(0);
    let selection = Selection { table: &table, needed: &[true, true], extent: &RowScope::Whole };
    let copy = async || match rig.snapshot(WhenAwaited::Renew).await.read(&selection, 1).await {
        Err(Error::Busy(_)) => None,
        chunks => Some(chunks.unwrap().try_concat().await.unwrap().len()),
    };
    assert_eq!(wait_for("a copy", copy).await.unwrap(), 100_000);
    cloning.await.unwrap().unwrap();
}

/// Once `is_armed`, the next connection to ask a change stream for more stays open and carries nothing.
async fn lose_one_flow(listener: TcpListener, target: String, is_armed: Arc<AtomicBool>) {
    while let Ok((client, _)) = listener.accept().await {
        let Ok(server) = TcpStream::connect(&target).await else { return };
        let ((mut asks, mut hears), (mut says, mut is_asked)) = (client.into_split(), server.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut says, &mut hears).await });
        let is_armed = is_armed.clone();
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = asks.read(&mut buffer).await {
                let is_of_stream = String::from_utf8_lossy(&buffer[..length]).contains("$cmd.aggregate");
                if !(is_of_stream && is_armed.swap(false, Ordering::SeqCst)) {
                    _ = is_asked.write_all(&buffer[..length]).await;
                }
            }
        });
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_stream_whose_connection_goes_silent_fails_and_resumes() {
    let (server, listener) =
        (MongoDb::start().await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("mongodb://{}/app?directConnection=true", listener.local_addr().unwrap());
    let (target, is_armed) =
        (server.url().split('/').nth(2).unwrap().to_owned(), Arc::<AtomicBool>::default());
    tokio::spawn(lose_one_flow(listener, target, is_armed.clone()));
    let mut rig = Rig::by(connector(&url, PostImages::Off), server, &["t"]).await;
    rig.catch_up().await;
    is_armed.store(true, Ordering::SeqCst);
    let error = loop {
        match rig.next().await {
            Ok(events) => events.into_iter().for_each(|event| rig.log.apply(event)),
            Err(error) => break error,
        }
    };
    assert!(error.is_transient() && error.to_string().contains("silent"), "{error}");
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.resume().await;
    rig.assert_holds("t").await;
}
