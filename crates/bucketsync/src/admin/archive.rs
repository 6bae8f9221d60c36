//! What an operator can ask of the archive. The leader writes it, so each order goes there.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bucketsync_ingest::Refusal;
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::handler::{Answer, Shared};
use crate::node::{ArchiveOrder, Node, Question};

/// A renewal may upload all of the data. It ends sooner if it stops moving.
const LIMIT: Duration = Duration::from_secs(12 * 3600);

#[derive(Serialize, Deserialize)]
pub struct ArchiveReply {
    /// What was deleted from the archive may live on in the bucket.
    pub may_keep_versions: bool,
}

pub async fn post(State(node): Shared, Json(order): Json<ArchiveOrder>) -> Answer<ArchiveReply> {
    if order == ArchiveOrder::Reset {
        warn!("an operator is replacing the archive's contents");
    }
    Ok(Json(ask_leader(&node, order).await?))
}

pub async fn ask_leader(node: &Arc<Node>, order: ArchiveOrder) -> Result<ArchiveReply, Refusal> {
    // Waits out an election.
    _ = node.cluster.barrier().await;
    let leader = node.cluster.status().leader.ok_or(Refusal::NotLeader)?;
    node.ask(&leader, Question::Archive(order), LIMIT).await
}

pub async fn obey(node: &Node, order: ArchiveOrder) -> Result<ArchiveReply, Refusal> {
    let outcome = match order {
        ArchiveOrder::Sync => node.cluster.sync_archive().await.map(|()| false),
        ArchiveOrder::Renew | ArchiveOrder::Reset => {
            node.cluster.renew_archive(order == ArchiveOrder::Reset).await
        }
    };
    outcome
        .map(|may_keep_versions| ArchiveReply { may_keep_versions })
        .map_err(|error| Refusal::Unavailable(error.to_string()))
}
