//! An upgrade keeps the ids and the buckets that are right, and mends the others. `scripts/test upgrade` runs these.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_testkit::{Cluster, MongoDb, MySql, Postgres, Source, TokenSigner, wait_for};
use itertools::Itertools;
use mongodb::bson::doc;
use mongodb::bson::oid::ObjectId;

use crate::support::{BINARY, Device};

/// What the leader logs when it holds a table's readers for a copy.
const HELD: &str = "urgency=Repair";

fn config(queries: &[&str]) -> String {
    let streams = queries
        .iter()
        .enumerate()
        .map(|(nth, it)| format!("  s{nth}:\n    auto_subscribe: true\n    query: {it}\n"));
    format!("config: {{edition: 3}}\nstreams:\n{}", streams.format(""))
}

/// One node, and Ada's tablet.
struct Site(Cluster, Device);

impl Site {
    /// `release` is the variable that names the program.
    async fn start(release: &str, source: &impl Source, queries: &[&str]) -> Self {
        let cluster = Cluster::builder(BINARY, source, &config(queries)).voters(1).build().unwrap();
        cluster.node(0).set_binary(std::env::var(release).unwrap().into());
        cluster.node(0).start().unwrap();
        cluster.wait_ready().await.unwrap();
        let device = Device::new(&cluster);
        let mut site = Self(cluster, device);
        site.sync().await;
        site
    }

    /// Returns how many rows were sent.
    async fn sync(&mut self) -> u64 {
        let Self(cluster, device) = self;
        let sync = async {
            let mut connection = device.connect(&cluster.node(0).url()).await.unwrap();
            device.complete(&mut connection).await.unwrap();
        };
        tokio::time::timeout(Duration::from_secs(60), sync).await.expect("the tablet is held");
        device.tablet.take_counters().puts
    }

    /// Returns what the new release logs, once its copies and deploys have ended.
    async fn upgrade(&self) -> String {
        let node = self.0.node(0);
        node.stop().await.unwrap();
        let logged = node.log().len();
        node.set_binary(BINARY.into());
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        node.admin(&["verify"]).await.unwrap();
        wait_for("the deploy", async || {
            node.status().await.ok()?["source"]["deploy"].is_null().then_some(())
        })
        .await
        .unwrap();
        node.admin(&["verify"]).await.unwrap();
        node.log().split_off(logged)
    }

    fn ids(&self) -> BTreeMap<String, String> {
        let rows = self.1.tablet.rows().map(|(row, _)| (row.table.to_string(), &row.id)).into_group_map();
        rows.into_iter().map(|(table, ids)| (table, ids.iter().sorted().join(" "))).collect()
    }

    fn buckets(&self) -> Vec<String> {
        self.1.tablet.buckets().map(|it| it.0.to_owned()).sorted().collect()
    }

    /// The tablet is not held, keeps its buckets, and is sent no row.
    async fn assert_upgrade_goes_unnoticed(&mut self) {
        let before = (self.ids(), self.buckets());
        assert!(!before.0.is_empty());
        let log = self.upgrade().await;
        assert!(!log.contains(HELD), "{log}");
        assert_eq!((self.sync().await, (self.ids(), self.buckets())), (0, before));
    }
}

/// The second partition has its key's columns in another order.
fn partitioned(name: &str, org: &str, key: &str, own_key: &str) -> String {
    format!(
        "CREATE TABLE {name} (org {org} NOT NULL, n int NOT NULL {key}) PARTITION BY LIST (org);
         CREATE TABLE {name}_1 (org {org} NOT NULL, n int NOT NULL {own_key}); ALTER TABLE {name} ATTACH PARTITION {name}_1 FOR VALUES IN ('1');
         CREATE TABLE {name}_2 (n int NOT NULL, org {org} NOT NULL {own_key}); ALTER TABLE {name} ATTACH PARTITION {name}_2 FOR VALUES IN ('2');
         INSERT INTO {name} VALUES ('1', 2), ('2', 1);"
    )
}

