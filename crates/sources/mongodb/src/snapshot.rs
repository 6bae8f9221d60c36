//! Reading collections as they were at one cluster time.
//!
//! A server keeps history for only 300 seconds by default. So a scan goes in the order of the `_id` index, and carries on
//! from its last id under a later snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bucketsync_source_api::{
    self as api, Error, Position, Result, RowScope, Selection, Table, TableName, Tuple, WhenAwaited,
};
use futures::stream::{self, BoxStream, StreamExt};
use mongodb::bson::{RawDocument, RawDocumentBuf, Timestamp, cstr, doc, rawdoc};

use crate::client::{Batch, Batches, Failure, NO_TIME_LIMIT, Time, malformed, raw};
use crate::control::Control;
use crate::stream::ContainedBy;
use crate::{catalog, key};

const BATCH_SIZE: i32 = 4000;
const CHUNK_ROWS: usize = 1000;
const CHUNK_BYTES: usize = 1 << 20;
const TOO_OLD: &str = "MongoDB no longer has the snapshot; raise its `minSnapshotHistoryWindowInSeconds`";

/// The start of a command that reads a collection at this time.
pub fn find(collection: &str, time: Time) -> RawDocumentBuf {
    let time = Timestamp::from(time);
    rawdoc! {
        "find": collection, "readConcern": {"level": "snapshot", "atClusterTime": time},
        "batchSize": BATCH_SIZE, "maxTimeMS": NO_TIME_LIMIT,
    }
}

pub struct Snapshotter(pub Control);

#[async_trait]
impl api::Snapshotter for Snapshotter {
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn api::Snapshot>> {
        // Those who only look do not write, and need not be ahead of any stream.
        let time = if when_awaited == WhenAwaited::GiveUp {
            committed(&self.0).await?
        } else {
            self.0.barrier().await?
        };
        Ok(Box::new(Snapshot { control: self.0, time, latest: Arc::new(time.0.into()), when_awaited }))
    }
}

/// The last time that a majority has.
async fn committed(control: &Control) -> Result<Time> {
    let hello = control.client.run("admin", doc! {"hello": 1}).await?;
    let time =
        hello.get_document("lastWrite").and_then(|it| it.get_document("majorityOpTime")?.get_timestamp("ts"));
    Ok(time.map_err(malformed)?.into())
}

#[derive(Clone)]
struct Snapshot {
    control: Control,
    time: Time,
    /// The time that reads are at by now.
    latest: Arc<AtomicU64>,
    when_awaited: WhenAwaited,
}

impl Snapshot {
    fn latest(&self) -> Time {
        Time(self.latest.load(Ordering::SeqCst))
    }

    async fn renew(&self) -> Result<()> {
        self.latest.fetch_max(self.control.barrier().await?.0, Ordering::SeqCst);
        Ok(())
    }

    /// `cloneCollectionAsCapped` fills its collection under a lock, by inserts that no stream shows. A copy must be as of their end.
    async fn pass_cloning(&self, name: &TableName) -> Result<()> {
        let client = &self.control.client;
        if !catalog::find(client, name).await?.is_some_and(|it| it.is_capped) {
            return Ok(());
        }
        if client.is_locked(name).await? {
            return Err(Error::Busy(format!("{name} is locked, as while it is being cloned")));
        }
        self.renew().await
    }
}

#[async_trait]
impl api::Snapshot for Snapshot {
    fn contents(&self) -> Arc<dyn api::Contents> {
        Arc::new(ContainedBy(self.time))
    }

    fn end(&self) -> Option<Position> {
        Some(self.time.next().into())
    }

    fn renewed_end(&self) -> Option<Position> {
        (self.latest() > self.time).then(|| self.latest().next().into())
    }

    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64> {
        let mut rows = 0;
        for Table { name, .. } in tables {
            let reply = self.control.client.run(&name.schema, doc! {"count": &name.name}).await?;
            rows +=
                reply.get_i64("n").or_else(|_| reply.get_i32("n").map(i64::from)).map_err(malformed)?.max(0)
                    as u64;
        }
        Ok(rows)
    }

