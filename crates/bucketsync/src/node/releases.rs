//! Tells the leader's ingest if its term began with no node of release 0.3, which serves tablets without bookmarks.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::Request;
use tokio::time::sleep;

use super::Node;

/// Between looks for the term's ingest, which starts at the same moment.
const PAUSE: Duration = Duration::from_millis(5);

/// Asks once a term. A later answer could miss a node that had served, and has been upgraded since. Never returns.
pub async fn track(node: &Arc<Node>) {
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
