//! A cluster of the previous release is upgraded node by node, under load.

use std::path::PathBuf;

use bucketsync_checker::Fault::{Drain, EmptyDisk, Kill};
use bucketsync_checker::Victims;

use super::*;

const VOTERS: usize = 3;

/// A commit that is large enough for a leader of this release to pack its rows reaches every node.
async fn sweep(rig: &Rig) {
    rig.recorder.wait_until_seen(rig.recorder.sweep(usize::MAX).await).await.unwrap();
    rig.heal().await.unwrap();
}

async fn make_leader(rig: &mut Rig, index: usize) {
    while rig.cluster.leader().await.unwrap().index() != index {
        rig.inflict(Kill(Victims::Leader)).await.unwrap();
    }
    sweep(rig).await;
}

async fn upgrade(rig: &mut Rig, index: usize) {
    rig.cluster.node(index).set_binary(env!("CARGO_BIN_EXE_bucketsync").into());
    rig.inflict(Drain(Victims::Node(index))).await.unwrap();
    sweep(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the program of the previous release, which RELEASE names"]
async fn either_release_may_lead_feed_and_be_copied_during_an_upgrade() {
    let previous = PathBuf::from(std::env::var("RELEASE").unwrap());
    let mut rig = Setup { replicas: 2, items: MANY_ITEMS / 3, ..Setup::new(previous) }.start().await.unwrap();
    sweep(&rig).await;
    upgrade(&mut rig, VOTERS).await;
    upgrade(&mut rig, 0).await;
    make_leader(&mut rig, 0).await;
    // Earlier nodes catch up from a packed log, and copy a store that was made from one.
    for index in [1, VOTERS + 1] {
        inflict(&mut rig, [Kill, EmptyDisk].map(|fault| fault(Victims::Node(index)))).await;
        sweep(&rig).await;
    }
    make_leader(&mut rig, 1).await;
    upgrade(&mut rig, 2).await;
    make_leader(&mut rig, 2).await;
    rig.inflict(EmptyDisk(Victims::Node(1))).await.unwrap();
    make_leader(&mut rig, 1).await;
    rig.inflict(Kill(Victims::All)).await.unwrap();
    upgrade(&mut rig, 1).await;
    upgrade(&mut rig, VOTERS + 1).await;
    for node in rig.cluster.nodes() {
        node.admin(&["verify"]).await.unwrap();
    }
    let verdict = finish(rig).await;
    assert_eq!((verdict.resets(), verdict.configs), (0, 1));
}
