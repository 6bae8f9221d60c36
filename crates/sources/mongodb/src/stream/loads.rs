//! Recognizes a dump that is being loaded, by looking ahead of the drop of a collection that a query names.
//!
//! `mongorestore --drop` drops and fills one collection after another, the largest first, and so comes to ours last. An import or a
//! migration begins in the same way, and leaves ours alone. So the stream waits at such a drop for as long as the loading goes on.
//! The drop of a whole database fills nothing, and is followed.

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
const PAUSE: Duration = Duration::from_secs(2);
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
        for change in changes {
            let is_drop = matches!(change.kind, Kind::Dropped);
            let is_of_database = change.name.name.is_empty();
            if !is_drop && !is_of_database
                || change.name.schema != *database
                || Some(change.time) <= self.seen_through
            {
                continue;
            } else if is_of_database {
                // The drop of a database begins with those of its collections.
                self.own_drop = None;
            } else if change.name.name == control.collection {
                self.own_drop = Some(change.wall);
            } else if wanted.names.contains(&*change.name) && self.is_of_load(control, change).await? {
                return Err(Error::Reloaded(format!(
                    "{} was dropped together with {}",
                    change.name, control.collection
                )));
            }
        }
        Ok(())
    }

    /// It goes by the server's clock, so a backlog is not delayed, and a slow stream misses nothing.
    async fn is_of_load(&mut self, control: &Control, first: &Change) -> Result<bool> {
        let database = &*control.client.options.database;
        let is_wide = is_misread_by_streams(database);
        let kinds = doc! {"operationType": {"$in": ["drop", "dropDatabase", "insert"]}};
        let pipeline = [
            doc! {"$changeStream": {"startAtOperationTime": Timestamp::from(first.time), "allChangesForCluster": is_wide}},
            doc! {"$match": {"ns.db": database, "$or": [kinds, {"ns.coll": control.collection}]}},
            doc! {"$project": {"operationType": 1, "ns": 1, "clusterTime": 1, "wallTime": 1}},
        ];
        let command = raw(&doc! {"aggregate": 1, "pipeline": &pipeline[..], "cursor": {"batchSize": 0}})?;
        let mut batches = control.client.follow(if is_wide { "admin" } else { database }, command, 10_000);
        let mut has_own_drop = self.own_drop.is_some_and(|it| first.wall <= it + HEAD_START);
        let (mut dropped, mut last, mut inserts) = (BTreeSet::new(), first.wall, 0);
        loop {
            let Ok(batch) = tokio::time::timeout(BARRIER_SPACING, batches.next()).await else {
                control.barrier().await?;
                continue;
            };
            let Some(batch) = batch.map_err(judge)? else { return Ok(false) };
            for event in batch.documents()? {
                let event = event?;
                let wall = SystemTime::from(event.get_datetime("wallTime").map_err(malformed)?);
                // A clock that is set back ends the wait too.
                if wall > (last + PAUSE).min(first.wall + PATIENCE) || wall + PATIENCE < first.wall {
                    return Ok(false);
                }
                self.seen_through = Some(event.get_timestamp("clusterTime").map_err(malformed)?.into());
                let collection =
                    event.get_document("ns").and_then(|it| it.get_str("coll")).unwrap_or_default();
                match event.get_str("operationType").map_err(malformed)? {
                    "dropDatabase" => {
                        self.own_drop = None;
                        return Ok(false);
                    }
                    "drop" if collection == control.collection => (has_own_drop, last) = (true, wall),
                    "drop" => {
                        dropped.insert(collection.to_owned());
                        last = wall;
                    }
                    "insert" if dropped.contains(collection) => {
                        last = if inserts % BATCH == 0 { wall } else { last };
                        inserts += 1;
                    }
                    _ => {}
                }
                if has_own_drop && inserts > 0 {
                    return Ok(true);
                }
            }
        }
    }
}
