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
mod error;
mod message;
mod named_objects;
mod position;
mod snapshot;
mod subscription;
mod tuple;
mod value;
mod visibility;

pub use catalog::{
    CatalogScope, CatalogVersion, Collation, Column, Exclusion, Heap, ObjectId, Publication, ReplicaIdentity,
    RowVersion, StaleRoutes, Table, TableName, Unpublished, Unstreamed, Wanted,
};
pub use connection::{Claim, Connection, Finding, Record, Severity, SlotStatus, Source};
pub use error::{Error, Result};
pub use message::{BARRIER_PREFIX, CommitId, Message, OldTuple, Relation, RelationColumn};
pub use named_objects::{NamedObject, NamedObjects, ObjectList, ObjectsDigest};
pub use position::Position;
pub use snapshot::{Copier, RowScope, Selection, Snapshot, WhenAwaited};
pub use subscription::{Acknowledger, Continuity, Resumed, Server, Stream, Subscription, WalId};
pub use tuple::{Field, Fields, Tuple};
pub use value::{Precision, Type, ValueOptions};
pub use visibility::Visibility;
