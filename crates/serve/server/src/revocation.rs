//! Keeps revoked users and devices from their rows.
//!
//! A revoked device gets an ordinary stream with no buckets, since only a checkpoint makes a client delete rows. A stream
//! whose standing changes is asked to connect again.

use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{Revocations, Standing};
use bucketsync_store::Store;
use bucketsync_wire::StreamRequest;
use tokio::time::sleep;

use crate::refusal::{Reason, Refusal};
use crate::registry::{End, Registry, StreamInfo};

const POLL: Duration = Duration::from_millis(250);

/// Whether the device is revoked. It fails if the token is refused.
fn judge(
    revocations: Option<&Arc<Revocations>>,
    (user_id, client_id): (&str, &str),
    issued_unix_ms: u64,
) -> Result<bool, Refusal> {
    match revocations.map(|list| list.standing(user_id, client_id, issued_unix_ms)) {
        None | Some(Standing::Good) => Ok(false),
        Some(Standing::Revoked) => Ok(true),
        Some(Standing::TokenRefused) => {
            Err(Reason::TokenRevoked.because("The user's tokens of that time are revoked, so get a new one"))
        }
    }
}

/// As of what this node has applied.
pub fn is_revoked(store: &Store, client: (&str, &str), issued_unix_ms: u64) -> Result<bool, Refusal> {
    judge(store.snapshot().revocations(), client, issued_unix_ms)
}

/// Notes the standing of a registered stream that has passed the read barrier.
pub fn check(store: &Store, record: &StreamInfo) -> Result<(), Refusal> {
    // It keeps the next entry out until the stream is marked, so that `dismiss_changed` then sees the mark.
    let snapshot = store.snapshot();
    record.set_revoked(judge(snapshot.revocations(), record.client(), record.token_issued_unix_ms)?);
    Ok(())
}

/// Leaves a request nothing that could give it a bucket.
pub fn strip(request: &mut StreamRequest) {
    request.streams.include_defaults = false;
    request.streams.subscriptions.clear();
}

/// Ends each stream that would be answered otherwise if it were opened now.
pub fn dismiss_changed(store: &Store, registry: &Registry) {
    let revocations = store.snapshot().revocations().cloned();
    for record in registry.open() {
        if judge(revocations.as_ref(), record.client(), record.token_issued_unix_ms)
            != Ok(record.is_revoked())
        {
            record.dismiss(End::RevocationChanged);
        }
    }
}

/// Never returns.
pub async fn enforce(store: &Store, registry: &Registry) {
    let mut enforced = None;
    loop {
        let now = store.snapshot().revocations().cloned();
        if now.as_ref().map(Arc::as_ptr) != enforced.as_ref().map(Arc::as_ptr) {
            enforced = now;
            dismiss_changed(store, registry);
        }
        sleep(POLL).await;
    }
}
