//! Every disk is lost or restored beside an archive that lags.

use std::fs;
use std::path::PathBuf;

use bucketsync_checker::Victims;
use bucketsync_testkit::ClusterBuilder;
use tempfile::TempDir;

use super::*;

thread_local! {
    static FOLDER: TempDir = tempfile::tempdir().unwrap();
}

fn path(name: &str) -> PathBuf {
    FOLDER.with(|folder| folder.path().join(name))
}

/// Nodes reach the archive through a link, which leads to a folder or to a plain file.
fn set_away(is_away: bool) {
    fs::create_dir_all(path("folder")).and(fs::write(path("file"), "")).unwrap();
    std::os::unix::fs::symlink(path(if is_away { "file" } else { "folder" }), path("next")).unwrap();
    fs::rename(path("next"), path("link")).unwrap();
}

fn with_archive(builder: ClusterBuilder) -> ClusterBuilder {
    set_away(false);
    builder.configure(|config| config["archive"]["url"] = format!("file://{}", path("link").display()).into())
}

fn with_archive_on_demand(builder: ClusterBuilder) -> ClusterBuilder {
    with_archive(builder).configure(|config| config["archive"]["on_demand_from_mb"] = 0.into())
}

async fn lose_disks_under_load(setup: Setup) {
    let mut rig = setup.start().await.unwrap();
    // The buckets of the last writes have to be reset.
    rig.recorder.start_folding();
    for is_empty in [true, false, true] {
        rig.cluster.nodes().iter().for_each(|node| rig.back_up(node).unwrap());
        run_for(&rig, 50).await;
        rig.cluster.leader().await.unwrap().admin(&["archive", "reset", "--yes"]).await.unwrap();
        rig.inflict(Fault::Kill(Victims::Leader)).await.unwrap();
        set_away(true);
        run_for(&rig, 50).await;
        rig.recorder.strand_tablets().await.unwrap();
        rig.cluster.nodes().iter().for_each(Node::kill);
        let spoil = |node: &Node| if is_empty { node.wipe() } else { rig.restore(node) };
        rig.cluster.nodes().iter().try_for_each(spoil).unwrap();
        set_away(false);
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
    lose_disks_under_load(Setup { items: MANY_ITEMS, replicas: 1, customise: with_archive, ..setup() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_when_the_archive_is_fetched_on_demand() {
    lose_disks_under_load(Setup {
        items: MANY_ITEMS,
        replicas: 1,
        customise: with_archive_on_demand,
        ..setup()
    })
    .await;
}
