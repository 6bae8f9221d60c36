//! Reaching a source, and getting from a stored position to a stream that is proven to continue it.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::watch;

use crate::{
    Catalog, ChangeStream, CommitId, ControlStore, Cursor, Finding, Plan, Position, Restart, Result,
    Snapshotter, Table, TableName, Wanted,
};

/// One source, as its settings name it. All the connections of one term of leadership come from one value.
#[async_trait]
pub trait Connector: Send + Sync + 'static {
    /// Where it is, with no secret.
    fn address(&self) -> String;

    /// The schema of a table that a query names without one.
    fn default_schema(&self) -> String;

    /// Checks the server, the login and the wanted tables, which are those of `plan`. It only reads. Ingest itself reports
    /// the tables and columns that are missing or [unusable](crate::Unusable).
    async fn check(&self, wanted: &Wanted, plan: Option<&Plan>) -> Result<Vec<Finding>>;

    async fn connect(&self) -> Result<Arc<dyn Connection>>;
}

/// Whether a connection to this host stays on the machine. Any other defaults to verified TLS.
pub fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

/// What can be asked of a source without following its changes. Calls may overlap.
#[async_trait]
pub trait Database: ControlStore {
    /// As [`Connector::address`], but of the one host that has answered.
    fn address(&self) -> String;

    /// The wanted tables as they are now, which may be later than the stream but never earlier. The leader asks about once a
    /// second, at each [`Event::SchemaChanged`](crate::Event), and after it has read a table.
    async fn describe(&self, wanted: &Wanted) -> Result<Catalog>;

    /// Fails unless it reaches the same database as this connection.
    async fn snapshotter(&self) -> Result<Box<dyn Snapshotter>>;
}

/// A leader's session calls `check_server`, `identify` and `find`, then `start` if it has no position, and then `resume`.
#[async_trait]
pub trait Connection: Database {
    /// `known` is the [`Identity::database`] that the log came from, if it came from any.
    async fn identify(&self, known: Option<&str>) -> Result<Identity>;

    /// For a source whose address can lead to any of its servers. It is asked before anything is written, with the servers
    /// that have been read, the latest last. It fails while this one has only to be waited for.
    async fn check_server(&self, _cursor: Option<&str>, _servers: &[String]) -> Result<Option<ServerCheck>> {
        Ok(None)
    }

    /// Whether the source still has the transaction at this cursor, which is the last that changed what tablets have. A
    /// source that has lost it is not read until an operator adopts it.
    async fn find(&self, cursor: &str) -> Result<Presence>;

    /// Equal for two connections that have reached one database, in one run of one server. Any node may ask, so it must not write.
    async fn instance(&self) -> Result<String> {
        let Identity { database, run } = self.identify(None).await?;
        Ok(run.map_or(database, |run| format!("run {run}")))
    }

    /// Names the server's process, for a source that gives no [`Identity::run`]. It changes at each start, and may be read at any time.
    fn process(&self) -> Option<u64> {
        None
    }

    /// A place to resume from, such that every later snapshot contains all the transactions before it. Every table is then
    /// copied. It may be lower than positions from before a gap.
    async fn start(&self) -> Result<(Position, Cursor)>;

    async fn resume(&self, from: Resume) -> Result<Resumed>;

    /// Whether the server that gave this cursor has restarted since. Its tables may then differ from what its stream has said.
    fn restart_since(&self, _cursor: &str) -> Option<Restart> {
        None
    }

    /// Ingest's fetches by key keep being outrun by further rows of these tables. It says so after each fetch. The stream may
    /// then bring the rows that were written since the last call, as of one commit, and [`Completed`](crate::Event::Completed).
    /// No marker names those ops first, so it is only for a source that gives no [`Identity::run`].
    fn complete_rows(&self, _tables: Vec<TableName>) {}
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// It must be the `known` name if this is that database, even after a failover or a restore, and otherwise another.
    /// A database with another name is not read until an operator adopts it.
    pub database: String,
    /// Changes whenever the server may have been restored, as at each start of its process. Give one only if the record and
    /// the markers are durable. Without it a cold start cannot prove which op ids are unused, and believes only bookmarks.
    pub run: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerCheck {
    pub server: String,
    /// Why it is not to be read until an operator adopts it.
    pub objection: Option<String>,
    /// Whether it has lost commits that were read, as a backup of the source has.
    pub seems_restored: bool,
}

/// What a source can show of a transaction that was read from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Presence {
    Present(Proof),
    /// Its log has the transaction's position or id. So does a backup that was restored and written to, so ingest weighs this.
    Inferred(Inference),
    /// With the sign of that, as a clause.
    Lost(String),
    /// It has no proof, as when its log no longer reaches back that far. It is read only if it is the very
    /// [process](Connection::process) that was read last, or has a write of the record that followed the transaction.
    Unknown,
}

/// Why a source is sure to have a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// Its process has run ever since it was last known to have it.
    SameProcess,
    /// Its log has that very transaction, or a later one that was read, with the same id and time.
    SameTransaction,
    /// Our slot has been acknowledged past it, which we do only on a server that has it.
    Acknowledged,
    /// Its timeline descends from one that began after the transaction, and was proven to have it.
    ProvenTimeline,
    /// There is nothing to prove: tablets have no change, or have it from a database that is told apart by its identity.
    NotNeeded,
}

/// How a server came by the position or the id of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inference {
    /// From its primary, as a standby that was running while that one was being read.
    RunningStandby,
    /// From another server, at some time.
    Replica { uptime: Duration },
    /// By the recovery with which it started.
    Recovery,
}

pub struct Resume {
    /// From the last [`Commit`](crate::Event::Commit) or [`Idle`](crate::Event::Idle) in the log, or else from `start`.
    pub position: Position,
    pub cursor: String,
    /// A transaction that is partly in the log. It must come first, from its start, with this same `Begin`, and must not
    /// commit before it has brought all that it did. Ingest applies it again.
    pub unfinished: Option<CommitId>,
    /// The tables as they were last described. They have no decoders.
    pub tables: Vec<Table>,
    /// The stream may leave out the changes of other tables. A table is added here before any snapshot is taken to copy it.
    pub wanted: watch::Receiver<Arc<Wanted>>,
    /// A folder for nameless files.
    pub scratch: PathBuf,
}

/// After either failure, which says why, ingest calls [`Connection::start`] and repairs every table.
pub enum Resumed {
    /// It has every transaction after the cursor, and the source still has every one before.
    Stream(Box<dyn ChangeStream>),
    /// The source no longer has the changes after the cursor.
    Gap(String),
    /// The source lacks a transaction that was read from it, though [none that tablets have](Connection::find).
    RolledBack(String),
}
