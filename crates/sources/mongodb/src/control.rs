//! The one collection that we write to. It has the record, the database's id, the lease and the markers, a document each.

use std::sync::Arc;

use bucketsync_source_api::{ControlRecord, Result};
use mongodb::bson::{Document, RawDocumentBuf, Timestamp, doc};
use serde_json::Value;

use crate::client::{Client, Failure, Time, malformed};
use crate::privileges::Privileges;
use crate::reach::Reach;

pub const OWN_COLLECTION: &str = "_bucketsync";
/// The only one that a user who is set up for PowerSync Service may write to.
pub const POWERSYNC_COLLECTION: &str = "_powersync_checkpoints";
pub const ACTIONS: [&str; 5] = ["find", "changeStream", "insert", "update", "remove"];

const RECORD: &str = "bucketsync.record";
const IDENTITY: &str = "bucketsync.identity";
pub const LEASE: &str = "bucketsync.lease";
pub const MARKER: &str = "bucketsync.marker";
pub const BARRIER: &str = "bucketsync.barrier";

#[derive(Clone)]
pub struct Control {
    pub client: Arc<Client>,
    pub collection: &'static str,
    pub reach: Reach,
}

impl Control {
    /// Stays with a collection that is in use, whatever has been granted since.
    pub async fn find(client: Arc<Client>, privileges: &Privileges) -> Result<Self> {
        let database = &client.options.database;
        let [own, theirs] = [OWN_COLLECTION, POWERSYNC_COLLECTION].map(|collection| {
            let is_writable = privileges.missing(database, collection, &ACTIONS).is_empty();
            (Self { client: client.clone(), collection, reach: Reach::of(privileges, database) }, is_writable)
        });
        for (control, _) in [&own, &theirs] {
            let is_readable = privileges.missing(database, control.collection, &["find"]).is_empty();
            if is_readable && control.identity().await?.is_some() {
                return Ok(control.clone());
            }
        }
        Ok(if theirs.1 && !own.1 { theirs.0 } else { own.0 })
    }

    pub async fn get(&self, filter: Document) -> Result<Option<RawDocumentBuf>> {
        self.read(filter, doc! {"level": "majority"}).await
    }

    async fn read(&self, filter: Document, concern: Document) -> Result<Option<RawDocumentBuf>> {
        let command = doc! {
            "find": self.collection, "filter": filter, "limit": 1, "singleBatch": true,
            "readConcern": concern, "maxTimeMS": 9000,
        };
        let reply = self.client.run(&self.client.options.database, command).await?;
        let found =
            reply.get_document("cursor").and_then(|it| it.get_array("firstBatch")).map_err(malformed)?;
        Ok(found.get_document(0).ok().map(ToOwned::to_owned))
    }

    /// `update` is one statement of the command. Returns the reply if it matched or made a document.
    pub async fn update(&self, update: Document) -> Result<Option<RawDocumentBuf>> {
        match self.client.write(doc! {"update": self.collection, "updates": [update]}).await {
            Ok(reply) => Ok((reply.get_i32("n").map_err(malformed)? > 0).then_some(reply)),
            // An upsert has met the document, which its filter does not match.
            Err(Failure { code: Some(Failure::DUPLICATE_KEY), .. }) => Ok(None),
            Err(failure) => Err(failure.into()),
        }
    }

    pub async fn delete(&self, filter: Document) -> Result<()> {
        self.client.write(doc! {"delete": self.collection, "deletes": [{"q": filter, "limit": 0}]}).await?;
        Ok(())
    }

    /// A primary that has been deposed, and does not know yet, fails the barrier. A linearizable read proves the same, but
    /// waits up to 100 ms for the journal's next flush.
    pub async fn record(&self) -> Result<ControlRecord> {
        let concern = doc! {"level": "majority", "afterClusterTime": Timestamp::from(self.barrier().await?)};
        let Some(found) = self.read(doc! {"_id": RECORD}, concern).await? else {
            return Ok(ControlRecord::default());
        };
        let revision = found.get_i64("revision").map_err(ControlRecord::unreadable)? as u64;
        let fields = serde_json::from_str(found.get_str("fields").map_err(ControlRecord::unreadable)?);
        Ok(ControlRecord { revision, fields: fields.map_err(ControlRecord::unreadable)? })
    }

    pub async fn update_record(&self, read: &ControlRecord, field: &str, value: Value) -> Result<bool> {
        let mut fields = read.fields.clone();
        match value {
            Value::Null => fields.remove(field),
            value => fields.insert(field.into(), value),
        };
        let revision = read.revision as i64;
        let update = doc! {
            "q": {"_id": RECORD, "revision": revision},
            "u": {"revision": revision + 1, "fields": Value::from(fields).to_string()},
            "upsert": revision == 0,
        };
        Ok(self.update(update).await?.is_some())
    }

    pub async fn drop_record(&self) -> Result<()> {
        self.delete(doc! {"_id": RECORD}).await
    }

    pub async fn identity(&self) -> Result<Option<String>> {
        let found = self.get(doc! {"_id": IDENTITY}).await?;
        Ok(found.and_then(|it| Some(it.get_str("id").ok()?.to_owned())))
    }

    /// Gives the database this id, unless it has one.
    pub async fn name(&self, id: &str) -> Result<()> {
        self.update(doc! {"q": {"_id": IDENTITY}, "u": {"$setOnInsert": {"id": id}}, "upsert": true})
            .await
            .map(drop)
    }

    /// Replaces the document, so that its event has the content. A restore of the collection inserts it, which does not count.
    pub async fn emit(&self, id: &str, content: &str) -> Result<Time> {
        loop {
            // A write that changes nothing is not logged.
            let replacement = doc! {"content": content, "nonce": rand::random::<i64>()};
            let reply = self.update(doc! {"q": {"_id": id}, "u": replacement, "upsert": true}).await?;
            if let Some(reply) = reply.filter(|it| it.get_array("upserted").is_err()) {
                return Ok(reply.get_timestamp("operationTime").map_err(malformed)?.into());
            }
        }
    }

    /// Puts an event into the stream after all that has been committed, and returns its time. A majority has it.
    pub async fn barrier(&self) -> Result<Time> {
        self.emit(BARRIER, "").await
    }
}
