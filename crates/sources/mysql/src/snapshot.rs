//! Reads tables under a consistent snapshot, with no lock that a writer waits for.
//!
//! Any read holds a table's metadata lock until its transaction ends. DDL would wait for that, and every other session
//! would wait behind the DDL. So a table is read in pages, and a rollback to a savepoint after each lets go of the lock
//! and keeps the snapshot. The stream then says whether DDL came in between.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bucketsync_source_api::{Contents, Field, Position, RowScope, Selection, Table, Tuple, WhenAwaited};
use bucketsync_source_api::{Snapshot as AnySnapshot, Snapshotter as AnySnapshotter};
use futures::StreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::catalog::{Definition, quoted};
use crate::column::Type;
use crate::gtid::GtidSet;
use crate::progress::{Current, Executed, Progress};
use crate::server::{Run, Server, another_server};
use crate::stream::Tuples;
use crate::value::print_double;
use crate::wire::{Client, fields, identifier, literal};
use crate::{ConnectOptions, Error, Result};

const CHUNK_ROWS: usize = 1000;
const CHUNK_BYTES: usize = 512 << 10;
/// A page aims at half of this many chunks. It then fits in the queue, and its lock does not wait for ingest.
const CHUNKS_AHEAD: usize = 16;
const KEYS_AT_ONCE: usize = 500;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
pub const UNLOCK: &str = "ROLLBACK TO SAVEPOINT unlocked";
/// While a read has a lock, the server ends a session that has frozen for this long. Otherwise it would keep the lock for days.
const FROZEN_SECONDS: u32 = 30;
/// A read that waits for ingest can look frozen. Each that is ended gives the later ones four times as long, up to this often.
const MOST_EXTENSIONS: u32 = 4;
/// As every session begins.
const PATIENT: &str = "SET wait_timeout = 604800, net_write_timeout = 3600";

/// Has the server end the session once it has neither read nor written for this long.
pub async fn limit_silence(client: &mut Client, seconds: u32) -> Result<()> {
    client.query(&format!("SET wait_timeout = {seconds}, net_write_timeout = {seconds}")).await.map(drop)
}

/// Starts a snapshot that has at least the transactions in `applied`, and returns those that it surely has.
pub async fn begin(server: &mut Server, applied: &GtidSet) -> Result<GtidSet> {
    let executed = server.await_visible(applied).await?;
    server.client.query("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY").await?;
    server.client.query("SAVEPOINT unlocked").await?;
    Ok(executed)
}

pub struct Snapshotter {
    pub options: Arc<ConnectOptions>,
    pub server: Server,
    pub run: Run,
    pub current: Current,
}

#[async_trait]
impl AnySnapshotter for Snapshotter {
    async fn snapshot(self: Box<Self>, _: WhenAwaited) -> Result<Box<dyn AnySnapshot>> {
        let Self { options, mut server, run, current } = *self;
        let stream = current.lock().upgrade().filter(|stream| stream.is_open());
        if stream.as_ref().is_some_and(|stream| stream.server != run) {
            return Err(another_server());
        }
        let (applied, statements) = stream
            .as_ref()
            .map(|it| it.state())
            .map(|it| (it.applied.clone(), it.statements))
            .unwrap_or_default();
        let contents = Arc::new(Executed { set: begin(&mut server, &applied).await?, stream });
        Ok(Box::new(Snapshot {
            options,
            server: Arc::new(Mutex::new(Some(server))),
            run,
            current,
            contents,
            statements,
            reads: Default::default(),
        }))
    }
}

struct Snapshot {
    options: Arc<ConnectOptions>,
    /// Shared with the task of each read.
    server: Arc<Mutex<Option<Server>>>,
    run: Run,
    current: Current,
    contents: Arc<Executed>,
    /// The stream's count of statements when it was taken.
    statements: u64,
    /// A read that is dropped goes on to the end of its query, which leaves the connection fit for the next. These end it with the snapshot.
    reads: parking_lot::Mutex<Vec<Arc<AbortOnDropHandle<()>>>>,
}

