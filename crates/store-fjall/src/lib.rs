//! As much of `bucketsync-store`'s interface as streams and drills use, on fjall.
//!
//! | Keyspace | Key | Value |
//! | --- | --- | --- |
//! | `ops` | bucket number, op id | kind, checksum, a REMOVE's `born`, row |
//! | `heads` | bucket number | head, name |
//! | `meta` | `timeline` | JSON |
//!
//! An op overwrites the PUT that it replaces with a marker, which holds only that PUT's checksum. So applying
//! reads nothing, and fjall's own merges drop the dead rows. Readers use a snapshot taken at the checkpoint.
//!
//! It exists to be measured. It never folds, copies or drops anything, and it panics if the disk fails.

mod cursor;
#[allow(dead_code)]
#[path = "../../store/src/follow.rs"]
mod follow;
mod store;
#[allow(dead_code)]
#[path = "../../store/src/timeline.rs"]
mod timeline;

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

pub use bucketsync_store::{Error, Head, LINE_BYTES, Options, PastChecksum, Report, SentOp, Stats};
pub use cursor::{Cursor, Line, Position, Step};
pub use follow::{Changes, Follower};
pub use store::{Snapshot, Store};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketKey {
    hash: u64,
    name: Box<str>,
}

impl BucketKey {
    pub fn new(name: impl Into<Box<str>>) -> Self {
        let name = name.into();
        Self { hash: hash_name(&name), name }
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

fn hash_name(name: &str) -> u64 {
    static HASHER: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);
    HASHER.hash_one(name)
}

/// fjall runs its own threads.
pub struct Maintenance(#[allow(dead_code)] Arc<Store>);

impl Maintenance {
    pub fn spawn(store: Arc<Store>) -> Self {
        Self(store)
    }
}
