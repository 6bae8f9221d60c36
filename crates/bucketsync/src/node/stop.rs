//! What becomes of a node's data once it has drained.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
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
        let (name, is_torn_down, mut is_wiped) = (node.cluster.status().name, is_torn_down(node), false);
        let wipe = async {
            tokio::task::spawn_blocking(move || wiper.data_dir.wipe()).await??;
            is_wiped = true;
            Ok(())
        };
        let forget = format!("run `bucketsync erase --forget {name}`");
        match node.cluster.depart(wipe).await {
            Ok(()) => info!("deleted this replica's data, and signed off"),
            // The voters of a cluster that is being uninstalled stop together with its replicas.
            Err(error) if is_wiped && is_torn_down => {
                warn!(%error, "deleted this replica's data, and did not sign off; if the cluster is used again, {forget}")
            }
            Err(error) if is_wiped => {
                bail!("deleted this replica's data, but cannot sign off: {error}; {forget}")
            }
            Err(error) => bail!("cannot delete this replica's data: {error}; delete its disk, and {forget}"),
        }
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

/// Whether nothing has been read from the source since a `teardown`.
fn is_torn_down(node: &Node) -> bool {
    let staleness = node.freshness.staleness(node.machine.store.published());
    node.torn_down_at.borrow().is_some_and(|then| staleness.is_none_or(|age| age >= then.elapsed()))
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
