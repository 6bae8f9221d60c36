//! What an operator's commands make of queries that keep the last rows or the totals of each group.

use std::process::Command;

use bucketsync_testkit::{Cluster, Postgres};

use crate::erasure::{is_under, secret};
use crate::sharding;
use crate::support::*;

/// Ada's channel has the 300 posts with even ids.
const TABLES: &str = "
    CREATE TABLE members (who text PRIMARY KEY, channel int); INSERT INTO members VALUES ('ada', 0);
    CREATE TABLE posts (id int PRIMARY KEY, channel int, title text COLLATE \"C\");
    INSERT INTO posts SELECT n, n % 2, lpad(n::text, 3, '0') FROM generate_series(1, 600) n;
    CREATE PUBLICATION powersync FOR ALL TABLES;";

fn config(limit: u32) -> String {
    format!(
        "config: {{edition: 3}}
with: {{mine: SELECT channel FROM members WHERE who = auth.user_id()}}
streams:
  last:
    auto_subscribe: true
    query: SELECT * FROM posts WHERE channel IN mine QUALIFY row_number() OVER (PARTITION BY channel ORDER BY title DESC) <= {limit}
  totals:
    auto_subscribe: true
    query: SELECT channel AS id, count(*), max(title) AS title FROM posts AS totals WHERE channel IN mine GROUP BY channel
"
    )
}

/// A tablet of Ada's, once it has this greatest title.
async fn tablet_with(cluster: &Cluster, title: &str) -> Device {
    let mut device = Device::new(cluster);
    let mut connection = device.connect(&cluster.node(0).url()).await.unwrap();
    while device.titles("totals").get("0").is_none_or(|it| it != title) {
        device.complete(&mut connection).await.unwrap();
    }
    device
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_verify_a_dry_run_and_erase_know_groups() {
    let postgres = Postgres::start().unwrap();
    postgres.sql(TABLES).unwrap();
    let cluster = Cluster::builder(BINARY, &postgres, &config(5)).voters(1).start().await.unwrap();
    let node = cluster.node(0);
    assert_eq!(tablet_with(&cluster, "600").await.titles("posts").len(), 5);

    let explain = async |key| {
        node.admin(&["explain", "--user", "ada", "--table", "posts", "--key", key]).await.unwrap()
    };
    let (shown, hidden) = (explain("600").await, explain("2").await);
    assert_has(&hidden, "not among the first 5 rows of its group");
    assert_has(&hidden, "only counted, in the row 0 of `totals`");
    assert!(shown.contains("last#") && !shown.contains("not among"), "{shown}");
    node.admin(&["verify"]).await.unwrap();

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, config(8)).unwrap();
    let preview = json(node, &["deploy", "--dry-run", file.path().to_str().unwrap()]).await;
    let changed = preview["definitions"].as_array().unwrap().iter().find(|it| it["name"] == "last").unwrap();
    assert_eq!(
        (changed["rows_added"].as_u64(), changed["rows_removed"].as_u64()),
        (Some(6), Some(0)),
        "{preview}"
    );

    // Enough rows have the secret for it to be a key in inner pages too.
    let secret = secret();
    postgres.sql(&format!("UPDATE posts SET title = '{secret}' WHERE id > 300")).unwrap();
    tablet_with(&cluster, &secret).await;
    assert!(node.stop().await.unwrap().success());
    assert!(is_under(&node.data_dir().join("index"), &secret));
    node.start().unwrap();
    node.wait_ready().await.unwrap();
    postgres.sql("DELETE FROM posts WHERE id > 300").unwrap();
    tablet_with(&cluster, "300").await;
    node.admin(&["erase"]).await.unwrap();
    assert!(!is_under(&node.data_dir(), &secret));
    node.admin(&["verify"]).await.unwrap();
}

/// Postgres rewrites no row for that, but each row's part in a sum says how the sum is written.
#[tokio::test(flavor = "multi_thread")]
async fn a_sum_is_written_anew_when_its_column_loses_its_scale() {
    let postgres = Postgres::start().unwrap();
    let prices = "ALTER TABLE posts ADD price numeric(9, 2); UPDATE posts SET price = 1";
    postgres.sql(&format!("{TABLES} {prices}")).unwrap();
    let config = config(5).replace("count(*)", "sum(price)");
    let cluster = Cluster::builder(BINARY, &postgres, &config).voters(1).start().await.unwrap();
    tablet_with(&cluster, "600").await;
    postgres
        .sql("ALTER TABLE posts ALTER price TYPE numeric; UPDATE posts SET title = 'z' WHERE id = 2")
        .unwrap();
    tablet_with(&cluster, "z").await;
    cluster.node(0).admin(&["verify"]).await.unwrap();
}

#[test]
fn a_rule_test_ranks_and_counts_its_rows() {
    let tests = "rows:
  members: [{who: ada, channel: 0}]
  posts: [{id: 2, channel: 0, title: b}, {id: 1, channel: 0, title: b}, {id: 3, channel: 0, title: a}, {id: 4, channel: 1, title: z}]
tests: [{name: it, user: ada, sees: {posts: [1], totals: [{id: 0, count: 3, title: b}]}, never_sees: {posts: [2, 3, 4], totals: [1]}}]";
    for (limit, passes) in [(1, true), (2, false)] {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("sync-config.yaml"), config(limit)).unwrap();
        std::fs::write(folder.path().join("t.yaml"), tests).unwrap();
        let output = Command::new(BINARY).args(["test", "t.yaml"]).current_dir(&folder).output().unwrap();
        assert_eq!(output.status.success(), passes, "{output:?}");
    }
}

