//! Postgres's snapshots, which know exactly which transactions they contain.

use std::borrow::Cow;
use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_source_api::{self as source, Contents, Snapshotter};
use futures::stream::BoxStream;

use crate::{CommitId, Copier, Error, Position, Result, Selection, Table, Tuple, Visibility, WhenAwaited};

pub struct Snapshots(pub Box<dyn Copier>);

#[async_trait]
impl Snapshotter for Snapshots {
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn source::Snapshot>> {
        Ok(Box::new(Snapshot(self.0.snapshot(when_awaited).await?)))
    }
}

impl Contents for Visibility {
    fn surely_contains(&self, transaction: &CommitId) -> bool {
        self.sees(transaction.id)
    }
}

struct Snapshot(Box<dyn crate::Snapshot>);

#[async_trait]
impl source::Snapshot for Snapshot {
    fn contents(&self) -> Arc<dyn Contents> {
        Arc::new(self.0.visibility().clone())
    }

    fn end(&self) -> Option<Position> {
        Some(self.0.end())
    }

    fn renewed_end(&self) -> Option<Position> {
        self.0.renewed_end()
    }

    async fn estimated_rows(&self, tables: &[&source::Table]) -> Result<u64> {
        let tables = tables.iter().map(|it| described(it)).collect::<Result<Vec<_>>>()?;
        self.0.estimated_rows(&Vec::from_iter(tables.iter().map(|it| &**it))).await
    }

    async fn read(
        &self,
        &source::Selection { table, needed, extent }: &source::Selection<'_>,
        connections: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        self.0.read(&Selection { table: &*described(table)?, needed, extent }, connections).await
    }

    async fn read_as(
        &self,
        role: &str,
        claims: &[String],
        table: &source::Table,
        name: &source::TableName,
        columns: &[usize],
        visit: &mut (dyn for<'t> FnMut(usize, &'t Tuple) + Send),
    ) -> Result<()> {
        let name = table.decoder_as().map_or(name, |it: &Table| it.present(name));
        self.0.read_as(role, claims, &*described(table)?, name, columns, visit).await
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn Snapshotter>> {
        Ok(Box::new(Snapshots(self.0.release().await?)))
    }
}

/// Under the name that Postgres knows it by.
fn described(table: &source::Table) -> Result<Cow<'_, Table>> {
    let undescribed = || Error::Transient(format!("{} has yet to be described by Postgres", table.name));
    let table: &Table = table.decoder_as().ok_or_else(undescribed)?;
    if table.renamed.is_empty() {
        return Ok(Cow::Borrowed(table));
    }
    let (name, above) = (table.present(&table.name).clone(), table.partition_of.iter());
    let partition_of = above.map(|it| table.present(it).clone()).collect();
    Ok(Cow::Owned(Table { name, partition_of, renamed: Vec::new(), ..table.clone() }))
}
