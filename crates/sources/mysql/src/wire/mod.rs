//! A connection to MySQL. `mysql_async` would not do: see journal/decisions/mysql/mysql-connections.md.

mod login;
mod packet;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;

use self::packet::Packets;
pub use self::packet::{Frame, Take, fields};
use crate::{ConnectOptions, Error, Result};

/// The longest that a server may be silent while we wait for it.
const SILENCE: Duration = Duration::from_secs(30);
const COM_QUIT: u8 = 1;
const COM_QUERY: u8 = 3;

/// Results come in each column's own character set, as the binlog has them. A reader that is behind may leave the server
/// waiting to write. The rest undoes whatever the server's defaults could do to a query.
const SESSION: &str = "SET NAMES utf8mb4, character_set_results = NULL, time_zone = '+00:00', \
                       sql_mode = 'ALLOW_INVALID_DATES', autocommit = 1, \
                       transaction_isolation = 'REPEATABLE-READ', sql_select_limit = 18446744073709551615, \
                       sql_big_selects = 1, sql_auto_is_null = 0, max_execution_time = 0, lock_wait_timeout = 2, \
                       innodb_lock_wait_timeout = 2, net_write_timeout = 3600, wait_timeout = 604800, \
                       information_schema_stats_expiry = 0 \
                       /*!80030 , show_gipk_in_create_table_and_information_schema = ON */";

pub struct Client {
    packets: Packets,
    /// Whether an answer has not been read to its end, as after a call that was dropped.
    is_midway: bool,
    /// The definitions of the last answer's columns.
    columns: Vec<Bytes>,
}

/// What the server says when it will not run a statement.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub code: u16,
    pub message: String,
}

/// Error numbers.
pub mod code {
    pub const DATABASE_DENIED: u16 = 1044;
    pub const LOGIN_DENIED: u16 = 1045;
    pub const NO_DATABASE: u16 = 1049;
    pub const DUPLICATE_KEY: u16 = 1062;
    pub const BAD_DATABASE_NAME: u16 = 1102;
    pub const BAD_TABLE_NAME: u16 = 1103;
    pub const HOST_DENIED: u16 = 1130;
    pub const TABLE_DENIED: u16 = 1142;
    pub const COLUMN_DENIED: u16 = 1143;
    pub const NO_TABLE: u16 = 1146;
    pub const LOCK_TIMEOUT: u16 = 1205;
    pub const PRIVILEGE_DENIED: u16 = 1227;
    pub const BINLOG_UNREADABLE: u16 = 1236;
    pub const PASSWORD_EXPIRED: u16 = 1862;
    pub const QUERY_TIMEOUT: u16 = 3024;
    pub const ACCOUNT_LOCKED: u16 = 3118;
    pub const TLS_REQUIRED: u16 = 3159;
}

impl Refusal {
    pub fn of(packet: &[u8]) -> Option<Self> {
        let [0xFF, low, high, rest @ ..] = packet else { return None };
        let message = rest.strip_prefix(b"#").and_then(|it| it.get(5..)).unwrap_or(rest);
        Some(Self {
            code: u16::from_le_bytes([*low, *high]),
            message: String::from_utf8_lossy(message).into(),
        })
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MySQL says: {} (error {})", self.message, self.code)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        use code::*;
        let text = refusal.to_string();
        match refusal.code {
            LOCK_TIMEOUT => Self::Busy(text),
            BINLOG_UNREADABLE => Self::Gap(text),
            DATABASE_DENIED | LOGIN_DENIED | HOST_DENIED | TABLE_DENIED | COLUMN_DENIED
            | PRIVILEGE_DENIED | PASSWORD_EXPIRED | ACCOUNT_LOCKED | TLS_REQUIRED => Self::Lasting(text),
            _ => Self::Transient(text),
        }
    }
}

/// One row of an answer. A NULL reads as empty text.
#[derive(Clone, Debug)]
pub struct Row(Vec<String>);

impl Row {
    pub fn text(&self, column: usize) -> &str {
        self.0.get(column).map_or("", String::as_str)
    }

    pub fn parse<T: FromStr>(&self, column: usize) -> Result<T> {
        let text = self.text(column);
        text.parse().map_err(|_| Error::protocol(format!("a query gave {text:?}")))
    }
}

