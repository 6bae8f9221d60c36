//! Answers a checkpoint request that asks for nothing new, even while the source is away.
//!
//! A client that chooses its numbers posts its current one at each connect, and drops its stream if that fails.

use std::pin::pin;
use std::time::Duration;

use bucketsync_model::{WriteCheckpoint, WriteRequest};
use tokio::time::timeout;

use crate::enrollment;
use crate::refusal::{Reason, Refusal};
use crate::server::Shared;

/// The leader comes first, since its writing the record anew shows that the client still chooses.
const PATIENCE: Duration = Duration::from_secs(5);
/// What a client posts as it connects, until it has asked for a number. Its first real request is higher.
const FIRST_NUMBER: u64 = 1;

/// What the leader has `recorded`, or else the number that already stands, if the request would not change it.
pub async fn answer(
    shared: &Shared,
    client: (&str, &str),
    number: u64,
    recorded: impl Future<Output = Result<u64, Refusal>>,
) -> Result<u64, Refusal> {
    let mut recorded = pin!(recorded);
    let outcome = match timeout(PATIENCE, &mut recorded).await {
        Ok(outcome) => outcome,
        Err(_) => match standing(shared, client, number).await {
            Some(Standing::Repeated(number)) => return Ok(number),
            _ => recorded.await,
        },
    };
    match outcome {
        Err(refusal) if refusal.reason == Reason::NotReady => match standing(shared, client, number).await {
            Some(Standing::Repeated(number)) => Ok(number),
            Some(Standing::First) => Ok(FIRST_NUMBER),
            None => Err(refusal),
        },
        outcome => outcome,
    }
}

enum Standing {
    Repeated(u64),
    /// It awaits nothing. If it is assigned a number meanwhile, the answer to its next request is above that.
    First,
}

async fn standing(shared: &Shared, (user_id, client_id): (&str, &str), number: u64) -> Option<Standing> {
    if !shared.backend.serves_stale() {
        shared.availability.ask(shared.backend.read_barrier()).await.ok()?;
    }
    let store = shared.hub.store();
    match enrollment::record(store, user_id, client_id).await {
        Some((_, record @ WriteCheckpoint::Chosen(chosen))) => {
            let floor = store.snapshot().write_floor();
            let after = WriteCheckpoint::after(Some(record), WriteRequest::Choose(number), floor);
            (after == record).then_some(Standing::Repeated(chosen))
        }
        _ => (number == FIRST_NUMBER).then_some(Standing::First),
    }
}
