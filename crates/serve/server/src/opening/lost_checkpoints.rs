//! Keeps a tablet's checkpoints rising after Postgres and the nodes have both lost history.
//!
//! Neither of them then knows how far the lost history got, but a returning tablet's positions show it.

use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_stream::History;
use bucketsync_wire::StreamRequest;

use crate::refusal::{Reason, Refusal};
use crate::server::Shared;

/// A position further past the last cold start than this is not believed, so that no tablet can use up the eras.
const MAX_ERAS_PAST_START: u32 = 256;

/// Has the leader open eras until one is above the tablet's. Called after the read barrier.
///
/// If the tablet is from a lost history, returns an id from which on nothing was lost.
pub async fn pass(shared: &Shared, request: &StreamRequest) -> Result<Option<OpId>, Refusal> {
    let (history, store) = (history(shared).await?, shared.hub.store());
    let Some(newest) = history.newest_lost(&request.buckets, &store.snapshot()) else { return Ok(None) };
    let started = history.began().max(store.lost_before().unwrap_or_default());
    if newest.era().0 > started.era().0 + MAX_ERAS_PAST_START {
        return Ok(Some(started));
    }
    // A checkpoint that was announced and never completed may have been anywhere later in that era.
    loop {
        let era = store.snapshot().checkpoint().era();
        if era > newest.era() {
            return Ok(Some(started));
        }
        shared.availability.ask(shared.backend.open_era()).await?;
        shared.availability.ask(shared.backend.read_barrier()).await?;
        if store.snapshot().checkpoint().era() == era {
            return Err(Reason::NotReady.because("The cluster has yet to pass this tablet's last checkpoint"));
        }
    }
}

pub async fn history(shared: &Shared) -> Result<Arc<History>, Refusal> {
    if let Some(history) = shared.hub.cached_history() {
        return Ok(history);
    }
    let hub = shared.hub.clone();
    let read = tokio::task::spawn_blocking(move || hub.history()).await;
    Ok(read.map_err(|_| Reason::Failed.because("The request failed"))??)
}
