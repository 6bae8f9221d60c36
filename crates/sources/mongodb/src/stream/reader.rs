//! A change stream that is proven to go on from an event which was read before.
//!
//! A server resumes from a time, or from the token of an idle stream, even if it has been restored and has another past.
//! So a stream starts at the time of the last event, and must show that event again.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bucketsync_source_api::{Error, Result, TableName, Wanted};
use mongodb::bson::{Timestamp, doc};
use serde::{Deserialize, Serialize};

use super::change::{Change, Kind, Parser};
use crate::catalog::{databases, is_misread_by_streams, name_filter, pattern};
use crate::client::{Batches, Failure, Time, raw};
use crate::control::Control;

const BATCH_SIZE: i32 = 2000;

/// An event, after which no other has its time. It is stored as the cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Anchor {
    pub time: Time,
    /// Unknown for a barrier that has only been written.
    pub token: Option<u64>,
    /// Its collection stays in the filter, even if no query reads it any more.
    pub name: Arc<TableName>,
    /// The [reign](crate::client::Hello::reign) of the primary that it was read from.
    #[serde(default)]
    pub reign: Option<u64>,
}

impl Anchor {
    pub fn of(change: &Change, reign: u64) -> Self {
        Self { time: change.time, token: Some(change.token), name: change.name.clone(), reign: Some(reign) }
    }
}

impl fmt::Display for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

pub struct Reader {
    control: Control,
    pub wanted: Arc<Wanted>,
    anchor: Anchor,
    batches: Batches,
    parser: Parser,
    /// What was read in looking for the anchor, and lies after it.
    ahead: Vec<Change>,
    is_anchored: bool,
    /// When the server ended the stream, as it does if the database is dropped.
    invalidated: Option<Time>,
}

impl Reader {
    /// `None` if the server lacks the anchor's event. A barrier must have been written after that.
    pub async fn open(control: &Control, wanted: Arc<Wanted>, anchor: Anchor) -> Result<Option<Self>> {
        let mut reader = Self {
            batches: watch(control, &wanted, &anchor.name, anchor.time)?,
            control: control.clone(),
            wanted,
            anchor,
            parser: Parser::default(),
            ahead: Vec::new(),
            is_anchored: false,
            invalidated: None,
        };
        while !reader.is_anchored && reader.ahead.is_empty() {
            reader.ahead = reader.next().await?;
        }
        Ok(reader.is_anchored.then_some(reader))
    }

    /// The next batch, which may be empty. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Vec<Change>> {
        if !self.ahead.is_empty() {
            return Ok(std::mem::take(&mut self.ahead));
        }
        let mut changes = Vec::new();
        let Some(batch) = self.batches.next().await.map_err(judge)? else {
            let time = self
                .invalidated
                .take()
                .ok_or_else(|| Error::Transient("MongoDB ended the change stream".into()))?;
            self.batches = watch(&self.control, &self.wanted, &self.anchor.name, time.next())?;
            return Ok(changes);
        };
        for event in batch.documents()? {
            match self.parser.parse(event?, &self.control)? {
                None => {}
                Some(Change { kind: Kind::Invalidated, time, .. }) => self.invalidated = Some(time),
                Some(change) if change.time > self.anchor.time => changes.push(change),
                Some(change) => {
                    let is_barrier = matches!(change.kind, Kind::Marker(None));
                    self.is_anchored |= self.anchor.token.map_or(is_barrier, |token| token == change.token);
                }
            }
        }
        Ok(changes)
    }
}

fn judge(failure: Failure) -> Error {
    match failure.code {
        // ChangeStreamHistoryLost, and CappedPositionLost.
        Some(286 | 136) => {
            Error::Gap("MongoDB's oplog no longer reaches back to the last change that was read".into())
        }
        // ChangeStreamFatalError, BSONObjectTooLarge, and an event that cannot be split.
        Some(280 | 10_334 | 7_182_500) => Error::Undecodable(Error::from(failure).to_string()),
        _ => failure.into(),
    }
}

/// The filter names only collections, so that the server can apply it to the oplog, before it makes events.
fn watch(control: &Control, wanted: &Wanted, anchored: &TableName, from: Time) -> Result<Batches> {
    let own = &*control.client.options.database;
    let watched = databases(wanted).into_iter().filter(|it| control.reach.watches(it));
    let all = BTreeSet::from_iter(watched.chain([own, &anchored.schema]));
    let mut filters = Vec::new();
    for &database in &all {
        let more = [(own, control.collection), (&anchored.schema, &anchored.name)];
        let more = Vec::from_iter(more.into_iter().filter(|it| it.0 == database).map(|it| it.1));
        let names = name_filter(wanted, database, &more);
        let database = pattern(database);
        filters.push(doc! {"ns.db": &database, "ns.coll": &names});
        filters.push(doc! {"to.db": &database, "to.coll": names});
        filters.push(doc! {"ns.db": database, "operationType": "dropDatabase"});
    }
    filters.push(doc! {"operationType": "invalidate"});
    let is_wide = all.len() > 1 || is_misread_by_streams(own);
    let settings = doc! {
        "startAtOperationTime": Timestamp::from(from), "fullDocument": "whenAvailable",
        "showExpandedEvents": true, "allChangesForCluster": is_wide,
    };
    let pipeline = [
        doc! {"$changeStream": settings},
        doc! {"$match": {"$or": filters}},
        doc! {"$project": {"updateDescription": 0}},
        doc! {"$changeStreamSplitLargeEvent": {}},
    ];
    let command = doc! {"aggregate": 1, "pipeline": &pipeline[..], "cursor": {"batchSize": 0}};
    Ok(control.client.follow(if is_wide { "admin" } else { own }, raw(&command)?, BATCH_SIZE))
}
