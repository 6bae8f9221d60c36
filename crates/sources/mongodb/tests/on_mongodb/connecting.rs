//! Logins, TLS, what is refused, and what is kept in the source.

use std::process::Command;
use std::sync::Arc;

use bucketsync_mongodb::PostImages;
use bucketsync_source_api::{
    Confirmation, Connection, Connector, ControlRecord, Error, Finding, ReaderLock, Severity,
};
use bucketsync_testkit::{MongoDb, Port, Process, Proxy, Source, wait_for};
use mongodb::bson::doc;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Rig, connect, connector, wanted};

async fn check(url: &str, post_images: PostImages, names: &[&str]) -> Vec<Finding> {
    connector(url, post_images).check(&wanted(names), None).await.unwrap()
}

/// Runs a fix as `mongosh` would.
async fn run(server: &MongoDb, fix: &str) {
    for statement in fix[fix.find("db.get").unwrap()..].split("; ") {
        let (database, call) =
            statement.strip_prefix("db.getSiblingDB(\"").unwrap().split_once("\").").unwrap();
        let (method, arguments) = call.strip_suffix(')').unwrap().split_once('(').unwrap();
        let arguments: Vec<mongodb::bson::Bson> = serde_json::from_str(&format!("[{arguments}]")).unwrap();
        let command = match (method, arguments[0].as_document()) {
            ("createRole", Some(role)) => {
                doc! {method: role.get("role"), "privileges": role.get("privileges"), "roles": role.get("roles")}
            }
            ("runCommand", Some(command)) => command.clone(),
            _ => doc! {method: &arguments[0], "roles": &arguments[1]},
        };
        server.database().await.unwrap().client().database(database).run_command(command).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_each_missing_grant_is_found_and_its_statement_mends_it() {
    let server = MongoDb::builder().login().tls().start().await.unwrap();
    let app = server.database().await.unwrap();
    app.collection("t").insert_one(doc! {}).await.unwrap();
    app.client().database("other").collection("u").insert_one(doc! {}).await.unwrap();
    server.add_user("sync", Vec::new()).await.unwrap();
    let (url, names) = (server.url_as("sync"), ["t", "other.u"]);
    for (post_images, severity, count) in [
        (PostImages::Off, Severity::Error, 4),
        (PostImages::AutoConfigure, Severity::Warning, 2),
        (PostImages::ReadOnly, Severity::Warning, 2),
    ] {
        let findings = check(&url, post_images, &names).await;
        assert!(findings.len() == count && findings.iter().all(|it| it.severity == severity), "{findings:?}");
        for finding in findings {
            run(&server, &finding.fix).await;
        }
        assert_eq!(check(&url, post_images, &names).await, []);
    }
    let mut rig = Rig::by(connector(&url, PostImages::Off), server, &names).await;
    rig.table("t").delete_many(doc! {}).await.unwrap();
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.assert_holds("t").await;

    let refusal = async |url: String| connector(&url, PostImages::Off).connect().await.err().unwrap();
    assert!(
        matches!(refusal(url.replace("test-only", "wrong")).await, Error::Lasting(why) if why.contains("login"))
    );
    let (trusting, _) = url.split_once("&tlsCAFile").unwrap();
    assert!(refusal(trusting.into()).await.to_string().contains("certificate"));
    let anonymous = url.replace("sync:test-only@", "").replace("&authSource=admin", "");
    assert!(check(&anonymous, PostImages::Off, &names).await[0].problem.contains("wants a login"));
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_powersyncs_user_keeps_the_record_in_powersyncs_collection() {
    let server = MongoDb::builder().login().start().await.unwrap();
    let privilege = |name: &str, actions: &[&str]| doc! {"resource": {"db": "app", "collection": name}, "actions": actions};
    let reads = privilege("", &["find", "changeStream", "listCollections", "collMod"]);
    let writes = privilege("_powersync_checkpoints", &["insert", "update", "remove"]);
    server.add_user("sync", vec![reads, writes]).await.unwrap();
    let url = server.url_as("sync");
    let mut rig = Rig::by(connector(&url, PostImages::AutoConfigure), server, &["t"]).await;
    rig.table("t").insert_one(doc! {}).await.unwrap();
    let known = rig.connection.identify(None).await.unwrap();
    let [warning] = &check(&url, PostImages::AutoConfigure, &["t"]).await[..] else { panic!() };
    run(&rig.server, &warning.fix).await;
    assert_eq!(connect(&connector(&url, PostImages::Off)).await.identify(None).await.unwrap(), known);

    rig.assert_holds("t").await;
    let are_on = async || (check(&url, PostImages::ReadOnly, &["t"]).await.len() == 1).then_some(());
    rig.follow_during(wait_for("post-images to be turned on", are_on)).await.unwrap();

    // PowerSync Service does this when it starts. New connections then use the collection that has been granted.
    rig.table("_powersync_checkpoints").delete_many(doc! {}).await.unwrap();
    let ended =
        wait_for("the connection to end", async || rig.connection.record().await.err()).await.unwrap();
    assert!(ended.to_string().contains("another collection"), "{ended}");
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_standalone_server_an_uninitiated_set_and_a_sharded_cluster_are_refused_by_name() {
    let standalone = MongoDb::builder().standalone().start().await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    let [config, router] = [(); 2].map(|()| Port::reserve().unwrap());
    let spawn = |program, port: &Port, arguments: &[String]| {
        let mut command = Command::new(standalone.program(program));
        command
            .args(["--bind_ip=127.0.0.1", "--nounixsocket", &format!("--port={}", port.number())])
            .args(arguments);
        Process::spawn(&mut command, &dir.path().join("log"), Signal::SIGKILL).unwrap()
    };
    let dbpath = format!("--dbpath={}", dir.path().display());
    let _config = spawn("mongod", &config, &["--configsvr".into(), "--replSet=c".into(), dbpath]);
    let url = format!("mongodb://{}/?directConnection=true", config.address());
    let set =
        doc! {"_id": "c", "configsvr": true, "members": [{"_id": 0, "host": config.address().to_string()}]};
    for options in ["", "?replicaSet=c", "?directConnection=true"] {
        let source = connector(&format!("mongodb://{}/app{options}", config.address()), PostImages::Off);
        let says_so =
            async || source.connect().await.err().filter(|it| it.to_string().contains("not been initiated"));
        wait_for("the cause to be named", says_so).await.unwrap();
    }
    let admin = mongodb::Client::with_uri_str(url).await.unwrap().database("admin");
    wait_for("the set", async || admin.run_command(doc! {"replSetInitiate": &set}).await.ok()).await.unwrap();
    let _router = spawn("mongos", &router, &[format!("--configdb=c/{}", config.address())]);

    let plain = standalone.url().replace("?directConnection=true", "");
    for (url, kind) in [(plain, "standalone"), (format!("mongodb://{}/app", router.address()), "sharded")] {
        let source = connector(&url, PostImages::Off);
        let findings =
            wait_for("an answer", async || source.check(&wanted(&["t"]), None).await.ok()).await.unwrap();
        assert!(
            findings[0].severity == Severity::Error && findings[0].problem.contains(kind),
            "{findings:?}"
        );
        assert!(matches!(source.connect().await, Err(Error::Lasting(why)) if why.contains(kind)));
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_what_has_no_change_stream_is_unusable() {
    let rig = Rig::start(&[]).await;
    rig.table("t").insert_one(doc! {}).await.unwrap();
    rig.app.run_command(doc! {"create": "view", "viewOn": "t"}).await.unwrap();
    rig.app.run_command(doc! {"create": "series", "timeseries": {"timeField": "at"}}).await.unwrap();
    let describe = async |names: &[&str]| {
        let catalog = rig.connection.describe(&wanted(names)).await.unwrap();
        let tables = catalog.tables.into_iter().map(|it| it.name.name);
        Vec::from_iter(tables.chain(catalog.unusable.into_iter().map(|it| format!("!{}", it.name.name))))
    };
    assert_eq!(describe(&["%"]).await, ["t", "!series"]);
    assert_eq!(
        describe(&["absent", "view", "_bucketsync", "a b.c"]).await,
        ["absent", "!c", "!_bucketsync", "!view"]
    );
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_the_record_changes_only_from_the_revision_that_was_read() {
    let rig = Rig::start(&[]).await;
    let (store, absent) = (&rig.connection, ControlRecord::default());
    assert!(store.update_record(&absent, "a", json!({"$b": u64::MAX})).await.unwrap());
    assert!(!store.update_record(&absent, "a", json!(2)).await.unwrap());
    let first = store.record().await.unwrap();
    assert_eq!((first.revision, &first.fields["a"]), (1, &json!({"$b": u64::MAX})));
    assert!(store.update_record(&first, "a", Value::Null).await.unwrap());
    assert!(!store.update_record(&first, "c", json!(3)).await.unwrap());
    assert!(store.record().await.unwrap().fields.is_empty());
    store.drop_record().await.unwrap();
    assert!(!store.update_record(&first, "c", json!(3)).await.unwrap());
    assert_eq!(store.record().await.unwrap().revision, 0);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_the_lease_goes_to_a_successor_or_the_owner_and_ends_the_holders_connection() {
    let server = MongoDb::start().await.unwrap();
    let lock = async |incarnation, rank, is_owner| {
        let connection = connect(&connector(&server.url(), PostImages::Off)).await;
        (connection.lock(incarnation, rank, is_owner).await.unwrap(), connection)
    };
    let (held, first) = lock(1, 10, false).await;
    assert_eq!((held, lock(1, 9, true).await.0), (ReaderLock::Held, ReaderLock::Busy));
    let (taken, other) = lock(2, 99, false).await;
    assert_eq!(taken, ReaderLock::Taken(other.lock_holder().await.unwrap().unwrap()));
    let (held, _second) = lock(1, 11, false).await;
    assert_eq!(held, ReaderLock::Held);
    wait_for("the first to end", async || first.record().await.err()).await.unwrap();
    assert_eq!(lock(2, 0, true).await.0, ReaderLock::Held);
    wait_for("the release", async || other.lock_holder().await.unwrap().is_none().then_some(()))
        .await
        .unwrap();

    let dead = doc! {"_id": "bucketsync.lease", "cluster": "dead", "renewed": mongodb::bson::DateTime::now()};
    server.database().await.unwrap().collection("_bucketsync").insert_one(dead).await.unwrap();
    assert_eq!(lock(3, 0, false).await.0, ReaderLock::Held);
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_two_databases_of_one_server_are_two_instances() {
    let server = MongoDb::builder().start().await.unwrap();
    let instance = async |database: &str| {
        let mut connector = connector(&server.url(), PostImages::Off);
        connector.0.database = database.into();
        connect(&connector).await.instance().await.unwrap()
    };
    assert_eq!(instance("app").await, instance("app").await);
    assert_ne!(instance("app").await, instance("staging").await);
}

/// A connection whose address has just moved to another server, and all that must outlive it.
async fn left_behind() -> (Arc<dyn Connection>, impl Sized) {
    let (old, new) = (MongoDb::start().await.unwrap(), MongoDb::start().await.unwrap());
    let address_of = |server: &MongoDb| server.url().split('/').nth(2).unwrap().parse().unwrap();
    let proxy = Proxy::start(address_of(&old)).await.unwrap();
    let url = format!("mongodb://{}/app?directConnection=true", proxy.address());
    let connection = connect(&connector(&url, PostImages::Off)).await;
    connection.emit_marker(b"here").await.unwrap();
    proxy.retarget(address_of(&new));
    (connection, (old, new, proxy))
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_server_is_left_when_its_address_leads_to_another() {
    let (connection, _servers) = left_behind().await;
    let has_left = async || {
        connection.emit_marker(b"late").await.err().filter(|it| it.to_string().contains("another server"))
    };
    wait_for("it to be left", has_left).await.unwrap();
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_server_that_was_just_left_confirms_no_write() {
    let (connection, _servers) = left_behind().await;
    let error = connection.confirm_primary().await.unwrap_err();
    assert!(error.to_string().contains("another server"), "{error}");
    assert!(connection.emit_marker(b"late").await.is_err());
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_no_write_is_confirmed_while_new_connections_are_refused() {
    let server = MongoDb::start().await.unwrap();
    let proxy = Proxy::start(server.url().split('/').nth(2).unwrap().parse().unwrap()).await.unwrap();
    let url =
        format!("mongodb://{}/app?directConnection=true&serverSelectionTimeoutMS=2000", proxy.address());
    let connection = connect(&connector(&url, PostImages::Off)).await;
    assert_eq!(connection.confirm_primary().await, Ok(Confirmation::Given));
    // Open connections stay.
    let closed = Proxy::start(proxy.address()).await.unwrap();
    closed.refuse(true);
    proxy.retarget(closed.address());
    assert!(matches!(connection.confirm_primary().await, Ok(Confirmation::Withheld(_))));
    connection.clock().await.unwrap();
}
