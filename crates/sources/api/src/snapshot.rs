//! Reading tables as they were at one moment, while the source goes on.
//!
//! Ingest reads a snapshot only once the stream has passed every transaction in it. Until the copy is done, it leaves to
//! the stream each row that is written by a transaction which the snapshot may lack.

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;

use crate::{CommitId, ObjectId, Position, Result, Table, Tuple};

/// The connections of a copy, between snapshots.
#[async_trait]
pub trait Snapshotter: Send {
    /// The snapshot must contain every transaction that this session's stream has delivered or left out so far, and every
    /// one before the place that it resumed from. The stream waits meanwhile, so it should take few round trips.
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn Snapshot>>;
}

/// What becomes of a snapshot that is in the source's way, or has grown too old for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhenAwaited {
    /// Reads fail with [`Error::Busy`](crate::Error).
    GiveUp,
    /// Reads go on under a [later snapshot](Snapshot::renewed_end).
    Renew,
    /// It is kept for as long as the source allows.
    Keep,
}

/// Which transactions a snapshot contains.
pub trait Contents: Send + Sync {
    /// It may say no when it is unsure, unless a table has no key. That costs a copy its progress only if the transaction
    /// truncates the table, or has it [copied again](crate::Event::Recopy).
    fn surely_contains(&self, transaction: &CommitId) -> bool;
}

/// The transactions below this position.
pub struct Below(pub Position);

impl Contents for Below {
    fn surely_contains(&self, transaction: &CommitId) -> bool {
        transaction.position < self.0
    }
}

/// A read must fail if the table no longer has the revision that it is asked for. Any other DDL is for the stream or the next
/// description to show.
#[async_trait]
pub trait Snapshot: Send + Sync {
    fn contents(&self) -> Arc<dyn Contents>;

    /// Every transaction in it is below this position, which the stream reaches by the next marker at the latest. If it
    /// is unknown, ingest sends a marker and waits for that.
    fn end(&self) -> Option<Position>;

    /// The end of the latest snapshot that has taken this one's place. From then on, a row that has been written since
    /// the first may come in any version, or not at all. Every other row still comes, though perhaps more than once.
    fn renewed_end(&self) -> Option<Position> {
        None
    }

    /// A guess at how many rows these tables have between them.
    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64>;

    /// Rows in chunks of about a thousand and in no order, on up to this many connections. An error is the stream's last item.
    /// The snapshot must still be readable after a stream that is dropped before its end.
    async fn read(
        &self,
        selection: &Selection<'_>,
        connections: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>>;

    /// Gives these columns of the rows that the source lets `role` read under each of the `claims`, with that one's index.
    /// The table is read under `name`, which is one of its names.
    async fn read_as(
        &self,
        _role: &str,
        _claims: &[String],
        _table: &Table,
        _name: &crate::TableName,
        _columns: &[usize],
        _visit: &mut (dyn for<'t> FnMut(usize, &'t Tuple) + Send),
    ) -> Result<()> {
        Err(crate::Error::Lasting("this source has no row-level security".into()))
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn Snapshotter>>;
}

/// What to read of a table.
pub struct Selection<'a> {
    pub table: &'a Table,
    /// A flag for each column. Those that are not needed may come as NULL.
    pub needed: &'a [bool],
    pub extent: &'a RowScope,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowScope {
    Whole,
    /// The rows in these of [`Table::parts`].
    Parts(Vec<ObjectId>),
    /// The rows whose [key](crate::RowIdentity::key) columns have this text. `explain` passes on what an operator typed.
    Keys(Vec<Vec<String>>),
    /// At least the rows that match one of these lists of a column and its text. The caller tests each row itself, so the
    /// whole table will do.
    Matching(Vec<Vec<(usize, String)>>),
}
