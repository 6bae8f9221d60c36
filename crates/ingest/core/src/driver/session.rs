//! What a source hands the driver once it has a stream.

use std::convert::Infallible;
use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_source_api::{ChangeStream, CommitId, Error, ObjectId, Position, Result, TableName, Wanted};

use super::monitor::Monitor;
use crate::pipeline::{CatalogMessage, SchemaTracker};
use crate::source::SourceConnection;
use crate::stop;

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
    async fn read_catalog(&self, probe: CatalogMessage, wanted: &Wanted) -> Result<CatalogMessage>;

    /// The rules have changed. No snapshot has been taken for them yet.
    fn want(&self, _wanted: &Wanted) {}

    /// As [`Connection::complete_rows`](bucketsync_source_api::Connection::complete_rows).
    fn complete_rows(&self, _tables: Vec<TableName>) {}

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
