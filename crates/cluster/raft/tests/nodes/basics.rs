//! Appending, reading and asking, when little goes wrong.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketsync_cluster::{Cluster, Entry, Error, MAX_ENTRY_BYTES, Role, Tuning};
use bytes::Bytes;
use rand::RngCore;

use crate::harness::{List, Node, Nodes, entry, eventually};

fn alone() -> Nodes {
    let mut nodes = Nodes::new(1, 0);
    nodes.nodes[0].options.peering = None;
    nodes.start(0);
    nodes
}

#[tokio::test]
async fn a_cluster_of_one_replays_its_log_and_changes_incarnation_at_each_start() {
    let mut nodes = alone();
    nodes.write(500).await;
    nodes.agree().await;
    let (first, history) = (nodes.at(0).incarnation().unwrap(), nodes.at(0).status().history);
    nodes.write(3).await;
    nodes.kill(0).await;
    nodes.start(0);
    nodes.agree().await;
    assert_ne!(nodes.at(0).incarnation().unwrap(), first);
    assert_eq!(nodes.at(0).status().history, history);
    assert_eq!(nodes.leader().await.1.incarnation(), nodes.at(0).incarnation().unwrap());
}

#[tokio::test]
async fn a_cluster_of_one_goes_on_from_its_machine_when_the_log_is_lost() {
    let mut nodes = alone();
    nodes.write(20).await;
    nodes.shut_down(0).await;
    std::fs::remove_dir_all(&nodes.nodes[0].options.dir).unwrap();
    nodes.start(0);
    nodes.write(20).await;
    nodes.agree().await;
}

#[tokio::test]
async fn three_voters_agree_over_tls_and_outlive_their_leader() {
    let mut nodes = Nodes::new(3, 0);
    for at in 0..3 {
        nodes.peering(at).tls = true;
        nodes.start(at);
    }
    nodes.write(300).await;
    nodes.agree().await;
    let (old, handle) = nodes.leader().await;
    let incarnation = nodes.at(old).incarnation();

    nodes.kill(old).await;
    assert_eq!(handle.append(entry(0)).await, Err(Error::NotLeader));
    assert!(nodes.leader().await.1.term() > handle.term());
    nodes.write(10).await;
    nodes.start(old);
    nodes.agree().await;
    assert_eq!(nodes.at(old).incarnation(), incarnation);
}

#[tokio::test]
async fn a_barrier_sees_every_write_that_came_before_it() {
    let mut nodes = Nodes::started(3, 1).await;
    for _ in 0..100 {
        nodes.write(1).await;
        nodes.agree().await;
    }
    futures::future::try_join_all((0..5000).map(|_| nodes.at(3).barrier())).await.unwrap();
}

#[tokio::test]
async fn the_largest_entry_reaches_everyone_and_a_larger_one_ends_the_leadership() {
    let mut nodes = Nodes::started(3, 1).await;
    let mut noise = vec![0; MAX_ENTRY_BYTES + 1];
    rand::rng().fill_bytes(&mut noise);
    let too_large = Entry { shared: noise.into(), voters_only: Bytes::new() };
    let largest = Entry { shared: too_large.shared.slice(1..), voters_only: Bytes::new() };

    let (_, leader) = nodes.leader().await;
    leader.append(largest.clone()).await.unwrap();
    nodes.written.push(largest);
    let (refused, after) = (leader.append(too_large), leader.append(entry(1)));
    assert!(matches!(refused.await, Err(Error::Refused(_))));
    assert_eq!(after.await, Err(Error::NotLeader));
    leader.ended().await;
    eventually("a new handle", || nodes.leading().filter(|(_, leader)| !leader.is_ended())).await;
    nodes.write(1).await;
    nodes.agree().await;
}