/// Each source has a clock of its own, and a row of totals has no table to tell its source by.
#[tokio::test(flavor = "multi_thread")]
async fn totals_follow_their_parents_in_each_of_several_sources() {
    let tables = "CREATE TABLE orders (id int PRIMARY KEY, owner text, made timestamptz);
        INSERT INTO orders VALUES (1, 'ada', now()), (2, 'bo', now()), (3, 'ada', now());
        CREATE TABLE lines (id int PRIMARY KEY, order_id int, title text COLLATE \"C\");
        INSERT INTO lines SELECT n, n, 'line' FROM generate_series(1, 3) n;
        CREATE PUBLICATION powersync FOR ALL TABLES";
    let sources = [("directory", "\"directory.public\"."), ("s1", "")];
    let all = sources.map(|_| Postgres::start().unwrap());
    let (mut config, mut connections) = ("config: {edition: 3}\nstreams:".to_owned(), Vec::new());
    for ((id, schema), postgres) in sources.iter().zip(&all) {
        postgres.sql(tables).unwrap();
        connections.push(sharding::connection(id, postgres, None));
        config += &format!(
            "
  {id}:
    auto_subscribe: true
    query: |
      SELECT order_id AS id, max(title) AS title FROM {schema}lines AS {id} WHERE order_id IN
        (SELECT id FROM {schema}orders WHERE owner = auth.user_id() AND made > now() - interval '1 day')
      GROUP BY order_id"
        );
    }
    let cluster = sharding::start(1, &config, &all[0], connections).await;
    let mut device = Device::new(&cluster);
    let mut connection = device.connect(&cluster.node(0).url()).await.unwrap();
    for ((id, _), postgres) in sources.iter().zip(&all) {
        postgres
            .sql(
                "UPDATE orders SET owner = CASE owner WHEN 'ada' THEN 'bo' ELSE 'ada' END WHERE id < 3;
                 UPDATE lines SET title = 'later' WHERE id = 3",
            )
            .unwrap();
        while device.titles(id).get("3").is_none_or(|it| it != "later") {
            device.complete(&mut connection).await.unwrap();
        }
        assert_eq!(Vec::from_iter(device.titles(id).into_keys()), ["2", "3"]);
    }
    for ((id, _), postgres) in sources.iter().zip(&all).rev() {
        postgres.sql("UPDATE orders SET made = now() - interval '23:59:58' WHERE id = 2").unwrap();
        while device.titles(id).contains_key("2") {
            device.complete(&mut connection).await.unwrap();
        }
    }
    assert!(sources.iter().all(|(id, _)| device.titles(id).len() == 1));
    cluster.node(0).admin(&["verify"]).await.unwrap();
}
