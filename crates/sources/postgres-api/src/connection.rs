//! Reaching the source, and all that is asked of it outside the stream and copies.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    CatalogScope, CatalogVersion, Claim, Confirmation, Copier, Finding, FormerRows, NameHolder, ObjectId,
    Position, Publication, Record, Result, Subscription, Wanted,
};

/// One database, with the publication that is read from it.
#[async_trait]
pub trait Source: Send + Sync + 'static {
    /// Where it is, with no secret.
    fn address(&self) -> String;

    /// Each dataset has a slot of its own.
    fn slot_name(&self, dataset: u64) -> Result<String>;

    /// Begins to open what the next connection and its first subscription need. A source need do nothing.
    fn prepare(&self) {}

    /// Whatever the connection does to "the slot", it does to this dataset's.
    async fn connect(&self, dataset: u64) -> Result<Arc<dyn Connection>>;

    /// Checks the server, the role and the wanted tables, and describes those if the publication exists. It only reads.
    async fn check(&self, wanted: Wanted<'_>) -> Result<(Vec<Finding>, Option<Publication>)>;
}

/// What is found at a listed host, other than the one that a connection has reached.
pub enum OtherHost {
    Primary(Record),
    Standby,
    Silent { host: String, why: String },
}

/// Whether the cluster has gone back from a promoted standby, which is on this timeline, to the server that it reads.
pub type IsGivenUp = fn(standby: &Record, timeline: u32, ours: &Record) -> bool;

/// Its calls run in order. It closes when the last handle is dropped.
#[async_trait]
pub trait Connection: Send + Sync + 'static {
    /// As [`Source::address`], but of the one host that has answered.
    fn address(&self) -> String;

    /// Has later connections try the source's other hosts first.
    fn pass_over(&self) {}

    /// Asks each of the source's other hosts.
    async fn other_hosts(&self) -> Vec<OtherHost> {
        Vec::new()
    }

    /// As [`ControlStore::confirm_primary`](bucketsync_source_api::ControlStore::confirm_primary).
    async fn confirm_primary(&self, is_given_up: IsGivenUp) -> Result<Confirmation>;

    /// Fails if another of the source's hosts has been promoted in this one's place, and has later connections go there.
    async fn ensure_no_successor(&self, _is_given_up: IsGivenUp) -> Result<()> {
        Ok(())
    }

    /// Whether a new connection would try this one's host first, and find the same server as far as is known.
    fn is_preferred(&self) -> bool {
        true
    }

    /// As [`Server::instance`](crate::Server::instance).
    async fn instance(&self) -> Result<String>;

    /// The server's clock, since 1970.
    async fn clock(&self) -> Result<Duration>;

    /// Covers which tables exist and are published, and what `scope` adds. It is cheap, and waits for no lock on a table.
    /// From the first call on, this and `describe` fail if they have relied on dead rows after the slot was lost.
    ///
    /// It first asks the synchronous standbys whether they have the `awaited` commit, and gives them a moment to answer.
    async fn catalog_version(
        &self,
        scope: &CatalogScope,
        awaited: Option<Position>,
    ) -> Result<CatalogVersion>;

    /// Fails if the publication is missing, or leaves out some kind of change.
    async fn describe(&self, wanted: Wanted<'_>) -> Result<Publication>;

    /// One answer for each. A source need keep no such rows.
    async fn former_rows(&self, holders: &[NameHolder]) -> Result<Vec<FormerRows>> {
        Ok(vec![FormerRows::default(); holders.len()])
    }

    /// Takes the right to read the source, until this connection closes or a successor ends it. It is taken from a
    /// connection of this incarnation whose rank is no higher and from a silent one, and by the owner from any other.
    /// The holder must make a call twice a second.
    async fn claim(&self, incarnation: u64, rank: u64, is_owner: bool) -> Result<Claim>;

    /// Describes the live holder of the claim. It takes seconds to be sure that there is one.
    async fn claimant(&self) -> Result<Option<String>>;

    /// This call and the next fail as [busy](crate::Error::Busy) while the record is locked, and hold up no other call.
    async fn record(&self) -> Result<Record>;

    /// Durably sets one field, or removes it for a null, unless the record has changed since `read`. Returns whether it did.
    async fn update_record(&self, read: &Record, field: &str, value: Value) -> Result<bool>;

    async fn drop_record(&self) -> Result<()>;

    /// Commits a transaction that holds only this message. It arrives as a [`Marker`](crate::Message::Marker), after
    /// every transaction that had committed before this call.
    async fn emit_marker(&self, prefix: &str, content: &[u8]) -> Result<()>;

    async fn slot(&self) -> Result<Option<SlotStatus>>;

    /// Where the server's WAL ended when it started, if it started by a recovery. A base backup does, and so does a snapshot
    /// of a running server.
    async fn recovered_to(&self) -> Result<Option<Position>> {
        Ok(None)
    }

    /// Whether this dataset, which need not be ours, has a slot.
    async fn has_slot(&self, dataset: u64) -> Result<bool>;

    /// Another slot prefix, under which this dataset has been read past that position, and further than under ours.
    async fn later_prefix(&self, _past: Position) -> Result<Option<String>> {
        Ok(None)
    }

    /// Helps the next stream, perhaps another leader's, to start sooner. A source need do nothing.
    async fn shorten_restart(&self) -> Result<()> {
        Ok(())
    }

    /// Drops any dataset's slot, ending its reader first. It is no error if there is none. One that belongs to another
    /// database is left alone.
    async fn drop_slot(&self, dataset: u64) -> Result<()>;

    /// Drops the slot on former primaries that are standbys now. The slot here reached `long_confirmed` so long ago that
    /// any copy of it that is kept up has followed. A source need do nothing.
    async fn drop_stranded_slots(&self, _long_confirmed: Position) -> Result<()> {
        Ok(())
    }

    /// Describes the open transactions that a new slot has to wait for, oldest first.
    async fn blockers(&self) -> Result<Vec<String>>;

    /// The highest era that release 0.1 noted beside the slot.
    async fn era_mark(&self) -> Result<Option<u32>>;

    async fn drop_era_marks(&self) -> Result<()>;

    /// `rank` is as for [`Connection::claim`].
    async fn subscribe(&self, rank: u64) -> Result<Box<dyn Subscription>>;

    /// After [`Unprintable`](crate::Message::Unprintable): the tables in which that transaction changed rows after its
    /// first `delivered` changes, or `None` if that cannot be told.
    async fn tables_changed(
        &self,
        commit: Position,
        xid: u32,
        delivered: u64,
    ) -> Result<Option<Vec<ObjectId>>>;

    /// Fails unless it reaches the same server as this connection.
    async fn copier(&self) -> Result<Box<dyn Copier>>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotStatus {
    /// Postgres has invalidated it, or it belongs to another database.
    pub lost: bool,
    /// `None` while it is being created.
    pub confirmed_flush: Option<Position>,
    /// The end of the server's WAL.
    pub current: Position,
    pub retained_wal_bytes: u64,
    /// How much more WAL may be written before it is lost, if there is a limit.
    pub safe_wal_bytes: Option<i64>,
    pub holder_pid: Option<i32>,
}