#[tokio::test]
async fn requests_reach_the_leader_or_the_named_node() {
    let nodes = Nodes::started(3, 1).await;
    for at in 0..4u8 {
        let answer = move |body: Bytes| Bytes::from([&[at][..], &body].concat());
        nodes.at(at.into()).set_handler(Arc::new(move |body| Box::pin(std::future::ready(answer(body)))));
    }
    let (leader, _) = nodes.leader().await;
    for from in 0..4 {
        assert_eq!(nodes.at(from).ask_leader(vec![9].into()).await.unwrap(), [leader as u8, 9][..]);
        assert_eq!(nodes.at(from).ask(&nodes.nodes[3].name, vec![8].into()).await.unwrap(), [3, 8][..]);
    }
    let members = nodes.at(0).members().await;
    let roles: Vec<_> =
        members.iter().map(|member| (member.voter, member.status.as_ref().unwrap().role)).collect();
    assert_eq!(roles.iter().filter(|role| **role == (true, Role::Follower)).count(), 2);
    assert_eq!(roles[3..], [(false, Role::Replica)]);
}

#[tokio::test]
async fn handing_over_moves_the_lead_and_ends_the_handle() {
    let mut nodes = Nodes::started(3, 0).await;
    let (old, handle) = nodes.leader().await;
    nodes.at(old).hand_over().await.unwrap();
    handle.ended().await;
    assert_ne!(nodes.leader().await.0, old);
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test]
async fn a_leader_whose_machine_hangs_gives_up_its_readers_and_the_lead() {
    let mut nodes = Nodes::started(3, 0).await;
    let (old, handle) = nodes.leader().await;
    nodes.nodes[old].list.hangs.store(true, Ordering::SeqCst);
    assert_eq!(handle.append(entry(1)).await, Err(Error::NotLeader));
    assert!(!*nodes.at(old).in_sync().borrow());
    nodes.written.push(entry(1));
    nodes.write(5).await;
    nodes.nodes[old].list.hangs.store(false, Ordering::SeqCst);
    nodes.agree().await;
}

#[tokio::test]
async fn old_entries_leave_the_disk_however_small_the_log_is() {
    let mut nodes = Nodes::new(3, 1);
    nodes.tuning = Tuning { retain_time: Duration::from_millis(500), ..Tuning::default() };
    (0..4).for_each(|at| nodes.start(at));
    nodes.write(3).await;
    nodes.agree().await;
    let first_file = |node: &Node| node.options.dir.join(format!("{:020}.log", 0));
    for _ in 0..300 {
        if !nodes.nodes.iter().any(|node| first_file(node).exists()) {
            return nodes.agree().await;
        }
        nodes.write(1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the first log file is still there");
}

#[tokio::test]
async fn a_node_finds_its_name_when_it_listens_under_another() {
    let mut nodes = Nodes::new(1, 0);
    let listen = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let name = format!("localhost:{}", listen.port());
    (nodes.peering(0).listen, nodes.peering(0).peers) = (listen, vec![name.clone()]);
    nodes.start(0);
    nodes.write(1).await;
    assert_eq!(nodes.at(0).status().name, name);
}

#[tokio::test]
async fn a_wrong_secret_or_tls_setting_is_named_in_the_status() {
    let mut nodes = Nodes::new(1, 0);
    let mut others = [Nodes::new(2, 0), Nodes::new(2, 0)];
    nodes.start(0);
    others[0].peering(0).secret = "another".into();
    others[1].peering(0).tls = true;
    for (other, words) in others.iter_mut().zip(["different cluster secret", "TLS is on at one end"]) {
        other.peering(0).peers[1] = nodes.nodes[0].name.clone();
        other.start(0);
        other.waiting_for(0, words).await;
    }
}

#[tokio::test]
async fn bad_settings_are_refused_at_once() {
    let mut nodes = Nodes::started(1, 0).await;
    let refusal = |options| Cluster::start(options, Arc::new(List::default())).err().unwrap().to_string();
    let good = nodes.nodes[0].options.clone();
    let with_peers = |peers: &[&str]| {
        let mut options = good.clone();
        options.peering.as_mut().unwrap().peers = peers.iter().map(ToString::to_string).collect();
        options
    };
    assert!(refusal(good.clone()).contains("another node is using it"));
    assert!(refusal(with_peers(&["127.0.0.1"])).contains("host:port"));
    assert!(refusal(with_peers(&["127.0.0.1:1", "127.0.0.1:1"])).contains("twice"));
    assert!(refusal(with_peers(&[])).contains("from 1 to"));
    nodes.shut_down(0).await;
    assert!(refusal(bucketsync_cluster::Options::new(&good.dir)).contains("belongs to a cluster"));
}
