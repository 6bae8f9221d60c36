//! The events within a transaction.

use std::fmt::Display;

use bytes::Bytes;
use mysql_common::binlog::BinlogCtx;
use mysql_common::binlog::consts::BinlogVersion;
use mysql_common::binlog::events::{FormatDescriptionEvent, GtidEvent};
use mysql_common::collations::{Collation, CollationId};
use mysql_common::io::ParseBuf;

use super::rows::{RowsEvent, TableMap};
use super::statement::Statement;
use crate::gtid::{Gtid, Origin};
use crate::value::Charset;
use crate::wire::Take;
use crate::{Error, Result};

/// The length of every event's header.
pub const HEADER: usize = 19;

const QUERY: u8 = 2;
pub const STOP: u8 = 3;
pub const ROTATE: u8 = 4;
pub const FORMAT: u8 = 15;
const XID: u8 = 16;
const TABLE_MAP: u8 = 19;
pub const HEARTBEAT: u8 = 27;
const ROWS_QUERY: u8 = 29;
pub const GTID: u8 = 33;
pub const ANONYMOUS_GTID: u8 = 34;
pub const PREVIOUS_GTIDS: u8 = 35;
const VIEW_CHANGE: u8 = 37;
const XA_PREPARE: u8 = 38;
pub const PAYLOAD: u8 = 40;
pub const TAGGED_GTID: u8 = 42;
/// What the statement that follows will need: an id, a seed or a variable.
const CONTEXTS: [u8; 3] = [5, 13, 14];

/// In an event's header: its statement has used a temporary table, or something else that only its session has.
const THREAD_SPECIFIC: u16 = 1 << 2;
const NO_FOREIGN_KEY_CHECKS: u64 = 1 << 26;
const NO_AUTO_VALUE_ON_ZERO: u64 = 1 << 19;
const NO_BACKSLASH_ESCAPES: u64 = 1 << 20;

/// What names a transaction, on every server that has it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Start {
    pub gtid: Gtid,
    /// When it committed on its first server, in microseconds since 1970. After a restore, another may get its GTID.
    pub micros: u64,
}

impl Start {
    /// Also returns how many bytes the transaction has, with this event.
    pub(super) fn parse(kind: u8, body: &[u8]) -> Result<(Self, u64)> {
        let format = FormatDescriptionEvent::new(BinlogVersion::Version4);
        let event: GtidEvent = ParseBuf(body)
            .parse(BinlogCtx::new(HEADER + body.len(), &format, kind))
            .map_err(|why| Error::Gap(format!("the binlog has a GTID that cannot be read: {why}")))?;
        let tag = event.tag().map_or("", |tag| tag.as_str()).to_owned();
        let gtid =
            Gtid { origin: Origin { uuid: u128::from_be_bytes(event.sid()), tag }, number: event.gno() };
        // A source before MySQL 8 gives its replicas no time.
        let micros = Some(event.original_commit_timestamp()).filter(|&it| it > 0);
        Ok((Self { gtid, micros: micros.unwrap_or(event.immediate_commit_timestamp()) }, event.tx_length()))
    }
}

pub enum Event {
    Statement(Statement),
    TableMap(TableMap),
    Rows(RowsEvent),
    /// Rows of this many bytes, which the reader has [no need](Needs) of.
    Skipped(usize),
    /// Ends the first half of an XA transaction, or the whole of one that commits in one phase.
    XaPrepare {
        commits: bool,
    },
    /// It changes nothing.
    Note,
    /// It may have changed anything. This says what it is.
    Unreadable(String),
}

/// Tells from a table map's id and a size whether long rows are to be read. A binlog has those of every database.
pub type Needs<'a> = &'a dyn Fn(u64, usize) -> bool;

impl Event {
    /// What stands for a long event that starts so, if the rest of it can be dropped.
    pub(super) fn skip(start: &[u8], size: usize, needs: Needs) -> Option<Self> {
        match (*start.get(4)?, start.get(HEADER..)?) {
            (ROWS_QUERY, _) => Some(Self::Note),
            (kind, body) => (!needs(RowsEvent::table_of(kind, body)?, size)).then_some(Self::Skipped(size)),
        }
    }

    pub(super) fn parse(header: &[u8; HEADER], body: Bytes) -> Self {
        let (kind, flags) = (header[4], u16::from_le_bytes([header[17], header[18]]));
        let event = match kind {
            QUERY => statement(&body).map(|statement| match statement {
                // The name may be that of a temporary table, which hides the real one from its session.
                Statement::Truncate(name) if flags & THREAD_SPECIFIC != 0 => {
                    Self::Statement(Statement::Changes(vec![name]))
                }
                other => Self::Statement(other),
            }),
            TABLE_MAP => TableMap::parse(body).map(Self::TableMap),
            XA_PREPARE => Ok(Self::XaPrepare { commits: body.first() == Some(&1) }),
            XID | ROWS_QUERY | VIEW_CHANGE => Ok(Self::Note),
            _ if CONTEXTS.contains(&kind) => Ok(Self::Note),
            _ => RowsEvent::parse(kind, body).map(Self::Rows),
        };
        event.unwrap_or_else(Self::unreadable)
    }

    pub(super) fn unreadable(why: impl Display) -> Self {
        Self::Unreadable(format!("the binlog has an event that cannot be read ({why})"))
    }
}

fn statement(mut body: &[u8]) -> Result<Statement> {
    let (_thread_and_duration, database_length, _error) = (body.bytes(8)?, body.little(1)?, body.bytes(2)?);
    let mut variables = body.prefixed(2)?;
    let (database, _zero) = (String::from_utf8_lossy(body.bytes(database_length as usize)?), body.bytes(1)?);
    if body == b"BEGIN" {
        return Ok(Statement::Begin);
    }
    // The session's variables come in a fixed order, and the character set is the last that matters.
    let (mut options, mut sql_mode, mut collation) = (0, 0, None);
    while collation.is_none() && !variables.is_empty() {
        match variables.little(1)? {
            0 => options = variables.little(4)?,
            3 => _ = variables.bytes(4)?,
            1 => sql_mode = variables.little(8)?,
            6 => _ = variables.prefixed(1)?,
            4 => collation = Some(Collation::from(CollationId::from(variables.little(2)? as u16))),
            _ => break,
        }
    }
    let sql = match collation.and_then(|it| Charset::named(it.charset())) {
        Some(charset) => charset.decode(body),
        None if body.is_ascii() => String::from_utf8_lossy(body),
        None => return Ok(Statement::Unknown),
    };
    // Dumps set that mode alone, or turn the checks off too. Rails adds the mode to others.
    let is_of_dump = sql_mode == NO_AUTO_VALUE_ON_ZERO
        || sql_mode & NO_AUTO_VALUE_ON_ZERO != 0 && options & NO_FOREIGN_KEY_CHECKS != 0;
    Ok(match Statement::parse(&sql, &database, sql_mode & NO_BACKSLASH_ESCAPES == 0) {
        Statement::Drops(names) if is_of_dump => Statement::DropsToLoad(names),
        statement => statement,
    })
}
