//! Everything that talks to Postgres.
//!
//! | To | Use |
//! | --- | --- |
//! | ingest from a database | [`Database`], which puts all of the below behind the traits of `bucketsync-postgres-api` |
//! | read the catalog, validate, claim the source, look after slots and the record, write markers | [`Source`], an ordinary SQL connection |
//! | prove continuity, create a slot, start streaming | [`Replication`], a replication connection |
//! | copy tables | [`Copier`], and its [`Snapshot`] |
//! | follow changes | [`Stream`] |
//!
//! Nothing here reconnects or retries. After an [`Error`] that [is transient](Error::is_transient), the caller
//! connects again, because only it knows from where to resume.

mod adapter;
mod catalog;
mod claim;
mod connection_string;
mod continuity;
mod crashes;
mod encoding;
mod error;
mod head_start;
mod key_match;
mod net;
mod options;
mod pace;
mod pgoutput;
mod record;
mod replication;
mod restart_point;
mod slot;
mod snapshot;
mod spool;
mod sql;
mod standbys;
mod stream;
mod unprintable;
mod validate;

pub use adapter::Database;
pub use bucketsync_disk::NamelessFiles;
pub use bucketsync_postgres_api::{
    Acknowledger, CatalogScope, CatalogVersion, Claim, Column, CommitId, Continuity, Exclusion, Field,
    Fields, Finding, Heap, Message, ObjectId as Oid, OldTuple, Position as Lsn, Precision, Publication,
    Relation, RelationColumn, ReplicaIdentity, RowScope, RowVersion, Selection, Server, Severity, SlotStatus,
    StaleRoutes, Table, TableName, TextDecoder, Tuple, Type, Unpublished, Unstreamed, ValueOptions,
    Visibility, WalId, Wanted, WhenAwaited, class_of,
};
pub use catalog::{CatalogProbe, CatalogReader};
pub use claim::Claimant;
pub use connection_string::ConnectionString;
pub use continuity::Resumed;
pub use crashes::CrashWatch;
pub use error::{Error, Result};
pub use head_start::HeadStart;
pub use options::{AuthMethod, ConnectOptions, HostAddress, LastReached, Secret, SslMode};
pub use pgoutput::parse_message;
pub use record::Record;
pub use replication::Replication;
pub use restart_point::RestartPoint;
pub use slot::{Blocker, Fence, SlotName};
pub use snapshot::{Copier, Snapshot, TableCopy};
pub use spool::Spooling;
pub use sql::Source;
pub use stream::{Stream, StreamOptions};
pub use unprintable::tables_changed;
pub use validate::Needs;
