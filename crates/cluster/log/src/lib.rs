//! The log on one node's disk. Voters and read replicas both keep one.
//!
//! Appends are readable at once, and durable when their callback runs; all that are waiting share one
//! sync. A read replica appends with no callback, and writes in bulk. After any failed write the log refuses
//! every later one, because what the file then holds is unknown. Reopening recovers a sound prefix.
//!
//! Trimmed files pass into the backlog, from which peers can still be fed until it is trimmed in its turn.
//!
//! Ranges and progress are given by their *end*: the index after the last entry.

mod backlog;
pub mod format;
mod index;
mod log;
mod manifest;
pub mod packed;
mod segments;
#[cfg(test)]
mod tests;
pub mod types;
mod workers;

pub use log::{Fault, FileSpan, Log, Progress, Sizes};
pub use manifest::{Contents, Manifest, may_outlast_erasure};
pub use packed::{Entry, MAX_ENTRY_BYTES};
pub use workers::{Threads, Workers};