#[async_trait]
impl AnySnapshot for Snapshot {
    fn contents(&self) -> Arc<dyn Contents> {
        self.contents.clone()
    }

    fn end(&self) -> Option<Position> {
        None
    }

    async fn estimated_rows(&self, tables: &[&Table]) -> Result<u64> {
        let mut server = self.server.lock().await;
        let server = server.as_mut().ok_or_else(released)?;
        let names =
            tables.iter().map(|it| format!("({}, {})", literal(&it.name.schema), literal(&it.name.name)));
        let sql = format!(
            "SELECT SUM(TABLE_ROWS) FROM information_schema.TABLES WHERE (TABLE_SCHEMA, TABLE_NAME) IN ({})",
            names.format(", ")
        );
        limit_silence(&mut server.client, FROZEN_SECONDS).await?;
        let rows = server.client.try_query(&sql).await?.unwrap_or_default();
        server.client.query(UNLOCK).await?;
        server.client.query(PATIENT).await?;
        Ok(rows.first().and_then(|row| row.parse(0).ok()).unwrap_or(0))
    }

    async fn read(
        &self,
        selection: &Selection<'_>,
        _: usize,
    ) -> Result<BoxStream<'static, Result<Vec<Tuple>>>> {
        let table = selection
            .table
            .decoder_as::<Definition>()
            .ok_or_else(|| Error::protocol("a stored description"))?;
        let scan = Scan::new(Arc::new(table.clone()), selection.needed.to_vec());
        let conditions = scan.conditions(selection.extent)?;
        let (server, stream, statements) =
            (self.server.clone(), self.contents.stream.clone(), self.statements);
        let options = self.options.clone();
        let (chunks, mut receiver) = mpsc::channel(CHUNKS_AHEAD);
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut server = server.lock().await;
            let keeps_lock = conditions.is_none() && !scan.can_page();
            let read = async {
                let server = server.as_mut().ok_or_else(released)?;
                scan.send(server, stream.as_deref(), conditions, &chunks).await?;
                scan.check_unaltered(server, stream.as_deref(), statements).await
            };
            let outcome = tokio::select! {
                outcome = read => outcome,
                busy = scan.blocks_others(&options), if keeps_lock => {
                    // Closing the connection ends its query.
                    *server = None;
                    Err(busy)
                }
            };
            // The end is marked, so that a task that has died does not pass for a whole table.
            _ = chunks.send(outcome.map(|()| None)).await;
        }));
        let (task, mut reads) = (Arc::new(task), self.reads.lock());
        reads.retain(|it| !it.is_finished());
        reads.push(task.clone());
        let mut has_ended = false;
        Ok(futures::stream::poll_fn(move |context| {
            let _task = &task;
            if has_ended {
                return None.into();
            }
            receiver.poll_recv(context).map(|item| {
                let item = item.unwrap_or_else(|| Err(released()));
                has_ended = !matches!(item, Ok(Some(_)));
                item.transpose()
            })
        })
        .boxed())
    }

    async fn release(self: Box<Self>) -> Result<Box<dyn AnySnapshotter>> {
        let mut server = self.server.lock().await.take().ok_or_else(released)?;
        server.client.query("ROLLBACK").await?;
        Ok(Box::new(Snapshotter { options: self.options, server, run: self.run, current: self.current }))
    }
}

fn released() -> Error {
    Error::Transient("a snapshot of MySQL has ended before its read".into())
}

type Chunks = mpsc::Sender<Result<Option<Vec<Tuple>>>>;

/// How to read some columns of one table. The others come as NULL.
pub struct Scan {
    table: Arc<Definition>,
    select: String,
}

