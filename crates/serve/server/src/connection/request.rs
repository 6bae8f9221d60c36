//! Parses a request within its user's budget. As a tree, JSON may take a hundred times its size.

use std::time::Instant;

use bucketsync_stream::Footprint;
use serde::de::DeserializeOwned;

use crate::budget::Charge;
use crate::connection::link::Content;
use crate::overload::Stage;
use crate::refusal::{Reason, Refusal};
use crate::server::Shared;

/// A request for a write checkpoint is smaller, and is taken even by a node that is full.
const FREE_BYTES: usize = 1024;
/// A larger request may take a millisecond to parse, so a catch-up thread does that.
const BULKY_BYTES: usize = 16 << 10;
/// Positions in 10,000 buckets count as 12 MB. A limit on requests that allows for more buckets raises this too.
const MAX_TREE_BYTES: usize = 64 << 20;
const TREE_BYTES_PER_BYTE: usize = 2;

/// Called as the request arrives, with its size so far.
pub fn charge_for(charge: &mut Charge, bytes: usize) -> Result<(), Refusal> {
    if bytes > FREE_BYTES.max(charge.footprint().own) { charge.set(Footprint::own(bytes)) } else { Ok(()) }
}

/// The charge then covers what is returned.
pub async fn parse<T: DeserializeOwned + Send + 'static>(
    shared: &Shared,
    mut charge: Charge,
    content: Content,
) -> Result<(T, Charge), Refusal> {
    let (user, is_bulky) = (charge.user().clone(), content.bytes.len() > BULKY_BYTES);
    let limit = MAX_TREE_BYTES.max(shared.limits.max_request_bytes.saturating_mul(TREE_BYTES_PER_BYTE));
    let parse = move || {
        let tree_bytes = content.tree_bytes();
        if tree_bytes > limit {
            return Err(Reason::TooLarge.because(format!(
                "The request has so many values that it would take over {} MB",
                limit >> 20
            )));
        }
        charge_for(&mut charge, tree_bytes)?;
        Ok((content.parse()?, charge))
    };
    if is_bulky {
        shared.downloads.run_for(user, Instant::now(), Stage::Sent(0), parse).await?
    } else {
        parse()
    }
}
