//! Changes of who votes, while tablets are served.

use bucketsync_checker::Victims::{All, Leader};

use super::*;

async fn change(through: &Node, action: &str, nodes: &[&Node]) {
    let names: Vec<_> = nodes.iter().map(|node| node.peer_address().to_string()).collect();
    let args: Vec<_> = ["voters", action].into_iter().chain(names.iter().map(String::as_str)).collect();
    through.admin(&args).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_are_replaced_added_and_removed_until_none_of_the_first_is_left() {
    let mut rig = Setup { replicas: 2, ..setup() }.start().await.unwrap();
    let [a, b, c, d, e] = rig.cluster.nodes() else { unreachable!() };

    a.wipe().unwrap();
    change(b, "replace", &[a, d]).await;
    rig.heal().await.unwrap();
    change(a, "add", &[e]).await;
    run_for(&rig, 20).await;
    change(d, "replace", &[b, a]).await;
    run_for(&rig, 20).await;
    change(c, "remove", &[c]).await;
    rig.heal().await.unwrap();

    let voters = d.status().await.unwrap()["cluster"]["voters"].clone();
    let mut expected = [a, d, e].map(|node| node.peer_address().to_string());
    expected.sort();
    assert_eq!(voters, serde_json::json!(expected));
    inflict(&mut rig, [Fault::Kill(Leader), Fault::Kill(All)]).await;
    assert_eq!(finish(rig).await.resets(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_from_before_a_change_of_voters_start_with_the_new_ones() {
    // With one voter, its successor's disk is a read replica's.
    for voters in [3, 1] {
        let rig = Setup { voters, replicas: 1, ..setup() }.start().await.unwrap();
        // Tablets that are ahead of the restored disks have to be reset.
        let loss = allow_losses(&rig);
        let (nodes, new) = (rig.cluster.nodes(), rig.cluster.node(voters));
        nodes.iter().for_each(|node| rig.back_up(node).unwrap());
        change(&nodes[0], "replace", &[&nodes[0], new]).await;
        rig.heal().await.unwrap();
        let named = async || new.status().await.unwrap_or_default()["cluster"]["voters"].clone();
        let mut expected = Vec::from_iter(nodes[1..].iter().map(|node| node.peer_address().to_string()));
        expected.sort();

        nodes.iter().for_each(|node| rig.restore(node).unwrap());
        rig.heal().await.unwrap();
        drop(loss);
        wait_until("the new voters", async || named().await == serde_json::json!(expected)).await;
        finish(rig).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_survivor_recovers_from_a_lost_majority_without_going_back() {
    let rig = setup().start().await.unwrap();
    let survivor = rig.follower().await.unwrap();
    let lost: Vec<_> = rig.cluster.nodes().iter().filter(|node| node.index() != survivor.index()).collect();
    rig.cut_off(survivor, true, true).unwrap();
    run_for(&rig, 100).await;
    wait_until("the survivor to notice", async || !survivor.is_ready().await).await;
    lost.iter().for_each(|node| node.wipe().unwrap());
    rig.reconnect().unwrap();
    // The command below is refused on a node that has a leader, or could start without the command.
    assert!(!survivor.is_ready().await);

    // Tablets that are ahead of the survivor have to be reset.
    let loss = allow_losses(&rig);
    survivor.admin(&["voters", "recover"]).await.unwrap();
    rig.heal().await.unwrap();
    drop(loss);
    for node in lost {
        change(survivor, "add", &[node]).await;
    }
    survivor.kill();
    rig.recorder.advance_under_fault().await.unwrap();
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_voter_that_is_emptied_after_the_cluster_has_left_it_serves_no_second_cluster() {
    let rig = Setup { voters: 1, replicas: 1, ..setup() }.start().await.unwrap();
    let [first, successor] = rig.cluster.nodes() else { unreachable!() };
    change(first, "replace", &[first, successor]).await;
    rig.heal().await.unwrap();
    let slots =
        || rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'").unwrap();
    let before = slots();

    // Its `--peers` names only itself, and no call tells it otherwise.
    first.wipe().unwrap();
    rig.cut_off(first, false, true).unwrap();
    first.start().unwrap();
    wait_until("it to join the cluster that the source names", async || first.is_ready().await).await;
    assert_eq!(first.log().matches("founded a cluster").count(), 1);
    rig.recorder.advance_under_fault().await.unwrap();
    assert_eq!(slots(), before);

    rig.heal().await.unwrap();
    assert_eq!(finish(rig).await.resets(), 0);
}
