//! Names the live PUTs that the row index does not know, such as those of a row that release 0.2 copied twice.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_ingest::{Difference, DifferenceKind, KnownPuts};
use bucketsync_model::{OpId, bucket_prefix};
use bucketsync_store::BucketKey;
use tokio::time::{sleep, timeout};

use crate::node::{Node, blocking};

const ROWS_NAMED: usize = 100;
const PUBLISH_LIMIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

/// The first of them in the buckets with these prefixes, up to a checkpoint that this node has applied. A read replica
/// has no row index, and finds none.
pub async fn find_strays(
    node: &Node,
    checkpoint: OpId,
    prefixes: BTreeSet<String>,
) -> Result<Vec<Difference>> {
    let (index, store) = (node.machine.index.clone(), node.machine.store.clone());
    if index.is_empty() {
        return Ok(Vec::new());
    }
    let known = blocking(move || KnownPuts::read(&index)).await?;
    // Until then, a PUT that has been replaced may look live.
    let published = async {
        while store.published() < known.last_id {
            sleep(POLL).await;
        }
    };
    timeout(PUBLISH_LIMIT, published).await.context("no checkpoint is being published")?;
    blocking(move || {
        let (view, mut strays, mut outcome) = (store.view(), Vec::new(), Ok(()));
        view.heads(&store, |bucket, head| {
            if outcome.is_err() || strays.len() == ROWS_NAMED || !prefixes.contains(bucket_prefix(bucket)) {
                return;
            }
            outcome = view.puts_while(&store, &BucketKey::new(bucket), head, |id, row| {
                strays.extend((id <= checkpoint && !known.contains(id)).then(|| Difference {
                    table: row.object_type.into(),
                    bucket: bucket.into(),
                    object_type: row.object_type.into(),
                    object_id: row.object_id.into(),
                    kind: DifferenceKind::Stray,
                    copies: None,
                }));
                strays.len() < ROWS_NAMED
            });
        })?;
        Ok(outcome.map(|()| strays)?)
    })
    .await
}
