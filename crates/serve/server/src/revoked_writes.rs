//! Lets a revoked device that has written apply its empty checkpoint, while no write checkpoint can be recorded.
//!
//! It is due no row, whatever it wrote. So an SDK that asks for a number is given its last one again, which that checkpoint
//! carries. Nothing is recorded, so nothing goes back after an undo, and the next number is above it.

use std::sync::Arc;

use bucketsync_model::{WriteCheckpoint, WriteFloor};
use bucketsync_store::Store;

use crate::server::Shared;
use crate::{enrollment, negotiate};

/// `None` unless the device was still revoked when its request came.
pub async fn last_number(shared: &Shared, (user_id, client_id): (&str, &str)) -> Option<u64> {
    let store = shared.hub.store();
    let revoked = || store.snapshot().revocations()?.covers(user_id, client_id).then_some(());
    revoked()?;
    shared.availability.ask(shared.backend.read_barrier()).await.ok()?;
    revoked()?;
    // A rise of the floor alone is sent to no stream.
    let record = enrollment::record(store, user_id, client_id).await;
    Some(record.map_or(0, |(_, record)| record.carried(WriteFloor(None))))
}

/// Whether a revoked device that has written needs the source all the same.
pub async fn needs_source(store: &Arc<Store>, (user_id, client_id): (&str, &str), user_agent: &str) -> bool {
    !negotiate::is_stock(user_agent)
        || matches!(
            enrollment::record(store, user_id, client_id).await,
            Some((_, WriteCheckpoint::Chosen(_)))
        )
}
