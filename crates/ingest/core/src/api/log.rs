//! What ingest needs from the replicated log.

use bytes::Bytes;
use futures::future::BoxFuture;

/// This node no longer leads. The entry may or may not have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node no longer leads the cluster")]
pub struct Deposed;

/// What the writer closes as one entry. It is several of the log's if many tables have changed, and counts as applied once
/// they all are. Each has its shared part and its voters' part.
pub type ClosedEntry = Vec<(Bytes, Bytes)>;

/// The replicated log, for one term of leadership.
///
/// Every entry of earlier terms must have been applied to the row index before ingest is given one.
pub trait Log: Send + Sync + 'static {
    /// Appends an entry, whose place in the log is fixed by the order of the calls, not of the polls.
    /// It must not block. If an entry is not committed, no later one from this `Log` may be.
    ///
    /// The future resolves once the entry is committed and this node has applied it: `shared` to the
    /// bucket store, and `voters_only` to the row index.
    fn append(&self, shared: Bytes, voters_only: Bytes) -> BoxFuture<'static, Result<(), Deposed>>;

    /// Rises with each leader. A leader may take the replication slot from a lower term.
    fn term(&self) -> u64;

    /// The random id of the cluster's latest cold start.
    fn incarnation(&self) -> u64;

    /// The indexes of the entries that have been applied here, and that an archive has yet to get. `None` if none will.
    fn unarchived(&self) -> Option<std::ops::Range<u64>> {
        None
    }
}
