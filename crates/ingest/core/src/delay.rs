//! What the stream is waiting for at one moment. Each wait is usually over in milliseconds, so `status` names it only
//! once checkpoints are late.

use std::fmt;

use bucketsync_row_index::TableId;

/// A table is named once it has had this many more of the latest changes than all the others.
const LEAST_LEAD: u32 = 500;
/// So that the next job's table soon takes its place.
const MOST_LEAD: u32 = 5000;

/// Finds the table that most of the stream's latest changes were to, by Boyer and Moore's majority vote.
#[derive(Default)]
pub struct BusiestTable {
    candidate: TableId,
    lead: u32,
}

impl BusiestTable {
    pub fn note_change(&mut self, table: TableId) {
        match self.lead {
            0 => *self = Self { candidate: table, lead: 1 },
            lead if self.candidate == table => self.lead = MOST_LEAD.min(lead + 1),
            _ => self.lead -= 1,
        }
    }

    pub fn get(&self) -> Option<TableId> {
        (self.lead >= LEAST_LEAD).then_some(self.candidate)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    /// With the number of its changes that have been applied.
    LargeTransaction(u64),
    /// The stream waits for a table that is behind it.
    Deferral,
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
            Self::Deferral => "a bulk change is finished, so that its table's readers can have a checkpoint",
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
