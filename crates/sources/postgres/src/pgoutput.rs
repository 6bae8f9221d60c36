//! The parser of pgoutput's messages about committed transactions. Those about open ones go to the [spool](crate::spool).
//!
//! Parsing copies no row data and never panics, whatever the bytes.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};

use crate::{Error, Lsn, Message, OldTuple, Relation, RelationColumn, Result, TableName, Tuple};

/// Postgres counts time in microseconds from the year 2000.
pub(crate) const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// Parses one pgoutput message. Those that say nothing about rows give `None`: origins, type names and
/// non-transactional logical messages.
pub fn parse_message(mut bytes: Bytes) -> Result<Option<Message>> {
    parse_body(bytes.try_get_u8()?, bytes)
}

pub(crate) fn parse_body(tag: u8, mut bytes: Bytes) -> Result<Option<Message>> {
    Ok(Some(match tag {
        b'B' => {
            let commit_lsn = Lsn(bytes.try_get_u64()?);
            let committed_at = time(&mut bytes)?;
            Message::Begin { commit_lsn, committed_at, xid: bytes.try_get_u32()? }
        }
        b'C' => {
            let _flags = bytes.try_get_u8()?;
            Message::Commit { commit_lsn: Lsn(bytes.try_get_u64()?), end_lsn: Lsn(bytes.try_get_u64()?) }
        }
        b'R' => Message::Relation(Arc::new(relation(bytes)?)),
        b'I' => Message::Insert { table: bytes.try_get_u32()?, new: new_tuple(bytes)? },
        b'U' => {
            let table = bytes.try_get_u32()?;
            let old = if bytes.starts_with(b"N") { None } else { Some(old_tuple(&mut bytes)?) };
            Message::Update { table, old, new: new_tuple(bytes)? }
        }
        b'D' => Message::Delete { table: bytes.try_get_u32()?, old: old_tuple(&mut bytes)? },
        b'T' => {
            let count = bytes.try_get_u32()?;
            let _options = bytes.try_get_u8()?;
            Message::Truncate { tables: (0..count).map(|_| bytes.try_get_u32()).collect::<Result<_, _>>()? }
        }
        b'M' => return marker(bytes),
        b'O' | b'Y' => return Ok(None),
        // Postgres 18 reports the rollback of a large transaction even if it has sent nothing of it.
        b'A' => return Ok(None),
        tag => return Err(Error::protocol(format!("unknown pgoutput message {tag:#04x}"))),
    }))
}

pub(crate) fn time(bytes: &mut Bytes) -> Result<SystemTime> {
    Ok(SystemTime::UNIX_EPOCH + POSTGRES_EPOCH + Duration::from_micros(bytes.try_get_i64()?.max(0) as u64))
}

fn new_tuple(mut bytes: Bytes) -> Result<Tuple> {
    match bytes.try_get_u8()? {
        b'N' => Ok(Tuple::streamed(bytes)),
        tag => Err(Error::protocol(format!("expected a new row, found tag {tag:#04x}"))),
    }
}

fn old_tuple(bytes: &mut Bytes) -> Result<OldTuple> {
    match bytes.try_get_u8()? {
        b'K' => Ok(OldTuple::Key(Tuple::split_streamed(bytes)?)),
        b'O' => Ok(OldTuple::Full(Tuple::split_streamed(bytes)?)),
        tag => Err(Error::protocol(format!("expected an old row, found tag {tag:#04x}"))),
    }
}

pub(crate) fn relation(mut bytes: Bytes) -> Result<Relation> {
    let oid = bytes.try_get_u32()?;
    let name = TableName { schema: string(&mut bytes)?, name: string(&mut bytes)? };
    let full_identity = bytes.try_get_u8()? == b'f';
    let columns = (0..bytes.try_get_u16()?).map(|_| {
        Ok(RelationColumn {
            in_identity: bytes.try_get_u8()? & 1 != 0,
            name: string(&mut bytes)?,
            type_oid: bytes.try_get_u32()?,
            type_modifier: bytes.try_get_i32()?,
        })
    });
    Ok(Relation { oid, name, full_identity, columns: columns.collect::<Result<_>>()? })
}

fn marker(mut bytes: Bytes) -> Result<Option<Message>> {
    if bytes.try_get_u8()? & 1 == 0 {
        return Ok(None);
    }
    let lsn = Lsn(bytes.try_get_u64()?);
    let prefix = string(&mut bytes)?;
    if bytes.try_get_u32()? as usize != bytes.len() {
        return Err(Error::protocol("a logical message has the wrong length"));
    }
    Ok(Some(Message::Marker { lsn, prefix, content: bytes }))
}

fn string(bytes: &mut Bytes) -> Result<String> {
    let text =
        std::ffi::CStr::from_bytes_until_nul(bytes).map_err(|_| Error::protocol("a name is unterminated"))?;
    // Any user can put any bytes in a logical message's prefix. That must not stop the stream.
    let (len, text) = (text.count_bytes(), text.to_string_lossy().into_owned());
    bytes.advance(len + 1);
    Ok(text)
}
