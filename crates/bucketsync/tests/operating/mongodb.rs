//! Every command on a MongoDB source, and what a tablet holds after random changes to its collections.

use std::collections::BTreeMap;
use std::process::{Command, Output};
use std::time::Duration;

use bucketsync_client::Connection;
use bucketsync_testkit::{Cluster, MongoDb, Source, await_archive, wait_for};
use futures::TryStreamExt;
use itertools::Itertools;
use mongodb::bson::{Bson, Document, RawDocumentBuf, doc, rawdoc};
use mongodb::{Collection, Database};
use rand::prelude::*;
use serde_json::json;

use crate::archive::{Bucket, assert_no_fault, await_marker};
use crate::support::*;

fn config(query: &str) -> String {
    format!("config: {{edition: 3}}\nstreams:\n  jobs:\n    auto_subscribe: true\n    query: {query}\n")
}

const MY_JOBS: &str =
    "SELECT _id AS id, * FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())";

fn job(id: i32) -> Document {
    let crew = ["north", "south"][id as usize % 2];
    doc! {"_id": id, "crew": crew, "title": format!("job {id}"), "private": id % 4 == 0}
}

async fn filled() -> (MongoDb, Database) {
    let server = MongoDb::start().await.unwrap();
    let app = server.database().await.unwrap();
    app.collection("members").insert_one(doc! {"user_id": "ada", "crew": "north"}).await.unwrap();
    app.collection("jobs").insert_many((1..=400).map(job)).await.unwrap();
    (server, app)
}

async fn start(server: &MongoDb, query: &str) -> Cluster {
    Cluster::builder(BINARY, server, &config(query)).voters(1).start().await.unwrap()
}

fn id_of(document: &Document) -> String {
    document.get_object_id("_id").map_or_else(|_| document.get("_id").unwrap().to_string(), |id| id.to_hex())
}

async fn titles(app: &Database, filter: Document) -> BTreeMap<String, String> {
    let jobs = app.collection::<Document>("jobs").find(filter).await.unwrap();
    let title = |job: Document| (id_of(&job), job.get_str("title").unwrap().to_owned());
    jobs.map_ok(title).try_collect().await.unwrap()
}

async fn adas_titles(app: &Database) -> BTreeMap<String, String> {
    let crews =
        app.collection::<Document>("members").distinct("crew", doc! {"user_id": "ada"}).await.unwrap();
    titles(app, doc! {"crew": {"$in": crews}}).await
}

/// Connects again, and reads until the tablet holds exactly these jobs.
async fn sync(device: &mut Device, cluster: &Cluster, expected: &BTreeMap<String, String>) -> Connection {
    let catch_up = async {
        loop {
            let Some(mut connection) = device.connect(&cluster.node(0).url()).await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            while device.complete(&mut connection).await.is_some() {
                if device.titles("jobs") == *expected {
                    return connection;
                }
            }
        }
    };
    let connection = tokio::time::timeout(Duration::from_secs(90), catch_up).await;
    assert_eq!(device.titles("jobs"), *expected);
    connection.expect("no checkpoint came")
}

pub fn offline(cluster: &Cluster, args: &[&str]) -> Output {
    Command::new(BINARY).args(args).arg("--config").arg(cluster.config_path()).output().unwrap()
}

/// How many records name a cluster as their owner.
async fn owners(app: &Database) -> u64 {
    app.collection::<Document>("_bucketsync")
        .count_documents(doc! {"fields": {"$regex": "\"owner\""}})
        .await
        .unwrap()
}

