//! What becomes of a node's data once it has drained.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_cluster::Role;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Node;

const ROLE_PATIENCE: Duration = Duration::from_secs(5);
const ROLE_POLL: Duration = Duration::from_millis(20);

/// Flushes the data. An ephemeral read replica deletes it instead, and signs off.
pub async fn stop(node: &Arc<Node>, is_ephemeral: bool) -> Result<()> {
    // Any other role may be a voter's, whose disk can hold the only copy of a published checkpoint.
    if is_ephemeral && settled_role(|| node.cluster.status().role, ROLE_PATIENCE).await == Role::Replica {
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
            "--ephemeral is only for a read replica that is in touch with its cluster, so this node keeps its data"
        );
    }
    node.cluster.shutdown().await;
    Ok(())
}

/// A replica counts as starting while it looks for another feeder, as when both are scaled away at once.
async fn settled_role(mut role: impl FnMut() -> Role, patience: Duration) -> Role {
    let deadline = Instant::now() + patience;
    loop {
        match role() {
            Role::Starting if Instant::now() < deadline => sleep(ROLE_POLL).await,
            settled => return settled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_replica_between_feeders_is_waited_for_but_not_for_ever() {
        let mut roles = [Role::Starting, Role::Starting, Role::Replica].into_iter();
        assert_eq!(settled_role(|| roles.next().unwrap(), Duration::from_secs(600)).await, Role::Replica);
        assert_eq!(settled_role(|| Role::Starting, ROLE_POLL).await, Role::Starting);
    }
}
