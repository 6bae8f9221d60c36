//! The log's format: every type that reaches the disk, and their conversions from Raft's.
//!
//! A file is a run of checksummed frames, and each frame holds one postcard value. Postcard stores no names, so
//! the order of fields and variants here *is* the format. Peers are sent the same types by name. The tests
//! hold both to fixed bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bucketsync_disk::frame::{self, Damage};
use bytes::Bytes;
use openraft::BasicNode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::packed::Data;
use crate::types::{self, LogEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// One set of node ids, or the old and the new during a change.
    pub voters: Vec<BTreeSet<u64>>,
    /// Of the voters and the learners.
    pub names: BTreeMap<u64, String>,
}

/// A point in the log, with the membership that held there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub last: Option<LogId>,
    pub membership_entry: Option<LogId>,
    pub membership: Membership,
}

/// One entry.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRecord {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Blank,
    Data(Body),
    Membership(Membership),
    /// See [`Data::Gate`]. Releases before 0.5 cannot decode it, which is how it stops them.
    Gate(u32),
}

/// An entry for the machine.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Each part is one zstd frame, or empty.
    Zstd { shared: Bytes, voters_only: Bytes },
}

// A record holds users' rows, which must not reach a log message.
impl std::fmt::Debug for EntryRecord {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.id.fmt(out)
    }
}

/// Why bytes gave no value.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unreadable {
    /// They are not what was written, as after a torn write.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// They are what was written, but by another build or by a bug. Dropping them could lose committed entries.
    #[error("a record passes its checksum, but this build cannot decode it ({0})")]
    Undecodable(String),
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// Adds one frame to `out`.
pub(crate) fn encode(value: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
    frame::append(out, |out| postcard::to_io(value, out).map(drop).map_err(io::Error::other))
}

/// Reads the frame at the start of `bytes`, and returns its value and its size.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, usize), Unreadable> {
    let (body, rest) = frame::split(bytes)?;
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok((value, bytes.len() - rest.len())),
        Ok((_, extra)) => Err(Unreadable::Undecodable(format!("{} bytes are left over", extra.len()))),
        Err(error) => Err(Unreadable::Undecodable(error.to_string())),
    }
}

pub(crate) fn decode_entry(bytes: &[u8]) -> Result<(LogEntry, usize), Unreadable> {
    let (record, size) = decode::<EntryRecord>(bytes)?;
    Ok((record.into_entry().map_err(|error| Unreadable::Undecodable(error.to_string()))?, size))
}

/// Adds an entry to `out`, as the log's files hold it.
pub fn append_entry(entry: &LogEntry, out: &mut Vec<u8>) -> io::Result<()> {
    encode(&EntryRecord::of(entry)?, out)
}

/// The inverse of [`append_entry`].
pub fn take_entry(bytes: &mut &[u8]) -> io::Result<LogEntry> {
    let (entry, size) = decode_entry(bytes)?;
    *bytes = &bytes[size..];
    Ok(entry)
}

impl From<types::LogId> for LogId {
    fn from(id: types::LogId) -> Self {
        Self { term: types::term_of(&id), index: id.index }
    }
}

impl From<LogId> for types::LogId {
    fn from(id: LogId) -> Self {
        types::log_id(id.term, id.index)
    }
}

impl From<&types::Membership> for Membership {
    fn from(membership: &types::Membership) -> Self {
        let names = membership.nodes().map(|(&id, node)| (id, node.addr.clone())).collect();
        Self { voters: membership.get_joint_config().clone(), names }
    }
}

impl TryFrom<Membership> for types::Membership {
    type Error = io::Error;

    fn try_from(Membership { voters, names }: Membership) -> io::Result<Self> {
        let nodes: BTreeMap<_, _> = names.into_iter().map(|(id, name)| (id, BasicNode::new(name))).collect();
        Self::new(voters, nodes).map_err(io::Error::other)
    }
}

impl From<&types::Position> for Position {
    fn from(position: &types::Position) -> Self {
        Self {
            last: position.last_log_id.map(Into::into),
            membership_entry: position.last_membership.log_id().map(Into::into),
            membership: position.last_membership.membership().into(),
        }
    }
}

impl TryFrom<Position> for types::Position {
    type Error = io::Error;

    fn try_from(Position { last, membership_entry, membership }: Position) -> io::Result<Self> {
        let last_membership =
            types::StoredMembership::new(membership_entry.map(Into::into), membership.try_into()?);
        Ok(Self { last_log_id: last.map(Into::into), last_membership })
    }
}

impl EntryRecord {
    /// Fails for an entry whose body was left on disk.
    pub fn of(entry: &LogEntry) -> io::Result<Self> {
        let payload = match &entry.payload {
            types::Payload::Blank => Payload::Blank,
            types::Payload::Normal(Data::Gate(revision)) => Payload::Gate(*revision),
            types::Payload::Normal(data) => {
                let (shared, voters_only) = data.parts()?;
                Payload::Data(Body::Zstd { shared: shared.frame(), voters_only: voters_only.frame() })
            }
            types::Payload::Membership(membership) => Payload::Membership(membership.into()),
        };
        Ok(Self { id: entry.log_id.into(), payload })
    }

    pub fn into_entry(self) -> io::Result<LogEntry> {
        let payload = match self.payload {
            Payload::Blank => types::Payload::Blank,
            Payload::Data(Body::Zstd { shared, voters_only }) => types::Payload::Normal(Data::Loaded {
                shared: shared.into(),
                voters_only: voters_only.into(),
            }),
            Payload::Membership(membership) => types::Payload::Membership(membership.try_into()?),
            Payload::Gate(revision) => types::Payload::Normal(Data::Gate(revision)),
        };
        Ok(LogEntry { log_id: self.id.into(), payload })
    }
}
