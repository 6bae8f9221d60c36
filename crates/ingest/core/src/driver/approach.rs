//! What the driver asks of a source between two sessions. The source reports and carries out, and decides nothing.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_source_api::{ControlStore, Cursor, ObjectId, Position, Presence, Result, Wanted};

use super::Following;
use crate::identity::{PlacedWrite, SlotOrigin, Timeline};
use crate::pipeline::Known;
use crate::shared_status::SharedStatus;
use crate::table::Description;

/// One attempt's connection. Its calls come in this order, and those that have a default are for a source with slots.
#[async_trait]
pub trait Approach: Send {
    fn control(&self) -> &dyn ControlStore;

    /// Whether this dataset's slot, which was last used on that timeline, is missing with no promotion to explain it.
    async fn lacks_slot(&mut self, _history: u64, _used_on: Timeline) -> Result<bool> {
        Ok(false)
    }

    /// Whether it has the [last published change](Known::last_change). The `followed` tables are as they were last described.
    async fn find(&mut self, known: &Known, followed: &[Description]) -> Result<Presence>;

    /// Whether its log reached that far when it began to take writes.
    async fn has_started_past(&mut self, _write: PlacedWrite) -> Result<bool> {
        Ok(false)
    }

    /// For a server of a later version: its [`upgraded_at`](crate::identity::SourceFacts::upgraded_at).
    async fn find_upgrade(&mut self, _known: &Known, _followed: &[Description]) -> Result<Option<Position>> {
        Ok(None)
    }

    /// The server has been refused, so later connections should try the source's other hosts first.
    fn pass_over(&self) {}

    /// Clears away what earlier releases have left, and the slot of a dataset that ours has `replaced`.
    async fn clear(&mut self, _replaced: Option<u64>) -> Result<()> {
        Ok(())
    }

    /// Finds a place such that every later snapshot has all the transactions before it.
    async fn start(&mut self, status: &SharedStatus) -> Result<Start>;

    async fn resume(&mut self, from: Resumption<'_>) -> crate::stop::Result<Resumed>;
}

pub enum Start {
    Slot(Position, SlotOrigin),
    Cursor(Position, Cursor),
    /// Another database has a slot of our name. With this one's OID, and that name.
    NameTaken(ObjectId, String),
}

pub struct Resumption<'a> {
    pub known: &'a Known,
    /// For a source that is resumed by a cursor: the tables as they were last described, and those that the rules read.
    pub tables: Vec<Description>,
    pub wanted: Arc<Wanted>,
    /// A folder for nameless files.
    pub scratch: &'a Path,
    pub catalog_interval: Duration,
}

pub enum Resumed {
    /// With the timeline that is proven to continue the log's, if the source has any.
    Stream(Following, Option<Timeline>),
    /// The source lacks something that the log has read from it, though no change that tablets have.
    RolledBack(String),
}
