//! Ends a stream that has been answered, and tells its client what to do next.

use bucketsync_wire::{Body, Line};

use crate::Backend;
use crate::auth::revocation;
use crate::connection::link::Link;
use crate::opening::referral::{self, LAST_PATIENCE, PATIENCE};
use crate::refusal::{Reason, Refusal};
use crate::registry::End;

/// Without a `body`, no further line can be sent. `failure` is why the session failed, if it did.
pub async fn say(
    backend: &dyn Backend,
    link: &mut Link,
    body: Option<Body>,
    end: End,
    failure: Option<&Refusal>,
) {
    if end == End::Stalled || end == End::ClientLeft && !link.expects_goodbye() {
        return;
    }
    if let Some(mut body) = body {
        let patience = match end {
            End::KeysChanged | End::RevocationChanged | End::Referred => Some(LAST_PATIENCE),
            End::Drained | End::NotReady if backend.has_ready_peer().await => Some(LAST_PATIENCE),
            // A node that is no peer of this one may be taking its place, or this one may be cut off from peers that are well.
            End::Drained | End::NotReady => Some(PATIENCE),
            _ => None,
        };
        if let Some(patience) = patience {
            referral::ask_to_reconnect(&mut body, link, patience).await;
        } else if end == End::TokenExpired {
            body.line(&Line::TokenExpiresIn(0));
        }
        body.finish();
        link.queue(body.take());
    }
    link.close(failure.cloned().or_else(|| explain(end)).as_ref()).await;
}

fn explain(end: End) -> Option<Refusal> {
    Some(match end {
        End::ClientLeft | End::Referred | End::Stalled => return None,
        End::ProtocolError => Reason::BadRequest.because("A frame is malformed or out of place"),
        End::TokenExpired => Reason::TokenExpired.because("The token has expired"),
        End::KeysChanged => Reason::KeyUnknown.because("The keys have changed, so connect again"),
        End::RevocationChanged => revocation::refusal_of_change(),
        End::Drained | End::NotReady => Reason::NotReady.because("This node stopped serving"),
        End::OverQuota => Reason::OverQuota.because("This node needs the memory of this user's streams"),
        End::OutOfFiles => Reason::Overloaded.because("This node is short of open files"),
        End::TooManyBuckets | End::Failed => Reason::Failed.because("The stream failed"),
    })
}
