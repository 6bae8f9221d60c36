//! What can be asked of a source without following it. The driver's [`Source`](crate::Source) adds the stream.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_model::DEFAULT_TAG;
use bucketsync_rules::Plan;
use bucketsync_source_api::{ControlStore, Finding, Result, Snapshotter, TableName, Wanted};

use crate::schema::SourceSchema;
use crate::table::OwnForm;

/// One connection of the service config.
pub struct Named<S: ?Sized> {
    pub id: String,
    pub tags: BTreeSet<String>,
    pub source: Arc<S>,
}

impl<S: ?Sized> Named<S> {
    /// The connections of a config that has only this one.
    pub fn only(source: Arc<S>) -> Vec<Self> {
        vec![Self { id: DEFAULT_TAG.into(), tags: [DEFAULT_TAG.into()].into(), source }]
    }
}

#[async_trait]
pub trait SourceClient: Send + Sync + 'static {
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

    /// On behalf of this dataset.
    async fn connect(&self, dataset: u64) -> Result<Arc<dyn SourceConnection>>;
}

/// What to do about those of the source's other hosts that do not answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SilentHosts {
    Ignore,
    Await,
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

    /// Fails, and has later connections try other hosts first, if the record of another shows that a cluster has moved there.
    async fn ensure_not_left(&self, _silent: SilentHosts) -> Result<()> {
        Ok(())
    }

    async fn describe(&self, wanted: &Wanted) -> Result<SourceSchema>;

    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>>;

    /// Stops the source from keeping changes for this dataset. Returns the names of the slots that it dropped.
    async fn drop_slots(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }
}
