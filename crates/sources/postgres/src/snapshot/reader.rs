//! Reads pieces on one connection, and lets go of their locks when told to.
//!
//! Rows are read with `SELECT`. Unlike `COPY`, it prints values exactly as the stream does, each after its length, so
//! nothing has to be scanned or unescaped.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use itertools::Itertools;
use postgres_protocol::escape::escape_literal;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::plan::{Piece, Pieces};
use crate::net::{self, Connection, Frame, Row};
use crate::{ConnectOptions, Error, Field, Lsn, Result, TableName, Tuple};

const CHUNK_BYTES: usize = 256 << 10;
/// The longest that Postgres may take to find the next rows of one piece.
const SILENCE_LIMIT: Duration = Duration::from_secs(600);
/// In a row that cannot be printed whole, a longer value is not fetched. Nothing that long can be synced.
const LONGEST_VALUE_BYTES: usize = 16 << 20;
const LOCK_NOT_AVAILABLE: &str = "55P03";
const DEADLOCK_DETECTED: &str = "40P01";

/// A wait for one partition's lock, while another's is held, ends long before Postgres would look for a deadlock, in
/// which it might pick the application as the victim. A scan starts at its first page, so that it can be resumed.
const SETTINGS: &str = "SET lock_timeout = 100; SET synchronize_seqscans = off; SELECT pg_backend_pid()";

#[derive(Clone)]
pub(super) enum Signal {
    /// Release all locks, and then carry on.
    LetGo,
    /// The snapshot is gone, for this reason.
    Stop(String),
}

/// The snapshot that readers import.
#[derive(Default)]
pub(super) struct Export {
    /// `None` while it is being renewed.
    pub name: Option<Arc<str>>,
    pub renewed_end: Option<Lsn>,
}

/// The connections that read for one snapshot's holder.
pub(super) struct Pool {
    options: ConnectOptions,
    signals: watch::Sender<Signal>,
    export: watch::Sender<Export>,
    sessions: Mutex<Sessions>,
}

#[derive(Default)]
struct Sessions {
    idle: Vec<(i32, Connection)>,
    /// Of those that are in use.
    pids: BTreeSet<i32>,
}

impl Pool {
    pub async fn connect(options: &ConnectOptions) -> Result<Arc<Self>> {
        let sessions = Sessions { idle: vec![open(options).await?], ..Sessions::default() }.into();
        let (signals, export) = (watch::Sender::new(Signal::LetGo), watch::Sender::default());
        Ok(Arc::new(Self { options: options.clone(), signals, export, sessions }))
    }

    pub fn export(&self, export: Export) {
        self.export.send_replace(export);
    }

    /// A connection of its own, in a transaction that has imported the snapshot.
    pub async fn import(&self) -> Result<crate::Source> {
        let name =
            self.export.borrow().name.clone().ok_or_else(|| Error::Busy("the snapshot has ended".into()))?;
        let (session, name) = (crate::Source::connect(&self.options).await?, escape_literal(&name));
        session
            .query(&format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT {name}"
            ))
            .await?;
        Ok(session)
    }

    pub fn renewed_end(&self) -> Option<Lsn> {
        self.export.borrow().renewed_end
    }

    pub fn signal(&self, signal: Signal) {
        self.signals.send_replace(signal);
    }

    /// Separated by commas.
    pub fn pids(&self) -> String {
        self.sessions().pids.iter().join(",")
    }

    /// Makes ready for another snapshot.
    pub fn reset(&self) {
        self.sessions().idle.truncate(1);
        self.signal(Signal::LetGo);
    }

    fn sessions(&self) -> MutexGuard<'_, Sessions> {
        self.sessions.lock().expect("nothing panics under this lock")
    }
}

async fn open(options: &ConnectOptions) -> Result<(i32, Connection)> {
    let mut connection = Connection::connect(options, "bucketsync copy", net::Purpose::Queries).await?;
    let setup = format!("{SETTINGS}; {}", net::RAW_BYTES);
    let rows = net::within(options.query_timeout, connection.query(&setup)).await?;
    Ok((Row::first(&rows)?.get(0)?, connection))
}

pub(super) struct Reader {
    pool: Arc<Pool>,
    /// The name of the snapshot under which its piece is being read.
    snapshot: Arc<str>,
    session: Option<(i32, Connection)>,
    /// Whether the session may be in a statement or a transaction.
    is_busy: bool,
}

