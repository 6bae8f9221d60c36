//! Turns the binlog into ingest's events, on a task of its own.
//!
//! Whatever the binlog does not say row by row has its tables fetched or copied again, within the same transaction.

mod cascades;
mod completion;
mod cursor;
mod landmarks;
mod output;
mod reader;
mod rows;
mod tables;
mod transaction;
mod written;

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_source_api::{ChangeStream, Event, Resume, Resumed};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub use self::cursor::{Place, SHORT_OF, SharedPlace};
use self::reader::Reader;
pub use self::rows::Tuples;
use crate::progress::{Current, Progress, not_streaming};
use crate::server::Server;
use crate::{ConnectOptions, Error, Result};

struct Stream {
    batches: mpsc::Receiver<Result<Vec<Event>>>,
    progress: Arc<Progress>,
    _reader: AbortOnDropHandle<()>,
}

pub async fn resume(
    options: Arc<ConnectOptions>,
    mut server: Server,
    current: &Current,
    from: Resume,
) -> Result<Resumed> {
    if from.cursor.starts_with(SHORT_OF) {
        return Ok(Resumed::Gap(
            "the stream stopped at a snapshot, whose place in the binlog is unknown".into(),
        ));
    }
    let Some(mut place) = Place::parse(&from.cursor) else {
        return Ok(Resumed::Gap("the stored position is not one of MySQL's".into()));
    };
    let dump = match place.resume(&mut server, &options).await {
        Ok(Ok(dump)) => dump,
        Ok(Err(failure)) => return Ok(failure),
        Err(Error::Gap(why)) => return Ok(Resumed::Gap(why)),
        Err(error) => return Err(error),
    };
    let progress =
        Arc::new(Progress::new(place.server.clone(), place.applied.clone(), place.departures.clone()));
    let mut reader = Reader::new(options, server, dump, progress.clone(), place, from).await?;
    let (sender, batches) = mpsc::channel(1);
    let task = tokio::spawn(async move {
        let Err(error) = reader.run(&sender).await;
        _ = sender.send(Err(error)).await;
    });
    *current.lock() = Arc::downgrade(&progress);
    Ok(Resumed::Stream(Box::new(Stream { batches, progress, _reader: AbortOnDropHandle::new(task) })))
}

#[async_trait]
impl ChangeStream for Stream {
    async fn next(&mut self) -> Result<Vec<Event>> {
        self.batches.recv().await.ok_or_else(not_streaming)?
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.progress.note_read_to(None);
    }
}
