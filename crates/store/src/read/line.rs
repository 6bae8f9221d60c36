//! One data line, chosen but not yet read: a line that is cached needs none of its rows.

use bucketsync_model::{Checksum, OpId, Row, WireId};
use xxhash_rust::xxh3::xxh3_128;

use crate::Store;
use crate::disk::page::{Page, Point};
use crate::error::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SentOp<'a> {
    /// Stands for a dead prefix of the bucket.
    Clear {
        id: WireId,
        checksum: Checksum,
    },
    Put {
        id: WireId,
        checksum: Checksum,
        row: Row<'a>,
    },
    Remove {
        id: WireId,
        checksum: Checksum,
        row: Row<'a>,
    },
    /// Stands for one superseded PUT.
    Move {
        id: WireId,
        checksum: Checksum,
    },
}

#[derive(Debug, Default)]
pub struct Line {
    /// The tablet's position before the line.
    pub after: WireId,
    pub has_more: bool,
    /// Whether the line starts with a CLEAR.
    pub resets: bool,
    /// Whether that CLEAR discards a download that had not finished.
    pub restarts: bool,
    pub row_bytes: usize,
    pub(super) pages: Vec<Page>,
    pub(super) picks: Vec<Pick>,
    /// What the CLEAR carries.
    pub(super) cleared: Point,
}

/// An entry of a page, or else a marker.
#[derive(Debug)]
pub(super) struct Pick {
    pub id: OpId,
    pub checksum: Checksum,
    pub page: usize,
    pub entry: Option<usize>,
}

impl Line {
    pub fn op_count(&self) -> usize {
        usize::from(self.resets) + self.picks.len()
    }

    /// Equal for lines of one bucket that have the same contents.
    pub fn fingerprint(&self) -> u128 {
        let ops = self.picks.iter().map(|pick| pick.id.0 << 1 | u64::from(pick.entry.is_some()));
        let words: Vec<_> =
            [self.after.0, self.has_more.into()].into_iter().chain(ops).map(u64::to_le_bytes).collect();
        xxh3_128(words.as_flattened())
    }

    /// Reads the rows, and visits the ops in the order in which they are sent.
    pub fn ops<'a>(&'a self, store: &Store, mut visit: impl FnMut(SentOp<'a>)) -> Result<()> {
        if self.resets {
            visit(SentOp::Clear { id: self.cleared.id.wire(), checksum: self.cleared.sum });
        }
        for pick in &self.picks {
            let (id, checksum, page) = (pick.id.wire(), pick.checksum, &self.pages[pick.page]);
            let Some(index) = pick.entry else {
                visit(SentOp::Move { id, checksum });
                continue;
            };
            let damaged = |reason| Error::Damaged(format!("op {}: {reason}", pick.id));
            let row = store.note(page.row(index).and_then(|bytes| Row::decode(bytes).map_err(damaged)))?;
            let is_remove = page.entries[index].is_remove();
            visit(if is_remove {
                SentOp::Remove { id, checksum, row }
            } else {
                SentOp::Put { id, checksum, row }
            });
        }
        Ok(())
    }
}
