//! What the stream says.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;

use crate::{CommitId, ObjectId, OldTuple, Position, Spooled, TableName, Tuple};

/// Of the markers that ingest sends.
pub const MARKER_PREFIX: &str = "bucketsync";
/// Of the marker in a barrier: a commit that a cluster makes only to learn what the synchronous standbys have.
pub const BARRIER_PREFIX: &str = "bucketsync_barrier";

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// `commit_lsn` is where the commit record starts. It identifies the transaction, and orders it among others.
    Begin {
        commit_lsn: Position,
        committed_at: SystemTime,
        xid: u32,
    },
    /// `end_lsn` is the position to store, acknowledge and resume from.
    Commit {
        commit_lsn: Position,
        end_lsn: Position,
    },
    /// The layout of a table's tuples from here on. It comes before the table's first change on each connection and
    /// again after DDL, so it must not be counted when resuming inside a transaction. If the change arrives as a
    /// partitioned table's, that table's comes first, and then the partition's.
    Relation(Arc<Relation>),
    Insert {
        table: ObjectId,
        new: Tuple,
    },
    /// `old` is absent if the identity is not FULL, did not change and is stored inline.
    Update {
        table: ObjectId,
        old: Option<OldTuple>,
        new: Tuple,
    },
    Delete {
        table: ObjectId,
        old: OldTuple,
    },
    Truncate {
        tables: Vec<ObjectId>,
    },
    /// All the changes of a huge transaction. It follows their relations, and only the commit follows it.
    Spooled(Spooled),
    /// A transactional logical message, from [`emit_marker`](crate::Connection::emit_marker) or from any other
    /// user of the database. `lsn` is where its record ends.
    Marker {
        lsn: Position,
        prefix: String,
        content: Bytes,
    },
    /// The rest of the transaction cannot be had, because Postgres cannot print one of its values. Nothing follows.
    /// See [`tables_changed`](crate::Connection::tables_changed), and stream again from just after its `commit_lsn`.
    Unprintable {
        reason: String,
    },
    /// Only between transactions: this stream does without a spool, and one that starts after its next commit would have one.
    MaySpool,
    /// Only between transactions: every transaction whose `commit_lsn` is below `position` has been delivered, so
    /// it may be stored, acknowledged and resumed from like a commit's `end_lsn`. It is above every earlier one.
    Idle {
        position: Position,
    },
}

impl Message {
    /// Of the transaction that this message begins, if it begins one.
    pub fn commit_id(&self) -> Option<CommitId> {
        match *self {
            Self::Begin { commit_lsn: position, committed_at: time, xid: id } => {
                Some(CommitId { position, id, time })
            }
            _ => None,
        }
    }

    /// Whether the stream is between transactions after it.
    pub fn ends_transaction(&self) -> bool {
        matches!(self, Self::Commit { .. } | Self::Idle { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    pub oid: ObjectId,
    pub name: TableName,
    /// REPLICA IDENTITY FULL, under which every column is flagged as part of the identity.
    pub full_identity: bool,
    pub columns: Vec<RelationColumn>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationColumn {
    pub name: String,
    /// Equal to [`Column::type_oid`](crate::Column).
    pub type_oid: ObjectId,
    pub type_modifier: i32,
    pub in_identity: bool,
}
