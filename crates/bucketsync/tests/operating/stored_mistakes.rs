//! `release-0.2-mistakes` is a data directory of that release, whose sync config gives out rows by mistakes that are now
//! refused. Its buckets hold those rows.

use std::path::Path;

use bucketsync_testkit::{Cluster, Postgres, wait_for};

use crate::support::*;
use crate::upgrade::{adopt, copy};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.2-mistakes");

const MISTAKEN: &str = "config: {edition: 3}
streams:
  commented:
    auto_subscribe: true
    query: SELECT id, email FROM staff --
      WHERE email = auth.user_id()
  masked:
    auto_subscribe: true
    query: SELECT 'hidden' AS email, * FROM staff AS masked
  by_role:
    auto_subscribe: true
    query: SELECT * FROM staff AS by_role WHERE auth.parameter('role') != 'guest'
";
const MENDED: &str = "config: {edition: 3}
streams:
  masked:
    auto_subscribe: true
    query: SELECT *, 'hidden' AS email FROM staff
";

fn source() -> Postgres {
    let postgres = postgres();
    postgres
        .sql("CREATE TABLE staff (id int PRIMARY KEY, email text); INSERT INTO staff VALUES (1, 'real')")
        .unwrap();
    postgres
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_starts_on_a_config_that_is_now_refused_and_sends_none_of_its_rows() {
    let postgres = source();
    let cluster = Cluster::builder(BINARY, &postgres, MISTAKEN).voters(1).build().unwrap();
    let node = cluster.node(0);
    copy(Path::new(FIXTURE), &node.data_dir());
    node.start().unwrap();
    adopt(node, &postgres, 1).await;
    node.wait_ready().await.unwrap();
    let mut ada = Device::new(&cluster);
    let mut waiting = ada.connect(&node.url()).await.unwrap();
    for words in ["hides the SQL", "replaces `email`", "lacks the claim"] {
        let is_named = async || json(node, &["status"]).await.to_string().contains(words).then_some(());
        wait_for(words, is_named).await.unwrap();
    }

    // Had Ada been served meanwhile, her first checkpoint would show the address.
    node.deploy(MENDED).await.unwrap();
    ada.complete(&mut waiting).await.unwrap();
    let rows: Vec<_> = ada.tablet.rows().map(|(_, data)| data.to_string()).collect();
    assert_eq!(rows, [r#"{"id":1,"email":"hidden"}"#]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the fixture, with the program that RELEASE names"]
async fn write_the_fixture() {
    std::fs::create_dir(FIXTURE).unwrap();
    let (postgres, release) = (source(), std::env::var("RELEASE").unwrap());
    let cluster = Cluster::builder(release, &postgres, MISTAKEN).voters(1).start().await.unwrap();
    assert!(cluster.node(0).stop().await.unwrap().success());
    copy(&cluster.node(0).data_dir(), Path::new(FIXTURE));
}
