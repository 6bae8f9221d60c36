//! Every disk is lost or restored, beside an archive that lags, is away or is wanted by another cluster.

use bucketsync_checker::ArchiveFault::{Away, Hung, SecondCluster};
use bucketsync_checker::Fault::{Archive, EmptyDisk, Kill, OldDisk, RestoreSource};
use bucketsync_checker::Victims::{All, Leader};
use bucketsync_testkit::ClusterBuilder;

use super::*;

fn archived() -> Setup {
    Setup { replicas: 1, has_archive: true, ..setup() }
}

fn on_demand(builder: ClusterBuilder) -> ClusterBuilder {
    builder.configure(|config| config["archive"]["on_demand_from_mb"] = 0.into())
}

async fn lose_disks_under_load(setup: Setup) {
    let mut rig = setup.start().await.unwrap();
    rig.recorder.start_folding();
    for is_empty in [true, false, true] {
        rig.cluster.nodes().iter().for_each(|node| rig.back_up(node).unwrap());
        run_for(&rig, 50).await;
        let from = rig.recorder.seen();
        rig.cluster.leader().await.unwrap().admin(&["archive", "reset", "--yes"]).await.unwrap();
        rig.inflict(Kill(Leader)).await.unwrap();
        // The buckets of the last writes have to be reset.
        let _loss = rig.recorder.allow(Allowance::Loss { from });
        rig.strike_archive(Away).await.unwrap();
        run_for(&rig, 50).await;
        rig.recorder.strand_tablets().await.unwrap();
        rig.cluster.nodes().iter().for_each(Node::kill);
        let spoil = |node: &Node| if is_empty { node.wipe() } else { rig.restore(node) };
        rig.cluster.nodes().iter().try_for_each(spoil).unwrap();
        rig.heal().await.unwrap();
        rig.recorder.release_tablets();
    }
    let count =
        |words| rig.cluster.nodes().iter().map(|node| node.log().matches(words).count()).sum::<usize>();
    assert_eq!(count("the lost changes have been read again"), 3);
    finish(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_is_lost_or_restored_while_the_archive_lags() {
    lose_disks_under_load(Setup { items: MANY_ITEMS, ..archived() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_when_the_archive_is_fetched_on_demand() {
    lose_disks_under_load(Setup { items: MANY_ITEMS, customise: on_demand, ..archived() }).await;
}

/// Nothing is folded, so the judge lets no tablet be reset whose checkpoint the archive had.
#[tokio::test(flavor = "multi_thread")]
async fn disasters_in_pairs_reset_only_tablets_that_were_ahead_of_the_archive() {
    let mut rig = archived().start().await.unwrap();
    rig.recorder.send_tablet_away().await.unwrap();
    for round in [
        [Archive(Hung), Kill(Leader)],
        [Archive(Away), EmptyDisk(All)],
        [Archive(SecondCluster), EmptyDisk(All)],
        [Archive(Hung), OldDisk(All)],
        [RestoreSource, OldDisk(All)],
    ] {
        rig.inflict_together(&round).await.unwrap();
    }
    finish(rig).await;
}
