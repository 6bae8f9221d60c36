//! Takes the stream through the workers, and delivers it in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_source_api::{ChangeStream, Event, Tuple};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::Instant;

use super::host::{Host, blocking};
use super::read_ahead::Unread;
use crate::rows::prepare::{Changes, Layouts, Preparer, RowMessage};
use crate::stop::{Result, Stop};

/// A few milliseconds of work, and about a megabyte once prepared.
pub const CHUNK_MESSAGES: usize = 1024;
/// The stream lags once a transaction has spent this long in the node on its way to the ordered stage. As a rule that takes a few
/// milliseconds. The source's clock is not used, since it may be wrong.
const LAG: Duration = Duration::from_millis(100);

/// A chunk with the time by which it had come from the source, and its room in the queue. That holds one full chunk, or as many small ones as make one, so that all which
/// arrive during a step of a copy can be applied before the next.
pub type Queued = (Result<(Changes, Instant)>, OwnedSemaphorePermit);

/// An error comes last, in its place in the stream.
pub async fn run(
    chunks: Chunks,
    host: Arc<dyn Host>,
    preparer: Preparer,
    layouts: watch::Receiver<Arc<Layouts>>,
    unread: watch::Receiver<Unread>,
    workers: usize,
    out: mpsc::UnboundedSender<Queued>,
) {
    let (gate, mut open_since) = (preparer.index.gate(), None);
    let chunks = futures::stream::try_unfold((chunks, unread), |(mut chunks, mut unread)| async {
        let chunk = (
            chunks.next().await.map_err(|it| Stop::from(it).in_stream())?,
            Instant::now(),
            chunks.has_commit(),
        );
        if unread.borrow().has_committed() {
            _ = unread.wait_for(|unread| !unread.has_committed()).await;
        }
        Ok::<_, Stop>(Some((chunk, (chunks, unread))))
    });
    let prepared = chunks.map_ok(move |(messages, arrived, is_followed)| {
        let (preparer, layouts) = (preparer.clone(), layouts.clone());
        blocking(&*host, move || {
            let layouts = layouts.borrow().clone();
            Ok((Changes { is_followed, ..preparer.changes(messages, layouts) }, arrived))
        })
    });
    let mut prepared = prepared.map(|work| async { work?.await }).buffered(workers).boxed();
    let room = Arc::new(Semaphore::new(CHUNK_MESSAGES));
    while let Some(changes) = prepared.next().await
        && let Ok(permit) =
            room.clone().acquire_many_owned(changes.as_ref().map_or(1, |it| weight(&it.0))).await
    {
        if let Ok((changes, arrived)) = &changes {
            let since = open_since.take().unwrap_or(*arrived);
            if since.elapsed() >= LAG {
                gate.note_lag();
                // Everyone is then waiting for a bulk change that is applied in its turn.
                changes.bulk.iter().for_each(|_| drop(gate.backlog()));
            }
            let ends_in_row = changes.messages.last().is_some_and(|(last, _)| RowMessage::of(last).is_some());
            open_since = ends_in_row.then_some(since);
        }
        if out.send((changes, permit)).is_err() {
            break;
        }
    }
}

/// A kilobyte counts as much as a message.
fn weight(changes: &Changes) -> u32 {
    let bytes = changes.outputs.bytes() + changes.messages.iter().map(|(it, _)| row_bytes(it)).sum::<usize>();
    changes.messages.len().max(bytes >> 10).clamp(1, CHUNK_MESSAGES) as u32
}

fn row_bytes(event: &Event) -> usize {
    let tuples = RowMessage::of(event).into_iter();
    let tuples = tuples.flat_map(|row| row.new.into_iter().chain(row.old.map(|old| old.tuple())));
    tuples.map(Tuple::byte_len).sum()
}

pub struct Chunks {
    stream: Box<dyn ChangeStream>,
    arrived: VecDeque<Event>,
    /// Whether the last chunk ended within a transaction.
    is_within: bool,
    /// How much of a transaction its first chunk waits for, so that a source which fails seldom leaves a part of one in the log.
    gathered_bytes: usize,
}

impl Chunks {
    pub fn new(stream: Box<dyn ChangeStream>, gathered_bytes: usize) -> Self {
        Self { stream, arrived: VecDeque::new(), is_within: false, gathered_bytes }
    }

    /// A chunk ends between transactions, where a checkpoint can go, or else has no commit in it at all. The
    /// rest of an unfinished transaction is sure to follow, so waiting for one more batch delays nothing.
    async fn next(&mut self) -> bucketsync_source_api::Result<Vec<Event>> {
        if self.arrived.len() < CHUNK_MESSAGES && self.within().all(|is_within| is_within) {
            self.arrived.extend(self.stream.next().await?);
        }
        // A tracker may need to see that a transaction has only a marker.
        while self.arrived.len() <= 2
            && matches!(
                self.arrived.make_contiguous(),
                [Event::Begin(_)] | [Event::Begin(_), Event::Marker { .. }]
            )
        {
            self.arrived.extend(self.stream.next().await?);
        }
        if self.gathered_bytes > 0 && !self.is_within {
            self.gather().await?;
        }
        let last_end = self.within().take(CHUNK_MESSAGES).positions(|is_within| !is_within).last();
        self.is_within = last_end.is_none();
        let len = last_end.map_or(self.arrived.len().min(CHUNK_MESSAGES), |last| last + 1);
        Ok(self.arrived.drain(..len).collect())
    }

    async fn gather(&mut self) -> bucketsync_source_api::Result<()> {
        let (mut is_whole, mut bytes) =
            (self.arrived.is_empty() || !self.within().all(|is_within| is_within), 0);
        while !is_whole && bytes < self.gathered_bytes {
            let events = self.stream.next().await?;
            is_whole = events.iter().any(Event::ends_transaction);
            bytes += events.iter().map(|it| size_of::<Event>() + row_bytes(it)).sum::<usize>();
            self.arrived.extend(events);
        }
        Ok(())
    }

    fn has_commit(&self) -> bool {
        self.arrived.iter().any(Event::ends_transaction)
    }

    /// For each event that has arrived, whether the stream is within a transaction after it.
    fn within(&self) -> impl Iterator<Item = bool> {
        self.arrived.iter().scan(self.is_within, |is_within, event| {
            *is_within = matches!(event, Event::Begin(_)) || *is_within && !event.ends_transaction();
            Some(*is_within)
        })
    }
}
