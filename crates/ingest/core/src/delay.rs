//! What the stream is waiting for at one moment. Each wait is usually over in milliseconds, so `status` names it only
//! once checkpoints are late.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    /// With the number of its changes that have been applied.
    LargeTransaction(u64),
    Snapshot,
    Log,
    SourceQuery,
    OtherSource,
    Changes,
}

impl fmt::Display for Delay {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::LargeTransaction(changes) => {
                return write!(out, "a large transaction is applied, {changes} changes so far");
            }
            Self::Snapshot => "the source takes a snapshot, or sends rows that were asked for by key",
            Self::Log => "the log commits earlier changes; look at the voters' CPU, disks and network",
            Self::SourceQuery => "the source answers a query about its catalog or our record",
            Self::OtherSource => "its commits wait for another source",
            Self::Changes => {
                "the source's changes are read; it may be decoding a backlog or a large transaction"
            }
        })
    }
}