impl Scan {
    pub fn new(table: Arc<Definition>, needed: Vec<bool>) -> Self {
        let columns = table.columns.iter().enumerate().map(|(index, column)| {
            if needed[index] || table.key.contains(&index) { column.selection() } else { "NULL".into() }
        });
        Self { select: format!("SELECT {} FROM {}", columns.format(", "), quoted(&table.name)), table }
    }

    fn compare(&self, column: usize, operator: &str, text: &str) -> Option<String> {
        let column = &self.table.columns[column];
        Some(format!("{} {operator} {}", identifier(&column.name), column.ty.literal(text)?))
    }

    fn all_equal<'a>(&self, values: impl Iterator<Item = (usize, &'a String)>) -> Option<Vec<String>> {
        values.map(|(column, text)| self.compare(column, "=", text)).collect()
    }

    /// Holds for the rows whose `columns` have one of these lists of texts.
    pub fn one_of(&self, columns: &[usize], lists: &[Vec<String>]) -> Option<String> {
        let each =
            |list: &Vec<String>| Some(self.all_equal(columns.iter().copied().zip(list))?.join(" AND "));
        Some(lists.iter().map(each).collect::<Option<Vec<_>>>()?.join(" OR "))
    }

    /// One for each query, or `None` for the whole table.
    fn conditions(&self, scope: &RowScope) -> Result<Option<Vec<String>>> {
        Ok(match scope {
            RowScope::Whole | RowScope::Parts(_) => None,
            RowScope::Keys(keys) => {
                let columns = self.table.key.iter().copied().sorted().collect_vec();
                let is_text = |column: usize| matches!(self.table.columns[column].ty, Type::Text { .. });
                for (&column, text) in keys.iter().flat_map(|key| columns.iter().zip(key)) {
                    if !is_text(column) && self.compare(column, "=", text).is_none() {
                        let type_name = &self.table.columns[column].type_name;
                        return Err(Error::InvalidValue(format!(
                            "{text:?} is not a value of the type {type_name}"
                        )));
                    }
                }
                keys.chunks(KEYS_AT_ONCE).map(|keys| self.one_of(&columns, keys)).collect()
            }
            RowScope::Matching(lists) => {
                let is_plain = |it: &&(usize, String)| {
                    matches!(self.table.columns[it.0].ty, Type::Integer { .. } | Type::Text { .. })
                };
                let each = |list: &Vec<(usize, String)>| {
                    let equal =
                        self.all_equal(list.iter().filter(is_plain).map(|(column, text)| (*column, text)))?;
                    (!equal.is_empty()).then(|| equal.join(" AND "))
                };
                let all = lists.iter().map(each).collect::<Option<Vec<_>>>();
                all.map(|all| (!all.is_empty()).then(|| all.join(" OR ")).into_iter().collect())
            }
        })
    }

    /// Holds for the rows after this one, in the order of the key. `None` if a comparison would not follow that order.
    fn after(&self, row: &Tuple) -> Option<String> {
        let fields: Vec<_> = row.fields().try_collect().ok()?;
        self.table.key.iter().rev().try_fold(String::new(), |rest, &column| {
            let Field::Text(text) = fields[column] else { return None };
            let (greater, equal) = (self.compare(column, ">", text)?, self.compare(column, "=", text)?);
            Some(if rest.is_empty() { greater } else { format!("{greater} OR {equal} AND ({rest})") })
        })
    }

    fn can_page(&self) -> bool {
        let follows_order = |&column: &usize| match &self.table.columns[column].ty {
            Type::Text { charset, .. } => charset.is_reversible(),
            Type::Integer { .. } | Type::Decimal { .. } | Type::Binary { .. } | Type::Blob => true,
            Type::Date | Type::DateTime { .. } | Type::Timestamp { .. } | Type::Time { .. } => true,
            _ => false,
        };
        self.table.is_key_sorted && self.table.key.iter().all(follows_order)
    }

    /// Ends once other sessions cannot read the table, as when they queue behind DDL that waits for us.
    async fn blocks_others(&self, options: &ConnectOptions) -> Error {
        let probe = format!("SELECT 1 FROM {} LIMIT 0", quoted(&self.table.name));
        let mut client = None::<Client>;
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let Some(connected) = &mut client else {
                client = Client::connect(options).await.ok();
                continue;
            };
            match connected.query(&probe).await {
                Ok(_) => {}
                Err(Error::Busy(_)) => {
                    return Error::Busy(format!("the read of {} has made way for DDL", self.table.name));
                }
                Err(_) => client = None,
            }
        }
    }

    /// For a few rows. `rest` follows the table's name.
    pub async fn read(&self, server: &mut Server, rest: &str) -> Result<Vec<Tuple>> {
        self.start(server, rest).await?;
        let mut rows = Vec::new();
        while let Some(chunk) = self.next_chunk(server).await? {
            rows.extend(chunk);
        }
        Ok(rows)
    }

    /// The rows that have these keys. It fails if they take more than `room` bytes, which it lessens by theirs.
    pub async fn fetch(
        &self,
        server: &mut Server,
        keys: Vec<Vec<String>>,
        room: &mut usize,
    ) -> Result<Vec<Tuple>> {
        let refusal = |why| Error::Transient(format!("the rows of {} {why}", self.table.name));
        let conditions = self.conditions(&RowScope::Keys(keys))?;
        let mut rows = Vec::new();
        for condition in conditions.ok_or_else(|| refusal("have a key that cannot be written as SQL"))? {
            self.start(server, &format!("WHERE {condition}")).await?;
            while let Some(chunk) = self.next_chunk(server).await? {
                let bytes = chunk.iter().map(Tuple::byte_len).sum();
                *room = room.checked_sub(bytes).ok_or_else(|| refusal("take too much memory"))?;
                rows.extend(chunk);
            }
        }
        Ok(rows)
    }

    /// Columns that have swapped names must give no row at all, since one of them may be masked. The first query takes the
    /// lock, so its answer still holds for the second.
    async fn start(&self, server: &mut Server, rest: &str) -> Result<()> {
        server.client.query(&format!("SELECT * FROM {} LIMIT 0", quoted(&self.table.name))).await?;
        let expected = self.table.columns.iter().filter(|it| it.is_visible).map(|it| it.name.as_bytes());
        if !server.client.column_names().eq(expected) {
            server.client.query(UNLOCK).await?;
            return Err(self.changed());
        }
        server.client.start(&format!("{} {rest}", self.select)).await??;
        Ok(())
    }

    /// After the last, it lets go of the table.
    async fn next_chunk(&self, server: &mut Server) -> Result<Option<Vec<Tuple>>> {
        let (mut tuples, mut chunk, mut bytes) = (Tuples::default(), Vec::new(), 0);
        while chunk.len() < CHUNK_ROWS
            && bytes < CHUNK_BYTES
            && let Some(row) = server.client.next_row().await?
        {
            chunk.push(self.tuple(&mut tuples, &row)?);
            bytes += row.len();
        }
        if chunk.is_empty() {
            server.client.query(UNLOCK).await?;
        }
        Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
    }

    fn tuple(&self, tuples: &mut Tuples, row: &[u8]) -> Result<Tuple> {
        tuples.start(self.table.columns.len());
        let mut fields = fields(row);
        for column in &self.table.columns {
            let text = fields
                .next()
                .ok_or_else(|| Error::protocol("a row ends too early"))?
                .map(|it| column.ty.text(it));
            match text.as_deref().filter(|_| matches!(column.ty, Type::Float | Type::Double)).map(str::parse)
            {
                // As the stream prints it, in case it is part of the key.
                Some(Ok(number)) => {
                    let mut printed = Vec::new();
                    print_double(&mut printed, number);
                    tuples.put(Some(&column.ty.text(&printed)));
                }
                _ => tuples.put(text.as_deref()),
            }
        }
        Ok(tuples.finish())
    }

    async fn send(
        &self,
        server: &mut Server,
        stream: Option<&Progress>,
        conditions: Option<Vec<String>>,
        chunks: &Chunks,
    ) -> Result<()> {
        let conditions = match conditions {
            None if self.can_page() => return self.send_pages(server, chunks).await,
            None => vec!["TRUE".into()],
            Some(conditions) => conditions,
        };
        let extensions = stream.map_or(0, |it| it.state().reads_ended).min(MOST_EXTENSIONS);
        let (seconds, began) = (FROZEN_SECONDS * 4u32.pow(extensions), Instant::now());
        limit_silence(&mut server.client, seconds).await?;
        let sent = self.send_matches(server, conditions, chunks).await;
        let kept = server.client.query(PATIENT).await;
        if kept.is_err() && began.elapsed().as_secs() >= seconds.into() {
            stream.inspect(|it| it.state().reads_ended += 1);
        }
        sent.and(kept.map(drop))
    }

    /// It waits for ingest with the lock.
    async fn send_matches(
        &self,
        server: &mut Server,
        conditions: Vec<String>,
        chunks: &Chunks,
    ) -> Result<()> {
        for condition in conditions.iter().take_while(|_| !chunks.is_closed()) {
            self.start(server, &format!("WHERE {condition}")).await?;
            while let Some(chunk) = self.next_chunk(server).await? {
                _ = chunks.send(Ok(Some(chunk))).await;
            }
        }
        Ok(())
    }

    async fn send_pages(&self, server: &mut Server, chunks: &Chunks) -> Result<()> {
        let order = self.table.key.iter().map(|&column| {
            format!("{}.{}", quoted(&self.table.name), identifier(&self.table.columns[column].name))
        });
        let (order, index) = (order.format(", ").to_string(), identifier(&self.table.key_index));
        let (mut condition, mut limit) = ("TRUE".to_owned(), CHUNK_ROWS);
        loop {
            if chunks.reserve_many(CHUNKS_AHEAD / 2 + 1).await.is_err() {
                return Ok(());
            }
            let (mut rows, mut count, mut last, mut is_cut) = (0, 0, None, false);
            let rest = format!("FORCE INDEX ({index}) WHERE {condition} ORDER BY {order} LIMIT {limit}");
            limit_silence(&mut server.client, FROZEN_SECONDS).await?;
            if let Err(error) = self.start(server, &rest).await {
                _ = server.client.query(PATIENT).await;
                return Err(error);
            }
            while let Some(chunk) = self.next_chunk(server).await? {
                // What does not fit is read again, so that the lock never waits for ingest.
                is_cut |= count > 0 && chunks.capacity() == 0;
                if is_cut {
                    continue;
                }
                (rows, count, last) = (rows + chunk.len(), count + 1, chunk.last().cloned());
                _ = chunks.send(Ok(Some(chunk))).await;
            }
            server.client.query(PATIENT).await?;
            let Some(last) = last.filter(|_| is_cut || rows == limit) else { return Ok(()) };
            condition = self.after(&last).ok_or_else(|| Error::protocol("a key cannot be written as SQL"))?;
            limit = (rows * (CHUNKS_AHEAD / 2) / count).max(1);
        }
    }

    /// A table that was swapped or altered after the snapshot may have been read in its place, with no error.
    async fn check_unaltered(
        &self,
        server: &mut Server,
        stream: Option<&Progress>,
        statements: u64,
    ) -> Result<()> {
        let Some(stream) = stream else { return Ok(()) };
        stream.reach(server.log_status().await?.end).await?;
        match stream.state().altered.get(&self.table.name).is_some_and(|&count| count > statements) {
            true => Err(self.changed()),
            false => Ok(()),
        }
    }

    fn changed(&self) -> Error {
        Error::Transient(format!("table {} changed while it was being read", self.table.name))
    }
}
