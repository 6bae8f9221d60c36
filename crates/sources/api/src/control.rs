//! What a cluster keeps in its source, and asks of it besides rows.

use std::fmt;
use std::time::Duration;

use async_trait::async_trait;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::{Error, Result};

/// Safety comes from Raft and from compare-and-set on the record. So the lock may be a lease, or absent.
#[async_trait]
pub trait ControlStore: Send + Sync + 'static {
    /// False if the login may not write. The record is then never asked for, and the cluster relies on its own disks.
    fn keeps_record(&self) -> bool {
        true
    }

    /// Sees every update that has returned. This call and the next fail as [busy](Error::Busy) while the record is locked.
    async fn record(&self) -> Result<ControlRecord>;

    /// Durably sets one field, or removes it for a null, unless the record has changed since `read`. Returns whether it did.
    async fn update_record(&self, read: &ControlRecord, field: &str, value: Value) -> Result<bool>;

    async fn drop_record(&self) -> Result<()>;

    /// Takes the right to read the source, until this connection closes or a successor ends it. It is taken from a
    /// connection of this incarnation whose rank is no higher and from a silent one, and by the record's owner from any other.
    async fn lock(&self, _incarnation: u64, _rank: u64, _is_owner: bool) -> Result<ReaderLock> {
        Ok(ReaderLock::Held)
    }

    /// Describes the live holder of the lock, whichever cluster it belongs to. It may take seconds to be sure.
    async fn lock_holder(&self) -> Result<Option<String>> {
        Ok(None)
    }

    /// Has the stream bring an [`Event::Marker`](crate::Event) with this content, which is ASCII, after every transaction that
    /// had committed before this call. It is called on a connection of its own, one call at a time and up to 200 a second.
    async fn emit_marker(&self, content: &[u8]) -> Result<()>;

    /// Opens a new connection to the source's address, since an address moves without closing the old ones. The answer is
    /// [`Confirmation::Given`] only if that finds this same server, and the server takes writes. It fails if the address has
    /// left this server, which ends the session. It comes before each write checkpoint's marker, and every few seconds.
    async fn confirm_primary(&self) -> Result<Confirmation>;

    /// The least time from one such call for write checkpoints to the next. The requests that come meanwhile share a call.
    fn confirmation_spacing(&self) -> Duration {
        Duration::from_millis(50)
    }

    /// For a source whose markers reach only the stream that is open: soon stores this one in place of the last, if it can.
    fn keep_marker(&self, _content: Vec<u8>) {}

    /// One that was kept, as a rule the last.
    async fn kept_marker(&self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// The server's clock, since 1970. It takes one round trip.
    async fn clock(&self) -> Result<Duration>;
}

#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Confirmation {
    Given,
    /// Why the app's writes may have gone to another server. This one can still be read.
    Withheld(String),
    /// The same, because of another server that the settings list. Nobody means to run so, and an operator has to act.
    Contested(String),
}

/// One revision of a small JSON object in the source, which outlives the nodes' disks. Revision 0 is the absence of one.
#[derive(Clone, Debug, Default)]
pub struct ControlRecord {
    pub revision: u64,
    pub fields: Map<String, Value>,
}

const UNREADABLE: &str = "bucketsync's record in this database cannot be read";

impl ControlRecord {
    pub fn get<T: DeserializeOwned>(&self, field: &str) -> Result<Option<T>> {
        self.fields.get(field).map(|value| T::deserialize(value).map_err(Self::unreadable)).transpose()
    }

    pub fn unreadable(why: impl fmt::Display) -> Error {
        Error::Lasting(format!("{UNREADABLE} ({why}); `bucketsync teardown --config` removes it"))
    }

    pub fn is_unreadable(error: &Error) -> bool {
        matches!(error, Error::Lasting(why) if why.starts_with(UNREADABLE))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReaderLock {
    /// Until this connection closes, or a successor ends it.
    Held,
    /// A later connection of this incarnation has it, or an earlier one has not let go.
    Busy,
    /// A live connection of another incarnation has it. This describes it.
    Taken(String),
}