    async fn read(
        &self,
        selection: &Selection<'_>,
        _: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        if self.when_awaited == WhenAwaited::Renew {
            self.pass_cloning(&selection.table.name).await?;
        }
        let (mut filter, mut keys) = (doc! {}, None);
        if let RowScope::Keys(wanted) = selection.extent {
            match wanted.iter().flatten().map(|it| key::candidates(it)).collect::<Option<Vec<_>>>() {
                Some(ids) => filter = doc! {"_id": {"$in": ids.concat()}},
                None => keys = Some(wanted.concat()),
            }
        }
        let (snapshot, name, filter) = (self.clone(), selection.table.name.clone(), raw(&filter)?);
        let scan = Scan { snapshot, name, filter, keys, batches: None, last: None, is_fruitless: false };
        let batches =
            stream::try_unfold(scan, async |mut scan| Ok(scan.next().await?.map(|chunks| (chunks, scan))));
        let chunks = batches.flat_map(|chunks: Result<Vec<_>>| {
            stream::iter(chunks.map_or_else(|error| vec![Err(error)], |it| it.into_iter().map(Ok).collect()))
        });
        Ok(chunks.boxed())
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn api::Snapshotter>> {
        Ok(Box::new(Snapshotter(self.control)))
    }
}

struct Scan {
    snapshot: Snapshot,
    name: TableName,
    filter: RawDocumentBuf,
    /// The only keys to give, if the server cannot be asked for them.
    keys: Option<Vec<String>>,
    batches: Option<Batches>,
    /// The last document's `{_id}`.
    last: Option<RawDocumentBuf>,
    /// Whether the snapshot has been renewed since the last batch.
    is_fruitless: bool,
}

impl Scan {
    async fn next(&mut self) -> Result<Option<Vec<Vec<Tuple>>>> {
        loop {
            let batches = match &mut self.batches {
                Some(batches) => batches,
                None => self.batches.insert(self.open()),
            };
            match batches.next().await {
                Ok(batch) => return batch.map(|batch| self.take(&batch)).transpose(),
                Err(failure) if !failure.ends_only_cursor() => return Err(failure.into()),
                Err(failure) if self.snapshot.when_awaited != WhenAwaited::Renew || self.is_fruitless => {
                    return Err(match failure.code {
                        Some(Failure::SNAPSHOT_TOO_OLD) => Error::Lasting(TOO_OLD.into()),
                        _ => failure.into(),
                    });
                }
                Err(_) => {
                    self.snapshot.renew().await?;
                    (self.batches, self.is_fruitless) = (None, true);
                }
            }
        }
    }

    /// `min` is a place in the index. `$gt` would skip the ids of every other type than its operand's.
    fn open(&self) -> Batches {
        let mut command = find(&self.name.name, self.snapshot.latest());
        command.append(cstr!("filter"), &self.filter);
        if self.filter.is_empty() {
            command.append(cstr!("hint"), rawdoc! {"_id": 1});
            self.last.iter().for_each(|last| command.append(cstr!("min"), last));
        }
        self.snapshot.control.client.read(&self.name.schema, command, BATCH_SIZE)
    }

    fn take(&mut self, batch: &Batch) -> Result<Vec<Vec<Tuple>>> {
        let (mut chunks, mut bytes, mut last) = (Vec::<Vec<Tuple>>::new(), 0, None::<&RawDocument>);
        for document in batch.documents()? {
            let document = *last.insert(document?);
            let key = key::of(document)?;
            if self.keys.as_ref().is_some_and(|keys| !keys.contains(&key)) {
                continue;
            }
            if chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_ROWS || bytes >= CHUNK_BYTES) {
                chunks.push(Vec::with_capacity(CHUNK_ROWS));
                bytes = 0;
            }
            bytes += document.as_bytes().len();
            chunks.last_mut().expect("one was pushed").push(Tuple::with_document(&key, document.as_bytes()));
        }
        // An id that is not valid UTF-8 cannot be sent back, so an earlier one stays.
        if let Some(Ok(Some(id))) = last.map(|document| document.get("_id")) {
            self.last = Some(rawdoc! {"_id": id.to_owned()});
        }
        self.is_fruitless = false;
        Ok(chunks)
    }
}
