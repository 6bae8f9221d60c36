//! A source, as the driver runs it. Any [`Connector`](bucketsync_source_api::Connector) is one, by way of
//! [`connector`](crate::connector). A source whose DDL is not in its stream implements these itself.

use std::convert::Infallible;
use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_rules::Plan;
use bucketsync_source_api::{
    ChangeStream, CommitId, ControlStore, Error, Finding, ObjectId, Position, Result, Snapshotter, TableName,
    Wanted,
};

use crate::driver::{Driver, Monitor};
use crate::pipeline::{Probe, SchemaTracker};
use crate::schema::SourceSchema;
use crate::stop;
use crate::table::OwnForm;

#[async_trait]
pub trait Source: Send + Sync + 'static {
    /// Where it is, with no secret.
    fn address(&self) -> String;

    /// How its tables' descriptions are stored, unless that is as they are.
    fn own_form(&self) -> Option<&'static dyn OwnForm> {
        None
    }

    /// The other name under which queries read a table, if they may leave its schema out.
    fn alias_of(&self, _name: &TableName) -> Option<TableName> {
        None
    }

    /// Checks the server, the login and the wanted tables, and describes those if it can. It only reads.
    async fn check(
        &self,
        wanted: &Wanted,
        plan: Option<&Plan>,
    ) -> Result<(Vec<Finding>, Option<SourceSchema>)>;

    /// On behalf of this history of buckets.
    async fn connect(&self, history: u64) -> Result<Arc<dyn SourceConnection>>;

    /// Gets from the log's position to a stream that is proven to continue it, by way of [`Driver::take_up`].
    async fn follow(&self, driver: &mut Driver) -> stop::Result<Following>;
}

#[async_trait]
pub trait SourceConnection: Send + Sync + 'static {
    fn control(&self) -> &dyn ControlStore;

    /// Names this run of this database, as far as the source can tell it from a copy or a restore.
    async fn instance(&self) -> Result<String>;

    /// Whether a new connection would try this one's host first.
    fn is_preferred(&self) -> bool {
        true
    }

    async fn describe(&self, wanted: &Wanted) -> Result<SourceSchema>;

    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>>;

    /// Stops the source from keeping changes for this history. Returns the names of the slots that it dropped.
    async fn drop_slots(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }
}

pub struct Following {
    /// It holds the reader lock. So once another leader has that, no further transaction is let in.
    pub connection: Arc<dyn SourceConnection>,
    pub session: Arc<dyn Session>,
    pub stream: Box<dyn ChangeStream>,
    pub tracker: Box<dyn SchemaTracker>,
}

/// What the driver does for one kind of source while it follows that.
#[async_trait]
pub trait Session: Send + Sync + 'static {
    /// Answers a [probe](SchemaTracker::probe).
    async fn read_catalog(&self, probe: Probe, wanted: &Wanted) -> Result<Probe>;

    /// The rules have changed. No snapshot has been taken for them yet.
    fn want(&self, _wanted: &Wanted) {}

    /// Returns only with a reason to end the session.
    async fn watch(&self, monitor: Monitor) -> stop::Result<Infallible> {
        tokio::select! {
            failed = monitor.watch_record() => failed,
            never = monitor.check_source() => match never {},
        }
    }

    /// Another stream from this position, if its tracker asks for one.
    async fn restart(&self, _position: Position, _last: Option<CommitId>) -> Result<Box<dyn ChangeStream>> {
        Err(Error::Transient("the stream has to start again".into()))
    }

    /// The tables that an [undeliverable](crate::pipeline::Declared) transaction changed after its first `delivered` changes,
    /// if that can be told.
    async fn tables_changed(&self, _transaction: CommitId, _delivered: u64) -> Result<Option<Vec<ObjectId>>> {
        Ok(None)
    }
}
