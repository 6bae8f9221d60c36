//! Everything that talks to Postgres.
//!
//! | To | Use |
//! | --- | --- |
//! | read the catalog, validate, look after slots, write markers | [`Source`], an ordinary SQL connection |
//! | prove continuity, create a slot, start streaming | [`Replication`], a replication connection |
//! | copy tables as of a slot's creation | [`Snapshot`] |
//! | follow changes | [`Stream`] |
//! | turn a field of either into a value | [`Type::decode`] |
//!
//! Nothing here reconnects or retries. After an [`Error`] that [is transient](Error::is_transient), the caller
//! connects again, because only it knows from where to resume.

#![allow(unused, clippy::todo)]
mod api;
mod catalog;
mod error;
mod lsn;
mod options;
mod pgoutput;
mod tuple;
mod value;

pub use api::*;
pub use catalog::{Column, Drift, Heap, Identity, Oid, Publication, Table, TableName, Unstreamed};
pub use error::{Error, Result};
pub use lsn::Lsn;
pub use options::{ConnectOptions, Secret, SslMode};
pub use pgoutput::{Message, OldTuple, Relation, RelationColumn};
pub use tuple::{Field, Fields, Tuple};
pub use value::{Precision, Type, ValueOptions};
