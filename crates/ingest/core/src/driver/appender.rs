//! Hands closed entries to the log, off the ordered stage's thread, and counts them as they are applied.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};

use crate::Log;
use crate::api::log::ClosedEntry;
use crate::index::overlay::EntryNumber;

/// An entry was not appended, nor any after it. All before it have been applied.
#[derive(Debug, thiserror::Error)]
#[error(
    "a change needs a log entry of {bytes} bytes, over the limit of {limit}; if a migration made a table's \
     description that large, undo it"
)]
pub struct Oversized {
    bytes: usize,
    limit: usize,
}

/// Returns, dropping `applied`, at the first entry that the log refuses or that is over the `limit`, or once the
/// last entry has been applied.
pub async fn append(
    log: Arc<dyn Log>,
    limit: usize,
    mut entries: mpsc::UnboundedReceiver<ClosedEntry>,
    applied: watch::Sender<EntryNumber>,
) -> Option<Oversized> {
    let mut in_flight = FuturesOrdered::new();
    loop {
        tokio::select! {
            parts = entries.recv() => {
                let Some(parts) = parts else {
                    _ = in_flight.try_collect::<Vec<_>>().await;
                    return None;
                };
                let bytes = parts.iter().map(|(shared, voters_only)| shared.len() + voters_only.len()).max()?;
                if bytes > limit {
                    in_flight.try_collect::<Vec<_>>().await.ok()?;
                    return Some(Oversized { bytes, limit });
                }
                let parts = parts.into_iter().map(|(shared, voters_only)| log.append(shared, voters_only));
                in_flight.push_back(try_join_all(parts));
            }
            Some(result) = in_flight.next() => {
                result.ok()?;
                applied.send_modify(|number| *number += 1);
            }
        }
    }
}
