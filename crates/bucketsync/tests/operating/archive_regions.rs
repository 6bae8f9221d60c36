//! The archive beside a second region: a standby that takes over from it, and a learner.

use std::fs;
use std::path::PathBuf;

use bucketsync_testkit::{Node, await_archive, wait_for};

use crate::archive::{Bucket, assert_no_fault, await_marker, await_problem};
use crate::cold_starts::{rows_sent, start_again};
use crate::erasure::{is_under, secret};
use crate::standby_region::add_learner;
use crate::support::*;

/// The manual's drill. The standby has no slot, and its voters have new names.
async fn lose_the_region(loses_commits: bool) {
    let bucket = Bucket::folder();
    let (old, mut primary) = bucket.start(3).await;
    let mut standby = primary.standby().unwrap();
    let (mut offline, mut online) = (Device::new(&old), Device::new(&old));
    let before = rows_sent(&mut offline, old.node(0), &primary).await;
    let has_it = format!(
        "SELECT pg_last_wal_replay_lsn() >= '{}'",
        primary.sql("SELECT pg_current_wal_lsn()").unwrap()
    );
    wait_for("the standby", async || standby.sql(&has_it).ok().filter(|it| it == "t")).await.unwrap();
    online.sync(old.node(0), &primary).await;
    if loses_commits {
        standby.stop().unwrap();
        primary.sql("UPDATE jobs SET title = 'archived, and lost' WHERE id = 2").unwrap();
        offline.sync(old.node(0), &primary).await;
    }
    await_archive(&old).await;
    if loses_commits {
        bucket.set_away(true);
        primary.sql("UPDATE jobs SET title = 'lost' WHERE id = 4").unwrap();
    }
    let online_before = rows_sent(&mut online, old.node(0), &primary).await;
    old.nodes().iter().for_each(Node::kill);
    primary.stop().unwrap();
    bucket.set_away(false);

    if loses_commits {
        standby.restart().unwrap();
    }
    standby.promote().unwrap();
    let builder =
        bucket.builder(&standby, 3).configure(|config| config["client_auth"] = old.signer().client_auth());
    let new = builder.build().unwrap();
    new.nodes().iter().try_for_each(Node::start).unwrap();
    for node in new.nodes() {
        await_problem(node, "voters recover").await;
    }
    new.node(1).admin(&["voters", "recover"]).await.unwrap();
    if loses_commits {
        await_problem(new.node(1), "lacks commits that have been read and published").await;
        new.node(1).admin(&["adopt", "--yes"]).await.unwrap();
    }
    new.wait_ready().await.unwrap();
    let (changed, everything) = if loses_commits { (2, before) } else { (0, 0) };
    assert_eq!(rows_sent(&mut offline, new.node(0), &standby).await - before, changed);
    assert_eq!(rows_sent(&mut online, new.node(2), &standby).await - online_before, everything);
    [&offline, &online].into_iter().for_each(assert_no_fault);
    new.node(0).admin(&["archive", "reset", "--yes"]).await.unwrap();

    primary.restart().unwrap();
    old.nodes().iter().try_for_each(Node::start).unwrap();
    await_problem(old.node(0), "nothing is written to the archive").await;
    assert!(old.nodes().iter().all(|node| !node.log().contains("restored from")));
    await_archive(&new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_region_that_lost_nothing_costs_no_download() {
    lose_the_region(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_region_that_lost_commits_takes_them_off_the_tablets_once_it_is_adopted() {
    lose_the_region(true).await;
}

/// Under new names, so it takes `voters recover`.
async fn fail_halfway_through_a_restore(restarts: bool) {
    let bucket = Bucket::folder();
    let (old, postgres) = bucket.start(3).await;
    let mut device = Device::new(&old);
    let before = rows_sent(&mut device, old.node(0), &postgres).await;
    await_marker(&old).await;
    await_archive(&old).await;
    old.nodes().iter().for_each(Node::kill);
    let (path, bytes) = bucket.objects("log").into_iter().nth_back(1).unwrap();
    fs::write(&path, &bytes[1..]).unwrap();

    let builder =
        bucket.builder(&postgres, 3).configure(|config| config["client_auth"] = old.signer().client_auth());
    let new = builder.build().unwrap();
    new.nodes().iter().try_for_each(Node::start).unwrap();
    for node in new.nodes() {
        await_problem(node, "voters recover").await;
    }
    let mend = async {
        let has_failed = async || new.nodes().iter().find(|it| it.log().contains("it is damaged"));
        let node = wait_for("the restore to fail", has_failed).await.unwrap();
        await_problem(node, "it is damaged").await;
        if restarts {
            node.restart().unwrap();
            let awaits_old_voters = async || {
                let problems = node.status().await.ok()?["problems"].to_string();
                let awaits = problems.contains("every voter");
                (awaits || problems.contains("it is damaged")).then_some(awaits)
            };
            let awaits = wait_for("the node to say what it awaits", awaits_old_voters).await.unwrap();
            assert!(!awaits, "it waits for the old voters again");
        }
        fs::write(&path, &bytes).unwrap();
    };
    // The command may give up waiting.
    _ = tokio::join!(new.node(1).admin(&["voters", "recover"]), mend);
    new.wait_ready().await.unwrap();
    new.leader().await.unwrap().kill();
    let leader = new.leader().await.unwrap();
    leader.wait_ready().await.unwrap();
    assert_eq!(rows_sent(&mut device, leader, &postgres).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_voters_outlast_a_failure_in_the_middle_of_the_archives_log() {
    fail_halfway_through_a_restore(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_voters_outlast_a_restart_halfway_through_a_restore() {
    fail_halfway_through_a_restore(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_voters_restore_unasked_beside_a_learner_and_keep_it() {
    let (bucket, postgres) = (Bucket::folder(), postgres());
    let cluster = bucket.builder(&postgres, 3).replicas(1).start().await.unwrap();
    let (voters, learner) = (&cluster.nodes()[..3], cluster.node(3));
    add_learner(learner, &postgres).await;
    let mut device = Device::new(&cluster);
    let before = rows_sent(&mut device, learner, &postgres).await;
    await_archive(&cluster).await;
    voters.iter().for_each(Node::kill);
    voters.iter().try_for_each(Node::wipe).unwrap();
    voters.iter().try_for_each(Node::start).unwrap();
    for node in voters {
        node.wait_ready().await.unwrap();
    }
    // The learner says that it is ready until it hears of the cold start. This command passes a read barrier.
    let barrier = async || learner.admin(&["devices", "revoked"]).await.ok();
    bucketsync_testkit::wait_for("the learner to rejoin", barrier).await.unwrap();
    learner.wait_ready().await.unwrap();
    postgres.sql("UPDATE jobs SET title = 'later' WHERE id = 2").unwrap();
    assert_eq!(rows_sent(&mut device, learner, &postgres).await, before + 1);
    assert_eq!(learner.status().await.unwrap()["cluster"]["role"], "learner");
}

/// Text that many rows share ends up in dictionaries, in pieces, and packed entries carry those from node to node.
#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_covers_packed_entries_a_learner_and_another_voters_image() {
    let (bucket, postgres, secret) = (Bucket::folder(), postgres(), secret());
    let cluster = bucket.builder(&postgres, 3).replicas(2).start().await.unwrap();
    let learner = cluster.node(3);
    add_learner(learner, &postgres).await;
    let insert = |first: u32, text: &str| {
        let ids = format!("generate_series({first}, {first} + 2999)");
        postgres.sql(&format!("INSERT INTO jobs SELECT n, 'north', '{text} ' || n FROM {ids} n")).unwrap()
    };
    let mut device = Device::new(&cluster);
    for first in [10_000, 20_000] {
        insert(first, &secret);
        device.sync(learner, &postgres).await;
        // This flushes the leader's store, which then has symbols to pack with, and has it make an image.
        learner.admin(&["archive", "reset", "--yes"]).await.unwrap();
    }
    let imager = cluster.leader().await.unwrap();
    imager.stop().await.unwrap();
    start_again(imager).await;
    insert(30_000, &secret);
    device.sync(learner, &postgres).await;

    let letters = Vec::from_iter(secret.chars());
    let pieces = Vec::from_iter(letters.windows(2).map(String::from_iter));
    let folders = Vec::from_iter(cluster.nodes().iter().map(Node::data_dir).chain([bucket.path("objects")]));
    let holders = || folders.iter().filter(|folder| pieces.iter().any(|piece| is_under(folder, piece)));
    assert_eq!(holders().count(), folders.len());
    postgres.sql("DELETE FROM jobs WHERE id >= 10000").unwrap();
    insert(40_000, "kept");
    learner.admin(&["erase"]).await.unwrap();
    insert(50_000, "later");
    device.sync(learner, &postgres).await;
    await_archive(&cluster).await;
    assert_eq!(Vec::from_iter(holders()), Vec::<&PathBuf>::new());
    bucket.assert_sound(&cluster);
}
