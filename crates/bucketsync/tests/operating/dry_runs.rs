//! A dry run counts what tablets then gain and lose.

use std::collections::BTreeSet;

use bucketsync_testkit::{Cluster, MongoDb, wait_for};
use mongodb::bson::doc;
use serde_json::{Value, json};

use crate::sharding::{await_report, connection, restart_with};
use crate::support::*;

fn config(queries: &[&str]) -> String {
    json!({"config": {"edition": 3}, "streams": {"all": {"auto_subscribe": true, "queries": queries}}})
        .to_string()
}

/// What a new tablet of Ada's gets, as tables and ids.
async fn rows(cluster: &Cluster) -> BTreeSet<(String, String)> {
    let sync = async || {
        let mut device = Device::new(cluster);
        let mut connection = device.connect(&cluster.node(0).url()).await?;
        device.complete(&mut connection).await?;
        Some(device.tablet.rows().map(|(row, _)| (row.table.to_string(), row.id.to_string())).collect())
    };
    wait_for("a sync", sync).await.unwrap()
}

/// Makes the dry run and then the deploy, and checks that both gain and lose so many rows. Returns the dry run.
async fn assert_counts(cluster: &Cluster, config: &str, gained_and_lost: [usize; 2]) -> Value {
    let (file, before) = (tempfile::NamedTempFile::new().unwrap(), rows(cluster).await);
    std::fs::write(&file, config).unwrap();
    let preview = json(cluster.node(0), &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
    cluster.node(0).deploy(config).await.unwrap();
    let after = rows(cluster).await;
    assert_eq!([after.difference(&before).count(), before.difference(&after).count()], gained_and_lost);
    let fleet = &preview["fleet"];
    assert_eq!(json!([fleet["rows_gained"], fleet["rows_lost"]]), json!(gained_and_lost), "{preview:#}");
    preview
}

#[tokio::test]
async fn a_renamed_table_leaves_the_app_unless_it_gets_its_former_name_as_an_alias() {
    for (from, changed) in [("tasks", ADAS_JOBS as usize), ("tasks AS jobs", 0)] {
        let (cluster, postgres) = start(1).await;
        postgres.sql("ALTER TABLE jobs RENAME TO tasks").unwrap();
        await_report(cluster.node(0), "public.jobs is now public.tasks").await;
        assert_counts(&cluster, &RULES.replace("FROM jobs", &format!("FROM {from}")), [changed; 2]).await;
    }
}

#[tokio::test]
async fn a_shard_that_was_split_off_gives_nobody_the_rows_that_they_have() {
    let (old, copy) = (postgres(), postgres());
    copy.sql("DELETE FROM jobs WHERE id > 100; INSERT INTO jobs VALUES (1000, 'north', 'new')").unwrap();
    let first = config(&[
        "SELECT * FROM jobs WHERE crew = 'north'",
        "SELECT crew AS id, count(*) FROM members GROUP BY crew",
    ]);
    let cluster = crate::sharding::start(1, &first, &old, vec![connection("old", &old, None)]).await;
    restart_with(&cluster, |all| all.push(connection("copy", &copy, None))).await;
    await_report(cluster.node(0), "copy").await;
    assert_counts(&cluster, &config(&["SELECT * FROM jobs WHERE crew = 'north'"]), [1, 2]).await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn true_for_one_changes_rows_and_grants_on_mongodb() {
    let filtered = "SELECT _id AS id FROM docs WHERE shared = 1";
    let granted = "SELECT _id AS id FROM docs WHERE _id IN (SELECT doc FROM keys WHERE owner = auth.user_id() AND valid = 1)";
    for (old, new, counts) in [
        (filtered, filtered.replace("= 1", "= true"), [1, 2]),
        (granted, granted.replace("= 1", "= true"), [1, 1]),
        // No row shows that this may give access.
        (filtered, filtered.replace("= 1", "= true AND _id > 1"), [0, 2]),
    ] {
        let server = MongoDb::start().await.unwrap();
        let app = server.database().await.unwrap();
        let docs =
            [doc! {"_id": 1, "shared": true}, doc! {"_id": 2, "shared": 1}, doc! {"_id": 3, "shared": 1}];
        app.collection("docs").insert_many(docs).await.unwrap();
        let keys =
            [doc! {"owner": "ada", "doc": 1, "valid": true}, doc! {"owner": "ada", "doc": 2, "valid": 1}];
        app.collection("keys").insert_many(keys).await.unwrap();
        let cluster = Cluster::builder(BINARY, &server, &config(&[old])).voters(1).start().await.unwrap();
        assert_eq!(assert_counts(&cluster, &config(&[&new]), counts).await["gives_access"], true, "{new}");
    }
}

#[tokio::test]
async fn rows_that_go_from_their_keys_to_a_later_id_are_lost_and_gained() {
    let postgres = postgres();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&["SELECT * FROM members"]))
        .voters(1)
        .start()
        .await
        .unwrap();
    postgres
        .sql("ALTER TABLE members ADD id text; UPDATE members SET id = 'first' WHERE user_id = 'ada'")
        .unwrap();
    await_report(cluster.node(0), "has gained a column id").await;
    assert_counts(&cluster, &config(&["SELECT * FROM members WHERE crew IS NOT NULL"]), [0, 0]).await;
    assert_counts(&cluster, &config(&["SELECT *, id FROM members"]), [1, 2]).await;
}

#[tokio::test]
async fn calling_off_a_pending_mask_gives_the_column_that_it_kept_back() {
    let postgres = postgres();
    let cluster = Cluster::builder(BINARY, &postgres, &config(&["SELECT * FROM notices"]))
        .voters(1)
        .start()
        .await
        .unwrap();
    let (node, file) = (cluster.node(0), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, config(&["SELECT *, later, NULL AS ssn FROM notices"])).unwrap();
    node.admin(&["deploy", "--before-migration", file.path().to_str().unwrap()]).await.unwrap();
    await_report(node, "is not active yet").await;
    postgres.sql("ALTER TABLE notices ADD ssn text DEFAULT 'secret'").unwrap();
    let preview = json(node, &["rollback", "--dry-run"]).await;
    assert_eq!(json!([preview["gives_access"], preview["gains"]["columns"]]), json!([true, ["notices.ssn"]]));
}
