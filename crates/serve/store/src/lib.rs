//! One node's copy of every bucket, as a log-structured merge tree.
//!
//! ```text
//! apply ──▶ memtable ──flush──▶ sorted runs, in 16 lanes ◀──▶ compaction: merge, strip, fold
//!               └────────── Cursor ──────────┘          ◀──▶ placement: group what is read together
//! ```
//!
//! The replicated log is the write-ahead log, and a bucket's head is a sum over its records, so applying a batch does no
//! I/O. Only the buckets that someone follows have a head in memory.
//!
//! Locks nest in this order: a purge, the compactor, its claims, the flusher, the tree, a memtable, the followers. No I/O happens under the
//! last three.

mod codec;
mod compaction;
mod cpu_cache;
mod disk;
mod erasure;
mod error;
mod flush;
mod follow;
mod freed;
mod head;
mod key;
mod maintenance;
mod memtable;
mod options;
mod placement;
mod prefixes;
mod read;
mod reserve;
#[cfg(test)]
mod sample;
mod scrub;
mod stand_in;
mod stats;
mod store;
mod stretches;
mod timeline;
mod touched;
mod transfer;
mod tree;
mod upgrade;
mod version;

pub use compaction::Report;
pub use cpu_cache::prefetch;
pub use erasure::{Erasure, may_outlast_erasure};
pub use error::{Error, Failure};
pub use follow::{ChangeBit, ChangedBuckets, Followed, Follower};
pub use freed::FreeingCheckpoint;
pub use head::Head;
pub use key::BucketKey;
pub use maintenance::Maintenance;
pub use options::{Options, Safeguard};
pub use read::{Cursor, DataLine, LINE_BYTES, PastChecksum, Prefetched, Step, TabletPosition};
pub use stats::{BucketStats, Stats};
pub use store::Store;
pub use stretches::EarlierCheckpoint;
pub use touched::Withheld;
pub use tree::{CheckpointGuard, View};
