//! What becomes of a node of the last release that is left in an upgraded cluster. `scripts/test upgrade` runs these.

use std::path::PathBuf;

use bucketsync_testkit::{Cluster, ClusterBuilder, Node, await_archive, wait_for};

use crate::archive::Bucket;
use crate::support::*;

fn last_release() -> PathBuf {
    std::env::var("RELEASE").unwrap().into()
}

async fn start_old(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.build().unwrap();
    cluster.nodes().iter().for_each(|node| node.set_binary(last_release()));
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster
}

async fn upgrade(node: &Node) {
    assert!(node.stop().await.unwrap().success());
    node.set_binary(BINARY.into());
    node.start().unwrap();
    node.wait_ready().await.unwrap();
}

/// Waits until the node's `status` has a problem with these words.
async fn await_problem(node: &Node, words: &str) {
    let has_it = async || node.status().await.ok()?["problems"].to_string().contains(words).then_some(());
    wait_for(words, has_it).await.unwrap();
}

/// The node says why it serves nobody, and so does an upgraded one.
async fn assert_too_old(cluster: &Cluster, old: &Node, upgraded: &Node) {
    await_problem(old, "this node is too old; upgrade this node").await;
    await_problem(upgraded, &format!("{}: its release is too old", old.peer_address())).await;
    wait_for("the old node to fail its probe", async || (!old.is_ready().await).then_some(())).await.unwrap();
    assert!(Device::new(cluster).connect(&old.url()).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn an_old_replica_serves_no_revoked_user_whether_it_was_running_stopped_paused_or_emptied() {
    let postgres = postgres();
    let cluster = start_old(builder(&postgres, 3).replicas(4)).await;
    let (voter, replicas) = (cluster.node(0), &cluster.nodes()[3..]);
    let [_running, stopped, paused, emptied] = replicas else { unreachable!() };
    let mut device = Device::new(&cluster);
    let mut open_stream = device.sync(paused, &postgres).await;
    stopped.stop().await.unwrap();
    paused.pause_and_wait().unwrap();
    for voter in &cluster.nodes()[..3] {
        upgrade(voter).await;
    }
    voter.admin(&["devices", "revoke", "--user", "ada"]).await.unwrap();
    postgres.sql("INSERT INTO jobs VALUES (1000, 'north', 'written after the revocation')").unwrap();

    emptied.wipe().unwrap();
    stopped.start().unwrap();
    // A replica learns its name from an answer, so one that has restarted since the gate is known only by its address.
    await_problem(voter, "a node at 127.0.0.1: its release is too old").await;
    [paused.resume(), emptied.start()].into_iter().for_each(Result::unwrap);
    for replica in replicas {
        await_problem(replica, "this node is too old; upgrade this node").await;
        if ![stopped.index(), emptied.index()].contains(&replica.index()) {
            assert_too_old(&cluster, replica, voter).await;
        }
        assert!(!replica.is_ready().await && Device::new(&cluster).connect(&replica.url()).await.is_none());
    }
    while device.complete(&mut open_stream).await.is_some() {}
    assert!(!device.titles("jobs").contains_key("1000"));

    upgrade(stopped).await;
    let mut connection = device.connect(&stopped.url()).await.unwrap();
    device.complete(&mut connection).await.unwrap();
    assert!(device.titles("jobs").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn no_old_voter_leads_after_a_new_one_though_others_are_rolled_back_or_emptied() {
    let (bucket, postgres) = (Bucket::folder(), postgres());
    let cluster = start_old(bucket.builder(&postgres, 3)).await;
    let (old, mut device) = (cluster.leader().await.unwrap(), Device::new(&cluster));
    let [first, second] = [1, 2].map(|step| cluster.node((old.index() + step) % 3));
    upgrade(first).await;
    upgrade(second).await;
    old.stop().await.unwrap();
    postgres.sql("UPDATE jobs SET title = 'filed by the new release'").unwrap();
    device.sync(first, &postgres).await;
    await_archive(&cluster).await;
    old.start().unwrap();
    assert_too_old(&cluster, old, first).await;

    second.kill();
    second.set_binary(last_release());
    second.start().unwrap();
    wait_for("the old program to give up", async || second.exit_status()).await.unwrap();
    assert_has(&second.log(), "needs bucketsync of revision");

    // Two of the three voters now run the old program.
    second.wipe().unwrap();
    second.start().unwrap();
    await_problem(second, "may alone hold the last checkpoints").await;

    // With every disk gone, only the archive has what the new release wrote.
    for node in cluster.nodes() {
        node.wipe().unwrap();
        node.set_binary(last_release());
    }
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    let refuses =
        async || cluster.nodes().iter().any(|it| it.log().contains("it has format 3")).then_some(());
    wait_for("the archive to be refused", refuses).await.unwrap();

    for node in cluster.nodes() {
        assert!(!node.is_ready().await);
        node.kill();
        node.set_binary(BINARY.into());
    }
    cluster.nodes().iter().try_for_each(Node::start).unwrap();
    cluster.wait_ready().await.unwrap();
    postgres.sql("UPDATE jobs SET title = 'filed after the restore'").unwrap();
    device.sync(old, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn a_new_voter_among_old_ones_reads_nothing_from_the_source() {
    let postgres = postgres();
    let cluster = start_old(builder(&postgres, 3)).await;
    let leader = cluster.leader().await.unwrap();
    let (new, mut device) = (cluster.node((leader.index() + 1) % 3), Device::new(&cluster));
    upgrade(new).await;
    let logged = new.log().len();
    // The old voter that is left wins only if its log is ahead.
    for round in 0.. {
        let leader = cluster.leader().await.unwrap();
        leader.kill();
        let is_new = cluster.leader().await.unwrap().index() == new.index();
        if is_new {
            await_problem(new, "upgrade the next voter").await;
        }
        postgres.sql(&format!("UPDATE jobs SET title = 'round {round}'")).unwrap();
        leader.start().unwrap();
        cluster.wait_ready().await.unwrap();
        device.sync(new, &postgres).await;
        if is_new {
            break;
        }
    }
    let log = &new.log()[logged..];
    assert_has(log, "so this node hands over the lead");
    assert!(!log.contains("this node leads, and reads from the source"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn commands_through_a_new_replica_work_on_an_old_leader_or_say_what_to_do() {
    let postgres = postgres();
    let config = |condition| {
        format!(
            "{{config: {{edition: 3}}, streams: {{all: {{query: SELECT * FROM jobs WHERE {condition}}}}}}}"
        )
    };
    let (first, second) = (config("NOT id = 1"), config("id = 1"));
    let cluster = start_old(Cluster::builder(BINARY, &postgres, &first).voters(1).replicas(1)).await;
    let replica = cluster.node(1);
    upgrade(replica).await;

    replica.deploy(&second).await.unwrap();
    replica.admin(&["rollback"]).await.unwrap();
    assert_eq!(replica.admin(&["config"]).await.unwrap().trim(), first);

    let several = ["devices", "revoke", "--user", "ada", "--client", "a", "--client", "b"];
    assert_has(&refused(replica, &several).await, "finish the upgrade");
    assert_has(&replica.admin(&["devices", "revoked"]).await.unwrap(), "No user or device is revoked");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn a_new_replica_follows_old_voters_that_have_begun_again_on_empty_disks() {
    let postgres = postgres();
    let cluster = start_old(builder(&postgres, 1).replicas(1)).await;
    let (voter, replica, mut device) = (cluster.node(0), cluster.node(1), Device::new(&cluster));
    upgrade(replica).await;
    device.sync(replica, &postgres).await;

    voter.wipe().unwrap();
    postgres.sql("UPDATE jobs SET title = 'written after the loss'").unwrap();
    voter.start().unwrap();
    let joined = async || replica.status().await.ok().filter(|it| it["problems"] == serde_json::json!([]));
    wait_for("the replica to join", joined).await.unwrap();
    device.sync(replica, &postgres).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn a_new_node_does_not_say_that_a_device_which_an_old_one_emptied_has_the_row() {
    let postgres = postgres();
    let cluster = start_old(builder(&postgres, 1).replicas(1)).await;
    let (old, new, mut device) = (cluster.node(0), cluster.node(1), Device::new(&cluster));
    upgrade(new).await;
    let explain = async || new.admin(&["explain", "--user", "ada", "--table", "jobs", "--key", "2"]).await;
    let mut connection = device.sync(old, &postgres).await;
    let is_sent =
        async || explain().await.ok().filter(|it| it.contains("tablet-1 was sent the row as it is now"));
    wait_for("the row to count as sent", is_sent).await.unwrap();

    new.admin(&["devices", "revoke", "--user", "ada", "--client", "tablet-1", "--keep-tokens"])
        .await
        .unwrap();
    while !device.titles("jobs").is_empty() {
        if device.complete(&mut connection).await.is_none() {
            connection = device.connect(&old.url()).await.unwrap();
        }
    }
    let said = explain().await.unwrap();
    assert_has(&said, "No device of theirs is known to have been sent it");
    assert_has(&said, "Device tablet-1 may have been emptied");
}
