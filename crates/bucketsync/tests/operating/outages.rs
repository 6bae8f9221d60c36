//! What a tablet is served while its source is away.

use std::time::Duration;

use bucketsync_testkit::{Proxy, wait_for};

use crate::sharding::{connection, start};
use crate::support::{Device, postgres, rules_with_notices};

#[tokio::test]
#[should_panic(expected = "known issue: no checkpoint")]
async fn known_issue_an_outage_during_a_copy_leaves_a_new_tablet_with_nothing() {
    let mut postgres = postgres();
    let proxy = Proxy::start(postgres.address()).await.unwrap();
    let cluster =
        start(1, &rules_with_notices(), &postgres, vec![connection("only", &postgres, Some(&proxy))]).await;
    let node = cluster.node(0);
    Device::new(&cluster).sync(node, &postgres).await;

    proxy.stall(true);
    postgres.sql("ALTER TABLE notices ADD luck float8 DEFAULT random()").unwrap();
    let locker = postgres.client().await.unwrap();
    locker.batch_execute("BEGIN; LOCK notices").await.unwrap();
    proxy.stall(false);
    let is_held = async || node.status().await.ok().filter(|it| it["source"]["held_because"].is_string());
    wait_for("a hold", is_held).await.unwrap();
    let held_at = node.status().await.unwrap()["checkpoint"].clone();
    postgres.sql("UPDATE jobs SET title = 'new'").unwrap();
    wait_for("a checkpoint", async || node.status().await.ok().filter(|it| it["checkpoint"] != held_at))
        .await
        .unwrap();
    postgres.crash().unwrap();

    let mut device = Device::new(&cluster);
    let served = async {
        let mut connection = device.connect(&node.url()).await?;
        device.complete(&mut connection).await
    };
    tokio::time::timeout(Duration::from_secs(5), served)
        .await
        .ok()
        .flatten()
        .expect("known issue: no checkpoint");
}
