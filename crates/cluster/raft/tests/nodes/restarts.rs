//! Voters that come back, perhaps with an old disk, an empty one or a damaged one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bucketsync_cluster::{MemoryWitness, Owner, Witness};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::harness::{Nodes, eventually};

#[tokio::test]
async fn an_emptied_voter_is_filled_by_a_copy() {
    let mut nodes = Nodes::started(3, 0).await;
    let [_, emptied, _] = nodes.by_role().await;
    nodes.kill(emptied).await;
    nodes.wipe(emptied);
    nodes.write_past_the_log().await;
    nodes.start(emptied);
    nodes.write(50).await;
    nodes.agree().await;
    assert_eq!(nodes.at(emptied).status().snapshots_received, 1);
}

#[tokio::test]
async fn with_one_voter_down_a_second_can_be_restarted() {
    for restarts_leader in [false, true] {
        let mut nodes = Nodes::started(3, 1).await;
        let [leader, follower, down] = nodes.by_role().await;
        nodes.kill(down).await;
        nodes.write(5).await;
        let restarted = if restarts_leader { leader } else { follower };
        nodes.kill(restarted).await;
        nodes.start(restarted);
        nodes.agree().await;
        nodes.write(5).await;
        nodes.start(down);
        nodes.agree().await;
        assert!(nodes.running().all(|at| nodes.at(at).status().snapshots_received == 0));
    }
}

/// Two entries are committed on `leader` and `rolled_back` alone. Then all three stop, and the second forgets them.
async fn one_holder_left() -> (Nodes, [usize; 3]) {
    let mut nodes = Nodes::started(3, 0).await;
    let roles @ [leader, rolled_back, lagging] = nodes.by_role().await;
    nodes.write(5).await;
    nodes.agree().await;
    nodes.shut_down(rolled_back).await;
    let backup = nodes.back_up(rolled_back);
    nodes.start(rolled_back);
    nodes.agree().await;

    nodes.kill(lagging).await;
    nodes.write(2).await;
    nodes.shut_down(leader).await;
    nodes.kill(rolled_back).await;
    nodes.restore(rolled_back, &backup);
    (nodes, roles)
}

#[tokio::test]
async fn a_majority_that_has_forgotten_entries_goes_on_only_in_a_new_incarnation() {
    let (mut nodes, [holder, rolled_back, lagging]) = one_holder_left().await;
    let before = nodes.witness.record().unwrap();
    nodes.start(rolled_back);
    nodes.start(lagging);
    nodes.written.truncate(5);
    nodes.write(3).await;
    nodes.start(holder);
    nodes.agree().await;
    let after = nodes.witness.record().unwrap();
    assert!(after.history == before.history && after.generation > before.generation);
    assert_eq!(nodes.at(holder).incarnation(), Some(after.incarnation));
    assert_eq!(nodes.at(holder).status().snapshots_received, 1);
}

#[tokio::test]
async fn a_cold_start_waits_for_the_witness_and_keeps_what_any_voter_present_holds() {
    let (mut nodes, [holder, rolled_back, lagging]) = one_holder_left().await;
    nodes.witness.set_down(true);
    for at in [rolled_back, lagging, holder] {
        nodes.start(at);
    }
    for at in 0..3 {
        nodes.waiting_for(at, "the source database: it is down").await;
    }
    nodes.witness.set_down(false);
    nodes.agree().await;
}

#[tokio::test]
async fn a_wait_for_the_witness_does_not_pass_for_an_election() {
    /// An election keeps nodes in sync for 20 s, and they otherwise give up after 3.
    const LIMIT: Duration = Duration::from_secs(18);
    let mut nodes = Nodes::started(3, 1).await;
    let [leader, other, survivor] = nodes.by_role().await;
    nodes.witness.set_down(true);
    for at in [other, leader] {
        nodes.kill(at).await;
    }
    [other, leader].into_iter().for_each(|at| nodes.start(at));
    let have_given_up = || [survivor, 3].iter().all(|&at| !*nodes.at(at).in_sync().borrow()).then_some(());
    tokio::time::timeout(LIMIT, eventually("the others to give up", have_given_up)).await.unwrap();
    nodes.witness.set_down(false);
    nodes.agree().await;
}

