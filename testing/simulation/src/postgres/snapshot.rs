//! The fake source's snapshots. Rows come in any order, and another session may wait for a snapshot at any chunk.

use std::sync::Arc;

use async_trait::async_trait;
use bucketsync_postgres_api::{
    Column, Copier, Error, Field, Position, Result, RowScope, Selection, Snapshot, Table, Tuple, Visibility,
    WhenAwaited,
};
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;

use super::connection::Wire;
use super::database::{BODY, FakeTable, ID, State};
use super::server::FakeServer;

const CHUNK_ROWS: usize = 4;

pub struct FakeCopier(pub Arc<Wire>);

#[async_trait]
impl Copier for FakeCopier {
    async fn snapshot(self: Box<Self>, when_awaited: WhenAwaited) -> Result<Box<dyn Snapshot>> {
        let take = |server: &mut FakeServer| {
            server.past.snapshots += 1;
            (server.shown().0.clone(), server.shown().1, server.end())
        };
        let (state, visibility, end) = self.0.call(take).await?;
        let export = Arc::new(Mutex::new(Export { state, renewed_end: None }));
        Ok(Box::new(FakeSnapshot { wire: self.0, export, visibility, end, when_awaited }))
    }
}

struct FakeSnapshot {
    wire: Arc<Wire>,
    export: Arc<Mutex<Export>>,
    visibility: Visibility,
    end: Position,
    when_awaited: WhenAwaited,
}

/// What reads see now.
struct Export {
    state: Arc<State>,
    renewed_end: Option<Position>,
}

struct Read {
    export: Arc<Mutex<Export>>,
    when_awaited: WhenAwaited,
    table: Table,
    extent: RowScope,
    unread: Vec<Tuple>,
}

impl Read {
    /// Names are resolved as they are now, and rows are as they were then.
    fn select(&self, server: &mut FakeServer) -> Result<Vec<Tuple>> {
        let (table, export) = (&self.table, self.export.lock());
        let changed = || Error::Transient("the table changed while it was being read".into());
        let is_described = |it: &&FakeTable| (it.oid, it.file) == (table.oid, table.heaps[0].filenode);
        let now = server.latest().tables.iter().find(is_described).filter(|it| it.table_name() == table.name);
        let (now, then) = now.zip(export.state.tables.iter().find(is_described)).ok_or_else(changed)?;
        let resolve = |wanted: &Column| now.columns.iter().find(|it| it.name == wanted.name);
        let columns = table.columns.iter().map(resolve).collect::<Option<Vec<_>>>().ok_or_else(changed)?;
        let rows = then.rows.iter().filter(|row| match &self.extent {
            RowScope::Keys(keys) => keys.iter().any(|key| *key[0] == *row[&ID]),
            RowScope::Whole | RowScope::Parts(_) | RowScope::Matching(_) => true,
        });
        let tuples = rows.map(|row| {
            Tuple::from_fields(columns.iter().map(|column| {
                let is_later = then.columns.iter().all(|it| it.number != column.number);
                let value = row.get(&column.number).or(column.backfill.as_ref().filter(|_| is_later));
                value.map_or(Field::Null, |value| Field::Text(value))
            }))
        });
        let mut tuples: Vec<_> = tuples.collect();
        tuples.shuffle(&mut server.rng);
        Ok(tuples)
    }

    fn next(&mut self, server: &mut FakeServer) -> Result<Option<Vec<Tuple>>> {
        if server.rng.random_bool(server.reindexing) {
            match self.when_awaited {
                WhenAwaited::GiveUp => return Err(Error::Busy("the snapshot was given up".into())),
                WhenAwaited::Renew => self.renew(server)?,
                WhenAwaited::Keep => server.events.push("snapshots kept while awaited"),
            }
        }
        let chunk = self.unread.split_off(self.unread.len().saturating_sub(CHUNK_ROWS));
        Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
    }

    /// The unread rows that are unchanged still come. So may any other, having moved or being read again.
    fn renew(&mut self, server: &mut FakeServer) -> Result<()> {
        server.events.push("snapshots renewed");
        server.past.snapshots += 1;
        *self.export.lock() = Export { state: server.shown().0.clone(), renewed_end: Some(server.end()) };
        let mut rows = self.select(server)?;
        // The last column can be dropped and added again, which moves no row.
        let is_same =
            |a: &Tuple, b: &Tuple| a.fields().take(BODY as usize).eq(b.fields().take(BODY as usize));
        rows.retain(|row| self.unread.iter().any(|it| is_same(it, row)) || server.rng.random_bool(0.15));
        self.unread = rows;
        Ok(())
    }
}

#[async_trait]
impl Snapshot for FakeSnapshot {
    fn visibility(&self) -> &Visibility {
        &self.visibility
    }

    fn end(&self) -> Position {
        self.end
    }

    fn renewed_end(&self) -> Option<Position> {
        self.export.lock().renewed_end
    }

    async fn estimated_rows(&self, _: &[&Table]) -> Result<u64> {
        Ok(0)
    }

    async fn read(
        &self,
        selection: &Selection<'_>,
        _: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        let mut read = Read {
            export: self.export.clone(),
            when_awaited: self.when_awaited,
            table: selection.table.clone(),
            extent: selection.extent.clone(),
            unread: Vec::new(),
        };
        read.unread = self.wire.call(|server| read.select(server)).await??;
        let chunks = futures::stream::try_unfold((self.wire.clone(), read), async |(wire, mut read)| {
            let chunk = wire.call(|server| read.next(server)).await??;
            Ok(chunk.map(|chunk| (chunk, (wire, read))))
        });
        Ok(chunks.boxed())
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn Copier>> {
        Ok(Box::new(FakeCopier(self.wire)))
    }
}
