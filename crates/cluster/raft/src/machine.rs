//! What the log carries, and the state that it is applied to.

use std::io;
use std::sync::Arc;

use bucketsync_disk::{Dir, Fill};
pub use bucketsync_log::{Entry, MAX_ENTRY_BYTES};
use bucketsync_transfer::Export;
use bytes::Bytes;

/// The state that committed entries are applied to. Every method may block.
///
/// The log is the machine's write-ahead log, so `apply` need not sync. After a restart or an import
/// the machine is given entries that it may already have, and skips them by index. Indexes ascend,
/// with gaps where the log holds the cluster's own records.
///
/// An error from `apply` or `flush` stops the node: see [`crate::Cluster::failed`].
pub trait Machine: Send + Sync + 'static {
    /// Applies a committed entry, unless the machine already has `index`.
    fn apply(&self, index: u64, entry: &Entry) -> io::Result<()>;

    /// For the leader: the shared part of a new entry, in a form that means the same and is cheaper to apply. `None` leaves
    /// it as it is. Calls run side by side.
    fn pack(&self, _shared: &Bytes) -> Option<Bytes> {
        None
    }

    /// The highest index that any part of the machine holds, or 0 if it is empty.
    fn applied(&self) -> u64;

    /// The highest index that every part of the machine would still hold after a power cut.
    fn durable(&self) -> u64;

    /// Makes all that was applied before the call durable. May run beside `apply`.
    fn flush(&self) -> io::Result<()>;

    /// About how much of the disk it takes. The log is sized by this.
    fn disk_bytes(&self) -> u64;

    /// Pins its files for a peer, while `apply` goes on. Also returns an index that every part of them has reached,
    /// which is no lower than the last one applied before the call.
    fn export(&self, with_voter_part: bool) -> io::Result<(u64, Export)>;

    /// The directory in which the files of that part of a peer's export are gathered. It keeps them across a
    /// restart. They may be imported while a [`Fill`](bucketsync_disk::Fill) is under way, and so must always be reached
    /// from the same parent [`Dir`].
    fn staging(&self, part: &str) -> io::Result<Dir>;

    /// Stages that part's files, by name and length, before they have arrived. The state must have been cleared.
    fn begin_fill(&self, part: &str, files: &[(String, u64)], chunk_bytes: u64) -> io::Result<Arc<Fill>> {
        Ok(Fill::begin(&self.staging(part)?, "", files, chunk_bytes)?)
    }

    /// Whether a voter that has been restored should fetch only what it reads of this part for now, and leave the link to others.
    fn postpones_fill(&self, _part: &str, _incarnation: Option<u64>, _leads: bool) -> bool {
        false
    }

    /// Drops, durably, what only a voter keeps. Later entries will not keep it up. Never runs beside `apply`.
    fn forget_voter_part(&self) -> io::Result<()> {
        Ok(())
    }

    /// Empties every staging directory.
    fn discard_staged(&self) -> io::Result<()>;

    /// Reads and checks all that has been staged. An error of kind `InvalidData` says that it is damaged. May run beside `apply`.
    fn scrub_staged(&self, with_voter_part: bool) -> io::Result<()>;

    /// Reads and checks its own files. Returns false if they are damaged, which the machine's owner deals with.
    fn scrub(&self) -> bool;

    /// Deletes the whole state, but not what is staged, to make room for a copy. It is called as `import` is.
    fn clear(&self) -> io::Result<()>;

    /// Replaces the whole state, durably, with the export that has been staged. Never runs beside `apply`. If it
    /// fails part way, the cluster applies nothing until a later import has succeeded.
    fn import(&self, with_voter_part: bool) -> io::Result<()>;
}

/// The end of the log that a machine covers, given one of its indexes. Entry 0 is always the cluster's
/// own, so 0 can stand for an empty machine.
pub(crate) fn end_of(index: u64) -> u64 {
    if index == 0 { 0 } else { index + 1 }
}
