//! What the stream says.

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{CommitId, Cursor, ObjectId, Position, Result, Spooled, TableName, Tuple};

/// Whole transactions that have committed, in commit order. Dropping it closes the connection.
#[async_trait]
pub trait ChangeStream: Send {
    /// What has arrived: never empty, about 1 MB at most unless a row is larger, and cut anywhere in a transaction.
    /// After [`Error::Gap`](crate::Error), every table is repaired.
    async fn next(&mut self) -> Result<Vec<Event>>;

    /// For a source that keeps its changes until they are acknowledged.
    fn acknowledger(&self) -> Acknowledger {
        Acknowledger::default()
    }

    /// For a source that sees large transactions before they end. It is asked once.
    fn previews(&mut self) -> Option<Previews> {
        None
    }
}

pub type Previews = tokio::sync::mpsc::Receiver<Preview>;

/// Rows that an open transaction has changed, in its order. Ingest only reads its own records of them ahead, so a preview may be
/// left out, or be of changes that are rolled back.
#[derive(Debug, Default)]
pub struct Preview {
    /// Whether it has committed. This lives until it has been rolled back, or delivered.
    pub transaction: Weak<AtomicBool>,
    /// Whether it has deleted rows by now.
    pub has_deleted: bool,
    /// Each with the names of its rows' fields.
    pub tables: Vec<(ObjectId, Vec<String>)>,
    /// Each with its table's place among those. Only their keys count.
    pub rows: Vec<(usize, Tuple)>,
}

/// Changes, `Refetch` and `Recopy` come only within a transaction. Ingest ignores those of tables that no query reads.
#[derive(Clone, Debug)]
pub enum Event {
    /// Its position is no lower than the last end, and every transaction below it has been delivered.
    Begin(CommitId),
    /// `end` is above the transaction's position. With the cursor, which a [`Connection`](crate::Connection) must give, it is
    /// where to resume after it.
    Commit {
        end: Position,
        cursor: Option<Cursor>,
    },
    /// Only between transactions: every one below `position` has been delivered, so it may be resumed from like an end.
    Idle {
        position: Position,
        cursor: Option<Cursor>,
    },
    /// From here on, `table` stands for this name, and its tuples are those of this [revision](crate::Table::revision). It
    /// comes before the table's first change on each stream. A change under another revision than the one that was last
    /// described is not read, and has the table copied again.
    Declare {
        table: ObjectId,
        name: TableName,
        revision: String,
    },
    /// In a table with a key, it replaces any row that has that key.
    Insert {
        table: ObjectId,
        new: Tuple,
    },
    /// `old` may be absent if the key did not change.
    Update {
        table: ObjectId,
        old: Option<OldTuple>,
        new: Tuple,
    },
    Delete {
        table: ObjectId,
        old: OldTuple,
    },
    /// Every row of these tables is deleted.
    Truncate {
        tables: Vec<ObjectId>,
    },
    /// All the changes of the open transaction. Only its `Commit` follows, and every table has been declared. It is for a source that
    /// sends the same changes whenever it repeats a transaction.
    Spooled(Spooled),
    /// A row may have been changed or deleted. Only the key's fields of the tuple count. The table's readers are held until
    /// the row has been fetched.
    Refetch {
        table: ObjectId,
        key: Tuple,
    },
    /// As `Insert`, of a row that was read by a query. So even values that are not
    /// [streamed exactly](crate::RowDecoder::is_streamed_exactly) count.
    Fetched {
        table: ObjectId,
        new: Tuple,
    },
    /// Only between transactions, in answer to [`complete_rows`](crate::Connection::complete_rows). A checkpoint is published
    /// here, also for the readers of each table that has no row left to fetch.
    Completed,
    /// Rows may have changed in ways that the stream does not show, in these tables or, with `None`, in any. Their readers are
    /// held until they have been compared with a snapshot. The reason follows "because" in `status`.
    Recopy {
        tables: Option<Vec<TableName>>,
        reason: String,
    },
    /// Ingest describes the tables again before it goes on. One that has come, gone or got another id or revision is copied,
    /// or has its rows removed. The description may be of a later time, so DDL that changes rows needs a `Recopy` too.
    SchemaChanged,
    /// One statement has given these columns of a table these names, or has dropped them. Names come in any case of letters. A source
    /// whose columns have no lasting numbers sends it before the `Recopy` and the `SchemaChanged`, since its descriptions cannot show that.
    ColumnsRenamed {
        table: TableName,
        names: Vec<(String, Option<String>)>,
    },
    /// Such a source sends this likewise, for any table, so that columns are followed while their table has another name.
    TableRenamed {
        old: TableName,
        new: TableName,
    },
    /// From [`emit_marker`](crate::ControlStore::emit_marker), perhaps another leader's. Outside a transaction it has no
    /// position, and `time` moves the clock of the rules as a commit does.
    Marker {
        content: Bytes,
        time: SystemTime,
    },
    /// The open transaction takes in later commits of the source, up to this time. It comes before their changes.
    Time(SystemTime),
    /// For the source's own schema tracker, if ingest has one.
    Native(Arc<dyn Any + Send + Sync>),
}

impl Event {
    /// Whether the stream is between transactions after it.
    pub fn ends_transaction(&self) -> bool {
        matches!(self, Self::Commit { .. } | Self::Idle { .. } | Self::Completed)
    }
}

/// Of the source's server, while its stream was closed. After either kind, every table is compared with a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    /// No setting is known that could have lost a commit, so readers wait only if a row differs.
    Durable,
    /// The settings let a crash lose commits from the tables or from the stream. Readers wait for the comparison.
    Lossy,
}

/// The row before an update or delete. Both kinds have a field for every column.
#[derive(Clone, Debug, PartialEq)]
pub enum OldTuple {
    /// Only the key's columns are real. The others are NULL placeholders.
    Key(Tuple),
    Full(Tuple),
}

impl OldTuple {
    pub fn tuple(&self) -> &Tuple {
        let (Self::Key(tuple) | Self::Full(tuple)) = self;
        tuple
    }
}

#[derive(Clone, Debug, Default)]
pub struct Acknowledger(Arc<AtomicU64>);

impl Acknowledger {
    /// Lets the source forget everything before `position`: the end of a commit, or an idle position. Never blocks.
    pub fn acknowledge(&self, position: Position) {
        self.0.fetch_max(position.0, Ordering::Relaxed);
    }

    pub fn acknowledged(&self) -> Position {
        Position(self.0.load(Ordering::Relaxed))
    }
}
