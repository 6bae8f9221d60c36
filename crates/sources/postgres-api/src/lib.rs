//! The seam between ingest and Postgres. It does no I/O: `bucketsync-postgres` implements these traits, and so does the
//! simulation's fake.
//!
//! Its terms are Postgres's own, such as transaction ids, WAL positions, file nodes and publications. It would not serve
//! another kind of database. The *source* is the one database that a cluster syncs from.
//!
//! | To | Use |
//! | --- | --- |
//! | reach the source, and check that it is fit to sync from | [`Source`] |
//! | read the catalog, claim the source, keep the record, write markers | [`Connection`] |
//! | prove continuity, create a slot, start streaming | [`Subscription`] |
//! | follow changes | [`Stream`] of [`Message`]s |
//! | copy tables | [`Copier`], and its [`Snapshot`] |
//! | turn a [`Field`] of either into a value | [`Type::decode`] |
//!
//! A *slot* keeps the source's changes until they are acknowledged. A *publication* says which tables it streams.
//! Nothing here reconnects or retries: after an [`Error`] the caller connects again, because only it knows from where to
//! resume.

mod catalog;
mod connection;
mod message;
mod named_objects;
mod neutral;
mod snapshot;
mod subscription;
mod value;
mod visibility;

pub use bucketsync_source_api::{
    Acknowledger, CommitId, Confirmation, ControlRecord as Record, Error, Field, Fields, Finding, ObjectId,
    OldTuple, Position, Preview, Previews, ReaderLock as Claim, Result, RowIdentity as ReplicaIdentity,
    RowScope, Severity, Spooled, SpooledTable, TableName, Tuple, WhenAwaited,
};
pub use catalog::{
    CatalogScope, CatalogVersion, Collation, Column, Exclusion, FormerRows, Heap, NameHolder, Publication,
    RowVersion, StaleRoutes, Table, Unpublished, Unstreamed, Wanted,
};
pub use connection::{Connection, IsGivenUp, OtherHost, SlotStatus, Source};
pub use message::{BARRIER_PREFIX, MARKER_PREFIX, Message, Relation, RelationColumn};
pub use named_objects::{NamedObject, NamedObjects, ObjectList, ObjectsDigest};
pub use neutral::{Changes, Snapshots, TextDecoder, class_of};
pub use snapshot::{Copier, Selection, Snapshot};
pub use subscription::{Continuity, Resumed, Server, Stream, Subscription, WalId};
pub use value::{Precision, Type, ValueOptions};
pub use visibility::Visibility;
