//! A cluster of the last release is upgraded node by node, under load. `scripts/test upgrade` runs these.

use bucketsync_checker::Fault::{Drain, EmptyDisk, Kill};
use bucketsync_checker::Victims;
use bucketsync_testkit::{MongoDb, MySql};

use super::*;

const VOTERS: usize = 3;
const REPLICAS: [usize; 2] = [VOTERS, VOTERS + 1];

/// With every read replica upgraded already.
async fn start() -> Rig {
    start_with(last_release()).await
}

fn last_release<S: Server>() -> Setup<S> {
    Setup { items: MANY_ITEMS / 3, ..Setup::new(std::env::var("RELEASE").unwrap()) }
}

pub async fn start_with<S: Server>(setup: Setup<S>) -> Rig<S> {
    let setup = Setup { replicas: REPLICAS.len(), has_archive: true, ..setup };
    let mut rig = setup.launch().await.unwrap();
    // Under release 0.5.0 a first deploy waits for as long as moves overlap.
    let pause = rig.recorder.pause_moves().await;
    rig.cluster.wait_ready().await.unwrap();
    drop(pause);
    rig.heal().await.unwrap();
    rig.recorder.note(Rig::RUNNING);
    rig.server = env!("CARGO_BIN_EXE_bucketsync").into();
    sweep(&rig).await;
    for replica in REPLICAS {
        upgrade(&mut rig, replica).await;
    }
    rig
}

/// A commit that is large enough for the leader to pack its rows reaches every node.
async fn sweep(rig: &Rig<impl Server>) {
    rig.recorder.wait_until_residents_have(rig.recorder.sweep(usize::MAX).await).await.unwrap();
    rig.heal().await.unwrap();
}

/// Tablets get new commits while the node is down, and every node is ready afterwards.
async fn upgrade(rig: &mut Rig<impl Server>, index: usize) {
    rig.cluster.node(index).set_binary(env!("CARGO_BIN_EXE_bucketsync").into());
    rig.inflict(Drain(Victims::Node(index))).await.unwrap();
    sweep(rig).await;
}

/// Asks only that the node itself is ready afterwards.
async fn restart_upgraded(node: &Node) {
    node.set_binary(env!("CARGO_BIN_EXE_bucketsync").into());
    node.restart().unwrap();
    node.wait_ready().await.unwrap();
}

/// The leader, and then the other two voters.
async fn by_role(rig: &Rig<impl Server>) -> [usize; VOTERS] {
    let leader = rig.cluster.leader().await.unwrap().index();
    [0, 1, 2].map(|step| (leader + step) % VOTERS)
}

/// The rig also restores the archive, which one release began and the other continued.
async fn assert_nothing_was_downloaded_again(rig: Rig<impl Server>) {
    for node in rig.cluster.nodes() {
        node.admin(&["verify"]).await.unwrap();
    }
    let verdict = finish(rig).await;
    assert_eq!((verdict.resets(), verdict.configs), (0, 1));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn commits_reach_tablets_at_every_step_of_an_upgrade_in_the_order_of_the_manual() {
    upgrade_in_order(start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL, and the program of the last release, which RELEASE names"]
async fn mysqls_commits_reach_tablets_at_every_step_of_an_upgrade() {
    upgrade_in_order(start_with(last_release::<MySql>()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MongoDB, and the program of the last release, which RELEASE names"]
async fn mongodbs_commits_reach_tablets_at_every_step_of_an_upgrade() {
    upgrade_in_order(start_with(last_release::<MongoDb>()).await).await;
}

pub async fn upgrade_in_order(mut rig: Rig<impl Server>) {
    let prefixes = rig.recorder.prefixes();
    assert!(prefixes.len() > 1, "{prefixes:?}");
    let [leader, first, second] = by_role(&rig).await;
    upgrade(&mut rig, first).await;
    // Nodes of either release are filled by the voters that have not been upgraded.
    for index in [first, second, REPLICAS[0]] {
        inflict(&mut rig, [Kill, EmptyDisk].map(|fault| fault(Victims::Node(index)))).await;
    }
    // The lead may have moved by itself, but only between these two.
    let leads = rig.cluster.leader().await.unwrap().index();
    for index in if leads == second { [leader, second] } else { [second, leader] } {
        upgrade(&mut rig, index).await;
    }
    // It waits for the copies and the deploys that the upgrade brings.
    rig.cluster.node(leader).admin(&["verify"]).await.unwrap();
    sweep(&rig).await;
    assert_eq!(rig.recorder.prefixes(), prefixes, "buckets were renamed");
    assert_nothing_was_downloaded_again(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn an_upgrade_that_kills_each_leader_and_meets_power_cuts_costs_only_time() {
    let mut rig = start().await;
    rig.recorder.note("the first voter is upgraded");
    let [first, ..] = by_role(&rig).await;
    restart_upgraded(rig.cluster.node(first)).await;
    sweep(&rig).await;
    rig.inflict(Kill(Victims::All)).await.unwrap();

    let older = by_role(&rig).await.into_iter().filter(|&index| index != first);
    let [second, last] = Vec::from_iter(older).try_into().unwrap();
    rig.recorder.note("the second voter is upgraded");
    restart_upgraded(rig.cluster.node(second)).await;
    rig.recorder.advance().await.unwrap();

    rig.recorder.note("every node restarts, with one older voter left");
    rig.cluster.nodes().iter().for_each(Node::kill);
    rig.cluster.nodes().iter().try_for_each(Node::start).unwrap();
    rig.recorder.advance().await.unwrap();
    restart_upgraded(rig.cluster.node(last)).await;
    sweep(&rig).await;
    assert_nothing_was_downloaded_again(rig).await;
}

/// The last writes are in no archive yet, so tablets may download their buckets again.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the last release, which RELEASE names"]
async fn empty_disks_are_filled_from_an_archive_that_one_release_began_and_the_other_continued() {
    let mut rig = start().await;
    let [leader, first, second] = by_role(&rig).await;
    for index in [first, second, leader] {
        restart_upgraded(rig.cluster.node(index)).await;
    }
    sweep(&rig).await;
    rig.inflict(EmptyDisk(Victims::All)).await.unwrap();
    for node in rig.cluster.nodes() {
        node.admin(&["verify"]).await.unwrap();
    }
    assert_eq!(finish(rig).await.configs, 1);
}
