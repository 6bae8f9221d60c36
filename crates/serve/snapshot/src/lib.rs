//! Writes a user's rows as the SQLite database of a stock client that has just completed its first sync.
//!
//! A snapshot is a *head*, which is made for each device, and then *parts*, which depend only on their buckets' rows. So a
//! part can be kept for the next device, and every node makes the same bytes of it.
//!
//! ```text
//!                        ┌─▶ file: the pages of the database's large b-trees
//! buckets ──▶ rows ──────┤
//!        checked, sorted └─▶ packed: each row once, for a client that makes those pages itself
//! ```
//!
//! Each bucket's rows are checked against its head before a byte is written, so a part that is finished is whole. Memory does
//! not grow with the rows: they are sorted in files.

mod btree;
mod file;
mod packed;
mod plan;
mod request;
mod rows;
mod skeleton;
mod sorter;

pub use crate::plan::{FilePlan, Part, PartId, Summary};
pub use crate::request::{ClientSchema, Resume, SnapshotRequest};
pub use crate::rows::Rows;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Stream(#[from] bucketsync_stream::Error),
    #[error("the rows of {0} do not add up to its head")]
    Mismatch(String),
    #[error("nobody is waiting for the snapshot any more")]
    Cancelled,
    #[error("could not lay the snapshot out: {0}")]
    Sqlite(#[from] rusqlite::Error),
    #[error("could not write the snapshot: {0}")]
    Io(#[from] std::io::Error),
}
