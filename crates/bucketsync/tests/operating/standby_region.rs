//! The manual's drill for a standby region that has read replicas, and no archive.

use bucketsync_testkit::{Node, Postgres, wait_for};
use serde_json::json;

use crate::cold_starts::rows_sent;
use crate::support::*;

async fn lose_the_region(loses_commits: bool) {
    let mut primary = postgres();
    let cluster = builder(&primary, 3).replicas(3).start().await.unwrap();
    let (near, far) = cluster.nodes().split_at(3);
    let (learner, name) = (&far[0], |node: &Node| node.peer_address().to_string());
    near[0].admin(&["voters", "add-learner", &name(learner)]).await.unwrap();
    // It outlasts other changes, and restarts.
    for verb in ["add", "remove"] {
        near[0].admin(&["voters", verb, &name(&far[1])]).await.unwrap();
    }
    cluster.nodes().iter().try_for_each(Node::restart).unwrap();
    cluster.wait_ready().await.unwrap();
    let status = learner.status().await.unwrap();
    assert_eq!(
        (&status["cluster"]["role"], status["cluster"]["voters"].as_array().unwrap().len()),
        (&json!("learner"), 3)
    );

    let mut standby = primary.standby().unwrap();
    let (mut far_tablet, mut near_tablet) = (Device::new(&cluster), Device::new(&cluster));
    let everything = rows_sent(&mut near_tablet, &near[0], &primary).await;
    if loses_commits {
        standby.stop().unwrap();
        primary.sql("UPDATE jobs SET title = 'replicated, and lost' WHERE id = 2").unwrap();
    }
    far_tablet.sync(learner, &primary).await;
    let far_before = rows_sent(&mut far_tablet, &far[2], &primary).await;
    if loses_commits {
        far.iter().for_each(Node::kill);
        primary.sql("UPDATE jobs SET title = 'lost' WHERE id = 4").unwrap();
    } else {
        let has_it = format!(
            "SELECT pg_last_wal_replay_lsn() >= '{}'",
            primary.sql("SELECT pg_current_wal_lsn()").unwrap()
        );
        wait_for("the standby", async || standby.sql(&has_it).ok().filter(|it| it == "t")).await.unwrap();
    }
    let near_before = rows_sent(&mut near_tablet, &near[0], &primary).await;
    near.iter().for_each(Node::kill);
    primary.stop().unwrap();

    if loses_commits {
        standby.restart().unwrap();
        far.iter().try_for_each(Node::start).unwrap();
    }
    standby.promote().unwrap();
    standby.take_address_of(primary).unwrap();
    wait_for("the recovery", async || learner.admin(&["voters", "recover"]).await.ok()).await.unwrap();
    if loses_commits {
        wait_for("a request to adopt", async || learner.admin(&["adopt", "--yes"]).await.ok()).await.unwrap();
    }
    for replica in &far[1..] {
        replica.wait_ready().await.unwrap();
        learner.admin(&["voters", "add", &name(replica)]).await.unwrap();
    }
    let (changed, again) = if loses_commits { (1, everything) } else { (0, 0) };
    assert_eq!(rows_sent(&mut far_tablet, &far[2], &standby).await - far_before, changed);
    assert_eq!(rows_sent(&mut near_tablet, &far[1], &standby).await - near_before, again);

    // The old voters cannot start beside the new ones.
    near.iter().try_for_each(Node::start).unwrap();
    learner.kill();
    standby.sql("UPDATE jobs SET title = 'later' WHERE id = 2").unwrap();
    for node in [&far[1], &near[0]] {
        node.wait_ready().await.unwrap();
        far_tablet.sync(node, &standby).await;
    }
    assert_eq!(near[0].status().await.unwrap()["cluster"]["role"], "replica");
    for device in [far_tablet, near_tablet] {
        let counters = device.tablet.counters();
        assert_eq!((counters.mismatches, counters.regressions), (0, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_far_learner_and_a_standby_that_lost_nothing_cost_no_download() {
    lose_the_region(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_far_learner_and_a_standby_that_lost_commits_take_them_off_the_tablets_once_it_is_adopted() {
    lose_the_region(true).await;
}

/// Also waits until Postgres's record names it.
pub async fn add_learner(learner: &Node, postgres: &Postgres) {
    let name = learner.peer_address().to_string();
    learner.admin(&["voters", "add-learner", &name]).await.unwrap();
    let query = format!("SELECT 1 FROM pg_largeobject WHERE encode(data, 'escape') LIKE '%\"{name}\"%'");
    wait_for("the record", async || postgres.sql(&query).ok().filter(|it| !it.is_empty())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_voters_wait_for_the_learner_that_has_their_data() {
    let postgres = postgres();
    let cluster = builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (voters, learner) = (&cluster.nodes()[..3], cluster.node(3));
    add_learner(learner, &postgres).await;
    let mut device = Device::new(&cluster);
    let before = rows_sent(&mut device, learner, &postgres).await;

    cluster.nodes().iter().for_each(Node::kill);
    voters.iter().try_for_each(Node::wipe).unwrap();
    voters.iter().try_for_each(Node::start).unwrap();
    let waits = async || {
        let waits = voters[0].status().await.ok()?["problems"].to_string().contains("the learner");
        (waits || voters[0].is_ready().await).then_some(waits)
    };
    assert!(wait_for("the voters to wait or serve", waits).await.unwrap(), "they have started afresh");

    learner.start().unwrap();
    wait_for("the recovery", async || learner.admin(&["voters", "recover"]).await.ok()).await.unwrap();
    cluster.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, &voters[0], &postgres).await, before);
}
