//! Reading tables as they were at one moment, while the source goes on.

use async_trait::async_trait;
use futures::stream::BoxStream;

use crate::{Position, Result, RowScope, Table, Tuple, Visibility, WhenAwaited};

/// The connections of a copy, between snapshots.
#[async_trait]
pub trait Copier: Send {
    /// Takes one round trip, and waits for no transaction. The tables that will be read must have been described before.
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn Snapshot>>;
}

/// It does not protect against DDL. A read gives only rows of the described heaps, and none once they have been
/// rewritten: it fails instead. Any other change is for the caller to notice.
#[async_trait]
pub trait Snapshot: Send + Sync {
    fn visibility(&self) -> &Visibility;

    /// Every transaction that it sees commits below this position. So may some that it does not see.
    fn end(&self) -> Position;

    /// The end of the latest snapshot that has taken this one's place. From then on, a row that has been written since
    /// the first may come in any version, or not at all. Every other row still comes, though perhaps more than once.
    fn renewed_end(&self) -> Option<Position>;

    /// A guess at how many rows these tables have between them.
    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64>;

    /// Rows in chunks and in no order, on up to this many connections. An error is the stream's last item.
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
        Err(crate::Error::Protocol("this source has no row-level security".into()))
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn Copier>>;
}

/// What to read of a table. The publication's row filter always applies.
pub struct Selection<'a> {
    pub table: &'a Table,
    /// A flag for each column. If the role may read only some columns, those that are not needed come as NULL.
    pub needed: &'a [bool],
    pub extent: &'a RowScope,
}
