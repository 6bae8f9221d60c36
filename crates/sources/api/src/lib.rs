//! The boundary between ingest and a *source*, the one database that a cluster syncs from. It does no I/O.
//!
//! **The connector decides what happened. Ingest decides what tablets see.** A connector describes tables, streams whole
//! transactions, scans, and keeps a record. Copies, holds, deploys, write checkpoints and `verify` are ingest's.
//!
//! | To | Use |
//! | --- | --- |
//! | reach the source, and check that it is fit to sync from | [`Connector`] |
//! | keep the record, take the reader lock, write markers, read the clock | [`ControlStore`] |
//! | describe tables | [`Database`], and its [`Catalog`] |
//! | tell which database this is, and start or resume the stream | [`Connection`] |
//! | follow changes, and learn what the stream cannot say row by row | [`ChangeStream`] of [`Event`]s |
//! | copy tables, and fetch rows by key | [`Snapshotter`], and its [`Snapshot`] |
//! | turn the fields of a [`Tuple`] into values | [`RowDecoder`] |
//!
//! Nothing here reconnects or retries. After an [`Error`], ingest drops every connection and connects again, because only
//! it knows from where to resume. Any future may be dropped.

mod connector;
mod control;
mod decoder;
mod error;
mod finding;
mod position;
mod snapshot;
mod spooled;
mod stream;
mod table;
mod tuple;
mod wanted;

pub use bucketsync_rules::{
    Collation, ColumnType, Folding, IcuRules, Plan, Tailoring, TypeModifier, ValueOptions,
};
pub use connector::{
    Connection, Connector, Database, Identity, Inference, Presence, Proof, Resume, Resumed, ServerCheck,
    is_loopback,
};
pub use control::{Confirmation, ControlRecord, ControlStore, ReaderLock};
pub use decoder::RowDecoder;
pub use error::{Error, Result};
pub use finding::{Finding, Severity};
pub use position::{CommitId, Cursor, Position};
pub use snapshot::{Below, Contents, RowScope, Selection, Snapshot, Snapshotter, WhenAwaited};
pub use spooled::{SpoolReader, Spooled, SpooledTable};
pub use stream::{Acknowledger, ChangeStream, Event, OldTuple, Preview, Previews, Restart};
pub use table::{Absence, Catalog, Column, ObjectId, RowIdentity, Table, TableName, Unusable};
pub use tuple::{Field, Fields, Tuple};
pub use wanted::{Pattern, Wanted};
