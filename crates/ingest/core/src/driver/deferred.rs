//! The reads for changes that are applied behind the stream: the steps of a pass, and a spooled commit.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bucketsync_disk::Class;
use bucketsync_row_index::Key;
use bucketsync_source_api::SpoolReader;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::sync::{mpsc, watch};

use super::feed::CHUNK_MESSAGES;
use super::host::{Host, blocking, blocking_chunks};
use super::sweeps::Unswept;
use crate::index::overlay::RecordRead;
use crate::pipeline::PassStep;
use crate::rows::prepare::{Changes, Layouts, Preparer};
use crate::stop::Result;

/// A step finds this many changes, which take 16 MB at most.
const FOUND_AT_ONCE: usize = 2048;
/// It takes fewer while their records are spread over more than this much of the row index, but no fewer than these. A default cloud
/// volume needs about 150 ms for either, which is as long as the stream's own reads and writes then wait.
const STEP_BYTES: u64 = 16 << 20;
const LEAST_CHANGES: usize = 512;
/// Such a volume moves this much in the time of one read.
const BYTES_PER_READ: u64 = 40 << 10;

/// It blocks on the disk.
pub fn read_step(Preparer { index, applied, .. }: &Preparer, range: RangeInclusive<Key>) -> Result<PassStep> {
    let (applied, _backlog) = (*applied.borrow(), index.gate().backlog());
    let (mut found, mut end) = index.scan(range.clone(), FOUND_AT_ONCE)?;
    let keys = found.iter().map(|(key, _)| key.noted_record()).collect_vec();
    let mut records = Vec::new();
    if !keys.is_empty() {
        let (mut count, span) = (keys.len(), |count: usize| keys[0]..=keys[count - 1]);
        while count > LEAST_CHANGES && index.bytes_between(&span(count))? > STEP_BYTES {
            count = LEAST_CHANGES.max(count / 2);
        }
        if index.bytes_between(&span(count))? <= count as u64 * BYTES_PER_READ {
            index.prefetch(&span(count))?;
        }
        let values = index.get_first(&keys[..count])?;
        records =
            keys.iter().zip(values).map(|(&key, value)| RecordRead::found(key, value, applied)).collect();
        if records.len() < found.len() {
            found.truncate(records.len());
            end = found[records.len() - 1].0;
        }
    }
    let changes = found.into_iter().map(|(key, change)| RecordRead::found(key, change, applied));
    let rest = (end < *range.end()).then(|| end.next()..=*range.end());
    Ok(PassStep { rows: changes.zip(records).collect(), rest })
}

/// Takes a spooled commit through the workers, and sends `None` after its last chunk.
pub async fn read_spooled(
    (reader, mut unswept): (SpoolReader, watch::Receiver<Unswept>),
    host: Arc<dyn Host>,
    preparer: Preparer,
    layouts: watch::Receiver<Arc<Layouts>>,
    workers: usize,
    out: mpsc::Sender<Option<Changes>>,
) -> Result {
    let _backlog = preparer.index.gate().backlog();
    _ = unswept.wait_for(|it| !it.has_committed()).await;
    let batches = blocking_chunks(host.clone(), Class::Commit, reader.map(|batch| Ok(Some(batch?))), 1);
    let chunks = batches.map_ok(|batches| {
        let chunks = batches.into_iter().flatten().chunks(CHUNK_MESSAGES);
        stream::iter(chunks.into_iter().map(|chunk| Ok(chunk.collect_vec())).collect_vec())
    });
    let prepared = chunks.try_flatten().map_ok(|messages| {
        let (preparer, layouts) = (preparer.clone(), layouts.borrow().clone());
        blocking(&*host, move || Ok(preparer.changes(messages, layouts)))
    });
    // A worker goes on while the ordered stage takes the chunk before, even if there is only one.
    let mut prepared = prepared.try_buffered(workers).boxed();
    while let Some(changes) = prepared.try_next().await? {
        _ = out.send(Some(changes)).await;
    }
    _ = out.send(None).await;
    Ok(())
}
