//! Takes the stream through the workers, and delivers it in order.

use std::convert::Infallible;
use std::sync::Arc;

use bucketsync_source::{Message, Stream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{mpsc, watch};

use crate::Deposed;
use crate::prepare::{Changes, Layouts, Preparer};
use crate::stop::{Result, joined};

pub async fn run(
    stream: Stream,
    preparer: Preparer,
    layouts: watch::Receiver<Arc<Layouts>>,
    workers: usize,
    out: mpsc::Sender<Changes>,
) -> Result<Infallible> {
    let chunks = futures::stream::unfold((stream, Vec::new()), async |(mut stream, mut unfinished)| {
        let chunk = stream.next().await.map(|batch| recut(&mut unfinished, batch));
        Some((chunk, (stream, unfinished)))
    });
    let prepared = chunks.err_into().map_ok(|messages| {
        let (preparer, layouts) = (preparer.clone(), layouts.clone());
        let worker = tokio::task::spawn_blocking(move || {
            let layouts = layouts.borrow().clone();
            preparer.changes(messages, layouts)
        });
        async { joined(worker.await) }
    });
    let mut prepared = std::pin::pin!(prepared.try_buffered(workers));
    while let Some(changes) = prepared.next().await {
        out.send(changes?).await.map_err(|_| Deposed)?;
    }
    unreachable!("the stream ends only with an error")
}

/// Makes a chunk that ends between transactions, where a checkpoint can go, or else has no commit in it at all.
/// The rest of an unfinished transaction is sure to follow, so holding its start back delays nothing.
fn recut(unfinished: &mut Vec<Message>, mut batch: Vec<Message>) -> Vec<Message> {
    let boundary =
        batch.iter().rposition(|message| matches!(message, Message::Commit { .. } | Message::Idle { .. }));
    let tail = batch.split_off(boundary.map_or(batch.len(), |last| last + 1));
    batch.splice(..0, std::mem::replace(unfinished, tail));
    batch
}