impl Reader {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { pool, snapshot: Arc::default(), session: None, is_busy: false }
    }

    /// Runs a query about `table`, outside the snapshot.
    pub async fn query(&mut self, table: &TableName, sql: &str) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        let limit = self.pool.options.query_timeout;
        let collect = async {
            self.send(sql).await?;
            while let Some(Frame { tag, body }) = self.frame().await? {
                rows.extend((tag == Frame::DATA_ROW).then(|| Row(Tuple::queried(body))));
            }
            Ok(())
        };
        match net::within(limit, collect).await {
            Err(error) if is_locked(&error) => Err(Error::Busy(format!("{table} is locked"))),
            outcome => outcome.map(|()| rows),
        }
    }

    /// As [`Self::read_all`], if the server has a connection to spare.
    pub async fn help(mut self, pieces: Arc<Pieces>, out: mpsc::Sender<Vec<Tuple>>) -> Result<()> {
        if let Err(error) = self.connection().await {
            tracing::debug!(%error, "a copy goes on with fewer connections");
            return Ok(());
        }
        self.read_all(pieces, out).await
    }

    /// Reads pieces until none is left.
    pub async fn read_all(mut self, pieces: Arc<Pieces>, out: mpsc::Sender<Vec<Tuple>>) -> Result<()> {
        let (mut signals, mut export) = (self.pool.signals.subscribe(), self.pool.export.subscribe());
        while let Some(piece) = pieces.take() {
            let mut delivered = 0;
            loop {
                if let Signal::Stop(why) = signals.borrow_and_update().clone() {
                    return Err(Error::Busy(why));
                }
                let Some(snapshot) = export.borrow_and_update().name.clone() else {
                    tokio::select! {
                        _ = export.changed() => continue,
                        _ = signals.changed() => continue,
                    }
                };
                // A row's place in the piece holds only under one snapshot.
                if std::mem::replace(&mut self.snapshot, snapshot) != self.snapshot {
                    delivered = 0;
                }
                let (began, earlier) = (Instant::now(), delivered);
                let outcome = tokio::select! {
                    outcome = self.read_piece(&pieces, piece, &mut delivered, &out) => Some(outcome),
                    _ = signals.changed() => None,
                };
                let is_overtaken =
                    [signals.has_changed(), export.has_changed()].into_iter().flatten().any(|it| it);
                match outcome {
                    Some(Ok(())) => break,
                    Some(Err(error)) if is_locked(&error) || is_overtaken => {}
                    // Postgres cannot tell a reader that our caller holds back from that of a frozen node.
                    Some(Err(Error::Connection(_)))
                        if delivered > earlier && began.elapsed() >= net::ABANDONED_AFTER =>
                    {
                        self.hang_up()
                    }
                    Some(Err(error)) if error.is_unknown_name() => {
                        return Err(Error::TableChanged(pieces.table.clone()));
                    }
                    Some(Err(error)) => return Err(error),
                    None => self.hang_up(),
                }
            }
        }
        Ok(())
    }

    /// Goes on after the rows that have been `delivered`. It may be dropped at any point.
    async fn read_piece(
        &mut self,
        pieces: &Pieces,
        piece: &Piece,
        delivered: &mut usize,
        out: &mpsc::Sender<Vec<Tuple>>,
    ) -> Result<()> {
        let columns = pieces.columns.iter().map(|column| column.as_deref().unwrap_or("NULL")).join(",");
        let mut deliver = async |chunk: Vec<Tuple>| {
            let count = chunk.len();
            if count > 0 {
                out.send(chunk).await.map_err(|_| Error::Connection("the copy was dropped".into()))?;
                *delivered += count;
            }
            Ok::<_, Error>(*delivered)
        };
        loop {
            let offset = deliver(Vec::new()).await?;
            self.select(pieces, piece, &format!("SELECT {columns} {} OFFSET {offset}", piece.rows())).await?;
            let (mut chunk, mut bytes) = (Vec::new(), 0);
            let outcome = loop {
                match self.frame().await {
                    Ok(Some(Frame { tag: Frame::DATA_ROW, body })) => {
                        bytes += body.len() + size_of::<Tuple>();
                        chunk.push(Tuple::queried(body));
                        if bytes >= CHUNK_BYTES {
                            let next = Vec::with_capacity(chunk.len());
                            deliver(std::mem::replace(&mut chunk, next)).await?;
                            bytes = 0;
                        }
                    }
                    Ok(Some(_)) => {}
                    ended => break ended.map(drop),
                }
            };
            match outcome {
                Ok(()) => return deliver(chunk).await.map(drop),
                Err(error) if error.is_unprintable() => {
                    let offset = deliver(chunk).await?;
                    deliver(vec![self.salvage(pieces, piece, offset).await?.ok_or(error)?]).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads the row at which a piece failed, a value at a time. `None` if there is no such row.
    async fn salvage(&mut self, pieces: &Pieces, piece: &Piece, offset: usize) -> Result<Option<Tuple>> {
        let mut values = Vec::new();
        for column in &pieces.columns {
            let Some(column) = column else {
                values.push(Tuple::from_fields([Field::Null]));
                continue;
            };
            let sql = format!(
                "SELECT CASE WHEN octet_length(printed) <= {LONGEST_VALUE_BYTES} THEN printed END, printed IS NULL
                 FROM (SELECT CASE WHEN num_nulls(stored) = 0 THEN format('%s', stored) END
                       FROM (SELECT {column} {} OFFSET {offset} LIMIT 1) one (stored) OFFSET 0) one (printed)",
                piece.rows()
            );
            self.select(pieces, piece, &sql).await?;
            let mut first = None;
            let outcome = loop {
                match self.frame().await {
                    Ok(Some(Frame { tag: Frame::DATA_ROW, body })) => {
                        _ = first.get_or_insert(Tuple::queried(body))
                    }
                    Ok(Some(_)) => {}
                    ended => break ended.map(|_| first),
                }
            };
            let unprintable = Tuple::from_fields([Field::Unprintable]);
            values.push(match outcome {
                Ok(Some(row)) => match row.fields().collect::<Result<Vec<_>, _>>()?[..] {
                    [Field::Null, Field::Text("f")] => unprintable,
                    [_, _] => row,
                    _ => return Ok(None),
                },
                Ok(None) => return Ok(None),
                Err(error) if error.is_unprintable() => unprintable,
                Err(error) => return Err(error),
            });
        }
        let fields =
            values.iter().filter_map(|value| value.fields().next()).collect::<Result<Vec<_>, _>>()?;
        Ok(Some(Tuple::from_fields(fields)))
    }

    /// Starts a query under the snapshot.
    async fn select(&mut self, pieces: &Pieces, piece: &Piece, query: &str) -> Result<()> {
        let (settings, check) = (pieces.settings.clone() + piece.settings, piece.check());
        let snapshot = escape_literal(&self.snapshot);
        let begin =
            format!("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT {snapshot}");
        self.send(&format!("{begin}; {settings} {query}; {check}; COMMIT")).await
    }

    async fn send(&mut self, sql: &str) -> Result<()> {
        self.hang_up();
        self.connection().await?;
        self.is_busy = true;
        self.connection().await?.send_query(sql).await
    }

    /// `None` at the end of the statements. After that, or an error of the server's, the session is idle.
    async fn frame(&mut self) -> Result<Option<Frame>> {
        let (_, connection) = self.session.as_mut().expect("a statement has been sent");
        let frame = loop {
            match connection.received_frame()? {
                Some(frame) => break frame,
                None => net::within(SILENCE_LIMIT, connection.receive()).await?,
            };
        };
        match frame.tag {
            Frame::READY => {
                self.is_busy = false;
                Ok(None)
            }
            Frame::ERROR => {
                let roll_back = async {
                    while connection.frame().await?.tag != Frame::READY {}
                    connection.query("ROLLBACK").await
                };
                self.is_busy = net::within(self.pool.options.query_timeout, roll_back).await.is_err();
                Err(net::server_error(&frame.body))
            }
            _ => Ok(Some(frame)),
        }
    }

    async fn connection(&mut self) -> Result<&mut Connection> {
        if self.session.is_none() {
            let idle = self.pool.sessions().idle.pop();
            let session = match idle {
                Some(session) => session,
                None => open(&self.pool.options).await?,
            };
            self.pool.sessions().pids.insert(session.0);
            self.session = Some(session);
        }
        Ok(&mut self.session.as_mut().expect("it has just been set").1)
    }

    /// Ends the session if it is busy. That releases its locks even while Postgres waits for us to read.
    fn hang_up(&mut self) {
        if std::mem::take(&mut self.is_busy)
            && let Some((pid, connection)) = self.session.take()
        {
            self.pool.sessions().pids.remove(&pid);
            connection.abort(&self.pool.options);
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.hang_up();
        if let Some(session) = self.session.take() {
            let mut sessions = self.pool.sessions();
            sessions.pids.remove(&session.0);
            sessions.idle.push(session);
        }
    }
}

fn is_locked(error: &Error) -> bool {
    error.has_code(LOCK_NOT_AVAILABLE) || error.has_code(DEADLOCK_DETECTED)
}
