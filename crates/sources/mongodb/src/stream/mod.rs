//! From a change stream to whole transactions.
//!
//! MongoDB has no commit event: a transaction is known to be whole only at an event of a later time. If none comes, we
//! write one. Each batch of whole transactions goes to ingest as one, which leaves the documents as they were at its end.

mod change;
mod post_images;
mod reader;
mod transactions;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_source_api::{
    ChangeStream, Cursor, Error, Event, Position, Presence, Proof, Result, Resume, Resumed, TableName, Wanted,
};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use self::change::{Change, Kind};
use self::post_images::Configurer;
use self::reader::{Anchor, Reader};
pub use self::transactions::ContainedBy;
use self::transactions::Transactions;
use crate::PostImages;
use crate::client::{Hello, Time};
use crate::control::Control;

/// How long the last transaction waits for the app's next write, before we make one.
const BARRIER_DELAY: Duration = Duration::from_millis(2);
/// A larger transaction is passed on before its end is seen.
const MAX_WAITING_BYTES: usize = 4 << 20;
const ROLLED_BACK: &str = "MongoDB's oplog lacks the last change that was read from it";

pub async fn start(control: &Control, hello: &Hello) -> Result<(Position, Cursor)> {
    let name = TableName { schema: control.client.options.database.clone(), name: control.collection.into() };
    let anchor =
        Anchor { time: control.barrier().await?, token: None, name: name.into(), reign: Some(hello.reign) };
    Ok((anchor.time.next().into(), Cursor::new(anchor)))
}

/// Looks for the cursor's change in the oplog.
pub async fn find(control: &Control, cursor: &str) -> Result<Presence> {
    match seek(control, cursor, Arc::default()).await {
        Ok(Some(_)) => Ok(Presence::Present(Proof::SameTransaction)),
        Ok(None) => Ok(Presence::Lost("the last of them is not in its oplog".into())),
        Err(Error::Gap(_) | Error::Undecodable(_)) => Ok(Presence::Unknown),
        Err(error) => Err(error),
    }
}

/// A reader of what follows the cursor, and a barrier that it will come to. `None` if the oplog lacks the cursor's change.
async fn seek(
    control: &Control,
    cursor: &str,
    wanted: Arc<Wanted>,
) -> Result<Option<(Reader, Anchor, Time)>> {
    let Ok(anchor) = serde_json::from_str::<Anchor>(cursor) else {
        return Err(Error::Gap("the stored position is not one of MongoDB's".into()));
    };
    if !control.reach.watches(&anchor.name.schema) {
        return Err(Error::Gap(format!("the user may no longer read the last change, to {}", anchor.name)));
    }
    let barrier = control.barrier().await?;
    if barrier <= anchor.time {
        return Ok(None);
    }
    Ok(Reader::open(control, wanted, anchor.clone()).await?.map(|reader| (reader, anchor, barrier)))
}

pub async fn resume(control: &Control, hello: &Hello, from: Resume) -> Result<Resumed> {
    let wanted = from.wanted.borrow().clone();
    let (reader, anchor, barrier) = match seek(control, &from.cursor, wanted).await {
        Ok(Some(found)) => found,
        Ok(None) => return Ok(Resumed::RolledBack(ROLLED_BACK.into())),
        Err(Error::Gap(why)) => return Ok(Resumed::Gap(why)),
        Err(error) => return Err(error),
    };
    // It may have taken in many of the source's transactions, and nothing names the last of them.
    if from.unfinished.is_some() && anchor.reign != Some(hello.reign) {
        let why =
            "MongoDB has restarted or failed over, and may lack the transaction that we were partway through";
        return Ok(Resumed::Gap(why.into()));
    }
    let (sender, events) = mpsc::channel(2);
    let configures = control.client.options.post_images == PostImages::AutoConfigure;
    let follower = Follower {
        configurer: configures.then(|| Configurer::start(control.clone(), from.wanted.clone())),
        control: control.clone(),
        transactions: Transactions::new(
            control.clone(),
            hello.clone(),
            sender.clone(),
            anchor,
            from.unfinished,
            barrier,
        ),
        reader,
        wanted: from.wanted,
        barrier,
    };
    let task = tokio::spawn(async move {
        let Err(error) = follower.run().await;
        _ = sender.send(Err(error)).await;
    });
    Ok(Resumed::Stream(Box::new(Stream { events, _task: AbortOnDropHandle::new(task) })))
}

struct Stream {
    events: mpsc::Receiver<Result<Vec<Event>>>,
    _task: AbortOnDropHandle<()>,
}

#[async_trait]
impl ChangeStream for Stream {
    async fn next(&mut self) -> Result<Vec<Event>> {
        self.events
            .recv()
            .await
            .unwrap_or_else(|| Err(Error::Transient("the change stream has ended".into())))
    }
}

struct Follower {
    control: Control,
    reader: Reader,
    transactions: Transactions,
    wanted: watch::Receiver<Arc<Wanted>>,
    /// The time of the last one that we wrote.
    barrier: Time,
    configurer: Option<Configurer>,
}

impl Follower {
    async fn run(mut self) -> Result<std::convert::Infallible> {
        let (mut waiting, mut last) = (Vec::<Change>::new(), None);
        loop {
            let is_unclosed = last.is_some_and(|time| time >= self.barrier);
            let arrived = tokio::select! {
                arrived = self.reader.next() => arrived?,
                () = tokio::time::sleep(BARRIER_DELAY), if is_unclosed => {
                    self.barrier = self.control.barrier().await?;
                    continue;
                }
            };
            // A collection is wanted before its snapshot is taken. So one that is not wanted yet will be copied as of a
            // later time than these changes.
            if *self.wanted.borrow() != self.reader.wanted {
                let (wanted, anchor) = (self.wanted.borrow().clone(), self.transactions.anchor().clone());
                let reader = Reader::open(&self.control, wanted, anchor).await?;
                self.reader = reader.ok_or_else(|| Error::Transient(ROLLED_BACK.into()))?;
                waiting.clear();
                continue;
            }
            let Some(newest) = arrived.last() else { continue };
            last = (!newest.is_last_of_its_time()).then_some(newest.time);
            // Without `writeConcernMajorityJournalDefault`, which can change at any time, a crash could still take back what the
            // stream has shown. A barrier puts it on disk. One barrier needs no other, or each would call for the next.
            let is_unsafe = |it: &Change| it.time > self.barrier && !matches!(it.kind, Kind::Marker(None));
            if arrived.iter().any(is_unsafe) {
                self.barrier = self.control.barrier().await?;
            }
            self.configurer.iter().for_each(|it| it.note(&arrived));
            waiting.extend(arrived);
            let whole = waiting.partition_point(|change| last.is_none_or(|time| change.time < time));
            let rest = waiting.split_off(whole);
            self.transactions
                .deliver_whole(std::mem::replace(&mut waiting, rest), &self.reader.wanted)
                .await?;
            if waiting.iter().map(|change| change.bytes).sum::<usize>() > MAX_WAITING_BYTES {
                // The last stays, so that the transaction ends with a change that has yet to be delivered.
                let rest = waiting.split_off(waiting.len() - 1);
                self.transactions
                    .deliver_part(std::mem::replace(&mut waiting, rest), &self.reader.wanted)
                    .await?;
            }
        }
    }
}
