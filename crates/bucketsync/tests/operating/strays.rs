//! `release-0.2-strays` holds a data directory in which that release copied jobs 2 and 4 twice. Job 2 was then deleted.

use std::fs;
use std::path::Path;

use bucketsync_testkit::{Cluster, Postgres};

use crate::support::*;
use crate::upgrade::{copy, plant_record, save_record};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/release-0.2-strays");
const DELETE: &str = "DELETE FROM jobs WHERE id = 2";

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_an_earlier_release_copied_twice_are_named_and_then_taken_off_tablets() {
    let postgres = postgres();
    postgres.sql(DELETE).unwrap();
    plant_record(FIXTURE, &postgres, 0);
    let cluster = builder(&postgres, 1).build().unwrap();
    let (node, mut device) = (cluster.node(0), Device::new(&cluster));
    copy(&Path::new(FIXTURE).join("data"), &node.data_dir());
    node.start().unwrap();
    node.wait_ready().await.unwrap();

    let report = refused(node, &["verify"]).await;
    assert_has(&report, "2 differ");
    let strays = report.lines().filter(|line| line.contains("stray"));
    let mut ids: Vec<_> = strays.map(|line| line.split_whitespace().nth(1).unwrap()).collect();
    ids.sort();
    assert_eq!(ids, ["2", "4"], "{report}");

    assert_has(&node.admin(&["verify", "--repair"]).await.unwrap(), "2 differed, and were repaired");
    device.sync(node, &postgres).await;
    postgres.sql("DELETE FROM jobs WHERE id = 4").unwrap();
    device.sync(node, &postgres).await;
    Device::new(&cluster).sync(node, &postgres).await;
    assert_has(&node.admin(&["verify"]).await.unwrap(), "none differs");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes a fixture with the release that RELEASE names, and fails where there is one"]
async fn write_the_fixture() {
    let (release, fixture) = (std::env::var("RELEASE").unwrap(), Path::new(FIXTURE));
    fs::create_dir(fixture).unwrap();
    let postgres = postgres();
    repeat_jobs(&postgres);
    let cluster = Cluster::builder(&release, &postgres, RULES).voters(1).start().await.unwrap();
    let node = cluster.node(0);
    postgres.sql(&format!("{DELETE}; DELETE FROM jobs WHERE id > 400")).unwrap();
    // These leave the fixture small, and the buckets with no REMOVE to show what happened.
    node.admin(&["erase"]).await.unwrap();
    node.admin(&["compact", "--fold-all"]).await.unwrap();
    assert!(node.stop().await.unwrap().success());
    copy(&node.data_dir(), &fixture.join("data"));
    save_record(fixture, &postgres);
}

/// Makes a copy read two rows again, long after it first did, as one did after `CLUSTER`. An index that is not ready takes
/// no entries.
fn repeat_jobs(postgres: &Postgres) {
    let ready =
        |is_ready| format!("UPDATE pg_index SET indisready = {is_ready} WHERE indrelid = 'jobs'::regclass");
    let filler = "INSERT INTO jobs SELECT n, 'south', 'filler' FROM generate_series(401, 100000) n";
    for sql in [filler, &ready(false), "INSERT INTO jobs SELECT * FROM jobs WHERE id IN (2, 4)", &ready(true)]
    {
        postgres.sql(sql).unwrap();
    }
}