fn postgres(schema: &str) -> Postgres {
    let postgres = Postgres::start().unwrap();
    postgres.sql(&format!("{schema}; CREATE PUBLICATION powersync FOR ALL TABLES")).unwrap();
    postgres
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn partitions_keep_the_ids_of_release_0_5_0_where_those_cannot_clash() {
    let key = ", PRIMARY KEY (org, n)";
    let postgres = postgres(&(partitioned("a", "text", key, "") + &partitioned("b", "text", "", key)));
    let mut site = Site::start("RELEASE_0_5_0", &postgres, &["SELECT * FROM a", "SELECT * FROM b"]).await;
    site.assert_upgrade_goes_unnoticed().await;
    let ids = site.ids();
    assert_eq!(ids["a"], r#"["1",2] [1,"2"]"#);

    let other = "bucket_definitions: {all: {data: [SELECT n AS id FROM a]}}";
    site.0.node(0).deploy(other).await.unwrap();
    site.0.node(0).admin(&["rollback"]).await.unwrap();
    site.sync().await;
    assert_eq!(site.ids(), ids);

    // The source's record has each partition's own order.
    let node = site.0.node(0);
    let record = "SELECT 1 FROM pg_largeobject_metadata WHERE encode(lo_get(oid), 'escape') ~ 'id_rules'";
    let client = postgres.client().await.unwrap();
    wait_for("the record", async || client.query(record, &[]).await.unwrap().pop()).await.unwrap();
    node.wipe().unwrap();
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    site.sync().await;
    assert_eq!(site.ids(), ids);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn rows_that_shared_an_id_under_release_0_5_0_get_ids_of_their_own() {
    let notes =
        "CREATE TABLE notes (id int PRIMARY KEY, channel text); INSERT INTO notes VALUES (1, NULL), (2, '')";
    let postgres = postgres(&(partitioned("a", "int", ", PRIMARY KEY (org, n)", "") + notes));
    let queries = ["SELECT * FROM a", "SELECT channel AS id, count(*) AS n FROM notes GROUP BY channel"];
    let mut site = Site::start("RELEASE_0_5_0", &postgres, &queries).await;
    assert_eq!(site.1.tablet.rows().count(), 2);
    site.upgrade().await;
    site.sync().await;
    assert_eq!((site.1.tablet.rows().count(), &*site.ids()["a"]), (4, "[1,2] [2,1]"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL, and the program of the last release, which RELEASE names"]
async fn a_long_decimal_that_is_only_selected_holds_nobody_after_the_last_release() {
    let mysql = MySql::start().unwrap();
    mysql.sql("CREATE TABLE jobs (id int PRIMARY KEY, owner varchar(9), price decimal(19,4)); INSERT INTO jobs VALUES (1, 'ada', 12.5)").unwrap();
    let mut site = Site::start("RELEASE", &mysql, &["SELECT * FROM jobs WHERE owner = auth.user_id()"]).await;
    site.assert_upgrade_goes_unnoticed().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB, and the program of the last release, which RELEASE names"]
async fn documents_hold_their_readers_after_the_last_release_only_if_a_key_is_a_boolean() {
    let query =
        "SELECT _id AS id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())";
    for has_boolean in [false, true] {
        let server = MongoDb::start().await.unwrap();
        let app = server.database().await.unwrap();
        let members = [doc! {"user_id": "ada", "crew": "north"}, doc! {"user_id": "ada", "crew": 1}];
        app.collection("members").insert_many(members).await.unwrap();
        let jobs = [
            doc! {"_id": "a", "crew": "north"},
            doc! {"_id": "b", "crew": 1},
            doc! {"_id": "c", "crew": true},
        ];
        app.collection::<mongodb::bson::Document>("jobs")
            .insert_many(&jobs[..2 + usize::from(has_boolean)])
            .await
            .unwrap();
        let mut site = Site::start("RELEASE", &server, &[query]).await;
        if has_boolean {
            site.upgrade().await;
            assert_eq!((site.sync().await, &*site.ids()["jobs"]), (0, "a b"));
        } else {
            site.assert_upgrade_goes_unnoticed().await;
        }
    }
}

/// The two releases spell the names of these buckets differently.
async fn a_denial_of_documents_keeps_its_buckets(release: &str) {
    const POSTS: &str = "SELECT _id AS id FROM posts WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id()) \
        AND NOT EXISTS (SELECT 1 FROM blocks WHERE blocks.user_id = auth.user_id() AND blocks.author = posts.author)";
    let server = MongoDb::start().await.unwrap();
    let app = server.database().await.unwrap();
    let (blocks, posts) = (app.collection("blocks"), app.collection("posts"));
    app.collection("members").insert_one(doc! {"user_id": "ada", "crew": "north"}).await.unwrap();
    blocks.insert_one(doc! {"user_id": "ada", "author": "bo"}).await.unwrap();
    let post = |id: &str, author: Option<&str>| doc! {"_id": id, "crew": "north", "author": author};
    posts
        .insert_many([post("a", Some("bo")), post("b", Some("cy")), post("c", Some("di")), post("d", None)])
        .await
        .unwrap();
    let mut site = Site::start(release, &server, &[POSTS]).await;
    let before = site.buckets();
    site.upgrade().await;
    assert_eq!((site.sync().await, &*site.ids()["posts"], &site.buckets()), (0, "b c d", &before));

    let edited = config(&[POSTS, "SELECT _id AS id FROM members WHERE user_id = 'nobody'"]);
    site.0.node(0).deploy(&edited.replace("edition: 3", "edition: 3, matches: source")).await.unwrap();
    assert_eq!((site.sync().await, &*site.ids()["posts"]), (0, "b c d"), "the next deploy renames them");

    posts.insert_many([post("e", None), post("f", Some("ed")), post("g", Some("bo"))]).await.unwrap();
    blocks.insert_one(doc! {"user_id": "ada", "author": "cy"}).await.unwrap();
    site.0.node(0).admin(&["verify"]).await.unwrap();
    assert_eq!((site.sync().await, &*site.ids()["posts"]), (2, "c d e f"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB, and the program of the last release, which RELEASE names"]
async fn a_denial_of_documents_keeps_the_buckets_of_the_last_release() {
    a_denial_of_documents_keeps_its_buckets("RELEASE").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB, and the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn a_denial_of_documents_keeps_the_buckets_of_release_0_5_0() {
    a_denial_of_documents_keeps_its_buckets("RELEASE_0_5_0").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
#[should_panic(expected = "known issue: the bucket was renamed")]
async fn known_issue_a_member_that_is_a_number_renames_its_bucket_of_the_last_release() {
    let postgres = postgres(
        r#"CREATE TABLE jobs (id int PRIMARY KEY, meta jsonb); INSERT INTO jobs VALUES (1, '{"org": 7}')"#,
    );
    let query = "SELECT * FROM jobs WHERE meta ->> 'org' = auth.parameter('org')";
    let mut site = Site::start("RELEASE", &postgres, &[query]).await;
    let mut claims = TokenSigner::claims("ada", Duration::from_secs(3600));
    claims["org"] = 7.into();
    site.1 = Device::with_token(site.0.signer().sign(&claims));
    assert_eq!(site.sync().await, 1);
    site.upgrade().await;
    let sent = site.sync().await;
    assert_eq!(site.ids()["jobs"], "1");
    assert!(sent == 0, "known issue: the bucket was renamed");
}

/// To MongoDB, a string is not the ObjectId that it spells.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB, and the program of release 0.5.0, which RELEASE_0_5_0 names"]
#[should_panic(expected = "known issue: the string still matches")]
async fn known_issue_a_config_of_release_0_5_0_keeps_its_earlier_matches() {
    let query =
        "SELECT _id AS id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())";
    let (server, crew) = (MongoDb::start().await.unwrap(), ObjectId::from_bytes([7; 12]));
    let app = server.database().await.unwrap();
    app.collection("members").insert_one(doc! {"user_id": "ada", "crew": crew}).await.unwrap();
    let jobs = [doc! {"_id": "a", "crew": crew}, doc! {"_id": "b", "crew": crew.to_hex()}];
    app.collection("jobs").insert_many(jobs).await.unwrap();
    let mut site = Site::start("RELEASE_0_5_0", &server, &[query]).await;
    site.upgrade().await;
    site.sync().await;
    let upgraded = site.ids()["jobs"].clone();
    site.0
        .node(0)
        .deploy(&config(&[query]).replace("edition: 3", "edition: 3, matches: source"))
        .await
        .unwrap();
    site.sync().await;
    assert_eq!(site.ids()["jobs"], "a");
    assert!(upgraded != "a b", "known issue: the string still matches");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of release 0.5.0, which RELEASE_0_5_0 names"]
async fn a_row_that_a_cast_of_release_0_5_0_let_through_leaves() {
    let postgres = postgres(
        "CREATE TABLE t (id int PRIMARY KEY, code char(5)); INSERT INTO t VALUES (1, 'ann'), (2, 'bob')",
    );
    let mut site =
        Site::start("RELEASE_0_5_0", &postgres, &["SELECT id FROM t WHERE code::text NOT LIKE '%b'"]).await;
    assert_eq!(site.ids()["t"], "1 2");
    site.upgrade().await;
    site.sync().await;
    assert_eq!(site.ids()["t"], "1");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn a_deploy_that_waits_for_its_migration_keeps_no_comparison_of_the_last_release() {
    let postgres = postgres(
        r#"CREATE TABLE t (id int PRIMARY KEY, acl jsonb); INSERT INTO t VALUES (1, '{"level": true}'), (2, '{"level": 1}')"#,
    );
    let mut site = Site::start(
        "RELEASE",
        &postgres,
        &["SELECT id FROM t WHERE acl ->> 'level' = auth.parameter('level')"],
    )
    .await;
    let (node, file) = (site.0.node(0), site.0.sync_config_path());
    let next = std::fs::read_to_string(&file).unwrap().replace("SELECT id", "SELECT id, later");
    let file = file.with_extension("next");
    std::fs::write(&file, next).unwrap();
    node.admin(&["deploy", "--before-migration", "--no-wait", file.to_str().unwrap()]).await.unwrap();
    node.set_binary(BINARY.into());
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
    let mut claims = TokenSigner::claims("ada", Duration::from_secs(3600));
    claims["level"] = 1.into();
    site.1 = Device::with_token(site.0.signer().sign(&claims));
    let has_only_its_level = async || {
        site.sync().await;
        site.ids().get("t").filter(|it| *it == "2").map(drop)
    };
    wait_for("the row whose level is true to leave", has_only_its_level).await.unwrap();
}