#[tokio::test]
async fn without_the_record_a_cold_start_needs_every_voter() {
    let (mut nodes, [holder, rolled_back, lagging]) = one_holder_left().await;
    nodes.witness.replace(None);
    nodes.start(rolled_back);
    nodes.start(lagging);
    nodes.waiting_for(lagging, &format!("every voter ({}", nodes.nodes[holder].name)).await;
    nodes.start(holder);
    nodes.agree().await;
}

#[tokio::test]
async fn a_leader_writes_a_lost_record_again_and_needs_no_witness_to_admit_a_voter() {
    let mut nodes = Nodes::started(3, 0).await;
    let lost = nodes.witness.replace(None).unwrap();
    let written = eventually("the record", || nodes.witness.record()).await;
    assert_eq!((written.incarnation, written.voters), (lost.incarnation, lost.voters));

    nodes.witness.set_down(true);
    let [leader, ..] = nodes.by_role().await;
    nodes.kill(leader).await;
    nodes.start(leader);
    nodes.write(5).await;
    nodes.agree().await;
}

/// A source from which everything of ours has been removed. Counts how often it has said so.
struct TornDown(Arc<MemoryWitness>, AtomicU32);

impl Witness for TornDown {
    fn read(&self) -> BoxFuture<'_, Result<Option<Owner>, String>> {
        self.0.read()
    }

    fn compare_and_set(&self, expected: Option<Owner>, new: Owner) -> BoxFuture<'_, Result<bool, String>> {
        self.0.compare_and_set(expected, new)
    }

    fn is_in_use(&self) -> BoxFuture<'_, Result<bool, String>> {
        self.1.fetch_add(1, Ordering::SeqCst);
        async { Ok(false) }.boxed()
    }

    fn active_reader(&self) -> BoxFuture<'_, Result<Option<String>, String>> {
        self.0.active_reader()
    }
}

#[tokio::test]
async fn a_leader_does_not_write_the_record_again_after_a_teardown() {
    let mut nodes = Nodes::new(1, 0);
    let witness = Arc::new(TornDown(nodes.witness.clone(), 0.into()));
    nodes.nodes[0].options.witness = witness.clone();
    nodes.start(0);
    nodes.agree().await;
    nodes.witness.replace(None).unwrap();
    eventually("a second review", || (witness.1.load(Ordering::SeqCst) >= 2).then_some(())).await;
    assert_eq!(nodes.witness.record(), None);
}

#[tokio::test]
async fn two_emptied_voters_wait_for_the_third_and_are_filled_from_it() {
    let mut nodes = Nodes::started(3, 0).await;
    nodes.write_past_the_log().await;
    nodes.agree().await;
    let history = nodes.at(0).status().history;
    for at in 0..3 {
        nodes.kill(at).await;
    }
    for at in 0..2 {
        nodes.wipe(at);
        nodes.start(at);
    }
    for at in 0..2 {
        nodes.waiting_for(at, &format!("every voter ({}", nodes.nodes[2].name)).await;
    }
    nodes.start(2);
    nodes.agree().await;
    assert_eq!(nodes.at(0).status().history, history);
}

#[tokio::test]
async fn a_leader_that_loses_its_majority_lets_go_and_then_joins_a_cold_start() {
    let mut nodes = Nodes::started(3, 0).await;
    nodes.write(10).await;
    let ([leader, second, third], (_, handle)) = (nodes.by_role().await, nodes.leader().await);
    nodes.kill(second).await;
    nodes.kill(third).await;
    handle.ended().await;
    nodes.at(leader).in_sync().wait_for(|in_sync| !in_sync).await.unwrap();
    assert!(nodes.at(leader).barrier().await.is_err());
    nodes.start(second);
    nodes.start(third);
    nodes.agree().await;
    assert_ne!(nodes.at(leader).incarnation(), Some(handle.incarnation()));
}

#[tokio::test]
async fn a_replica_that_is_ahead_of_rolled_back_voters_is_filled_again() {
    let mut nodes = Nodes::started(1, 1).await;
    nodes.write(5).await;
    nodes.shut_down(0).await;
    let backup = nodes.back_up(0);
    nodes.start(0);
    nodes.write(5).await;
    nodes.agree().await;

    nodes.kill(0).await;
    nodes.restore(0, &backup);
    nodes.written.truncate(5);
    nodes.start(0);
    nodes.write(8).await;
    nodes.agree().await;
    assert_eq!(nodes.at(1).status().snapshots_received, 1);
}

