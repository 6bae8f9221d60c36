//! Recognizes a dump that is being loaded, by looking ahead of the drop of a collection that a query names.
//!
//! `mongorestore --drop` drops and fills one collection after another, the largest first, and so comes to ours last. An import or a
//! migration begins in the same way, and leaves ours alone. So the stream waits at such a drop for as long as the loading goes on.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use bucketsync_source_api::{Error, Result, Wanted};
use mongodb::bson::{Timestamp, doc};

use super::change::{Change, Kind};
use super::reader::judge;
use crate::catalog::is_misread_by_streams;
use crate::client::{Time, malformed, raw};
use crate::control::Control;

/// The loading is over once there has been no drop, and no batch of inserts to a dropped collection, for this long.
const PAUSE: Duration = Duration::from_millis(500);
/// Fewer inserts in a pause are the app's own.
const BATCH: usize = 100;
/// All of the source's changes wait meanwhile, so a longer load is taken for an import.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long before a named collection ours may be dropped, as when several are loaded at once.
const HEAD_START: Duration = Duration::from_secs(60);
const BARRIER_SPACING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Loads {
    /// When our collection was last dropped.
    own_drop: Option<SystemTime>,
    /// The drops up to here have been looked past.
    seen_through: Option<Time>,
}

impl Loads {
    /// Fails if one of these changes is a part of a load.
    pub async fn check(&mut self, control: &Control, changes: &[Change], wanted: &Wanted) -> Result<()> {
        let database = &control.client.options.database;
        for drop in
            changes.iter().filter(|it| matches!(it.kind, Kind::Dropped) && it.name.schema == *database)
        {
            if drop.name.name == control.collection {
                self.own_drop = Some(drop.wall);
            } else if wanted.names.contains(&*drop.name)
                && (self.own_drop.is_some_and(|it| drop.wall <= it + HEAD_START)
                    || Some(drop.time) > self.seen_through && self.leads_to_own_drop(control, drop).await?)
            {
                return Err(Error::Reloaded(format!(
                    "{} was dropped together with {}",
                    drop.name, control.collection
                )));
            }
        }
        Ok(())
    }

    /// It goes by the server's clock, so a backlog is not delayed, and a slow stream misses nothing.
    async fn leads_to_own_drop(&mut self, control: &Control, first: &Change) -> Result<bool> {
        let database = &*control.client.options.database;
        let is_wide = is_misread_by_streams(database);
        let pipeline = [
            doc! {"$changeStream": {"startAtOperationTime": Timestamp::from(first.time), "allChangesForCluster": is_wide}},
            doc! {"$match": {"ns.db": database, "$or": [{"operationType": {"$in": ["drop", "insert"]}}, {"ns.coll": control.collection}]}},
            doc! {"$project": {"operationType": 1, "ns": 1, "clusterTime": 1, "wallTime": 1}},
        ];
        let command = raw(&doc! {"aggregate": 1, "pipeline": &pipeline[..], "cursor": {"batchSize": 0}})?;
        let mut batches = control.client.follow(if is_wide { "admin" } else { database }, command, 10_000);
        let (mut dropped, mut last, mut inserts) = (BTreeSet::new(), first.wall, 0);
        loop {
            let Ok(batch) = tokio::time::timeout(BARRIER_SPACING, batches.next()).await else {
                control.barrier().await?;
                continue;
            };
            // The server ends the stream when the whole database is dropped, which it shows only after our collection's drop.
            let Some(batch) = batch.map_err(judge)? else { return Ok(false) };
            for event in batch.documents()? {
                let event = event?;
                let Ok(collection) = event.get_document("ns").and_then(|it| it.get_str("coll")) else {
                    continue;
                };
                let wall = SystemTime::from(event.get_datetime("wallTime").map_err(malformed)?);
                // A clock that is set back ends the wait too.
                if wall > (last + PAUSE).min(first.wall + PATIENCE) || wall + PATIENCE < first.wall {
                    return Ok(false);
                }
                self.seen_through = Some(event.get_timestamp("clusterTime").map_err(malformed)?.into());
                match event.get_str("operationType").map_err(malformed)? {
                    "drop" if collection == control.collection => return Ok(true),
                    "drop" => {
                        dropped.insert(collection.to_owned());
                        last = wall;
                    }
                    _ if dropped.contains(collection) => {
                        inserts += 1;
                        last = if inserts % BATCH == 0 { wall } else { last };
                    }
                    _ => {}
                }
            }
        }
    }
}