#[tokio::test]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn strings_join_ids_after_an_upgrade_from_release_0_5_0_until_a_deploy_says_otherwise() {
    let server = MongoDb::start().await.unwrap();
    let (app, crew) = (server.database().await.unwrap(), mongodb::bson::oid::ObjectId::new());
    app.collection("members").insert_one(doc! {"user_id": "ada", "crew": crew.to_hex()}).await.unwrap();
    let jobs = [
        doc! {"_id": 1, "crew": crew, "title": "id"},
        doc! {"_id": 2, "crew": crew.to_hex(), "title": "string"},
    ];
    app.collection("jobs").insert_many(jobs).await.unwrap();
    let (old, unnamed) = (std::env::var("RELEASE_0_5_0").unwrap(), config(MY_JOBS));
    let cluster = Cluster::builder(BINARY, &server, &unnamed).voters(1).build().unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    node.set_binary(old.into());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
    node.set_binary(BINARY.into());
    node.restart().unwrap();
    let is_listed = async || {
        let status = node.admin_output(&["status", "--json"]).await.ok()?;
        String::from_utf8_lossy(&status.stdout).contains("`matches: source`").then_some(())
    };
    wait_for("the queries in `status`", is_listed).await.unwrap();
    assert_has(
        &format!("{:#}", node.deploy(&format!("{unnamed}# Edited\n")).await.unwrap_err()),
        "`matches: source`",
    );

    let named = |meaning| unnamed.replace("edition: 3", &format!("edition: 3, matches: {meaning}"));
    let cast = named("source").replace("SELECT crew", "SELECT CAST(crew AS text)");
    for (nth, (text, has_both)) in
        [(unnamed.clone(), true), (named("source"), false), (named("powersync"), true), (cast, true)]
            .into_iter()
            .enumerate()
    {
        node.deploy(&text).await.unwrap();
        let rename = doc! {"$set": {"title": format!("after deploy {nth}")}};
        app.collection::<Document>("jobs").update_many(doc! {}, rename).await.unwrap();
        let wanted = if has_both { titles(&app, doc! {}).await } else { adas_titles(&app).await };
        sync(&mut device, &cluster, &wanted).await;
    }

    // The first config's meaning outlasts both its buckets and the disk.
    node.deploy(&named("source")).await.unwrap();
    node.admin(&["rollback", "1"]).await.unwrap();
    for step in ["the rollback", "the empty disk"] {
        app.collection::<Document>("jobs")
            .update_many(doc! {}, doc! {"$set": {"title": step}})
            .await
            .unwrap();
        sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
        node.wipe().unwrap();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_equal_numbers_of_any_type_give_one_row_of_totals() {
    let server = MongoDb::start().await.unwrap();
    let decimals = ["7", "7.0", "2.50", "20000000000000000001", "20000000000000000001.0"];
    let decimals = decimals.map(|it| Bson::Decimal128(it.parse().unwrap()));
    let prices = [7.into(), 7.0.into(), 2.5.into(), "7.0".into()].into_iter().chain(decimals);
    let jobs = prices.map(|price| doc! {"price": price, "title": "job"});
    server.database().await.unwrap().collection("jobs").insert_many(jobs).await.unwrap();
    let query = "SELECT price AS id, count(*) AS n, max(title) AS title FROM jobs GROUP BY price";
    let cluster = start(&server, query).await;
    let mut device = Device::new(&cluster);
    let mut connection = device.connect(&cluster.node(0).url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    let count = |data| serde_json::from_str::<serde_json::Value>(data).unwrap()["n"].clone();
    let counts = BTreeMap::from_iter(device.tablet.rows().map(|(row, data)| (&*row.id, count(data))));
    assert_eq!(json!(counts), json!({"7": 4, "2.5": 2, "7.0": 1, "20000000000000000001": 2}));
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_an_operator_can_validate_explain_verify_deploy_and_tear_down() {
    let (server, app) = filled().await;
    let unstarted = Cluster::builder(BINARY, &server, &config(MY_JOBS)).voters(1).build().unwrap();
    assert!(offline(&unstarted, &["validate", "--deny-warnings"]).status.success());
    let schema = offline(&unstarted, &["generate", "schema", "--output", "dart"]);
    assert_has(
        str::from_utf8(&[schema.stdout, schema.stderr].concat()).unwrap(),
        "Column.text('title'),\n    Column.integer('private'),",
    );
    assert_eq!(app.list_collection_names().await.unwrap().len(), 2);

    let cluster = start(&server, MY_JOBS).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let _connection = sync(&mut device, &cluster, &adas_titles(&app).await).await;
    let status = node.admin(&["status"]).await.unwrap();
    assert!(!status.contains("Postgres") && !status.contains("WAL"), "{status}");
    assert_eq!(node.status().await.unwrap()["problems"], json!([]));
    let about =
        async |key| node.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", key]).await.unwrap();
    assert_has(&about("2").await, "Device tablet-1 was sent the row as it is now");
    assert_has(&about("1").await, r#"the row's `crew` is "south""#);
    assert_has(&about("none").await, "has no row with that key");
    let columns = json!([["_id", "integer"], ["crew", "text"], ["title", "text"], ["private", "integer"]]);
    assert_eq!(json(node, &["generate", "schema"]).await["tables"]["jobs"], columns);
    node.admin(&["verify"]).await.unwrap();

    // The new config reads a collection that the stream has left out so far, while it is being written.
    let old = app.collection::<Document>("old_jobs");
    old.insert_many((1000..3000).map(job)).await.unwrap();
    let edit = async {
        for id in 1000..1200 {
            old.update_one(doc! {"_id": id}, doc! {"$set": {"title": "edited"}}).await.unwrap();
        }
    };
    let both = config(MY_JOBS)
        + "  old:\n    auto_subscribe: true\n    query: SELECT _id AS id, title FROM old_jobs\n";
    std::fs::write(unstarted.sync_config_path(), &both).unwrap();
    let preview =
        node.admin(&["deploy", "--dry-run", unstarted.sync_config_path().to_str().unwrap()]).await.unwrap();
    assert_has(&preview, "2,000");
    tokio::join!(node.deploy(&both), edit).0.unwrap();
    app.collection("jobs").insert_one(job(402)).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
    let old = device.titles("old_jobs");
    assert_eq!((old.len(), old.values().filter(|title| *title == "edited").count()), (2000, 200));
    node.admin(&["verify"]).await.unwrap();

    assert_has(&failure(offline(&cluster, &["teardown", "--yes"])), "a running cluster reads");
    node.kill();
    assert_eq!(owners(&app).await, 1);
    assert!(offline(&cluster, &["teardown", "--yes"]).status.success());
    assert_eq!(owners(&app).await, 0);
    let next = Cluster::builder(BINARY, &server, &both).voters(1).start().await.unwrap();
    next.node(0).admin(&["teardown", "--yes"]).await.unwrap();
    assert_eq!(owners(&app).await, 0);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_another_database_waits_for_adopt_and_then_costs_only_what_differs() {
    let ((old, app), (new, copy)) = tokio::join!(filled(), filled());
    let cluster = start(&old, MY_JOBS).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let before = adas_titles(&app).await;
    sync(&mut device, &cluster, &before).await;
    copy.collection::<Document>("jobs")
        .update_one(doc! {"_id": 2}, doc! {"$set": {"title": "moved"}})
        .await
        .unwrap();
    let settings = std::fs::read_to_string(cluster.config_path()).unwrap();
    std::fs::write(cluster.config_path(), settings.replace(&old.url(), &new.url())).unwrap();
    node.restart().unwrap();
    let waits = async || {
        node.status().await.ok()?["problems"].to_string().contains("is not the database").then_some(())
    };
    wait_for("the problem", waits).await.unwrap();
    node.admin(&["adopt", "--yes"]).await.unwrap();
    device.tablet.take_counters();
    sync(&mut device, &cluster, &adas_titles(&copy).await).await;
    assert_eq!((device.tablet.counters().puts, device.tablet.counters().clears), (1, 0));
    node.admin(&["verify"]).await.unwrap();
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_renamed_field_opens_no_filter_and_a_mask_beside_a_star_is_refused() {
    let (server, app) = filled().await;
    let query = "SELECT _id AS id, title FROM jobs WHERE private IS NOT TRUE";
    let cluster = start(&server, query).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    sync(&mut device, &cluster, &titles(&app, doc! {"private": false}).await).await;
    let jobs = app.collection::<Document>("jobs");
    jobs.update_many(doc! {"_id": {"$lte": 8}}, doc! {"$rename": {"private": "hidden"}}).await.unwrap();
    sync(&mut device, &cluster, &titles(&app, doc! {"private": false}).await).await;
    let is_shown =
        async || Some(node.admin(&["status"]).await.ok()?).filter(|it| it.contains("optional-fields"));
    wait_for("status to say why", is_shown).await.unwrap();

    node.deploy(&format!("# optional-fields: private\n{}", config(query))).await.unwrap();
    sync(&mut device, &cluster, &titles(&app, doc! {"private": {"$ne": true}}).await).await;
    let masked = config("SELECT *, _id AS id, '***' AS title FROM jobs");
    assert_has(&format!("{:#}", node.deploy(&masked).await.unwrap_err()), "unmasked if it were renamed");
    node.deploy(&format!("# optional-fields: title\n{masked}")).await.unwrap();
    let hidden = titles(&app, doc! {}).await.into_keys().map(|id| (id, "***".into()));
    sync(&mut device, &cluster, &hidden.collect()).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_document_that_cannot_be_read_lifts_no_denial() {
    let (server, app) = filled().await;
    let query = "SELECT _id AS id, title FROM jobs WHERE crew NOT IN (SELECT crew FROM bans)";
    app.create_collection("bans").await.unwrap();
    let cluster = start(&server, query).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
    // MongoDB stores a field's name that is not valid UTF-8.
    let ban = rawdoc! {"_id": 1, "crew": "north", "~": 1}.into_bytes();
    let ban = Vec::from_iter(ban.into_iter().map(|byte| if byte == b'~' { 0xff } else { byte }));
    let insert = rawdoc! {"insert": "bans", "documents": [RawDocumentBuf::from_bytes(ban).unwrap()]};
    app.run_raw_command(insert).await.unwrap();
    sync(&mut device, &cluster, &BTreeMap::new()).await;
    let is_problem =
        async || node.status().await.ok()?["problems"].to_string().contains("not valid BSON").then_some(());
    wait_for("status to say why", is_problem).await.unwrap();
    app.collection::<Document>("bans").delete_many(doc! {}).await.unwrap();
    sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_deploy_with_a_misspelt_collection_is_refused() {
    let (server, app) = filled().await;
    let cluster = start(&server, MY_JOBS).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let refusal = node.deploy(&config(&MY_JOBS.replace("jobs", "jbos AS jobs"))).await.unwrap_err();
    assert_has(&format!("{refusal:#}"), "app.jbos does not exist");
    // One that only adds a stream takes no row away.
    node.deploy(&(config(MY_JOBS) + "  later:\n    query: SELECT _id AS id FROM later\n")).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_denial_whose_collection_is_gone_holds_its_readers() {
    let (server, app) = filled().await;
    let unless =
        |bans| format!("SELECT _id AS id, title FROM jobs WHERE crew NOT IN (SELECT crew FROM {bans})");
    app.collection("bans").insert_one(doc! {"crew": "north"}).await.unwrap();
    let cluster = start(&server, &unless("bans")).await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let allowed = async || titles(&app, doc! {"crew": "south"}).await;
    let mut connection = sync(&mut device, &cluster, &allowed().await).await;
    let refusal = node.deploy(&config(&unless("misspelt"))).await.unwrap_err();
    assert_has(&format!("{refusal:#}"), "a denial reads app.misspelt");

    let rename = async |from: &str, to: &str| {
        server.admin(doc! {"renameCollection": from, "to": to}).await.unwrap();
    };
    rename("app.bans", "app.old").await;
    let is_held = async || {
        node.status().await.ok()?["problems"].to_string().contains("a denial reads app.bans").then_some(())
    };
    wait_for("the hold", is_held).await.unwrap();
    app.collection("jobs").insert_one(job(401)).await.unwrap();
    rename("app.old", "app.bans").await;
    let expected = allowed().await;
    while device.titles("jobs") != expected && device.complete(&mut connection).await.is_some() {
        assert!(!device.titles("jobs").contains_key("2"));
    }
    sync(&mut device, &cluster, &expected).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_denial_holds_through_a_backlog_in_which_its_collection_was_gone() {
    let (server, app) = filled().await;
    let bans = app.collection::<Document>("bans");
    bans.insert_one(doc! {"crew": "north"}).await.unwrap();
    let cluster =
        start(&server, "SELECT _id AS id, title FROM jobs WHERE crew NOT IN (SELECT crew FROM bans)").await;
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let allowed = async || titles(&app, doc! {"crew": "south"}).await;
    for (first, is_drop_seen) in [(1000, false), (20_000, true)] {
        let mut connection = sync(&mut device, &cluster, &allowed().await).await;
        if is_drop_seen {
            bans.drop().await.unwrap();
            let is_held =
                async || node.status().await.ok().filter(|it| it.to_string().contains("a denial reads"));
            wait_for("the hold", is_held).await.unwrap();
        }
        // Each batch of the stream is late, so descriptions are ahead of it, and there is time to publish it.
        let delay = doc! {
            "failCommands": ["getMore"], "blockConnection": true, "blockTimeMS": 700, "appName": "bucketsync",
        };
        let set_delay = |mode: &str| doc! {"configureFailPoint": "failCommand", "mode": mode, "data": &delay};
        server.admin(set_delay("alwaysOn")).await.unwrap();
        node.pause().unwrap();
        bans.drop().await.unwrap();
        app.collection("jobs").insert_many((first..first + 9000).map(job)).await.unwrap();
        bans.insert_one(doc! {"crew": "north"}).await.unwrap();
        app.collection("jobs").insert_one(job(first + 9001)).await.unwrap();
        node.resume().unwrap();
        let expected = allowed().await;
        while device.titles("jobs") != expected {
            device.complete(&mut connection).await.expect("the stream ended");
            assert!(!device.titles("jobs").contains_key("2"), "a banned job was sent");
        }
        server.admin(set_delay("off")).await.unwrap();
    }
}

/// One random change to a synced collection, or to one that may take its place.
async fn migrate(app: &Database, random: &mut StdRng, step: i32) {
    let [name, other] = [(); 2].map(|()| *["jobs", "jobs", "members", "spare"].choose(random).unwrap());
    let (table, id) = (app.collection::<Document>(name), random.random_range(1..400));
    let retitle = doc! {"$set": {"title": format!("step {step}"), "user_id": "ada"}};
    let sample = doc! {"$match": {"$expr": {"$ne": [{"$mod": [{"$toHashedIndexKey": "$_id"}, 5]}, i64::from(step % 5)]}}};
    let rename = async |from, to| {
        let rename =
            doc! {"renameCollection": format!("app.{from}"), "to": format!("app.{to}"), "dropTarget": true};
        _ = app.client().database("admin").run_command(rename).await;
    };
    let command = match random.random_range(0..24) {
        0 => doc! {"drop": name},
        1 if step % 3 == 0 => doc! {"dropDatabase": 1},
        1..4 => return rename(name, other).await,
        4..7 => doc! {"aggregate": name, "pipeline": [sample, retitle, {"$out": other}], "cursor": {}},
        7..9 => doc! {"aggregate": name, "pipeline": [sample, retitle, {"$merge": other}], "cursor": {}},
        9 => doc! {"collMod": name, "changeStreamPreAndPostImages": {"enabled": random.random::<bool>()}},
        // MongoDB 7 cannot copy a capped collection, so it does not stay one.
        10 => {
            _ = app.run_command(doc! {"convertToCapped": name, "size": 8192}).await;
            _ = table.update_many(doc! {}, doc! {"$set": {"private": true}}).await;
            _ = table.aggregate([doc! {"$out": "uncapped"}]).await;
            return rename("uncapped", name).await;
        }
        11 => doc! {"createIndexes": name, "indexes": [{"key": {"crew": 1}, "name": "crew"}]},
        12 => {
            doc! {"update": name, "updates": [{"q": {}, "u": {"$rename": {"crew": "team"}}, "multi": true}]}
        }
        13..16 => {
            doc! {"update": name, "updates": [{"q": {}, "u": {"$rename": {"team": "crew"}}, "multi": true}]}
        }
        16..19 => {
            doc! {"update": name, "updates": [{"q": {"_id": {"$lt": id}}, "u": retitle, "multi": true}]}
        }
        _ => {
            let rows = (id..id + 100)
                .map(job)
                .map(|row| Document::from_iter(row.into_iter().chain(doc! {"user_id": "ada"})));
            return drop(table.insert_many(rows).ordered(false).await);
        }
    };
    // Many are refused, as for a collection that does not exist.
    _ = app.run_command(command).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_random_migrations_leave_tablets_with_the_sources_rows() {
    let setting = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let seed = setting("MIGRATION_SEED").unwrap_or_else(rand::random);
    println!("MIGRATION_SEED={seed}");
    let (server, app) = filled().await;
    app.collection::<Document>("members").update_many(doc! {}, doc! {"$set": {"title": ""}}).await.unwrap();
    let cluster = Cluster::builder(BINARY, &server, &config(MY_JOBS)).start().await.unwrap();
    let (mut device, mut random) = (Device::new(&cluster), StdRng::seed_from_u64(seed));
    for step in 0..setting("MIGRATION_STEPS").unwrap_or(40) as i32 {
        let struck = match random.random_range(0..8) {
            0 => cluster.nodes(),
            1 => std::slice::from_ref(cluster.leader().await.unwrap()),
            _ => &[],
        };
        migrate(&app, &mut random, step).await;
        struck.iter().for_each(|node| node.kill());
        for _ in 0..random.random_range(0..5) {
            migrate(&app, &mut random, step).await;
        }
        struck.iter().for_each(|node| node.start().unwrap());
        // Only a checkpoint that has these two rows can match.
        let last =
            doc! {"_id": -1 - step, "user_id": "ada", "crew": "north", "title": format!("after {step}")};
        for name in ["members", "jobs"] {
            app.collection(name).insert_one(last.clone()).await.unwrap();
        }
        sync(&mut device, &cluster, &adas_titles(&app).await).await;
    }
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

/// Ada has the jobs of two crews, and gets changes to one that the archive lacks.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mongodb() {
    let (mut server, app) = filled().await;
    let cluster = start(&server, MY_JOBS).await;
    let (node, backup) = (cluster.node(0), server.back_up().await.unwrap());
    app.collection::<Document>("jobs").delete_one(doc! {"_id": 2}).await.unwrap();
    sync(&mut Device::new(&cluster), &cluster, &adas_titles(&app).await).await;
    node.kill();
    server.restore(&backup).await.unwrap();
    node.start().unwrap();
    wait_for("a request to adopt", async || node.admin(&["adopt", "--yes"]).await.ok()).await.unwrap();
    let has_decided = async || {
        let asks = node.status().await.ok()?.to_string().contains("seems to have been restored");
        (asks || node.is_ready().await).then_some(asks)
    };
    assert!(wait_for("the node to wait or serve", has_decided).await.unwrap(), "it serves");
    node.deploy(&config(MY_JOBS)).await.unwrap();
    node.wait_ready().await.unwrap();
    sync(&mut Device::new(&cluster), &cluster, &adas_titles(&app).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_record_that_moves_to_a_granted_collection_keeps_its_owner() {
    let server = MongoDb::builder().login().start().await.unwrap();
    let app = server.database().await.unwrap();
    app.collection("jobs").insert_one(job(1)).await.unwrap();
    let privilege = |name: &str, actions: &[&str]| doc! {"resource": {"db": "app", "collection": name}, "actions": actions};
    let writes = |name| privilege(name, &["insert", "update", "remove"]);
    let reads = privilege("", &["find", "changeStream", "listCollections", "collMod"]);
    server.add_user("sync", vec![reads, writes("_powersync_checkpoints")]).await.unwrap();
    let builder = Cluster::builder(BINARY, &server, &config("SELECT _id AS id, * FROM jobs")).voters(1);
    let builder =
        builder.configure(|it| it["replication"]["connections"][0]["uri"] = server.url_as("sync").into());
    let _cluster = builder.start().await.unwrap();

    server
        .admin(doc! {"grantPrivilegesToRole": "sync", "privileges": [writes("_bucketsync")]})
        .await
        .unwrap();
    app.collection::<Document>("_powersync_checkpoints").delete_many(doc! {}).await.unwrap();
    let own = app.collection::<Document>("_bucketsync");
    let has_owner = async || own.find_one(doc! {"fields": {"$regex": "\"owner\""}}).await.unwrap();
    wait_for("the record to name its owner", has_owner).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_tablet_ahead_of_the_archive_downloads_only_the_buckets_that_were_written() {
    for has_post_images in [true, false] {
        let ((server, app), bucket) = (filled().await, Bucket::folder());
        let jobs = app.collection::<Document>("jobs");
        app.collection("members").insert_one(doc! {"user_id": "ada", "crew": "south"}).await.unwrap();
        app.run_command(
            doc! {"collMod": "jobs", "changeStreamPreAndPostImages": {"enabled": has_post_images}},
        )
        .await
        .unwrap();
        let archive = json!({ "url": format!("file://{}", bucket.path("link").display()) });
        let builder = Cluster::builder(BINARY, &server, &config(MY_JOBS)).voters(1);
        let cluster = builder.configure(|config| config["archive"] = archive).start().await.unwrap();
        let (node, mut device) = (cluster.node(0), Device::new(&cluster));
        await_archive(&cluster).await;

        bucket.set_away(true);
        let retitle = async |id: i32, title: &str| {
            jobs.update_one(doc! {"_id": id}, doc! {"$set": {"title": title}}).await.unwrap()
        };
        // Checkpoints then fall within the transactions of the replay.
        let write_elsewhere = async {
            for id in (1000..).take_while(|_| has_post_images) {
                jobs.insert_one(doc! {"_id": id, "crew": "west", "title": ""}).await.unwrap();
            }
            std::future::pending().await
        };
        let lose = async {
            for title in ["first", "second"] {
                retitle(2, title).await;
                sync(&mut device, &cluster, &adas_titles(&app).await).await;
                await_marker(&cluster).await;
            }
            node.wipe().unwrap();
        };
        tokio::select! { () = lose => {}, () = write_elsewhere => {} }
        retitle(2, "first").await;
        retitle(1, "later").await;
        bucket.set_away(false);
        node.start().unwrap();
        let before = device.tablet.counters().puts;
        sync(&mut device, &cluster, &adas_titles(&app).await).await;
        assert_eq!(device.tablet.counters().puts - before, 200 + 1, "post-images: {has_post_images}");
        assert_no_fault(&device);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_collection_that_gains_a_collation_follows_it_and_is_streamed() {
    let (server, app) = filled().await;
    let cluster = start(&server, "SELECT _id AS id, title FROM jobs WHERE crew != 'SOUTH'").await;
    let (jobs, mut device) = (app.collection::<Document>("jobs"), Device::new(&cluster));
    sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
    jobs.drop().await.unwrap();
    app.run_command(doc! {"create": "jobs", "collation": {"locale": "en", "strength": 2}}).await.unwrap();
    jobs.insert_many((1..=400).map(job)).await.unwrap();
    for id in (500..540).step_by(2) {
        jobs.insert_many([job(id), job(id + 1)]).await.unwrap();
        sync(&mut device, &cluster, &titles(&app, doc! {"crew": {"$ne": "SOUTH"}}).await).await;
    }
    let status = cluster.node(0).status().await.unwrap();
    let copied = status["source"]["counters"]["rows_copied"].as_u64().unwrap_or_else(|| panic!("{status}"));
    assert!(copied < 10 * 400, "twenty writes had {copied} rows copied");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_collection_follows_a_new_strength_of_its_language() {
    let (server, app) = filled().await;
    let jobs = app.collection::<Document>("jobs");
    let replace = async |strength: i32| {
        jobs.drop().await.unwrap();
        app.run_command(doc! {"create": "jobs", "collation": {"locale": "es", "strength": strength}})
            .await
            .unwrap();
        jobs.insert_many((1..=400).map(job)).await.unwrap();
    };
    replace(3).await;
    let cluster = start(&server, "SELECT _id AS id, title FROM jobs WHERE crew != 'SOUTH'").await;
    let mut device = Device::new(&cluster);
    sync(&mut device, &cluster, &titles(&app, doc! {}).await).await;
    replace(2).await;
    sync(&mut device, &cluster, &titles(&app, doc! {"crew": {"$ne": "SOUTH"}}).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn a_config_that_is_being_replaced_sends_no_new_field_on_mongodb() {
    let (server, app) = filled().await;
    let (cluster, jobs) = (start(&server, MY_JOBS).await, app.collection::<Document>("jobs"));
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    let mut write = async |fields: Document| {
        jobs.update_many(doc! {}, doc! {"$set": fields}).await.unwrap();
        sync(&mut device, &cluster, &adas_titles(&app).await).await;
        let rows = device
            .tablet
            .rows()
            .map(|(_, data)| serde_json::from_str::<BTreeMap<String, serde_json::Value>>(data).unwrap());
        rows.map(|it| it.into_keys().join(" ")).unique().join(", ")
    };
    assert_eq!(write(doc! {"title": "before", "note": 1}).await, "_id crew id note private title");

    // It stays pending, since it also reads a collection that has yet to be made.
    let listed = config(&MY_JOBS.replace('*', "title, phone"));
    let file = cluster.sync_config_path().with_extension("next");
    std::fs::write(&file, format!("{listed}  later:\n    query: SELECT _id AS id FROM later\n")).unwrap();
    node.admin(&["deploy", "--before-migration", file.to_str().unwrap()]).await.unwrap();
    let given = "_id crew id note phone private title";
    assert_eq!(write(doc! {"title": "pending", "phone": 2, "pin": 3}).await, given);
    node.restart().unwrap();
    assert_eq!(write(doc! {"title": "restarted"}).await, given);

    // Once the deploy is called off, `*` gives every field again, also of documents that nobody writes.
    node.admin(&["rollback"]).await.unwrap();
    jobs.insert_one(doc! {"_id": 1000, "crew": "north", "title": "last", "pin": 3}).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
    assert!(device.tablet.rows().all(|(_, data)| data.contains("pin")));
}

/// Release 0.5.0 has a pending deploy that narrows `*`. Returns the fields that a tablet's rows have once the upgrade has settled, if
/// those of `while_stopped` are written before the new release starts.
async fn fields_after_an_upgrade_during_a_deploy(while_stopped: Document) -> String {
    let (server, app) = filled().await;
    let (jobs, query) = (app.collection::<Document>("jobs"), "SELECT * FROM jobs WHERE crew = 'north'");
    let cluster = Cluster::builder(BINARY, &server, &config(query)).voters(1).build().unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    node.set_binary(std::env::var("RELEASE_0_5_0").unwrap().into());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    let listed = config(&query.replace('*', "_id AS id, title"));
    let file = cluster.sync_config_path().with_extension("next");
    std::fs::write(&file, format!("{listed}  later:\n    query: SELECT _id AS id FROM later\n")).unwrap();
    node.admin(&["deploy", "--before-migration", file.to_str().unwrap()]).await.unwrap();
    node.stop().await.unwrap();
    if !while_stopped.is_empty() {
        jobs.update_many(doc! {}, doc! {"$set": while_stopped}).await.unwrap();
    }
    node.set_binary(BINARY.into());
    node.start().unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
    // It waits for the copy that learns the names.
    wait_for("a verification", async || node.admin(&["verify"]).await.ok()).await.unwrap();
    jobs.update_many(doc! {}, doc! {"$set": {"title": "upgraded", "later": 1}}).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
    let fields =
        |data| serde_json::from_str::<BTreeMap<String, serde_json::Value>>(data).unwrap().into_keys();
    device.tablet.rows().map(|(_, data)| fields(data).join(" ")).unique().join(", ")
}

#[tokio::test]
#[ignore = "needs MongoDB, and the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn an_upgrade_during_a_deploy_takes_no_field_away_from_documents_of_release_0_5_0() {
    let fields = fields_after_an_upgrade_during_a_deploy(doc! {}).await;
    assert_eq!(fields, "_id crew private title");
}

#[tokio::test]
#[ignore = "needs MongoDB, and the program of release 0.5.0, which RELEASE_0_5_0 names"]
#[should_panic(expected = "known issue")]
async fn known_issue_a_field_that_comes_before_the_first_copy_ends_passes_for_one_of_release_0_5_0() {
    let fields = fields_after_an_upgrade_during_a_deploy(doc! {"title": "stopped", "pin": 3}).await;
    assert!(!fields.contains("pin"), "known issue: {fields}");
}

/// Starts a node, dumps these collections, and has the tablet get a later job.
async fn dumped(
    server: &MongoDb,
    app: &Database,
    names: &[&str],
) -> (Cluster, Device, Vec<(Collection<Document>, Vec<Document>)>) {
    let cluster = start(server, MY_JOBS).await;
    let (mut device, mut dump) = (Device::new(&cluster), Vec::new());
    sync(&mut device, &cluster, &adas_titles(app).await).await;
    for name in names {
        let collection = app.collection::<Document>(name);
        let documents: Vec<_> = collection.find(doc! {}).await.unwrap().try_collect().await.unwrap();
        dump.push((collection, documents));
    }
    app.collection("jobs").insert_one(job(1000)).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(app).await).await;
    (cluster, device, dump)
}

/// As `mongorestore --drop` does, which goes on past a document that is there already.
async fn load(dump: Vec<(Collection<Document>, Vec<Document>)>) {
    for (collection, documents) in dump {
        collection.drop().await.unwrap();
        let outcome = collection.insert_many(documents).ordered(false).await;
        assert!(outcome.is_ok() || collection.name() == "_bucketsync");
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_dump_that_is_loaded_while_the_nodes_are_stopped_waits_for_adopt_on_mongodb() {
    let (server, app) = filled().await;
    let (cluster, mut device, dump) = dumped(&server, &app, &["jobs", "members", "_bucketsync"]).await;
    let node = cluster.node(0);
    // So the record is later than the dump's, whenever the last follow-up came.
    node.deploy(&format!("{}# Edited\n", config(MY_JOBS))).await.unwrap();
    node.stop().await.unwrap();
    load(dump).await;
    node.start().unwrap();
    crate::sharding::await_report(node, "a dump seems to have been loaded").await;
    assert!(!node.is_ready().await);
    node.admin(&["adopt", "--yes"]).await.unwrap();
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB"]
async fn a_seed_script_that_drops_every_collection_needs_nobody_on_mongodb() {
    let (server, app) = filled().await;
    let (cluster, mut device, seeds) = dumped(&server, &app, &["jobs", "members"]).await;
    for name in app.list_collection_names().await.unwrap() {
        app.collection::<Document>(&name).drop().await.unwrap();
    }
    load(seeds).await;
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
}

/// The server is sent just what `mongoimport --drop` would send it.
#[tokio::test]
#[ignore = "needs MongoDB"]
#[should_panic(expected = "known issue")]
async fn known_issue_running_nodes_follow_a_dump_on_mongodb() {
    let (server, app) = filled().await;
    let (cluster, mut device, dump) = dumped(&server, &app, &["jobs"]).await;
    load(dump).await;
    sync(&mut device, &cluster, &adas_titles(&app).await).await;
    assert!(device.titles("jobs").contains_key("1000"), "known issue: the job left with no `adopt`");
}
