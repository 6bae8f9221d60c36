use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::*;

/// An ordinary SQL connection. Clones share it, and their calls run in order.
#[derive(Clone)]
pub struct Source {}

impl Source {
    pub async fn connect(options: &ConnectOptions) -> Result<Self> {
        todo!()
    }
    /// The publication and its tables, or `None` if it does not exist. Cheap enough to poll.
    pub async fn describe(&self, publication: &str) -> Result<Option<Publication>> {
        todo!()
    }
    /// The types with these OIDs, in order. One that no longer exists is `Type::Text`.
    pub async fn types(&self, oids: &[Oid]) -> Result<Vec<Type>> {
        todo!()
    }
    /// Checks the server, the role, the publication and each table that `synced` accepts, published or not.
    pub async fn validate(
        &self,
        publication: &str,
        synced: &(dyn Fn(&TableName) -> bool + Sync),
    ) -> Result<Vec<Finding>> {
        todo!()
    }
    pub async fn slot(&self, slot: &SlotName) -> Result<Option<SlotStatus>> {
        todo!()
    }
    /// Drops the slot, ending its holder first. It is no error if it does not exist. The era mark stays.
    pub async fn drop_slot(&self, slot: &SlotName) -> Result<()> {
        todo!()
    }
    /// Drops the slot and its era mark.
    pub async fn teardown(&self, slot: &SlotName) -> Result<()> {
        todo!()
    }
    /// Every permanent slot in this database that any bucketsync history made under `prefix`.
    pub async fn slots(&self, prefix: &str) -> Result<Vec<SlotName>> {
        todo!()
    }
    /// Ends the slot's holder if it is from a term below `term`, and waits for it to let go.
    pub async fn fence(&self, slot: &SlotName, term: u64) -> Result<Fence> {
        todo!()
    }
    /// The open write transactions, oldest first. Creating a slot waits for these.
    pub async fn blockers(&self) -> Result<Vec<Blocker>> {
        todo!()
    }
    /// The highest era ever marked for this slot's history on this server.
    pub async fn era_mark(&self, slot: &SlotName) -> Result<Option<u32>> {
        todo!()
    }
    /// Durably raises the mark to at least `era`.
    pub async fn advance_era_mark(&self, slot: &SlotName, era: u32) -> Result<()> {
        todo!()
    }
    /// Commits a transaction that holds only this message. It arrives as `Message::Marker`, after every
    /// transaction that had committed before this call. Match it by content.
    pub async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub severity: Severity,
    pub table: Option<TableName>,
    pub problem: String,
    pub fix: String,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Severity {
    Warning,
    Error,
}

/// The name of a slot of ours. No other slot can be named, so no other can be dropped. Implements `Display`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotName(String);
impl SlotName {
    /// `{prefix}bucketsync_{history:016x}`.
    pub fn new(prefix: &str, history: u64) -> Result<Self> {
        todo!()
    }
}
impl std::fmt::Display for SlotName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SlotStatus {
    /// Postgres has invalidated it.
    pub lost: bool,
    /// `None` while it is being created.
    pub confirmed_flush: Option<Lsn>,
    /// The end of the server's WAL.
    pub current: Lsn,
    pub retained_wal_bytes: u64,
    /// How much more WAL may be written before it is lost, if there is a limit.
    pub safe_wal_bytes: Option<i64>,
    pub holder_pid: Option<i32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fence {
    /// Nobody holds the slot now.
    Free,
    /// The holder is from this term or a later one, is not bucketsync, or has not let go yet.
    Held { pid: i32, application_name: String },
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Blocker {
    pub pid: Option<i32>,
    pub description: String,
    pub open_seconds: Option<f64>,
}

/// Which server, and which branch of its history, positions belong to. Store it with the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub system_id: u64,
    pub timeline: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Continuity {
    Proven,
    Broken(String),
}

/// A replication connection that is not streaming yet.
pub struct Replication {}
impl Replication {
    /// `term` goes into `application_name`, for `Source::fence`.
    pub async fn connect(options: &ConnectOptions, term: u64) -> Result<Self> {
        todo!()
    }
    pub fn lineage(&self) -> Lineage {
        todo!()
    }
    /// Whether this server's WAL contains everything up to `position` of `earlier`.
    pub async fn continuity(&mut self, earlier: Lineage, position: Lsn) -> Result<Continuity> {
        todo!()
    }
    /// Waits for all open write transactions, however long (see `Source::blockers`). Dropping the future gives up.
    pub async fn create_slot(self, slot: &SlotName) -> Result<ExportedSnapshot> {
        todo!()
    }
    /// A snapshot at a known position, from a temporary slot that goes when the result is dropped.
    pub async fn export_snapshot(self, slot: &SlotName) -> Result<ExportedSnapshot> {
        todo!()
    }
    /// Streams every transaction whose `commit_lsn` is at or after `start`.
    /// Fails with `Error::Gap` if the slot is missing, lost or past `start`, and with `Error::SlotInUse`.
    pub async fn stream(
        self,
        slot: &SlotName,
        publication: &str,
        start: Lsn,
        options: StreamOptions,
    ) -> Result<Stream> {
        todo!()
    }
}

/// Keeps the exporting connection open until it is imported.
pub struct ExportedSnapshot {}
impl ExportedSnapshot {
    /// The snapshot sees exactly the transactions whose `commit_lsn` is below this.
    pub fn position(&self) -> Lsn {
        todo!()
    }
    pub fn lineage(&self) -> Lineage {
        todo!()
    }
    /// Opens `connections` connections on the snapshot, locks the tables against DDL, and checks that they are as
    /// described, both in the snapshot and now (else `Error::TableChanged`). Frees the slot for streaming.
    pub async fn import(self, publication: &str, tables: &[Table], connections: usize) -> Result<Snapshot> {
        todo!()
    }
}

/// Holds its transactions and locks until it and its copies are dropped.
pub struct Snapshot {}
impl Snapshot {
    pub fn position(&self) -> Lsn {
        todo!()
    }
    /// Starts to read every row of one of the imported tables, in no order, on all the connections.
    pub fn copy(&self, table: &Table) -> TableCopy {
        todo!()
    }
    /// The row whose `table.identity.key()` columns have this text. Works while a copy is under way or stalled.
    pub async fn fetch(&self, table: &Table, key: &[&str]) -> Result<Option<Tuple>> {
        todo!()
    }
    /// The planner's guess, for progress bars.
    pub fn estimated_rows(&self, table: &Table) -> u64 {
        todo!()
    }
}

pub struct TableCopy {}
impl TableCopy {
    /// About 256 kB of rows, or `None` once all have been delivered. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Vec<Tuple>>> {
        todo!()
    }
}

#[derive(Clone, Debug, Default)]
pub struct StreamOptions {
    /// The pause between reads of a busy stream.
    pub pace: Duration,
    pub status_interval: Duration,
    /// How long the server may be silent before the link counts as dead.
    pub silence_limit: Duration,
}

/// Dropping it closes the connection.
pub struct Stream {}
impl Stream {
    /// What has arrived: never empty, about 1 MB at most, and cut anywhere in a transaction. Cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<Message>> {
        todo!()
    }
    pub fn acknowledger(&self) -> Acknowledger {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Acknowledger {}
impl Acknowledger {
    /// Lets Postgres forget everything before `position`: a commit's `end_lsn` or an idle position. Never blocks.
    pub fn acknowledge(&self, position: Lsn) {
        todo!()
    }
}
