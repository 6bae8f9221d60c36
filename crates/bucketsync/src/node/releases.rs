//! Looks out for nodes of release 0.3, which know no bookmarks, and of 0.4.0, which know no sealed names.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_cluster::Cluster;
use bucketsync_ingest::{Handle, Request};
use tokio::time::sleep;

use super::Node;

/// Between looks for the term's ingest, which starts at the same moment.
const PAUSE: Duration = Duration::from_millis(5);
const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
const SEALS_REVISION: u32 = 2;

/// Never returns.
pub async fn track(node: &Arc<Node>) {
    tokio::join!(tell_ingest(node), withhold_bookmarks(node), allow_seals_each_term(node));
}

/// Returns whether ingest has been told that it may seal buckets' names.
pub async fn allow_seals(cluster: &Cluster, ingest: &Handle) -> bool {
    cluster.node_before(SEALS_REVISION).await.is_none() && ingest.request(Request::AllowSeals).await.is_ok()
}

async fn allow_seals_each_term(node: &Node) {
    let (mut leadership, mut told) = (node.cluster.leadership(), None);
    loop {
        let next =
            leadership.wait_for(|it| it.as_ref().is_some_and(|it| !it.is_ended() && told != Some(it.term())));
        let Some(term) = next.await.ok().and_then(|it| Some(it.as_ref()?.term())) else { return };
        // Only this survey is sure to reach the read replicas.
        let is_over = node.cluster.all_voters_run(SEALS_REVISION).await;
        let seal = async |ingest: &Handle| {
            allow_seals(&node.cluster, ingest).await
                && is_over
                && ingest.request(Request::SealActiveConfig).await.is_ok()
        };
        match node.ingest.local() {
            Some(ingest) if seal(&ingest).await => told = Some(term),
            Some(_) => sleep(SURVEY_INTERVAL).await,
            None => sleep(PAUSE).await,
        }
    }
}

/// Once a cluster has lost checkpoints, an old node takes each bookmark for a lost position, and has an era opened for it.
async fn withhold_bookmarks(node: &Node) {
    _ = node.cluster.in_sync().wait_for(|is_in_sync| *is_in_sync).await;
    loop {
        if node.hub.store().lost_before().is_some() {
            let has_old_node = node.cluster.revisions().await.values().any(|revision| *revision == Some(0));
            node.hub.withhold_bookmarks(has_old_node);
            if !has_old_node {
                return;
            }
        }
        sleep(SURVEY_INTERVAL).await;
    }
}

/// Tells the leader's ingest if its term began with no old node. A later answer could miss one that had served, and has
/// been upgraded since.
async fn tell_ingest(node: &Node) {
    let mut leadership = node.cluster.leadership();
    loop {
        let next = leadership.wait_for(|leader| leader.as_ref().is_some_and(|leader| !leader.is_ended()));
        let Some(leader) = next.await.ok().and_then(|it| it.clone()) else {
            return std::future::pending().await;
        };
        let tell = async {
            if node.cluster.revisions().await.values().all(|revision| *revision > Some(0)) {
                loop {
                    match node.ingest.local() {
                        Some(ingest) if ingest.request(Request::NoteUpgraded).await.is_ok() => break,
                        _ => sleep(PAUSE).await,
                    }
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            () = tell => {}
            _ = leader.ended() => {}
        }
    }
}
