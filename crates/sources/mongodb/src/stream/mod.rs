//! From a change stream to whole transactions.
//!
//! MongoDB has no commit event: a transaction is known to be whole only at an event of a later time. If none comes, we
//! write one. Each batch of whole transactions goes to ingest as one, which leaves the documents as they were at its end.

mod change;
mod reader;
mod transactions;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_source_api::{
    ChangeStream, Cursor, Error, Event, Position, Result, Resume, Resumed, TableName, Wanted,
};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use self::change::{Change, Kind};
use self::reader::{Anchor, Reader};
pub use self::transactions::ContainedBy;
use self::transactions::Transactions;
use crate::client::Time;
use crate::control::Control;
use crate::{PostImages, catalog};

/// How long the last transaction waits for the app's next write, before we make one.
const BARRIER_DELAY: Duration = Duration::from_millis(2);
/// A larger transaction is passed on before its end is seen.
const MAX_WAITING_BYTES: usize = 4 << 20;
const ROLLED_BACK: &str = "MongoDB's oplog lacks the last change that was read from it";

pub async fn start(control: &Control) -> Result<(Position, Cursor)> {
    let name = TableName { schema: control.client.options.database.clone(), name: control.collection.into() };
    let anchor = Anchor { time: control.barrier().await?, token: None, name: name.into() };
    Ok((anchor.time.next().into(), Cursor::new(anchor)))
}

pub async fn resume(control: &Control, from: Resume) -> Result<Resumed> {
    let Ok(anchor) = serde_json::from_str::<Anchor>(&from.cursor) else {
        return Ok(Resumed::Gap("the stored position is not one of MongoDB's".into()));
    };
    let barrier = control.barrier().await?;
    let wanted = from.wanted.borrow().clone();
    let opened = match barrier > anchor.time {
        true => Reader::open(control, wanted, anchor.clone()).await,
        false => Ok(None),
    };
    let reader = match opened {
        Ok(Some(reader)) => reader,
        Ok(None) => return Ok(Resumed::RolledBack(ROLLED_BACK.into())),
        Err(Error::Gap(why)) => return Ok(Resumed::Gap(why)),
        Err(error) => return Err(error),
    };
    let (sender, events) = mpsc::channel(2);
    let follower = Follower {
        control: control.clone(),
        transactions: Transactions::new(control.clone(), sender.clone(), anchor, from.unfinished, barrier),
        reader,
        wanted: from.wanted,
        barrier,
        configured: BTreeSet::new(),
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
    /// The collections whose post-images we have seen to.
    configured: BTreeSet<TableName>,
}

impl Follower {
    async fn run(mut self) -> Result<std::convert::Infallible> {
        self.configure_all().await?;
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
                self.configure_all().await?;
                continue;
            }
            let Some(newest) = arrived.last() else { continue };
            last = (!newest.is_last_of_its_time()).then_some(newest.time);
            self.configure_for(&arrived);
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

    async fn configure_all(&mut self) -> Result<()> {
        if self.control.client.options.post_images == PostImages::AutoConfigure {
            for (name, listed) in catalog::list(&self.control.client, &self.reader.wanted).await? {
                if listed.kind == "collection" && !listed.has_post_images {
                    self.configure(&name);
                }
            }
        }
        Ok(())
    }

    /// A collection that has been made, or has replaced another, is seen to at its first update.
    fn configure_for(&mut self, changes: &[Change]) {
        if self.control.client.options.post_images != PostImages::AutoConfigure {
            return;
        }
        for Change { name, kind, .. } in changes {
            match kind {
                Kind::Created => _ = self.configured.remove(name),
                Kind::Renamed(target) => _ = self.configured.remove(target),
                Kind::Updated(..)
                    if self.reader.wanted.contains(name) && !catalog::is_internal(&name.name) =>
                {
                    self.configure(name);
                }
                _ => {}
            }
        }
    }

    /// It may wait for the app's transactions, and nothing waits for it: updates are read rightly without post-images too.
    fn configure(&mut self, name: &TableName) {
        if !self.configured.contains(name) {
            self.configured.insert(name.clone());
            let (client, name) = (self.control.client.clone(), name.clone());
            tokio::spawn(async move {
                if let Err(failure) = client.run(&name.schema, catalog::enable_post_images(&name.name)).await
                {
                    tracing::warn!("cannot turn on the post-images of {name}: {}", Error::from(failure));
                }
            });
        }
    }
}