#[tokio::test]
async fn a_voter_with_another_clusters_data_is_kept_out_and_left_intact() {
    let mut other = Nodes::started(1, 0).await;
    other.write(3).await;
    other.shut_down(0).await;

    let mut nodes = Nodes::started(3, 0).await;
    let [_, stranger, _] = nodes.by_role().await;
    nodes.kill(stranger).await;
    nodes.restore(stranger, &other.back_up(0));
    nodes.start(stranger);
    nodes.waiting_for(stranger, "another cluster").await;
    assert_eq!(nodes.nodes[stranger].list.entries(), other.written);
}

#[tokio::test]
async fn a_flipped_bit_in_the_log_is_repaired_from_the_leader() {
    let mut nodes = Nodes::started(3, 0).await;
    let [_, damaged, _] = nodes.by_role().await;
    nodes.write(10).await;
    nodes.agree().await;
    nodes.kill(damaged).await;
    let segment = nodes.nodes[damaged].options.dir.join(format!("{:020}.log", 0));
    let mut bytes = std::fs::read(&segment).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(segment, bytes).unwrap();
    nodes.start(damaged);
    nodes.agree().await;
}

#[tokio::test]
async fn a_leader_whose_machine_is_damaged_refills_while_running() {
    let mut nodes = Nodes::started(3, 0).await;
    nodes.write(200).await;
    let (leader, handle) = nodes.leader().await;
    nodes.at(leader).refill().unwrap();
    eventually("a copy", || (nodes.at(leader).status().snapshots_received == 1).then_some(())).await;
    assert!(handle.is_ended());
    nodes.write(5).await;
    nodes.agree().await;
    assert_eq!(nodes.at(leader).incarnation(), Some(handle.incarnation()));
}

#[tokio::test]
async fn a_sole_voter_whose_log_is_damaged_goes_on_from_its_machine() {
    let mut nodes = Nodes::started(1, 1).await;
    nodes.write(10).await;
    nodes.agree().await;
    nodes.shut_down(0).await;
    let segment = nodes.nodes[0].options.dir.join(format!("{:020}.log", 0));
    let mut bytes = std::fs::read(&segment).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(segment, bytes).unwrap();
    nodes.start(0);
    nodes.write(5).await;
    nodes.agree().await;
}

#[tokio::test]
async fn entries_expire_on_a_node_that_restarts_more_often_than_that() {
    let mut nodes = Nodes::new(1, 0);
    let period = std::time::Duration::from_secs(5);
    nodes.tuning = bucketsync_cluster::Tuning { retain_time: period, ..Default::default() };
    let oldest = nodes.nodes[0].options.dir.join(format!("{:020}.log", 0));
    for _ in 0..20 {
        nodes.start(0);
        nodes.write(1).await;
        tokio::time::sleep(period / 5).await;
        nodes.write(1).await;
        nodes.agree().await;
        nodes.shut_down(0).await;
        if !oldest.exists() {
            return;
        }
    }
    panic!("the first entries are still there");
}

#[tokio::test]
async fn a_voter_that_cannot_write_its_disk_leaves_the_record_to_the_others() {
    let mut nodes = Nodes::started(3, 0).await;
    let [best, laggard, other] = nodes.by_role().await;
    nodes.kill(laggard).await;
    nodes.write(5).await;
    nodes.kill(other).await;
    nodes.kill(best).await;
    let record = nodes.witness.record();
    nodes.start(best);
    std::fs::create_dir(nodes.nodes[best].options.dir.join("manifest.draft")).unwrap();
    nodes.start(laggard);
    nodes.at(best).failed().await;
    assert_eq!(nodes.witness.record(), record);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_node_has_no_write_left_that_could_land_in_its_wiped_directory() {
    let mut nodes = Nodes::new(1, 0).routed();
    let (hangs, held_up) = (nodes.nodes[0].disk_hangs.clone(), nodes.nodes[0].jobs_held_up.clone());
    hangs.store(true, Ordering::SeqCst);
    nodes.start(0);
    eventually("a write", || (held_up.load(Ordering::SeqCst) > 0).then_some(())).await;
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(1)).await;
        hangs.store(false, Ordering::SeqCst);
    });
    nodes.kill(0).await;
    assert_eq!(held_up.load(Ordering::SeqCst), 0);
    nodes.wipe(0);
}
