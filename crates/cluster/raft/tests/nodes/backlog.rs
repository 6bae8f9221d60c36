//! Nodes that are further behind than the log reaches.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bucketsync_cluster::Machine;
use tokio::time::sleep;

use crate::harness::*;

async fn started(voters: usize, replicas: usize, machine_bytes: u64) -> Nodes {
    let mut nodes = Nodes::new(voters, replicas).routed();
    for at in 0..voters + replicas {
        nodes.nodes[at].list.size.set(machine_bytes).unwrap();
        nodes.start(at);
    }
    nodes.write(10).await;
    nodes.agree().await;
    nodes
}

/// Writes three times what the log would ever keep, even for a peer that is catching up.
async fn write_far_past_the_log(nodes: &mut Nodes) {
    for _ in 0..15 {
        nodes.write(100).await;
    }
    // The last ten seconds' entries are kept for such a peer whatever they weigh.
    sleep(Duration::from_secs(11)).await;
}

async fn backlog_is_gone(nodes: &Nodes, at: usize) {
    eventually("the backlog to go", || {
        (nodes.at(at).status().log_bytes < 2 * SMALL.retain_bytes).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_were_away_catch_up_without_a_copy_and_the_backlog_then_goes() {
    let mut nodes = started(3, 1, 1 << 20).await;
    let [former, second, third] = nodes.by_role().await;
    // The leader goes away with entries that will never be committed, and the others forget what they had heard.
    let (leader, before) = (nodes.leader().await.1, nodes.at(former).status().log_bytes);
    for at in [3, second, third] {
        nodes.kill(at).await;
    }
    let lost = [0, 1, 2].map(|number| leader.append(entry(number)));
    eventually("the lost entries", || {
        (nodes.at(former).status().log_bytes > before || leader.is_ended()).then_some(())
    })
    .await;
    drop((lost, leader));
    nodes.kill(former).await;
    [second, third].into_iter().for_each(|at| nodes.start(at));
    write_far_past_the_log(&mut nodes).await;

    [former, 3].into_iter().for_each(|at| nodes.start(at));
    nodes.agree().await;
    for at in 0..4 {
        assert_eq!(nodes.at(at).status().snapshots_received, 0, "node {at}");
        backlog_is_gone(&nodes, at).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_takes_the_backlog_of_a_node_that_is_away() {
    let mut nodes = started(1, 1, 1 << 20).await;
    nodes.kill(1).await;
    write_far_past_the_log(&mut nodes).await;
    assert!(nodes.at(0).status().log_bytes > 2 * SMALL.retain_bytes);
    let end = nodes.at(0).roll_log().await.unwrap();
    nodes.write(1).await;
    nodes.at(0).discard_before(end).await.unwrap();
    let names = std::fs::read_dir(&nodes.nodes[0].options.dir).unwrap().map(|file| file.unwrap().file_name());
    let firsts = names.filter_map(|name| name.to_str()?.strip_suffix(".log")?.parse().ok());
    assert_eq!(firsts.min(), Some(end));
    nodes.start(1);
    nodes.agree().await;
    assert_eq!(nodes.at(1).status().snapshots_received, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_outlasts_the_log_is_taken_only_once() {
    // A copy is cheaper than any backlog, so none is kept for a node that is merely away.
    let mut nodes = started(1, 1, 0).await;
    nodes.kill(1).await;
    write_far_past_the_log(&mut nodes).await;
    backlog_is_gone(&nodes, 0).await;

    let bytes = nodes.nodes[0].list.export(false).unwrap().1.listing()[0].bytes;
    // It is taken whole, as a voter's is.
    nodes.tuning.fill_from_bytes = u64::MAX;
    nodes.nodes[1].list.scrub_hangs.store(true, SeqCst);
    nodes.routes(1).received.store(0, SeqCst);
    nodes.start(1);
    nodes.waiting_for(1, "are being checked").await;
    assert!(nodes.routes(1).received.load(SeqCst) >= bytes);
    write_far_past_the_log(&mut nodes).await;
    nodes.nodes[1].list.scrub_hangs.store(false, SeqCst);
    nodes.agree().await;
    assert_eq!(nodes.at(1).status().snapshots_received, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_without_room_for_the_backlog_take_a_copy() {
    let mut nodes = Nodes::new(3, 1).routed();
    let disks = [(); 4].map(|()| bucketsync_sim_disk::SimDisk::default());
    for (at, disk) in disks.iter().enumerate() {
        nodes.nodes[at].list.size.set(1 << 20).unwrap();
        nodes.nodes[at].log_dir = Some(disk.root());
        nodes.start(at);
    }
    nodes.write(10).await;
    nodes.agree().await;
    let away = [nodes.by_role().await[1], 3];
    for at in away {
        nodes.shut_down(at).await;
        disks[at].set_free_bytes(100 << 10);
    }
    write_far_past_the_log(&mut nodes).await;
    away.into_iter().for_each(|at| nodes.start(at));
    nodes.agree().await;
    assert_eq!(away.map(|at| nodes.at(at).status().snapshots_received), [1, 1]);
}
