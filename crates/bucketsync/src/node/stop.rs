//! What becomes of a node's data once it has drained.

use std::sync::Arc;

use anyhow::{Context, Result};
use bucketsync_cluster::Role;
use tracing::{info, warn};

use super::Node;

/// Flushes the data. An ephemeral read replica deletes it instead, and signs off.
pub async fn stop(node: &Arc<Node>, is_ephemeral: bool) -> Result<()> {
    // Any other role may be a voter's, whose disk can hold the only copy of a published checkpoint.
    if is_ephemeral && node.cluster.status().role == Role::Replica {
        let wiper = node.clone();
        let wipe = async { tokio::task::spawn_blocking(move || wiper.data_dir.wipe()).await? };
        let name = node.cluster.status().name;
        node.cluster.depart(wipe).await.with_context(|| {
            format!("cannot sign off; delete this node's disk, and run `bucketsync erase --forget {name}`")
        })?;
        info!("deleted this replica's data, and signed off");
        return Ok(());
    }
    if is_ephemeral {
        warn!(
            "--ephemeral is only for a read replica that has joined its cluster, so this node keeps its data"
        );
    }
    node.cluster.shutdown().await;
    Ok(())
}
