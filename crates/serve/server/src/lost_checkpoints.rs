//! Keeps a tablet's checkpoints rising after Postgres and the nodes have both lost history.
//!
//! Neither of them then knows how far the lost history got, but a returning tablet's positions show it.

use bucketsync_model::bucket_prefix;
use bucketsync_wire::StreamRequest;

use crate::refusal::{Reason, Refusal};
use crate::server::Shared;

/// A position further past the loss than this is not believed, so that no tablet can use up the eras.
const MAX_ERAS_PAST_LOSS: u32 = 256;

/// Has the leader open eras until one is above the tablet's. Called after the read barrier.
pub async fn pass(shared: &Shared, request: &StreamRequest) -> Result<(), Refusal> {
    let store = shared.hub.store();
    let Some(lost_before) = store.lost_before() else { return Ok(()) };
    // A bucket's position is that of its last op. The checkpoint may have been anywhere later in that era.
    let (checkpoint, latest_era) = (store.snapshot().checkpoint(), lost_before.era().0 + MAX_ERAS_PAST_LOSS);
    let late = request
        .buckets
        .iter()
        .filter(|it| (checkpoint.era().0..=latest_era).contains(&it.after.op().era().0));
    let lost = late.filter(|it| !store.may_have_served(bucket_prefix(&it.name), it.after.op()));
    let Some(newest) = lost.map(|it| it.after.op()).max() else { return Ok(()) };
    loop {
        let era = store.snapshot().checkpoint().era();
        if era > newest.era() {
            return Ok(());
        }
        shared.availability.ask(shared.backend.open_era()).await?;
        shared.availability.ask(shared.backend.read_barrier()).await?;
        if store.snapshot().checkpoint().era() == era {
            return Err(Reason::NotReady.because("The cluster has yet to pass this tablet's last checkpoint"));
        }
    }
}
