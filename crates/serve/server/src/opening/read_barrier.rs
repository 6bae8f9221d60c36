//! Keeps a new stream from a checkpoint that is older than one which its tablet has used.

use bucketsync_wire::StreamRequest;

use crate::opening::lost_checkpoints::history;
use crate::refusal::Refusal;
use crate::server::Shared;

/// A majority proves that this node has every checkpoint. Without one, the request has to prove that it has all of the tablet's.
pub async fn pass(shared: &Shared, request: &StreamRequest) -> Result<(), Refusal> {
    if may_skip(shared, request).await? {
        return Ok(());
    }
    match shared.availability.ask(shared.backend.read_barrier()).await {
        Err(refusal) if !may_skip(shared, request).await? => Err(refusal),
        _ => Ok(()),
    }
}

async fn may_skip(shared: &Shared, request: &StreamRequest) -> Result<bool, Refusal> {
    Ok(shared.backend.serves_stale()
        && history(shared).await?.covers(&request.buckets, &shared.hub.store().snapshot()))
}
