//! Getting from a stored position to a stream that is proven to continue it.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{Acknowledger, CommitId, Message, ObjectId, Position, Previews, Result};

/// A connection that is not streaming yet. Continuity is judged on the connection that then streams, so a failover
/// cannot slip in between. It is of no further use after an error.
#[async_trait]
pub trait Subscription: Send {
    /// Fails unless it has reached the same server as the connection that it came from.
    async fn server(&mut self) -> Result<Server>;

    /// Whether this server's log contains everything up to `position` of `earlier`.
    async fn continuity(&mut self, earlier: WalId, position: Position) -> Result<Continuity>;

    /// Whether this server went on from `earlier` by promotions alone, with no recovery to a point in time among them.
    async fn is_promoted_from(&mut self, earlier: WalId) -> Result<bool>;

    /// Where its present timeline began, or zero.
    async fn timeline_start(&mut self) -> Result<Position>;

    /// Any later snapshot sees every transaction that commits below the position that is returned. It may wait for open
    /// transactions, however long they take; dropping the future gives up.
    async fn create_slot(&mut self) -> Result<Position>;

    /// Takes the slot from an earlier leader, and streams every transaction that commits at or after `position`.
    /// `last` is the last transaction that was begun, and the server must show that it still has it.
    async fn resume(self: Box<Self>, position: Position, last: Option<CommitId>) -> Result<Resumed>;
}

pub enum Resumed {
    /// It goes on from the position, and has acknowledged nothing.
    Stream(Box<dyn Stream>),
    /// The server has other transactions than those that were read from it.
    Diverged(String),
}

/// Whole transactions, in commit order. Dropping it closes the connection.
#[async_trait]
pub trait Stream: Send {
    /// What has arrived: never empty, under 1 MB unless a row is larger, and cut anywhere in a transaction.
    async fn next(&mut self) -> Result<Vec<Message>>;

    fn acknowledger(&self) -> Acknowledger;

    /// Of the transactions that it spools. It is asked once.
    fn previews(&mut self) -> Option<Previews> {
        None
    }
}

/// Which server, and which branch of its history, positions belong to. Store it with the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalId {
    pub system_id: u64,
    pub timeline: u32,
}

/// What a server says of itself and of the database that we are connected to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Server {
    pub wal_id: WalId,
    pub database: ObjectId,
    pub major_version: u32,
    /// The start of the WAL segment that it is writing.
    pub wal_segment: Position,
    /// When its process started, in microseconds since 1970.
    pub started_us: u64,
}

impl Server {
    /// Differs in every copy of a database, be it a dump, a clone or a snapshot, and after each start of the server.
    pub fn instance(database: ObjectId, started_us: u64) -> String {
        format!("{database} at {started_us}")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Continuity {
    Proven,
    Broken(String),
}
