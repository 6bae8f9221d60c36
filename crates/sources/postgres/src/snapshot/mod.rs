//! Reading tables as one ordinary snapshot sees them, without getting in the application's way.
//!
//! One connection holds the snapshot, and locks no table. Others read *pieces* of tables, each in a short transaction
//! of its own that imports the snapshot. Nothing waits for an open transaction, and no replication slot is used.
//!
//! The holder also [watches](watch) for sessions that wait for us, and makes way for them.
//!
//! A snapshot does not protect against DDL. A piece fails with [`Error::TableChanged`], before its first row, if its
//! table has been rewritten or replaced since it was described, or a column renamed. It never gives the rows of a
//! partition that was not described. Any other change is for the caller to notice.

mod guard;
mod matching;
mod plan;
mod reader;
mod row_security;
mod watch;

use std::collections::HashMap;
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use self::reader::{Export, Pool, Reader};
use crate::net::Row;
use crate::{
    ConnectOptions, Error, Lsn, Oid, Result, Selection, Source, Table, Tuple, Visibility, WhenAwaited,
};

/// The connections of a copy, between snapshots.
pub struct Copier {
    holder: Source,
    pool: Arc<Pool>,
}

impl Copier {
    /// Fails unless it reaches the server that `beside` is connected to.
    pub async fn connect(options: &ConnectOptions, beside: &Source) -> Result<Self> {
        const STARTED: &str = "SELECT pg_postmaster_start_time()";
        let (holder, pool) = tokio::try_join!(Source::connect(options), Pool::connect(options))?;
        let (ours, theirs) = tokio::try_join!(holder.query(STARTED), beside.query(STARTED))?;
        if Row::first(&ours)?.get::<String>(0)? != Row::first(&theirs)?.get::<String>(0)? {
            return Err(Error::Connection(
                "the snapshot would come from another server than the stream".into(),
            ));
        }
        Ok(Self { holder, pool })
    }

    /// Takes one round trip. The tables that will be read must have been described before.
    pub async fn snapshot(self, when_awaited: WhenAwaited) -> Result<Snapshot> {
        let (name, visibility, end) = begin(&self.holder).await?;
        self.pool.export(Export { name: Some(name), renewed_end: None });
        let watch = watch::run(self.holder.clone(), self.pool.clone(), when_awaited);
        Ok(Snapshot { copier: self, visibility, end, watcher: AbortOnDropHandle::new(tokio::spawn(watch)) })
    }
}

/// Takes a snapshot, and returns the name under which readers import it.
async fn begin(holder: &Source) -> Result<(Arc<str>, Visibility, Lsn)> {
    let sql = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;
               SELECT pg_export_snapshot(), pg_current_snapshot(), pg_current_wal_insert_lsn()";
    let rows = holder.query(sql).await?;
    let row = Row::first(&rows)?;
    Ok((row.get::<String>(0)?.into(), row.get(1)?, row.get(2)?))
}

pub struct Snapshot {
    copier: Copier,
    visibility: Visibility,
    end: Lsn,
    watcher: AbortOnDropHandle<()>,
}

impl Snapshot {
    pub fn visibility(&self) -> &Visibility {
        &self.visibility
    }

    /// Every transaction that it sees commits below this position. So may some that it does not see.
    pub fn end(&self) -> Lsn {
        self.end
    }

    /// See [`bucketsync_postgres_api::Snapshot::renewed_end`].
    pub fn renewed_end(&self) -> Option<Lsn> {
        self.copier.pool.renewed_end()
    }

    /// A guess at each table's rows, from the statistics. It waits for no lock.
    pub async fn estimated_rows(&self, tables: &[&Table]) -> Result<Vec<u64>> {
        let sql = format!(
            "SELECT oid, greatest(reltuples::int8, pg_stat_get_live_tuples(oid)) FROM pg_class WHERE oid = ANY ({})",
            plan::oid_array(tables.iter().flat_map(|table| &table.heaps).map(|heap| heap.oid))
        );
        let rows = self.copier.holder.query(&sql).await?;
        let found = rows.iter().map(|row| Ok((row.get(0)?, row.get(1)?)));
        let found = found.collect::<Result<HashMap<Oid, u64>>>()?;
        Ok(tables
            .iter()
            .map(|table| table.heaps.iter().filter_map(|heap| found.get(&heap.oid)).sum())
            .collect())
    }

    /// Starts to read rows, in no order, on up to this many connections. Fails with [`Error::Busy`] if the table is
    /// locked now. Once begun, it waits for locks as long as it takes.
    pub async fn read(&self, selection: &Selection<'_>, connections: usize) -> Result<TableCopy> {
        let reader = || Reader::new(self.copier.pool.clone());
        let mut first = reader();
        let pieces = Arc::new(plan::pieces(selection, &self.copier.holder, &mut first).await?);
        let (sender, chunks) = mpsc::channel(connections.max(1));
        let mut readers = JoinSet::new();
        for _ in 1..connections.min(pieces.len()) {
            readers.spawn(reader().help(pieces.clone(), sender.clone()));
        }
        readers.spawn(first.read_all(pieces, sender));
        Ok(TableCopy { chunks, readers, failed: false })
    }

    /// Ends the snapshot, and keeps two connections for the next.
    pub async fn release(self) -> Result<Copier> {
        self.watcher.abort();
        _ = self.watcher.await;
        self.copier.holder.query("ROLLBACK").await?;
        self.copier.pool.reset();
        Ok(self.copier)
    }
}

/// Dropping it releases its locks at once.
pub struct TableCopy {
    chunks: mpsc::Receiver<Vec<Tuple>>,
    readers: JoinSet<Result<()>>,
    failed: bool,
}

impl TableCopy {
    /// Up to about 256 kB of rows, or `None` once all have been delivered, which never follows an error. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Vec<Tuple>>> {
        while !self.failed {
            tokio::select! {
                biased;
                Some(ended) = self.readers.join_next() => {
                    let ended = ended.unwrap_or_else(|why| Err(Error::Connection(why.to_string())));
                    self.failed = ended.is_err();
                    ended?;
                }
                Some(chunk) = self.chunks.recv() => return Ok(Some(chunk)),
                else => return Ok(None),
            }
        }
        Err(Error::Connection("the copy has already failed".into()))
    }
}
