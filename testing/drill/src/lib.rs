//! Drives the real store and stream code with no Postgres, Raft or sockets.
//!
//! A [`Source`] is a plain model of the database that remembers every version of every row. [`Replica`]s
//! apply its log and compact independently, and [`Reader`]s sync from them. Each checkpoint that a reader
//! completes is compared, row by row, with the source at that checkpoint.

mod reader;
mod replica;
mod source;

pub use reader::{Breach, Reader};
pub use replica::{Replica, import};
pub use source::{Backup, ColdStart, Key, Source};
