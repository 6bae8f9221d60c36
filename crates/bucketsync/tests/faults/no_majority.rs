//! Nodes that have lost the majority go on serving, by `serve_stale_seconds`.

use bucketsync_checker::Fault::{Kill, Strand};
use bucketsync_checker::Victims::{self, Leader, LeaderAndFollower};
use bucketsync_checker::record::{self, Entry, Event};
use bucketsync_checker::{Promise, judge};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn tablets_that_roam_between_stale_and_current_nodes_never_go_back_or_miss_a_row() {
    let mut rig = Setup { replicas: 1, serves_stale: true, ..setup() }.start().await.unwrap();
    let replica = Victims::Node(3);
    for round in [&[Strand(replica)][..], &[Strand(Leader)], &[Strand(replica), Kill(LeaderAndFollower)]] {
        rig.inflict_together(round).await.unwrap();
    }
    let (verdict, path, _dir) = rig.finish_with_record().await.unwrap();
    assert!(verdict.stale_checkpoints > 0 && verdict.resets() == 0, "{verdict:?}");

    // Without the setting, the judge must refuse the same checkpoints.
    let is_kept = |it: &Entry| !matches!(it.event, Event::Allowed { allowance: Allowance::Stale, .. });
    let strict = judge(|| Ok(record::read(&path)?.map(Result::unwrap).filter(is_kept).map(Ok)));
    assert!(strict.unwrap().broken.contains_key(&Promise::Saved));
}