impl Client {
    pub async fn connect(options: &ConnectOptions) -> Result<Self> {
        let packets = timeout(options.connect_timeout, login::connect(options)).await.map_err(|_| {
            Error::Transient(format!("MySQL at {}:{} did not answer in time", options.host, options.port))
        })??;
        let mut client = Self { packets, is_midway: false, columns: Vec::new() };
        client.query(SESSION).await?;
        Ok(client)
    }

    /// The server counts a connection that is merely dropped as aborted.
    pub async fn quit(mut self) {
        _ = self.command(COM_QUIT, &[]).await;
    }

    pub fn is_usable(&self) -> bool {
        !self.is_midway
    }

    pub async fn query(&mut self, sql: &str) -> Result<Vec<Row>> {
        Ok(self.try_query(sql).await??)
    }

    pub async fn query_one(&mut self, sql: &str) -> Result<Row> {
        self.query(sql).await?.pop().ok_or_else(|| Error::protocol("a query gave no row"))
    }

    /// For a statement that the server may well refuse.
    pub async fn try_query(&mut self, sql: &str) -> Result<Result<Vec<Row>, Refusal>> {
        let mut rows = Vec::new();
        if let Err(refusal) = self.start(sql).await? {
            return Ok(Err(refusal));
        }
        while let Some(row) = self.next_row().await? {
            rows.push(Row(fields(&row)
                .map(|it| String::from_utf8_lossy(it.unwrap_or(b"")).into())
                .collect()));
        }
        Ok(Ok(rows))
    }

    /// Runs a statement, whose rows must then be read to their end. Returns how many rows it changed.
    pub async fn start(&mut self, sql: &str) -> Result<Result<u64, Refusal>> {
        self.command(COM_QUERY, sql.as_bytes()).await?;
        let first = self.read().await?;
        if let Some(refusal) = Refusal::of(&first) {
            self.is_midway = false;
            return Ok(Err(refusal));
        }
        if let [0, rest @ ..] = &first[..] {
            self.is_midway = false;
            return Ok(Ok({ rest }.length()? as u64));
        }
        self.columns.clear();
        for _ in 0..=(&first[..]).length()? {
            let packet = self.read().await?;
            if let Some(refusal) = Refusal::of(&packet) {
                return Err(refusal.into());
            }
            self.columns.extend(Some(packet).filter(|it| !is_end(it)));
        }
        Ok(Ok(0))
    }

    /// Of the last answer that had columns.
    pub fn column_names(&self) -> impl Iterator<Item = &[u8]> {
        self.columns.iter().filter_map(|definition| fields(definition).nth(4).flatten())
    }

    /// To be read with [`fields`].
    pub async fn next_row(&mut self) -> Result<Option<Bytes>> {
        if !self.is_midway {
            return Ok(None);
        }
        let packet = self.read().await?;
        let refusal = Refusal::of(&packet);
        self.is_midway = refusal.is_none() && !is_end(&packet);
        refusal.map_or(Ok(self.is_midway.then_some(packet)), |refusal| Err(refusal.into()))
    }

    pub async fn command(&mut self, code: u8, body: &[u8]) -> Result<()> {
        if std::mem::replace(&mut self.is_midway, true) {
            return Err(Error::Transient("an earlier call to MySQL was cut short".into()));
        }
        timeout(SILENCE, self.packets.command(code, body)).await.map_err(|_| silent())?
    }

    /// The next frame, if it has arrived.
    pub fn frame(&mut self) -> Option<Frame> {
        self.packets.frame()
    }

    /// Waits for more bytes. Nothing is lost if it is cancelled.
    pub async fn fill(&mut self) -> Result<()> {
        timeout(SILENCE, self.packets.fill()).await.map_err(|_| silent())?
    }

    async fn read(&mut self) -> Result<Bytes> {
        loop {
            if let Some(packet) = self.packets.buffered()? {
                return Ok(packet);
            }
            self.fill().await?;
        }
    }
}

pub fn is_end(packet: &[u8]) -> bool {
    packet.first() == Some(&0xFE) && packet.len() < 9
}

pub fn silent() -> Error {
    Error::Transient("MySQL has stopped answering".into())
}

pub fn identifier(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

/// Text as a literal, whatever it holds.
pub fn literal(text: &str) -> String {
    format!("_utf8mb4 X'{}'", hex::encode(text))
}
